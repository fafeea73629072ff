//! B1 and B2 at the sender.

use crate::harness::*;

fn list_headers(batches: &[Batch]) -> Vec<&SignedHeader> {
    batches.iter().map(|batch| &batch.header).collect()
}

#[test]
fn b1_first_batch_leaves_only_once_durable() {
    let mut node = Node::new(&Fixture::new(), 0);
    node.sent.clear();
    node.is_disk_stalled = true;
    node.submit_numbers(1, 1..=1, "a");
    // Neither a new connection nor a request gets the batch early.
    node.replica.handle_connected(NodeId(1));
    let request = Fetch::new(FetchKind::Batches, NodeId(0), Height(1), Height(1));
    node.receive_frame(2, &PeerMessage::Fetch(request));
    node.run_for(10 * SECOND);
    assert!(node.sent.is_empty(), "{:?}", node.sent);
    node.resume_disk();
    assert_eq!([None, Some(1), Some(2)].map(|peer| node.list_sent_batches(peer).len()), [1; 3]);
}

#[test]
fn b1_restarted_sender_resends_the_same_batches() {
    for restart in Restart::ALL {
        let mut node = Node::new(&Fixture::new(), 0);
        node.submit_numbers(1, 1..=2, "a");
        node.write_checkpoint();
        node.submit_numbers(1, 3..=3, "a");
        node.restart_replica(restart);
        let (original, resent) = (node.list_sent_batches(None), node.list_sent_batches(Some(3)));
        assert_eq!(resent.len(), 2);
        assert_eq!(list_headers(&resent), list_headers(&original));
    }
}

#[test]
fn b1_sender_signs_one_header_per_height_across_a_planned_stop() {
    let mut node = Node::new(&Fixture::new(), 0);
    node.submit_numbers(1, 1..=2, "a");
    for mut node in node.list_drained_variants() {
        node.submit_messages(2, &[create_message("q", 1, "b")], Cursor::default());
        let batches = node.list_sent_batches(None);
        let [first, second] = list_headers(&batches)[..] else { panic!("{batches:?}") };
        assert_eq!(
            (second.height, second.parent, second.first_sequence),
            (Height(2), first.digest(), Sequence(3))
        );
    }
}

#[test]
fn b1_dependencies_are_what_the_sender_has_delivered() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.receive_certified_batches(&fixture.create_chain(1, 2, "a"));
    node.receive_batches(&fixture.create_chain(2, 1, "uncertified"));
    for mut node in node.list_restart_variants() {
        node.submit_numbers(1, 1..=1, "b");
        assert_eq!(
            node.list_sent_batches(None)[0].header.dependencies.as_slice(),
            [0, 2, 0, 0].map(Height)
        );
    }
}

#[test]
fn b2_sender_stops_at_the_window_in_batches_and_in_bytes() {
    let payload = "x".repeat(60_000);
    for fixture in [Fixture::with_window(2), Fixture::with_byte_window()] {
        let mut node = Node::new(&fixture, 0);
        for number in 1..=3 {
            node.submit_numbers(1, number..=number, &payload);
        }
        let batches = node.list_sent_batches(None);
        assert_eq!(batches.len(), 2);
        node.receive_acks([1, 2], &batches[0]);
        assert_eq!(node.list_sent_batches(None).len(), 3);
    }
}

#[test]
fn b2_large_submission_is_pipelined_in_full_batches() {
    let fixture = Fixture::with_limits(4, 1, Limits { max_batch_messages: 3, ..Limits::default() });
    let mut node = Node::new(&fixture, 0);
    node.submit_numbers(1, 1..=7, "a");
    let batches = node.list_sent_batches(None).into_iter();
    let counts = batches.map(|batch| batch.verify(&fixture.committee).unwrap().messages().count());
    assert_eq!(Vec::from_iter(counts), [3, 3, 1]);
}

#[test]
fn b12_later_batches_wait_for_their_sync_only_above_the_node_count_limit() {
    for (max_unsynced_sending_node_count, expected_count) in [(4, 2), (3, 1)] {
        let settings = Settings { max_unsynced_sending_node_count, ..Settings::default() };
        let mut node = Node::with_settings(&Fixture::new(), 0, settings);
        node.submit_numbers(1, 1..=1, "a");
        node.is_disk_stalled = true;
        node.submit_numbers(1, 2..=2, "a");
        node.run_for(100 * MILLISECOND);
        assert_eq!(node.list_sent_batches(None).len(), expected_count);
    }
}
