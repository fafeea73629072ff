//! G4: what a holder holds once its abandonment has ended.

use rivenhall_protocol::{CommitId, ConsumerName, DurableState, Holder, NodeId};
use rivenhall_storage::MemoryArchive;

use crate::cluster::Cluster;
use crate::fixture::create_id;
use crate::snapshot_offers::{ABSENT, REPLAY_OPTIONS, abandon_absent_node};
use crate::snapshots::{OPTIONS, publish_batches, read_retained, run_for};

#[test]
fn g4_reinstated_node_holds_what_its_peers_still_have() {
    let mut cluster = Cluster::new(REPLAY_OPTIONS);
    cluster.isolate_node(ABSENT);
    abandon_absent_node(&mut cluster);
    publish_batches(&mut cluster, 1..=30);
    for node in [0, 1, 3].map(NodeId) {
        let replica = &mut cluster.nodes[node.index()].replica;
        replica.set_abandoned(CommitId(0), &Holder::Node(ABSENT), false).unwrap();
        cluster.run_step();
    }
    cluster.reopen_node(NodeId(0), None);
    run_for(&mut cluster, 45);
    for node in [0, 1, 3].map(NodeId) {
        assert_eq!(read_retained(&cluster, node).len(), 30, "node {node}");
    }
    cluster.reconnect_node();
    cluster.run_until_delivered();
}

#[test]
fn g4_consumer_holds_what_was_released_during_its_abandonment() {
    let (mut cluster, name) = (Cluster::new(REPLAY_OPTIONS), ConsumerName::default());
    let commit_cursor = |cluster: &mut Cluster, sequence| {
        let cursor = [create_id(0, sequence)].into_iter().collect();
        cluster.nodes[0].replica.commit_cursor(CommitId(0), name.clone(), cursor).unwrap();
        run_for(cluster, 45);
        read_retained(cluster, NodeId(0)).len()
    };
    cluster.nodes[0].replica.declare_consumers([name.clone()].into());
    publish_batches(&mut cluster, 1..=2);
    let holder = Holder::Consumer(name.clone());
    cluster.nodes[0].replica.set_abandoned(CommitId(0), &holder, true).unwrap();
    publish_batches(&mut cluster, 3..=40);
    assert!(commit_cursor(&mut cluster, 2) >= 38);
    let checkpoint = cluster.nodes[0].replica.durable_state().encode();
    // Once as a consumer, and once as a resumed one.
    assert_eq!(String::from_utf8_lossy(&checkpoint).matches(&name.to_string()).count(), 2);
    assert_eq!(
        DurableState::decode(&checkpoint, cluster.committee.clone()).unwrap().encode(),
        checkpoint
    );
    assert!((10..20).contains(&commit_cursor(&mut cluster, 30)));
}

#[test]
fn g4_new_consumer_holds_nothing_that_is_released() {
    let (mut cluster, name) = (Cluster::new(REPLAY_OPTIONS), ConsumerName::default());
    publish_batches(&mut cluster, 1..=40);
    let replica = &mut cluster.nodes[0].replica;
    replica.declare_consumers([name.clone()].into());
    replica.commit_cursor(CommitId(0), name, [create_id(0, 2)].into_iter().collect()).unwrap();
    run_for(&mut cluster, 45);
    assert!(read_retained(&cluster, NodeId(0)).len() < 10);
}

#[test]
fn g4_reinstatement_reports_what_was_deleted_before_the_archive_was_added() {
    for is_archive_late in [false, true] {
        let (mut cluster, archive) = (Cluster::new(OPTIONS), MemoryArchive::default());
        cluster.reopen_node(NodeId(0), (!is_archive_late).then_some(&archive));
        cluster.run_until_ready();
        cluster.isolate_node(ABSENT);
        abandon_absent_node(&mut cluster);
        publish_batches(&mut cluster, 1..=30);
        cluster.reopen_node(NodeId(0), Some(&archive));
        run_for(&mut cluster, 10);
        assert!(cluster.nodes[0].reader.get_floor_cursor().covers(create_id(0, 1)));
        let status = cluster.nodes[0].replica.status_view();
        assert_eq!(status.has_deleted_unreleased(ABSENT), is_archive_late);
    }
}
