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

impl State {
    /// Moves the oldest batches to `evicted`, until the others have at most `max_bytes`.
    fn evict_batches(&mut self, max_bytes: usize, evicted: &mut Vec<Arc<VerifiedBatch>>) {
        while self.size_bytes > max_bytes
            && let Some((oldest, oldest_bytes)) = self.batches.pop_front()
        {
            self.indexes.pop_front();
            self.size_bytes -= oldest_bytes;
            evicted.push(oldest);
        }
    }
}

impl RecentBatches {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, state: Mutex::default() }
    }

    pub(crate) fn get_batch(&self, index: LogIndex) -> Option<Arc<VerifiedBatch>> {
        let state = self.state.lock();
        Some(state.batches[state.indexes.binary_search(&index).ok()?].0.clone())
    }

    /// Leaves `size_bytes` of the capacity to newer batches that are not committed yet.
    pub(crate) fn reserve_bytes(&self, size_bytes: usize) {
        let (mut evicted, max_bytes) = (Vec::new(), self.capacity_bytes.saturating_sub(size_bytes));
        self.state.lock().evict_batches(max_bytes, &mut evicted);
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
            state.evict_batches(self.capacity_bytes.saturating_sub(size_bytes), &mut evicted);
            state.indexes.push_back(index);
            state.batches.push_back((batch, size_bytes));
            state.size_bytes += size_bytes;
        }
    }
}
