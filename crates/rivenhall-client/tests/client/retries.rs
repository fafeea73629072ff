//! What a producer sends, and when and where it sends it again.

use std::time::Duration;

use futures::FutureExt;
use rivenhall_api::{decode_cursor, proto};
use rivenhall_client::RefusalReason::{
    MissingMessage, MissingRequirement, NoQuorum, Overloaded, SequenceGap,
};

use crate::scripted::ScriptedFirm;
use crate::*;

fn format_after(request: &proto::PublishRequest) -> String {
    let cursor = decode_cursor(&request.after).unwrap();
    cursor.entries().map(|id| id.to_string()).collect::<Vec<_>>().join(" ")
}

#[tokio::test]
async fn failed_stream_is_continued_on_another_node_under_the_same_numbers() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [first, second, third] = publish_orders(&producer, [1, 2, 3]).await;
    firm.nodes[0].accept_publish(1..=3).await.send_receipts(1..=1);

    let call = firm.nodes[1].accept_publish(2..=3).await;
    assert_eq!(call.requests[0].messages[0].payload, "order 2");
    assert_eq!(format_after(&call.requests[0]), "0:1");
    call.send_receipts(2..=3);
    for (pending, expected_id) in [(first, "0:1"), (second, "1:2"), (third, "1:3")] {
        assert_eq!(expect_receipt(pending).await.id, parse_id(expected_id));
    }
    let counters = producer.get_counters();
    assert_eq!((counters.retry_count, counters.failover_count), (2, 1));
}

#[tokio::test]
async fn temporary_refusals_are_retried() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    for node in [0, 1, 0] {
        firm.nodes[node].accept_publish(1..=1).await.send_refusal(NoQuorum, 1, 1);
    }
    firm.nodes[1].accept_publish(1..=1).await.send_receipts(1..=1);
    expect_receipt(pending).await;
    let counters = producer.get_counters();
    assert_eq!((counters.temporary_refusal_count, counters.retry_count), (3, 3));
}

#[tokio::test]
async fn node_without_a_quorum_is_left_before_earlier_messages_have_receipts() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [first, _second] = publish_orders(&producer, [1, 2]).await;
    let call = firm.nodes[0].accept_publish(1..=2).await;
    call.send_refusal(NoQuorum, 2, 2);
    firm.nodes[1].accept_publish(1..=2).await.send_receipts(1..=2);
    assert_eq!(expect_receipt(first).await.id, parse_id("1:1"));
}

#[tokio::test]
async fn paused_node_is_left_and_new_producers_avoid_it() {
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[1].status.send_modify(|status| status.ready = true);
    let options = ProducerOptions { failover_timeout: Duration::from_secs(6), ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    let _paused_call = firm.nodes[0].accept_publish(1..=1).await;
    firm.nodes[0].pause().await;
    firm.nodes[1].accept_publish(1..=1).await.send_receipts(1..=1);
    assert_eq!(expect_receipt(pending).await.id, parse_id("1:1"));

    assert_eq!(firm.client.get_status().await.unwrap().node, 1);
    firm.nodes[0].resume();
    let producer = firm.client.create_producer(create_options(2)).unwrap();
    let [pending] = publish_orders(&producer, [2]).await;
    firm.nodes[1].accept_publish(2..=2).await.send_receipts(2..=2);
    assert_eq!(expect_receipt(pending).await.id, parse_id("1:2"));
}

#[tokio::test]
async fn idle_time_does_not_count_towards_the_timeout() {
    let mut firm = ScriptedFirm::start().await;
    let timeout = Duration::from_secs(4);
    let producer =
        firm.client.create_producer(ProducerOptions { timeout, ..create_options(1) }).unwrap();
    let [first] = publish_orders(&producer, [1]).await;
    let mut call = firm.nodes[0].accept_publish(1..=1).await;
    call.send_receipts(1..=1);
    expect_receipt(first).await;

    tokio::time::sleep(timeout).await;
    let [second] = publish_orders(&producer, [2]).await;
    call.read_messages(2..=2).await;
    call.send_receipts(2..=2);
    assert_eq!(expect_receipt(second).await.id, parse_id("0:2"));
}

#[tokio::test]
async fn missing_dependency_is_tried_once_on_each_node() {
    let requirement = "firm-1/orders/9".parse().unwrap();
    for (publication, number, reason, expected_code) in [
        (create_order(1).with_after(parse_id("2:9")), 1, MissingMessage, "MISSING_MESSAGE"),
        (
            create_order(1).with_requirement(requirement),
            1,
            MissingRequirement,
            "MISSING_REQUIREMENT",
        ),
        (create_order(5), 5, SequenceGap, "SEQUENCE_GAP"),
    ] {
        let mut firm = ScriptedFirm::start().await;
        let producer = firm.client.create_producer(create_options(number)).unwrap();
        let pending = producer.publish(publication).await;
        for node in &mut firm.nodes {
            let call = node.accept_publish(number..=number).await;
            assert_eq!(call.requests[0].dependency_timeout_ms, 5_000);
            call.send_refusal(reason, number, 1);
        }
        let failure = expect_refused(pending, expected_code).await;
        assert_contains(&failure, &format!("scripted {reason:?}"));
        assert_eq!(failure.expected_sequence, 1);
    }
}

#[tokio::test]
async fn node_that_is_behind_the_client_is_retried() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [first, second] = publish_orders(&producer, [1, 2]).await;
    let call = firm.nodes[0].accept_publish(1..=2).await;
    call.send_receipts(1..=1);
    expect_receipt(first).await;
    firm.nodes[0].stop().await;
    for reason in [MissingMessage, SequenceGap, MissingMessage] {
        firm.nodes[1].accept_publish(2..=2).await.send_refusal(reason, 2, 1);
    }
    firm.nodes[1].accept_publish(2..=2).await.send_receipts(2..=2);
    assert_eq!(expect_receipt(second).await.id, parse_id("1:2"));
}

#[tokio::test]
async fn explicit_after_does_not_hold_back_earlier_messages() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let cursor = [parse_id("2:5"), parse_id("3:6")].into_iter().collect();
    for publication in [create_order(1), create_order(2).with_after_cursor(&cursor)] {
        drop(producer.publish(publication).await);
    }
    let call = firm.nodes[0].accept_publish(1..=2).await;
    assert_eq!(call.requests.iter().map(format_after).collect::<Vec<_>>(), ["", "2:5 3:6"]);
}

#[tokio::test]
async fn what_the_client_has_read_is_attached_by_default() {
    let mut firm = ScriptedFirm::start().await;
    let cursor = [parse_id("3:4")].into_iter().collect();
    let options = rivenhall_client::SubscribeOptions { cursor, ..Default::default() };
    let mut subscriber = firm.client.subscribe(options).unwrap();
    let subscription = firm.nodes[0].accept_subscribe().await;
    subscription.send_response(subscriptions::create_response(2, &[1, 2], 2));
    run_with_timeout(subscriber.read_message()).await.unwrap();

    let mut open_calls = Vec::new();
    for (attach_observed, expected_after) in [(true, "2:1 3:4"), (false, "")] {
        let options = ProducerOptions { attach_observed, ..create_options(1) };
        let producer = firm.client.create_producer(options).unwrap();
        drop(producer.publish(create_order(1)).await);
        let call = firm.nodes[0].accept_publish(1..=1).await;
        assert_eq!(format_after(&call.requests[0]), expected_after);
        open_calls.push(call);
    }
}

#[tokio::test]
async fn full_window_blocks_publish_until_a_receipt() {
    let mut firm = ScriptedFirm::start().await;
    let options = ProducerOptions { window_bytes: 25_000, ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let publish_bytes = |size_bytes| producer.publish(Publication::new("a", vec![0; size_bytes]));
    drop((publish_bytes(10_000).await, publish_bytes(10_000).await));
    let mut call = firm.nodes[0].accept_publish(1..=2).await;
    assert!(publish_bytes(10_000).now_or_never().is_none());
    assert!(producer.flush().now_or_never().is_none());

    call.send_receipts(1..=2);
    let larger_than_window = run_with_timeout(publish_bytes(30_000)).await;
    assert_eq!(larger_than_window.producer_sequence(), Some(3));
    call.read_messages(3..=3).await;
}

#[tokio::test]
async fn dropped_producer_finishes_its_messages_and_closes_the_stream() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    drop(producer);
    let call = firm.nodes[0].accept_publish(1..=1).await;
    call.send_receipts(1..=1);
    assert_eq!(expect_receipt(pending).await.producer_sequence, 1);
    call.wait_until_closed().await;
}

#[tokio::test]
async fn responses_for_messages_that_are_not_in_flight_are_rejected() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    firm.nodes[0].accept_publish(1..=1).await.send_receipts(1..=2);
    let refuse_all = async {
        loop {
            firm.nodes[1].accept_publish(1..=1).await.send_refusal(Overloaded, 0, 0);
        }
    };
    tokio::select! {
        () = refuse_all => unreachable!(),
        failure = expect_unknown(pending, "INVALID_RESPONSE") => assert_contains(failure, "producer sequence 2"),
    }
}

/// The volume is many times the producer's window and HTTP/2's.
#[tokio::test]
async fn queued_messages_share_requests_under_load() {
    const MESSAGE_COUNT: u64 = 100_000;
    let mut firm = ScriptedFirm::start().await;
    let options = ProducerOptions { window_bytes: 8 << 20, ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let publication = Publication::new("settlement.order", vec![0; 2048]);
    let mut last = producer.publish(publication.clone()).await;
    let call = firm.nodes[0].accept_publish(1..=1).await;
    call.send_receipts(1..=1);
    let server = tokio::spawn(call.certify_all_requests());
    for _ in 1..MESSAGE_COUNT {
        last = producer.publish(publication.clone()).await;
    }
    assert_eq!(expect_receipt(last).await.producer_sequence, MESSAGE_COUNT);
    drop(producer);
    let request_count = run_with_timeout(server).await.unwrap();
    assert!(request_count < MESSAGE_COUNT / 10, "{request_count} requests");
}
