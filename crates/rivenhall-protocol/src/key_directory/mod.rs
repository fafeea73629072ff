//! The firms' public encryption keys (E1), and the proof that a list of them is current (E2).

pub(crate) mod proof;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, Domain, PublicKey, Signature};
use crate::membership::committee::Committee;
use crate::types::error::ensure;
use crate::types::ids::NodeId;
use crate::wire::codec::{self, byte_string};

/// By firm.
pub type KeyVersions = BTreeMap<String, u64>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryError {
    #[error("firm {0:?} has no governance key in the committee")]
    NoGovernanceKey(String),
    #[error(
        "the encryption key of firm {0:?} is not signed by its governance key for this cluster"
    )]
    KeySignature(String),
    #[error("the encryption key of firm {0:?} is older than a version that a node has attested")]
    Rollback(String),
    #[error("the attestation of node {0} is not valid")]
    Attestation(NodeId),
    #[error("{actual} voters attest the keys in epoch {epoch}; expected {expected}")]
    Quorum { actual: usize, expected: usize, epoch: u64 },
    #[error("the proof is malformed")]
    Encoding,
}

/// A firm's X25519 public key, signed with its governance key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EncryptionKey {
    pub firm: String,
    /// The highest one is current.
    pub version: u64,
    #[serde(with = "byte_string")]
    pub public_key: [u8; 32],
    pub signature: Signature,
}

impl EncryptionKey {
    /// What the governance key signs. A firm may use the same one in a test cluster.
    pub fn build_signed_bytes(
        genesis_digest: Digest,
        firm: &str,
        version: u64,
        public_key: &[u8; 32],
    ) -> Vec<u8> {
        let domain = Domain::ENCRYPTION_KEY;
        [domain.as_bytes(), &genesis_digest.0, &version.to_le_bytes(), public_key, firm.as_bytes()]
            .concat()
    }

    /// E1: checks the signature with the firm's governance key in `committee`.
    pub fn verify(&self, committee: &Committee) -> Result<(), DirectoryError> {
        let Self { firm, version, public_key, signature } = self;
        let signer = committee.governance_keys().get(firm);
        let signer = signer.ok_or_else(|| DirectoryError::NoGovernanceKey(firm.clone()))?;
        let bytes =
            Self::build_signed_bytes(committee.genesis_digest(), firm, *version, public_key);
        ensure(signer.has_signed(&bytes, *signature), DirectoryError::KeySignature(firm.clone()))
    }

    /// E3: the first epoch since which the governance keys of the firms of `keys` are unchanged. An
    /// envelope names it, so that a node that lags behind `latest` accepts the message.
    pub fn find_signing_epoch(keys: &[Self], latest: &Committee) -> u64 {
        let has_other_signer = |committee: &Committee| {
            let [old, new] = [committee, latest].map(Committee::governance_keys);
            keys.iter().any(|key| old.get(&key.firm) != new.get(&key.firm))
        };
        let mut epochs = (0..latest.epoch()).rev();
        let last_other = epochs.find(|&it| latest.get_committee(it).is_none_or(has_other_signer));
        last_other.map_or(0, |epoch| epoch + 1)
    }
}

/// By firm, the highest version that this node has verified, and the governance key that signed it.
/// Replacing that governance key revokes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyDirectory(BTreeMap<String, (PublicKey, EncryptionKey)>);

impl KeyDirectory {
    pub(crate) fn insert_key(&mut self, key: &EncryptionKey, committee: &Committee) {
        if let Some(&signer) = committee.governance_keys().get(&key.firm) {
            self.0.insert(key.firm.clone(), (signer, key.clone()));
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn get_key(&self, firm: &str, committee: &Committee) -> Option<&EncryptionKey> {
        let (signer, key) = self.0.get(firm)?;
        (committee.governance_keys().get(firm) == Some(signer)).then_some(key)
    }

    pub(crate) fn has_version(&self, firm: &str, version: u64, committee: &Committee) -> bool {
        self.get_key(firm, committee).is_some_and(|key| key.version >= version)
    }

    pub(crate) fn list_keys(&self, committee: &Committee) -> impl Iterator<Item = &EncryptionKey> {
        self.0.keys().filter_map(|firm| self.get_key(firm, committee))
    }

    pub(crate) fn list_versions(&self, committee: &Committee) -> KeyVersions {
        collect_versions(self.list_keys(committee))
    }

    pub(crate) fn compute_digest(&self, committee: &Committee) -> Digest {
        Domain::KEY_DIRECTORY.hash(&codec::encode(&self.list_versions(committee)))
    }
}

pub(crate) fn collect_versions<'a>(keys: impl Iterator<Item = &'a EncryptionKey>) -> KeyVersions {
    keys.map(|key| (key.firm.clone(), key.version)).collect()
}
