//! `released`: what this node has delivered, its named consumers have committed and its archive
//! holds.
//!
//! A consumer commits sequences, possibly in another node's order, while `released` is heights and
//! must be causally closed. So it moves between *frontiers*: prefixes of this node's own delivery
//! order, of which a bounded sample is kept (see `journal/decisions/released-frontiers.md`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::chain::PendingBatch;
use super::{Chain, DurableState};
use crate::state::record::HoldChange;
use crate::types::chain_vector::Position;
use crate::types::consumer::{ConsumerName, ConsumerState, ReleaseBlocker};
use crate::types::cursor::Cursor;
use crate::types::ids::{MessageId, NodeId};

/// `released` trails the slowest consumer by at most 1/31 of its longest backlog. The frontiers of
/// 256 nodes take 256 KiB.
const MAX_FRONTIERS: usize = 64;

/// Roughly the log space of a batch's header, proof and delivery record.
const BATCH_OVERHEAD_BYTES: u64 = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Frontier {
    heights: Position,
    cursor: Cursor,
    /// Roughly the log space of everything up to this frontier.
    offset_bytes: u64,
}

impl Frontier {
    fn from_delivered(chains: &[Chain]) -> Self {
        let get_last_id = |(chain, sender): (&Chain, u16)| MessageId {
            sender: NodeId(sender),
            sequence: chain.delivered_sequence(),
        };
        let count_bytes = |chain: &Chain| {
            chain.stored_bytes() - chain.pending_bytes() as u64
                + chain.delivered_height().0 * BATCH_OVERHEAD_BYTES
        };
        Self {
            heights: chains.iter().map(Chain::delivered_height).collect(),
            cursor: chains.iter().zip(0..).map(get_last_id).collect(),
            offset_bytes: chains.iter().map(count_bytes).sum(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Release {
    consumers: BTreeMap<ConsumerName, ConsumerState>,
    /// G4: the consumers whose abandonment has ended. A checkpoint ends with them, if there are any.
    #[serde(skip)]
    pub(super) resumed_consumers: BTreeSet<ConsumerName>,
    /// `None` without an archive.
    archived: Option<Position>,
    /// In delivery order. Every consumer that is not new has passed the first, and the last is the
    /// present.
    frontiers: VecDeque<Frontier>,
    heights: Position,
}

impl Release {
    /// Whatever `chains` have delivered counts as released.
    pub(super) fn new(chains: &[Chain]) -> Self {
        let frontier = Frontier::from_delivered(chains);
        Self {
            consumers: BTreeMap::new(),
            resumed_consumers: BTreeSet::new(),
            archived: None,
            heights: frontier.heights.clone(),
            frontiers: [frontier].into(),
        }
    }

    /// M1: the chains that an epoch has added are empty.
    pub(super) fn add_chains(&mut self, chain_count: usize) {
        let frontiers = self.frontiers.iter_mut().map(|frontier| &mut frontier.heights);
        for heights in frontiers.chain([&mut self.heights]).chain(&mut self.archived) {
            *heights = heights.padded_values().take(chain_count).collect();
        }
    }

    pub(super) fn delivered_heights(&self) -> &Position {
        &self.get_last_frontier().heights
    }

    fn get_last_frontier(&self) -> &Frontier {
        self.frontiers.back().expect("the last frontier is never removed")
    }

    pub(super) fn handle_delivery(&mut self, batch: &PendingBatch) {
        // Only a consumer can stop at the previous frontier.
        let unneeded = self.frontiers.pop_back_if(|_| self.consumers.is_empty());
        let mut frontier = unneeded.unwrap_or_else(|| self.get_last_frontier().clone());
        let header = &batch.header;
        frontier.heights[header.sender] = header.height;
        let last_id = MessageId { sender: header.sender, sequence: header.last_sequence() };
        frontier.cursor.advance(last_id);
        frontier.offset_bytes += batch.weight_bytes() + BATCH_OVERHEAD_BYTES;
        self.frontiers.push_back(frontier);
        self.advance_heights();
        if self.frontiers.len() > MAX_FRONTIERS {
            let compute_gap_bytes = |&index: &usize| {
                self.frontiers[index + 1].offset_bytes - self.frontiers[index - 1].offset_bytes
            };
            let index = (1..MAX_FRONTIERS).min_by_key(compute_gap_bytes);
            self.frontiers.remove(index.expect("the range is not empty"));
        }
    }

    /// G5: a chain that is not skipped may be beyond the snapshot, and beyond a consumer or the
    /// archive. A snapshot is installed chain by chain, so a frontier inside it would not be
    /// causally closed, and no consumer may stop at one.
    pub(super) fn handle_skip(&mut self, chains: &[Chain]) {
        self.frontiers.truncate(1);
        self.frontiers.push_back(Frontier::from_delivered(chains));
        if self.consumers.is_empty() {
            self.advance_heights();
        }
    }

    pub(super) fn apply_change(&mut self, change: &HoldChange) {
        match change {
            HoldChange::Consumers(names) => {
                self.consumers.retain(|name, _| names.contains(name));
                self.resumed_consumers.retain(|name| names.contains(name));
                for name in names {
                    self.consumers.entry(name.clone()).or_default();
                }
            }
            HoldChange::Commit(name, cursor) => {
                let consumer = self.get_consumer_mut(name);
                consumer.cursor.merge(cursor);
                if consumer.abandoned_at.take_if(|it| consumer.cursor.includes(it)).is_some() {
                    self.resumed_consumers.insert(name.clone());
                }
            }
            HoldChange::Abandon(name) => {
                let delivered = self.frontiers.back().map(|frontier| frontier.cursor.clone());
                self.get_consumer_mut(name).abandoned_at = delivered;
            }
            HoldChange::Archived(heights) => self.archived.clone_from(heights),
        }
        self.advance_heights();
    }

    pub(super) fn clear_abandonments(&mut self) {
        for (name, consumer) in &mut self.consumers {
            self.resumed_consumers.extend(consumer.abandoned_at.take().map(|_| name.clone()));
        }
    }

    /// G4: a checkpoint of an earlier release does not say whose abandonment has ended. That may be
    /// any consumer that has committed, and lacks released messages.
    pub(super) fn infer_resumed_consumers(&mut self) {
        let has_committed =
            |name: &&ConsumerName| self.consumers[*name].cursor != Cursor::default();
        let names = Vec::from_iter(self.list_consumers_before(0).filter(has_committed).cloned());
        self.resumed_consumers.extend(names);
    }

    /// Unions and intersections of causally closed sets are causally closed.
    fn advance_heights(&mut self) {
        while self.is_second_frontier_passed() {
            self.frontiers.pop_front();
        }
        // A new consumer takes over what only the archive has held so far.
        if self.list_consumers_before(0).next().is_some() {
            return;
        }
        let consumed = &self.frontiers[0].heights;
        let archived = self.archived.as_ref().unwrap_or(consumed);
        for (chain, height) in consumed.entries() {
            self.heights.raise_entry(chain, height.min(archived[chain]));
        }
    }

    fn is_second_frontier_passed(&self) -> bool {
        self.frontiers.len() > 1 && self.list_consumers_before(1).next().is_none()
    }

    /// The consumers that hold retention and have not passed the frontier at `index`.
    fn list_consumers_before(&self, index: usize) -> impl Iterator<Item = &ConsumerName> {
        let frontier = self.frontiers.get(index);
        let is_behind = move |consumer: &ConsumerState| {
            consumer.abandoned_at.is_none()
                && frontier.is_some_and(|it| !consumer.cursor.includes(&it.cursor))
        };
        self.consumers
            .iter()
            .filter_map(move |(name, consumer)| is_behind(consumer).then_some(name))
    }

    fn get_consumer_mut(&mut self, name: &ConsumerName) -> &mut ConsumerState {
        self.consumers.get_mut(name).expect("a record names a declared consumer")
    }
}

impl DurableState {
    /// By chain. They are causally closed, never decrease, and never exceed what is delivered.
    pub fn released_heights(&self) -> &Position {
        &self.release.heights
    }

    pub fn consumers(&self) -> &BTreeMap<ConsumerName, ConsumerState> {
        &self.release.consumers
    }

    /// `None` if everything that is delivered is released.
    pub fn find_release_blocker(&self) -> Option<ReleaseBlocker> {
        self.list_release_blockers().into_iter().next()
    }

    /// Everything that holds the oldest unreleased delivery.
    pub(crate) fn list_release_blockers(&self) -> Vec<ReleaseBlocker> {
        let is_first_released = self.release.heights == self.release.frontiers[0].heights;
        let consumers = self.release.list_consumers_before(is_first_released.into());
        let blockers = Vec::from_iter(consumers.cloned().map(ReleaseBlocker::Consumer));
        if blockers.is_empty() && !is_first_released {
            vec![ReleaseBlocker::Archive]
        } else {
            blockers
        }
    }

    /// G4: the consumers that hold retention although the node has released messages that they lack,
    /// during an abandonment. A new consumer holds none of those.
    pub(crate) fn list_lagging_consumers(&self) -> impl Iterator<Item = (&ConsumerName, &Cursor)> {
        let names = self.release.list_consumers_before(0);
        (names.map(|name| (name, &self.release.consumers[name].cursor)))
            .filter(|(name, _)| self.release.resumed_consumers.contains(name))
    }

    /// G5: whether every consumer has passed a snapshot that is not yet released.
    pub(crate) fn is_release_due(&self) -> bool {
        self.release.is_second_frontier_passed()
    }

    /// `None` without an archive.
    pub fn archived_heights(&self) -> Option<&Position> {
        self.release.archived.as_ref()
    }

    pub(crate) fn count_passed_frontiers(&self, cursor: &Cursor) -> usize {
        self.release.frontiers.partition_point(|frontier| cursor.includes(&frontier.cursor))
    }
}
