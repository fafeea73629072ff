//! M8: when this node can do without the keys of earlier epochs, and which of their statements it then refuses.

use super::DurableState;
use crate::types::header::{Evidence, Header};
use crate::types::ids::{Height, NodeId};
use crate::types::incarnation::SignedAnnouncement;

impl DurableState {
    pub(crate) fn is_retirement_approved(&self) -> bool {
        self.governance.get_approved_change().is_some_and(|change| change.retires_earlier_epochs)
    }

    /// The chains that keep this node from saying that it is ready for the approved retirement.
    pub(crate) fn list_retirement_blockers(&self) -> impl Iterator<Item = NodeId> {
        let chains = self.is_retirement_approved().then(|| self.committee.node_ids());
        chains.into_iter().flatten().filter(|&chain| {
            !self.has_delivered_earlier_epochs(chain) || self.has_revoked_statement(chain)
        })
    }

    /// Whether no certificate of an earlier epoch can exist above the delivered tip of `sender`. The acked
    /// tip covers every such certificate (M6), unless evidence has replaced that cover.
    fn has_delivered_earlier_epochs(&self, sender: NodeId) -> bool {
        if self.committee.is_removed(sender) {
            return self.has_reached_seal(sender);
        }
        let (chain, epoch) = (self.get_chain(sender), self.committee.epoch());
        let acked_tip = chain.acked_tip();
        let is_current = |header: &Header| header.epoch == epoch;
        let next = chain.pending_batches().next().filter(|_| chain.covers(acked_tip));
        let is_covered = chain.evidence.is_none()
            && (acked_tip == chain.delivered_tip()
                || next.is_some_and(|it| is_current(&it.header)));
        // A stored opening may be acked later.
        (is_covered || chain.delivered_header().is_some_and(is_current))
            && chain.pending_openings().all(|it| is_current(&it.header))
    }

    /// The keys of earlier epochs are revoked. That starts with the approval, so a voter that has said
    /// that it is ready stays free of their statements. Before its entry (M6), a node may need them.
    fn get_first_trusted_epoch(&self) -> u64 {
        match self.is_retirement_approved() && !self.has_epoch_ended() {
            true => self.committee.epoch(),
            false => self.committee.first_unretired_epoch(),
        }
    }

    /// Whether the key of `signer` has lost its say over `chain`.
    fn is_revoked(&self, signer: NodeId, chain: NodeId) -> bool {
        let committee = self.get_committee(self.get_first_trusted_epoch());
        committee.is_removed(signer) && self.committee.get_seal(chain).is_none()
    }

    /// One whose opening is delivered supersedes nothing.
    pub(crate) fn is_announcement_revoked(&self, announcement: &SignedAnnouncement) -> bool {
        announcement.get_writer().is_some_and(|writer| self.is_revoked(writer, announcement.node))
            && announcement.incarnation
                > self.get_chain(announcement.node).delivered_tip().incarnation
    }

    pub(crate) fn is_evidence_revoked(&self, evidence: &Evidence) -> bool {
        self.is_revoked(evidence.signer(), evidence.sender())
    }

    fn has_revoked_statement(&self, chain: NodeId) -> bool {
        let evidence = self.get_chain(chain).evidence.as_ref();
        evidence.is_some_and(|it| self.is_evidence_revoked(it))
            || self
                .writers
                .announcements
                .get(&chain)
                .is_some_and(|it| self.is_announcement_revoked(it))
    }

    /// A chain for which this node has recorded a statement that its peers have refused since a decided retirement.
    pub fn find_revoked_statement(&self) -> Option<NodeId> {
        let is_decided =
            self.committee.first_unretired_epoch() > 0 && !self.is_retirement_approved();
        self.committee.node_ids().find(|&chain| is_decided && self.has_revoked_statement(chain))
    }

    /// Whether `header` is an opening that rests on keys which may have leaked, and no certificate confirms it.
    pub(crate) fn is_opening_revoked(&self, header: &Header) -> bool {
        header.is_opening()
            && header.epoch < self.get_first_trusted_epoch()
            && !self.get_chain(header.sender).is_certified(header)
    }

    /// The height of the first stored, uncertified opening of a retired epoch on `chain`.
    pub(crate) fn find_retired_opening(&self, chain: NodeId) -> Option<Height> {
        let chain = self.get_chain(chain);
        let headers = chain.pending_openings().map(|it| &it.header);
        let retired = headers.filter(|it| self.committee.is_retired(it.epoch));
        retired.map(|it| it.height).filter(|&height| height > chain.certified_height()).min()
    }
}
