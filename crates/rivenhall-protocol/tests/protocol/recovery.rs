//! A node's own start-up check (S2) and recovery (S3 to S5).

use std::slice;
use std::time::Duration;

use crate::harness::*;

/// Node 0 has published two messages. Returns its log length after the first.
fn create_cluster_with_history(fixture: &Fixture) -> (Cluster, usize) {
    let mut cluster = Cluster::new(fixture);
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_for(SECOND);
    let backup_length = cluster.nodes[0].log.records.len();
    cluster.nodes[0].submit_numbers(1, 2..=2, "a");
    cluster.run_for(SECOND);
    (cluster, backup_length)
}

/// The test plays node 3.
fn run_without_liar(cluster: &mut Cluster, duration: Duration) {
    cluster.run_with_links(duration, |source, destination| source != 3 && destination != 3);
}

/// Node 3 tells node 0 that it has recorded each of node 0's rounds, and has acked only `acked`.
fn send_lying_replies(
    fixture: &Fixture,
    cluster: &mut Cluster,
    acked: &[&Batch],
    run_cluster: impl Fn(&mut Cluster),
) {
    for round in 0..Incarnation::ROUNDS_PER_RECOVERY {
        run_cluster(cluster);
        let status = TipStatus::new_superseded(cluster.nodes[0].get_member(0).incarnation);
        let ack =
            fixture.set_status(fixture.sign_ack(3, 1000 + round, acked, &[]), NodeId(0), status);
        cluster.nodes[0].receive_frame(3, &ack);
    }
}

#[test]
fn s2_node_signs_nothing_until_enough_peers_answer_its_nonce() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.restore_disk(0, false);
    node.receive_batches(&fixture.create_chain(1, 1, "a"));
    let (nonce, stale_nonce) = (node.nonce, node.nonce - 1);
    for (peer, nonce) in [(1, nonce), (1, nonce), (2, stale_nonce)] {
        node.receive_frame(peer, &RecoveryMessage::Response { nonce, statements: <_>::default() });
    }
    node.run_for(10 * SECOND);
    node.submit_numbers(1, 1..=1, "a");
    let reason =
        RefusalReason::Recovering(Phase::Checking { response_count: 1, required_count: 2 });
    let refusal = Refusal { first_number: 1, next_number: 1, reason };
    assert_eq!(node.take_events(1), [SessionEvent::Refused(refusal)]);
    assert!(node.list_sent_acks().is_empty());

    node.receive_frame(2, &RecoveryMessage::Response { nonce, statements: <_>::default() });
    node.run_for(2 * SECOND);
    assert_eq!((node.replica.phase(), node.get_acked_tip(1).height), (Phase::Active, Height(1)));
}

/// Only node 3 has the batch that the old disk lacks, and its link is slow.
#[test]
fn s2_node_waits_for_a_slow_witness_of_its_old_disk() {
    let mut cluster = Cluster::new(&Fixture::new());
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster
        .run_with_links(100 * MILLISECOND, |source, destination| (source, destination) == (0, 3));
    cluster.nodes[0].restore_disk(0, false);
    let get_delay = |source: usize, destination: usize, _: &PeerMessage| {
        Some(if source.max(destination) == 3 { 700 * MILLISECOND } else { MILLISECOND })
    };
    cluster.run_with_network(100 * MILLISECOND, get_delay);
    cluster.nodes[0].submit_numbers(1, 1..=1, "b");
    cluster.run_with_network(20 * SECOND, get_delay);
    assert!(cluster.nodes.iter().all(|node| !node.get_member(0).has_equivocated));
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
}

#[test]
fn s2_power_loss_alone_starts_no_recovery() {
    let (mut cluster, _) = create_cluster_with_history(&Fixture::new());
    for node in &mut cluster.nodes {
        node.restore_disk(node.log.records.len(), false);
    }
    cluster.run_for(SECOND);
    for node in &cluster.nodes {
        assert_eq!(node.replica.phase(), Phase::Active);
        assert_eq!(node.get_member(node.id.index()).incarnation, Incarnation(0));
    }
}

#[test]
fn s2_old_or_empty_disk_is_detected_and_the_chain_continues() {
    for (is_empty, have_peers_restarted) in [(false, false), (false, true), (true, false)] {
        let (mut cluster, backup_length) = create_cluster_with_history(&Fixture::new());
        cluster.nodes[0].restore_disk(if is_empty { 0 } else { backup_length }, false);
        if have_peers_restarted {
            cluster.nodes[1..].iter_mut().for_each(|node| node.restart_replica(Restart::Replay));
        }
        cluster.run_for(2 * SECOND);
        cluster.nodes[0].submit_numbers(2, 3..=3, "a");
        cluster.run_for(SECOND);
        assert_eq!(cluster.list_sequences(0), [3; 4]);
        for node in &cluster.nodes {
            let member = node.get_member(0);
            assert_eq!((member.incarnation.count(), member.has_equivocated), (1, false));
            let replayed = node.rebuild_state(Restart::Replay);
            assert_eq!(replayed.encode(), node.replica.durable_state().encode());
        }
    }
}

#[test]
fn s2_old_disk_that_lacks_only_acks_is_detected() {
    let fixture = Fixture::new();
    let mut cluster = Cluster::new(&fixture);
    let backup_length = cluster.nodes[0].log.records.len();
    cluster.nodes[1].submit_numbers(1, 1..=1, "a");
    cluster.run_for(SECOND);
    cluster.nodes[0].restore_disk(backup_length, false);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.nodes[1].get_member(0).incarnation.count(), 1);
}

#[test]
fn s2_running_node_halts_when_its_clone_has_recovered() {
    let (mut cluster, backup_length) = create_cluster_with_history(&Fixture::new());
    let mut clone = cluster.nodes[0].clone();
    clone.restore_disk(backup_length, false);
    cluster.nodes.push(clone);
    cluster.run_for(3 * SECOND);
    let phases = [0, 4].map(|index| cluster.nodes[index].replica.phase());
    assert_eq!(phases, [Phase::Halted, Phase::Active]);
    assert!(cluster.nodes[0].rebuild_state(Restart::Replay).is_recovering());
    assert!(!cluster.nodes[1].get_member(0).has_equivocated);
}

/// The original has opened the first round by the time that it learns of the second.
#[test]
fn s2_running_node_halts_at_the_second_round_of_an_empty_clone() {
    let (mut cluster, _) = create_cluster_with_history(&Fixture::new());
    let mut clone = cluster.nodes[0].clone();
    clone.restore_disk(0, true);
    cluster.nodes.push(clone);
    cluster.run_with_network(10 * SECOND, |source, destination, message| {
        let is_second_round = matches!(message, PeerMessage::Recovery(RecoveryMessage::Announcement(it)) if it.incarnation.round() == 2);
        let is_reply = destination == 4 && matches!(message, PeerMessage::Ack(it) if it.statement.incarnations.get_incarnation(NodeId(0)).round() == 2);
        Some(if source == 4 && is_second_round || is_reply { SECOND } else { MILLISECOND })
    });
    let phases = [0, 4].map(|index| cluster.nodes[index].replica.phase());
    assert_eq!(phases, [Phase::Halted, Phase::Active]);
    assert!(!cluster.nodes[1].get_member(0).has_equivocated);
}

#[test]
fn s2_running_node_halts_at_any_statement_that_its_log_lacks() {
    let fixture = Fixture::new();
    let cloned = fixture.create_chain(0, 2, "clone");
    let statements: [&dyn ToFrame; 4] = [
        &cloned[1],
        &fixture.sign_ack(0, 100, &[], &[]),
        &fixture.sign_certificate(&cloned[..1], 1..4),
        &fixture.sign_announcement(0, 1),
    ];
    for statement in statements {
        let mut node = Node::new(&fixture, 0);
        node.submit_numbers(1, 1..=1, "a");
        node.receive_frame(1, &statement.decode_frame(&fixture).unwrap());
        node.sent.clear();
        node.submit_numbers(1, 2..=2, "a");
        node.receive_batches(&fixture.create_chain(1, 1, "a"));
        assert_eq!((node.replica.phase(), node.sent.len()), (Phase::Halted, 0));
        assert_eq!(node.take_events(1), []);
        assert_eq!((node.get_member(0).stored_height, node.list_delivered()), (Height(1), vec![]));
    }
}

/// Two copies of node 0 have signed two branches. It recovers with the shorter one.
#[test]
fn s2_node_with_a_closed_chain_delivers_its_other_branch_without_halting() {
    let fixture = Fixture::new();
    let (shorter, longer) = (fixture.create_chain(0, 1, "a"), fixture.create_chain(0, 2, "b"));
    let evidence = Evidence::new(&shorter[0].header, &longer[0].header).unwrap();
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes[1..3].iter_mut().for_each(|node| node.receive_batches(&longer));
    cluster.nodes[0].restore_disk(0, true);
    cluster.nodes[0].receive_frame(3, &shorter[0]);
    cluster.nodes[3].receive_frame(1, &PeerMessage::Evidence(evidence));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);

    let record_count = cluster.nodes[0].log.records.len();
    cluster.nodes[0].restore_disk(record_count, false);
    cluster.nodes[1].receive_frame(2, &fixture.sign_certificate(&longer, 0..3));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
    assert_eq!(cluster.nodes[0].get_member(0).incarnation.count(), 1);
    assert_eq!(cluster.list_sequences(0), [2; 4]);
}

#[test]
fn s3_repeated_and_interrupted_recoveries_use_rising_incarnations() {
    let (mut cluster, _) = create_cluster_with_history(&Fixture::new());
    for duration_ms in [1, 3, 30, 60, 110, 160, 300, 700] {
        cluster.nodes[0].restore_disk(0, true);
        cluster.run_for(duration_ms * MILLISECOND);
    }
    cluster.run_for(5 * SECOND);
    cluster.nodes[0].submit_numbers(2, 3..=3, "a");
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_sequences(0), [3; 4]);
}

/// Node 0 restarts several times, and no peer gets its announcements from `hidden_round` on. It then
/// loses that disk too.
#[test]
fn s3_recovered_incarnation_is_above_every_forgotten_announcement() {
    for hidden_round in 1..=3 {
        let (mut cluster, _) = create_cluster_with_history(&Fixture::new());
        cluster.nodes[0].restore_disk(0, true);
        for _ in 0..4 {
            cluster.run_with_network(SECOND, |source, _, message| {
                let announcements = match message {
                    PeerMessage::Recovery(RecoveryMessage::Announcement(it)) => slice::from_ref(it),
                    PeerMessage::Recovery(RecoveryMessage::Response { statements, .. }) => {
                        &statements.announcements
                    }
                    _ => &[],
                };
                let is_hidden =
                    announcements.iter().any(|it| it.incarnation.round() >= hidden_round);
                (source != 0 || !is_hidden).then_some(MILLISECOND)
            });
            let record_count = cluster.nodes[0].log.records.len();
            cluster.nodes[0].restore_disk(record_count, true);
        }
        let forgotten = cluster.nodes[0].get_member(0).incarnation;
        assert!(forgotten > cluster.nodes[1].get_member(0).incarnation);

        cluster.nodes[0].restore_disk(0, true);
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
        assert!(cluster.nodes[0].get_member(0).incarnation.round() > forgotten.round());
    }
}

/// Node 6 stops during its recovery, and only node 5 has its last batch. Nodes 0 and 1 then lose
/// their disks, each once the previous one has recovered, while that batch is slow to reach them.
#[test]
fn s4_successive_recoveries_do_not_block_an_unfinished_one() {
    let fixture = Fixture::with_firms(7, 1);
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes[6].restore_disk(0, true);
    cluster.nodes[5].receive_batches(&fixture.create_chain(6, 1, "a"));
    for node in &mut cluster.nodes[..6] {
        node.receive_frame(6, &fixture.sign_announcement(6, 1));
    }
    for index in [0, 1] {
        cluster.nodes[index].restore_disk(0, true);
        cluster.run_with_network(10 * SECOND, |source, destination, message| {
            let is_delayed = matches!(message, PeerMessage::Batch(it) if it.header().sender.0 == 6);
            (source.max(destination) < 6 && !is_delayed).then_some(MILLISECOND)
        });
        if cluster.nodes[index].replica.phase() != Phase::Active {
            cluster.run_with_links(20 * SECOND, |source, destination| source.max(destination) < 6);
        }
        // S7: only node 1 has had the time to name the announcement in an ack.
        let expected = [Phase::Settling { chain_count: 1 }, Phase::Active][index];
        assert_eq!(cluster.nodes[index].replica.phase(), expected);
    }
    cluster.run_for(20 * SECOND);
    assert!(cluster.nodes.iter().all(|node| node.replica.phase() == Phase::Active));
}

/// Node 6 lies that it cannot report chain 5, whose sender is recovering. It replies before node 4.
#[test]
fn s4_node_waits_for_q_reports_of_every_chain_however_late_they_are() {
    let fixture = Fixture::with_firms(10, 1);
    let mut cluster = Cluster::new(&fixture);
    let announcement = fixture.sign_announcement(5, 1);
    cluster.nodes[0].restore_disk(0, true);
    cluster.nodes[0].receive_frame(5, &announcement);
    let run_without = |cluster: &mut Cluster, absent: &[usize]| {
        cluster.run_with_links(SECOND, |source, destination| {
            !absent.contains(&source) && !absent.contains(&destination)
        });
    };
    for counter in 1000..1020 {
        run_without(&mut cluster, &[4, 5, 6]);
        let status = TipStatus::new_superseded(cluster.nodes[0].get_member(0).incarnation);
        let ack = fixture.set_status(fixture.sign_ack(6, counter, &[], &[]), NodeId(0), status);
        let ack = fixture.set_status(
            ack,
            NodeId(5),
            TipStatus { is_unreported: true, ..TipStatus::VOTE },
        );
        cluster.nodes[0].receive_frame(6, &ack);
    }
    let phase = Phase::Recovering { covered_count: 6, required_count: 7 };
    assert_eq!(cluster.nodes[0].replica.phase(), phase);
    run_without(&mut cluster, &[5, 6]);
    let status = cluster.nodes[0].replica.status_view().get_status();
    assert_eq!((status.phase, status.warnings), (Phase::Active, vec![]));
}

#[test]
fn s3_announcement_of_a_clone_halts_a_recovered_node_until_its_next_start() {
    let fixture = Fixture::new();
    let (mut cluster, _) = create_cluster_with_history(&fixture);
    cluster.nodes[0].restore_disk(0, true);
    cluster.run_for(2 * SECOND);
    let incarnation = cluster.nodes[0].get_member(0).incarnation;
    cluster.nodes[3].receive_frame(0, &fixture.sign_announcement(0, incarnation.0 + 1));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Halted);

    let record_count = cluster.nodes[0].log.records.len();
    cluster.nodes[0].restore_disk(record_count, false);
    cluster.run_for(2 * SECOND);
    cluster.nodes[0].submit_numbers(2, 3..=3, "a");
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_sequences(0), [3; 4]);
}

/// Nodes 0, 1 and 3 have acked branch "a", so node 3 can hold its certificate. Node 2 acks "b".
#[test]
fn s4_recovered_node_casts_no_vote_against_a_forgotten_ack() {
    let fixture = Fixture::new();
    let (first, second) = (fixture.create_chain(3, 1, "a"), fixture.create_chain(3, 2, "b"));
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes[..2].iter_mut().for_each(|node| node.receive_batches(&first));
    cluster.nodes[0].restore_disk(0, true);
    [0, 2].into_iter().for_each(|index| cluster.nodes[index].receive_batches(&second));
    let is_linked = |source, destination| matches!((source, destination), (0, 1 | 2) | (1 | 2, 0));
    send_lying_replies(&fixture, &mut cluster, &[&second[1]], |cluster| {
        cluster.run_with_links(100 * MILLISECOND, is_linked);
    });
    cluster.run_with_network(10 * SECOND, |source, destination, message| {
        if let PeerMessage::Ack(ack) = message
            && ack.signer() == NodeId(0)
        {
            assert!(!ack.get_entry(NodeId(3)).is_vote());
        }
        is_linked(source, destination).then_some(MILLISECOND)
    });
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
}

#[test]
fn s5_node_publishes_only_after_what_it_may_have_delivered() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(3, 1, "a");
    let mut cluster = Cluster::new(&fixture);
    cluster.nodes[0].restore_disk(0, true);
    cluster.nodes[..2].iter_mut().for_each(|node| node.receive_batches(&chain));
    // Node 2 gets no batch of node 3, so that batch has no quorum.
    let withhold_batch = |source, destination, message: &PeerMessage| {
        let is_withheld = matches!(message, PeerMessage::Batch(it) if it.header().sender.0 == 3);
        (source != 3 && destination != 3 && !is_withheld).then_some(MILLISECOND)
    };
    send_lying_replies(&fixture, &mut cluster, &[], |cluster| {
        cluster.run_with_network(100 * MILLISECOND, withhold_batch);
    });
    cluster.run_with_network(SECOND, withhold_batch);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Settling { chain_count: 1 });

    run_without_liar(&mut cluster, 10 * SECOND);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
    assert_eq!(cluster.list_sequences(3)[..3], [1; 3]);
}

/// The backup has a batch that a power loss discarded before it was sent.
#[test]
fn s3_unsent_batch_of_a_backup_is_no_evidence() {
    let mut cluster = Cluster::new(&Fixture::new());
    let mut backup = cluster.nodes[0].clone();
    backup.submit_numbers(1, 1..=1, "unsent");
    cluster.nodes[0].submit_numbers(1, 1..=1, "a");
    cluster.run_for(SECOND);
    cluster.nodes[0].log = backup.log.clone();
    cluster.nodes[0].restore_disk(backup.log.records.len(), true);
    cluster.run_for(2 * SECOND);
    assert!(cluster.nodes.iter().all(|node| !node.get_member(0).has_equivocated));
    cluster.nodes[0].submit_numbers(2, 2..=2, "a");
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_sequences(0), [2; 4]);
}

#[test]
fn g4_disk_loss_ends_every_abandonment() {
    let (fixture, name) = (Fixture::new(), ConsumerName::default());
    let settings = Settings { consumers: [name.clone()].into(), ..Settings::default() };
    let mut node = Node::with_settings(&fixture, 0, settings);
    for holder in [Holder::Consumer(name), Holder::Node(NodeId(3))] {
        node.replica.set_abandoned(CommitId(0), &holder, true).unwrap();
    }
    node.advance_replica();
    node.restore_disk(node.log.records.len(), true);
    node.receive_certified_batches(&fixture.create_chain(1, 2, "a"));
    receive_empty_offers(&mut node, &[1, 2], 2);
    let state = node.replica.durable_state();
    assert_eq!(
        (state.get_position()[NodeId(1)], state.released_heights()[NodeId(1)]),
        (Height(2), Height(0))
    );
    assert!(!state.is_abandoned(NodeId(3)));

    // A decision during the recovery survives restarts.
    node.replica.set_abandoned(CommitId(0), &Holder::Node(NodeId(3)), true).unwrap();
    node.advance_replica();
    for node in node.list_restart_variants() {
        assert!(node.replica.durable_state().is_abandoned(NodeId(3)));
    }
}

#[test]
fn s2_intact_disks_resume_after_more_than_f_nodes_have_run_on_empty_ones() {
    let (mut cluster, _) = create_cluster_with_history(&Fixture::new());
    let logs = [0, 1].map(|index| cluster.nodes[index].log.clone());
    cluster.nodes[..2].iter_mut().for_each(|node| node.restore_disk(0, true));
    cluster.run_for(3 * SECOND);
    for (node, log) in cluster.nodes.iter_mut().zip(logs) {
        node.log = log;
        node.restore_disk(node.log.records.len(), false);
    }
    cluster.run_for(3 * SECOND);
    cluster.nodes[0].submit_numbers(2, 3..=3, "a");
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_sequences(0), [3; 4]);
}

#[test]
fn s2_intact_disks_resume_after_each_start_of_all_nodes_on_empty_ones() {
    let (mut cluster, _) = create_cluster_with_history(&Fixture::new());
    for number in 3..9 {
        let logs = Vec::from_iter(cluster.nodes.iter().map(|node| node.log.clone()));
        cluster.nodes.iter_mut().for_each(|node| node.restore_disk(0, true));
        for (nodes, logs) in [0..2, 2..4].into_iter().zip(logs.chunks(2)) {
            cluster.run_for(3 * SECOND);
            for (node, log) in cluster.nodes[nodes].iter_mut().zip(logs) {
                node.log = log.clone();
                node.restore_disk(node.log.records.len(), false);
            }
        }
        cluster.run_for(5 * SECOND);
        cluster.nodes[0].submit_numbers(number, number..=number, "a");
        cluster.run_for(SECOND);
        assert_eq!(cluster.list_sequences(0), [number; 4]);
    }
}

#[test]
fn s2_old_disk_is_detected_although_it_first_learns_of_an_unfinished_recovery() {
    let fixture = Fixture::new();
    let first_round = Incarnation(0).create_successor(0);
    let later_statements: [&dyn ToFrame; 2] = [
        &fixture.sign_ack(0, 100, &[], &[]),
        &fixture.sign_announcement(0, first_round.create_successor(0).0),
    ];
    for statement in later_statements {
        let mut node = Node::new(&fixture, 0);
        node.restore_disk(0, false);
        node.receive_frame(1, &fixture.sign_announcement(0, first_round.0));
        assert!(!node.replica.durable_state().is_recovering());
        node.receive_frame(1, &statement.decode_frame(&fixture).unwrap());
        assert!(node.replica.durable_state().is_recovering());
    }
}

/// Two nodes start on empty volumes three times. The power then fails throughout their resumption.
#[test]
fn s2_resuming_node_signs_one_opening_across_power_losses() {
    let (mut cluster, _) = create_cluster_with_history(&Fixture::new());
    let logs = [0, 1].map(|index| cluster.nodes[index].log.clone());
    for _ in 0..3 {
        cluster.nodes[..2].iter_mut().for_each(|node| node.restore_disk(0, true));
        cluster.run_for(3 * SECOND);
    }
    for (node, log) in cluster.nodes.iter_mut().zip(logs) {
        node.log = log;
    }
    for duration_ms in (1..20).chain([100, 600, 3000]) {
        for node in &mut cluster.nodes[..2] {
            node.restore_disk(node.log.records.len(), false);
        }
        cluster.run_for(duration_ms * MILLISECOND);
    }
    for node in &cluster.nodes[..2] {
        let is_own_opening = |record: &&Record| matches!(record, Record::Batch(it) if it.header().is_opening() && it.header().sender == node.id);
        assert_eq!(node.log.records.iter().filter(is_own_opening).count(), 1);
        assert_eq!(node.replica.phase(), Phase::Active);
    }
}

#[test]
fn g4_restored_consumer_without_a_commit_holds_what_was_released_during_its_abandonment() {
    let (fixture, name) = (Fixture::new(), ConsumerName::default());
    let settings = Settings { consumers: [name.clone()].into(), ..Settings::default() };
    let mut node = Node::with_settings(&fixture, 0, settings);
    node.replica.set_abandoned(CommitId(0), &Holder::Consumer(name), true).unwrap();
    node.receive_certified_batches(&fixture.create_chain(1, 2, "a"));
    assert_eq!(node.replica.durable_state().released_heights()[NodeId(1)], Height(2));
    node.restore_disk(node.log.records.len(), true);
    for mut node in node.list_restart_variants() {
        node.run_for(2 * SECOND);
        assert_eq!(node.maintenance_request.unwrap().lagging_cursor, Some(Cursor::default()));
    }
}

/// The digest is attested at once, and the body is still in transit after 15 s.
#[test]
fn g5_requests_for_a_slow_chunk_back_off() {
    let fixture = Fixture::new();
    let last = fixture.create_chain(1, 5, "a").remove(4);
    let floor = Position::from([0, 5, 0, 0].map(Height));
    let offer = SnapshotOffer {
        deleted: floor.clone(),
        is_missing_shards: false,
        released: floor.clone(),
        release_proof: None,
        stable: floor.clone(),
        released_by_all: floor.clone(),
        floor: floor.clone(),
    };
    let chunk = ChunkId { position: floor, part: SnapshotPart::Headers };
    let attestation = Attestation { body: None, ..Attestation::new(chunk, "a".into(), Vec::new()) };
    let mut node = Node::new(&fixture, 0);
    for _ in 0..30 {
        for peer in 1..4 {
            node.handle_frame(peer, &fixture.sign_ack(peer, 1, &[&last], &[&last]));
            let offer = SnapshotMessage::Offer(offer.clone());
            for message in [offer, SnapshotMessage::Attestation(attestation.clone())] {
                node.handle_frame(peer, &PeerMessage::Snapshot(message.into()));
            }
        }
        node.run_for(500 * MILLISECOND);
    }
    let requests = node.filter_sent(|_, message| {
        let PeerMessage::Snapshot(message) = message else { return None };
        matches!(**message, SnapshotMessage::Request { is_body_needed: true, .. }).then_some(())
    });
    assert!((2..=5).contains(&requests.len()), "{} requests for the body", requests.len());
}

/// Once a second, each of `peers` says that it has deleted nothing.
fn receive_empty_offers(node: &mut Node, peers: &[u16], second_count: usize) {
    let heights = Position::zeroed(4);
    let offer = PeerMessage::Snapshot(
        SnapshotMessage::Offer(SnapshotOffer {
            floor: heights.clone(),
            deleted: heights.clone(),
            is_missing_shards: false,
            released: heights.clone(),
            release_proof: None,
            stable: heights.clone(),
            released_by_all: heights,
        })
        .into(),
    );
    for _ in 0..second_count {
        peers.iter().for_each(|&peer| node.handle_frame(peer, &offer));
        node.run_for(SECOND);
    }
}
