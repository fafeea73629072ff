//! The counterpart of the production maintenance thread.

use std::time::Duration;

use rivenhall_protocol::MaintenanceRequest;
use rivenhall_storage::FileSystem;

use crate::process::ProcessId;
use crate::random::{Draw, MICROSECOND};
use crate::world::{World, trace};
use crate::{checks, machine};

/// The Unix time at the start of a run, which leaves space for a backward step.
const START_UNIX_TIME: Duration = Duration::from_hours(500_000);

pub(crate) fn schedule_step(world: &mut World, id: ProcessId, request: MaintenanceRequest) {
    let stall = world.machines[id.machine].disk_stalled_until.saturating_sub(world.now);
    let step_time = world.random.draw_duration(100 * MICROSECOND..=4 * world.config.max_sync_time);
    world.schedule_task(id, stall + step_time, move |world| run_step(world, id, &request));
}

fn run_step(world: &mut World, id: ProcessId, request: &MaintenanceRequest) {
    let unix_ms = world.machines[id.machine].read_wall_clock_ms(START_UNIX_TIME + world.now);
    let process = world.get_process(id);
    let old_floor = process.reader.get_floor_cursor();
    let old_disk = process.maintainer.create_initial_report().expect("a read does not fail").disk;
    let old_files = list_files(world, id);
    let report = match world.get_process(id).maintainer.run_step(request, unix_ms) {
        Ok(report) => report,
        Err(error) if error.is_damage() && has_damaged_own_batch(world, id, request) => {
            return machine::stop_process(world, id.machine);
        }
        Err(error) => return machine::handle_storage_error(world, id.machine, &error),
    };
    trace!(world, "machine {} maintains its store: {report:?}", id.machine);
    if request.checkpoint.is_some() {
        world.coverage.count("storage: checkpoint");
    }
    let files = list_files(world, id);
    let count_missing = |suffix, names: &[String], other_names: &[String]| {
        names
            .iter()
            .filter(|name| name.ends_with(suffix) && other_names.binary_search(name).is_err())
            .count() as u64
    };
    world.coverage.add_events("G1: segment deleted", count_missing(".log", &old_files, &files));
    world.coverage.add_events("G1: records carried", count_missing(".carry", &files, &old_files));
    let machine = &mut world.machines[id.machine];
    if machine.disk_loss.is_none() && report.missing_ranges.is_empty() {
        machine.lost_heights.take_if(|lost| lost.is_within(&request.released));
    }
    world
        .coverage
        .add_events("G2: shard file written", count_missing(".shards", &files, &old_files));
    world
        .coverage
        .add_events("G2: shard file deleted", count_missing(".shards", &old_files, &files));
    world.coverage.add_events("G2: lost shard rebuilt", request.restored_ranges.len() as u64);
    let patches = request.refetched.iter().filter(|result| result.patch.is_some());
    world.coverage.add_events("S1: patch fetched", patches.count() as u64);
    if !old_disk.is_under_pressure() && world.get_process(id).reader.get_floor_cursor() != old_floor
    {
        checks::check_expiry(world, id, report.retired_index);
    }
    checks::check_maintenance(world, id, request);
    checks::check_held_space(world, id, request, &report);
    world.pass_input(id, |replica, now| replica.handle_maintenance(now, report));
}

fn has_damaged_own_batch(world: &mut World, id: ProcessId, request: &MaintenanceRequest) -> bool {
    world.machines[id.machine].is_damaged
        && (request.uncertified_batch)
            .is_some_and(|index| world.get_process(id).reader.load_record(index).is_err())
}

fn list_files(world: &World, id: ProcessId) -> Vec<String> {
    world.machines[id.machine].disk.list_files().expect("a read does not fail")
}
