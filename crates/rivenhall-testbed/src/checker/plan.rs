//! The parameters that all recorders of a run share, and the summary sizes that follow from them.

use serde::{Deserialize, Serialize};

use super::payload::hash_integers;

/// Receive times in all summaries together. Each encodes to at most 4 bytes: 10 MB of the 32 MiB budget.
const TOTAL_SAMPLE_COUNT: u64 = 2_500_000;
/// Sampled messages. Bounds the publishers' share (about 12 bytes each) when there are few subscribers.
const MAX_SAMPLED_MESSAGE_COUNT: u64 = 250_000;
/// Chain digest blocks in all summaries together. Each encodes to 8 bytes: 8 MB of the budget.
const TOTAL_BLOCK_COUNT: usize = 1_000_000;

/// The size of a run. Every recorder and the verdict must use an equal plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The firm name of each node, by node ID.
    pub node_firms: Vec<String>,
    /// The expected number of producers. It only sizes the summaries.
    pub producer_count: u32,
    /// Subscribers have the indexes `0..subscriber_count`.
    pub subscriber_count: u32,
    /// The expected number of offered messages. It only sets the sampling rate for latency.
    pub message_count: u64,
}

impl Plan {
    pub(super) fn create_sampler(&self) -> Sampler {
        let per_subscriber = TOTAL_SAMPLE_COUNT / u64::from(self.subscriber_count.max(1));
        let sample_count = per_subscriber.clamp(1, MAX_SAMPLED_MESSAGE_COUNT);
        Sampler { interval: self.message_count.div_ceil(sample_count).max(1) }
    }

    /// The block limit of one chain digest. A subscriber has a digest per node, a publisher one per node of its firm.
    pub(super) fn compute_block_limit(&self) -> usize {
        let mut firms: Vec<&String> = self.node_firms.iter().collect();
        firms.sort_unstable();
        let max_firm_size =
            firms.chunk_by(|left, right| left == right).map(<[_]>::len).max().unwrap_or(0);
        let digest_count = self.subscriber_count as usize * firms.len()
            + self.producer_count as usize * max_firm_size;
        (TOTAL_BLOCK_COUNT / digest_count.max(1)).max(1)
    }
}

/// Selects the same uniform sample of messages at every recorder, without coordination.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sampler {
    interval: u64,
}

impl Sampler {
    pub(super) fn is_sampled(self, producer: u32, number: u64) -> bool {
        hash_integers([producer.into(), number]).is_multiple_of(self.interval)
    }
}
