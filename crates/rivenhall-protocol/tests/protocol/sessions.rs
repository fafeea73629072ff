//! Publish sessions: receipts, retries (D1), waiting for dependencies (D5) and refusals.

use crate::harness::*;
use crate::tokens::create_token;

/// Node 0, which shares `firm-0` with node 1.
fn create_sender() -> (Fixture, Node) {
    let fixture = Fixture::with_firms(4, 2);
    let node = Node::new(&fixture, 0);
    (fixture, node)
}

fn certify_own_batches(node: &mut Node) {
    node.receive_reports([2, 3], node.list_sent_batches(None).last().unwrap());
}

fn count_sent_messages(node: &Node) -> u32 {
    node.list_sent_batches(None).iter().map(|batch| batch.header.message_count).sum()
}

fn compute_fingerprint(number: u64, payload: &str) -> Digest {
    create_message("p", number, payload).compute_fingerprint("firm-0")
}

fn create_refusal(first_number: u64, next_number: u64, reason: RefusalReason) -> [SessionEvent; 1] {
    [SessionEvent::Refused(Refusal { first_number, next_number, reason })]
}

/// The receipts of the given producer numbers and sequences of chain 0, with the payload `a`.
fn create_receipts(entries: &[(u64, u64)]) -> SessionEvent {
    let create_receipt = |&(number, sequence)| Receipt {
        id: MessageId { sender: NodeId(0), sequence: Sequence(sequence) },
        producer_sequence: number,
        fingerprint: compute_fingerprint(number, "a"),
        duplicate: false,
    };
    SessionEvent::Certified(entries.iter().map(create_receipt).collect())
}

fn create_comparison(numbers: &[u64], payload: &str, next_number: u64) -> SessionEvent {
    let fingerprints = numbers.iter().map(|&number| compute_fingerprint(number, payload)).collect();
    SessionEvent::Compare(Comparison {
        producer: "p".parse().unwrap(),
        first_number: numbers[0],
        fingerprints,
        next_number,
    })
}

#[test]
fn receipts_follow_delivery_in_order_and_name_each_message() {
    let (_, mut node) = create_sender();
    node.submit_numbers(1, 1..=2, "a");
    node.submit_messages(2, &[create_message("q", 1, "a")], Cursor::default());
    node.submit_numbers(1, 3..=3, "a");
    assert_eq!(node.take_events(1), []);
    node.receive_reports([2, 3], &node.list_sent_batches(None)[1]);
    assert_eq!(node.take_events(1), [create_receipts(&[(1, 1), (2, 2)])]);
    certify_own_batches(&mut node);
    assert_eq!(node.take_events(1), [create_receipts(&[(3, 4)])]);
}

#[test]
fn d1_delivered_numbers_are_compared_before_the_session_continues() {
    let (fixture, mut node) = create_sender();
    let mut chain = fixture.create_chain(1, 2, "a");
    chain.push(fixture.draft_child(&chain[1]).sign_transfer(create_token("p"), 0));
    node.receive_certified_batches(&chain);
    for signer in [2, 3] {
        node.receive_frame(signer, &fixture.sign_ack(signer, 0, &[&chain[2]], &[&chain[2]]));
    }
    for mut node in node.list_restart_variants() {
        node.submit_numbers(1, 1..=3, "a");
        node.run_for(Node::PROBE_DURATION);
        assert_eq!(node.take_events(1), [create_comparison(&[1, 2], "a", 3)]);
        assert_eq!(count_sent_messages(&node), 0);
        node.replica.resume_session(SessionId(1));
        node.run_for(10 * MILLISECOND);
        certify_own_batches(&mut node);
        assert_eq!(node.take_events(1), [create_receipts(&[(3, 1)])]);
    }
}

#[test]
fn d1_retry_of_an_undelivered_number_is_neither_sent_again_nor_refused() {
    let (_, mut node) = create_sender();
    node.submit_numbers(1, 1..=1, "a");
    for mut node in node.list_drained_variants() {
        node.submit_numbers(2, 1..=1, "other");
        node.run_for(2 * Node::DEPENDENCY_TIMEOUT);
        assert_eq!((node.take_events(2), count_sent_messages(&node)), (vec![], 1));
        certify_own_batches(&mut node);
        node.run_for(Node::PROBE_DURATION);
        assert_eq!(node.take_events(2), [create_comparison(&[1], "other", 2)]);
    }
}

/// The log may lack later numbers, so a client must not continue after the highest one in it.
#[test]
fn s2_comparison_names_no_next_number_before_the_disk_check_has_passed() {
    let mut node = Node::new(&Fixture::new(), 0);
    node.submit_numbers(1, 1..=1, "a");
    certify_own_batches(&mut node);
    node.replica.start_drain();
    node.advance_replica();
    node.restore_disk(usize::MAX, false);
    node.submit_numbers(2, 1..=1, "a");
    assert_eq!(node.take_events(2), [create_comparison(&[1], "a", Comparison::UNCONFIRMED_NUMBER)]);
    node.pass_disk_check();
    node.submit_numbers(3, 1..=1, "a");
    assert_eq!(node.take_events(3), [create_comparison(&[1], "a", 2)]);
}

#[test]
fn d1_sessions_that_race_for_one_batch_use_each_number_once() {
    let (_, mut node) = create_sender();
    node.queue_messages(1, &[create_message("p", 1, "a")], Cursor::default());
    node.submit_numbers(2, 1..=1, "a");
    certify_own_batches(&mut node);
    assert_eq!(node.take_events(1), [create_receipts(&[(1, 1)])]);
    node.run_for(Node::PROBE_DURATION);
    assert_eq!(node.take_events(2), [create_comparison(&[1], "a", 2)]);
}

/// Sending number 2 after its copy is delivered would break O2, and stall this node's chain.
#[test]
fn d1_number_is_checked_again_when_its_batch_is_built() {
    let fixture = Fixture::with_limits(4, 2, Limits { window_batches: 1, ..Limits::default() });
    let mut node = Node::new(&fixture, 0);
    node.submit_numbers(1, 1..=1, "a");
    node.submit_numbers(1, 2..=2, "a");
    node.receive_certified_batches(&fixture.create_chain(1, 2, "a"));
    certify_own_batches(&mut node);
    node.run_for(Node::PROBE_DURATION);
    assert_eq!(node.take_events(1), [create_receipts(&[(1, 1)]), create_comparison(&[2], "a", 3)]);
    assert_eq!(count_sent_messages(&node), 1);
}

#[test]
fn d5_message_waits_for_after_and_requires_until_its_timeout() {
    let (id, requirement): (MessageId, Requirement) =
        ("2:1".parse().unwrap(), "firm-1/p/1".parse().unwrap());
    let independent = create_message("q", 1, "a");
    let requiring = Message { requires: vec![requirement.clone()].into(), ..independent.clone() };
    for (message, after, reason) in [
        (independent, Cursor::from_iter([id]), RefusalReason::MissingMessage(id)),
        (requiring, Cursor::default(), RefusalReason::MissingRequirement(requirement)),
    ] {
        let (fixture, mut node) = create_sender();
        let dependency = fixture.create_chain(2, 1, "a");
        node.receive_batches(&dependency);
        node.submit_messages(1, &[message], after);
        node.submit_messages(2, &[create_message("unrelated", 1, "a")], Cursor::default());
        node.run_for(Node::DEPENDENCY_TIMEOUT - SECOND);
        assert_eq!((node.take_events(1), count_sent_messages(&node)), (vec![], 1));

        let mut timed_out = node.clone();
        node.receive_certificate(&dependency);
        assert_eq!(node.list_sent_batches(None)[1].header.dependencies[NodeId(2)], Height(1));

        timed_out.run_for(2 * SECOND);
        assert_eq!(timed_out.take_events(1), create_refusal(1, 1, reason));
        timed_out.receive_certificate(&dependency);
        assert_eq!(count_sent_messages(&timed_out), 1);
    }
}

/// The acked predecessor may have a receipt, so no refusal may name its number as free.
#[test]
fn o8_message_waits_for_an_acked_predecessor_and_its_token() {
    let fixture = Fixture::with_firms(4, 2);
    let (mut node, mut chain) = (Node::new(&fixture, 1), fixture.create_chain(0, 1, "a"));
    chain.push(fixture.draft_child(&chain[0]).sign_transfer(create_token("p"), 1));
    node.receive_batches(&chain);
    node.submit_numbers(1, 2..=2, "a");
    node.run_for(SECOND);
    assert_eq!((node.take_events(1), count_sent_messages(&node)), (vec![], 0));

    let mut timed_out = node.clone();
    node.receive_certificate(&chain);
    assert_eq!(count_sent_messages(&node), 1);

    timed_out.run_for(2 * SECOND);
    assert_eq!(timed_out.take_events(1), create_refusal(2, 2, RefusalReason::NumberUnconfirmed));
    timed_out.receive_certificate(&chain);
    assert_eq!(count_sent_messages(&timed_out), 0);
}

/// No peer answers its probes, so a sibling may have taken the chain over and continued the producer.
#[test]
fn o8_node_names_no_next_number_without_a_fresh_probe() {
    let (_, mut node) = create_sender();
    node.submit_numbers(1, 1..=1, "a");
    certify_own_batches(&mut node);
    node.run_for(Node::PROBE_DURATION);
    node.has_scripted_checks = false;
    node.submit_numbers(2, 1..=1, "b");
    node.submit_numbers(3, 3..=3, "b");
    node.run_for(Node::DEPENDENCY_TIMEOUT + 3 * SECOND);
    assert_eq!(node.take_events(2), [create_comparison(&[1], "b", Comparison::UNCONFIRMED_NUMBER)]);
    assert_eq!(node.take_events(3), create_refusal(3, 2, RefusalReason::NumberUnconfirmed));
}

#[test]
fn d5_message_may_require_an_earlier_message_of_its_producer_but_not_itself() {
    let (_, mut node) = create_sender();
    let create_requiring = |number, text: &str| Message {
        requires: vec![text.parse().unwrap()].into(),
        ..create_message("p", number, "a")
    };
    let messages = [
        create_message("p", 1, "a"),
        create_requiring(2, "firm-0/p/1"),
        create_requiring(3, "firm-0/p/3"),
    ];
    node.submit_messages(1, &messages, Cursor::default());
    assert_eq!(count_sent_messages(&node), 2);
}

#[test]
fn refusal_consumes_no_number_and_covers_the_rest_of_the_session() {
    let (_, mut node) = create_sender();
    node.submit_numbers(1, 1..=1, "a");
    node.replica.handle_disconnected(NodeId(1));
    node.replica.handle_disconnected(NodeId(2));
    node.submit_numbers(1, 2..=3, "refused");
    assert_eq!(
        node.take_events(1),
        create_refusal(2, 2, RefusalReason::NoQuorum { reachable_count: 2, quorum: 3 })
    );

    node.replica.handle_connected(NodeId(2));
    node.submit_numbers(2, 2..=3, "a");
    node.submit_numbers(1, 4..=4, "refused");
    certify_own_batches(&mut node);
    assert_eq!(node.take_events(1), [create_receipts(&[(1, 1)])]);
    assert_eq!(node.take_events(2), [create_receipts(&[(2, 2), (3, 3)])]);
    assert_eq!(count_sent_messages(&node), 3);
}

#[test]
fn full_disk_refuses_publishes() {
    let (_, mut node) = create_sender();
    node.replica.handle_disk_full(true);
    node.submit_numbers(1, 1..=1, "a");
    assert_eq!(
        node.take_events(1),
        create_refusal(1, 1, RefusalReason::DiskFull { holders: Vec::new() })
    );
}

#[test]
fn full_queue_refuses_only_the_overflow() {
    let settings = Settings { max_queued_bytes: 1, ..Settings::default() };
    let mut node = Node::with_settings(&Fixture::new(), 0, settings);
    node.queue_messages(1, &[create_message("p", 1, "a")], Cursor::default());
    node.submit_numbers(1, 2..=3, "a");
    assert_eq!(node.take_events(1), create_refusal(2, 2, RefusalReason::Overloaded));
    assert_eq!(
        (count_sent_messages(&node), node.replica.status_view().get_status().queued_bytes),
        (1, 0)
    );
}

#[test]
fn stalled_window_refuses_after_a_timeout() {
    let mut node = Node::new(&Fixture::with_window(1), 0);
    node.submit_numbers(1, 1..=1, "a");
    node.submit_numbers(1, 2..=2, "a");
    node.run_for(SECOND);
    assert_eq!(node.take_events(1), []);
    node.run_for(5 * SECOND);
    assert_eq!(node.take_events(1), create_refusal(2, 2, RefusalReason::Overloaded));
}

#[test]
fn closed_session_drops_queued_messages_but_not_sent_ones() {
    let mut node = Node::new(&Fixture::with_window(1), 0);
    node.submit_numbers(1, 1..=2, "sent");
    node.submit_numbers(1, 3..=4, "queued");
    node.replica.close_session(SessionId(1));
    certify_own_batches(&mut node);
    assert_eq!((node.list_delivered(), node.take_events(1)), (vec![(0, 1)], vec![]));
    assert_eq!(
        (count_sent_messages(&node), node.replica.status_view().get_status().queued_bytes),
        (2, 0)
    );
}

#[test]
fn d5_message_without_an_acked_predecessor_is_refused_with_the_next_free_number() {
    let (fixture, mut node) = create_sender();
    let chain = fixture.create_chain(1, 1, "a");
    node.receive_certified_batches(&chain);
    node.receive_reports([2, 3], &chain[0]);
    node.submit_numbers(1, 3..=3, "a");
    node.run_for(Node::DEPENDENCY_TIMEOUT - SECOND);
    assert_eq!(node.take_events(1), []);
    node.run_for(2 * SECOND);
    assert_eq!(node.take_events(1), create_refusal(3, 2, RefusalReason::SequenceGap));
    assert_eq!(count_sent_messages(&node), 0);
}

/// The peers have acked the batch, and its sender has lost those acks.
#[test]
fn d1_retry_of_an_undelivered_number_is_compared_after_a_power_loss() {
    for restart in Restart::ALL {
        let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
        cluster.run_for(2 * SECOND);
        cluster.nodes[0].submit_numbers(1, 1..=1, "a");
        cluster.run_with_links(50 * MILLISECOND, |_, destination| destination != 0);
        assert_eq!(cluster.list_sequences(0)[0], 0);
        cluster.nodes[0].write_checkpoint();
        cluster.nodes[0].restart_replica(restart);
        // B12: until its chain is open again, the node cannot tell what becomes of the number.
        cluster.nodes[0].submit_numbers(2, 1..=1, "other");
        let events = cluster.nodes[0].take_events(2);
        let is_retryable = |it: &Refusal| matches!(it.reason, RefusalReason::Recovering(_));
        assert!(
            matches!(&events[..], [SessionEvent::Refused(it)] if is_retryable(it)),
            "{events:?}"
        );
        cluster.run_for(10 * SECOND);
        cluster.nodes[0].submit_numbers(3, 1..=1, "other");
        cluster.run_for(SECOND);
        assert_eq!(cluster.nodes[0].take_events(3), [create_comparison(&[1], "other", 2)]);
        assert_eq!(cluster.list_sequences(0), [1; 4]);
    }
}
