//! G3: the node's deliveries in an object store.
//!
//! The [`Archiver`] follows the log's delivery order and uploads it as self-contained, immutable
//! chunks. Readers turn to the [`Archive`] for whatever the log has deleted.

mod archiver;
mod backend;
mod chunk;
mod divergence;
mod indexes;
mod layout;
mod layout_file;
#[cfg(feature = "simulation")]
mod memory;
mod objects;
mod opening;
mod provisional;
mod rebuild;
mod repair;
mod replay;
mod scrub;
mod search;
mod upload;
mod verification;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rivenhall_protocol::{
    ArchiveStatus, BatchId, Certificate, Cursor, Digest, DurableState, Encoded, LogIndex, NodeId,
    Patch, Position, Refetched, SharedCommittee, SigningKey,
};

pub use self::archiver::Archiver;
pub use self::backend::ArchiveBackend;
pub(crate) use self::chunk::Chunk;
use self::chunk::ChunkHeader;
use self::layout::{Generation, Layout};
use self::layout_file::LayoutFile;
#[cfg(feature = "simulation")]
pub use self::memory::MemoryArchive;
use self::objects::Objects;
use self::opening::Expectation;
use self::provisional::ProvisionalCheck;
pub(crate) use self::replay::Replay;
use crate::cache::Cache;
use crate::damage::{DamageQueue, decode_patch};
use crate::envelope::encode_body;
use crate::error::{Result, StorageError};
use crate::store::Store;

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
    /// About `chunk_bytes` are read and verified per interval.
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

/// What the archiver needs of the starting node.
#[derive(Clone, Default)]
pub struct ArchiveContext {
    /// Stored for auditors.
    pub committee_file: Bytes,
    pub url: String,
    /// `--adopt-archive`: accept the archive even if it lacks what the node has archived.
    pub is_adopting: bool,
    /// A removed node whose objects this one continues. Its indexes count as having no MAC, because its key
    /// may be lost or leaked.
    pub predecessor: Option<NodeId>,
    /// The key of the indexes' MACs.
    pub secret: Digest,
    /// What the log says is archived. Empty if the node had no archive.
    pub archived: Position,
    pub released: Position,
    pub is_recovering: bool,
}

impl ArchiveContext {
    /// `state` is that of the store when it was opened.
    pub fn new(state: &DurableState, key: &SigningKey, committee_file: Bytes) -> Self {
        Self {
            committee_file,
            secret: key.derive_archive_secret(state.committee().genesis_digest()),
            archived: state.archived_heights().cloned().unwrap_or_default(),
            released: state.released_heights().clone(),
            is_recovering: state.is_recovering(),
            ..Self::default()
        }
    }
}

/// The state that the archiver shares with readers. No lock is held during a request.
pub(crate) struct Archive {
    objects: Objects,
    committee: SharedCommittee,
    secret: Digest,
    predecessor: Option<NodeId>,
    /// The ID that the archive gets if it has none.
    new_id: Digest,
    expectation: Expectation,
    /// See [`opening::compute_legacy_limit`].
    legacy_limit: u64,
    /// `None` until the object store has met `expectation`.
    layout: Mutex<Option<Arc<Layout>>>,
    pub(crate) provisional: Mutex<ProvisionalCheck>,
    /// Rises whenever a chunk number may have got another index. That invalidates the caches, and a
    /// subscription plans its replay again.
    revision: AtomicU64,
    /// Both by revision and chunk number.
    headers: Cache<ChunkHeader, (u64, u64)>,
    chunks: Cache<Chunk, (u64, u64)>,
    /// By hash. `None` only makes the next reader look for a patch first.
    parts: Cache<Option<Bytes>, [u8; 32]>,
    pub(crate) damage: DamageQueue,
    unwritten_patches: Mutex<BTreeMap<BatchId, Patch>>,
    /// A chunk without a readable index, until the archiver takes it.
    lost_number: Mutex<Option<u64>>,
    /// The chunks whose index was a rebuilt one when it was last read. The original may return.
    rebuilt_numbers: Mutex<BTreeSet<u64>>,
    /// Whether the archive has supplied a patch for the log since its last error. Until then, a
    /// reader of a damaged batch does not wait for it, because peers may answer sooner.
    pub(crate) is_patching_log: AtomicBool,
    /// Until then, the heights in `status` are only the saved ones.
    has_finished_step: AtomicBool,
    pub(crate) status: Mutex<ArchiveStatus>,
}

impl Archive {
    fn new(
        backend: Arc<dyn ArchiveBackend>,
        store: &Store,
        context: &ArchiveContext,
        saved: Option<&LayoutFile>,
        provisional: ProvisionalCheck,
        options: &ArchiveOptions,
    ) -> Self {
        /// The key and the bookkeeping of a cache entry.
        const ENTRY_BYTES: usize = 128;
        let last_index = store.catalog.read().progress.last_index;
        let origin = encode_body(&("archive", &context.url, last_index));
        let expectation = Expectation::new(store, context, saved);
        Self {
            objects: Objects::new(
                backend,
                &store.committee,
                context.predecessor.unwrap_or(store.identity.node()),
            ),
            committee: store.committee.clone(),
            secret: context.secret,
            predecessor: context.predecessor,
            new_id: Digest(blake3::keyed_hash(&store.identity.salt, &origin).into()),
            legacy_limit: opening::compute_legacy_limit(&expectation, context, saved),
            expectation,
            layout: Mutex::default(),
            provisional: Mutex::new(provisional),
            revision: AtomicU64::default(),
            headers: Cache::new(options.chunk_bytes / 8, ChunkHeader::estimate_memory_bytes),
            chunks: Cache::new(options.chunk_bytes / 2, Chunk::estimate_memory_bytes),
            // A subscription alternates between all parts of a chunk.
            parts: Cache::new(options.chunk_bytes * 3 / 2, |part| {
                part.as_ref().map_or(ENTRY_BYTES, Bytes::len)
            }),
            damage: DamageQueue::default(),
            unwritten_patches: Mutex::default(),
            lost_number: Mutex::default(),
            rebuilt_numbers: Mutex::default(),
            is_patching_log: AtomicBool::default(),
            has_finished_step: AtomicBool::default(),
            status: Mutex::default(),
        }
    }

    /// The lowest cursor from which the archive is expected to continue to `floor`. It never blocks,
    /// and takes an archive that has not answered yet for complete, so that nothing is skipped.
    pub(crate) fn extend_floor(&self, floor: Cursor) -> Cursor {
        let layout = self.layout.lock().clone();
        let layout = layout.filter(|layout| self.provisional.lock().check_layout(layout).is_ok());
        layout.map(|layout| layout.extend_floor(floor)).unwrap_or_default()
    }

    /// Never blocks. False also while the archive has not answered.
    pub(crate) fn may_hold(&self, id: BatchId) -> bool {
        self.layout.lock().as_ref().is_some_and(|layout| {
            layout.list_holding_generations(id.chain, |it| it.height >= id.height).next().is_some()
        })
    }

    /// G3: whether the log may delete up to `heights`. A request may be older than this answer.
    pub(crate) fn allows_deletion(&self, heights: &Position) -> bool {
        self.has_finished_step.load(Ordering::SeqCst)
            && heights.is_within(&self.status.lock().heights)
    }

    /// Whether the archiver knows what the archive holds, and who owns it.
    pub(crate) fn is_open(&self) -> bool {
        self.status.lock().is_owner.is_some()
    }

    /// If this node owns the archive, raises `heights` as far as that continues them without a gap.
    pub(crate) fn raise_to_owned(&self, heights: &mut Position) {
        let is_owner = self.status.lock().is_owner == Some(true);
        let layout = self.layout.lock().clone().filter(|_| is_owner).unwrap_or_default();
        for Generation { base, end, .. } in &layout.generations {
            for chain in self.committee.node_ids() {
                let height = &mut heights[chain];
                if base.get_chain(chain).height <= *height {
                    *height = end.get_chain(chain).height.max(*height);
                }
            }
        }
    }

    pub(crate) fn load_chunk(&self, number: u64) -> Result<Arc<Chunk>> {
        let key = (self.get_revision(), number);
        if let Some(chunk) = self.chunks.get(key) {
            return Ok(chunk);
        }
        let chunk =
            Arc::new(self.read_chunk(number)?.ok_or_else(|| self.report_lost_index(number))?);
        self.chunks.insert(key, chunk.clone());
        Ok(chunk)
    }

    fn read_chunk(&self, number: u64) -> Result<Option<Chunk>> {
        let identity = self.get_layout()?.identity;
        let index = self.read_index(number, Some(&identity))?;
        let chunk = index.and_then(|index| Chunk::decode(&index.content, number, &self.committee));
        let Some(chunk) = chunk else { return Ok(None) };
        let mut rebuilt = self.rebuilt_numbers.lock();
        if if chunk.is_rebuilt() { rebuilt.insert(number) } else { rebuilt.remove(&number) } {
            self.increment_revision();
        }
        Ok(Some(Chunk { is_legacy: number <= identity.legacy_count, ..chunk }))
    }

    /// Reads a record of the batch `id`. One that fails `is_expected` counts as damaged.
    pub(crate) fn read_record(
        &self,
        chunk: &Chunk,
        id: BatchId,
        index: LogIndex,
        is_expected: impl FnOnce(&Encoded) -> bool,
    ) -> Result<Encoded> {
        let number = chunk.number();
        // A chunk lacks the records that were already damaged in the log.
        let location =
            chunk.records.locations.get(&index).ok_or_else(|| self.describe_damage(number))?;
        let hash = chunk.records.part_hashes[location.part_index];
        // A damaged part stays, and would otherwise be downloaded for each of its records.
        let is_skipped = chunk.unreadable_parts.contains(&location.part_index)
            || (self.parts.get(hash).is_some_and(|part| part.is_none())
                && self.read_patch(id)?.is_some());
        let part = if is_skipped { None } else { self.load_part(chunk, location.part_index)? };
        (part.and_then(|part| location.read_record(&part)).filter(is_expected)).ok_or_else(|| {
            StorageError::DamagedObject { key: self.objects.get_part_key(number, &hash) }
        })
    }

    /// Returns `None` if the part is missing or damaged.
    fn load_part(&self, chunk: &Chunk, part_index: usize) -> Result<Option<Bytes>> {
        let hash = chunk.records.part_hashes[part_index];
        if let Some(Some(part)) = self.parts.get(hash).as_deref() {
            return Ok(Some(part.clone()));
        }
        let object = self.objects.read_object(&self.objects.get_part_key(chunk.number(), &hash))?;
        let part = object.and_then(|object| chunk.records.decompress_part(part_index, &object));
        self.parts.insert(hash, Arc::new(part.clone()));
        Ok(part)
    }

    /// A patch has no MAC, so it counts only if its certificate verifies.
    pub(crate) fn read_patch(&self, id: BatchId) -> Result<Option<Patch>> {
        let body = self.objects.read_body(&self.objects.get_patch_key(id))?;
        let patch = body.and_then(|body| decode_patch(id, &body, &self.committee));
        Ok(patch.filter(|it| Certificate::clone(it.certificate()).verify(&self.committee).is_ok()))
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
        let layout = self.load_layout()?;
        self.provisional.lock().check_layout(&layout).map(|()| layout)
    }

    fn load_layout(&self) -> Result<Arc<Layout>> {
        if let Some(layout) = self.layout.lock().clone() {
            return Ok(layout);
        }
        let layout = self.read_layout()?;
        if layout.generations.is_empty() {
            // Only the archiver's writes distinguish an empty archive from an absent one.
            return Err(StorageError::NotLocal);
        }
        // The archiver may have stored a newer one meanwhile.
        Ok(self.layout.lock().get_or_insert(Arc::new(layout)).clone())
    }

    /// Only the archiver calls it.
    fn set_layout(&self, layout: Arc<Layout>) {
        let (id, mut current) = (layout.identity.id, self.layout.lock());
        if current.replace(layout).is_some_and(|previous| previous.identity.id != id) {
            self.increment_revision();
        }
    }

    fn get_revision(&self) -> u64 {
        self.revision.load(Ordering::SeqCst)
    }

    fn increment_revision(&self) {
        self.revision.fetch_add(1, Ordering::SeqCst);
    }

    /// Returns `None` if neither the index nor its copy is readable.
    fn load_header(&self, number: u64) -> Result<Option<Arc<ChunkHeader>>> {
        let key = (self.get_revision(), number);
        if let Some(header) = self.headers.get(key) {
            return Ok(Some(header));
        }
        let index = self.read_index(number, Some(&self.get_layout()?.identity))?;
        let header = index.map(|index| Arc::new(index.header));
        Ok(header.inspect(|header| self.headers.insert(key, Arc::clone(header))))
    }

    /// Drops what the caches hold of the chunk.
    fn evict_chunk(&self, number: u64) {
        let key = (self.get_revision(), number);
        self.headers.remove(key);
        self.chunks.remove(key);
    }

    /// Has the archiver rebuild the index, unless it is readable by then.
    fn report_lost_index(&self, number: u64) -> StorageError {
        *self.lost_number.lock() = Some(number);
        self.describe_damage(number)
    }

    pub(crate) fn describe_damage(&self, number: u64) -> StorageError {
        let [key, _] = self.objects.get_index_keys(number);
        StorageError::DamagedObject { key }
    }
}
