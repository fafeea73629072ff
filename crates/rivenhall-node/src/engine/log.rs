//! The log thread: group commit and checkpoints, so that the engine never waits for the disk.

use rivenhall_protocol::{LogIndex, Record, Replica};
use rivenhall_storage::StoreWriter;
use tokio::sync::{mpsc, watch};

use crate::error::Result;

/// One write per engine iteration. While the queue is full, records stay in the replica, whose
/// backlog limit bounds their bytes in both places.
const WRITE_QUEUE_LENGTH: usize = 1024;

struct Write {
    records: Vec<(LogIndex, Record)>,
    last_index: LogIndex,
    /// The encoded durable state as of `last_index`.
    checkpoint: Option<Vec<u8>>,
}

#[derive(Clone, Copy)]
struct Progress {
    durable_index: LogIndex,
    is_checkpoint_due: bool,
}

/// The engine's side of the log thread, which ends after its last commit once this is dropped.
pub(super) struct Log {
    writes: mpsc::Sender<Write>,
    progress: watch::Receiver<Progress>,
    reported_index: LogIndex,
    last_checkpoint_index: LogIndex,
}

impl Log {
    pub(super) fn new(
        writer: StoreWriter,
        durable_index: LogIndex,
        deliveries: watch::Sender<()>,
    ) -> (Self, LogThread) {
        let (writes, write_receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
        let (progress_sender, progress) =
            watch::channel(Progress { durable_index, is_checkpoint_due: false });
        let log = Self {
            writes,
            progress,
            reported_index: durable_index,
            last_checkpoint_index: LogIndex(0),
        };
        (log, LogThread { writer, writes: write_receiver, progress: progress_sender, deliveries })
    }

    /// Hands the replica's new records to the thread, with a checkpoint if one is due.
    pub(super) fn submit_records(&mut self, replica: &mut Replica) {
        let Ok(permit) = self.writes.try_reserve() else { return };
        let records: Vec<_> = std::iter::from_fn(|| replica.poll_record()).collect();
        let Some(&(last_index, _)) = records.last() else { return };
        let progress = *self.progress.borrow();
        let is_checkpoint_queued = progress.durable_index < self.last_checkpoint_index;
        let checkpoint = (progress.is_checkpoint_due && !is_checkpoint_queued).then(|| {
            assert_eq!(replica.durable_state().last_index(), last_index, "a record is unwritten");
            self.last_checkpoint_index = last_index;
            replica.durable_state().encode()
        });
        permit.send(Write { records, last_index, checkpoint });
    }

    pub(super) async fn wait_for_commit(&mut self) {
        if self.progress.changed().await.is_err() {
            // The thread has failed, and the supervisor is about to stop the engine.
            std::future::pending().await
        }
    }

    /// Returns the highest durable index if it has risen since the last call.
    pub(super) fn poll_durable_index(&mut self) -> Option<LogIndex> {
        let index = self.progress.borrow_and_update().durable_index;
        (std::mem::replace(&mut self.reported_index, index) < index).then_some(index)
    }
}

pub(crate) struct LogThread {
    writer: StoreWriter,
    writes: mpsc::Receiver<Write>,
    progress: watch::Sender<Progress>,
    deliveries: watch::Sender<()>,
}

impl LogThread {
    /// Blocks until the engine has stopped or the store has failed.
    pub(crate) fn run(self) -> Result<()> {
        let Self { mut writer, mut writes, progress, deliveries } = self;
        while let Some(Write { records, last_index, checkpoint }) =
            receive_merged_write(&mut writes)
        {
            let has_delivery =
                records.iter().any(|(_, record)| matches!(record, Record::Delivery(_)));
            writer.commit(records)?;
            let is_checkpoint_due = checkpoint.is_none() && writer.is_checkpoint_due();
            progress.send_replace(Progress { durable_index: last_index, is_checkpoint_due });
            if has_delivery {
                deliveries.send_replace(());
            }
            if let Some(state) = checkpoint {
                writer.write_checkpoint(last_index, &state)?;
            }
        }
        Ok(())
    }
}

/// Group commit: merges everything that was queued during the previous sync. A checkpoint ends the
/// group, because it must describe the log as committed.
fn receive_merged_write(writes: &mut mpsc::Receiver<Write>) -> Option<Write> {
    let mut merged = writes.blocking_recv()?;
    while merged.checkpoint.is_none()
        && let Ok(next) = writes.try_recv()
    {
        merged.records.extend(next.records);
        merged.last_index = next.last_index;
        merged.checkpoint = next.checkpoint;
    }
    Some(merged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queued_writes_share_one_commit_up_to_a_checkpoint() {
        let (sender, mut writes) = mpsc::channel(8);
        for index in 1..=5 {
            let records = vec![(LogIndex(index), Record::ProducerExpiry(index))];
            let checkpoint = (index == 3).then(Vec::new);
            sender.try_send(Write { records, last_index: LogIndex(index), checkpoint }).unwrap();
        }
        drop(sender);
        let commits: Vec<_> = std::iter::from_fn(|| receive_merged_write(&mut writes))
            .map(|write| (write.records.len(), write.last_index.0, write.checkpoint.is_some()))
            .collect();
        assert_eq!(commits, [(3, 3, true), (2, 5, false)]);
    }
}
