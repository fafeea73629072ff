//! Which peers are healthy enough to relay: those whose acks keep up with this node's own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::Topology;
use super::route::get_failure_timeout;
use crate::replica::fetch::{View, get_stall_timeout};
use crate::replica::peers::MAX_ROUND_TRIP;
use crate::types::ack::VerifiedAck;
use crate::types::ids::NodeId;

/// A peer relays again once it has kept up for this long.
pub(super) const PROBATION: Duration = Duration::from_secs(1);
/// Relaying takes a third of a node's CPU, so a slow one keeps up only until it relays again. Each
/// failure within `MAX_PROBATION` of its return multiplies its probation.
const PROBATION_FACTOR: u32 = 8;
const MAX_PROBATION: Duration = Duration::from_secs(64);

#[derive(Clone, Debug, Default)]
struct PeerHealth {
    /// When a message last came from the peer, or a new ack of it from anyone.
    heard_at: Duration,
    /// The last check that it failed.
    failed_at: Duration,
    probation: Duration,
    is_silent: bool,
    is_healthy: bool,
    overload_level: u8,
    is_relieved: bool,
}

impl PeerHealth {
    fn record_failure(&mut self, now: Duration) {
        if self.is_healthy {
            let is_repeated = now < self.failed_at + self.probation + MAX_PROBATION;
            self.probation *= if is_repeated { PROBATION_FACTOR } else { 0 };
        }
        (self.failed_at, self.probation) = (now, self.probation.clamp(PROBATION, MAX_PROBATION));
    }
}

#[derive(Clone, Debug)]
pub(super) struct HealthMonitor {
    /// Indexed by node.
    peers: Vec<PeerHealth>,
    /// This node's newest ack at each recent check, oldest first.
    own_acks: VecDeque<(Duration, Arc<VerifiedAck>)>,
}

impl HealthMonitor {
    pub(super) fn new(node_count: usize) -> Self {
        Self { peers: vec![PeerHealth::default(); node_count], own_acks: VecDeque::new() }
    }

    pub(super) fn is_healthy(&self, peer: NodeId) -> bool {
        self.peers[peer.index()].is_healthy && !self.peers[peer.index()].is_relieved
    }

    pub(super) fn set_overload_level(&mut self, node: NodeId, level: u8) {
        self.peers[node.index()].overload_level = level;
    }

    pub(super) fn is_silent(&self, peer: NodeId) -> bool {
        self.peers[peer.index()].is_silent
    }

    pub(super) fn record_activity(&mut self, now: Duration, peer: NodeId) {
        self.peers[peer.index()].heard_at = now;
    }

    /// This node has not been reading its connections, so missing input says nothing about peers.
    pub(super) fn handle_local_pause(&mut self, now: Duration) {
        self.own_acks.drain(..self.own_acks.len().saturating_sub(1));
        self.own_acks.iter_mut().for_each(|(time, _)| *time = now);
    }

    pub(super) fn check_peers(&mut self, topology: &Topology, view: View) {
        let own_ack = view.tally.get_newest_ack(view.state.node());
        self.own_acks.extend(own_ack.map(|ack| (view.now, Arc::clone(ack))));
        let max_age = 2 * (MAX_ROUND_TRIP + get_failure_timeout(view));
        while self.own_acks.get(1).is_some_and(|&(time, _)| time + max_age <= view.now) {
            self.own_acks.pop_front();
        }
        for region in topology.regions() {
            // A few relays would be overloaded in turn by all feeds of their region.
            let has_spare_relays =
                2 * region.iter().filter(|&&it| self.is_healthy(it)).count() >= region.len();
            region.iter().for_each(|&peer| self.check_peer(peer, has_spare_relays, view));
            self.relieve_relays(region, topology.own_node);
        }
    }

    /// Relieves the most overloaded relays, while three quarters of `region` remain.
    fn relieve_relays(&mut self, region: &[NodeId], own_node: NodeId) {
        let is_relay = |&node: &NodeId| node == own_node || self.peers[node.index()].is_healthy;
        let mut relays = Vec::from_iter(region.iter().copied().filter(is_relay));
        relays.sort_by_key(|node| self.peers[node.index()].overload_level);
        for (index, node) in relays.into_iter().enumerate() {
            let health = &mut self.peers[node.index()];
            health.is_relieved = health.overload_level > 0 && 4 * index >= 3 * region.len();
        }
    }

    fn check_peer(&mut self, peer: NodeId, has_spare_relays: bool, view: View) {
        let Some(ack) = view.tally.get_newest_ack(peer) else { return };
        let is_silent = self.detect_silence(ack, view);
        let has_failed = is_silent || self.detect_lag(ack, view);
        let health = &mut self.peers[peer.index()];
        health.is_silent = is_silent;
        if has_failed {
            health.record_failure(view.now);
        }
        if !has_spare_relays {
            health.probation = health.probation.min(PROBATION);
        }
        health.is_healthy =
            view.peers[peer].is_connected && view.now >= health.failed_at + health.probation;
    }

    /// Whether the signer of `ack` has something to ack, and sends nothing. An idle peer needs a
    /// round trip to respond, and a connection in slow start pauses for as long.
    fn detect_silence(&self, ack: &VerifiedAck, view: View) -> bool {
        let timeout = view.peers.get_bounded_round_trip(ack.signer()) + get_failure_timeout(view);
        view.now >= self.peers[ack.signer().index()].heard_at + timeout
            && self.find_own_ack(timeout - get_stall_timeout(view), view).is_some_and(|own_ack| {
                ack.tips.iter().zip(&own_ack.tips).any(|(tip, own_tip)| tip.height < own_tip.height)
            })
    }

    /// Whether `ack` is behind this node's deliveries on every active chain, or on more chains
    /// than liars can withhold. Those are a quorum's pace, so under common overload few peers lag.
    fn detect_lag(&self, ack: &VerifiedAck, view: View) -> bool {
        let age = view.peers.get_bounded_round_trip(ack.signer()) + get_failure_timeout(view);
        let Some(own_ack) = self.find_own_ack(age, view) else { return false };
        let (delivered, oldest) = (&own_ack.progress.delivered, &self.own_acks[0].1);
        let is_active = |&index: &usize| oldest.progress.delivered[index] < delivered[index];
        let is_behind = |&index: &usize| ack.tips[index].height < delivered[index];
        let mut active_chains = (0..delivered.len()).filter(is_active).peekable();
        (active_chains.peek().is_some() && active_chains.all(|index| is_behind(&index)))
            || (0..delivered.len()).filter(is_behind).count() > view.state.committee().max_faulty()
    }

    fn find_own_ack(&self, min_age: Duration, view: View) -> Option<&VerifiedAck> {
        let count = self.own_acks.partition_point(|&(time, _)| time + min_age <= view.now);
        Some(&self.own_acks[count.checked_sub(1)?].1)
    }
}
