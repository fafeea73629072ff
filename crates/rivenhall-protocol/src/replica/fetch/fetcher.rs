//! The requests for one kind of data of one chain: what they ask for, and when they have failed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::bulk::Bulk;
use super::gap::{GapDetector, get_stall_timeout};
use super::source::{Backoff, Sources};
use super::{Offer, View, drop_silent_offers, send_fetch};
use crate::replica::outbox::Outbox;
use crate::replica::relay::Router;
use crate::state::Chain;
use crate::types::counters::Counter;
use crate::types::ids::{Height, NodeId};
use crate::types::output::FetchResponse;
use crate::wire::{Fetch, FetchKind};

/// How long a request may go without progress, beyond the stall timeout and its round trip.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A request also ends after this many timeouts, or a peer could keep it open by sending slowly.
const MAX_REQUEST_TIMEOUTS: u32 = 4;
/// Comparing every peer's tip with the stored branch costs a cache miss for each, so it is this
/// rare, in time and in ack intervals.
const FORK_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const FORK_CHECK_ACK_INTERVALS: u32 = 10;

fn get_request_timeout(peer: NodeId, view: View) -> Duration {
    REQUEST_TIMEOUT + get_stall_timeout(view) + view.peers[peer].round_trip.unwrap_or_default()
}

/// Sends one request at a time.
#[derive(Clone, Debug)]
pub(super) struct Fetcher {
    chain: NodeId,
    kind: FetchKind,
    detector: GapDetector,
    request: Option<Request>,
    backoffs: BTreeMap<NodeId, Backoff>,
    next_fork_check_at: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Request {
    peer: NodeId,
    fetch: Fetch,
    /// The first height that this node needs; above `fetch.first` if the request probes for a fork.
    first_needed: Height,
    sent_at: Duration,
    /// The chain's stored bytes at that time.
    stored_bytes: u64,
}

impl Fetcher {
    pub(super) fn new(chain: NodeId, kind: FetchKind) -> Self {
        Self {
            chain,
            kind,
            detector: GapDetector::default(),
            request: None,
            backoffs: BTreeMap::new(),
            next_fork_check_at: Duration::ZERO,
        }
    }

    /// Returns whether a request, a claim or a fork check is outstanding.
    pub(super) fn advance(
        &mut self,
        view: View,
        bulk: &Bulk,
        router: &Router,
        sources: &mut Sources,
        outbox: &mut Outbox,
    ) -> bool {
        self.update_height(view);
        if let Some(request) = self.request {
            let mut timeout = get_request_timeout(request.peer, view);
            if router.is_silent(request.peer) {
                timeout -= REQUEST_TIMEOUT;
            }
            let started_at = sources.estimate_response_start(request.peer, request.sent_at);
            let deadline = (self.detector.progressed_at.max(started_at) + timeout)
                .min(request.sent_at + timeout * MAX_REQUEST_TIMEOUTS);
            if view.peers[request.peer].is_connected && view.now < deadline {
                return true;
            }
            outbox.counters.increment(Counter::FetchUnanswered);
            self.finish_request(view, sources);
        }
        if view.now < self.next_fork_check_at && !self.has_higher_claim(view) {
            return true;
        }
        let mut offers: Vec<_> =
            view.peers.connected_ids().filter_map(|peer| self.find_offer(peer, view)).collect();
        let has_claim = !offers.is_empty();
        let has_checked_forks = view.now >= self.next_fork_check_at;
        if has_checked_forks && offers.iter().all(|it| it.fetch.first > self.detector.height) {
            let interval = FORK_CHECK_INTERVAL.max(view.ack_interval * FORK_CHECK_ACK_INTERVALS);
            self.next_fork_check_at = view.now + interval;
        }
        offers.retain(|offer| self.backoffs.get(&offer.peer).is_none_or(|it| it.until <= view.now));
        let is_pulling = router.is_pulling(self.chain);
        if let Some(opened_at) =
            self.detector.update_gap(self.chain, self.kind, &offers, is_pulling, view)
            && !bulk.is_covering_gap(self.chain, view)
        {
            let select_lanes =
                |peer| router.select_due_lanes(self.chain, peer, view.now - opened_at, view);
            offers.retain(|&Offer { peer, fetch }| {
                fetch.kind == FetchKind::Certificate
                    || select_lanes(peer).contains(view.guess_lane(fetch.chain, fetch.first))
            });
            // B7: a batch at a stored height is only compared, so it needs no room.
            if !self.has_room(view, outbox) {
                offers.retain(|offer| offer.fetch.last <= self.detector.height);
            }
            drop_silent_offers(&mut offers, router);
            self.send_request(&offers, opened_at, view, router, sources, outbox);
        }
        has_claim || !has_checked_forks
    }

    pub(super) fn has_requested(&self, peer: NodeId, fetch: Fetch) -> bool {
        self.request.is_some_and(|request| (request.peer, request.fetch) == (peer, fetch))
    }

    fn update_height(&mut self, view: View) {
        self.detector.update_height(view.get_height(self.chain, self.kind), view.now);
    }

    fn has_higher_claim(&self, view: View) -> bool {
        let claims = view.tally.get_claims(self.chain);
        let is_higher = |heights: &[Height]| heights.iter().any(|&it| it > self.detector.height);
        is_higher(&claims.delivered)
            || (self.kind == FetchKind::Batches && is_higher(&claims.acked))
    }

    fn find_offer(&self, peer: NodeId, view: View) -> Option<Offer> {
        let claims = view.tally.get_claims(self.chain);
        let (acked, delivered) = (claims.acked[peer.index()], claims.delivered[peer.index()]);
        let (first, last) = match self.kind {
            FetchKind::Certificate => (self.detector.height.next(), delivered),
            FetchKind::Batches if view.state.has_every_batch(self.chain) => {
                return None;
            }
            FetchKind::Batches if self.has_other_branch(peer, acked, view) => (acked, acked),
            FetchKind::Batches => (self.detector.height.next(), acked.max(delivered)),
        };
        let fetch = Fetch::new(self.kind, self.chain, first, last);
        (first <= last).then_some(Offer { peer, fetch })
    }

    /// Whether `peer` acked another batch at `height` than the stored one. Fetching that batch
    /// exposes the fork (B7). Of two nodes on different branches, the higher one notices.
    fn has_other_branch(&self, peer: NodeId, height: Height, view: View) -> bool {
        let chain = view.state.get_chain(self.chain);
        if view.now < self.next_fork_check_at || chain.evidence.is_some() {
            return false;
        }
        (chain.get_pending(height).zip(view.tally.get_newest_ack(peer)))
            .is_some_and(|(batch, ack)| batch.header.tip() != ack.tips[self.chain.index()])
    }

    /// Whether the chain and the disk have room for at least a window.
    fn has_room(&self, view: View, outbox: &Outbox) -> bool {
        let (chain, limits) = (view.state.get_chain(self.chain), view.state.committee().limits());
        self.detector.height <= chain.delivered_height() + limits.window_batches
            && match self.kind {
                FetchKind::Batches => {
                    chain.pending_bytes() <= limits.window_bytes
                        && outbox.space.can_fetch_batches(self.chain, view.state)
                }
                FetchKind::Certificate => outbox.space.can_store_proof(self.chain, view.state),
            }
    }

    /// Asks the nearest peer.
    fn send_request(
        &mut self,
        offers: &[Offer],
        opened_at: Duration,
        view: View,
        router: &Router,
        sources: &mut Sources,
        outbox: &mut Outbox,
    ) {
        let chain = view.state.get_chain(self.chain);
        let nearest = sources.acquire_nearest(offers, &self.backoffs, &router.topology, view);
        let Some(Offer { peer, mut fetch }) = nearest else { return };
        let first_needed = fetch.first;
        if self.is_fork_suspected(peer, chain) {
            outbox.counters.increment(Counter::ForkProbed);
            fetch.first = fetch.first.min(self.detector.height);
        }
        let lanes = router.select_due_lanes(self.chain, peer, view.now - opened_at, view);
        let fetch = view.narrow_fetch(fetch, lanes);
        let (sent_at, stored_bytes) = (view.now, chain.stored_bytes());
        self.request = Some(Request { peer, fetch, first_needed, sent_at, stored_bytes });
        self.detector.progressed_at = sent_at;
        send_fetch(peer, fetch, outbox);
    }

    /// R1: a request may have failed because the peer's batches extend another branch than the
    /// stored one. If this node has not acked its own, the peer cannot notice, so this node asks
    /// for the peer's batch at the stored height.
    fn is_fork_suspected(&self, peer: NodeId, chain: &Chain) -> bool {
        self.kind == FetchKind::Batches
            && self.detector.height > chain.certified_height()
            && chain.evidence.is_none()
            && self.backoffs.get(&peer).is_some_and(|backoff| backoff.is_probe_due)
    }

    /// Whether a response came in time, with as much as an honest peer sends. Otherwise the
    /// nearest peer could limit a catch-up to one batch per request.
    fn is_response_adequate(&self, request: Request, sources: &Sources, view: View) -> bool {
        let window_batches = view.state.committee().limits().window_batches;
        let stored_bytes = view.state.get_chain(self.chain).stored_bytes();
        let is_held = |height| match self.kind {
            FetchKind::Batches => view.intake.holds_height(self.chain, height, view.state),
            FetchKind::Certificate => height <= self.detector.height,
        };
        let is_complete = request.fetch.list_heights().take(window_batches).all(is_held)
            || stored_bytes >= request.stored_bytes + FetchResponse::MAX_BYTES as u64;
        let started_at = sources.estimate_response_start(request.peer, request.sent_at);
        is_complete && view.now < started_at + get_request_timeout(request.peer, view)
    }

    /// R3: a claim that its peer does not back up costs one request, with backoff. Returns
    /// whether the request made progress.
    pub(super) fn finish_request(&mut self, view: View, sources: &mut Sources) -> bool {
        let Some(request @ Request { peer, .. }) = self.request.take() else { return false };
        sources.release_peer(peer);
        self.update_height(view);
        let remaining = self.find_offer(peer, view);
        let has_progressed = remaining
            .is_none_or(|offer| offer.fetch.first > request.first_needed.max(self.detector.height));
        if has_progressed {
            self.backoffs.remove(&peer);
        } else {
            self.backoffs.entry(peer).or_default().record_failure(view.now);
        }
        if has_progressed && self.is_response_adequate(request, sources, view) {
            sources.record_response(peer, request.sent_at, view.now);
        } else {
            sources.demote_peer(peer, view.now);
        }
        has_progressed
    }
}
