//! What the machines' cores did during a phase.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{
    ranks::find_percentile,
    resources::{HostReport, NodeReport},
};

/// In cores. All activities but the wait for a core add up to the machine's core count.
#[derive(Debug, Serialize)]
pub(super) struct ActivityReport {
    pub activity: String,
    pub median_cores: f64,
    /// The machine of the node whose subscriber had the highest p99.
    pub slowest_machine_cores: f64,
}

pub(super) fn list_activities(
    hosts: &[HostReport],
    nodes: &[NodeReport],
    slowest_host: usize,
    phase: usize,
) -> Vec<ActivityReport> {
    let mut cores_by_activity: BTreeMap<(usize, String), Vec<f64>> = BTreeMap::new();
    for (index, host) in hosts.iter().enumerate() {
        let mut add_cores = |order: usize, activity: &str, cores: f64| {
            let entry = cores_by_activity.entry((order, activity.to_owned()));
            entry.or_insert_with(|| vec![0.0; hosts.len()])[index] += cores;
        };
        let (testbed, interrupts) =
            (host.testbed_cores_by_phase[phase], host.interrupt_cores_by_phase[phase]);
        let mut other = host.machine_cores_by_phase[phase] - testbed - interrupts;
        for node in nodes.iter().filter(|node| node.host == index) {
            for (name, cores) in &node.thread_cores_by_phase {
                add_cores(0, &format!("Node threads: {name}"), cores[phase]);
                other -= cores[phase];
            }
            let waiting = node.runnable_cores_by_phase[phase];
            add_cores(7, "Node threads that wait for a core", waiting);
        }
        add_cores(1, "Testbed: clients and emulated links", testbed);
        add_cores(2, "Interrupts", interrupts);
        // A thread's time includes the interrupts that it suffers, so this is a lower bound.
        add_cores(3, "Kernel threads and other processes", other.max(0.0));
        add_cores(4, "Idle, waiting for a disk", host.disk_wait_cores_by_phase[phase]);
        add_cores(5, "Idle otherwise", host.idle_cores_by_phase[phase]);
        add_cores(6, "Taken by the hypervisor", host.steal_cores_by_phase[phase]);
    }
    let create_report = |((_, activity), cores): (_, Vec<f64>)| ActivityReport {
        activity,
        median_cores: find_percentile(cores.iter().copied(), 50),
        slowest_machine_cores: cores[slowest_host],
    };
    cores_by_activity.into_iter().map(create_report).collect()
}
