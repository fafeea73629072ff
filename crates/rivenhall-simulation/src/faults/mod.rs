//! The faults, and the mix of them that a seed draws. Each fault schedules its own end.

pub(crate) mod liars;
mod links;
mod machines;
mod twins;

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::random::{Draw, MILLISECOND, SECOND};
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
    ("fault: pause", machines::pause_process),
    ("fault: power loss", machines::cut_power_during_write),
    ("fault: power loss of all machines", machines::cut_all_power),
    ("fault: failed write or sync", machines::fail_write),
    ("fault: partial write", machines::fill_file_system),
    ("fault: stalled disk", machines::stall_disk),
    ("fault: twin", twins::start_twin),
    ("fault: twins change sides", twins::change_sides),
];

/// Leaves out half of the kinds, because some faults hide the effects of others.
pub(crate) fn start_faults(world: &mut World) {
    liars::start_liars(world);
    let weights: Vec<_> =
        FAULTS.iter().map(|fault| (fault, world.random.draw_one([0, 0, 0, 1, 1, 4]))).collect();
    for _ in 0..world.random.draw_logarithmic(4..=63) {
        let Ok(&(&(name, inject), _)) = weights.choose_weighted(&mut world.random, |it| it.1)
        else {
            return;
        };
        let delay = world.random.random_range(Duration::ZERO..world.config.fault_duration);
        world.schedule(delay, move |world| {
            if inject(world).is_some() {
                trace!(world, "{name}");
                world.coverage.count(name);
            }
        });
    }
}

fn draw_machine(world: &mut World) -> usize {
    world.random.random_range(0..world.machines.len())
}

fn draw_fault_duration(world: &mut World) -> Duration {
    world.random.draw_duration(16 * MILLISECOND..=4 * SECOND)
}
