//! Where a batch is within the ranges of its chain.

use serde::{Deserialize, Serialize};

use crate::membership::limits::Limits;
use crate::types::header::{Header, HeaderFields};
use crate::types::ids::{Height, NodeId};

/// A run of consecutive batches, with the same boundaries at every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RangeId {
    pub chain: NodeId,
    /// Consecutive from 0.
    pub number: u64,
}

/// Part of every header, and checked by B3, so one certified header proves a range's boundaries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangePosition {
    pub number: u64,
    /// The number of earlier batches in the range.
    pub batch_index: u32,
    /// The size of their bodies.
    pub offset_bytes: u32,
    /// Whether this batch closes the range, by reaching `range_bytes` or `window_batches`.
    pub is_last: bool,
}

impl RangePosition {
    /// The position after `parent`, without `is_last`. Saturates, because peers choose the fields.
    pub(crate) fn new_child(parent: Option<&Header>) -> Self {
        let Some(parent) = parent else { return Self::default() };
        let Self { number, batch_index, offset_bytes, is_last } = parent.range;
        if is_last {
            return Self { number: number.saturating_add(1), ..Self::default() };
        }
        Self {
            batch_index: batch_index.saturating_add(1),
            offset_bytes: offset_bytes.saturating_add(parent.body_bytes),
            ..parent.range
        }
    }

    pub(crate) fn is_closed_by(&self, body_bytes: u32, limits: &Limits) -> bool {
        self.batch_index as usize + 1 >= limits.window_batches
            || self.offset_bytes as usize + body_bytes as usize >= limits.range_bytes
    }

    /// The range's first height, given the `height` of the batch at this position.
    pub fn get_first_height(&self, height: Height) -> Height {
        Height(height.0.saturating_sub(self.batch_index.into()))
    }
}

impl HeaderFields {
    pub fn range_id(&self) -> RangeId {
        RangeId { chain: self.sender, number: self.range.number }
    }
}
