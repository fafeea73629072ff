//! D6: suspends the unnamed producers while this node's own batches may starve a check.
//!
//! A request shares each connection with the batches, and its reservation expires while it is queued
//! behind them. Named producers need no such rule, because their leases expire too.

use std::time::Duration;

use super::clearance::CheckSender;
use crate::state::DurableState;
use crate::types::names::ProducerKey;

/// If this node's batches are delivered sooner, a queue is on a connection that they bypass. No
/// window limits that queue, so a suspension might end before it has drained.
pub(super) const MIN_BACKLOG_AGE: Duration = Duration::from_secs(1);
/// Below the clients' default timeout. It is also the least time after a suspension that has failed.
const MAX_SUSPENSION: Duration = Duration::from_secs(25);
/// How long a suspension lasts once the queues are empty. The client may be trying a sibling.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
struct Suspension {
    producer: ProducerKey,
    deadline: Duration,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backpressure {
    suspension: Option<Suspension>,
    next_suspension_at: Duration,
}

impl Backpressure {
    /// A session of `producer` is refused for lack of a clearance.
    pub(super) fn handle_refusal(
        &mut self,
        now: Duration,
        producer: ProducerKey,
        checks: &CheckSender,
        state: &DurableState,
    ) {
        if now >= self.next_suspension_at && checks.lacks_timely_responses(now, state) {
            self.suspension.get_or_insert(Suspension { producer, deadline: now + MAX_SUSPENSION });
        }
    }

    pub(super) fn handle_admission(&mut self, producer: ProducerKey) {
        self.suspension.take_if(|it| it.producer == producer);
    }

    /// Returns whether the unnamed producers are suspended.
    pub(super) fn advance(&mut self, now: Duration, state: &DurableState) -> bool {
        let Some(suspension) = &mut self.suspension else { return false };
        if state.own_chain().pending_bytes() == 0 {
            suspension.deadline = suspension.deadline.min(now + RETRY_TIMEOUT);
        }
        if let Some(expired) = self.suspension.take_if(|it| now >= it.deadline) {
            self.next_suspension_at = expired.deadline + MAX_SUSPENSION;
        }
        self.suspension.is_some()
    }
}
