//! The cursor at a time of this node's own wall clock. No sender's timestamp affects it.
//!
//! A cursor passes a delivery only if that one or a later one is known to precede the time. So a
//! delivery without a time, as in released data, may be shown although it is older.

use rivenhall_protocol::{Cursor, MessageId};

use super::StoreReader;
use super::subscription::get_last_id;
use crate::error::Result;
use crate::index::IndexedDelivery;

pub(crate) struct TimeSearch {
    unix_ms: u64,
    pub(crate) cursor: Cursor,
    /// The ends of the deliveries after `cursor`, whose time is unknown.
    undecided: Cursor,
}

impl TimeSearch {
    pub(crate) fn new(unix_ms: u64) -> Self {
        Self { unix_ms, cursor: Cursor::default(), undecided: Cursor::default() }
    }

    /// Passes deliveries that end with `ids`, and of which the latest has `latest_unix_ms`, unless
    /// that is at or after the time. Returns whether it did.
    pub(crate) fn pass_ids(
        &mut self,
        ids: impl IntoIterator<Item = MessageId>,
        latest_unix_ms: u64,
    ) -> bool {
        if latest_unix_ms == 0 {
            self.undecided.extend(ids);
        } else if latest_unix_ms < self.unix_ms {
            self.cursor.extend(std::mem::take(&mut self.undecided).entries().chain(ids));
        } else {
            return false;
        }
        true
    }

    /// Returns whether it has passed them all.
    pub(crate) fn pass_deliveries(&mut self, entries: &[IndexedDelivery]) -> bool {
        entries.iter().all(|IndexedDelivery { delivery, .. }| {
            let ids = delivery.snapshot_cursor.iter().flatten().copied();
            self.pass_ids(ids.chain([get_last_id(delivery)]), delivery.delivered_unix_ms)
        })
    }
}

impl StoreReader {
    /// A cursor that covers no message that this node has delivered at or after `unix_ms`.
    pub fn find_cursor_at(&self, unix_ms: u64) -> Result<Cursor> {
        let mut cursor = self.find_logged_cursor_at(unix_ms)?;
        if self.store.archive.get().is_some() && !cursor.includes(&self.get_floor_cursor()) {
            cursor.merge(&self.get_archive()?.find_cursor_at(unix_ms)?);
        }
        Ok(cursor.intersect(&self.get_delivered_cursor()))
    }

    fn find_logged_cursor_at(&self, unix_ms: u64) -> Result<Cursor> {
        let catalog = self.store.catalog.read();
        let (manifest, sealed) = (catalog.manifest.clone(), catalog.sealed.clone());
        let (mut start, mut end) = (catalog.active.first_index(), catalog.progress.last_index);
        drop(catalog);
        let mut search = TimeSearch::new(unix_ms);
        let deleted_unix_ms = manifest.deleted_unix_ms.map_or(0, u64::from);
        if !search.pass_ids(manifest.deleted.to_floor_cursor().entries(), deleted_unix_ms) {
            return Ok(search.cursor);
        }
        for summary in sealed {
            let latest_unix_ms = summary.latest_unix_ms.map_or(0, u64::from);
            if !search.pass_ids(summary.progress.to_floor_cursor().entries(), latest_unix_ms) {
                (start, end) = (summary.first_index, summary.progress.last_index);
                break;
            }
        }
        while start <= end {
            let (entries, next_index) = self.list_deliveries(start)?;
            if !search.pass_deliveries(&entries) {
                break;
            }
            start = next_index;
        }
        Ok(search.cursor)
    }
}
