//! G5: what each other member has released, according to its own signatures.
//!
//! A liar may state another release to each peer, so that no `f + 1` agree on what is stable. But
//! each honest peer has stored the statement that its floor rests on, and forwards it on request.

use std::collections::BTreeMap;

use crate::membership::committee::Committee;
use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::state::DurableState;
use crate::types::ack::ReleaseProof;
use crate::types::chain_vector::Position;
use crate::types::ids::NodeId;

#[derive(Clone, Debug, Default)]
pub(super) struct MemberReleases(BTreeMap<NodeId, Position>);

impl MemberReleases {
    fn get_heights(&self, member: NodeId) -> &Position {
        self.0.get(&member).unwrap_or(Position::ZERO)
    }

    fn raise_release(&mut self, member: NodeId, released: &Position) {
        self.0.entry(member).or_insert_with(|| released.clone()).raise_to(released);
    }

    pub(super) fn insert_acks(&mut self, vote_tracker: &VoteTracker, committee: &Committee) {
        for ack in committee.node_ids().filter_map(|member| vote_tracker.get_newest_ack(member)) {
            self.raise_release(ack.signer(), &ack.progress.released);
        }
    }

    pub(super) fn insert_proof(&mut self, proof: &ReleaseProof, committee: &Committee) {
        let (member, released) = (proof.statement.signer, &proof.progress.released);
        if !released.is_within(self.get_heights(member)) && proof.verify(committee).is_ok() {
            self.raise_release(member, released);
        }
    }

    /// The part of `limit` that each of `members` has released.
    pub(super) fn compute_released_part(
        &self,
        limit: &Position,
        members: impl Iterator<Item = NodeId>,
    ) -> Position {
        members.fold(limit.clone(), |heights, member| match self.0.get(&member) {
            Some(released) => heights.intersection(released),
            None => Position::zeroed(heights.chain_count()),
        })
    }

    /// The members that may need a batch within `position`.
    pub(super) fn list_holders(&self, position: &Position, state: &DurableState) -> Vec<NodeId> {
        let peers = state.list_holding_peers();
        peers.filter(|&peer| !position.is_within(self.get_heights(peer))).collect()
    }
}
