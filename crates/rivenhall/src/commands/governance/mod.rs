//! The subcommands of `rivenhall committee` that change a running committee.

mod describe;
mod propose;
mod status;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Subcommand;
use rivenhall_api::{CommitteeFile, StatusReport, load_toml, save_toml};
use rivenhall_node::provision::AssembledCommittee;
use rivenhall_protocol::{Ballot, HistoryFile, ProposalFile, Seal};

use self::describe::describe_proposal;
use crate::arguments::{FirmArgument, ProfileArgument};
use crate::output::print_line;

#[derive(Subcommand)]
pub(crate) enum Command {
    Propose(propose::Arguments),
    /// Write the proposal to start the next attempt, after the firms have split their approvals
    ///
    /// It is approved and submitted like any other, and needs firms with f+1 voters.
    Retry {
        #[command(flatten)]
        profile: ProfileArgument,
        /// The proposal file to write
        #[arg(long, value_name = "PROPOSAL")]
        output: PathBuf,
    },
    /// Check a proposal against the firm's own node, and print what it changes
    Diff {
        #[command(flatten)]
        profile: ProfileArgument,
        proposal: PathBuf,
    },
    /// Sign a proposal with the firm's governance key, offline
    ///
    /// A firm approves one change per attempt, and DIR/approvals.toml records which. If that file is
    /// lost, do not approve anything in the pending attempt.
    Approve {
        #[command(flatten)]
        firm: FirmArgument,
        /// The approval file to write
        #[arg(long, value_name = "APPROVAL")]
        output: PathBuf,
        /// A node's key, to approve the firm's first or next governance key [default:
        /// DIR/node-*/signing.key]
        #[arg(long = "signing-key", value_name = "FILE")]
        signing_keys: Vec<PathBuf>,
        proposal: PathBuf,
    },
    /// Give the approvals of a proposal to the cluster, which then changes the committee
    Submit {
        #[command(flatten)]
        profile: ProfileArgument,
        /// Leave the approvals with the cluster if others are still missing, instead of failing
        #[arg(long)]
        partial: bool,
        #[arg(value_name = "APPROVAL", required = true)]
        approvals: Vec<PathBuf>,
    },
    /// Show the epoch, the pending proposals and who has not approved them
    Status {
        #[command(flatten)]
        profile: ProfileArgument,
        /// Print one JSON object instead of a table
        #[arg(long)]
        json: bool,
    },
    /// Write the profile's committee file with all changes so far, for nodes and clients that join
    Fetch {
        #[command(flatten)]
        profile: ProfileArgument,
        /// The committee file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print the proofs of all changes since the committee file as JSON, for auditors
    Export {
        #[command(flatten)]
        profile: ProfileArgument,
    },
}

pub(super) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Propose(arguments) => propose::propose_change(arguments).await,
        Command::Retry { profile, output } => propose::propose_attempt(profile, &output).await,
        Command::Diff { profile, proposal } => print_difference(profile, &proposal).await,
        Command::Approve { firm, output, signing_keys, proposal } => {
            let file = load_toml(&proposal)?;
            let result = firm.open_directory()?.approve_proposal(&file, &signing_keys);
            let (ballot, committee) =
                result.with_context(|| format!("cannot approve {}", proposal.display()))?;
            save_toml(&output, &ballot)?;
            let description = describe_proposal(&ballot.proposal, &committee);
            print_line(format_args!("{description}\n\nwrote {}", output.display()))
        }
        Command::Submit { profile, partial, approvals } => {
            submit_approvals(profile, &approvals, partial).await
        }
        Command::Status { profile, json } => {
            status::print_status(&profile.connect_client().await?, json).await
        }
        Command::Fetch { profile, output } => {
            let client = profile.connect_client().await?;
            let (_, committee) = client.get_governance().await?;
            let file = CommitteeFile::load(client.committee_path())?.with_history(&committee);
            AssembledCommittee { committee: file.committee()?, file }.save(&output)?;
            print_line(format_args!("wrote {} with epoch {}", output.display(), committee.epoch()))
        }
        Command::Export { profile } => {
            let (_, committee) = profile.connect_client().await?.get_governance().await?;
            print_line(serde_json::to_string(&HistoryFile::new(&committee))?)
        }
    }
}

async fn print_difference(profile: ProfileArgument, path: &Path) -> Result<()> {
    let file: ProposalFile = load_toml(path)?;
    let client = profile.connect_client().await?;
    let (report, committee) = client.get_governance().await?;
    let status = StatusReport::new(client.get_status().await?, &committee)?;
    let budget_bytes = status.disk_budget_bytes;
    let proposal = &file.proposal;
    let check_proposal = || {
        proposal.validate(&committee)?;
        proposal.check_attempt(report.attempt)?;
        file.verify(&committee)?;
        propose::check_entries(proposal, &client, &committee)?;
        report.check_shards(proposal, &committee)?;
        if let Some(change) = &proposal.change {
            change.protocol_version.map_or(Ok(()), |version| check_support(version, &status))?;
            for Seal { chain, end, .. } in &change.seals {
                let delivered = report.delivered_tips.get(chain.index()).map(|tip| tip.height);
                ensure!(
                    report.delivered_tips.get(chain.index()) == Some(end),
                    "the seal ends the chain of node {chain} at batch {}, but the node has delivered up to batch {}",
                    end.height,
                    delivered.unwrap_or_default()
                );
            }
        }
        let next = proposal.change.as_ref().map(|change| committee.preview_change(change));
        let min_bytes = next.map_or(0, |next| next.get_min_valid_budget_bytes());
        ensure!(
            budget_bytes >= min_bytes,
            "the next committee needs a storage.disk_budget of at least {}, and the node has {}; raise it first",
            ByteSize(min_bytes),
            ByteSize(budget_bytes)
        );
        Ok(())
    };
    check_proposal().with_context(|| format!("do not approve {}", path.display()))?;
    print_line(describe_proposal(proposal, &committee))
}

/// M15: a quorum suffices to raise the version, but every other member would then be a fault.
fn check_support(version: u32, status: &StatusReport) -> Result<()> {
    let outdated = status.list_members_without_version(version);
    let outdated = Vec::from_iter(outdated.map(|it| format!("node {} of {}", it.node, it.firm)));
    ensure!(
        outdated.is_empty(),
        "protocol_version {version} would stop {}, which had not stated support for it at the last \
         handshake; first upgrade or remove those nodes",
        outdated.join(", ")
    );
    Ok(())
}

async fn submit_approvals(
    profile: ProfileArgument,
    paths: &[PathBuf],
    is_partial: bool,
) -> Result<()> {
    let client = profile.connect_client().await?;
    let (report, committee) = client.get_governance().await?;
    let load_ballot = |path: &PathBuf| {
        let ballot: Ballot = load_toml(path)?;
        let verified = ballot
            .verify(&committee)
            .and_then(|it| report.check_shards(&it.proposal, &committee).map(|()| it))
            .with_context(|| format!("cannot submit {}", path.display()))?;
        Ok(verified.into_inner())
    };
    client
        .submit_approvals(&paths.iter().map(load_ballot).collect::<Result<Vec<_>>>()?, is_partial)
        .await?;
    status::print_status(&client, false).await
}
