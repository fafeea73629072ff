//! The store's one writer: group commit, sealing of segments, and checkpoints.

use std::sync::Arc;

use rivenhall_protocol::{LogIndex, Record};

use crate::checkpoint::write_checkpoint;
use crate::directory::FileName;
use crate::error::{Result, StorageError};
use crate::scan::extract_delivery;
use crate::segment::{Position, Segment};
use crate::store::{Store, StoreOptions};

/// The log grows by at least this multiple of the last checkpoint before the next one is due,
/// which limits checkpoints of a steady size to a ninth of all written bytes.
const MIN_LOG_TO_CHECKPOINT_RATIO: u64 = 8;

/// After any error, every call fails with [`StorageError::WriterFailed`] (S1): a repeated sync
/// can report success for data that the kernel has discarded.
pub struct StoreWriter {
    store: Arc<Store>,
    options: StoreOptions,
    segment: Segment,
    bytes_since_checkpoint: u64,
    has_failed: bool,
}

impl StoreWriter {
    pub(crate) fn new(
        store: Arc<Store>,
        options: StoreOptions,
        segment: Segment,
        bytes_since_checkpoint: u64,
    ) -> Self {
        Self { store, options, segment, bytes_since_checkpoint, has_failed: false }
    }

    /// Appends `records`, whose indexes must continue the log, with one write and one sync.
    /// Readers see them only once they are durable.
    pub fn commit(&mut self, records: Vec<(LogIndex, Record)>) -> Result<()> {
        self.run_operation(|writer| writer.append_records(records))
    }

    pub fn is_checkpoint_due(&self) -> bool {
        let checkpoint_bytes = self.store.catalog.read().checkpoint_bytes;
        let interval_bytes = self
            .options
            .checkpoint_interval_bytes
            .max(MIN_LOG_TO_CHECKPOINT_RATIO * checkpoint_bytes);
        self.bytes_since_checkpoint >= interval_bytes
    }

    /// Atomically replaces the checkpoint. `state` is the result of `DurableState::encode` after
    /// record `last_index`, which must be committed.
    pub fn write_checkpoint(&mut self, last_index: LogIndex, state: &[u8]) -> Result<()> {
        self.run_operation(|writer| {
            if last_index >= writer.get_end().index {
                return Err(StorageError::from_record(
                    last_index,
                    "a checkpoint covers it before it is committed",
                ));
            }
            let store = &writer.store;
            let checkpoint_bytes = write_checkpoint(&store.directory, &store.identity.salt, state)?;
            store.catalog.write().checkpoint_bytes = checkpoint_bytes;
            writer.bytes_since_checkpoint = 0;
            Ok(())
        })
    }

    fn run_operation(&mut self, operation: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if self.has_failed {
            return Err(StorageError::WriterFailed);
        }
        operation(self).inspect_err(|_| self.has_failed = true)
    }

    fn append_records(&mut self, records: Vec<(LogIndex, Record)>) -> Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let end = self.get_end();
        for (&(index, _), expected) in records.iter().zip(end.index.0..) {
            if index.0 != expected {
                return Err(StorageError::from_record(
                    index,
                    format!("the log continues at index {expected}"),
                ));
            }
        }
        if end.offset >= self.options.segment_bytes && end.index > self.segment.first_index {
            self.seal_segment(end.index)?;
        }
        let encoded: Vec<_> = records.iter().map(|(_, record)| record.encode()).collect();
        let headers = self.segment.append_records(self.get_end(), &encoded)?;

        // Before the catalog, so that a reader that sees a delivery finds its batch cached.
        for (index, record) in &records {
            if let Record::Batch(batch) = record {
                self.store.recent_batches.insert(*index, batch.clone());
            }
        }
        let mut catalog = self.store.catalog.write();
        for (header, (_, record)) in headers.iter().zip(records) {
            self.bytes_since_checkpoint += header.get_record_bytes();
            catalog.add_record(header.get_record_bytes(), extract_delivery(record));
        }
        Ok(())
    }

    fn seal_segment(&mut self, next_index: LogIndex) -> Result<()> {
        let (store, first_index) = (&self.store, self.segment.first_index);
        // The successor is first, because recovery takes an index file as proof that it exists.
        store.identity.create_file(&store.directory, FileName::Segment(next_index))?;
        self.segment = store.open_segment(next_index)?;
        let (summary, content) = store.catalog.read().encode_active_index();
        let index_file_bytes =
            store.directory.replace_file(FileName::Index(first_index), &[&content])?;
        let index = store.catalog.write().seal_segment(summary, index_file_bytes);
        store.indexes.insert(first_index, Arc::new(index));
        Ok(())
    }

    fn get_end(&self) -> Position {
        self.store.catalog.read().active.get_end()
    }
}
