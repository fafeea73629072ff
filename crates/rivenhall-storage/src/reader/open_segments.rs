//! Keeps segments open for a task that reads thousands of records, each of which would otherwise
//! take six system calls.

use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{Encoded, LogIndex};

use super::StoreReader;
use crate::index::SegmentIndex;
use crate::segment::{Extent, RecordHeader, SegmentReader};

/// At 100 MB/s, the range of a slow chain spans eight segments.
const MAX_SEGMENT_COUNT: usize = 12;
/// The header and the metadata of a typical batch.
const METADATA_BYTES: u64 = 2 << 10;

#[derive(Default)]
pub(super) struct OpenSegments(Mutex<Vec<(Arc<SegmentIndex>, SegmentReader)>>);

impl StoreReader {
    /// A reader for one short task. An open file keeps its space after its segment is deleted.
    pub(crate) fn keep_segments_open(&self) -> Self {
        Self { open_segments: Some(Arc::default()), ..self.clone() }
    }

    /// `None` unless the record is intact in a finished segment. The general path handles the rest.
    pub(super) fn read_open_segment(
        &self,
        index: LogIndex,
        extent: Extent,
    ) -> Option<(RecordHeader, Encoded)> {
        let mut segments = self.open_segments.as_ref()?.0.lock();
        match segments.iter().position(|(records, _)| records.find_record(index).is_some()) {
            Some(rank) => segments[..=rank].rotate_right(1),
            None => segments.insert(0, self.open_finished_segment(index)?),
        }
        segments.truncate(MAX_SEGMENT_COUNT);
        let (records, file) = &mut segments[0];
        let (position, record_bytes) =
            (records.find_record(index)?, records.get_record_bytes(index));
        let max_bytes = if extent == Extent::Whole { record_bytes } else { METADATA_BYTES };
        file.prefetch_record(position, record_bytes.min(max_bytes)).ok()?;
        file.read_extent(position, extent).ok()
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
