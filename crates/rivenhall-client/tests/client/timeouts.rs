//! One unresponsive node must not use up a timeout while the firm has another.

use std::time::Duration;

use rivenhall_client::SubscribeOptions;

use crate::scripted::ScriptedFirm;
use crate::subscriptions::create_response;
use crate::*;

#[tokio::test]
async fn silent_node_leaves_the_next_one_its_share_of_the_publish_timeout() {
    let timeout = Duration::from_secs(6);
    let options = ProducerOptions { timeout, failover_timeout: timeout, ..create_options(1) };
    expect_failover_from_silent_node(options).await;
}

#[tokio::test]
async fn connected_node_without_progress_is_left() {
    let options = ProducerOptions { failover_timeout: Duration::from_secs(2), ..create_options(1) };
    expect_failover_from_silent_node(options).await;
}

async fn expect_failover_from_silent_node(options: ProducerOptions) {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(options).unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    let _silent_call = firm.nodes[0].accept_publish(1..=1).await;
    firm.nodes[1].accept_publish(1..=1).await.send_receipts(1..=1);
    assert_eq!(expect_receipt(pending).await.id, parse_id("1:1"));
}

#[tokio::test]
async fn subscriber_leaves_a_ready_node_that_does_not_send_what_it_has_delivered() {
    let mut firm = ScriptedFirm::start().await;
    let failover_timeout = Duration::from_millis(20);
    let options = SubscribeOptions { failover_timeout, ..Default::default() };
    let mut subscriber = firm.client.subscribe(options).unwrap();
    let call = firm.nodes[0].accept_subscribe().await;
    call.send_response(create_response(2, &[1], 1));
    run_with_timeout(subscriber.read_message()).await.unwrap();
    firm.nodes[0].status.send_modify(|status| status.delivered = vec![parse_id("2:1").into()]);
    tokio::time::sleep(20 * failover_timeout).await;
    assert!(!call.responses.is_closed(), "the subscriber has left an idle node");

    firm.nodes[0].status.send_modify(|status| status.delivered = vec![parse_id("2:2").into()]);
    firm.nodes[1].accept_subscribe().await.send_response(create_response(2, &[2], 2));
    assert_eq!(run_with_timeout(subscriber.read_message()).await.unwrap().id(), parse_id("2:2"));
}

#[tokio::test]
async fn status_probes_during_a_long_dependency_timeout_prevent_no_failover() {
    let mut firm = ScriptedFirm::start().await;
    // The probes of a dependency timeout then add up to a transfer, unlike those of a failover timeout.
    firm.nodes[0].status.send_modify(|it| it.delivered = vec![parse_id("2:1").into(); 25]);
    let options = ProducerOptions {
        failover_timeout: Duration::from_secs(3),
        dependency_timeout: Duration::from_secs(15),
        timeout: Duration::from_secs(60),
        ..create_options(2)
    };
    let producer = firm.client.create_producer(options).unwrap();
    let [pending] = publish_orders(&producer, [2]).await;
    let _silent_call = firm.nodes[0].accept_publish(2..=2).await;
    let certify = async { firm.nodes[1].accept_publish(2..=2).await.send_receipts(2..=2) };
    let (receipt, ()) = tokio::join!(expect_receipt(pending), certify);
    assert_eq!(receipt.id, parse_id("1:2"));
}

/// With the failover timeout alone, or with one that each failover extends, this takes 4 timeouts.
#[tokio::test]
async fn nodes_that_are_cut_off_in_turn_are_each_left_after_half_of_the_failover_timeout() {
    let mut firm = ScriptedFirm::start().await;
    let failover_timeout = ProducerOptions::default().failover_timeout;
    let options = ProducerOptions { failover_timeout, ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    let mut call = firm.nodes[0].accept_publish(1..=1).await;
    call.send_receipts(1..=1);
    expect_receipt(pending).await;
    let start_time = tokio::time::Instant::now();
    for number in 2..=5 {
        let sibling_index = (number as usize + 1) % 2;
        for (index, node) in firm.nodes.iter().enumerate() {
            let lag_ms = Some(if index == sibling_index { 0 } else { 1500 });
            node.status.send_modify(|it| (it.ready, it.current, it.lag_ms) = (true, true, lag_ms));
        }
        // The client has not seen this dependency, which must not delay the failover.
        let pending = producer.publish(create_order(number).with_after(parse_id("2:1"))).await;
        call = firm.nodes[sibling_index].accept_publish(number..=number).await;
        call.send_receipts(number..=number);
        expect_receipt(pending).await;
    }
    assert!(start_time.elapsed() < 4 * failover_timeout, "{:?}", start_time.elapsed());
}
