//! What one client has read or had certified: the default `after` of its publishes.

use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{Cursor, MessageId};

/// Clones share one cursor. It covers only certified messages, so every node delivers them (P1).
#[derive(Clone, Default)]
pub(crate) struct ObservedCursor(Arc<Mutex<Cursor>>);

impl ObservedCursor {
    pub(crate) fn get_snapshot(&self) -> Cursor {
        self.0.lock().clone()
    }

    pub(crate) fn covers_all(&self, ids: &[MessageId]) -> bool {
        let cursor = self.0.lock();
        ids.iter().all(|&id| cursor.covers(id))
    }

    /// Call this before the application can see `ids`.
    pub(crate) fn extend(&self, ids: impl IntoIterator<Item = MessageId>) {
        self.0.lock().extend(ids);
    }
}
