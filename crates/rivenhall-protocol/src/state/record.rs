//! The records of a node's log. Applying them in order rebuilds its
//! [`DurableState`](crate::DurableState).

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::crypto::signed::Signed;
use crate::key_directory::EncryptionKey;
use crate::membership::committee::Committee;
use crate::state::logged_ack::LoggedAck;
use crate::state::owners::Owners;
use crate::state::{GovernanceRecord, RecoveryRecord};
use crate::types::ack::{Ack, AckStatement, VerifiedAck};
use crate::types::batch::{Batch, VerifiedBatch};
use crate::types::certificate::{Certificate, VerifiedCertificate};
use crate::types::chain_vector::Position;
use crate::types::consumer::ConsumerName;
use crate::types::cursor::Cursor;
use crate::types::error::PeerFault;
use crate::types::header::{Evidence, Header, SignedHeader, Tip};
use crate::types::ids::{Height, LogIndex, MessageId, NodeId, Sequence};
use crate::types::legacy::LegacyAck;
use crate::types::range::RangePosition;
use crate::types::snapshot::Skip;
use crate::types::summary::ProducerRun;
use crate::wire::codec::{self, Encoded};
use crate::wire::tip_dictionary::CompactTips;

#[derive(Clone, Debug)]
pub enum Record {
    /// The next batch of a chain, this node's or a peer's.
    Batch(Arc<VerifiedBatch>),
    /// This node's decision to ack.
    Ack(Arc<VerifiedAck>),
    /// A peer's ack that a [`Quorum`] refers to.
    PeerAck(LoggedAck),
    Quorum(Quorum),
    /// A certificate from a peer.
    Certificate(Arc<VerifiedCertificate>),
    Delivery(Delivery),
    /// B9: q nodes have reported the deliveries up to these messages.
    Confirmation(Vec<MessageId>),
    /// B10: subscribers may see the deliveries up to these messages.
    Showing(Vec<MessageId>),
    /// G5
    Skip(Box<Skip>),
    Evidence(Evidence),
    /// G4: an operator's decision whether data is retained for `node`.
    Abandonment {
        node: NodeId,
        is_abandoned: bool,
    },
    /// D1: unnamed producers created before this Unix time in milliseconds are refused.
    ProducerExpiry(u64),
    /// S3: the log may lack statements that this node has signed.
    DiskLoss,
    Hold(HoldChange),
    Recovery(RecoveryRecord),
    Governance(Box<GovernanceRecord>),
    /// E1: the highest version of its firm.
    EncryptionKey(Box<EncryptionKey>),
}

/// A change of what holds `released` back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldChange {
    /// The declared consumers.
    Consumers(BTreeSet<ConsumerName>),
    Commit(ConsumerName, Cursor),
    Abandon(ConsumerName),
    /// The archived heights, or `None` if the node has no archive.
    Archived(Option<Position>),
}

/// A certificate that this node assembled, as references to earlier records. An ack covers every
/// chain, so it is stored once and shared by many of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    pub chain: NodeId,
    /// The highest certified height.
    pub height: Height,
    /// Consecutive batches, from the first newly certified one to the highest acked tip.
    pub batches: Vec<LogIndex>,
    #[serde(with = "index_deltas")]
    pub acks: Vec<LogIndex>,
}

/// Serde adapter: the differences between indexes, which mostly take one byte if they are sorted.
mod index_deltas {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::types::ids::LogIndex;

    pub(super) fn serialize<S: Serializer>(
        indexes: &[LogIndex],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut previous = 0;
        serializer.collect_seq(
            indexes
                .iter()
                .map(|index| index.0.wrapping_sub(std::mem::replace(&mut previous, index.0))),
        )
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<LogIndex>, D::Error> {
        let mut indexes = Vec::<LogIndex>::deserialize(deserializer)?;
        for offset in 1..indexes.len() {
            indexes[offset].0 = indexes[offset].0.wrapping_add(indexes[offset - 1].0);
        }
        Ok(indexes)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub chain: NodeId,
    pub height: Height,
    pub first_sequence: Sequence,
    pub message_count: u32,
    pub range: RangePosition,
    pub batch: LogIndex,
    /// The [`Record::Quorum`] or [`Record::Certificate`] that lists and certifies the header.
    pub proof: LogIndex,
    pub duplicates: Vec<DuplicateRun>,
    /// D3: the messages whose producer and number an earlier delivery used for other content.
    pub conflict_count: u64,
    pub producers: Vec<ProducerRun>,
    /// Whether the chain is of this node's firm, whose retries the node answers (D1).
    pub is_own_firm: bool,
    /// Present in a [`Skip`]: the last message of each chain in its snapshot.
    pub snapshot_cursor: Option<Vec<MessageId>>,
    /// This node's wall clock at the delivery, or 0 if that is unknown. No rule uses it. Released
    /// formats lack it, so each format that keeps it stores it beside the other fields.
    #[serde(skip)]
    pub delivered_unix_ms: u64,
}

impl Delivery {
    /// The fields that `header` determines.
    pub(crate) fn new(header: &Header, batch: LogIndex, proof: LogIndex) -> Self {
        Self {
            chain: header.sender,
            height: header.height,
            first_sequence: header.first_sequence,
            message_count: header.message_count,
            range: header.range,
            batch,
            proof,
            duplicates: Vec::new(),
            conflict_count: 0,
            producers: Vec::new(),
            is_own_firm: false,
            snapshot_cursor: None,
            delivered_unix_ms: 0,
        }
    }

    pub fn is_skip(&self) -> bool {
        self.snapshot_cursor.is_some()
    }
}

/// D3: `count` messages from `first_sequence` on are duplicates of as many from `original` on,
/// which this node delivered earlier. A third copy has a run for each earlier one, so the runs of
/// a delivery may overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DuplicateRun {
    pub first_sequence: Sequence,
    pub original: MessageId,
    pub count: u32,
}

#[derive(Serialize, Deserialize)]
enum Metadata<'a> {
    LegacyAck(LegacyAck),
    Batch(Cow<'a, SignedHeader>),
    Quorum(Cow<'a, Quorum>),
    Certificate(Cow<'a, Certificate>),
    Delivery(Cow<'a, Delivery>),
    Skip(Cow<'a, Skip>),
    Evidence(Cow<'a, Evidence>),
    ProducerExpiry(u64),
    DiskLoss,
    Hold(Cow<'a, HoldChange>),
    Recovery(Cow<'a, RecoveryRecord>),
    Abandonment(NodeId, bool),
    LegacyPeerAck(Signed<AckStatement>, Option<LogIndex>, CompactTips),
    /// Only earlier releases wrote this.
    BatchWithFingerprints(Cow<'a, SignedHeader>, Cow<'a, [Digest]>),
    Confirmation(Cow<'a, [MessageId]>),
    Showing(Cow<'a, [MessageId]>),
    Ack(Cow<'a, Ack>),
    PeerAck(Cow<'a, LoggedAck>),
    Governance(Cow<'a, GovernanceRecord>),
    SkipWithOwners(Cow<'a, Skip>, Cow<'a, Owners>),
    DeliveryWithTime(Cow<'a, Delivery>, u64),
    EncryptionKey(Cow<'a, EncryptionKey>),
}

fn check_senders(
    ids: Cow<[MessageId]>,
    committee: &Committee,
) -> Result<Vec<MessageId>, PeerFault> {
    ids.iter().try_for_each(|id| committee.check_member(id.sender))?;
    Ok(ids.into_owned())
}

impl Record {
    pub fn encode(&self) -> Encoded {
        let mut payload = Bytes::new();
        let metadata = match self {
            Self::Ack(ack) => Metadata::Ack(Cow::Borrowed(&ack.0)),
            Self::PeerAck(ack) => Metadata::PeerAck(Cow::Borrowed(ack)),
            Self::Batch(batch) => {
                payload = batch.body().clone();
                Metadata::Batch(Cow::Borrowed(batch.signed_header()))
            }
            Self::Quorum(quorum) => Metadata::Quorum(Cow::Borrowed(quorum)),
            Self::Certificate(certificate) => Metadata::Certificate(Cow::Borrowed(&certificate.0)),
            Self::Delivery(delivery) => match delivery.delivered_unix_ms {
                0 => Metadata::Delivery(Cow::Borrowed(delivery)),
                unix_ms => Metadata::DeliveryWithTime(Cow::Borrowed(delivery), unix_ms),
            },
            Self::Confirmation(ids) => Metadata::Confirmation(ids.into()),
            Self::Showing(ids) => Metadata::Showing(ids.into()),
            Self::Skip(skip) => match &skip.owners {
                Some(it) => Metadata::SkipWithOwners(Cow::Borrowed(skip), Cow::Borrowed(it)),
                None => Metadata::Skip(Cow::Borrowed(skip)),
            },
            Self::Evidence(evidence) => Metadata::Evidence(Cow::Borrowed(evidence)),
            Self::Abandonment { node, is_abandoned } => Metadata::Abandonment(*node, *is_abandoned),
            Self::ProducerExpiry(unix_ms) => Metadata::ProducerExpiry(*unix_ms),
            Self::DiskLoss => Metadata::DiskLoss,
            Self::EncryptionKey(key) => Metadata::EncryptionKey(Cow::Borrowed(key)),
            Self::Governance(record) => Metadata::Governance(Cow::Borrowed(record)),
            Self::Hold(change) => Metadata::Hold(Cow::Borrowed(change)),
            Self::Recovery(record) => Metadata::Recovery(Cow::Borrowed(record)),
        };
        Encoded { metadata: codec::encode(&metadata).into(), payload }
    }

    /// Decodes a record of this node's own log, whose signatures it verified before writing.
    pub fn decode(encoded: Encoded, committee: &Committee) -> Result<Self, PeerFault> {
        let load_ack =
            |ack: Ack| ack.validate(committee).map(|()| Self::Ack(VerifiedAck(ack).into()));
        let load_peer_ack =
            |ack: LoggedAck| ack.statement.validate(committee).map(|_| Self::PeerAck(ack));
        Ok(match codec::decode(&encoded.metadata)? {
            Metadata::Ack(ack) => load_ack(ack.into_owned())?,
            Metadata::LegacyAck(ack) => load_ack(ack.into())?,
            Metadata::PeerAck(ack) => load_peer_ack(ack.into_owned())?,
            Metadata::LegacyPeerAck(statement, previous, tips) => {
                load_peer_ack(LoggedAck { statement, previous, tips, statuses: Vec::new() })?
            }
            Metadata::Batch(header) | Metadata::BatchWithFingerprints(header, _) => {
                let batch = Batch { header: header.into_owned(), body: encoded.payload };
                Self::Batch(Arc::new(batch.verify_content(committee)?))
            }
            Metadata::Quorum(quorum) => Self::Quorum(quorum.into_owned()),
            Metadata::Certificate(certificate) => {
                Self::Certificate(Arc::new(VerifiedCertificate(certificate.into_owned())))
            }
            Metadata::Delivery(delivery) => Self::Delivery(delivery.into_owned()),
            Metadata::DeliveryWithTime(delivery, delivered_unix_ms) => {
                Self::Delivery(Delivery { delivered_unix_ms, ..delivery.into_owned() })
            }
            Metadata::Confirmation(ids) => Self::Confirmation(check_senders(ids, committee)?),
            Metadata::Showing(ids) => Self::Showing(check_senders(ids, committee)?),
            Metadata::Skip(skip) => Self::Skip(Box::new(skip.into_owned())),
            Metadata::SkipWithOwners(skip, owners) => {
                let owners = Some(owners.into_owned());
                Self::Skip(Box::new(Skip { owners, ..skip.into_owned() }))
            }
            Metadata::Evidence(evidence) => Self::Evidence(evidence.into_owned()),
            Metadata::Abandonment(node, is_abandoned) => Self::Abandonment { node, is_abandoned },
            Metadata::ProducerExpiry(unix_ms) => Self::ProducerExpiry(unix_ms),
            Metadata::DiskLoss => Self::DiskLoss,
            Metadata::EncryptionKey(key) => Self::EncryptionKey(Box::new(key.into_owned())),
            Metadata::Governance(record) => Self::Governance(Box::new(record.into_owned())),
            Metadata::Hold(change) => Self::Hold(change.into_owned()),
            Metadata::Recovery(record) => Self::Recovery(record.into_owned()),
        })
    }

    /// Decodes the header of a [`Record::Batch`] without its body.
    pub fn decode_header(metadata: &[u8]) -> Result<Header, PeerFault> {
        Ok(Self::decode_signed_header(metadata)?.content)
    }

    /// Like [`Self::decode_header`], with the sender's signature.
    pub fn decode_signed_header(metadata: &[u8]) -> Result<SignedHeader, PeerFault> {
        Ok(Self::decode_batch_metadata(metadata)?.0)
    }

    /// Like [`Self::decode_signed_header`], with the messages' fingerprints if they are logged.
    pub fn decode_batch_metadata(
        metadata: &[u8],
    ) -> Result<(SignedHeader, Vec<Digest>), PeerFault> {
        match codec::decode(metadata)? {
            Metadata::Batch(header) => Ok((header.into_owned(), Vec::new())),
            Metadata::BatchWithFingerprints(header, fingerprints) => {
                Ok((header.into_owned(), fingerprints.into_owned()))
            }
            _ => Err(PeerFault::Header("the record is not a batch")),
        }
    }

    /// Whether `metadata` is that of a certificate, which refers to no record and is slow to decode.
    pub fn is_certificate(metadata: &[u8]) -> bool {
        let empty = Certificate { headers: Vec::new(), acks: Vec::new() };
        metadata.first() == codec::encode(&Metadata::Certificate(Cow::Owned(empty))).first()
    }

    /// The earlier records that a reader of this one needs.
    pub fn list_references(&self) -> impl Iterator<Item = LogIndex> {
        let parts: [&[LogIndex]; 2] = match self {
            Self::PeerAck(ack) => [ack.previous.as_slice(), &[]],
            Self::Quorum(quorum) => [&quorum.batches, &quorum.acks],
            Self::Delivery(delivery) => {
                [&delivery.batch, &delivery.proof].map(std::slice::from_ref)
            }
            _ => [&[], &[]],
        };
        parts.into_iter().flatten().copied()
    }

    /// Roughly the memory that the record holds until it is written. It takes less in the log.
    pub(crate) fn estimate_size_bytes(&self) -> usize {
        const STATEMENT_BYTES: usize = 512;
        STATEMENT_BYTES
            + match self {
                Self::Batch(batch) => batch.weight_bytes(),
                Self::Ack(ack) => ack.tips.chain_count() * size_of::<Tip>() * 3 / 2,
                Self::PeerAck(ack) => ack.tips.estimate_size_bytes(),
                Self::Quorum(quorum) => size_of_val(&quorum.acks[..]),
                Self::Confirmation(ids) | Self::Showing(ids) => size_of_val(&ids[..]),
                Self::Certificate(certificate) => {
                    STATEMENT_BYTES * (certificate.headers.len() + certificate.acks.len())
                }
                _ => 0,
            }
    }
}
