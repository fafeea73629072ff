//! A sync that the writer needs, which its driver runs without holding the writer.

use std::sync::Arc;

use rivenhall_protocol::LogIndex;

use crate::directory::NamedFile;
use crate::error::Result;
use crate::store::Store;

/// Any number may run at once, and finish in any order.
///
/// Linux reports a failed writeback once per open file description, to the first sync that checks.
/// So no two running syncs share `file`, and it is opened before the write that it syncs.
#[must_use = "the commit ends only once `StoreWriter::finish_sync` has the result"]
pub struct PendingSync {
    /// The last record of the commit.
    pub(crate) last_index: LogIndex,
    pub(crate) target: SyncTarget,
    pub(crate) file: Arc<NamedFile>,
    /// Its directory is synced too, because `file` is new.
    pub(crate) store: Option<Arc<Store>>,
}

#[derive(Clone, Copy)]
pub(crate) enum SyncTarget {
    Segment,
    /// The mark or a tail copy, which states that the log is synced up to this index.
    Proof(LogIndex),
}

#[must_use = "pass it to `StoreWriter::finish_sync`"]
pub struct FinishedSync {
    pub(crate) last_index: LogIndex,
    pub(crate) result: Result<SyncTarget>,
}

impl PendingSync {
    /// Blocks until the disk has answered.
    pub fn run(self) -> FinishedSync {
        FinishedSync {
            last_index: self.last_index,
            result: self.sync_files().map(|()| self.target),
        }
    }

    fn sync_files(&self) -> Result<()> {
        self.file.sync_data()?;
        let Some(store) = &self.store else { return Ok(()) };
        store.directory.sync_entries()
    }
}
