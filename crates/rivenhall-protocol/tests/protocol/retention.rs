//! G1 and G4 in one replica: what is stable, and what a nearly full disk still takes.

use crate::harness::*;

const CAPACITY_BYTES: u64 = 16 << 30;

/// Answers the outstanding maintenance request, and returns the next one.
fn report_disk(
    node: &mut Node,
    capacity_bytes: u64,
    free_bytes: u64,
    awaited: Option<[u64; 4]>,
) -> MaintenanceRequest {
    let report = MaintenanceReport {
        has_more_work: true,
        disk: DiskUsage { capacity_bytes, free_bytes, ..DiskUsage::default() },
        awaited: awaited.map(|heights| heights.map(Height).into()),
        ..MaintenanceReport::default()
    };
    node.replica.handle_maintenance(node.now, report);
    node.advance_replica();
    node.maintenance_request.take().unwrap()
}

/// `signer` reports `height` of chain 1 as delivered and released.
fn receive_release(node: &mut Node, fixture: &Fixture, signer: u16, counter: u64, height: u64) {
    let released = Position::from([0, height, 0, 0].map(Height));
    let progress = Progress::new(released.clone(), released);
    let (tips, key) = (vec![Tip::default(); 4], create_key(signer));
    node.receive_frame(
        signer,
        &Ack::sign(
            NodeId(signer),
            counter,
            IncarnationView::default(),
            tips,
            progress,
            &fixture.committee,
            &key,
        ),
    );
}

#[test]
fn g2_only_what_a_correction_quorum_has_delivered_is_correctable() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.receive_certified_batches(&fixture.create_chain(1, 5, "payload"));
    for (peer, height) in [(1, 4), (2, 3), (3, 2)] {
        receive_release(&mut node, &fixture, peer, 1, height);
    }
    let request = report_disk(&mut node, CAPACITY_BYTES, CAPACITY_BYTES, None);
    assert_eq!(
        (request.quorum_delivered[NodeId(1)], request.correctable[NodeId(1)]),
        (Height(3), Height(2))
    );
}

#[test]
fn stability_needs_every_node_that_is_not_abandoned_whatever_one_claims() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.receive_certified_batches(&fixture.create_chain(1, 5, "payload"));
    let get_heights = |node: &mut Node| {
        let request = report_disk(node, CAPACITY_BYTES, CAPACITY_BYTES, None);
        (request.stable[NodeId(1)].0, request.quorum_delivered[NodeId(1)].0)
    };
    receive_release(&mut node, &fixture, 1, 1, 4);
    receive_release(&mut node, &fixture, 2, 1, 3);
    assert_eq!(get_heights(&mut node), (0, 3));
    receive_release(&mut node, &fixture, 3, 1, u64::MAX);
    assert_eq!(get_heights(&mut node), (3, 4));
    receive_release(&mut node, &fixture, 3, 2, 1);
    assert_eq!(get_heights(&mut node).0, 1);
    assert_eq!(node.replica.status_view().find_outage(), None);

    node.replica.set_abandoned(CommitId(7), &Holder::Node(NodeId(3)), true).unwrap();
    assert_eq!(get_heights(&mut node).0, 3);
    assert_eq!(node.commits, [CommitId(7)]);
    for restart in Restart::ALL {
        assert!(node.rebuild_state(restart).is_abandoned(NodeId(3)));
    }
}

#[test]
fn publish_waits_while_maintenance_frees_space_and_is_refused_once_it_cannot() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.receive_certified_batches(&fixture.create_chain(1, 2, "payload"));
    for (signer, height) in [(1, 2), (2, 1), (3, 2)] {
        receive_release(&mut node, &fixture, signer, 1, height);
    }
    report_disk(&mut node, CAPACITY_BYTES, CAPACITY_BYTES / 32 * 5, None);
    node.submit_messages(1, &[create_message("payments", 1, "order")], Cursor::default());
    assert_eq!((node.take_events(1), node.get_member(0).stored_height), (Vec::new(), Height(0)));

    report_disk(&mut node, CAPACITY_BYTES, CAPACITY_BYTES / 32 * 5, Some([0, 2, 0, 0]));
    node.run_for(100 * MILLISECOND);
    let reason = RefusalReason::DiskFull { holders: vec![Holder::Node(NodeId(2))] };
    let refusal = Refusal { first_number: 1, next_number: 1, reason };
    assert_eq!(node.take_events(1), [SessionEvent::Refused(refusal)]);
}

#[test]
fn full_node_acks_only_empty_batches_and_still_delivers() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    let chain = fixture.create_chain(1, 3, "payload");
    node.receive_batches(&chain[..1]);
    report_disk(&mut node, CAPACITY_BYTES, 2 << 30, Some([0; 4]));
    node.receive_batches(chain[1..].iter().chain([&fixture.draft_first(2).sign()]));
    assert_eq!([1, 2].map(|chain| node.get_acked_tip(chain).height.0), [1, 1]);
    node.receive_certificate(&chain[..2]);
    assert_eq!(node.list_delivered(), [(1, 1), (1, 2)]);

    report_disk(&mut node, CAPACITY_BYTES, 3 << 30, None);
    node.run_for(SECOND);
    assert_eq!(node.get_acked_tip(1).height, Height(3));
}

#[test]
fn r3_empty_certificate_responses_back_off_while_a_batch_waits_for_space() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    report_disk(&mut node, 1 << 20, 1 << 20, None);
    let chain = fixture.create_chain(1, 1, &"x".repeat(1 << 20));
    node.receive_certificate(&chain);
    node.receive_batches(&chain);
    receive_release(&mut node, &fixture, 2, 1, 3);
    let mut request_count = 0;
    for _ in 0..500 {
        node.run_for(10 * MILLISECOND);
        for (_, message) in std::mem::take(&mut node.sent) {
            if let PeerMessage::Fetch(fetch) = message {
                request_count += 1;
                node.receive_frame(2, &PeerMessage::FetchDone(fetch));
            }
        }
    }
    assert!((1..10).contains(&request_count), "{request_count} requests");
}

#[test]
fn undeliverable_batches_cannot_take_the_space_of_other_chains() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    report_disk(&mut node, 1 << 20, 1 << 20, None);
    let payload = "x".repeat(30_000);
    node.receive_batches(&fixture.create_chain(1, 40, &payload));
    node.receive_batches(&fixture.create_chain(2, 40, &payload));
    // A quarter of the capacity, and then a sixteenth.
    assert_eq!([1, 2].map(|chain| node.get_member(chain).stored_height.0), [9, 3]);
}

#[test]
fn full_node_logs_a_liar_s_announcements_at_doubling_intervals_until_it_has_space() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    for (free_bytes, incarnations, expected_count) in
        [(0, 1..=128, 8), (CAPACITY_BYTES, 129..=138, 10)]
    {
        report_disk(&mut node, CAPACITY_BYTES, free_bytes, None);
        let is_logged = |&incarnation: &u64| {
            node.run_for(SECOND);
            node.receive_frame(1, &fixture.sign_announcement(1, incarnation));
            node.get_member(1).incarnation == Incarnation(incarnation)
        };
        assert_eq!(incarnations.filter(is_logged).count(), expected_count);
    }
}

#[test]
fn recovering_node_stores_its_own_batches_beyond_the_quota() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.restore_disk(0, true);
    report_disk(&mut node, 1 << 20, 1 << 20, None);
    let payload = "x".repeat(30_000);
    node.receive_batches(&fixture.create_chain(1, 40, &payload));
    fixture.create_chain(0, 6, &payload).iter().for_each(|batch| node.receive_frame(1, batch));
    assert_eq!([0, 1].map(|chain| node.get_member(chain).stored_height.0), [6, 14]);
}

#[test]
fn s4_recovering_node_has_a_second_quota_for_superseded_batches() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.restore_disk(0, true);
    report_disk(&mut node, 1 << 20, 1 << 20, None);
    node.receive_frame(2, &fixture.sign_announcement(2, 1));
    for chain in [1, 2] {
        node.receive_batches(&fixture.create_chain(chain, 40, &"x".repeat(30_000)));
    }
    assert_eq!([1, 2].map(|chain| node.get_member(chain).stored_height.0), [14, 8]);
}

#[test]
fn quorum_is_not_logged_without_space_and_is_logged_once_there_is_some() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    let chain = fixture.create_chain(1, 1, "payload");
    node.receive_batches(&chain);
    report_disk(&mut node, CAPACITY_BYTES, CAPACITY_BYTES / 32, Some([0; 4]));
    let last_index = node.replica.durable_state().last_index();
    node.receive_acks(1..4, &chain[0]);
    node.receive_certificate(&chain);
    assert_eq!(node.replica.durable_state().last_index(), last_index);

    report_disk(&mut node, CAPACITY_BYTES, CAPACITY_BYTES / 16, Some([0; 4]));
    assert_eq!(node.list_delivered(), [(1, 1)]);
}

#[test]
fn node_acks_only_batches_whose_quorums_have_space_and_delivers_them_all() {
    const SMALL_CAPACITY_BYTES: u64 = 8 << 20;
    let fixture = Fixture::with_firms(31, 1);
    let mut node = Node::new(&fixture, 0);
    let chain = fixture.create_chain(1, 100, "payload");
    // Nothing is deleted, so each record takes from a quarter of the capacity.
    let report_free_space = |node: &mut Node| {
        let sizes = node.log.records.iter().map(|record| record.encode().size_bytes() as u64);
        let free_bytes = SMALL_CAPACITY_BYTES / 4 - sizes.sum::<u64>();
        report_disk(node, SMALL_CAPACITY_BYTES, free_bytes, Some([0; 4]));
    };
    report_free_space(&mut node);
    node.receive_batches(&chain);
    let acked_height = node.get_acked_tip(1).height.0;
    assert!(acked_height > 20);
    for (batch, counter) in chain.iter().zip(1..=acked_height) {
        for signer in (1..).take(fixture.committee.quorum()) {
            node.receive_frame(signer, &fixture.sign_ack(signer, counter, &[batch], &[]));
        }
        report_free_space(&mut node);
    }
    assert_eq!(node.get_member(1).delivered_height.0, acked_height);
}

/// One of 64 senders has 50 MB/s of payload in flight for 400 ms, with a budget of 6 GiB.
#[test]
fn share_of_the_disk_does_not_narrow_the_window_of_the_reference_burst() {
    const BATCH_MESSAGES: u64 = 250;
    let fixture = Fixture::with_firms(64, 2);
    let mut node = Node::new(&fixture, 0);
    let capacity_bytes = (6 << 30) - (256 << 20);
    report_disk(&mut node, capacity_bytes, capacity_bytes / 32 * 9, None);
    let payload = "x".repeat(2048);
    for batch_count in 0..40 {
        let numbers = (batch_count * BATCH_MESSAGES + 1..).take(BATCH_MESSAGES as usize);
        let messages = Vec::from_iter(numbers.map(|it| create_message("payments", it, &payload)));
        node.submit_messages(1, &messages, Cursor::default());
        node.run_for(10 * MILLISECOND);
    }
    let counts = node.list_sent_batches(None).into_iter().map(|it| it.header.message_count);
    assert_eq!(u64::from(counts.sum::<u32>()), 40 * BATCH_MESSAGES);
}

#[test]
fn sender_stays_within_the_share_that_a_recovering_peer_can_store() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    report_disk(&mut node, 1 << 20, 1 << 20, None);
    let payload = "x".repeat(30_000);
    for number in 1..=6 {
        node.submit_messages(1, &[create_message("payments", number, &payload)], Cursor::default());
        node.run_for(100 * MILLISECOND);
    }
    // The third batch exceeds the share of 64 KiB. The other messages wait without a refusal.
    assert_eq!((node.take_events(1), node.get_member(0).stored_height), (Vec::new(), Height(3)));
}

/// The sender's other batch at height 1 depends on the future, and has no space in the quota.
#[test]
fn r1_buffered_batch_that_cannot_be_stored_does_not_exclude_its_height_from_a_fetch() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 3, "a");
    let payload = "x".repeat(100_000);
    let other = fixture.draft_first(1).add_message(create_message("p", 1, &payload));
    let mut node = Node::new(&fixture, 0);
    report_disk(&mut node, 1 << 20, 1 << 20, None);
    node.receive_batches([&other.set_dependency(2, 1).sign(), &chain[2]]);
    node.receive_acks([2, 3], &chain[2]);
    node.run_for(SECOND / 2);
    let mut fetches = node.sent.iter().filter_map(|(_, message)| match message {
        PeerMessage::Fetch(fetch)
            if (fetch.kind, fetch.chain) == (FetchKind::Batches, NodeId(1)) =>
        {
            Some(fetch)
        }
        _ => None,
    });
    assert!(fetches.any(|fetch| fetch.first == Height(1)));
}

/// The first batch is certified and lacks disk space, and no peer serves the second one's certificate.
#[test]
fn r3_certificate_request_backs_off_while_a_batch_waits_for_space() {
    let fixture = Fixture::new();
    let payload = "x".repeat(100_000);
    let first = fixture.draft_first(1).add_message(create_message("p", 1, &payload));
    let first = first.set_dependency(2, 1).sign();
    let second = fixture.draft_child(&first).sign();
    let mut node = Node::new(&fixture, 0);
    report_disk(&mut node, 1 << 20, 1 << 20, None);
    node.receive_certified_batches(&[first]);
    node.receive_frame(3, &fixture.sign_ack(3, 2, &[&second], &[&second]));
    assert_request_backoff(&mut node);
}

/// Node 3 acks another first batch, and does not serve it.
#[test]
fn r3_fork_probe_backs_off_while_a_batch_waits_for_space() {
    let fixture = Fixture::new();
    let first = fixture.draft_first(1).set_dependency(2, 1).sign();
    let payload = "x".repeat(100_000);
    let message = create_message("p", 1, &payload);
    let second = fixture.draft_child(&first).add_message(message).sign();
    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&first]);
    let chain = [first, second];
    node.receive_certificate(&chain);
    report_disk(&mut node, 1 << 20, 1 << 20, None);
    node.receive_batches(&chain);
    assert_eq!(node.get_member(1).stored_height, Height(1));
    node.receive_acks([3], &fixture.draft_first(1).sign());
    assert_request_backoff(&mut node);
}

/// Answers every request with an empty response, and counts those for chain 1.
fn assert_request_backoff(node: &mut Node) {
    let mut request_count = 0;
    for _ in 0..1000 {
        node.run_for(10 * MILLISECOND);
        for (peer, message) in std::mem::take(&mut node.sent) {
            let PeerMessage::Fetch(fetch) = message else { continue };
            node.handle_frame(peer.unwrap().0, &PeerMessage::FetchDone(fetch));
            request_count += usize::from(fetch.chain == NodeId(1));
        }
    }
    assert!((1..=10).contains(&request_count), "{request_count} requests in 10 s");
}

#[test]
fn g1_recovering_node_releases_what_it_has_delivered() {
    let fixture = Fixture::new();
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes[0].restore_disk(0, true);
    cluster.nodes[1].submit_numbers(1, 1..=1, "a");
    // Node 0 cannot cover the tip of node 2.
    cluster.nodes[2].submit_numbers(1, 1..=1, "b");
    cluster.run_with_network(3 * SECOND, |_, destination, message| {
        let is_withheld = matches!(message, PeerMessage::Batch(it) if it.header().sender.0 == 2);
        (destination != 0 || !is_withheld).then_some(MILLISECOND)
    });
    assert!(cluster.nodes[0].replica.durable_state().is_recovering());
    let request = report_disk(&mut cluster.nodes[3], CAPACITY_BYTES, CAPACITY_BYTES, None);
    assert_eq!(request.stable.as_slice(), [0, 1, 0, 0].map(Height));
    assert_eq!(request.peer_releases[0].as_ref().unwrap().progress.released, request.stable);
}

/// Node 1 has lost its disk, and releases the same heights again.
#[test]
fn g5_release_below_the_stable_heights_does_not_replace_their_proof() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    let stable = Position::from([0, 5, 0, 0].map(Height));
    let peer_releases = vec![PeerRelease { heights: stable.clone(), proof: None }; 4].into();
    let disk = DiskUsage {
        capacity_bytes: CAPACITY_BYTES,
        free_bytes: CAPACITY_BYTES,
        ..DiskUsage::default()
    };
    let report = MaintenanceReport {
        has_more_work: true,
        disk,
        stable,
        peer_releases,
        ..MaintenanceReport::default()
    };
    for (height, is_counted) in [(4, false), (5, true)] {
        receive_release(&mut node, &fixture, 1, height, height);
        node.replica.handle_maintenance(node.now, report.clone());
        node.advance_replica();
        assert_eq!(node.maintenance_request.take().unwrap().peer_releases[1].is_some(), is_counted);
    }
}

#[test]
fn g6_notices_refuse_publishes_only_while_no_quorum_is_left_without_them() {
    let mut node = Node::new(&Fixture::new(), 0);
    for (peer, is_exceeded, is_refused) in
        [(1, true, false), (1, true, false), (2, true, true), (2, false, false), (3, true, true)]
    {
        node.receive_frame(peer, &PeerMessage::ShareExceeded(is_exceeded));
        let objecting_peers = vec![NodeId(1), NodeId(peer)];
        let expected = RefusalReason::ShareExceeded { holders: Vec::new(), objecting_peers };
        assert_eq!(node.replica.status_view().find_outage(), is_refused.then_some(expected));
    }
    let text = node.replica.status_view().find_outage().unwrap().to_string();
    assert!(
        text.ends_with("nodes: `rivenhall status` names the holders at node 1, node 3"),
        "{text}"
    );
    node.run_for(6000 * MILLISECOND);
    report_disk(&mut node, CAPACITY_BYTES, CAPACITY_BYTES, None);
    assert_eq!(node.replica.status_view().find_outage(), None);
}

/// Chain 1 holds all but `free_bytes` of the disk.
fn report_flood(node: &mut Node, free_bytes: u64) {
    let report = MaintenanceReport {
        disk: DiskUsage { capacity_bytes: CAPACITY_BYTES, free_bytes, ..DiskUsage::default() },
        held: HeldSpace {
            chain_bytes: vec![0, CAPACITY_BYTES - free_bytes, 0, 0],
            ..HeldSpace::default()
        },
        ..MaintenanceReport::default()
    };
    node.replica.handle_maintenance(node.now, report);
}

#[test]
fn g6_firm_over_its_share_gets_no_ack_unless_a_quorum_has_capacity() {
    let fixture = Fixture::with_firms(4, 1);
    let mut node = Node::new(&fixture, 0);
    report_flood(&mut node, 7 << 30);
    let batches = [1, 2].map(|sender| fixture.draft_first(sender).sign());
    node.receive_batches(&batches);
    node.receive_acks([1, 2], &batches[0]);
    assert_eq!([1, 2].map(|chain| node.get_acked_tip(chain).height.0), [0, 1]);
    node.receive_acks([3], &batches[0]);
    assert_eq!(node.list_delivered(), [(1, 1)]);
}

#[test]
fn g6_firms_chains_divide_its_allowance_between_two_measurements() {
    let [alone, with_siblings] = [1, 3].map(|nodes_per_firm| {
        let fixture = Fixture::with_firms(7, nodes_per_firm);
        let mut node = Node::new(&fixture, 6);
        report_disk(&mut node, 2 << 20, 2 << 20, None);
        for batch in fixture.create_chain(0, 60, &"x".repeat(30_000)) {
            // No quorum forms without node 6.
            node.receive_batches([&batch]);
            node.receive_acks([0, 3, 4, 5], &batch);
            node.run_for(20 * MILLISECOND);
        }
        node.list_delivered().len()
    });
    assert!((30..40).contains(&alone), "{alone}");
    assert_eq!(with_siblings, alone.div_ceil(3));
}

/// Only node 6 has space for the flood of node 1, and the recovering node adopts its tip.
#[test]
fn s5_firm_over_its_share_blocks_no_other_firms_recovery_and_cannot_take_the_reserve() {
    let fixture = Fixture::with_firms(7, 2);
    for (recovering, free_bytes, is_settled) in
        [(2, 7 << 30, true), (0, 7 << 30, false), (2, 11 << 29, false)]
    {
        let mut cluster = Cluster::new(&fixture);
        cluster.nodes[..6].iter_mut().for_each(|node| report_flood(node, free_bytes));
        cluster.nodes[6].receive_batches(&fixture.create_unnamed_chain(1, 3, "a"));
        cluster.nodes[recovering].restore_disk(0, true);
        cluster.run_with_links(20 * SECOND, |source, destination| source != 1 && destination != 1);
        let expected = if is_settled { Phase::Active } else { Phase::Settling { chain_count: 1 } };
        assert_eq!(cluster.nodes[recovering].replica.phase(), expected);
        assert_eq!(cluster.list_sequences(1)[recovering], if is_settled { 3 } else { 0 });
    }
}

fn report_budget(node: &mut Node, budget_bytes: u64) {
    let capacity_bytes = budget_bytes / 32 * 29;
    let disk =
        DiskUsage { budget_bytes, capacity_bytes, free_bytes: capacity_bytes, used_bytes: 0 };
    node.replica.handle_maintenance(node.now, MaintenanceReport { disk, ..Default::default() });
}

#[test]
fn s5_smallest_budget_has_space_for_every_superseded_batch_that_a_peer_acks() {
    assert_smallest_budget_has_space(0, 32 << 20);
}

#[test]
fn s5_agreed_budget_has_space_for_every_superseded_batch_that_a_peer_acks() {
    assert_smallest_budget_has_space(3 << 20, 200_000);
}

fn assert_smallest_budget_has_space(min_disk_budget_bytes: u64, window_bytes: usize) {
    let limits = Limits {
        min_disk_budget_bytes,
        window_bytes,
        max_payload_bytes: 60_000,
        max_batch_bytes: 100_000,
        range_bytes: 16 << 10,
        window_batches: 64,
        ..Limits::default()
    };
    let fixture = Fixture::with_limits(4, 1, limits);
    let chain = fixture.create_chain(1, 40, &"x".repeat(50_000));
    let [mut large, mut small] = [2, 0].map(|node| Node::new(&fixture, node));
    large.receive_batches(&chain);
    let acked = &chain[..large.get_acked_tip(1).height.0 as usize];
    let opening = fixture.open_incarnation(1, acked.last().unwrap());
    report_budget(&mut small, fixture.committee.get_min_valid_budget_bytes());
    small.receive_batches([&opening].into_iter().chain(acked));
    assert_eq!(small.get_acked_tip(1).height, opening.header.height);
}

#[test]
fn b2_share_of_a_busy_sender_follows_its_deliveries_and_falls_with_those_of_others() {
    const BUDGET_BYTES: u64 = 32 << 20;
    let limits =
        Limits { range_bytes: 1 << 16, min_disk_budget_bytes: BUDGET_BYTES, ..Limits::default() };
    let (fixture, payload) = (Fixture::with_limits(7, 1, limits), "x".repeat(100_000));
    let mut node = Node::new(&fixture, 0);
    report_budget(&mut node, BUDGET_BYTES);
    node.submit_numbers(1, 1..=72, &payload);
    let count_undelivered = |node: &Node| {
        let sent = node.list_sent_batches(None).pop().unwrap();
        (sent.header.last_sequence().0 - node.get_member(0).delivered_sequence.0, sent)
    };
    let mut counts = Vec::new();
    for _ in 0..3 {
        let (count, last_batch) = count_undelivered(&node);
        counts.push(count);
        node.receive_acks(1..5, &last_batch);
    }
    // An equal share is 1.1 MB, and a batch has three messages.
    assert_eq!(counts, [12, 12, 24]);
    node.receive_acks(1..5, &count_undelivered(&node).1);
    node.receive_certified_batches(&fixture.create_chain(1, 60, &payload));
    report_budget(&mut node, BUDGET_BYTES);
    node.submit_numbers(1, 73..=100, &payload);
    assert_eq!(count_undelivered(&node).0, 12);
}

#[test]
fn r4_liars_that_earn_shares_in_turn_pin_no_more_than_the_quotas() {
    const BUDGET_BYTES: u64 = 16 << 20;
    let limits = Limits {
        max_payload_bytes: 30_000,
        max_batch_bytes: 100_000,
        range_bytes: 1 << 14,
        window_batches: 128,
        window_bytes: 1 << 19,
        min_disk_budget_bytes: BUDGET_BYTES,
        ..Limits::default()
    };
    let (fixture, payload) = (Fixture::with_limits(16, 1, limits), "x".repeat(25_000));
    let mut node = Node::new(&fixture, 0);
    for liar in 1..=5 {
        // The first one fills the common quota.
        let (chain, earned_count) =
            (fixture.create_chain(liar, 200, &payload), 70 * usize::from(liar > 1));
        for (index, batch) in chain.into_iter().enumerate() {
            report_budget(&mut node, BUDGET_BYTES);
            match index < earned_count {
                true => node.receive_certified_batches(&[batch]),
                false => node.receive_frame(liar, &batch),
            }
        }
    }
    let usages = (1..=5).map(|liar| node.replica.status_view().get_buffer_usage(NodeId(liar)));
    let pinned_bytes: usize = usages.map(|usage| usage.pending_bytes).sum();
    // The common and the recent quota, and five equal shares with one more batch each.
    let unit_bytes = BUDGET_BYTES as usize / 32 * 29 / 32;
    assert!(pinned_bytes <= 12 * unit_bytes + 5 * (unit_bytes / 2 + 26_000), "{pinned_bytes}");
}

#[test]
fn s5_opening_is_stored_although_its_parent_outweighs_the_pending_limit() {
    let fixture = Fixture::with_byte_window();
    let producers = Vec::from_iter((0..400).map(|index| format!("p{index}")));
    let draft = (producers.iter()).fold(fixture.draft_first(1), |draft, name| {
        draft.add_message(create_message(name, 1, "a"))
    });
    let parent = draft.sign();
    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&parent]);
    node.receive_batches([&fixture.open_incarnation(1, &parent)]);
    assert_eq!(node.get_acked_tip(1).height, Height(2));
}

#[test]
fn g4_release_of_stable_data_by_a_reinstated_peer_does_not_blame_the_file_system() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.receive_certified_batches(&fixture.create_chain(1, 1, "a"));
    (1..3).for_each(|peer| receive_release(&mut node, &fixture, peer, 100, 1));
    let report_stall = |node: &mut Node| {
        let stable = Position::from([0, 1, 0, 0].map(Height));
        let disk = DiskUsage { capacity_bytes: 1 << 30, ..DiskUsage::default() };
        let (awaited, has_more_work) = (Some(stable.clone()), true);
        let report =
            MaintenanceReport { disk, stable, awaited, has_more_work, ..Default::default() };
        node.replica.handle_maintenance(node.now, report);
        node.advance_replica();
        node.replica.status_view().find_outage()
    };
    for _ in 0..2 {
        let holders = vec![Holder::Node(NodeId(3))];
        assert_eq!(report_stall(&mut node), Some(RefusalReason::DiskFull { holders }));
    }
    receive_release(&mut node, &fixture, 3, 100, 1);
    assert_eq!(node.replica.status_view().find_outage(), None);
    // This step was requested before the release, and the next one after it.
    assert_eq!(report_stall(&mut node), None);
    assert_eq!(report_stall(&mut node), Some(RefusalReason::DiskFull { holders: Vec::new() }));
}

#[test]
fn g1_release_of_an_unrecorded_round_counts_only_until_the_next_ack() {
    let fixture = Fixture::new();
    let (mut node, batches) = (Node::new(&fixture, 0), fixture.create_chain(1, 2, "a"));
    node.receive_certified_batches(&batches);
    (1..3).for_each(|peer| receive_release(&mut node, &fixture, peer, 100, 2));
    let proof = create_release_proof(&fixture, 7, 0, 1);
    node.receive_frame(3, &PeerMessage::Recovery(RecoveryMessage::Release(proof.into())));
    assert_eq!(request_stable_height(&mut node), 1);
    receive_release(&mut node, &fixture, 3, 100, 2);
    assert_eq!(request_stable_height(&mut node), 2);
}

fn request_stable_height(node: &mut Node) -> u64 {
    node.run_for(2 * SECOND);
    report_disk(node, CAPACITY_BYTES, CAPACITY_BYTES, None).stable[NodeId(1)].0
}

/// Node 3 has released `height` of chain 1.
fn create_release_proof(
    fixture: &Fixture,
    incarnation: u64,
    counter: u64,
    height: u64,
) -> ReleaseProof {
    let released = Position::from([0, height, 0, 0].map(Height));
    let progress = std::sync::Arc::new(Progress::new(released.clone(), released));
    let mut statement = AckStatement::clone(&fixture.sign_ack(3, counter, &[], &[]).statement);
    statement.progress_digest = progress.compute_digest();
    statement
        .incarnations
        .0
        .extend((incarnation > 0).then_some((NodeId(3), Incarnation(incarnation))));
    ReleaseProof { statement: Signed::new(statement, &fixture.committee, &create_key(3)), progress }
}

#[test]
fn g1_absent_holder_is_released_by_its_own_signature_from_another_peer() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.receive_certified_batches(&fixture.create_chain(1, 3, "a"));
    (1..3).for_each(|peer| receive_release(&mut node, &fixture, peer, 100, 3));
    node.replica.handle_disconnected(NodeId(3));
    assert_eq!(request_stable_height(&mut node), 0);
    let create_proof =
        |incarnation, counter, height| create_release_proof(&fixture, incarnation, counter, height);
    let forged =
        ReleaseProof { progress: create_proof(0, 100, 3).progress, ..create_proof(0, 100, 2) };
    for (proof, expected) in [
        (forged, 0),
        (create_proof(7, 0, 3), 0),
        (create_proof(0, 100, 2), 2),
        (create_proof(0, 99, 1), 2),
    ] {
        let response = PeerMessage::Snapshot(SnapshotMessage::Release(proof.into()).into());
        (1..3).for_each(|peer| node.receive_frame(peer, &response));
        assert_eq!(request_stable_height(&mut node), expected);
    }
}

/// Node 0 has space for one batch of 150 KiB above the limit for an entry, and must cover that of chain 1.
/// It first gets one of `first_sender`.
fn assert_full_node_enters_epoch(first_sender: u16) {
    const SMALL_CAPACITY_BYTES: u64 = 8 << 20;
    let (genesis, payload) = (create_governed_fixture(4, 1), "a".repeat(150 << 10));
    let batch = genesis.create_chain(1, 1, &payload).remove(0);
    let mut node = Node::new(&genesis, 0);
    report_disk(&mut node, SMALL_CAPACITY_BYTES, SMALL_CAPACITY_BYTES / 32 * 3, Some([0, 0, 1, 0]));
    node.receive_batches(&genesis.create_chain(first_sender, 1, &payload));
    assert_eq!(node.get_member(first_sender.into()).stored_height, Height(0));

    node.receive_frame(1, &genesis.decide_change(change_window(64)).0);
    for signer in 1..4 {
        node.receive_frame(
            signer,
            &genesis.make_final(genesis.sign_ack(signer, 9, &[&batch], &[])),
        );
    }
    node.receive_batches([&batch]);
    assert_eq!(node.get_epoch(), 1, "the entry lacks space");
}

#[test]
fn m6_full_node_stores_the_batches_that_its_entry_must_cover() {
    assert_full_node_enters_epoch(1);
}

/// An open bug: `journal/bugs/full_node_misses_entry.md`.
#[test]
#[should_panic(expected = "the entry lacks space")]
fn m6_liar_cannot_take_the_space_that_an_entry_needs() {
    assert_full_node_enters_epoch(3);
}
