//! Subscriptions: deliveries in local order from a cursor on, with one copy of each duplicate (D3).
//!
//! The *local order* is that of the log, within what subscribers may see when a read starts. That
//! includes everything that its deliveries must follow (B9, B10), so a later read can return to the others.

pub(super) mod duplicates;
mod start;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use rivenhall_protocol::{Cursor, Delivery, LogIndex, MessageId, NodeId, Position, Sequence};

use self::duplicates::merge_ranges;
use super::legacy::bounded_order::{LateCopies, Precondition, SearchStep};
use super::legacy::copy_horizon::CopyHorizons;
use super::{DeliveredBatch, Medium, StoreReader, StoredBatch};
use crate::archive::{Chunk, Replay};
use crate::error::{Result, StorageError, ignore_deleted};
use crate::index::IndexedDelivery;
use crate::summary::ChainProgress;

/// A position in the log. It holds no batch, so a stalled subscriber costs no queue.
pub struct Subscription {
    pub(super) reader: StoreReader,
    pub(super) cursor: Cursor,
    /// Includes the starting cursor. `cursor` passes later messages too, but those hide no copy.
    pub(super) end: Option<Cursor>,
    /// Loaded once per source, when the subscription has passed a message beyond the end.
    pub(super) late_copies: Option<LateCopies>,
    pub(super) horizons: CopyHorizons,
    /// A prefix of the log, within which batches may be shown ahead of the local order. It is fixed,
    /// so that the horizons reach it while the log grows.
    pub(super) reorder_limit: Cursor,
    /// The entry of the end at which a read last stopped.
    awaited_id: Option<MessageId>,
    source: Source,
    /// `cursor` covers every batch within this position, so the order check needs no lookup there.
    pub(super) passed_heights: Position,
    /// The chunk of a replay has no delivery to show before this index.
    next_index: LogIndex,
    /// Set during [`Self::visit_cached_delivery`].
    supplied_batch: Option<StoredBatch>,
    /// By chain, the ascending and disjoint sequence ranges of the messages of which the cursor
    /// covers another copy.
    seen_originals: BTreeMap<NodeId, Vec<Range<u64>>>,
    /// The siblings of each chain of which the starting cursor may cover an undelivered legacy message.
    /// That may be a copy of any of theirs.
    unlinked_chains: BTreeSet<NodeId>,
    /// Links that the generation of the replay may lack. Loaded once per source.
    pub(super) foreign_links: Vec<Delivery>,
}

enum Source {
    Unknown,
    Log,
    Archive(Replay),
}

/// Takes each next batch. `Continue` passes all of it. `Break` ends the read, and passes the
/// batch's messages up to the given sequence.
pub trait BatchVisitor: FnMut(DeliveredBatch) -> ControlFlow<Sequence> {}

impl<F: FnMut(DeliveredBatch) -> ControlFlow<Sequence>> BatchVisitor for F {}

/// Where a read may get its batches.
#[derive(Clone, Copy)]
pub(super) enum Tier<'a> {
    Cache,
    Log,
    Archive(&'a Arc<Chunk>),
}

impl Subscription {
    /// Covers the starting cursor and every batch returned so far.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// An entry of the end whose chain must advance before the subscription can continue.
    pub fn get_awaited_id(&self, delivered: &Cursor) -> Option<MessageId> {
        self.awaited_id.filter(|&id| {
            !delivered.covers(id) && self.horizons.is_current(id.sender, &self.reader)
        })
    }

    /// Continues with `reader`, which must be of the same store.
    pub fn set_reader(&mut self, reader: StoreReader) {
        self.reader = reader;
    }

    /// Returns the next batches, stopping once their bodies reach `max_bytes`. The result is empty
    /// only if the subscription is current or awaits a delivery. An error skips nothing.
    pub fn read_next(&mut self, max_bytes: usize) -> Result<Vec<DeliveredBatch>> {
        self.read_until(max_bytes, || false)
    }

    /// Like [`Self::read_next`], but also stops after a batch at which `should_stop` returns true.
    pub fn read_until(
        &mut self,
        max_bytes: usize,
        should_stop: impl Fn() -> bool,
    ) -> Result<Vec<DeliveredBatch>> {
        let (mut batches, mut body_bytes) = (Vec::new(), 0);
        let result = self.visit_batches(&mut |delivered: DeliveredBatch| {
            let last_sequence = delivered.last_id().sequence;
            body_bytes += delivered.batch.body().len();
            batches.push(delivered);
            if body_bytes < max_bytes && !should_stop() {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(last_sequence)
            }
        });
        match result {
            Err(error) if batches.is_empty() => Err(error),
            // The next call starts at the batch that failed, and reports the error.
            _ => Ok(batches),
        }
    }

    /// Like [`Self::visit_batches`], but never blocks: it ends before the first delivery or batch
    /// that is not in memory.
    pub fn visit_cached_batches(&mut self, visit: &mut impl BatchVisitor) {
        if self.is_in_log() {
            // `visit_batches` meets the same error, and handles it.
            let _ = self.read_log(Tier::Cache, visit);
        }
    }

    /// Whether the subscription has passed everything that only the archive has.
    pub fn is_in_log(&self) -> bool {
        matches!(self.source, Source::Log)
    }

    /// Passes the deliveries up to `cursor`, that of another subscription, without reading them.
    /// `visit` gets each sender's last passed message within the end.
    pub fn skip_to(&mut self, cursor: &Cursor, mut visit: impl FnMut(MessageId)) {
        for id in cursor.entries() {
            let last_id = MessageId { sequence: self.clip_to_end(id), ..id };
            if !self.cursor.covers(last_id) {
                visit(last_id);
            }
            self.cursor.advance(id);
        }
    }

    /// Like [`Self::visit_cached_batches`] for only the delivery at `index`, which must be the next.
    /// Its batch need not be in the cache if the caller passes it as `batch`.
    pub fn visit_cached_delivery(
        &mut self,
        index: LogIndex,
        delivery: &Arc<Delivery>,
        batch: Option<StoredBatch>,
        visit: &mut impl BatchVisitor,
    ) {
        let entries = [IndexedDelivery { index, delivery: delivery.clone() }];
        self.supplied_batch = batch;
        let _ = self.read_deliveries(entries.iter(), Tier::Cache, visit);
        self.supplied_batch = None;
    }

    /// Returns false if the node has not delivered everything that the cursor covers.
    fn choose_source(&mut self) -> Result<bool> {
        if !self.reader.get_delivered_cursor().includes(&self.cursor) {
            return Ok(false);
        }
        self.open_source().map(|()| true)
    }

    fn open_source(&mut self) -> Result<()> {
        let Self { reader, cursor, .. } = &*self;
        let (mut originals, mut foreign_links) = (BTreeMap::new(), Vec::new());
        let mut add_links = |delivery: &Delivery| self.add_seen_originals(delivery, &mut originals);
        // The log is first: the links that it deletes meanwhile are then read from the archive.
        reader.visit_links(cursor, &mut add_links)?;
        self.source = match ignore_deleted(reader.check_floor(cursor))? {
            Some(()) => Source::Log,
            None => {
                let (archive, floor) = (reader.get_archive()?, reader.get_floor_cursor());
                let replay = archive.plan_replay(cursor, floor, &mut add_links)?;
                if self.end.is_some() || !replay.end.includes(cursor) {
                    foreign_links = reader.load_foreign_links(cursor, &replay)?;
                }
                foreign_links.iter().for_each(add_links);
                Source::Archive(replay)
            }
        };
        self.next_index = LogIndex(0);
        originals.values_mut().for_each(merge_ranges);
        (self.seen_originals, self.late_copies) = (originals, None);
        self.foreign_links = foreign_links;
        Ok(())
    }

    /// Visits the next batches until `visit` ends the read or the subscription is current. An error
    /// skips nothing.
    pub fn visit_batches(&mut self, visit: &mut impl BatchVisitor) -> Result<()> {
        let reader = self.reader.clone();
        self.reader = reader.keep_segments_open();
        let result = self.read_sources(visit);
        self.reader = reader;
        result
    }

    fn read_sources(&mut self, visit: &mut impl BatchVisitor) -> Result<()> {
        let mut may_retry = true;
        loop {
            match &self.source {
                // What follows the end may be deleted.
                Source::Unknown
                    if self.end.as_ref().is_some_and(|end| self.cursor.includes(end)) =>
                {
                    return Ok(());
                }
                Source::Unknown => {
                    if !self.choose_source()? {
                        return Ok(());
                    }
                }
                Source::Archive(replay) if replay.is_finished(&self.cursor) => {
                    self.source = Source::Unknown
                }
                Source::Archive(replay) => {
                    if !self.read_chunk(replay.clone(), visit)? {
                        return Ok(());
                    }
                }
                Source::Log => match self.read_log(Tier::Log, visit) {
                    // The floor has passed the subscription.
                    Err(StorageError::Deleted)
                        if self.reader.check_floor(&self.cursor).is_err()
                            || std::mem::take(&mut may_retry) =>
                    {
                        self.source = Source::Unknown
                    }
                    result => return result,
                },
            }
        }
    }

    pub(super) fn get_log_reader(&self, tier: Tier) -> StoreReader {
        match tier {
            Tier::Cache => StoreReader { slowest_medium: Medium::Memory, ..self.reader.clone() },
            _ => self.reader.clone(),
        }
    }

    /// A read from the cache ends after one query's deliveries.
    fn read_log(&mut self, tier: Tier, visit: &mut impl BatchVisitor) -> Result<()> {
        let is_cached = matches!(tier, Tier::Cache);
        let reader = self.get_log_reader(tier);
        let limit = reader.get_read_limit(&self.cursor);
        let last_index = reader.get_progress(&reader.store.catalog.read()).last_index;
        let mut start = reader.find_first_unread(&self.cursor, &limit)?;
        while start <= last_index && !self.cursor.includes(&limit) {
            let is_unread = |delivery: &Delivery| {
                limit.covers(get_last_id(delivery)) && !self.cursor.covers(get_last_id(delivery))
            };
            let (entries, end_index) = reader.select_deliveries(start, is_unread)?;
            if !self.read_deliveries(entries.iter(), tier, visit)? || is_cached {
                break;
            }
            start = end_index;
        }
        Ok(())
    }

    /// Returns false if `visit` ended the read.
    fn read_chunk(&mut self, mut replay: Replay, visit: &mut impl BatchVisitor) -> Result<bool> {
        let Some(chunk) = self.reader.get_archive()?.take_next_chunk(&mut replay, &self.cursor)?
        else {
            self.source = Source::Unknown;
            return Ok(true);
        };
        for entry in chunk.index.list_deliveries(self.next_index) {
            if replay.is_finished(&self.cursor) {
                break;
            }
            if !self.read_deliveries([entry].into_iter(), Tier::Archive(&chunk), visit)? {
                return Ok(false);
            }
        }
        (self.source, self.next_index) = (Source::Archive(replay), LogIndex(0));
        Ok(true)
    }

    /// Returns false if the read ends within `entries`.
    fn read_deliveries<'a>(
        &mut self,
        entries: impl Iterator<Item = &'a IndexedDelivery>,
        tier: Tier,
        visit: &mut impl BatchVisitor,
    ) -> Result<bool> {
        for IndexedDelivery { index, delivery } in entries {
            self.next_index = *index;
            // This also skips empty batches.
            while !self.cursor.covers(get_last_id(delivery)) {
                if !self.reader.is_shown(delivery)
                    || !self.read_delivery(*index, delivery, tier, visit)?
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Takes one step towards passing `delivery`. Returns false if the read ends.
    fn read_delivery(
        &mut self,
        index: LogIndex,
        delivery: &Arc<Delivery>,
        tier: Tier,
        visit: &mut impl BatchVisitor,
    ) -> Result<bool> {
        if self.end.as_ref().is_some_and(|end| self.cursor.includes(end)) {
            return Ok(false);
        }
        if self.get_last_sequence(delivery) <= self.cursor.get(delivery.chain) {
            self.cursor.advance(get_last_id(delivery));
            return Ok(true);
        }
        if delivery.is_skip() {
            return Err(StorageError::Deleted);
        }
        if delivery.first_sequence.0 - 1 > self.cursor.get(delivery.chain).0 {
            return Err(StorageError::from_record(index, "its index lacks earlier messages"));
        }
        if self.unlinked_chains.contains(&delivery.chain)
            && !self.compute_visible(delivery).is_empty()
        {
            return Ok(false);
        }
        let needs_check = match (self.find_precondition(delivery.chain), tier) {
            (Precondition::None, _) => false,
            (Precondition::Copies(step @ SearchStep::AwaitDelivery(_)), _)
            | (Precondition::Copies(step), Tier::Log | Tier::Archive(_)) => {
                return self.run_search_step(step);
            }
            (_, Tier::Cache) => return Ok(false),
            (Precondition::DependencyCheck, _) => true,
        };
        let reader = &self.reader;
        let batch = match tier {
            Tier::Cache => match reader.get_cached_batch(delivery.batch) {
                Some(batch) => StoredBatch::Cached(batch),
                None if let Some(batch) = &self.supplied_batch => batch.clone(),
                None => return Ok(false),
            },
            Tier::Log => reader.open_delivery(delivery.clone()).load_stored_batch()?,
            Tier::Archive(chunk) => {
                reader.get_archive()?.load_ordered_batch(reader, chunk, index, delivery)?
            }
        };
        if needs_check && self.is_blocked(delivery, &batch, false)? {
            return self.emit_unblocked(index, visit);
        }
        self.check_order((index, delivery), batch.header(), tier)?;
        Ok(self.emit_batch(index, delivery.clone(), batch, visit))
    }

    /// Returns false if the read ends.
    fn run_search_step(&mut self, step: SearchStep) -> Result<bool> {
        self.awaited_id = None;
        match step {
            SearchStep::AwaitDelivery(id) => self.awaited_id = Some(id),
            SearchStep::LoadHorizon(chain) => self.horizons.load_horizon(chain, &self.reader)?,
            SearchStep::LoadCopies => self.load_late_copies()?,
        }
        Ok(self.awaited_id.is_none())
    }

    /// Shows one batch ahead of the blocked delivery at `index`. Returns false if the read ends.
    fn emit_unblocked(&mut self, index: LogIndex, visit: &mut impl BatchVisitor) -> Result<bool> {
        if let Some(step) = self.find_reorder_step() {
            return self.run_search_step(step);
        }
        if self.may_read_archive() {
            // Another source may have the link on a shown message, and none on its unread copy.
            let mut originals = self.seen_originals.clone();
            self.visit_all_links(&self.cursor, |it| self.add_seen_originals(it, &mut originals))?;
            originals.values_mut().for_each(merge_ranges);
            self.seen_originals = originals;
        }
        let reader = self.reader.clone();
        let Some((delivery, batch)) = self.find_unblocked(&reader)? else {
            return self.extend_reorder_limit().map(|()| true);
        };
        let continues = self.emit_batch(index, Delivery::clone(&delivery).into(), batch, visit);
        let mut originals = std::mem::take(&mut self.seen_originals);
        for delivery in self.foreign_links.iter().chain([&*delivery]) {
            self.add_seen_originals(delivery, &mut originals);
        }
        originals.values_mut().for_each(merge_ranges);
        self.seen_originals = originals;
        Ok(continues)
    }

    /// Returns false if `visit` ends the read. Messages beyond the end are passed only in the order of
    /// the source, in which the link to an unshown copy is on that copy (see `load_late_copies`).
    fn emit_batch(
        &mut self,
        index: LogIndex,
        delivery: Arc<Delivery>,
        batch: StoredBatch,
        visit: &mut impl BatchVisitor,
    ) -> bool {
        let (last_id, last_sequence) = (get_last_id(&delivery), self.get_last_sequence(&delivery));
        let visible = self.compute_visible(&delivery);
        let height = delivery.height;
        let flow = visit(DeliveredBatch { index, delivery, batch, visible, last_sequence });
        let sequence = flow.break_value().map_or(last_sequence, |it| it.min(last_sequence));
        self.cursor.advance(MessageId { sequence, ..last_id });
        if sequence == last_id.sequence {
            self.passed_heights.raise_entry(last_id.sender, height);
        }
        flow.is_continue()
    }

    /// The last sequence of `delivery` that is not beyond the end.
    fn get_last_sequence(&self, delivery: &Delivery) -> Sequence {
        self.clip_to_end(get_last_id(delivery))
    }

    pub(super) fn get_next_id(&self, sender: NodeId) -> MessageId {
        MessageId { sender, sequence: Sequence(self.cursor.get(sender).0 + 1) }
    }

    pub(super) fn is_beyond_end(&self, id: MessageId) -> bool {
        self.end.as_ref().is_some_and(|end| !end.covers(id))
    }

    fn clip_to_end(&self, MessageId { sender, sequence }: MessageId) -> Sequence {
        self.end.as_ref().map_or(sequence, |end| sequence.min(end.get(sender)))
    }
}

pub(super) fn get_last_id(delivery: &Delivery) -> MessageId {
    MessageId { sender: delivery.chain, sequence: ChainProgress::from(delivery).sequence }
}
