//! Spare segments: files whose blocks are already written, so that a commit's sync has no
//! allocation to journal. They are deleted segments, or are filled with zeros before the log has
//! wrapped. For large commits, a new one only reserves its space. Record tags make their old content invalid.

use std::time::Duration;

use rivenhall_protocol::DiskUsage;

use crate::catalog::Catalog;
use crate::directory::{FileName, NamedFile};
use crate::error::{Result, ignore_disk_full};
use crate::identity::Identity;
use crate::store::Store;
use crate::summary::SegmentSummary;

/// Earlier releases numbered spares from 1, and wrote records to one before its rename was durable.
pub(super) const MAX_LEGACY_NUMBER: u64 = 1_000_000_000_000;
/// With fewer, a busy log gets a new one. The second covers a step that is a segment late.
const MIN_SPARE_COUNT: usize = 2;
/// Deletions come in bursts. With no space for them, files would be removed and then created.
const MAX_SPARE_COUNT: usize = 6;
/// Large enough for the allocation's cost to be small, and small enough that a commit that shares
/// the disk with it waits for a few milliseconds at most.
const FILL_STEP_BYTES: u64 = 2 << 20;
/// From this mean size on, filling a spare costs the disk more than the commits' journal writes. A
/// backlog makes commits larger, so it ends the filling (`journal/decisions/log-writes.md`).
const LARGE_COMMIT_BYTES: u64 = 256 << 10;
/// The log is busy if it grows by this much, or an eighth of a segment, per [`BUSY_INTERVAL`].
const BUSY_BYTES: u64 = 8 << 20;
const BUSY_INTERVAL: Duration = Duration::from_secs(1);

/// A synced file with a segment's header.
#[derive(Clone, Copy)]
pub(crate) struct Spare {
    pub(crate) number: u64,
    pub(crate) size_bytes: u64,
}

impl Spare {
    /// Returns `None` if the file is missing or truncated.
    pub(crate) fn open_file(&self, store: &Store) -> Result<Option<NamedFile>> {
        match store
            .directory
            .open_file_with(FileName::Spare(self.number), store.get_append_mode())?
        {
            Some(file) if file.get_size_bytes()? >= self.size_bytes => Ok(Some(file)),
            _ => Ok(None),
        }
    }
}

#[derive(Default)]
pub(super) struct SparePool {
    /// Those that do not have the segment size yet. The others are in `Store::spares`.
    incomplete: Vec<Spare>,
    last_number: u64,
    is_log_busy: bool,
    has_large_commits: bool,
    sampled_at: Duration,
    sampled_bytes: u64,
    sampled_commit_count: u64,
}

impl SparePool {
    pub(super) fn get_size_bytes(&self, store: &Store) -> u64 {
        store.spares.lock().iter().chain(&self.incomplete).map(|spare| spare.size_bytes).sum()
    }

    /// Returns whether it did any work.
    pub(super) fn run_step(
        &mut self,
        store: &Store,
        disk: DiskUsage,
        now: Duration,
    ) -> Result<bool> {
        self.sample_log_growth(store, now);
        // Only the log can use a spare's space. Where one range exceeds the segments that are
        // reserved for shard and carry files, spares leave space for it.
        let limits = store.committee.limits();
        let headroom_bytes = ((limits.range_bytes + limits.max_batch_bytes) as u64)
            .saturating_sub(2 * store.get_segment_bytes())
            .min(disk.capacity_bytes / 4);
        let Some(unused_bytes) = disk.capacity_bytes.checked_sub(disk.used_bytes + headroom_bytes)
        else {
            return self.remove_unreserved_spare(store, disk);
        };
        if unused_bytes < 2 * store.get_segment_bytes() {
            // The writer cannot use an incomplete spare, so the log needs its space.
            return Ok(!self.incomplete.is_empty() && self.remove_spare(store)?);
        }
        // Once there is something to delete, one spare is the space for that on a full file system.
        let has_sealed_segment = !store.catalog.read().sealed.is_empty();
        let min_count = if self.is_log_busy { MIN_SPARE_COUNT } else { has_sealed_segment.into() };
        if self.incomplete.is_empty() && self.count_spares(store) < min_count {
            self.last_number = self.get_next_number();
            store.identity.create_file(&store.directory, FileName::Spare(self.last_number))?;
            self.incomplete
                .push(Spare { number: self.last_number, size_bytes: Identity::ENCODED_BYTES });
        }
        self.fill_spare(store)
    }

    /// Removes the file of a deleted segment, or renames it and returns it for [`Self::add_spare`].
    pub(super) fn recycle_segment(
        &mut self,
        store: &Store,
        segment: &SegmentSummary,
    ) -> Result<Option<Spare>> {
        let (directory, name) = (&store.directory, FileName::Segment(segment.first_index));
        let spare = Spare { number: self.get_next_number(), size_bytes: segment.segment_bytes };
        if self.count_spares(store) >= MAX_SPARE_COUNT
            || segment.segment_bytes < store.get_segment_bytes() / 2
            || Identity::read(directory, name)? != Some(store.identity)
            // The manifest no longer lists the segment, so nothing would repeat the rename.
            || ignore_disk_full(directory.rename_file(name, FileName::Spare(spare.number)))?.is_none()
        {
            return directory.remove_file(name).map(|()| None);
        }
        self.last_number = spare.number;
        Ok(Some(spare))
    }

    /// The rename must be durable: under its old name, a start would remove the file with any
    /// records that were committed to it.
    pub(super) fn add_spare(&mut self, spare: Spare) {
        self.incomplete.push(spare);
    }

    /// Returns whether there was one.
    pub(super) fn remove_spare(&mut self, store: &Store) -> Result<bool> {
        let Some(spare) = self.incomplete.pop().or_else(|| store.spares.lock().pop()) else {
            return Ok(false);
        };
        store.directory.remove_durably(FileName::Spare(spare.number)).map(|()| true)
    }

    /// Like [`Self::remove_spare`], but keeps the last one while the file system limits the budget.
    /// Another program could take its space, and a deletion has to write before it frees any.
    pub(super) fn remove_unreserved_spare(
        &mut self,
        store: &Store,
        disk: DiskUsage,
    ) -> Result<bool> {
        let reserved_count = usize::from(disk.budget_bytes < store.options.disk_budget_bytes);
        Ok(self.count_spares(store) > reserved_count && self.remove_spare(store)?)
    }

    /// Brings an incomplete spare closer to the segment size, and returns whether there was one.
    fn fill_spare(&mut self, store: &Store) -> Result<bool> {
        let Some(spare) = self.incomplete.last_mut() else { return Ok(false) };
        let Some(file) = spare.open_file(store)? else { return self.remove_spare(store) };
        let segment_bytes = store.get_segment_bytes();
        let step_bytes = if self.has_large_commits { segment_bytes } else { FILL_STEP_BYTES };
        let size_bytes = segment_bytes.min(spare.size_bytes + step_bytes);
        match size_bytes.checked_sub(spare.size_bytes) {
            Some(fill_bytes @ 1..) if self.has_large_commits => {
                file.allocate(spare.size_bytes, fill_bytes)?
            }
            Some(fill_bytes) => {
                file.write_at([&vec![0; fill_bytes as usize][..]], spare.size_bytes)?
            }
            None => file.truncate(size_bytes)?,
        }
        file.sync_data()?;
        spare.size_bytes = size_bytes;
        if size_bytes == segment_bytes {
            store.spares.lock().extend(self.incomplete.pop());
        }
        Ok(true)
    }

    fn sample_log_growth(&mut self, store: &Store, now: Duration) {
        let Catalog { logged_bytes, commit_count, .. } = *store.catalog.read();
        let growth_bytes = logged_bytes - self.sampled_bytes;
        let is_busy = growth_bytes >= BUSY_BYTES.min(store.get_segment_bytes() / 8);
        if is_busy || now >= self.sampled_at + BUSY_INTERVAL {
            self.has_large_commits = growth_bytes
                > LARGE_COMMIT_BYTES * (commit_count - self.sampled_commit_count).max(1);
            (self.is_log_busy, self.sampled_at) = (is_busy, now);
            (self.sampled_bytes, self.sampled_commit_count) = (logged_bytes, commit_count);
        }
    }

    fn get_next_number(&self) -> u64 {
        self.last_number.max(MAX_LEGACY_NUMBER) + 1
    }

    fn count_spares(&self, store: &Store) -> usize {
        store.spares.lock().len() + self.incomplete.len()
    }
}
