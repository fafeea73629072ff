//! S1: a damaged batch is fetched again, and only a certificate decides which batch is right.

use crate::harness::*;

/// Returns a node whose storage has reported the first `batch_count` batches of chain 1.
fn report_damage(fixture: &Fixture, batch_count: u64) -> Node {
    let mut node = Node::new(fixture, 0);
    let damaged =
        (1..=batch_count).map(|height| BatchId { chain: NodeId(1), height: Height(height) });
    let report = MaintenanceReport { damaged: damaged.collect(), ..MaintenanceReport::default() };
    node.replica.handle_maintenance(node.now, report);
    node.advance_replica();
    node
}

#[test]
fn s1_batch_of_another_branch_is_no_patch() {
    let fixture = Fixture::new();
    let (certified, forged) = (fixture.create_chain(1, 1, "a"), fixture.create_chain(1, 1, "b"));
    let mut node = report_damage(&fixture, 1);
    node.receive_batches(&forged);
    node.receive_certificate(&certified);
    node.receive_batches(forged.iter().chain(&certified));
    // The records above have started a step of maintenance.
    node.replica.handle_maintenance(node.now, MaintenanceReport::default());
    node.advance_replica();
    let results = node.maintenance_request.unwrap().refetched;
    let tips = results.iter().map(|result| result.patch.as_ref().unwrap().batch().header().tip());
    assert!(tips.eq([certified[0].header.tip()]));
}

#[test]
fn r4_each_silent_peer_is_asked_once_for_a_bounded_number_of_batches() {
    let mut node = report_damage(&Fixture::new(), 100);
    node.run_for(60 * SECOND);
    assert_eq!(node.list_requests(FetchKind::Batches).len(), 3 * Refetched::MAX_COUNT);
}

/// A peer chooses its round trip, by withholding a pong.
#[test]
fn s1_inflated_round_trip_does_not_stall_the_repair() {
    let mut node = report_damage(&Fixture::new(), 1);
    node.replica.handle_round_trip(NodeId(2), 3600 * SECOND);
    node.run_for(10 * SECOND);
    assert_eq!(node.list_requests(FetchKind::Batches), [1, 2, 3].map(|peer| (peer, 1..=1)));
}

#[test]
fn s1_batch_that_is_long_in_transit_is_a_patch() {
    let fixture = Fixture::new();
    let certified = fixture.create_chain(1, 1, "a");
    let mut node = report_damage(&fixture, 1);
    node.run_for(20 * SECOND);
    node.receive_certificate(&certified);
    node.receive_batches(&certified);
    node.replica.handle_maintenance(node.now, MaintenanceReport::default());
    node.advance_replica();
    assert!(node.maintenance_request.unwrap().refetched[0].patch.is_some());
}
