//! Finds damaged objects before a reader does.
//!
//! It verifies about 32 MiB or 64 chunks a minute: half in the chunks of the last minute, and half
//! in a pass over all, each newest first. The node does not read a chunk again just before it
//! deletes those batches from its log, so only the scrub finds a single object that has
//! disappeared.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::Delivery;

use super::layout::Generation;
use super::{Archive, ArchiveOptions, Chunk};
use crate::error::Result;
use crate::reader::{Extract, StoreReader};

/// Bounds the requests per interval. By default, a quiet node adds 6 chunks in that time.
const MAX_CHUNKS_PER_INTERVAL: usize = 64;
/// If the last chunk lacks a part, this many of its predecessors are sampled for a second one.
const MAX_SAMPLED_PREDECESSORS: usize = 8;

/// In each interval, half of the budget is for the chunks since the previous one, and half for a
/// pass over all chunks. Both go newest first, because peers are most likely to have those batches.
pub(super) struct Scrubber {
    next_interval_at: Duration,
    new_numbers: RangeInclusive<u64>,
    new_budget_bytes: usize,
    /// The last chunk at the start of the interval.
    last_number: u64,
    /// The pass continues with this chunk.
    pass_number: u64,
    pass_budget_bytes: usize,
}

impl Scrubber {
    pub(super) fn new() -> Self {
        Self {
            next_interval_at: Duration::ZERO,
            new_numbers: 0..=0,
            new_budget_bytes: 0,
            last_number: 0,
            pass_number: 0,
            pass_budget_bytes: 0,
        }
    }

    /// Reads at most one chunk.
    pub(super) fn run_step(
        &mut self,
        archive: &Archive,
        reader: &StoreReader,
        options: &ArchiveOptions,
        now: Duration,
    ) -> Result<()> {
        let layout = archive.get_layout()?;
        if now >= self.next_interval_at {
            self.next_interval_at = now + options.scrub_interval;
            // An idle node would otherwise not notice that its archive is gone.
            archive.verify_last_index()?;
            archive.objects.verify_id()?;
            if self.pass_number == 0 {
                self.pass_number = self.last_number;
            }
            self.new_numbers = self.last_number + 1..=layout.last_number;
            self.last_number = layout.last_number;
            self.new_budget_bytes = options.chunk_bytes.div_ceil(2);
            self.pass_budget_bytes = self.new_budget_bytes;
        }
        // The halves alternate, so that neither starves if an interval has few steps.
        let has_pass_work = self.pass_budget_bytes > 0 && self.pass_number > 0;
        let (number, budget_bytes) = if self.new_budget_bytes > 0
            && !(has_pass_work && self.pass_budget_bytes > self.new_budget_bytes)
            && let Some(number) = self.new_numbers.next_back()
        {
            (number, &mut self.new_budget_bytes)
        } else if has_pass_work {
            self.pass_number -= 1;
            (self.pass_number + 1, &mut self.pass_budget_bytes)
        } else {
            return Ok(());
        };
        if layout.is_chunk_needed(number) {
            let min_bytes = options.chunk_bytes.div_ceil(MAX_CHUNKS_PER_INTERVAL);
            let read_bytes = archive.scrub_chunk(reader, number)?;
            *budget_bytes = budget_bytes.saturating_sub(read_bytes.max(min_bytes));
        }
        Ok(())
    }
}

impl Archive {
    /// Whether the last chunk overlaps the log, and both it and a predecessor lack their last part,
    /// as in a copy without parts. A single lost object is left to the scrub and its patches.
    pub(super) fn detect_missing_parts(&self, reader: &StoreReader) -> Result<bool> {
        let layout = self.get_layout()?;
        let Some(last) = layout.generations.last() else { return Ok(false) };
        if reader.get_floor_cursor().includes(&last.end.to_cursor())
            || !self.lacks_last_part(reader, last.last_number)?
        {
            return Ok(false);
        }
        for number in (last.first_number..last.last_number).rev().take(MAX_SAMPLED_PREDECESSORS) {
            if self.lacks_last_part(reader, number)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// False if patches replace the part, or if chunk `number` has no readable index.
    fn lacks_last_part(&self, reader: &StoreReader, number: u64) -> Result<bool> {
        let hash = self.read_chunk(number)?.and_then(|it| it.records.part_hashes.last().copied());
        let Some(hash) = hash else { return Ok(false) };
        Ok(!self.objects.has_object(&self.objects.get_part_key(number, &hash))?
            && self.read_complete_chunk(reader, number)?.is_none())
    }

    /// A chunk that must serve a part of the log, and lacks its index or records. The last result,
    /// `previous_number`, is checked first, so that a retry does not download the others again.
    pub(super) fn find_incomplete_chunk(
        &self,
        reader: &StoreReader,
        previous_number: Option<u64>,
    ) -> Result<Option<u64>> {
        let (layout, floor) = (self.get_layout()?, reader.get_floor_cursor());
        if let Some(number) = previous_number.filter(|&it| layout.find_generation(it).is_some())
            && self.check_chunk(reader, number)?.is_none()
        {
            return Ok(previous_number);
        }
        let is_served = |it: &&Generation| layout.is_chunk_served(it.last_number);
        for generation in layout.generations.iter().rev().filter(is_served) {
            let mut end = generation.end.to_cursor();
            for number in (generation.first_number..=generation.last_number).rev() {
                if floor.includes(&end) {
                    break;
                }
                let Some(chunk) = self.check_chunk(reader, number)? else {
                    return Ok(Some(number));
                };
                end = chunk.header.start.to_cursor();
            }
            if floor.includes(&generation.base.to_floor_cursor()) {
                break;
            }
        }
        Ok(None)
    }

    /// A chunk that fails to read twice, while the ID is readable, counts as incomplete. One bad sector
    /// would otherwise stop all uploads.
    fn check_chunk(&self, reader: &StoreReader, number: u64) -> Result<Option<Arc<Chunk>>> {
        self.read_complete_chunk(reader, number).or_else(|_| {
            self.objects.verify_id()?;
            Ok(self.read_complete_chunk(reader, number).unwrap_or(None))
        })
    }

    /// Returns `None` unless the index and the records of each delivery, or its patch, are intact.
    fn read_complete_chunk(&self, reader: &StoreReader, number: u64) -> Result<Option<Arc<Chunk>>> {
        let Some(chunk) = self.read_chunk(number)?.map(Arc::new) else {
            self.report_lost_index(number);
            return Ok(None);
        };
        if self.objects.has_parts(number, &chunk.records.part_hashes)? {
            return Ok(Some(chunk));
        }
        // The cache may have the parts from the volume that was mounted before.
        chunk.records.part_hashes.iter().for_each(|&hash| self.parts.remove(hash));
        Ok(check_deliveries(reader, &chunk)?.then_some(chunk))
    }

    /// Reads every object of the chunk, and returns the size of its records. Its damaged batches
    /// are then fetched again.
    fn scrub_chunk(&self, reader: &StoreReader, number: u64) -> Result<usize> {
        self.mirror_index(number)?;
        let Some(mut chunk) = self.read_chunk(number)? else {
            self.objects.verify_id()?;
            let error = self.report_lost_index(number);
            tracing::error!(%error, "both copies of an index are unreadable; trying to rebuild it");
            return Ok(0);
        };
        let mut size_bytes = 0;
        for (part_index, &hash) in chunk.records.part_hashes.iter().enumerate() {
            self.parts.remove(hash);
            match self.load_part(&chunk, part_index)? {
                Some(part) => size_bytes += part.len(),
                None => chunk.unreadable_parts.push(part_index),
            }
        }
        let (chunk, mut extract) = (Arc::new(chunk), Extract::default());
        for entry in chunk.deliveries().iter().filter(|entry| !entry.delivery.is_skip()) {
            check_delivery(reader, &chunk, &entry.delivery, &mut extract)?;
        }
        Ok(size_bytes.max(extract.size_bytes))
    }
}

/// Returns whether all deliveries of `chunk` are readable, and stops at the first that is not.
fn check_deliveries(reader: &StoreReader, chunk: &Arc<Chunk>) -> Result<bool> {
    for entry in chunk.deliveries().iter().filter(|entry| !entry.delivery.is_skip()) {
        if !check_delivery(reader, chunk, &entry.delivery, &mut Extract::default())? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns whether every record of `delivery` is readable, or else its patch.
pub(super) fn check_delivery(
    reader: &StoreReader,
    chunk: &Arc<Chunk>,
    delivery: &Arc<Delivery>,
    extract: &mut Extract,
) -> Result<bool> {
    match extract.add_delivery(&reader.open_delivery_in(Some(chunk.clone()), delivery.clone())) {
        Err(error) if !error.is_damage() => Err(error),
        result => Ok(result.is_ok()),
    }
}
