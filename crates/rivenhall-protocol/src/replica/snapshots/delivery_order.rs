//! G7: a recovering or returning node with named consumers first delivers what they may have passed.
//!
//! The log is released in order, and a cursor is served only once it is delivered (D3). A message
//! that a consumer lacks would therefore hold everything between it and that consumer's cursor, which
//! may exceed the disk. Every consumer has passed the former release, and the lost disk held the rest.

use std::time::Duration;

use super::catch_up::CatchUp;
use super::selection::CATCH_UP_TIMEOUT;
use crate::replica::broadcast::tally::Tally;
use crate::state::DurableState;
use crate::types::chain_vector::Position;
use crate::types::ids::NodeId;

#[derive(Clone, Debug)]
pub(crate) enum DeliveryLimit {
    /// Fewer than `q - 1` peers have said what this node had released.
    Unknown,
    /// A union of this node's signed releases, which is causally closed.
    FormerRelease(Position),
    Unlimited,
}

impl DeliveryLimit {
    pub(super) fn is_needed(state: &DurableState) -> bool {
        state.is_recovering() && !state.consumers().is_empty()
    }

    /// An honest peer has delivered `target`. A batch beyond it may have no certificate left.
    pub(super) fn from_release(
        released: &Position,
        target: &Position,
        state: &DurableState,
    ) -> Self {
        if released.intersection(target).is_within(&state.get_position()) {
            Self::Unlimited
        } else {
            Self::FormerRelease(released.clone())
        }
    }

    /// Whether the next batch of `sender` may be delivered.
    pub(crate) fn admits_delivery(&self, sender: NodeId, state: &DurableState) -> bool {
        if !Self::is_needed(state) {
            return true;
        }
        match self {
            Self::Unknown => false,
            Self::FormerRelease(heights) => {
                state.get_chain(sender).delivered_height() < heights[sender]
            }
            Self::Unlimited => true,
        }
    }
}

/// A backlog that cannot exceed this fraction of the capacity is delivered in any order.
const SMALL_BACKLOG_DIVISOR: u64 = 4;

/// A sibling has shown its consumers the whole backlog before the batches that this node had not sent
/// when it stopped. So those are delivered after the backlog here too. They are sent at once.
#[derive(Clone, Debug)]
pub(crate) enum UnsentBatchOrder {
    /// Fewer than `q - 1` peers have sent an ack since the start.
    Unknown,
    /// What `f + 1` peers had delivered by then.
    AfterBacklog(Position, CatchUp),
    Unordered,
}

impl UnsentBatchOrder {
    pub(crate) fn handle_peer_ack(
        &mut self,
        capacity_bytes: Option<u64>,
        tally: &Tally,
        state: &DurableState,
    ) {
        let (committee, node) = (state.committee(), state.node());
        let signers =
            committee.node_ids().filter(|&it| it != node && tally.get_newest_ack(it).is_some());
        if !matches!(self, Self::Unknown) || signers.count() + 1 < committee.quorum() {
            return;
        }
        let backlog =
            Position::from_iter(committee.node_ids().map(|it| tally.compute_known_height(it)));
        let counts = backlog.values().zip(state.delivered_heights());
        let batch_count: usize = counts.map(|(it, delivered)| it.count_above(delivered)).sum();
        let max_bytes = batch_count.saturating_mul(committee.max_limits().max_batch_bytes) as u64;
        let is_needed = state.own_chain().stored_height() > backlog[node]
            && committee.get_firm_of(node).len() > 1
            && !state.consumers().is_empty()
            && capacity_bytes.is_some_and(|it| max_bytes > it / SMALL_BACKLOG_DIVISOR);
        *self = if is_needed {
            Self::AfterBacklog(backlog, CatchUp::default())
        } else {
            Self::Unordered
        };
    }

    /// A claim ends with its node's disk, so the backlog shrinks to the present `target`. Any stall ends
    /// the order, even that of a full disk: a liar's claim may depend on an unsent batch, and a holder may
    /// wait for this node's report of one (B9).
    pub(super) fn handle_tick(
        &mut self,
        elapsed: Duration,
        target: &Position,
        state: &DurableState,
    ) {
        let Self::AfterBacklog(backlog, catch_up) = self else { return };
        let delivered = state.get_position();
        *backlog = backlog.intersection(target);
        catch_up.update_progress(elapsed, &delivered, backlog);
        if catch_up.stall_duration >= CATCH_UP_TIMEOUT
            || state.is_recovering()
            || backlog.is_within(&delivered)
        {
            *self = Self::Unordered;
        }
    }

    /// Whether the next batch of `sender` may be delivered.
    pub(crate) fn admits_delivery(&self, sender: NodeId, state: &DurableState) -> bool {
        let Self::AfterBacklog(backlog, _) = self else { return true };
        sender != state.node()
            || state.own_chain().delivered_height() < backlog[sender]
            || backlog.is_within(&state.get_position())
    }
}
