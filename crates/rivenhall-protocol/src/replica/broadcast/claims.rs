//! The heights that every node claims to have acked and delivered, on every chain.

use std::ops::Index;

use crate::types::ids::{Height, NodeId};

const HEIGHTS_PER_CACHE_LINE: usize = 64 / size_of::<Height>();

/// Unproven heights of one chain.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claims<'a> {
    pub(crate) acked: Column<'a>,
    pub(crate) delivered: Column<'a>,
}

/// One chain's heights, indexed by the node that claims them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Column<'a> {
    /// From that of node 0 to the end of the matrix.
    heights: &'a [Height],
    row_length: usize,
}

impl<'a> Column<'a> {
    pub(crate) fn iter(self) -> impl Iterator<Item = &'a Height> {
        self.heights.iter().step_by(self.row_length)
    }
}

impl Index<usize> for Column<'_> {
    type Output = Height;

    #[inline]
    fn index(&self, node_index: usize) -> &Height {
        &self.heights[node_index * self.row_length]
    }
}

/// A row for each node, because every ack and batch writes one. A scan reads the columns in order, so
/// eight of them share their cache lines.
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
    pub(super) fn get_column(&self, chain: NodeId) -> Column<'_> {
        Column { heights: &self.heights[chain.index()..], row_length: self.row_length }
    }

    pub(super) fn get_row(&self, node: NodeId) -> &[Height] {
        &self.heights[node.index() * self.row_length..][..self.node_count]
    }

    pub(super) fn get_row_mut(&mut self, node: NodeId) -> &mut [Height] {
        &mut self.heights[node.index() * self.row_length..][..self.node_count]
    }
}
