//! Requests for a peer's statements, and the responses.
//!
//! One request serves two purposes: it reveals this node's old disk (S2), and it fetches the
//! announcements, evidence and opening batches that the peer's acks refer to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::replica::outbox::Outbox;
use crate::state::{Chain, DurableState};
use crate::types::ack::Ack;
use crate::types::ack_tips::TipStatus;
use crate::types::header::Tip;
use crate::types::ids::NodeId;
use crate::types::incarnation::SignedAnnouncement;
use crate::types::output::{Outgoing, Output};
use crate::wire::PeerMessage;
use crate::wire::recovery_message::{RecoveryMessage, Statements};

/// What an ack refers to is normally in transit, and arrives within the longest one-way delay.
/// This also limits what a false claim costs (R3).
const REQUEST_DELAY: Duration = Duration::from_millis(250);
/// In a committee of up to 64 nodes. All peers name the same missing proofs, and a response grows with
/// the square of the committee's size, so this falls accordingly: to 4 from 512 nodes on.
const MAX_CLAIM_REQUEST_COUNT: u32 = 256;
const MIN_CLAIM_REQUEST_COUNT: u32 = 4;
/// A response ends with the opening that passes this: the 120th at 64 nodes, and the sixth at 1,000.
const MAX_OPENING_BYTES: usize = 2 << 20;
/// S3: each announcement costs every node a record and an ack.
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// A repetition comes after that limit.
pub(crate) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(600);

#[derive(Clone, Debug, Default)]
pub(super) struct Exchange {
    scheduled_peers: BTreeSet<NodeId>,
    request_at: Option<Duration>,
    /// The signers of acks with an unproven claim, who are asked in turn.
    claimants: BTreeSet<NodeId>,
    claim_request_at: Option<Duration>,
    last_claimant: NodeId,
    /// The next response starts after the openings of this chain.
    last_opened_chain: NodeId,
    /// By peer, node and whether it is a writer's, the last accepted announcement.
    /// With one limit for all peers, a
    /// liar could use it up and keep out the proofs that make honest acks count (B8).
    announcement_limits: BTreeMap<(NodeId, NodeId, bool), AnnouncementLimit>,
}

#[derive(Clone, Debug)]
struct AnnouncementLimit {
    admitted_at: Duration,
    /// P7: the interval while the disk is full. It doubles, since nothing else bounds these records.
    backoff: Duration,
}

impl Exchange {
    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.request_at.into_iter().chain(self.claim_request_at).min()
    }

    pub(super) fn schedule_request(&mut self, peer: NodeId) {
        self.scheduled_peers.insert(peer);
    }

    pub(super) fn handle_ack(&mut self, ack: &Ack, state: &DurableState) {
        if !self.claimants.contains(&ack.signer()) && has_unproven_claim(ack, state) {
            self.claimants.insert(ack.signer());
        }
    }

    /// Asks some of the peers whose newest ack still lacks its proof. The next ack of another repeats
    /// its claim.
    pub(super) fn send_claim_requests(
        &mut self,
        now: Duration,
        nonce: u128,
        vote_tracker: &VoteTracker,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let period_factor = state.committee().period_factor();
        if self.claim_request_at.take_if(|time| *time <= now).is_some() {
            let mut claimants = Vec::from_iter(std::mem::take(&mut self.claimants));
            let asked_count = claimants.partition_point(|&peer| peer <= self.last_claimant);
            claimants.rotate_left(asked_count);
            let is_unproven = |peer: &NodeId| {
                vote_tracker.get_newest_ack(*peer).is_some_and(|ack| has_unproven_claim(ack, state))
            };
            let count = MIN_CLAIM_REQUEST_COUNT.max(MAX_CLAIM_REQUEST_COUNT / period_factor.pow(2));
            for peer in claimants.into_iter().filter(is_unproven).take(count as usize) {
                send_message(peer, RecoveryMessage::Request { nonce }, outbox);
                self.last_claimant = peer;
            }
        } else if !self.claimants.is_empty() {
            self.claim_request_at.get_or_insert(now + REQUEST_DELAY * period_factor);
        }
    }

    /// A peer that stores a superseded branch does not know at which height to fetch these.
    pub(super) fn send_openings(
        &mut self,
        peer: NodeId,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let (earlier, later) = state.chains().split_at(self.last_opened_chain.index() + 1);
        let mut size_bytes = 0;
        for batch in later.iter().chain(earlier).flat_map(Chain::pending_openings) {
            if size_bytes > MAX_OPENING_BYTES && batch.header.sender != self.last_opened_chain {
                break;
            }
            size_bytes += batch.header.body_bytes as usize;
            self.last_opened_chain = batch.header.sender;
            outbox.push_output(Output::Send(peer, Outgoing::Batch(batch.index)));
        }
    }

    pub(super) fn send_requests(&mut self, now: Duration, nonce: u128, outbox: &mut Outbox) {
        if self.request_at.take_if(|time| *time <= now).is_some() {
            for peer in std::mem::take(&mut self.scheduled_peers) {
                send_message(peer, RecoveryMessage::Request { nonce }, outbox);
            }
        } else if !self.scheduled_peers.is_empty() {
            self.request_at.get_or_insert(now + REQUEST_DELAY);
        }
    }

    pub(super) fn admit_announcement(
        &mut self,
        now: Duration,
        peer: NodeId,
        announcement: &SignedAnnouncement,
        is_disk_full: bool,
    ) -> bool {
        let key = (peer, announcement.node, announcement.get_writer().is_some());
        let last = self.announcement_limits.get(&key);
        let interval =
            last.filter(|_| is_disk_full).map_or(MIN_ANNOUNCEMENT_INTERVAL, |it| it.backoff);
        let is_admitted = last.is_none_or(|it| it.admitted_at + interval <= now);
        if is_admitted {
            let limit = AnnouncementLimit { admitted_at: now, backoff: 2 * interval };
            self.announcement_limits.insert(key, limit);
        }
        is_admitted
    }
}

/// Whether `ack` refers to an announcement, evidence or an opening batch that this node lacks.
fn has_unproven_claim(ack: &Ack, state: &DurableState) -> bool {
    let lacks_opening = |chain: NodeId| {
        let stored = Tip::from_header(state.get_chain(chain).stored_header());
        ack.get_tip(chain).incarnation > stored.incarnation
    };
    let is_unproven = |(chain, status): (NodeId, TipStatus)| {
        (status.is_forked && state.get_chain(chain).evidence.is_none())
            || status.superseded_by.is_some_and(|it| it > state.get_writer_incarnation(chain))
    };
    // Only a writer incarnation can be missing from the voters' incarnations.
    let has_new_writer = |(chain, tip): (NodeId, Tip)| {
        tip.incarnation.get_writer().is_some()
            && (tip.incarnation > state.get_writer_incarnation(chain) || lacks_opening(chain))
    };
    let mut incarnations = ack.statement.incarnations.0.iter();
    incarnations.any(|&(node, named)| named > state.get_incarnation(node) || lacks_opening(node))
        || ack.tips.iter_reports().any(is_unproven)
        || state.committee().node_ids().zip(ack.tips.iter_tips()).any(has_new_writer)
}

pub(super) fn send_response(
    peer: NodeId,
    nonce: u128,
    vote_tracker: &VoteTracker,
    state: &DurableState,
    outbox: &mut Outbox,
) {
    let acks =
        [vote_tracker.get_newest_ack(peer).map(|ack| &ack.statement), state.get_logged_ack(peer)];
    let statements = Arc::new(Statements {
        ack: acks.into_iter().flatten().max_by_key(|ack| ack.version()).cloned(),
        header: state.get_chain(peer).stored_signed_header().cloned(),
        announcements: state.list_all_announcements().cloned().collect(),
        evidence: state.evidence().cloned().collect(),
    });
    // S7: only a whole ack shows which chains the peer had stopped reporting eligibly.
    if let Some(ack) =
        vote_tracker.get_newest_ack(peer).filter(|_| state.committee().has_had_early_showing())
    {
        outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Ack(ack.clone()))));
    }
    send_message(peer, RecoveryMessage::Response { nonce, statements }, outbox);
}

/// Sends `announcement` to each peer that passes `is_recipient`.
pub(crate) fn send_announcement(
    announcement: &SignedAnnouncement,
    is_recipient: impl Fn(NodeId) -> bool,
    state: &DurableState,
    outbox: &mut Outbox,
) {
    for peer in state.committee().node_ids().filter(|&it| it != state.node() && is_recipient(it)) {
        send_message(peer, RecoveryMessage::Announcement(announcement.clone()), outbox);
    }
}

pub(super) fn send_message(peer: NodeId, message: RecoveryMessage, outbox: &mut Outbox) {
    outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Recovery(message))));
}
