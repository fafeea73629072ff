//! What a replica tells operators about blocked chains and lagging members.

use rivenhall_protocol::{Blocker, Requirement};

use crate::harness::*;

fn find_blocker(node: &Node, chain: usize) -> Option<Blocker> {
    node.replica.status_view().diagnose_members().remove(chain).blocker
}

#[test]
fn blocker_follows_a_batch_until_its_delivery() {
    let fixture = Fixture::new();
    let dependency = fixture.draft_first(2).sign();
    let batch = fixture.draft_first(1).set_dependency(2, 1).sign();
    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&batch, &dependency]);
    let expected = Blocker::Dependency { chain: NodeId(2), height: Height(1) };
    assert_eq!(find_blocker(&node, 1), Some(expected));
    node.receive_acks([2], &dependency);
    let expected = Blocker::Acks { needed_count: 1, missing: vec![NodeId(1), NodeId(3)] };
    assert_eq!(find_blocker(&node, 2), Some(expected));
    node.receive_acks([3], &dependency);
    assert_eq!(find_blocker(&node, 2), None);
}

#[test]
fn blocker_names_a_missing_requirement() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    let firm = node.replica.durable_state().committee().firm_name(NodeId(2)).to_owned();
    let requires: [Requirement; 1] = [format!("{firm}/orders/7").parse().unwrap()];
    let message = Message { requires: requires.as_slice().into(), ..create_message("p", 1, "a") };
    node.receive_batches([&fixture.draft_first(1).add_message(message).sign()]);
    assert_eq!(find_blocker(&node, 1), Some(Blocker::Requirement { firm, number: 7 }));
}

#[test]
fn r3_one_claim_causes_neither_lag_nor_a_blocker() {
    let fixture = Fixture::new();
    let tip = &fixture.create_chain(1, 5, "a")[4];
    let mut node = Node::new(&fixture, 0);
    for (signer, lags, blocker) in [(1, [0; 4], None), (2, [5, 0, 0, 5], Some(Blocker::Body))] {
        node.receive_frame(signer, &fixture.sign_ack(signer, 1, &[tip], &[tip]));
        let members = node.replica.status_view().diagnose_members();
        assert_eq!(Vec::from_iter(members.iter().map(|member| member.lag_batch_count)), lags);
        assert_eq!(members[1].blocker, blocker);
    }
}

#[test]
fn b7_peer_may_have_more_of_a_forked_chain_until_it_reports_otherwise() {
    let fixture = Fixture::new();
    let mut cluster = Cluster::new(&fixture);
    let [first, second] = ["a", "b"].map(|payload| fixture.create_chain(3, 1, payload));
    cluster.nodes[0].receive_batches(first.iter().chain(&second));
    cluster.nodes[2].receive_certified_batches(&first);
    let list_sources = |cluster: &Cluster| {
        cluster.nodes[0].replica.status_view().diagnose_members().swap_remove(3).possible_sources
    };
    assert_eq!(list_sources(&cluster), [NodeId(1), NodeId(2)]);
    cluster.run_with_links(SECOND, |source, destination| source.max(destination) < 2);
    assert_eq!(list_sources(&cluster), [NodeId(2)]);
    cluster.nodes[0].replica.set_abandoned(CommitId(0), &Holder::Node(NodeId(2)), true).unwrap();
    cluster.nodes[0].replica.handle_disconnected(NodeId(1));
    assert_eq!(list_sources(&cluster), [NodeId(1)]);
}
