//! What outlives deleted payloads (G5): the base snapshot, and the outlines above its horizon.
//!
//! The base is the earliest position that this node attests. It stays a little ahead of the log's
//! floor and at most at the stable heights. So while every node keeps up, all outlines are in the
//! log, and no outline file exists. It also stays within what a peer can prove stable, which an
//! abandonment on too few nodes is not.

mod archived;
mod files;
mod maintenance;
mod reader;
mod restoration;
mod scrub;
mod space;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rivenhall_protocol::{
    Attestation, ChunkId, Delivery, DurableState, NodeId, OutlineSet, Owners, Position, Record,
    Snapshot, SnapshotHeaders,
};
use serde::{Deserialize, Serialize};

use self::archived::ArchiveTask;
use self::files::{FileSummary, OutlineFile, UnreadFiles};
pub(crate) use self::maintenance::{
    HistoryMaintainer, advance_horizon, get_snapshot_floor, is_base_held, save_outlines,
};
pub(crate) use self::restoration::OutlineRestorer;
pub(crate) use self::scrub::OutlineScrubber;
use self::space::ChainSpace;
use crate::cache::Cache;
use crate::directory::FileName;
use crate::envelope::encode_body;
use crate::error::{Result, StorageError};
use crate::mirror::MirroredFile;
use crate::reader::StoreReader;
use crate::store::Store;
use crate::writer::StoreWriter;

const BASE_FILE: MirroredFile =
    MirroredFile { magic: b"RVNHBASE", primary: FileName::Base, copy: FileName::BaseCopy };

#[derive(Serialize, Deserialize)]
struct Base {
    snapshot: Snapshot,
    /// The deliveries that install `snapshot`, if it came from peers. The file is durable before
    /// they are, and a restart appends those that the log lacks. So an installation is atomic.
    skips: Vec<Delivery>,
}

pub(crate) struct HistoryStore {
    /// Never held during I/O.
    catalog: RwLock<HistoryCatalog>,
    /// Held throughout a change to the files, which both maintenance and queries make.
    write_lock: Mutex<()>,
    cache: Cache<OutlineFile>,
}

#[derive(Default)]
struct HistoryCatalog {
    /// Both are those of the base.
    headers: SnapshotHeaders,
    horizon: Position,
    /// By file number.
    files: BTreeMap<u64, FileSummary>,
    /// Those of `files` that the scrub could not read.
    damaged_files: BTreeSet<u64>,
    /// Whether a file has been found damaged since the restorer's last step.
    has_new_damage: bool,
    chain_spaces: BTreeMap<NodeId, ChainSpace>,
    unread_files: Option<UnreadFiles>,
    last_file_number: u64,
    /// A file that is known to be too large to merge, without loading it.
    large_file_number: Option<u64>,
    archive_task: ArchiveTask,
    /// A position to which the base cannot move for lack of an outline, and since when.
    missing_base: Option<(Position, Duration)>,
    /// The checkpoint to which the base has last jumped for lack of an outline, since the start.
    fallback_position: Position,
}

impl HistoryStore {
    pub(crate) fn new(cache_bytes: usize) -> Self {
        let cache = Cache::new(cache_bytes, OutlineFile::estimate_memory_bytes);
        Self { catalog: RwLock::default(), write_lock: Mutex::default(), cache }
    }
}

/// Reads the base and the outline files' ranges at start-up, and completes an installation.
pub(crate) fn recover_history(
    store: &Store,
    state: &mut DurableState,
    writer: &mut StoreWriter,
) -> Result<()> {
    let unread_numbers = store.recover_outline_files()?;
    store.repair_base()?;
    let base = store.read_base()?;
    match base.snapshot.create_skip_records(&base.skips, &state.get_position()) {
        Some(records) => {
            let apply_record = |record| {
                state.apply(&record);
                (state.last_index(), record)
            };
            writer.commit(records.into_iter().map(apply_record).collect())?;
            store.publish_base(&base.snapshot)?;
        }
        // The log has lost deliveries that the base covers.
        None => store.write_base(state.to_snapshot(), Vec::new())?,
    }
    store.history.catalog.write().unread_files = UnreadFiles::new(unread_numbers, state);
    Ok(())
}

impl Store {
    fn get_base_position(&self) -> Position {
        self.history.catalog.read().headers.get_position()
    }

    /// Restores one copy of the base from the other, and returns the size of its body in bytes.
    pub(crate) fn repair_base(&self) -> Result<usize> {
        let _guard = self.history.write_lock.lock();
        Ok(BASE_FILE.recover_body(&self.directory, &self.identity.salt)?.map_or(0, |it| it.len()))
    }

    /// A base without an intact copy reads as the empty snapshot. Deriving a position from that fails
    /// at the first deleted batch, and maintenance then replaces it.
    fn read_base(&self) -> Result<Base> {
        let body = BASE_FILE.read_body(&self.directory, &self.identity.salt)?;
        let base = body.and_then(|body| self.decode_base(&body)).filter(|base| {
            base.snapshot.is_well_formed(&self.committee)
                && base.skips.iter().all(|skip| skip.is_well_formed(&self.committee))
        });
        Ok(base.unwrap_or_else(|| Base {
            snapshot: Snapshot::new(&self.committee),
            skips: Vec::new(),
        }))
    }

    /// The owners follow the base, unless an earlier release has written it.
    fn decode_base(&self, body: &[u8]) -> Option<Base> {
        let (mut base, trailer) = postcard::take_from_bytes::<Base>(body).ok()?;
        base.snapshot.owners = match trailer {
            [] => Owners::new(&self.committee),
            _ => postcard::from_bytes(trailer).ok()?,
        };
        Some(base)
    }

    fn write_base(&self, snapshot: Snapshot, skips: Vec<Delivery>) -> Result<()> {
        let base = Base { snapshot, skips };
        let body = encode_body(&(&base, &base.snapshot.owners));
        BASE_FILE.write_body(&self.directory, &self.identity.salt, &body)?;
        self.publish_base(&base.snapshot)
    }

    /// Also deletes the outline files that the durable `snapshot` does not need.
    fn publish_base(&self, snapshot: &Snapshot) -> Result<()> {
        let horizon = snapshot.headers.get_horizon(&self.committee);
        let obsolete_files = self.list_files_within(&horizon);
        let mut catalog = self.history.catalog.write();
        (catalog.headers, catalog.horizon) = (snapshot.headers.clone(), horizon);
        catalog.missing_base.take_if(|(it, _)| it.is_within(&snapshot.headers.get_position()));
        drop(catalog);
        obsolete_files.into_iter().try_for_each(|number| self.remove_outline_file(number))
    }
}

impl StoreReader {
    pub(crate) fn attest_chunk(&self, chunk: ChunkId) -> Result<Option<Attestation>> {
        chunk.attest(&self.store.read_base()?.snapshot, &self.store.committee, &self.open_history())
    }

    pub(crate) fn store_outlines(&self, set: OutlineSet) -> Result<()> {
        let _guard = self.store.history.write_lock.lock();
        let is_stored = set.ranges.iter().all(|(chain, heights)| {
            self.store
                .find_files(chain, *heights.start())
                .iter()
                .any(|(_, end)| end >= heights.end())
        });
        if is_stored {
            return Ok(());
        }
        // Peers with larger budgets may hold more outlines than fit here. Deletion needs some space.
        let size_bytes = encode_body(&set).len();
        let reserved_bytes = 2 * self.store.get_segment_bytes();
        if self.get_size_bytes() + size_bytes as u64 + reserved_bytes
            > self.store.options.disk_budget_bytes
        {
            let error = io::Error::new(io::ErrorKind::QuotaExceeded, "raise storage.disk_budget");
            return Err(StorageError::from_io("write to", &self.store.directory.get_path(), error));
        }
        self.store.write_outline_file(OutlineFile { set, ..OutlineFile::default() }, None)
    }

    /// Returns the records that the log must continue with, before any other delivery.
    pub(crate) fn install_snapshot(&self, snapshot: &Snapshot) -> Result<Vec<Record>> {
        let (store, committee) = (&self.store, &self.store.committee);
        let delivered = store.catalog.read().progress.to_position(committee);
        let horizon = store.history.catalog.read().horizon.clone();
        let skips = snapshot.plan_skips(&horizon, &delivered, committee, &self.open_history())?;
        let records = snapshot.create_skip_records(&skips, &delivered);
        let (_guard, has_skips) = (store.history.write_lock.lock(), !skips.is_empty());
        store.write_base(store.read_base()?.snapshot.merge(snapshot, committee), skips)?;
        if has_skips {
            tracing::warn!(position = ?snapshot.headers.get_position(), "continuing from a snapshot that peers attest");
        }
        Ok(records.expect("the plan has every skipped chain"))
    }
}
