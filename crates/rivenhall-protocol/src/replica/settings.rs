//! The settings that a driver passes to a replica.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::membership::committee::Committee;
use crate::replica::memory_scale::MemoryScale;
use crate::types::consumer::ConsumerName;

/// A node's own tuning, which need not match its peers'.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The least time between batches that are not full. `None` adapts it.
    pub batch_interval: Option<Duration>,
    /// The least time between acks. `None` adapts it.
    pub ack_interval: Option<Duration>,
    /// D1: how long after its creation an unnamed producer can publish and retry.
    pub unnamed_producer_lifetime: Duration,
    /// G5: lets the node skip messages that it has not released, if its peers have deleted them.
    pub is_rejoining: bool,
    /// Publishes are refused while this many bytes wait for a batch.
    pub max_queued_bytes: usize,
    pub memory_scale: MemoryScale,
    /// C2: the committee's total rate below which no lag slows any chain.
    pub guaranteed_bytes_per_second: u64,
    /// Nothing is released until all of these have committed it.
    pub consumers: BTreeSet<ConsumerName>,
    /// Whether nothing is released until `Replica::handle_archived` has reported it.
    pub has_archive: bool,
    /// R6: the region of each node. If it is empty, this node receives directly from every signer.
    pub regions: Vec<String>,
    /// M15: the node accepts no change to a higher protocol version, and halts if one is decided.
    pub max_protocol_version: u32,
    /// B12: in a larger committee, every batch waits for its sync.
    pub max_unsynced_sending_node_count: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            batch_interval: None,
            ack_interval: None,
            // Clients use a name for 5 minutes, which leaves 15 for retries and for clock errors.
            unnamed_producer_lifetime: Duration::from_mins(20),
            is_rejoining: false,
            // The queue's limit is above the node's quota for clients, which refuses them fairly.
            max_queued_bytes: 128 << 20,
            memory_scale: MemoryScale::default(),
            // 66,000 messages of 2 KiB: a third above the reference load.
            guaranteed_bytes_per_second: 150 << 20,
            consumers: BTreeSet::new(),
            has_archive: false,
            regions: Vec::new(),
            max_protocol_version: Committee::MAX_PROTOCOL_VERSION,
            // B12 gains one sync, and a power loss of all nodes then costs each of them `n` openings of `q`
            // acks. At 1,000 nodes that is 667,000 signatures, and a batch waits 300 ms for its interval anyway.
            max_unsynced_sending_node_count: 256,
        }
    }
}
