//! The messages of one producer that have no outcome yet. This module alone assigns numbers and
//! decides between refused and unknown. It has no I/O, and time is an argument.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use rivenhall_api::{encode_cursor, proto};
use rivenhall_protocol::{Cursor, Digest, MessageId, NodeId, ProducerName, SharedCommittee};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::congestion::CongestionWindow;
use super::draft::Draft;
use super::{ProducerCounters, ProducerOptions};
use crate::{
    Certified, DeliveredMessage, Error, Failure, FailureReason, Outcome, PendingOutcome,
    Publication,
};

/// A node spends as much on one request as on about this many bytes.
const SMALL_REQUEST_BYTES: usize = 32 << 10;

/// A request stops growing at this size: about 100 messages of 2 KB share its fixed cost, and a
/// node can start on it while the next one is in transit.
const TARGET_REQUEST_BYTES: usize = 256 << 10;

/// A generated name is replaced at this age, as soon as the window is empty.
const NAME_RENEWAL_AGE: Duration = Duration::from_mins(2);

/// A busy window is never empty, so at this age it is drained. Nodes accept a name for at least
/// twice as long (D1); the rest is left for retries and clock skew.
const NAME_OVERDUE_AGE: Duration = Duration::from_mins(5);

pub(super) struct Window {
    committee: SharedCommittee,
    firm: String,
    /// The owner in generated names.
    client_name: String,
    name: ProducerName,
    /// The Unix time at which `name` was generated; `None` if the application chose it.
    name_creation_time: Option<Duration>,
    /// Consecutive messages. The first has the number `first_sequence`.
    entries: VecDeque<Entry>,
    /// The lowest number without a receipt.
    first_sequence: u64,
    /// How many of the first entries the current attempt has sent and not had refused.
    in_flight_count: usize,
    congestion: CongestionWindow,
    /// How many of the first entries any attempt has sent.
    sent_count: usize,
    /// Numbers below this may be delivered whatever the current attempt is told.
    unknown_below: u64,
    /// A node has refused numbers below this as used, without comparing their content.
    uncompared_below: u64,
    /// The contents of unknown messages, for the numbers that follow the last entry.
    reserved_contents: VecDeque<Digest>,
    /// The contents of all messages that were reported as unknown. A repetition that lacks its
    /// original's name or number is recognized by its content alone.
    unknown_contents: BTreeSet<Digest>,
    last_receipt_id: Option<MessageId>,
    /// What new messages are refused with while the producer is stopped.
    pub(super) stop_failure: Option<Failure>,
    /// The producer was dropped or its task has ended, so no new message can be sent.
    pub(super) is_closed: bool,
    pub(super) counters: ProducerCounters,
    pub(super) temporary_refusal_counts: BTreeMap<proto::RefusalReason, u64>,
}

struct Entry {
    draft: Draft,
    outcome: oneshot::Sender<Outcome>,
    _capacity: OwnedSemaphorePermit,
}

impl Window {
    pub(super) fn new(
        committee: SharedCommittee,
        firm: String,
        client_name: &str,
        options: &ProducerOptions,
        unix_time: Duration,
    ) -> Self {
        Self {
            committee,
            firm,
            client_name: client_name.to_owned(),
            name: options.name.clone().unwrap_or_else(|| generate_name(unix_time, client_name)),
            name_creation_time: options.name.is_none().then_some(unix_time),
            entries: VecDeque::new(),
            first_sequence: options.first_sequence,
            in_flight_count: 0,
            congestion: CongestionWindow::new(),
            sent_count: 0,
            unknown_below: 0,
            uncompared_below: 0,
            reserved_contents: VecDeque::new(),
            unknown_contents: BTreeSet::new(),
            last_receipt_id: None,
            stop_failure: None,
            is_closed: false,
            counters: ProducerCounters::default(),
            temporary_refusal_counts: BTreeMap::new(),
        }
    }

    /// Changes only while no message in the window can be delivered.
    pub(super) fn name(&self) -> &ProducerName {
        &self.name
    }

    pub(super) fn first_sequence(&self) -> u64 {
        self.first_sequence
    }

    /// The number of the next queued message.
    pub(super) fn next_sequence(&self) -> u64 {
        self.first_sequence + self.entries.len() as u64
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stop_failure.is_some()
    }

    pub(super) fn in_flight_count(&self) -> usize {
        self.in_flight_count
    }

    pub(super) fn can_send(&self) -> bool {
        self.in_flight_count < self.entries.len() && self.congestion.get_free_bytes() > 0
    }

    /// Whether the unsent messages are too few for their bytes to outweigh the cost of a request.
    pub(super) fn is_request_small(&self) -> bool {
        let mut size_bytes = 0;
        self.entries.range(self.in_flight_count..).all(|entry| {
            size_bytes += entry.draft.publication.estimate_size_bytes();
            size_bytes < SMALL_REQUEST_BYTES
        })
    }

    /// Makes the next attempt start with one request, like one after an `OVERLOADED` refusal.
    pub(super) fn limit_resend(&mut self) {
        self.congestion.limit_resend();
    }

    /// In order, from `first_sequence` on.
    pub(super) fn publications(&self) -> impl Iterator<Item = &Publication> {
        self.drafts().map(|draft| &draft.publication)
    }

    pub(super) fn drafts(&self) -> impl Iterator<Item = &Draft> {
        self.entries.iter().map(|entry| &entry.draft)
    }

    /// The numbers of the private messages that may be retries. The first number is known to be used.
    pub(super) fn list_uncompared_sequences(&self, next_free_sequence: u64) -> Vec<u64> {
        let sequences = self.first_sequence..next_free_sequence.max(self.first_sequence + 1);
        sequences.zip(self.drafts()).filter(|it| it.1.needs_comparison()).map(|it| it.0).collect()
    }

    /// [`Draft::adopt_original`], between attempts.
    pub(super) fn adopt_original(
        &mut self,
        sequence: u64,
        original: &DeliveredMessage,
    ) -> Result<bool, Error> {
        self.entries[(sequence - self.first_sequence) as usize].draft.adopt_original(original)
    }

    /// The first number and those below `next_free_sequence` are used, perhaps for the same content.
    pub(super) fn mark_uncompared(&mut self, next_free_sequence: u64) {
        let end_sequence = next_free_sequence.max(self.first_sequence + 1);
        self.uncompared_below = self.uncompared_below.max(end_sequence);
    }

    pub(super) fn is_name_overdue(&self, unix_time: Duration) -> bool {
        self.name_creation_time.is_some_and(|time| time + NAME_OVERDUE_AGE <= unix_time)
    }

    /// Queues `draft` under the next number, or fails it and stops the producer.
    pub(super) fn push(
        &mut self,
        draft: Draft,
        capacity: OwnedSemaphorePermit,
        unix_time: Duration,
    ) -> PendingOutcome {
        let is_due =
            self.name_creation_time.is_some_and(|time| time + NAME_RENEWAL_AGE <= unix_time);
        if is_due && self.is_empty() && !self.is_stopped() {
            self.renew_name(unix_time);
        }
        let sequence = self.next_sequence();
        if let Err(reason) = self.validate_draft(&draft, sequence) {
            return self.refuse_draft(&draft, reason);
        }
        self.reserved_contents.pop_front();
        let (outcome, receiver) = oneshot::channel();
        self.entries.push_back(Entry { draft, outcome, _capacity: capacity });
        PendingOutcome { receiver, producer_sequence: Some(sequence) }
    }

    /// Fails `draft` without giving it a number, and stops the producer.
    pub(super) fn refuse_draft(&mut self, draft: &Draft, reason: FailureReason) -> PendingOutcome {
        let failure = self.stop_failure.clone().unwrap_or_else(|| {
            let expected_sequence = self.next_sequence();
            let failure = Failure { reason, expected_sequence };
            self.stop_after(&failure);
            failure
        });
        let (outcome, receiver) = oneshot::channel();
        let is_unknown = self.has_unknown_content(draft)
            || matches!(failure.reason, FailureReason::CannotCompare(_));
        let to_outcome = if is_unknown { Outcome::Unknown } else { Outcome::Refused };
        self.report_outcome(outcome, to_outcome(failure));
        PendingOutcome { receiver, producer_sequence: None }
    }

    fn validate_draft(&self, draft: &Draft, sequence: u64) -> Result<(), FailureReason> {
        if let Some(failure) = &self.stop_failure {
            return Err(failure.reason.clone());
        }
        draft.validate(&self.name, sequence, &self.committee)?;
        draft.publication.after.iter().copied().collect::<Cursor>().validate(&self.committee)?;
        match self.reserved_contents.front() {
            Some(&expected) if self.hash_content(draft) != expected => {
                Err(FailureReason::SequenceReserved(sequence))
            }
            _ => Ok(()),
        }
    }

    /// Puts the next unsent messages, at least one, in flight. `observed` covers only messages
    /// that are known to exist, and is part of the request if `attach_observed` is set.
    pub(super) fn take_request(
        &mut self,
        observed: &Cursor,
        attach_observed: bool,
    ) -> proto::PublishRequest {
        let mut after = if attach_observed { observed.clone() } else { Cursor::default() };
        // Nothing else orders the first message of a new name after those of the previous name.
        after.extend(self.last_receipt_id.filter(|_| self.first_sequence == 1));
        let (mut messages, mut size_bytes) = (Vec::new(), 0);
        let max_bytes = TARGET_REQUEST_BYTES.min(self.congestion.get_free_bytes());
        let sequences = self.first_sequence + self.in_flight_count as u64..;
        for (sequence, Entry { draft, .. }) in
            sequences.zip(self.entries.range(self.in_flight_count..))
        {
            let publication = &draft.publication;
            size_bytes += publication.estimate_size_bytes();
            // `after` applies to a whole request, and an ID that may never exist must not get the
            // preceding messages refused.
            let can_share_after =
                publication.after.iter().all(|&id| observed.covers(id) || after.covers(id));
            if !messages.is_empty() && (size_bytes > max_bytes || !can_share_after) {
                break;
            }
            after.extend(publication.after.iter().copied());
            messages.push(draft.encode(&self.firm, &self.name, sequence).to_proto());
            self.congestion.handle_sent(publication.estimate_size_bytes());
        }
        let start_index = self.in_flight_count;
        self.in_flight_count += messages.len();
        self.counters.retry_count += messages.len().min(self.sent_count - start_index) as u64;
        self.sent_count = self.sent_count.max(self.in_flight_count);
        proto::PublishRequest {
            producer: self.name.as_str().to_owned(),
            first_producer_sequence: self.first_sequence + start_index as u64,
            messages,
            after: encode_cursor(&after),
            ..Default::default()
        }
    }

    /// Resolves the first messages. The caller has checked that `results` are for messages in flight.
    pub(super) fn handle_receipts(&mut self, results: Vec<Certified>) {
        self.first_sequence += results.len() as u64;
        self.in_flight_count -= results.len();
        self.sent_count -= results.len();
        for certified in results {
            let entry = self.entries.pop_front().expect("each message in flight has an entry");
            self.congestion.handle_certified(entry.draft.publication.estimate_size_bytes());
            self.last_receipt_id = Some(certified.receipt.id);
            self.report_outcome(entry.outcome, Outcome::Certified(certified));
        }
    }

    /// Takes the messages that `refusal` covers out of flight.
    pub(super) fn handle_refusal(&mut self, refusal: &proto::Refusal) -> Result<(), String> {
        use proto::RefusalReason::{InvalidInput, Overloaded, SequenceConflict};
        let sequence = match refusal.first_producer_sequence {
            // The node has decoded no request of the stream.
            0 if refusal.reason() == Overloaded => self.first_sequence,
            sequence => sequence,
        };
        let accepted_count = (sequence.checked_sub(self.first_sequence))
            .filter(|&count| count < self.in_flight_count as u64)
            .ok_or_else(|| format!("refused producer sequence {sequence} is not in flight"))?;
        self.in_flight_count = accepted_count as usize;
        if refusal.retry_delay_ms.is_some() {
            self.congestion.handle_temporary_refusal(refusal.reason() == Overloaded);
        }
        // The node knows that the numbers below its next one are used, perhaps by an earlier
        // process with the same content, and it refused without comparing them.
        if !matches!(refusal.reason(), InvalidInput | SequenceConflict) {
            self.uncompared_below = self.uncompared_below.max(refusal.next_producer_sequence);
        }
        Ok(())
    }

    /// Whatever is still in flight may be delivered, and no later refusal changes that.
    pub(super) fn end_attempt(&mut self) {
        let end_sequence = self.first_sequence + std::mem::take(&mut self.in_flight_count) as u64;
        self.unknown_below = self.unknown_below.max(end_sequence);
        self.congestion.end_stream();
    }

    /// Gives up on all messages, between attempts, and stops the producer. `next_free_sequence` is
    /// the number that a node asked for instead of `first_sequence`.
    pub(super) fn fail_all(&mut self, reason: FailureReason, next_free_sequence: Option<u64>) {
        let uncompared_below = std::mem::take(&mut self.uncompared_below);
        let is_conflict = matches!(
            reason,
            FailureReason::NodeRefusal { reason: proto::RefusalReason::SequenceConflict, .. }
        );
        // O8: the first number has other content for good, and each attempt has sent the others after it.
        self.unknown_below = if is_conflict { 0 } else { self.unknown_below.max(uncompared_below) };
        let expected_sequence = next_free_sequence
            .filter(|_| self.unknown_below <= self.first_sequence)
            .unwrap_or(self.first_sequence);
        let failure = Failure { reason, expected_sequence };
        let later_failure = self.stop_after(&failure).clone();
        let mut contents = VecDeque::new();
        for (sequence, entry) in (self.first_sequence..).zip(std::mem::take(&mut self.entries)) {
            let outcome = if sequence < self.unknown_below {
                contents.push_back(self.hash_content(&entry.draft));
                Outcome::Unknown(failure.clone())
            } else if !self.name.is_named() && self.has_unknown_content(&entry.draft) {
                Outcome::Unknown(failure.clone())
            } else if sequence == self.first_sequence {
                Outcome::Refused(failure.clone())
            } else {
                Outcome::Refused(later_failure.clone())
            };
            self.report_outcome(entry.outcome, outcome);
        }
        self.unknown_contents.extend(&contents);
        contents.append(&mut self.reserved_contents);
        self.reserved_contents = contents;
        self.sent_count = 0;
    }

    fn has_unknown_content(&self, draft: &Draft) -> bool {
        self.unknown_contents.contains(&self.hash_content(draft))
    }

    fn hash_content(&self, draft: &Draft) -> Digest {
        draft.hash_content(&self.firm, &self.name)
    }

    /// Requires an empty window. Returns the next number.
    pub(super) fn resume(&mut self, unix_time: Duration) -> u64 {
        let was_stopped = self.stop_failure.take_if(|_| !self.is_closed).is_some();
        if was_stopped && self.name_creation_time.is_some() {
            self.renew_name(unix_time);
        }
        self.first_sequence
    }

    /// Returns the failure of the messages that follow the one with `failure`.
    fn stop_after(&mut self, failure: &Failure) -> &Failure {
        let reason = FailureReason::EarlierFailure(Arc::new(failure.reason.clone()));
        self.stop_failure.insert(Failure { reason, expected_sequence: failure.expected_sequence })
    }

    /// Replaces a generated name unless an outcome is unknown, and returns whether it did.
    /// A node's expiry time never falls, so after a clock error it can be ahead of every clock.
    pub(super) fn replace_unused_name(&mut self, created_unix_ms: u64) -> bool {
        let is_unused = self.name_creation_time.is_some()
            && self.unknown_below.max(self.uncompared_below) <= self.first_sequence
            && self.in_flight_count == 0;
        if is_unused {
            self.name = generate_name(Duration::from_millis(created_unix_ms), &self.client_name);
            (self.first_sequence, self.unknown_below, self.uncompared_below) = (1, 0, 0);
        }
        is_unused
    }

    /// O1: moves a generated name that has no message yet into the namespace of `node`, which is
    /// about to get its first one.
    pub(super) fn set_home_node(&mut self, node: NodeId) {
        let lowest_unused = self.first_sequence.max(self.unknown_below).max(self.uncompared_below);
        if self.name_creation_time.is_some() && lowest_unused == 1 {
            self.name = self.name.clone().with_home_node(node);
        }
    }

    fn renew_name(&mut self, unix_time: Duration) {
        self.name = generate_name(unix_time, &self.client_name);
        self.name_creation_time = Some(unix_time);
        self.first_sequence = 1;
        (self.unknown_below, self.uncompared_below) = (0, 0);
        self.reserved_contents.clear();
    }

    fn report_outcome(&mut self, sender: oneshot::Sender<Outcome>, outcome: Outcome) {
        match outcome {
            Outcome::Certified(_) => self.counters.certified_count += 1,
            Outcome::Refused(_) => self.counters.refused_count += 1,
            Outcome::Unknown(_) => self.counters.unknown_count += 1,
        }
        // The application may have dropped its `PendingOutcome`.
        let _ = sender.send(outcome);
    }
}

fn generate_name(unix_time: Duration, client_name: &str) -> ProducerName {
    // Forked processes share the state of `rand::rng()`, and would get the same name from it.
    ProducerName::new_unnamed(unix_time.as_millis() as u64, UnwrapErr(SysRng).random())
        .with_owner(client_name)
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
