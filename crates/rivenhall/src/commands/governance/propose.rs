//! `rivenhall committee propose` and `retry`: the files that the firms approve.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rivenhall_api::{FileError, load_toml, save_toml};
use rivenhall_client::Client;
use rivenhall_node::provision::MemberFile;
use rivenhall_protocol::{
    Change, Committee, GovernanceReport, Justification, Limits, Proposal, ProposalFile, PublicKey,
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
    /// Add the governance key in a firm's member.toml; all nodes of that firm must approve
    #[arg(long = "add-governance-key", value_name = "MEMBER_FILE")]
    key_paths: Vec<PathBuf>,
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
    write_proposal(&client, &arguments.output, |report, committee| {
        let mut change = Change {
            limits: arguments
                .limits
                .map(|path| load_limits(&path, committee.limits()))
                .transpose()?,
            added_governance_keys: load_governance_keys(&arguments.key_paths)?,
        };
        let repeated =
            report.proof.justification.as_ref().and_then(Justification::get_repeated_change);
        if let Some(repeated) = repeated.filter(|_| change == Change::default()) {
            change = repeated.clone();
        }
        Ok(Proposal::new(committee, report.attempt, Some(change)))
    })
    .await
}

pub(super) async fn propose_attempt(profile: ProfileArgument, output_path: &Path) -> Result<()> {
    write_proposal(&profile.connect_client().await?, output_path, |report, committee| {
        Ok(Proposal::new(committee, report.attempt.saturating_add(1), None))
    })
    .await
}

async fn write_proposal(
    client: &Client,
    output_path: &Path,
    create_proposal: impl FnOnce(&GovernanceReport, &Committee) -> Result<Proposal>,
) -> Result<()> {
    let (report, committee) = client.get_governance().await?;
    let file = ProposalFile::new(create_proposal(&report, &committee)?, &report.proof);
    file.verify(&committee)?;
    save_toml(output_path, &file)?;
    let description = describe_proposal(&file.proposal, &committee);
    print_line(format_args!("{description}\n\nwrote {}", output_path.display()))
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
        let firm = MemberFile::load(path)?.firm;
        let key = firm.governance_key.with_context(|| {
            format!(
                "{} has no governance_key; run `rivenhall keygen governance` first",
                path.display()
            )
        })?;
        let previous = keys.insert(firm.name.clone(), key);
        ensure!(previous.is_none(), "--add-governance-key has two files of firm {:?}", firm.name);
    }
    Ok(keys)
}
