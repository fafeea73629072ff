//! The two decisions that safety rests on: when a node acks (B3) and when it delivers (B5).

use super::DurableState;
use super::chain::PendingBatch;
use crate::ids::{Height, NodeId};
use crate::record::Delivery;

impl DurableState {
    /// Moves every acked tip as far as B3 allows, and returns whether one moved. The caller's next
    /// record must then hold the new tips: that record is the decision.
    pub(crate) fn extend_acked_tips(&mut self) -> bool {
        let mut has_moved = false;
        for sender in self.committee.node_ids() {
            while self.can_ack_next(sender) {
                self.chains[sender.index()].ack_next();
                has_moved = true;
            }
        }
        has_moved
    }

    /// B3. A stored batch is already known to be well formed, by itself and against its parent,
    /// and the outbox holds the ack back until the batch and the decision are durable.
    fn can_ack_next(&mut self, sender: NodeId) -> bool {
        let chain = self.get_chain(sender);
        let Some(batch) = chain.get_next_unacked() else { return false };
        let height = batch.header.height;
        // S5: an opening covers the tips that it reports, and is exempt from the window.
        batch.reported_tips.iter().all(|&tip| chain.covers(tip))
            && (batch.header.is_opening() || self.is_within_window(batch))
            && self.has_delivered_dependencies(batch)
            && self.check_requirements(sender, height)
            && self.check_producer_numbers(sender, height)
    }

    /// B5: the delivery of the chain's next batch, if the node has its body and a certificate,
    /// and has delivered its dependencies and what its messages require.
    pub(crate) fn prepare_delivery(&mut self, sender: NodeId) -> Option<Delivery> {
        let (batch, _) = self.get_chain(sender).get_next_certified()?;
        let height = batch.header.height;
        if !(self.has_delivered_dependencies(batch) && self.check_requirements(sender, height)) {
            return None;
        }
        let (batch, proof) = self.get_chain(sender).get_next_certified()?;
        let firm = self.committee.firm_name(sender);
        Some(Delivery {
            chain: sender,
            height,
            first_sequence: batch.header.first_sequence,
            message_count: batch.header.message_count,
            range: batch.header.range,
            batch: batch.index,
            proof,
            duplicates: self.get_producers(firm).find_copies(batch).duplicates,
            producers: if firm == self.own_firm() {
                batch.summary.runs.clone()
            } else {
                Vec::new()
            },
        })
    }

    /// B2
    fn is_within_window(&self, batch: &PendingBatch) -> bool {
        let (chain, limits) = (self.get_chain(batch.header.sender), self.committee.limits());
        batch.header.height <= chain.delivered_height() + limits.window_batches
            && chain.count_pending_bytes_before(batch) + batch.header.body_bytes as usize
                <= limits.window_bytes
    }

    fn has_delivered_dependencies(&self, batch: &PendingBatch) -> bool {
        let mut pairs = batch.header.dependencies.iter().zip(self.delivered_heights());
        pairs.all(|(&dependency, delivered)| dependency <= delivered)
    }

    /// D5: whether each required producer has reached its number, among the messages that are
    /// delivered or earlier in the chain. The batch is the child of the acked or delivered tip.
    fn check_requirements(&mut self, sender: NodeId, height: Height) -> bool {
        let batch = self.get_pending(sender, height);
        let is_parent_delivered = height == self.get_chain(sender).delivered_height().next();
        let unchecked = &batch.summary.requirements[batch.met_requirement_count..];
        let met_count = (unchecked.iter())
            .take_while(|requirement| {
                let (firm, producer) = (&requirement.firm, &requirement.producer);
                // The acked numbers may by now include this batch and later ones.
                let reached_number = if is_parent_delivered {
                    self.get_delivered_number(firm, producer)
                } else {
                    self.get_reached_number(sender, firm, producer)
                };
                reached_number >= requirement.producer_sequence
            })
            .count();
        let is_met = met_count == unchecked.len();
        self.get_pending_mut(sender, height).met_requirement_count += met_count;
        is_met
    }

    /// D2: whether every message's number is above its producer's highest in its causal past.
    /// The batch is the child of the acked tip, and its dependencies are delivered.
    fn check_producer_numbers(&mut self, sender: NodeId, height: Height) -> bool {
        let (chain, batch) = (self.get_chain(sender), self.get_pending(sender, height));
        let producers = self.get_producers(self.committee.firm_name(sender));
        let is_reuse_found = batch.is_reuse_found
            || batch.summary.runs.iter().any(|run| {
                let delivered = producers.find_highest_number_before(&run.producer, &batch.header);
                run.first_number <= delivered.max(chain.get_acked_number(&run.producer))
            });
        self.get_pending_mut(sender, height).is_reuse_found = is_reuse_found;
        !is_reuse_found
    }

    fn get_pending(&self, sender: NodeId, height: Height) -> &PendingBatch {
        self.get_chain(sender).get_pending(height).expect("the batch is stored")
    }

    fn get_pending_mut(&mut self, sender: NodeId, height: Height) -> &mut PendingBatch {
        self.chains[sender.index()].get_pending_mut(height).expect("the batch is stored")
    }
}
