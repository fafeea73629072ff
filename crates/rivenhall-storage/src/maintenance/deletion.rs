//! Deletion of a retired segment. Its records that are still referenced move to a carry file, so
//! that no undelivered batch or slow chain can keep a whole segment, and all later ones, on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{Delivery, DiskUsage, LogIndex, NodeId, Position, RangeId, Record};

use super::{Maintainer, Step};
use crate::directory::FileName;
use crate::error::{Result, ignore_lost};
use crate::identity::Identity;
use crate::manifest::{CarriedRecord, Manifest};
use crate::scan::decode_record;
use crate::segment::{self, Extent, Segment};
use crate::summary::SegmentSummary;

/// S1: a record that no index locates is carried as this many zeros, so that a read has it repaired.
const LOST_RECORD_BYTES: u64 = 64;

/// A carry file is rewritten once more than this fraction of it is unreferenced, which frees more
/// than it writes.
const GARBAGE_DIVISOR: u64 = 2;
/// G4: the same, if publishes are about to stop and no segment is left to delete.
const FULL_DISK_GARBAGE_DIVISOR: u64 = 8;

/// Peers release a segment at different times, and each would otherwise cost a manifest.
const RELEASE_SAVE_INTERVAL: Duration = Duration::from_secs(1);

type DeliveriesByChain = BTreeMap<NodeId, Vec<Arc<Delivery>>>;

impl Maintainer {
    /// Deletes `segment`, which is the oldest, and the carried records that are no longer
    /// referenced. Returns whether there was anything to delete.
    pub(super) fn delete_records(
        &mut self,
        step: &Step,
        segment: Option<&SegmentSummary>,
    ) -> Result<bool> {
        let store = self.store.clone();
        let old = store.catalog.read().manifest.clone();
        if segment.is_none() && old.carried.is_empty() {
            return Ok(false);
        }
        let mut kept = self.list_kept_deliveries(step, &old)?;
        let live = self.collect_live_indexes(step, &kept)?;
        let mut carried = old.carried.clone();
        carried.retain(|index, _| live.contains(index));
        let has_garbage = segment.is_some() || carried.len() < old.carried.len();

        let deleted = segment.map_or(&old.deleted, |segment| &segment.progress).clone();
        for (&chain, deliveries) in &mut kept {
            deliveries.retain(|delivery| delivery.height <= deleted.get_chain(chain).height);
        }
        let retired = store.catalog.read().retired.clone();
        let (generation, stable) = (old.generation + 1, step.stable.clone());
        let mut manifest = Manifest {
            generation,
            deleted,
            retired,
            stable,
            peer_releases: self.peer_releases.to_vec(),
            carried,
            kept,
            deleted_unix_ms: old.deleted_unix_ms.max(segment.and_then(|it| it.latest_unix_ms)),
        };
        let mut moved = BTreeMap::new();
        if let Some(segment) = segment {
            let records = ignore_lost(step.reader.load_index(segment))?;
            let get_bytes =
                |index| records.as_ref().map_or(LOST_RECORD_BYTES, |it| it.get_record_bytes(index));
            let indexes = live.range(segment.first_index..=segment.progress.last_index);
            moved.extend(indexes.map(|&index| (index, get_bytes(index))));
        }
        let disk = self.measure_disk()?;
        let reserve_bytes = self.get_carry_reserve_bytes(disk.budget_bytes);
        let moved_bytes = moved.values().sum();
        let is_full = segment.is_none() && disk.is_near_publish_limit(store.committee.limits());
        let garbage_divisor = if is_full { FULL_DISK_GARBAGE_DIVISOR } else { GARBAGE_DIVISOR };
        moved.append(&mut self.select_sparse_records(
            &manifest,
            garbage_divisor,
            disk,
            moved_bytes,
        )?);
        // A segment's own records may have left no space for the sparse files in an earlier call.
        if !has_garbage && moved.is_empty() {
            return Ok(false);
        }
        let max_used_bytes =
            (disk.capacity_bytes + reserve_bytes).saturating_sub(moved.values().sum());
        while store.files.get_used_bytes() > max_used_bytes
            && self.spares.remove_unreserved_spare(&store, disk)?
        {}
        let result = self.write_carry_file(step, &moved, &mut manifest);
        self.is_carry_blocked = result.as_ref().is_err_and(|error| error.is_disk_full());
        if self.is_carry_blocked {
            store.directory.remove_durably(FileName::Carry(generation))?;
        }
        result?;
        self.replace_manifest(&old, manifest)?;

        let mut spare = None;
        if let Some(segment) = segment {
            spare = self.spares.recycle_segment(&store, segment)?;
            store.directory.remove_file(FileName::Index(segment.first_index))?;
            self.scrubber.indexes.remove_copy(&store, segment.first_index)?;
        }
        store.directory.sync_entries()?;
        if let Some(spare) = spare {
            self.spares.add_spare(spare);
        }
        Ok(true)
    }

    /// G2: the retired deliveries that peers may still fetch.
    fn list_kept_deliveries(&self, step: &Step, manifest: &Manifest) -> Result<DeliveriesByChain> {
        let discardable = self.get_discardable_heights(step)?;
        let catalog = self.store.catalog.read();
        let retired = catalog.sealed[..catalog.count_retired()].to_vec();
        drop(catalog);
        let mut kept = DeliveriesByChain::new();
        let mut keep_delivery = |delivery: &Arc<Delivery>| {
            let id = RangeId { chain: delivery.chain, number: delivery.range.number };
            if delivery.height > discardable[delivery.chain]
                && !delivery.is_skip()
                && self.store.shards.get_entry(id).is_none()
            {
                kept.entry(delivery.chain).or_default().push(delivery.clone());
            }
        };
        manifest.kept.values().flatten().for_each(&mut keep_delivery);
        for segment in retired {
            if !segment.progress.to_heights().is_within(&discardable)
                && let Some(index) = ignore_lost(step.reader.load_index(&segment))?
            {
                for entry in index.list_deliveries(segment.first_index) {
                    keep_delivery(&entry.delivery);
                }
            }
        }
        Ok(kept)
    }

    /// The retired records that the replica, an unretired record or a kept delivery refers to.
    fn collect_live_indexes(
        &self,
        step: &Step,
        kept: &DeliveriesByChain,
    ) -> Result<BTreeSet<LogIndex>> {
        let reader = step.reader.keep_segments_open();
        let retired_index = self.store.catalog.read().retired.last_index;
        let mut live = BTreeSet::from_iter(step.request.pinned.iter().copied());
        // Most references are to batches, which refer to nothing and so need no read.
        let mut batches = BTreeSet::new();
        for first_index in reader.list_segments(|segment| {
            segment.first_index > retired_index
                && segment.oldest_reference.is_some_and(|index| index <= retired_index)
        }) {
            ignore_lost(reader.query_index_at(first_index, |index| {
                live.extend(index.references());
                let delivered =
                    index.list_deliveries(first_index).iter().map(|it| it.delivery.batch);
                batches.extend(delivered.filter(|&batch| batch <= retired_index));
            }))?;
        }
        // A certificate covers the ancestors of its batch, and one per batch would take more space
        // than the batches.
        live.extend(kept.values().filter_map(|deliveries| Some(deliveries.last()?.proof)));
        live.extend(kept.values().flatten().filter(|it| it.range.is_last).map(|it| it.proof));
        live.retain(|&index| index <= retired_index);

        let mut unread = &live - &batches;
        while let Some(index) = unread.pop_last() {
            let metadata = ignore_lost(reader.read_stored(index, Extent::Metadata))?;
            if let Some((header, encoded)) = metadata
                && !(header.has_payload() || Record::is_certificate(&encoded.metadata))
                && let Some(record) =
                    ignore_lost(decode_record(index, encoded, reader.committee()))?
            {
                unread.extend(record.list_references().filter(|&it| live.insert(it)));
            }
        }
        live.extend(kept.values().flatten().map(|delivery| delivery.batch));
        Ok(live)
    }

    /// The records, with their sizes, of carry files of which more than `1 / garbage_divisor` is
    /// unreferenced. Also measures what a full disk would free in the other files.
    fn select_sparse_records(
        &mut self,
        manifest: &Manifest,
        garbage_divisor: u64,
        disk: DiskUsage,
        moved_bytes: u64,
    ) -> Result<BTreeMap<LogIndex, u64>> {
        let reserve_bytes = self.get_carry_reserve_bytes(disk.budget_bytes);
        let mut remaining_bytes = reserve_bytes.saturating_sub(moved_bytes);
        let mut sparse_files = BTreeSet::new();
        self.carry_garbage_bytes = 0;
        for (number, live_bytes) in manifest.sum_carried_bytes() {
            let Some(file) = self.store.directory.open_file(FileName::Carry(number))? else {
                continue;
            };
            let file_bytes = file.get_size_bytes()?;
            let garbage_bytes = file_bytes.saturating_sub(Identity::ENCODED_BYTES + live_bytes);
            if live_bytes <= remaining_bytes && garbage_divisor * garbage_bytes > file_bytes {
                remaining_bytes -= live_bytes;
                sparse_files.insert(number);
            } else if live_bytes <= reserve_bytes
                && FULL_DISK_GARBAGE_DIVISOR * garbage_bytes > file_bytes
            {
                self.carry_garbage_bytes += garbage_bytes;
            }
        }
        let records = manifest.carried.iter().filter(|it| sparse_files.contains(&it.1.file_number));
        Ok(records.map(|(&index, record)| (index, record.size_bytes)).collect())
    }

    /// Copies `records` to a new carry file, and enters them in `manifest`.
    fn write_carry_file(
        &self,
        step: &Step,
        records: &BTreeMap<LogIndex, u64>,
        manifest: &mut Manifest,
    ) -> Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let (store, file_number) = (&self.store, manifest.generation);
        store.identity.create_file(&store.directory, FileName::Carry(file_number))?;
        let carry = Segment::open_carry_file(&store.directory, file_number, store.identity.salt)?;
        let (reader, mut offset) = (step.reader.keep_segments_open(), Identity::ENCODED_BYTES);
        for (&index, &size_bytes) in records {
            match ignore_lost(reader.read_stored(index, Extent::Whole))? {
                Some((_, record)) => {
                    let (end, synced_index) =
                        (segment::Position { index, offset }, LogIndex(index.0 - 1));
                    carry.write_records(end, synced_index, [&record].into_iter())?;
                }
                // A damaged record stays damaged, with space for its repair.
                None => carry.file.write_at([&vec![0; size_bytes as usize][..]], offset)?,
            }
            manifest.carried.insert(index, CarriedRecord { file_number, offset, size_bytes });
            offset += size_bytes;
        }
        carry.file.sync_data()
    }

    /// Durably switches readers to `new`, and removes the carry files that only `old` lists.
    fn replace_manifest(&self, old: &Manifest, new: Manifest) -> Result<()> {
        let store = &self.store;
        new.write_file(&store.directory, &store.identity.salt)?;
        let carry_files = new.sum_carried_bytes();
        // An attempt that ran out of space may have left a file with the new number.
        let old_numbers = old.sum_carried_bytes().into_keys().chain([new.generation]);
        let mut catalog = store.catalog.write();
        let deleted_count = catalog.sealed.partition_point(|it| it.first_index < new.first_index());
        catalog.sealed.drain(..deleted_count);
        catalog.manifest = Arc::new(new);
        drop(catalog);
        (old_numbers.filter(|number| !carry_files.contains_key(number)))
            .try_for_each(|number| store.directory.remove_file(FileName::Carry(number)))
    }
}

impl Step<'_> {
    /// G1: makes it durable which sealed segments are stable, and which each peer has released. After a
    /// restart, they would otherwise count as held by any peer that is down.
    pub(super) fn save_released_segments(&self, next_save_at: &mut Duration) -> Result<()> {
        let heights =
            self.reader.store.catalog.read().find_progress_within(self.stable).to_heights();
        self.save_releases(&heights)?;
        // The search is quadratic in the committee's size, like the scan that brings new releases.
        let has_scanned = !self.request.peer_releases.is_empty();
        if has_scanned && self.request.now >= *next_save_at && self.has_unsaved_release() {
            *next_save_at = self.request.now + RELEASE_SAVE_INTERVAL;
            self.write_releases()?;
        }
        Ok(())
    }

    /// Whether a peer has released a sealed segment since the last save.
    fn has_unsaved_release(&self) -> bool {
        let catalog = self.reader.store.catalog.read();
        let get_last_index = |heights: &Position| catalog.find_progress_within(heights).last_index;
        self.peer_releases.iter().enumerate().any(|(index, release)| {
            let saved =
                catalog.manifest.peer_releases.get(index).map_or(Position::ZERO, |it| &it.heights);
            get_last_index(&release.heights) > get_last_index(saved)
        })
    }

    /// G5: makes the peers' releases durable, unless the saved ones justify the snapshot `floor`.
    /// A peer with an empty disk skips only as far as it is told that it has released.
    pub(crate) fn save_releases(&self, floor: &Position) -> Result<()> {
        let store = &self.reader.store;
        let old = store.catalog.read().manifest.clone();
        if floor.intersection(self.stable).is_within(&old.stable)
            && old.stable.is_within(self.stable)
        {
            return Ok(());
        }
        self.write_releases()
    }

    fn write_releases(&self) -> Result<()> {
        let store = &self.reader.store;
        let old = store.catalog.read().manifest.clone();
        let (stable, peer_releases) = (self.stable.clone(), self.peer_releases.to_vec());
        let new = Manifest { stable, peer_releases, ..(*old).clone() };
        new.write_file(&store.directory, &store.identity.salt)?;
        store.catalog.write().manifest = Arc::new(new);
        Ok(())
    }
}
