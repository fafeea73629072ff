//! A pending batch of an earlier release against the other chains of its firm: its copies (D3).

use std::sync::Arc;

use super::DurableState;
use crate::state::chain::PendingBatch;
use crate::state::copies::{Copies, CopySearch, Overlap, find_overlaps};
use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};
use crate::types::outline::Outline;
use crate::types::summary::ProducerRun;

/// The results of the checks on a pending batch. Without them, a sender could make every step of
/// this node cost a batch's worth of look-ups.
#[derive(Clone, Debug, Default)]
pub(super) struct Findings {
    pub(super) copies: Copies,
    /// `copies` is complete for as long as the overlaps remain these.
    overlaps: Vec<Overlap>,
    /// Where the last search ended.
    searched: Option<Position>,
    is_searching: bool,
    /// O2
    pub(super) has_tokens: Option<bool>,
    /// The expiry time of the firm at which the batch last exceeded `max_producers`.
    pub(super) rejected_expiry_unix_ms: Option<u64>,
}

fn create_outline(batch: &PendingBatch) -> Outline {
    Outline {
        chain: batch.header.sender,
        height: batch.header.height,
        runs: batch.summary.runs.clone(),
        fingerprints: Arc::clone(&batch.fingerprints),
        body_bytes: batch.header.body_bytes,
    }
}

impl DurableState {
    fn list_overlaps(&self, sender: NodeId, runs: &[ProducerRun]) -> Vec<Overlap> {
        (self.committee.list_siblings(sender))
            .flat_map(|sibling| find_overlaps(runs, sibling, &self.get_chain(sibling).producers))
            .collect()
    }

    /// D3: whether all delivered copies of the batch's messages are known. Otherwise a search is
    /// outstanding afterwards. The batch's dependencies are delivered.
    pub(super) fn check_copies(&mut self, sender: NodeId, height: Height) -> bool {
        let batch = self.get_pending(sender, height);
        if !batch.header.is_legacy() {
            return true;
        }
        if batch.findings.is_searching {
            return false;
        }
        let overlaps = self.list_overlaps(sender, &batch.summary.runs);
        if overlaps == batch.findings.overlaps {
            return true;
        }
        let after = batch.findings.searched.as_ref().unwrap_or(&batch.header.dependencies).clone();
        let mut until = after.clone();
        for Overlap { sibling, .. } in &overlaps {
            until[*sibling] = self.get_chain(*sibling).delivered_height();
        }
        let outline = create_outline(batch);
        let search = CopySearch { batch: batch.index, outline, overlaps, after, until };
        self.new_searches.push(search);
        self.get_pending_mut(sender, height).findings.is_searching = true;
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
        let findings =
            &mut self.get_pending_mut(search.outline.chain, search.outline.height).findings;
        findings.copies.duplicates.extend(copies.duplicates);
        findings.copies.conflict_count += copies.conflict_count;
        (findings.overlaps, findings.searched) = (search.overlaps, Some(search.until));
        findings.is_searching = false;
    }
}
