//! Live subscriptions with a filter: what they are shown, and how many responses that takes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use futures::future::join_all;
use rivenhall_api::proto::PublishRequest;
use tokio::task::JoinSet;

use crate::cluster::start_quorum;
use crate::streams::{SubscribeCall, create_id, create_request, list_numbers, publish_all};

/// Three messages from `first_number` on, with the subjects `orders.NUMBER.REMAINDER` modulo 5.
fn create_orders(first_number: u64) -> PublishRequest {
    let mut request = create_request("orders", first_number..=first_number + 2);
    for (number, message) in (first_number..).zip(&mut request.messages) {
        message.subject = format!("orders.{number}.{}", number % 5);
    }
    request
}

/// They match nothing, and exceed a client's limits in the node's index of patterns.
fn create_unindexed_patterns() -> Vec<String> {
    (0..255).map(|it| "*.".repeat(it % 100) + "none").collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriptions_without_a_match_share_500_responses_a_second() {
    const SUBSCRIPTION_COUNT: usize = 500;
    let (_cluster, client) = start_quorum().await;
    let open = async |index| {
        let pattern = format!("orders.*.none-{index}");
        let mut subscription = SubscribeCall::open(&client, &[], &[&pattern]).await.unwrap();
        subscription.read_response().await.unwrap();
        subscription
    };
    let subscriptions = join_all((0..SUBSCRIPTION_COUNT).map(open)).await;
    let started_at = Instant::now();
    let count_responses = async |mut subscription: SubscribeCall| {
        for response_count in 1.. {
            let response = subscription.read_response().await.unwrap();
            if response.batches.last().is_some_and(|batch| batch.last_sequence == 120) {
                return response_count;
            }
        }
        unreachable!()
    };
    let readers =
        Vec::from_iter(subscriptions.into_iter().map(|it| tokio::spawn(count_responses(it))));
    for number in (1..=120).step_by(3) {
        publish_all(&client, [create_orders(number)]).await.assert_certified(number..=number + 2);
    }
    let response_count: u128 = join_all(readers).await.into_iter().map(Result::unwrap).sum();
    // A subscription's first read may be overtaken by a delivery, which takes one more response.
    let max_count = started_at.elapsed().as_millis() / 2 + 2 * SUBSCRIPTION_COUNT as u128;
    assert!(response_count <= max_count, "{response_count} responses, expected {max_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cursor_at_a_match_covers_the_earlier_messages_of_every_sender() {
    let (cluster, client) = start_quorum().await;
    let other_client = cluster.connect_client(2).await;
    let patterns = ["orders.*.0", "*.30.>"];
    let mut subscription = SubscribeCall::open(&client, &[], &patterns).await.unwrap();
    for round in 1..=4 {
        publish_all(&other_client, [create_request("limits", round..=round)]).await;
        let after = vec![create_id(2, round)];
        let numbers = (round * 15 - 14..round * 15).step_by(3);
        let requests =
            numbers.map(|it| PublishRequest { after: after.clone(), ..create_orders(it) });
        publish_all(&client, requests).await;
        for number in [round * 15 - 10, round * 15 - 5, round * 15] {
            let id = create_id(0, number);
            assert_eq!(list_numbers(&subscription.read_until(&[id]).await), [number]);
            assert_eq!(subscription.get_cursor(), [id, after[0]]);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_subscription_loses_no_match() {
    let (_cluster, client) = start_quorum().await;
    let patterns = ["orders.*.1", "orders.*.3"];
    let mut subscription = SubscribeCall::open(&client, &[], &patterns).await.unwrap();
    // The first batches fill the window, and the others exceed the matches that the node remembers.
    for number in (1..=480).step_by(3) {
        let mut request = create_orders(number);
        if number < 56 {
            request.messages.iter_mut().for_each(|it| it.payload = vec![0; 1 << 20].into());
        }
        publish_all(&client, [request]).await.assert_certified(number..=number + 2);
    }
    let expected = Vec::from_iter((1..=480).filter(|number| matches!(number % 5, 1 | 3)));
    assert_eq!(list_numbers(&subscription.read_until(&[create_id(0, 480)]).await), expected);
    publish_all(&client, [create_orders(481)]).await;
    assert_eq!(list_numbers(&subscription.read_until(&[create_id(0, 483)]).await), [481, 483]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cursor_stops_at_an_end_that_is_delivered_later() {
    let (_cluster, client) = start_quorum().await;
    let end = [create_id(0, 13)];
    let mut subscription = SubscribeCall::open_until(&client, &end, "orders.*.0").await;
    for number in (1..=21).step_by(3) {
        publish_all(&client, [create_orders(number)]).await;
    }
    assert_eq!(list_numbers(&subscription.read_until(&end).await), [5, 10]);
    assert_eq!(subscription.get_cursor(), end);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriptions_that_share_a_scan_of_the_disk_each_start_at_their_own_cursor() {
    let (mut cluster, client) = start_quorum().await;
    for number in (1..=60).step_by(3) {
        publish_all(&client, [create_orders(number)]).await;
    }
    cluster.stop_node(0).await;
    cluster.start_node(0).await;
    let client = cluster.connect_client(0).await;
    let check_replay = async |sequence: u64| {
        let (cursor, pattern) = ([create_id(0, sequence)], format!("orders.*.{}", sequence % 5));
        let mut subscription = SubscribeCall::open(&client, &cursor, &[&pattern]).await.unwrap();
        let expected = Vec::from_iter((sequence + 5..=60).step_by(5));
        assert_eq!(list_numbers(&subscription.read_until(&[create_id(0, 60)]).await), expected);
    };
    join_all((1..60).rev().map(check_replay)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn patterns_of_one_client_block_no_other_client() {
    const MESSAGE_COUNT: u64 = 60_000;
    let (cluster, client) = start_quorum().await;
    let reader = cluster.connect_new_client(0, "reader").await;
    let mut idle_calls = Vec::new();
    for _ in 0..500 {
        let mut call = SubscribeCall::open(&reader, &[], &["*.*.*"; 256]).await.unwrap();
        call.read_response().await.unwrap();
        idle_calls.push(call);
    }
    let mut subscription = SubscribeCall::open(&client, &[], &["orders.>"]).await.unwrap();
    let requests = [create_request("orders", 1..=MESSAGE_COUNT), create_orders(MESSAGE_COUNT + 1)];
    publish_all(&client, requests).await.assert_certified(1..=MESSAGE_COUNT + 3);
    assert_eq!(subscription.read_until(&[create_id(0, MESSAGE_COUNT + 3)]).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn filter_that_is_too_large_for_the_index_shows_every_match() {
    let (_cluster, client) = start_quorum().await;
    let mut patterns = create_unindexed_patterns();
    patterns.push("orders.*.0".into());
    let patterns = Vec::from_iter(patterns.iter().map(String::as_str));
    let mut subscription = SubscribeCall::open(&client, &[], &patterns).await.unwrap();
    let messages = (1..=3000).step_by(3).flat_map(|number| create_orders(number).messages);
    publish_all(&client, [PublishRequest { messages: messages.collect(), ..create_orders(1) }])
        .await;
    let numbers = list_numbers(&subscription.read_until(&[create_id(0, 3000)]).await);
    assert_eq!(numbers, Vec::from_iter((5..=3000).step_by(5)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn filters_that_exceed_their_budget_delay_no_full_subscription_of_their_client() {
    const FILTER_COUNT: usize = 40;
    const BATCH_COUNT: u64 = 30;
    let (_cluster, client) = start_quorum().await;
    // Each batch takes one response of the full subscription, and several of each filtered one.
    for last_number in (1..=BATCH_COUNT).map(|it| it * 200) {
        let mut request = create_request("orders", last_number - 199..=last_number);
        for message in &mut request.messages {
            (message.subject, message.payload) = ("s".repeat(250), vec![0; 1000].into());
        }
        publish_all(&client, [request]).await;
    }
    let patterns = create_unindexed_patterns();
    let patterns = Vec::from_iter(patterns.iter().map(String::as_str));
    let (response_count, mut readers) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
    for _ in 0..FILTER_COUNT {
        let mut call = SubscribeCall::open(&client, &[], &patterns).await.unwrap();
        let response_count = response_count.clone();
        readers.spawn(async move {
            while call.read_response().await.is_ok() {
                response_count.fetch_add(1, Relaxed);
            }
        });
    }
    let mut subscription = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    response_count.store(0, Relaxed);
    subscription.read_until(&[create_id(0, BATCH_COUNT * 200)]).await;
    let responses_per_filter = response_count.load(Relaxed) / FILTER_COUNT;
    assert!(responses_per_filter < BATCH_COUNT as usize / 3, "{responses_per_filter}");
}
