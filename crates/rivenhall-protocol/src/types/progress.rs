//! The part of an ack that no certificate shows: what its signer has delivered and released, and
//! the signer's status.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::crypto::signed::MAX_HASHED_BYTES;
use crate::crypto::{Digest, Domain};
use crate::membership::committee::Committee;
use crate::membership::succession::Vote;
use crate::types::ack::AckStatement;
use crate::types::chain_vector::Position;
use crate::types::error::{PeerFault, ensure};
use crate::types::ids::NodeId;
use crate::wire::codec::{self, byte_string};

/// The signer's claims other than heights. It is hashed apart from those, so a proof of it needs no
/// vector.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignerStatus {
    /// S7: the chains on which the signer may have lost a batch that it has reported, sorted.
    pub unsettled_chains: Vec<NodeId>,
    /// C2: how far the signer or its live subscribers are behind under load, or 0.
    pub lag_ms: u16,
    pub vote: Vote,
}

impl SignerStatus {
    /// The default is empty, so that most acks pay nothing for it.
    fn encode(&self) -> Vec<u8> {
        if *self == Self::default() { Vec::new() } else { codec::encode(self) }
    }

    pub(super) fn compute_progress_digest(&self, heights_digest: Digest) -> Digest {
        Domain::PROGRESS_STATUS.hash_parts(&[&heights_digest.0, &self.encode()])
    }
}

/// The vectors have one height per chain of the ack's epoch. In a final ack, those of later epochs may follow.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub delivered: Position,
    /// What the signer will never fetch from a peer again.
    pub released: Position,
    pub status: SignerStatus,
}

impl Progress {
    pub fn new(delivered: Position, released: Position) -> Self {
        Self { delivered, released, status: SignerStatus::default() }
    }

    /// Depends only on the values, so a connection may encode them relative to the ack's tips.
    pub fn compute_digest(&self) -> Digest {
        self.status.compute_progress_digest(self.compute_heights_digest())
    }

    pub(super) fn compute_heights_digest(&self) -> Digest {
        let (delivered, released) = (self.delivered.as_slice(), self.released.as_slice());
        let mut bytes = Vec::new();
        codec::pack_integers(delivered.iter().map(|height| height.0), &mut bytes);
        let gaps = delivered.iter().zip(released).map(|(high, low)| high.0.wrapping_sub(low.0));
        codec::pack_integers(gaps, &mut bytes);
        Domain::PROGRESS_HEIGHTS.hash(&bytes)
    }

    /// `statement` must be valid for `latest`.
    pub(crate) fn validate(
        &self,
        statement: &AckStatement,
        latest: &Committee,
    ) -> Result<(), PeerFault> {
        let committee = latest.resolve_epoch(statement.epoch)?;
        let chain_count = self.delivered.chain_count();
        let is_extended = statement.is_final && chain_count > committee.size();
        let is_complete = (chain_count == committee.size() || is_extended)
            && self.released.chain_count() == chain_count;
        ensure(is_complete, PeerFault::Ack("expected one entry per node"))?;
        latest.check_chain_count(chain_count)?;
        let chains = &self.status.unsettled_chains;
        let is_sorted = chains.is_sorted_by(|earlier, later| earlier < later);
        ensure(is_sorted, PeerFault::Ack("unsettled chains are not sorted"))?;
        chains.last().map_or(Ok(()), |&chain| committee.check_member(chain))
    }
}

/// A byte string, which ends before a default status, as that of an earlier release does.
impl Serialize for Progress {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { delivered, released, status } = self;
        byte_string::serialize(
            &[codec::encode(&(delivered, released)), status.encode()].concat(),
            serializer,
        )
    }
}

impl<'de> Deserialize<'de> for Progress {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = byte_string::deserialize(deserializer)?;
        if bytes.len() > MAX_HASHED_BYTES {
            return Err(D::Error::invalid_length(bytes.len(), &"the progress of an ack"));
        }
        let ((delivered, released), status) =
            postcard::take_from_bytes(&bytes).map_err(D::Error::custom)?;
        let status = match status {
            [] => SignerStatus::default(),
            bytes => codec::decode(bytes).map_err(D::Error::custom)?,
        };
        Ok(Self { delivered, released, status })
    }
}
