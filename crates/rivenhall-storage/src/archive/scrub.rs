//! Finds damaged objects before a reader does, and repairs them.

use std::sync::Arc;

use rivenhall_protocol::{BatchId, Patch};

use super::Archive;
use super::objects::seal_body;
use crate::error::Result;
use crate::reader::{Extract, StoreReader};

impl Archive {
    /// Reads every object of the chunk. Its damaged batches are then fetched again.
    pub(super) fn scrub_chunk(&self, reader: &StoreReader, number: u64) -> Result<()> {
        if !self.mirror_index(number)? {
            let error = self.describe_damage(number);
            tracing::error!(%error, "both copies of an index are lost; trying to rebuild it");
            *self.lost_number.lock() = Some(number);
            return Ok(());
        }
        let chunk = self.load_chunk(number)?;
        (0..chunk.records.part_hashes.len()).for_each(|index| self.parts.remove((number, index)));
        let mut extract = Extract::default();
        for entry in chunk.deliveries().iter().filter(|entry| !entry.delivery.is_skip()) {
            let delivery = reader.open_delivery_in(Some(chunk.clone()), entry.delivery.clone());
            match extract.add_delivery(&delivery) {
                Err(error) if !error.is_damage() => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Restores the chunk's index from its copy, or the reverse. Returns false if both are lost.
    pub(super) fn mirror_index(&self, number: u64) -> Result<bool> {
        let [index_key, copy_key] = self.objects.get_index_keys(number);
        let (key, body) =
            match (self.objects.read_body(&index_key)?, self.objects.read_body(&copy_key)?) {
                (Some(body), None) => (copy_key, body),
                (None, Some(body)) => (index_key, body),
                (index, _) => return Ok(index.is_some()),
            };
        self.objects.write_objects(&[seal_body(key, &body)]).map(|()| true)
    }

    /// Writes the patches that peers have supplied, and those that the log still can.
    pub(super) fn write_patches(&self, reader: &StoreReader) -> Result<()> {
        let from_log =
            self.list_missing_patches().into_iter().filter_map(|id| create_patch(reader, id));
        let from_peers = Vec::from_iter(self.unwritten_patches.lock().values().cloned());
        for patch in from_log.chain(from_peers) {
            self.write_patch(&patch)?;
            self.damage.mark_repaired(patch.id());
            self.unwritten_patches.lock().remove(&patch.id());
        }
        Ok(())
    }
}

fn create_patch(reader: &StoreReader, id: BatchId) -> Option<Patch> {
    let delivery = reader.find_delivery(id.chain, |chain| chain.height >= id.height).ok()?;
    let delivery = reader.open_delivery(delivery.filter(|delivery| !delivery.is_skip())?);
    let certificate = delivery.load_proof().ok()?.verify(&reader.store.committee).ok()?;
    Patch::new(delivery.load_batch().ok()?, Arc::new(certificate))
}
