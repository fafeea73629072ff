//! Faults of processes and disks that lose nothing synced. Any number of nodes may have them.

use rand::RngExt;

use super::{draw_fault_duration, draw_machine};
use crate::machine::{self, DiskFailure};
use crate::process::request_step;
use crate::random::{Draw, MILLISECOND, SECOND};
use crate::world::{World, trace};

pub(super) fn crash_process(world: &mut World) -> Option<()> {
    let index = draw_machine(world);
    machine::stop_process(world, index);
    Some(())
}

/// O3: the process may end before, or long after, the transfer of its tokens is delivered.
pub(super) fn drain_process(world: &mut World) -> Option<()> {
    let index = draw_machine(world);
    let process = world.machines[index].process.as_mut()?;
    process.replica.start_drain();
    let id = process.id;
    request_step(world, id);
    let delay = world.random.draw_duration(MILLISECOND..=8 * world.config.max_latency);
    world.schedule(delay, move |world| machine::stop_process(world, index));
    Some(())
}

pub(super) fn pause_process(world: &mut World) -> Option<()> {
    let (index, duration) = (draw_machine(world), draw_fault_duration(world));
    // Moving the end of a pause would reorder the tasks that wait for it.
    let process =
        world.machines[index].process.as_mut().filter(|it| it.paused_until < world.now)?;
    process.paused_until = world.now + duration;
    trace!(world, "machine {index} pauses for {duration:?}");
    Some(())
}

pub(super) fn cut_power_during_write(world: &mut World) -> Option<()> {
    let index = draw_machine(world);
    world.machines[index].set_disk_failure(DiskFailure::PowerLoss, &mut world.random);
    Some(())
}

pub(super) fn cut_all_power(world: &mut World) -> Option<()> {
    (0..world.machines.len()).for_each(|index| machine::cut_power(world, index));
    Some(())
}

pub(super) fn fail_write(world: &mut World) -> Option<()> {
    let index = draw_machine(world);
    world.machines[index].set_disk_failure(DiskFailure::WriteError, &mut world.random);
    Some(())
}

/// Another program takes the free space, so that a write stops at any byte.
pub(super) fn fill_file_system(world: &mut World) -> Option<()> {
    let (index, duration) = (draw_machine(world), draw_fault_duration(world));
    let disk = world.machines[index].disk.clone();
    disk.set_capacity_bytes(disk.get_used_bytes() + world.random.draw_logarithmic(1..=256 << 10));
    world.schedule(duration, move |_| disk.set_capacity_bytes(u64::MAX));
    Some(())
}

pub(super) fn stall_disk(world: &mut World) -> Option<()> {
    let (index, duration) = (draw_machine(world), draw_fault_duration(world));
    world.machines[index].disk_stalled_until = world.now + duration;
    trace!(world, "the disk of machine {index} stalls for {duration:?}");
    // B11: subscribers have then read what the disk lacks.
    if let Some(id) = world.machines[index].process_id().filter(|_| world.random.random_bool(0.3)) {
        world.schedule_task(id, duration * 9 / 10, move |world| machine::cut_power(world, index));
    }
    Some(())
}

/// Every timeout of the process expires at once, as after the suspension of a virtual machine.
pub(super) fn advance_clock(world: &mut World) -> Option<()> {
    let (index, jump) = (draw_machine(world), world.random.draw_duration(SECOND..=7200 * SECOND));
    let id = world.machines[index].process_id()?;
    trace!(world, "the clock of machine {index} jumps by {jump:?}");
    world.get_process(id).clock_offset += jump;
    world.machines[index].total_clock_offset += jump;
    request_step(world, id);
    Some(())
}

/// Only the wall clock is wrong for a while, also for a process that starts meanwhile.
pub(super) fn step_wall_clock(world: &mut World) -> Option<()> {
    const DAY_MS: i64 = 86_400_000;
    let (index, duration) = (draw_machine(world), draw_fault_duration(world));
    let step_days = world.random.draw_one([-1000, -8, 8, 1000]);
    trace!(world, "the wall clock of machine {index} steps by {step_days} days for {duration:?}");
    world.machines[index].wall_clock_error_ms = step_days * DAY_MS;
    world.schedule(duration, move |world| world.machines[index].wall_clock_error_ms = 0);
    Some(())
}
