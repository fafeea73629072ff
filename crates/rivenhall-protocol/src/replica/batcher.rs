//! Builds this node's chain from its publish sessions, taken in turn, and issues their receipts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::admission::Draft;
use super::outbox::Outbox;
use super::session::Session;
use crate::crypto::SigningKey;
use crate::ids::Height;
use crate::output::{Outgoing, Output, Receipt, RefusalReason, SessionEvent, SessionId};
use crate::record::Record;
use crate::state::DurableState;
use crate::submission::Submission;

/// D4: how long an idle node lets its firm's fingerprints accumulate before it sends an empty
/// batch. They are then released before their segment is deleted.
const EMPTY_BATCH_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Batcher {
    sessions: BTreeMap<SessionId, Session>,
    /// The runnable sessions, least recently served first.
    run_queue: Vec<SessionId>,
    queued_bytes: usize,
    max_queued_bytes: usize,
    /// Receipts that wait for the delivery of a height, lowest first.
    receipts: VecDeque<(Height, SessionId, Vec<Receipt>)>,
    next_draft_at: Duration,
    empty_batch_at: Option<Duration>,
}

impl Batcher {
    pub(super) fn new(max_queued_bytes: usize) -> Self {
        Self { max_queued_bytes, ..Self::default() }
    }

    pub(super) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(super) fn handle_submission(&mut self, id: SessionId, submission: Submission) {
        let has_room = self.queued_bytes < self.max_queued_bytes;
        self.sessions.entry(id).or_default();
        self.update_session(id, |session| session.push_submission(submission, has_room));
    }

    pub(super) fn resume_session(&mut self, id: SessionId) {
        self.update_session(id, Session::resume);
    }

    pub(super) fn close_session(&mut self, id: SessionId) {
        if let Some(session) = self.sessions.remove(&id) {
            self.queued_bytes -= session.queued_bytes();
            self.run_queue.retain(|&queued_id| queued_id != id);
        }
    }

    /// Applies a change that can add queued bytes or make the session runnable.
    fn update_session(&mut self, id: SessionId, update: impl FnOnce(&mut Session)) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let (was_runnable, old_bytes) = (session.is_runnable(), session.queued_bytes());
        update(session);
        self.queued_bytes += session.queued_bytes() - old_bytes;
        if session.is_runnable() && !was_runnable {
            self.run_queue.push(id);
        }
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        let due_at = if self.run_queue.is_empty() { self.empty_batch_at? } else { Duration::ZERO };
        Some(due_at.max(self.next_draft_at))
    }

    pub(super) fn issue_receipts(&mut self, delivered_height: Height, outbox: &mut Outbox) {
        while let Some((_, id, receipts)) =
            self.receipts.pop_front_if(|it| it.0 <= delivered_height)
        {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.handle_certified(receipts.len());
                outbox.push_output(Output::Session(id, SessionEvent::Certified(receipts)));
            }
        }
    }

    /// Sends a batch at once when idle. Under load it sends one per `interval`, or as many as
    /// the queued messages fill.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        interval: Duration,
        outage: Option<RefusalReason>,
        key: &SigningKey,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        // G4: empty batches let a full disk drop fingerprints.
        let may_send = matches!(outage, None | Some(RefusalReason::DiskFull { .. }));
        let is_empty_batch_needed = may_send && state.is_holding_firm_state();
        self.empty_batch_at =
            is_empty_batch_needed.then(|| self.empty_batch_at.unwrap_or(now + EMPTY_BATCH_DELAY));
        if self.get_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        self.next_draft_at = now + interval;
        loop {
            let mut draft = Draft::new(state, outage.clone());
            draft.limit_body(outbox.space.get_publishable_bytes(state));
            self.fill_draft(now, &mut draft, outbox);
            let is_full = draft.is_full();
            if draft.is_empty() && (is_full || self.empty_batch_at.is_none_or(|time| now < time)) {
                return;
            }
            let record = Record::Batch(Arc::new(draft.seal(key)));
            let index = outbox.append_record(state, record);
            outbox.push_output(Output::Broadcast(Outgoing::Batch(index)));
            self.empty_batch_at = None;
            if !is_full {
                return;
            }
        }
    }

    fn fill_draft(&mut self, now: Duration, draft: &mut Draft, outbox: &mut Outbox) {
        let mut served_ids = Vec::new();
        for id in std::mem::take(&mut self.run_queue) {
            let session = self.sessions.get_mut(&id).expect("a runnable session is open");
            let (old_bytes, mut receipts) = (session.queued_bytes(), Vec::new());
            if let Some(event) = session.fill_draft(now, draft, &mut receipts) {
                outbox.push_output(Output::Session(id, event));
            }
            self.queued_bytes -= old_bytes - session.queued_bytes();
            if session.is_runnable() {
                let queue = if receipts.is_empty() { &mut self.run_queue } else { &mut served_ids };
                queue.push(id);
            }
            if !receipts.is_empty() {
                self.receipts.push_back((draft.height(), id, receipts));
            }
        }
        self.run_queue.append(&mut served_ids);
    }
}
