//! Measures the size of a shard and the time to encode, verify and rebuild a range of 2 KB messages.

use std::hint::black_box;
use std::time::{Duration, Instant};

use rivenhall_protocol::{
    Ack, Batch, BatchBuilder, Certificate, Committee, HeaderFields, Limits, Member, Message,
    NodeId, PeerMessage, Position, Progress, Range, Rebuild, ShardVerificationMode, SigningKey,
    Tip, encode_range, encode_shard,
};

const SENDER: NodeId = NodeId(0);
const REPETITION_COUNT: usize = 50;

fn create_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&node.0.to_le_bytes()).into())
}

fn create_range(committee: &Committee, messages_per_batch: u64) -> Range {
    let (heights, payload) = (Position::zeroed(committee.size()), [7; 2048]);
    let mut batches = Vec::<Batch>::new();
    while batches.last().is_none_or(|batch| !batch.header.range.is_last) {
        let parent = batches.last().map(|batch| &*batch.header);
        let fields = HeaderFields::new_child(committee, SENDER, parent, heights.clone());
        let mut builder = BatchBuilder::default();
        for index in 0..messages_per_batch {
            let message = Message {
                producer: "producer",
                producer_sequence: fields.first_sequence.0 + index,
                subject: "orders",
                requires: Vec::new().into(),
                payload: &payload,
                headers: Default::default(),
            };
            builder.push(committee.firm_name(SENDER), &message);
        }
        batches.push(builder.sign(fields, committee, &create_key(SENDER)));
    }
    let last = batches[batches.len() - 1].header.content.clone();
    let mut tips = vec![Tip::default(); committee.size()];
    tips[SENDER.index()] = last.tip();
    let sign_ack = |signer| {
        let progress = Progress::new(heights.clone(), heights.clone());
        Ack::sign(
            signer,
            1,
            Default::default(),
            tips.clone(),
            progress,
            committee,
            &create_key(signer),
        )
        .prove_tip(SENDER)
    };
    let acks = committee.node_ids().take(committee.quorum()).map(sign_ack).collect();
    Range::assemble(&batches, Certificate { headers: vec![last], acks })
}

/// The shortest run, which other processes have disturbed least.
fn measure_duration<T>(operation: impl Fn() -> T) -> Duration {
    let measure_run = |_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    };
    (0..REPETITION_COUNT).map(measure_run).min().unwrap_or_default()
}

/// The first `liar_count` of `holders` each change another column, which is the slowest case.
fn measure_rebuild(
    range: &Range,
    holders: impl Iterator<Item = NodeId>,
    liar_count: usize,
    committee: &Committee,
) -> Duration {
    let mut shards = Vec::from_iter(
        holders.map(|it| range.compute_shard(it, ShardVerificationMode::Correction, committee)),
    );
    for (index, shard) in shards[..liar_count].iter_mut().enumerate() {
        let mut data = shard.data.to_vec();
        data[64 * index] ^= 1;
        shard.data = data.into();
    }
    let proof = range.proof.clone().verify(committee).expect("the proof is valid");
    let rebuild = Rebuild::new(proof.into(), shards);
    measure_duration(|| rebuild.clone().run(committee).range.expect("enough shards are right"))
}

fn main() {
    println!(
        "| Nodes | k | Messages per batch | Range | Range / stored shard | Encode | With a path | Verify | Rebuild | Beside f liars |"
    );
    for node_count in [16, 64, 256] {
        let create_member = |node| Member {
            firm: format!("firm-{node}"),
            public_key: create_key(NodeId(node)).public_key(),
        };
        let members = (0..node_count).map(create_member).collect();
        let committee = Committee::new(members, Limits::default()).expect("the limits are valid");
        for messages_per_batch in [2, 100] {
            let range = create_range(&committee, messages_per_batch);
            let holder = NodeId(node_count - 1);
            let compute_shard =
                |verification_mode| range.compute_shard(holder, verification_mode, &committee);
            let stored_bytes =
                encode_shard(&compute_shard(ShardVerificationMode::Correction), Some(&range.proof))
                    .size_bytes();
            let frame = encode_range(&range).to_frame();
            let verify_range =
                || PeerMessage::decode(frame.clone(), &committee).expect("the range is valid");
            let holders =
                committee.node_ids().step_by(committee.size() / committee.shard_threshold());
            println!(
                "| {node_count} | {} | {messages_per_batch} | {} KiB | {:.1} | {:.1?} | {:.1?} | {:.1?} | {:.1?} | {:.1?} |",
                committee.shard_threshold(),
                range.encoding.len() >> 10,
                range.encoding.len() as f64 / stored_bytes as f64,
                measure_duration(|| compute_shard(ShardVerificationMode::Correction)),
                measure_duration(|| compute_shard(ShardVerificationMode::MerklePath)),
                measure_duration(verify_range),
                measure_rebuild(&range, holders, 0, &committee),
                measure_rebuild(&range, committee.node_ids(), committee.max_faulty(), &committee),
            );
        }
    }
}
