//! Waits until what was written to standard output has reached a disk or a reader.

use std::io::{self, Stdout};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rivenhall_api::get_send_queue_bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat, fsync};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::sockopt::{socket_domain, socket_type};
use rustix::net::{AddressFamily, SocketType};

use crate::output::OutputClosed;

/// No event reports that a pipe or a socket has become empty.
pub(crate) const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// What standard output is.
#[derive(Clone, Copy)]
pub(crate) enum OutputKind {
    File,
    Pipe,
    /// The "pipe" of Node.js, ksh93 and systemd's journal.
    UnixSocket,
    /// A terminal or `/dev/null`, which takes a line when it is written.
    Device,
}

impl OutputKind {
    /// Fails for an output that does not report whether its reader has taken a line.
    pub(crate) fn from_stdout() -> Result<Self> {
        let stdout = &io::stdout();
        Ok(match FileType::from_raw_mode(fstat(stdout)?.st_mode) {
            FileType::Fifo => Self::Pipe,
            FileType::CharacterDevice => Self::Device,
            FileType::Socket => {
                ensure!(
                    socket_domain(stdout)? == AddressFamily::UNIX
                        && socket_type(stdout)? == SocketType::STREAM,
                    "--consumer cannot tell which lines the reader of a network or datagram socket \
                     has; write to a file or a pipe, or let the reader commit through a client"
                );
                Self::UnixSocket
            }
            _ => Self::File,
        })
    }

    /// Returns once the flushed lines are durable in a file, or have been read.
    pub(crate) async fn sync_output(self) -> Result<()> {
        let stdout = &io::stdout();
        let is_drained = match self {
            Self::File => return fsync(stdout).context("cannot sync standard output"),
            Self::Device => return Ok(()),
            Self::Pipe => is_pipe_drained,
            Self::UnixSocket => is_socket_drained,
        };
        while !is_drained(stdout)? {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
        Ok(())
    }
}

fn is_pipe_drained(pipe: &Stdout) -> Result<bool> {
    // Polled first, since the reader may take the last line and exit at any time.
    let is_closed = has_error(pipe)?;
    let is_empty = ioctl_fionread(pipe)? == 0;
    ensure!(is_empty || !is_closed, OutputClosed);
    Ok(is_empty)
}

fn is_socket_drained(socket: &Stdout) -> Result<bool> {
    let queued_bytes = get_send_queue_bytes(socket)?;
    // Polled last: a reader that exits with unread lines sets the error, and then empties the queue.
    ensure!(!has_error(socket)?, OutputClosed);
    Ok(queued_bytes == 0)
}

pub(crate) fn has_error(output: &Stdout) -> io::Result<bool> {
    let mut descriptors = [PollFd::new(output, PollFlags::ERR)];
    retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))?;
    Ok(descriptors[0].revents().contains(PollFlags::ERR))
}
