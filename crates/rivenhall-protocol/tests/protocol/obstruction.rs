//! Liars that try to stall, halt or crash a node with announcements and opening batches.

use std::time::Duration;

use crate::harness::*;

/// The tests play this node of seven.
const LIAR: u16 = 6;

/// Runs the nodes below `honest_count` for `duration`, and calls `send_lies` every 20 ms.
fn run_with_lies(
    cluster: &mut Cluster,
    honest_count: usize,
    duration: Duration,
    mut send_lies: impl FnMut(&mut [Node], u64),
) {
    for round in 1..=duration.as_millis() as u64 / 20 {
        send_lies(&mut cluster.nodes, round);
        cluster.run_with_links(20 * MILLISECOND, |source, destination| {
            source.max(destination) < honest_count
        });
    }
}

/// An opening of incarnation 1 after `parent`, which depends on the first batch of `chain`.
fn sign_dependent_opening(fixture: &Fixture, parent: &Batch, chain: usize) -> Batch {
    let header = fixture.draft_child(parent).set_dependency(chain, 1).sign().header;
    let opening = fixture.create_opening(1, parent, vec![parent; fixture.committee.quorum()]);
    opening.sign(HeaderFields::clone(&header), &fixture.committee, &create_key(header.sender.0))
}

/// Node 0 recovers. Node 5 has acked a batch of the liar that node 0 cannot store, because the
/// liar keeps sending it an opening at that height, with an invented dependency.
fn recover_beside_unackable_opening(fixture: &Fixture) -> (Cluster, Vec<Batch>) {
    let chain = fixture.create_chain(LIAR, 2, "a");
    let opening = sign_dependent_opening(fixture, &chain[0], 1);
    let mut cluster = Cluster::new(fixture);
    for node in &mut cluster.nodes[..6] {
        node.receive_certified_batches(&chain[..1]);
        node.receive_frame(LIAR, &fixture.sign_announcement(LIAR, 1));
    }
    cluster.nodes[5].receive_batches(&chain);
    run_with_lies(&mut cluster, 6, SECOND, |_, _| {});
    cluster.nodes[0].restore_disk(0, true);
    cluster.nodes[0].receive_batches([&chain[0], &opening]);
    run_with_lies(&mut cluster, 6, 8 * SECOND, |nodes, _| nodes[0].handle_frame(LIAR, &opening));
    (cluster, chain)
}

/// The entry for the liar's chain in the newest ack of `node`.
fn prove_newest_tip(node: &mut Node) -> AckProof {
    node.run_for(6 * SECOND);
    node.list_sent_acks()
        .into_iter()
        .rfind(|ack| ack.signer() == node.id)
        .unwrap()
        .prove_tip(NodeId(LIAR))
}

#[test]
fn s4_superseded_tip_that_cannot_be_covered_stalls_no_recovery_and_is_not_reported() {
    let fixture = Fixture::with_firms(7, 1);
    let (mut cluster, chain) = recover_beside_unackable_opening(&fixture);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
    assert_eq!(cluster.nodes[0].get_member(LIAR.into()).delivered_height, Height(1));
    let warnings = cluster.nodes[0].replica.get_status().warnings;
    assert_eq!(warnings, [Warning::UnreportedChain(NodeId(LIAR))]);

    for mut node in cluster.nodes.swap_remove(0).list_restart_variants() {
        let mut opening = fixture.create_opening(1, &chain[0], [&chain[0]; 5]);
        opening.acks[0] = prove_newest_tip(&mut node);
        let fault = fixture.sign_opening(&opening, &chain[0]).decode_frame(&fixture).unwrap_err();
        assert_eq!(fault, PeerFault::Opening("an ack lists the chain as forked or unreported"));
    }
}

#[test]
fn s4_unreported_chain_is_reported_once_it_is_covered() {
    let fixture = Fixture::with_firms(7, 1);
    let (mut cluster, chain) = recover_beside_unackable_opening(&fixture);
    // This opening makes node 0 drop the first one. It names another parent, so nobody stores it.
    let other_parent = &fixture.create_chain(LIAR, 2, "b")[1];
    let opening = fixture.create_opening(2, other_parent, [&chain[1]; 5]);
    cluster.nodes[0].receive_batches([&fixture.sign_opening(&opening, other_parent)]);
    run_with_lies(&mut cluster, 6, 20 * SECOND, |_, _| {});

    let mut opening = fixture.create_opening(2, &chain[1], [&chain[1]; 5]);
    opening.acks[0] = prove_newest_tip(&mut cluster.nodes[0]);
    assert_eq!(opening.acks[0].tip, chain[1].header.tip());
    assert_eq!(cluster.nodes[0].replica.get_status().warnings, []);
    fixture.sign_opening(&opening, &chain[1]).decode_frame(&fixture).unwrap();
}

/// A recovering node that stores the longer branch could never cover a tip at this opening.
#[test]
fn s5_opening_that_overstates_its_parents_incarnation_is_not_acked() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let mut opening = fixture.create_opening(2, &chain[0], [&chain[0]; 3]);
    opening.parent_incarnation = Incarnation(1);
    let opening = fixture.sign_opening(&opening, &chain[0]);
    for stored in [&chain[..1], &chain[..]] {
        let mut node = Node::new(&fixture, 0);
        node.receive_batches(stored.iter().chain([&opening]));
        assert_eq!(node.get_acked_tip(1), stored.last().unwrap().header.tip());
    }
}

/// Each of two liars shows a high incarnation to some nodes, and rising low ones to all.
#[test]
fn s3_flood_of_announcements_keeps_out_none_that_an_honest_peer_proves() {
    let fixture = Fixture::with_firms(7, 1);
    let mut cluster = Cluster::new(&fixture);
    for (node, liar) in cluster.nodes.iter_mut().zip([5, 5, 6, 6, 6]) {
        node.handle_frame(liar, &fixture.sign_announcement(liar, 1 << 60));
    }
    cluster.nodes[0].queue_messages(1, &[create_message("p", 1, "a")], Cursor::default());
    run_with_lies(&mut cluster, 5, 4 * SECOND, |nodes, round| {
        for liar in [5, 6] {
            let announcement = fixture.sign_announcement(liar, round);
            nodes[..5].iter_mut().for_each(|node| node.handle_frame(liar, &announcement));
        }
    });
    assert_eq!(cluster.list_sequences(0)[..5], [1; 5]);
}

/// No proof of the liars' latest incarnations ever arrives, as if each were outdated by then.
#[test]
fn b8_unproven_incarnations_of_recent_announcers_delay_no_quorum() {
    let fixture = Fixture::with_firms(7, 1);
    let mut cluster = Cluster::new(&fixture);
    for node in &mut cluster.nodes[..5] {
        for liar in [5, 6] {
            node.receive_frame(liar, &fixture.sign_announcement(liar, 1));
        }
    }
    run_with_lies(&mut cluster, 5, SECOND, |_, _| {});
    for (node, liar) in cluster.nodes.iter_mut().zip([5, 5, 6, 6, 6]) {
        node.handle_frame(liar, &fixture.sign_announcement(liar, 2));
    }
    cluster.nodes[0].queue_messages(1, &[create_message("p", 1, "a")], Cursor::default());
    cluster.run_with_network(200 * MILLISECOND, |source, destination, message| {
        let is_proof = matches!(message, PeerMessage::Recovery(_));
        (source.max(destination) < 5 && !is_proof).then_some(MILLISECOND)
    });
    for node in &cluster.nodes[..5] {
        let delivery = node.log.list_deliveries().next().unwrap();
        node.log.load_proof(delivery, &fixture.committee).verify(&fixture.committee).unwrap();
    }
}

#[test]
fn b4_replayed_opening_does_not_displace_the_ancestors_of_a_higher_one() {
    let fixture = Fixture::new();
    for opening_count in [1, 2] {
        let mut chain = fixture.create_chain(1, 3, "a");
        let abandoned = fixture.open_incarnation(1, &chain[0]);
        for incarnation in 2..2 + opening_count {
            chain.push(fixture.open_incarnation(incarnation, chain.last().unwrap()));
        }
        let mut node = Node::new(&fixture, 0);
        for batch in chain[3..].iter().rev().chain(&chain) {
            node.receive_frame(3, &abandoned);
            node.receive_frame(2, batch);
        }
        assert_eq!(node.get_acked_tip(1), chain.last().unwrap().header.tip());
    }
}

#[test]
fn b3_batch_that_is_dropped_and_acked_again_within_one_interval_is_replayed() {
    let fixture = Fixture::new();
    let (chain, other) = (fixture.create_chain(1, 3, "a"), fixture.create_chain(1, 3, "b"));
    let mut node = Node::new(&fixture, 0);
    node.receive_frame(1, &fixture.sign_announcement(1, 3));
    node.receive_batches(&chain);
    // Neither opening is stored, so the tips and the knowledge end as they were.
    let openings = [fixture.open_incarnation(1, &other[0]), fixture.open_incarnation(2, &other[2])];
    for batch in openings.iter().chain(&chain[1..]) {
        node.replica.handle_message(node.now, NodeId(1), batch.decode_frame(&fixture).unwrap());
    }
    node.run_for(SECOND);
    node.receive_certificate(&[chain[0].clone(), fixture.open_incarnation(3, &chain[0])]);
    node.run_for(SECOND);
    assert_eq!(node.rebuild_state(Restart::Replay).encode(), node.replica.durable_state().encode());
}

#[test]
fn b4_snapshot_above_a_contradicted_batch_releases_the_acked_tip() {
    let fixture = Fixture::new();
    let dependency = fixture.create_chain(2, 1, "a");
    let acked = fixture.create_chain(1, 2, "a");
    let opening = sign_dependent_opening(&fixture, &acked[0], 2);
    let certified = [acked[0].clone(), opening.clone(), fixture.draft_child(&opening).sign()];
    let [mut node, mut peer] = [0, 3].map(|id| Node::new(&fixture, id));
    peer.receive_certified_batches(&dependency);
    peer.receive_certified_batches(&certified);
    node.receive_batches(&acked);
    node.receive_certified_batches(&certified);

    let snapshot = peer.replica.durable_state().to_snapshot();
    let position = node.replica.durable_state().get_position();
    let Ok(skips) = snapshot.plan_skips(&position, &position, &fixture.committee, &node.log);
    let records = snapshot.create_skip_records(&skips, &position).unwrap();
    node.replica.handle_answer(node.now, Answer::InstallSnapshot(records));
    let next = fixture.open_incarnation(2, &certified[2]);
    node.receive_batches([&next]);
    assert_eq!(node.get_acked_tip(1), next.header.tip());
}
