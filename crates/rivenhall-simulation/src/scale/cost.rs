//! The sizes of frames, and CPU costs of a whole machine in microseconds. They add up to 1.4 cores at
//! 64 nodes and 50,000 messages a second, where real machines use 1.75 with their clients.

use rivenhall_protocol::{Committee, PeerMessage, RangeResponse, VerifiedBatch};

pub(super) const SOCKET_OPERATION_US: f64 = 100.0;
/// Estimated: sending or receiving one more datagram after the first of a write.
pub(super) const DATAGRAM_US: f64 = 15.0;
pub(super) const RESPONSE_LOAD_US: f64 = 50.0;
/// For receiving a byte, for sending it, and for logging and serving a new one.
pub(super) const BYTE_US: f64 = 0.003;
const FRAME_US: f64 = 5.0;
const SIGNATURE_US: f64 = 20.0;
const DELIVERY_US: f64 = 20.0;
/// Per chain: decoding and hashing an ack, encoding one, and tracking the votes of a new one.
const ACK_DECODE_US: f64 = 0.06;
const ACK_ENCODE_US: f64 = 0.03;
const ACK_VOTE_TRACKING_US: f64 = 0.09;
/// Per chain: decoding a header, and finding and logging the quorum of a new batch.
const HEADER_DECODE_US: f64 = 0.03;
const QUORUM_US: f64 = 0.07;
/// Per proof of a certificate: verifying it with its Merkle path, and loading it for a peer.
const PROOF_VERIFY_US: f64 = 25.0;
const PROOF_LOAD_US: f64 = 5.0;

/// The batches, acks and certificate proofs in `message`.
fn count_parts(message: &PeerMessage, committee: &Committee) -> [f64; 3] {
    let quorum = committee.quorum() as f64;
    match message {
        PeerMessage::Batch(_) => [1.0, 0.0, 0.0],
        PeerMessage::Ack(_) => [0.0, 1.0, 0.0],
        PeerMessage::Certificate(_) => [0.0, 0.0, quorum],
        PeerMessage::RangeResponse(RangeResponse::Whole(range)) => {
            [range.batches().len() as f64, 0.0, quorum]
        }
        _ => [0.0; 3],
    }
}

/// `new_tip_ratio` is the part of an ack's tips that the connection's dictionary lacks.
pub(super) fn count_frame_bytes(
    message: &PeerMessage,
    new_tip_ratio: f64,
    committee: &Committee,
) -> usize {
    let node_count = committee.size();
    let count_batch_bytes = |batch: &VerifiedBatch| batch.body().len() + 200 + 2 * node_count;
    let proof_bytes = committee.quorum() * (190 + 32 * node_count.ilog2() as usize);
    match message {
        PeerMessage::Batch(batch) => count_batch_bytes(batch),
        PeerMessage::Ack(_) => 200 + (node_count as f64 * (5.0 + 36.0 * new_tip_ratio)) as usize,
        PeerMessage::Certificate(certificate) => {
            proof_bytes + certificate.headers.len() * (150 + 2 * node_count)
        }
        PeerMessage::RangeResponse(RangeResponse::Whole(range)) => {
            proof_bytes + range.batches().iter().map(|it| count_batch_bytes(it)).sum::<usize>()
        }
        _ => 8 + message.encode().size_bytes(),
    }
}

pub(super) fn compute_send_us(message: &PeerMessage, committee: &Committee) -> f64 {
    let [_, ack_count, proof_count] = count_parts(message, committee);
    FRAME_US + ack_count * committee.size() as f64 * ACK_ENCODE_US + proof_count * PROOF_LOAD_US
}

pub(super) fn compute_verify_us(message: &PeerMessage, committee: &Committee) -> f64 {
    let [batch_count, ack_count, proof_count] = count_parts(message, committee);
    let node_count = committee.size() as f64;
    let cost_us = batch_count * (SIGNATURE_US + node_count * HEADER_DECODE_US)
        + ack_count * (SIGNATURE_US + node_count * ACK_DECODE_US)
        + proof_count * PROOF_VERIFY_US;
    cost_us.max(FRAME_US)
}

/// For a message that is no duplicate.
pub(super) fn compute_engine_us(
    message: &PeerMessage,
    size_bytes: usize,
    committee: &Committee,
) -> f64 {
    let [batch_count, ack_count, _] = count_parts(message, committee);
    let node_count = committee.size() as f64;
    batch_count.min(1.0) * size_bytes as f64 * BYTE_US
        + batch_count * (DELIVERY_US + node_count * QUORUM_US)
        + ack_count * node_count * ACK_VOTE_TRACKING_US
}
