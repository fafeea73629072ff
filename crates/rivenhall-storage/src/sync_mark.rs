//! S1: the index of the last synced record, in a file of its own.
//!
//! No later record proves that the last commit was synced. Without this file, damage to that commit
//! or a truncated segment would pass for an interrupted write (see
//! `journal/bugs/last_commit_forks_chain.md`).

use std::sync::Arc;

use bytes::Buf;
use rivenhall_protocol::{LogIndex, NodeId, Record};

use crate::directory::{Directory, FileName, NamedFile};
use crate::envelope::Envelope;
use crate::error::{Result, ignore_disk_full};
use crate::identity::Salt;

const MAGIC: &[u8; 8] = b"RVNHSYNC";

pub(crate) struct SyncMark {
    salt: Salt,
    file: Option<Arc<NamedFile>>,
    synced_index: LogIndex,
}

impl SyncMark {
    /// Returns `None` if the file is missing or damaged.
    pub(crate) fn read_index(directory: &Directory, salt: &Salt) -> Result<Option<LogIndex>> {
        let Some(file) = directory.open_file(FileName::SyncMark)? else { return Ok(None) };
        let body = Envelope { magic: MAGIC, salt }.read_body(&file, 0)?;
        Ok(body.and_then(|mut body| body.try_get_u64_le().ok()).map(LogIndex))
    }

    /// Durably sets the mark to `synced_index`, and replaces a damaged file. On a full file system,
    /// the next commit does that.
    pub(crate) fn open(directory: &Directory, salt: Salt, synced_index: LogIndex) -> Result<Self> {
        let is_intact = Self::read_index(directory, &salt)?.is_some();
        let file = directory.open_file(FileName::SyncMark)?.filter(|_| is_intact).map(Arc::new);
        let mut mark = Self { salt, file, synced_index };
        if ignore_disk_full(mark.write_index(directory, synced_index))?.is_some()
            && let Some(file) = mark.file.as_ref().filter(|_| is_intact)
        {
            file.sync_data()?;
        }
        Ok(mark)
    }

    pub(crate) fn get_index(&self) -> LogIndex {
        self.synced_index
    }

    pub(crate) fn has_reached(&self, synced_index: LogIndex) -> bool {
        self.file.is_some() && self.synced_index >= synced_index
    }

    /// The content is within one sector, so a power loss leaves the old or the new index.
    pub(crate) fn write_index(
        &mut self,
        directory: &Directory,
        synced_index: LogIndex,
    ) -> Result<()> {
        let envelope = Envelope { magic: MAGIC, salt: &self.salt };
        let content = envelope.encode_value(&synced_index.0.to_le_bytes());
        match &self.file {
            Some(file) => file.write_at([&content[..]], 0)?,
            None => {
                directory.replace_file(FileName::SyncMark, &[&content])?;
                self.file = directory.open_file(FileName::SyncMark)?.map(Arc::new);
            }
        }
        self.synced_index = synced_index;
        Ok(())
    }

    /// `None` if the next write has to create the file.
    pub(crate) fn get_file(&self) -> Option<Arc<NamedFile>> {
        self.file.clone()
    }
}

/// Whether `node` could sign two headers at one height if it lost `record` unnoticed. Its commit
/// then waits for a second instance or a durable mark, which is otherwise left to writeback.
pub(crate) fn needs_proof(record: &Record, node: NodeId) -> bool {
    match record {
        Record::Batch(batch) => batch.header().sender == node,
        Record::DiskLoss | Record::Recovery(_) => true,
        _ => false,
    }
}
