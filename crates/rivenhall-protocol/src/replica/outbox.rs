//! Records on their way to the log, and outputs that wait for them.
//!
//! Every output is held until all records before it are durable. That one rule is the
//! durability clause of B1, B3 and B5, and no caller can forget it. Only messages that this node
//! has not signed, and its batches under B12, can bypass it. Receipts first wait for their confirmation (B9).

use std::collections::VecDeque;
use std::sync::Arc;

use super::broadcast::confirmation::Confirmations;
use super::broadcast::delivery::WorkList;
use super::broadcast::unsynced_deliveries::UnsyncedDeliveries;
use super::memory_scale::MemoryScale;
use super::retention::space::DiskSpace;
use crate::state::record::Record;
use crate::state::{DurableState, RecoveryRecord};
use crate::types::ack::VerifiedAck;
use crate::types::batch::VerifiedBatch;
use crate::types::counters::Counters;
use crate::types::ids::{LogIndex, NodeId};
use crate::types::output::{Outgoing, Output};
use crate::wire::PeerMessage;

/// A third of a second at 100 MB/s, which rides out a slow sync.
const MAX_UNSYNCED_BYTES: usize = 32 << 20;
/// What one chain may add to the unsynced bytes, which every other chain's acks wait for. It still
/// allows 100 MB/s with syncs of 40 ms.
const CHAIN_UNSYNCED_BYTES: usize = MAX_UNSYNCED_BYTES / 4;
/// From this size on, the fixed cost of a sync is small, and a larger commit would delay the next.
const MAX_DEFERRED_BYTES: usize = 1 << 20;
/// Bounds the answers to requests, which write no record, while the disk stalls.
const MAX_HELD_OUTPUTS: usize = 8192;
/// B11: both limits are this many times as high while only subscribers need this node's input. At
/// 100 MB/s, they then continue through 2.7 s without a commit.
const OVERTAKEN_FACTOR: usize = 8;
pub(super) const OVERTAKEN_EXTRA_BYTES: usize = MAX_UNSYNCED_BYTES * (OVERTAKEN_FACTOR - 1);

/// B12: whether this process lets its batches bypass the log, with the index of the record that says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum UnsyncedSending {
    Unused,
    Started(LogIndex),
    Stopped(LogIndex),
}

/// What this node has signed for all peers.
#[derive(Clone, Debug)]
pub(super) enum OwnMessage {
    Batch(Arc<VerifiedBatch>, LogIndex),
    Ack(Arc<VerifiedAck>),
    RepeatedAck(Arc<VerifiedAck>),
}

#[derive(Clone, Debug)]
pub(super) struct Outbox {
    records: VecDeque<(LogIndex, Record)>,
    /// Each output with the index of the last record before it.
    outputs: VecDeque<(LogIndex, Output)>,
    immediate_outputs: VecDeque<Output>,
    /// Batches and acks of this node, until dissemination addresses them in the same step.
    own_messages: VecDeque<OwnMessage>,
    unsynced_sending: UnsyncedSending,
    durable_index: LogIndex,
    /// The size of each record above `durable_index`, and their sum.
    unsynced_sizes: VecDeque<usize>,
    unsynced_bytes: usize,
    pub(super) memory_scale: MemoryScale,
    pub(super) counters: Counters,
    pub(super) space: DiskSpace,
    pub(super) work_list: WorkList,
    pub(super) confirmations: Confirmations,
    pub(super) unsynced_deliveries: UnsyncedDeliveries,
}

impl Outbox {
    pub(super) fn new(state: &DurableState, memory_scale: MemoryScale) -> Self {
        Self {
            memory_scale,
            records: VecDeque::new(),
            outputs: VecDeque::new(),
            immediate_outputs: VecDeque::new(),
            own_messages: VecDeque::new(),
            unsynced_sending: UnsyncedSending::Unused,
            durable_index: state.last_index(),
            unsynced_sizes: VecDeque::new(),
            unsynced_bytes: 0,
            counters: Counters::default(),
            space: DiskSpace::new(),
            work_list: WorkList::new(state.committee()),
            confirmations: Confirmations::new(state),
            unsynced_deliveries: UnsyncedDeliveries::default(),
        }
    }

    /// Applies `record` to `state` and queues it for the log.
    pub(super) fn append_record(&mut self, state: &mut DurableState, record: Record) -> LogIndex {
        match &record {
            Record::Batch(batch) => self.space.charge_producers(batch, state),
            Record::Delivery(delivery) => {
                self.space.handle_delivery(delivery, state);
                self.confirmations.handle_delivery(delivery, state);
            }
            _ => {}
        }
        state.apply(&record);
        self.work_list.handle_record(&record, state.committee());
        self.unsynced_deliveries.handle_record(state.last_index(), &record);
        let size_bytes = record.estimate_size_bytes();
        self.unsynced_sizes.push_back(size_bytes);
        self.unsynced_bytes += size_bytes;
        self.space.add_record(size_bytes);
        self.records.push_back((state.last_index(), record));
        state.last_index()
    }

    pub(super) fn push_output(&mut self, output: Output) {
        if let Some(output) = self.confirmations.hold_output(output) {
            self.push_confirmed(output);
        }
    }

    /// For an `output` that shows a client no unconfirmed delivery.
    pub(super) fn push_confirmed(&mut self, output: Output) {
        let last_index = LogIndex(self.durable_index.0 + self.unsynced_sizes.len() as u64);
        self.outputs.push_back((last_index, output));
    }

    pub(super) fn push_own_message(&mut self, message: OwnMessage) {
        self.own_messages.push_back(message);
    }

    /// B12: lets own batches bypass the log, once the next start is certain to know of that.
    pub(super) fn request_unsynced_sending(&mut self, state: &mut DurableState) {
        if self.unsynced_sending == UnsyncedSending::Unused {
            let index =
                self.append_record(state, Record::Recovery(RecoveryRecord::UnsyncedSending));
            self.unsynced_sending = UnsyncedSending::Started(index);
        }
    }

    /// B12: the record follows every batch that has bypassed the log, so a start that finds it has them all.
    pub(super) fn stop_unsynced_sending(&mut self, state: &mut DurableState) {
        let record = Record::Recovery(RecoveryRecord::UnsyncedSendingStopped);
        self.unsynced_sending = UnsyncedSending::Stopped(match self.unsynced_sending {
            UnsyncedSending::Unused => LogIndex(0),
            UnsyncedSending::Started(_) => self.append_record(state, record),
            UnsyncedSending::Stopped(index) => index,
        });
    }

    pub(super) fn is_drain_unsynced(&self) -> bool {
        matches!(self.unsynced_sending, UnsyncedSending::Stopped(index) if index > self.durable_index)
    }

    pub(super) fn may_send_unsynced(&self) -> bool {
        matches!(self.unsynced_sending, UnsyncedSending::Started(index) if index <= self.durable_index)
    }

    /// How much of this node's own chain may be unsynced. No peer waits for the log of an overtaken node.
    pub(super) fn get_max_own_unsynced_bytes(&self) -> usize {
        CHAIN_UNSYNCED_BYTES * self.get_limit_factor()
    }

    pub(super) fn poll_own_message(&mut self) -> Option<OwnMessage> {
        self.own_messages.pop_front()
    }

    /// Does not wait for the log, so `message` must hold no statement of this node.
    pub(super) fn send_immediately(&mut self, peer: NodeId, message: PeerMessage) {
        self.push_immediately(Output::Send(peer, Outgoing::Message(message)));
    }

    /// For an `output` that depends on no record.
    pub(super) fn push_immediately(&mut self, output: Output) {
        self.immediate_outputs.push_back(output);
    }

    /// B12: `output` follows those that are released, and precedes those that wait for the log.
    pub(super) fn push_unsynced(&mut self, output: Output) {
        let position = self.outputs.partition_point(|(index, _)| *index <= self.durable_index);
        self.outputs.insert(position, (self.durable_index, output));
    }

    pub(super) fn handle_durable(&mut self, index: LogIndex) {
        let record_count = index.0.saturating_sub(self.durable_index.0) as usize;
        self.unsynced_bytes -= self.unsynced_sizes.drain(..record_count).sum::<usize>();
        self.durable_index = self.durable_index.max(index);
        self.confirmations.handle_durable(index);
        self.unsynced_deliveries.handle_durable(index);
    }

    pub(super) fn poll_record(&mut self) -> Option<(LogIndex, Record)> {
        self.records.pop_front()
    }

    pub(super) fn poll_output(&mut self) -> Option<Output> {
        let released = self.outputs.pop_front_if(|(index, _)| *index <= self.durable_index);
        released.map(|(_, output)| output).or_else(|| self.immediate_outputs.pop_front())
    }

    /// Whether an output waits for a record that has not been polled, or the records are large.
    pub(super) fn is_commit_urgent(&self) -> bool {
        let is_awaited = (self.records.front().zip(self.outputs.back()))
            .is_some_and(|((first_index, _), (awaited_index, _))| first_index <= awaited_index);
        is_awaited || self.unsynced_bytes >= MAX_DEFERRED_BYTES
    }

    pub(super) fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    pub(super) fn is_backlogged(&self) -> bool {
        self.unsynced_bytes >= MAX_UNSYNCED_BYTES * self.get_limit_factor() || self.is_full()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.unsynced_bytes >= CHAIN_UNSYNCED_BYTES && self.get_limit_factor() == 1
    }

    fn get_limit_factor(&self) -> usize {
        if self.unsynced_deliveries.is_overtaken(self.durable_index) {
            1 + self.memory_scale.apply(OVERTAKEN_FACTOR - 1)
        } else {
            1
        }
    }

    pub(super) fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    pub(super) fn durable_index(&self) -> LogIndex {
        self.durable_index
    }

    /// B9: whether the records up to `index` are durable, and clients can read their deliveries.
    pub(super) fn is_readable(&self, index: LogIndex) -> bool {
        index <= self.durable_index
            && self.confirmations.get_first_hidden_index().is_none_or(|hidden| index < hidden)
    }

    pub(super) fn is_full(&self) -> bool {
        self.outputs.len() >= MAX_HELD_OUTPUTS * self.get_limit_factor()
    }
}
