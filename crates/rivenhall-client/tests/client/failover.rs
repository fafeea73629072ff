//! Exactly-once delivery with real nodes, while nodes stop and while two nodes race (P6).

use std::collections::HashSet;

use rivenhall_client::{Cursor, NodeId, SubscribeOptions, Subscriber};
use tokio::sync::watch;

use crate::*;

const END_SUBJECT: &str = "end";

/// Reads the next message, and asserts that it is order `number`.
async fn read_order(subscriber: &mut Subscriber, number: u64) -> MessageId {
    let message = run_with_timeout(subscriber.read_message()).await.unwrap();
    assert_eq!(message.producer_sequence(), number);
    assert_eq!(*message.payload(), create_order(number).payload);
    message.id()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nodes_of_the_firm_stop_in_turn_under_load() {
    const MESSAGES_PER_PHASE: u64 = 1_500;
    let mut cluster = Cluster::start().await;
    let client = connect_to_firm(&cluster).await;
    let (stop_sender, stop) = watch::channel(false);
    let (read_count_sender, mut read_count) = watch::channel(0);

    let options = ProducerOptions { window_bytes: 1 << 20, ..create_options(1) };
    let producer = client.create_producer(options).unwrap();
    let publisher = tokio::spawn(async move {
        let mut outcomes = Vec::new();
        while !*stop.borrow() {
            let payload = (outcomes.len() as u64 + 1).to_le_bytes().repeat(256);
            outcomes.push(producer.publish(Publication::new("orders", payload)).await);
        }
        outcomes.push(producer.publish(Publication::new(END_SUBJECT, "")).await);
        for (number, pending) in (1..).zip(outcomes) {
            assert_eq!(expect_receipt(pending).await.producer_sequence, number);
        }
        producer.get_counters()
    });
    let options = SubscribeOptions { timeout: TEST_TIMEOUT, ..Default::default() };
    let mut subscriber = client.subscribe(options).unwrap();
    let reader = tokio::spawn(async move {
        let mut number = 0_u64;
        loop {
            for message in subscriber.read_batch().await.unwrap() {
                number += 1;
                assert_eq!(message.producer_sequence(), number);
                if message.subject() == END_SUBJECT {
                    return (number, subscriber.failover_count());
                }
                assert!(*message.payload() == number.to_le_bytes().repeat(256));
            }
            read_count_sender.send_replace(number);
        }
    });

    let mut wait_for_phase = async || {
        let target = *read_count.borrow() + MESSAGES_PER_PHASE;
        run_with_timeout(read_count.wait_for(|&count| count >= target)).await.unwrap();
    };
    wait_for_phase().await;
    for node in [0, 1, 0] {
        cluster.stop_node(node).await;
        wait_for_phase().await;
        cluster.start_node(node).await;
    }
    stop_sender.send_replace(true);

    let counters = run_with_timeout(publisher).await.unwrap();
    let (message_count, subscriber_failover_count) = run_with_timeout(reader).await.unwrap();
    assert_eq!(message_count, counters.certified_count);
    assert!(counters.failover_count >= 2 && counters.retry_count > 0, "{counters:?}");
    assert!(subscriber_failover_count >= 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racing_nodes_yield_each_instruction_once_at_every_subscriber() {
    const ROUND_COUNT: u64 = 12;
    let mut cluster = Cluster::start().await;
    let mut clients = Vec::new();
    for node in 0..NODE_COUNT {
        clients.push(connect_to_node(&cluster, node).await);
    }
    let subscribe_at = |index: usize, cursor| {
        clients[index].subscribe(SubscribeOptions { cursor, ..Default::default() }).unwrap()
    };
    let live_subscribers = [0, 1, 2, 3].map(|index| subscribe_at(index, Cursor::default()));

    // Each round gives the same messages to both nodes at once.
    let options = ProducerOptions { request_certificates: true, ..create_options(1) };
    let producers = [0, 1].map(|index| clients[index].create_producer(options.clone()).unwrap());
    let (mut order_count, mut receipt_ids) = (0, HashSet::new());
    let race = async {
        for _ in 0..ROUND_COUNT {
            let numbers = [1, 2, 3, 4, 5].map(|offset| order_count + offset);
            order_count += numbers.len() as u64;
            let first_outcomes = publish_orders(&producers[0], numbers).await;
            let second_outcomes = publish_orders(&producers[1], numbers).await;
            for (first, second) in first_outcomes.into_iter().zip(second_outcomes) {
                let (first, second) = (expect_receipt(first).await, expect_receipt(second).await);
                assert_eq!((first.id, first.fingerprint), (second.id, second.fingerprint));
                assert_ne!(first.duplicate, second.duplicate);
                receipt_ids.insert(first.id);
            }
        }
    };
    run_with_timeout(race).await;

    // The last order follows every other, so a subscriber that reaches it has seen any repeat.
    order_count += 1;
    let last_order = create_order(order_count).with_after_cursor(&clients[1].get_observed_cursor());
    expect_receipt(producers[0].publish(last_order).await).await;
    for mut subscriber in live_subscribers {
        for number in 1..=order_count {
            read_order(&mut subscriber, number).await;
        }
    }

    // Three is not a divisor of the round size, so the node changes at every offset of a batch.
    let mut moving_subscriber = subscribe_at(0, Cursor::default());
    let mut shown_ids = HashSet::new();
    for number in 1..=order_count {
        shown_ids.insert(read_order(&mut moving_subscriber, number).await);
        if number % 3 == 0 {
            let index = (number / 3) as usize % clients.len();
            moving_subscriber = subscribe_at(index, moving_subscriber.cursor().clone());
        }
    }
    assert!(shown_ids.is_superset(&receipt_ids));

    let firm_client = connect_to_firm(&cluster).await;
    let mut failover_subscriber = firm_client.subscribe(SubscribeOptions::default()).unwrap();
    for number in 1..=order_count + 1 {
        if number == order_count / 2 {
            cluster.stop_node(failover_subscriber.node_id().unwrap().0).await;
            let producer = firm_client.create_producer(create_options(order_count + 1)).unwrap();
            expect_receipt(producer.publish(create_order(order_count + 1)).await).await;
        }
        read_order(&mut failover_subscriber, number).await;
    }
    assert_eq!(failover_subscriber.failover_count(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racing_retries_of_a_named_producer_succeed_without_a_refusal() {
    let cluster = Cluster::start().await;
    let clients = [connect_to_node(&cluster, 0).await, connect_to_node(&cluster, 1).await];
    let producers = clients.each_ref().map(|it| it.create_producer(create_options(1)).unwrap());
    let race = async {
        for round in 0..60 {
            let numbers = [1, 2, 3, 4, 5].map(|offset| 5 * round + offset);
            let first_outcomes = publish_orders(&producers[0], numbers).await;
            let second_outcomes = publish_orders(&producers[1], numbers).await;
            for (first, second) in first_outcomes.into_iter().zip(second_outcomes) {
                let (first, second) = (expect_receipt(first).await, expect_receipt(second).await);
                assert_eq!(first.fingerprint, second.fingerprint);
            }
        }
    };
    run_with_timeout(race).await;
    assert_eq!(producers.map(|it| it.get_counters().retry_count), [0, 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriber_leaves_a_node_whose_disk_is_full() {
    let mut cluster = Cluster::generate_with_small_ranges(2);
    cluster.start_nodes(1..NODE_COUNT).await;
    let mut config = cluster.load_config(0);
    config.storage.disk_budget = Some("16 MiB".parse().unwrap());
    config.consumers.insert("absent".parse().unwrap());
    cluster.start_node_with(config).await;
    let client = connect_to_firm(&cluster).await;
    let mut subscriber = client.subscribe(SubscribeOptions::default()).unwrap();
    let producer = client.create_producer(create_options(1)).unwrap();
    for _ in 0..16 {
        let publication = rivenhall_client::Publication::new("report", vec![0; 1 << 20]);
        let receipt = expect_receipt(producer.publish(publication).await).await;
        assert_eq!(run_with_timeout(subscriber.read_message()).await.unwrap().id(), receipt.id);
    }
    assert_eq!(subscriber.node_id(), Some(NodeId(1)));
}
