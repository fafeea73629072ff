//! S1: what the store has reported as durable survives any crash or power loss.

use rivenhall_protocol::{DurableState, Record};

use super::log_model::LogModel;
use crate::machine::{discard_unsynced, open_disk};
use crate::world::World;

/// No record is lost, and a checkpoint gives the same state as the records that it replaces.
pub(super) fn check_recovered_state(log: &LogModel, state: &DurableState) {
    let (node, expected) = (log.node(), &log.replayed_state);
    assert_eq!(state.last_index(), expected.last_index(), "S1: the last record of node {node}");
    assert!(state.encode() == expected.encode(), "S1: node {node} recovers another state");
}

/// A log that has lost data is a prefix of what it was, followed by a [`Record::DiskLoss`] from
/// each start since. Returns the model of that log.
pub(super) fn match_truncated_log(log: &LogModel, state: &DurableState) -> LogModel {
    let (record_count, encoding) = (state.last_index().0 as usize, state.encode());
    let replay_prefix = |kept_count| {
        let mut model = LogModel::new(DurableState::new(state.committee().clone(), log.node()));
        let records = log.records[..kept_count].iter().chain(std::iter::repeat(&Record::DiskLoss));
        records.take(record_count).for_each(|record| model.apply_record(record));
        model
    };
    let is_marked_or_complete = |&count: &usize| count < record_count || count == log.records.len();
    let kept_counts = (0..=record_count.min(log.records.len())).rev().filter(is_marked_or_complete);
    let model = kept_counts.map(replay_prefix).find(|it| it.replayed_state.encode() == encoding);
    model.unwrap_or_else(|| panic!("S1: node {} recovers no marked prefix of its log", log.node()))
}

/// Cuts the power of a copy of the disk. This finds a missing sync without waiting for a real
/// power loss to fall into the short time before the next one.
pub(super) fn probe_power_loss(world: &mut World, index: usize) {
    if world.machines[index].disk_loss.is_some() {
        return;
    }
    let disk = world.machines[index].disk.copy_disk();
    discard_unsynced(&disk, &mut world.random);
    let (state, ..) = open_disk(world, index, disk).unwrap_or_else(|error| {
        panic!("S1: node {index} would not start after a power loss: {error}")
    });
    check_recovered_state(&world.machines[index].log, &state);
}
