//! The faults, and the mix of them that a seed draws. Each fault schedules its own end.

mod absence;
mod damage;
mod disks;
mod governance;
pub(crate) mod liars;
mod links;
mod machines;
mod members;
mod twins;

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

pub(crate) use self::governance::ApprovalRecords;
pub(crate) use self::links::{isolate_machine, reconnect_machine};
use crate::random::{Draw, MILLISECOND};
use crate::world::{World, trace};

/// Returns `None` if the fault is not possible now.
type InjectFault = fn(&mut World) -> Option<()>;

/// Each fault with the name of its coverage counter.
pub(crate) const FAULTS: &[(&str, InjectFault)] = &[
    ("fault: loss, duplication and reordering", links::change_conditions),
    ("fault: delayed links", links::delay_links),
    ("fault: two-way partition", links::partition_both_ways),
    ("fault: one-way partition", links::partition_one_way),
    ("fault: crash", machines::crash_process),
    ("fault: planned stop", machines::drain_process),
    ("fault: pause", machines::pause_process),
    ("fault: power loss", machines::cut_power_during_write),
    ("fault: power loss of all machines", machines::cut_all_power),
    ("fault: failed write or sync", machines::fail_write),
    ("fault: full file system", machines::fill_file_system),
    ("fault: stalled disk", machines::stall_disk),
    ("fault: clock jump", machines::advance_clock),
    ("fault: wall clock step", machines::step_wall_clock),
    ("fault: empty disk", disks::erase_disk),
    ("fault: backup taken", disks::back_up_disk),
    ("fault: damaged shard file", absence::damage_shard_file),
    ("fault: bit flip", damage::flip_bit),
    ("fault: damaged archive object", damage::damage_object),
    ("fault: unreachable archive", damage::interrupt_archive),
    ("fault: corrupted upload", damage::corrupt_upload),
    ("fault: committee change", governance::propose_change),
    ("fault: twin", twins::start_twin),
    ("fault: twins change sides", twins::change_sides),
];

#[derive(Default)]
pub(crate) struct FaultMix {
    /// Indexes into [`FAULTS`], each repeated by its weight.
    faults: Vec<usize>,
    /// The machine that the next fault is to hit.
    target: Option<usize>,
}

/// Leaves out half of the kinds, because some faults hide the effects of others.
pub(crate) fn start_faults(world: &mut World) {
    liars::start_liars(world);
    disks::schedule_late_loss(world);
    governance::schedule_changes(world);
    if world.config.has_absent_member {
        absence::schedule_absence(world);
    }
    for index in 0..FAULTS.len() {
        let weight = world.random.draw_one([0, 0, 0, 0, 1, 1, 4, 16]);
        world.fault_mix.faults.extend(std::iter::repeat_n(index, weight));
    }
    // With one member absent, most further faults stop the quorum.
    let fault_counts = if world.config.has_absent_member { 2..=31 } else { 8..=63 };
    for _ in 0..world.random.draw_logarithmic(fault_counts) {
        let delay = world.random.random_range(Duration::ZERO..world.config.fault_duration);
        world.schedule(delay, |world| inject_fault(world, None));
    }
}

/// Machine `index` has taken a rare step. A fault at a random time would seldom interrupt what
/// follows, so this often adds one there.
pub(crate) fn schedule_targeted_fault(world: &mut World, index: usize) {
    if world.random.random_bool(0.3) {
        let delay = world.random.draw_duration(MILLISECOND / 2..=4 * world.config.max_latency);
        world.schedule(delay, move |world| inject_fault(world, Some(index)));
    }
}

fn inject_fault(world: &mut World, target: Option<usize>) {
    let Some(&index) = world.fault_mix.faults.choose(&mut world.random) else { return };
    let (name, inject) = FAULTS[index];
    world.fault_mix.target = target;
    if !world.is_healed() && inject(world).is_some() {
        trace!(world, "{name}");
        world.coverage.count(name);
    }
}

fn draw_machine(world: &mut World) -> usize {
    let any = world.random.random_range(0..world.machines.len());
    world.fault_mix.target.take().unwrap_or(any)
}

fn draw_fault_duration(world: &mut World) -> Duration {
    world.random.draw_duration(world.config.max_outage / 32..=world.config.max_outage)
}
