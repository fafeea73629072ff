//! The store's one writer: group commit, and the switch to the next segment.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rivenhall_protocol::{Encoded, LogIndex, Record};

use crate::directory::FileName;
use crate::error::{Result, StorageError};
use crate::segment::{Position, Segment, get_record_bytes};
use crate::store::Store;
use crate::sync_mark::{SyncMark, needs_durable_mark};

/// After any error but a full disk, every call fails with [`StorageError::WriterFailed`] (S1): a
/// repeated sync can report success for data that the kernel has discarded.
pub struct StoreWriter {
    store: Arc<Store>,
    segment: Segment,
    /// Empty between calls, unless the file system is full.
    unwritten: Vec<(LogIndex, Record)>,
    has_failed: bool,
}

impl StoreWriter {
    pub(crate) fn new(store: Arc<Store>, segment: Segment) -> Self {
        Self { store, segment, unwritten: Vec::new(), has_failed: false }
    }

    /// Appends `records`, whose indexes must continue the log, with one write and one sync unless
    /// they exceed a segment, and then updates the sync mark. Readers see them only afterwards.
    ///
    /// If the error [is a full disk](StorageError::is_disk_full), the writer keeps the records,
    /// and the next call, which may have none, commits them first.
    pub fn commit(&mut self, mut records: Vec<(LogIndex, Record)>) -> Result<()> {
        if self.has_failed {
            return Err(StorageError::WriterFailed);
        }
        self.unwritten.append(&mut records);
        let result = self.commit_unwritten();
        let is_blocked = result.as_ref().is_err_and(StorageError::is_disk_full);
        self.store.is_log_blocked.store(is_blocked, Ordering::Relaxed);
        result.inspect_err(|error| self.has_failed = !error.is_disk_full())
    }

    /// After a full disk, this may be in the middle of the last commit.
    pub fn get_durable_index(&self) -> LogIndex {
        self.store.catalog.read().progress.last_index
    }

    fn commit_unwritten(&mut self) -> Result<()> {
        let store = self.store.clone();
        let mut mark = store.sync_mark.lock();
        for (&(index, _), expected) in self.unwritten.iter().zip(self.get_end().index.0..) {
            if index.0 != expected {
                let reason = format!("the log continues at index {expected}");
                return Err(StorageError::from_record(index, reason));
            }
        }
        let encoded: Vec<_> = self.unwritten.iter().map(|(_, record)| record.encode()).collect();
        let mut remaining = &encoded[..];
        while !remaining.is_empty() {
            if self.is_seal_due(remaining.iter().map(get_record_bytes).sum()) {
                store.seal_active_segment()?;
            }
            let first_index = store.catalog.read().active.first_index();
            if first_index != self.segment.first_index {
                // A start removes an unreadable spare, so no record may be under that name.
                store.directory.sync_entries()?;
                self.segment = store.open_segment(first_index)?;
            }
            let (group, rest) = remaining.split_at(self.count_fitting(remaining));
            self.append_group(group, &mut mark)?;
            remaining = rest;
        }
        Ok(())
    }

    /// A file that would have to grow is also left early for a spare, whose syncs are cheaper.
    fn is_seal_due(&self, commit_bytes: u64) -> bool {
        let end = self.get_end();
        let unwritten_bytes = self.store.catalog.read().get_unwritten_bytes();
        end.index > self.store.catalog.read().active.first_index()
            && commit_bytes > unwritten_bytes
            && (end.offset + commit_bytes > self.store.get_segment_bytes()
                || !self.store.spares.lock().is_empty())
    }

    /// At least 1: a record that exceeds the segment size gets a segment of its own.
    fn count_fitting(&self, records: &[Encoded]) -> usize {
        let max_offset =
            self.store.get_segment_bytes().max(self.store.catalog.read().preallocated_bytes);
        let mut offset = self.get_end().offset;
        let is_fitting = |record: &&Encoded| {
            offset += get_record_bytes(record);
            offset <= max_offset
        };
        records.iter().take_while(is_fitting).count().max(1)
    }

    /// `group` is the encoding of the first unwritten records.
    fn append_group(&mut self, group: &[Encoded], mark: &mut SyncMark) -> Result<()> {
        let headers = self.segment.write_records(self.get_end(), group)?;
        self.segment.file.sync_data()?;
        let (records, node) = (&self.unwritten[..group.len()], self.store.identity.node());
        let must_be_durable = records.iter().any(|(_, record)| needs_durable_mark(record, node));
        mark.write_index(&self.store.directory, records[group.len() - 1].0, must_be_durable)?;

        // Before the catalog, so that a reader that sees a delivery finds its batch cached.
        for (index, record) in records {
            if let Record::Batch(batch) = record {
                self.store.recent_batches.insert(*index, batch.clone());
            }
        }
        if let Some(archive) = self.store.archive.get() {
            let mut provisional = archive.provisional.lock();
            records.iter().for_each(|(_, record)| provisional.apply_record(record));
        }
        let mut catalog = self.store.catalog.write();
        for (header, (_, record)) in headers.iter().zip(self.unwritten.drain(..group.len())) {
            catalog.logged_bytes += header.get_record_bytes();
            catalog.confirmed.apply_record(&record);
            catalog.add_record(header.get_record_bytes(), record.into());
        }
        Ok(())
    }

    fn get_end(&self) -> Position {
        self.store.catalog.read().active.get_end()
    }
}

impl Store {
    /// Seals the active segment early, if it holds the record at `index`. Waits for a running commit.
    pub(crate) fn seal_segment_at(&self, index: LogIndex) -> Result<()> {
        let is_active = || self.catalog.read().active.find_record(index).is_some();
        if !is_active() {
            return Ok(());
        }
        let _guard = self.sync_mark.lock();
        if is_active() { self.seal_active_segment() } else { Ok(()) }
    }

    /// The caller holds the lock of `sync_mark`.
    ///
    /// With a spare, this syncs nothing: the writer syncs the rename before the first record.
    /// Maintenance writes the sealed segment's index.
    fn seal_active_segment(&self) -> Result<()> {
        let next_index = self.catalog.read().active.get_end().index;
        let name = FileName::Segment(next_index);
        let mut spare = self.spares.lock().pop();
        if let Some(candidate) = spare
            && candidate.open_file(self)?.is_none()
        {
            self.directory.remove_file(FileName::Spare(candidate.number))?;
            spare = None;
        }
        match spare {
            Some(spare) => (self.directory.rename_file(FileName::Spare(spare.number), name))
                .inspect_err(|_| self.spares.lock().push(spare))?,
            None => self.identity.create_file(&self.directory, name)?,
        }
        self.active_index.store(next_index.0, Ordering::Release);
        let summary = self.catalog.read().summarize_active();
        let mut catalog = self.catalog.write();
        let index = Arc::new(catalog.seal_segment(summary));
        catalog.unfinished.insert(index.first_index(), index);
        catalog.preallocated_bytes = spare.map_or(0, |spare| spare.size_bytes);
        Ok(())
    }
}
