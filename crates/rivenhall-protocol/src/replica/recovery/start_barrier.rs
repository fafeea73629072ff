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
    /// The reports were of this epoch, because a succession is durable before anything follows it.
    start_epoch: u64,
    is_passed: bool,
}

impl StartBarrier {
    /// A node with an empty log has shown nothing.
    pub(super) fn new(state: &DurableState) -> Self {
        let start_epoch = state.committee().epoch();
        Self { replies: BTreeMap::new(), start_epoch, is_passed: state.last_index() == LogIndex(0) }
    }

    /// `peer` has `delivered` these heights after this process has started, and while it may sign.
    pub(super) fn handle_reply(&mut self, peer: NodeId, delivered: &Position) {
        if !self.is_passed
            && let Some(heights) =
                self.replies.entry(peer).or_insert_with(|| Some(delivered.clone()))
        {
            heights.lower_to(delivered);
        }
    }

    pub(in crate::replica) fn advance(&mut self, state: &DurableState) {
        for heights in self.replies.values_mut() {
            heights.take_if(|it| it.is_within(state.delivered_position()));
        }
        if self.get_phase(state).is_none() {
            (self.replies, self.is_passed) = (BTreeMap::new(), true);
        }
    }

    /// `None` once the node may publish.
    pub(super) fn get_phase(&self, state: &DurableState) -> Option<Phase> {
        if self.is_passed {
            return None;
        }
        // M11: a removed node cannot reply, and counts as faulty.
        let is_covered = |&peer: &NodeId| {
            peer != state.node()
                && (self.replies.get(&peer) == Some(&None) || state.committee().is_removed(peer))
        };
        [state.get_committee(self.start_epoch), state.committee()].into_iter().find_map(
            |committee| {
                let covered_count = committee.voter_ids().filter(is_covered).count();
                let required_count =
                    committee.quorum() - usize::from(committee.is_voter(state.node()));
                (covered_count < required_count)
                    .then_some(Phase::CatchingUp { covered_count, required_count })
            },
        )
    }
}
