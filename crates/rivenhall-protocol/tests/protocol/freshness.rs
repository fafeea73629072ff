//! C1: when a node calls itself current.

use std::cell::Cell;
use std::time::Duration;

use rivenhall_protocol::{Position, Probe, Staleness};

use crate::harness::*;

const CHECK_DURATION: Duration = Duration::from_millis(400);

fn find_staleness_after(node: &mut Node, duration: Duration) -> Option<Staleness> {
    node.run_for(duration);
    node.replica.status_view().get_freshness().staleness
}

/// Each of `peers` reports that it has delivered `batches`.
fn report_batches(fixture: &Fixture, node: &mut Node, peers: &[u16], batches: &[Batch]) {
    let tips = Vec::from_iter(batches.last());
    for &peer in peers {
        node.handle_frame(peer, &fixture.sign_ack(peer, batches.len() as u64 + 1, &tips, &tips));
    }
}

fn create_current_node(fixture: &Fixture) -> Node {
    let mut node = Node::new(fixture, 0);
    report_batches(fixture, &mut node, &[1, 2, 3], &[]);
    assert_eq!(find_staleness_after(&mut node, CHECK_DURATION), None);
    node
}

#[test]
fn c1_node_is_not_current_from_its_start_until_it_has_what_its_peers_report() {
    let fixture = Fixture::new();
    let (mut node, chain) = (Node::new(&fixture, 0), fixture.create_chain(1, 3, "a"));
    report_batches(&fixture, &mut node, &[1], &chain);
    let unverified = Staleness::Unverified { report_count: 1, required_count: 2 };
    assert_eq!(find_staleness_after(&mut node, CHECK_DURATION), Some(unverified));
    report_batches(&fixture, &mut node, &[2], &chain);
    assert_eq!(find_staleness_after(&mut node, CHECK_DURATION), Some(Staleness::Behind));
    node.receive_certified_batches(&chain);
    assert_eq!(find_staleness_after(&mut node, CHECK_DURATION), None);
}

#[test]
fn c1_liar_cannot_make_a_node_stale() {
    let fixture = Fixture::new();
    let mut node = create_current_node(&fixture);
    report_batches(&fixture, &mut node, &[3], &fixture.create_chain(3, 5, "a"));
    assert_eq!(find_staleness_after(&mut node, 10 * SECOND), None);
    node.replica.handle_disconnected(NodeId(3));
    assert_eq!(find_staleness_after(&mut node, 10 * SECOND), None);
}

/// Node 1 has lost the only certificate of a batch of the liar, on which its unsynced batch depended.
#[test]
fn b12_liar_cannot_make_a_node_stale_with_a_header_of_a_restarted_sender() {
    let fixture = Fixture::new();
    let unsynced = fixture.draft_first(1).set_dependency(3, 1).sign();
    let status = TipStatus::new_superseded(fixture.announce_writer(1, 1, 1).incarnation);
    let new_ack = fixture.set_status(fixture.sign_ack(1, 9, &[], &[]), NodeId(1), status);
    for is_header_first in [false, true] {
        let mut node = Node::new(&fixture, 0);
        report_batches(&fixture, &mut node, &[3], &fixture.create_chain(3, 1, "a"));
        report_batches(&fixture, &mut node, &[2], &[]);
        if is_header_first {
            node.receive_frame(3, &unsynced);
        }
        node.receive_frame(1, &new_ack);
        if !is_header_first {
            node.receive_frame(3, &unsynced);
        }
        assert_eq!(find_staleness_after(&mut node, 10 * SECOND), None);
    }
}

#[test]
fn c1_false_claim_stops_counting_once_the_silent_peer_reports() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    report_batches(&fixture, &mut node, &[3], &fixture.create_chain(3, 5, "a"));
    report_batches(&fixture, &mut node, &[1], &[]);
    assert_eq!(find_staleness_after(&mut node, 10 * SECOND), Some(Staleness::Behind));
    report_batches(&fixture, &mut node, &[2], &[]);
    assert_eq!(find_staleness_after(&mut node, CHECK_DURATION), None);
}

#[test]
fn c1_liar_cannot_make_a_node_current_with_a_low_claim_and_an_old_relayed_ack() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    report_batches(&fixture, &mut node, &[1], &fixture.create_chain(1, 3, "a"));
    report_batches(&fixture, &mut node, &[3], &[]);
    node.handle_frame(3, &fixture.sign_ack(2, 1, &[], &[]));
    assert_eq!(find_staleness_after(&mut node, 2 * CHECK_DURATION), Some(Staleness::Behind));
}

#[test]
fn c1_reports_from_before_a_partition_do_not_count() {
    let fixture = Fixture::new();
    let mut node = create_current_node(&fixture);
    for peer in [1, 2].map(NodeId) {
        node.replica.handle_disconnected(peer);
        node.replica.handle_connected(peer);
    }
    let unverified = Staleness::Unverified { report_count: 1, required_count: 2 };
    assert_eq!(find_staleness_after(&mut node, 10 * SECOND), Some(unverified));
    report_batches(&fixture, &mut node, &[1], &[]);
    assert_eq!(find_staleness_after(&mut node, CHECK_DURATION), None);
}

/// The peers deliver ten batches a second, and the node trails them by each of `lags` in turn, for
/// 10 s each. Returns its successive states.
fn list_states_under_load(lags: &[usize]) -> Vec<Option<Staleness>> {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 100 * lags.len() as u64, "a");
    let (mut node, mut delivered_count) = (create_current_node(&fixture), 0);
    let mut states = Vec::from_iter((0..chain.len()).map(|count| {
        report_batches(&fixture, &mut node, &[1, 2, 3], &chain[..count]);
        while delivered_count + lags[count / 100] < count {
            node.receive_certified_batches(&chain[delivered_count..=delivered_count]);
            delivered_count += 1;
        }
        find_staleness_after(&mut node, 90 * MILLISECOND)
    }));
    states.dedup();
    states
}

#[test]
fn c1_state_does_not_flap_under_load() {
    assert_eq!(list_states_under_load(&[3, 25, 3]), [None]);
    assert_eq!(list_states_under_load(&[35, 20, 35, 15, 3]), [None, Some(Staleness::Behind), None]);
}

#[test]
fn c1_hung_sync_is_blamed_on_the_disk_and_verifies_nothing() {
    let fixture = Fixture::new();
    let (mut node, chain) = (create_current_node(&fixture), fixture.create_chain(1, 1, "a"));
    let stalled_at = node.now;
    node.is_disk_stalled = true;
    node.receive_certified_batches(&chain);
    report_batches(&fixture, &mut node, &[1, 2, 3], &chain);
    assert_eq!(find_staleness_after(&mut node, 2 * SECOND), None);
    assert_eq!(find_staleness_after(&mut node, 2 * SECOND), Some(Staleness::DiskStalled));
    assert!(node.replica.status_view().get_freshness().verified_at <= Some(stalled_at));
    node.resume_disk();
    assert_eq!(find_staleness_after(&mut node, CHECK_DURATION), None);
}

#[test]
fn c1_node_is_behind_until_its_delivery_of_the_reported_batches_is_durable() {
    let fixture = Fixture::new();
    let (mut node, chain) = (Node::new(&fixture, 0), fixture.create_chain(1, 1, "a"));
    report_batches(&fixture, &mut node, &[1, 2, 3], &chain);
    assert_eq!(find_staleness_after(&mut node, CHECK_DURATION), Some(Staleness::Behind));
    node.is_disk_stalled = true;
    node.receive_certified_batches(&chain);
    assert_eq!(find_staleness_after(&mut node, SECOND), Some(Staleness::Behind));
    node.resume_disk();
    assert_eq!(find_staleness_after(&mut node, CHECK_DURATION), None);
}

#[test]
fn c1_paused_process_checks_again_and_does_not_blame_its_disk() {
    let fixture = Fixture::new();
    let mut node = create_current_node(&fixture);
    node.is_disk_stalled = true;
    node.receive_batches(&fixture.create_chain(1, 1, "a"));
    node.run_for(CHECK_DURATION);
    node.now += 60 * SECOND;
    assert_eq!(find_staleness_after(&mut node, Duration::ZERO), Some(Staleness::Behind));
}

#[test]
fn c1_node_behind_silent_or_slow_links_verifies_nothing_and_becomes_stale() {
    for input_delay in [None, Some(8 * SECOND)] {
        let mut cluster = Cluster::new(&Fixture::new());
        cluster.run_for(6 * SECOND);
        let get_freshness = |it: &Cluster| it.nodes[0].replica.status_view().get_freshness();
        assert_eq!(get_freshness(&cluster).staleness, None);
        let cut_at = cluster.nodes[0].now;
        for number in 1..=20 {
            cluster.nodes[1].submit_numbers(1, number..=number, "a");
            cluster.run_with_network(SECOND, |_, destination, _| {
                if destination == 0 { input_delay } else { Some(MILLISECOND) }
            });
            let freshness = get_freshness(&cluster);
            assert!(number > 7 || freshness.verified_at <= Some(cut_at), "{freshness:?}");
            assert!(number < 6 || freshness.staleness.is_some(), "current after {number} s");
        }
        cluster.run_for(20 * SECOND);
        assert_eq!(get_freshness(&cluster).staleness, None);
    }
}

#[test]
fn c1_freshness_expires_only_if_the_replica_stops_advancing() {
    let mut node = create_current_node(&Fixture::new());
    for _ in 0..100 {
        node.run_for(70 * MILLISECOND);
        let freshness = node.replica.status_view().get_freshness();
        assert!(freshness.expires_at > node.now + 2 * SECOND);
        assert!(freshness.expires_at <= freshness.verified_at.unwrap() + 6 * SECOND);
    }
}

#[test]
fn c1_idle_node_stays_current_with_one_write_per_peer_in_two_seconds() {
    let mut cluster = Cluster::new(&Fixture::new());
    cluster.run_for(6 * SECOND);
    let probe_counts = Cell::new([0; 3]);
    for _ in 0..200 {
        cluster.run_with_network(100 * MILLISECOND, |source, destination, message| {
            if let (0, 1, PeerMessage::Probe(probe)) = (source, destination, message) {
                let mut counts = probe_counts.get();
                counts[match probe {
                    Probe::Request(_) => 0,
                    Probe::DeferredRequest(_) => 1,
                    Probe::Response { .. } => 2,
                }] += 1;
                probe_counts.set(counts);
            }
            Some(200 * MILLISECOND)
        });
        let node = &cluster.nodes[0];
        let freshness = node.replica.status_view().get_freshness();
        assert_eq!(freshness.staleness, None);
        assert!(node.now - freshness.verified_at.unwrap() < 3 * SECOND);
    }
    assert_eq!(probe_counts.get(), [0, 10, 10]);
}

#[test]
fn c1_request_is_verified_by_prompt_responses_and_by_no_hold_time() {
    let mut node = create_current_node(&Fixture::new());
    (node.has_scripted_checks, node.sent) = (false, Vec::new());
    node.run_for(2 * SECOND);
    let answer_requests = |node: &mut Node, is_prompt: bool| {
        let requests = node.filter_sent(|peer, message| match *message {
            PeerMessage::Probe(Probe::Request(round)) if is_prompt => Some((peer?, round)),
            PeerMessage::Probe(Probe::DeferredRequest(round)) if !is_prompt => Some((peer?, round)),
            _ => None,
        });
        assert_eq!(requests.len(), 3);
        for (peer, round) in requests {
            let (hold_time, delivered) = (60 * SECOND, Position::zeroed(4));
            let response = Probe::Response { round, hold_time, delivered, unix_ms: None };
            node.handle_frame(peer, &PeerMessage::Probe(response));
        }
        node.run_for(CHECK_DURATION);
        node.replica.status_view().get_freshness().verified_at.unwrap()
    };
    let requested_at = node.now;
    node.replica.request_probe();
    node.run_for(200 * MILLISECOND);
    assert!(answer_requests(&mut node, false) < requested_at);
    assert!(answer_requests(&mut node, true) > requested_at);
}

/// Nodes 0, 1 and 3 have confirmed a batch. Node 0 loses its disk, and node 3 denies the batch.
#[test]
fn c1_node_that_has_lost_its_disk_is_not_current_with_only_q_minus_1_peers() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.restore_disk(0, true);
    node.replica.handle_disconnected(NodeId(1));
    node.pass_disk_check();
    report_batches(&fixture, &mut node, &[2, 3], &[]);
    // The responses of node 1 from before its disconnection expire.
    assert_eq!(find_staleness_after(&mut node, 10 * SECOND), Some(Staleness::Behind));
    node.replica.handle_connected(NodeId(1));
    assert_eq!(find_staleness_after(&mut node, SECOND), None);
}

/// As in a saturated committee, a delivery and its reports take several seconds at every node.
#[test]
fn c1_thresholds_grow_with_the_interval_between_acks() {
    for (interval, expected) in [(SECOND / 4, Some(Staleness::Behind)), (SECOND, None)] {
        let fixture = Fixture::new();
        let settings = Settings { ack_interval: Some(interval), ..Settings::default() };
        let (mut node, chain) =
            (Node::with_settings(&fixture, 0, settings), fixture.create_chain(1, 9, "a"));
        for height in 2..=4 {
            report_batches(&fixture, &mut node, &[1, 2, 3], &chain[..height]);
            node.receive_certified_batches(&chain[..height - 1]);
            node.run_for(5 * SECOND / 2);
        }
        assert_eq!(find_staleness_after(&mut node, Duration::ZERO), expected, "{interval:?}");
    }
}

#[test]
fn c1_clients_share_one_probe_for_longer_at_a_long_interval() {
    let count_probes = |interval| {
        let settings = Settings { ack_interval: Some(interval), ..Settings::default() };
        let mut node = Node::with_settings(&Fixture::new(), 0, settings);
        node.run_for(SECOND);
        (node.has_scripted_checks, node.sent) = (false, Vec::new());
        for _ in 0..30 {
            node.replica.request_probe();
            node.run_for(SECOND / 10);
        }
        let is_prompt = |peer, message: &PeerMessage| {
            (peer == Some(1) && matches!(message, PeerMessage::Probe(Probe::Request(_))))
                .then_some(())
        };
        node.filter_sent(is_prompt).len()
    };
    assert_eq!([SECOND / 4, SECOND].map(count_probes), [6, 1]);
}

#[test]
fn c1_idle_node_of_a_large_committee_probes_each_peer_at_most_every_two_seconds() {
    let mut node = Node::new(&Fixture::with_firms(400, 1), 0);
    node.run_for(5 * SECOND);
    (node.has_scripted_checks, node.sent) = (false, Vec::new());
    let mut probe_counts = [0; 400];
    for _ in 0..200 {
        node.run_for(100 * MILLISECOND);
        for (peer, message) in std::mem::take(&mut node.sent) {
            if let PeerMessage::Probe(Probe::Request(round) | Probe::DeferredRequest(round)) =
                message
            {
                let (delivered, hold_time) = (Position::zeroed(400), Duration::ZERO);
                let response = Probe::Response { round, hold_time, delivered, unix_ms: None };
                node.replica.handle_message(node.now, peer.unwrap(), PeerMessage::Probe(response));
                probe_counts[peer.unwrap().index()] += 1;
            }
        }
    }
    assert!(probe_counts[1..].iter().all(|count| (4..=10).contains(count)), "{probe_counts:?}");
}

/// Every quorum includes node 1, whose own probes are 8 s apart.
#[test]
fn c1_peer_with_a_long_ack_interval_makes_no_node_stale() {
    let fixture = Fixture::new();
    let mut cluster = Cluster::new(&fixture);
    let settings = Settings { ack_interval: Some(SECOND), ..Settings::default() };
    cluster.nodes[1] = Cluster::with_settings(&fixture, &settings).nodes.remove(1);
    run_without(&mut cluster, 3, 6 * SECOND);
    for step in 0..300 {
        run_without(&mut cluster, 3, 100 * MILLISECOND);
        let staleness = cluster.nodes[0].replica.status_view().get_freshness().staleness;
        assert_eq!(staleness, None, "step {step}");
    }
}

/// All timeouts of node 0 are late, while its peers ack every 30 ms. Then its input ends.
/// An open bug: `journal/bugs/margin_differs_between_nodes.md`.
#[test]
#[should_panic(expected = "current for")]
fn c1_starved_node_without_input_does_not_extend_its_thresholds() {
    let fixture = Fixture::with_firms(128, 1);
    let mut node = Node::new(&fixture, 0);
    let run_late_timeout = |node: &mut Node| {
        node.now = node.replica.poll_timeout().max(node.now) + 100 * MILLISECOND;
        node.advance_replica();
        node.replica.status_view().get_freshness().staleness
    };
    for _ in 0..60 {
        let counter = 1 + node.now.as_millis() as u64 / 30;
        for peer in 1..128 {
            node.handle_frame(peer, &fixture.sign_ack(peer, counter, &[], &[]));
        }
        run_late_timeout(&mut node);
    }
    node.replica.request_probe();
    node.advance_replica();
    assert_eq!([(); 3].map(|()| run_late_timeout(&mut node)), [None; 3]);
    node.has_scripted_checks = false;
    let cut_at = node.now;
    while run_late_timeout(&mut node).is_none() && node.now < cut_at + 60 * SECOND {}
    assert!(node.now < cut_at + 6 * SECOND, "current for {:?}", node.now - cut_at);
}
