//! Subscriptions: deliveries in local order from a cursor on, with one copy of each duplicate (D3).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rivenhall_protocol::{Cursor, Delivery, LogIndex, MessageId, NodeId, Sequence, VerifiedBatch};

use super::StoreReader;
use crate::error::{Result, StorageError, ignore_deleted};
use crate::index::IndexedDelivery;
use crate::summary::ChainProgress;

/// Copying this many references holds the catalog's lock for a few microseconds.
const MAX_DELIVERIES_PER_QUERY: usize = 256;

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
    /// `cursor` covers every delivery before this index.
    next_index: LogIndex,
    /// By chain, the ascending and disjoint sequence ranges of the originals of which the starting
    /// cursor covers another copy.
    seen_originals: BTreeMap<NodeId, Vec<Range<u64>>>,
}

impl StoreReader {
    /// Returns `None` until everything that `cursor` covers is delivered, since only then are the
    /// duplicates of those messages known (D3). If a later message is deleted, this or a read
    /// fails with [`StorageError::Deleted`](crate::StorageError).
    pub fn subscribe(&self, cursor: Cursor) -> Result<Option<Subscription>> {
        // G5: duplicates within a snapshot are not linked.
        if !cursor.includes(&self.store.catalog.read().progress.get_snapshot_cursor()) {
            return Err(StorageError::Deleted);
        }
        if !self.get_delivered_cursor().includes(&cursor) {
            return Ok(None);
        }
        let next_index = self.find_first_uncovered(&cursor)?;
        let seen_originals = self.collect_seen_originals(&cursor, next_index)?;
        Ok(Some(Subscription { reader: self.clone(), cursor, next_index, seen_originals }))
    }

    fn find_first_uncovered(&self, cursor: &Cursor) -> Result<LogIndex> {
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

    /// An original is delivered before its duplicates, so links before `start` lead only to
    /// messages that `cursor` covers.
    fn collect_seen_originals(
        &self,
        cursor: &Cursor,
        start: LogIndex,
    ) -> Result<BTreeMap<NodeId, Vec<Range<u64>>>> {
        let segments = self.list_segments(|summary| {
            summary.progress.last_index >= start
                && summary.first_duplicates.iter().any(|&id| cursor.covers(id))
        });
        let mut originals = BTreeMap::<_, Vec<_>>::new();
        for first_index in segments {
            let deliveries: Vec<_> = self.query_index_at(first_index, |segment| {
                segment.list_deliveries_with_duplicates().cloned().collect()
            })?;
            for delivery in deliveries {
                let first_uncovered = cursor.get(delivery.chain).0 + 1;
                for run in &delivery.duplicates {
                    let covered_count =
                        first_uncovered.saturating_sub(run.first_sequence.0).min(run.count.into());
                    let range = run.original.sequence.0..run.original.sequence.0 + covered_count;
                    if covered_count > 0 && range.end - 1 > cursor.get(run.original.sender).0 {
                        originals.entry(run.original.sender).or_default().push(range);
                    }
                }
            }
        }
        originals.values_mut().for_each(merge_ranges);
        Ok(originals)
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

    fn read_batches(&mut self, max_bytes: usize, batches: &mut Vec<DeliveredBatch>) -> Result<()> {
        let last_index = self.reader.store.catalog.read().progress.last_index;
        let mut body_bytes = 0;
        while self.next_index <= last_index {
            let Some((entries, end_index)) = ignore_deleted(self.list_next_deliveries())? else {
                // This fails unless the cursor covers every message of the deleted segments.
                self.next_index = self.reader.find_first_uncovered(&self.cursor)?;
                continue;
            };
            for IndexedDelivery { index, delivery } in entries {
                self.next_index = index;
                let sequence = ChainProgress::from(delivery.as_ref()).sequence;
                let last_id = MessageId { sender: delivery.chain, sequence };
                // This also skips empty batches.
                if self.cursor.covers(last_id) {
                    continue;
                }
                if delivery.is_skip() {
                    return Err(StorageError::Deleted);
                }
                let batch = self.reader.load_batch(delivery.batch)?;
                body_bytes += batch.body().len();
                batches.push(DeliveredBatch { batch, visible: self.compute_visible(&delivery) });
                self.cursor.advance(last_id);
                if body_bytes >= max_bytes {
                    return Ok(());
                }
            }
            self.next_index = end_index;
        }
        Ok(())
    }

    /// Returns deliveries of one segment from `next_index` on, and the index at which to continue.
    fn list_next_deliveries(&self) -> Result<(Vec<IndexedDelivery>, LogIndex)> {
        self.reader.query_index_at(self.next_index, |segment| {
            let entries = segment.list_deliveries(self.next_index);
            let (taken, remaining) = entries.split_at(entries.len().min(MAX_DELIVERIES_PER_QUERY));
            (taken.to_vec(), remaining.first().map_or(segment.get_end().index, |entry| entry.index))
        })
    }

    fn compute_visible(&self, delivery: &Delivery) -> Vec<Range<usize>> {
        let to_range = |first: Sequence, count: u32| first.0..first.0 + u64::from(count);
        let sequences = to_range(delivery.first_sequence, delivery.message_count);
        let seen = self.seen_originals.get(&delivery.chain).map_or(&[][..], Vec::as_slice);
        let seen = seen[seen.partition_point(|range| range.end <= sequences.start)..]
            .iter()
            .take_while(|range| range.start < sequences.end);
        // A later copy is always hidden: its original is covered, shown, or hidden as seen.
        let duplicates =
            delivery.duplicates.iter().map(|run| to_range(run.first_sequence, run.count));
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
