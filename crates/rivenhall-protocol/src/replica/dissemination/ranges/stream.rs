//! The pipeline of one chain: which of its ranges are worth requesting, and how urgently.

use std::collections::VecDeque;

use super::download::Download;
use crate::replica::dissemination::backlog::Backlog;
use crate::replica::dissemination::scheduler::Scheduler;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::range::{RangeId, RangePosition, VerifiedRange};

/// A stream starts only if it lacks this many batches for each that its first range repeats.
const MIN_MISSING_PER_REPEATED: usize = 8;
/// The same for the stored batches that await a certificate, at a node that is behind.
const MIN_MISSING_PER_UNCERTIFIED: usize = 4;

#[derive(Clone, Debug)]
pub(super) struct Stream {
    chain: NodeId,
    /// Consecutive ranges, from the first that this node lacks a part of.
    pub(super) downloads: VecDeque<Download>,
    target_height: Height,
    /// R3: whether `f + 1` peers have delivered the next batch.
    pub(super) is_proven: bool,
    /// Acks report heights and not ranges, so the number of closed ranges is extrapolated.
    batches_per_range: usize,
    /// How far one batch advances the causal rank. At first, all chains are assumed equally fast.
    rank_per_batch: u64,
    /// Whether to request the next range even if no estimate says that it is closed, because
    /// peers may hold it only as shards.
    pub(super) may_be_compacted: bool,
}

/// A batch's rank is at least that of every batch in its causal past, if their senders are honest.
fn compute_rank(header: &Header) -> u64 {
    header.dependencies.values().fold(0, |sum, height| height.0.saturating_add(sum))
}

impl Stream {
    pub(super) fn new(chain: NodeId, view: View) -> Self {
        let limits = view.state.committee().max_limits();
        let mean_body_bytes = view.state.get_chain(chain).complete_header().map_or(0, |header| {
            (header.range.offset_bytes + header.body_bytes) / (header.range.batch_index + 1)
        });
        let batches_per_range = limits.range_bytes.div_ceil(mean_body_bytes.max(1) as usize);
        let batches_per_range = batches_per_range.min(limits.window_batches);
        Self {
            chain,
            downloads: VecDeque::new(),
            target_height: Height(0),
            is_proven: false,
            batches_per_range,
            rank_per_batch: view.state.committee().size() as u64,
            may_be_compacted: false,
        }
    }

    /// The batches of the first range that this node already has.
    fn count_held_batches(&self, view: View) -> usize {
        RangePosition::new_child(view.state.get_chain(self.chain).complete_header()).batch_index
            as usize
    }

    /// The estimated number of missing batches below the range at `index`.
    fn count_batches_before(&self, index: usize, view: View) -> usize {
        (index * self.batches_per_range).saturating_sub(self.count_held_batches(view))
    }

    fn count_missing_ranges(&self, view: View) -> usize {
        let complete_height = view.state.get_chain(self.chain).complete_height();
        let start_height =
            Height(complete_height.0.saturating_sub(self.count_held_batches(view) as u64));
        self.target_height.count_above(start_height) / self.batches_per_range
            * usize::from(self.is_proven)
    }

    /// Whether the chain has nothing left to deliver, so that others may be waiting for it.
    pub(super) fn is_exhausted(&self, view: View) -> bool {
        let chain = view.state.get_chain(self.chain);
        chain.complete_height() == chain.delivered_height()
    }

    fn get_first_number(&self, view: View) -> u64 {
        RangePosition::new_child(view.state.get_chain(self.chain).complete_header()).number
    }

    /// Whether requests for single batches would only duplicate the first download. A peer that
    /// denies a range may still hold the part of it that this node lacks.
    pub(super) fn is_covering_gap(&self, view: View) -> bool {
        let first = self.downloads.front();
        first.and_then(Download::get_range).is_some()
            || (self.count_missing_ranges(view) > 0 && !first.is_some_and(Download::is_denied))
    }

    /// Drops the downloads that are obsolete or have failed. Returns whether the stream continues.
    pub(super) fn update(&mut self, backlog: &Backlog, view: View) -> bool {
        let chain = view.state.get_chain(self.chain);
        let known_height = backlog.get_known_height(self.chain);
        let first_buffered =
            view.intake.list_buffered(self.chain).next().filter(|_| !self.may_be_compacted);
        let last_height =
            first_buffered.map_or(known_height, |it| it.header().height.min(known_height));
        let missing_count = last_height.count_above(chain.complete_height());
        let repeated_count = self.count_held_batches(view);
        let uncertified_count = chain.stored_height().count_above(chain.certified_height());
        // One response to a fetch can exceed a range, and a chain gets one per round trip. Without
        // ranges, a node would never catch up with a sender that is faster than that.
        let is_far_behind = backlog.is_behind
            && last_height.count_above(chain.stored_height())
                >= uncertified_count * MIN_MISSING_PER_UNCERTIFIED;
        // A range would repeat batches that this node holds, or that are queued for it. A fetch can
        // leave those out.
        let has_overlap = (view.peers.is_congested() && !backlog.is_behind)
            || (self.downloads.is_empty()
                && missing_count < repeated_count * MIN_MISSING_PER_REPEATED)
            || (uncertified_count >= self.batches_per_range && !is_far_behind);
        let is_useful = self.may_be_compacted || !has_overlap;
        self.target_height = if is_useful { last_height } else { Height(0) };
        self.is_proven = known_height > chain.complete_height();

        let first_number = self.get_first_number(view);
        self.downloads.retain(|download| download.id.number >= first_number);
        let expected_count = self.count_missing_ranges(view).max(self.may_be_compacted.into());
        let failure_index = self.downloads.iter().enumerate().position(|(index, download)| {
            download.has_failed() || (download.may_be_open() && index >= expected_count)
        });
        if let Some(index) = failure_index {
            self.downloads.truncate(index);
            self.may_be_compacted = false;
            // Every range of this length is closed, so the same guess is not repeated.
            self.batches_per_range = view.state.committee().max_limits().window_batches;
        }
        failure_index != Some(0) && (expected_count > 0 || !self.downloads.is_empty())
    }

    /// The causal rank of the next range, if it probably exists and the chain has capacity for it.
    pub(super) fn find_next_rank(&self, view: View) -> Option<u64> {
        let (chain, committee) = (view.state.get_chain(self.chain), view.state.committee());
        let index = self.downloads.len();
        let waiting_count = chain.complete_height().count_above(chain.delivered_height());
        let has_capacity = waiting_count + self.count_batches_before(index + 1, view)
            <= committee.max_pending_batches()
            && (waiting_count == 0 || chain.pending_bytes() <= committee.max_limits().window_bytes);
        let exists = index < self.count_missing_ranges(view).max(self.may_be_compacted.into());
        let distance = self.count_batches_before(index, view);
        (has_capacity && exists).then(|| {
            chain
                .complete_header()
                .map_or(0, compute_rank)
                .saturating_add(self.rank_per_batch.saturating_mul(distance as u64))
        })
    }

    pub(super) fn start_download(&mut self, view: View) {
        let number = self.get_first_number(view) + self.downloads.len() as u64;
        self.downloads.push_back(Download::new(RangeId { chain: self.chain, number }));
    }

    pub(super) fn advance(&mut self, scheduler: &mut Scheduler, view: View, outbox: &mut Outbox) {
        let next_height = view.state.get_chain(self.chain).complete_height().next();
        let held_count = self.count_held_batches(view);
        let is_exhausted = self.is_proven && self.is_exhausted(view);
        for (index, download) in self.downloads.iter_mut().enumerate() {
            let first_height =
                next_height + (index * self.batches_per_range).saturating_sub(held_count);
            let min_height = first_height.min(self.target_height).max(next_height);
            let is_blocking = index == 0 && is_exhausted;
            download.advance(min_height, (self.is_proven, is_blocking), scheduler, view, outbox);
        }
    }

    pub(super) fn update_estimates(&mut self, range: &VerifiedRange) {
        let first_rank = compute_rank(range.batches()[0].header());
        self.batches_per_range = range.batches().len();
        let increase = compute_rank(range.last_header()).saturating_sub(first_rank);
        self.rank_per_batch =
            increase.checked_div(self.batches_per_range as u64 - 1).unwrap_or(self.rank_per_batch);
    }
}
