//! S1: verifies the records that the next start would read. Damage there would end the log, so it
//! counts as repaired only once a checkpoint covers its whole segment.

use std::time::Duration;

use rivenhall_protocol::LogIndex;

use super::Step;
use super::scrub::{Deadline, PASS_INTERVAL};
use crate::error::{Result, StorageError};
use crate::reader::StoreReader;
use crate::segment::SegmentReader;
use crate::store::Store;

#[derive(Default)]
pub(super) struct ReplayScrubber {
    next_index: LogIndex,
    next_pass_at: Duration,
    /// No later record is known to be damaged.
    damaged_index: LogIndex,
}

impl ReplayScrubber {
    /// Records that the record at `index`, or one that it refers to, is damaged.
    pub(super) fn insert_damage(&mut self, index: LogIndex) {
        self.damaged_index = self.damaged_index.max(index);
    }

    /// The last damaged record, if a start would read its segment.
    pub(super) fn find_damage(&self, store: &Store) -> Option<LogIndex> {
        Some(self.damaged_index).filter(|&index| index >= get_replay_start(store))
    }

    /// Continues the pass for about `max_bytes`, or until `deadline`.
    pub(super) fn run_step(&mut self, step: &Step, mut max_bytes: u64, deadline: &Deadline) {
        let (reader, now) = (step.reader, step.request.now);
        if now < self.next_pass_at {
            return;
        }
        self.next_index = self.next_index.max(get_replay_start(&reader.store));
        let end_index = reader.store.catalog.read().progress.next_index();
        while self.next_index < end_index && max_bytes > 0 {
            if let Err(error) = self.read_records(reader, &mut max_bytes, deadline) {
                tracing::warn!(%error, "cannot verify a record that the next start needs");
                if error.is_damage() {
                    self.insert_damage(self.next_index);
                }
                let next = reader.list_segments(|it| it.first_index > self.next_index)[0];
                self.next_index = if next > self.next_index { next } else { end_index };
            }
        }
        if self.next_index >= end_index {
            (self.next_index, self.next_pass_at) = (LogIndex(0), now + PASS_INTERVAL);
        }
    }

    /// Reads within the segment of `next_index`, which is the failed record after an error.
    fn read_records(
        &mut self,
        reader: &StoreReader,
        remaining_bytes: &mut u64,
        deadline: &Deadline,
    ) -> Result<()> {
        let index = self.next_index;
        let (first_index, start, end) = reader
            .query_index_at(index, |it| (it.first_index(), it.find_record(index), it.get_end()))?;
        let mut position = start.ok_or(StorageError::Deleted)?;
        let mut file =
            SegmentReader::new(reader.store.open_segment(first_index)?)?.with_read_ahead();
        while position.index < end.index && *remaining_bytes > 0 {
            let (header, _) = file.read_record(position)?;
            position.advance(&header);
            self.next_index = position.index;
            *remaining_bytes = remaining_bytes.saturating_sub(header.get_record_bytes());
            if deadline.has_passed() {
                *remaining_bytes = 0;
            }
        }
        Ok(())
    }
}

/// The first index of the oldest segment that is unfinished or has a record after the checkpoint.
fn get_replay_start(store: &Store) -> LogIndex {
    let catalog = store.catalog.read();
    let finished = catalog.list_finished();
    let count = finished.partition_point(|it| it.progress.last_index <= catalog.checkpoint_index);
    finished[..count].last().map_or(catalog.manifest.first_index(), |it| it.progress.next_index())
}
