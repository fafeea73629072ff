//! The faults of G2: a member that misses what the others compact, and damaged shards.

use rand::RngExt;
use rand::seq::IteratorRandom;
use rivenhall_storage::FileSystem;

use super::links::cut_links;
use crate::world::{World, trace};

/// Cuts one honest machine off from soon after the start until the faults end.
pub(super) fn schedule_absence(world: &mut World) {
    let honest = Vec::from_iter(world.list_honest_voters().map(|machine| machine.node.index()));
    let absent = honest[world.random.random_range(..honest.len())];
    let start = world.config.fault_duration / world.random.random_range(8..=64);
    world.schedule(start, move |world| {
        let sides = Vec::from_iter((0..world.machines.len()).map(|index| index == absent));
        cut_links(world, &sides, world.config.fault_duration - start, |left, right| left != right);
    });
}

/// Always hits the same machine: beside f faulty nodes and lost disks, k leaves one shard to spare.
pub(super) fn damage_shard_file(world: &mut World) -> Option<()> {
    let disk = world.list_honest_voters().next()?.disk.clone();
    let names = disk.list_files().ok()?.into_iter().filter(|name| name.ends_with(".shards"));
    let name = names.choose(&mut world.random)?;
    let size_bytes = disk.open_file(&name).ok()?.get_size_bytes().ok()?;
    trace!(world, "a bit flips in {name} of the first honest machine");
    disk.flip_bit(&name, world.random.random_range(..8 * size_bytes)).ok()
}
