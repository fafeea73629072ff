//! Sets of the few batches that the models know.

/// A bit per batch: A1, B1, A2 and B2 are two branches of a liar's chain, Y1 and Y2 an honest chain.
pub(crate) type Batches = u8;
pub(crate) const BATCH_NAMES: [&str; 6] = ["A1", "B1", "A2", "B2", "Y1", "Y2"];
pub(crate) const BATCH_BITS: Batches = 0x3f;
pub(crate) const LIAR_CHAIN: Batches = 0b00_1111;
pub(crate) const HONEST_CHAIN: Batches = 0b11_0000;
pub(crate) const FIRST_HONEST_BATCH: usize = 4;
/// Each batch with its ancestors.
pub(crate) const BRANCHES: [Batches; 6] = [1, 2, 5, 10, 16, 48];
pub(crate) const CONFLICTS: [Batches; 6] = [10, 5, 10, 5, 0, 0];
pub(crate) const SAME_HEIGHT: [Batches; 6] = [3, 3, 12, 12, 16, 32];

// What the liar signs in a scenario.
pub(crate) const ONE_BATCH: Batches = 0b0001;
pub(crate) const TWO_BRANCHES: Batches = 0b0011;
pub(crate) const ONE_BRANCH: Batches = 0b0101;
pub(crate) const TWO_HEIGHTS: Batches = 0b1111;

pub(crate) fn list_batches(batches: Batches) -> impl Iterator<Item = usize> {
    (0..BATCH_NAMES.len()).filter(move |batch| batches >> batch & 1 == 1)
}

pub(crate) fn is_subset(inner: Batches, outer: Batches) -> bool {
    inner & BATCH_BITS & !outer == 0
}

pub(crate) fn has_fork(batches: Batches) -> bool {
    batches & 5 != 0 && batches & 10 != 0
}

/// Whether `batch` is the next one of `branch` on its chain.
pub(crate) fn is_child(batch: usize, branch: Batches) -> bool {
    BRANCHES[batch] & !branch == 1 << batch && CONFLICTS[batch] & branch == 0
}
