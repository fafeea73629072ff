//! Subscriptions: deliveries in local order from a cursor on, with one copy of each duplicate (D3).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rivenhall_protocol::{Cursor, Delivery, LogIndex, MessageId, NodeId, Sequence, VerifiedBatch};

use super::StoreReader;
use crate::archive::{Chunk, Replay};
use crate::error::{Result, StorageError, ignore_deleted};
use crate::index::IndexedDelivery;
use crate::summary::ChainProgress;

#[derive(Clone, Debug)]
pub struct DeliveredBatch {
    pub batch: Arc<VerifiedBatch>,
    /// The indexes of the messages to show, ascending. The others are duplicates, or are covered
    /// by the starting cursor. It may be empty; the cursor advances nevertheless.
    pub visible: Vec<Range<usize>>,
}

impl DeliveredBatch {
    pub fn is_visible(&self, message_index: usize) -> bool {
        let skipped_count = self.visible.partition_point(|range| range.end <= message_index);
        self.visible.get(skipped_count).is_some_and(|range| range.contains(&message_index))
    }

    /// The batch's last message, visible or not.
    pub fn last_id(&self) -> MessageId {
        let header = self.batch.header();
        MessageId { sender: header.sender, sequence: header.last_sequence() }
    }
}

/// A position in the log. It holds no batch, so a stalled subscriber costs no queue.
pub struct Subscription {
    reader: StoreReader,
    cursor: Cursor,
    source: Source,
    /// The source has no delivery to show before this index.
    next_index: LogIndex,
    /// By chain, the ascending and disjoint sequence ranges of the originals of which the cursor
    /// covered another copy when the source was chosen.
    seen_originals: BTreeMap<NodeId, Vec<Range<u64>>>,
}

enum Source {
    Unknown,
    Log,
    Archive(Replay),
}

/// The result of one read.
struct Page<'a> {
    batches: &'a mut Vec<DeliveredBatch>,
    remaining_bytes: usize,
}

impl StoreReader {
    /// Returns `None` until everything that `cursor` covers is delivered, since only then are the
    /// duplicates of those messages known (D3). If a later message is deleted, this or a read
    /// fails with [`StorageError::Deleted`](crate::StorageError).
    pub fn subscribe(&self, cursor: Cursor) -> Result<Option<Subscription>> {
        if self.store.archive.get().is_none() {
            self.check_floor(&cursor)?;
        }
        let mut subscription = Subscription {
            reader: self.clone(),
            cursor,
            source: Source::Unknown,
            next_index: LogIndex(0),
            seen_originals: BTreeMap::new(),
        };
        Ok(subscription.choose_source()?.then_some(subscription))
    }

    fn find_first_uncovered(&self, cursor: &Cursor) -> Result<LogIndex> {
        self.check_floor(cursor)?;
        self.query_index(
            |progress| !cursor.includes(&progress.to_cursor()),
            |segment| {
                (self.store.committee.node_ids())
                    .filter_map(|node| {
                        segment.find_delivery(node, |chain| chain.sequence > cursor.get(node))
                    })
                    .map(|entry| entry.index)
                    .min()
                    .unwrap_or(segment.get_end().index)
            },
        )
    }

    /// Below the floor, batches may be deleted (G1) and duplicates may not be linked (G5).
    fn check_floor(&self, cursor: &Cursor) -> Result<()> {
        if cursor.includes(&self.get_floor_cursor()) { Ok(()) } else { Err(StorageError::Deleted) }
    }

    /// Visits the deliveries in the log that may link a covered message to an uncovered one. An
    /// original is delivered before its duplicates, so there is none in a covered segment.
    fn visit_links(&self, cursor: &Cursor, mut visit: impl FnMut(&Delivery)) -> Result<()> {
        let segments = self.list_segments(|summary| {
            summary.first_duplicates.iter().any(|&id| cursor.covers(id))
                && !cursor.includes(&summary.progress.to_cursor())
        });
        for first_index in segments {
            let deliveries = self.query_index_at(first_index, |segment| {
                Vec::from_iter(segment.list_deliveries_with_duplicates().cloned())
            });
            ignore_deleted(deliveries)?.iter().flatten().for_each(|delivery| visit(delivery));
        }
        Ok(())
    }
}

impl Subscription {
    /// Covers the starting cursor and every batch returned so far.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// Returns the next batches, stopping once their bodies reach `max_bytes`. The result is empty
    /// only if the subscription is current. An error skips nothing.
    pub fn read_next(&mut self, max_bytes: usize) -> Result<Vec<DeliveredBatch>> {
        let mut batches = Vec::new();
        match self.read_batches(max_bytes, &mut batches) {
            Err(error) if batches.is_empty() => Err(error),
            // The next call starts at the batch that failed, and reports the error.
            _ => Ok(batches),
        }
    }

    /// Returns the next batch without passing it, for a reader that may take only a part.
    pub fn peek_next(&mut self) -> Result<Option<DeliveredBatch>> {
        let cursor = self.cursor.clone();
        // A read that stops at its limit leaves `next_index` at its last batch.
        let batch = self.read_next(0)?.pop();
        self.cursor = cursor;
        Ok(batch)
    }

    /// Passes the messages up to `id`, which is in the batch that [`Self::peek_next`] returned.
    pub fn advance(&mut self, id: MessageId) {
        self.cursor.advance(id);
    }

    /// Returns false if the node has not delivered everything that the cursor covers.
    fn choose_source(&mut self) -> Result<bool> {
        let Self { reader, cursor, .. } = &*self;
        if !reader.get_delivered_cursor().includes(cursor) {
            return Ok(false);
        }
        let mut originals = BTreeMap::<_, Vec<_>>::new();
        let mut add_links = |delivery: &Delivery| {
            for run in &delivery.duplicates {
                let first = MessageId { sender: delivery.chain, sequence: run.first_sequence };
                let covered_count = count_covered(cursor, first, run.count);
                if covered_count > count_covered(cursor, run.original, run.count) {
                    let range = to_range(run.original.sequence, covered_count);
                    originals.entry(run.original.sender).or_default().push(range);
                }
            }
        };
        // The log is first: the links that it deletes meanwhile are then read from the archive.
        reader.visit_links(cursor, &mut add_links)?;
        (self.source, self.next_index) = match ignore_deleted(reader.find_first_uncovered(cursor))?
        {
            Some(index) => (Source::Log, index),
            None => {
                let (archive, floor) = (reader.store.get_archive()?, reader.get_floor_cursor());
                (Source::Archive(archive.plan_replay(cursor, floor, add_links)?), LogIndex(0))
            }
        };
        originals.values_mut().for_each(merge_ranges);
        self.seen_originals = originals;
        Ok(true)
    }

    fn read_batches(&mut self, max_bytes: usize, batches: &mut Vec<DeliveredBatch>) -> Result<()> {
        let mut page = Page { batches, remaining_bytes: max_bytes.max(1) };
        let mut may_retry = true;
        while page.remaining_bytes > 0 {
            match &self.source {
                Source::Unknown => {
                    if !self.choose_source()? {
                        break;
                    }
                }
                Source::Archive(replay) if self.cursor.includes(&replay.limit) => {
                    self.source = Source::Unknown
                }
                Source::Archive(replay) => self.read_chunk(replay.clone(), &mut page)?,
                Source::Log => match self.read_log(&mut page) {
                    // The floor has passed the subscription.
                    Err(StorageError::Deleted)
                        if self.reader.check_floor(&self.cursor).is_err()
                            || std::mem::take(&mut may_retry) =>
                    {
                        self.source = Source::Unknown
                    }
                    result => return result,
                },
            }
        }
        Ok(())
    }

    fn read_log(&mut self, page: &mut Page) -> Result<()> {
        let last_index = self.reader.store.catalog.read().progress.last_index;
        while self.next_index <= last_index && page.remaining_bytes > 0 {
            let (entries, end_index) = self.reader.list_deliveries(self.next_index)?;
            if self.read_deliveries(entries.iter(), None, page)? {
                self.next_index = end_index;
            }
        }
        Ok(())
    }

    fn read_chunk(&mut self, mut replay: Replay, page: &mut Page) -> Result<()> {
        let number = replay.numbers.next().ok_or(StorageError::Deleted)?;
        let chunk = self.reader.store.get_archive()?.load_chunk(number)?;
        let entries = chunk.index.list_deliveries(self.next_index).iter();
        let entries = entries.filter(|entry| replay.limit.covers(get_last_id(&entry.delivery)));
        if self.read_deliveries(entries, Some(&chunk), page)? {
            (self.source, self.next_index) = (Source::Archive(replay), LogIndex(0));
        }
        Ok(())
    }

    /// Returns false if `page` is full.
    fn read_deliveries<'a>(
        &mut self,
        entries: impl Iterator<Item = &'a IndexedDelivery>,
        chunk: Option<&Arc<Chunk>>,
        page: &mut Page,
    ) -> Result<bool> {
        for IndexedDelivery { index, delivery } in entries {
            self.next_index = *index;
            // This also skips empty batches.
            if self.cursor.covers(get_last_id(delivery)) {
                continue;
            }
            if delivery.is_skip() {
                return Err(StorageError::Deleted);
            }
            let batch =
                self.reader.open_delivery_in(chunk.cloned(), delivery.clone()).load_batch()?;
            page.remaining_bytes = page.remaining_bytes.saturating_sub(batch.body().len());
            page.batches.push(DeliveredBatch { batch, visible: self.compute_visible(delivery) });
            self.cursor.advance(get_last_id(delivery));
            if page.remaining_bytes == 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn compute_visible(&self, delivery: &Delivery) -> Vec<Range<usize>> {
        let sequences = to_range(delivery.first_sequence, delivery.message_count);
        let seen = self.seen_originals.get(&delivery.chain).map_or(&[][..], Vec::as_slice);
        let seen = seen[seen.partition_point(|range| range.end <= sequences.start)..]
            .iter()
            .take_while(|range| range.start < sequences.end);
        // An original is uncovered only if it is beyond the limit of a replay. The next source then
        // has it as the duplicate.
        let duplicates = delivery.duplicates.iter().map(|run| {
            to_range(run.first_sequence, count_covered(&self.cursor, run.original, run.count))
        });
        let mut hidden: Vec<_> = duplicates.chain(seen.cloned()).collect();
        merge_ranges(&mut hidden);

        let mut visible = Vec::new();
        let mut start = self.cursor.get(delivery.chain).0 + 1;
        for range in hidden.into_iter().chain(std::iter::once(sequences.end..sequences.end)) {
            if start < range.start {
                visible.push(
                    (start - sequences.start) as usize..(range.start - sequences.start) as usize,
                );
            }
            start = start.max(range.end);
        }
        visible
    }
}

fn get_last_id(delivery: &Delivery) -> MessageId {
    MessageId { sender: delivery.chain, sequence: ChainProgress::from(delivery).sequence }
}

/// How many of the `count` messages from `first` on `cursor` covers.
fn count_covered(cursor: &Cursor, first: MessageId, count: u32) -> u32 {
    (cursor.get(first.sender).0 + 1).saturating_sub(first.sequence.0).min(count.into()) as u32
}

fn to_range(first: Sequence, count: u32) -> Range<u64> {
    first.0..first.0 + u64::from(count)
}

/// Sorts `ranges` and joins those that overlap or touch.
fn merge_ranges(ranges: &mut Vec<Range<u64>>) {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|later, earlier| {
        let is_joined = later.start <= earlier.end;
        if is_joined {
            earlier.end = earlier.end.max(later.end);
        }
        is_joined
    });
}
