//! G2: one node's Reed-Solomon shard of a range.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::erasure::{encode_shard, get_shard_bytes, hash_codeword};
use super::{Range, RangeId, RangeProof, RangeResponse, check, encode_batches};
use crate::crypto::merkle;
use crate::crypto::{Digest, Domain};
use crate::membership::committee::Committee;
use crate::types::batch::Batch;
use crate::types::error::PeerFault;
use crate::types::ids::NodeId;

/// Its content is not checked. The first k shards are the parts of the zero-padded encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub id: RangeId,
    pub holder: NodeId,
    /// To the Merkle root of all n shards. Empty with [`ShardVerificationMode::Correction`].
    pub path: Vec<Digest>,
    pub data: Bytes,
}

/// What lets a reader distinguish a range's right shards from wrong ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardVerificationMode {
    /// Their number. It suffices once a [correction quorum](super::compute_correction_quorum) has
    /// delivered the range.
    Correction,
    /// Their common root, for which each holder computes and hashes all n shards.
    MerklePath,
}

impl Shard {
    /// `batches` are one whole range.
    pub fn from_batches(
        batches: &[Batch],
        holder: NodeId,
        verification_mode: ShardVerificationMode,
        committee: &Committee,
    ) -> Self {
        let last = &batches[batches.len() - 1].header;
        Self::new(
            last.range_id(),
            &encode_batches(batches),
            holder,
            verification_mode,
            committee.get_coding_committee(last),
        )
    }

    /// The concatenation of `slices` is the range's encoding, and must not be empty. `committee` is that
    /// of its last header (M13).
    pub fn new(
        id: RangeId,
        slices: &[impl AsRef<[u8]>],
        holder: NodeId,
        verification_mode: ShardVerificationMode,
        committee: &Committee,
    ) -> Self {
        let slices = Vec::from_iter(slices.iter().map(AsRef::as_ref));
        let path = match verification_mode {
            ShardVerificationMode::MerklePath if committee.contains(holder) => {
                let leaves = hash_codeword(&slices.concat(), committee)
                    .expect("the shard count and size are supported");
                merkle::Tree::new(leaves).get_path(holder.index())
            }
            _ => Vec::new(),
        };
        Self { id, holder, path, data: encode_shard(&slices, holder, committee).into() }
    }

    pub(crate) fn verify(
        self,
        proof: Option<RangeProof>,
        committee: &Committee,
    ) -> Result<RangeResponse, PeerFault> {
        committee.check_member(self.holder)?;
        let max_bytes =
            get_shard_bytes(committee.max_range_bytes(), committee.find_smallest_committee());
        check(self.data.len() <= max_bytes, "the shard is too large")?;
        let has_whole_symbols = !self.data.is_empty() && self.data.len().is_multiple_of(2);
        check(has_whole_symbols, "the shard's size is zero or odd")?;
        let max_path_length = committee.size().next_power_of_two().ilog2() as usize;
        check(self.path.len() <= max_path_length, "the shard's path is too long")?;
        let proof = proof.map(|proof| proof.verify(committee)).transpose()?;
        let is_same_range = proof.iter().all(|proof| proof.last_header().range_id() == self.id);
        check(is_same_range, "the shard and its proof name different ranges")?;
        Ok(RangeResponse::Shard(self, proof.map(Arc::new)))
    }

    /// `None` if the shard has no path, or one of the wrong length.
    pub(super) fn compute_root(&self, committee: &Committee) -> Option<Digest> {
        let leaf = Domain::SHARD_LEAF.hash(&self.data);
        merkle::fold_path(leaf, self.holder.index(), committee.size(), &self.path)
    }
}

impl Range {
    pub fn compute_shard(
        &self,
        holder: NodeId,
        verification_mode: ShardVerificationMode,
        committee: &Committee,
    ) -> Shard {
        let last = &self.proof.certificate.headers[0];
        Shard::new(
            last.range_id(),
            &[&self.encoding],
            holder,
            verification_mode,
            committee.get_coding_committee(last),
        )
    }
}
