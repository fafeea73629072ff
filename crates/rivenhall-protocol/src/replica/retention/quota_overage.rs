//! D4: the new producers that a node acks beyond its limit, for a chain that would otherwise stall.
//!
//! A sender relies on the peers with the largest capacities, and cannot withdraw a signed batch when
//! one of them fails. A liar can feign that, so the quota overage is small and is not renewed.
//!
//! It is 1,024 producers per chain and start, in batches that `f+1` nodes have acked and that have
//! stalled for 2 s. The sender's ack suffices while all chains' producers fit in a quarter of the
//! node's capacity, where each chain counts with at least its sender's limit.

use std::time::Duration;

use crate::replica::broadcast::vote_tracker::{VoteTracker, select_height};
use crate::state::DurableState;
use crate::state::owners::list_created_producers;
use crate::types::batch::VerifiedBatch;
use crate::types::ids::{Height, NodeId};

/// Per chain. It equals the smallest limit of a sender, and counts as 192 KiB.
const MAX_PRODUCER_COUNT: usize = 1024;
/// Above the time in which the larger peers certify a batch by themselves.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct ProducerQuotaOverage {
    producer_count: usize,
    /// Whether the producers of all chains together are within twice the quota.
    pub(super) has_spare_quota: bool,
    /// What `f + 1` nodes, or with `has_spare_quota` the sender, had acked at `sampled_at`.
    awaited_height: Height,
    sampled_at: Duration,
    /// The batches up to this height may use the quota overage.
    admitted_height: Height,
}

impl ProducerQuotaOverage {
    /// One of `f + 1` voters is honest, so no chain gets a quota overage unless an honest node has
    /// space. With `has_spare_quota`, this node has. 7fc9b6a signed without a limit, so no peer may
    /// have acked.
    pub(super) fn detect_stall(
        &mut self,
        now: Duration,
        sender: NodeId,
        vote_tracker: &VoteTracker,
        state: &DurableState,
    ) {
        let (committee, claims) = (state.committee(), vote_tracker.get_claims(sender).acked);
        let mut height = select_height(
            committee.voter_ids().map(|it| claims[it.index()]),
            committee.max_faulty() + 1,
        );
        if self.has_spare_quota {
            height = height.max(claims[sender.index()]);
        }
        if self.awaited_height <= state.get_chain(sender).certified_height() {
            (self.awaited_height, self.sampled_at) = (height, now);
        } else if now >= self.sampled_at + STALL_TIMEOUT * committee.period_factor() {
            self.admitted_height = height;
        }
    }

    pub(super) fn admits_batch(&self, batch: &VerifiedBatch, state: &DurableState) -> bool {
        let count = count_limited_producers(batch, state);
        count == 0
            || (batch.header().height <= self.admitted_height
                && self.producer_count + count <= MAX_PRODUCER_COUNT)
    }

    /// `state` must not have stored `batch` yet.
    pub(super) fn charge_batch(&mut self, batch: &VerifiedBatch, state: &DurableState) {
        self.producer_count += count_limited_producers(batch, state);
    }
}

/// The new producers of `batch`, or 0 if it is exempt: a certified batch is
/// delivered whatever it adds, and a recovery or an entry needs whatever a peer has acked (S4, M6).
fn count_limited_producers(batch: &VerifiedBatch, state: &DurableState) -> usize {
    let header = batch.header();
    if state.is_covering() || header.height <= state.get_chain(header.sender).certified_height() {
        return 0;
    }
    list_created_producers(&batch.summary.runs).count()
}
