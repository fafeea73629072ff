//! G7: a recovering node with named consumers first delivers what it had released before.
//!
//! The log is released in order, and a cursor is served only once it is delivered (D3). A message
//! that a consumer lacks would therefore hold everything between it and that consumer's cursor, which
//! may exceed the disk. Every consumer has passed the former release, and the lost disk held the rest.

use crate::state::DurableState;
use crate::types::ids::{Height, NodeId};
use crate::types::position::{compute_intersection, is_within};

#[derive(Clone, Debug)]
pub(crate) enum DeliveryLimit {
    /// Fewer than `q - 1` peers have said what this node had released.
    Unknown,
    /// A union of this node's signed releases, which is causally closed.
    FormerRelease(Vec<Height>),
    Unlimited,
}

impl DeliveryLimit {
    pub(super) fn is_needed(state: &DurableState) -> bool {
        state.is_recovering() && !state.consumers().is_empty()
    }

    /// An honest peer has delivered `target`. A batch beyond it may have no certificate left.
    pub(super) fn from_release(
        released: &[Height],
        target: &[Height],
        state: &DurableState,
    ) -> Self {
        if is_within(&compute_intersection(released, target), &state.get_position()) {
            Self::Unlimited
        } else {
            Self::FormerRelease(released.to_vec())
        }
    }

    /// Whether the next batch of `sender` may be delivered.
    pub(crate) fn admits_delivery(&self, sender: NodeId, state: &DurableState) -> bool {
        if !Self::is_needed(state) {
            return true;
        }
        match self {
            Self::Unknown => false,
            Self::FormerRelease(heights) => {
                state.get_chain(sender).delivered_height() < heights[sender.index()]
            }
            Self::Unlimited => true,
        }
    }
}
