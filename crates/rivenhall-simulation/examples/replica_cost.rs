//! Prints the CPU time of one replica and its log under the reference load, without the network,
//! signatures and hashes. Its peers' traffic is signed beforehand, with the timing of
//! `data/regions.toml`. `journal/replica-cost.md` has the command.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use rivenhall_protocol::*;
use rivenhall_storage::{OsFileSystem, StoreOptions, format_store, open_store};
use serde::Deserialize;

const INTERVAL_US: u64 = 10_000;
/// The replica is advanced once for all messages that arrive within this time.
const STEP_US: u64 = 200;
const MESSAGES_PER_INTERVAL: usize = 500;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(4..=256))]
    nodes: u16,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=20))]
    seconds: u64,
    /// How many replicas receive the traffic, one after another
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    repetitions: u32,
    /// Also write the records to a new store in this directory
    #[arg(long)]
    data_directory: Option<PathBuf>,
    /// Write with O_DIRECT
    #[arg(long)]
    direct_io: bool,
    /// The time between commits, in steps of 200 µs
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..))]
    commit_steps: u16,
}

#[derive(Deserialize)]
struct Regions {
    round_trip_ms: Vec<Vec<u64>>,
}

impl Regions {
    fn get_delay_us(&self, source: usize, destination: usize) -> u64 {
        let region_count = self.round_trip_ms.len();
        self.round_trip_ms[source % region_count][destination % region_count] * 500
    }
}

/// The messages that node 0 receives in each step.
type Traffic = Vec<Vec<(NodeId, PeerMessage)>>;
/// The records that it appends in each step.
type Log = Vec<Vec<(LogIndex, Record)>>;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let create_member = |node| Member {
        firm: format!("firm-{}", node * 5 / 8),
        public_key: create_key(NodeId(node)).public_key(),
    };
    let members = (0..arguments.nodes).map(create_member).collect();
    let committee = Arc::new(Committee::new(members, Limits::default())?);
    let traffic = generate_traffic(&committee, arguments.seconds * 1_000_000);
    let seconds = arguments.seconds as f64;

    let (mut log, start_cpu_s) = (Log::new(), read_cpu_seconds());
    for _ in 0..arguments.repetitions {
        log = run_replica(&committee, &traffic);
    }
    let cores = (read_cpu_seconds() - start_cpu_s) / f64::from(arguments.repetitions) / seconds;
    println!("replica: {cores:.3} cores");
    let print_rate = |name: &str, is_selected: fn(&&Record) -> bool| {
        let records = log.iter().flatten().map(|(_, record)| record).filter(is_selected);
        let sizes: Vec<_> = records.map(|record| record.encode().size_bytes()).collect();
        let megabytes = sizes.iter().sum::<usize>() as f64 / 1e6;
        println!("{name}: {:.0}/s, {:.1} MB/s", sizes.len() as f64 / seconds, megabytes / seconds);
    };
    print_rate("batches", |record| matches!(record, Record::Batch(_)));
    print_rate("acks", |record| matches!(record, Record::Ack(_)));
    print_rate("quorums", |record| matches!(record, Record::Quorum(_)));
    print_rate("deliveries", |record| matches!(record, Record::Delivery(_)));

    let Some(path) = arguments.data_directory else { return Ok(()) };
    let file_system = Arc::new(OsFileSystem::create(path)?);
    format_store(file_system.clone(), &committee, NodeId(0), [0; 32])?;
    let options = StoreOptions { direct_io: arguments.direct_io, ..StoreOptions::default() };
    let (_, mut writer, _) = open_store(file_system, committee, NodeId(0), options)?;
    let (start_time, start_cpu_s) = (Instant::now(), read_cpu_seconds());
    for steps in log.chunks_mut(arguments.commit_steps.into()) {
        writer.commit(steps.iter_mut().flat_map(std::mem::take).collect())?;
    }
    let cores = (read_cpu_seconds() - start_cpu_s) / seconds;
    println!("log: {cores:.3} cores, {:.2?} elapsed", start_time.elapsed());
    Ok(())
}

fn create_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&node.0.to_le_bytes()).into())
}

fn read_cpu_seconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").expect("Linux");
    let nanoseconds = statistics.split(' ').next().and_then(|field| field.parse::<f64>().ok());
    nanoseconds.expect("the first field is the CPU time") / 1e9
}

/// Each peer signs a batch and an ack per interval, at a phase of its own.
fn generate_traffic(committee: &Committee, duration_us: u64) -> Traffic {
    let regions: Regions =
        toml::from_str(include_str!("../../../data/regions.toml")).expect("valid TOML");
    let node_count = committee.size();
    let get_phase_us = |node: usize| node as u64 * 6180 % INTERVAL_US;
    let compute_delivery_delay_us = |chain, node| {
        let mut delays_us: Vec<_> = (0..node_count)
            .map(|signer| regions.get_delay_us(chain, signer) + regions.get_delay_us(signer, node))
            .collect();
        *delays_us.select_nth_unstable(committee.quorum() - 1).1 + INTERVAL_US
    };
    let delivery_delays_us: Vec<Vec<_>> = (0..node_count)
        .map(|node| (0..node_count).map(|chain| compute_delivery_delay_us(chain, node)).collect())
        .collect();

    let mut traffic = vec![Vec::new(); (duration_us / STEP_US) as usize];
    let mut chains: Vec<Vec<SignedHeader>> = vec![Vec::new(); node_count];
    let mut peers: Vec<_> = committee.node_ids().skip(1).collect();
    peers.sort_by_key(|peer| get_phase_us(peer.index()));
    for round in 0..duration_us / INTERVAL_US {
        for &peer in &peers {
            let (node, key) = (peer.index(), create_key(peer));
            let now_us = round * INTERVAL_US + get_phase_us(node);
            let find_tip = |chain: usize, delay_us| {
                let age_us = now_us.checked_sub(delay_us + get_phase_us(chain));
                let header = age_us.and_then(|it| chains[chain].get((it / INTERVAL_US) as usize));
                header.map(|header| header.tip()).unwrap_or_default()
            };
            let tips =
                (0..node_count).map(|it| find_tip(it, regions.get_delay_us(it, node))).collect();
            let delivered: Vec<_> = (0..node_count)
                .map(|it| find_tip(it, delivery_delays_us[node][it]).height)
                .collect();
            let progress = Progress { delivered: delivered.clone(), released: delivered.clone() };
            let ack =
                Ack::sign(peer, round + 1, Knowledge::default(), tips, progress, committee, &key);
            let parent = chains[node].last().map(|header| &**header);
            let fields = HeaderFields::new_child(committee, peer, parent, delivered);
            let batch = sign_batch(fields, committee, &key);

            let step = ((now_us + regions.get_delay_us(node, 0)) / STEP_US) as usize;
            traffic.resize(traffic.len().max(step + 1), Vec::new());
            for encoded in [encode_batch(&batch.header, &batch.body), encode_ack(&ack)] {
                let message = PeerMessage::decode(encoded.to_frame(), committee);
                traffic[step].push((peer, message.expect("the frame is valid")));
            }
            chains[node].push(batch.header);
        }
    }
    traffic
}

fn sign_batch(fields: HeaderFields, committee: &Committee, key: &SigningKey) -> Batch {
    let mut builder = BatchBuilder::default();
    let message_count = MESSAGES_PER_INTERVAL.div_ceil(committee.size() - 1);
    for producer_sequence in (fields.first_sequence.0..).take(message_count) {
        let message = Message {
            producer: &format!("producer-{}", fields.sender),
            producer_sequence,
            subject: "orders",
            requires: Vec::new().into(),
            payload: &[1; 2000],
        };
        builder.push(committee.firm_name(fields.sender), &message);
    }
    builder.sign(fields, committee, key)
}

#[inline(never)]
fn run_replica(committee: &Arc<Committee>, traffic: &Traffic) -> Log {
    let state = DurableState::new(Arc::clone(committee), NodeId(0));
    let mut replica = Replica::new(state, create_key(NodeId(0)), Settings::default(), 0);
    for peer in committee.node_ids().skip(1) {
        let response = RecoveryMessage::Response { nonce: 0, statements: Arc::default() };
        replica.handle_connected(peer);
        replica.handle_message(Duration::ZERO, peer, PeerMessage::Recovery(response));
    }
    let run_step = |(step, messages): (u64, &Vec<(NodeId, PeerMessage)>)| {
        let now = Duration::from_micros(step * STEP_US);
        for (peer, message) in messages {
            replica.handle_message(now, *peer, message.clone());
        }
        replica.advance(now);
        let records = std::iter::from_fn(|| replica.poll_record()).collect();
        replica.handle_durable(replica.durable_state().last_index());
        while replica.poll_output().is_some() {}
        records
    };
    (0..).zip(traffic).map(run_step).collect()
}
