//! M2 to M4 and M10: the firms' approvals, and the choice of one successor.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

fn approve_by_nodes(proposal: &Proposal, nodes: &[u16]) -> Ballot {
    let approve = |&node: &u16| proposal.approve(Approver::Node(NodeId(node)), &create_key(node));
    Ballot { proposal: proposal.clone(), approvals: nodes.iter().map(approve).collect() }
}

fn announce_attempt(fixture: &Fixture, attempt: u32, firms: &[u16]) -> Ballot {
    approve_by_firms(&Proposal::new(&fixture.committee, attempt, None), firms)
}

fn create_frame(ballot: Ballot) -> PeerMessage {
    PeerMessage::Governance(GovernanceMessage::Ballot(ballot).into())
}

fn get_report(node: &Node) -> GovernanceReport {
    node.replica.status_view().get_governance_report()
}

/// The window of the decided successor.
fn find_decision(node: &Node) -> Option<usize> {
    Some(node.committee().get_committee(1)?.limits().window_batches)
}

fn list_decisions(cluster: &Cluster) -> Vec<Option<usize>> {
    cluster.nodes.iter().map(find_decision).collect()
}

/// The vote in the node's newest durable ack.
fn get_vote(node: &Node) -> Vote {
    list_votes(node).last().unwrap()
}

fn list_votes(node: &Node) -> impl Iterator<Item = Vote> {
    node.log.records.iter().filter_map(|record| match record {
        Record::Ack(ack) => Some(ack.progress.status.vote),
        _ => None,
    })
}

fn run_without_gossip(cluster: &mut Cluster, duration: Duration) {
    cluster.run_with_network(duration, |_, _, message| {
        (!matches!(message, PeerMessage::Governance(_))).then_some(MILLISECOND)
    });
}

fn accept_window(fixture: &Fixture, attempt: u32, window_batches: usize) -> Vote {
    let successor_digest =
        Some(change_window(window_batches).compute_successor_digest(&fixture.committee));
    Vote { attempt, acceptance: Some(Acceptance { attempt, successor_digest }), ..Vote::default() }
}

#[test]
fn m1_governance_keys_are_part_of_the_genesis_digest() {
    let (released, fixture) = (Fixture::new().committee, create_governed_fixture(4, 1));
    assert_ne!(fixture.committee.genesis_digest(), released.genesis_digest());
    let add_keys = |keys| Committee::clone(&released).with_governance_keys(keys);
    assert_eq!(add_keys(BTreeMap::new()).unwrap().digest(), released.digest());
    assert!(matches!(add_keys(list_public_keys([4])), Err(CommitteeError::UnknownFirm(_))));
    for key in
        [create_key(0).public_key(), create_governance_key(0).public_key(), PublicKey::default()]
    {
        let mut keys = list_public_keys([0]);
        keys.insert("firm-1".into(), key);
        assert!(matches!(add_keys(keys), Err(CommitteeError::GovernanceKey { .. })), "{key}");
    }
}

/// The fixtures of epochs 0 and 1, between which `max_payload_bytes` falls to 4.
fn create_two_epochs() -> [Fixture; 2] {
    let old = create_governed_fixture(4, 1);
    let change = Change {
        limits: Some(Limits { max_payload_bytes: 4, ..Limits::default() }),
        ..Change::default()
    };
    let (_, new) = old.decide_change(change);
    [old, new]
}

#[test]
fn m1_batch_is_checked_against_the_limits_of_its_own_epoch() {
    let [old, new] = create_two_epochs();
    let (large, small) =
        (old.create_chain(1, 1, "large").remove(0), new.create_chain(1, 1, "tiny").remove(0));
    assert!(large.decode_frame(&new).is_ok() && small.decode_frame(&new).is_ok());
    assert_eq!(small.decode_frame(&old).unwrap_err(), PeerFault::UnknownEpoch(1));
    let resign = |epoch, committee: &Committee| {
        let fields = HeaderFields { epoch, ..HeaderFields::clone(&large.header) };
        Batch { header: Signed::new(fields, committee, &create_key(1)), ..large.clone() }
    };
    assert!(matches!(resign(1, &new.committee).decode_frame(&new), Err(PeerFault::Message(_))));
    assert_eq!(
        resign(0, &new.committee).decode_frame(&new).unwrap_err(),
        PeerFault::Signature(NodeId(1))
    );
}

#[test]
fn m1_certificate_has_acks_of_one_epoch_and_no_later_header() {
    let [old, new] = create_two_epochs();
    let is_valid = |batches: &[&Batch], signers: [&Fixture; 3]| {
        let headers = batches.iter().map(|batch| batch.header.content.clone()).collect();
        let acks =
            (0..).zip(signers).map(|(node, it)| it.sign_proof(node, batches[batches.len() - 1]));
        Certificate { headers, acks: acks.collect() }.verify(&new.committee).is_ok()
    };
    let first = old.draft_first(1).sign();
    let second = new.draft_child(&first).sign();
    assert!(is_valid(&[&first], [&old; 3]) && is_valid(&[&first], [&new; 3]));
    assert!(is_valid(&[&first, &second], [&new; 3]));
    assert!(!is_valid(&[&first], [&new, &new, &old]));
    assert!(!is_valid(&[&first, &second], [&old; 3]));
    assert!(!is_valid(&[&second, &old.draft_child(&second).sign()], [&new; 3]));
}

#[test]
fn m1_latest_committee_verifies_cursors_and_message_certificates_of_every_epoch() {
    let [old, new] = create_two_epochs();
    let cursor = Cursor::from_iter(["1:1".parse::<MessageId>().unwrap()]);
    assert_eq!(cursor.to_token(&old.committee), cursor.to_token(&new.committee));
    let batch = old.create_chain(1, 1, "large").remove(0);
    let Ok(PeerMessage::Batch(verified)) = batch.decode_frame(&new) else {
        panic!("expected a batch")
    };
    for (signers, is_old) in [(&old, true), (&new, false)] {
        let acks = (0..3).map(|node| signers.sign_proof(node, &batch)).collect();
        let certificate = Certificate { headers: vec![batch.header.content.clone()], acks };
        let message =
            MessageCertificate::prove_messages(&new.committee, &verified, Sequence(1), certificate)
                .next()
                .unwrap();
        assert_eq!(message.committee_digest, signers.committee.digest());
        assert_eq!(message.verify(&new.committee), Ok(()));
        assert_eq!(message.verify(&old.committee).is_ok(), is_old);
    }
}

#[test]
fn m1_acks_of_an_earlier_epoch_justify_no_attempt() {
    let [old, new] = create_two_epochs();
    let is_justified = |signers| {
        let acks = prove_votes(signers, [Vote { attempt: 1, ..Vote::default() }; 3]);
        let justification = Justification { acks, approved: None };
        Justification::verify_proposal(
            Some(&justification),
            &propose_window(&new, 1, 64),
            &new.committee,
        )
        .is_ok()
    };
    assert_eq!([&old, &new].map(is_justified), [false, true]);
}

#[test]
fn m2_change_needs_firms_with_a_quorum_of_voters() {
    // The firms have 2, 2, 2 and 1 of 7 voters.
    let fixture = create_governed_fixture(7, 2);
    let (mut cluster, proposal) =
        (start_current_cluster(&fixture), propose_window(&fixture, 0, 64));
    for (node, firm) in [(0, 0), (2, 1), (5, 1)] {
        submit_ballots(&mut cluster.nodes[node], &[approve_by_firms(&proposal, &[firm])]).unwrap();
        cluster.run_for(SETTLING_TIME);
    }
    assert_eq!(list_decisions(&cluster), [None; 7]);
    assert!(cluster.nodes.iter().all(|node| get_vote(node) == Vote::default()));
    for node in cluster.nodes[6].clone().list_restart_variants() {
        assert_eq!(get_report(&node).ballots, [approve_by_firms(&proposal, &[0, 1])]);
    }

    submit_ballots(&mut cluster.nodes[6], &[approve_by_firms(&proposal, &[3])]).unwrap();
    cluster.run_for(Duration::from_millis(50));
    assert_eq!(list_decisions(&cluster), [Some(64); 7]);
    for node in cluster.nodes[1].clone().list_restart_variants() {
        let old = &fixture.committee;
        let new = get_report(&node).verify(old).unwrap();
        assert_eq!((new.epoch(), new.genesis_digest()), (1, old.genesis_digest()));
        assert_ne!(new.digest(), old.digest());
    }
}

#[test]
fn m2_invalid_ballot_is_refused_with_its_cause() {
    use GovernanceError::*;
    let fixture = create_governed_fixture(4, 1);
    let proposal = propose_window(&fixture, 0, 64);
    let edit_proposal = |edit: fn(&mut Proposal)| {
        let mut proposal = proposal.clone();
        edit(&mut proposal);
        approve_by_firms(&proposal, &[0])
    };
    let transplanted =
        Ballot { proposal: propose_window(&fixture, 0, 65), ..approve_by_firms(&proposal, &[0]) };
    type Predicate = fn(&GovernanceError) -> bool;
    let cases: [(_, Predicate); _] = [
        (edit_proposal(|it| it.genesis_digest.0[0] ^= 1), |it| matches!(it, Cluster { .. })),
        (edit_proposal(|it| it.epoch = 1), |it| matches!(it, Epoch { actual: 1, expected: 0 })),
        (edit_proposal(|it| it.committee_digest.0[0] ^= 1), |it| {
            matches!(it, CommitteeDigest { .. })
        }),
        (edit_proposal(|it| it.attempt = 1), |it| matches!(it, Attempt { actual: 1, expected: 0 })),
        (edit_proposal(|it| it.change = Some(Change::default())), |it| *it == EmptyChange),
        (edit_proposal(|it| it.change = Some(change_window(256))), |it| *it == EmptyChange),
        (edit_proposal(|it| it.change = Some(change_window(0))), |it| matches!(it, Committee(_))),
        (approve_by_firms(&proposal, &[]), |it| *it == ApprovalOrder),
        (approve_by_firms(&proposal, &[1, 1, 1]), |it| *it == ApprovalOrder),
        (approve_by_firms(&proposal, &[4]), |it| matches!(it, Approver(_))),
        (approve_by_nodes(&proposal, &[0]), |it| matches!(it, Approver(_))),
        (approve_by_nodes(&proposal, &[4]), |it| matches!(it, Approver(_))),
        (transplanted, |it| matches!(it, Signature(_))),
        (approve_by_firms(&propose_window(&fixture, 0, 65), &[3]), |it| {
            matches!(it, SecondApproval { .. })
        }),
    ];
    let mut node = Node::new(&fixture, 0);
    for (ballot, is_expected) in cases {
        let error =
            submit_ballots(&mut node, &[approve_by_firms(&proposal, &[3]), ballot]).unwrap_err();
        assert!(is_expected(&error), "{error}");
        assert_eq!(get_report(&node).ballots, [], "{error}");
    }
}

#[test]
fn m2_submission_is_answered_once_it_is_durable() {
    let fixture = create_governed_fixture(4, 1);
    let mut node = Node::new(&fixture, 0);
    node.is_disk_stalled = true;
    submit_ballots(&mut node, &[approve_by_firms(&propose_window(&fixture, 0, 64), &[0])]).unwrap();
    assert_eq!(node.commits, []);
    node.resume_disk();
    assert_eq!(node.commits, [CommitId(1)]);
}

#[test]
fn m2_lying_firm_adds_one_record_of_each_kind_per_attempt() {
    let fixture = create_governed_fixture(4, 1);
    let mut node = Node::new(&fixture, 0);
    for (attempt, window_batches) in (0..5).flat_map(|attempt| (1..5).map(move |it| (attempt, it)))
    {
        let change = approve_by_firms(&propose_window(&fixture, attempt, window_batches), &[3]);
        node.handle_frame(3, &create_frame(change));
        node.handle_frame(3, &create_frame(announce_attempt(&fixture, attempt, &[3])));
    }
    let records = node.log.records.iter().filter(|it| matches!(it, Record::Governance(_)));
    assert_eq!((records.count(), get_report(&node).attempt), (2, 0));
}

#[test]
fn m2_node_keys_approve_only_the_introduction_of_governance_keys() {
    use GovernanceError::{Approver, KeysNotIntroduced, MixedChange, TooFewKeys};
    let fixture = Fixture::with_firms(7, 2);
    let committee = &fixture.committee;
    let add_keys = |firms| Change { governance_keys: list_public_keys(firms), ..Change::default() };
    assert!(matches!(change_window(64).validate(committee), Err(KeysNotIntroduced { .. })));
    assert!(matches!(
        add_keys(0..2).validate(committee),
        Err(TooFewKeys { voter_count: 4, quorum: 5 })
    ));
    assert_eq!(
        Change { limits: change_window(64).limits, ..add_keys(0..4) }.validate(committee),
        Err(MixedChange)
    );

    // A quorum is not enough: node 5 has not confirmed the key of its firm.
    let (mut cluster, proposal) =
        (start_current_cluster(&fixture), Proposal::new(committee, 0, Some(add_keys(0..3))));
    submit_ballots(&mut cluster.nodes[0], &[approve_by_nodes(&proposal, &[0, 1, 2, 3, 4, 6])])
        .unwrap();
    cluster.run_for(SETTLING_TIME);
    assert_eq!(list_decisions(&cluster), [None; 7]);
    submit_ballots(&mut cluster.nodes[5], &[approve_by_nodes(&proposal, &[5])]).unwrap();
    cluster.run_for(SETTLING_TIME);

    let committee = &get_report(&cluster.nodes[3]).verify(committee).unwrap();
    assert_eq!(*committee.governance_keys(), list_public_keys(0..3));
    let used_key = MembershipError::Key(create_governance_key(2).public_key());
    assert_eq!(add_keys(2..4).validate(committee), Err(used_key.into()));
    let limits = Proposal::new(committee, 0, Some(change_window(64)));
    assert!(
        approve_by_firms(&limits, &[0, 1, 2]).verify(committee).unwrap().is_complete(committee)
    );
    assert!(matches!(approve_by_nodes(&limits, &[6]).verify(committee), Err(Approver(_))));
    let late_key = Proposal::new(committee, 0, Some(add_keys(3..4)));
    assert!(approve_by_nodes(&late_key, &[6]).verify(committee).is_ok());
    assert!(matches!(approve_by_nodes(&late_key, &[0]).verify(committee), Err(Approver(_))));
}

#[test]
fn m2_governance_key_is_replaced_by_all_nodes_of_its_firm_and_never_returns() {
    let fixture = create_governed_fixture(7, 2);
    let (committee, next_key) = (&fixture.committee, create_governance_key(9));
    let set_key = |key: &SigningKey| Change {
        governance_keys: [("firm-0".to_owned(), key.public_key())].into(),
        ..Change::default()
    };
    let proposal = Proposal::new(committee, 0, Some(set_key(&next_key)));
    let check_approvals = |firms: &[u16], nodes: &[u16]| {
        let mut ballot = approve_by_firms(&proposal, firms);
        ballot.approvals.extend(approve_by_nodes(&proposal, nodes).approvals);
        ballot.verify(committee).map(|it| it.is_complete(committee))
    };
    assert!(matches!(check_approvals(&[0, 1, 2, 3], &[]), Err(GovernanceError::Approver(_))));
    assert_eq!(check_approvals(&[1, 2, 3], &[0]), Ok(false));
    assert_eq!(check_approvals(&[1], &[0, 1]), Ok(false));
    assert_eq!(check_approvals(&[1, 3], &[0, 1]), Ok(true));

    let (_, next) = fixture.decide_change(set_key(&next_key));
    let is_valid = |key: &SigningKey| {
        let proposal = propose_window(&next, 0, 64);
        let approvals = vec![proposal.approve(Approver::Firm("firm-0".to_owned()), key)];
        Ballot { proposal, approvals }.verify(&next.committee).is_ok()
    };
    assert_eq!([&create_governance_key(0), &next_key].map(is_valid), [false, true]);
    assert!(set_key(&create_governance_key(0)).validate(&next.committee).is_err());
}

#[test]
fn m15_version_rises_only_with_a_quorum_that_supports_it_and_then_halts_the_others() {
    let fixture = create_governed_fixture(4, 1);
    let set_version = |version| Change { protocol_version: Some(version), ..Change::default() };
    let mut cluster = start_current_cluster(&fixture);
    let upgrade_node = |cluster: &mut Cluster, index: usize| {
        cluster.nodes[index].settings.max_protocol_version = 2;
        cluster.nodes[index].restart_replica(Restart::ALL[0]);
        cluster.run_for(3 * SETTLING_TIME);
    };
    cluster.submit_change(0, set_version(2));
    (0..2).for_each(|index| upgrade_node(&mut cluster, index));
    assert_eq!(list_decisions(&cluster), [None; 4]);
    upgrade_node(&mut cluster, 2);
    assert_eq!(cluster.list_epochs(), [1, 1, 1, 0]);
    assert_eq!(cluster.nodes[3].replica.phase(), Phase::Halted);
    upgrade_node(&mut cluster, 3);
    assert_eq!(cluster.list_epochs(), [1; 4]);

    let committee = cluster.nodes[3].committee();
    let is_valid = |version| set_version(version).validate(committee).is_ok();
    assert_eq!([1, 2, 3].map(is_valid), [false, false, true]);
}

#[test]
fn m3_node_accepts_only_while_it_is_current() {
    let fixture = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&fixture);
    cluster.run_with_links(Duration::from_secs(8), |source, destination| {
        source != 0 && destination != 0
    });
    submit_ballots(
        &mut cluster.nodes[0],
        &[approve_by_firms(&propose_window(&fixture, 0, 64), &[0, 1, 2])],
    )
    .unwrap();
    cluster.run_with_links(SETTLING_TIME, |source, destination| source != 0 && destination != 0);
    assert_eq!(get_vote(&cluster.nodes[0]), Vote::default());
    run_without_gossip(&mut cluster, 2 * SETTLING_TIME);
    for mut node in cluster.nodes[0].clone().list_restart_variants() {
        node.run_for(Duration::from_millis(50));
        assert_eq!(get_vote(&node), accept_window(&fixture, 0, 64));
    }
    assert_eq!(list_decisions(&cluster), [None; 4]);
}

#[test]
fn m3_succession_is_a_quorum_of_acceptances_of_one_attempt() {
    let fixture = create_governed_fixture(4, 1);
    let vote = accept_window(&fixture, 1, 64);
    let is_valid = |acks| {
        let succession = Succession { attempt: 1, change: change_window(64), acks };
        PeerMessage::Governance(GovernanceMessage::Succession(succession).into())
            .decode_frame(&fixture)
            .is_ok()
    };
    let acks = prove_votes(&fixture, [vote; 3]);
    assert!(is_valid(acks.clone()));
    assert!(!is_valid(acks[..2].to_vec()));
    let replace_last = |proof| vec![acks[0].clone(), acks[1].clone(), proof];
    assert!(!is_valid(replace_last(acks[1].clone())));
    assert!(!is_valid(replace_last(StatusProof::new(&sign_vote(&fixture, 2, &[(0, 1)], vote)))));
    let unsigned = StatusProof::new(&sign_vote(&fixture, 2, &[], Vote::default()));
    assert!(!is_valid(replace_last(StatusProof { status: acks[2].status.clone(), ..unsigned })));
    let mut forged = acks[2].clone();
    forged.statement.signature = acks[1].statement.signature;
    assert!(!is_valid(replace_last(forged)));
    let final_ack = fixture.make_final(sign_vote(&fixture, 2, &[], vote));
    assert!(!is_valid(replace_last(StatusProof::new(&final_ack))));
    let others = [
        accept_window(&fixture, 0, 64),
        accept_window(&fixture, 1, 65),
        Vote { attempt: 2, ..vote },
    ];
    for other in others {
        assert!(!is_valid(prove_votes(&fixture, [vote, vote, other])), "{other:?}");
    }
}

#[test]
fn m3_node_assembles_no_succession_with_a_superseded_ack() {
    let fixture = create_governed_fixture(4, 1);
    let (mut node, vote) =
        (start_current_cluster(&fixture).nodes.remove(0), accept_window(&fixture, 0, 64));
    node.receive_frame(
        1,
        &create_frame(approve_by_firms(&propose_window(&fixture, 0, 64), &[0, 1, 2])),
    );
    node.run_for(Duration::from_millis(50));
    node.receive_frame(1, &sign_vote(&fixture, 1, &[], vote));
    node.receive_frame(2, &sign_vote(&fixture, 2, &[(1, 1)], vote));
    assert_eq!((get_vote(&node), find_decision(&node)), (vote, None));
    node.receive_frame(3, &sign_vote(&fixture, 3, &[], vote));
    assert_eq!(find_decision(&node), Some(64));
}

#[test]
fn m3_gossip_replaces_lost_frames_and_then_ends() {
    let fixture = create_governed_fixture(7, 1);
    let mut cluster = start_current_cluster(&fixture);
    let ballot = approve_by_firms(&propose_window(&fixture, 0, 64), &[0, 1, 2, 3, 4]);
    submit_ballots(&mut cluster.nodes[0], &[ballot]).unwrap();
    run_without_gossip(&mut cluster, SETTLING_TIME);
    cluster.run_with_links(Duration::from_secs(8), |_, destination| destination != 6);
    assert_eq!(list_decisions(&cluster), [[Some(64); 6].as_slice(), &[None]].concat());
    cluster.run_for(2 * SETTLING_TIME);
    assert_eq!(find_decision(&cluster.nodes[6]), Some(64));
    cluster.run_with_network(Duration::from_secs(8), |_, _, message| {
        assert!(!matches!(message, PeerMessage::Governance(_)));
        Some(MILLISECOND)
    });
}

#[test]
fn m4_next_attempt_resolves_a_split_vote() {
    let fixture = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&fixture);
    let [first, second] = [64, 65].map(|it| propose_window(&fixture, 0, it));
    let ballots = [
        approve_by_firms(&first, &[0, 1]),
        approve_by_firms(&second, &[2, 3]),
        announce_attempt(&fixture, 1, &[0]),
    ];
    submit_ballots(&mut cluster.nodes[0], &ballots).unwrap();
    cluster.nodes[1].submit_numbers(1, 1..=1, "a");
    cluster.run_for(SETTLING_TIME);
    assert_eq!((get_report(&cluster.nodes[3]).attempt, cluster.list_sequences(1)), (0, vec![1; 4]));

    submit_ballots(&mut cluster.nodes[1], &[announce_attempt(&fixture, 1, &[1])]).unwrap();
    cluster.run_for(SETTLING_TIME);
    let (report, third) = (get_report(&cluster.nodes[3]), propose_window(&fixture, 1, 66));
    assert_eq!((report.attempt, report.ballots), (1, Vec::new()));
    ProposalFile::new(third.clone(), &report.proof).verify(&fixture.committee).unwrap();
    let stale = submit_ballots(&mut cluster.nodes[2], &[approve_by_firms(&first, &[2])]);
    assert_eq!(stale, Err(GovernanceError::Attempt { actual: 0, expected: 1 }));
    submit_ballots(&mut cluster.nodes[2], &[approve_by_firms(&third, &[1, 2, 3])]).unwrap();
    cluster.run_for(SETTLING_TIME);
    assert_eq!(list_decisions(&cluster), [Some(66); 4]);
}

#[test]
fn m4_node_accepts_no_proposal_below_a_recorded_attempt() {
    let fixture = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&fixture);
    cluster.nodes[0].handle_frame(1, &create_frame(announce_attempt(&fixture, 1, &[0, 1])));
    let frame = create_frame(approve_by_firms(&propose_window(&fixture, 0, 64), &[0, 1, 2]));
    for restart in Restart::ALL {
        cluster.nodes[0].write_checkpoint();
        cluster.nodes[0].restart_replica(restart);
        cluster.nodes[0].handle_frame(1, &frame);
        // Idle peers repeat their acks every 5 s.
        run_without_gossip(&mut cluster, Duration::from_secs(7));
        assert_eq!(cluster.nodes[0].replica.status_view().get_freshness().staleness, None);
        assert_eq!(get_vote(&cluster.nodes[0]), Vote { attempt: 1, ..Vote::default() });
    }
}

#[test]
fn m4_later_attempt_repeats_a_change_that_may_have_been_decided() {
    let fixture = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&fixture);
    let frame = create_frame(approve_by_firms(&propose_window(&fixture, 0, 64), &[0, 1, 3]));
    (0..2).for_each(|node| cluster.nodes[node].handle_frame(3, &frame));
    run_without_gossip(&mut cluster, SETTLING_TIME);
    let frame = create_frame(announce_attempt(&fixture, 1, &[2, 3]));
    (0..3).for_each(|node| cluster.nodes[node].handle_frame(3, &frame));
    run_without_gossip(&mut cluster, SETTLING_TIME);

    let proof = get_report(&cluster.nodes[0]).proof;
    let verify_window = |window_batches| {
        let file = ProposalFile::new(propose_window(&fixture, 1, window_batches), &proof);
        file.verify(&fixture.committee).map(drop)
    };
    assert_eq!([64, 65].map(verify_window), [Ok(()), Err(GovernanceError::MustRepeat)]);
    submit_ballots(
        &mut cluster.nodes[0],
        &[approve_by_firms(&propose_window(&fixture, 1, 64), &[0, 1, 2])],
    )
    .unwrap();
    cluster.run_for(SETTLING_TIME);
    assert_eq!(list_decisions(&cluster), [Some(64); 4]);
}

#[test]
fn m4_justification_covers_a_quorum_of_reports_of_its_attempt() {
    let fixture = create_governed_fixture(4, 1);
    let proposal = propose_window(&fixture, 2, 64);
    let verify_proposal = |it: Option<&Justification>| {
        Justification::verify_proposal(it, &proposal, &fixture.committee)
    };
    let empty = Vote { attempt: 2, ..Vote::default() };
    let is_justified = |vote, approved| {
        let acks = prove_votes(&fixture, [empty, empty, vote]);
        verify_proposal(Some(&Justification { acks, approved })).is_ok()
    };
    let report_acceptance = |attempt| Vote { attempt: 2, ..accept_window(&fixture, attempt, 64) };
    let approve =
        |attempt, firms| Some(approve_by_firms(&propose_window(&fixture, attempt, 64), firms));
    assert!(is_justified(empty, None));
    assert!(is_justified(report_acceptance(0), approve(1, &[0, 1, 2])));
    assert!(is_justified(report_acceptance(1), approve(1, &[0, 1, 2])));
    assert!(!is_justified(report_acceptance(1), approve(0, &[0, 1, 2])));
    assert!(!is_justified(report_acceptance(1), approve(1, &[0, 1])));
    assert!(!is_justified(report_acceptance(1), approve(2, &[0, 1, 2])));
    assert!(!is_justified(report_acceptance(0), None));
    assert!(!is_justified(Vote { attempt: 1, ..empty }, None));
    let acks = prove_votes(&fixture, [empty; 3])[..2].to_vec();
    assert!(verify_proposal(Some(&Justification { acks, approved: None })).is_err());
    assert_eq!(verify_proposal(None), Err(GovernanceError::Unjustified(2)));
}

#[test]
fn m10_recovery_adopts_the_acceptance_and_the_attempt_of_its_reports() {
    let fixture = create_governed_fixture(4, 1);
    let approved = approve_by_firms(&propose_window(&fixture, 0, 64), &[0, 1, 3]);
    let cases = [
        (approved, accept_window(&fixture, 0, 64)),
        (announce_attempt(&fixture, 1, &[0, 1]), Vote { attempt: 1, ..Vote::default() }),
    ];
    for (ballot, expected) in cases {
        let (mut cluster, frame) = (start_current_cluster(&fixture), create_frame(ballot));
        (0..2).for_each(|node| cluster.nodes[node].handle_frame(3, &frame));
        run_without_gossip(&mut cluster, SETTLING_TIME);
        cluster.nodes[0].restore_disk(0, true);
        run_without_gossip(&mut cluster, 3 * SETTLING_TIME);
        assert!(matches!(cluster.nodes[0].replica.phase(), Phase::Recovering { .. }));

        // Only the response to its request reaches the node.
        let mut has_requested = false;
        cluster.run_with_network(SETTLING_TIME, |source, destination, message| {
            let PeerMessage::Governance(message) = message else { return Some(MILLISECOND) };
            has_requested |= source == 0 && matches!(**message, GovernanceMessage::Request { .. });
            (has_requested && [source, destination].contains(&0)).then_some(MILLISECOND)
        });
        assert_eq!(list_votes(&cluster.nodes[0]).next(), Some(expected));
    }
}

#[test]
fn m10_adopted_acceptance_is_a_report_until_a_quorum_of_replies_has_none() {
    let fixture = create_governed_fixture(7, 1);
    let mut cluster = start_current_cluster(&fixture);
    let approved = approve_by_firms(&propose_window(&fixture, 0, 64), &[0, 1, 2, 3, 4]);
    cluster.nodes[1].handle_frame(2, &create_frame(approved));
    let announcement = create_frame(announce_attempt(&fixture, 1, &[0, 1, 2]));
    (1..7).for_each(|node| cluster.nodes[node].handle_frame(0, &announcement));
    cluster.nodes[0].restore_disk(0, true);
    let get_last_vote = |cluster: &Cluster| list_votes(&cluster.nodes[0]).last();

    // Every quorum of replies includes that of node 1.
    run_without(&mut cluster, 6, 4 * SETTLING_TIME);
    let acceptance = Some(Acceptance { attempt: 0, successor_digest: None });
    assert_eq!(get_last_vote(&cluster), Some(Vote { attempt: 1, acceptance, ..Vote::default() }));
    cluster.run_for(5 * SETTLING_TIME);
    assert_eq!(get_last_vote(&cluster), Some(Vote { attempt: 1, ..Vote::default() }));
}

#[test]
fn m4_later_approval_of_another_change_ends_the_report_of_an_acceptance() {
    let fixture = create_governed_fixture(4, 1);
    for (window_batches, expected) in [(64, accept_window(&fixture, 0, 64).acceptance), (65, None)]
    {
        let mut node = start_current_cluster(&fixture).nodes.swap_remove(0);
        for ballot in [
            approve_by_firms(&propose_window(&fixture, 0, 64), &[0, 1, 2]),
            announce_attempt(&fixture, 2, &[0, 1]),
            approve_by_firms(&propose_window(&fixture, 1, window_batches), &[0, 1, 2]),
        ] {
            node.receive_frame(1, &create_frame(ballot));
        }
        assert_eq!(list_votes(&node).last().unwrap().acceptance, expected);
    }
}

#[test]
fn r4_repeated_request_gets_the_ballots_once_per_interval() {
    let fixture = create_governed_fixture(4, 1);
    let mut node = Node::new(&fixture, 0);
    node.receive_frame(1, &create_frame(announce_attempt(&fixture, 1, &[0, 1])));
    let request = PeerMessage::Governance(GovernanceMessage::Request { epoch: 0 }.into());
    for _ in 0..2 {
        node.sent.clear();
        (0..10).for_each(|_| node.handle_frame(2, &request));
        let ballots = node.sent.iter().filter(|it| matches!(it.1, PeerMessage::Governance(_)));
        assert_eq!(ballots.count(), 1);
        node.run_for(Duration::from_millis(200));
    }
}

#[test]
fn m2_submission_that_lacks_approvals_is_refused_unless_it_is_partial() {
    let fixture = create_governed_fixture(4, 1);
    let (mut node, proposal) = (Node::new(&fixture, 0), propose_window(&fixture, 0, 64));
    let mut submit = |firms, is_partial| {
        let ballot = approve_by_firms(&proposal, firms).verify(&fixture.committee).unwrap();
        node.replica
            .submit_ballots(CommitId(1), &[ballot], is_partial)
            .map_err(|error| error.to_string())
    };
    assert!(
        submit(&[0, 1], false)
            .unwrap_err()
            .contains("2 voters and needs 3, and firm-2, firm-3 have not")
    );
    assert!(submit(&[2], false).unwrap_err().contains("firm-0, firm-1, firm-3 have not"));
    assert_eq!([submit(&[0, 1], true), submit(&[2], false)], [Ok(()), Ok(())]);
}

/// Firm 3 approves everything, and its node would accept everything. The other firms approve at
/// random whatever is justified, and all ballots arrive late and in any order.
fn list_possible_successors(seed: u64) -> BTreeSet<Digest> {
    let (fixture, mut rng) = (create_governed_fixture(4, 1), StdRng::seed_from_u64(seed));
    let mut cluster = start_current_cluster(&fixture);
    let (mut approvals, mut ballots) = (BTreeMap::new(), Vec::new());
    for step in 0..16 {
        let node = &mut cluster.nodes[rng.random_range(0..3)];
        let report = get_report(node);
        let proposal = propose_window(&fixture, report.attempt, rng.random_range(64..66));
        let justification = report.proof.justification.as_ref();
        if step % 3 == 2 {
            ballots.push(announce_attempt(&fixture, report.attempt + 1, &[0, 3]));
        } else if Justification::verify_proposal(justification, &proposal, &fixture.committee)
            .is_ok()
        {
            let skipped = rng.random_range(0..3);
            let mut approves = |&firm: &u16| {
                firm != skipped
                    && *approvals.entry((firm, proposal.attempt)).or_insert(proposal.clone())
                        == proposal
            };
            let firms = Vec::from_iter((0..3).filter(&mut approves).chain([3]));
            ballots.push(approve_by_firms(&proposal, &firms));
        }
        for node in &mut cluster.nodes {
            for ballot in ballots.iter().rev().take(3) {
                if rng.random_bool(if ballot.proposal.change.is_some() { 0.2 } else { 0.7 }) {
                    node.handle_frame((node.id.0 + 1) % 4, &create_frame(ballot.clone()));
                }
            }
        }
        run_without_gossip(&mut cluster, Duration::from_millis(100));
    }
    let mut acceptors = BTreeMap::<_, BTreeSet<_>>::new();
    for node in &cluster.nodes[..3] {
        for vote in list_votes(node) {
            if let Some(it) = vote.acceptance.filter(|it| it.attempt == vote.attempt) {
                acceptors
                    .entry((it.attempt, it.successor_digest.unwrap()))
                    .or_default()
                    .insert(node.id);
            }
        }
    }
    acceptors
        .into_iter()
        .filter(|(_, nodes)| nodes.len() >= 2)
        .map(|((_, digest), _)| digest)
        .collect()
}

#[test]
fn m4_lying_firm_and_node_cannot_assemble_two_successions() {
    let counts = Vec::from_iter((0..40).map(|seed| list_possible_successors(seed).len()));
    assert!(counts.iter().all(|&count| count <= 1), "{counts:?}");
    assert!(counts.iter().sum::<usize>() >= 10, "too few runs reach a decision: {counts:?}");
}
