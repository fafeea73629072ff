//! Writes one chunk. Creating its index commits it, and no intact index is ever replaced.

use std::sync::Arc;

use rivenhall_protocol::Patch;

use super::chunk::{ChunkHeader, RecordTable, get_parent_number, index_deliveries};
use super::layout::Generation;
use super::objects::{seal_body, verify_content};
use super::{Archive, Chunk};
use crate::damage::encode_patch;
use crate::error::Result;
use crate::index::IndexedDelivery;
use crate::reader::Extract;
use crate::summary::{LogProgress, ProducerFilter};

/// The content of the next chunk.
pub(super) struct Draft {
    pub(super) start: LogProgress,
    pub(super) end: LogProgress,
    pub(super) deliveries: Vec<IndexedDelivery>,
    pub(super) extract: Extract,
}

impl Archive {
    pub(super) fn upload_chunk(&self, draft: Draft, part_bytes: usize) -> Result<()> {
        let Draft { start, end, deliveries, extract } = draft;
        let mut layout = Arc::unwrap_or_clone(self.get_layout()?);
        let number = layout.last_number + 1;
        let previous = (layout.generations.last()).filter(|generation| {
            generation.last_number + 1 == number && generation.end.has_same_heights(&start)
        });
        let (first_number, base) = previous
            .map_or((number, &start), |generation| (generation.first_number, &generation.base));
        let generation = Generation { first_number, last_number: number, base: base.clone(), end };

        if layout.generations.is_empty() {
            self.objects.verify_id()?;
        }
        self.verify_last_index()?;
        extract.patches.iter().try_for_each(|patch| self.write_patch(patch))?;
        let (records, parts) = RecordTable::pack_records(extract, part_bytes);
        let keys = records.part_hashes.iter().map(|hash| self.objects.get_part_key(number, hash));
        self.objects.write_missing_objects(keys.zip(parts).collect())?;

        let chunk = self.create_chunk(generation.clone(), start, records, deliveries)?;
        let body = self.encode_index(&chunk.encode())?;
        let [(key, content), copy] =
            self.objects.get_index_keys(number).map(|key| seal_body(key, &body));
        // An earlier attempt that timed out may have taken the number.
        verify_content(&key, &content, Some(self.objects.create_object(&key, content.clone())?))?;
        self.objects.write_objects(&[copy])?;

        self.headers.insert((self.get_revision(), number), Arc::new(chunk.header));
        layout.add_chunk(generation);
        self.set_layout(Arc::new(layout));
        Ok(())
    }

    /// The chunk that ends `generation`.
    pub(super) fn create_chunk(
        &self,
        generation: Generation,
        start: LogProgress,
        records: RecordTable,
        deliveries: Vec<IndexedDelivery>,
    ) -> Result<Chunk> {
        let index = index_deliveries(deliveries, &self.committee);
        let producers =
            self.merge_filters(generation.last_number, index.build_producer_filter())?;
        Ok(Chunk::new(ChunkHeader { generation, start, producers }, records, index))
    }

    pub(super) fn write_patch(&self, patch: &Patch) -> Result<()> {
        if self.read_patch(patch.id())?.is_some() {
            return Ok(());
        }
        self.objects.verify_id()?;
        let key = self.objects.get_patch_key(patch.id());
        self.objects.write_objects(&[seal_body(key, &encode_patch(patch))])
    }

    /// Adds the filters of the children of chunk `number` in the Fenwick tree.
    fn merge_filters(&self, number: u64, mut filter: ProducerFilter) -> Result<ProducerFilter> {
        let mut child = number - 1;
        while child > get_parent_number(number) {
            // The child's index may return or be rebuilt, and this filter is never rewritten.
            let Some(header) = self.load_header(child)? else {
                return Ok(ProducerFilter::create_universal());
            };
            filter = filter.merge(&header.producers);
            child = get_parent_number(child);
        }
        Ok(filter)
    }
}
