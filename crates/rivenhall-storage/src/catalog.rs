//! The committed part of the log as readers see it: sealed summaries and the active index.

use std::sync::Arc;

use rivenhall_protocol::{Delivery, LogIndex};

use crate::identity::{Identity, Salt};
use crate::index::SegmentIndex;
use crate::summary::{LogProgress, SegmentSummary};

pub(crate) const FIRST_INDEX: LogIndex = LogIndex(1);

pub(crate) struct Catalog {
    salt: Salt,
    /// In log order.
    pub(crate) sealed: Vec<Arc<SegmentSummary>>,
    pub(crate) active: SegmentIndex,
    pub(crate) progress: LogProgress,
    /// The size of the sealed segments and their index files.
    sealed_bytes: u64,
    pub(crate) checkpoint_bytes: u64,
}

impl Catalog {
    pub(crate) fn new(salt: Salt) -> Self {
        Self {
            salt,
            sealed: Vec::new(),
            active: SegmentIndex::new(FIRST_INDEX, salt),
            progress: LogProgress::default(),
            sealed_bytes: 0,
            checkpoint_bytes: 0,
        }
    }

    pub(crate) fn add_record(&mut self, record_bytes: u64, delivery: Option<Delivery>) {
        self.progress.add_record(delivery.as_ref());
        self.active.add_record(record_bytes, delivery);
    }

    /// Returns the summary of the active segment and the content of its index file.
    pub(crate) fn encode_active_index(&self) -> (SegmentSummary, Vec<u8>) {
        let summary = self.active.summarize(self.progress.clone());
        let content = self.active.encode_file(&summary);
        (summary, content)
    }

    /// Replaces the active segment with `summary` and an empty successor. Returns its index.
    pub(crate) fn seal_segment(
        &mut self,
        summary: SegmentSummary,
        index_file_bytes: u64,
    ) -> SegmentIndex {
        self.progress = summary.progress.clone();
        self.sealed_bytes += summary.segment_bytes + index_file_bytes;
        self.sealed.push(Arc::new(summary));
        let successor = SegmentIndex::new(LogIndex(self.progress.last_index.0 + 1), self.salt);
        std::mem::replace(&mut self.active, successor)
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        Identity::ENCODED_BYTES
            + self.checkpoint_bytes
            + self.sealed_bytes
            + self.active.get_end().offset
    }
}
