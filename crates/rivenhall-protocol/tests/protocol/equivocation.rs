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
