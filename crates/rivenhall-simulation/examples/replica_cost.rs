//! Prints what one node pays for its peers' traffic, without sockets and TLS. The traffic is signed
//! beforehand, with the timing of `data/regions.toml`, and arrives through regional relays.
//! `docs/design/performance.md` has the commands.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use rivenhall_protocol::*;
use rivenhall_simulation::synthetic::{
    Frame, OWN_NODE, Regions, STEP, Steps, SyntheticLoad, create_echo,
};
use rivenhall_storage::{
    Maintainer, OsFileSystem, StorageError, StoreOptions, format_store, open_store,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// As under disk pressure.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
/// The client's consumer commits its cursor this often.
const CURSOR_INTERVAL_US: u128 = 50_000;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    load: SyntheticLoad,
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

/// The records that the node appends in each step.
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
    let committee = create_committee(arguments.load.nodes);
    let keys = Vec::from_iter(committee.node_ids().map(create_key));
    let (traffic, _) = arguments.load.generate_steps(&committee, &keys, &load_regions());
    let seconds = arguments.load.seconds as f64;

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
        let run = || run_store(&arguments, &log, OsFileSystem::create(&path)?, is_member_absent);
        // `log` has fragmented this thread's heap, which makes allocations slower than a node's.
        std::thread::scope(|scope| scope.spawn(run).join().expect("the store does not panic"))?;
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
    let (committee, file_system) = (create_committee(arguments.load.nodes), Arc::new(file_system));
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
    let intervals = log.chunks((MAINTENANCE_INTERVAL.as_micros() / STEP.as_micros()) as usize);
    for (index, interval) in (0..).zip(intervals) {
        let phase = if report.retired_index.0 == 0 { "first pass" } else { "recycling" };
        let [commit_samples, maintenance_samples] = samples.entry(phase).or_default();
        interval.iter().flatten().for_each(|(_, record)| state.apply(record));
        let start_cpu_s = read_cpu_seconds();
        for steps in interval.chunks(arguments.commit_steps.into()) {
            writer.commit(steps.concat())?;
        }
        commit_samples.push(read_cpu_seconds() - start_cpu_s);

        let released = state.released_heights().clone();
        let mut request = MaintenanceRequest {
            now: index * MAINTENANCE_INTERVAL,
            last_index: state.last_index(),
            stable: if is_member_absent { Default::default() } else { released.clone() },
            quorum_delivered: released.clone(),
            correctable: released.clone(),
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

fn load_regions() -> Regions {
    toml::from_str(include_str!("../../../data/regions.toml")).expect("valid TOML")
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

/// A replica that has passed its start-up check (S2).
fn create_replica(committee: &Arc<Committee>, interval: Duration) -> Replica {
    let regions = load_regions();
    let settings = Settings {
        batch_interval: Some(interval),
        ack_interval: Some(interval),
        regions: (0..committee.size()).map(|node| regions.format_name(node)).collect(),
        consumers: [get_consumer_name()].into(),
        ..Settings::default()
    };
    let state = DurableState::new(Arc::clone(committee), OWN_NODE);
    let mut replica = Replica::new(state, create_key(OWN_NODE), settings, 0);
    for peer in committee.node_ids().skip(1) {
        let response = RecoveryMessage::Response { nonce: 0, statements: Arc::default() };
        replica.handle_connected(peer);
        replica.handle_message(Duration::ZERO, peer, PeerMessage::Recovery(response));
    }
    replica
}

fn get_consumer_name() -> ConsumerName {
    "default".parse().expect("the name is valid")
}

fn commit_deliveries(replica: &mut Replica) {
    let members = replica.status_view().get_status().members.into_iter();
    let cursor = members.map(|it| MessageId { sender: it.node, sequence: it.delivered_sequence });
    let result = replica.commit_cursor(CommitId(0), get_consumer_name(), cursor.collect());
    result.expect("the consumer is declared");
}

#[inline(never)]
fn run_replica(arguments: &Arguments, traffic: &Steps, totals: &mut Totals) -> Log {
    // A new committee has verified no signature yet.
    let committee = &create_committee(arguments.load.nodes);
    committee.build_verification_tables();
    let mut replica = create_replica(committee, Duration::from_millis(arguments.load.interval_ms));
    let mut decoders = vec![AckDecoder::new(committee); committee.size()];
    let mut encoders = vec![AckEncoder::new(committee); committee.size()];
    let mut log = Log::new();
    for (step, bundles) in (0..).zip(traffic) {
        let now = STEP * step;
        for (&peer, frames) in bundles {
            let messages = decode_frames(frames, &mut decoders[peer.index()], committee, totals);
            let handle_message = |message| replica.handle_message(now, peer, message);
            totals.time_work("cores: replica", || messages.into_iter().for_each(handle_message));
        }
        if !bundles.is_empty() || now >= replica.poll_timeout() {
            totals.time_work("cores: replica", || replica.advance(now));
        }
        if now.as_micros().is_multiple_of(CURSOR_INTERVAL_US) {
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
            let Outgoing::Message(message) = outgoing else { continue };
            if let Some(echo) = create_echo(&message) {
                let peer = NodeId(receivers.start as u16);
                totals.time_work("cores: replica", || replica.handle_message(now, peer, echo));
            }
            let PeerMessage::Ack(ack) = message else { continue };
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
    decoder: &mut AckDecoder,
    committee: &Committee,
    totals: &mut Totals,
) -> Vec<PeerMessage> {
    totals.add_amount("received frames/s", frames.len() as f64);
    for frame in frames {
        match frame {
            Frame::Batch(_, bytes) => totals.add_bytes("received MB/s: batches", bytes.len()),
            Frame::CompactAck(bytes) => totals.add_bytes("received MB/s: acks", bytes.len()),
        }
    }
    let bundle = frames.iter().map(|frame| match frame {
        Frame::Batch(_, bytes) => UnverifiedMessage::Frame(bytes.clone()),
        Frame::CompactAck(bytes) => {
            UnverifiedMessage::Ack(decoder.decode_ack(bytes).expect("the stream is valid"))
        }
    });
    let decode_bundle = || PeerMessage::decode_bundle(bundle, committee);
    totals
        .time_work("cores: decoding and verification", decode_bundle)
        .expect("the frames are valid")
}
