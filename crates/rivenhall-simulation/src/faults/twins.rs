//! Twins: a faulty node's key on two machines, each of which runs the honest code for a part of
//! the committee. The twins of one side are connected, so they collude.

use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::clients::start_faulty_producer;
use crate::config::create_key;
use crate::liar::{Coalition, Liar};
use crate::machine::{self, Machine};
use crate::network::schedule_reconnection;
use crate::random::MILLISECOND;
use crate::world::{World, trace};

pub(super) fn start_twin(world: &mut World) -> Option<()> {
    let node = (world.config.faulty_nodes.iter().copied())
        .filter(|node| world.network.twin_machines[node.index()].is_none())
        .choose(&mut world.random)?;
    let (original, twin) = (node.index(), world.machines.len());
    let mut machine = Machine::new(&world.genesis, node, true, &mut world.random);
    machine.disk = world.machines[original].disk.copy_disk();
    // It only hides the other twin's statements, at which the replica would halt (S2).
    let members = world.config.faulty_nodes.iter().copied().collect();
    let coalition = Coalition { members, ..Coalition::default() };
    machine.liar = Some(Liar::new(world.committee.clone(), node, create_key(node), coalition));
    world.machines.push(machine);
    world.network.twin_machines[original] = Some(twin);
    world.network.sides[twin] = true;
    machine::start_process(world, twin);
    if world.random.random_bool(0.8) {
        copy_memory(world, original, twin);
    }
    start_faulty_producer(world, node);
    start_faulty_producer(world, node);
    change_sides(world)
}

/// A twin that is a copy of the running process skips the checks of a start (S2).
fn copy_memory(world: &mut World, original: usize, twin: usize) {
    let machines = world.machines.get_disjoint_mut([original, twin]);
    let [original, twin] = machines.expect("a twin has its own machine");
    if let (Some(original), Some(twin)) = (&original.process, &mut twin.process)
        && !original.commit_schedule.is_committing()
        && original.replica.durable_state().last_index()
            == twin.replica.durable_state().last_index()
    {
        twin.replica = original.replica.clone();
        twin.clock_offset = original.read_clock(world.now);
        let peers = twin.replica.durable_state().committee().node_ids();
        peers.for_each(|peer| twin.replica.handle_disconnected(peer));
    }
}

/// Moves each honest machine to a random side.
pub(super) fn change_sides(world: &mut World) -> Option<()> {
    world.network.twin_machines.iter().flatten().next()?;
    for index in 0..world.machines.len() {
        if world.machines[index].is_faulty {
            schedule_reconnection(world, index, 50 * MILLISECOND);
        } else {
            world.network.sides[index] = world.random.random();
        }
    }
    trace!(world, "the machines are on the twins' sides {:?}", world.network.sides);
    Some(())
}
