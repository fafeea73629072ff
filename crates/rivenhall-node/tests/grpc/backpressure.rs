//! Bounds on what a stream and a node accept, and the release of abandoned streams.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, stream};
use rivenhall_api::Profile;
use rivenhall_api::proto::{GetCertificateRequest, PublishRequest, RefusalReason};
use rivenhall_api::tls::{
    create_config_builder, get_node_server_name, load_certificate_chain, load_private_key,
};
use rivenhall_node::testing::{Cluster, run_with_timeout};
use rivenhall_protocol::{Limits, NodeId, PeerMessage};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tonic::{Code, Status};

use crate::cluster::{get_status, start_quorum, wait_for_status};
use crate::interceptor::MessageFilter;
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
    wait_for_status(&client, |status| status.queued_bytes >= 31 << 20).await;
    for number in 1..=20 {
        publish_all(&client, [create_request("orders", number..=number)])
            .await
            .assert_certified(number..=number);
    }
    assert_eq!(get_status(&client).await.queued_bytes >> 20, 31);
    // The rest is the stream's window of 4 MiB and the client's send buffer.
    assert!(sent_count.load(Ordering::Relaxed) <= 40);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_has_more_in_flight_than_it_may_queue() {
    const MESSAGE_COUNT: u64 = 48;
    let limits = Limits { min_disk_budget_bytes: 1 << 30, ..Limits::default() };
    let mut cluster = Cluster::generate_with(1, limits);
    cluster.start_nodes(1..4).await;
    let is_proof = |message: &PeerMessage| {
        use PeerMessage::{Ack, Certificate, RangeResponse};
        matches!(message, Ack(_) | Certificate(_) | RangeResponse(_))
    };
    let _node = MessageFilter::start_node(&cluster, 0, is_proof).await;
    let client = cluster.connect_client(0).await;
    wait_for_status(&client, |status| status.has_quorum).await;
    let requests = (1..=MESSAGE_COUNT).map(|number| create_large_request("bulk", number));
    let _call = PublishCall::open(&client, stream::iter(requests).chain(stream::pending())).await;
    wait_for_status(&client, |status| {
        (status.members[0].stored_height, status.members[0].delivered_height) == (MESSAGE_COUNT, 0)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_that_floods_many_connections_is_refused_and_others_are_not() {
    const STREAM_COUNT: usize = 80;
    let (cluster, client) = start_quorum().await;
    let mut calls = FuturesUnordered::new();
    for index in 0..STREAM_COUNT {
        let request = create_blocked_request(&format!("flood-{index}"), 1);
        let mut call =
            PublishCall::open(&cluster.connect_client(0).await, stream::iter([request])).await;
        calls.push(async move { call.read_to_end().await.map(|()| call) });
    }
    // The client's share is 48 MiB.
    for _ in 47..STREAM_COUNT {
        let call = calls.next().await.unwrap().unwrap();
        call.assert_refused(RefusalReason::Overloaded, (0, 0), "overloaded");
    }
    assert!(get_status(&client).await.queued_bytes <= 48 << 20);
    publish_all(&client, [create_request("light", 1..=2)]).await.assert_certified(1..=2);
    let other_client = cluster.connect_new_client(0, "other").await;
    let requests = (1..=8).map(|number| create_large_request("bulk", number));
    publish_all(&other_client, requests).await.assert_certified(1..=8);

    drop(calls);
    wait_for_status(&client, |status| status.queued_bytes == 0).await;
    let call = publish_all(&client, [create_large_request("flood-79", 1)]).await;
    call.assert_certified(1..=1);
    assert!(!call.receipts[0].duplicate);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unread_requests_are_bounded_across_connections() {
    let (cluster, client) = start_quorum().await;
    // Each connection starts a request of 3 MiB and never finishes it. The client's share has 15.
    let mut errors = stream::SelectAll::new();
    for _ in 0..40 {
        errors.push(open_stalled_subscriptions(&cluster, 1, 3 << 20).await);
    }
    for _ in 15..40 {
        let status = run_with_timeout(errors.next()).await.unwrap();
        assert_eq!(status.code(), Code::ResourceExhausted, "{status}");
    }
    let mut large_request = create_large_request("orders", 3);
    large_request.messages.resize(3, large_request.messages[0].clone());
    let requests =
        [create_request("orders", 1..=2), large_request, create_request("orders", 6..=6)];
    let call = publish_all(&client, requests).await;
    call.assert_receipts(1..=2);
    call.assert_refused(RefusalReason::Overloaded, (3, 3), "overloaded");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_subscribers_beyond_their_clients_share_are_reset() {
    let (cluster, client) = start_quorum().await;
    let requests = (1..=6).map(|number| create_large_request("bulk", number));
    publish_all(&client, requests).await.assert_certified(1..=6);
    // The client's share is 24 MiB, and each subscriber holds one message.
    let mut resets = open_stalled_subscriptions(&cluster, 60, 0).await;
    for _ in 23..60 {
        let status = run_with_timeout(resets.next()).await.unwrap();
        assert_eq!(status.code(), Code::ResourceExhausted, "{status}");
    }
    let other_client = cluster.connect_new_client(0, "other").await;
    let mut subscription = SubscribeCall::open(&other_client, &[], &[]).await.unwrap();
    assert_eq!(subscription.read_until(&[create_id(0, 6)]).await.len(), 6);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn receipt_does_not_wait_behind_the_stalled_subscriptions_of_its_client() {
    const SUBSCRIPTION_COUNT: usize = 1000;
    let (cluster, client) = start_quorum().await;
    publish_all(&client, [create_large_request("bulk", 1)]).await.assert_certified(1..=1);
    // About 60 a second get their turn, stall and are reset.
    let mut resets = open_stalled_subscriptions(&cluster, SUBSCRIPTION_COUNT, 0).await;
    run_with_timeout(resets.next()).await.unwrap();
    let publish = Box::pin(publish_all(&client, [create_request("orders", 1..=1)]));
    let mut resets = resets.take_until(publish);
    let reset_count = resets.by_ref().count().await;
    assert!(reset_count < SUBSCRIPTION_COUNT / 2, "{reset_count} resets preceded the receipt");
    resets.take_result().unwrap().assert_certified(1..=1);
}

/// Opens Subscribe calls at node 0 that send only the length of their request, and never extend
/// their windows. Yields each call's error.
async fn open_stalled_subscriptions(
    cluster: &Cluster,
    count: usize,
    request_bytes: u32,
) -> impl Stream<Item = Status> + Unpin {
    let profile = Profile::load(cluster.layout.node_profile_path(NodeId(0))).unwrap();
    let chain = load_certificate_chain(&profile.certificate).unwrap();
    let config = create_config_builder(rustls::ClientConfig::builder_with_provider)
        .with_root_certificates(cluster.committee_file.firms[0].parse_root_store().unwrap())
        .with_client_auth_cert(chain, load_private_key(&profile.key).unwrap());
    let socket = TcpStream::connect(&profile.endpoints[0].address).await.unwrap();
    let connector = TlsConnector::from(Arc::new(config.unwrap()));
    let socket = connector.connect(get_node_server_name(NodeId(0)), socket).await.unwrap();
    let handshake =
        h2::client::Builder::new().initial_connection_window_size(1 << 30).handshake(socket);
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let errors = FuturesUnordered::new();
    for _ in 0..count {
        let request = hyper::Request::post("https://node/rivenhall.v1.BroadcastService/Subscribe");
        sender = sender.ready().await.unwrap();
        let (response, mut body) = sender.send_request(request.body(()).unwrap(), false).unwrap();
        let prefix = [&[0][..], &request_bytes.to_be_bytes()].concat();
        body.send_data(Bytes::from(prefix), false).unwrap();
        errors.push(async {
            let _open_request = body;
            let (head, mut body) = response.await.unwrap().into_parts();
            if let Some(status) = Status::from_header_map(&head.headers) {
                return status;
            }
            loop {
                if let Err(error) = body.data().await.unwrap() {
                    return error.into();
                }
            }
        });
    }
    errors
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
    let requests = (1..=24).map(|number| create_large_request("bulk", number));
    publish_all(&client, requests).await.assert_certified(1..=24);
    assert_eq!(
        list_numbers(&subscription.read_until(&[create_id(0, 24)]).await),
        Vec::from_iter(1..=24)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_stops_reading_requests_while_the_client_reads_no_receipts() {
    let (_cluster, client) = start_quorum().await;
    // Only the receipts of the last of these exceed the client's window and the node's send buffer.
    let mut requests = Vec::new();
    for numbers in [1..=200, 201..=400, 401..=600, 601..=800, 801..=1000] {
        requests.push(prepare_large_certificates(&client, "bulk", numbers).await);
    }
    let (request_sender, later_requests) = futures::channel::mpsc::unbounded(); // 40 requests
    let mut call = PublishCall::open(&client, stream::iter(requests).chain(later_requests)).await;
    let publish_order = async |number| {
        let call = publish_all(&client, [create_request("orders", number..=number)]).await;
        call.assert_certified(number..=number);
    };
    // The required message has sequence 1.
    wait_for_status(&client, |status| status.delivered[0].sequence > 1000).await;
    // Receipts follow the chain's order, so the stream has all of its own before any later request.
    publish_order(1).await;
    for number in 1001..=1040 {
        request_sender.unbounded_send(create_large_request("bulk", number)).unwrap();
    }
    drop(request_sender);
    for number in 2..=21 {
        publish_order(number).await;
    }
    let bulk_count = get_status(&client).await.delivered[0].sequence - 22;
    assert_eq!(bulk_count, 1000);
    call.read_to_end().await.unwrap();
    call.assert_certified(1..=1040);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn message_that_is_deleted_before_its_receipt_is_read_still_gets_it() {
    let mut cluster = Cluster::generate_with_small_ranges(2);
    for node in 0..4 {
        let mut config = cluster.load_config(node);
        config.storage.disk_budget = Some(bytesize::ByteSize::mib(128));
        config.discard_unread_messages = true;
        cluster.start_node_with(config).await;
    }
    cluster.wait_until_ready().await;
    let (mut client, other_client) =
        (cluster.connect_client(0).await, cluster.connect_client(2).await);
    // The certificates exceed the client's window and the node's send buffer.
    let mut requests = Vec::new();
    for first in (1..=1200).step_by(200) {
        requests.push(prepare_large_certificates(&client, "bulk", first..=first + 199).await);
    }
    // No receipt can block the stream before the node has read all requests.
    requests[0].after = vec![create_id(2, 1)];
    let mut call = PublishCall::open(&client, stream::iter(requests)).await;
    wait_for_status(&client, |status| status.queued_bytes > 28 << 20).await;
    publish_all(&other_client, [create_request("start", 1..=1)]).await;
    wait_for_status(&client, |status| status.delivered[0].sequence > 1200).await;
    // An open range is never deleted, and the last batch may be too small to close it.
    publish_all(&cluster.connect_client(0).await, [create_large_request("closing", 1)]).await;
    for number in 1.. {
        publish_all(&other_client, [create_large_request(&format!("filler-{number}"), 1)]).await;
        let request = GetCertificateRequest { id: Some(create_id(0, 1201)), number: None };
        if client.get_certificate(request).await.is_err() {
            break;
        }
    }
    call.read_to_end().await.unwrap();
    call.assert_certified(1..=1200);
    assert!(!call.receipts[0].certificate.is_empty() && call.receipts[1199].certificate.is_empty());
}
