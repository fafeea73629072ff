//! M8, M14: endorses what this node has delivered, and collects the voters' endorsements of a header.
//!
//! A message with a certificate of a retired epoch waits here until `f+1` voters have endorsed it. One that
//! is dropped is fetched again, which also repeats a lost request.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::gossip::send_message;
use crate::crypto::signed::Signed;
use crate::crypto::{Digest, SigningKey};
use crate::membership::committee::Committee;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::endorsement::{Endorsement, EndorsementRequest};
use crate::types::ids::NodeId;
use crate::types::output::Output;
use crate::types::query::Query;
use crate::types::range::RangeResponse;
use crate::wire::PeerMessage;
use crate::wire::governance_message::GovernanceMessage;

/// Above the longest round trip.
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// The fetch that has brought the message has timed out by then.
const HOLD_TIMEOUT: Duration = Duration::from_secs(2);
/// R4: shared equally by the peers. A message has at most one range.
const MAX_HELD_COUNT: usize = 128;
/// R4: the headers whose endorsements a node keeps, and the requests that it queues per peer.
const MAX_REQUEST_COUNT: usize = 256;

#[derive(Clone, Debug)]
struct Collection {
    requested_at: Duration,
    by_signer: BTreeMap<NodeId, Signed<Endorsement>>,
}

#[derive(Clone, Debug)]
struct HeldMessage {
    peer: NodeId,
    /// `None` once it is endorsed. It still counts for a request interval, or a peer could cause requests at any rate.
    message: Option<PeerMessage>,
    header_digest: Digest,
    received_at: Duration,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Endorser {
    /// By header digest.
    collections: BTreeMap<Digest, Collection>,
    held: Vec<HeldMessage>,
    /// By requester. The first of each queue is with storage.
    requests: BTreeMap<NodeId, VecDeque<EndorsementRequest>>,
}

impl Endorser {
    /// Returns `message` unless it has to wait for endorsements.
    pub(in crate::replica) fn admit_message(
        &mut self,
        now: Duration,
        peer: NodeId,
        message: PeerMessage,
        state: &DurableState,
        outbox: &mut Outbox,
    ) -> Option<PeerMessage> {
        let committee = state.committee();
        let certificate = match &message {
            PeerMessage::Certificate(certificate) => &certificate.0,
            PeerMessage::RangeResponse(RangeResponse::Whole(range)) => &range.proof().certificate,
            PeerMessage::RangeResponse(RangeResponse::Shard(_, Some(proof))) => &proof.certificate,
            _ => return Some(message),
        };
        let Some(header) = certificate.find_header_to_endorse(committee) else {
            return Some(message);
        };
        let request = EndorsementRequest::from(header);
        let header_digest = request.header_digest;
        if self.get_endorsements(header_digest, committee).is_some() {
            return Some(message);
        }
        let held_count = self.held.iter().filter(|it| it.peer == peer).count();
        if held_count < (MAX_HELD_COUNT / committee.size()).max(2) {
            self.held.push(HeldMessage {
                peer,
                message: Some(message),
                header_digest,
                received_at: now,
            });
            self.request_endorsements(now, request, state, outbox);
        }
        None
    }

    /// The held messages that now have their endorsements, each with its peer.
    pub(in crate::replica) fn take_endorsed(
        &mut self,
        now: Duration,
        committee: &Committee,
    ) -> Vec<(NodeId, PeerMessage)> {
        let mut held = std::mem::take(&mut self.held);
        let endorsed = (held.iter_mut())
            .filter_map(|it| {
                let is_endorsed =
                    |_: &mut _| self.get_endorsements(it.header_digest, committee).is_some();
                Some((it.peer, it.message.take_if(is_endorsed)?))
            })
            .collect();
        held.retain(|it| {
            now < it.received_at
                + if it.message.is_some() { HOLD_TIMEOUT } else { REQUEST_INTERVAL }
        });
        self.held = held;
        endorsed
    }

    /// Those of `f+1` voters of the latest epoch, one of which is honest.
    pub(in crate::replica) fn get_endorsements(
        &self,
        header_digest: Digest,
        committee: &Committee,
    ) -> Option<Vec<Signed<Endorsement>>> {
        let endorsements = self.collections.get(&header_digest)?.by_signer.values();
        let current = endorsements.filter(|it| it.epoch == committee.epoch());
        let required_count = committee.max_faulty() + 1;
        (current.clone().count() >= required_count)
            .then(|| current.take(required_count).cloned().collect())
    }

    pub(in crate::replica) fn request_endorsements(
        &mut self,
        now: Duration,
        request: EndorsementRequest,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let previous = self.collections.get(&request.header_digest);
        if previous.is_some_and(|it| now < it.requested_at + REQUEST_INTERVAL) {
            return;
        }
        let by_signer = self.collections.remove(&request.header_digest).map(|it| it.by_signer);
        let is_awaited = |digest| self.held.iter().any(|it| it.header_digest == digest);
        if self.collections.len() >= MAX_REQUEST_COUNT
            && let others = self.collections.iter().filter(|&(&digest, _)| !is_awaited(digest))
            && let Some((&oldest, _)) = others.min_by_key(|(_, it)| it.requested_at)
        {
            self.collections.remove(&oldest);
        }
        let collection = Collection { requested_at: now, by_signer: by_signer.unwrap_or_default() };
        self.collections.insert(request.header_digest, collection);
        for voter in state.committee().voter_ids() {
            if voter == state.node() {
                self.handle_request(voter, request, state, outbox);
            } else {
                send_message(voter, GovernanceMessage::EndorsementRequest(request), outbox);
            }
        }
    }

    pub(in crate::replica) fn handle_request(
        &mut self,
        requester: NodeId,
        request: EndorsementRequest,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let (queue, chain) = (self.requests.entry(requester).or_default(), request.range.chain);
        if state.committee().contains(chain)
            && request.height <= state.get_chain(chain).delivered_height()
            && queue.len() < MAX_REQUEST_COUNT
        {
            if queue.is_empty() {
                outbox.push_output(Output::Query(Query::FindHeader(requester, request)));
            }
            queue.push_back(request);
        }
    }

    /// Takes the answer to the first request of `requester`.
    pub(in crate::replica) fn handle_answer(
        &mut self,
        requester: NodeId,
        is_delivered: bool,
        key: &SigningKey,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let queue = self.requests.entry(requester).or_default();
        let EndorsementRequest { header_digest, .. } = queue.pop_front().expect("it was queried");
        if let Some(&next) = queue.front() {
            outbox.push_output(Output::Query(Query::FindHeader(requester, next)));
        }
        if is_delivered && state.is_voter() {
            let (committee, signer) = (state.committee(), state.node());
            let statement = Endorsement { epoch: committee.epoch(), signer, header_digest };
            let endorsement = Signed::new(statement, committee, key);
            if requester == signer {
                self.insert_endorsement(&endorsement, committee);
            } else {
                send_message(requester, GovernanceMessage::Endorsement(endorsement), outbox);
            }
        }
    }

    /// `endorsement` must be verified. One of an earlier epoch must not replace its signer's current one.
    pub(in crate::replica) fn insert_endorsement(
        &mut self,
        endorsement: &Signed<Endorsement>,
        committee: &Committee,
    ) {
        if let Some(collection) = self.collections.get_mut(&endorsement.header_digest)
            && endorsement.epoch == committee.epoch()
        {
            collection.by_signer.insert(endorsement.signer, endorsement.clone());
        }
    }
}
