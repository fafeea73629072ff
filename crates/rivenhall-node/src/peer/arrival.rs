//! When a peer's write would have arrived on an idle connection. The rest is queueing delay.
//!
//! Only differences of the peer's timestamps are used, so the clocks need not agree.

use tokio::time::{Duration, Instant};

/// The estimate follows a slower clock or a longer route at 1% of the elapsed time.
const MICROSECONDS_PER_PEER_MILLISECOND: u64 = 1010;

#[derive(Default)]
pub(super) struct ArrivalEstimator {
    timestamp_ms: u32,
    expected_at: Option<Instant>,
}

impl ArrivalEstimator {
    pub(super) fn handle_timestamp(&mut self, now: Instant, timestamp_ms: u32) {
        let elapsed_ms = u64::from(timestamp_ms.wrapping_sub(self.timestamp_ms));
        let elapsed = Duration::from_micros(elapsed_ms * MICROSECONDS_PER_PEER_MILLISECOND);
        self.expected_at = Some(self.expected_at.map_or(now, |time| now.min(time + elapsed)));
        self.timestamp_ms = timestamp_ms;
    }

    /// Of the frames that follow the last timestamp.
    pub(super) fn get_expected_time(&self) -> Instant {
        self.expected_at.unwrap_or_else(Instant::now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_relative_to_the_fastest_write_even_if_timestamps_wrap() {
        let (mut estimator, start) = (ArrivalEstimator::default(), Instant::now());
        let writes_ms = [(0, 80), (100, 50), (200, 350), (600, 50)];
        let delays_ms = writes_ms.map(|(sent_at_ms, transit_ms): (u32, u32)| {
            let now = start + Duration::from_millis((sent_at_ms + transit_ms).into());
            estimator.handle_timestamp(now, sent_at_ms.wrapping_sub(150));
            (now - estimator.get_expected_time()).as_millis()
        });
        assert_eq!(delays_ms, [0, 0, 299, 0]);
    }
}
