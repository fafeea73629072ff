//! `rivenhall subscribe`: prints delivered messages as JSON lines.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::{Args, ValueEnum};
use futures::future::OptionFuture;
use rivenhall_client::{
    Client, Consumer, DeliveredMessage, Error, NodeTime, SubscribeOptions, Subscriber,
};
use rivenhall_node::register_stop_signals;
use rivenhall_protocol::{
    ConsumerName, Cursor, Digest, MessageId, NodeId, Sequence, SubjectPattern,
};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::subscribe_exec::CommandRunner;
use crate::arguments::{ProfileArgument, parse_node_time, parse_shell_command, parse_timeout};
use crate::exit_status;
use crate::output::JsonLineWriter;
use crate::output_sync::OutputKind;

/// With `--consumer`, a killed process prints about this much of its output again.
pub(super) const COMMIT_INTERVAL: Duration = Duration::from_millis(200);

/// How long a stop signal leaves for the reader of a pipe, or for `--exec`, to take the last lines.
pub(super) const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// Print delivered messages as JSON lines, each once and after its dependencies
///
/// Starts at the first message unless given a cursor, and follows new messages. Each line has a
/// cursor that resumes after it on any node. A payload that is not UTF-8 is in payload_base64.
/// A private message has no payload unless its access is "decrypted".
///
/// --since goes by when the serving node has delivered a message, so its timestamp may be earlier.
/// A time before that node's upgrade to 0.2.0 gives all messages from before the upgrade. A time
/// before the oldest retained message needs --from earliest.
///
/// --consumer commits five times a second and at the end. A line counts once it is synced to a
/// file, read from a pipe or a Unix stream socket, or written to a terminal or /dev/null. Any other
/// output is refused. With --subject, commits pass the last line, so resume without --cursor unless
/// the node has lost its disk.
///
/// --exec runs one /bin/sh command at a time, with 10 ms or at most about 8 MiB of lines as its
/// input. After SIGTERM, a running command has 5 s to finish.
///
/// When it appends to a file, the command first removes a partial last line. It only ends that line
/// if another process has locked the file, and starts with an empty line if it may not read the
/// file. A kill leaves a partial line in a pipe only above fs.pipe-max-size. There and in a socket,
/// the next command that inherits the output first ends that line.
///
/// At SIGINT or SIGTERM it commits what was read, and exits 0. It exits 1 if that cuts --until,
/// --count or --idle-timeout short, or if a full pipe blocks it for 10 s. It also fails if no node
/// is reachable for 30 s (120 s if a node has a queue of TLS handshakes), or with --idle-timeout if
/// none becomes current within 8 s.
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArgument,
    /// Resume after this cursor, as printed by subscribe or status
    #[arg(long, value_name = "C")]
    cursor: Option<String>,
    /// Print only the messages that this cursor covers, which are the same at every firm, and exit
    #[arg(long, value_name = "C")]
    until: Option<String>,
    /// Resume from this consumer's cursor, unless given another, and commit what is printed. The
    /// nodes keep every message until it is committed; node.toml must declare the name
    #[arg(long, value_name = "NAME")]
    consumer: Option<ConsumerName>,
    /// Where to start
    #[arg(long, value_name = "POSITION")]
    from: Option<StartPosition>,
    /// Start at a time of the node's clock, such as 2027-01-10T09:30:00Z, or that long ago, such as
    /// 15m. A consumer that has committed resumes instead
    #[arg(long, value_name = "TIME|DURATION", value_parser = parse_node_time, conflicts_with = "cursor")]
    since: Option<NodeTime>,
    /// Instead of printing lines, pass each group of them to this shell command's standard input.
    /// A group is committed once the command has exited with status 0; any other status is an error
    #[arg(long = "exec", value_name = "COMMAND", value_parser = parse_shell_command)]
    command: Option<String>,
    /// Print only matching subjects: * matches one token, a final > one or more (repeatable)
    #[arg(long = "subject", value_name = "PATTERN")]
    subjects: Vec<SubjectPattern>,
    /// Exit after this many messages
    #[arg(long = "count", value_name = "N")]
    message_count: Option<u64>,
    /// Exit once no message has arrived for this long, such as 2s. Fails if no node is current
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout, conflicts_with = "until")]
    idle_timeout: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum StartPosition {
    /// Skip the messages that are already deleted, instead of failing
    Earliest,
    /// Skip the messages that are already delivered. A consumer that has committed resumes instead
    Latest,
}

#[derive(Serialize)]
pub(super) struct MessageLine<'a> {
    id: MessageId,
    sender: NodeId,
    sequence: Sequence,
    firm: &'a str,
    producer: &'a str,
    producer_sequence: u64,
    fingerprint: Digest,
    subject: &'a str,
    requires: Vec<String>,
    headers: BTreeMap<&'a str, &'a str>,
    timestamp: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    readers: Option<&'a [String]>,
    /// Only for a private message.
    #[serde(skip_serializing_if = "Option::is_none")]
    access: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rejection: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_base64: Option<String>,
    cursor: String,
}

impl<'a> MessageLine<'a> {
    pub(super) fn new(message: &'a DeliveredMessage, cursor: String) -> Self {
        let id = message.id();
        let bytes = message.access().is_readable().then(|| message.payload());
        let payload = bytes.and_then(|bytes| str::from_utf8(bytes).ok());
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
            headers: message.headers().iter().collect(),
            timestamp: message
                .timestamp()
                .map(|time| humantime::format_rfc3339_millis(time).to_string()),
            readers: message.readers(),
            access: message.readers().map(|_| message.access().code()),
            rejection: message.access().get_rejection().map(ToString::to_string),
            payload,
            payload_base64: bytes
                .filter(|_| payload.is_none())
                .map(|it| BASE64_STANDARD.encode(it)),
            cursor,
        }
    }
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    let is_from_latest = arguments.from == Some(StartPosition::Latest);
    ensure!(
        !is_from_latest || (arguments.cursor.is_none() && arguments.since.is_none()),
        "--from latest conflicts with --cursor and --since; pass only one of them"
    );
    let client = arguments.profile.connect_client().await?;
    let committee = client.committee();
    let parse_cursor = |token: String| Cursor::from_token(&token, committee);
    let cursor = arguments.cursor.map(parse_cursor).transpose()?;
    let options = SubscribeOptions {
        until: arguments.until.map(parse_cursor).transpose()?,
        idle_timeout: arguments.idle_timeout,
        subjects: arguments.subjects,
        request_fingerprints: true,
        ..SubscribeOptions::default()
    };
    let is_bounded = options.until.is_some()
        || options.idle_timeout.is_some()
        || arguments.message_count.is_some();
    let node_timeout = options.timeout;
    let is_committing_stdout = arguments.consumer.is_some() && arguments.command.is_none();
    let output_kind = is_committing_stdout.then(OutputKind::from_stdout).transpose()?;
    let consumer = arguments.consumer.map(|name| client.open_consumer(name, node_timeout));
    let consumer = OptionFuture::from(consumer).await.transpose()?;
    let committed =
        consumer.as_ref().map(Consumer::get_cursor).filter(|it| *it != Cursor::default());
    let cursor = match (cursor.or(committed), arguments.since) {
        (Some(cursor), _) => cursor,
        (None, Some(time)) => client.find_cursor(time, node_timeout).await?,
        (None, None) if is_from_latest => client.get_current_cursor(node_timeout).await?,
        (None, None) => Cursor::default(),
    };
    let from_earliest = arguments.from == Some(StartPosition::Earliest);
    let subscriber = client.subscribe(SubscribeOptions { cursor, from_earliest, ..options })?;

    // With nothing to commit or to wait for, a signal ends the process as usual.
    let has_shutdown = consumer.is_some() || arguments.command.is_some();
    let mut stop_signal = has_shutdown.then(watch_stop_signals).transpose()?;
    let stop = OptionFuture::from(stop_signal.as_mut().map(mpsc::Receiver::recv));
    let (client, remaining_count) = (&client, arguments.message_count.unwrap_or(u64::MAX));
    let is_stopped = if let Some(command) = &arguments.command {
        let runner = CommandRunner {
            command,
            client,
            subscriber,
            consumer: consumer.as_ref(),
            remaining_count,
        };
        let result = runner.run(stop).await;
        if let (Err(_), Some(consumer)) = (&result, &consumer) {
            // Otherwise the groups before the failure would be repeated too.
            let _ = consumer.flush(STOP_TIMEOUT).await;
        }
        result?
    } else {
        let (consumer, output) = (output_kind.zip(consumer.as_ref()), JsonLineWriter::new()?);
        let mut printer =
            Printer { client, subscriber, consumer, output, commit_time: Instant::now() };
        tokio::select! {
            result = printer.print_messages(remaining_count) => result.map(|()| false)?,
            Some(_) = stop => {
                // Lines that a stalled reader leaves in the pipe stay uncommitted.
                timeout(STOP_TIMEOUT, printer.commit_output()).await.unwrap_or(Ok(()))?;
                true
            }
        }
    };
    drop(stop_signal);
    if let Some(consumer) = consumer {
        consumer.flush(node_timeout).await.context("cannot commit the printed messages")?;
    }
    ensure!(!(is_stopped && is_bounded), "stopped by a signal before the last requested message");
    Ok(())
}

/// Reports a stop signal. Ends the process unless the receiver is dropped soon afterwards, because
/// a write to a full pipe blocks the thread that would notice the signal.
fn watch_stop_signals() -> Result<mpsc::Receiver<()>> {
    let (stop_signal, (sender, receiver)) = (register_stop_signals()?, mpsc::channel(1));
    tokio::spawn(async move {
        stop_signal.await;
        let _ = sender.try_send(());
        if timeout(2 * STOP_TIMEOUT, sender.closed()).await.is_err() {
            exit_status::exit_with_error("stopped by a signal while standard output was full");
        }
    });
    Ok(receiver)
}

/// Whenever it waits, every message that `subscriber` has returned is in `output`.
struct Printer<'a> {
    client: &'a Client,
    subscriber: Subscriber,
    consumer: Option<(OutputKind, &'a Consumer)>,
    output: JsonLineWriter,
    /// When the next commit is due.
    commit_time: Instant,
}

impl Printer<'_> {
    async fn print_messages(&mut self, message_count: u64) -> Result<()> {
        for _ in 0..message_count {
            // Timers and commits are handled once per response.
            let message = match self.subscriber.try_read_message() {
                None => self.read_message().await?,
                message => message,
            };
            let Some(message) = message else { break };
            let cursor = self.subscriber.cursor().to_token(self.client.committee());
            self.output.write_line(&MessageLine::new(&message, cursor))?;
        }
        self.commit_output().await
    }

    /// Also commits while it waits, since the cursor advances past filtered messages. Returns `None`
    /// at `--until` or `--idle-timeout`.
    async fn read_message(&mut self) -> Result<Option<DeliveredMessage>> {
        loop {
            if self.commit_time <= Instant::now() {
                self.commit_output().await?;
                // A backlog never makes the read wait, and a stop signal must still be noticed.
                tokio::task::yield_now().await;
            }
            let read = self.output.flush_if_pending(self.subscriber.read_message());
            if let Ok(message) = timeout_at(self.commit_time, read).await {
                return match message? {
                    Err(Error::EndOfSubscription) => Ok(None),
                    result => result.map(Some).map_err(explain_error),
                };
            }
        }
    }

    async fn commit_output(&mut self) -> Result<()> {
        self.output.flush()?;
        if let Some((output_kind, consumer)) = &self.consumer
            && !consumer.get_cursor().includes(self.subscriber.cursor())
        {
            output_kind.sync_output().await?;
            consumer.commit(self.subscriber.cursor())?;
        }
        self.commit_time = Instant::now() + COMMIT_INTERVAL;
        Ok(())
    }
}

pub(super) fn explain_error(error: Error) -> anyhow::Error {
    match error {
        Error::Deleted(_) => anyhow!("{error}; pass --from earliest to skip what is deleted"),
        _ => error.into(),
    }
}
