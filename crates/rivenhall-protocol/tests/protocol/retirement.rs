//! M8, M14: after a retirement, the keys of earlier epochs certify nothing and stop no chain.

use crate::harness::*;
use crate::membership::{
    add_learner, apply_change, change_roles, join_cluster, publish_number, run_among, seal_chain,
    submit_with_absent,
};

/// Its sibling is node 0.
const REMOVED: usize = 1;
const VOTERS: [usize; 4] = [0, 2, 3, 4];

fn retire_epochs() -> Change {
    Change { retires_earlier_epochs: true, ..Change::default() }
}

/// Returns the fixture of epoch 0 too, whose keys the tests forge with.
fn remove_and_seal(prepare: impl FnOnce(&mut Cluster, &Fixture)) -> (Cluster, Fixture) {
    let genesis = create_governed_fixture(5, 2);
    let mut cluster = start_current_cluster(&genesis);
    prepare(&mut cluster, &genesis);
    apply_change(&mut cluster, change_roles(&[], &[1]), &[REMOVED]);
    let seal = seal_chain(&cluster.nodes[0], 1, Some(0));
    apply_change(&mut cluster, seal, &[REMOVED]);
    (cluster, genesis)
}

fn create_retired_cluster(prepare: impl FnOnce(&mut Cluster, &Fixture)) -> (Cluster, Fixture) {
    let (mut cluster, genesis) = remove_and_seal(prepare);
    apply_change(&mut cluster, retire_epochs(), &[REMOVED]);
    (cluster, genesis)
}

fn get_report(node: &Node) -> GovernanceReport {
    node.replica.status_view().get_governance_report()
}

fn create_endorsement(fixture: &Fixture, signer: u16, batch: &Batch) -> Signed<Endorsement> {
    let (epoch, header_digest) = (fixture.committee.epoch(), batch.header.digest());
    let statement = Endorsement { epoch, signer: NodeId(signer), header_digest };
    Signed::new(statement, &fixture.committee, &create_key(signer))
}

fn endorse_batch(fixture: &Fixture, signer: u16, batch: &Batch) -> PeerMessage {
    let endorsement = create_endorsement(fixture, signer, batch);
    PeerMessage::Governance(GovernanceMessage::Endorsement(endorsement).into())
}

/// What the removed key can sign about the empty chain of node 0.
fn list_sibling_statements(genesis: &Fixture) -> [PeerMessage; 2] {
    let handovers =
        ["a", "b"].map(|it| genesis.take_over(1, 1, &genesis.create_chain(0, 1, it)[0]));
    let evidence = Evidence::new(&handovers[0].header, &handovers[1].header).unwrap();
    let announcement = RecoveryMessage::Announcement(genesis.announce_writer(0, 1, 9));
    [PeerMessage::Evidence(evidence), PeerMessage::Recovery(announcement)]
}

#[test]
fn m8_retirement_needs_an_earlier_epoch_every_seal_and_no_other_change() {
    let genesis = create_governed_fixture(5, 1);
    let (_, removed) = genesis.decide_change(change_roles(&[], &[4]));
    let (_, changed) = genesis.decide_change(change_window(64));
    let combined = Change { retires_earlier_epochs: true, ..change_roles(&[], &[4]) };
    assert_eq!(retire_epochs().validate(&changed.committee), Ok(()));
    for (change, fixture, expected) in [
        (retire_epochs(), &genesis, MembershipError::Retirement),
        (combined, &changed, MembershipError::Retirement),
        (retire_epochs(), &removed, MembershipError::Unsealed(NodeId(4))),
    ] {
        assert_eq!(change.validate(&fixture.committee), Err(expected.into()));
    }
}

#[test]
fn m8_forged_certificate_needs_more_than_f_endorsements_of_current_voters() {
    let (mut cluster, genesis) = create_retired_cluster(|_, _| {});
    let latest = Fixture { committee: cluster.nodes[0].committee().clone() };
    let forged = genesis.create_chain(4, 1, "forged");
    let certificate = genesis.sign_certificate(&forged, 0..4);
    // Node 4 would take it for a statement that its log lacks.
    for index in [2, 4] {
        cluster.nodes[index].handle_frame(3, &certificate);
    }
    for frame in
        [(&latest, 3), (&genesis, 0), (&genesis, 1)].map(|it| endorse_batch(it.0, it.1, &forged[0]))
    {
        cluster.nodes[2].handle_frame(3, &frame);
    }
    let (_, joined) = latest.decide_change(add_learner(5, 2, &latest.committee));
    for signer in [1, 5] {
        assert!(endorse_batch(&joined, signer, &forged[0]).decode_frame(&joined).is_err());
    }
    let mut endorsed = cluster.nodes[2].clone();
    endorsed.handle_frame(0, &endorse_batch(&latest, 0, &forged[0]));
    endorsed.receive_batches(&forged);
    assert_eq!(endorsed.get_member(4).delivered_sequence, Sequence(1));

    publish_number(&mut cluster, 4, 1, &[REMOVED]);
    assert_eq!(cluster.list_sequences(4), [1, 0, 1, 1, 1]);
}

#[test]
fn m8_voter_endorses_only_what_it_has_delivered() {
    let (mut cluster, genesis) = create_retired_cluster(|it, _| publish_number(it, 4, 1, &[]));
    let request = EndorsementRequest::from(&*genesis.create_chain(4, 1, "forged")[0].header);
    let mut poll_endorsements = |request| {
        let node = &mut cluster.nodes[0];
        node.replica.poll_endorsements(node.now, request);
        node.advance_replica();
        run_among(&mut cluster, &[REMOVED]);
        let node = &mut cluster.nodes[0];
        let header_digest = get_report(node).delivered_tips[4].digest;
        (node.replica.poll_endorsements(node.now, request).map(|it| it.len()), header_digest)
    };
    let (count, header_digest) = poll_endorsements(request);
    assert_eq!(count, None);
    assert_eq!(poll_endorsements(EndorsementRequest { header_digest, ..request }).0, Some(2));
}

#[test]
fn m8_empty_disk_replays_a_retired_epoch_beside_forged_certificates() {
    let (mut cluster, genesis) = create_retired_cluster(|cluster, _| {
        (1..=3).for_each(|number| publish_number(cluster, 4, number, &[]));
        publish_number(cluster, REMOVED, 1, &[]);
    });
    let committee = cluster.nodes[0].committee().clone();
    cluster.nodes[2].restore_disk(0, true);
    cluster.nodes[2].replica.handle_history(&committee);
    cluster.nodes[2].advance_replica();
    let forged = genesis.create_chain(4, 2, "forged");
    cluster.nodes[2].handle_frame(3, &genesis.sign_certificate(&forged, 0..4));
    (0..2).for_each(|_| run_among(&mut cluster, &[REMOVED]));
    assert_eq!(cluster.nodes[2].replica.phase(), Phase::Active);
    let [restored, peer] = [2, 3].map(|index| get_report(&cluster.nodes[index]).delivered_tips);
    assert_eq!((restored[4].height, restored), (Height(3), peer));
}

#[test]
fn m8_endorsed_end_of_a_range_certifies_nothing_above_it() {
    let limits = Limits { window_batches: 2, ..Limits::default() };
    let (_, earlier) = create_governed_fixture(4, 1)
        .decide_change(Change { limits: Some(limits), ..Change::default() });
    let latest = earlier.decide_change(change_window(3)).1.decide_change(retire_epochs()).1;
    let chain = earlier.create_chain(1, 3, "a");
    let mut node = Node::new(&latest, 0);
    node.handle_frame(3, &earlier.sign_certificate(&chain, 1..4));
    (2..4).for_each(|signer| node.handle_frame(signer, &endorse_batch(&latest, signer, &chain[1])));
    node.receive_batches(&chain);
    assert_eq!(node.list_delivered(), [(1, 1), (1, 2)]);
}

#[test]
fn m8_range_and_proof_of_a_shard_wait_for_endorsements() {
    let limits = Limits { window_batches: 2, ..Limits::default() };
    let (_, earlier) = create_governed_fixture(4, 1)
        .decide_change(Change { limits: Some(limits), ..Change::default() });
    let latest = earlier.decide_change(change_window(3)).1.decide_change(retire_epochs()).1;
    let chain = earlier.create_chain(1, 2, "a");
    let range = Range::assemble(&chain, earlier.sign_certificate(&chain[1..], 1..4));
    let shard =
        range.compute_shard(NodeId(3), ShardVerificationMode::MerklePath, &earlier.committee);
    for frame in [encode_range(&range), encode_shard(&shard, Some(&range.proof))] {
        let mut node = Node::new(&latest, 0);
        node.receive_frame(3, &PeerMessage::decode(frame.to_frame(), &latest.committee).unwrap());
        let expected = EndorsementRequest::from(&*chain[1].header);
        let requests = node.sent.iter().filter(|(_, message)| {
            matches!(message, PeerMessage::Governance(it) if matches!(**it, GovernanceMessage::EndorsementRequest(it) if it == expected))
        });
        assert_eq!(requests.count(), 3);
    }
}

#[test]
fn m8_replayed_certificates_cause_requests_at_a_limited_rate_and_displace_no_other() {
    let genesis = create_governed_fixture(4, 1);
    let latest = genesis.decide_change(change_window(64)).1.decide_change(retire_epochs()).1;
    let (needed, replayed) = (genesis.create_chain(1, 1, "a"), genesis.create_chain(2, 300, "b"));
    let mut node = Node::new(&latest, 0);
    node.handle_frame(1, &genesis.sign_certificate(&needed, 1..4));
    for batch in replayed.chunks(1) {
        node.handle_frame(3, &genesis.sign_certificate(batch, 1..4));
        (2..4).for_each(|it| node.handle_frame(it, &endorse_batch(&latest, it, &batch[0])));
    }
    let requests = node.sent.iter().filter(|(_, message)| {
        matches!(message, PeerMessage::Governance(it) if matches!(**it, GovernanceMessage::EndorsementRequest(_)))
    });
    assert_eq!(requests.count(), 3 * (1 + 32));
    node.run_for(MILLISECOND);
    for batch in &replayed {
        node.replica.poll_endorsements(node.now, EndorsementRequest::from(&*batch.header));
    }
    (1..3).for_each(|it| node.handle_frame(it, &endorse_batch(&latest, it, &needed[0])));
    node.receive_batches(&needed);
    assert_eq!(node.list_delivered(), [(1, 1)]);
}

#[test]
fn m8_opening_with_retired_reports_drops_no_acked_batch_unless_it_is_certified() {
    let genesis = create_governed_fixture(4, 1);
    let latest = genesis.decide_change(change_window(64)).1.decide_change(retire_epochs()).1;
    let first = genesis.create_chain(1, 1, "a").remove(0);
    let chain = [first.clone(), latest.draft_child(&first).sign()];
    let opening = genesis.take_over(1, 1, &first);
    let mut node = Node::new(&latest, 0);
    node.receive_batches(chain.iter().chain([&opening]));
    assert_eq!(node.get_acked_tip(1), chain[1].header.tip());
    node.receive_frame(2, &latest.sign_certificate(&[chain[0].clone(), opening.clone()], 1..4));
    node.receive_batches([&opening]);
    assert_eq!(node.get_acked_tip(1), opening.header.tip());
}

#[test]
fn m8_removed_key_stops_its_sibling_only_until_the_retirement() {
    for (is_retired, expected) in [(false, 0), (true, 1)] {
        let (mut cluster, genesis) = remove_and_seal(|_, _| {});
        if is_retired {
            apply_change(&mut cluster, retire_epochs(), &[REMOVED]);
        }
        for statement in list_sibling_statements(&genesis) {
            VOTERS[1..].iter().for_each(|&index| cluster.nodes[index].handle_frame(0, &statement));
        }
        publish_number(&mut cluster, 0, 1, &[REMOVED]);
        assert_eq!(cluster.list_sequences(0)[2], expected);
    }
}

/// So each opening of a revoked key is of a retired epoch.
#[test]
fn m7_removed_key_signs_no_handover_in_a_later_epoch() {
    let genesis = create_governed_fixture(5, 2);
    let (_, latest) = genesis.decide_change(change_roles(&[], &[1]));
    let parent = genesis.create_chain(0, 1, "a").remove(0);
    let verify_handover = |writer| {
        let opening = latest.create_handover(writer, 1, &parent, &[0, 2, 3]);
        latest.sign_opening(&opening, &parent).verify(&latest.committee).err()
    };
    assert_eq!(verify_handover(0), None);
    assert_eq!(verify_handover(1), Some(PeerFault::Signature(NodeId(1))));
}

#[test]
fn m8_approval_stops_statements_and_openings_of_a_removed_key() {
    let (mut cluster, genesis) = remove_and_seal(|_, _| {});
    let latest = Fixture { committee: cluster.nodes[0].committee().clone() };
    cluster.submit_change(0, retire_epochs());
    run_among(&mut cluster, &[REMOVED, 4]);
    assert_eq!(get_report(&cluster.nodes[2]).awaited_nodes, [NodeId(4)].into());
    let node = &mut cluster.nodes[2];
    list_sibling_statements(&genesis).iter().for_each(|it| node.handle_frame(3, it));
    let first = genesis.create_chain(0, 1, "a").remove(0);
    let second = latest.draft_child(&first).sign();
    node.receive_batches([&first, &second]);
    node.receive_frame(3, &genesis.take_over(1, 1, &first));
    let entry = node.list_sent_acks().last().unwrap().get_entry(NodeId(0));
    assert_eq!(entry, second.header.tip().into());
}

#[test]
fn m8_voter_with_a_removed_keys_statement_blocks_the_retirement_or_halts_as_absent() {
    for index in 0..2 {
        let (mut cluster, genesis) = remove_and_seal(|_, _| {});
        cluster.nodes[4].handle_frame(3, &list_sibling_statements(&genesis)[index]);
        let proposal = Proposal::new(cluster.nodes[0].committee(), 0, Some(retire_epochs()));
        let mut blocked = cluster.clone();
        for (cluster, absent_voters) in
            [(&mut blocked, [].into()), (&mut cluster, [NodeId(4)].into())]
        {
            let ballot = approve_by_firms(&Proposal { absent_voters, ..proposal.clone() }, &[0, 1]);
            submit_ballots(&mut cluster.nodes[0], &[ballot]).unwrap();
            run_among(cluster, &[REMOVED, 4]);
            run_among(cluster, &[REMOVED]);
        }
        assert_eq!(get_report(&blocked.nodes[4]).retirement_blockers, [NodeId(0)]);
        assert_eq!(get_report(&blocked.nodes[0]).awaited_nodes, [NodeId(4)].into());
        assert_eq!(
            (cluster.nodes[0].get_epoch(), cluster.nodes[4].replica.phase()),
            (3, Phase::Halted)
        );
    }
}

/// A hidden certificate of such a batch could reach one node before the retirement, and no other after it.
#[test]
fn m8_voter_is_not_ready_while_an_earlier_epoch_may_have_certified_more() {
    let genesis = create_governed_fixture(4, 1);
    let (_, latest) = genesis.decide_change(change_window(64));
    let list_blockers = |prepare: &dyn Fn(&mut Node)| {
        let mut node = Node::new(&latest, 0);
        prepare(&mut node);
        let proposal = Proposal::new(&latest.committee, 0, Some(retire_epochs()));
        submit_ballots(&mut node, &[approve_by_firms(&proposal, &[0, 1, 2])]).unwrap();
        node.run_for(SECOND);
        let is_ready =
            node.list_sent_acks().last().unwrap().progress.status.vote.sealing_attempt == Some(0);
        let blockers = get_report(&node).retirement_blockers;
        assert_eq!(is_ready, blockers.is_empty());
        blockers.len()
    };
    let [old, rival, new] =
        [(&genesis, "a"), (&genesis, "b"), (&latest, "c")].map(|it| it.0.create_chain(1, 1, it.1));
    let evidence = PeerMessage::Evidence(Evidence::new(&old[0].header, &rival[0].header).unwrap());
    assert_eq!(list_blockers(&|node| node.receive_batches(&new)), 0);
    assert_eq!(list_blockers(&|node| node.receive_batches(&old)), 1);
    assert_eq!(list_blockers(&|node| node.receive_frame(2, &evidence)), 1);
    let open_chain = |node: &mut Node| {
        node.receive_certified_batches(&old);
        node.receive_batches([&genesis.take_over(1, 1, &old[0])]);
    };
    assert_eq!(list_blockers(&open_chain), 1);
    let current_opening = latest.take_over(1, 1, &new[0]);
    assert_eq!(list_blockers(&|node| node.receive_batches([&new[0], &current_opening])), 0);
    // The node would ack these once it has delivered the dependency.
    let parent = genesis.draft_first(1).set_dependency(2, 1).sign();
    let opening = genesis.take_over(1, 1, &parent);
    assert_eq!(list_blockers(&|node| node.receive_batches([&parent, &opening])), 1);
}

#[test]
fn m8_opening_that_was_buffered_before_the_approval_is_not_stored() {
    let genesis = create_governed_fixture(4, 1);
    let (_, latest) = genesis.decide_change(change_window(64));
    let parent = genesis.draft_first(1).sign();
    let opening = genesis.take_over(1, 1, &parent);
    let mut node = Node::new(&latest, 0);
    node.receive_batches([&opening]);
    let proposal = Proposal::new(&latest.committee, 0, Some(retire_epochs()));
    submit_ballots(&mut node, &[approve_by_firms(&proposal, &[0, 1, 2])]).unwrap();
    node.receive_batches([&parent]);
    assert_eq!(node.get_member(1).stored_height, Height(1));
}

#[test]
fn m14_history_neither_shortens_nor_contradicts_the_committee_file() {
    let genesis = create_governed_fixture(4, 1);
    let [earlier, other] = [64, 65].map(|it| genesis.decide_change(change_window(it)).1);
    let latest = earlier.decide_change(retire_epochs()).1;
    let verify = |history: &Fixture, known: &Fixture| {
        HistoryFile::new(&history.committee).verify(&known.committee).map(|it| it.epoch())
    };
    assert_eq!([verify(&latest, &earlier), verify(&genesis, &latest)], [Ok(2), Ok(2)]);
    assert_eq!(verify(&other, &latest), Err(GovernanceError::OtherHistory(0)));
    let stale = ProposalFile::new(propose_window(&genesis, 0, 66), &ProposalProof::default());
    assert!(matches!(stale.verify(&latest.committee), Err(GovernanceError::Epoch { .. })));
}

#[test]
fn m14_certificate_of_a_stale_epoch_needs_endorsements_of_an_epoch_that_is_not_stale() {
    let genesis = create_governed_fixture(8, 1);
    let remove_and_retire = |fixture: &Fixture, nodes: &[u16]| {
        let create_seal = |&node| Seal { chain: NodeId(node), end: Tip::default(), heir: None };
        let seals = nodes.iter().map(create_seal).collect();
        let removed = fixture.decide_change(change_roles(&[], nodes)).1;
        let sealed = removed.decide_change(Change { seals, ..Change::default() }).1;
        (sealed.decide_change(retire_epochs()).1, sealed)
    };
    let (earlier, _) = remove_and_retire(&genesis, &[6, 7]);
    let (latest, _) = remove_and_retire(&earlier, &[4, 5]);
    let (_, unretired) = remove_and_retire(&genesis, &[4, 5, 6, 7]);
    let batches = ["a", "b"].map(|payload| genesis.create_chain(0, 1, payload).remove(0));
    let verify = |endorsements: &[Signed<Endorsement>], fixture: &Fixture| {
        let batch = batches[0].clone().verify(&genesis.committee).unwrap();
        let proof = genesis.sign_certificate(&batches[..1], 0..6);
        let certificate =
            MessageCertificate::prove_messages(&genesis.committee, &batch, Sequence(1), proof)
                .next();
        let certificate =
            MessageCertificate { endorsements: endorsements.to_vec(), ..certificate.unwrap() };
        MessageCertificate::decode(&certificate.encode()).unwrap().verify(&fixture.committee)
    };
    let endorse = |fixture, signers: [u16; 2], index: usize| {
        signers.map(|signer| create_endorsement(fixture, signer, &batches[index]))
    };
    assert_eq!([&earlier, &unretired].map(|it| verify(&[], it)), [Ok(()), Ok(())]);
    assert_eq!(verify(&[], &latest), Err(CertificateError::Stale(0)));
    assert_eq!(verify(&endorse(&latest, [0, 1], 0), &latest), Ok(()));
    assert_eq!(verify(&endorse(&earlier, [0, 1], 0), &latest), Err(CertificateError::Stale(3)));
    let mut unsigned = endorse(&latest, [0, 1], 0);
    unsigned[1].signature = unsigned[0].signature;
    let mixed =
        [create_endorsement(&latest, 0, &batches[0]), create_endorsement(&earlier, 4, &batches[0])];
    for endorsements in [
        endorse(&latest, [0, 0], 0),
        endorse(&latest, [0, 4], 0),
        endorse(&latest, [0, 1], 1),
        unsigned,
        mixed,
    ] {
        assert!(matches!(verify(&endorsements, &latest), Err(CertificateError::Invalid(_))));
    }
}

#[test]
fn m8_opening_that_reaches_one_ready_voter_blocks_no_entry() {
    const LIAR: usize = 3;
    let genesis = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&genesis);
    let parent = genesis.create_chain(3, 1, "a").remove(0);
    let announcement = RecoveryMessage::Announcement(genesis.sign_announcement(3, 1));
    for node in &mut cluster.nodes[..LIAR] {
        node.receive_certified_batches(std::slice::from_ref(&parent));
        node.handle_frame(3, &PeerMessage::Recovery(announcement.clone()));
    }
    run_among(&mut cluster, &[LIAR]);
    apply_change(&mut cluster, change_window(64), &[LIAR]);
    submit_with_absent(&mut cluster, retire_epochs(), &[3]).unwrap();
    // Node 2 accepts, and learns of the succession last.
    cluster.run_with_network(2 * SETTLING_TIME, |source, destination, message| {
        let is_decisive = match message {
            PeerMessage::Ack(ack) => {
                ack.statement.is_final || ack.progress.status.vote.acceptance.is_some()
            }
            PeerMessage::Governance(it) => matches!(**it, GovernanceMessage::Succession(_)),
            _ => false,
        };
        (source.max(destination) < LIAR && !(destination == 2 && is_decisive))
            .then_some(MILLISECOND)
    });
    assert_eq!([0, 1, 2].map(|index| cluster.nodes[index].committee().epoch()), [2, 2, 1]);
    cluster.nodes[2].receive_frame(3, &genesis.open_incarnation(1, &parent));
    cluster.nodes[2].run_for(100 * MILLISECOND);
    run_without(&mut cluster, LIAR, 10 * SECOND);
    publish_number(&mut cluster, 0, 1, &[LIAR]);
    assert_eq!(cluster.list_sequences(0)[..LIAR], [1; 3]);
}

/// Applies another change and then a retirement, both without node 3.
fn retire_without_last_voter(cluster: &mut Cluster) {
    apply_change(cluster, change_window(64), &[3]);
    submit_with_absent(cluster, retire_epochs(), &[3]).unwrap();
    run_among(cluster, &[3]);
    assert_eq!(cluster.list_epochs()[..4], [2, 2, 2, 0]);
}

/// Node 3 logs an opening (B12) that no peer gets, and is then absent during a retirement.
fn create_cluster_with_unsent_opening() -> Cluster {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    publish_number(&mut cluster, 3, 1, &[]);
    cluster.nodes[3].restart_replica(Restart::Replay);
    cluster.run_with_network(3 * SECOND, |source, _, message| {
        (source != 3 || !matches!(message, PeerMessage::Batch(_))).then_some(MILLISECOND)
    });
    let heights = cluster.nodes.iter().map(|node| node.get_member(3).stored_height.0);
    assert_eq!(Vec::from_iter(heights), [1, 1, 1, 2]);
    retire_without_last_voter(&mut cluster);
    cluster
}

fn assert_absent_voter_publishes(cluster: &mut Cluster) {
    cluster.run_for(20 * SECOND);
    cluster.nodes[3].submit_numbers(2, 2..=2, "b");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.list_sequences(3), [2; 4], "the chain stays closed");
}

#[test]
fn m8_absent_voter_with_a_retired_opening_publishes() {
    for is_restarted in [true, false] {
        let mut cluster = create_cluster_with_unsent_opening();
        if is_restarted {
            cluster.nodes[3].restart_replica(Restart::Replay);
        }
        assert_absent_voter_publishes(&mut cluster);
    }
}

#[test]
fn m8_absent_voter_with_a_retired_opening_publishes_after_a_recovery() {
    let mut cluster = create_cluster_with_unsent_opening();
    cluster.nodes[3].has_scripted_checks = false;
    cluster.nodes[3].restore_disk(usize::MAX, true);
    (0..3).for_each(|index| cluster.nodes[index].replica.handle_connected(NodeId(3)));
    assert_absent_voter_publishes(&mut cluster);
}

#[test]
fn m8_learner_with_a_retired_opening_blocks_no_entry_after_its_promotion() {
    const LIAR: usize = 3;
    let genesis = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&genesis);
    let parent = genesis.create_chain(3, 1, "a").remove(0);
    for node in &mut cluster.nodes[..LIAR] {
        node.receive_certified_batches(std::slice::from_ref(&parent));
    }
    join_cluster(&mut cluster, 4, &[LIAR]);
    submit_with_absent(&mut cluster, retire_epochs(), &[3]).unwrap();
    let opening = genesis.open_incarnation(1, &parent);
    cluster.nodes[4].receive_batches([&opening]);
    assert_eq!(cluster.nodes[4].get_acked_tip(LIAR), opening.header.tip());
    run_among(&mut cluster, &[LIAR]);
    apply_change(&mut cluster, change_roles(&[4], &[]), &[LIAR]);
    // Every quorum of final acks includes that of node 4.
    apply_change(&mut cluster, change_window(64), &[LIAR]);
}

/// Node 0 has acked a handover of chain 2 in epoch 0.
struct RetiredHandover {
    genesis: Fixture,
    node: Node,
    parent: Batch,
    handover: Batch,
    /// The second one retires epoch 0.
    successions: [PeerMessage; 2],
}

impl RetiredHandover {
    fn new() -> Self {
        let genesis = create_governed_fixture(4, 2);
        let (change, changed) = genesis.decide_change(change_window(64));
        let successions = [change, changed.decide_change(retire_epochs()).0];
        let parent = genesis.create_chain(2, 1, "a").remove(0);
        let handover = genesis.take_over(3, 1, &parent);
        let mut node = Node::new(&genesis, 0);
        node.receive_batches([&parent, &handover]);
        assert_eq!(node.get_acked_tip(2), handover.header.tip());
        Self { genesis, node, parent, handover, successions }
    }

    fn receive_succession(&mut self, index: usize) {
        self.node.receive_frame(1, &self.successions[index]);
        self.node.run_for(100 * MILLISECOND);
    }

    /// Returns the epoch that the node is then in.
    fn receive_final_ack(&mut self, signer: u16) -> u64 {
        let ack = self.genesis.make_final(self.genesis.sign_ack(signer, 9, &[&self.parent], &[]));
        self.node.receive_frame(signer, &ack);
        self.node.run_for(100 * MILLISECOND);
        self.node.get_epoch()
    }

    fn get_entry(&self) -> TipEntry {
        self.node.list_sent_acks().last().unwrap().get_entry(NodeId(2))
    }
}

/// The opening may be certified with this node's vote, which its tip then omits.
#[test]
fn m8_node_that_drops_an_opening_reports_that_chain_only_after_covering_a_quorum_of_peers() {
    let mut scenario = RetiredHandover::new();
    scenario.receive_succession(0);
    assert_eq!(scenario.receive_final_ack(1), 0);
    assert_eq!(scenario.get_entry(), scenario.handover.header.tip().into());
    scenario.receive_succession(1);
    for restart in Restart::ALL {
        assert_eq!(scenario.node.rebuild_state(restart).unreported_chains().len(), 1);
    }
    assert!(scenario.get_entry().status.is_unreported);
    assert_eq!([2, 3].map(|signer| scenario.receive_final_ack(signer)), [0, 1]);
    let status = TipStatus::new_superseded(scenario.handover.header.incarnation);
    assert_eq!(scenario.get_entry(), TipEntry { tip: scenario.parent.header.tip(), status });
}

#[test]
fn m8_node_that_drops_an_opening_of_a_forked_chain_does_not_rely_on_its_own_final_ack() {
    let mut scenario = RetiredHandover::new();
    scenario.node.receive_batches(&scenario.genesis.create_chain(2, 1, "b"));
    (0..2).for_each(|index| scenario.receive_succession(index));
    assert_eq!([1, 3].map(|signer| scenario.receive_final_ack(signer)), [0, 1]);
    assert!(scenario.get_entry().status.is_forked);
}

#[test]
fn m8_recovering_node_drops_a_retired_opening() {
    let mut scenario = RetiredHandover::new();
    scenario.node.restore_disk(usize::MAX, true);
    scenario.node.pass_disk_check();
    assert_eq!(scenario.node.get_member(2).stored_height, Height(2));
    (0..2).for_each(|index| scenario.receive_succession(index));
    assert_eq!(scenario.node.get_member(2).stored_height, Height(1));
}

#[test]
fn m8_retirement_drops_neither_a_certified_opening_nor_one_of_its_own_epoch() {
    let genesis = create_governed_fixture(4, 1);
    let (_, changed) = genesis.decide_change(change_window(64));
    for (fixture, is_certified) in [(&genesis, true), (&changed, false)] {
        // The missing dependency prevents the delivery.
        let parent = fixture.draft_first(1).set_dependency(2, 1).sign();
        let batches = [parent.clone(), fixture.open_incarnation(1, &parent)];
        let mut node = Node::new(&changed, 0);
        node.receive_batches(&batches);
        if is_certified {
            node.receive_frame(1, &fixture.sign_certificate(&batches, 1..4));
        }
        node.receive_frame(1, &changed.decide_change(retire_epochs()).0);
        assert_eq!((node.committee().epoch(), node.get_member(1).stored_height), (2, Height(2)));
    }
}

#[test]
fn s5_opening_needs_reports_of_its_own_epoch() {
    let genesis = create_governed_fixture(4, 1);
    let (_, latest) = genesis.decide_change(change_window(64));
    let parent = genesis.create_chain(1, 1, "a").remove(0);
    for (header_epoch, report_epoch) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let fixtures = [&genesis, &latest];
        let opening = fixtures[report_epoch].create_handover(1, 1, &parent, &[1, 2, 3]);
        let result =
            fixtures[header_epoch].sign_opening(&opening, &parent).verify(&latest.committee);
        assert_eq!(result.is_ok(), header_epoch == report_epoch, "{header_epoch}, {report_epoch}");
    }
}
