//! Spreads the datagrams of all of a node's paths over time, within one rate. Time is an argument.

use std::time::Duration;

use tokio::time::Instant;

/// The timer's resolution. This much of the rate leaves at once.
const BURST_DURATION: Duration = Duration::from_millis(1);
/// A write that would wait longer takes TCP.
const MAX_BACKLOG: Duration = Duration::from_millis(20);

pub(super) struct Pacer {
    bytes_per_second: f64,
    /// When the reserved bytes will have left at that rate.
    idle_at: Instant,
}

impl Pacer {
    pub(super) fn new(now: Instant, bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second as f64, idle_at: now }
    }

    pub(super) fn has_capacity(&self, now: Instant) -> bool {
        self.idle_at < now + MAX_BACKLOG
    }

    /// Reserves the rate for a block of `count` datagrams, and returns when each may leave.
    pub(super) fn schedule_block(
        &mut self,
        now: Instant,
        count: u32,
        size_bytes: usize,
    ) -> impl Iterator<Item = Instant> + use<> {
        let gap = Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second);
        let start_at = self.idle_at.max(now);
        self.idle_at = start_at + gap * count;
        (0..count).map(move |index| start_at + gap * index - BURST_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_of_all_paths_share_the_rate_and_a_backlog_takes_tcp() {
        let (now, millisecond) = (Instant::now(), Duration::from_millis(1));
        let mut pacer = Pacer::new(now - 1000 * millisecond, 1_000_000);
        let times = Vec::from_iter(pacer.schedule_block(now, 12, 1000));
        assert_eq!((times[1], times[11]), (now, now + 10 * millisecond));
        assert!(pacer.has_capacity(now));
        assert_eq!(pacer.schedule_block(now, 12, 1000).next(), Some(now + 11 * millisecond));
        assert!(!pacer.has_capacity(now));
        assert!(pacer.has_capacity(now + 5 * millisecond));
    }
}
