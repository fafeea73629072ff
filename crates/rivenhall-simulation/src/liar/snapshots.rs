//! Lies about snapshots (G5): false offers, forged or withheld chunks, and expensive requests.

use std::sync::Arc;

use rand::RngExt;
use rivenhall_protocol::{
    Ack, Attestation, ChunkId, Height, NodeId, PeerMessage, Position, SnapshotMessage,
    SnapshotOffer, SnapshotPart,
};

use super::Behavior;
use super::context::Context;

/// Sends something else than `message`.
pub(super) fn falsify_message(peer: NodeId, mut message: SnapshotMessage, context: &mut Context) {
    match &mut message {
        SnapshotMessage::Offer(offer) => falsify_offer(offer, context),
        SnapshotMessage::Attestation(attestation) => falsify_attestation(attestation, context),
        SnapshotMessage::Release(proof) => proof.statement.signature.0[0] ^= 1,
        SnapshotMessage::Poll
        | SnapshotMessage::Request { .. }
        | SnapshotMessage::ReleaseRequest(_) => {}
    }
    send_message(peer, message, context);
}

/// Asks the signer of `ack` for the chunks that cost it the most.
pub(super) fn request_chunk(ack: &Ack, context: &mut Context) {
    if !context.draw_lie(Behavior::WrongAttestations, 0.125) {
        return;
    }
    let part = match context.rng.random_range(0..3) {
        0 => SnapshotPart::Producers { offset: 0 },
        1 => SnapshotPart::Producers { offset: usize::MAX },
        _ => SnapshotPart::Outlines { after: Position::zeroed(context.committee.size()) },
    };
    let chunk = ChunkId { position: ack.progress.delivered.clone(), part };
    send_message(ack.signer(), SnapshotMessage::Request { chunk, is_body_needed: true }, context);
}

fn falsify_offer(offer: &mut SnapshotOffer, context: &mut Context) {
    let SnapshotOffer { floor, deleted, released, stable, released_by_all, .. } = offer;
    match context.rng.random_range(0..4) {
        0 => floor.fill(Height(0)),
        1 => released.fill(Height(0)),
        // A position that is not causally closed, and that sorts among the earliest.
        2 => {
            let chain = context.draw_node();
            floor.fill(Height(0));
            floor[chain] = released[chain];
        }
        _ => {
            *released = released.values().map(|height| context.draw_height_above(height)).collect();
            floor.clone_from(released);
        }
    }
    deleted.clone_from(floor);
    stable.clone_from(floor);
    released_by_all.clone_from(floor);
}

fn falsify_attestation(attestation: &mut Attestation, context: &mut Context) {
    match context.rng.random_range(0..3) {
        0 => attestation.body = None,
        1 => attestation.signatures.iter_mut().for_each(|signature| signature.0[0] ^= 1),
        // Every liar attests the same well-formed chunk, which has no entries.
        _ => {
            let chain_count = context.committee.size();
            let body = match attestation.chunk.part {
                SnapshotPart::Headers => vec![0],
                SnapshotPart::Producers { .. } => {
                    [vec![chain_count as u8], vec![0; 3 * chain_count + 1]].concat()
                }
                SnapshotPart::Outlines { .. } => vec![0; 2],
            };
            *attestation = Attestation::new(attestation.chunk.clone(), body.into(), Vec::new());
        }
    }
}

fn send_message(peer: NodeId, message: SnapshotMessage, context: &mut Context) {
    context.send_frame(peer, PeerMessage::Snapshot(Arc::new(message)).encode());
}
