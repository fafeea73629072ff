//! Formatting and opening a store, and the state that its writer and readers share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rivenhall_protocol::{
    Batch, Committee, DurableState, LogIndex, MemoryScale, NodeId, SharedCommittee, VerifiedBatch,
};

use crate::archive::Archive;
use crate::cache::Cache;
use crate::catalog::Catalog;
use crate::damage::DamageQueue;
use crate::directory::{Directory, FileName, IoMode};
use crate::error::{Result, StorageError};
use crate::file_system::{FileSystem, MeteredFileSystem};
use crate::history::{HistoryStore, recover_history};
use crate::identity::{Identity, Salt};
use crate::index::SegmentIndex;
use crate::lookup_table::LookupTables;
use crate::loss::{commit_loss, remove_files, verify_own_batches};
use crate::maintenance::{Spare, derive_segment_bytes};
use crate::reader::StoreReader;
use crate::recent_batches::RecentBatches;
use crate::recovery::Recovery;
use crate::segment::Segment;
use crate::shards::ShardFiles;
use crate::sync_mark::SyncMark;
use crate::writer::{LogEnd, StoreWriter};

/// Batches read from disk get one part in this many of `batch_cache_bytes`: by default 8 of the
/// largest batches, enough for consecutive look-ups to share a read.
const LOADED_BATCHES_DIVISOR: usize = 8;
/// A replaying subscription needs only the batch that it has partly taken.
const REPLAYED_BATCHES_DIVISOR: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreOptions {
    /// The limit on the total size of the store's files, or [`Self::VOLUME_BUDGET`].
    pub disk_budget_bytes: u64,
    /// G1: how long stable data stays readable, unless the budget needs its space.
    pub replay_retention: Duration,
    /// G4: how long maintenance must be blocked before the disk counts as full. A consumer or a peer
    /// that keeps up blocks the newest segment for a moment too.
    pub stall_timeout: Duration,
    /// How many threads help an urgent compaction. On a machine that loses a third of its CPU time,
    /// one thread alone frees only 80 MB/s (see `journal/decisions/compaction-cost.md`). With 0,
    /// the store starts no thread and is deterministic.
    pub extra_compaction_threads: usize,
    /// The upper limit of the segment size, which is derived from the budget.
    pub segment_bytes: u64,
    /// The log growth after which a checkpoint is due, unless checkpoints are large.
    pub checkpoint_interval_bytes: u64,
    /// The memory for decoded batches.
    pub batch_cache_bytes: usize,
    /// The memory for the indexes of sealed segments.
    pub index_cache_bytes: usize,
    /// Appends with `O_DIRECT`, which saves the CPU time of allocating and writing back the page
    /// cache. It is off because recent data beyond the batch cache is then read from the disk, so a
    /// subscriber that falls behind at 100 MB/s may stay behind. Turn it on where small reads are
    /// fast and memory is scarce (see `journal/decisions/log-writes.md`).
    pub direct_io: bool,
}

impl StoreOptions {
    /// Selects most of the space that other programs leave on the file system, and follows it.
    pub const VOLUME_BUDGET: u64 = u64::MAX;

    pub fn scale_caches(self, scale: MemoryScale) -> Self {
        let [batch_cache_bytes, index_cache_bytes] =
            [self.batch_cache_bytes, self.index_cache_bytes].map(|it| scale.apply(it));
        Self { batch_cache_bytes, index_cache_bytes, ..self }
    }

    /// Indexes and outlines each get `index_cache_bytes`, and look-up tables half of that.
    pub fn sum_cache_bytes(&self) -> usize {
        self.batch_cache_bytes + self.index_cache_bytes * 5 / 2
    }
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            disk_budget_bytes: 20 << 30,
            // Longer than a weekend with holidays.
            replay_retention: Duration::from_hours(7 * 24),
            // Shorter than a publish waits for space, so that its refusal names the holders.
            stall_timeout: Duration::from_secs(2),
            extra_compaction_threads: 0,
            // A restart scans the active segment.
            segment_bytes: 1 << 30,
            // A restart replays this much in well under a second.
            checkpoint_interval_bytes: 128 << 20,
            // About 1 s at 100 MB/s: three times the delay from storing a batch to delivering it
            // across regions.
            batch_cache_bytes: 128 << 20,
            // About 8 indexes of segments whose batches hold a few 2 KB messages each.
            index_cache_bytes: 32 << 20,
            direct_io: false,
        }
    }
}

/// Whether the directory has no file of a store, so that [`format_store`] accepts it.
pub fn is_unformatted(file_system: Arc<dyn FileSystem>) -> Result<bool> {
    Ok(Directory::new(file_system).list_files()?.is_empty())
}

/// Creates an empty store for `node`. `salt` must be random, and is never sent anywhere.
pub fn format_store(
    file_system: Arc<dyn FileSystem>,
    committee: &Committee,
    node: NodeId,
    salt: Salt,
) -> Result<()> {
    let directory = Directory::new(file_system);
    if !directory.list_files()?.is_empty() {
        return Err(StorageError::AlreadyFormatted { path: directory.get_path() });
    }
    Identity::new(committee, node, salt).format_directory(&directory)
}

/// Recovers a store. Every record that the returned state reflects is durable. If signing state
/// was lost, the last one is `Record::DiskLoss`.
pub fn open_store(
    file_system: Arc<dyn FileSystem>,
    committee: Arc<Committee>,
    node: NodeId,
    options: StoreOptions,
) -> Result<(DurableState, StoreWriter, StoreReader)> {
    let files = MeteredFileSystem::new(file_system.clone());
    let files =
        Arc::new(files.map_err(|error| StorageError::from_io("list", file_system.path(), error))?);
    let directory = Directory::new(files.clone());
    let recovery = Recovery::recover_directory(&directory, &committee, node)?;
    let Recovery { identity, mut state, mut catalog, replayed_bytes, .. } = recovery;
    catalog.logged_bytes = replayed_bytes;
    catalog.confirmed = state.confirmed_cursor().clone();
    catalog.early = state.early_cursor().clone();
    let active_index = catalog.active.first_index();
    let loaded_batches_bytes = options.batch_cache_bytes / LOADED_BATCHES_DIVISOR;
    let replayed_batches_bytes = options.batch_cache_bytes / REPLAYED_BATCHES_DIVISOR;
    let mark = SyncMark::open(&directory, identity.salt, state.last_index())?;
    // The mark replaces their proofs, and a copy beyond the log's end must not outlive its offsets.
    let is_copy = |name| matches!(name, FileName::Tail(_));
    if directory.list_files()?.into_iter().any(is_copy) {
        remove_files(&directory, is_copy)?;
    }
    let store = Arc::new(Store {
        shards: ShardFiles::open(&directory, identity.salt, state.committee())?,
        log_end: LogEnd::new(mark).into(),
        directory,
        committee: SharedCommittee::new(state.committee().clone()),
        identity,
        options,
        files,
        segment_bytes: derive_segment_bytes(options.disk_budget_bytes, &options).into(),
        active_index: active_index.0.into(),
        is_log_blocked: false.into(),
        is_awaiting_release: false.into(),
        are_reads_cancelled: false.into(),
        spares: Mutex::default(),
        write_failure: Mutex::default(),
        catalog: RwLock::new(catalog),
        recent_batches: RecentBatches::new(
            options.batch_cache_bytes - loaded_batches_bytes - replayed_batches_bytes,
        ),
        loaded_batches: Cache::new(loaded_batches_bytes, estimate_batch_bytes),
        replayed_batches: Cache::new(replayed_batches_bytes, estimate_raw_batch_bytes),
        indexes: Cache::new(options.index_cache_bytes, SegmentIndex::estimate_memory_bytes),
        lookup_tables: Cache::new(
            options.index_cache_bytes / 2,
            LookupTables::estimate_memory_bytes,
        ),
        history: HistoryStore::new(options.index_cache_bytes),
        index_repair: Mutex::new(()),
        damage: DamageQueue::default(),
        archive: OnceLock::new(),
    });
    let reader = StoreReader::new(store.clone());
    if !verify_own_batches(&state, &reader)? {
        return open_store(file_system, committee, node, options);
    }
    let mut writer = StoreWriter::new(store.clone(), store.open_segment(active_index)?);
    recover_history(&store, &mut state, &mut writer)?;
    commit_loss(&store.directory, &mut state, &mut writer)?;
    Ok((state, writer, reader))
}

pub(crate) struct Store {
    pub(crate) directory: Directory,
    /// That of the last written record.
    pub(crate) committee: SharedCommittee,
    pub(crate) identity: Identity,
    pub(crate) options: StoreOptions,
    /// The file system of `directory`.
    pub(crate) files: Arc<MeteredFileSystem>,
    /// Maintenance lowers it while the file system has less space than the budget.
    pub(crate) segment_bytes: AtomicU64,
    /// The first index of the segment that the writer appends to.
    pub(crate) active_index: AtomicU64,
    /// Whether the last commit has failed for lack of space.
    pub(crate) is_log_blocked: AtomicBool,
    /// G4: whether maintenance is stalled under disk pressure by what this node has not released.
    pub(crate) is_awaiting_release: AtomicBool,
    pub(crate) are_reads_cancelled: AtomicBool,
    /// Held while the writer writes, and while maintenance seals a segment.
    pub(crate) log_end: Mutex<LogEnd>,
    /// A reader's failed write or sync, which the next step of maintenance returns.
    pub(crate) write_failure: Mutex<Option<StorageError>>,
    /// Maintenance adds them, and the writer takes them.
    pub(crate) spares: Mutex<Vec<Spare>>,
    /// Never held during I/O.
    pub(crate) catalog: RwLock<Catalog>,
    pub(crate) shards: ShardFiles,
    pub(crate) recent_batches: RecentBatches,
    /// Filled by reads. It is separate so that a replay cannot evict what live readers need.
    pub(crate) loaded_batches: Cache<VerifiedBatch>,
    /// Filled by subscriptions, which may take a batch in several parts.
    pub(crate) replayed_batches: Cache<Batch>,
    /// By the segment's first index.
    pub(crate) indexes: Cache<SegmentIndex>,
    /// Filled by look-ups. By default it has space for the tables of 40 million runs.
    pub(crate) lookup_tables: Cache<LookupTables>,
    pub(crate) history: HistoryStore,
    /// Excludes two threads from one temporary file. Readers only try it, and never wait.
    pub(crate) index_repair: Mutex<()>,
    pub(crate) damage: DamageQueue,
    pub(crate) archive: OnceLock<Arc<Archive>>,
}

impl Store {
    /// For a read of what the log has deleted, which fails without an archive.
    pub(crate) fn get_archive(&self) -> Result<&Archive> {
        self.archive.get().map(Arc::as_ref).ok_or(StorageError::Deleted)
    }

    /// Stops the node if `error` is from a change to the directory, unless that is full.
    pub(crate) fn report_failure(&self, error: StorageError) {
        let is_write = matches!(
            error,
            StorageError::Io { operation: "create" | "remove" | "rename" | "sync" | "write", .. }
        );
        if is_write && !error.is_disk_full() {
            self.write_failure.lock().get_or_insert(error);
        }
    }

    /// Precedes each read of which one task may do any number.
    pub(crate) fn check_cancellation(&self) -> Result<()> {
        let is_cancelled = self.are_reads_cancelled.load(Ordering::Relaxed);
        if is_cancelled { Err(StorageError::Cancelled) } else { Ok(()) }
    }

    pub(crate) fn get_segment_bytes(&self) -> u64 {
        self.segment_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn get_append_mode(&self) -> IoMode {
        if self.options.direct_io { IoMode::Direct } else { IoMode::Buffered }
    }

    /// The active segment is read in the mode in which it is written, because a buffered read
    /// during a direct write can leave stale pages in the cache.
    pub(crate) fn open_segment(&self, first_index: LogIndex) -> Result<Segment> {
        let is_active = first_index.0 >= self.active_index.load(Ordering::Acquire);
        let mode = if is_active { self.get_append_mode() } else { IoMode::Buffered };
        let name = FileName::Segment(first_index);
        Segment::open_named(&self.directory, name, first_index, self.identity.salt, mode)
    }
}

pub(crate) fn estimate_batch_bytes(batch: &VerifiedBatch) -> usize {
    estimate_raw_batch_bytes(batch.as_batch()) + size_of_val(batch.fingerprints())
}

fn estimate_raw_batch_bytes(batch: &Batch) -> usize {
    /// The header's fixed fields, the signature, the summary and the cache entry.
    const FIXED_BYTES: usize = 768;
    FIXED_BYTES + size_of_val(batch.header.dependencies.as_slice()) + batch.body.len()
}
