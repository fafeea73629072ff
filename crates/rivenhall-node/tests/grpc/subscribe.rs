//! Filters, cursors and failover of subscriptions.

use futures::stream;
use rivenhall_api::proto::{
    DeliveredBatch, DeliveredMessage, PublishRequest, Requirement, SubscribeRequest,
    SubscribeResponse,
};
use rivenhall_node::testing::Cluster;
use rivenhall_protocol::Limits;

use crate::cluster::{start_quorum, start_quorum_in, wait_for_status};
use crate::streams::{
    PublishCall, SubscribeCall, create_id, create_request, list_numbers, publish_all,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriber_of_another_firm_receives_every_field() {
    let (cluster, client) = start_quorum().await;
    let mut subscription = SubscribeCall::open(&client, &[create_id(2, 0)], &[]).await.unwrap();
    let expected = SubscribeResponse { ready: true, ..Default::default() };
    assert_eq!(subscription.read_response().await.unwrap(), expected);

    let get_unix_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let start_unix_ms = get_unix_ms();
    let call =
        publish_all(&cluster.connect_client(2).await, [create_request("orders", 1..=2)]).await;
    let messages = call.receipts.into_iter().map(|receipt| DeliveredMessage {
        sequence: receipt.id.unwrap().sequence,
        producer: "orders".into(),
        producer_sequence: receipt.producer_sequence,
        fingerprint: receipt.fingerprint,
        subject: "settlement.order".into(),
        requires: Vec::new(),
        payload: receipt.producer_sequence.to_string().into(),
        headers: Default::default(),
    });
    let batches = subscription.read_response().await.unwrap().batches;
    let timestamp_unix_ms = batches[0].timestamp_unix_ms;
    assert!((start_unix_ms..=get_unix_ms()).contains(&timestamp_unix_ms));
    let expected = DeliveredBatch {
        sender: 2,
        firm: "firm-1".into(),
        messages: messages.collect(),
        last_sequence: 2,
        runs: Vec::new(),
        timestamp_unix_ms,
    };
    assert_eq!(batches, [expected]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replay_from_disk_equals_the_live_stream_and_can_omit_fingerprints() {
    let (mut cluster, client) = start_quorum().await;
    let mut request = create_request("orders", 1..=3);
    let requires = vec![Requirement {
        firm: "firm-0".into(),
        producer: "orders".into(),
        producer_sequence: 1,
    }];
    request.messages[2].requires = requires.clone();
    request.messages[1].payload.clear();
    publish_all(&client, [request]).await.assert_certified(1..=3);
    let mut subscription = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    let mut expected = subscription.read_until(&[create_id(0, 3)]).await;
    assert_eq!(expected[2].requires, requires);

    cluster.stop_node(0).await;
    cluster.start_node(0).await;
    let mut client = cluster.connect_client(0).await;
    let mut subscription = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    assert_eq!(subscription.read_until(&[create_id(0, 3)]).await, expected);

    let request = SubscribeRequest { omit_fingerprints: true, ..Default::default() };
    let response = client.subscribe(request).await.unwrap().into_inner().message().await;
    expected.iter_mut().for_each(|message| message.fingerprint.clear());
    assert_eq!(response.unwrap().unwrap().batches[0].messages, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn filter_hides_messages_and_still_advances_the_cursor() {
    let (_cluster, client) = start_quorum().await;
    let mut request = create_request("orders", 1..=5);
    for (message, subject) in request.messages.iter_mut().zip(["a", "a.b", "a.b.c", "d.b", "e"]) {
        message.subject = subject.into();
    }
    publish_all(&client, [request]).await.assert_certified(1..=5);
    for (patterns, expected) in [
        (vec!["a"], vec![1]),
        (vec!["a.>"], vec![2, 3]),
        (vec!["*.b", "a.*"], vec![2, 4]),
        (vec!["z"], vec![]),
    ] {
        let mut subscription = SubscribeCall::open(&client, &[], &patterns).await.unwrap();
        assert_eq!(
            list_numbers(&subscription.read_until(&[create_id(0, 5)]).await),
            expected,
            "{patterns:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_above_the_response_limit_is_split() {
    let limits =
        Limits { max_batch_messages: 1 << 16, max_batch_bytes: 8 << 20, ..Limits::default() };
    let (cluster, client) = start_quorum_in(Cluster::generate_with(2, limits)).await;
    // Each message repeats the producer's name in a response, but not in the request.
    let request = create_request(&"p".repeat(255), 1..=17_000);
    publish_all(&client, [request]).await.assert_certified(1..=17_000);
    let mut subscription =
        SubscribeCall::open(&cluster.connect_client(2).await, &[], &[]).await.unwrap();
    let messages = subscription.read_until(&[create_id(0, 17_000)]).await;
    assert!(list_numbers(&messages).into_iter().eq(1..=17_000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_copies_are_shown_once_across_a_change_of_node() {
    let (cluster, _) = start_quorum().await;
    let clients = futures::future::join_all((0..3).map(|node| cluster.connect_client(node))).await;
    // One delivery releases the request on both nodes of firm-0.
    let request =
        PublishRequest { after: vec![create_id(2, 1)], ..create_request("orders", 1..=100) };
    let mut calls = Vec::new();
    for client in &clients[..2] {
        calls.push(PublishCall::open(client, stream::iter([request.clone()])).await);
        wait_for_status(client, |status| status.queued_bytes > 0).await;
    }
    publish_all(&clients[2], [create_request("trigger", 1..=1)]).await.assert_certified(1..=1);
    let mut last_ids = Vec::new();
    for call in &mut calls {
        call.read_to_end().await.unwrap();
        call.assert_certified(1..=100);
        last_ids.push(call.receipts[99].id.unwrap());
    }

    // One of these ends before the copy that the node delivered first.
    for &last_id in &last_ids {
        let end = [last_id, create_id(2, 1)];
        let mut subscription = SubscribeCall::open_until(&clients[2], &end, "settlement.*").await;
        assert_eq!(subscription.read_until(&end).await.len(), 101);
    }
    for (first_node, second_node) in [(0, 1), (1, 2), (2, 0)] {
        let mut subscription =
            SubscribeCall::open(&clients[first_node], &[create_id(2, 1)], &[]).await.unwrap();
        let first_sender = loop {
            if let Some(batch) = subscription.read_response().await.unwrap().batches.first() {
                break batch.sender;
            }
        };
        let mut messages = subscription.read_until(&[create_id(first_sender, 40)]).await;
        assert_eq!(messages.len(), 40);
        let mut resumed =
            SubscribeCall::open(&clients[second_node], &subscription.get_cursor(), &[])
                .await
                .unwrap();
        messages.extend(resumed.read_until(&last_ids).await);
        assert_eq!(list_numbers(&messages), Vec::from_iter(1..=100));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cursor_ahead_of_the_node_waits_and_says_so() {
    let (cluster, client) = start_quorum().await;
    publish_all(&client, [create_request("limits", 1..=1)]).await.assert_certified(1..=1);
    let mut subscription = SubscribeCall::open(&client, &[create_id(2, 2)], &[]).await.unwrap();
    let response = subscription.read_response().await.unwrap();
    assert_eq!((response.waiting_for, response.batches.len()), (Some(create_id(2, 2)), 0));

    publish_all(&cluster.connect_client(2).await, [create_request("orders", 1..=3)]).await;
    assert_eq!(subscription.read_response().await.unwrap().waiting_for, None);
    assert_eq!(list_numbers(&subscription.read_until(&[create_id(2, 3)]).await), [1, 3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_whose_end_covers_a_stopped_node_continues_after_a_message_of_its_sibling() {
    let (mut cluster, client) = start_quorum().await;
    let mut after = Vec::new();
    for node in [2, 1] {
        let request = PublishRequest { after, ..create_request("limits", 1..=1) };
        publish_all(&cluster.connect_client(node).await, [request]).await.assert_certified(1..=1);
        after = vec![create_id(2, 1)];
    }
    let end = [create_id(3, 2), create_id(1, 1)];
    let mut subscription = SubscribeCall::open_until(&client, &end, "settlement.*").await;
    assert_eq!(list_numbers(&subscription.read_until(&end[1..]).await), [1]);

    cluster.start_nodes(3..4).await;
    let client = cluster.connect_client(3).await;
    publish_all(&client, [create_request("orders", 1..=3)]).await.assert_certified(1..=3);
    assert_eq!(list_numbers(&subscription.read_until(&end[..1]).await), [1, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_without_an_end_for_a_sender_continues_after_a_message_of_its_sibling() {
    let (cluster, client) = start_quorum().await;
    let end = [create_id(0, u64::MAX), create_id(2, u64::MAX)];
    let mut subscription = SubscribeCall::open_until(&client, &end, "settlement.*").await;
    for (node, after) in [(1, Vec::new()), (2, vec![create_id(1, 1)])] {
        let request = PublishRequest { after, ..create_request("limits", 1..=1) };
        publish_all(&cluster.connect_client(node).await, [request]).await.assert_certified(1..=1);
    }
    assert_eq!(list_numbers(&subscription.read_until(&[create_id(2, 1)]).await), [1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriber_learns_when_the_quorum_is_lost_and_regained() {
    let (mut cluster, client) = start_quorum().await;
    let mut subscription = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    assert!(subscription.read_response().await.unwrap().ready);
    cluster.stop_node(2).await;
    assert!(!subscription.read_response().await.unwrap().ready);
    cluster.start_node(3).await;
    assert!(subscription.read_response().await.unwrap().ready);
}
