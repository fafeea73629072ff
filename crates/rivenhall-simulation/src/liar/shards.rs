//! Lies about ranges and their shards (G2).

use rand::RngExt;
use rivenhall_protocol::{
    NodeId, RangeProof, RangeResponse, Shard, ShardVerificationMode, encode_shard,
};

use super::context::Context;

/// Sends a wrong shard or proof instead of `response`, even where the replica has no shard. The
/// range decides the kind of lie, so that the coalition's shards agree with each other.
pub(super) fn send_wrong_shard(peer: NodeId, response: RangeResponse, context: &mut Context) {
    let (id, holder, committee) = (response.id(), context.node, &context.committee);
    let kind = id.number.wrapping_add(id.chain.0.into());
    let verification_mode =
        [ShardVerificationMode::Correction, ShardVerificationMode::MerklePath][kind as usize % 2];
    let forged = Shard::new(id, &[format!("{id:?}")], holder, verification_mode, committee);
    let (mut shard, mut proof) = match response {
        RangeResponse::Absent(_) => (forged.clone(), None),
        RangeResponse::Shard(shard, proof) => (shard, proof.map(|it| RangeProof::clone(&it))),
        RangeResponse::Whole(range) => {
            let range = range.to_range();
            (range.compute_shard(holder, verification_mode, committee), Some(range.proof))
        }
    };
    let mut data = shard.data.to_vec();
    match kind % 5 {
        0 => shard = forged,
        // Another codeword of the right size.
        1 => {
            let encoding = vec![1; data.len() * committee.shard_threshold()];
            shard = Shard::new(id, &[encoding], holder, verification_mode, committee);
        }
        // Each liar in a column of its own, or all in the same one.
        remainder @ (2 | 3) => {
            let offset = if remainder == 2 { context.rng.random_range(..data.len()) } else { 0 };
            data[offset] ^= 1;
            shard.data = data.into();
        }
        _ => proof.iter_mut().for_each(|proof| proof.signatures[0].0[0] ^= 1),
    }
    context.send_frame(peer, encode_shard(&shard, proof.as_ref()));
}
