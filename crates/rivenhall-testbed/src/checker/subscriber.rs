//! Checks one subscriber's stream as it arrives: integrity, uniqueness and order.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::chain_digest::{ChainDigest, SetDigest};
use super::compact_latency::CompactLatency;
use super::histogram::LatencyHistogram;
use super::latency::WINDOW_US;
use super::payload::{CausalPast, Envelope, Header, Instruction, Position, decode_payload};
use super::plan::{Plan, Sampler};
use super::violation::{Promise, ViolationLog};

/// Keeps the record of the busiest machine small.
pub(super) const BATCH_DELAY_STRIDE: usize = 4;

/// A message as the subscription presented it.
#[derive(Clone, Copy, Debug)]
pub struct Received<'a> {
    pub sender: u16,
    pub sequence: u64,
    pub firm: &'a str,
    pub producer_name: &'a str,
    pub producer_sequence: u64,
    pub subject: &'a str,
    pub payload: &'a [u8],
    /// The time since the timestamp of its batch, by this machine's wall clock.
    pub batch_age_us: u64,
}

impl Received<'_> {
    /// `None` if no publisher sent the message.
    pub fn decode_instruction(&self) -> Option<Instruction> {
        let &Self { firm, producer_name, subject, payload, .. } = self;
        let envelope = Envelope { firm, producer_name, subject };
        Some(decode_payload(&envelope, payload, &mut Vec::new())?.0.instruction)
    }
}

/// The decoded content of a received message, for a load generator that reacts to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Observation {
    pub position: Position,
    pub instruction: Instruction,
}

/// What a subscriber received from one producer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ProducerSummary {
    pub count: u64,
    pub digest: SetDigest,
    /// Latencies of the sampled messages in producer order, which identifies them without a key.
    pub latencies: Vec<CompactLatency>,
    /// The part before the batch of every [`BATCH_DELAY_STRIDE`]th of `latencies`, at the producer's home node.
    pub batch_delays: Vec<CompactLatency>,
    /// The highest latency of all messages, by window of send time.
    pub window_maxima: Vec<CompactLatency>,
}

impl ProducerSummary {
    fn update_window_maximum(&mut self, send_time_us: u64, latency: CompactLatency) {
        let (maxima, index) = (&mut self.window_maxima, (send_time_us / WINDOW_US) as usize);
        if index >= maxima.len() {
            maxima.resize(index + 1, CompactLatency::default());
        }
        maxima[index] = maxima[index].max(latency);
    }
}

/// What [`judge_history`](super::judge_history) needs from one subscriber.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SubscriberSummary {
    pub(super) subscriber: u32,
    /// By producer index.
    pub(super) producers: Vec<ProducerSummary>,
    /// By sender.
    pub(super) chains: Vec<ChainDigest>,
    pub(super) latencies: LatencyHistogram,
    pub(super) violations: ViolationLog,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ChainState {
    firm: String,
    is_honest: bool,
    last_sequence: u64,
    digest: ChainDigest,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ProducerState {
    last_sequence: u64,
    last_number: u64,
    summary: ProducerSummary,
}

/// Records one unfiltered subscription from the beginning, across reconnections and changes of node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubscriberRecorder {
    subscriber: u32,
    sampler: Sampler,
    block_limit: usize,
    has_window_maxima: bool,
    /// The publishers of this subscriber's node, and the number of all publishers.
    home_publishers: (BTreeSet<usize>, usize),
    chains: Vec<ChainState>,
    producers: Vec<ProducerState>,
    #[serde(skip)]
    read_past: CausalPast,
    /// The causal past of the current message; a field so that its allocation is reused.
    #[serde(skip)]
    message_past: Vec<Position>,
    latencies: LatencyHistogram,
    violations: ViolationLog,
}

impl SubscriberRecorder {
    pub fn new(plan: &Plan, subscriber: u32) -> Self {
        let create_chain = |(node, firm): (usize, &String)| ChainState {
            firm: firm.clone(),
            is_honest: plan.is_honest(node),
            ..ChainState::default()
        };
        let home_publishers =
            plan.home_nodes.iter().enumerate().filter(|&(_, &node)| node == subscriber as usize);
        Self {
            subscriber,
            sampler: plan.create_sampler(),
            block_limit: plan.compute_block_limit(),
            has_window_maxima: plan.has_window_maxima(),
            home_publishers: (
                home_publishers.map(|it| it.0).collect(),
                plan.home_nodes.len().max(1),
            ),
            chains: plan.node_firms.iter().enumerate().map(create_chain).collect(),
            producers: Vec::new(),
            read_past: CausalPast::default(),
            message_past: Vec::new(),
            latencies: LatencyHistogram::default(),
            violations: ViolationLog::default(),
        }
    }

    /// Checks and records the next message. Returns `None` if no publisher sent it, which is a
    /// violation unless its sender is a liar.
    pub fn record_message(
        &mut self,
        message: &Received,
        receive_time_us: u64,
    ) -> Option<Observation> {
        let &Received { firm, producer_name, subject, producer_sequence, .. } = message;
        if self.chains.get(usize::from(message.sender)).is_none_or(|chain| chain.firm != firm) {
            self.report_violation(
                Promise::P2,
                message,
                format_args!("whose sender is not a node of firm {firm:?}"),
            );
            return None;
        }
        self.check_chain_order(message);
        let envelope = Envelope { firm, producer_name, subject };
        let chain = &mut self.chains[usize::from(message.sender)];
        if !chain.is_honest {
            // A liar may send any content, as long as all subscribers get the same.
            let checksum = envelope.compute_checksum(message.payload);
            chain.digest.insert(message.sequence, producer_sequence, checksum, self.block_limit);
            return None;
        }
        let Some((header, checksum)) =
            decode_payload(&envelope, message.payload, &mut self.message_past)
        else {
            let detail =
                format_args!("with a payload, subject or producer name that no publisher sent");
            self.report_violation(Promise::P2, message, detail);
            return None;
        };
        let Header { producer, number, instruction } = header;
        if producer as usize >= self.producers.len() {
            self.producers.resize_with(producer as usize + 1, ProducerState::default);
        }
        let earlier_name_count = if instruction.is_short_lived { number - 1 } else { 0 };
        let position = Position {
            producer,
            producer_sequence: producer_sequence.saturating_add(earlier_name_count),
        };
        self.check_causal_order(message, instruction.cancels);
        self.check_producer_order(message, position, number);

        let chain = &mut self.chains[usize::from(message.sender)];
        chain.digest.insert(message.sequence, producer_sequence, checksum, self.block_limit);
        let summary = &mut self.producers[producer as usize].summary;
        summary.count += 1;
        summary.digest.merge(SetDigest::from_hash(checksum));
        let latency_us = receive_time_us.saturating_sub(instruction.send_time_us);
        self.latencies.record_latency(latency_us, 1);
        let latency = CompactLatency::from_microseconds(latency_us);
        if self.sampler.is_sampled(producer, number) {
            let (home_publishers, publisher_count) = &self.home_publishers;
            if home_publishers.contains(&(producer as usize % publisher_count))
                && summary.latencies.len().is_multiple_of(BATCH_DELAY_STRIDE)
            {
                let delay_us = latency_us.saturating_sub(message.batch_age_us);
                summary.batch_delays.push(CompactLatency::from_microseconds(delay_us));
            }
            summary.latencies.push(latency);
        }
        if self.has_window_maxima && latency_us > 0 {
            summary.update_window_maximum(instruction.send_time_us, latency);
        }
        self.read_past.insert(position);
        Some(Observation { position, instruction })
    }

    /// What this subscriber has read, for the offers of the same application.
    pub fn get_causal_past(&self) -> &CausalPast {
        &self.read_past
    }

    pub fn create_summary(&self) -> SubscriberSummary {
        SubscriberSummary {
            subscriber: self.subscriber,
            producers: self.producers.iter().map(|state| state.summary.clone()).collect(),
            chains: self.chains.iter().map(|chain| chain.digest.clone()).collect(),
            latencies: self.latencies.clone(),
            violations: self.violations.clone(),
        }
    }

    fn check_chain_order(&mut self, message: &Received) {
        let chain = &mut self.chains[usize::from(message.sender)];
        let previous = chain.last_sequence;
        if message.sequence <= previous {
            let detail =
                format_args!("again or out of order: that chain was at sequence {previous}");
            return self.report_violation(Promise::P3, message, detail);
        }
        chain.last_sequence = message.sequence;
        if message.sequence != previous + 1 {
            let detail = format_args!("directly after sequence {previous}");
            self.report_violation(Promise::P4, message, detail);
        }
    }

    fn check_causal_order(&mut self, message: &Received, cancels: Option<Position>) {
        let is_missing = |position: &Position| {
            let state = self.producers.get(position.producer as usize);
            state.is_none_or(|state| state.last_sequence < position.producer_sequence)
        };
        let missing = match cancels.filter(is_missing) {
            Some(order) => Some((order, "it cancels")),
            None => self
                .message_past
                .iter()
                .copied()
                .find(is_missing)
                .map(|read| (read, "its publisher had read")),
        };
        if let Some((Position { producer, producer_sequence }, relation)) = missing {
            let detail = format_args!(
                "before sequence {producer_sequence} of producer {producer}, which {relation}"
            );
            self.report_violation(Promise::P4, message, detail);
        }
    }

    fn check_producer_order(
        &mut self,
        message: &Received,
        Position { producer, producer_sequence: sequence }: Position,
        number: u64,
    ) {
        let state = &mut self.producers[producer as usize];
        let ProducerState { last_sequence, last_number, .. } = *state;
        state.last_sequence = last_sequence.max(sequence);
        state.last_number = last_number.max(number);
        if last_sequence.checked_add(1) != Some(sequence) || number <= last_number {
            let detail = format_args!(
                "with sequence {sequence} (offer {number}) of producer {producer} \
                 after sequence {last_sequence} (offer {last_number})"
            );
            self.report_violation(Promise::P6, message, detail);
        }
    }

    fn report_violation(
        &mut self,
        promise: Promise,
        message: &Received,
        detail: std::fmt::Arguments,
    ) {
        self.violations.report(
            promise,
            format_args!("received {}:{} {detail}", message.sender, message.sequence),
        );
    }
}
