//! D2, D3: the searches that a pending legacy batch waits for, and their results.

use super::copies::{Copies, CopySearch, Overlap};
use crate::state::DurableState;
use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};

/// Without these, a sender could make every step of this node cost a batch's worth of look-ups.
#[derive(Clone, Debug, Default)]
pub(in crate::state) struct CopyValidationCache {
    pub(in crate::state) copies: Copies,
    /// `copies` is complete for as long as the overlaps remain these.
    overlaps: Vec<Overlap>,
    /// Where the last search ended.
    searched: Option<Position>,
    is_searching: bool,
    is_reuse_found: bool,
    /// U3: it stays set if the other batch is dropped.
    pub(super) has_acked_conflict: bool,
}

impl CopyValidationCache {
    pub(super) fn has_conflict(&self) -> bool {
        self.has_acked_conflict || self.copies.conflict_count > 0
    }
}

impl DurableState {
    /// D2: whether every message's number is known to be above its producer's highest in its
    /// causal past. The batch is the child of the acked tip, and its dependencies are delivered.
    pub(super) fn check_legacy_numbers(&mut self, sender: NodeId, height: Height) -> bool {
        if self.get_pending(sender, height).copy_validation_cache.is_reuse_found
            || !self.check_copies(sender, height)
        {
            return false;
        }
        let (chain, batch) = (self.get_chain(sender), self.get_pending(sender, height));
        let is_reuse_found = (batch.summary.runs.iter())
            .any(|run| run.first_number <= chain.get_acked_number(run.producer));
        self.get_pending_mut(sender, height).copy_validation_cache.is_reuse_found = is_reuse_found;
        !is_reuse_found
    }

    /// D3: whether all delivered copies of the batch's messages are known. Otherwise a search is
    /// outstanding afterwards. The batch's dependencies are delivered.
    pub(in crate::state) fn check_copies(&mut self, sender: NodeId, height: Height) -> bool {
        let batch = self.get_pending(sender, height);
        if !batch.header.is_legacy() || batch.copy_validation_cache.is_searching {
            return !batch.header.is_legacy();
        }
        let overlaps = Vec::from_iter(self.committee.list_siblings(sender).flat_map(|sibling| {
            let chain = self.get_chain(sibling);
            Overlap::find_all(&batch.summary.runs, sibling, |it| chain.get_delivered_number(it))
        }));
        if overlaps == batch.copy_validation_cache.overlaps {
            return true;
        }
        let searched = batch.copy_validation_cache.searched.as_ref();
        let after = searched.unwrap_or(&batch.header.dependencies).clone();
        let mut until = after.clone();
        for Overlap { sibling, .. } in &overlaps {
            until[*sibling] = self.get_chain(*sibling).delivered_height();
        }
        let outline = batch.to_outline();
        self.new_searches.push(CopySearch { batch: batch.index, outline, overlaps, after, until });
        self.get_pending_mut(sender, height).copy_validation_cache.is_searching = true;
        false
    }

    pub(crate) fn take_searches(&mut self) -> impl Iterator<Item = CopySearch> {
        self.new_searches.drain(..)
    }

    /// Whether the batch of `search` is still stored and undelivered.
    pub(crate) fn is_awaiting(&self, search: &CopySearch) -> bool {
        let batch = self.get_chain(search.outline.chain).get_pending(search.outline.height);
        batch.is_some_and(|batch| batch.index == search.batch)
    }

    pub(crate) fn insert_copies(&mut self, search: CopySearch, copies: Copies) {
        if !self.is_awaiting(&search) {
            return;
        }
        let validation_cache = &mut self
            .get_pending_mut(search.outline.chain, search.outline.height)
            .copy_validation_cache;
        // The first search starts at the dependencies, so any other overlap is in the causal past.
        validation_cache.is_reuse_found |= validation_cache.searched.is_none()
            && copies.concurrent_overlap_count < search.overlaps.len();
        validation_cache.copies.duplicates.extend(copies.duplicates);
        validation_cache.copies.conflict_count += copies.conflict_count;
        (validation_cache.overlaps, validation_cache.searched) =
            (search.overlaps, Some(search.until));
        validation_cache.is_searching = false;
    }
}
