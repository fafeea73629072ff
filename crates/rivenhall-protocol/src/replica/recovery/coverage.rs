//! S4: one peer's report, and how far a recovering node has caught up with it.
//!
//! Each chain is covered on its own and stays covered, because an acked tip never drops a batch
//! that can be certified. What a report requires of a chain only shrinks, whatever its sender does.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::exchange::send_message;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::ack::VerifiedAck;
use crate::types::counters::Counter;
use crate::types::header::{Slot, Tip};
use crate::types::ids::{Incarnation, NodeId};
use crate::wire::recovery_message::{AncestorQuery, RecoveryMessage};

#[derive(Clone, Debug)]
pub(super) struct Report {
    /// The peer's first reply. Under load its newest ack is always ahead.
    pub(super) ack: Arc<VerifiedAck>,
    /// The chains that this node has not covered yet.
    uncovered_chains: Vec<NodeId>,
    /// For the chains whose reported tip is superseded.
    ancestors: BTreeMap<NodeId, Ancestor>,
}

/// A superseded tip may be impossible to store, or no longer held by anyone.
#[derive(Clone, Copy, Debug)]
struct Ancestor {
    /// No batch of the reported branch above this slot can be the lowest tip of a certificate.
    max_slot: Slot,
    /// The peer's answer for the last queried slot, which replaces the reported tip.
    tip: Tip,
}

impl Report {
    pub(super) fn new(ack: Arc<VerifiedAck>, state: &DurableState) -> Self {
        let uncovered_chains = state.committee().node_ids().collect();
        Self { ack, uncovered_chains, ancestors: BTreeMap::new() }
    }

    /// Whether the peer's `newest` reply must replace this one.
    pub(super) fn is_outdated(&self, newest: &VerifiedAck, state: &DurableState) -> bool {
        !is_reply(&self.ack, state)
            || self.ack.statement.version().0 != newest.statement.version().0
    }

    /// Returns whether the report counts towards the end of the recovery.
    pub(super) fn update_coverage(&mut self, state: &DurableState) -> bool {
        let mut chains = std::mem::take(&mut self.uncovered_chains);
        chains.retain(|&it| {
            !(self.is_chain_delivered(it, state) && self.is_chain_covered(it, state))
        });
        self.uncovered_chains = chains;
        self.uncovered_chains.is_empty() && state.is_current(&self.ack.statement)
    }

    /// B9: whatever a client has seen, an honest reporter has delivered. This holds also for a forked
    /// or superseded chain, whose tip may never be delivered.
    fn is_chain_delivered(&self, chain: NodeId, state: &DurableState) -> bool {
        state.get_chain(chain).delivered_height() >= self.ack.progress.delivered[chain]
    }

    fn is_chain_covered(&self, sender: NodeId, state: &DurableState) -> bool {
        let (chain, entry) = (state.get_chain(sender), self.ack.get_entry(sender));
        // O4: this node may have reported for that incarnation, and must never vote below it again.
        let is_recorded = entry.writer_incarnation()
            <= state.get_writer_incarnation(sender).max(chain.acked_tip().incarnation);
        let tips = [entry.tip, self.get_ancestor(sender).tip];
        chain.evidence.is_some()
            || (entry.is_reported() && is_recorded && tips.into_iter().any(|tip| chain.covers(tip)))
    }

    fn get_ancestor(&self, chain: NodeId) -> Ancestor {
        let tip = self.ack.get_tip(chain);
        self.ancestors.get(&chain).copied().unwrap_or(Ancestor { max_slot: tip.slot(), tip })
    }

    /// B4: the acks in an opening of `incarnation` prove that no lower one has a quorum of votes
    /// above `parent_slot`.
    pub(super) fn handle_opening(
        &mut self,
        chain: NodeId,
        incarnation: Incarnation,
        parent_slot: Slot,
    ) {
        let Ancestor { max_slot, tip } = self.get_ancestor(chain);
        if max_slot.0 < incarnation && max_slot > parent_slot {
            self.ancestors.insert(chain, Ancestor { max_slot: parent_slot, tip });
        }
    }

    /// The answer needs no signature: a liar could have reported any tip in the first place.
    pub(super) fn handle_ancestor(&mut self, query: AncestorQuery, tip: Tip) {
        let known = self.get_ancestor(query.chain);
        if query.ack_version == self.ack.statement.version()
            && self.uncovered_chains.contains(&query.chain)
            && tip.slot() < known.tip.slot()
        {
            let max_slot = known.max_slot.min(tip.slot());
            self.ancestors.insert(query.chain, Ancestor { max_slot, tip });
        }
    }

    /// For each chain that fetching has not covered, lets the peer find a fork (B7) or name a lower
    /// tip. Whatever the peer had delivered can be fetched.
    pub(super) fn send_queries(&self, state: &DurableState, outbox: &mut Outbox) {
        let (peer, ack_version) = (self.ack.signer(), self.ack.statement.version());
        for &sender in &self.uncovered_chains {
            let (chain, Ancestor { max_slot, tip }) =
                (state.get_chain(sender), self.get_ancestor(sender));
            if !self.is_chain_delivered(sender, state) {
                continue;
            }
            if let Some(batch) = chain.get_pending(tip.height.min(chain.stored_height())) {
                send_message(peer, RecoveryMessage::Probe(batch.header.clone()), outbox);
            }
            if tip.incarnation < state.get_writer_incarnation(sender) {
                outbox.counters.increment(Counter::AncestorRequested);
                let query = AncestorQuery { chain: sender, max_slot, ack_version };
                send_message(peer, RecoveryMessage::AncestorRequest(query), outbox);
            }
        }
    }
}

/// S3: whether the signer had recorded this node's incarnation.
pub(super) fn is_reply(ack: &VerifiedAck, state: &DurableState) -> bool {
    ack.statement.incarnations.get_incarnation(state.node()) == state.get_incarnation(state.node())
}

/// This node's answer, if its acked branch still includes every vote that the queried ack did.
pub(super) fn answer_query(query: AncestorQuery, state: &DurableState) -> Option<Tip> {
    let is_intact = query.ack_version.0 == state.get_incarnation(state.node())
        && state.get_tip_entry(query.chain).is_reported();
    state.get_chain(query.chain).find_acked_ancestor(query.max_slot).filter(|_| is_intact)
}
