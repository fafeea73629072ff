//! S1: what the store has reported as durable survives any crash or power loss.

use rivenhall_protocol::DurableState;

use super::log_model::LogModel;
use crate::machine::{discard_unsynced, open_disk};
use crate::world::World;

/// No record is lost, and a checkpoint gives the same state as the records that it replaces.
pub(super) fn check_recovered_state(log: &LogModel, state: &DurableState) {
    let (node, expected) = (log.node(), &log.replayed_state);
    assert_eq!(state.last_index(), expected.last_index(), "S1: the last record of node {node}");
    assert!(state.encode() == expected.encode(), "S1: node {node} recovers another state");
}

/// Cuts the power of a copy of the disk. This finds a missing sync without waiting for a real
/// power loss to fall into the short time before the next one.
pub(super) fn probe_power_loss(world: &mut World, index: usize) {
    let disk = world.machines[index].disk.copy_disk();
    discard_unsynced(&disk, &mut world.random);
    let log = &world.machines[index].log;
    let (node, durable_index) = (log.node(), log.replayed_state.last_index());
    let recovered_index = match open_disk(world, &disk, node) {
        Ok((state, ..)) => state.last_index(),
        Err(error) => panic!("S1: node {node} would not start after a power loss: {error}"),
    };
    assert!(
        recovered_index >= durable_index,
        "S1: a power loss would take node {node} from record {durable_index} to {recovered_index}"
    );
}
