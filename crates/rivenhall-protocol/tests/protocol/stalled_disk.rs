//! B11, S8: subscribers read from memory what q peers have reported, also if the node then crashes.
//! B12: its own batches may leave before their sync.

use crate::harness::*;

/// The messages that the replica newly lets subscribers read from memory.
fn take_reported(node: &mut Node) -> Vec<String> {
    let list_ids =
        |(_, record)| if let Record::Confirmation(ids) = record { ids } else { Vec::new() };
    let ids = node.replica.poll_reported_records().into_iter().flat_map(list_ids);
    ids.map(|id| id.to_string()).collect()
}

fn create_stalled_node(fixture: &Fixture) -> Node {
    let mut node = Node::new(fixture, 0);
    node.is_disk_stalled = true;
    node
}

#[test]
fn b11_unsynced_delivery_needs_the_reports_of_q_peers() {
    for (node_count, quorum) in [(4, 3), (6, 4), (7, 5)] {
        let fixture = Fixture::with_firms(node_count, 1);
        let (mut node, chain) = (create_stalled_node(&fixture), fixture.create_chain(1, 1, "a"));
        node.sent.clear();
        node.receive_certified_batches(&chain);
        node.receive_reports(1..quorum, &chain[0]);
        assert_eq!(take_reported(&mut node), [""; 0]);
        node.receive_reports([quorum], &chain[0]);
        assert_eq!(take_reported(&mut node), ["1:1"]);
        assert_eq!((take_reported(&mut node).len(), node.list_sent_acks().len()), (0, 0));
    }
}

#[test]
fn b11_node_with_an_empty_log_shows_nothing() {
    let fixture = Fixture::new();
    let (mut node, chain) = (Node::new(&fixture, 0), fixture.create_chain(1, 1, "a"));
    let state = DurableState::new(fixture.committee.clone(), node.id);
    (node.replica, node.is_disk_stalled) =
        (Replica::new(state, create_key(0), Settings::default(), 0), true);
    node.receive_certified_batches(&chain);
    node.receive_reports(1..=3, &chain[0]);
    assert_eq!(take_reported(&mut node), [""; 0]);
    node.replica.handle_durable(LogIndex(1));
    assert_eq!(take_reported(&mut node), ["1:1"]);
}

#[test]
fn b11_unsynced_delivery_waits_for_the_reports_of_its_dependency() {
    let fixture = Fixture::new();
    let (mut node, first) =
        (create_stalled_node(&fixture), fixture.create_chain(1, 1, "a").remove(0));
    let draft = fixture.draft_first(2).add_message(create_message("p", 1, "b"));
    let second = draft.set_dependency(1, 1).sign();
    for batch in [&first, &second] {
        node.receive_certified_batches(std::slice::from_ref(batch));
    }
    for (counter, batches) in [(2, &[&first][..]), (3, &[&first, &second])] {
        (1..3).for_each(|it| {
            node.receive_frame(it, &fixture.sign_ack(it, counter, batches, batches))
        });
    }
    // A liar can report a batch without its dependency.
    node.receive_frame(3, &fixture.sign_ack(3, 2, &[&second], &[&second]));
    assert_eq!(take_reported(&mut node), [""; 0]);
    node.receive_frame(3, &fixture.sign_ack(3, 3, &[&first, &second], &[&first, &second]));
    assert_eq!(take_reported(&mut node), ["1:1", "2:1"]);
}

#[test]
fn b11_overtaken_node_takes_more_input_up_to_a_limit() {
    let fixture = Fixture::new();
    for (reporter_count, expected_mib) in [(2, 32), (3, 256)] {
        let (mut node, payload) = (create_stalled_node(&fixture), "x".repeat(1 << 20));
        let (mut draft, mut count) = (fixture.draft_first(1), 0);
        while !node.replica.is_backlogged() {
            count += 1;
            let batch = draft.add_message(create_message("p", count, &payload)).sign();
            node.receive_certified_batches(std::slice::from_ref(&batch));
            node.receive_reports(1..=reporter_count, &batch);
            take_reported(&mut node);
            assert_eq!(node.replica.is_log_busy(), reporter_count == 2 && count >= 8);
            draft = fixture.draft_child(&batch);
        }
        assert!((expected_mib - 1..=expected_mib).contains(&count), "{count} batches of 1 MiB");
    }
}

fn send_reply(node: &mut Node, peer: u16, nonce: u128, height: u64) {
    let delivered = [0, height, 0, 0].into_iter().map(Height).collect();
    let round = CheckRound { nonce, index: 0 };
    node.receive_frame(
        peer,
        &PeerMessage::Probe(Probe::Response {
            round,
            delivered,
            unix_ms: None,
            hold_time: Default::default(),
        }),
    );
}

fn restart_without_replies(fixture: &Fixture) -> Node {
    let mut node = Node::new(fixture, 0);
    node.has_scripted_checks = false;
    node.restore_disk(node.log.records.len(), false);
    node.pass_disk_check();
    node
}

#[test]
fn s8_node_publishes_only_after_what_its_peers_had_at_its_start() {
    let fixture = Fixture::new();
    let (mut node, chain) = (restart_without_replies(&fixture), fixture.create_chain(1, 2, "a"));
    let (nonce, get_phase) = (node.nonce, |node: &Node| node.replica.phase());
    // Peer 3 denies the message, and peer 2 has replied only to the previous process.
    send_reply(&mut node, 3, nonce, 0);
    send_reply(&mut node, 2, nonce - 1, 0);
    send_reply(&mut node, 1, nonce, 1);
    // A later reply does not move the target.
    send_reply(&mut node, 1, nonce, 2);
    assert_eq!(get_phase(&node), Phase::CatchingUp { covered_count: 1, required_count: 2 });
    assert!(node.replica.status_view().find_outage().is_some());
    node.receive_certified_batches(&chain[..1]);
    assert_eq!(get_phase(&node), Phase::Active);
}

#[test]
fn s8_false_or_lost_delivery_in_a_reply_blocks_no_start() {
    let fixture = Fixture::new();
    let mut node = restart_without_replies(&fixture);
    let nonce = node.nonce;
    for (peer, height) in [(3, u64::MAX), (1, 0), (2, 1), (2, 0)] {
        assert_ne!(node.replica.phase(), Phase::Active);
        send_reply(&mut node, peer, nonce, height);
    }
    assert_eq!(node.replica.phase(), Phase::Active);
}

/// Node 0 has published message 1, and its disk has then stalled.
fn create_stalled_sender() -> Cluster {
    let mut cluster = Cluster::new(&Fixture::new());
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_for(SECOND);
    cluster.nodes[0].take_events(1);
    cluster.nodes[0].is_disk_stalled = true;
    cluster
}

#[test]
fn b12_batch_leaves_before_its_sync_only_until_a_drain_and_has_no_receipt() {
    for (is_draining, sequence) in [(true, 1), (false, 2)] {
        let mut cluster = create_stalled_sender();
        if is_draining {
            cluster.nodes[0].replica.start_drain();
            cluster.nodes[0].resume_disk();
            cluster.nodes[0].is_disk_stalled = true;
        }
        cluster.nodes[0].submit_numbers(1, 2..=2, "b");
        cluster.run_for(SECOND);
        assert_eq!(cluster.list_sequences(0), [sequence; 4]);
        assert_eq!(cluster.nodes[0].take_events(1), []);
    }
}

#[test]
fn b12_first_batch_waits_until_the_next_start_would_know() {
    let mut node = Node::new(&Fixture::new(), 0);
    node.is_disk_stalled = true;
    node.submit_numbers(1, 1..=1, "a");
    assert_eq!(
        (node.get_member(0).stored_height, node.list_sent_batches(None).len()),
        (Height(1), 0)
    );
}

#[test]
fn b12_restarted_sender_signs_no_second_header_whoever_has_its_lost_batch() {
    for (holder_count, restart) in (0..4).flat_map(|count| Restart::ALL.map(|it| (count, it))) {
        let mut cluster = create_stalled_sender();
        cluster.nodes[0].write_checkpoint();
        cluster.nodes[0].submit_numbers(1, 2..=2, "lost");
        cluster
            .run_with_links(SECOND, |source, destination| source.max(destination) <= holder_count);
        cluster.nodes[0].restart_replica(restart);
        assert_ne!(cluster.nodes[0].replica.phase(), Phase::Active);
        cluster.run_for(10 * SECOND);
        let sequence = cluster.list_sequences(0)[0];
        assert!(sequence == 2 || holder_count < 3, "a delivered message is lost");
        cluster.nodes[0].submit_numbers(2, sequence + 1..=sequence + 1, "new");
        cluster.run_for(SECOND);
        assert_eq!(cluster.list_sequences(0), [sequence + 1; 4]);
        for member in cluster.nodes.iter().map(|node| node.get_member(0)) {
            assert_eq!((member.has_equivocated, member.incarnation), (false, Incarnation(0)));
        }
    }
}

#[test]
fn b12_planned_stop_spares_the_opening_only_once_its_record_is_durable() {
    for (is_synced, restart) in
        [false, true].into_iter().flat_map(|it| Restart::ALL.map(|restart| (it, restart)))
    {
        let mut cluster = create_stalled_sender();
        cluster.nodes[0].submit_numbers(1, 2..=2, "b");
        cluster.nodes[0].replica.start_drain();
        cluster.run_for(SECOND);
        assert!(cluster.nodes[0].replica.is_draining());
        if is_synced {
            cluster.nodes[0].resume_disk();
            assert!(!cluster.nodes[0].replica.is_draining());
        }
        cluster.nodes[0].write_checkpoint();
        cluster.nodes[0].restart_replica(restart);
        cluster.run_for(5 * SECOND);
        cluster.nodes[0].submit_numbers(2, 3..=3, "c");
        cluster.run_for(SECOND);
        assert_eq!(cluster.list_sequences(0), [3; 4]);
        let opening_count = u64::from(!is_synced);
        assert_eq!(cluster.nodes[1].get_member(0).stored_height, Height(3 + opening_count));
    }
}

#[test]
fn b12_chain_continues_after_many_power_losses_with_a_full_window_and_a_stopped_peer() {
    let mut cluster = Cluster::new(&Fixture::with_window(2));
    for session in 1..=12 {
        let number = cluster.list_sequences(0)[0] + 1;
        cluster.nodes[0].submit_numbers(session, number..=number, "a");
        cluster.nodes[0].is_disk_stalled = true;
        cluster.nodes[0].submit_numbers(session, number + 1..=number + 1, "a");
        cluster.run_with_links(10 * MILLISECOND, |source, destination| source + destination == 1);
        // Each of these starts ends at another step of the reopening.
        for duration in [1, 60, 2000 + 2 * session as u32].map(|count| count * MILLISECOND) {
            cluster.nodes[0].restart_replica(Restart::Replay);
            run_without(&mut cluster, 3, duration);
        }
        cluster.nodes[0].restart_replica(Restart::Replay);
        run_without(&mut cluster, 3, 4 * SECOND);
        assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active, "in round {session}");
        assert_eq!(cluster.list_sequences(0)[..3], [number + 1; 3]);
    }
}
