//! Which peers are healthy enough to relay: those whose acks keep up with this node's own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::{MAX_ROUND_TRIP, Peers};
use crate::replica::broadcast::tally::Tally;
use crate::types::ack::VerifiedAck;
use crate::types::ids::{Height, NodeId};

/// A peer relays again once it has kept up for this long.
const RETRY_BACKOFF: Duration = Duration::from_secs(1);
/// Relaying takes a third of a node's CPU, so a slow one keeps up only until it relays again. Each
/// failure within `MAX_RETRY_BACKOFF` of its return multiplies its backoff.
const RETRY_BACKOFF_FACTOR: u32 = 8;
const MAX_RETRY_BACKOFF: Duration = Duration::from_secs(64);

#[derive(Clone, Debug, Default)]
pub(super) struct Health {
    /// When a message last came from the peer, or a new ack of it from anyone.
    pub(super) last_received_at: Duration,
    pub(super) is_silent: bool,
    /// The verdict of the last check, without the backoff.
    pub(super) is_lagging: bool,
    pub(super) is_healthy: bool,
    /// The last check that it failed.
    failed_at: Duration,
    backoff: Duration,
}

impl Health {
    fn record_failure(&mut self, now: Duration) {
        if self.is_healthy {
            let is_repeated = now < self.failed_at + self.backoff + MAX_RETRY_BACKOFF;
            self.backoff *= if is_repeated { RETRY_BACKOFF_FACTOR } else { 0 };
        }
        self.failed_at = now;
        self.backoff = self.backoff.clamp(RETRY_BACKOFF, MAX_RETRY_BACKOFF);
    }
}

impl Peers {
    pub(super) fn check_health(&mut self, now: Duration, tally: &Tally) {
        let max_age = 2 * (MAX_ROUND_TRIP + self.get_failure_timeout());
        self.own_acks.insert_ack(now, tally.get_newest_ack(self.topology.own_node), max_age);
        for region in self.topology.regions().to_vec() {
            // A few relays would be overloaded in turn by all feeds of their region.
            let has_spare_relays =
                2 * region.iter().filter(|&&it| self.can_relay(it)).count() >= region.len();
            for ack in region.iter().filter_map(|&peer| tally.get_newest_ack(peer)) {
                self.check_signer(now, ack, has_spare_relays);
            }
            self.exclude_overloaded_relays(region);
        }
    }

    /// This node has not been receiving acks, so their absence says nothing about peers.
    pub(crate) fn handle_local_pause(&mut self, now: Duration) {
        let acks = &mut self.own_acks.acks;
        acks.drain(..acks.len().saturating_sub(1));
        acks.iter_mut().for_each(|(time, _)| *time = now);
    }

    fn check_signer(&mut self, now: Duration, ack: &VerifiedAck, has_spare_relays: bool) {
        // An idle peer needs a round trip to respond, and a connection in slow start pauses for one.
        let timeout = self.get_bounded_round_trip(ack.signer()) + self.get_failure_timeout();
        let (own_acks, peer) = (&self.own_acks, &mut self.entries[ack.signer().index()]);
        let (health, deadline) = (&mut peer.health, now.saturating_sub(timeout));
        health.is_silent = health.last_received_at < deadline
            && own_acks.has_unacked_batch(ack, deadline + self.stall_timeout);
        health.is_lagging = health.is_silent || own_acks.is_lagging(ack, deadline);
        if health.is_lagging {
            health.record_failure(now);
        }
        if !has_spare_relays {
            health.backoff = health.backoff.min(RETRY_BACKOFF);
        }
        health.is_healthy = peer.is_connected && now >= health.failed_at + health.backoff;
    }

    /// Excludes up to a quarter of the region. Moving feeds to almost equally overloaded relays
    /// would only make those the bottleneck.
    fn exclude_overloaded_relays(&mut self, mut region: Vec<NodeId>) {
        let max_excluded_count = region.len() / 4;
        region.retain(|&node| node == self.topology.own_node || self[node].health.is_healthy);
        let healthy_count = region.len();
        region.sort_by_key(|&node| self[node].overload_level);
        let median_level = region.get(region.len() / 2).map_or(0, |&it| self[it].overload_level);
        for (index, node) in region.into_iter().enumerate() {
            self[node].is_excluded = self[node].overload_level > median_level.saturating_add(1)
                && index + max_excluded_count >= healthy_count;
        }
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

    /// Whether a peer's `ack` lacks a batch that this node had acked at `time`.
    fn has_unacked_batch(&self, ack: &VerifiedAck, time: Duration) -> bool {
        self.find_ack(time).is_some_and(|own_ack| {
            ack.tips
                .iter_tips()
                .zip(own_ack.tips.iter_tips())
                .any(|(tip, own_tip)| tip.height < own_tip.height)
        })
    }

    /// Whether a peer's `ack` is behind this node's deliveries at `time` on every active chain, or on
    /// more chains than liars can withhold. Those are a quorum's pace, so under common overload few
    /// peers lag.
    fn is_lagging(&self, ack: &VerifiedAck, time: Duration) -> bool {
        let Some(own_ack) = self.find_ack(time) else { return false };
        let (delivered, oldest) = (&own_ack.progress.delivered, &self.acks[0].1);
        let is_active =
            |&(chain, height): &(NodeId, Height)| oldest.progress.delivered[chain] < height;
        let is_behind = |(chain, height): (NodeId, Height)| ack.get_tip(chain).height < height;
        let mut active_chains = delivered.entries().filter(is_active).peekable();
        (active_chains.peek().is_some() && active_chains.all(is_behind))
            || delivered.entries().filter(|&it| is_behind(it)).count() > self.max_faulty
    }

    fn find_ack(&self, time: Duration) -> Option<&VerifiedAck> {
        let count = self.acks.partition_point(|&(checked_at, _)| checked_at <= time);
        Some(&self.acks[count.checked_sub(1)?].1)
    }
}
