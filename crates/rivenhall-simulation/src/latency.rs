//! A run without random faults that measures, in simulated time, the latency and traffic of
//! honest senders.
//!
//! Only a [`TcpModel`] and an [`IngressLimit`] bound bandwidth, and only a [`CpuLimit`] makes
//! computation take time.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rivenhall_protocol::{
    Counter, Counters, Cursor, Limits, Message, NodeId, SessionId, Settings, SubmissionBuilder,
};
use rivenhall_storage::{StoreOptions, StoreReader};

use crate::config::Config;
use crate::faults::liars;
use crate::liar::Coalition;
use crate::machine;
use crate::network::{self, Traffic};
use crate::random::{MILLISECOND, Random, SECOND};
use crate::tcp::TcpModel;
use crate::world::World;

/// Every node has finished its start-up check (S2) by then.
const LOAD_START: Duration = SECOND;
/// When the transport closes a silent connection.
const DISCONNECT_DELAY: Duration = Duration::from_secs(5);
const FLOOD_QUEUE_BYTES: usize = 256 << 10;
const RETRY_INTERVAL_MS: u32 = 100;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct LatencyRun {
    pub settings: Settings,
    /// By source and destination node.
    pub round_trips: Vec<Vec<Duration>>,
    /// Its start times count from the start of the load.
    pub coalition: Coalition,
    /// The mean time between two messages of each node, lying or not.
    pub message_interval: Duration,
    /// The size of each node's payloads. The nodes beyond its end send one byte.
    pub payload_sizes: Vec<usize>,
    /// One byte counts as this many in the CPU's costs and in the limits, which saves memory.
    pub byte_scale: Option<u32>,
    /// Payloads are `burst_factor` times as large during this time since the start of the load.
    pub burst_period: Range<Duration>,
    pub burst_factor: usize,
    /// If set, only this node bursts, and only while its queue is short, like a client with a window.
    pub flooding_node: Option<NodeId>,
    /// Their messages and deliveries do not count.
    pub unmeasured_nodes: Vec<NodeId>,
    /// Whether a message completes with its confirmation (B9), instead of when it is shown (B10).
    pub awaits_confirmation: bool,
    pub outage: Outage,
    pub tcp_model: Option<TcpModel>,
    pub ingress_limits: Vec<IngressLimit>,
    pub cpu_limits: Vec<CpuLimit>,
    pub disk_limits: Vec<DiskLimit>,
    /// Of each node, divided by `byte_scale`. The ranges are then as large as it allows.
    pub disk_budget_bytes: Option<u64>,
    pub duration: Duration,
}

/// Pairs of nodes that cannot reach each other.
#[derive(Clone, Default)]
pub struct Outage {
    pub links: Vec<(NodeId, NodeId)>,
    /// Since the start of the load.
    pub period: Range<Duration>,
}

/// The rate at which a node receives batch bodies, until its next limit starts.
#[derive(Clone, Copy)]
pub struct IngressLimit {
    pub node: NodeId,
    /// Since the start of the load.
    pub starts_at: Duration,
    pub bytes_per_second: u32,
}

/// The same for the rate at which a node writes its log.
pub type DiskLimit = IngressLimit;

/// The cores that a node's machine can use, until its next limit starts.
#[derive(Clone, Copy)]
pub struct CpuLimit {
    pub node: NodeId,
    /// Since the start of the load.
    pub starts_at: Duration,
    pub core_count: f64,
}

pub struct Measurement {
    pub completions: Vec<Completion>,
    /// Of all nodes, for each second of the load.
    pub traffic: Vec<Traffic>,
    /// After each second of the load, the most messages of node 0 that a node has not delivered.
    pub max_backlogs: Vec<u64>,
    /// After each second of the load, the counters of each honest node.
    pub counters: Vec<Vec<Counters>>,
}

impl Measurement {
    /// The increase of `counter` at all honest nodes during one second of the load.
    pub fn count_events(&self, counter: Counter, second: usize) -> u64 {
        let sum_counts =
            |it: usize| self.counters[it].iter().map(|it| it.get(counter)).sum::<u64>();
        sum_counts(second) - second.checked_sub(1).map_or(0, sum_counts)
    }
}

/// One message of an honest sender.
#[derive(Clone, Copy, Debug)]
pub struct Completion {
    /// Since the start of the load.
    pub published_at: Duration,
    /// Until the last honest node has delivered it.
    pub latency: Duration,
}

/// The nearest-rank 99th percentile. Panics if there is no completion.
pub fn compute_p99<'a>(completions: impl IntoIterator<Item = &'a Completion>) -> Duration {
    let mut latencies: Vec<_> = completions.into_iter().map(|it| it.latency).collect();
    latencies.sort_unstable();
    latencies[(latencies.len() * 99).div_ceil(100) - 1]
}

impl LatencyRun {
    /// Every node sends one batch and one ack per `interval`. `regions` has each node's region.
    pub fn with_regions(
        regions: &[usize],
        get_round_trip_ms: impl Fn(usize, usize) -> u64,
        interval: Duration,
    ) -> Self {
        let list_round_trips = |&source| {
            regions.iter().map(|&it| Duration::from_millis(get_round_trip_ms(source, it))).collect()
        };
        Self {
            settings: Settings {
                batch_interval: Some(interval),
                ack_interval: Some(interval),
                regions: regions.iter().map(usize::to_string).collect(),
                ..Settings::default()
            },
            round_trips: regions.iter().map(list_round_trips).collect(),
            message_interval: interval,
            ..Self::default()
        }
    }

    /// Panics if a promise is broken, or an honest sender's message does not complete.
    pub fn measure_load(&self) -> Measurement {
        let world = &mut self.create_world();
        let load_end = LOAD_START + self.duration;
        let mut publishers: Vec<_> = world.committee.node_ids().map(Publisher::new).collect();
        let (mut completions, mut traffic, mut max_backlogs) = (Vec::new(), Vec::new(), Vec::new());
        let mut counters = Vec::new();
        world.run_for(LOAD_START);
        while world.now < load_end || publishers.iter().any(|it| !it.publish_times.is_empty()) {
            assert!(world.now < load_end + DRAIN_TIMEOUT, "an honest chain is stalled");
            for publisher in &mut publishers {
                if (publisher.next_publish_at..load_end).contains(&world.now) {
                    publisher.publish_message(world, self);
                }
                publisher.collect_completions(world, self, &mut completions);
                if world.now.subsec_millis().is_multiple_of(RETRY_INTERVAL_MS) {
                    publisher.retry_refused_messages(world);
                }
            }
            world.run_for(MILLISECOND);
            if world.now <= load_end && world.now.subsec_millis() == 0 {
                traffic.push(std::mem::take(&mut world.network.traffic));
                max_backlogs.push(publishers[0].count_incomplete(world, self, &[]));
                let processes = world.list_honest_machines().filter_map(|it| it.process.as_ref());
                counters.push(
                    processes.map(|it| it.replica.status_view().counters().clone()).collect(),
                );
            }
        }
        Measurement { completions, traffic, max_backlogs, counters }
    }

    fn create_world(&self) -> World {
        let mut random = Random::seed_from_u64(self.coalition.seed);
        let mut config = Config {
            nodes_per_firm: 1,
            faulty_nodes: self.coalition.members.iter().copied().collect(),
            limits: Limits::default(),
            settings: self.settings.clone(),
            // Spares of the default size would take most of the time and memory of a run.
            store_options: StoreOptions { segment_bytes: 64 << 20, ..StoreOptions::default() },
            max_sync_time: 2 * MILLISECOND,
            fault_duration: Duration::ZERO,
            ..Config::draw(&mut random, Some(self.round_trips.len()))
        };
        let byte_scale = self.byte_scale.inspect(|&scale| config.divide_sizes(scale));
        if let Some(budget_bytes) = self.disk_budget_bytes {
            config.store_options.disk_budget_bytes = budget_bytes;
            config.store_options.replay_retention = StoreOptions::default().replay_retention;
            config.limits.range_bytes = budget_bytes as usize / (8 * config.node_count);
        }
        let mut world = World::new(config, random, false);
        world.network.has_false_timestamps = false;
        world.network.tcp_model = self.tcp_model;
        for (links, round_trips) in world.network.links.iter_mut().zip(&self.round_trips) {
            for (link, &round_trip) in links.iter_mut().zip(round_trips) {
                link.latency = round_trip / 2;
            }
        }
        let mut coalition = self.coalition.clone();
        coalition.behaviors.values_mut().for_each(|start| *start += LOAD_START);
        liars::start_coalition(&mut world, &coalition);
        (0..world.machines.len()).for_each(|index| machine::start_process(&mut world, index));
        self.outage.schedule_events(&mut world);
        for &IngressLimit { node, starts_at, bytes_per_second } in &self.ingress_limits {
            world.schedule(LOAD_START + starts_at, move |world| {
                let ingress = world.network.ingresses.entry(node.index()).or_default();
                ingress.bytes_per_second = Some(bytes_per_second);
            });
        }
        for &DiskLimit { node, starts_at, bytes_per_second } in &self.disk_limits {
            world.schedule(LOAD_START + starts_at, move |world| {
                world.machines[node.index()].disk_bytes_per_second = Some(bytes_per_second);
            });
        }
        for &CpuLimit { node, starts_at, core_count } in &self.cpu_limits {
            world.schedule(LOAD_START + starts_at, move |world| {
                let ingress = world.network.ingresses.entry(node.index()).or_default();
                (ingress.cpu.core_count, ingress.cpu.byte_scale) = (Some(core_count), byte_scale);
            });
        }
        world
    }
}

impl Outage {
    fn schedule_events(&self, world: &mut World) {
        let Range { start, end } = self.period;
        for (machine, other) in self.links.iter().map(|link| (link.0.index(), link.1.index())) {
            for (time, partition_count) in [(start, 1), (end, 0)] {
                world.schedule(LOAD_START + time, move |world| {
                    world.network.links[machine][other].partition_count = partition_count;
                    world.network.links[other][machine].partition_count = partition_count;
                });
            }
        }
        for machine in BTreeSet::from_iter(self.links.iter().map(|link| link.0.index())) {
            for time in [start + DISCONNECT_DELAY, end + MILLISECOND] {
                world.schedule(LOAD_START + time, move |world| {
                    network::schedule_reconnection(world, machine, 100 * MILLISECOND);
                });
            }
        }
    }
}

/// The only producer of one node, so its numbers equal the chain's sequences.
struct Publisher {
    node: NodeId,
    next_publish_at: Duration,
    /// Of every message so far.
    payload_sizes: Vec<usize>,
    /// Of an honest node's messages that are not complete yet.
    publish_times: VecDeque<Duration>,
}

impl Publisher {
    fn new(node: NodeId) -> Self {
        Self {
            node,
            next_publish_at: LOAD_START,
            payload_sizes: Vec::new(),
            publish_times: VecDeque::new(),
        }
    }

    fn publish_message(&mut self, world: &mut World, run: &LatencyRun) {
        let interval = world.random.random_range(Duration::ZERO..2 * run.message_interval);
        let machine = &world.machines[self.node.index()];
        let is_measured = !machine.is_faulty && !run.unmeasured_nodes.contains(&self.node);
        self.publish_times.extend(is_measured.then_some(world.now));
        let size_bytes = run.payload_sizes.get(self.node.index()).unwrap_or(&1);
        let has_capacity = || {
            machine.process.as_ref().is_some_and(|it| {
                it.replica.status_view().get_status().queued_bytes < FLOOD_QUEUE_BYTES
            })
        };
        let is_bursting = run.burst_period.contains(&(world.now - LOAD_START))
            && run.flooding_node.is_none_or(|node| node == self.node && has_capacity());
        let factor = if is_bursting { run.burst_factor } else { 1 };
        // What exceeds the largest payload is sent in more messages.
        let part_count =
            (factor * size_bytes).div_ceil(world.committee.limits().max_payload_bytes).max(1);
        self.next_publish_at += interval / part_count as u32;
        self.payload_sizes.push(factor * size_bytes / part_count);
        self.submit_message(world, self.payload_sizes.len() - 1);
    }

    /// C2 refuses a backlog, which leaves the node with nothing queued or undelivered.
    fn retry_refused_messages(&self, world: &mut World) {
        let process = world.machines[self.node.index()].process_id().expect("no process stops");
        let status = world.get_process(process).replica.status_view().get_status();
        let chain = &status.members[self.node.index()];
        let indexes = chain.delivered_sequence.0 as usize..self.payload_sizes.len();
        if status.queued_bytes == 0
            && chain.stored_height == chain.delivered_height
            && !indexes.is_empty()
        {
            world.pass_input(process, |replica, _| replica.close_session(SessionId(0)));
            indexes.for_each(|index| self.submit_message(world, index));
        }
    }

    fn submit_message(&self, world: &mut World, index: usize) {
        let (number, payload) = (index as u64 + 1, vec![0; self.payload_sizes[index]]);
        let process = world.machines[self.node.index()].process_id().expect("no process stops");
        let message = Message {
            producer: "load",
            producer_sequence: number,
            subject: "load",
            requires: Vec::new().into(),
            payload: &payload,
            headers: Default::default(),
        };
        let fingerprint = message.compute_fingerprint(world.committee.firm_name(self.node));
        world.history.after_cursors.insert(fingerprint, Cursor::default());
        let (producer, after) =
            (message.producer.parse().expect("the name is valid"), Cursor::default());
        let mut builder = SubmissionBuilder::new(
            &world.committee,
            self.node,
            producer,
            number,
            after,
            DRAIN_TIMEOUT,
        )
        .expect("the number is valid");
        builder.push(message.subject, Vec::new(), message.payload).expect("the message is valid");
        let submission = builder.finish().expect("there is a message");
        world.pass_input(process, |replica, _| replica.handle_submission(SessionId(0), submission));
    }

    /// The messages that an honest node outside `ignored_nodes` has not delivered.
    fn count_incomplete(&self, world: &World, run: &LatencyRun, ignored_nodes: &[NodeId]) -> u64 {
        let machines = world.list_honest_machines().filter(|it| !ignored_nodes.contains(&it.node));
        let processes = machines.filter_map(|it| it.process.as_ref());
        let get_cursor = match run.awaits_confirmation {
            true => StoreReader::get_confirmed_cursor,
            false => StoreReader::get_delivered_cursor,
        };
        let sequences = processes.map(|it| get_cursor(&it.reader).get(self.node).0);
        self.payload_sizes.len() as u64 - sequences.min().unwrap_or(0)
    }

    fn collect_completions(
        &mut self,
        world: &World,
        run: &LatencyRun,
        completions: &mut Vec<Completion>,
    ) {
        let incomplete_count = self.count_incomplete(world, run, &run.unmeasured_nodes) as usize;
        let complete_count = self.publish_times.len().saturating_sub(incomplete_count);
        completions.extend(
            self.publish_times.drain(..complete_count).map(|time| Completion {
                published_at: time - LOAD_START,
                latency: world.now - time,
            }),
        );
    }
}
