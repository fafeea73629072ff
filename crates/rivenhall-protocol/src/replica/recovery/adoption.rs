//! A recovery: announce an incarnation (S3), catch up with a quorum's acks of it (S4), and open
//! it (S5).
//!
//! Whatever this node helped to certify before it lost its disk, an honest member of that quorum
//! has acked too. So tips that cover the quorum's contradict no forgotten ack that matters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::coverage::{
    View, is_covered, is_current_reply, is_reply, list_unreported_chains, store_unreported_chains,
};
use super::exchange::{Exchange, send_message};
use crate::crypto::signed::{Hashed, Signed};
use crate::crypto::{Digest, SigningKey};
use crate::replica::broadcast::intake;
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::state::record::Record;
use crate::state::{DurableState, RecoveryRecord};
use crate::types::ack::{AckStatement, Progress, ReleaseProof, VerifiedAck};
use crate::types::header::HeaderFields;
use crate::types::ids::{Incarnation, NodeId};
use crate::types::incarnation::{Announcement, SignedAnnouncement};
use crate::types::opening::Opening;
use crate::types::output::{Outgoing, Output};
use crate::wire::PeerMessage;
use crate::wire::recovery_message::RecoveryMessage;

/// A scan compares every peer's tips with this node's.
const SCAN_INTERVAL: Duration = Duration::from_millis(50);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(600);
/// Longer than a repair takes. An ack that is still not covered may be on a dead branch.
const TARGET_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a node that could finish with an unreported chain waits for further reports. Only a
/// fault withholds them for longer.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// The ack of one peer that this node catches up with. Under load the newest is always ahead.
#[derive(Clone, Debug)]
struct Target {
    ack: Arc<VerifiedAck>,
    chosen_at: Duration,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Adoption {
    nonce: u128,
    /// S3: the lowest round that is above every forgotten announcement.
    min_round: u64,
    /// The one to open. Never taken from the disk, which may be older than that incarnation's
    /// statements.
    announcement: Option<SignedAnnouncement>,
    announce_at: Duration,
    scan_at: Duration,
    targets: BTreeMap<NodeId, Target>,
    covered_count: usize,
    /// When this node first covered q acks.
    covered_at: Option<Duration>,
}

impl Adoption {
    /// `state` has the announcements in the responses of S2.
    pub(super) fn new(nonce: u128, state: &DurableState) -> Self {
        let round = state.get_incarnation(state.node()).round();
        Self { nonce, min_round: round + Incarnation::ROUNDS_PER_RECOVERY, ..Self::default() }
    }

    pub(super) fn timeout(&self) -> Duration {
        self.scan_at
    }

    pub(super) fn covered_count(&self) -> usize {
        self.covered_count
    }

    /// One ack of each peer that has recorded this node's incarnation. If that is the one to open,
    /// only covered acks count.
    pub(super) fn collect_acks(
        &mut self,
        now: Duration,
        view: View,
        exchange: &mut Exchange,
    ) -> Vec<Arc<VerifiedAck>> {
        self.scan_at = now + SCAN_INTERVAL;
        let highest = view.state.get_incarnation(view.state.node());
        self.announcement.take_if(|announcement| announcement.incarnation < highest);
        let peers = view.state.committee().node_ids();
        peers.filter_map(|peer| self.find_ack(now, peer, view, exchange)).collect()
    }

    pub(super) fn advance(
        &mut self,
        now: Duration,
        acks: &[Arc<VerifiedAck>],
        key: &SigningKey,
        tally: &Tally,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let quorum = acks.get(..state.committee().quorum());
        self.covered_count = self.announcement.as_ref().map_or(0, |_| quorum.unwrap_or(acks).len());
        if let Some((announcement, quorum)) = self.announcement.clone().zip(quorum) {
            let unreported = list_unreported_chains(acks, state);
            if unreported.is_empty() || now >= *self.covered_at.get_or_insert(now) + REPORT_TIMEOUT
            {
                store_unreported_chains(unreported, state, outbox);
                return open_incarnation(announcement, quorum, key, state, outbox);
            }
        } else if quorum.is_some() || state.get_incarnation(state.node()) == Incarnation(0) {
            self.start_round(now, key, state, outbox);
        }
        if now >= self.announce_at {
            self.announce_at = now + ANNOUNCEMENT_INTERVAL;
            send_announcement(tally, state, outbox);
            send_release(key, state, outbox);
        }
    }

    /// S3: a round starts only once q peers have recorded the previous one. So no announcement is
    /// more than one round above what S2 reveals, even if it has reached only a liar.
    fn start_round(
        &mut self,
        now: Duration,
        key: &SigningKey,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let (committee, node) = (state.committee(), state.node());
        let incarnation = state.get_incarnation(node).create_successor(self.nonce);
        let content = Announcement { epoch: committee.epoch(), node, incarnation };
        let announcement = SignedAnnouncement::new(content, committee, key);
        intake::store_announcement(&announcement, state, outbox);
        self.announcement = (incarnation.round() >= self.min_round).then_some(announcement);
        self.announce_at = now;
    }

    fn find_ack(
        &mut self,
        now: Duration,
        peer: NodeId,
        view: View,
        exchange: &mut Exchange,
    ) -> Option<Arc<VerifiedAck>> {
        let newest = view.tally.get_newest_ack(peer).filter(|ack| is_reply(ack, view.state))?;
        let newest = Target { ack: Arc::clone(newest), chosen_at: now };
        let target = self.targets.entry(peer).or_insert_with(|| newest.clone());
        let is_sufficient = |it: &&Target| match self.announcement {
            Some(_) => is_covered(&it.ack, view),
            None => is_current_reply(&it.ack, view.state),
        };
        if let Some(sufficient) = [&newest, target].into_iter().find(is_sufficient) {
            return Some(Arc::clone(&sufficient.ack));
        }
        if !is_reply(&target.ack, view.state) || now >= target.chosen_at + TARGET_TIMEOUT {
            *target = newest;
            exchange.schedule_request(peer);
        }
        None
    }
}

/// Repeats this node's highest announcement to the peers whose acks do not name it.
fn send_announcement(tally: &Tally, state: &DurableState, outbox: &mut Outbox) {
    let node = state.node();
    let Some(announcement) = state.announcements().find(|it| it.node == node) else { return };
    for peer in state.committee().node_ids().filter(|&peer| peer != node) {
        if tally.get_newest_ack(peer).is_none_or(|ack| !is_reply(ack, state)) {
            send_message(peer, RecoveryMessage::Announcement(announcement.clone()), outbox);
        }
    }
}

/// G1: peers that are full because of this node could not deliver the tips that it has no room to
/// cover. The statement has the counter before the first ack and no tip, so it is no vote or report.
fn send_release(key: &SigningKey, state: &DurableState, outbox: &mut Outbox) {
    let progress =
        Progress { delivered: state.get_position(), released: state.released_heights().to_vec() };
    let (progress, committee) = (Hashed::new(progress), state.committee());
    let statement = AckStatement {
        epoch: committee.epoch(),
        signer: state.node(),
        counter: 0,
        knowledge: state.get_knowledge(),
        tips_root: Digest::default(),
        progress_digest: progress.digest(),
    };
    let proof = ReleaseProof { statement: Signed::new(statement, committee, key), progress };
    let message = PeerMessage::Recovery(RecoveryMessage::Release(Arc::new(proof)));
    outbox.push_output(Output::Broadcast(Outgoing::Message(message)));
}

/// S4: moves the tips as an ack would.
pub(super) fn adopt_tips(state: &mut DurableState, outbox: &mut Outbox) {
    if state.extend_acked_tips(&mut outbox.counters) {
        let record = RecoveryRecord::Adoption(state.acked_tips().collect());
        outbox.append_record(state, Record::Recovery(record));
    }
}

/// S5: extends this node's acked tip with an opening batch, unless its chain is forked.
fn open_incarnation(
    announcement: SignedAnnouncement,
    acks: &[Arc<VerifiedAck>],
    key: &SigningKey,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    if state.own_chain().evidence.is_some() {
        outbox.append_record(state, Record::Recovery(RecoveryRecord::Completion));
        return;
    }
    let (node, parent) = (state.node(), state.own_chain().acked_tip());
    let truncation = RecoveryRecord::Truncation { chain: node, height: parent.height };
    outbox.append_record(state, Record::Recovery(truncation));

    let acks = acks.iter().map(|ack| ack.prove_tip(node)).collect();
    let opening = Opening { announcement, parent_incarnation: parent.incarnation, acks };
    let (committee, dependencies) = (state.committee(), state.delivered_heights().collect());
    let fields =
        HeaderFields::new_child(committee, node, state.own_chain().stored_header(), dependencies);
    let batch = opening.sign(fields, committee, key).verify_content(committee);
    let batch = Arc::new(batch.expect("covered acks form a valid opening"));
    let index = outbox.append_record(state, Record::Batch(batch));
    outbox.append_record(state, Record::Recovery(RecoveryRecord::Completion));
    outbox.push_output(Output::Broadcast(Outgoing::Batch(index)));
}
