//! The heights that every node claims to have acked and delivered, on every chain.

use crate::types::ids::{Height, NodeId};

const HEIGHTS_PER_CACHE_LINE: usize = 64 / size_of::<Height>();

/// Unproven heights of one chain, indexed by the node that claims them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claims<'a> {
    pub(crate) acked: &'a [Height],
    pub(crate) delivered: &'a [Height],
}

/// How many heights of a row are above `floor`.
#[derive(Clone, Copy, Debug, Default)]
struct RowCount {
    floor: Height,
    node_count: usize,
}

/// A row for each chain, and a column for each node.
#[derive(Clone, Debug)]
pub(super) struct HeightMatrix {
    heights: Vec<Height>,
    /// For the floor of each row's last [`Self::count_above`].
    counts: Vec<RowCount>,
    node_count: usize,
    /// An odd number of cache lines. With a power of two, a column would map to a few cache sets.
    row_length: usize,
}

impl HeightMatrix {
    pub(super) fn new(node_count: usize) -> Self {
        let row_length = (node_count.div_ceil(HEIGHTS_PER_CACHE_LINE) | 1) * HEIGHTS_PER_CACHE_LINE;
        let counts = vec![RowCount::default(); node_count];
        Self { heights: vec![Height(0); node_count * row_length], counts, node_count, row_length }
    }

    #[inline]
    pub(super) fn get_row(&self, chain: NodeId) -> &[Height] {
        &self.heights[chain.index() * self.row_length..][..self.node_count]
    }

    /// How many nodes claim a height of `chain` above `floor`. It scans the row only for a new floor.
    pub(super) fn count_above(&mut self, chain: NodeId, floor: Height) -> usize {
        if self.counts[chain.index()].floor != floor {
            let node_count = self.get_row(chain).iter().filter(|&&height| height > floor).count();
            self.counts[chain.index()] = RowCount { floor, node_count };
        }
        self.counts[chain.index()].node_count
    }

    /// By chain, what [`Self::count_above`] would return for its last floor.
    pub(super) fn list_counts(&self) -> impl Iterator<Item = usize> {
        self.counts.iter().map(|count| count.node_count)
    }

    /// Sets the claim of `node` on each chain to `merge` of that claim and the entry of `heights`.
    #[inline]
    pub(super) fn update_column(
        &mut self,
        node: NodeId,
        heights: impl Iterator<Item = Height>,
        merge: impl Fn(Height, Height) -> Height,
    ) {
        let rows = self.heights.chunks_exact_mut(self.row_length).zip(&mut self.counts);
        for ((row, count), height) in rows.zip(heights) {
            let old_height = row[node.index()];
            let new_height = merge(old_height, height);
            row[node.index()] = new_height;
            count.node_count += usize::from(new_height > count.floor);
            count.node_count -= usize::from(old_height > count.floor);
        }
    }
}
