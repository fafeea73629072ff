//! Builds this node's chain from its publish sessions, and issues their receipts.
//!
//! The client with the fewest bytes in flight goes first. Its sessions take turns by self-clocked
//! fair queueing, so a short queue overtakes long ones and none starves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::admission::Draft;
use super::backpressure::{Backpressure, MIN_BACKLOG_AGE};
use super::clearance::{CheckSender, Claim, Clearance};
use super::handover::Handovers;
use super::session::{OVERLOAD_TIMEOUT, Pause, Session};
use super::wait_list::WaitList;
use crate::crypto::SigningKey;
use crate::replica::broadcast::pacer::Pacer;
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::{CHAIN_UNSYNCED_BYTES, Outbox, OwnMessage};
use crate::state::DurableState;
use crate::state::record::{Delivery, Record};
use crate::types::ids::{Height, NodeId};
use crate::types::names::{ProducerKey, ProducerName};
use crate::types::output::{ClientId, Output, Receipt, RefusalReason, SessionEvent, SessionId};
use crate::types::submission::Submission;
use crate::wire::PeerMessage;
use crate::wire::link::MIN_STRIPED_BYTES;
use crate::wire::number_check::{CheckKind, NumberCheck};

/// D4: how long an idle node lets its firm's fingerprints accumulate before it sends an empty
/// batch. They are then released before their segment is deleted.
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
const MIN_SPLIT_BYTES: usize = 3 * MIN_STRIPED_BYTES;

#[derive(Clone, Copy, Debug)]
struct Turn {
    session: SessionId,
    client: ClientId,
    /// The virtual time at which the turn would end, in bytes.
    finish_time: u64,
}

/// D6: what a node responds to a request for one producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Answer {
    Denied,
    /// It counts only together with the answers of all other siblings.
    Yielded,
    Granted,
}

/// One session's messages in one undelivered batch.
#[derive(Clone, Debug)]
struct Admission {
    admitted_at: Duration,
    height: Height,
    session: SessionId,
    client: ClientId,
    size_bytes: usize,
    receipts: Vec<Receipt>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Batcher {
    sessions: BTreeMap<SessionId, (ClientId, Session)>,
    /// The sessions that have a clearance.
    sessions_by_producer: BTreeSet<(ProducerKey, SessionId)>,
    /// S2: whether the log holds everything that this node has sent.
    pub(crate) is_log_complete: bool,
    /// One turn per runnable session.
    run_queue: Vec<Turn>,
    /// The highest finish time that has been served.
    virtual_time: u64,
    wait_list: WaitList,
    has_siblings: bool,
    check_sender: CheckSender,
    backpressure: Backpressure,
    handovers: Handovers,
    /// O6: these take no further submission until the driver closes them.
    aborted_sessions: BTreeSet<SessionId>,
    was_writer: bool,
    had_outage: bool,
    queued_bytes: usize,
    max_queued_bytes: usize,
    /// Lowest height first.
    admissions: VecDeque<Admission>,
    /// The sum of each client's `admissions`.
    in_flight_bytes: BTreeMap<ClientId, usize>,
    /// When the throttle first held back messages since `run_queue` was last empty.
    throttled_since: Option<Duration>,
    is_striping: bool,
    drafted_at: Duration,
    next_draft_at: Duration,
    /// D6: limits `next_draft_at`, because a batch interval can outlast a reservation.
    draft_deadline: Option<Duration>,
    /// Whether the draft at `drafted_at` became a batch.
    has_sent_draft: bool,
    empty_batch_at: Option<Duration>,
}

impl Batcher {
    pub(crate) fn new(
        max_queued_bytes: usize,
        is_striping: bool,
        nonce: u128,
        state: &DurableState,
    ) -> Self {
        let has_siblings = state.committee().get_firm_of(state.node()).len() > 1;
        let check_sender = CheckSender::new(nonce, state);
        Self { max_queued_bytes, is_striping, has_siblings, check_sender, ..Self::default() }
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(crate) fn handle_submission(&mut self, id: SessionId, submission: Submission) {
        if self.aborted_sessions.contains(&id) {
            return;
        }
        let has_capacity = self.queued_bytes < self.max_queued_bytes;
        self.sessions.entry(id).or_insert_with(|| {
            let clearance = Clearance::new(&submission).filter(|_| self.has_siblings);
            self.sessions_by_producer.extend(clearance.as_ref().map(|it| (it.producer(), id)));
            (submission.client, Session::new(clearance))
        });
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
            self.handovers.remove(id);
            if let Some(clearance) = session.clearance {
                self.sessions_by_producer.remove(&(clearance.producer(), id));
            }
        }
    }

    /// O5: the siblings that have not responded to a check for a producer that moves from them,
    /// each with the time of the last such request.
    pub(crate) fn awaited_siblings(&mut self) -> &mut BTreeMap<NodeId, Duration> {
        &mut self.check_sender.awaited_siblings
    }

    pub(crate) fn handle_disconnected(&mut self, peer: NodeId) {
        self.check_sender.reservations.handle_disconnected(peer);
    }

    pub(crate) fn handle_late_input(&mut self, now: Duration, peer: NodeId, state: &DurableState) {
        self.check_sender.reservations.handle_late_input(now, peer, state);
    }

    pub(crate) fn handle_wall_clock(&mut self, now: Duration, unix_ms: u64) {
        self.check_sender.reservations.handle_wall_clock(now, unix_ms);
    }

    /// D6
    pub(crate) fn handle_check(
        &mut self,
        now: Duration,
        peer: NodeId,
        check: NumberCheck,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let (round, numbers, has_yielded, is_granted) = match check {
            NumberCheck::Request { round, kind, producers, incarnation } => {
                self.check_sender.reservations.handle_incarnation(peer, incarnation);
                let mut parts = BTreeMap::<_, Vec<_>>::new();
                for (id, producer) in producers {
                    let answer = self.answer_request(now, peer, producer, kind, state);
                    let number = state.get_sibling_number(peer, producer);
                    parts.entry(answer).or_default().push((id, number));
                }
                for (answer, numbers) in parts {
                    let has_yielded = answer == Answer::Yielded;
                    let response = match answer {
                        Answer::Granted => NumberCheck::Response { round, numbers },
                        _ => NumberCheck::Denied { round, numbers, has_yielded },
                    };
                    outbox.send_immediately(peer, PeerMessage::NumberCheck(response));
                }
                return;
            }
            NumberCheck::Response { round, numbers } => (round, numbers, true, true),
            NumberCheck::Denied { round, numbers, has_yielded } => {
                (round, numbers, has_yielded, false)
            }
        };
        if let Some(round) = self.check_sender.accept_response(peer, round) {
            let claims = (numbers.into_iter())
                .map(|(id, number)| (id, Claim { round, number, has_yielded, is_granted }));
            self.handle_claims(now, peer, claims, state);
        }
    }

    fn answer_request(
        &mut self,
        now: Duration,
        peer: NodeId,
        producer: ProducerKey,
        kind: CheckKind,
        state: &DurableState,
    ) -> Answer {
        self.check_sender.reservations.handle_request(now, peer, producer, kind, state);
        let is_sibling = state.committee().get_firm_of(state.node()).contains(&peer);
        if kind == CheckKind::Query {
            Answer::Granted
        } else if is_sibling && !self.try_yield(now, peer, producer, kind, state) {
            Answer::Denied
        } else if self.check_sender.reservations.try_grant(now, peer, producer, kind, state) {
            Answer::Granted
        } else if is_sibling {
            Answer::Yielded
        } else {
            Answer::Denied
        }
    }

    /// Gives up this node's reservations of `producer`, unless it goes before `sibling`: by its ID
    /// at first, and by its turn once it has had to retry.
    fn try_yield(
        &mut self,
        now: Duration,
        sibling: NodeId,
        producer: ProducerKey,
        kind: CheckKind,
        state: &DurableState,
    ) -> bool {
        let (node, committee) = (state.node(), state.committee());
        let keys = (producer, SessionId(0))..=(producer, SessionId(u64::MAX));
        let mut ids = BTreeSet::from_iter(self.sessions_by_producer.range(keys).map(|it| it.1));
        let clearances = || ids.iter().flat_map(|id| &self.sessions[id].1.clearance);
        let reservations = &mut self.check_sender.reservations;
        let has_priority = if reservations.is_contender(now, node, producer, state) {
            reservations.has_earlier_turn(now, node, sibling, committee)
        } else {
            node < sibling && clearances().any(Clearance::is_waiting)
        };
        if has_priority
            || clearances().any(|it| it.is_about_to_send(now))
            || !reservations.try_yield(now, sibling, producer, kind, committee)
        {
            return false;
        }
        ids.retain(|id| {
            let (_, session) = self.sessions.get_mut(id).expect("an indexed session is open");
            session.clearance.iter_mut().for_each(Clearance::cancel_reservation);
            session.is_awaiting_clearance()
        });
        self.wake_sessions(ids);
        true
    }

    fn handle_claims(
        &mut self,
        now: Duration,
        peer: NodeId,
        claims: impl Iterator<Item = (SessionId, Claim)>,
        state: &DurableState,
    ) {
        let passed = claims.filter_map(|(id, claim)| {
            let clearance = self.sessions.get_mut(&id)?.1.clearance.as_mut()?;
            let reservations = &mut self.check_sender.reservations;
            clearance.handle_claim(now, peer, claim, reservations, state).then_some(id)
        });
        let ids = BTreeSet::from_iter(passed);
        let clearances = ids.iter().flat_map(|id| &self.sessions[id].1.clearance);
        self.draft_deadline =
            clearances.filter_map(|it| it.get_turn_deadline(now)).chain(self.draft_deadline).min();
        // A draft that only started checks does not count against the batch interval.
        if !ids.is_empty() && !self.has_sent_draft {
            self.next_draft_at = self.drafted_at;
        }
        self.wake_sessions(ids);
    }

    fn renew_clearances(&mut self, now: Duration, state: &DurableState) {
        let clearances = (self.sessions.iter_mut())
            .filter_map(|(&id, (_, session))| Some((id, session.clearance.as_mut()?)));
        if self.check_sender.renew_clearances(now, clearances, state) {
            // A sibling's batch that a session waits for may be forked or superseded by now.
            let waiting = self.sessions.iter().filter(|(_, (_, it))| it.is_awaiting_clearance());
            self.wake_sessions(waiting.map(|(&id, _)| id).collect());
        }
    }

    /// Wakes the sessions that wait for `delivery`, which `state` has not applied yet.
    pub(crate) fn handle_delivery(&mut self, delivery: &Delivery, state: &DurableState) {
        if let Some(batch) = state.get_chain(delivery.chain).get_pending(delivery.height) {
            let (header, runs) = (&batch.header, &batch.summary.runs);
            if self.has_siblings && delivery.is_own_firm {
                self.handovers.handle_delivery(runs);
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
        let timeouts = [
            self.get_draft_timeout(),
            self.check_sender.get_timeout(),
            self.handovers.get_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn get_draft_timeout(&self) -> Option<Duration> {
        let runnable_at = (!self.run_queue.is_empty()).then_some(Duration::ZERO);
        let due_times = [runnable_at, self.empty_batch_at, self.wait_list.get_first_deadline()];
        let next_draft_at = self.next_draft_at.min(self.draft_deadline.unwrap_or(Duration::MAX));
        Some(due_times.into_iter().flatten().min()?.max(next_draft_at))
    }

    /// O6: ends every reservation, and each session that has an undelivered batch. Another writer may
    /// replace that, so the IDs in its receipts can come to name other messages.
    fn abort_sessions(&mut self, outbox: &mut Outbox) {
        let clearances = self.sessions.values_mut().filter_map(|it| it.1.clearance.as_mut());
        clearances.for_each(Clearance::cancel_reservation);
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

    pub(crate) fn issue_receipts(
        &mut self,
        now: Duration,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        // A writer's chain ends with the batch that it signed last, so a height implies a digest.
        let is_writer = state.is_writer();
        if std::mem::replace(&mut self.was_writer, is_writer) && !is_writer {
            self.abort_sessions(outbox);
        }
        self.handovers.advance(now, state);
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
                let event = SessionEvent::Certified(receipts);
                self.handovers.push_event(
                    now,
                    id,
                    session.clearance.as_ref(),
                    event,
                    state,
                    outbox,
                );
            }
        }
    }

    /// Ends a step: sends its checks (D6), and the events that need not wait any longer (D7).
    pub(crate) fn flush_outputs(
        &mut self,
        now: Duration,
        tally: &Tally,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        self.check_sender.send_requests(now, state, outbox);
        // A suspension also ends without a draft.
        self.backpressure.advance(now, &self.in_flight_bytes);
        let has_lease =
            |id| self.sessions[&id].1.clearance.as_ref().is_some_and(|it| it.has_lease(now));
        self.handovers.release_events(now, has_lease, tally, state, outbox);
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
        // An outage refuses the waiting sessions too, so that their clients can fail over.
        let wake_time = if outage.is_some() && !self.had_outage { Duration::MAX } else { now };
        self.had_outage = outage.is_some();
        self.wake_sessions(self.wait_list.list_expired(wake_time));
        self.check_sender.reservations.advance(now, state.committee());
        if self.check_sender.reservations.remove_fenced_nodes(state) {
            let clearances = self.sessions.values_mut().filter_map(|it| it.1.clearance.as_mut());
            self.check_sender.restart_checks(now, clearances);
        }
        self.renew_clearances(now, state);
        // D4, G4: empty batches release the fingerprints that cause these outages.
        let may_send = matches!(
            outage,
            None | Some(
                RefusalReason::DiskFull { .. }
                    | RefusalReason::ShareExceeded { .. }
                    | RefusalReason::LimitReached(_)
            )
        );
        let is_empty_batch_needed = may_send && state.is_holding_firm_state();
        self.empty_batch_at =
            is_empty_batch_needed.then(|| self.empty_batch_at.unwrap_or(now + EMPTY_BATCH_DELAY));
        if self.get_draft_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        (self.drafted_at, self.next_draft_at, self.has_sent_draft) =
            (now, now + pacer.batch_interval(), false);
        self.draft_deadline = None;
        let split_bytes = self.choose_split_bytes(state);
        loop {
            let mut draft = Draft::new(state, outage.clone(), self.is_log_complete);
            draft.limit_body(outbox.space.get_publishable_bytes(state));
            draft.split_at(split_bytes);
            let unsynced_bytes =
                state.own_chain().count_pending_bytes_after(outbox.durable_index());
            let is_throttled = pacer.throttle.is_throttled(state.node(), state);
            if is_throttled {
                self.shed_backlog(now);
            }
            if unsynced_bytes >= CHAIN_UNSYNCED_BYTES || is_throttled {
                draft.mark_full();
            }
            self.fill_draft(now, &mut draft, outbox);
            let is_full = draft.is_full();
            if draft.is_empty() && (is_full || self.empty_batch_at.is_none_or(|time| now < time)) {
                return;
            }
            let batch = Arc::new(draft.seal(key));
            // D5: a message of this node's own chain can be required before it is delivered.
            let (header, runs) = (batch.header(), &batch.summary.runs);
            self.wake_sessions(self.wait_list.list_satisfied(state.committee(), header, runs));
            let index = outbox.append_record(state, Record::Batch(Arc::clone(&batch)));
            outbox.push_own_message(OwnMessage::Batch(batch, index));
            (self.empty_batch_at, self.has_sent_draft) = (None, true);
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
        let split_count = (self.queued_bytes / MIN_SPLIT_BYTES).min(MAX_SPLIT_COUNT);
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

    fn fill_draft(&mut self, now: Duration, draft: &mut Draft, outbox: &mut Outbox) {
        let window_bytes = draft.state().committee().get_window_bytes();
        let reserve_bytes = window_bytes / WINDOW_RESERVE_DIVISOR;
        let is_in_reserve =
            draft.state().own_chain().pending_bytes() + reserve_bytes > window_bytes;
        let mut turns = std::mem::take(&mut self.run_queue);
        turns.sort_by_key(|turn| (self.get_in_flight_bytes(turn.client), turn.finish_time));
        self.backpressure.advance(now, &self.in_flight_bytes);
        let is_suspended = |batcher: &Self, turn: &Turn| {
            batcher.backpressure.is_suspended(turn.client)
                && batcher.sessions[&turn.session].1.clearance.is_none()
        };
        turns.sort_by_key(|turn| is_suspended(self, turn));
        for turn in turns {
            if is_suspended(self, &turn) {
                draft.mark_full();
            }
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
        let (state, producer) =
            (draft.state(), session.clearance.as_ref().map(Clearance::producer));
        match session.fill_draft(now, draft, &mut receipts) {
            Some(Pause::Event(event)) => {
                if let (SessionEvent::Compare(_), Some(clearance)) =
                    (&event, &mut session.clearance)
                    && self.is_log_complete
                {
                    self.check_sender.request_lease(now, id, clearance, draft.state());
                }
                if let (SessionEvent::Refused(refusal), Some(producer)) = (&event, producer)
                    && refusal.reason == RefusalReason::NumberUnconfirmed
                    && self
                        .admissions
                        .front()
                        .is_some_and(|it| now >= it.admitted_at + MIN_BACKLOG_AGE)
                {
                    self.backpressure.handle_refusal(
                        now,
                        producer,
                        &self.in_flight_bytes,
                        &self.check_sender,
                        state,
                    );
                }
                let clearance = session.clearance.as_ref();
                self.handovers.push_event(now, id, clearance, event, draft.state(), outbox);
            }
            Some(Pause::Wait(wait)) => self.wait_list.insert(id, wait),
            None => {}
        }
        // S2: a check counts this node, which may have forgotten acks and yields.
        if let Some(clearance) = session.clearance.as_mut().filter(|_| self.is_log_complete) {
            self.check_sender.request_clearance(now, id, clearance, draft.state());
        }
        let size_bytes = old_bytes - session.queued_bytes();
        self.queued_bytes -= size_bytes;
        if !receipts.is_empty() {
            if let Some(producer) = producer {
                self.backpressure.handle_admission(producer);
            }
            self.virtual_time = self.virtual_time.max(turn.finish_time);
            turn.finish_time = self.virtual_time + session.count_turn_bytes();
            *self.in_flight_bytes.entry(client).or_default() += size_bytes;
            let height = draft.height();
            self.admissions.push_back(Admission {
                admitted_at: now,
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
