//! Compares a report with its scenario's `expect` tables.

use bytesize::ByteSize;

use super::{PhaseReport, Report, resources::NodeReport};
use crate::{
    cluster::NodeSample,
    scenario::{Expectations, PhaseExpectations, Scenario},
};

/// Returns one line per expectation that `report` misses.
pub(super) fn list_misses(report: &Report, scenario: &Scenario) -> Vec<String> {
    let mut misses = Vec::new();
    check_run(report, &scenario.expect, &mut misses);
    for (index, phase) in scenario.load.phases.iter().enumerate() {
        check_phase(&report.phases, index, phase.expect, &mut misses);
    }
    if let Some(limit_percent) = scenario.expect.max_growth_percent {
        check_growth(
            report,
            scenario.load.get_duration().as_secs_f64(),
            limit_percent,
            &mut misses,
        );
    }
    misses
}

fn check_run(report: &Report, expect: &Expectations, misses: &mut Vec<String>) {
    if let Some(expected) = expect.refusals {
        // A permanent refusal shows as a failure of the client.
        let (refusals, failures) =
            (&report.counters.refusal_counts, &report.counters.failure_counts);
        if expected == refusals.is_empty() || !(expected || failures.is_empty()) {
            misses.push(format!("expect.refusals is {expected}, but publishers had refusals {refusals:?} and failures {failures:?}"));
        }
    }
    for &NodeReport { node, peak_rss_bytes, peak_disk_bytes, disk_budget_bytes, .. } in
        &report.nodes
    {
        if let Some(limit) = expect.max_node_rss.filter(|limit| peak_rss_bytes > limit.0) {
            let peak = ByteSize(peak_rss_bytes);
            misses.push(format!("expect.max_node_rss is {limit}, but node {node} used {peak}"));
        }
        if expect.disk_within_budget && peak_disk_bytes > disk_budget_bytes {
            misses.push(format!(
                "expect.disk_within_budget is set, but node {node} used {peak_disk_bytes} of {disk_budget_bytes} bytes"
            ));
        }
    }
    for downtime in &report.downtimes {
        if let Some((limit, seconds)) = expect.current_within.zip(downtime.current_after_seconds)
            && seconds > limit.as_secs_f64()
        {
            misses.push(format!(
                "expect.current_within is {limit:?}, but node {} took {seconds:.1} s after its \
                 downtime from {:.1} s",
                downtime.node, downtime.start_seconds
            ));
        }
    }
}

fn check_phase(
    phases: &[PhaseReport],
    index: usize,
    expect: PhaseExpectations,
    misses: &mut Vec<String>,
) {
    let (prefix, latency) = (format!("load.phases[{index}].expect"), &phases[index].latency);
    for (key, limit, latency_ms) in [
        ("max_p99", expect.max_p99, latency.completion_p99_ms),
        ("max_second_p99", expect.max_second_p99, phases[index].worst_second_p99_ms),
        ("max_p9999", expect.max_p9999, latency.completion_p9999_ms),
        ("max_latency", expect.max_latency, latency.completion_max_ms),
    ] {
        if let Some(limit) = limit.filter(|limit| latency_ms > limit.as_secs_f64() * 1e3) {
            misses.push(format!("{prefix}.{key} is {limit:?}, but it was {latency_ms:.1} ms"));
        }
    }
    let highest_rate = phases.iter().map(|phase| phase.completed_per_second).fold(1.0, f64::max);
    let percent = 100.0 * phases[index].completed_per_second / highest_rate;
    if let Some(limit) = expect.min_throughput_percent.filter(|&limit| percent < limit) {
        misses.push(format!("{prefix}.min_throughput_percent is {limit}, but it was {percent:.1}"));
    }
}

/// Compares medians, so that a single fault does not decide the result.
fn check_growth(report: &Report, duration_seconds: f64, limit: f64, misses: &mut Vec<String>) {
    let mut check_series = |name: String, series: Vec<(f64, f64)>| {
        let find_median = |third: f64| {
            let is_inside = |time: f64| (time / duration_seconds * 3.0).floor() == third;
            let mut values: Vec<_> =
                series.iter().filter(|point| is_inside(point.0)).map(|point| point.1).collect();
            values.sort_unstable_by(f64::total_cmp);
            values.get(values.len() / 2).copied()
        };
        if let Some((middle, last)) = find_median(1.0).zip(find_median(2.0))
            && last > middle * (1.0 + limit / 100.0)
        {
            misses.push(format!(
                "expect.max_growth_percent is {limit}, but {name} grew from {middle} to {last}"
            ));
        }
    };
    let windows = report.windows.iter();
    let p99_series = windows.map(|window| (window.start_ms as f64 / 1e3, window.completion.p99_ms));
    check_series("p99_ms".to_owned(), p99_series.collect());
    for NodeReport { node, samples, .. } in &report.nodes {
        let mut check_field = |name, get_value: fn(&NodeSample) -> u64| {
            let get_point =
                |sample: &NodeSample| (sample.time_seconds.into(), get_value(sample) as f64);
            check_series(format!("{name} of node {node}"), samples.iter().map(get_point).collect());
        };
        check_field("rss_bytes", |sample| sample.rss_bytes);
        check_field("disk_bytes", |sample| sample.disk_bytes);
        check_field("open_file_count", |sample| sample.open_file_count);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{
        clients::Workload,
        cluster::{Downtime, NodeRecord},
        host::HostRecord,
        scenario::tests::parse_scenario,
    };

    /// Node 0 takes 2 s to return, exceeds its budget, and its memory grows by 75% in 3 s.
    fn list_misses_for(expect: &str, phase_expect: &str) -> Vec<String> {
        let text = format!(
            "topology.nodes = 4\nexpect = {{ {expect} }}\n\
             load.phases = [{{ rate = 1, duration = '9s', expect = {{ {phase_expect} }} }}]"
        );
        let workload = Workload::new(parse_scenario(&text).unwrap());
        let create_sample = |second: u8| NodeSample {
            time_seconds: second.into(),
            cpu_seconds: 0.0,
            rss_bytes: second.into(),
            disk_bytes: 1,
            open_file_count: 1,
        };
        let node = NodeRecord {
            peak_rss_bytes: 8,
            peak_disk_bytes: 1,
            samples: (0..9).map(create_sample).collect(),
            downtimes: vec![Downtime { end: Some(Duration::from_secs(2)), ..Downtime::default() }],
            ..NodeRecord::default()
        };
        let host = HostRecord { nodes: [(0, node)].into(), ..HostRecord::default() };
        let mut report = Report::new(&workload, &[host], &[]);
        report.phases[0].latency.completion_p99_ms = 300.0;
        list_misses(&report, &workload.scenario)
    }

    #[test]
    fn expectations_at_the_measured_values_are_met() {
        let expect =
            "refusals = false, max_node_rss = 8, current_within = '2s', max_growth_percent = 75";
        assert_eq!(list_misses_for(expect, "max_p99 = '300ms'"), [""; 0]);
    }

    #[test]
    fn each_missed_expectation_is_named() {
        for (expect, phase_expect, expected) in [
            ("refusals = true", "", "refusals {}"),
            ("max_node_rss = 7", "", "node 0 used 8 B"),
            ("disk_within_budget = true", "", "used 1 of 0 bytes"),
            ("current_within = '1s'", "", "took 2.0 s"),
            ("max_growth_percent = 74", "", "rss_bytes of node 0 grew from 4 to 7"),
            ("", "max_p99 = '299ms'", "it was 300.0 ms"),
            ("", "min_throughput_percent = 90", "it was 0.0"),
        ] {
            let misses = list_misses_for(expect, phase_expect);
            assert!(matches!(&misses[..], [miss] if miss.contains(expected)), "{misses:?}");
        }
    }
}
