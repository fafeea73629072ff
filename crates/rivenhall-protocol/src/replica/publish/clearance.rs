//! D6: makes sure that no sibling has certified a named producer's number before this node uses it.
//!
//! A *check* asks peers for the producer's highest number on the siblings' chains. Once it passes,
//! it clears the messages that were queued at its start. It also grants a *lease*, under which a
//! session continues its own messages without a round trip. `handover` makes the lease safe.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::committee::Committee;
use crate::types::ids::NodeId;
use crate::types::names::ProducerKey;
use crate::types::output::SessionId;
use crate::types::submission::Submission;
use crate::wire::PeerMessage;
use crate::wire::number_check::{CheckRound, NumberCheck};

/// From the start of a check. It is also the longest delay of a receipt at a handover (D7).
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
    /// The highest number that each peer has reported.
    claims: BTreeMap<NodeId, u64>,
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
    cleared: Scope,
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
            cleared: Scope::default(),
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
    }

    /// Returns whether the claim lets the pending check pass.
    pub(super) fn handle_claim(
        &mut self,
        peer: NodeId,
        round: CheckRound,
        number: u64,
        state: &DurableState,
    ) -> bool {
        if let Some(check) = self.pending.as_mut().filter(|it| round.index >= it.first_round_index)
        {
            check.claims.insert(peer, number);
        }
        self.try_pass_check(state)
    }

    /// Whether the first queued message may enter a batch.
    pub(super) fn is_cleared(&mut self, now: Duration, state: &DurableState) -> bool {
        self.try_pass_check(state);
        self.is_within(self.cleared, now)
            && state.get_sibling_number(state.node(), self.producer) < self.next_number
    }

    fn is_within(&self, scope: Scope, now: Duration) -> bool {
        self.next_number < scope.end_number || (self.is_continuing && now < scope.lease_expires_at)
    }

    /// A check passes once all siblings, or a quorum with this node, report lower numbers. A false
    /// high claim is thus no more than silence (R3).
    fn try_pass_check(&mut self, state: &DurableState) -> bool {
        let Some(Check { scope, claims, .. }) = &self.pending else { return false };
        let is_lower = |peer: &NodeId| claims.get(peer).is_some_and(|&it| it < self.next_number);
        let peer_count = state.committee().quorum() - 1;
        let has_passed = state.committee().list_siblings(state.node()).all(|it| is_lower(&it))
            || (claims.len() >= peer_count
                && claims.values().filter(|&&it| it < self.next_number).count() >= peer_count);
        if has_passed {
            (self.cleared, self.pending) = (*scope, None);
        }
        has_passed
    }

    fn start_check(&mut self, lease_expires_at: Duration, first_round_index: u64) {
        let scope = Scope { end_number: self.end_number, lease_expires_at };
        self.pending = Some(Check { scope, first_round_index, claims: BTreeMap::new() });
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
}

impl CheckSender {
    pub(super) fn new(nonce: u128, committee: &Committee) -> Self {
        let lease_duration = get_lease_duration(committee);
        Self { lease_duration, round: CheckRound { nonce, index: 0 }, ..Self::default() }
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
    ) {
        let scope = clearance.pending.as_ref().map_or(clearance.cleared, |check| check.scope);
        if clearance.next_number < clearance.end_number && !clearance.is_within(scope, now) {
            clearance.start_check(now + self.lease_duration, self.round.index);
            self.queue_request(id, clearance.producer, true);
        }
    }

    /// When that is due, repeats the pending checks, renews the leases and returns true.
    pub(super) fn renew_clearances<'a>(
        &mut self,
        now: Duration,
        clearances: impl Iterator<Item = (SessionId, &'a mut Clearance)>,
    ) -> bool {
        if self.renew_at.take_if(|time| now >= *time).is_none() {
            return false;
        }
        for (id, clearance) in clearances {
            if clearance.pending.is_some() {
                self.queue_request(id, clearance.producer, true);
            } else if clearance.is_continuing {
                clearance.start_check(now + self.lease_duration, self.round.index);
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
