//! Seeded runs with loss, reordering, duplication, partitions, stalled disks, power loss, racing
//! retries and an equivocating twin. Safety must hold throughout, and progress once the faults end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

/// About a second each without optimization.
const SEEDS: Range<u64> = 0..8;
const ROUND_COUNT: u64 = 50;

struct Run {
    random: Xoshiro256PlusPlus,
    fixture: Fixture,
    /// The honest nodes, and then the two twins of the last node.
    cluster: Cluster,
    honest_count: usize,
    /// The side of the partition that each node is on.
    sides: Vec<bool>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let node_count = random.random_range(4..=7);
        let limits = Limits {
            window_batches: random.random_range(1..=4),
            max_batch_messages: 2,
            ..Limits::default()
        };
        let fixture = Fixture::with_limits(node_count, random.random_range(1..=3), limits);
        let mut cluster = Cluster::new(&fixture);
        cluster.nodes.push(Node::new(&fixture, node_count - 1));
        let sides = vec![false; cluster.nodes.len()];
        Self { random, fixture, cluster, honest_count: usize::from(node_count) - 1, sides }
    }

    /// All nodes of a firm publish the same numbers of one producer, so their batches race.
    fn publish_messages(&mut self, round: u64, is_twin_active: bool) {
        let publisher_count = self.honest_count + 1 + usize::from(is_twin_active);
        for (index, node) in self.cluster.nodes[..publisher_count].iter_mut().enumerate() {
            if self.random.random_bool(0.6) {
                continue;
            }
            let deliveries = node.log.list_deliveries().filter(|delivery| delivery.is_own_firm);
            let runs = deliveries.flat_map(|delivery| &delivery.producers);
            let delivered_number = runs.map(ProducerRun::last_number).max().unwrap_or(0);
            let payload = if index > self.honest_count { "twin" } else { "a" };
            let numbers = (delivered_number + 1..).take(self.random.random_range(1..=6));
            let messages: Vec<_> =
                numbers.map(|number| create_message("p", number, payload)).collect();
            node.queue_messages(round, &messages, Cursor::default());
            node.advance_replica();
        }
    }

    fn inject_fault(&mut self) {
        let index = self.random.random_range(0..self.cluster.nodes.len());
        let node = &mut self.cluster.nodes[index];
        match self.random.random_range(0..10) {
            0 => node.is_disk_stalled = true,
            1 | 2 => self.restart_node(index),
            3 => self.sides.fill_with(|| self.random.random_bool(0.3)),
            4 => self.sides.fill(false),
            5 => self.cluster.nodes.iter_mut().for_each(Node::write_checkpoint),
            _ => match self.cluster.nodes.iter().position(|node| node.is_disk_stalled) {
                Some(stalled) if self.random.random() => self.restart_node(stalled),
                Some(stalled) => self.cluster.nodes[stalled].resume_disk(),
                None => {}
            },
        }
    }

    fn restart_node(&mut self, index: usize) {
        let id = self.cluster.nodes[index].id;
        self.cluster.nodes[index].restart_replica(Restart::ALL[self.random.random_range(0..2)]);
        for peer in self.cluster.nodes.iter_mut().filter(|peer| peer.id != id) {
            peer.replica.handle_disconnected(id);
            peer.replica.handle_connected(id);
            peer.advance_replica();
        }
    }

    fn run_faulty_network(&mut self) {
        let Self { random, cluster, sides, .. } = self;
        cluster.run_with_network(
            random.random_range(1..150) * MILLISECOND,
            |source, destination, _| {
                let is_lost = sides[source] != sides[destination] || random.random_bool(0.1);
                let copy_count = if is_lost { 0 } else { 1 + usize::from(random.random_bool(0.1)) };
                Vec::from_iter((0..copy_count).map(|_| random.random_range(1..30) * MILLISECOND))
            },
        );
    }

    /// Silences the twins, so that progress depends on the honest nodes alone.
    fn heal_cluster(&mut self) {
        self.cluster.run_for(50 * MILLISECOND);
        for node in &mut self.cluster.nodes {
            (0..ROUND_COUNT).for_each(|round| node.replica.close_session(SessionId(round)));
            node.resume_disk();
        }
        let is_linked =
            |source: usize, destination: usize| source.max(destination) < self.honest_count;
        self.cluster.run_with_links(20 * SECOND, is_linked);
        for node in &mut self.cluster.nodes[..self.honest_count] {
            let producer = format!("final-{}", node.id);
            node.submit_messages(
                ROUND_COUNT,
                &[create_message(&producer, 1, "a")],
                Cursor::default(),
            );
        }
        self.cluster.run_with_links(2 * SECOND, is_linked);
    }

    fn check_promises(&mut self) {
        let nodes = &mut self.cluster.nodes[..self.honest_count];
        let expected = collect_deliveries(&nodes[0], &self.fixture);
        let expected_shown = Vec::from_iter(BTreeSet::from_iter(expected.values().copied()));
        for node in nodes {
            assert_eq!(
                collect_deliveries(node, &self.fixture),
                expected,
                "P2, P5: node {}",
                node.id
            );
            let mut shown = node.log.list_shown_fingerprints();
            shown.sort_unstable();
            assert_eq!(shown, expected_shown, "P6: node {}", node.id);
            let last_events = node.take_events(ROUND_COUNT);
            assert!(
                matches!(last_events[..], [SessionEvent::Certified(_)]),
                "node {}: {last_events:?}",
                node.id
            );
            for event in (0..ROUND_COUNT).flat_map(|round| node.take_events(round)) {
                let SessionEvent::Certified(receipts) = event else { continue };
                assert!(
                    receipts
                        .iter()
                        .all(|receipt| expected.get(&receipt.id) == Some(&receipt.fingerprint)),
                    "P1"
                );
            }
            for member in &node.replica.get_status().members[..self.honest_count] {
                assert!(!member.has_equivocated && member.fault_count == 0, "{member:?}");
            }
            for restart in Restart::ALL {
                assert_eq!(
                    node.rebuild_state(restart).encode(),
                    node.replica.durable_state().encode()
                );
            }
        }
    }
}

/// Checks the order (P3, P4, D5) and the proofs of a node's deliveries, and returns their contents.
fn collect_deliveries(node: &Node, fixture: &Fixture) -> BTreeMap<MessageId, Digest> {
    let committee = &fixture.committee;
    let mut heights = vec![Height(0); committee.size()];
    let (mut numbers, mut contents) = (BTreeMap::new(), BTreeMap::new());
    for delivery in node.log.list_deliveries() {
        let (batch, sender) = (node.log.get_batch(delivery.batch), delivery.chain);
        let header = batch.header();
        assert_eq!(header.height, heights[sender.index()].next(), "P3");
        assert!(
            header.dependencies.iter().zip(&heights).all(|(needed, delivered)| needed <= delivered),
            "P4"
        );
        heights[sender.index()] = header.height;
        assert_eq!(&node.log.load_proof(delivery).verify(committee).unwrap().headers[0], header);
        for (message, sequence) in batch.messages().zip(header.first_sequence.0..) {
            let firm = committee.firm_name(sender);
            let highest = numbers.entry((firm, message.producer.to_owned())).or_insert(0);
            assert!(message.producer_sequence <= *highest + 1, "D5");
            *highest = message.producer_sequence.max(*highest);
            contents.insert(
                MessageId { sender, sequence: Sequence(sequence) },
                message.compute_fingerprint(firm),
            );
        }
    }
    contents
}

#[test]
fn promises_hold_under_random_faults() {
    let (mut has_fork, mut has_duplicate, mut has_fetched_certificate) = (false, false, false);
    for seed in SEEDS {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        run.cluster.nodes[run.honest_count..].iter_mut().for_each(|node| node.is_twin = true);
        // Until the second twin publishes, the faulty node's chain grows like any other.
        let fork_round = run.random.random_range(0..ROUND_COUNT);
        for round in 0..ROUND_COUNT {
            if round == fork_round {
                run.cluster.nodes[run.honest_count + 1] =
                    run.cluster.nodes[run.honest_count].clone();
            }
            run.publish_messages(round, round >= fork_round);
            run.inject_fault();
            run.run_faulty_network();
        }
        run.heal_cluster();
        run.check_promises();
        for record in &run.cluster.nodes[0].log.records {
            has_fork |= matches!(record, Record::Evidence(_));
            has_fetched_certificate |= matches!(record, Record::Certificate(_));
            has_duplicate |=
                matches!(record, Record::Delivery(delivery) if !delivery.duplicates.is_empty());
        }
    }
    assert_eq!(
        [has_fork, has_duplicate, has_fetched_certificate],
        [true; 3],
        "the faults are too mild"
    );
}
