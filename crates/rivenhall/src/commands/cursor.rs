//! `rivenhall cursor`: converts, compares and merges cursors, and finds and removes orphaned entries.

use std::cmp::Ordering;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::Subcommand;
use rivenhall_api::{CommitteeFile, StatusReport};
use rivenhall_protocol::{Committee, Cursor, MessageId, Sequence, format_nodes};

use crate::arguments::ProfileArgument;
use crate::output::{print_diagnostic, print_line};

/// Encode, decode, compare, merge or check cursors
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Print the cursor that covers each ID and the earlier messages of its sender
    Encode {
        /// The committee file, such as DIR/committee.toml
        #[arg(long, value_name = "FILE")]
        committee: PathBuf,
        /// An entry of a gRPC cursor, as SENDER:SEQUENCE; without any, the cursor covers nothing
        #[arg(value_name = "ID")]
        ids: Vec<MessageId>,
    },
    /// Print the last message of each sender that CURSOR covers, as one SENDER:SEQUENCE per line
    Decode {
        /// The committee file, such as DIR/committee.toml
        #[arg(long, value_name = "FILE")]
        committee: PathBuf,
        cursor: String,
    },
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
    /// Report the entries of CURSOR that a node has not delivered, and a subscription waits for
    ///
    /// An entry is orphaned if its sender has equivocated, and every other node that is not
    /// abandoned reports that it has not delivered it. Any other entry is pending. Prints the cursor
    /// if none remains, and fails otherwise.
    Check {
        #[command(flatten)]
        profile: ProfileArgument,
        /// Lower each orphaned entry to the last message of its sender that is delivered
        #[arg(long)]
        remove_orphans: bool,
        cursor: String,
    },
}

pub(super) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Encode { committee, ids } => {
            let (_, committee) = CommitteeFile::load_with_committee(committee)?;
            let cursor = Cursor::from_iter(ids);
            cursor.validate(&committee)?;
            print_line(cursor.to_token(&committee))
        }
        Command::Decode { committee, cursor } => {
            let (_, cursors) = parse_cursors(&committee, &[cursor])?;
            cursors[0].entries().try_for_each(print_line)
        }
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
        Command::Check { profile, remove_orphans, cursor } => {
            let client = profile.connect_client().await?;
            let cursor = Cursor::from_token(&cursor, client.committee())?;
            let status = StatusReport::new(client.get_status().await?, client.committee())?;
            print_line(check_cursor(&cursor, &status, remove_orphans)?.to_token(client.committee()))
        }
    }
}

/// A range is orphaned if its sender has equivocated, the node is ready and not lagging, and no node
/// may have more of that chain.
fn check_cursor(cursor: &Cursor, status: &StatusReport, remove_orphans: bool) -> Result<Cursor> {
    let (mut checked, mut errors) = (Cursor::default(), Vec::new());
    for id in cursor.entries() {
        let member = &status.members[id.sender.index()];
        let delivered =
            MessageId { sequence: id.sequence.min(Sequence(member.delivered_count)), ..id };
        checked.advance(delivered);
        if delivered == id {
            continue;
        }
        let range = format!("messages {}:{} to {id}", id.sender, member.delivered_count + 1);
        // Removing an entry that is merely late would show its messages twice.
        if !(status.ready && member.equivocating && member.known_height == member.delivered_height)
        {
            errors.push(format!(
                "{range} are pending at node {}; see `rivenhall status`",
                status.node
            ));
        } else if !member.possible_sources.is_empty() {
            errors.push(format!(
                "{range} are pending: {} may have them; start or abandon each, and try again",
                format_nodes(&member.possible_sources)
            ));
        } else if remove_orphans {
            print_diagnostic(format_args!("removed the orphaned {range}; reverse their effects"));
        } else {
            errors.push(format!("{range} are orphaned; pass --remove-orphans"));
        }
    }
    if !errors.is_empty() {
        bail!(errors.join("\n"));
    }
    Ok(checked)
}

fn parse_cursors(committee_path: &Path, tokens: &[String]) -> Result<(Committee, Vec<Cursor>)> {
    let (_, committee) = CommitteeFile::load_with_committee(committee_path)?;
    let cursors = tokens.iter().map(|token| Cursor::from_token(token, &committee));
    let cursors = cursors.collect::<Result<_, _>>()?;
    Ok((committee, cursors))
}
