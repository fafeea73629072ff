//! How long batches wait in the queues before this node.
//!
//! The transport measures each connection's queueing delay. One delayed connection points to its
//! peer, but if most bytes are delayed, the cause is at this end.

use std::time::Duration;

use super::MAX_JITTER;
use crate::membership::limits::Limits;
use crate::types::ids::NodeId;

/// What the socket buffers and the relays' queues hold at 100 MB/s. It also bounds the delay from
/// liars that send false timestamps.
const MAX_INPUT_DELAY: Duration = Duration::from_secs(3);
const HALF_LIFE: Duration = Duration::from_millis(100);
/// Bounds how long one liar can prolong congestion.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(5);
/// With less than this fraction of a window in the sum, second copies are harmless. By default that
/// is about 1 MB/s.
const MIN_WINDOW_DIVISOR: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
struct Connection {
    /// Of its latest frame. A retransmission delays many frames, but they arrive together with a
    /// timely one.
    delay: Duration,
    /// Of the batches of its feeds, with exponential decay.
    recent_bytes: u64,
}

impl Connection {
    fn is_delayed(&self, threshold: Duration) -> bool {
        self.delay >= threshold && self.recent_bytes > 0
    }
}

#[derive(Clone, Debug)]
pub(super) struct InputDelayMeter {
    /// Indexed by peer.
    connections: Vec<Connection>,
    /// In half-lives since the clock's origin.
    decay_count: u128,
    min_delayed_bytes: u64,
    drain_deadline: Duration,
    /// The least delay that counts.
    threshold: Duration,
}

impl InputDelayMeter {
    pub(super) fn new(node_count: usize, limits: &Limits) -> Self {
        Self {
            connections: vec![Connection::default(); node_count],
            decay_count: 0,
            drain_deadline: Duration::ZERO,
            threshold: MAX_JITTER,
            min_delayed_bytes: (limits.window_bytes / MIN_WINDOW_DIVISOR) as u64,
        }
    }

    pub(super) fn get_delay(&self, peer: NodeId) -> Duration {
        self.connections[peer.index()].delay
    }

    pub(super) fn add_connections(&mut self, node_count: usize) {
        self.connections.resize_with(node_count, Connection::default);
    }

    pub(super) fn set_delay(&mut self, peer: NodeId, delay: Duration) {
        self.connections[peer.index()].delay = delay;
    }

    pub(super) fn count_batch(&mut self, peer: NodeId, body_bytes: u32) {
        self.connections[peer.index()].recent_bytes += u64::from(body_bytes);
    }

    /// The longest delay of a connection if this node is the cause, and otherwise zero.
    pub(super) fn measure_delay(&mut self, now: Duration, ack_interval: Duration) -> Duration {
        // The frames of one interval arrive in bursts, so a node that keeps up has queues that long.
        self.threshold = MAX_JITTER.max(ack_interval);
        let delayed = self.connections.iter().filter(|it| it.is_delayed(self.threshold));
        let max_delay = delayed.clone().map(|it| it.delay).max().unwrap_or_default();
        let delayed_sizes = delayed.map(|it| it.recent_bytes);
        let sizes = self.connections.iter().map(|it| it.recent_bytes);
        let delayed_bytes: u64 = delayed_sizes.clone().sum();
        let is_majority =
            delayed_bytes > self.min_delayed_bytes.max(sizes.clone().sum::<u64>() / 2);
        if is_majority {
            self.drain_deadline = now + MAX_DRAIN_DURATION;
        }
        // Connections share a bottleneck fairly, so those that drain last are among the busiest. A
        // delayed one that is much slower than another is limited at its peer's end.
        let is_draining =
            now < self.drain_deadline && delayed_sizes.max() >= sizes.max().map(|it| it / 2);

        let decay_count = now.as_millis() / HALF_LIFE.as_millis();
        let shift = (decay_count - std::mem::replace(&mut self.decay_count, decay_count)).min(63);
        self.connections.iter_mut().for_each(|it| it.recent_bytes >>= shift);
        max_delay.min(MAX_INPUT_DELAY) * u32::from(is_majority || is_draining)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_counts_only_if_it_exceeds_the_interval_for_over_half_of_a_significant_load() {
        let measure_delay_ms = |(delayed_count, body_bytes, interval_ms)| {
            let mut meter = InputDelayMeter::new(8, &Limits::default());
            for peer in (0..8).map(NodeId) {
                let delay = Duration::from_millis(500) * (u32::from(peer.0) + 1);
                meter.set_delay(peer, delay * u32::from(peer.0 < delayed_count));
                meter.count_batch(peer, body_bytes);
            }
            meter.measure_delay(HALF_LIFE, Duration::from_millis(interval_ms)).as_millis()
        };
        let cases = [(4, 90_000, 30), (5, 90_000, 30), (8, 90_000, 30), (8, 1000, 30)];
        assert_eq!(cases.map(measure_delay_ms), [0, 2500, 3000, 0]);
        assert_eq!([(5, 90_000, 600), (6, 90_000, 600)].map(measure_delay_ms), [0, 3000]);
    }
}
