//! U2 to U4: which legacy batches a node still acks, and when a firm starts to use tokens.
//!
//! A chain's *cut* is its first batch that no legacy message can follow. Its certificate is the
//! agreement on where the chain's legacy history ends, so the upgrade needs no statement of its own.

use super::copies::{Copies, Overlap};
use crate::membership::committee::Committee;
use crate::state::{Chain, DurableState, PendingBatch};
use crate::types::chain_vector::Position;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::outline::Outline;

/// Whether a legacy message can follow `last_header` of `chain`, which is `None` if that is empty.
pub(crate) fn precedes_cut(
    chain: NodeId,
    last_header: Option<&Header>,
    committee: &Committee,
) -> bool {
    let is_legacy_chain = || committee.has_legacy_history() && committee.genesis().contains(chain);
    last_header.map_or_else(is_legacy_chain, |header| header.precedes_cut())
        && !committee.is_chain_end(chain, last_header)
}

/// D3: the height of `chain` above which its fingerprints are needed, because a sibling's legacy batch
/// can still be concurrent. `get_header` returns a chain's last delivered header.
pub(crate) fn compute_copy_horizon<'a>(
    committee: &Committee,
    chain: NodeId,
    get_header: impl Fn(NodeId) -> Option<&'a Header>,
) -> Height {
    let heights =
        (committee.list_siblings(chain).filter(|&it| precedes_cut(it, get_header(it), committee)))
            .map(|sibling| get_header(sibling).map_or(Height(0), |it| it.dependencies[chain]));
    heights.fold(get_header(chain).map_or(Height(0), |header| header.height), Height::min)
}

impl DurableState {
    /// U2: whether the siblings of `chain` wait for the delivery of its cut.
    pub(crate) fn is_cut_missing(&self, chain: NodeId) -> bool {
        precedes_cut(chain, self.get_chain(chain).delivered_header(), &self.committee)
            && self.committee.get_firm_of(chain).len() > 1
    }

    /// U2: a chain of the firm of `node` that may have an undelivered legacy message. Without one, the
    /// firm's numbers are final, and only the owner of a token continues them.
    pub(crate) fn find_missing_cut(&self, node: NodeId) -> Option<NodeId> {
        self.committee.get_firm_of(node).iter().copied().find(|&chain| self.is_cut_missing(chain))
    }

    /// U2: whether this node has to sign its cut, although it may have nothing to send.
    pub(crate) fn is_own_cut_due(&self) -> bool {
        self.is_cut_missing(self.node)
            && precedes_cut(self.node, self.own_chain().stored_header(), &self.committee)
    }

    /// U4: applies to each ack in the present format.
    ///
    /// The last batch that a sender delivered before the upgrade has `q` acks. So at `f + 1` honest nodes,
    /// the sender's backlog ends at most `window_batches` above the stored height.
    pub(in crate::state) fn limit_legacy_heights(&mut self) {
        if self.committee.has_legacy_history() && self.max_legacy_heights.is_none() {
            let window_batches = self.committee.genesis().limits().window_batches;
            let heights = self.chains.iter().map(|chain| chain.stored_height() + window_batches);
            self.max_legacy_heights = Some(heights.collect());
        }
    }

    /// U4: whether an honest sender may have signed `header` before the upgrade.
    pub(in crate::state) fn may_precede_upgrade(&self, header: &Header) -> bool {
        let is_within = |heights: &Position| header.height <= heights[header.sender];
        header.is_legacy() && self.max_legacy_heights.as_ref().is_none_or(is_within)
    }

    /// U3, U4: whether this node may ack a legacy batch, which is the child of its acked tip and has its
    /// dependencies delivered. Honest nodes can differ in this, so a node that must cover what they have acked
    /// (S4, M6) checks only D2.
    pub(in crate::state) fn check_legacy_batch(
        &mut self,
        sender: NodeId,
        height: Height,
        has_honest_ack: impl Fn(&Chain, &Header) -> bool,
    ) -> bool {
        let (chain, header) = (self.get_chain(sender), &self.get_pending(sender, height).header);
        let is_bounded = self.may_precede_upgrade(header) || has_honest_ack(chain, header);
        let is_covering = self.is_covering();
        self.check_legacy_numbers(sender, height)
            && (is_covering || (is_bounded && self.check_single_content(sender, height)))
    }

    /// U3: whether every message equals all that this node has acked or delivered under its number. Any two
    /// quorums share an honest node, so only acks from before the upgrade can certify a second content.
    fn check_single_content(&mut self, sender: NodeId, height: Height) -> bool {
        let batch = self.get_pending(sender, height);
        let has_conflict = batch.copy_validation_cache.has_conflict()
            || self.committee.list_siblings(sender).any(|it| self.has_acked_conflict(batch, it));
        self.get_pending_mut(sender, height).copy_validation_cache.has_acked_conflict =
            has_conflict;
        !has_conflict
    }

    /// Compares `batch` with the acked, undelivered batches of `sibling`.
    fn has_acked_conflict(&self, batch: &PendingBatch, sibling: NodeId) -> bool {
        let (chain, outline) = (self.get_chain(sibling), batch.to_outline());
        let overlaps = Overlap::find_all(&outline.runs, sibling, |it| chain.get_acked_number(it));
        let acked =
            chain.pending_batches().take_while(|it| it.header.height <= chain.acked_tip().height);
        let overlaps = Vec::from_iter(overlaps);
        Copies::compare_outlines(&outline, &overlaps, acked.map(PendingBatch::to_outline))
            .conflict_count
            > 0
    }
}

impl PendingBatch {
    pub(super) fn to_outline(&self) -> Outline {
        Outline {
            chain: self.header.sender,
            height: self.header.height,
            runs: self.summary.runs.clone(),
            fingerprints: self.fingerprints.clone(),
            body_bytes: self.header.body_bytes,
        }
    }
}
