//! Puts a [`Liar`] between each faulty node's replica and the network.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rivenhall_protocol::{NodeId, PeerMessage};

use crate::config::create_key;
use crate::liar::{Behavior, Coalition, Liar};
use crate::network;
use crate::process::ProcessId;
use crate::random::Draw;
use crate::world::{World, trace};

/// A seed that draws no behavior leaves the lying to the twins.
pub(super) fn start_liars(world: &mut World) {
    let World { config, random, now, .. } = world;
    let count = random.draw_one([0, 1, 1, 2, 2, 3, 4, 8]);
    let mut chosen: Vec<_> = Behavior::ALL.sample(random, count).copied().collect();
    // These two together are what can fork a chain.
    chosen.extend(random.random_bool(0.25).then_some(Behavior::Equivocate));
    chosen.extend(random.random_bool(0.5).then_some(Behavior::AckEverything));
    let takeovers = [Behavior::RepeatTakeovers, Behavior::ForkHandover, Behavior::HoardTokens];
    chosen.extend(takeovers.into_iter().filter(|_| random.random_bool(0.12)));
    let link_lies = [Behavior::DropPushes, Behavior::FalseAnnouncements, Behavior::RepeatBatches];
    chosen.extend(link_lies.into_iter().filter(|_| random.random_bool(0.1)));
    // S4: an unackable opening obstructs a recovery, and few seeds have space for both within f.
    if config.faulty_nodes.len() < (config.node_count - config.joiner_count - 1) / 3 {
        let obstructions = [Behavior::BogusOpening, Behavior::WithholdOpening];
        chosen.extend(obstructions.into_iter().filter(|_| random.random_bool(0.75)));
    }
    if config.has_absent_member || (config.has_backlog && random.random_bool(0.5)) {
        chosen.push(random.draw_one([
            Behavior::WrongShards,
            Behavior::WrongShards,
            Behavior::ClaimDeleted,
        ]));
    }
    let mut draw_start =
        || *now + random.random_range(Duration::ZERO..config.fault_duration * 3 / 4);
    let coalition = Coalition {
        members: config.faulty_nodes.iter().copied().collect(),
        behaviors: BTreeMap::from_iter(chosen.into_iter().map(|it| (it, draw_start()))),
        seed: random.random(),
    };
    start_coalition(world, &coalition);
}

pub(crate) fn start_coalition(world: &mut World, coalition: &Coalition) {
    trace!(world, "{coalition:?}");
    for &node in &coalition.members {
        let liar = Liar::new(world.committee.clone(), node, create_key(node), coalition.clone());
        world.machines[node.index()].liar = Some(liar);
    }
}

/// Returns the message if the replica is to see it.
pub(crate) fn filter_incoming(
    world: &mut World,
    id: ProcessId,
    peer: NodeId,
    message: PeerMessage,
) -> Option<PeerMessage> {
    let Some(liar) = &mut world.machines[id.machine].liar else { return Some(message) };
    let previous_timeout = liar.poll_timeout();
    let message = liar.filter_incoming(world.now, peer, message);
    send_lies(world, id.machine, previous_timeout);
    message
}

/// Sends a replica's message, or what its liar makes of it.
pub(crate) fn filter_outgoing(
    world: &mut World,
    id: ProcessId,
    peer: NodeId,
    message: PeerMessage,
) {
    let Some(liar) = &mut world.machines[id.machine].liar else {
        return network::send_frame(world, id, peer, Ok(message));
    };
    let previous_timeout = liar.poll_timeout();
    liar.handle_outgoing(world.now, peer, message);
    send_lies(world, id.machine, previous_timeout);
}

/// An event is already scheduled for `previous_timeout`.
fn send_lies(world: &mut World, index: usize, previous_timeout: Option<Duration>) {
    let process = world.machines[index].process_id();
    let liar = world.machines[index].liar.as_mut().expect("the machine has a liar");
    liar.advance(world.now);
    let frames: Vec<_> = std::iter::from_fn(|| liar.poll_frame()).collect();
    if let Some(timeout) = liar.poll_timeout().filter(|&it| Some(it) != previous_timeout) {
        world.schedule(timeout - world.now, move |world| send_lies(world, index, Some(timeout)));
    }
    let Some(process) = process else { return };
    for (peer, encoded) in frames {
        let frame = network::decode_frame(world, &encoded);
        network::send_frame(world, process, peer, frame);
    }
}

pub(crate) fn get_lie_counter(behavior: Behavior) -> String {
    format!("lie: {behavior}")
}

pub(crate) fn count_lies(world: &mut World) {
    let liars = world.machines.iter().filter_map(|machine| machine.liar.as_ref());
    for (&behavior, &count) in liars.flat_map(Liar::lie_counts) {
        world.coverage.add_events(&get_lie_counter(behavior), count);
    }
}
