//! Runs the production replica of every node of a large committee in simulated time, on several
//! threads. The result depends only on the arguments, except for the replica's measured time.
//!
//! Nodes share verified batches and acks and have no store, so payloads have their real size. The
//! model has CPU time, TCP and parity, and omits clients, maintenance and siblings.

mod connection;
mod cost;
mod log;
mod node;
mod report;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rivenhall_protocol::{Committee, Limits, Member, SigningKey};

use self::connection::Arrival;
use self::log::SharedChains;
use self::node::Node;
use self::report::Recorder;
pub use self::report::{ScaleReport, ScaleSample};
use crate::random::Random;
use crate::synthetic::Regions;
use crate::tcp::TcpModel;

const TICK_US: u64 = 1000;
/// Below the shortest delay between two regions, so that each region runs a step on its own.
const STEP_US: u64 = 8 * TICK_US;
const PAYLOAD_BYTES: usize = 2000;
/// That of the scenarios. It limits a sender's undelivered batches (B2).
const DISK_BUDGET_BYTES: u64 = 6 << 30;

#[derive(Clone, Debug, clap::Parser)]
pub struct ScaleRun {
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(4..=1024))]
    pub nodes: u16,
    /// Messages of 2,000 bytes per second
    #[arg(long, default_value_t = 50_000.0)]
    pub rate: f64,
    /// The Zipf exponent of the firms' rates
    #[arg(long, default_value_t = 0.7)]
    pub skew: f64,
    /// The fraction of the rate that node 0 sends, in addition to its share of the rest
    #[arg(long, default_value_t = 0.0)]
    pub hot_share: f64,
    /// Between the connections and the load
    #[arg(long, default_value_t = 1)]
    pub startup_seconds: u64,
    /// The rate rises linearly from a fifth during this time
    #[arg(long, default_value_t = 1.0)]
    pub ramp_seconds: f64,
    /// Of the load
    #[arg(long, default_value_t = 8)]
    pub seconds: u64,
    /// After the load
    #[arg(long, default_value_t = 1)]
    pub drain_seconds: u64,
    #[arg(long, default_value_t = 3.5)]
    pub cores: f64,
    /// Each machine has between 1 - spread and 1 + spread times `--cores`
    #[arg(long, default_value_t = 0.0)]
    pub spread: f64,
    /// Pauses of a machine per second. Every tenth machine has ten times as many
    #[arg(long, default_value_t = 0.0)]
    pub pause_rate: f64,
    /// Their mean duration
    #[arg(long, default_value_t = 25.0)]
    pub pause_ms: f64,
    /// Fixes the batch and ack intervals
    #[arg(long)]
    pub interval_ms: Option<u64>,
    /// A publisher polls its node's status while a receipt is 500 ms late, which makes the node probe its peers
    #[arg(long)]
    pub polling_clients: bool,
    /// Between regions
    #[arg(long, default_value_t = 60_000)]
    pub packet_bytes: usize,
    /// Of those packets
    #[arg(long, default_value_t = 0.0)]
    pub loss_percent: f64,
    /// Uses only TCP under loss, like `protocol.disable_parity`
    #[arg(long)]
    pub disable_parity: bool,
    /// Starts the load before padding has opened the windows between partners
    #[arg(long)]
    pub cold: bool,
    /// Of all faults but loss, since the start of the load
    #[arg(long, default_value_t = 2.0)]
    pub fault_start: f64,
    /// Of the slow nodes and the burst. The other faults do not end
    #[arg(long, default_value_t = 3.0)]
    pub fault_seconds: f64,
    #[arg(long, default_value_t = 1.0)]
    pub burst_factor: f64,
    #[arg(long, default_value_t = 0)]
    pub slow_count: usize,
    /// Makes node 0 one of the slow nodes
    #[arg(long)]
    pub slow_hot_node: bool,
    /// Makes all nodes of the region with this index slow
    #[arg(long)]
    pub slow_region: Option<usize>,
    /// 0 pauses the slow nodes
    #[arg(long, default_value_t = 1.0)]
    pub slow_cores: f64,
    /// Nodes that stop, while their connections stay open
    #[arg(long, default_value_t = 0)]
    pub silent_count: usize,
    /// Liars that send no batch or ack of another signer, and otherwise follow the protocol
    #[arg(long, default_value_t = 0)]
    pub dropping_count: usize,
    /// Liars that send only their own batches and no ack, so that every quorum needs all other nodes
    #[arg(long, default_value_t = 0)]
    pub abstaining_count: usize,
    /// Liars that send no batch or ack at all, and otherwise follow the protocol
    #[arg(long, default_value_t = 0)]
    pub withholding_count: usize,
    /// Places the silent and lying nodes on the links of this node first
    #[arg(long)]
    pub eclipsed_node: Option<usize>,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 8)]
    pub threads: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Healthy,
    Slow,
    Silent,
    Dropping,
    Abstaining,
    Withholding,
}

/// What all nodes read, and the channels between them.
struct World<'a> {
    run: &'a ScaleRun,
    regions: &'a Regions,
    committee: Arc<Committee>,
    chains: SharedChains,
    inboxes: Vec<Mutex<Vec<Arrival>>>,
}

impl World<'_> {
    /// Negative before the load starts.
    fn get_load_seconds(&self, time_us: u64) -> f64 {
        time_us as f64 / 1e6 - self.run.startup_seconds as f64
    }

    fn is_remote(&self, node: usize, peer: usize) -> bool {
        node % self.regions.count() != peer % self.regions.count()
    }

    fn get_tcp_model(&self) -> TcpModel {
        let ScaleRun { packet_bytes, loss_percent, disable_parity, .. } = *self.run;
        let uses_parity = loss_percent > 0.0 && !disable_parity;
        TcpModel { packet_bytes, loss_probability: loss_percent / 100.0, uses_parity }
    }
}

/// R6: whether the nodes have the same rank in their regions.
fn is_partner(node: usize, peer: usize, regions: &Regions) -> bool {
    node / regions.count() == peer / regions.count()
}

fn create_key(index: usize) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&index.to_le_bytes()).into())
}

impl ScaleRun {
    /// Node `i` is in region `i` modulo the region count.
    pub fn simulate(&self, regions: &Regions) -> ScaleReport {
        let node_count = usize::from(self.nodes);
        let world = &World {
            run: self,
            regions,
            committee: Arc::new(create_committee(node_count)),
            chains: SharedChains::new(node_count),
            inboxes: (0..node_count).map(|_| Mutex::default()).collect(),
        };
        let inputs = self.assign_roles(regions).into_iter().zip(self.compute_rate_shares());
        let mut nodes = Vec::from_iter(
            inputs.enumerate().map(|(index, (role, share))| Node::new(index, role, share, world)),
        );
        let mut recorder = Recorder::new(node_count);
        let end_us = (self.startup_seconds + self.seconds + self.drain_seconds) * 1_000_000;
        for start_us in (0..end_us).step_by(STEP_US as usize) {
            run_step(start_us, &mut nodes, world);
            recorder.record_step(start_us + STEP_US, &mut nodes, world);
        }
        recorder.create_report(end_us, &nodes, self)
    }

    fn assign_roles(&self, regions: &Regions) -> Vec<Role> {
        let is_slow = |index: usize| Some(index % regions.count()) == self.slow_region;
        let indexes = 0..usize::from(self.nodes);
        let mut roles = Vec::from_iter(
            indexes.clone().map(|it| if is_slow(it) { Role::Slow } else { Role::Healthy }),
        );
        let mut order = Vec::from_iter(indexes.filter(|&index| !is_slow(index)));
        order.shuffle(&mut Random::seed_from_u64(self.seed));
        order.sort_by_key(|&index| !(self.slow_hot_node && index == 0));
        order.drain(..self.slow_count).for_each(|index| roles[index] = Role::Slow);
        if let Some(node) = self.eclipsed_node {
            let is_local = |peer| peer % regions.count() == node % regions.count();
            order.retain(|&peer| peer != node);
            order.sort_by_key(|&peer| !is_local(peer) && !is_partner(node, peer, regions));
        }
        let counts = [
            (Role::Silent, self.silent_count),
            (Role::Dropping, self.dropping_count),
            (Role::Abstaining, self.abstaining_count),
            (Role::Withholding, self.withholding_count),
        ];
        let faulty = counts.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
        order.into_iter().zip(faulty).for_each(|(index, role)| roles[index] = role);
        roles
    }

    /// There are 5 firms per 8 nodes. The busiest have two nodes, which share their rate.
    fn compute_rate_shares(&self) -> Vec<f64> {
        let firm_count = usize::from(self.nodes).div_ceil(8) * 5;
        let pair_count = usize::from(self.nodes).saturating_sub(firm_count);
        let weights = (0..firm_count).flat_map(|firm| {
            let count = 1 + usize::from(firm < pair_count);
            vec![(firm as f64 + 1.0).powf(-self.skew) / count as f64; count]
        });
        let mut shares = Vec::from_iter(weights.take(self.nodes.into()));
        let factor = (1.0 - self.hot_share) / shares.iter().sum::<f64>();
        shares.iter_mut().for_each(|share| *share *= factor);
        shares[0] += self.hot_share;
        shares
    }
}

/// The ranges have the sizes of the scenarios for that many machines.
fn create_committee(node_count: usize) -> Committee {
    let create_member = |index| Member {
        firm: format!("firm-{index}"),
        public_key: create_key(index).public_key(),
    };
    let range_bytes = match node_count {
        ..=64 => 2 << 20,
        65..=256 => 1 << 20,
        _ => 512 << 10,
    };
    let limits =
        Limits { range_bytes, min_disk_budget_bytes: DISK_BUDGET_BYTES, ..Limits::default() };
    Committee::new((0..node_count).map(create_member).collect(), limits).expect("valid limits")
}

fn run_step(start_us: u64, nodes: &mut [Node], world: &World) {
    let mut regions = Vec::from_iter((0..world.regions.count()).map(|_| Vec::new()));
    nodes.iter_mut().for_each(|node| regions[node.index % world.regions.count()].push(node));
    let regions = Vec::from_iter(regions.into_iter().map(Mutex::new));
    let next_index = AtomicUsize::new(0);
    let run_regions = || {
        while let Some(region) = regions.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            let mut nodes = region.lock().expect("no thread has panicked");
            for tick_us in (start_us..start_us + STEP_US).step_by(TICK_US as usize) {
                nodes.iter_mut().for_each(|node| node.run_tick(tick_us, world));
            }
        }
    };
    std::thread::scope(|scope| {
        (1..world.run.threads).for_each(|_| drop(scope.spawn(run_regions)));
        run_regions();
    });
}
