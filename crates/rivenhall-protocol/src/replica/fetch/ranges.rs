//! Passes downloaded ranges to the intake, so that B5 and D3 apply to them as to live batches.

use std::sync::Arc;
use std::time::Duration;

use crate::replica::Replica;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;
use crate::types::range::{RangeResponse, RebuildOutcome};
use crate::wire::PeerMessage;

impl Replica {
    pub(crate) fn handle_range_response(
        &mut self,
        now: Duration,
        peer: NodeId,
        response: RangeResponse,
    ) {
        match response {
            RangeResponse::Shard(shard, _) if shard.holder != peer => {
                self.handle_fault(peer, "shard")
            }
            _ => {
                self.run_repair(now, |it, view, _, _| it.bulk.handle_response(peer, response, view))
            }
        }
    }

    pub(crate) fn handle_rebuild_outcome(&mut self, now: Duration, outcome: RebuildOutcome) {
        let is_rebuilt = outcome.range.is_some();
        self.outbox.counters.increment(if is_rebuilt {
            Counter::RangeRebuilt
        } else {
            Counter::RebuildFailed
        });
        outcome.liars.iter().for_each(|&liar| self.handle_fault(liar, "shard"));
        self.run_repair(now, |repair, view, _, _| repair.bulk.handle_outcome(outcome, view));
    }

    /// Stores as much as the chain has room for. The rest stays in the window of bulk catch-up.
    pub(crate) fn store_ranges(&mut self, now: Duration, chain: NodeId) {
        for range in self.repair.bulk.list_ranges(chain) {
            let last_height = range.last_header().height;
            // Outrunning maintenance would take the space that compaction works in.
            if self.is_awaiting_space()
                || self.is_backlogged()
                || last_height > self.state.get_max_pending_height(chain)
            {
                return;
            }
            if self.state.get_chain(chain).certified_height() < last_height {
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
}
