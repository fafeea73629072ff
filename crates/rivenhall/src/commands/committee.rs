//! `rivenhall committee`: assembles or validates a committee file, and reports its fault tolerance.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use rivenhall_api::{CommitteeFile, load_toml};
use rivenhall_node::provision::{AssembledCommittee, MemberFile};
use rivenhall_protocol::{Committee, Limits};

use super::{encryption_keys, governance};
use crate::output::{format_table, print_line};

/// Of a new committee. At 64 nodes, it gives a window of 91 MiB
/// (`journal/decisions/sender-window.md`).
pub(super) const DEFAULT_MIN_DISK_BUDGET_BYTES: u64 = 4 << 30;

/// Assemble or inspect a committee file, or change a running committee
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Combine the firms' member files into a committee file
    ///
    /// The same member files give the same bytes in any order. An existing output file keeps its
    /// format, limits and history, and is replaced only if the digest stays the same.
    Assemble {
        /// The member.toml of every firm
        #[arg(value_name = "MEMBER_FILE", required = true)]
        members: Vec<PathBuf>,
        /// The committee file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// A TOML file with the limits that differ from the defaults, such as max_payload_bytes
        #[arg(long, value_name = "FILE")]
        limits: Option<PathBuf>,
    },
    /// Validate a committee file, and print its digest and fault tolerance
    ///
    /// Members compare the digest to confirm that they have the same keys, firms and limits. The
    /// committee tolerates f faulty nodes; the report names the fewest firms and regions that
    /// together have more.
    Check {
        /// The committee file, such as DIR/committee.toml
        file: PathBuf,
        /// Also verify that the committee has exactly this firm's authority and nodes
        #[arg(long, value_name = "MEMBER_FILE")]
        member: Option<PathBuf>,
    },
    Keys(encryption_keys::Arguments),
    #[command(flatten)]
    Governance(governance::Command),
}

pub(super) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Assemble { members, output, limits } => {
            assemble_committee(&members, &output, limits)
        }
        Command::Check { file, member } => check_committee(&file, member),
        Command::Keys(arguments) => encryption_keys::run(arguments).await,
        Command::Governance(command) => governance::run(command).await,
    }
}

fn assemble_committee(
    member_paths: &[PathBuf],
    output_path: &Path,
    limits_path: Option<PathBuf>,
) -> Result<()> {
    let existing = output_path.exists().then(|| CommitteeFile::load_with_committee(output_path));
    let existing = existing.transpose().context("--output exists, and is not a committee file")?;
    let existing_limits = existing.as_ref().map(|(file, _)| &file.limits);
    let limits = limits_path.map(load_toml).transpose()?;
    let mut limits: Limits = limits.or_else(|| existing_limits.cloned()).unwrap_or_default();
    if limits.min_disk_budget_bytes == 0 {
        limits.min_disk_budget_bytes =
            existing_limits.map_or(DEFAULT_MIN_DISK_BUDGET_BYTES, |it| it.min_disk_budget_bytes);
    }
    let existing = existing.map(|(_, committee)| committee);
    let assembled = AssembledCommittee::new(member_paths, limits, existing.as_ref())?;
    if let Some(existing) = existing {
        ensure!(
            existing.digest() == assembled.committee.digest(),
            "--output {} has other signing keys, firms or limits, and its nodes could not use the \
             new file; check the member files, or remove it to start a new committee",
            output_path.display()
        );
    }
    assembled.save(output_path)?;
    print_report(&assembled.file, &assembled.committee)
}

fn check_committee(path: &Path, member_path: Option<PathBuf>) -> Result<()> {
    let (file, committee) = CommitteeFile::load_with_committee(path)?;
    if let Some(member_path) = member_path
        && let Some(difference) = MemberFile::load(&member_path)?.find_difference(&file, &committee)
    {
        bail!("{} does not match {}: {difference}", path.display(), member_path.display());
    }
    print_report(&file, &committee)
}

fn print_report(file: &CommitteeFile, committee: &Committee) -> Result<()> {
    let max_faulty = committee.max_faulty();
    let voters = file.nodes.iter().filter(|node| committee.is_voter(node.id));
    let firms = count_nodes(voters.clone().map(|node| node.firm.clone()));
    // Two spellings of one region would overstate the tolerance.
    let regions = count_nodes(voters.map(|node| node.normalize_region()));
    print_line(format_table([
        format!("Digest:\t{}", committee.genesis_digest()),
        format!(
            "Epoch:\t{}, with {} retired",
            committee.epoch(),
            committee.first_unretired_epoch()
        ),
        format!("Nodes (n):\t{}", committee.voter_count()),
        format!("Tolerated faults (f):\t{max_faulty}"),
        format!("Quorum (q):\t{}", committee.quorum()),
        format!("Firms:\t{}", describe_groups(&firms)),
        format!("Regions:\t{}", describe_groups(&regions)),
        format!("Firms to exceed f:\t{}", describe_smallest_coalition(&firms, max_faulty)),
        format!("Regions to exceed f:\t{}", describe_smallest_coalition(&regions, max_faulty)),
    ]))
}

/// Returns each distinct group's printable name with its node count, largest first.
fn count_nodes(node_groups: impl Iterator<Item = String>) -> Vec<(String, usize)> {
    let mut counts = BTreeMap::new();
    for group in node_groups {
        *counts.entry(group.escape_debug().to_string()).or_default() += 1;
    }
    let mut groups = Vec::from_iter(counts);
    groups.sort_by_key(|&(_, node_count)| Reverse(node_count));
    groups
}

/// Lists every name, so that a misspelled region is visible.
fn describe_groups(groups: &[(String, usize)]) -> String {
    let describe_group = |(name, node_count): &(String, _)| format!("{name}: {node_count}");
    format!("{} ({})", groups.len(), Vec::from_iter(groups.iter().map(describe_group)).join(", "))
}

/// Describes the shortest prefix of `groups` that has more than `max_faulty` nodes.
fn describe_smallest_coalition(groups: &[(String, usize)], max_faulty: usize) -> String {
    let mut names = Vec::new();
    let mut total_node_count = 0;
    for (name, node_count) in groups {
        names.push(name.as_str());
        total_node_count += node_count;
        if total_node_count > max_faulty {
            break;
        }
    }
    let warning = if names.len() == 1 { "; a single point of failure" } else { "" };
    format!("{} ({total_node_count} nodes in {}{warning})", names.len(), names.join(", "))
}
