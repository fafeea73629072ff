//! G1 to G3: when the retention floor passes a segment, and when its file is deleted.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::Position;

use super::compaction::Progress;
use super::{Maintainer, Step};
use crate::error::{Result, ignore_lost};
use crate::history::{advance_horizon, save_outlines};
use crate::summary::SegmentSummary;

impl Maintainer {
    /// Retires or deletes at most one segment. Returns whether it did any work.
    pub(super) fn reclaim_space(&mut self, step: &Step) -> Result<bool> {
        let disk = self.measure_disk()?;
        if self.discarded.remove_oldest(&self.store, step.request, disk)?
            || self.delete_stable_shards(step)?
        {
            return Ok(true);
        }
        let catalog = self.store.catalog.read();
        let (retired, unretired) = catalog.list_finished().split_at(catalog.count_retired());
        let (oldest, next) = (retired.first().cloned(), unretired.first().cloned());
        let is_expired = next
            .as_ref()
            .is_some_and(|it| self.expiry.is_expired(it.progress.last_index, &self.store));
        let is_next_dispensable =
            next.as_ref().is_some_and(|it| it.progress.to_heights().is_within(step.dispensable));
        // A compaction takes space until its segment is deleted, so it runs one segment ahead at most.
        let may_retire_ahead = retired.len() == 1 || is_next_dispensable;
        drop(catalog);

        if let Some(oldest) = &oldest {
            if oldest.progress.last_index > self.store.catalog.read().checkpoint_index {
                // The report asks for a checkpoint.
                return Ok(true);
            }
            // Batches in flight are delivered in the next segment. Retiring that one first saves
            // copying them. Without space for the copy, a later segment may have to go first too.
            let must_retire_ahead =
                std::mem::take(&mut self.is_carry_blocked) && is_next_dispensable;
            if !(must_retire_ahead
                || may_retire_ahead && is_referenced(step, oldest, next.as_ref())?)
            {
                return self.delete_records(step, Some(oldest));
            }
        }
        if let Some(next) = next.filter(|_| is_expired || step.is_under_pressure)
            && self.retire_segment(step, &next)?
        {
            return Ok(true);
        }
        Ok(step.is_under_pressure && self.delete_records(step, oldest.as_deref())?)
    }

    /// Whether deleting what nobody holds would free a shard file, or a segment's worth of the log.
    pub(super) fn is_deletion_due(&self, step: &Step) -> bool {
        let sealed = self.store.catalog.read().sealed.clone();
        let unheld_count = sealed.partition_point(|segment| {
            let heights = segment.progress.to_heights();
            heights.is_within(step.dispensable) && self.is_released(step, &heights)
        });
        // The batches from the last unheld delivery on may be held, and would only be copied.
        let last_heights = sealed[..unheld_count].last().map(|it| it.progress.to_heights());
        let freed = (sealed[..unheld_count].iter())
            .take_while(|it| Some(it.progress.to_heights()) != last_heights);
        freed.map(|it| it.segment_bytes).sum::<u64>() >= self.store.get_segment_bytes()
            || !self.list_stable_shard_files(step, 1).is_empty()
    }

    /// Whether this node's consumers and archive have passed `heights`.
    fn is_released(&self, step: &Step, heights: &Position) -> bool {
        heights.is_within(step.released)
            && self.store.archive.get().is_none_or(|archive| archive.allows_deletion(heights))
            && step.request.archived.as_ref().is_none_or(|it| heights.is_within(it))
    }

    /// Moves the floor to the end of `segment`, or works towards that. Returns false if blocked.
    fn retire_segment(&mut self, step: &Step, segment: &SegmentSummary) -> Result<bool> {
        let heights = segment.progress.to_heights();
        // The request's pins say nothing about later records.
        if segment.progress.last_index > step.request.last_index
            || !self.is_released(step, &heights)
        {
            return Ok(false);
        }
        if !heights.is_within(step.dispensable) {
            match ignore_lost(self.compact_segment(step, segment))?.unwrap_or(Progress::Blocked) {
                Progress::Done => {}
                Progress::Incomplete => return Ok(true),
                Progress::Blocked => return Ok(false),
            }
        }
        // G5: a batch's outline may outlive it, so one that is found damaged is fetched first.
        let horizon = advance_horizon(step, segment)?;
        let may_wait = self.scrubber.may_await_patches(step, segment.first_index);
        let is_fetching = || may_wait && self.store.damage.is_fetching_between(&horizon, &heights);
        if !is_fetching() {
            save_outlines(step, segment)?;
        }
        if is_fetching() {
            return Ok(false);
        }
        self.store.catalog.write().retired = segment.progress.clone();
        self.compaction.certificates.remove_retired(segment.progress.last_index);
        Ok(true)
    }

    /// Returns the awaited heights once they have blocked every step for `stall_timeout`. Until
    /// then, publishes and catch-up wait for space.
    pub(super) fn detect_stall(&mut self, is_blocked: bool, now: Duration) -> Option<Position> {
        let awaited = is_blocked.then(|| self.get_awaited_heights());
        self.blocked_since.take_if(|(_, heights)| Some(&*heights) != awaited.as_ref());
        let (blocked_at, heights) = self.blocked_since.get_or_insert((now, awaited?));
        (now >= *blocked_at + self.store.options.stall_timeout).then(|| heights.clone())
    }

    /// What has to be stable before the oldest data can go.
    fn get_awaited_heights(&self) -> Position {
        let catalog = self.store.catalog.read();
        let next = catalog.sealed.get(catalog.count_retired());
        next.map_or(&catalog.retired, |segment| &segment.progress).to_heights()
    }
}

fn is_referenced(
    step: &Step,
    target: &SegmentSummary,
    source: Option<&Arc<SegmentSummary>>,
) -> Result<bool> {
    let Some(source) = source else { return Ok(false) };
    let indexes = target.first_index..=target.progress.last_index;
    Ok(source.oldest_reference.is_some_and(|index| index <= *indexes.end())
        && ignore_lost(step.reader.load_index(source))?
            .is_some_and(|it| it.references().range(indexes).next().is_some()))
}
