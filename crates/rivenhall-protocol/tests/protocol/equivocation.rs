//! B4 and B7: a sender that signs two branches.

use crate::harness::*;

fn list_broadcast_evidence(node: &Node) -> Vec<PeerMessage> {
    node.filter_sent(|peer, message| {
        (peer.is_none() && matches!(message, PeerMessage::Evidence(_))).then(|| message.clone())
    })
}

#[test]
fn b4_node_never_acks_a_second_branch_across_power_loss() {
    let fixture = Fixture::new();
    let (first, second) = (fixture.create_chain(1, 1, "a"), fixture.create_chain(1, 2, "b"));
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&first);
    for mut node in node.list_restart_variants() {
        node.receive_batches(&second);
        node.receive_acks([1, 2], &second[1]);
        assert_eq!(node.get_acked_tip(1), first[0].header.tip());
        assert_eq!(node.list_delivered(), []);
    }
}

#[test]
fn b4_node_changes_branch_only_after_delivering_the_first_differing_batch() {
    let fixture = Fixture::new();
    let acked = fixture.create_chain(1, 3, "a");
    let certified = [acked[0].clone(), fixture.draft_child(&acked[0]).set_dependency(2, 1).sign()];
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&acked);
    node.receive_certified_batches(&certified);
    for mut node in node.list_restart_variants() {
        node.run_for(SECOND);
        assert_eq!(node.list_delivered(), [(1, 1)]);
        assert_eq!(node.get_acked_tip(1), acked[2].header.tip());
        node.receive_certified_batches(&fixture.create_chain(2, 1, "a"));
        assert_eq!(node.get_acked_tip(1), certified[1].header.tip());
        assert_eq!(
            node.rebuild_state(Restart::Replay).encode(),
            node.replica.durable_state().encode()
        );
    }
}

#[test]
fn b7_first_proof_is_forwarded_and_stops_acks_on_that_chain_only() {
    let fixture = Fixture::new();
    let branches = ["a", "b", "c"].map(|payload| fixture.create_chain(1, 2, payload));
    let mut witness = Node::new(&fixture, 0);
    witness.receive_batches(branches.iter().map(|branch| &branch[0]));
    let mut recipient = Node::new(&fixture, 3);
    recipient.receive_batches(&branches[0][..1]);
    recipient.receive_frame(0, &list_broadcast_evidence(&witness)[0]);
    recipient.receive_frame(2, &list_broadcast_evidence(&witness)[0]);

    for mut node in [witness, recipient].into_iter().flat_map(Node::list_restart_variants) {
        node.receive_batches([&branches[0][1], &fixture.draft_first(2).sign()]);
        assert!(node.get_member(1).has_equivocated);
        assert!(node.get_acked_tip(1).height < Height(2));
        assert_eq!(node.get_acked_tip(2).height, Height(1));
        assert_eq!(list_broadcast_evidence(&node).len(), 1);
    }
}

#[test]
fn b7_certified_batches_of_an_equivocator_are_still_delivered() {
    let fixture = Fixture::new();
    let branches = ["a", "b"].map(|payload| fixture.create_chain(1, 2, payload));
    for certified in &branches {
        let mut node = Node::new(&fixture, 0);
        node.receive_batches(branches.iter().flatten());
        assert!(node.get_member(1).has_equivocated);
        node.receive_certified_batches(certified);
        let last = node.log.list_deliveries().last().unwrap();
        assert_eq!(node.log.get_batch(last.batch).signed_header(), &certified[1].header);
    }
}

#[test]
fn b7_evidence_cannot_accuse_an_honest_sender() {
    const EVIDENCE_TAG: u8 = 3;
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let decode_evidence = |other: &Batch| {
        let frame = postcard::to_stdvec(&(EVIDENCE_TAG, &chain[0].header, &other.header)).unwrap();
        PeerMessage::decode(frame.into(), &fixture.committee).map(drop)
    };
    let mut conflicting = fixture.draft_first(1).sign();
    assert_eq!(decode_evidence(&conflicting), Ok(()));
    conflicting.header.signature = chain[0].header.signature;
    assert_eq!(decode_evidence(&conflicting), Err(PeerFault::Signature(NodeId(1))));
    let recovered = fixture.draft_first(1).edit_header(|fields| fields.incarnation.0 = 1).sign();
    for other in [&chain[0], &chain[1], &fixture.draft_first(2).sign(), &recovered] {
        assert_eq!(decode_evidence(other), Err(PeerFault::Evidence));
    }

    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&chain[1], &chain[1], &chain[0], &chain[0]]);
    assert!(!node.get_member(1).has_equivocated);
}

/// With a quorum of `2f + 1`, both sides would certify their twin's batch at 5 and 6 nodes.
#[test]
fn twins_cannot_fork_a_chain_in_any_partition() {
    for node_count in 4..=7 {
        let fixture = Fixture::with_firms(node_count, 1);
        let (twin, quorum) = (usize::from(node_count), fixture.committee.quorum());
        for boundary in 2..twin {
            let mut cluster = Cluster::new(&fixture);
            cluster.nodes.push(Node::new(&fixture, 0));
            cluster.nodes[0].submit_numbers(1, 1..=1, "a");
            cluster.nodes[twin].submit_numbers(1, 1..=1, "b");
            cluster.run_with_links(100 * MILLISECOND, |source, destination| {
                (source < boundary) == (destination < boundary)
            });
            cluster.run_for(7 * SECOND);

            let expected = cluster.nodes[1].log.list_shown_fingerprints();
            assert_eq!(expected.len(), usize::from(boundary.max(twin + 1 - boundary) >= quorum));
            for node in &cluster.nodes[1..twin] {
                assert_eq!(
                    node.log.list_shown_fingerprints(),
                    expected,
                    "n = {node_count}, boundary = {boundary}"
                );
                assert!(node.get_member(0).has_equivocated);
            }
        }
    }
}

#[test]
fn b4_batch_that_contradicts_a_certificate_is_not_stored() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.receive_certificate(&fixture.create_chain(1, 1, "a"));
    node.receive_batches(&fixture.create_chain(1, 1, "b"));
    assert_eq!((node.get_member(1).stored_height, node.get_acked_tip(1)), Default::default());
}

#[test]
fn b4_numbers_of_an_abandoned_branch_are_free_again() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 3, "a");
    let opening = fixture.open_incarnation(1, &chain[0]);
    let child = fixture.draft_child(&opening).add_message(create_message("p", 2, "a")).sign();
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&chain);
    node.receive_certified_batches(&[chain[0].clone(), opening]);
    node.receive_batches([&child]);
    assert_eq!(node.get_acked_tip(1), child.header.tip());
}

/// This takes more than f faults, such as an undeclared old disk beside f liars.
#[test]
fn b7_fork_between_two_delivered_branches_yields_evidence() {
    let fixture = Fixture::new();
    for length in [1, 3] {
        let mut cluster = Cluster::new(&fixture);
        cluster.nodes[0].receive_certified_batches(&fixture.create_chain(3, 1, "a"));
        cluster.nodes[1].receive_certified_batches(&fixture.create_chain(3, length, "b"));
        cluster
            .nodes
            .iter_mut()
            .for_each(|node| node.sent.retain(|it| !matches!(it.1, PeerMessage::Batch(_))));
        cluster.run_with_links(30 * SECOND, |source, destination| source.max(destination) < 2);
        assert!(cluster.nodes[..2].iter().all(|it| it.get_member(3).has_equivocated), "{length}");
    }
}

/// Nodes 0 and 1 are one firm. Node 0 has signed one first batch for each of `payloads`, which is
/// indexed by the peer that has acked it. The evidence has arrived before any quorum.
fn create_forked_cluster(fixture: &Fixture, payloads: [&str; 4]) -> Cluster {
    let create_batch = |payload| fixture.create_chain(0, 1, payload).remove(0);
    let evidence = Evidence::new(&create_batch("a").header, &create_batch("b").header).unwrap();
    let mut cluster = Cluster::new(fixture);
    cluster.nodes[0].submit_numbers(1, 1..=1, payloads[0]);
    for (node, payload) in cluster.nodes.iter_mut().zip(payloads) {
        if node.id != NodeId(0) {
            node.receive_batches([&create_batch(payload)]);
        }
        node.receive_frame(node.id.0 ^ 1, &PeerMessage::Evidence(evidence.clone()));
    }
    cluster
}

fn create_sibling_fixture() -> Fixture {
    Fixture::with_limits(4, 2, Limits { max_needed_digests: 32, ..Limits::default() })
}

/// Node 1 sends 100 messages.
fn publish_on_sibling(cluster: &mut Cluster) {
    for round in 0..5 {
        let numbers = round * 20 + 1..=round * 20 + 20;
        let messages = Vec::from_iter(numbers.map(|it| create_message("other", it, "a")));
        cluster.nodes[1].submit_messages(2, &messages, Cursor::default());
        cluster.run_for(3 * SECOND);
    }
}

fn restart_node(node: &mut Node) {
    node.restore_disk(node.log.records.len(), false);
}

#[test]
fn s6_restart_of_a_forked_node_closes_its_chain_and_releases_its_sibling() {
    let fixture = create_sibling_fixture();
    for payloads in [["a", "a", "a", "b"], ["a", "b", "a", "b"], ["c", "b", "a", "a"]] {
        let mut cluster = create_forked_cluster(&fixture, payloads);
        cluster.nodes.iter_mut().for_each(|node| node.sent.clear());
        restart_node(&mut cluster.nodes[0]);
        cluster.run_for(30 * SECOND);
        publish_on_sibling(&mut cluster);
        assert_eq!(cluster.list_sequences(1), [100; 4], "{payloads:?}");
        assert_eq!(cluster.list_sequences(0), [1; 4]);
        for node in &cluster.nodes {
            assert!(node.get_member(0).has_equivocated);
            assert_eq!(node.replica.status_view().get_status().warnings, []);
        }
    }
}

/// Node 1 has sent a copy of the message that only the closing batch certifies.
#[test]
fn s6_message_below_a_closing_batch_is_linked_to_its_copy() {
    let mut cluster = create_forked_cluster(&create_sibling_fixture(), ["a", "a", "a", "b"]);
    cluster.nodes.iter_mut().for_each(|node| node.sent.clear());
    cluster.nodes[1].submit_numbers(1, 1..=1, "a");
    cluster.run_for(10 * SECOND);
    assert_eq!((cluster.list_sequences(0), cluster.list_sequences(1)), (vec![0; 4], vec![1; 4]));
    restart_node(&mut cluster.nodes[0]);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.list_sequences(0), [1; 4]);
    assert!(cluster.nodes.iter().all(|node| node.log.list_shown_fingerprints().len() == 1));
}

#[test]
fn s6_forked_chain_gets_a_vote_only_for_a_closing_batch() {
    let fixture = create_sibling_fixture();
    let branches = ["a", "b"].map(|payload| fixture.create_chain(0, 1, payload).remove(0));
    let opening = fixture.open_incarnation(1, &branches[0]);
    let mut fields = HeaderFields::clone(&opening.header);
    fields.producer_expiry_unix_ms = HeaderFields::CLOSING_EXPIRY_UNIX_MS;
    let header = SignedHeader::new(fields, &fixture.committee, &create_key(0));
    let closing = Batch { header, body: opening.body.clone() };
    for (batch, is_vote_expected) in [(&opening, false), (&closing, true)] {
        let mut node = Node::new(&fixture, 2);
        node.receive_batches(branches.iter().chain([batch]));
        let ack = *node.list_sent_acks().last().unwrap();
        assert_eq!(ack.get_entry(NodeId(0)).is_vote(), is_vote_expected);
    }

    // No evidence is needed to reject this child.
    let child = fixture.draft_child(&closing).add_message(create_message("p", 2, "a")).sign();
    let mut node = Node::new(&fixture, 2);
    node.receive_batches([&branches[0], &closing, &child]);
    assert_eq!(node.get_acked_tip(0), closing.header.tip());
}

/// Node 2 recovers either before or after the fork. Only in the first case does it know its votes.
#[test]
fn s6_node_reports_a_forked_chain_only_if_it_has_not_recovered_since_the_fork() {
    let fixture = Fixture::with_firms(7, 2);
    let branches = ["a", "b"].map(|payload| fixture.create_chain(0, 1, payload).remove(0));
    for (is_recovery_first, is_recovery_last) in [(true, false), (false, true), (true, true)] {
        let mut cluster = Cluster::new(&fixture);
        let recover_node = |cluster: &mut Cluster, is_enabled: bool| {
            if is_enabled {
                let record_count = cluster.nodes[2].log.records.len();
                cluster.nodes[2].restore_disk(record_count, true);
                cluster.run_for(5 * SECOND);
            }
        };
        recover_node(&mut cluster, is_recovery_first);
        cluster.nodes[2].receive_batches(&branches);
        cluster.run_for(SECOND);
        recover_node(&mut cluster, is_recovery_last);
        for mut node in cluster.nodes.remove(2).list_restart_variants() {
            node.receive_frame(0, &fixture.sign_announcement(0, 1));
            let entry = node.list_sent_acks().last().unwrap().get_entry(NodeId(0));
            assert_eq!(entry.is_reported(), !is_recovery_last);
        }
    }
}

/// An open bug: `journal/bug-old_disk_stops_firm.md`. Three of six peers have acked each branch.
#[test]
#[should_panic(expected = "the sibling stops")]
fn forked_chain_without_a_majority_stops_firm() {
    let fixture =
        Fixture::with_limits(7, 2, Limits { max_needed_digests: 32, ..Limits::default() });
    let branches = ["a", "b"].map(|payload| fixture.create_chain(0, 1, payload).remove(0));
    let mut cluster = Cluster::new(&fixture);
    for (index, node) in cluster.nodes.iter_mut().enumerate().skip(1) {
        node.receive_batches([&branches[index % 2], &branches[1 - index % 2]]);
    }
    restart_node(&mut cluster.nodes[0]);
    cluster.run_for(30 * SECOND);
    publish_on_sibling(&mut cluster);
    assert_eq!(cluster.list_sequences(1), [100; 7], "the sibling stops");
}

#[test]
fn s6_node_with_a_closed_chain_refuses_an_unnamed_producer_as_equivocated() {
    let mut cluster = create_forked_cluster(&create_sibling_fixture(), ["a", "a", "a", "b"]);
    cluster.nodes.iter_mut().for_each(|node| node.sent.clear());
    restart_node(&mut cluster.nodes[0]);
    cluster.run_for(30 * SECOND);
    let producer = ProducerName::new_unnamed(60_000, [0; 16]);
    let node = &mut cluster.nodes[0];
    node.submit_messages(7, &[create_message(producer.as_str(), 1, "a")], Cursor::default());
    let events = node.take_events(7);
    let [SessionEvent::Refused(refusal)] = &events[..] else { panic!("{events:?}") };
    assert_eq!(refusal.reason, RefusalReason::Equivocated);
}
