//! Bounds on what a stream and a node accept, and the release of abandoned streams.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, stream};
use rivenhall_api::proto::{PublishRequest, RefusalReason};

use crate::cluster::{get_status, start_quorum, wait_for_status};
use crate::streams::{
    PublishCall, SubscribeCall, create_id, create_request, list_numbers,
    prepare_large_certificates, publish_all,
};

fn create_large_request(producer: &str, number: u64) -> PublishRequest {
    let mut request = create_request(producer, number..=number);
    request.messages[0].payload = vec![0; 1 << 20].into();
    request
}

/// A request of 1 MiB that stays in the node's queue, because its `after` never exists.
fn create_blocked_request(producer: &str, number: u64) -> PublishRequest {
    PublishRequest { after: vec![create_id(3, 1)], ..create_large_request(producer, number) }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_stops_reading_a_stream_without_blocking_its_connection() {
    let (_cluster, client) = start_quorum().await;
    let sent_count = Arc::new(AtomicU64::new(0));
    let counter = sent_count.clone();
    let requests = stream::repeat_with(move || {
        create_blocked_request("bulk", counter.fetch_add(1, Ordering::Relaxed) + 1)
    });
    let _call = PublishCall::open(&client, requests).await;
    wait_for_status(&client, |status| status.queued_bytes >= 32 << 20).await;
    for number in 1..=20 {
        publish_all(&client, [create_request("orders", number..=number)])
            .await
            .assert_certified(number..=number);
    }
    assert_eq!(get_status(&client).await.queued_bytes >> 20, 32);
    // The rest is the stream's window of 4 MiB and the client's send buffer.
    assert!(sent_count.load(Ordering::Relaxed) <= 40);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_queue_refuses_until_its_streams_are_dropped() {
    let (_cluster, client) = start_quorum().await;
    let mut blocked_calls = Vec::new();
    for producer in ["a", "b", "c", "d"] {
        let requests = stream::iter(1..=16).map(|number| create_blocked_request(producer, number));
        blocked_calls.push(PublishCall::open(&client, requests).await);
    }
    wait_for_status(&client, |status| status.queued_bytes >= 64 << 20).await;
    let call = publish_all(&client, [create_request("orders", 1..=2)]).await;
    call.assert_refused(RefusalReason::Overloaded, (1, 1), "overloaded");

    drop(blocked_calls);
    wait_for_status(&client, |status| status.queued_bytes == 0).await;
    let call = publish_all(&client, [create_request("orders", 1..=2)]).await;
    call.assert_certified(1..=2);
    assert!(!call.receipts[0].duplicate);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retries_after_dropped_streams_deliver_each_message_once() {
    let (cluster, client) = start_quorum().await;
    let create_requests =
        |last_number| (1..=last_number).map(|number| create_request("orders", number..=number));
    for attempt in 1..=12 {
        let client = cluster.connect_client(0).await;
        let mut call =
            PublishCall::open(&client, stream::iter(create_requests(attempt * 25))).await;
        // Drops the stream before, among or after the receipts of earlier attempts.
        while call.receipts.len() < (attempt % 4 * attempt * 8) as usize {
            assert!(call.read_response().await.unwrap(), "{:?}", call.refusal);
        }
    }
    publish_all(&client, create_requests(300)).await.assert_certified(1..=300);
    let delivered = get_status(&client).await.delivered;
    assert_eq!(delivered, [create_id(0, 300)]);
    let mut subscription =
        SubscribeCall::open(&cluster.connect_client(2).await, &[], &[]).await.unwrap();
    assert_eq!(list_numbers(&subscription.read_until(&delivered).await), Vec::from_iter(1..=300));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_subscriber_blocks_no_receipt_and_loses_no_message() {
    let (_cluster, client) = start_quorum().await;
    let mut subscription = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    let requests = (1..=10).map(|number| create_large_request("bulk", number));
    publish_all(&client, requests).await.assert_certified(1..=10);
    assert_eq!(
        list_numbers(&subscription.read_until(&[create_id(0, 10)]).await),
        Vec::from_iter(1..=10)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_stops_reading_requests_while_the_client_reads_no_receipts() {
    let (_cluster, client) = start_quorum().await;
    // These receipts exceed the client's window and the node's send buffer.
    let mut requests = Vec::new();
    for numbers in [1..=200, 201..=400] {
        requests.push(prepare_large_certificates(&client, "bulk", numbers).await);
    }
    requests.extend((401..=440).map(|number| create_large_request("bulk", number)));
    let mut call = PublishCall::open(&client, stream::iter(requests)).await;
    // The node reads 0 to 29 further requests before the receipts block it, because the second
    // request keeps 3.3 MiB of the stream's 32 MiB. The required message has sequence 1.
    wait_for_status(&client, |status| status.delivered[0].sequence > 400).await;
    for number in 1..=20 {
        publish_all(&client, [create_request("orders", number..=number)])
            .await
            .assert_certified(number..=number);
    }
    let bulk_count = get_status(&client).await.delivered[0].sequence - 21;
    assert!(bulk_count <= 429, "{bulk_count}");
    call.read_to_end().await.unwrap();
    call.assert_certified(1..=440);
}
