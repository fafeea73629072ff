//! Frames that honest nodes must reject or ignore: replays, floods, bad signatures and wrong
//! repair data.
//!
//! Honest peers' own acks and batches trigger them, so their rate follows the load.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rivenhall_protocol::{
    Ack, Certificate, Digest, Encoded, Evidence, Fetch, FetchKind, Header, HeaderFields, Height,
    Message, NodeId, PeerMessage, VerifiedBatch, encode_ack, encode_batch, encode_certificate,
};

use super::Behavior;
use super::acks::impersonate_ack;
use super::chain::sign_batch;
use super::context::Context;

const MAX_RECORDED_MESSAGES: usize = 64;
const FLOOD_BATCH_COUNT: usize = 4;
const FLOOD_PAYLOAD_BYTES: usize = 16 << 10;
/// An invalid frame closes a real connection, so more of them would leave no time for other lies.
const BAD_SIGNATURE_PROBABILITY: f64 = 0.05;

#[derive(Default)]
pub(super) struct Noise {
    recorded_messages: Vec<PeerMessage>,
}

impl Noise {
    /// Replaces a random entry, and seldom, so that some messages get very old.
    pub(super) fn record_message(&mut self, message: &PeerMessage, context: &mut Context) {
        let index = context.rng.random_range(..4 * MAX_RECORDED_MESSAGES);
        if self.recorded_messages.len() < MAX_RECORDED_MESSAGES {
            self.recorded_messages.push(message.clone());
        } else if let Some(entry) = self.recorded_messages.get_mut(index) {
            *entry = message.clone();
        }
    }

    /// `own_height` is the height of the liar's chain.
    pub(super) fn handle_peer_ack(&self, ack: &Ack, own_height: Height, context: &mut Context) {
        let peer = ack.signer();
        if context.draw_lie(Behavior::Replay, 0.5) {
            self.replay_message(peer, context);
        }
        if context.draw_lie(Behavior::Flood, 0.125) {
            send_flood(peer, own_height, context);
        }
        let signer = context.draw_node();
        if signer != context.node
            && context.draw_lie(Behavior::BadSignatures, BAD_SIGNATURE_PROBABILITY)
        {
            context.send_frame(peer, encode_ack(&impersonate_ack(ack, signer, context)));
        }
    }

    /// Sends something else than `message`, which is part of a fetch response.
    pub(super) fn send_wrong_data(
        &self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) {
        let frame = match message {
            PeerMessage::Batch(batch) if context.rng.random() => corrupt_batch(batch, context),
            PeerMessage::Certificate(certificate) if context.rng.random() => {
                corrupt_certificate(Certificate::clone(certificate), context)
            }
            _ => return self.replay_message(peer, context),
        };
        context.send_frame(peer, frame);
    }

    fn replay_message(&self, peer: NodeId, context: &mut Context) {
        if let Some(message) = self.recorded_messages.choose(&mut context.rng) {
            context.send_frame(peer, message.encode());
        }
    }
}

/// Forks an honest sender's chain with the liar's own key, and accuses the sender of it.
pub(super) fn impersonate_sender(batch: &VerifiedBatch, context: &mut Context) {
    if !context.draw_lie(Behavior::BadSignatures, BAD_SIGNATURE_PROBABILITY) {
        return;
    }
    let fields = HeaderFields::clone(batch.header());
    let forged = sign_batch(fields, &Vec::from_iter(batch.messages()), 1, context);
    let frame = match Evidence::new(batch.signed_header(), &forged.header) {
        Some(evidence) if context.rng.random() => PeerMessage::Evidence(evidence).encode(),
        _ => encode_batch(&forged.header, &forged.body),
    };
    context.peer_ids().for_each(|peer| context.send_frame(peer, frame.clone()));
}

fn send_flood(peer: NodeId, own_height: Height, context: &mut Context) {
    let committee = context.committee.clone();
    let payload = vec![b'0'; FLOOD_PAYLOAD_BYTES.min(committee.limits().max_payload_bytes)];
    let messages = [Message {
        producer: "flood",
        producer_sequence: 1,
        subject: "liar",
        requires: Vec::new().into(),
        payload: &payload,
        headers: Default::default(),
    }];
    for _ in 0..FLOOD_BATCH_COUNT {
        let mut dependencies = vec![context.draw_height_above(own_height); committee.size()];
        dependencies[context.node.index()] = Height(0);
        let fields = HeaderFields {
            height: context.draw_height_above(own_height.next()),
            parent: Digest(context.rng.random()),
            ..HeaderFields::new_child(&committee, context.node, None, dependencies.into())
        };
        context.send_batch(peer, &sign_batch(fields, &messages, 0, context));
    }
    let kind = if context.rng.random() { FetchKind::Batches } else { FetchKind::Certificate };
    let request = Fetch::new(kind, context.draw_node(), Height(1), Height(u64::MAX));
    context.send_frame(peer, PeerMessage::Fetch(request).encode());
    context.send_frame(peer, PeerMessage::ShareExceeded(true).encode());
}

/// The true header with a well-formed body of other payloads.
fn corrupt_batch(batch: &VerifiedBatch, context: &Context) -> Encoded {
    let fields = HeaderFields::clone(batch.header());
    let forged = sign_batch(fields, &Vec::from_iter(batch.messages()), 1, context);
    encode_batch(batch.signed_header(), &forged.body)
}

fn corrupt_certificate(mut certificate: Certificate, context: &mut Context) -> Encoded {
    let Certificate { headers, acks, .. } = &mut certificate;
    match context.rng.random_range(0..3) {
        0 => acks.truncate(acks.len() - 1),
        1 => acks[0] = acks[1].clone(),
        _ => {
            let body_digest = Digest(context.rng.random());
            headers[0] = Header::new(HeaderFields { body_digest, ..(*headers[0]).clone() });
        }
    }
    encode_certificate(&certificate)
}
