//! C1: asks the peers what they have delivered. An ack does not show how long it was in transit,
//! and silence does not show a partition, but a response is newer than its request.
//!
//! A node asks for prompt responses only on a new connection, after a silence, and when a client waits. Otherwise it
//! sends each peer one write per interval, which replaces the connection's keepalive: its own request,
//! and its response to the peer's last one. `journal/decisions/control-traffic.md` has the
//! argument.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::outbox::Outbox;
use crate::state::DurableState;
use crate::types::chain_vector::Position;
use crate::{CheckRound, Committee, LogIndex, NodeId, PeerMessage, Probe};

/// Without the margin. At 1,000 nodes it is 10 s.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Their writes delay a single core by about 6 ms.
const MAX_PROBES_PER_TICK: usize = 64;
/// Per interval, between the monotonic clock and the wall clock.
const MAX_CLOCK_SLEW_MS: u64 = 10;
/// Between two prompt probes for clients.
const MIN_DEMAND_INTERVAL: Duration = Duration::from_millis(500);
/// The thresholds of C1 cover intervals between acks up to this.
const MAX_COVERED_INTERVAL: Duration = Duration::from_millis(250);
/// A longer one delays a delivery, its reports and the pulls between them by about this many times its excess.
const INTERVALS_PER_CONFIRMATION: u32 = 8;
/// The margin falls this much more slowly than time passes, so that responses at the old period stay recent.
const MARGIN_DECAY_DIVISOR: u32 = 8;
/// A confirmation of this age makes a node stale.
const STALE_AGE: Duration = Duration::from_secs(5);
/// One of at most this age ends that. The gap between the two prevents flapping.
const CURRENT_AGE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
struct PeerResponses {
    /// The oldest and the newest response that this node has not caught up with, each with a time
    /// at which it had not been sent.
    pending: Vec<(Duration, Position)>,
    confirmed_at: Option<Duration>,
    received_at: Duration,
    unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Prober {
    nonce: u128,
    peers: BTreeMap<NodeId, PeerResponses>,
    /// The peers that get a prompt request at the next tick.
    due_peers: BTreeSet<NodeId>,
    /// Each peer's last request, and when it arrived.
    requests: BTreeMap<NodeId, (CheckRound, Duration)>,
    /// When each peer's last deferred request arrived.
    deferred_request_times: BTreeMap<NodeId, Duration>,
    /// The peers that get a response at once. S2: they wait while this node may lack what it has delivered.
    waiting_peers: BTreeSet<NodeId>,
    pub(super) next_probe_at: Duration,
    /// The peers that still get the probe of this interval.
    unprobed_peers: Vec<NodeId>,
    next_retry_at: Duration,
    /// Whether a client waits for the next prompt probe.
    pub(super) is_requested: bool,
    /// The time of the last such probe.
    demanded_at: Option<Duration>,
    /// S2: otherwise this node may have lost deliveries, and needs `q` peers instead of `q-1`.
    pub(super) is_log_complete: bool,
    /// The delivered heights after a record, until that is durable.
    sample: Option<(LogIndex, Position)>,
    pub(super) unix_ms: Option<u64>,
    /// This node has durably delivered all that `q-1` peers had delivered at this time.
    pub(super) confirmed_at: Option<Duration>,
    /// Whether `confirmed_at` is recent.
    pub(super) is_confirmed: bool,
    /// What the committee's interval between acks adds to a confirmation, and when that was computed.
    interval_delay: (Duration, Duration),
}

impl Prober {
    pub(super) fn new(nonce: u128) -> Self {
        Self { nonce, ..Self::default() }
    }

    /// `ack_interval` is that of most nodes. If they all lack CPU, each is seconds behind the others.
    pub(super) fn handle_interval(&mut self, now: Duration, ack_interval: Duration) {
        let (delay, computed_at) = self.interval_delay;
        let decayed = delay.saturating_sub((now - computed_at) / MARGIN_DECAY_DIVISOR);
        let excess = ack_interval.saturating_sub(MAX_COVERED_INTERVAL);
        self.interval_delay = (decayed.max(INTERVALS_PER_CONFIRMATION * excess), now);
    }

    /// What the committee's size or its interval adds to the periods and thresholds of C1, in whole seconds.
    pub(super) fn get_margin(&self, committee: &Committee) -> Duration {
        committee.repair_delay().max(Duration::from_secs(self.interval_delay.0.as_secs()))
    }

    fn get_interval(&self, committee: &Committee) -> Duration {
        PROBE_INTERVAL + self.get_margin(committee)
    }

    pub(super) fn handle_connected(&mut self, peer: NodeId) {
        self.due_peers.insert(peer);
    }

    pub(super) fn handle_probe(
        &mut self,
        now: Duration,
        peer: NodeId,
        probe: Probe,
        committee: &Committee,
    ) {
        match probe {
            Probe::Request(round) | Probe::DeferredRequest(round) => {
                self.requests.insert(peer, (round, now));
                // A peer with a much shorter interval has a margin that does not cover this node's.
                let is_prompt = matches!(probe, Probe::Request(_))
                    || (self.deferred_request_times.insert(peer, now))
                        .is_some_and(|time| 3 * (now - time) < 2 * self.get_interval(committee));
                self.waiting_peers.extend(is_prompt.then_some(peer));
            }
            Probe::Response { round, hold_time, delivered, unix_ms } => {
                let requested_at = Duration::from_micros(round.index);
                if round.nonce == self.nonce && requested_at <= now {
                    // A client's answer rests on no peer's clock, so no hold time carries a response past its call.
                    let is_before_demand =
                        self.is_requested || Some(requested_at) < self.demanded_at;
                    let max_hold_time =
                        2 * self.get_interval(committee) * u32::from(!is_before_demand);
                    // A client may ask later in this step, at the same `now`.
                    let age = (now - requested_at).saturating_sub(Duration::from_micros(1));
                    let sent_at = requested_at + hold_time.min(max_hold_time).min(age);
                    let responses = self.peers.entry(peer).or_default();
                    responses.pending.truncate(1);
                    responses.pending.push((sent_at, delivered));
                    (responses.received_at, responses.unix_ms) = (now, unix_ms);
                }
            }
        }
    }

    pub(super) fn send_responses(
        &mut self,
        now: Duration,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        for peer in std::mem::take(&mut self.waiting_peers) {
            self.send_response(now, peer, state, outbox);
        }
    }

    fn send_response(
        &self,
        now: Duration,
        peer: NodeId,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if let Some(&(round, received_at)) = self.requests.get(&peer) {
            let (hold_time, delivered) = (now - received_at, state.get_position());
            let response = Probe::Response { round, hold_time, delivered, unix_ms: self.unix_ms };
            outbox.send_immediately(peer, PeerMessage::Probe(response));
        }
    }

    pub(super) fn handle_tick(
        &mut self,
        now: Duration,
        connected_peers: impl Iterator<Item = NodeId> + Clone,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let committee = state.committee();
        let round = CheckRound { nonce: self.nonce, index: now.as_micros() as u64 };
        let interval = self.get_interval(committee);
        // All waiting clients share a probe. In a saturated committee, more would only delay its responses.
        let demand_interval =
            MIN_DEMAND_INTERVAL + self.get_margin(committee) - committee.repair_delay();
        if self.is_requested && self.demanded_at.is_none_or(|time| now >= time + demand_interval) {
            (self.demanded_at, self.is_requested) = (Some(now), false);
            self.due_peers.extend(connected_peers.clone());
        }
        // After a partition, two intervals would pass before a deferred request had its response.
        if !self.is_confirmed && now >= self.next_retry_at {
            self.next_retry_at = now + interval / 4;
            let is_silent = |peer: &NodeId| {
                self.peers.get(peer).is_some_and(|it| now > it.received_at + 2 * interval)
            };
            self.due_peers.extend(connected_peers.clone().filter(is_silent));
        }
        if now >= self.next_probe_at {
            // With synchronized wall clocks, the probes of a whole region wake an idle node once.
            let interval_ms = interval.as_millis() as u64;
            let phase_ms = self.unix_ms.map_or(0, |unix_ms| unix_ms % interval_ms);
            let is_early = phase_ms > interval_ms - MAX_CLOCK_SLEW_MS;
            let delay_ms = interval_ms * (1 + u64::from(is_early)) - phase_ms;
            self.next_probe_at = now + Duration::from_millis(delay_ms);
            self.unprobed_peers = connected_peers.collect();
            let first_index = self.unprobed_peers.partition_point(|&peer| peer < state.node());
            self.unprobed_peers.rotate_left(first_index);
        }
        // All nodes probe at the same time, so a long interval has smaller bursts: 25 at 1,000 nodes.
        let burst_ratio = (2 * PROBE_INTERVAL).div_duration_f64(interval).min(1.0);
        let probe_count = (MAX_PROBES_PER_TICK as f64 * burst_ratio).ceil() as usize;
        let first_index = self.unprobed_peers.len().saturating_sub(probe_count);
        for peer in self.unprobed_peers.split_off(first_index) {
            if !self.due_peers.contains(&peer) {
                outbox.send_immediately(peer, PeerMessage::Probe(Probe::DeferredRequest(round)));
            }
            if self.is_log_complete {
                self.send_response(now, peer, state, outbox);
            }
        }
        for peer in std::mem::take(&mut self.due_peers) {
            outbox.send_immediately(peer, PeerMessage::Probe(Probe::Request(round)));
        }
        if let Some((_, position)) = self.sample.take_if(|it| outbox.is_readable(it.0)) {
            for PeerResponses { pending, confirmed_at, .. } in self.peers.values_mut() {
                let reached = pending.iter().filter(|it| it.1.is_within(&position));
                *confirmed_at = reached.map(|it| it.0).max().max(*confirmed_at);
                pending.retain(|it| Some(it.0) > *confirmed_at);
            }
            let mut times =
                Vec::from_iter(self.list_voters(committee).filter_map(|it| it.confirmed_at));
            times.sort_unstable();
            times.extend((self.is_log_complete && state.is_voter()).then_some(now));
            self.confirmed_at = times.into_iter().nth_back(committee.quorum() - 1);
        }
        self.sample.get_or_insert_with(|| (state.last_index(), state.get_position()));
        self.is_confirmed = self.get_expiry(committee).is_some_and(|time| now <= time);
    }

    /// Until when `confirmed_at` is recent.
    pub(super) fn get_expiry(&self, committee: &Committee) -> Option<Duration> {
        let margin = self.get_margin(committee);
        let max_age = if self.is_confirmed { STALE_AGE + margin } else { CURRENT_AGE };
        Some(self.confirmed_at? + max_age + margin)
    }

    /// D1: a time that `f+1` peers' clocks had not passed, so that liars alone cannot lower it.
    pub(super) fn compute_peer_unix_ms(&self, committee: &Committee) -> Option<u64> {
        let mut times = Vec::from_iter(self.list_voters(committee).filter_map(|it| it.unix_ms));
        let rank = Some(committee.max_faulty()).filter(|&rank| rank < times.len())?;
        Some(*times.select_nth_unstable(rank).1)
    }

    fn list_voters(&self, committee: &Committee) -> impl Iterator<Item = &PeerResponses> {
        self.peers
            .iter()
            .filter(|(peer, _)| committee.is_voter(**peer))
            .map(|(_, responses)| responses)
    }
}
