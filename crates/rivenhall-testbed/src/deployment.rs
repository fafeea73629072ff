//! Prepares a run: which machine runs what, and the directory of keys and configuration.

use std::{
    fmt, fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use rivenhall_api::{Profile, load_toml, save_toml, validate_address};
use rivenhall_node::{
    NodeConfig,
    provision::{ClusterLayout, ClusterPlan, PORTS_PER_NODE, generate_cluster},
};
use rivenhall_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    clients::Workload,
    scenario::{Scenario, format_firm_name, split_evenly},
};

const SCENARIO_FILE_NAME: &str = "scenario.toml";
const HOSTS_FILE_NAME: &str = "hosts.toml";
/// 128 KiB of chain digests, in a record of at most 0.8 MiB.
pub(crate) const MAX_BLOCKS_PER_SUBSCRIBER: usize = 16_384;

#[derive(Args)]
pub struct PrepareOptions {
    /// The scenario file, such as scenarios/reference.toml
    scenario: PathBuf,
    /// Write keys and configuration to this new or empty directory
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The names or IPv4 addresses of the machines that run nodes, region by region
    #[arg(long, value_name = "HOST", required = true, num_args = 1.., value_delimiter = ',')]
    hosts: Vec<String>,
    /// Run all publishers and subscribers on this additional machine, which gets the last index
    #[arg(long, value_name = "HOST")]
    client_host: Option<String>,
    /// The first of three TCP ports per node, which one UDP port per machine follows
    #[arg(long, value_name = "PORT", default_value_t = 7000,
          value_parser = clap::value_parser!(u16).range(1..=60_000))]
    base_port: u16,
}

/// The content of `hosts.toml`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    pub(crate) hosts: Vec<HostShare>,
}

/// What one machine runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HostShare {
    pub name: String,
    pub region: Option<String>,
    pub clock_port: u16,
    pub nodes: Vec<usize>,
    /// The home nodes of its publishers and subscribers.
    pub client_nodes: Vec<usize>,
}

impl HostShare {
    pub(crate) fn get_listen_address(&self, port: u16) -> SocketAddr {
        let loopback_address = self.name.parse().ok().filter(Ipv4Addr::is_loopback);
        (loopback_address.unwrap_or(Ipv4Addr::UNSPECIFIED), port).into()
    }
}

impl Deployment {
    /// Writes a directory that every machine needs a copy of. It serves any number of runs.
    pub fn prepare(options: &PrepareOptions) -> Result<Self> {
        let PrepareOptions { directory, base_port, .. } = options;
        let scenario = Scenario::load(&options.scenario)?;
        let mut hosts = assign_nodes(&scenario, &options.hosts)?;
        if let Some(name) = options.client_host.clone() {
            hosts.iter_mut().for_each(|host| host.client_nodes.clear());
            let client_nodes = (0..scenario.topology.node_count).collect();
            hosts.push(HostShare { name, client_nodes, ..HostShare::default() });
        }
        let clock_ports = base_port + (scenario.topology.node_count * PORTS_PER_NODE) as u16..;
        for (host, port) in hosts.iter_mut().zip(clock_ports) {
            validate_address(&format!("{}:{port}", host.name)).with_context(|| {
                format!("host {:?} is not a name or an address without a port", host.name)
            })?;
            host.clock_port = port;
        }
        ensure!(
            !scenario.has_partition(),
            "faults has a \"partition\", which the testbed cannot apply between machines; apply it \
             in the network, and declare it with \"external_outage\""
        );
        ensure!(
            !scenario.has_added_node(),
            "faults has add_learners, which needs a single machine"
        );
        create_empty_directory(directory)
            .with_context(|| format!("--directory is {}", directory.display()))?;
        generate_files(&scenario, &hosts, *base_port, directory)?;
        scenario.save_copy(&options.scenario, &directory.join(SCENARIO_FILE_NAME))?;
        let deployment = Self { hosts };
        save_toml(directory.join(HOSTS_FILE_NAME), &deployment)?;
        Ok(deployment)
    }

    pub(crate) fn load(directory: &Path) -> Result<(Self, Workload)> {
        let deployment = load_toml(directory.join(HOSTS_FILE_NAME))
            .context("give a directory that `rivenhall-testbed prepare` wrote")?;
        let mut workload = Workload::new(Scenario::load(&directory.join(SCENARIO_FILE_NAME))?);
        workload.checker_plan.max_blocks_per_subscriber = Some(MAX_BLOCKS_PER_SUBSCRIBER);
        Ok((deployment, workload))
    }
}

impl fmt::Display for Deployment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "INDEX  {:<20} {:<12} NODES", "HOST", "REGION")?;
        for (index, HostShare { name, region, nodes, .. }) in self.hosts.iter().enumerate() {
            let region = region.as_deref().unwrap_or("any");
            write!(formatter, "\n{index:<6} {name:<20} {region:<12} {nodes:?}")?;
        }
        Ok(())
    }
}

/// Splits the hosts evenly among the regions, and each region's nodes among its hosts.
fn assign_nodes(scenario: &Scenario, names: &[String]) -> Result<Vec<HostShare>> {
    let (network, node_count) = (&scenario.network, scenario.topology.node_count);
    let region_count = network.region_count().min(node_count);
    ensure!(
        (region_count..=node_count).contains(&names.len()),
        "--hosts lists {} hosts; list from {region_count} (one per region) to {node_count} (one per node)",
        names.len()
    );
    let create_share = |name: &String| HostShare { name: name.clone(), ..HostShare::default() };
    let mut hosts: Vec<_> = names.iter().map(create_share).collect();
    for node in 0..node_count {
        let indexes = split_evenly(names.len(), region_count, network.get_region(node));
        let host = &mut hosts[indexes.start + node / region_count % indexes.len()];
        host.region = Some(network.get_region_name(node).to_owned());
        host.nodes.push(node);
        host.client_nodes.push(node);
    }
    Ok(hosts)
}

/// Writes the keys, the committee, the profiles and the part of each `node.toml` that does not
/// depend on the machine's paths.
pub(crate) fn generate_files(
    scenario: &Scenario,
    hosts: &[HostShare],
    base_port: u16,
    directory: &Path,
) -> Result<()> {
    let Scenario { topology, network, limits, .. } = scenario;
    let mut plan = ClusterPlan::new_local(topology.node_count, 1, base_port)?;
    plan.limits = limits.clone();
    if limits.min_disk_budget_bytes == 0 {
        plan.limits.min_disk_budget_bytes = find_min_disk_budget_bytes(scenario, &plan)?;
    }
    for host in hosts {
        for &index in &host.nodes {
            let node = &mut plan.nodes[index];
            node.firm = format_firm_name(topology.get_firm(index));
            node.region = network.get_region_name(index).to_owned();
            let ports = [node.listen.peer.port(), node.listen.grpc.port()];
            [node.peer_address, node.grpc_address] =
                ports.map(|port| format!("{}:{port}", host.name));
            [node.listen.peer, node.listen.grpc] = ports.map(|port| host.get_listen_address(port));
        }
    }
    let layout = generate_cluster(&plan, directory)?;
    for node in (0..topology.node_count as u16).map(NodeId) {
        let config = NodeConfig::load(layout.node_config_path(node))?;
        apply_node_settings(scenario, &config)?;
        // Each run formats its own.
        fs::remove_dir_all(&config.storage.data_directory)?;
    }
    remove_lying_endpoints(scenario, &layout)
}

/// The members agree on the smallest of their budgets.
fn find_min_disk_budget_bytes(scenario: &Scenario, plan: &ClusterPlan) -> Result<u64> {
    let mut min_bytes = u64::MAX;
    for node in 0..plan.nodes.len() {
        let mut table = toml::Table::new();
        scenario.node_settings.iter().for_each(|it| it.apply_to_config(node, &mut table));
        let budget = table.get("storage").and_then(|storage| storage.get("disk_budget"));
        let budget: Option<ByteSize> = budget.cloned().map(toml::Value::try_into).transpose()?;
        min_bytes = min_bytes.min(budget.or(plan.storage.disk_budget).map_or(0, |it| it.0));
    }
    Ok(min_bytes)
}

pub(crate) fn apply_node_settings(scenario: &Scenario, config: &NodeConfig) -> Result<NodeConfig> {
    let (node, mut table) = (config.node_id.index(), toml::Table::try_from(config)?);
    scenario.node_settings.iter().for_each(|settings| settings.apply_to_config(node, &mut table));
    table.try_into().with_context(|| format!("node_settings is invalid for node {node}"))
}

/// P6 holds only between honest nodes, so no recorded client may fail over to a liar.
fn remove_lying_endpoints(scenario: &Scenario, layout: &ClusterLayout) -> Result<()> {
    for &node in &scenario.liars.nodes {
        let path = layout.firm_profile_path(&format_firm_name(scenario.topology.get_firm(node)));
        let mut profile: Profile = load_toml(&path)?;
        profile.endpoints.retain(|endpoint| endpoint.node.index() != node);
        save_toml(&path, &profile)?;
    }
    Ok(())
}

pub(crate) fn create_empty_directory(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)?;
    let is_empty = fs::read_dir(directory)?.next().is_none();
    ensure!(is_empty, "the directory is not empty; remove it or choose another");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::parse_scenario;

    #[test]
    fn each_host_runs_nodes_of_one_region() {
        let text =
            "topology.nodes = 7\nload.message_count = 1\nnetwork.regions_file = 'regions.toml'";
        let scenario = parse_scenario(text).unwrap();
        let list_nodes = |host_count| {
            let hosts = assign_nodes(&scenario, &vec![String::new(); host_count]).ok()?;
            Some(Vec::from_iter(hosts.into_iter().map(|host| host.nodes)))
        };
        assert_eq!(list_nodes(3).unwrap(), [vec![0, 4], vec![2, 6], vec![1, 3, 5]]);
        assert_eq!(list_nodes(7).unwrap(), [0, 2, 4, 6, 1, 3, 5].map(|node| [node]));
        assert_eq!([1, 8].map(list_nodes), [None, None]);
    }
}
