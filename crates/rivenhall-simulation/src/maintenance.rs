//! The counterpart of the production maintenance thread.

use rivenhall_protocol::MaintenanceRequest;

use crate::machine;
use crate::process::ProcessId;
use crate::random::{Draw, MICROSECOND};
use crate::world::{World, trace};

pub(crate) fn schedule_step(world: &mut World, id: ProcessId, request: MaintenanceRequest) {
    let stall = world.machines[id.machine].disk_stalled_until.saturating_sub(world.now);
    let step_time = world.random.draw_duration(100 * MICROSECOND..=4 * world.config.max_sync_time);
    world.schedule_task(id, stall + step_time, move |world| run_step(world, id, &request));
}

fn run_step(world: &mut World, id: ProcessId, request: &MaintenanceRequest) {
    let unix_ms = world.now.as_millis() as u64;
    let report = match world.get_process(id).maintainer.run_step(request, unix_ms) {
        Ok(report) => report,
        Err(error) => return machine::handle_storage_error(world, id.machine, &error),
    };
    trace!(world, "machine {} maintains its store: {report:?}", id.machine);
    if request.checkpoint.is_some() {
        world.coverage.count("storage: checkpoint");
    }
    world.pass_input(id, |replica, now| replica.handle_maintenance(now, report));
}
