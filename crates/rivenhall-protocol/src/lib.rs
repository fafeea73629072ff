//! Rivenhall's types, encodings, certificates and state machine.
//!
//! This crate has no I/O, clock, thread or randomness. Untrusted bytes enter through
//! [`PeerMessage::decode`] and [`SubmissionBuilder`], which do all per-payload work and can run in
//! parallel. Their results feed the single-threaded [`Replica`].
//!
//! Comments cite the rules of `docs/protocol.md` by name, such as B3.

#![forbid(unsafe_code)]

mod ack;
mod batch;
mod certificate;
mod codec;
mod committee;
mod consumer;
mod copies;
mod counters;
mod crypto;
mod cursor;
mod damage;
mod equivocation_proof;
mod error;
mod feed;
mod header;
mod ids;
mod incarnation;
mod logged_ack;
mod maintenance;
mod merkle;
mod message;
mod message_certificate;
mod names;
mod opening;
mod outline;
mod output;
mod paged_map;
mod point_table;
pub mod position;
mod producers;
mod query;
mod range;
mod record;
mod recovery_message;
mod redelivery;
mod replica;
mod signed;
mod simd_hash;
mod snapshot;
mod snapshot_message;
mod state;
mod subject;
mod submission;
mod summary;
mod tip_dictionary;
mod verifier;
mod warning;
mod well_formed;
mod wire;

pub use ack::{Ack, AckProof, AckStatement, Progress, ReleaseProof, VerifiedAck};
pub use batch::{Batch, BatchBuilder, VerifiedBatch};
pub use certificate::{Certificate, VerifiedCertificate};
pub use codec::Encoded;
pub use committee::{Committee, CommitteeError, Limits, Member};
pub use consumer::{
    CommitId, ConsumerError, ConsumerName, ConsumerState, MAX_CONSUMERS, ReleaseBlocker,
};
pub use copies::{Copies, CopySearch};
pub use counters::{Counter, Counters};
pub use crypto::{Digest, PublicKey, Signature, SigningKey};
pub use cursor::Cursor;
pub use damage::{BatchId, DamageStatus, Patch, Refetched};
pub use equivocation_proof::{EquivocationProof, EvidenceError};
pub use error::{InvalidInput, PeerFault};
pub use feed::{FeedSelection, Lane, LaneSet, RelayRequest};
pub use header::{Evidence, Header, HeaderFields, SignedHeader, Tip};
pub use ids::{Height, Incarnation, LogIndex, MessageId, NodeId, Sequence};
pub use incarnation::{Announcement, Knowledge, SignedAnnouncement};
pub use logged_ack::{AckStream, LoggedAck, load_ack_proofs};
pub use maintenance::{
    ArchiveStatus, DiskUsage, Holder, MaintenanceReport, MaintenanceRequest, PeerRelease,
    RetentionStatus, covers_heights,
};
pub use message::{MAX_PRODUCER_SEQUENCE, MAX_REQUIREMENTS, Message};
pub use message_certificate::{CertificateError, CertificateVerifier, MessageCertificate};
pub use names::{MAX_NAME_BYTES, ProducerKey, ProducerName, Requirement};
pub use opening::Opening;
pub use outline::{HeightRanges, History, Outline, OutlineSet};
pub use output::{
    ClientId, Comparison, FetchResponse, MemberStatus, Outgoing, Output, Phase, Receipt, Refusal,
    RefusalReason, SessionEvent, SessionId, Status,
};
pub use query::{Answer, Query};
pub use range::{
    HashedShard, Range, RangeId, RangePosition, RangeProof, RangeRequest, RangeResponse, Rebuild,
    RebuildOutcome, Shard, VerifiedProof, VerifiedRange,
};
pub use record::{Delivery, DuplicateRun, HoldChange, Quorum, Record};
pub use recovery_message::{RecoveryMessage, Statements};
pub use redelivery::Redelivery;
pub use replica::{
    Blocker, BufferUsage, MemberDiagnosis, ProducerProgress, Replica, Settings, format_nodes,
};
pub use signed::{Hashed, Signed};
pub use snapshot::{Skip, Snapshot, SnapshotHeaders};
pub use snapshot_message::{Attestation, ChunkId, SnapshotMessage, SnapshotOffer, SnapshotPart};
pub use state::{DurableState, RecoveryRecord};
pub use subject::{SubjectPattern, validate_subject};
pub use submission::{Submission, SubmissionBuilder};
pub use summary::ProducerRun;
pub use tip_dictionary::TipDictionary;
pub use warning::{LimitKind, LimitUsage, Warning};
pub use wire::{
    Fetch, FetchKind, HeightMask, PeerMessage, UnverifiedMessage, WIRE_VERSION, encode_ack,
    encode_batch, encode_certificate, encode_range, encode_shard,
};
