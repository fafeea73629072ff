//! Finds the chunks that a request needs, with a logarithmic number of reads.
//!
//! Beyond 4,096 producers, the search for a retried message reads more indexes as their number
//! grows.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rivenhall_protocol::{Cursor, Delivery, MessageId, NodeId, ProducerKey, ProducerRun};

use super::chunk::{ChunkHeader, get_parent_number};
use super::layout::Generation;
use super::{Archive, Chunk};
use crate::error::{Result, StorageError};
use crate::number_search::{NumberQuery, Probe, probe_slices, search_parts};
use crate::reader::TimeSearch;
use crate::summary::{ChainProgress, LogProgress, ProducerHash};

impl Archive {
    /// The first delivery of `chain` that satisfies the monotonic predicate `is_reached`.
    pub(crate) fn find_delivery(
        &self,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> Result<(Arc<Chunk>, Arc<Delivery>)> {
        let layout = self.get_layout()?;
        let generation = layout.list_holding_generations(chain, &is_reached).next();
        self.find_delivery_in(generation.ok_or(StorageError::Deleted)?, chain, &is_reached)
    }

    /// Like [`Self::find_delivery`], in a generation that holds the delivery.
    pub(super) fn find_delivery_in(
        &self,
        generation: &Generation,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> Result<(Arc<Chunk>, Arc<Delivery>)> {
        let number = self.find_chunk(generation, |it| is_reached(it.get_chain(chain)))?;
        let chunk = self.load_chunk(number)?;
        let entry = (chunk.index.find_delivery(chain, &is_reached))
            .filter(|_| !is_reached(chunk.header.start.get_chain(chain)))
            .ok_or_else(|| self.describe_damage(number))?;
        Ok((chunk.clone(), entry.delivery.clone()))
    }

    /// D1: visits the producer runs that overlap `numbers`, newest chunk first, until `visit`
    /// returns true. Returns whether it did, and fails if an unreadable chunk may hold such a run.
    ///
    /// With exact filters, a search of a billion chunks reads at most 465. A filter of more than
    /// 4,096 producers is not exact, so the reads then grow with the number of producers.
    pub(crate) fn search_runs(
        &self,
        producer: ProducerKey,
        numbers: &RangeInclusive<u64>,
        mut visit: impl FnMut(Arc<Chunk>, Vec<(Arc<Delivery>, ProducerRun)>) -> Result<bool>,
    ) -> Result<bool> {
        let hash = ProducerHash::new(&self.committee.genesis_digest().0, producer);
        let layout = self.get_layout()?;
        let (mut number, mut result) = (layout.last_number, Ok(false));
        while number > 0 {
            if layout.is_chunk_served(number) {
                match self.load_header(number)? {
                    Some(header) if self.lacks_deliveries(&header)? => {
                        result = Err(self.describe_damage(number))
                    }
                    Some(header) if !header.producers.may_contain(hash, numbers) => {
                        number = self.find_next_candidate(number)?;
                        continue;
                    }
                    Some(_) => {
                        let chunk = self.load_chunk(number)?;
                        if visit(chunk.clone(), chunk.index.find_runs(hash, numbers))? {
                            return Ok(true);
                        }
                    }
                    None => {
                        // In an outage, the search would otherwise ask for every index.
                        self.objects.read_id()?.ok_or_else(|| self.describe_damage(number))?;
                        result = Err(self.report_lost_index(number));
                    }
                }
            }
            number -= 1;
        }
        result
    }

    /// The filters cover only this node's firm, so [`search_parts`] finds the numbers of the others.
    pub(crate) fn find_number(
        &self,
        query: NumberQuery,
        is_own_firm: bool,
        check_cancellation: impl Fn() -> Result<()>,
    ) -> Result<Option<MessageId>> {
        let probe_chunk = |chunk: &Chunk| {
            check_cancellation()?;
            probe_slices(|slice_index| Ok(chunk.index.probe_number(query, slice_index)))
        };
        if is_own_firm {
            let mut found_id = None;
            self.search_runs(query.producer, &(query.number..=query.number), |chunk, _| {
                if let Probe::Found(id) = probe_chunk(&chunk)? {
                    found_id = Some(id);
                }
                Ok(found_id.is_some())
            })?;
            return Ok(found_id);
        }
        let (layout, mut damage) = (self.get_layout()?, None);
        let found_id = search_parts(1..layout.last_number + 1, |number| {
            match layout.is_chunk_served(number).then(|| self.load_chunk(number)) {
                Some(Err(error)) if error.is_damage() => {
                    // In an outage, the search would otherwise ask for every index.
                    self.objects.read_id()?.ok_or_else(|| self.describe_damage(number))?;
                    damage = Some(error);
                    Ok(Probe::Nothing)
                }
                Some(chunk) => probe_chunk(chunk?.as_ref()),
                None => Ok(Probe::Nothing),
            }
        })?;
        damage.filter(|_| found_id.is_none()).map_or(Ok(found_id), Err)
    }

    /// A binary search for the delivery at `unix_ms`. A chunk without times moves no cursor.
    pub(crate) fn find_cursor_at(&self, unix_ms: u64) -> Result<Cursor> {
        let layout = self.get_layout()?;
        let (mut low, mut high, mut cursor) = (1, layout.last_number + 1, Cursor::default());
        while low < high {
            let (middle, mut search) = (low.midpoint(high), TimeSearch::new(unix_ms));
            let is_passed = !layout.is_chunk_served(middle) || {
                let chunk = self.load_chunk(middle)?;
                search.pass_ids(chunk.get_start_cursor().entries(), 0);
                search.pass_deliveries(chunk.deliveries())
            };
            cursor.merge(&search.cursor);
            (low, high) = if is_passed { (middle + 1, high) } else { (low, middle) };
        }
        Ok(cursor)
    }

    /// The chunk to search after those that the filter of chunk `number` covers. If a rebuild has
    /// emptied that one, its deliveries are in a covered chunk, but not in that filter.
    fn find_next_candidate(&self, number: u64) -> Result<u64> {
        let parent_number = get_parent_number(number);
        if parent_number > 0 {
            for candidate in parent_number..number {
                let header = self.load_header(candidate)?;
                if header.is_none_or(|it| !it.is_empty()) {
                    return Ok(candidate);
                }
            }
        }
        Ok(parent_number)
    }

    /// Whether a rebuild has moved the chunk's deliveries to an index that was replaced since.
    fn lacks_deliveries(&self, header: &ChunkHeader) -> Result<bool> {
        let Generation { first_number, last_number, end, .. } = &header.generation;
        Ok(header.is_empty()
            && self.load_header(last_number + 1)?.is_some_and(|next| {
                next.generation.first_number == *first_number && !next.start.has_same_heights(end)
            }))
    }

    /// The number of the generation's first chunk at whose end the monotonic predicate `is_reached`
    /// holds, or else of its last chunk. A lost index matters only if it is the result's.
    pub(super) fn find_chunk(
        &self,
        generation: &Generation,
        is_reached: impl Fn(&LogProgress) -> bool,
    ) -> Result<u64> {
        let (mut low, mut high) = (generation.first_number, generation.last_number);
        // In an outage every index is missing, so the ID is read before more of them are tried.
        let mut probe_count = 2;
        while low < high {
            let middle = low.midpoint(high);
            let mut numbers = (middle..=high).take(probe_count);
            let header = numbers.find_map(|number| self.load_header(number).transpose());
            match header.transpose()? {
                Some(header) if !is_reached(&header.generation.end) => {
                    low = header.generation.last_number + 1
                }
                Some(header) if !is_reached(&header.start) => {
                    return Ok(header.generation.last_number);
                }
                None if high - middle >= probe_count as u64 => {
                    self.objects.read_id()?.ok_or_else(|| self.describe_damage(middle))?;
                    probe_count = usize::MAX;
                }
                _ => high = middle,
            }
        }
        Ok(high)
    }
}
