//! B9: what an honest node shows a client is on enough disks that no recovery loses it.

use rivenhall_protocol::{Height, MessageId};

use super::log_model::is_at_most;
use crate::describe::describe_heights;
use crate::world::World;

/// The node on `machine` gives a client the receipt, the certificate or the content of `id`.
pub(crate) fn check_shown(world: &mut World, machine: usize, id: MessageId) {
    if world.machines[machine].is_faulty {
        return;
    }
    let history = &mut world.history;
    let batch = (history.list_delivered(id.sender, Height(u64::MAX)))
        .find(|batch| batch.header().last_sequence() >= id.sequence);
    let height = batch.expect("B5: a shown message is delivered").header().height;
    let holder_count =
        history.ever_delivered.iter().filter(|it| it[id.sender.index()] >= height).count();
    assert!(
        holder_count + world.config.faulty_nodes.len() >= history.compute_quorum(),
        "B9: node {machine} shows {id}, which only {holder_count} honest nodes have delivered"
    );
    let shown = &mut history.shown[id.sender.index()];
    *shown = height.max(*shown);
}

/// The node has durably noted a disk loss.
pub(super) fn record_disk_loss(world: &mut World, machine: usize) {
    world.history.shown_before_loss[machine] = world.history.shown.clone();
}

/// S4: the node ends its recovery, so its next message follows all that was shown before (P4).
pub(super) fn check_recovered(world: &World, machine: usize) {
    let shown = &world.history.shown_before_loss[machine];
    let delivered = &world.machines[machine].log.delivered;
    assert!(
        is_at_most(shown, delivered),
        "S4: node {machine} ends its recovery at {}, and clients had seen {}",
        describe_heights(delivered),
        describe_heights(shown)
    );
}
