//! O4, S5: one writer incarnation, from its announcement to the delivery of its opening.
//!
//! Only the process that has announced an incarnation opens it. So no restart or old disk signs a
//! second opening.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::branch_change::StallTimer;
use crate::crypto::SigningKey;
use crate::replica::broadcast::intake::{self, Intake};
use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::replica::outbox::{Outbox, OwnMessage};
use crate::replica::recovery::{ANNOUNCEMENT_INTERVAL, send_announcement};
use crate::state::record::Record;
use crate::state::{DurableState, RecoveryRecord};
use crate::types::ack::VerifiedAck;
use crate::types::ack_tips::TipStatus;
use crate::types::counters::Counter;
use crate::types::header::{Evidence, HeaderFields, Tip};
use crate::types::ids::NodeId;
use crate::types::incarnation::{Announcement, SignedAnnouncement};
use crate::types::opening::Opening;
use crate::types::output::{Outgoing, Output};

#[derive(Clone, Debug)]
pub(super) struct Attempt {
    announcement: SignedAnnouncement,
    announced_at: Duration,
    /// Each node's first covered report. A liar can keep the newest one unprovable (B8).
    reports: BTreeMap<NodeId, Arc<VerifiedAck>>,
    stall_timer: StallTimer,
    is_opened: bool,
}

impl Attempt {
    /// This process has just sent `announcement`.
    pub(super) fn new(now: Duration, announcement: SignedAnnouncement) -> Self {
        Self {
            announcement,
            announced_at: now,
            reports: BTreeMap::new(),
            stall_timer: StallTimer::new(now),
            is_opened: false,
        }
    }

    /// `None` if a liar has announced the last round.
    pub(super) fn start(
        now: Duration,
        chain: NodeId,
        nonce: u128,
        key: &SigningKey,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) -> Option<Self> {
        let (committee, writer) = (state.committee(), state.node());
        let incarnation = state.get_highest_incarnation(chain).create_for_writer(writer, nonce)?;
        let content = Announcement::new(committee.epoch(), chain, incarnation);
        let announcement = SignedAnnouncement::new(content, committee, key);
        intake::store_announcement(&announcement, state, outbox);
        send_announcement(&announcement, |_| true, state, outbox);
        let counter =
            if chain == writer { Counter::ReopeningStarted } else { Counter::TakeoverStarted };
        outbox.counters.increment(counter);
        Some(Self::new(now, announcement))
    }

    /// Whether the incarnation is still the chain's highest, and its opening may yet be delivered.
    pub(super) fn is_pending(&self, state: &DurableState) -> bool {
        let Announcement { node: chain, incarnation, .. } = **self.announcement;
        let stored = Tip::from_header(state.get_chain(chain).stored_header());
        incarnation == state.get_highest_incarnation(chain)
            // M8: a retirement may have dropped the opening.
            && (!self.is_opened || stored.incarnation == incarnation)
            && state.is_voter()
            && state.committee().get_seal(chain).is_none()
            && incarnation > state.get_chain(chain).delivered_tip().incarnation
            && (chain != state.node() || !state.is_chain_ended(chain))
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.stall_timer.has_expired_before()
    }

    pub(super) fn handle_tick(
        &mut self,
        now: Duration,
        vote_tracker: &VoteTracker,
        intake: &mut Intake,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let Announcement { node: chain, incarnation, .. } = **self.announcement;
        if now >= self.announced_at + ANNOUNCEMENT_INTERVAL * state.committee().period_factor() {
            self.announced_at = now;
            let is_unaware = |peer| {
                let ack = vote_tracker.get_newest_ack(peer);
                ack.is_none_or(|ack| ack.get_entry(chain).writer_incarnation() < incarnation)
            };
            send_announcement(&self.announcement, is_unaware, state, outbox);
        }
        // An earlier opening that the reporters lack or reject would keep their tips out (B4).
        if !self.is_opened && self.stall_timer.poll_expiry(now, state.get_chain(chain)) {
            drop_unacked_batches(chain, state, outbox);
            intake.reset_chain(chain);
        }
    }

    /// S5: signs the opening once this node's acked tip covers enough reports.
    pub(super) fn try_open(
        &mut self,
        key: &SigningKey,
        vote_tracker: &VoteTracker,
        intake: &mut Intake,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        // S5: the header would be of a later epoch than the reports.
        if self.is_opened || !self.is_pending(state) || state.has_epoch_ended() {
            return;
        }
        let (chain, parent) = (self.announcement.node, state.get_chain(self.announcement.node));
        let Tip { incarnation: parent_incarnation, height, .. } = parent.acked_tip();
        // R4: no peer would store an opening above its limit.
        if !(parent.certified_height()..state.get_max_pending_height(chain)).contains(&height) {
            return;
        }
        self.update_reports(vote_tracker, state);
        let Some((acks, evidence)) = self.find_quorum(state) else { return };
        let acks = acks.iter().map(|ack| ack.prove_tip(chain)).collect();
        let announcement = self.announcement.clone();
        let opening = Opening { announcement, parent_incarnation, acks, evidence };
        drop_unacked_batches(chain, state, outbox);
        intake.reset_chain(chain);
        let batch = opening.sign(create_fields(chain, state), state.committee(), key);
        let batch = batch.verify_content(state.committee()).expect("covered acks form an opening");
        let batch = Arc::new(batch);
        let index = outbox.append_record(state, Record::Batch(Arc::clone(&batch)));
        // A direct copy also reaches a peer that holds a superseded batch at this height, and so pulls
        // none. But the copies grow with the square of the committee's size, to 360 MB at 1,000 nodes.
        match state.committee().period_factor() {
            1 => outbox.push_output(Output::Broadcast(Outgoing::Batch(index))),
            _ => outbox.push_own_message(OwnMessage::Batch(batch, index)),
        }
        (self.is_opened, self.reports) = (true, BTreeMap::new());
    }

    fn update_reports(&mut self, vote_tracker: &VoteTracker, state: &DurableState) {
        let Announcement { node: chain, incarnation, .. } = **self.announcement;
        let is_covered = |ack: &VerifiedAck| {
            let entry = ack.get_entry(chain);
            entry.status == TipStatus::new_superseded(incarnation)
                && state.get_chain(chain).covers(entry.tip)
        };
        let is_signer_current =
            |ack: &VerifiedAck| ack.statement.version().0 >= state.get_incarnation(ack.signer());
        self.reports.retain(|_, ack| is_covered(ack) && is_signer_current(ack));
        let acks =
            state.committee().node_ids().filter_map(|signer| vote_tracker.get_newest_ack(signer));
        for ack in acks.filter(|ack| is_covered(ack)) {
            let report = self.reports.entry(ack.signer()).or_insert_with(|| Arc::clone(ack));
            if !state.is_current(&report.statement) && state.is_current(&ack.statement) {
                *report = Arc::clone(ack);
            }
        }
    }

    /// `q` reports that satisfy B8, of which one may be the evidence against its signer (O7).
    fn find_quorum(&self, state: &DurableState) -> Option<(Vec<&VerifiedAck>, Option<Evidence>)> {
        let evidence = state.get_chain(self.announcement.node).evidence.as_ref();
        let evidence = evidence.filter(|it| state.committee().is_voter(it.signer()));
        let count = state.committee().quorum() - usize::from(evidence.is_some());
        let acks = self.reports.values().map(|ack| &**ack).filter(|ack| {
            state.is_current(&ack.statement)
                && evidence.is_none_or(|it| it.signer() != ack.signer())
        });
        let acks = Vec::from_iter(acks.take(count));
        (acks.len() == count).then(|| (acks, evidence.cloned()))
    }
}

/// The child of the last stored batch of `chain`. On a forked or removed chain, it is a closing batch (O7).
fn create_fields(chain: NodeId, state: &DurableState) -> HeaderFields {
    let (parent, dependencies) = (state.get_chain(chain), state.delivered_position().clone());
    let mut fields =
        HeaderFields::new_child(state.committee(), chain, parent.stored_header(), dependencies);
    // O9: a handover expires the producers that the silent node's next batch would have.
    let expiry_unix_ms = match state.needs_closing(chain) {
        true => HeaderFields::CLOSING_EXPIRY_UNIX_MS,
        false => state.local_expiry_unix_ms(),
    };
    fields.producer_expiry_unix_ms = fields.producer_expiry_unix_ms.max(expiry_unix_ms);
    fields
}

fn drop_unacked_batches(chain: NodeId, state: &mut DurableState, outbox: &mut Outbox) {
    let stored = state.get_chain(chain);
    let height = stored.acked_tip().height.max(stored.certified_height());
    if stored.stored_height() > height {
        outbox.append_record(state, Record::Recovery(RecoveryRecord::Truncation { chain, height }));
    }
}
