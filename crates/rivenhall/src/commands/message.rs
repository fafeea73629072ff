//! `rivenhall message`: finds one delivered message.

use anyhow::Result;
use clap::Subcommand;
use rivenhall_protocol::MessageKey;

use super::subscribe::MessageLine;
use crate::arguments::ProfileArgument;
use crate::output::print_line;

/// Find a delivered message
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Print one message from a node's log or archive, as subscribe prints it
    Get {
        #[command(flatten)]
        profile: ProfileArgument,
        /// The message, such as 0:17 or firm-0/payments/3
        #[arg(value_name = "ID|FIRM/PRODUCER/NUMBER")]
        message: MessageKey,
    },
}

pub(super) async fn run(Command::Get { profile, message }: Command) -> Result<()> {
    let client = profile.connect_client().await?;
    let (message, cursor) = client.get_message_with_cursor(message).await?;
    print_line(serde_json::to_string(&MessageLine::new(
        &message,
        cursor.to_token(client.committee()),
    ))?)
}
