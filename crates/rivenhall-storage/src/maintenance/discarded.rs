//! S1: deletes the files that a start has taken out of a damaged log. Until the node has recovered,
//! they may hold the last copy of a message.

use std::collections::VecDeque;

use rivenhall_protocol::{DiskUsage, MaintenanceRequest};

use crate::directory::FileName;
use crate::error::Result;
use crate::loss::list_discarded_numbers;
use crate::store::Store;

/// Each file's number and size in bytes, oldest first.
pub(super) struct DiscardedFiles(VecDeque<(u64, u64)>);

impl DiscardedFiles {
    pub(super) fn new(store: &Store) -> Result<Self> {
        let mut files = VecDeque::new();
        for number in list_discarded_numbers(&store.directory)? {
            if let Some(file) = store.directory.open_file(FileName::Discarded(number))? {
                files.push_back((number, file.get_size_bytes()?));
            }
        }
        Ok(Self(files))
    }

    pub(super) fn get_size_bytes(&self) -> u64 {
        self.0.iter().map(|(_, size_bytes)| size_bytes).sum()
    }

    /// Returns whether a file was due. During a recovery, one is only when the data from the peers
    /// needs its space.
    pub(super) fn remove_oldest(
        &mut self,
        store: &Store,
        request: &MaintenanceRequest,
        disk: DiskUsage,
    ) -> Result<bool> {
        let is_due = if request.is_recovering {
            disk.is_maintenance_urgent()
        } else {
            disk.is_under_pressure() || request.now >= store.options.replay_retention
        };
        let Some((number, _)) = self.0.pop_front_if(|_| is_due) else { return Ok(false) };
        store.directory.remove_durably(FileName::Discarded(number)).map(|()| true)
    }
}
