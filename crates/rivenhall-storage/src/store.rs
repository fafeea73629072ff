//! Formatting and opening a store, and the state that its writer and readers share.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rivenhall_protocol::{Committee, DurableState, LogIndex, NodeId, VerifiedBatch};

use crate::cache::Cache;
use crate::catalog::Catalog;
use crate::directory::Directory;
use crate::error::{Result, StorageError};
use crate::file_system::FileSystem;
use crate::history::{HistoryStore, recover_history};
use crate::identity::{Identity, Salt};
use crate::index::SegmentIndex;
use crate::loss::commit_loss;
use crate::reader::StoreReader;
use crate::recovery::Recovery;
use crate::segment::Segment;
use crate::writer::StoreWriter;

/// Batches read from disk get one part in this many of `batch_cache_bytes`: by default 8 of the
/// largest batches, enough for consecutive look-ups to share a read.
const LOADED_BATCHES_DIVISOR: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreOptions {
    /// A segment is sealed before the first commit that finds it at least this large.
    pub segment_bytes: u64,
    /// The log growth after which a checkpoint is due, unless checkpoints are large.
    pub checkpoint_interval_bytes: u64,
    /// The memory for decoded batches.
    pub batch_cache_bytes: usize,
    /// The memory for the indexes of sealed segments.
    pub index_cache_bytes: usize,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            // Sealing costs four syncs; this is less than once a second at 100 MB/s.
            segment_bytes: 128 << 20,
            // A restart scans the active segment anyway, so a shorter interval gains little.
            checkpoint_interval_bytes: 128 << 20,
            // About 1 s at 100 MB/s: three times the delay from storing a batch to delivering it
            // across regions.
            batch_cache_bytes: 128 << 20,
            // About 8 indexes of segments whose batches hold a few 2 KB messages each.
            index_cache_bytes: 32 << 20,
        }
    }
}

/// Creates an empty store for `node`. `salt` must be random, and is never sent anywhere.
pub fn format_store(
    file_system: Arc<dyn FileSystem>,
    committee: &Committee,
    node: NodeId,
    salt: Salt,
) -> Result<()> {
    let directory = Directory(file_system);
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
    let directory = Directory(file_system);
    let recovery = Recovery::recover_directory(&directory, &committee, node)?;
    let segment = recovery.open_segment()?;
    let Recovery { identity, mut state, catalog, replayed_bytes, .. } = recovery;
    let loaded_batches_bytes = options.batch_cache_bytes / LOADED_BATCHES_DIVISOR;
    let store = Arc::new(Store {
        directory,
        committee,
        identity,
        catalog: RwLock::new(catalog),
        recent_batches: Cache::new(
            options.batch_cache_bytes - loaded_batches_bytes,
            estimate_batch_bytes,
        ),
        loaded_batches: Cache::new(loaded_batches_bytes, estimate_batch_bytes),
        indexes: Cache::new(options.index_cache_bytes, SegmentIndex::estimate_memory_bytes),
        history: HistoryStore::new(options.index_cache_bytes),
        index_repair: Mutex::new(()),
    });
    let mut writer = StoreWriter::new(store.clone(), options, segment, replayed_bytes);
    recover_history(&store, &mut state, &mut writer)?;
    commit_loss(&store.directory, &mut state, &mut writer)?;
    Ok((state, writer, StoreReader { store }))
}

pub(crate) struct Store {
    pub(crate) directory: Directory,
    pub(crate) committee: Arc<Committee>,
    pub(crate) identity: Identity,
    /// Never held during I/O.
    pub(crate) catalog: RwLock<Catalog>,
    /// Filled by commits.
    pub(crate) recent_batches: Cache<VerifiedBatch>,
    /// Filled by reads. It is separate so that a replay cannot evict what live readers need.
    pub(crate) loaded_batches: Cache<VerifiedBatch>,
    /// By the segment's first index.
    pub(crate) indexes: Cache<SegmentIndex>,
    pub(crate) history: HistoryStore,
    /// Excludes two readers from one temporary file. Only ever tried, so nothing waits for it.
    pub(crate) index_repair: Mutex<()>,
}

impl Store {
    pub(crate) fn open_segment(&self, first_index: LogIndex) -> Result<Segment> {
        Segment::open(&self.directory, first_index, self.identity.salt)
    }
}

fn estimate_batch_bytes(batch: &VerifiedBatch) -> usize {
    /// The header's fixed fields, the signature, the summary and the cache entry.
    const FIXED_BYTES: usize = 768;
    FIXED_BYTES
        + size_of_val(&batch.header().dependencies[..])
        + size_of_val(batch.fingerprints())
        + batch.body().len()
}
