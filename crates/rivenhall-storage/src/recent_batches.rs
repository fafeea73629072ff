//! The newest batches of the log, in memory.
//!
//! They are evicted in log order. If reads counted as uses, a lagging subscriber would keep the
//! batches that it has read and evict those that it needs next.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{LogIndex, VerifiedBatch};

use crate::store::estimate_batch_bytes;

pub(crate) struct RecentBatches {
    capacity_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Ascending. Apart from `batches`, so that a search reads few cache lines.
    indexes: VecDeque<LogIndex>,
    /// Each with its size in bytes.
    batches: VecDeque<(Arc<VerifiedBatch>, usize)>,
    size_bytes: usize,
}

impl RecentBatches {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, state: Mutex::default() }
    }

    pub(crate) fn get_batch(&self, index: LogIndex) -> Option<Arc<VerifiedBatch>> {
        let state = self.state.lock();
        Some(state.batches[state.indexes.binary_search(&index).ok()?].0.clone())
    }

    /// `batches` must continue the log. The newest stays even if it alone exceeds the capacity.
    pub(crate) fn append_batches(
        &self,
        batches: impl Iterator<Item = (LogIndex, Arc<VerifiedBatch>)>,
    ) {
        // Declared before the guard, so that batches are deallocated after the lock is released.
        let mut evicted = Vec::new();
        let mut state = self.state.lock();
        for (index, batch) in batches {
            let size_bytes = estimate_batch_bytes(&batch);
            while state.size_bytes + size_bytes > self.capacity_bytes
                && let Some((oldest, oldest_bytes)) = state.batches.pop_front()
            {
                state.indexes.pop_front();
                state.size_bytes -= oldest_bytes;
                evicted.push(oldest);
            }
            state.indexes.push_back(index);
            state.batches.push_back((batch, size_bytes));
            state.size_bytes += size_bytes;
        }
    }
}
