//! When a checkpoint is taken and written. It bounds the replay at a restart, and must cover a
//! segment before that is deleted.

use rivenhall_protocol::{DurableState, LogIndex, MaintenanceRequest};

use super::Maintainer;
use crate::checkpoint::write_checkpoint;
use crate::error::{Result, StorageError};

/// The log grows by at least this multiple of the last checkpoint before the next one is due,
/// which limits the two copies of a checkpoint of steady size to a fifth of all written bytes.
const MIN_LOG_TO_CHECKPOINT_RATIO: u64 = 8;
/// Under a small budget, this keeps the checkpoint ahead of the deletions.
const MAX_INTERVAL_SEGMENTS: u64 = 8;

#[derive(Default)]
pub(super) struct Checkpoints {
    /// It shares most of its memory with the replica's state.
    unwritten: Option<DurableState>,
    /// The catalog's `logged_bytes` when the last one was taken.
    logged_bytes: u64,
}

impl Maintainer {
    /// Replaces the checkpoint at once. `state` is the result of `DurableState::encode` after
    /// record `last_index`, which must be committed.
    pub fn write_checkpoint(&mut self, last_index: LogIndex, state: &[u8]) -> Result<()> {
        let store = &self.store;
        if last_index > store.catalog.read().progress.last_index {
            let reason = "a checkpoint covers it before it is committed";
            return Err(StorageError::from_record(last_index, reason));
        }
        let file_bytes = write_checkpoint(&store.directory, &store.identity.salt, state)?;
        let mut catalog = store.catalog.write();
        (catalog.checkpoint_index, catalog.checkpoint_bytes) = (last_index, file_bytes);
        Ok(())
    }

    /// Unless a deletion needs it sooner, a checkpoint waits until its last record's segment is
    /// finished. Recovery cuts the active segment at damage, which would invalidate it.
    pub(super) fn advance_checkpoint(&mut self, request: &MaintenanceRequest) -> Result<()> {
        let catalog = self.store.catalog.read();
        if let Some(state) = &request.checkpoint {
            let unwritten = Some(state.clone());
            self.checkpoints = Checkpoints { unwritten, logged_bytes: catalog.logged_bytes };
        }
        let finished_index = catalog.list_finished().last().map(|it| it.progress.last_index);
        let is_needed = catalog.retired.last_index > catalog.checkpoint_index;
        drop(catalog);
        let unwritten = &mut self.checkpoints.unwritten;
        match unwritten.take_if(|it| is_needed || Some(it.last_index()) <= finished_index) {
            Some(state) => self.write_checkpoint(state.last_index(), &state.encode()),
            None => Ok(()),
        }
    }

    /// S1: seals the segments that keep a checkpoint from covering damage that a start would read.
    pub(super) fn seal_damaged_segment(&self) -> Result<()> {
        let Some(index) = self.scrubber.replay.find_damage(&self.store) else { return Ok(()) };
        self.store.seal_segment_at(index)?;
        let unwritten = self.checkpoints.unwritten.as_ref();
        unwritten.map_or(Ok(()), |state| self.store.seal_segment_at(state.last_index()))
    }

    pub(super) fn is_checkpoint_due(&self) -> bool {
        let is_replay_damaged = self.scrubber.replay.find_damage(&self.store).is_some();
        let catalog = self.store.catalog.read();
        let interval_bytes = (self.store.options.checkpoint_interval_bytes)
            .min(MAX_INTERVAL_SEGMENTS * self.store.get_segment_bytes())
            .max(MIN_LOG_TO_CHECKPOINT_RATIO * catalog.checkpoint_bytes);
        self.checkpoints.unwritten.is_none()
            && (catalog.logged_bytes - self.checkpoints.logged_bytes >= interval_bytes
                || is_replay_damaged
                || catalog.retired.last_index > catalog.checkpoint_index)
    }
}
