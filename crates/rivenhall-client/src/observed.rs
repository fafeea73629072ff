//! What one client has read or had certified: the default `after` of its publishes.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rivenhall_protocol::{Cursor, MessageId};

/// Clones share one cursor.
#[derive(Clone, Default)]
pub(crate) struct ObservedCursor(Arc<Mutex<Observations>>);

#[derive(Default)]
struct Observations {
    /// Covers only certified messages, so every node delivers them (P1).
    confirmed: Cursor,
    /// What the application read before each open subscription. These messages may not exist.
    starting_cursors: Vec<Weak<Cursor>>,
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

    /// Publishes follow `cursor` until the result is dropped.
    pub(crate) fn register_starting_cursor(&self, cursor: Cursor) -> Arc<Cursor> {
        let (cursor, mut observations) = (Arc::new(cursor), self.0.lock());
        observations.starting_cursors.retain(|it| it.strong_count() > 0);
        observations.starting_cursors.push(Arc::downgrade(&cursor));
        cursor
    }

    /// The union of the starting cursors that no node has confirmed yet.
    pub(crate) fn get_unconfirmed(&self) -> Cursor {
        let Observations { confirmed, starting_cursors } = &mut *self.0.lock();
        starting_cursors.retain(|it| it.upgrade().is_some_and(|it| !confirmed.includes(&it)));
        let mut union = Cursor::default();
        starting_cursors.iter().filter_map(Weak::upgrade).for_each(|it| union.merge(&it));
        union
    }
}
