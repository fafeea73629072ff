//! G3: the node's deliveries in an object store.
//!
//! The [`Archiver`] follows the log's delivery order and uploads it as self-contained, immutable
//! chunks. Readers turn to the [`Archive`] for whatever the log has deleted.

mod archiver;
mod backend;
mod chunk;
mod layout;
#[cfg(feature = "simulation")]
mod memory;
mod objects;
mod rebuild;
mod scrub;
mod search;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rivenhall_protocol::{
    ArchiveStatus, BatchId, Committee, Cursor, Encoded, Height, LogIndex, NodeId, Patch, Refetched,
};

pub use self::archiver::Archiver;
pub use self::backend::ArchiveBackend;
pub(crate) use self::chunk::Chunk;
use self::chunk::ChunkHeader;
use self::layout::{Generation, Layout};
#[cfg(feature = "simulation")]
pub use self::memory::MemoryArchive;
use self::objects::Objects;
pub(crate) use self::search::Replay;
use crate::cache::Cache;
use crate::damage::{DamageQueue, decode_patch};
use crate::error::{Result, StorageError};

/// While the archive is unreachable, further patches are dropped and fetched again later.
const MAX_UNWRITTEN_PATCHES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveOptions {
    /// A chunk ends once its records reach this size. Memory use is a few times as much.
    pub chunk_bytes: usize,
    /// The unit of transfer. The parts of a chunk are uploaded concurrently.
    pub part_bytes: usize,
    /// Deliveries are uploaded when their segment is sealed, or after this time.
    pub flush_interval: Duration,
    /// One chunk is read and verified per interval.
    pub scrub_interval: Duration,
}

impl Default for ArchiveOptions {
    fn default() -> Self {
        Self {
            chunk_bytes: 32 << 20,
            part_bytes: 2 << 20,
            // Peers retain their data until it is archived. A quiet node makes 26,000 writes a day.
            flush_interval: Duration::from_secs(10),
            // At most 45 GiB a day.
            scrub_interval: Duration::from_secs(60),
        }
    }
}

/// The state that the archiver shares with readers. No lock is held during a request.
pub(crate) struct Archive {
    objects: Objects,
    committee: Arc<Committee>,
    /// `None` until the object store has answered.
    layout: Mutex<Option<Arc<Layout>>>,
    headers: Cache<ChunkHeader, u64>,
    chunks: Cache<Chunk, u64>,
    /// By chunk number and index of the part.
    parts: Cache<Bytes, (u64, usize)>,
    pub(crate) damage: DamageQueue,
    unwritten_patches: Mutex<BTreeMap<BatchId, Patch>>,
    /// A chunk without a readable index, until the archiver takes it.
    lost_number: Mutex<Option<u64>>,
    /// A rebuilt index has another order, so a subscription plans its replay again.
    rebuild_count: AtomicU64,
    pub(crate) status: Mutex<ArchiveStatus>,
}

impl Archive {
    fn new(
        backend: Arc<dyn ArchiveBackend>,
        committee: Arc<Committee>,
        node: NodeId,
        options: &ArchiveOptions,
    ) -> Self {
        Self {
            objects: Objects::new(backend, &committee, node),
            committee,
            layout: Mutex::default(),
            headers: Cache::new(options.chunk_bytes / 8, ChunkHeader::estimate_memory_bytes),
            chunks: Cache::new(options.chunk_bytes / 2, Chunk::estimate_memory_bytes),
            // A subscription alternates between all parts of a chunk.
            parts: Cache::new(options.chunk_bytes * 3 / 2, Bytes::len),
            damage: DamageQueue::default(),
            unwritten_patches: Mutex::default(),
            lost_number: Mutex::default(),
            rebuild_count: AtomicU64::default(),
            status: Mutex::default(),
        }
    }

    /// The lowest cursor from which the archive is expected to continue to `floor`. It never blocks,
    /// and takes an archive that has not answered yet for complete, so that nothing is skipped.
    pub(crate) fn extend_floor(&self, floor: Cursor) -> Cursor {
        let Some(layout) = self.layout.lock().clone() else { return Cursor::default() };
        layout.list_spans(floor.clone()).last().map_or(floor, |(_, start, _)| start)
    }

    /// Whether the archiver knows what the archive holds, and who owns it.
    pub(crate) fn is_open(&self) -> bool {
        self.status.lock().is_owner.is_some()
    }

    /// If this node owns the archive, raises `heights` as far as that continues them without a gap.
    pub(crate) fn raise_to_owned(&self, heights: &mut [Height]) {
        let is_owner = self.status.lock().is_owner == Some(true);
        let layout = self.layout.lock().clone().filter(|_| is_owner).unwrap_or_default();
        for Generation { base, end, .. } in &layout.generations {
            for (chain, height) in self.committee.node_ids().zip(&mut *heights) {
                if base.get_chain(chain).height <= *height {
                    *height = end.get_chain(chain).height.max(*height);
                }
            }
        }
    }

    pub(crate) fn load_chunk(&self, number: u64) -> Result<Arc<Chunk>> {
        if let Some(chunk) = self.chunks.get(number) {
            return Ok(chunk);
        }
        let chunk =
            self.read_index(number)?.and_then(|body| Chunk::decode(&body, number, &self.committee));
        let Some(chunk) = chunk.map(Arc::new) else {
            *self.lost_number.lock() = Some(number);
            return Err(self.describe_damage(number));
        };
        self.chunks.insert(number, chunk.clone());
        Ok(chunk)
    }

    /// A record that fails `is_expected` counts as damaged.
    pub(crate) fn read_record(
        &self,
        chunk: &Chunk,
        index: LogIndex,
        is_expected: impl FnOnce(&Encoded) -> bool,
    ) -> Result<Encoded> {
        let number = chunk.number();
        // A chunk lacks the records that were already damaged in the log.
        let location =
            chunk.records.locations.get(&index).ok_or_else(|| self.describe_damage(number))?;
        let get_key =
            || self.objects.get_part_key(number, &chunk.records.part_hashes[location.part_index]);
        let part = match self.parts.get((number, location.part_index)) {
            Some(part) => part,
            None => {
                let object = self.objects.read_object(&get_key())?.unwrap_or_default();
                let part = chunk.records.decompress_part(location.part_index, &object);
                let part = Arc::new(part.unwrap_or_default());
                self.parts.insert((number, location.part_index), part.clone());
                part
            }
        };
        (location.read_record(&part))
            .filter(is_expected)
            .ok_or_else(|| StorageError::DamagedObject { key: get_key() })
    }

    pub(crate) fn read_patch(&self, id: BatchId) -> Result<Option<Patch>> {
        let body = self.objects.read_body(&self.objects.get_patch_key(id))?;
        Ok(body.and_then(|body| decode_patch(id, &body, &self.committee)))
    }

    /// Leaves the write to the archiver, so that the caller never waits for the object store.
    pub(crate) fn handle_refetched(&self, result: &Refetched) {
        let mut unwritten = self.unwritten_patches.lock();
        if self.damage.contains(result.id) && unwritten.len() < MAX_UNWRITTEN_PATCHES {
            unwritten.extend(result.patch.clone().map(|patch| (result.id, patch)));
        }
        self.damage.postpone(result);
    }

    /// The damaged batches to fetch next.
    pub(crate) fn list_missing_patches(&self) -> Vec<BatchId> {
        let (mut ids, unwritten) = (self.damage.list_first(), self.unwritten_patches.lock());
        ids.retain(|id| unwritten.len() < MAX_UNWRITTEN_PATCHES && !unwritten.contains_key(id));
        ids
    }

    fn get_layout(&self) -> Result<Arc<Layout>> {
        if let Some(layout) = self.layout.lock().clone() {
            return Ok(layout);
        }
        let layout = self.read_layout()?;
        // The archiver may have stored a newer one meanwhile.
        Ok(self.layout.lock().get_or_insert(Arc::new(layout)).clone())
    }

    fn read_layout(&self) -> Result<Layout> {
        // The caches rely on no number being used twice, even if objects disappear.
        let known_number = self.layout.lock().as_ref().map_or(0, |layout| layout.last_number);
        let last_number = self.objects.find_last_number()?.max(known_number);
        let (mut generations, mut number) = (Vec::new(), last_number);
        while number > 0 {
            if let Some(header) = self.load_header(number)? {
                generations.insert(0, header.generation.clone());
                number = header.generation.first_number;
            }
            number -= 1;
        }
        Ok(Layout { generations, last_number })
    }

    /// Returns `None` if neither the index nor its copy is readable.
    fn load_header(&self, number: u64) -> Result<Option<Arc<ChunkHeader>>> {
        if let Some(header) = self.headers.get(number) {
            return Ok(Some(header));
        }
        let header = self
            .read_index(number)?
            .and_then(|body| Some(ChunkHeader::decode_prefix(&body, number, &self.committee)?.0));
        Ok(header.map(Arc::new).inspect(|header| self.headers.insert(number, Arc::clone(header))))
    }

    /// Like [`Self::load_header`], but first drops what the caches hold of the chunk.
    fn reload_header(&self, number: u64) -> Result<Option<Arc<ChunkHeader>>> {
        self.headers.remove(number);
        self.chunks.remove(number);
        self.load_header(number)
    }

    fn read_index(&self, number: u64) -> Result<Option<Bytes>> {
        let keys = self.objects.get_index_keys(number);
        keys.iter().find_map(|key| self.objects.read_body(key).transpose()).transpose()
    }

    fn describe_damage(&self, number: u64) -> StorageError {
        let [key, _] = self.objects.get_index_keys(number);
        StorageError::DamagedObject { key }
    }
}
