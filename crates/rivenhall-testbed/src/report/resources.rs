//! The resource usage of each node and each machine, by load phase.

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;

use super::lag::Progress;
use crate::{
    cluster::{NodeRecord, NodeSample},
    host::{HostRecord, HostSample},
    scenario::Scenario,
};

#[derive(Debug, Default, Serialize)]
pub(super) struct NodeReport {
    pub node: usize,
    pub host: usize,
    region: String,
    pub cpu_seconds: f64,
    pub cores_by_phase: Vec<f64>,
    pub thread_cores_by_phase: BTreeMap<String, Vec<f64>>,
    pub runnable_cores_by_phase: Vec<f64>,
    pub signatures_per_second_by_phase: Vec<f64>,
    pub peak_rss_bytes: u64,
    pub peak_disk_bytes: u64,
    pub disk_budget_bytes: u64,
    pub cross_region_bytes: u64,
    pub lag_ms_by_second: Vec<u64>,
    pub subscriber_lag_ms_by_second: Vec<u64>,
    pub samples: Vec<NodeSample>,
}

#[derive(Debug, Serialize)]
pub(super) struct HostReport {
    host: usize,
    pub start_seconds: f64,
    pub clock_offset_ms: f64,
    pub clock_error_ms: f64,
    pub testbed_cpu_seconds: f64,
    pub testbed_cores_by_phase: Vec<f64>,
    pub machine_cores_by_phase: Vec<f64>,
    pub interrupt_cores_by_phase: Vec<f64>,
    pub disk_wait_cores_by_phase: Vec<f64>,
    pub idle_cores_by_phase: Vec<f64>,
    pub steal_cores_by_phase: Vec<f64>,
    machine_cores_by_second: Vec<f32>,
    steal_cores_by_second: Vec<f32>,
}

impl NodeReport {
    /// Lists the honest nodes by ascending ID.
    pub(super) fn list_nodes(scenario: &Scenario, hosts: &[HostRecord]) -> Vec<Self> {
        let records = (hosts.iter())
            .flat_map(|host| host.nodes.iter().map(|(&node, record)| (node, host.host, record)))
            .filter(|&(node, ..)| scenario.is_honest(node));
        let leader = records.clone().fold(Progress::default(), |leader, (.., record)| {
            leader.merge(&Progress::new(&record.delivered_counts))
        });
        let create_report = |(node, host, record): (usize, usize, &NodeRecord)| {
            let subscriber = hosts.iter().find_map(|host| host.clients.subscribers.get(&node));
            let read = Progress::new(subscriber.map_or(&[], |state| &state.read_counts));
            let delivered = Progress::new(&record.delivered_counts);
            Self {
                lag_ms_by_second: delivered.compute_lags_ms(&leader),
                subscriber_lag_ms_by_second: read.compute_lags_ms(&delivered),
                ..Self::new(node, host, record, scenario)
            }
        };
        let mut nodes = Vec::from_iter(records.map(create_report));
        nodes.sort_unstable_by_key(|report| report.node);
        nodes
    }

    fn new(node: usize, host: usize, record: &NodeRecord, scenario: &Scenario) -> Self {
        let samples = record.samples.iter();
        let cpu_times = Readings(
            samples.map(|sample| (sample.time_seconds.into(), sample.cpu_seconds.into())).collect(),
        );
        let compute_rates = |readings: &[(f32, f32)]| {
            Readings(readings.iter().map(|&(time, total)| (time.into(), total.into())).collect())
                .compute_rates_by_phase(scenario)
        };
        Self {
            node,
            host,
            region: scenario.network.get_region_name(node).to_owned(),
            cpu_seconds: record.cpu_seconds,
            cores_by_phase: cpu_times.compute_rates_by_phase(scenario),
            signatures_per_second_by_phase: Readings(record.signature_counts.clone())
                .compute_rates_by_phase(scenario),
            thread_cores_by_phase: (record.thread_times.iter())
                .map(|(name, readings)| (name.clone(), compute_rates(readings)))
                .collect(),
            runnable_cores_by_phase: compute_rates(&record.runnable_times),
            peak_rss_bytes: record.peak_rss_bytes,
            peak_disk_bytes: record.peak_disk_bytes,
            disk_budget_bytes: record.disk_budget_bytes,
            cross_region_bytes: record.cross_region_bytes,
            samples: record.samples.clone(),
            ..Self::default()
        }
    }
}

impl HostReport {
    pub(super) fn new(record: &HostRecord, scenario: &Scenario) -> Self {
        let list_readings = |get_total: fn(&HostSample) -> f64| {
            Readings(record.samples.iter().map(|it| (it.time_seconds, get_total(it))).collect())
        };
        let compute_rates = |get_total| list_readings(get_total).compute_rates_by_phase(scenario);
        let testbed = list_readings(|sample| sample.testbed_cpu_seconds);
        let machine = list_readings(|sample| sample.machine.cpu_seconds);
        let steal = list_readings(|sample| sample.machine.steal_seconds);
        Self {
            host: record.host,
            start_seconds: record.start_duration.as_secs_f64(),
            clock_offset_ms: record.clock_offset_us as f64 / 1e3,
            clock_error_ms: record.clock_error_us as f64 / 1e3,
            testbed_cpu_seconds: testbed.compute_increase(0.0..f64::INFINITY),
            testbed_cores_by_phase: testbed.compute_rates_by_phase(scenario),
            machine_cores_by_phase: machine.compute_rates_by_phase(scenario),
            interrupt_cores_by_phase: compute_rates(|sample| sample.machine.interrupt_seconds),
            disk_wait_cores_by_phase: compute_rates(|sample| sample.machine.disk_wait_seconds),
            idle_cores_by_phase: compute_rates(|sample| sample.machine.idle_seconds),
            steal_cores_by_phase: steal.compute_rates_by_phase(scenario),
            machine_cores_by_second: machine.compute_rates_by_second(scenario),
            steal_cores_by_second: steal.compute_rates_by_second(scenario),
        }
    }
}

/// Pairs of a time in seconds and a total, such as CPU seconds. A decrease is a restart.
struct Readings(Vec<(f64, f64)>);

impl Readings {
    fn compute_rates_by_phase(&self, scenario: &Scenario) -> Vec<f64> {
        let phases = scenario.load.iter_phases().map(|(start, phase)| {
            let period = start.as_secs_f64()..(start + phase.duration).as_secs_f64();
            self.compute_increase(period) / phase.duration.as_secs_f64()
        });
        phases.collect()
    }

    fn compute_rates_by_second(&self, scenario: &Scenario) -> Vec<f32> {
        let starts = (0..scenario.load.get_duration().as_secs()).map(|second| second as f64);
        starts.map(|start| self.compute_increase(start..start + 1.0) as f32).collect()
    }

    /// Interpolates linearly between readings.
    fn compute_increase(&self, period: Range<f64>) -> f64 {
        let increases = self.0.array_windows().map(|&[(start, before), (end, after)]| {
            let overlap = end.min(period.end) - start.max(period.start);
            if overlap > 0.0 { (after - before).max(0.0) * overlap / (end - start) } else { 0.0 }
        });
        increases.sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_time_is_interpolated_and_survives_a_restart() {
        let times = Readings(vec![(0.0, 5.0), (2.0, 7.0), (3.0, 0.5), (4.0, 3.5)]);
        assert_eq!([1.0..3.5, 0.0..9.0].map(|period| times.compute_increase(period)), [2.5, 5.0]);
    }
}
