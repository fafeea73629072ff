//! `committee.toml`: the public description of a consortium, identical for all its members.

use std::collections::HashMap;
use std::hash::Hash;
use std::path::Path;
use std::sync::Arc;

use rivenhall_protocol::{
    AddedNode, Change, Committee, CommitteeError, EncodedHistory, GovernanceError, Limits, Member,
    NodeId, PublicKey,
};
use rustls::RootCertStore;
use serde::{Deserialize, Serialize};

use crate::address::{InvalidAddress, validate_address};
use crate::file::{FileError, load_toml, save_toml};
use crate::tls::parse_certificates;

/// A rotation needs two. Each can cost a signature check in every handshake with that firm.
const MAX_AUTHORITY_COUNT: usize = 8;

/// The contents of `committee.toml`. The committee digest covers the format, the limits, the governance
/// keys, and each node's firm and key. Addresses, regions and certificates can change without it (B6).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitteeFile {
    /// [`Committee::FORMAT`], or `None` if a release without producer ownership has created the file.
    pub format: Option<u32>,
    /// M1: proves the firms and nodes that later epochs have added. `limits` are those of epoch 0.
    #[serde(default, skip_serializing_if = "EncodedHistory::is_empty")]
    pub history: EncodedHistory,
    #[serde(default, serialize_with = "serialize_limits")]
    pub limits: Limits,
    pub firms: Vec<FirmEntry>,
    /// Indexed by node ID. The file may list them in any order.
    pub nodes: Vec<NodeEntry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FirmEntry {
    pub name: String,
    /// The firm's certificate authority in PEM format. Several certificates allow a rotation.
    pub ca_certificate: String,
    /// Verifies the firm's approvals of committee changes, until one of them replaces it.
    pub governance_key: Option<PublicKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    pub id: NodeId,
    pub firm: String,
    pub region: String,
    /// The `HOST:PORT` at which other nodes reach this one.
    pub peer_address: String,
    /// Verifies the node's batch headers and acks.
    pub public_key: PublicKey,
}

impl NodeEntry {
    /// Letter case and surrounding spaces do not distinguish regions.
    pub fn normalize_region(&self) -> String {
        self.region.trim().to_lowercase()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CommitteeFileError {
    #[error(
        "format = {0} is unknown to this release, which writes {expected}; upgrade this program",
        expected = Committee::FORMAT
    )]
    UnknownFormat(u32),
    #[error("two [[nodes]] entries have id = {0}; give each node its own ID")]
    DuplicateNodeId(NodeId),
    #[error("expected a [[nodes]] entry with id = {0}; number the nodes from 0 without gaps")]
    MissingNodeId(usize),
    #[error("node {node} has firm = {firm:?}, which no [[firms]] entry names; add that entry")]
    UnknownFirm { node: NodeId, firm: String },
    #[error("node {0} has an empty region; name the region or data center that it runs in")]
    EmptyRegion(NodeId),
    #[error("peer_address of node {node}: {cause}")]
    InvalidAddress { node: NodeId, cause: InvalidAddress },
    #[error("nodes {first} and {second} have the same peer_address {address:?}; change one")]
    DuplicateAddress { first: NodeId, second: NodeId, address: String },
    #[error("two [[firms]] entries have name = {0:?}; remove or rename one")]
    DuplicateFirm(String),
    #[error("firm {0:?} has no node; add one or remove the [[firms]] entry")]
    FirmWithoutNodes(String),
    #[error("ca_certificate of firm {firm:?} is not an X.509 certificate in PEM format: {reason}")]
    InvalidAuthority { firm: String, reason: String },
    #[error(
        "ca_certificate of firm {firm:?} cannot have {count} certificates; the limit is \
         {MAX_AUTHORITY_COUNT}, so remove the previous authorities (`rivenhall tls retire-ca`)"
    )]
    TooManyAuthorities { firm: String, count: usize },
    #[error(
        "firms {first:?} and {second:?} have the same key in ca_certificate, so each could \
         publish as the other; give each firm its own certificate authority"
    )]
    SharedAuthority { first: String, second: String },
    #[error("history does not continue the committee that the other entries describe: {0}")]
    History(#[from] GovernanceError),
    #[error(
        "the entry of {0} differs from what history has added; run `rivenhall committee fetch`"
    )]
    AddedEntry(String),
    #[error(transparent)]
    Committee(#[from] CommitteeError),
}

/// Omits the unused keys of this release, because the clients of earlier releases reject unknown keys.
fn serialize_limits<S: serde::Serializer>(
    limits: &Limits,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut table = toml::Table::try_from(limits).map_err(serde::ser::Error::custom)?;
    if limits.name_quotas.is_empty() {
        table.remove("name_quotas");
    }
    if limits.min_disk_budget_bytes == 0 {
        table.remove("min_disk_budget_bytes");
    }
    table.serialize(serializer)
}

impl CommitteeFile {
    /// Reads and validates the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        Self::load_with_committee(path).map(|(file, _)| file)
    }

    /// Like [`Self::load`], and also returns the committee that the file describes.
    pub fn load_with_committee(path: impl AsRef<Path>) -> Result<(Self, Committee), FileError> {
        let path = path.as_ref();
        let mut file: Self = load_toml(path)?;
        file.nodes.sort_by_key(|node| node.id);
        let committee = file.committee().map_err(|error| FileError::new_invalid(path, error))?;
        Ok((file, committee))
    }

    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), FileError> {
        save_toml(path, self)
    }

    /// Validates every field, and returns the committee of the latest epoch in the file.
    pub fn committee(&self) -> Result<Committee, CommitteeFileError> {
        self.validate_nodes()?;
        self.validate_firms()?;
        let successions = self.history.decode()?;
        let changes = successions.iter().map(|succession| &succession.change);
        let added_count = changes.map(|change| change.learners.len()).sum();
        let nodes = &self.nodes[..self.nodes.len().saturating_sub(added_count)];
        let members = nodes
            .iter()
            .map(|node| Member { firm: node.firm.clone(), public_key: node.public_key });
        let firms =
            self.firms.iter().filter(|firm| nodes.iter().any(|node| node.firm == firm.name));
        let keys = firms.filter_map(|firm| Some((firm.name.clone(), firm.governance_key?)));
        let (members, limits) = (members.collect(), self.limits.clone());
        let genesis = match self.format {
            Some(Committee::FORMAT) => Committee::new(members, limits)?,
            Some(format) => return Err(CommitteeFileError::UnknownFormat(format)),
            None => Committee::new_legacy(members, limits)?,
        };
        let genesis = genesis.with_governance_keys(keys.collect())?;
        let committee = Arc::new(genesis).verify_history(&successions)?;
        self.validate_members(&committee)?;
        Ok(Arc::unwrap_or_clone(committee))
    }

    /// Adds the history of `committee`, and the entries that the file lacks. It validates nothing.
    pub fn with_history(&self, committee: &Committee) -> Self {
        let mut file = Self { history: EncodedHistory::new(committee), ..self.clone() };
        committee.list_changes().for_each(|change| file.add_entries(change));
        file
    }

    /// An entry that the file has may be newer than `change`, so it stays.
    pub fn add_entries(&mut self, change: &Change) {
        for (name, added) in &change.added_firms {
            if self.firms.iter().all(|firm| firm.name != *name) {
                let (ca_certificate, governance_key) =
                    (added.ca_certificate.clone(), Some(added.governance_key));
                self.firms.push(FirmEntry { name: name.clone(), ca_certificate, governance_key });
            }
        }
        self.firms.sort_by(|left, right| left.name.cmp(&right.name));
        for AddedNode { id, firm, public_key, region, peer_address } in
            change.learners.iter().cloned()
        {
            if self.get_node(id).is_none() {
                self.nodes.push(NodeEntry { id, firm, region, peer_address, public_key });
            }
        }
    }

    /// Checks every entry against `committee`, which may be a preview.
    pub fn validate_entries(&self, committee: &Committee) -> Result<(), CommitteeFileError> {
        self.validate_nodes()?;
        self.validate_firms()?;
        self.validate_members(committee)
    }

    fn validate_members(&self, committee: &Committee) -> Result<(), CommitteeFileError> {
        let is_different = |node: &&NodeEntry| {
            !committee.contains(node.id)
                || (committee.firm_name(node.id), committee.public_key(node.id))
                    != (&node.firm, node.public_key)
        };
        if let Some(node) = self.nodes.iter().find(is_different) {
            return Err(CommitteeFileError::AddedEntry(format!("node {}", node.id)));
        }
        let has_other_key = |firm: &&FirmEntry| {
            firm.governance_key
                .is_some_and(|key| committee.get_initial_governance_key(&firm.name) != Some(key))
        };
        if let Some(firm) = self.firms.iter().find(has_other_key) {
            return Err(CommitteeFileError::AddedEntry(format!("firm {:?}", firm.name)));
        }
        // A successor may run at the address of the node that it replaces.
        let members = self.nodes.iter().filter(|node| committee.is_member(node.id));
        let addresses = members.map(|node| (node.peer_address.to_lowercase(), node));
        find_duplicate(addresses).map_or(Ok(()), |(first, second)| {
            let address = second.peer_address.clone();
            Err(CommitteeFileError::DuplicateAddress {
                first: first.id,
                second: second.id,
                address,
            })
        })
    }

    pub fn get_node(&self, node: NodeId) -> Option<&NodeEntry> {
        self.nodes.get(node.index())
    }

    /// Returns the firm that operates `node`.
    pub fn get_firm(&self, node: NodeId) -> Option<&FirmEntry> {
        let name = &self.get_node(node)?.firm;
        self.firms.iter().find(|firm| firm.name == *name)
    }

    fn validate_nodes(&self) -> Result<(), CommitteeFileError> {
        if let Some((id, _)) = find_duplicate(self.nodes.iter().map(|node| (node.id, node.id))) {
            return Err(CommitteeFileError::DuplicateNodeId(id));
        }
        for (index, entry) in self.nodes.iter().enumerate() {
            let node = entry.id;
            if node.index() != index {
                return Err(CommitteeFileError::MissingNodeId(index));
            }
            if self.get_firm(node).is_none() {
                return Err(CommitteeFileError::UnknownFirm { node, firm: entry.firm.clone() });
            }
            if entry.region.trim().is_empty() {
                return Err(CommitteeFileError::EmptyRegion(node));
            }
            validate_address(&entry.peer_address)
                .map_err(|cause| CommitteeFileError::InvalidAddress { node, cause })?;
        }
        Ok(())
    }

    fn validate_firms(&self) -> Result<(), CommitteeFileError> {
        if let Some((firm, _)) = find_duplicate(self.firms.iter().map(|firm| (&firm.name, firm))) {
            return Err(CommitteeFileError::DuplicateFirm(firm.name.clone()));
        }
        let mut owners = HashMap::new();
        for firm in &self.firms {
            if !self.nodes.iter().any(|node| node.firm == firm.name) {
                return Err(CommitteeFileError::FirmWithoutNodes(firm.name.clone()));
            }
            // A firm may repeat its own key: a renewed CA certificate often keeps it.
            for authority in firm.parse_root_store()?.roots {
                let owner = *owners.entry(authority.subject_public_key_info).or_insert(&firm.name);
                if *owner != firm.name {
                    let (first, second) = (owner.clone(), firm.name.clone());
                    return Err(CommitteeFileError::SharedAuthority { first, second });
                }
            }
        }
        Ok(())
    }
}

impl FirmEntry {
    /// Users indent multi-line TOML strings, and PEM does not allow that.
    pub fn normalize_certificate(&self) -> String {
        let lines = self.ca_certificate.lines().map(str::trim).filter(|line| !line.is_empty());
        lines.flat_map(|line| [line, "\n"]).collect()
    }

    /// Returns the trust anchors for the firm's nodes and clients.
    pub fn parse_root_store(&self) -> Result<RootCertStore, CommitteeFileError> {
        let create_error =
            |reason| CommitteeFileError::InvalidAuthority { firm: self.name.clone(), reason };
        let certificates = parse_certificates(&self.normalize_certificate());
        let certificates = certificates.map_err(|error| create_error(error.to_string()))?;
        if certificates.len() > MAX_AUTHORITY_COUNT {
            let (firm, count) = (self.name.clone(), certificates.len());
            return Err(CommitteeFileError::TooManyAuthorities { firm, count });
        }
        let mut store = RootCertStore::empty();
        for certificate in certificates {
            store.add(certificate).map_err(|_| create_error("malformed DER".to_owned()))?;
        }
        Ok(store)
    }
}

/// Returns the values of the first two entries with equal keys.
pub(crate) fn find_duplicate<K: Hash + Eq, V: Copy>(
    mut entries: impl Iterator<Item = (K, V)>,
) -> Option<(V, V)> {
    let mut values = HashMap::new();
    entries.find_map(|(key, value)| Some((values.insert(key, value)?, value)))
}
