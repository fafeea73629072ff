//! The sequential scan of a segment, which rebuilds its index and replays its records.

use std::sync::Arc;

use bytes::Bytes;
use rivenhall_protocol::{BatchId, Committee, DurableState, Encoded, LogIndex, Patch, Record};

use crate::error::{Result, StorageError};
use crate::index::IndexEntry;
use crate::segment::{Position, RecordHeader, Segment, SegmentReader};

pub(crate) struct Scanner {
    /// For the records that are not replayed.
    committee: Arc<Committee>,
    pub(crate) reader: SegmentReader,
    /// The next record; after an error, the one that caused it.
    pub(crate) position: Position,
}

impl Scanner {
    pub(crate) fn new(segment: Segment, committee: &Arc<Committee>) -> Result<Self> {
        let position = Position::at_segment_start(segment.first_index);
        Ok(Self {
            committee: committee.clone(),
            reader: SegmentReader::new(segment)?.with_read_ahead(),
            position,
        })
    }

    pub(crate) fn is_at_end(&self) -> bool {
        self.position.offset >= self.reader.size_bytes()
    }

    /// Returns what an index holds of the next record, without verifying its payload.
    pub(crate) fn read_index_entry(&mut self) -> Result<(RecordHeader, IndexEntry)> {
        let (header, metadata) = self.reader.read_metadata(self.position)?;
        let mut entry = IndexEntry::default();
        if !header.has_payload() {
            let encoded = Encoded { metadata, payload: Bytes::new() };
            entry = decode_record(self.position.index, encoded, &self.committee)?.into();
        }
        self.position.advance(&header);
        Ok((header, entry))
    }

    /// Like `read_index_entry`, but verifies the whole record and applies it to `state`. A batch with
    /// a damaged body is replaced by the result of `read_patch`.
    pub(crate) fn replay_record(
        &mut self,
        state: &mut DurableState,
        read_patch: impl FnOnce(BatchId, &Committee) -> Result<Option<Patch>>,
    ) -> Result<(RecordHeader, IndexEntry)> {
        let index = self.position.index;
        let (header, record) = match self.reader.read_record(self.position) {
            Ok((header, encoded)) => (header, decode_record(index, encoded, state.committee())?),
            Err(error) if error.is_damage() => {
                let (header, metadata) = self.reader.read_metadata(self.position)?;
                let Ok(stored) = Record::decode_header(&metadata) else { return Err(error) };
                let patch = read_patch((&stored).into(), state.committee())?
                    .filter(|it| *it.batch().header() == stored);
                (header, Record::Batch(patch.ok_or(error)?.batch().clone()))
            }
            Err(error) => return Err(error),
        };
        state.apply(&record);
        self.position.advance(&header);
        Ok((header, record.into()))
    }
}

pub(crate) fn decode_record(
    index: LogIndex,
    encoded: Encoded,
    committee: &Committee,
) -> Result<Record> {
    Record::decode(encoded, committee).map_err(|fault| StorageError::from_record(index, fault))
}
