//! B9: the ready round. Clients learn of a delivery only once q nodes have reported it.
//! B10: subscribers need only f+2 eligible reports.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::confirmation_queue::{ConfirmationQueue, ReportedDelivery};
use super::own_report::OwnReport;
use super::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::state::DurableState;
use crate::state::record::{Delivery, Record};
use crate::types::counters::Counter;
use crate::types::cursor::Cursor;
use crate::types::ids::{Height, LogIndex, MessageId, NodeId};
use crate::types::output::{Comparison, Outgoing, Output, Receipt, SessionEvent, SessionId};
use crate::wire::PeerMessage;

const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(4);
/// Per attempt. Each of these peers may send every missing ack.
const MAX_INTERMEDIARY_COUNT: usize = 8;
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
    /// Whether [`COMPARISON_TIMEOUT`] has passed.
    is_stalled: bool,
}

impl Confirmations {
    pub(crate) fn new(state: &DurableState) -> Self {
        Self {
            queue: ConfirmationQueue::new(LogIndex(0), state),
            unsynced: VecDeque::new(),
            receipts: BTreeMap::new(),
            comparisons: Vec::new(),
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

    /// The index of the first delivery that clients cannot read yet, if there is one.
    pub(crate) fn get_first_hidden_index(&self) -> Option<LogIndex> {
        self.unsynced.iter().map(|it| it.1).chain(self.queue.get_oldest().map(|it| it.index)).min()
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
    tally: &mut Tally,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let confirmed = outbox.confirmations.queue.take_reported(|it| {
        let batch = (it.last_id.sender, it.height);
        tally.has_reports(batch, true, own_report, recent_announcers, state)
    });
    if let Some(first_index) = confirmed.iter().map(|it| it.index).min() {
        let index = outbox.append_record(state, Record::Confirmation(list_last_ids(&confirmed)));
        outbox.confirmations.unsynced.push_back((index, first_index));
        outbox.unsynced_deliveries.handle_confirmation(index, confirmed);
    }
    if state.committee().has_early_showing() && matches!(own_report, OwnReport::Valid) {
        let shown = outbox.confirmations.queue.mark_shown(|delivery| {
            let (chain, slot) = (delivery.last_id.sender, (delivery.incarnation, delivery.height));
            tally.has_eligible_reports(chain, slot, recent_announcers, state)
        });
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

/// Answers a [`PeerMessage::ReportRequest`] with the newest acks of `signers` that report that batch.
pub(in crate::replica) fn send_report(
    peer: NodeId,
    (chain, height): (NodeId, Height),
    signers: &[NodeId],
    tally: &Tally,
    outbox: &mut Outbox,
) {
    let acks = signers.iter().filter_map(|&signer| tally.get_newest_ack(signer));
    for ack in acks.filter(|ack| ack.progress.delivered[chain] >= height) {
        outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Ack(ack.clone()))));
    }
}

/// Asks peers directly for reports that are late. A relay may have withheld them, and an idle peer
/// sends no later ack that would show this.
///
/// A signer may be reachable only through other nodes. So its ack, which only it can sign, is then
/// requested from intermediaries: peers that have delivered the batch, and need the same reports.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReportFetcher {
    wait: Option<ReportWait>,
    /// Those of the last attempt. The next wait starts with the first of them.
    intermediaries: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug)]
struct ReportWait {
    batch: (NodeId, Height),
    started_at: Duration,
    request_at: Duration,
    /// It doubles with each attempt that asks intermediaries.
    intermediary_count: usize,
}

impl ReportFetcher {
    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        self.wait.map(|wait| wait.request_at)
    }

    pub(in crate::replica) fn advance(
        &mut self,
        View { now, peers, tally, state, .. }: View,
        outbox: &mut Outbox,
    ) {
        let blocking = outbox.confirmations.queue.get_oldest();
        let batch = blocking.map(|it| (it.last_id.sender, it.height));
        self.wait.take_if(|wait| Some(wait.batch) != batch);
        outbox.confirmations.is_stalled =
            self.wait.is_some_and(|wait| now >= wait.started_at + COMPARISON_TIMEOUT);
        let Some(batch @ (chain, height)) = batch else { return };
        let timeout = peers.get_failure_timeout() + peers.input_delay();
        let request_at = now + timeout;
        let wait = self.wait.get_or_insert(ReportWait {
            batch,
            started_at: now,
            request_at,
            intermediary_count: 0,
        });
        if now < wait.request_at {
            return;
        }
        let elapsed = now - wait.started_at;
        wait.request_at = now + elapsed.min(MAX_REQUEST_INTERVAL);
        let lacks_report = |signer: NodeId| {
            tally.get_newest_ack(signer).is_none_or(|ack| {
                ack.progress.delivered[chain] < height || !state.is_current(&ack.statement)
            })
        };
        let mut request_reports = |peer, signers| {
            outbox.counters.increment(Counter::ReportRequested);
            outbox.send_immediately(peer, PeerMessage::ReportRequest { chain, height, signers });
        };
        for peer in peers.connected_ids() {
            if elapsed >= timeout + peers.get_bounded_round_trip(peer) / 2 && lacks_report(peer) {
                request_reports(peer, vec![peer]);
            }
        }
        let signers = Vec::from_iter(state.committee().node_ids().filter(|&signer| {
            signer != state.node()
                && elapsed >= timeout + peers.get_bounded_round_trip(signer) * 3 / 2
                && lacks_report(signer)
        }));
        if signers.is_empty() {
            return;
        }
        let claims = tally.get_claims(chain).delivered;
        let mut holders =
            Vec::from_iter(peers.connected_ids().filter(|peer| claims[peer.index()] >= height));
        let first_index = holders.partition_point(|peer| match wait.intermediary_count {
            0 => peer < self.intermediaries.first().unwrap_or(&state.node()),
            _ => Some(peer) <= self.intermediaries.last(),
        });
        wait.intermediary_count = (2 * wait.intermediary_count).clamp(1, MAX_INTERMEDIARY_COUNT);
        holders.rotate_left(first_index);
        holders.truncate(wait.intermediary_count);
        holders.iter().for_each(|&peer| request_reports(peer, signers.clone()));
        self.intermediaries = holders;
    }
}
