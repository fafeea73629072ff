//! Measures the time to decode and verify acks and batches in a committee of 64 nodes.

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rivenhall_protocol::{
    Ack, BatchBuilder, Committee, Digest, HeaderFields, Height, Limits, Member, Message, NodeId,
    PeerMessage, Position, Progress, SigningKey, Tip, UnverifiedMessage, encode_ack, encode_batch,
};

const NODE_COUNT: usize = 64;
/// Two minutes of batches at the reference load.
const HEIGHT: Height = Height(12_000);
const REPETITION_COUNT: u64 = 100;

fn create_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed([node.0 as u8; 32])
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
        let message = Message { producer, producer_sequence, subject, requires, payload };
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

fn main() {
    let members = Vec::from_iter((0..NODE_COUNT as u16).map(|node| Member {
        public_key: create_key(NodeId(node)).public_key(),
        firm: format!("firm-{node}"),
    }));
    let committee = &Committee::new(members, Limits::default()).expect("the limits are valid");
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
