//! The operators' procedure for an honest node that stays away: `retention abandon` on its peers,
//! `node run --rejoin` when its status asks for that, and `retention reinstate` after its skip or when its
//! status asks for that (G4, G5). The manual reinstates first, which would spare the node moving floors.

use rand::RngExt;
use rivenhall_protocol::{Holder, NodeId, Warning};

use super::operator::{list_processes, set_abandoned};
use crate::machine;
use crate::random::{Draw, SECOND};
use crate::world::{World, trace};

pub(crate) fn abandon_honest_node(world: &mut World, node: NodeId) {
    world.coverage.count("G4: honest node abandoned");
    world.history.abandoned_node = Some(node);
    // Each firm decides for itself.
    let probability = world.random.draw_one([1.0, 1.0, 0.5]);
    for id in list_processes(world) {
        let is_abandoned = world.random.random_bool(probability);
        set_abandoned(world, id, Holder::Node(node), is_abandoned);
    }
    inspect_abandoned_node(world, node);
}

fn inspect_abandoned_node(world: &mut World, node: NodeId) {
    let machine = &mut world.machines[node.index()];
    let status = machine.process.as_ref().map(|it| it.replica.status_view().get_status());
    let warnings = status.map(|it| it.warnings).unwrap_or_default();
    if warnings.contains(&Warning::RejoinNeeded) {
        machine.is_rejoin_requested = true;
        trace!(world, "machine {node} is restarted with --rejoin");
        world.coverage.count("G5: restart with --rejoin");
        world.history.has_requested_rejoin = true;
        machine::stop_process(world, node.index());
    }
    // This is repeated, since a peer may be down or may restore a backup.
    if world.history.has_skipped_unreleased
        || warnings.contains(&Warning::ReinstatementNeeded(node))
    {
        for id in list_processes(world) {
            set_abandoned(world, id, Holder::Node(node), false);
        }
    }
    let delay = world.random.draw_duration(SECOND / 8..=SECOND);
    world.schedule(delay, move |world| inspect_abandoned_node(world, node));
}
