//! G4: which records the disk has space for.
//!
//! As free space shrinks, the node gives up work in the order of the limits below, which are in
//! units of 1/32 of the capacity. The last two are for acks, deliveries and other control
//! records. The limits on batches rise by a reserve for the proofs of those already stored, so that
//! a full node can still deliver what it has acked.
//!
//! Beyond the quota of undelivered batches, a node still stores a certified batch whose
//! dependencies are delivered. A sender publishes only within its own share, which is `capacity / 4n`
//! or follows its recent traffic, so that a recovering peer has space for all senders at once.
//! If the proofs outgrow their reserve,
//! their deliveries wait for space.

use std::collections::BTreeMap;

use super::quota_overage::ProducerQuotaOverage;
use super::shares::{ChainAllowance, RESERVE_DIVISOR};
use crate::membership::committee::Committee;
use crate::membership::limits::Limits;
use crate::state::record::Delivery;
use crate::state::{DurableState, PendingBatch};
use crate::types::batch::VerifiedBatch;
use crate::types::ids::{Height, NodeId};
use crate::types::maintenance::{DiskUsage, MaintenanceReport};
use crate::wire::tip_dictionary::count_logged_slots;

const UNITS_PER_CAPACITY: u64 = 32;

/// Maintenance deletes and compacts early. The distance to [`PUBLISH_LIMIT`] is its head start:
/// 10 s at 100 MB/s with a budget of 6 GiB.
const PRESSURE_LIMIT: u64 = 10;
/// Maintenance runs at full speed and priority, before the next limit slows a catch-up.
const URGENT_LIMIT: u64 = 9;
/// Quorums and certificates for heights above the next one to deliver.
const EARLY_PROOF_LIMIT: u64 = 8;
const PUBLISH_LIMIT: u64 = 5;
/// Peers' non-empty batches. It is lower, so that what all nodes have accepted still completes.
const ACK_LIMIT: u64 = 4;
/// Empty batches, batches that are delivered as soon as they are stored, and those that an entry needs.
const DRAIN_LIMIT: u64 = 2;
/// All other quorums and certificates.
const PROOF_LIMIT: u64 = 1;
/// A quorum can add q acks, which is 120 kB at 64 nodes, for a batch of any size. The reserve for
/// that stays below the head start of maintenance, so liars' batches cannot stop a healthy node.
const MAX_PROOF_RESERVE: u64 = PRESSURE_LIMIT - PUBLISH_LIMIT - 1;

/// Undelivered batches cannot be deleted. They may fill this much of the capacity together, and
/// as much again in equal shares per chain, so that liars cannot take an honest chain's space (R4).
const PENDING_QUOTA: u64 = 8;
/// A busy chain's share is instead its part of the last deliveries, which fill at most this much.
/// Those shares extend [`PENDING_QUOTA`] by as much.
const RECENT_QUOTA: u64 = 4;
/// S4, S5: no delivery makes space for superseded batches until their chain's opening is stored. With
/// them, undelivered batches may fill this much, which still leaves space for publishes.
const SUPERSEDED_QUOTA: u64 = 18;
/// The part of a budget that fits both in [`SUPERSEDED_QUOTA`] and in what a node acks of a firm (G6).
const WINDOW_QUOTA: u64 = 15;
/// `limits.min_disk_budget_bytes` enlarges a window to at most this many times `limits.window_bytes`.
/// By default, that is 100 MB/s for 2.7 s.
const MAX_WINDOW_RATIO: usize = 8;
/// D4: producers outlive their messages too. Each chain has an equal part of this, and peers allow twice that.
const PRODUCER_QUOTA: u64 = 4;
/// Both copies of the checkpoint and of the base, and the reserve for two checkpoints.
const PRODUCER_BYTES: u64 = 6 * 32;
/// A full file system has no capacity, and its refusal must remain `DISK_FULL`.
const MIN_PRODUCER_LIMIT: u64 = 1024;

impl Committee {
    /// Every chain may exceed its share of the quota by one batch, and keeps the last quorum of its
    /// open range. With a smaller budget, those alone could fill the disk.
    pub fn get_min_disk_budget_bytes(&self) -> u64 {
        2 * (self.size() * self.limits().max_batch_bytes.max(estimate_quorum_bytes(self))) as u64
    }

    /// B2: the smallest valid budget holds the windows of `f` recovering senders. Every node must store
    /// whatever another has acked of their chains (S4, S5), so the window depends on no node's own budget.
    pub fn get_window_bytes(&self) -> usize {
        let limits = self.limits();
        let agreed_bytes = self.divide_budget(limits.min_disk_budget_bytes);
        self.get_base_window_bytes().max(agreed_bytes.min(MAX_WINDOW_RATIO * limits.window_bytes))
    }

    /// The part of the window that `limits.window_bytes` covers.
    pub(crate) fn get_base_window_bytes(&self) -> usize {
        self.limits().window_bytes.min(self.divide_budget(self.get_min_valid_budget_bytes()))
    }

    fn divide_budget(&self, budget_bytes: u64) -> usize {
        (budget_bytes / UNITS_PER_CAPACITY * WINDOW_QUOTA) as usize / self.max_faulty().max(1)
    }

    /// Bounds the window of this epoch and of all earlier ones.
    pub fn get_max_window_bytes(&self) -> usize {
        self.iter_committees()
            .map(Self::get_window_bytes)
            .fold(self.max_limits().window_bytes, usize::max)
    }

    /// The lowest `storage.disk_budget` with which a node starts.
    pub fn get_min_valid_budget_bytes(&self) -> u64 {
        let range_bytes = self.limits().get_min_range_budget_bytes(self.size());
        (self.get_min_disk_budget_bytes().max(range_bytes).max(self.get_min_quota_budget_bytes()))
            .max(self.limits().min_disk_budget_bytes)
    }

    /// D4: the budget of which the names of `limits.name_quotas` fill an eighth. With siblings, a
    /// name has an owner, and a number in each chain that it has used.
    pub fn get_min_quota_budget_bytes(&self) -> u64 {
        let count_entries = |(firm, quota): (&String, &u64)| match self.get_firm_nodes(firm).len() {
            1 => *quota,
            node_count => quota * (node_count as u64 + 1),
        };
        let entry_count: u64 = self.limits().name_quotas.iter().map(count_entries).sum();
        entry_count * PRODUCER_BYTES * (UNITS_PER_CAPACITY / PRODUCER_QUOTA)
    }
}

impl Limits {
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

    /// G4: whether the space for publishes is at most one unit and a batch of the largest size.
    pub fn is_near_publish_limit(&self, limits: &Limits) -> bool {
        self.get_bytes_above(PUBLISH_LIMIT + 1) <= limits.max_batch_bytes as u64
    }

    /// G6: the part of the capacity that publishes may fill.
    pub(super) fn get_holdable_bytes(&self) -> u64 {
        self.capacity_bytes - self.get_unit_bytes() * PUBLISH_LIMIT
    }

    /// How much maintenance has to free to end the pressure.
    pub fn get_deficit_bytes(&self) -> u64 {
        (self.get_unit_bytes() * PRESSURE_LIMIT).saturating_sub(self.free_bytes)
    }

    /// Whether maintenance has fallen so far behind that it may no longer yield to live work.
    pub fn is_maintenance_urgent(&self) -> bool {
        self.get_deficit_bytes() >= self.get_urgent_deficit_bytes()
    }

    pub fn get_urgent_deficit_bytes(&self) -> u64 {
        self.get_unit_bytes() * (PRESSURE_LIMIT - URGENT_LIMIT)
    }

    fn get_unit_bytes(&self) -> u64 {
        self.capacity_bytes / UNITS_PER_CAPACITY
    }

    fn get_bytes_above(&self, limit: u64) -> u64 {
        self.free_bytes.saturating_sub(self.get_unit_bytes() * limit)
    }
}

impl MaintenanceReport {
    /// G6: how much more may be held before the node refuses every publish.
    pub(super) fn get_remaining_bytes(&self) -> u64 {
        let free_bytes = self.disk.free_bytes.saturating_add(self.held.reclaimable_bytes);
        DiskUsage { free_bytes, ..self.disk }.get_bytes_above(PUBLISH_LIMIT)
    }
}

/// D4: how many producers a sender's chain may have on a disk of `capacity_bytes`. A signed batch cannot
/// be withdrawn, so this must not fall as other chains grow.
pub(super) fn compute_producer_limit(capacity_bytes: u64, committee: &Committee) -> u64 {
    let quota_bytes = capacity_bytes / UNITS_PER_CAPACITY * PRODUCER_QUOTA;
    (quota_bytes / PRODUCER_BYTES / committee.size() as u64).max(MIN_PRODUCER_LIMIT)
}

/// A lower bound of the free space: the last measurement, less every record since. The budget
/// therefore holds however late the next measurement is.
#[derive(Clone, Debug)]
pub(crate) struct DiskSpace {
    usage: DiskUsage,
    /// The records after the maintenance request that is outstanding or was answered last.
    unmeasured_bytes: u64,
    /// D4: the chains of which this node acks no new producer, other than as a quota overage.
    pub(super) producer_limited_chains: BTreeMap<NodeId, ProducerQuotaOverage>,
    /// G6: by chain. Empty before the first measurement.
    pub(super) allowances: Vec<ChainAllowance>,
    /// S5: by chain, the height that a settling peer waits for.
    pub(super) settling_heights: BTreeMap<NodeId, Height>,
    /// G6: the measured space beyond the reserve.
    unreserved_bytes: u64,
    /// By chain, its weight among the last deliveries, and the sum of those.
    recent_bytes: BTreeMap<NodeId, u64>,
    total_recent_bytes: u64,
    /// The file system has refused a write.
    pub(crate) is_write_blocked: bool,
}

impl DiskSpace {
    /// There is no limit before the first measurement.
    pub(crate) fn new() -> Self {
        let usage =
            DiskUsage { capacity_bytes: u64::MAX, free_bytes: u64::MAX, ..DiskUsage::default() };
        Self {
            usage,
            unmeasured_bytes: 0,
            producer_limited_chains: BTreeMap::new(),
            allowances: Vec::new(),
            settling_heights: BTreeMap::new(),
            unreserved_bytes: 0,
            recent_bytes: BTreeMap::new(),
            total_recent_bytes: 0,
            is_write_blocked: false,
        }
    }

    pub(crate) fn unmeasured_bytes(&self) -> u64 {
        self.unmeasured_bytes
    }

    pub(crate) fn add_record(&mut self, size_bytes: usize) {
        self.unmeasured_bytes += size_bytes as u64;
        self.usage.free_bytes = self.usage.free_bytes.saturating_sub(size_bytes as u64);
    }

    /// The next measurement will include every record so far.
    pub(crate) fn start_measurement(&mut self) {
        self.unmeasured_bytes = 0;
    }

    pub(crate) fn finish_measurement(&mut self, report: &MaintenanceReport) {
        let free_bytes = report.disk.free_bytes.saturating_sub(self.unmeasured_bytes);
        self.usage = DiskUsage { free_bytes, ..report.disk };
        let reserve_bytes = report.disk.get_holdable_bytes() / RESERVE_DIVISOR;
        self.unreserved_bytes = report.get_remaining_bytes().saturating_sub(reserve_bytes);
    }

    /// D4: keeps one firm's producers from filling the disk for all firms.
    pub(crate) fn limit_producers(&mut self, state: &DurableState) {
        let (committee, counts) = (state.committee(), state.list_producer_counts());
        let limit = 2 * compute_producer_limit(self.usage.capacity_bytes, committee);
        let mut quota_overages = std::mem::take(&mut self.producer_limited_chains);
        self.producer_limited_chains = (committee.node_ids())
            .filter(|chain| counts[chain.index()] > limit)
            .map(|chain| (chain, quota_overages.remove(&chain).unwrap_or_default()))
            .collect();
        // Each chain counts with at least its sender's limit, which it may still reach.
        let total_count: u64 = counts.iter().map(|&count| count.max(limit / 2)).sum();
        let quota_bytes = self.usage.get_unit_bytes() * 2 * PRODUCER_QUOTA;
        for quota_overage in self.producer_limited_chains.values_mut() {
            quota_overage.has_spare_quota = total_count < quota_bytes / PRODUCER_BYTES;
        }
    }

    /// `state` must not have stored `batch` yet.
    pub(crate) fn charge_producers(&mut self, batch: &VerifiedBatch, state: &DurableState) {
        if let Some(quota_overage) = self.producer_limited_chains.get_mut(&batch.header().sender) {
            quota_overage.charge_batch(batch, state);
        }
    }

    /// `state` must not have applied `delivery` yet. A share thus doubles with each round trip, and
    /// falls only as other chains deliver.
    pub(crate) fn handle_delivery(&mut self, delivery: &Delivery, state: &DurableState) {
        let batch = state.get_chain(delivery.chain).get_pending(delivery.height);
        let size_bytes = batch.map_or(0, PendingBatch::weight_bytes);
        *self.recent_bytes.entry(delivery.chain).or_default() += size_bytes;
        self.total_recent_bytes += size_bytes;
        if self.total_recent_bytes > self.usage.get_unit_bytes() * RECENT_QUOTA {
            self.recent_bytes.values_mut().for_each(|size_bytes| *size_bytes /= 2);
            self.total_recent_bytes = self.recent_bytes.values().sum();
        }
    }

    /// D4: whether the capacity has space for fewer producers than `limits.max_producers`.
    pub(super) fn can_limit_producers(&self, committee: &Committee) -> bool {
        self.usage.get_unit_bytes() / PRODUCER_BYTES * PRODUCER_QUOTA
            < committee.limits().max_producers as u64
    }

    /// `None` before the first measurement.
    pub(crate) fn get_capacity_bytes(&self) -> Option<u64> {
        Some(self.usage.capacity_bytes).filter(|&it| it != u64::MAX)
    }

    /// Whether a batch of the largest size might be more than this node may publish.
    pub(crate) fn is_low(&self, state: &DurableState) -> bool {
        self.get_batch_capacity(PUBLISH_LIMIT, state) < state.committee().limits().max_batch_bytes
    }

    /// Whether only the space for control records is left.
    pub(crate) fn is_exhausted(&self) -> bool {
        self.get_bytes_above(DRAIN_LIMIT) == 0
    }

    pub(crate) fn is_under_pressure(&self) -> bool {
        self.usage.is_under_pressure()
    }

    /// R5: whether catch-up may store a batch of `sender`. Batches that are delivered together are
    /// compacted together, so their shards must fit in the space that a full node has left. Until then
    /// they cannot be compacted, so they take at most half of the space for publishes.
    pub(crate) fn can_store_ahead(&self, sender: NodeId, state: &DurableState) -> bool {
        let pending_bytes: usize = state.chains().iter().map(|chain| chain.pending_bytes()).sum();
        state.get_chain(sender).pending_count() == 0
            || (pending_bytes as u64)
                < (self.usage.get_unit_bytes() * DRAIN_LIMIT)
                    .min(self.usage.get_bytes_above(PUBLISH_LIMIT))
    }

    /// The largest body of this node's next batch. It uses only the chain's share: a recovering peer
    /// must store every sender's undelivered batches at once (S4), and has one common quota.
    pub(crate) fn get_publishable_bytes(&self, state: &DurableState) -> usize {
        if self.is_within_share(state.node(), state) {
            self.get_batch_capacity(PUBLISH_LIMIT, state)
        } else {
            0
        }
    }

    pub(crate) fn can_store_batch(&self, batch: &VerifiedBatch, state: &DurableState) -> bool {
        let header = batch.header();
        let is_early = !header.dependencies.is_within(state.delivered_position());
        if is_early && !self.can_store_early(batch, state) {
            return false;
        }
        // Exempt from the quota, so that batches that wait for this one cannot keep it out.
        let is_deliverable = is_next_delivery_missing(header.sender, state) && !is_early;
        // M6: peers with more space have acked these, and an entry has to cover their tips.
        let is_draining = is_deliverable || header.message_count == 0 || state.has_epoch_ended();
        let is_within_limits = self.can_add_producers(batch, state)
            && (self.allowances.get(header.sender.index()))
                .is_none_or(|it| it.admits_batch(header, state));
        let is_awaited = || {
            self.settling_heights.get(&header.sender) >= Some(&header.height)
                && self.unmeasured_bytes < self.unreserved_bytes
        };
        let is_awaited_opening = header.is_opening() && state.is_opening_next(header.sender);
        let is_own = is_recovered_chain(header.sender, state) && !header.is_handover();
        (is_deliverable
            || is_awaited_opening
            || is_own
            || self.is_within_quota(header.sender, state))
            && (is_within_limits || is_awaited())
            && self.get_batch_capacity(if is_draining { DRAIN_LIMIT } else { ACK_LIMIT }, state)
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
    pub(crate) fn can_fetch_batches(&self, sender: NodeId, state: &DurableState) -> bool {
        !self.is_exhausted()
            && (is_next_delivery_missing(sender, state)
                || self.is_within_quota(sender, state)
                || is_recovered_chain(sender, state)
                || state.is_opening_next(sender))
    }

    /// Whether a quorum or a certificate for the next uncertified batch of `sender` may be stored.
    pub(crate) fn can_store_proof(&self, sender: NodeId, state: &DurableState) -> bool {
        let chain = state.get_chain(sender);
        if chain.certified_height() > chain.delivered_height() {
            return self.get_bytes_above(EARLY_PROOF_LIMIT) > 0;
        }
        if chain.pending_count() == 0 {
            return self.get_batch_capacity(DRAIN_LIMIT, state) > 0;
        }
        self.get_bytes_above(PROOF_LIMIT) > 0
    }

    fn can_add_producers(&self, batch: &VerifiedBatch, state: &DurableState) -> bool {
        (self.producer_limited_chains.get(&batch.header().sender))
            .is_none_or(|quota_overage| quota_overage.admits_batch(batch, state))
    }

    fn is_within_share(&self, sender: NodeId, state: &DurableState) -> bool {
        let quota_bytes = (self.usage.get_unit_bytes() * PENDING_QUOTA) as usize;
        let pending_bytes = state.get_chain(sender).pending_bytes();
        // R4: liars could earn a recent share in turn, and each leave it undelivered.
        let has_recent_quota = || {
            let total_bytes: usize = state.chains().iter().map(|it| it.pending_bytes()).sum();
            (total_bytes as u64) < self.usage.get_unit_bytes() * (PENDING_QUOTA + RECENT_QUOTA)
        };
        pending_bytes <= quota_bytes / state.chains().len()
            || (self.recent_bytes.get(&sender) > Some(&(pending_bytes as u64))
                && pending_bytes < state.committee().get_window_bytes()
                && has_recent_quota())
    }

    fn is_within_quota(&self, sender: NodeId, state: &DurableState) -> bool {
        let chains = state.chains();
        // S4: no delivery makes space for superseded batches, so a recovery gets a second quota.
        let is_superseded = state.is_superseded(sender);
        // It also needs the shares of busy chains, whose deliveries it has not seen.
        let quota = match (state.is_covering(), is_superseded) {
            (true, true) => 2 * PENDING_QUOTA + RECENT_QUOTA,
            (true, false) => PENDING_QUOTA + RECENT_QUOTA,
            (false, _) => PENDING_QUOTA,
        };
        let quota_bytes = (self.usage.get_unit_bytes() * quota) as usize;
        self.is_within_share(sender, state)
            || chains.iter().map(|chain| chain.pending_bytes()).sum::<usize>() < quota_bytes
            || (is_superseded && self.is_within_superseded_quota(sender, state))
    }

    fn is_within_superseded_quota(&self, sender: NodeId, state: &DurableState) -> bool {
        let committee = state.committee();
        // A chain's last batch can weigh far more than it takes on the disk.
        let max_bytes = 2 * committee.get_max_window_bytes();
        let sizes = state.chains().iter().map(|it| it.pending_bytes().min(max_bytes));
        self.usage.budget_bytes >= committee.get_min_valid_budget_bytes()
            && state.get_chain(sender).pending_bytes() < committee.get_window_bytes()
            && (sizes.sum::<usize>() as u64) < self.usage.get_unit_bytes() * SUPERSEDED_QUOTA
    }

    /// The space above `limit` that remains if every stored batch, and the next one, needs a quorum
    /// of its own. Without pressure, the largest reserve fits.
    fn get_batch_capacity(&self, limit: u64, state: &DurableState) -> usize {
        if !self.is_under_pressure() {
            return self.get_bytes_above(limit);
        }
        let counts = state.chains().iter().map(|chain| chain.uncertified_batches().len());
        let reserve_bytes = (counts.sum::<usize>() + 1) * estimate_quorum_bytes(state.committee());
        let max_reserve_bytes = (self.usage.get_unit_bytes() * MAX_PROOF_RESERVE) as usize;
        self.get_bytes_above(limit).saturating_sub(reserve_bytes.min(max_reserve_bytes))
    }

    fn get_bytes_above(&self, limit: u64) -> usize {
        if self.is_write_blocked { 0 } else { self.usage.get_bytes_above(limit) as usize }
    }
}

/// S4: a recovery cannot end without the node's own batches. A liar can add only handovers to them.
fn is_recovered_chain(sender: NodeId, state: &DurableState) -> bool {
    sender == state.node() && state.is_recovering()
}

/// Whether the batch above the delivered tip of `sender` is certified and not stored.
fn is_next_delivery_missing(sender: NodeId, state: &DurableState) -> bool {
    let chain = state.get_chain(sender);
    chain.pending_count() == 0 && chain.certified_height() > chain.delivered_height()
}

/// The size in the log of a quorum that shares no ack with another.
fn estimate_quorum_bytes(committee: &Committee) -> usize {
    /// The record's header, the statement and the signature. Each chain adds a byte.
    const FIXED_ACK_BYTES: usize = 200;
    const TIP_BYTES: usize = 40;
    let (node_count, quorum) = (committee.size(), committee.quorum());
    // The acks need half of their group, and its tips.
    let tip_count = node_count * count_logged_slots(node_count).min(quorum);
    (quorum + node_count) * (FIXED_ACK_BYTES + node_count) + tip_count * TIP_BYTES
}
