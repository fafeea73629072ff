//! The read side of a store: finding and loading indexes, records and batches.

mod certificates;
mod delivered_batch;
mod delivery;
mod extract;
mod legacy;
mod live;
mod lookups;
mod open_segments;
mod order_check;
mod outgoing;
mod queries;
mod ranges;
mod receipts;
mod subscription;
mod times;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rivenhall_protocol::{
    Batch, Cursor, Delivery, Encoded, LogIndex, NodeId, Record, SharedCommittee, VerifiedBatch,
};

pub use self::delivered_batch::{DeliveredBatch, StoredBatch};
pub(crate) use self::delivery::StoredDelivery;
use self::delivery::decode_raw_batch;
pub(crate) use self::extract::Extract;
pub use self::lookups::FoundMessage;
use self::open_segments::OpenSegments;
pub use self::subscription::{BatchVisitor, Subscription};
pub(crate) use self::times::TimeSearch;
use crate::archive::Archive;
use crate::directory::FileName;
use crate::error::{Result, StorageError};
use crate::index::{IndexedDelivery, SegmentIndex};
use crate::scan::{Scanner, decode_record};
use crate::segment::{Extent, Position, RecordHeader, Segment, SegmentReader};
use crate::store::Store;
use crate::summary::{ChainProgress, LogProgress, SegmentSummary};

/// Copying this many references holds the catalog's lock for a few microseconds.
const MAX_DELIVERIES_PER_QUERY: usize = 256;

/// Reads committed records. Methods that return a `Result` may block on the disk.
#[derive(Clone)]
pub struct StoreReader {
    pub(crate) store: Arc<Store>,
    slowest_medium: Medium,
    is_live: bool,
    uses_tables: bool,
    open_segments: Option<Arc<OpenSegments>>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Medium {
    Memory,
    Disk,
    Archive,
}

impl StoreReader {
    pub(crate) fn new(store: Arc<Store>) -> Self {
        Self {
            store,
            slowest_medium: Medium::Archive,
            is_live: false,
            uses_tables: false,
            open_segments: None,
        }
    }

    /// A reader that fails with [`StorageError::NotLocal`] instead of waiting for the archive.
    pub fn to_local(&self) -> Self {
        Self { slowest_medium: Medium::Disk, ..self.clone() }
    }

    /// The latest committee in the log. A replica knows every epoch of it, so decoders use it too.
    pub fn committee(&self) -> &SharedCommittee {
        &self.store.committee
    }

    /// Ends maintenance steps, queries and uploads for a shutdown: from now on, all readers of this
    /// store fail with [`StorageError::Cancelled`] instead of reading a record or an index.
    pub fn cancel_reads(&self) {
        self.store.are_reads_cancelled.store(true, Ordering::Relaxed);
    }

    fn get_archive(&self) -> Result<&Archive> {
        let archive = self.store.get_archive()?;
        self.check_medium(Medium::Archive).map(|()| archive)
    }

    fn check_medium(&self, medium: Medium) -> Result<()> {
        if medium <= self.slowest_medium { Ok(()) } else { Err(StorageError::NotLocal) }
    }

    /// Covers every message that subscribers may see (B9 to B11). Clients learn of no other.
    pub fn get_delivered_cursor(&self) -> Cursor {
        self.get_shown_cursor(&self.store.catalog.read())
    }

    /// B9: covers every message that has a receipt and a certificate.
    pub fn get_confirmed_cursor(&self) -> Cursor {
        let catalog = self.store.catalog.read();
        catalog.confirmed.clip_cursor(catalog.progress.to_cursor())
    }

    /// Also covers the deliveries that are not confirmed.
    pub(crate) fn get_logged_cursor(&self) -> Cursor {
        self.get_progress(&self.store.catalog.read()).to_cursor()
    }

    /// B9: whether a quorum has reported `delivery`.
    pub(crate) fn is_confirmed(&self, delivery: &Delivery) -> bool {
        self.store.catalog.read().confirmed.covers(subscription::get_last_id(delivery))
    }

    /// The lowest cursor from which every later message is retained or archived.
    pub fn get_earliest_cursor(&self) -> Cursor {
        match self.store.archive.get() {
            Some(archive) => archive.extend_floor(self.get_floor_cursor()),
            None => self.get_floor_cursor(),
        }
    }

    /// The lowest cursor from which every later message is in the log.
    pub fn get_floor_cursor(&self) -> Cursor {
        let catalog = self.store.catalog.read();
        let mut cursor = catalog.progress.get_snapshot_cursor();
        cursor.merge(&catalog.retired.to_cursor());
        cursor
    }

    /// The total size of the store's files.
    pub fn get_size_bytes(&self) -> u64 {
        self.store.files.get_used_bytes()
    }

    /// Returns the batch at `index` if it is in memory.
    pub fn get_cached_batch(&self, index: LogIndex) -> Option<Arc<VerifiedBatch>> {
        self.get_unsynced_batch(index)
            .or_else(|| self.store.recent_batches.get_batch(index))
            .or_else(|| self.store.loaded_batches.get(index))
    }

    pub(crate) fn load_batch(&self, index: LogIndex) -> Result<Arc<VerifiedBatch>> {
        if let Some(batch) = self.get_cached_batch(index) {
            return Ok(batch);
        }
        let Record::Batch(batch) = self.load_record(index)? else {
            return Err(StorageError::from_record(index, "expected a batch"));
        };
        self.store.loaded_batches.insert(index, batch.clone());
        Ok(batch)
    }

    /// Loads the batch at `index` without decoding or hashing its body.
    fn load_raw_batch(&self, index: LogIndex, extent: Extent) -> Result<Batch> {
        match self.get_cached_batch(index) {
            Some(batch) => Ok(batch.to_batch()),
            None => decode_raw_batch(index, self.read_encoded(index, extent)?),
        }
    }

    pub fn load_record(&self, index: LogIndex) -> Result<Record> {
        let (_, encoded) = self.read_stored(index, Extent::Whole)?;
        decode_record(index, encoded, &self.store.committee)
    }

    /// Maintenance may recycle a file during a read, which then fails its checksums. Such a read
    /// is repeated at the record's new location.
    pub(crate) fn read_stored(
        &self,
        index: LogIndex,
        extent: Extent,
    ) -> Result<(RecordHeader, Encoded)> {
        self.store.check_cancellation()?;
        if let Some(value) = self.read_open_segment(index, extent) {
            return Ok(value);
        }
        let get_generation = || self.store.catalog.read().manifest.generation;
        loop {
            let generation = get_generation();
            let result = self
                .open_record(index)
                .and_then(|(mut reader, position)| reader.read_extent(position, extent));
            if result.is_ok() || generation == get_generation() {
                return result;
            }
        }
    }

    /// Opens the segment for each read, so that the number of open files does not grow with the log.
    fn open_record(&self, index: LogIndex) -> Result<(SegmentReader, Position)> {
        // G5: the delivery of a skip refers to this index.
        if index == LogIndex(0) {
            return Err(StorageError::Deleted);
        }
        let carried = self.store.catalog.read().manifest.carried.get(&index).copied();
        if let Some(record) = carried {
            let (directory, salt) = (&self.store.directory, self.store.identity.salt);
            let file = Segment::open_carry_file(directory, record.file_number, salt)?;
            return Ok((SegmentReader::new(file)?, Position { index, offset: record.offset }));
        }
        let (first_index, position) = match self.find_record_in_tables(index) {
            Some((first_index, position)) => (first_index, Some(position)),
            None => self.query_index_at(index, |it| (it.first_index(), it.find_record(index)))?,
        };
        let position =
            position.ok_or_else(|| StorageError::from_record(index, "it is not committed"))?;
        Ok((SegmentReader::new(self.store.open_segment(first_index)?)?, position))
    }

    /// The first delivery of `chain` that satisfies the monotonic predicate `is_reached`.
    pub(crate) fn find_delivery(
        &self,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> Result<Option<Arc<Delivery>>> {
        if let Some(delivery) = self.find_delivery_in_tables(chain, &is_reached) {
            return Ok(Some(delivery));
        }
        let result = self.query_index(
            |progress| is_reached(progress.get_chain(chain)),
            |segment| segment.find_delivery(chain, &is_reached).map(|entry| entry.delivery.clone()),
        );
        result.or_else(|error| {
            let kept = self.store.catalog.read().manifest.find_kept_delivery(chain, &is_reached);
            kept.map(Some).ok_or(error)
        })
    }

    /// Returns deliveries of one segment from `start` on, and the index at which to continue.
    pub(crate) fn list_deliveries(
        &self,
        start: LogIndex,
    ) -> Result<(Vec<IndexedDelivery>, LogIndex)> {
        self.select_deliveries(start, |_| true)
    }

    /// Like [`Self::list_deliveries`], without those that fail `filter`.
    fn select_deliveries(
        &self,
        start: LogIndex,
        filter: impl Fn(&Delivery) -> bool,
    ) -> Result<(Vec<IndexedDelivery>, LogIndex)> {
        self.query_index_at(start, |segment| {
            let entries = segment.list_deliveries(start);
            let (taken, remaining) = entries.split_at(entries.len().min(MAX_DELIVERIES_PER_QUERY));
            let selected = taken.iter().filter(|entry| filter(&entry.delivery)).cloned().collect();
            (selected, remaining.first().map_or(segment.get_end().index, |entry| entry.index))
        })
    }

    /// The first indexes of the sealed segments that pass `filter`, then of the active segment.
    pub(crate) fn list_segments(&self, filter: impl Fn(&SegmentSummary) -> bool) -> Vec<LogIndex> {
        let catalog = self.store.catalog.read();
        let sealed = catalog.sealed.iter().filter(|summary| filter(summary));
        sealed.map(|summary| summary.first_index).chain([catalog.active.first_index()]).collect()
    }

    /// The size of the sealed segments that a subscription from `cursor` has yet to pass.
    pub fn count_unread_bytes(&self, cursor: &Cursor) -> u64 {
        let sealed = &self.store.catalog.read().sealed;
        let read_count = sealed.partition_point(|it| cursor.includes(&it.progress.to_cursor()));
        sealed[read_count..].iter().map(|summary| summary.segment_bytes).sum()
    }

    /// Like `query_index`, for the segment that holds or will hold the record at `index`.
    pub(crate) fn query_index_at<T>(
        &self,
        index: LogIndex,
        query: impl FnOnce(&SegmentIndex) -> T,
    ) -> Result<T> {
        self.query_index(|progress| progress.last_index >= index, query)
    }

    /// Runs `query` on the first sealed segment at whose end the monotonic predicate `is_reached`
    /// holds, or else on the active or the unsynced one. `query` may run under the catalog's lock, so it only
    /// copies entries out.
    pub(crate) fn query_index<T>(
        &self,
        is_reached: impl Fn(&LogProgress) -> bool,
        query: impl FnOnce(&SegmentIndex) -> T,
    ) -> Result<T> {
        let catalog = self.store.catalog.read();
        let deleted = &catalog.manifest.deleted;
        if deleted.last_index > LogIndex(0) && is_reached(deleted) {
            return Err(StorageError::Deleted);
        }
        let skipped_count =
            catalog.sealed.partition_point(|summary| !is_reached(&summary.progress));
        let Some(summary) = catalog.sealed.get(skipped_count).cloned() else {
            let unsynced =
                self.get_unsynced_segment(&catalog).filter(|_| !is_reached(&catalog.progress));
            return Ok(query(unsynced.map_or(&catalog.active, |(index, _)| index)));
        };
        drop(catalog);
        Ok(query(self.load_index(&summary)?.as_ref()))
    }

    pub(crate) fn load_index(&self, summary: &SegmentSummary) -> Result<Arc<SegmentIndex>> {
        let (store, first_index) = (&self.store, summary.first_index);
        let unfinished = store.catalog.read().unfinished.get(&first_index).cloned();
        if let Some(index) = unfinished.or_else(|| store.indexes.get(first_index)) {
            return Ok(index);
        }
        self.check_medium(Medium::Disk)?;
        store.check_cancellation()?;
        let index = Arc::new(
            match SegmentIndex::read_file(&store.directory, first_index, &store.identity.salt)? {
                Some(index) => index,
                None if first_index < store.catalog.read().manifest.first_index() => {
                    return Err(StorageError::Deleted);
                }
                None => self.rebuild_index(summary)?,
            },
        );
        store.indexes.insert(first_index, index.clone());
        Ok(index)
    }

    /// Recovery reads only summaries, so damage to the rest of an index file is found here.
    fn rebuild_index(&self, summary: &SegmentSummary) -> Result<SegmentIndex> {
        let (store, name) = (&self.store, FileName::Index(summary.first_index));
        tracing::warn!(%name, "rebuilding an index that is no longer readable");
        let mut scanner = Scanner::new(store.open_segment(summary.first_index)?, &store.committee)?;
        let mut index = SegmentIndex::new(summary.first_index, store.identity.salt);
        while scanner.position.index <= summary.progress.last_index {
            store.check_cancellation()?;
            let (header, delivery) = scanner.read_index_entry()?;
            index.add_record(header.get_record_bytes(), delivery);
        }
        if let Some(_guard) = store.index_repair.try_lock()
            && let Err(error) = store.directory.replace_file(name, &[&index.encode_file(summary)])
        {
            tracing::warn!(%error, "cannot save the rebuilt index; serving it from memory");
            store.report_failure(error);
        }
        Ok(index)
    }
}
