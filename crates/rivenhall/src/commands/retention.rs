//! `rivenhall retention`: gives up on a node or consumer that holds data, or reverts that.

use anyhow::{Result, ensure};
use clap::{ArgGroup, Subcommand};
use rivenhall_protocol::{ConsumerName, NodeId};

use crate::arguments::ProfileArgument;
use crate::output::print_line;

/// Decide whom the profile's nodes retain messages for
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Let the profile's nodes delete messages that a node or a consumer has not read
    ///
    /// This frees a full disk at the holder's expense: what is deleted, the holder can no longer
    /// read. `rivenhall status` names the holders. The decision survives restarts. It applies to
    /// these nodes only, so every firm has to abandon a node.
    #[command(group = ArgGroup::new("holder").required(true))]
    Abandon {
        #[command(flatten)]
        profile: ProfileArgument,
        /// Another node of the committee; it stays abandoned until it is reinstated
        #[arg(long, value_name = "ID", group = "holder")]
        node: Option<u16>,
        /// A named consumer; it stays abandoned until it has caught up
        #[arg(long, value_name = "NAME", group = "holder")]
        consumer: Option<ConsumerName>,
    },
    /// Retain messages for an abandoned node again
    Reinstate {
        #[command(flatten)]
        profile: ProfileArgument,
        /// The abandoned node
        #[arg(long, value_name = "ID")]
        node: u16,
    },
}

pub(super) async fn run(command: Command) -> Result<()> {
    let (Command::Abandon { profile, .. } | Command::Reinstate { profile, .. }) = &command;
    let client = profile.connect_client().await?;
    match command {
        Command::Abandon { node: Some(node), .. } => {
            let results = client.set_node_abandoned(NodeId(node), true).await;
            print_results(results, |()| format!("abandoned node {node}"))
        }
        Command::Abandon { consumer, .. } => {
            let name = consumer.expect("the argument group requires a holder");
            let results = client.abandon_consumer(name.clone()).await;
            print_results(results, |()| format!("abandoned consumer {name}"))
        }
        Command::Reinstate { node, .. } => print_results(
            client.reinstate_node(NodeId(node)).await,
            |has_deleted| match has_deleted {
                false => format!("reinstated node {node}"),
                true => format!(
                    "reinstated node {node}, but has already deleted messages that it had not \
                     released; if no peer has them, the status of node {node} asks for --rejoin"
                ),
            },
        ),
    }
}

fn print_results<T>(
    results: Vec<(NodeId, Result<T, rivenhall_client::Error>)>,
    describe_change: impl Fn(T) -> String,
) -> Result<()> {
    let (mut errors, mut output_result) = (Vec::new(), Ok(()));
    for (node, result) in results {
        match result.map(&describe_change) {
            Ok(change) => {
                output_result =
                    output_result.and(print_line(format_args!("node {node} has {change}")))
            }
            Err(error) => errors.push(error.to_string()),
        }
    }
    // A closed pipe means exit status 0, so it must not hide a node's failure.
    ensure!(errors.is_empty(), errors.join("; "));
    output_result
}
