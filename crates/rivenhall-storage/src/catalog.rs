//! The committed part of the log as readers see it: the manifest, sealed summaries and the active
//! index.

use std::collections::BTreeMap;
use std::sync::Arc;

use rivenhall_protocol::{ConfirmedCursor, EarlyCursor, LogIndex, Position};

use crate::identity::Salt;
use crate::index::{IndexEntry, SegmentIndex};
use crate::manifest::Manifest;
use crate::summary::{LogProgress, SegmentSummary};
use crate::unsynced::UnsyncedLog;

pub(crate) const FIRST_INDEX: LogIndex = LogIndex(1);

pub(crate) struct Catalog {
    salt: Salt,
    pub(crate) manifest: Arc<Manifest>,
    /// The retention floor. It is ahead of the manifest's between a retirement and a deletion.
    pub(crate) retired: LogProgress,
    /// In log order.
    pub(crate) sealed: Vec<Arc<SegmentSummary>>,
    /// The indexes of the last sealed segments, which maintenance has yet to write.
    pub(crate) unfinished: BTreeMap<LogIndex, Arc<SegmentIndex>>,
    pub(crate) active: SegmentIndex,
    /// The size of the active segment's file when the writer got it.
    pub(crate) preallocated_bytes: u64,
    pub(crate) progress: LogProgress,
    /// B9: the part of `progress` that clients may read.
    pub(crate) confirmed: ConfirmedCursor,
    /// B10: what subscribers may read in addition.
    pub(crate) early: EarlyCursor,
    pub(crate) unsynced: UnsyncedLog,
    /// The size of the records after the checkpoint that the store was opened with.
    pub(crate) logged_bytes: u64,
    /// Since the store was opened.
    pub(crate) commit_count: u64,
    pub(crate) checkpoint_bytes: u64,
    /// The last record that the checkpoint covers.
    pub(crate) checkpoint_index: LogIndex,
}

impl Catalog {
    pub(crate) fn new(salt: Salt, manifest: Manifest) -> Self {
        Self {
            salt,
            retired: manifest.retired.clone(),
            sealed: Vec::new(),
            unfinished: BTreeMap::new(),
            active: SegmentIndex::new(manifest.first_index(), salt),
            preallocated_bytes: 0,
            progress: manifest.deleted.clone(),
            confirmed: ConfirmedCursor::default(),
            early: EarlyCursor::default(),
            unsynced: UnsyncedLog::default(),
            logged_bytes: 0,
            commit_count: 0,
            checkpoint_bytes: 0,
            checkpoint_index: LogIndex(0),
            manifest: Arc::new(manifest),
        }
    }

    pub(crate) fn add_record(&mut self, record_bytes: u64, entry: IndexEntry) {
        self.progress.add_record(entry.delivery.as_ref());
        self.active.add_record(record_bytes, entry);
    }

    pub(crate) fn summarize_active(&self) -> SegmentSummary {
        self.active.summarize(self.progress.clone())
    }

    /// Returns the summary of the active segment and the content of its index file.
    pub(crate) fn encode_active_index(&self) -> (SegmentSummary, Vec<u8>) {
        let summary = self.summarize_active();
        let content = self.active.encode_file(&summary);
        (summary, content)
    }

    /// Replaces the active segment with `summary` and an empty successor. Returns its index.
    pub(crate) fn seal_segment(&mut self, summary: SegmentSummary) -> SegmentIndex {
        self.progress = summary.progress.clone();
        self.sealed.push(Arc::new(summary));
        let successor = SegmentIndex::new(LogIndex(self.progress.last_index.0 + 1), self.salt);
        std::mem::replace(&mut self.active, successor)
    }

    /// The sealed segments whose files are final: truncated to their records, and indexed.
    pub(crate) fn list_finished(&self) -> &[Arc<SegmentSummary>] {
        &self.sealed[..self.sealed.len() - self.unfinished.len()]
    }

    /// The end of the last sealed segment within `heights`, or else of the deleted segments.
    pub(crate) fn find_progress_within(&self, heights: &Position) -> &LogProgress {
        let count = self.sealed.partition_point(|it| it.progress.to_heights().is_within(heights));
        self.sealed[..count].last().map_or(&self.manifest.deleted, |it| &it.progress)
    }

    /// The end of the last sealed segment before `first_index`, or else of the deleted segments.
    pub(crate) fn find_progress_before(&self, first_index: LogIndex) -> &LogProgress {
        let count = self.sealed.partition_point(|it| it.first_index < first_index);
        self.sealed[..count].last().map_or(&self.manifest.deleted, |it| &it.progress)
    }

    /// How many of the oldest sealed segments are retired.
    pub(crate) fn count_retired(&self) -> usize {
        self.sealed.partition_point(|summary| summary.first_index <= self.retired.last_index)
    }

    /// The preallocated space after the last record.
    pub(crate) fn get_unwritten_bytes(&self) -> u64 {
        self.preallocated_bytes.saturating_sub(self.active.get_end().offset)
    }
}
