//! All outstanding requests: the choice of the peer for each, their timeout and their byte budget.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::certificate_budget::CertificateBudget;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::committee::Committee;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;
use crate::types::range::RangeId;
use crate::wire::{FetchKind, MAX_REQUESTS_PER_PEER};

/// A default range over a link of 10 Mbit/s. A later response is still used.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// TCP slow start needs this many round trips for a default range.
const TIMEOUT_ROUND_TRIPS: u32 = 6;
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
/// Per overload level. A peer that is short of CPU serves a backlog only if all others are busy.
const OVERLOAD_DELAY: Duration = Duration::from_millis(100);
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
    Gap(NodeId, FetchKind),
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
    /// The longest recent response time beyond the round trip, or penalty, as of `delayed_at`.
    peak_delay: Duration,
    delayed_at: Duration,
}

impl Source {
    fn is_busy(&self) -> bool {
        self.requests.len() == MAX_REQUESTS_PER_PEER
    }

    /// How long the outstanding requests and one more of `size_bytes` would take the peer.
    fn estimate_load(&self, size_bytes: usize, overload_level: u8, is_bulk: bool) -> Duration {
        let level = u32::from(overload_level.min(4));
        let total_bytes =
            size_bytes + self.requests.values().map(|it| it.size_bytes).sum::<usize>();
        let duration = SERVICE_TIME * (self.requests.len() as u32 + 1)
            + Duration::from_secs(total_bytes as u64) / SERVICE_BYTES_PER_SECOND
            + OVERLOAD_DELAY * level * u32::from(is_bulk);
        duration * (1 << level)
    }

    fn get_delay(&self, now: Duration) -> Duration {
        let halving_count = (now - self.delayed_at).as_secs() / DELAY_HALF_LIFE.as_secs();
        self.peak_delay / (1 << halving_count.min(31))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Scheduler {
    pub(super) certificate_budget: CertificateBudget,
    /// Indexed by peer.
    sources: Vec<Source>,
    /// From the first to the last attempt of each subject whose best candidate was busy.
    wait_periods: BTreeMap<Subject, Range<Duration>>,
    outstanding_bytes: usize,
    /// Grows with each quick response and shrinks with each slow one, so that a slow link, CPU or
    /// disk causes no timeouts.
    budget_bytes: usize,
    /// The rebuilds from shards that are running.
    pub(super) rebuild_count: usize,
}

fn get_timeout(peer: NodeId, view: View) -> Duration {
    REQUEST_TIMEOUT + view.peers.get_bounded_round_trip(peer) * TIMEOUT_ROUND_TRIPS
}

impl Scheduler {
    pub(super) fn new(committee: &Committee) -> Self {
        Self {
            certificate_budget: CertificateBudget::new(committee),
            sources: vec![Source::default(); committee.size()],
            wait_periods: BTreeMap::new(),
            outstanding_bytes: 0,
            budget_bytes: MAX_BUDGET_BYTES / 8,
            rebuild_count: 0,
        }
    }

    pub(super) fn has_requests(&self) -> bool {
        self.sources.iter().any(|source| !source.requests.is_empty())
    }

    pub(super) fn has_bulk_requests(&self) -> bool {
        self.outstanding_bytes > 0
    }

    pub(super) fn has_request(&self, peer: NodeId, subject: Subject) -> bool {
        self.sources[peer.index()].requests.contains_key(&subject)
    }

    pub(super) fn is_requested(&self, subject: Subject) -> bool {
        self.sources.iter().any(|source| source.requests.contains_key(&subject))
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
        self.outstanding_bytes <= self.budget_bytes
    }

    /// The candidate that is expected to answer first, in this region if one there is responsive.
    pub(super) fn choose_peer(
        &self,
        candidates: impl Iterator<Item = NodeId>,
        size_bytes: usize,
        View { now, peers, .. }: View,
    ) -> Option<NodeId> {
        let is_bulk = size_bytes > 0 || self.has_bulk_requests();
        candidates.min_by_key(|&peer| {
            let source = &self.sources[peer.index()];
            let round_trip_count = 1
                + u32::from(peers.topology.is_idle_connection(peer))
                + u32::from(source.is_busy());
            let load = source.estimate_load(size_bytes, peers[peer].overload_level, is_bulk);
            let delay = peers.get_bounded_round_trip(peer) * round_trip_count
                + load.mul_f64(MAX_LOAD_DELAY.div_duration_f64(load + MAX_LOAD_DELAY))
                + REQUEST_TIMEOUT * u32::from(peers.is_silent(peer))
                + source.get_delay(now);
            let is_preferred = peers.topology.is_local(peer)
                && delay < REQUEST_TIMEOUT / 2
                && (size_bytes == 0 || load < MAX_LOAD_DELAY);
            (!is_preferred, delay)
        })
    }

    /// Returns the peer to which the caller must send a request for `subject`. There is none while
    /// the best candidate is busy, for up to [`BUSY_PEER_TIMEOUT`], because waiting is faster than
    /// asking a slow or silent peer.
    ///
    /// `size_bytes` estimates the response. It is zero for a live gap, which must not wait for the
    /// budget, and for an unproven claim, which must not use it up (R3).
    pub(super) fn start_request(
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
            !self.has_request(peer, subject) && (may_wait || !self.sources[peer.index()].is_busy())
        });
        let peer = self.choose_peer(candidates, size_bytes, view)?;
        let source = &mut self.sources[peer.index()];
        if source.is_busy() {
            self.wait_periods.entry(subject).or_insert(now..now).end = now;
            return None;
        }
        if let Subject::Gap(chain, FetchKind::Certificate) = subject
            && !self.certificate_budget.admit_request(chain)
        {
            return None;
        }
        self.wait_periods.remove(&subject);
        source.requests.insert(subject, Request { sent_at: now, progressed_at: now, size_bytes });
        self.outstanding_bytes += size_bytes;
        Some(peer)
    }

    pub(super) fn finish_request(&mut self, peer: NodeId, subject: Subject, view: View) {
        let request = self.sources[peer.index()].requests.remove(&subject);
        let Some(Request { sent_at, size_bytes, .. }) = request else { return };
        let round_trip = view.peers.get_bounded_round_trip(peer);
        let delay = view.now.saturating_sub(sent_at + round_trip + view.peers.input_delay());
        // A backlog queues at this end, and meets slow start. Neither is a reason to change the peer.
        if size_bytes == 0 || delay > get_timeout(peer, view) / 3 {
            self.record_delay(peer, delay, view.now);
        }
        self.outstanding_bytes -= size_bytes;
        let limit_bytes = match view.now - sent_at {
            duration if duration < MAX_QUEUE_DELAY + 3 * round_trip => MAX_BUDGET_BYTES,
            duration if duration < get_timeout(peer, view) / 2 => BUSY_BUDGET_BYTES,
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
        let mut expired = Vec::new();
        for (peer, source) in (0..).map(NodeId).zip(&self.sources) {
            let timeout = get_timeout(peer, view) * u32::from(view.peers[peer].is_connected);
            let requests =
                source.requests.iter().filter(|(_, it)| view.now >= it.sent_at + timeout);
            expired.extend(requests.map(|(&subject, _)| (peer, subject)));
        }
        for &(peer, subject) in &expired {
            outbox.counters.increment(Counter::FetchUnanswered);
            self.finish_request(peer, subject, view);
        }
        expired
    }
}
