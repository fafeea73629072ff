//! Questions from a replica to storage, for work that must not run on the engine's thread.
//!
//! The driver answers every query exactly once, after any delay and in any order, unless the node
//! stops first. It has no limit of its own, so each component bounds its outstanding queries.

use crate::state::legacy::copies::{Copies, CopySearch};
use crate::state::record::Record;
use crate::types::endorsement::EndorsementRequest;
use crate::types::ids::NodeId;
use crate::types::outline::OutlineSet;
use crate::types::range::{Rebuild, RebuildOutcome};
use crate::types::snapshot::Snapshot;
use crate::wire::snapshot_message::{Attestation, ChunkId};

/// Like every output, a query leaves the replica once the records before it are durable.
#[derive(Clone, Debug)]
pub enum Query {
    /// D2, D3
    FindCopies(Box<CopySearch>),
    /// G5: a chunk for a peer.
    Attest(ChunkId),
    /// G5: makes attested outlines durable.
    StoreOutlines(OutlineSet),
    /// G5: makes an attested snapshot durable. Its outlines are stored.
    InstallSnapshot(Snapshot),
    /// G2
    Rebuild(Rebuild),
    /// M8: whether this node has delivered the header that a node asks it to endorse.
    FindHeader(NodeId, EndorsementRequest),
}

/// A failed read is an answer too. Each variant identifies its query.
#[derive(Clone, Debug)]
pub enum Answer {
    FindCopies(Box<CopySearch>, Option<Copies>),
    Attest(Option<Attestation>),
    StoreOutlines {
        is_stored: bool,
    },
    /// The [`Record::Skip`] records to append; none after a failure.
    InstallSnapshot(Vec<Record>),
    Rebuild(RebuildOutcome),
    FindHeader {
        requester: NodeId,
        is_delivered: bool,
    },
}
