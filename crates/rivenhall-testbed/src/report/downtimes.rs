//! When each node was down, and how long it took to catch up.
//!
//! A node is down from a kill until `/readyz` succeeds, and from a pause until the resume. It is
//! then current once its subscriber has every sampled message that any other had a second earlier.

use std::time::Duration;

use serde::Serialize;

use crate::{
    checker::Outage,
    clock::to_microseconds,
    cluster::Downtime,
    host::HostRecord,
    scenario::{Fault, FaultAction, Scenario},
};

#[derive(Debug, Serialize)]
pub(super) struct DowntimeReport {
    pub node: u32,
    pub start_seconds: f64,
    /// `None` in each of these three if the node stayed down.
    return_seconds: Option<f64>,
    end_seconds: Option<f64>,
    pub current_after_seconds: Option<f64>,
}

impl DowntimeReport {
    pub(super) fn new((downtime, outage): &(Downtime, Outage), current_time_us: u64) -> Self {
        let return_seconds = downtime.end.map(|_| downtime.return_time.as_secs_f64());
        let current_seconds = match current_time_us {
            u64::MAX => f64::INFINITY,
            _ => Duration::from_micros(current_time_us).as_secs_f64(),
        };
        Self {
            node: outage.node,
            start_seconds: downtime.start.as_secs_f64(),
            return_seconds,
            end_seconds: downtime.end.map(|end| end.as_secs_f64()),
            current_after_seconds: return_seconds.map(|time| (current_seconds - time).max(0.0)),
        }
    }
}

/// The honest nodes' observed and declared downtimes, each also in the checker's terms.
pub(super) fn list_downtimes(scenario: &Scenario, hosts: &[HostRecord]) -> Vec<(Downtime, Outage)> {
    let mut downtimes = Vec::new();
    for host in hosts {
        for (&node, record) in host.nodes.iter().filter(|(node, _)| scenario.is_honest(**node)) {
            let declared = scenario.iter_node_faults(node).filter_map(get_declared_downtime);
            for downtime in record.downtimes.iter().copied().chain(declared) {
                let outage = Outage {
                    node: node as u32,
                    start_us: to_microseconds(downtime.start),
                    end_us: downtime.end.map_or(u64::MAX, to_microseconds),
                    includes_clients: downtime.is_external
                        && host.clients.subscribers.contains_key(&node),
                };
                downtimes.push((downtime, outage));
            }
        }
    }
    downtimes
}

fn get_declared_downtime(fault: &Fault) -> Option<Downtime> {
    let FaultAction::ExternalOutage { duration, .. } = fault.action else { return None };
    let return_time = fault.at + duration;
    Some(Downtime { start: fault.at, return_time, end: Some(return_time), is_external: true })
}
