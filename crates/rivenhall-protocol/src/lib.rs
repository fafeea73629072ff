//! Rivenhall's types, encodings, certificates and state machine.
//!
//! This crate has no I/O, clock, thread or randomness. Untrusted bytes enter through
//! [`PeerMessage::decode`] and [`SubmissionBuilder`], which do all per-payload work and can run in
//! parallel. Their results feed the single-threaded [`Replica`].
//!
//! Comments cite the rules of `docs/design/protocol.md` by name, such as B3.

#![forbid(unsafe_code)]

mod crypto;
mod key_directory;
mod membership;
mod replica;
mod state;
mod types;
#[cfg(feature = "simulation")]
pub mod unchecked;
mod wire;

pub use crypto::signed::{Hashed, Signed};
pub use crypto::{Digest, PublicKey, Signature, SigningKey};
pub use key_directory::proof::{DirectoryProof, KeyAttestation, KeyQuery};
pub use key_directory::{DirectoryError, EncryptionKey, KeyVersions};
pub use membership::ballot::{Approval, Approver, Ballot, Proposal, VerifiedBallot};
pub use membership::change::{AddedFirm, AddedNode, Change, Seal};
pub use membership::committee::{Committee, CommitteeError, Member, Role};
pub use membership::error::{GovernanceError, MembershipError};
pub use membership::limits::Limits;
pub use membership::report::{
    EncodedHistory, GovernanceReport, HistoryFile, ProposalFile, ProposalProof,
};
pub use membership::shared::SharedCommittee;
pub use membership::succession::{Acceptance, Justification, Succession, Vote};
pub use replica::memory_scale::MemoryScale;
pub use replica::retention::planning::{DataRates, DiskLimits, find_partition_point};
pub use replica::{
    Blocker, BufferUsage, Freshness, MemberDiagnosis, ProducerProgress, Replica, Settings,
    Staleness, StatusView, format_nodes,
};
pub use state::legacy::copies::{Copies, CopySearch};
pub use state::legacy::redelivery::Redelivery;
pub use state::logged_ack::{AckStream, LoggedAck, load_ack_proofs};
pub use state::owners::Owners;
pub use state::record::{Delivery, DuplicateRun, HoldChange, Quorum, Record};
pub use state::{ConfirmedCursor, DurableState, EarlyCursor, GovernanceRecord, RecoveryRecord};
pub use types::ack::{Ack, AckProof, AckStatement, ReleaseProof, VerifiedAck};
pub use types::ack_tips::{AckTips, TipEntry, TipStatus};
pub use types::batch::{Batch, BatchBuilder, VerifiedBatch};
pub use types::certificate::{Certificate, VerifiedCertificate};
pub use types::chain_vector::{ChainValue, ChainVector, Position};
pub use types::consumer::{
    CommitId, ConsumerCursors, ConsumerError, ConsumerName, ConsumerState, MAX_CONSUMERS,
    ReleaseBlocker,
};
pub use types::counters::{Counter, Counters};
pub use types::cursor::Cursor;
pub use types::damage::{BatchId, DamageStatus, Patch, Refetched};
pub use types::endorsement::{Endorsement, EndorsementRequest};
pub use types::equivocation_proof::{EquivocationProof, EvidenceError};
pub use types::error::{InvalidInput, PeerFault};
pub use types::expiry_clock::ExpiryClock;
pub use types::header::{BatchKind, Evidence, Header, HeaderFields, SignedHeader, Tip};
pub use types::ids::{Height, Incarnation, LogIndex, MessageId, NodeId, Sequence};
pub use types::incarnation::{Announcement, IncarnationView, SignedAnnouncement};
pub use types::maintenance::{
    ArchiveStatus, DiskUsage, HeldSpace, Holder, MaintenanceReport, MaintenanceRequest,
    PeerRelease, RetentionStatus, ShareUsage,
};
pub use types::message::{
    MAX_PRODUCER_SEQUENCE, MAX_REQUIREMENTS, Message, RawMessage, RawRequirement,
};
pub use types::message_certificate::{CertificateError, CertificateVerifier, MessageCertificate};
pub use types::message_headers::Headers;
pub use types::message_key::MessageKey;
pub use types::names::{MAX_NAME_BYTES, ProducerKey, ProducerName, Requirement};
pub use types::opening::Opening;
pub use types::outline::{HeightRanges, History, Outline, OutlineSet};
pub use types::output::{
    ClientId, Comparison, DisseminationStatus, FetchResponse, MemberStatus, Outgoing, Output,
    Phase, Receipt, Refusal, RefusalReason, SessionEvent, SessionId, SettlementError, Status,
};
pub use types::progress::{Progress, SignerStatus};
pub use types::query::{Answer, Query};
pub use types::range::{
    Range, RangeId, RangePosition, RangeProof, RangeRequest, RangeResponse, Rebuild,
    RebuildOutcome, Shard, ShardVerificationMode, VerifiedProof, VerifiedRange,
    compute_correction_quorum,
};
pub use types::snapshot::{Skip, Snapshot, SnapshotHeaders};
pub use types::status_proof::StatusProof;
pub use types::subject::{SubjectPattern, validate_subject};
pub use types::submission::{Submission, SubmissionBuilder};
pub use types::summary::ProducerRun;
pub use types::token::{Token, TokenChanges, TokenTransfers};
pub use types::traffic::{TrafficCounters, TrafficKind};
pub use types::warning::{LimitKind, LimitUsage, Warning};
pub use wire::codec::{Encoded, deserialize_trailer};
pub use wire::compact_ack::{AckDecoder, AckEncoder};
pub use wire::datagram::{Packet, split_block_frame};
pub use wire::directory_message::DirectoryMessage;
pub use wire::governance_message::GovernanceMessage;
pub use wire::link::{AckVersion, Feed, Lane, LinkUpdate, NodeLoad};
pub use wire::parity::{BlockDecoder, BlockLayout};
pub use wire::probe::{CheckRound, Probe};
pub use wire::recovery_message::{AncestorQuery, RecoveryMessage, Statements};
pub use wire::send_queue::SendQueue;
pub use wire::snapshot_message::{
    Attestation, ChunkId, SnapshotMessage, SnapshotOffer, SnapshotPart,
};
pub use wire::{
    BATCH_TAG, Fetch, FetchKind, HashedBatch, MAX_REQUESTS_PER_PEER, PeerMessage,
    UnverifiedMessage, WIRE_VERSION, encode_ack, encode_batch, encode_certificate, encode_range,
    encode_shard,
};
