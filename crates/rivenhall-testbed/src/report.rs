//! The result of a run: the JSON report and the summary for people.

use std::{collections::BTreeMap, fmt, time::Duration};

use bytesize::ByteSize;
use serde::Serialize;

use crate::{
    checker::{LatencyOptions, Outage, Percentiles, Promise, Violation, Window, judge_history},
    clients::{ClientSummary, PublishCounters, Workload},
    clock::to_microseconds,
    cluster::{NodeSummary, ResourceUsage},
};

/// `docs/testbed.md` defines the keys. JSON has no infinity, so an infinite value is `null`.
#[derive(Debug, Serialize)]
pub struct Report {
    passed: bool,
    violation_count: u64,
    violation_counts: BTreeMap<Promise, u64>,
    violations: Vec<Violation>,
    errors: Vec<String>,
    seed: u64,
    node_count: usize,
    scheduled_count: u64,
    offered_count: u64,
    certified_count: u64,
    completed_count: u64,
    #[serde(flatten)]
    counters: PublishCounters,
    partially_compared_block_count: u64,
    duration_seconds: f64,
    throughput_per_second: f64,
    #[serde(flatten)]
    latency: Latency,
    delivery: Percentiles,
    node_cpu_seconds: f64,
    cpu_us_per_message_and_node: f64,
    max_node_rss_bytes: u64,
    testbed_cpu_seconds: f64,
    testbed_rss_bytes: u64,
    testbed_lag_mean_ms: f64,
    testbed_lag_max_ms: f64,
    phases: Vec<PhaseReport>,
    downtimes: Vec<Downtime>,
    windows: Vec<Window>,
}

#[derive(Debug, Serialize)]
struct Latency {
    latency_sample_count: usize,
    completion_p50_ms: f64,
    completion_p99_ms: f64,
    completion_max_ms: f64,
    receipt_p50_ms: f64,
    receipt_p99_ms: f64,
}

#[derive(Debug, Serialize)]
struct PhaseReport {
    start_seconds: f64,
    end_seconds: f64,
    rate_per_second: u64,
    #[serde(flatten)]
    latency: Latency,
}

#[derive(Debug, Serialize)]
struct Downtime {
    node: u32,
    start_seconds: f64,
    end_seconds: f64,
}

impl Report {
    pub(crate) fn new(
        Workload { scenario, checker_plan, .. }: &Workload,
        clients: ClientSummary,
        nodes: &[NodeSummary],
        testbed_usage: ResourceUsage,
    ) -> Self {
        let phase_starts = scenario.load.iter_phases().map(|(start, _)| start);
        let options = LatencyOptions {
            phase_starts_us: phase_starts.map(to_microseconds).collect(),
            outages: list_outages(nodes),
            ..LatencyOptions::default()
        };
        let verdict =
            judge_history(checker_plan, &clients.publishers, &clients.subscribers, &options);
        let phases = scenario.load.iter_phases().zip(&verdict.phases);
        let phases = phases.map(|((start, phase), latency)| PhaseReport {
            start_seconds: start.as_secs_f64(),
            end_seconds: (start + phase.duration).as_secs_f64(),
            rate_per_second: phase.rate,
            latency: Latency::new(latency.completion, latency.receipt),
        });
        let downtimes = options.outages.iter().map(|outage| Downtime {
            node: outage.subscriber,
            start_seconds: Duration::from_micros(outage.start_us).as_secs_f64(),
            end_seconds: Duration::from_micros(outage.end_us).as_secs_f64(),
        });
        let node_usage = nodes
            .iter()
            .map(|node| node.usage)
            .fold(ResourceUsage::default(), ResourceUsage::merge);
        let delivery_count = verdict.completed_count as f64 * nodes.len() as f64;
        Self {
            passed: verdict.violation_count == 0 && clients.errors.is_empty(),
            phases: phases.collect(),
            downtimes: downtimes.collect(),
            violation_count: verdict.violation_count,
            violation_counts: verdict.violation_counts,
            violations: verdict.violations,
            errors: clients.errors,
            seed: scenario.seed,
            node_count: nodes.len(),
            scheduled_count: checker_plan.message_count,
            offered_count: verdict.offered_count,
            certified_count: verdict.certified_count,
            completed_count: verdict.completed_count,
            counters: clients.counters,
            partially_compared_block_count: verdict.partially_compared_block_count,
            duration_seconds: clients.duration.as_secs_f64(),
            throughput_per_second: verdict.completed_count as f64 / clients.duration.as_secs_f64(),
            latency: Latency::new(verdict.completion, verdict.receipt),
            delivery: verdict.delivery,
            node_cpu_seconds: node_usage.cpu_seconds,
            cpu_us_per_message_and_node: node_usage.cpu_seconds * 1e6 / delivery_count,
            max_node_rss_bytes: node_usage.peak_rss_bytes,
            testbed_cpu_seconds: testbed_usage.cpu_seconds,
            testbed_rss_bytes: testbed_usage.peak_rss_bytes,
            testbed_lag_mean_ms: clients.timer_lag.mean.as_secs_f64() * 1e3,
            testbed_lag_max_ms: clients.timer_lag.max.as_secs_f64() * 1e3,
            windows: verdict.windows,
        }
    }

    /// Whether every message completed, no promise was broken and no node exited by itself.
    pub fn has_passed(&self) -> bool {
        self.passed
    }
}

/// A node's downtime is an outage of its own subscriber, which has the node's index.
fn list_outages(nodes: &[NodeSummary]) -> Vec<Outage> {
    let mut outages = Vec::new();
    for (node, subscriber) in nodes.iter().zip(0..) {
        outages.extend(node.downtimes.iter().map(|downtime| Outage {
            subscriber,
            start_us: to_microseconds(downtime.start),
            end_us: to_microseconds(downtime.end),
        }));
    }
    outages
}

impl Latency {
    fn new(completion: Percentiles, receipt: Percentiles) -> Self {
        Self {
            latency_sample_count: completion.sample_count,
            completion_p50_ms: completion.p50_ms,
            completion_p99_ms: completion.p99_ms,
            completion_max_ms: completion.max_ms,
            receipt_p50_ms: receipt.p50_ms,
            receipt_p99_ms: receipt.p99_ms,
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "completion p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms; receipt p99 {:.1} ms",
            self.completion_p50_ms,
            self.completion_p99_ms,
            self.completion_max_ms,
            self.receipt_p99_ms
        )
    }
}

/// Details come first and the main figures last, where a terminal or a log's tail shows them.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.violations {
            writeln!(formatter, "violation   {violation}")?;
        }
        for error in &self.errors {
            writeln!(formatter, "error       {error}")?;
        }
        for PhaseReport { start_seconds, end_seconds, rate_per_second, latency } in &self.phases {
            let period = format_args!("{start_seconds}-{end_seconds} s");
            writeln!(formatter, "phase       {period} at {rate_per_second}/s: {latency}")?;
        }
        let PublishCounters { refusal_count, retry_count, failover_count, .. } = self.counters;
        writeln!(
            formatter,
            "retries     {refusal_count} refusals, {failover_count} failovers, \
             {retry_count} messages sent again"
        )?;
        for (code, count) in &self.counters.failure_counts {
            writeln!(formatter, "retries     {count} after the client failed with {code}")?;
        }
        writeln!(
            formatter,
            "testbed     {:.1} CPU seconds, peak RSS {}, timer lag mean {:.1} ms, max {:.1} ms",
            self.testbed_cpu_seconds,
            ByteSize(self.testbed_rss_bytes),
            self.testbed_lag_mean_ms,
            self.testbed_lag_max_ms
        )?;
        writeln!(
            formatter,
            "nodes       {:.1} CPU seconds, {:.2} us per message and node, peak RSS {}",
            self.node_cpu_seconds,
            self.cpu_us_per_message_and_node,
            ByteSize(self.max_node_rss_bytes)
        )?;
        writeln!(
            formatter,
            "messages    {} offered ({} cancellations), {} certified, {} completed",
            self.offered_count,
            self.counters.cancellation_count,
            self.certified_count,
            self.completed_count
        )?;
        writeln!(
            formatter,
            "throughput  {:.0} messages/s on {} nodes for {:.2} s",
            self.throughput_per_second, self.node_count, self.duration_seconds
        )?;
        writeln!(formatter, "latency     {}", self.latency)?;
        write!(
            formatter,
            "result      {}: {} violations, {} errors",
            if self.passed { "passed" } else { "FAILED" },
            self.violation_count,
            self.errors.len()
        )
    }
}
