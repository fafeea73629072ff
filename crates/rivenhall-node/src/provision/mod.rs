//! Generates a whole cluster's keys, configuration and data directories, for development and tests.
//!
//! Every path inside the generated files is relative, so the directory can be moved or copied.

mod authority;
mod plan;
mod ports;

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rivenhall_api::{CommitteeFile, FirmEntry, NodeEndpoint, NodeEntry, Profile};
use rivenhall_protocol::{Committee, NodeId, SigningKey};

use self::authority::{Credentials, FirmAuthority};
pub use self::plan::{ClusterLayout, ClusterPlan, NodePlan, PORTS_PER_NODE};
pub use self::ports::{PortReservation, reserve_ports};
use crate::config::{NodeConfig, TlsFiles};
use crate::error::{NodeError, Result};
use crate::node::format_data_directory;

/// Writes the cluster of `plan` into `directory`, which is created if it is missing. It never
/// overwrites a file.
pub fn generate_cluster(plan: &ClusterPlan, directory: &Path) -> Result<ClusterLayout> {
    let layout = ClusterLayout::new(directory);
    if layout.committee_path().exists() {
        return Err(NodeError::ClusterExists(layout.committee_path()));
    }
    let seeds: Vec<[u8; 32]> = plan.nodes.iter().map(|_| rand::random()).collect();
    let mut authorities = Vec::<(&str, FirmAuthority)>::new();
    for NodePlan { firm, .. } in &plan.nodes {
        if authorities.iter().all(|(name, _)| name != firm) {
            authorities.push((firm, FirmAuthority::generate(firm)?));
        }
    }
    let committee_file = create_committee_file(plan, &seeds, &authorities);
    let committee = committee_file.committee()?;

    fs::create_dir_all(directory)
        .map_err(|error| NodeError::from_io("create", directory, error))?;
    let writer = ClusterWriter { plan, layout: &layout, committee: &committee };
    for (firm, authority) in &authorities {
        let mut endpoints = Vec::new();
        for (node, node_plan) in plan.enumerate_nodes().filter(|(_, entry)| entry.firm == *firm) {
            writer.write_node(node, seeds[node.index()], authority)?;
            let endpoint = NodeEndpoint { node, address: node_plan.grpc_address.clone() };
            create_profile(firm, vec![endpoint.clone()]).save(layout.node_profile_path(node))?;
            endpoints.push(endpoint);
        }
        writer.write_firm(firm, authority)?;
        create_profile(firm, endpoints).save(layout.firm_profile_path(firm))?;
    }
    committee_file.save(layout.committee_path())?;
    Ok(layout)
}

fn create_committee_file(
    plan: &ClusterPlan,
    seeds: &[[u8; 32]],
    authorities: &[(&str, FirmAuthority)],
) -> CommitteeFile {
    let firms = authorities.iter().map(|(name, authority)| FirmEntry {
        name: name.to_string(),
        ca_certificate: authority.export_credentials().certificate_pem,
    });
    let nodes = plan.enumerate_nodes().map(|(id, node)| NodeEntry {
        id,
        firm: node.firm.clone(),
        region: node.region.clone(),
        peer_address: node.peer_address.clone(),
        public_key: SigningKey::from_seed(seeds[id.index()]).public_key(),
    });
    CommitteeFile { limits: plan.limits.clone(), firms: firms.collect(), nodes: nodes.collect() }
}

/// Issues a certificate for the client `name`, and returns the path of its profile for `endpoint`.
#[cfg(feature = "testing")]
pub(crate) fn add_client(
    layout: &ClusterLayout,
    firm: &str,
    name: &str,
    endpoint: NodeEndpoint,
) -> Result<std::path::PathBuf> {
    let directory = layout.firm_directory(firm);
    let key_pem = rivenhall_api::read_text(&get_credential_paths(&directory, "ca").key)?;
    let authority = FirmAuthority::from_key(firm, rcgen::KeyPair::from_pem(&key_pem)?)?;
    write_credentials(&directory, name, &authority.issue_client_credentials(name)?)?;
    let TlsFiles { certificate, key } = get_credential_paths(Path::new(""), name);
    let path = directory.join(format!("{name}.toml"));
    rivenhall_api::save_toml(
        &path,
        &Profile { certificate, key, ..create_profile(firm, vec![endpoint]) },
    )?;
    Ok(path)
}

/// The layout as seen from a node's or a firm's directory.
fn get_relative_layout() -> ClusterLayout {
    ClusterLayout::new("..")
}

fn create_profile(firm: &str, endpoints: Vec<NodeEndpoint>) -> Profile {
    let layout = get_relative_layout();
    let TlsFiles { certificate, key } =
        get_credential_paths(&layout.firm_directory(firm), "client");
    Profile { committee: layout.committee_path(), certificate, key, endpoints }
}

struct ClusterWriter<'a> {
    plan: &'a ClusterPlan,
    layout: &'a ClusterLayout,
    committee: &'a Committee,
}

impl ClusterWriter<'_> {
    fn write_firm(&self, firm: &str, authority: &FirmAuthority) -> Result<()> {
        let directory = self.layout.firm_directory(firm);
        create_new_directory(&directory)?;
        write_credentials(&directory, "ca", &authority.export_credentials())?;
        write_credentials(&directory, "client", &authority.issue_client_credentials("default")?)
    }

    fn write_node(&self, node: NodeId, seed: [u8; 32], authority: &FirmAuthority) -> Result<()> {
        let config = NodeConfig {
            archive: None,
            node_id: node,
            committee: get_relative_layout().committee_path(),
            signing_key: "signing.key".into(),
            consumers: Default::default(),
            listen: self.plan.nodes[node.index()].listen,
            tls: get_credential_paths(Path::new(""), "node"),
            storage: self.plan.storage.clone(),
            protocol: self.plan.protocol,
            network: Default::default(),
        };
        config.validate()?;
        let directory = self.layout.node_directory(node);
        create_new_directory(&directory)?;
        config.save(self.layout.node_config_path(node))?;
        write_file(
            &directory.join(&config.signing_key),
            &(hex::encode(seed) + "\n"),
            PRIVATE_MODE,
        )?;
        write_credentials(&directory, "node", &authority.issue_node_credentials(node)?)?;
        format_data_directory(&directory.join(&config.storage.data_directory), self.committee, node)
    }
}

const PRIVATE_MODE: u32 = 0o600;
const PUBLIC_MODE: u32 = 0o644;

fn get_credential_paths(directory: &Path, stem: &str) -> TlsFiles {
    let path = directory.join(stem);
    TlsFiles { certificate: path.with_extension("crt"), key: path.with_extension("key") }
}

fn write_credentials(directory: &Path, stem: &str, credentials: &Credentials) -> Result<()> {
    let paths = get_credential_paths(directory, stem);
    write_file(&paths.certificate, &credentials.certificate_pem, PUBLIC_MODE)?;
    write_file(&paths.key, &credentials.key_pem, PRIVATE_MODE)
}

fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let file = fs::File::options().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .map_err(|error| NodeError::from_io("write", path, error))
}

fn create_new_directory(path: &Path) -> Result<()> {
    fs::create_dir(path).map_err(|error| match error.kind() {
        std::io::ErrorKind::AlreadyExists => NodeError::ClusterExists(path.to_owned()),
        _ => NodeError::from_io("create", path, error),
    })
}
