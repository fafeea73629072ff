//! Whether data crosses a connection in either direction. A completed write is no evidence of that,
//! because the send buffer can hold minutes of a slow link.

use std::io;
use std::os::fd::AsFd;

use rustix::ioctl::{Getter, Opcode, ioctl};
use tokio::time::{Duration, Instant};

use crate::InputMonitor;

/// Limits the system calls. It is far below any keepalive timeout.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Reports a socket's input, and the output that the other end has acknowledged, to a monitor.
pub(crate) struct ActivitySampler {
    monitor: InputMonitor,
    unreported_bytes: usize,
    sample_time: Instant,
}

impl ActivitySampler {
    pub(crate) fn new(monitor: InputMonitor) -> Self {
        Self { monitor, unreported_bytes: 0, sample_time: Instant::now() }
    }

    /// Follows every read and write of `socket`, with a `size_bytes` of 0 if that is pending.
    pub(crate) fn record_io(&mut self, socket: impl AsFd, size_bytes: usize) -> io::Result<()> {
        self.unreported_bytes += size_bytes;
        if self.sample_time.elapsed() >= SAMPLE_INTERVAL {
            let queued_bytes = get_send_queue_bytes(socket)?.min(self.unreported_bytes);
            self.monitor.record_input(self.unreported_bytes - queued_bytes);
            (self.unreported_bytes, self.sample_time) = (queued_bytes, Instant::now());
        }
        Ok(())
    }
}

/// The output that the other end of `socket` has not acknowledged (TCP) or read (Unix).
pub fn get_send_queue_bytes(socket: impl AsFd) -> io::Result<usize> {
    const SIOCOUTQ: Opcode = libc::TIOCOUTQ as Opcode;
    // SAFETY: SIOCOUTQ writes one `int`, and has no other effect.
    #[expect(unsafe_code, reason = "rustix has no wrapper for SIOCOUTQ")]
    let queued_bytes = unsafe { ioctl(socket, Getter::<SIOCOUTQ, libc::c_int>::new()) }?;
    Ok(queued_bytes as usize)
}
