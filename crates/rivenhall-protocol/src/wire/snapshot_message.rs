//! The messages that transfer a snapshot (G5), and its division into chunks.
//!
//! Every honest node builds the same bytes for one request, so a digest that `f + 1` peers send is
//! right. Connections are authenticated so only forwarded releases are signed.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, Domain, Signature};
use crate::membership::committee::Committee;
use crate::types::ack::ReleaseProof;
use crate::types::chain_vector::Position;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::{Header, SignedHeader};
use crate::types::ids::NodeId;
use crate::types::outline::{History, OutlineSet};
use crate::types::snapshot::{Snapshot, SnapshotHeaders};
use crate::wire::codec;

/// A chunk of outlines ends once their payloads are this many full batches: 64 MiB by default.
const MAX_BATCHES_READ_PER_CHUNK: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotMessage {
    /// Asks for an offer.
    Poll,
    Offer(SnapshotOffer),
    Request {
        chunk: ChunkId,
        is_body_needed: bool,
    },
    Attestation(Attestation),
    /// Asks for the stored statement of what this member has released.
    ReleaseRequest(NodeId),
    /// The receiver verifies it, if it needs it.
    Release(Box<ReleaseProof>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotOffer {
    /// The earliest position that the sender attests. It holds every later batch, or a shard of it.
    pub floor: Position,
    /// The part of `floor` that the sender cannot supply from its log or its archive either.
    pub deleted: Position,
    /// G2: whether the sender has lost some of those shards.
    pub is_missing_shards: bool,
    /// What the sender knows the receiver to have released.
    pub released: Position,
    /// A signed release of the receiver that covers the stable part of `released`.
    pub release_proof: Option<Box<ReleaseProof>>,
    /// G1: what the sender knows every node that it has not abandoned to have released.
    pub stable: Position,
    /// The part of `stable` that the abandoned nodes have released too.
    pub released_by_all: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkId {
    pub position: Position,
    pub part: SnapshotPart,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotPart {
    Headers,
    /// The encoded producers and owners from `offset` on. Only the last chunk is shorter than a full batch.
    Producers {
        offset: usize,
    },
    /// An [`OutlineSet`] that continues from `after`, chain by chain.
    Outlines {
        after: Position,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attestation {
    pub chunk: ChunkId,
    pub digest: Digest,
    pub body: Option<Bytes>,
    /// Those of the headers in `body`. The digest leaves them out, because a lying sender can give
    /// each node another valid signature.
    pub signatures: Vec<Signature>,
}

impl SnapshotMessage {
    pub fn has_body(&self) -> bool {
        matches!(self, Self::Attestation(attestation) if attestation.body.is_some())
    }

    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), PeerFault> {
        // M1: the sender may know a later epoch.
        let is_complete = |heights: &Position| {
            (committee.genesis().size()..=Committee::MAX_SIZE).contains(&heights.chain_count())
        };
        let is_valid_id = |ChunkId { position, part }: &ChunkId| match part {
            SnapshotPart::Outlines { after } => is_complete(position) && is_complete(after),
            _ => is_complete(position),
        };
        let is_valid = match self {
            Self::Poll | Self::Release(_) => true,
            Self::ReleaseRequest(member) => return committee.check_member(*member),
            Self::Offer(SnapshotOffer {
                floor,
                deleted,
                released,
                stable,
                released_by_all,
                ..
            }) => [floor, deleted, released, stable, released_by_all].into_iter().all(is_complete),
            Self::Request { chunk, .. } => is_valid_id(chunk),
            Self::Attestation(Attestation { chunk, digest, body, .. }) => {
                is_valid_id(chunk) && body.iter().all(|body| Domain::CHUNK.hash(body) == *digest)
            }
        };
        ensure(is_valid, PeerFault::Snapshot)?;
        match self {
            Self::Offer(offer) => committee.check_chain_count(offer.floor.chain_count()),
            Self::Request { chunk, .. } => {
                committee.check_chain_count(chunk.position.chain_count())
            }
            _ => Ok(()),
        }
    }
}

impl Attestation {
    pub fn new(chunk: ChunkId, body: Bytes, signatures: Vec<Signature>) -> Self {
        Self { chunk, digest: Domain::CHUNK.hash(&body), body: Some(body), signatures }
    }

    /// Decodes an attested body of [`SnapshotPart::Headers`].
    pub(crate) fn verify_headers(
        &self,
        body: &[u8],
        committee: &Committee,
    ) -> Result<SnapshotHeaders, PeerFault> {
        let contents: Vec<Header> = codec::decode(body)?;
        ensure(contents.len() == self.signatures.len(), PeerFault::Snapshot)?;
        let mut headers = vec![None; committee.size()];
        for (content, &signature) in contents.into_iter().zip(&self.signatures) {
            let header = SignedHeader { content, signature };
            header.verify_signature(committee)?;
            headers[header.sender.index()] = Some(header.clone());
        }
        Ok(SnapshotHeaders(headers))
    }
}

impl ChunkId {
    /// Returns `None` if the position is below `base`, the node's earliest snapshot.
    pub fn attest<H: History>(
        self,
        base: &Snapshot,
        committee: &Committee,
        history: &H,
    ) -> Result<Option<Attestation>, H::Error> {
        let mut signatures = Vec::new();
        let body = match &self.part {
            SnapshotPart::Outlines { after } => {
                codec::encode(&self.load_outlines(after, committee, history)?)
            }
            _ if !base.headers.get_position().is_within(&self.position) => return Ok(None),
            SnapshotPart::Headers => {
                let headers = base.headers.advance_to(&self.position, history)?;
                signatures.extend(headers.iter().map(|header| header.signature));
                codec::encode(&Vec::from_iter(headers.iter().map(|it| &it.content)))
            }
            SnapshotPart::Producers { offset } => {
                let snapshot = base.advance_to(&self.position, committee, history)?;
                if snapshot.headers.get_position() != self.position {
                    return Ok(None);
                }
                let bytes = snapshot.encode_producers(committee);
                let remainder = bytes.get(*offset..).unwrap_or_default();
                remainder[..remainder.len().min(committee.genesis().limits().max_batch_bytes)]
                    .to_vec()
            }
        };
        Ok(Some(Attestation::new(self, body.into(), signatures)))
    }

    fn load_outlines<H: History>(
        &self,
        after: &Position,
        committee: &Committee,
        history: &H,
    ) -> Result<OutlineSet, H::Error> {
        let (mut set, mut weight_bytes) = (OutlineSet::default(), 0);
        let max_bytes = committee.genesis().limits().max_batch_bytes;
        for chain in committee.node_ids() {
            let (first, mut last) = (after[chain].next(), self.position[chain]);
            if first > last || weight_bytes >= max_bytes {
                continue;
            }
            history.visit_chain(chain, after, &self.position, |height, runs| {
                if !runs.is_empty() {
                    let outline = history.load_outline(chain, height)?;
                    weight_bytes += outline
                        .estimate_size_bytes()
                        .max(outline.body_bytes as usize / MAX_BATCHES_READ_PER_CHUNK);
                    set.outlines.push(outline);
                }
                if weight_bytes < max_bytes {
                    return Ok(ControlFlow::Continue(()));
                }
                last = height;
                Ok(ControlFlow::Break(()))
            })?;
            set.ranges.insert(chain, first..=last);
        }
        Ok(set)
    }
}
