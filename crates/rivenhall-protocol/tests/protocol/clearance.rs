//! D6 and D7. Nodes 0 and 1 form a firm, and both publish for the producer `p`.

use std::time::Duration;

use crate::harness::*;

/// Longer than any exchange without a timeout, and shorter than a lease's renewal interval.
const STEP: Duration = Duration::from_millis(50);

fn create_cluster() -> Cluster {
    Cluster::new(&Fixture::with_firms(7, 2))
}

fn run_without(cluster: &mut Cluster, absent: usize, duration: Duration) {
    cluster
        .run_with_links(duration, |source, destination| ![source, destination].contains(&absent));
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
    let request = NumberCheck::Request { round: CheckRound::default(), producers: Vec::new() };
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

#[test]
fn d7_receipt_waits_for_the_lease_of_a_sibling_that_is_cut_off() {
    let mut cluster = create_leased_cluster();
    disconnect_first_node(&mut cluster);
    cluster.nodes[1].submit_numbers(1, 2..=2, "a");
    run_without(&mut cluster, 0, STEP);
    assert_eq!(cluster.list_sequences(1)[1..], [1; 6]);
    // A retry would get the original receipt.
    cluster.nodes[1].submit_numbers(2, 2..=2, "a");
    run_without(&mut cluster, 0, SECOND - 2 * STEP);
    assert_eq!([1, 2].map(|session| cluster.nodes[1].take_events(session).len()), [0, 0]);
    run_without(&mut cluster, 0, 3 * STEP);
    assert!(has_receipt(&mut cluster.nodes[1], 1));
    assert!(matches!(cluster.nodes[1].take_events(2)[..], [SessionEvent::Compare(_)]));

    cluster.nodes[0].submit_numbers(1, 2..=2, "other");
    run_with_lag(&mut cluster, 1, 3 * SECOND);
    assert_unconfirmed(&mut cluster.nodes[0], 1, 2);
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

/// Session 1 of node 0 holds a lease, and has sent the predecessor of `number`.
fn assert_lease_ends_before_receipt(mut cluster: Cluster, session: u64, number: u64) {
    let deadline = cluster.nodes[1].now + 3 * SECOND;
    while !has_receipt(&mut cluster.nodes[1], session) {
        assert!(cluster.nodes[1].now < deadline, "number {number} has no receipt");
        run_without(&mut cluster, 0, STEP);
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
    run_without(&mut cluster, 0, STEP);
    cluster.nodes[1].replica.close_session(SessionId(1));
    cluster.nodes[1].submit_numbers(2, 3..=3, "a");
    assert_lease_ends_before_receipt(cluster, 2, 3);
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
        cluster.nodes[1].submit_numbers(1, 1..=2, "a");
        assert_lease_ends_before_receipt(cluster, 1, 2);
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
fn d6_sibling_that_keeps_checking_and_never_answers_blocks_no_message() {
    let mut cluster = create_cluster();
    let producers = vec![(SessionId(1), "p".parse::<ProducerName>().unwrap().to_key())];
    let request = NumberCheck::Request { round: CheckRound::default(), producers };
    for step in 0..60 {
        for index in [0, 2, 3, 4, 5, 6] {
            cluster.nodes[index].handle_frame(1, &PeerMessage::NumberCheck(request.clone()));
        }
        if step == 1 {
            cluster.nodes[0].submit_numbers(1, 1..=1, "a");
        }
        run_without(&mut cluster, 1, STEP);
    }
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
fn s2_recovering_node_without_a_quorum_compares_no_retry() {
    let mut cluster = Cluster::new(&Fixture::new());
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_for(STEP);
    let node = &mut cluster.nodes[0];
    node.restore_disk(usize::MAX, true);
    (1..4).for_each(|peer| node.replica.handle_disconnected(NodeId(peer)));
    node.submit_numbers(2, 1..=1, "other");
    assert!(matches!(node.take_events(2)[..], [SessionEvent::Refused(_)]));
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
