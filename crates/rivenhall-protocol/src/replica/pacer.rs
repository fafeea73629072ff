//! The intervals between batches and between acks.
//!
//! Every batch and ack costs each peer a frame and a signature verification, so the intervals
//! grow with the committee, and stretch while this node is short of CPU.

use std::time::Duration;

/// Gives 10 ms at 64 nodes, and at any size at most 6,700 acks a second to verify.
const INTERVAL_PER_NODE: Duration = Duration::from_micros(150);
/// With a free core, a peer message reaches the state machine in well under this time.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(1);
const ADJUSTMENT_PERIOD: Duration = Duration::from_millis(100);
/// Per period. Stretching is quicker than relaxing, because overload feeds itself.
const STRETCH_STEP: f64 = 1.3;
const RELAX_STEP: f64 = 0.9;
const MAX_STRETCH: f64 = 32.0;

/// A node's own tuning, which need not match its peers'.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The least time between batches that are not full. `None` adapts it.
    pub batch_interval: Option<Duration>,
    /// The least time between acks. `None` adapts it.
    pub ack_interval: Option<Duration>,
    /// Publishes are refused while this many bytes wait for a batch.
    pub max_queued_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        // Two default windows of queued bytes keep a full window supplied.
        Self { batch_interval: None, ack_interval: None, max_queued_bytes: 64 << 20 }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Pacer {
    settings: Settings,
    base_interval: Duration,
    stretch: f64,
    period_start: Duration,
    delay_sum: Duration,
    delay_count: u32,
}

impl Pacer {
    pub(super) fn new(settings: Settings, node_count: usize) -> Self {
        Self {
            settings,
            base_interval: INTERVAL_PER_NODE * node_count as u32,
            stretch: 1.0,
            period_start: Duration::ZERO,
            delay_sum: Duration::ZERO,
            delay_count: 0,
        }
    }

    pub(super) fn batch_interval(&self) -> Duration {
        self.settings.batch_interval.unwrap_or(self.base_interval.mul_f64(self.stretch))
    }

    pub(super) fn ack_interval(&self) -> Duration {
        self.settings.ack_interval.unwrap_or(self.base_interval.mul_f64(self.stretch))
    }

    pub(super) fn handle_queue_delay(&mut self, now: Duration, delay: Duration) {
        let period_count =
            now.saturating_sub(self.period_start).div_duration_f64(ADJUSTMENT_PERIOD);
        if period_count >= 1.0 {
            let is_late = self.delay_sum > TARGET_QUEUE_DELAY * self.delay_count;
            let step = if is_late { STRETCH_STEP } else { RELAX_STEP };
            let idle_step = RELAX_STEP.powi(period_count as i32 - 1);
            self.stretch = (self.stretch * step * idle_step).clamp(1.0, MAX_STRETCH);
            (self.period_start, self.delay_sum, self.delay_count) = (now, Duration::ZERO, 0);
        }
        self.delay_sum += delay;
        self.delay_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_stretch_under_pressure_and_relax_when_idle() {
        let mut pacer = Pacer::new(Settings::default(), 64);
        let base_interval = pacer.ack_interval();
        for period in 0..50 {
            pacer.handle_queue_delay(ADJUSTMENT_PERIOD * period, 2 * TARGET_QUEUE_DELAY);
        }
        assert_eq!(pacer.ack_interval(), base_interval.mul_f64(MAX_STRETCH));
        pacer.handle_queue_delay(Duration::from_secs(60), Duration::ZERO);
        assert_eq!(pacer.ack_interval(), base_interval);
    }
}
