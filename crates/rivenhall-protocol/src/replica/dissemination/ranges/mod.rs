//! R5: downloads whole ranges from several peers at once, for each chain that a fetch has left a
//! range or more behind, or whose batches peers have compacted.

mod download;
mod restoration;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use self::download::Download;
use self::restoration::Restoration;
use self::stream::Stream;
use super::backlog::Backlog;
use super::scheduler::Scheduler;
use crate::replica::memory_scale::RANGE_WINDOW_BYTES;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::state::DurableState;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;
use crate::types::range::{RangeId, RangeResponse, RebuildOutcome};
use crate::wire::PeerMessage;

/// The records that wait for a slow disk take their bytes beyond this from [`RANGE_WINDOW_BYTES`].
const FREE_UNSYNCED_BYTES: usize = 128 << 20;
const MAX_PREFETCH_COUNT: usize = 48;
/// Per chain. A batch that is stored long before its delivery leaves the cache, and maintenance has
/// to copy it out of its segment. So the rest of a range stays in memory while the window allows.
const MAX_UNDELIVERED_COUNT: usize = 8;
/// With default ranges and 400 ms to gather their shards, one chain catches up at 80 MB/s.
const MAX_CHAIN_DOWNLOADS: usize = 16;
/// R4: until a range has arrived that can be stored. Later ones only occupy memory.
const INITIAL_CHAIN_DOWNLOADS: usize = 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct RangeFetcher {
    streams: BTreeMap<NodeId, Stream>,
    /// Whether a stream has received its first range, since there was last no stream.
    has_progressed: bool,
    is_window_exceeded: bool,
    pub(crate) restoration: Restoration,
    /// Whether an input has arrived that should not wait for the next scan.
    pub(super) has_input: bool,
}

impl RangeFetcher {
    pub(super) fn is_active(&self) -> bool {
        !self.streams.is_empty() || self.restoration.is_active()
    }

    /// Does nothing unless `chain` probably has a range to request.
    pub(super) fn start_stream(
        &mut self,
        chain: NodeId,
        may_be_compacted: bool,
        backlog: &Backlog,
        view: View,
    ) {
        let stream = self.streams.entry(chain).or_insert_with(|| Stream::new(chain, view));
        stream.may_be_compacted |= may_be_compacted;
        if stream.update(backlog, view) {
            self.has_input = true;
        } else {
            self.streams.remove(&chain);
        }
    }

    pub(super) fn is_covering_gap(&self, chain: NodeId, view: View) -> bool {
        self.streams.get(&chain).is_some_and(|stream| stream.is_covering_gap(view))
    }

    pub(crate) fn list_chains(&self) -> impl Iterator<Item = NodeId> {
        self.streams.keys().copied()
    }

    /// The downloaded certificate or batch that `chain` needs next, if there is capacity for it.
    pub(crate) fn find_next_message(
        &self,
        chain: NodeId,
        state: &DurableState,
        outbox: &mut Outbox,
    ) -> Option<PeerMessage> {
        let stored = state.get_chain(chain);
        let range = (self.streams.get(&chain)?.downloads.iter().map_while(Download::get_range))
            .find(|range| range.last_header().height > stored.complete_height())?;
        let range_end = range.last_header().height;
        // M9: the certificate that closes the range may have stayed hidden until the seal.
        let last_height =
            state.committee().get_seal(chain).map_or(range_end, |it| range_end.min(it.end.height));
        if outbox.is_backlogged() || last_height > state.get_max_pending_height(chain) {
            return None;
        }
        if stored.certified_height() < last_height && outbox.space.can_store_proof(chain, state) {
            outbox.counters.increment(Counter::RangeUsed);
            return Some(PeerMessage::Certificate(Arc::new(range.build_certificate())));
        }
        let later_count = range_end.count_above(stored.stored_height()).checked_sub(1)?;
        let batch = range.batches().iter().nth_back(later_count)?;
        let is_due = stored.pending_count() < MAX_UNDELIVERED_COUNT || self.is_window_exceeded;
        (is_due && outbox.space.can_store_ahead(chain, state))
            .then(|| PeerMessage::Batch(Arc::clone(batch)))
    }

    pub(super) fn advance(
        &mut self,
        backlog: &Backlog,
        scheduler: &mut Scheduler,
        view: View,
        outbox: &mut Outbox,
    ) {
        self.has_input = false;
        self.streams.retain(|_, stream| stream.update(backlog, view));
        self.has_progressed &= !self.streams.is_empty();
        for stream in self.streams.values_mut() {
            stream.advance(scheduler, view, outbox);
        }
        self.restoration.advance(scheduler, view, outbox);
        while scheduler.has_capacity()
            && let Some(stream) = self.find_next_stream(view, outbox)
        {
            stream.start_download(view);
            stream.advance(scheduler, view, outbox);
        }
        self.is_window_exceeded =
            self.count_free_slots(view.state, outbox) < -(MAX_CHAIN_DOWNLOADS as isize);
    }

    /// Negative if the window is exceeded.
    fn count_free_slots(&self, state: &DurableState, outbox: &Outbox) -> isize {
        let window_bytes = outbox.memory_scale.apply(RANGE_WINDOW_BYTES);
        let window_count = (window_bytes / state.committee().max_limits().range_bytes)
            .min(self.streams.len() + MAX_PREFETCH_COUNT);
        // R3: a stream that rests on unproven claims has one download, outside the window.
        let streams = self.streams.values().filter(|stream| stream.is_proven);
        window_count as isize - streams.map(|it| it.downloads.len() as isize).sum::<isize>()
    }

    /// The stream whose next range is causally first, among those that the window admits.
    fn find_next_stream(&mut self, view: View, outbox: &Outbox) -> Option<&mut Stream> {
        let free_bytes = outbox.memory_scale.apply(FREE_UNSYNCED_BYTES);
        let unsynced_count = outbox.unsynced_bytes().saturating_sub(free_bytes)
            / view.state.committee().max_limits().range_bytes;
        let has_capacity = self.count_free_slots(view.state, outbox) > unsynced_count as isize;
        // Ranges that wait for their dependencies must not keep those from being requested.
        let is_exempt =
            |it: &Stream| it.downloads.is_empty() && (it.is_exhausted(view) || !it.is_proven);
        let max_count =
            if self.has_progressed { MAX_CHAIN_DOWNLOADS } else { INITIAL_CHAIN_DOWNLOADS };
        (self.streams.values_mut())
            .filter(|it| it.downloads.len() < max_count)
            .filter(|it| has_capacity || is_exempt(it))
            .filter_map(|stream| Some((stream.find_next_rank(view)?, stream)))
            .min_by_key(|(rank, stream)| (*rank, stream.downloads.len()))
            .map(|(_, stream)| stream)
    }

    pub(super) fn handle_timeout(&mut self, peer: NodeId, id: RangeId) {
        self.update_download(id, false, |download| download.handle_timeout(peer));
    }

    pub(super) fn handle_response(
        &mut self,
        now: Duration,
        peer: NodeId,
        response: RangeResponse,
        scheduler: &mut Scheduler,
    ) {
        self.update_download(response.id(), false, |download| {
            download.handle_response(peer, response.clone(), now, scheduler);
        });
    }

    pub(super) fn handle_outcome(
        &mut self,
        now: Duration,
        outcome: RebuildOutcome,
        scheduler: &mut Scheduler,
    ) {
        self.update_download(outcome.id, true, |download| {
            download.handle_outcome(outcome.clone(), now, scheduler);
        });
    }

    /// Applies `update` to each download of `id`: the restoration and a stream may both have one.
    /// A stream learns from the download that this completes.
    fn update_download(
        &mut self,
        id: RangeId,
        is_from_shards: bool,
        mut update: impl FnMut(&mut Download),
    ) {
        self.has_input = true;
        self.restoration.downloads.get_mut(&id).into_iter().for_each(&mut update);
        let Some(stream) = self.streams.get_mut(&id.chain) else { return };
        let is_target = |it: &&mut Download| it.id == id && it.get_range().is_none();
        let Some(download) = stream.downloads.iter_mut().find(is_target) else { return };
        update(download);
        if let Some(range) = download.get_range().cloned() {
            self.has_progressed |= stream.downloads[0].id == id;
            stream.update_estimates(&range);
            stream.may_be_compacted = is_from_shards;
        }
    }
}
