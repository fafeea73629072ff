//! A recovery: announce an incarnation (S3), and catch up with a quorum's acks of it (S4). The
//! node then votes again, whatever its siblings do to its chain. `takeover` opens that.
//!
//! Whatever this node helped to certify before it lost its disk, an honest member of that quorum
//! has acked too. So tips that cover the quorum's contradict no forgotten ack that matters.

use std::sync::Arc;
use std::time::Duration;

use super::coverage::{Reports, is_reply};
use super::entry::drop_retired_openings;
use super::exchange::{ANNOUNCEMENT_INTERVAL, send_announcement};
use super::recovery_barrier::RecoveryBarrier;
use crate::crypto::SigningKey;
use crate::membership::succession::Vote;
use crate::replica::broadcast::intake;
use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::replica::outbox::Outbox;
use crate::state::record::Record;
use crate::state::{DurableState, GovernanceRecord, RecoveryRecord};
use crate::types::ack::{Ack, ReleaseProof, VerifiedAck};
use crate::types::header::Tip;
use crate::types::ids::{Incarnation, NodeId};
use crate::types::incarnation::{Announcement, SignedAnnouncement};
use crate::types::output::{Outgoing, Output};
use crate::types::progress::Progress;
use crate::wire::PeerMessage;
use crate::wire::recovery_message::RecoveryMessage;

/// A scan compares every peer's tips with this node's.
const SCAN_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default)]
pub(super) struct RecoveryAttempt {
    nonce: u128,
    /// This node's highest incarnation according to S2.
    revealed: Incarnation,
    /// The final one. Never taken from the disk, which may be older than that incarnation's
    /// statements.
    announcement: Option<SignedAnnouncement>,
    /// That of the last round that this process has started.
    last_announced: Option<Incarnation>,
    announce_at: Duration,
    scan_at: Duration,
    pub(super) reports: Reports,
    covered_count: usize,
}

impl RecoveryAttempt {
    /// `state` has the announcements in the responses of S2.
    pub(super) fn new(nonce: u128, state: &DurableState) -> Self {
        Self { nonce, revealed: state.get_incarnation(state.node()), ..Self::default() }
    }

    pub(super) fn timeout(&self) -> Duration {
        self.scan_at
    }

    pub(super) fn last_announced(&self) -> Option<Incarnation> {
        self.last_announced
    }

    pub(super) fn covered_count(&self) -> usize {
        self.covered_count
    }

    /// Returns the final announcement once the recovery has ended.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        key: &SigningKey,
        recovery_barrier: &RecoveryBarrier,
        vote_tracker: &VoteTracker,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) -> Option<SignedAnnouncement> {
        self.scan_at = now + SCAN_INTERVAL;
        drop_retired_openings(state, outbox);
        adopt_tips(vote_tracker, state, outbox);
        let highest = state.get_incarnation(state.node());
        self.announcement.take_if(|announcement| announcement.incarnation < highest);
        self.reports.remove_earlier_epochs(state.committee().epoch());
        let peers = state.committee().node_ids();
        let mut accepted_attempts = Vec::from_iter(peers.filter_map(|peer| {
            Some(self.find_vote(peer, vote_tracker, state)?.get_accepted_attempt())
        }));
        let report_count = accepted_attempts.len();
        let quorum = state.committee().quorum();
        self.covered_count = self.announcement.as_ref().map_or(0, |_| report_count.min(quorum));
        if self.covered_count == quorum {
            if let Some(record) = recovery_barrier.create_record(self.revealed, state) {
                outbox.append_record(state, record);
            }
            complete_recovery(*accepted_attempts.select_nth_unstable(quorum - 1).1, state, outbox);
            return self.announcement.take();
        } else if report_count >= quorum || highest == Incarnation(0) {
            self.start_round(now, key, state, outbox);
        }
        if now >= self.announce_at {
            self.announce_at = now + ANNOUNCEMENT_INTERVAL;
            repeat_announcement(vote_tracker, state, outbox);
            send_release(key, state, outbox);
        }
        None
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
        // The lowest round that is above every forgotten announcement.
        let min_round = self.revealed.round() + Incarnation::ROUNDS_PER_RECOVERY;
        let incarnation = incarnation.with_final(incarnation.round() >= min_round);
        let content = Announcement::new(committee.epoch(), node, incarnation);
        let announcement = SignedAnnouncement::new(content, committee, key);
        intake::store_announcement(&announcement, state, outbox);
        self.announcement = incarnation.is_final().then_some(announcement);
        self.last_announced = Some(incarnation);
        self.announce_at = now;
    }

    /// The vote in an ack of `peer` that names this node's incarnation, and satisfies B8 and M10. If that
    /// incarnation is the final one, the ack must also be covered.
    fn find_vote(
        &mut self,
        peer: NodeId,
        vote_tracker: &VoteTracker,
        state: &DurableState,
    ) -> Option<Vote> {
        // M9: an acceptance may rest on the lost disk's statement that it has stopped at the seal.
        let seals = state.governance().list_approved_seals();
        let has_passed_seal = seals.iter().any(|seal| state.has_passed_seal(seal));
        let is_usable = |ack: &VerifiedAck| {
            is_reply(ack, state)
                && !ack.statement.is_final
                && !(has_passed_seal && ack.progress.status.vote.acceptance.is_some())
        };
        let newest = vote_tracker.get_newest_ack(peer).filter(|ack| is_usable(ack))?;
        let report = self.reports.insert_ack(newest, |ack| !is_usable(ack), state);
        // M10: the lost disk may have accepted a change, or named an attempt.
        let vote = report.ack.progress.status.vote;
        let has_proofs = state.governance().covers_vote(vote);
        let is_report = state.is_current(&report.ack.statement)
            && (self.announcement.is_none() || (has_proofs && report.update_coverage(state)));
        is_report.then_some(vote)
    }
}

/// Repeats this node's highest announcement to the peers whose acks do not name it.
fn repeat_announcement(vote_tracker: &VoteTracker, state: &DurableState, outbox: &mut Outbox) {
    let node = state.node();
    let Some(announcement) = state.announcements().find(|it| it.node == node) else { return };
    let is_unaware =
        |peer| vote_tracker.get_newest_ack(peer).is_none_or(|ack| !is_reply(ack, state));
    send_announcement(announcement, is_unaware, state, outbox);
}

/// G1: peers that are full because of this node could not deliver the tips that it has no space to
/// cover. The statement has the counter before the first ack and no tip, so it is no vote or report.
fn send_release(key: &SigningKey, state: &DurableState, outbox: &mut Outbox) {
    let progress = Progress::new(state.get_position(), state.released_heights().clone());
    let (incarnations, tips) = (state.get_incarnation_view(), std::iter::empty::<Tip>());
    let Ack { statement, progress, .. } =
        Ack::sign(state.node(), 0, incarnations, tips, progress, state.committee(), key);
    let proof = ReleaseProof { statement, progress };
    let message = PeerMessage::Recovery(RecoveryMessage::Release(Arc::new(proof)));
    outbox.push_output(Output::Broadcast(Outgoing::Message(message)));
}

/// S4: moves the tips as an ack would.
fn adopt_tips(vote_tracker: &VoteTracker, state: &mut DurableState, outbox: &mut Outbox) {
    if state.extend_acked_tips(
        |_| u64::MAX,
        |chain, header| vote_tracker.has_honest_ack(chain, header),
        &mut outbox.counters,
    ) {
        let record = RecoveryRecord::Adoption(state.acked_tips().collect());
        outbox.append_record(state, Record::Recovery(record));
    }
}

/// `q` of the covered acks report no acceptance after `accepted_attempt`.
fn complete_recovery(accepted_attempt: Option<u32>, state: &mut DurableState, outbox: &mut Outbox) {
    // M10: a liar may have invented that acceptance, so it is no vote.
    if accepted_attempt > state.governance().get_vote().get_accepted_attempt() {
        let record = GovernanceRecord::Adopt(accepted_attempt);
        outbox.append_record(state, Record::Governance(record.into()));
    }
    if !state.unreported_chains().is_empty() {
        outbox.append_record(state, Record::Recovery(RecoveryRecord::Unreported([].into())));
    }
    outbox.append_record(state, Record::Recovery(RecoveryRecord::Completion));
}
