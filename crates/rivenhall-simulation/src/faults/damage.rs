//! Damage to stored data, and faults of archives. A machine with damaged data counts as one of the
//! f for the rest of the run, since the damage may be found at any later time.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rivenhall_storage::FileSystem;

use super::disks::has_fault_budget;
use super::{draw_fault_duration, draw_machine};
use crate::machine;
use crate::world::{World, trace};

/// Flips a bit of any file. A restart follows, which empties the caches and reads the metadata.
pub(super) fn flip_bit(world: &mut World) -> Option<()> {
    let index = draw_machine(world);
    let machine = &world.machines[index];
    if machine.is_damaged || !has_fault_budget(world, index) {
        return None;
    }
    let name = machine.disk.list_files().ok()?.choose(&mut world.random)?.clone();
    let size_bytes = machine.disk.open_file(&name).ok()?.get_size_bytes().ok()?;
    let bit_offset = world.random.random_range(0..=8 * size_bytes);
    machine.disk.flip_bit(&name, bit_offset).ok()?;
    trace!(world, "machine {index} has a flipped bit in {name} at offset {}", bit_offset / 8);
    mark_damaged(world, index);
    let delay = draw_fault_duration(world);
    world.schedule(delay, move |world| machine::stop_process(world, index));
    Some(())
}

/// Damages or removes one object. One intact copy of each index stays, as nothing else could restore it.
pub(super) fn damage_object(world: &mut World) -> Option<()> {
    let index = draw_machine(world);
    let objects = world.get_archive(index)?.objects.clone();
    let (keys, directory) = (objects.list_keys(), format!("/node-{index}/"));
    let is_eligible = |key: &&String| match key.rsplit_once('.') {
        Some((stem, suffix)) => suffix == "index" && objects.is_intact(&format!("{stem}.copy")),
        None => true,
    };
    let eligible =
        Vec::from_iter(keys.iter().filter(|it| it.contains(&directory)).filter(is_eligible));
    let key = eligible.choose(&mut world.random).filter(|_| has_fault_budget(world, index))?;
    trace!(world, "machine {index} has damage in its archive at {key}");
    // Without its ID, the archive looks absent until the node has verified it again.
    world.get_archive(index)?.has_had_fault |= key.ends_with("/id");
    if world.random.random() {
        objects.flip_bit(key, world.random.random());
    } else {
        objects.remove_object(key);
    }
    mark_damaged(world, index);
    Some(())
}

/// Starts an outage within a step. The writes that it fails may take effect much later.
pub(super) fn interrupt_archive(world: &mut World) -> Option<()> {
    let (index, request_count) = (draw_machine(world), world.random.random_range(0..16));
    let archive = world.get_archive(index)?;
    archive.has_had_fault = true;
    archive.objects.fail_after_requests(request_count);
    let (objects, delayed) = (archive.objects.clone(), archive.objects.clone());
    let (duration, delay) = (draw_fault_duration(world), draw_fault_duration(world));
    world.schedule(duration, move |_| objects.clear_faults());
    world.schedule(delay, move |_| delayed.apply_late_writes());
    Some(())
}

pub(super) fn corrupt_upload(world: &mut World) -> Option<()> {
    let (index, write_count) = (draw_machine(world), world.random.random_range(0..8));
    let archive = world.get_archive(index)?;
    archive.has_had_fault = true;
    archive.objects.corrupt_after_writes(write_count);
    Some(())
}

fn mark_damaged(world: &mut World, index: usize) {
    world.machines[index].is_damaged = true;
    world.history.has_disk_loss = true;
}
