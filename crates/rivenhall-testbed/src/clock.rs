//! The time base of a run: the time since the start of the load, and how late timers fire.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub(crate) fn start() -> Self {
        Self { origin: Instant::now() }
    }

    /// Later steps of the wall clock have no effect.
    pub(crate) fn start_at(start_time: SystemTime) -> Self {
        let origin = match start_time.elapsed() {
            Ok(elapsed) => Instant::now() - elapsed,
            Err(remaining) => Instant::now() + remaining.duration(),
        };
        Self { origin }
    }

    /// Returns a clock that is `offset_us` ahead of this one.
    pub(crate) fn add_offset(self, offset_us: i64) -> Self {
        let offset = Duration::from_micros(offset_us.unsigned_abs());
        Self { origin: if offset_us > 0 { self.origin - offset } else { self.origin + offset } }
    }

    pub(crate) fn get_origin(self) -> Instant {
        self.origin
    }

    /// Negative before the start.
    pub(crate) fn get_signed_time_us(self) -> i64 {
        let now = Instant::now();
        (now - self.origin).as_micros() as i64 - (self.origin - now).as_micros() as i64
    }

    /// The next multiple of `interval`.
    pub(crate) fn find_next_tick(self, interval: Duration) -> Duration {
        interval * (self.now().as_nanos() / interval.as_nanos() + 1) as u32
    }

    /// Zero before the start.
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
    pub total: Duration,
    pub max: Duration,
    pub sample_count: u64,
}

impl TimerLag {
    pub(crate) fn merge(&mut self, other: Self) {
        self.total += other.total;
        self.max = self.max.max(other.max);
        self.sample_count += other.sample_count;
    }
}

/// Converts to the checker's unit.
pub(crate) fn to_microseconds(time: Duration) -> u64 {
    time.as_micros() as u64
}
