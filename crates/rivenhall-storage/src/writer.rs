//! The store's one writer: overlapping commits, and the switch to the next segment.
//!
//! A commit is written at once, and the driver runs its syncs. Commits end in log order, once they
//! are durable in the segment or in a tail copy (`journal/decisions/serial-syncs.md`).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rivenhall_protocol::{Encoded, LogIndex, Record};

use crate::catalog::Catalog;
use crate::directory::{FileName, NamedFile};
use crate::error::{Result, StorageError};
use crate::pending_sync::{FinishedSync, PendingSync, SyncTarget};
use crate::segment::{Position, Segment, get_record_bytes};
use crate::store::Store;
use crate::sync_mark::{SyncMark, needs_proof};
use crate::tail_copies::{Series, TailCopies, WrittenCommit};

/// After any error but a full disk, every call fails with [`StorageError::WriterFailed`] (S1): a
/// repeated sync can report success for data that the kernel has discarded.
///
/// If an error [is a full disk](StorageError::is_disk_full), the writer keeps the records, and the
/// next call, which may have none, commits them first.
pub struct StoreWriter {
    store: Arc<Store>,
    segment: Segment,
    /// Another handle of `segment`, opened before the first write to it.
    sync_file: Option<Arc<NamedFile>>,
    tail_copies: TailCopies,
    may_copy: bool,
    /// They wait for space, or for the segment's last sync before it is sealed.
    unwritten: Vec<Entry>,
    /// In log order, and all in `segment`.
    running: VecDeque<Commit>,
    /// `None` while every written record is synced and readable.
    written_end: Option<Position>,
    /// The last record that a sync of the segment has covered.
    synced_index: LogIndex,
    /// The index that the mark states durably.
    marked_index: LogIndex,
    /// Written since the segment's last sync has started.
    unsynced_bytes: u64,
    is_segment_syncing: bool,
    is_mark_syncing: bool,
    due_syncs: VecDeque<PendingSync>,
    has_failed: bool,
}

/// What the writer shares with maintenance.
pub(crate) struct LogEnd {
    pub(crate) mark: SyncMark,
    is_committing: bool,
    is_seal_requested: bool,
}

impl LogEnd {
    pub(crate) fn new(mark: SyncMark) -> Self {
        Self { mark, is_committing: false, is_seal_requested: false }
    }
}

struct Entry {
    index: LogIndex,
    record: Record,
    encoded: Encoded,
}

struct Commit {
    /// Each with its size in the segment.
    records: Vec<(LogIndex, Record, u64)>,
    last_index: LogIndex,
    needs_proof: bool,
}

impl StoreWriter {
    pub(crate) fn new(store: Arc<Store>, segment: Segment) -> Self {
        let synced_index = store.catalog.read().progress.last_index;
        Self {
            tail_copies: TailCopies::new(store.identity.salt, store.options.disk_budget_bytes),
            may_copy: true,
            store,
            segment,
            sync_file: None,
            unwritten: Vec::new(),
            running: VecDeque::new(),
            written_end: None,
            synced_index,
            marked_index: LogIndex(0),
            unsynced_bytes: 0,
            is_segment_syncing: false,
            is_mark_syncing: false,
            due_syncs: VecDeque::new(),
            has_failed: false,
        }
    }

    /// Like [`Self::start_commit`], and runs the syncs on this thread, one after the other.
    pub fn commit(&mut self, records: Vec<(LogIndex, Record)>) -> Result<()> {
        let mut result = self.start_commit(records);
        while let Some(sync) = self.poll_sync() {
            result = self.finish_sync(sync.run());
        }
        result
    }

    /// Appends `records`, whose indexes must continue the log, with one write unless they exceed a
    /// segment. Readers see them only once [`Self::get_durable_index`] covers them.
    pub fn start_commit(&mut self, records: Vec<(LogIndex, Record)>) -> Result<()> {
        self.advance_after(|writer| {
            let next_index = writer.get_end().index.0 + writer.unwritten.len() as u64;
            for ((index, record), expected) in records.into_iter().zip(next_index..) {
                if index.0 != expected {
                    let reason = format!("the log continues at index {expected}");
                    return Err(StorageError::from_record(index, reason));
                }
                writer.store.committee.handle_record(&record);
                writer.unwritten.push(Entry { index, encoded: record.encode(), record });
            }
            Ok(())
        })
    }

    /// Without tail copies, later commits wait for the segment, and with an own batch also for the mark.
    pub fn allow_copies(&mut self, may_copy: bool) {
        self.may_copy = may_copy;
    }

    /// The next sync to run. Poll it after every other call, also one that has found the disk full.
    pub fn poll_sync(&mut self) -> Option<PendingSync> {
        self.due_syncs.pop_front().filter(|_| !self.has_failed)
    }

    pub fn finish_sync(&mut self, sync: FinishedSync) -> Result<()> {
        self.advance_after(|writer| {
            match sync.0? {
                SyncTarget::Segment { last_index: index, .. } => {
                    (writer.synced_index, writer.is_segment_syncing) = (index, false);
                    writer.tail_copies.handle_segment_sync(index);
                }
                SyncTarget::Mark(index) => {
                    (writer.marked_index, writer.is_mark_syncing) = (index, false);
                    writer.tail_copies.handle_proof(index);
                }
                SyncTarget::Copy(series, number) => {
                    writer.tail_copies.handle_copy_sync(series, number);
                }
            }
            Ok(())
        })
    }

    /// The last record that is durable in the segment itself.
    pub fn get_synced_index(&self) -> LogIndex {
        self.synced_index
    }

    /// This may be in the middle of the records of one call.
    pub fn get_durable_index(&self) -> LogIndex {
        self.store.catalog.read().progress.last_index
    }

    /// Applies `update`, and then does all that needs no further sync.
    fn advance_after(&mut self, update: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if self.has_failed {
            return Err(StorageError::WriterFailed);
        }
        let store = self.store.clone();
        let mut log_end = store.log_end.lock();
        let result = update(self)
            .and_then(|()| self.end_commits(&mut log_end.mark))
            .and_then(|()| self.write_unwritten(&mut log_end));
        self.start_segment_sync();
        log_end.is_committing = self.written_end.is_some();
        let is_blocked = result.as_ref().is_err_and(StorageError::is_disk_full);
        store.is_log_blocked.store(is_blocked, Ordering::Relaxed);
        result.inspect_err(|error| self.has_failed = !error.is_disk_full())
    }

    fn start_segment_sync(&mut self) {
        if let Some((end, file)) = self.written_end.zip(self.sync_file.clone())
            && end.index.0 - 1 > self.synced_index.0
            && !std::mem::replace(&mut self.is_segment_syncing, true)
        {
            let target = SyncTarget::Segment {
                last_index: LogIndex(end.index.0 - 1),
                size_bytes: std::mem::take(&mut self.unsynced_bytes),
            };
            // First, because the thread that has written the commit then runs it.
            self.due_syncs.push_front(PendingSync { target, file, store: None });
        }
    }

    fn end_commits(&mut self, mark: &mut SyncMark) -> Result<()> {
        if !mark.has_reached(self.synced_index) {
            mark.write_index(&self.store.directory, self.synced_index)?;
        }
        let [first_index, second_index] = self.tail_copies.get_durable_indexes();
        let mut indexes = [self.synced_index, first_index, second_index];
        indexes.sort_unstable();
        // S1: up to the median, each record is in two files, or proven synced by another file.
        let (proven_index, durable_index) = (indexes[1].max(self.marked_index), indexes[2]);
        let has_ended = |commit: &mut Commit| {
            commit.last_index <= if commit.needs_proof { proven_index } else { durable_index }
        };
        while let Some(commit) = self.running.pop_front_if(has_ended) {
            self.store.publish_records(commit.records);
        }
        let next_index = LogIndex(self.synced_index.0 + 1);
        self.written_end.take_if(|end| end.index == next_index && self.running.is_empty());

        let copied_index = self.tail_copies.get_written_index();
        let awaits_mark = |it: &Commit| {
            it.needs_proof && copied_index < it.last_index && it.last_index <= self.synced_index
        };
        if self.marked_index < self.synced_index
            && (self.running.iter().any(awaits_mark) || self.tail_copies.needs_proof())
            && let Some(file) = mark.get_file()
            && !std::mem::replace(&mut self.is_mark_syncing, true)
        {
            let target = SyncTarget::Mark(self.synced_index);
            self.due_syncs.push_back(PendingSync { target, file, store: None });
        }
        Ok(())
    }

    fn write_unwritten(&mut self, log_end: &mut LogEnd) -> Result<()> {
        while !self.unwritten.is_empty() {
            if log_end.is_seal_requested || self.is_seal_due() {
                // A later segment proves that this one is synced.
                if self.written_end.is_some() {
                    break;
                }
                self.store.seal_active_segment(log_end)?;
            }
            let first_index = self.store.catalog.read().active.first_index();
            if first_index != self.segment.first_index {
                // A start removes an unreadable spare, so no record may be under that name.
                self.store.directory.sync_entries()?;
                self.segment = self.store.open_segment(first_index)?;
                self.sync_file = None;
            }
            self.write_commit(self.count_fitting())?;
        }
        Ok(())
    }

    /// A file that would have to grow is also left early for a spare, whose syncs are cheaper.
    fn is_seal_due(&self) -> bool {
        let end = self.get_end();
        let sizes = self.unwritten.iter().map(|entry| get_record_bytes(&entry.encoded));
        let end_offset = end.offset + sizes.sum::<u64>();
        end.index > self.store.catalog.read().active.first_index()
            && end_offset > self.store.catalog.read().preallocated_bytes
            && (end_offset > self.store.get_segment_bytes() || !self.store.spares.lock().is_empty())
    }

    /// At least 1: a record that exceeds the segment size gets a segment of its own.
    fn count_fitting(&self) -> usize {
        let max_offset =
            self.store.get_segment_bytes().max(self.store.catalog.read().preallocated_bytes);
        let mut offset = self.get_end().offset;
        let is_fitting = |entry: &&Entry| {
            offset += get_record_bytes(&entry.encoded);
            offset <= max_offset
        };
        self.unwritten.iter().take_while(is_fitting).count().max(1)
    }

    /// Writes the first `record_count` unwritten records.
    fn write_commit(&mut self, record_count: usize) -> Result<()> {
        if self.sync_file.is_none() {
            self.sync_file = Some(self.store.open_segment(self.segment.first_index)?.file.into());
        }
        let (start, node) = (self.get_end(), self.store.identity.node());
        let encoded = self.unwritten[..record_count].iter().map(|entry| &entry.encoded);
        let headers = self.segment.write_records(start, self.synced_index, encoded)?;
        let split_entry = |(Entry { index, record, encoded }, header)| {
            ((index, record, get_record_bytes(&encoded)), (header, encoded))
        };
        let (records, written): (Vec<_>, _) =
            self.unwritten.drain(..record_count).zip(headers).map(split_entry).unzip();
        let last_index = records[record_count - 1].0;
        let offset = start.offset + records.iter().map(|&(.., size)| size).sum::<u64>();
        self.written_end = Some(Position { index: LogIndex(last_index.0 + 1), offset });
        self.unsynced_bytes += offset - start.offset;
        let needs_proof = records.iter().any(|(_, record, _)| needs_proof(record, node));
        self.running.push_back(Commit { records, last_index, needs_proof });
        let commit = WrittenCommit { last_index, offset: start.offset, records: written };
        self.tail_copies.handle_write(commit);

        if !self.may_copy {
            return Ok(());
        }
        // The segment counts as one instance only if its sync can start now.
        let copy_count = usize::from(self.is_segment_syncing) + usize::from(needs_proof);
        [Series::First, Series::Second][..copy_count].iter().try_for_each(|&it| self.copy_tail(it))
    }

    fn copy_tail(&mut self, series: Series) -> Result<()> {
        let (directory, first_index) = (&self.store.directory, self.segment.first_index);
        let copy =
            self.tail_copies.write_copy(directory, series, first_index, self.synced_index)?;
        self.due_syncs.extend(copy.map(|copy| PendingSync {
            target: SyncTarget::Copy(series, copy.number),
            file: Arc::new(copy.file),
            store: copy.is_new.then(|| self.store.clone()),
        }));
        Ok(())
    }

    /// The end of the written records.
    fn get_end(&self) -> Position {
        self.written_end.unwrap_or_else(|| self.store.catalog.read().active.get_end())
    }
}

impl Store {
    /// Makes the records of a commit that has ended readable.
    fn publish_records(&self, records: Vec<(LogIndex, Record, u64)>) {
        // Before the catalog, so that a reader that sees a delivery finds its batch cached.
        self.recent_batches.append_batches(records.iter().filter_map(|record| match record {
            (index, Record::Batch(batch), _) => Some((*index, batch.clone())),
            _ => None,
        }));
        if let Some(archive) = self.archive.get() {
            let mut provisional = archive.provisional.lock();
            records.iter().for_each(|(_, record, _)| provisional.apply_record(record));
        }
        let mut catalog = self.catalog.write();
        catalog.commit_count += 1;
        for (_, record, size_bytes) in records {
            catalog.logged_bytes += size_bytes;
            catalog.confirmed.apply_record(&record);
            catalog.early.apply_record(&record);
            catalog.add_record(size_bytes, record.into());
        }
        let Catalog { unsynced, progress, .. } = &mut *catalog;
        unsynced.remove_committed(progress, self.identity.salt);
    }

    /// Seals the active segment early, if it holds the record at `index`. While commits run, the
    /// writer does that before it starts the next one.
    pub(crate) fn seal_segment_at(&self, index: LogIndex) -> Result<()> {
        let is_active = || self.catalog.read().active.find_record(index).is_some();
        if !is_active() {
            return Ok(());
        }
        let mut log_end = self.log_end.lock();
        log_end.is_seal_requested |= is_active();
        if log_end.is_seal_requested && !log_end.is_committing {
            self.seal_active_segment(&mut log_end)?;
        }
        Ok(())
    }

    /// With a spare, this syncs nothing: the writer syncs the rename before the first record.
    /// Maintenance writes the sealed segment's index.
    fn seal_active_segment(&self, log_end: &mut LogEnd) -> Result<()> {
        // A full disk must not block the commits that still fit. Maintenance repeats its request.
        log_end.is_seal_requested = false;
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
