//! Which chunks a subscription below the retention floor reads.
//!
//! G3: a generation is a causal order only as a whole, and only after its base. Any position, even
//! one that a node has delivered, may omit the copy that met a requirement in that order. So a replay
//! starts only once the cursor covers the base, and omits nothing but what the cursor covers.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rivenhall_protocol::{BatchId, Cursor, Delivery, DuplicateRun, Position};

use super::layout::{Generation, merge_ends};
use super::{Archive, Chunk};
use crate::error::{Result, StorageError};
use crate::summary::{ChainProgress, LogProgress};

/// The next stretch of a subscription that is below the retention floor.
#[derive(Clone)]
pub(crate) struct Replay {
    /// The chunks that remain to be read.
    numbers: RangeInclusive<u64>,
    /// The end of its generation, which has the links of all copies within it (D3).
    pub(crate) end: Cursor,
    /// The replay is finished once the cursor includes one of these.
    exits: Vec<Cursor>,
    /// The end of the chunk that was read last.
    previous_end: Option<Cursor>,
    revision: u64,
}

impl Replay {
    pub(crate) fn is_finished(&self, cursor: &Cursor) -> bool {
        self.exits.iter().any(|exit| cursor.includes(exit))
    }
}

impl Chunk {
    pub(crate) fn get_end(&self) -> &LogProgress {
        &self.header.generation.end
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

    /// Plans the next stretch from `cursor` to `floor`, where the log takes over, or else to the next
    /// gap. `visit` gets each delivery of its generation that may link a covered message to an
    /// uncovered one (D3).
    pub(crate) fn plan_replay(
        &self,
        cursor: &Cursor,
        floor: Cursor,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<Replay> {
        let (revision, layout) = (self.get_revision(), self.get_layout()?);
        let generations = layout.list_reachable(cursor);
        let reachable_end = merge_ends(&generations);
        let target = match reachable_end.includes(&floor) {
            true => floor,
            // D3: the copies of a covered message in a gap are unknown, so `cursor` must cover none.
            false if *cursor < reachable_end => reachable_end,
            false => return Err(StorageError::Deleted),
        };
        let mut needed = target.clone();
        generations.iter().for_each(|it| needed.merge(&it.base.to_floor_cursor()));
        // A newer source is preferred, because the older ones may be neither scrubbed nor repaired.
        let (mut exits, mut first_failure) = (vec![target], None);
        for generation in generations {
            let (base, end) = (generation.base.to_floor_cursor(), generation.end.to_cursor());
            let needed_end = end.intersect(&needed);
            if !cursor.includes(&base) {
                exits.push(base);
            } else if !cursor.includes(&needed_end) {
                match self.visit_links(generation, cursor, &mut visit) {
                    Ok(first_number) => {
                        exits.push(needed_end);
                        let numbers = first_number..=generation.last_number;
                        return Ok(Replay { numbers, end, exits, previous_end: None, revision });
                    }
                    // An older generation may replace a lost index. The first one is to be rebuilt.
                    Err(error) if error.is_damage() => {
                        let mut lost_number = self.lost_number.lock();
                        *lost_number = first_failure.get_or_insert((error, *lost_number)).1;
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Err(first_failure.map_or(StorageError::Deleted, |(error, _)| error))
    }

    /// D3: visits the deliveries of all generations that may link a covered message to an uncovered one.
    pub(crate) fn visit_all_links(
        &self,
        cursor: &Cursor,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<()> {
        let layout = self.get_layout()?;
        for generation in &layout.generations {
            if cursor.includes(&generation.end.to_cursor()) {
                continue;
            }
            let first_number = generation.first_number;
            if layout.is_chunk_served(generation.last_number) {
                self.visit_links(generation, cursor, &mut visit)?;
            } else if generation.base.has_snapshot() && self.load_header(first_number)?.is_some() {
                // The generation that replaces it has its deliveries, but not its skips.
                let chunk = self.load_chunk(first_number)?;
                chunk.index.list_deliveries_with_duplicates().for_each(|delivery| visit(delivery));
            }
        }
        Ok(())
    }

    /// D3: the links of the batch `id` in all generations.
    pub(crate) fn load_links(&self, id: BatchId) -> Result<Vec<DuplicateRun>> {
        let (layout, mut runs) = (self.get_layout()?, Vec::new());
        let is_reached = |it: ChainProgress| it.height >= id.height;
        for generation in layout.list_holding_generations(id.chain, is_reached) {
            if layout.is_chunk_served(generation.last_number) {
                runs.extend(&self.find_delivery_in(generation, id.chain, is_reached)?.1.duplicates);
            }
        }
        Ok(runs)
    }

    /// Returns the number of the first chunk that `cursor` does not cover.
    fn visit_links(
        &self,
        generation: &Generation,
        cursor: &Cursor,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<u64> {
        let first_number = self.find_chunk(generation, |end| !cursor.includes(&end.to_cursor()))?;
        let covered = cursor.intersect(&generation.end.to_cursor());
        for number in first_number..=generation.last_number {
            let chunk = self.load_chunk(number)?;
            chunk.index.list_deliveries_with_duplicates().for_each(|delivery| visit(delivery));
            if chunk.header.generation.end.to_cursor().includes(&covered) {
                break;
            }
        }
        Ok(first_number)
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
        let has_advanced = replay.previous_end.as_ref().is_some_and(|end| cursor.includes(end));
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
        if !required.all(|position| cursor.includes(position)) {
            (number - 1..=number).for_each(|number| self.evict_chunk(number));
            return Err(self.describe_damage(number));
        }
        // A rebuilt chunk overlaps the previous one if only that one's original index has returned.
        Ok(previous_end.as_ref().is_none_or(|end| *end == start).then_some(chunk))
    }
}
