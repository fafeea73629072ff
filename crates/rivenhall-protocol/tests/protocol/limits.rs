//! D1, D2 and D4: the expiry of unnamed producers, and the limits on producers.

use std::time::Duration;

use crate::harness::*;
use crate::producers::is_acked;

const MINUTE_MS: u64 = 60_000;

fn create_unnamed(created_minute: u64, index: u8) -> ProducerName {
    ProducerName::new_unnamed(created_minute * MINUTE_MS, [index; 16])
}

/// Submits number 1 of `producer`, and returns the reason if the node refuses it.
fn submit_first(node: &mut Node, producer: &ProducerName) -> Option<RefusalReason> {
    let session = node.now.as_micros() as u64;
    node.submit_messages(session, &[create_message(producer.as_str(), 1, "a")], Cursor::default());
    find_refusal(node, session)
}

fn find_refusal(node: &mut Node, session: u64) -> Option<RefusalReason> {
    node.take_events(session).into_iter().find_map(|event| match event {
        SessionEvent::Refused(refusal) => Some(refusal.reason),
        _ => None,
    })
}

/// Shows `nodes` each Unix time, two minutes after the previous one.
fn report_clock(cluster: &mut Cluster, nodes: &[usize], unix_minutes: &[u64]) {
    for minute in unix_minutes {
        for &index in nodes {
            let node = &mut cluster.nodes[index];
            node.replica.handle_wall_clock(node.now, minute * MINUTE_MS);
            node.advance_replica();
        }
        cluster.run_for(Duration::from_mins(2));
    }
}

fn measure_state_bytes(node: &Node) -> usize {
    node.replica.durable_state().encode().len()
}

#[test]
fn d1_expiry_outlasts_a_power_loss() {
    for restart in Restart::ALL {
        let mut cluster = Cluster::new(&Fixture::new());
        for minute in [20, 79, 80] {
            assert_eq!(submit_first(&mut cluster.nodes[0], &create_unnamed(minute, 0)), None);
        }
        report_clock(&mut cluster, &[0], &[100, 100, 5000, 100, 50, 50]);
        cluster.nodes[0].write_checkpoint();
        cluster.nodes[0].restart_replica(restart);
        report_clock(&mut cluster, &[0], &[50; 3]);
        let (node, expiry_unix_ms) = (&mut cluster.nodes[0], 79 * MINUTE_MS + 1);
        let refusal = submit_first(node, &create_unnamed(79, 0));
        assert_eq!(refusal, Some(RefusalReason::ProducerExpired { expiry_unix_ms }));
        assert_eq!(submit_first(node, &create_unnamed(80, 1)), None);
    }
}

#[test]
fn d1_expiry_is_durable_and_ignores_one_wrong_clock_reading() {
    let mut cluster = Cluster::new(&Fixture::new());
    for minute in [20, 79, 80] {
        assert_eq!(submit_first(&mut cluster.nodes[0], &create_unnamed(minute, 0)), None);
    }
    report_clock(&mut cluster, &[0], &[100, 100, 5000, 100, 50, 50]);
    for mut node in cluster.nodes.swap_remove(0).list_drained_variants() {
        // After the restart, a clock that is behind confirms an earlier expiry time.
        for _ in 0..3 {
            node.replica.handle_wall_clock(node.now, 50 * MINUTE_MS);
            node.run_for(Duration::from_mins(2));
        }
        let refusal = submit_first(&mut node, &create_unnamed(79, 0));
        assert_eq!(
            refusal,
            Some(RefusalReason::ProducerExpired { expiry_unix_ms: 79 * MINUTE_MS + 1 })
        );
        assert_eq!(submit_first(&mut node, &create_unnamed(80, 1)), None);
    }
}

#[test]
fn d1_clock_that_stays_far_ahead_expires_no_future_producer() {
    let mut cluster = Cluster::new(&Fixture::new());
    submit_first(&mut cluster.nodes[0], &create_unnamed(100, 0));
    report_clock(&mut cluster, &[0], &[5000; 3]);
    assert_eq!(submit_first(&mut cluster.nodes[0], &create_unnamed(106, 0)), None);
}

#[test]
fn d2_producers_are_dropped_once_every_chain_of_their_firm_has_expired_them() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    for index in 0..100 {
        submit_first(&mut cluster.nodes[0], &create_unnamed(1, index));
    }
    cluster.run_for(3 * SECOND);
    let full_bytes = measure_state_bytes(&cluster.nodes[3]);
    // The clocks of other firms have no effect.
    report_clock(&mut cluster, &[0, 2, 3], &[100; 2]);
    assert!(measure_state_bytes(&cluster.nodes[3]) >= full_bytes);
    report_clock(&mut cluster, &[1], &[100; 2]);
    assert!(measure_state_bytes(&cluster.nodes[3]) < full_bytes - 100 * 24);
}

#[test]
fn d2_batch_cannot_use_a_producer_that_its_chain_has_expired() {
    let fixture = Fixture::new();
    let producer = create_unnamed(1, 0);
    let parent =
        fixture.draft_first(1).edit_header(|it| it.producer_expiry_unix_ms = MINUTE_MS + 1).sign();
    let draft_child =
        || fixture.draft_child(&parent).add_message(create_message(producer.as_str(), 1, "a"));
    let fault = draft_child().sign().decode_frame(&fixture).unwrap_err();
    assert_eq!(fault, PeerFault::Body("a producer has expired"));

    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&parent]);
    assert!(!is_acked(
        &node,
        &draft_child().edit_header(|it| it.producer_expiry_unix_ms = 0).sign()
    ));
}

#[test]
fn d4_new_producer_above_the_limit_is_acked_once_others_are_dropped() {
    let fixture = Fixture::with_limits(4, 2, Limits { max_producers: 8, ..Limits::default() });
    let (mut node, unnamed) = (Node::new(&fixture, 0), create_unnamed(1, 0));
    let set_expiry = |fields: &mut HeaderFields| fields.producer_expiry_unix_ms = MINUTE_MS + 1;
    let first = (fixture.draft_first(2).add_message(create_message("p", 1, "a")))
        .add_message(create_message(unnamed.as_str(), 1, "a"))
        .sign();
    let known = fixture
        .draft_child(&first)
        .edit_header(set_expiry)
        .add_message(create_message("p", 2, "a"))
        .sign();
    let new = fixture.draft_child(&known).add_message(create_message("q", 1, "a")).sign();
    node.receive_batches([&first, &known, &new]);
    assert_eq!(node.get_acked_tip(2), known.header.tip());
    node.receive_certificate(&[first, known]);
    for mut node in node.list_restart_variants() {
        assert_eq!(node.get_member(2).acked_height, Height(2));
        node.receive_certified_batches(&[fixture.draft_first(3).edit_header(set_expiry).sign()]);
        assert_eq!(node.get_acked_tip(2), new.header.tip());
    }
}

#[test]
fn d4_producer_that_continues_from_a_sibling_is_not_new() {
    let fixture = Fixture::with_limits(4, 2, Limits { max_producers: 4, ..Limits::default() });
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    assert_eq!(submit_first(&mut cluster.nodes[1], &create_unnamed(1, 0)), None);
    cluster.run_for(SECOND);
    cluster.nodes[1].submit_numbers(77, 2..=2, "a");
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.list_sequences(1), [2; 4]);
}

/// Delivers one message of each of `names` on the chain of `sender`, and returns its tip.
fn receive_producers(
    node: &mut Node,
    fixture: &Fixture,
    sender: u16,
    names: &[ProducerName],
) -> Batch {
    let mut tip = fixture.draft_first(sender).sign();
    node.receive_certified_batches(std::slice::from_ref(&tip));
    for chunk in names.chunks(300) {
        let messages = chunk.iter().map(|name| create_message(name.as_str(), 1, "a"));
        tip = messages.fold(fixture.draft_child(&tip), |draft, it| draft.add_message(it)).sign();
        node.receive_certified_batches(std::slice::from_ref(&tip));
    }
    tip
}

#[test]
fn d4_new_producer_within_its_senders_limit_is_acked_however_other_chains_grow() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    let names = Vec::from_iter((0..12_000).map(|index| create_unnamed(index + 1, 0)));
    let tip = receive_producers(&mut node, &fixture, 2, &names[..2100]);
    receive_producers(&mut node, &fixture, 1, &names);
    // A sender's limit is 2,218.
    let disk = DiskUsage { capacity_bytes: 13 << 20, free_bytes: 1 << 30, ..DiskUsage::default() };
    node.replica.handle_maintenance(node.now, MaintenanceReport { disk, ..Default::default() });
    let new = fixture.draft_child(&tip).add_message(create_message("q", 1, "a")).sign();
    node.receive_batches([&new]);
    assert_eq!(node.get_member(2).acked_height, new.header.height);
}

#[test]
fn d4_producers_beyond_the_disk_budget_are_refused_and_not_acked() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    let names = Vec::from_iter((0..2100).map(|index| create_unnamed(index + 1, 0)));
    let tip = receive_producers(&mut node, &fixture, 2, &names);
    // Without acks, one batch per producer would stop at the window.
    for (session, name) in (100..).zip(&names[..1024]) {
        node.queue_messages(session, &[create_message(name.as_str(), 1, "a")], Cursor::default());
    }
    node.run_for(SECOND);
    // The minimum of 1,024 producers applies, and peers allow twice as many.
    let disk = DiskUsage { capacity_bytes: 1 << 20, free_bytes: 1 << 30, ..DiskUsage::default() };
    node.replica.handle_maintenance(node.now, MaintenanceReport { disk, ..Default::default() });

    let refusal = submit_first(&mut node, &names[1024]);
    let Some(RefusalReason::LimitReached(usage)) = refusal else { panic!("{refusal:?}") };
    assert_eq!(usage.kind, LimitKind::StoredProducers);
    let known =
        fixture.draft_child(&tip).add_message(create_message(names[0].as_str(), 2, "a")).sign();
    let new = fixture.draft_child(&known).add_message(create_message("q", 1, "a")).sign();
    node.receive_batches([&known, &new].into_iter().chain(&fixture.create_chain(1, 1, "a")));
    assert_eq!(
        [1, 2].map(|chain| node.get_acked_tip(chain).height),
        [Height(1), known.header.height]
    );
}

#[test]
fn d4_sender_at_the_producer_limit_refuses_only_new_producers() {
    let fixture = Fixture::with_limits(4, 1, Limits { max_producers: 4, ..Limits::default() });
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    let refusal = submit_first(&mut cluster.nodes[0], &create_unnamed(1, 0));
    let usage = LimitUsage {
        chain: NodeId(0),
        kind: LimitKind::Producers,
        count: 1,
        limit: 1,
        holder: None,
        is_permanent: false,
    };
    assert_eq!(refusal, Some(RefusalReason::LimitReached(usage)));
    cluster.run_for(SECOND);
    let refusal = submit_first(&mut cluster.nodes[0], &create_unnamed(1, 0));
    assert_eq!(
        refusal,
        Some(RefusalReason::LimitReached(LimitUsage { is_permanent: true, ..usage }))
    );
    cluster.nodes[0].submit_numbers(1, 2..=2, "a");
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_sequences(0), [2; 4]);
}

#[test]
fn d1_clock_that_is_ahead_of_its_peers_moves_no_expiry_time_into_the_future() {
    let mut cluster = Cluster::new(&Fixture::new());
    submit_first(&mut cluster.nodes[0], &create_unnamed(4900, 0));
    report_clock(&mut cluster, &[1, 2, 3], &[100]);
    report_clock(&mut cluster, &[0], &[5000; 3]);
    assert_eq!(submit_first(&mut cluster.nodes[0], &create_unnamed(108, 0)), None);
}

/// With this capacity, a chain may have 1,024 producers, and peers ack new ones up to 2,048.
const SMALL_CAPACITY_BYTES: u64 = 1 << 20;
const LARGE_CAPACITY_BYTES: u64 = 1 << 30;

/// Reports each node's capacity, and runs the cluster for a second.
fn report_capacities(cluster: &mut Cluster, capacities: [u64; 4]) {
    for (node, capacity_bytes) in cluster.nodes.iter_mut().zip(capacities) {
        let disk = DiskUsage { capacity_bytes, free_bytes: 20 << 30, ..DiskUsage::default() };
        node.replica.handle_maintenance(node.now, MaintenanceReport { disk, ..Default::default() });
        node.advance_replica();
    }
    cluster.run_for(SECOND);
}

/// Node 0 publishes as `p`, and then as 2,400 unnamed producers. Returns how many it has accepted.
fn publish_with_new_producers(cluster: &mut Cluster, capacities: [u64; 4]) -> u64 {
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    for first_session in (2..2402).step_by(300) {
        report_capacities(cluster, capacities);
        for session in first_session..first_session + 300 {
            let producer = create_unnamed(session, 0);
            let messages = [create_message(producer.as_str(), 1, "a")];
            cluster.nodes[0].queue_messages(session, &messages, Cursor::default());
        }
        cluster.nodes[0].advance_replica();
        cluster.run_for(SECOND);
    }
    report_capacities(cluster, capacities);
    cluster.list_sequences(0)[0] - 1
}

/// Node 0 refuses a new producer at a limit of 1,024, and delivers the next message of `p`.
fn assert_only_new_producer_is_refused(cluster: &mut Cluster) {
    let sequence = cluster.list_sequences(0)[0];
    let refusal = submit_first(&mut cluster.nodes[0], &create_unnamed(9000, 0));
    cluster.nodes[0].submit_numbers(9000, 2..=2, "a");
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.list_sequences(0)[0], sequence + 1, "refusal: {refusal:?}");
    let Some(RefusalReason::LimitReached(usage)) = refusal else { panic!("{refusal:?}") };
    assert_eq!((usage.kind, usage.limit), (LimitKind::StoredProducers, 1024));
}

#[test]
fn d4_sender_refuses_new_producers_that_no_quorum_has_capacity_for() {
    let mut cluster = Cluster::new(&Fixture::new());
    let [small, large] = [SMALL_CAPACITY_BYTES, LARGE_CAPACITY_BYTES];
    publish_with_new_producers(&mut cluster, [large, large, small, small]);
    assert_only_new_producer_is_refused(&mut cluster);
}

#[test]
fn d4_batch_that_crosses_the_producer_limits_of_sender_and_peers_blocks_no_chain() {
    let mut cluster = Cluster::new(&Fixture::new());
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    for sessions in [2..1000, 1000..3000] {
        report_capacities(&mut cluster, [SMALL_CAPACITY_BYTES; 4]);
        for session in sessions {
            let producer = create_unnamed(session, 0);
            let messages = [create_message(producer.as_str(), 1, "a")];
            cluster.nodes[0].queue_messages(session, &messages, Cursor::default());
        }
        cluster.nodes[0].advance_replica();
        cluster.run_for(SECOND);
    }
    report_capacities(&mut cluster, [SMALL_CAPACITY_BYTES; 4]);
    assert_eq!(cluster.list_sequences(0), [2999; 4]);
    assert_only_new_producer_is_refused(&mut cluster);
}

#[test]
fn d4_small_capacity_of_one_peer_limits_producers_only_while_a_quorum_needs_that_peer() {
    let mut cluster = Cluster::new(&Fixture::new());
    let [small, large] = [SMALL_CAPACITY_BYTES, LARGE_CAPACITY_BYTES];
    assert_eq!(publish_with_new_producers(&mut cluster, [large, large, large, small]), 2400);
    cluster.nodes[0].replica.handle_disconnected(NodeId(1));
    assert_only_new_producer_is_refused(&mut cluster);
    cluster.nodes[0].replica.handle_connected(NodeId(1));
    assert_eq!(submit_first(&mut cluster.nodes[0], &create_unnamed(9001, 0)), None);
}

/// Node 0 publishes as 300 new producers, while `silent_nodes` are silent. Returns how many it delivers.
fn publish_beside_silent_nodes(cluster: &mut Cluster, silent_nodes: &[usize]) -> u64 {
    // G6: only a measurement renews the small node's allowance.
    let [small, large] = [SMALL_CAPACITY_BYTES, LARGE_CAPACITY_BYTES];
    report_capacities(cluster, [large, large, large, small]);
    let sequence = cluster.list_sequences(0)[0];
    for session in 10_000 + sequence..10_300 + sequence {
        let producer = create_unnamed(session, 0);
        let messages = [create_message(producer.as_str(), 1, "a")];
        cluster.nodes[0].queue_messages(session, &messages, Cursor::default());
    }
    cluster.nodes[0].advance_replica();
    cluster.run_with_links(6 * SECOND, |source, _| !silent_nodes.contains(&source));
    cluster.list_sequences(0)[0] - sequence
}

#[test]
fn d4_small_peer_acks_a_bounded_number_of_new_producers_of_a_stalled_chain() {
    let mut cluster = Cluster::new(&Fixture::new());
    let [small, large] = [SMALL_CAPACITY_BYTES, LARGE_CAPACITY_BYTES];
    assert_eq!(publish_with_new_producers(&mut cluster, [large, large, large, small]), 2400);
    let counts = [(); 4].map(|()| {
        // What the large peers certify by themselves uses none of the quota overage.
        assert_eq!(publish_beside_silent_nodes(&mut cluster, &[]), 300);
        publish_beside_silent_nodes(&mut cluster, &[2])
    });
    assert_eq!(counts, [300, 300, 300, 0]);
}

/// An open bug: `journal/bugs/new_producer_waits_for_large_peer.md`.
#[test]
#[should_panic(expected = "the chain waits for node 2")]
fn new_producer_waits_for_large_peer() {
    let mut cluster = Cluster::new(&Fixture::new());
    let [small, large] = [SMALL_CAPACITY_BYTES, LARGE_CAPACITY_BYTES];
    publish_with_new_producers(&mut cluster, [large, large, large, small]);
    let counts = [(); 4].map(|()| publish_beside_silent_nodes(&mut cluster, &[2]));
    assert_eq!(counts[..3], [300; 3]);
    assert_eq!(counts[3], 300, "the chain waits for node 2");
}

#[test]
fn d4_small_peer_acks_no_new_producer_that_only_its_sender_has_acked() {
    let mut cluster = Cluster::new(&Fixture::new());
    let [small, large] = [SMALL_CAPACITY_BYTES, LARGE_CAPACITY_BYTES];
    publish_with_new_producers(&mut cluster, [large, large, large, small]);
    let height = cluster.nodes[3].get_member(0).acked_height;
    publish_beside_silent_nodes(&mut cluster, &[1, 2]);
    assert!(cluster.nodes[0].get_member(0).acked_height > height);
    assert_eq!(cluster.nodes[3].get_member(0).acked_height, height);
}

/// Node 0 has 2,400 producers, and signs a batch with one more before any node limits producers, as
/// 7fc9b6a did. Returns whether it delivers that batch once every node has `capacity_bytes`.
fn is_signed_producer_delivered(capacity_bytes: u64) -> bool {
    let mut cluster = Cluster::new(&Fixture::new());
    assert_eq!(publish_with_new_producers(&mut cluster, [LARGE_CAPACITY_BYTES; 4]), 2400);
    let sequence = cluster.list_sequences(0)[0];
    assert_eq!(submit_first(&mut cluster.nodes[0], &create_unnamed(9000, 0)), None);
    report_capacities(&mut cluster, [capacity_bytes; 4]);
    assert_eq!(cluster.list_sequences(0)[0], sequence);
    (0..10).for_each(|_| report_capacities(&mut cluster, [capacity_bytes; 4]));
    cluster.list_sequences(0)[0] > sequence
}

#[test]
fn d4_signed_producer_beyond_every_peers_limit_is_acked_within_the_total_quota() {
    // A peer's limit is 2,048 per chain, and 6,826 for all chains.
    assert!(is_signed_producer_delivered(5 << 20));
}

/// An open bug: `journal/bugs/upgrade_producers_block_chain.md`.
#[test]
#[should_panic(expected = "the chain waits for larger budgets")]
fn upgrade_producers_block_chain() {
    assert!(
        is_signed_producer_delivered(SMALL_CAPACITY_BYTES),
        "the chain waits for larger budgets"
    );
}

#[test]
fn d4_capacity_notice_ends_only_after_a_reconnection_without_one() {
    let mut cluster = Cluster::new(&Fixture::new());
    // A node with this capacity sends no notice.
    let capacities = [20 << 30; 4];
    assert_eq!(publish_with_new_producers(&mut cluster, capacities), 2400);
    for peer in [2, 3] {
        cluster.nodes[0].receive_frame(peer, &PeerMessage::DiskCapacity(SMALL_CAPACITY_BYTES));
    }
    (0..25).for_each(|_| report_capacities(&mut cluster, capacities));
    cluster.nodes[0].replica.handle_connected(NodeId(2));
    assert_only_new_producer_is_refused(&mut cluster);
    (0..25).for_each(|_| report_capacities(&mut cluster, capacities));
    assert_eq!(submit_first(&mut cluster.nodes[0], &create_unnamed(9001, 0)), None);
}

fn create_quota_fixture(nodes_per_firm: u16, quota: u64) -> Fixture {
    let name_quotas = [("firm-0".into(), quota)].into();
    let limits = Limits { max_producers: 4, name_quotas, ..Limits::default() };
    Fixture::with_limits(4, nodes_per_firm, limits)
}

#[test]
fn d4_nodes_of_a_firm_share_its_quota_of_names() {
    for nodes_per_firm in [1, 2] {
        let mut cluster = Cluster::new(&create_quota_fixture(nodes_per_firm, 5));
        let mut publish = |node: u16, session, name: &ProducerName| {
            let (message, node) = (create_message(name.as_str(), 1, "a"), usize::from(node));
            cluster.nodes[node].submit_messages(session, &[message], Cursor::default());
            cluster.run_for(SECOND);
            find_refusal(&mut cluster.nodes[node], session)
        };
        for index in 0..7 {
            let (node, name) = (index % nodes_per_firm, format!("name-{index}").parse().unwrap());
            let usage = LimitUsage {
                chain: NodeId(node),
                kind: LimitKind::Names,
                count: 5,
                limit: 5,
                holder: None,
                is_permanent: true,
            };
            let expected = (index >= 5).then_some(RefusalReason::LimitReached(usage));
            assert_eq!(publish(node, index.into(), &name), expected, "{name}");
        }
        // The names take nothing of the chain's share, which is one producer.
        assert_eq!(publish(0, 7, &create_unnamed(1, 0)), None);
    }
}

#[test]
fn d4_name_beyond_the_quota_is_not_acked() {
    let fixture = create_quota_fixture(2, 2);
    let mut node = Node::new(&fixture, 3);
    let first = fixture.draft_first(0).add_message(create_message("p", 1, "a")).sign();
    let transfer = fixture.draft_child(&first).sign_transfer(Token::FirmNamespace, 1);
    node.receive_certified_batches(&[first, transfer]);
    let draft = fixture.draft_first(1).set_dependency(0, 2);
    let second = draft.add_message(create_message("q", 1, "a")).sign();
    let known = fixture.draft_child(&second).add_message(create_message("q", 2, "a")).sign();
    let third = fixture.draft_child(&known).add_message(create_message("r", 1, "a")).sign();
    for mut node in node.list_restart_variants() {
        node.receive_batches([&second, &known, &third]);
        assert_eq!(node.get_acked_tip(1), known.header.tip());
        node.receive_certificate(&[second.clone(), known.clone()]);
        for node in node.list_restart_variants() {
            assert_eq!(node.get_member(1).acked_height, Height(2));
        }
    }
}

#[test]
fn d4_quota_is_in_the_digest_and_the_minimum_budget_and_needs_a_firm() {
    let [small, large] = [1, 1_000_000].map(|quota| create_quota_fixture(2, quota).committee);
    assert_ne!(small.digest(), large.digest());
    assert_eq!(large.get_min_valid_budget_bytes(), 4_608_000_000);
    let limits = Limits { name_quotas: [("other".into(), 1)].into(), ..Limits::default() };
    let error = Change { limits: Some(limits), ..Change::default() }.validate(&small).unwrap_err();
    assert!(error.to_string().contains("other = 1"), "{error}");
}
