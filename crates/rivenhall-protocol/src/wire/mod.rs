//! Messages between peers. A frame is a postcard-encoded [`Frame`], followed by the body if it
//! is a batch, and by the data if it is a range or a shard.

pub(crate) mod codec;
pub(crate) mod compact_ack;
pub(crate) mod datagram;
pub(crate) mod directory_message;
pub(crate) mod governance_message;
pub(crate) mod link;
pub(crate) mod parity;
pub(crate) mod probe;
pub(crate) mod recovery_message;
pub(crate) mod send_queue;
pub(crate) mod snapshot_message;
pub(crate) mod tip_dictionary;

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::codec::Encoded;
use self::governance_message::GovernanceMessage;
use self::link::LinkUpdate;
use self::probe::Probe;
use self::recovery_message::RecoveryMessage;
use self::snapshot_message::SnapshotMessage;
use crate::crypto::Digest;
use crate::crypto::verifier::SignatureBatch;
use crate::membership::committee::Committee;
use crate::types::ack::{Ack, VerifiedAck};
use crate::types::batch::{Batch, VerifiedBatch};
use crate::types::certificate::{Certificate, VerifiedCertificate};
use crate::types::error::{PeerFault, ensure};
use crate::types::header::{Evidence, SignedHeader};
use crate::types::ids::{Height, NodeId};
use crate::types::range::{Range, RangeId, RangeProof, RangeRequest, RangeResponse, Shard};

/// Peers compare this in their handshake. It rises with every change to a frame's encoding.
pub const WIRE_VERSION: u32 = 5;

/// How many requests for batches, certificates and ranges a node has outstanding at one peer.
pub const MAX_REQUESTS_PER_PEER: usize = 64;

/// A message that has passed every check that needs no state.
#[derive(Clone, Debug)]
pub enum PeerMessage {
    Batch(Arc<VerifiedBatch>),
    Ack(Arc<VerifiedAck>),
    Certificate(Arc<VerifiedCertificate>),
    Evidence(Evidence),
    Governance(Arc<GovernanceMessage>),
    Snapshot(Arc<SnapshotMessage>),
    Fetch(Fetch),
    /// Ends the response to a request, even an empty one.
    FetchDone(Fetch),
    Recovery(RecoveryMessage),
    RangeRequest(RangeRequest),
    RangeResponse(RangeResponse),
    /// G6: whether the receiver's firm exceeds its share of the sender's disk.
    ShareExceeded(bool),
    /// D4: the sender's disk capacity in bytes, which limits the producers that it acks.
    DiskCapacity(u64),
    Link(Box<LinkUpdate>),
    Probe(Probe),
}

/// A message as a transport receives it.
pub enum UnverifiedMessage {
    Frame(Bytes),
    /// From an [`AckDecoder`](crate::AckDecoder).
    Ack(Ack),
    /// From [`Self::hash_frame`].
    Batch(HashedBatch),
}

/// A batch of which only the signature is still unchecked.
pub struct HashedBatch(VerifiedBatch);

impl UnverifiedMessage {
    /// Checks the content of a batch at once, while `frame` is in the CPU's cache. Its signature can
    /// still share a bundle, and [`PeerMessage::decode_bundle`] reports any fault.
    pub fn hash_frame(frame: Bytes, committee: &Committee) -> Self {
        if frame.first() == Some(&BATCH_TAG)
            && let Ok((Frame::Batch(header), body)) = postcard::take_from_bytes(&frame)
            && let batch = (Batch { header: header.into_owned(), body: frame.slice_ref(body) })
            && let Ok(batch) = batch.verify_content(committee)
        {
            return Self::Batch(HashedBatch(batch));
        }
        Self::Frame(frame)
    }
}

/// A request for a range of one chain. The response may hold any prefix of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    pub kind: FetchKind,
    pub chain: NodeId,
    pub first: Height,
    pub last: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FetchKind {
    /// R1
    Batches,
    /// R2
    Certificate,
}

/// The first byte of a frame that is a batch.
pub const BATCH_TAG: u8 = 1;

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a frame lives only while it is encoded or decoded")]
enum Frame<'a> {
    Ack(Cow<'a, Ack>),
    Batch(Cow<'a, SignedHeader>),
    Certificate(Cow<'a, Certificate>),
    Evidence(Cow<'a, Evidence>),
    Snapshot(Cow<'a, SnapshotMessage>),
    Fetch(Fetch),
    FetchDone(Fetch),
    Recovery(RecoveryMessage),
    RangeRequest(RangeRequest),
    RangeAbsent(RangeId),
    Range(Cow<'a, RangeProof>),
    Shard(RangeId, NodeId, Cow<'a, [Digest]>, Option<Cow<'a, RangeProof>>),
    Link(Cow<'a, LinkUpdate>),
    ShareExceeded(bool),
    Probe(Probe),
    DiskCapacity(u64),
    Governance(Cow<'a, GovernanceMessage>),
}

impl Frame<'_> {
    fn encode(&self) -> Encoded {
        Encoded { metadata: codec::encode(self).into(), payload: Bytes::new() }
    }
}

pub fn encode_ack(ack: &Ack) -> Encoded {
    Frame::Ack(Cow::Borrowed(ack)).encode()
}

pub fn encode_batch(header: &SignedHeader, body: &Bytes) -> Encoded {
    Encoded { payload: body.clone(), ..Frame::Batch(Cow::Borrowed(header)).encode() }
}

pub fn encode_certificate(certificate: &Certificate) -> Encoded {
    Frame::Certificate(Cow::Borrowed(certificate)).encode()
}

pub fn encode_range(range: &Range) -> Encoded {
    Encoded {
        payload: range.encoding.clone(),
        ..Frame::Range(Cow::Borrowed(&range.proof)).encode()
    }
}

pub fn encode_shard(shard: &Shard, proof: Option<&RangeProof>) -> Encoded {
    let frame =
        Frame::Shard(shard.id, shard.holder, Cow::Borrowed(&shard.path), proof.map(Cow::Borrowed));
    Encoded { payload: shard.data.clone(), ..frame.encode() }
}

impl PeerMessage {
    /// Whether it may cross regions in a datagram with parity, instead of waiting behind a lost segment.
    pub fn is_datagram_eligible(&self) -> bool {
        match self {
            // A later update repeats or replaces the rest.
            Self::Link(it) => it.subscriptions.is_empty() && it.sequence.or(it.echo).is_some(),
            _ => matches!(self, Self::Ack(_) | Self::Batch(_)),
        }
    }

    pub fn encode(&self) -> Encoded {
        match self {
            Self::Batch(batch) => encode_batch(batch.signed_header(), batch.body()),
            Self::Ack(ack) => encode_ack(ack),
            Self::Certificate(certificate) => encode_certificate(certificate),
            Self::Evidence(evidence) => Frame::Evidence(Cow::Borrowed(evidence)).encode(),
            Self::Snapshot(message) => Frame::Snapshot(Cow::Borrowed(message)).encode(),
            Self::Governance(message) => Frame::Governance(Cow::Borrowed(message)).encode(),
            Self::Fetch(fetch) => Frame::Fetch(*fetch).encode(),
            Self::FetchDone(fetch) => Frame::FetchDone(*fetch).encode(),
            Self::ShareExceeded(is_exceeded) => Frame::ShareExceeded(*is_exceeded).encode(),
            Self::DiskCapacity(size_bytes) => Frame::DiskCapacity(*size_bytes).encode(),
            Self::Recovery(message) => Frame::Recovery(message.clone()).encode(),
            Self::Link(update) => Frame::Link(Cow::Borrowed(update)).encode(),
            Self::Probe(probe) => Frame::Probe(probe.clone()).encode(),
            Self::RangeRequest(request) => Frame::RangeRequest(*request).encode(),
            Self::RangeResponse(RangeResponse::Absent(id)) => Frame::RangeAbsent(*id).encode(),
            Self::RangeResponse(RangeResponse::Whole(range)) => encode_range(&range.to_range()),
            Self::RangeResponse(RangeResponse::Shard(shard, proof)) => {
                encode_shard(shard, proof.as_deref().map(|proof| &**proof))
            }
        }
    }

    /// Decodes `frame`, and does all hashing and signature verification for it.
    pub fn decode(frame: Bytes, committee: &Committee) -> Result<Self, PeerFault> {
        let mut signatures = SignatureBatch::new(committee);
        let message = Self::decode_frame(frame, committee, &mut signatures);
        signatures.verify().and(message)
    }

    /// Decodes messages that arrived together, and verifies the signatures of their acks and batches
    /// in one operation. One invalid message rejects all. One with an unknown epoch or node is no fault, and
    /// becomes [`GovernanceMessage::LaterEpoch`].
    pub fn decode_bundle(
        bundle: impl IntoIterator<Item = UnverifiedMessage>,
        committee: &Committee,
    ) -> Result<Vec<Self>, PeerFault> {
        let mut signatures = SignatureBatch::new(committee);
        let decode = |message| match message {
            UnverifiedMessage::Frame(frame) => {
                Self::decode_frame(frame, committee, &mut signatures)
            }
            UnverifiedMessage::Ack(ack) => Self::check_ack(ack, committee, &mut signatures),
            UnverifiedMessage::Batch(HashedBatch(batch)) => {
                signatures.push(batch.signed_header()).map(|()| Self::Batch(Arc::new(batch)))
            }
        };
        let tolerate_later_epoch = |result| match result {
            Err(PeerFault::UnknownEpoch(_) | PeerFault::UnknownNode(_)) => {
                Ok(Self::Governance(GovernanceMessage::LaterEpoch.into()))
            }
            result => result,
        };
        let messages = bundle.into_iter().map(decode).map(tolerate_later_epoch).collect();
        // A forged header is reported as such, not as a mismatch with its body.
        signatures.verify().and(messages)
    }

    /// The message is valid only once `signatures` is verified.
    fn check_ack(
        ack: Ack,
        committee: &Committee,
        signatures: &mut SignatureBatch,
    ) -> Result<Self, PeerFault> {
        ack.verify_content(committee)?;
        signatures.push(&ack.statement)?;
        Ok(Self::Ack(Arc::new(VerifiedAck(ack))))
    }

    /// The message is valid only once `signatures` is verified.
    fn decode_frame(
        frame: Bytes,
        committee: &Committee,
        signatures: &mut SignatureBatch,
    ) -> Result<Self, PeerFault> {
        let (decoded, body) = postcard::take_from_bytes(&frame)?;
        let is_consumed = body.is_empty()
            || matches!(decoded, Frame::Batch(_) | Frame::Range(_) | Frame::Shard(..));
        ensure(is_consumed, postcard::Error::DeserializeBadEncoding)?;
        Ok(match decoded {
            Frame::Ack(ack) => Self::check_ack(ack.into_owned(), committee, signatures)?,
            Frame::Batch(header) => {
                let batch = Batch { header: header.into_owned(), body: frame.slice_ref(body) };
                signatures.push(&batch.header)?;
                Self::Batch(Arc::new(batch.verify_content(committee)?))
            }
            Frame::Certificate(certificate) => {
                Self::Certificate(Arc::new(certificate.into_owned().verify(committee)?))
            }
            Frame::Evidence(evidence) => {
                evidence.verify(committee)?;
                Self::Evidence(evidence.into_owned())
            }
            Frame::Governance(message) => {
                Self::Governance(message.into_owned().verify(committee)?.into())
            }
            Frame::Snapshot(message) => {
                message.validate(committee)?;
                Self::Snapshot(Arc::new(message.into_owned()))
            }
            Frame::Link(update) => {
                update.validate(committee)?;
                Self::Link(Box::new(update.into_owned()))
            }
            Frame::Fetch(fetch) => Self::Fetch(fetch.validate(committee)?),
            Frame::FetchDone(fetch) => Self::FetchDone(fetch.validate(committee)?),
            Frame::Recovery(message) => {
                message.verify(committee)?;
                Self::Recovery(message)
            }
            Frame::ShareExceeded(is_exceeded) => Self::ShareExceeded(is_exceeded),
            Frame::DiskCapacity(size_bytes) => Self::DiskCapacity(size_bytes),
            Frame::Probe(probe) => Self::Probe(probe.validate(committee)?),
            Frame::RangeRequest(request) => Self::RangeRequest(request),
            Frame::RangeAbsent(id) => Self::RangeResponse(RangeResponse::Absent(id)),
            Frame::Range(proof) => {
                let range = proof
                    .into_owned()
                    .verify(committee)?
                    .verify_encoding(&frame, body, committee)?;
                Self::RangeResponse(RangeResponse::Whole(Arc::new(range)))
            }
            Frame::Shard(id, holder, path, proof) => {
                // A download keeps one proof, so its shards must not retain others.
                let data = if proof.is_some() {
                    Bytes::copy_from_slice(body)
                } else {
                    frame.slice_ref(body)
                };
                let shard = Shard { id, holder, path: path.into_owned(), data };
                let proof = proof.map(Cow::into_owned);
                Self::RangeResponse(shard.verify(proof, committee)?)
            }
        })
    }
}

impl Fetch {
    /// Requests every height from `first` to `last`.
    pub fn new(kind: FetchKind, chain: NodeId, first: Height, last: Height) -> Self {
        Self { kind, chain, first, last }
    }

    pub(crate) fn list_heights(self) -> impl Iterator<Item = Height> {
        (self.first.0..=self.last.0).map(Height)
    }

    fn validate(self, committee: &Committee) -> Result<Self, PeerFault> {
        committee.check_member(self.chain)?;
        ensure((Height(1)..=self.last).contains(&self.first), PeerFault::Fetch)?;
        Ok(self)
    }
}
