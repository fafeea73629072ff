//! Blocking reads and writes on a standard stream that has `O_NONBLOCK`.
//!
//! The flag belongs to the open file, which other processes share, so it must not be cleared.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;

pub(crate) struct BlockingStream<S>(pub(crate) S);

impl<S: AsFd> BlockingStream<S> {
    fn retry_when_ready<T>(
        &mut self,
        events: PollFlags,
        mut operation: impl FnMut(&mut S) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match operation(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    retry_on_intr(|| poll(&mut [PollFd::new(&self.0, events)], None))?;
                }
                result => return result,
            }
        }
    }
}

impl<S: AsFd + Read> Read for BlockingStream<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry_when_ready(PollFlags::IN, |stream| stream.read(buffer))
    }
}

impl<S: AsFd + Write> Write for BlockingStream<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry_when_ready(PollFlags::OUT, |stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry_when_ready(PollFlags::OUT, Write::flush)
    }
}

/// Also flushes, because `Stdout` buffers the end of a partial write.
pub(crate) fn write_blocking(stream: impl AsFd + Write, bytes: &[u8]) -> io::Result<()> {
    let mut stream = BlockingStream(stream);
    stream.write_all(bytes)?;
    stream.flush()
}
