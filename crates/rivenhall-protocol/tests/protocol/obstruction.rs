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
fn sign_dependent_opening(fixture: &Fixture, parent: &Batch, chain: u16) -> Batch {
    let header = fixture.draft_child(parent).set_dependency(chain, 1).sign().header;
    let opening = fixture.create_opening(1, parent, vec![parent; fixture.committee.quorum()]);
    opening.sign(HeaderFields::clone(&header), &fixture.committee, &create_key(header.sender.0))
}

/// Runs nodes 0 to 5, of which node 0 recovers, until it must have finished. Only S7 may then keep it
/// from publishing, and only on the silent liar's chain.
fn assert_recovery_ends(cluster: &mut Cluster, send_lies: impl FnMut(&mut [Node], u64)) {
    run_with_lies(cluster, 6, 4 * SECOND, send_lies);
    let replica = &mut cluster.nodes[0].replica;
    assert!(replica.durable_state().list_unsettled_chains().all(|chain| chain == NodeId(LIAR)));
    replica.override_settlement(CommitId(0), &Cursor::default()).unwrap();
    cluster.nodes[0].advance_replica();
    let mut status = cluster.nodes[0].replica.status_view().get_status();
    status
        .warnings
        .retain(|it| !matches!(it, Warning::OverriddenChain { chain: NodeId(LIAR), .. }));
    assert_eq!((status.phase, status.warnings), (Phase::Active, vec![]));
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

/// The liar has announced `incarnation`, only node 5 has acked `chain`, and node 0 has lost its disk.
fn create_superseded_report(fixture: &Fixture, incarnation: u64, chain: &[Batch]) -> Cluster {
    let mut cluster = Cluster::new(fixture);
    for node in &mut cluster.nodes[..6] {
        node.receive_frame(LIAR, &fixture.sign_announcement(LIAR, incarnation));
    }
    cluster.nodes[5].receive_batches(chain);
    cluster.nodes[0].restore_disk(0, true);
    cluster
}

/// Node 0 cannot store node 5's tip, because the liar keeps sending it an opening at that height,
/// with an invented dependency.
#[test]
fn s4_superseded_tip_behind_an_unackable_opening_is_covered_by_its_ancestor() {
    let fixture = Fixture::with_firms(7, 1);
    let chain = fixture.create_chain(LIAR, 2, "a");
    let opening = sign_dependent_opening(&fixture, &chain[0], 1);
    for (is_certified, is_restarted) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut cluster = create_superseded_report(&fixture, 1, &chain);
        for node in cluster.nodes[1..6].iter_mut().filter(|_| is_certified) {
            node.receive_certified_batches(&chain[..1]);
        }
        cluster.nodes[0].receive_batches([&chain[0], &opening]);
        if is_restarted {
            let record_count = cluster.nodes[0].log.records.len();
            cluster.nodes[0].restore_disk(record_count, true);
        }
        assert_recovery_ends(&mut cluster, |nodes, _| {
            if !is_restarted {
                nodes[0].handle_frame(LIAR, &opening);
            }
        });
        if is_certified {
            assert_eq!(cluster.nodes[0].get_member(LIAR.into()).delivered_height, Height(1));
        }
        for mut node in cluster.nodes.swap_remove(0).list_restart_variants() {
            let mut opening = fixture.create_opening(1, &chain[0], [&chain[0]; 5]);
            opening.acks[0] = prove_newest_tip(&mut node);
            assert_eq!(opening.acks[0].tip, chain[0].header.tip());
            fixture.sign_opening(&opening, &chain[0]).decode_frame(&fixture).unwrap();
        }
    }
}

/// Node 0 may have helped to certify the first batch of node 5's branch, so the opening excuses only
/// the second.
#[test]
fn s4_opening_does_not_exempt_the_batches_up_to_its_parent() {
    let fixture = Fixture::with_firms(7, 1);
    let chain = fixture.create_chain(LIAR, 2, "a");
    let mut cluster = create_superseded_report(&fixture, 1, &chain);
    cluster.nodes[0].receive_batches([&sign_dependent_opening(&fixture, &chain[0], 1)]);
    cluster.run_with_network(20 * SECOND, |source, destination, message| {
        let is_withheld = matches!(message, PeerMessage::Batch(_));
        (source.max(destination) < 6 && !is_withheld).then_some(MILLISECOND)
    });
    let phase = Phase::Recovering { covered_count: 4, required_count: 5 };
    assert_eq!(cluster.nodes[0].replica.phase(), phase);
    assert_recovery_ends(&mut cluster, |nodes, _| nodes[0].handle_frame(5, &chain[0]));
}

/// Each opening has another parent, which node 0 can never store.
#[test]
fn s4_endless_openings_stall_no_recovery() {
    let fixture = Fixture::with_firms(7, 1);
    let [chain, unsent] = ["a", "b"].map(|payload| fixture.create_chain(LIAR, 4, payload));
    let mut cluster = create_superseded_report(&fixture, 1, &chain);
    assert_recovery_ends(&mut cluster, |nodes, round| {
        let parent = &unsent[round as usize % 3];
        let opening = fixture.create_opening(round, parent, [parent; 5]);
        nodes[0].handle_frame(LIAR, &fixture.sign_opening(&opening, parent));
    });
}

/// Three large batches fill the window of bytes, so a node that stores them fetches no fourth.
fn create_undeliverable_branch() -> (Fixture, Vec<Batch>) {
    let fixture =
        Fixture::with_limits(7, 1, Fixture::with_byte_window().committee.limits().clone());
    let payload = "x".repeat(60_000);
    let mut branch: Vec<Batch> = Vec::new();
    for number in 1..=3 {
        let first = fixture.draft_first(LIAR).set_dependency(1, 1);
        let draft = branch.last().map_or(first, |parent| fixture.draft_child(parent));
        branch.push(draft.add_message(create_message("p", number, &payload)).sign());
    }
    (fixture, branch)
}

#[test]
fn s4_shorter_branch_that_fills_the_window_is_exposed() {
    let (fixture, branch) = create_undeliverable_branch();
    let mut cluster = create_superseded_report(&fixture, 1, &fixture.create_chain(LIAR, 5, "a"));
    cluster.nodes[0].receive_batches(&branch);
    assert_recovery_ends(&mut cluster, |_, _| {});
    assert!(cluster.nodes[0].get_member(LIAR.into()).has_equivocated);
}

/// The adopted branch needs the vote of node 4 or 5, which store another one and have acked neither.
#[test]
fn s5_adopted_branch_that_a_peer_cannot_store_is_exposed() {
    let (fixture, branch) = create_undeliverable_branch();
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes[4..6].iter_mut().for_each(|node| node.receive_batches(&branch));
    cluster.nodes[0].restore_disk(0, true);
    cluster.nodes[0].receive_batches(&fixture.create_chain(LIAR, 5, "a"));
    assert_recovery_ends(&mut cluster, |_, _| {});
    assert!(cluster.nodes[0].get_member(LIAR.into()).has_equivocated);
}

/// By its stated parent, the stored opening does not supersede the one that node 5 has acked.
#[test]
fn s4_opening_that_overstates_its_parents_incarnation_stalls_no_recovery() {
    let fixture = Fixture::with_firms(7, 1);
    let parent = fixture.create_chain(LIAR, 2, "a");
    let acked = fixture.create_opening(1, &parent[0], [&parent[0]; 5]);
    let chain = [parent[0].clone(), fixture.sign_opening(&acked, &parent[0])];
    let mut cluster = create_superseded_report(&fixture, 2, &chain);
    let mut opening = fixture.create_opening(2, &parent[1], [&parent[1]; 5]);
    opening.parent_incarnation = Incarnation(1);
    let opening = fixture.sign_opening(&opening, &parent[1]);
    cluster.nodes[0].receive_batches(parent.iter().chain([&opening]));
    assert_recovery_ends(&mut cluster, |nodes, _| nodes[0].handle_frame(LIAR, &opening));
}

#[test]
fn s5_opening_with_an_ack_that_does_not_report_the_chain_is_rejected() {
    let fixture = Fixture::new();
    let parent = fixture.draft_first(1).sign();
    let mut opening = fixture.create_opening(1, &parent, [&parent; 3]);
    let status = TipStatus { is_unreported: true, ..TipStatus::new_superseded(Incarnation(1)) };
    opening.acks[0] = fixture.sign_report(0, &parent, status);
    let fault = fixture.sign_opening(&opening, &parent).decode_frame(&fixture).unwrap_err();
    assert_eq!(
        fault,
        PeerFault::Certificate("a tip is not part of its ack with the required status")
    );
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
