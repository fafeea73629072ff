//! The one source of randomness of a run.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;

/// Its output is the same on every platform.
pub(crate) type Random = rand::rngs::Xoshiro256PlusPlus;

pub(crate) const MICROSECOND: Duration = Duration::from_micros(1);
pub(crate) const MILLISECOND: Duration = Duration::from_millis(1);
pub(crate) const SECOND: Duration = Duration::from_secs(1);

pub(crate) trait Draw: RngExt + Sized {
    /// Every power of two in the positive `range` is equally likely, so extremes are common.
    fn draw_logarithmic(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (minimum, maximum) = range.into_inner();
        let exponent = self.random_range(minimum.ilog2()..=maximum.ilog2());
        self.random_range(minimum.max(1 << exponent)..=maximum.min((2 << exponent) - 1))
    }

    fn draw_duration(&mut self, range: RangeInclusive<Duration>) -> Duration {
        let range_us = range.start().as_micros() as u64..=range.end().as_micros() as u64;
        Duration::from_micros(self.draw_logarithmic(range_us))
    }

    fn draw_one<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.random_range(0..N)]
    }
}

impl Draw for Random {}
