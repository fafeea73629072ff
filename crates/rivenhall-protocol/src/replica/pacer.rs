//! The intervals between batches and between acks.
//!
//! Every batch and ack costs each peer a frame and a signature verification, so the intervals
//! grow with the committee, and stretch while this node is short of CPU. The sign of that is
//! how late its timeouts fire (see `journal/pacing.md`).

use std::collections::BTreeSet;
use std::time::Duration;

use crate::consumer::ConsumerName;

/// Gives 10 ms at 64 nodes, and at any size at most 6,700 acks a second to verify.
const INTERVAL_PER_NODE: Duration = Duration::from_micros(150);
/// With a free core, a millisecond timer fires up to 2 ms late.
const TARGET_LATENESS: Duration = Duration::from_millis(3);
/// An idle node has few timeouts, so the stretch also fades with time.
const STRETCH_HALF_LIFE: Duration = Duration::from_secs(5);
const MAX_STRETCH: f64 = 64.0;

/// A node's own tuning, which need not match its peers'.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The least time between batches that are not full. `None` adapts it.
    pub batch_interval: Option<Duration>,
    /// The least time between acks. `None` adapts it.
    pub ack_interval: Option<Duration>,
    /// D1: how long after its creation an unnamed producer can publish and retry.
    pub unnamed_producer_lifetime: Duration,
    /// G5: lets the node skip messages that it has not released, if its peers have deleted them.
    pub is_rejoining: bool,
    /// Publishes are refused while this many bytes wait for a batch.
    pub max_queued_bytes: usize,
    /// Nothing is released until all of these have committed it.
    pub consumers: BTreeSet<ConsumerName>,
    /// Whether nothing is released until `Replica::handle_archived` has reported it.
    pub has_archive: bool,
}

impl Default for Settings {
    fn default() -> Self {
        // The queue's limit is above the node's quota for clients, which refuses them fairly.
        Self {
            batch_interval: None,
            ack_interval: None,
            // Clients use a name for 5 minutes, which leaves 15 for retries and for clock errors.
            unnamed_producer_lifetime: Duration::from_mins(20),
            is_rejoining: false,
            max_queued_bytes: 128 << 20,
            consumers: BTreeSet::new(),
            has_archive: false,
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Pacer {
    settings: Settings,
    base_interval: Duration,
    stretch: f64,
    adjusted_at: Duration,
}

impl Pacer {
    pub(super) fn new(settings: Settings, node_count: usize) -> Self {
        Self {
            settings,
            base_interval: INTERVAL_PER_NODE * node_count as u32,
            stretch: 1.0,
            adjusted_at: Duration::ZERO,
        }
    }

    pub(super) fn batch_interval(&self) -> Duration {
        self.settings.batch_interval.unwrap_or(self.base_interval.mul_f64(self.stretch))
    }

    pub(super) fn ack_interval(&self) -> Duration {
        self.settings.ack_interval.unwrap_or(self.base_interval.mul_f64(self.stretch))
    }

    /// Adds the difference between `lateness` and its target to the intervals. One timeout can
    /// at most double them, so a single pause has little effect.
    pub(super) fn handle_timeout(&mut self, now: Duration, lateness: Duration) {
        let error_s = lateness.as_secs_f64() - TARGET_LATENESS.as_secs_f64();
        let step = (error_s / self.base_interval.as_secs_f64()).min(self.stretch);
        // Time spent waiting for a core is not idle time.
        let elapsed = now.saturating_sub(self.adjusted_at + lateness);
        let decay = 0.5_f64.powf(elapsed.div_duration_f64(STRETCH_HALF_LIFE));
        self.stretch = (self.stretch * decay + step).clamp(1.0, MAX_STRETCH);
        self.adjusted_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_stretch_under_pressure_and_relax_when_idle() {
        let mut pacer = Pacer::new(Settings::default(), 64);
        let (base_interval, lateness) = (pacer.ack_interval(), Duration::from_secs(1));
        pacer.handle_timeout(lateness, lateness);
        assert_eq!(pacer.ack_interval(), 2 * base_interval);
        (2..20).for_each(|count| pacer.handle_timeout(count * lateness, lateness));
        assert_eq!(pacer.ack_interval(), base_interval.mul_f64(MAX_STRETCH));
        pacer.handle_timeout(Duration::from_secs(60), Duration::ZERO);
        assert_eq!(pacer.ack_interval(), base_interval);
    }
}
