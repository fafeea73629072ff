//! The log thread: group commit, so that the engine never waits for the disk.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{LogIndex, Record, Replica};
use rivenhall_storage::StoreWriter;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::stage_trace::StageTrace;
use crate::error::Result;
use crate::metrics::Metrics;
use crate::moderation;

/// While the queue is full, records stay in the replica, whose backlog limit bounds their bytes in
/// both places.
const WRITE_QUEUE_LENGTH: usize = 1024;

const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Never empty.
type Write = Vec<(LogIndex, Record)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Progress {
    pub(super) durable_index: LogIndex,
    /// The next commit waits for space on the file system.
    pub(super) is_disk_full: bool,
}

/// The engine's side of the log thread, which ends after its last commit once this is dropped.
pub(super) struct Log {
    writes: mpsc::Sender<Write>,
    progress: watch::Receiver<Progress>,
    reported: Progress,
    submitted_at: Instant,
}

impl Log {
    pub(super) fn new(
        writer: StoreWriter,
        deliveries: watch::Sender<()>,
        stage_trace: StageTrace,
        metrics: Arc<Metrics>,
    ) -> (Self, LogThread) {
        let (writes, write_receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
        // Not the replica's last index, which may include records that are still to be written.
        let reported = Progress { durable_index: LogIndex(0), is_disk_full: false };
        let (progress_sender, progress) = watch::channel(reported);
        let log = Self { writes, progress, reported, submitted_at: Instant::now() };
        (
            log,
            LogThread {
                writer,
                writes: write_receiver,
                progress: progress_sender,
                deliveries,
                stage_trace,
                metrics,
            },
        )
    }

    /// Hands the replica's new records to the thread, or returns the time at which that is due.
    pub(super) fn submit_records(&mut self, replica: &mut Replica) -> Option<Instant> {
        let (due_at, now) = (self.submitted_at + replica.get_commit_interval()?, Instant::now());
        if now < due_at {
            return Some(due_at);
        }
        if let Ok(permit) = self.writes.try_reserve() {
            permit.send(std::iter::from_fn(|| replica.poll_record()).collect());
            self.submitted_at = now;
        }
        None
    }

    pub(super) async fn wait_for_commit(&mut self) {
        if self.progress.changed().await.is_err() {
            // The thread has failed, and the supervisor is about to stop the engine.
            std::future::pending().await
        }
    }

    /// Returns the progress if it has changed since the last call.
    pub(super) fn poll_progress(&mut self) -> Option<Progress> {
        let progress = *self.progress.borrow_and_update();
        (std::mem::replace(&mut self.reported, progress) != progress).then_some(progress)
    }
}

pub(crate) struct LogThread {
    writer: StoreWriter,
    writes: mpsc::Receiver<Write>,
    progress: watch::Sender<Progress>,
    deliveries: watch::Sender<()>,
    stage_trace: StageTrace,
    metrics: Arc<Metrics>,
}

impl LogThread {
    /// Blocks until the engine has stopped or the store has failed.
    pub(crate) fn run(self) -> Result<()> {
        let Self { mut writer, mut writes, progress, deliveries, mut stage_trace, metrics } = self;
        while let Some(mut records) = receive_merged_write(&mut writes) {
            let has_delivery = records.iter().any(|(_, record)| match record {
                // D4: an empty batch gets no confirmation, and a bounded subscription may wait for it.
                Record::Delivery(delivery) => delivery.message_count == 0,
                record => matches!(record, Record::Confirmation(_) | Record::Skip(_)),
            });
            let sampled_steps = stage_trace.sample_records(&records);
            let started_at = Instant::now();
            while let Err(error) = writer.commit(std::mem::take(&mut records)) {
                if !error.is_disk_full() || writes.is_closed() {
                    return Err(error.into());
                }
                if progress.send_if_modified(|it| !std::mem::replace(&mut it.is_disk_full, true)) {
                    tracing::error!(%error, "the log waits for space on the file system");
                }
                std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
            }
            metrics.commit_latency.record_latency(started_at.elapsed());
            progress.send_replace(Progress {
                durable_index: writer.get_durable_index(),
                is_disk_full: false,
            });
            moderation::interrupt_sleep();
            if has_delivery {
                deliveries.send_replace(());
            }
            sampled_steps.log_commit();
        }
        Ok(())
    }
}

/// Group commit: merges everything that was queued during the previous sync.
fn receive_merged_write(writes: &mut mpsc::Receiver<Write>) -> Option<Write> {
    let mut merged = writes.blocking_recv()?;
    while let Ok(next) = writes.try_recv() {
        merged.extend(next);
    }
    Some(merged)
}
