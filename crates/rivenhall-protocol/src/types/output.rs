//! What a [`Replica`](crate::Replica) asks its driver to do.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::types::consumer::CommitId;
use crate::types::counters::Counters;
use crate::types::ids::{Height, Incarnation, LogIndex, MessageId, NodeId, Sequence};
use crate::types::maintenance::{
    Holder, MaintenanceRequest, RetentionStatus, describe_remedy, describe_share_remedy,
};
use crate::types::names::{ProducerName, Requirement};
use crate::types::query::Query;
use crate::types::range::RangeRequest;
use crate::types::traffic::TrafficCounters;
use crate::types::warning::{LimitUsage, Warning};
use crate::wire::link::NodeLoad;
use crate::wire::{Fetch, PeerMessage};

#[derive(Clone, Debug)]
pub enum Output {
    Send(NodeId, Outgoing),
    /// To every connected peer.
    Broadcast(Outgoing),
    /// One step of the store's maintenance. The next follows only after `handle_maintenance`.
    Maintain(Box<MaintenanceRequest>),
    Session(SessionId, SessionEvent),
    /// The driver passes the answer to [`Replica::handle_answer`](crate::Replica::handle_answer).
    Query(Query),
    /// A consumer's commit is durable.
    Committed(CommitId),
}

/// Payloads are named by their position in the log and loaded when the socket is ready, so a
/// slow peer holds none in memory (R4). Forwarded batches do not wait for the log, so they are
/// messages, and the driver must bound their bytes. It may drop any of these.
#[derive(Clone, Debug)]
pub enum Outgoing {
    Message(PeerMessage),
    Batch(LogIndex),
    Response(FetchResponse),
    /// The one [`RangeResponse`](crate::RangeResponse) to this request.
    Range(RangeRequest),
}

impl Outgoing {
    /// Whether a peer has requested this. A driver sends everything else first.
    pub fn is_response(&self) -> bool {
        matches!(self, Self::Response(_) | Self::Range(_))
    }
}

/// The answer to `request`, which storage turns into messages.
///
/// - [`FetchKind::Batches`](crate::FetchKind): the delivered batches
///   `request.first..=last_delivered`, then the `undelivered` ones,
///   stopping once their bodies reach [`Self::MAX_BYTES`].
/// - [`FetchKind::Certificate`](crate::FetchKind): one certificate with the headers of that
///   delivered range, continued by the proof of `last_delivered`.
///
/// The delivered range may be empty. [`PeerMessage::FetchDone`] always follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchResponse {
    pub request: Fetch,
    pub last_delivered: Height,
    pub undelivered: Vec<LogIndex>,
}

impl FetchResponse {
    /// At a 10 ms round trip to a near peer, this lets one chain catch up at 400 MB/s.
    pub const MAX_BYTES: usize = 4 << 20;
}

/// One publish stream: one producer, consecutive numbers. The driver chooses the IDs and never
/// reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// One application. All of its sessions together get one share of the node's window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionEvent {
    /// The receipts of the session's next messages, in order.
    Certified(Vec<Receipt>),
    /// The session's next numbers are already delivered. It pauses until the driver has compared
    /// them with the log, and calls `resume_session` if all are equal or else `close_session`.
    Compare(Comparison),
    /// At most one per session. Receipts of earlier messages may still follow.
    Refused(Refusal),
    /// O6: the last event. The messages without a receipt may or may not be delivered.
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub id: MessageId,
    pub producer_sequence: u64,
    pub fingerprint: Digest,
    /// Whether an earlier attempt had already published the message.
    pub duplicate: bool,
}

/// D1: the fingerprints of a retry, from `first_number` on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    pub producer: ProducerName,
    pub first_number: u64,
    pub fingerprints: Vec<Digest>,
    /// The producer's next free number, which a conflict names, or [`Self::UNCONFIRMED_NUMBER`].
    pub next_number: u64,
}

impl Comparison {
    /// O8: no probe has confirmed the node's next number.
    pub const UNCONFIRMED_NUMBER: u64 = 0;

    /// Removes the first `count` messages, which have their receipts.
    pub fn remove_prefix(&mut self, count: usize) {
        self.first_number += count as u64;
        self.fingerprints.drain(..count);
    }

    /// The refusal of `first_number`, whose content is not known to be equal.
    pub fn to_refusal(&self, first_number: u64, reason: RefusalReason) -> Refusal {
        let (next_number, reason) = match reason {
            _ if self.next_number != Self::UNCONFIRMED_NUMBER => (self.next_number, reason),
            RefusalReason::SequenceConflict { .. } => {
                (first_number, RefusalReason::NumberUnconfirmed)
            }
            // Clients take a number below `next_number` as unknown.
            _ => (
                self.first_number + self.fingerprints.len() as u64,
                RefusalReason::NumberUnconfirmed,
            ),
        };
        Refusal { first_number, next_number, reason }
    }
}

/// This session's messages from `first_number` on will never be sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub first_number: u64,
    /// The number that this node would accept next from the producer.
    pub next_number: u64,
    pub reason: RefusalReason,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefusalReason {
    #[error(
        "the node is overloaded: this client's share of the publish queue is full or not draining"
    )]
    Overloaded,
    #[error("no quorum: {reachable_count} nodes are reachable, and {quorum} are needed")]
    NoQuorum { reachable_count: usize, quorum: usize },
    #[error("the node's storage.disk_budget or file system is full: {}", describe_remedy(holders))]
    DiskFull { holders: Vec<Holder> },
    #[error(
        "this firm's messages exceed its share of the disk space on too many nodes: {}",
        describe_share_remedy(holders, objecting_peers)
    )]
    ShareExceeded { holders: Vec<Holder>, objecting_peers: Vec<NodeId> },
    #[error("timed out waiting for message {0}, which `after` names and is not delivered")]
    MissingMessage(MessageId),
    #[error("timed out waiting for {0}, which `requires` names and is not delivered")]
    MissingRequirement(Requirement),
    #[error("{0}")]
    LimitReached(LimitUsage),
    #[error(
        "the payload exceeds limits.max_payload_bytes, which has just changed to {max_payload_bytes}"
    )]
    PayloadTooLarge { max_payload_bytes: usize },
    #[error("the producer sequence leaves a gap after the producer's last message")]
    SequenceGap,
    #[error("producer {producer} has already used producer sequence {number} for other content")]
    SequenceConflict { producer: ProducerName, number: u64 },
    #[error(
        "a message of producer {producer} with producer sequence {number} was delivered, but it is \
         deleted and so too old to compare with this one"
    )]
    TooOldToCompare { producer: ProducerName, number: u64 },
    #[error(
        "the node is behind, cut off or waiting for a transfer of the producer, and cannot confirm \
         that no other node of its firm has used this producer sequence; retry, or use another node"
    )]
    NumberUnconfirmed,
    #[error("the unnamed producer has expired; create a new one, and check the client's clock")]
    ProducerExpired { expiry_unix_ms: u64 },
    #[error("{0}")]
    Recovering(Phase),
    #[error(
        "a key of the node's firm has signed two histories of its chain, so no peer acks its \
         messages; use another node"
    )]
    Equivocated,
    /// U2
    #[error(
        "this firm's upgrade is unfinished, because the chain of node {0} may have more messages \
         of the previous release; if this lasts, start the nodes that are stopped"
    )]
    CutMissing(NodeId),
}

/// How far a node has come since its start (S2 to S5). It delivers in every phase but the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Phase {
    #[error(
        "the node is checking its disk: {response_count} of {required_count} peers have responded"
    )]
    Checking { response_count: usize, required_count: usize },
    #[error(
        "the node is recovering from a lost, old or damaged disk: it has caught up with \
         {covered_count} of {required_count} peers"
    )]
    Recovering { covered_count: usize, required_count: usize },
    /// The node acks, and does not publish yet.
    #[error(
        "the node is finishing a recovery or a takeover: {chain_count} chains wait for a delivery, an \
         opening or a peer that the warnings of `rivenhall status` name"
    )]
    Settling { chain_count: usize },
    /// S8: the node acks, and does not publish yet.
    #[error(
        "the node is behind after its start: it has delivered what {covered_count} of \
         {required_count} peers had then"
    )]
    CatchingUp { covered_count: usize, required_count: usize },
    #[error("the node is active")]
    Active,
    /// M11
    #[error(
        "the node is a learner, which delivers and does not publish; use a voter, or have the firms promote it unless it is an observer"
    )]
    Learner,
    #[error("the firms have removed the node from the committee; stop it")]
    Removed,
    #[error(
        "the node has halted, because its key has signed something that its log lacks; make sure \
         that no other copy of it runs, then start it again and it will recover"
    )]
    Halted,
}

/// S7: why an operator cannot settle a node yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettlementError {
    #[error("{0}; repeat the command once `status` asks for it")]
    Recovering(Phase),
    #[error(
        "the node has not delivered message {0}, which a cursor covers; start a peer that has it, \
         and repeat the command"
    )]
    Undelivered(MessageId),
}

/// A snapshot for operators. It may include deliveries that are not yet durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub node: NodeId,
    pub phase: Phase,
    /// M6: the epoch that the node has entered.
    pub epoch: u64,
    /// Connected peers and this node.
    pub reachable_count: usize,
    pub has_quorum: bool,
    pub is_disk_full: bool,
    pub retention: RetentionStatus,
    /// Bytes of accepted publishes that are not yet in a batch.
    pub queued_bytes: usize,
    pub warnings: Vec<Warning>,
    /// Indexed by node.
    pub members: Vec<MemberStatus>,
}

/// How this node gets its batches (R5, R6).
#[derive(Clone, Debug)]
pub struct DisseminationStatus {
    pub load: NodeLoad,
    pub counters: Counters,
    pub traffic: TrafficCounters,
}

/// One member's connection and chain, as this node sees them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    pub node: NodeId,
    pub is_connected: bool,
    pub round_trip: Option<Duration>,
    pub incarnation: Incarnation,
    pub stored_height: Height,
    pub acked_height: Height,
    pub delivered_height: Height,
    pub delivered_sequence: Sequence,
    /// B7
    pub has_equivocated: bool,
    /// Messages from this peer that were rejected since this node started.
    pub fault_count: u64,
    /// D3: delivered messages of this chain whose producer and number another content had used.
    pub conflict_count: u64,
}
