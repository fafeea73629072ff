//! A running node: the counterpart of the production engine task and log threads.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rivenhall_protocol::{Cursor, LogIndex, NodeId, Output, Query, Record, Replica};
use rivenhall_storage::{
    CommitSchedule, Maintainer, PendingSync, StorageError, StoreReader, StoreWriter,
};

use crate::describe::describe_record;
use crate::random::{Draw, MICROSECOND, MILLISECOND};
use crate::world::{World, trace};
use crate::{checks, clients, faults, machine, maintenance, network};

/// One run of a node, from a start to the next crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProcessId {
    pub(crate) machine: usize,
    pub(crate) start_count: u32,
}

pub(crate) struct Process {
    pub(crate) id: ProcessId,
    pub(crate) replica: Replica,
    pub(crate) reader: StoreReader,
    writer: StoreWriter,
    pub(crate) maintainer: Maintainer,
    /// The other end of each connection, by node. It may have ended since.
    pub(crate) peers: Vec<Option<ProcessId>>,
    /// S2: the peers from which it has received a response.
    pub(crate) responders: BTreeSet<NodeId>,
    pub(crate) received_acks: checks::ReceivedAcks,
    pub(crate) received_reports: checks::ReceivedReports,
    /// B11: what its subscribers may read from memory.
    pub(crate) reported_cursor: Cursor,
    pub(crate) paused_until: Duration,
    pub(crate) commit_schedule: CommitSchedule,
    queued_records: Vec<(LogIndex, Record)>,
    /// The durable index, and whether the disk is full, as the replica knows them.
    log_progress: (LogIndex, bool),
    /// When the disk will have written the running commits.
    disk_busy_until: Duration,
    /// Whether a commit that found the file system full is about to be repeated.
    is_retry_scheduled: bool,
    /// The replica's clock shows this plus the time since `started_at`.
    pub(crate) clock_offset: Duration,
    pub(crate) started_at: Duration,
    next_step_at: Duration,
}

impl Process {
    pub(crate) fn new(
        id: ProcessId,
        now: Duration,
        node_count: usize,
        replica: Replica,
        writer: StoreWriter,
        maintainer: Maintainer,
        reader: StoreReader,
    ) -> Self {
        Self {
            id,
            peers: vec![None; node_count],
            log_progress: (writer.get_durable_index(), false),
            queued_records: Vec::new(),
            replica,
            reader,
            writer,
            maintainer,
            responders: BTreeSet::new(),
            received_acks: Default::default(),
            received_reports: Default::default(),
            reported_cursor: Cursor::default(),
            paused_until: Duration::ZERO,
            commit_schedule: CommitSchedule::default(),
            disk_busy_until: now,
            is_retry_scheduled: false,
            clock_offset: Duration::ZERO,
            started_at: now,
            next_step_at: Duration::MAX,
        }
    }

    pub(crate) fn read_clock(&self, now: Duration) -> Duration {
        now - self.started_at + self.clock_offset
    }
}

impl World {
    pub(crate) fn is_running(&self, id: ProcessId) -> bool {
        self.machines[id.machine].process_id() == Some(id)
    }

    /// Panics if the process has ended.
    pub(crate) fn get_process(&mut self, id: ProcessId) -> &mut Process {
        let process = self.machines[id.machine].process.as_mut();
        process.filter(|process| process.id == id).expect("the process is running")
    }

    /// Schedules an event that a crash cancels and a pause postpones.
    pub(crate) fn schedule_task(
        &mut self,
        id: ProcessId,
        delay: Duration,
        task: impl FnOnce(&mut World) + 'static,
    ) {
        self.schedule(delay, move |world| {
            if world.is_running(id) {
                match world.get_process(id).paused_until.saturating_sub(world.now) {
                    Duration::ZERO => task(world),
                    remaining => world.schedule_task(id, remaining, task),
                }
            }
        });
    }

    /// Gives the replica an input, with the time on its clock, and has it advanced soon.
    pub(crate) fn pass_input(&mut self, id: ProcessId, input: impl FnOnce(&mut Replica, Duration)) {
        let now = self.now;
        let process = self.get_process(id);
        let clock = process.read_clock(now);
        input(&mut process.replica, clock);
        request_step(self, id);
    }
}

/// The delay lets several inputs share one step, as in the engine.
pub(crate) fn request_step(world: &mut World, id: ProcessId) {
    let delay = world.random.draw_duration(30 * MICROSECOND..=MILLISECOND);
    schedule_step(world, id, delay);
}

fn schedule_step(world: &mut World, id: ProcessId, delay: Duration) {
    let step_at = world.now + delay;
    let process = world.get_process(id);
    if step_at < process.next_step_at {
        process.next_step_at = step_at;
        world.schedule_task(id, delay, move |world| {
            if world.get_process(id).next_step_at == step_at {
                run_step(world, id);
            }
        });
    }
}

fn run_step(world: &mut World, id: ProcessId) {
    let now = world.now;
    let true_time = now + world.get_process(id).clock_offset;
    let unix_ms = world.machines[id.machine].read_wall_clock_ms(true_time);
    let process = world.get_process(id);
    let clock = process.read_clock(now);
    process.next_step_at = Duration::MAX;
    process.replica.handle_wall_clock(clock, unix_ms);
    process.replica.advance(clock);
    let timeout = process.replica.poll_timeout().saturating_sub(clock);
    let last_index = process.replica.durable_state().last_index();
    let committee = process.replica.durable_state().committee().clone();
    checks::record_committee(world, &committee);
    let machine = &mut world.machines[id.machine];
    machine.record_times.entry(last_index).or_insert(now + machine.total_clock_offset);
    checks::check_step(world, id);
    if !world.is_running(id) {
        return;
    }
    let timeout = start_commit(world, id).map_or(timeout, |delay| delay.min(timeout));
    let timeout = show_unsynced(world, id).map_or(timeout, |delay| delay.min(timeout));
    while let Some(output) = world.get_process(id).replica.poll_output() {
        route_output(world, id, output);
    }
    let backlog = world.network.ingresses.get(&id.machine).map(|it| it.cpu.get_backlog(now));
    // The production timer has a resolution of a millisecond.
    schedule_step(world, id, timeout + MILLISECOND + backlog.unwrap_or_default());
}

fn route_output(world: &mut World, id: ProcessId, output: Output) {
    match output {
        Output::Send(peer, outgoing) => network::send_outgoing(world, id, Some(peer), outgoing),
        Output::Broadcast(outgoing) => network::send_outgoing(world, id, None, outgoing),
        Output::Session(session, event) => clients::handle_session_event(world, id, session, event),
        // Consumers and operators repeat their calls instead of waiting for this.
        Output::Committed(_) => {}
        Output::Maintain(request) => maintenance::schedule_step(world, id, *request),
        Output::Query(query) => {
            let is_endorsement = matches!(query, Query::FindHeader(..));
            world.coverage.add_events("M8: endorsement requested", is_endorsement.into());
            let delay = world.random.draw_duration(50 * MICROSECOND..=100 * MILLISECOND);
            world.schedule_task(id, delay, move |world| {
                let reader = world.get_process(id).reader.clone();
                world.pass_input(id, |replica, now| {
                    replica.handle_answer(now, reader.answer_query(query))
                });
            });
        }
    }
}

/// The records stay in the replica until their commit is due. Returns the time until then.
fn start_commit(world: &mut World, id: ProcessId) -> Option<Duration> {
    let now = world.now;
    let process = world.get_process(id);
    let due_at = process.commit_schedule.get_next_start(process.replica.get_commit_interval()?)?;
    if now < due_at {
        return Some(due_at - now);
    }
    let records: Vec<_> = std::iter::from_fn(|| process.replica.poll_record()).collect();
    process.commit_schedule.handle_start(now, records.last()?.0);
    let write_time =
        world.machines[id.machine].disk_bytes_per_second.map_or(Duration::ZERO, |rate| {
            let sizes = records.iter().map(|(_, record)| record.encode().size_bytes() as u64);
            Duration::from_secs(sizes.sum()) / rate
        });
    let process = world.get_process(id);
    process.disk_busy_until = process.disk_busy_until.max(now) + write_time;
    process.queued_records.extend(records);
    // Always another task, because a failure ends the process.
    world.schedule_task(id, Duration::ZERO, move |world| write_records(world, id));
    None
}

/// B11. Returns the time until it is due.
fn show_unsynced(world: &mut World, id: ProcessId) -> Option<Duration> {
    let now = world.now;
    let process = world.get_process(id);
    let due_at = process.commit_schedule.get_stall_time()?;
    if now < due_at {
        return Some(due_at - now);
    }
    let records = process.replica.poll_reported_records();
    for (_, record) in &records {
        if let Record::Confirmation(ids) = record {
            process.reported_cursor.extend(ids.iter().copied());
        }
    }
    process.reader.show_unsynced(records);
    None
}

/// Without queued records, this repeats a commit that found the file system full.
fn write_records(world: &mut World, id: ProcessId) {
    let records = std::mem::take(&mut world.get_process(id).queued_records);
    for (index, record) in &records {
        trace!(world, "machine {} writes {index}: {}", id.machine, describe_record(record));
        world.network.traffic.count_record(world.machines[id.machine].node, record);
        world.hasher.update(&record.encode().metadata);
    }
    let is_rare = |record: &Record| {
        matches!(
            record,
            Record::DiskLoss | Record::Recovery(_) | Record::Evidence(_) | Record::Governance(_)
        )
    };
    if records.iter().any(|(_, record)| is_rare(record)) {
        faults::schedule_targeted_fault(world, id.machine);
    }
    let synced_index = world.get_process(id).writer.get_synced_index();
    world.machines[id.machine].log.start_commit(&records, synced_index);
    let result = world.get_process(id).writer.start_commit(records);
    handle_writer_result(world, id, result);
}

/// A real node switches by the times of its syncs, and every order of switches must be safe.
fn draw_overlap(world: &mut World, id: ProcessId) {
    if !world.config.fault_duration.is_zero() && world.random.random_ratio(1, 20) {
        let interval = world.random.draw_one([None, Some(2 * MILLISECOND)]);
        let process = world.get_process(id);
        process.commit_schedule.overlap_interval = interval;
        process.writer.allow_copies(interval.is_some());
    }
}

/// How long a sync waits for the disk, and how long it then takes.
fn draw_sync_times(world: &mut World, id: ProcessId) -> [Duration; 2] {
    let stalled_until = world.machines[id.machine].disk_stalled_until;
    let stall = stalled_until.max(world.get_process(id).disk_busy_until).saturating_sub(world.now);
    [stall, world.random.draw_duration(100 * MICROSECOND..=world.config.max_sync_time)]
}

/// A sync takes effect at any time between its start and its end. Syncs end in any order.
fn schedule_sync(world: &mut World, id: ProcessId, sync: PendingSync) {
    let [stall, sync_time] = draw_sync_times(world, id);
    let effect_delay = world.random.draw_one([Duration::ZERO, sync_time / 2, sync_time]);
    world.schedule_task(id, stall + effect_delay, move |world| {
        let finished = sync.run();
        world.schedule_task(id, sync_time - effect_delay, move |world| {
            let result = world.get_process(id).writer.finish_sync(finished);
            handle_writer_result(world, id, result);
        });
    });
}

fn handle_writer_result(world: &mut World, id: ProcessId, result: Result<(), StorageError>) {
    match &result {
        Ok(()) => {}
        Err(error) if error.is_disk_full() => {
            world.coverage.count("G4: commit waits for space");
            if !std::mem::replace(&mut world.get_process(id).is_retry_scheduled, true) {
                world.schedule_task(id, 100 * MILLISECOND, move |world| {
                    world.get_process(id).is_retry_scheduled = false;
                    write_records(world, id);
                });
            }
        }
        Err(error) => return machine::handle_storage_error(world, id.machine, error),
    }
    while let Some(sync) = world.get_process(id).writer.poll_sync() {
        schedule_sync(world, id, sync);
    }
    let process = world.get_process(id);
    let (durable_index, is_disk_full) = (process.writer.get_durable_index(), result.is_err());
    let progress = (durable_index, is_disk_full);
    if std::mem::replace(&mut process.log_progress, progress) != progress {
        process.commit_schedule.handle_durable(durable_index);
        draw_overlap(world, id);
        checks::check_commit(world, id.machine, durable_index);
        world.pass_input(id, |replica, _| {
            replica.handle_durable(durable_index);
            replica.handle_disk_full(is_disk_full);
        });
    }
}
