//! D2 to D5 at a receiver. Nodes 3, 4 and 5 form `firm-1`, and node 0 observes them.

use std::ops::RangeInclusive;
use std::slice::from_ref;

use crate::harness::*;
use crate::tokens::create_token;

fn create_observer() -> (Fixture, Node) {
    let fixture = Fixture::with_firms(7, 3);
    let node = Node::new(&fixture, 0);
    (fixture, node)
}

fn create_legacy_observer() -> (Fixture, Node) {
    let fixture = Fixture::with_firms(7, 3).into_legacy();
    let node = Node::new(&fixture, 0);
    (fixture, node)
}

fn create_first_batch(fixture: &Fixture, sender: u16, numbers: RangeInclusive<u64>) -> Batch {
    numbers
        .fold(fixture.draft_first(sender), |draft, number| {
            draft.add_message(create_message("p", number, "a"))
        })
        .sign()
}

fn create_cancellation(requirement: &str) -> Message<'static> {
    Message {
        requires: vec![requirement.parse().unwrap()].into(),
        ..create_message("q", 1, "cancel")
    }
}

/// The duplicate runs of the last delivery, each as its first sequence, original and count.
fn list_duplicates(node: &Node) -> Vec<(u64, String, u32)> {
    let runs = node.log.list_deliveries().last().unwrap().duplicates.iter();
    runs.map(|run| (run.first_sequence.0, run.original.to_string(), run.count)).collect()
}

pub(crate) fn is_acked(node: &Node, batch: &Batch) -> bool {
    let mut node = node.clone();
    node.receive_batches([batch]);
    node.get_acked_tip(batch.header.sender.index()) == batch.header.tip()
}

#[test]
fn d2_number_reused_within_a_batch_is_malformed() {
    let fixture = Fixture::new();
    for reused_number in [1, 2] {
        let messages = [("p", 1), ("p", 2), ("q", 1), ("p", reused_number)];
        let draft =
            messages.into_iter().fold(fixture.draft_first(1), |draft, (producer, number)| {
                draft.add_message(create_message(producer, number, "a"))
            });
        assert_eq!(
            draft.sign().decode_frame(&fixture).unwrap_err(),
            PeerFault::Body("a producer sequence is reused")
        );
    }
}

#[test]
fn d2_number_reused_within_a_chain_is_not_acked() {
    // Node 6 is the only node of its firm.
    for (sender, is_delivered) in [(3, false), (3, true), (6, false), (6, true)] {
        let (fixture, mut node) = create_observer();
        let first = create_first_batch(&fixture, sender, 1..=2);
        node.receive_batches([&first]);
        if is_delivered {
            node.receive_certificate(from_ref(&first));
        }
        let children = [1, 2, 3].map(|number| {
            fixture.draft_child(&first).add_message(create_message("p", number, "a")).sign()
        });
        for node in node.list_restart_variants() {
            assert_eq!(
                children.each_ref().map(|child| is_acked(&node, child)),
                [false, false, true]
            );
        }
    }
}

#[test]
fn o2_recipient_of_a_token_reuses_no_number_of_its_firm() {
    let (fixture, mut node) = create_observer();
    let first = create_first_batch(&fixture, 3, 1..=2);
    let producer = fixture.draft_child(&first).sign_transfer(create_token("p"), 4);
    let namespace = fixture.draft_child(&producer).sign_transfer(Token::FirmNamespace, 5);
    node.receive_certified_batches(&[first, producer, namespace]);
    for node in node.list_restart_variants() {
        for (sender, number, expected) in [(4, 2, false), (4, 3, true), (5, 1, false), (6, 1, true)]
        {
            let draft = fixture.draft_first(sender).set_dependency(3, 3);
            let batch = draft.add_message(create_message("p", number, "a")).sign();
            assert_eq!(is_acked(&node, &batch), expected, "node {sender}, number {number}");
        }
    }
}

#[test]
fn d3_concurrent_equal_messages_are_linked_in_every_delivery_order() {
    let (fixture, node) = create_legacy_observer();
    let batches = [(3, 3), (4, 2), (5, 1)]
        .map(|(sender, count)| create_first_batch(&fixture, sender, 1..=count));
    let expected = Vec::from_iter(
        (1..=3).map(|number| create_message("p", number, "a").compute_fingerprint("firm-1")),
    );
    for (order, expected_links) in [
        ([0, 1, 2], [("3:1", 1), ("4:1", 1)]),
        ([2, 1, 0], [("4:1", 2), ("5:1", 1)]),
        ([2, 0, 1], [("3:1", 2), ("5:1", 1)]),
    ] {
        let mut node = node.clone();
        node.receive_certified_batches(from_ref(&batches[order[0]]));
        for mut node in node.list_restart_variants() {
            order[1..]
                .iter()
                .for_each(|&index| node.receive_certified_batches(from_ref(&batches[index])));
            assert_eq!(
                list_duplicates(&node),
                expected_links.map(|(id, count)| (1, id.to_owned(), count))
            );
            assert_eq!(node.log.list_shown_fingerprints(), expected);
        }
    }
}

#[test]
fn d3_links_follow_interleaved_messages() {
    let (fixture, mut node) = create_legacy_observer();
    node.receive_certified_batches(&fixture.create_chain(3, 4, "a"));
    let messages = [("q", 1, "a"), ("p", 1, "a"), ("p", 2, "a"), ("p", 3, "other"), ("p", 4, "a")];
    let draft =
        messages.into_iter().fold(fixture.draft_first(4), |draft, (producer, number, payload)| {
            draft.add_message(create_message(producer, number, payload))
        });
    node.receive_certified_batches(&[draft.sign()]);
    assert_eq!(list_duplicates(&node), [(2, "3:1".into(), 2), (5, "3:4".into(), 1)]);
}

#[test]
fn d3_different_contents_under_one_number_are_both_shown_and_reported() {
    let original = create_message("p", 1, "a");
    for conflicting in [
        Message { payload: b"other", ..original.clone() },
        Message { subject: "other", ..original.clone() },
        Message { requires: create_cancellation("firm-1/p/1").requires, ..original },
    ] {
        let (fixture, mut node) = create_legacy_observer();
        node.receive_certified_batches(&fixture.create_chain(3, 1, "a"));
        node.receive_certified_batches(&[fixture.draft_first(4).add_message(conflicting).sign()]);
        assert_eq!(node.log.list_shown_fingerprints().len(), 2);
        assert_eq!(node.get_member(4).conflict_count, 1);
    }
}

#[test]
fn d3_message_of_another_firm_or_in_the_causal_future_is_no_duplicate() {
    for (sender, dependency) in [(6, 0), (4, 1)] {
        let (fixture, mut node) = create_legacy_observer();
        node.receive_certified_batches(&fixture.create_chain(3, 1, "a"));
        let draft = fixture.draft_first(sender).set_dependency(3, dependency);
        node.receive_certified_batches(&[draft.add_message(create_message("p", 1, "a")).sign()]);
        assert_eq!(node.log.list_shown_fingerprints().len(), 2);
    }
}

#[test]
fn d3_copy_that_is_delivered_after_the_ack_is_linked_too() {
    let (fixture, mut node) = create_legacy_observer();
    let (originals, copy) =
        (fixture.create_chain(3, 3, "a"), create_first_batch(&fixture, 4, 1..=3));
    node.receive_certified_batches(&originals[..1]);
    node.receive_batches([&copy]);
    assert_eq!(node.get_acked_tip(4), copy.header.tip());
    node.receive_certified_batches(&originals[1..]);
    node.receive_certificate(from_ref(&copy));
    assert_eq!(list_duplicates(&node), [(1, "3:1".into(), 1), (2, "3:2".into(), 2)]);
}

#[test]
fn d5_unnamed_producer_skips_no_number() {
    let (fixture, mut node) = create_observer();
    let name = ProducerName::new_unnamed(1, [0; 16]);
    let create_numbered = |number| create_message(name.as_str(), number, "a");
    let first = fixture.draft_first(3).add_message(create_numbered(1)).sign();
    node.receive_certified_batches(from_ref(&first));
    let children = [2, 3].map(|it| fixture.draft_child(&first).add_message(create_numbered(it)));
    assert_eq!(children.map(|child| is_acked(&node, &child.sign())), [true, false]);
}

#[test]
fn d5_requirement_is_met_first_even_if_the_sender_omits_the_dependency() {
    for (sender, message) in
        [(6, create_cancellation("firm-1/p/2")), (4, create_message("p", 3, "successor"))]
    {
        let (fixture, mut node) = create_observer();
        let orders = fixture.create_chain(3, 2, "a");
        let batch = fixture.draft_first(sender).add_message(message).sign();
        node.receive_batches(orders.iter().chain([&batch]));
        node.receive_certificate(&orders[..1]);
        for mut node in node.list_restart_variants() {
            assert!(!is_acked(&node, &batch));
            let mut certified = node.clone();
            node.receive_certificate(&orders);
            // O2: the sibling lacks the token too.
            assert_eq!(is_acked(&node, &batch), sender == 6);

            certified.receive_certificate(from_ref(&batch));
            certified.receive_certificate(&orders);
            assert_eq!(certified.list_delivered(), [(3, 1), (3, 2), (sender, 1)]);
        }
    }
}

#[test]
fn d5_redelivery_meets_a_requirement_first_even_if_the_sender_omits_the_dependency() {
    let (fixture, mut node) = create_observer();
    let orders = fixture.create_chain(6, 3, "a");
    let batch = fixture.draft_first(3).add_message(create_cancellation("firm-2/p/2")).sign();
    node.receive_certified_batches(&orders);
    node.receive_certified_batches(from_ref(&batch));
    let start = Position::zeroed(fixture.committee.size());
    let mut redelivery = Redelivery::new(fixture.committee.clone(), start);
    node.log.list_deliveries().for_each(|it| redelivery.push_batch(&node.log.get_batch(it.batch)));
    let deliveries = redelivery.create_deliveries(node.id, &node.log).unwrap().unwrap();
    let ids = Vec::from_iter(deliveries.iter().map(|it| (it.chain.0, it.height.0)));
    assert_eq!(ids, [(6, 1), (6, 2), (3, 1), (6, 3)]);
}

#[test]
fn d5_only_earlier_messages_of_the_same_firm_meet_a_requirement_within_a_chain() {
    let (fixture, mut node) = create_observer();
    let (order, cancellation) = (create_message("p", 1, "a"), create_cancellation("firm-1/p/1"));
    let create_batch = |first: &Message, second: &Message| {
        fixture.draft_first(3).add_message(first.clone()).add_message(second.clone()).sign()
    };
    assert!(is_acked(&node, &create_batch(&order, &cancellation)));
    assert!(!is_acked(&node, &create_batch(&cancellation, &order)));
    assert!(!is_acked(&node, &create_batch(&order, &create_cancellation("firm-2/p/1"))));
    assert!(!is_acked(&node, &create_batch(&order, &create_message("p", 3, "gap"))));

    let parent = create_first_batch(&fixture, 3, 1..=1);
    node.receive_batches([&parent]);
    let children = ["firm-1/p/1", "firm-1/p/2", "firm-2/p/1"]
        .map(|text| fixture.draft_child(&parent).add_message(create_cancellation(text)).sign());
    assert_eq!(children.map(|child| is_acked(&node, &child)), [true, false, false]);
}

#[test]
fn d5_messages_of_an_abandoned_branch_meet_no_requirement() {
    let (fixture, mut node) = create_observer();
    node.receive_batches(&fixture.create_chain(3, 1, "a"));
    node.receive_certified_batches(&[fixture
        .draft_first(3)
        .add_message(create_cancellation("firm-1/p/1"))
        .sign()]);
    node.receive_certified_batches(&fixture.create_chain(4, 1, "a"));
    assert_eq!(node.list_delivered(), [(4, 1), (3, 1)]);
}
