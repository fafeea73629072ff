//! Rebuilds the index of a chunk that has lost both copies.
//!
//! The neighbouring indexes say which batches it held. Each is fetched again as a patch, and the new
//! index has no record of its own.
//!
//! An index cannot be rebuilt if it is the first after a snapshot or one of over 16 adjacent ones, or
//! if a liar's `requires` leave its order unknown. A rebuilt index serves no snapshot.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use rivenhall_protocol::{
    BatchId, Height, History, LogIndex, NodeId, Outline, Position, ProducerRun, Redelivery,
    SignedHeader, TokenTransfers, VerifiedBatch,
};

use super::Archive;
use super::chunk::{ChunkHeader, RecordTable};
use super::layout::Generation;
use super::objects::seal_body;
use crate::error::{Result, StorageError, ignore_deleted};
use crate::index::IndexedDelivery;
use crate::reader::StoreReader;
use crate::summary::LogProgress;

/// Bounds the memory of the batches' headers and summaries.
pub(super) const MAX_ADJACENT_CHUNKS: u64 = 16;
/// How many batches of one chain wait for their patches at a time.
const MAX_QUEUED_BATCHES: usize = 16;

pub(super) struct IndexRebuild {
    /// Adjacent lost chunks. The last one gets the deliveries of all.
    pub(super) numbers: RangeInclusive<u64>,
    /// Up to and including the last of them.
    generation: Generation,
    start: LogProgress,
    /// Each chain's next batch, and the number of its range.
    next_batches: Vec<(BatchId, u64)>,
    /// `None` once the rebuild has proven impossible.
    redelivery: Option<Redelivery>,
}

impl IndexRebuild {
    /// Returns `None` if chunk `number` has an index, or its content is unknown.
    pub(super) fn plan_rebuild(archive: &Archive, number: u64) -> Result<Option<Self>> {
        let layout = archive.get_layout()?;
        let generation = layout.find_generation(number);
        let (Some(generation), None) = (generation, reload_header(archive, number)?) else {
            return Ok(None);
        };
        let (mut first_number, mut last_number) = (number, number);
        let (mut start, mut end) = (None, None);
        while last_number - first_number < MAX_ADJACENT_CHUNKS {
            if start.is_none() && first_number > generation.first_number {
                start = reload_header(archive, first_number - 1)?.map(|it| it.generation.end);
                first_number -= u64::from(start.is_none());
            } else if end.is_none() && last_number < generation.last_number {
                end = reload_header(archive, last_number + 1)?.map(|it| it.start);
                last_number += u64::from(end.is_none());
            } else if start.is_none() && generation.base.has_snapshot() {
                // D3: only the lost skips linked the copies that earlier generations hold.
                break;
            } else {
                let start = start.unwrap_or_else(|| generation.base.clone());
                let end = end.unwrap_or_else(|| generation.end.clone());
                let generation = Generation { last_number, end, ..generation.clone() };
                return Ok(Some(Self::new(archive, first_number, generation, start)));
            }
        }
        Ok(None)
    }

    fn new(
        archive: &Archive,
        first_number: u64,
        generation: Generation,
        start: LogProgress,
    ) -> Self {
        let committee = &archive.committee;
        let next_batches = committee.node_ids().map(|chain| {
            let progress = start.get_chain(chain);
            (BatchId { chain, height: progress.height.next() }, progress.closed_range_count)
        });
        Self {
            numbers: first_number..=generation.last_number,
            next_batches: next_batches.collect(),
            redelivery: Some(Redelivery::new(Arc::clone(committee), start.to_position(committee))),
            generation,
            start,
        }
    }

    pub(super) fn is_impossible(&self) -> bool {
        self.redelivery.is_none()
    }

    /// Whether it waits for a batch that every peer was asked for without success.
    pub(super) fn is_stalled(&self, archive: &Archive) -> bool {
        self.next_batches.iter().any(|&(id, _)| {
            id.height <= self.generation.end.get_chain(id.chain).height
                && archive.damage.has_failed(id)
        })
    }

    pub(super) fn has_readable_index(&self, archive: &Archive) -> Result<bool> {
        let header = self.numbers.clone().find_map(|it| reload_header(archive, it).transpose());
        Ok(header.transpose()?.is_some())
    }

    /// Returns whether the rebuild has ended.
    pub(super) fn run_step(&mut self, archive: &Archive, reader: &StoreReader) -> Result<bool> {
        let Some(redelivery) = &mut self.redelivery else { return Ok(false) };
        let mut is_complete = true;
        for (id, range_number) in &mut self.next_batches {
            let last_height = self.generation.end.get_chain(id.chain).height;
            while id.height <= last_height
                && !archive.damage.contains(*id)
                && let Some(patch) = archive.read_patch(*id)?
            {
                redelivery.push_batch(patch.batch());
                id.height = id.height.next();
                *range_number += u64::from(patch.batch().header().range.is_last);
            }
            let queued_count = if archive.damage.contains(*id) { 1 } else { MAX_QUEUED_BATCHES };
            for height in (id.height.0..=last_height.0).map(Height).take(queued_count) {
                archive.damage.insert_last(BatchId { height, ..*id }, *range_number);
                is_complete = false;
            }
        }
        if !is_complete {
            return Ok(false);
        }
        let history = PatchedHistory { archive, reader, start: &self.start };
        let result = redelivery.create_deliveries(reader.store.identity.node(), &history);
        // After damage, the next read or scrub starts the rebuild again.
        if result.as_ref().is_err_and(StorageError::is_damage)
            || self.has_readable_index(archive)?
        {
            return Ok(true);
        }
        let Some(deliveries) = ignore_deleted(result)?.flatten() else {
            tracing::error!(numbers = ?self.numbers, "cannot rebuild lost archive indexes; restore them from a backup");
            self.redelivery = None;
            return Ok(false);
        };
        let entries = (deliveries.into_iter().map(Arc::new).zip(self.start.next_index().0..))
            .map(|(delivery, index)| IndexedDelivery { index: LogIndex(index), delivery });
        self.write_indexes(archive, entries.collect()).map(|()| true)
    }

    /// The last chunk is first, so that no interruption leaves an empty one without its deliveries.
    /// No object is replaced, because an unreadable one may be intact.
    fn write_indexes(&self, archive: &Archive, deliveries: Vec<IndexedDelivery>) -> Result<()> {
        let empty_chunks = (*self.numbers.start()..*self.numbers.end()).rev().map(|last_number| {
            let end = self.start.clone();
            (Generation { last_number, end, ..self.generation.clone() }, Vec::new())
        });
        for (generation, deliveries) in
            [(self.generation.clone(), deliveries)].into_iter().chain(empty_chunks)
        {
            let (start, records) = (self.start.clone(), RecordTable::default());
            let chunk = archive.create_chunk(generation, start, records, deliveries)?;
            let (objects, number) = (&archive.objects, chunk.number());
            let body = archive.encode_index(&chunk.encode())?;
            objects.verify_id()?;
            for (key, content) in objects.get_index_keys(number).map(|key| seal_body(key, &body)) {
                objects.create_object(&key, content)?;
            }
            if archive.read_chunk(number)?.is_none() {
                objects.write_objects(&[seal_body(objects.get_rebuilt_key(number), &body)])?;
            }
            let stored = reload_header(archive, number)?;
            if !stored.is_some_and(|it| it.start.has_same_heights(&self.start)) {
                // The original has returned, and lacks the deliveries of the earlier chunks.
                break;
            }
        }
        Ok(())
    }
}

/// Reads past the caches. Returns `None` if the index is unreadable.
fn reload_header(archive: &Archive, number: u64) -> Result<Option<ChunkHeader>> {
    archive.evict_chunk(number);
    Ok(archive.read_chunk(number)?.map(|chunk| chunk.header))
}

/// Reads the batches after `start` from their patches.
struct PatchedHistory<'a> {
    archive: &'a Archive,
    reader: &'a StoreReader,
    start: &'a LogProgress,
}

impl PatchedHistory<'_> {
    fn load_batch(&self, chain: NodeId, height: Height) -> Result<Arc<VerifiedBatch>> {
        if height > self.start.get_chain(chain).height {
            let patch = self.archive.read_patch(BatchId { chain, height })?;
            return Ok(patch.ok_or(StorageError::Deleted)?.batch().clone());
        }
        let delivery = self.reader.locate_delivery(chain, |it| it.height >= height)?;
        delivery.filter(|it| it.height == height).ok_or(StorageError::Deleted)?.load_batch()
    }
}

impl History for PatchedHistory<'_> {
    type Error = StorageError;

    fn visit_runs(
        &self,
        after: &Position,
        until: &Position,
        mut visit: impl FnMut(NodeId, Height, &[ProducerRun]) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        for chain in self.archive.committee.node_ids() {
            for height in (after[chain].0 + 1..=until[chain].0).map(Height) {
                if visit(chain, height, &self.load_outline(chain, height)?.runs)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn load_outline(&self, chain: NodeId, height: Height) -> Result<Outline> {
        Ok(Outline::from_batch(&*self.load_batch(chain, height)?))
    }

    fn load_transfers(&self, chain: NodeId, height: Height) -> Result<TokenTransfers> {
        Ok(self.load_batch(chain, height)?.token_transfers().cloned().unwrap_or_default())
    }

    fn load_signed_header(&self, chain: NodeId, height: Height) -> Result<SignedHeader> {
        Ok(self.load_batch(chain, height)?.signed_header().clone())
    }
}
