//! The operators, who decide about the holders of retention (G4) and about unsettled chains (S7), and the named consumer's commits.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rivenhall_protocol::{CommitId, ConsumerName, Holder, Status, Warning};

use crate::machine;
use crate::process::ProcessId;
use crate::random::{Draw, MILLISECOND, SECOND};
use crate::world::{World, trace};

/// The subscriber that commits its cursor, if the nodes declare a consumer.
pub(crate) const CONSUMER_INDEX: usize = 0;

pub(super) fn start_operators(world: &mut World) {
    if let Some(name) = world.config.settings.consumers.first().cloned() {
        commit_cursor(world, name);
    }
    if world.config.is_deleting {
        inspect_nodes(world);
    }
    // S7: honest peers alone settle every chain.
    if !world.config.faulty_nodes.is_empty() {
        settle_nodes(world);
    }
}

/// S7: gives each node whose status asks for it the cursors of its subscribers.
fn settle_nodes(world: &mut World) {
    for id in list_processes(world) {
        let warnings = world.get_process(id).replica.status_view().get_status().warnings;
        if warnings.iter().any(|it| matches!(it, Warning::UnsettledChain { .. })) {
            let shown = world.history.shown_by_node.get(id.machine);
            let cursor = shown.map(|it| world.history.to_cursor(it)).unwrap_or_default();
            world.schedule_task(id, MILLISECOND, move |world| {
                // A refusal is repeated with the next inspection.
                world.pass_input(id, |replica, _| {
                    _ = replica.override_settlement(CommitId(0), &cursor)
                });
            });
        }
    }
    world.schedule(SECOND, settle_nodes);
}

fn commit_cursor(world: &mut World, name: ConsumerName) {
    for id in list_processes(world) {
        let (name, cursor) = (name.clone(), world.subscribers[CONSUMER_INDEX].cursor.clone());
        let delay = world.random.draw_duration(MILLISECOND..=200 * MILLISECOND);
        world.schedule_task(id, delay, move |world| {
            // A deferred commit is repeated with the next cursor.
            world.pass_input(id, |replica, _| {
                drop(replica.commit_cursor(CommitId(0), name, cursor))
            });
        });
    }
    let delay = world.random.draw_duration(100 * MILLISECOND..=2 * SECOND);
    world.schedule(delay, move |world| commit_cursor(world, name));
}

/// Once the faults have ended, only a faulty node is abandoned, and only if a status asks for that.
fn inspect_nodes(world: &mut World) {
    for id in list_processes(world) {
        let Status { retention: status, warnings, .. } =
            world.get_process(id).replica.status_view().get_status();
        for warning in warnings {
            // A small budget keeps no outlines: `journal/bugs/liar_holds_snapshot.md`. A liar that nobody has abandoned may block nothing.
            if let Warning::SnapshotHeld(node) = warning
                && world.history.abandoned_liars.contains(&node)
            {
                set_abandoned(world, id, Holder::Node(node), true);
            }
        }
        let is_short_of_space = status.disk.is_under_pressure()
            || status.shares.list_exceeding_firms().next().is_some();
        for holder in status.holders.into_iter().filter(|_| is_short_of_space) {
            let is_abandoned = match holder {
                Holder::Node(node) if world.config.is_faulty(node) => world.random.random_bool(0.3),
                Holder::Consumer(_) if !world.is_healed() => world.random.random_bool(0.1),
                _ => false,
            };
            if is_abandoned {
                world.coverage.count("G4: holder abandoned");
                world.history.is_consumer_abandoned |= matches!(holder, Holder::Consumer(_));
                set_abandoned(world, id, holder, true);
            }
        }
        if let Some(&node) = world.config.faulty_nodes.choose(&mut world.random)
            && !world.is_healed()
            && world.random.random_bool(0.1)
        {
            let is_abandoned = world.random.random();
            set_abandoned(world, id, Holder::Node(node), is_abandoned);
        }
    }
    world.schedule(SECOND / 2, inspect_nodes);
}

pub(super) fn set_abandoned(world: &mut World, id: ProcessId, holder: Holder, is_abandoned: bool) {
    world.schedule_task(id, MILLISECOND, move |world| {
        trace!(world, "machine {} sets {holder} abandoned: {is_abandoned}", id.machine);
        if let Holder::Node(node) = holder
            && is_abandoned
            && world.config.is_faulty(node)
            && !world.machines[id.machine].is_faulty
        {
            world.history.abandoned_liars.insert(node);
        }
        // A faulty node refuses to abandon itself.
        world.pass_input(id, |replica, _| {
            drop(replica.set_abandoned(CommitId(0), &holder, is_abandoned))
        });
    });
}

/// A budget that a few batches fill tests safety, but promises no progress.
pub(super) fn raise_unsupported_budget(world: &mut World) {
    let min_budget_bytes = world.committee.get_min_disk_budget_bytes();
    if world.config.store_options.disk_budget_bytes < min_budget_bytes {
        world.config.store_options.disk_budget_bytes = min_budget_bytes;
        (0..world.machines.len()).for_each(|index| machine::stop_process(world, index));
    }
}

pub(super) fn list_processes(world: &World) -> Vec<ProcessId> {
    world.machines.iter().filter_map(|machine| machine.process_id()).collect()
}
