//! The result of a run: the JSON report and the summary for people.

mod downtimes;
mod expectations;
mod flood;
mod lag;
mod limit;
mod machine_time;
mod ranks;
mod resources;
mod stages;
mod summary;
mod time_tables;

use std::collections::BTreeMap;

use serde::Serialize;

use self::{
    downtimes::{DowntimeReport, list_downtimes},
    flood::FloodReport,
    limit::LimitReport,
    machine_time::{ActivityReport, list_activities},
    ranks::Ranks,
    resources::{HostReport, NodeReport},
    stages::{StageReport, list_stages},
};
use crate::{
    checker::{
        LatencyHistogram, LatencyOptions, Outage, Percentiles, PeriodLatency, Promise,
        SenderLatency, SubscriberLatency, Verdict, Violation, judge_history,
    },
    clients::{PublishCounters, Workload},
    clock::{TimerLag, to_microseconds},
    host::HostRecord,
    null_broadcast::LagRecord,
    scenario::Scenario,
};

/// The field names are the JSON keys. JSON has no infinity, so an infinite value is `null`.
#[derive(Debug, Serialize)]
pub struct Report {
    passed: bool,
    violation_count: u64,
    violation_counts: BTreeMap<Promise, u64>,
    /// The first few of each promise.
    violations: Vec<Violation>,
    /// Other failures: an expired `drain_timeout`, a node's exit or a subscriber's error.
    errors: Vec<String>,
    missed_expectations: Vec<String>,
    /// Machines whose record ends early. Their nodes count as crashed from then on.
    lost_hosts: Vec<usize>,
    seed: u64,
    node_count: usize,
    scheduled_count: u64,
    /// Messages that were given to a client.
    offered_count: u64,
    certified_count: u64,
    /// Messages that every subscriber has received.
    completed_count: u64,
    /// Temporary refusals, which the clients retried.
    refusal_count: u64,
    #[serde(flatten)]
    counters: PublishCounters,
    partially_compared_block_count: u64,
    /// From the start of the load to the last completion.
    duration_seconds: f64,
    throughput_per_second: f64,
    /// With `load.message_count`, it mostly measures the publishers' windows.
    #[serde(flatten)]
    latency: Latency,
    excluded_sample_count: usize,
    /// Of every message at every subscriber, outages included, rounded up by at most 1/16.
    delivery: Percentiles,
    /// Filtered subscriptions are checked for content, but not for completeness.
    filtered_delivery: Percentiles,
    /// No other completion, receipt or refusal figure includes the flooding firm.
    flood: Option<FloodReport>,
    max_current_after_seconds: Option<f64>,
    /// Until a machine's nodes were ready, or until the load had to start without them.
    start_seconds: Ranks,
    /// Delay that is equally asymmetric on all of a machine's links cannot be measured.
    clock_error_ms: f64,
    /// User and system time of all node processes, including start-up and killed processes.
    node_cpu_seconds: f64,
    cpu_us_per_message_and_node: f64,
    max_node_rss_bytes: u64,
    max_node_disk_bytes: u64,
    /// Peer messages that honest nodes received from other regions, without TLS and TCP.
    cross_region_bytes: u64,
    cross_region_bytes_per_payload_byte: f64,
    testbed_cpu_seconds: f64,
    testbed_rss_bytes: u64,
    /// How late the testbed's own timers fired. Far above 1 ms, it inflates the latencies.
    testbed_lag_mean_ms: f64,
    testbed_lag_max_ms: f64,
    limit: LimitReport,
    phases: Vec<PhaseReport>,
    downtimes: Vec<DowntimeReport>,
    /// One entry per second of send time.
    windows: Vec<PeriodLatency>,
    subscribers: Vec<SubscriberLatency>,
    hosts: Vec<HostReport>,
    nodes: Vec<NodeReport>,
}

#[derive(Debug, Serialize)]
struct Latency {
    latency_sample_count: usize,
    completion_p50_ms: f64,
    completion_p99_ms: f64,
    completion_p9999_ms: f64,
    completion_max_ms: f64,
    receipt_p50_ms: f64,
    receipt_p99_ms: f64,
}

#[derive(Debug, Serialize)]
struct PhaseReport {
    start_seconds: f64,
    end_seconds: f64,
    rate_per_second: u64,
    offered_per_second: f64,
    completed_per_second: f64,
    node_cores: Ranks,
    testbed_cores: Ranks,
    machine_cores: Ranks,
    steal_cores: Ranks,
    /// The highest completion p99 of the phase's seconds.
    worst_second_p99_ms: f64,
    /// Verified by one node.
    signatures_per_second: Ranks,
    #[serde(flatten)]
    latency: Latency,
    /// Over the subscribers of the honest nodes, their own outages included.
    subscriber_p99_ms: Ranks,
    /// The node of the subscriber with the highest p99.
    slowest_node: usize,
    stages: Vec<StageReport>,
    /// By the publishers' home node, in descending order of its part of the slowest messages.
    senders: Vec<SenderLatency>,
    machine_time: Vec<ActivityReport>,
}

impl Report {
    pub(crate) fn new(
        workload: &Workload,
        records: &[HostRecord],
        lag_records: &[LagRecord],
    ) -> Self {
        let scenario = &workload.scenario;
        let downtimes = list_downtimes(scenario, records);
        let verdict =
            judge_records(workload, records, downtimes.iter().map(|entry| entry.1).collect());
        let downtimes: Vec<_> = (downtimes.iter().zip(&verdict.current_times_us))
            .map(|(downtime, &time_us)| DowntimeReport::new(downtime, time_us))
            .collect();
        let hosts: Vec<_> =
            records.iter().map(|record| HostReport::new(record, scenario)).collect();
        let nodes = NodeReport::list_nodes(scenario, records);
        let (mut counters, mut lag) = (PublishCounters::default(), TimerLag::default());
        for record in records {
            counters.merge(&record.clients.counters);
            lag.merge(record.timer_lag);
        }
        let durations = records.iter().map(|record| record.drain_time.unwrap_or(record.time));
        let duration_seconds = durations.max().unwrap_or_default().as_secs_f64();
        let node_cpu_seconds = nodes.iter().map(|node| node.cpu_seconds).sum();
        let cross_region_bytes = nodes.iter().map(|node| node.cross_region_bytes).sum();
        let completed_count = verdict.completed_count as f64;
        let payload_bytes = completed_count * scenario.load.compute_mean_payload_bytes();
        let mut report = Self {
            passed: false,
            limit: LimitReport::new(scenario, &count_sent_messages(workload, records), lag_records),
            phases: list_phases(scenario, &verdict, records, &nodes, &hosts),
            violation_count: verdict.violation_count,
            violation_counts: verdict.violation_counts,
            violations: verdict.violations,
            errors: list_errors(records),
            missed_expectations: Vec::new(),
            lost_hosts: (records.iter())
                .filter_map(|record| record.lost_subscribers.is_some().then_some(record.host))
                .collect(),
            seed: scenario.seed,
            node_count: scenario.topology.node_count,
            scheduled_count: scenario.load.count_messages(),
            offered_count: verdict.offered_count,
            certified_count: verdict.certified_count,
            completed_count: verdict.completed_count,
            refusal_count: counters.refusal_counts.values().sum(),
            counters,
            partially_compared_block_count: verdict.partially_compared_block_count,
            duration_seconds,
            throughput_per_second: completed_count / duration_seconds,
            latency: Latency::new(verdict.completion, verdict.receipt),
            excluded_sample_count: verdict.excluded_sample_count,
            delivery: verdict.delivery,
            filtered_delivery: (records.iter().map(|record| &record.clients.filtered_latencies))
                .fold(LatencyHistogram::default(), LatencyHistogram::merge)
                .compute_percentiles(),
            flood: FloodReport::new(workload, records, verdict.flood_phases),
            max_current_after_seconds: downtimes
                .iter()
                .filter_map(|downtime| downtime.current_after_seconds)
                .reduce(f64::max),
            start_seconds: hosts.iter().map(|host| host.start_seconds).collect(),
            clock_error_ms: hosts.iter().map(|host| host.clock_error_ms).fold(0.0, f64::max),
            node_cpu_seconds,
            cpu_us_per_message_and_node: node_cpu_seconds * 1e6
                / (completed_count * nodes.len() as f64),
            max_node_rss_bytes: nodes.iter().map(|node| node.peak_rss_bytes).fold(0, u64::max),
            max_node_disk_bytes: nodes.iter().map(|node| node.peak_disk_bytes).fold(0, u64::max),
            cross_region_bytes,
            cross_region_bytes_per_payload_byte: cross_region_bytes as f64 / payload_bytes,
            testbed_cpu_seconds: hosts.iter().map(|host| host.testbed_cpu_seconds).sum(),
            testbed_rss_bytes: records.iter().map(|record| record.peak_rss_bytes).fold(0, u64::max),
            testbed_lag_mean_ms: lag.total.as_secs_f64() * 1e3 / lag.sample_count.max(1) as f64,
            testbed_lag_max_ms: lag.max.as_secs_f64() * 1e3,
            downtimes,
            windows: verdict.windows,
            subscribers: verdict.subscribers,
            hosts,
            nodes,
        };
        report.missed_expectations = expectations::list_misses(&report, scenario);
        report.passed = report.violation_count == 0
            && report.errors.is_empty()
            && report.missed_expectations.is_empty();
        report
    }

    /// Whether every message completed, no promise was broken, no node exited by itself and the
    /// scenario's expectations were met.
    pub fn has_passed(&self) -> bool {
        self.passed
    }
}

fn judge_records(workload: &Workload, records: &[HostRecord], outages: Vec<Outage>) -> Verdict {
    let phases_us = (workload.scenario.load.iter_phases())
        .map(|(start, phase)| to_microseconds(start)..to_microseconds(start + phase.duration));
    let lost_subscribers =
        records.iter().flat_map(|record| record.lost_subscribers.clone()).flatten().collect();
    let options = LatencyOptions { phases_us: phases_us.collect(), outages, lost_subscribers };
    let (mut publishers, mut subscribers) = (Vec::new(), Vec::new());
    for HostRecord { clients, .. } in records {
        publishers.extend_from_slice(&clients.publishers);
        subscribers
            .extend(clients.subscribers.values().map(|state| state.recorder.create_summary()));
    }
    // No promise covers a flood through a liar.
    let plan = &workload.checker_plan;
    publishers.retain(|summary| workload.scenario.is_honest(plan.get_home_node(summary.producer)));
    judge_history(plan, &publishers, &subscribers, &options)
}

/// Indexed by the publishers' home node.
fn count_sent_messages(workload: &Workload, records: &[HostRecord]) -> Vec<u64> {
    let mut counts = vec![0; workload.scenario.topology.node_count];
    for summary in records.iter().flat_map(|record| &record.clients.publishers) {
        counts[workload.checker_plan.get_home_node(summary.producer)] += summary.offered_count;
    }
    counts
}

fn list_errors(records: &[HostRecord]) -> Vec<String> {
    let describe_error = |record: &HostRecord| match records.len() {
        1 => record.describe_error(),
        _ => record.describe_error().map(|error| format!("host {}: {error}", record.host)),
    };
    records.iter().filter_map(describe_error).collect()
}

fn list_phases(
    scenario: &Scenario,
    verdict: &Verdict,
    records: &[HostRecord],
    nodes: &[NodeReport],
    hosts: &[HostReport],
) -> Vec<PhaseReport> {
    let stage_events = (records.iter().flat_map(|record| &record.nodes))
        .filter(|&(&node, _)| scenario.is_honest(node))
        .map(|(&node, record)| (node, &record.stage_events[..]))
        .collect();
    let phases = scenario.load.iter_phases().zip(&verdict.phases).enumerate();
    let phases = phases.map(|(index, ((start, phase), period))| {
        let p99s_ms: Vec<_> = (verdict.subscribers.iter())
            .filter_map(|latency| {
                let node = nodes.iter().find(|node| node.node == latency.subscriber as usize)?;
                Some((latency.phases[index].p99_ms, node))
            })
            .collect();
        let slowest = p99s_ms.iter().max_by(|left, right| left.0.total_cmp(&right.0));
        let (slowest_node, slowest_host) = slowest.map_or((0, 0), |(_, it)| (it.node, it.host));
        let period_ms = start.as_secs_f64() * 1e3..(start + phase.duration).as_secs_f64() * 1e3;
        PhaseReport {
            start_seconds: start.as_secs_f64(),
            end_seconds: (start + phase.duration).as_secs_f64(),
            rate_per_second: phase.rate,
            offered_per_second: period.offered_per_second,
            completed_per_second: period.completed_per_second,
            node_cores: nodes.iter().map(|node| node.cores_by_phase[index]).collect(),
            testbed_cores: hosts.iter().map(|host| host.testbed_cores_by_phase[index]).collect(),
            machine_cores: hosts.iter().map(|host| host.machine_cores_by_phase[index]).collect(),
            steal_cores: hosts.iter().map(|host| host.steal_cores_by_phase[index]).collect(),
            worst_second_p99_ms: (verdict.windows.iter().skip(start.as_secs() as usize))
                .take(phase.duration.as_secs().max(1) as usize)
                .fold(0.0, |worst_ms, window| window.completion.p99_ms.max(worst_ms)),
            signatures_per_second: nodes
                .iter()
                .map(|node| node.signatures_per_second_by_phase[index])
                .collect(),
            latency: Latency::new(period.completion, period.receipt),
            subscriber_p99_ms: p99s_ms.iter().map(|&(p99_ms, _)| p99_ms).collect(),
            slowest_node,
            stages: list_stages(&stage_events, period_ms),
            senders: verdict.senders[index].clone(),
            machine_time: list_activities(hosts, nodes, slowest_host, index),
        }
    });
    phases.collect()
}

impl Latency {
    fn new(completion: Percentiles, receipt: Percentiles) -> Self {
        Self {
            latency_sample_count: completion.sample_count,
            completion_p50_ms: completion.p50_ms,
            completion_p99_ms: completion.p99_ms,
            completion_p9999_ms: completion.p9999_ms,
            completion_max_ms: completion.max_ms,
            receipt_p50_ms: receipt.p50_ms,
            receipt_p99_ms: receipt.p99_ms,
        }
    }
}
