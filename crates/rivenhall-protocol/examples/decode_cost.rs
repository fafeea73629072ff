//! Measures the time to decode and verify acks and batches in a committee of 64 nodes, and the cost of
//! compact acks by committee size.

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rivenhall_protocol::{
    Ack, AckDecoder, AckEncoder, BatchBuilder, Committee, Digest, HeaderFields, Height, Limits,
    Member, Message, NodeId, PeerMessage, Position, Progress, SigningKey, Tip, UnverifiedMessage,
    encode_ack, encode_batch,
};

const NODE_COUNT: usize = 64;
/// Two minutes of batches at the reference load.
const HEIGHT: Height = Height(12_000);
const REPETITION_COUNT: u64 = 100;

fn create_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&node.0.to_le_bytes()).into())
}

fn create_ack(committee: &Committee, signer: NodeId, counter: u64) -> Bytes {
    let tips = vec![Tip { height: HEIGHT, digest: Digest([1; 32]), ..Tip::default() }; NODE_COUNT];
    let heights = Position::from([HEIGHT; NODE_COUNT]);
    let progress = Progress::new(heights.clone(), heights);
    let key = create_key(signer);
    encode_ack(&Ack::sign(signer, counter, Default::default(), tips, progress, committee, &key))
        .metadata
}

fn create_batch(committee: &Committee, payload_sizes: &[usize], first_number: u64) -> Bytes {
    let (sender, mut builder) = (NodeId(0), BatchBuilder::default());
    for (producer_sequence, &size_bytes) in (first_number..).zip(payload_sizes) {
        let (producer, subject) = ("settlement-gateway-1", "orders.new");
        let (requires, payload) = (Vec::new().into(), &vec![7; size_bytes]);
        let message = Message {
            producer,
            producer_sequence,
            subject,
            requires,
            payload,
            headers: Default::default(),
        };
        builder.push(committee.firm_name(sender), &message);
    }
    let fields = HeaderFields::new_child(committee, sender, None, Position::zeroed(NODE_COUNT));
    let batch = builder.sign(fields, committee, &create_key(sender));
    encode_batch(&batch.header, &batch.body).to_frame()
}

/// Prints the shortest runs. A second run with the same frames finds the signatures in its cache.
fn print_row(
    label: &str,
    item_count: usize,
    committee: &Committee,
    create_frames: impl Fn(u64) -> Vec<Bytes>,
) {
    let mut durations = [Duration::MAX; 2];
    for _ in 0..REPETITION_COUNT {
        let frames = create_frames(1 + committee.count_verified_signatures());
        for duration in &mut durations {
            let bundle = frames.iter().cloned().map(UnverifiedMessage::Frame);
            let start = Instant::now();
            let messages = PeerMessage::decode_bundle(bundle, committee);
            black_box(messages.expect("the frames are valid"));
            *duration = (start.elapsed() / item_count as u32).min(*duration);
        }
    }
    println!("| {label} | {:.2?} | {:.2?} |", durations[0], durations[1]);
}

fn create_committee(node_count: usize) -> Committee {
    let members = Vec::from_iter((0..node_count as u16).map(|node| Member {
        public_key: create_key(NodeId(node)).public_key(),
        firm: format!("firm-{node}"),
    }));
    Committee::new(members, Limits::default()).expect("the limits are valid")
}

/// Every chain grows by one batch per round, which half of the signers ack one round late.
fn sign_round(committee: &Committee, round: u64) -> Vec<Ack> {
    let sign_ack = |signer: NodeId| {
        let tips = Vec::from_iter(committee.node_ids().map(|chain| {
            let hash = |value: u64| blake3::hash(&value.to_le_bytes());
            let is_late = hash(u64::from(signer.0) << 16 | u64::from(chain.0)).as_bytes()[0] % 2;
            let height = HEIGHT.0 * 10 + u64::from(chain.0) + round - u64::from(is_late);
            Tip { height: Height(height), digest: Digest(hash(height).into()), ..Tip::default() }
        }));
        let list_heights = |gap| tips.iter().map(|tip| Height(tip.height.0 - gap)).collect();
        let progress = Progress::new(list_heights(2), list_heights(5));
        Ack::sign(signer, round, Default::default(), tips, progress, committee, &create_key(signer))
    };
    committee.node_ids().map(sign_ack).collect()
}

/// Prints the fastest round. Its signatures are in the verifier's cache.
fn print_stream_row(node_count: usize, connection_count: usize) {
    let committee = &create_committee(node_count);
    let mut encoders = vec![AckEncoder::new(committee); connection_count];
    let mut decoders = vec![AckDecoder::new(committee); connection_count];
    let (mut shortest, mut size_bytes) = ([Duration::MAX; 2], 0);
    for round in 0..20 {
        let (mut durations, mut retained) = ([Duration::ZERO; 2], Vec::new());
        size_bytes = 0;
        for (ack, index) in sign_round(committee, round).iter().zip((0..connection_count).cycle()) {
            PeerMessage::decode(encode_ack(ack).metadata, committee).expect("the ack is valid");
            let start = Instant::now();
            let frame = encoders[index].encode_ack(ack).metadata;
            durations[0] += start.elapsed();
            let start = Instant::now();
            let ack = decoders[index].decode_ack(&frame).expect("the stream is valid");
            let bundle = PeerMessage::decode_bundle([UnverifiedMessage::Ack(ack)], committee);
            retained.push(bundle.expect("the ack is valid"));
            durations[1] += start.elapsed();
            size_bytes += frame.len();
        }
        shortest = [0, 1].map(|index| shortest[index].min(durations[index] / node_count as u32));
    }
    let ([encoding, decoding], size_bytes) = (shortest, size_bytes / node_count);
    println!(
        "| {node_count} | {connection_count} | {size_bytes} | {encoding:.1?} | {decoding:.1?} |"
    );
}

fn main() {
    println!(
        "| Nodes | Connections | Bytes per ack | Encoding | Decoding, without the signature |"
    );
    for (node_count, connection_count) in [(64, 14), (256, 16), (1000, 16), (1000, 125)] {
        print_stream_row(node_count, connection_count);
    }
    let committee = &create_committee(NODE_COUNT);
    println!("| Bundle | Per ack or message | Without signatures |");
    for count in [1, 2, 4, 8, 16, 43] {
        print_row(&format!("{count} acks"), count, committee, |counter| {
            committee.node_ids().take(count).map(|it| create_ack(committee, it, counter)).collect()
        });
    }
    let print_batch_row = |label: &str, sizes: Vec<usize>| {
        print_row(label, sizes.len(), committee, |it| vec![create_batch(committee, &sizes, it)]);
    };
    let sizes = [1, 2, 3, 8, 100].map(|count| (count, 2048));
    for (count, size_bytes) in sizes.into_iter().chain([(1000, 100), (1, 1 << 20)]) {
        print_batch_row(&format!("{count} messages of {size_bytes} B"), vec![size_bytes; count]);
    }
    print_batch_row("100 messages of 41 to 4100 B", (1..=100).map(|index| index * 41).collect());
}
