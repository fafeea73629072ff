//! `rivenhall producer`: how far a producer has come at each node of a firm.

use std::iter::once;

use anyhow::Result;
use clap::Subcommand;
use rivenhall_protocol::NodeId;
use serde::Serialize;

use crate::arguments::ProfileArgument;
use crate::output::{collect_responses, format_table, print_line};

/// Inspect producers
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Show a producer's highest delivered number on every node of the profile
    ///
    /// Pending messages are stored and acked, and wait for their certificate. A producer that has
    /// published nothing is at number 0. A node names the next free number only if it can confirm
    /// within 2 s that it has caught up with a quorum.
    Show {
        #[command(flatten)]
        profile: ProfileArgument,
        /// NAME for a producer of the profile's firm, or FIRM/NAME
        producer: String,
        /// Print one JSON object per node instead of a table
        #[arg(long)]
        json: bool,
    },
}

#[derive(Serialize)]
struct ProducerRow<'a> {
    firm: &'a str,
    producer: &'a str,
    node: NodeId,
    delivered_sequence: u64,
    pending_message_count: u64,
    next_sequence: Option<u64>,
}

impl ProducerRow<'_> {
    fn format_row(&self) -> String {
        let Self { firm, producer, node, delivered_sequence, pending_message_count, .. } = self;
        let next = self.next_sequence.map_or("unconfirmed".to_owned(), |it| it.to_string());
        format!("{firm}/{producer}\t{node}\t{delivered_sequence}\t{pending_message_count}\t{next}")
    }
}

pub(super) async fn run(Command::Show { profile, producer, json }: Command) -> Result<()> {
    let client = profile.connect_client().await?;
    let (firm, producer) = producer.split_once('/').unwrap_or((client.firm(), &producer));
    let responses = collect_responses(client.get_producer(firm, &producer.parse()?).await)?;
    let mut rows = responses.into_iter().map(|(node, status)| ProducerRow {
        firm,
        producer,
        node,
        delivered_sequence: status.delivered_sequence,
        pending_message_count: status.acked_sequence.saturating_sub(status.delivered_sequence),
        next_sequence: status.next_sequence,
    });
    if json {
        return rows.try_for_each(|row| print_line(serde_json::to_string(&row)?));
    }
    let header = "PRODUCER\tNODE\tDELIVERED\tPENDING\tNEXT".to_owned();
    print_line(format_table(once(header).chain(rows.map(|row| row.format_row()))))
}
