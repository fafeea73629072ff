//! A running node: the counterpart of the production engine task and log thread.

use std::collections::BTreeSet;
use std::time::Duration;

use rivenhall_protocol::{LogIndex, NodeId, Output, Record, Replica};
use rivenhall_storage::{Maintainer, StoreReader, StoreWriter};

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
    pub(crate) paused_until: Duration,
    pub(crate) is_committing: bool,
    commit_started_at: Duration,
    /// The replica's clock shows this plus the time since `started_at`.
    pub(crate) clock_offset: Duration,
    pub(crate) started_at: Duration,
    next_step_at: Duration,
}

impl Process {
    pub(crate) fn new(
        id: ProcessId,
        now: Duration,
        replica: Replica,
        writer: StoreWriter,
        maintainer: Maintainer,
        reader: StoreReader,
    ) -> Self {
        Self {
            id,
            peers: vec![None; replica.durable_state().committee().size()],
            replica,
            reader,
            writer,
            maintainer,
            responders: BTreeSet::new(),
            received_acks: Default::default(),
            received_reports: Default::default(),
            paused_until: Duration::ZERO,
            is_committing: false,
            commit_started_at: now,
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
    let machine = &mut world.machines[id.machine];
    machine.record_times.entry(last_index).or_insert(now + machine.total_clock_offset);
    checks::check_step(world, id);
    if !world.is_running(id) {
        return;
    }
    let timeout = start_commit(world, id).map_or(timeout, |delay| delay.min(timeout));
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

/// Group commit: the records stay in the replica until the previous commit has ended and the commit
/// interval has passed. Returns what remains of that interval.
fn start_commit(world: &mut World, id: ProcessId) -> Option<Duration> {
    let now = world.now;
    let process = world.get_process(id);
    let interval = process.replica.get_commit_interval().filter(|_| !process.is_committing)?;
    if now < process.commit_started_at + interval {
        return Some(process.commit_started_at + interval - now);
    }
    let records: Vec<_> = std::iter::from_fn(|| process.replica.poll_record()).collect();
    (process.is_committing, process.commit_started_at) = (true, now);
    let stall = world.machines[id.machine].disk_stalled_until.saturating_sub(world.now);
    let sync_time = world.random.draw_duration(100 * MICROSECOND..=world.config.max_sync_time);
    let write_time =
        world.machines[id.machine].disk_bytes_per_second.map_or(Duration::ZERO, |rate| {
            let sizes = records.iter().map(|(_, record)| record.encode().size_bytes() as u64);
            Duration::from_secs(sizes.sum()) / rate
        });
    world.schedule_task(id, stall + write_time + sync_time, move |world| {
        finish_commit(world, id, records)
    });
    None
}

/// Without `records`, this repeats a commit that found the file system full.
fn finish_commit(world: &mut World, id: ProcessId, records: Vec<(LogIndex, Record)>) {
    for (index, record) in &records {
        trace!(world, "machine {} writes {index}: {}", id.machine, describe_record(record));
        world.network.traffic.count_record(world.machines[id.machine].node, record);
        world.hasher.update(&record.encode().metadata);
    }
    let is_rare = |record: &Record| {
        matches!(record, Record::DiskLoss | Record::Recovery(_) | Record::Evidence(_))
    };
    if records.iter().any(|(_, record)| is_rare(record)) {
        faults::schedule_targeted_fault(world, id.machine);
    }
    world.machines[id.machine].log.unconfirmed_records.extend_from_slice(&records);
    let result = world.get_process(id).writer.commit(records);
    let durable_index = world.get_process(id).writer.get_durable_index();
    match &result {
        Ok(()) => {
            checks::check_commit(world, id.machine, durable_index);
            world.get_process(id).is_committing = false;
        }
        Err(error) if error.is_disk_full() => {
            world.coverage.count("G4: commit waits for space");
            checks::confirm_records(world, id.machine, durable_index);
            world.schedule_task(id, 100 * MILLISECOND, move |world| {
                finish_commit(world, id, Vec::new())
            });
        }
        Err(error) => return machine::handle_storage_error(world, id.machine, error),
    }
    world.pass_input(id, |replica, _| {
        replica.handle_durable(durable_index);
        replica.handle_disk_full(result.is_err());
    });
}
