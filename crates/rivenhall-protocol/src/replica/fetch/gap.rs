//! R1 to R3: the gap between peers' claims and this node's batches or certificates of one chain.
//!
//! Claims are normally a little ahead of what has arrived, so a live node fetches a gap only once it
//! stops closing or grows old.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::time::Duration;

use super::follower::Follower;
use super::scheduler::{REQUEST_TIMEOUT, Scheduler, Subject};

use crate::replica::broadcast::tally::select_height;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::counters::Counter;
use crate::types::ids::{Height, NodeId};
use crate::types::output::FetchResponse;
use crate::wire::feed::Lane;
use crate::wire::{Fetch, FetchKind, HeightMask, PeerMessage};

/// How much longer a gap waits if nothing depends on it yet: three of the longest round trips.
const AGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Only whole batches count as progress, so large ones get the time for a transfer at this rate.
const MIN_BYTES_PER_SECOND: u32 = 12 << 20;
/// A gap of this size is a backlog, and no sign of a late feed.
const MIN_BULK_BYTES: usize = 2 << 20;
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// Comparing every peer's tip with the stored branch costs a cache miss for each, so it happens
/// once in this many stall timeouts.
const FORK_CHECK_STALL_TIMEOUTS: u32 = 2;

/// What one peer claims to have.
#[derive(Clone, Copy, Debug)]
struct Offer {
    peer: NodeId,
    first: Height,
    last: Height,
}

#[derive(Clone, Copy, Debug)]
struct Gap {
    /// The gap closes at this height, even if the claims have risen since.
    target: Height,
    opened_at: Duration,
    /// This node's height, and since when it has had that.
    height: Height,
    progressed_at: Duration,
}

#[derive(Clone, Copy, Debug)]
struct LastRequest {
    peer: NodeId,
    sent_at: Duration,
    /// After this long without progress, another peer is asked as well.
    timeout: Duration,
}

/// The last request to one peer.
#[derive(Clone, Copy, Debug)]
struct Attempt {
    fetch: Fetch,
    /// The first height that this node needs; above `fetch.first` if the request probes for a fork.
    first_needed: Height,
    sent_at: Duration,
    /// This node's height and the chain's stored bytes at that time.
    height: Height,
    stored_bytes: u64,
    /// Consecutive requests without progress. A request counts until its response shows some.
    failure_count: u32,
}

impl Attempt {
    /// R3: a claim that its peer does not back up costs one request, with backoff.
    fn allows_retry(&self, now: Duration, height: Height) -> bool {
        let Some(exponent) = self.failure_count.checked_sub(1) else { return true };
        height > self.height
            || now >= self.sent_at + MAX_BACKOFF.min(MIN_BACKOFF * (1 << exponent.min(16)))
    }
}

#[derive(Clone, Debug)]
pub(super) struct GapFetcher {
    chain: NodeId,
    kind: FetchKind,
    gap: Option<Gap>,
    attempts: BTreeMap<NodeId, Attempt>,
    last_request: Option<LastRequest>,
    next_fork_check_at: Duration,
    has_checked_forks: bool,
}

impl GapFetcher {
    pub(super) fn new(chain: NodeId, kind: FetchKind) -> Self {
        Self {
            chain,
            kind,
            gap: None,
            attempts: BTreeMap::new(),
            last_request: None,
            next_fork_check_at: Duration::ZERO,
            has_checked_forks: false,
        }
    }

    pub(super) fn is_active(&self) -> bool {
        self.gap.is_some() || !self.has_checked_forks
    }

    /// New feeds are not late for what was missing before them.
    pub(super) fn reset_gap(&mut self) {
        self.gap = None;
    }

    /// Sends a request if one is due, unless a download of ranges covers the gap. Returns the
    /// peer if it is asked for the certificate of a stored batch, which shows that acks are late.
    pub(super) fn advance(
        &mut self,
        is_covered: bool,
        follower: &Follower,
        scheduler: &mut Scheduler,
        view: View,
        outbox: &mut Outbox,
    ) -> Option<NodeId> {
        let mut offers = self.list_offers(view);
        let (gap, is_proven) = self.update_gap(&offers, view)?;
        let step = follower.get_step(self.chain);
        let is_due = match step {
            Some(step) if self.kind == FetchKind::Batches => gap.height < step.due_height,
            // A follower's acks certify a chain once the batches up to their tips have arrived.
            Some(step) => {
                gap.height < step.blocking_height
                    && !self.is_awaiting_batches(view)
                    && !scheduler.is_requested(Subject::Gap(self.chain, FetchKind::Batches))
            }
            None => view.now >= self.compute_due_time(gap, is_proven, view),
        };
        if self.is_awaiting_response(gap, scheduler, view) || !is_due || is_covered {
            return None;
        }
        let target = step.map_or(gap.target, |step| step.last_height);
        let buffered =
            view.intake.list_buffered(self.chain).filter(|it| it.header().height <= target);
        let missing_count = target.count_above(gap.height).saturating_sub(buffered.count());
        let size_bytes = self.estimate_response_bytes(missing_count, view);
        let is_bulk = follower.has_backlog() || size_bytes >= MIN_BULK_BYTES;
        // The last peer has not answered, or its lease has not helped (R6).
        if let Some(last) =
            self.last_request.take().filter(|it| view.now < it.sent_at + AGE_TIMEOUT)
            && (scheduler.has_request(last.peer, self.subject())
                || (!is_bulk && last.sent_at < gap.opened_at))
        {
            scheduler.record_delay(last.peer, view.peers.get_failure_timeout(), view.now);
        }

        // A follower's gaps are its own, and not its region's.
        let age = if follower.is_following() { Duration::MAX } else { view.now - gap.opened_at };
        self.select_offers(&mut offers, age, view, outbox);
        let budgeted_bytes = if is_bulk && is_proven { size_bytes } else { 0 };
        let candidates = offers.iter().map(|offer| offer.peer);
        let peer = scheduler.start_request(self.subject(), budgeted_bytes, candidates, view)?;
        let mut offer = offers.into_iter().find(|offer| offer.peer == peer)?;
        // Later batches are not due yet, or are queued for this node.
        if self.kind == FetchKind::Batches && (step.is_some() || view.peers.is_congested()) {
            // A follower's newest ack of a peer is too old to limit the request.
            let is_step = step.is_some() && offer.first > gap.height;
            offer.last = if is_step { target } else { offer.last.min(target) };
        }
        // Two unanswered requests suggest that the batches are far larger than estimated.
        let unanswered = (self.attempts.iter()).filter(|&(&other, attempt)| {
            other != peer
                && attempt.height == gap.height
                && scheduler.has_request(other, self.subject())
        });
        if self.kind == FetchKind::Batches && unanswered.count() >= 2 {
            offer.last = offer.first;
        }
        self.send_request(offer, view, outbox);
        let timeout = view.peers[peer].round_trip.unwrap_or_default()
            + compute_wait_time(size_bytes, view)
            + AGE_TIMEOUT * u32::from(is_bulk);
        self.last_request = Some(LastRequest { peer, sent_at: view.now, timeout });
        let is_stored = gap.height < view.state.get_chain(self.chain).stored_height();
        (is_stored && !is_bulk).then_some(peer)
    }

    fn subject(&self) -> Subject {
        Subject::Gap(self.chain, self.kind)
    }

    fn is_awaiting_response(&self, gap: Gap, scheduler: &mut Scheduler, view: View) -> bool {
        let Some(LastRequest { peer, timeout, .. }) = self.last_request else { return false };
        if gap.height <= self.attempts[&peer].fetch.last {
            scheduler.record_progress(peer, self.subject(), gap.progressed_at);
        }
        scheduler
            .get_progress_time(peer, self.subject())
            .is_some_and(|time| view.now < time + scheduler.extend_timeout(timeout))
    }

    /// The height up to which this node has the data.
    fn get_height(&self, view: View) -> Height {
        let chain = view.state.get_chain(self.chain);
        match self.kind {
            FetchKind::Batches => chain.stored_height(),
            FetchKind::Certificate => chain.certified_height(),
        }
    }

    fn list_offers(&mut self, view: View) -> Vec<Offer> {
        let (claims, height) = (view.tally.get_claims(self.chain), self.get_height(view));
        let is_higher = |heights: &[Height]| heights.iter().any(|&it| it > height);
        self.has_checked_forks = view.now >= self.next_fork_check_at;
        if !(self.has_checked_forks
            || is_higher(claims.delivered)
            || (self.kind == FetchKind::Batches && is_higher(claims.acked)))
        {
            return Vec::new();
        }
        let offers: Vec<_> =
            view.peers.connected_ids().filter_map(|peer| self.find_offer(peer, view)).collect();
        if self.has_checked_forks && offers.iter().all(|offer| offer.first > height) {
            self.next_fork_check_at =
                view.now + view.peers.stall_timeout() * FORK_CHECK_STALL_TIMEOUTS;
        }
        offers
    }

    fn find_offer(&self, peer: NodeId, view: View) -> Option<Offer> {
        let (claims, next_height) =
            (view.tally.get_claims(self.chain), self.get_height(view).next());
        let (acked, delivered) = (claims.acked[peer.index()], claims.delivered[peer.index()]);
        let (first, last) = match self.kind {
            FetchKind::Certificate => (next_height, delivered),
            FetchKind::Batches if view.state.has_every_batch(self.chain) => return None,
            FetchKind::Batches if self.has_other_branch(peer, acked, view) => (acked, acked),
            FetchKind::Batches => (next_height, acked.max(delivered)),
        };
        (first <= last).then_some(Offer { peer, first, last })
    }

    /// Whether `peer` acked another batch at `height` than the stored one. Fetching that batch
    /// exposes the fork (B7). Of two nodes on different branches, the higher one notices.
    fn has_other_branch(&self, peer: NodeId, height: Height, view: View) -> bool {
        let chain = view.state.get_chain(self.chain);
        let is_checked = self.has_checked_forks && chain.evidence.is_none();
        let Some(ack) = is_checked.then(|| view.tally.get_newest_ack(peer)).flatten() else {
            return false;
        };
        let tip = ack.get_tip(self.chain);
        match chain.get_pending(height) {
            Some(batch) => batch.header.tip() != tip,
            None => (chain.delivered_header().map(|header| header.tip()))
                .is_some_and(|delivered| delivered.slot() == tip.slot() && delivered != tip),
        }
    }

    /// Returns the open gap, and whether `f + 1` peers claim its next height.
    fn update_gap(&mut self, offers: &[Offer], view: View) -> Option<(Gap, bool)> {
        let (height, now) = (self.get_height(view), view.now);
        self.gap.take_if(|gap| offers.is_empty() || gap.target <= height);
        offers.first()?;
        // R3: only such a height sets a target, because one of those peers is honest.
        let min_count = view.state.committee().max_faulty() + 1;
        let heights = offers.iter().map(|offer| offer.last).chain(repeat_n(height, min_count));
        let proven_height = select_height(heights, min_count);
        let target = proven_height.max(height.next());
        let gap =
            self.gap.get_or_insert(Gap { target, opened_at: now, height, progressed_at: now });
        if std::mem::replace(&mut gap.height, height) < height {
            gap.progressed_at = now;
        }
        Some((*gap, proven_height > height))
    }

    fn compute_due_time(&self, gap: Gap, is_proven: bool, view: View) -> Duration {
        // A stripe that is lost in its sender's region has few claims, but later batches wait for
        // it. What a peer has delivered, its next batch depends on.
        let is_urgent = is_proven
            // O5: an opening waits for it, and its sender may be dead.
            || view.state.is_superseded(self.chain)
            || self.find_last_missing(view).is_some()
            || self.is_relay_suspect(gap, view)
            || view.tally.get_claims(self.chain).delivered.iter().any(|&it| it > gap.height);
        let start = if is_urgent && !self.is_awaiting_batches(view) {
            gap.progressed_at.min(gap.opened_at + view.peers.get_lateness_timeout())
        } else {
            gap.opened_at + AGE_TIMEOUT
        };
        start + compute_wait_time(self.estimate_response_bytes(1, view), view)
    }

    /// Whether the chain's relay counts as healthy, and has sent nothing since `gap` opened. Behind a
    /// failed relay, a large region can leave fewer than `f + 1` nodes to prove the gap.
    fn is_relay_suspect(&self, gap: Gap, View { peers, .. }: View) -> bool {
        let mut relays = peers.topology.list_relays(self.chain, Lane::Acks);
        let relay = relays.find(|&relay| peers.can_relay(relay));
        relay.is_some_and(|relay| peers.get_last_received_time(relay) < gap.opened_at)
    }

    /// Whether the next batch is missing, and this node has its certificate or the acks for one.
    /// Another certificate would cost q signature verifications and deliver nothing.
    fn is_awaiting_batches(&self, view: View) -> bool {
        let chain = view.state.get_chain(self.chain);
        let (stored_height, certified_height) = (chain.stored_height(), chain.certified_height());
        let ackers =
            view.tally.get_claims(self.chain).acked.iter().filter(|&&it| it > stored_height);
        self.kind == FetchKind::Certificate
            && certified_height >= stored_height
            && (certified_height > stored_height
                || ackers.count() >= view.state.committee().quorum())
    }

    /// Whether the next batch is certified and has arrived, and the disk has no capacity for it yet.
    fn is_awaiting_space(&self, view: View) -> bool {
        let chain = view.state.get_chain(self.chain);
        let next_batch = view.intake.list_buffered(self.chain).next();
        self.kind == FetchKind::Batches
            && chain.certified_height() > chain.stored_height()
            && next_batch.is_some_and(|batch| chain.is_extended_by(batch.header()))
    }

    /// The highest batch that is missing below one that has arrived.
    fn find_last_missing(&self, view: View) -> Option<Height> {
        (self.kind == FetchKind::Batches)
            .then(|| view.intake.find_last_missing(self.chain, view.state))?
    }

    fn estimate_response_bytes(&self, batch_count: usize, view: View) -> usize {
        let body_count = if self.kind == FetchKind::Batches { batch_count } else { 0 };
        body_count
            .saturating_mul(view.guess_body_bytes(self.chain) as usize)
            .min(FetchResponse::MAX_BYTES)
    }

    /// Keeps the offers that may be requested now, for a gap of this `age`.
    fn select_offers(&self, offers: &mut Vec<Offer>, age: Duration, view: View, outbox: &Outbox) {
        let (chain, limits) =
            (view.state.get_chain(self.chain), view.state.committee().max_limits());
        let has_capacity = self.get_height(view)
            <= chain.delivered_height() + limits.window_batches
            && match self.kind {
                FetchKind::Batches if self.is_awaiting_space(view) => false,
                FetchKind::Batches
                    if chain.pending_bytes() > limits.window_bytes
                        && !view.state.is_opening_next(self.chain) =>
                {
                    false
                }
                FetchKind::Batches => outbox.space.can_fetch_batches(self.chain, view.state),
                FetchKind::Certificate => outbox.space.can_store_proof(self.chain, view.state),
            };
        offers.retain(|offer| {
            // The batch of another branch is only compared, so it needs no capacity.
            (has_capacity || offer.last <= self.get_height(view))
                && self
                    .attempts
                    .get(&offer.peer)
                    .is_none_or(|it| it.allows_retry(view.now, self.get_height(view)))
                && self.is_turn_due(offer.peer, offer.first, age, view)
        });
    }

    /// R6: a gap is usually the whole region's. So its nodes ask other regions for a batch in turn,
    /// in the order of the relays of its lane.
    fn is_turn_due(&self, peer: NodeId, height: Height, age: Duration, view: View) -> bool {
        let (peers, topology) = (view.peers, &view.peers.topology);
        if self.kind == FetchKind::Certificate || topology.is_local(peer) {
            return true;
        }
        let relays = topology.list_relays(self.chain, view.guess_lane(self.chain, height));
        let predecessors = relays.filter(|&it| topology.is_local(it) && peers.can_relay(it));
        let turn_duration = peers.get_bounded_round_trip(peer) + peers.get_failure_timeout();
        age >= turn_duration * predecessors.count() as u32
    }

    fn send_request(&mut self, offer: Offer, view: View, outbox: &mut Outbox) {
        let Offer { peer, first: first_needed, last } = offer;
        let chain = view.state.get_chain(self.chain);
        let failure_count = self.attempts.get(&peer).map_or(0, |attempt| attempt.failure_count);
        // The limit falls once an opening is delivered, so a probed batch may be above it.
        let last = last.min(view.state.get_max_pending_height(self.chain)).max(first_needed);
        let mut fetch = Fetch::new(self.kind, self.chain, first_needed, last);
        if self.kind == FetchKind::Batches {
            // R1: a request may have failed because the peer's batches extend another branch. If
            // this node has not acked its own, the peer cannot notice. Only every second request
            // probes for that, because the probed batch alone may fill a response.
            // A certified branch differs only after more than f faults, so it is probed less often.
            let period = if chain.stored_height() > chain.certified_height() { 2 } else { 4 };
            if failure_count % period == period - 1
                && chain.stored_height() > Height(0)
                && chain.evidence.is_none()
            {
                outbox.counters.increment(Counter::ForkProbed);
                fetch.first = first_needed.min(chain.stored_height());
            }
            self.exclude_batches(&mut fetch, view);
        }
        let (sent_at, height, stored_bytes) =
            (view.now, self.get_height(view), chain.stored_bytes());
        let failure_count = failure_count + 1;
        self.attempts.insert(
            peer,
            Attempt { fetch, first_needed, sent_at, height, stored_bytes, failure_count },
        );
        outbox.counters.increment(match self.kind {
            FetchKind::Batches => Counter::BatchesFetched,
            FetchKind::Certificate => Counter::CertificateFetched,
        });
        outbox.send_immediately(peer, PeerMessage::Fetch(fetch));
    }

    /// Leaves out the batches that this node holds.
    fn exclude_batches(&self, fetch: &mut Fetch, view: View) {
        fetch.last = self.find_last_missing(view).map_or(fetch.last, |it| it.min(fetch.last));
        fetch.excluded = view.intake.build_mask(self.chain, fetch.first);
        if fetch.excluded != HeightMask::default() {
            fetch.last = fetch.last.min(fetch.first + (HeightMask::LENGTH - 1));
        }
    }

    /// Returns whether the request has made progress, unless `fetch` is not the last one to `peer`.
    pub(super) fn handle_done(
        &mut self,
        peer: NodeId,
        fetch: Fetch,
        scheduler: &mut Scheduler,
        view: View,
    ) -> Option<bool> {
        let height = self.get_height(view);
        // Lack of space excuses no probe for a fork, whose batch is only compared.
        let remaining = (self.find_offer(peer, view))
            .filter(|offer| offer.last <= height || !self.is_awaiting_space(view));
        let subject = self.subject();
        let attempt = (self.attempts.get_mut(&peer))
            .filter(|attempt| attempt.fetch == fetch && scheduler.has_request(peer, subject));
        let Some(attempt) = attempt else {
            scheduler.handle_late_response(peer, subject, view.now);
            return None;
        };
        let has_progressed = remaining.is_none_or(|it| it.first > attempt.first_needed.max(height));
        scheduler.handle_response(peer, subject, has_progressed, view);
        if has_progressed {
            attempt.failure_count = 0;
        }
        // Otherwise the nearest peer could limit a catch-up to one batch per request.
        let is_held = |it| match self.kind {
            FetchKind::Batches => view.intake.holds_height(self.chain, it, view.state),
            FetchKind::Certificate => it <= height,
        };
        let window_batches = view.state.committee().max_limits().window_batches;
        let full_bytes = attempt.stored_bytes + FetchResponse::MAX_BYTES as u64;
        let is_complete = fetch.list_heights().take(window_batches).all(is_held)
            || view.state.get_chain(self.chain).stored_bytes() >= full_bytes;
        if !(has_progressed && is_complete) {
            scheduler.record_delay(peer, REQUEST_TIMEOUT / 2, view.now);
        }
        Some(has_progressed)
    }
}

/// How long `size_bytes` may take to arrive, beyond the round trip.
fn compute_wait_time(size_bytes: usize, View { peers, .. }: View) -> Duration {
    let transfer_time = Duration::from_secs(size_bytes as u64) / MIN_BYTES_PER_SECOND;
    peers.stall_timeout() + peers.input_delay() + transfer_time
}
