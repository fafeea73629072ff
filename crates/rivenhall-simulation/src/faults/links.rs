//! Faults of the network.

use std::time::Duration;

use rand::RngExt;

use super::{draw_fault_duration, draw_machine};
use crate::network::{Conditions, schedule_reconnection};
use crate::random::{Draw, MILLISECOND, SECOND};
use crate::world::{World, trace};

pub(super) fn change_conditions(world: &mut World) -> Option<()> {
    let mut draw_probability = || world.random.draw_one([0.0, 0.0, 0.02, 0.1, 0.4]);
    world.network.conditions = Conditions {
        loss_probability: draw_probability(),
        duplication_probability: draw_probability(),
        reordering_probability: draw_probability(),
    };
    trace!(world, "{:?}", world.network.conditions);
    Some(())
}

/// Holds what one machine sends to some others, as a retransmission timeout does.
pub(super) fn delay_links(world: &mut World) -> Option<()> {
    let (source, arrival_at) = (draw_machine(world), world.now + draw_fault_duration(world));
    for link in &mut world.network.links[source] {
        if world.random.random() {
            link.last_arrival_at = link.last_arrival_at.max(arrival_at);
        }
    }
    Some(())
}

pub(super) fn partition_both_ways(world: &mut World) -> Option<()> {
    partition_machines(world, |source_side, destination_side| source_side != destination_side)
}

pub(super) fn partition_one_way(world: &mut World) -> Option<()> {
    partition_machines(world, |source_side, destination_side| source_side && !destination_side)
}

fn partition_machines(world: &mut World, is_cut: fn(bool, bool) -> bool) -> Option<()> {
    let probability = world.random.draw_one([0.2, 0.5, 0.8]);
    let sides: Vec<_> =
        world.machines.iter().map(|_| world.random.random_bool(probability)).collect();
    let duration = draw_fault_duration(world);
    cut_links(world, &sides, duration, is_cut)
}

/// `is_cut` takes the sides of a link's source and destination.
pub(super) fn cut_links(
    world: &mut World,
    sides: &[bool],
    duration: Duration,
    is_cut: fn(bool, bool) -> bool,
) -> Option<()> {
    let machines = 0..sides.len();
    let links: Vec<_> = (machines.clone())
        .flat_map(|source| machines.clone().map(move |destination| (source, destination)))
        .filter(|&(source, destination)| is_cut(sides[source], sides[destination]))
        .collect();
    links.first()?;
    let sources: Vec<_> = machines.filter(|&machine| sides[machine]).collect();
    trace!(world, "machines {sources:?} are partitioned for {duration:?}");
    for &(source, destination) in &links {
        world.network.links[source][destination].partition_count += 1;
    }
    // Half of the partitions drop frames silently until they end.
    if world.random.random() {
        sources.iter().for_each(|&machine| schedule_reconnection(world, machine, SECOND));
    }
    world.schedule(duration, move |world| {
        for (source, destination) in links {
            world.network.links[source][destination].partition_count -= 1;
        }
        sources.iter().for_each(|&machine| schedule_reconnection(world, machine, 50 * MILLISECOND));
    });
    Some(())
}

/// Cuts all links of machine `index` to the committee, until [`reconnect_machine`].
pub(crate) fn isolate_machine(world: &mut World, index: usize) {
    for other in (0..world.config.node_count).filter(|&other| other != index) {
        world.network.links[index][other].partition_count += 1;
        world.network.links[other][index].partition_count += 1;
    }
    schedule_reconnection(world, index, SECOND);
}

pub(crate) fn reconnect_machine(world: &mut World, index: usize) {
    for other in (0..world.config.node_count).filter(|&other| other != index) {
        world.network.links[index][other].partition_count -= 1;
        world.network.links[other][index].partition_count -= 1;
    }
    schedule_reconnection(world, index, 50 * MILLISECOND);
}
