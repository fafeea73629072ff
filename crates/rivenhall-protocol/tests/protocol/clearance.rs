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
