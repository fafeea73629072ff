//! A chunk: consecutive deliveries with every record that they refer to.

use std::collections::BTreeMap;

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use lz4_flex::block::{compress_prepend_size, decompress_size_prepended};
use rivenhall_protocol::{Committee, Cursor, Encoded, LogIndex};
use serde::{Deserialize, Serialize};

use super::layout::Generation;
use crate::index::{DeliveryTimes, IndexedDelivery, SegmentIndex};
use crate::reader::Extract;
use crate::summary::{ChainProgress, LogProgress, ProducerFilter};

/// What a search needs of a chunk that it passes over.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChunkHeader {
    /// The chunk's generation, up to and including this chunk.
    pub(super) generation: Generation,
    /// The progress before the first delivery.
    pub(super) start: LogProgress,
    /// Covers the chunks after [`get_parent_number`], up to and including this one.
    pub(super) producers: ProducerFilter,
}

/// Where a chunk's records are in its parts.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RecordTable {
    pub(super) part_hashes: Vec<[u8; 32]>,
    /// By the record's index in the log that the chunk was taken from.
    pub(super) locations: BTreeMap<LogIndex, Location>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Location {
    pub(super) part_index: usize,
    offset: usize,
    metadata_bytes: usize,
    payload_bytes: usize,
    checksum: u32,
}

/// A decoded index object.
pub(crate) struct Chunk {
    pub(super) header: ChunkHeader,
    pub(super) records: RecordTable,
    pub(crate) index: SegmentIndex,
    /// Whether the index was stored without a MAC at first.
    pub(crate) is_legacy: bool,
    /// The parts that the scrub has just failed to read. Empty in a cached chunk.
    pub(super) unreadable_parts: Vec<usize>,
}

/// The producer filters form a Fenwick tree, so a search can skip 2^k chunks with one read.
pub(super) fn get_parent_number(number: u64) -> u64 {
    number & (number - 1)
}

/// Producer hashes are keyed with the committee digest, which outlives the salt of any disk.
pub(super) fn index_deliveries(
    deliveries: Vec<IndexedDelivery>,
    committee: &Committee,
) -> SegmentIndex {
    SegmentIndex::from_deliveries(deliveries, committee.genesis_digest().0)
}

impl ChunkHeader {
    /// Whether the chunk has no batch, as after a rebuild that has moved them to a later one.
    pub(super) fn is_empty(&self) -> bool {
        self.start.has_same_heights(&self.generation.end)
    }

    /// Decodes the start of the index of chunk `number`, and returns the rest of `body` too.
    pub(super) fn decode_prefix<'a>(
        body: &'a [u8],
        number: u64,
        committee: &Committee,
    ) -> Option<(Self, &'a [u8])> {
        postcard::take_from_bytes(body).ok().filter(|(header, _): &(Self, _)| {
            let Generation { first_number, last_number, base, end } = &header.generation;
            (1..=number).contains(first_number)
                && *last_number == number
                && [base, &header.start, end].iter().all(|it| it.is_well_formed(committee))
                && header.producers.is_well_formed()
        })
    }

    /// Whether the index `body` has the chain of a node that `committee` does not contain.
    pub(super) fn has_unknown_chain(body: &[u8], committee: &Committee) -> bool {
        postcard::take_from_bytes(body)
            .is_ok_and(|(header, _): (Self, _)| header.generation.end.has_unknown_chain(committee))
    }

    /// Whether `deliveries` lead from the chunk's start to its end, without a gap in any chain.
    fn is_spanned_by(&self, deliveries: &[IndexedDelivery]) -> bool {
        let (mut progress, end) = (self.start.clone(), &self.generation.end);
        deliveries.is_sorted_by(|first, second| first.index < second.index)
            // A skip precedes the start.
            && deliveries.iter().filter(|entry| !entry.delivery.is_skip()).all(|entry| {
                let previous = progress.get_chain(entry.delivery.chain);
                let expected = ChainProgress::before_delivery(&entry.delivery);
                progress.add_record(Some(&entry.delivery));
                (previous.height, previous.sequence) == (expected.height, expected.sequence)
            })
            && progress.has_same_heights(end)
            && progress.to_cursor() == end.to_cursor()
    }

    pub(super) fn estimate_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + 3 * self.generation.end.estimate_memory_bytes()
            + self.producers.estimate_memory_bytes()
    }
}

impl Chunk {
    pub(super) fn new(header: ChunkHeader, records: RecordTable, index: SegmentIndex) -> Self {
        Self { header, records, index, is_legacy: false, unreadable_parts: Vec::new() }
    }

    pub(crate) fn number(&self) -> u64 {
        self.header.generation.last_number
    }

    pub(crate) fn deliveries(&self) -> &[IndexedDelivery] {
        self.index.list_deliveries(LogIndex(0))
    }

    /// Covers what precedes the chunk.
    pub(crate) fn get_start_cursor(&self) -> Cursor {
        self.header.start.to_floor_cursor()
    }

    pub(crate) fn is_rebuilt(&self) -> bool {
        let first = self.deliveries().first().map(|entry| &entry.delivery);
        first.is_some_and(|delivery| delivery.batch == LogIndex(0) && !delivery.is_skip())
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let times = DeliveryTimes::new(self.deliveries());
        crate::envelope::encode_body(&(&self.header, &self.records, self.deliveries(), times))
    }

    pub(super) fn decode(body: &[u8], number: u64, committee: &Committee) -> Option<Self> {
        let (header, body) = ChunkHeader::decode_prefix(body, number, committee)?;
        let (records, mut deliveries, times): (RecordTable, Vec<IndexedDelivery>, DeliveryTimes) =
            postcard::from_bytes(body).ok()?;
        times.restore_times(&mut deliveries);
        let is_well_formed = deliveries.iter().all(|it| it.delivery.is_well_formed(committee))
            && records.locations.values().all(|it| it.part_index < records.part_hashes.len())
            && header.is_spanned_by(&deliveries);
        is_well_formed.then(|| Self::new(header, records, index_deliveries(deliveries, committee)))
    }

    pub(super) fn estimate_memory_bytes(&self) -> usize {
        self.header.estimate_memory_bytes()
            + 2 * self.records.locations.len() * size_of::<(LogIndex, Location)>()
            + self.index.estimate_memory_bytes()
    }
}

impl RecordTable {
    /// Returns the table and the parts. Records are grouped by chain, because peers fetch by chain.
    pub(super) fn pack_records(extract: Extract, part_bytes: usize) -> (Self, Vec<Bytes>) {
        let mut records = Vec::from_iter(extract.records);
        records.sort_by_key(|(_, (chain, _))| *chain);
        let (mut locations, mut parts) = (BTreeMap::new(), Vec::<Vec<u8>>::new());
        for (index, (_, Encoded { metadata, payload })) in records {
            let (metadata_bytes, payload_bytes) = (metadata.len(), payload.len());
            if parts
                .last()
                .is_none_or(|part| part.len() + metadata_bytes + payload_bytes > part_bytes)
            {
                parts.push(Vec::new());
            }
            let part_index = parts.len() - 1;
            let (offset, part) = (parts[part_index].len(), &mut parts[part_index]);
            part.extend_from_slice(&metadata);
            part.extend_from_slice(&payload);
            let checksum = crc32_iscsi(&part[offset..]);
            locations.insert(
                index,
                Location { part_index, offset, metadata_bytes, payload_bytes, checksum },
            );
        }
        // Acks repeat each other's tips, and their size grows with the square of the node count.
        let parts = Vec::from_iter(parts.into_iter().map(|part| compress_prepend_size(&part)));
        let part_hashes = parts.iter().map(|part| blake3::hash(part).into()).collect();
        (Self { part_hashes, locations }, parts.into_iter().map(Bytes::from).collect())
    }

    /// Returns `None` if `object` is damaged. The hash also protects its size prefix.
    pub(super) fn decompress_part(&self, part_index: usize, object: &[u8]) -> Option<Bytes> {
        if blake3::hash(object) != self.part_hashes[part_index] {
            return None;
        }
        decompress_size_prepended(object).ok().map(Bytes::from)
    }
}

impl Location {
    /// Returns `None` if the record is damaged. It is copied, so that it does not retain `part`.
    pub(super) fn read_record(self, part: &[u8]) -> Option<Encoded> {
        let record =
            part.get(self.offset..)?.get(..self.metadata_bytes.checked_add(self.payload_bytes)?)?;
        let mut metadata = Bytes::copy_from_slice(record);
        let payload = metadata.split_off(self.metadata_bytes);
        (crc32_iscsi(record) == self.checksum).then_some(Encoded { metadata, payload })
    }
}
