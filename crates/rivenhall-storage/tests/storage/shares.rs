//! G6 in a cluster: a flood stops only its own firm, and skewed traffic is no flood.

use rivenhall_protocol::{
    CommitId, ConsumerName, Holder, NodeId, RefusalReason, RetentionStatus, Settings,
};
use rivenhall_storage::StoreOptions;

use crate::cluster::{Cluster, create_committee};

const BUDGET_BYTES: u64 = 2 << 20;
const PAYLOAD_BYTES: u64 = 24 << 10;
/// Its own disk does not limit it.
const FLOODER: NodeId = NodeId(3);

fn create_cluster(node_count: u16) -> Cluster {
    Cluster::with_committee(create_committee(node_count, 16 << 10), |node| StoreOptions {
        disk_budget_bytes: if node == FLOODER { 64 * BUDGET_BYTES } else { BUDGET_BYTES },
        ..StoreOptions::default()
    })
}

impl Cluster {
    fn declare_idle_consumer(&mut self, node: NodeId) {
        self.nodes[node.index()].replica.declare_consumers([ConsumerName::default()].into());
    }

    fn publish_next(&mut self, node: NodeId) {
        let number = self.published.get(node).0 + 1;
        self.publish(node, "payments", number..=number, |_| vec![7; PAYLOAD_BYTES as usize]);
    }

    /// Queues four budgets at once, and runs until no more of them is certified.
    fn run_flood(&mut self) {
        self.flooding_node = Some(FLOODER);
        let numbers = 1..=4 * BUDGET_BYTES / PAYLOAD_BYTES;
        self.publish(FLOODER, "payments", numbers, |_| vec![7; PAYLOAD_BYTES as usize]);
        let mut delivered = None;
        while delivered.replace(self.count_delivered(FLOODER)) != delivered {
            self.run_idle_steps();
        }
    }

    fn count_delivered(&self, sender: NodeId) -> u64 {
        self.nodes[0].reader.get_delivered_cursor().get(sender).0
    }

    fn get_retention_status(&self) -> RetentionStatus {
        self.nodes[0].replica.status_view().get_status().retention
    }

    fn list_exceeding_firms(&self) -> Vec<String> {
        self.get_retention_status().shares.list_exceeding_firms().collect()
    }

    /// Node 0 publishes a tenth of the budget.
    fn assert_other_firm_continues(&mut self) {
        for number in 1..=BUDGET_BYTES / 10 / PAYLOAD_BYTES {
            assert_eq!(
                self.nodes[0].replica.status_view().find_outage(),
                None,
                "at number {number}"
            );
            self.publish_next(NodeId(0));
            self.run_until(|it| it.count_delivered(NodeId(0)) == number);
        }
        assert_eq!(self.list_exceeding_firms(), ["firm-3"]);
    }
}

#[test]
fn g6_liar_that_holds_its_own_flood_stops_no_other_firm() {
    // Whole segments are held at 4 nodes, and shards at 7.
    for node_count in [4, 7] {
        let mut cluster = create_cluster(node_count);
        cluster.declare_idle_consumer(FLOODER);
        cluster.run_flood();
        cluster.assert_other_firm_continues();

        cluster.nodes[FLOODER.index()].replica.declare_consumers([].into());
        let signed_height =
            cluster.nodes[3].replica.status_view().get_status().members[3].stored_height;
        let get_height = |it: &Cluster| {
            it.nodes[0].replica.status_view().get_status().members[3].delivered_height
        };
        assert!(get_height(&cluster) < signed_height);
        cluster.run_until(|it| get_height(it) >= signed_height);
        cluster.run_until(|it| it.get_retention_status().held_bytes == 0);
    }
}

#[test]
fn g6_abandoned_liar_stops_no_firm_through_an_honest_consumer() {
    let mut cluster = create_cluster(4);
    for node in &mut cluster.nodes[..3] {
        node.replica.set_abandoned(CommitId(0), &Holder::Node(FLOODER), true).unwrap();
    }
    cluster.declare_idle_consumer(NodeId(0));
    cluster.run_flood();
    cluster.assert_other_firm_continues();
}

#[test]
fn g6_honest_firm_is_refused_before_its_acks_are_delayed_whatever_its_own_budget() {
    let mut cluster = create_cluster(4);
    cluster.declare_idle_consumer(NodeId(1));
    while cluster.nodes[FLOODER.index()].replica.status_view().find_outage().is_none() {
        cluster.publish_next(FLOODER);
        cluster.run_until_delivered();
    }
    cluster.run_until(|it| {
        let outage = it.nodes[FLOODER.index()].replica.status_view().find_outage();
        let Some(RefusalReason::ShareExceeded { holders, .. }) = outage else { return false };
        holders == [Holder::Node(NodeId(1))]
    });
    cluster.assert_other_firm_continues();

    cluster.nodes[1].replica.declare_consumers([].into());
    cluster.run_until_ready();
}

/// The batches of a flood are stored several segments before their deliveries.
#[test]
fn g6_held_bytes_count_each_batch_once() {
    let mut cluster = create_cluster(4);
    cluster.declare_idle_consumer(FLOODER);
    cluster.run_flood();
    let RetentionStatus { held_bytes, disk, .. } = cluster.get_retention_status();
    assert!(
        (disk.used_bytes * 3 / 4..=disk.used_bytes).contains(&held_bytes),
        "{held_bytes}, {disk:?}"
    );
}

#[test]
fn g6_restart_does_not_renew_a_share() {
    let mut cluster = create_cluster(7);
    cluster.declare_idle_consumer(FLOODER);
    cluster.run_flood();
    let held_bytes = cluster.get_retention_status().shares.held_bytes["firm-3"];
    cluster.restart_node(NodeId(0), cluster.nodes[0].file_system.clone(), Settings::default());
    cluster.run_idle_steps();
    let new_held_bytes = cluster.get_retention_status().shares.held_bytes["firm-3"];
    assert!(
        held_bytes.abs_diff(new_held_bytes) < held_bytes / 20,
        "{held_bytes}, {new_held_bytes}"
    );
}

#[test]
fn g6_skewed_traffic_beyond_the_budget_is_not_limited_while_its_shards_fit() {
    let mut cluster = create_cluster(10);
    cluster.isolate_node(NodeId(9));
    // Node 0 has a third of the traffic.
    let senders = [0, 1, 2, 0, 3, 4, 0, 1, 5].map(NodeId);
    for &sender in senders.iter().cycle().take((BUDGET_BYTES / PAYLOAD_BYTES) as usize + 1) {
        cluster.publish_next(sender);
        cluster.run_until_delivered();
        assert!(cluster.list_exceeding_firms().is_empty(), "{:?}", cluster.get_retention_status());
    }
}
