//! G4: which records the disk has room for.
//!
//! As free space shrinks, the node gives up work in the order of the limits below, which are in
//! units of 1/32 of the capacity. The last two are for acks, deliveries and other control
//! records, so that a full node can still deliver batches that it has acked.

use crate::batch::VerifiedBatch;
use crate::committee::Limits;
use crate::ids::NodeId;
use crate::maintenance::DiskUsage;
use crate::state::DurableState;

const UNITS_PER_CAPACITY: u64 = 32;

/// Maintenance deletes and compacts early. The distance to [`PUBLISH_LIMIT`] is its head start:
/// 10 s at 100 MB/s with a budget of 6 GiB.
const PRESSURE_LIMIT: u64 = 10;
/// Quorums and certificates for heights above the next one to deliver.
const EARLY_PROOF_LIMIT: u64 = 8;
const PUBLISH_LIMIT: u64 = 5;
/// Peers' non-empty batches. It is lower, so that what all nodes have accepted still completes.
const ACK_LIMIT: u64 = 4;
/// Empty batches, and batches that are delivered as soon as they are stored.
const DRAIN_LIMIT: u64 = 2;
/// All other quorums and certificates. Each can add q acks, which is 120 kB at 64 nodes, for a
/// batch of any size. So the limits on batches do not bound them.
const PROOF_LIMIT: u64 = 1;

/// Undelivered batches cannot be deleted. They may fill this much of the capacity together, and
/// as much again in equal shares per chain, so that liars cannot take an honest chain's room (R4).
const PENDING_QUOTA: u64 = 8;
/// D4: the digests of deleted batches, for all chains together.
const DIGEST_QUOTA: u64 = 6;
/// This much more is split into equal shares, so that one firm's silent node does not stop another.
const DIGEST_RESERVE: u64 = 2;

impl Limits {
    /// Every chain may exceed its share of the quota by one batch. With a smaller budget, those
    /// batches alone could fill the disk.
    pub fn get_min_disk_budget_bytes(&self, node_count: usize) -> u64 {
        2 * (node_count * self.max_batch_bytes) as u64
    }

    /// G2: the budget from which a node keeps the stable start of every open range. Without that
    /// start, nobody can encode the range for a peer that has lost the rest with its disk.
    pub fn get_min_range_budget_bytes(&self, node_count: usize) -> u64 {
        /// The open ranges of all chains may fill an eighth of the budget.
        const RANGES_PER_CHAIN: usize = 8;
        /// A batch's header, record header and entries in the manifest.
        const BATCH_OVERHEAD_BYTES: usize = 512;
        let range_bytes = self.range_bytes + self.window_batches * BATCH_OVERHEAD_BYTES;
        (RANGES_PER_CHAIN * node_count * range_bytes) as u64
    }
}

impl DiskUsage {
    /// G1, G2: whether the budget needs the space of data that could otherwise stay.
    pub fn is_under_pressure(&self) -> bool {
        self.get_bytes_above(PRESSURE_LIMIT) == 0
    }

    /// D4: what one chain's digests may take while the other chains' take `other_bytes`.
    pub(super) fn get_max_digest_bytes(&self, other_bytes: u64, chain_count: usize) -> u64 {
        let unit_bytes = self.get_unit_bytes();
        let share_bytes = unit_bytes * DIGEST_RESERVE / chain_count as u64;
        (unit_bytes * DIGEST_QUOTA).saturating_sub(other_bytes).max(share_bytes)
    }

    fn get_unit_bytes(&self) -> u64 {
        self.capacity_bytes / UNITS_PER_CAPACITY
    }

    fn get_bytes_above(&self, limit: u64) -> u64 {
        self.free_bytes.saturating_sub(self.get_unit_bytes() * limit)
    }
}

/// A lower bound of the free space: the last measurement, less every record since. The budget
/// therefore holds however late the next measurement is.
#[derive(Clone, Debug)]
pub(super) struct DiskSpace {
    usage: DiskUsage,
    /// The records after the maintenance request that is outstanding or was answered last.
    unmeasured_bytes: u64,
    /// The file system has refused a write.
    pub(super) is_write_blocked: bool,
}

impl DiskSpace {
    /// There is no limit before the first measurement.
    pub(super) fn new() -> Self {
        let usage =
            DiskUsage { capacity_bytes: u64::MAX, free_bytes: u64::MAX, ..DiskUsage::default() };
        Self { usage, unmeasured_bytes: 0, is_write_blocked: false }
    }

    pub(super) fn unmeasured_bytes(&self) -> u64 {
        self.unmeasured_bytes
    }

    pub(super) fn add_record(&mut self, size_bytes: usize) {
        self.unmeasured_bytes += size_bytes as u64;
        self.usage.free_bytes = self.usage.free_bytes.saturating_sub(size_bytes as u64);
    }

    /// The next measurement will include every record so far.
    pub(super) fn start_measurement(&mut self) {
        self.unmeasured_bytes = 0;
    }

    pub(super) fn finish_measurement(&mut self, usage: DiskUsage) {
        let free_bytes = usage.free_bytes.saturating_sub(self.unmeasured_bytes);
        self.usage = DiskUsage { free_bytes, ..usage };
    }

    /// Whether a batch of the largest size might be more than this node may publish.
    pub(super) fn is_low(&self, state: &DurableState) -> bool {
        self.get_bytes_above(PUBLISH_LIMIT) < state.committee().limits().max_batch_bytes
    }

    /// Whether only the space for control records is left.
    pub(super) fn is_exhausted(&self) -> bool {
        self.get_bytes_above(DRAIN_LIMIT) == 0
    }

    pub(super) fn is_under_pressure(&self) -> bool {
        self.usage.is_under_pressure()
    }

    /// R5: whether catch-up may store a batch of `sender`. Batches that are delivered together are
    /// compacted together, so their shards must fit in the space that a full node has left.
    pub(super) fn can_store_ahead(&self, sender: NodeId, state: &DurableState) -> bool {
        let pending_bytes: usize = state.chains().iter().map(|chain| chain.pending_bytes()).sum();
        state.get_chain(sender).pending_count() == 0
            || (pending_bytes as u64) < self.usage.get_unit_bytes() * DRAIN_LIMIT
    }

    /// The largest body of this node's next batch. It uses only the chain's share: a recovering peer
    /// must store every sender's undelivered batches at once (S4), and has one common quota.
    pub(super) fn get_publishable_bytes(&self, state: &DurableState) -> usize {
        if self.is_within_share(state.node(), state) {
            self.get_bytes_above(PUBLISH_LIMIT)
        } else {
            0
        }
    }

    pub(super) fn can_store_batch(&self, batch: &VerifiedBatch, state: &DurableState) -> bool {
        let header = batch.header();
        let is_early =
            header.dependencies.iter().zip(state.delivered_heights()).any(|it| *it.0 > it.1);
        if is_early && !self.can_store_early(batch, state) {
            return false;
        }
        // Exempt from the quota, so that batches that wait for this one cannot keep it out.
        let is_deliverable = is_next_delivery_missing(header.sender, state) && !is_early;
        let is_draining = is_deliverable || header.message_count == 0;
        (is_deliverable || self.is_within_quota(header.sender, state))
            && self.get_bytes_above(if is_draining { DRAIN_LIMIT } else { ACK_LIMIT })
                > batch.body().len()
    }

    /// At a returning node, a batch may wait for its dependencies until the whole backlog is in.
    /// It cannot be compacted meanwhile, so such batches get a quarter of the quota.
    fn can_store_early(&self, batch: &VerifiedBatch, state: &DurableState) -> bool {
        let (chains, size_bytes) = (state.chains(), batch.weight_bytes());
        let quota_bytes = (self.usage.get_unit_bytes() * PENDING_QUOTA / 4) as usize;
        chains[batch.header().sender.index()].pending_bytes() + size_bytes
            <= quota_bytes / chains.len()
            || chains.iter().map(|chain| chain.pending_bytes()).sum::<usize>() + size_bytes
                <= quota_bytes
    }

    /// Whether the next batch of `sender` might be stored, and so is worth fetching.
    pub(super) fn can_fetch_batches(&self, sender: NodeId, state: &DurableState) -> bool {
        !self.is_exhausted()
            && (is_next_delivery_missing(sender, state) || self.is_within_quota(sender, state))
    }

    /// Whether a quorum or a certificate for the next uncertified batch of `sender` may be stored.
    pub(super) fn can_store_proof(&self, sender: NodeId, state: &DurableState) -> bool {
        let chain = state.get_chain(sender);
        if chain.certified_height() > chain.delivered_height() {
            return self.get_bytes_above(EARLY_PROOF_LIMIT) > 0;
        }
        self.get_bytes_above(if chain.pending_count() > 0 { PROOF_LIMIT } else { DRAIN_LIMIT }) > 0
    }

    fn is_within_share(&self, sender: NodeId, state: &DurableState) -> bool {
        let quota_bytes = (self.usage.get_unit_bytes() * PENDING_QUOTA) as usize;
        state.get_chain(sender).pending_bytes() <= quota_bytes / state.chains().len()
    }

    fn is_within_quota(&self, sender: NodeId, state: &DurableState) -> bool {
        let quota_bytes = (self.usage.get_unit_bytes() * PENDING_QUOTA) as usize;
        let chains = state.chains();
        // S4: a recovery cannot end without the node's own batches, and no liar can add to them.
        (sender == state.node() && state.is_recovering())
            || self.is_within_share(sender, state)
            || chains.iter().map(|chain| chain.pending_bytes()).sum::<usize>() < quota_bytes
    }

    fn get_bytes_above(&self, limit: u64) -> usize {
        if self.is_write_blocked { 0 } else { self.usage.get_bytes_above(limit) as usize }
    }
}

/// Whether the batch above the delivered tip of `sender` is certified and not stored.
fn is_next_delivery_missing(sender: NodeId, state: &DurableState) -> bool {
    let chain = state.get_chain(sender);
    chain.pending_count() == 0 && chain.certified_height() > chain.delivered_height()
}
