//! The time base of a run: the time since the start of the load, and how late timers fire.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

/// 1,000 samples in a 10 s run, at negligible cost.
const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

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

/// How late this process runs a task whose timer has expired. The proxies and clients add about as
/// much to every hop, so a large value means that the testbed itself distorts the latencies.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TimerLag {
    pub mean: Duration,
    pub max: Duration,
}

impl TimerLag {
    /// Samples on a fixed schedule, so that a long stall weighs in proportion to its length.
    pub(crate) async fn measure_until(cancellation: CancellationToken) -> Self {
        let mut interval = tokio::time::interval(LAG_SAMPLE_INTERVAL);
        let (mut total, mut max, mut sample_count) = (Duration::ZERO, Duration::ZERO, 0);
        while let Some(deadline) = cancellation.run_until_cancelled(interval.tick()).await {
            let lag = deadline.elapsed();
            total += lag;
            max = max.max(lag);
            sample_count += 1;
        }
        Self { mean: total / sample_count.max(1), max }
    }
}

/// Converts to the checker's unit.
pub(crate) fn to_microseconds(time: Duration) -> u64 {
    time.as_micros() as u64
}
