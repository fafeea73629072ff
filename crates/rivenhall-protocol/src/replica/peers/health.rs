//! Which peers' acks keep up with this node's own. No path of a message depends on that.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::{MAX_ROUND_TRIP, Peers};
use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::types::ack::VerifiedAck;
use crate::types::ids::{Height, NodeId};

impl Peers {
    pub(super) fn check_health(&mut self, now: Duration, vote_tracker: &VoteTracker) {
        let max_age = 2 * (MAX_ROUND_TRIP + self.get_failure_timeout());
        self.own_acks.insert_ack(now, vote_tracker.get_newest_ack(self.topology.own_node), max_age);
        for signer in (0..self.entries.len() as u16).map(NodeId) {
            if vote_tracker.get_newest_version(signer).is_some() {
                self.check_signer(now, signer, vote_tracker.get_acked_heights(signer));
            }
        }
    }

    /// This node has not been receiving acks, so their absence says nothing about peers.
    pub(crate) fn handle_local_pause(&mut self, now: Duration) {
        let acks = &mut self.own_acks.acks;
        acks.drain(..acks.len().saturating_sub(1));
        acks.iter_mut().for_each(|(time, _)| *time = now);
    }

    fn check_signer(&mut self, now: Duration, signer: NodeId, acked: &[Height]) {
        // An idle peer needs a round trip to respond, and a connection in slow start pauses for one.
        let timeout = self.get_bounded_round_trip(signer) + self.get_failure_timeout();
        let (own_acks, peer) = (&self.own_acks, &mut self.entries[signer.index()]);
        let deadline = now.saturating_sub(timeout);
        peer.is_silent = peer.last_received_at < deadline
            && own_acks.has_unacked_batch(acked, deadline + self.stall_timeout);
        peer.is_lagging = peer.is_silent || own_acks.is_lagging(acked, deadline);
    }
}

/// This node's newest ack at each recent check.
#[derive(Clone, Debug)]
pub(super) struct OwnAcks {
    /// Oldest first.
    acks: VecDeque<(Duration, Arc<VerifiedAck>)>,
    max_faulty: usize,
}

impl OwnAcks {
    pub(super) fn new(max_faulty: usize) -> Self {
        Self { acks: VecDeque::new(), max_faulty }
    }

    fn insert_ack(&mut self, now: Duration, ack: Option<&Arc<VerifiedAck>>, max_age: Duration) {
        self.acks.extend(ack.map(|ack| (now, Arc::clone(ack))));
        while self.acks.get(1).is_some_and(|&(time, _)| time + max_age <= now) {
            self.acks.pop_front();
        }
    }

    /// Whether a peer with the heights `acked` lacks a batch that this node had acked at `time`.
    fn has_unacked_batch(&self, acked: &[Height], time: Duration) -> bool {
        self.find_ack(time).is_some_and(|own_ack| {
            acked
                .iter()
                .zip(own_ack.tips.iter_tips())
                .any(|(&height, own_tip)| height < own_tip.height)
        })
    }

    /// Whether that peer is behind this node's deliveries at `time` on every active chain, or on
    /// more chains than liars can withhold. Those are a quorum's pace, so under common overload few
    /// peers lag.
    fn is_lagging(&self, acked: &[Height], time: Duration) -> bool {
        let Some(own_ack) = self.find_ack(time) else { return false };
        let (delivered, oldest) = (&own_ack.progress.delivered, &self.acks[0].1);
        let is_active =
            |&(chain, height): &(NodeId, Height)| oldest.progress.delivered[chain] < height;
        let is_behind = |(chain, height): (NodeId, Height)| acked[chain.index()] < height;
        let mut active_chains = delivered.entries().filter(is_active).peekable();
        (active_chains.peek().is_some() && active_chains.all(is_behind))
            || delivered.entries().filter(|&it| is_behind(it)).count() > self.max_faulty
    }

    fn find_ack(&self, time: Duration) -> Option<&VerifiedAck> {
        let count = self.acks.partition_point(|&(checked_at, _)| checked_at <= time);
        Some(&self.acks[count.checked_sub(1)?].1)
    }
}
