//! How far each node is behind the leading node, and each subscriber behind its own node. Both come
//! from message counts that are read twice a second, so they resolve about 0.1 s under steady load.

/// A message count at each whole second.
#[derive(Clone, Debug, Default)]
pub(super) struct Progress(Vec<f64>);

impl Progress {
    /// Interpolates linearly between `readings`, which are pairs of a time in seconds and a count.
    pub(super) fn new(readings: &[(f64, f64)]) -> Self {
        let (mut counts, mut previous) = (vec![0.0], (0.0, 0.0));
        for &(time, count) in readings {
            while counts.len() as f64 <= time {
                let fraction = (counts.len() as f64 - previous.0) / (time - previous.0);
                counts.push(previous.1 + (count - previous.1) * fraction);
            }
            previous = (time, count);
        }
        Self(counts)
    }

    /// The highest count that either had reached until each second.
    pub(super) fn merge(mut self, other: &Self) -> Self {
        self.0.resize(self.0.len().max(other.0.len()), 0.0);
        let mut maximum = 0.0_f64;
        for (second, count) in self.0.iter_mut().enumerate() {
            maximum = maximum.max(*count).max(*other.0.get(second).unwrap_or(&0.0));
            *count = maximum;
        }
        self
    }

    /// For each second, how long before it `leader` passed this count.
    pub(super) fn compute_lags_ms(&self, leader: &Self) -> Vec<u64> {
        let leader = Self::default().merge(leader).0;
        let compute_lag_ms = |(second, &count): (usize, &f64)| {
            let index = leader.partition_point(|&leader_count| leader_count <= count);
            let Some(&[before, after]) = leader.get(index - 1..=index) else { return 0 };
            let pass_time = index as f64 - (after - count) / (after - before);
            ((second as f64 - pass_time) * 1e3).round() as u64
        };
        self.0.iter().enumerate().map(compute_lag_ms).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_is_the_age_of_the_oldest_missing_message() {
        let leader = Progress::new(&[(4.0, 400.0), (6.0, 400.0)]);
        let stalled = Progress::new(&[(1.5, 150.0), (4.0, 150.0), (5.0, 400.0), (6.0, 400.0)]);
        assert_eq!(stalled.compute_lags_ms(&leader), [0, 0, 500, 1500, 2500, 0, 0]);
        assert_eq!(leader.compute_lags_ms(&stalled), [0; 7]);
    }
}
