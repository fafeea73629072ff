//! What peers tell each other about the firms' encryption keys.

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::key_directory::proof::{KeyAttestation, KeyQuery};
use crate::key_directory::{DirectoryError, EncryptionKey};
use crate::membership::committee::Committee;
use crate::types::error::ensure;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryMessage {
    /// The hash of the sender's versions. A receiver with other versions sends a query.
    Summary(Digest),
    Query(KeyQuery),
    /// The keys that a query lacks, or a new key of the sender's firm. The replica verifies only
    /// those that it lacks.
    Keys(Vec<EncryptionKey>, Option<KeyAttestation>),
}

impl DirectoryMessage {
    /// Removes an attestation of another epoch. The query is repeated until the epochs are equal.
    pub(super) fn verify(mut self, committee: &Committee) -> Result<Self, DirectoryError> {
        let firm_count = match &mut self {
            Self::Summary(_) => 0,
            Self::Query(query) => query.versions.len(),
            Self::Keys(keys, attestation) => {
                attestation.take_if(|it| it.epoch != committee.epoch());
                attestation.iter().try_for_each(|it| it.verify(committee))?;
                keys.len()
            }
        };
        // The sender's epoch may have more firms.
        ensure(firm_count <= Committee::MAX_SIZE, DirectoryError::Encoding).map(|()| self)
    }
}
