//! U1 to U4 in random upgrades. The first firm has raced on the producer `p`, and stopped at any point.
//!
//! `RIVENHALL_UPGRADE_SEEDS` sets the number of schedules.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::harness::*;
use crate::upgrade::{create_legacy_chain, upgrade_node};

const DEFAULT_SEED_COUNT: u64 = 48;
const STEP_DURATION: Duration = Duration::from_millis(200);

struct Schedule {
    fixture: Fixture,
    cluster: Cluster,
    random: StdRng,
    /// They ack every legacy batch, and sign their own also after the upgrade.
    liars: Vec<usize>,
    honest_nodes: Vec<usize>,
    /// By node of the first firm. The batch at height `h` holds number `h`.
    chains: Vec<Vec<Batch>>,
    /// By node and chain, what it had acked at the upgrade.
    acked_heights: Vec<Vec<usize>>,
    session_count: u64,
}

impl Schedule {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let (node_count, firm_size) = *[(4, 2), (7, 3)].choose(&mut random).unwrap();
        let fixture = Fixture::with_firms(node_count, firm_size).into_legacy();
        let liar_count = random.random_range(0..=fixture.committee.max_faulty());
        let liars = Vec::from_iter([1, 2, 0, 3].sample(&mut random, liar_count).copied());
        let honest_nodes = Vec::from_iter((0..node_count.into()).filter(|it| !liars.contains(it)));
        let chains = Vec::from_iter((0..firm_size).map(|sender| {
            let length = random.random_range(0..=3);
            let payloads = (0..length).map(|_| if random.random_bool(0.75) { "a" } else { "b" });
            create_legacy_chain(&fixture, sender, &Vec::from_iter(payloads))
        }));
        let released_heights = Vec::from_iter(chains.iter().enumerate().map(|(sender, chain)| {
            if liars.contains(&sender) { random.random_range(0..=chain.len()) } else { chain.len() }
        }));
        let acked_heights = Vec::from_iter((0..node_count.into()).map(|node| {
            Vec::from_iter(released_heights.iter().enumerate().map(|(sender, &height)| {
                let has_all = node == sender || liars.contains(&node);
                if has_all { height } else { random.random_range(0..=height) }
            }))
        }));
        let mut cluster = Cluster::new(&fixture);
        for &node in &honest_nodes {
            let acked = chains.iter().zip(&acked_heights[node]).map(|(chain, &it)| &chain[..it]);
            upgrade_node(&fixture, &mut cluster.nodes[node], &Vec::from_iter(acked));
        }
        Self {
            fixture,
            cluster,
            random,
            liars,
            honest_nodes,
            chains,
            acked_heights,
            session_count: 0,
        }
    }

    /// The batches of `sender` that the acks from before the upgrade can certify.
    fn list_certifiable(&self, sender: usize) -> &[Batch] {
        let mut heights = Vec::from_iter(self.acked_heights.iter().map(|it| it[sender]));
        heights.sort_unstable();
        &self.chains[sender][..heights[heights.len() - self.fixture.committee.quorum()]]
    }

    fn reveal_certificate(&mut self, sender: usize, node: usize) {
        let batches = self.list_certifiable(sender).to_vec();
        if !batches.is_empty() {
            self.cluster.nodes[node].receive_certified_batches(&batches);
        }
    }

    /// Each liar sends `node` its whole chain, and an ack of every chain.
    fn send_lies(&mut self, node: usize, counter: u64) {
        let tips = Vec::from_iter(self.chains.iter().filter_map(|chain| chain.last()));
        for &liar in &self.liars {
            let receiver = &mut self.cluster.nodes[node];
            for batch in self.chains.get(liar).into_iter().flatten() {
                receiver.handle_frame(liar as u16, batch);
            }
            let ack = self.fixture.sign_ack(liar as u16, counter, &tips, &[]);
            receiver.handle_frame(liar as u16, &ack);
        }
    }

    /// By number, the sender of each content that `node` has delivered.
    fn list_contents(&self, node: usize) -> BTreeMap<u64, BTreeMap<Vec<u8>, usize>> {
        let (log, mut contents) =
            (&self.cluster.nodes[node].log, BTreeMap::<_, BTreeMap<_, _>>::new());
        for delivery in log.list_deliveries() {
            for message in log.get_batch(delivery.batch).messages() {
                let senders = contents.entry(message.producer_sequence).or_default();
                senders.entry(message.payload.to_vec()).or_insert(delivery.chain.index());
            }
        }
        contents
    }

    /// Submits a new content under the first number that `node` has not delivered.
    fn publish_next(&mut self, node: usize) {
        let number = self.list_contents(node).len() as u64 + 1;
        self.session_count += 1;
        let message = create_message("p", number, ["x", "y", "z"][node]);
        self.cluster.nodes[node].queue_messages(self.session_count, &[message], Cursor::default());
        self.cluster.nodes[node].advance_replica();
    }

    fn run_step(&mut self, absent_node: Option<usize>, loss_probability: f64) {
        let Self { cluster, random, liars, .. } = self;
        cluster.run_with_network(STEP_DURATION, |source, destination, _| {
            let is_up = |it| !liars.contains(&it) && Some(it) != absent_node;
            let is_sent =
                is_up(source) && is_up(destination) && !random.random_bool(loss_probability);
            is_sent.then(|| MILLISECOND * random.random_range(1..20))
        });
    }

    fn list_honest_siblings(&self) -> Vec<usize> {
        self.honest_nodes.iter().copied().filter(|&node| node < self.chains.len()).collect()
    }

    fn run_faults(&mut self) {
        let absent_node = self.honest_nodes.choose(&mut self.random).copied();
        let absent_node = absent_node.filter(|_| self.random.random_bool(0.5));
        // U3: until its firm's cut, a lost disk counts as a fault.
        let mut has_spare_fault = self.liars.len() < self.fixture.committee.max_faulty();
        let backup_lengths =
            Vec::from_iter(self.cluster.nodes.iter().map(|it| it.log.records.len()));
        for step in 0..25 {
            for node in self.honest_nodes.clone() {
                match self.random.random_range(0..40) {
                    0..12 => self.send_lies(node, 200 + step),
                    12 => {
                        let sender = self.random.random_range(0..self.chains.len());
                        self.reveal_certificate(sender, node);
                    }
                    13..24 if node < self.chains.len() => self.publish_next(node),
                    24 => {
                        let node = &mut self.cluster.nodes[node];
                        node.restore_disk(node.log.records.len(), false);
                    }
                    25 if std::mem::take(&mut has_spare_fault) => {
                        let length = backup_lengths[node] * self.random.random_range(0..=1);
                        self.cluster.nodes[node].restore_disk(length, true);
                    }
                    _ => {}
                }
            }
            self.run_step(absent_node, 0.05);
        }
    }

    fn run_without_faults(&mut self) {
        (0..50).for_each(|_| self.run_step(None, 0.0));
        for (sender, node) in
            (0..self.chains.len()).zip(self.honest_nodes.clone().into_iter().rev())
        {
            self.reveal_certificate(sender, node);
        }
        (0..50).for_each(|_| self.run_step(None, 0.0));
    }

    /// Whether an honest node had acked both `payloads` under `number` at the upgrade.
    fn was_acked_together(&self, number: u64, payloads: &[&Vec<u8>]) -> bool {
        let index = number as usize - 1;
        self.honest_nodes.iter().any(|&node| {
            payloads.iter().all(|&payload| {
                self.chains.iter().zip(&self.acked_heights[node]).any(|(chain, &height)| {
                    index < height && chain[index].messages().all(|it| it.payload == *payload)
                })
            })
        })
    }

    fn assert_safety(&self) {
        for &node in &self.honest_nodes {
            for (number, contents) in self.list_contents(node) {
                let payloads = Vec::from_iter(contents.keys());
                assert!(
                    payloads.len() == 1 || self.was_acked_together(number, &payloads),
                    "node {node} has {contents:?} under number {number}"
                );
            }
            let log = &self.cluster.nodes[node].log;
            let content_count: usize = self.list_contents(node).values().map(BTreeMap::len).sum();
            assert_eq!(log.list_shown_fingerprints().len(), content_count, "node {node}");
            let headers = Vec::from_iter(log.list_deliveries().map(|it| log.get_batch(it.batch)));
            for batch in (0..self.chains.len()).flat_map(|sender| self.list_certifiable(sender)) {
                let is_delivered = headers.iter().any(|it| *it.header() == batch.header.content);
                assert!(is_delivered, "node {node} lacks {:?}", batch.header);
            }
        }
    }

    /// Two contents that honest nodes have acked can block their firm.
    fn has_conflict(&self) -> bool {
        (0..3).any(|index| {
            let batches = self.chains.iter().filter_map(|chain| chain.get(index));
            let payloads = Vec::from_iter(batches.flat_map(Batch::messages).map(|it| it.payload));
            payloads.iter().any(|&payload| payload != payloads[0])
        })
    }

    /// The operators' way out of such a block: a recovery acks both contents.
    fn recover_each_node(&mut self) {
        for index in self.honest_nodes.clone() {
            let node = &mut self.cluster.nodes[index];
            node.restore_disk(node.log.records.len(), true);
            (0..25).for_each(|_| self.run_step(None, 0.0));
        }
    }

    /// Returns whether each honest node of the firm can continue the producer.
    fn try_publishing(&mut self) -> bool {
        self.list_honest_siblings().into_iter().all(|node| {
            let get_sequence =
                |it: &Self| it.cluster.nodes[node].get_member(node).delivered_sequence;
            let initial_sequence = get_sequence(self);
            (0..10).any(|_| {
                self.publish_next(node);
                (0..10).for_each(|_| self.run_step(None, 0.0));
                get_sequence(self) > initial_sequence
            })
        })
    }
}

#[test]
fn u3_random_upgrades_add_no_second_content_and_lose_no_certified_batch() {
    let seed_count = std::env::var("RIVENHALL_UPGRADE_SEEDS").map(|it| it.parse().unwrap());
    let (mut conflict_count, mut blocked_count) = (0, 0);
    for seed in 0..seed_count.unwrap_or(DEFAULT_SEED_COUNT) {
        println!("seed {seed}");
        let mut schedule = Schedule::new(seed);
        schedule.run_faults();
        schedule.run_without_faults();
        schedule.assert_safety();
        let can_publish = schedule.try_publishing();
        assert!(can_publish || schedule.has_conflict(), "the firm is blocked");
        if !can_publish && schedule.liars.is_empty() {
            schedule.recover_each_node();
            assert!(schedule.try_publishing(), "the firm is blocked after the recoveries");
        }
        conflict_count += u64::from(schedule.has_conflict());
        blocked_count += u64::from(!can_publish);
    }
    println!("{blocked_count} of {conflict_count} firms with two contents are blocked");
    assert!(blocked_count < conflict_count);
}
