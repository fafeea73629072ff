//! A subscriber's cursor and failover, against scripted nodes.

use std::time::Duration;

use futures::FutureExt;
use rivenhall_api::{decode_cursor, proto};
use rivenhall_client::{Cursor, Error, NodeId, SubscribeOptions, Subscriber};

use crate::scripted::ScriptedFirm;
use crate::*;

pub(crate) fn create_response(
    sender: u32,
    sequences: &[u64],
    last_sequence: u64,
) -> proto::SubscribeResponse {
    let create_message = |&sequence| proto::DeliveredMessage {
        sequence,
        fingerprint: vec![0; 32].into(),
        ..Default::default()
    };
    let messages = sequences.iter().map(create_message).collect();
    let batch = proto::DeliveredBatch {
        sender,
        firm: "firm-1".into(),
        messages,
        last_sequence,
        runs: Vec::new(),
        timestamp_unix_ms: 0,
    };
    proto::SubscribeResponse { batches: vec![batch], waiting_for: None, ready: true }
}

fn parse_cursor(text: &str) -> Cursor {
    text.split_whitespace().map(parse_id).collect()
}

async fn read_id(subscriber: &mut Subscriber) -> String {
    run_with_timeout(subscriber.read_message()).await.unwrap().id().to_string()
}

#[tokio::test]
async fn cursor_covers_only_returned_and_hidden_messages() {
    let mut firm = ScriptedFirm::start().await;
    let mut subscriber = firm.client.subscribe(SubscribeOptions::default()).unwrap();
    let call = firm.nodes[0].accept_subscribe().await;
    assert!(subscriber.read_message().now_or_never().is_none());
    assert!(subscriber.read_batch().now_or_never().is_none());
    call.send_response(create_response(3, &[], 7));
    call.send_response(create_response(2, &[1, 3, 4], 9));

    assert_eq!(read_id(&mut subscriber).await, "2:1");
    assert_eq!(*subscriber.cursor(), parse_cursor("2:1 3:7"));
    let batch = subscriber.read_batch().await.unwrap();
    assert_eq!(batch.iter().map(|message| message.id().sequence.0).collect::<Vec<_>>(), [3, 4]);
    assert_eq!(*subscriber.cursor(), parse_cursor("2:9 3:7"));
}

#[tokio::test]
async fn run_that_contradicts_its_message_count_is_an_invalid_response() {
    // The producer "p", number 1, subject "s", no requirement, and the payload "x".
    const MESSAGE: &[u8] = b"\x01p\x01\0\0\0\0\0\0\0\x01s\0\x01\0\0\0x";
    let mut firm = ScriptedFirm::start().await;
    for (message_count, fingerprint_bytes, expected_error) in [
        (2, 64, None),
        (2, 32, Some("fingerprints")),
        (1, 0, Some("more messages")),
        (u32::MAX, 0, Some("fewer messages")),
    ] {
        let mut subscriber = firm.client.subscribe(SubscribeOptions::default()).unwrap();
        let call = firm.nodes[0].accept_subscribe().await;
        let (encoding, fingerprints) =
            (MESSAGE.repeat(2).into(), vec![7; fingerprint_bytes].into());
        let mut response = create_response(2, &[], 9);
        response.batches[0].runs.push(proto::MessageRun {
            first_sequence: 4,
            message_count,
            encoding,
            fingerprints,
        });
        call.send_response(response);
        let result = run_with_timeout(subscriber.read_batch()).await;
        if let Some(expected) = expected_error {
            assert_contains(result.unwrap_err(), expected);
            continue;
        }
        let last = result.unwrap().remove(1);
        assert_eq!((last.id(), last.producer(), last.subject()), (parse_id("2:5"), "p", "s"));
        assert_eq!((&last.payload()[..], last.fingerprint().0), (&b"x"[..], [7; 32]));
    }
}

/// The server's frames hold several small responses, and the stream's window splits a large one.
#[tokio::test]
async fn responses_are_decoded_wherever_their_frames_end() {
    let mut firm = ScriptedFirm::start().await;
    let mut subscriber = firm.client.subscribe(SubscribeOptions::default()).unwrap();
    let call = firm.nodes[0].accept_subscribe().await;
    let create_payload =
        |sequence: usize| vec![sequence as u8; [0, 9, 40_000, 3 << 20][sequence % 4]];
    for sequence in 1..=40 {
        let mut response = create_response(2, &[sequence as u64], sequence as u64);
        response.batches[0].messages[0].payload = create_payload(sequence).into();
        call.send_response(response);
    }
    // Meanwhile the window closes.
    tokio::time::sleep(Duration::from_millis(200)).await;
    for sequence in 1..=40 {
        let message = run_with_timeout(subscriber.read_message()).await.unwrap();
        assert!(*message.payload() == create_payload(sequence), "{}", message.id());
    }
}

#[tokio::test]
async fn cursor_of_a_message_covers_the_hidden_batches_before_it_in_its_response() {
    let mut firm = ScriptedFirm::start().await;
    let mut subscriber = firm.client.subscribe(SubscribeOptions::default()).unwrap();
    let call = firm.nodes[0].accept_subscribe().await;
    let mut response = create_response(0, &[1], 1);
    for later in [create_response(1, &[], 1), create_response(2, &[1, 2], 3)] {
        response.batches.extend(later.batches);
    }
    call.send_response(response);
    for expected in ["0:1 1:1", "0:1 1:1 2:1", "0:1 1:1 2:3"] {
        read_id(&mut subscriber).await;
        assert_eq!(*subscriber.cursor(), parse_cursor(expected));
    }
}

#[tokio::test]
async fn many_small_responses_are_received_without_a_turn_of_the_application() {
    let mut firm = ScriptedFirm::start().await;
    let _subscriber = firm.client.subscribe(SubscribeOptions::default()).unwrap();
    let call = firm.nodes[0].accept_subscribe().await;
    (1..=50).for_each(|sequence| call.send_response(create_response(2, &[sequence], sequence)));
    drop(call);
    let request = firm.nodes[1].accept_subscribe().await.request;
    assert_eq!(decode_cursor(&request.cursor).unwrap(), parse_cursor("2:50"));
}

#[tokio::test]
async fn failover_continues_after_the_messages_that_are_not_yet_read() {
    let mut firm = ScriptedFirm::start().await;
    let subjects = vec!["settlement.>".parse().unwrap()];
    let mut subscriber =
        firm.client.subscribe(SubscribeOptions { subjects, ..Default::default() }).unwrap();
    firm.nodes[0].accept_subscribe().await.send_response(create_response(2, &[1, 2], 3));

    let call = firm.nodes[1].accept_subscribe().await;
    assert_eq!(decode_cursor(&call.request.cursor).unwrap(), parse_cursor("2:3"));
    assert_eq!(call.request.subject_patterns, ["settlement.>"]);
    call.send_response(create_response(2, &[4], 4));
    for expected_id in ["2:1", "2:2", "2:4"] {
        assert_eq!(read_id(&mut subscriber).await, expected_id);
    }
    assert_eq!((subscriber.node_id(), subscriber.failover_count()), (Some(NodeId(1)), 1));
}

#[tokio::test]
async fn node_that_is_not_ready_or_behind_the_cursor_is_left() {
    for (ready, waiting_for) in [(false, None), (true, Some(parse_id("2:1").into()))] {
        let mut firm = ScriptedFirm::start().await;
        let options = SubscribeOptions {
            cursor: parse_cursor("2:1"),
            failover_timeout: Duration::from_millis(50),
            ..Default::default()
        };
        let mut subscriber = firm.client.subscribe(options).unwrap();
        let degraded_call = firm.nodes[0].accept_subscribe().await;
        degraded_call.send_response(proto::SubscribeResponse {
            batches: vec![],
            waiting_for,
            ready,
        });
        let call = firm.nodes[1].accept_subscribe().await;
        // A cursor that no node has confirmed must not outlive its subscriber.
        assert_eq!(
            firm.client.get_observed_cursor().covers(parse_id("2:1")),
            waiting_for.is_none()
        );
        call.send_response(create_response(2, &[2], 2));
        assert_eq!(read_id(&mut subscriber).await, "2:2");
    }
}

#[tokio::test]
async fn publish_follows_the_starting_cursor_of_an_open_or_closed_subscriber() {
    let mut firm = ScriptedFirm::start().await;
    let cursor = parse_cursor("2:1");
    let options = SubscribeOptions { cursor: cursor.clone(), ..Default::default() };
    let mut subscriber = firm.client.subscribe(options).unwrap();
    let mut unanswered_calls = Vec::new();
    for is_closed in [false, true] {
        let producer = firm.client.create_producer(create_options(1)).unwrap();
        let pending = publish_orders(&producer, [1]).await;
        let call = firm.nodes[0].accept_publish(1..=1).await;
        assert_eq!(decode_cursor(&call.requests[0].after).unwrap(), cursor);
        assert!(!firm.client.get_observed_cursor().includes(&cursor));
        if is_closed {
            call.send_receipts(1..=1);
            producer.flush().await;
            assert!(firm.client.get_observed_cursor().includes(&cursor), "a receipt confirms it");
        }
        unanswered_calls.push((call, pending));
        subscriber.close();
    }
}

#[tokio::test]
async fn subscription_from_the_earliest_message_starts_at_the_node_that_retains_most() {
    let mut firm = ScriptedFirm::start().await;
    for (node, earliest_id) in firm.nodes.iter().zip(["2:9", "2:4"]) {
        let earliest = vec![parse_id(earliest_id).into()];
        let retention = Some(proto::RetentionStatus { earliest, ..Default::default() });
        let delivered = vec![parse_id("2:9").into()];
        node.status.send_modify(|it| (it.retention, it.delivered) = (retention, delivered));
    }
    let options = SubscribeOptions { from_earliest: true, ..Default::default() };
    let _subscriber = firm.client.subscribe(options).unwrap();
    let [first_node, second_node] = &mut firm.nodes;
    tokio::select! {
        _ = first_node.accept_subscribe() => panic!("the subscription skips messages 2:5 to 2:9"),
        call = second_node.accept_subscribe() => assert!(call.request.from_earliest),
    }
}

#[tokio::test]
async fn keepalive_detects_a_paused_node() {
    let mut firm = ScriptedFirm::start().await;
    let mut subscriber = firm.client.subscribe(SubscribeOptions::default()).unwrap();
    let paused_call = firm.nodes[0].accept_subscribe().await;
    paused_call.send_response(create_response(2, &[1], 1));
    assert_eq!(read_id(&mut subscriber).await, "2:1");
    firm.nodes[0].pause().await;
    firm.nodes[1].accept_subscribe().await.send_response(create_response(2, &[2], 2));
    assert_eq!(read_id(&mut subscriber).await, "2:2");
}

#[tokio::test]
async fn repeated_message_is_an_error() {
    let mut firm = ScriptedFirm::start().await;
    let mut subscriber = firm.client.subscribe(SubscribeOptions::default()).unwrap();
    let call = firm.nodes[0].accept_subscribe().await;
    call.send_response(create_response(2, &[1], 1));
    call.send_response(create_response(2, &[1, 2], 2));
    assert_eq!(read_id(&mut subscriber).await, "2:1");
    let error = run_with_timeout(subscriber.read_message()).await.unwrap_err();
    assert_contains(error, "the cursor already covers it");
    assert_eq!(*subscriber.cursor(), parse_cursor("2:1"));
}

#[tokio::test]
async fn subscriber_gives_up_without_any_node() {
    let cluster = Cluster::generate();
    let options = SubscribeOptions { timeout: Duration::from_millis(100), ..Default::default() };
    let mut subscriber = connect_to_firm(&cluster).await.subscribe(options).unwrap();
    for _ in 0..2 {
        let error = run_with_timeout(subscriber.read_batch()).await.unwrap_err();
        assert!(matches!(error, Error::Unavailable(_)), "{error:?}");
        assert_contains(&error, "cannot connect to node 0");
        assert_contains(&error, "cannot connect to node 1");
    }
}

#[tokio::test]
async fn only_a_deletion_before_the_first_read_is_skipped_again() {
    let mut firm = ScriptedFirm::start().await;
    let options = SubscribeOptions { from_earliest: true, ..Default::default() };
    let mut subscriber = firm.client.subscribe(options).unwrap();
    let [first_node, second_node] = &mut firm.nodes;
    let mut accept_call = async || {
        tokio::select! {
            call = first_node.accept_subscribe() => call,
            call = second_node.accept_subscribe() => call,
        }
    };
    for (sequences, last_sequence) in [([].as_slice(), 4), (&[7], 7)] {
        let call = accept_call().await;
        assert!(call.request.from_earliest);
        call.send_response(create_response(2, sequences, last_sequence));
        rivenhall_node::testing::wait_until(async || {
            subscriber.read_message().now_or_never();
            subscriber.cursor().get(NodeId(2)).0 == last_sequence
        })
        .await;
        let mut status = tonic::Status::out_of_range("deleted");
        status.metadata_mut().insert(rivenhall_api::EARLIEST_CURSOR_KEY, "2:9".parse().unwrap());
        call.responses.send(Err(status)).await.unwrap();
    }
    assert!(!accept_call().await.request.from_earliest);
}

#[tokio::test]
async fn subscription_from_the_earliest_message_avoids_a_history_that_no_current_node_continues() {
    let mut firm = ScriptedFirm::start().await;
    let histories = [("2:1", "2:4", false), ("2:7", "2:9", true)];
    for (node, (earliest_id, last_id, current)) in firm.nodes.iter().zip(histories) {
        let earliest = vec![parse_id(earliest_id).into()];
        node.status.send_modify(|status| {
            status.retention = Some(proto::RetentionStatus { earliest, ..Default::default() });
            (status.delivered, status.current) = (vec![parse_id(last_id).into()], current);
        });
    }
    for preferred_node in [0, 1].map(|node| Some(NodeId(node))) {
        let options =
            SubscribeOptions { from_earliest: true, preferred_node, ..Default::default() };
        let _subscriber = firm.client.subscribe(options).unwrap();
        let [stale_node, current_node] = &mut firm.nodes;
        tokio::select! {
            _ = stale_node.accept_subscribe() => panic!("no node has messages 2:5 to 2:7"),
            _ = current_node.accept_subscribe() => {}
        }
    }
}

#[tokio::test]
async fn failed_first_read_moves_the_earliest_start_only_to_a_node_that_retains_as_much() {
    for (sibling_earliest, expected_id) in [(4, "2:2"), (1, "2:3")] {
        let mut firm = ScriptedFirm::start().await;
        for (node, sequence) in firm.nodes.iter().zip([1, sibling_earliest]) {
            let earliest = vec![proto::MessageId { sender: 2, sequence }];
            node.status.send_modify(|status| {
                status.retention = Some(proto::RetentionStatus { earliest, ..Default::default() });
                (status.delivered, status.current) = (vec![parse_id("2:9").into()], true);
            });
        }
        let options = SubscribeOptions { from_earliest: true, ..Default::default() };
        let mut subscriber = firm.client.subscribe(options).unwrap();
        let [first_node, sibling] = &mut firm.nodes;
        drop(first_node.accept_subscribe().await);
        // The first message identifies the node that serves the subscription.
        let (call, sequence) = (sibling.accept_subscribe().await, sibling_earliest + 2);
        call.send_response(create_response(2, &[sequence], sequence));
        let serve_retry = async {
            let call = first_node.accept_subscribe().await;
            call.send_response(create_response(2, &[2], 2));
            call.responses.closed().await;
        };
        tokio::select! {
            id = read_id(&mut subscriber) => assert_eq!(id, expected_id),
            () = serve_retry => panic!("the subscriber has left the node that retains most"),
        }
    }
}
