//! How short of CPU or bandwidth this node is. Peers relieve the worst relays of a region before
//! those fall behind.

use std::time::Duration;

/// Level 1. Each further level doubles it. At the reference load, a machine that keeps up has
/// timeouts 1 to 5 ms late, and one that does not has them 12 to 40 ms late.
const MIN_MEAN_LATENESS: Duration = Duration::from_millis(8);
/// Congestion counts as this lateness, and so reaches level 1 after about 1.5 s.
const CONGESTION_LATENESS: Duration = Duration::from_millis(12);
/// A single pause has no effect.
const MAX_SAMPLE: Duration = Duration::from_millis(50);
const AVERAGED_SAMPLE_COUNT: u32 = 64;
/// A relieved node is no longer overloaded, but would be again as a relay.
const HOLD_DURATION: Duration = Duration::from_mins(2);

#[derive(Clone, Debug, Default)]
pub(super) struct OverloadMeter {
    mean_lateness: Duration,
    level: u8,
    reached_at: Duration,
}

impl OverloadMeter {
    pub(super) fn level(&self) -> u8 {
        self.level
    }

    /// Takes the `lateness` of one timeout, and returns whether the level has changed.
    pub(super) fn add_sample(
        &mut self,
        now: Duration,
        lateness: Duration,
        is_congested: bool,
    ) -> bool {
        let sample = lateness.min(MAX_SAMPLE) + CONGESTION_LATENESS * u32::from(is_congested);
        self.mean_lateness =
            (self.mean_lateness * (AVERAGED_SAMPLE_COUNT - 1) + sample) / AVERAGED_SAMPLE_COUNT;
        let ratio = self.mean_lateness.as_micros() / MIN_MEAN_LATENESS.as_micros();
        let level = ratio.checked_ilog2().map_or(0, |exponent| exponent as u8 + 1);
        if level < self.level && now < self.reached_at + HOLD_DURATION {
            return false;
        }
        self.reached_at = now;
        std::mem::replace(&mut self.level, level) != level
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn level_follows_sustained_lateness_or_congestion_and_is_held() {
        let (mut meter, mut now) = (OverloadMeter::default(), Duration::ZERO);
        let mut add_samples = |count, lateness_ms, is_congested| {
            for _ in 0..count {
                now += Duration::from_millis(25);
                meter.add_sample(now, Duration::from_millis(lateness_ms), is_congested);
            }
            meter.level()
        };
        assert_eq!([add_samples(400, 5, false), add_samples(1, 9000, true)], [0, 0]);
        assert_eq!([add_samples(80, 1, true), add_samples(200, 20, false)], [1, 2]);
        assert_eq!([add_samples(4000, 1, false), add_samples(1000, 1, false)], [2, 0]);
    }
}
