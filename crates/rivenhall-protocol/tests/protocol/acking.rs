//! B2 and B3 at a receiver: which batches it acks, and when.

use std::time::Duration;

use crate::harness::*;

#[test]
fn b2_acks_stop_at_the_window_in_batches_and_in_bytes() {
    for fixture in [Fixture::with_window(2), Fixture::with_byte_window()] {
        let chain = fixture.create_chain(1, 4, &"x".repeat(60_000));
        let mut node = Node::new(&fixture, 0);
        node.receive_batches(&chain);
        for mut node in node.list_restart_variants() {
            assert_eq!(node.get_acked_tip(1), chain[1].header.tip());
            node.receive_acks([1, 2], &chain[0]);
            assert_eq!(node.get_acked_tip(1), chain[2].header.tip());
        }
    }
}

#[test]
fn b3_ack_leaves_only_once_batch_and_decision_are_durable() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.is_disk_stalled = true;
    node.receive_batches(&fixture.create_chain(1, 1, "a"));
    let replica = &mut node.replica;
    let records: Vec<_> = std::iter::from_fn(|| replica.poll_record()).collect();
    assert!(matches!(records[..], [(_, Record::Batch(_)), (_, Record::Ack(_))]), "{records:?}");
    for (index, _) in records {
        assert!(replica.poll_output().is_none());
        replica.handle_durable(index);
    }
    let Some(Output::Broadcast(Outgoing::Message(PeerMessage::Ack(ack)))) = replica.poll_output()
    else {
        panic!("expected an ack");
    };
    assert_eq!(ack.get_tip(NodeId(1)).height, Height(1));
}

#[test]
fn b3_ack_waits_until_dependencies_are_delivered() {
    let fixture = Fixture::new();
    let dependency = fixture.draft_first(2).sign();
    let batch = fixture.draft_first(1).set_dependency(2, 1).sign();
    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&batch, &dependency]);
    assert_eq!([1, 2].map(|chain| node.get_acked_tip(chain).height.0), [0, 1]);
    node.receive_acks([2, 3], &dependency);
    assert_eq!(node.get_acked_tip(1), batch.header.tip());
}

#[test]
fn b3_batch_must_extend_the_acked_tip() {
    let fixture = Fixture::new();
    let (branch, other_branch) = (fixture.create_chain(1, 3, "a"), fixture.create_chain(1, 2, "b"));
    for unlinked in [&branch[2], &other_branch[1]] {
        let mut node = Node::new(&fixture, 0);
        node.receive_batches([&branch[0], unlinked]);
        assert_eq!(node.get_acked_tip(1), branch[0].header.tip());
    }
}

#[test]
fn b3_batch_must_be_consistent_with_its_parent() {
    let fixture = Fixture::new();
    let parent =
        fixture.draft_first(1).set_dependency(2, 1).add_message(create_message("p", 1, "a")).sign();
    let mut node = Node::new(&fixture, 0);
    node.receive_certified_batches(&fixture.create_chain(2, 1, "a"));
    let receive_child = |edit: fn(&mut HeaderFields)| {
        let mut node = node.clone();
        node.receive_batches([&parent, &fixture.draft_child(&parent).edit_header(edit).sign()]);
        (node.get_acked_tip(1).height.0, node.get_member(1).fault_count)
    };
    assert_eq!(receive_child(|_| {}), (2, 0));
    assert_eq!(receive_child(|fields| fields.first_sequence.0 += 1), (1, 1));
    assert_eq!(receive_child(|fields| fields.first_sequence.0 -= 1), (1, 1));
    assert_eq!(receive_child(|fields| fields.dependencies[NodeId(2)] = Height(0)), (1, 1));
    assert_eq!(receive_child(|fields| fields.height = Height(3)).0, 1);
    // A higher incarnation needs the proof of a recovery.
    assert_eq!(receive_child(|fields| fields.incarnation = Incarnation(1)).0, 1);
}

#[test]
fn b3_signed_header_must_be_valid_and_describe_its_body() {
    let fixture = Fixture::new();
    let batch = fixture.create_chain(1, 1, "a").remove(0);
    let assert_rejected = |edit: fn(&mut HeaderFields), expected: PeerFault| {
        let mut fields = HeaderFields::clone(&batch.header);
        edit(&mut fields);
        let header = SignedHeader::new(fields, &fixture.committee, &create_key(1));
        assert_eq!(Batch { header, ..batch.clone() }.decode_frame(&fixture).unwrap_err(), expected);
    };
    use PeerFault::{Body, Header, Signature, UnknownNode};
    assert_rejected(|fields| fields.sender = NodeId(2), Signature(NodeId(2)));
    assert_rejected(|fields| fields.sender = NodeId(4), UnknownNode(NodeId(4)));
    assert_rejected(
        |fields| fields.dependencies = Position::zeroed(1),
        Header("wrong dependency count"),
    );
    assert_rejected(
        |fields| fields.dependencies[NodeId(1)] = Height(1),
        Header("it depends on itself"),
    );
    assert_rejected(|fields| fields.height = Height(0), Header("it depends on itself"));
    assert_rejected(|fields| fields.first_sequence.0 = 0, Header("first_sequence out of range"));
    assert_rejected(
        |fields| fields.first_sequence.0 = u64::MAX,
        Header("first_sequence out of range"),
    );
    assert_rejected(|fields| fields.message_count = u32::MAX, Header("too many messages"));
    assert_rejected(|fields| fields.body_bytes = u32::MAX, Header("the body is too large"));
    assert_rejected(|fields| fields.body_bytes -= 1, Body("its size differs from body_bytes"));
    assert_rejected(|fields| fields.message_count = 0, PeerFault::Opening("wrong body_digest"));
    assert_rejected(|fields| fields.message_count = 2, Body("a message does not decode"));
    assert_rejected(
        |fields| fields.body_digest.0[0] ^= 1,
        Body("its digest differs from body_digest"),
    );
}

#[test]
fn b3_every_message_must_be_valid() {
    let fixture = Fixture::with_byte_window();
    let (valid, large_payload) = (create_message("p", 1, "a"), [0; 60_001]);
    let repeat_requirement =
        |text: &str, count| vec![text.parse::<Requirement>().unwrap(); count].into();
    for (message, expected_parameter) in [
        (Message { payload: &large_payload, ..valid.clone() }, "payload size"),
        (Message { subject: "orders.*", ..valid.clone() }, "subject"),
        (Message { producer: "a/b", ..valid.clone() }, "producer name"),
        (Message { producer_sequence: 0, ..valid.clone() }, "producer sequence"),
        (Message { producer_sequence: u64::MAX, ..valid.clone() }, "producer sequence"),
        (
            Message { requires: repeat_requirement("unknown/p/1", 1), ..valid.clone() },
            "requires entry",
        ),
        (
            Message {
                requires: repeat_requirement("firm-0/p/1", MAX_REQUIREMENTS + 1),
                ..valid.clone()
            },
            "requires count",
        ),
    ] {
        let result = fixture.draft_first(1).add_message(message).sign().decode_frame(&fixture);
        let Err(PeerFault::Message(error)) = result else { panic!("{result:?}") };
        assert_eq!(error.parameter, expected_parameter);
    }
}

#[test]
fn b3_ack_counter_rises_across_restarts() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(1, 2, "a");
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&chain[..1]);
    for mut node in node.list_restart_variants() {
        node.receive_batches(&chain[1..]);
        let acks = node.list_sent_acks();
        assert!(
            acks.is_sorted_by(|earlier, later| earlier.statement.counter < later.statement.counter)
        );
        assert_eq!(node.get_acked_tip(1), chain[1].header.tip());
    }
}

#[test]
fn b3_batch_completes_after_more_than_f_nodes_crash_before_acking() {
    for is_batch_durable in [false, true] {
        let mut cluster = Cluster::new(&Fixture::new());
        cluster.nodes[2..].iter_mut().for_each(|node| node.is_disk_stalled = !is_batch_durable);
        cluster.nodes[0].submit_numbers(1, 1..=1, "a");
        cluster.run_with_links(10 * MILLISECOND, |source, _| source < 2);
        assert_eq!(cluster.list_sequences(0)[..2], [0, 0]);
        cluster.nodes[2..].iter_mut().for_each(|node| node.restart_replica(Restart::Replay));
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.list_sequences(0), [1; 4]);
    }
}

#[test]
fn full_disk_suspends_acks_until_there_is_space() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.replica.handle_disk_full(true);
    node.receive_batches(&fixture.create_chain(1, 1, "a"));
    assert_eq!(node.get_member(1).stored_height, Height(0));
    node.replica.handle_disk_full(false);
    node.run_for(10 * MILLISECOND);
    assert_eq!(node.get_acked_tip(1).height, Height(1));
}

#[test]
fn r4_requirements_count_against_the_pending_limit_by_their_memory() {
    // The window on disk is eight times `window_bytes`.
    let fixture = Fixture::with_agreed_budget(1 << 30);
    let requires: Vec<Requirement> =
        (0..64).map(|index| format!("firm-2/p{index}/1").parse().unwrap()).collect();
    let mut batches = Vec::new();
    for number in 1..=20 {
        let mut message = create_message("p", number, "a");
        message.requires = requires.as_slice().into();
        let draft =
            batches.last().map_or(fixture.draft_first(1), |parent| fixture.draft_child(parent));
        batches.push(draft.add_message(message).sign());
    }
    let window_bytes = fixture.committee.limits().window_bytes;
    assert!(batches.iter().map(|batch| batch.body.len()).sum::<usize>() < window_bytes);
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&batches);
    let stored_count = node.get_member(1).stored_height.0 as usize;
    assert!((1..=2 * window_bytes / (64 << 10) + 1).contains(&stored_count), "{stored_count}");
}

#[test]
fn b2_agreed_budget_enlarges_the_window_for_payloads_and_not_for_producers() {
    let count_acked = |budget_bytes, producer_count| {
        let (fixture, mut batches) = (Fixture::with_agreed_budget(budget_bytes), Vec::new());
        let names = Vec::from_iter((0..producer_count).map(|index| format!("p{index}")));
        let payload = "x".repeat(50_000 / producer_count);
        for number in 1..=30 {
            let draft = batches.last().map_or(fixture.draft_first(1), |it| fixture.draft_child(it));
            let messages = names.iter().map(|name| create_message(name, number, &payload));
            batches.push(messages.fold(draft, |draft, it| draft.add_message(it)).sign());
        }
        let mut node = Node::new(&fixture, 0);
        node.receive_batches(&batches);
        node.get_acked_tip(1).height.0
    };
    // 15/32 of the second budget is 491,520 bytes. The third is limited by eight times `window_bytes`.
    assert_eq!([0, 1 << 20, 1 << 30].map(|budget_bytes| count_acked(budget_bytes, 1)), [2, 9, 23]);
    // Each batch but the first also requires each producer's previous number.
    assert_eq!(count_acked(1 << 30, 40), 3);
}

#[test]
fn r4_batch_that_outweighs_the_reorder_buffer_is_stored() {
    let fixture = Fixture::new();
    let requires: Vec<Requirement> = vec!["firm-2/q/1".parse().unwrap(); 64];
    let draft = (1..=600).fold(fixture.draft_first(1), |draft, number| {
        draft.add_message(Message {
            requires: requires.as_slice().into(),
            ..create_message("p", number, "a")
        })
    });
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&[draft.sign()]);
    assert_eq!(node.get_member(1).stored_height, Height(1));
}

#[test]
fn late_timeouts_stretch_the_ack_interval() {
    let fixture = Fixture::new();
    let batches = fixture.create_chain(1, 2, "a");
    for (lateness_ms, expected_height) in [(0, 2), (100, 1)] {
        let mut node = Node::new(&fixture, 0);
        for _ in 0..20 {
            // A change of connections schedules a repair scan, and so an early timeout.
            node.replica.handle_connected(NodeId(1));
            node.advance_replica();
            node.now = node.replica.poll_timeout() + Duration::from_millis(lateness_ms);
            node.advance_replica();
        }
        node.run_for(Duration::from_millis(10));
        batches.iter().for_each(|batch| node.handle_frame(1, batch));
        node.run_for(Duration::from_micros(700));
        assert_eq!(node.get_acked_tip(1).height, Height(expected_height));
    }
}

#[test]
fn commit_is_deferred_only_under_sustained_load_and_while_no_output_waits() {
    let fixture = Fixture::new();
    let batches = fixture.create_chain(1, 20, "a");
    let handle_batch = |node: &mut Node, batch: &Batch| {
        node.replica.handle_message(node.now, NodeId(1), batch.decode_frame(&fixture).unwrap());
        node.replica.get_commit_interval()
    };
    let mut node = Node::new(&fixture, 0);
    assert_eq!(handle_batch(&mut node, &batches[0]), Some(Duration::ZERO));
    batches[1..19].iter().for_each(|batch| node.receive_batches([batch]));
    assert_eq!(node.replica.get_commit_interval(), None);
    assert_eq!(handle_batch(&mut node, &batches[19]), Some(Duration::from_millis(2)));
    node.replica.advance(node.now + Duration::from_millis(4));
    assert_eq!(node.replica.get_commit_interval(), Some(Duration::ZERO));
}
