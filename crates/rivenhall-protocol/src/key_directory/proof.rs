//! E2: a quorum's answers to a client's nonce, which show that no key has been rolled back.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{DirectoryError, EncryptionKey, KeyVersions};
use crate::crypto::{Digest, Domain, Signature, SigningKey};
use crate::membership::committee::Committee;
use crate::types::error::ensure;
use crate::types::ids::NodeId;
use crate::wire::codec;

/// What a node asks its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyQuery {
    /// The versions that the node has.
    pub versions: KeyVersions,
    /// The hash of its clients' nonces, if it needs attestations.
    pub nonce_digest: Option<Digest>,
}

impl KeyQuery {
    pub(crate) fn new(versions: KeyVersions, nonces: &[Digest]) -> Self {
        let nonce_digest = Some(Domain::KEY_NONCES.hash(&codec::encode(&nonces)));
        Self { versions, nonce_digest }
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        Domain::KEY_QUERY.hash(&codec::encode(self))
    }
}

/// States that the signer has no version above those of the query, except `newer_versions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyAttestation {
    pub signer: NodeId,
    /// The signer's latest epoch, so that a node cannot hide a replaced governance key.
    pub epoch: u64,
    pub query_digest: Digest,
    pub newer_versions: KeyVersions,
    pub signature: Signature,
}

impl KeyAttestation {
    pub(crate) fn new(
        (signer, key): (NodeId, &SigningKey),
        query: &KeyQuery,
        newer_versions: KeyVersions,
        committee: &Committee,
    ) -> Self {
        let query_digest = query.compute_digest();
        let signature = key.sign(&build_signed_bytes(query_digest, &newer_versions, committee));
        Self { signer, epoch: committee.epoch(), query_digest, newer_versions, signature }
    }

    pub(crate) fn verify(&self, committee: &Committee) -> Result<(), DirectoryError> {
        let bytes = build_signed_bytes(self.query_digest, &self.newer_versions, committee);
        let is_valid = self.epoch == committee.epoch()
            && committee.is_voter(self.signer)
            && committee.public_key(self.signer).has_signed(&bytes, self.signature);
        ensure(is_valid, DirectoryError::Attestation(self.signer))
    }
}

fn build_signed_bytes(query: Digest, versions: &KeyVersions, committee: &Committee) -> Vec<u8> {
    let domain = Domain::KEY_ATTESTATION;
    let content = domain.hash(&codec::encode(&(query, versions)));
    [domain.as_bytes(), &committee.digest().0, &content.0].concat()
}

/// A node's keys, with the attestations of a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryProof {
    pub nonces: Vec<Digest>,
    /// Those of the query.
    pub versions: KeyVersions,
    pub keys: Vec<EncryptionKey>,
    pub attestations: Vec<KeyAttestation>,
}

impl DirectoryProof {
    /// Returns the keys by firm. None is older than what a quorum had when the caller chose `nonce`.
    pub fn verify(
        &self,
        nonce: Digest,
        committee: &Committee,
    ) -> Result<BTreeMap<String, EncryptionKey>, DirectoryError> {
        let max_count = self.keys.len().max(self.attestations.len());
        ensure(max_count <= committee.size(), DirectoryError::Encoding)?;
        let query_digest = KeyQuery::new(self.versions.clone(), &self.nonces).compute_digest();
        let mut signers = BTreeSet::new();
        for attestation in &self.attestations {
            let is_fresh = attestation.query_digest == query_digest && self.nonces.contains(&nonce);
            ensure(is_fresh, DirectoryError::Attestation(attestation.signer))?;
            attestation.verify(committee)?;
            signers.insert(attestation.signer);
        }
        let (actual, expected, epoch) = (signers.len(), committee.quorum(), committee.epoch());
        ensure(actual >= expected, DirectoryError::Quorum { actual, expected, epoch })?;
        let keys = BTreeMap::from_iter(self.keys.iter().map(|key| (key.firm.clone(), key.clone())));
        let newer_versions = self.attestations.iter().flat_map(|it| &it.newer_versions);
        for (firm, &version) in self.versions.iter().chain(newer_versions) {
            if keys.get(firm).is_none_or(|key| key.version < version) {
                return Err(DirectoryError::Rollback(firm.clone()));
            }
        }
        keys.values().try_for_each(|key| key.verify(committee))?;
        Ok(keys)
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DirectoryError> {
        codec::decode(bytes).map_err(|_| DirectoryError::Encoding)
    }
}
