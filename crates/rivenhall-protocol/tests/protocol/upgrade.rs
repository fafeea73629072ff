//! U1 to U4, and the superseded batches that a peer has acked within an earlier release's larger window (B2).

use std::slice::from_ref;

use crate::harness::*;
use crate::producers::is_acked;

const WINDOW_BATCHES: u64 = 64;
/// With `create_large_chain`, this is above the window of `get_window_bytes` and within `window_bytes`.
const BACKLOG_BATCHES: u64 = 40;

fn create_fixture(node_count: u16) -> Fixture {
    let limits = Limits {
        max_payload_bytes: 60_000,
        max_batch_bytes: 100_000,
        range_bytes: 16 << 10,
        window_batches: WINDOW_BATCHES as usize,
        ..Limits::default()
    };
    Fixture::with_limits(node_count, 1, limits).into_legacy()
}

fn create_large_chain(fixture: &Fixture, sender: u16, length: u64) -> Vec<Batch> {
    fixture.create_chain(sender, length, &"x".repeat(50_000))
}

/// The batch at height `h` holds number `h` of the producer `p`.
pub(crate) fn create_legacy_chain(fixture: &Fixture, sender: u16, payloads: &[&str]) -> Vec<Batch> {
    let mut chain = Vec::new();
    for (number, payload) in (1..).zip(payloads) {
        let draft = chain.last().map_or(fixture.draft_first(sender), |it| fixture.draft_child(it));
        chain.push(draft.add_message(create_message("p", number, payload)).sign());
    }
    chain
}

/// Restarts `node` from the log of an earlier release, which has acked `chains`.
pub(crate) fn upgrade_node(fixture: &Fixture, node: &mut Node, chains: &[&[Batch]]) {
    let tips = Vec::from_iter(chains.iter().filter_map(|chain| chain.last()));
    let ack = fixture.sign_ack(node.id.0, 100, &tips, &[]);
    let batches = chains.iter().copied().flatten().map(|batch| batch.decode_frame(fixture));
    let create_record = |message: Result<_, _>| match message.unwrap() {
        PeerMessage::Batch(batch) => Record::Batch(batch),
        PeerMessage::Ack(ack) => Record::Ack(ack),
        message => panic!("expected a batch or an ack, got {message:?}"),
    };
    node.log.records = batches.chain([ack.decode_frame(fixture)]).map(create_record).collect();
    node.restore_disk(node.log.records.len(), false);
    node.pass_disk_check();
}

fn create_upgraded_node(fixture: &Fixture) -> Node {
    let mut node = Node::new(fixture, 0);
    upgrade_node(fixture, &mut node, &[]);
    node
}

/// Each of the first `f` nodes loses its disk, and only one peer has acked its backlog.
#[test]
fn b2_senders_recover_although_their_backlogs_at_the_upgrade_exceed_the_window() {
    for node_count in [4, 7] {
        let fixture = create_fixture(node_count);
        let sender_count = fixture.committee.max_faulty();
        let mut cluster = Cluster::new(&fixture);
        let (senders, peers) = cluster.nodes.split_at_mut(sender_count);
        for (index, peer) in peers.iter_mut().enumerate() {
            let length = if index < sender_count { BACKLOG_BATCHES } else { 0 };
            upgrade_node(&fixture, peer, &[&create_large_chain(&fixture, index as u16, length)]);
        }
        senders.iter_mut().for_each(|sender| sender.restore_disk(0, true));
        cluster.run_for(20 * SECOND);
        for sender in 0..sender_count {
            assert_eq!(cluster.nodes[sender].replica.phase(), Phase::Active, "node {sender}");
            assert_eq!(cluster.list_sequences(sender), vec![BACKLOG_BATCHES; node_count.into()]);
        }
    }
}

#[test]
fn b2_upgrade_exempts_only_superseded_batches_also_after_a_restart() {
    let fixture = create_fixture(4);
    let chain = create_large_chain(&fixture, 1, BACKLOG_BATCHES);
    for mut node in create_upgraded_node(&fixture).list_restart_variants() {
        node.receive_batches(&chain);
        assert!(node.get_acked_tip(1).height < Height(BACKLOG_BATCHES));
        node.receive_frame(1, &fixture.sign_announcement(1, 1));
        assert_eq!(node.get_acked_tip(1).height, Height(BACKLOG_BATCHES));
    }
}

#[test]
fn b2_upgrade_exempts_no_batch_above_its_window_of_heights() {
    let fixture = create_fixture(4);
    let chain = create_large_chain(&fixture, 1, WINDOW_BATCHES + BACKLOG_BATCHES);
    let (delivered, superseded) = chain.split_at(WINDOW_BATCHES as usize);
    let mut node = create_upgraded_node(&fixture);
    node.receive_certified_batches(delivered);
    node.receive_frame(1, &fixture.sign_announcement(1, 1));
    node.receive_batches(superseded);
    assert_eq!(node.get_member(1).stored_height, Height(chain.len() as u64));
    assert!(node.get_acked_tip(1).height < Height(chain.len() as u64));
}

#[test]
fn b2_without_an_upgrade_only_acks_of_f_plus_one_nodes_exempt_superseded_batches() {
    let fixture = Fixture::with_limits(7, 1, create_fixture(7).committee.limits().clone());
    let chain = create_large_chain(&fixture, 1, BACKLOG_BATCHES);
    let other_branch = fixture.create_chain(1, BACKLOG_BATCHES, "b");
    for mut node in Node::new(&fixture, 0).list_restart_variants() {
        node.receive_frame(1, &fixture.sign_announcement(1, 1));
        node.receive_batches(&chain);
        let window_height = node.get_acked_tip(1).height;
        assert!(window_height < Height(BACKLOG_BATCHES));
        node.receive_acks([2, 3], chain.last().unwrap());
        node.receive_acks([4], other_branch.last().unwrap());
        assert_eq!(node.get_acked_tip(1).height, window_height);
        node.receive_acks([5], chain.last().unwrap());
        assert_eq!(node.get_acked_tip(1).height, Height(BACKLOG_BATCHES));
    }
}

/// Nodes 2 and 3 are the observed firm.
fn create_observer() -> (Fixture, Node) {
    let fixture = Fixture::with_limits(4, 2, Limits { window_batches: 4, ..Limits::default() });
    let fixture = fixture.into_legacy();
    let node = create_upgraded_node(&fixture);
    (fixture, node)
}

fn find_outage(node: &Node) -> Option<RefusalReason> {
    node.replica.status_view().find_outage()
}

#[test]
fn u1_new_committee_rejects_legacy_batches_and_sends_no_cut() {
    let fixture = Fixture::with_firms(4, 2);
    let batch = fixture.draft_first(1).edit_header(|it| it.kind = BatchKind::Legacy).sign();
    let expected = PeerFault::Header("it has a legacy format");
    assert_eq!(batch.decode_frame(&fixture).unwrap_err(), expected);
    let mut cluster = Cluster::new(&fixture);
    assert_eq!(find_outage(&cluster.nodes[0]), None);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.nodes[0].list_delivered(), []);
}

#[test]
fn u1_no_legacy_batch_follows_the_cut() {
    let (fixture, mut node) = create_observer();
    let cut = fixture.draft_first(2).end_legacy_history().sign();
    node.receive_batches([&cut]);
    for (kind, expected) in [(BatchKind::Legacy, false), (BatchKind::Regular, true)] {
        let child = fixture.draft_child(&cut).edit_header(|it| it.kind = kind).sign();
        assert_eq!(is_acked(&node, &child), expected, "{kind:?}");
    }
}

/// An opening that an earlier release has accepted from the sender of `parent`.
fn open_legacy_incarnation(fixture: &Fixture, incarnation: Incarnation, parent: &Batch) -> Batch {
    let sender = parent.header.sender;
    let content = Announcement { has_writer: false, ..Announcement::new(0, sender, incarnation) };
    let announcement = Signed::new(content, &fixture.committee, &create_key(sender.0));
    let opening = fixture.create_opening(incarnation.0, parent, [parent; 3]);
    fixture.sign_opening(&Opening { announcement, ..opening }, parent)
}

/// Those releases have no writers, so a liar could set the bits that now name one.
#[test]
fn u1_legacy_incarnation_that_names_any_writer_is_the_senders() {
    for writer in [0, 2, 3, 1000] {
        let fixture = Fixture::with_firms(4, 2).into_legacy();
        let incarnation = Incarnation(0).create_for_writer(NodeId(writer), 0).unwrap();
        let first = fixture.create_chain(2, 1, "a").remove(0);
        let opening = open_legacy_incarnation(&fixture, incarnation, &first);
        let last = fixture.draft_child(&opening).add_message(create_message("p", 2, "a")).sign();
        let mut cluster = Cluster::new(&fixture);
        cluster.nodes[0].receive_batches([&first, &opening, &last]);
        let node = &mut cluster.nodes[0];
        node.restore_disk(node.log.records.len(), false);
        run_without(&mut cluster, 2, 20 * SECOND);
        cluster.nodes[3].submit_numbers(1, 3..=3, "a");
        run_without(&mut cluster, 2, 5 * SECOND);
        for node in [0, 1, 3] {
            let shown = cluster.nodes[node].log.list_shown_fingerprints();
            assert_eq!(shown.len(), 3, "node {node}, writer {writer}");
        }
    }
}

#[test]
fn u1_legacy_opening_of_a_siblings_incarnation_accuses_its_own_signer() {
    let (fixture, _) = create_observer();
    let parent = fixture.create_chain(2, 1, "a").remove(0);
    let handover = fixture.take_over(3, 1, &parent);
    let opening = open_legacy_incarnation(&fixture, handover.header.incarnation, &parent);
    for [first, second] in [[&handover, &opening], [&opening, &handover]] {
        let evidence = Evidence::new(&first.header, &second.header).unwrap();
        evidence.verify(&fixture.committee).unwrap();
        assert_eq!(evidence.signer(), NodeId(2));
    }
}

#[test]
fn u2_token_is_used_only_after_every_cut_of_its_firm() {
    let (fixture, mut node) = create_observer();
    let [own_cut, sibling_cut] = [(2, 1), (3, 2)].map(|(sender, length)| {
        let mut chain = fixture.create_chain(sender, length, "a");
        chain.push(fixture.draft_child(&chain[chain.len() - 1]).end_legacy_history().sign());
        chain
    });
    node.receive_certified_batches(&own_cut);
    let create_next =
        |number| fixture.draft_child(&own_cut[1]).add_message(create_message("p", number, "b"));
    // The sibling has a number 2, of which this node has not heard yet.
    for (number, expected) in [(2, false), (3, true)] {
        let (mut node, batch) = (node.clone(), create_next(number).sign());
        node.receive_batches([&batch]);
        node.receive_certified_batches(&sibling_cut[..2]);
        assert_eq!(node.get_acked_tip(2), own_cut[1].header.tip());
        node.receive_certified_batches(&sibling_cut[2..]);
        assert_eq!(is_acked(&node, &batch), expected, "number {number}");
    }
}

#[test]
fn u2_sibling_signs_the_cut_of_an_absent_node_and_continues_its_producer() {
    let fixture = Fixture::with_firms(4, 2).into_legacy();
    let chain = fixture.create_chain(0, 2, "a");
    let mut cluster = Cluster::new(&fixture);
    // Only one running node has the second batch.
    for (node, length) in cluster.nodes.iter_mut().zip([2, 1, 1, 2]) {
        upgrade_node(&fixture, node, &[&chain[..length]]);
    }
    run_without(&mut cluster, 0, SECOND);
    assert_eq!(find_outage(&cluster.nodes[1]), Some(RefusalReason::CutMissing(NodeId(0))));
    assert_eq!(find_outage(&cluster.nodes[2]), None);
    run_without(&mut cluster, 0, 5 * SECOND);
    cluster.nodes[1].submit_numbers(1, 3..=3, "a");
    run_without(&mut cluster, 0, SECOND);
    assert!(matches!(cluster.nodes[1].take_events(1)[..], [SessionEvent::Certified(_)]));
    cluster.run_for(10 * SECOND);
    assert!(cluster.nodes.iter().all(|node| node.log.list_shown_fingerprints().len() == 3));
}

/// The firm's first chain owns every token, and its node has closed it under the earlier release.
#[test]
fn u2_sibling_takes_the_tokens_of_a_closed_first_chain() {
    let fixture = Fixture::with_firms(4, 2).into_legacy();
    let [first, other] = ["a", "b"].map(|it| fixture.create_chain(0, 1, it).remove(0));
    let fields = HeaderFields {
        kind: BatchKind::Legacy,
        producer_expiry_unix_ms: HeaderFields::CLOSING_EXPIRY_UNIX_MS,
        ..HeaderFields::new_child(
            &fixture.committee,
            NodeId(0),
            Some(&first.header),
            Position::zeroed(4),
        )
    };
    let opening = fixture.create_opening(1, &first, [&first; 3]);
    let closing = opening.sign(fields, &fixture.committee, &create_key(0));
    let mut cluster = Cluster::new(&fixture);
    for node in &mut cluster.nodes[1..] {
        node.receive_batches([&first, &other]);
        node.receive_certified_batches(from_ref(&first));
        node.receive_certified_batches(from_ref(&closing));
        assert!(node.replica.durable_state().get_evidence(NodeId(0)).is_some());
    }
    run_without(&mut cluster, 0, 3 * SECOND);
    cluster.nodes[1].submit_numbers(1, 2..=2, "a");
    run_without(&mut cluster, 0, 2 * SECOND);
    assert!(matches!(cluster.nodes[1].take_events(1)[..], [SessionEvent::Certified(_)]));
}

#[test]
fn u3_copy_is_acked_and_a_second_content_is_not() {
    for is_delivered in [false, true] {
        let (fixture, mut node) = create_observer();
        let originals = fixture.create_chain(2, 2, "a");
        node.receive_batches(&originals);
        if is_delivered {
            node.receive_certificate(&originals);
        }
        for node in node.list_restart_variants() {
            for (payloads, expected) in [(["a", "a"], 2), (["a", "b"], 1), (["b", "a"], 0)] {
                let mut node = node.clone();
                node.receive_batches(&create_legacy_chain(&fixture, 3, &payloads));
                assert_eq!(node.get_member(3).acked_height, Height(expected), "{payloads:?}");
            }
        }
    }
}

#[test]
fn u3_legacy_batch_reuses_no_number_of_its_causal_past() {
    let (fixture, mut node) = create_observer();
    let first = fixture.create_chain(2, 1, "a").remove(0);
    node.receive_certified_batches(from_ref(&first));
    for (number, expected) in [(1, false), (2, true)] {
        for draft in [fixture.draft_child(&first), fixture.draft_first(3).set_dependency(2, 1)] {
            let batch = draft.add_message(create_message("p", number, "a")).sign();
            assert_eq!(is_acked(&node, &batch), expected, "{:?}", batch.header);
        }
    }
}

/// The setting of `unsent_batch_two_contents`, with the upgrade before the node's restart.
#[test]
fn u3_unsent_second_content_is_dropped() {
    let fixture = Fixture::with_firms(4, 2).into_legacy();
    let (unsent, certified) = (fixture.create_chain(0, 1, "a"), fixture.create_chain(1, 1, "b"));
    let mut cluster = Cluster::new(&fixture);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        upgrade_node(&fixture, node, &[if index == 0 { &unsent } else { &certified }]);
    }
    cluster.run_for(10 * SECOND);
    cluster.nodes[0].submit_numbers(1, 2..=2, "c");
    cluster.run_for(SECOND);
    let expected = [(1, "b"), (2, "c")]
        .map(|(number, it)| create_message("p", number, it).compute_fingerprint("firm-0"));
    for node in &cluster.nodes {
        assert_eq!(node.log.list_shown_fingerprints(), expected);
    }
}

/// The lying firm has split the honest nodes between two contents, and sends no cut.
#[test]
fn u3_two_acked_contents_block_no_recovery() {
    let fixture = Fixture::with_firms(7, 2).into_legacy();
    let chains = [(0, "a"), (1, "b")].map(|(sender, it)| fixture.create_chain(sender, 1, it));
    let mut cluster = Cluster::new(&fixture);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        upgrade_node(&fixture, node, &[&chains[index % 2]]);
    }
    cluster.nodes[6].restore_disk(0, true);
    cluster.run_with_network(10 * SECOND, |source, _, message| {
        let is_takeover =
            matches!(message, PeerMessage::Recovery(RecoveryMessage::Announcement(_)));
        (source > 1 || !is_takeover).then_some(MILLISECOND)
    });
    assert!(!cluster.nodes[6].replica.durable_state().is_recovering());
}

#[test]
fn u3_two_acked_contents_block_no_entry_into_an_epoch() {
    let fixture = create_governed_fixture(4, 2).into_legacy();
    let chains = [(2, "a"), (3, "b")].map(|(sender, it)| fixture.create_chain(sender, 1, it));
    let mut node = create_upgraded_node(&fixture);
    node.receive_batches(chains.iter().flatten());
    node.receive_frame(1, &fixture.decide_change(change_window(64)).0);
    for signer in [1, 2] {
        let ack = fixture.sign_ack(signer, 1, &[&chains[0][0], &chains[1][0]], &[]);
        node.receive_frame(signer, &fixture.make_final(ack));
    }
    assert_eq!(node.replica.durable_state().entered_committee().epoch(), 1);
}

#[test]
fn u3_change_of_the_committee_frees_a_firm_with_two_acked_contents() {
    let fixture = create_governed_fixture(4, 2).into_legacy();
    let chains =
        [(0, "a"), (1, "b")].map(|(sender, it)| create_legacy_chain(&fixture, sender, &[it]));
    let mut cluster = Cluster::new(&fixture);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        upgrade_node(&fixture, node, &[&chains[index % 2]]);
    }
    cluster.run_for(120 * SECOND);
    assert_eq!([0, 1].map(|chain| cluster.list_sequences(chain)), [[0; 4]; 2]);

    cluster.submit_change(2, change_window(64));
    cluster.run_for(60 * SECOND);
    cluster.nodes[0].submit_numbers(1, 2..=2, "c");
    cluster.run_for(10 * SECOND);
    assert_eq!([0, 1].map(|chain| cluster.list_sequences(chain)), [[2; 4], [1; 4]]);
}

#[test]
fn u4_legacy_batches_end_a_window_after_the_upgrade_unless_an_honest_peer_has_acked_more() {
    let (fixture, mut node) = create_observer();
    let chain = fixture.create_chain(2, 6, "a");
    node.receive_certified_batches(&chain[..3]);
    for mut node in node.list_restart_variants() {
        node.receive_batches(&chain[3..]);
        node.receive_acks([2], &chain[5]);
        assert_eq!(node.get_member(2).acked_height, Height(4));
        node.receive_acks([3], &chain[4]);
        assert_eq!(node.get_member(2).acked_height, Height(5));
    }
}
