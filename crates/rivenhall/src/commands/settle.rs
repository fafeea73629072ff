//! `rivenhall settle`: ends a recovered node's wait for a peer that does not answer (S7).

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args};
use rivenhall_protocol::{Cursor, NodeId};

use crate::arguments::ProfileArgument;
use crate::output::print_line;

/// Let a node publish again after a disk loss, although its status names a peer that it waits for
///
/// The node may have shown its subscribers messages that it has lost, and its own next message must
/// follow those. Give the latest cursor of every subscriber that has read from it. The command fails
/// until the node has delivered them all. The decision survives restarts.
#[derive(Args)]
#[command(group = ArgGroup::new("cursors").required(true))]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArgument,
    /// The recovered node, which must be in the profile
    #[arg(long, value_name = "ID")]
    node: u16,
    /// The cursor of one subscriber; repeat it for each
    #[arg(long, value_name = "C", group = "cursors")]
    cursor: Vec<String>,
    /// No subscriber has read from the node
    #[arg(long, group = "cursors")]
    no_subscribers: bool,
}

pub(super) async fn run(Arguments { profile, node, cursor: tokens, .. }: Arguments) -> Result<()> {
    let client = profile.connect_client().await?;
    ensure!(client.node_ids().contains(&NodeId(node)), "--node {node} is not in the profile");
    let mut cursor = Cursor::default();
    for token in tokens {
        cursor.merge(&Cursor::from_token(&token, client.committee())?);
    }
    client.settle_node(NodeId(node), &cursor).await?;
    print_line(format_args!("node {node} waits for no unsettled chain"))
}
