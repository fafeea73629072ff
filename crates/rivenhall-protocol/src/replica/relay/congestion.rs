//! Whether this node is the bottleneck of its own feeds.
//!
//! A batch that is queued behind a saturated link or CPU looks withheld, and requesting it again
//! would lengthen the queue. The transport measures each connection's queueing delay. One delayed
//! connection points to its peer, but if most bytes are delayed, the cause is at this end.

use std::time::Duration;

use crate::committee::Limits;
use crate::ids::NodeId;
use crate::replica::repair::STALL_TIMEOUT;

/// Shorter than any timeout that leads to a second copy of a chain that is still advancing.
const HALF_LIFE: Duration = Duration::from_millis(50);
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
    is_congested: bool,
}

impl CongestionDetector {
    pub(super) fn new(node_count: usize, limits: &Limits) -> Self {
        Self {
            connections: vec![Connection::default(); node_count],
            decay_count: 0,
            min_delayed_bytes: (limits.window_bytes / MIN_WINDOW_DIVISOR) as u64,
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
        let (mut total_bytes, mut delayed_bytes) = (0, 0);
        for Connection { queue_delay, recent_bytes } in &mut self.connections {
            total_bytes += *recent_bytes;
            delayed_bytes += if *queue_delay >= STALL_TIMEOUT { *recent_bytes } else { 0 };
            *recent_bytes >>= shift;
        }
        // The busiest connections drain last, so congestion ends at a lower share than it starts.
        let share_bytes = total_bytes / if self.is_congested { 3 } else { 2 };
        self.is_congested = delayed_bytes > share_bytes.max(self.min_delayed_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congestion_starts_above_half_of_the_bytes_and_ends_at_a_third_or_without_input() {
        let (mut detector, mut now) =
            (CongestionDetector::new(8, &Limits::default()), Duration::ZERO);
        let mut run_second = |(delayed_count, body_bytes)| {
            for _ in 0..20 {
                for peer in (0..8).map(NodeId) {
                    let queue_delay = STALL_TIMEOUT * u32::from(peer.0 < delayed_count);
                    detector.replace_queue_delay(peer, queue_delay);
                    detector.count_batch(peer, body_bytes);
                }
                now += HALF_LIFE;
                detector.advance(now);
            }
            detector.is_congested()
        };
        let results = [4, 5, 3, 2, 8].map(|delayed_count| run_second((delayed_count, 100_000)));
        assert_eq!(results, [false, true, true, false, true]);
        assert!(!run_second((8, 0)));
    }
}
