//! D6: which superseded messages of node 0 its sibling, node 1, may copy. Node 2 is a sibling too.

use crate::harness::*;

fn create_node(fixture: &Fixture) -> Node {
    let mut node = Node::new(fixture, 1);
    node.receive_frame(0, &fixture.sign_announcement(0, 1));
    node
}

/// `requirement` is `PRODUCER/NUMBER` in the sender's firm.
fn create_dependent<'a>(producer: &'a str, number: u64, requirement: &str) -> Message<'a> {
    let requires = vec![format!("firm-0/{requirement}").parse().unwrap()].into();
    Message { requires, ..create_message(producer, number, "a") }
}

/// As `PRODUCER/NUMBER/PAYLOAD`.
fn list_sent_messages(node: &Node) -> Vec<String> {
    (node.list_sent_batches(None).iter().flat_map(|batch| batch.messages()))
        .map(|it| format!("{}/{}/{}", it.producer, it.producer_sequence, it.payload.escape_ascii()))
        .collect()
}

#[test]
fn d6_successor_of_a_delivered_number_is_copied_only_if_the_contents_are_equal() {
    let fixture = Fixture::with_firms(7, 3);
    let superseded = fixture.create_chain(0, 2, "a");
    for (payload, expected) in [("a", "p/2/a"), ("b", "p/2/c")] {
        for acked_count in [0, 2] {
            let mut node = create_node(&fixture);
            node.receive_batches(&superseded[..acked_count]);
            node.receive_certified_batches(&fixture.create_chain(2, 1, payload));
            node.receive_batches(&superseded[acked_count..]);
            assert_eq!(node.get_member(0).acked_height, Height(2));
            for mut node in node.list_restart_variants() {
                node.submit_numbers(1, 2..=2, "c");
                node.run_for(SECOND);
                assert_eq!(list_sent_messages(&node), [expected], "acked_count = {acked_count}");
            }
        }
    }
}

#[test]
fn d6_successor_of_an_undelivered_other_content_is_not_copied() {
    let fixture = Fixture::with_firms(7, 3);
    let mut node = create_node(&fixture);
    node.submit_numbers(1, 1..=1, "b");
    node.receive_batches(&fixture.create_chain(0, 2, "a"));
    node.submit_numbers(2, 2..=2, "c");
    node.run_for(SECOND);
    assert_eq!(list_sent_messages(&node), ["p/1/b", "p/2/c"]);
}

#[test]
fn d6_opening_after_a_conflict_shows_the_superseded_messages_in_order() {
    let fixture = Fixture::with_firms(4, 3);
    let (mut cluster, superseded) = (Cluster::new(&fixture), fixture.create_chain(0, 2, "a"));
    let run_peers = |cluster: &mut Cluster| {
        cluster.run_with_links(2 * SECOND, |source, destination| source.min(destination) > 0);
    };
    cluster.nodes[1].submit_numbers(1, 1..=1, "b");
    run_peers(&mut cluster);
    for node in &mut cluster.nodes[1..] {
        node.receive_frame(0, &fixture.sign_announcement(0, 1));
        node.receive_batches(&superseded);
    }
    cluster.nodes[1].submit_numbers(2, 2..=2, "c");
    run_peers(&mut cluster);
    let opening = fixture.open_incarnation(1, &superseded[1]);
    cluster.nodes[1..].iter_mut().for_each(|node| node.receive_frame(0, &opening));
    run_peers(&mut cluster);
    for Node { log, .. } in &cluster.nodes[1..] {
        let batches = Vec::from_iter(log.list_deliveries().map(|it| log.get_batch(it.batch)));
        let payloads = batches.iter().flat_map(|it| it.messages()).map(|it| it.payload);
        assert_eq!(Vec::from_iter(payloads).concat(), b"bcaa");
        let fingerprints = batches.iter().flat_map(|it| it.fingerprints().iter().copied());
        assert_eq!(log.list_shown_fingerprints(), Vec::from_iter(fingerprints));
    }
}

#[test]
fn d6_copies_end_at_a_message_that_indirectly_requires_a_conflicting_one() {
    let fixture = Fixture::with_firms(7, 3);
    let batch = (fixture.draft_first(0).add_message(create_message("order", 1, "a")))
        .add_message(create_dependent("amendment", 1, "order/1"))
        .add_message(create_message("p", 1, "a"))
        .add_message(create_dependent("p", 2, "amendment/1"))
        .sign();
    let mut node = create_node(&fixture);
    node.submit_messages(1, &[create_message("order", 1, "b")], Cursor::default());
    node.receive_batches([&batch]);
    node.submit_numbers(2, 2..=2, "c");
    node.run_for(SECOND);
    assert_eq!(list_sent_messages(&node), ["order/1/b", "p/1/a", "p/2/c"]);
}

#[test]
fn d6_other_content_in_the_unsealed_batch_meets_no_requirement_of_a_copy() {
    let fixture = Fixture::with_firms(7, 3);
    let other = fixture.draft_first(0).add_message(create_message("order", 1, "b")).sign();
    let batch = (fixture.draft_first(2).add_message(create_message("order", 1, "a")))
        .add_message(create_dependent("p", 1, "order/1"))
        .sign();
    let mut node = create_node(&fixture);
    node.receive_frame(2, &fixture.sign_announcement(2, 1));
    node.receive_batches([&other, &batch]);
    node.queue_messages(1, &[create_message("order", 1, "b")], Cursor::default());
    node.submit_numbers(2, 1..=1, "c");
    node.run_for(SECOND);
    assert_eq!(list_sent_messages(&node), ["order/1/b", "p/1/c"]);
}

#[test]
fn d6_copy_waits_until_the_outlines_of_its_predecessors_are_readable() {
    let fixture = Fixture::with_firms(7, 3);
    let mut node = create_node(&fixture);
    node.receive_batches(&fixture.create_chain(0, 2, "a"));
    node.receive_certified_batches(&fixture.create_chain(2, 1, "b"));
    node.log.has_damaged_outlines = true;
    node.submit_numbers(1, 2..=2, "c");
    node.run_for(SECOND / 4);
    node.log.has_damaged_outlines = false;
    node.run_for(SECOND / 2);
    node.submit_numbers(2, 2..=2, "c");
    node.run_for(SECOND / 2);
    assert_eq!(list_sent_messages(&node), ["p/2/c"]);
}

#[test]
fn d6_damaged_superseded_batch_is_copied_from_a_peer() {
    let fixture = Fixture::with_firms(7, 3);
    let mut cluster = Cluster::new(&fixture);
    for node in &mut cluster.nodes[1..] {
        node.receive_frame(0, &fixture.sign_announcement(0, 1));
        node.receive_batches(&fixture.create_chain(0, 1, "a"));
    }
    cluster.nodes[1].log.has_damaged_batches = true;
    // No peer supplies the batch for the first publish, and only node 6 for the second.
    for (session, supplier, expected) in [(1, None, 0), (2, Some(6), 1)] {
        cluster.nodes[1].submit_numbers(session, 1..=1, "other");
        cluster.run_with_network(10 * SECOND, |source, destination, message| {
            let is_lost = destination == 1
                && matches!(message, PeerMessage::Batch(_))
                && supplier != Some(source);
            (source.min(destination) > 0 && !is_lost).then_some(MILLISECOND)
        });
        assert_eq!(cluster.list_sequences(1)[1..], [expected; 6]);
        let events = cluster.nodes[1].take_events(session);
        assert!(!events.iter().any(|it| matches!(it, SessionEvent::Certified(_))), "{events:?}");
    }

    // The driver gives a retry the copy's receipt if their fingerprints are equal.
    cluster.nodes[1].submit_numbers(3, 1..=2, "a");
    cluster.run_with_links(2 * SECOND, |source, destination| source.min(destination) > 0);
    let events = cluster.nodes[1].take_events(3);
    let [SessionEvent::Compare(comparison)] = &events[..] else { panic!("{events:?}") };
    assert_eq!(comparison.fingerprints, cluster.nodes[1].log.list_shown_fingerprints());
    cluster.nodes[1].replica.resume_session(SessionId(3));
    cluster.nodes[1].advance_replica();
    cluster.run_with_links(2 * SECOND, |source, destination| source.min(destination) > 0);
    assert!(matches!(cluster.nodes[1].take_events(3)[..], [SessionEvent::Certified(_)]));
}
