//! Whether this node is the bottleneck of its own feeds.
//!
//! A batch that is queued behind a saturated link or CPU looks withheld, and requesting it again
//! would lengthen the queue. The transport measures each connection's queueing delay. One delayed
//! connection points to its peer, but if most bytes are delayed, the cause is at this end.

use std::time::Duration;

use crate::replica::fetch::STALL_TIMEOUT;
use crate::types::committee::Limits;
use crate::types::ids::NodeId;

/// Shorter than any timeout that leads to a second copy of a chain that is still advancing.
const HALF_LIFE: Duration = Duration::from_millis(50);
/// Bridges the pauses between large batches on a slow connection.
const HOLD_DURATION: Duration = Duration::from_millis(200);
/// Bounds how long one liar can prolong congestion.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(5);
/// With less than this fraction of a window in the sum, second copies are harmless. By default that
/// is about 1 MB/s.
const MIN_WINDOW_DIVISOR: usize = 512;

#[derive(Clone, Copy, Debug, Default)]
struct Connection {
    /// Of its latest frame. A retransmission delays many frames, but they arrive together with a
    /// timely one.
    queue_delay: Duration,
    /// The new batches of its feeds, with exponential decay.
    recent_bytes: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct CongestionDetector {
    /// Indexed by peer.
    connections: Vec<Connection>,
    /// In half-lives since the clock's origin.
    decay_count: u128,
    min_delayed_bytes: u64,
    drain_deadline: Duration,
    ends_at: Duration,
    is_congested: bool,
}

impl CongestionDetector {
    pub(super) fn new(node_count: usize, limits: &Limits) -> Self {
        Self {
            connections: vec![Connection::default(); node_count],
            decay_count: 0,
            min_delayed_bytes: (limits.window_bytes / MIN_WINDOW_DIVISOR) as u64,
            drain_deadline: Duration::ZERO,
            ends_at: Duration::ZERO,
            is_congested: false,
        }
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// Whether this node is congested, and batches from `peer` are among those that wait.
    pub(super) fn has_queued_batches(&self, peer: NodeId) -> bool {
        let Connection { queue_delay, recent_bytes } = self.connections[peer.index()];
        self.is_congested && queue_delay >= STALL_TIMEOUT && recent_bytes > 0
    }

    /// Returns the previous delay.
    pub(super) fn replace_queue_delay(&mut self, peer: NodeId, queue_delay: Duration) -> Duration {
        std::mem::replace(&mut self.connections[peer.index()].queue_delay, queue_delay)
    }

    pub(super) fn count_batch(&mut self, peer: NodeId, body_bytes: u32) {
        self.connections[peer.index()].recent_bytes += u64::from(body_bytes);
    }

    pub(super) fn advance(&mut self, now: Duration) {
        let decay_count = now.as_millis() / HALF_LIFE.as_millis();
        let shift = (decay_count - std::mem::replace(&mut self.decay_count, decay_count)).min(63);
        let (mut delayed, mut timely) = (Usage::default(), Usage::default());
        for Connection { queue_delay, recent_bytes } in &mut self.connections {
            let usage = if *queue_delay >= STALL_TIMEOUT { &mut delayed } else { &mut timely };
            usage.total_bytes += *recent_bytes;
            usage.max_bytes = usage.max_bytes.max(*recent_bytes);
            *recent_bytes >>= shift;
        }
        let is_significant = delayed.total_bytes > self.min_delayed_bytes;
        let is_majority = is_significant && delayed.total_bytes > timely.total_bytes;
        if is_majority {
            self.drain_deadline = now + MAX_DRAIN_DURATION;
        }
        // Connections share a bottleneck fairly, so those that drain last are among the fastest.
        // A delayed one that is much slower than another is limited at its peer's end.
        let is_draining =
            self.is_congested && is_significant && 4 * delayed.max_bytes >= 3 * timely.max_bytes;
        if is_majority || (is_draining && now < self.drain_deadline) {
            self.ends_at = now + HOLD_DURATION;
        }
        self.is_congested = now < self.ends_at;
    }
}

/// The recent bytes of some connections, and of the busiest among them.
#[derive(Default)]
struct Usage {
    total_bytes: u64,
    max_bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congestion_starts_above_half_of_the_bytes_and_lasts_while_a_fast_connection_is_delayed() {
        let (mut detector, mut now) =
            (CongestionDetector::new(8, &Limits::default()), Duration::ZERO);
        let mut run_second = |(delayed_count, delayed_bytes)| {
            for _ in 0..20 {
                for peer in (0..8).map(NodeId) {
                    let queue_delay = STALL_TIMEOUT * u32::from(peer.0 < delayed_count);
                    detector.replace_queue_delay(peer, queue_delay);
                    detector.count_batch(
                        peer,
                        if peer.0 < delayed_count { delayed_bytes } else { 90_000 },
                    );
                }
                now += HALF_LIFE;
                detector.advance(now);
            }
            detector.is_congested()
        };
        let seconds = [(4, 90_000), (5, 90_000), (1, 90_000), (3, 50_000), (8, 50_000), (8, 0)];
        assert_eq!(seconds.map(&mut run_second), [false, true, true, false, true, false]);
        let results =
            [8, 1, 1, 1, 1, 1, 1].map(|delayed_count| run_second((delayed_count, 90_000)));
        assert_eq!(results[5..], [true, false]);
    }
}
