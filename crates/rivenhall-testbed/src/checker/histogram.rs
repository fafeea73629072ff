//! The latency of every message at every subscriber, which shows outliers that the sample misses.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::latency::Percentiles;

/// Rounds up by at most 1/16, which keeps one subscriber's histogram under 3 KiB.
const SIGNIFICANT_DIGITS: u8 = 1;

/// In microseconds. It is serialized as the upper bound and the count of each non-empty bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct LatencyHistogram(Histogram<u64>);

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency_us: u64, count: u64) {
        // The histogram grows to any value below 2^63.
        self.0.record_n(latency_us.min(1 << 62), count).expect("the latency is in range");
    }

    pub fn merge(mut self, other: &Self) -> Self {
        self.0 += &other.0;
        self
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        let [p50_ms, p99_ms, p9999_ms, max_ms] = [0.5, 0.99, 0.9999, 1.0]
            .map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0);
        Percentiles { sample_count: self.0.len() as usize, p50_ms, p99_ms, p9999_ms, max_ms }
    }
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid"))
    }
}

impl From<Vec<(u64, u64)>> for LatencyHistogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        for (latency_us, count) in buckets {
            histogram.record_latency(latency_us, count);
        }
        histogram
    }
}

impl From<LatencyHistogram> for Vec<(u64, u64)> {
    fn from(histogram: LatencyHistogram) -> Self {
        let buckets = histogram.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}
