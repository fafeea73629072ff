//! The least p99 that a run's regions and machines allow: the propagation floor, plus the lag that
//! the null broadcast had on those machines.

use std::collections::BTreeMap;

use serde::Serialize;

use super::ranks::{Ranks, find_percentile};
use crate::{null_broadcast::LagRecord, scenario::Scenario};

#[derive(Debug, Serialize)]
pub(super) struct LimitReport {
    /// The completion p99 without any interval, sync or computation, if a subscriber's node waits
    /// for `f+2` reports, the best known safe rule.
    pub floor_ms: f64,
    /// For each run of the null broadcast, the p99 of each machine's lag.
    pub lags_ms: Vec<Ranks>,
    pub missing_frame_count: usize,
    /// The floor plus the median of `lags_ms`.
    pub p99_ms: Option<Ranks>,
}

impl LimitReport {
    /// `sent_counts` is indexed by node.
    pub(super) fn new(scenario: &Scenario, sent_counts: &[u64], records: &[LagRecord]) -> Self {
        let floor_ms = compute_floor_ms(scenario, sent_counts);
        let mut runs: BTreeMap<u32, Vec<f64>> = BTreeMap::new();
        for record in records {
            let lags_ms = record.median_excess_ms.iter().map(|lag| lag.unwrap_or(f64::INFINITY));
            // A machine without a record stays infinitely late.
            let run = runs.entry(record.start_time).or_default();
            run.resize(run.len().max(record.host_count), f64::INFINITY);
            run[record.host] = find_percentile(lags_ms, 99);
        }
        let lags_ms: Vec<Ranks> = runs.into_values().map(Ranks::from_iter).collect();
        let p99_ms = Ranks::combine(&lags_ms, 50).map(|lag_ms| floor_ms + lag_ms);
        Self {
            floor_ms,
            missing_frame_count: records.iter().map(|record| record.missing_frame_count).sum(),
            p99_ms: (!lags_ms.is_empty()).then_some(p99_ms),
            lags_ms,
        }
    }
}

/// Milliseconds from a publish in the first region to an event in the second.
type Times = Vec<Vec<f64>>;

fn compute_floor_ms(scenario: &Scenario, sent_counts: &[u64]) -> f64 {
    let (network, node_count) = (&scenario.network, scenario.topology.node_count);
    let faulty_count = (node_count - 1) / 3;
    // The first nodes stand for the regions.
    let regions = 0..network.region_count().min(node_count);
    let create_times = |get_time: &dyn Fn(usize, usize) -> f64| -> Times {
        regions.clone().map(|from| regions.clone().map(|to| get_time(from, to)).collect()).collect()
    };
    let delays = create_times(&|from, to| {
        network.get_link_conditions(from, to).round_trip.as_secs_f64() * 1e3 / 2.0
    });
    let wait_for_acks = |send_times: &Times, ack_count: usize| {
        create_times(&|sender, receiver| {
            let signers = (0..node_count).map(|node| network.get_region(node));
            let mut times: Vec<_> = signers
                .map(|signer| send_times[sender][signer] + delays[signer][receiver])
                .collect();
            *times.select_nth_unstable_by(ack_count - 1, f64::total_cmp).1
        })
    };
    let delivered = wait_for_acks(&delays, (node_count + faulty_count) / 2 + 1);
    let reported = wait_for_acks(&delivered, faulty_count + 2);
    // A batch also waits for one that its sender had only just delivered, from any region.
    let shown = create_times(&|sender, receiver| {
        let get_time = |origin: usize| reported[origin][receiver].max(delivered[origin][receiver]);
        let dependencies = regions.clone().map(|it| get_time(it) - delivered[it][sender]);
        dependencies.fold(get_time(sender), f64::max)
    });

    let get_completion_ms =
        |node: usize| shown[network.get_region(node)].iter().copied().fold(0.0, f64::max);
    let mut senders: Vec<_> = (0..node_count).map(get_completion_ms).zip(sent_counts).collect();
    senders.sort_by(|left, right| right.0.total_cmp(&left.0));
    let (tail_count, mut slower_count) = (sent_counts.iter().sum::<u64>() / 100, 0);
    let p99_sender = senders.iter().find(|&&(_, sent_count)| {
        slower_count += sent_count;
        slower_count > tail_count
    });
    p99_sender.map_or(0.0, |&(completion_ms, _)| completion_ms)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    fn load_reference() -> Scenario {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
        Scenario::load(&directory.join("../../scenarios/reference.toml")).unwrap()
    }

    #[test]
    fn floor_is_that_of_the_slowest_region_with_over_one_percent_of_the_load() {
        let mut sent_counts = [1; 64];
        assert_eq!(compute_floor_ms(&load_reference(), &sent_counts).round(), 275.0);
        sent_counts[0] = 100_000;
        assert!(compute_floor_ms(&load_reference(), &sent_counts) < 250.0);
    }

    #[test]
    fn limit_adds_the_median_run_and_a_missing_machine_is_infinitely_late() {
        let create_record = |(start_time, host, lag_ms)| LagRecord {
            start_time,
            host,
            host_count: 2,
            missing_frame_count: 0,
            median_excess_ms: vec![Some(1.0), Some(lag_ms)],
        };
        let records = [(1, 0, 5.0), (1, 1, 70.0), (2, 0, 9.0), (2, 1, 20.0), (3, 1, 7.0)];
        let limit = LimitReport::new(&load_reference(), &[1; 64], &records.map(create_record));
        assert_eq!(limit.lags_ms[2].max, f64::INFINITY);
        let Ranks { median, max, .. } = limit.p99_ms.unwrap();
        assert_eq!([median, max], [7.0, 70.0].map(|lag_ms| limit.floor_ms + lag_ms));
    }
}
