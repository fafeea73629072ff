//! Prints what one real node process costs in a committee of any size. This process plays all of its
//! peers over TLS, from traffic that is signed beforehand, and a subscriber that commits its cursor.
//! `docs/design/performance.md` has the commands.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use parking_lot::Mutex;
use procfs::process::{Process, Task};
use rivenhall_api::tls::{create_config_builder, load_certificate_chain, load_private_key};
use rivenhall_api::{CommitteeFile, Profile, load_toml};
use rivenhall_client::{Client, SubscribeOptions};
use rivenhall_node::process::NodeProcess;
use rivenhall_node::provision::{ClusterPlan, PORTS_PER_NODE, generate_cluster, reserve_ports};
use rivenhall_node::{NodeConfig, load_signing_key};
use rivenhall_protocol::{
    Ack, AckDecoder, AckEncoder, BATCH_TAG, Committee, MessageId, NodeId, NodeLoad, PeerMessage,
    RecoveryMessage,
};
use rivenhall_simulation::synthetic::{
    Frame, OWN_NODE, PeerHistory, Regions, STEP, SyntheticLoad, create_echo,
};
use rivenhall_testbed::starve_cores;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;

/// glibc takes a tenth of a core to search the heap that the generated frames leave behind.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The kinds of frames in the peer stream.
const MESSAGE: u8 = 0;
const PING: u8 = 1;
const PONG: u8 = 2;
const KEEPALIVE: u8 = 3;
const COMPACT_ACK: u8 = 4;
const TIMESTAMP: u8 = 5;
/// The wire version and the committee digest, which the node ID follows.
const HELLO_PREFIX_BYTES: usize = 36;
const SUBSCRIBER_NAME: &str = "subscriber";
const IDLE_DURATION: Duration = Duration::from_secs(3);
/// Prime, so that the sample visits every position in a batch.
const SAMPLE_STRIDE: u64 = 101;

#[derive(Parser)]
struct Arguments {
    node_binary: PathBuf,
    #[command(flatten)]
    load: SyntheticLoad,
    #[arg(long, default_value = "20GiB")]
    disk_budget: bytesize::ByteSize,
    /// Start the node as if this many shared the machine
    #[arg(long, default_value_t = 1)]
    local_node_count: usize,
    /// Connect the subscriber through a Unix socket instead of TLS
    #[arg(long)]
    unix_socket: bool,
    /// Leave the node and its subscriber this percentage of one core during the load. Needs root
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..100))]
    core_percent: Option<u32>,
    /// The first of three ports per node [default: reserved among those for tests]
    #[arg(long)]
    base_port: Option<u16>,
    /// With --core-percent, the number of cores that each leave that percentage
    #[arg(long, default_value_t = 1)]
    core_count: usize,
    /// Push none of this many seconds of traffic before the load phase, so that the node starts it behind
    #[arg(long, default_value_t = 0)]
    backlog_seconds: u32,
    /// The length of the first phase, in percent of the pushed traffic. The last phase has 10
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u8).range(..90))]
    warm_up_percent: u8,
}

/// As the node sees them.
#[derive(Default)]
struct Counters {
    received_frames: AtomicU64,
    received_bytes: AtomicU64,
    sent_frames: AtomicU64,
    sent_bytes: AtomicU64,
    delivered_messages: AtomicU64,
    /// The step of the generated traffic that has been sent or skipped last.
    step: AtomicU64,
    /// The step in which the subscriber has read a sampled message, and its ID.
    arrivals: Mutex<Vec<(u64, MessageId)>>,
}

#[derive(Clone)]
struct MockPeer {
    committee: Arc<Committee>,
    history: Arc<PeerHistory>,
    counters: Arc<Counters>,
    /// Bounded by the generated load. Backpressure would lower the rate that is offered to the node.
    writes: mpsc::UnboundedSender<Vec<u8>>,
    started_at: Instant,
    /// The node's load and write interval, by its last update to any peer.
    node_state: Arc<Mutex<(NodeLoad, Duration)>>,
}

impl MockPeer {
    fn send_frames(&self, frames: impl IntoIterator<Item = (u8, Bytes)>) {
        let mut bytes = encode_header(TIMESTAMP, self.started_at.elapsed().as_millis() as u32);
        for (kind, body) in frames {
            bytes.extend(encode_header(kind, body.len() as u32));
            bytes.extend_from_slice(&body);
            self.counters.received_frames.fetch_add(1, Relaxed);
        }
        self.counters.received_bytes.fetch_add(bytes.len() as u64, Relaxed);
        // The connection's task reports its failure.
        let _ = self.writes.send(bytes);
    }

    fn send_message(&self, message: PeerMessage) {
        self.send_frames([(MESSAGE, message.encode().to_frame())]);
    }

    async fn serve_connection(
        self,
        config: NodeConfig,
        mut writes: mpsc::UnboundedReceiver<Vec<u8>>,
    ) -> Result<()> {
        let chain = load_certificate_chain(&config.tls.certificate)?;
        let tls = create_config_builder(rustls::ServerConfig::builder_with_provider)
            .with_no_client_auth()
            .with_single_cert(chain, load_private_key(&config.tls.key)?)?;
        let (socket, _) = TcpListener::bind(config.listen.peer).await?.accept().await?;
        socket.set_nodelay(true)?;
        let mut stream = TlsAcceptor::from(Arc::new(tls)).accept(socket).await?;
        let mut hello = [0; HELLO_PREFIX_BYTES + size_of::<NodeId>()];
        stream.read_exact(&mut hello).await?;
        hello[HELLO_PREFIX_BYTES..].copy_from_slice(&config.node_id.0.to_be_bytes());
        // The hello ends with the software version, after its length, and two protocol versions.
        let size_bytes = stream.read_u8().await?;
        let mut versions = vec![0; usize::from(size_bytes) + 2 * size_of::<u32>()];
        stream.read_exact(&mut versions).await?;
        stream.write_all(&[&hello[..], &[size_bytes], &versions].concat()).await?;
        let (reader, mut writer) = tokio::io::split(stream);
        let write_frames = async {
            let interval = Duration::from_secs(2) * self.committee.period_factor().div_ceil(2);
            let create_keepalive = |_| Some(encode_header(KEEPALIVE, 0));
            while let Some(bytes) =
                timeout(interval, writes.recv()).await.unwrap_or_else(create_keepalive)
            {
                writer.write_all(&bytes).await?;
                writer.flush().await?;
            }
            Ok(())
        };
        tokio::try_join!(self.read_frames(reader), write_frames).map(drop)
    }

    async fn read_frames(&self, mut reader: impl AsyncRead + Unpin) -> Result<()> {
        loop {
            let (kind, value) = (reader.read_u8().await?, reader.read_u32().await?);
            match kind {
                PING => self.writes.send(encode_header(PONG, value))?,
                MESSAGE | COMPACT_ACK => {
                    let mut body = vec![0; value as usize];
                    reader.read_exact(&mut body).await?;
                    self.counters.sent_frames.fetch_add(1, Relaxed);
                    self.counters.sent_bytes.fetch_add(value.into(), Relaxed);
                    // Decoding would verify every relayed batch.
                    if kind == MESSAGE && body[0] != BATCH_TAG {
                        self.handle_message(PeerMessage::decode(body.into(), &self.committee)?);
                    }
                }
                _ => {}
            }
        }
    }

    fn handle_message(&self, message: PeerMessage) {
        if let PeerMessage::Link(update) = &message {
            let write_interval = Duration::from_millis(update.write_interval_ms.into());
            *self.node_state.lock() = (update.load, write_interval);
        }
        create_echo(&message).into_iter().for_each(|echo| self.send_message(echo));
        for frame in self.history.answer_request(&message, self.counters.step.load(Relaxed)) {
            self.send_frames([(MESSAGE, frame.to_frame())]);
        }
        if let PeerMessage::Recovery(RecoveryMessage::Request { nonce }) = message {
            let response = RecoveryMessage::Response { nonce, statements: Arc::default() };
            self.send_message(PeerMessage::Recovery(response));
        }
    }
}

/// R6: what the peers do for a congested node. They skip it as an exit and entry, and write less often,
/// with only the newest ack of each signer. R5: to a node that is behind, each pushes only its own acks.
struct Links {
    regions: Regions,
    peers: Vec<MockPeer>,
    /// These three are indexed by node. The decoders read the generated streams.
    decoders: Vec<AckDecoder>,
    encoders: Vec<AckEncoder>,
    written_at: Vec<Instant>,
    writes: BTreeMap<NodeId, (Vec<Bytes>, BTreeMap<NodeId, Ack>)>,
}

impl Links {
    fn queue_step(&mut self, bundles: BTreeMap<NodeId, Vec<Frame>>, is_skipped: bool) {
        let load = if is_skipped { NodeLoad::Behind } else { self.peers[0].node_state.lock().0 };
        for (source, frames) in bundles {
            let select_peer = |signer, is_batch| {
                let is_relayed = !self.regions.is_local(source) || (is_batch && signer == source);
                let substitute = self.regions.find_substitute(signer, self.written_at.len());
                match load {
                    NodeLoad::Behind => signer,
                    NodeLoad::Congested if is_relayed => substitute,
                    _ => source,
                }
            };
            for frame in frames {
                match frame {
                    Frame::Batch(..) if load == NodeLoad::Behind => {}
                    Frame::Batch(signer, body) => {
                        self.writes.entry(select_peer(signer, true)).or_default().0.push(body);
                    }
                    Frame::CompactAck(body) => {
                        let ack = self.decoders[source.index()].decode_ack(&body);
                        let ack = ack.expect("the generated stream is valid");
                        let write = self.writes.entry(select_peer(ack.signer(), false));
                        write.or_default().1.insert(ack.signer(), ack);
                    }
                }
            }
        }
    }

    fn send_writes(&mut self, now: Instant) {
        let write_interval = self.peers[0].node_state.lock().1;
        let is_due =
            |peer: &NodeId, _: &mut _| self.written_at[peer.index()] + write_interval <= now;
        for (peer, (batches, acks)) in Vec::from_iter(self.writes.extract_if(.., is_due)) {
            let encoder = &mut self.encoders[peer.index()];
            let acks = acks.values().map(|ack| (COMPACT_ACK, encoder.encode_ack(ack).to_frame()));
            let batches = batches.into_iter().map(|body| (MESSAGE, body));
            self.peers[peer.index() - 1].send_frames(batches.chain(acks));
            self.written_at[peer.index()] = now;
        }
    }
}

fn encode_header(kind: u8, value: u32) -> Vec<u8> {
    [&[kind], &value.to_be_bytes()[..]].concat()
}

struct Meter {
    process: Process,
    client: Client,
    counters: Arc<Counters>,
    /// Each sender's messages per second.
    sender_rates: Vec<f64>,
}

impl Meter {
    async fn read_totals(&self) -> Result<[(&'static str, f64); 7]> {
        let (stat, counters) = (self.process.stat()?, &self.counters);
        let read_counter = |counter: &AtomicU64| counter.load(Relaxed) as f64;
        Ok([
            ("cores", (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64),
            ("signatures/s", self.client.get_status().await?.verified_signature_count as f64),
            ("received frames/s", read_counter(&counters.received_frames)),
            ("received MB/s", read_counter(&counters.received_bytes) / 1e6),
            ("sent frames/s", read_counter(&counters.sent_frames)),
            ("sent MB/s", read_counter(&counters.sent_bytes) / 1e6),
            ("delivered messages/s", read_counter(&counters.delivered_messages)),
        ])
    }

    /// The CPU nanoseconds of the node's threads and of the subscriber, by name.
    fn read_thread_times(&self) -> Result<BTreeMap<String, u64>> {
        let mut times = BTreeMap::new();
        let is_subscriber = |task: &Task| task.stat().is_ok_and(|it| it.comm == SUBSCRIBER_NAME);
        let subscriber = Process::myself()?.tasks()?.flatten().filter(is_subscriber);
        for task in self.process.tasks()?.flatten().skip(1).chain(subscriber) {
            if let (Ok(stat), Ok(schedule)) = (task.stat(), task.schedstat()) {
                *times.entry(stat.comm).or_default() += schedule.sum_exec_runtime;
            }
        }
        Ok(times)
    }

    async fn print_rates(&self, phase: &str, work: impl Future<Output = ()>) -> Result<()> {
        let (start_totals, started_at) = (self.read_totals().await?, Instant::now());
        let start_times = self.read_thread_times()?;
        work.await;
        let end_times = self.read_thread_times()?;
        let (end_totals, seconds) = (self.read_totals().await?, started_at.elapsed().as_secs_f64());
        print!("{phase}: peak memory {} MiB", self.process.status()?.vmhwm.unwrap_or(0) >> 10);
        for ((name, end), (_, start)) in end_totals.into_iter().zip(start_totals) {
            print!(", {:.3} {name}", (end - start) / seconds);
        }
        let arrivals = std::mem::take(&mut *self.counters.arrivals.lock());
        if !arrivals.is_empty() {
            let mut latencies_ms = Vec::from_iter(arrivals.iter().map(|&(step, id)| {
                let sent_at_s = id.sequence.0 as f64 / self.sender_rates[id.sender.index()];
                (1e3 * (STEP.as_secs_f64() * step as f64 - sent_at_s)) as u64
            }));
            latencies_ms.sort_unstable();
            let [p50, p99] = [50, 99].map(|it| latencies_ms[latencies_ms.len() * it / 100]);
            print!(", p50 {p50} ms, p99 {p99} ms\n  µs per message:");
            let message_count = end_totals[6].1 - start_totals[6].1;
            for (name, end_ns) in end_times {
                let time_ns = end_ns.saturating_sub(start_times.get(&name).copied().unwrap_or(0));
                print!(" {name} {:.2}", time_ns as f64 / 1e3 / message_count);
            }
        }
        println!();
        Ok(())
    }
}

/// On a thread of its own, which can share the node's core.
#[tokio::main(flavor = "current_thread")]
async fn read_messages(
    profile_path: PathBuf,
    cores: Option<CpuSet>,
    counters: Arc<Counters>,
) -> Result<()> {
    cores.map_or(Ok(()), |cores| sched_setaffinity(None, &cores))?;
    let client = Client::connect(&profile_path).await?;
    let consumer = client.open_consumer("default".parse()?, Duration::MAX).await?;
    let options = SubscribeOptions { timeout: Duration::MAX, ..SubscribeOptions::default() };
    let mut subscription = client.subscribe(options)?;
    loop {
        let messages = subscription.read_batch().await?;
        let (step, ids) = (counters.step.load(Relaxed), messages.iter().map(|it| it.id()));
        let sampled = ids.filter(|id| id.sequence.0.is_multiple_of(SAMPLE_STRIDE));
        counters.arrivals.lock().extend(sampled.map(|id| (step, id)));
        counters.delivered_messages.fetch_add(messages.len() as u64, Relaxed);
        consumer.commit(subscription.cursor())?;
    }
}

/// Moves `node` to `core_count` of this process's cores, and this process off them. Returns those cores.
fn isolate_node(node: &Process, core_count: usize) -> Result<CpuSet> {
    let (mut own_cores, mut node_cores) = (sched_getaffinity(None)?, CpuSet::new());
    for _ in 0..core_count {
        let core = (0..CpuSet::MAX_CPU).rfind(|&core| own_cores.is_set(core)).context("no core")?;
        own_cores.unset(core);
        node_cores.set(core);
    }
    for (process, cores) in [(&Process::myself()?, &own_cores), (node, &node_cores)] {
        for task in process.tasks()? {
            sched_setaffinity(Pid::from_raw(task?.tid), cores)?;
        }
    }
    Ok(node_cores)
}

#[tokio::main(flavor = "current_thread")]
async fn starve_node(cores: CpuSet, core_percent: u32, duration: Duration) -> Result<()> {
    sched_setaffinity(None, &cores)?;
    starve_cores(100 - core_percent, std::time::Instant::now() + duration).await
}

/// Returns the task's result, which does not keep the process from ending.
async fn run_on_thread(
    name: &str,
    task: impl FnOnce() -> Result<()> + Send + 'static,
) -> Result<()> {
    let (sender, result) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name(name.into()).spawn(move || sender.send(task()))?;
    result.await?
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let Arguments {
        node_binary,
        load,
        disk_budget,
        local_node_count,
        unix_socket,
        core_percent,
        base_port,
        core_count,
        backlog_seconds,
        warm_up_percent,
    } = Arguments::parse();
    let regions: Regions = toml::from_str(include_str!("../../../data/regions.toml"))?;
    let (directory, node_count) = (tempfile::tempdir()?, usize::from(load.nodes));
    let ports =
        base_port.is_none().then(|| reserve_ports(node_count * PORTS_PER_NODE)).transpose()?;
    let first_port = ports.as_ref().map(|it| it.first_port()).or(base_port).expect("one is given");
    let mut plan = ClusterPlan::new_local(node_count, 2, first_port)?;
    plan.storage.disk_budget = Some(disk_budget);
    plan.protocol.ack_interval = Some(Duration::from_millis(load.interval_ms));
    (0..).zip(&mut plan.nodes).for_each(|(index, node)| node.region = regions.format_name(index));
    let layout = generate_cluster(&plan, directory.path())?;
    let committee = Arc::new(CommitteeFile::load_with_committee(layout.committee_path())?.1);
    let configs = committee.node_ids().map(|node| NodeConfig::load(layout.node_config_path(node)));
    let configs = configs.collect::<Result<Vec<_>, _>>()?;
    let keys = configs.iter().map(|config| load_signing_key(&config.signing_key));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    let (steps, history) = load.generate_steps(&committee, &keys, &regions);
    let (sender_rates, history) = (history.compute_sender_rates(load.seconds), Arc::new(history));

    let (counters, mut tasks, mut peers) = (Arc::<Counters>::default(), JoinSet::new(), Vec::new());
    let node_state = Arc::<Mutex<_>>::default();
    for config in &configs[1..] {
        // Bounded by the frames of `steps`, which are in memory already, and one pong per ping.
        let (writes, receiver) = mpsc::unbounded_channel();
        let peer = MockPeer {
            committee: committee.clone(),
            history: history.clone(),
            counters: counters.clone(),
            writes,
            started_at: Instant::now(),
            node_state: node_state.clone(),
        };
        tasks.spawn(peer.clone().serve_connection(config.clone(), receiver));
        peers.push(peer);
    }
    let (config_path, started_at) = (layout.node_config_path(OWN_NODE), Instant::now());
    let profile_path = layout.node_profile_path(OWN_NODE);
    if unix_socket {
        let socket_path = directory.path().join("socket");
        let text = std::fs::read_to_string(&config_path)?;
        std::fs::write(&config_path, format!("grpc_socket = {socket_path:?}\n{text}"))?;
        let mut profile: Profile = load_toml(&profile_path)?;
        profile.endpoints[0].set_socket_path(&socket_path);
        profile.save(&profile_path)?;
    }
    let log_path = directory.path().join("node.log");
    let node = NodeProcess::spawn(
        &mut tokio::process::Command::new(&node_binary),
        &config_path,
        &log_path,
        configs[0].listen.http,
        local_node_count,
    )?;
    while counters.received_frames.load(Relaxed) < 2 * peers.len() as u64 {
        let log = std::fs::read_to_string(&log_path)?;
        ensure!(started_at.elapsed().as_secs() < 30, "the node has not connected:\n{log}");
        sleep(Duration::from_millis(50)).await;
    }
    let process = Process::new(node.pid().context("the node has exited")?.cast_signed())?;
    let client = Client::connect(&profile_path).await?;
    let node_cores = core_percent.map(|_| isolate_node(&process, core_count)).transpose()?;
    let subscriber_counters = counters.clone();
    tasks.spawn(run_on_thread(SUBSCRIBER_NAME, move || {
        read_messages(profile_path, node_cores, subscriber_counters)
    }));
    let meter = Meter { process, client, counters, sender_rates };
    let cpu_seconds = meter.read_totals().await?[0].1;
    println!("connected after {:.1?} and {cpu_seconds} s of CPU", started_at.elapsed());

    let backlog = Duration::from_secs(backlog_seconds.into());
    let skipped_count = backlog.div_duration_f64(STEP) as usize;
    let step_count = steps.len().checked_sub(skipped_count);
    let step_count = step_count.context("--backlog-seconds exceeds --seconds")?;
    let mut started_at = Instant::now();
    let mut steps = (0..).zip(steps);
    let mut links = Links {
        regions,
        peers,
        decoders: vec![AckDecoder::new(&committee); node_count],
        encoders: vec![AckEncoder::new(&committee); node_count],
        written_at: vec![started_at; node_count],
        writes: BTreeMap::new(),
    };
    let warm_up_count = step_count * usize::from(warm_up_percent) / 100;
    let load_count = step_count * 9 / 10 - warm_up_count;
    for (phase, count) in [("warm-up", warm_up_count), ("load", load_count), ("end", step_count)] {
        if phase == "load" {
            steps.by_ref().take(skipped_count).for_each(|(_, it)| links.queue_step(it, true));
            let next_index = (warm_up_count + skipped_count) as u32;
            started_at = Instant::now() - STEP * next_index;
        }
        if let ("load", Some(cores), Some(percent)) = (phase, node_cores, core_percent) {
            tasks.spawn(run_on_thread("starvation", move || {
                starve_node(cores, percent, STEP * count as u32)
            }));
        }
        let send_steps = async {
            for (index, bundles) in steps.by_ref().take(count) {
                sleep_until(started_at + STEP * index).await;
                meter.counters.step.store(index.into(), Relaxed);
                links.queue_step(bundles, false);
                links.send_writes(started_at + STEP * index);
            }
        };
        meter.print_rates(phase, send_steps).await?;
    }
    meter.print_rates("idle", sleep(IDLE_DURATION)).await?;
    std::iter::from_fn(|| tasks.try_join_next()).try_for_each(|result| result?)
}
