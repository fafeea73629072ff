//! S4, M6: the peers' reports, and how far a node that recovers or enters an epoch has caught up with each.
//!
//! Each chain is covered on its own and stays covered, because an acked tip never drops a batch
//! that can be certified. What a report requires of a chain only shrinks, whatever its sender does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::QUERY_INTERVAL;
use super::exchange::{Exchange, send_message};
use crate::replica::broadcast::incarnation_history::IncarnationHistory;
use crate::replica::epochs::send_request;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::ack::{Ack, VerifiedAck};
use crate::types::ack_tips::TipEntry;
use crate::types::counters::Counter;
use crate::types::header::{Slot, Tip};
use crate::types::ids::{Incarnation, NodeId};
use crate::wire::recovery_message::{AncestorQuery, RecoveryMessage};

#[derive(Clone, Debug, Default)]
pub(super) struct Reports {
    /// By epoch and signer.
    reports: BTreeMap<(u64, NodeId), Report>,
    query_at: Duration,
}

impl Reports {
    /// The report of the signer and epoch of `newest`. That ack replaces one that `is_outdated`, or is from
    /// an earlier disk.
    pub(super) fn insert_ack(
        &mut self,
        newest: &Arc<VerifiedAck>,
        is_outdated: impl FnOnce(&VerifiedAck) -> bool,
        state: &DurableState,
    ) -> &mut Report {
        let create_report = || Report::new(Arc::clone(newest), state);
        let key = (newest.statement.epoch, newest.signer());
        let report = self.reports.entry(key).or_insert_with(create_report);
        if is_outdated(&report.ack)
            || report.ack.statement.version().0 != newest.statement.version().0
        {
            *report = create_report();
        }
        report
    }

    pub(super) fn remove_earlier_epochs(&mut self, epoch: u64) {
        self.reports = self.reports.split_off(&(epoch, NodeId(0)));
    }

    /// The acks that this node has covered, by epoch and signer.
    pub(super) fn list_covered(&mut self, state: &DurableState) -> Vec<&VerifiedAck> {
        let reports = self.reports.values_mut();
        reports.filter_map(|report| report.update_coverage(state).then_some(&*report.ack)).collect()
    }

    pub(super) fn handle_opening(
        &mut self,
        chain: NodeId,
        incarnation: Incarnation,
        parent_slot: Slot,
    ) {
        self.reports.values_mut().for_each(|it| it.handle_opening(chain, incarnation, parent_slot));
    }

    pub(super) fn handle_ancestor(&mut self, peer: NodeId, query: AncestorQuery, tip: Tip) {
        let reports = self.reports.values_mut().filter(|report| report.ack.signer() == peer);
        reports.for_each(|report| report.handle_ancestor(query, tip));
    }

    /// Asks about every report that is not covered. `incarnation_histories` is indexed by chain.
    pub(super) fn send_queries(
        &mut self,
        now: Duration,
        incarnation_histories: &[IncarnationHistory],
        exchange: &mut Exchange,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if now < self.query_at {
            return;
        }
        self.query_at = now + QUERY_INTERVAL;
        // These openings may have arrived before a report, or before a restart.
        for (chain, incarnation_history) in state.committee().node_ids().zip(incarnation_histories)
        {
            for (incarnation, parent_slot) in
                incarnation_history.list_openings(state.get_chain(chain))
            {
                self.handle_opening(chain, incarnation, parent_slot);
            }
        }
        for (&(_, peer), report) in self.reports.iter_mut().filter(|it| it.0.1 != state.node()) {
            if !(report.update_coverage(state)
                && state.has_known_incarnations(&report.ack.statement, &[]))
            {
                exchange.schedule_request(peer);
                report.send_queries(state, outbox);
            }
            if !state.governance().covers_vote(report.ack.progress.status.vote) {
                send_request(peer, state, outbox);
            }
        }
    }
}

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
    fn new(ack: Arc<VerifiedAck>, state: &DurableState) -> Self {
        let uncovered_chains = state.entered_committee().node_ids().collect();
        Self { ack, uncovered_chains, ancestors: BTreeMap::new() }
    }

    /// Returns whether every chain is covered.
    pub(super) fn update_coverage(&mut self, state: &DurableState) -> bool {
        let mut chains = std::mem::take(&mut self.uncovered_chains);
        chains.retain(|&it| {
            !(self.is_chain_delivered(it, state) && self.is_chain_covered(it, state))
        });
        self.uncovered_chains = chains;
        self.uncovered_chains.is_empty()
    }

    /// B9: whatever a client has seen, an honest reporter has delivered. This holds also for a forked
    /// or superseded chain, whose tip may never be delivered.
    fn is_chain_delivered(&self, chain: NodeId, state: &DurableState) -> bool {
        state.get_chain(chain).delivered_height() >= self.ack.progress.delivered[chain]
    }

    fn is_chain_covered(&self, sender: NodeId, state: &DurableState) -> bool {
        let entry = self.ack.get_entry(sender);
        let tips = [entry.tip, self.get_ancestor(sender).tip];
        state.get_chain(sender).evidence.is_some()
            || state.committee().get_seal(sender).is_some()
            || tips.into_iter().any(|tip| covers_entry(sender, entry, tip, state))
    }

    fn get_ancestor(&self, chain: NodeId) -> Ancestor {
        let tip = self.ack.get_tip(chain);
        self.ancestors.get(&chain).copied().unwrap_or(Ancestor { max_slot: tip.slot(), tip })
    }

    /// B4: the acks in an opening of `incarnation` prove that no lower one has a quorum of votes
    /// above `parent_slot`.
    fn handle_opening(&mut self, chain: NodeId, incarnation: Incarnation, parent_slot: Slot) {
        let Ancestor { max_slot, tip } = self.get_ancestor(chain);
        if max_slot.0 < incarnation && max_slot > parent_slot {
            self.ancestors.insert(chain, Ancestor { max_slot: parent_slot, tip });
        }
    }

    /// The answer needs no signature: a liar could have reported any tip in the first place.
    fn handle_ancestor(&mut self, query: AncestorQuery, tip: Tip) {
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
    fn send_queries(&self, state: &DurableState, outbox: &mut Outbox) {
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

/// Whether `entry` reports the chain of `sender`, and this node's acked branch covers `tip`, which is
/// that entry's or replaces it.
pub(super) fn covers_entry(
    sender: NodeId,
    entry: TipEntry,
    tip: Tip,
    state: &DurableState,
) -> bool {
    let chain = state.get_chain(sender);
    // O4: this node may have reported for that incarnation, and must never vote below it again.
    let is_recorded = entry.writer_incarnation()
        <= state.get_writer_incarnation(sender).max(chain.acked_tip().incarnation);
    entry.is_reported() && is_recorded && chain.covers(tip)
}

/// S3: whether the signer had recorded this node's incarnation.
pub(in crate::replica) fn is_reply(ack: &Ack, state: &DurableState) -> bool {
    ack.statement.incarnations.get_incarnation(state.node()) == state.get_incarnation(state.node())
}

/// This node's answer, if its acked branch still includes every vote that the queried ack did.
pub(super) fn answer_query(query: AncestorQuery, state: &DurableState) -> Option<Tip> {
    let is_intact = query.ack_version.0 == state.get_incarnation(state.node())
        && state.get_tip_entry(query.chain).is_reported();
    state.get_chain(query.chain).find_acked_ancestor(query.max_slot).filter(|_| is_intact)
}
