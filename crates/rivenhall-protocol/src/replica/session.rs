//! One publish stream: its queued messages, and the order of its receipts and its refusal.

use std::collections::VecDeque;
use std::time::Duration;

use super::admission::{Decision, Draft};
use crate::names::ProducerName;
use crate::output::{Comparison, Receipt, Refusal, RefusalReason, SessionEvent};
use crate::submission::Submission;

/// How long a session may wait for room in the window. Several of the longest round trips, so
/// that only a stalled chain refuses.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(3);

/// A comparison takes a batch interval and a round trip through the driver. At 10 ms, this many
/// allow 400,000 retries a second.
const TARGET_COMPARISON_MESSAGES: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Mode {
    #[default]
    Open,
    /// Nothing is admitted behind a retry that may turn out to be a conflict.
    Comparing,
    Refused,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Session {
    mode: Mode,
    queue: VecDeque<Submission>,
    queued_bytes: usize,
    /// The first message that the node had no room for. It is refused once the queue drains.
    overflow: Option<(ProducerName, u64)>,
    /// When the first queued message began to wait for a dependency, and for room in a batch.
    dependency_wait_start: Option<Duration>,
    room_wait_start: Option<Duration>,
    /// Admitted messages without a receipt.
    in_flight_count: usize,
}

impl Session {
    pub(super) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Whether [`Self::fill_draft`] has anything to decide.
    pub(super) fn is_runnable(&self) -> bool {
        self.mode == Mode::Open && (!self.queue.is_empty() || self.overflow.is_some())
    }

    pub(super) fn push_submission(&mut self, submission: Submission, has_room: bool) {
        if self.mode == Mode::Refused || self.overflow.is_some() {
            return;
        }
        if has_room {
            self.queued_bytes += submission.size_bytes();
            self.queue.push_back(submission);
        } else {
            self.overflow = Some((submission.producer, submission.first_number));
        }
    }

    pub(super) fn resume(&mut self) {
        if self.mode == Mode::Comparing {
            self.mode = Mode::Open;
        }
    }

    pub(super) fn handle_certified(&mut self, message_count: usize) {
        self.in_flight_count -= message_count;
    }

    /// Moves queued messages into `draft`, and their future receipts into `receipts`. Returns the
    /// event that stopped the session, if one did.
    pub(super) fn fill_draft(
        &mut self,
        now: Duration,
        draft: &mut Draft,
        receipts: &mut Vec<Receipt>,
    ) -> Option<SessionEvent> {
        while let Some(submission) = self.queue.front_mut() {
            let size_bytes = submission.size_bytes();
            let reason = match draft.decide(submission) {
                Decision::Admit(admitted) => {
                    self.in_flight_count += admitted.len();
                    receipts.extend(admitted);
                    self.finish_prefix(size_bytes);
                    continue;
                }
                // Earlier messages get their receipts first.
                Decision::Compare if self.in_flight_count == 0 => {
                    return Some(SessionEvent::Compare(self.start_comparison(draft)));
                }
                Decision::Compare | Decision::AwaitOriginal => return None,
                Decision::Wait(reason) => {
                    let (waiting_since, timeout) = match reason {
                        RefusalReason::Overloaded => (&mut self.room_wait_start, OVERLOAD_TIMEOUT),
                        _ => (&mut self.dependency_wait_start, submission.dependency_timeout),
                    };
                    if now.saturating_sub(*waiting_since.get_or_insert(now)) < timeout {
                        return None;
                    }
                    reason
                }
                Decision::Refuse(reason) => reason,
            };
            let first_refused = (submission.producer.clone(), submission.first_number);
            return Some(self.refuse(first_refused, reason, draft));
        }
        let first_refused = self.overflow.take()?;
        Some(self.refuse(first_refused, RefusalReason::Overloaded, draft))
    }

    /// Takes the leading retries of delivered messages, across submissions.
    fn start_comparison(&mut self, draft: &Draft) -> Comparison {
        let (producer, first_number) = (self.queue[0].producer.clone(), self.queue[0].first_number);
        let mut fingerprints = Vec::new();
        while fingerprints.len() < TARGET_COMPARISON_MESSAGES
            && let Some(submission) = self.queue.front_mut()
            && let count @ 1.. = draft.count_delivered(submission)
        {
            let size_bytes = submission.size_bytes();
            fingerprints.extend(submission.take_prefix(count).1);
            self.finish_prefix(size_bytes);
        }
        self.mode = Mode::Comparing;
        Comparison {
            next_number: draft.get_next_number(&producer),
            producer,
            first_number,
            fingerprints,
        }
    }

    /// Accounts for messages that left the first submission, which had `old_size_bytes`.
    fn finish_prefix(&mut self, old_size_bytes: usize) {
        self.queued_bytes -= old_size_bytes - self.queue[0].size_bytes();
        self.queue.pop_front_if(|submission| submission.message_count() == 0);
        (self.dependency_wait_start, self.room_wait_start) = (None, None);
    }

    fn refuse(
        &mut self,
        (producer, first_number): (ProducerName, u64),
        reason: RefusalReason,
        draft: &Draft,
    ) -> SessionEvent {
        *self =
            Self { mode: Mode::Refused, in_flight_count: self.in_flight_count, ..Self::default() };
        let next_number = draft.get_next_number(&producer);
        SessionEvent::Refused(Refusal { first_number, next_number, reason })
    }
}
