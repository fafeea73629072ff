//! Checks an index against the signed batches that it lists, before a subscription shows one.

use std::sync::Arc;

use rivenhall_protocol::{Delivery, DuplicateRun, Header, LogIndex, Sequence, VerifiedBatch};

use super::{Archive, Chunk};
use crate::error::{Result, ignore_deleted};
use crate::reader::{StoreReader, StoredBatch};
use crate::summary::ChainProgress;

impl Archive {
    /// Loads the batch of `delivery`, and fails if `chunk` lists it before one of its dependencies. A
    /// legacy index may have been altered before it got a MAC, so its links are checked too.
    pub(crate) fn load_ordered_batch(
        &self,
        reader: &StoreReader,
        chunk: &Arc<Chunk>,
        index: LogIndex,
        delivery: &Arc<Delivery>,
    ) -> Result<StoredBatch> {
        let batch = reader.open_delivery_in(Some(chunk.clone()), delivery.clone()).load_batch()?;
        let mut is_valid = follows_dependencies(chunk, index, batch.header());
        for run in delivery.duplicates.iter().filter(|_| chunk.is_legacy) {
            is_valid = is_valid && links_equal_messages(reader, &batch, run)?;
        }
        if !is_valid {
            self.evict_chunk(chunk.number());
            return Err(self.describe_damage(chunk.number()));
        }
        Ok(StoredBatch::Cached(batch))
    }
}

fn follows_dependencies(chunk: &Chunk, index: LogIndex, header: &Header) -> bool {
    header.dependencies.entries().all(|(chain, height)| {
        height <= chunk.header.start.get_chain(chain).height
            || (chunk.index.find_delivery(chain, |it| it.height >= height))
                .is_some_and(|dependency| dependency.index < index)
    })
}

/// D3. An original that is not retained cannot be compared, and passes.
fn links_equal_messages(
    reader: &StoreReader,
    batch: &VerifiedBatch,
    run: &DuplicateRun,
) -> Result<bool> {
    let list_fingerprints = |batch: &VerifiedBatch, first: Sequence| {
        let first_index = batch.header().find_message_index(first);
        first_index.map_or_else(Vec::new, |index| batch.fingerprints()[index..].to_vec())
    };
    let (count, mut originals) = (run.count as usize, Vec::new());
    let copies = list_fingerprints(batch, run.first_sequence);
    while originals.len() < count.min(copies.len()) {
        let sequence = Sequence(run.original.sequence.0 + originals.len() as u64);
        let (chain, is_reached) =
            (run.original.sender, |it: ChainProgress| it.sequence >= sequence);
        // After a disk loss, the log may not have reached the original yet.
        let delivery = (reader.locate_delivery(chain, is_reached).transpose())
            .unwrap_or_else(|| reader.locate_archived(chain, is_reached));
        let Some(delivery) = ignore_deleted(delivery)? else { return Ok(true) };
        let fingerprints = list_fingerprints(&*delivery.load_batch()?, sequence);
        if fingerprints.is_empty() {
            return Ok(false);
        }
        originals.extend(fingerprints);
    }
    Ok(copies.get(..count).is_some_and(|copies| originals.starts_with(copies)))
}
