//! S1: what the store has reported as durable survives any crash or power loss.

use rivenhall_protocol::{DurableState, LogIndex, Record};
use rivenhall_storage::StoreReader;

use super::log_model::LogModel;
use super::{confirm_records, list_witnesses};
use crate::machine::{DiskLoss, Machine, discard_unsynced, open_disk};
use crate::world::World;

/// No record is lost, and a checkpoint gives the same state as the records that it replaces.
pub(super) fn check_recovered_state(log: &LogModel, state: &DurableState) {
    let (node, expected) = (log.node(), &log.replayed_state);
    assert_eq!(state.last_index(), expected.last_index(), "S1: the last record of node {node}");
    assert!(state.encode() == expected.encode(), "S1: node {node} recovers another state");
}

/// Moves the model to the recovered log: a prefix of what the replica has written, and then the
/// records that a start appends. Only a marked disk loss may drop a committed record.
pub(super) fn adopt_recovered_log(
    world: &mut World,
    index: usize,
    last_index: LogIndex,
    reader: &StoreReader,
) {
    let mut appended = list_appended_records(last_index, reader);
    let kept_count = last_index.0 as usize - appended.len();
    if let Machine { disk_loss: Some(DiskLoss::Declared), log, .. } = &mut world.machines[index] {
        // A backup's running commits are older than the history that they would be checked against.
        let records = std::mem::take(&mut log.unconfirmed_records);
        let kept = records.iter().take_while(|(index, _)| index.0 <= kept_count as u64);
        kept.for_each(|(_, record)| log.apply_record(record));
    }
    confirm_records(world, index, LogIndex(kept_count as u64));
    let is_marked = appended.iter().any(|(_, record)| matches!(record, Record::DiskLoss));
    if world.machines[index].is_damaged {
        accept_damage(world, index, kept_count, is_marked);
    }
    let Machine { log, disk_loss, .. } = &mut world.machines[index];
    if disk_loss.is_some() && is_marked {
        log.truncate(kept_count);
    }
    appended.retain(|(index, _)| *index > log.replayed_state.last_index());
    log.unconfirmed_records = appended;
    log.running_proofs.clear();
    confirm_records(world, index, last_index);
}

/// Damage shortens the log without a mark only if it is in the last commits and after every own
/// batch, like a torn tail. The disk is then an old one.
fn accept_damage(world: &mut World, index: usize, kept_count: usize, is_marked: bool) {
    let machine = &mut world.machines[index];
    if is_marked {
        world.coverage.count("S1: damage causes a recovery");
        machine.disk_loss.get_or_insert(DiskLoss::Evident);
    } else if kept_count < machine.log.records.len()
        && !matches!(machine.log.records[kept_count], Record::Skip(_))
    {
        assert!(
            kept_count >= machine.log.proven_count,
            "S1: node {index} takes damage for a torn tail"
        );
        machine.log.truncate(kept_count);
        let witnesses = list_witnesses(world, &world.machines[index].log);
        world.machines[index].disk_loss.get_or_insert(DiskLoss::Silent(witnesses));
    }
}

/// The longest suffix of the log that a start may have written.
fn list_appended_records(last_index: LogIndex, reader: &StoreReader) -> Vec<(LogIndex, Record)> {
    let indexes = (1..=last_index.0).rev().map(LogIndex);
    let mut records: Vec<_> = indexes
        .map_while(|index| Some((index, reader.load_record(index).ok()?)))
        .take_while(|(_, record)| matches!(record, Record::DiskLoss | Record::Skip(_)))
        .collect();
    records.reverse();
    records
}

/// Cuts the power of a copy of the disk. This finds a missing sync without waiting for a real
/// power loss to fall into the short time before the next one.
pub(super) fn probe_power_loss(world: &mut World, index: usize) {
    if world.machines[index].disk_loss.is_some() || world.machines[index].is_damaged {
        return;
    }
    let disk = world.machines[index].disk.copy_disk();
    discard_unsynced(&disk, &mut world.random);
    let (state, _, reader) = open_disk(world, index, disk).unwrap_or_else(|error| {
        panic!("S1: node {index} would not start after a power loss: {error}")
    });
    let mut log = world.machines[index].log.clone();
    let appended = list_appended_records(state.last_index(), &reader);
    for (index, record) in std::mem::take(&mut log.unconfirmed_records) {
        if index.0 + appended.len() as u64 <= state.last_index().0 {
            log.apply_record(&record);
        }
    }
    // G5: a start completes the installation of a snapshot.
    for (index, record) in appended {
        if index > log.replayed_state.last_index() && matches!(record, Record::Skip(_)) {
            log.apply_record(&record);
        }
    }
    check_recovered_state(&log, &state);
}
