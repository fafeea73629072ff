//! G2: keeps this node's shard of every closed range that is below the retention floor and not
//! stable. A shard is computed from the log before the floor passes it, or else from a range that
//! the replica has downloaded.
//!
//! A range is encoded whole, so the stable start of each chain's open range is kept too. If the
//! file system has less space than the minimum budget, that range stays uncompacted, and a node that
//! loses its disk may be unable to rebuild its shard of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{Delivery, DiskUsage, Height, NodeId, Position, RangeId};

use super::certificates::CertificateCache;
use super::encoding::EncodingRound;
use super::token_bucket::TokenBucket;
use super::{Maintainer, Step};
use crate::error::{Result, ignore_lost};
use crate::shards::{EncodedShard, ShardEntry};
use crate::summary::{ChainProgress, SegmentSummary};

/// From 16 nodes on, the shards of a default segment share one file and two syncs.
const MAX_FILE_BYTES: u64 = 24 << 20;
/// Deleting shard files takes five syncs, however many they are.
const MAX_DELETED_FILES: usize = 16;
/// How many of one chain's missing ranges a report lists, which the replica fetches in parallel.
const MAX_MISSING_PER_CHAIN: usize = 4;
/// The pause after each scrubbed file, and how long downloaded ranges wait to share a file.
const BACKGROUND_INTERVAL: Duration = Duration::from_secs(1);
const SCRUB_BYTES_PER_SECOND: u64 = 4 << 20;

pub(super) enum Progress {
    Done,
    Incomplete,
    Blocked,
}

#[derive(Default)]
pub(super) struct Compaction {
    pub(super) token_bucket: TokenBucket,
    pub(super) certificates: CertificateCache,
    unwritten: Vec<EncodedShard>,
    write_due_at: Duration,
    /// The free space that the next report withholds, and that the last one did.
    requested_bytes: u64,
    reserved_bytes: u64,
    /// For each chain, the number of the first range that may lack its shard.
    intact_counts: Vec<u64>,
    /// A range that is damaged in the log and blocks the floor.
    unreadable: Option<RangeId>,
    is_missing_shards: bool,
    scrubbed_file_number: u64,
    scrub_due_at: Duration,
}

impl Maintainer {
    /// `Done` once the floor may pass `segment`, which is not stable.
    pub(super) fn compact_segment(
        &mut self,
        step: &Step,
        segment: &SegmentSummary,
    ) -> Result<Progress> {
        let chains = self.store.committee.node_ids();
        let closed_heights: Position =
            chains.clone().map(|it| segment.progress.get_chain(it).closed_height).collect();
        let compactable: Position = chains.map(|it| get_compactable_height(step, it)).collect();
        if !step.is_under_pressure
            || !closed_heights.is_within(&compactable)
            || !self.is_worth_compacting(step, segment)?
        {
            return Ok(Progress::Blocked);
        }
        // A range that has closed after the segment's end is compacted too, which saves copying its
        // first batches. That takes space before it frees any, so a nearly full node copies.
        let disk = self.measure_disk()?;
        let is_compacting_ahead =
            self.store.committee.shard_threshold() > 1 && get_surplus_bytes(disk) > 0;
        let compactable = if is_compacting_ahead { compactable } else { closed_heights };
        let index = step.reader.load_index(segment)?;
        let deliveries = index.list_deliveries(segment.first_index).iter().map(|it| &it.delivery);
        let ids = deliveries.map(|it| RangeId { chain: it.chain, number: it.range.number });
        let mut range_ends = Vec::new();
        for id in BTreeSet::from_iter(ids).into_iter().filter(|&id| self.find_entry(id).is_none()) {
            let heights = step.dispensable[id.chain].next()..=compactable[id.chain];
            let last = step.reader.find_range_end(id)?;
            range_ends.extend(last.filter(|last| heights.contains(&last.height)));
        }
        self.compact_ranges(step, &range_ends)
    }

    /// `Done` once the shards of the ranges with these last deliveries are durable.
    fn compact_ranges(&mut self, step: &Step, range_ends: &[Arc<Delivery>]) -> Result<Progress> {
        let remaining_bytes = self.get_buffer_remaining_bytes();
        let Compaction { token_bucket, certificates, .. } = &mut self.compaction;
        let extra_count =
            if token_bucket.is_urgent() { self.store.options.extra_compaction_threads } else { 0 };
        let EncodingRound { remaining, shards, failure, has_foreign_range, .. } =
            EncodingRound::run(
                range_ends,
                step,
                certificates,
                token_bucket,
                remaining_bytes,
                1 + extra_count,
            );
        let is_done = remaining.is_empty();
        shards.into_iter().for_each(|shard| self.add_shard(step, shard));
        match failure {
            Some((id, error)) if error.is_damage() => {
                self.compaction.unreadable = Some(id);
                Ok(Progress::Blocked)
            }
            Some((_, error)) => Err(error),
            None if has_foreign_range => self.write_shards(Progress::Blocked),
            None if is_done => self.write_shards(Progress::Done),
            None if self.is_buffer_full() => self.write_shards(Progress::Incomplete),
            None => Ok(Progress::Incomplete),
        }
    }

    /// Below 7 nodes a shard is the whole range, so compaction frees only the control records and the
    /// stable batches. It would otherwise end the replay retention for no gain.
    fn is_worth_compacting(&self, step: &Step, segment: &SegmentSummary) -> Result<bool> {
        if self.store.committee.shard_threshold() > 1 {
            return Ok(true);
        }
        let index = step.reader.load_index(segment)?;
        let deliveries = index.list_deliveries(segment.first_index).iter().map(|it| &it.delivery);
        let held = deliveries.filter(|it| it.height > step.dispensable[it.chain]);
        let batches = held.map(|it| it.batch).filter(|&batch| batch >= segment.first_index);
        let batch_bytes: u64 = batches.map(|batch| index.get_record_bytes(batch)).sum();
        Ok(2 * batch_bytes <= segment.segment_bytes)
    }

    fn get_floor(&self, chain: NodeId) -> ChainProgress {
        self.store.catalog.read().retired.get_chain(chain)
    }

    fn find_entry(&self, id: RangeId) -> Option<ShardEntry> {
        let mut unwritten = self.compaction.unwritten.iter().map(|shard| shard.entry);
        self.store.shards.get_entry(id).or_else(|| unwritten.find(|entry| entry.id == id))
    }

    fn add_shard(&mut self, step: &Step, shard: EncodedShard) {
        if self.compaction.unwritten.is_empty() {
            self.compaction.write_due_at = step.request.now + BACKGROUND_INTERVAL;
        }
        self.compaction.unwritten.push(shard);
    }

    fn count_unwritten_bytes(&self) -> u64 {
        self.compaction.unwritten.iter().map(|shard| shard.content.len() as u64).sum()
    }

    fn is_buffer_full(&self) -> bool {
        self.get_buffer_remaining_bytes() == 0
    }

    fn get_buffer_remaining_bytes(&self) -> u64 {
        let max_bytes = MAX_FILE_BYTES.min(self.store.get_segment_bytes() / 2);
        max_bytes.saturating_sub(self.count_unwritten_bytes())
    }

    /// Returns `progress` once the buffered shards are durable.
    ///
    /// G4 reserves one segment for the file. The rest comes from the free space, which the replica
    /// may be filling until a report has told it otherwise.
    fn write_shards(&mut self, progress: Progress) -> Result<Progress> {
        let size_bytes = self.count_unwritten_bytes();
        if size_bytes == 0 {
            return Ok(progress);
        }
        let excess_bytes = size_bytes.saturating_sub(self.store.get_segment_bytes());
        let disk = self.measure_disk()?;
        // Smaller shards are how a nearly full node drains. Whole ranges may not free anything.
        let is_shrinking = self.store.committee.shard_threshold() > 1;
        let available_bytes = if is_shrinking { disk.free_bytes } else { get_surplus_bytes(disk) };
        let may_exceed_quota = is_shrinking
            && self.quota_overage.is_some()
            && self.store.directory.get_available_bytes()?
                > size_bytes + disk.budget_bytes - disk.capacity_bytes;
        if !may_exceed_quota && (disk.free_bytes == 0 || excess_bytes > available_bytes) {
            return Ok(Progress::Blocked);
        } else if excess_bytes > self.compaction.reserved_bytes {
            self.compaction.requested_bytes = excess_bytes;
            return Ok(Progress::Incomplete);
        }
        // Spares count as free space, but only the log can use them.
        while self.store.files.get_used_bytes() + excess_bytes > disk.capacity_bytes
            && self.spares.remove_unreserved_spare(&self.store, disk)?
        {}
        self.store.shards.write_file(&self.store.directory, &self.compaction.unwritten)?;
        self.compaction.unwritten.clear();
        self.compaction.reserved_bytes = 0;
        Ok(progress)
    }

    /// Withholds from the replica the free space that the next shard file needs.
    pub(super) fn reserve_shard_space(&mut self, disk: &mut DiskUsage) {
        self.compaction.reserved_bytes = std::mem::take(&mut self.compaction.requested_bytes);
        disk.free_bytes = disk.free_bytes.saturating_sub(self.compaction.reserved_bytes);
    }

    /// Stores the shards of downloaded ranges, and verifies a shard file now and then.
    pub(super) fn restore_shards(&mut self, step: &Step) -> Result<()> {
        let now = step.request.now;
        for range in &step.request.restored_ranges {
            // G5: it may have been downloaded only for its outlines.
            if self.find_entry(range.id()).is_some() {
                continue;
            }
            let (batches, correctable) = (range.to_batches(), &step.request.correctable);
            let shard = EncodedShard::new(&batches, range.proof(), correctable, &self.store);
            self.add_shard(step, shard);
        }
        if self.is_buffer_full() || now >= self.compaction.write_due_at {
            // On a full file system, the step must go on to free space.
            match self.write_shards(Progress::Done) {
                Err(error) if !error.is_disk_full() => return Err(error),
                _ => {}
            }
        }
        let Compaction { scrubbed_file_number, scrub_due_at, .. } = &mut self.compaction;
        if now >= *scrub_due_at {
            let size_bytes;
            (*scrubbed_file_number, size_bytes) =
                self.store.shards.scrub_file(&self.store, *scrubbed_file_number)?;
            *scrub_due_at = now
                + BACKGROUND_INTERVAL
                + Duration::from_secs(size_bytes / SCRUB_BYTES_PER_SECOND);
        }
        Ok(())
    }

    /// Some of the unstable ranges that this node holds neither whole nor as a shard.
    pub(super) fn list_missing_ranges(&mut self, step: &Step) -> Result<Vec<RangeId>> {
        if self.store.shards.take_damage_flag() {
            self.compaction.intact_counts.clear();
        }
        let chains = self.store.committee.node_ids();
        self.compaction.intact_counts.resize(chains.clone().count(), 0);
        let mut missing = Vec::from_iter(self.compaction.unreadable.take());
        // An archive that has not answered yet may hold them.
        if self.is_buffer_full() || self.store.archive.get().is_some_and(|it| !it.is_open()) {
            return Ok(Vec::new());
        }
        for chain in chains {
            let skipped = self.store.catalog.read().progress.get_skipped(chain);
            let floor = std::cmp::max_by_key(self.get_floor(chain), skipped, |it| it.height);
            missing.extend(self.list_missing_below(step, chain, floor)?);
            let id = RangeId { chain, number: floor.closed_range_count };
            if step.dispensable[chain] < floor.height
                && self.find_entry(id).is_none()
                && step.reader.find_range_end(id)?.is_some()
                && has_unstable_gap(step, id)?
            {
                missing.push(id);
            }
        }
        Ok(missing)
    }

    /// Whether this node counts as a lost disk. Unlike `missing`, that includes rebuilt shards that
    /// are not durable yet, and skipped batches of a range that cannot be downloaded until it closes.
    pub(super) fn check_missing_shards(&mut self, step: &Step, missing: &[RangeId]) -> bool {
        let has_skipped = self.store.committee.node_ids().any(|chain| {
            let skipped = self.store.catalog.read().progress.get_skipped(chain);
            skipped.height > skipped.closed_height.max(step.dispensable[chain])
                && self.find_entry(RangeId { chain, number: skipped.closed_range_count }).is_none()
        });
        let Compaction { is_missing_shards, unwritten, .. } = &mut self.compaction;
        *is_missing_shards =
            has_skipped || !missing.is_empty() || (*is_missing_shards && !unwritten.is_empty());
        *is_missing_shards
    }

    /// Stability is a height and not a range number, so the search goes down from the floor.
    fn list_missing_below(
        &mut self,
        step: &Step,
        chain: NodeId,
        floor: ChainProgress,
    ) -> Result<Vec<RangeId>> {
        let mut missing = Vec::new();
        let max_range_length = self.store.committee.max_limits().window_batches as u64;
        let mut min_last_height = floor.closed_height.0;
        for number in (self.compaction.intact_counts[chain.index()]..floor.closed_range_count).rev()
        {
            let id = RangeId { chain, number };
            if min_last_height <= step.dispensable[chain].0
                || missing.len() == MAX_MISSING_PER_CHAIN
            {
                break;
            } else if let Some(entry) = self.find_entry(id) {
                min_last_height = entry.first_height.0 - 1;
            } else if has_unstable_gap(step, id)? {
                missing.push(id);
                min_last_height = min_last_height.saturating_sub(max_range_length);
            } else if let Some(last) = step.reader.find_range_end(id)? {
                min_last_height = last.range.get_first_height(last.height).0 - 1;
            }
        }
        if missing.is_empty() {
            self.compaction.intact_counts[chain.index()] = floor.closed_range_count;
        }
        Ok(missing)
    }

    /// G1: at most `max_count` shard files that hold nothing unstable. A file that the start could not
    /// read holds only what was delivered before that start.
    pub(super) fn list_stable_shard_files(&self, step: &Step, max_count: usize) -> Vec<u64> {
        let mut numbers = self.store.shards.list_stable_files(step.stable, max_count);
        if self.initial_position.is_within(step.stable) {
            numbers.extend(self.store.shards.list_unread_files(max_count - numbers.len()));
        }
        numbers
    }

    /// G1: deletes shard files that are stable. Returns whether there was one.
    pub(super) fn delete_stable_shards(&mut self, step: &Step) -> Result<bool> {
        let store = &self.store;
        let numbers = self.list_stable_shard_files(step, MAX_DELETED_FILES);
        if numbers.is_empty() {
            return Ok(false);
        }
        // Otherwise a restart would take these shards for lost.
        step.save_releases(step.stable)?;
        numbers.into_iter().try_for_each(|it| store.shards.remove_file(&store.directory, it))?;
        store.directory.sync_entries()?;
        Ok(true)
    }

    /// For each chain, the height above which a retired delivery without a shard is kept.
    ///
    /// A range is encoded whole, so the stable start of an unstable range stays too. If the file
    /// system has no space for that, the start is deleted and the rest stays uncompacted.
    pub(super) fn get_discardable_heights(&self, step: &Step) -> Result<Position> {
        let (committee, mut heights) = (&self.store.committee, step.dispensable.clone());
        let min_budget_bytes = committee.limits().get_min_range_budget_bytes(committee.size());
        if self.measure_disk()?.budget_bytes < min_budget_bytes {
            return Ok(heights);
        }
        for chain in committee.node_ids() {
            let height = &mut heights[chain];
            let floor = self.get_floor(chain);
            let id = RangeId { chain, number: floor.closed_range_count };
            if ignore_lost(step.reader.find_range_end(id))?
                .flatten()
                .is_none_or(|last| last.height > *height)
            {
                *height = floor.closed_height.min(*height);
            }
        }
        Ok(heights)
    }
}

/// The free space beyond what a full node needs to drain and to carry records (G4).
fn get_surplus_bytes(disk: DiskUsage) -> u64 {
    disk.free_bytes.saturating_sub(disk.capacity_bytes / 8)
}

/// Whether the log lacks an unstable batch of the closed range `id`.
fn has_unstable_gap(step: &Step, id: RangeId) -> Result<bool> {
    let Some(last) = step.reader.find_range_end(id)? else { return Ok(true) };
    let first = last.range.get_first_height(last.height).max(step.dispensable[id.chain].next());
    for height in first.0..last.height.0 {
        if step.reader.find_height(id.chain, Height(height))?.is_none() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// G2: what a quorum has delivered and this node has released, or else what is stable.
fn get_compactable_height(step: &Step, chain: NodeId) -> Height {
    step.request.quorum_delivered[chain].min(step.released[chain]).max(step.dispensable[chain])
}
