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
use crate::types::cursor::Cursor;
use crate::types::ids::{Height, Incarnation, LogIndex, MessageId, NodeId, Sequence};
use crate::types::names::ProducerKey;
use crate::types::summary::RequiredNumber;

/// R4: the limit of [`ConfirmationQueue::item_count`] in a small committee. It holds 5 s of the
/// reference load even if each message has another producer.
const BASE_MAX_ITEM_COUNT: usize = 1 << 18;
/// That limit also has space for this many deliveries per chain that depend on every other chain.
const DENSE_DELIVERIES_PER_CHAIN: usize = 4;

#[derive(Clone, Debug)]
pub(super) struct UnconfirmedDelivery {
    pub(super) height: Height,
    pub(super) incarnation: Incarnation,
    pub(super) last_id: MessageId,
    /// At most the index of its record.
    pub(super) index: LogIndex,
    /// Above the sequence of `last_id` if the batch is empty.
    first_sequence: Sequence,
    /// Those on other chains that were unconfirmed at the delivery. Mostly there is none.
    prerequisites: Vec<(NodeId, Height)>,
    /// This many leading `prerequisites` are known to be shown.
    shown_prerequisite_count: usize,
    run_count: usize,
}

impl UnconfirmedDelivery {
    fn is_empty(&self) -> bool {
        self.first_sequence > self.last_id.sequence
    }
}

#[derive(Clone, Debug, Default)]
struct ChainQueue {
    deliveries: VecDeque<UnconfirmedDelivery>,
    /// B10: this many leading `deliveries` are shown.
    shown_count: usize,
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

    /// Every height below the result is shown or confirmed, if it is delivered.
    fn get_first_hidden_height(&self) -> Height {
        self.deliveries.get(self.shown_count).map_or(Height(u64::MAX), |it| it.height)
    }

    fn pop_delivery(&mut self) -> Option<UnconfirmedDelivery> {
        let delivery = self.deliveries.pop_front()?;
        self.shown_count = self.shown_count.saturating_sub(1);
        self.run_count -= delivery.run_count;
        if self.run_heights.len() > 2 * self.run_count {
            self.run_heights.retain(|_, height| *height > delivery.height);
        }
        Some(delivery)
    }
}

#[derive(Clone, Debug)]
pub(super) struct ConfirmationQueue {
    /// After a restart or an overflow, the last delivery of each chain that has an unconfirmed
    /// message. Their prerequisites are unknown, so they are confirmed together, before any other.
    group: Vec<UnconfirmedDelivery>,
    /// This many leading deliveries of `group` have their reports.
    reported_count: usize,
    /// The deliveries after `group`, indexed by chain.
    chains: Vec<ChainQueue>,
    /// The height of the first delivery in each of `chains`, or the maximum if there is none.
    first_heights: Vec<Height>,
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
                shown_prerequisite_count: 0,
                run_count: 0,
            })
        };
        let chain_count = state.committee().size();
        Self {
            group: state.committee().node_ids().filter_map(get_delivery).collect(),
            reported_count: 0,
            chains: vec![ChainQueue::default(); chain_count],
            first_heights: vec![Height(u64::MAX); chain_count],
            item_count: 0,
        }
    }

    /// `delivery` is the next record that `state` applies.
    pub(super) fn push_delivery(&mut self, delivery: &Delivery, state: &DurableState) {
        let dense_item_count = DENSE_DELIVERIES_PER_CHAIN * self.chains.len().pow(2);
        if self.item_count >= BASE_MAX_ITEM_COUNT + dense_item_count
            && let Some(oldest) = self.get_oldest()
        {
            *self = Self::new(oldest.index, state);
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
            shown_prerequisite_count: 0,
            run_count,
        });
        self.first_heights[sender.index()] = chain.deliveries[0].height;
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
            height >= self.first_heights[chain.index()] && chain != delivery.chain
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
    pub(super) fn get_oldest(&self) -> Option<&UnconfirmedDelivery> {
        let deliveries = self.chains.iter().filter_map(|chain| chain.deliveries.front());
        self.group.get(self.reported_count).or_else(|| deliveries.min_by_key(|it| it.index))
    }

    /// Removes every delivery that passes `has_reports`, as do its prerequisites. An empty batch needs
    /// no report. Returns the lowest index and the last messages of the removed ones.
    pub(super) fn take_reported(
        &mut self,
        mut has_reports: impl FnMut(NodeId, Height) -> bool,
    ) -> Option<(LogIndex, Cursor)> {
        let mut is_reported =
            |it: &UnconfirmedDelivery| it.is_empty() || has_reports(it.last_id.sender, it.height);
        let unreported = &self.group[self.reported_count..];
        self.reported_count += unreported.iter().take_while(|it| is_reported(it)).count();
        if self.reported_count < self.group.len() {
            return None;
        }
        self.reported_count = 0;
        let mut first_index = self.group.first().map(|it| it.index);
        let mut cursor = Cursor::default();
        cursor.extend(self.group.drain(..).map(|it| it.last_id));
        let mut is_pass_due = self.item_count > 0;
        while is_pass_due {
            let (initial_item_count, mut is_any_blocked) = (self.item_count, false);
            for (chain_index, chain) in self.chains.iter_mut().enumerate() {
                while let Some(delivery) = chain.deliveries.front_mut() {
                    let is_confirmed = |&mut (chain, height): &mut (NodeId, Height)| {
                        height < self.first_heights[chain.index()]
                    };
                    while delivery.prerequisites.pop_if(is_confirmed).is_some() {
                        self.item_count -= 1;
                    }
                    is_any_blocked |= !delivery.prerequisites.is_empty();
                    if !delivery.prerequisites.is_empty() || !is_reported(delivery) {
                        break;
                    }
                    let delivery = chain.pop_delivery().expect("it has just been examined");
                    self.item_count -= 1 + delivery.run_count;
                    self.first_heights[chain_index] =
                        chain.deliveries.front().map_or(Height(u64::MAX), |it| it.height);
                    if !delivery.is_empty() {
                        cursor.advance(delivery.last_id);
                        first_index = first_index.into_iter().chain([delivery.index]).min();
                    }
                }
            }
            is_pass_due = is_any_blocked && self.item_count < initial_item_count;
        }
        Some((first_index?, cursor))
    }

    /// B10: marks every delivery as shown that passes `has_reports`, and whose prerequisites are shown
    /// or confirmed. Returns their last messages.
    pub(super) fn mark_shown(
        &mut self,
        mut has_reports: impl FnMut(&UnconfirmedDelivery) -> bool,
    ) -> Cursor {
        let (mut cursor, mut is_pass_due) = (Cursor::default(), self.group.is_empty());
        while is_pass_due {
            let (mut has_progressed, mut is_any_blocked) = (false, false);
            for chain_index in 0..self.chains.len() {
                while let ChainQueue { deliveries, shown_count, .. } = &self.chains[chain_index]
                    && let Some(delivery) = deliveries.get(*shown_count)
                {
                    let is_shown = |&&(chain, height): &&(NodeId, Height)| {
                        height < self.chains[chain.index()].get_first_hidden_height()
                    };
                    let unchecked =
                        delivery.prerequisites.iter().skip(delivery.shown_prerequisite_count);
                    let count =
                        delivery.shown_prerequisite_count + unchecked.take_while(is_shown).count();
                    let is_blocked = count < delivery.prerequisites.len();
                    let is_shown = !is_blocked && (delivery.is_empty() || has_reports(delivery));
                    cursor.extend((is_shown && !delivery.is_empty()).then_some(delivery.last_id));
                    let chain = &mut self.chains[chain_index];
                    chain.deliveries[chain.shown_count].shown_prerequisite_count = count;
                    is_any_blocked |= is_blocked;
                    if !is_shown {
                        break;
                    }
                    chain.shown_count += 1;
                    has_progressed = true;
                }
            }
            is_pass_due = is_any_blocked && has_progressed;
        }
        cursor
    }
}
