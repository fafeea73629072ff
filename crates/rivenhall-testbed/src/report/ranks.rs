//! A figure at three ranks of machines, nodes or subscribers.

use serde::Serialize;

/// The values that half, 90% and all of them do not exceed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct Ranks {
    pub median: f64,
    pub p90: f64,
    pub max: f64,
}

impl Ranks {
    /// The percentile of each rank over several observations.
    pub(super) fn combine(observations: &[Self], percent: usize) -> Self {
        let [median, p90, max] = [0, 1, 2].map(|index| {
            find_percentile(observations.iter().map(|ranks| ranks.to_array()[index]), percent)
        });
        Self { median, p90, max }
    }

    pub(super) fn map(self, convert: impl FnMut(f64) -> f64) -> Self {
        let [median, p90, max] = self.to_array().map(convert);
        Self { median, p90, max }
    }

    pub(super) fn to_array(self) -> [f64; 3] {
        [self.median, self.p90, self.max]
    }
}

impl FromIterator<f64> for Ranks {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let values = Vec::from_iter(values);
        let [median, p90, max] =
            [50, 90, 100].map(|percent| find_percentile(values.iter().copied(), percent));
        Self { median, p90, max }
    }
}

/// Nearest-rank, and 0 without values.
pub(super) fn find_percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values = Vec::from_iter(values);
    let index = (values.len() * percent).div_ceil(100).checked_sub(1);
    index.map_or(0.0, |index| *values.select_nth_unstable_by(index, f64::total_cmp).1)
}
