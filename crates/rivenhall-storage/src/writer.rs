//! The store's one writer: overlapping commits, and the switch to the next segment.
//!
//! A commit is written at once, and the driver runs its syncs. Commits end in log order, each once
//! its own syncs and those of all earlier commits have succeeded (`journal/serial-syncs.md`).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rivenhall_protocol::{Encoded, LogIndex, Record};

use crate::directory::{FileName, NamedFile};
use crate::error::{Result, StorageError};
use crate::pending_sync::{FinishedSync, PendingSync, SyncTarget};
use crate::segment::{EncodedHeader, Position, Segment, get_record_bytes, list_parts};
use crate::store::Store;
use crate::sync_mark::{SyncMark, needs_proof};
use crate::tail_copies::{TailCopies, TailRange};

/// After any error but a full disk, every call fails with [`StorageError::WriterFailed`] (S1): a
/// repeated sync can report success for data that the kernel has discarded.
///
/// If an error [is a full disk](StorageError::is_disk_full), the writer keeps the records, and the
/// next call, which may have none, commits them first.
pub struct StoreWriter {
    store: Arc<Store>,
    segment: Segment,
    /// File descriptions of `segment`. One that is not shared is free for a sync.
    sync_files: Vec<Arc<NamedFile>>,
    tail_copies: TailCopies,
    /// They wait for space, or for the running commits before their segment is sealed.
    unwritten: Vec<Entry>,
    /// In log order, and all in `segment`.
    running: VecDeque<Commit>,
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
    /// Never empty.
    entries: Vec<Entry>,
    headers: Vec<EncodedHeader>,
    start_offset: u64,
    end: Position,
    is_synced: bool,
    proof: Proof,
}

/// S1: what keeps damage to a commit from passing for an interrupted write after a power loss.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Proof {
    Unneeded,
    /// The mark, which needs the segment's sync first.
    Waiting,
    Syncing,
    /// A file states durably that the log is synced up to this index.
    Durable(LogIndex),
}

impl Commit {
    fn get_last_index(&self) -> LogIndex {
        LogIndex(self.end.index.0 - 1)
    }

    fn list_parts(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.headers
            .iter()
            .zip(&self.entries)
            .flat_map(|(it, entry)| list_parts(it, &entry.encoded))
    }
}

impl StoreWriter {
    pub(crate) fn new(store: Arc<Store>, segment: Segment) -> Self {
        Self {
            tail_copies: TailCopies::new(store.identity.salt, store.options.disk_budget_bytes),
            store,
            segment,
            sync_files: Vec::new(),
            unwritten: Vec::new(),
            running: VecDeque::new(),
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
                writer.unwritten.push(Entry { index, encoded: record.encode(), record });
            }
            Ok(())
        })
    }

    /// The next sync to run. Poll it after every other call, also one that has found the disk full.
    pub fn poll_sync(&mut self) -> Option<PendingSync> {
        self.due_syncs.pop_front().filter(|_| !self.has_failed)
    }

    pub fn finish_sync(&mut self, sync: FinishedSync) -> Result<()> {
        self.advance_after(|writer| {
            let commit =
                writer.running.iter_mut().find(|it| it.get_last_index() == sync.last_index);
            let commit = commit.expect("a commit runs until its syncs have finished");
            match sync.result? {
                SyncTarget::Segment => commit.is_synced = true,
                SyncTarget::Proof(proven_index) => commit.proof = Proof::Durable(proven_index),
            }
            Ok(())
        })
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
        log_end.is_committing = !self.running.is_empty();
        let is_blocked = result.as_ref().is_err_and(StorageError::is_disk_full);
        store.is_log_blocked.store(is_blocked, Ordering::Relaxed);
        result.inspect_err(|error| self.has_failed = !error.is_disk_full())
    }

    /// A later sync's success says nothing about an earlier commit, whose error it may have missed.
    fn count_synced(&self) -> usize {
        self.running.iter().take_while(|commit| commit.is_synced).count()
    }

    fn get_synced_index(&self) -> LogIndex {
        let last_synced = self.running.range(..self.count_synced()).next_back();
        last_synced.map_or_else(|| self.get_durable_index(), Commit::get_last_index)
    }

    fn end_commits(&mut self, mark: &mut SyncMark) -> Result<()> {
        let (synced_count, synced_index) = (self.count_synced(), self.get_synced_index());
        let directory = &self.store.directory;
        for commit in self.running.range_mut(..synced_count) {
            if commit.proof == Proof::Waiting {
                let sync = mark.write_for_sync(directory, synced_index)?.map(|file| PendingSync {
                    last_index: commit.get_last_index(),
                    target: SyncTarget::Proof(synced_index),
                    file: Arc::new(file),
                    store: None,
                });
                commit.proof =
                    if sync.is_some() { Proof::Syncing } else { Proof::Durable(synced_index) };
                self.due_syncs.extend(sync);
            }
        }
        if mark.get_index() < synced_index {
            mark.write_index(directory, synced_index)?;
        }
        let has_ended = |it: &mut Commit| {
            it.is_synced && matches!(it.proof, Proof::Unneeded | Proof::Durable(_))
        };
        while let Some(commit) = self.running.pop_front_if(has_ended) {
            if let Proof::Durable(proven_index) = commit.proof {
                self.tail_copies.handle_proof(proven_index);
            }
            self.store.publish_entries(commit.entries);
        }
        Ok(())
    }

    fn write_unwritten(&mut self, log_end: &mut LogEnd) -> Result<()> {
        while !self.unwritten.is_empty() {
            if log_end.is_seal_requested || self.is_seal_due() {
                // A later segment proves that this one is synced.
                if !self.running.is_empty() {
                    break;
                }
                self.store.seal_active_segment(log_end)?;
            }
            let first_index = self.store.catalog.read().active.first_index();
            if first_index != self.segment.first_index {
                // A start removes an unreadable spare, so no record may be under that name.
                self.store.directory.sync_entries()?;
                self.segment = self.store.open_segment(first_index)?;
                self.sync_files.clear();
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
        let (file, start) = (self.take_sync_file()?, self.get_end());
        let records = self.unwritten[..record_count].iter().map(|entry| &entry.encoded);
        let headers =
            self.segment.write_records(start, self.get_synced_index(), records.clone())?;
        let end = Position {
            index: LogIndex(start.index.0 + record_count as u64),
            offset: start.offset + records.map(get_record_bytes).sum::<u64>(),
        };
        let remainder = self.unwritten.split_off(record_count);
        let entries = std::mem::replace(&mut self.unwritten, remainder);
        let node = self.store.identity.node();
        let is_proof_needed = entries.iter().any(|entry| needs_proof(&entry.record, node));
        let proof = if is_proof_needed { Proof::Waiting } else { Proof::Unneeded };
        let commit =
            Commit { entries, headers, start_offset: start.offset, end, is_synced: false, proof };
        let (last_index, target) = (commit.get_last_index(), SyncTarget::Segment);
        self.due_syncs.push_back(PendingSync { last_index, target, file, store: None });
        self.running.push_back(commit);
        if is_proof_needed { self.copy_tail() } else { Ok(()) }
    }

    /// Copies the newest commit if it can. The copy starts at the first record that is neither
    /// synced nor covered by the proof of an earlier commit, which ends first.
    fn copy_tail(&mut self) -> Result<()> {
        let newest = self.running.len() - 1;
        let has_proof = |commit: &Commit| commit.proof != Proof::Unneeded;
        let covered_count =
            self.running.range(..newest).rposition(has_proof).map_or(0, |it| it + 1);
        let first = covered_count.max(self.count_synced());
        let range = TailRange {
            synced_index: self.get_synced_index(),
            last_index: self.running[newest].get_last_index(),
            segment_index: self.segment.first_index,
            offset: self.running[first].start_offset,
        };
        let parts = self.running.range(first..).flat_map(Commit::list_parts);
        if let Some(copy) = self.tail_copies.write_copy(&self.store.directory, range, parts)? {
            self.running[newest].proof = Proof::Syncing;
            self.due_syncs.push_back(PendingSync {
                last_index: range.last_index,
                target: SyncTarget::Proof(range.synced_index),
                file: Arc::new(copy.file),
                store: copy.is_new.then(|| self.store.clone()),
            });
        }
        Ok(())
    }

    fn take_sync_file(&mut self) -> Result<Arc<NamedFile>> {
        if let Some(file) = self.sync_files.iter().find(|file| Arc::strong_count(file) == 1) {
            return Ok(file.clone());
        }
        let file = Arc::new(self.store.open_segment(self.segment.first_index)?.file);
        self.sync_files.push(file.clone());
        Ok(file)
    }

    /// The end of the written records.
    fn get_end(&self) -> Position {
        let running_end = self.running.back().map(|commit| commit.end);
        running_end.unwrap_or_else(|| self.store.catalog.read().active.get_end())
    }
}

impl Store {
    /// Makes the records of a commit that has ended readable.
    fn publish_entries(&self, entries: Vec<Entry>) {
        // Before the catalog, so that a reader that sees a delivery finds its batch cached.
        self.recent_batches.append_batches(entries.iter().filter_map(
            |entry| match &entry.record {
                Record::Batch(batch) => Some((entry.index, batch.clone())),
                _ => None,
            },
        ));
        if let Some(archive) = self.archive.get() {
            let mut provisional = archive.provisional.lock();
            entries.iter().for_each(|entry| provisional.apply_record(&entry.record));
        }
        let mut catalog = self.catalog.write();
        for Entry { record, encoded, .. } in entries {
            catalog.logged_bytes += get_record_bytes(&encoded);
            catalog.confirmed.apply_record(&record);
            catalog.early.apply_record(&record);
            catalog.add_record(get_record_bytes(&encoded), record.into());
        }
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
