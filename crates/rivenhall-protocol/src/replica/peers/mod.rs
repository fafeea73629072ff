//! The peer table: where each peer is, whether it keeps up, and whether this node does.

mod health;
mod input_delay;
mod relative_quorum_latency;
mod topology;

use std::collections::BTreeMap;
use std::time::Duration;

use self::health::OwnAcks;
use self::input_delay::InputDelayMeter;
use self::relative_quorum_latency::RelativeQuorumLatency;
pub(super) use self::topology::Topology;
use super::broadcast::vote_tracker::VoteTracker;
use super::outbox::Outbox;
use super::timing::{MAX_JITTER, MAX_ROUND_TRIP, TimingConfig};
use crate::membership::committee::Committee;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;
use crate::wire::link::NodeLoad;

const CHECKS_PER_STALL_TIMEOUT: u32 = 3;
/// What remains of a measurement at the next check.
const DECAY_FACTOR: f64 = 0.9;
/// Four consecutive checks reach it.
const MIN_CONGESTED_RATIO: f64 = 0.3;
/// Checks continue for this long after the last new message, so that congestion ends.
const IDLE_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Peer {
    pub(super) is_connected: bool,
    pub(super) is_voter: bool,
    pub(super) round_trip: Option<Duration>,
    /// By reason.
    pub(super) fault_counts: BTreeMap<&'static str, u64>,
    /// These two are as the node reports them.
    pub(super) load: NodeLoad,
    pub(super) quorum_round_trip_ms: Option<u16>,
    /// How long its latest frame has waited in queues. A retransmission delays many frames, but they
    /// arrive together with a timely one.
    pub(super) queue_delay: Duration,
    /// Of the batches of its feeds, with exponential decay.
    recent_bytes: u64,
    /// When a message last came from it, or a new ack of it from anyone.
    pub(super) last_received_at: Duration,
    /// Whether it has stopped sending. The transport takes seconds to notice that.
    pub(super) is_silent: bool,
    /// Whether its acks have stopped or fallen behind.
    pub(super) is_lagging: bool,
    /// When a message of it last arrived without having waited in a queue.
    drained_at: Duration,
}

#[derive(Clone, Debug)]
pub(super) struct Peers {
    pub(super) topology: Topology,
    pub(super) relative_quorum_latency: RelativeQuorumLatency,
    /// Indexed by node. This node's own entry is never connected.
    entries: Vec<Peer>,
    own_acks: OwnAcks,
    input_delay_meter: InputDelayMeter,
    stall_timeout: Duration,
    input_delay: Duration,
    /// The recent part of the checks that found a queue.
    queued_ratio: f64,
    next_check_at: Duration,
    last_activity_at: Duration,
}

impl Peers {
    pub(super) fn new(topology: Topology, committee: &Committee) -> Self {
        Self {
            topology,
            relative_quorum_latency: RelativeQuorumLatency::new(committee.quorum()),
            entries: vec![Peer::default(); committee.size()],
            own_acks: OwnAcks::new(committee.max_faulty()),
            input_delay_meter: InputDelayMeter::new(committee.limits()),
            stall_timeout: MAX_JITTER,
            input_delay: Duration::ZERO,
            queued_ratio: 0.0,
            next_check_at: Duration::ZERO,
            last_activity_at: Duration::ZERO,
        }
    }

    /// `regions` is indexed by node. Returns whether the topology has changed.
    pub(super) fn handle_committee(&mut self, regions: Vec<String>, committee: &Committee) -> bool {
        self.entries.resize_with(committee.size(), Peer::default);
        committee.node_ids().for_each(|node| self[node].is_voter = committee.is_voter(node));
        self.relative_quorum_latency = RelativeQuorumLatency::new(committee.quorum());
        self.own_acks = OwnAcks::new(committee.max_faulty());
        let topology = Topology::new(self.topology.own_node, committee, &regions);
        std::mem::replace(&mut self.topology, topology) != self.topology
    }

    pub(super) fn connected_ids(&self) -> impl Iterator<Item = NodeId> + Clone {
        (0..).map(NodeId).zip(&self.entries).filter(|(_, peer)| peer.is_connected).map(|(id, _)| id)
    }

    /// The voters among the connected peers and this node.
    pub(super) fn count_reachable(&self) -> usize {
        self.connected_ids().chain([self.topology.own_node]).filter(|&it| self[it].is_voter).count()
    }

    pub(super) fn get_bounded_round_trip(&self, peer: NodeId) -> Duration {
        self[peer].round_trip.map_or(MAX_ROUND_TRIP, |round_trip| round_trip.min(MAX_ROUND_TRIP))
    }

    /// A peer's ack that is this late, beyond the round trip, is taken as lost.
    fn get_failure_timeout(&self) -> Duration {
        2 * self.stall_timeout
    }

    /// How long batches may be waiting for this node's link, CPU or disk. No peer is to blame for
    /// that time, and requesting them again would prolong it.
    pub(super) fn input_delay(&self) -> Duration {
        self.input_delay
    }

    /// Whether the queue stands. One that a short pause has left drains before any peer could react.
    pub(super) fn is_congested(&self) -> bool {
        self.queued_ratio >= MIN_CONGESTED_RATIO
    }

    /// For how long the response to a request of `sent_at` may have been in transit. Later messages
    /// of `peer` would wait behind it, so a timely one shows that it was not.
    pub(super) fn get_transit_time(
        &self,
        peer: NodeId,
        sent_at: Duration,
        now: Duration,
    ) -> Duration {
        now.saturating_sub(sent_at.max(self[peer].drained_at))
    }

    pub(super) fn count_fault(&mut self, peer: NodeId, reason: &'static str) {
        *self[peer].fault_counts.entry(reason).or_default() += 1;
    }

    pub(super) fn handle_message(&mut self, now: Duration, peer: NodeId) {
        self[peer].last_received_at = now;
        if self[peer].queue_delay < MAX_JITTER {
            self[peer].drained_at = now;
        }
    }

    pub(super) fn handle_new_ack(&mut self, now: Duration, signer: NodeId) {
        self.last_activity_at = now;
        self[signer].last_received_at = now;
    }

    /// A response often meets a connection in slow start, which is no congestion.
    pub(super) fn handle_pushed_batch(&mut self, now: Duration, peer: NodeId, body_bytes: u32) {
        self.last_activity_at = now;
        self[peer].recent_bytes += u64::from(body_bytes);
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        Some(self.next_check_at).filter(|&time| time < self.last_activity_at + IDLE_DELAY)
    }

    /// Updates the verdicts if that is due.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        timing: &TimingConfig,
        vote_tracker: &VoteTracker,
        outbox: &mut Outbox,
    ) {
        self.stall_timeout = timing.stall_timeout;
        if now < self.next_check_at {
            return;
        }
        // The first check has no deadline.
        let lateness = now - self.get_timeout().filter(|time| !time.is_zero()).unwrap_or(now);
        self.next_check_at = now + self.stall_timeout / CHECKS_PER_STALL_TIMEOUT;
        // Connections are read in turn, so one sample often misses a queue.
        let decayed = self.input_delay.min(MAX_ROUND_TRIP).mul_f64(DECAY_FACTOR);
        let measured = self.input_delay_meter.measure_delay(now, timing.round, &mut self.entries);
        let is_queued = f64::from(!measured.is_zero() || outbox.is_backlogged());
        self.queued_ratio = is_queued + (self.queued_ratio - is_queued) * DECAY_FACTOR;
        self.input_delay = measured.max(decayed * u32::from(decayed >= MAX_JITTER));
        // A node that was paused, or whose disk is backlogged, has not read its connections.
        if lateness > self.stall_timeout || outbox.is_backlogged() {
            self.input_delay = self.input_delay.max(lateness.max(self.stall_timeout));
            self.handle_local_pause(now);
        }
        outbox.counters.check(!self.is_congested(), Counter::Congested);
        if self.topology.has_relays {
            self.check_health(now, vote_tracker);
            self.relative_quorum_latency.advance(now, &self.entries);
        }
    }
}

impl std::ops::Index<NodeId> for Peers {
    type Output = Peer;

    fn index(&self, node: NodeId) -> &Peer {
        &self.entries[node.index()]
    }
}

impl std::ops::IndexMut<NodeId> for Peers {
    fn index_mut(&mut self, node: NodeId) -> &mut Peer {
        &mut self.entries[node.index()]
    }
}
