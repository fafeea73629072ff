//! What stays in memory for each sealed segment: enough to choose which index to load.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;

use rivenhall_protocol::{
    Committee, Cursor, Delivery, Height, LogIndex, MessageId, NodeId, Position, ProducerKey,
    Sequence,
};
use serde::{Deserialize, Serialize};

use crate::identity::Salt;
use crate::index::IndexedDelivery;

/// One entry for each client connection that a node accepts by default; 96 KiB at most.
const MAX_PRODUCER_RANGES: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SegmentSummary {
    pub(crate) first_index: LogIndex,
    pub(crate) segment_bytes: u64,
    /// The log's progress at the end of the segment.
    pub(crate) progress: LogProgress,
    /// The oldest record before the segment that one of its records refers to.
    pub(crate) oldest_reference: Option<LogIndex>,
    /// No delivery of the segment is later, by this node's wall clock. Format version 2 lacks it.
    pub(crate) latest_unix_ms: Option<NonZeroU64>,
    /// D3: each chain's first duplicate in the segment.
    pub(crate) first_duplicates: Vec<MessageId>,
    pub(crate) producers: ProducerFilter,
}

/// Totals from the start of the log. They never decrease, so segments can be binary-searched.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LogProgress {
    pub(crate) last_index: LogIndex,
    chains: Vec<ChainProgress>,
    /// G5: the last message of each chain in the snapshots that this node has taken.
    snapshot_cursor: Vec<MessageId>,
    /// G5: where each chain's newest skip ends.
    skipped: BTreeMap<NodeId, ChainProgress>,
}

/// A chain's last delivered batch and message.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ChainProgress {
    pub(crate) height: Height,
    pub(crate) sequence: Sequence,
    pub(crate) closed_range_count: u64,
    /// The last height of those ranges.
    pub(crate) closed_height: Height,
}

impl ChainProgress {
    pub(crate) fn before_delivery(delivery: &Delivery) -> Self {
        let sequence = Sequence(delivery.first_sequence.0 - 1);
        Self {
            height: Height(delivery.height.0 - 1),
            sequence,
            closed_range_count: delivery.range.number,
            closed_height: get_previous_range_end(delivery),
        }
    }
}

impl From<&Delivery> for ChainProgress {
    fn from(delivery: &Delivery) -> Self {
        let sequence = Sequence(delivery.first_sequence.0 - 1 + u64::from(delivery.message_count));
        let closed_range_count = delivery.range.number + u64::from(delivery.range.is_last);
        let closed_height =
            if delivery.range.is_last { delivery.height } else { get_previous_range_end(delivery) };
        Self { height: delivery.height, sequence, closed_range_count, closed_height }
    }
}

fn get_previous_range_end(delivery: &Delivery) -> Height {
    Height(delivery.range.get_first_height(delivery.height).0 - 1)
}

impl LogProgress {
    pub(crate) fn add_record(&mut self, delivery: Option<&Delivery>) {
        self.last_index.0 += 1;
        if let Some(delivery) = delivery {
            let chain = delivery.chain.index();
            self.chains.resize(self.chains.len().max(chain + 1), ChainProgress::default());
            self.chains[chain] = delivery.into();
            if delivery.is_skip() {
                self.skipped.insert(delivery.chain, delivery.into());
            }
            if let Some(ids) = &delivery.snapshot_cursor {
                let cursor = Cursor::from_iter(self.snapshot_cursor.iter().chain(ids).copied());
                self.snapshot_cursor = cursor.entries().collect();
            }
        }
    }

    /// Skips the records before `entry`, which must not include a delivery.
    pub(crate) fn add_delivery(&mut self, entry: &IndexedDelivery) {
        self.add_record(Some(&entry.delivery));
        self.last_index = entry.index;
    }

    pub(crate) fn is_well_formed(&self, committee: &Committee) -> bool {
        let values =
            self.chains.iter().flat_map(|it| [it.height.0, it.sequence.0, it.closed_range_count]);
        !self.has_unknown_chain(committee)
            && values.chain([self.last_index.0]).all(|value| value <= 1 << 63)
    }

    pub(crate) fn has_unknown_chain(&self, committee: &Committee) -> bool {
        self.chains.len() > committee.size()
            || self.snapshot_cursor.iter().any(|id| !committee.contains(id.sender))
    }

    pub(crate) fn next_index(&self) -> LogIndex {
        LogIndex(self.last_index.0 + 1)
    }

    pub(crate) fn has_same_heights(&self, other: &Self) -> bool {
        self.to_heights() == other.to_heights()
    }

    /// The lowest cursor that the deliveries after this point can serve.
    pub(crate) fn to_floor_cursor(&self) -> Cursor {
        self.to_cursor().entries().chain(self.snapshot_cursor.iter().copied()).collect()
    }

    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        size_of_val(&self.chains[..]) + size_of_val(&self.snapshot_cursor[..])
    }

    pub(crate) fn to_position(&self, committee: &Committee) -> Position {
        committee.node_ids().map(|chain| self.get_chain(chain).height).collect()
    }

    pub(crate) fn get_snapshot_cursor(&self) -> Cursor {
        self.snapshot_cursor.iter().copied().collect()
    }

    pub(crate) fn has_snapshot(&self) -> bool {
        !self.skipped.is_empty()
    }

    pub(crate) fn get_skipped(&self, chain: NodeId) -> ChainProgress {
        self.skipped.get(&chain).copied().unwrap_or_default()
    }

    pub(crate) fn get_chain(&self, chain: NodeId) -> ChainProgress {
        self.chains.get(chain.index()).copied().unwrap_or_default()
    }

    /// Chains without a delivery may be missing at the end.
    pub(crate) fn to_heights(&self) -> Position {
        self.chains.iter().map(|chain| chain.height).collect()
    }

    pub(crate) fn to_cursor(&self) -> Cursor {
        (self.chains.iter().zip(0..))
            .map(|(chain, sender)| MessageId { sender: NodeId(sender), sequence: chain.sequence })
            .collect()
    }
}

/// A keyed hash of a producer name. A collision costs a read and never changes an answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ProducerHash(u64);

impl ProducerHash {
    pub(crate) fn new(salt: &Salt, producer: ProducerKey) -> Self {
        let hash = blake3::keyed_hash(salt, &producer.hash);
        Self(u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])))
    }
}

/// The lowest and highest producer sequence in a segment, by prefix of the producer hash. The
/// prefix is shortened until the entries fit, so there are false positives but no false negatives.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ProducerFilter {
    dropped_bits: u32,
    /// Sorted by prefix.
    ranges: Vec<(u64, (u64, u64))>,
}

impl ProducerFilter {
    pub(crate) fn new(runs: impl Iterator<Item = (ProducerHash, RangeInclusive<u64>)>) -> Self {
        Self::from_ranges(0, runs.map(|(hash, numbers)| (hash.0, numbers.into_inner())).collect())
    }

    /// A filter that may contain every producer and number.
    pub(crate) fn create_universal() -> Self {
        Self { dropped_bits: u64::BITS - 1, ranges: vec![(0, (0, u64::MAX)), (1, (0, u64::MAX))] }
    }

    pub(crate) fn merge(&self, other: &Self) -> Self {
        let ranges = [self, other].into_iter().flat_map(|filter| {
            filter.ranges.iter().map(|&(prefix, range)| (prefix << filter.dropped_bits, range))
        });
        Self::from_ranges(self.dropped_bits.max(other.dropped_bits), ranges.collect())
    }

    fn from_ranges(dropped_bits: u32, by_hash: Vec<(u64, (u64, u64))>) -> Self {
        let ranges =
            merge_ranges(by_hash.iter().map(|&(hash, range)| (hash >> dropped_bits, range)));
        if ranges.len() > MAX_PRODUCER_RANGES {
            return Self::from_ranges(u64::BITS - MAX_PRODUCER_RANGES.ilog2(), by_hash);
        }
        Self { dropped_bits, ranges }
    }

    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        size_of_val(&self.ranges[..])
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.dropped_bits < u64::BITS
    }

    pub(crate) fn may_contain(
        &self,
        producer: ProducerHash,
        numbers: &RangeInclusive<u64>,
    ) -> bool {
        let prefix = producer.0 >> self.dropped_bits;
        self.ranges.binary_search_by_key(&prefix, |&(prefix, _)| prefix).is_ok_and(|index| {
            let (_, (lowest, highest)) = self.ranges[index];
            lowest <= *numbers.end() && *numbers.start() <= highest
        })
    }
}

fn merge_ranges(ranges: impl Iterator<Item = (u64, (u64, u64))>) -> Vec<(u64, (u64, u64))> {
    // The log thread runs this, on input that is already sorted.
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort_by_key(|&(prefix, _)| prefix);
    ranges.dedup_by(|(prefix, (lowest, highest)), (merged_prefix, merged)| {
        if prefix == merged_prefix {
            *merged = (merged.0.min(*lowest), merged.1.max(*highest));
        }
        prefix == merged_prefix
    });
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_producer(number: u64) -> ProducerHash {
        let name: rivenhall_protocol::ProducerName = format!("producer-{number}").parse().unwrap();
        ProducerHash::new(&[7; 32], name.to_key())
    }

    #[test]
    fn filter_is_exact_for_few_producers() {
        let filter = ProducerFilter::new(
            [(hash_producer(1), 10..=19), (hash_producer(1), 20..=29)].into_iter(),
        );
        assert!(filter.may_contain(hash_producer(1), &(1..=10)));
        assert!(filter.may_contain(hash_producer(1), &(29..=40)));
        assert!(!filter.may_contain(hash_producer(1), &(1..=9)));
        assert!(!filter.may_contain(hash_producer(1), &(30..=40)));
        assert!(!filter.may_contain(hash_producer(2), &(10..=19)));
    }

    #[test]
    fn filter_of_many_producers_is_bounded_and_has_no_false_negative() {
        let runs = (0..20_000).map(|number| (hash_producer(number), number..=number));
        let filter = ProducerFilter::new(runs.clone().skip(10))
            .merge(&ProducerFilter::new(runs.clone().take(10)));
        assert!(filter.ranges.len() <= MAX_PRODUCER_RANGES);
        assert!(runs.into_iter().all(|(producer, numbers)| filter.may_contain(producer, &numbers)));
    }
}
