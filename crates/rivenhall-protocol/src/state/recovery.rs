//! The durable part of recovery (S2 to S5): incarnations, and how far this node's own has come.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::settlement::UnsettledChains;
use super::{Chain, DurableState};
use crate::crypto::signed::Signed;
use crate::types::ack::AckStatement;
use crate::types::ack_tips::{TipEntry, TipStatus};
use crate::types::header::{Evidence, Tip};
use crate::types::ids::{Height, Incarnation, NodeId};
use crate::types::incarnation::{IncarnationView, SignedAnnouncement};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryRecord {
    /// S3, O4: a higher incarnation of a voter or of a chain.
    Announcement(SignedAnnouncement),
    /// S4: the acked tips of a recovering node, which signs no ack.
    Adoption(Vec<Tip>),
    /// B4, M8: drops the stored batches of `chain` above `height`.
    Truncation { chain: NodeId, height: Height },
    /// S4: this node has covered the reports of a quorum.
    Completion,
    /// The chains on which this node's tip may omit one of its votes, until its next recovery or entry (M6).
    /// It has dropped an opening there (M8), or the first release has left a recovery unfinished (S4).
    Unreported(BTreeSet<NodeId>),
    /// An earlier release has skipped `count` conflicts (D3) of the firm of `chain`.
    Conflicts { chain: NodeId, count: u64 },
    /// O7: drops the uncertified batches of a forked chain.
    BranchChange { chain: NodeId },
    /// S7: the chains that the recovery which ends with the next record leaves unsettled.
    Unsettled(UnsettledChains),
    /// S7: no peer has delivered more of this chain.
    Settled(NodeId),
    /// S7: an operator lets the node publish although chains are unsettled.
    SettlementOverride,
    /// B12: from here on, a batch of this node may leave before its record is durable.
    UnsyncedSending,
    /// B12: the process that has done so has ended, so peers may have batches that the log lacks.
    UnsyncedSendingEnded,
    /// B12: that process is about to stop, and its later batches wait for their sync.
    UnsyncedSendingStopped,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RecoveryState {
    is_recovering: bool,
    announcements: BTreeMap<NodeId, SignedAnnouncement>,
    /// S2: each peer's newest ack in the log, which reveals its old disk even if every node has
    /// restarted.
    peer_acks: BTreeMap<NodeId, Signed<AckStatement>>,
    /// S5: the acked tips at the end of the last recovery, indexed by chain.
    adopted_tips: Vec<Tip>,
    pub(super) unreported_chains: BTreeSet<NodeId>,
    /// Only in a checkpoint up to data format 2.
    pub(super) was_own_chain_closed: bool,
    /// O7: the forks that this node has learned of since its last recovery, so that its tips there
    /// include all its votes. They are in the trailer of a checkpoint.
    #[serde(skip)]
    pub(super) witnessed_forks: BTreeSet<NodeId>,
}

impl RecoveryState {
    pub(super) fn insert_peer_ack(&mut self, statement: &Signed<AckStatement>) {
        let stored = self.peer_acks.entry(statement.signer).or_insert_with(|| statement.clone());
        if stored.version() < statement.version() {
            stored.clone_from(statement);
        }
    }
}

impl DurableState {
    /// G4: the lost records may have ended any abandonment.
    pub(super) fn apply_disk_loss(&mut self) {
        self.recovery.is_recovering = true;
        self.skip_ended_epochs();
        self.recovery.witnessed_forks.clear();
        self.chains.iter_mut().for_each(|chain| chain.is_sender_abandoned = false);
        self.release.clear_abandonments();
    }

    pub(super) fn apply_evidence(&mut self, evidence: &Evidence) {
        self.chains[evidence.sender().index()].evidence = Some(evidence.clone());
        if !self.is_recovering() && self.has_recovered() {
            self.recovery.witnessed_forks.insert(evidence.sender());
        }
    }

    fn has_recovered(&self) -> bool {
        !self.recovery.adopted_tips.is_empty()
    }

    /// O7: whether this node may report a forked chain, and vote for a handover there. A recovery
    /// covers no tip of a chain that it knows to be forked (S4), and an entry may cover none (M6).
    pub(crate) fn has_witnessed_fork(&self, chain: NodeId) -> bool {
        (!self.has_recovered() || self.recovery.witnessed_forks.contains(&chain))
            && !self.epochs.uncovered_forks.contains(&chain)
            && !self.is_recovering()
            && self.committee.get_firm_of(chain).len() > 1
    }

    pub(super) fn apply_recovery(&mut self, record: &RecoveryRecord) {
        match record {
            RecoveryRecord::Announcement(announcement) => {
                let announcements = match announcement.get_writer() {
                    Some(_) => &mut self.writers.announcements,
                    None => &mut self.recovery.announcements,
                };
                announcements.insert(announcement.node, announcement.clone());
            }
            RecoveryRecord::BranchChange { chain } => self.apply_branch_change(*chain),
            RecoveryRecord::Adoption(tips) => self.ack_tips(tips.iter().copied()),
            RecoveryRecord::Truncation { chain, height } => {
                self.chains[chain.index()].truncate(*height);
            }
            RecoveryRecord::Completion => {
                self.reset_signed_tip();
                self.recovery.is_recovering = false;
                // M11: a node that is still a learner has never been a voter, so it has lost no vote or report.
                let is_voter = self.is_voter();
                let tips = self.acked_tips().map(|tip| if is_voter { tip } else { Tip::default() });
                self.recovery.adopted_tips = tips.collect();
            }
            RecoveryRecord::Unsettled(chains) => self.unsettled = chains.clone(),
            RecoveryRecord::Settled(chain) => _ = self.unsettled.remove(chain),
            RecoveryRecord::SettlementOverride => self.apply_settlement_override(),
            RecoveryRecord::UnsyncedSending => self.writers.may_send_unsynced = true,
            RecoveryRecord::UnsyncedSendingStopped => self.writers.may_send_unsynced = false,
            RecoveryRecord::UnsyncedSendingEnded => self.end_unsynced_sending(),
            RecoveryRecord::Unreported(chains) => self.recovery.unreported_chains = chains.clone(),
            RecoveryRecord::Conflicts { chain, count } => {
                self.chains[chain.index()].conflict_count += count;
            }
        }
    }

    /// S3: whether the log may lack statements that this node has signed.
    pub fn is_recovering(&self) -> bool {
        self.recovery.is_recovering
    }

    /// See [`RecoveryRecord::Unreported`].
    pub fn unreported_chains(&self) -> &BTreeSet<NodeId> {
        &self.recovery.unreported_chains
    }

    /// The highest voter incarnation that `node` is proven to have announced.
    pub fn get_incarnation(&self, node: NodeId) -> Incarnation {
        self.recovery.announcements.get(&node).map_or(Incarnation(0), |it| it.incarnation)
    }

    pub(crate) fn announcements(&self) -> impl Iterator<Item = &SignedAnnouncement> {
        self.recovery.announcements.values()
    }

    pub(crate) fn get_logged_ack(&self, peer: NodeId) -> Option<&Signed<AckStatement>> {
        self.recovery.peer_acks.get(&peer)
    }

    pub(crate) fn get_incarnation_view(&self) -> IncarnationView {
        let announcements =
            self.announcements().filter(|it| self.entered_committee().is_member(it.node));
        IncarnationView(announcements.map(|it| (it.node, it.incarnation)).collect())
    }

    /// What an ack of this node would state about `chain`.
    pub(crate) fn get_tip_entry(&self, chain: NodeId) -> TipEntry {
        let tip = self.get_chain(chain).acked_tip();
        let superseded_by =
            Some(self.get_writer_incarnation(chain)).filter(|&it| it > tip.incarnation);
        let is_forked = self.is_listed_as_forked(chain);
        let is_unreported = self.unreported_chains().contains(&chain);
        TipEntry { tip, status: TipStatus { superseded_by, is_forked, is_unreported } }
    }

    pub(crate) fn list_tip_entries(&self) -> impl Iterator<Item = TipEntry> {
        self.entered_committee().node_ids().map(|chain| self.get_tip_entry(chain))
    }

    /// B8, M5: the acks that pass this test are of this node's epoch and not final, and none supersedes
    /// another. So any q of them are a quorum.
    pub(crate) fn is_current(&self, statement: &AckStatement) -> bool {
        self.is_current_without(statement, &[])
    }

    /// Fails for the acks of the `excluded` nodes, whose incarnations then need no proof.
    pub(crate) fn is_current_without(&self, statement: &AckStatement, excluded: &[NodeId]) -> bool {
        self.is_in_entered_epoch(statement) && self.has_known_incarnations(statement, excluded)
    }

    /// B8 alone, for an ack of any epoch.
    pub(crate) fn has_known_incarnations(
        &self,
        statement: &AckStatement,
        excluded: &[NodeId],
    ) -> bool {
        !excluded.contains(&statement.signer)
            && statement.version().0 == self.get_incarnation(statement.signer)
            && (statement.incarnations.0.iter()).all(|(node, named)| {
                // M11: a learner is no signer, so a claim about it needs no proof.
                *named <= self.get_incarnation(*node)
                    || excluded.contains(node)
                    || !self.get_committee(statement.epoch).is_voter(*node)
            })
    }

    /// S7, M9: whether the signer of `statement` knows the same voter incarnations of `nodes` as this node.
    pub(crate) fn has_same_incarnations(
        &self,
        statement: &AckStatement,
        mut nodes: impl Iterator<Item = NodeId>,
    ) -> bool {
        nodes.all(|node| statement.incarnations.get_incarnation(node) == self.get_incarnation(node))
    }

    /// S5: the chains whose adopted tip is not yet delivered, forked, removed or superseded. This node may have
    /// delivered it before it lost its disk, so its next message must follow it (P4).
    pub(crate) fn list_unresolved_tips(&self) -> impl Iterator<Item = NodeId> {
        let is_unresolved = |&((node, chain), tip): &((NodeId, &Chain), &Tip)| {
            chain.delivered_height() < tip.height
                && chain.evidence.is_none()
                && !self.committee.is_removed(node)
                && tip.incarnation >= self.get_writer_incarnation(node)
        };
        let chains = self.committee.node_ids().zip(&self.chains);
        chains.zip(&self.recovery.adopted_tips).filter(is_unresolved).map(|((node, _), _)| node)
    }
}
