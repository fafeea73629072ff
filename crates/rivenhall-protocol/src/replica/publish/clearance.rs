//! D6: makes sure that no sibling has certified a named producer's number before this node uses it.
//!
//! A *check* asks peers for the producer's highest number on the siblings' chains. Once it passes,
//! it clears the messages that were queued at its start. Without a rival it also grants a *lease*,
//! under which a session continues its own messages without a round trip. At most one node of a
//! firm holds a producer's lease: a node gives it up before it reports a number to a sibling.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::rivals::Rivals;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::committee::Committee;
use crate::types::ids::NodeId;
use crate::types::names::ProducerKey;
use crate::types::output::SessionId;
use crate::types::submission::Submission;
use crate::wire::PeerMessage;
use crate::wire::number_check::{CheckRound, NumberCheck, Rivalry};

/// From the start of a check. It is also the longest delay of a receipt without a lease (D7).
///
/// While a sibling is silent or slow, every renewal goes to all peers. So the lease is 1 s up to 192
/// nodes, 2 s at 256 and 3 s at 1,000.
pub(super) fn get_lease_duration(committee: &Committee) -> Duration {
    Duration::from_secs(1) * (1 + committee.period_factor().ilog(4))
}

/// A lease outlasts a renewal that a failed sibling leaves unanswered, and a worldwide round trip to
/// a quorum after that.
const RENEWALS_PER_LEASE: u32 = 3;

/// What a check clears once it has passed.
#[derive(Clone, Copy, Debug, Default)]
struct Scope {
    /// One above the last number that was queued at its start.
    end_number: u64,
    lease_expires_at: Duration,
}

#[derive(Clone, Debug)]
struct Check {
    scope: Scope,
    first_round_index: u64,
    claims: BTreeMap<NodeId, Claim>,
    /// What this node itself knows.
    rivalry: Rivalry,
    /// The lowest number that this node has held for the siblings' chains since the start.
    own_number: u64,
    /// It has cleared its messages, and further claims may still grant the lease.
    has_passed: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    /// The producer's highest number at the peer.
    pub(super) number: u64,
    pub(super) rivalry: Rivalry,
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
    /// The first queued message has waited so long that a rival is taken to be dead or faulty.
    is_overdue: bool,
    cleared: Scope,
    /// A check has confirmed the next free number for the queued messages below this number.
    confirmed_end_number: u64,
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
            is_overdue: false,
            cleared: Scope::default(),
            confirmed_end_number: 0,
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
        (self.next_number, self.is_continuing, self.is_overdue) = (next_number, is_admitted, false);
    }

    pub(super) fn handle_refused(&mut self) {
        self.end_number = self.next_number;
    }

    pub(super) fn has_lease(&self, now: Duration) -> bool {
        now < self.cleared.lease_expires_at
    }

    /// Whether the session keeps its check against that of `sibling`. Of two nodes that check at
    /// once, the lower one does.
    pub(super) fn has_priority(&self, now: Duration, node: NodeId, sibling: NodeId) -> bool {
        let is_checking = self.get_open_check().is_some() && !self.is_within(self.cleared, now);
        self.next_number < self.end_number && (self.is_overdue || (is_checking && node < sibling))
    }

    /// A sibling checks the producer. `is_yielding` says that it is told the actual number.
    pub(super) fn handle_rival(&mut self, is_yielding: bool) {
        if is_yielding {
            (self.cleared, self.pending, self.is_continuing) = (Scope::default(), None, false);
        } else if let Some(check) = &mut self.pending {
            check.rivalry = Rivalry::Active;
        }
    }

    /// Returns whether the claim lets the pending check pass.
    pub(super) fn handle_claim(
        &mut self,
        peer: NodeId,
        round: CheckRound,
        claim: Claim,
        state: &DurableState,
    ) -> bool {
        if let Some(check) = self.pending.as_mut().filter(|it| round.index >= it.first_round_index)
        {
            // Any number from after the start will do, and a busy sibling keeps raising it.
            let number =
                check.claims.get(&peer).map_or(claim.number, |it| it.number.min(claim.number));
            check.claims.insert(peer, Claim { number, ..claim });
        }
        let was_confirmed = self.is_confirmed();
        self.try_pass_check(state) || self.is_confirmed() != was_confirmed
    }

    /// Whether this node's next number for the producer had no receipt when the first queued
    /// message arrived. A sibling's later messages do not change that.
    pub(super) fn is_confirmed(&self) -> bool {
        self.next_number < self.confirmed_end_number
    }

    /// Whether the first queued message may enter a batch.
    pub(super) fn is_cleared(
        &mut self,
        now: Duration,
        is_overdue: bool,
        state: &DurableState,
    ) -> bool {
        self.is_overdue = is_overdue;
        self.try_pass_check(state);
        let is_cleared = self.is_within(self.cleared, now)
            && state.get_sibling_number(state.node(), self.producer)
                <= self.get_reached_number(state);
        self.is_overdue &= !is_cleared;
        is_cleared
    }

    fn get_reached_number(&self, state: &DurableState) -> u64 {
        state.get_reached_number(state.node(), state.node(), self.producer)
    }

    fn get_open_check(&self) -> Option<&Check> {
        self.pending.as_ref().filter(|check| !check.has_passed)
    }

    fn is_within(&self, scope: Scope, now: Duration) -> bool {
        self.next_number < scope.end_number || (self.is_continuing && now < scope.lease_expires_at)
    }

    /// A check passes once all siblings, or a quorum with this node and without an active rival,
    /// report no number that this node lacks. A false claim is thus no more than silence (R3).
    fn try_pass_check(&mut self, state: &DurableState) -> bool {
        let Some(mut check) = self.pending.take() else { return false };
        let (committee, reached_number) = (state.committee(), self.get_reached_number(state));
        let is_lower = |claim: &Claim| claim.number <= reached_number;
        check.own_number =
            check.own_number.min(state.get_sibling_number(state.node(), self.producer));
        let lower_count = check.claims.values().filter(|it| is_lower(it)).count();
        let has_all_siblings = committee
            .list_siblings(state.node())
            .all(|it| check.claims.get(&it).is_some_and(is_lower));
        if has_all_siblings
            || (check.own_number <= reached_number && lower_count + 1 >= committee.quorum())
        {
            self.confirmed_end_number = check.scope.end_number;
        }
        let has_quorum = |max_rivalry: Rivalry| {
            let claims =
                check.claims.values().filter(|it| is_lower(it) && it.rivalry <= max_rivalry);
            let peer_count = committee.quorum() - 1;
            check.rivalry <= max_rivalry
                && check.claims.len() >= peer_count
                && claims.count() >= peer_count
        };
        let is_exclusive = has_quorum(Rivalry::None) || has_all_siblings;
        if is_exclusive {
            self.cleared = check.scope;
            return true;
        }
        let has_passed =
            has_quorum(if self.is_overdue { Rivalry::Active } else { Rivalry::Recent });
        if has_passed {
            (self.cleared.end_number, check.has_passed) = (check.scope.end_number, true);
        }
        self.pending = Some(check);
        has_passed
    }
}

/// Sends the checks of all sessions together.
#[derive(Clone, Debug, Default)]
pub(super) struct CheckSender {
    /// Of the requests that are not yet sent.
    round: CheckRound,
    for_siblings: BTreeMap<SessionId, ProducerKey>,
    for_other_peers: BTreeMap<SessionId, ProducerKey>,
    /// The siblings that have not responded since they were last asked.
    silent_siblings: BTreeSet<NodeId>,
    lease_duration: Duration,
    renew_at: Option<Duration>,
    pub(super) rivals: Rivals,
}

impl CheckSender {
    pub(super) fn new(nonce: u128, state: &DurableState) -> Self {
        let (lease_duration, rivals) = (get_lease_duration(state.committee()), Rivals::new(state));
        Self { lease_duration, rivals, round: CheckRound { nonce, index: 0 }, ..Self::default() }
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.renew_at
    }

    /// Returns false for a response to an earlier process.
    pub(super) fn accept_response(&mut self, peer: NodeId, round: CheckRound) -> bool {
        self.silent_siblings.remove(&peer);
        round.nonce == self.round.nonce
    }

    /// Starts a check if none, passed or pending, covers the session's first queued message.
    pub(super) fn request_clearance(
        &mut self,
        now: Duration,
        id: SessionId,
        clearance: &mut Clearance,
        state: &DurableState,
    ) {
        let scope = clearance.get_open_check().map_or(clearance.cleared, |check| check.scope);
        if clearance.next_number < clearance.end_number && !clearance.is_within(scope, now) {
            self.start_check(now, clearance, state);
            self.queue_request(id, clearance.producer, true);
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
            self.start_check(now, clearance, state);
            self.queue_request(id, clearance.producer, true);
        }
    }

    fn start_check(&self, now: Duration, clearance: &mut Clearance, state: &DurableState) {
        clearance.pending = Some(Check {
            scope: Scope {
                end_number: clearance.end_number,
                lease_expires_at: now + self.lease_duration,
            },
            first_round_index: self.round.index,
            claims: BTreeMap::new(),
            rivalry: self.rivals.find_rivalry(
                now,
                state.node(),
                clearance.producer,
                state.committee(),
            ),
            own_number: state.get_sibling_number(state.node(), clearance.producer),
            has_passed: false,
        });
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
            if let Some(check) = clearance.pending.as_mut().filter(|it| !it.has_passed) {
                check.rivalry = self.rivals.find_rivalry(
                    now,
                    state.node(),
                    clearance.producer,
                    state.committee(),
                );
                self.queue_request(id, clearance.producer, true);
            } else if clearance.is_continuing {
                self.start_check(now, clearance, state);
                self.queue_request(id, clearance.producer, !self.silent_siblings.is_empty());
            }
        }
        true
    }

    fn queue_request(&mut self, id: SessionId, producer: ProducerKey, is_broadcast: bool) {
        self.for_siblings.insert(id, producer);
        self.for_other_peers.extend(is_broadcast.then_some((id, producer)));
    }

    pub(super) fn send_requests(
        &mut self,
        now: Duration,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if self.for_siblings.is_empty() {
            return;
        }
        let [for_siblings, for_other_peers] = [&mut self.for_siblings, &mut self.for_other_peers]
            .map(|entries| Vec::from_iter(std::mem::take(entries)));
        self.silent_siblings.extend(state.committee().list_siblings(state.node()));
        for peer in state.committee().node_ids().filter(|&peer| peer != state.node()) {
            let is_sibling = state.committee().get_firm_of(state.node()).contains(&peer);
            let entries = if is_sibling { &for_siblings } else { &for_other_peers };
            for producers in entries.chunks(NumberCheck::MAX_ENTRIES).map(Vec::from) {
                let request = NumberCheck::Request { round: self.round, producers };
                outbox.send_immediately(peer, PeerMessage::NumberCheck(request));
            }
        }
        self.round.index += 1;
        self.renew_at.get_or_insert(now + self.lease_duration / RENEWALS_PER_LEASE);
    }
}
