//! S1: repairs the archive from the log and from peers, and the log from the archive.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use rivenhall_protocol::{BatchId, Patch};

use super::Archive;
use super::rebuild::IndexRebuild;
use super::scrub::check_delivery;
use crate::error::{Result, ignore_lost};
use crate::reader::{Extract, StoreReader};
use crate::summary::ChainProgress;

/// Beyond this, the oldest is dropped. Its patches stay, and the next read or scrub resumes it.
const MAX_REBUILDS: usize = 4;

#[derive(Default)]
pub(super) struct Repairer {
    rebuilds: Vec<IndexRebuild>,
    /// The damaged batches that the archive could not supply since [`Self::recheck_damage`].
    unreadable: BTreeSet<BatchId>,
    /// A chunk without an index, for which no rebuild could be planned.
    unknown_number: Option<u64>,
}

impl Repairer {
    pub(super) fn run_step(&mut self, archive: &Archive, reader: &StoreReader) -> Result<()> {
        self.patch_log(archive, reader)?;
        self.patch_archive(archive, reader)?;
        let lost_number = archive.lost_number.lock().take();
        if let Some(number) = lost_number
            && !self.rebuilds.iter().any(|rebuild| rebuild.numbers.contains(&number))
        {
            if let Some(rebuild) = IndexRebuild::plan_rebuild(archive, number)? {
                archive.objects.verify_id()?;
                self.rebuilds.insert(0, rebuild);
                self.rebuilds.truncate(MAX_REBUILDS);
            } else if is_index_lost(archive, number)? {
                self.unknown_number = Some(number);
            }
        }
        for index in (0..self.rebuilds.len()).rev() {
            if self.rebuilds[index].run_step(archive, reader)? {
                self.rebuilds.remove(index);
            }
        }
        Ok(())
    }

    /// What was unreadable may have returned, and then needs no repair.
    pub(super) fn recheck_damage(&mut self, archive: &Archive) -> Result<()> {
        self.unreadable.clear();
        if let Some(number) = self.unknown_number
            && !is_index_lost(archive, number)?
        {
            self.unknown_number = None;
        }
        for index in (0..self.rebuilds.len()).rev() {
            let rebuild = &self.rebuilds[index];
            let layout = archive.get_layout()?;
            let is_needed = rebuild.numbers.clone().any(|number| layout.is_chunk_needed(number));
            if (rebuild.is_impossible() && !is_needed) || rebuild.has_readable_index(archive)? {
                self.rebuilds.remove(index);
            }
        }
        Ok(())
    }

    /// For the status: a lost index that only the operator can replace or give up.
    pub(super) fn describe_lost_index(&self, archive: &Archive) -> Option<String> {
        let failed = self.rebuilds.iter().find(|it| it.is_impossible() || it.is_stalled(archive));
        let number = self.unknown_number.or(failed.map(|rebuild| *rebuild.numbers.start()))?;
        let [key, _] = archive.objects.get_index_keys(number);
        Some(format!(
            "{key} is lost and cannot be rebuilt; start any stopped peer, restore the index, or restart with --adopt-archive to continue without it"
        ))
    }

    pub(super) fn is_rebuilding(&self, number: u64) -> bool {
        self.rebuilds.iter().any(|rebuild| rebuild.numbers.contains(&number))
    }

    /// Maintenance writes the patches, and readers use them meanwhile.
    fn patch_log(&mut self, archive: &Archive, reader: &StoreReader) -> Result<()> {
        let damage = &reader.store.damage;
        for id in damage.list_first() {
            if !damage.has_unwritten_capacity() || self.unreadable.contains(&id) {
                continue;
            }
            match reader.read_archived_patch(id)? {
                Some(patch) => {
                    damage.insert_unwritten(&patch);
                    archive.is_patching_log.store(true, Ordering::Relaxed);
                }
                None => drop(self.unreadable.insert(id)),
            }
        }
        Ok(())
    }

    /// Writes the patches that peers have supplied, and those that the log still can.
    fn patch_archive(&mut self, archive: &Archive, reader: &StoreReader) -> Result<()> {
        let mut patches = Vec::from_iter(archive.unwritten_patches.lock().values().cloned());
        for id in archive.list_missing_patches() {
            if let Some(patch) = create_patch(reader, id) {
                patches.push(patch);
                continue;
            }
            let layout = archive.get_layout()?;
            let has_copies =
                layout.list_holding_generations(id.chain, |it| it.height >= id.height).count() > 1;
            if (has_copies || archive.damage.has_failed(id)) && self.unreadable.insert(id) {
                if is_readable(archive, reader, id)? {
                    archive.damage.retain(|&damaged| damaged != id);
                } else if has_copies {
                    patches.extend(archive.find_intact_copy(reader, id)?);
                }
            }
        }
        for patch in patches {
            archive.write_patch(&patch)?;
            archive.damage.mark_repaired(patch.id());
            archive.unwritten_patches.lock().remove(&patch.id());
        }
        Ok(())
    }
}

impl Archive {
    /// The batch and its certificate from the newest generation in which they are intact.
    pub(crate) fn find_intact_copy(
        &self,
        reader: &StoreReader,
        id: BatchId,
    ) -> Result<Option<Patch>> {
        let is_reached = |chain: ChainProgress| chain.height >= id.height;
        for generation in self.get_layout()?.list_holding_generations(id.chain, is_reached) {
            let result = self.find_delivery_in(generation, id.chain, is_reached).and_then(
                |(chunk, delivery)| reader.open_delivery_in(Some(chunk), delivery).create_patch(),
            );
            if let Some(patch) = ignore_lost(result)?.flatten() {
                return Ok(Some(patch));
            }
        }
        Ok(None)
    }
}

fn is_index_lost(archive: &Archive, number: u64) -> Result<bool> {
    Ok(archive.get_layout()?.is_chunk_needed(number) && archive.read_chunk(number)?.is_none())
}

fn create_patch(reader: &StoreReader, id: BatchId) -> Option<Patch> {
    let delivery = reader.find_height(id.chain, id.height).ok()??;
    reader.open_delivery(delivery).create_patch().ok()?
}

/// Whether every generation that holds the batch can serve it.
fn is_readable(archive: &Archive, reader: &StoreReader, id: BatchId) -> Result<bool> {
    let is_reached = |chain: ChainProgress| chain.height >= id.height;
    for generation in archive.get_layout()?.list_holding_generations(id.chain, is_reached) {
        let found = ignore_lost(archive.find_delivery_in(generation, id.chain, is_reached))?;
        let Some((chunk, delivery)) = found else { return Ok(false) };
        if !check_delivery(reader, &chunk, &delivery, &mut Extract::default())? {
            return Ok(false);
        }
    }
    Ok(true)
}
