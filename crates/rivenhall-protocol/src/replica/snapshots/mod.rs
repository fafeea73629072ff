//! G5: a node that is behind what its peers retain continues from a snapshot that they attest.
//!
//! It needs no trigger. Any node that lags polls for offers, and skips only what it has released
//! before. Unless it has lost a disk, it has delivered all of that, and nothing happens.
//!
//! A floor stands still while this node holds it. That of a peer that has abandoned the node keeps
//! moving, and each transfer that it overtakes starts again, until `retention reinstate`.

mod attester;
mod selection;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use self::attester::{Attester, Request};
use self::selection::{Selection, find_proven_height};
use self::transfer::Transfer;
use super::Replica;
use super::broadcast::intake::Intake;
use super::outbox::Outbox;
use super::recovery::is_lost_header;
use crate::state::copies::{Copies, CopySearch};
use crate::state::record::Record;
use crate::types::ack::Ack;
use crate::types::committee::Committee;
use crate::types::ids::{Height, NodeId};
use crate::types::output::{Outgoing, Output};
use crate::types::position::{compute_intersection, is_within, raise_heights};
use crate::types::query::Query;
use crate::types::warning::Warning;
use crate::wire::PeerMessage;
use crate::wire::snapshot_message::{Attestation, SnapshotMessage, SnapshotOffer, SnapshotPart};

/// Polls and requests are repeated at this interval, which is above the longest round trip.
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// A transfer without progress for this long gives way to one of a later position. The timeout
/// doubles each time, so liars that change their offers cannot keep a slow transfer from ending.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// D4: the use of a limit from which `status` warns.
const WARNING_PERCENT: u64 = 25;

#[derive(Clone, Debug, Default)]
pub(super) struct Snapshots {
    selection: Selection,
    /// Deliveries pause while storage links the snapshot to the delivered batches (D3).
    pub(super) is_installing: bool,
    /// G1: the part of the last snapshot that every node has released. An absent node cannot state
    /// that again after this node's disk loss.
    pub(super) released_by_all: Vec<Height>,
    /// What an honest peer had delivered at the last tick.
    target: Vec<Height>,
    /// Whether `2f + 1` peers had acked by then, so that liars could not lower `target`.
    is_target_reliable: bool,
    tick_at: Option<Duration>,
    transfer: Option<Transfer>,
    progressed_at: Duration,
    stall_timeout: Duration,
    failed_searches: Vec<CopySearch>,
    attester: Attester,
}

impl Snapshots {
    pub(super) fn new(is_rejoining: bool) -> Self {
        Self { selection: Selection::new(is_rejoining), ..Self::default() }
    }

    pub(super) fn handle_own_ack(&mut self, ack: &Ack) {
        self.selection.raise_signed_release(&ack.progress.released);
    }

    fn adopt_released_by_all(&mut self, snapshot_position: &[Height], committee: &Committee) {
        let released = self.selection.find_released_by_all(committee);
        let mut heights = compute_intersection(&released, snapshot_position);
        raise_heights(&mut heights, &self.released_by_all);
        self.released_by_all = heights;
    }

    /// Notes that claims may have changed. An idle node has no tick.
    pub(super) fn activate(&mut self, now: Duration) {
        self.tick_at.get_or_insert(now + TICK_INTERVAL);
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.tick_at.into_iter().chain(self.attester.get_timeout()).min()
    }
}

impl Replica {
    pub(super) fn handle_snapshot_message(
        &mut self,
        now: Duration,
        peer: NodeId,
        message: &SnapshotMessage,
    ) {
        let Self { snapshots, state, peers, outbox, .. } = self;
        match message {
            SnapshotMessage::Poll => {
                // Its last acks may have reached fewer than f + 1 nodes.
                if let Some(ack) = self.tally.get_newest_ack(peer).cloned().map(PeerMessage::Ack) {
                    outbox.push_output(Output::Send(peer, Outgoing::Message(ack)));
                }
                if let Some(offer) = self.create_offer(peer) {
                    send_message(peer, SnapshotMessage::Offer(offer), &mut self.outbox);
                }
            }
            SnapshotMessage::Offer(offer) => snapshots.selection.handle_offer(peer, offer, state),
            &SnapshotMessage::Request { ref chunk, is_body_needed } => {
                if is_within(&chunk.position, &state.get_position()) {
                    let request = Request { peer, chunk: chunk.clone(), is_body_needed };
                    snapshots.attester.handle_request(request);
                }
            }
            SnapshotMessage::Attestation(attestation) => {
                if let Some(transfer) = &mut snapshots.transfer
                    && transfer.handle_attestation(peer, attestation, state, peers, outbox)
                {
                    snapshots.progressed_at = now;
                    snapshots.selection.handle_progress();
                }
            }
        }
    }

    pub(super) fn handle_copies(
        &mut self,
        now: Duration,
        search: CopySearch,
        copies: Option<Copies>,
    ) {
        match copies {
            Some(copies) => self.state.insert_copies(search, copies),
            None => {
                self.snapshots.failed_searches.push(search);
                self.snapshots.activate(now);
            }
        }
    }

    pub(super) fn handle_attestation(&mut self, now: Duration, attestation: Option<Attestation>) {
        self.snapshots.attester.handle_answer(now, attestation, &mut self.outbox);
    }

    pub(super) fn handle_outlines_stored(&mut self, is_stored: bool) {
        self.snapshots.transfer.take_if(|_| !is_stored);
        if let Some(transfer) = &mut self.snapshots.transfer {
            transfer.is_storing = false;
            transfer.send_requests(self.state.committee(), &self.peers, &mut self.outbox);
        }
    }

    pub(super) fn handle_snapshot_installed(&mut self, skips: Vec<Record>) {
        self.snapshots.is_installing = false;
        for record in skips {
            self.outbox.append_record(&mut self.state, record);
        }
        self.declare_consumers(self.state.consumers().keys().cloned().collect());
        // Its buffers may hold skipped heights, which nothing would remove.
        self.intake = Intake::new(self.state.committee());
        self.fetcher.activate();
    }

    pub(super) fn advance_snapshots(&mut self, now: Duration) {
        if self.snapshots.tick_at.take_if(|time| *time <= now).is_some() {
            self.run_snapshot_tick(now);
        }
        let Self { snapshots, recovery, state, outbox, .. } = self;
        let complete = snapshots.transfer.take_if(|transfer| transfer.is_complete());
        if let Some(snapshot) = complete.and_then(Transfer::into_snapshot) {
            // S2: after the skip, nothing would show that the log lacked this header.
            if snapshot.headers.iter().any(|header| is_lost_header(header, state)) {
                recovery.handle_lost_statement(state, outbox);
            }
            snapshots.adopt_released_by_all(&snapshot.headers.get_position(), state.committee());
            snapshots.is_installing = true;
            outbox.push_output(Output::Query(Query::InstallSnapshot(snapshot)));
        }
        snapshots.attester.advance(now, outbox);
        for search in state.take_searches() {
            outbox.push_output(Output::Query(Query::FindCopies(Box::new(search))));
        }
    }

    pub(super) fn list_warnings(&self) -> Vec<Warning> {
        let chains = self.state.committee().node_ids();
        let limits = chains.flat_map(|chain| self.state.list_limit_usage(chain, WARNING_PERCENT));
        let rejoin = self.snapshots.selection.is_rejoin_needed().then_some(Warning::RejoinNeeded);
        let floor = self.retention.report.snapshot_floor.as_deref().unwrap_or_default();
        let holders = self.state.list_digest_holders(floor).into_iter().map(Warning::DigestsHeld);
        let shards = self.retention.report.is_missing_shards.then_some(Warning::MissingShards);
        (rejoin.into_iter().chain(shards).chain(holders))
            .chain(self.state.unreported_chains().iter().copied().map(Warning::UnreportedChain))
            .chain(limits.map(Warning::Limit))
            .chain(self.retention.shares.usage.list_exceeding_firms().map(Warning::ShareExceeded))
            .collect()
    }

    fn create_offer(&self, peer: NodeId) -> Option<SnapshotOffer> {
        let report = &self.retention.report;
        let floor = report.snapshot_floor.clone()?;
        let release = report.peer_releases.get(peer.index())?.clone();
        let (released, release_proof) = (release.heights, release.proof.map(Box::new));
        Some(SnapshotOffer {
            floor,
            is_missing_shards: report.is_missing_shards,
            released,
            release_proof,
            stable: report.stable.clone(),
            released_by_all: (report.peer_releases.iter())
                .fold(report.stable.clone(), |all, it| compute_intersection(&all, &it.heights)),
        })
    }

    fn run_snapshot_tick(&mut self, now: Duration) {
        let (committee, delivered) =
            (Arc::clone(self.state.committee()), self.state.get_position());
        let is_lagging = !is_within(&self.snapshots.target, &delivered);
        self.snapshots.selection.is_rejoining &= is_lagging || !self.snapshots.is_target_reliable;
        let peers = committee.node_ids().filter(|&peer| peer != self.state.node());
        self.snapshots.is_target_reliable =
            peers.filter_map(|peer| self.tally.get_newest_ack(peer)).count()
                > 2 * committee.max_faulty();
        let list_claims = |chain| self.tally.get_claims(chain).delivered.iter().copied();
        self.snapshots.target = committee
            .node_ids()
            .map(|chain| find_proven_height(list_claims(chain), &committee))
            .collect();
        // After a restart, only offers can show that no node needs the skipped batches.
        let report = &self.retention.report;
        if let Some(floor) = report.snapshot_floor.as_ref().filter(|_| report.is_missing_shards) {
            self.snapshots.adopt_released_by_all(floor, &committee);
        }
        if is_lagging || report.is_missing_shards {
            let poll = PeerMessage::Snapshot(Arc::new(SnapshotMessage::Poll));
            self.outbox.push_output(Output::Broadcast(Outgoing::Message(poll)));
        } else {
            self.snapshots.selection.clear_offers();
        }
        let Snapshots { selection, target, transfer, .. } = &mut self.snapshots;
        let position = selection.select_position(now, target, transfer.is_some(), &self.state);
        self.update_transfer(now, position, &delivered);

        let Self { snapshots, peers, outbox, .. } = self;
        for search in snapshots.failed_searches.drain(..) {
            outbox.push_output(Output::Query(Query::FindCopies(Box::new(search))));
        }
        if let Some(transfer) = &mut snapshots.transfer {
            transfer.send_requests(&committee, peers, outbox);
        }
        if snapshots.transfer.is_some() || !is_within(&snapshots.target, &delivered) {
            snapshots.activate(now);
        }
    }

    fn update_transfer(
        &mut self,
        now: Duration,
        position: Option<Vec<Height>>,
        delivered: &[Height],
    ) {
        let Self { snapshots, state, .. } = self;
        snapshots.failed_searches.retain(|search| state.is_awaiting(search));
        match &snapshots.transfer {
            None if snapshots.is_installing => return,
            None => snapshots.stall_timeout = MIN_STALL_TIMEOUT,
            Some(transfer) => {
                let is_superseded = is_within(transfer.position(), delivered)
                    || position.as_ref().is_some_and(|it| !is_within(it, transfer.position()));
                let is_stalled = now >= snapshots.progressed_at + snapshots.stall_timeout;
                if transfer.is_storing || !(is_superseded && is_stalled) {
                    return;
                }
                snapshots.stall_timeout *= 2;
            }
        }
        // A search fails if outlines are lost. Peers attest them like those of a snapshot.
        let create_repair = |search: &CopySearch| {
            Transfer::new(
                search.until.clone(),
                SnapshotPart::Outlines { after: search.after.clone() },
            )
        };
        snapshots.transfer = (position
            .map(|position| Transfer::new(position, SnapshotPart::Headers)))
        .or_else(|| snapshots.failed_searches.first().map(create_repair));
        snapshots.progressed_at = now;
    }
}

fn send_message(peer: NodeId, message: SnapshotMessage, outbox: &mut Outbox) {
    let message = PeerMessage::Snapshot(Arc::new(message));
    outbox.push_output(Output::Send(peer, Outgoing::Message(message)));
}
