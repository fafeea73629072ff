//! D6: makes sure that no sibling has sent a named producer's number, or is about to, before this
//! node uses it.
//!
//! A *check* asks peers for the producer's highest number on the siblings' chains, which *confirms*
//! the next free number. To send, the check must also *reserve* the producer: all siblings yield it,
//! or a quorum grants it. A reservation expires. It covers the messages that were queued at the
//! check's start, and includes a *lease*, under which a session continues without a round trip.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::reservations::Reservations;
use crate::membership::committee::Committee;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::ids::NodeId;
use crate::types::names::ProducerKey;
use crate::types::output::SessionId;
use crate::types::submission::Submission;
use crate::wire::PeerMessage;
use crate::wire::number_check::{CheckKind, CheckRound, NumberCheck};

/// From the request. It is also the longest delay of a receipt without a lease (D7).
///
/// While a sibling is silent or slow, every renewal goes to all peers. So the lease is 1 s up to 192
/// nodes, 2 s at 256 and 3 s at 1,000.
pub(super) fn get_lease_duration(committee: &Committee) -> Duration {
    Duration::from_secs(1) * (1 + committee.period_factor().ilog(4))
}

/// From the request. A retry lasts longer, so that a round trip may exceed a lease.
pub(super) fn get_reservation_duration(kind: CheckKind, committee: &Committee) -> Duration {
    match kind {
        CheckKind::Query => Duration::ZERO,
        CheckKind::Reserve => get_lease_duration(committee),
        CheckKind::Retry => 2 * get_lease_duration(committee),
    }
}

/// A lease outlasts a renewal that a failed sibling leaves unanswered, and a worldwide round trip to
/// a quorum after that.
const RENEWALS_PER_LEASE: u32 = 3;

#[derive(Clone, Copy, Debug, Default)]
struct Reservation {
    /// The numbers below it may be sent until `expires_at`.
    end_number: u64,
    expires_at: Duration,
    lease_expires_at: Duration,
}

#[derive(Clone, Debug)]
struct Check {
    /// One above the last number that was queued at its start.
    end_number: u64,
    is_reserving: bool,
    started_at: Duration,
    first_round_index: u64,
    /// Earlier requests form no quorum, because this node had yielded the producer until then.
    yielded_until: Duration,
    /// Each peer's last claim.
    claims: BTreeMap<NodeId, Claim>,
    /// Each node's lowest number since the start, this node's included. Any of them shows which
    /// receipts existed at the start, and a busy sibling keeps raising the last one.
    lowest_numbers: BTreeMap<NodeId, u64>,
}

impl Check {
    fn record_number(&mut self, node: NodeId, number: u64) {
        let lowest_number = self.lowest_numbers.entry(node).or_insert(number);
        *lowest_number = number.min(*lowest_number);
    }

    /// From the claims of all siblings, or else the newest ones of a quorum with this node.
    fn find_reservation(
        &self,
        now: Duration,
        reached_number: u64,
        state: &DurableState,
    ) -> Option<Reservation> {
        let committee = state.committee();
        let is_valid =
            |claim: &&Claim| claim.number <= reached_number && now < claim.round.expires_at;
        let sibling_claims = (committee.list_siblings(state.node()))
            .map(|sibling| self.claims.get(&sibling).filter(is_valid).filter(|it| it.has_yielded))
            .collect::<Option<Vec<_>>>();
        let claims = sibling_claims.or_else(|| {
            let peer_count = committee.quorum() - 1;
            if self.claims.len() < peer_count {
                return None;
            }
            let mut claims = Vec::from_iter(
                (self.claims.values().filter(is_valid))
                    .filter(|it| it.is_granted && it.round.sent_at >= self.yielded_until),
            );
            claims.sort_by_key(|claim| Reverse(claim.round.sent_at));
            claims.get(..peer_count).map(Vec::from)
        })?;
        let sent_at = claims.iter().map(|claim| claim.round.sent_at).min()?;
        Some(Reservation {
            end_number: self.end_number,
            expires_at: claims.iter().map(|claim| claim.round.expires_at).min()?,
            lease_expires_at: sent_at + get_lease_duration(committee),
        })
    }
}

/// Whether `is_lower` holds for this node, and for all siblings or `q-1` peers. A false claim is
/// thus no more than silence (R3).
fn has_agreement(is_lower: impl Fn(NodeId) -> bool, state: &DurableState) -> bool {
    let committee = state.committee();
    is_lower(state.node())
        && (committee.list_siblings(state.node()).all(&is_lower)
            || committee.node_ids().filter(|&it| is_lower(it)).count() >= committee.quorum())
}

#[derive(Clone, Copy, Debug)]
pub(super) struct SentRound {
    index: u64,
    sent_at: Duration,
    /// Of a reservation that the responses give.
    expires_at: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    pub(super) round: SentRound,
    /// The producer's highest number at the peer.
    pub(super) number: u64,
    pub(super) has_yielded: bool,
    pub(super) is_granted: bool,
}

/// Which numbers one session may use.
#[derive(Clone, Debug)]
pub(super) struct Clearance {
    producer: ProducerKey,
    /// The session's queued numbers are `next_number..end_number`.
    next_number: u64,
    end_number: u64,
    /// Whether this session has put the predecessor of `next_number` into a batch.
    is_continuing: bool,
    /// Whether the first queued message lacked only its clearance in the session's last turn.
    is_waiting: bool,
    /// A check has confirmed the next free number for the queued messages below this number.
    confirmed_end_number: u64,
    reservation: Reservation,
    pending: Option<Check>,
}

impl Clearance {
    /// `None` for an unnamed producer, whose one client never gives a number two contents.
    pub(super) fn new(first: &Submission) -> Option<Self> {
        first.producer.is_named().then(|| Self {
            producer: first.producer.to_key(),
            next_number: first.first_number,
            end_number: first.first_number,
            is_continuing: false,
            is_waiting: false,
            confirmed_end_number: 0,
            reservation: Reservation::default(),
            pending: None,
        })
    }

    pub(super) fn producer(&self) -> ProducerKey {
        self.producer
    }

    pub(super) fn handle_queued(&mut self, submission: &Submission) {
        self.end_number = submission.first_number + submission.message_count() as u64;
    }

    /// The messages before `next_number` have left the queue, for a batch or else a comparison.
    pub(super) fn handle_dequeued(&mut self, next_number: u64, is_admitted: bool) {
        (self.next_number, self.is_continuing) = (next_number, is_admitted);
        self.pending.take_if(|_| !is_admitted);
    }

    pub(super) fn handle_refused(&mut self) {
        (self.end_number, self.is_waiting, self.pending) = (self.next_number, false, None);
    }

    pub(super) fn mark_waiting(&mut self) {
        self.is_waiting = true;
    }

    pub(super) fn has_lease(&self, now: Duration) -> bool {
        now < self.reservation.lease_expires_at
    }

    pub(super) fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// Whether the session has just got its reservation. If it yielded before using it, two
    /// siblings could pass the producer back and forth without sending anything.
    pub(super) fn is_about_to_send(&self, now: Duration) -> bool {
        self.is_waiting && self.is_reserved(now)
    }

    /// When a session that is about to send needs its turn: halfway to its reservation's expiry.
    pub(super) fn get_turn_deadline(&self, now: Duration) -> Option<Duration> {
        self.is_about_to_send(now).then(|| (now + self.reservation.expires_at) / 2)
    }

    /// This node has yielded the producer to a sibling.
    pub(super) fn cancel_reservation(&mut self) {
        (self.reservation, self.is_continuing) = (Reservation::default(), false);
        self.pending.take_if(|check| check.is_reserving);
    }

    /// Returns whether the claim confirms the next number or completes a reservation.
    pub(super) fn handle_claim(
        &mut self,
        now: Duration,
        peer: NodeId,
        claim: Claim,
        reservations: &mut Reservations,
        state: &DurableState,
    ) -> bool {
        // A response can overtake the batch that has its number.
        if claim.number > self.get_reached_number(state) {
            reservations.handle_late_input(now, peer, state);
        }
        let Some(check) =
            self.pending.as_mut().filter(|it| claim.round.index >= it.first_round_index)
        else {
            return false;
        };
        check.yielded_until =
            check.yielded_until.max(reservations.get_yielded_until(now, self.producer, state));
        check.record_number(peer, claim.number);
        check.claims.insert(peer, claim);
        let was_confirmed = self.is_confirmed();
        self.evaluate_check(now, state);
        self.pending.is_none() || self.is_confirmed() != was_confirmed
    }

    /// Whether this node's next number for the producer had no receipt when the first queued
    /// message arrived. A sibling's later messages do not change that.
    pub(super) fn is_confirmed(&self) -> bool {
        self.next_number < self.confirmed_end_number
    }

    /// Whether the first queued message may enter a batch.
    pub(super) fn is_cleared(&mut self, now: Duration, state: &DurableState) -> bool {
        self.is_waiting = false;
        self.evaluate_check(now, state);
        self.is_reserved(now) && self.get_sibling_number(state) <= self.get_reached_number(state)
    }

    fn get_sibling_number(&self, state: &DurableState) -> u64 {
        state.get_sibling_number(state.node(), self.producer)
    }

    fn get_reached_number(&self, state: &DurableState) -> u64 {
        state.get_reached_number(state.node(), state.node(), self.producer)
    }

    fn is_reserved(&self, now: Duration) -> bool {
        let Reservation { end_number, expires_at, lease_expires_at } = self.reservation;
        (self.next_number < end_number && now < expires_at)
            || (self.is_continuing && now < lease_expires_at)
    }

    /// Ends the pending check if it has passed.
    fn evaluate_check(&mut self, now: Duration, state: &DurableState) {
        let Some(mut check) = self.pending.take() else { return };
        let reached_number = self.get_reached_number(state);
        check.record_number(state.node(), self.get_sibling_number(state));
        let is_lower =
            |node| check.lowest_numbers.get(&node).is_some_and(|&it| it <= reached_number);
        if self.confirmed_end_number < check.end_number && has_agreement(is_lower, state) {
            self.confirmed_end_number = check.end_number;
        }
        if let Some(reservation) = check.find_reservation(now, reached_number, state) {
            self.reservation = reservation;
        } else if check.is_reserving || self.confirmed_end_number < check.end_number {
            self.pending = Some(check);
        }
    }

    /// How `check` is repeated. A node that lacks a sibling's message could not use a reservation,
    /// and would only delay that sibling.
    fn choose_repetition(&self, check: &Check, state: &DurableState) -> CheckKind {
        let reached_number = self.get_reached_number(state);
        let get_number = |node| match check.claims.get(&node) {
            None if node == state.node() => self.get_sibling_number(state),
            claim => claim.map_or(0, |it| it.number),
        };
        if !check.is_reserving || !has_agreement(|it| get_number(it) <= reached_number, state) {
            CheckKind::Query
        } else if self.is_waiting {
            CheckKind::Retry
        } else {
            CheckKind::Reserve
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct QueuedRequest {
    producer: ProducerKey,
    kind: CheckKind,
    /// Otherwise it goes only to the siblings.
    is_broadcast: bool,
}

/// Sends the checks of all sessions together.
#[derive(Clone, Debug, Default)]
pub(super) struct CheckSender {
    /// Of the requests that are not yet sent.
    round: CheckRound,
    requests: BTreeMap<SessionId, QueuedRequest>,
    /// Those of the longest reservation's duration, oldest first.
    sent_rounds: VecDeque<SentRound>,
    /// The siblings that have not responded since they were last asked.
    silent_siblings: BTreeSet<NodeId>,
    /// O5: those of them that a producer moves from, each with the time of the last such request.
    pub(super) awaited_siblings: BTreeMap<NodeId, Duration>,
    /// The index of the last round that each peer has responded to, however late.
    answered_indexes: BTreeMap<NodeId, u64>,
    lease_duration: Duration,
    renew_at: Option<Duration>,
    pub(super) reservations: Reservations,
}

impl CheckSender {
    pub(super) fn new(nonce: u128, state: &DurableState) -> Self {
        Self {
            lease_duration: get_lease_duration(state.committee()),
            reservations: Reservations::new(state),
            round: CheckRound { nonce, index: 0 },
            ..Self::default()
        }
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.renew_at
    }

    /// Whether enough peers for a check have responded to round `index` or a later one.
    fn has_responses_since(&self, index: u64, state: &DurableState) -> bool {
        let has_responded = |node| self.answered_indexes.get(&node).is_some_and(|&it| it >= index);
        has_agreement(|node| node == state.node() || has_responded(node), state)
    }

    /// Whether too few peers have responded to the rounds that can still give a reservation.
    pub(super) fn lacks_timely_responses(&self, now: Duration, state: &DurableState) -> bool {
        let max_age = get_reservation_duration(CheckKind::Retry, state.committee());
        let oldest = self.sent_rounds.iter().find(|it| now < it.sent_at + max_age);
        oldest.is_some_and(|it| {
            now >= it.sent_at + self.lease_duration && !self.has_responses_since(it.index, state)
        })
    }

    /// Returns `None` for a response that is too old, or is for an earlier process.
    pub(super) fn accept_response(&mut self, peer: NodeId, round: CheckRound) -> Option<SentRound> {
        self.silent_siblings.remove(&peer);
        self.awaited_siblings.remove(&peer);
        if round.nonce != self.round.nonce {
            return None;
        }
        self.answered_indexes.insert(peer, round.index);
        let round_count = self.sent_rounds.partition_point(|it| it.index <= round.index);
        Some(self.sent_rounds[round_count.checked_sub(1)?])
    }

    /// Starts a check if none, passed or pending, covers the session's first queued message.
    pub(super) fn request_clearance(
        &mut self,
        now: Duration,
        id: SessionId,
        clearance: &mut Clearance,
        state: &DurableState,
    ) {
        let Clearance { next_number, end_number, is_continuing, is_waiting, .. } = *clearance;
        if next_number >= end_number || clearance.is_reserved(now) {
            return;
        }
        let is_reserving =
            is_waiting || is_continuing || next_number == clearance.get_reached_number(state) + 1;
        let is_pending = clearance.pending.as_ref().is_some_and(|check| {
            let may_give_lease = is_continuing && now < check.started_at + self.lease_duration;
            (check.is_reserving || !is_reserving)
                && (next_number < check.end_number || may_give_lease)
        });
        if !is_pending && (is_reserving || !clearance.is_confirmed()) {
            let kind = if is_reserving { CheckKind::Reserve } else { CheckKind::Query };
            let request = QueuedRequest { producer: clearance.producer, kind, is_broadcast: true };
            self.start_check(now, id, request, clearance, state);
        }
    }

    /// D7: a lease releases a comparison at once, even if a sibling is silent.
    pub(super) fn request_lease(
        &mut self,
        now: Duration,
        id: SessionId,
        clearance: &mut Clearance,
        state: &DurableState,
    ) {
        if !clearance.has_lease(now) {
            let (producer, kind) = (clearance.producer, CheckKind::Reserve);
            let request = QueuedRequest { producer, kind, is_broadcast: true };
            self.start_check(now, id, request, clearance, state);
        }
    }

    fn start_check(
        &mut self,
        now: Duration,
        id: SessionId,
        request: QueuedRequest,
        clearance: &mut Clearance,
        state: &DurableState,
    ) {
        let own_number = clearance.get_sibling_number(state);
        clearance.pending = Some(Check {
            end_number: clearance.end_number,
            is_reserving: request.kind != CheckKind::Query,
            started_at: now,
            first_round_index: self.round.index,
            yielded_until: self.reservations.get_yielded_until(now, clearance.producer, state),
            claims: BTreeMap::new(),
            lowest_numbers: BTreeMap::from([(state.node(), own_number)]),
        });
        self.requests.insert(id, request);
    }

    /// O5: repeats the pending checks at once, without the yields that a handover has ended.
    pub(super) fn restart_checks<'a>(
        &mut self,
        now: Duration,
        clearances: impl Iterator<Item = &'a mut Clearance>,
    ) {
        for check in clearances.filter_map(|clearance| clearance.pending.as_mut()) {
            check.yielded_until = check.yielded_until.min(now);
            self.renew_at = Some(now);
        }
    }

    /// When that is due, repeats the pending checks, renews the leases and returns true.
    pub(super) fn renew_clearances<'a>(
        &mut self,
        now: Duration,
        clearances: impl Iterator<Item = (SessionId, &'a mut Clearance)>,
        state: &DurableState,
    ) -> bool {
        if self.renew_at.take_if(|time| now >= *time).is_none() {
            return false;
        }
        for (id, clearance) in clearances {
            let producer = clearance.producer;
            if let Some(check) = &clearance.pending {
                let kind = clearance.choose_repetition(check, state);
                self.requests.insert(id, QueuedRequest { producer, kind, is_broadcast: true });
            } else if clearance.is_continuing {
                let is_broadcast = !self.silent_siblings.is_empty();
                let request = QueuedRequest { producer, kind: CheckKind::Reserve, is_broadcast };
                self.start_check(now, id, request, clearance, state);
            }
        }
        true
    }

    /// Sends one round for each kind of request.
    pub(super) fn send_requests(
        &mut self,
        now: Duration,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if self.requests.is_empty() {
            return;
        }
        let (committee, node) = (state.committee(), state.node());
        let mut rounds = BTreeMap::<CheckKind, [Vec<_>; 2]>::new();
        for (id, request) in std::mem::take(&mut self.requests) {
            self.reservations.handle_request(now, node, request.producer, request.kind, state);
            let source = state.find_last_sibling(request.producer);
            self.awaited_siblings.extend(source.map(|sibling| (sibling, now)));
            let [for_siblings, for_other_peers] = rounds.entry(request.kind).or_default();
            for_siblings.push((id, request.producer));
            for_other_peers.extend(request.is_broadcast.then_some((id, request.producer)));
        }
        let max_age = get_reservation_duration(CheckKind::Retry, committee);
        while self.sent_rounds.pop_front_if(|it| now >= it.sent_at + max_age).is_some() {}
        let incarnation = state.own_chain().acked_tip().incarnation;
        for (kind, [for_siblings, for_other_peers]) in rounds {
            for peer in committee.node_ids().filter(|&peer| peer != node) {
                let is_sibling = committee.get_firm_of(node).contains(&peer);
                let entries = if is_sibling { &for_siblings } else { &for_other_peers };
                for producers in entries.chunks(NumberCheck::MAX_ENTRIES).map(Vec::from) {
                    let round = self.round;
                    let request = NumberCheck::Request { round, kind, producers, incarnation };
                    outbox.send_immediately(peer, PeerMessage::NumberCheck(request));
                }
            }
            let (index, expires_at) =
                (self.round.index, now + get_reservation_duration(kind, committee));
            self.sent_rounds.push_back(SentRound { index, sent_at: now, expires_at });
            self.round.index += 1;
        }
        self.silent_siblings.extend(committee.list_siblings(node));
        self.renew_at.get_or_insert(now + self.lease_duration / RENEWALS_PER_LEASE);
    }
}
