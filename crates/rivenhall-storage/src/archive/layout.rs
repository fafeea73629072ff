//! All that stays in memory of an archive: one entry for each disk that the node has had.
//!
//! A *generation* is a sequence of chunks in the delivery order of one log. Generations overlap,
//! and a subscription may change to one, and finally to the log, once it covers that one's base.

use rivenhall_protocol::{Committee, Cursor, NodeId, Position};
use serde::{Deserialize, Serialize};

use super::indexes::ArchiveIdentity;
use crate::summary::{ChainProgress, LogProgress};

/// Consecutive chunks that follow one log. After a disk loss the node delivers concurrent batches
/// in another order, so it starts a new generation, which overlaps the earlier ones.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Generation {
    pub(super) first_number: u64,
    pub(super) last_number: u64,
    /// The generation holds exactly the deliveries after `base`, up to `end`.
    pub(super) base: LogProgress,
    pub(super) end: LogProgress,
}

impl Generation {
    /// An adoption moves the start of a generation past its lost chunks, but only in the layout.
    pub(super) fn has_same_end(&self, other: &Self) -> bool {
        self.last_number == other.last_number && self.end.has_same_heights(&other.end)
    }

    fn includes(&self, other: &Self) -> bool {
        self.base.to_heights().is_within(&other.base.to_heights())
            && other.base.to_floor_cursor().includes(&self.base.to_floor_cursor())
            && other.end.to_heights().is_within(&self.end.to_heights())
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Layout {
    pub(super) identity: ArchiveIdentity,
    /// Oldest first.
    pub(super) generations: Vec<Generation>,
    /// Above the last generation's if a failed upload has used that number.
    pub(super) last_number: u64,
}

impl Layout {
    /// Returns `None` if no chunk has `number`.
    pub(super) fn find_generation(&self, number: u64) -> Option<&Generation> {
        self.generations.iter().find(|it| (it.first_number..=it.last_number).contains(&number))
    }

    /// Whether chunk `number` exists, and no newer generation has everything that its own has.
    pub(super) fn is_chunk_served(&self, number: u64) -> bool {
        self.find_generation(number).is_some_and(|own| {
            !self.generations.iter().any(|it| it.first_number > number && it.includes(own))
        })
    }

    /// A generation's last chunk is always needed, because a new disk reads the layout from its index.
    pub(super) fn is_chunk_needed(&self, number: u64) -> bool {
        self.find_generation(number).is_some_and(|own| number == own.last_number)
            || self.is_chunk_served(number)
    }

    /// The lowest cursor from which the generations continue to `floor`.
    pub(super) fn extend_floor(&self, floor: Cursor) -> Cursor {
        let bases = self.generations.iter().map(|it| it.base.to_floor_cursor());
        let starts = bases.filter(|base| merge_ends(&self.list_reachable(base)).includes(&floor));
        let count_messages = |cursor: &Cursor| Cursor::default().count_uncovered(cursor);
        starts.chain([floor.clone()]).min_by_key(count_messages).unwrap_or(floor)
    }

    /// The last generation, unless the log has deliveries that precede it and that no chunk has.
    pub(super) fn find_continuation(&self, floor: &Cursor) -> Option<&Generation> {
        let newest = *self.list_reachable(floor).first()?;
        (newest.last_number == self.generations.last()?.last_number).then_some(newest)
    }

    /// Newest first, those with the first delivery of `chain` that satisfies `is_reached`.
    pub(super) fn list_holding_generations(
        &self,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> impl Iterator<Item = &Generation> {
        (self.generations.iter().rev()).filter(move |generation| {
            !is_reached(generation.base.get_chain(chain))
                && is_reached(generation.end.get_chain(chain))
        })
    }

    /// The highest archived height of each chain.
    pub(super) fn compute_end_heights(&self, committee: &Committee) -> Position {
        let mut heights = Position::zeroed(committee.size());
        self.generations.iter().for_each(|it| heights.raise_to(&it.end.to_heights()));
        heights
    }

    /// Adds the chunk that ends `generation`.
    pub(super) fn add_chunk(&mut self, generation: Generation) {
        self.generations.pop_if(|last| last.first_number == generation.first_number);
        self.last_number = generation.last_number;
        self.generations.push(generation);
    }

    /// Newest first, the generations whose base is covered by `cursor`, or by other such generations.
    pub(super) fn list_reachable(&self, cursor: &Cursor) -> Vec<&Generation> {
        let mut reachable = Vec::new();
        loop {
            let end = merge_ends(&reachable);
            let next = Vec::from_iter(self.generations.iter().rev().filter(|generation| {
                let base = generation.base.to_floor_cursor();
                cursor.includes(&base) || end.includes(&base)
            }));
            if next.len() == reachable.len() {
                return next;
            }
            reachable = next;
        }
    }
}

/// Covers what any of `generations` ends with.
pub(super) fn merge_ends(generations: &[&Generation]) -> Cursor {
    let mut cursor = Cursor::default();
    generations.iter().for_each(|it| cursor.merge(&it.end.to_floor_cursor()));
    cursor
}
