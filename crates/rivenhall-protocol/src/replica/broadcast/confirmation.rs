//! B9: the ready round. Clients learn of a delivery only once q nodes have reported it.
//! B10: subscribers need only f+2 eligible reports.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::confirmation_queue::{ConfirmationQueue, ReportedDelivery};
use super::own_report::OwnReport;
use super::vote_tracker::VoteTracker;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::state::record::{Delivery, Record};
use crate::types::cursor::Cursor;
use crate::types::ids::{LogIndex, MessageId, NodeId};
use crate::types::output::{Comparison, Output, Receipt, SessionEvent, SessionId};

/// Once a delivery has lacked its reports this long, the store compares what is confirmed.
const COMPARISON_TIMEOUT: Duration = Duration::from_millis(1500);

/// The deliveries and the session events that wait for reports.
#[derive(Clone, Debug)]
pub(crate) struct Confirmations {
    queue: ConfirmationQueue,
    /// Each [`Record::Confirmation`] that is not durable, with the index of its first delivery.
    unsynced: VecDeque<(LogIndex, LogIndex)>,
    /// By their last message.
    receipts: BTreeMap<MessageId, (SessionId, Vec<Receipt>)>,
    /// At most one per session. From the end of its step on, each has the messages that it waits for.
    comparisons: Vec<(SessionId, Comparison, Option<Vec<MessageId>>)>,
    /// The oldest delivery that lacks its reports, and since when it has been that.
    wait: Option<(LogIndex, Duration)>,
    /// Whether [`COMPARISON_TIMEOUT`] has passed.
    is_stalled: bool,
}

impl Confirmations {
    pub(crate) fn add_chains(&mut self, chain_count: usize) {
        self.queue.add_chains(chain_count);
    }

    pub(crate) fn new(state: &DurableState) -> Self {
        Self {
            queue: ConfirmationQueue::new(LogIndex(0), state),
            unsynced: VecDeque::new(),
            receipts: BTreeMap::new(),
            comparisons: Vec::new(),
            wait: None,
            is_stalled: false,
        }
    }

    /// `delivery` is the next record that `state` applies.
    pub(crate) fn handle_delivery(&mut self, delivery: &Delivery, state: &DurableState) {
        self.queue.push_delivery(delivery, state);
    }

    pub(crate) fn handle_durable(&mut self, index: LogIndex) {
        while self.unsynced.pop_front_if(|(record_index, _)| *record_index <= index).is_some() {}
    }

    pub(crate) fn update_stall(&mut self, now: Duration) {
        let oldest_index = self.queue.get_oldest_index();
        let wait = self.wait.filter(|wait| Some(wait.0) == oldest_index);
        self.wait = wait.or(oldest_index.map(|index| (index, now)));
        self.is_stalled = self.wait.is_some_and(|wait| now >= wait.1 + COMPARISON_TIMEOUT);
    }

    /// The index of the first delivery that clients cannot read yet, if there is one.
    pub(crate) fn get_first_hidden_index(&self) -> Option<LogIndex> {
        self.unsynced.iter().map(|it| it.1).chain(self.queue.get_oldest_index()).min()
    }

    /// Takes an `output` that can give a client a receipt, and returns any other. So a refusal may
    /// overtake receipts, and reaches its client without a quorum too.
    pub(crate) fn hold_output(&mut self, output: Output) -> Option<Output> {
        match output {
            Output::Session(id, SessionEvent::Certified(receipts)) => {
                self.receipts.insert(receipts.last()?.id, (id, receipts));
            }
            Output::Session(id, SessionEvent::Compare(comparison)) => {
                self.comparisons.push((id, comparison, None));
            }
            output => return Some(output),
        }
        None
    }

    pub(crate) fn remove_session(&mut self, id: SessionId) {
        self.receipts.retain(|_, entry| entry.0 != id);
        self.comparisons.retain(|entry| entry.0 != id);
    }

    /// Removes the events that reveal only confirmed messages. A comparison follows the earlier
    /// receipts of its session, because it waits for their chain too. Its own messages may be
    /// confirmed long before the rest of that chain, which only the store knows.
    fn take_events(&mut self, state: &DurableState) -> Vec<Output> {
        let mut outputs = Vec::new();
        while let Some(entry) =
            self.receipts.first_entry().filter(|it| state.is_confirmed(*it.key()))
        {
            let (id, receipts) = entry.remove();
            outputs.push(Output::Session(id, SessionEvent::Certified(receipts)));
        }
        let is_confirmed =
            |(session, comparison, ids): &mut (SessionId, Comparison, Option<Vec<_>>)| {
                let list_ids =
                    || state.list_last_messages(state.node(), comparison.producer.to_key());
                ids.get_or_insert_with(list_ids).iter().all(|&id| state.is_confirmed(id))
                    || (self.is_stalled && self.receipts.values().all(|it| it.0 != *session))
            };
        for (id, comparison, _) in self.comparisons.extract_if(.., is_confirmed) {
            outputs.push(Output::Session(id, SessionEvent::Compare(comparison)));
        }
        outputs
    }
}

/// Confirms what q nodes have reported, shows what f+2 have, and releases the session events that
/// waited for a confirmation.
pub(in crate::replica) fn confirm_deliveries(
    own_report: OwnReport,
    recent_announcers: &[NodeId],
    vote_tracker: &mut VoteTracker,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let confirmed = {
        let mut has_reports =
            vote_tracker.create_report_check(true, own_report, recent_announcers, state);
        outbox.confirmations.queue.take_reported(|chain, (_, height)| has_reports(chain, height))
    };
    if let Some(first_index) = confirmed.iter().map(|it| it.index).min() {
        let index = outbox.append_record(state, Record::Confirmation(list_last_ids(&confirmed)));
        outbox.confirmations.unsynced.push_back((index, first_index));
        outbox.unsynced_deliveries.handle_confirmation(index, confirmed);
    }
    // M5
    if !state.has_epoch_ended()
        && state.committee().has_early_showing()
        && matches!(own_report, OwnReport::Valid)
    {
        let has_reports = vote_tracker.create_eligible_report_check(recent_announcers, state);
        let shown = outbox.confirmations.queue.mark_shown(has_reports);
        if !shown.is_empty() {
            outbox.append_record(state, Record::Showing(list_last_ids(&shown)));
        }
    }
    for output in outbox.confirmations.take_events(state) {
        outbox.push_confirmed(output);
    }
}

fn list_last_ids(deliveries: &[ReportedDelivery]) -> Vec<MessageId> {
    Cursor::from_iter(deliveries.iter().map(|it| it.last_id)).entries().collect()
}
