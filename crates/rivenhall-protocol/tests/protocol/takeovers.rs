//! O4 to O6. Nodes 0 and 1 are siblings, and node 1 takes over the chain of node 0.

use std::time::Duration;

use rivenhall_protocol::Probe;

use crate::harness::*;

/// Longer than any exchange without a timeout.
const STEP: Duration = Duration::from_millis(50);

/// Node 0 has published number 1, and its stream is open. All nodes are current.
fn create_cluster(node_count: u16, nodes_per_firm: u16) -> Cluster {
    let mut cluster = Cluster::new(&Fixture::with_firms(node_count, nodes_per_firm));
    cluster.run_for(2 * SECOND);
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_for(STEP);
    assert!(has_receipt(&mut cluster.nodes[0], 1));
    cluster
}

fn has_receipt(node: &mut Node, session: u64) -> bool {
    matches!(node.take_events(session)[..], [SessionEvent::Certified(_)])
}

fn count_takeovers(node: &Node) -> u64 {
    node.replica.status_view().counters().get(Counter::TakeoverStarted)
}

/// The signer of each delivered batch of chain 0.
fn list_signers(Node { log, .. }: &Node) -> Vec<u16> {
    let deliveries = log.list_deliveries().filter(|it| it.chain == NodeId(0));
    deliveries.map(|it| log.get_batch(it.batch).header().signer().0).collect()
}

fn list_payloads(Node { log, .. }: &Node) -> Vec<u8> {
    let batches = Vec::from_iter(log.list_deliveries().map(|it| log.get_batch(it.batch)));
    batches.iter().flat_map(|it| it.messages()).flat_map(|it| it.payload).copied().collect()
}

/// Node 0 has signed number 2, which never left it. Node 1 has then sent other content under it.
fn create_cluster_after_failover() -> Cluster {
    let mut cluster = create_cluster(4, 2);
    cluster.nodes[0].submit_numbers(1, 2..=2, "x");
    assert_eq!(cluster.nodes[0].get_member(0).stored_height, Height(2));
    cluster.nodes[1].submit_numbers(1, 2..=2, "b");
    run_without(&mut cluster, 0, SECOND / 2 - STEP);
    assert_eq!(count_takeovers(&cluster.nodes[1]), 0);
    run_without(&mut cluster, 0, 4 * STEP);
    assert!(has_receipt(&mut cluster.nodes[1], 1), "the failover waits beyond the handover");
    assert_eq!(list_signers(&cluster.nodes[1]), [0, 1]);
    cluster
}

#[test]
fn o6_superseded_node_aborts_its_stream_and_reopens() {
    let mut cluster = create_cluster_after_failover();
    cluster.run_for(7 * SECOND);
    // Height 2 is delivered, but with another digest.
    assert_eq!(cluster.nodes[0].take_events(1), [SessionEvent::Aborted]);
    cluster.nodes[0].submit_numbers(1, 3..=3, "y");
    cluster.nodes[0].submit_numbers(2, 3..=3, "c");
    cluster.run_for(SECOND);
    assert!(has_receipt(&mut cluster.nodes[0], 2));
    for node in &cluster.nodes {
        assert_eq!(list_payloads(node), b"abc");
        assert_eq!(list_signers(node)[..4], [0, 1, 0, 0]);
        assert_eq!(node.get_member(0).incarnation, Incarnation(0), "the voter has not changed");
    }
}

#[test]
fn o6_retry_that_waits_for_a_dropped_original_is_woken() {
    let mut cluster = create_cluster(4, 2);
    cluster.nodes[0].submit_numbers(1, 2..=2, "x");
    cluster.nodes[0].submit_numbers(2, 2..=2, "x");
    cluster.nodes[1].submit_messages(1, &[create_message("q", 1, "a")], Cursor::default());
    (1..4).for_each(|peer| cluster.nodes[0].replica.handle_disconnected(NodeId(peer)));
    run_without(&mut cluster, 0, SECOND);
    assert_eq!(list_signers(&cluster.nodes[1]), [0, 1]);
    // The outage never ends, so its start wakes no session.
    let handover = cluster.nodes[1].log.records.iter().find_map(|record| match record {
        Record::Batch(batch) if batch.header().is_handover() => Some(batch.to_batch()),
        _ => None,
    });
    cluster.nodes[0].receive_certified_batches(&[handover.unwrap()]);
    (1..4).for_each(|peer| cluster.nodes[0].replica.handle_connected(NodeId(peer)));
    cluster.run_for(7 * SECOND);
    assert_eq!(cluster.nodes[0].take_events(1), [SessionEvent::Aborted]);
    let events = cluster.nodes[0].take_events(2);
    assert!(matches!(events[..], [SessionEvent::Refused(_)]), "{events:?}");
}

/// S2: neither the handover nor the dropped batch is a sign of a lost disk.
#[test]
fn o6_restart_after_a_handover_is_no_disk_loss_and_drops_the_unsent_batch() {
    for restart in Restart::ALL {
        let mut cluster = create_cluster_after_failover();
        let dropped = cluster.nodes[0].log.records.iter().rev().find_map(|record| match record {
            Record::Batch(batch) if batch.header().sender == NodeId(0) => Some(batch.to_batch()),
            _ => None,
        });
        let record_count = cluster.nodes[0].log.records.len();
        cluster.nodes[0].restore_disk(record_count, false);
        cluster.run_for(3 * SECOND);
        cluster.nodes[0].write_checkpoint();
        cluster.nodes[0].restart_replica(restart);
        cluster.nodes[0].receive_frame(2, &dropped.unwrap());
        cluster.run_for(SECOND);
        assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
        assert!(!cluster.nodes[0].log.records.iter().any(|it| matches!(it, Record::DiskLoss)));
        assert!(cluster.nodes.iter().all(|node| list_payloads(node) == b"ab"));
    }
}

#[test]
fn s2_batch_that_a_handover_has_dropped_is_not_lost() {
    let fixture = Fixture::with_firms(4, 2);
    let mut node = Node::new(&fixture, 0);
    (1..=3).for_each(|number| node.submit_numbers(1, number..=number, "a"));
    let batches = node.list_sent_batches(None);
    // With this unknown parent, the handover truncates the chain and is not stored.
    let opening = fixture.create_handover(1, 1, &batches[0], &[1, 2, 3]);
    node.receive_frame(1, &fixture.sign_opening(&opening, &fixture.draft_first(0).sign()));
    assert_eq!(node.get_member(0).stored_height, Height(1));
    // B12: after a power loss, no header of that incarnation counts as lost.
    for mut node in node.clone().list_restart_variants().into_iter().skip(1) {
        node.receive_frame(2, &batches[2]);
        assert!(matches!(node.replica.phase(), Phase::Settling { .. }));
    }
    for mut node in node.list_drained_variants() {
        node.receive_frame(2, &batches[2]);
        assert!(matches!(node.replica.phase(), Phase::Settling { .. }));
        node.receive_frame(2, &fixture.draft_child(&batches[2]).sign());
        assert_eq!(node.replica.phase(), Phase::Halted);
    }
}

/// The node has seen no announcement, and would otherwise sign a second batch at height 2.
#[test]
fn o6_certificate_of_a_handover_ends_the_writer() {
    let fixture = Fixture::with_firms(4, 2);
    for last_number in [1, 2] {
        let mut node = Node::new(&fixture, 0);
        (1..=last_number).for_each(|number| node.submit_numbers(1, number..=number, "a"));
        let first = node.list_sent_batches(None).remove(0);
        let handover = fixture.take_over(1, 1, &first);
        node.receive_certificate(&[first, handover]);
        assert_eq!(node.take_events(1), [SessionEvent::Aborted]);
        node.submit_numbers(2, 2..=2, "b");
        assert!(matches!(node.replica.phase(), Phase::Settling { .. }));
        assert_eq!(node.list_sent_batches(None).len() as u64, last_number);
    }
}

#[test]
fn o4_announcement_of_a_sibling_ends_the_votes_for_that_chain_only() {
    let fixture = Fixture::with_firms(4, 2);
    let mut node = Node::new(&fixture, 2);
    let announcement = fixture.announce_writer(0, 1, 1);
    node.receive_frame(1, &announcement);
    for mut node in node.list_restart_variants() {
        let chains = [0, 1].map(|sender| fixture.draft_first(sender).sign());
        node.receive_batches(&chains);
        let entry = node.list_sent_acks().last().unwrap().get_entry(NodeId(0));
        assert_eq!(entry.status, TipStatus::new_superseded(announcement.incarnation));
        // The superseded node's ack is still a vote.
        node.receive_acks([0, 3], &chains[1]);
        assert_eq!(node.list_delivered(), [(1, 1)]);
    }
}

#[test]
fn r3_missing_announcement_is_requested_from_a_few_peers_in_turn_until_it_arrives() {
    let fixture = Fixture::with_firms(130, 2);
    let announcement = fixture.announce_writer(0, 1, 1);
    let create_ack = |signer| {
        let mut peer = Node::new(&fixture, signer);
        peer.receive_frame(1, &announcement);
        peer.run_for(STEP);
        (signer, (*peer.list_sent_acks().last().unwrap()).clone())
    };
    let (mut node, acks) = (Node::new(&fixture, 2), Vec::from_iter((3..43).map(create_ack)));
    node.run_for(SECOND);
    let mut list_requested_peers = |has_announcement: bool| {
        node.sent.clear();
        acks.iter().for_each(|(signer, ack)| node.receive_frame(*signer, ack));
        if has_announcement {
            node.receive_frame(1, &announcement);
        }
        node.run_for(SECOND);
        let is_request =
            |it: &PeerMessage| matches!(it, PeerMessage::Recovery(RecoveryMessage::Request { .. }));
        Vec::from_iter(node.sent.iter().filter(|it| is_request(&it.1)).map(|it| it.0.unwrap().0))
    };
    assert_eq!(list_requested_peers(false), Vec::from_iter(3..31));
    assert_eq!(list_requested_peers(false), Vec::from_iter((31..43).chain(3..19)));
    assert_eq!(list_requested_peers(true), [0; 0]);
}

#[test]
fn o4_only_the_named_node_of_the_firm_can_write_a_chain() {
    let fixture = Fixture::with_firms(4, 2);
    let first = fixture.create_chain(0, 1, "a").remove(0);
    let fault = PeerFault::Header("the writer is no voter of the chain's firm");
    assert_eq!(fixture.announce_writer(0, 2, 1).decode_frame(&fixture).unwrap_err(), fault);
    assert_eq!(fixture.take_over(2, 1, &first).decode_frame(&fixture).unwrap_err(), fault);

    let announcement = Announcement::clone(&fixture.announce_writer(0, 0, 1));
    let forged = SignedAnnouncement::new(announcement, &fixture.committee, &create_key(1));
    assert!(forged.decode_frame(&fixture).is_err());
    let mut opening = fixture.take_over(0, 1, &first);
    let fields = HeaderFields::clone(&opening.header);
    opening.header = SignedHeader::new(fields, &fixture.committee, &create_key(1));
    assert!(opening.decode_frame(&fixture).is_err());
}

#[test]
fn o5_sibling_cannot_put_a_message_into_a_chain() {
    let fixture = Fixture::with_firms(4, 2);
    let handover = fixture.take_over(1, 1, &fixture.create_chain(0, 1, "a")[0]);
    let child = fixture.draft_child(&handover).add_message(create_message("p", 2, "a")).sign();
    let fault = PeerFault::Header("a sibling can sign only an opening");
    assert_eq!(child.decode_frame(&fixture).unwrap_err(), fault);
}

#[test]
fn o5_handover_depends_on_what_its_signer_has_delivered() {
    let fixture = Fixture::with_firms(4, 2);
    let first = fixture.create_chain(0, 1, "a").remove(0);
    let opening = fixture.create_handover(1, 1, &first, &[1, 2, 3]);
    let parent = fixture.draft_first(0).set_dependency(3, 1).sign();
    let mut node = Node::new(&fixture, 2);
    node.receive_frame(1, &fixture.sign_opening(&opening, &parent));
    node.run_for(3 * SECOND);
    let peers = node.list_requests(FetchKind::Certificate).into_iter().map(|(peer, _)| peer);
    assert_eq!(peers.max_by_key(|&peer| peer != 1), Some(1));
}

#[test]
fn o6_message_is_acked_only_after_the_delivery_of_its_opening() {
    let fixture = Fixture::with_firms(4, 2);
    let first = fixture.create_chain(0, 1, "a").remove(0);
    let opening = fixture.take_over(0, 1, &first);
    let child = fixture.draft_child(&opening).add_message(create_message("p", 2, "a")).sign();
    let mut node = Node::new(&fixture, 2);
    node.receive_batches([&first, &opening, &child]);
    assert_eq!(node.get_acked_tip(0), opening.header.tip());
    node.receive_certificate(&[first, opening]);
    assert_eq!(node.get_acked_tip(0), child.header.tip());
}

/// Whether it has opened depends on the acks that reach it.
#[test]
fn o6_node_publishes_only_after_the_delivery_of_its_opening() {
    let mut cluster = create_cluster_after_failover();
    cluster.run_with_network(7 * SECOND, |_, destination, message| {
        let is_vote =
            matches!(message, PeerMessage::Ack(it) if it.get_tip(NodeId(0)).height > Height(2));
        let is_proof =
            matches!(message, PeerMessage::Certificate(it) if it.certified_height() > Height(2));
        (destination != 0 || !(is_vote || is_proof)).then_some(MILLISECOND)
    });
    assert_eq!(list_signers(&cluster.nodes[1]), [0, 1, 0]);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Settling { chain_count: 1 });
}

#[test]
fn o6_node_keeps_voting_and_reopens_if_a_handover_is_overdue() {
    let fixture = Fixture::with_firms(4, 2);
    let mut cluster = create_cluster(4, 2);
    cluster.nodes[2].receive_frame(1, &fixture.announce_writer(0, 1, 1));
    cluster.nodes[2].submit_numbers(1, 1..=1, "b");
    run_without(&mut cluster, 1, 2 * SECOND);
    assert!(has_receipt(&mut cluster.nodes[2], 1));
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Settling { chain_count: 1 });
    run_without(&mut cluster, 1, SECOND);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
    assert_eq!(list_signers(&cluster.nodes[3]), [0, 0]);
}

/// Node 1 fails after its announcement. Nodes 2 and 3 then compete.
#[test]
fn o5_siblings_replace_an_overdue_announcement() {
    let fixture = Fixture::with_firms(7, 4);
    let mut cluster = create_cluster(7, 4);
    let announcement = fixture.announce_writer(0, 1, 1);
    cluster.nodes[2..].iter_mut().for_each(|node| node.receive_frame(1, &announcement));
    cluster.run_with_links(60 * SECOND, |source, destination| source.min(destination) > 1);
    assert_eq!(list_signers(&cluster.nodes[6]).len(), 2);
    assert!(cluster.nodes.iter().map(count_takeovers).sum::<u64>() <= 2);
}

/// Node 3 has reported for the handover, and must not vote below it after its recovery.
/// Each opening has a quorum of reports, and none a quorum of votes. Peers store only a few of them.
#[test]
fn o5_opening_that_awaits_votes_is_not_superseded() {
    let mut cluster = create_cluster(7, 2);
    cluster.nodes[1].submit_numbers(1, 2..=2, "b");
    cluster.run_with_network(120 * SECOND, |_, destination, message| {
        let has_batch = matches!(message, PeerMessage::Batch(_) | PeerMessage::RangeResponse(_));
        (destination < 4 || !has_batch).then_some(MILLISECOND)
    });
    assert_eq!(count_takeovers(&cluster.nodes[1]), 1);
    cluster.run_for(30 * SECOND);
    cluster.nodes[0].submit_messages(2, &[create_message("other", 1, "c")], Cursor::default());
    cluster.run_for(2 * SECOND);
    assert!(has_receipt(&mut cluster.nodes[0], 2));
}

#[test]
fn o4_recovery_records_the_writer_incarnations_of_its_reports() {
    let fixture = Fixture::with_firms(7, 2);
    let mut cluster = create_cluster(7, 2);
    let announcement = fixture.announce_writer(0, 1, 1);
    cluster.nodes[2..].iter_mut().for_each(|node| node.receive_frame(1, &announcement));
    cluster.nodes[3].restore_disk(0, true);
    let run_peers = |cluster: &mut Cluster, is_proof_withheld: bool| {
        cluster.run_with_network(5 * SECOND, |source, destination, message| {
            let is_proof = matches!(message, PeerMessage::Recovery(RecoveryMessage::Response { statements, .. }) if statements.announcements.contains(&announcement));
            // Node 1 answers, but knows nothing of its announcement and takes nothing over.
            let is_lost = source.min(destination) == 0 || (is_proof && (is_proof_withheld || destination == 1));
            (!is_lost).then_some(MILLISECOND)
        });
    };
    let response =
        RecoveryMessage::Response { nonce: cluster.nodes[3].nonce, statements: Default::default() };
    [1, 2, 4, 5].into_iter().for_each(|peer| cluster.nodes[3].receive_frame(peer, &response));
    run_peers(&mut cluster, true);
    assert!(matches!(cluster.nodes[3].replica.phase(), Phase::Recovering { .. }));
    run_peers(&mut cluster, false);
    let state = cluster.nodes[3].replica.durable_state();
    assert!(!state.is_recovering());
    assert_eq!(state.get_writer_incarnation(NodeId(0)), announcement.incarnation);
}

/// With the last round announced, nobody can open that chain again. Its node still has to vote.
#[test]
fn o4_lying_sibling_blocks_no_recovery() {
    let fixture = Fixture::with_firms(7, 2);
    let mut cluster = create_cluster(7, 2);
    let incarnation = Incarnation(u64::MAX << 41).create_for_writer(NodeId(1), 0).unwrap();
    let announcement = Announcement::new(0, NodeId(0), incarnation);
    let announcement = SignedAnnouncement::new(announcement, &fixture.committee, &create_key(1));
    cluster.nodes[2].receive_frame(1, &announcement);
    cluster.nodes[0].restore_disk(0, true);
    run_without(&mut cluster, 1, 10 * SECOND);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Settling { chain_count: 1 });
    cluster.nodes[2].submit_numbers(1, 1..=1, "b");
    cluster.run_with_links(SECOND, |source, destination| {
        ![source, destination].iter().any(|it| [1, 6].contains(it))
    });
    assert!(has_receipt(&mut cluster.nodes[2], 1));
}

/// The lost disk has signed a batch that only a liar holds.
#[test]
fn s2_forgotten_batch_does_not_halt_a_node_that_has_not_reopened() {
    let fixture = Fixture::with_firms(7, 2);
    let mut cluster = create_cluster(7, 2);
    let forgotten = cluster.nodes[0].log.list_deliveries().next().unwrap().batch;
    let first = cluster.nodes[0].log.get_batch(forgotten).to_batch();
    let opening = fixture.take_over(0, 1, &first);
    cluster.nodes[1..].iter_mut().for_each(|node| node.receive_frame(0, &opening));
    run_without(&mut cluster, 0, SECOND);
    cluster.nodes[0].restore_disk(0, true);
    // Its next announcement for the chain reaches nobody.
    cluster.run_with_network(SECOND * 3 / 2, |_, _, message| {
        let is_lost = matches!(message, PeerMessage::Recovery(RecoveryMessage::Announcement(it)) if it.incarnation.get_writer().is_some());
        (!is_lost).then_some(MILLISECOND)
    });
    assert!(!cluster.nodes[0].replica.durable_state().is_recovering());
    cluster.nodes[0].receive_frame(2, &fixture.draft_child(&opening).sign());
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
    assert!(cluster.nodes.iter().all(|node| !node.get_member(0).has_equivocated));
}

#[test]
fn o5_responding_sibling_and_other_producers_cause_no_takeover() {
    let mut cluster = create_cluster(4, 2);
    cluster.nodes[1].submit_numbers(1, 2..=2, "b");
    cluster.run_for(10 * SECOND);
    let unnamed = ProducerName::new_unnamed(1, [0; 16]).with_home_node(NodeId(1));
    cluster.nodes[1].submit_messages(
        2,
        &[create_message(unnamed.as_str(), 1, "c")],
        Cursor::default(),
    );
    run_without(&mut cluster, 0, 30 * SECOND);
    assert!(has_receipt(&mut cluster.nodes[1], 1) && has_receipt(&mut cluster.nodes[1], 2));
    assert_eq!(count_takeovers(&cluster.nodes[1]), 0);
}

#[test]
fn o5_node_that_is_behind_or_paused_takes_nothing_over() {
    let mut cluster = create_cluster(4, 2);
    let run_without_probes = |cluster: &mut Cluster, absent| {
        cluster.run_with_network(10 * SECOND, |source, destination, message| {
            let is_probe = matches!(message, PeerMessage::Probe(Probe::Response { .. }));
            (Some(source) != absent && !(is_probe && destination == 1)).then_some(MILLISECOND)
        });
    };
    run_without_probes(&mut cluster, None);
    cluster.nodes[1].submit_numbers(1, 2..=2, "b");
    run_without_probes(&mut cluster, Some(0));
    assert_eq!(count_takeovers(&cluster.nodes[1]), 0);

    // The sibling's response waits while the process is paused.
    let mut cluster = create_cluster(4, 2);
    cluster.nodes[1].submit_numbers(1, 2..=2, "b");
    cluster.nodes[1].run_for(2 * STEP);
    cluster.nodes[1].now += SECOND;
    cluster.nodes[1].advance_replica();
    cluster.run_for(5 * SECOND);
    assert_eq!(count_takeovers(&cluster.nodes[1]), 0);
}

/// An idle sibling has no reason to send, so its silence counts only from the request.
#[test]
fn o5_silence_counts_from_the_first_delivery_that_the_sibling_has_not_acked() {
    for (has_load, expected_count) in [(false, 0), (true, 1)] {
        let mut cluster = create_cluster(4, 2);
        if has_load {
            cluster.nodes[2].submit_numbers(1, 1..=1, "c");
        }
        run_without(&mut cluster, 0, SECOND);
        assert_eq!(count_takeovers(&cluster.nodes[1]), 0);
        cluster.nodes[1].submit_numbers(1, 2..=2, "b");
        run_without(&mut cluster, 0, SECOND / 5);
        assert_eq!(count_takeovers(&cluster.nodes[1]), expected_count);
    }
}

/// Node 0 stalls for 1.5 s at a time, and a client moves back and forth with each stall.
#[test]
fn o5_timeouts_double_so_that_a_starved_sibling_causes_no_series_of_takeovers() {
    let mut cluster = create_cluster(4, 2);
    let mut retry_count = 0;
    for number in (2..22).step_by(2) {
        cluster.nodes[1].submit_numbers(number, number..=number, "b");
        run_without(&mut cluster, 0, SECOND * 3 / 2);
        cluster.run_for(3 * SECOND);
        // The stall drops requests, so the token may arrive after the refusal. The client then retries.
        if cluster.list_sequences(1)[1] < number / 2 {
            let events = cluster.nodes[1].take_events(number);
            let reason = RefusalReason::NumberUnconfirmed;
            let refusal = Refusal { first_number: number, next_number: number, reason };
            assert_eq!(events, [SessionEvent::Refused(refusal)]);
            retry_count += 1;
            cluster.nodes[1].replica.close_session(SessionId(number));
            cluster.nodes[1].submit_numbers(number, number..=number, "b");
        }
        cluster.run_for(3 * SECOND);
        cluster.nodes[0].submit_numbers(number, number + 1..=number + 1, "a");
        cluster.run_for(STEP);
        for node in &mut cluster.nodes[..2] {
            let events = node.take_events(number);
            assert!(matches!(events[..], [SessionEvent::Certified(_)]), "{number}: {events:?}");
        }
        cluster.nodes[..2].iter_mut().for_each(|it| it.replica.close_session(SessionId(number)));
    }
    assert_eq!(count_takeovers(&cluster.nodes[1]), 2);
    assert!(retry_count <= 7, "{retry_count} of 10 failovers need a retry");
}

#[test]
fn o5_one_handover_keeps_a_dead_sibling_from_stopping_its_firm() {
    let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
    for round in 0..40 {
        cluster.nodes[1].submit_numbers(1, round * 8 + 1..=round * 8 + 8, "a");
        run_without(&mut cluster, 0, 2 * SECOND);
    }
    assert_eq!(cluster.list_sequences(1)[1..], [320; 3]);
    assert_eq!(count_takeovers(&cluster.nodes[1]), 1);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
}

/// R1's extra second would delay the handover, whose signer must fetch what one peer has acked.
#[test]
fn o5_reported_batch_is_fetched_at_once() {
    let fixture = Fixture::with_firms(4, 2);
    let mut node = Node::new(&fixture, 1);
    node.receive_frame(0, &fixture.sign_announcement(0, 1));
    node.receive_acks([2], &fixture.create_chain(0, 1, "a")[0]);
    node.run_for(SECOND / 4);
    assert_eq!(node.list_requests(FetchKind::Batches).first(), Some(&(2, 1..=1)));
}

/// The handover has moved only what the chain owned before it.
#[test]
fn o5_reopened_node_keeps_its_new_token() {
    let mut cluster = create_cluster_after_failover();
    cluster.run_for(7 * SECOND);
    cluster.nodes[0].submit_numbers(2, 3..=3, "c");
    cluster.run_for(STEP);
    assert!(has_receipt(&mut cluster.nodes[0], 2));
    cluster.nodes[1].submit_numbers(2, 4..=4, "d");
    run_without(&mut cluster, 0, SECOND / 2 - STEP);
    assert_eq!(list_payloads(&cluster.nodes[1]), b"abc");
}

/// Two reports name another batch than the one that node 1 has acked. No evidence has arrived yet.
#[test]
fn o4_opening_waits_for_reports_that_its_parent_covers() {
    let fixture = Fixture::with_firms(4, 2);
    let branches = ["a", "b"].map(|payload| fixture.create_chain(0, 1, payload).remove(0));
    let mut node = Node::new(&fixture, 1);
    node.receive_batches([&branches[0]]);
    node.receive_frame(0, &fixture.sign_announcement(0, 1));
    node.receive_acks([0, 2, 3], &fixture.draft_first(2).sign());
    node.run_for(4 * SECOND);
    let incarnation = node.replica.durable_state().get_writer_incarnation(NodeId(0));
    assert_eq!(incarnation.get_writer(), Some(NodeId(1)));
    for (counter, branch, expected_count) in [(2, 1, 0), (3, 0, 1)] {
        for signer in [2, 3] {
            node.receive_frame(
                signer,
                &fixture.sign_superseded(signer, counter, &branches[branch], incarnation),
            );
        }
        node.run_for(SECOND / 4);
        assert_eq!(node.list_sent_batches(None).len(), expected_count);
    }
}

/// B4: an unacked batch would keep out the reporters' tips at its height.
#[test]
fn o5_stalled_attempt_drops_the_unacked_batches_of_the_chain() {
    let fixture = Fixture::with_firms(4, 2);
    let mut node = Node::new(&fixture, 1);
    node.receive_batches([&fixture.draft_first(0).set_dependency(3, 1).sign()]);
    node.receive_frame(0, &fixture.sign_announcement(0, 1));
    node.receive_acks([0, 2, 3], &fixture.draft_first(2).sign());
    node.run_for(SECOND);
    assert_eq!(node.get_member(0).stored_height, Height(1));
    node.run_for(10 * SECOND);
    assert_eq!((count_takeovers(&node), node.get_member(0).stored_height), (1, Height(0)));
}

/// A node's own opening moves no token.
#[test]
fn o6_idle_stream_stays_open_and_keeps_its_token() {
    let fixture = Fixture::with_firms(4, 2);
    let mut cluster = create_cluster(4, 2);
    cluster.nodes[0].receive_frame(1, &fixture.announce_writer(0, 0, 1));
    cluster.run_for(4 * STEP);
    assert_eq!(list_signers(&cluster.nodes[0]), [0, 0]);
    cluster.nodes[0].submit_numbers(1, 2..=2, "b");
    assert_eq!(cluster.nodes[0].get_member(0).stored_height, Height(3));
    cluster.run_for(STEP);
    assert!(has_receipt(&mut cluster.nodes[0], 1));
}

/// Its firm has no other node that publishes meanwhile.
#[test]
fn o6_earlier_takeovers_delay_no_reopening() {
    let fixture = Fixture::with_firms(4, 2);
    let mut cluster = create_cluster(4, 2);
    for round in (1..10).step_by(2) {
        cluster.nodes[0].receive_frame(1, &fixture.announce_writer(0, 1, round));
        run_without(&mut cluster, 1, 2 * SECOND + 4 * STEP);
        assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active, "round {round}");
    }
}

/// A slow node gets more time for each opening, and a dead one does not.
#[test]
fn o5_overdue_announcement_has_a_backoff_only_while_its_signer_is_connected() {
    let fixture = Fixture::with_firms(4, 2);
    for (is_connected, expected_count) in [(true, 2), (false, 4)] {
        let mut cluster = create_cluster(4, 2);
        if !is_connected {
            cluster.nodes[1].replica.handle_disconnected(NodeId(0));
        }
        for round in (1..8).step_by(2) {
            cluster.nodes[1].receive_frame(2, &fixture.announce_writer(0, 0, round));
            run_without(&mut cluster, 0, 5 * SECOND);
        }
        assert_eq!(count_takeovers(&cluster.nodes[1]), expected_count);
    }
}

/// The clock of node 0 has not expired the producer yet, so that node has nothing to send.
#[test]
fn o5_expired_producer_causes_a_takeover_only_of_a_disconnected_sibling() {
    let fixture = Fixture::with_limits(4, 2, Limits { max_producers: 16, ..Limits::default() });
    let mut cluster = Cluster::new(&fixture);
    let producer = ProducerName::new_unnamed(1, [0; 16]).with_home_node(NodeId(1));
    cluster.nodes[1].submit_messages(
        1,
        &[create_message(producer.as_str(), 1, "a")],
        Cursor::default(),
    );
    for _ in 0..45 {
        let node = &mut cluster.nodes[1];
        node.replica.handle_wall_clock(node.now, 86_400_000 + node.now.as_millis() as u64);
        node.advance_replica();
        cluster.run_for(5 * SECOND);
    }
    assert_eq!(count_takeovers(&cluster.nodes[1]), 0);
    cluster.nodes[1].replica.handle_disconnected(NodeId(0));
    run_without(&mut cluster, 0, 6 * SECOND);
    assert_eq!(count_takeovers(&cluster.nodes[1]), 1);
}

/// Node 3, of another firm, sends most of the load with false timestamps.
#[test]
fn o5_congestion_delays_a_takeover_only_by_the_input_delay() {
    let (mut cluster, payload) = (create_cluster(4, 2), "x".repeat(200_000));
    cluster.nodes[1].replica.handle_queue_delay(NodeId(3), SECOND);
    for number in 1..=22 {
        cluster.nodes[3].submit_numbers(1, number..=number, &payload);
        if number == 3 {
            cluster.nodes[1].submit_numbers(1, 2..=2, "b");
        }
        run_without(&mut cluster, 0, 2 * STEP);
        assert!(number > 14 || count_takeovers(&cluster.nodes[1]) == 0, "number {number}");
    }
    assert_eq!(count_takeovers(&cluster.nodes[1]), 1);
}
