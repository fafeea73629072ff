//! M5, M6 and M10: how nodes leave an epoch and enter the next.

use std::time::Duration;

use crate::harness::*;

/// Node 0, which has the succession of epoch 0, and the fixtures of both epochs.
fn end_epoch(old: Fixture, window_batches: usize) -> (Node, Fixture, Fixture) {
    let (succession, new) = old.decide_change(change_window(window_batches));
    let mut node = Node::new(&old, 0);
    node.receive_frame(1, &succession);
    (node, old, new)
}

fn end_default_epoch() -> (Node, Fixture, Fixture) {
    end_epoch(create_governed_fixture(4, 1), 64)
}

fn receive_final_acks(
    node: &mut Node,
    old: &Fixture,
    signers: &[u16],
    acked: &[&Batch],
    delivered: &[&Batch],
) {
    for &signer in signers {
        node.receive_frame(signer, &old.make_final(old.sign_ack(signer, 100, acked, delivered)));
    }
}

/// The epoch of the node's last ack, and whether that is final.
fn get_last_epoch(node: &Node) -> (u64, bool) {
    node.list_sent_acks().last().map(|ack| (ack.statement.epoch, ack.statement.is_final)).unwrap()
}

fn is_confirmed(node: &Node, id: &str) -> bool {
    node.replica.durable_state().confirmed_cursor().covers(id.parse().unwrap())
}

#[test]
fn m5_every_ack_after_the_succession_is_final() {
    let (node, old, _) = end_default_epoch();
    let batch = old.create_chain(1, 1, "a").remove(0);
    for mut node in node.list_restart_variants() {
        node.receive_batches([&batch]);
        assert_eq!((get_last_epoch(&node), node.get_acked_tip(1)), ((0, true), batch.header.tip()));
    }
}

#[test]
fn m5_final_ack_is_no_vote() {
    let (mut node, old, _) = end_default_epoch();
    let batches = old.create_chain(1, 1, "a");
    node.receive_batches(&batches);
    node.receive_acks([1, 2], &batches[0]);
    assert_eq!(node.list_delivered(), []);
    node.receive_acks([3], &batches[0]);
    assert_eq!(node.list_delivered(), [(1, 1)]);

    let mut certificate = old.sign_certificate(&batches, 1..4);
    certificate.acks[0] =
        old.make_final(old.sign_ack(1, 1, &[&batches[0]], &[])).prove_tip(NodeId(1));
    assert_eq!(
        certificate.verify(&old.committee).unwrap_err(),
        PeerFault::Certificate("an ack is final")
    );
}

#[test]
fn m5_acks_of_an_ended_epoch_are_reports_only_if_the_voters_stay() {
    let removal = Change { removed_nodes: [NodeId(4)].into(), ..Change::default() };
    for (change, has_same_voters) in [(change_window(64), true), (removal, false)] {
        let old = create_governed_fixture(5, 1);
        let (mut node, (succession, new)) = (Node::new(&old, 0), old.decide_change(change));
        let batches = old.create_chain(1, 1, "a");
        node.receive_certified_batches(&batches);
        node.receive_frame(1, &succession);
        let mut with_final_acks = node.clone();
        receive_final_acks(&mut with_final_acks, &old, &[1, 2, 3], &[&batches[0]], &[&batches[0]]);
        let mut with_later_acks = node.clone();
        for signer in 1..4 {
            with_later_acks.receive_frame(signer, &new.sign_ack(signer, 9, &[], &[&batches[0]]));
        }
        node.receive_reports(1..4, &batches[0]);
        let results = [&node, &with_final_acks, &with_later_acks].map(|it| is_confirmed(it, "1:1"));
        assert_eq!(results, [has_same_voters, has_same_voters, true]);
    }
}

#[test]
fn m1_vote_tracker_mixes_no_epochs_and_links_no_later_header() {
    let (mut node, old, new) = end_default_epoch();
    let first = old.create_chain(1, 1, "a").remove(0);
    let second = new.draft_child(&first).sign();
    node.receive_batches([&first, &second]);
    node.receive_acks([2, 3], &first);
    for (ack, description) in [
        (old.sign_ack(1, 10, &[&second], &[]), "a later header"),
        (new.sign_ack(1, 11, &[&first], &[]), "a later epoch"),
    ] {
        node.receive_frame(1, &ack);
        assert_eq!(node.list_delivered(), [], "{description}");
    }
}

#[test]
fn m6_node_enters_with_a_quorum_of_final_acks() {
    let (mut node, old, _) = end_default_epoch();
    receive_final_acks(&mut node, &old, &[1], &[], &[]);
    node.receive_frame(2, &old.sign_ack(2, 1, &[], &[]));
    assert_eq!(get_last_epoch(&node), (0, true));
    receive_final_acks(&mut node, &old, &[2], &[], &[]);
    for mut node in node.list_restart_variants() {
        node.run_for(Duration::from_millis(50));
        assert_eq!(get_last_epoch(&node), (1, false));
    }
}

#[test]
fn m6_node_first_covers_the_tips_even_beyond_the_new_window() {
    let (mut node, old, _) = end_epoch(create_governed_fixture(4, 1), 1);
    let batches = old.create_chain(3, 12, "a");
    receive_final_acks(&mut node, &old, &[1, 2], &[&batches[11]], &[]);
    node.receive_batches(&batches[..11]);
    assert_eq!(node.get_epoch(), 0);
    node.receive_batches(&batches[11..]);
    assert_eq!(
        (get_last_epoch(&node), node.get_acked_tip(3)),
        ((1, false), batches[11].header.tip())
    );
}

#[test]
fn m6_node_first_delivers_what_the_final_acks_have_delivered() {
    let (mut node, old, _) = end_default_epoch();
    let batches = old.create_chain(3, 1, "a");
    node.receive_batches(&batches);
    receive_final_acks(&mut node, &old, &[1, 2], &[&batches[0]], &[&batches[0]]);
    assert_eq!(node.get_epoch(), 0);
    node.receive_frame(1, &old.sign_certificate(&batches, 1..4));
    assert_eq!(node.get_epoch(), 1);
}

#[test]
fn m6_final_acks_must_satisfy_b8() {
    let (mut node, old, _) = end_default_epoch();
    node.receive_frame(1, &old.sign_announcement(1, 1));
    receive_final_acks(&mut node, &old, &[1, 2], &[], &[]);
    assert_eq!(node.get_epoch(), 0);
    receive_final_acks(&mut node, &old, &[3], &[], &[]);
    assert_eq!(node.get_epoch(), 1);
}

#[test]
fn m6_acks_of_a_later_epoch_replace_final_ones() {
    let (mut node, old, new) = end_epoch(create_governed_fixture(7, 1), 64);
    for signer in 1..3 {
        node.receive_frame(signer, &new.sign_ack(signer, 1, &[], &[]));
    }
    receive_final_acks(&mut node, &old, &[3], &[], &[]);
    assert_eq!(node.get_epoch(), 0);
    let mut with_quorum = node.clone();
    receive_final_acks(&mut with_quorum, &old, &[4], &[], &[]);
    // These are f+1, and no quorum.
    node.receive_frame(3, &new.sign_ack(3, 101, &[], &[]));
    assert_eq!([&with_quorum, &node].map(Node::get_epoch), [1, 1]);
}

#[test]
fn m6_entry_counts_the_votes_that_arrived_before_it() {
    let (mut node, old, new) = end_default_epoch();
    let (batch, missing) =
        (old.create_chain(1, 1, "a").remove(0), old.create_chain(3, 1, "a").remove(0));
    node.receive_batches([&batch]);
    for signer in 1..4 {
        node.receive_frame(signer, &new.sign_ack(signer, 1, &[&batch, &missing], &[]));
    }
    assert_eq!(node.list_delivered(), []);
    node.receive_batches([&missing]);
    assert_eq!(node.list_delivered(), [(1, 1), (3, 1)]);
}

#[test]
fn m6_node_reports_a_forked_chain_only_if_it_has_covered_the_final_tips() {
    for is_covered in [true, false] {
        let (mut node, old, _) = end_epoch(create_governed_fixture(4, 2), 64);
        let [acked, other] = ["a", "b"].map(|payload| old.create_chain(2, 1, payload).remove(0));
        node.receive_batches([&acked]);
        node.receive_batches([&other]);
        receive_final_acks(&mut node, &old, &[1], &[&acked], &[]);
        receive_final_acks(&mut node, &old, &[3], &[if is_covered { &acked } else { &other }], &[]);
        assert_eq!(node.get_epoch(), 1);
        for mut node in node.list_restart_variants() {
            node.receive_frame(3, &old.announce_writer(2, 3, 1));
            let entry = node.list_sent_acks().last().unwrap().get_entry(NodeId(2));
            assert_eq!(entry.is_reported(), is_covered);
        }
    }
}

#[test]
fn m1_queued_message_above_a_lowered_limit_is_refused() {
    let old = create_governed_fixture(4, 1);
    let limits = Some(Limits { max_payload_bytes: 4, ..Limits::default() });
    let (succession, _) = old.decide_change(Change { limits, ..Change::default() });
    let mut node = Node::new(&old, 0);
    node.receive_frame(1, &succession);
    let messages = [create_message("p", 1, "tiny"), create_message("p", 2, "large")];
    node.submit_messages(1, &messages, Cursor::default());
    receive_final_acks(&mut node, &old, &[1, 2], &[], &[]);
    node.run_for(Duration::from_millis(50));
    let [batch] = &node.list_sent_batches(None)[..] else { panic!("expected one batch") };
    assert_eq!((batch.header.epoch, batch.header.message_count), (1, 1));
    let delivered = [batch];
    for signer in 1..3 {
        let fixture = Fixture { committee: node.committee().clone() };
        node.receive_frame(signer, &fixture.sign_ack(signer, 101, &delivered, &delivered));
    }
    let is_refusal = |event: &SessionEvent| {
        let expected = RefusalReason::PayloadTooLarge { max_payload_bytes: 4 };
        matches!(event, SessionEvent::Refused(it) if (it.first_number, &it.reason) == (2, &expected))
    };
    assert!(node.take_events(1).iter().any(is_refusal));
}

#[test]
fn m6_change_under_load_delays_no_message_by_more_than_a_few_network_delays() {
    const DELAY: Duration = Duration::from_millis(50);
    let mut cluster = start_current_cluster(&create_governed_fixture(7, 1));
    for number in 1..=30 {
        if number == 10 {
            cluster.submit_change(3, change_window(64));
        }
        cluster.nodes[1].queue_messages(1, &[create_message("p", number, "a")], Cursor::default());
        cluster.nodes[1].advance_replica();
        cluster.run_with_network(DELAY, |_, _, _| Some(DELAY));
        // A delivery takes two delays without a change.
        assert!(
            cluster.list_sequences(1).iter().all(|sequence| sequence + 5 >= number),
            "{number}"
        );
    }
    cluster.run_for(SETTLING_TIME);
    assert_eq!((cluster.list_epochs(), cluster.list_sequences(1)), (vec![1; 7], vec![30; 7]));
}

/// Three changes, each after a message of node 1, which node 3 misses.
fn run_three_epochs_without_node_3() -> Cluster {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    for (number, window_batches) in (1..).zip([1, 300, 2]) {
        cluster.nodes[1].submit_numbers(1, number..=number, "a");
        cluster.submit_change(0, change_window(window_batches));
        run_without(&mut cluster, 3, SETTLING_TIME);
    }
    assert_eq!(cluster.list_epochs(), [3, 3, 3, 0]);
    cluster
}

#[test]
fn m6_node_that_has_missed_three_epochs_enters_each_and_votes() {
    let mut cluster = run_three_epochs_without_node_3();
    cluster.run_for(Duration::from_secs(7));
    assert_eq!((cluster.list_epochs(), cluster.list_sequences(1)), (vec![3; 4], vec![3; 4]));
    cluster.nodes[3].submit_numbers(1, 1..=1, "a");
    run_without(&mut cluster, 0, SETTLING_TIME);
    assert_eq!(cluster.list_sequences(3), [0, 1, 1, 1]);
}

#[test]
fn m10_recovery_signs_only_in_the_latest_epoch() {
    let mut cluster = run_three_epochs_without_node_3();
    cluster.nodes[3].restore_disk(0, true);
    cluster.run_for(Duration::from_secs(7));
    let node = &cluster.nodes[3];
    let mut epochs = node.log.records.iter().filter_map(|record| match record {
        Record::Ack(ack) => Some((ack.statement.epoch, ack.statement.is_final)),
        _ => None,
    });
    assert_eq!((node.replica.phase(), epochs.next()), (Phase::Active, Some((3, false))));
    assert_eq!(cluster.list_sequences(1), [3; 4]);
}

#[test]
fn m10_final_acks_end_no_recovery() {
    let fixture = create_governed_fixture(7, 1);
    let (mut cluster, (succession, _)) =
        (start_current_cluster(&fixture), fixture.decide_change(change_window(64)));
    cluster.nodes[0].restore_disk(0, true);
    (1..7).for_each(|index| cluster.nodes[index].handle_frame(0, &succession));
    // The peers hear only node 0, so they stay final, and it does not get the succession.
    cluster.run_with_network(Duration::from_secs(7), |source, destination, message| {
        let is_dropped = match message {
            PeerMessage::Ack(ack) => source == 0 && ack.signer() != NodeId(0),
            _ => matches!(message, PeerMessage::Governance(_)),
        };
        ([source, destination].contains(&0) && !is_dropped).then_some(MILLISECOND)
    });
    assert_eq!(cluster.list_epochs(), [0; 7]);
    assert!(matches!(cluster.nodes[0].replica.phase(), Phase::Recovering { .. }));
    cluster.run_for(Duration::from_secs(7));
    assert_eq!(
        (cluster.list_epochs(), cluster.nodes[0].replica.phase()),
        (vec![1; 7], Phase::Active)
    );
}

#[test]
fn m3_false_claim_of_a_later_epoch_costs_one_request_per_interval() {
    let fixture = create_governed_fixture(4, 1);
    let (mut node, (_, new)) = (Node::new(&fixture, 0), fixture.decide_change(change_window(64)));
    for counter in 1..10 {
        node.receive_frame(1, &new.sign_ack(1, counter, &[], &[]));
        node.receive_frame(2, &fixture.make_final(fixture.sign_ack(2, counter, &[], &[])));
    }
    let recipients = node.filter_sent(|peer, message| {
        peer.filter(|_| matches!(message, PeerMessage::Governance(_)))
    });
    assert_eq!((recipients, node.get_member(1).fault_count), (vec![1, 2], 0));
}

/// Its consumers must be able to free the space that the rest of its backlog needs.
#[test]
fn m5_node_confirms_with_the_reports_of_an_epoch_that_it_cannot_enter_yet() {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    cluster.submit_change(0, change_window(64));
    run_without(&mut cluster, 3, SETTLING_TIME);
    for sender in [0, 1] {
        cluster.nodes[sender].submit_numbers(1, 1..=1, "payload");
    }
    run_without(&mut cluster, 3, SETTLING_TIME);
    cluster.run_with_network(4 * SETTLING_TIME, |_, destination, message| {
        let is_withheld = match message {
            PeerMessage::Batch(batch) => batch.header().sender == NodeId(1),
            PeerMessage::RangeResponse(_) => true,
            _ => false,
        };
        (destination != 3 || !is_withheld).then_some(MILLISECOND)
    });
    let state = cluster.nodes[3].replica.durable_state();
    assert_eq!(
        (cluster.nodes[3].get_epoch(), state.confirmed_cursor().covers("0:1".parse().unwrap())),
        (0, true)
    );
}

#[test]
fn m5_final_acks_count_for_nothing_at_a_node_without_the_succession() {
    let old = create_governed_fixture(4, 1);
    let (mut node, batches) = (Node::new(&old, 0), old.create_chain(1, 1, "a"));
    node.receive_batches(&batches);
    receive_final_acks(&mut node, &old, &[1, 2, 3], &[&batches[0]], &[&batches[0]]);
    assert_eq!(node.list_delivered(), []);
    node.receive_frame(1, &old.sign_certificate(&batches, 1..4));
    assert_eq!((node.list_delivered(), is_confirmed(&node, "1:1")), (vec![(1, 1)], false));
}
