//! S8: a node publishes only after whatever its previous process may have shown from memory (B11, P4).
//!
//! q peers had reported that, so any q-1 peers include an honest one that has it, or has recovered it
//! (S4). A false reply only leaves the node to the honest peers, of which there are enough.

use std::collections::BTreeMap;

use crate::state::DurableState;
use crate::types::chain_vector::Position;
use crate::types::ids::{LogIndex, NodeId};
use crate::types::output::Phase;

#[derive(Clone, Debug)]
pub(in crate::replica) struct StartBarrier {
    /// By peer, the lowest heights of its replies, or `None` once this node has delivered them. A later
    /// reply is lower if the peer has lost unsynced deliveries, which nobody may be able to certify again.
    replies: BTreeMap<NodeId, Option<Position>>,
    is_passed: bool,
}

impl StartBarrier {
    /// A node with an empty log has shown nothing.
    pub(super) fn new(state: &DurableState) -> Self {
        Self { replies: BTreeMap::new(), is_passed: state.last_index() == LogIndex(0) }
    }

    /// `peer` has `delivered` these heights after this process has started, and while it may sign.
    pub(super) fn handle_reply(&mut self, peer: NodeId, delivered: &Position) {
        if !self.is_passed
            && let Some(heights) =
                self.replies.entry(peer).or_insert_with(|| Some(delivered.clone()))
        {
            *heights = heights.values().zip(delivered.values()).map(|(a, b)| a.min(b)).collect();
        }
    }

    pub(in crate::replica) fn advance(&mut self, state: &DurableState) {
        for heights in self.replies.values_mut() {
            heights.take_if(|it| it.is_within(state.delivered_position()));
        }
        if self.get_phase(state).is_none() {
            *self = Self { replies: BTreeMap::new(), is_passed: true };
        }
    }

    /// `None` once the node may publish.
    pub(super) fn get_phase(&self, state: &DurableState) -> Option<Phase> {
        let covered_count = self.replies.values().filter(|heights| heights.is_none()).count();
        let required_count = state.entered_committee().quorum() - 1;
        (!self.is_passed && covered_count < required_count)
            .then_some(Phase::CatchingUp { covered_count, required_count })
    }
}
