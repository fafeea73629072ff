//! Real nodes behind links on which one message takes longer than every fixed timeout.

use rivenhall_client::SubscribeOptions;

use crate::scripted::ScriptedFirm;
use crate::slow_proxy::{CHUNK_DELAY, start_slow_proxies};
use crate::*;

const PAYLOAD_BYTES: usize = 1 << 20;

/// Returns a client of nodes 0 and 1. `delays` are per chunk, to the node and to the client.
async fn connect_over_slow_links(cluster: &Cluster, delays: [Duration; 2]) -> Client {
    let path = cluster.layout.firm_profile_path("firm-0");
    start_slow_proxies(&path, delays).await;
    Client::connect(path).await.unwrap()
}

async fn publish_file(client: &Client, failover_timeout: Duration) -> Producer {
    let options = ProducerOptions { failover_timeout, ..create_options(1) };
    let producer = client.create_producer(options).unwrap();
    expect_receipt(producer.publish(Publication::new("files", vec![0; PAYLOAD_BYTES])).await).await;
    producer
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keepalive_that_waits_behind_a_request_ends_no_connection() {
    let cluster = Cluster::start().await;
    let client = connect_over_slow_links(&cluster, [CHUNK_DELAY, Duration::ZERO]).await;
    assert_eq!(publish_file(&client, Duration::MAX).await.get_counters().retry_count, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn producer_stays_with_a_node_that_is_receiving_its_request() {
    let cluster = Cluster::start().await;
    let client = connect_over_slow_links(&cluster, [2 * CHUNK_DELAY, Duration::ZERO]).await;
    let producer = publish_file(&client, Duration::from_secs(10)).await;
    assert_eq!(producer.get_counters().retry_count, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriber_waits_for_a_first_response_that_is_arriving() {
    let cluster = Cluster::start().await;
    for node in [0, 1] {
        publish_file(&connect_to_node(&cluster, node).await, Duration::MAX).await;
    }
    let client = connect_over_slow_links(&cluster, [Duration::ZERO, CHUNK_DELAY]).await;
    let options = SubscribeOptions { timeout: Duration::from_secs(6), ..Default::default() };
    let mut subscriber = client.subscribe(options).unwrap();
    let message = run_with_timeout(subscriber.read_message()).await.unwrap();
    assert_eq!(message.payload().len(), PAYLOAD_BYTES);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_timeout_waits_for_a_response_that_is_arriving() {
    let cluster = Cluster::start().await;
    publish_file(&connect_to_node(&cluster, 0).await, Duration::MAX).await;
    let client = connect_over_slow_links(&cluster, [Duration::ZERO, 2 * CHUNK_DELAY]).await;
    let options = SubscribeOptions { idle_timeout: Some(CHUNK_DELAY), ..Default::default() };
    let mut subscriber = client.subscribe(options).unwrap();
    let message = run_with_timeout(subscriber.read_message()).await.unwrap();
    assert_eq!(message.payload().len(), PAYLOAD_BYTES);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keepalive_that_waits_behind_a_response_ends_no_connection() {
    let cluster = Cluster::start().await;
    let producer = publish_file(&connect_to_node(&cluster, 0).await, Duration::MAX).await;
    // The download takes 38 s, and the node's keepalive interval and timeout add up to 30 s.
    let client = connect_over_slow_links(&cluster, [Duration::ZERO, 6 * CHUNK_DELAY]).await;
    let options = SubscribeOptions { failover_timeout: Duration::MAX, ..Default::default() };
    let mut subscriber = client.subscribe(options).unwrap();
    run_with_timeout(subscriber.read_message()).await.unwrap();
    // The send buffer can deliver the first message after the node has closed the connection.
    expect_receipt(producer.publish(create_order(2)).await).await;
    run_with_timeout(subscriber.read_message()).await.unwrap();
    assert_eq!(subscriber.failover_count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn producer_timeout_waits_for_a_request_that_the_node_is_receiving() {
    let cluster = Cluster::start().await;
    let client = connect_over_slow_links(&cluster, [2 * CHUNK_DELAY, Duration::ZERO]).await;
    let options = ProducerOptions { timeout: Duration::from_secs(10), ..create_options(1) };
    let producer = client.create_producer(options).unwrap();
    expect_receipt(producer.publish(Publication::new("files", vec![0; PAYLOAD_BYTES])).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn producer_timeout_waits_for_receipts_that_are_arriving() {
    // One response with these receipts takes over 12 s.
    const MESSAGE_COUNT: u64 = 4000;
    let (cluster, delays) = (Cluster::generate(), [Duration::ZERO, 12 * CHUNK_DELAY]);
    start_slow_proxies(&cluster.layout.firm_profile_path("firm-0"), delays).await;
    let mut firm = ScriptedFirm::start_in(cluster).await;
    let (timeout, preferred_node) = (Duration::from_secs(10), Some(NodeId(0)));
    let options = ProducerOptions { timeout, preferred_node, ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let mut outcomes = Vec::new();
    for number in 1..=MESSAGE_COUNT {
        outcomes.push(producer.publish(create_order(number)).await);
    }
    let call = firm.nodes[0].accept_publish(1..=MESSAGE_COUNT).await;
    call.send_receipts(1..=MESSAGE_COUNT);
    assert_eq!(expect_receipt(outcomes.pop().unwrap()).await.producer_sequence, MESSAGE_COUNT);
}
