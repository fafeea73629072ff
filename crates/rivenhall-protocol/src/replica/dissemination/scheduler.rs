//! All outstanding requests: the choice of the peer for each, their timeout and their byte budget.
//!
//! A timeout cancels nothing, so on a full link a retry only adds to the queue. Once `f + 1` peers
//! are slow, the cause is no liar, and all timeouts grow with their response times.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::counters::Counter;
use crate::types::ids::{Height, NodeId};
use crate::types::range::RangeId;
use crate::wire::MAX_REQUESTS_PER_PEER;
use crate::wire::link::NodeLoad;

/// A default range over a link of 10 Mbit/s. A later response is still used.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// TCP slow start needs this many round trips for a default range.
const TIMEOUT_ROUND_TRIPS: u32 = 6;
/// Responses that share a link differ in size, and in their index in a peer's queue.
const RESPONSE_TIME_FACTOR: u32 = 3;
/// With it, a default range may arrive at 140 kbit/s.
pub(super) const MAX_TIMEOUT_EXTENSION: Duration = Duration::from_secs(120);
/// A peer that timed out is preferred again to one at 100 ms after 20 s.
const DELAY_HALF_LIFE: Duration = Duration::from_secs(4);
/// Keeps a proven liar the last choice for over a minute.
pub(super) const LIAR_DELAY: Duration = Duration::from_secs(1 << 20);
/// R3: a liar can stay both busy and preferred. Every request of an honest peer ends within this time.
const BUSY_PEER_TIMEOUT: Duration = Duration::from_secs(5);
/// Loading a response, so that load is spread even where round trips are negligible.
const SERVICE_TIME: Duration = Duration::from_millis(5);
/// What a peer can serve beside its live work: about 0.2 cores.
const SERVICE_BYTES_PER_SECOND: u32 = 25 << 20;
/// What one connection carries per round trip: Linux's largest send buffer, by default.
const TCP_WINDOW_BYTES: usize = 4 << 20;
/// Load counts for less than this, so that no busy peer ranks below one with a penalty.
const MAX_LOAD_DELAY: Duration = Duration::from_millis(700);
/// Beyond three round trips. A longer queue of responses only adds to the lag.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// At 200 ms per response, this allows 320 MB/s.
const MAX_BUDGET_BYTES: usize = 64 << 20;
/// While responses are slow but in time. Their peers may be busy, which a smaller budget cannot cure.
const BUSY_BUDGET_BYTES: usize = 48 << 20;
/// Lets many small requests share their round trips. It takes a link of 10 Mbit/s half of the timeout.
const MIN_BUDGET_BYTES: usize = 1 << 20;

/// What a request asks for. A peer has at most one request per subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    /// With the first height.
    Batches(NodeId, Height),
    Certificate(NodeId),
    Range(RangeId),
}

#[derive(Clone, Copy, Debug)]
struct Request {
    sent_at: Duration,
    progressed_at: Duration,
    size_bytes: usize,
}

#[derive(Clone, Debug, Default)]
struct Source {
    requests: BTreeMap<Subject, Request>,
    /// Those that have timed out and may still be answered, oldest first.
    overdue: VecDeque<(Subject, Request)>,
    /// The longest since this node was last current. It decays as data arrives quickly.
    response_time: Duration,
    /// The longest recent response time beyond the round trip, or penalty, as of `delayed_at`.
    peak_delay: Duration,
    delayed_at: Duration,
}

impl Source {
    fn is_busy(&self) -> bool {
        self.requests.len() == MAX_REQUESTS_PER_PEER
    }

    fn count_requested_bytes(&self) -> usize {
        self.requests.values().map(|it| it.size_bytes).sum()
    }

    /// How long the outstanding requests and one more of `size_bytes` would take the peer.
    fn estimate_load(&self, size_bytes: usize) -> Duration {
        let total_bytes = size_bytes + self.count_requested_bytes();
        SERVICE_TIME * (self.requests.len() as u32 + 1)
            + Duration::from_secs(total_bytes as u64) / SERVICE_BYTES_PER_SECOND
    }

    /// A peer answers in order, so the earlier overdue requests are lost.
    fn take_overdue(&mut self, subject: Subject) -> Option<Request> {
        let index = self.overdue.iter().position(|&(overdue, _)| overdue == subject)?;
        self.overdue.drain(..=index).next_back().map(|(_, request)| request)
    }

    fn list_unanswered(&self) -> impl Iterator<Item = &Request> {
        self.overdue.iter().map(|(_, request)| request).chain(self.requests.values())
    }

    /// R3: for how long a request has made no progress. Until it does, a silent peer takes no more of the budget.
    fn get_stall_duration(&self, now: Duration) -> Duration {
        let durations = self.list_unanswered().map(|it| now.saturating_sub(it.progressed_at));
        durations.max().unwrap_or_default()
    }

    fn get_delay(&self, now: Duration) -> Duration {
        let halving_count =
            now.saturating_sub(self.delayed_at).as_secs() / DELAY_HALF_LIFE.as_secs();
        self.peak_delay / (1 << halving_count.min(31))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Scheduler {
    /// Indexed by peer.
    sources: Vec<Source>,
    /// From the first to the last attempt of each subject whose best candidate was busy.
    wait_periods: BTreeMap<Subject, Range<Duration>>,
    outstanding_bytes: usize,
    /// Of the overdue requests that the present timeout would not have ended.
    overdue_bytes: usize,
    /// Added to every timeout, so that it covers the time that `f + 1` peers need.
    timeout_extension: Duration,
    /// For how long `f + 1` peers had a response in transit at the last scan.
    transit_time: Duration,
    /// Grows with each quick response and shrinks with each slow one, so that a slow link, CPU or
    /// disk causes no timeouts.
    budget_bytes: usize,
    /// The rebuilds from shards that are running.
    pub(super) rebuild_count: usize,
}

fn get_base_timeout(peer: NodeId, view: View) -> Duration {
    REQUEST_TIMEOUT + view.peers.get_bounded_round_trip(peer) * TIMEOUT_ROUND_TRIPS
}

impl Scheduler {
    pub(super) fn new(node_count: usize) -> Self {
        Self {
            sources: vec![Source::default(); node_count],
            wait_periods: BTreeMap::new(),
            outstanding_bytes: 0,
            overdue_bytes: 0,
            timeout_extension: Duration::ZERO,
            transit_time: Duration::ZERO,
            budget_bytes: MAX_BUDGET_BYTES / 8,
            rebuild_count: 0,
        }
    }

    pub(super) fn add_nodes(&mut self, node_count: usize) {
        self.sources.resize_with(node_count, Source::default);
    }

    /// How long a request that should make progress within `timeout` waits for another peer's help.
    pub(super) fn extend_timeout(&self, timeout: Duration) -> Duration {
        (timeout + self.timeout_extension).max(RESPONSE_TIME_FACTOR * self.transit_time)
    }

    /// A node that is current must not wait for a liar as long as it had to for its backlog.
    pub(super) fn forget_response_times(&mut self) {
        self.sources.iter_mut().for_each(|source| source.response_time = Duration::ZERO);
    }

    pub(super) fn has_requests(&self) -> bool {
        self.sources.iter().any(|source| !source.requests.is_empty())
    }

    pub(super) fn has_bulk_requests(&self) -> bool {
        self.outstanding_bytes > 0
    }

    pub(super) fn get_progress_time(&self, peer: NodeId, subject: Subject) -> Option<Duration> {
        Some(self.sources[peer.index()].requests.get(&subject)?.progressed_at)
    }

    /// A peer answers in order, so the progress of one response also counts for later requests.
    pub(super) fn record_progress(&mut self, peer: NodeId, subject: Subject, time: Duration) {
        let requests = &mut self.sources[peer.index()].requests;
        let Some(&Request { sent_at, .. }) = requests.get(&subject) else { return };
        for request in requests.values_mut().filter(|request| request.sent_at >= sent_at) {
            request.progressed_at = request.progressed_at.max(time);
        }
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.outstanding_bytes + self.overdue_bytes <= self.budget_bytes
    }

    /// The candidate that is expected to answer first, in this region if one there is responsive.
    pub(super) fn choose_peer(
        &self,
        candidates: impl Iterator<Item = NodeId>,
        size_bytes: usize,
        View { now, peers, .. }: View,
    ) -> Option<NodeId> {
        candidates.min_by_key(|&peer| {
            let source = &self.sources[peer.index()];
            let round_trip_count = 1
                + u32::from(peers.topology.is_idle_connection(peer))
                + (source.count_requested_bytes() / TCP_WINDOW_BYTES) as u32
                + u32::from(source.is_busy());
            let load = source.estimate_load(size_bytes);
            let is_congested = peers[peer].load != NodeLoad::Normal;
            let delay = peers.get_bounded_round_trip(peer) * round_trip_count
                + load.mul_f64(MAX_LOAD_DELAY.div_duration_f64(load + MAX_LOAD_DELAY))
                + MAX_LOAD_DELAY * u32::from(is_congested)
                + REQUEST_TIMEOUT * u32::from(peers[peer].is_silent)
                + source.get_delay(now).max(
                    source
                        .get_stall_duration(now)
                        .saturating_sub(peers.get_bounded_round_trip(peer) + peers.input_delay()),
                );
            let is_preferred = peers.topology.is_local(peer)
                && !is_congested
                && delay < REQUEST_TIMEOUT / 2
                && (size_bytes == 0 || load < MAX_LOAD_DELAY);
            (!is_preferred, delay)
        })
    }

    /// The peer for a request for `subject`. There is none while
    /// the best candidate is busy, for up to [`BUSY_PEER_TIMEOUT`], because waiting is faster than
    /// asking a slow or silent peer.
    ///
    /// `size_bytes` estimates the response. It is zero for a live gap, which must not wait for the
    /// budget, and for an unproven claim, which must not use it up (R3).
    pub(super) fn select_peer(
        &mut self,
        subject: Subject,
        size_bytes: usize,
        candidates: impl Iterator<Item = NodeId>,
        view: View,
    ) -> Option<NodeId> {
        if size_bytes > 0 && !self.has_capacity() {
            return None;
        }
        let now = view.now;
        let may_wait =
            self.wait_periods.get(&subject).is_none_or(|it| it.end < it.start + BUSY_PEER_TIMEOUT);
        let candidates = candidates.filter(|&peer| {
            let source = &self.sources[peer.index()];
            !source.requests.contains_key(&subject) && (may_wait || !source.is_busy())
        });
        let peer = self.choose_peer(candidates, size_bytes, view)?;
        if self.sources[peer.index()].is_busy() {
            self.wait_periods.entry(subject).or_insert(now..now).end = now;
            return None;
        }
        self.wait_periods.remove(&subject);
        Some(peer)
    }

    /// Returns whether `peer` can take the request, which the caller must then send.
    pub(super) fn insert_request(
        &mut self,
        peer: NodeId,
        subject: Subject,
        size_bytes: usize,
        now: Duration,
    ) -> bool {
        let source = &mut self.sources[peer.index()];
        if source.is_busy() || source.requests.contains_key(&subject) {
            return false;
        }
        source.requests.insert(subject, Request { sent_at: now, progressed_at: now, size_bytes });
        self.outstanding_bytes += size_bytes;
        true
    }

    /// [`Self::select_peer`] and [`Self::insert_request`].
    pub(super) fn start_request(
        &mut self,
        subject: Subject,
        size_bytes: usize,
        candidates: impl Iterator<Item = NodeId>,
        view: View,
    ) -> Option<NodeId> {
        let peer = self.select_peer(subject, size_bytes, candidates, view)?;
        self.insert_request(peer, subject, size_bytes, view.now).then_some(peer)
    }

    /// Takes the end of a response, which may be late.
    pub(super) fn handle_response(
        &mut self,
        peer: NodeId,
        subject: Subject,
        has_data: bool,
        view: View,
    ) {
        self.handle_late_response(peer, subject, view.now);
        let Some(request) = self.sources[peer.index()].requests.remove(&subject) else { return };
        let duration = view.now - request.sent_at;
        if has_data && duration < REQUEST_TIMEOUT / 2 {
            // The link may have become faster, and the peers that were slow are not asked again.
            let factor = 1.0 - request.size_bytes as f64 / MAX_BUDGET_BYTES as f64;
            for source in &mut self.sources {
                source.response_time = source.response_time.mul_f64(factor);
            }
        }
        let source = &mut self.sources[peer.index()];
        source.overdue.retain(|(_, overdue)| overdue.sent_at >= request.sent_at);
        source.response_time = source.response_time.max(duration);
        self.finish_request(peer, request, view);
    }

    pub(super) fn handle_late_response(&mut self, peer: NodeId, subject: Subject, now: Duration) {
        let source = &mut self.sources[peer.index()];
        // A repeated request may be the one that is answered, so it gives no sample.
        if let Some(request) = source.take_overdue(subject)
            && !source.requests.contains_key(&subject)
        {
            source.response_time = source.response_time.max(now - request.sent_at);
        }
    }

    fn finish_request(&mut self, peer: NodeId, request: Request, view: View) {
        let Request { sent_at, size_bytes, .. } = request;
        let round_trip = view.peers.get_bounded_round_trip(peer);
        let delay = view.now.saturating_sub(sent_at + round_trip + view.peers.input_delay());
        // A backlog queues at this end, and meets slow start. Neither is a reason to change the peer.
        if size_bytes == 0 || delay > get_base_timeout(peer, view) / 3 {
            self.record_delay(peer, delay, view.now);
        }
        self.outstanding_bytes -= size_bytes;
        let limit_bytes = match view.now - sent_at {
            _ if view.peers.input_delay() > MAX_QUEUE_DELAY => MIN_BUDGET_BYTES,
            duration if duration < MAX_QUEUE_DELAY + 3 * round_trip => MAX_BUDGET_BYTES,
            duration if duration < get_base_timeout(peer, view) / 2 => BUSY_BUDGET_BYTES,
            _ => MIN_BUDGET_BYTES,
        };
        let (budget_bytes, step_bytes) = (self.budget_bytes, size_bytes / 2);
        self.budget_bytes =
            limit_bytes.clamp(budget_bytes.saturating_sub(step_bytes), budget_bytes + step_bytes);
    }

    pub(super) fn record_delay(&mut self, peer: NodeId, delay: Duration, now: Duration) {
        let source = &mut self.sources[peer.index()];
        if delay > source.get_delay(now) {
            (source.peak_delay, source.delayed_at) = (delay, now);
        }
    }

    /// Ends and returns the requests that have timed out or lost their connection.
    pub(super) fn expire_requests(
        &mut self,
        view: View,
        outbox: &mut Outbox,
    ) -> Vec<(NodeId, Subject)> {
        self.wait_periods.retain(|_, period| view.now < period.end + BUSY_PEER_TIMEOUT);
        self.update_timeouts(view);
        self.overdue_bytes = 0;
        let mut expired = Vec::new();
        for (peer, source) in (0..).map(NodeId).zip(&mut self.sources) {
            let [timeout, max_age] =
                [self.timeout_extension, MAX_TIMEOUT_EXTENSION].map(|extension| {
                    (get_base_timeout(peer, view) + extension)
                        * u32::from(view.peers[peer].is_connected)
                });
            let is_expired = |request: &Request| view.now >= request.sent_at + timeout;
            let mut requests =
                Vec::from_iter(source.requests.extract_if(.., |_, it| is_expired(it)));
            expired.extend(requests.iter().map(|&(subject, request)| (peer, subject, request)));
            requests.sort_by_key(|(_, request)| request.sent_at);
            source.overdue.extend(requests);
            source.overdue.retain(|(_, request)| view.now < request.sent_at + max_age);
            source.overdue.truncate(2 * MAX_REQUESTS_PER_PEER);
            let arriving = source.overdue.iter().filter(|(_, request)| !is_expired(request));
            self.overdue_bytes += arriving.map(|(_, request)| request.size_bytes).sum::<usize>();
        }
        for &(peer, _, request) in &expired {
            outbox.counters.increment(Counter::FetchUnanswered);
            self.finish_request(peer, request, view);
            // R3: the penalty lasts for so long that all liars together take a third of the time.
            let factor = 2 * view.state.committee().max_faulty() as u32;
            let delayed_at = &mut self.sources[peer.index()].delayed_at;
            if *delayed_at == view.now && view.peers[peer].is_connected {
                *delayed_at += self.timeout_extension * factor;
            }
        }
        expired.into_iter().map(|(peer, subject, _)| (peer, subject)).collect()
    }

    /// R3: one of `f + 1` peers is honest, so liars alone extend no timeout.
    fn update_timeouts(&mut self, View { now, peers, state, .. }: View) {
        let list_times = |(peer, source): (NodeId, &Source)| {
            let sent_at = source.list_unanswered().map(|it| it.sent_at).min().unwrap_or(now);
            let transit_time = peers.get_transit_time(peer, sent_at, now);
            [transit_time, transit_time.max(source.response_time)]
                .map(|it| it * u32::from(peers[peer].is_connected))
        };
        let mut times = Vec::from_iter((0..).map(NodeId).zip(&self.sources).map(list_times));
        let rank = state.committee().max_faulty();
        let [transit_time, response_time] = [0, 1]
            .map(|index| times.select_nth_unstable_by_key(rank, |it| Reverse(it[index])).1[index]);
        let extension = (RESPONSE_TIME_FACTOR * response_time).saturating_sub(REQUEST_TIMEOUT);
        self.timeout_extension = extension.min(MAX_TIMEOUT_EXTENSION);
        self.transit_time = transit_time;
    }
}
