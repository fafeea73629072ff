//! O1 to O3, O5 and O9. Node 0 is the first of its firm, and so owns the namespace.

use crate::harness::*;

pub(crate) fn create_token(producer: &str) -> Token {
    Token::Producer(ProducerKey::new(producer))
}

/// Whether each of the node's restart variants acks `batch`.
fn is_acked(node: &Node, batch: &Batch) -> bool {
    let results = node.clone().list_restart_variants().map(|mut node| {
        node.receive_batches([batch]);
        node.get_member(batch.header.sender.index()).acked_height == batch.header.height
    });
    assert_eq!(results, [results[0]; 3]);
    results[0]
}

#[test]
fn o2_message_needs_a_transfer_in_its_causal_past() {
    let fixture = Fixture::with_firms(7, 3);
    let mut node = Node::new(&fixture, 6);
    assert!(!is_acked(&node, &fixture.create_chain(1, 1, "b")[0]));
    let first = fixture.create_chain(0, 1, "a").remove(0);
    let transfer = fixture.draft_child(&first).sign_transfer(create_token("p"), 1);
    let late = fixture.draft_child(&transfer).add_message(create_message("p", 2, "a")).sign();
    node.receive_batches([&first, &transfer]);
    assert!(!is_acked(&node, &late));
    node.receive_certificate(&[first, transfer]);
    assert!(!is_acked(&node, &late));
    for (sender, dependency, is_expected) in [(1, 1, false), (2, 2, false), (1, 2, true)] {
        let draft = fixture.draft_first(sender).set_dependency(0, dependency);
        assert_eq!(
            is_acked(&node, &draft.add_message(create_message("p", 2, "b")).sign()),
            is_expected
        );
    }
    let draft = fixture.draft_first(2).set_dependency(0, 2);
    assert!(!is_acked(&node, &draft.sign_transfer(create_token("p"), 0)));
}

#[test]
fn o5_handover_moves_no_token_whose_transfer_is_concurrent() {
    let fixture = Fixture::with_firms(7, 3);
    let transfer = fixture.draft_first(0).sign_transfer(Token::FirmNamespace, 1);
    for dependency in [0, 1] {
        let parent = fixture.draft_first(1).set_dependency(0, dependency).sign();
        let handover = fixture.take_over(2, 1, &parent);
        let mut node = Node::new(&fixture, 6);
        node.receive_certified_batches(std::slice::from_ref(&transfer));
        node.receive_certified_batches(&[parent, handover]);
        let draft = fixture.draft_first(2).set_dependency(0, 1).set_dependency(1, 2);
        assert_eq!(
            is_acked(&node, &draft.add_message(create_message("p", 1, "a")).sign()),
            dependency == 1
        );
    }
}

#[test]
fn o3_producer_moves_between_siblings_without_a_takeover() {
    let mut cluster = Cluster::new(&Fixture::with_firms(7, 3));
    for number in 1..=9 {
        let index = number as usize % 3;
        cluster.nodes[index].submit_numbers(number, number..=number, "a");
        cluster.run_for(50 * MILLISECOND);
        assert!(
            matches!(cluster.nodes[index].take_events(number)[..], [SessionEvent::Certified(_)]),
            "{number}"
        );
    }
}

#[test]
fn o3_racing_instances_get_one_content_per_number() {
    let mut cluster = Cluster::new(&Fixture::with_firms(7, 3));
    for number in 1..=5 {
        for (node, payload) in cluster.nodes.iter_mut().zip(["a", "b", "c"]) {
            node.submit_numbers(number, number..=number, payload);
        }
        cluster.run_for(SECOND);
    }
    assert!(cluster.nodes.iter().all(|node| node.log.list_shown_fingerprints().len() == 5));
}

/// The setting of `unsent_batch_two_contents`, however late the failover is.
#[test]
fn o5_failover_waits_for_the_handover_that_drops_the_unsent_batch() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_for(2 * SECOND);
    cluster.nodes[0].submit_numbers(1, 2..=2, "x");
    run_without(&mut cluster, 0, 10 * SECOND);
    cluster.nodes[1].submit_numbers(1, 2..=2, "b");
    run_without(&mut cluster, 0, 700 * MILLISECOND);
    assert!(matches!(cluster.nodes[1].take_events(1)[..], [SessionEvent::Certified(_)]));
    cluster.run_for(20 * SECOND);
    assert!(cluster.nodes.iter().all(|node| node.log.list_shown_fingerprints().len() == 2));
}
