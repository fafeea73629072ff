//! All that stays in memory of an archive: one entry for each disk that the node has had.

use rivenhall_protocol::{Cursor, MessageId};
use serde::{Deserialize, Serialize};

use crate::summary::LogProgress;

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

#[derive(Clone, Default)]
pub(super) struct Layout {
    /// Oldest first.
    pub(super) generations: Vec<Generation>,
    /// Above the last generation's if the newest index is unreadable.
    pub(super) last_number: u64,
}

impl Layout {
    /// Adds the chunk that ends `generation`.
    pub(super) fn add_chunk(&mut self, generation: Generation) {
        self.generations.pop_if(|last| last.first_number == generation.first_number);
        self.last_number = generation.last_number;
        self.generations.push(generation);
    }

    /// Divides the messages up to `floor` among the generations, newest first, as far back as they leave
    /// no gap. Each generation serves its messages between the two cursors, which are causally closed.
    pub(super) fn list_spans(
        &self,
        mut floor: Cursor,
    ) -> impl Iterator<Item = (&Generation, Cursor, Cursor)> {
        self.generations.iter().rev().filter_map(move |generation| {
            if !generation.end.to_cursor().includes(&floor) {
                return None;
            }
            let base = generation.base.to_floor_cursor();
            let clip =
                |id: MessageId| MessageId { sequence: id.sequence.min(base.get(id.sender)), ..id };
            let start: Cursor = floor.entries().map(clip).collect();
            Some((generation, start.clone(), std::mem::replace(&mut floor, start)))
        })
    }
}
