//! Creates one producer's payloads and records their outcomes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::chain_digest::{ChainDigest, SetDigest};
use super::compact_latency::CompactLatency;
use super::payload::{CausalPast, Envelope, Header, Instruction, encode_payload};
use super::plan::{Plan, Sampler};

/// A message to publish.
#[derive(Clone, Debug)]
pub struct Offer {
    /// Counts this producer's offers from 1. Unlike the producer sequence, it also counts refused ones.
    pub number: u64,
    pub payload: Vec<u8>,
}

/// The final result of publishing an offer, after all retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Certified { sender: u16, sequence: u64, producer_sequence: u64, receipt_time_us: u64 },
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum SampleOutcome {
    Certified(CompactLatency),
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Sample {
    #[serde(skip)]
    number: u64,
    pub send_time_us: u64,
    pub outcome: SampleOutcome,
}

/// What [`judge_history`](super::judge_history) needs from one producer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PublisherSummary {
    pub producer: u32,
    /// Whether the publisher was killed after this summary, so that it may have sent more messages.
    pub is_incomplete: bool,
    pub offered_count: u64,
    pub certified_count: u64,
    pub(super) certified_digest: SetDigest,
    /// One digest per offer with an unknown outcome, in offer order.
    pub(super) unknown_digests: Vec<SetDigest>,
    /// The contents that receipts assign to message IDs, by sender.
    pub(super) chains: BTreeMap<u16, ChainDigest>,
    /// In offer order.
    pub(super) samples: Vec<Sample>,
}

impl PublisherSummary {
    /// For a producer whose machine was lost together with its record.
    pub fn new_lost(producer: u32) -> Self {
        Self { producer, is_incomplete: true, ..Self::default() }
    }
}

/// Records one named producer whose sequence starts at 1.
///
/// The caller publishes offers in the order of their creation, and never reuses the producer sequence of an offer
/// whose outcome is unknown for another offer.
#[derive(Debug)]
pub struct PublisherRecorder {
    firm: String,
    producer_name: String,
    sampler: Sampler,
    block_limit: usize,
    /// Checksums of the offers that are neither certified nor refused, by number.
    unresolved: BTreeMap<u64, u64>,
    summary: PublisherSummary,
}

impl PublisherRecorder {
    /// `producer` is an index that is unique in the run. Subscribers keep state for all indexes up to the highest.
    pub fn new(plan: &Plan, producer: u32, firm: &str, producer_name: &str) -> Self {
        Self {
            firm: firm.to_owned(),
            producer_name: producer_name.to_owned(),
            sampler: plan.create_sampler(),
            block_limit: plan.compute_block_limit(),
            unresolved: BTreeMap::new(),
            summary: PublisherSummary { producer, ..PublisherSummary::default() },
        }
    }

    /// Sets the name for the next offers; see [`Instruction::is_short_lived`].
    pub fn set_producer_name(&mut self, name: &str) {
        name.clone_into(&mut self.producer_name);
    }

    /// Creates the next message, with a payload of `size_bytes` (at least [`MIN_PAYLOAD_BYTES`](super::MIN_PAYLOAD_BYTES)).
    ///
    /// It must be published under `subject`, with an `after` or `requires` that covers `past` and the cancelled order.
    pub fn create_offer(
        &mut self,
        subject: &str,
        instruction: Instruction,
        past: &CausalPast,
        size_bytes: usize,
    ) -> Offer {
        self.summary.offered_count += 1;
        let (producer, number) = (self.summary.producer, self.summary.offered_count);
        let envelope = Envelope { firm: &self.firm, producer_name: &self.producer_name, subject };
        let (payload, checksum) =
            encode_payload(&envelope, &Header { producer, number, instruction }, past, size_bytes);
        self.unresolved.insert(number, checksum);
        if self.sampler.is_sampled(producer, number) {
            let send_time_us = instruction.send_time_us;
            self.summary.samples.push(Sample {
                number,
                send_time_us,
                outcome: SampleOutcome::Unknown,
            });
        }
        Offer { number, payload }
    }

    /// Records the outcome of offer `number`, in any order. An offer without an outcome counts as unknown.
    ///
    /// # Panics
    /// If `number` was never offered, or is already certified or refused.
    pub fn record_outcome(&mut self, number: u64, outcome: Outcome) {
        let Some(&checksum) = self.unresolved.get(&number) else {
            panic!(
                "offer number {number} of producer {} is not awaiting an outcome",
                self.summary.producer
            );
        };
        let summary = &mut self.summary;
        let receipt_time_us = match outcome {
            Outcome::Unknown => return,
            Outcome::Refused => None,
            Outcome::Certified { sender, sequence, producer_sequence, receipt_time_us } => {
                summary.certified_count += 1;
                summary.certified_digest.merge(SetDigest::from_hash(checksum));
                summary.chains.entry(sender).or_default().insert(
                    sequence,
                    producer_sequence,
                    checksum,
                    self.block_limit,
                );
                Some(receipt_time_us)
            }
        };
        self.unresolved.remove(&number);
        if let Ok(index) = summary.samples.binary_search_by_key(&number, |sample| sample.number) {
            let sample = &mut summary.samples[index];
            sample.outcome = receipt_time_us.map_or(SampleOutcome::Refused, |time_us| {
                let latency_us = time_us.saturating_sub(sample.send_time_us);
                SampleOutcome::Certified(CompactLatency::from_microseconds(latency_us))
            });
        }
    }

    pub fn create_summary(&self) -> PublisherSummary {
        let unknown_digests = self.unresolved.values().copied().map(SetDigest::from_hash).collect();
        PublisherSummary { unknown_digests, ..self.summary.clone() }
    }
}
