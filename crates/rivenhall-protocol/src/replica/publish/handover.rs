//! D7: delays receipts while a sibling may still use their numbers under a lease (D6).
//!
//! A lease covers any count of numbers, and its holder's messages may still be unknown here. So a
//! receipt needs proof that every sibling has no lease, or knows the number.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::clearance::{Clearance, get_lease_duration};
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::ids::{Height, NodeId};
use crate::types::names::ProducerKey;
use crate::types::output::{Output, SessionEvent, SessionId};
use crate::types::summary::ProducerRun;

#[derive(Clone, Debug)]
struct DelayedEvent {
    event: SessionEvent,
    /// Without a lease, it leaves once all siblings have acked the firm's chains up to `heights`, or
    /// at `deadline`.
    heights: Vec<(NodeId, Height)>,
    deadline: Duration,
}

impl DelayedEvent {
    fn is_due(&self, now: Duration, tally: &Tally, state: &DurableState) -> bool {
        let has_acked = |sibling: NodeId| {
            (self.heights.iter())
                .all(|&(chain, height)| tally.get_claims(chain).acked[sibling.index()] >= height)
        };
        now >= self.deadline || state.committee().list_siblings(state.node()).all(has_acked)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Handovers {
    events: BTreeMap<SessionId, VecDeque<DelayedEvent>>,
    /// When the leases from before each producer's last delivery have expired.
    deadlines: BTreeMap<ProducerKey, Duration>,
    /// The same for the deliveries of an earlier process.
    initial_deadline: Option<Duration>,
    /// The producers with a delivery since the last [`Self::advance`].
    delivered: Vec<ProducerKey>,
    prune_at: Duration,
}

impl Handovers {
    /// `runs` are of this node's firm.
    pub(super) fn handle_delivery(&mut self, runs: &[ProducerRun]) {
        let producers = runs.iter().map(|run| run.producer);
        self.delivered.extend(producers.filter(|it| it.created_unix_ms() == u64::MAX));
    }

    /// Call this between a delivery and its events.
    pub(super) fn advance(&mut self, now: Duration, state: &DurableState) {
        let deadline = now + get_lease_duration(state.committee());
        self.initial_deadline.get_or_insert(deadline);
        self.deadlines.extend(self.delivered.drain(..).map(|producer| (producer, deadline)));
        if now >= self.prune_at {
            self.deadlines.retain(|_, deadline| now < *deadline);
            self.prune_at = deadline;
        }
    }

    /// Passes `event` to the outbox, unless it has to wait. `clearance` is set if D6 applies.
    pub(super) fn push_event(
        &mut self,
        now: Duration,
        id: SessionId,
        clearance: Option<&Clearance>,
        event: SessionEvent,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let Some(clearance) = clearance.filter(|_| !matches!(event, SessionEvent::Refused(_)))
        else {
            return outbox.push_output(Output::Session(id, event));
        };
        if clearance.has_lease(now) && !self.events.contains_key(&id) {
            return outbox.push_output(Output::Session(id, event));
        }
        let chains = state.committee().get_firm_of(state.node()).iter();
        let heights = chains.map(|&it| (it, state.get_chain(it).delivered_height())).collect();
        let deadline = self.deadlines.get(&clearance.producer()).copied().or(self.initial_deadline);
        let deadline = deadline.expect("a step issues its receipts before it serves a session");
        self.events.entry(id).or_default().push_back(DelayedEvent { event, heights, deadline });
    }

    pub(super) fn release_events(
        &mut self,
        now: Duration,
        has_lease: impl Fn(SessionId) -> bool,
        tally: &Tally,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        self.events.retain(|&id, events| {
            while let Some(delayed) =
                events.pop_front_if(|it| has_lease(id) || it.is_due(now, tally, state))
            {
                outbox.push_output(Output::Session(id, delayed.event));
            }
            !events.is_empty()
        });
    }

    pub(super) fn remove(&mut self, id: SessionId) {
        self.events.remove(&id);
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.events.values().map(|events| events[0].deadline).min()
    }
}
