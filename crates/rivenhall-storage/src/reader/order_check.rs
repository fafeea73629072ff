//! B5, D5: the last check before a subscription shows a batch from the cache, the log or the archive.
//!
//! It compares the batch with the subscription's cursor, so it holds whatever chose the batch. A read
//! with an end applies the stricter [`Subscription::is_blocked`] to a batch that it shows ahead.

use rivenhall_protocol::{Delivery, Header, Height, LogIndex, MessageId, NodeId, ProducerRun};

use super::Subscription;
use super::subscription::{Tier, get_last_id};
use crate::error::{Result, StorageError};
use crate::index::{IndexedDelivery, SegmentIndex};
use crate::summary::{ChainProgress, LogProgress};

impl Subscription {
    /// Fails if `entry` would be shown ahead of a dependency of its `header`, or of the previous number
    /// of one of its producers.
    pub(super) fn check_order(
        &mut self,
        (index, delivery): (LogIndex, &Delivery),
        header: &Header,
        tier: Tier,
    ) -> Result<()> {
        let mut unshown_id = self.find_unshown_dependency(index, header, tier)?;
        if unshown_id.is_none() {
            unshown_id = self.find_unshown_predecessor(index, delivery, tier)?;
        }
        match unshown_id {
            Some(unshown_id) if !self.compute_visible(delivery).is_empty() => {
                Err(StorageError::OutOfOrder { id: get_last_id(delivery), unshown_id })
            }
            _ => Ok(()),
        }
    }

    fn find_unshown_dependency(
        &mut self,
        index: LogIndex,
        header: &Header,
        tier: Tier,
    ) -> Result<Option<MessageId>> {
        for (chain, height) in header.dependencies.entries() {
            if height <= self.passed_heights[chain] || chain == header.sender {
                continue;
            }
            let id = self.get_next_id(chain);
            if self.is_beyond_end(id) {
                continue;
            }
            match self.find_unpassed(chain, height, index, tier)? {
                Some(entry) if entry.delivery.height <= height => return Ok(Some(id)),
                // The source does not have the dependency yet.
                None if self.get_source_height(chain, tier) < height => return Ok(Some(id)),
                _ => self.passed_heights.raise_entry(chain, height),
            }
        }
        Ok(None)
    }

    /// A faulty sender's header may omit the sibling's batch that has the previous number. The node
    /// delivered that batch first, so only those before `index` need a search.
    fn find_unshown_predecessor(
        &self,
        index: LogIndex,
        delivery: &Delivery,
        tier: Tier,
    ) -> Result<Option<MessageId>> {
        let is_moved = |run: &&ProducerRun| run.previous_number + 1 < run.first_number;
        let mut moved_runs = delivery.producers.iter().filter(is_moved).peekable();
        if moved_runs.peek().is_none() {
            return Ok(None);
        }
        let (firm, mut first_index) =
            (self.reader.store.committee.get_firm_of(delivery.chain), index);
        for &sibling in firm {
            let entry = self.find_unpassed(sibling, Height(0), index, tier)?;
            first_index = entry.map_or(first_index, |it| it.index.min(first_index));
        }
        let mut earlier = self.list_source_deliveries(first_index, index, tier)?;
        earlier.retain(|it| firm.contains(&it.delivery.chain));
        Ok(moved_runs.find_map(|run| self.find_unshown_number(&earlier, run)))
    }

    /// A message among `earlier` with the number before `run`, unless the subscriber may have one.
    fn find_unshown_number(
        &self,
        earlier: &[IndexedDelivery],
        run: &ProducerRun,
    ) -> Option<MessageId> {
        let (number, mut unshown_id) = (run.first_number - 1, None);
        for IndexedDelivery { delivery, .. } in earlier {
            for other in delivery.producers.iter().filter(|it| it.producer == run.producer) {
                if (other.first_number..=other.last_number()).contains(&number) {
                    let sequence = other.get_sequence(number);
                    let id = MessageId { sender: delivery.chain, sequence };
                    // D5 accepts either of two contents, and the other may precede `earlier`.
                    if self.has_shown_copy(delivery, id) || delivery.conflict_count > 0 {
                        return None;
                    }
                    unshown_id = unshown_id.or(Some(id).filter(|&id| !self.is_beyond_end(id)));
                }
            }
        }
        unshown_id
    }

    /// The source's first delivery of `chain` that the cursor does not cover. It may be omitted if it
    /// is both above `height` and after `index`, so that no later segment's index is read.
    fn find_unpassed(
        &self,
        chain: NodeId,
        height: Height,
        index: LogIndex,
        tier: Tier,
    ) -> Result<Option<IndexedDelivery>> {
        let sequence = self.cursor.get(chain);
        let is_unpassed = |progress: ChainProgress| progress.sequence > sequence;
        let find_entry =
            |segment: &SegmentIndex| segment.find_delivery(chain, is_unpassed).cloned();
        let is_reached = |progress: &LogProgress| {
            let chain = progress.get_chain(chain);
            is_unpassed(chain) || (chain.height >= height && progress.last_index >= index)
        };
        match tier {
            // A replay reads a chunk only if the cursor covers the earlier ones.
            Tier::Archive(chunk) => Ok(find_entry(&chunk.index)),
            _ => self.get_log_reader(tier).query_index(is_reached, find_entry),
        }
    }

    fn get_source_height(&self, chain: NodeId, tier: Tier) -> Height {
        match tier {
            Tier::Archive(chunk) => chunk.get_end().get_chain(chain).height,
            _ => {
                self.reader.get_progress(&self.reader.store.catalog.read()).get_chain(chain).height
            }
        }
    }

    /// The source's deliveries from `start` on and before `end`.
    fn list_source_deliveries(
        &self,
        mut start: LogIndex,
        end: LogIndex,
        tier: Tier,
    ) -> Result<Vec<IndexedDelivery>> {
        let mut deliveries = Vec::new();
        while start < end {
            let entries;
            (entries, start) = match tier {
                Tier::Archive(chunk) => (chunk.index.list_deliveries(start).to_vec(), end),
                _ => self.get_log_reader(tier).list_deliveries(start)?,
            };
            deliveries.extend(entries.into_iter().take_while(|it| it.index < end));
        }
        Ok(deliveries)
    }
}
