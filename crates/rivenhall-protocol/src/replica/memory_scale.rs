//! R4: the factor by which a node with a memory limit reduces its caches and queues.

/// The part of its default size that each of them gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryScale {
    percent: usize,
}

/// Shared equally by the senders (R4). A share has to hold what one sender sends while the gap
/// below is fetched from a near peer: at 64 nodes, 100 ms of a sender with 20 MB/s.
pub(super) const REORDER_BUDGET_BYTES: usize = 128 << 20;
/// For whichever senders exceed their shares. Half of it holds the other stripes of 100 MB/s while
/// a relay is replaced (R6). The rest takes what is on its way when this node unsubscribes.
pub(super) const REORDER_RESERVE_BYTES: usize = 96 << 20;
/// R4: the ranges that may be in flight or in memory. At 64 nodes, 48 are not yet in use.
pub(super) const RANGE_WINDOW_BYTES: usize = 224 << 20;

impl MemoryScale {
    /// The window then still holds three ranges of the largest size.
    pub const MIN: Self = Self { percent: 25 };

    /// From the default down to [`Self::MIN`].
    pub fn iter_descending() -> impl Iterator<Item = Self> {
        (Self::MIN.percent..=100).rev().map(|percent| Self { percent })
    }

    pub fn apply(self, default_size: usize) -> usize {
        (default_size as u128 * self.percent as u128 / 100) as usize
    }

    /// The sum of the limits that this scales in a replica.
    pub fn sum_replica_bytes(self) -> usize {
        let reorder_bytes = REORDER_BUDGET_BYTES + REORDER_RESERVE_BYTES;
        self.apply(reorder_bytes + RANGE_WINDOW_BYTES + super::outbox::OVERTAKEN_EXTRA_BYTES)
    }
}

impl Default for MemoryScale {
    fn default() -> Self {
        Self { percent: 100 }
    }
}
