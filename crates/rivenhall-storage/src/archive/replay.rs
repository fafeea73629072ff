//! Which chunks a subscription below the retention floor reads, and in which order.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rivenhall_protocol::{BatchId, Cursor, Delivery, DuplicateRun, Position};

use super::layout::{Generation, Layout};
use super::{Archive, Chunk};
use crate::error::{Result, StorageError};
use crate::summary::ChainProgress;

/// The next stretch of a subscription that is below the retention floor.
#[derive(Clone)]
pub(crate) struct Replay {
    /// The chunks that remain to be read.
    numbers: RangeInclusive<u64>,
    /// Messages that this does not cover are left to a later generation or to the log.
    pub(crate) limit: Cursor,
    /// D3: whether its generation has every covered message, and so their links.
    pub(crate) includes_cursor: bool,
    /// The end of the chunk that was read last.
    previous_end: Option<Cursor>,
    revision: u64,
}

impl Replay {
    /// The number of the last chunk of its generation, when it was planned.
    pub(crate) fn get_last_number(&self) -> u64 {
        *self.numbers.end()
    }
}

impl Chunk {
    pub(crate) fn get_number(&self) -> u64 {
        self.header.generation.last_number
    }

    pub(crate) fn is_first_of_generation(&self) -> bool {
        self.get_number() == self.header.generation.first_number
    }

    pub(crate) fn get_start_cursor(&self) -> Cursor {
        self.header.start.to_cursor()
    }

    pub(crate) fn get_end_cursor(&self) -> Cursor {
        self.header.generation.end.to_cursor()
    }
}

impl Archive {
    /// By chain, the lowest height from which the archive continues to `floor` without a gap. It never
    /// blocks, and takes an archive that has not answered yet for complete.
    pub(crate) fn extend_floor_heights(&self, mut floor: Position) -> Position {
        let Some(layout) = self.layout.lock().clone() else {
            return Position::zeroed(floor.chain_count());
        };
        for chain in self.committee.node_ids() {
            let height = &mut floor[chain];
            while let Some(generation) = layout.generations.iter().find(|it| {
                it.base.get_chain(chain).height < *height
                    && *height <= it.end.get_chain(chain).height
            }) {
                *height = generation.base.get_chain(chain).height;
            }
        }
        floor
    }

    /// Plans the start of a subscription from `cursor` to `floor`, where the log takes over, or else
    /// to the next gap. `visit` gets each archived delivery that may link a covered message to an
    /// uncovered one (D3).
    pub(crate) fn plan_replay(
        &self,
        cursor: &Cursor,
        floor: Cursor,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<Replay> {
        let (revision, layout) = (self.get_revision(), self.get_layout()?);
        let target = find_target(&layout, cursor, floor).ok_or(StorageError::Deleted)?;
        let error = match self.plan_span(&layout, cursor, target.clone(), revision, &mut visit) {
            Err(error) if error.is_damage() => error,
            result => return result,
        };
        // An index is lost. A generation that spans `cursor` has all links of the covered messages.
        let lost_number = *self.lost_number.lock();
        for generation in layout.generations.iter().rev() {
            let end = generation.end.to_cursor();
            let limit = end.intersect(&target);
            if cursor.includes(&generation.base.to_floor_cursor())
                && end.includes(cursor)
                && !cursor.includes(&limit)
            {
                let result = (self.visit_links(generation, cursor, &mut visit))
                    .and_then(|()| self.create_replay(generation, cursor, limit, revision));
                if !result.as_ref().is_err_and(StorageError::is_damage) {
                    return result;
                }
                // The first lost index is the one to rebuild.
                *self.lost_number.lock() = lost_number;
            }
        }
        Err(error)
    }

    /// Like [`Self::plan_replay`], in the newest generation that continues from `cursor` to `target`.
    fn plan_span(
        &self,
        layout: &Layout,
        cursor: &Cursor,
        target: Cursor,
        revision: u64,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<Replay> {
        for (generation, start, limit) in layout.list_spans(target) {
            self.visit_links(generation, cursor, &mut visit)?;
            if cursor.includes(&start) {
                if !generation.end.to_cursor().includes(cursor) {
                    // The only link to a copy beyond its end may be in a generation without a span.
                    self.visit_links_from(generation.last_number, cursor, visit)?;
                }
                return self.create_replay(generation, cursor, limit, revision);
            }
        }
        Err(StorageError::Deleted)
    }

    /// D5: adds `end` to the limit of `replay`, unless chunk `number` is not among its chunks.
    pub(crate) fn extend_replay(
        &self,
        replay: Replay,
        cursor: &Cursor,
        number: u64,
        end: &Cursor,
    ) -> Result<Replay> {
        let layout = self.get_layout()?;
        match layout
            .generations
            .iter()
            .find(|it| (it.first_number..=it.last_number).contains(&number))
        {
            Some(generation) if replay.numbers.contains(&number) => {
                let limit = replay.limit.entries().chain(end.entries()).collect();
                self.create_replay(generation, cursor, limit, replay.revision)
            }
            _ => Ok(replay),
        }
    }

    fn create_replay(
        &self,
        generation: &Generation,
        cursor: &Cursor,
        limit: Cursor,
        revision: u64,
    ) -> Result<Replay> {
        let first_number = self
            .find_chunk(generation, |end| !cursor.includes(&end.to_cursor().intersect(&limit)))?;
        let numbers = first_number..=generation.last_number;
        let includes_cursor = generation.end.to_cursor().includes(cursor);
        Ok(Replay { numbers, limit, includes_cursor, previous_end: None, revision })
    }

    /// D3: visits the deliveries that may link a covered message to an uncovered one, in the
    /// generation of chunk `min_number` and in the newer ones.
    pub(crate) fn visit_links_from(
        &self,
        min_number: u64,
        cursor: &Cursor,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<()> {
        let layout = self.get_layout()?;
        for generation in layout.generations.iter().filter(|it| it.last_number >= min_number) {
            if cursor.includes(&generation.end.to_cursor()) {
                continue;
            }
            let first_number = generation.first_number;
            if is_source(&layout, generation, min_number) {
                self.visit_links(generation, cursor, &mut visit)?;
            } else if generation.base.has_snapshot() && self.load_header(first_number)?.is_some() {
                // The generation that replaces it has its deliveries, but not its skips.
                let chunk = self.load_chunk(first_number)?;
                chunk.index.list_deliveries_with_duplicates().for_each(|delivery| visit(delivery));
            }
        }
        Ok(())
    }

    /// D3: the links of the batch `id` in the generation of chunk `min_number` and in the newer ones.
    pub(crate) fn load_links(&self, min_number: u64, id: BatchId) -> Result<Vec<DuplicateRun>> {
        let (layout, mut runs) = (self.get_layout()?, Vec::new());
        let is_reached = |it: ChainProgress| it.height >= id.height;
        for generation in layout.list_holding_generations(id.chain, is_reached) {
            if is_source(&layout, generation, min_number) {
                runs.extend(&self.find_delivery_in(generation, id.chain, is_reached)?.1.duplicates);
            }
        }
        Ok(runs)
    }

    fn visit_links(
        &self,
        generation: &Generation,
        cursor: &Cursor,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<()> {
        let first_number = self.find_chunk(generation, |end| !cursor.includes(&end.to_cursor()))?;
        let covered = cursor.intersect(&generation.end.to_cursor());
        for number in first_number..=generation.last_number {
            let chunk = self.load_chunk(number)?;
            chunk.index.list_deliveries_with_duplicates().for_each(|delivery| visit(delivery));
            if chunk.header.generation.end.to_cursor().includes(&covered) {
                break;
            }
        }
        Ok(())
    }

    /// Takes the next chunk off `replay`, and fails unless `cursor` covers everything before it.
    /// Returns `None` if the replay must be planned again: the order has changed, or an index is lost.
    pub(crate) fn take_next_chunk(
        &self,
        replay: &mut Replay,
        cursor: &Cursor,
    ) -> Result<Option<Arc<Chunk>>> {
        let last_number = *replay.numbers.end();
        let number = replay.numbers.next().ok_or_else(|| self.describe_damage(last_number))?;
        let has_advanced = (replay.previous_end.as_ref())
            .is_some_and(|end| cursor.includes(&end.intersect(&replay.limit)));
        let chunk = match self.load_chunk(number) {
            // The next plan starts at this chunk and fails, or uses another generation.
            Err(error) if error.is_damage() && has_advanced => return Ok(None),
            result => result?,
        };
        if replay.revision != self.get_revision() {
            return Ok(None);
        }
        let start = chunk.header.start.to_cursor();
        let previous_end = replay.previous_end.replace(chunk.header.generation.end.to_cursor());
        let mut required = previous_end.iter().chain([&start]);
        if !required.all(|position| cursor.includes(&position.intersect(&replay.limit))) {
            (number - 1..=number).for_each(|number| self.evict_chunk(number));
            return Err(self.describe_damage(number));
        }
        // A rebuilt chunk overlaps the previous one if only that one's original index has returned.
        Ok(previous_end.as_ref().is_none_or(|end| *end == start).then_some(chunk))
    }
}

/// Whether a replay of the generation of chunk `min_number`, or a lookup in it, may use `generation`.
fn is_source(layout: &Layout, generation: &Generation, min_number: u64) -> bool {
    generation.last_number >= min_number
        && (generation.first_number <= min_number || layout.is_chunk_served(generation.last_number))
}

/// `floor` if the archive leads there from `cursor`, and otherwise the start of the next gap.
fn find_target(layout: &Layout, cursor: &Cursor, floor: Cursor) -> Option<Cursor> {
    // D3: the copies of a covered message in a gap are unknown, so `cursor` must cover none.
    let ends = layout.generations.iter().rev().map(|generation| generation.end.to_cursor());
    (std::iter::once(floor).chain(ends.filter(|end| cursor < end)))
        .find(|end| layout.list_spans(end.clone()).any(|(_, start, _)| cursor.includes(&start)))
}
