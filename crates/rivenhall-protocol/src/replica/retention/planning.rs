//! Predicts how fast a steady load fills a disk, and at what level this node's limits stop it.
//!
//! The limits are those of `space` and `shares`. The rates are upper estimates of the log's and the
//! shards' formats (`journal/decisions/orchestrator.md`).

use std::collections::BTreeMap;

use super::shares::FirmLimits;
use super::space::compute_producer_limit;
use crate::membership::committee::Committee;
use crate::replica::Settings;
use crate::replica::broadcast::pacer::Pacer;
use crate::types::maintenance::{DiskUsage, MaintenanceReport};

/// A short subject, the producer's number and the lengths.
const MESSAGE_OVERHEAD_BYTES: f64 = 52.0;
/// What an outline keeps of a batch beside its header, and of each message.
const OUTLINE_BATCH_BYTES: f64 = 64.0;
const OUTLINE_MESSAGE_BYTES: f64 = 75.0;

/// In bytes per second.
#[derive(Clone, Copy, Debug)]
pub struct DataRates {
    /// What a node receives from its peers, and its log's growth.
    pub log: f64,
    /// What compaction leaves of that: shards, outlines and the certificates of ranges (G2).
    pub compacted: f64,
}

impl DataRates {
    pub fn estimate(committee: &Committee, messages_per_second: f64, payload_bytes: u64) -> Self {
        let (node_count, limits) = (committee.size() as f64, committee.limits());
        let interval = Pacer::new(Settings::default(), committee.size()).sustained_interval();
        let message_bytes = messages_per_second * (payload_bytes as f64 + MESSAGE_OVERHEAD_BYTES);
        let batch_count = messages_per_second.min(node_count / interval.as_secs_f64());
        let ack_count = (node_count * batch_count).min(node_count / interval.as_secs_f64());
        let (header_bytes, ack_bytes) = (200.0 + 3.0 * node_count, 100.0 + 41.0 * node_count);
        let batch_bytes = message_bytes + batch_count * header_bytes;
        let log = batch_bytes + ack_count * ack_bytes;
        let range_count =
            message_bytes / limits.range_bytes as f64 + batch_count / limits.window_batches as f64;
        let compacted = batch_bytes / committee.shard_threshold() as f64
            + batch_count * (header_bytes + OUTLINE_BATCH_BYTES)
            + messages_per_second * OUTLINE_MESSAGE_BYTES
            + range_count * committee.quorum() as f64 * ack_bytes;
        // With a threshold of 1, a shard is a copy, and a held segment stays as it is.
        Self { log, compacted: if committee.shard_threshold() > 1 { compacted } else { log } }
    }
}

/// What fits in a disk's capacity.
#[derive(Clone, Copy, Debug)]
pub struct DiskLimits {
    /// The held data at which the first publish is refused.
    pub held_bytes: u64,
    /// The log that stays readable while nobody holds data.
    pub replay_bytes: u64,
    /// D4: per node.
    pub producer_count: u64,
}

impl DiskLimits {
    /// In the worst case, all traffic is from firms that each send `largest_firm_percent` of it, so
    /// that the reserves of the others stay unused.
    pub fn compute(
        committee: &Committee,
        (capacity_bytes, segment_bytes): (u64, u64),
        largest_firm_percent: u64,
    ) -> Self {
        let disk = DiskUsage { capacity_bytes, ..DiskUsage::default() };
        let limits = committee.limits();
        // The next batch, a partly deletable segment and each chain's open range are not held data.
        let overhead_bytes =
            (limits.max_batch_bytes + committee.size() * limits.range_bytes) as u64 + segment_bytes;
        let is_accepted = |held_bytes: u64| {
            let firm_bytes = held_bytes / 100 * largest_firm_percent;
            let by_firm = committee.firm_names().zip(0_u64..).map(|(firm, index)| {
                let rest_bytes = held_bytes.saturating_sub(firm_bytes.saturating_mul(index));
                (firm.to_owned(), rest_bytes.min(firm_bytes))
            });
            let free_bytes = capacity_bytes.saturating_sub(held_bytes + overhead_bytes);
            let disk = DiskUsage { free_bytes, ..disk };
            let report = MaintenanceReport { disk, ..MaintenanceReport::default() };
            let share_bytes =
                FirmLimits::new(&report, &BTreeMap::from_iter(by_firm)).get_share_bytes();
            report.get_remaining_bytes() > 0 && firm_bytes <= share_bytes
        };
        Self {
            held_bytes: find_partition_point(capacity_bytes, is_accepted),
            replay_bytes: capacity_bytes - disk.get_deficit_bytes(),
            producer_count: compute_producer_limit(capacity_bytes, committee)
                .min(committee.max_chain_producers() as u64),
        }
    }
}

/// The first value below `end` that fails `predicate`, which must fail all later ones too; or `end`.
pub fn find_partition_point(mut end: u64, predicate: impl Fn(u64) -> bool) -> u64 {
    let mut start = 0;
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if predicate(middle) { (middle + 1, end) } else { (start, middle) };
    }
    end
}
