//! Stores, certifies and delivers batches. A step visits only the chains that might move.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::replica::Replica;
use crate::state::record::Record;
use crate::types::committee::Committee;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;
use crate::wire::PeerMessage;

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

    pub(crate) fn handle_record(&mut self, record: &Record, committee: &Committee) {
        match record {
            Record::Batch(batch) => self.insert(batch.header().sender),
            Record::Certificate(certificate) => self.insert(certificate.chain()),
            Record::Skip(skip) => self.insert(skip.header.sender),
            // B8: an announcement changes which acks are votes, on every chain.
            Record::Recovery(_) => *self = Self::new(committee),
            // A visit writes these, and continues until the chain cannot move.
            Record::Quorum(_) | Record::Delivery(_) => {}
            Record::Ack(_)
            | Record::PeerAck(_)
            | Record::Evidence(_)
            | Record::Abandonment { .. }
            | Record::ProducerExpiry(_)
            | Record::DiskLoss
            | Record::Hold(_) => {}
        }
    }
}

impl Replica {
    /// Runs until no chain can move. A delivery can unblock any chain that is blocked.
    pub(crate) fn deliver_batches(&mut self, now: Duration) {
        let mut has_progressed = !self.snapshots.is_installing;
        while std::mem::take(&mut has_progressed) {
            let mut chains = std::mem::take(&mut self.outbox.work_list.0);
            chains
                .extend(self.tally.take_candidates(self.recovery.recent_announcers(), &self.state));
            chains.extend(self.fetcher.ranges.list_chains());
            for sender in chains {
                let last_index = self.state.last_index();
                self.advance_chain(now, sender);
                let has_moved = self.state.last_index() > last_index;
                if has_moved || self.is_blocked(sender) {
                    self.outbox.work_list.insert(sender);
                }
                has_progressed |= has_moved;
            }
        }
        self.batcher.issue_receipts(now, &self.state, &mut self.outbox);
    }

    fn advance_chain(&mut self, now: Duration, sender: NodeId) {
        self.store_ranges(now, sender);
        self.store_batches(sender);
        let announcers = self.recovery.recent_announcers();
        self.tally.certify_chain(sender, announcers, &mut self.state, &mut self.outbox);
        while let Some(delivery) = self.state.prepare_delivery(sender, &mut self.outbox.counters) {
            self.batcher.handle_delivery(&delivery, &self.state);
            self.outbox.append_record(&mut self.state, Record::Delivery(delivery));
        }
    }

    /// R5: passes downloaded ranges to the intake, so that B5 and D3 apply as to live batches. What
    /// the chain has no capacity for stays in memory.
    fn store_ranges(&mut self, now: Duration, chain: NodeId) {
        for range in self.fetcher.ranges.list_ranges(chain) {
            let last_height = range.last_header().height;
            // Outrunning maintenance would take the space that compaction works in.
            if self.is_awaiting_space()
                || self.is_backlogged()
                || last_height > self.state.get_max_pending_height(chain)
            {
                return;
            }
            if self.state.get_chain(chain).certified_height() < last_height
                && self.outbox.space.can_store_proof(chain, &self.state)
            {
                self.outbox.counters.increment(Counter::RangeUsed);
                let certificate = Arc::new(range.build_certificate());
                self.handle_message(now, chain, PeerMessage::Certificate(certificate));
            }
            for batch in range.batches() {
                if batch.header().height == self.state.get_chain(chain).stored_height().next()
                    && self.outbox.space.can_store_ahead(chain, &self.state)
                {
                    self.handle_message(now, chain, PeerMessage::Batch(Arc::clone(batch)));
                }
            }
        }
    }

    /// Whether a batch waits for something outside its chain: disk space, a delivery or a query.
    fn is_blocked(&self, sender: NodeId) -> bool {
        let chain = self.state.get_chain(sender);
        let is_proof_blocked = chain.stored_height() > chain.certified_height()
            && !self.outbox.space.can_store_proof(sender, &self.state);
        is_proof_blocked
            || chain.complete_height() > chain.delivered_height()
            || self.intake.holds_height(sender, chain.stored_height().next(), &self.state)
    }
}
