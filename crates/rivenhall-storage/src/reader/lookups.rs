//! Reads of one message, by its ID or by its producer's number.

use std::sync::Arc;

use rivenhall_protocol::{Cursor, Delivery, LogIndex, MessageId, NodeId, Requirement, Sequence};

use super::{Medium, StoreReader, StoredBatch};
use crate::directory::FileName;
use crate::error::{Result, StorageError, ignore_deleted};
use crate::index::{IndexEntry, SegmentIndex};
use crate::lookup_table::{DeliveryRow, LookupTables, RunRow, TableReader};
use crate::number_search::{NumberQuery, Probe, probe_slices, search_parts};
use crate::segment::Position;
use crate::summary::{ChainProgress, LogProgress, ProducerHash};

pub struct FoundMessage {
    pub batch: StoredBatch,
    /// Of the message in `batch`.
    pub message_index: usize,
    /// Covers the message, and what this node has delivered before it.
    pub cursor: Cursor,
}

impl StoreReader {
    /// A reader for one message. It reads an index's tables instead of loading the index.
    pub fn to_lookup(&self) -> Self {
        Self { uses_tables: true, ..self.clone() }
    }

    /// Returns `None` unless subscribers may see the message.
    pub fn get_message(&self, id: MessageId) -> Result<Option<FoundMessage>> {
        let is_reached = |chain: ChainProgress| chain.sequence >= id.sequence;
        let delivery = self.locate_delivery(id.sender, is_reached)?;
        let Some(delivery) = delivery.filter(|delivery| self.is_shown(delivery)) else {
            return Ok(None);
        };
        let batch = delivery.load_stored_batch()?;
        let Some(message_index) = batch.header().find_message_index(id.sequence) else {
            return Ok(None);
        };
        let cursor = match ignore_deleted(self.find_logged_cursor_before(id))? {
            Some(cursor) => cursor,
            None => {
                let (chunk, _) = self.get_archive()?.find_delivery(id.sender, is_reached)?;
                let last_ids = chunk.index.list_ids_before(id).ok_or(StorageError::Deleted)?;
                chunk.get_start_cursor().entries().chain(last_ids).collect()
            }
        };
        let mut cursor = cursor.intersect(&self.get_delivered_cursor());
        cursor.advance(id);
        Ok(Some(FoundMessage { batch, message_index, cursor }))
    }

    /// The ID of a message with this number in the log. It may be unconfirmed.
    pub fn find_logged_id(&self, name: &Requirement) -> Result<Option<MessageId>> {
        let query = self.create_query(name);
        let hash = ProducerHash::new(&self.store.identity.salt, query.producer);
        let (is_filtered, numbers) = (self.is_own_firm(query), query.number..=query.number);
        let segments =
            self.list_segments(|it| !is_filtered || it.producers.may_contain(hash, &numbers));
        search_parts(0..segments.len() as u64, |position| {
            let first_index = segments[position as usize];
            let is_reached = |progress: &LogProgress| progress.last_index >= first_index;
            let probe = self.query_tables(is_reached, |_, it| probe_tables(it, query, hash));
            let probe_slice = |slice_index| {
                let probe = |index: &SegmentIndex| index.probe_number(query, slice_index);
                Ok(ignore_deleted(self.query_index(is_reached, probe))?.flatten())
            };
            probe.map_or_else(|| probe_slices(probe_slice), Ok)
        })
    }

    /// Like [`Self::find_logged_id`], for what the log has deleted. The search may read every
    /// chunk's index, and so fails with [`StorageError::Cancelled`] once `is_cancelled`.
    pub fn find_archived_id(
        &self,
        name: &Requirement,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Option<MessageId>> {
        let (query, floor) = (self.create_query(name), self.get_floor_cursor());
        if self.store.archive.get().is_none()
            || query.chains.iter().all(|&chain| floor.get(chain) == Sequence(0))
        {
            return Ok(None);
        }
        self.get_archive()?.find_number(query, self.is_own_firm(query), || {
            if is_cancelled() {
                Err(StorageError::Cancelled)
            } else {
                self.store.check_cancellation()
            }
        })
    }

    fn create_query(&self, name: &Requirement) -> NumberQuery<'_> {
        let chains = self.store.committee.get_firm_nodes(&name.firm);
        NumberQuery { chains, producer: name.producer.to_key(), number: name.producer_sequence }
    }

    /// D1: only then does a producer filter apply.
    fn is_own_firm(&self, query: NumberQuery) -> bool {
        query.chains.contains(&self.store.identity.node())
    }

    /// Covers the deliveries before the batch of `id`.
    fn find_logged_cursor_before(&self, id: MessageId) -> Result<Cursor> {
        let is_reached = |it: &LogProgress| it.get_chain(id.sender).sequence >= id.sequence;
        let list_in_tables = |first_index, reader: &TableReader| {
            let end = find_delivery_row(reader, id.sender, |it| it.sequence >= id.sequence)?.index;
            let mut ids = Vec::new();
            for chain in self.store.committee.node_ids() {
                let is_before = |row: &DeliveryRow| (row.chain, row.index) < (chain, end);
                let (row, _) = reader.find_boundary(&reader.tables.deliveries, is_before)?;
                let row = row.filter(|row| row.chain == chain);
                ids.extend(
                    row.map(|it| MessageId { sender: it.chain, sequence: it.progress.sequence }),
                );
            }
            Some((first_index, Some(ids)))
        };
        let (first_index, last_ids) = match self.query_tables(is_reached, list_in_tables) {
            Some(result) => result,
            None => {
                self.query_index(is_reached, |it| (it.first_index(), it.list_ids_before(id)))?
            }
        };
        let catalog = self.store.catalog.read();
        let start = catalog.find_progress_before(first_index);
        match last_ids.filter(|_| start.next_index() == first_index) {
            Some(last_ids) => Ok(start.to_floor_cursor().entries().chain(last_ids).collect()),
            None => Err(StorageError::Deleted),
        }
    }

    /// Like [`Self::find_delivery`]. `None` if the index has to decide.
    pub(super) fn find_delivery_in_tables(
        &self,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> Option<Arc<Delivery>> {
        let row = self.query_tables(
            |progress| is_reached(progress.get_chain(chain)),
            |_, reader| find_delivery_row(reader, chain, &is_reached),
        )?;
        IndexEntry::from(self.load_record(row.index).ok()?).delivery.map(Arc::new)
    }

    /// The first index of the record's segment, and its position. `None` if the index has to decide.
    pub(super) fn find_record_in_tables(&self, index: LogIndex) -> Option<(LogIndex, Position)> {
        let find_record = |first_index, reader: &TableReader| {
            let (_, row) = reader.find_boundary(&reader.tables.records, |row| row.0 < index)?;
            row.filter(|row| row.0 == index)
                .map(|row| (first_index, Position { index, offset: row.1 }))
        };
        self.query_tables(|progress| progress.last_index >= index, find_record)
    }

    /// Like [`Self::query_index`], with the segment's first index. `None` without readable tables.
    fn query_tables<T>(
        &self,
        is_reached: impl Fn(&LogProgress) -> bool,
        query: impl FnOnce(LogIndex, &TableReader) -> Option<T>,
    ) -> Option<T> {
        if !self.uses_tables || self.check_medium(Medium::Disk).is_err() {
            return None;
        }
        let (store, catalog) = (&self.store, self.store.catalog.read());
        let finished = catalog.list_finished();
        let summary = finished.get(finished.partition_point(|it| !is_reached(&it.progress)));
        let first_index = summary.filter(|_| !is_reached(&catalog.manifest.deleted))?.first_index;
        drop(catalog);
        let salt = &store.identity.salt;
        let file = &store.directory.open_file(FileName::Index(first_index)).ok()??;
        let tables = &store.lookup_tables.get(first_index).or_else(|| {
            let tables = Arc::new(LookupTables::read_file(file, first_index, salt)?);
            store.lookup_tables.insert(first_index, tables.clone());
            Some(tables)
        })?;
        query(first_index, &TableReader { tables, file, salt })
    }
}

fn find_delivery_row(
    reader: &TableReader,
    chain: NodeId,
    is_reached: impl Fn(ChainProgress) -> bool,
) -> Option<DeliveryRow> {
    let is_before =
        |row: &DeliveryRow| row.chain < chain || (row.chain == chain && !is_reached(row.progress));
    reader.find_boundary(&reader.tables.deliveries, is_before)?.1.filter(|row| row.chain == chain)
}

fn probe_tables(reader: &TableReader, query: NumberQuery, hash: ProducerHash) -> Option<Probe> {
    query.chains.iter().try_fold(Probe::Nothing, |result, &chain| {
        let is_before = |row: &RunRow| {
            (row.producer, row.chain, row.first_number) <= (hash, chain, query.number)
        };
        let (row, _) = reader.find_boundary(&reader.tables.runs, is_before)?;
        Some(result.max(match row.filter(|row| (row.producer, row.chain) == (hash, chain)) {
            None => Probe::Nothing,
            Some(row) if query.number - row.first_number >= row.count.into() => Probe::LowerNumber,
            Some(row) => {
                let sequence = Sequence(row.first_sequence.0 + (query.number - row.first_number));
                Probe::Found(MessageId { sender: chain, sequence })
            }
        }))
    })
}
