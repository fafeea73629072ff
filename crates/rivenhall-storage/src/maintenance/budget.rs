//! How the disk budget is divided: the segment size, the reserve of maintenance and the free space.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rivenhall_protocol::{DiskUsage, Limits, LogIndex};

use super::Maintainer;
use crate::error::Result;
use crate::store::{Store, StoreOptions};

/// Space is freed a segment at a time, so a segment is a small part of the budget.
const MIN_SEGMENT_COUNT: u64 = 32;
/// The reserves and the active segment hold no shards. With this count they take a sixteenth.
const PREFERRED_SEGMENT_COUNT: u64 = 64;
/// Below this size, the syncs of more segments cost more than the space that they save.
const SMALL_SEGMENT_BYTES: u64 = 2 << 20;
/// Finishing and deleting a segment take about ten syncs: 15 a second at 100 MB/s.
const PREFERRED_SEGMENT_BYTES: u64 = 64 << 20;
/// Each segment has a resident summary, which a restart reads. Larger budgets get larger segments.
const MAX_SEGMENT_COUNT: u64 = 4096;
const MIN_SEGMENT_BYTES: u64 = 1 << 10;

/// One for a compaction, and one for the unwritten end and index of a sealed segment.
const RESERVED_SEGMENT_COUNT: u64 = 2;
/// The smallest valid budget holds this many full batches. A file system may have less space.
const MIN_BATCH_COUNT: u64 = 8;
/// One for the temporary file, and one for the growth of the state.
const RESERVED_CHECKPOINT_COUNT: u64 = 2;

/// Without a configured budget, the rest stays free for the system's logs and other programs.
const VOLUME_PERCENT: u64 = 80;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A power of two, so that the size is steady while the file system's free space fluctuates.
pub(crate) fn derive_segment_bytes(budget_bytes: u64, options: &StoreOptions) -> u64 {
    let size_bytes = (budget_bytes / PREFERRED_SEGMENT_COUNT)
        .clamp(SMALL_SEGMENT_BYTES, PREFERRED_SEGMENT_BYTES)
        .clamp(budget_bytes / MAX_SEGMENT_COUNT, budget_bytes / MIN_SEGMENT_COUNT)
        .max(MIN_SEGMENT_BYTES);
    options.segment_bytes.min(1 << size_bytes.ilog2())
}

/// Returns the capacity before the reserve for checkpoints, and the segment size.
pub fn divide_budget(budget_bytes: u64, options: &StoreOptions, limits: &Limits) -> (u64, u64) {
    let segment_bytes = derive_segment_bytes(budget_bytes, options);
    let reserve_bytes = RESERVED_SEGMENT_COUNT * segment_bytes
        + compute_carry_reserve_bytes(budget_bytes, segment_bytes, limits);
    (budget_bytes.saturating_sub(reserve_bytes), segment_bytes)
}

/// A carry file may copy a whole segment, and a batch above the segment size is a segment.
fn compute_carry_reserve_bytes(budget_bytes: u64, segment_bytes: u64, limits: &Limits) -> u64 {
    (limits.max_batch_bytes as u64).min(budget_bytes / MIN_BATCH_COUNT).max(segment_bytes)
}

/// The free space that gives a store `budget_bytes` under [`StoreOptions::VOLUME_BUDGET`].
pub fn compute_min_volume_bytes(budget_bytes: u64) -> u64 {
    budget_bytes.div_ceil(VOLUME_PERCENT).saturating_mul(100)
}

/// P7: after the budget is lowered, the reserve may be used up, or too small for the shards of a
/// segment of the old size. Until the store has shrunk, compaction therefore takes space beyond it.
#[derive(Clone, Copy)]
pub(super) struct QuotaOverage {
    /// The end of the segments of the old size.
    last_index: LogIndex,
    /// The size of the largest one, or 0.
    size_bytes: u64,
}

impl QuotaOverage {
    /// Returns `None` unless the store was written under a larger budget.
    pub(super) fn find(store: &Store) -> Option<Self> {
        let (catalog, mut quota_overage) = (store.catalog.read(), None::<Self>);
        let sealed = catalog.sealed.iter();
        let sealed = sealed.map(|it| (it.first_index, it.progress.last_index, it.segment_bytes));
        let active = (
            catalog.active.first_index(),
            catalog.progress.last_index,
            catalog.active.get_end().offset,
        );
        for (first_index, last_index, size_bytes) in sealed.chain([active]) {
            // A single record may exceed any segment size, and the reserve allows for that.
            if first_index < last_index && size_bytes > store.get_segment_bytes() {
                let size_bytes = quota_overage.map_or(0, |it| it.size_bytes).max(size_bytes);
                quota_overage = Some(Self { last_index, size_bytes });
            }
        }
        let is_above_budget = store.files.get_used_bytes() > store.options.disk_budget_bytes;
        quota_overage.or(is_above_budget.then_some(Self { last_index: LogIndex(0), size_bytes: 0 }))
    }
}

impl Maintainer {
    /// Ends the quota overage if the store has shrunk to its capacity and its segment size.
    pub(super) fn end_quota_overage(&mut self) -> Result<()> {
        let deleted_index = self.store.catalog.read().manifest.deleted.last_index;
        if self.quota_overage.is_some_and(|it| it.last_index <= deleted_index)
            && self.measure_disk()?.free_bytes > 0
        {
            self.quota_overage = None;
        }
        Ok(())
    }

    /// A file system with less space than the budget counts as a smaller budget, so the same early
    /// deletions and refusals apply. Also adapts the segment size to that.
    pub(super) fn measure_disk(&self) -> Result<DiskUsage> {
        let store = &self.store;
        // In this order, a concurrent commit can only make the result too low.
        let catalog = store.catalog.read();
        let (unwritten_bytes, checkpoint_bytes) =
            (catalog.get_unwritten_bytes(), catalog.checkpoint_bytes);
        drop(catalog);
        let preallocated_bytes = unwritten_bytes + self.spares.get_size_bytes(store);
        let used_bytes = store.files.get_used_bytes();

        let remaining_bytes = used_bytes.saturating_add(store.directory.get_available_bytes()?);
        let budget_bytes = match store.options.disk_budget_bytes {
            StoreOptions::VOLUME_BUDGET => remaining_bytes / 100 * VOLUME_PERCENT,
            configured_bytes => configured_bytes.min(remaining_bytes),
        };
        let (capacity_bytes, segment_bytes) =
            divide_budget(budget_bytes, &store.options, store.committee.max_limits());
        store.segment_bytes.store(segment_bytes, Ordering::Relaxed);
        let capacity_bytes =
            capacity_bytes.saturating_sub(RESERVED_CHECKPOINT_COUNT * checkpoint_bytes);
        // P7. After the budget is lowered, a store must write before it can delete.
        if used_bytes <= capacity_bytes {
            let quota_overage_bytes = self.quota_overage.map_or(0, |it| it.size_bytes);
            store
                .files
                .set_limit(store.options.disk_budget_bytes.saturating_add(quota_overage_bytes));
        }
        let free_bytes =
            capacity_bytes.saturating_sub(used_bytes.saturating_sub(preallocated_bytes));
        Ok(DiskUsage { budget_bytes, used_bytes, capacity_bytes, free_bytes })
    }

    /// A reduced budget shortens replay and slows catch-up long before it causes a refusal.
    pub(super) fn log_reduced_budget(&mut self, disk: DiskUsage, now: Duration) {
        let configured_bytes = self.store.options.disk_budget_bytes;
        let is_limiting = configured_bytes != StoreOptions::VOLUME_BUDGET
            && disk.budget_bytes < configured_bytes
            && disk.is_under_pressure();
        if is_limiting && now >= self.next_budget_warning_at {
            self.next_budget_warning_at = now + WARNING_INTERVAL;
            tracing::warn!(
                configured_bytes,
                effective_bytes = disk.budget_bytes,
                "the file system has less space than storage.disk_budget; free space on it"
            );
        }
    }

    pub(super) fn get_carry_reserve_bytes(&self, budget_bytes: u64) -> u64 {
        let limits = self.store.committee.max_limits();
        compute_carry_reserve_bytes(budget_bytes, self.store.get_segment_bytes(), limits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_size_follows_the_budget() {
        let budgets = [0, 64 << 10, 64 << 20, 128 << 20, 1 << 30, 6 << 30, 1 << 40, u64::MAX];
        assert_eq!(
            budgets
                .map(|budget_bytes| derive_segment_bytes(budget_bytes, &StoreOptions::default())),
            [1 << 10, 2 << 10, 2 << 20, 2 << 20, 16 << 20, 64 << 20, 256 << 20, 1 << 30]
        );
    }
}
