//! The signer's status in an ack, without the ack's vectors.

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::crypto::signed::Signed;
use crate::crypto::verifier::verify_signatures;
use crate::membership::committee::Committee;
use crate::types::ack::{Ack, AckStatement};
use crate::types::certificate::check_signers;
use crate::types::error::{PeerFault, ensure};
use crate::types::progress::SignerStatus;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatusProof {
    pub statement: Signed<AckStatement>,
    pub heights_digest: Digest,
    pub status: SignerStatus,
}

impl StatusProof {
    pub fn new(ack: &Ack) -> Self {
        Self {
            statement: ack.statement.clone(),
            heights_digest: ack.progress.compute_heights_digest(),
            status: ack.progress.status.clone(),
        }
    }
}

/// Checks that `proofs` are of `q` voters of `committee`, and satisfy B8.
pub(crate) fn verify_status_quorum(
    proofs: &[StatusProof],
    committee: &Committee,
) -> Result<(), PeerFault> {
    check_signers(proofs.iter().map(|proof| &proof.statement), committee.quorum(), committee)?;
    for StatusProof { statement, heights_digest, status } in proofs {
        statement.validate(committee)?;
        let is_signed =
            status.compute_progress_digest(*heights_digest) == statement.progress_digest;
        ensure(is_signed, PeerFault::Ack("the status differs from the signed digest"))?;
    }
    verify_signatures(proofs.iter().map(|proof| &proof.statement), committee)
}
