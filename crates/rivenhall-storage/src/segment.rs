//! The record format of a segment file: appending, reading, and searching past damage.
//!
//! After the envelope, records follow without padding:
//!
//! | Bytes | Field |
//! |---|---|
//! | 8 | Log index, consecutive from 1 |
//! | 8 | The highest index that was synced when this record was written |
//! | 4, 4 | Lengths of the metadata and the payload |
//! | 4, 4 | Their checksums |
//! | 8 | Tag: BLAKE3, keyed with the salt, of the segment's first index, the record's offset and the 32 bytes above |
//! | any | Metadata: the encoded record |
//! | any | Payload: a batch's body |
//!
//! Publishers do not know the salt, so a payload cannot imitate a record. The tag also invalidates
//! the old content of a reused file.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi;
use rivenhall_protocol::{Encoded, LogIndex};

use crate::directory::{Directory, FileName, IoMode, NamedFile};
use crate::error::{Damage, Result, StorageError, ignore_lost};
use crate::identity::{Identity, Salt};

const FIELD_BYTES: usize = 32;
const TAG_BYTES: usize = 8;
const HEADER_BYTES: usize = FIELD_BYTES + TAG_BYTES;

/// Read-ahead of a sequential scan: one system call per several hundred control records, while
/// a scan of metadata alone still skips most of a large payload.
const READ_AHEAD_BYTES: u64 = 64 << 10;

/// In the tags of a carry file. No segment starts at this index.
const CARRY_FIRST_INDEX: LogIndex = LogIndex(0);

/// Where a record starts in its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    pub(crate) index: LogIndex,
    pub(crate) offset: u64,
}

impl Position {
    pub(crate) fn at_segment_start(first_index: LogIndex) -> Self {
        Self { index: first_index, offset: Identity::ENCODED_BYTES }
    }

    pub(crate) fn advance(&mut self, header: &RecordHeader) {
        self.index.0 += 1;
        self.offset += header.get_record_bytes();
    }
}

#[derive(Clone, Copy)]
pub(crate) struct RecordHeader {
    index: LogIndex,
    /// S1: every record up to this one was synced before this header was written.
    pub(crate) synced_index: LogIndex,
    metadata_bytes: u32,
    payload_bytes: u32,
    metadata_checksum: u32,
    payload_checksum: u32,
}

impl RecordHeader {
    fn new(index: LogIndex, synced_index: LogIndex, record: &Encoded) -> Self {
        let get_length = |part: &[u8]| {
            u32::try_from(part.len()).expect("committee limits keep a record below 4 GiB")
        };
        Self {
            index,
            synced_index,
            metadata_bytes: get_length(&record.metadata),
            payload_bytes: get_length(&record.payload),
            metadata_checksum: crc32_iscsi(&record.metadata),
            payload_checksum: crc32_iscsi(&record.payload),
        }
    }

    fn encode_fields(&self, mut output: &mut [u8]) {
        output.put_u64_le(self.index.0);
        output.put_u64_le(self.synced_index.0);
        output.put_u32_le(self.metadata_bytes);
        output.put_u32_le(self.payload_bytes);
        output.put_u32_le(self.metadata_checksum);
        output.put_u32_le(self.payload_checksum);
    }

    fn decode_fields(mut input: &[u8]) -> Self {
        Self {
            index: LogIndex(input.get_u64_le()),
            synced_index: LogIndex(input.get_u64_le()),
            metadata_bytes: input.get_u32_le(),
            payload_bytes: input.get_u32_le(),
            metadata_checksum: input.get_u32_le(),
            payload_checksum: input.get_u32_le(),
        }
    }

    pub(crate) fn has_payload(&self) -> bool {
        self.payload_bytes > 0
    }

    /// The size of the record, this header included.
    pub(crate) fn get_record_bytes(&self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.metadata_bytes) + u64::from(self.payload_bytes)
    }
}

/// The size of `record` in a segment.
pub(crate) fn get_record_bytes(record: &Encoded) -> u64 {
    (HEADER_BYTES + record.size_bytes()) as u64
}

pub(crate) type EncodedHeader = [u8; HEADER_BYTES];

/// The bytes of `record` in a segment.
pub(crate) fn list_parts<'a>(header: &'a EncodedHeader, record: &'a Encoded) -> [&'a [u8]; 3] {
    [header, &record.metadata, &record.payload]
}

pub(crate) struct Segment {
    pub(crate) file: NamedFile,
    pub(crate) first_index: LogIndex,
    salt: Salt,
}

impl Segment {
    pub(crate) fn open(directory: &Directory, first_index: LogIndex, salt: Salt) -> Result<Self> {
        Self::open_named(
            directory,
            FileName::Segment(first_index),
            first_index,
            salt,
            IoMode::Buffered,
        )
    }

    /// A carry file holds records in the same format, with gaps between their indexes.
    pub(crate) fn open_carry_file(directory: &Directory, number: u64, salt: Salt) -> Result<Self> {
        Self::open_named(
            directory,
            FileName::Carry(number),
            CARRY_FIRST_INDEX,
            salt,
            IoMode::Buffered,
        )
    }

    pub(crate) fn open_named(
        directory: &Directory,
        name: FileName,
        first_index: LogIndex,
        salt: Salt,
        mode: IoMode,
    ) -> Result<Self> {
        match directory.open_file_with(name, mode)? {
            Some(file) => Ok(Self { file, first_index, salt }),
            None => Err(StorageError::MissingSegment { path: directory.get_file_path(name) }),
        }
    }

    /// Writes `records` at `end` without copying them, and returns their encoded headers.
    pub(crate) fn write_records<'a>(
        &self,
        mut end: Position,
        synced_index: LogIndex,
        records: impl Iterator<Item = &'a Encoded> + Clone,
    ) -> Result<Vec<EncodedHeader>> {
        let start_offset = end.offset;
        let encode_header = |record| {
            let (header, mut encoded) =
                (RecordHeader::new(end.index, synced_index, record), [0; HEADER_BYTES]);
            let (fields, tag) = encoded.split_at_mut(FIELD_BYTES);
            header.encode_fields(fields);
            tag.copy_from_slice(&self.compute_tag(end.offset, fields));
            end.advance(&header);
            encoded
        };
        let headers = Vec::from_iter(records.clone().map(encode_header));
        let parts = headers.iter().zip(records).flat_map(|(header, it)| list_parts(header, it));
        self.file.write_at(parts, start_offset)?;
        Ok(headers)
    }

    /// Authenticates a header. The secret salt rejects imitations inside payloads; the segment's
    /// first index and the offset reject stale records of a reused file and misdirected writes.
    fn compute_tag(&self, offset: u64, fields: &[u8]) -> [u8; TAG_BYTES] {
        let mut input = [0; 16 + FIELD_BYTES];
        let mut output = &mut input[..];
        output.put_u64_le(self.first_index.0);
        output.put_u64_le(offset);
        output.put_slice(fields);
        let hash = blake3::keyed_hash(&self.salt, &input);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn verify_header(&self, offset: u64, encoded_header: &[u8]) -> Option<RecordHeader> {
        let (fields, tag) = encoded_header.split_at(FIELD_BYTES);
        (tag == self.compute_tag(offset, fields)).then(|| RecordHeader::decode_fields(fields))
    }
}

/// How much of a record to read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extent {
    Metadata,
    Whole,
}

/// Reads and verifies records. A failed verification is `StorageError::Damaged`.
pub(crate) struct SegmentReader {
    segment: Segment,
    size_bytes: u64,
    read_ahead_bytes: u64,
    buffer: Bytes,
    buffer_offset: u64,
}

impl SegmentReader {
    pub(crate) fn new(segment: Segment) -> Result<Self> {
        let size_bytes = segment.file.get_size_bytes()?;
        Ok(Self {
            segment,
            size_bytes,
            read_ahead_bytes: 0,
            buffer: Bytes::new(),
            buffer_offset: 0,
        })
    }

    pub(crate) fn with_read_ahead(self) -> Self {
        Self { read_ahead_bytes: READ_AHEAD_BYTES, ..self }
    }

    /// Loads the first `size_bytes` of the record that is read next, whose parts then share one
    /// system call and one buffer.
    pub(crate) fn prefetch_record(&mut self, position: Position, size_bytes: u64) -> Result<()> {
        self.buffer = self.segment.file.read_at(position.offset, size_bytes)?;
        self.buffer_offset = position.offset;
        Ok(())
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Reads a record without its payload.
    pub(crate) fn read_metadata(&mut self, position: Position) -> Result<(RecordHeader, Bytes)> {
        let Position { index, offset } = position;
        if offset + HEADER_BYTES as u64 > self.size_bytes {
            return Err(self.describe_damage(offset, Damage::UnexpectedEnd(index)));
        }
        let encoded_header = self.read_bytes(offset, HEADER_BYTES as u64)?;
        let header = self
            .segment
            .verify_header(offset, &encoded_header)
            .filter(|header| header.index == index)
            .ok_or_else(|| self.describe_damage(offset, Damage::RecordHeader(index)))?;
        if offset + header.get_record_bytes() > self.size_bytes {
            return Err(self.describe_damage(offset, Damage::UnexpectedEnd(index)));
        }
        let metadata =
            self.read_bytes(offset + HEADER_BYTES as u64, header.metadata_bytes.into())?;
        if crc32_iscsi(&metadata) != header.metadata_checksum {
            return Err(self.describe_damage(offset, Damage::Metadata(index)));
        }
        Ok((header, metadata))
    }

    pub(crate) fn read_record(&mut self, position: Position) -> Result<(RecordHeader, Encoded)> {
        let (header, metadata) = self.read_metadata(position)?;
        let payload_offset = position.offset + (HEADER_BYTES + metadata.len()) as u64;
        let payload = self.read_bytes(payload_offset, header.payload_bytes.into())?;
        if crc32_iscsi(&payload) != header.payload_checksum {
            return Err(self.describe_damage(position.offset, Damage::Payload(position.index)));
        }
        Ok((header, Encoded { metadata, payload }))
    }

    pub(crate) fn read_extent(
        &mut self,
        position: Position,
        extent: Extent,
    ) -> Result<(RecordHeader, Encoded)> {
        if extent == Extent::Whole {
            return self.read_record(position);
        }
        let (header, metadata) = self.read_metadata(position)?;
        Ok((header, Encoded { metadata, payload: Bytes::new() }))
    }

    /// S1: whether a later header states that the record at `damaged` was synced. Lengths cannot
    /// be trusted after damage, so every byte offset is tried.
    pub(crate) fn has_sync_proof(&self, damaged: Position) -> Result<bool> {
        let max_index = damaged.index.0 + self.size_bytes / HEADER_BYTES as u64;
        for start in (damaged.offset..self.size_bytes).step_by(READ_AHEAD_BYTES as usize) {
            let chunk_bytes =
                (READ_AHEAD_BYTES + HEADER_BYTES as u64 - 1).min(self.size_bytes - start);
            let chunk = self.segment.file.read_lossy(start, chunk_bytes)?;
            for (offset, candidate) in (start..).zip(chunk.windows(HEADER_BYTES)) {
                // The range check avoids a hash at nearly every offset.
                if (damaged.index.0..=max_index).contains(&{ candidate }.get_u64_le())
                    && let Some(header) = self.segment.verify_header(offset, candidate)
                    && header.synced_index >= damaged.index
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    pub(crate) fn describe_damage(&self, offset: u64, damage: Damage) -> StorageError {
        StorageError::Damaged { path: self.segment.file.path.clone(), offset, damage }
    }

    /// The range must be within the file.
    fn read_bytes(&mut self, offset: u64, size_bytes: u64) -> Result<Bytes> {
        let is_buffered = offset >= self.buffer_offset
            && offset + size_bytes <= self.buffer_offset + self.buffer.len() as u64;
        if is_buffered && self.read_ahead_bytes == 0 {
            let start = (offset - self.buffer_offset) as usize;
            return Ok(self.buffer.slice(start..start + size_bytes as usize));
        } else if size_bytes >= self.read_ahead_bytes {
            return self.segment.file.read_at(offset, size_bytes);
        } else if !is_buffered {
            let (file, max_bytes) = (&self.segment.file, self.size_bytes - offset);
            match ignore_lost(file.read_at(offset, self.read_ahead_bytes.min(max_bytes)))? {
                Some(buffer) => (self.buffer, self.buffer_offset) = (buffer, offset),
                // The bad sector may be after the requested range.
                None => return file.read_at(offset, size_bytes),
            }
        }
        // A copy, so that a small record that stays in memory does not retain the whole buffer.
        let start = (offset - self.buffer_offset) as usize;
        Ok(Bytes::copy_from_slice(&self.buffer[start..][..size_bytes as usize]))
    }
}
