//! The order of a subscription with an end cursor (D3).
//!
//! The end may cover only a later copy of a message, and batches that depend on the earlier one.
//! Showing the earlier copy would move the subscriber's cursor past messages that it has not seen.
//! So the covered copy and what it depends on are shown ahead of the local order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rivenhall_protocol::{
    BatchId, Cursor, Delivery, DuplicateRun, Header, MessageId, NodeId, ProducerKey, Sequence,
};

use super::copy_horizon::CopyHorizons;
use crate::error::{Result, StorageError};
use crate::reader::subscription::duplicates::{count_covered, list_links, to_range};
use crate::reader::subscription::get_last_id;
use crate::reader::{StoreReader, StoredBatch, StoredDelivery, Subscription};

/// The duplicates that the end covers while it does not cover their originals.
pub(in crate::reader) struct LateCopies {
    /// What the node had delivered before the search, and the horizons at that time.
    delivered: Cursor,
    horizons: CopyHorizons,
    /// Each with the chain of its duplicates.
    runs: Vec<(NodeId, DuplicateRun)>,
}

/// What the next delivery of the local order needs before it is shown.
pub(in crate::reader) enum Precondition {
    None,
    /// A passed message may have an unknown late copy.
    Copies(SearchStep),
    /// [`Subscription::is_blocked`]
    DependencyCheck,
}

/// The next step towards knowing the late copies on one chain.
pub(in crate::reader) enum SearchStep {
    /// The chain of this entry of the end may still send one.
    AwaitDelivery(MessageId),
    /// [`CopyHorizons::load_horizon`]
    LoadHorizon(NodeId),
    /// [`Subscription::load_late_copies`]
    LoadCopies,
}

/// The first node of a firm, and one of its producers.
type FirmProducer = (NodeId, ProducerKey);

/// What the messages to show of one batch require, their predecessors included.
#[derive(Default)]
struct RequiredNumbers {
    /// Every lower number is required too: a cursor may cover a message without its predecessors.
    highest: BTreeMap<FirmProducer, u64>,
    /// The numbers that the batch shows before any message that requires them.
    provided: BTreeSet<(FirmProducer, u64)>,
}

impl RequiredNumbers {
    fn contains(&self, producer: FirmProducer, number: u64) -> bool {
        self.highest.get(&producer).is_some_and(|&highest| number <= highest)
            && !self.provided.contains(&(producer, number))
    }
}

impl Subscription {
    /// For the next delivery of the local order, which is of `chain`. Reads nothing from the disk.
    pub(in crate::reader) fn find_precondition(&self, chain: NodeId) -> Precondition {
        let committee = &self.reader.store.committee;
        let Some(end) = self.end.as_ref().filter(|_| committee.has_legacy_history()) else {
            return Precondition::None;
        };
        let has_passed_end = |&node: &NodeId| self.cursor.get(node) > end.get(node);
        for id in end.entries().filter(|&id| !self.cursor.covers(id)) {
            if !committee.get_firm_of(id.sender).iter().any(has_passed_end) {
                continue;
            }
            // A later batch of `chain` cannot be shown first, so the read does not wait for one.
            let is_original = |node| id.sender != chain && has_passed_end(&node);
            if let Some(step) = self.find_search_step(id, &self.cursor, is_original) {
                return Precondition::Copies(step);
            }
        }
        match self.list_late_copies(&self.cursor).next() {
            Some(_) => Precondition::DependencyCheck,
            None => Precondition::None,
        }
    }

    /// Batches are shown ahead only once every message within the reorder limit has all its copies.
    pub(in crate::reader) fn find_reorder_step(&self) -> Option<SearchStep> {
        (self.get_end().entries().filter(|&id| !self.cursor.covers(id)))
            .find_map(|id| self.find_search_step(id, &self.reorder_limit, |_| true))
    }

    /// `None` if the subscription knows every copy, up to `end_id` on its chain, of the messages
    /// that `originals` covers on the chains that pass `is_original`.
    fn find_search_step(
        &self,
        end_id: MessageId,
        originals: &Cursor,
        is_original: impl Fn(NodeId) -> bool,
    ) -> Option<SearchStep> {
        let (reader, chain) = (&self.reader, end_id.sender);
        let is_known = |delivered: &Cursor, horizons: &CopyHorizons| {
            delivered.covers(end_id)
                || (reader.store.committee.get_firm_of(chain).iter().copied())
                    .filter(|&sender| sender != chain && is_original(sender))
                    .map(|sender| MessageId { sender, sequence: originals.get(sender) })
                    .all(|id| horizons.covers(chain, id))
        };
        if self.late_copies.as_ref().is_some_and(|it| is_known(&it.delivered, &it.horizons)) {
            None
        } else if is_known(&reader.get_delivered_cursor(), &self.horizons) {
            Some(SearchStep::LoadCopies)
        } else if self.horizons.is_current(chain, reader) {
            Some(SearchStep::AwaitDelivery(end_id))
        } else {
            Some(SearchStep::LoadHorizon(chain))
        }
    }

    pub(in crate::reader) fn load_late_copies(&mut self) -> Result<()> {
        let (reader, end) = (&self.reader, self.get_end());
        let (delivered, mut runs) = (reader.get_delivered_cursor(), Vec::new());
        let mut add_runs = |delivery: &Delivery| {
            for (chain, run) in list_links(delivery) {
                let first = MessageId { sender: chain, sequence: run.first_sequence };
                let count = count_covered(end, first, run.count);
                if count > count_covered(end, run.original, run.count) {
                    runs.push((chain, DuplicateRun { count, ..run }));
                }
            }
        };
        self.visit_all_links(end, &mut add_runs)?;
        self.visit_all_links(&self.cursor, &mut add_runs)?;
        runs.sort_unstable_by_key(|&(chain, it)| (chain, it.first_sequence, it.original, it.count));
        runs.dedup();
        self.late_copies = Some(LateCopies { delivered, horizons: self.horizons.clone(), runs });
        Ok(())
    }

    /// Visits the deliveries that may link a message within `position` to one beyond it, in every
    /// source of the unread messages. After a disk loss, each source has its own order of two copies.
    pub(in crate::reader) fn visit_all_links(
        &self,
        position: &Cursor,
        mut visit: impl FnMut(&Delivery),
    ) -> Result<()> {
        let reader = &self.reader;
        self.foreign_links.iter().for_each(&mut visit);
        // The log is first: the links that it deletes meanwhile are then read from the archive.
        reader.visit_links(position, &mut visit)?;
        if self.may_read_archive() {
            reader.get_archive()?.visit_all_links(position, visit)?;
        }
        Ok(())
    }

    /// Whether the lookup of an unread message may return an archived delivery.
    pub(in crate::reader) fn may_read_archive(&self) -> bool {
        self.reader.store.archive.get().is_some()
            && !self.cursor.includes(&self.reader.get_floor_cursor())
    }

    /// The next delivery of any chain that is within the reorder limit and not blocked.
    pub(in crate::reader) fn find_unblocked<'a>(
        &self,
        reader: &'a StoreReader,
    ) -> Result<Option<(StoredDelivery<'a>, StoredBatch)>> {
        for id in self.list_next_ids().filter(|&id| self.reorder_limit.covers(id)) {
            let delivery = self.locate_message(reader, id.sender, id.sequence.0)?;
            let batch = delivery.load_stored_batch()?;
            if !self.is_blocked(&delivery, &batch, true)? {
                return Ok(Some((delivery, batch)));
            }
        }
        Ok(None)
    }

    /// Every next delivery within the limit is blocked, by delivered messages alone. Showing a batch
    /// blocks no other, so this fails only if no order exists.
    pub(in crate::reader) fn extend_reorder_limit(&mut self) -> Result<()> {
        let delivered = self.reader.get_delivered_cursor();
        if !self.list_next_ids().any(|id| delivered.covers(id) && !self.reorder_limit.covers(id)) {
            return Err(StorageError::CyclicEnd);
        }
        self.reorder_limit = delivered;
        Ok(())
    }

    /// The first message after the cursor, on each chain that has not reached the end.
    fn list_next_ids(&self) -> impl Iterator<Item = MessageId> {
        (self.get_end().entries().filter(|&id| !self.cursor.covers(id)))
            .map(|id| self.get_next_id(id.sender))
    }

    /// Whether `batch`, the next of its chain, depends on a message that is still to be shown.
    /// `is_ahead` says that the local order has such messages before it.
    pub(in crate::reader) fn is_blocked(
        &self,
        delivery: &Delivery,
        batch: &StoredBatch,
        is_ahead: bool,
    ) -> Result<bool> {
        let visible = self.compute_visible(delivery);
        Ok(!visible.is_empty()
            && (self.has_unshown_dependency(batch.header())?
                || self.has_unshown_requirement(batch, &visible, is_ahead)?))
    }

    /// B5: the header's dependencies, by any of their copies.
    fn has_unshown_dependency(&self, header: &Header) -> Result<bool> {
        let (reader, end) = (&self.reader, self.get_end());
        let mut past = Cursor::default();
        for chain in reader.store.committee.node_ids().filter(|&it| it != header.sender) {
            let shown = self.cursor.get(chain).min(end.get(chain));
            let height = header.dependencies[chain];
            let next = reader.locate_delivery(chain, |it| it.sequence > shown)?;
            if next.is_none_or(|next| next.height > height) {
                continue;
            }
            if shown < end.get(chain) {
                return Ok(true);
            }
            let last = reader.locate_delivery(chain, |it| it.height >= height)?;
            past.extend(last.map(|last| get_last_id(&last)));
        }
        let mut copies = Vec::from_iter(self.list_late_copies(&past));
        for MessageId { sender, sequence } in past.entries() {
            let sequences = self.cursor.get(sender).0 + 1..sequence.0 + 1;
            for delivery in self.list_chain_deliveries(sender, sequences) {
                let to_original = |run: &DuplicateRun| {
                    (run.original.sender, to_range(run.original.sequence, run.count))
                };
                copies.extend(delivery?.duplicates.iter().map(to_original));
            }
        }
        for (chain, sequences) in copies {
            for delivery in self.list_unshown_deliveries(chain, &sequences) {
                if !self.compute_visible_within(&*delivery?, &sequences).is_empty() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// D5: requirements hold even if a faulty sender omits them from its header.
    fn has_unshown_requirement(
        &self,
        batch: &StoredBatch,
        visible: &[Range<usize>],
        is_ahead: bool,
    ) -> Result<bool> {
        let (committee, header) = (&self.reader.store.committee, batch.header());
        let get_firm = |chain| committee.get_firm_of(chain)[0];
        let required = self.list_required_numbers(batch, visible);
        let is_required_firm =
            |chain| required.highest.keys().any(|&(firm, _)| firm == get_firm(chain));
        let has_required = |other: &StoredBatch, visible: &[Range<usize>]| {
            let firm = get_firm(other.header().sender);
            other.messages().enumerate().any(|(index, message)| {
                contains_index(visible, index)
                    && required.contains(
                        (firm, ProducerKey::new(message.producer)),
                        message.producer_sequence,
                    )
            })
        };
        let delivered = self.reader.get_delivered_cursor();
        let copies = self.list_late_copies(if is_ahead { &delivered } else { &self.cursor });
        for (chain, sequences) in copies.filter(|&(chain, _)| is_required_firm(chain)) {
            for delivery in self.list_unshown_deliveries(chain, &sequences) {
                let delivery = delivery?;
                let visible = self.compute_visible_within(&delivery, &sequences);
                if has_required(&delivery.load_stored_batch()?, &visible) {
                    return Ok(true);
                }
            }
        }
        if !is_ahead {
            return Ok(false);
        }
        for chain in committee.node_ids().filter(|&it| it != header.sender && is_required_firm(it))
        {
            for delivery in self.list_unshown_deliveries(chain, &(0..u64::MAX)) {
                let delivery = delivery?;
                let other = delivery.load_stored_batch()?;
                // From here on, every node has delivered the chain after `batch`.
                if other.header().dependencies[header.sender] >= header.height {
                    break;
                }
                if has_required(&other, &self.compute_visible(&delivery)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn list_required_numbers(
        &self,
        batch: &StoredBatch,
        visible: &[Range<usize>],
    ) -> RequiredNumbers {
        let committee = &self.reader.store.committee;
        let own_firm = committee.get_firm_of(batch.header().sender)[0];
        let mut required = RequiredNumbers::default();
        let messages = batch.messages().enumerate();
        for (_, message) in messages.filter(|&(index, _)| contains_index(visible, index)) {
            let own_key = (own_firm, ProducerKey::new(message.producer));
            let requirements = message.requires.iter().map(|it| {
                (
                    (committee.get_firm_nodes(&it.firm)[0], it.producer.to_key()),
                    it.producer_sequence,
                )
            });
            let predecessor = (own_key, message.producer_sequence - 1);
            for (key, number) in requirements.chain([predecessor]).filter(|it| it.1 > 0) {
                let highest = required.highest.entry(key).or_default();
                *highest = number.max(*highest);
            }
            if !required.contains(own_key, message.producer_sequence) {
                required.provided.insert((own_key, message.producer_sequence));
            }
        }
        required
    }

    /// The late copies that the subscription has not passed, of the originals that `past` covers.
    fn list_late_copies(&self, past: &Cursor) -> impl Iterator<Item = (NodeId, Range<u64>)> {
        self.late_copies.iter().flat_map(|it| &it.runs).filter_map(move |&(chain, run)| {
            let first = MessageId { sender: chain, sequence: run.first_sequence };
            let count = count_covered(past, run.original, run.count);
            (count > count_covered(&self.cursor, first, count))
                .then(|| (chain, to_range(run.first_sequence, count)))
        })
    }

    /// The deliveries with those of `sequences` that are after the cursor, within the end and delivered.
    fn list_unshown_deliveries(
        &self,
        chain: NodeId,
        sequences: &Range<u64>,
    ) -> impl Iterator<Item = Result<StoredDelivery<'_>>> {
        let start = sequences.start.max(self.cursor.get(chain).0 + 1);
        let last = self.get_end().get(chain).min(self.reader.get_delivered_cursor().get(chain));
        let end = sequences.end.min(last.0 + 1);
        self.list_chain_deliveries(chain, start..end)
    }

    /// The indexes of the messages to show whose sequence is in `sequences`.
    fn compute_visible_within(
        &self,
        delivery: &Delivery,
        sequences: &Range<u64>,
    ) -> Vec<Range<usize>> {
        let to_index = |sequence: u64| sequence.saturating_sub(delivery.first_sequence.0) as usize;
        let (start, end) = (to_index(sequences.start), to_index(sequences.end));
        let visible = self.compute_visible(delivery).into_iter();
        visible.map(|it| it.start.max(start)..it.end.min(end)).filter(|it| !it.is_empty()).collect()
    }

    pub(in crate::reader) fn get_end(&self) -> &Cursor {
        self.end.as_ref().expect("only a subscription with an end has a precondition")
    }

    /// The node has delivered the message with `sequence`. The result has its links from every source,
    /// because the one that supplies the batch may lack a copy or have it later than the replay.
    fn locate_message<'a>(
        &self,
        reader: &'a StoreReader,
        chain: NodeId,
        sequence: u64,
    ) -> Result<StoredDelivery<'a>> {
        let delivery = reader.locate_delivery(chain, |it| it.sequence >= Sequence(sequence))?;
        let mut delivery = delivery.ok_or(StorageError::Deleted)?;
        if self.may_read_archive() {
            delivery.add_links(reader.get_archive()?.load_links(BatchId::from(&*delivery))?);
        }
        Ok(delivery)
    }

    /// The node has delivered `sequences`. The iterator ends after an error.
    fn list_chain_deliveries(
        &self,
        chain: NodeId,
        mut sequences: Range<u64>,
    ) -> impl Iterator<Item = Result<StoredDelivery<'_>>> {
        std::iter::from_fn(move || {
            let delivery = self.locate_message(&self.reader, chain, sequences.next()?);
            sequences.start =
                delivery.as_ref().map_or(sequences.end, |it| get_last_id(it).sequence.0 + 1);
            Some(delivery)
        })
    }
}

/// `ranges` are ascending and disjoint.
pub(in crate::reader) fn contains_index(ranges: &[Range<usize>], index: usize) -> bool {
    let skipped_count = ranges.partition_point(|range| range.end <= index);
    ranges.get(skipped_count).is_some_and(|range| range.contains(&index))
}
