//! What to generate: a cluster's topology and settings, and where its files go.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use rivenhall_protocol::{Committee, InvalidInput, Limits, NodeId};

use crate::config::{ListenAddresses, ProtocolConfig, StorageConfig};
use crate::error::Result;

/// Peer, gRPC and HTTP, in this order.
pub const PORTS_PER_NODE: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct ClusterPlan {
    /// Indexed by node ID.
    pub nodes: Vec<NodePlan>,
    pub limits: Limits,
    pub storage: StorageConfig,
    pub protocol: ProtocolConfig,
    /// Whether each firm gets an encryption key, which all of its profiles can use.
    pub has_encryption_keys: bool,
}

#[derive(Clone, Debug)]
pub struct NodePlan {
    pub firm: String,
    pub region: String,
    /// The `HOST:PORT` that peers dial.
    pub peer_address: String,
    /// The `HOST:PORT` that clients dial.
    pub grpc_address: String,
    pub listen: ListenAddresses,
    /// The expiry of the TLS certificate.
    pub expires_at: SystemTime,
}

impl ClusterPlan {
    /// A cluster on 127.0.0.1. Node `i` belongs to `firm-{i / nodes_per_firm}` and uses the ports
    /// from `base_port + 3 * i`.
    pub fn new_local(node_count: usize, nodes_per_firm: usize, base_port: u16) -> Result<Self> {
        check_range("node count", node_count, Committee::MIN_SIZE, Committee::MAX_SIZE)?;
        check_range("nodes per firm", nodes_per_firm, 1, Committee::MAX_SIZE)?;
        let max_base_port = usize::from(u16::MAX) + 1 - node_count * PORTS_PER_NODE;
        check_range("base port", base_port.into(), 1, max_base_port)?;
        let plan_node = |index: usize| {
            let first_port = base_port + (index * PORTS_PER_NODE) as u16;
            let [peer, grpc, http] = [0, 1, 2]
                .map(|offset| SocketAddr::from((Ipv4Addr::LOCALHOST, first_port + offset)));
            NodePlan {
                firm: format!("firm-{}", index / nodes_per_firm),
                region: "local".to_owned(),
                peer_address: peer.to_string(),
                grpc_address: grpc.to_string(),
                listen: ListenAddresses { peer, grpc, http },
                expires_at: get_distant_expiry(),
            }
        };
        // The nodes share one volume with whatever else runs on the machine.
        let storage =
            StorageConfig { disk_budget: Some(ByteSize::gib(20)), ..StorageConfig::default() };
        Ok(Self { nodes: (0..node_count).map(plan_node).collect(), storage, ..Self::default() })
    }

    pub(super) fn enumerate_nodes(&self) -> impl Iterator<Item = (NodeId, &NodePlan)> {
        (0..).map(NodeId).zip(&self.nodes)
    }
}

/// A century from now, since nobody renews the certificates of a generated cluster.
pub(super) fn get_distant_expiry() -> SystemTime {
    SystemTime::now() + Duration::from_hours(100 * 365 * 24)
}

fn check_range(
    parameter: &'static str,
    value: usize,
    minimum: usize,
    maximum: usize,
) -> Result<()> {
    let error = || InvalidInput::new(parameter, value, format!("expected {minimum} to {maximum}"));
    Ok((minimum..=maximum).contains(&value).then_some(()).ok_or_else(error)?)
}

/// The paths of a generated cluster's files.
#[derive(Clone, Debug)]
pub struct ClusterLayout {
    directory: PathBuf,
}

impl ClusterLayout {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into() }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// This file is written last, so a directory that has it is complete.
    pub fn committee_path(&self) -> PathBuf {
        self.directory.join("committee.toml")
    }

    pub fn node_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("node-{node}"))
    }

    pub fn node_config_path(&self, node: NodeId) -> PathBuf {
        self.node_directory(node).join("node.toml")
    }

    /// A client profile with only the endpoint of `node`.
    pub fn node_profile_path(&self, node: NodeId) -> PathBuf {
        self.node_directory(node).join("client.toml")
    }

    pub fn firm_directory(&self, firm: &str) -> PathBuf {
        self.directory.join(firm)
    }

    /// A client profile with the endpoints of all nodes of `firm`.
    pub fn firm_profile_path(&self, firm: &str) -> PathBuf {
        self.firm_directory(firm).join("client.toml")
    }
}
