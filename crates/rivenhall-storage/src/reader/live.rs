//! B11: what a reader sees beyond the committed records.

use std::sync::Arc;

use rivenhall_protocol::{Cursor, Delivery, LogIndex, Record, VerifiedBatch};

use super::StoreReader;
use super::subscription::get_last_id;
use crate::catalog::Catalog;
use crate::index::SegmentIndex;
use crate::summary::LogProgress;

impl StoreReader {
    /// A reader for subscribers. It also sees the records of [`Self::show_unsynced`].
    pub fn to_live(&self) -> Self {
        Self { is_live: true, ..self.clone() }
    }

    /// Takes every result of `Replica::poll_reported_records`, in order.
    pub fn show_unsynced(&self, records: Vec<(LogIndex, Record)>) {
        let mut catalog = self.store.catalog.write();
        let Catalog { unsynced, progress, .. } = &mut *catalog;
        unsynced.append_records(records, progress, self.store.identity.salt);
        let size_bytes = unsynced.size_bytes;
        drop(catalog);
        // These batches are the newest that subscribers read, so they count against the same cache.
        self.store.recent_batches.reserve_bytes(size_bytes);
    }

    pub(super) fn get_unsynced_segment<'a>(
        &self,
        catalog: &'a Catalog,
    ) -> Option<&'a (SegmentIndex, LogProgress)> {
        catalog.unsynced.segment.as_ref().filter(|_| self.is_live)
    }

    /// A batch moves from there to the log, so look for it there first.
    pub(super) fn get_unsynced_batch(&self, index: LogIndex) -> Option<Arc<VerifiedBatch>> {
        self.is_live.then(|| self.store.catalog.read().unsynced.get_batch(index))?
    }

    /// The end of the log as this reader sees it.
    pub(super) fn get_progress<'a>(&self, catalog: &'a Catalog) -> &'a LogProgress {
        self.get_unsynced_segment(catalog).map_or(&catalog.progress, |(_, progress)| progress)
    }

    pub(super) fn get_shown_cursor(&self, catalog: &Catalog) -> Cursor {
        let mut cursor =
            catalog.early.clip_cursor(&catalog.confirmed, catalog.progress.to_cursor());
        if self.is_live {
            cursor.merge(&catalog.unsynced.reported);
        }
        cursor
    }

    /// Whether subscribers may see `delivery`.
    pub(super) fn is_shown(&self, delivery: &Delivery) -> bool {
        let (catalog, id) = (self.store.catalog.read(), get_last_id(delivery));
        catalog.early.covers(id)
            || catalog.confirmed.covers(id)
            || (self.is_live && catalog.unsynced.reported.covers(id))
    }
}
