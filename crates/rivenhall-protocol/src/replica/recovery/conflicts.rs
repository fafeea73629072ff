//! D3: a node that has skipped to a snapshot learns from its peers how many conflicts it has skipped.
//!
//! The chain that is charged depends on the order of delivery, but a firm's total depends only on the
//! delivered heights, and rises with them. So a peer's total is a lower bound for a node that has
//! reached that peer's heights.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::exchange::send_message;
use crate::replica::outbox::Outbox;
use crate::state::record::Record;
use crate::state::{DurableState, RecoveryRecord};
use crate::types::ids::{Height, NodeId};
use crate::wire::recovery_message::RecoveryMessage;

/// A delivered height of one chain, and the conflicts that are charged to it.
type ConflictCount = (Height, u64);

/// By a firm's first node and by peer, that peer's counts for the firm's chains. Only a total above
/// this node's is kept.
#[derive(Clone, Debug, Default)]
pub(super) struct ConflictClaims(BTreeMap<NodeId, BTreeMap<NodeId, Vec<ConflictCount>>>);

impl ConflictClaims {
    /// `counts` is indexed by chain.
    pub(super) fn insert_counts(
        &mut self,
        peer: NodeId,
        counts: &[ConflictCount],
        state: &DurableState,
    ) {
        let committee = state.committee();
        for firm in committee.node_ids().filter(|&node| committee.get_firm_of(node)[0] == node) {
            let claim = committee.get_firm_of(firm).iter().map(|it| counts[it.index()]).collect();
            let claims = self.0.entry(firm).or_default();
            claims.insert(peer, claim);
            claims.retain(|_, claim| sum_claim(claim) > sum_conflicts(firm, state));
        }
        self.0.retain(|_, claims| !claims.is_empty());
    }

    /// Raises each firm's total to what `f + 1` peers have counted within this node's heights.
    pub(super) fn adopt_counts(&mut self, state: &mut DurableState, outbox: &mut Outbox) {
        let max_faulty = state.committee().max_faulty();
        for (&firm, claims) in self.0.iter_mut().filter(|(_, claims)| claims.len() > max_faulty) {
            let (chains, total) = (state.committee().get_firm_of(firm), sum_conflicts(firm, state));
            claims.retain(|_, claim| sum_claim(claim) > total);
            let is_reached = |claim: &&Vec<ConflictCount>| {
                (chains.iter().zip(*claim)).all(|(&chain, &(height, _))| {
                    height <= state.get_chain(chain).delivered_height()
                })
            };
            let mut reached = Vec::from_iter(claims.values().filter(is_reached));
            reached.sort_by_key(|claim| Reverse(sum_claim(claim)));
            if let Some(claim) = reached.get(max_faulty)
                && let Some((&chain, _)) =
                    chains.iter().zip(*claim).max_by_key(|(_, (_, count))| count)
            {
                let record = RecoveryRecord::Conflicts { chain, count: sum_claim(claim) - total };
                outbox.append_record(state, Record::Recovery(record));
            }
        }
    }
}

/// Sends nothing unless this node has counted a conflict.
pub(super) fn send_counts(peer: NodeId, state: &DurableState, outbox: &mut Outbox) {
    if state.chains().iter().any(|chain| chain.conflict_count > 0) {
        let counts = (state.chains().iter()).map(|it| (it.delivered_height(), it.conflict_count));
        send_message(peer, RecoveryMessage::Conflicts(counts.collect()), outbox);
    }
}

fn sum_claim(claim: &[ConflictCount]) -> u64 {
    claim.iter().map(|&(_, count)| count).fold(0, u64::saturating_add)
}

fn sum_conflicts(firm: NodeId, state: &DurableState) -> u64 {
    state.committee().get_firm_of(firm).iter().map(|&it| state.get_chain(it).conflict_count).sum()
}
