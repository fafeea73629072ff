//! The state machine of one node: it routes inputs to the components below and runs them in
//! order.
//!
//! A driver repeats three steps. It passes any number of inputs to the `handle_*` methods, calls
//! [`Replica::advance`], and drains [`Replica::poll_record`] and [`Replica::poll_output`]. Time
//! is a [`Duration`] since an origin of the driver's choice, and never decreases.

mod broadcast;
mod diagnosis;
mod dissemination;
mod epochs;
mod freshness;
mod key_exchange;
pub(crate) mod memory_scale;
mod outbox;
mod peers;
mod probes;
mod publish;
mod recovery;
pub(crate) mod retention;
mod settings;
mod snapshots;
mod status;
mod takeover;
mod timing;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use self::broadcast::acker::Acker;
use self::broadcast::confirmation;
use self::broadcast::delivery::Pipeline;
use self::broadcast::intake::{self, Intake};
use self::broadcast::pacer::Pacer;
use self::broadcast::postponement::Postponement;
use self::broadcast::vote_tracker::VoteTracker;
pub use self::diagnosis::{Blocker, MemberDiagnosis, ProducerProgress, format_nodes};
use self::dissemination::Disseminator;
use self::epochs::{Endorser, Gossip};
use self::freshness::FreshnessTracker;
pub use self::freshness::{Freshness, Staleness};
use self::key_exchange::KeyExchange;
use self::outbox::Outbox;
use self::peers::{Peers, Topology};
use self::publish::batcher::Batcher;
use self::recovery::Recovery;
use self::retention::{Retention, holders};
pub use self::settings::Settings;
use self::snapshots::Snapshots;
pub use self::status::{BufferUsage, StatusView};
use self::takeover::{Demand, Takeovers};
use self::timing::TimingConfig;
use self::view::View;
use crate::crypto::signed::Signed;
use crate::crypto::{Digest, SigningKey};
use crate::key_directory::proof::DirectoryProof;
use crate::key_directory::{DirectoryError, EncryptionKey};
use crate::membership::ballot::VerifiedBallot;
use crate::membership::committee::Committee;
use crate::membership::error::GovernanceError;
use crate::state::record::Record;
use crate::state::{DurableState, RecoveryRecord};
use crate::types::ack::Ack;
use crate::types::batch::VerifiedBatch;
use crate::types::chain_vector::Position;
use crate::types::consumer::{CommitId, ConsumerError, ConsumerName, ConsumerState};
use crate::types::cursor::Cursor;
use crate::types::endorsement::{Endorsement, EndorsementRequest};
use crate::types::error::InvalidInput;
use crate::types::expiry_clock::ExpiryClock;
use crate::types::header::Header;
use crate::types::ids::{LogIndex, NodeId};
use crate::types::maintenance::{Holder, MaintenanceReport};
use crate::types::names::ProducerName;
use crate::types::output::{Outgoing, Output, Phase, SessionId, SettlementError};
use crate::types::query::Answer;
use crate::types::range::RangeResponse;
use crate::types::submission::Submission;
use crate::types::traffic::{TrafficCounters, TrafficKind};
use crate::wire::PeerMessage;
use crate::wire::governance_message::GovernanceMessage;
use crate::wire::recovery_message::RecoveryMessage;
use crate::wire::snapshot_message::SnapshotMessage;

/// A node that signs nothing may have no work until its next input.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A macro, so that the fields that a [`View`] does not read can be borrowed mutably beside it.
macro_rules! create_view {
    ($replica:expr, $now:expr) => {
        View {
            now: $now,
            timing: &$replica.timing,
            state: &$replica.state,
            intake: &$replica.intake,
            vote_tracker: &$replica.vote_tracker,
            peers: &$replica.peers,
        }
    };
}

#[derive(Clone, Debug)]
pub struct Replica {
    key: SigningKey,
    max_protocol_version: u32,
    max_unsynced_sending_node_count: usize,
    state: DurableState,
    outbox: Outbox,
    peers: Peers,
    pacer: Pacer,
    intake: Intake,
    vote_tracker: VoteTracker,
    postponement: Postponement,
    batcher: Batcher,
    acker: Acker,
    disseminator: Disseminator,
    timing: TimingConfig,
    recovery: Recovery,
    takeovers: Takeovers,
    expiry_clock: ExpiryClock,
    snapshots: Snapshots,
    retention: Retention,
    freshness: FreshnessTracker,
    gossip: Gossip,
    endorser: Endorser,
    key_exchange: KeyExchange,
    traffic: TrafficCounters,
    /// The latest and the entered epoch that the components know.
    followed_epochs: Option<(u64, u64)>,
    /// `None` until [`Self::advance`] has run.
    timeout: Option<Duration>,
}

impl Replica {
    /// Every record that `state` has applied must be durable, and `nonce` must be random at each
    /// start. Panics if `key` is not the node's.
    pub fn new(state: DurableState, key: SigningKey, settings: Settings, nonce: u128) -> Self {
        let committee = state.committee();
        assert_eq!(key.public_key(), committee.public_key(state.node()), "wrong signing key");
        let (consumers, has_archive) = (settings.consumers.clone(), settings.has_archive);
        let topology = Topology::new(state.node(), committee, &settings.regions);
        let pacer = Pacer::new(settings.clone(), committee.size()).with_phase_of(state.node());
        let mut replica = Self {
            key,
            max_protocol_version: settings.max_protocol_version,
            max_unsynced_sending_node_count: settings.max_unsynced_sending_node_count,
            expiry_clock: ExpiryClock::new(settings.unnamed_producer_lifetime),
            snapshots: Snapshots::new(settings.is_rejoining, committee),
            outbox: Outbox::new(&state, settings.memory_scale),
            intake: Intake::new(committee, settings.memory_scale),
            batcher: Batcher::new(settings.max_queued_bytes, topology.has_relays),
            peers: Peers::new(topology, committee),
            vote_tracker: VoteTracker::new(committee),
            postponement: Postponement::default(),
            timing: TimingConfig::new(&pacer, committee),
            pacer,
            acker: Acker::default(),
            disseminator: Disseminator::new(committee.size()),
            recovery: Recovery::new(nonce, &state),
            takeovers: Takeovers::new(nonce, &state),
            retention: Retention::default(),
            freshness: FreshnessTracker::new(nonce),
            gossip: Gossip::default(),
            endorser: Endorser::default(),
            key_exchange: KeyExchange::default(),
            traffic: TrafficCounters::default(),
            followed_epochs: None,
            timeout: None,
            state,
        };
        replica.follow_committee();
        if replica.state.may_send_unsynced() {
            let record = Record::Recovery(RecoveryRecord::UnsyncedSendingEnded);
            replica.outbox.append_record(&mut replica.state, record);
        }
        recovery::drop_uncertified_batches(&mut replica.state, &mut replica.outbox);
        // A new holder is added before an old one is removed, so that nothing is released in between.
        if has_archive {
            holders::declare_archive(true, &mut replica.state, &mut replica.outbox);
        }
        replica.declare_consumers(consumers);
        holders::declare_archive(has_archive, &mut replica.state, &mut replica.outbox);
        replica
    }

    /// M1: appends the successions of `committee` that the log lacks. Every peer that the log names may
    /// have left since.
    pub fn handle_history(&mut self, committee: &Committee) {
        while let Some(succession) = committee.get_succession(self.state.committee().epoch()) {
            epochs::append_succession(succession, &mut self.state, &mut self.outbox);
        }
        self.follow_committee();
    }

    /// Must follow each succession and entry, before any other component runs.
    fn follow_committee(&mut self) {
        let Self { state, outbox, .. } = self;
        let (committee, entered_epoch) = (state.committee(), state.entered_committee().epoch());
        let epochs = Some((committee.epoch(), entered_epoch));
        if std::mem::replace(&mut self.followed_epochs, epochs) == epochs {
            return;
        }
        outbox.confirmations.add_chains(committee.size());
        self.intake.handle_committee(committee);
        self.vote_tracker.handle_committee(state);
        self.pacer.handle_committee(committee);
        if self.peers.handle_committee(self.pacer.list_regions(committee), committee) {
            self.disseminator.handle_topology_change(committee.size());
        }
        self.snapshots.handle_committee();
        self.recovery.handle_committee(self.max_protocol_version, state);
        self.takeovers.handle_committee(state);
    }

    /// Counts the frame of `message` for the metrics. Call it before [`Self::handle_message`].
    pub fn count_traffic(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        size_bytes: usize,
    ) -> TrafficKind {
        let is_held = |it: &Header| self.intake.holds_height(it.sender, it.height, &self.state);
        let is_superseded = |ack: &Ack| {
            self.vote_tracker.get_newest_version(ack.signer()) >= Some(ack.statement.version())
        };
        let kind = match message {
            PeerMessage::Batch(batch) if is_held(batch.header()) => TrafficKind::DuplicateBatch,
            PeerMessage::Batch(_) => TrafficKind::Batch,
            PeerMessage::RangeResponse(RangeResponse::Whole(it)) if is_held(it.last_header()) => {
                TrafficKind::DuplicateBatch
            }
            PeerMessage::RangeResponse(_) => TrafficKind::Range,
            PeerMessage::Ack(ack) if is_superseded(ack) => TrafficKind::DuplicateAck,
            PeerMessage::Ack(_) => TrafficKind::Ack,
            PeerMessage::Certificate(_) => TrafficKind::Certificate,
            PeerMessage::Snapshot(_) => TrafficKind::Snapshot,
            _ => TrafficKind::Control,
        };
        self.traffic.add_bytes(kind, !self.peers.topology.is_local(peer), size_bytes);
        kind
    }

    /// `peer` is the authenticated end of the connection, not necessarily the message's signer.
    pub fn handle_message(&mut self, now: Duration, peer: NodeId, message: PeerMessage) {
        let Self { endorser, state, outbox, .. } = self;
        if let Some(message) = endorser.admit_message(now, peer, message, state, outbox) {
            self.handle_admitted_message(now, peer, message);
        }
    }

    /// M8: any certificate in `message` is endorsed, or needs no endorsements.
    fn handle_admitted_message(&mut self, now: Duration, peer: NodeId, message: PeerMessage) {
        let (state, outbox) = (&mut self.state, &mut self.outbox);
        if recovery::is_lost_statement(&message, state) {
            self.recovery.handle_lost_statement(state, outbox);
        }
        if self.recovery.is_halted() {
            return;
        }
        // A probe starts no scan.
        if let PeerMessage::Probe(probe) = message {
            self.recovery.handle_probe(peer, &probe);
            return self.freshness.prober.handle_probe(now, peer, probe, state.committee());
        }
        // The same holds for this periodic notice.
        if let PeerMessage::DiskCapacity(capacity_bytes) = message {
            self.retention.producer_quota.handle_notice(peer, capacity_bytes);
            return self.update_producer_limit();
        }
        if let PeerMessage::Governance(message) = &message
            && let GovernanceMessage::Directory(message) = &**message
        {
            let key = self.recovery.can_sign().then_some(&self.key);
            return self.key_exchange.handle_message(now, peer, message, key, state, outbox);
        }
        if let PeerMessage::Link(update) = message {
            self.peers[peer].load = update.load;
            self.peers[peer].quorum_round_trip_ms = update.quorum_round_trip_ms;
            self.peers.handle_message(now, peer);
            return self.disseminator.handle_link_update(
                peer,
                &update,
                create_view!(self, now),
                outbox,
            );
        }
        // An idle committee repeats its acks, which changes no claim.
        if !matches!(message, PeerMessage::Ack(_)) {
            self.disseminator.activate();
        }
        self.snapshots.activate(now);
        self.freshness.handle_message(peer, &message, &self.vote_tracker);
        self.disseminator.refetcher.handle_message(&message);
        self.peers.handle_message(now, peer);
        match message {
            PeerMessage::Batch(batch)
                if state.has_every_batch(batch.header().sender)
                    && !batch.header().is_handover() => {}
            PeerMessage::Batch(batch) if state.is_opening_revoked(batch.header()) => {}
            PeerMessage::Batch(batch) => {
                self.recovery.handle_batch(&batch);
                self.batcher.handle_peer_batch(now, &batch, state);
                self.handle_peer_batch(now, peer, &batch);
            }
            PeerMessage::Ack(ack) if ack.signer() == state.node() => {
                self.snapshots.handle_own_ack(&ack);
                self.recovery.handle_own_ack(&ack);
            }
            PeerMessage::Ack(ack) => {
                self.recovery.handle_peer_ack(&ack, state);
                self.gossip.handle_ack(now, &ack, state, outbox);
                let is_new = self.vote_tracker.insert_ack(Arc::clone(&ack), None);
                if is_new {
                    self.peers.handle_new_ack(now, ack.signer());
                    if state.committee().is_voter(ack.signer()) {
                        self.pacer.throttle.handle_ack(now, &ack);
                    }
                    self.recovery.handle_new_ack(ack.signer(), state);
                }
                self.disseminator.handle_ack(peer, &ack, is_new, create_view!(self, now), outbox);
            }
            PeerMessage::Recovery(message) => {
                // R2: a recovering peer signs no ack, and may have the only certificate of a batch.
                // B9 counts only acks, so this claim is no report.
                if let RecoveryMessage::Release(proof) = &message
                    && proof.statement.signer == peer
                {
                    self.vote_tracker.insert_delivered(peer, &proof.progress.delivered);
                }
                self.recovery.handle_message(now, peer, message, &self.vote_tracker, state, outbox);
            }
            PeerMessage::Probe(_) | PeerMessage::DiskCapacity(_) | PeerMessage::Link(_) => {}
            PeerMessage::Certificate(certificate) => {
                intake::store_certificate(certificate, state, outbox);
            }
            PeerMessage::ShareExceeded(is_exceeded) => {
                self.retention.shares.handle_notice(now, peer, is_exceeded);
            }
            PeerMessage::Governance(message) => {
                match &*message {
                    &GovernanceMessage::EndorsementRequest(request) => {
                        self.endorser.handle_request(peer, request, state, outbox);
                    }
                    GovernanceMessage::Endorsement(endorsement) => {
                        self.endorser.insert_endorsement(endorsement, state.committee());
                    }
                    _ => {}
                }
                self.gossip.handle_message(now, peer, &message, &self.vote_tracker, state, outbox);
                self.follow_committee();
            }
            PeerMessage::Evidence(evidence) => intake::store_evidence(evidence, state, outbox),
            PeerMessage::Snapshot(message) => {
                if let SnapshotMessage::Release(proof) = &*message
                    && self.retention.release_fetcher.accept_proof(
                        peer,
                        proof,
                        &self.retention.report,
                        state,
                    )
                {
                    self.recovery.insert_forwarded_release(proof, &self.vote_tracker);
                }
                let (report, view) = (&self.retention.report, create_view!(self, now));
                self.snapshots.handle_message(peer, &message, report, view, outbox);
            }
            PeerMessage::Fetch(request) => {
                self.disseminator.handle_fetch(peer, request, create_view!(self, now), outbox);
            }
            PeerMessage::FetchDone(request) => {
                self.disseminator.handle_fetch_done(peer, request, create_view!(self, now), outbox);
            }
            PeerMessage::RangeRequest(request) => {
                outbox.push_output(Output::Send(peer, Outgoing::Range(request)));
            }
            PeerMessage::RangeResponse(RangeResponse::Shard(shard, _)) if shard.holder != peer => {
                self.handle_fault(peer, "shard");
            }
            PeerMessage::RangeResponse(response) => {
                self.disseminator.handle_range_response(peer, response, create_view!(self, now));
            }
        }
    }

    fn handle_peer_batch(&mut self, now: Duration, peer: NodeId, batch: &Arc<VerifiedBatch>) {
        let header = batch.header();
        let was_held = self.intake.holds_height(header.sender, header.height, &self.state);
        self.vote_tracker.insert_dependencies(header);
        self.intake.buffer_batch(Arc::clone(batch), &mut self.state, &mut self.outbox);
        self.intake.store_batches(
            header.sender,
            &mut self.peers,
            &mut self.state,
            &mut self.outbox,
        );
        let is_new =
            !was_held && self.intake.holds_height(header.sender, header.height, &self.state);
        let view = create_view!(self, now);
        if self.disseminator.handle_batch(peer, batch, is_new, view, &mut self.outbox) {
            self.peers.handle_pushed_batch(now, peer, header.body_bytes);
        }
    }

    /// Resends what `peer` may have missed: the newest ack and the undelivered batches (B1). The
    /// peer fetches anything else.
    pub fn handle_connected(&mut self, peer: NodeId) {
        (self.peers[peer].is_connected, self.peers[peer].load) = (true, Default::default());
        self.retention.producer_quota.handle_connected(peer, &mut self.outbox);
        self.update_producer_limit();
        self.freshness.handle_connected(peer);
        self.disseminator.reset_peer(peer);
        let batches = self.state.own_chain().pending_batches().map(|it| Outgoing::Batch(it.index));
        let ack =
            self.vote_tracker.get_newest_ack(self.state.node()).cloned().map(PeerMessage::Ack);
        self.recovery.handle_connected(peer, &mut self.outbox);
        epochs::send_ballots(peer, &self.state, &mut self.outbox);
        key_exchange::send_summary(peer, &self.state, &mut self.outbox);
        for outgoing in batches.chain(ack.map(Outgoing::Message)) {
            self.outbox.push_output(Output::Send(peer, outgoing));
        }
    }

    pub fn handle_disconnected(&mut self, peer: NodeId) {
        self.peers[peer].is_connected = false;
        self.freshness.handle_disconnected(peer);
        self.disseminator.reset_peer(peer);
        self.update_producer_limit();
    }

    fn update_producer_limit(&mut self) {
        let Self { retention, peers, outbox, state, .. } = self;
        retention.producer_quota.update_limit(peers, &outbox.space, state);
    }

    pub fn handle_round_trip(&mut self, peer: NodeId, round_trip: Duration) {
        self.peers[peer].round_trip = Some(round_trip);
    }

    /// Reports how much longer than on an idle connection the next message from `peer` has taken.
    pub fn handle_queue_delay(&mut self, peer: NodeId, queue_delay: Duration) {
        self.peers[peer].queue_delay = queue_delay;
    }

    /// C2: reports that a live subscriber is `lag` behind this node's deliveries.
    pub fn handle_subscriber_lag(&mut self, lag: Duration) {
        self.pacer.throttle.handle_subscriber_lag(lag);
    }

    /// C1: reports that a client waits for [`Freshness::verified_at`] to reach the current time.
    pub fn request_probe(&mut self) {
        self.freshness.prober.is_requested = true;
    }

    /// O3: prepares a stop. The node transfers its tokens to a connected sibling, if it has one, and
    /// then refuses new messages. The driver should run it while [`Self::is_draining`] holds, or without
    /// a quorum while [`Self::is_drain_unsynced`] does.
    pub fn start_drain(&mut self) {
        self.outbox.stop_unsynced_sending(&mut self.state);
        let Self { peers, state, .. } = &*self;
        let is_usable = |&sibling: &NodeId| {
            let chain = state.get_chain(sibling);
            peers[sibling].is_connected && chain.evidence.is_none() && !chain.is_handed_over()
        };
        let recipient = state
            .committee()
            .list_siblings(state.node())
            .filter(|&it| state.committee().is_voter(it))
            .find(is_usable);
        if let Some(recipient) = recipient
            && state.find_missing_cut(state.node()).is_none()
        {
            self.batcher.start_drain(recipient);
        }
    }

    pub fn is_draining(&self) -> bool {
        self.batcher.is_draining(&self.state) || self.is_drain_unsynced()
    }

    /// B12: whether the record of [`Self::start_drain`] is unsynced, which spares the next start an opening.
    pub fn is_drain_unsynced(&self) -> bool {
        self.outbox.is_drain_unsynced()
    }

    /// Counts a frame from `peer` that [`PeerMessage::decode`] rejected.
    pub fn handle_fault(&mut self, peer: NodeId, reason: &'static str) {
        self.peers.count_fault(peer, reason);
    }

    /// Takes the answer to an [`Output::Query`].
    pub fn handle_answer(&mut self, now: Duration, answer: Answer) {
        let (snapshots, outbox) = (&mut self.snapshots, &mut self.outbox);
        match answer {
            Answer::FindCopies(search, Some(copies)) => self.state.insert_copies(*search, copies),
            Answer::FindCopies(search, None) => snapshots.handle_failed_search(now, *search),
            Answer::Attest(attestation) => snapshots.handle_attestation(now, attestation, outbox),
            Answer::StoreOutlines { is_stored } => {
                snapshots.handle_outlines_stored(is_stored, create_view!(self, now), outbox);
            }
            Answer::InstallSnapshot(skips) => {
                snapshots.is_installing = false;
                skips.into_iter().for_each(|skip| _ = outbox.append_record(&mut self.state, skip));
                self.declare_consumers(self.state.consumers().keys().cloned().collect());
                // Its buffers may hold skipped heights, which nothing would remove.
                self.intake = Intake::new(self.state.committee(), self.outbox.memory_scale);
                self.disseminator.activate();
            }
            Answer::FindHeader { requester, is_delivered } => {
                self.endorser.handle_answer(
                    requester,
                    is_delivered,
                    &self.key,
                    &self.state,
                    outbox,
                );
            }
            Answer::Rebuild(outcome) => {
                outcome.liars.iter().for_each(|&liar| self.handle_fault(liar, "shard"));
                self.disseminator.handle_rebuild_outcome(now, outcome, &mut self.outbox);
            }
        }
    }

    /// Reports that the records up to `index` are synced.
    pub fn handle_durable(&mut self, index: LogIndex) {
        self.outbox.handle_durable(index);
    }

    /// D1: moves the expiry time of unnamed producers forward. An idle node needs this too.
    pub fn handle_wall_clock(&mut self, now: Duration, unix_ms: u64) {
        self.freshness.prober.unix_ms = Some(unix_ms);
        self.batcher.unix_ms = unix_ms;
        // An expiry cannot be undone, so a clock that is ahead of the peers' does not count.
        let peer_unix_ms = self.freshness.prober.compute_peer_unix_ms(self.state.committee());
        let unix_ms = unix_ms.min(peer_unix_ms.unwrap_or(u64::MAX));
        if self.expiry_clock.handle_reading(now, unix_ms)
            && let Some(latest_unix_ms) = self.expiry_clock.get_expiry_unix_ms()
            && let Some(expiry_unix_ms) = self.state.find_useful_expiry(latest_unix_ms)
            && expiry_unix_ms > self.state.producer_expiry_unix_ms()
        {
            self.outbox.append_record(&mut self.state, Record::ProducerExpiry(expiry_unix_ms));
        }
    }

    /// Queues the next messages of `session`, which its first submission opens.
    pub fn handle_submission(&mut self, session: SessionId, submission: Submission) {
        self.batcher.handle_submission(session, submission);
    }

    /// Reports that the driver had no space for the messages of `session` from `first_number` on.
    /// They are refused in order, after the queued ones are decided.
    pub fn handle_overflow(
        &mut self,
        session: SessionId,
        producer: ProducerName,
        first_number: u64,
    ) {
        self.batcher.handle_overflow(session, producer, first_number);
    }

    /// Continues after a [`SessionEvent::Compare`](crate::SessionEvent) that found no conflict.
    pub fn resume_session(&mut self, session: SessionId) {
        self.batcher.resume_session(session);
    }

    /// Drops the session's queued messages. Those already in a batch are still delivered.
    pub fn close_session(&mut self, session: SessionId) {
        self.batcher.close_session(session);
        self.outbox.confirmations.remove_session(session);
    }

    /// Takes the result of an [`Output::Maintain`]. A driver also passes a report before the first
    /// input, because the disk budget applies from the first report on.
    pub fn handle_maintenance(&mut self, now: Duration, report: MaintenanceReport) {
        self.disseminator.handle_maintenance(&report);
        if report.is_base_held || report.missing_base.is_some() {
            self.snapshots.activate(now);
        }
        let Self { retention, peers, state, outbox, .. } = self;
        retention.handle_report(now, report, state, outbox);
        retention.producer_quota.handle_measurement(now, peers, state, outbox);
        self.update_producer_limit();
    }

    /// Reports whether the log waits for space on the file system.
    pub fn handle_disk_full(&mut self, is_disk_full: bool) {
        self.outbox.space.is_write_blocked = is_disk_full;
    }

    /// G3: reports that the archive holds `heights`, which must be causally closed, such as the
    /// delivered heights at the end of a segment. It has no effect without
    /// [`Settings::has_archive`].
    pub fn handle_archived(&mut self, heights: &Position) {
        holders::record_archived(heights, &mut self.state, &mut self.outbox);
    }

    /// Replaces [`Settings::consumers`]. A new consumer holds whatever is not yet
    /// released. A removed one loses its cursor.
    pub fn declare_consumers(&mut self, names: BTreeSet<ConsumerName>) {
        self.retention.declare_consumers(names, &mut self.state, &mut self.outbox);
    }

    /// The declared consumers with all their commits, including those that are not yet durable.
    pub fn list_consumers(&self) -> BTreeMap<ConsumerName, ConsumerState> {
        self.retention.list_consumers(&self.state)
    }

    /// Merges `cursor` into the consumer's. [`Output::Committed`] follows once that is durable.
    pub fn commit_cursor(
        &mut self,
        id: CommitId,
        name: ConsumerName,
        cursor: Cursor,
    ) -> Result<(), ConsumerError> {
        self.retention.commit_cursor(id, name, cursor, &mut self.state, &mut self.outbox)
    }

    /// G4: stops or resumes retaining data for `holder`. [`Output::Committed`] follows once that is
    /// durable, and no maintenance step can delete what a reinstated node holds.
    pub fn set_abandoned(
        &mut self,
        id: CommitId,
        holder: &Holder,
        is_abandoned: bool,
    ) -> Result<(), InvalidInput> {
        self.retention.set_abandoned(id, holder, is_abandoned, &mut self.state, &mut self.outbox)
    }

    /// S7: lets a recovered node publish although chains are unsettled. `cursor` must cover everything
    /// that it has shown to its subscribers. [`Output::Committed`] follows once that is durable.
    pub fn override_settlement(
        &mut self,
        id: CommitId,
        cursor: &Cursor,
    ) -> Result<(), SettlementError> {
        self.recovery.override_settlement(cursor, &mut self.state, &mut self.outbox)?;
        self.outbox.push_output(Output::Committed(id));
        Ok(())
    }

    /// M2: records all of an operator's `ballots` or none, and tells every peer. Unless `is_partial`, they
    /// must complete their proposals. [`Output::Committed`] follows once they are durable.
    pub fn submit_ballots(
        &mut self,
        id: CommitId,
        ballots: &[VerifiedBallot],
        is_partial: bool,
    ) -> Result<(), GovernanceError> {
        let Self { state, outbox, .. } = self;
        epochs::submit_ballots(ballots, is_partial, state, outbox)?;
        for peer in state.committee().node_ids().filter(|&peer| peer != state.node()) {
            epochs::send_ballots(peer, state, outbox);
        }
        outbox.push_output(Output::Committed(id));
        Ok(())
    }

    /// M14: the endorsements of `f+1` voters, once they have arrived. Until then, each call may ask for them.
    pub fn poll_endorsements(
        &mut self,
        now: Duration,
        request: EndorsementRequest,
    ) -> Option<Vec<Signed<Endorsement>>> {
        let Self { endorser, state, outbox, .. } = self;
        endorser.get_endorsements(request.header_digest, state.committee()).or_else(|| {
            endorser.request_endorsements(now, request, state, outbox);
            None
        })
    }

    /// E1: stores `key` and tells every peer, unless this node has its version. Returns whether it is new.
    pub fn publish_encryption_key(&mut self, key: &EncryptionKey) -> Result<bool, DirectoryError> {
        key_exchange::publish_key(key, &mut self.state, &mut self.outbox)
    }

    /// E2: [`Self::poll_directory_proof`] returns a proof for `nonce`, if a quorum responds.
    pub fn request_directory_proof(&mut self, nonce: Digest) {
        self.key_exchange.insert_nonce(nonce);
    }

    /// Call it after each [`Self::advance`].
    pub fn poll_directory_proof(&mut self) -> Option<DirectoryProof> {
        self.key_exchange.proof.take()
    }

    /// Does the work that the inputs and the time allow. Call it after each group of inputs, and
    /// at [`Self::poll_timeout`].
    pub fn advance(&mut self, now: Duration) {
        if let Some(lateness) = self.timeout.take().and_then(|timeout| now.checked_sub(timeout)) {
            self.pacer.handle_timeout(now, lateness);
        }
        let acks =
            self.state.committee().node_ids().map(|node| self.vote_tracker.get_newest_ack(node));
        self.pacer
            .measure_peer_interval(now, acks.map(|it| it.map_or(0, |it| it.statement.counter)));
        self.timing = TimingConfig::new(&self.pacer, self.state.committee());
        self.timeout = Some(now + IDLE_TIMEOUT);
        if self.recovery.is_halted() {
            return;
        }
        for (peer, message) in self.endorser.take_endorsed(now, self.state.committee()) {
            self.handle_admitted_message(now, peer, message);
        }
        retention::shares::follow_quorums(&self.vote_tracker, &self.state, &mut self.outbox);
        self.deliver_batches(now);
        self.recovery.start_barrier.advance(&self.state);
        let tables = (&self.peers, &self.vote_tracker, &self.intake);
        if let Some(announcement) =
            self.recovery.advance(now, &self.key, tables, &mut self.state, &mut self.outbox)
        {
            self.takeovers.handle_recovery(now, announcement);
        }
        self.advance_takeovers(now);
        let lag = self.peers.input_delay() + self.disseminator.get_lag();
        let is_following = self.disseminator.is_behind();
        let interval = self.pacer.ack_interval();
        self.pacer.throttle.advance(
            now,
            lag,
            is_following,
            interval,
            &self.state,
            &mut self.outbox,
        );
        self.advance_epochs(now);
        // This node's own ack may complete a quorum.
        while self.sign_batches_and_ack(now) {
            self.pacer.handle_own_ack(now);
            self.deliver_batches(now);
            self.advance_epochs(now);
        }
        self.confirm_deliveries();
        self.outbox.confirmations.update_stall(now);
        self.snapshots.advance(&self.retention.report, create_view!(self, now), &mut self.outbox);
        self.snapshots.submit_queries(now, &mut self.recovery, &mut self.state, &mut self.outbox);
        self.advance_dissemination(now);
        let Self {
            retention, recovery, snapshots, disseminator, vote_tracker, state, outbox, ..
        } = self;
        let tables = (&*recovery, &*snapshots, &self.peers);
        let repairs = (disseminator.has_repairs(), || disseminator.take_repairs());
        retention.request_maintenance(now, tables, repairs, vote_tracker, state, outbox);
        self.freshness.prober.is_log_complete = self.recovery.can_sign();
        if self.recovery.can_sign() {
            self.freshness.prober.send_responses(now, &self.state, &mut self.outbox);
        }
        self.freshness.advance(
            now,
            self.timing.round,
            &self.vote_tracker,
            &self.state,
            &mut self.outbox,
        );
        if self.status_view().get_freshness().staleness.is_none() {
            self.snapshots.handle_current();
        }
        self.batcher.handle_probe_time(now, self.freshness.prober.confirmed_at);
        let key = self.recovery.can_sign().then_some(&self.key);
        self.key_exchange.advance(now, key, &self.state, &mut self.outbox);
        let acker = self.recovery.can_sign().then_some(self.acker.timeout);
        let timeouts = [
            self.timeout,
            self.disseminator.get_timeout(),
            acker,
            self.pacer.throttle.get_timeout(),
            self.postponement.get_timeout(now),
            self.batcher.get_timeout(),
            self.recovery.get_timeout(),
            self.takeovers.get_timeout(),
            self.retention.get_timeout(),
            self.peers.get_timeout(),
            self.snapshots.get_timeout(),
            self.gossip.get_timeout(),
            self.key_exchange.get_timeout(),
            Some(self.freshness.get_timeout()),
        ];
        self.timeout = timeouts.into_iter().flatten().min();
    }

    fn advance_takeovers(&mut self, now: Duration) {
        if self.recovery.can_sign() && self.takeovers.poll_tick(now, &self.state) {
            let is_current = self.is_current(now);
            let demand = Demand {
                now,
                holder: Retention::find_holding_sibling(&self.peers, &self.state),
                awaited_owners: self.batcher.list_awaited_owners(now, &self.state),
                is_current,
                peers: &self.peers,
                vote_tracker: &self.vote_tracker,
            };
            let Self { takeovers, key, intake, state, outbox, .. } = self;
            takeovers.handle_tick(demand, key, intake, state, outbox);
        }
    }

    /// C1
    fn is_current(&self, now: Duration) -> bool {
        let freshness = self.status_view().get_freshness();
        freshness.staleness.is_none() && now < freshness.expires_at
    }

    fn advance_epochs(&mut self, now: Duration) {
        epochs::assemble_succession(&self.vote_tracker, &mut self.state, &mut self.outbox);
        self.follow_committee();
        self.recovery.advance_entry(
            now,
            (&self.vote_tracker, &self.intake),
            &mut self.state,
            &mut self.outbox,
        );
        self.follow_committee();
        if let Some(change) = self.state.governance().get_approved_change()
            && change.protocol_version <= Some(self.max_protocol_version)
            && self.recovery.can_sign()
            && self.is_current(now)
        {
            epochs::advance_vote(
                &self.vote_tracker,
                &self.peers,
                &mut self.state,
                &mut self.outbox,
            );
        }
        self.gossip.advance(now, &self.peers, &self.state, &mut self.outbox);
    }

    fn deliver_batches(&mut self, now: Duration) {
        let mut has_input = !self.snapshots.is_installing;
        while has_input {
            let Self { intake, vote_tracker, postponement, batcher, peers, state, outbox, .. } =
                self;
            Pipeline { now, intake, vote_tracker, postponement, batcher, peers, state, outbox }
                .deliver_batches(self.recovery.recent_announcers());
            has_input = self.store_ranges(now);
        }
        self.batcher.issue_receipts(&self.state, &mut self.outbox);
        self.confirm_deliveries();
    }

    fn confirm_deliveries(&mut self) {
        let Self { recovery, vote_tracker, state, outbox, .. } = self;
        let (own_report, announcers) =
            (recovery.get_own_report(state), recovery.recent_announcers());
        confirmation::confirm_deliveries(own_report, announcers, vote_tracker, state, outbox);
    }

    /// R5: handles the parts of downloaded ranges like live messages, so that B5 applies to them.
    /// Returns whether any was stored.
    fn store_ranges(&mut self, now: Duration) -> bool {
        let initial_index = self.state.last_index();
        // Outrunning maintenance would take the space that compaction works in.
        let is_blocked = |it: &Self| it.retention.is_awaiting_space(&it.outbox.space, &it.state);
        let mut has_space = None;
        for chain in Vec::from_iter(self.disseminator.ranges.list_chains()) {
            let mut last_index = None;
            while last_index.replace(self.state.last_index()) < last_index
                && *has_space.get_or_insert_with(|| !is_blocked(self))
                && let Some(message) =
                    self.disseminator.ranges.find_next_message(chain, &self.state, &mut self.outbox)
            {
                self.handle_admitted_message(now, chain, message);
                has_space = None;
            }
        }
        self.state.last_index() > initial_index
    }

    fn advance_dissemination(&mut self, now: Duration) {
        let outbox = &mut self.outbox;
        if self.disseminator.is_behind() {
            self.peers.handle_local_pause(now);
        }
        self.peers.advance(now, &self.timing, &self.vote_tracker, outbox);
        let is_overloaded = self.disseminator.get_load() != Default::default();
        self.pacer.handle_relative_quorum_latency(
            self.peers.relative_quorum_latency.excess_ms,
            is_overloaded,
        );
        self.pacer.min_ack_interval = self.disseminator.get_write_interval();
        self.disseminator.advance(create_view!(self, now), outbox);
    }

    /// Returns whether it signed an opening or an ack.
    fn sign_batches_and_ack(&mut self, now: Duration) -> bool {
        let outage = self.status_view().find_outage();
        self.batcher.is_log_complete = self.phase() == Phase::Active;
        self.batcher.may_transfer = self.recovery.can_sign() && self.state.is_own_chain_open();
        let Self { key, state, outbox, pacer, vote_tracker, .. } = self;
        if self.peers.topology.has_relays && pacer.batch_interval() <= pacer.ack_interval() {
            self.batcher.align_with_ack(self.acker.extended_at, pacer);
        }
        if self.batcher.queued_bytes() > 0
            && outage.is_none()
            && state.committee().size() <= self.max_unsynced_sending_node_count
        {
            outbox.request_unsynced_sending(state);
        }
        self.batcher.advance(now, pacer, outage, key, state, outbox);
        self.freshness.prober.is_requested |= self.batcher.take_probe_request();
        let last_index = state.last_index();
        // S2
        if self.recovery.can_sign() {
            self.takeovers.sign_openings(now, key, (vote_tracker, &mut self.intake), state, outbox);
            self.acker.advance(now, pacer, key, vote_tracker, state, outbox);
        }
        state.last_index() > last_index
    }

    /// The time by which [`Self::advance`] is due if no input arrives.
    pub fn poll_timeout(&self) -> Duration {
        self.timeout.unwrap_or_default()
    }

    /// How long a driver may leave inputs unread, to save wake-ups, if [`Self::poll_timeout`] is not
    /// earlier. `None` if it should read them at once.
    pub fn get_input_poll_interval(&self) -> Option<Duration> {
        let is_behind = self.disseminator.is_behind() || self.peers.is_congested();
        self.pacer.input_poll_interval().filter(|_| self.peers.topology.has_relays && !is_behind)
    }

    /// How long after its previous commit a driver may leave the records unpolled, to save syncs.
    /// `None` if there is no record.
    pub fn get_commit_interval(&self) -> Option<Duration> {
        // S2: a halted node stops at once, and its last record marks the disk loss.
        let is_urgent = self.outbox.is_commit_urgent() || self.recovery.is_halted();
        let interval = if is_urgent { Duration::ZERO } else { self.pacer.commit_interval() };
        self.outbox.has_records().then_some(interval)
    }

    /// The next record to append to the log.
    pub fn poll_record(&mut self) -> Option<(LogIndex, Record)> {
        self.outbox.poll_record()
    }

    /// B11: the next unsynced batches, deliveries and confirmations that subscribers may read. A driver
    /// needs them only while its log is slow.
    pub fn poll_reported_records(&mut self) -> Vec<(LogIndex, Record)> {
        let Self { recovery, vote_tracker, state, outbox, .. } = self;
        // S8 does not apply to a start with an empty log.
        if outbox.durable_index() == LogIndex(0) {
            return Vec::new();
        }
        let (own_report, announcers) =
            (recovery.get_own_report(state), recovery.recent_announcers());
        outbox
            .unsynced_deliveries
            .take_reported(vote_tracker.create_report_check(false, own_report, announcers, state))
    }

    /// The next output whose preceding records are durable.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outbox.poll_output()
    }

    /// While the log is this far behind, the driver must not call [`Self::handle_message`].
    pub fn is_backlogged(&self) -> bool {
        self.outbox.is_backlogged()
    }

    /// While the log is this far behind, a driver should read only a bounded amount more from each
    /// peer, so that one flooding chain cannot make the log backlogged for all.
    pub fn is_log_busy(&self) -> bool {
        self.outbox.is_busy()
    }

    pub fn phase(&self) -> Phase {
        self.recovery.get_phase(&self.state)
    }

    /// M15: the committee's protocol version, if that is why the node has halted.
    pub fn find_unsupported_version(&self) -> Option<u32> {
        Some(self.state.committee().protocol_version()).filter(|&it| it > self.max_protocol_version)
    }

    pub fn status_view(&self) -> StatusView<'_> {
        StatusView(self)
    }

    /// The state after every record so far, including those that are not yet durable.
    pub fn durable_state(&self) -> &DurableState {
        &self.state
    }
}
