//! How a node treats another's recovery: its announcement (S3) and its opening batch (S5, B4).

use crate::harness::*;

#[test]
fn s3_ack_that_names_a_higher_incarnation_is_no_vote_for_the_old_one() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 1, "a");
    let mut node = Node::new(&fixture, 0);
    node.receive_frame(1, &fixture.sign_announcement(1, 1));
    for mut node in node.list_restart_variants() {
        node.receive_batches(&chain);
        node.receive_acks([2, 3], &chain[0]);
        assert_eq!(node.list_delivered(), []);

        let mut certificate = fixture.sign_certificate(&chain, [2, 3]);
        certificate.acks.push(node.list_sent_acks().last().unwrap().prove_tip(NodeId(1)));
        let expected =
            PeerFault::Certificate("a tip is not part of its ack with the required status");
        assert_eq!(certificate.decode_frame(&fixture).unwrap_err(), expected);
    }
}

#[test]
fn s3_announcements_are_rate_limited_and_never_lower_the_incarnation() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    (5..100).for_each(|number| node.handle_frame(1, &fixture.sign_announcement(1, number)));
    node.run_for(SECOND);
    node.receive_frame(1, &fixture.sign_announcement(1, 4));
    assert_eq!(node.get_member(1).incarnation, Incarnation(5));
    node.receive_frame(1, &fixture.sign_announcement(1, 6));
    assert_eq!(node.get_member(1).incarnation, Incarnation(6));
}

#[test]
fn b8_ack_of_a_superseded_incarnation_joins_no_quorum() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 1, "a");
    let mut node = Node::new(&fixture, 0);
    node.receive_frame(2, &fixture.sign_announcement(2, 1));
    node.receive_batches(&chain);
    node.receive_acks([1, 2], &chain[0]);
    assert_eq!(node.list_delivered(), []);
    node.receive_acks([3], &chain[0]);
    assert_eq!(node.list_delivered(), [(1, 1)]);
}

#[test]
fn s5_opening_needs_a_quorum_that_names_it_and_reports_nothing_higher() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let valid = fixture.create_opening(1, &chain[0], [&chain[0]; 3]);
    let decode =
        |opening: &Opening| fixture.sign_opening(opening, &chain[0]).decode_frame(&fixture);
    decode(&valid).unwrap();

    let mut short = valid.clone();
    short.acks.pop();
    let mut stale = valid.clone();
    stale.acks[0] = fixture.sign_proof(0, &chain[0]);
    let mut forked = valid.clone();
    let status = TipStatus { is_forked: true, ..TipStatus::new_superseded(Incarnation(1)) };
    forked.acks[0] = fixture.sign_report(0, &chain[0], status);
    let mut superseded = valid.clone();
    fixture.edit_incarnations(&mut superseded.acks[0].statement, |incarnations| {
        incarnations.push((NodeId(2), Incarnation(1)));
    });
    let replayed = Opening { announcement: fixture.sign_announcement(1, 2), ..valid };
    let too_low = fixture.create_opening(1, &chain[0], [&chain[0], &chain[1], &chain[0]]);
    for (index, opening) in [short, stale, forked, superseded, replayed, too_low].iter().enumerate()
    {
        assert!(decode(opening).is_err(), "opening {index} was accepted");
    }
}

#[test]
fn s5_opening_that_omits_a_reported_branch_is_not_acked() {
    let fixture = Fixture::new();
    let (certified, other) = (fixture.create_chain(1, 1, "a"), fixture.create_chain(1, 2, "b"));
    let opening = fixture.create_opening(1, &other[1], [&other[0], &certified[0], &other[1]]);
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(other.iter().chain([&fixture.sign_opening(&opening, &other[1])]));
    assert_eq!(node.get_member(1).stored_height, Height(3));
    assert_eq!(node.get_acked_tip(1).incarnation, Incarnation(0));
}

#[test]
fn s5_openings_are_exempt_from_the_window() {
    let fixture = Fixture::with_window(1);
    let mut chain = fixture.create_chain(1, 1, "a");
    (1..=3).for_each(|number| chain.push(fixture.open_incarnation(number, chain.last().unwrap())));
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&chain);
    assert_eq!(node.get_acked_tip(1), chain[3].header.tip());
}

/// With a window of 1, the openings alone exceed the two windows that a node otherwise stores.
#[test]
fn s5_certificate_over_stacked_openings_is_within_the_limit_on_headers() {
    let fixture = Fixture::with_window(1);
    let mut chain = fixture.create_chain(1, 1, "a");
    for incarnation in 1..=8 {
        chain.push(fixture.open_incarnation(incarnation, chain.last().unwrap()));
    }
    let expected = Vec::from_iter((1..=9).map(|height| (1, height)));
    let mut node = Node::new(&fixture, 0);
    chain.iter().for_each(|batch| node.receive_batches([batch]));
    node.receive_acks([2, 3], &chain[8]);
    assert_eq!(node.list_delivered(), expected);

    let certificate =
        node.log.load_proof(node.log.list_deliveries().next().unwrap(), &fixture.committee);
    assert_eq!(certificate.headers.len(), chain.len());
    certificate.decode_frame(&fixture).unwrap();
}

#[test]
fn b4_opening_replaces_acked_batches_above_its_parent() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 3, "a");
    let opening = fixture.open_incarnation(1, &chain[0]);
    let child = fixture.draft_child(&opening).add_message(create_message("p", 2, "b")).sign();
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&chain);
    node.receive_batches([&opening]);
    for mut node in node.list_restart_variants() {
        node.receive_batches([&child]);
        assert_eq!(node.get_acked_tip(1), child.header.tip());
        assert!(!node.get_member(1).has_equivocated);
    }
}

#[test]
fn b4_only_a_higher_opening_replaces_an_acked_opening() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let (first, second) =
        (fixture.open_incarnation(1, &chain[0]), fixture.open_incarnation(2, &chain[1]));
    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&chain[0], &first]);
    node.receive_batches([&second, &chain[1]]);
    node.receive_batches([&first]);
    assert_eq!(node.get_acked_tip(1), second.header.tip());
}

#[test]
fn b7_two_openings_of_one_incarnation_are_evidence() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let openings = [0, 1].map(|index| fixture.open_incarnation(1, &chain[index]));
    for order in [[0, 1], [1, 0]] {
        let mut node = Node::new(&fixture, 0);
        node.receive_batches(chain.iter().chain(order.map(|index| &openings[index])));
        assert!(node.get_member(1).has_equivocated);
    }
}
