//! Standard output and standard error, without the panic of `println!` on a closed pipe.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use rivenhall_client::{Error, NodeId};
use serde::Serialize;
use tabwriter::TabWriter;

use crate::blocking_stream::write_blocking;
use crate::output_file::prepare_output_file;
use crate::output_pipe::{LineOutput, PIPE_CAPACITY_BYTES};

/// The reader of standard output has exited, as `head` does.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub(crate) struct OutputClosed;

/// Writes one JSON value per line: in large writes under load, and at once when idle.
pub(crate) struct JsonLineWriter {
    stdout: BufWriter<LineOutput>,
    /// Passed to `stdout` in one piece, so that every write ends with a line.
    line: Vec<u8>,
    _file_lock: Option<File>,
}

impl JsonLineWriter {
    pub(crate) fn new() -> Result<Self> {
        let _file_lock = prepare_output_file().context("cannot append to standard output")?;
        let stdout = BufWriter::with_capacity(
            PIPE_CAPACITY_BYTES,
            LineOutput::new().map_err(convert_write_error)?,
        );
        Ok(Self { stdout, line: Vec::new(), _file_lock })
    }

    pub(crate) fn write_line(&mut self, value: &impl Serialize) -> Result<()> {
        self.line.clear();
        serde_json::to_writer(&mut self.line, value)?;
        self.line.push(b'\n');
        self.stdout.write_all(&self.line).map_err(convert_write_error)
    }

    pub(crate) fn flush(&mut self) -> Result<()> {
        self.stdout.flush().map_err(convert_write_error)
    }

    /// Awaits `future`, and flushes first unless it is ready.
    pub(crate) async fn flush_if_pending<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        // Tokio's cooperative scheduling would report a ready future as pending every 128 polls.
        let mut future = pin!(tokio::task::unconstrained(future));
        if let Some(value) = future.as_mut().now_or_never() {
            return Ok(value);
        }
        self.flush()?;
        Ok(future.await)
    }
}

pub(crate) fn print_line(line: impl Display) -> Result<()> {
    // A write through `Stdout` itself succeeds after EBADF.
    let stdout = io::stdout().lock();
    let file = File::from(stdout.as_fd().try_clone_to_owned().map_err(convert_write_error)?);
    write_blocking(file, format!("{line}\n").as_bytes()).map_err(convert_write_error)
}

/// Writes to standard error. A failure to do so cannot be reported anywhere.
pub(crate) fn print_diagnostic(line: impl Display) {
    let _ = crate::standard_error::StandardError.write_all(format!("{line}\n").as_bytes());
}

/// Warns of each node that has failed, and fails if all have.
pub(crate) fn collect_responses<T>(
    results: Vec<(NodeId, Result<T, Error>)>,
) -> Result<Vec<(NodeId, T)>> {
    let (mut responses, mut errors) = (Vec::new(), Vec::new());
    for (node, result) in results {
        match result {
            Ok(response) => responses.push((node, response)),
            Err(error) => errors.push(error.to_string()),
        }
    }
    ensure!(!responses.is_empty(), errors.join("; "));
    errors.iter().for_each(|error| print_diagnostic(format_args!("warning: {error}")));
    Ok(responses)
}

/// Aligns the tab-separated cells of `rows`.
pub(crate) fn format_table(rows: impl IntoIterator<Item = String>) -> String {
    let mut writer = TabWriter::new(Vec::new());
    writer.write_all(Vec::from_iter(rows).join("\n").as_bytes()).expect("a Vec accepts any write");
    String::from_utf8_lossy(&writer.into_inner().expect("a Vec accepts any write")).into_owned()
}

pub(crate) fn format_list(items: impl Iterator<Item: Display>) -> String {
    items
        .map(|item| item.to_string())
        .reduce(|list, item| format!("{list}, {item}"))
        .unwrap_or("-".to_owned())
}

fn convert_write_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => OutputClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    }
}

pub(crate) fn format_epoch(entered_epoch: u64, decided_epoch: u64) -> String {
    if decided_epoch > entered_epoch {
        format!(
            "{entered_epoch}; epoch {decided_epoch} is decided, and waits for the final acks of a quorum"
        )
    } else {
        entered_epoch.to_string()
    }
}
