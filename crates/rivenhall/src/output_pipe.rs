//! Keeps the lines in a pipe or a socket valid when a process continues after another was killed.
//!
//! SIGKILL cuts a write only where it blocks. So a pipe gets only whole lines that it has room for.
//! Any other write sets a flag on the open file, which outlives the process, so that the next one
//! can end a partial line.

use std::io::{self, Stdout, Write};
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{FileType, OFlags, fcntl_getfl, fcntl_setfl, fstat};
use rustix::io::ioctl_fionread;
use rustix::param::page_size;
use rustix::pipe::{PIPE_BUF, fcntl_getpipe_size, fcntl_setpipe_size};

use crate::blocking_stream::write_blocking;
use crate::output_sync::{DRAIN_POLL_INTERVAL, has_error};

/// No shell sets this flag, and it has no effect on a file without an owner for `SIGIO`.
const PARTIAL_LINE_FLAG: OFlags = OFlags::ASYNC;

/// The default of Linux. This much output never waits for the reader.
pub(crate) const PIPE_CAPACITY_BYTES: usize = 64 << 10;

/// About what a reader needs to take a full pipe.
const FIRST_POLL_INTERVAL: Duration = Duration::from_micros(50);

/// Standard output. Each write must consist of whole lines.
pub(crate) struct LineOutput {
    stdout: Stdout,
    file_type: FileType,
}

impl LineOutput {
    pub(crate) fn new() -> io::Result<Self> {
        let stdout = io::stdout();
        let file_type = FileType::from_raw_mode(fstat(&stdout)?.st_mode);
        let mut output = Self { stdout, file_type };
        if matches!(file_type, FileType::Fifo | FileType::Socket)
            && fcntl_getfl(&output.stdout)?.contains(PARTIAL_LINE_FLAG)
        {
            output.write_with_flag(b"\n")?;
        }
        Ok(output)
    }

    fn write_with_flag(&mut self, lines: &[u8]) -> io::Result<usize> {
        let flags = fcntl_getfl(&self.stdout)?;
        fcntl_setfl(&self.stdout, flags | PARTIAL_LINE_FLAG)?;
        write_blocking(&self.stdout, lines)?;
        fcntl_setfl(&self.stdout, flags - PARTIAL_LINE_FLAG)?;
        Ok(lines.len())
    }

    fn write_to_pipe(&mut self, lines: &[u8]) -> io::Result<usize> {
        let first_line = lines.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
        let mut interval = FIRST_POLL_INTERVAL;
        let max_bytes = loop {
            let unread_bytes = ioctl_fionread(&self.stdout)? as usize;
            let used_bytes = compute_max_used_bytes(unread_bytes);
            let free_bytes = fcntl_getpipe_size(&self.stdout)?.saturating_sub(used_bytes);
            if first_line.len() <= free_bytes.max(PIPE_BUF) {
                break free_bytes.max(PIPE_BUF);
            }
            // `fs.pipe-max-size` limits the size.
            if (unread_bytes == 0 || unread_bytes + first_line.len() <= PIPE_CAPACITY_BYTES)
                && fcntl_setpipe_size(&self.stdout, used_bytes + first_line.len()).is_ok()
            {
                break first_line.len();
            }
            if unread_bytes == 0 {
                return self.write_with_flag(first_line);
            }
            if has_error(&self.stdout)? {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            sleep(interval);
            interval = DRAIN_POLL_INTERVAL.min(2 * interval);
        };
        let last_index = lines.iter().take(max_bytes).rposition(|&byte| byte == b'\n');
        let whole_lines = last_index.map_or(first_line, |index| &lines[..=index]);
        write_blocking(&self.stdout, whole_lines).map(|()| whole_lines.len())
    }
}

/// An upper bound on the capacity that `unread_bytes` occupy. A pipe consists of pages, and a write
/// fills up the last one if it can. So two adjacent pages after the first hold more than one page.
fn compute_max_used_bytes(unread_bytes: usize) -> usize {
    2 * unread_bytes.next_multiple_of(page_size())
}

impl Write for LineOutput {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        match self.file_type {
            FileType::Fifo => self.write_to_pipe(lines),
            FileType::Socket => self.write_with_flag(lines),
            _ => write_blocking(&self.stdout, lines).map(|()| lines.len()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stdout.flush()
    }
}
