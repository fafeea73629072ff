//! D7: delays receipts while a sibling may still use their numbers under a lease (D6).
//!
//! A lease only lets a sibling continue its own messages. So the one number at risk is that after
//! the producer's highest on the sibling's chain: the *handover*.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::clearance::get_lease_duration;
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::ids::{Height, NodeId};
use crate::types::names::ProducerKey;
use crate::types::output::{Output, SessionEvent, SessionId};

#[derive(Clone, Debug)]
struct DelayedEvent {
    event: SessionEvent,
    /// It leaves once these siblings have acked the firm's chains up to `heights`, or at `deadline`.
    leaseholders: Vec<NodeId>,
    heights: Vec<(NodeId, Height)>,
    deadline: Duration,
}

impl DelayedEvent {
    fn is_due(&self, now: Duration, tally: &Tally) -> bool {
        let has_acked = |sibling: &NodeId| {
            (self.heights.iter())
                .all(|&(chain, height)| tally.get_claims(chain).acked[sibling.index()] >= height)
        };
        now >= self.deadline || self.leaseholders.iter().all(has_acked)
    }
}

/// For each session at a handover, that event and the later ones.
#[derive(Clone, Debug, Default)]
pub(super) struct Handovers(BTreeMap<SessionId, VecDeque<DelayedEvent>>);

impl Handovers {
    /// Passes `event` to the outbox, unless it has to wait. `producer` is set if D6 applies.
    pub(super) fn push_event(
        &mut self,
        now: Duration,
        id: SessionId,
        producer: Option<ProducerKey>,
        event: SessionEvent,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let (Some(producer), Some(numbers)) = (producer, get_receipt_numbers(&event)) else {
            return outbox.push_output(Output::Session(id, event));
        };
        let may_hold_lease = |&sibling: &NodeId| {
            let number = state.get_chain(sibling).get_delivered_number(producer);
            number > 0 && numbers.contains(&(number + 1))
        };
        let committee = state.committee();
        let leaseholders =
            Vec::from_iter(committee.list_siblings(state.node()).filter(may_hold_lease));
        if leaseholders.is_empty() && !self.0.contains_key(&id) {
            return outbox.push_output(Output::Session(id, event));
        }
        let chains = committee.get_firm_of(state.node()).iter();
        let heights = chains.map(|&it| (it, state.get_chain(it).delivered_height())).collect();
        let deadline = now + get_lease_duration(committee);
        self.0.entry(id).or_default().push_back(DelayedEvent {
            event,
            leaseholders,
            heights,
            deadline,
        });
    }

    pub(super) fn release_events(&mut self, now: Duration, tally: &Tally, outbox: &mut Outbox) {
        self.0.retain(|&id, events| {
            while let Some(delayed) = events.pop_front_if(|it| it.is_due(now, tally)) {
                outbox.push_output(Output::Session(id, delayed.event));
            }
            !events.is_empty()
        });
    }

    pub(super) fn remove(&mut self, id: SessionId) {
        self.0.remove(&id);
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.0.values().map(|events| events[0].deadline).min()
    }
}

/// The numbers for which `event` can give the client a receipt.
fn get_receipt_numbers(event: &SessionEvent) -> Option<Range<u64>> {
    let (first_number, count) = match event {
        SessionEvent::Certified(receipts) => (receipts.first()?.producer_sequence, receipts.len()),
        SessionEvent::Compare(retry) => (retry.first_number, retry.fingerprints.len()),
        SessionEvent::Refused(_) => return None,
    };
    Some(first_number..first_number + count as u64)
}
