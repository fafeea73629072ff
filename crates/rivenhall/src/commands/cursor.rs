//! `rivenhall cursor`: compares and merges cursors, without a node.

use std::cmp::Ordering;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Subcommand;
use rivenhall_api::CommitteeFile;
use rivenhall_protocol::{Committee, Cursor};

use crate::output::print_line;

/// Compare or merge cursors
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Print whether FIRST is equal to, ahead of, behind or concurrent with SECOND
    Compare {
        /// The committee file, such as DIR/committee.toml
        #[arg(long, value_name = "FILE")]
        committee: PathBuf,
        first: String,
        second: String,
    },
    /// Print the cursor that covers everything that any CURSOR covers
    Merge {
        /// The committee file, such as DIR/committee.toml
        #[arg(long, value_name = "FILE")]
        committee: PathBuf,
        #[arg(value_name = "CURSOR", required = true)]
        cursors: Vec<String>,
    },
}

pub(super) fn run(command: Command) -> Result<()> {
    match command {
        Command::Compare { committee, first, second } => {
            let (_, cursors) = parse_cursors(&committee, &[first, second])?;
            print_line(match cursors[0].partial_cmp(&cursors[1]) {
                Some(Ordering::Equal) => "equal",
                Some(Ordering::Greater) => "ahead",
                Some(Ordering::Less) => "behind",
                None => "concurrent",
            })
        }
        Command::Merge { committee, cursors } => {
            let (committee, cursors) = parse_cursors(&committee, &cursors)?;
            let merged: Cursor = cursors.iter().flat_map(Cursor::entries).collect();
            print_line(merged.to_token(&committee))
        }
    }
}

fn parse_cursors(committee_path: &Path, tokens: &[String]) -> Result<(Committee, Vec<Cursor>)> {
    let (_, committee) = CommitteeFile::load_with_committee(committee_path)?;
    let cursors = tokens.iter().map(|token| Cursor::from_token(token, &committee));
    let cursors = cursors.collect::<Result<_, _>>()?;
    Ok((committee, cursors))
}
