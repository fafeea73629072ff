//! Which of the three outcomes a message gets, and what the producer does afterwards.

use std::time::Duration;

use futures::FutureExt;
use rivenhall_client::RefusalReason::{
    InvalidInput, MissingRequirement, NoQuorum, ProducerExpired, SequenceConflict, TooOldToCompare,
};
use rivenhall_client::{NodeId, ProducerOptions, Publication};

use crate::scripted::ScriptedFirm;
use crate::*;

#[tokio::test]
async fn refusal_fails_later_messages_and_not_earlier_ones() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [first, second, third] = publish_orders(&producer, [1, 2, 3]).await;
    let call = firm.nodes[0].accept_publish(1..=3).await;
    call.send_refusal(SequenceConflict, 2, 9);
    call.send_receipts(1..=1);

    assert_eq!(expect_receipt(first).await.producer_sequence, 1);
    assert_eq!(expect_refused(second, "SEQUENCE_CONFLICT").await.expected_sequence, 9);
    let [fourth] = publish_orders(&producer, [4]).await;
    assert_eq!(fourth.producer_sequence(), None);
    for pending in [third, fourth] {
        let failure = expect_refused(pending, "EARLIER_FAILURE").await;
        assert_eq!(failure.reason.root_cause().code(), "SEQUENCE_CONFLICT");
        assert_eq!(failure.expected_sequence, 9);
    }
    let counters = producer.get_counters();
    assert_eq!((counters.certified_count, counters.refused_count), (1, 3));
}

#[tokio::test]
async fn invalid_message_stops_the_producer_and_consumes_no_number() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    for (publication, expected_text) in [
        (Publication::new("orders..new", ""), "invalid subject"),
        (Publication::new("orders", vec![0; (1 << 20) + 1]), "invalid payload size"),
        (create_order(1).with_after(parse_id("4:1")), "invalid message ID"),
        (create_order(1).with_requirement("firm-9/a/1".parse().unwrap()), "no such firm"),
    ] {
        let invalid = producer.publish(publication).await;
        let [later] = publish_orders(&producer, [2]).await;
        assert_contains(expect_refused(invalid, "INVALID_INPUT").await, expected_text);
        assert_eq!(expect_refused(later, "EARLIER_FAILURE").await.expected_sequence, 1);
        assert!(producer.is_stopped());
        assert_eq!(producer.resume().await, 1);
    }
    let [valid] = publish_orders(&producer, [1]).await;
    let call = firm.nodes[0].accept_publish(1..=1).await;
    assert_eq!(call.requests[0].messages[0].payload, "order 1");
    call.send_receipts(1..=1);
    expect_receipt(valid).await;
}

#[tokio::test]
async fn unknown_attempt_outlasts_a_refusal_and_reserves_its_number() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [first] = publish_orders(&producer, [1]).await;
    drop(firm.nodes[0].accept_publish(1..=1).await);
    let mut call = firm.nodes[1].accept_publish(1..=1).await;
    let [second] = publish_orders(&producer, [2]).await;
    call.read_messages(2..=2).await;
    call.send_refusal(InvalidInput, 1, 2);
    assert_eq!(expect_unknown(first, "INVALID_INPUT").await.expected_sequence, 1);
    expect_refused(second, "EARLIER_FAILURE").await;

    assert_eq!(producer.resume().await, 1);
    expect_refused(producer.publish(create_order(2)).await, "SEQUENCE_RESERVED").await;

    assert_eq!(producer.resume().await, 1);
    let [first] = publish_orders(&producer, [1]).await;
    firm.nodes[1].accept_publish(1..=1).await.send_refusal(InvalidInput, 1, 2);
    expect_unknown(first, "INVALID_INPUT").await;

    assert_eq!(producer.resume().await, 1);
    let [first, other] = publish_orders(&producer, [1, 7]).await;
    firm.nodes[1].accept_publish(1..=2).await.send_receipts(1..=2);
    assert_eq!(expect_receipt(first).await.producer_sequence, 1);
    assert_eq!(expect_receipt(other).await.producer_sequence, 2);
}

#[tokio::test]
async fn o8_conflict_ends_an_unknown_attempt() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [first] = publish_orders(&producer, [1]).await;
    drop(firm.nodes[0].accept_publish(1..=1).await);
    firm.nodes[1].accept_publish(1..=1).await.send_refusal(SequenceConflict, 1, 2);
    assert_eq!(expect_refused(first, "SEQUENCE_CONFLICT").await.expected_sequence, 2);
}

#[tokio::test]
async fn expired_name_is_replaced_only_if_nothing_can_be_delivered_under_it() {
    let mut firm = ScriptedFirm::start().await;
    let options = ProducerOptions { name: None, ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let [first] = publish_orders(&producer, [1]).await;
    firm.nodes[0].accept_publish(1..=1).await.send_refusal(ProducerExpired, 1, 1);
    let call = firm.nodes[1].accept_publish(1..=1).await;
    assert_eq!(call.requests[0].producer, producer.name().as_str());
    assert_eq!(producer.name().created_unix_ms(), Some(crate::scripted::EXPIRY_UNIX_MS));

    drop(call);
    firm.nodes[0].accept_publish(1..=1).await.send_refusal(ProducerExpired, 1, 1);
    firm.nodes[1].accept_publish(1..=1).await.send_refusal(ProducerExpired, 1, 1);
    expect_unknown(first, "PRODUCER_EXPIRED").await;
}

#[tokio::test]
async fn unnamed_producer_resumes_under_a_new_name() {
    let mut firm = ScriptedFirm::start().await;
    let options = ProducerOptions { name: None, ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let old_name = producer.name();
    let [first] = publish_orders(&producer, [1]).await;
    firm.nodes[0].accept_publish(1..=1).await.send_refusal(SequenceConflict, 1, 2);
    expect_refused(first, "SEQUENCE_CONFLICT").await;

    let mut names = vec![old_name.to_string()];
    let mut open_calls = Vec::new();
    for number in [2, 3] {
        assert_eq!(producer.resume().await, 1);
        let [pending] = publish_orders(&producer, [number]).await;
        let call = firm.nodes[0].accept_publish(1..=1).await;
        assert!(!names.contains(&call.requests[0].producer));
        names.push(call.requests[0].producer.clone());
        call.send_receipts(1..=1);
        open_calls.push(call);
        expect_receipt(pending).await;
        expect_refused(producer.publish(Publication::new("", "")).await, "INVALID_INPUT").await;
    }
}

#[tokio::test]
async fn timeout_is_unknown_only_for_numbers_that_may_be_in_use() {
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[1].stop().await;
    let options = ProducerOptions { timeout: Duration::from_secs(5), ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let [first, second] = publish_orders(&producer, [1, 2]).await;
    let call = firm.nodes[0].accept_publish(1..=2).await;
    // The next number is 2, so an earlier process has used number 1.
    call.send_refusal(NoQuorum, 1, 2);
    call.wait_until_closed().await;
    firm.nodes[0].stop().await;

    assert_contains(expect_unknown(first, "TIMEOUT").await, "NO_QUORUM from node 0");
    assert_contains(expect_refused(second, "EARLIER_FAILURE").await, "NO_QUORUM from node 0");
}

#[tokio::test]
async fn conflict_after_a_temporary_refusal_of_a_used_number_is_refused() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    let first_call = firm.nodes[0].accept_publish(1..=1).await;
    first_call.send_refusal(NoQuorum, 1, 4);
    firm.nodes[1].accept_publish(1..=1).await.send_refusal(SequenceConflict, 1, 4);
    assert_eq!(expect_refused(pending, "SEQUENCE_CONFLICT").await.expected_sequence, 4);
}

#[tokio::test]
async fn message_that_reached_no_node_is_refused() {
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[0].pause().await;
    firm.nodes[1].stop().await;
    let options = ProducerOptions { timeout: Duration::from_millis(200), ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let failure = expect_refused(producer.publish(create_order(1)).await, "TIMEOUT").await;
    assert_contains(&failure, "did not respond");
    assert_contains(&failure, "cannot connect to node 1");
}

#[tokio::test]
async fn message_without_a_response_is_unknown() {
    let mut firm = ScriptedFirm::start().await;
    let options = ProducerOptions { timeout: Duration::from_secs(5), ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let [first, second] = publish_orders(&producer, [1, 2]).await;
    let call = firm.nodes[0].accept_publish(1..=2).await;
    call.send_refusal(MissingRequirement, 2, 2);
    assert_contains(expect_unknown(first, "TIMEOUT").await, "did not respond");
    expect_refused(second, "EARLIER_FAILURE").await;
}

#[test]
fn runtime_shutdown_resolves_every_message() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (producer, sent, unsent, _firm, _call) = runtime.block_on(async {
        let mut firm = ScriptedFirm::start().await;
        let producer = firm.client.create_producer(create_options(1)).unwrap();
        let [sent] = publish_orders(&producer, [1]).await;
        let call = firm.nodes[0].accept_publish(1..=1).await;
        let [unsent] = publish_orders(&producer, [2]).await;
        (producer, sent, unsent, firm, call)
    });
    drop(runtime);
    assert!(matches!(sent.now_or_never(), Some(Outcome::Unknown(_))));
    assert!(matches!(unsent.now_or_never(), Some(Outcome::Refused(_))));
    producer.resume().now_or_never().unwrap();
    let repeated = producer.publish(create_order(1)).now_or_never().unwrap();
    assert!(matches!(repeated.now_or_never(), Some(Outcome::Unknown(_))));
    let late = producer.publish(create_order(2)).now_or_never().unwrap();
    assert!(matches!(late.now_or_never(), Some(Outcome::Refused(_))));
}

#[tokio::test]
async fn invalid_options_are_named() {
    let client = connect_to_firm(&Cluster::generate()).await;
    let default = ProducerOptions::default;
    for (options, parameter) in [
        (create_options(0), "first_sequence"),
        (ProducerOptions { first_sequence: 2, ..default() }, "first_sequence"),
        (ProducerOptions { window_bytes: 0, ..default() }, "window_bytes"),
        (ProducerOptions { timeout: Duration::ZERO, ..default() }, "timeout"),
        (ProducerOptions { dependency_timeout: Duration::MAX, ..default() }, "dependency_timeout"),
        (ProducerOptions { preferred_node: Some(NodeId(2)), ..default() }, "preferred_node"),
    ] {
        assert_contains(
            client.create_producer(options).err().unwrap(),
            &format!("invalid {parameter}"),
        );
    }
}

#[tokio::test]
async fn retry_that_one_node_cannot_compare_gets_its_receipt_from_a_sibling() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [first, second] = publish_orders(&producer, [1, 2]).await;
    firm.nodes[0].accept_publish(1..=2).await.send_refusal(TooOldToCompare, 1, 3);
    let [first_node, sibling] = &mut firm.nodes;
    let respond = async {
        let call = sibling.accept_publish(1..=2).await;
        call.send_receipts(1..=1);
        call.send_refusal(TooOldToCompare, 2, 3);
        first_node.accept_publish(2..=2).await.send_refusal(TooOldToCompare, 2, 3);
    };
    let (receipt, ()) = tokio::join!(expect_receipt(first), respond);
    assert_eq!(receipt.producer_sequence, 1);
    expect_unknown(second, "TOO_OLD_TO_COMPARE").await;
}
