//! Stores, certifies and delivers batches. A step visits only the chains that might move.

use std::collections::BTreeSet;
use std::time::Duration;

use super::intake::Intake;
use super::postponement::Postponement;
use super::vote_tracker::VoteTracker;
use crate::membership::committee::Committee;
use crate::replica::epochs::is_stopped_by_seal;
use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::replica::publish::batcher::Batcher;
use crate::state::DurableState;
use crate::state::record::{Delivery, Record};
use crate::types::ids::NodeId;

/// The chains that have changed since their last visit, or hold a batch that is blocked.
#[derive(Clone, Debug)]
pub(crate) struct WorkList(BTreeSet<NodeId>);

impl WorkList {
    pub(crate) fn new(committee: &Committee) -> Self {
        Self(committee.node_ids().collect())
    }

    pub(crate) fn insert(&mut self, chain: NodeId) {
        self.0.insert(chain);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().copied()
    }

    pub(crate) fn handle_record(&mut self, record: &Record, committee: &Committee) {
        match record {
            Record::Batch(batch) => self.insert(batch.header().sender),
            Record::Certificate(certificate) => self.insert(certificate.chain()),
            Record::Skip(skip) => self.insert(skip.header.sender),
            // B8, M6: an announcement or an epoch changes which acks are votes, on every chain.
            Record::Recovery(_) | Record::Governance(_) => *self = Self::new(committee),
            // A visit writes these, and continues until the chain cannot move.
            Record::Quorum(_) | Record::Delivery(_) => {}
            Record::Ack(_)
            | Record::PeerAck(_)
            | Record::Confirmation(_)
            | Record::Showing(_)
            | Record::EncryptionKey(_)
            | Record::Evidence(_)
            | Record::Abandonment { .. }
            | Record::ProducerExpiry(_)
            | Record::DiskLoss
            | Record::Hold(_) => {}
        }
    }
}

/// What a batch passes on its way from the reorder buffer to its delivery.
pub(in crate::replica) struct Pipeline<'a> {
    pub(crate) now: Duration,
    pub(crate) intake: &'a mut Intake,
    pub(crate) vote_tracker: &'a mut VoteTracker,
    pub(crate) postponement: &'a mut Postponement,
    pub(crate) batcher: &'a mut Batcher,
    pub(crate) peers: &'a mut Peers,
    pub(crate) state: &'a mut DurableState,
    pub(crate) outbox: &'a mut Outbox,
}

impl Pipeline<'_> {
    /// Runs until no chain can move. A delivery can unblock any chain that is blocked.
    pub(crate) fn deliver_batches(&mut self, announcers: &[NodeId]) {
        let mut has_progressed = true;
        while std::mem::take(&mut has_progressed) {
            let mut chains = std::mem::take(&mut self.outbox.work_list.0);
            chains.extend(self.vote_tracker.take_candidates(announcers, self.state));
            for sender in chains {
                let last_index = self.state.last_index();
                self.advance_chain(sender, announcers);
                let has_moved = self.state.last_index() > last_index;
                if has_moved || self.is_blocked(sender) {
                    self.outbox.work_list.insert(sender);
                }
                has_progressed |= has_moved;
            }
        }
    }

    fn advance_chain(&mut self, sender: NodeId, announcers: &[NodeId]) {
        self.intake.store_batches(sender, self.peers, self.state, self.outbox);
        self.vote_tracker.certify_chain(sender, announcers, self.state, self.outbox);
        let claims = self.vote_tracker.get_claims(sender);
        while !self.postponement.postpone_delivery(self.now, sender, claims, self.peers, self.state)
            && !is_stopped_by_seal(sender, self.vote_tracker, self.state)
            && let Some(delivery) = self.state.prepare_delivery(sender, &mut self.outbox.counters)
        {
            if let Some(record) = self.state.create_first_confirmation() {
                self.outbox.append_record(self.state, record);
            }
            self.batcher.handle_delivery(&delivery, self.state);
            let delivery = Delivery { delivered_unix_ms: self.batcher.unix_ms, ..delivery };
            self.outbox.append_record(self.state, Record::Delivery(delivery));
        }
    }

    /// Whether a batch waits for something outside its chain: disk space, a delivery, a query or
    /// the end of a postponement.
    fn is_blocked(&self, sender: NodeId) -> bool {
        let chain = self.state.get_chain(sender);
        let is_proof_blocked = chain.stored_height() > chain.certified_height()
            && !self.outbox.space.can_store_proof(sender, self.state);
        is_proof_blocked
            || chain.complete_height() > chain.delivered_height()
            || self.intake.holds_height(sender, chain.stored_height().next(), self.state)
    }
}
