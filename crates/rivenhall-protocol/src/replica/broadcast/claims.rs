//! The heights that every node claims to have acked and delivered, on every chain.

use crate::types::ids::{Height, NodeId};

const HEIGHTS_PER_CACHE_LINE: usize = 64 / size_of::<Height>();

/// Unproven heights of one chain, indexed by the node that claims them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claims<'a> {
    pub(crate) acked: &'a [Height],
    pub(crate) delivered: &'a [Height],
}

/// A row for each chain, and a column for each node.
#[derive(Clone, Debug)]
pub(super) struct HeightMatrix {
    heights: Vec<Height>,
    node_count: usize,
    /// An odd number of cache lines. With a power of two, a column would map to a few cache sets.
    row_length: usize,
}

impl HeightMatrix {
    pub(super) fn new(node_count: usize) -> Self {
        let row_length = (node_count.div_ceil(HEIGHTS_PER_CACHE_LINE) | 1) * HEIGHTS_PER_CACHE_LINE;
        Self { heights: vec![Height(0); node_count * row_length], node_count, row_length }
    }

    #[inline]
    pub(super) fn get_row(&self, chain: NodeId) -> &[Height] {
        &self.heights[chain.index() * self.row_length..][..self.node_count]
    }

    pub(super) fn iter_column(&mut self, node: NodeId) -> impl Iterator<Item = &mut Height> {
        self.heights.chunks_exact_mut(self.row_length).map(move |row| &mut row[node.index()])
    }
}
