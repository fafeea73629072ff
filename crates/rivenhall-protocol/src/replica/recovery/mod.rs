//! Decides whether this node may sign: it checks the disk against what peers hold (S2), and
//! recovers if the disk lacks something (S3 to S5). It enters a new epoch in the same way (M6).
//!
//! # Why it is safe
//!
//! Let node `R` recover with `q` reports, and let `X` be a batch for which a certificate can be
//! assembled, at any time.
//!
//! **If `R` sent `X`,** the certificate and the reports share an honest node. It voted before it
//! reported, because it casts no such vote afterwards (S3). So its reported tip includes `X`, and
//! every valid opening extends `X`, even if `R` lies.
//!
//! The same holds for a sibling's opening, so competing writers can do no more than one liar.
//!
//! **If `R` voted for `X`,** no ack of the certificate names the new incarnation (B8). The other
//! `q-1` voters and the `q` reporters share `2q-n > f` nodes. One of them is honest, and it voted
//! first. So `R` adopts a tip that includes `X`, or holds evidence of a fork and never votes on
//! that chain again.
//!
//! **If `X` is confirmed,** `q` nodes had reported its delivery in acks that satisfy B8. One of
//! them is an honest reporter for `R`. It delivered `X` before its report, or has itself recovered
//! `X` since. So `R` delivers `X` before it signs.
//!
//! **If `R` has shown `X` or reported it eligibly,** `X` was certified. So `R` adopts a tip that
//! includes it, and every later opening extends it (S7, cases 1 and 2). In case 3, equal
//! incarnations mean that no peer has lost a disk between two of the replies, so a holder has
//! replied. In case 4, `R` made no eligible report after that ack.
//!
//! **If `R` reported for another node's opening,** it may have forgotten that. But one honest node
//! is among the reporters of both. If it named the other node's incarnation first, `R` has recorded
//! that again. Otherwise its ack supersedes that of `R`, and the opening violates B8.
//!
//! **If `R` has forgotten an announcement** of round `r`, then `q` peers have recorded round `r-1`,
//! and an honest one says so in S2. `R` therefore opens round `r+1` or higher, which nothing from
//! the lost disk can supersede. This is why it announces two rounds.
//!
//! # Why it ends
//!
//! Each report is fixed, and a faulty sender can keep the node from storing a reported tip in only
//! three ways. It can give the node another branch; the node then shows its header to the reporter,
//! who finds the evidence. It can supersede the tip with an opening; the reporter then names a
//! lower ancestor, down to its delivered tip. It can fill the node's quota of undelivered batches;
//! but each chain keeps space for one batch, and the smallest valid budget holds the superseded
//! batches of `f` senders.

mod announcers;
mod attempt;
mod coverage;
mod entry;
mod exchange;
mod recovery_barrier;
mod start_barrier;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use self::announcers::Announcers;
use self::attempt::RecoveryAttempt;
use self::coverage::Reports;
pub(super) use self::coverage::is_reply;
use self::entry::Entry;
use self::exchange::Exchange;
pub(super) use self::exchange::{ANNOUNCEMENT_INTERVAL, send_announcement};
use self::recovery_barrier::RecoveryBarrier;
use self::start_barrier::StartBarrier;
use super::broadcast::intake::{self, Intake};
use super::broadcast::own_report::OwnReport;
use super::broadcast::vote_tracker::VoteTracker;
use super::outbox::Outbox;
use super::peers::Peers;
use super::retention::shares::follow_settling_peer;
use crate::crypto::SigningKey;
use crate::crypto::signed::{Signable, Signed};
use crate::state::record::Record;
use crate::state::{DurableState, RecoveryRecord};
use crate::types::ack::{Ack, AckStatement, ReleaseProof, VerifiedAck};
use crate::types::batch::VerifiedBatch;
use crate::types::cursor::Cursor;
use crate::types::header::Header;
use crate::types::ids::{Incarnation, MessageId, NodeId};
use crate::types::incarnation::SignedAnnouncement;
use crate::types::output::{Outgoing, Output, Phase, SettlementError};
use crate::types::progress::Progress;
use crate::types::warning::Warning;
use crate::wire::PeerMessage;
use crate::wire::probe::Probe;
use crate::wire::recovery_message::{RecoveryMessage, Statements};

/// S4, S5: longer than a fetch takes, so that mostly obstructed chains are queried.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// S2: how long a node waits for the other peers after `q - 1` responses. One of them may be the
/// only witness of an old disk. It is above a dial delay and a handshake between distant regions.
const ALL_RESPONSES_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
enum Mode {
    /// S2: the peers that have responded since this start.
    Checking(BTreeSet<NodeId>),
    Recovering(RecoveryAttempt),
    Signing,
    Halted,
}

#[derive(Clone, Debug)]
pub(super) struct Recovery {
    nonce: u128,
    mode: Mode,
    /// Set while the check has `q - 1` responses and lacks others.
    check_deadline: Option<Duration>,
    exchange: Exchange,
    announcers: Announcers,
    recovery_barrier: RecoveryBarrier,
    entry: Entry,
    /// M8: whether the committee has changed since the last search for one.
    may_have_revoked_statement: bool,
    pub(super) start_barrier: StartBarrier,
    /// What each peer has released during its last recovery, or before its absence.
    peer_releases: BTreeMap<NodeId, Arc<ReleaseProof>>,
}

impl Recovery {
    pub(super) fn new(nonce: u128, state: &DurableState) -> Self {
        Self {
            nonce,
            mode: Mode::Checking(BTreeSet::new()),
            check_deadline: None,
            exchange: Exchange::default(),
            announcers: Announcers::default(),
            recovery_barrier: RecoveryBarrier::default(),
            entry: Entry::default(),
            may_have_revoked_statement: false,
            start_barrier: StartBarrier::new(state),
            peer_releases: BTreeMap::new(),
        }
    }

    pub(super) fn recent_announcers(&self) -> &[NodeId] {
        self.announcers.recent()
    }

    /// S8: the nonce shows that a response is newer than this process.
    pub(super) fn handle_probe(&mut self, peer: NodeId, probe: &Probe) {
        if let Probe::Response { round, delivered, .. } = probe
            && round.nonce == self.nonce
        {
            self.start_barrier.handle_reply(peer, delivered);
        }
    }

    pub(super) fn can_sign(&self) -> bool {
        matches!(self.mode, Mode::Signing)
    }

    pub(super) fn get_own_report(&self, state: &DurableState) -> OwnReport {
        match &self.mode {
            // M11
            _ if !state.is_voter() => OwnReport::Invalid,
            Mode::Signing => OwnReport::Valid,
            Mode::Recovering(attempt) => {
                attempt.last_announced().map_or(OwnReport::Invalid, OwnReport::ValidBesideReplies)
            }
            Mode::Checking(_) | Mode::Halted => OwnReport::Invalid,
        }
    }

    /// M9: a node that has delivered beyond a seal must not build on that. M15: nor may it sign in an
    /// epoch whose protocol version it lacks.
    pub(super) fn handle_committee(&mut self, max_protocol_version: u32, state: &DurableState) {
        let is_unsupported = state.committee().protocol_version() > max_protocol_version;
        if state.find_passed_seal().is_some() || is_unsupported {
            self.mode = Mode::Halted;
        }
        self.may_have_revoked_statement = true;
    }

    pub(super) fn is_halted(&self) -> bool {
        matches!(self.mode, Mode::Halted)
    }

    pub(super) fn get_phase(&self, state: &DurableState) -> Phase {
        let quorum = state.committee().quorum();
        match &self.mode {
            Mode::Halted => Phase::Halted,
            _ if state.committee().is_removed(state.node()) => Phase::Removed,
            Mode::Checking(responders) => {
                let voter_count =
                    self.check_deadline.map_or(quorum, |_| state.committee().voter_count());
                let own_count = usize::from(state.is_voter());
                Phase::Checking {
                    response_count: count_voters(responders, state) - own_count,
                    required_count: voter_count - own_count,
                }
            }
            Mode::Recovering(attempt) => {
                Phase::Recovering { covered_count: attempt.covered_count(), required_count: quorum }
            }
            Mode::Signing if !state.is_voter() => Phase::Learner,
            Mode::Signing => {
                // O6
                let is_opening = !state.is_own_chain_open() && !state.is_chain_ended(state.node());
                let unsettled = state.list_unsettled_chains();
                let awaited = unsettled.filter(|&chain| state.is_settlement_awaited(chain));
                let chains = BTreeSet::from_iter(awaited.chain(state.list_unresolved_tips()));
                match chains.len() + usize::from(is_opening) {
                    0 => self.start_barrier.get_phase(state).unwrap_or(Phase::Active),
                    chain_count => Phase::Settling { chain_count },
                }
            }
        }
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        match &self.mode {
            Mode::Checking(_) => {
                self.exchange.get_timeout().into_iter().chain(self.check_deadline).min()
            }
            Mode::Recovering(attempt) => Some(attempt.timeout()),
            _ => {
                [self.exchange.get_timeout(), self.recovery_barrier.timeout(), self.entry.timeout()]
                    .into_iter()
                    .flatten()
                    .min()
            }
        }
    }

    /// A peer that was unreachable during the check may still reveal an old disk, or a clone.
    pub(super) fn handle_connected(&self, peer: NodeId, outbox: &mut Outbox) {
        exchange::send_message(peer, RecoveryMessage::Request { nonce: self.nonce }, outbox);
    }

    fn get_reports(&mut self) -> &mut Reports {
        match &mut self.mode {
            Mode::Recovering(attempt) => &mut attempt.reports,
            _ => &mut self.entry.reports,
        }
    }

    /// M6
    pub(super) fn advance_entry(
        &mut self,
        now: Duration,
        (vote_tracker, intake): (&VoteTracker, &Intake),
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        if self.can_sign() {
            self.entry.advance(
                now,
                (vote_tracker, intake.incarnation_histories()),
                &mut self.exchange,
                state,
                outbox,
            );
        }
    }

    /// S4: a later opening can displace this one before the next query.
    pub(super) fn handle_batch(&mut self, batch: &VerifiedBatch) {
        if let Some(opening) = &batch.opening {
            let (header, parent_slot) = (batch.header(), opening.get_parent_slot(batch.header()));
            self.get_reports().handle_opening(header.sender, header.incarnation, parent_slot);
        }
    }

    pub(super) fn handle_message(
        &mut self,
        now: Duration,
        peer: NodeId,
        message: RecoveryMessage,
        vote_tracker: &VoteTracker,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        match message {
            RecoveryMessage::Announcement(announcement) => {
                // A node repeats its announcement only if it lacks the ack that names it.
                if announcement.signer() == peer
                    && announcement.incarnation == state.get_recorded_incarnation(&announcement)
                    && let Some(ack) = vote_tracker.get_newest_ack(state.node()).cloned()
                {
                    outbox
                        .push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Ack(ack))));
                }
                self.handle_announcement(now, peer, &announcement, state, outbox);
            }
            RecoveryMessage::Release(proof) => {
                if proof.statement.signer == peer {
                    self.peer_releases.insert(peer, proof);
                }
            }
            RecoveryMessage::Probe(header) => {
                follow_settling_peer(peer, header.sender, vote_tracker, state, outbox);
                if let Some(evidence) = state.get_chain(header.sender).find_equivocation(&header) {
                    intake::store_evidence(evidence, state, outbox);
                }
            }
            RecoveryMessage::AncestorRequest(query) => {
                if let Some(tip) = coverage::answer_query(query, state).filter(|_| self.can_sign())
                {
                    exchange::send_message(peer, RecoveryMessage::Ancestor(query, tip), outbox);
                }
            }
            RecoveryMessage::Ancestor(query, tip) => {
                self.get_reports().handle_ancestor(peer, query, tip)
            }
            RecoveryMessage::Request { nonce } => {
                exchange::send_response(peer, nonce, vote_tracker, state, outbox);
                self.exchange.send_openings(peer, state, outbox);
            }
            RecoveryMessage::Response { nonce, statements } => {
                self.handle_statements(now, peer, &statements, state, outbox);
                if let Mode::Checking(responders) = &mut self.mode
                    && nonce == self.nonce
                {
                    responders.insert(peer);
                }
            }
        }
    }

    fn handle_statements(
        &mut self,
        now: Duration,
        peer: NodeId,
        statements: &Statements,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        if statements.ack.as_ref().is_some_and(|ack| is_lost_ack(ack, state))
            || statements.header.as_ref().is_some_and(|header| is_lost_header(header, state))
        {
            self.handle_lost_statement(state, outbox);
        }
        for announcement in &statements.announcements {
            self.handle_announcement(now, peer, announcement, state, outbox);
        }
        for evidence in &statements.evidence {
            intake::store_evidence(evidence.clone(), state, outbox);
        }
    }

    fn handle_announcement(
        &mut self,
        now: Duration,
        peer: NodeId,
        announcement: &SignedAnnouncement,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        if announcement.incarnation <= state.get_recorded_incarnation(announcement) {
            return;
        }
        // O4: a forgotten writer incarnation is no forgotten vote, and is never opened.
        if announcement.node == state.node() && announcement.get_writer().is_none() {
            if !can_resume(announcement.incarnation, state) {
                self.handle_lost_statement(state, outbox);
            }
        } else if !self.exchange.admit_announcement(
            now,
            peer,
            announcement,
            outbox.space.is_exhausted(),
        ) {
            return;
        }
        intake::store_announcement(announcement, state, outbox);
    }

    pub(super) fn handle_own_ack(&mut self, ack: &Arc<VerifiedAck>) {
        self.recovery_barrier.handle_own_ack(ack);
    }

    pub(super) fn list_warnings(&self) -> impl Iterator<Item = Warning> {
        self.recovery_barrier.warnings.iter().cloned()
    }

    /// S7: lets the node publish after `cursor`, although chains are unsettled.
    pub(super) fn override_settlement(
        &mut self,
        cursor: &Cursor,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) -> Result<(), SettlementError> {
        if !self.can_sign() {
            return Err(SettlementError::Recovering(self.get_phase(state)));
        }
        let is_missing = |id: &MessageId| state.get_last_message(id.sender).sequence < id.sequence;
        if let Some(id) = cursor.entries().find(is_missing) {
            return Err(SettlementError::Undelivered(id));
        }
        if state.list_unsettled_chains().any(|chain| state.is_settlement_awaited(chain)) {
            outbox.append_record(state, Record::Recovery(RecoveryRecord::SettlementOverride));
            self.recovery_barrier.request_scan();
        }
        Ok(())
    }

    pub(super) fn handle_peer_ack(&mut self, ack: &Ack, state: &DurableState) {
        self.exchange.handle_ack(ack, state);
    }

    /// G1: a peer whose intact disk has returned acks again below a round that this node has never
    /// recorded. A release of that round would hide all later ones.
    pub(super) fn handle_new_ack(&mut self, signer: NodeId, state: &DurableState) {
        let proof = self.peer_releases.get(&signer);
        if proof.is_some_and(|it| it.statement.version().0 > state.get_incarnation(signer)) {
            self.peer_releases.remove(&signer);
        }
    }

    /// S2: this node's key has signed something that its log lacks. If this process has signed
    /// too, another copy of the node may be running, and only an operator can tell.
    pub(super) fn handle_lost_statement(&mut self, state: &mut DurableState, outbox: &mut Outbox) {
        if !state.is_recovering() {
            outbox.append_record(state, Record::DiskLoss);
            if !self.can_sign() {
                drop_uncertified_batches(state, outbox);
            }
        }
        if self.can_sign() {
            self.mode = Mode::Halted;
        }
    }

    /// Returns the announcement of a recovery that has just ended.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        key: &SigningKey,
        (peers, vote_tracker, intake): (&Peers, &VoteTracker, &Intake),
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) -> Option<SignedAnnouncement> {
        // No statement of a removed node is valid in this epoch.
        if state.entered_committee().is_removed(state.node()) {
            self.mode = Mode::Checking(BTreeSet::new());
            (self.check_deadline, self.exchange) = Default::default();
            return None;
        }
        // M8: no peer could cover this node's acks. Until it has caught up, a delivery may still resolve that.
        if !state.is_covering()
            && std::mem::take(&mut self.may_have_revoked_statement)
            && state.find_revoked_statement().is_some()
        {
            self.mode = Mode::Halted;
            return None;
        }
        // B7: one of the two headers is a statement that the log lacks.
        if matches!(self.mode, Mode::Checking(_))
            && state
                .get_evidence(state.node())
                .is_some_and(|it| state.has_witnessed_fork(it.sender()))
        {
            self.handle_lost_statement(state, outbox);
        }
        let Self { nonce, mode, check_deadline, exchange, announcers, recovery_barrier, .. } = self;
        let mut announcement = None;
        announcers.advance(now, state);
        if let Mode::Checking(responders) = mode {
            let committee = state.committee();
            let voter_count = count_voters(responders, state);
            if voter_count >= committee.quorum() {
                check_deadline
                    .get_or_insert(now + ALL_RESPONSES_TIMEOUT * committee.period_factor());
            }
            let is_wait_useful = voter_count < committee.voter_count() && !state.is_recovering();
            if check_deadline.is_none_or(|deadline| is_wait_useful && now < deadline) {
                let silent_peers = peers.connected_ids().filter(|peer| !responders.contains(peer));
                silent_peers.for_each(|peer| exchange.schedule_request(peer));
            } else if state.is_recovering() {
                *mode = Mode::Recovering(RecoveryAttempt::new(*nonce, state));
            } else {
                *mode = Mode::Signing;
            }
        }
        if let Mode::Recovering(attempt) = mode
            && now >= attempt.timeout()
        {
            announcement = attempt.advance(now, key, recovery_barrier, vote_tracker, state, outbox);
            if state.is_recovering() {
                attempt.reports.send_queries(
                    now,
                    intake.incarnation_histories(),
                    exchange,
                    state,
                    outbox,
                );
            } else {
                *mode = Mode::Signing;
            }
        }
        if matches!(mode, Mode::Signing) {
            recovery_barrier.advance(now, vote_tracker, state, outbox);
        }
        exchange.send_requests(now, *nonce, outbox);
        exchange.send_claim_requests(now, *nonce, vote_tracker, state, outbox);
        // M11: a learner opens its chain after its promotion (O6).
        announcement.filter(|_| state.is_voter())
    }

    /// `proof` must be verified.
    pub(super) fn insert_forwarded_release(
        &mut self,
        proof: &ReleaseProof,
        vote_tracker: &VoteTracker,
    ) {
        let newest = self.get_newest_release(proof.statement.signer, vote_tracker);
        if newest.is_none_or(|(it, _)| it.version() < proof.statement.version()) {
            self.peer_releases.insert(proof.statement.signer, Arc::new(proof.clone()));
        }
    }

    /// G1: the newest statement of what `peer` has released.
    pub(super) fn get_newest_release<'a>(
        &'a self,
        peer: NodeId,
        vote_tracker: &'a VoteTracker,
    ) -> Option<(&'a Signed<AckStatement>, &'a Arc<Progress>)> {
        let ack = vote_tracker.get_newest_ack(peer).map(|it| (&it.statement, &it.progress));
        let proof = self.peer_releases.get(&peer).map(|it| (&it.statement, &it.progress));
        ack.into_iter().chain(proof).max_by_key(|(statement, _)| statement.version())
    }
}

/// S2: the voters among `responders` and this node.
fn count_voters(responders: &BTreeSet<NodeId>, state: &DurableState) -> usize {
    let nodes = responders.iter().copied().chain([state.node()]);
    nodes.filter(|&node| state.committee().is_voter(node)).count()
}

/// S3: a backup may hold an unsynced batch that never left the node, which then signed another at
/// that height. Keeping it would be evidence (B7). Peers return every batch that can be certified.
pub(super) fn drop_uncertified_batches(state: &mut DurableState, outbox: &mut Outbox) {
    let chain = state.own_chain();
    let height = chain.certified_height();
    if state.is_recovering() && chain.evidence.is_none() && chain.stored_height() > height {
        let truncation = RecoveryRecord::Truncation { chain: state.node(), height };
        outbox.append_record(state, Record::Recovery(truncation));
    }
}

/// S2: whether `message` proves that this node has signed something that its log lacks.
pub(super) fn is_lost_statement(message: &PeerMessage, state: &DurableState) -> bool {
    match message {
        PeerMessage::Ack(ack) => is_lost_ack(&ack.statement, state),
        PeerMessage::Batch(batch) => is_lost_header(batch.header(), state),
        PeerMessage::Certificate(certificate) if certificate.chain() == state.node() => {
            let (chain, height) =
                (state.own_chain(), certificate.get_trusted_height(state.committee()));
            let Some(header) = certificate.headers.iter().find(|it| it.height == height) else {
                return false;
            };
            let is_contradicted =
                |stored: &Header| stored.incarnation == header.incarnation && stored != header;
            is_lost_header(header, state)
                || (state.is_writer()
                    && chain.get_pending(height).is_some_and(|it| is_contradicted(&it.header)))
        }
        _ => false,
    }
}

fn is_lost_ack(statement: &AckStatement, state: &DurableState) -> bool {
    statement.signer == state.node() && statement.version() > state.get_signed_version()
}

/// Neither a handover nor a batch that one has dropped is lost.
pub(super) fn is_lost_header(header: &Header, state: &DurableState) -> bool {
    state.is_above_signed_tip(header)
}

/// S2: whether `incarnation` is only the first announcement of a recovery, as after a start on an
/// unmounted volume. The log then lacks no vote, and the node continues in that incarnation.
///
/// A recovery signs no ack before `q` peers have recorded its final round, which S2 reveals. A start
/// among other empty nodes announces round 1 again.
fn can_resume(incarnation: Incarnation, state: &DurableState) -> bool {
    let (signing_incarnation, _) = state.get_signed_version();
    !state.is_recovering()
        && !incarnation.is_final()
        && (incarnation.round() == signing_incarnation.round() + 1 || incarnation.round() == 1)
}
