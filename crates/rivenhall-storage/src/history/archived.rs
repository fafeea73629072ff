//! Moves the base over deliveries that only the archive holds.
//!
//! With an archive no outline is saved, so an absence of any length takes no local space. Maintenance
//! must never wait for the object store, so it leaves this work to the archiver's thread.

use rivenhall_protocol::position::{compute_union, is_within};
use rivenhall_protocol::{Height, Snapshot};

use super::Base;
use super::maintenance::ignore_lost;
use crate::error::{Result, StorageError};
use crate::reader::StoreReader;
use crate::store::Store;

/// A step of the archiver uploads one chunk, so the base gains on any load.
const MAX_CHUNKS_PER_STEP: usize = 8;

#[derive(Clone, Default)]
pub(super) struct ArchiveTask {
    /// Empty until maintenance asks for something.
    target: Vec<Height>,
    /// The archive lacks a delivery too. Maintenance clears this when it replaces the base.
    pub(super) has_failed: bool,
}

impl Store {
    /// Returns whether the archiver will move the base to `target`.
    pub(super) fn defer_to_archiver(&self, target: &[Height]) -> bool {
        let task = &mut self.history.catalog.write().archive_task;
        task.target.resize(target.len(), Height(0));
        task.target = compute_union(&task.target, target);
        self.get_archive().is_ok() && !task.has_failed
    }
}

impl StoreReader {
    /// Returns whether there was anything to do.
    pub(crate) fn advance_base_through_archive(&self) -> Result<bool> {
        let (store, history) = (&self.store, &self.store.history);
        let ArchiveTask { target, has_failed } = history.catalog.read().archive_task.clone();
        if has_failed || is_within(&target, &store.get_base_position()) {
            return Ok(false);
        }
        let Some(advanced) = ignore_lost(self.derive_next_base(&target))? else {
            history.catalog.write().archive_task.has_failed = true;
            return Ok(false);
        };
        let _guard = history.write_lock.lock();
        let Base { snapshot, skips } = store.read_base()?;
        store.write_base(snapshot.merge(&advanced, &store.committee), skips)?;
        Ok(true)
    }

    fn derive_next_base(&self, target: &[Height]) -> Result<Snapshot> {
        let (committee, history) = (&self.store.committee, self.open_history());
        let base = self.store.read_base()?.snapshot;
        let mut position = base.headers.get_position();
        for _ in 0..MAX_CHUNKS_PER_STEP {
            let mut chains = committee.node_ids();
            let Some(chain) = chains.find(|it| position[it.index()] < target[it.index()]) else {
                break;
            };
            let height = position[chain.index()].next();
            for delivery in history.list_deliveries_from(chain, height, target)? {
                let reached = &mut position[delivery.chain.index()];
                if delivery.height == reached.next() {
                    *reached = delivery.height;
                }
            }
            if position[chain.index()] < height {
                return Err(StorageError::Deleted);
            }
        }
        base.advance_to(&position, committee, &history)
    }
}
