//! O7: a sibling closes a forked chain.

use crate::harness::*;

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
    Fixture::with_firms(4, 2)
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
fn o7_sibling_closes_a_forked_chain_whatever_its_node_does() {
    let fixture = create_sibling_fixture();
    for payloads in [["a", "a", "a", "b"], ["a", "b", "a", "b"], ["c", "b", "a", "a"]] {
        for is_restarted in [false, true] {
            let mut cluster = create_forked_cluster(&fixture, payloads);
            cluster.nodes.iter_mut().for_each(|node| node.sent.clear());
            if is_restarted {
                restart_node(&mut cluster.nodes[0]);
            }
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
}

/// The handover has two reports and the evidence, and needs the vote of the node on the other branch.
/// That is the sibling itself in the second case.
#[test]
fn o7_minority_changes_to_the_branch_of_the_handover() {
    for payloads in [["a", "a", "a", "b"], ["b", "b", "a", "a"]] {
        let mut cluster = create_forked_cluster(&create_sibling_fixture(), payloads);
        cluster.nodes.iter_mut().for_each(|node| node.sent.clear());
        run_without(&mut cluster, 0, 20 * SECOND);
        let expected = create_message("p", 1, "a").compute_fingerprint("firm-0");
        for node in &cluster.nodes[1..] {
            assert_eq!(node.get_member(0).delivered_height, Height(2), "{payloads:?}");
            assert_eq!(node.log.list_shown_fingerprints(), [expected]);
        }
    }
}

/// Its vote for branch `a` may be part of a hidden certificate, which its report would omit.
#[test]
fn o7_node_that_has_dropped_its_branch_reports_nothing_until_it_acks_a_handover() {
    let fixture = create_sibling_fixture();
    let branches = ["a", "b"].map(|payload| fixture.create_chain(0, 1, payload).remove(0));
    let mut node = Node::new(&fixture, 2);
    node.receive_batches(&branches);
    let first = fixture.take_over(1, 1, &branches[1]);
    node.receive_frame(1, &first);
    node.receive_acks([3], &branches[1]);
    node.run_for(3 * SECOND);
    for mut node in node.list_restart_variants() {
        assert_eq!(node.get_member(0).acked_height, Height(0));
        node.receive_batches([&branches[1]]);
        assert_eq!(node.get_acked_tip(0), branches[1].header.tip());
        assert!(!get_entry(&node, 0).is_reported());
        node.receive_frame(1, &first);
        assert_eq!(get_entry(&node, 0), first.header.tip().into());
    }
}

fn get_entry(node: &Node, chain: u16) -> TipEntry {
    node.list_sent_acks().last().unwrap().get_entry(NodeId(chain))
}

/// Node 1 gets a retry of the message that only the closing batch certifies.
#[test]
fn o7_message_below_a_closing_batch_is_not_sent_again() {
    let mut cluster = create_forked_cluster(&create_sibling_fixture(), ["a", "a", "a", "b"]);
    cluster.nodes.iter_mut().for_each(|node| node.sent.clear());
    cluster.nodes[1].submit_numbers(1, 1..=1, "a");
    cluster.run_for(SECOND / 4);
    assert_eq!((cluster.list_sequences(0), cluster.list_sequences(1)), (vec![0; 4], vec![0; 4]));
    cluster.run_for(30 * SECOND);
    cluster.nodes[1].submit_numbers(2, 1..=1, "a");
    cluster.run_for(SECOND);
    assert!(matches!(cluster.nodes[1].take_events(2)[..], [SessionEvent::Compare(_)]));
    assert_eq!(cluster.list_sequences(0), [1; 4]);
    assert!(cluster.nodes.iter().all(|node| node.log.list_shown_fingerprints().len() == 1));
}

#[test]
fn o7_forked_chain_gets_a_vote_only_for_a_handover() {
    let fixture = create_sibling_fixture();
    let branches = ["a", "b"].map(|payload| fixture.create_chain(0, 1, payload).remove(0));
    for (writer, is_vote_expected) in [(0, false), (1, true)] {
        let (mut node, opening) =
            (Node::new(&fixture, 2), fixture.take_over(writer, 1, &branches[0]));
        node.receive_batches(branches.iter().chain([&opening]));
        assert_eq!(get_entry(&node, 0).is_vote(), is_vote_expected);
    }

    // The node has acked this opening before it learns of the fork.
    let mut node = Node::new(&fixture, 2);
    node.receive_batches([&branches[0], &fixture.take_over(0, 1, &branches[0])]);
    node.receive_batches([&branches[1]]);
    assert_eq!((node.get_acked_tip(0).height, get_entry(&node, 0).is_vote()), (Height(2), false));
}

#[test]
fn o7_no_message_follows_a_closing_batch() {
    let fixture = create_sibling_fixture();
    let first = fixture.create_chain(0, 1, "a").remove(0);
    let opening = fixture.open_incarnation(1, &first);
    let mut fields = HeaderFields::clone(&opening.header);
    fields.producer_expiry_unix_ms = HeaderFields::CLOSING_EXPIRY_UNIX_MS;
    let header = SignedHeader::new(fields, &fixture.committee, &create_key(0));
    let closing = Batch { header, body: opening.body };
    let child = fixture.draft_child(&closing).add_message(create_message("p", 2, "a")).sign();
    let mut node = Node::new(&fixture, 2);
    node.receive_batches([&first, &closing, &child]);
    assert_eq!(node.get_acked_tip(0), closing.header.tip());
}

#[test]
fn o7_evidence_replaces_only_the_report_of_the_accused() {
    let fixture = create_sibling_fixture();
    let [first, second] = ["a", "b"].map(|payload| fixture.create_chain(0, 1, payload).remove(0));
    let decode_handover = |signers: &[u16], evidence: Option<Evidence>| {
        let mut opening = fixture.create_handover(1, 1, &first, signers);
        opening.evidence = evidence;
        fixture.sign_opening(&opening, &first).decode_frame(&fixture).map(drop)
    };
    let evidence = Evidence::new(&first.header, &second.header);
    assert_eq!(decode_handover(&[1, 2], evidence.clone()), Ok(()));
    assert!(decode_handover(&[1, 2], None).is_err());
    assert!(decode_handover(&[2], evidence.clone()).is_err());
    let fault = PeerFault::Opening("the accused node counts twice");
    assert_eq!(decode_handover(&[0, 2], evidence), Err(fault));
    let forged = SignedHeader { signature: first.header.signature, ..second.header.clone() };
    assert!(decode_handover(&[1, 2], Evidence::new(&first.header, &forged)).is_err());
}

#[test]
fn o7_evidence_accuses_the_signer_and_not_the_chain() {
    let fixture = create_sibling_fixture();
    let mut cluster = Cluster::new(&fixture);
    let first = fixture.create_chain(0, 1, "a").remove(0);
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    run_without(&mut cluster, 1, SECOND);
    for (index, signers) in [(2, [0, 2, 3]), (3, [1, 2, 3])] {
        let handover =
            fixture.sign_opening(&fixture.create_handover(1, 1, &first, &signers), &first);
        cluster.nodes[index].receive_frame(1, &handover);
    }
    run_without(&mut cluster, 1, 3 * SECOND);
    for node in [0, 2, 3].map(|index| &cluster.nodes[index]) {
        assert_eq!([0, 1].map(|it| node.get_member(it).has_equivocated), [false, true]);
        let evidence = node.replica.durable_state().get_evidence(NodeId(1)).unwrap();
        let proof = EquivocationProof::new(evidence.clone(), &fixture.committee);
        assert_eq!((proof.node, proof.verify(&fixture.committee)), (NodeId(1), Ok(())));
        assert!(EquivocationProof { node: NodeId(0), ..proof }.verify(&fixture.committee).is_err());
    }
    // The other firm needs the vote of node 0.
    cluster.nodes[2].submit_numbers(1, 1..=1, "a");
    run_without(&mut cluster, 1, SECOND);
    assert_eq!(cluster.list_sequences(2), [1, 0, 1, 1]);
}

/// Node 2 recovers either before or after the fork. Only in the first case does it know its votes.
#[test]
fn o7_node_reports_a_forked_chain_only_if_it_has_not_recovered_since_the_fork() {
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

/// Three of six peers have acked each branch, so no sibling can close the chain.
#[test]
fn m9_seal_frees_the_firm_of_a_forked_chain_without_a_majority() {
    let fixture = create_governed_fixture(7, 2);
    let branches = ["a", "b"].map(|payload| fixture.create_chain(0, 1, payload).remove(0));
    let mut cluster = Cluster::new(&fixture);
    for (index, node) in cluster.nodes.iter_mut().enumerate().skip(1) {
        node.receive_batches([&branches[index % 2], &branches[1 - index % 2]]);
    }
    restart_node(&mut cluster.nodes[0]);
    cluster.run_for(30 * SECOND);
    // O1: the sibling still owns its own namespace.
    let unnamed = ProducerName::new_unnamed(1, [0; 16]).with_home_node(NodeId(1));
    cluster.nodes[1].submit_messages(
        1,
        &[create_message(unnamed.as_str(), 1, "a")],
        Cursor::default(),
    );
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_sequences(1), [1; 7]);
    publish_on_sibling(&mut cluster);
    assert_eq!(cluster.list_sequences(1), [1; 7]);

    let seal = Seal { chain: NodeId(0), end: Tip::default(), heir: Some(NodeId(1)) };
    for change in [
        Change { removed_nodes: [NodeId(0)].into(), ..Change::default() },
        Change { seals: vec![seal], ..Change::default() },
    ] {
        cluster.submit_change(1, change);
        run_without(&mut cluster, 0, 3 * SECOND);
    }
    cluster.nodes[1].replica.close_session(SessionId(2));
    publish_on_sibling(&mut cluster);
    // Number 1 of the forked chain's producer is free, because neither branch is delivered.
    cluster.nodes[1].submit_numbers(3, 1..=1, "c");
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_sequences(1)[1..], [102; 6]);
}

#[test]
fn o7_node_with_a_closed_chain_refuses_an_unnamed_producer_as_equivocated() {
    let mut cluster = create_forked_cluster(&create_sibling_fixture(), ["a", "a", "a", "b"]);
    cluster.nodes.iter_mut().for_each(|node| node.sent.clear());
    cluster.run_for(30 * SECOND);
    let producer = ProducerName::new_unnamed(60_000, [0; 16]);
    let node = &mut cluster.nodes[0];
    node.submit_messages(7, &[create_message(producer.as_str(), 1, "a")], Cursor::default());
    let events = node.take_events(7);
    let [SessionEvent::Refused(refusal)] = &events[..] else { panic!("{events:?}") };
    assert_eq!(refusal.reason, RefusalReason::Equivocated);
}
