//! A sync that the writer needs, which its driver runs without holding the writer.

use std::sync::Arc;

use rivenhall_protocol::LogIndex;

use crate::directory::NamedFile;
use crate::error::Result;
use crate::store::Store;
use crate::tail_copies::Series;

/// Any number may run at once, and finish in any order.
///
/// No two are of one file. They would wait for each other's pages, and Linux would report a failed
/// writeback only to the first that checks.
#[must_use = "a commit ends only once `StoreWriter::finish_sync` has the result"]
pub struct PendingSync {
    pub(crate) target: SyncTarget,
    pub(crate) file: Arc<NamedFile>,
    /// Its directory is synced too, because `file` is new.
    pub(crate) store: Option<Arc<Store>>,
}

#[derive(Clone, Copy)]
pub(crate) enum SyncTarget {
    /// With the last record that was written before the sync.
    Segment { last_index: LogIndex, size_bytes: u64 },
    /// With the index that it states.
    Mark(LogIndex),
    /// With its file number.
    Copy(Series, usize),
}

#[must_use = "pass it to `StoreWriter::finish_sync`"]
pub struct FinishedSync(pub(crate) Result<SyncTarget>);

impl PendingSync {
    /// How many bytes it adds to the segment. `None` if it is of another file.
    pub fn get_segment_bytes(&self) -> Option<u64> {
        if let SyncTarget::Segment { size_bytes, .. } = self.target {
            Some(size_bytes)
        } else {
            None
        }
    }

    /// Blocks until the disk has answered.
    pub fn run(self) -> FinishedSync {
        FinishedSync(self.sync_files().map(|()| self.target))
    }

    fn sync_files(&self) -> Result<()> {
        self.file.sync_data()?;
        let Some(store) = &self.store else { return Ok(()) };
        store.directory.sync_entries()
    }
}
