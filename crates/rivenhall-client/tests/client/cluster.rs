//! A committee of four nodes on loopback. Nodes 0 and 1 belong to firm-0, and 2 and 3 to firm-1.

use std::collections::HashMap;

use rivenhall_client::{Client, NodeId};
use rivenhall_node::provision::{
    ClusterLayout, ClusterPlan, PORTS_PER_NODE, PortReservation, generate_cluster, reserve_ports,
};
use rivenhall_node::{Node, NodeConfig};
use tempfile::TempDir;

use crate::await_with_timeout;

pub(crate) const NODE_COUNT: u16 = 4;

pub(crate) struct Cluster {
    pub(crate) layout: ClusterLayout,
    nodes: HashMap<u16, Node>,
    _ports: PortReservation,
    _directory: TempDir,
}

impl Cluster {
    /// Writes the files and starts no node.
    pub(crate) fn generate() -> Self {
        let directory = TempDir::new().unwrap();
        let ports = reserve_ports(usize::from(NODE_COUNT) * PORTS_PER_NODE).unwrap();
        let plan = ClusterPlan::new_local(NODE_COUNT.into(), 2, ports.first_port()).unwrap();
        let layout = generate_cluster(&plan, directory.path()).unwrap();
        Self { layout, nodes: HashMap::new(), _ports: ports, _directory: directory }
    }

    pub(crate) async fn start() -> Self {
        let mut cluster = Self::generate();
        for node in 0..NODE_COUNT {
            cluster.start_node(node).await;
        }
        for node in cluster.nodes.values() {
            await_with_timeout(node.wait_until_ready()).await;
        }
        cluster
    }

    pub(crate) fn load_config(&self, node: u16) -> NodeConfig {
        NodeConfig::load(self.layout.node_config_path(NodeId(node))).unwrap()
    }

    pub(crate) async fn start_node(&mut self, node: u16) {
        self.nodes.insert(node, Node::start(self.load_config(node)).await.unwrap());
    }

    pub(crate) async fn stop_node(&mut self, node: u16) {
        self.nodes.remove(&node).unwrap().shutdown().await.unwrap();
    }

    /// A client with the endpoints of nodes 0 and 1.
    pub(crate) async fn connect_to_firm(&self) -> Client {
        Client::connect(self.layout.firm_profile_path("firm-0")).await.unwrap()
    }

    pub(crate) async fn connect_to_node(&self, node: u16) -> Client {
        Client::connect(self.layout.node_profile_path(NodeId(node))).await.unwrap()
    }
}
