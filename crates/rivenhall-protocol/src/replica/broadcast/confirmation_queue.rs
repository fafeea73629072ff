//! B9, B10: the unconfirmed deliveries, and the order in which they may be shown and confirmed.
//!
//! A delivery waits for its own reports and for its *prerequisites*: its parent, its dependencies,
//! the batches that meet its requirements, and the earlier copies that it is linked to (D3). All of
//! those precede it in the log. So the confirmed deliveries, in log order, are always an order in
//! which the node could have delivered them, and a reader needs to know only their set. The same holds
//! for the deliveries that are shown or confirmed.

use std::collections::{BTreeMap, VecDeque};

use crate::state::record::Delivery;
use crate::state::{DurableState, PendingBatch};
use crate::types::header::Slot;
use crate::types::ids::{Height, Incarnation, LogIndex, MessageId, NodeId, Sequence};
use crate::types::names::ProducerKey;
use crate::types::summary::RequiredNumber;

/// R4: the limit of [`ConfirmationQueue::item_count`] in a small committee. It holds 5 s of the
/// reference load even if each message has another producer.
const BASE_MAX_ITEM_COUNT: usize = 1 << 18;
/// That limit also has space for this many deliveries per chain that depend on every other chain.
const DENSE_DELIVERIES_PER_CHAIN: usize = 4;

#[derive(Clone, Debug)]
struct UnconfirmedDelivery {
    height: Height,
    incarnation: Incarnation,
    last_id: MessageId,
    /// At most the index of its record.
    index: LogIndex,
    /// Above the sequence of `last_id` if the batch is empty.
    first_sequence: Sequence,
    /// Those on other chains that were unconfirmed at the delivery. Mostly there is none.
    prerequisites: Vec<(NodeId, Height)>,
    run_count: usize,
}

impl UnconfirmedDelivery {
    fn is_empty(&self) -> bool {
        self.first_sequence > self.last_id.sequence
    }

    fn to_reported(&self) -> ReportedDelivery {
        ReportedDelivery { height: self.height, last_id: self.last_id, index: self.index }
    }
}

/// What remains of an [`UnconfirmedDelivery`] once it has its reports.
#[derive(Clone, Copy, Debug)]
pub(super) struct ReportedDelivery {
    pub(super) height: Height,
    pub(super) last_id: MessageId,
    pub(super) index: LogIndex,
}

#[derive(Clone, Debug, Default)]
struct ChainQueue {
    deliveries: VecDeque<UnconfirmedDelivery>,
    /// By producer and first number, the height of each run in `deliveries` and of some before them.
    run_heights: BTreeMap<(ProducerKey, u64), Height>,
    /// The runs in `deliveries`.
    run_count: usize,
}

impl ChainQueue {
    /// The unconfirmed batch that has reached the `required` number, if there is one.
    fn find_required_height(&self, required: &RequiredNumber) -> Option<Height> {
        let first_height = self.deliveries.front()?.height;
        let (key, &height) =
            self.run_heights.range(..=(required.producer, required.number)).next_back()?;
        (key.0 == required.producer && height >= first_height).then_some(height)
    }

    /// The last unconfirmed batch that starts at or before `sequence`.
    fn find_message_height(&self, sequence: Sequence) -> Option<Height> {
        let count = self.deliveries.partition_point(|it| it.first_sequence <= sequence);
        Some(self.deliveries[count.checked_sub(1)?].height)
    }

    /// Returns the number of its items.
    fn pop_delivery(&mut self) -> usize {
        let delivery = self.deliveries.pop_front().expect("a frontier has passed it");
        self.run_count -= delivery.run_count;
        if self.run_heights.len() > 2 * self.run_count {
            self.run_heights.retain(|_, height| *height > delivery.height);
        }
        1 + delivery.run_count + delivery.prerequisites.len()
    }
}

/// The deliveries that have passed one rule, as have their prerequisites. Indexed by chain.
#[derive(Clone, Debug, Default)]
struct Frontier {
    /// This many leading deliveries have passed.
    passed_counts: Vec<usize>,
    /// The height of the next one, or the maximum if there is none.
    first_heights: Vec<Height>,
    /// Its incarnation, unless it is empty, and its index. Every step reads these for every chain, and
    /// would otherwise have a cache miss for each.
    first_incarnations: Vec<Option<Incarnation>>,
    first_indexes: Vec<Option<LogIndex>>,
    /// This many of its leading prerequisites are known to have passed.
    prerequisite_counts: Vec<usize>,
}

impl Frontier {
    fn add_chains(&mut self, chain_count: usize) {
        self.passed_counts.resize(chain_count, 0);
        self.first_heights.resize(chain_count, Height(u64::MAX));
        self.first_incarnations.resize(chain_count, None);
        self.first_indexes.resize(chain_count, None);
        self.prerequisite_counts.resize(chain_count, 0);
    }

    fn set_passed_count(&mut self, chain_index: usize, chain: &ChainQueue, count: usize) {
        (self.passed_counts[chain_index], self.prerequisite_counts[chain_index]) = (count, 0);
        let first = chain.deliveries.get(count);
        self.first_heights[chain_index] = first.map_or(Height(u64::MAX), |it| it.height);
        self.first_incarnations[chain_index] =
            first.filter(|it| !it.is_empty()).map(|it| it.incarnation);
        self.first_indexes[chain_index] = first.map(|it| it.index);
    }

    /// Passes every delivery that `has_reports`, and appends it to `passed`. An empty batch needs no
    /// report, and is not appended.
    fn advance(
        &mut self,
        chains: &[ChainQueue],
        mut has_reports: impl FnMut(NodeId, Slot) -> bool,
        passed: &mut Vec<ReportedDelivery>,
    ) {
        let mut is_reported = |frontier: &Self, index: usize| {
            let height = frontier.first_heights[index];
            height < Height(u64::MAX)
                && frontier.first_incarnations[index].is_none_or(|incarnation| {
                    has_reports(NodeId(index as u16), (incarnation, height))
                })
        };
        // Reports do not change meanwhile, so only a chain that waits for another is examined again.
        let mut reported_chains =
            Vec::from_iter((0..chains.len()).filter(|&it| is_reported(self, it)));
        let mut has_progressed = true;
        while std::mem::take(&mut has_progressed) {
            reported_chains.retain(|&index| {
                loop {
                    let (chain, count) = (&chains[index], self.passed_counts[index]);
                    let delivery = &chain.deliveries[count];
                    if !self.check_prerequisites(index, delivery) {
                        return true;
                    }
                    passed.extend((!delivery.is_empty()).then(|| delivery.to_reported()));
                    self.set_passed_count(index, chain, count + 1);
                    has_progressed = true;
                    if !is_reported(self, index) {
                        return false;
                    }
                }
            });
        }
    }

    /// Whether all prerequisites of `delivery`, the next one at `chain_index`, have passed.
    fn check_prerequisites(&mut self, chain_index: usize, delivery: &UnconfirmedDelivery) -> bool {
        let count = &mut self.prerequisite_counts[chain_index];
        let has_passed = |it: &&(NodeId, Height)| it.1 < self.first_heights[it.0.index()];
        *count += delivery.prerequisites[*count..].iter().take_while(has_passed).count();
        *count == delivery.prerequisites.len()
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct ConfirmationQueue {
    /// After a restart or an overflow, the last delivery of each chain that has an unconfirmed
    /// message. Their prerequisites are unknown, so they are confirmed together, before any other.
    group: Vec<UnconfirmedDelivery>,
    /// This many leading deliveries of `group` have their reports.
    reported_count: usize,
    /// The deliveries after `group`, indexed by chain.
    chains: Vec<ChainQueue>,
    /// Deliveries leave `chains` as soon as they have passed this.
    confirmed: Frontier,
    /// B10. It includes `confirmed`.
    shown: Frontier,
    /// The deliveries in `chains`, their runs and their prerequisites.
    item_count: usize,
}

impl ConfirmationQueue {
    /// No unconfirmed delivery of `state` is before `index`.
    pub(super) fn new(index: LogIndex, state: &DurableState) -> Self {
        let get_delivery = |sender| {
            let last_id = state.get_last_message(sender);
            (!state.is_confirmed(last_id)).then(|| UnconfirmedDelivery {
                height: state.get_chain(sender).delivered_height(),
                incarnation: state.get_chain(sender).delivered_tip().incarnation,
                last_id,
                index,
                first_sequence: last_id.sequence,
                prerequisites: Vec::new(),
                run_count: 0,
            })
        };
        let mut queue = Self {
            group: state.committee().node_ids().filter_map(get_delivery).collect(),
            ..Self::default()
        };
        queue.add_chains(state.committee().size());
        queue
    }

    pub(crate) fn add_chains(&mut self, chain_count: usize) {
        self.chains.resize_with(chain_count, ChainQueue::default);
        self.confirmed.add_chains(chain_count);
        self.shown.add_chains(chain_count);
    }

    /// `delivery` is the next record that `state` applies.
    pub(super) fn push_delivery(&mut self, delivery: &Delivery, state: &DurableState) {
        let dense_item_count = DENSE_DELIVERIES_PER_CHAIN * self.chains.len().pow(2);
        if self.item_count >= BASE_MAX_ITEM_COUNT + dense_item_count
            && let Some(oldest_index) = self.get_oldest_index()
        {
            *self = Self::new(oldest_index, state);
        }
        let &Delivery { chain: sender, height, first_sequence, .. } = delivery;
        let batch = state.get_chain(sender).get_pending(height);
        let batch = batch.expect("a batch is stored until its delivery");
        let prerequisites = self.list_prerequisites(delivery, batch, state);
        let (chain, run_count) = (&mut self.chains[sender.index()], delivery.producers.len());
        self.item_count += 1 + run_count + prerequisites.len();
        chain.run_count += run_count;
        let runs = delivery.producers.iter();
        chain.run_heights.extend(runs.map(|run| ((run.producer, run.first_number), height)));
        let sequence = Sequence(first_sequence.0 + u64::from(delivery.message_count) - 1);
        chain.deliveries.push_back(UnconfirmedDelivery {
            height,
            incarnation: batch.header.incarnation,
            last_id: MessageId { sender, sequence },
            index: LogIndex(state.last_index().0 + 1),
            first_sequence,
            prerequisites,
            run_count,
        });
        for frontier in [&mut self.confirmed, &mut self.shown] {
            let count = frontier.passed_counts[sender.index()];
            if count + 1 == chain.deliveries.len() {
                frontier.set_passed_count(sender.index(), chain, count);
            }
        }
    }

    /// The highest unconfirmed prerequisite on each other chain that has one.
    fn list_prerequisites(
        &self,
        delivery: &Delivery,
        batch: &PendingBatch,
        state: &DurableState,
    ) -> Vec<(NodeId, Height)> {
        let dependencies = batch.header.dependencies.entries();
        let mut prerequisites = Vec::from_iter(dependencies.filter(|&(chain, height)| {
            height >= self.confirmed.first_heights[chain.index()] && chain != delivery.chain
        }));
        let mut insert_prerequisite = |chain, height: Option<Height>| {
            let Some(height) = height else { return };
            match prerequisites.binary_search_by_key(&chain, |it| it.0) {
                Ok(index) => prerequisites[index].1 = height.max(prerequisites[index].1),
                Err(index) => prerequisites.insert(index, (chain, height)),
            }
        };
        // D5: a faulty sender's dependencies may omit these.
        for required in &batch.summary.requirements {
            let firm = state.committee().get_firm_of(required.node);
            for &chain in firm.iter().filter(|&&chain| chain != delivery.chain) {
                let height = self.chains[chain.index()].find_required_height(required);
                insert_prerequisite(chain, height);
            }
        }
        for run in &delivery.duplicates {
            let MessageId { sender, sequence } = run.original;
            let last_sequence = Sequence(sequence.0 + u64::from(run.count) - 1);
            let height = self.chains[sender.index()].find_message_height(last_sequence);
            insert_prerequisite(sender, height);
        }
        prerequisites
    }

    /// The first delivery in log order that lacks reports. It waits for nothing else.
    pub(super) fn get_oldest_index(&self) -> Option<LogIndex> {
        let grouped_index = self.group.get(self.reported_count).map(|it| it.index);
        grouped_index.or_else(|| self.confirmed.first_indexes.iter().copied().flatten().min())
    }

    /// Removes every delivery that passes `has_reports`, as do its prerequisites. Returns those with messages.
    pub(super) fn take_reported(
        &mut self,
        mut has_reports: impl FnMut(NodeId, Slot) -> bool,
    ) -> Vec<ReportedDelivery> {
        let unreported = &self.group[self.reported_count..];
        let is_reported =
            |it: &&UnconfirmedDelivery| has_reports(it.last_id.sender, (it.incarnation, it.height));
        self.reported_count += unreported.iter().take_while(is_reported).count();
        if self.reported_count < self.group.len() {
            return Vec::new();
        }
        self.reported_count = 0;
        let mut reported = Vec::from_iter(self.group.drain(..).map(|it| it.to_reported()));
        self.confirmed.advance(&self.chains, has_reports, &mut reported);
        for index in 0..self.chains.len() {
            let (chain, count) = (&mut self.chains[index], self.confirmed.passed_counts[index]);
            if count > 0 {
                self.item_count -= (0..count).map(|_| chain.pop_delivery()).sum::<usize>();
                self.confirmed.set_passed_count(index, chain, 0);
                let shown_count = self.shown.passed_counts[index].saturating_sub(count);
                self.shown.set_passed_count(index, chain, shown_count);
            }
        }
        reported
    }

    /// B10: like [`Self::take_reported`], but prerequisites need only be shown, and nothing is removed.
    pub(super) fn mark_shown(
        &mut self,
        has_reports: impl FnMut(NodeId, Slot) -> bool,
    ) -> Vec<ReportedDelivery> {
        let mut shown = Vec::new();
        if self.group.is_empty() {
            self.shown.advance(&self.chains, has_reports, &mut shown);
        }
        shown
    }
}
