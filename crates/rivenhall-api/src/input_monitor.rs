//! Whether bytes arrive on a client connection. A PING or a status waits behind the data that
//! precedes it, so its delay does not tell a slow link from a dead peer.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Duration, Instant, Sleep, sleep};

/// Less than this in one timeout is no transfer: it covers the headers of a few status probes.
const MIN_TRANSFER_BYTES: u64 = 2 << 10;

/// Covers a PING or its acknowledgment each second.
const KEEPALIVE_BYTES_PER_SECOND: u64 = 64;

/// A fifth of the silence after which a producer leaves its node by default.
const NOTIFICATION_INTERVAL: Duration = Duration::from_millis(200);

/// How long a client's connection may be silent before it is probed with a PING.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// The same if the profile has one node. No failover depends on it then, and the PINGs of the clients
/// that have reconnected to a slow node would leave it no time for the handshakes of the others.
const SINGLE_NODE_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(4);

/// Detects a paused or unreachable node within four intervals, and still tolerates three TCP retransmissions.
const MAX_SILENT_INTERVALS: u32 = 4;

/// Clones observe the same connection.
#[derive(Clone, Debug)]
pub struct InputMonitor {
    state: Arc<Mutex<InputState>>,
    transfer_notify: Arc<Notify>,
    min_transfer_bytes: u64,
    pub(crate) keepalive_interval: Duration,
}

/// The input of a connection up to some time.
#[derive(Clone, Copy, Debug)]
pub struct InputSample {
    pub time: Instant,
    total_bytes: u64,
}

#[derive(Debug)]
struct InputState {
    last_input: InputSample,
    last_notification: InputSample,
}

impl InputMonitor {
    /// `probe_bytes` is the size of the status responses that may arrive within one timeout.
    pub fn new(probe_bytes: u64) -> Self {
        let sample = InputSample { time: Instant::now(), total_bytes: 0 };
        Self {
            state: Mutex::new(InputState { last_input: sample, last_notification: sample }).into(),
            transfer_notify: Arc::default(),
            min_transfer_bytes: MIN_TRANSFER_BYTES + probe_bytes,
            keepalive_interval: KEEPALIVE_INTERVAL,
        }
    }

    pub(crate) fn for_single_node(self) -> Self {
        Self { keepalive_interval: SINGLE_NODE_KEEPALIVE_INTERVAL, ..self }
    }

    pub(crate) fn record_input(&self, size_bytes: usize) {
        let InputState { last_input, last_notification } = &mut *self.state.lock();
        last_input.time = Instant::now();
        last_input.total_bytes += size_bytes as u64;
        if last_input.time >= last_notification.time + NOTIFICATION_INTERVAL
            && last_input.total_bytes >= last_notification.total_bytes + self.min_transfer_bytes
        {
            *last_notification = *last_input;
            self.transfer_notify.notify_waiters();
        }
    }

    /// Counts as a transfer, however few bytes have arrived.
    pub fn record_progress(&self) {
        self.state.lock().last_input.total_bytes += 2 * self.min_transfer_bytes;
    }

    pub fn take_sample(&self) -> InputSample {
        InputSample { time: Instant::now(), ..self.state.lock().last_input }
    }

    /// Whether more has arrived since `start` than keepalives and probes explain.
    pub fn has_transfer_since(&self, start: InputSample) -> bool {
        let keepalive_bytes = KEEPALIVE_BYTES_PER_SECOND * start.time.elapsed().as_secs();
        self.take_sample().total_bytes
            >= start.total_bytes + self.min_transfer_bytes + keepalive_bytes
    }

    /// Returns at a read of further data, a few times a second at most.
    pub async fn wait_for_transfer(&self) {
        self.transfer_notify.notified().await;
    }

    /// Returns after the first `period` without a transfer.
    pub async fn wait_for_stall(&self, period: Duration) {
        loop {
            let start = self.take_sample();
            sleep(period).await;
            if !self.has_transfer_since(start) {
                return;
            }
        }
    }
}

/// Ends a client's connection once not even a PING brings any input. It counts intervals and not
/// elapsed time, so that a pause of this process is only one.
pub(crate) struct SilenceTimer {
    timer: Pin<Box<Sleep>>,
    silent_since: Instant,
    interval_count: u32,
}

impl SilenceTimer {
    pub(crate) fn new() -> Self {
        Self {
            timer: Box::pin(sleep(KEEPALIVE_INTERVAL)),
            silent_since: Instant::now(),
            interval_count: 0,
        }
    }

    /// Follows a read that found no data.
    pub(crate) fn check_silence(
        &mut self,
        monitor: &InputMonitor,
        context: &mut Context,
    ) -> io::Result<()> {
        while self.timer.as_mut().poll(context).is_ready() {
            let input_time = monitor.state.lock().last_input.time;
            let mut start = Instant::now();
            self.interval_count += 1;
            if input_time > self.silent_since {
                (self.silent_since, self.interval_count, start) = (input_time, 0, input_time);
            } else if self.interval_count >= MAX_SILENT_INTERVALS {
                let duration = monitor.keepalive_interval * MAX_SILENT_INTERVALS;
                let message = format!("the node has sent nothing for {duration:?}");
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
            self.timer.as_mut().reset(start + monitor.keepalive_interval);
        }
        Ok(())
    }
}
