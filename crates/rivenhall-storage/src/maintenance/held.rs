//! G6: measures the space that holders keep the store from freeing, by the chain that has filled it.
//!
//! Data that this node could compact counts with the size of its shards. It is compacted only under
//! pressure, so its actual size says nothing about the space that is left.

use std::collections::BTreeMap;

use rivenhall_protocol::{Height, HeldSpace, LogIndex, NodeId, Position};

use super::Step;
use crate::history::is_base_held;
use crate::index::SegmentIndex;
use crate::reader::StoreReader;

/// After a start, a step reads this many indexes, so that other maintenance is not delayed.
const MAX_SCANS_PER_STEP: usize = 8;
/// About what a compacted batch leaves beside its shard: its header, signature and outline.
const COMPACTED_BATCH_BYTES: u64 = 400;

/// One chain's deliveries in one segment.
#[derive(Clone, Copy, Default)]
struct ChainUsage {
    last_height: Height,
    batch_count: u64,
    batch_bytes: u64,
}

impl ChainUsage {
    /// The part above `height`, as if all batches had one size.
    fn get_part_above(self, height: Height) -> Self {
        let batch_count = self.batch_count.min(self.last_height.0.saturating_sub(height.0));
        let batch_bytes = scale_bytes(self.batch_bytes, batch_count, self.batch_count);
        Self { batch_count, batch_bytes, ..self }
    }

    fn estimate_bytes(&self, shard_threshold: u64) -> u64 {
        self.batch_bytes / shard_threshold + self.batch_count * COMPACTED_BATCH_BYTES
    }
}

struct SegmentUsage {
    /// The first record that is not counted yet.
    next_index: LogIndex,
    size_bytes: u64,
    chains: Vec<ChainUsage>,
}

impl SegmentUsage {
    /// Counts the new records of the segment at `first_index`. What cannot be read stays uncounted;
    /// the scrub reports it.
    fn scan_records(&mut self, first_index: LogIndex, reader: &StoreReader) {
        let find_size = |index: &SegmentIndex, record| {
            index.find_record(record).map(|_| index.get_record_bytes(record))
        };
        let Ok((end, batches)) = reader.query_index_at(first_index, |index| {
            let deliveries = index.list_deliveries(self.next_index).iter().map(|it| &it.delivery);
            let batches = (deliveries.filter(|it| !it.is_skip()))
                .map(|it| (it.chain, it.height, it.batch, find_size(index, it.batch)));
            (index.get_end(), Vec::from_iter(batches))
        }) else {
            return;
        };
        (self.next_index, self.size_bytes) = (end.index, end.offset);
        for (chain, height, batch, size_bytes) in batches {
            let size_bytes = size_bytes
                .or_else(|| {
                    Some(reader.store.catalog.read().manifest.carried.get(&batch)?.size_bytes)
                })
                .or_else(|| reader.query_index_at(batch, |index| find_size(index, batch)).ok()?);
            self.chains.resize_with(self.chains.len().max(chain.index() + 1), ChainUsage::default);
            let usage = &mut self.chains[chain.index()];
            usage.last_height = height;
            usage.batch_count += 1;
            usage.batch_bytes += size_bytes.unwrap_or(0);
        }
    }

    fn is_within(&self, heights: &Position) -> bool {
        Position::from_iter(self.chains.iter().map(|it| it.last_height)).is_within(heights)
    }

    fn sum_chains(&self, get_bytes: impl Fn(&ChainUsage) -> u64) -> u64 {
        self.chains.iter().map(get_bytes).sum()
    }
}

/// By first index, the segments from the oldest that has a held delivery to the active one.
#[derive(Default)]
pub(super) struct HeldSpaceMeter(BTreeMap<LogIndex, SegmentUsage>);

impl HeldSpaceMeter {
    pub(super) fn measure_space(&mut self, step: &Step) -> HeldSpace {
        let store = &step.reader.store;
        let mut released = Position::zeroed(store.committee.size());
        released.raise_to(step.released);
        if let Some(archived) = &step.request.archived {
            released = released.intersection(archived);
        }
        let deletable = step.dispensable.intersection(&released);
        let log_bytes = self.update_segments(step.reader, &deletable);
        let mut held =
            self.sum_segments(&released, &deletable, store.committee.shard_threshold() as u64);
        held.reclaimable_bytes = log_bytes.saturating_sub(held.total_bytes);
        let mut outline_bytes = store.measure_outline_bytes(step.stable);
        // G5: those for an abandoned member give way to anything else.
        if is_base_held(step) {
            let kept_bytes: u64 = store.measure_outline_bytes(step.base_limit).iter().sum();
            held.reclaimable_bytes += kept_bytes.saturating_sub(outline_bytes.iter().sum());
        }
        // G5: the outlines of a snapshot that is not installed yet are held by nobody.
        for (chain, size_bytes) in store.committee.node_ids().zip(&mut outline_bytes) {
            if store.catalog.read().retired.get_chain(chain).height <= step.stable[chain] {
                *size_bytes = 0;
            }
        }
        for sizes in [store.shards.list_chain_bytes(), outline_bytes] {
            held.total_bytes += sizes.iter().sum::<u64>();
            held.chain_bytes.iter_mut().zip(sizes).for_each(|(sum, size_bytes)| *sum += size_bytes);
        }
        held
    }

    /// Returns the size of all segments.
    fn update_segments(&mut self, reader: &StoreReader, deletable: &Position) -> u64 {
        let catalog = reader.store.catalog.read();
        let (sealed, active_end) = (&catalog.sealed, catalog.active.get_end());
        let log_bytes = sealed.iter().map(|it| it.segment_bytes).sum::<u64>() + active_end.offset;
        let deletable_count =
            sealed.partition_point(|it| it.progress.to_heights().is_within(deletable));
        let held = sealed[deletable_count.max(catalog.count_retired())..].iter();
        let mut extents = Vec::from_iter(held.map(|it| it.first_index..it.progress.next_index()));
        extents.push(catalog.active.first_index()..active_end.index);
        drop(catalog);

        self.0 = self.0.split_off(&extents[0].start);
        let mut scan_count = 0;
        // Newest first, so that a flood is counted at once after a start.
        for extent in extents.into_iter().rev() {
            let usage = self.0.entry(extent.start).or_insert_with(|| SegmentUsage {
                next_index: extent.start,
                size_bytes: 0,
                chains: Vec::new(),
            });
            if usage.next_index < extent.end && scan_count < MAX_SCANS_PER_STEP {
                usage.scan_records(extent.start, reader);
                scan_count += 1;
            }
        }
        log_bytes
    }

    fn sum_segments(
        &self,
        released: &Position,
        deletable: &Position,
        shard_threshold: u64,
    ) -> HeldSpace {
        let chain_count =
            self.0.values().map(|it| it.chains.len()).fold(deletable.chain_count(), usize::max);
        let mut held = HeldSpace { chain_bytes: vec![0; chain_count], ..HeldSpace::default() };
        // Segments are deleted in order, so those behind a whole one stay whole too. That includes
        // their stable batches: a liar may release its own chain and hold another.
        let mut is_behind_whole_segment = false;
        for segment in self.0.values() {
            let parts = segment
                .chains
                .iter()
                .zip(deletable.padded_values())
                .map(|(it, height)| it.get_part_above(height));
            let batch_bytes: u64 = parts.map(|it| it.batch_bytes).sum();
            let is_compactable = !is_behind_whole_segment
                && segment.is_within(released)
                && (shard_threshold > 1 || 2 * batch_bytes <= segment.size_bytes);
            let mut attributed_bytes = 0;
            for (chain, usage) in segment.chains.iter().enumerate() {
                let floor = if is_behind_whole_segment {
                    Height(0)
                } else {
                    deletable[NodeId(chain as u16)]
                };
                let divisor = if is_compactable { shard_threshold } else { 1 };
                let part = usage.get_part_above(floor);
                let size_bytes = part.estimate_bytes(divisor);
                held.chain_bytes[chain] += size_bytes;
                attributed_bytes += size_bytes;
            }
            // Acks and other control records belong to no chain.
            held.total_bytes += if is_compactable {
                attributed_bytes
            } else if is_behind_whole_segment {
                segment.size_bytes
            } else {
                let total_bytes = segment.sum_chains(|it| it.estimate_bytes(1));
                scale_bytes(segment.size_bytes, attributed_bytes, total_bytes)
            };
            is_behind_whole_segment = !is_compactable;
        }
        // A batch may precede the segment of its delivery, so only the sums are comparable.
        held.total_bytes = held.total_bytes.max(held.chain_bytes.iter().sum());
        held
    }
}

/// Returns 0 if `denominator` is 0.
fn scale_bytes(size_bytes: u64, numerator: u64, denominator: u64) -> u64 {
    let product = u128::from(size_bytes) * u128::from(numerator);
    product.checked_div(denominator.into()).unwrap_or(0) as u64
}
