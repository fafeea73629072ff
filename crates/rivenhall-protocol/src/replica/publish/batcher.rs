//! Builds this node's chain from its publish sessions, and issues their receipts.
//!
//! The client with the fewest bytes in flight goes first. Its sessions take turns by self-clocked
//! fair queueing, so a short queue overtakes long ones and none starves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::admission::Draft;
use super::session::{OVERLOAD_TIMEOUT, Pause, Session};
use super::transfers::{Drain, Transfers};
use super::wait_list::WaitList;
use crate::crypto::SigningKey;
use crate::replica::broadcast::pacer::Pacer;
use crate::replica::outbox::{Outbox, OwnMessage};
use crate::state::DurableState;
use crate::state::record::{Delivery, Record};
use crate::types::batch::VerifiedBatch;
use crate::types::counters::Counter;
use crate::types::ids::{Height, NodeId};
use crate::types::names::ProducerName;
use crate::types::output::{ClientId, Output, Receipt, RefusalReason, SessionEvent, SessionId};
use crate::types::submission::Submission;
use crate::types::token::{Token, TokenChanges};
use crate::wire::link::get_min_striped_bytes;

/// O9: how long a new expiry time waits for a message, before an empty batch carries it.
const EMPTY_BATCH_DELAY: Duration = Duration::from_secs(1);

/// The last eighth of the window is only for clients that have less than that in flight, so that
/// they need not wait for a flooding client's round trip.
const WINDOW_RESERVE_DIVISOR: usize = 8;

/// A backlog is sent in batches of this size, which stay in the CPU's cache while they are copied,
/// decrypted and hashed. Half of the default `window_batches` of them fill `window_bytes`.
const TARGET_BATCH_BYTES: usize = 256 << 10;

/// R6: a hot sender splits an interval's messages into batches for several stripes, so that no
/// connection carries a burst. At 10 ms intervals, four fill half of the default window in 320 ms.
const MAX_SPLIT_COUNT: usize = 4;
const MIN_SPLIT_BYTES: usize = 48 << 10;

#[derive(Clone, Copy, Debug)]
struct Turn {
    session: SessionId,
    client: ClientId,
    /// The virtual time at which the turn would end, in bytes.
    finish_time: u64,
}

/// One session's messages in one undelivered batch.
#[derive(Clone, Debug)]
struct Admission {
    height: Height,
    session: SessionId,
    client: ClientId,
    size_bytes: usize,
    receipts: Vec<Receipt>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Batcher {
    sessions: BTreeMap<SessionId, (ClientId, Session)>,
    /// S2: whether the log holds everything that this node has sent.
    pub(crate) is_log_complete: bool,
    /// One turn per runnable session.
    run_queue: Vec<Turn>,
    /// The highest finish time that has been served.
    virtual_time: u64,
    wait_list: WaitList,
    transfers: Transfers,
    drain: Option<Drain>,
    /// O3: the sessions in `wait_list` that lack a token.
    token_waiters: BTreeSet<SessionId>,
    /// O8: the sessions in `wait_list` that wait for `verified_at` to rise.
    probe_waiters: BTreeSet<SessionId>,
    is_probe_needed: bool,
    /// C1: this node has delivered all that `q-1` peers had delivered at this time.
    verified_at: Option<Duration>,
    /// O6: these take no further submission until the driver closes them.
    aborted_sessions: BTreeSet<SessionId>,
    was_writer: bool,
    had_outage: bool,
    /// O3: whether this node may sign a batch without a message.
    pub(crate) may_transfer: bool,
    queued_bytes: usize,
    max_queued_bytes: usize,
    /// Lowest height first.
    admissions: VecDeque<Admission>,
    /// The sum of each client's `admissions`.
    in_flight_bytes: BTreeMap<ClientId, usize>,
    /// When the throttle first held back messages since `run_queue` was last empty.
    throttled_since: Option<Duration>,
    is_striping: bool,
    /// The last reading of the wall clock.
    pub(crate) unix_ms: u64,
    drafted_at: Duration,
    next_draft_at: Duration,
    empty_batch_at: Option<Duration>,
}

impl Batcher {
    pub(crate) fn new(max_queued_bytes: usize, is_striping: bool) -> Self {
        Self { max_queued_bytes, is_striping, ..Self::default() }
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(crate) fn handle_submission(&mut self, id: SessionId, submission: Submission) {
        if self.aborted_sessions.contains(&id) {
            return;
        }
        let has_capacity = self.queued_bytes < self.max_queued_bytes;
        self.sessions.entry(id).or_insert_with(|| (submission.client, Session::default()));
        self.update_session(id, |session| session.push_submission(submission, has_capacity));
    }

    pub(crate) fn handle_overflow(
        &mut self,
        id: SessionId,
        producer: ProducerName,
        first_number: u64,
    ) {
        self.update_session(id, |session| session.mark_overflow(producer, first_number));
    }

    pub(crate) fn resume_session(&mut self, id: SessionId) {
        self.update_session(id, Session::resume);
    }

    pub(crate) fn close_session(&mut self, id: SessionId) {
        self.aborted_sessions.remove(&id);
        if let Some((_, session)) = self.sessions.remove(&id) {
            self.queued_bytes -= session.queued_bytes();
            self.run_queue.retain(|turn| turn.session != id);
            self.wait_list.remove(id);
            self.token_waiters.remove(&id);
            self.probe_waiters.remove(&id);
        }
    }

    /// O3: transfers every token to `recipient` after the queued messages, and then refuses new ones.
    pub(crate) fn start_drain(&mut self, recipient: NodeId) {
        self.drain.get_or_insert(Drain::Due { recipient });
    }

    /// Whether the transfer of [`Self::start_drain`] is undelivered, and can still be delivered.
    pub(crate) fn is_draining(&self, state: &DurableState) -> bool {
        self.may_transfer
            && self.drain.is_some_and(|drain| match drain {
                Drain::Due { .. } => true,
                Drain::Sent(height) => state.own_chain().delivered_height() < height,
            })
    }

    /// O8: this follows [`Self::advance`] in a step, so the sessions that it wakes run in the next.
    pub(crate) fn handle_probe_time(&mut self, now: Duration, verified_at: Option<Duration>) {
        if std::mem::replace(&mut self.verified_at, verified_at) < verified_at
            && !self.probe_waiters.is_empty()
        {
            self.next_draft_at = self.next_draft_at.max(now + Duration::from_micros(1));
            let waiters = std::mem::take(&mut self.probe_waiters);
            self.wake_sessions(waiters);
        }
    }

    /// O8: whether a session has begun to wait for a probe since the last call.
    pub(crate) fn take_probe_request(&mut self) -> bool {
        std::mem::take(&mut self.is_probe_needed)
    }

    /// O5
    pub(crate) fn list_awaited_owners(
        &self,
        now: Duration,
        state: &DurableState,
    ) -> BTreeMap<NodeId, Token> {
        self.transfers.list_awaited_owners(now, state)
    }

    pub(crate) fn handle_peer_batch(
        &mut self,
        now: Duration,
        batch: &VerifiedBatch,
        state: &DurableState,
    ) {
        self.transfers.handle_batch(now, batch, state);
    }

    /// Wakes the sessions that wait for `delivery`, which `state` has not applied yet.
    pub(crate) fn handle_delivery(&mut self, delivery: &Delivery, state: &DurableState) {
        if let Some(batch) = state.get_chain(delivery.chain).get_pending(delivery.height) {
            let (header, runs) = (&batch.header, &batch.summary.runs);
            if delivery.is_own_firm && (header.is_control() || header.is_opening()) {
                self.transfers.schedule_check();
                let waiters = std::mem::take(&mut self.token_waiters);
                self.wake_sessions(waiters);
            }
            self.wake_sessions(self.wait_list.list_satisfied(state.committee(), header, runs));
        }
    }

    fn wake_sessions(&mut self, ids: BTreeSet<SessionId>) {
        for id in ids {
            self.wait_list.remove(id);
            self.update_session(id, Session::wake);
        }
    }

    /// Applies a change that can add queued bytes or make the session runnable.
    fn update_session(&mut self, id: SessionId, update: impl FnOnce(&mut Session)) {
        let Some((client, session)) = self.sessions.get_mut(&id) else { return };
        let (was_runnable, old_bytes) = (session.is_runnable(), session.queued_bytes());
        update(session);
        self.queued_bytes += session.queued_bytes() - old_bytes;
        if session.is_runnable() && !was_runnable {
            let finish_time = self.virtual_time + session.count_turn_bytes();
            self.run_queue.push(Turn { session: id, client: *client, finish_time });
        }
    }

    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        let runnable_at = (!self.run_queue.is_empty()).then_some(Duration::ZERO);
        let control_at = match self.drain {
            Some(Drain::Due { .. }) if self.is_queue_drained() => Some(Duration::ZERO),
            Some(Drain::Sent(_)) => None,
            _ => self.transfers.get_timeout(),
        };
        let control_at = control_at.filter(|_| self.may_transfer);
        let due_times =
            [runnable_at, self.empty_batch_at, self.wait_list.get_first_deadline(), control_at];
        Some(due_times.into_iter().flatten().min()?.max(self.next_draft_at))
    }

    /// O6: ends each session that has an undelivered batch. Another writer may
    /// replace that, so the IDs in its receipts can come to name other messages.
    fn abort_sessions(&mut self, outbox: &mut Outbox) {
        self.in_flight_bytes.clear();
        for Admission { session: id, .. } in std::mem::take(&mut self.admissions) {
            if !self.sessions.contains_key(&id) {
                continue;
            }
            self.close_session(id);
            self.aborted_sessions.insert(id);
            outbox.confirmations.remove_session(id);
            outbox.push_output(Output::Session(id, SessionEvent::Aborted));
        }
    }

    pub(crate) fn issue_receipts(&mut self, state: &DurableState, outbox: &mut Outbox) {
        // A writer's chain ends with the batch that it signed last, so a height implies a digest.
        let is_writer = state.is_writer();
        match (std::mem::replace(&mut self.was_writer, is_writer), is_writer) {
            (true, false) => self.abort_sessions(outbox),
            // O6: the opening may have dropped an original for which a retry waits.
            (false, true) => self.wake_sessions(self.wait_list.list_expired(Duration::MAX)),
            _ => {}
        }
        let delivered_height = state.own_chain().delivered_height();
        while let Some(Admission { session: id, client, size_bytes, receipts, .. }) =
            self.admissions.pop_front_if(|admission| admission.height <= delivered_height)
        {
            match self.get_in_flight_bytes(client) - size_bytes {
                0 => self.in_flight_bytes.remove(&client),
                remaining_bytes => self.in_flight_bytes.insert(client, remaining_bytes),
            };
            if let Some((_, session)) = self.sessions.get_mut(&id) {
                session.handle_certified(receipts.len());
                outbox.push_output(Output::Session(id, SessionEvent::Certified(receipts)));
            }
        }
    }

    /// Makes a batch due with the next ack, so that both share their writes.
    pub(crate) fn align_with_ack(&mut self, acked_at: Option<Duration>, pacer: &Pacer) {
        let Some(acked_at) = acked_at else { return };
        let (batch_at, ack_at) =
            (acked_at + pacer.batch_interval(), acked_at + pacer.ack_interval());
        if self.drafted_at <= acked_at {
            self.next_draft_at = batch_at;
        } else if (batch_at..ack_at).contains(&self.drafted_at) {
            self.next_draft_at = self.next_draft_at.min(ack_at);
        }
    }

    /// Sends a batch at once when idle. Under load it sends one per interval, or as many as
    /// the queued messages fill.
    pub(crate) fn advance(
        &mut self,
        now: Duration,
        pacer: &Pacer,
        outage: Option<RefusalReason>,
        key: &SigningKey,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let is_drained = matches!(self.drain, Some(Drain::Sent(_)));
        let outage = outage.or(is_drained.then_some(RefusalReason::NumberUnconfirmed));
        // An outage refuses the waiting sessions too, so that their clients can fail over.
        let wake_time = if outage.is_some() && !self.had_outage { Duration::MAX } else { now };
        self.had_outage = outage.is_some();
        self.wake_sessions(self.wait_list.list_expired(wake_time));
        self.may_transfer &= !matches!(outage, Some(RefusalReason::NoQuorum { .. }));
        let is_empty_batch_needed = self.may_transfer && state.is_expiry_unsent();
        self.empty_batch_at =
            is_empty_batch_needed.then(|| self.empty_batch_at.unwrap_or(now + EMPTY_BATCH_DELAY));
        if self.may_transfer && state.is_own_cut_due() {
            self.empty_batch_at = Some(now);
        }
        if self.get_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        (self.drafted_at, self.next_draft_at) = (now, now + pacer.batch_interval());
        self.send_messages(now, pacer, outage, key, state, outbox);
        if self.may_transfer
            && let draft = Draft::new(state, None, true)
            && !draft.is_full()
            && let Some(changes) = self.take_changes(now, draft.height(), state)
        {
            outbox.counters.check(changes.transfers.is_empty(), Counter::TokensTransferred);
            send_batch(Arc::new(draft.seal_control(&changes, key)), state, outbox);
        }
    }

    /// The body of a control batch at `height`, if one is due.
    fn take_changes(
        &mut self,
        now: Duration,
        height: Height,
        state: &DurableState,
    ) -> Option<TokenChanges> {
        match self.drain {
            Some(Drain::Due { recipient }) if self.is_queue_drained() => {
                self.drain = Some(Drain::Sent(height));
                let transfers = [(Token::All, recipient)].into();
                Some(TokenChanges { transfers, ..TokenChanges::default() })
            }
            Some(Drain::Sent(_)) => None,
            _ => self.transfers.take_changes(now, state),
        }
    }

    /// Whether the only queued messages are those that wait for a token.
    fn is_queue_drained(&self) -> bool {
        (self.sessions.iter()).all(|(id, (_, session))| {
            session.queued_bytes() == 0 || self.token_waiters.contains(id)
        })
    }

    fn send_messages(
        &mut self,
        now: Duration,
        pacer: &Pacer,
        outage: Option<RefusalReason>,
        key: &SigningKey,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let split_bytes = self.choose_split_bytes(state);
        let window_bytes = pacer.throttle.get_usable_window_bytes(state);
        loop {
            let mut draft = Draft::new(state, outage.clone(), self.is_log_complete);
            draft.limit_body(outbox.space.get_publishable_bytes(state));
            draft.limit_body(window_bytes.saturating_sub(state.own_chain().pending_bytes()));
            draft.split_at(split_bytes);
            let unsynced_bytes =
                state.own_chain().count_pending_bytes_after(outbox.durable_index());
            let is_throttled = pacer.throttle.is_throttled(state.node(), state);
            if is_throttled {
                self.shed_backlog(now);
            }
            if unsynced_bytes >= outbox.get_max_own_unsynced_bytes() || is_throttled {
                draft.mark_full();
            }
            self.fill_draft(now, window_bytes, &mut draft, outbox);
            let is_full = draft.is_full();
            if draft.is_empty() && (is_full || self.empty_batch_at.is_none_or(|time| now < time)) {
                return;
            }
            let batch = Arc::new(draft.with_timestamp(self.unix_ms).seal(key));
            // D5: a message of this node's own chain can be required before it is delivered.
            let (header, runs) = (batch.header(), &batch.summary.runs);
            self.wake_sessions(self.wait_list.list_satisfied(state.committee(), header, runs));
            send_batch(batch, state, outbox);
            self.empty_batch_at = None;
            if !is_full {
                return;
            }
        }
    }

    /// C2: refuses the session with the largest backlog whenever the queue has not drained for a
    /// timeout, so that its client can tell overload from a slow committee.
    fn shed_backlog(&mut self, now: Duration) {
        if now < *self.throttled_since.get_or_insert(now) + OVERLOAD_TIMEOUT {
            return;
        }
        self.throttled_since = None;
        let sessions = self.sessions.values_mut().map(|(_, session)| session);
        if let Some(session) =
            sessions.filter(|it| it.is_awaiting_capacity()).max_by_key(|it| it.queued_bytes())
        {
            self.queued_bytes -= session.queued_bytes();
            session.discard_queue();
        }
    }

    fn choose_split_bytes(&self, state: &DurableState) -> usize {
        let min_bytes =
            MIN_SPLIT_BYTES.max(get_min_striped_bytes(state.committee().size()) * 5 / 4);
        let split_count = (self.queued_bytes / min_bytes).min(MAX_SPLIT_COUNT);
        let has_capacity =
            state.own_chain().pending_count() < state.committee().limits().window_batches / 2;
        if !has_capacity {
            usize::MAX
        } else if self.is_striping && split_count > 1 {
            self.queued_bytes.div_ceil(split_count).min(TARGET_BATCH_BYTES)
        } else {
            TARGET_BATCH_BYTES
        }
    }

    fn fill_draft(
        &mut self,
        now: Duration,
        window_bytes: usize,
        draft: &mut Draft,
        outbox: &mut Outbox,
    ) {
        let reserve_bytes = window_bytes / WINDOW_RESERVE_DIVISOR;
        let is_in_reserve =
            draft.state().own_chain().pending_bytes() + reserve_bytes > window_bytes;
        let mut turns = std::mem::take(&mut self.run_queue);
        turns.sort_by_key(|turn| (self.get_in_flight_bytes(turn.client), turn.finish_time));
        for turn in turns {
            if is_in_reserve && self.get_in_flight_bytes(turn.client) > reserve_bytes {
                draft.mark_full();
            }
            self.serve_turn(now, turn, draft, outbox);
        }
        self.throttled_since.take_if(|_| self.run_queue.is_empty());
    }

    fn serve_turn(
        &mut self,
        now: Duration,
        mut turn: Turn,
        draft: &mut Draft,
        outbox: &mut Outbox,
    ) {
        let Turn { session: id, client, .. } = turn;
        let (_, session) = self.sessions.get_mut(&id).expect("a runnable session is open");
        let (old_bytes, mut receipts) = (session.queued_bytes(), Vec::new());
        match session.fill_draft(now, self.verified_at, draft, &mut receipts) {
            Some(Pause::Event(event)) => outbox.push_output(Output::Session(id, event)),
            Some(Pause::Wait(wait)) => self.wait_list.insert(id, wait),
            None => {}
        }
        if let Some(token) = session.missing_token.take() {
            self.transfers.insert_need(now, token);
            self.token_waiters.insert(id);
        }
        if std::mem::take(&mut session.is_awaiting_probe) {
            self.probe_waiters.insert(id);
            self.is_probe_needed = true;
        }
        let size_bytes = old_bytes - session.queued_bytes();
        self.queued_bytes -= size_bytes;
        if !receipts.is_empty() {
            self.virtual_time = self.virtual_time.max(turn.finish_time);
            turn.finish_time = self.virtual_time + session.count_turn_bytes();
            *self.in_flight_bytes.entry(client).or_default() += size_bytes;
            let height = draft.height();
            self.admissions.push_back(Admission {
                height,
                session: id,
                client,
                size_bytes,
                receipts,
            });
        }
        if session.is_runnable() {
            self.run_queue.push(turn);
        }
    }

    fn get_in_flight_bytes(&self, client: ClientId) -> usize {
        self.in_flight_bytes.get(&client).copied().unwrap_or(0)
    }
}

fn send_batch(batch: Arc<VerifiedBatch>, state: &mut DurableState, outbox: &mut Outbox) {
    let index = outbox.append_record(state, Record::Batch(Arc::clone(&batch)));
    outbox.push_own_message(OwnMessage::Batch(batch, index));
}
