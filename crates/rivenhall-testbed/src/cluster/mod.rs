//! The cluster under test: production node processes on this machine, and the faults done to them.

mod node;
mod usage;

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result};
use futures::{TryStreamExt, stream::FuturesUnordered};
use rivenhall_api::CommitteeFile;
use rivenhall_node::{
    NodeConfig,
    provision::{
        ClusterLayout, ClusterPlan, PORTS_PER_NODE, PortReservation, generate_cluster,
        reserve_ports,
    },
};
use rivenhall_protocol::NodeId;

use self::node::{NodeCommand, SupervisedNode};
pub(crate) use self::{node::NodeSummary, usage::ResourceUsage};
use crate::{
    clock::Clock,
    scenario::{Fault, FaultAction, Scenario, format_firm_name},
    wan::Wan,
};

/// Dropping it kills the nodes.
pub(crate) struct Cluster {
    pub layout: ClusterLayout,
    nodes: Vec<SupervisedNode>,
    /// `None` if the nodes connect directly.
    wan: Option<Wan>,
    _ports: PortReservation,
}

impl Cluster {
    /// Generates keys and configuration in `directory`, and starts the nodes.
    pub(crate) async fn start(
        scenario: &Scenario,
        binary_path: &Path,
        directory: &Path,
    ) -> Result<Self> {
        let Scenario { topology, network, .. } = scenario;
        let ports = reserve_ports(topology.node_count * PORTS_PER_NODE)?;
        let mut plan = ClusterPlan::new_local(topology.node_count, 1, ports.first_port())?;
        for (index, node) in plan.nodes.iter_mut().enumerate() {
            node.firm = format_firm_name(topology.get_firm(index));
            node.region = network.get_region_name(index).to_owned();
        }
        let layout = generate_cluster(&plan, directory)?;

        let mut wan = None;
        if scenario.needs_proxies() {
            let addresses: Vec<_> = plan.nodes.iter().map(|node| node.listen.peer).collect();
            let get_conditions = |source, target| network.get_link_conditions(source, target);
            let bandwidth = network.node_bandwidth_mbit_s;
            wan = Some(Wan::start(&addresses, get_conditions, bandwidth, scenario.seed).await?);
        }

        let commands = (0..topology.node_count)
            .map(|index| prepare_node(index, &layout, wan.as_ref(), binary_path))
            .collect::<Result<Vec<_>>>()?;
        let nodes = commands.into_iter().map(SupervisedNode::spawn).collect::<Result<_>>()?;
        Ok(Self { layout, nodes, wan, _ports: ports })
    }

    pub(crate) async fn wait_until_ready(&mut self) -> Result<()> {
        let nodes = self.nodes.iter_mut().map(SupervisedNode::wait_until_ready);
        join_nodes(nodes).await.map(drop)
    }

    /// Applies the schedule. Returns only if a node or a proxy fails by itself.
    pub(crate) async fn run_faults(&mut self, faults: &[Fault], clock: Clock) -> anyhow::Error {
        let nodes = self.nodes.iter_mut().enumerate();
        let node_faults = nodes.map(|(index, node)| node.run_faults(index, faults, clock));
        tokio::select! {
            Err(error) = join_nodes(node_faults) => error,
            error = run_network_faults(self.wan.as_mut(), faults, clock) => error,
        }
    }

    pub(crate) async fn stop(self, clock: Clock) -> Result<Vec<NodeSummary>> {
        join_nodes(self.nodes.into_iter().map(|node| node.stop(clock))).await
    }
}

/// Runs one future per node and returns their values in node order, or the first error at once.
async fn join_nodes<T>(
    futures: impl Iterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    let futures = futures.enumerate().map(|(index, future)| async move {
        future.await.map(|value| (index, value)).with_context(|| format!("node {index} failed"))
    });
    // `try_join_all` would report an error only after all earlier futures have finished.
    let values: BTreeMap<_, _> = FuturesUnordered::from_iter(futures).try_collect().await?;
    Ok(values.into_values().collect())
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

/// Returns how to start the node and, with `wan`, makes it dial its peers through the proxies.
fn prepare_node(
    index: usize,
    layout: &ClusterLayout,
    wan: Option<&Wan>,
    binary_path: &Path,
) -> Result<NodeCommand> {
    let node_id = NodeId(index as u16);
    let config_path = layout.node_config_path(node_id);
    let mut config = NodeConfig::load(&config_path)?;
    if let Some(wan) = wan {
        // The committee digest does not cover addresses (B6), so the copies are one committee.
        let mut committee = CommitteeFile::load(&config.committee)?;
        for (peer, address) in committee.nodes.iter_mut().zip(wan.get_peer_addresses(index)) {
            peer.peer_address = address.to_string();
        }
        config.committee = layout.node_directory(node_id).join("proxy-committee.toml");
        committee.save(&config.committee)?;
        config.save(&config_path)?;
    }
    Ok(NodeCommand {
        binary_path: binary_path.to_owned(),
        config_path,
        log_path: layout.node_directory(node_id).join("node.log"),
        http_address: config.listen.http,
    })
}
