//! R1 to R4: fetching what is missing, and the cost of false claims.

use std::sync::Arc;

use FetchKind::{Batches, Certificate};

use crate::harness::*;

/// Node 0, whose nearest peer is 3 and whose furthest is 1.
fn create_node(fixture: &Fixture) -> Node {
    let mut node = Node::new(fixture, 0);
    for peer in 1..4 {
        node.replica.handle_round_trip(NodeId(peer), u32::from(4 - peer) * 10 * MILLISECOND);
    }
    node
}

fn sign_maximum_claim(fixture: &Fixture, signer: u16) -> Ack {
    let invented =
        fixture.draft_first(1).edit_header(|fields| fields.height = Height(u64::MAX)).sign();
    fixture.sign_ack(signer, 1, &[&invented], &[&invented])
}

#[test]
fn r1_batch_acked_by_more_than_f_is_fetched_promptly_from_the_nearest_acker() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let mut node = create_node(&fixture);
    node.receive_acks([1, 2], &chain[1]);
    node.run_for(100 * MILLISECOND);
    assert_eq!(node.list_requests(Batches), [(2, 1..=2)]);
    chain.iter().for_each(|batch| node.receive_frame(2, batch));
    assert_eq!(node.list_delivered(), [(1, 1), (1, 2)]);
}

#[test]
fn r1_fetch_returns_only_the_batches_that_the_requester_lacks() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(3, 9, "a");
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes.truncate(2);
    cluster.nodes[0].receive_batches([1, 2, 4, 5, 7, 8].map(|index| &chain[index]));
    cluster.nodes[1].receive_certified_batches(&chain[..5]);
    cluster.nodes[1].receive_batches(&chain[5..]);
    let mut heights = Vec::new();
    cluster.run_with_network(SECOND, |_, _, message| {
        if let PeerMessage::Batch(batch) = message {
            heights.push(batch.header().height.0);
        }
        Some(MILLISECOND)
    });
    assert_eq!(heights, [1, 4, 7]);
}

#[test]
fn r1_batch_acked_by_one_peer_is_fetched_after_the_repair_delay() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture);
    node.receive_acks([2], &fixture.draft_first(1).sign());
    node.run_for(35 * MILLISECOND);
    assert_eq!(node.list_requests(Batches), []);
    node.run_for(35 * MILLISECOND);
    assert_eq!(node.list_requests(Batches), [(2, 1..=1)]);
}

#[test]
fn r1_batch_that_reached_one_node_is_certified_after_its_sender_dies() {
    let mut cluster = Cluster::new(&Fixture::new());
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_with_links(5 * MILLISECOND, |source, destination| (source, destination) == (0, 1));
    cluster.run_with_links(10 * SECOND, |source, destination| source != 0 && destination != 0);
    assert_eq!(cluster.list_sequences(0), [0, 1, 1, 1]);
}

#[test]
fn r1_fork_is_exposed_even_if_only_one_branch_is_acked() {
    let fixture = Fixture::new();
    for invented_height in [0, 9] {
        let mut cluster = Cluster::new(&fixture);
        cluster.nodes.pop();
        cluster.nodes[0].receive_batches(&fixture.create_chain(3, 2, "a"));
        cluster.nodes[1]
            .receive_batches([&fixture.draft_first(3).set_dependency(0, invented_height).sign()]);
        cluster.run_for(30 * SECOND);
        assert!(
            cluster.nodes.iter().all(|node| node.get_member(3).has_equivocated),
            "{invented_height}"
        );
    }
}

/// Node 0 signs no ack while it recovers, so no peer can notice the fork.
#[test]
fn r1_fork_is_exposed_by_a_recovering_node_whose_branch_exceeds_the_window() {
    let fixture = Fixture::with_limits(7, 1, Limits { window_batches: 2, ..Limits::default() });
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes.pop();
    for node in &mut cluster.nodes[1..] {
        // No ack of a superseded batch is a vote, so this branch gets no certificate.
        node.receive_frame(6, &fixture.sign_announcement(6, 1));
        node.receive_batches(&fixture.create_chain(6, 2, "a"));
    }
    cluster.nodes[0].restore_disk(0, true);
    cluster.nodes[0].receive_batches(&fixture.create_chain(6, 3, "b"));
    cluster.run_for(30 * SECOND);
    assert!(cluster.nodes.iter().all(|node| node.get_member(6).has_equivocated));
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
}

#[test]
fn r1_healthy_network_needs_no_request() {
    let mut cluster = Cluster::new(&Fixture::new());
    for round in 0..100 {
        let number = round / 4 + 1;
        cluster.nodes[round as usize % 4].submit_numbers(1, number..=number, "a");
        let duration = if round < 99 { 10 * MILLISECOND } else { 10 * SECOND };
        cluster.run_with_network(duration, |_, _, message| {
            assert!(!matches!(message, PeerMessage::Fetch(_)), "{message:?}");
            Some(50 * MILLISECOND)
        });
    }
    assert_eq!(cluster.list_sequences(3), [25; 4]);
}

#[test]
fn r2_certificate_is_fetched_from_a_peer_that_delivered_or_depends_on_it() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let report = fixture.sign_ack(2, 1, &[&chain[1]], &[&chain[1]]).decode_frame(&fixture);
    let dependent = fixture.draft_first(2).set_dependency(1, 2).sign().decode_frame(&fixture);
    for claim in [report, dependent] {
        let mut node = create_node(&fixture);
        node.receive_frame(2, &claim.unwrap());
        node.run_for(100 * MILLISECOND);
        assert_eq!(node.list_requests(Certificate), [(2, 1..=2)]);
        assert_eq!(node.list_requests(Batches), [(2, 1..=2)]);
    }
}

/// P5. Only node 0 gets the liar's ack, and node 2 has acked another branch.
#[test]
fn r2_what_one_node_delivers_all_deliver() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(3, 1, "a");
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes.pop();
    cluster.nodes[..2].iter_mut().for_each(|node| node.receive_batches(&chain));
    cluster.nodes[2].receive_batches([&fixture.draft_first(3).sign()]);
    cluster.nodes[0].receive_acks([3], &chain[0]);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.list_sequences(3), [1; 3]);
}

#[test]
fn r3_false_claim_costs_bounded_requests_with_backoff() {
    let fixture = Fixture::with_window(4);
    let mut node = create_node(&fixture);
    node.receive_frame(3, &sign_maximum_claim(&fixture, 3));
    let mut request_count = 0;
    for _ in 0..3000 {
        node.run_for(10 * MILLISECOND);
        for (peer, message) in std::mem::take(&mut node.sent) {
            let PeerMessage::Fetch(request) = message else { continue };
            assert_eq!((peer, request.last), (Some(NodeId(3)), Height(8)));
            node.handle_frame(3, &PeerMessage::FetchDone(request));
            request_count += 1;
        }
    }
    assert!((2..=20).contains(&request_count), "{request_count} requests in 30 s");
}

#[test]
fn r3_claim_of_the_maximum_height_blocks_neither_publishing_nor_repair() {
    let fixture = Fixture::new();
    let retractions: [&dyn Fn(&mut Node); 3] =
        [&|_| {}, &|node| node.receive_frame(3, &fixture.sign_ack(3, 2, &[], &[])), &|node| {
            node.replica.handle_disconnected(NodeId(3))
        }];
    for retract_claim in retractions {
        let mut node = create_node(&fixture);
        node.receive_frame(3, &sign_maximum_claim(&fixture, 3));
        node.run_for(100 * MILLISECOND);
        retract_claim(&mut node);
        assert_eq!(node.replica.status_view().find_outage(), None);
        node.submit_numbers(1, 1..=1, "a");
        node.receive_acks([1, 2], &node.list_sent_batches(None)[0]);
        assert_eq!(node.list_delivered(), [(0, 1)]);

        node.receive_acks([1, 2], &fixture.create_chain(1, 2, "a")[1]);
        node.run_for(2 * SECOND);
        assert!(node.list_requests(Batches).contains(&(2, 1..=2)));
        assert_eq!(
            node.list_sent_acks().last().unwrap().progress.released.as_slice(),
            [1, 0, 0, 0].map(Height)
        );
    }
}

#[test]
fn r3_nearest_peer_cannot_throttle_a_catch_up() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 100, "a");
    for is_response_ended in [false, true] {
        let mut node = create_node(&fixture);
        node.receive_acks([2, 3], &chain[99]);
        for batch in &chain[..10] {
            node.run_for(900 * MILLISECOND);
            node.handle_frame(3, batch);
            if is_response_ended {
                let request = Fetch::new(Batches, NodeId(1), batch.header.height, Height(100));
                node.handle_frame(3, &PeerMessage::FetchDone(request));
            }
        }
        let requests = node.list_requests(Batches);
        assert!(requests.iter().any(|(peer, _)| *peer == 2), "{requests:?}");
    }
}

#[test]
fn r4_flood_is_limited_to_its_senders_share() {
    let payload = "x".repeat(60_000);
    for (fixture, max_stored_count) in
        [(Fixture::with_window(2), 4), (Fixture::with_byte_window(), 5)]
    {
        let mut node = create_node(&fixture);
        let mut batch = fixture
            .draft_first(1)
            .set_dependency(2, u64::MAX)
            .add_message(create_message("p", 1, &payload))
            .sign();
        for number in 2..20 {
            let far_future =
                fixture.draft_child(&batch).edit_header(|fields| fields.height.0 <<= 40).sign();
            node.receive_batches([&batch, &far_future]);
            batch = fixture
                .draft_child(&batch)
                .add_message(create_message("p", number, &payload))
                .sign();
        }
        assert_eq!(node.get_member(1).stored_height, Height(max_stored_count));
        assert_eq!(node.get_acked_tip(1), Tip::default());
        node.receive_certified_batches(&fixture.create_chain(2, 2, "honest"));
        assert_eq!(node.list_delivered(), [(2, 1), (2, 2)]);
    }
}

#[test]
fn r4_lagging_node_fetches_what_it_dropped_during_a_flood() {
    let fixture = Fixture::with_window(2);
    let mut cluster = Cluster::new(&fixture);
    let mut flood = Vec::new();
    let mut invented = fixture.draft_first(2).set_dependency(0, u64::MAX).sign();
    for number in 1..=40 {
        let far_future =
            fixture.draft_child(&invented).edit_header(|it| it.height.0 += 1000).sign();
        for batch in [invented.clone(), far_future] {
            let (batch, node) =
                (Arc::new(batch.verify(&fixture.committee).unwrap()), &mut cluster.nodes[3]);
            flood.push(Arc::downgrade(&batch));
            node.replica.handle_message(node.now, NodeId(2), PeerMessage::Batch(batch));
            node.advance_replica();
        }
        assert!(flood.iter().filter(|batch| batch.strong_count() > 0).count() <= 4);
        invented = fixture.draft_child(&invented).sign();

        // Node 3 misses the first batch and cannot ask for it, so it has no space for the rest.
        cluster.nodes[0].submit_numbers(1, number..=number, "a");
        cluster.run_with_links(5 * MILLISECOND, |source, destination| {
            source != 3 && (destination != 3 || number > 1)
        });
    }
    assert_eq!(cluster.list_sequences(0), [40, 40, 40, 0]);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.list_sequences(0), [40; 4]);
    let flooded = cluster.nodes[3].get_member(2);
    assert_eq!((flooded.stored_height, flooded.acked_height), (Height(4), Height(0)));
}

#[test]
fn r4_batches_without_a_parent_hold_bounded_memory_lowest_heights_first() {
    let list_held_heights = |node: &mut Node, fixture: &Fixture, sender, count, payload_bytes| {
        let mut references = Vec::new();
        for batch in
            fixture.create_chain(sender, count, &"x".repeat(payload_bytes)).drain(1..).rev()
        {
            let batch = Arc::new(batch.verify(&fixture.committee).unwrap());
            references.push(Arc::downgrade(&batch));
            node.replica.handle_message(node.now, NodeId(sender), PeerMessage::Batch(batch));
        }
        let held_batches = references.iter().rev().filter_map(|batch| batch.upgrade());
        Vec::from_iter(held_batches.map(|batch| batch.header().height.0))
    };
    let fixture = &Fixture::with_window(2);
    assert_eq!(list_held_heights(&mut create_node(fixture), fixture, 1, 7, 1), [2, 3, 4]);

    // The first sender takes the reserve. With 64 nodes, a share holds two of these batches.
    let fixture = &Fixture::with_firms(64, 1);
    let node = &mut create_node(fixture);
    assert_eq!(list_held_heights(node, fixture, 1, 103, 1_000_000), Vec::from_iter(2..=101));
    assert_eq!(list_held_heights(node, fixture, 2, 7, 1_000_000), [2, 3]);
}

#[test]
fn r4_stalled_disk_makes_the_replica_report_a_backlog() {
    let mut node = create_node(&Fixture::new());
    node.is_disk_stalled = true;
    node.submit_numbers(1, 1..=1, "a");
    let request = Fetch::new(Certificate, NodeId(1), Height(u64::MAX), Height(u64::MAX));
    for _ in 0..10_000 {
        node.replica.handle_message(node.now, NodeId(1), PeerMessage::Fetch(request));
    }
    assert!(node.replica.is_backlogged());
    node.resume_disk();
    assert!(!node.replica.is_backlogged());
}

#[test]
fn r4_dependency_chain_longer_than_every_buffer_completes_newest_first() {
    let mut cluster = Cluster::new(&Fixture::with_window(2));
    let mut withheld = Vec::new();
    for round in 0..45 {
        let number = round / 3 + 1;
        cluster.nodes[round as usize % 3].submit_numbers(1, number..=number, "a");
        cluster.run_with_network(5 * MILLISECOND, |source, destination, message| {
            if destination == 3 {
                withheld.push((source as u16, message.clone()));
            }
            (destination != 3).then_some(MILLISECOND)
        });
    }
    for (peer, message) in withheld.iter().rev() {
        cluster.nodes[3].handle_frame(*peer, message);
    }
    assert!(cluster.nodes[3].list_delivered().len() < 45);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.list_sequences(2), [15; 4]);
    assert_eq!(cluster.nodes[3].list_delivered(), cluster.nodes[0].list_delivered());
}

#[test]
fn r4_certificate_is_stored_once_and_applied_up_to_the_chains_capacity() {
    let fixture = Fixture::with_window(1);
    let chain = fixture.create_chain(1, 4, "a");
    let mut node = create_node(&fixture);
    node.receive_certificate(&chain);
    let record_count = node.log.records.len();
    node.receive_certificate(&chain);
    assert_eq!(node.log.records.len(), record_count);
    node.receive_batches(&chain);
    assert_eq!(node.list_delivered().len(), 2);
    node.receive_certificate(&chain);
    assert_eq!(node.list_delivered().len(), 4);
}

#[test]
fn r4_flood_of_acks_holds_bounded_memory() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture);
    let oldest = fixture.sign_ack(1, 1, &[], &[]).decode_frame(&fixture).unwrap();
    node.replica.handle_message(node.now, NodeId(1), oldest.clone());
    (2..300).for_each(|counter| node.handle_frame(1, &fixture.sign_ack(1, counter, &[], &[])));
    assert!(matches!(oldest, PeerMessage::Ack(ack) if Arc::strong_count(&ack) == 1));
}

#[test]
fn r4_paused_peers_and_a_paused_consumer_hold_no_memory_and_stall_nobody() {
    const ROUND_COUNT: u64 = 300;
    let fixture = Fixture::with_limits(7, 1, Limits { window_batches: 8, ..Limits::default() });
    let mut cluster = Cluster::new(&fixture);
    let settings =
        Settings { consumers: ["ledger".parse().unwrap()].into(), ..Settings::default() };
    cluster.nodes[0] = Node::with_settings(&fixture, 0, settings);
    for number in 1..=ROUND_COUNT {
        cluster.nodes[0].submit_numbers(1, number..=number, "a");
        // Nodes 5 and 6 stay connected.
        cluster
            .run_with_links(100 * MILLISECOND, |source, destination| source.max(destination) < 5);
        assert_eq!(cluster.list_sequences(0)[..5], [number; 5]);
    }
    for Node { replica, .. } in &cluster.nodes[..5] {
        let usage = replica.status_view().get_buffer_usage(NodeId(0));
        assert_eq!((usage.pending_count, usage.reordered_count), (0, 0));
        assert!(usage.ack_count <= 256, "{} acks", usage.ack_count);
        let state_bytes = replica.durable_state().encode().len();
        assert!(state_bytes < 8 << 10, "{state_bytes} bytes of state");
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.list_sequences(0), [ROUND_COUNT; 7]);
}

/// Node 1 is the only other node of the region. It acks a fork of 61 chains, and retracts those acks
/// just before it ends the responses. So it is never slow enough to lose its preference.
#[test]
fn r3_local_peer_that_stays_busy_cannot_block_a_fetch() {
    let fixture = Fixture::with_firms(64, 1);
    let settings = Settings { regions: vec!["local".into(); 2], ..Settings::default() };
    let mut node = Node::with_settings(&fixture, 0, settings);
    node.replica.handle_round_trip(NodeId(1), MILLISECOND);
    (2..63).for_each(|sender| node.receive_batches(&fixture.create_chain(sender, 1, "a")));
    let forks = Vec::from_iter((2..63).map(|sender| fixture.draft_first(sender).sign()));
    let (mut claimed, missing) = (Vec::from_iter(&forks), fixture.draft_first(63).sign());
    let mut has_asked_honest_peer = false;
    for round in 0..15 {
        if round == 3 {
            claimed.push(&missing);
        }
        node.receive_frame(1, &fixture.sign_ack(1, 2 * round + 1, &claimed, &[]));
        if round == 3 {
            node.receive_acks(2..24, &missing);
        }
        node.run_for(700 * MILLISECOND);
        let retraction = fixture.sign_ack(1, 2 * round + 2, &claimed[forks.len()..], &[]);
        let retraction = retraction.decode_frame(&fixture).unwrap();
        node.replica.handle_message(node.now, NodeId(1), retraction);
        for (peer, message) in std::mem::take(&mut node.sent) {
            let PeerMessage::Fetch(fetch) = message else { continue };
            has_asked_honest_peer |= peer != Some(NodeId(1));
            node.replica.handle_message(node.now, NodeId(1), PeerMessage::FetchDone(fetch));
        }
    }
    assert!(has_asked_honest_peer);
}
