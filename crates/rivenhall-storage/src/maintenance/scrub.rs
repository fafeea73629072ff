//! S1: finds damage in the log before a reader does, and stores the patches that peers supply.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    BatchId, DamageStatus, Delivery, LogIndex, MaintenanceReport, Patch, Refetched,
};

use super::Step;
use super::cursors::CursorFile;
use super::index_scrub::IndexScrubber;
use super::metadata_scrub::MetadataScrubber;
use super::replay_scrub::ReplayScrubber;
use crate::damage::{DamageQueue, encode_patch};
use crate::directory::FileName;
use crate::error::{Result, ignore_lost};
use crate::history::OutlineScrubber;
use crate::reader::{Extract, StoreReader};
use crate::store::Store;

/// 4 MiB/s reads the default budget in 85 minutes, and takes 4% of the peak write rate.
const STEP_BYTES: usize = 4 << 20;
/// Each record costs a few system calls, however small it is.
const STEP_RECORDS: usize = 1024;
/// On a slow disk, each of a step's two scans ends after this long, because deletions wait for it.
const MAX_SCAN_DURATION: Duration = Duration::from_millis(500);
/// Small uncached reads take a tenth of a core at the full rate, which a busy node cannot spare.
/// So a step shrinks with the log's growth since the previous one.
const GROWTH_BYTES_PER_DIVISOR: u64 = 512 << 10;
const MAX_DIVISOR: u64 = 16;
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps a short log from being read continuously.
pub(crate) const PASS_INTERVAL: Duration = Duration::from_secs(10);
/// Each pass queues the batches of a large lost segment again, so their fetches never all fail.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);

type Clock = Arc<dyn Fn() -> Duration + Send + Sync>;

/// The end of a scan. Without a clock, it never passes.
#[derive(Default)]
pub(super) struct Deadline(Option<(Clock, Duration)>);

impl Deadline {
    pub(super) fn has_passed(&self) -> bool {
        self.0.as_ref().is_some_and(|(clock, end_time)| clock() >= *end_time)
    }
}

#[derive(Default)]
pub(super) struct Scrubber {
    pub(super) clock: Option<Clock>,
    pub(super) replay: ReplayScrubber,
    pub(super) indexes: IndexScrubber,
    metadata: MetadataScrubber,
    outlines: OutlineScrubber,
    /// A pass reads the deliveries in the segments, and then those in carry files.
    next_index: LogIndex,
    next_kept: Option<BatchId>,
    /// The repairs in the log that a restart would not undo.
    repaired_count: u64,
    /// The segment that is retired next and the number of repairs, with the time of their last change.
    awaited_repair: Option<((LogIndex, u64), Duration)>,
    next_step_at: Duration,
    /// The log's total at the previous step.
    logged_bytes: u64,
    pass_count: u64,
    patch_files: BTreeSet<BatchId>,
}

impl Scrubber {
    pub(super) fn new(reader: &StoreReader) -> Result<Self> {
        let store = &reader.store;
        let files = store.directory.list_files()?;
        let patch_files = BTreeSet::from_iter(
            files
                .iter()
                .filter_map(|&name| if let FileName::Patch(id) = name { Some(id) } else { None }),
        );
        let mut indexes = IndexScrubber::new(&files);
        // An earlier release, or a process that was killed, has repaired these without a copy.
        for &id in &patch_files {
            list_record_indexes(reader, id)?.into_iter().for_each(|it| indexes.insert_damage(it));
        }
        Ok(Self { patch_files, indexes, ..Self::default() })
    }

    pub(super) fn run_step(
        &mut self,
        step: &Step,
        cursors: &CursorFile,
        mut free_bytes: u64,
    ) -> Result<()> {
        let store = &step.reader.store;
        let is_damaged = |id| list_queues(store).any(|queue| queue.contains(id));
        let rebuilt = (step.request.restored_ranges.iter())
            .flat_map(|range| Patch::from_range(range, is_damaged))
            .map(|patch| Refetched { id: patch.id(), patch: Some(patch) });
        for result in step.request.refetched.iter().cloned().chain(rebuilt) {
            if let Some(archive) = store.archive.get() {
                archive.handle_refetched(&result);
            }
            match &result.patch {
                Some(patch) => store.damage.insert_unwritten(patch),
                None => store.damage.postpone(&result),
            }
            self.write_patches(step.reader, &mut free_bytes)?;
        }
        self.write_patches(step.reader, &mut free_bytes)?;
        self.remove_obsolete_patches(store)?;
        if step.request.now >= self.next_step_at {
            // B1: damage here blocks the node's chain. The error stops the node, and its next start
            // recovers from the peers.
            if let Some(index) = step.request.uncertified_batch {
                step.reader.load_record(index)?;
            }
            let mut interval = STEP_INTERVAL;
            let mut reads =
                StepReads { divisor: self.measure_divisor(store), ..Default::default() };
            self.replay.run_step(
                step,
                (STEP_BYTES / reads.divisor) as u64,
                &self.create_deadline(),
            );
            reads.deadline = self.create_deadline();
            self.replay
                .find_damage(store)
                .into_iter()
                .for_each(|it| self.indexes.insert_damage(it));
            if (self.next_kept.is_some() || self.read_deliveries(step.reader, &mut reads))
                && self.read_kept_deliveries(step.reader, &mut reads)
            {
                self.pass_count += 1;
                (self.next_index, interval) = (LogIndex(0), PASS_INTERVAL);
            }
            self.next_step_at = step.request.now + interval;
        }
        self.indexes.copy_indexes(step.reader)?;
        self.indexes.run_step(step.reader, step.request.now)?;
        self.outlines.run_step(store, step.request.now)?;
        self.metadata.run_step(store, cursors, step.request.now)
    }

    /// False once the segment at `first_index` has waited for [`REPAIR_TIMEOUT`] without any repair.
    pub(super) fn may_await_patches(&mut self, step: &Step, first_index: LogIndex) -> bool {
        let (key, now) =
            ((first_index, step.reader.store.damage.count_repaired()), step.request.now);
        self.awaited_repair.take_if(|(awaited, _)| *awaited != key);
        now < self.awaited_repair.get_or_insert((key, now)).1 + REPAIR_TIMEOUT
    }

    pub(super) fn report_damage(&mut self, step: &Step, report: &mut MaintenanceReport) {
        let store = &step.reader.store;
        let queues = || list_queues(store);
        let max_range_length = store.committee.max_limits().window_batches;
        let may_be_unstable =
            |id: BatchId| id.height + (max_range_length - 1) > step.stable[id.chain];
        report
            .missing_ranges
            .extend(queues().flat_map(|it| it.list_sharded_ranges(may_be_unstable)));
        report.damaged = store.damage.list_first();
        report
            .damaged
            .extend(store.archive.get().into_iter().flat_map(|it| it.list_missing_patches()));
        let is_replay_damaged = self.replay.find_damage(store).is_some();
        if !is_replay_damaged {
            self.repaired_count = store.damage.count_repaired();
        }
        let uncovered_count = store.damage.count_repaired() - self.repaired_count;
        let damaged_count = queues().map(DamageQueue::count_damaged).sum::<u64>() + uncovered_count;
        report.damage = DamageStatus {
            damaged_count: damaged_count.max(is_replay_damaged.into()),
            repaired_count: queues().map(DamageQueue::count_repaired).sum::<u64>()
                - uncovered_count,
            scrub_pass_count: self.pass_count,
        };
    }

    fn write_patches(&mut self, reader: &StoreReader, free_bytes: &mut u64) -> Result<()> {
        let store = &reader.store;
        for patch in store.damage.list_unwritten() {
            let (id, body) = (patch.id(), encode_patch(&patch));
            for index in list_record_indexes(reader, id)? {
                self.replay.insert_damage(index);
                self.indexes.insert_damage(index);
            }
            if let Some(remaining_bytes) = free_bytes.checked_sub(body.len() as u64) {
                store.write_patch(id, &body)?;
                *free_bytes = remaining_bytes;
                self.patch_files.insert(id);
                store.damage.mark_repaired(id);
            }
        }
        Ok(())
    }

    fn remove_obsolete_patches(&mut self, store: &Store) -> Result<()> {
        let manifest = store.catalog.read().manifest.clone();
        let is_in_log = |id: &BatchId| {
            id.height > manifest.deleted.get_chain(id.chain).height
                || manifest.find_kept_delivery(id.chain, |it| it.height >= id.height).is_some()
        };
        store.damage.retain(is_in_log);
        (self.patch_files.extract_if(.., |id| !is_in_log(id)))
            .try_for_each(|id| store.directory.remove_file(FileName::Patch(id)))
    }

    fn create_deadline(&self) -> Deadline {
        Deadline(self.clock.as_ref().map(|clock| (clock.clone(), clock() + MAX_SCAN_DURATION)))
    }

    fn measure_divisor(&mut self, store: &Store) -> usize {
        let logged_bytes = store.catalog.read().logged_bytes;
        let growth_bytes = logged_bytes - std::mem::replace(&mut self.logged_bytes, logged_bytes);
        (growth_bytes / GROWTH_BYTES_PER_DIVISOR).clamp(1, MAX_DIVISOR) as usize
    }

    /// Continues with the deliveries in carry files, and returns whether all are read.
    fn read_kept_deliveries(&mut self, reader: &StoreReader, reads: &mut StepReads) -> bool {
        let (manifest, start) = (reader.store.catalog.read().manifest.clone(), self.next_kept);
        let mut unread =
            manifest.kept.values().flatten().filter(|it| Some(it.as_ref().into()) >= start);
        let next = unread.find(|delivery| !reads.read_delivery(reader, delivery));
        self.next_kept = next.map(|delivery| delivery.as_ref().into());
        self.next_kept.is_none()
    }

    /// Continues with the deliveries in segments, and returns whether all are read.
    fn read_deliveries(&mut self, reader: &StoreReader, reads: &mut StepReads) -> bool {
        let catalog = reader.store.catalog.read();
        self.next_index = self.next_index.max(catalog.manifest.first_index());
        let last_index = catalog.progress.last_index;
        drop(catalog);
        while self.next_index <= last_index {
            let (entries, end_index) =
                reader.list_deliveries(self.next_index).unwrap_or_else(|error| {
                    tracing::error!(%error, "cannot list the deliveries of a segment; skipping it");
                    (Vec::new(), reader.list_segments(|it| it.first_index > self.next_index)[0])
                });
            for entry in entries.into_iter().filter(|entry| !entry.delivery.is_skip()) {
                if !reads.read_delivery(reader, &entry.delivery) {
                    self.next_index = entry.index;
                    return false;
                }
            }
            self.next_index = end_index;
        }
        true
    }
}

/// What one step has read.
#[derive(Default)]
struct StepReads {
    extract: Extract,
    delivery_count: usize,
    /// Divides [`STEP_BYTES`] and [`STEP_RECORDS`].
    divisor: usize,
    deadline: Deadline,
}

impl StepReads {
    /// Returns false, without a read, if the step has reached a limit.
    fn read_delivery(&mut self, reader: &StoreReader, delivery: &Arc<Delivery>) -> bool {
        if self.extract.size_bytes >= STEP_BYTES / self.divisor
            || self.extract.records.len().max(self.delivery_count) >= STEP_RECORDS / self.divisor
            || (self.delivery_count > 0 && self.deadline.has_passed())
        {
            return false;
        }
        self.delivery_count += 1;
        // A read that meets damage has reported it.
        let _ = self.extract.add_delivery(&reader.open_delivery(delivery.clone()));
        true
    }
}

/// The records of the batch `id` and of its proof, which a patch replaces.
fn list_record_indexes(reader: &StoreReader, id: BatchId) -> Result<Vec<LogIndex>> {
    let delivery = ignore_lost(reader.find_height(id.chain, id.height))?.flatten();
    Ok(delivery.map_or(Vec::new(), |it| vec![it.batch, it.proof]))
}

fn list_queues(store: &Store) -> impl Iterator<Item = &DamageQueue> {
    [&store.damage].into_iter().chain(store.archive.get().map(|archive| &archive.damage))
}
