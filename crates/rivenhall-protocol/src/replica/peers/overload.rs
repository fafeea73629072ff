//! How short of CPU or bandwidth this node is. Peers exclude the worst relays of a region before
//! those fall behind.

use std::time::Duration;

/// Level 1. Each further level doubles it. At the reference load, a machine that keeps up has
/// timeouts 1 to 5 ms late, and one that does not has them 12 to 40 ms late.
const MIN_MEAN_DELAY: Duration = Duration::from_millis(6);
/// A single pause has no effect, and a queue of this delay reaches level 2 in about 300 ms.
const MAX_SAMPLE: Duration = Duration::from_millis(50);
const AVERAGED_SAMPLE_COUNT: u32 = 32;
/// Per level. An excluded node is no longer overloaded, but would be again as a relay.
const HOLD_DURATION: Duration = Duration::from_secs(40);

/// The thresholds hold for ack intervals up to 40 ms. With longer ones, work comes in larger steps,
/// and replacing a relay costs more than the same delay does.
pub(super) fn scale_delay(delay: Duration, ack_interval: Duration) -> Duration {
    const MAX_UNSCALED_INTERVAL: Duration = Duration::from_millis(40);
    delay.div_f64(ack_interval.div_duration_f64(MAX_UNSCALED_INTERVAL).max(1.0))
}

#[derive(Clone, Debug, Default)]
pub(super) struct OverloadMeter {
    mean_delay: Duration,
    level: u8,
    reached_at: Duration,
}

impl OverloadMeter {
    /// Takes the `lateness` of one timeout, and returns the level.
    pub(super) fn add_sample(
        &mut self,
        now: Duration,
        lateness: Duration,
        input_delay: Duration,
    ) -> u8 {
        let sample = lateness.max(input_delay).min(MAX_SAMPLE);
        self.mean_delay =
            (self.mean_delay * (AVERAGED_SAMPLE_COUNT - 1) + sample) / AVERAGED_SAMPLE_COUNT;
        let ratio = self.mean_delay.as_micros() / MIN_MEAN_DELAY.as_micros();
        let level = ratio.checked_ilog2().map_or(0, |exponent| exponent as u8 + 1);
        if level >= self.level || now >= self.reached_at + HOLD_DURATION {
            (self.level, self.reached_at) = (level.max(self.level.saturating_sub(1)), now);
        }
        self.level
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_counts_for_less_with_intervals_above_40_ms() {
        let scale_ms = |interval_ms| {
            scale_delay(Duration::from_millis(30), Duration::from_millis(interval_ms)).as_millis()
        };
        assert_eq!([10, 40, 600].map(scale_ms), [30, 30, 2]);
    }

    #[test]
    fn level_follows_sustained_lateness_or_input_delay_and_falls_slowly() {
        let (mut meter, mut now) = (OverloadMeter::default(), Duration::ZERO);
        let mut add_samples = |count, lateness_ms, input_delay_ms| {
            let [lateness, input_delay] = [lateness_ms, input_delay_ms].map(Duration::from_millis);
            (0..count).fold(0, |_, _| {
                now += Duration::from_millis(25);
                meter.add_sample(now, lateness, input_delay)
            })
        };
        assert_eq!([add_samples(400, 4, 0), add_samples(1, 9000, 9000)], [0, 0]);
        assert_eq!([add_samples(4, 1, 60), add_samples(200, 20, 0)], [1, 2]);
        assert_eq!([1500, 200, 1700].map(|count| add_samples(count, 1, 0)), [2, 1, 0]);
    }
}
