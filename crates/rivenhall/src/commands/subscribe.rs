//! `rivenhall subscribe`: prints delivered messages as JSON lines.

use std::time::Duration;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use rivenhall_api::decode_cursor;
use rivenhall_client::{Client, DeliveredMessage, SubscribeOptions, Subscriber};
use rivenhall_protocol::{Cursor, Digest, MessageId, NodeId, Sequence, SubjectPattern};
use serde::Serialize;
use tokio::time::timeout;

use crate::arguments::{ProfileArgument, parse_timeout};
use crate::output::JsonLineWriter;

/// Print delivered messages as JSON lines, each once and after its dependencies
///
/// Starts at the first message unless given a cursor, and follows new messages. Each line has a
/// cursor that resumes after it on any node. A payload that is not UTF-8 is in payload_base64.
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArgument,
    /// Resume after this cursor, as printed by subscribe or status
    #[arg(long, value_name = "C")]
    cursor: Option<String>,
    /// Print only matching subjects: * matches one token, a final > one or more (repeatable)
    #[arg(long = "subject", value_name = "PATTERN")]
    subjects: Vec<SubjectPattern>,
    /// Exit after this many messages
    #[arg(long = "count", value_name = "N")]
    message_count: Option<u64>,
    /// Exit once no message has arrived for this long, such as 2s
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout)]
    idle_timeout: Option<Duration>,
}

#[derive(Serialize)]
struct MessageLine<'a> {
    id: MessageId,
    sender: NodeId,
    sequence: Sequence,
    firm: &'a str,
    producer: &'a str,
    producer_sequence: u64,
    fingerprint: Digest,
    subject: &'a str,
    requires: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_base64: Option<String>,
    cursor: String,
}

impl<'a> MessageLine<'a> {
    fn new(message: &'a DeliveredMessage, cursor: String) -> Self {
        let id = message.id();
        let payload = str::from_utf8(message.payload()).ok();
        Self {
            id,
            sender: id.sender,
            sequence: id.sequence,
            firm: message.firm(),
            producer: message.producer(),
            producer_sequence: message.producer_sequence(),
            fingerprint: message.fingerprint(),
            subject: message.subject(),
            requires: message.requires().iter().map(ToString::to_string).collect(),
            payload,
            payload_base64: payload.is_none().then(|| BASE64_STANDARD.encode(message.payload())),
            cursor,
        }
    }
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.profile.connect_client().await?;
    let committee = client.committee();
    let cursor = arguments.cursor.map(|token| Cursor::from_token(&token, committee)).transpose()?;
    let mut subscriber = client.subscribe(SubscribeOptions {
        cursor: cursor.unwrap_or_default(),
        subjects: arguments.subjects,
        ..SubscribeOptions::default()
    })?;
    let idle_timeout = arguments.idle_timeout.unwrap_or(Duration::MAX);

    let mut output = JsonLineWriter::new();
    for _ in 0..arguments.message_count.unwrap_or(u64::MAX) {
        let read = read_until_idle(&client, &mut subscriber, idle_timeout);
        let Some(message) = output.flush_if_pending(read).await?? else { break };
        output.write_line(&MessageLine::new(&message, subscriber.cursor().to_token(committee)))?;
    }
    output.flush()
}

/// Returns `None` once `idle_timeout` has passed and the subscription covers what the node had
/// delivered by then. An unreachable or stalled node must not look like the end of the messages.
async fn read_until_idle(
    client: &Client,
    subscriber: &mut Subscriber,
    idle_timeout: Duration,
) -> Result<Option<DeliveredMessage>> {
    let mut end_cursor = None;
    loop {
        if let Ok(message) = timeout(idle_timeout, subscriber.read_message()).await {
            return Ok(Some(message?));
        }
        let status = client.get_status().await.context("no node is reachable at --idle-timeout")?;
        if subscriber.cursor().includes(end_cursor.get_or_insert(decode_cursor(&status.delivered)?))
        {
            return Ok(None);
        }
    }
}
