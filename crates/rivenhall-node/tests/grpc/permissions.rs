//! Each permission of `clients.toml`, granted and refused.

use std::fs;

use rivenhall_api::proto::set_abandoned_request::Holder;
use rivenhall_api::proto::{
    CommitCursorRequest, FindCursorRequest, GetCertificateRequest, GetMessageRequest,
    ListConsumersRequest, RefusalReason, SetAbandonedRequest, SettleRequest, SubscribeRequest,
};
use rivenhall_api::{Connector, GrpcClient};
use rivenhall_node::ClientEntry;
use rivenhall_node::testing::{Cluster, assert_contains};
use rivenhall_protocol::{NodeId, ProducerName};
use tonic::{Code, Status};

use crate::cluster::{get_status, start_quorum, start_quorum_in, wait_for_status};
use crate::streams::{
    SubscribeCall, create_id, create_request, create_requirement, list_numbers, publish_all,
};

/// `permissions` is the client's table in `clients.toml`.
async fn connect_with(cluster: &Cluster, name: &str, permissions: &str) -> GrpcClient {
    let profile_path = cluster.issue_client(0, name, toml::from_str(permissions).unwrap()).await;
    let connector = Connector::load(profile_path).unwrap();
    connector.connect(&connector.endpoints()[0]).await.unwrap()
}

#[track_caller]
fn assert_denied<T>(result: Result<T, Status>, expected_text: &str) -> Status {
    let status = result.err().expect("the call was permitted");
    assert_contains(status.message(), expected_text);
    assert_eq!(status.code(), Code::PermissionDenied);
    status
}

/// Publishes 0:1 and 0:3 to `settlement.order`, and 0:2 to `secret.limit`.
async fn start_with_messages() -> (Cluster, GrpcClient) {
    let (cluster, client) = start_quorum().await;
    let mut request = create_request("orders", 1..=3);
    request.messages[1].subject = "secret.limit".into();
    publish_all(&client, [request]).await.assert_certified(1..=3);
    (cluster, client)
}

fn create_certificate_request(sequence: u64) -> GetCertificateRequest {
    GetCertificateRequest { id: Some(create_id(0, sequence)), number: None }
}

fn create_abandon_request() -> SetAbandonedRequest {
    SetAbandonedRequest { holder: Some(Holder::Node(3)), abandoned: true }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_without_permissions_can_only_read_the_status() {
    let (cluster, _) = start_with_messages().await;
    let mut client = connect_with(&cluster, "monitor", "").await;
    assert!(get_status(&client).await.ready);
    let requests = futures::stream::iter([create_request("orders", 4..=4)]);
    assert_denied(client.publish(requests).await, "client monitor may not call Publish");
    assert_denied(SubscribeCall::open(&client, &[], &[]).await, "`subscribe`");
    assert_denied(client.get_certificate(create_certificate_request(1)).await, "`subscribe`");
    assert_denied(client.get_message(GetMessageRequest::default()).await, "`subscribe`");
    assert_denied(client.find_cursor(FindCursorRequest::default()).await, "`subscribe`");
    assert_denied(client.commit_cursor(CommitCursorRequest::default()).await, "`consumers`");
    assert_denied(client.list_consumers(ListConsumersRequest::default()).await, "`consumers`");
    assert_denied(client.set_abandoned(create_abandon_request()).await, "`admin`");
    assert_denied(client.settle(SettleRequest::default()).await, "`admin`");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forbidden_subject_is_refused_and_consumes_no_number() {
    let (cluster, _) = start_with_messages().await;
    let client =
        connect_with(&cluster, "app", "publish = ['settlement.*']\nproducers = ['orders']").await;
    let mut request = create_request("orders", 4..=6);
    request.messages[1].subject = "secret.limit".into();
    let call = publish_all(&client, [request]).await;
    call.assert_receipts([4]);
    call.assert_refused(RefusalReason::PermissionDenied, (5, 5), "publish to secret.limit");
    publish_all(&client, [create_request("orders", 5..=5)]).await.assert_certified(5..=5);

    // A receipt for this exact copy of 0:2 would confirm its payload.
    let mut retry = create_request("orders", 2..=2);
    retry.messages[0].subject = "secret.limit".into();
    let call = publish_all(&client, [retry]).await;
    call.assert_refused(RefusalReason::PermissionDenied, (2, 2), "`publish`");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn producer_of_another_client_is_refused() {
    let (cluster, _) = start_quorum().await;
    let client =
        connect_with(&cluster, "app", "publish = ['>']\nproducers = ['fees', 'pay-*']").await;
    let unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let unnamed = ProducerName::new_unnamed(unix_ms, [7; 16]);
    for producer in ["fees", "pay-1", unnamed.clone().with_owner("app").as_str()] {
        publish_all(&client, [create_request(producer, 1..=1)]).await.assert_certified(1..=1);
    }
    let foreign = unnamed.clone().with_owner("default");
    for producer in ["fees-2", "pay", "fees@app", unnamed.as_str(), foreign.as_str()] {
        let call = publish_all(&client, [create_request(producer, 1..=1)]).await;
        call.assert_refused(RefusalReason::PermissionDenied, (1, 1), "`producers`");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscription_shows_only_permitted_subjects() {
    let (cluster, _) = start_with_messages().await;
    let client = connect_with(&cluster, "app", "subscribe = ['settlement.*']").await;
    for patterns in [&[][..], &["settlement.*"], &["settlement.order"]] {
        let mut call = SubscribeCall::open(&client, &[], patterns).await.unwrap();
        assert_eq!(list_numbers(&call.read_until(&[create_id(0, 3)]).await), [1, 3]);
    }
    let request = SubscribeRequest { stored_encoding: true, ..Default::default() };
    let mut call = SubscribeCall::open_request(&client, request).await.unwrap();
    assert_eq!(list_numbers(&call.read_until(&[create_id(0, 3)]).await), [1, 3]);
    for pattern in [">", "*.*", "settlement.>", "secret.limit"] {
        assert_denied(
            SubscribeCall::open(&client, &[], &["settlement.order", pattern]).await,
            pattern,
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn certificate_needs_permission_for_its_message() {
    let (cluster, _) = start_with_messages().await;
    for (name, permissions) in [
        ("reader", "subscribe = ['settlement.>']\nadmin = true"),
        ("writer", "publish = ['settlement.>']\nproducers = ['orders']"),
    ] {
        let mut client = connect_with(&cluster, name, permissions).await;
        client.get_certificate(create_certificate_request(1)).await.unwrap();
        let status =
            assert_denied(client.get_certificate(create_certificate_request(2)).await, "0:2");
        assert!(!status.message().contains("secret"), "{status}");
    }
    let mut client = connect_with(&cluster, "other-writer", "publish = ['>']").await;
    assert_denied(client.get_certificate(create_certificate_request(1)).await, "0:1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn message_needs_permission_to_read_it_unless_it_is_the_publishers_private_one() {
    let (cluster, client) = start_with_messages().await;
    let mut request = create_request("orders", 4..=4);
    request.messages[0].headers.insert("rivenhall-envelope".into(), "0".into());
    publish_all(&client, [request]).await.assert_certified(4..=4);
    for (name, permissions, expected_numbers) in [
        ("reader", "subscribe = ['settlement.>']", &[1, 3, 4][..]),
        ("writer", "publish = ['>']\nproducers = ['orders']", &[4]),
        ("other-writer", "publish = ['>']\nproducers = ['fees']", &[]),
    ] {
        let mut client = connect_with(&cluster, name, permissions).await;
        for number in 1..=4 {
            let name = create_requirement("firm-0", "orders", number);
            for (id, name) in [(Some(create_id(0, number)), None), (None, Some(name))] {
                let result = client
                    .get_message(GetMessageRequest { id, number: name, ..Default::default() })
                    .await;
                if expected_numbers.contains(&number) {
                    let messages = result.unwrap().into_inner().batch.unwrap().messages;
                    assert_eq!(list_numbers(&messages), [number]);
                } else {
                    assert!(!assert_denied(result, "read message").message().contains("secret"));
                }
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn publish_permission_gives_no_certificate_of_another_firms_producer() {
    let (cluster, client) = start_quorum().await;
    publish_all(&cluster.connect_client(2).await, [create_request("orders", 1..=1)]).await;
    wait_for_status(&client, |status| status.delivered == [create_id(2, 1)]).await;
    let request = GetCertificateRequest { id: Some(create_id(2, 1)), number: None };
    let mut writer = connect_with(&cluster, "writer", "publish = ['>']\nproducers = ['*']").await;
    assert_denied(writer.get_certificate(request.clone()).await, "2:1");
    let mut reader = connect_with(&cluster, "reader", "subscribe = ['>']").await;
    reader.get_certificate(request).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consumer_of_another_client_is_refused() {
    let cluster = Cluster::generate();
    let mut config = cluster.load_config(0);
    config.consumers = ["ledger", "risk"].map(|name| name.parse().unwrap()).into();
    config.save(cluster.layout.node_config_path(NodeId(0))).unwrap();
    let (cluster, _) = start_quorum_in(cluster).await;
    let commit_cursor = async |client: &GrpcClient, consumer: &str| {
        let request = CommitCursorRequest { consumer: consumer.into(), cursor: Vec::new() };
        client.clone().commit_cursor(request).await
    };
    let list_names = async |client: &GrpcClient, consumer: &str| {
        let request = ListConsumersRequest { consumer: consumer.into() };
        let consumers = client.clone().list_consumers(request).await?.into_inner().consumers;
        Ok(Vec::from_iter(consumers.into_iter().map(|status| status.name)))
    };

    let client = connect_with(&cluster, "app", "consumers = ['ledger']").await;
    commit_cursor(&client, "ledger").await.unwrap();
    assert_denied(commit_cursor(&client, "risk").await, "use consumer risk");
    assert_denied(list_names(&client, "risk").await, "use consumer risk");
    assert_eq!(list_names(&client, "").await.unwrap(), ["ledger"]);

    let admin = connect_with(&cluster, "admin", "admin = true").await;
    assert_eq!(list_names(&admin, "").await.unwrap(), ["ledger", "risk"]);
    assert_denied(commit_cursor(&admin, "risk").await, "`consumers`");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_an_admin_changes_retention() {
    let (cluster, _) = start_quorum().await;
    let permissions = ClientEntry { admin: false, ..ClientEntry::new_unrestricted() };
    let mut client = connect_with(&cluster, "app", &toml::to_string(&permissions).unwrap()).await;
    assert_denied(client.set_abandoned(create_abandon_request()).await, "`admin`");
    assert!(get_status(&client).await.retention.unwrap().abandoned_nodes.is_empty());
    let mut admin = connect_with(&cluster, "admin", "admin = true").await;
    admin.set_abandoned(create_abandon_request()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn narrowed_permission_ends_the_streams_of_that_client_only() {
    let (cluster, other_client) = start_quorum().await;
    let client = connect_with(&cluster, "app", "subscribe = ['settlement.order']").await;
    let mut call = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    let mut other_call = SubscribeCall::open(&other_client, &[], &[]).await.unwrap();
    call.read_response().await.unwrap();

    let path = cluster.load_config(0).clients;
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("settlement.order", "news"))
        .unwrap();
    cluster.reload_node(0).await.unwrap();
    call.read_response().await.unwrap_err();
    publish_all(&other_client, [create_request("orders", 1..=1)]).await.assert_certified(1..=1);
    assert_eq!(list_numbers(&other_call.read_until(&[create_id(0, 1)]).await), [1]);
}
