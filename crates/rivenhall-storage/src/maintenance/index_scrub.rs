//! S1: verifies and rewrites index files. An index can be rebuilt only while its segment is intact,
//! so that of a damaged segment gets a copy. Without either, a start would end the log there.

use std::collections::BTreeSet;
use std::time::Duration;

use rivenhall_protocol::LogIndex;

use super::scrub::PASS_INTERVAL;
use crate::directory::FileName;
use crate::error::{Result, ignore_lost};
use crate::index::SegmentIndex;
use crate::reader::StoreReader;
use crate::store::Store;
use crate::summary::SegmentSummary;

#[derive(Default)]
pub(super) struct IndexScrubber {
    /// The damaged records whose segment's index may have no copy yet.
    damaged_indexes: BTreeSet<LogIndex>,
    /// The first indexes of the segments whose index has a copy.
    copied_indexes: BTreeSet<LogIndex>,
    /// The segment whose index was verified last.
    verified_index: LogIndex,
    next_step_at: Option<Duration>,
}

impl IndexScrubber {
    pub(super) fn new(files: &[FileName]) -> Self {
        let get_index =
            |name: &_| if let FileName::IndexCopy(index) = *name { Some(index) } else { None };
        Self { copied_indexes: files.iter().filter_map(get_index).collect(), ..Self::default() }
    }

    pub(super) fn insert_damage(&mut self, index: LogIndex) {
        self.damaged_indexes.insert(index);
    }

    /// Copies the index of each damaged segment that is finished.
    pub(super) fn copy_indexes(&mut self, reader: &StoreReader) -> Result<()> {
        while let Some(&index) = self.damaged_indexes.first() {
            let catalog = reader.store.catalog.read();
            let finished = catalog.list_finished();
            let position = finished.partition_point(|it| it.progress.last_index < index);
            let Some(summary) = finished.get(position).cloned() else { break };
            drop(catalog);
            // Otherwise the record's segment is deleted.
            if summary.first_index <= index && !self.copied_indexes.contains(&summary.first_index) {
                repair_file(reader, &summary, FileName::IndexCopy(summary.first_index))?;
                self.copied_indexes.insert(summary.first_index);
            }
            self.damaged_indexes.pop_first();
        }
        Ok(())
    }

    /// Verifies one segment's index per [`PASS_INTERVAL`].
    pub(super) fn run_step(&mut self, reader: &StoreReader, now: Duration) -> Result<()> {
        if now < *self.next_step_at.get_or_insert(now + PASS_INTERVAL) {
            return Ok(());
        }
        self.next_step_at = Some(now + PASS_INTERVAL);
        let catalog = reader.store.catalog.read();
        let finished = catalog.list_finished();
        let next = finished.iter().find(|it| it.first_index > self.verified_index);
        let Some(summary) = next.or(finished.first()).cloned() else { return Ok(()) };
        drop(catalog);
        self.verified_index = summary.first_index;
        repair_file(reader, &summary, FileName::Index(summary.first_index))?;
        if self.copied_indexes.contains(&summary.first_index) {
            repair_file(reader, &summary, FileName::IndexCopy(summary.first_index))?;
        }
        Ok(())
    }

    /// Follows the deletion of the segment at `first_index`.
    pub(super) fn remove_copy(&mut self, store: &Store, first_index: LogIndex) -> Result<()> {
        if self.copied_indexes.remove(&first_index) {
            store.directory.remove_file(FileName::IndexCopy(first_index))?;
        }
        Ok(())
    }
}

/// Writes the index file `name` unless it is intact.
fn repair_file(reader: &StoreReader, summary: &SegmentSummary, name: FileName) -> Result<()> {
    let Store { directory, identity, index_repair, .. } = &*reader.store;
    let stored = SegmentIndex::read_copy(directory, name, summary.first_index, &identity.salt)?;
    if !stored.map_or(Ok(false), |index| index.has_intact_tables(directory, name))?
        && let Some(index) = ignore_lost(reader.load_index(summary))?
    {
        let _guard = index_repair.lock();
        directory.replace_file(name, &[&index.encode_file(summary)])?;
    }
    Ok(())
}
