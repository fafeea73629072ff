//! The peer table: where each peer is, whether it keeps up, and whether this node does. Relaying
//! and fetching base their choices and timeouts on it.

mod health;
mod input_delay;
mod loss;
mod overload;
mod remoteness;
mod topology;

use std::collections::BTreeMap;
use std::time::Duration;

use self::health::{Health, OwnAcks};
use self::input_delay::InputDelayMeter;
pub(super) use self::input_delay::MAX_INPUT_DELAY;
use self::loss::LossDetector;
use self::overload::OverloadMeter;
use self::remoteness::Remoteness;
pub(super) use self::topology::Topology;
use super::broadcast::tally::Tally;
use super::outbox::Outbox;
use crate::membership::committee::Committee;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;

/// A peer can inflate its round trip, and must not prolong a timeout that way.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
/// With a few ack intervals, this is above the jitter of a WAN path and of a sync.
pub(super) const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(40);
const STALL_TIMEOUT_INTERVALS: u32 = 3;
const CHECKS_PER_STALL_TIMEOUT: u32 = 3;
/// Checks continue for this long after the last new message, so that leases and backoffs end.
const IDLE_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Peer {
    pub(super) is_connected: bool,
    pub(super) round_trip: Option<Duration>,
    /// By reason.
    pub(super) fault_counts: BTreeMap<&'static str, u64>,
    /// These two are as the node reports them.
    pub(super) overload_level: u8,
    pub(super) quorum_round_trip_ms: Option<u16>,
    /// Whether it is among the most overloaded relays of its region.
    is_excluded: bool,
    health: Health,
    /// When a message of it last arrived without having waited in a queue.
    drained_at: Duration,
}

#[derive(Clone, Debug)]
pub(super) struct Peers {
    pub(super) topology: Topology,
    pub(super) remoteness: Remoteness,
    /// Indexed by node. This node's own entry is never connected.
    entries: Vec<Peer>,
    own_acks: OwnAcks,
    input_delay_meter: InputDelayMeter,
    loss: LossDetector,
    overload: OverloadMeter,
    stall_timeout: Duration,
    input_delay: Duration,
    next_check_at: Duration,
    last_activity_at: Duration,
}

impl Peers {
    pub(super) fn new(topology: Topology, committee: &Committee) -> Self {
        Self {
            topology,
            remoteness: Remoteness::new(committee.quorum()),
            entries: vec![Peer::default(); committee.size()],
            own_acks: OwnAcks::new(committee.max_faulty()),
            input_delay_meter: InputDelayMeter::new(committee.size(), committee.limits()),
            loss: LossDetector::default(),
            overload: OverloadMeter::default(),
            stall_timeout: MIN_STALL_TIMEOUT,
            input_delay: Duration::ZERO,
            next_check_at: Duration::ZERO,
            last_activity_at: Duration::ZERO,
        }
    }

    pub(super) fn connected_ids(&self) -> impl Iterator<Item = NodeId> + Clone {
        (0..).map(NodeId).zip(&self.entries).filter(|(_, peer)| peer.is_connected).map(|(id, _)| id)
    }

    /// The connected peers and this node.
    pub(super) fn count_reachable(&self) -> usize {
        self.connected_ids().count() + 1
    }

    pub(super) fn get_bounded_round_trip(&self, peer: NodeId) -> Duration {
        self[peer].round_trip.map_or(MAX_ROUND_TRIP, |round_trip| round_trip.min(MAX_ROUND_TRIP))
    }

    /// A message that is this late is fetched.
    pub(super) fn stall_timeout(&self) -> Duration {
        self.stall_timeout
    }

    /// A feed that keeps being this late is worth a lease. Under packet loss, every feed is late by
    /// a retransmission at times.
    pub(super) fn get_lateness_timeout(&self) -> Duration {
        self.stall_timeout + MAX_ROUND_TRIP * u32::from(self.is_lossy())
    }

    /// A relay that is this late is replaced.
    pub(super) fn get_failure_timeout(&self) -> Duration {
        self.get_lateness_timeout() + self.stall_timeout
    }

    /// How long batches may be waiting for this node's link, CPU or disk. No peer is to blame for
    /// that time, and requesting them again would prolong it.
    pub(super) fn input_delay(&self) -> Duration {
        self.input_delay
    }

    pub(super) fn is_congested(&self) -> bool {
        !self.input_delay.is_zero()
    }

    /// Whether this node is congested, and frames from `peer` are among those that wait.
    pub(super) fn has_queued_frames(&self, peer: NodeId) -> bool {
        self.is_congested() && self.input_delay_meter.is_delayed(peer)
    }

    /// Whether connections from other regions keep stalling for retransmissions.
    pub(super) fn is_lossy(&self) -> bool {
        self.loss.is_lossy()
    }

    /// Whether `peer` keeps up, and has capacity to spare.
    pub(super) fn can_relay(&self, peer: NodeId) -> bool {
        self[peer].health.is_healthy && !self[peer].is_excluded
    }

    /// Whether the acks of `peer` have stopped or fallen behind.
    pub(super) fn is_lagging(&self, peer: NodeId) -> bool {
        self[peer].health.is_lagging
    }

    /// Whether `peer` has stopped sending. The transport takes seconds to notice that.
    pub(super) fn is_silent(&self, peer: NodeId) -> bool {
        self[peer].health.is_silent
    }

    pub(super) fn get_last_received_time(&self, peer: NodeId) -> Duration {
        self[peer].health.last_received_at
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

    pub(super) fn handle_queue_delay(&mut self, peer: NodeId, delay: Duration) {
        let increase = delay.saturating_sub(self.input_delay_meter.replace_delay(peer, delay));
        // With parity, only the connections without a feed stall, which delays nothing.
        if !self.is_congested() && self.input_delay_meter.has_batches(peer) {
            let round_trip = self.get_bounded_round_trip(peer);
            self.loss.handle_delay_increase(increase, round_trip, self.topology.is_local(peer));
        }
    }

    pub(super) fn count_fault(&mut self, peer: NodeId, reason: &'static str) {
        *self[peer].fault_counts.entry(reason).or_default() += 1;
    }

    pub(super) fn handle_message(&mut self, now: Duration, peer: NodeId) {
        self[peer].health.last_received_at = now;
        if self.input_delay_meter.get_delay(peer) < MIN_STALL_TIMEOUT {
            self[peer].drained_at = now;
        }
    }

    pub(super) fn handle_new_ack(&mut self, now: Duration, signer: NodeId) {
        self.last_activity_at = now;
        self[signer].health.last_received_at = now;
    }

    /// Fetches and leases often meet a connection in slow start, which is no congestion.
    pub(super) fn handle_pushed_batch(&mut self, now: Duration, peer: NodeId, body_bytes: u32) {
        self.last_activity_at = now;
        self.input_delay_meter.count_batch(peer, body_bytes);
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        Some(self.next_check_at).filter(|&time| time < self.last_activity_at + IDLE_DELAY)
    }

    /// Updates the verdicts if that is due, and returns whether it was.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        ack_interval: Duration,
        tally: &Tally,
        outbox: &mut Outbox,
    ) -> bool {
        self.stall_timeout = MIN_STALL_TIMEOUT + ack_interval * STALL_TIMEOUT_INTERVALS;
        if now < self.next_check_at {
            return false;
        }
        let lateness = now - self.get_timeout().unwrap_or(now);
        self.next_check_at = now + self.stall_timeout / CHECKS_PER_STALL_TIMEOUT;
        self.loss.advance(now);
        self.input_delay = self.input_delay_meter.measure_delay(now, ack_interval);
        // A node that was paused, or whose disk is backlogged, has not read its connections.
        if lateness > self.stall_timeout || outbox.is_backlogged() {
            self.input_delay = self.input_delay.max(lateness.max(self.stall_timeout));
            self.handle_local_pause(now);
        }
        outbox.counters.check(!self.is_congested(), Counter::Congested);
        if self.topology.has_relays() {
            let own_node = self.topology.own_node;
            let [lateness, input_delay] = [lateness, self.input_delay]
                .map(|delay| overload::scale_delay(delay, ack_interval));
            self[own_node].overload_level = self.overload.add_sample(now, lateness, input_delay);
            self.check_health(now, tally);
            self.remoteness.advance(now, &self.entries);
        }
        true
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, SigningKey};

    #[test]
    fn only_the_stalls_of_a_connection_with_batches_count_as_loss() {
        let public_keys = (0..4).map(|seed| SigningKey::from_seed([seed; 32]).public_key());
        let members = public_keys.map(|public_key| Member { firm: "firm".into(), public_key });
        let committee = Committee::new(members.collect(), Default::default()).unwrap();
        let verdicts = [0, 1000].map(|body_bytes| {
            let topology = Topology::new(NodeId(0), &committee, &["tokyo".into()]);
            let (mut peers, peer) = (Peers::new(topology, &committee), NodeId(1));
            for now in (0..8).map(Duration::from_secs) {
                peers.handle_pushed_batch(now, peer, body_bytes);
                peers.handle_queue_delay(peer, Duration::ZERO);
                peers.handle_queue_delay(peer, MAX_ROUND_TRIP);
                peers.loss.advance(now);
            }
            peers.is_lossy()
        });
        assert_eq!(verdicts, [false, true]);
    }
}
