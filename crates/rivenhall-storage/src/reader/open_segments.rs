//! Keeps segments open for a task that reads thousands of records, each of which would otherwise
//! take six system calls.

use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::LogIndex;

use super::StoreReader;
use crate::error::Result;
use crate::index::SegmentIndex;
use crate::segment::{Position, SegmentReader};

/// At 100 MB/s, the range of a slow chain spans eight segments.
const MAX_SEGMENT_COUNT: usize = 12;
/// The header and the metadata of a typical batch.
const MAX_READ_AHEAD_BYTES: u64 = 2 << 10;

#[derive(Default)]
pub(super) struct OpenSegments(Mutex<Vec<(Arc<SegmentIndex>, SegmentReader)>>);

impl StoreReader {
    /// A reader for one short task. An open file keeps its space after its segment is deleted.
    pub(crate) fn keep_segments_open(&self) -> Self {
        Self { open_segments: Some(Arc::default()), ..self.clone() }
    }

    /// `None` unless the record is intact in a finished segment. The general path handles the rest.
    pub(super) fn read_open_segment<T>(
        &self,
        index: LogIndex,
        read: fn(&mut SegmentReader, Position) -> Result<T>,
    ) -> Option<T> {
        let mut segments = self.open_segments.as_ref()?.0.lock();
        if segments.iter().all(|(records, _)| records.find_record(index).is_none()) {
            segments.insert(0, self.open_finished_segment(index)?);
            segments.truncate(MAX_SEGMENT_COUNT);
        }
        segments.iter_mut().find_map(|(records, file)| {
            let position = records.find_record(index)?;
            file.set_read_ahead_bytes(records.get_record_bytes(index).min(MAX_READ_AHEAD_BYTES));
            read(file, position).ok()
        })
    }

    fn open_finished_segment(&self, index: LogIndex) -> Option<(Arc<SegmentIndex>, SegmentReader)> {
        let catalog = self.store.catalog.read();
        let finished = catalog.list_finished();
        let summary = finished.get(finished.partition_point(|it| it.progress.last_index < index));
        let summary = summary.filter(|it| it.first_index <= index)?.clone();
        drop(catalog);
        let file = SegmentReader::new(self.store.open_segment(summary.first_index).ok()?).ok()?;
        Some((self.load_index(&summary).ok()?, file))
    }
}
