//! All file work that a commit must not wait for: checkpoints, index files, spare segments and
//! the deletion of old segments.
//!
//! A segment is *active*, *sealed* by the writer, *finished* once its index file is written,
//! *retired* once its deliveries are below the retention floor, and then *deleted* or recycled.

mod budget;
mod certificates;
mod checkpoints;
mod compaction;
mod cursors;
mod deletion;
mod discarded;
mod encoding;
mod expiry;
mod held;
mod holds;
mod index_scrub;
mod metadata_scrub;
mod replay_scrub;
mod retirement;
mod scrub;
mod spares;
mod startup;
mod token_bucket;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rivenhall_protocol::{DiskUsage, MaintenanceReport, MaintenanceRequest, PeerRelease, Position};

use self::budget::QuotaOverage;
pub(crate) use self::budget::derive_segment_bytes;
pub use self::budget::{compute_min_volume_bytes, divide_budget};
use self::checkpoints::Checkpoints;
use self::compaction::Compaction;
use self::cursors::CursorFile;
use self::discarded::DiscardedFiles;
use self::expiry::ReplayExpiry;
use self::held::HeldSpaceMeter;
pub(crate) use self::scrub::PASS_INTERVAL;
use self::scrub::Scrubber;
pub(crate) use self::spares::Spare;
use self::spares::SparePool;
pub(crate) use self::startup::prepare_directory;
use crate::directory::FileName;
use crate::error::{Result, ignore_disk_full, ignore_lost};
use crate::history::{HistoryMaintainer, OutlineRestorer, get_snapshot_floor, is_base_held};
use crate::reader::StoreReader;
use crate::segment::Segment;
use crate::store::Store;

/// Under pressure, a step repeats its work this often: about four segments are retired and deleted.
/// The replica learns of the freed space only after the step, so more would delay publishes.
const MAX_ROUNDS_PER_STEP: usize = 8;

/// The inputs of one step.
pub(crate) struct Step<'a> {
    pub(crate) request: &'a MaintenanceRequest,
    pub(crate) reader: &'a StoreReader,
    /// G4: `request.released`, less what is held again after an abandonment.
    pub(crate) released: &'a Position,
    /// G1. Unlike `request.stable`, these heights decrease only when an abandonment ends.
    pub(crate) stable: &'a Position,
    /// G5: the part of `stable` that this node need not attest snapshots within.
    pub(crate) base_limit: &'a Position,
    /// G5: by node, the releases that `stable` follows from.
    pub(crate) peer_releases: &'a [PeerRelease],
    /// G3: what needs no shard, because it is stable or in an archive that this node owns.
    pub(crate) dispensable: &'a Position,
    pub(crate) is_under_pressure: bool,
}

/// Runs a store's maintenance in steps of bounded size. A store has at most one.
pub struct Maintainer {
    store: Arc<Store>,
    stable: Position,
    /// The delivered heights at the start.
    initial_position: Position,
    /// Shared with steps and reports, because it has n² heights.
    peer_releases: Arc<Vec<PeerRelease>>,
    /// The minimum of `peer_releases` over the peers that are not abandoned.
    released_by_peers: Position,
    /// The same over all other voters. `None` before the first request with their releases.
    released_by_voters: Option<Position>,
    spares: SparePool,
    discarded: DiscardedFiles,
    checkpoints: Checkpoints,
    compaction: Compaction,
    cursors: CursorFile,
    expiry: ReplayExpiry,
    history: HistoryMaintainer,
    outline_restorer: OutlineRestorer,
    scrubber: Scrubber,
    held_space: HeldSpaceMeter,
    /// The heights that all steps since that time have been blocked on.
    blocked_since: Option<(Duration, Position)>,
    next_budget_warning_at: Duration,
    next_release_save_at: Duration,
    quota_overage: Option<QuotaOverage>,
    /// The file system had no space for the last carry file.
    is_carry_blocked: bool,
    /// G6: the unreferenced space in carry files that is freed before publishes stop.
    carry_garbage_bytes: u64,
}

impl Maintainer {
    pub fn new(reader: &StoreReader) -> Result<Self> {
        let store = reader.store.clone();
        let stable =
            Position::zeroed(store.committee.size()).union(&store.catalog.read().manifest.stable);
        let mut peer_releases = store.catalog.read().manifest.peer_releases.clone();
        let heights = Position::zeroed(stable.chain_count());
        peer_releases.resize(stable.chain_count(), PeerRelease { heights, proof: None });
        let initial_position = store.catalog.read().progress.to_position(&store.committee);
        Ok(Self {
            stable,
            initial_position,
            peer_releases: peer_releases.into(),
            released_by_peers: Position::default(),
            released_by_voters: None,
            spares: SparePool::default(),
            discarded: DiscardedFiles::new(&store)?,
            checkpoints: Checkpoints::default(),
            compaction: Compaction::default(),
            cursors: CursorFile::open(&store)?,
            expiry: ReplayExpiry::open(&store)?,
            history: HistoryMaintainer::default(),
            outline_restorer: OutlineRestorer::default(),
            scrubber: Scrubber::new(&reader.to_local())?,
            held_space: HeldSpaceMeter::default(),
            blocked_since: None,
            next_budget_warning_at: Duration::ZERO,
            next_release_save_at: Duration::ZERO,
            quota_overage: QuotaOverage::find(&store),
            is_carry_blocked: false,
            carry_garbage_bytes: 0,
            store,
        })
    }

    /// Limits the duration of each step's scrub by the monotonic `clock`. Without one, only the number
    /// of reads is limited, and the store is deterministic.
    pub fn with_clock(mut self, clock: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        self.scrubber.clock = Some(Arc::new(clock));
        self
    }

    /// Blocks for a few units of each kind of work. The wall clock `_unix_ms` decides nothing.
    /// A full file system is not an error.
    pub fn run_step(
        &mut self,
        request: &MaintenanceRequest,
        _unix_ms: u64,
    ) -> Result<MaintenanceReport> {
        self.store.write_failure.lock().take().map_or(Ok(()), Err)?;
        self.stable.raise_to(&request.stable);
        // M1
        if request.peer_releases.len() > self.peer_releases.len() {
            let release =
                PeerRelease { heights: Position::zeroed(request.peer_releases.len()), proof: None };
            Arc::make_mut(&mut self.peer_releases).resize(request.peer_releases.len(), release);
        }
        for (index, proof) in request.peer_releases.iter().enumerate() {
            let known = &mut Arc::make_mut(&mut self.peer_releases)[index];
            known.heights.raise_to(&request.released_by_all);
            if let Some(proof) = proof
                && (known.proof.as_ref())
                    .is_none_or(|it| !proof.progress.released.is_within(&it.progress.released))
            {
                known.heights.raise_to(&proof.progress.released);
                known.proof = Some(proof.clone());
            }
        }
        self.lower_stable_heights(request);
        self.end_quota_overage()?;
        let step = Step {
            request,
            released: &self.compute_unheld_heights(request),
            reader: &StoreReader::new(self.store.clone()),
            stable: &self.stable.clone(),
            base_limit: &self.compute_base_limit(request),
            peer_releases: &self.peer_releases.clone(),
            dispensable: &self.compute_dispensable_heights(),
            is_under_pressure: self.measure_disk()?.is_under_pressure(),
        };
        let unheld_index =
            self.store.catalog.read().find_progress_within(step.dispensable).last_index;
        self.expiry.advance_time(request.now, unheld_index.min(request.last_index), &self.store);
        let mut report = MaintenanceReport::default();
        let is_reclaiming = match self.run_tasks(&step, &mut report) {
            Err(error) if error.is_disk_full() => self.release_spare(&step)?,
            result => result?,
        };
        report.has_more_work |= is_reclaiming && !self.compaction.token_bucket.is_waiting();
        // G5: a snapshot is stable here only once the consumers have passed it, but no peer needs it.
        let mut unneeded = step.dispensable.clone();
        unneeded.raise_to(&request.released_by_all);
        let search = Step { dispensable: &unneeded, ..step };
        report.missing_ranges = ignore_lost(self.list_missing_ranges(&search))?.unwrap_or_default();
        report.is_missing_shards = self.check_missing_shards(&search, &report.missing_ranges);
        report.compacted = self.store.shards.list_last_heights(&self.store.committee);
        report.held = self.held_space.measure_space(&step);
        report.held.reclaimable_bytes += self.discarded.get_size_bytes() + self.carry_garbage_bytes;
        report.disk = self.measure_disk()?;
        self.log_reduced_budget(report.disk, request.now);
        self.reserve_shard_space(&mut report.disk);
        self.scrubber.report_damage(&step, &mut report);
        self.outline_restorer.report_missing(&step, &mut report)?;
        report.saved_cursors = self.cursors.saved.clone();
        report.archive = self.store.archive.get().map(|archive| archive.status.lock().clone());
        let catalog = self.store.catalog.read();
        report.retired_index = catalog.retired.last_index;
        report.is_log_retired = catalog.count_retired() == catalog.sealed.len();
        drop(catalog);
        report.peer_releases = self.peer_releases.clone();
        report.stable = self.stable.clone();
        report.snapshot_floor = Some(get_snapshot_floor(&step));
        report.is_base_held = is_base_held(&step);
        report.deleted = self.compute_deleted_heights(request);
        report.awaited = self.detect_stall(step.is_under_pressure && !is_reclaiming, request.now);
        let is_awaiting_release =
            report.awaited.as_ref().is_some_and(|it| !it.is_within(step.released));
        self.store.is_awaiting_release.store(is_awaiting_release, Ordering::Relaxed);
        Ok(report)
    }

    /// Frees what `last_request` still allows. A log that waits for space on the file system holds
    /// back the next request, so a driver calls this when none arrives.
    pub fn free_space(&mut self, last_request: &MaintenanceRequest) -> Result<()> {
        let disk = self.measure_disk()?;
        // A request is also late after a pause of the process. Only a blocked log needs the last spare.
        let is_log_blocked = self.store.is_log_blocked.load(Ordering::Relaxed);
        if disk.used_bytes <= disk.capacity_bytes
            || (is_log_blocked && self.spares.remove_spare(&self.store)?)
        {
            return Ok(());
        }
        let (reader, stable) = (&StoreReader::new(self.store.clone()), &self.stable.clone());
        let step = Step {
            request: last_request,
            released: &self.compute_unheld_heights(last_request),
            reader,
            stable,
            base_limit: stable,
            peer_releases: &self.peer_releases.clone(),
            dispensable: &self.compute_dispensable_heights(),
            is_under_pressure: true,
        };
        if self.release_spare(&step)? {
            return Ok(());
        }
        match self.reclaim_space(&step) {
            Err(error) if !error.is_disk_full() => Err(error),
            _ => Ok(()),
        }
    }

    /// Removes a spare, and the reserved one only for a deletion. Returns whether it removed one.
    fn release_spare(&mut self, step: &Step) -> Result<bool> {
        if self.is_deletion_due(step) {
            return self.spares.remove_spare(&self.store);
        }
        let disk = self.measure_disk()?;
        self.spares.remove_unreserved_spare(&self.store, disk)
    }

    /// The report that a replica needs before its first input.
    pub fn create_initial_report(&self) -> Result<MaintenanceReport> {
        Ok(MaintenanceReport {
            has_more_work: true,
            saved_cursors: self.cursors.saved.clone(),
            disk: self.measure_disk()?,
            ..Default::default()
        })
    }

    fn compute_dispensable_heights(&self) -> Position {
        let mut heights = self.stable.clone();
        if let Some(archive) = self.store.archive.get() {
            archive.raise_to_owned(&mut heights);
        }
        heights
    }

    /// Returns whether the step came closer to freeing space.
    fn run_tasks(&mut self, step: &Step, report: &mut MaintenanceReport) -> Result<bool> {
        if let Some(cursors) = &step.request.unlogged_cursors {
            // On a full file system, the step must go on to free space.
            ignore_disk_full(self.cursors.save_cursors(&self.store, cursors))?;
        }
        let (disk, initial_bytes) = self.measure_log_limit()?;
        self.compaction.token_bucket.start_step(
            step.request.now,
            disk,
            self.store.get_segment_bytes(),
        );
        ignore_disk_full(self.seal_damaged_segment())?;
        report.has_more_work |= self.finish_segment()?;
        self.advance_checkpoint(step.request)?;
        self.outline_restorer.restore_outlines(step, disk.free_bytes)?;
        self.restore_shards(step)?;
        let mut is_reclaiming =
            self.history.run_step(step)? | self.reclaim_segments(step, initial_bytes)?;
        // G4: the outlines for an abandoned member are the last thing to go.
        if !is_reclaiming && step.is_under_pressure && is_base_held(step) {
            is_reclaiming = self.history.run_step(&Step { base_limit: step.stable, ..*step })?;
        }
        step.save_releases(&get_snapshot_floor(step))?;
        ignore_disk_full(step.save_released_segments(&mut self.next_release_save_at))?;
        ignore_disk_full(self.expiry.save_ages(step.request.now, &self.store))?;
        let disk = self.measure_disk()?;
        report.has_more_work |= self.spares.run_step(&self.store, disk, step.request.now)?;
        self.scrubber.run_step(step, &self.cursors, self.measure_disk()?.free_bytes)?;
        report.is_checkpoint_due = self.is_checkpoint_due();
        Ok(is_reclaiming)
    }

    /// Each request waits for a commit, so one round per step would tie the rate of deletion to the
    /// commit latency. `initial_bytes` is the log limit before the step. Returns whether it did work.
    fn reclaim_segments(&mut self, step: &Step, initial_bytes: u64) -> Result<bool> {
        if !self.reclaim_space(step)? {
            return Ok(false);
        }
        for _ in 1..MAX_ROUNDS_PER_STEP {
            let (disk, limit_bytes) = self.measure_log_limit()?;
            // G4: until the next report, the files of all rounds share the reserve.
            let is_within_reserve =
                initial_bytes.saturating_sub(limit_bytes) <= self.store.get_segment_bytes() / 2;
            let is_due = disk.is_under_pressure() && !self.compaction.token_bucket.is_waiting();
            if !(is_due && is_within_reserve && self.reclaim_space(step)?) {
                break;
            }
            // The log keeps sealing segments and taking spares meanwhile.
            self.finish_segment()?;
            self.spares.run_step(&self.store, self.measure_disk()?, step.request.now)?;
        }
        Ok(true)
    }

    /// Also returns the `logged_bytes` at which no space would be free. Commits do not change it.
    fn measure_log_limit(&self) -> Result<(DiskUsage, u64)> {
        let logged_bytes = self.store.catalog.read().logged_bytes;
        let disk = self.measure_disk()?;
        Ok((disk, logged_bytes.saturating_add(disk.free_bytes)))
    }

    /// Truncates the oldest unfinished segment to its records, and writes its index file. Returns
    /// whether there was one.
    fn finish_segment(&self) -> Result<bool> {
        let store = &self.store;
        let catalog = store.catalog.read();
        let Some(index) = catalog.unfinished.values().next().cloned() else { return Ok(false) };
        let summary = catalog.sealed[catalog.list_finished().len()].clone();
        drop(catalog);

        // The index of a lost segment still names the batches to fetch again.
        if let Some(Segment { file, .. }) = ignore_lost(store.open_segment(summary.first_index))? {
            file.truncate(summary.segment_bytes)?;
            file.sync_data()?;
        }
        // Recovery takes an index file as proof that the next segment exists.
        store.directory.sync_entries()?;
        let name = FileName::Index(summary.first_index);
        store.directory.replace_file(name, &[&index.encode_file(&summary)])?;

        store.indexes.insert(summary.first_index, index);
        store.catalog.write().unfinished.remove(&summary.first_index);
        Ok(true)
    }
}
