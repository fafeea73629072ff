//! Finds the chunks that a request needs, with a logarithmic number of reads.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rivenhall_protocol::{Cursor, Delivery, NodeId, ProducerKey, ProducerRun};

use super::chunk::get_parent_number;
use super::layout::Generation;
use super::{Archive, Chunk};
use crate::error::{Result, StorageError};
use crate::summary::{ChainProgress, LogProgress, ProducerHash};

/// With exact filters, a search of a billion chunks reads at most 465. A filter of more than 4,096
/// producers is not exact; beyond this limit, a retry is too old to compare.
const MAX_PRODUCER_SEARCH_CHUNKS: usize = 512;

/// The next stretch of a subscription that is below the retention floor.
#[derive(Clone)]
pub(crate) struct Replay {
    /// The chunks that remain to be read.
    pub(crate) numbers: RangeInclusive<u64>,
    /// Messages that this does not cover are left to a later generation or to the log.
    pub(crate) limit: Cursor,
    rebuild_count: u64,
}

impl Archive {
    /// The first delivery of `chain` that satisfies the monotonic predicate `is_reached`.
    pub(crate) fn find_delivery(
        &self,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> Result<(Arc<Chunk>, Arc<Delivery>)> {
        let (layout, has_reached) =
            (self.get_layout()?, |it: &LogProgress| is_reached(it.get_chain(chain)));
        let generation = layout
            .generations
            .iter()
            .rfind(|generation| !has_reached(&generation.base) && has_reached(&generation.end));
        let chunk = self
            .load_chunk(self.find_chunk(generation.ok_or(StorageError::Deleted)?, has_reached)?)?;
        let entry = chunk.index.find_delivery(chain, is_reached).ok_or(StorageError::Deleted)?;
        Ok((chunk.clone(), entry.delivery.clone()))
    }

    /// Plans the start of a subscription from `cursor` to `floor`, where the log takes over.
    /// `visit` gets each archived delivery that may link a covered message to an uncovered one (D3).
    pub(crate) fn plan_replay(
        &self,
        cursor: &Cursor,
        floor: Cursor,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<Replay> {
        let rebuild_count = self.rebuild_count.load(Ordering::SeqCst);
        for (generation, start, limit) in self.get_layout()?.list_spans(floor) {
            let numbers = self.find_chunk(generation, |end| !cursor.includes(&end.to_cursor()))?
                ..=generation.last_number;
            let end = generation.end.to_cursor();
            for number in numbers.clone() {
                let chunk = self.load_chunk(number)?;
                chunk.index.list_deliveries_with_duplicates().for_each(|delivery| visit(delivery));
                let passed = chunk.header.generation.end.to_cursor();
                if cursor
                    .entries()
                    .all(|id| passed.get(id.sender) >= id.sequence.min(end.get(id.sender)))
                {
                    break;
                }
            }
            if cursor.includes(&start) {
                return Ok(Replay { numbers, limit, rebuild_count });
            }
        }
        Err(StorageError::Deleted)
    }

    /// Whether an index has been rebuilt since `replay` was planned.
    pub(crate) fn is_outdated(&self, replay: &Replay) -> bool {
        replay.rebuild_count != self.rebuild_count.load(Ordering::SeqCst)
    }

    /// D1: visits the producer runs that overlap `numbers`, newest chunk first, until `visit`
    /// returns true. Returns whether it did.
    pub(crate) fn search_runs(
        &self,
        producer: ProducerKey,
        numbers: &RangeInclusive<u64>,
        mut visit: impl FnMut(Arc<Chunk>, Vec<(Arc<Delivery>, ProducerRun)>) -> Result<bool>,
    ) -> Result<bool> {
        let hash = ProducerHash::new(&self.committee.digest().0, producer);
        let (mut number, mut read_count) = (self.get_layout()?.last_number, 0);
        while number > 0 && read_count < MAX_PRODUCER_SEARCH_CHUNKS {
            read_count += 1;
            let header = self.load_header(number)?;
            if header.as_ref().is_some_and(|it| !it.producers.may_contain(hash, numbers)) {
                number = get_parent_number(number);
                continue;
            }
            if header.is_some()
                && let chunk = self.load_chunk(number)?
                && visit(chunk.clone(), chunk.index.find_runs(hash, numbers))?
            {
                return Ok(true);
            }
            number -= 1;
        }
        Ok(false)
    }

    /// The number of the generation's first chunk at whose end the monotonic predicate `is_reached`
    /// holds, or else of its last chunk. A lost index matters only if it is the result's.
    fn find_chunk(
        &self,
        generation: &Generation,
        is_reached: impl Fn(&LogProgress) -> bool,
    ) -> Result<u64> {
        let (mut low, mut high) = (generation.first_number, generation.last_number);
        while low < high {
            let middle = low.midpoint(high);
            let header = (middle..=high).find_map(|number| self.load_header(number).transpose());
            match header.transpose()? {
                Some(header) if !is_reached(&header.generation.end) => {
                    low = header.generation.last_number + 1
                }
                Some(header) if !is_reached(&header.start) => {
                    return Ok(header.generation.last_number);
                }
                _ => high = middle,
            }
        }
        Ok(high)
    }
}
