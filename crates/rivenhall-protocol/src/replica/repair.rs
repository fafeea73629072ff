//! Fetches the batches (R1) and certificates (R2) that peers claim and this node lacks, and
//! answers their requests.
//!
//! Claims are normally a little ahead of what has arrived, so a gap is repaired only once it
//! stops closing or grows old. A node that restarts catches up through the same requests.

use std::collections::BTreeMap;
use std::time::Duration;

use super::outbox::Outbox;
use super::peers::Peers;
use super::tally::Tally;
use crate::ids::{Height, NodeId};
use crate::output::{FetchResponse, Outgoing, Output};
use crate::state::{Chain, DurableState};
use crate::wire::{Fetch, FetchKind, PeerMessage};

/// An urgent gap is repaired once it has not shrunk for this long, plus a few ack intervals.
/// That is above the jitter of a WAN path and of a sync.
const STALL_TIMEOUT: Duration = Duration::from_millis(40);
const STALL_TIMEOUT_INTERVALS: u32 = 3;
/// Any gap is repaired once it is this much older still: three of the longest round trips.
const AGE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a request may go without progress, beyond the stall timeout and its round trip.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A request also ends after this many timeouts, or a peer could keep it open by sending slowly.
const MAX_REQUEST_TIMEOUTS: u32 = 4;
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// Spreads a catch-up over several near peers, and bounds the responses in flight from each.
const MAX_REQUESTS_PER_PEER: usize = 4;

/// What repair reads of the rest of the replica.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub(super) now: Duration,
    pub(super) ack_interval: Duration,
    pub(super) state: &'a DurableState,
    pub(super) tally: &'a Tally,
    pub(super) peers: &'a Peers,
}

impl View<'_> {
    fn stall_timeout(&self) -> Duration {
        STALL_TIMEOUT + self.ack_interval * STALL_TIMEOUT_INTERVALS
    }

    fn get_request_timeout(&self, peer: NodeId) -> Duration {
        REQUEST_TIMEOUT + self.stall_timeout() + self.peers[peer].round_trip.unwrap_or_default()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Repair {
    fetchers: BTreeMap<(NodeId, FetchKind), Fetcher>,
    sources: Vec<Source>,
    scanned_at: Duration,
    /// Whether the next scan could find anything. An idle node does not scan.
    is_active: bool,
}

/// A peer as a source of repair data.
#[derive(Clone, Debug, Default)]
struct Source {
    request_count: usize,
    /// After a failed, short or slow response, the peer is the last choice for every chain.
    demoted_until: Duration,
}

/// Repairs one kind of data of one chain, one request at a time.
#[derive(Clone, Debug)]
struct Fetcher {
    chain: NodeId,
    kind: FetchKind,
    /// The height up to which this node has the data.
    height: Height,
    /// When `height` last rose, a gap opened or a request was sent.
    progressed_at: Duration,
    gap: Option<Gap>,
    request: Option<Request>,
    backoffs: BTreeMap<NodeId, Backoff>,
}

#[derive(Clone, Debug)]
struct Gap {
    target: Height,
    opened_at: Duration,
    is_due: bool,
}

/// What one peer claims to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Offer {
    peer: NodeId,
    fetch: Fetch,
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

#[derive(Clone, Debug, Default)]
struct Backoff {
    delay: Duration,
    until: Duration,
    /// Set by every second failure, because the probed batch alone may fill a response.
    is_probe_due: bool,
}

impl Repair {
    pub(super) fn new(chains: impl Iterator<Item = NodeId> + Clone) -> Self {
        let keys = (chains.clone())
            .flat_map(|chain| [(chain, FetchKind::Batches), (chain, FetchKind::Certificate)]);
        Self {
            fetchers: keys.map(|key| (key, Fetcher::new(key.0, key.1))).collect(),
            sources: chains.map(|_| Source::default()).collect(),
            scanned_at: Duration::ZERO,
            is_active: false,
        }
    }

    /// Notes that claims or connections have changed.
    pub(super) fn activate(&mut self) {
        self.is_active = true;
    }

    /// A scan reads every claim, so scans are no more frequent than rounds of acks.
    pub(super) fn get_timeout(&self, ack_interval: Duration) -> Option<Duration> {
        self.is_active.then(|| self.scanned_at + ack_interval.max(STALL_TIMEOUT / 4))
    }

    pub(super) fn advance(&mut self, view: View, outbox: &mut Outbox) {
        if self.get_timeout(view.ack_interval).is_none_or(|timeout| view.now < timeout) {
            return;
        }
        self.scanned_at = view.now;
        // A backlogged node reads nothing from its peers, so its gaps mean nothing.
        if !outbox.is_backlogged() {
            self.is_active = false;
            for fetcher in self.fetchers.values_mut() {
                self.is_active |= fetcher.advance(view, &mut self.sources, outbox);
            }
        }
    }

    pub(super) fn handle_done(
        &mut self,
        peer: NodeId,
        fetch: Fetch,
        view: View,
        outbox: &mut Outbox,
    ) {
        if let Some(fetcher) = self.fetchers.get_mut(&(fetch.chain, fetch.kind))
            && fetcher.request.is_some_and(|request| (request.peer, request.fetch) == (peer, fetch))
        {
            fetcher.finish_request(view, &mut self.sources);
            fetcher.advance(view, &mut self.sources, outbox);
        }
    }
}

impl Fetcher {
    fn new(chain: NodeId, kind: FetchKind) -> Self {
        Self {
            chain,
            kind,
            height: Height(0),
            progressed_at: Duration::ZERO,
            gap: None,
            request: None,
            backoffs: BTreeMap::new(),
        }
    }

    /// Returns whether a request or a claim is outstanding.
    fn advance(&mut self, view: View, sources: &mut [Source], outbox: &mut Outbox) -> bool {
        self.update_height(view);
        if let Some(request) = self.request {
            let timeout = view.get_request_timeout(request.peer);
            let deadline = (self.progressed_at + timeout)
                .min(request.sent_at + timeout * MAX_REQUEST_TIMEOUTS);
            if view.peers[request.peer].is_connected && view.now < deadline {
                return true;
            }
            self.finish_request(view, sources);
        }
        let mut offers: Vec<_> =
            view.peers.connected_ids().filter_map(|peer| self.find_offer(peer, view)).collect();
        let has_claim = !offers.is_empty();
        offers.retain(|offer| self.backoffs.get(&offer.peer).is_none_or(|it| it.until <= view.now));
        if self.update_gap(&offers, view) {
            self.send_request(&offers, view, sources, outbox);
        }
        has_claim
    }

    fn update_height(&mut self, view: View) {
        let chain = view.state.get_chain(self.chain);
        let height = match self.kind {
            FetchKind::Batches => chain.stored_height(),
            FetchKind::Certificate => chain.certified_height(),
        };
        if height > self.height {
            self.progressed_at = view.now;
        }
        self.height = height;
    }

    fn find_offer(&self, peer: NodeId, view: View) -> Option<Offer> {
        let claims = view.tally.get_claims(self.chain);
        let (acked, delivered) = (claims.acked[peer.index()], claims.delivered[peer.index()]);
        let (first, last) = match self.kind {
            FetchKind::Certificate => (self.height.next(), delivered),
            // B1: the log has every batch that this node has sent.
            FetchKind::Batches if self.chain == view.state.node() => return None,
            FetchKind::Batches if self.has_other_branch(peer, acked, view) => (acked, acked),
            FetchKind::Batches => (self.height.next(), acked.max(delivered)),
        };
        let fetch = Fetch { kind: self.kind, chain: self.chain, first, last };
        (first <= last).then_some(Offer { peer, fetch })
    }

    /// Whether `peer` acked another batch at `height` than the stored one. Fetching that batch
    /// exposes the fork (B7). Of two nodes on different branches, the higher one notices.
    fn has_other_branch(&self, peer: NodeId, height: Height, view: View) -> bool {
        let chain = view.state.get_chain(self.chain);
        let stored = chain.get_pending(height).filter(|_| chain.evidence.is_none());
        (stored.zip(view.tally.get_newest_ack(peer)))
            .is_some_and(|(batch, ack)| batch.header.tip() != ack.tips[self.chain.index()])
    }

    /// Returns whether the gap is due for repair.
    fn update_gap(&mut self, offers: &[Offer], view: View) -> bool {
        self.gap.take_if(|gap| offers.is_empty() || gap.target <= self.height);
        if offers.is_empty() {
            return false;
        }
        // R3: only a height that f + 1 peers claim sets a target, because one of them is honest.
        let mut heights: Vec<_> = offers.iter().map(|offer| offer.fetch.last).collect();
        heights.sort_unstable();
        let max_faulty = view.state.committee().max_faulty();
        let proven_height = heights.into_iter().nth_back(max_faulty).unwrap_or_default();
        let gap = self.gap.get_or_insert_with(|| {
            self.progressed_at = view.now;
            Gap {
                target: proven_height.max(self.height.next()),
                opened_at: view.now,
                is_due: false,
            }
        });

        // What a peer has delivered, its next batch depends on.
        let delivered = &view.tally.get_claims(self.chain).delivered;
        let is_urgent = proven_height > self.height
            || offers.iter().any(|offer| delivered[offer.peer.index()] > self.height);
        gap.is_due |= is_urgent && view.now >= self.progressed_at + view.stall_timeout();
        gap.is_due |= view.now >= gap.opened_at + view.stall_timeout() + AGE_TIMEOUT;
        gap.is_due
    }

    /// Asks the nearest peer, if the chain has room for at least a window.
    fn send_request(
        &mut self,
        offers: &[Offer],
        view: View,
        sources: &mut [Source],
        outbox: &mut Outbox,
    ) {
        let (chain, limits) = (view.state.get_chain(self.chain), view.state.committee().limits());
        if self.height > chain.delivered_height() + limits.window_batches
            || (self.kind == FetchKind::Batches && chain.pending_bytes() > limits.window_bytes)
        {
            return;
        }
        let nearest = (offers.iter())
            .filter(|offer| sources[offer.peer.index()].request_count < MAX_REQUESTS_PER_PEER)
            .min_by_key(|offer| {
                let is_demoted = view.now < sources[offer.peer.index()].demoted_until;
                let backoff = self.backoffs.get(&offer.peer).map(|backoff| backoff.until);
                (is_demoted, backoff, view.peers[offer.peer].round_trip.unwrap_or(Duration::MAX))
            });
        let Some(&Offer { peer, mut fetch }) = nearest else { return };
        fetch.last = fetch.last.min(view.state.get_max_pending_height(self.chain));
        sources[peer.index()].request_count += 1;
        let first_needed = fetch.first;
        if self.is_fork_suspected(peer, chain) {
            fetch.first = fetch.first.min(self.height);
        }
        let (sent_at, stored_bytes) = (view.now, chain.stored_bytes());
        self.request = Some(Request { peer, fetch, first_needed, sent_at, stored_bytes });
        self.progressed_at = sent_at;
        outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Fetch(fetch))));
    }

    /// R1: a request may have failed because the peer's batches extend another branch than the
    /// stored one. If this node has not acked its own, the peer cannot notice, so this node asks
    /// for the peer's batch at the stored height.
    fn is_fork_suspected(&self, peer: NodeId, chain: &Chain) -> bool {
        self.kind == FetchKind::Batches
            && self.height > chain.certified_height()
            && chain.evidence.is_none()
            && self.backoffs.get(&peer).is_some_and(|backoff| backoff.is_probe_due)
    }

    /// Whether a response came in time, with as much as an honest peer sends. Otherwise the
    /// nearest peer could limit a catch-up to one batch per request.
    fn is_response_adequate(&self, request: Request, view: View) -> bool {
        let window_batches = view.state.committee().limits().window_batches;
        let stored_bytes = view.state.get_chain(self.chain).stored_bytes();
        let is_complete = self.height
            >= request.fetch.last.min(request.fetch.first + (window_batches - 1))
            || stored_bytes >= request.stored_bytes + FetchResponse::MAX_BYTES as u64;
        is_complete && view.now < request.sent_at + view.get_request_timeout(request.peer)
    }

    /// R3: a claim that its peer does not back up costs one request, with backoff.
    fn finish_request(&mut self, view: View, sources: &mut [Source]) {
        let Some(request @ Request { peer, .. }) = self.request.take() else { return };
        let source = &mut sources[peer.index()];
        source.request_count -= 1;
        self.update_height(view);
        let remaining = self.find_offer(peer, view);
        let has_progressed =
            remaining.is_none_or(|offer| offer.fetch.first > request.first_needed.max(self.height));
        if has_progressed {
            self.backoffs.remove(&peer);
        } else {
            let backoff = self.backoffs.entry(peer).or_default();
            backoff.delay = (2 * backoff.delay).clamp(MIN_BACKOFF, MAX_BACKOFF);
            backoff.until = view.now + backoff.delay;
            backoff.is_probe_due = !backoff.is_probe_due;
        }
        if !(has_progressed && self.is_response_adequate(request, view)) {
            source.demoted_until = view.now + MAX_BACKOFF;
        }
    }
}

/// Answers with the part of the requested range that this node has.
pub(super) fn build_response(
    request: Fetch,
    chain: &Chain,
    max_batch_count: usize,
) -> FetchResponse {
    let last = request.last.min(request.first + (max_batch_count - 1));
    let first_undelivered = request.first.max(chain.delivered_height().next());
    let undelivered = match request.kind {
        FetchKind::Certificate => Vec::new(),
        FetchKind::Batches => (first_undelivered.0..=last.0)
            .map_while(|height| Some(chain.get_pending(Height(height))?.index))
            .collect(),
    };
    FetchResponse { request, last_delivered: last.min(chain.delivered_height()), undelivered }
}
