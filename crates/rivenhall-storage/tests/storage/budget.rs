//! G1 and G4 in a cluster: the disk budget holds, and a full node drains and resumes unaided.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    CommitId, ConsumerName, Cursor, Holder, Limits, MessageId, NodeId, RefusalReason, Settings,
};
use rivenhall_storage::{MemoryFileSystem, StoreOptions, prepare_store};

use crate::cluster::{COMMITTEE, Cluster};
use crate::fixture::{
    HistoryStore, NODE, create_id, format_node, list_files, read_from_cursor, read_visible_ids,
};
use crate::snapshots::run_for;

const BUDGET_BYTES: u64 = 1 << 20;
const PAYLOAD_BYTES: u64 = 4 << 10;
const ROUNDS_PER_BUDGET: u64 = BUDGET_BYTES / (3 * PAYLOAD_BYTES);

fn create_options(disk_budget_bytes: u64) -> StoreOptions {
    StoreOptions { disk_budget_bytes, batch_cache_bytes: 0, ..StoreOptions::default() }
}

impl Cluster {
    /// Nodes 0 to 2 publish one message each.
    fn run_round(&mut self) {
        for node in [0, 1, 2].map(NodeId) {
            let number = self.published.get(node).0 + 1;
            let create_payload = |_| vec![7; PAYLOAD_BYTES as usize];
            self.publish(node, &format!("producer-{node}"), number..=number, create_payload);
        }
        self.run_until_delivered();
    }

    fn run_rounds_within_budget(&mut self, round_count: u64) {
        for _ in 0..round_count {
            self.run_round();
            self.assert_within_budget(0);
        }
    }

    /// Returns the first refusal that any of nodes 0 to 2 would give.
    fn run_until_refusal(&mut self) -> RefusalReason {
        for _ in 0..10 * ROUNDS_PER_BUDGET {
            self.run_rounds_within_budget(1);
            self.run_idle_steps();
            if let Some(reason) =
                self.nodes[..3].iter().find_map(|it| it.replica.status_view().find_outage())
            {
                return reason;
            }
        }
        panic!("no node refuses publishes");
    }

    fn assert_within_budget(&self, node_index: usize) {
        let used_bytes = self.nodes[node_index].file_system.get_peak_used_bytes();
        assert!(used_bytes <= BUDGET_BYTES, "node {node_index} has used {used_bytes} bytes");
    }
}

#[test]
fn ten_budgets_pass_through_and_a_restart_reads_less_than_one() {
    let mut cluster = Cluster::new(create_options(BUDGET_BYTES));
    cluster.run_rounds_within_budget(10 * ROUNDS_PER_BUDGET);
    let file_system = &cluster.nodes[0].file_system;
    assert!(list_files(file_system, "").len() < 100);
    assert_eq!(cluster.nodes[0].reader.get_size_bytes(), file_system.get_used_bytes());

    let initial_bytes = file_system.get_read_bytes();
    let reader = cluster.reopen_reader(NodeId(0));
    assert!(file_system.get_read_bytes() - initial_bytes < BUDGET_BYTES);
    let retained_count = read_from_cursor(&reader, reader.get_earliest_cursor()).len() as u64;
    assert!(retained_count * PAYLOAD_BYTES > BUDGET_BYTES / 4, "{retained_count} are retained");
}

fn assert_refusal_names_holder(cluster: &mut Cluster, holder: Holder) {
    match (cluster.run_until_refusal(), cluster.is_charging_firms) {
        (RefusalReason::ShareExceeded { holders, .. }, true)
        | (RefusalReason::DiskFull { holders }, false) => assert_eq!(holders, [holder]),
        unexpected => panic!("{unexpected:?}"),
    }
}

#[test]
fn full_cluster_names_the_absent_node_and_resumes_when_it_returns_or_is_abandoned() {
    let holder = Holder::Node(NodeId(3));
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    for (is_charging_firms, is_abandoned) in cases {
        let mut cluster = Cluster::new(create_options(BUDGET_BYTES));
        cluster.is_charging_firms = is_charging_firms;
        cluster.isolate_node(NodeId(3));
        assert_refusal_names_holder(&mut cluster, holder.clone());
        if is_abandoned {
            for node in &mut cluster.nodes[..3] {
                node.replica.set_abandoned(CommitId(0), &holder, true).unwrap();
            }
        } else {
            cluster.reconnect_node();
            cluster.run_until_delivered();
        }
        cluster.run_idle_steps();
        cluster.run_rounds_within_budget(ROUNDS_PER_BUDGET);
    }
}

#[test]
fn returning_node_delivers_a_backlog_larger_than_its_budget() {
    let mut cluster = Cluster::with_small_node();
    cluster.isolate_node(NodeId(3));
    // One window of these batches is more than the budget, and each depends on other chains.
    for number in 1..=40 {
        for node in [0, 1, 2].map(NodeId) {
            cluster
                .publish(node, &format!("producer-{node}"), number..=number, |_| vec![7; 30_000]);
            cluster.run_until_delivered();
        }
    }
    cluster.reconnect_node();
    cluster.run_until_delivered();
    cluster.assert_within_budget(3);
}

const SMALL_NODE: NodeId = NodeId(3);

impl Cluster {
    /// The other nodes delete nothing.
    fn with_small_node() -> Self {
        Self::with_options(|node| {
            create_options(if node == SMALL_NODE { BUDGET_BYTES } else { 64 * BUDGET_BYTES })
        })
    }

    /// Cuts `node` off with an unsent message, and publishes three budgets on node 0. Returns the
    /// cursor of the latter.
    fn publish_backlog_after_unsent_message(&mut self, node: NodeId) -> Cursor {
        self.run_until_ready();
        self.publish(node, &format!("~{node}:1-late"), 1..=1, |_| vec![1]);
        self.nodes[node.index()].replica.advance(self.now);
        self.isolate_node(node);
        let unsent = std::mem::take(&mut self.published);
        for number in 1..=3 * BUDGET_BYTES / PAYLOAD_BYTES {
            self.publish(NODE, "backlog", number..=number, |_| vec![7; PAYLOAD_BYTES as usize]);
            self.run_until_delivered();
        }
        let backlog = self.published.clone();
        self.published.merge(&unsent);
        backlog
    }

    fn restart_with_consumer(&mut self, node: NodeId, file_system: MemoryFileSystem) {
        let settings =
            Settings { consumers: [ConsumerName::default()].into(), ..Settings::default() };
        self.restart_node(node, file_system, settings);
    }

    fn commit_cursor(&mut self, node: NodeId, cursor: &Cursor) {
        let replica = &mut self.nodes[node.index()].replica;
        replica.commit_cursor(CommitId(0), ConsumerName::default(), cursor.clone()).unwrap();
    }

    /// Reads and commits as a consumer with `cursor` does, until `node` has delivered everything.
    fn consume_ahead(&mut self, node: NodeId, mut cursor: Cursor) -> Vec<MessageId> {
        let (mut ids, deadline) = (Vec::new(), self.now + Duration::from_secs(60));
        loop {
            let reader = &self.nodes[node.index()].reader;
            if let Some(mut subscription) = reader.subscribe_ahead(cursor.clone()).unwrap() {
                ids.extend(read_visible_ids(&mut subscription).unwrap());
                cursor = subscription.cursor().clone();
            }
            if reader.get_delivered_cursor() == self.published {
                return ids;
            }
            assert!(self.now < deadline, "node {node} is behind after 60 simulated seconds");
            self.commit_cursor(node, &cursor);
            self.run_step();
        }
    }
}

#[test]
fn g4_recovery_reaches_the_cursor_of_a_consumer_that_lacks_a_concurrent_message() {
    for (is_consumer_late, are_peers_restarted) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::new(create_options(64 * BUDGET_BYTES));
        let file_system = cluster.nodes[SMALL_NODE.index()].file_system.clone();
        cluster.restart_with_consumer(SMALL_NODE, file_system);
        let cursor = cluster.publish_backlog_after_unsent_message(NodeId(2));
        cluster.commit_cursor(SMALL_NODE, &cursor);
        cluster.reconnect_node();
        cluster.run_until_delivered();
        run_for(&mut cluster, 4);
        if are_peers_restarted {
            cluster.isolate_node(SMALL_NODE);
            (0..3).for_each(|peer| cluster.reopen_node(NodeId(peer), None));
            cluster.reconnect_node();
        }

        cluster.nodes[SMALL_NODE.index()].options = create_options(BUDGET_BYTES);
        let file_system = MemoryFileSystem::new();
        prepare_store(Arc::new(file_system.clone()), &COMMITTEE, SMALL_NODE, [9; 32], false)
            .unwrap();
        cluster.restart_with_consumer(SMALL_NODE, file_system.clone());
        if is_consumer_late {
            run_for(&mut cluster, 40);
            cluster.restart_with_consumer(SMALL_NODE, file_system);
        }
        assert_eq!(cluster.consume_ahead(SMALL_NODE, cursor), [create_id(2, 1)]);
        cluster.run_until_ready();
        cluster.assert_within_budget(SMALL_NODE.index());
    }
}

#[test]
fn g4_returning_node_reaches_a_cursor_from_a_sibling_although_its_unsent_batch_is_first() {
    for is_consumer_late in [false, true] {
        let mut cluster = Cluster::new(create_options(64 * BUDGET_BYTES));
        let (sibling, file_system) = (NodeId(1), cluster.nodes[1].file_system.clone());
        cluster.nodes[1].options = create_options(BUDGET_BYTES);
        cluster.restart_with_consumer(sibling, file_system.clone());
        let cursor = cluster.publish_backlog_after_unsent_message(sibling);
        cluster.reconnect_node();
        cluster.restart_with_consumer(sibling, file_system);
        if is_consumer_late {
            run_for(&mut cluster, 20);
            assert!(cluster.nodes[1].reader.is_awaiting_release());
            assert!(!cluster.nodes[0].reader.is_awaiting_release());
            assert_eq!(cluster.nodes[0].reader.get_delivered_cursor(), cluster.published);
        }
        assert_eq!(cluster.consume_ahead(sibling, cursor), [create_id(1, 1)]);
    }
}

#[test]
fn g2_returning_node_deletes_its_backlog_behind_a_message_that_a_peer_holds() {
    let mut cluster = Cluster::with_small_node();
    cluster.restart_with_consumer(NodeId(1), cluster.nodes[1].file_system.clone());
    let cursor = cluster.publish_backlog_after_unsent_message(SMALL_NODE);
    // The unsent message is the last that node 1 delivers, and among the first of its sender.
    cluster.commit_cursor(NodeId(1), &cursor);
    cluster.reconnect_node();
    cluster.run_until_delivered();
    cluster.assert_within_budget(SMALL_NODE.index());
}

#[test]
fn file_system_smaller_than_the_budget_acts_as_the_budget() {
    for is_charging_firms in [false, true] {
        let mut cluster = Cluster::new(StoreOptions::default());
        cluster.is_charging_firms = is_charging_firms;
        cluster.nodes[0].file_system.set_capacity_bytes(BUDGET_BYTES);
        cluster.run_rounds_within_budget(2 * ROUNDS_PER_BUDGET);

        cluster.isolate_node(NodeId(3));
        assert_refusal_names_holder(&mut cluster, Holder::Node(NodeId(3)));
        cluster.nodes[0].file_system.clear_faults();
        cluster.run_idle_steps();
        cluster.run_round();
    }
}

#[test]
fn volume_budget_leaves_a_fifth_of_the_file_system_and_follows_its_size() {
    let mut cluster = Cluster::new(create_options(StoreOptions::VOLUME_BUDGET));
    for capacity_bytes in [1_000_000, 2_000_000] {
        cluster.nodes[0].file_system.set_capacity_bytes(capacity_bytes);
        cluster.run_idle_steps();
        (0..2 * ROUNDS_PER_BUDGET).for_each(|_| cluster.run_round());
        let disk = cluster.nodes[0].replica.status_view().get_status().retention.disk;
        assert_eq!(disk.budget_bytes, capacity_bytes / 5 * 4);
        assert!(cluster.nodes[0].file_system.get_peak_used_bytes() <= disk.budget_bytes);
    }
}

#[test]
fn node_deletes_stable_data_when_another_program_fills_the_file_system() {
    let mut cluster = Cluster::new(create_options(4 * BUDGET_BYTES));
    (0..ROUNDS_PER_BUDGET).for_each(|_| cluster.run_round());
    cluster.run_idle_steps();
    let file_system = cluster.nodes[0].file_system.clone();
    file_system.set_capacity_bytes(file_system.get_used_bytes());
    cluster.run_idle_steps();
    (0..ROUNDS_PER_BUDGET).for_each(|_| cluster.run_round());
}

#[test]
fn carry_file_of_a_batch_above_the_segment_size_fits_beside_a_full_log() {
    let limits = Limits::default();
    let mut cluster = Cluster::new(create_options(COMMITTEE.get_min_disk_budget_bytes()));
    cluster.run_idle_steps();
    let disk = cluster.nodes[0].replica.status_view().get_status().retention.disk;
    assert!(disk.capacity_bytes + (limits.max_batch_bytes as u64) < disk.budget_bytes, "{disk:?}");
}

#[test]
fn abandoned_sibling_keeps_nothing_of_its_firm_on_the_disk() {
    const BATCH_MESSAGES: u64 = 50;
    let (sender, sibling) = (NodeId(0), NodeId(2));
    let mut cluster = Cluster::new(create_options(BUDGET_BYTES / 2));
    cluster.isolate_node(sibling);
    for index in [0, 1, 3] {
        let replica = &mut cluster.nodes[index].replica;
        replica.set_abandoned(CommitId(0), &Holder::Node(sibling), true).unwrap();
    }
    // The fingerprints of these messages alone would exceed the budget.
    for last in (0..BUDGET_BYTES / 60).step_by(BATCH_MESSAGES as usize) {
        cluster.publish(sender, "payments", last + 1..=last + BATCH_MESSAGES, |_| Vec::new());
        cluster.run_until_delivered();
    }
    cluster.reconnect_node();
    let settings = Settings { is_rejoining: true, ..Settings::default() };
    cluster.restart_node(sibling, cluster.nodes[sibling.index()].file_system.clone(), settings);
    cluster.run_until_ready();
}

#[test]
fn write_above_the_budget_fails_like_a_full_disk_whatever_the_replica_logs() {
    const SMALL_BUDGET_BYTES: u64 = 12 << 10;
    let file_system = format_node(NODE);
    let open_store =
        |bytes| HistoryStore::open(file_system.clone(), create_options(bytes)).unwrap();
    let error = open_store(SMALL_BUDGET_BYTES).commit_groups(usize::MAX).unwrap_err();
    assert!(error.is_disk_full() && error.to_string().contains("storage.disk_budget"), "{error}");
    assert!(file_system.get_peak_used_bytes() <= SMALL_BUDGET_BYTES);

    let mut store = open_store(BUDGET_BYTES);
    store.commit_groups(usize::MAX).unwrap();
    store.assert_complete();
}

#[test]
fn store_shrinks_to_a_lowered_budget() {
    let mut cluster = Cluster::new(create_options(4 * BUDGET_BYTES));
    (0..2 * ROUNDS_PER_BUDGET).for_each(|_| cluster.run_round());
    assert!(cluster.nodes[0].reader.get_size_bytes() > 2 * BUDGET_BYTES);
    cluster.nodes[0].options = create_options(BUDGET_BYTES);
    cluster.reopen_node(NODE, None);
    cluster.run_until(|it| it.nodes[0].reader.get_size_bytes() <= BUDGET_BYTES);
    cluster.run_until_ready();
    cluster.run_round();
}

#[test]
fn g4_full_node_stores_any_number_of_small_commits_in_bounded_space() {
    let name = ConsumerName::default();
    let settings = Settings { consumers: [name.clone()].into(), ..Settings::default() };
    let mut cluster = Cluster::new(create_options(BUDGET_BYTES));
    cluster.is_charging_firms = false;
    let file_system = cluster.nodes[0].file_system.clone();
    cluster.restart_node(NODE, file_system.clone(), settings.clone());
    cluster.run_until_ready();
    cluster.publish(NodeId(3), "p", 1..=200, |_| vec![1]);
    assert!(matches!(cluster.run_until_refusal(), RefusalReason::DiskFull { .. }));
    while cluster.nodes[0].replica.status_view().find_outage().is_none() {
        cluster.run_round();
        cluster.run_idle_steps();
    }

    let (initial_bytes, mut cursor) = (file_system.get_used_bytes(), Cursor::default());
    for sequence in 1..200 {
        cursor.advance(create_id(3, sequence));
        let id = CommitId(sequence);
        cluster.nodes[0].replica.commit_cursor(id, name.clone(), cursor.clone()).unwrap();
        cluster.run_until(|cluster| cluster.nodes[0].last_commit == Some(id));
    }
    // As records, these commits would take over 10,000 bytes.
    assert!(file_system.get_used_bytes() < initial_bytes + 1000);
    file_system.lose_power(|_| false);
    cluster.restart_node(NODE, file_system.clone(), settings.clone());
    cluster.run_idle_steps();
    assert_eq!(cluster.nodes[0].replica.list_consumers()[&name].cursor, cursor);

    // The scrub writes both copies again.
    ["cursors", "cursors.copy"].iter().for_each(|name| file_system.flip_bit(name, 0).unwrap());
    (0..10).for_each(|_| cluster.run_idle_steps());
    cluster.restart_node(NODE, file_system, settings);
    cluster.run_idle_steps();
    assert_eq!(cluster.nodes[0].replica.list_consumers()[&name].cursor, cursor);
}

#[test]
fn g1_stable_segments_stay_stable_after_a_restart_while_a_peer_is_down() {
    let mut cluster = Cluster::new(create_options(BUDGET_BYTES));
    cluster.run_rounds_within_budget(ROUNDS_PER_BUDGET / 4);
    cluster.run_idle_steps();
    assert_eq!(cluster.nodes[0].reader.get_earliest_cursor(), Cursor::default());
    cluster.reopen_node(NODE, None);
    cluster.isolate_node(NodeId(3));
    cluster.run_idle_steps();
    let held_bytes = cluster.nodes[0].replica.status_view().get_status().retention.held_bytes;
    assert!(held_bytes < BUDGET_BYTES / 16, "{held_bytes} bytes are held");
}

#[test]
fn g1_release_of_a_stopped_peer_outlasts_a_restart_while_a_consumer_is_behind() {
    let name = ConsumerName::default();
    let settings = Settings { consumers: [name.clone()].into(), ..Settings::default() };
    let mut cluster = Cluster::new(create_options(BUDGET_BYTES));
    let file_system = cluster.nodes[0].file_system.clone();
    cluster.restart_node(NODE, file_system.clone(), settings.clone());
    cluster.run_until_ready();
    cluster.run_rounds_within_budget(ROUNDS_PER_BUDGET / 4);
    (0..3).for_each(|_| cluster.run_idle_steps());
    // Only the manifest then has the release of node 3.
    cluster.is_dropping_forwarded_releases = true;
    cluster.restart_node(NODE, file_system, settings);
    cluster.isolate_node(NodeId(3));
    cluster.run_idle_steps();
    cluster.nodes[0].replica.commit_cursor(CommitId(1), name, cluster.published.clone()).unwrap();
    (0..3).for_each(|_| cluster.run_idle_steps());
    let held_bytes = cluster.nodes[0].replica.status_view().get_status().retention.held_bytes;
    assert!(held_bytes < BUDGET_BYTES / 16, "{held_bytes} bytes are held");
}

#[test]
fn node_on_a_full_file_system_deletes_data_that_becomes_stable_later() {
    // A first batch above the segment size leaves a stable segment whose deletion frees nothing.
    for first_count in [1, 40] {
        let mut cluster = Cluster::new(create_options(4 * BUDGET_BYTES));
        cluster.run_until_ready();
        cluster.isolate_node(NodeId(3));
        cluster.publish(NODE, "producer-0", 1..=first_count, |_| vec![7; PAYLOAD_BYTES as usize]);
        (0..ROUNDS_PER_BUDGET).for_each(|_| cluster.run_round());
        assert_deletion_on_full_file_system(cluster);
    }
}

fn assert_deletion_on_full_file_system(mut cluster: Cluster) {
    let file_system = cluster.nodes[0].file_system.clone();
    // Another program also takes whatever the node frees.
    for round in 0..20 {
        cluster.run_idle_steps();
        file_system.set_capacity_bytes(file_system.get_used_bytes());
        if round == 3 {
            // The scrub's write fails, and no deletion could follow the removal of a spare.
            file_system.flip_bit("identity", 0).unwrap();
        }
    }
    cluster.reconnect_node();
    cluster.run_until_delivered();
    (0..10).for_each(|_| cluster.run_idle_steps());
    let status = cluster.nodes[0].replica.status_view().get_status().retention;
    assert!(!status.disk.is_under_pressure(), "{status:?}");
    (0..ROUNDS_PER_BUDGET).for_each(|_| cluster.run_round());
}
