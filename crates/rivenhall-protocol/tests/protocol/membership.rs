//! M7, M9, M11, M13, O10: nodes join and leave, and a removed node's chain is sealed.

use std::time::Duration;

use crate::harness::*;
use crate::tokens::{create_token, is_acked};

pub(crate) fn add_learner(id: u16, firm: u16, committee: &Committee) -> Change {
    let (name, public_key) = (format!("firm-{firm}"), create_key(id).public_key());
    let added = AddedFirm {
        ca_certificate: String::new(),
        governance_key: create_governance_key(firm).public_key(),
    };
    let (region, peer_address) = Default::default();
    Change {
        added_firms: committee
            .get_firm_nodes(&name)
            .is_empty()
            .then(|| (name.clone(), added))
            .into_iter()
            .collect(),
        learners: vec![AddedNode { id: NodeId(id), firm: name, public_key, region, peer_address }],
        ..Change::default()
    }
}

pub(crate) fn change_roles(promoted: &[u16], removed: &[u16]) -> Change {
    let [promoted_nodes, removed_nodes] =
        [promoted, removed].map(|ids| ids.iter().copied().map(NodeId).collect());
    Change { promoted_nodes, removed_nodes, ..Change::default() }
}

/// Ends `chain` at what `node` has delivered.
pub(crate) fn seal_chain(node: &Node, chain: u16, heir: Option<u16>) -> Change {
    let end = node.replica.status_view().get_governance_report().delivered_tips[usize::from(chain)];
    let seals = vec![Seal { chain: NodeId(chain), end, heir: heir.map(NodeId) }];
    Change { seals, ..Change::default() }
}

/// Runs without the nodes at the indexes `absent`.
pub(crate) fn run_among(cluster: &mut Cluster, absent: &[usize]) {
    cluster.run_with_links(2 * SETTLING_TIME, |source, destination| {
        !absent.contains(&source) && !absent.contains(&destination)
    });
}

pub(crate) fn apply_change(cluster: &mut Cluster, change: Change, absent: &[usize]) {
    let epoch = cluster.nodes[0].get_epoch();
    cluster.submit_change(0, change);
    run_among(cluster, absent);
    assert_eq!(cluster.nodes[0].get_epoch(), epoch + 1);
}

/// The first three firms approve `change`, without waiting for the nodes `absent`.
pub(crate) fn submit_with_absent(
    cluster: &mut Cluster,
    change: Change,
    absent: &[u16],
) -> Result<(), GovernanceError> {
    let absent_voters = absent.iter().copied().map(NodeId).collect();
    let proposal =
        Proposal { absent_voters, ..Proposal::new(cluster.nodes[0].committee(), 0, Some(change)) };
    submit_ballots(&mut cluster.nodes[0], &[approve_by_firms(&proposal, &[0, 1, 2])])
}

fn list_awaited_nodes(node: &Node) -> Vec<u16> {
    node.replica.status_view().get_governance_report().awaited_nodes.iter().map(|it| it.0).collect()
}

/// Adds the next node to `firm`, and starts it on an empty disk.
pub(crate) fn join_cluster(cluster: &mut Cluster, firm: u16, absent: &[usize]) {
    let id = cluster.nodes.len() as u16;
    apply_change(cluster, add_learner(id, firm, cluster.nodes[0].committee()), absent);
    start_learner(cluster, absent);
    assert_eq!(cluster.nodes[usize::from(id)].replica.phase(), Phase::Learner);
}

fn start_learner(cluster: &mut Cluster, absent: &[usize]) {
    let id = cluster.nodes.len() as u16;
    let mut node = Node::new(&Fixture { committee: cluster.nodes[0].committee().clone() }, id);
    (node.has_scripted_checks, node.now) = (false, cluster.nodes[0].now);
    node.restore_disk(0, true);
    for peer in cluster.nodes.iter_mut().filter(|it| it.committee().contains(NodeId(id))) {
        peer.replica.handle_connected(NodeId(id));
    }
    cluster.nodes.push(node);
    run_among(cluster, absent);
}

pub(crate) fn publish_number(cluster: &mut Cluster, index: usize, number: u64, absent: &[usize]) {
    cluster.nodes[index].submit_numbers(number, number..=number, "payload");
    run_among(cluster, absent);
}

#[test]
fn m11_learner_delivers_and_publishes_only_after_its_promotion() {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    publish_number(&mut cluster, 0, 1, &[]);
    join_cluster(&mut cluster, 4, &[]);
    publish_number(&mut cluster, 0, 2, &[]);
    publish_number(&mut cluster, 4, 1, &[]);
    assert_eq!((cluster.list_sequences(0), cluster.list_sequences(4)), (vec![2; 5], vec![0; 5]));
    cluster.nodes[4].replica.close_session(SessionId(1));

    apply_change(&mut cluster, change_roles(&[4], &[]), &[]);
    publish_number(&mut cluster, 4, 1, &[]);
    assert_eq!(cluster.list_sequences(4), [1; 5]);
    // 4 of 5 voters form a quorum.
    publish_number(&mut cluster, 0, 3, &[1]);
    assert_eq!(cluster.list_sequences(0), [3, 2, 3, 3, 3]);
    for restart in Restart::ALL {
        cluster.nodes[0].write_checkpoint();
        assert_eq!(
            cluster.nodes[0].rebuild_state(restart).encode(),
            cluster.nodes[0].replica.durable_state().encode()
        );
    }
}

/// Restarts node 4 on an empty disk, while its peers offer a snapshot above batch 1 of chain 1, which
/// it has not released and cannot fetch. Returns whether it requests that snapshot.
fn is_unreleased_snapshot_requested(mut cluster: Cluster) -> bool {
    assert_eq!(cluster.nodes[0].get_member(4).delivered_height, Height(1));
    let floor = Position::from([0, 1, 0, 0, 0].map(Height));
    let offer = SnapshotMessage::Offer(SnapshotOffer {
        deleted: floor.clone(),
        is_missing_shards: false,
        released: Position::zeroed(5),
        release_proof: None,
        stable: floor.clone(),
        released_by_all: Position::zeroed(5),
        floor,
    });
    let offer = PeerMessage::Snapshot(offer.into());
    cluster.nodes[4].restore_disk(0, true);
    (0..4).for_each(|index| cluster.nodes[index].replica.handle_connected(NodeId(4)));
    let mut is_requested = false;
    for _ in 0..8 {
        cluster.run_with_network(SECOND, |_, destination, message| {
            let is_dropped = match message {
                PeerMessage::Batch(batch) => batch.header().sender == NodeId(1),
                PeerMessage::RangeResponse(_) => true,
                PeerMessage::Snapshot(message) => {
                    is_requested |= matches!(**message, SnapshotMessage::Request { .. });
                    return None;
                }
                _ => false,
            };
            (!is_dropped || destination != 4).then_some(MILLISECOND)
        });
        (0..4).for_each(|peer| cluster.nodes[4].handle_frame(peer, &offer));
    }
    is_requested
}

#[test]
fn m11_added_node_skips_after_a_handover_of_its_empty_chain() {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    join_cluster(&mut cluster, 0, &[]);
    publish_number(&mut cluster, 1, 1, &[4]);
    submit_with_absent(&mut cluster, change_roles(&[4], &[]), &[4]).unwrap();
    run_among(&mut cluster, &[4]);
    assert_eq!(cluster.nodes[0].get_epoch(), 2);
    // O5: the opening of node 4 is overdue.
    run_among(&mut cluster, &[4]);
    assert!(is_unreleased_snapshot_requested(cluster));
}

#[test]
fn m11_observer_is_declared_when_it_joins_and_is_never_promoted() {
    let genesis = create_governed_fixture(4, 1);
    let observers = std::collections::BTreeSet::from([NodeId(4)]);
    let learner = add_learner(4, 4, &genesis.committee);
    let (_, observed) =
        genesis.decide_change(Change { observers: observers.clone(), ..learner.clone() });
    let (_, learning) = genesis.decide_change(learner);
    let expected = Err(MembershipError::Observer(NodeId(4)).into());
    assert_eq!(change_roles(&[4], &[]).validate(&observed.committee), expected);
    assert_eq!(Change { observers, ..Change::default() }.validate(&learning.committee), expected);
    assert_eq!(change_roles(&[], &[4]).validate(&observed.committee), Ok(()));
}

#[test]
fn m2_new_firm_may_submit_its_approval_first_and_at_another_node() {
    let fixture = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&fixture);
    let change = add_learner(4, 4, &fixture.committee);
    let proposal = Proposal::new(&fixture.committee, 0, Some(change));
    for (index, firms) in [(0, &[4][..]), (1, &[1, 2, 3])] {
        submit_ballots(&mut cluster.nodes[index], &[approve_by_firms(&proposal, firms)]).unwrap();
        (0..2).for_each(|_| run_among(&mut cluster, &[]));
    }
    assert_eq!(cluster.list_epochs(), [1; 4]);
}

#[test]
fn m11_acks_of_learners_complete_no_quorum() {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    join_cluster(&mut cluster, 4, &[]);
    join_cluster(&mut cluster, 4, &[]);
    publish_number(&mut cluster, 0, 1, &[2, 3]);
    (0..2).for_each(|_| run_among(&mut cluster, &[2, 3]));
    assert_eq!(cluster.list_sequences(0), [0; 6]);
    assert!(cluster.nodes[0].replica.status_view().get_freshness().staleness.is_some());
}

#[test]
fn m11_statements_of_a_node_that_does_not_vote_are_invalid() {
    let genesis = create_governed_fixture(5, 1);
    let (_, fixture) = genesis.decide_change(Change {
        removed_nodes: [NodeId(4)].into(),
        ..add_learner(5, 5, &genesis.committee)
    });
    let decode = |frame| {
        PeerMessage::decode_bundle([UnverifiedMessage::Frame(frame)], &fixture.committee).map(drop)
    };
    let sign_batch = |sender| fixture.create_chain(sender, 1, "").remove(0);
    let batches = [sign_batch(0)];
    assert_eq!(decode(fixture.sign_certificate(&batches, [0, 1, 2]).to_frame()), Ok(()));
    for node in [4, 5] {
        assert!(decode(sign_batch(node).to_frame()).is_err(), "batch of node {node}");
        assert!(
            decode(fixture.sign_certificate(&batches, [0, 1, node]).to_frame()).is_err(),
            "vote of node {node}"
        );
    }
}

#[test]
fn m3_change_of_voters_waits_for_a_quorum_of_the_next_voters() {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    join_cluster(&mut cluster, 4, &[]);
    for index in 0..3 {
        [3, 4]
            .into_iter()
            .for_each(|peer| cluster.nodes[index].replica.handle_disconnected(NodeId(peer)));
    }
    cluster.submit_change(0, change_roles(&[4], &[]));
    run_among(&mut cluster, &[3, 4]);
    let report = cluster.nodes[0].replica.status_view().get_governance_report();
    assert_eq!((report.epoch, report.awaited_nodes), (1, [3, 4].map(NodeId).into()));

    (0..3).for_each(|index| cluster.nodes[index].replica.handle_connected(NodeId(4)));
    run_among(&mut cluster, &[3]);
    assert_eq!(cluster.list_epochs(), [2, 2, 2, 1, 2]);
}

#[test]
fn m11_promotion_waits_for_the_recovery_of_its_learner() {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    let change = add_learner(4, 4, cluster.nodes[0].committee());
    apply_change(&mut cluster, change, &[]);
    cluster.submit_change(0, change_roles(&[4], &[]));
    run_among(&mut cluster, &[]);
    assert_eq!((cluster.nodes[0].get_epoch(), list_awaited_nodes(&cluster.nodes[0])), (1, vec![4]));
    start_learner(&mut cluster, &[]);
    assert_eq!(cluster.list_epochs(), [2; 5]);
}

#[test]
fn o1_first_node_of_a_firm_does_not_stay_a_learner_beside_a_voter() {
    let mut fixture = create_governed_fixture(4, 1);
    for id in [4, 5] {
        fixture = fixture.decide_change(add_learner(id, 4, &fixture.committee)).1;
    }
    let error = MembershipError::FirstLearner { node: NodeId(5), first: NodeId(4) };
    assert_eq!(change_roles(&[5], &[]).validate(&fixture.committee), Err(error.into()));
    for change in [change_roles(&[4], &[]), change_roles(&[4, 5], &[]), change_roles(&[5], &[4])] {
        assert_eq!(change.validate(&fixture.committee), Ok(()));
    }
}

#[test]
fn m6_node_that_was_absent_follows_the_replacement_of_its_peers() {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    for (old, new) in [(1, 4), (2, 5)] {
        publish_number(&mut cluster, old.into(), 1, &[3]);
        join_cluster(&mut cluster, new, &[3]);
        apply_change(&mut cluster, change_roles(&[new], &[old]), &[3]);
        assert_eq!(cluster.nodes[usize::from(old)].replica.phase(), Phase::Removed);
        publish_number(&mut cluster, new.into(), 1, &[3]);
    }
    run_among(&mut cluster, &[1, 2, 4, 5]);
    [4, 5].into_iter().for_each(|peer| cluster.nodes[3].replica.handle_connected(NodeId(peer)));
    run_among(&mut cluster, &[1, 2]);
    publish_number(&mut cluster, 3, 1, &[0, 1, 2]);
    let sequences =
        Vec::from_iter((1..6).map(|chain| cluster.nodes[3].get_member(chain).delivered_sequence.0));
    assert_eq!((cluster.nodes[3].get_epoch(), sequences), (4, vec![1; 5]));
}

#[test]
fn g5_release_in_a_final_ack_includes_the_chains_of_later_epochs() {
    let genesis = create_governed_fixture(4, 1);
    let (admission, joined) = genesis.decide_change(add_learner(4, 4, &genesis.committee));
    let (promotion, latest) = joined.decide_change(change_roles(&[4], &[]));
    let mut node = Node::new(&genesis, 0);
    [admission, promotion].iter().for_each(|succession| node.receive_frame(1, succession));
    let dependency = [latest.create_chain(4, 1, "a").remove(0)];
    let dependent = [latest.draft_first(1).set_dependency(4, 1).sign()];
    for batches in [&dependency, &dependent] {
        node.receive_batches(batches);
        node.receive_frame(1, &latest.sign_certificate(batches, 1..5));
    }
    node.run_for(SECOND);
    let ack = Ack::clone(node.list_sent_acks().last().unwrap());
    assert_eq!((ack.statement.epoch, ack.statement.is_final), (0, true));
    assert_eq!(ack.progress.released, Position::from([0, 1, 0, 0, 1].map(Height)));

    let compact = AckEncoder::new(&latest.committee).encode_ack(&ack).metadata;
    assert_eq!(AckDecoder::new(&genesis.committee).decode_ack(&compact), Ok(ack.clone()));
    let results = [&genesis, &latest].map(|fixture| ack.decode_frame(fixture).map(drop));
    assert_eq!(results, [Err(PeerFault::UnknownNode(NodeId(4))), Ok(())]);
}

#[test]
fn g4_removed_node_and_learner_hold_no_retention() {
    let mut cluster = start_current_cluster(&create_governed_fixture(5, 1));
    apply_change(
        &mut cluster,
        Change {
            removed_nodes: [NodeId(4)].into(),
            ..add_learner(5, 5, &create_governed_fixture(5, 1).committee)
        },
        &[4],
    );
    publish_number(&mut cluster, 0, 1, &[4]);
    let node = &mut cluster.nodes[0];
    node.replica.handle_maintenance(node.now, MaintenanceReport::default());
    node.run_for(Duration::from_secs(2));
    assert_eq!(node.maintenance_request.as_ref().unwrap().stable[NodeId(0)], Height(1));
}

/// Node 3 has published numbers 1 and 2 of its firm's producer, and node 4 has replaced it.
fn replace_only_node_of_a_firm() -> Cluster {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    (1..=2).for_each(|number| publish_number(&mut cluster, 3, number, &[]));
    join_cluster(&mut cluster, 3, &[3]);
    apply_change(&mut cluster, change_roles(&[4], &[3]), &[3]);
    cluster
}

#[test]
fn o5_successor_continues_the_producers_of_a_removed_node() {
    let mut cluster = replace_only_node_of_a_firm();
    cluster.nodes[4].submit_numbers(1, 1..=3, "payload");
    run_among(&mut cluster, &[3]);
    cluster.nodes[4].replica.resume_session(SessionId(1));
    run_among(&mut cluster, &[3]);
    assert_eq!([3, 4].map(|chain| cluster.nodes[0].get_member(chain).delivered_sequence.0), [2, 1]);
}

#[test]
fn o10_heir_continues_the_producers_of_a_sealed_chain_and_passes_them_on() {
    let mut cluster = start_current_cluster(&create_governed_fixture(5, 1));
    publish_number(&mut cluster, 4, 1, &[]);
    join_cluster(&mut cluster, 4, &[4]);
    apply_change(&mut cluster, change_roles(&[], &[4]), &[4]);
    let change =
        Change { promoted_nodes: [NodeId(5)].into(), ..seal_chain(&cluster.nodes[0], 4, Some(5)) };
    apply_change(&mut cluster, change, &[4]);
    cluster.nodes[5].submit_numbers(1, 1..=1, "payload");
    cluster.nodes[5].submit_messages(2, &[create_message("other", 1, "")], Cursor::default());
    run_among(&mut cluster, &[4]);
    assert_eq!([4, 5].map(|chain| cluster.nodes[0].get_member(chain).delivered_sequence.0), [1, 1]);

    // A handover of the heir's chain includes what the heir has never used.
    join_cluster(&mut cluster, 4, &[4]);
    apply_change(&mut cluster, change_roles(&[6], &[]), &[4]);
    publish_number(&mut cluster, 6, 2, &[4, 5]);
    assert_eq!(cluster.nodes[0].get_member(6).delivered_sequence.0, 1);
}

/// Returns node 3 with an empty log, in an epoch in which the added node 4 is a voter of firm 0.
fn start_with_added_sibling(nodes_per_firm: u16) -> (Fixture, Node) {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, nodes_per_firm));
    join_cluster(&mut cluster, 0, &[]);
    apply_change(&mut cluster, change_roles(&[4], &[]), &[]);
    let fixture = Fixture { committee: cluster.nodes[0].committee().clone() };
    let node = Node::new(&fixture, 3);
    (fixture, node)
}

/// Chain 0 creates the producer `~5-a`, and then expires it.
fn create_expiring_chain(fixture: &Fixture) -> [Batch; 2] {
    let first = fixture.draft_first(0).add_message(create_message("~5-a", 1, "a")).sign();
    let expiry =
        fixture.draft_child(&first).edit_header(|it| it.producer_expiry_unix_ms = 6).sign();
    [first, expiry]
}

/// Delivers the batches of two chains in both orders.
fn assert_commutative(node: &Node, [left, right]: [&[Batch]; 2]) {
    let expected_count = node.list_delivered().len() + left.len() + right.len();
    let [first, second] = [[left, right], [right, left]].map(|chains| {
        let mut node = node.clone();
        chains.into_iter().for_each(|batches| node.receive_certified_batches(batches));
        assert_eq!(node.list_delivered().len(), expected_count);
        node.rebuild_state(Restart::Replay)
    });
    assert_eq!(first.owners(), second.owners(), "the owners depend on the delivery order");
}

/// `added_chain_lowers_firm_expiry`
#[test]
fn o10_first_batch_of_an_added_chain_commutes_with_a_concurrent_expiry() {
    let (fixture, node) = start_with_added_sibling(1);
    assert_commutative(&node, [&create_expiring_chain(&fixture), &[fixture.draft_first(4).sign()]]);
}

/// `added_chain_lowers_firm_expiry`: only chain 1 depends on the added chain.
#[test]
fn o10_concurrent_batches_of_two_earlier_siblings_commute() {
    let (fixture, mut node) = start_with_added_sibling(2);
    let first = fixture.draft_first(1).edit_header(|it| it.producer_expiry_unix_ms = 6).sign();
    let dependent = [fixture.draft_child(&first).set_dependency(4, 1).sign()];
    node.receive_certified_batches(&[first]);
    node.receive_certified_batches(&[fixture.draft_first(4).sign()]);
    assert_commutative(&node, [&create_expiring_chain(&fixture), &dependent]);
}

/// `added_chain_lowers_firm_expiry`: the headers of the lying node 4 keep the expiry time 0.
#[test]
fn o10_added_chain_cannot_create_a_forgotten_producer_again() {
    let (fixture, mut node) = start_with_added_sibling(1);
    let (expiring, added) = (create_expiring_chain(&fixture), fixture.draft_first(4).sign());
    let transfer = fixture.draft_child(&expiring[1]).set_dependency(4, 1);
    let transfer = transfer.edit_header(|it| it.producer_expiry_unix_ms = 9);
    let transfer = transfer.sign_transfer(Token::FirmNamespace, 4);
    node.receive_certified_batches(&expiring);
    node.receive_certified_batches(std::slice::from_ref(&added));
    node.receive_certified_batches(&[transfer]);

    // The replayed snapshot has none of the positions in between.
    let (committee, state) = (&fixture.committee, node.replica.durable_state());
    let empty = Snapshot::new(committee);
    let snapshot = empty.advance_to(&state.get_position(), committee, &node.log).unwrap();
    assert_eq!(snapshot, state.to_snapshot());
    assert_eq!(empty.merge(&snapshot, committee), snapshot);
    let mut recovered = Node::new(&fixture, 2);
    let position = recovered.replica.durable_state().get_position();
    let skips = snapshot.plan_skips(&position, &position, committee, &node.log).unwrap();
    let records = snapshot.create_skip_records(&skips, &position).unwrap();
    recovered.replica.handle_answer(recovered.now, Answer::InstallSnapshot(records));
    recovered.advance_replica();

    for (producer, expected) in [("~5-a", false), ("~6-a", true), ("named", true)] {
        let draft = fixture.draft_child(&added).set_dependency(0, 3);
        let batch = draft.add_message(create_message(producer, 1, "b")).sign();
        assert_eq!([&node, &recovered].map(|it| is_acked(it, &batch)), [expected; 2], "{producer}");
    }
}

#[test]
fn o10_added_chain_without_a_batch_keeps_no_producer_alive() {
    let (fixture, _) = start_with_added_sibling(1);
    let (mut node, batches) = (Node::new(&fixture, 4), create_expiring_chain(&fixture));
    for (batch, expected) in batches.into_iter().zip([Some(NodeId(0)), None]) {
        node.receive_certified_batches(&[batch]);
        assert_eq!(node.replica.durable_state().find_owner(create_token("~5-a")), expected);
    }
}

#[test]
fn m7_removed_key_gets_no_batch_certified_in_its_last_epoch() {
    let genesis = create_governed_fixture(5, 1);
    let mut cluster = start_current_cluster(&genesis);
    apply_change(&mut cluster, change_roles(&[], &[4]), &[4]);
    let batch = genesis.create_chain(4, 1, "").remove(0);
    (0..4).for_each(|index| cluster.nodes[index].handle_frame(4, &batch));
    run_among(&mut cluster, &[4]);
    assert_eq!(cluster.list_sequences(4), [0; 5]);
}

/// Node 4 is removed. Its batch has a certificate of epoch 0, which no other node has seen.
fn hide_certificate() -> (Cluster, [Batch; 1], Certificate) {
    let genesis = create_governed_fixture(5, 1);
    let mut cluster = start_current_cluster(&genesis);
    let batches = [genesis.create_chain(4, 1, "").remove(0)];
    apply_change(&mut cluster, change_roles(&[], &[4]), &[4]);
    let certificate = genesis.sign_certificate(&batches, [1, 2, 3, 4]);
    (cluster, batches, certificate)
}

#[test]
fn m9_certificate_that_appears_after_the_seal_delivers_nothing() {
    let (mut cluster, [batch], certificate) = hide_certificate();
    let change = seal_chain(&cluster.nodes[0], 4, None);
    apply_change(&mut cluster, change, &[4]);
    cluster.nodes[1].handle_frame(2, &certificate);
    cluster.nodes[1].handle_frame(2, &batch);
    run_among(&mut cluster, &[4]);
    assert_eq!(
        (cluster.list_sequences(4), cluster.nodes[1].replica.phase()),
        (vec![0; 5], Phase::Active)
    );
}

#[test]
fn m9_seal_is_not_decided_once_a_voter_has_delivered_beyond_it() {
    let (mut cluster, [batch], certificate) = hide_certificate();
    let change = seal_chain(&cluster.nodes[0], 4, None);
    cluster.nodes[1].handle_frame(2, &certificate);
    cluster.nodes[1].handle_frame(2, &batch);
    cluster.submit_change(0, change);
    run_among(&mut cluster, &[4]);
    let report = cluster.nodes[0].replica.status_view().get_governance_report();
    assert!(report.epoch == 1 && report.awaited_nodes.contains(&NodeId(1)), "{report:?}");
}

#[test]
fn m9_approved_seal_stops_deliveries_while_it_waits_for_a_voter() {
    let (mut cluster, [batch], certificate) = hide_certificate();
    cluster.submit_change(0, seal_chain(&cluster.nodes[0], 4, None));
    run_among(&mut cluster, &[3, 4]);
    cluster.nodes[1].handle_frame(2, &certificate);
    cluster.nodes[1].handle_frame(2, &batch);
    run_among(&mut cluster, &[3, 4]);
    assert_eq!((cluster.list_sequences(4), cluster.nodes[0].get_epoch()), (vec![0; 5], 1));
    run_among(&mut cluster, &[4]);
    assert_eq!(cluster.list_epochs()[..4], [2; 4]);
}

#[test]
fn m10_node_beyond_an_accepted_seal_does_not_end_its_recovery() {
    let (mut cluster, [batch], certificate) = hide_certificate();
    cluster.submit_change(0, seal_chain(&cluster.nodes[0], 4, None));
    // Only node 1 learns that every voter has stopped, so only it accepts.
    cluster.run_with_network(SETTLING_TIME, |source, destination, message| {
        let is_dropped = matches!(message, PeerMessage::Ack(_)) && destination != 1;
        (![source, destination].contains(&4) && !is_dropped).then_some(MILLISECOND)
    });
    cluster.nodes[0].restore_disk(0, true);
    cluster.nodes[0].handle_frame(2, &certificate);
    cluster.nodes[0].handle_frame(2, &batch);
    cluster.run_with_network(4 * SETTLING_TIME, |source, destination, _| {
        ([source, destination].contains(&0) && ![source, destination].contains(&4))
            .then_some(MILLISECOND)
    });
    assert_eq!(cluster.list_sequences(4), [1, 0, 0, 0, 0]);
    let phase = cluster.nodes[0].replica.phase();
    assert!(matches!(phase, Phase::Recovering { .. } | Phase::Halted), "{phase:?}");
    assert!(!cluster.nodes[0].log.records.iter().any(|it| matches!(it, Record::Ack(_))));
}

/// Node 0, which has the ballot of a seal below the batch, and the fixture of its epoch.
fn stop_at_seal() -> (Node, Fixture, [Batch; 1], Certificate) {
    let (mut cluster, batches, certificate) = hide_certificate();
    cluster.submit_change(0, seal_chain(&cluster.nodes[0], 4, None));
    let fixture = Fixture { committee: cluster.nodes[0].committee().clone() };
    (cluster.nodes.swap_remove(0), fixture, batches, certificate)
}

#[test]
fn m9_node_resumes_only_if_more_than_f_intact_voters_are_beyond_the_seal() {
    let (mut node, fixture, [batch], certificate) = stop_at_seal();
    node.receive_frame(2, &certificate);
    node.receive_frame(2, &batch);
    let receive_report = |node: &mut Node, signer| {
        node.receive_frame(signer, &fixture.sign_ack(signer, 1000, &[], &[&batch]));
        node.get_member(4).delivered_height.0
    };
    assert_eq!(receive_report(&mut node, 1), 0);
    node.receive_frame(1, &fixture.sign_announcement(1, 1));
    assert_eq!([2, 3].map(|signer| receive_report(&mut node, signer)), [0, 1]);
}

/// Without its entry, the firms could start no other attempt.
#[test]
fn m9_approved_seal_keeps_no_node_out_of_its_epoch() {
    let old = create_governed_fixture(5, 1);
    let (succession, new) = old.decide_change(change_roles(&[], &[4]));
    let (mut node, batches) = (Node::new(&old, 0), old.create_chain(4, 1, ""));
    node.receive_frame(1, &succession);
    let proposal = Proposal::new(&new.committee, 0, Some(seal_chain(&node, 4, None)));
    submit_ballots(&mut node, &[approve_by_firms(&proposal, &[0, 1, 2])]).unwrap();
    node.receive_certified_batches(&batches);
    for (signer, delivered) in [(1, &[&batches[0]][..]), (2, &[]), (3, &[])] {
        node.receive_frame(
            signer,
            &old.make_final(old.sign_ack(signer, 1, &[&batches[0]], delivered)),
        );
    }
    assert_eq!((node.get_epoch(), node.list_delivered()), (1, vec![(4, 1)]));
}

#[test]
fn m9_seal_waits_until_each_voter_knows_of_every_lost_disk() {
    let (mut node, fixture, ..) = stop_at_seal();
    node.receive_frame(3, &fixture.sign_announcement(3, 1));
    let vote = Vote { sealing_attempt: Some(0), ..Vote::default() };
    node.receive_frame(1, &sign_vote(&fixture, 1, &[], vote));
    for signer in [2, 3] {
        node.receive_frame(signer, &sign_vote(&fixture, signer, &[(3, 1)], vote));
    }
    assert_eq!(list_awaited_nodes(&node), [1]);
}

#[test]
fn m9_absent_voter_that_has_delivered_beyond_the_seal_halts() {
    let (mut cluster, [batch], certificate) = hide_certificate();
    cluster.nodes[3].handle_frame(2, &certificate);
    cluster.nodes[3].handle_frame(2, &batch);
    let change = seal_chain(&cluster.nodes[0], 4, None);
    assert_eq!(
        submit_with_absent(&mut cluster, change.clone(), &[2, 3]),
        Err(MembershipError::AbsentVoters(1).into())
    );
    submit_with_absent(&mut cluster, change, &[3]).unwrap();
    run_among(&mut cluster, &[3, 4]);
    run_among(&mut cluster, &[4]);
    assert_eq!(cluster.list_sequences(4), [0, 0, 0, 1, 0]);
    assert_eq!(cluster.nodes[3].replica.phase(), Phase::Halted);
    cluster.nodes[3].restart_replica(Restart::Replay);
    assert_eq!(cluster.nodes[3].replica.phase(), Phase::Halted);

    cluster.nodes[3].restore_disk(0, true);
    run_among(&mut cluster, &[4]);
    assert_eq!(
        (cluster.nodes[3].replica.phase(), cluster.nodes[3].get_epoch()),
        (Phase::Active, 2)
    );
}

#[test]
fn m1_change_that_breaks_the_table_of_nodes_is_invalid() {
    use MembershipError::{Heir, Key, Promotion, Removal, TooFewVoters};
    let genesis = create_governed_fixture(6, 2);
    let (_, fixture) = genesis.decide_change(Change {
        removed_nodes: [NodeId(5)].into(),
        ..add_learner(6, 0, &genesis.committee)
    });
    let committee = &fixture.committee;
    let seal = |chain, heir: Option<u16>| Change {
        seals: vec![Seal { chain: NodeId(chain), end: Tip::default(), heir: heir.map(NodeId) }],
        ..Change::default()
    };
    let mut reused_key = add_learner(7, 0, committee);
    reused_key.learners[0].public_key = create_key(5).public_key();
    let cases = [
        (add_learner(8, 0, committee), MembershipError::NodeId { actual: NodeId(8), expected: 7 }),
        (reused_key, Key(create_key(5).public_key())),
        (
            Change { learners: Vec::new(), ..add_learner(7, 9, committee) },
            MembershipError::AddedFirm("firm-9".into()),
        ),
        (change_roles(&[5], &[]), Promotion(NodeId(5))),
        (change_roles(&[], &[5]), Removal(NodeId(5))),
        (change_roles(&[], &[0, 1]), TooFewVoters(3)),
        (seal(4, None), MembershipError::Seal(NodeId(4))),
        (seal(5, None), Heir(NodeId(5))),
        (seal(5, Some(0)), Heir(NodeId(5))),
    ];
    for (change, expected) in cases {
        assert_eq!(change.validate(committee), Err(expected.into()));
    }
    assert_eq!(seal(5, Some(4)).validate(committee), Ok(()));
}

#[test]
fn m2_new_node_and_heir_need_the_approval_of_their_firm() {
    let fixture = create_governed_fixture(7, 1);
    for firm in [6, 7] {
        let proposal =
            Proposal::new(&fixture.committee, 0, Some(add_learner(7, firm, &fixture.committee)));
        let is_complete = |firms: &[u16]| {
            approve_by_firms(&proposal, firms)
                .verify(&fixture.committee)
                .unwrap()
                .is_complete(&fixture.committee)
        };
        assert!(
            !is_complete(&[0, 1, 2, 3, 4, 5]) && is_complete(&[0, 1, 2, 3, 4, firm]),
            "firm {firm}"
        );
    }
}

#[test]
fn m13_removal_must_leave_the_shards_that_an_absent_member_needs() {
    let committee = create_governed_fixture(13, 1).committee;
    let check = |removed: &[u16]| change_roles(&[], removed).check_shards(&[NodeId(0)], &committee);
    assert_eq!([check(&[1, 2]), check(&[0, 1, 2, 3])], [Ok(()), Ok(())]);
    assert_eq!(check(&[1, 2, 3]), Err(MembershipError::Shards { lost_count: 3, max_count: 2 }));
}
