//! How long batches wait in the queues before this node.
//!
//! The transport measures each connection's queueing delay. One delayed connection points to its
//! peer, but if most bytes are delayed, the cause is at this end.

use std::time::Duration;

use super::{MAX_JITTER, Peer};
use crate::membership::limits::Limits;

/// What the socket buffers and the relays' queues hold at 100 MB/s. It also bounds the delay from
/// liars that send false timestamps.
const MAX_INPUT_DELAY: Duration = Duration::from_secs(3);
const HALF_LIFE: Duration = Duration::from_millis(100);
/// Bounds how long one liar can prolong congestion.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(5);
/// With less than this fraction of a window in the sum, second copies are harmless. By default that
/// is about 1 MB/s.
const MIN_WINDOW_DIVISOR: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct InputDelayMeter {
    /// In half-lives since the clock's origin.
    decay_count: u128,
    min_delayed_bytes: u64,
    drain_deadline: Duration,
}

impl InputDelayMeter {
    pub(super) fn new(limits: &Limits) -> Self {
        let min_delayed_bytes = (limits.window_bytes / MIN_WINDOW_DIVISOR) as u64;
        Self { decay_count: 0, min_delayed_bytes, drain_deadline: Duration::ZERO }
    }

    /// The longest delay of a connection if this node is the cause, and otherwise zero.
    pub(super) fn measure_delay(
        &mut self,
        now: Duration,
        ack_interval: Duration,
        peers: &mut [Peer],
    ) -> Duration {
        // The frames of one interval arrive in bursts, so a node that keeps up has queues that long.
        let threshold = MAX_JITTER.max(ack_interval);
        let delayed = peers.iter().filter(|it| it.queue_delay >= threshold && it.recent_bytes > 0);
        let max_delay = delayed.clone().map(|it| it.queue_delay).max().unwrap_or_default();
        let delayed_sizes = delayed.map(|it| it.recent_bytes);
        let sizes = peers.iter().map(|it| it.recent_bytes);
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
        peers.iter_mut().for_each(|it| it.recent_bytes >>= shift);
        max_delay.min(MAX_INPUT_DELAY) * u32::from(is_majority || is_draining)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_counts_only_if_it_exceeds_the_interval_for_over_half_of_a_significant_load() {
        let measure_delay_ms = |(delayed_count, body_bytes, interval_ms)| {
            let mut peers = Vec::from_iter((0..8).map(|index| Peer {
                queue_delay: Duration::from_millis(500)
                    * (index + 1)
                    * u32::from(index < delayed_count),
                recent_bytes: body_bytes,
                ..Peer::default()
            }));
            let (mut meter, interval) =
                (InputDelayMeter::new(&Limits::default()), Duration::from_millis(interval_ms));
            meter.measure_delay(HALF_LIFE, interval, &mut peers).as_millis()
        };
        let cases = [(4, 90_000, 30), (5, 90_000, 30), (8, 90_000, 30), (8, 1000, 30)];
        assert_eq!(cases.map(measure_delay_ms), [0, 2500, 3000, 0]);
        assert_eq!([(5, 90_000, 600), (6, 90_000, 600)].map(measure_delay_ms), [0, 3000]);
    }
}
