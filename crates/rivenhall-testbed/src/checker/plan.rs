//! The parameters that all recorders of a run share, and the summary sizes that follow from them.

use serde::{Deserialize, Serialize};

use super::payload::hash_integers;

/// Latencies in all subscribers' summaries together, at 2 bytes each.
const TOTAL_SAMPLE_COUNT: u64 = 9_600_000;
/// Sampled messages. Each takes 7 bytes in its publisher's summary.
const MAX_SAMPLED_MESSAGE_COUNT: u64 = 150_000;
/// Maxima per subscriber, producer and second, at 2 bytes each. A larger run records none.
const TOTAL_WINDOW_MAXIMUM_COUNT: u64 = 4_000_000;
/// Chain digest blocks in all summaries together. Each encodes to 8 bytes.
const TOTAL_BLOCK_COUNT: usize = 1_000_000;

/// The size of a run. Every recorder and the verdict must use an equal plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// The firm name of each node, by node ID.
    pub node_firms: Vec<String>,
    /// These nodes have no subscriber, and their messages come from no recorded producer.
    pub lying_nodes: Vec<usize>,
    /// The latency of this node's firm is reported apart from that of the others.
    pub flooding_node: Option<usize>,
    /// The node that each publisher prefers. Producer `i` belongs to publisher `i` modulo their count.
    pub home_nodes: Vec<usize>,
    /// The expected number of producers. It only sizes the summaries.
    pub producer_count: u32,
    /// Subscribers have the indexes `0..subscriber_count`, except `lying_nodes`.
    pub subscriber_count: u32,
    /// The expected number of offered messages. It only sets the sampling rate for latency.
    pub message_count: u64,
    /// The expected length of the load. It only sizes the summaries.
    pub duration_seconds: u64,
    /// Limits each subscriber's chain digests, for summaries that are copied between machines.
    pub max_blocks_per_subscriber: Option<usize>,
}

impl Plan {
    pub(super) fn is_honest(&self, node: usize) -> bool {
        !self.lying_nodes.contains(&node)
    }

    pub fn is_of_flooding_firm(&self, producer: u32) -> bool {
        let firms = &self.node_firms;
        self.flooding_node.is_some_and(|node| firms[node] == firms[self.get_home_node(producer)])
    }

    pub fn get_home_node(&self, producer: u32) -> usize {
        self.home_nodes[producer as usize % self.home_nodes.len()]
    }

    pub(super) fn has_window_maxima(&self) -> bool {
        let window_count = self.duration_seconds.max(1);
        self.count_streams().saturating_mul(window_count) <= TOTAL_WINDOW_MAXIMUM_COUNT
    }

    /// Pairs of a subscriber and a producer.
    fn count_streams(&self) -> u64 {
        u64::from(self.subscriber_count) * u64::from(self.producer_count)
    }

    pub(super) fn create_sampler(&self) -> Sampler {
        // In the largest runs, the counts and digests of the streams take most of the budget.
        let total_count =
            TOTAL_SAMPLE_COUNT.saturating_sub(7 * self.count_streams()).max(TOTAL_SAMPLE_COUNT / 4);
        let per_subscriber = total_count / u64::from(self.subscriber_count.max(1));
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
        let per_chain = self.max_blocks_per_subscriber.unwrap_or(usize::MAX) / firms.len().max(1);
        (TOTAL_BLOCK_COUNT / digest_count.max(1)).min(per_chain).max(1)
    }
}

/// Selects the same uniform sample of messages at every recorder, without coordination.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Sampler {
    pub interval: u64,
}

impl Sampler {
    pub(super) fn is_sampled(self, producer: u32, number: u64) -> bool {
        hash_integers([producer.into(), number]).is_multiple_of(self.interval)
    }
}
