//! Moves the base over deliveries that only the archive holds.
//!
//! With an archive no outline is saved, so an absence of any length takes no local space. Maintenance
//! must never wait for the object store, so it leaves this work to the archiver's thread.

use rivenhall_protocol::{Position, Snapshot};

use crate::error::{Result, StorageError, ignore_deleted, ignore_lost};
use crate::reader::StoreReader;
use crate::store::Store;

/// Each step of the archiver uploads at most one chunk, so the base gains on the load.
const MAX_CHUNKS_PER_STEP: usize = 8;

#[derive(Default)]
pub(super) struct ArchiveTask {
    /// Empty until maintenance asks for something.
    target: Position,
    /// The next base. Maintenance writes it, within the space that it reserves.
    pub(super) result: Option<Snapshot>,
    /// The archive lacks a delivery too. Maintenance clears this when it replaces the base.
    pub(super) has_failed: bool,
}

impl Store {
    /// Returns whether the archiver will move the base to `target`.
    pub(super) fn defer_to_archiver(&self, target: &Position) -> bool {
        let task = &mut self.history.catalog.write().archive_task;
        task.target.raise_to(target);
        self.get_archive().is_ok() && !task.has_failed
    }
}

impl StoreReader {
    /// Derives the next base, if maintenance waits for one. An unreadable object is an error,
    /// because it may return, unless `is_damage_final`.
    pub(crate) fn run_archive_task(&self, is_damage_final: bool) -> Result<()> {
        let catalog = self.store.history.catalog.read();
        let ArchiveTask { target, result: None, has_failed: false } = &catalog.archive_task else {
            return Ok(());
        };
        let (target, position) = (target.clone(), catalog.headers.get_position());
        drop(catalog);
        if !target.is_within(&position) {
            let result = self.derive_next_base(&target);
            let result =
                if is_damage_final { ignore_lost(result) } else { ignore_deleted(result) }?;
            let task = &mut self.store.history.catalog.write().archive_task;
            (task.has_failed, task.result) = (result.is_none(), result);
        }
        Ok(())
    }

    fn derive_next_base(&self, target: &Position) -> Result<Snapshot> {
        let (committee, history) = (&self.store.committee, self.open_history());
        let base = self.store.read_base()?.snapshot;
        let mut position = base.headers.get_position();
        for _ in 0..MAX_CHUNKS_PER_STEP {
            let mut chains = committee.node_ids();
            let Some(chain) = chains.find(|&it| position[it] < target[it]) else {
                break;
            };
            let height = position[chain].next();
            for delivery in history.list_deliveries_from(chain, height, target)? {
                let reached = &mut position[delivery.chain];
                if delivery.height == reached.next() {
                    *reached = delivery.height;
                }
            }
            if position[chain] < height {
                return Err(StorageError::Deleted);
            }
        }
        base.advance_to(&position, committee, &history)
    }
}
