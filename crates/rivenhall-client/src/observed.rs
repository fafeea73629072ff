//! What one client has read or had certified: the default `after` of its publishes.

use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{Cursor, MessageId};

/// Clones share one cursor.
#[derive(Clone, Default)]
pub(crate) struct ObservedCursor(Arc<Mutex<Observations>>);

#[derive(Default)]
struct Observations {
    /// Covers only certified messages, so every node delivers them (P1).
    confirmed: Cursor,
    /// What the application read before its subscriptions. These messages may not exist.
    starting_cursor: Cursor,
}

impl ObservedCursor {
    pub(crate) fn get_snapshot(&self) -> Cursor {
        self.0.lock().confirmed.clone()
    }

    pub(crate) fn covers_all(&self, ids: &[MessageId]) -> bool {
        let observations = self.0.lock();
        ids.iter().all(|&id| observations.confirmed.covers(id))
    }

    /// Call this before the application can see `ids`.
    pub(crate) fn extend(&self, ids: impl IntoIterator<Item = MessageId>) {
        self.0.lock().confirmed.extend(ids);
    }

    /// All later publishes follow `cursor`, whatever becomes of its subscription.
    pub(crate) fn register_starting_cursor(&self, cursor: &Cursor) {
        self.0.lock().starting_cursor.merge(cursor);
    }

    /// The entries of the starting cursors that no node has confirmed yet.
    pub(crate) fn get_unconfirmed(&self) -> Cursor {
        let Observations { confirmed, starting_cursor } = &*self.0.lock();
        starting_cursor.entries().filter(|&id| !confirmed.covers(id)).collect()
    }
}
