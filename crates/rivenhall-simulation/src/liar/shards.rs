//! Lies about ranges and their shards (G2).

use rand::RngExt;
use rivenhall_protocol::{HashedShard, NodeId, RangeProof, RangeResponse, Shard, encode_shard};

use super::context::Context;

/// Sends a wrong shard or proof instead of `response`, even where the replica has no shard. The
/// range decides the kind of lie, so that the coalition's shards have one root.
pub(super) fn send_wrong_shard(peer: NodeId, response: RangeResponse, context: &mut Context) {
    let (id, holder, committee) = (response.id(), context.node, &context.committee);
    let forged = HashedShard::new(id, format!("{id:?}").as_bytes(), holder, committee);
    let (shard, mut proof) = match response {
        RangeResponse::Absent(_) => (forged.clone(), None),
        RangeResponse::Shard(shard, proof) => (shard, proof.map(|it| RangeProof::clone(&it))),
        RangeResponse::Whole(range) => {
            let range = range.to_range();
            (range.compute_shard(holder, committee), Some(range.proof))
        }
    };
    let mut shard = Shard::clone(&shard);
    match id.number % 3 {
        0 => shard = Shard::clone(&forged),
        1 => {
            let mut data = shard.data.to_vec();
            data[context.rng.random_range(..shard.data.len())] ^= 1;
            shard.data = data.into();
        }
        _ => proof.iter_mut().for_each(|proof| proof.signatures[0].0[0] ^= 1),
    }
    context.send_frame(peer, encode_shard(&shard, proof.as_ref()));
}
