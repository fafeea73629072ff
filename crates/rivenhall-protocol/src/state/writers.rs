//! The durable part of takeovers (O4 to O7): who may write each chain, and whether this node still
//! writes its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::DurableState;
use crate::types::header::{Evidence, Header, Tip};
use crate::types::ids::{Height, Incarnation, NodeId};
use crate::types::incarnation::SignedAnnouncement;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct WriterState {
    /// O4: by chain, the highest announcement that names a writer.
    pub(super) announcements: BTreeMap<NodeId, SignedAnnouncement>,
    /// S2: the last batch that this node has signed on its own chain, even if a handover has dropped
    /// it. After a recovery, it is a slot that no forgotten batch exceeds.
    pub(super) signed_tip: Tip,
    /// S2: the voter incarnation of this node's last ack or recovery.
    pub(super) signing_incarnation: Incarnation,
    /// O7: by forked chain, the incarnation below which this node's tip may omit one of its votes.
    pub(super) min_reported_incarnations: BTreeMap<NodeId, Incarnation>,
    /// B12: whether batches above `signed_tip`, in its incarnation, may have left the node.
    pub(super) may_send_unsynced: bool,
}

impl DurableState {
    /// O4: the highest incarnation that is proven to be announced for `chain`. A recovery's
    /// announcement counts too, but is below every incarnation that names a writer.
    pub fn get_writer_incarnation(&self, chain: NodeId) -> Incarnation {
        let announcement = self.writers.announcements.get(&chain);
        announcement.map_or(Incarnation(0), |it| it.incarnation).max(self.get_incarnation(chain))
    }

    /// A snapshot can bring a header without its announcement.
    pub(crate) fn get_highest_incarnation(&self, chain: NodeId) -> Incarnation {
        let stored = Tip::from_header(self.get_chain(chain).stored_header());
        self.get_writer_incarnation(chain).max(stored.incarnation)
    }

    /// The recorded incarnation that `announcement` has to exceed.
    pub(crate) fn get_recorded_incarnation(
        &self,
        announcement: &SignedAnnouncement,
    ) -> Incarnation {
        match announcement.get_writer() {
            Some(_) => self.get_writer_incarnation(announcement.node),
            None => self.get_incarnation(announcement.node),
        }
    }

    /// The proofs of the voters' and of the writers' incarnations.
    pub(crate) fn list_all_announcements(&self) -> impl Iterator<Item = &SignedAnnouncement> {
        self.announcements().chain(self.writers.announcements.values())
    }

    /// S3, O4: whether a higher incarnation than that of its acked tip is announced for `chain`.
    pub(crate) fn is_superseded(&self, chain: NodeId) -> bool {
        self.get_chain(chain).acked_tip().incarnation < self.get_writer_incarnation(chain)
    }

    /// O6: whether this node's chain ends with the batch that it has signed last, and nothing has
    /// superseded that batch. Otherwise the node treats its chain like any other.
    pub(crate) fn is_writer(&self) -> bool {
        let (chain, signed_tip) = (self.own_chain(), self.writers.signed_tip);
        !self.is_recovering()
            && self.is_voter()
            && chain.evidence.is_none()
            && Tip::from_header(chain.stored_header()) == signed_tip
            && chain.certified_height() <= signed_tip.height
            && signed_tip.incarnation >= self.get_writer_incarnation(self.node)
    }

    /// O6: whether this node is the writer, and has delivered its opening.
    pub(crate) fn is_own_chain_open(&self) -> bool {
        self.is_writer()
            && self.own_chain().delivered_tip().incarnation == self.writers.signed_tip.incarnation
    }

    /// B1: whether `chain` is this node's, and no peer can have a batch of it that the log lacks.
    pub(crate) fn has_every_batch(&self, chain: NodeId) -> bool {
        chain == self.node && self.is_writer()
    }

    /// S2: whether this node's key has signed `header` after the last batch of its log.
    pub(crate) fn is_above_signed_tip(&self, header: &Header) -> bool {
        (header.sender, header.signer()) == (self.node, self.node)
            && header.tip().slot() > self.writers.signed_tip.slot()
    }

    /// S2: the version of the newest ack that the log accounts for.
    pub(crate) fn get_signed_version(&self) -> (Incarnation, u64) {
        (self.writers.signing_incarnation, self.ack_counter)
    }

    /// O7, M7: whether only a closing batch can extend `chain`.
    pub(crate) fn needs_closing(&self, chain: NodeId) -> bool {
        self.get_chain(chain).evidence.is_some() || self.committee.is_removed(chain)
    }

    /// B7, O7: whether `chain` can never take another message.
    pub(crate) fn is_chain_ended(&self, chain: NodeId) -> bool {
        self.needs_closing(chain) || self.get_chain(chain).is_closed()
    }

    /// B7: the proof against `node`, if it is a member that has equivocated on any chain.
    pub fn get_evidence(&self, node: NodeId) -> Option<&Evidence> {
        let firm = self.committee.contains(node).then(|| self.committee.get_firm_of(node))?;
        let mut evidence = firm.iter().filter_map(|&chain| self.get_chain(chain).evidence.as_ref());
        evidence.find(|it| it.signer() == node)
    }

    /// B7, O7: whether this node's acks list `chain` as forked, and so neither report nor vote there.
    pub(super) fn is_listed_as_forked(&self, chain: NodeId) -> bool {
        let tip = self.get_chain(chain).acked_tip();
        let has_every_vote = || {
            let min_incarnation = self.writers.min_reported_incarnations.get(&chain);
            self.has_witnessed_fork(chain)
                && min_incarnation.is_none_or(|&it| it <= tip.incarnation)
        };
        let is_handover = tip.incarnation.get_writer().is_some_and(|writer| writer != chain);
        self.get_chain(chain).evidence.is_some()
            && !((is_handover || self.is_superseded(chain)) && has_every_vote())
    }

    /// O7: drops the uncertified batches of a forked and superseded chain, acked or not. The tip
    /// covers this node's votes again once it has acked an opening that supersedes them.
    pub(super) fn apply_branch_change(&mut self, chain: NodeId) {
        self.writers.min_reported_incarnations.insert(chain, self.get_writer_incarnation(chain));
        let chain = &mut self.chains[chain.index()];
        chain.truncate(chain.certified_height());
    }

    /// B12
    pub fn may_send_unsynced(&self) -> bool {
        self.writers.may_send_unsynced
    }

    /// B12: the node is no longer the writer, so it reopens its chain (O6). No header of that incarnation
    /// counts as lost (S2). One of a later incarnation does: its opening was durable before it left.
    pub(super) fn end_unsynced_sending(&mut self) {
        let WriterState { signed_tip, may_send_unsynced, .. } = &mut self.writers;
        *signed_tip =
            Tip { incarnation: signed_tip.incarnation, height: Height(u64::MAX), ..Tip::default() };
        *may_send_unsynced = false;
    }

    /// The end of a recovery. Every incarnation that the lost disk has opened had `q` reports, so the
    /// recovery has recorded it or a higher one (O4).
    pub(super) fn reset_signed_tip(&mut self) {
        let voter_incarnation = self.get_incarnation(self.node);
        let incarnation = self.get_highest_incarnation(self.node);
        let chain = &mut self.chains[self.node.index()];
        let stored = Tip::from_header(chain.stored_header());
        self.writers.signing_incarnation = voter_incarnation;
        self.writers.signed_tip = if stored.incarnation == voter_incarnation {
            // Up to data format 2, a recovery signed its opening before its end.
            if chain.get_next_unacked().is_some() {
                chain.ack_next();
            }
            stored
        } else {
            let height = Height(if incarnation == voter_incarnation { 0 } else { u64::MAX });
            Tip { incarnation, height, ..Tip::default() }
        };
    }
}
