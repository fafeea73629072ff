//! `rivenhall committee propose` and `retry`: the files that the firms approve.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use rivenhall_api::{CommitteeFile, FileError, load_toml, save_toml};
use rivenhall_client::Client;
use rivenhall_node::provision::MemberFile;
use rivenhall_protocol::{
    Change, Committee, GovernanceReport, Justification, Limits, NodeId, Proposal, ProposalFile,
    PublicKey,
};
use serde::Deserialize;

use super::describe::describe_proposal;
use crate::arguments::ProfileArgument;
use crate::output::print_line;

/// Write a proposal for the next committee, which every firm then checks and approves
///
/// Without any change, it repeats the one that an earlier attempt may have decided.
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArgument,
    /// A TOML file with a [limits] table of the keys that change
    #[arg(long, value_name = "FILE")]
    limits: Option<PathBuf>,
    /// Add the governance key in a firm's member.toml, or replace its current one; all nodes of that firm must approve
    #[arg(
        long = "add-governance-key",
        visible_alias = "replace-governance-key",
        value_name = "MEMBER_FILE"
    )]
    key_paths: Vec<PathBuf>,
    /// Add the new nodes in a firm's member.toml as learners, and the firm itself if it is new
    #[arg(long = "add-learner", value_name = "MEMBER_FILE")]
    learner_paths: Vec<PathBuf>,
    /// Like --add-learner, for nodes that can never be promoted, such as a regulator's
    #[arg(long = "add-observer", value_name = "MEMBER_FILE")]
    observer_paths: Vec<PathBuf>,
    /// Make a learner a voter, which publishes and counts towards quorums
    #[arg(long = "promote", value_name = "NODE")]
    promoted_nodes: Vec<u16>,
    /// Remove a voter or a learner
    #[arg(long = "remove", value_name = "NODE")]
    removed_nodes: Vec<u16>,
    /// End the chain of a removed node at its last delivered batch, and give its producers to a sibling
    #[arg(long = "seal", value_name = "NODE")]
    sealed_nodes: Vec<u16>,
    /// Seal, retire or promote without waiting for this node; if it has delivered beyond a seal, it must start on an empty disk
    #[arg(long = "absent", value_name = "NODE")]
    absent_voters: Vec<u16>,
    /// Make the nodes ignore the keys of all earlier epochs, after every removed node is sealed
    #[arg(long)]
    retire: bool,
    /// Raise the protocol version, after which no node can go back to a release that lacks it
    #[arg(long, value_name = "VERSION")]
    protocol_version: Option<u32>,
    /// The proposal file to write
    #[arg(long, value_name = "PROPOSAL")]
    output: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LimitsFile {
    limits: BTreeMap<String, serde_json::Value>,
}

pub(super) async fn propose_change(arguments: Arguments) -> Result<()> {
    let client = arguments.profile.connect_client().await?;
    let sealed_nodes = to_node_ids(&arguments.sealed_nodes);
    write_proposal(&client, &arguments.output, &sealed_nodes, |report, committee| {
        let mut change = Change {
            limits: arguments
                .limits
                .map(|path| load_limits(&path, committee.limits()))
                .transpose()?,
            governance_keys: load_governance_keys(&arguments.key_paths)?,
            promoted_nodes: to_node_ids(&arguments.promoted_nodes),
            removed_nodes: to_node_ids(&arguments.removed_nodes),
            retires_earlier_epochs: arguments.retire,
            protocol_version: arguments.protocol_version,
            ..Change::default()
        };
        for path in &arguments.observer_paths {
            MemberFile::add_learners(path, &mut change, committee)?;
        }
        change.observers = change.learners.iter().map(|node| node.id).collect();
        for path in &arguments.learner_paths {
            MemberFile::add_learners(path, &mut change, committee)?;
        }
        for &chain in &sealed_nodes {
            change.seals.push(report.create_seal(chain, &change, committee)?);
        }
        let repeated =
            report.proof.justification.as_ref().and_then(Justification::get_repeated_change);
        if let Some(repeated) = repeated.filter(|_| change == Change::default()) {
            change = repeated.clone();
        }
        let absent_voters = to_node_ids(&arguments.absent_voters);
        Ok(Proposal { absent_voters, ..Proposal::new(committee, report.attempt, Some(change)) })
    })
    .await
}

pub(super) async fn propose_attempt(profile: ProfileArgument, output_path: &Path) -> Result<()> {
    write_proposal(
        &profile.connect_client().await?,
        output_path,
        &BTreeSet::new(),
        |report, committee| Ok(Proposal::new(committee, report.attempt.saturating_add(1), None)),
    )
    .await
}

async fn write_proposal(
    client: &Client,
    output_path: &Path,
    sealed_nodes: &BTreeSet<NodeId>,
    create_proposal: impl FnOnce(&GovernanceReport, &Committee) -> Result<Proposal>,
) -> Result<()> {
    let (report, committee) = client.get_governance_for_seals(sealed_nodes).await?;
    let file = ProposalFile::new(create_proposal(&report, &committee)?, &report.proof);
    file.verify(&committee)?;
    check_entries(&file.proposal, client, &committee)?;
    report.check_shards(&file.proposal, &committee)?;
    save_toml(output_path, &file)?;
    let description = describe_proposal(&file.proposal, &committee);
    print_line(format_args!("{description}\n\nwrote {}", output_path.display()))
}

fn to_node_ids(ids: &[u16]) -> BTreeSet<NodeId> {
    ids.iter().copied().map(NodeId).collect()
}

/// Checks the addresses and authorities that `proposal` adds, which only the transport reads.
pub(super) fn check_entries(
    proposal: &Proposal,
    client: &Client,
    committee: &Arc<Committee>,
) -> Result<()> {
    let Some(change) = &proposal.change else { return Ok(()) };
    let mut file = CommitteeFile::load(client.committee_path())?.with_history(committee);
    file.add_entries(change);
    Ok(file.validate_entries(&committee.preview_change(change))?)
}

/// A key that the file omits keeps its value in `current`, not its default.
fn load_limits(path: &Path, current: &Limits) -> Result<Limits> {
    let LimitsFile { limits: changes } = load_toml(path)?;
    let mut limits = serde_json::json!(current);
    changes.into_iter().for_each(|(key, value)| limits[key] = value);
    Ok(serde_json::from_value(limits).map_err(|error| FileError::new_invalid(path, error))?)
}

fn load_governance_keys(paths: &[PathBuf]) -> Result<BTreeMap<String, PublicKey>> {
    let mut keys = BTreeMap::new();
    for path in paths {
        let member = MemberFile::load(path)?;
        let (key, firm) = (member.require_governance_key(path)?, member.firm);
        let previous = keys.insert(firm.name.clone(), key);
        ensure!(previous.is_none(), "--add-governance-key has two files of firm {:?}", firm.name);
    }
    Ok(keys)
}
