//! G3: after a disk loss, the archive must reach the point where the log starts.
//!
//! Nodes delete only what this node has released, so its archive has everything up to its snapshot
//! or its backup's log. One that ends earlier is a bare mount point or an outdated copy. The archive
//! is *provisional* from the start of a recovery until it passes this check after the recovery's end.

use rivenhall_protocol::{Cursor, Record, RecoveryRecord};

use super::ArchiveContext;
use super::layout::Layout;
use crate::error::{Result, StorageError};

pub(crate) struct ProvisionalCheck {
    is_recovering: bool,
    /// `--adopt-archive` also covers a disk loss that the peers reveal after the start.
    is_adopting: bool,
    /// What the archive must reach. `None` unless it is provisional.
    min_end: Option<Cursor>,
}

impl ProvisionalCheck {
    pub(super) fn new(context: &ArchiveContext, min_end: Option<Cursor>) -> Self {
        Self { is_recovering: context.is_recovering, is_adopting: context.is_adopting, min_end }
    }

    /// The log's writer calls it before any reader can see `record`.
    pub(crate) fn apply_record(&mut self, record: &Record) {
        match record {
            Record::DiskLoss if !self.is_adopting => {
                self.is_recovering = true;
                self.min_end.get_or_insert_default();
            }
            Record::Skip(skip) if self.is_recovering => {
                if let Some(min_end) = &mut self.min_end {
                    min_end.extend(skip.delivery.snapshot_cursor.iter().flatten().copied());
                }
            }
            Record::Recovery(RecoveryRecord::Completion) => self.is_recovering = false,
            _ => {}
        }
    }

    pub(super) fn is_provisional(&self) -> bool {
        self.min_end.is_some()
    }

    /// An archive that replaces a provisional one must also have what the log has deleted since.
    pub(super) fn raise_min_end(&mut self, floor: &Cursor) {
        self.min_end.iter_mut().for_each(|min_end| min_end.merge(floor));
    }

    pub(super) fn check_layout(&self, layout: &Layout) -> Result<()> {
        let Some(min_end) = &self.min_end else { return Ok(()) };
        let mut end = Cursor::default();
        layout.generations.iter().for_each(|generation| end.merge(&generation.end.to_cursor()));
        if end.includes(min_end) {
            return Ok(());
        }
        let reason = "it lacks messages from before the disk loss".to_owned();
        Err(StorageError::WrongArchive { reason })
    }

    /// Ends the provisional state if the recovery has ended and `layout` passes.
    pub(super) fn accept_layout(&mut self, layout: &Layout) {
        if !self.is_recovering && self.check_layout(layout).is_ok() {
            self.min_end = None;
        }
    }
}
