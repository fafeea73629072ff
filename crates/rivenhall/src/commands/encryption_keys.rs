//! `rivenhall committee keys`: the firms' current encryption keys.

use std::iter::once;

use anyhow::Result;
use clap::Args;
use rivenhall_client::ProducerOptions;

use crate::arguments::ProfileArgument;
use crate::output::{format_table, print_line};

/// Show each firm's encryption key, as a quorum attests it now
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArgument,
    /// Print one JSON object, by firm, instead of a table
    #[arg(long)]
    json: bool,
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.profile.connect_client().await?;
    let keys = client.get_encryption_keys(ProducerOptions::default().timeout).await?;
    if arguments.json {
        return print_line(serde_json::to_string(&keys)?);
    }
    let rows = client.committee().firm_names().map(|firm| match keys.get(firm) {
        Some(key) => format!("{firm}\t{}\t{}", key.version, hex::encode(key.public_key)),
        None => format!("{firm}\t-\t-"),
    });
    print_line(format_table(once("FIRM\tVERSION\tPUBLIC KEY".to_owned()).chain(rows)))
}
