//! How ballots and successions reach every node, although any frame may be lost.
//!
//! The node that an operator submits to tells all peers. Besides, each node tells one peer per interval
//! its ballots. A node requests a succession from a peer whose statements show that it has one.

use std::collections::BTreeMap;
use std::time::Duration;

use super::voting::{append_succession, record_ballot};
use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::state::DurableState;
use crate::types::ack::Ack;
use crate::types::ids::NodeId;
use crate::types::output::{Outgoing, Output};
use crate::wire::PeerMessage;
use crate::wire::governance_message::GovernanceMessage;

/// A vote can be open for days. Its ballot of 40 firms takes a receiver about 2 ms to verify.
const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);
/// R3: what a false claim of a later epoch costs. It is about the longest round trip.
const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// R4: a request has a few bytes, and its response every ballot. An honest peer repeats none this soon.
const RESPONSE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Gossip {
    /// `None` while there is no ballot.
    timeout: Option<Duration>,
    /// From this node's ID to that of the last recipient, so that nodes choose different ones.
    offset: usize,
    requests: RateLimiter,
    responses: RateLimiter,
}

/// By peer, the highest epoch since the last repetition, and when the next is allowed.
#[derive(Clone, Debug, Default)]
struct RateLimiter(BTreeMap<NodeId, (u64, Duration)>);

impl RateLimiter {
    /// A later `epoch` is admitted at once, so that a node learns each missed one in a round trip.
    fn admit_message(
        &mut self,
        now: Duration,
        peer: NodeId,
        epoch: u64,
        interval: Duration,
    ) -> bool {
        let is_admitted = self.0.get(&peer).is_none_or(|last| last.0 < epoch || last.1 <= now);
        if is_admitted {
            self.0.insert(peer, (epoch, now + interval));
        }
        is_admitted
    }
}

impl Gossip {
    /// The decoder that has verified `message` may be one epoch behind `state`.
    pub(in crate::replica) fn handle_message(
        &mut self,
        now: Duration,
        peer: NodeId,
        message: &GovernanceMessage,
        vote_tracker: &VoteTracker,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let own_epoch = state.committee().epoch();
        match message {
            GovernanceMessage::Ballot(ballot) if ballot.proposal.epoch == own_epoch => {
                record_ballot(ballot, false, state, outbox);
            }
            GovernanceMessage::Ballot(_)
            | GovernanceMessage::Directory(_)
            | GovernanceMessage::EndorsementRequest(_)
            | GovernanceMessage::Endorsement(_) => {}
            GovernanceMessage::Succession(succession) => {
                if succession.get_epoch() == own_epoch {
                    append_succession(succession, state, outbox);
                }
                self.request_state(now, peer, state, outbox);
            }
            &GovernanceMessage::Request { epoch } if epoch > own_epoch => {
                self.request_state(now, peer, state, outbox);
            }
            &GovernanceMessage::Request { epoch } => {
                if self.responses.admit_message(now, peer, epoch, RESPONSE_INTERVAL) {
                    send_response(peer, epoch, vote_tracker, state, outbox);
                }
            }
            GovernanceMessage::LaterEpoch => self.request_state(now, peer, state, outbox),
        }
    }

    /// M5: the signer of a final ack has the succession.
    pub(in crate::replica) fn handle_ack(
        &mut self,
        now: Duration,
        ack: &Ack,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if ack.statement.is_final && ack.statement.epoch == state.committee().epoch() {
            self.request_state(now, ack.signer(), state, outbox);
        }
    }

    fn request_state(
        &mut self,
        now: Duration,
        peer: NodeId,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if self.requests.admit_message(now, peer, state.committee().epoch(), REQUEST_INTERVAL) {
            send_request(peer, state, outbox);
        }
    }

    pub(in crate::replica) fn advance(
        &mut self,
        now: Duration,
        peers: &Peers,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if state.governance().list_ballots().next().is_none() {
            self.timeout = None;
            return;
        }
        let committee = state.committee();
        let next_timeout = now + GOSSIP_INTERVAL * committee.period_factor();
        if now < *self.timeout.get_or_insert(next_timeout) {
            return;
        }
        self.timeout = Some(next_timeout);
        let get_node =
            |offset: usize| NodeId(((state.node().index() + offset) % committee.size()) as u16);
        let is_recipient = |peer: NodeId| peer != state.node() && peers[peer].is_connected;
        let mut offsets =
            (1..=committee.size()).map(|step| (self.offset + step) % committee.size());
        if let Some(offset) = offsets.find(|&offset| is_recipient(get_node(offset))) {
            self.offset = offset;
            send_ballots(get_node(offset), state, outbox);
        }
    }

    pub(in crate::replica) fn get_timeout(&self) -> Option<Duration> {
        self.timeout
    }
}

pub(super) fn send_message(peer: NodeId, message: GovernanceMessage, outbox: &mut Outbox) {
    outbox.push_output(Output::Send(
        peer,
        Outgoing::Message(PeerMessage::Governance(message.into())),
    ));
}

pub(in crate::replica) fn send_ballots(peer: NodeId, state: &DurableState, outbox: &mut Outbox) {
    for ballot in state.governance().list_ballots() {
        send_message(peer, GovernanceMessage::Ballot(ballot.clone()), outbox);
    }
}

/// The request waits for the log, so the decoders know this node's epoch before any response.
pub(in crate::replica) fn send_request(peer: NodeId, state: &DurableState, outbox: &mut Outbox) {
    send_message(peer, GovernanceMessage::Request { epoch: state.committee().epoch() }, outbox);
}

/// The ack replaces those that the peer has dropped while it lacked a succession.
fn send_response(
    peer: NodeId,
    epoch: u64,
    vote_tracker: &VoteTracker,
    state: &DurableState,
    outbox: &mut Outbox,
) {
    if let Some(succession) = state.committee().get_succession(epoch) {
        return send_message(peer, GovernanceMessage::Succession(succession.clone()), outbox);
    }
    send_ballots(peer, state, outbox);
    if let Some(ack) = vote_tracker.get_newest_ack(state.node()) {
        outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Ack(ack.clone()))));
    }
}
