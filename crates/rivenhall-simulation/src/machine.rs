//! A machine: its disk, and the start and end of the node processes that run on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rivenhall_protocol::{Committee, DurableState, LogIndex, NodeId, Position, Replica};
use rivenhall_storage::{
    Maintainer, MemoryFileSystem, StorageError, StoreReader, StoreWriter, format_store, open_store,
    prepare_store,
};

use crate::checks::{self, LogModel};
use crate::config::create_key;
use crate::liar::Liar;
use crate::process::{self, Process, ProcessId};
use crate::random::{Draw, MILLISECOND, Random, SECOND};
use crate::world::{World, trace};
use crate::{archive, network};

/// Why a disk is set to fail one of its next operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskFailure {
    /// The process ends, and the page cache survives.
    WriteError,
    PowerLoss,
}

/// How a node can learn that its disk lacks synced data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum DiskLoss {
    /// From the disk itself.
    Evident,
    /// From `--restored`.
    Declared,
    /// Only from peers. These had a newer ack in their logs at the time of the loss.
    Silent(Vec<NodeId>),
}

pub(crate) struct Machine {
    pub(crate) node: NodeId,
    pub(crate) is_faulty: bool,
    /// From the start of an added node until its operator stops a removed one.
    pub(crate) is_member: bool,
    /// The committee at which its log starts.
    pub(crate) admission: Arc<Committee>,
    pub(crate) liar: Option<Liar>,
    pub(crate) disk: MemoryFileSystem,
    pub(crate) disk_failure: Option<DiskFailure>,
    /// Set until the node has completed its recovery.
    pub(crate) disk_loss: Option<DiskLoss>,
    /// G2: what it had delivered before a disk loss, until it has that again, whole or as shards.
    pub(crate) lost_heights: Option<Position>,
    /// Whether a bit of its disk or an object of its archive has ever been damaged.
    pub(crate) is_damaged: bool,
    /// Whether the next process runs with `--rejoin`.
    pub(crate) is_rejoin_requested: bool,
    pub(crate) disk_stalled_until: Duration,
    pub(crate) disk_bytes_per_second: Option<u32>,
    /// How far its wall clock is ahead.
    pub(crate) wall_clock_error_ms: i64,
    /// The sum of the clock jumps of all its processes. A saved age includes them (G1).
    pub(crate) total_clock_offset: Duration,
    /// When its replicas created the records up to each index, with that offset.
    pub(crate) record_times: BTreeMap<LogIndex, Duration>,
    /// What the checks know of the log on `disk`.
    pub(crate) log: LogModel,
    pub(crate) process: Option<Process>,
    start_count: u32,
}

impl Machine {
    pub(crate) fn new(
        committee: &Arc<Committee>,
        node: NodeId,
        is_faulty: bool,
        random: &mut Random,
    ) -> Self {
        let disk = MemoryFileSystem::new();
        // A joiner gets its log when it is added.
        let is_joiner = !committee.contains(node);
        if !is_joiner {
            format_store(Arc::new(disk.clone()), committee, node, random.random())
                .expect("a new disk can be formatted");
        }
        Self {
            node,
            is_faulty,
            liar: None,
            disk,
            disk_failure: None,
            disk_loss: None,
            is_damaged: false,
            is_rejoin_requested: false,
            lost_heights: None,
            disk_stalled_until: Duration::ZERO,
            disk_bytes_per_second: None,
            wall_clock_error_ms: 0,
            total_clock_offset: Duration::ZERO,
            record_times: BTreeMap::new(),
            log: LogModel::new(DurableState::new(
                committee.clone(),
                if is_joiner { NodeId(0) } else { node },
            )),
            is_member: !is_joiner,
            admission: committee.clone(),
            process: None,
            start_count: 0,
        }
    }

    pub(crate) fn process_id(&self) -> Option<ProcessId> {
        self.process.as_ref().map(|process| process.id)
    }

    pub(crate) fn read_wall_clock_ms(&self, true_time: Duration) -> u64 {
        (true_time.as_millis() as u64).saturating_add_signed(self.wall_clock_error_ms)
    }

    /// Interrupts one of the next commits, seals or checkpoints at any of its operations.
    pub(crate) fn set_disk_failure(&mut self, failure: DiskFailure, random: &mut Random) {
        self.disk_failure = Some(failure);
        self.disk.fail_after_operations(random.draw_logarithmic(1..=31) - 1);
    }
}

/// Opens `disk` as a process on machine `index` does.
pub(crate) fn open_disk(
    world: &mut World,
    index: usize,
    disk: MemoryFileSystem,
) -> Result<(DurableState, StoreWriter, StoreReader), StorageError> {
    let (disk, machine) = (Arc::new(disk), &world.machines[index]);
    let is_restored = machine.disk_loss == Some(DiskLoss::Declared);
    let committee = machine.admission.clone();
    prepare_store(disk.clone(), &committee, machine.node, world.random.random(), is_restored)?;
    open_store(disk, committee, machine.node, world.config.store_options)
}

pub(crate) fn start_process(world: &mut World, index: usize) {
    let Machine { node, ref disk, process: None, is_member: true, .. } = world.machines[index]
    else {
        return;
    };
    let (state, writer, reader) = match open_disk(world, index, disk.clone()) {
        Ok(store) => store,
        Err(error) => {
            world.coverage.count("storage: recovery interrupted");
            return handle_storage_error(world, index, &error);
        }
    };
    trace!(world, "machine {index} starts node {node} at record {}", state.last_index());
    checks::check_restart(world, index, &state, &reader);
    let maintainer = match Maintainer::new(&reader) {
        Ok(maintainer) => maintainer,
        // It restores a missing copy of the cursors.
        Err(error) => return handle_storage_error(world, index, &error),
    };
    let machine = &mut world.machines[index];
    machine.start_count += 1;
    if let Some((_, time)) = machine.record_times.split_off(&state.last_index()).pop_first() {
        machine.record_times.insert(state.last_index(), time);
    }
    let id = ProcessId { machine: index, start_count: machine.start_count };
    let mut settings = world.config.settings.clone();
    settings.has_archive = match archive::start_archiver(world, id, &state, &reader) {
        Ok(has_archive) => has_archive,
        Err(error) => return handle_storage_error(world, index, &error),
    };
    settings.is_rejoining = std::mem::take(&mut world.machines[index].is_rejoin_requested);
    if world.machines[index].is_faulty {
        // C2: only its peers' acks limit a liar.
        settings.guaranteed_bytes_per_second = u64::MAX;
    }
    let mut replica = Replica::new(state, create_key(node), settings, world.random.random());
    replica.handle_maintenance(
        Duration::ZERO,
        maintainer.create_initial_report().expect("a read does not fail"),
    );
    let machine = &mut world.machines[index];
    if machine.disk_loss == Some(DiskLoss::Declared) {
        machine.disk_loss = Some(DiskLoss::Evident);
    }
    machine.process = Some(Process::new(
        id,
        world.now,
        world.config.node_count,
        replica,
        writer,
        maintainer,
        reader,
    ));
    process::request_step(world, id);
    network::schedule_reconnection(world, index, 50 * MILLISECOND);
}

/// Kills the machine's process, if it has one, and schedules a start.
pub(crate) fn stop_process(world: &mut World, index: usize) {
    if let Some(process) = world.machines[index].process.take() {
        trace!(world, "machine {index} stops");
        if !world.machines[index].is_faulty {
            world.coverage.add_counters(process.replica.status_view().counters());
        }
        network::schedule_reconnection(world, index, SECOND);
    }
    let downtime = world.random.draw_duration(MILLISECOND..=world.config.max_outage);
    world.schedule(downtime, move |world| start_process(world, index));
}

pub(crate) fn cut_power(world: &mut World, index: usize) {
    stop_process(world, index);
    trace!(world, "machine {index} loses power");
    discard_unsynced(&world.machines[index].disk, &mut world.random);
}

/// Keeps any subset of the unsynced blocks, size changes and directory operations.
pub(crate) fn discard_unsynced(disk: &MemoryFileSystem, random: &mut Random) {
    let keep_probability = random.draw_one([0.0, 0.0, 0.5, 0.5, 0.5, 0.9]);
    disk.lose_power(|_| random.random_bool(keep_probability));
}

/// A node exits after a failed write (S1).
pub(crate) fn handle_storage_error(world: &mut World, index: usize, error: &StorageError) {
    trace!(world, "machine {index} fails: {error}");
    checks::check_interruption(world, index);
    if error.is_disk_full() && world.machines[index].process.is_none() {
        return stop_process(world, index);
    }
    let machine = &mut world.machines[index];
    machine.disk.clear_faults();
    match machine.disk_failure.take().filter(|_| matches!(error, StorageError::Io { .. })) {
        Some(DiskFailure::WriteError) => stop_process(world, index),
        Some(DiskFailure::PowerLoss) => cut_power(world, index),
        None => panic!("S1: machine {index} has a storage error that no fault explains: {error}"),
    }
    if !world.is_healed() && world.random.random_bool(0.25) {
        // A second failure, most often during the recovery from the first.
        let failure = world.random.draw_one([DiskFailure::WriteError, DiskFailure::PowerLoss]);
        world.machines[index].set_disk_failure(failure, &mut world.random);
    }
}
