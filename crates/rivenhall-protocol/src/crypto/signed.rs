//! Values that keep the exact bytes that were hashed and signed (B6).

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Serialize};

use crate::crypto::verifier::verify_signatures;
use crate::crypto::{Digest, Domain, Signature, SigningKey};
use crate::membership::committee::Committee;
use crate::types::error::PeerFault;
use crate::types::ids::NodeId;
use crate::wire::codec::{self, byte_string};

pub trait Hashable: Serialize + DeserializeOwned {
    const DOMAIN: Domain;
}

pub trait Signable: Hashable {
    fn signer(&self) -> NodeId;
    fn epoch(&self) -> u64;
}

/// An immutable value with its encoding and that encoding's digest. It is serialized as those
/// bytes, so no digest or signature is ever checked against a re-encoding. Clones are cheap.
pub struct Hashed<T>(Arc<HashedParts<T>>);

struct HashedParts<T> {
    value: T,
    encoding: Vec<u8>,
    digest: Digest,
}

impl<T: Hashable> Hashed<T> {
    pub fn new(value: T) -> Self {
        let encoding = codec::encode(&value);
        Self::from_parts(value, encoding)
    }

    fn from_parts(value: T, encoding: Vec<u8>) -> Self {
        Self(Arc::new(HashedParts { value, digest: T::DOMAIN.hash(&encoding), encoding }))
    }

    #[inline]
    pub fn digest(&self) -> Digest {
        self.0.digest
    }
}

impl<T> Clone for Hashed<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<T> Deref for Hashed<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T> PartialEq for Hashed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0.digest == other.0.digest
    }
}

impl<T> Eq for Hashed<T> {}

impl<T: fmt::Debug> fmt::Debug for Hashed<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.value.fmt(formatter)
    }
}

impl<T> Serialize for Hashed<T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        byte_string::serialize(&self.0.encoding, serializer)
    }
}

impl<'de, T: Hashable> Deserialize<'de> for Hashed<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoding: Vec<u8> = byte_string::deserialize(deserializer)?;
        if encoding.len() > MAX_HASHED_BYTES {
            return Err(D::Error::invalid_length(encoding.len(), &"a header or an ack statement"));
        }
        let value = codec::decode(&encoding).map_err(D::Error::custom)?;
        Ok(Self::from_parts(value, encoding))
    }
}

/// A one-byte varint decodes to eight bytes, so a decoder checks this limit first. The largest hashed
/// value holds two vector clocks.
pub(crate) const MAX_HASHED_BYTES: usize = 2 * get_max_statement_bytes(Committee::MAX_SIZE);

/// Bounds a signed header or an ack proof: fixed fields, a Merkle path and a few varints per node.
pub(crate) const fn get_max_statement_bytes(node_count: usize) -> usize {
    1024 + 16 * node_count
}

/// A statement and a signature that has not necessarily been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "T: Hashable", deny_unknown_fields)]
pub struct Signed<T> {
    pub content: Hashed<T>,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn new(value: T, committee: &Committee, key: &SigningKey) -> Self {
        let content = Hashed::new(value);
        Self { signature: key.sign(&build_signed_bytes(&content, committee)), content }
    }

    pub(crate) fn verify_signature(&self, committee: &Committee) -> Result<(), PeerFault> {
        verify_signatures([self], committee)
    }
}

impl<T> Deref for Signed<T> {
    type Target = Hashed<T>;

    #[inline]
    fn deref(&self) -> &Hashed<T> {
        &self.content
    }
}

/// B6: a signature covers a domain tag, the epoch and the committee digest.
pub(crate) fn build_signed_bytes<T: Signable>(
    content: &Hashed<T>,
    committee: &Committee,
) -> Vec<u8> {
    let epoch = content.epoch().to_le_bytes();
    [T::DOMAIN.as_bytes(), &epoch, &committee.digest().0, &content.digest().0].concat()
}
