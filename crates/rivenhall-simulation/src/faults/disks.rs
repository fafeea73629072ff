//! Faults that lose synced data. The faulty nodes and the nodes that have not yet recovered from
//! one of these together number at most f.

use rand::RngExt;
use rivenhall_protocol::DurableState;
use rivenhall_storage::MemoryFileSystem;

use super::{draw_fault_duration, draw_machine};
use crate::checks::{self, LogModel};
use crate::machine::{self, DiskLoss, Machine};
use crate::random::MILLISECOND;
use crate::world::{World, trace};

/// Whether machine `index` may lose data now.
pub(super) fn has_fault_budget(world: &World, index: usize) -> bool {
    let others = world.list_honest_machines().filter(|machine| machine.node.index() != index);
    let lost_count = others
        .filter(|it| it.is_damaged || it.disk_loss.is_some() || it.lost_heights.is_some())
        .count();
    // B10 tolerates one more node that is faulty, recovering or unsettled.
    let is_unsettled = |machine: &&Machine| {
        machine.node.index() != index
            && machine.log.replayed_state.list_unsettled_chains().next().is_some()
    };
    let unsettled_count = world.list_honest_machines().filter(is_unsettled).count();
    world.config.faulty_nodes.len() + lost_count + unsettled_count.saturating_sub(1)
        < world.genesis.max_faulty()
        && world.machines[index].is_member
        && !world.machines[index].is_faulty
        && !world.is_healed()
}

/// Counts an honest machine as one of the f until it has recovered. `None` if it may lose nothing.
fn reserve_disk_loss(world: &mut World, index: usize) -> Option<()> {
    has_fault_budget(world, index).then(|| {
        let machine = &mut world.machines[index];
        machine.disk_loss.get_or_insert(DiskLoss::Evident);
        if world.config.is_deleting {
            let lost = machine.lost_heights.get_or_insert_with(|| machine.log.delivered.clone());
            lost.raise_to(&machine.log.delivered);
        }
        world.history.has_disk_loss = true;
    })
}

pub(super) fn erase_disk(world: &mut World) -> Option<()> {
    let index = draw_victim(world);
    reserve_disk_loss(world, index)?;
    let node = world.machines[index].node;
    let state = DurableState::new(world.machines[index].admission.clone(), node);
    replace_disk(world, index, MemoryFileSystem::new(), LogModel::new(state), DiskLoss::Evident);
    Some(())
}

/// G5 needs a disk loss after the peers have deleted data, which random faults seldom give.
pub(super) fn schedule_late_loss(world: &mut World) {
    if world.config.is_deleting && world.random.random_bool(0.6) {
        let end = world.config.fault_duration;
        let delay = world.random.random_range(end * 2 / 3..end);
        world.schedule(delay, |world| {
            erase_disk(world);
        });
    }
}

/// Takes a snapshot of a disk, and later restores it, with or without `--restored`.
pub(super) fn back_up_disk(world: &mut World) -> Option<()> {
    let (index, is_declared) = (draw_victim(world), world.random.random_bool(0.3));
    schedule_restore(world, index, is_declared)
}

fn schedule_restore(world: &mut World, index: usize, is_declared: bool) -> Option<()> {
    let machine = &world.machines[index];
    // Only `--restored` drops a running commit that a power loss may have undone since.
    if machine.process.as_ref()?.commit_schedule.is_committing() && !is_declared {
        world.schedule(MILLISECOND, move |world| _ = schedule_restore(world, index, false));
        return Some(());
    }
    let (disk, log) = (machine.disk.copy_disk(), machine.log.clone());
    let delay = draw_fault_duration(world);
    world.schedule(delay, move |world| {
        if reserve_disk_loss(world, index).is_some() {
            let loss = match is_declared {
                true => DiskLoss::Declared,
                false => DiskLoss::Silent(checks::list_witnesses(world, &log)),
            };
            world.coverage.count("fault: old disk");
            replace_disk(world, index, disk, log, loss);
        }
    });
    Some(())
}

/// Prefers a machine that is still recovering, since a second loss then is the hardest case.
fn draw_victim(world: &mut World) -> usize {
    let recovering = world.machines.iter().position(|machine| machine.disk_loss.is_some());
    recovering.filter(|_| world.random.random_bool(0.3)).unwrap_or_else(|| draw_machine(world))
}

fn replace_disk(
    world: &mut World,
    index: usize,
    disk: MemoryFileSystem,
    log: LogModel,
    loss: DiskLoss,
) {
    machine::stop_process(world, index);
    trace!(world, "machine {index} gets another disk: {loss:?}");
    let machine = &mut world.machines[index];
    (machine.disk, machine.log) = (disk, log);
    (machine.disk_failure, machine.disk_loss) = (None, Some(loss));
}
