//! The periodic work and traffic of a node, which must not grow with the square of the committee.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::harness::*;

const NODE_COUNT: u16 = 256;

/// Reports `height` of chain 1 as delivered.
fn sign_progress(fixture: &Fixture, signer: u16, height: u64) -> Ack {
    let (committee, key) = (&fixture.committee, create_key(signer));
    let released = Position::zeroed(committee.size());
    let mut progress = Progress::new(released.clone(), released);
    progress.delivered[NodeId(1)] = Height(height);
    let tips = vec![Tip::default(); committee.size()];
    Ack::sign(NodeId(signer), 1, IncarnationView::default(), tips, progress, committee, &key)
}

fn receive_progress(node: &mut Node, fixture: &Fixture, signer_count: usize) {
    for signer in (1..).take(signer_count) {
        node.handle_frame(signer, &sign_progress(fixture, signer, 1));
    }
    node.advance_replica();
}

#[test]
fn maintenance_reads_the_peers_progress_once_per_scan_interval() {
    let fixture = Fixture::with_firms(64, 1);
    let mut node = Node::new(&fixture, 0);
    receive_progress(&mut node, &fixture, fixture.committee.quorum());
    let results = [Duration::ZERO, fixture.committee.scan_interval()].map(|delay| {
        node.run_for(delay);
        let report = MaintenanceReport { has_more_work: true, ..MaintenanceReport::default() };
        node.replica.handle_maintenance(node.now, report);
        node.advance_replica();
        let request = node.maintenance_request.take().unwrap();
        (request.peer_releases.len(), request.quorum_delivered[NodeId(1)])
    });
    assert_eq!(results, [(0, Height(0)), (64, Height(1))]);
}

#[test]
fn lagging_node_polls_three_of_256_peers_in_turn_and_more_while_it_is_stalled() {
    let fixture = Fixture::with_firms(NODE_COUNT, 1);
    let mut node = Node::new(&fixture, 0);
    let batches = fixture.create_chain(1, 3, "a");
    for signer in (1..).take(fixture.committee.max_faulty() + 1) {
        node.handle_frame(signer, &sign_progress(&fixture, signer, 3));
    }
    node.run_for(Duration::from_secs(3));
    let polled_peers = [Some(0), Some(1), None, None].map(|index| {
        index.inspect(|&index| node.receive_certified_batches(&batches[index..=index]));
        node.sent.clear();
        node.run_for(Duration::from_secs(2));
        node.filter_sent(|peer, message| match message {
            PeerMessage::Snapshot(it) if matches!(**it, SnapshotMessage::Poll) => peer,
            _ => None,
        })
    });
    assert_eq!(polled_peers, [1..4, 4..7, 7..13, 13..25].map(Vec::from_iter));
}

#[test]
fn starved_node_scans_for_gaps_as_often_as_before() {
    let fixture = Fixture::with_firms(64, 1);
    let mut node = Node::new(&fixture, 0);
    for _ in 0..20 {
        node.now += Duration::from_secs(1);
        node.advance_replica();
    }
    receive_progress(&mut node, &fixture, fixture.committee.max_faulty() + 1);
    let timeout = node.replica.poll_timeout() - node.now;
    assert!(timeout <= Duration::from_millis(30), "{timeout:?}");
}

#[test]
fn r5_node_takes_pushes_for_fifty_intervals_of_lag() {
    for (node_count, ack_interval) in [(NODE_COUNT, None), (16, Some(Duration::from_millis(58)))] {
        let fixture = Fixture::with_firms(node_count, 1);
        let mut node =
            Node::with_settings(&fixture, 0, Settings { ack_interval, ..Settings::default() });
        receive_progress(&mut node, &fixture, fixture.committee.max_faulty() + 1);
        let loads = [2700, 600].map(|duration_ms| {
            node.run_for(Duration::from_millis(duration_ms));
            node.replica.status_view().get_dissemination_status().load
        });
        assert_eq!(loads, [NodeLoad::Normal, NodeLoad::Behind]);
    }
}

#[test]
fn r2_node_of_256_requests_certificates_for_half_a_core_and_starves_no_chain() {
    let fixture = Fixture::with_firms(NODE_COUNT, 1);
    let mut node = Node::new(&fixture, 0);
    for sender in 1..NODE_COUNT {
        let chain = sender % (NODE_COUNT - 1) + 1;
        node.handle_frame(sender, &fixture.draft_first(sender).set_dependency(chain, 1).sign());
    }
    let mut counts = Vec::new();
    while counts.len() < 3 {
        node.run_for(fixture.committee.scan_interval());
        let count = node.list_requests(FetchKind::Certificate).len();
        counts.extend((count > *counts.last().unwrap_or(&0)).then_some(count));
    }
    // The bucket holds 2 s, and a certificate takes 8.55 ms of it. Scans are 174 ms apart.
    assert_eq!(counts[..2], [234, 255]);
    let peers = node.list_requests(FetchKind::Certificate).into_iter().map(|(peer, _)| peer);
    assert_eq!(BTreeSet::from_iter(peers).len(), 255);
}

#[test]
fn repeated_acks_do_not_keep_an_idle_node_scanning() {
    let fixture = Fixture::new();
    let timeout_counts = [false, true].map(|is_repeated| {
        let (mut node, ack) = (Node::new(&fixture, 0), sign_progress(&fixture, 1, 0));
        node.receive_frame(1, &ack);
        node.run_for(Duration::from_secs(4));
        let (deadline, mut timeout_count) = (node.now + Duration::from_secs(4), 0);
        while node.now < deadline {
            if is_repeated {
                node.receive_frame(1, &ack);
            }
            node.run_until(node.replica.poll_timeout());
            timeout_count += 1;
        }
        timeout_count
    });
    assert!(timeout_counts[1] < 2 * timeout_counts[0], "{timeout_counts:?}");
}

#[test]
fn log_and_connection_keep_four_tips_per_chain_of_1000() {
    let fixture = Fixture::with_firms(1000, 1);
    let committee = &fixture.committee;
    let (mut encoder, mut stream) = (AckEncoder::new(committee), AckStream::default());
    let sizes = [(1, 1), (2, 2), (3, 3), (4, 2), (5, 1)].map(|(signer, height)| {
        let tips = vec![Tip { height: Height(height), ..Tip::default() }; 1000];
        let progress = (*sign_progress(&fixture, signer, 0).progress).clone();
        let key = create_key(signer);
        let ack = Ack::sign(
            NodeId(signer),
            1,
            IncarnationView::default(),
            tips,
            progress,
            committee,
            &key,
        );
        let Ok(PeerMessage::Ack(ack)) = PeerMessage::decode(encode_ack(&ack).to_frame(), committee)
        else {
            panic!("the ack is invalid")
        };
        let record = Record::PeerAck(stream.compress_ack(LogIndex(signer.into()), &ack, committee));
        [record.encode(), encoder.encode_ack(&ack)].map(|it| it.size_bytes())
    });
    let is_compact = sizes.map(|sizes| sizes.map(|size_bytes| size_bytes < 4000));
    assert_eq!(is_compact[2..], [[false, false], [true, true], [true, true]]);
}
