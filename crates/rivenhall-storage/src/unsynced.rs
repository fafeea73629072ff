//! B11: the deliveries that subscribers may read from memory, until their commits have ended.
//!
//! They form one more segment after the active one, which only a [live](crate::StoreReader::to_live)
//! reader sees.

use std::collections::VecDeque;
use std::sync::Arc;

use rivenhall_protocol::{Cursor, LogIndex, Record, VerifiedBatch};

use crate::identity::Salt;
use crate::index::{IndexedDelivery, SegmentIndex};
use crate::store::estimate_batch_bytes;
use crate::summary::LogProgress;

#[derive(Default)]
pub(crate) struct UnsyncedLog {
    /// Covers what subscribers may read.
    pub(crate) reported: Cursor,
    /// The deliveries after the committed ones, if there is any, and the progress at their end.
    pub(crate) segment: Option<(SegmentIndex, LogProgress)>,
    /// In log order.
    batches: VecDeque<(LogIndex, Arc<VerifiedBatch>)>,
    /// Of `batches`.
    pub(crate) size_bytes: usize,
}

impl UnsyncedLog {
    /// `records` must have every batch and delivery after the `committed` and the earlier ones.
    pub(crate) fn append_records(
        &mut self,
        records: Vec<(LogIndex, Record)>,
        committed: &LogProgress,
        salt: Salt,
    ) {
        for (index, record) in records.into_iter().filter(|it| it.0 > committed.last_index) {
            match record {
                Record::Batch(batch) => {
                    self.size_bytes += estimate_batch_bytes(&batch);
                    self.batches.push_back((index, batch));
                }
                Record::Delivery(delivery) => {
                    let entry = IndexedDelivery { index, delivery: Arc::new(delivery) };
                    self.append_delivery(entry, committed, salt);
                }
                Record::Confirmation(ids) => self.reported.extend(ids),
                _ => {}
            }
        }
    }

    fn append_delivery(&mut self, entry: IndexedDelivery, committed: &LogProgress, salt: Salt) {
        let create_segment =
            || (SegmentIndex::new(committed.next_index(), salt), committed.clone());
        let (index, progress) = self.segment.get_or_insert_with(create_segment);
        progress.add_delivery(&entry);
        index.add_unwritten_delivery(entry);
    }

    pub(crate) fn remove_committed(&mut self, committed: &LogProgress, salt: Salt) {
        while let Some((_, batch)) = self.batches.pop_front_if(|it| it.0 <= committed.last_index) {
            self.size_bytes -= estimate_batch_bytes(&batch);
        }
        if let Some((index, _)) = self.segment.take() {
            for entry in index.list_deliveries(committed.next_index()) {
                self.append_delivery(entry.clone(), committed, salt);
            }
        }
    }

    pub(crate) fn get_batch(&self, index: LogIndex) -> Option<Arc<VerifiedBatch>> {
        let position = self.batches.binary_search_by_key(&index, |it| it.0).ok()?;
        Some(self.batches[position].1.clone())
    }
}
