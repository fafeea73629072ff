//! The time base of a run: the time since the start of the load.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub(crate) fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub(crate) fn now(self) -> Duration {
        self.origin.elapsed()
    }

    /// Registers no timer if `time` has passed, which is the usual case at high message rates.
    pub(crate) async fn wait_until(self, time: Duration) {
        if self.now() < time {
            sleep_until(self.origin + time).await;
        }
    }
}

/// Converts to the checker's unit.
pub(crate) fn to_microseconds(time: Duration) -> u64 {
    time.as_micros() as u64
}
