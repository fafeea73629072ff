//! Ranges: the unit of compaction (G2) and of bulk catch-up.
//!
//! A range's encoding is each header followed by its body. Certified digests cover every byte of
//! it, so it is equal at all honest nodes. Signatures and certificates are not: a sender can sign
//! one header in many ways, and each node has its own quorum. They travel in a [`RangeProof`].

mod erasure;
mod list_decoding;
mod position;
mod rebuild;
mod shard;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::position::{RangeId, RangePosition};
pub use self::rebuild::{Rebuild, RebuildOutcome, compute_correction_quorum};
pub use self::shard::{Shard, ShardVerificationMode};
use crate::crypto::Signature;
use crate::crypto::verifier::verify_signatures;
use crate::membership::committee::Committee;
use crate::types::batch::{Batch, VerifiedBatch};
use crate::types::certificate::{Certificate, VerifiedCertificate};
use crate::types::error::{PeerFault, ensure};
use crate::types::header::{Header, SignedHeader};
use crate::wire::codec;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRequest {
    pub id: RangeId,
    /// Asks for the peer's shard without a proof. Otherwise the peer sends the whole range if it
    /// can, or else its shard with a proof.
    pub is_shard_only: bool,
}

#[derive(Clone, Debug)]
pub enum RangeResponse {
    Absent(RangeId),
    Whole(Arc<VerifiedRange>),
    Shard(Shard, Option<Arc<VerifiedProof>>),
}

impl RangeResponse {
    pub fn id(&self) -> RangeId {
        match self {
            Self::Absent(id) => *id,
            Self::Whole(range) => range.id(),
            Self::Shard(shard, _) => shard.id,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeProof {
    /// Its first header is the range's last.
    pub certificate: Certificate,
    /// The sender's signature of each header of the range.
    pub signatures: Vec<Signature>,
}

impl RangeProof {
    /// `certificate` starts at the last of `batches`.
    pub fn new(batches: &[Batch], certificate: Certificate) -> Self {
        Self { certificate, signatures: batches.iter().map(|it| it.header.signature).collect() }
    }

    pub fn verify(self, committee: &Committee) -> Result<VerifiedProof, PeerFault> {
        let certificate = self.certificate.verify(committee)?.into_inner();
        let position = certificate.headers[0].range;
        check(position.is_last, "the certificate does not start at the end of a range")?;
        check(self.signatures.len() == position.batch_index as usize + 1, "wrong signature count")?;
        Ok(VerifiedProof(Self { certificate, ..self }))
    }
}

/// A proof whose certificate is right. Its signatures can only be checked with the headers.
#[derive(Clone, Debug)]
pub struct VerifiedProof(pub(crate) RangeProof);

impl std::ops::Deref for VerifiedProof {
    type Target = RangeProof;

    fn deref(&self) -> &RangeProof {
        &self.0
    }
}

impl VerifiedProof {
    pub(crate) fn last_header(&self) -> &Header {
        &self.certificate.headers[0]
    }

    /// The fault is [`PeerFault::Signature`] if and only if `encoding` is right and the proof's
    /// signatures are not. Zeros may follow the last batch. `encoding` is a part of `buffer`.
    pub(crate) fn verify_encoding(
        &self,
        buffer: &Bytes,
        mut encoding: &[u8],
        committee: &Committee,
    ) -> Result<VerifiedRange, PeerFault> {
        // A cached batch retains the whole buffer, of which the cache counts only the bodies.
        let body_bytes =
            self.last_header().range.offset_bytes as usize + self.last_header().body_bytes as usize;
        let may_share_buffer = buffer.len() <= body_bytes + body_bytes / 8;
        let mut batches = Vec::<Arc<VerifiedBatch>>::with_capacity(self.signatures.len());
        for &signature in &self.signatures {
            let content: Header;
            (content, encoding) = postcard::take_from_bytes(encoding)?;
            let is_linked = batches.last().is_none_or(|it| it.header().digest() == content.parent);
            check(is_linked, "a header names another parent")?;
            let body = encoding.split_off(..content.body_bytes as usize);
            let body = body.ok_or(PeerFault::Range("it is truncated"))?;
            let body = if may_share_buffer {
                buffer.slice_ref(body)
            } else {
                Bytes::copy_from_slice(body)
            };
            let batch = Batch { header: SignedHeader { content, signature }, body };
            let batch = batch
                .verify_content(committee)
                .or(Err(PeerFault::Range("a batch is malformed")))?;
            batches.push(Arc::new(batch));
        }
        check(encoding.iter().all(|&byte| byte == 0), "bytes follow the last batch")?;
        let last_header = batches.last().map(|batch| batch.header());
        check(last_header == Some(self.last_header()), "its last header is not the certified one")?;
        verify_signatures(batches.iter().map(|batch| batch.signed_header()), committee)?;
        Ok(VerifiedRange { batches, proof: self.clone() })
    }
}

/// An encoded range and its proof, neither of them checked.
#[derive(Clone, Debug)]
pub struct Range {
    pub encoding: Bytes,
    pub proof: RangeProof,
}

impl Range {
    /// `certificate` starts at the last of `batches`.
    pub fn assemble(batches: &[Batch], certificate: Certificate) -> Self {
        let encoding = encode_batches(batches).concat().into();
        Self { encoding, proof: RangeProof::new(batches, certificate) }
    }
}

/// The slices whose concatenation is the encoding of `batches`.
fn encode_batches(batches: &[Batch]) -> Vec<Bytes> {
    let encode_batch = |it: &Batch| [codec::encode(&it.header.content).into(), it.body.clone()];
    batches.iter().flat_map(encode_batch).collect()
}

/// The well-formed, signed and certified batches of one range.
#[derive(Debug)]
pub struct VerifiedRange {
    pub(crate) batches: Vec<Arc<VerifiedBatch>>,
    pub(crate) proof: VerifiedProof,
}

impl VerifiedRange {
    pub fn id(&self) -> RangeId {
        self.last_header().range_id()
    }

    pub fn batches(&self) -> &[Arc<VerifiedBatch>] {
        &self.batches
    }

    pub(crate) fn last_header(&self) -> &Header {
        self.proof.last_header()
    }

    pub fn proof(&self) -> &RangeProof {
        &self.proof
    }

    pub fn to_batches(&self) -> Vec<Batch> {
        self.batches.iter().map(|batch| batch.to_batch()).collect()
    }

    pub fn to_range(&self) -> Range {
        Range::assemble(&self.to_batches(), self.proof.certificate.clone())
    }

    /// The certificate that lists every header of the range.
    pub(crate) fn build_certificate(&self) -> VerifiedCertificate {
        let mut certificate = self.proof.certificate.clone();
        certificate.headers.splice(..1, self.batches.iter().map(|batch| batch.header().clone()));
        VerifiedCertificate(certificate)
    }
}

fn check(condition: bool, rule: &'static str) -> Result<(), PeerFault> {
    ensure(condition, PeerFault::Range(rule))
}
