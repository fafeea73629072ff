//! Judges promises P1 to P6 from what clients sent and received.
//!
//! The checker uses no product crate: its inputs are integers, strings and bytes. Each producer has a
//! [`PublisherRecorder`] and each subscriber a [`SubscriberRecorder`], all built from one [`Plan`]. A recorder checks
//! its own stream and reduces it to a summary; [`judge_history`] compares the summaries.
//!
//! All times are microseconds since one origin that the recorders share, normally the start of the load.

mod chain_digest;
mod compact_latency;
mod histogram;
mod latency;
mod outage;
mod payload;
mod plan;
mod publisher;
mod subscriber;
#[cfg(test)]
mod tests;
mod verdict;
mod violation;

pub use histogram::LatencyHistogram;
pub use latency::{LatencyOptions, Percentiles, PeriodLatency, SubscriberLatency};
pub use outage::Outage;
pub use payload::{CausalPast, Instruction, MIN_PAYLOAD_BYTES, Position};
pub use plan::Plan;
pub use publisher::{Offer, Outcome, PublisherRecorder, PublisherSummary};
pub use subscriber::{Observation, Received, SubscriberRecorder, SubscriberSummary};
pub use verdict::{Verdict, judge_history};
pub use violation::{Promise, Violation};
