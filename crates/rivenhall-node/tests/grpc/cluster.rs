//! Four in-process nodes: 0 and 1 belong to firm-0, 2 and 3 to firm-1.

use std::collections::BTreeMap;
use std::time::Duration;

use rivenhall_api::proto::{GetStatusRequest, GetStatusResponse};
use rivenhall_api::{Connector, GrpcClient};
use rivenhall_node::provision::{
    ClusterLayout, ClusterPlan, PORTS_PER_NODE, PortReservation, generate_cluster, reserve_ports,
};
use rivenhall_node::{Node, NodeConfig};
use rivenhall_protocol::{Limits, NodeId};
use tempfile::TempDir;

const NODE_COUNT: usize = 4;

pub(crate) struct Cluster {
    pub(crate) layout: ClusterLayout,
    nodes: BTreeMap<u16, Node>,
    _directory: TempDir,
    _ports: PortReservation,
}

impl Cluster {
    /// Starts no node.
    pub(crate) fn generate(limits: Limits) -> Self {
        let directory = TempDir::new().unwrap();
        let ports = reserve_ports(NODE_COUNT * PORTS_PER_NODE).unwrap();
        let plan = ClusterPlan::new_local(NODE_COUNT, 2, ports.first_port()).unwrap();
        let layout = generate_cluster(&ClusterPlan { limits, ..plan }, directory.path()).unwrap();
        Self { layout, nodes: BTreeMap::new(), _directory: directory, _ports: ports }
    }

    /// Starts a quorum with the default limits, and returns a client of node 0.
    pub(crate) async fn start() -> (Self, GrpcClient) {
        Self::generate(Limits::default()).start_quorum().await
    }

    /// Starts the nodes 0 to 2, and returns a client of node 0.
    pub(crate) async fn start_quorum(mut self) -> (Self, GrpcClient) {
        for node in 0..3 {
            if !self.nodes.contains_key(&node) {
                self.start_node(node).await;
            }
        }
        for node in self.nodes.values() {
            run_with_timeout(node.wait_until_ready()).await;
        }
        let client = self.connect_client(0).await;
        (self, client)
    }

    pub(crate) async fn start_node(&mut self, node: u16) {
        self.nodes.insert(node, Node::start(self.load_config(node)).await.unwrap());
    }

    pub(crate) async fn stop_node(&mut self, node: u16) {
        run_with_timeout(self.nodes.remove(&node).unwrap().shutdown()).await.unwrap();
    }

    pub(crate) fn load_config(&self, node: u16) -> NodeConfig {
        NodeConfig::load(self.layout.node_config_path(NodeId(node))).unwrap()
    }

    pub(crate) fn load_connector(&self, node: u16) -> Connector {
        Connector::load(self.layout.node_profile_path(NodeId(node))).unwrap()
    }

    pub(crate) async fn connect_client(&self, node: u16) -> GrpcClient {
        let connector = self.load_connector(node);
        connector.connect(&connector.endpoints()[0]).await.unwrap()
    }
}

pub(crate) async fn get_status(client: &GrpcClient) -> GetStatusResponse {
    client.clone().get_status(GetStatusRequest {}).await.unwrap().into_inner()
}

pub(crate) async fn wait_for_status(
    client: &GrpcClient,
    condition: impl Fn(&GetStatusResponse) -> bool,
) {
    run_with_timeout(async {
        while !condition(&get_status(client).await) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

pub(crate) async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), future).await.expect("timed out")
}

#[track_caller]
pub(crate) fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in: {text}");
}
