//! What the data path records for the monitor: two atomic additions per request or commit.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rivenhall_api::proto::RefusalReason;

/// Densest around the latency of a receipt between continents. From 2 ms on, a bound is at most 1.5
/// times the previous one, which limits the error of a quantile. A last bucket has no bound.
pub(crate) const BUCKET_BOUNDS_MS: [f64; 41] = [
    0.25, 0.5, 1.0, 2.0, 3.0, 4.0, 5.0, 7.5, 10.0, 15.0, 20.0, 25.0, 35.0, 50.0, 75.0, 100.0,
    150.0, 200.0, 250.0, 300.0, 350.0, 400.0, 500.0, 600.0, 750.0, 1000.0, 1500.0, 2000.0, 2500.0,
    3000.0, 4000.0, 5000.0, 6000.0, 7500.0, 10_000.0, 12_500.0, 15_000.0, 20_000.0, 30_000.0,
    45_000.0, 60_000.0,
];
const BUCKET_COUNT: usize = BUCKET_BOUNDS_MS.len() + 1;

#[derive(Default)]
pub(crate) struct Metrics {
    /// From the admission of a publish request to its last receipt.
    pub(crate) receipt_latency: LatencyHistogram,
    /// One write and sync of the log.
    pub(crate) commit_latency: LatencyHistogram,
    pub(crate) refusal_counts: Mutex<BTreeMap<RefusalReason, u64>>,
}

/// The histogram of `prometheus-client` takes a lock, and the dashboard could not read its buckets.
pub(crate) struct LatencyHistogram {
    counts: [AtomicU64; BUCKET_COUNT],
    sum_us: AtomicU64,
}

#[derive(Clone, Copy)]
pub(crate) struct HistogramSnapshot {
    /// Per bucket, not cumulative.
    pub(crate) counts: [u64; BUCKET_COUNT],
    pub(crate) sum: Duration,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self { counts: [const { AtomicU64::new(0) }; BUCKET_COUNT], sum_us: AtomicU64::new(0) }
    }
}

impl LatencyHistogram {
    pub(crate) fn record_latency(&self, latency: Duration) {
        let latency_ms = latency.as_secs_f64() * 1000.0;
        let index = BUCKET_BOUNDS_MS.partition_point(|&bound_ms| bound_ms < latency_ms);
        self.counts[index].fetch_add(1, Ordering::Relaxed);
        self.sum_us.fetch_add(latency.as_micros() as u64, Ordering::Relaxed);
    }

    pub(crate) fn take_snapshot(&self) -> HistogramSnapshot {
        HistogramSnapshot {
            counts: self.counts.each_ref().map(|count| count.load(Ordering::Relaxed)),
            sum: Duration::from_micros(self.sum_us.load(Ordering::Relaxed)),
        }
    }
}

impl HistogramSnapshot {
    /// A quantile of what was recorded since `earlier`, interpolated as by Prometheus.
    pub(crate) fn estimate_quantile_ms(&self, earlier: &Self, quantile: f64) -> Option<f64> {
        let counts: [_; BUCKET_COUNT] =
            std::array::from_fn(|index| (self.counts[index] - earlier.counts[index]) as f64);
        let mut rank = Some(quantile * counts.iter().sum::<f64>()).filter(|&rank| rank > 0.0)?;
        let mut lower_ms = 0.0;
        for (count, upper_ms) in counts.into_iter().zip(BUCKET_BOUNDS_MS) {
            if rank <= count {
                return Some(lower_ms + (upper_ms - lower_ms) * rank / count);
            }
            (rank, lower_ms) = (rank - count, upper_ms);
        }
        Some(lower_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_cover_only_the_interval_and_saturate_at_the_last_bound() {
        let histogram = LatencyHistogram::default();
        histogram.record_latency(Duration::from_millis(1));
        let earlier = histogram.take_snapshot();
        assert_eq!(earlier.estimate_quantile_ms(&earlier, 0.5), None);
        for latency_ms in [110, 120, 130, 140, 90_000] {
            histogram.record_latency(Duration::from_millis(latency_ms));
        }
        let later = histogram.take_snapshot();
        assert_eq!(later.estimate_quantile_ms(&earlier, 0.4), Some(125.0));
        assert_eq!(later.estimate_quantile_ms(&earlier, 0.99), Some(60_000.0));
    }

    #[test]
    fn quantile_exceeds_the_latency_by_at_most_half() {
        for latency_ms in 2..60_000 {
            let histogram = LatencyHistogram::default();
            let earlier = histogram.take_snapshot();
            histogram.record_latency(Duration::from_millis(latency_ms));
            let p99_ms = histogram.take_snapshot().estimate_quantile_ms(&earlier, 0.99).unwrap();
            assert!(p99_ms <= 1.5 * latency_ms as f64, "{latency_ms} ms is shown as {p99_ms} ms");
        }
    }
}
