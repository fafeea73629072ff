//! Prints what one node pays for its peers' traffic, without sockets and TLS. The traffic is signed
//! beforehand, with the timing of `data/regions.toml`, and arrives through regional relays.
//! `docs/performance.md` has the commands.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use rivenhall_protocol::*;
use rivenhall_storage::{
    Maintainer, OsFileSystem, StorageError, StoreOptions, format_store, open_store,
};
use serde::Deserialize;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The replica is advanced once for all messages that arrive within this time.
const STEP_US: u64 = 200;
/// As under disk pressure.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
/// Node `i` is in region `i % REGION_COUNT`.
const REGION_COUNT: usize = 8;
const OWN_NODE: NodeId = NodeId(0);
/// The client's consumer commits its cursor this often.
const CURSOR_INTERVAL_US: u64 = 50_000;

#[derive(Parser)]
struct Arguments {
    /// A multiple of 8
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(16..=1024))]
    nodes: u16,
    /// The time between a node's batches, and between its acks
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=1000))]
    interval_ms: u64,
    /// Messages of 2,000 bytes per second, from all peers together
    #[arg(long, default_value_t = 50_000)]
    rate: u64,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=60))]
    seconds: u64,
    /// Makes the node lag: batches arrive this much later than acks
    #[arg(long, default_value_t = 0)]
    batch_delay_ms: u64,
    /// Every eighth batch of a chain arrives this much later than the others
    #[arg(long, default_value_t = 0)]
    stripe_delay_ms: u64,
    /// How many replicas receive the traffic, one after another
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    repetitions: u32,
    /// Also write the records to a temporary store in this directory, and maintain it
    #[arg(long)]
    data_directory: Option<PathBuf>,
    /// The store's budget. At the default rate, 4 GiB are full after 26 s
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..=1024))]
    disk_budget_gib: u64,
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
        self.round_trip_ms[source % REGION_COUNT][destination % REGION_COUNT] * 500
    }
}

enum SignedMessage {
    Batch(Batch),
    Ack(Ack),
}

enum Frame {
    Batch(Bytes),
    CompactAck(Bytes),
}

/// The frames that the node receives in each step, by connection.
type Traffic = Vec<BTreeMap<NodeId, Vec<Frame>>>;
/// The records that it appends in each step.
type Log = Vec<Vec<(LogIndex, Record)>>;

/// Totals of one run, by the name of their rate.
#[derive(Default)]
struct Totals(BTreeMap<&'static str, f64>);

impl Totals {
    fn add_amount(&mut self, name: &'static str, amount: f64) {
        *self.0.entry(name).or_default() += amount;
    }

    fn add_bytes(&mut self, name: &'static str, size_bytes: usize) {
        self.add_amount(name, size_bytes as f64 / 1e6);
    }

    fn time_work<T>(&mut self, name: &'static str, work: impl FnOnce() -> T) -> T {
        let (start_time, result) = (Instant::now(), work());
        self.add_amount(name, start_time.elapsed().as_secs_f64());
        result
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let committee = create_committee(arguments.nodes);
    let traffic = generate_traffic(&committee, &arguments);
    let seconds = arguments.seconds as f64;

    let (mut log, mut rates) = (Log::new(), BTreeMap::<_, Vec<_>>::new());
    for repetition in 0..arguments.repetitions {
        let (mut totals, start_mebibytes) = (Totals::default(), read_mebibytes("VmRSS"));
        log = run_replica(&arguments, &traffic, &mut totals);
        if repetition == 0 {
            println!("memory: {} MiB", read_mebibytes("VmHWM") - start_mebibytes);
        }
        for (name, total) in totals.0 {
            rates.entry(name).or_default().push(total / seconds);
        }
    }
    for (name, mut rates) in rates {
        rates.dedup();
        println!("{name}: {rates:.3?}");
    }

    let Some(path) = &arguments.data_directory else { return Ok(()) };
    for is_member_absent in [false, true] {
        println!("store, {} member absent:", if is_member_absent { "one" } else { "no" });
        let path = path.join("store");
        run_store(&arguments, &log, OsFileSystem::create(&path)?, is_member_absent)?;
        std::fs::remove_dir_all(path)?;
    }
    Ok(())
}

/// Commits `log`, and runs maintenance between the commits as often as a replica asks for it.
fn run_store(
    arguments: &Arguments,
    log: &Log,
    file_system: OsFileSystem,
    is_member_absent: bool,
) -> Result<(), StorageError> {
    let (committee, file_system) = (create_committee(arguments.nodes), Arc::new(file_system));
    format_store(file_system.clone(), &committee, OWN_NODE, [0; 32])?;
    let options = StoreOptions {
        direct_io: arguments.direct_io,
        disk_budget_bytes: arguments.disk_budget_gib << 30,
        ..StoreOptions::default()
    };
    let (mut state, mut writer, reader) = open_store(file_system, committee, OWN_NODE, options)?;
    let (mut maintainer, mut report) = (Maintainer::new(&reader)?, MaintenanceReport::default());
    // By phase: the CPU seconds of the commits and of maintenance in each interval.
    let mut samples = BTreeMap::<_, [Vec<f64>; 2]>::new();
    let intervals = log.chunks((MAINTENANCE_INTERVAL.as_micros() as u64 / STEP_US) as usize);
    for (index, interval) in (0..).zip(intervals) {
        let phase = if report.retired_index.0 == 0 { "first pass" } else { "recycling" };
        let [commit_samples, maintenance_samples] = samples.entry(phase).or_default();
        interval.iter().flatten().for_each(|(_, record)| state.apply(record));
        let start_cpu_s = read_cpu_seconds();
        for steps in interval.chunks(arguments.commit_steps.into()) {
            writer.commit(steps.concat())?;
        }
        commit_samples.push(read_cpu_seconds() - start_cpu_s);

        let released = state.released_heights().to_vec();
        let mut request = MaintenanceRequest {
            now: index * MAINTENANCE_INTERVAL,
            last_index: state.last_index(),
            stable: if is_member_absent { Vec::new() } else { released.clone() },
            quorum_delivered: released.clone(),
            correctable: released.clone(),
            horizon: released.clone(),
            released,
            pinned: state.list_pinned_indexes().collect(),
            ..MaintenanceRequest::default()
        };
        let start_cpu_s = read_cpu_seconds();
        loop {
            request.checkpoint = report.is_checkpoint_due.then(|| state.clone());
            report = maintainer.run_step(&request, 0)?;
            if !report.has_more_work && !report.is_checkpoint_due {
                break;
            }
        }
        maintenance_samples.push(read_cpu_seconds() - start_cpu_s);
    }
    for (phase, samples) in samples {
        for (name, samples) in ["commits", "maintenance"].into_iter().zip(samples) {
            let seconds = samples.len() as f64 * MAINTENANCE_INTERVAL.as_secs_f64();
            let cores = samples.iter().sum::<f64>() / seconds;
            let peak_ms = samples.into_iter().fold(0.0, f64::max) * 1e3;
            println!(
                "  {phase}, {seconds:.0} s, {name}: {cores:.3} cores, {peak_ms:.0} ms at once"
            );
        }
    }
    Ok(())
}

fn create_committee(node_count: u16) -> Arc<Committee> {
    let create_member = |node| Member {
        firm: format!("firm-{}", node * 5 / 8),
        public_key: create_key(NodeId(node)).public_key(),
    };
    let members = (0..node_count).map(create_member).collect();
    Arc::new(Committee::new(members, Limits::default()).expect("the size is valid"))
}

fn read_mebibytes(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux");
    let value = status.split_whitespace().skip_while(|word| !word.starts_with(field)).nth(1);
    value.and_then(|it| it.parse::<u64>().ok()).expect("the field is a size in KiB") >> 10
}

fn create_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&node.0.to_le_bytes()).into())
}

fn read_cpu_seconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").expect("Linux");
    let nanoseconds = statistics.split(' ').next().and_then(|field| field.parse::<f64>().ok());
    nanoseconds.expect("the first field is the CPU time") / 1e9
}

/// The signer itself if it has this node's region or rank, and otherwise the relay of its rank.
fn find_source(signer: usize) -> usize {
    if signer < REGION_COUNT { signer } else { signer - signer % REGION_COUNT }
}

/// Each peer signs a batch and an ack per interval, at a phase of its own. A relay forwards twice
/// per interval.
fn generate_traffic(committee: &Committee, arguments: &Arguments) -> Traffic {
    let (interval_us, duration_us) = (arguments.interval_ms * 1000, arguments.seconds * 1_000_000);
    let regions: Regions =
        toml::from_str(include_str!("../../../data/regions.toml")).expect("valid TOML");
    let node_count = committee.size();
    let get_phase_us =
        |node: usize| node as u64 * (interval_us * 618_034 / 1_000_000) % interval_us;
    let message_count = (arguments.rate * arguments.interval_ms / 1000).div_ceil(node_count as u64);
    let compute_delivery_delay_us = |chain, node| {
        let mut delays_us: Vec<_> = (0..node_count)
            .map(|signer| regions.get_delay_us(chain, signer) + regions.get_delay_us(signer, node))
            .collect();
        *delays_us.select_nth_unstable(committee.quorum() - 1).1 + interval_us
    };
    let delivery_delays_us: Vec<Vec<_>> = (0..REGION_COUNT)
        .map(|node| (0..node_count).map(|chain| compute_delivery_delay_us(chain, node)).collect())
        .collect();

    let (mut traffic, mut in_flight) = (Traffic::new(), BTreeMap::new());
    let mut dictionaries = vec![TipDictionary::new(committee); node_count];
    let mut receive_messages =
        |((step, signer, _), message): ((u64, usize, u64), SignedMessage)| {
            let source = find_source(signer);
            let frame = match message {
                SignedMessage::Batch(it) => {
                    Frame::Batch(encode_batch(&it.header, &it.body).to_frame())
                }
                SignedMessage::Ack(it) => {
                    Frame::CompactAck(dictionaries[source].encode_ack(&it).to_frame())
                }
            };
            traffic.resize_with(step as usize + 1, BTreeMap::new);
            traffic[step as usize].entry(NodeId(source as u16)).or_default().push(frame);
        };
    let mut chains: Vec<Vec<SignedHeader>> = vec![Vec::new(); node_count];
    let mut peers: Vec<_> = committee.node_ids().skip(1).collect();
    peers.sort_by_key(|peer| get_phase_us(peer.index()));
    for round in 0..duration_us / interval_us {
        for &peer in &peers {
            let (node, key) = (peer.index(), create_key(peer));
            let now_us = round * interval_us + get_phase_us(node);
            let find_tip = |chain: usize, delay_us| {
                let age_us = now_us.checked_sub(delay_us + get_phase_us(chain));
                let header = age_us.and_then(|it| chains[chain].get((it / interval_us) as usize));
                header.map(|header| header.tip()).unwrap_or_default()
            };
            let tips =
                (0..node_count).map(|it| find_tip(it, regions.get_delay_us(it, node))).collect();
            let delivered: Vec<_> = (0..node_count)
                .map(|it| find_tip(it, delivery_delays_us[node % REGION_COUNT][it]).height)
                .collect();
            let progress = Progress { delivered: delivered.clone(), released: delivered.clone() };
            let ack =
                Ack::sign(peer, round + 1, Knowledge::default(), tips, progress, committee, &key);
            let parent = chains[node].last().map(|header| &**header);
            let fields = HeaderFields::new_child(committee, peer, parent, delivered);
            let batch = sign_batch(fields, message_count as usize, committee, &key);
            chains[node].push(batch.header.clone());

            let source = find_source(node);
            let mut arrival_us = now_us + regions.get_delay_us(node, 0);
            if source != node {
                let offset_us = interval_us - get_phase_us(source);
                arrival_us = (arrival_us + offset_us).next_multiple_of(interval_us / 2) - offset_us;
            }
            let is_late_stripe = (round + node as u64).is_multiple_of(8);
            let delay_ms =
                arguments.batch_delay_ms + arguments.stripe_delay_ms * u64::from(is_late_stripe);
            let batch_step = (arrival_us + delay_ms * 1000) / STEP_US;
            in_flight.insert((batch_step, node, 2 * round), SignedMessage::Batch(batch));
            in_flight.insert((arrival_us / STEP_US, node, 2 * round + 1), SignedMessage::Ack(ack));
            in_flight
                .extract_if(..(now_us / STEP_US, 0, 0), |_, _| true)
                .for_each(&mut receive_messages);
        }
    }
    in_flight.into_iter().for_each(receive_messages);
    traffic
}

fn sign_batch(
    fields: HeaderFields,
    message_count: usize,
    committee: &Committee,
    key: &SigningKey,
) -> Batch {
    let mut builder = BatchBuilder::default();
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

/// A running replica whose peers have subscribed to the feeds that it relays.
fn create_replica(committee: &Arc<Committee>, interval: Duration) -> Replica {
    let settings = Settings {
        batch_interval: Some(interval),
        ack_interval: Some(interval),
        regions: (0..committee.size()).map(|node| (node % REGION_COUNT).to_string()).collect(),
        consumers: [get_consumer_name()].into(),
        ..Settings::default()
    };
    let state = DurableState::new(Arc::clone(committee), OWN_NODE);
    let mut replica = Replica::new(state, create_key(OWN_NODE), settings, 0);
    for peer in committee.node_ids().skip(1) {
        let response = RecoveryMessage::Response { nonce: 0, statements: Arc::default() };
        let is_local = peer.index().is_multiple_of(REGION_COUNT);
        let signer_count =
            if is_local { REGION_COUNT } else { usize::from(peer.index() < REGION_COUNT) };
        let select_feeds = |signer| FeedSelection {
            signer,
            lanes: LaneSet::ALL,
            stored_height: Height(0),
            buffered: Default::default(),
        };
        let request = RelayRequest::from(Vec::from_iter(
            committee.node_ids().take(signer_count).map(select_feeds),
        ));
        replica.handle_connected(peer);
        for message in [PeerMessage::Recovery(response), PeerMessage::RelayRequest(request)] {
            replica.handle_message(Duration::ZERO, peer, message);
        }
    }
    replica
}

fn get_consumer_name() -> ConsumerName {
    "default".parse().expect("the name is valid")
}

fn commit_deliveries(replica: &mut Replica) {
    let members = replica.get_status().members.into_iter();
    let cursor = members.map(|it| MessageId { sender: it.node, sequence: it.delivered_sequence });
    let result = replica.commit_cursor(CommitId(0), get_consumer_name(), cursor.collect());
    result.expect("the consumer is declared");
}

#[inline(never)]
fn run_replica(arguments: &Arguments, traffic: &Traffic, totals: &mut Totals) -> Log {
    // A new committee has verified no signature yet.
    let committee = &create_committee(arguments.nodes);
    committee.build_verification_tables();
    let mut replica = create_replica(committee, Duration::from_millis(arguments.interval_ms));
    let [mut decoders, mut encoders] =
        [(); 2].map(|()| vec![TipDictionary::new(committee); committee.size()]);
    let mut log = Log::new();
    for (step, bundles) in (0..).zip(traffic) {
        let now = Duration::from_micros(step * STEP_US);
        for (&peer, frames) in bundles {
            let messages = decode_frames(frames, &mut decoders[peer.index()], committee, totals);
            let handle_message = |message| replica.handle_message(now, peer, message);
            totals.time_work("cores: replica", || messages.into_iter().for_each(handle_message));
        }
        if !bundles.is_empty() || now >= replica.poll_timeout() {
            totals.time_work("cores: replica", || replica.advance(now));
        }
        if (step * STEP_US).is_multiple_of(CURSOR_INTERVAL_US) {
            commit_deliveries(&mut replica);
        }
        let records = Vec::from_iter(std::iter::from_fn(|| replica.poll_record()));
        for (_, record) in &records {
            let encoded = totals.time_work("cores: encoding", || record.encode());
            let name = match record {
                Record::Ack(_) | Record::PeerAck(_) => "logged MB/s: acks",
                Record::Batch(_) => "logged MB/s: headers",
                _ => "logged MB/s: quorums and deliveries",
            };
            totals.add_bytes(name, encoded.metadata.len());
        }
        log.extend(arguments.data_directory.is_some().then_some(records));
        replica.handle_durable(replica.durable_state().last_index());
        while let Some(output) = replica.poll_output() {
            let (receivers, outgoing) = match output {
                Output::Send(peer, outgoing) => (peer.index()..peer.index() + 1, outgoing),
                Output::Broadcast(outgoing) => (1..committee.size(), outgoing),
                _ => continue,
            };
            totals.add_amount("sent frames/s", receivers.len() as f64);
            let Outgoing::Message(PeerMessage::Ack(ack)) = outgoing else { continue };
            for encoder in &mut encoders[receivers] {
                let encoded = totals.time_work("cores: encoding", || encoder.encode_ack(&ack));
                totals.add_bytes("sent MB/s: acks", encoded.size_bytes());
            }
        }
    }
    totals.add_amount("signatures/s", committee.count_verified_signatures() as f64);
    let delivered_heights = replica.durable_state().delivered_heights();
    totals.add_amount("delivered batches/s", delivered_heights.map(|it| it.0 as f64).sum());
    log
}

fn decode_frames(
    frames: &[Frame],
    dictionary: &mut TipDictionary,
    committee: &Committee,
    totals: &mut Totals,
) -> Vec<PeerMessage> {
    totals.add_amount("received frames/s", frames.len() as f64);
    for frame in frames {
        match frame {
            Frame::Batch(bytes) => totals.add_bytes("received MB/s: batches", bytes.len()),
            Frame::CompactAck(bytes) => totals.add_bytes("received MB/s: acks", bytes.len()),
        }
    }
    let bundle = frames.iter().map(|frame| match frame {
        Frame::Batch(bytes) => UnverifiedMessage::Frame(bytes.clone()),
        Frame::CompactAck(bytes) => {
            UnverifiedMessage::Ack(dictionary.decode_ack(bytes).expect("the stream is valid"))
        }
    });
    let decode_bundle = || PeerMessage::decode_bundle(bundle, committee);
    totals
        .time_work("cores: decoding and verification", decode_bundle)
        .expect("the frames are valid")
}
