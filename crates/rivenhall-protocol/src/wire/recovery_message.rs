//! The peer messages of the start-up check (S2) and of a recovery (S3 to S5).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::crypto::signed::Signed;
use crate::membership::committee::Committee;
use crate::types::ack::{AckStatement, ReleaseProof};
use crate::types::error::{PeerFault, ensure};
use crate::types::header::{Evidence, SignedHeader, Slot, Tip};
use crate::types::ids::{Incarnation, NodeId};
use crate::types::incarnation::SignedAnnouncement;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryMessage {
    Announcement(SignedAnnouncement),
    /// Asks for the peer's [`Statements`]. A node answers in every phase.
    Request {
        nonce: u128,
    },
    Response {
        nonce: u128,
        statements: Arc<Statements>,
    },
    /// G1: from a node that recovers, and so signs no ack.
    Release(Arc<ReleaseProof>),
    /// S4, S5: a stored header of a chain that a recovery waits for. The peer compares it with its
    /// own branch (B7), and makes space for that chain (G6).
    Probe(SignedHeader),
    AncestorRequest(AncestorQuery),
    Ancestor(AncestorQuery, Tip),
}

/// S4: asks for the peer's highest acked tip of `chain` up to `max_slot`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AncestorQuery {
    pub chain: NodeId,
    pub max_slot: Slot,
    /// Identifies the peer's ack whose tip the answer replaces.
    pub ack_version: (Incarnation, u64),
}

/// The newest statements that a node holds from the requester, and the proofs of the
/// incarnations and forks that its acks name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statements {
    pub ack: Option<Signed<AckStatement>>,
    pub header: Option<SignedHeader>,
    pub announcements: Vec<SignedAnnouncement>,
    pub evidence: Vec<Evidence>,
}

impl RecoveryMessage {
    pub(crate) fn verify(&self, committee: &Committee) -> Result<(), PeerFault> {
        match self {
            Self::Announcement(announcement) => announcement.verify(committee),
            Self::Request { .. } => Ok(()),
            Self::Response { statements, .. } => statements.verify(committee),
            Self::Release(proof) => proof.verify(committee),
            Self::Probe(header) => {
                header.validate(committee)?;
                header.verify_signature(committee)
            }
            Self::AncestorRequest(query) | Self::Ancestor(query, _) => {
                committee.check_member(query.chain)
            }
        }
    }
}

impl Statements {
    fn verify(&self, committee: &Committee) -> Result<(), PeerFault> {
        let Self { ack, header, announcements, evidence } = self;
        let node_count = announcements.len().div_ceil(2).max(evidence.len());
        ensure(node_count <= Committee::MAX_SIZE, postcard::Error::DeserializeBadEncoding)?;
        // M1: the sender may know more nodes, which is no fault.
        committee.check_chain_count(node_count.max(committee.size()))?;
        ack.iter().try_for_each(|ack| ack.verify_signature(committee))?;
        header.iter().try_for_each(|header| header.verify_signature(committee))?;
        announcements.iter().try_for_each(|it| it.verify(committee))?;
        evidence.iter().try_for_each(|evidence| evidence.verify(committee))
    }
}
