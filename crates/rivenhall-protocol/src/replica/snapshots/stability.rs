//! G5: what each other member has released, according to its own signatures.
//!
//! A liar may state another release to each peer, so that no `f + 1` agree on what is stable. But
//! each honest peer has stored the statement that its floor rests on, and forwards it on request.

use std::collections::BTreeMap;

use crate::replica::broadcast::tally::Tally;
use crate::state::DurableState;
use crate::types::ack::ReleaseProof;
use crate::types::committee::Committee;
use crate::types::ids::{Height, NodeId};
use crate::types::maintenance::covers_heights;
use crate::types::position::{compute_intersection, raise_heights};

#[derive(Clone, Debug, Default)]
pub(super) struct MemberReleases(BTreeMap<NodeId, Vec<Height>>);

impl MemberReleases {
    fn get_heights(&self, member: NodeId) -> &[Height] {
        self.0.get(&member).map_or(&[], Vec::as_slice)
    }

    fn raise_release(&mut self, member: NodeId, released: &[Height]) {
        raise_heights(self.0.entry(member).or_insert_with(|| released.to_vec()), released);
    }

    pub(super) fn insert_acks(&mut self, tally: &Tally, committee: &Committee) {
        for ack in committee.node_ids().filter_map(|member| tally.get_newest_ack(member)) {
            self.raise_release(ack.signer(), &ack.progress.released);
        }
    }

    pub(super) fn insert_proof(&mut self, proof: &ReleaseProof, committee: &Committee) {
        let (member, released) = (proof.statement.signer, &proof.progress.released);
        if !covers_heights(self.get_heights(member), released) && proof.verify(committee).is_ok() {
            self.raise_release(member, released);
        }
    }

    /// The part of `limit` that each of `members` has released.
    pub(super) fn compute_released_part(
        &self,
        limit: &[Height],
        members: impl Iterator<Item = NodeId>,
    ) -> Vec<Height> {
        members.fold(limit.to_vec(), |heights, member| match self.0.get(&member) {
            Some(released) => compute_intersection(&heights, released),
            None => vec![Height(0); heights.len()],
        })
    }

    /// The members that may need a batch within `position`.
    pub(super) fn list_holders(&self, position: &[Height], state: &DurableState) -> Vec<NodeId> {
        let peers = state.list_holding_peers();
        peers.filter(|&peer| !covers_heights(self.get_heights(peer), position)).collect()
    }
}
