//! B5: what a node needs before it delivers.

use crate::harness::*;

#[test]
fn b5_delivery_takes_two_one_way_delays() {
    let mut cluster = Cluster::new(&Fixture::new());
    cluster.nodes[0].submit_numbers(1, 1..=3, "a");
    cluster.run_with_network(199 * MILLISECOND, |_, _, _| Some(100 * MILLISECOND));
    assert_eq!(cluster.list_sequences(0), [0; 4]);
    cluster.run_with_network(3 * MILLISECOND, |_, _, _| Some(100 * MILLISECOND));
    assert_eq!(cluster.list_sequences(0), [3; 4]);
}

#[test]
fn b5_delivery_needs_acks_of_a_quorum_of_distinct_nodes() {
    for (node_count, quorum) in [(4, 3), (5, 4), (6, 4), (7, 5), (63, 42), (64, 43), (65, 44)] {
        let fixture = Fixture::with_firms(node_count, 1);
        let batch = fixture.draft_first(1).sign();
        let mut node = Node::new(&fixture, 0);
        node.receive_batches([&batch]);
        node.receive_acks(1..quorum - 1, &batch);
        node.receive_frame(quorum - 1, &fixture.sign_ack(1, 2, &[&batch], &[&batch]));
        node.run_for(20 * MILLISECOND);
        assert_eq!(node.list_delivered(), []);
        node.receive_acks([quorum - 1], &batch);
        assert_eq!(node.list_delivered(), [(1, 1)]);
    }
}

#[test]
fn b5_acks_of_another_branch_do_not_count() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&fixture.create_chain(1, 1, "a"));
    for batch in fixture.create_chain(1, 2, "b") {
        node.receive_acks(1..4, &batch);
    }
    assert_eq!(node.list_delivered(), []);
}

#[test]
fn b5_cumulative_acks_certify_up_to_the_lowest_tip() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 4, "a");
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&chain);
    node.receive_acks([1], &chain[2]);
    node.receive_acks([2], &chain[1]);
    assert_eq!(node.list_delivered(), [(1, 1), (1, 2)]);

    // The certificate lists all four headers, and certifies two at another node too.
    let certificate =
        node.log.load_proof(node.log.list_deliveries().next().unwrap(), &fixture.committee);
    assert_eq!(certificate.headers.len(), 4);
    let mut other = Node::new(&fixture, 3);
    other.receive_batches(&chain);
    other.receive_frame(0, &certificate);
    assert_eq!(other.list_delivered(), [(1, 1), (1, 2)]);
}

#[test]
fn b5_receiver_that_gets_acks_before_batches_is_not_starved() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 5, "a");
    let mut node = Node::new(&fixture, 0);
    chain.iter().for_each(|batch| node.receive_acks([2, 3], batch));
    node.receive_batches(&chain[..2]);
    assert_eq!(node.list_delivered(), [(1, 1), (1, 2)]);
}

#[test]
fn b5_lagging_receiver_certifies_from_3_seconds_of_queued_acks() {
    let fixture = Fixture::with_firms(64, 1);
    let chain = fixture.create_chain(1, 200, "a");
    let mut node = Node::new(&fixture, 0);
    // 150 acks per signer. Their heights rise unevenly, so an interpolation errs in both directions.
    let acked_heights = Vec::from_iter((1..=60).chain((62..=160).step_by(2)).chain(161..=200));
    acked_heights.iter().for_each(|&height| node.receive_acks(1..=43, &chain[height - 1]));
    for (batch, height) in chain.iter().zip(1..) {
        node.receive_batches([batch]);
        let expected_count = acked_heights.iter().rfind(|&&acked| acked <= height);
        assert_eq!(Some(&node.list_delivered().len()), expected_count);
    }
}

#[test]
fn b5_votes_for_a_replaced_branch_do_not_count_for_its_replacement() {
    let fixture = Fixture::new();
    let [first, second] = ["a", "b"].map(|payload| fixture.create_chain(1, 2, payload));
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&first);
    node.receive_acks([1], &first[1]);
    node.receive_certificate(&second[..1]);
    node.receive_batches(&second);
    node.receive_acks([2, 3], &second[1]);
    assert_eq!(node.list_delivered(), [(1, 1)]);
}

#[test]
fn b5_delivery_waits_for_body_parent_and_dependencies() {
    let fixture = Fixture::new();
    let first = fixture.draft_first(1).sign();
    let chain = [first.clone(), fixture.draft_child(&first).set_dependency(2, 1).sign()];
    let mut node = Node::new(&fixture, 0);
    node.receive_certificate(&chain);
    node.receive_batches(&chain[1..]);
    assert_eq!(node.list_delivered(), []);
    node.receive_batches(&chain[..1]);
    for mut node in node.list_restart_variants() {
        assert_eq!(node.list_delivered(), [(1, 1)]);
        node.receive_certified_batches(&fixture.create_chain(2, 1, "a"));
        assert_eq!(node.list_delivered(), [(1, 1), (2, 1), (1, 2)]);
    }
}

#[test]
fn b5_batch_is_delivered_once_across_restarts() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let mut node = Node::new(&fixture, 0);
    node.receive_certified_batches(&chain[..1]);
    for mut node in node.list_restart_variants() {
        node.receive_certified_batches(&chain);
        node.receive_acks(1..4, &chain[1]);
        assert_eq!(node.list_delivered(), [(1, 1), (1, 2)]);
    }
}

#[test]
fn b5_delivery_is_durable_before_a_publisher_or_peer_learns_of_it() {
    let mut node = Node::new(&Fixture::new(), 0);
    let is_reported = |node: &Node| {
        node.list_sent_acks().iter().any(|ack| ack.progress.delivered[NodeId(0)] == Height(1))
    };
    node.submit_numbers(1, 1..=1, "a");
    node.is_disk_stalled = true;
    node.receive_reports([1, 2], &node.list_sent_batches(None)[0]);
    node.run_for(SECOND);
    assert_eq!((node.take_events(1).len(), is_reported(&node)), (0, false));
    node.resume_disk();
    assert_eq!((node.take_events(1).len(), is_reported(&node)), (1, true));
}

#[test]
fn b5_delivery_does_not_recheck_d2() {
    let fixture = Fixture::new();
    let mut chain = fixture.create_chain(1, 1, "a");
    chain.push(fixture.draft_child(&chain[0]).add_message(create_message("p", 1, "b")).sign());
    let mut node = Node::new(&fixture, 0);
    node.receive_certified_batches(&chain);
    assert_eq!(node.list_delivered(), [(1, 1), (1, 2)]);
}

#[test]
fn b5_replayed_old_ack_does_not_hide_a_newer_one() {
    let fixture = Fixture::new();
    let batch = fixture.draft_first(1).sign();
    let mut node = Node::new(&fixture, 0);
    node.receive_frame(2, &fixture.sign_ack(2, 2, &[&batch], &[]));
    node.receive_frame(3, &fixture.sign_ack(2, 1, &[], &[]));
    node.receive_acks([1], &batch);
    node.receive_batches([&batch]);
    assert_eq!(node.list_delivered(), [(1, 1)]);
}

/// Node 3 fills the index with invented tips, and node 2 with repetitions, until it is pruned.
#[test]
fn b5_early_votes_outlast_any_number_of_other_votes() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let mut node = Node::new(&fixture, 0);
    node.receive_frame(1, &fixture.sign_ack(1, 1, &[&chain[0]], &[]));
    node.receive_frame(1, &fixture.sign_ack(1, 2, &[&chain[1]], &[]));
    for counter in 1..=600 {
        let invented = fixture.create_chain(1, 1, &counter.to_string());
        node.handle_frame(3, &fixture.sign_ack(3, counter, &[&invented[0]], &[]));
        node.handle_frame(2, &fixture.sign_ack(2, counter, &[&chain[0]], &[]));
    }
    assert_eq!(node.list_delivered(), []);
    node.receive_batches(&chain[..1]);
    assert_eq!(node.list_delivered(), [(1, 1)]);
}
