//! The proof of equivocation (B7) that an auditor checks offline.

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Evidence;
use crate::types::ids::NodeId;

const FORMAT_VERSION: u32 = 1;

/// Proves that the key of `node` signed two conflicting batches. It discloses no message.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EquivocationProof {
    pub format_version: u32,
    pub committee_digest: Digest,
    pub node: NodeId,
    pub firm: String,
    pub evidence: Evidence,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("the evidence has format_version {0}; this release reads {FORMAT_VERSION}")]
    FormatVersion(u32),
    #[error("the evidence is for the committee with digest {actual}; expected {expected}")]
    Committee { actual: Digest, expected: Digest },
    #[error("node or firm does not match the signer of the headers, which is node {0}")]
    Signer(NodeId),
    #[error(transparent)]
    Invalid(#[from] PeerFault),
}

impl EquivocationProof {
    /// `evidence` must have been verified against `committee`.
    pub fn new(evidence: Evidence, committee: &Committee) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            committee_digest: committee.genesis_digest(),
            node: evidence.signer(),
            firm: committee.firm_name(evidence.signer()).into(),
            evidence,
        }
    }

    /// Checks every field against the two signatures.
    pub fn verify(&self, committee: &Committee) -> Result<(), EvidenceError> {
        let version = self.format_version;
        ensure(version == FORMAT_VERSION, EvidenceError::FormatVersion(version))?;
        let (actual, expected) = (self.committee_digest, committee.genesis_digest());
        ensure(actual == expected, EvidenceError::Committee { actual, expected })?;
        self.evidence.verify(committee)?;
        let signer = self.evidence.signer();
        let is_signer = self.node == signer && self.firm == committee.firm_name(signer);
        ensure(is_signer, EvidenceError::Signer(signer))
    }
}
