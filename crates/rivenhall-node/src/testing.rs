//! An in-process cluster on free loopback ports, for tests. Every failure is a panic.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rivenhall_api::{CommitteeFile, Connector, GrpcClient};
use rivenhall_protocol::{Committee, Limits, NodeId};
use tempfile::TempDir;

use crate::provision::{
    ClusterLayout, ClusterPlan, FirmDirectory, PORTS_PER_NODE, PortReservation, generate_cluster,
    reserve_ports,
};
use crate::{ClientEntry, Node, NodeConfig, NodeError};

/// The smallest committee that tolerates a fault. Its quorum is 3.
pub const NODE_COUNT: u16 = 4;

/// Only a failing test waits this long.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Cluster {
    pub layout: ClusterLayout,
    pub committee_file: CommitteeFile,
    pub committee: Committee,
    nodes: BTreeMap<u16, Node>,
    _directory: TempDir,
    _ports: PortReservation,
}

impl Cluster {
    /// Writes the files and starts no node. Nodes 0 and 1 belong to firm-0, and 2 and 3 to firm-1.
    pub fn generate() -> Self {
        Self::generate_with(2, Limits::default())
    }

    /// Its limits allow a disk budget of 16 MiB.
    pub fn generate_with_small_ranges(nodes_per_firm: usize) -> Self {
        Self::generate_with(nodes_per_firm, Limits { range_bytes: 256 << 10, ..Limits::default() })
    }

    pub fn generate_with(nodes_per_firm: usize, limits: Limits) -> Self {
        Self::generate_with_size(NODE_COUNT.into(), nodes_per_firm, limits)
    }

    pub fn generate_with_size(node_count: usize, nodes_per_firm: usize, limits: Limits) -> Self {
        Self::generate_with_plan(node_count, nodes_per_firm, |plan| plan.limits = limits)
    }

    pub fn generate_with_plan(
        node_count: usize,
        nodes_per_firm: usize,
        edit_plan: impl FnOnce(&mut ClusterPlan),
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let ports = reserve_ports(node_count * PORTS_PER_NODE).unwrap();
        let mut plan =
            ClusterPlan::new_local(node_count, nodes_per_firm, ports.first_port()).unwrap();
        edit_plan(&mut plan);
        let layout = generate_cluster(&plan, &directory.path().join("cluster")).unwrap();
        let (committee_file, committee) =
            CommitteeFile::load_with_committee(layout.committee_path()).unwrap();
        let nodes = BTreeMap::new();
        Self { layout, committee_file, committee, nodes, _directory: directory, _ports: ports }
    }

    /// Like [`Self::generate`], with every node running and ready.
    pub async fn start() -> Self {
        let mut cluster = Self::generate();
        cluster.start_nodes(0..NODE_COUNT).await;
        cluster
    }

    /// Starts those of `nodes` that are not running, and waits until every running node is ready.
    pub async fn start_nodes(&mut self, nodes: Range<u16>) {
        for node in nodes {
            if !self.nodes.contains_key(&node) {
                self.start_node(node).await;
            }
        }
        self.wait_until_ready().await;
    }

    pub async fn start_node(&mut self, node: u16) {
        self.start_node_with(self.load_config(node)).await;
    }

    pub async fn start_node_with(&mut self, config: NodeConfig) {
        self.nodes.insert(config.node_id.0, Node::start(config).await.unwrap());
    }

    pub async fn wait_until_ready(&self) {
        for node in self.nodes.values() {
            run_with_timeout(node.wait_until_ready()).await;
        }
    }

    /// Panics if the node had failed.
    pub async fn stop_node(&mut self, node: u16) {
        run_with_timeout(self.nodes.remove(&node).unwrap().shutdown()).await.unwrap();
    }

    pub async fn stop_all_nodes(&mut self) {
        while let Some(&node) = self.nodes.keys().next() {
            self.stop_node(node).await;
        }
    }

    pub fn load_config(&self, node: u16) -> NodeConfig {
        NodeConfig::load(self.layout.node_config_path(NodeId(node))).unwrap()
    }

    pub fn load_connector(&self, node: u16) -> Connector {
        Connector::load(self.layout.node_profile_path(NodeId(node))).unwrap()
    }

    pub fn get_node(&self, node: u16) -> &Node {
        &self.nodes[&node]
    }

    /// Does what SIGHUP does.
    pub async fn reload_node(&self, node: u16) -> Result<BTreeSet<String>, NodeError> {
        self.get_node(node).reload_config(self.load_config(node)).await
    }

    /// Opens the directory of the firm of `node`.
    pub fn open_firm(&self, node: u16) -> FirmDirectory {
        FirmDirectory::open(&self.layout.firm_directory(self.committee.firm_name(NodeId(node))))
            .unwrap()
    }

    /// Returns the profile of a new client that `node` accepts.
    pub async fn issue_client(&self, node: u16, name: &str, entry: ClientEntry) -> PathBuf {
        let expires_at = SystemTime::now() + Duration::from_hours(24);
        let path = self.open_firm(node).issue_client(&name.parse().unwrap(), entry, expires_at);
        self.reload_node(node).await.unwrap();
        path.unwrap()
    }

    /// Connects under a new client name, which has its own share of the node's quotas.
    pub async fn connect_new_client(&self, node: u16, name: &str) -> GrpcClient {
        let path = self.issue_client(node, name, ClientEntry::new_unrestricted()).await;
        let endpoint = self.load_connector(node).endpoints()[0].clone();
        Connector::load(path).unwrap().connect(&endpoint).await.unwrap()
    }

    pub async fn connect_client(&self, node: u16) -> GrpcClient {
        let connector = self.load_connector(node);
        connector.connect(&connector.endpoints()[0]).await.unwrap()
    }
}

/// Fails the test if `future` hangs.
pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("timed out")
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    run_with_timeout(async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

#[track_caller]
pub fn assert_contains(value: impl ToString, expected: &str) {
    let text = value.to_string();
    assert!(text.contains(expected), "expected {expected:?} in: {text}");
}
