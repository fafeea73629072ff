//! Judges promises P1 to P6 from what clients sent and received.
//!
//! The checker uses no product crate: its inputs are integers, strings and bytes. Each producer has a
//! [`PublisherRecorder`] and each subscriber a [`SubscriberRecorder`], all built from one [`Plan`]. A recorder checks
//! its own stream and reduces it to a summary; [`judge_history`] compares the summaries.
//!
//! All times are microseconds since one origin that the recorders share, normally the start of the load.
//!
//! Subscriptions must be unfiltered and start at the beginning, and all traffic of honest nodes
//! must come from producers with recorders. A liar's chain is checked only for order and agreement.
//!
//! | Promise | Check | Where |
//! |---|---|---|
//! | P1 | Every subscriber has at least as many messages of each producer as are certified | verdict |
//! | P2 | The checksum matches, and the sender belongs to the message's firm | subscriber |
//! | P2 | Subscribers and receipts agree on the content of each message ID | verdict |
//! | P3 | Sequence numbers of a chain strictly increase | subscriber |
//! | P4 | The causal past and the cancelled order came first | subscriber |
//! | P4 | A chain skips no more messages than the firm's other chains have shown | subscriber |
//! | P5 | All subscribers have equally many messages of each producer | verdict |
//! | P6 | A producer's sequence has no gap or repeat, and follows the order of its offers | subscriber |
//! | P6 | A producer's digest is that of its certified messages plus a prefix of its unknown ones, so none is a refused one | verdict |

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
pub use latency::{LatencyOptions, Percentiles, PeriodLatency, SenderLatency, SubscriberLatency};
pub use outage::Outage;
pub use payload::{CausalPast, Instruction, MIN_PAYLOAD_BYTES, Position};
pub use plan::Plan;
pub use publisher::{Offer, Outcome, PublisherRecorder, PublisherSummary};
pub use subscriber::{Observation, Received, SubscriberRecorder, SubscriberSummary};
pub use verdict::{Verdict, judge_history};
pub use violation::{Promise, Violation};
