//! The two decisions that safety rests on: when a node acks (B3) and when it delivers (B5).

use super::DurableState;
use super::chain::{Chain, PendingBatch};
use crate::membership::committee::Committee;
use crate::state::record::Delivery;
use crate::types::counters::Counter::*;
use crate::types::counters::Counters;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::summary::{ProducerRun, RequiredNumber};

impl DurableState {
    /// Moves every acked tip as far as B3 allows, and returns whether one moved. The caller's next
    /// record must then hold the new tips: that record is the decision. A chain also stops at the
    /// cost that `get_max_cost` returns for it (C2). `has_honest_ack` says whether an honest peer
    /// has acked a stored batch of a chain (B2).
    pub(crate) fn extend_acked_tips(
        &mut self,
        get_max_cost: impl Fn(NodeId) -> u64,
        has_honest_ack: impl Fn(&Chain, &Header) -> bool,
        counters: &mut Counters,
    ) -> bool {
        let mut has_moved = false;
        // An ack has no tip of a chain that a later epoch has added.
        for sender in self.entered_committee().node_ids() {
            while self.can_ack_next(sender, &has_honest_ack, counters)
                && self.get_chain(sender).acked_cost() < get_max_cost(sender)
            {
                self.chains[sender.index()].ack_next();
                has_moved = true;
            }
        }
        has_moved
    }

    /// B3. A stored batch is already known to be well formed, by itself and against its parent,
    /// and the outbox holds the ack back until the batch and the decision are durable.
    fn can_ack_next(
        &mut self,
        sender: NodeId,
        has_honest_ack: impl Fn(&Chain, &Header) -> bool,
        counters: &mut Counters,
    ) -> bool {
        let chain = self.get_chain(sender);
        let Some(batch) = chain.get_next_unacked() else { return false };
        // B7, O7, M7: a forked or removed chain gets no new vote, other than for a handover.
        let is_report = batch.header.incarnation < self.get_writer_incarnation(sender);
        let has_siblings = || self.committee.get_firm_of(sender).len() > 1;
        if (chain.evidence.is_some() || self.is_tip_frozen(sender))
            && !((is_report || batch.header.is_handover()) && has_siblings())
        {
            return false;
        }
        // O6: a writer's other batches wait for the delivery of its opening.
        let incarnation = batch.header.incarnation;
        if batch.header.get_writer().is_some()
            && incarnation > chain.delivered_tip().incarnation
            && !batch.header.is_opening()
        {
            return false;
        }
        let height = batch.header.height;
        // S5: an opening covers the tips that it reports, and is exempt from the window.
        let is_covering = batch.reported_tips.iter().all(|&tip| chain.covers(tip));
        // B2: no delivery moves the window to a superseded batch, and its opening may have to cover it.
        let is_size_exempt = || {
            is_report
                && (self.may_precede_upgrade(&batch.header) || has_honest_ack(chain, &batch.header))
        };
        let is_within_window =
            batch.header.is_opening() || self.is_within_window(batch, is_size_exempt);
        let is_legacy = batch.header.is_legacy();
        counters.check(is_covering, AckLacksReportedTip)
            && counters.check(is_within_window, AckExceedsWindow)
            && counters.check(self.check_dependencies(sender, height), AckLacksDependency)
            && counters.check(self.check_requirements(sender, height), AckLacksRequirement)
            && if is_legacy {
                self.check_legacy_batch(sender, height, has_honest_ack)
            } else {
                counters.check(self.check_ownership(sender, height), AckLacksToken)
            }
            && self.check_limits(sender, height)
    }

    /// B5: the delivery of the chain's next batch, if the node has its body and a certificate,
    /// and has delivered its dependencies and what its messages require.
    pub(crate) fn prepare_delivery(
        &mut self,
        sender: NodeId,
        counters: &mut Counters,
    ) -> Option<Delivery> {
        let (batch, _) = self.get_chain(sender).get_next_certified()?;
        let height = batch.header.height;
        if !(counters.check(self.check_dependencies(sender, height), DeliveryLacksDependency)
            && counters.check(self.check_requirements(sender, height), DeliveryLacksRequirement)
            && self.check_copies(sender, height))
        {
            return None;
        }
        let chain = self.get_chain(sender);
        let (batch, proof) = chain.get_next_certified()?;
        let complete_run = |run: &ProducerRun| ProducerRun {
            previous_number: run
                .previous_number
                .max(chain.producers.get_highest_number(run.producer)),
            ..*run
        };
        Some(Delivery {
            duplicates: batch.copy_validation_cache.copies.duplicates.clone(),
            conflict_count: batch.copy_validation_cache.copies.conflict_count,
            producers: batch.summary.runs.iter().map(complete_run).collect(),
            is_own_firm: self.committee.get_firm_of(sender).contains(&self.node),
            ..Delivery::new(&batch.header, batch.index, proof)
        })
    }

    /// S5: whether every stored batch of `sender` is acked and superseded. Only an opening can then
    /// certify them, so no limit on their size may keep it out.
    pub(crate) fn is_opening_next(&self, sender: NodeId) -> bool {
        let chain = self.get_chain(sender);
        self.is_superseded(sender)
            && chain.acked_tip().height == chain.stored_height()
            && chain.pending_openings().count() < Committee::MAX_OPENING_COUNT
    }

    /// B2
    fn is_within_window(&self, batch: &PendingBatch, is_size_exempt: impl Fn() -> bool) -> bool {
        // M6: a lower limit must not keep out a tip of an earlier epoch.
        let (chain, committee) =
            (self.get_chain(batch.header.sender), self.get_committee(batch.header.epoch));
        let size_bytes = chain.count_pending_bytes_before(batch) + batch.header.body_bytes as usize;
        let is_within_size = size_bytes <= committee.get_window_bytes()
            && chain.is_resident_within(batch.header.height, committee.limits().window_bytes);
        batch.header.height <= chain.delivered_height() + committee.limits().window_batches
            && (is_within_size || is_size_exempt())
    }

    /// Whether the batch's dependencies are delivered.
    fn check_dependencies(&mut self, sender: NodeId, height: Height) -> bool {
        let batch = self.get_pending(sender, height);
        let (dependencies, delivered) = (&batch.header.dependencies, self.delivered_position());
        let met_count = dependencies.count_leading_within(delivered, batch.met_dependency_count);
        let is_met = met_count == dependencies.chain_count();
        self.get_pending_mut(sender, height).met_dependency_count = met_count;
        is_met
    }

    /// D5: whether each required producer has reached its number, among the messages that are
    /// delivered or earlier in the chain. The batch is the child of the acked or delivered tip.
    fn check_requirements(&mut self, sender: NodeId, height: Height) -> bool {
        let batch = self.get_pending(sender, height);
        let is_parent_delivered = height == self.get_chain(sender).delivered_height().next();
        let unchecked = &batch.summary.requirements[batch.met_requirement_count..];
        let met_count = (unchecked.iter())
            .take_while(|&&RequiredNumber { node, producer, number }| {
                // The acked numbers may by now include this batch and later ones.
                let reached_number = if is_parent_delivered {
                    self.get_delivered_number(node, producer)
                } else {
                    self.get_reached_number(sender, node, producer)
                };
                reached_number >= number
            })
            .count();
        let is_met = met_count == unchecked.len();
        self.get_pending_mut(sender, height).met_requirement_count += met_count;
        is_met
    }

    pub(super) fn get_pending(&self, sender: NodeId, height: Height) -> &PendingBatch {
        self.get_chain(sender).get_pending(height).expect("the batch is stored")
    }

    pub(super) fn get_pending_mut(&mut self, sender: NodeId, height: Height) -> &mut PendingBatch {
        self.chains[sender.index()].get_pending_mut(height).expect("the batch is stored")
    }
}
