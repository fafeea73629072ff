//! The durable part of recovery (S2 to S5): incarnations, and how far this node's own has come.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Chain, DurableState};
use crate::crypto::signed::Signed;
use crate::types::ack::AckStatement;
use crate::types::header::Tip;
use crate::types::ids::{Height, Incarnation, NodeId};
use crate::types::incarnation::{Knowledge, SignedAnnouncement};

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
        self.chains.iter_mut().for_each(|chain| chain.is_sender_abandoned = false);
        self.release.clear_abandonments();
    }

    pub(super) fn apply_recovery(&mut self, record: &RecoveryRecord) {
        match record {
            RecoveryRecord::Announcement(announcement) => {
                self.recovery.announcements.insert(announcement.node, announcement.clone());
            }
            RecoveryRecord::Adoption(tips) => self.ack_tips(tips),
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
        }
    }

    /// S3: whether the log may lack statements that this node has signed.
    pub fn is_recovering(&self) -> bool {
        self.recovery.is_recovering
    }

    /// B7: whether a recovery has found this node's chain forked. The node then signs no batch, and
    /// delivers that chain like any other.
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

    pub(crate) fn get_knowledge(&self) -> Knowledge {
        let is_unforked = |&chain: &NodeId| self.get_chain(chain).evidence.is_none();
        Knowledge {
            unreported_chains: self
                .unreported_chains()
                .iter()
                .copied()
                .filter(is_unforked)
                .collect(),
            incarnations: self.announcements().map(|it| (it.node, it.incarnation)).collect(),
            forked_chains: self.evidence().map(|evidence| evidence.sender()).collect(),
        }
    }

    /// Whether this node holds an announcement for every incarnation that `knowledge` names.
    pub(crate) fn knows_incarnations(&self, knowledge: &Knowledge) -> bool {
        knowledge.incarnations.iter().all(|&(node, named)| named <= self.get_incarnation(node))
    }

    /// B8: no two acks that pass this test supersede each other, so any q of them are a quorum.
    pub(crate) fn is_current(&self, statement: &AckStatement) -> bool {
        self.is_current_without(statement, &[])
    }

    /// Fails for the acks of the `excluded` nodes, whose incarnations then need no proof.
    pub(crate) fn is_current_without(&self, statement: &AckStatement, excluded: &[NodeId]) -> bool {
        !excluded.contains(&statement.signer)
            && statement.version().0 == self.get_incarnation(statement.signer)
            && (statement.knowledge.incarnations.iter()).all(|(node, named)| {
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
