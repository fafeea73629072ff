//! G2: a range's Reed-Solomon shards, and rebuilding it from shards that may be wrong.
//!
//! Each shard has a Merkle path to a root over all n shards, and every honest node computes the
//! same root. So k shards under one root either decode to the certified range or all come from
//! liars. Each decoding succeeds or exposes a liar, and no subsets are searched.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::erasure::{decode_shards, encode_shard, get_shard_bytes};
use super::{Range, RangeId, RangeProof, RangeResponse, VerifiedProof, VerifiedRange, check};
use crate::crypto::merkle;
use crate::crypto::{Digest, Domain};
use crate::types::committee::Committee;
use crate::types::error::PeerFault;
use crate::types::ids::NodeId;

/// One node's shard, not checked. The first k shards are the parts of the zero-padded encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub id: RangeId,
    pub holder: NodeId,
    pub path: Vec<Digest>,
    pub data: Bytes,
}

/// A shard with the root that its path leads to.
#[derive(Clone, Debug)]
pub struct HashedShard {
    shard: Shard,
    pub(crate) root: Digest,
}

impl std::ops::Deref for HashedShard {
    type Target = Shard;

    fn deref(&self) -> &Shard {
        &self.shard
    }
}

impl Shard {
    pub(crate) fn verify(
        self,
        proof: Option<RangeProof>,
        committee: &Committee,
    ) -> Result<RangeResponse, PeerFault> {
        let max_bytes = get_shard_bytes(committee.max_range_bytes(), committee);
        check(self.data.len() <= max_bytes, "the shard is too large")?;
        let leaf = Domain::SHARD_LEAF.hash(&self.data);
        let root = merkle::fold_path(leaf, self.holder.index(), committee.size(), &self.path)
            .ok_or(PeerFault::Range("the shard's path does not match its holder"))?;
        let proof = proof.map(|proof| proof.verify(committee)).transpose()?;
        let is_same_range = proof.iter().all(|proof| proof.last_header().range_id() == self.id);
        check(is_same_range, "the shard and its proof name different ranges")?;
        Ok(RangeResponse::Shard(HashedShard { shard: self, root }, proof.map(Arc::new)))
    }
}

impl Range {
    pub fn compute_shard(&self, holder: NodeId, committee: &Committee) -> HashedShard {
        let id = self.proof.certificate.headers[0].range_id();
        HashedShard::new(id, &self.encoding, holder, committee)
    }
}

impl HashedShard {
    /// Panics if `encoding` is empty or `holder` is not a member.
    pub fn new(id: RangeId, encoding: &[u8], holder: NodeId, committee: &Committee) -> Self {
        let (data, leaves) = encode_shard(encoding, holder, committee)
            .expect("the shard count and size are supported");
        let path = merkle::Tree::new(leaves.clone()).get_path(holder.index());
        Self {
            shard: Shard { id, holder, path, data: data.into() },
            root: merkle::compute_root(leaves),
        }
    }
}

/// One decoding of a range, which is too slow for the engine's thread.
#[derive(Clone, Debug)]
pub struct Rebuild {
    pub(crate) proof: Arc<VerifiedProof>,
    pub(crate) proof_sender: NodeId,
    /// From distinct holders. At least k of them have `root`.
    pub(crate) shards: Vec<HashedShard>,
    pub(crate) root: Digest,
}

#[derive(Clone, Debug)]
pub struct RebuildOutcome {
    pub id: RangeId,
    pub range: Option<Arc<VerifiedRange>>,
    /// The peers whose shard or proof is certainly wrong. Not empty if `range` is `None`.
    pub liars: Vec<NodeId>,
}

impl Rebuild {
    /// `shards` have one root, and the first one came with `proof`.
    pub fn new(proof: Arc<VerifiedProof>, shards: Vec<HashedShard>) -> Self {
        Self { proof, proof_sender: shards[0].holder, root: shards[0].root, shards }
    }

    pub fn run(self, committee: &Committee) -> RebuildOutcome {
        let (group, others): (Vec<_>, Vec<_>) =
            self.shards.iter().partition(|shard| shard.root == self.root);
        let selected = group.iter().take(committee.shard_threshold()).map(|it| &it.shard);
        let result = decode_shards(&Vec::from_iter(selected))
            .ok_or(PeerFault::Range("the shards have wrong sizes"))
            .and_then(|encoding| self.proof.verify_encoding(&encoding, committee));
        let liars = match &result {
            Err(PeerFault::Signature(_)) => vec![self.proof_sender],
            Err(_) => group.iter().map(|shard| shard.holder).collect(),
            Ok(_) if others.is_empty() => Vec::new(),
            // Liars can put k right shards under a wrong root, so `others` may be the honest ones.
            Ok(range) => {
                let root = range.to_range().compute_shard(NodeId(0), committee).root;
                self.shards.iter().filter(|it| it.root != root).map(|it| it.holder).collect()
            }
        };
        let id = self.proof.last_header().range_id();
        RebuildOutcome { id, range: result.ok().map(Arc::new), liars }
    }
}
