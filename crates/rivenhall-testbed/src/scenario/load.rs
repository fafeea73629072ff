//! The `[load]` table: how many messages are offered, when, by whom and with what content.

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use rivenhall_protocol::Limits;
use serde::Deserialize;

use super::{
    POSITIVE_DURATIONS, PhaseExpectations, Topology,
    extra_load::{ExtraClients, Flood},
    validate_range,
};
use crate::checker::MIN_PAYLOAD_BYTES;

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Load {
    /// Open-loop load. Excludes `message_count`.
    pub phases: Vec<Phase>,
    /// A number of messages to publish as fast as they are accepted.
    pub message_count: Option<u64>,
    /// Publisher connections: one per node by default, and at least one per firm.
    publishers: Option<usize>,
    /// Whether the publishers of a node share one client, and so its connections.
    pub shared_client: bool,
    /// The most bytes that one publisher has offered without an outcome.
    pub publisher_window: ByteSize,
    /// The part of a firm's traffic that its first node takes. Every node then has a publisher.
    pub first_node_percent: Option<f64>,
    /// Publishers that send each message through a new unnamed producer and connection.
    pub short_lived: Option<ShortLived>,
    pub extra_clients: Option<ExtraClients>,
    pub flood: Option<Flood>,
    /// A Zipf exponent, like `account_skew`; 0 is uniform.
    pub firm_skew: f64,
    #[serde(rename = "accounts")]
    pub account_count: u32,
    pub account_skew: f64,
    /// Messages that cancel a delivered order and name it in `requires`, up to 50.
    pub cancellation_percent: f64,
    /// Sizes from 64 B to 1 MiB. The content is incompressible.
    pub payloads: Vec<PayloadSize>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Phase {
    /// Messages per second from all publishers together.
    pub rate: u64,
    #[serde(deserialize_with = "super::deserialize_duration")]
    pub duration: Duration,
    #[serde(default)]
    pub expect: PhaseExpectations,
}

/// Additional publishers that use a new unnamed producer and a new connection for every message.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ShortLived {
    #[serde(rename = "publishers")]
    pub publisher_count: usize,
    /// Their part of the load.
    pub percent: f64,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PayloadSize {
    pub size: ByteSize,
    #[serde(default = "get_default_weight")]
    pub weight: u64,
}

fn get_default_weight() -> u64 {
    1
}

impl Default for Load {
    fn default() -> Self {
        Self {
            phases: Vec::new(),
            message_count: None,
            publishers: None,
            shared_client: false,
            publisher_window: ByteSize::mib(8),
            first_node_percent: None,
            short_lived: None,
            extra_clients: None,
            flood: None,
            firm_skew: 1.0,
            account_count: 10_000,
            account_skew: 1.0,
            cancellation_percent: 10.0,
            payloads: vec![PayloadSize { size: ByteSize::kib(2), weight: 1 }],
        }
    }
}

impl Phase {
    pub(crate) fn count_messages(&self) -> u64 {
        (self.rate as f64 * self.duration.as_secs_f64()).round() as u64
    }
}

impl Load {
    pub(crate) fn count_messages(&self) -> u64 {
        self.message_count.unwrap_or_else(|| self.phases.iter().map(Phase::count_messages).sum())
    }

    pub(crate) fn count_publishers(&self, topology: &Topology) -> usize {
        self.publishers.unwrap_or(topology.node_count)
    }

    pub(crate) fn compute_mean_payload_bytes(&self) -> f64 {
        let total_bytes: u64 = self.payloads.iter().map(|entry| entry.size.0 * entry.weight).sum();
        total_bytes as f64 / self.payloads.iter().map(|entry| entry.weight).sum::<u64>() as f64
    }

    /// Zero for a fixed number of messages.
    pub(crate) fn get_duration(&self) -> Duration {
        self.phases.iter().map(|phase| phase.duration).sum()
    }

    /// Each phase with its start time.
    pub(crate) fn iter_phases(&self) -> impl Iterator<Item = (Duration, Phase)> {
        self.phases.iter().scan(Duration::ZERO, |end, &phase| {
            *end += phase.duration;
            Some((*end - phase.duration, phase))
        })
    }

    /// The time that the phases with these consecutive `indexes` span.
    pub(crate) fn get_period(&self, indexes: &[usize]) -> Range<Duration> {
        let get_start = |index| self.phases[..index].iter().map(|phase| phase.duration).sum();
        get_start(indexes[0])..get_start(indexes[0] + indexes.len())
    }

    pub(super) fn validate(&self, topology: &Topology) -> Result<()> {
        ensure!(
            self.phases.is_empty() == self.message_count.is_some(),
            "set exactly one of load.phases and load.message_count"
        );
        for (index, phase) in self.phases.iter().enumerate() {
            let name = format!("load.phases[{index}]");
            validate_range(&format!("{name}.rate"), phase.rate, 0..=10_000_000)?;
            validate_range(&format!("{name}.duration"), phase.duration, POSITIVE_DURATIONS)?;
        }
        validate_range("the load's message count", self.count_messages(), 1..=10_u64.pow(12))?;
        let mut publisher_counts = topology.firm_count()..=100_000;
        if let Some(percent) = self.first_node_percent {
            validate_range("load.first_node_percent", percent, 1.0..=99.0)?;
            publisher_counts = topology.node_count..=100_000;
        }
        if let Some(ShortLived { publisher_count, percent }) = self.short_lived {
            validate_range("load.short_lived.publishers", publisher_count, 1..=10_000)?;
            validate_range("load.short_lived.percent", percent, 0.0..=100.0)?;
        }
        validate_range("load.publishers", self.count_publishers(topology), publisher_counts)?;
        validate_range("load.firm_skew", self.firm_skew, 0.0..=10.0)?;
        validate_range("load.accounts", self.account_count, 1..=u32::MAX)?;
        validate_range("load.account_skew", self.account_skew, 0.0..=10.0)?;
        validate_range("load.cancellation_percent", self.cancellation_percent, 0.0..=50.0)?;

        ensure!(!self.payloads.is_empty(), "load.payloads is empty; list at least one size");
        let sizes = ByteSize(MIN_PAYLOAD_BYTES as u64)
            ..=ByteSize(Limits::default().max_payload_bytes as u64);
        for (index, payload) in self.payloads.iter().enumerate() {
            let name = format!("load.payloads[{index}]");
            validate_range(&format!("{name}.size"), payload.size, sizes.clone())?;
            validate_range(&format!("{name}.weight"), payload.weight, 1..=1_000_000)?;
            let windows = payload.size..=ByteSize::gib(1);
            validate_range("load.publisher_window", self.publisher_window, windows)?;
        }
        Ok(())
    }
}
