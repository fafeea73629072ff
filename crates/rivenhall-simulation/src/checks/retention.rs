//! What an honest node may delete (G1), and how much disk it may use (P7).

use rivenhall_protocol::{Cursor, LogIndex, MaintenanceReport, MaintenanceRequest};
use rivenhall_storage::FileSystem;

use crate::clients::CONSUMER_INDEX;
use crate::machine::Machine;
use crate::process::ProcessId;
use crate::world::World;

/// A maintenance step has ended.
pub(crate) fn check_maintenance(world: &mut World, id: ProcessId, request: &MaintenanceRequest) {
    let (index, earliest) = (id.machine, world.get_process(id).reader.get_floor_cursor());
    record_joined_nodes(world);
    let World { config, history, machines, .. } = &*world;
    if machines[index].is_faulty {
        return;
    }
    let used_bytes = machines[index].disk.get_peak_used_bytes();
    let budget_bytes =
        config.store_options.disk_budget_bytes.max(world.committee.get_min_disk_budget_bytes());
    assert!(
        used_bytes <= budget_bytes,
        "P7: node {index} uses {used_bytes} of {budget_bytes} bytes"
    );
    if history.has_disk_loss {
        return;
    }
    // A learner holds nothing, so it may be behind when it is promoted.
    let is_holder = |node| Some(node) != history.abandoned_node && !history.is_joining(node);
    for machine in world.list_honest_voters().filter(|it| is_holder(it.node)) {
        assert!(
            machine.log.has_delivered(&request.stable),
            "G1: node {index} takes {:?} for stable before node {} has delivered it",
            request.stable,
            machine.node
        );
    }
    let has_rejoined =
        history.has_requested_rejoin && history.abandoned_node == Some(machines[index].node);
    let is_held =
        !config.settings.consumers.is_empty() && !history.is_consumer_abandoned && !has_rejoined;
    assert!(
        !is_held || world.subscribers[CONSUMER_INDEX].cursor.includes(&earliest),
        "G1: node {index} retires {earliest:?} before its consumer has read it"
    );
}

/// M11: once an added node has every delivery, and everyone knows its promotion, nothing that it lacks is stable.
fn record_joined_nodes(world: &mut World) {
    let has_joined = |joiner: &&Machine| {
        world.history.is_joining(joiner.node)
            && world.list_honest_machines().all(|it| {
                it.log.replayed_state.committee().is_voter(joiner.node)
                    && joiner.log.has_delivered(&it.log.delivered)
            })
    };
    let nodes = Vec::from_iter(world.list_honest_voters().filter(has_joined).map(|it| it.node));
    world.history.joined_nodes.extend(nodes);
}

/// A step has retired the records up to `retired_index`, although the disk had space.
pub(crate) fn check_expiry(world: &mut World, id: ProcessId, retired_index: LogIndex) {
    let (machine, retention) =
        (&world.machines[id.machine], world.config.store_options.replay_retention);
    if machine.is_faulty || world.history.has_disk_loss {
        return;
    }
    let (_, &created_at) =
        machine.record_times.range(retired_index..).next().expect("a replica created the record");
    let age = world.now + machine.total_clock_offset - created_at;
    assert!(
        age >= retention,
        "G1: node {} retires record {retired_index} after {age:?}, within its retention of {retention:?}",
        id.machine
    );
    world.coverage.count("G1: segment expired");
}

/// G6: a firm is charged nothing for what it has not published, or once everything is released.
pub(crate) fn check_held_space(
    world: &mut World,
    id: ProcessId,
    request: &MaintenanceRequest,
    report: &MaintenanceReport,
) {
    let has_archive_fault = world.get_archive(id.machine).is_some_and(|it| it.has_had_fault);
    let machine = &world.machines[id.machine];
    if machine.is_faulty {
        return;
    }
    let delivered = &machine.log.delivered;
    // Shards count until their files are deleted.
    let has_shards = || machine.disk.list_files().unwrap().iter().any(|it| it.ends_with(".shards"));
    // G3: after a restart or a fault, the archive's position can be behind the node's release.
    let is_held_by_archive = (id.start_count > 1 || machine.is_damaged || has_archive_fault)
        && request.archived.as_ref().is_some_and(|archived| !delivered.is_within(archived));
    let is_released = delivered.is_within(&request.stable)
        && (request.lagging_cursor.is_none() || !world.history.is_consumer_abandoned)
        && !is_held_by_archive
        && !has_shards();
    for (chain, (&size_bytes, height)) in
        report.held.chain_bytes.iter().zip(world.history.certified.values()).enumerate()
    {
        assert!(
            size_bytes == 0 || (height.0 > 0 && !is_released),
            "G6: node {} charges chain {chain} {size_bytes} bytes that nobody holds",
            machine.node
        );
    }
}

/// The node has answered that a message after `cursor` is deleted. Returns its earliest cursor.
pub(crate) fn check_deletion(world: &mut World, id: ProcessId, cursor: &Cursor) -> Cursor {
    assert!(
        world.get_archive(id.machine).is_none(),
        "G3: node {} has lost a message after {cursor:?}",
        id.machine
    );
    let earliest = world.get_process(id).reader.get_earliest_cursor();
    assert!(
        !cursor.includes(&earliest),
        "G1: node {} has deleted a message after its earliest cursor {earliest:?}",
        id.machine
    );
    world.coverage.count("G1: read below the floor");
    earliest
}
