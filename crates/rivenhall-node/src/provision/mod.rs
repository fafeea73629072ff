//! Generates keys and configuration: each firm its own in the ceremony, or all of a cluster's at
//! once for development and tests.
//!
//! Every path inside the generated files is relative, so a directory can be moved or copied.

mod authority;
mod encryption;
mod files;
mod firm;
mod governance;
mod member;
mod plan;
mod ports;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use rivenhall_api::{NodeEndpoint, Profile};

use self::encryption::KEYRING_FILE;
use self::files::{PRIVATE_MODE, write_toml};
pub use self::firm::FirmDirectory;
use self::firm::{create_node_config, create_profile};
pub use self::member::{AssembledCommittee, MemberFile};
use self::plan::get_distant_expiry;
pub use self::plan::{ClusterLayout, ClusterPlan, NodePlan, PORTS_PER_NODE};
pub use self::ports::{PortReservation, reserve_ports};
use crate::error::{NodeError, Result};
use crate::node::format_data_directory;
use crate::permissions::{ClientEntry, ClientName};

/// Holds the ceremony for all firms of `plan` in `directory`, which is created if it is missing. It
/// never overwrites a key. Each firm gets the client `default`, with every permission.
pub fn generate_cluster(plan: &ClusterPlan, directory: &Path) -> Result<ClusterLayout> {
    let layout = ClusterLayout::new(directory);
    if layout.committee_path().exists() {
        return Err(NodeError::AlreadyExists(layout.committee_path()));
    }
    let firms = BTreeSet::from_iter(plan.nodes.iter().map(|node| &node.firm));
    let member_paths = firms.iter().map(|firm| generate_firm(plan, &layout, firm));
    let member_paths = member_paths.collect::<Result<Vec<_>>>()?;
    let assembled = AssembledCommittee::new(&member_paths, plan.limits.clone(), None)?;
    for node in assembled.committee.node_ids() {
        let data_directory = layout.node_directory(node).join(&plan.storage.data_directory);
        format_data_directory(&data_directory, &assembled.committee, node)?;
    }
    for firm in firms.iter().filter(|_| plan.has_encryption_keys) {
        let directory = FirmDirectory::open(&layout.firm_directory(firm))?;
        directory.generate_cluster_key(assembled.committee.genesis_digest())?;
    }
    assembled.save(&layout.committee_path())?;
    Ok(layout)
}

/// Returns the path of the firm's member file.
fn generate_firm(plan: &ClusterPlan, layout: &ClusterLayout, name: &str) -> Result<PathBuf> {
    let path = layout.firm_directory(name);
    let relative_layout = ClusterLayout::new("..");
    let relative_path = relative_layout.firm_directory(name);
    let firm = FirmDirectory::create(&path, name, relative_layout.committee_path())?;
    firm.generate_governance_key(false, None)?;
    let create_profile = |endpoints| Profile {
        encryption_keys: plan.has_encryption_keys.then(|| relative_path.join(KEYRING_FILE)),
        ..create_profile(&relative_path, endpoints)
    };
    let mut endpoints = Vec::new();
    for (node, node_plan) in plan.enumerate_nodes().filter(|(_, entry)| entry.firm == name) {
        let config = create_node_config(
            node,
            node_plan,
            &relative_path,
            plan.storage.clone(),
            plan.protocol,
        );
        firm.write_node(&layout.node_directory(node), node_plan, &config, None)?;
        let endpoint = NodeEndpoint { node, address: node_plan.grpc_address.clone() };
        let profile = create_profile(vec![endpoint.clone()]);
        endpoints.push(endpoint);
        write_toml(&layout.node_profile_path(node), &profile, PRIVATE_MODE)?;
    }
    write_toml(&layout.firm_profile_path(name), &create_profile(endpoints), PRIVATE_MODE)?;
    let client: ClientName = "default".parse()?;
    let clients = [(client.clone(), ClientEntry::new_unrestricted())].into();
    firm.write_client(&path, &client, clients, get_distant_expiry())?;
    Ok(firm.member_path())
}
