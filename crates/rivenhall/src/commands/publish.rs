//! `rivenhall publish`: one thread reads and queues messages while another prints their receipts.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use rivenhall_api::MAX_DEPENDENCY_TIMEOUT;
use rivenhall_client::{
    Client, PendingOutcome, Producer, ProducerOptions, Publication, PublishError,
};
use rivenhall_protocol::{
    Digest, Headers, InvalidInput, Limits, Member, MessageId, NodeId, ProducerName, Receipt,
    Requirement, Sequence, validate_subject,
};
use rustix::fs::{OFlags, fcntl_getfl};
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::arguments::{MIN_TIMEOUT, ProfileArgument, parse_timeout};
use crate::blocking_stream::BlockingStream;
use crate::exit_status;
use crate::input::{Framing, InvalidPayload, PayloadReader};
use crate::output::JsonLineWriter;

/// Messages whose receipt is not printed yet. This sustains 200,000 messages a second at a receipt
/// latency of 300 ms; the producer's window bounds their payloads.
const MAX_PENDING_MESSAGES: usize = 1 << 16;

const STDIN_PATH: &str = "-";

/// Publish messages, and print a receipt for each once it is certified
///
/// Messages are pipelined, and retried through backpressure and failover. Receipts are JSON lines
/// in input order. The command stops at the first message that is not certified.
///
/// With --lines, a message has no line ending or leading byte-order mark. A line is refused if it
/// is not UTF-8, or contains a NUL, a lone CR or another byte-order mark. The command publishes
/// nothing if standard input or output is closed.
///
/// A missing --after or --requires is refused after 5 s, or just before an explicit --timeout
/// passes. The profile's nodes share that time, up to 10 minutes each.
#[derive(Args)]
#[command(after_help = exit_status::HELP)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArgument,
    /// Dot-separated subject, such as settlement.order
    #[arg(long, value_name = "S", value_parser = parse_subject)]
    subject: String,
    /// Producer name, unique in the firm; repeating the command then delivers nothing twice
    #[arg(long, value_name = "NAME")]
    producer: Option<ProducerName>,
    /// Producer sequence of the first message
    #[arg(long, value_name = "N", default_value_t = 1, requires = "producer")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    first_sequence: u64,
    /// A message ID, such as 0:17, that the node must deliver first (repeatable)
    #[arg(long, value_name = "ID")]
    after: Vec<MessageId>,
    /// A producer's message that every node delivers first, even if the sender lies (repeatable)
    #[arg(long, value_name = "FIRM/PRODUCER/N")]
    requires: Vec<Requirement>,
    /// A text pair that every message of this command carries (repeatable)
    #[arg(long = "header", value_name = "KEY=VALUE", value_parser = parse_header)]
    headers: Vec<(String, String)>,
    /// Encrypt each payload, so that only these firms and the sender's own can read it
    #[arg(long, value_name = "FIRM,...", value_delimiter = ',', value_parser = parse_reader)]
    readers: Option<Vec<String>>,
    /// How long to retry without a receipt [default: 30s, and 5s for --after and --requires]
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout)]
    timeout: Option<Duration>,
    /// Send each non-empty line of UTF-8 text as one message, as it arrives
    #[arg(long)]
    lines: bool,
    /// Each file is one message, byte for byte; - is standard input
    #[arg(value_name = "FILE", default_value = STDIN_PATH)]
    files: Vec<PathBuf>,
}

/// Where a message starts in the input, and its number.
#[derive(Clone, Copy)]
struct Position {
    file_index: usize,
    line_number: u64,
    producer_sequence: u64,
}

#[derive(Serialize)]
struct ReceiptLine {
    id: MessageId,
    sender: NodeId,
    sequence: Sequence,
    producer_sequence: u64,
    fingerprint: Digest,
    duplicate: bool,
}

impl From<Receipt> for ReceiptLine {
    fn from(Receipt { id, producer_sequence, fingerprint, duplicate }: Receipt) -> Self {
        let MessageId { sender, sequence } = id;
        Self { id, sender, sequence, producer_sequence, fingerprint, duplicate }
    }
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    // A mistyped path must fail before the files in front of it are published.
    for path in arguments.files.iter().filter(|path| !is_stdin(path)) {
        path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
    }
    if arguments.files.iter().any(|path| is_stdin(path)) {
        open_stdin().context("cannot read standard input")?;
    }
    let headers = Headers::from_pairs(arguments.headers.clone())?;
    let output = JsonLineWriter::new()?;
    let client = arguments.profile.connect_client().await?;
    let options = arguments.create_producer_options(client.node_ids().len());
    let producer = client.create_producer(options)?;

    let arguments = Arc::new(arguments);
    let (sender, receiver) = mpsc::channel(MAX_PENDING_MESSAGES);
    let queueing = queue_messages(arguments.clone(), headers, producer, client, sender);
    let reader = tokio::task::spawn_blocking(|| Handle::current().block_on(queueing));
    print_receipts(&arguments, receiver, output).await?;
    // An input error is reported after the receipts of the messages before it.
    reader.await?
}

/// Blocks on its input, so it needs a thread of its own.
async fn queue_messages(
    arguments: Arc<Arguments>,
    headers: Headers,
    producer: Producer,
    client: Client,
    outcomes: mpsc::Sender<(Position, PendingOutcome)>,
) -> Result<()> {
    let mut producer_sequence = arguments.first_sequence;
    for (file_index, path) in arguments.files.iter().enumerate() {
        let source = open_input(path).with_context(|| {
            let remedy = arguments.describe_continuation(producer_sequence);
            format!("cannot open {}{remedy}", path.display())
        })?;
        let mut reader =
            PayloadReader::new(source, arguments.get_framing(), Limits::MAX_PAYLOAD_BYTES);
        while let Some(payload) = reader.read_payload().transpose() {
            let position =
                Position { file_index, line_number: reader.line_number(), producer_sequence };
            let size_bytes = match payload.as_ref().map_err(|error| error.downcast_ref()) {
                Ok(payload) => payload.len(),
                Err(Some(InvalidPayload::Oversized { .. })) => usize::MAX,
                Err(_) => 0,
            };
            let max_payload_bytes = client.resolve_payload_limit(size_bytes).await;
            let payload = if size_bytes > max_payload_bytes {
                Err(InvalidPayload::Oversized { max_payload_bytes }.into())
            } else {
                payload
            };
            let payload = payload.with_context(|| {
                arguments.describe_position(position)
                    + &arguments.describe_continuation(producer_sequence)
            })?;
            producer_sequence += 1;
            let publication = Publication {
                subject: arguments.subject.clone(),
                payload: payload.into(),
                headers: headers.clone(),
                readers: arguments.readers.clone(),
                requires: arguments.requires.clone(),
                after: arguments.after.clone(),
            };
            // Reserved first, so that nothing is published once the receiver is gone.
            outcomes.reserve().await?.send((position, producer.publish(publication).await));
        }
    }
    Ok(())
}

async fn print_receipts(
    arguments: &Arguments,
    mut outcomes: mpsc::Receiver<(Position, PendingOutcome)>,
    mut output: JsonLineWriter,
) -> Result<()> {
    while let Some((position, outcome)) = output.flush_if_pending(outcomes.recv()).await? {
        let outcome = output.flush_if_pending(outcome).await?;
        let certified = outcome.into_result().map_err(|error| {
            let context = arguments.describe_failure(position, &error);
            anyhow::Error::new(error).context(context)
        })?;
        output.write_line(&ReceiptLine::from(certified.receipt))?;
    }
    output.flush()
}

impl Arguments {
    fn get_framing(&self) -> Framing {
        if self.lines { Framing::Lines } else { Framing::Whole }
    }

    fn create_producer_options(&self, node_count: usize) -> ProducerOptions {
        let (name, first_sequence) = (self.producer.clone(), self.first_sequence);
        let mut options = ProducerOptions { name, first_sequence, ..ProducerOptions::default() };
        if let Some(timeout) = self.timeout {
            options.timeout = timeout;
            options.dependency_timeout = timeout;
        }
        // The nodes wait for a dependency one after another, and the user sets the total.
        let timeout_per_node = options.dependency_timeout / node_count as u32;
        options.dependency_timeout = timeout_per_node.clamp(MIN_TIMEOUT, MAX_DEPENDENCY_TIMEOUT);
        options
    }

    fn describe_position(&self, Position { file_index, line_number, .. }: Position) -> String {
        let path = &self.files[file_index];
        let name = if is_stdin(path) { "standard input".into() } else { path.to_string_lossy() };
        if self.lines { format!("line {line_number} of {name}") } else { name.into_owned() }
    }

    /// Without its number, a message that equals an earlier one would count as a retry of that.
    fn describe_continuation(&self, producer_sequence: u64) -> String {
        let remedy = format!(" (to continue from here, pass --first-sequence {producer_sequence})");
        if self.producer.is_some() { remedy } else { String::new() }
    }

    fn describe_failure(&self, position: Position, error: &PublishError) -> String {
        let remedy = match (error, &self.producer) {
            (PublishError::Refused(failure), _) => match failure.reason.root_cause().code() {
                // The number itself is the cause.
                "SEQUENCE_CONFLICT" | "SEQUENCE_GAP" | "TOO_OLD_TO_COMPARE" => "",
                _ => &self.describe_continuation(position.producer_sequence),
            },
            (PublishError::Unknown(_), Some(_)) => {
                " (repeat the command; nothing is delivered twice)"
            }
            (PublishError::Unknown(_), None) => {
                " (without --producer, a retry may deliver it twice)"
            }
        };
        self.describe_position(position) + remedy
    }
}

fn parse_subject(subject: &str) -> Result<String, InvalidInput> {
    validate_subject(subject).map(|()| subject.to_owned())
}

fn parse_header(pair: &str) -> Result<(String, String), InvalidInput> {
    let create_error = || InvalidInput::new("header", pair, "expected KEY=VALUE");
    pair.split_once('=').map(|(key, value)| (key.into(), value.into())).ok_or_else(create_error)
}

fn parse_reader(firm: &str) -> Result<String, InvalidInput> {
    Member::validate_firm_name(firm.trim()).map(|()| firm.trim().to_owned())
}

fn is_stdin(path: &Path) -> bool {
    path == Path::new(STDIN_PATH)
}

fn open_input(path: &Path) -> io::Result<Box<dyn BufRead + Send>> {
    if is_stdin(path) {
        return Ok(Box::new(BufReader::new(BlockingStream(open_stdin()?))));
    }
    Ok(Box::new(BufReader::new(File::open(path)?)))
}

/// `Stdin` would report `EBADF` as the end of the input, which is an empty message.
fn open_stdin() -> io::Result<File> {
    let input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    if input.metadata()?.is_dir() || fcntl_getfl(&input)? & OFlags::RWMODE == OFlags::WRONLY {
        return Err(io::Error::other("it is closed, a directory, or open only for writing"));
    }
    Ok(input)
}
