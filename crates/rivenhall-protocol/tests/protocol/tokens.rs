//! O1 to O3, O5 and O9. Node 0 is the first of its firm, and so owns the namespace.

use crate::harness::*;

pub(crate) fn create_token(producer: &str) -> Token {
    Token::Producer(ProducerKey::new(producer))
}

/// Whether each of the node's restart variants acks `batch`.
pub(crate) fn is_acked(node: &Node, batch: &Batch) -> bool {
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

#[test]
fn o1_each_node_owns_the_namespace_of_the_unnamed_producers_that_name_it() {
    let fixture = Fixture::with_firms(7, 3);
    let node = Node::new(&fixture, 6);
    for (sender, producer, expected) in
        [(1, "~1:5-a", true), (0, "~1:5-a", false), (1, "~5-a", false), (0, "~5-a", true)]
    {
        let batch = fixture.draft_first(sender).add_message(create_message(producer, 1, "a"));
        assert_eq!(is_acked(&node, &batch.sign()), expected, "{producer} at node {sender}");
    }
    let (producer, after) = ("~3:5-a".parse().unwrap(), Cursor::default());
    let builder = SubmissionBuilder::new(&fixture.committee, NodeId(0), producer, 1, after, SECOND);
    assert!(builder.is_err(), "node 3 is in another firm");
}

#[test]
fn o1_creator_keeps_a_producer_when_the_namespace_moves() {
    let fixture = Fixture::with_firms(7, 3);
    let mut node = Node::new(&fixture, 6);
    let transfer = fixture.draft_first(0).sign_transfer(Token::FirmNamespace, 1);
    let first =
        fixture.draft_first(1).set_dependency(0, 1).add_message(create_message("p", 1, "a"));
    let first = first.sign();
    let back = fixture.draft_child(&first).sign_transfer(Token::FirmNamespace, 0);
    node.receive_certified_batches(std::slice::from_ref(&transfer));
    node.receive_certified_batches(&[first, back.clone()]);
    for (parent, producer, number, expected) in
        [(&back, "p", 2, true), (&back, "q", 1, false), (&transfer, "p", 2, false)]
    {
        let draft = fixture.draft_child(parent).set_dependency(1 - parent.header.sender.0, 1);
        let batch = draft.add_message(create_message(producer, number, "a")).sign();
        assert_eq!(is_acked(&node, &batch), expected, "{producer}, {number}");
    }
}

#[test]
fn o2_transfer_to_another_firm_or_of_an_expired_producer_is_malformed() {
    let fixture = Fixture::with_firms(7, 3);
    for (token, recipient, rule) in [
        (Token::FirmNamespace, 3, "the recipient of a token is not a sibling"),
        (Token::FirmNamespace, 0, "the recipient of a token is not a sibling"),
        (create_token("~5-a"), 1, "a producer has expired"),
        (Token::LegacyProducers, 1, "that token cannot be transferred alone"),
    ] {
        let draft = fixture.draft_first(0).edit_header(|it| it.producer_expiry_unix_ms = 6);
        let result = draft.sign_transfer(token, recipient).decode_frame(&fixture);
        assert_eq!(result.unwrap_err(), PeerFault::Body(rule));
    }
}

/// Runs for 100 ms, in which node 0 acks message `number` of node 2 and sends no batch.
fn run_without_transfers(cluster: &mut Cluster, number: u64) {
    cluster.nodes[2].submit_numbers(1, number..=number, "c");
    cluster.run_with_network(100 * MILLISECOND, |source, _, message| {
        let is_own = matches!(message, PeerMessage::Batch(it) if it.header().signer().0 == 0);
        (source != 0 || !is_own).then_some(MILLISECOND)
    });
}

/// Node 0 acks and sends messages, and none of its transfers leaves it.
#[test]
fn o5_owner_that_withholds_a_transfer_is_taken_over() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    cluster.run_for(2 * SECOND);
    for session in 1..=60 {
        if session % 10 == 1 {
            cluster.nodes[1].submit_numbers(session, 1..=1, "b");
        }
        run_without_transfers(&mut cluster, session);
        assert!(session > 45 || cluster.list_sequences(1) == [0; 4], "after {session}00 ms");
    }
    assert_eq!(cluster.list_sequences(1)[1..], [1; 3]);
}

/// `rotating_client_prevents_takeover`: the second timeout is 10 s, and each publish counts for 6 s.
#[test]
fn o5_withheld_time_accumulates_across_intermittent_publishes() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    let count_takeovers = |cluster: &Cluster| {
        cluster.nodes[1].replica.status_view().counters().get(Counter::TakeoverStarted)
    };
    cluster.run_for(2 * SECOND);
    cluster.nodes[1].submit_numbers(1, 1..=1, "b");
    (1..=50).for_each(|number| run_without_transfers(&mut cluster, number));
    cluster.run_for(7 * SECOND);
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_for(SECOND);
    assert_eq!((cluster.list_sequences(0)[1], count_takeovers(&cluster)), (1, 1));
    for (session, first_number, expected_count) in [(2, 51, 1), (3, 151, 2)] {
        cluster.nodes[1].submit_numbers(session, 2..=2, "b");
        (first_number..first_number + 100).for_each(|it| run_without_transfers(&mut cluster, it));
        assert_eq!(count_takeovers(&cluster), expected_count, "after session {session}");
    }
    cluster.nodes[1].submit_numbers(4, 2..=2, "b");
    run_without_transfers(&mut cluster, 251);
    assert_eq!(cluster.list_sequences(1)[1], 1);
}

/// `moving_producer_repeats_takeovers`: requests and transfers travel through the other nodes.
#[test]
fn o5_producer_moves_between_siblings_without_a_link_and_without_a_series_of_takeovers() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    cluster.run_for(2 * SECOND);
    for (node, peer) in [(0, 1), (1, 0)] {
        cluster.nodes[node].replica.handle_disconnected(NodeId(peer));
    }
    let run_without_link = |cluster: &mut Cluster| {
        cluster.run_with_links(2 * SECOND, |source, destination| source + destination > 1);
    };
    for number in 1..=20 {
        cluster.nodes[number as usize % 2].submit_numbers(number, number..=number, "a");
        run_without_link(&mut cluster);
    }
    assert_eq!(cluster.nodes[2].log.list_shown_fingerprints().len(), 20);
    let counts = cluster.nodes.iter().map(|it| it.replica.status_view().counters());
    assert_eq!(counts.map(|it| it.get(Counter::TakeoverStarted)).sum::<u64>(), 0);
}

#[test]
fn o9_node_refuses_a_producer_that_its_owner_has_expired() {
    let fixture = Fixture::with_firms(4, 2);
    let mut node = Node::new(&fixture, 1);
    let first = fixture.draft_first(0).add_message(create_message("~5-a", 1, "a")).sign();
    let expiry = fixture.draft_child(&first).edit_header(|it| it.producer_expiry_unix_ms = 6);
    node.receive_certified_batches(&[first, expiry.sign()]);
    node.submit_messages(1, &[create_message("~5-a", 2, "a")], Cursor::default());
    let reason = RefusalReason::ProducerExpired { expiry_unix_ms: 6 };
    let refusal = Refusal { first_number: 2, next_number: 2, reason };
    assert_eq!(node.take_events(1), [SessionEvent::Refused(refusal)]);
}

/// Tokens move by transfers and by two handovers. Any position of the log may be a snapshot's.
#[test]
fn o9_snapshots_replay_and_merge_to_the_owners_of_their_position() {
    let fixture = Fixture::with_firms(7, 3);
    let (committee, mut cluster) = (&fixture.committee, Cluster::new(&fixture));
    cluster.run_for(2 * SECOND);
    for number in 1..=6 {
        for (offset, producer) in ["p", "q"].into_iter().enumerate() {
            let node = &mut cluster.nodes[(number as usize + offset) % 3];
            let session = 2 * number + offset as u64;
            node.submit_messages(
                session,
                &[create_message(producer, number, "a")],
                Cursor::default(),
            );
        }
        let absent = if number % 3 == 0 { 2 } else { 6 };
        run_without(&mut cluster, absent, 3 * SECOND);
        cluster.run_for(8 * SECOND);
    }
    let list_snapshots = |node: &Node| {
        let mut state = DurableState::new(committee.clone(), node.id);
        let mut snapshots = Vec::from_iter(node.log.records.iter().map(|record| {
            state.apply(record);
            state.to_snapshot()
        }));
        snapshots.dedup();
        snapshots
    };
    let (log, empty) = (&cluster.nodes[5].log, Snapshot::new(committee));
    assert!(log.list_deliveries().any(|it| log.get_batch(it.batch).header().is_handover()));
    let replay_to =
        |start: &Snapshot, end: &Position| start.advance_to(end, committee, log).unwrap();
    let snapshots = [2, 5].map(|index| list_snapshots(&cluster.nodes[index])).concat();
    let positions = Vec::from_iter(snapshots.iter().map(|it| it.headers.get_position()));
    for (first, position) in snapshots.iter().zip(&positions) {
        assert_eq!(replay_to(&empty, position), *first);
        for (second, other) in snapshots.iter().zip(&positions) {
            assert_eq!(first.clone().merge(second, committee), replay_to(first, other));
        }
        // A liar's release need not be causally closed.
        let mut unclosed = position.clone();
        unclosed[NodeId(0)] = Height(0);
        assert_eq!(replay_to(&replay_to(&empty, &unclosed), position), *first);
    }
}

/// The node has delivered a later transfer of one token than the snapshot has, and lacks that of another.
#[test]
fn o9_skip_keeps_the_later_owner_of_each_token() {
    let fixture = Fixture::with_firms(7, 3);
    let [zero, one] = [0, 1].map(|sender| fixture.create_unnamed_chain(sender, 1, "a").remove(0));
    let transfers = [(&zero, "~0:1-p"), (&one, "~1:1-p")]
        .map(|(parent, name)| fixture.draft_child(parent).sign_transfer(create_token(name), 2));
    let [mut node, mut peer] = [5, 6].map(|id| Node::new(&fixture, id));
    node.receive_certified_batches(&[zero.clone(), transfers[0].clone()]);
    peer.receive_certified_batches(&[zero]);
    peer.receive_certified_batches(&[one, transfers[1].clone()]);
    let (snapshot, position) =
        (peer.replica.durable_state().to_snapshot(), node.replica.durable_state().get_position());
    let skips = snapshot.plan_skips(&position, &position, &fixture.committee, &peer.log).unwrap();
    let records = snapshot.create_skip_records(&skips, &position).unwrap();
    node.replica.handle_answer(node.now, Answer::InstallSnapshot(records));
    node.advance_replica();
    peer.receive_certified_batches(&transfers[..1]);
    for node in node.list_restart_variants() {
        assert_eq!(node.replica.durable_state().owners(), peer.replica.durable_state().owners());
    }
}

#[test]
fn o3_transfer_of_all_tokens_moves_only_those_within_its_causal_past() {
    let fixture = Fixture::with_firms(7, 3);
    let created = fixture.create_chain(0, 1, "a").remove(0);
    let all = fixture.draft_child(&created).sign_transfer(Token::All, 1);
    let late = fixture.draft_child(&all).add_message(create_message("p", 2, "a")).sign();
    let concurrent = fixture.draft_first(2).sign_transfer(Token::NodeNamespace(NodeId(2)), 0);
    let mut node = Node::new(&fixture, 6);
    node.receive_certified_batches(&[concurrent]);
    node.receive_batches([&created, &all]);
    assert!(!is_acked(&node, &late));
    node.receive_certificate(&[created, all]);
    assert!(!is_acked(&node, &late));
    for (producer, number, is_expected) in [("p", 2, true), ("q", 1, true), ("~2:1-a", 1, false)] {
        let draft = fixture.draft_first(1).set_dependency(0, 2).set_dependency(2, 1);
        let batch = draft.add_message(create_message(producer, number, "b")).sign();
        assert_eq!(is_acked(&node, &batch), is_expected, "{producer}");
    }
}

#[test]
fn o3_stopping_node_sends_its_queue_and_then_its_tokens() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    cluster.run_for(2 * SECOND);
    cluster.nodes[0].submit_numbers(1, 1..=2, "a");
    cluster.nodes[0].replica.start_drain();
    assert!(cluster.nodes[0].replica.is_draining());
    cluster.run_for(50 * MILLISECOND);
    assert!(!cluster.nodes[0].replica.is_draining());
    assert!(matches!(cluster.nodes[0].take_events(1)[..], [SessionEvent::Certified(_)]));

    cluster.nodes[0].submit_numbers(1, 3..=3, "a");
    cluster.run_for(50 * MILLISECOND);
    assert!(matches!(cluster.nodes[0].take_events(1)[..], [SessionEvent::Refused(_)]));
    cluster.nodes[1].submit_numbers(1, 3..=3, "a");
    run_without(&mut cluster, 0, 50 * MILLISECOND);
    assert!(matches!(cluster.nodes[1].take_events(1)[..], [SessionEvent::Certified(_)]));
}

#[test]
fn o3_stopping_node_without_a_connected_sibling_keeps_its_tokens() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    cluster.run_for(2 * SECOND);
    cluster.nodes[0].replica.handle_disconnected(NodeId(1));
    cluster.nodes[0].replica.start_drain();
    assert!(!cluster.nodes[0].replica.is_draining());
}

/// The node has restarted and stopped again before its first transfer was delivered.
#[test]
fn o3_transfer_of_all_tokens_may_follow_an_undelivered_one() {
    let fixture = Fixture::with_firms(4, 2);
    let first = fixture.draft_first(0).sign_transfer(Token::All, 1);
    let mut node = Node::new(&fixture, 3);
    node.receive_batches([&first]);
    assert!(is_acked(&node, &fixture.draft_child(&first).sign_transfer(Token::All, 1)));
}

#[test]
fn o3_message_requests_no_token_before_its_requirement_is_met() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    cluster.run_for(2 * SECOND);
    let mut message = create_message("p", 1, "a");
    let (firm, producer) = ("firm-1".into(), "q".parse().unwrap());
    message.requires = vec![Requirement { firm, producer, producer_sequence: 1 }].into();
    cluster.nodes[1].submit_messages(1, &[message], Cursor::default());
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.nodes[1].get_member(1).stored_height, Height(0));
    cluster.nodes[2].submit_messages(1, &[create_message("q", 1, "a")], Cursor::default());
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.list_sequences(1), [1; 4]);
}
