//! A rate limit for log lines that a remote party can trigger.

use std::time::{Duration, Instant};

/// 63 flapping peers then log about two lines a second.
const LOG_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct LogLimiter {
    last_logged_at: Option<Instant>,
    suppressed_count: u64,
}

impl LogLimiter {
    /// If a line may be logged at `now`, returns how many were suppressed since the last one.
    pub(crate) fn admit_line(&mut self, now: Instant) -> Option<u64> {
        if self.last_logged_at.is_some_and(|logged_at| now < logged_at + LOG_INTERVAL) {
            self.suppressed_count += 1;
            return None;
        }
        self.last_logged_at = Some(now);
        Some(std::mem::take(&mut self.suppressed_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_one_line_per_interval_and_counts_the_rest() {
        let (mut limiter, start) = (LogLimiter::default(), Instant::now());
        assert_eq!(limiter.admit_line(start), Some(0));
        assert!((0..1000).all(|_| limiter.admit_line(start + LOG_INTERVAL / 2).is_none()));
        assert_eq!(limiter.admit_line(start + LOG_INTERVAL), Some(1000));
    }
}
