//! This machine's part of the cluster under test: node processes, and the faults done to them.

mod governance;
mod launch;
mod monitor;
mod node;
mod stage_log;
pub(crate) mod starvation;
mod usage;

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::{TryStreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rivenhall_api::CommitteeFile;
use tokio::{sync::watch, task::JoinSet};

use self::{launch::NodeCommand, monitor::NodeMonitor, node::SupervisedNode};
pub(crate) use self::{
    monitor::{Downtime, NodeRecord, NodeSample},
    stage_log::{Stage, StageEvent},
    usage::{MachineUsage, PROGRESS_INTERVAL, ProcessUsage, SAMPLE_INTERVAL},
};
use crate::{
    clock::Clock,
    host::HostSetup,
    scenario::{Fault, FaultAction, Scenario},
    wan::Wan,
};

/// At 100 MB/s, an excess of 10 MB over the disk budget is then certain to be seen.
const BUDGET_SCANS_PER_SAMPLE: u32 = 10;

/// Dropping it kills the nodes.
pub(crate) struct Cluster {
    nodes: Vec<SupervisedNode>,
    /// `None` if the nodes connect directly.
    wan: Option<Wan>,
    /// Whether the schedule has no more committee changes.
    pub(crate) has_finished_changes: watch::Sender<bool>,
}

/// Gives access to the nodes' records while the cluster runs.
pub(crate) struct ClusterMonitor(Vec<(usize, Arc<Mutex<NodeMonitor>>)>);

impl ClusterMonitor {
    pub(crate) fn create_records(&self) -> BTreeMap<usize, NodeRecord> {
        self.0.iter().map(|(index, monitor)| (*index, monitor.lock().record.clone())).collect()
    }
}

impl Cluster {
    /// A node that has a record continues on its data directory; the others get a new one.
    pub(crate) async fn start(
        setup: &HostSetup,
        mut records: BTreeMap<usize, NodeRecord>,
    ) -> Result<Self> {
        let scenario = &setup.workload.scenario;
        let needs_wan = setup.is_only_host && scenario.needs_proxies();
        let wan = if needs_wan { Some(start_wan(setup).await?) } else { None };
        let mut commands = Vec::new();
        for &index in &setup.share.nodes {
            let command = NodeCommand::prepare(index, setup, wan.as_ref())?;
            if !records.contains_key(&index) {
                command.format_data_directory()?;
            }
            commands.push((command, records.remove(&index).unwrap_or_default()));
        }
        let spawn_node = |(command, record)| SupervisedNode::spawn(command, scenario, record);
        Ok(Self {
            nodes: commands.into_iter().map(spawn_node).collect::<Result<_>>()?,
            wan,
            has_finished_changes: watch::Sender::new(false),
        })
    }

    pub(crate) async fn wait_until_ready(
        &mut self,
        scenario: &Scenario,
        timeout: Duration,
    ) -> Result<()> {
        let nodes = self.nodes.iter_mut().filter(|node| scenario.is_honest(node.index));
        join_nodes(nodes.map(|node| (node.index, node.wait_until_ready(timeout)))).await
    }

    pub(crate) fn get_monitor(&self) -> ClusterMonitor {
        ClusterMonitor(self.nodes.iter().map(|node| (node.index, node.monitor.clone())).collect())
    }

    pub(crate) fn spawn_samplers(
        &self,
        setup: &HostSetup,
        tasks: &mut JoinSet<Result<()>>,
        clock: Clock,
    ) {
        let expect = &setup.workload.scenario.expect;
        let scans_per_sample = if expect.disk_within_budget { BUDGET_SCANS_PER_SAMPLE } else { 1 };
        for SupervisedNode { command, monitor, .. } in &self.nodes {
            let directory = command.config.storage.data_directory.clone();
            tasks.spawn(monitor::sample_usage(monitor.clone(), directory, scans_per_sample, clock));
            let path = setup.key_layout.node_profile_path(command.config.node_id);
            let workload = setup.workload.clone();
            tasks.spawn(monitor::sample_counters(monitor.clone(), path, workload, clock));
        }
    }

    /// Applies the schedule from `start_time` on. Returns only if a node or a proxy fails by itself.
    pub(crate) async fn run_faults(
        &mut self,
        setup: &HostSetup,
        clock: Clock,
        start_time: Duration,
    ) -> Result<Infallible> {
        let scenario = &setup.workload.scenario;
        let own_nodes: Vec<_> = self.nodes.iter().map(|node| node.index).collect();
        let nodes = self.nodes.iter_mut();
        let node_faults =
            nodes.map(|node| (node.index, node.run_faults(scenario, clock, start_time)));
        Err(tokio::select! {
            Err(error) = join_nodes(node_faults) => error,
            Err(error) = starvation::run_faults(&scenario.faults, &own_nodes, clock) => error,
            Err(error) = governance::run_changes(setup, &self.has_finished_changes, clock) => error,
            error = run_network_faults(self.wan.as_mut(), &scenario.faults, clock) => error,
        })
    }

    pub(crate) async fn stop(mut self) -> Result<()> {
        join_nodes(self.nodes.iter_mut().map(|node| (node.index, node.kill_process()))).await
    }
}

/// Runs one future per node, and returns the first error at once, which `try_join_all` does not.
async fn join_nodes<T>(
    futures: impl Iterator<Item = (usize, impl Future<Output = Result<T>>)>,
) -> Result<()> {
    let futures = futures.map(|(index, future)| async move {
        future.await.map(drop).with_context(|| format!("node {index} failed"))
    });
    FuturesUnordered::from_iter(futures).try_collect().await
}

async fn start_wan(setup: &HostSetup) -> Result<Wan> {
    let Scenario { network, seed, .. } = &setup.workload.scenario;
    let nodes = CommitteeFile::load(setup.key_layout.committee_path())?.nodes;
    let addresses =
        nodes.iter().map(|node| node.peer_address.parse()).collect::<Result<Vec<_>, _>>()?;
    let get_conditions = |source, target| network.get_link_conditions(source, target);
    Wan::start(&addresses, get_conditions, network.node_bandwidth_mbit_s, network.slow_node, *seed)
        .await
}

async fn run_network_faults(
    wan: Option<&mut Wan>,
    faults: &[Fault],
    clock: Clock,
) -> anyhow::Error {
    let Some(wan) = wan else { return std::future::pending().await };
    for fault in faults {
        tokio::select! {
            error = wan.wait_for_failure() => return error,
            () = clock.wait_until(fault.at) => {}
        }
        match &fault.action {
            FaultAction::Partition { sides, one_way } => wan.set_partition(sides, *one_way),
            FaultAction::Heal {} => wan.set_partition(&[], false),
            _ => {}
        }
    }
    wan.wait_for_failure().await
}
