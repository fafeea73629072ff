//! G5: a node that is behind what its peers retain continues from a snapshot that they attest.
//!
//! It needs no trigger. Any node that lags polls some peers for offers, and skips only what it has released
//! before. Unless it has lost a disk, it has delivered all of that, and nothing happens.
//!
//! A floor stands still while this node holds it. That of a peer that has abandoned the node keeps
//! moving, and each transfer that it overtakes starts again, until `retention reinstate`.

mod attester;
mod catch_up;
mod selection;
mod stability;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use self::attester::{Attester, Request};
use self::selection::Selection;
use self::transfer::Transfer;
use super::outbox::Outbox;
use super::recovery::{Recovery, is_lost_header};
use super::view::View;
use crate::membership::committee::Committee;
use crate::state::DurableState;
use crate::state::legacy::copies::CopySearch;
use crate::types::ack::Ack;
use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};
use crate::types::maintenance::MaintenanceReport;
use crate::types::output::{Outgoing, Output};
use crate::types::query::Query;
use crate::types::warning::Warning;
use crate::wire::PeerMessage;
use crate::wire::snapshot_message::{Attestation, SnapshotMessage, SnapshotOffer, SnapshotPart};

/// Polls and requests are repeated at this interval, which is above the longest round trip.
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The peers that are polled per tick, in turn. It doubles with each tick in which catch-up stalls.
const MIN_POLL_COUNT: usize = 3;
/// A transfer without progress for this long gives way to one of a later position. The timeout
/// doubles each time, so liars that change their offers cannot keep a slow transfer from ending.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// It stops doubling while an honest floor passes each position, or the node would wait for as long
/// again after its reinstatement. From then on, the status asks for that.
const MAX_OVERTAKEN_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub(super) struct Snapshots {
    selection: Selection,
    /// Deliveries pause while storage links the snapshot to the delivered batches (D3).
    pub(super) is_installing: bool,
    /// G1: what peers have shown every node to have released. An absent node cannot state that
    /// again after this node's disk loss.
    pub(super) released_by_all: Position,
    /// The most that `q - 1` peers have called stable, which `f + 1` honest nodes can then prove.
    pub(super) stable_at_peers: Position,
    /// Whether a recovery has happened since `2f + 1` peers last stated that.
    is_release_lost: bool,
    /// The `released_by_all` of this node's offers, which reads n² heights, and when it was computed.
    offered_release: Option<(Duration, Position)>,
    /// What an honest peer had delivered at the last tick.
    target: Position,
    /// Every peer answers a poll with an ack, which must not keep a lagging node behind.
    tick_interval: Duration,
    tick_at: Option<Duration>,
    last_polled_peer: Option<NodeId>,
    transfer: Option<Transfer>,
    /// Whether `transfer` skips batches that this node has not released.
    is_rejoin_transfer: bool,
    progressed_at: Duration,
    stall_timeout: Duration,
    /// Whether the floor of an honest peer has passed the transfer before this one.
    was_overtaken: bool,
    failed_searches: Vec<CopySearch>,
    attester: Attester,
}

impl Snapshots {
    pub(super) fn new(is_rejoining: bool, committee: &Committee) -> Self {
        let tick_interval = TICK_INTERVAL * committee.period_factor();
        Self { tick_interval, selection: Selection::new(is_rejoining), ..Self::default() }
    }

    /// A removed node's offer no longer counts.
    pub(super) fn handle_committee(&mut self) {
        self.selection.clear_offers();
    }

    pub(super) fn handle_own_ack(&mut self, ack: &Ack) {
        self.selection.raise_signed_release(&ack.progress.released);
    }

    /// `--rejoin` applies only to the absence before this start.
    pub(super) fn handle_current(&mut self) {
        self.selection.is_rejoining = false;
    }

    fn adopt_released_by_all(
        &mut self,
        snapshot_position: Option<&Position>,
        state: &DurableState,
    ) {
        let mut heights = self.selection.find_released_by_all(snapshot_position, state);
        heights.raise_to(&self.released_by_all);
        self.released_by_all = heights;
    }

    /// Notes that claims may have changed. An idle node has no tick.
    pub(super) fn activate(&mut self, now: Duration) {
        self.tick_at.get_or_insert(now + self.tick_interval);
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.tick_at.into_iter().chain(self.attester.get_timeout()).min()
    }

    pub(super) fn handle_message(
        &mut self,
        peer: NodeId,
        message: &SnapshotMessage,
        report: &MaintenanceReport,
        View { now, state, vote_tracker, peers, .. }: View,
        outbox: &mut Outbox,
    ) {
        match message {
            SnapshotMessage::Poll => {
                // Its last acks may have reached fewer than f + 1 nodes.
                if let Some(ack) = vote_tracker.get_newest_ack(peer).cloned().map(PeerMessage::Ack)
                {
                    outbox.push_output(Output::Send(peer, Outgoing::Message(ack)));
                }
                if let Some(offer) = self.create_offer(now, peer, report, state) {
                    send_message(peer, SnapshotMessage::Offer(offer), outbox);
                }
            }
            SnapshotMessage::Offer(_) if !state.committee().is_voter(peer) => {}
            SnapshotMessage::Offer(offer) => self.selection.handle_offer(peer, offer, state),
            SnapshotMessage::ReleaseRequest(member) => {
                let release = report.peer_releases.get(member.index());
                if let Some(proof) = release.and_then(|it| it.proof.clone()) {
                    send_message(peer, SnapshotMessage::Release(Box::new(proof)), outbox);
                }
            }
            SnapshotMessage::Release(proof) => {
                self.selection.handle_release_proof(proof, state.committee());
            }
            &SnapshotMessage::Request { ref chunk, is_body_needed } => {
                if chunk.position.is_within(&state.get_position()) {
                    let request = Request { peer, chunk: chunk.clone(), is_body_needed };
                    self.attester.handle_request(request);
                }
            }
            SnapshotMessage::Attestation(attestation) => {
                if let Some(transfer) = &mut self.transfer
                    && transfer.handle_attestation(peer, attestation, state, peers, outbox)
                {
                    self.progressed_at = now;
                    self.selection.handle_progress();
                }
            }
        }
    }

    fn create_offer(
        &mut self,
        now: Duration,
        peer: NodeId,
        report: &MaintenanceReport,
        state: &DurableState,
    ) -> Option<SnapshotOffer> {
        let (floor, committee) = (report.snapshot_floor.clone()?, state.committee());
        let release = report.peer_releases.get(peer.index())?.clone();
        self.offered_release.take_if(|(time, _)| now >= *time + committee.scan_interval());
        let (_, released_by_all) = self.offered_release.get_or_insert_with(|| {
            // This node needs nothing below its floor, even before its consumers have committed.
            let unneeded = report.stable.union(&floor);
            let releases = committee.node_ids().zip(report.peer_releases.iter());
            let releases = releases
                .filter(|&(member, _)| member != state.node() && committee.is_voter(member));
            (now, releases.fold(unneeded, |all, (_, it)| all.intersection(&it.heights)))
        });
        Some(SnapshotOffer {
            floor,
            deleted: report.deleted.clone(),
            is_missing_shards: report.is_missing_shards,
            released: release.heights,
            release_proof: release.proof.map(Box::new),
            stable: report.stable.union(released_by_all),
            released_by_all: released_by_all.clone(),
        })
    }

    pub(super) fn handle_failed_search(&mut self, now: Duration, search: CopySearch) {
        self.failed_searches.push(search);
        self.activate(now);
    }

    pub(super) fn handle_attestation(
        &mut self,
        now: Duration,
        attestation: Option<Attestation>,
        outbox: &mut Outbox,
    ) {
        self.attester.handle_answer(now, attestation, outbox);
    }

    pub(super) fn handle_outlines_stored(
        &mut self,
        is_stored: bool,
        view: View,
        outbox: &mut Outbox,
    ) {
        self.transfer.take_if(|_| !is_stored);
        if let Some(transfer) = &mut self.transfer {
            transfer.is_storing = false;
            transfer.send_requests(view.state.committee(), view.peers, outbox);
        }
    }

    pub(super) fn list_warnings(&self, state: &DurableState) -> impl Iterator<Item = Warning> {
        // M11: no peer can retain anything for a learner.
        let is_abandoned = self.is_rejoin_transfer
            && self.was_overtaken
            && self.stall_timeout >= MAX_OVERTAKEN_TIMEOUT
            && state.is_voter();
        let warning = is_abandoned.then_some(Warning::ReinstatementNeeded(state.node()));
        self.selection.warnings.iter().cloned().chain(warning)
    }

    pub(super) fn advance(&mut self, report: &MaintenanceReport, view: View, outbox: &mut Outbox) {
        self.is_release_lost |= view.state.is_recovering();
        if self.tick_at.take_if(|time| *time <= view.now).is_some() {
            self.run_tick(report, view, outbox);
        }
    }

    /// Hands storage a complete snapshot, the next chunk to attest and the new searches for copies.
    pub(super) fn submit_queries(
        &mut self,
        now: Duration,
        recovery: &mut Recovery,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let complete = self.transfer.take_if(|transfer| transfer.is_complete());
        if let Some(snapshot) = complete.and_then(Transfer::into_snapshot) {
            // S2: after the skip, nothing would show that the log lacked this header.
            if snapshot.headers.iter().any(|header| is_lost_header(header, state)) {
                recovery.handle_lost_statement(state, outbox);
            }
            self.adopt_released_by_all(Some(&snapshot.headers.get_position()), state);
            self.selection.is_rejoining &= !self.is_rejoin_transfer;
            (self.is_installing, self.was_overtaken) = (true, false);
            outbox.push_output(Output::Query(Query::InstallSnapshot(snapshot)));
        }
        self.attester.advance(now, outbox);
        for search in state.take_searches() {
            outbox.push_output(Output::Query(Query::FindCopies(Box::new(search))));
        }
    }

    fn run_tick(&mut self, report: &MaintenanceReport, view: View, outbox: &mut Outbox) {
        let View { now, state, vote_tracker, .. } = view;
        let (committee, delivered) = (state.committee(), state.get_position());
        let is_lagging = !self.target.is_within(&delivered);
        self.target =
            committee.node_ids().map(|chain| vote_tracker.compute_known_height(chain)).collect();
        // M11: nobody has retained anything for a node that joins.
        self.selection.is_rejoining |= !committee.genesis().contains(state.node())
            && has_only_handovers(self.target[state.node()], state)
            && !self.target.is_zero();
        let is_polling =
            is_lagging || self.is_release_lost || report.is_missing_shards || report.is_base_held;
        // After an outage, a disk loss or a skip, only offers can show what an absent node has released.
        if is_polling {
            self.adopt_released_by_all(None, state);
            self.stable_at_peers.raise_to(&self.selection.find_stable_at_peers(committee));
            self.is_release_lost &= self.selection.count_offers() <= 2 * committee.max_faulty();
        }
        let is_disk_full = outbox.space.is_low(state);
        self.selection.update_catch_up(self.tick_interval, is_disk_full, &self.target, state);
        if is_polling {
            self.poll_peers(view, outbox);
        } else {
            self.selection.clear_offers();
        }
        let position = self.selection.select_position(&self.target, view);
        self.update_transfer(now, position, report.missing_base.as_ref(), state);

        for (peer, member) in self.selection.list_release_requests() {
            send_message(peer, SnapshotMessage::ReleaseRequest(member), outbox);
        }
        for search in self.failed_searches.drain(..) {
            outbox.push_output(Output::Query(Query::FindCopies(Box::new(search))));
        }
        if let Some(transfer) = &mut self.transfer {
            transfer.handle_tick();
            transfer.send_requests(committee, view.peers, outbox);
        }
        if self.transfer.is_some() || !self.target.is_within(&delivered) {
            self.activate(now);
        }
    }

    /// An offer and its ack have several entries per chain. If every lagging node polled all peers, the
    /// answers would keep a large committee lagging (see `journal/decisions/scale-collapse.md`).
    fn poll_peers(&mut self, View { peers, state, .. }: View, outbox: &mut Outbox) {
        let factor = 2_usize.saturating_pow(self.selection.get_stalled_tick_count());
        // G1: a recovering node needs the offers of `2f + 1` peers.
        let count =
            if self.is_release_lost { usize::MAX } else { factor.saturating_mul(MIN_POLL_COUNT) };
        let mut connected = Vec::from_iter(peers.connected_ids());
        let last_peer = self.last_polled_peer.unwrap_or(state.node());
        let first_index = connected.partition_point(|&peer| peer <= last_peer);
        connected.rotate_left(first_index);
        for peer in connected.into_iter().take(count) {
            send_message(peer, SnapshotMessage::Poll, outbox);
            self.last_polled_peer = Some(peer);
        }
    }

    fn update_transfer(
        &mut self,
        now: Duration,
        position: Option<Position>,
        missing_base: Option<&Position>,
        state: &DurableState,
    ) {
        let delivered = &state.get_position();
        self.failed_searches.retain(|search| state.is_awaiting(search));
        if self.is_rejoin_transfer && !self.selection.may_skip_unreleased(delivered) {
            self.transfer.take_if(|transfer| !transfer.is_storing);
        }
        match &self.transfer {
            None if self.is_installing => return,
            None => (self.stall_timeout, self.was_overtaken) = (MIN_STALL_TIMEOUT, false),
            Some(transfer) => {
                let is_superseded = transfer.position().is_within(delivered)
                    || position.as_ref().is_some_and(|it| !it.is_within(transfer.position()));
                let is_overtaken =
                    self.selection.has_honest_floor_beyond(transfer.position(), state.committee());
                let max_timeout = if is_overtaken { MAX_OVERTAKEN_TIMEOUT } else { Duration::MAX };
                let timeout = self.stall_timeout.min(max_timeout);
                if transfer.is_storing || !is_superseded || now < self.progressed_at + timeout {
                    return;
                }
                (self.stall_timeout, self.was_overtaken) = (2 * timeout, is_overtaken);
            }
        }
        // A search fails if outlines are lost. Peers attest them like those of a snapshot.
        let create_repair = |search: &CopySearch| {
            Transfer::new(
                search.until.clone(),
                SnapshotPart::Outlines { after: search.after.clone() },
            )
        };
        self.is_rejoin_transfer = (position.as_ref())
            .is_some_and(|it| !it.is_within(&self.selection.find_proven_release(state)));
        // A delivered position skips nothing, and only replaces the base.
        let create_download = |position| Transfer::new(position, SnapshotPart::Headers);
        self.transfer = (position.map(create_download))
            .or_else(|| self.failed_searches.first().map(create_repair))
            .or_else(|| missing_base.cloned().map(create_download));
        self.progressed_at = now;
    }
}

/// Whether this node has signed no batch of its chain up to `last_height`. A sibling may take over
/// that chain before the node has caught up (O5).
fn has_only_handovers(last_height: Height, state: &DurableState) -> bool {
    let chain = state.own_chain();
    let is_handover = |height| chain.get_pending(height).is_some_and(|it| it.header.is_handover());
    last_height <= chain.certified_height() && (1..=last_height.0).map(Height).all(is_handover)
}

fn send_message(peer: NodeId, message: SnapshotMessage, outbox: &mut Outbox) {
    let message = PeerMessage::Snapshot(Arc::new(message));
    outbox.push_output(Output::Send(peer, Outgoing::Message(message)));
}
