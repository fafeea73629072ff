//! B10: subscribers see a batch at f+2 eligible reports. S7: a node that has lost its disk publishes
//! only once it holds what it may have shown. All committees here have seven nodes, so f+2 is 4.

use std::slice::from_ref;
use std::time::Duration;

use rivenhall_protocol::SettlementError;

use crate::harness::*;

/// The chain of every shown batch. The tests play this node.
const LIAR: u16 = 6;

fn is_shown(node: &Node, batch: &Batch) -> bool {
    let (state, header) = (node.rebuild_state(Restart::Replay), &batch.header);
    let id = MessageId { sender: header.sender, sequence: header.last_sequence() };
    state.early_cursor().covers(id) || state.confirmed_cursor().covers(id)
}

fn send_reports(fixture: &Fixture, node: &mut Node, signers: &[u16], batches: &[&Batch]) {
    for &signer in signers {
        let counter = 100 + node.now.as_millis() as u64;
        node.receive_frame(signer, &fixture.sign_ack(signer, counter, batches, batches));
    }
}

/// Node 0 has delivered the liar's first batch.
fn deliver_batch(fixture: &Fixture) -> (Node, Batch) {
    let (mut node, batch) = (Node::new(fixture, 0), fixture.create_chain(LIAR, 1, "x").remove(0));
    node.receive_certified_batches(from_ref(&batch));
    (node, batch)
}

#[test]
fn b10_subscribers_need_f_plus_2_reports_and_a_receipt_needs_a_quorum() {
    let fixture = Fixture::with_firms(7, 1);
    let mut node = Node::new(&fixture, 0);
    node.submit_numbers(1, 1..=1, "a");
    let batch = node.list_sent_batches(None).remove(0);
    node.receive_acks(1..5, &batch);
    send_reports(&fixture, &mut node, &[1, 2], &[&batch]);
    assert!(!is_shown(&node, &batch));
    send_reports(&fixture, &mut node, &[3], &[&batch]);
    assert_eq!((is_shown(&node, &batch), node.take_events(1)), (true, vec![]));
    for node in node.clone().list_restart_variants() {
        let id = MessageId { sender: NodeId(0), sequence: Sequence(1) };
        assert!(node.replica.durable_state().early_cursor().covers(id));
    }
    send_reports(&fixture, &mut node, &[4], &[&batch]);
    assert!(matches!(node.take_events(1)[..], [SessionEvent::Certified(_)]));
}

#[test]
fn b10_report_that_names_a_fork_or_a_later_writer_counts_only_towards_a_quorum() {
    let fixture = Fixture::with_firms(7, 1);
    let writer_incarnation = fixture.announce_writer(LIAR, LIAR, 1).incarnation;
    let forked = TipStatus { is_forked: true, ..TipStatus::VOTE };
    for status in [Some(forked), Some(TipStatus::new_superseded(writer_incarnation)), None] {
        let (mut node, batch) = deliver_batch(&fixture);
        send_reports(&fixture, &mut node, &[1, 2], &[&batch]);
        for signer in [3, 4] {
            assert!(!is_shown(&node, &batch), "{status:?}");
            let opening = fixture.take_over(LIAR, 1, &batch);
            let ack = match status {
                Some(status) => {
                    let ack = fixture.sign_ack(signer, 2, &[&batch], &[&batch]);
                    fixture.set_status(ack, NodeId(LIAR), status)
                }
                None => fixture.sign_ack(signer, 2, &[&opening], &[&batch]),
            };
            node.receive_frame(signer, &ack);
        }
        assert!(is_shown(&node, &batch), "{status:?}");
    }
}

#[test]
fn b10_report_from_a_lost_disk_does_not_count() {
    let fixture = Fixture::with_firms(7, 1);
    let (mut node, batch) = deliver_batch(&fixture);
    node.receive_frame(3, &fixture.sign_announcement(3, 1));
    send_reports(&fixture, &mut node, &[1, 2, 3], &[&batch]);
    assert!(!is_shown(&node, &batch));
    send_reports(&fixture, &mut node, &[4], &[&batch]);
    assert!(is_shown(&node, &batch));
}

#[test]
fn b10_node_that_cannot_sign_or_knows_of_a_fork_or_a_later_writer_shows_nothing_early() {
    let fixture = Fixture::with_firms(7, 1);
    for case in ["fork", "writer", "check"] {
        let (mut node, batch) = deliver_batch(&fixture);
        match case {
            "fork" => node.receive_batches(&fixture.create_chain(LIAR, 1, "y")),
            "writer" => node.receive_frame(LIAR, &fixture.announce_writer(LIAR, LIAR, 1)),
            _ => node.restore_disk(0, false),
        }
        node.receive_certified_batches(from_ref(&batch));
        send_reports(&fixture, &mut node, &[1, 2, 3], &[&batch]);
        assert_eq!((node.list_delivered(), is_shown(&node, &batch)), (vec![(LIAR, 1)], false));
    }
}

#[test]
fn b10_batch_is_shown_only_after_its_dependency_and_after_deliveries_before_a_restart() {
    let fixture = Fixture::with_firms(7, 1);
    let draft = fixture.draft_first(5).add_message(create_message("p", 1, "a"));
    let dependent = draft.set_dependency(LIAR, 1).sign();
    for is_restarted in [false, true] {
        let (mut node, batch) = deliver_batch(&fixture);
        if is_restarted {
            node.restart_replica(Restart::Replay);
        }
        node.receive_certified_batches(from_ref(&dependent));
        send_reports(&fixture, &mut node, &[1, 2, 3], &[&dependent]);
        assert!(!is_shown(&node, &dependent));
        send_reports(&fixture, &mut node, &[1, 2, 3], &[&batch, &dependent]);
        assert_eq!(is_shown(&node, &dependent), !is_restarted);
    }
}

/// Runs the nodes that pass `is_present`, without the liar.
fn run_nodes(cluster: &mut Cluster, duration: Duration, is_present: impl Fn(usize) -> bool) {
    cluster.run_with_links(duration, |source, destination| {
        [source, destination].iter().all(|&it| it != usize::from(LIAR) && is_present(it))
    });
}

/// The nodes 0 and `holder` have delivered `chain`, which the nodes 2 to 4 have only acked. Node 0 has
/// shown it with the reports of `holder` and of two liars. The liar's other branch then reaches the
/// nodes 2 to 4, so they repeat no vote, and node 0 loses its disk.
fn show_and_lose_batch(fixture: &Fixture, holder: u16, [chain, fork]: [&[Batch]; 2]) -> Cluster {
    let (mut cluster, batch) = (Cluster::new(fixture), chain.last().unwrap());
    let (_, prefix) = chain.split_last().unwrap();
    for node in &mut cluster.nodes[..6] {
        prefix.chunks(1).for_each(|batches| node.receive_certified_batches(batches));
    }
    send_reports(fixture, &mut cluster.nodes[0], &[1, 2, 3, 4], &Vec::from_iter(prefix));
    for index in [0, holder] {
        cluster.nodes[usize::from(index)].receive_certified_batches(from_ref(batch));
    }
    send_reports(fixture, &mut cluster.nodes[0], &[holder, 4, LIAR], &[batch]);
    assert!(is_shown(&cluster.nodes[0], batch));
    for index in (1..6).filter(|&it| it != usize::from(holder)) {
        cluster.nodes[index].receive_batches([batch, fork.last().unwrap()]);
    }
    cluster.nodes.iter_mut().for_each(|node| node.sent.clear());
    cluster.nodes[0].restore_disk(0, true);
    cluster
}

/// The liar's acks, without any delivery, let node 0 recover while node `holder` is away.
fn recover_without_holder(fixture: &Fixture, cluster: &mut Cluster, holder: u16) {
    for _ in 0..20 {
        run_nodes(cluster, 500 * MILLISECOND, |it| it != usize::from(holder));
        // R6: peers return the liar's earlier acks, so the counter must rise across recoveries.
        let counter = cluster.nodes[0].now.as_millis() as u64;
        let mut ack = fixture.sign_ack(LIAR, counter, &[], &[]);
        let incarnations = vec![(NodeId(0), cluster.nodes[0].get_member(0).incarnation)];
        fixture.edit_incarnations(&mut ack.statement, |it| *it = incarnations);
        cluster.nodes[0].handle_frame(LIAR, &ack);
    }
}

fn assert_waits_for_holder(cluster: &Cluster, holder: u16) {
    let status = cluster.nodes[0].replica.status_view().get_status();
    let (chain, peer, node) = (NodeId(LIAR), NodeId(holder), NodeId(0));
    assert_eq!(
        (status.phase, status.warnings),
        (Phase::Settling { chain_count: 1 }, vec![Warning::UnsettledChain { chain, peer, node }])
    );
}

#[test]
fn s7_node_publishes_only_after_the_only_honest_holder_has_returned_what_it_had_shown() {
    let fixture = Fixture::with_firms(7, 1);
    let [chain, fork] = ["x", "y"].map(|payload| fixture.create_chain(LIAR, 1, payload));
    let mut cluster = show_and_lose_batch(&fixture, 1, [&chain, &fork]);
    recover_without_holder(&fixture, &mut cluster, 1);
    assert_waits_for_holder(&cluster, 1);
    let ack = cluster.nodes[0].clone().list_restart_variants().map(|mut node| {
        node.run_for(6 * SECOND);
        assert_eq!(node.replica.phase(), Phase::Settling { chain_count: 1 });
        node.list_sent_acks().into_iter().rfind(|it| it.signer() == node.id).unwrap().clone()
    });
    assert!(ack.iter().all(|it| it.progress.status.unsettled_chains == [NodeId(LIAR)]));

    run_nodes(&mut cluster, 15 * SECOND, |_| true);
    assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
    assert_eq!(cluster.list_sequences(LIAR.into())[0], 1);
}

/// The holder's reply names the same incarnations, but its certificate does not arrive.
#[test]
fn s7_reply_of_every_peer_settles_only_after_what_they_report_is_delivered() {
    let fixture = Fixture::with_firms(7, 1);
    let [chain, fork] = ["x", "y"].map(|payload| fixture.create_chain(LIAR, 1, payload));
    let mut cluster = show_and_lose_batch(&fixture, 1, [&chain, &fork]);
    recover_without_holder(&fixture, &mut cluster, 1);
    cluster.run_with_network(10 * SECOND, |source, destination, message| {
        let is_withheld = matches!(message, PeerMessage::Certificate(_));
        (source.max(destination) < 6 && !is_withheld).then_some(MILLISECOND)
    });
    assert_waits_for_holder(&cluster, 1);
}

/// The acks of the holder and of node 0 are from before the delivery. The first does not name the new
/// incarnation, and the second no fork.
#[test]
fn s7_acks_from_before_the_delivery_settle_nothing() {
    let fixture = Fixture::with_firms(7, 1);
    let [chain, fork] = ["x", "y"].map(|payload| fixture.create_chain(LIAR, 1, payload));
    let mut cluster = show_and_lose_batch(&fixture, 1, [&chain, &fork]);
    for signer in [0, 1] {
        cluster.nodes[0].receive_frame(LIAR, &fixture.sign_ack(signer, 1, &[], &[]));
    }
    recover_without_holder(&fixture, &mut cluster, 1);
    assert_waits_for_holder(&cluster, 1);
}

/// The chain may continue after a handover or an opening, so only a later one excludes a shown batch.
#[test]
fn s7_opening_settles_a_forked_chain_only_if_the_recovery_has_not_delivered_it() {
    let fixture = Fixture::with_firms(7, 1);
    let first = fixture.create_chain(LIAR, 1, "a").remove(0);
    let opening = fixture.take_over(LIAR, 1, &first);
    let [chain, fork] = ["x", "y"].map(|payload| {
        let batch = fixture.draft_child(&opening).add_message(create_message("p", 2, payload));
        [first.clone(), opening.clone(), batch.sign()]
    });
    let mut cluster = show_and_lose_batch(&fixture, 1, [&chain, &fork]);
    recover_without_holder(&fixture, &mut cluster, 1);
    assert_eq!(cluster.nodes[0].list_delivered().iter().filter(|it| it.0 == LIAR).count(), 2);
    assert_waits_for_holder(&cluster, 1);

    let node = &mut cluster.nodes[0];
    node.receive_certified_batches(&chain[2..]);
    assert_eq!(node.replica.phase(), Phase::Settling { chain_count: 1 });
    node.receive_certified_batches(&[fixture.take_over(LIAR, 2, &chain[2])]);
    assert_eq!(node.replica.phase(), Phase::Active);
}

/// Node 1 stays away, so only an earlier ack of node 0 can settle the chain.
#[test]
fn s7_fork_that_an_earlier_settled_ack_lists_blocks_no_recovery() {
    let fixture = Fixture::with_firms(7, 1);
    let mut cluster = Cluster::new(&fixture);
    for payload in ["x", "y"] {
        cluster.nodes[0].receive_batches(&fixture.create_chain(LIAR, 1, payload));
    }
    run_nodes(&mut cluster, SECOND, |_| true);
    for _ in 0..2 {
        cluster.nodes[0].restore_disk(0, true);
        recover_without_holder(&fixture, &mut cluster, 1);
        assert_eq!(cluster.nodes[0].replica.phase(), Phase::Active);
    }
}

/// The first recovery's acks list the fork too, but it had not excluded the shown batch.
#[test]
fn s7_earlier_ack_that_is_unsettled_or_of_an_older_incarnation_settles_nothing() {
    let fixture = Fixture::with_firms(7, 1);
    let [chain, fork] = ["x", "y"].map(|payload| fixture.create_chain(LIAR, 1, payload));
    let mut cluster = show_and_lose_batch(&fixture, 1, [&chain, &fork]);
    recover_without_holder(&fixture, &mut cluster, 1);
    cluster.nodes[0].restore_disk(0, true);
    recover_without_holder(&fixture, &mut cluster, 1);
    assert_waits_for_holder(&cluster, 1);

    // Only the liar keeps an ack of node 0, from before all those disk losses.
    cluster.nodes[2..6].iter_mut().for_each(|node| node.restart_replica(Restart::Replay));
    cluster.nodes[0].restore_disk(0, true);
    let forked = TipStatus { is_forked: true, ..TipStatus::VOTE };
    let old_ack = fixture.set_status(fixture.sign_ack(0, 1, &[], &[]), NodeId(LIAR), forked);
    cluster.nodes[0].receive_frame(LIAR, &old_ack);
    recover_without_holder(&fixture, &mut cluster, 1);
    assert_waits_for_holder(&cluster, 1);
}

#[test]
fn s7_operator_lets_a_node_publish_after_the_cursor_and_the_chain_stays_unsettled() {
    let fixture = Fixture::with_firms(7, 1);
    let [chain, fork] = ["x", "y"].map(|payload| fixture.create_chain(LIAR, 1, payload));
    let mut cluster = show_and_lose_batch(&fixture, 1, [&chain, &fork]);
    let id = MessageId { sender: NodeId(LIAR), sequence: Sequence(1) };
    let settle = |node: &mut Node| {
        node.replica.override_settlement(CommitId(7), &[id].into_iter().collect())
    };
    assert!(matches!(settle(&mut cluster.nodes[0]), Err(SettlementError::Recovering(_))));
    recover_without_holder(&fixture, &mut cluster, 1);
    let mut node = cluster.nodes.swap_remove(0);
    assert_eq!(settle(&mut node), Err(SettlementError::Undelivered(id)));

    node.receive_certified_batches(&chain);
    assert_eq!(node.replica.phase(), Phase::Settling { chain_count: 1 });
    settle(&mut node).unwrap();
    node.run_for(10 * SECOND);
    assert_eq!(node.commits, [CommitId(7)]);
    for mut node in node.list_restart_variants() {
        node.run_for(SECOND);
        let status = node.replica.status_view().get_status();
        let warning = Warning::OverriddenChain { chain: NodeId(LIAR), peer: NodeId(1) };
        assert_eq!((status.phase, status.warnings), (Phase::Active, vec![warning]));
        assert!(node.replica.durable_state().list_unsettled_chains().eq([NodeId(LIAR)]));
    }
}
