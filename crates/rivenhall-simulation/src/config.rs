//! What a seed decides before its run starts: the committee, its faulty nodes and every limit.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use rivenhall_protocol::{Committee, Limits, Member, NodeId, Settings, SigningKey};
use rivenhall_storage::{ArchiveOptions, StoreOptions};

use crate::random::{Draw, MILLISECOND, Random, SECOND};

pub(crate) const MAX_DRAWN_NODE_COUNT: usize = 13;

#[derive(Debug)]
pub(crate) struct Config {
    pub(crate) node_count: usize,
    /// M11: the last nodes, which are honest and not in the genesis committee.
    pub(crate) joiner_count: usize,
    /// Whether the firms also remove and seal nodes.
    pub(crate) has_removals: bool,
    pub(crate) nodes_per_firm: usize,
    /// At most f. No check applies to their behaviour.
    pub(crate) faulty_nodes: Vec<NodeId>,
    pub(crate) limits: Limits,
    pub(crate) settings: Settings,
    pub(crate) store_options: StoreOptions,
    /// Whether the budget or the replay retention is small enough to matter.
    pub(crate) is_deleting: bool,
    /// G2: whether a member misses most of the run, while a small budget makes the others compact.
    pub(crate) has_absent_member: bool,
    /// Whether the run starts with [the backlog phase](crate::backlog).
    pub(crate) has_backlog: bool,
    pub(crate) archive_options: ArchiveOptions,
    pub(crate) nodes_per_archive: usize,
    pub(crate) max_latency: Duration,
    pub(crate) max_sync_time: Duration,
    /// The longest single partition, pause or downtime.
    pub(crate) max_outage: Duration,
    pub(crate) fault_duration: Duration,
}

impl Config {
    /// For a load whose payloads are divided by `divisor`. Stable data is deleted at once.
    pub(crate) fn divide_sizes(&mut self, divisor: u32) {
        let Limits { max_payload_bytes, max_batch_bytes, window_bytes, range_bytes, .. } =
            &mut self.limits;
        let options = &mut self.store_options;
        for size_bytes in [
            &mut *max_payload_bytes,
            max_batch_bytes,
            window_bytes,
            range_bytes,
            &mut options.batch_cache_bytes,
        ] {
            *size_bytes /= divisor as usize;
        }
        // A message's other fields must still fit in a batch.
        *max_payload_bytes /= 2;
        options.checkpoint_interval_bytes /= u64::from(divisor);
        options.segment_bytes = options.checkpoint_interval_bytes;
        options.replay_retention = Duration::ZERO;
    }

    // The defaults keep a run valid when a struct gains a field.
    #[allow(clippy::needless_update)]
    pub(crate) fn draw(random: &mut Random, node_count: Option<usize>) -> Self {
        // The cost of a run is quadratic in its size, and most bugs need few nodes.
        let max_node_count = random.draw_one([4, 5, 7, 7, MAX_DRAWN_NODE_COUNT]);
        let node_count = node_count.unwrap_or(random.random_range(4..=max_node_count));
        let max_faulty = (node_count - 1) / 3;
        let any_count = random.random_range(0..=max_faulty);
        let faulty_count = random.draw_one([any_count, any_count, max_faulty]);
        let max_batch_bytes = random.random_range(48 << 10..64 << 10);
        let mut draw_interval = || {
            random.random_bool(0.5).then(|| random.draw_duration(MILLISECOND..=60 * MILLISECOND))
        };
        let mut config = Self {
            is_deleting: false,
            has_absent_member: false,
            has_backlog: false,
            joiner_count: 0,
            has_removals: false,
            node_count,
            settings: Settings {
                batch_interval: draw_interval(),
                ack_interval: draw_interval(),
                max_queued_bytes: random.draw_logarithmic(1 << 10..=1 << 20) as usize,
                ..Settings::default()
            },
            nodes_per_firm: random.draw_one([1, 2, 2, 3, 4]),
            faulty_nodes: (0..node_count as u16).map(NodeId).sample(random, faulty_count),
            limits: Limits {
                max_payload_bytes: 12 << 10,
                max_batch_bytes,
                max_batch_messages: random.draw_logarithmic(1..=16) as usize,
                window_batches: random.draw_logarithmic(1..=16) as usize,
                window_bytes: max_batch_bytes * random.draw_one([1, 1, 2, 16]),
                range_bytes: random.draw_logarithmic(256..=32 << 10) as usize,
                ..Limits::default()
            },
            store_options: StoreOptions {
                segment_bytes: random.draw_logarithmic(2 << 10..=128 << 10),
                checkpoint_interval_bytes: random.draw_logarithmic(1 << 10..=128 << 10),
                batch_cache_bytes: random.draw_logarithmic(4 << 10..=4 << 20) as usize,
                index_cache_bytes: random.draw_logarithmic(4 << 10..=4 << 20) as usize,
                replay_retention: Duration::from_hours(10_000),
                ..StoreOptions::default()
            },
            archive_options: ArchiveOptions {
                chunk_bytes: random.draw_logarithmic(1 << 10..=128 << 10) as usize,
                part_bytes: random.draw_logarithmic(1 << 10..=16 << 10) as usize,
                flush_interval: random.draw_duration(16 * MILLISECOND..=2 * SECOND),
                scrub_interval: random.draw_duration(SECOND / 4..=4 * SECOND),
            },
            nodes_per_archive: 1,
            max_latency: random.draw_duration(MILLISECOND..=120 * MILLISECOND),
            max_sync_time: random.draw_duration(MILLISECOND..=30 * MILLISECOND),
            max_outage: random.draw_duration(64 * MILLISECOND..=8 * SECOND),
            fault_duration: random.draw_duration(SECOND..=12 * SECOND),
        };
        config.settings.guaranteed_bytes_per_second = 16 * config.settings.max_queued_bytes as u64;
        if random.random_bool(0.92) {
            config.draw_retention(random);
        }
        if random.random_bool(0.3) {
            config.draw_producer_limits(random);
        }
        if random.random_bool(0.5) {
            let region_count = random.random_range(2..=4_u8);
            let draw_region = |_| random.random_range(..region_count).to_string();
            config.settings.regions = (0..node_count).map(draw_region).collect();
        }
        // B12: an eighth of the runs exceed the limit from the start, and another with their first joiner.
        if let Some(count) = [node_count - 1, node_count].get(max_batch_bytes % 8) {
            config.settings.max_unsynced_sending_node_count = *count;
        }
        config.scale_file_sizes();
        if config.limits.window_batches.is_multiple_of(2) {
            config.limits.min_disk_budget_bytes =
                config.store_options.disk_budget_bytes.min(1 << 40);
        }
        config
    }

    /// A joiner continues the last firm, or starts a new one.
    pub(crate) fn draw_joiners(&mut self, random: &mut Random) {
        (self.joiner_count, self.has_removals) = (random.draw_one([0, 1, 1, 2]), true);
        self.node_count += self.joiner_count;
        let regions = &mut self.settings.regions;
        regions.extend_from_within(..self.joiner_count.min(regions.len()));
        if self.limits.max_producers != Limits::default().max_producers {
            self.limits.max_producers = 9 * self.node_count;
        }
    }

    pub(crate) fn get_firm_name(&self, index: usize) -> String {
        format!("firm-{}", index / self.nodes_per_firm)
    }

    /// Keeps the number of files per quorum, whose size grows with the square of the committee's.
    /// At 64 nodes, a segment would otherwise hold a single ack, and a disk two quorums.
    fn scale_file_sizes(&mut self) {
        let ratio = self.node_count.div_ceil(MAX_DRAWN_NODE_COUNT);
        self.store_options.segment_bytes *= ratio.pow(2) as u64;
        self.store_options.checkpoint_interval_bytes *= ratio.pow(2) as u64;
        self.archive_options.chunk_bytes *= ratio.pow(2);
        self.archive_options.part_bytes *= ratio.pow(2);
        if self.has_absent_member {
            self.store_options.disk_budget_bytes *= ratio as u64;
        }
    }

    fn draw_producer_limits(&mut self, random: &mut Random) {
        self.settings.unnamed_producer_lifetime = random.draw_duration(SECOND / 8..=4 * SECOND);
        // D4: a faulty node can keep the other nodes of its firm at this limit forever.
        if self.faulty_nodes.is_empty() || self.nodes_per_firm == 1 {
            // A chain's share exceeds the number of named producers, which never expire.
            self.limits.max_producers = 9 * self.node_count;
            // The clients have at most 6 names, the backlog 1, the joiners 2, and the progress check one per node.
            self.limits.name_quotas = [("firm-0".into(), 9 + self.nodes_per_firm as u64)].into();
        }
    }

    fn draw_retention(&mut self, random: &mut Random) {
        self.is_deleting = true;
        self.store_options.stall_timeout = self.max_outage / 8;
        self.has_backlog = random.random_bool(0.8);
        // A node with an archive deletes without compacting.
        self.settings.has_archive = !self.has_backlog && random.random_bool(0.9);
        self.nodes_per_archive = random.draw_one([1, self.nodes_per_firm]);
        self.store_options.disk_budget_bytes =
            random.draw_logarithmic(96 << 10..=3 * self.get_min_budget_bytes() / 2);
        if random.random_bool(0.5) {
            self.store_options.replay_retention = random.draw_duration(MILLISECOND..=4 * SECOND);
        }
        if random.random_bool(0.5) {
            self.settings.consumers.insert("ledger".parse().expect("the name is valid"));
        }
        if self.has_backlog {
            // The cost of the backlog phase is proportional to the budget.
            let min_bytes = self.node_count as u64 * (24 << 10);
            self.store_options.disk_budget_bytes =
                random.draw_logarithmic(min_bytes..=2 * min_bytes);
            self.limits.range_bytes = random.draw_logarithmic(256..=8 << 10) as usize;
        }
        // Below 7 nodes, a shard is a whole range.
        if self.node_count >= 7 && random.random_bool(0.5) {
            self.has_absent_member = true;
            self.limits.range_bytes = random.draw_logarithmic(256..=8 << 10) as usize;
            self.store_options.disk_budget_bytes = random.draw_logarithmic(192 << 10..=768 << 10);
        }
    }

    fn get_min_budget_bytes(&self) -> u64 {
        self.create_committee().get_min_disk_budget_bytes()
    }

    pub(crate) fn create_committee(&self) -> Committee {
        let create_member = |index| Member {
            firm: self.get_firm_name(index),
            public_key: create_key(NodeId(index as u16)).public_key(),
        };
        let members = (0..self.node_count - self.joiner_count).map(create_member).collect();
        let genesis =
            Committee::new(members, self.limits.clone()).expect("the drawn limits are valid");
        let keys = genesis
            .firm_names()
            .map(|firm| (firm.into(), create_governance_key(firm).public_key()))
            .collect();
        genesis.with_governance_keys(keys).expect("the keys differ")
    }

    pub(crate) fn is_faulty(&self, node: NodeId) -> bool {
        self.faulty_nodes.contains(&node)
    }
}

pub(crate) fn create_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&node.0.to_le_bytes()).into())
}

pub(crate) fn create_governance_key(firm: &str) -> SigningKey {
    SigningKey::from_seed(blake3::hash(firm.as_bytes()).into())
}
