//! How a node shares its window and its log between clients, sessions and chains.

use std::ops::RangeInclusive;

use crate::harness::*;

const FLOODER: ClientId = ClientId(1);
const LARGE_BYTES: usize = 60_000;

/// Node 0. A batch holds one large payload, and the window 16.
fn create_sender() -> Node {
    let (max_payload_bytes, max_batch_bytes, window_bytes) = (LARGE_BYTES, 100_000, 970_000);
    let limits = Limits { max_payload_bytes, max_batch_bytes, window_bytes, ..Limits::default() };
    Node::new(&Fixture::with_limits(4, 1, limits), 0)
}

/// Each session has its own producer, named after it.
fn queue_payloads(
    node: &mut Node,
    client: ClientId,
    session: u64,
    numbers: RangeInclusive<u64>,
    payload_bytes: usize,
) {
    let committee = node.replica.durable_state().committee().clone();
    let (producer, after) = (session.to_string().parse().unwrap(), Cursor::default());
    let mut builder =
        SubmissionBuilder::new(&committee, node.id, producer, *numbers.start(), after, SECOND)
            .unwrap();
    numbers.for_each(|_| builder.push("orders", Vec::new(), &vec![0; payload_bytes]).unwrap());
    node.replica
        .handle_submission(SessionId(session), builder.finish().unwrap().with_client(client));
}

fn has_receipt_for_sent_batches(node: &mut Node, session: u64) -> bool {
    node.receive_reports([2, 3], node.list_sent_batches(None).last().unwrap());
    matches!(node.take_events(session)[..], [SessionEvent::Certified(_), ..])
}

#[test]
fn client_is_admitted_at_once_while_another_floods_through_many_sessions() {
    let mut node = create_sender();
    (1..=40).for_each(|session| queue_payloads(&mut node, FLOODER, session, 1..=1, LARGE_BYTES));
    node.run_for(2 * MILLISECOND);
    queue_payloads(&mut node, ClientId(2), 0, 1..=1, LARGE_BYTES);
    node.run_for(2 * MILLISECOND);
    assert!(has_receipt_for_sent_batches(&mut node.clone(), 0));

    node.run_for(3 * SECOND);
    let refusal = Refusal { first_number: 1, next_number: 1, reason: RefusalReason::Overloaded };
    assert_eq!(node.take_events(40), [SessionEvent::Refused(refusal)]);
}

#[test]
fn short_queue_overtakes_the_long_queues_of_its_client_and_none_starves() {
    let mut node = create_sender();
    (1..=30).for_each(|session| queue_payloads(&mut node, FLOODER, session, 1..=3, LARGE_BYTES));
    node.run_for(2 * MILLISECOND);
    assert!(!has_receipt_for_sent_batches(&mut node, 30));
    queue_payloads(&mut node, FLOODER, 0, 1..=1, 100);
    assert!(has_receipt_for_sent_batches(&mut node, 30));
    // Every session has had one turn, and the short queue is in the very next batch.
    node.receive_reports([2, 3], &node.list_sent_batches(None)[30]);
    assert_eq!(node.take_events(0).len(), 1);
}

#[test]
fn session_that_waits_for_a_dependency_sets_no_timer_before_its_timeout() {
    let mut node = Node::new(&Fixture::new(), 0);
    let after = Cursor::from_iter(["1:1".parse::<MessageId>().unwrap()]);
    let mut idle_node = node.clone();
    node.queue_messages(1, &[create_message("p", 1, "a")], after);
    node.run_for(SECOND);
    idle_node.run_for(SECOND);
    assert_eq!(node.replica.poll_timeout(), idle_node.replica.poll_timeout());

    node.replica.handle_disconnected(NodeId(1));
    node.replica.handle_disconnected(NodeId(2));
    node.run_for(2 * MILLISECOND);
    let reason = RefusalReason::NoQuorum { reachable_count: 2, quorum: 3 };
    let refusal = Refusal { first_number: 1, next_number: 1, reason };
    assert_eq!(node.take_events(1), [SessionEvent::Refused(refusal)]);
}

#[test]
fn d5_waiting_session_wakes_when_its_requirement_enters_the_own_chain() {
    let mut node = Node::new(&Fixture::new(), 0);
    let requires = vec!["firm-0/p/2".parse().unwrap()].into();
    node.submit_messages(
        1,
        &[Message { requires, ..create_message("q", 1, "a") }],
        Cursor::default(),
    );
    node.submit_numbers(2, 1..=2, "a");
    assert!(has_receipt_for_sent_batches(&mut node, 1));
}

#[test]
fn overflow_is_refused_after_the_queued_messages_are_admitted() {
    let mut node = Node::new(&Fixture::with_window(1), 0);
    node.submit_numbers(1, 1..=1, "a");
    node.submit_numbers(1, 2..=2, "a");
    node.replica.handle_overflow(SessionId(1), "p".parse().unwrap(), 3);
    node.run_for(SECOND);
    assert_eq!(node.take_events(1), []);
    node.receive_reports([2, 3], &node.list_sent_batches(None)[0]);
    let refusal = Refusal { first_number: 3, next_number: 3, reason: RefusalReason::Overloaded };
    assert_eq!(node.take_events(1)[1..], [SessionEvent::Refused(refusal)]);
}

#[test]
fn own_chain_leaves_most_of_a_slow_log_to_the_other_chains() {
    let mut node = Node::new(&Fixture::new(), 0);
    node.is_disk_stalled = true;
    queue_payloads(&mut node, FLOODER, 1, 1..=12, 1 << 20);
    node.run_for(10 * MILLISECOND);
    assert_eq!(node.get_member(0).stored_height, Height(8));
    assert!(node.replica.is_log_busy() && !node.replica.is_backlogged());
    node.resume_disk();
    assert_eq!(node.get_member(0).stored_height, Height(12));
}

#[test]
fn b5_no_ack_is_lost_while_the_senders_disk_is_slow() {
    let mut node = Node::new(&Fixture::new(), 0);
    (1..=20).for_each(|number| node.submit_numbers(1, number..=number, "a"));
    node.is_disk_stalled = true;
    for batch in node.list_sent_batches(None) {
        node.receive_reports([2, 3], &batch);
    }
    node.run_for(30 * SECOND);
    assert_eq!(node.take_events(1), []);
    node.resume_disk();
    assert_eq!(node.take_events(1).len(), 20);
}
