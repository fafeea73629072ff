//! One publish stream: its queued messages, and the order of its receipts and its refusal.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::time::Duration;

use super::admission::{Decision, Draft};
use super::wait_list::{Wait, Watermark};
use crate::membership::limits::Limits;
use crate::state::DurableState;
use crate::types::names::{ProducerName, Requirement};
use crate::types::output::{Comparison, Receipt, Refusal, RefusalReason, SessionEvent};
use crate::types::submission::Submission;
use crate::types::token::Token;

/// How long a session may wait for space in the window. Several of the longest round trips, so
/// that only a stalled chain refuses.
pub(super) const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(3);

/// O3: how long a session may wait for its token or a probe. It is below the clients' failover timeout, so
/// that the outcome is a refusal and not unknown.
const TOKEN_TIMEOUT: Duration = Duration::from_secs(2);

/// A comparison takes a batch interval and a round trip through the driver. At 10 ms, this many
/// allow 400,000 retries a second.
const TARGET_COMPARISON_MESSAGES: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Mode {
    #[default]
    Open,
    /// Nothing is admitted behind a retry that may turn out to be a conflict.
    Comparing,
    /// In the batcher's wait list.
    Waiting,
    Refused,
}

/// Why a session is no longer runnable, other than an empty queue.
pub(crate) enum Pause {
    Event(SessionEvent),
    Wait(Wait),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Session {
    mode: Mode,
    queue: VecDeque<Submission>,
    queued_bytes: usize,
    /// The first message that the node had no space for. It is refused once the queue drains.
    overflow: Option<(ProducerName, u64)>,
    /// When the first queued message began to wait for a dependency, its token, and space.
    dependency_wait_start: Option<Duration>,
    token_wait_start: Option<Duration>,
    capacity_wait_start: Option<Duration>,
    /// O8: when the session first needed to know its producer's next number. It is cleared once the
    /// queue is empty or a message is admitted, so that a long retry needs one probe.
    probe_wait_start: Option<Duration>,
    /// Admitted messages without a receipt.
    in_flight_count: usize,
    /// O3: what the last turn has lacked.
    pub(super) missing_token: Option<Token>,
    /// O8: whether the last turn has lacked a probe.
    pub(super) is_awaiting_probe: bool,
}

impl Session {
    pub(crate) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// About how much the session's next turn admits.
    pub(crate) fn count_turn_bytes(&self) -> u64 {
        self.queued_bytes.min(Limits::default().max_batch_bytes) as u64
    }

    /// Whether [`Self::fill_draft`] has anything to decide.
    pub(crate) fn is_runnable(&self) -> bool {
        self.mode == Mode::Open && (!self.queue.is_empty() || self.overflow.is_some())
    }

    pub(crate) fn push_submission(&mut self, submission: Submission, has_capacity: bool) {
        if self.mode == Mode::Refused || self.overflow.is_some() {
            return;
        }
        if has_capacity {
            self.queued_bytes += submission.size_bytes();
            self.queue.push_back(submission);
        } else {
            self.mark_overflow(submission.producer, submission.first_number);
        }
    }

    pub(crate) fn mark_overflow(&mut self, producer: ProducerName, first_number: u64) {
        self.overflow.get_or_insert((producer, first_number));
    }

    /// The queued messages are refused like an overflow.
    pub(crate) fn discard_queue(&mut self) {
        if let Some(first) = self.queue.drain(..).next() {
            self.overflow = Some((first.producer, first.first_number));
            (self.queued_bytes, self.capacity_wait_start) = (0, None);
        }
    }

    pub(crate) fn is_awaiting_capacity(&self) -> bool {
        self.is_runnable() && self.capacity_wait_start.is_some()
    }

    pub(crate) fn wake(&mut self) {
        if self.mode == Mode::Waiting {
            self.mode = Mode::Open;
        }
    }

    pub(crate) fn resume(&mut self) {
        if self.mode == Mode::Comparing {
            self.mode = Mode::Open;
        }
    }

    pub(crate) fn handle_certified(&mut self, message_count: usize) {
        self.in_flight_count -= message_count;
    }

    /// Moves queued messages into `draft`, and their future receipts into `receipts`.
    pub(crate) fn fill_draft(
        &mut self,
        now: Duration,
        verified_at: Option<Duration>,
        draft: &mut Draft,
        receipts: &mut Vec<Receipt>,
    ) -> Option<Pause> {
        let may_keep_waiting =
            self.capacity_wait_start.is_some_and(|start| now < start + OVERLOAD_TIMEOUT);
        if may_keep_waiting && draft.is_full() && draft.outage().is_none() {
            return None;
        }
        while let Some(submission) = self.queue.front_mut() {
            let size_bytes = submission.size_bytes();
            let reason = match draft.decide(submission) {
                Decision::Admit(admitted) => {
                    self.in_flight_count += admitted.len();
                    receipts.extend(admitted);
                    self.finish_prefix(size_bytes);
                    self.probe_wait_start = None;
                    continue;
                }
                // Earlier messages get their receipts first.
                Decision::Compare if self.in_flight_count > 0 => return None,
                Decision::Compare => {
                    self.missing_token =
                        self.queue.back().and_then(|it| draft.find_missing_token(it));
                    let comparison = match self.check_probe(now, verified_at, draft) {
                        ControlFlow::Continue(is_fresh) => self.start_comparison(draft, is_fresh),
                        ControlFlow::Break(pause) => return Some(pause),
                    };
                    return Some(Pause::Event(SessionEvent::Compare(comparison)));
                }
                Decision::AwaitOriginal => {
                    let watermark = get_own_watermark(submission, draft.state());
                    let (target, deadline) = (submission.first_number, Duration::MAX);
                    self.mode = Mode::Waiting;
                    return Some(Pause::Wait(Wait { watermark, target, deadline }));
                }
                Decision::Wait(reason) => {
                    let (waiting_since, timeout) = match reason {
                        RefusalReason::Overloaded => {
                            (&mut self.capacity_wait_start, OVERLOAD_TIMEOUT)
                        }
                        RefusalReason::NumberUnconfirmed => {
                            let producer = submission.producer.to_key();
                            self.missing_token =
                                Some(Token::from_message(producer, submission.first_number));
                            (&mut self.token_wait_start, TOKEN_TIMEOUT)
                        }
                        _ => (&mut self.dependency_wait_start, submission.dependency_timeout),
                    };
                    let deadline = waiting_since.get_or_insert(now).saturating_add(timeout);
                    if now < deadline {
                        let (watermark, target) =
                            find_dependency(&reason, submission, draft.state())?;
                        self.mode = Mode::Waiting;
                        return Some(Pause::Wait(Wait { watermark, target, deadline }));
                    }
                    match reason {
                        // This refusal names the next free number.
                        RefusalReason::SequenceGap => {
                            match self.check_probe(now, verified_at, draft) {
                                ControlFlow::Continue(true) => reason,
                                ControlFlow::Continue(false) => RefusalReason::NumberUnconfirmed,
                                ControlFlow::Break(pause) => return Some(pause),
                            }
                        }
                        reason => reason,
                    }
                }
                Decision::Refuse(reason) => reason,
            };
            let first_refused = (self.queue[0].producer.clone(), self.queue[0].first_number);
            return Some(self.refuse(first_refused, reason, draft));
        }
        let first_refused = self.overflow.take()?;
        let reason = draft.outage().cloned().unwrap_or(RefusalReason::Overloaded);
        Some(self.refuse(first_refused, reason, draft))
    }

    /// O8: whether this node knows every number that had a receipt when the session first asked. It
    /// waits for a probe (C1), unless there is no quorum or the log may be incomplete (S2).
    fn check_probe(
        &mut self,
        now: Duration,
        verified_at: Option<Duration>,
        draft: &Draft,
    ) -> ControlFlow<Pause, bool> {
        // Without siblings, and for an unnamed producer, no other instance continues elsewhere.
        let (state, producer) = (draft.state(), &self.queue[0].producer);
        if state.committee().get_firm_of(state.node()).len() == 1 || !producer.is_named() {
            return ControlFlow::Continue(draft.is_log_complete());
        }
        let start = *self.probe_wait_start.get_or_insert(now);
        let (is_fresh, deadline) = (verified_at >= Some(start), start + TOKEN_TIMEOUT);
        let has_quorum = !matches!(draft.outage(), Some(RefusalReason::NoQuorum { .. }));
        if is_fresh || now >= deadline || !has_quorum || !draft.is_log_complete() {
            return ControlFlow::Continue(is_fresh && draft.is_log_complete());
        }
        (self.mode, self.is_awaiting_probe) = (Mode::Waiting, true);
        let watermark = get_own_watermark(&self.queue[0], draft.state());
        ControlFlow::Break(Pause::Wait(Wait { watermark, target: u64::MAX, deadline }))
    }

    /// Takes the leading retries of delivered messages, across submissions.
    fn start_comparison(&mut self, draft: &Draft, is_confirmed: bool) -> Comparison {
        let (producer, first_number) = (self.queue[0].producer.clone(), self.queue[0].first_number);
        let mut fingerprints = Vec::new();
        self.mode = Mode::Comparing;
        while fingerprints.len() < TARGET_COMPARISON_MESSAGES
            && let Some(submission) = self.queue.front_mut()
            && let count @ 1.. = draft.count_delivered(submission)
        {
            let size_bytes = submission.size_bytes();
            fingerprints.extend(submission.take_prefix(count).1);
            self.finish_prefix(size_bytes);
        }
        Comparison {
            next_number: if is_confirmed {
                draft.get_unused_number(&producer)
            } else {
                Comparison::UNCONFIRMED_NUMBER
            },
            producer,
            first_number,
            fingerprints,
        }
    }

    /// Accounts for messages that left the first submission, which had `old_size_bytes`.
    fn finish_prefix(&mut self, old_size_bytes: usize) {
        self.queued_bytes -= old_size_bytes - self.queue[0].size_bytes();
        self.queue.pop_front_if(|submission| submission.message_count() == 0);
        self.probe_wait_start.take_if(|_| self.queue.is_empty());
        (self.dependency_wait_start, self.token_wait_start, self.capacity_wait_start) =
            (None, None, None);
    }

    fn refuse(
        &mut self,
        (producer, first_number): (ProducerName, u64),
        reason: RefusalReason,
        draft: &Draft,
    ) -> Pause {
        let Self { in_flight_count, missing_token, .. } = *self;
        *self = Self { mode: Mode::Refused, in_flight_count, missing_token, ..Self::default() };
        let next_number = draft.get_unused_number(&producer);
        Pause::Event(SessionEvent::Refused(Refusal { first_number, next_number, reason }))
    }
}

/// The watermark and the value that `reason` waits for. `None` if it waits for space.
fn find_dependency(
    reason: &RefusalReason,
    submission: &Submission,
    state: &DurableState,
) -> Option<(Watermark, u64)> {
    Some(match reason {
        RefusalReason::MissingMessage(id) => (Watermark::Sequence(id.sender), id.sequence.0),
        RefusalReason::MissingRequirement(Requirement { firm, producer, producer_sequence }) => (
            Watermark::from_producer(state.committee(), firm, producer.to_key()),
            *producer_sequence,
        ),
        RefusalReason::SequenceGap => {
            (get_own_watermark(submission, state), submission.first_number - 1)
        }
        // A sibling's message may have the number. The batcher wakes the session for a transfer.
        RefusalReason::NumberUnconfirmed => {
            (get_own_watermark(submission, state), submission.first_number)
        }
        _ => return None,
    })
}

fn get_own_watermark(submission: &Submission, state: &DurableState) -> Watermark {
    Watermark::from_producer(state.committee(), state.own_firm(), submission.producer.to_key())
}
