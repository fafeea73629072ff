//! One machine: its publisher, its engine, and a FIFO run queue like that of the production runtime.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rivenhall_protocol::*;

use super::connection::{Connection, Frame, Segment};
use super::log::Log;
use super::{DISK_BUDGET_BYTES, PAYLOAD_BYTES, Role, TICK_US, World, cost, create_key};
use crate::random::Random;

const SYNC_US: u64 = 2000;
const MAINTENANCE_US: u64 = 50_000;
const RETRY_DELAY_US: u64 = 200_000;
const POLLING_DELAY_MS: u32 = 500;
const INPUT_QUEUE_LENGTH: usize = 1024;
const MAX_GROUP_LENGTH: usize = 256;
const MAX_QUEUED_MESSAGE_COUNT: u64 = 4000;
/// The start is not under test.
const STARTUP_CORE_COUNT: f64 = 100.0;

#[derive(Clone, Copy)]
pub(super) enum Task {
    Read(usize),
    Write(usize),
    Engine,
}

/// Totals since the last sample.
#[derive(Clone, Default)]
pub(super) struct Usage {
    pub(super) cpu_us: f64,
    pub(super) write_count: usize,
    pub(super) sent_bytes: usize,
    pub(super) parity_bytes: usize,
    /// In real time, which includes any wait for a core.
    pub(super) engine_duration: Duration,
}

struct Commit {
    ends_at_us: u64,
    last_index: LogIndex,
    confirmed_ids: Vec<MessageId>,
}

#[derive(Default)]
pub(super) struct Publisher {
    rate_share: f64,
    /// Until the next message of a Poisson process, in messages.
    remaining_wait: f64,
    /// The intended send time of each message.
    pub(super) times_ms: Vec<u32>,
    submitted_count: u64,
    batched_count: u64,
    session: u64,
    retry_at_us: u64,
}

impl Publisher {
    fn count_submittable(&self, now_us: u64) -> u64 {
        let limit = (self.times_ms.len() as u64).min(self.batched_count + MAX_QUEUED_MESSAGE_COUNT);
        limit.saturating_sub(self.submitted_count) * u64::from(now_us >= self.retry_at_us)
    }
}

pub(super) struct Node {
    pub(super) index: usize,
    pub(super) role: Role,
    pub(super) replica: Replica,
    pub(super) log: Log,
    pub(super) publisher: Publisher,
    /// Indexed by chain.
    pub(super) confirmed_sequences: Vec<u32>,
    pub(super) usage: Usage,
    pub(super) connections: Vec<Connection>,
    pub(super) segment_count: u64,
    pub(super) run_queue: VecDeque<Task>,
    pub(super) engine_input: VecDeque<(usize, Frame)>,
    pub(super) now_us: f64,
    pub(super) random: Random,
    /// The sustained one.
    pub(super) batch_interval_us: f64,
    arrivals: BTreeMap<(u64, usize, u64), Segment>,
    blocked_readers: VecDeque<usize>,
    is_engine_queued: bool,
    core_count: f64,
    speed: f64,
    paused_until_us: u64,
    /// Separate, so that two versions of the protocol meet the same pauses.
    pause_random: Random,
    timeout_us: u64,
    polled_at_us: u64,
    commit: Option<Commit>,
    commit_started_at_us: u64,
    maintenance_at_us: Option<u64>,
}

fn create_maintenance_report() -> MaintenanceReport {
    let (capacity_bytes, free_bytes) = (DISK_BUDGET_BYTES / 32 * 31, DISK_BUDGET_BYTES / 2);
    let disk = DiskUsage { capacity_bytes, free_bytes, ..Default::default() };
    MaintenanceReport { disk, is_log_retired: true, ..Default::default() }
}

fn draw_wait(random: &mut Random) -> f64 {
    -random.random::<f64>().max(1e-9).ln()
}

impl Node {
    pub(super) fn new(index: usize, role: Role, rate_share: f64, world: &World) -> Self {
        let (run, node_count) = (world.run, world.committee.size());
        let interval = run.interval_ms.map(Duration::from_millis);
        let settings = Settings {
            batch_interval: interval,
            ack_interval: interval,
            regions: (0..node_count).map(|node| world.regions.format_name(node)).collect(),
            ..Settings::default()
        };
        let state = DurableState::new(world.committee.clone(), NodeId(index as u16));
        let mut replica = Replica::new(state, create_key(index), settings, index as u128);
        replica.handle_maintenance(Duration::ZERO, create_maintenance_report());
        for peer in world.committee.node_ids().filter(|peer| peer.index() != index) {
            let delay = Duration::from_micros(world.regions.get_delay_us(index, peer.index()));
            replica.handle_connected(peer);
            replica.handle_round_trip(peer, 2 * delay);
        }
        let mut random = Random::seed_from_u64(run.seed << 16 | index as u64);
        let remaining_wait = draw_wait(&mut random);
        let default_interval_us = 30_000.max(225 * node_count).max(node_count.pow(2) * 6 / 10);
        Self {
            index,
            role,
            replica,
            log: Log::default(),
            publisher: Publisher { rate_share, remaining_wait, ..Publisher::default() },
            confirmed_sequences: vec![0; node_count],
            usage: Usage::default(),
            connections: (0..node_count).map(|peer| Connection::new(index, peer, world)).collect(),
            segment_count: 0,
            run_queue: VecDeque::new(),
            engine_input: VecDeque::new(),
            now_us: 0.0,
            speed: 1.0 + run.spread * random.random_range(-1.0..1.0),
            random,
            batch_interval_us: interval
                .map_or(default_interval_us as f64, |it| it.as_micros() as _),
            arrivals: BTreeMap::new(),
            blocked_readers: VecDeque::new(),
            is_engine_queued: false,
            core_count: 1.0,
            paused_until_us: 0,
            pause_random: Random::seed_from_u64(!(run.seed << 16 | index as u64)),
            timeout_us: 0,
            polled_at_us: 0,
            commit: None,
            commit_started_at_us: 0,
            maintenance_at_us: None,
        }
    }

    pub(super) fn get_delivered_height(&self, chain: NodeId) -> Height {
        self.replica.durable_state().delivered_heights().nth(chain.index()).unwrap_or_default()
    }

    pub(super) fn charge_time(&mut self, cost_us: f64) {
        self.usage.cpu_us += cost_us;
        self.now_us += cost_us / self.core_count;
    }

    pub(super) fn wake_engine(&mut self) {
        if !std::mem::replace(&mut self.is_engine_queued, true) {
            self.run_queue.push_back(Task::Engine);
        }
    }

    pub(super) fn run_tick(&mut self, tick_us: u64, world: &World) {
        let (run, load_seconds) = (world.run, world.get_load_seconds(tick_us));
        let inbox = std::mem::take(&mut *world.inboxes[self.index].lock().expect("no panic"));
        if self.role == Role::Silent && load_seconds >= run.fault_start {
            return;
        }
        self.arrivals.extend(inbox);
        let is_fault_active = (0.0..run.fault_seconds).contains(&(load_seconds - run.fault_start));
        if (0.0..run.seconds as f64).contains(&load_seconds) {
            let ramp = (0.2 + 0.8 * load_seconds / run.ramp_seconds).min(1.0);
            let rate = run.rate * if is_fault_active { run.burst_factor } else { ramp };
            self.generate_messages(tick_us, rate);
        }
        self.core_count = match self.role {
            _ if load_seconds < 0.0 => STARTUP_CORE_COUNT,
            Role::Slow if is_fault_active => run.slow_cores,
            _ => run.cores * self.speed,
        };
        let pause_rate = run.pause_rate * if self.index % 10 == 5 { 10.0 } else { 1.0 };
        if pause_rate > 0.0 && self.pause_random.random_bool(pause_rate * TICK_US as f64 / 1e6) {
            let duration_us = 1000.0 * run.pause_ms * draw_wait(&mut self.pause_random);
            self.paused_until_us = self.paused_until_us.max(tick_us + duration_us as u64);
        }
        if self.core_count == 0.0 || tick_us < self.paused_until_us {
            return;
        }
        self.now_us = self.now_us.max(tick_us as f64);
        self.poll_events(tick_us);
        while self.now_us < (tick_us + TICK_US) as f64
            && let Some(task) = self.run_queue.pop_front()
        {
            match task {
                Task::Read(peer) if self.engine_input.len() >= INPUT_QUEUE_LENGTH => {
                    self.blocked_readers.push_back(peer);
                }
                Task::Read(peer) => self.read_bundle(peer, world),
                Task::Write(peer) => self.write_frames(peer, world),
                Task::Engine => self.run_engine(world),
            }
        }
    }

    fn generate_messages(&mut self, tick_us: u64, total_rate: f64) {
        let publisher = &mut self.publisher;
        publisher.remaining_wait -= total_rate * publisher.rate_share * TICK_US as f64 / 1e6;
        while publisher.remaining_wait < 0.0 {
            publisher.remaining_wait += draw_wait(&mut self.random);
            publisher.times_ms.push((tick_us / 1000) as u32);
        }
    }

    /// An idle runtime polls its sockets only as often as the replica asks for.
    fn poll_events(&mut self, tick_us: u64) {
        let is_commit_done = self.commit.as_ref().is_some_and(|it| it.ends_at_us <= tick_us);
        let is_engine_due = is_commit_done || tick_us >= self.timeout_us;
        let poll_us = self.replica.get_input_poll_interval().map_or(0, |it| it.as_micros() as u64);
        if !is_engine_due && self.run_queue.is_empty() && tick_us < self.polled_at_us + poll_us {
            return;
        }
        self.polled_at_us = tick_us;
        while let Some(entry) = self.arrivals.first_entry().filter(|it| it.key().0 <= tick_us) {
            let ((_, peer, _), segment) = entry.remove_entry();
            self.receive_segment(peer, segment);
        }
        if is_engine_due || self.publisher.count_submittable(tick_us) > 0 {
            self.wake_engine();
        }
    }

    fn run_engine(&mut self, world: &World) {
        self.is_engine_queued = false;
        let (started_at, now_us) = (Instant::now(), self.now_us as u64);
        if let Some(commit) = self.commit.take_if(|it| it.ends_at_us <= now_us) {
            self.replica.handle_durable(commit.last_index);
            for id in commit.confirmed_ids {
                let sequence = &mut self.confirmed_sequences[id.sender.index()];
                *sequence = (*sequence).max(id.sequence.0 as u32);
            }
        }
        if self.maintenance_at_us.take_if(|it| *it <= now_us).is_some() {
            let now = Duration::from_micros(now_us);
            self.replica.handle_maintenance(now, create_maintenance_report());
        }
        if !self.replica.is_backlogged() {
            self.handle_frames(now_us, world);
        }
        self.submit_messages(now_us, world);
        let oldest_ms = self.publisher.times_ms.get(self.confirmed_sequences[self.index] as usize);
        if world.run.polling_clients
            && oldest_ms.is_some_and(|&time_ms| time_ms + POLLING_DELAY_MS < (now_us / 1000) as u32)
        {
            self.replica.request_probe();
        }
        let now_us = self.now_us as u64;
        let now = Duration::from_micros(now_us);
        self.replica.handle_wall_clock(now, 1_800_000_000_000 + now_us / 1000);
        self.replica.advance(now);
        self.timeout_us = self.replica.poll_timeout().as_micros() as u64;
        self.start_commit(now_us, world);
        while let Some(output) = self.replica.poll_output() {
            self.handle_output(now_us, output);
        }
        self.usage.engine_duration += started_at.elapsed();
    }

    fn handle_frames(&mut self, now_us: u64, world: &World) {
        let now = Duration::from_micros(now_us);
        let count = MAX_GROUP_LENGTH.min(self.engine_input.len());
        for (peer, frame) in Vec::from_iter(self.engine_input.drain(..count)) {
            let (peer, Frame { message, size_bytes, .. }) = (NodeId(peer as u16), &frame);
            if !self.replica.count_traffic(peer, message, *size_bytes).is_duplicate() {
                self.charge_time(cost::compute_engine_us(message, *size_bytes, &world.committee));
            }
            let queue_delay = Duration::from_micros(now_us.saturating_sub(frame.expected_at_us));
            self.replica.handle_queue_delay(peer, queue_delay);
            self.replica.handle_message(now, peer, frame.message);
        }
        if self.engine_input.len() < INPUT_QUEUE_LENGTH / 2 {
            self.run_queue.extend(self.blocked_readers.drain(..).map(Task::Read));
        }
        if !self.engine_input.is_empty() {
            self.wake_engine();
        }
    }

    fn handle_output(&mut self, now_us: u64, output: Output) {
        match output {
            Output::Send(peer, outgoing) => self.enqueue_outgoing(peer.index(), outgoing),
            Output::Broadcast(outgoing) => {
                for peer in (0..self.index).chain(self.index + 1..self.connections.len()) {
                    self.enqueue_outgoing(peer, outgoing.clone());
                }
            }
            Output::Maintain(_) => self.maintenance_at_us = Some(now_us + MAINTENANCE_US),
            Output::Session(id, SessionEvent::Refused(_)) if id.0 == self.publisher.session => {
                self.replica.close_session(id);
                self.publisher.session += 1;
                self.publisher.submitted_count = 0;
                self.publisher.retry_at_us = now_us + RETRY_DELAY_US;
            }
            _ => {}
        }
    }

    fn submit_messages(&mut self, now_us: u64, world: &World) {
        let publisher = &mut self.publisher;
        publisher.submitted_count = publisher.submitted_count.max(publisher.batched_count);
        let count = publisher.count_submittable(now_us);
        if count == 0 {
            return;
        }
        let mut builder = SubmissionBuilder::new(
            &world.committee,
            NodeId(self.index as u16),
            "load".parse().expect("a valid name"),
            publisher.submitted_count + 1,
            Cursor::default(),
            Duration::from_secs(600),
        )
        .expect("a valid submission");
        for _ in 0..count {
            builder.push("load", Vec::new(), &[0; PAYLOAD_BYTES]).expect("a valid message");
        }
        let submission = builder.finish().expect("at least one message");
        self.replica.handle_submission(SessionId(publisher.session), submission);
        publisher.submitted_count += count;
    }

    fn start_commit(&mut self, now_us: u64, world: &World) {
        let Some(interval) = self.replica.get_commit_interval().filter(|_| self.commit.is_none())
        else {
            return;
        };
        let due_at_us = self.commit_started_at_us + interval.as_micros() as u64;
        if now_us < due_at_us {
            self.timeout_us = self.timeout_us.min(due_at_us);
            return;
        }
        let (mut last_index, mut confirmed_ids) = (LogIndex(0), Vec::new());
        while let Some((index, record)) = self.replica.poll_record() {
            last_index = index;
            match record {
                Record::Batch(batch) => {
                    let is_own = batch.header().sender.index() == self.index;
                    self.publisher.batched_count +=
                        u64::from(is_own) * u64::from(batch.header().message_count);
                    self.log.append_batch(index, batch, is_own, &world.chains);
                }
                Record::Ack(ack) => self.log.own_ack = Some(ack),
                Record::Confirmation(ids) | Record::Showing(ids) => confirmed_ids.extend(ids),
                _ => {}
            }
        }
        self.commit_started_at_us = now_us;
        self.commit = Some(Commit { ends_at_us: now_us + SYNC_US, last_index, confirmed_ids });
    }
}
