//! Standard error. Most commands write to it directly. A node queues its output for a thread, so
//! that a pipe which nobody reads blocks neither its work nor its exit.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::blocking_stream::{BlockingStream, write_blocking};
use crate::output::print_diagnostic;

/// About 5,000 lines. Further ones are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;

/// With the 5 s of a drain, this is below the 10 s after which Docker sends SIGKILL.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

static QUEUE: OnceLock<LineQueue> = OnceLock::new();

/// Each write must consist of whole lines.
pub(crate) struct StandardError;

impl Write for StandardError {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match QUEUE.get() {
            Some(queue) => queue.push_line(line),
            None => write_blocking(io::stderr().lock(), line)?,
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// From now on, no write blocks. Call [`flush_queue`] before the process exits.
pub(crate) fn start_queue() -> io::Result<()> {
    std::thread::Builder::new().name("stderr".to_owned()).spawn(|| {
        loop {
            let dropped_count = QUEUE.wait().write_lines(&mut BlockingStream(io::stderr()));
            if dropped_count > 0 {
                tracing::warn!(dropped_count, "dropped log lines while standard error was blocked");
            }
        }
    })?;
    QUEUE.get_or_init(LineQueue::default);
    // The default hook would block on a full pipe, and the process would never abort.
    std::panic::set_hook(Box::new(|panic| {
        print_diagnostic(panic);
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            print_diagnostic(backtrace);
        }
        flush_queue();
    }));
    Ok(())
}

/// Waits until the queued lines are written, for at most [`FLUSH_TIMEOUT`].
pub(crate) fn flush_queue() {
    if let Some(LineQueue { state, changed }) = QUEUE.get() {
        let has_output = |state: &mut QueueState| state.is_writing || !state.lines.is_empty();
        changed.wait_while_for(&mut state.lock(), has_output, FLUSH_TIMEOUT);
    }
}

#[derive(Default)]
struct LineQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    lines: Vec<u8>,
    is_writing: bool,
    dropped_count: u64,
}

impl LineQueue {
    fn push_line(&self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.lines.len() < MAX_QUEUED_BYTES {
            state.lines.extend_from_slice(line);
            self.changed.notify_all();
        } else {
            state.dropped_count += 1;
        }
    }

    /// Waits for lines and writes them. Returns how many were dropped since the last call.
    fn write_lines(&self, output: &mut impl Write) -> u64 {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| state.lines.is_empty());
        let lines = std::mem::take(&mut state.lines);
        state.is_writing = true;
        drop(state);
        // A failure cannot be reported anywhere.
        let _ = output.write_all(&lines);
        let mut state = self.state.lock();
        state.is_writing = false;
        self.changed.notify_all();
        std::mem::take(&mut state.dropped_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_queue_drops_and_counts_whole_lines() {
        let (queue, mut output) = (LineQueue::default(), Vec::new());
        let line = "x".repeat(MAX_QUEUED_BYTES / 2) + "\n";
        (0..5).for_each(|_| queue.push_line(line.as_bytes()));
        assert_eq!(queue.write_lines(&mut output), 3);
        queue.push_line(b"next\n");
        assert_eq!(queue.write_lines(&mut output), 0);
        assert_eq!(output, (line.repeat(2) + "next\n").into_bytes());
    }
}
