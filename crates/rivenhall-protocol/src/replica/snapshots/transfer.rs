//! Fetches the chunks of one position in turn: each one's digest from every peer, and then its body
//! from one of the `f + 1` that agree.

use std::collections::BTreeMap;

use super::send_message;
use crate::crypto::Digest;
use crate::membership::committee::Committee;
use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::state::DurableState;
use crate::types::chain_vector::Position;
use crate::types::error::PeerFault;
use crate::types::ids::NodeId;
use crate::types::outline::OutlineSet;
use crate::types::output::Output;
use crate::types::query::Query;
use crate::types::snapshot::Snapshot;
use crate::wire::codec;
use crate::wire::snapshot_message::{Attestation, ChunkId, SnapshotMessage, SnapshotPart};

/// Bounds what one liar's silence costs a transfer: 16 s at the shortest tick.
const MAX_TIMEOUT_TICKS: u32 = 32;

#[derive(Clone, Debug)]
pub(super) struct Transfer {
    chunk: ChunkId,
    /// Each peer's attestation of `chunk`.
    digests: BTreeMap<NodeId, Digest>,
    /// The peers that were asked for the body of `chunk` and have not sent it, with the tick of the
    /// first request.
    sources: BTreeMap<NodeId, u32>,
    tick_count: u32,
    /// The tick of the last request for a body.
    requested_tick: u32,
    /// How long a body may take. A repeated request would share a slow link with the first.
    timeout_ticks: u32,
    /// By peer, the requests for a body that brought no valid one.
    failure_counts: BTreeMap<NodeId, u32>,
    /// `None` before the headers, and throughout a transfer of outlines alone.
    snapshot: Option<Snapshot>,
    producer_bytes: Vec<u8>,
    /// Set while storage writes the last chunk of outlines.
    pub(super) is_storing: bool,
}

impl Transfer {
    pub(super) fn new(position: Position, part: SnapshotPart) -> Self {
        Self {
            chunk: ChunkId { position, part },
            digests: BTreeMap::new(),
            sources: BTreeMap::new(),
            tick_count: 0,
            requested_tick: 0,
            timeout_ticks: 1,
            failure_counts: BTreeMap::new(),
            snapshot: None,
            producer_bytes: Vec::new(),
            is_storing: false,
        }
    }

    pub(super) fn position(&self) -> &Position {
        &self.chunk.position
    }

    pub(super) fn is_complete(&self) -> bool {
        let SnapshotPart::Outlines { after } = &self.chunk.part else { return false };
        !self.is_storing && self.chunk.position.is_within(after)
    }

    pub(super) fn into_snapshot(self) -> Option<Snapshot> {
        self.snapshot
    }

    pub(super) fn handle_tick(&mut self) {
        self.tick_count += 1;
    }

    /// Asks for what is missing of the current chunk. After a timeout it tries another source.
    pub(super) fn send_requests(
        &mut self,
        committee: &Committee,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        if self.is_storing || self.is_complete() {
            return;
        }
        let create_request =
            |is_body_needed| SnapshotMessage::Request { chunk: self.chunk.clone(), is_body_needed };
        let attested = self.find_attested_digest(committee);
        // Liars may be all but one of those that agree, and that one may have disconnected.
        for peer in peers.connected_ids().filter(|peer| !self.digests.contains_key(peer)) {
            if attested.is_none() || !self.sources.is_empty() {
                send_message(peer, create_request(false), outbox);
            }
        }
        if !self.sources.is_empty() {
            if self.tick_count < self.requested_tick + self.timeout_ticks {
                return;
            }
            self.timeout_ticks = MAX_TIMEOUT_TICKS.min(2 * self.timeout_ticks);
        }
        let attesters = self.digests.iter().filter(|(_, digest)| Some(**digest) == attested);
        let get_cost =
            |peer: &NodeId| (self.failure_counts.get(peer).copied(), peers[*peer].round_trip);
        if let Some(source) = attesters.map(|(peer, _)| *peer).min_by_key(get_cost) {
            *self.failure_counts.entry(source).or_default() += 1;
            self.sources.entry(source).or_insert(self.tick_count);
            self.requested_tick = self.tick_count;
            send_message(source, create_request(true), outbox);
        }
    }

    /// Returns whether the current chunk has arrived.
    pub(super) fn handle_attestation(
        &mut self,
        peer: NodeId,
        attestation: &Attestation,
        state: &DurableState,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> bool {
        if attestation.chunk != self.chunk || self.is_storing {
            return false;
        }
        let committee = state.committee();
        let attested = self.find_attested_digest(committee);
        self.digests.entry(peer).or_insert(attestation.digest);
        let tick_count = self.sources.get(&peer).map_or(0, |tick| self.tick_count - tick);
        let has_arrived = attestation.body.as_ref().is_some_and(|body| {
            attested == Some(attestation.digest)
                && self.sources.remove(&peer).is_some()
                && self.accept_body(attestation, body, state, outbox).is_ok()
        });
        if has_arrived {
            // The next chunk may be much larger, so the timeout falls by half at most.
            let min_ticks = self.timeout_ticks.div_ceil(2);
            self.timeout_ticks = (2 * tick_count + 1).clamp(min_ticks, MAX_TIMEOUT_TICKS);
            self.failure_counts.remove(&peer);
            self.digests.clear();
            self.sources.clear();
        }
        if self.find_attested_digest(committee) != attested {
            self.send_requests(committee, peers, outbox);
        }
        has_arrived
    }

    fn find_attested_digest(&self, committee: &Committee) -> Option<Digest> {
        let digests = self.digests.iter().filter(|(peer, _)| committee.is_voter(**peer));
        let mut digests = Vec::from_iter(digests.map(|(_, digest)| digest));
        digests.sort_unstable();
        let mut groups = digests.chunk_by(PartialEq::eq);
        groups.find(|group| group.len() > committee.max_faulty()).map(|group| *group[0])
    }

    /// An honest peer has built `body`, so only the signatures beside it can be wrong.
    fn accept_body(
        &mut self,
        attestation: &Attestation,
        body: &[u8],
        state: &DurableState,
        outbox: &mut Outbox,
    ) -> Result<(), PeerFault> {
        let committee = state.committee();
        match &mut self.chunk.part {
            SnapshotPart::Headers => {
                let headers = attestation.verify_headers(body, committee)?;
                // A floor need not be causally closed, but `released` must be. Whatever was
                // released or stable with a batch includes its dependencies.
                let position = headers.iter().fold(self.chunk.position.clone(), |union, header| {
                    union.union(&header.dependencies)
                });
                if position != self.chunk.position {
                    self.chunk.position = position;
                    return Ok(());
                }
                self.snapshot = Some(Snapshot { headers, ..Snapshot::new(committee) });
                self.chunk.part = SnapshotPart::Producers { offset: 0 };
            }
            SnapshotPart::Producers { offset } => {
                self.producer_bytes.extend_from_slice(body);
                *offset = self.producer_bytes.len();
                if body.len() < committee.genesis().limits().max_batch_bytes
                    && let Some(snapshot) = &mut self.snapshot
                {
                    (snapshot.producers, snapshot.owners) =
                        codec::decode(&std::mem::take(&mut self.producer_bytes))?;
                    snapshot.add_chains(committee);
                    let after =
                        snapshot.headers.get_horizon(committee).union(&state.get_position());
                    self.chunk.part = SnapshotPart::Outlines { after };
                }
            }
            SnapshotPart::Outlines { after } => {
                let set: OutlineSet = codec::decode(body)?;
                set.ranges.iter().for_each(|(chain, heights)| after[chain] = *heights.end());
                outbox.push_output(Output::Query(Query::StoreOutlines(set)));
                self.is_storing = true;
            }
        }
        Ok(())
    }
}
