//! R5: bulk catch-up. It takes over a chain that a fetch has left a range or more behind, or whose
//! batches peers have compacted, and downloads whole ranges from several peers at once.

mod download;
mod restoration;
mod sources;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use self::download::Download;
use self::restoration::Restoration;
use self::sources::{REQUEST_TIMEOUT, Sources};
use self::stream::Stream;
use super::View;
use crate::replica::outbox::Outbox;
use crate::replica::relay::{Router, Topology};
use crate::types::ids::NodeId;
use crate::types::range::{RangeId, RangeResponse, RebuildOutcome, VerifiedRange};

/// R4: bounds the window. At 200 ms per response, it allows 320 MB/s.
const MAX_WINDOW_BYTES: usize = 64 << 20;
const MAX_WINDOW: usize = 32;
const INITIAL_WINDOW: usize = 4;

#[derive(Clone, Debug)]
pub(crate) struct Bulk {
    streams: BTreeMap<NodeId, Stream>,
    restoration: Restoration,
    sources: Sources,
    /// How many ranges may be in flight or in memory. It grows with each quick download and
    /// shrinks with each slow one, so that a slow link or disk causes no timeouts.
    window: usize,
    /// Whether an input has arrived that should not wait for the next scan.
    pub(super) has_input: bool,
}

impl Bulk {
    pub(super) fn new(topology: &Topology) -> Self {
        Self {
            streams: BTreeMap::new(),
            restoration: Restoration::default(),
            sources: Sources::new(topology),
            window: INITIAL_WINDOW,
            has_input: false,
        }
    }

    pub(super) fn is_active(&self) -> bool {
        !self.streams.is_empty() || self.restoration.is_active() || self.sources.has_requests()
    }

    /// Does nothing unless `chain` probably has a range to request.
    pub(super) fn start_stream(&mut self, chain: NodeId, may_be_compacted: bool, view: View) {
        let stream = self.streams.entry(chain).or_insert_with(|| Stream::new(chain, view));
        stream.may_be_compacted |= may_be_compacted;
        if stream.update(view) {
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

    /// The downloaded ranges of `chain`, up to the first that is incomplete.
    pub(crate) fn list_ranges(&self, chain: NodeId) -> Vec<Arc<VerifiedRange>> {
        let downloads = self.streams.get(&chain).into_iter().flat_map(|stream| &stream.downloads);
        downloads.map_while(Download::get_range).cloned().collect()
    }

    /// G2: sets the ranges of which this node has to rebuild its shard.
    pub(crate) fn set_missing_ranges(&mut self, missing: Vec<RangeId>) {
        self.has_input |= !missing.is_empty();
        self.restoration.set_missing(missing);
    }

    pub(crate) fn has_restored_ranges(&self) -> bool {
        self.restoration.downloads.values().any(|download| download.get_range().is_some())
    }

    pub(crate) fn take_restored_ranges(&mut self) -> Vec<Arc<VerifiedRange>> {
        self.restoration.take_ranges()
    }

    pub(super) fn advance(&mut self, view: View, router: &Router, outbox: &mut Outbox) {
        self.has_input = false;
        for (peer, id) in self.sources.expire_requests(view) {
            self.update_download(id, view, false, |download, _| download.handle_timeout(peer));
        }
        self.streams.retain(|_, stream| {
            stream.update(view)
                && !(stream.downloads.is_empty() && stream.is_redundant(view, router))
        });
        while let Some(stream) = self.find_next_stream(view, router) {
            stream.start_download(view);
        }
        for stream in self.streams.values_mut() {
            stream.advance(view, &mut self.sources, outbox);
        }
        self.restoration.advance(view, &mut self.sources, outbox);
    }

    /// The stream whose next range is causally first, among those that the window admits.
    fn find_next_stream(&mut self, view: View, router: &Router) -> Option<&mut Stream> {
        // R3: a stream that rests on unproven claims has one download, outside the window.
        let is_proven = |stream: &Stream| stream.count_missing_batches(view) > 0;
        let streams = self.streams.values().filter(|stream| is_proven(stream));
        let mut downloads = streams.flat_map(|stream| &stream.downloads);
        let has_room = downloads.clone().count() < self.window;
        // Ranges that wait for their dependencies must not keep those from being requested.
        let is_idle = downloads.all(|download| download.get_range().is_some());
        (self.streams.values_mut())
            .filter(|it| has_room || (it.downloads.is_empty() && (is_idle || !is_proven(it))))
            .filter(|stream| !stream.is_redundant(view, router))
            .filter_map(|stream| Some((stream.find_next_rank(view)?, stream)))
            .min_by_key(|(rank, stream)| (*rank, stream.downloads.len()))
            .map(|(_, stream)| stream)
    }

    pub(crate) fn handle_response(&mut self, peer: NodeId, response: RangeResponse, view: View) {
        self.sources.finish_request(peer, response.id(), view.now);
        self.update_download(response.id(), view, false, |download, sources| {
            download.handle_response(peer, response.clone(), view.now, sources);
        });
    }

    pub(crate) fn handle_outcome(&mut self, outcome: RebuildOutcome, view: View) {
        self.update_download(outcome.id, view, true, |download, sources| {
            download.handle_outcome(outcome.clone(), view.now, sources);
        });
    }

    /// Applies `update` to each download of `id`: the restoration and a stream may both have one.
    /// A stream learns from the download that this completes.
    fn update_download(
        &mut self,
        id: RangeId,
        view: View,
        is_from_shards: bool,
        update: impl Fn(&mut Download, &mut Sources),
    ) {
        self.has_input = true;
        if let Some(download) = self.restoration.downloads.get_mut(&id) {
            update(download, &mut self.sources);
        }
        let Some(stream) = self.streams.get_mut(&id.chain) else { return };
        let is_target = |it: &&mut Download| it.id == id && it.get_range().is_none();
        let Some(download) = stream.downloads.iter_mut().find(is_target) else { return };
        update(download, &mut self.sources);
        let Some(range) = download.get_range().cloned() else { return };
        let duration = view.now - download.started_at;
        stream.update_estimates(&range);
        stream.may_be_compacted = is_from_shards;
        self.adjust_window(duration, view.state.committee().limits().range_bytes);
    }

    fn adjust_window(&mut self, duration: Duration, range_bytes: usize) {
        let window = if duration < REQUEST_TIMEOUT / 2 { self.window + 1 } else { self.window - 1 };
        self.window = window.clamp(1, MAX_WINDOW.min(MAX_WINDOW_BYTES / range_bytes));
    }
}
