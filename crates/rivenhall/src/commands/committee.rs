//! `rivenhall committee`: validates a committee file and reports its fault tolerance.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use rivenhall_api::CommitteeFile;

use crate::output::{format_table, print_line};

/// Inspect a committee file
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Validate a committee file, and print its digest and fault tolerance
    ///
    /// Members compare the digest to confirm that they have the same keys, firms and limits. The
    /// committee tolerates f faulty nodes; the report names the fewest firms and regions that
    /// together have more.
    Check {
        /// The committee file, such as DIR/committee.toml
        file: PathBuf,
    },
}

pub(super) fn run(Command::Check { file }: Command) -> Result<()> {
    let (file, committee) = CommitteeFile::load_with_committee(file)?;
    let max_faulty = committee.max_faulty();
    let firms = count_nodes(file.nodes.iter().map(|node| node.firm.clone()));
    // Two spellings of one region would overstate the tolerance.
    let regions = count_nodes(file.nodes.iter().map(|node| node.normalize_region()));
    print_line(format_table([
        format!("Digest:\t{}", committee.digest()),
        format!("Nodes (n):\t{}", committee.size()),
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
