//! `member.toml`, which is all that leaves a firm in the ceremony, and the assembly of a committee.

use std::collections::BTreeMap;
use std::path::Path;

use rivenhall_api::{CommitteeFile, FileError, FirmEntry, NodeEntry, load_toml};
use rivenhall_protocol::{
    AddedFirm, AddedNode, Change, Committee, EncodedHistory, Limits, PublicKey,
};
use serde::{Deserialize, Serialize};

use super::files::{PUBLIC_MODE, write_toml};
use crate::error::Result;

/// One firm's entries in the committee file. It has no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberFile {
    pub firm: FirmEntry,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeEntry>,
}

impl MemberFile {
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let mut member: Self = load_toml(&path)?;
        // Otherwise a firm could add a node with its own key to another firm.
        if let Some(node) = member.nodes.iter().find(|node| node.firm != member.firm.name) {
            let reason = format!(
                "node {} has firm = {:?}; expected the file's own firm, {:?}",
                node.id, node.firm, member.firm.name
            );
            return Err(FileError::new_invalid(path.as_ref(), reason).into());
        }
        // Every firm must assemble the same bytes, whatever line endings its copy has.
        member.firm.ca_certificate = member.firm.normalize_certificate();
        member.nodes.sort_by_key(|node| node.id);
        Ok(member)
    }

    /// `path` is where the file is from.
    pub fn require_governance_key(&self, path: &Path) -> Result<PublicKey> {
        let reason = "it has no governance_key; run `rivenhall keygen governance` first";
        Ok(self.firm.governance_key.ok_or_else(|| FileError::new_invalid(path, reason))?)
    }

    /// Adds the nodes of the file at `path` that `committee` lacks to `change`, and its firm if that is new.
    pub fn add_learners(path: &Path, change: &mut Change, committee: &Committee) -> Result<()> {
        let mut member = Self::load(path)?;
        member.nodes.retain(|node| {
            !committee.contains(node.id) || committee.public_key(node.id) != node.public_key
        });
        if member.nodes.is_empty() {
            let reason = format!(
                "it has no new node; run `rivenhall keygen node --id {}` first",
                committee.size()
            );
            return Err(FileError::new_invalid(path, reason).into());
        }
        if committee.get_firm_nodes(&member.firm.name).is_empty() {
            let governance_key = member.require_governance_key(path)?;
            let firm = AddedFirm { ca_certificate: member.firm.ca_certificate, governance_key };
            change.added_firms.insert(member.firm.name, firm);
        }
        for node in member.nodes {
            let region = node.normalize_region();
            let NodeEntry { id, firm, peer_address, public_key, .. } = node;
            change.learners.push(AddedNode { id, firm, public_key, region, peer_address });
        }
        change.learners.sort_by_key(|node| node.id);
        Ok(())
    }

    /// Describes the first entry of this firm that `file` does not reproduce.
    pub fn find_difference(&self, file: &CommitteeFile, committee: &Committee) -> Option<String> {
        let Some(firm) = file.firms.iter().find(|firm| firm.name == self.firm.name) else {
            return Some(format!("it has no firm {:?}", self.firm.name));
        };
        if firm.normalize_certificate() != self.firm.normalize_certificate() {
            return Some(format!("ca_certificate of firm {:?} differs", firm.name));
        }
        // The file may precede the proposal that has added the firm's first key.
        let key = committee.governance_keys().get(&firm.name);
        if key.is_some_and(|&key| Some(key) != self.firm.governance_key) {
            return Some(format!(
                "governance_key of firm {:?} differs; if the firms have replaced it, check the file \
                 from `rivenhall committee fetch`",
                firm.name
            ));
        }
        if let Some(node) = self.nodes.iter().find(|&node| {
            file.get_node(node.id).map(normalize_entry) != Some(normalize_entry(node))
        }) {
            return Some(format!("the entry of node {} differs", node.id));
        }
        let mut nodes = file.nodes.iter().filter(|node| node.firm == firm.name);
        (nodes.find(|node| self.nodes.iter().all(|own| own.id != node.id)))
            .map(|node| format!("it adds node {} to firm {:?}", node.id, firm.name))
    }
}

fn normalize_entry(node: &NodeEntry) -> NodeEntry {
    NodeEntry { region: node.normalize_region(), ..node.clone() }
}

/// A validated committee file that is not written yet.
pub struct AssembledCommittee {
    pub file: CommitteeFile,
    pub committee: Committee,
}

impl AssembledCommittee {
    /// The result does not depend on the order of `member_paths`. It keeps the format and the history of `existing`.
    pub fn new(
        member_paths: &[impl AsRef<Path>],
        limits: Limits,
        existing: Option<&Committee>,
    ) -> Result<Self> {
        let format =
            existing.is_none_or(|it| !it.has_legacy_history()).then_some(Committee::FORMAT);
        let history = existing.map(EncodedHistory::new).unwrap_or_default();
        let mut file =
            CommitteeFile { format, history, limits, firms: Vec::new(), nodes: Vec::new() };
        let mut paths_by_node = BTreeMap::new();
        for path in member_paths.iter().map(AsRef::as_ref) {
            let MemberFile { firm, nodes } = MemberFile::load(path)?;
            for &NodeEntry { id, .. } in &nodes {
                if let Some(other_path) = paths_by_node.insert(id, path.display()) {
                    let reason = format!("{other_path} already has a node with id = {id}");
                    return Err(FileError::new_invalid(path, reason).into());
                }
            }
            file.firms.push(firm);
            file.nodes.extend(nodes);
        }
        file.firms.sort_by(|left, right| left.name.cmp(&right.name));
        file.nodes.sort_by_key(|node| node.id);
        // Only a proposal can add or replace the key of a firm that has joined.
        for firm in &mut file.firms {
            if let Some(existing) = existing.filter(|it| !it.get_firm_nodes(&firm.name).is_empty())
            {
                firm.governance_key = existing.get_initial_governance_key(&firm.name);
            }
        }
        Ok(Self { committee: file.committee()?, file })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_toml(path, &self.file, PUBLIC_MODE)
    }
}
