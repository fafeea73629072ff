//! The archives, and the counterpart of the production task that uploads to them.

use std::sync::Arc;

use rivenhall_protocol::DurableState;
use rivenhall_storage::{ArchiveContext, Archiver, MemoryArchive, StorageError, StoreReader};

use crate::checks;
use crate::config::{Config, create_key};
use crate::process::ProcessId;
use crate::random::{Draw, MILLISECOND};
use crate::world::{World, trace};

#[derive(Clone, Default)]
pub(crate) struct Archive {
    pub(crate) objects: MemoryArchive,
    /// Whether a request has had reason to fail.
    pub(crate) has_had_fault: bool,
}

pub(crate) fn create_archives(config: &Config) -> Vec<Archive> {
    let archive_count = if config.settings.has_archive { config.node_count } else { 0 };
    (0..archive_count).map(|_| Archive::default()).collect()
}

impl World {
    /// The archive of machine `index`, which the honest nodes of a firm may share. A faulty node
    /// has none: as the owner of a shared one, it would only make the others keep their shards.
    pub(crate) fn get_archive(&mut self, index: usize) -> Option<&mut Archive> {
        let Config { nodes_per_archive, .. } = self.config;
        let is_honest = !self.machines[index].is_faulty;
        self.archives.get_mut(index / nodes_per_archive).filter(|_| is_honest)
    }
}

/// Returns whether the process has an archive.
pub(crate) fn start_archiver(
    world: &mut World,
    id: ProcessId,
    state: &DurableState,
    reader: &StoreReader,
) -> Result<bool, StorageError> {
    let Some(archive) = world.get_archive(id.machine) else { return Ok(false) };
    let backend = Arc::new(archive.objects.clone());
    let context = ArchiveContext::new(state, &create_key(state.node()), "committee".into());
    let archiver = Archiver::new(reader, backend, context, world.config.archive_options)?;
    schedule_step(world, id, archiver);
    Ok(true)
}

fn schedule_step(world: &mut World, id: ProcessId, mut archiver: Archiver) {
    let delay = world.random.draw_duration(8 * MILLISECOND..=256 * MILLISECOND);
    world.schedule_task(id, delay, move |world| {
        let result = archiver.run_step(world.now);
        if !matches!(result, Ok(false)) {
            trace!(world, "machine {} archives: {result:?}", id.machine);
        }
        // A step may also write the base snapshot, and is repeated if that fails.
        let has_disk_fault = result.as_ref().is_err_and(|error| {
            let is_failing = world.machines[id.machine].disk_failure.is_some();
            error.is_disk_full() || (is_failing && matches!(error, StorageError::Io { .. }))
        });
        // M1: after a disk loss, its archive may have epochs that the node has not learned again.
        let is_epoch_unknown = matches!(result, Err(StorageError::InvalidRecord { .. }))
            && world.get_process(id).reader.committee().epoch() < world.committee.epoch();
        let outcome = if has_disk_fault || is_epoch_unknown {
            None
        } else {
            checks::check_read(world, id.machine, result)
        };
        match outcome {
            Some(has_uploaded) => world.coverage.add_events("G3: upload", has_uploaded.into()),
            None => world.coverage.count("G3: failed step"),
        }
        schedule_step(world, id, archiver);
    });
}
