//! B2: superseded batches that a peer has acked within the larger window of an earlier release.

use crate::harness::*;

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
    Fixture::with_limits(node_count, 1, limits)
}

fn create_large_chain(fixture: &Fixture, sender: u16, length: u64) -> Vec<Batch> {
    fixture.create_chain(sender, length, &"x".repeat(50_000))
}

/// Restarts `node` from the log of an earlier release, which has acked `backlog`.
fn upgrade_node(fixture: &Fixture, node: &mut Node, backlog: &[Batch]) {
    let ack = fixture.sign_ack(node.id.0, 100, &Vec::from_iter(backlog.last()), &[]);
    let batches = backlog.iter().map(|batch| batch.decode_frame(fixture));
    let create_record = |message: Result<_, _>| match message.unwrap() {
        PeerMessage::Batch(batch) => Record::Batch(batch),
        PeerMessage::Ack(ack) => Record::Ack(ack),
        message => panic!("expected a batch or an ack, got {message:?}"),
    };
    node.log.records = batches.chain([ack.decode_frame(fixture)]).map(create_record).collect();
    node.sent.clear();
    node.restart_replica(Restart::Replay);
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
            upgrade_node(&fixture, peer, &create_large_chain(&fixture, index as u16, length));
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
    let fixture = create_fixture(7);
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
