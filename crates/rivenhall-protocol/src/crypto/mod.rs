//! Domain-separated BLAKE3 digests and Ed25519 keys.

pub(crate) mod merkle;
pub(crate) mod signed;
pub(crate) mod simd_hash;
pub(crate) mod verifier;

use std::fmt;
use std::str::FromStr;

use hex::FromHex;
use serde::{Deserialize, Serialize};

use crate::types::error::InvalidInput;
use crate::wire::codec::byte_string;

/// What a digest is of. The tag is the BLAKE3 key, so separating domains costs no hashing.
#[derive(Clone, Copy)]
pub struct Domain([u8; 32]);

impl Domain {
    pub(crate) const ACK: Self = Self::new("rivenhall/1/ack");
    pub(crate) const ACK_GROUP: Self = Self::new("rivenhall/1/ack-group");
    pub(crate) const ACK_LEAF: Self = Self::new("rivenhall/1/ack-leaf");
    pub(crate) const ACK_REPORT: Self = Self::new("rivenhall/1/ack-report");
    pub(crate) const ANNOUNCEMENT: Self = Self::new("rivenhall/1/announcement");
    const ARCHIVE: Self = Self::new("rivenhall/1/archive");
    pub(crate) const BATCH_SALT: Self = Self::new("rivenhall/1/batch-salt");
    pub(crate) const CHUNK: Self = Self::new("rivenhall/1/chunk");
    pub(crate) const COMMITTEE: Self = Self::new("rivenhall/1/committee");
    pub(crate) const CURSOR: Self = Self::new("rivenhall/1/cursor");
    pub(crate) const ENCRYPTION_KEY: Self = Self::new("rivenhall/1/encryption-key");
    pub(crate) const ENDORSEMENT: Self = Self::new("rivenhall/1/endorsement");
    pub(crate) const FINGERPRINT: Self = Self::new("rivenhall/1/fingerprint");
    pub(crate) const HEADER: Self = Self::new("rivenhall/1/header");
    pub(crate) const KEY_ATTESTATION: Self = Self::new("rivenhall/1/key-attestation");
    pub(crate) const KEY_DIRECTORY: Self = Self::new("rivenhall/1/key-directory");
    pub(crate) const KEY_NONCES: Self = Self::new("rivenhall/1/key-nonces");
    pub(crate) const KEY_QUERY: Self = Self::new("rivenhall/1/key-query");
    pub(crate) const MERKLE_NODE: Self = Self::new("rivenhall/1/merkle-node");
    pub(crate) const MESSAGE_LEAF: Self = Self::new("rivenhall/1/message-leaf");
    pub(crate) const MESSAGE_SALT: Self = Self::new("rivenhall/1/message-salt");
    pub(crate) const OPENING: Self = Self::new("rivenhall/1/opening");
    pub(crate) const CONTROL: Self = Self::new("rivenhall/1/control");
    pub(crate) const PRODUCER: Self = Self::new("rivenhall/1/producer");
    pub(crate) const PROGRESS: Self = Self::new("rivenhall/1/progress");
    pub(crate) const PROGRESS_HEIGHTS: Self = Self::new("rivenhall/1/progress-heights");
    pub(crate) const PROGRESS_STATUS: Self = Self::new("rivenhall/1/progress-status");
    pub(crate) const PROPOSAL: Self = Self::new("rivenhall/1/proposal");
    pub(crate) const SHARD_LEAF: Self = Self::new("rivenhall/1/shard-leaf");
    pub(crate) const SUCCESSOR: Self = Self::new("rivenhall/1/successor");

    const fn new(tag: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(tag.len()).0.copy_from_slice(tag.as_bytes());
        Self(key)
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn create_hasher(self) -> blake3::Hasher {
        blake3::Hasher::new_keyed(&self.0)
    }

    pub(crate) fn hash(self, bytes: &[u8]) -> Digest {
        Digest(blake3::keyed_hash(&self.0, bytes).into())
    }

    /// Hashes the concatenation of `parts`, which the caller makes unambiguous.
    pub(crate) fn hash_parts(self, parts: &[&[u8]]) -> Digest {
        let mut hasher = self.create_hasher();
        for part in parts {
            hasher.update(part);
        }
        Digest(hasher.finalize().into())
    }

    /// Equals [`Self::hash`] of each input's whole blocks. `encode_input` must write the same range of
    /// bytes for every input, and the others are zero.
    pub(crate) fn hash_blocks<T, const SIZE_BYTES: usize>(
        self,
        inputs: impl Iterator<Item = T>,
        encode_input: impl Fn(T, &mut [u8; SIZE_BYTES]),
    ) -> Vec<Digest> {
        simd_hash::hash_blocks(&self.0, inputs, encode_input)
    }

    /// Equals [`Self::hash_pair`] of each pair.
    pub(crate) fn hash_pairs(self, pairs: impl Iterator<Item = [Digest; 2]>) -> Vec<Digest> {
        self.hash_blocks(pairs, |[left, right], block: &mut [u8; 64]| {
            block[..32].copy_from_slice(&left.0);
            block[32..].copy_from_slice(&right.0);
        })
    }

    /// Replaces adjacent digests by their [`Self::hash_pair`]. An unpaired last one stays.
    pub(crate) fn merge_pairs(self, digests: &mut Vec<[u8; 32]>) {
        simd_hash::merge_pairs(&self.0, digests);
    }

    pub(crate) fn hash_pair(self, left: Digest, right: Digest) -> Digest {
        self.hash([left.0, right.0].as_flattened())
    }
}

macro_rules! define_hex_array {
    ($(#[$doc:meta])* $name:ident, $parameter:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(#[serde(with = "byte_string")] pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&blake3::Hash::from(self.0).to_hex())
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = InvalidInput;

            fn from_str(text: &str) -> Result<Self, InvalidInput> {
                FromHex::from_hex(text).map(Self).map_err(|_| {
                    InvalidInput::new($parameter, text, "expected 64 hexadecimal digits")
                })
            }
        }
    };
}

define_hex_array! {
    /// A BLAKE3 hash.
    Digest, "digest"
}
define_hex_array! {
    /// An Ed25519 verification key. [`Committee::new`](crate::Committee::new) validates it.
    PublicKey, "public_key"
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "byte_string")] pub [u8; 64]);

impl PublicKey {
    /// For rare signatures. Headers and acks use the tables of a `Verifier`.
    pub fn has_signed(self, bytes: &[u8], signature: Signature) -> bool {
        let key = ed25519_zebra::VerificationKey::try_from(self.0);
        key.and_then(|key| key.verify(&signature.0.into(), bytes)).is_ok()
    }
}

/// The private Ed25519 key of a node, or a firm's governance key.
#[derive(Clone)]
pub struct SigningKey(ed25519_zebra::SigningKey);

impl SigningKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// `bytes` must start with the tag of a [`Domain`].
    pub fn sign(&self, bytes: &[u8]) -> Signature {
        Signature(self.0.sign(bytes).to_bytes())
    }

    /// The key of the MACs in this node's archive.
    pub fn derive_archive_secret(&self, committee_digest: Digest) -> Digest {
        self.derive_secret(Domain::ARCHIVE, &committee_digest.0)
    }

    /// A value that nobody without this key can predict, so that the protocol needs no RNG.
    pub(crate) fn derive_secret(&self, domain: Domain, context: &[u8]) -> Digest {
        domain.hash_parts(&[self.0.as_bytes(), context])
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey(public: {})", self.public_key())
    }
}
