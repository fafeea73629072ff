//! Which peers are healthy enough to relay: those whose acks keep up with this node's own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::route::get_failure_timeout;
use crate::ack::VerifiedAck;
use crate::ids::NodeId;
use crate::replica::peers::MAX_ROUND_TRIP;
use crate::replica::repair::{View, get_stall_timeout};

/// A peer relays again once it has kept up for this long.
pub(super) const PROBATION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
struct PeerHealth {
    /// When a message last came from the peer, or a new ack of it from anyone.
    heard_at: Duration,
    probation_ends_at: Duration,
    is_silent: bool,
    is_healthy: bool,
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
        self.peers[peer.index()].is_healthy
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

    pub(super) fn check_peers(&mut self, view: View) {
        let own_ack = view.tally.get_newest_ack(view.state.node());
        self.own_acks.extend(own_ack.map(|ack| (view.now, Arc::clone(ack))));
        let max_age = 2 * (MAX_ROUND_TRIP + get_failure_timeout(view));
        while self.own_acks.get(1).is_some_and(|&(time, _)| time + max_age <= view.now) {
            self.own_acks.pop_front();
        }
        for peer in view.state.committee().node_ids() {
            let ack = view.tally.get_newest_ack(peer);
            let is_silent = ack.is_some_and(|ack| self.detect_silence(ack, view));
            // The acks of a peer that seems to lag may be queued for this node.
            let is_exempt = view.is_congested && self.is_healthy(peer);
            let has_failed =
                is_silent || (!is_exempt && ack.is_some_and(|ack| self.detect_lag(ack, view)));
            let health = &mut self.peers[peer.index()];
            health.is_silent = is_silent;
            if has_failed {
                health.probation_ends_at = view.now + PROBATION;
            }
            health.is_healthy = view.peers[peer].is_connected
                && ack.is_some()
                && view.now >= health.probation_ends_at;
        }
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
