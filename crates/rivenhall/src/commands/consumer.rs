//! `rivenhall consumer`: the named consumers of a firm's nodes.

use std::iter::once;

use anyhow::{Context, Result};
use clap::Subcommand;
use rivenhall_api::decode_cursor;
use rivenhall_client::{ConsumerStatus, SubscribeOptions};
use rivenhall_protocol::{Committee, ConsumerName, Cursor, NodeId};
use serde::Serialize;

use crate::arguments::ProfileArgument;
use crate::output::{collect_responses, format_table, print_line};

/// Inspect named consumers, or commit for one
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Show each consumer's cursor and lag on every node of the profile
    ///
    /// The lag counts the delivered messages that the consumer has not committed. The state
    /// "blocking" marks the consumer that holds a node's oldest unreleased message, and
    /// "node-behind" one that has caught up with a node that is not current. No client has
    /// committed for a "never-connected" one, and an "abandoned" one holds nothing until it has
    /// caught up. Any other is "current" or "behind".
    List {
        #[command(flatten)]
        profile: ProfileArgument,
        /// Print one JSON object per consumer and node instead of a table
        #[arg(long)]
        json: bool,
    },
    /// Let the nodes delete what a consumer has processed
    ///
    /// Returns once the cursor is durable on every reachable node. A cursor never moves back.
    Commit {
        #[command(flatten)]
        profile: ProfileArgument,
        /// A consumer that node.toml declares
        name: ConsumerName,
        /// The cursor of the last line that is processed
        cursor: String,
    },
}

#[derive(Serialize)]
struct ConsumerRow {
    consumer: String,
    node: NodeId,
    lag_message_count: u64,
    state: &'static str,
    cursor: String,
}

impl ConsumerRow {
    fn new(node: NodeId, status: ConsumerStatus, committee: &Committee) -> Result<Self> {
        let state = match status {
            ConsumerStatus { abandoned: true, .. } => "abandoned",
            ConsumerStatus { never_connected: true, .. } => "never-connected",
            ConsumerStatus { lag_message_count: 0, node_current: false, .. } => "node-behind",
            ConsumerStatus { lag_message_count: 0, .. } => "current",
            ConsumerStatus { blocking: true, .. } => "blocking",
            _ => "behind",
        };
        Ok(Self {
            consumer: status.name,
            node,
            lag_message_count: status.lag_message_count,
            state,
            cursor: decode_cursor(&status.cursor)?.to_token(committee),
        })
    }

    fn format_row(&self) -> String {
        let Self { consumer, node, lag_message_count, state, cursor } = self;
        format!("{consumer}\t{node}\t{lag_message_count}\t{state}\t{cursor}")
    }
}

pub(super) async fn run(command: Command) -> Result<()> {
    match command {
        Command::List { profile, json } => list_consumers(profile, json).await,
        Command::Commit { profile, name, cursor } => commit_cursor(profile, name, &cursor).await,
    }
}

async fn commit_cursor(profile: ProfileArgument, name: ConsumerName, token: &str) -> Result<()> {
    let (client, timeout) = (profile.connect_client().await?, SubscribeOptions::default().timeout);
    let cursor = Cursor::from_token(token, client.committee())?;
    let consumer = client.open_consumer(name, timeout).await?;
    consumer.commit(&cursor)?;
    consumer.flush(timeout).await.context("cannot commit the cursor")
}

async fn list_consumers(profile: ProfileArgument, json: bool) -> Result<()> {
    let client = profile.connect_client().await?;
    let mut rows = Vec::new();
    for (node, consumers) in collect_responses(client.list_consumers().await)? {
        for status in consumers {
            rows.push(ConsumerRow::new(node, status, client.committee())?);
        }
    }
    rows.sort_by(|first, second| first.consumer.cmp(&second.consumer));
    if json {
        return rows.iter().try_for_each(|row| print_line(serde_json::to_string(row)?));
    }
    let header = "CONSUMER\tNODE\tLAG\tSTATE\tCURSOR".to_owned();
    print_line(format_table(once(header).chain(rows.iter().map(ConsumerRow::format_row))))
}
