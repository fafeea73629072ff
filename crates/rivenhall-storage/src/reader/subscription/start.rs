//! The creation of a subscription, and the queries that find where and with which links it starts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use rivenhall_protocol::{Cursor, Delivery, DuplicateRun, LogIndex, MessageId, NodeId, Position};

use super::duplicates::{count_covered, list_links};
use super::{Source, Subscription, get_last_id};
use crate::archive::Replay;
use crate::error::{Result, StorageError, ignore_deleted};
use crate::reader::legacy::copy_horizon::{CopyHorizons, has_confirmed_cut};
use crate::reader::{Medium, StoreReader};
use crate::summary::ChainProgress;

impl StoreReader {
    /// Returns `None` until everything that `cursor` covers is delivered, since only then are the
    /// duplicates of those messages known (D3). If a later message is deleted, this or a read
    /// fails with [`StorageError::Deleted`](crate::StorageError).
    pub fn subscribe(&self, cursor: Cursor) -> Result<Option<Subscription>> {
        self.subscribe_until(cursor, None)
    }

    /// Like [`Self::subscribe`], but shows only the messages of which `until` covers a copy.
    pub fn subscribe_until(
        &self,
        cursor: Cursor,
        until: Option<&Cursor>,
    ) -> Result<Option<Subscription>> {
        if self.store.archive.get().is_none() {
            self.check_floor(&cursor)?;
        }
        let mut subscription = self.create_subscription(cursor, until);
        Ok(subscription.choose_source()?.then_some(subscription))
    }

    /// G4: whether the node is short of space until its consumers or its archive advance.
    pub fn is_awaiting_release(&self) -> bool {
        self.store.is_awaiting_release.load(Ordering::Relaxed)
    }

    /// D3: for a `cursor` that a full node cannot reach before its consumer has passed earlier deliveries.
    /// Shows a prefix of what [`Self::subscribe`] will show, which ends for good before the first message
    /// of which the undelivered part of `cursor` may cover a copy. `None` if `cursor` is below the log.
    pub fn subscribe_ahead(&self, cursor: Cursor) -> Result<Option<Subscription>> {
        // Before the links are read, so that they include all of it.
        let delivered = self.get_delivered_cursor();
        if !cursor.includes(&self.get_floor_cursor()) {
            return Ok(None);
        }
        let mut unlinked_chains = BTreeSet::new();
        for id in cursor.entries().filter(|&id| !delivered.covers(id)) {
            if !has_confirmed_cut(id.sender, self)? {
                unlinked_chains.extend(self.store.committee.list_siblings(id.sender));
            }
        }
        let mut subscription =
            Subscription { unlinked_chains, ..self.create_subscription(cursor, None) };
        Ok(ignore_deleted(subscription.open_source())?.map(|()| subscription))
    }

    fn create_subscription(&self, cursor: Cursor, until: Option<&Cursor>) -> Subscription {
        Subscription {
            reader: self.clone(),
            end: until.map(|until| until.entries().chain(cursor.entries()).collect()),
            cursor,
            late_copies: None,
            horizons: CopyHorizons::default(),
            reorder_limit: Cursor::default(),
            awaited_id: None,
            source: Source::Unknown,
            passed_heights: Position::default(),
            next_index: LogIndex(0),
            supplied_batch: None,
            seen_originals: BTreeMap::new(),
            foreign_links: Vec::new(),
            unlinked_chains: BTreeSet::new(),
        }
    }

    /// Like [`Self::subscribe_until`], but returns `None` unless the indexes that it needs are in memory.
    pub fn subscribe_cached(&self, cursor: Cursor, until: Option<&Cursor>) -> Option<Subscription> {
        let reader = Self { slowest_medium: Medium::Memory, ..self.clone() };
        let subscription = reader.subscribe_until(cursor, until).ok()??;
        Some(Subscription { reader: self.clone(), ..subscription })
    }

    /// The first delivery that `limit` covers and `cursor` does not, or else the end of the log.
    pub(super) fn find_first_unread(&self, cursor: &Cursor, limit: &Cursor) -> Result<LogIndex> {
        let chains =
            Vec::from_iter(limit.entries().filter(|&id| !cursor.covers(id)).map(|id| id.sender));
        let is_unread = |chain, progress: ChainProgress| progress.sequence > cursor.get(chain);
        self.query_index(
            |progress| chains.iter().any(|&chain| is_unread(chain, progress.get_chain(chain))),
            |segment| {
                let find_entry = |&chain| segment.find_delivery(chain, |it| is_unread(chain, it));
                let indexes = chains.iter().filter_map(find_entry).map(|entry| entry.index);
                indexes.min().unwrap_or(segment.get_end().index)
            },
        )
    }

    /// What a read of the log from `cursor` passes, in log order. G5: a skip confirms deliveries without
    /// what they must follow, so a read from before a snapshot omits none, and ends at an unconfirmed one.
    pub(super) fn get_read_limit(&self, cursor: &Cursor) -> Cursor {
        let catalog = self.store.catalog.read();
        if cursor.includes(&catalog.progress.get_snapshot_cursor()) {
            self.get_shown_cursor(&catalog)
        } else {
            self.get_progress(&catalog).to_cursor()
        }
    }

    /// Below the floor, batches may be deleted (G1) and duplicates may not be linked (G5).
    pub(super) fn check_floor(&self, cursor: &Cursor) -> Result<()> {
        let is_served = cursor.includes(&self.get_floor_cursor())
            || (self.store.archive.get().is_none() && self.is_before_gap(cursor)?);
        if is_served { Ok(()) } else { Err(StorageError::Deleted) }
    }

    /// G5: whether the log has messages between `cursor` and a skip, as that of a restored backup
    /// does. A cursor that covers anything later may cover copies of them that are not linked.
    fn is_before_gap(&self, cursor: &Cursor) -> Result<bool> {
        let catalog = self.store.catalog.read();
        let count = catalog
            .sealed
            .partition_point(|it| cursor.includes(&it.progress.get_snapshot_cursor()));
        let start = catalog.sealed[..count].last().map_or(&catalog.retired, |it| &it.progress);
        let (first_index, mut end) = (start.next_index(), start.to_cursor());
        if !cursor.includes(&catalog.retired.to_floor_cursor()) {
            return Ok(false);
        }
        drop(catalog);
        self.query_index_at(first_index, |index| {
            let deliveries = index.list_deliveries(first_index).iter().map(|it| &it.delivery);
            deliveries
                .take_while(|it| it.snapshot_cursor.iter().flatten().all(|&id| cursor.covers(id)))
                .for_each(|it| end.advance(get_last_id(it)));
        })?;
        Ok(*cursor < end)
    }

    /// D3: the links that the generation of `replay` may lack, because it has at most one of the copies.
    pub(super) fn load_foreign_links(
        &self,
        cursor: &Cursor,
        replay: &Replay,
    ) -> Result<Vec<Delivery>> {
        let archive = self.get_archive()?;
        let mut deliveries = archive.derive_links(self, cursor)?;
        let mut add_delivery = |delivery: &Delivery| {
            let is_foreign = |(chain, run): (NodeId, DuplicateRun)| {
                let first = MessageId { sender: chain, sequence: run.first_sequence };
                count_covered(&replay.end, first, run.count) < run.count
            };
            if list_links(delivery).any(is_foreign) {
                deliveries.push(delivery.clone());
            }
        };
        for position in [cursor, &replay.end] {
            self.visit_links(position, &mut add_delivery)?;
            archive.visit_all_links(position, &mut add_delivery)?;
        }
        Ok(deliveries)
    }

    /// Visits the deliveries in the log that may link a covered message to an uncovered one. An
    /// original is delivered before its duplicates, so there is none in a covered segment.
    pub(in crate::reader) fn visit_links(
        &self,
        cursor: &Cursor,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<()> {
        // First, because these move to the segments.
        if let Some((index, _)) = self.get_unsynced_segment(&self.store.catalog.read()) {
            index.list_deliveries_with_duplicates().for_each(|delivery| visit(delivery));
        }
        let segments = self.list_segments(|summary| {
            // G5: the archived delivery of a skipped message may lack the links of its skip.
            let is_skipped = |id| summary.progress.get_snapshot_cursor().covers(id);
            summary.first_duplicates.iter().any(|&id| cursor.covers(id) || is_skipped(id))
                && !cursor.includes(&summary.progress.to_cursor())
        });
        for first_index in segments {
            let deliveries = self.query_index_at(first_index, |segment| {
                Vec::from_iter(segment.list_deliveries_with_duplicates().cloned())
            });
            ignore_deleted(deliveries)?.iter().flatten().for_each(|delivery| visit(delivery));
        }
        Ok(())
    }
}
