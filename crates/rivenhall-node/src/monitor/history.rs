//! What takes more than one sample: rates, latency quantiles, and the age of each lag and blocker.

use std::collections::VecDeque;
use std::time::{Duration, Instant, UNIX_EPOCH};

use rivenhall_protocol::{Cursor, MemberDiagnosis, NodeId};
use serde::Serialize;

use crate::metrics::{HistogramSnapshot, Metrics};

/// Ten minutes, which is also the highest lag in seconds that a node can report.
const MAX_ENTRY_COUNT: usize = 601;
/// An average over this many samples does not fall to zero between the bursts of a batch job.
const AVERAGED_INTERVAL_COUNT: usize = 30;

#[derive(Clone, Default)]
pub(super) struct MemberHealth {
    pub(super) diagnosis: MemberDiagnosis,
    /// How long the chain's next batch has had a blocker.
    pub(super) blocked_duration: Duration,
    /// How long ago the committee first had more batches than the member has now.
    pub(super) lag: Duration,
}

/// One interval of the dashboard's plots. A quantile is `None` if nothing was recorded.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct Point {
    unix_ms: u64,
    interval_s: f32,
    delivered_per_s: f32,
    published_per_s: f32,
    receipt_p50_ms: Option<f32>,
    receipt_p99_ms: Option<f32>,
    commit_p50_ms: Option<f32>,
    commit_p99_ms: Option<f32>,
}

/// The cumulative values from which a [`Point`] is computed.
#[derive(Clone, Copy)]
struct Totals {
    time: Instant,
    delivered_count: u64,
    published_count: u64,
    receipts: HistogramSnapshot,
    commits: HistogramSnapshot,
}

struct Entry {
    time: Instant,
    known_batch_count: u64,
    point: Option<Point>,
}

pub(super) struct History {
    /// Indexed by node.
    pub(super) members: Vec<MemberHealth>,
    entries: VecDeque<Entry>,
    /// The newest is last.
    totals: VecDeque<Totals>,
}

impl History {
    pub(super) fn new(node_count: usize) -> Self {
        let members = vec![MemberHealth::default(); node_count];
        Self { members, entries: VecDeque::new(), totals: VecDeque::new() }
    }

    pub(super) fn list_points(&self) -> Vec<Point> {
        self.entries.iter().filter_map(|entry| entry.point).collect()
    }

    /// `None` before the second sample.
    pub(super) fn compute_average(&self) -> Option<Point> {
        let mut totals = self.totals.iter();
        Some(totals.next_back()?.compute_point(totals.next()?))
    }

    pub(super) fn append_sample(
        &mut self,
        time: Instant,
        own_node: NodeId,
        diagnoses: Vec<MemberDiagnosis>,
        delivered: &Cursor,
        metrics: &Metrics,
    ) {
        let totals = Totals {
            time,
            delivered_count: Cursor::default().count_uncovered(delivered),
            published_count: delivered.get(own_node).0,
            receipts: metrics.receipt_latency.take_snapshot(),
            commits: metrics.commit_latency.take_snapshot(),
        };
        let earlier = self.totals.back().copied();
        if self.totals.len() > AVERAGED_INTERVAL_COUNT {
            self.totals.pop_front();
        }
        self.totals.push_back(totals);
        let interval = earlier.map_or(Duration::ZERO, |earlier| time - earlier.time);
        let known_batch_count = diagnoses.iter().map(|diagnosis| diagnosis.known_height.0).sum();
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        let point = earlier.map(|earlier| totals.compute_point(&earlier));
        self.entries.push_back(Entry { time, known_batch_count, point });

        self.members.resize_with(diagnoses.len(), MemberHealth::default);
        for (member, diagnosis) in self.members.iter_mut().zip(diagnoses) {
            let is_still_blocked = member.diagnosis.blocker.is_some()
                && diagnosis.blocker.is_some()
                && member.diagnosis.next_height == diagnosis.next_height;
            let blocked_duration =
                if is_still_blocked { member.blocked_duration + interval } else { Duration::ZERO };
            let batch_count = known_batch_count - diagnosis.lag_batch_count;
            let index = self.entries.partition_point(|it| it.known_batch_count <= batch_count);
            let lag = self.entries.get(index).map_or(Duration::ZERO, |entry| time - entry.time);
            *member = MemberHealth { diagnosis, blocked_duration, lag };
        }
    }
}

impl Totals {
    fn compute_point(&self, earlier: &Self) -> Point {
        let interval_s = (self.time - earlier.time).as_secs_f32();
        let compute_rate = |new: u64, old| new.saturating_sub(old) as f32 / interval_s;
        let estimate_quantiles = |new: &HistogramSnapshot, old| {
            [0.5, 0.99].map(|quantile| Some(new.estimate_quantile_ms(old, quantile)? as f32))
        };
        let [receipt_p50_ms, receipt_p99_ms] =
            estimate_quantiles(&self.receipts, &earlier.receipts);
        let [commit_p50_ms, commit_p99_ms] = estimate_quantiles(&self.commits, &earlier.commits);
        Point {
            unix_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            interval_s,
            delivered_per_s: compute_rate(self.delivered_count, earlier.delivered_count),
            published_per_s: compute_rate(self.published_count, earlier.published_count),
            receipt_p50_ms,
            receipt_p99_ms,
            commit_p50_ms,
            commit_p99_ms,
        }
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_protocol::{Blocker, Height};

    use super::*;

    /// Takes one `(height, lag_batch_count)` per second, and returns the last blocked time and lag.
    fn compute_durations_s(samples: impl IntoIterator<Item = (u64, u64)>) -> (u64, u64) {
        let (mut history, start) = (History::new(1), Instant::now());
        for ((height, lag_batch_count), second) in samples.into_iter().zip(0..) {
            let diagnoses = vec![MemberDiagnosis {
                next_height: Height(height + 1),
                blocker: Some(Blocker::Body),
                known_height: Height(height),
                lag_batch_count,
                ..MemberDiagnosis::default()
            }];
            let time = start + Duration::from_secs(second);
            history.append_sample(
                time,
                NodeId(0),
                diagnoses,
                &Cursor::default(),
                &Metrics::default(),
            );
        }
        (history.members[0].blocked_duration.as_secs(), history.members[0].lag.as_secs())
    }

    #[test]
    fn batches_in_flight_are_neither_blocked_nor_lag() {
        assert_eq!(compute_durations_s((1..10).map(|second| (100 * second, 30))), (0, 0));
    }

    #[test]
    fn durations_count_from_the_first_sample_that_was_ahead() {
        assert_eq!(compute_durations_s((5..20).map(|second| (100 * second, 450))), (0, 4));
        assert_eq!(compute_durations_s([(1, 0), (2, 1), (2, 1), (2, 1)]), (2, 2));
        assert_eq!(compute_durations_s([(2, 1); 1001]), (1000, 600));
    }
}
