//! D6 and D7. Nodes 0 and 1 form a firm, and both publish for the producer `p`.

use std::time::Duration;

use rivenhall_protocol::CheckKind;

use crate::harness::*;

/// Longer than any exchange without a timeout, and shorter than a lease's renewal interval.
const STEP: Duration = Duration::from_millis(50);

fn create_cluster() -> Cluster {
    Cluster::new(&Fixture::with_firms(7, 2))
}

/// Node 0 gets nothing but number checks, and nothing from `absent`.
fn run_with_lag(cluster: &mut Cluster, absent: usize, duration: Duration) {
    cluster.run_with_network(duration, |source, destination, message| {
        let is_received = destination != 0 || matches!(message, PeerMessage::NumberCheck(_));
        (is_received && source != absent).then_some(MILLISECOND)
    });
}

fn has_receipt(node: &mut Node, session: u64) -> bool {
    matches!(node.take_events(session)[..], [SessionEvent::Certified(_)])
}

fn assert_unconfirmed(node: &mut Node, session: u64, number: u64) {
    let reason = RefusalReason::NumberUnconfirmed;
    let refusal = Refusal { first_number: number, next_number: number, reason };
    assert_eq!(node.take_events(session), [SessionEvent::Refused(refusal)]);
}

fn create_request(kind: CheckKind) -> NumberCheck {
    let producers = vec![(SessionId(1), "p".parse::<ProducerName>().unwrap().to_key())];
    NumberCheck::Request {
        round: CheckRound::default(),
        kind,
        producers,
        incarnation: Incarnation(0),
    }
}

/// Submits number 1 on a new session after each refusal, as a client does.
struct RetryingClient {
    node_index: usize,
    session: u64,
    outcome: Option<SessionEvent>,
}

impl RetryingClient {
    fn new(node_index: usize) -> Self {
        Self { node_index, session: 0, outcome: None }
    }

    fn advance(&mut self, cluster: &mut Cluster) {
        let node = &mut cluster.nodes[self.node_index];
        match node.take_events(self.session).pop() {
            None if self.session > 0 => {}
            None
            | Some(SessionEvent::Refused(Refusal {
                reason: RefusalReason::NumberUnconfirmed,
                ..
            })) => {
                node.replica.close_session(SessionId(self.session));
                self.session += 1;
                node.submit_numbers(self.session, 1..=1, &self.node_index.to_string());
            }
            Some(SessionEvent::Refused(refusal)) => panic!("unexpected {refusal:?}"),
            outcome => self.outcome = outcome,
        }
    }
}

/// The other nodes notice that node 0 is cut off, and it does not.
fn disconnect_first_node(cluster: &mut Cluster) {
    cluster.nodes[1..].iter_mut().for_each(|node| node.replica.handle_disconnected(NodeId(0)));
}

/// Session 1 of node 0 has sent number 1, and holds a lease.
fn create_leased_cluster() -> Cluster {
    let mut cluster = create_cluster();
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_for(STEP);
    assert!(has_receipt(&mut cluster.nodes[0], 1));
    cluster
}

#[test]
fn d6_lagging_node_never_sends_a_number_that_has_a_receipt() {
    for absent in [1, 6] {
        let mut cluster = create_cluster();
        cluster.nodes[1].submit_numbers(1, 1..=3, "a");
        run_without(&mut cluster, 0, STEP);
        assert!(has_receipt(&mut cluster.nodes[1], 1));

        cluster.nodes[0].submit_numbers(1, 1..=2, "other");
        run_with_lag(&mut cluster, absent, 3 * SECOND);
        assert_unconfirmed(&mut cluster.nodes[0], 1, 1);

        run_with_lag(&mut cluster, absent, SECOND);
        cluster.nodes[0].submit_numbers(2, 1..=2, "other");
        run_without(&mut cluster, absent, 2 * SECOND);
        assert!(matches!(cluster.nodes[0].take_events(2)[..], [SessionEvent::Compare(_)]));
        assert_eq!(cluster.list_sequences(0), [0; 7]);
    }
}

#[test]
fn d6_lag_on_other_producers_delays_nothing() {
    let mut cluster = create_cluster();
    cluster.nodes[1].submit_messages(1, &[create_message("q", 1, "a")], Cursor::default());
    run_without(&mut cluster, 0, STEP);
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    run_with_lag(&mut cluster, 1, STEP);
    assert_eq!(cluster.list_sequences(0)[2..], [1; 5]);
}

#[test]
fn d6_false_and_stale_responses_neither_pass_nor_block_a_check() {
    let mut node = create_cluster().nodes.swap_remove(0);
    node.submit_messages(2, &[create_message("q", 1, "a")], Cursor::default());
    node.submit_numbers(1, 1..=1, "a");
    let mut count_batches_after = |peer, nonce, index, number| {
        let (round, numbers) = (CheckRound { nonce, index }, vec![(SessionId(1), number)]);
        node.receive_frame(
            peer,
            &PeerMessage::NumberCheck(NumberCheck::Response { round, numbers }),
        );
        node.list_sent_batches(None).len()
    };
    // From before this start, and from before this session.
    assert_eq!([count_batches_after(1, 9, 1, 0), count_batches_after(1, 0, 0, 0)], [0, 0]);
    for (peer, number) in [(1, u64::MAX), (2, 1), (3, 0), (3, 0), (4, 0), (5, 0)] {
        assert_eq!(count_batches_after(peer, 0, 1, number), 0);
    }
    assert_eq!(count_batches_after(6, 0, 1, 0), 1);
}

#[test]
fn d6_node_that_may_have_lost_acks_answers_no_check() {
    let mut node = create_cluster().nodes.swap_remove(2);
    node.restore_disk(0, true);
    let request = create_request(CheckKind::Reserve);
    node.receive_frame(0, &PeerMessage::NumberCheck(request));
    assert!(!node.sent.iter().any(|(_, message)| matches!(message, PeerMessage::NumberCheck(_))));
}

#[test]
fn d6_uncertified_batch_of_a_dead_sibling_is_completed_or_ignored() {
    let fixture = Fixture::with_firms(7, 2);
    let [batch, fork] = ["a", "b"].map(|payload| fixture.create_chain(1, 1, payload));
    for (holders, fork_holders, is_completed) in [
        (&[0][..], &[][..], true),
        (&[2, 3, 4], &[], true),
        (&[2], &[], false),
        (&[0, 2, 3], &[4, 5, 6], false),
    ] {
        let mut cluster = Cluster::new(&fixture);
        holders.iter().for_each(|&index: &usize| cluster.nodes[index].receive_batches(&batch));
        fork_holders.iter().for_each(|&index: &usize| cluster.nodes[index].receive_batches(&fork));
        cluster.nodes[0].submit_numbers(1, 1..=1, "a");
        run_without(&mut cluster, 1, 2 * SECOND);
        match cluster.nodes[0].take_events(1)[..] {
            [SessionEvent::Compare(_)] if is_completed => {}
            [SessionEvent::Certified(_)] if !is_completed => {}
            ref events => panic!("{events:?} with holders {holders:?}"),
        }
    }
}

#[test]
fn d6_open_session_waits_for_no_check_even_when_its_sibling_fails() {
    let mut cluster = create_leased_cluster();
    for number in 2..60 {
        cluster.run_with_network(2 * STEP, |source, destination, message| {
            let is_renewal = source == 0 && matches!(message, PeerMessage::NumberCheck(_));
            assert!(!is_renewal || destination == 1 || number >= 30, "a renewal was broadcast");
            (source != 1 || number < 30).then_some(150 * MILLISECOND)
        });
        cluster.nodes[0].submit_numbers(1, number..=number, "a");
        assert_eq!(cluster.nodes[0].get_member(0).stored_height, Height(number));
    }
}

/// Like `run_without`, and no peer learns of a takeover (O5), which would end the lease early.
fn run_without_takeover(cluster: &mut Cluster, absent: usize, duration: Duration) {
    cluster.run_with_network(duration, |source, destination, message| {
        let is_lost =
            [source, destination].contains(&absent) || matches!(message, PeerMessage::Recovery(_));
        (!is_lost).then_some(MILLISECOND)
    });
}

#[test]
fn d7_receipt_waits_for_the_lease_of_a_sibling_that_is_cut_off() {
    for is_silent in [true, false] {
        let mut cluster = create_leased_cluster();
        if !is_silent {
            disconnect_first_node(&mut cluster);
        }
        cluster.nodes[1].submit_numbers(1, 2..=2, "a");
        run_without_takeover(&mut cluster, 0, SECOND);
        assert_eq!(cluster.list_sequences(1), [0; 7], "number 2 was sent during the lease");
        assert!(cluster.nodes[1].take_events(1).is_empty());
        run_without_takeover(&mut cluster, 0, SECOND - STEP);
        assert!(has_receipt(&mut cluster.nodes[1], 1));

        cluster.nodes[0].submit_numbers(1, 2..=2, "other");
        run_with_lag(&mut cluster, 1, 3 * SECOND);
        assert_unconfirmed(&mut cluster.nodes[0], 1, 2);
    }
}

#[test]
fn d7_receipt_for_a_liars_message_waits_for_the_lease_of_a_sibling_that_is_cut_off() {
    let fixture = Fixture::with_firms(7, 3);
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_for(STEP);
    // Node 2 sends without a reservation, because it gets false responses.
    cluster.nodes[2].has_scripted_checks = true;
    cluster.nodes[2].submit_numbers(1, 2..=2, "a");
    run_without(&mut cluster, 0, STEP);
    assert_eq!(cluster.list_sequences(2)[1..], [1; 6]);
    // A retry would get the original receipt.
    cluster.nodes[1].submit_numbers(1, 2..=2, "a");
    run_without(&mut cluster, 0, SECOND - 2 * STEP);
    assert!(cluster.nodes[1].take_events(1).is_empty());
    run_without(&mut cluster, 0, 3 * STEP);
    assert!(matches!(cluster.nodes[1].take_events(1)[..], [SessionEvent::Compare(_)]));
}

#[test]
fn d7_ack_of_the_sibling_ends_its_lease_and_releases_the_receipt() {
    let mut cluster = create_leased_cluster();
    cluster.nodes[1].submit_numbers(1, 2..=2, "a");
    cluster.run_with_links(STEP, |source, destination| destination != 0 || source == 1);
    assert!(has_receipt(&mut cluster.nodes[1], 1));
    assert_eq!(cluster.list_sequences(1)[0], 0);

    cluster.nodes[0].submit_numbers(1, 2..=2, "other");
    cluster.run_for(SECOND);
    assert!(matches!(cluster.nodes[0].take_events(1)[..], [SessionEvent::Compare(_)]));
}

/// Session 1 of node 0 holds a lease, and has sent the predecessor of `number`. Node 1 gets
/// `first_number..=number`, and gets them again after a temporary refusal.
fn assert_lease_ends_before_receipt(mut cluster: Cluster, first_number: u64, number: u64) {
    let (deadline, mut session) = (cluster.nodes[1].now + 3 * SECOND, 2);
    cluster.nodes[1].submit_numbers(session, first_number..=number, "a");
    loop {
        match cluster.nodes[1].take_events(session)[..] {
            [SessionEvent::Certified(_)] => break,
            [SessionEvent::Refused(Refusal { reason: RefusalReason::NumberUnconfirmed, .. })] => {
                session += 1;
                cluster.nodes[1].submit_numbers(session, first_number..=number, "a");
            }
            [] => {}
            ref events => panic!("unexpected {events:?}"),
        }
        assert!(cluster.nodes[1].now < deadline, "number {number} has no receipt");
        run_without_takeover(&mut cluster, 0, STEP);
    }
    let height = cluster.nodes[0].get_member(0).stored_height;
    cluster.nodes[0].submit_numbers(1, number..=number, "other");
    assert_eq!(cluster.nodes[0].get_member(0).stored_height, height);
}

#[test]
fn d7_receipt_of_a_later_number_on_another_session_waits_for_the_lease() {
    let mut cluster = create_leased_cluster();
    disconnect_first_node(&mut cluster);
    cluster.nodes[..2].iter_mut().for_each(|node| node.submit_numbers(1, 2..=2, "a"));
    while cluster.list_sequences(1)[1] == 0 {
        assert!(cluster.nodes[1].now < 3 * SECOND, "number 2 is not delivered");
        run_without_takeover(&mut cluster, 0, STEP);
    }
    cluster.nodes[1].replica.close_session(SessionId(1));
    assert_lease_ends_before_receipt(cluster, 3, 3);
}

#[test]
fn d7_receipt_waits_for_a_lease_whose_first_message_is_still_in_flight() {
    for has_restarted in [false, true] {
        let mut cluster = create_cluster();
        cluster.nodes[1].submit_messages(9, &[create_message("q", 1, "a")], Cursor::default());
        cluster.run_for(STEP);
        cluster.nodes[0].submit_numbers(1, 1..=1, "a");
        cluster.run_with_network(STEP, |source, destination, message| {
            let is_check = matches!(message, PeerMessage::NumberCheck(_));
            (is_check && source.max(destination) == 1).then_some(MILLISECOND)
        });
        assert_eq!(cluster.nodes[0].get_member(0).stored_height, Height(1));
        if has_restarted {
            cluster.nodes[1].restart_replica(Restart::Replay);
        }
        disconnect_first_node(&mut cluster);
        assert_lease_ends_before_receipt(cluster, 1, 2);
    }
}

/// Node 0 has signed number 1 under a yield of node 1, and no peer has received that batch.
fn create_cluster_with_delayed_batch() -> Cluster {
    let mut cluster = create_cluster();
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_with_network(STEP, |_, _, message| {
        matches!(message, PeerMessage::NumberCheck(_)).then_some(MILLISECOND)
    });
    assert_eq!(cluster.nodes[0].get_member(0).stored_height, Height(1));
    cluster
}

#[test]
fn d6_yield_lasts_while_the_batch_of_the_sibling_is_arriving() {
    for has_responses in [false, true] {
        let (mut cluster, mut client) =
            (create_cluster_with_delayed_batch(), RetryingClient::new(1));
        for step in 0..160 {
            if !has_responses {
                let node = &mut cluster.nodes[1];
                node.replica.handle_late_input(node.now, NodeId(0));
            }
            if has_responses || step >= 80 {
                client.advance(&mut cluster);
            }
            cluster.run_with_network(STEP, |source, _, message| {
                let is_response = matches!(
                    message,
                    PeerMessage::NumberCheck(
                        NumberCheck::Response { .. } | NumberCheck::Denied { .. }
                    )
                );
                (source != 0 || (has_responses && is_response)).then_some(MILLISECOND)
            });
        }
        cluster.run_for(10 * SECOND);
        let sequences = [0, 1].map(|chain| cluster.list_sequences(chain));
        assert_eq!(sequences, [[1; 7], [0; 7]], "has_responses = {has_responses}");
    }
}

#[test]
fn d6_sibling_whose_input_is_always_late_blocks_no_producer() {
    for request_interval_steps in [5, 160, 600] {
        let (mut cluster, mut client) = (create_cluster(), RetryingClient::new(1));
        for step in 0..600 {
            let node = &mut cluster.nodes[1];
            node.replica.handle_late_input(node.now, NodeId(0));
            if step % request_interval_steps == 0 {
                node.handle_frame(0, &PeerMessage::NumberCheck(create_request(CheckKind::Retry)));
            }
            if client.outcome.is_none() {
                client.advance(&mut cluster);
            }
            run_without(&mut cluster, 0, STEP);
        }
        assert!(matches!(client.outcome, Some(SessionEvent::Certified(_))), "{:?}", client.outcome);
    }
}

#[test]
fn d6_only_one_of_several_racing_siblings_sends_a_number() {
    for (delay_ms, offset_ms) in [(1, 0), (40, 0), (40, 30), (40, 50), (40, 90), (150, 100)] {
        for order in [[0, 1, 2], [2, 1, 0]] {
            let mut cluster = Cluster::new(&Fixture::with_firms(7, 3));
            let get_delay = |_, _, _: &PeerMessage| Some(delay_ms * MILLISECOND);
            for index in order {
                cluster.nodes[index].submit_numbers(1, 1..=1, &index.to_string());
                cluster.run_with_network(offset_ms * MILLISECOND, get_delay);
            }
            cluster.run_with_network(3 * SECOND, get_delay);
            let events = order.map(|index| cluster.nodes[index].take_events(1)).concat();
            let comparisons = events.iter().filter(|it| matches!(it, SessionEvent::Compare(_)));
            assert_eq!((events.len(), comparisons.count()), (3, 2), "{events:?}");
            assert_eq!(order.map(|chain| cluster.list_sequences(chain)[6]).iter().sum::<u64>(), 1);
        }
    }
}

#[test]
fn d6_siblings_without_a_usable_link_send_only_one_content() {
    for link_delay in [None, Some(700 * MILLISECOND), Some(3 * SECOND)] {
        for offset_count in [0, 1, 10, 25] {
            for (first, second, clock_error_ms) in [(0, 1, 0), (1, 0, 0), (1, 0, 4_000)] {
                let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
                let now = cluster.nodes[3].now;
                cluster.nodes[3].replica.handle_wall_clock(now, clock_error_ms);
                let mut clients = [first, second].map(RetryingClient::new);
                for step in 0.. {
                    assert!(step < 6_000, "a client has no outcome");
                    let client_count = if step < offset_count { 1 } else { 2 };
                    clients[..client_count].iter_mut().for_each(|it| it.advance(&mut cluster));
                    if clients.iter().all(|client| client.outcome.is_some()) {
                        break;
                    }
                    // Each of the other two nodes is closer to one sibling.
                    cluster.run_with_network(STEP, |source, destination, _| {
                        match (source.max(destination), (source + destination) % 2) {
                            (1, _) => link_delay,
                            (_, 0) => Some(10 * MILLISECOND),
                            _ => Some(90 * MILLISECOND),
                        }
                    });
                }
                cluster.run_for(3 * SECOND);
                let counts = [0, 1].map(|chain| cluster.list_sequences(chain)[2]);
                assert_eq!(counts[0] + counts[1], 1, "{link_delay:?}, offset {offset_count}");
            }
        }
    }
}

#[test]
fn d6_node_that_has_yielded_sends_nothing_during_the_lease_of_its_sibling() {
    for has_restarted in [false, true] {
        let mut cluster = create_leased_cluster();
        // The renewals go only to node 1, so the other nodes' grants expire.
        cluster.run_for(3 * SECOND);
        if has_restarted {
            cluster.nodes[1].restart_replica(Restart::Replay);
        }
        cluster.nodes[1].submit_numbers(1, 2..=2, "other");
        run_without(&mut cluster, 0, 5 * STEP);
        cluster.nodes[0].submit_numbers(1, 2..=2, "a");
        cluster.run_with_links(3 * SECOND, |source, destination| source.max(destination) > 1);
        assert_eq!([0, 1].map(|chain| cluster.list_sequences(chain)[6]), [2, 0]);
    }
}

#[test]
fn d6_clearance_expires_while_its_message_waits_for_a_requirement() {
    let fixture = Fixture::with_firms(7, 2);
    let mut cluster = Cluster::new(&fixture);
    let (firm, producer) = ("firm-3".to_owned(), "q".parse().unwrap());
    let requires = vec![Requirement { firm, producer, producer_sequence: 1 }].into();
    let message = Message { requires, ..create_message("p", 1, "other") };
    cluster.nodes[0].submit_messages(1, &[message], Cursor::default());
    cluster.run_for(STEP);
    let funding = [fixture.draft_first(6).add_message(create_message("q", 1, "a")).sign()];
    run_without(&mut cluster, 0, 2 * SECOND);
    cluster.nodes[1].submit_numbers(1, 1..=1, "a");
    run_without(&mut cluster, 0, 2 * SECOND);
    assert!(has_receipt(&mut cluster.nodes[1], 1));

    cluster.nodes[0].receive_certified_batches(&funding);
    assert_eq!(cluster.list_sequences(6)[0], 1);
    assert_eq!(cluster.nodes[0].get_member(0).stored_height, Height(0));
}

#[test]
fn d6_sibling_that_keeps_checking_and_never_answers_blocks_no_message() {
    // At worst the node's turn ends just before the liar's grant. The liar's turn and its last grant
    // follow, and then the node's next request.
    let (turn, grant, request_interval) = (4 * SECOND, 5 * SECOND / 2, SECOND / 3);
    let max_wait = grant + turn + grant + request_interval + STEP;
    let max_step_count = max_wait.as_millis() / STEP.as_millis();
    for (honest, liar) in [(0, 1), (1, 0)] {
        for start_step in [1, 40, 80, 120] {
            let mut cluster = create_cluster();
            let mut client = RetryingClient::new(honest);
            let request = PeerMessage::NumberCheck(create_request(CheckKind::Retry));
            for step in 0..start_step + max_step_count {
                for index in (0..7).filter(|&index| index != liar) {
                    cluster.nodes[index].handle_frame(liar as u16, &request);
                }
                if step >= start_step {
                    client.advance(&mut cluster);
                }
                run_without(&mut cluster, liar, STEP);
            }
            assert!(matches!(client.outcome, Some(SessionEvent::Certified(_))), "{start_step}");
        }
    }
}

#[test]
fn d6_check_passes_although_a_round_trip_exceeds_the_lease() {
    let mut cluster = create_cluster();
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_with_network(4750 * MILLISECOND, |_, _, _| Some(750 * MILLISECOND));
    assert!(has_receipt(&mut cluster.nodes[0], 1));
}

#[test]
fn d6_lagging_node_names_no_next_number_that_has_a_receipt() {
    let mut cluster = create_leased_cluster();
    cluster.nodes[0].replica.close_session(SessionId(1));
    cluster.nodes[1].submit_numbers(1, 2..=3, "a");
    run_without(&mut cluster, 0, 3 * SECOND);
    assert!(has_receipt(&mut cluster.nodes[1], 1));

    cluster.nodes[0].submit_numbers(2, 1..=1, "other");
    cluster.nodes[0].submit_numbers(3, 4..=4, "a");
    run_with_lag(&mut cluster, 6, Node::DEPENDENCY_TIMEOUT + SECOND);
    let get_next_number = |node: &mut Node, session| match &node.take_events(session)[..] {
        [SessionEvent::Compare(comparison)] => comparison.next_number,
        events => panic!("expected a comparison: {events:?}"),
    };
    assert_eq!(get_next_number(&mut cluster.nodes[0], 2), 0);
    let events = cluster.nodes[0].take_events(3);
    assert!(
        matches!(&events[..], [SessionEvent::Refused(it)] if it.reason == RefusalReason::NumberUnconfirmed)
    );

    cluster.run_for(10 * SECOND);
    cluster.nodes[0].submit_numbers(4, 1..=1, "other");
    cluster.run_for(STEP);
    assert_eq!(get_next_number(&mut cluster.nodes[0], 4), 4);
}

#[test]
fn s2_restarted_node_without_a_quorum_compares_a_retry_and_names_no_next_number() {
    for (nodes_per_firm, is_loss_known) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut cluster = Cluster::new(&Fixture::with_firms(4, nodes_per_firm));
        cluster.nodes[0].submit_numbers(1, 1..=1, "a");
        cluster.run_for(STEP);
        let node = &mut cluster.nodes[0];
        node.restore_disk(usize::MAX, is_loss_known);
        (1..4).for_each(|peer| node.replica.handle_disconnected(NodeId(peer)));
        node.submit_numbers(2, 1..=2, "a");
        node.run_for(2 * SECOND);
        let events = node.take_events(2);
        let [SessionEvent::Compare(comparison)] = &events[..] else { panic!("got {events:?}") };
        assert_eq!(comparison.next_number, Comparison::UNCONFIRMED_NUMBER);
        let conflict =
            RefusalReason::SequenceConflict { producer: comparison.producer.clone(), number: 1 };
        assert_eq!(comparison.to_refusal(1, conflict).reason, RefusalReason::NumberUnconfirmed);

        node.replica.resume_session(SessionId(2));
        node.run_for(STEP);
        let reason = RefusalReason::NoQuorum { reachable_count: 1, quorum: 3 };
        let refusal = Refusal { first_number: 2, next_number: 2, reason };
        assert_eq!(node.take_events(2), [SessionEvent::Refused(refusal)]);
    }
}

#[test]
fn d6_comparison_names_a_next_number_while_a_sibling_keeps_publishing() {
    for (publisher, retrier) in [(0, 1), (1, 0)] {
        let mut cluster = create_cluster();
        for number in 1..150 {
            cluster.nodes[publisher].submit_numbers(1, number..=number, "a");
            if number == 60 {
                cluster.nodes[retrier].submit_numbers(2, 1..=1, "other");
            }
            cluster.run_with_network(10 * MILLISECOND, |_, _, _| Some(20 * MILLISECOND));
        }
        let events = cluster.nodes[retrier].take_events(2);
        assert!(
            matches!(&events[..], [SessionEvent::Compare(it)] if it.next_number > 50),
            "{events:?}"
        );
    }
}

#[test]
fn d6_sibling_that_yields_loses_its_lease() {
    let mut cluster = create_leased_cluster();
    cluster.nodes[0].handle_frame(1, &PeerMessage::NumberCheck(create_request(CheckKind::Reserve)));
    cluster.nodes[0].submit_numbers(1, 2..=2, "a");
    assert_eq!(cluster.nodes[0].get_member(0).stored_height, Height(1));
}

#[test]
fn d6_reservation_is_used_before_it_is_yielded() {
    let mut node = create_cluster().nodes.swap_remove(1);
    node.submit_numbers(1, 1..=1, "a");
    let numbers = vec![(SessionId(1), 0)];
    let response = NumberCheck::Response { round: CheckRound::default(), numbers };
    // Both arrive before the next step.
    for check in [response, create_request(CheckKind::Reserve)] {
        node.replica.handle_message(node.now, NodeId(0), PeerMessage::NumberCheck(check));
    }
    node.run_for(STEP);
    assert_eq!(node.get_member(1).stored_height, Height(1));
}

#[test]
fn d6_only_unexpired_grants_give_a_reservation() {
    let mut node = Cluster::new(&Fixture::with_firms(4, 2)).nodes.swap_remove(0);
    node.submit_numbers(1, 1..=1, "a");
    let grant_round = |node: &mut Node, peer, index| {
        let (round, numbers) = (CheckRound { nonce: 0, index }, vec![(SessionId(1), 0)]);
        let response = NumberCheck::Response { round, numbers };
        node.receive_frame(peer, &PeerMessage::NumberCheck(response));
        node.get_member(0).stored_height
    };
    node.run_for(SECOND + STEP);
    assert_eq!([2, 3].map(|peer| grant_round(&mut node, peer, 0)), [Height(0); 2]);
    assert_eq!([2, 3].map(|peer| grant_round(&mut node, peer, 1)), [Height(0), Height(1)]);
}

/// Every peer has acked number 1 of node 0, and no ack has arrived. Node 0 has then lost its disk,
/// and announced its recovery.
fn create_cluster_with_superseded_batch() -> Cluster {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    let drop_acks = |_, _, message: &PeerMessage| {
        (!matches!(message, PeerMessage::Ack(_))).then_some(MILLISECOND)
    };
    cluster.run_with_network(STEP, drop_acks);
    assert!(cluster.nodes.iter().all(|node| node.get_member(0).acked_height == Height(1)));
    cluster.nodes[0].restore_disk(0, true);
    cluster.run_with_network(3 * SECOND, drop_acks);
    assert!(cluster.nodes.iter().all(|node| node.get_member(0).incarnation > Incarnation(0)));
    cluster
}

#[test]
fn d6_superseded_batch_keeps_its_numbers_until_the_opening() {
    let mut cluster = create_cluster_with_superseded_batch();
    run_without(&mut cluster, 0, 10 * SECOND);
    cluster.nodes[1].submit_numbers(1, 1..=1, "other");
    run_without(&mut cluster, 0, 3 * SECOND);
    assert!(matches!(cluster.nodes[1].take_events(1)[..], [SessionEvent::Compare(_)]));

    cluster.run_for(20 * SECOND);
    assert_eq!([0, 1].map(|chain| cluster.list_sequences(chain)), [[1; 4], [0; 4]]);
}

/// The messages in the chain of `node`, as `PRODUCER/NUMBER/PAYLOAD`.
fn list_own_messages(node: &Node) -> Vec<String> {
    let batches = node.log.records.iter().filter_map(|record| match record {
        Record::Batch(batch) if batch.header().sender == node.id => Some(batch),
        _ => None,
    });
    (batches.flat_map(|batch| batch.messages()))
        .map(|it| format!("{}/{}/{}", it.producer, it.producer_sequence, it.payload.escape_ascii()))
        .collect()
}

#[test]
fn d6_sibling_that_never_opens_its_incarnation_blocks_no_producer() {
    let fixture = Fixture::with_firms(7, 3);
    let requirement = "firm-0/required/1".parse().unwrap();
    let first = (fixture.draft_first(0).add_message(create_message("required", 1, "a")))
        .add_message(create_message("unused", 1, "a"))
        .sign();
    let second = (fixture.draft_child(&first))
        .add_message(Message { requires: vec![requirement].into(), ..create_message("p", 1, "a") })
        .add_message(create_message("unused", 2, "a"))
        .add_message(create_message("p", 2, "a"))
        .sign();
    let third = fixture.draft_child(&second).add_message(create_message("p", 3, "a")).sign();
    let mut cluster = Cluster::new(&fixture);
    for node in &mut cluster.nodes[1..] {
        node.receive_frame(0, &fixture.sign_announcement(0, 1));
        node.receive_batches([&first, &second, &third]);
    }
    cluster.nodes[1].submit_numbers(1, 4..=4, "b");
    run_without(&mut cluster, 0, 3 * SECOND);
    assert!(has_receipt(&mut cluster.nodes[1], 1));
    assert_eq!(list_own_messages(&cluster.nodes[1]), ["p/4/b"]);
    assert_eq!(cluster.list_sequences(0)[1..], [6; 6]);
}

/// Node 0 is absent, and node 1 gets nothing but number checks.
fn run_with_lagging_sibling(cluster: &mut Cluster, duration: Duration) {
    cluster.run_with_network(duration, |source, destination, message| {
        let is_received = destination != 1 || matches!(message, PeerMessage::NumberCheck(_));
        (is_received && source != 0 && destination != 0).then_some(MILLISECOND)
    });
}

/// Node 1 has acked the first `acked_count` of the two returned batches of
/// node 0, and the other peers both. An announcement has superseded them.
fn create_cluster_with_superseded_chain(
    fixture: &Fixture,
    acked_count: usize,
) -> (Cluster, Vec<Batch>) {
    let first = fixture.draft_first(0).add_message(create_message("unused", 1, "a")).sign();
    let second = fixture.draft_child(&first).add_message(create_message("p", 1, "a")).sign();
    let (mut cluster, chain) = (Cluster::new(fixture), vec![first, second]);
    for node in &mut cluster.nodes[1..] {
        node.receive_frame(0, &fixture.sign_announcement(0, 1));
        node.receive_batches(&chain[..if node.id == NodeId(1) { acked_count } else { 2 }]);
    }
    (cluster, chain)
}

#[test]
fn d6_node_that_lacks_a_superseded_batch_sends_no_other_content() {
    let (mut cluster, _) = create_cluster_with_superseded_chain(&Fixture::with_firms(4, 3), 1);
    cluster.nodes[1].submit_numbers(1, 1..=1, "other");
    run_with_lagging_sibling(&mut cluster, 3 * SECOND);
    assert_unconfirmed(&mut cluster.nodes[1], 1, 1);
}

#[test]
fn d6_opening_that_only_the_sibling_receives_blocks_no_producer() {
    let fixture = Fixture::with_firms(4, 2);
    let (mut cluster, chain) = create_cluster_with_superseded_chain(&fixture, 2);
    // Node 1 drops the second batch, but cannot store and forward an opening with an unknown parent.
    let opening = fixture.create_opening(1, &chain[0], [&chain[0]; 3]);
    cluster.nodes[1]
        .receive_frame(0, &fixture.sign_opening(&opening, &fixture.draft_first(0).sign()));
    // Its handover has to cover that batch, which the peers report.
    run_without(&mut cluster, 0, 8 * SECOND);
    cluster.nodes[1].submit_numbers(1, 2..=2, "b");
    run_without(&mut cluster, 0, SECOND);
    assert!(has_receipt(&mut cluster.nodes[1], 1));
    assert_eq!(cluster.list_sequences(0)[1..], [2; 3]);
}

#[test]
fn d6_lagging_node_sends_no_superseded_content_under_a_number_that_has_a_receipt() {
    for has_acked_original in [false, true] {
        let fixture = Fixture::with_firms(7, 3);
        let mut cluster = Cluster::new(&fixture);
        cluster.nodes[2].submit_numbers(1, 1..=1, "other");
        cluster.run_with_links(10 * SECOND, |source, destination| source.min(destination) >= 2);
        assert!(has_receipt(&mut cluster.nodes[2], 1));
        for sibling in [0, 2] {
            cluster.nodes[1].receive_frame(sibling, &fixture.sign_announcement(sibling, 1));
        }
        cluster.nodes[1].receive_batches(&fixture.create_chain(0, 1, "a"));
        if has_acked_original {
            let log = &cluster.nodes[2].log;
            let original = log.get_batch(log.list_deliveries().next().unwrap().batch).to_batch();
            cluster.nodes[1].receive_batches([&original]);
        }
        cluster.nodes[1].submit_numbers(1, 1..=1, "a");
        cluster.run_with_network(10 * SECOND, |source, _, message| {
            (source != 0 && matches!(message, PeerMessage::NumberCheck(_))).then_some(MILLISECOND)
        });
        assert_unconfirmed(&mut cluster.nodes[1], 1, 1);
        assert_eq!(cluster.nodes[1].get_member(1).stored_height, Height(0));
    }
}

#[test]
fn d6_superseded_batch_that_the_opening_omits_releases_its_numbers() {
    let mut cluster = create_cluster();
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_with_links(STEP, |source, destination| source.max(destination) == 1);
    assert_eq!(cluster.nodes[1].get_member(0).acked_height, Height(1));
    cluster.nodes[0].restore_disk(0, true);
    run_without(&mut cluster, 1, 10 * SECOND);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);

    cluster.run_for(10 * SECOND);
    cluster.nodes[1].submit_numbers(1, 1..=1, "other");
    cluster.run_for(SECOND);
    assert!(has_receipt(&mut cluster.nodes[1], 1));
    assert_eq!(cluster.list_sequences(0), [0; 7]);
}

#[test]
fn d6_next_number_of_a_producer_is_the_one_that_a_publish_can_have() {
    let get_next_number = |node: &Node| {
        node.replica
            .status_view()
            .get_producer_progress(NodeId(0), &"p".parse().unwrap())
            .next_number
    };
    assert_eq!(get_next_number(&create_cluster_with_superseded_batch().nodes[1]), 2);

    let fixture = Fixture::with_firms(4, 2);
    let mut node = Node::new(&fixture, 1);
    node.receive_batches(&fixture.create_chain(0, 1, "a"));
    assert_eq!(get_next_number(&node), 2);
    node.receive_batches(&fixture.create_chain(0, 1, "b"));
    assert_eq!(get_next_number(&node), 1);
    node.submit_numbers(1, 1..=1, "c");
    assert_eq!(node.get_member(1).stored_height, Height(1));
}

#[test]
fn d6_unnamed_producer_that_saturates_the_uplink_starves_no_check() {
    const BATCH_TRANSFER_TIME: Duration = Duration::from_millis(100);
    const MAX_IN_FLIGHT_COUNT: u64 = 40;
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    let (mut client, bulk_producer) =
        (RetryingClient::new(0), ProducerName::new_unnamed(1, [1; 16]));
    let (mut session, mut sent_count, mut receipt_count) = (1000, 0, 0);
    let mut idle_times = [Duration::ZERO; 4];
    for step in 0..500 {
        let node = &mut cluster.nodes[0];
        for event in node.take_events(session) {
            if let SessionEvent::Refused(refusal) = event {
                assert_eq!(refusal.reason, RefusalReason::Overloaded);
                (session, sent_count) = (session + 1, refusal.first_number - 1);
            }
        }
        if sent_count < receipt_count + MAX_IN_FLIGHT_COUNT {
            sent_count += 1;
            let message = create_message(bulk_producer.as_str(), sent_count, "bulk");
            node.queue_messages(session, &[message], Cursor::default());
            node.advance_replica();
        }
        let now = node.now;
        receipt_count = node.get_member(0).delivered_sequence.0;
        if step >= 100 && client.outcome.is_none() {
            client.advance(&mut cluster);
        }
        cluster.run_with_network(STEP, |source, destination, message| {
            if source != 0 {
                return Some(MILLISECOND);
            }
            let batch_count = u32::from(matches!(message, PeerMessage::Batch(_)));
            let idle_at = &mut idle_times[destination];
            *idle_at = now.max(*idle_at) + batch_count * BATCH_TRANSFER_TIME;
            Some(*idle_at - now + MILLISECOND)
        });
    }
    assert!(matches!(client.outcome, Some(SessionEvent::Certified(_))), "{:?}", client.outcome);
    assert!(receipt_count > 150, "the unnamed producer has only {receipt_count} receipts");
}

#[test]
#[should_panic(expected = "a named producer has no receipt")]
fn d6_check_passes_although_a_round_trip_exceeds_every_reservation() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    let mut client = RetryingClient::new(0);
    for _ in 0..600 {
        client.advance(&mut cluster);
        cluster.run_with_network(STEP, |_, _, _| Some(1100 * MILLISECOND));
    }
    assert!(client.outcome.is_some(), "a named producer has no receipt");
}

#[test]
fn d6_suspension_ends_while_the_node_is_idle() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    let producer = ProducerName::new_unnamed(1, [1; 16]);
    let publish_message = |cluster: &mut Cluster, session, producer, number| {
        let message = create_message(producer, number, "order");
        cluster.nodes[0].queue_messages(session, &[message], Cursor::default());
        cluster.nodes[0].advance_replica();
    };
    publish_message(&mut cluster, 1000, producer.as_str(), 1);
    publish_message(&mut cluster, 1001, "orders", 1);
    cluster.run_with_network(3000 * MILLISECOND, |_, _, _| Some(3000 * MILLISECOND));
    assert!(matches!(cluster.nodes[0].take_events(1001)[..], [SessionEvent::Refused(_)]));
    cluster.run_with_network(15_000 * MILLISECOND, |_, _, _| Some(MILLISECOND));
    publish_message(&mut cluster, 1000, producer.as_str(), 2);
    cluster.run_with_network(1000 * MILLISECOND, |_, _, _| Some(MILLISECOND));
    assert_eq!(cluster.nodes[0].get_member(0).delivered_sequence.0, 2);
}

/// A client of node 0 whose unnamed producer sends one message per step, within its window.
#[derive(Debug, Default)]
struct UnnamedClient {
    payload_bytes: usize,
    max_in_flight_count: u64,
    sent_count: u64,
    receipt_count: u64,
    refusal_count: u64,
}

impl UnnamedClient {
    fn new(payload_bytes: usize, max_in_flight_count: u64) -> Self {
        Self { payload_bytes, max_in_flight_count, ..Self::default() }
    }

    fn advance(&mut self, node: &mut Node, id: u8) {
        let first_session = 1000 * u64::from(id);
        for session in first_session..=first_session + self.refusal_count {
            for event in node.take_events(session) {
                match event {
                    SessionEvent::Certified(receipts) => {
                        self.receipt_count += receipts.len() as u64;
                    }
                    SessionEvent::Refused(refusal) => {
                        self.refusal_count += 1;
                        self.sent_count = refusal.first_number - 1;
                    }
                    event => panic!("unexpected {event:?}"),
                }
            }
        }
        if self.sent_count < self.receipt_count + self.max_in_flight_count {
            self.sent_count += 1;
            let committee = node.replica.durable_state().committee().clone();
            let (producer, after) = (ProducerName::new_unnamed(1, [id; 16]), Cursor::default());
            let number = self.sent_count;
            let mut builder =
                SubmissionBuilder::new(&committee, node.id, producer, number, after, SECOND)
                    .unwrap();
            builder.push("orders", Vec::new(), &vec![0; self.payload_bytes]).unwrap();
            let submission = builder.finish().unwrap().with_client(ClientId(id.into()));
            let session = SessionId(first_session + self.refusal_count);
            node.replica.handle_submission(session, submission);
        }
    }
}

/// Runs `clients` for 45 s while node 0 sends `bytes_per_second` of batches to each peer. Returns the
/// time that a named producer, which starts after 15 s, has waited for its receipt.
fn run_on_slow_uplink(clients: &mut [UnnamedClient], bytes_per_second: u32) -> Duration {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    let (mut named_client, mut wait_time) = (RetryingClient::new(0), Duration::ZERO);
    let mut idle_times = [Duration::ZERO; 4];
    for step in 0..900 {
        let node = &mut cluster.nodes[0];
        (1..).zip(&mut *clients).for_each(|(id, client)| client.advance(node, id));
        node.advance_replica();
        let now = node.now;
        if step >= 300 && named_client.outcome.is_none() {
            named_client.advance(&mut cluster);
            wait_time += STEP;
        }
        cluster.run_with_network(STEP, |source, destination, message| {
            // R6: with timely link updates, node 0 keeps its credit and so fills the uplink.
            if source != 0 || matches!(message, PeerMessage::Link(_)) {
                return Some(MILLISECOND);
            }
            let idle_at = &mut idle_times[destination];
            *idle_at = now.max(*idle_at);
            if let PeerMessage::Batch(batch) = message {
                *idle_at += SECOND * batch.body().len() as u32 / bytes_per_second;
            }
            Some(*idle_at - now + MILLISECOND)
        });
    }
    assert!(matches!(named_client.outcome, Some(SessionEvent::Certified(_))), "{clients:?}");
    wait_time
}

#[test]
fn d6_flood_suspends_no_client_with_a_small_share_of_the_backlog() {
    let mut clients = [UnnamedClient::new(3000, 50), UnnamedClient::new(10, 1000)];
    run_on_slow_uplink(&mut clients, 30_000);
    let [flooder, bystander] = clients;
    assert!(flooder.refusal_count > 0 && flooder.receipt_count > 300, "{flooder:?}");
    assert!(bystander.refusal_count == 0 && bystander.receipt_count > 700, "{bystander:?}");
}

#[test]
fn d6_floods_of_several_clients_starve_no_check() {
    // The second of the unequal clients has a fifth of the backlog, and saturates the link alone.
    for window_sizes in [&[4; 12][..], &[100, 25]] {
        let mut clients =
            Vec::from_iter(window_sizes.iter().map(|&it| UnnamedClient::new(3000, it)));
        let wait_time = run_on_slow_uplink(&mut clients, 30_000);
        assert!(wait_time < 25 * SECOND, "{wait_time:?} with windows of {window_sizes:?}");
    }
}

#[test]
fn d6_large_floods_of_different_sizes_are_suspended_together() {
    let [single_wait, split_wait] = [&[65][..], &[50, 15]].map(|window_sizes| {
        let mut clients =
            Vec::from_iter(window_sizes.iter().map(|&it| UnnamedClient::new(30_000, it)));
        run_on_slow_uplink(&mut clients, 300_000)
    });
    assert!(split_wait <= single_wait + SECOND / 2, "{split_wait:?} against {single_wait:?}");
}

#[test]
fn d6_reservation_is_used_although_it_expires_within_a_batch_interval() {
    for delay in [MILLISECOND, 450 * MILLISECOND] {
        let settings = Settings { batch_interval: Some(SECOND), ..Settings::default() };
        let mut cluster = Cluster::with_settings(&Fixture::with_firms(4, 2), &settings);
        let (mut named, mut unnamed) = (RetryingClient::new(0), UnnamedClient::new(10, 1000));
        for step in 0..200 {
            unnamed.advance(&mut cluster.nodes[0], 1);
            cluster.nodes[0].advance_replica();
            if step >= 50 && named.outcome.is_none() {
                named.advance(&mut cluster);
            }
            cluster.run_with_network(STEP, |_, _, _| Some(delay));
        }
        assert!(matches!(named.outcome, Some(SessionEvent::Certified(_))), "delay: {delay:?}");
    }
}
