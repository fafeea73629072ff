//! The durable part of recovery (S2 to S5): incarnations, and how far this node's own has come.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Chain, DurableState};
use crate::crypto::signed::Signed;
use crate::types::ack::AckStatement;
use crate::types::ack_tips::{TipEntry, TipStatus};
use crate::types::chain_vector::Position;
use crate::types::header::{Evidence, Tip};
use crate::types::ids::{Height, Incarnation, NodeId};
use crate::types::incarnation::{IncarnationView, SignedAnnouncement};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryRecord {
    /// S3: a higher incarnation of a peer or of this node.
    Announcement(SignedAnnouncement),
    /// S4: the acked tips of a recovering node, which signs no ack.
    Adoption(Vec<Tip>),
    /// B4: an opening batch supersedes the stored batches of `chain` above `height`.
    Truncation { chain: NodeId, height: Height },
    /// S5: this node's last batch opens its new incarnation, unless its chain is forked.
    Completion,
    /// S4: the chains on which this node has not covered the superseded tips of a quorum.
    /// Only the first release ended a recovery with any; a later recovery clears them.
    Unreported(BTreeSet<NodeId>),
    /// D3: `count` conflicts of the firm of `chain` are among the batches that this node has skipped.
    Conflicts { chain: NodeId, count: u64 },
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
    unreported_chains: BTreeSet<NodeId>,
    is_own_chain_closed: bool,
    /// S6: the forks that this node has learned of since its last recovery, so that its tips there
    /// include all its votes. They are in the trailer of a checkpoint, as is the next field.
    #[serde(skip)]
    pub(super) witnessed_forks: BTreeSet<NodeId>,
    /// B2: by chain, the highest batch that may be from an earlier release. Empty without an upgrade.
    #[serde(skip)]
    pub(super) max_legacy_heights: Position,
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

    /// S6: whether the chain of `sender` is forked, and so keeps its siblings' fingerprints.
    pub(crate) fn needs_closing(&self, sender: NodeId) -> bool {
        let chain = self.get_chain(sender);
        chain.evidence.is_some()
            && self.committee.get_firm_of(sender).len() > 1
            && !chain.delivered_header().is_some_and(|header| header.is_closing())
    }

    /// S6: whether this node's tip of a forked chain may be a report, or a vote for a closing batch.
    /// A recovery adopts no tip of a chain that it knows to be forked (S4).
    pub(super) fn can_help_closing(&self, sender: NodeId) -> bool {
        let has_every_vote = if sender == self.node {
            self.is_own_chain_closed()
        } else {
            !self.has_recovered() || self.recovery.witnessed_forks.contains(&sender)
        };
        has_every_vote && !self.is_recovering() && self.committee.get_firm_of(sender).len() > 1
    }

    /// B7, S6: whether this node's acks list the chain as forked.
    fn is_listed_as_forked(&self, sender: NodeId) -> bool {
        let (chain, tip) = (self.get_chain(sender), self.get_chain(sender).acked_tip());
        let is_tip_closing = || {
            let pending = chain.get_pending(tip.height).map(|batch| &*batch.header);
            pending
                .or(chain.delivered_header())
                .is_some_and(|it| it.tip() == tip && it.is_closing())
        };
        chain.evidence.is_some()
            && !(self.can_help_closing(sender) && (self.is_superseded(sender) || is_tip_closing()))
    }

    pub(super) fn apply_recovery(&mut self, record: &RecoveryRecord) {
        match record {
            RecoveryRecord::Announcement(announcement) => {
                self.recovery.announcements.insert(announcement.node, announcement.clone());
            }
            RecoveryRecord::Adoption(tips) => self.ack_tips(tips.iter().copied()),
            RecoveryRecord::Truncation { chain, height } => {
                self.chains[chain.index()].truncate(*height);
            }
            RecoveryRecord::Completion => {
                let chain = &mut self.chains[self.node.index()];
                self.recovery.is_own_chain_closed = chain.evidence.is_some();
                if chain.evidence.is_none() {
                    chain.ack_next();
                }
                self.recovery.is_recovering = false;
                self.recovery.adopted_tips = self.acked_tips().collect();
            }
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

    /// B7: whether a recovery has found this node's chain forked. The node then signs only a
    /// closing batch (S6), and delivers that chain like any other.
    pub(crate) fn is_own_chain_closed(&self) -> bool {
        self.recovery.is_own_chain_closed
    }

    /// B1: whether `chain` is this node's, and its log has every batch that it has sent.
    pub(crate) fn has_every_batch(&self, chain: NodeId) -> bool {
        chain == self.node && !self.is_recovering() && !self.is_own_chain_closed()
    }

    /// S4: the chains on which this node's recovery is unfinished.
    pub fn unreported_chains(&self) -> &BTreeSet<NodeId> {
        &self.recovery.unreported_chains
    }

    /// The highest incarnation that `node` is proven to have announced.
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
        IncarnationView(self.announcements().map(|it| (it.node, it.incarnation)).collect())
    }

    /// What an ack of this node would state about `chain`.
    pub(crate) fn get_tip_entry(&self, chain: NodeId) -> TipEntry {
        let tip = self.get_chain(chain).acked_tip();
        let superseded_by = Some(self.get_incarnation(chain)).filter(|&it| it > tip.incarnation);
        let is_forked = self.is_listed_as_forked(chain);
        let is_unreported = self.unreported_chains().contains(&chain);
        TipEntry { tip, status: TipStatus { superseded_by, is_forked, is_unreported } }
    }

    pub(crate) fn list_tip_entries(&self) -> impl Iterator<Item = TipEntry> {
        self.committee.node_ids().map(|chain| self.get_tip_entry(chain))
    }

    /// B8: no two acks that pass this test supersede each other, so any q of them are a quorum.
    pub(crate) fn is_current(&self, statement: &AckStatement) -> bool {
        self.is_current_without(statement, &[])
    }

    /// Fails for the acks of the `excluded` nodes, whose incarnations then need no proof.
    pub(crate) fn is_current_without(&self, statement: &AckStatement, excluded: &[NodeId]) -> bool {
        !excluded.contains(&statement.signer)
            && statement.version().0 == self.get_incarnation(statement.signer)
            && (statement.incarnations.0.iter()).all(|(node, named)| {
                *named <= self.get_incarnation(*node) || excluded.contains(node)
            })
    }

    /// S5: the chains whose adopted tip is not yet delivered, forked or superseded. This node may have
    /// delivered it before it lost its disk, so its next message must follow it (P4).
    pub(crate) fn list_unsettled_chains(&self) -> impl Iterator<Item = NodeId> {
        let is_unsettled = |&((node, chain), tip): &((NodeId, &Chain), &Tip)| {
            chain.delivered_height() < tip.height
                && chain.evidence.is_none()
                && tip.incarnation >= self.get_incarnation(node)
        };
        let chains = self.committee.node_ids().zip(&self.chains);
        chains.zip(&self.recovery.adopted_tips).filter(is_unsettled).map(|((node, _), _)| node)
    }
}
