//! Receipts, certificates, retries and dependencies.

use std::sync::Arc;

use futures::{StreamExt, stream};
use rivenhall_api::proto::{GetCertificateRequest, PublishRequest, Receipt, RefusalReason};
use rivenhall_node::testing::{Cluster, assert_contains};
use rivenhall_protocol::{LogIndex, Message, MessageCertificate, NodeId, ProducerName, Record};
use rivenhall_storage::{OsFileSystem, StoreOptions, open_store};

use crate::cluster::{get_status, start_quorum, start_quorum_in, wait_for_status};
use crate::streams::{
    PublishCall, SubscribeCall, create_id, create_request, create_requirement, list_numbers,
    prepare_large_certificates, publish_all,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pipelined_requests_get_receipts_in_order() {
    let (_cluster, client) = start_quorum().await;
    let call =
        publish_all(&client, (1..=500).map(|number| create_request("orders", number..=number)))
            .await;
    call.assert_certified(1..=500);
    let message = Message {
        producer: "orders",
        producer_sequence: 500,
        subject: "settlement.order",
        requires: Vec::new().into(),
        payload: b"500",
        headers: Default::default(),
    };
    let expected = Receipt {
        id: Some(create_id(0, 500)),
        producer_sequence: 500,
        fingerprint: message.compute_fingerprint("firm-0").0.to_vec().into(),
        ..Default::default()
    };
    assert_eq!(call.receipts[499], expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_requests_that_ask_get_certificates() {
    let (cluster, client) = start_quorum().await;
    let committee = cluster.load_connector(0).committee().clone();
    let requests = [
        create_request("orders", 1..=2),
        PublishRequest { include_certificates: true, ..create_request("orders", 3..=5) },
        create_request("orders", 6..=6),
    ];
    for is_retry in [false, true] {
        let call = publish_all(&client, requests.clone()).await;
        call.assert_certified(1..=6);
        for receipt in call.receipts {
            let number = receipt.producer_sequence;
            assert_eq!(receipt.duplicate, is_retry);
            if !(3..=5).contains(&number) {
                assert!(receipt.certificate.is_empty());
                continue;
            }
            let certificate = MessageCertificate::decode(&receipt.certificate).unwrap();
            certificate.verify(&committee).unwrap();
            certificate.verify_payload(number.to_string().as_bytes()).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn certificates_of_one_batch_are_split_across_responses() {
    let (_cluster, client) = start_quorum().await;
    let request = prepare_large_certificates(&client, "orders", 1..=100).await;
    let mut call = PublishCall::open(&client, stream::iter([request])).await;
    call.read_response().await.unwrap();
    assert!((1..100).contains(&call.receipts.len()));
    call.read_to_end().await.unwrap();
    call.assert_certified(1..=100);
    for receipt in call.receipts {
        assert_eq!(
            Some(MessageCertificate::decode(&receipt.certificate).unwrap().id.into()),
            receipt.id
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_firm_gets_the_certificate_in_both_encodings() {
    let (cluster, client) = start_quorum().await;
    publish_all(&client, [create_request("orders", 1..=3)]).await.assert_certified(1..=3);
    let mut auditor = cluster.connect_client(2).await;
    wait_for_status(&auditor, |status| status.delivered == [create_id(0, 3)]).await;
    let request = GetCertificateRequest { id: Some(create_id(0, 2)), number: None };
    let response = auditor.get_certificate(request).await.unwrap().into_inner();
    let certificate: MessageCertificate = serde_json::from_str(&response.certificate_json).unwrap();
    assert_eq!(certificate.encode(), response.certificate);
    certificate.verify(cluster.load_connector(2).committee()).unwrap();
    certificate.verify_payload(b"2").unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retry_on_a_restarted_second_node_gets_the_original_receipts() {
    let (mut cluster, client) = start_quorum().await;
    let original = publish_all(&client, [create_request("orders", 1..=4)]).await;
    wait_for_status(&cluster.connect_client(1).await, |status| {
        status.delivered == [create_id(0, 4)]
    })
    .await;
    cluster.stop_node(1).await;
    let (cluster, client) = start_quorum_in(cluster).await;

    let requests = [create_request("orders", 2..=3), create_request("orders", 4..=6)];
    let retry = publish_all(&cluster.connect_client(1).await, requests).await;
    retry.assert_certified(2..=6);
    for (receipt, original) in retry.receipts.iter().zip(&original.receipts[1..]) {
        assert_eq!(*receipt, Receipt { duplicate: true, ..original.clone() });
    }
    assert_eq!((retry.receipts[3].id, retry.receipts[3].duplicate), (Some(create_id(1, 1)), false));
    let mut subscription = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    assert_eq!(
        list_numbers(&subscription.read_until(&[create_id(1, 2)]).await),
        [1, 2, 3, 4, 5, 6]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conflict_refuses_the_messages_behind_it() {
    let (_cluster, client) = start_quorum().await;
    publish_all(&client, [create_request("orders", 1..=3)]).await.assert_certified(1..=3);
    for conflict_number in 1..=3 {
        let mut request = create_request("orders", 1..=5);
        request.messages[conflict_number as usize - 1].payload = "other".into();
        // The last request is invalid, but the conflict precedes it.
        let call = publish_all(
            &client,
            [request, create_request("orders", 6..=6), create_request("", 7..=7)],
        )
        .await;
        call.assert_receipts(1..conflict_number);
        call.assert_refused(
            RefusalReason::SequenceConflict,
            (conflict_number, 4),
            "next free number is 4",
        );
    }
    let call = publish_all(&client, [create_request("orders", 4..=4)]).await;
    assert_eq!((call.receipts[0].id, call.receipts[0].duplicate), (Some(create_id(0, 4)), false));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn missing_dependency_times_out_and_consumes_no_number() {
    let (_cluster, client) = start_quorum().await;
    let create_pair = |producer| {
        let second =
            PublishRequest { dependency_timeout_ms: 50, ..create_request(producer, 2..=3) };
        [create_request(producer, 1..=1), second]
    };

    let mut requests = create_pair("after");
    requests[1].after = vec![create_id(2, 99)];
    let call = publish_all(&client, requests).await;
    call.assert_receipts([1]);
    call.assert_refused(RefusalReason::MissingMessage, (2, 2), "2:99");

    let mut requests = create_pair("requires");
    requests[1].messages[1].requires = vec![create_requirement("firm-1", "limits", 7)];
    let call = publish_all(&client, requests).await;
    call.assert_receipts([1, 2]);
    call.assert_refused(RefusalReason::MissingRequirement, (3, 3), "firm-1/limits/7");

    let [_, request] = create_pair("gap");
    let call = publish_all(&client, [request]).await;
    call.assert_refused(RefusalReason::SequenceGap, (2, 1), "expected 1, found 2");

    let call = publish_all(&client, [create_request("requires", 3..=3)]).await;
    assert_eq!((call.receipts[0].id, call.receipts[0].duplicate), (Some(create_id(0, 4)), false));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn message_waits_for_its_dependencies() {
    let (cluster, client) = start_quorum().await;
    let mut request = create_request("cancellations", 1..=1);
    request.after = vec![create_id(2, 1)];
    request.messages[0].requires = vec![create_requirement("firm-1", "orders", 2)];
    let mut call = PublishCall::open(&client, stream::iter([request.clone()])).await;
    wait_for_status(&client, |status| status.queued_bytes > 0).await;
    let other_client = cluster.connect_client(2).await;
    for number in 1..=2 {
        publish_all(&other_client, [create_request("orders", number..=number)]).await;
    }
    call.read_to_end().await.unwrap();
    call.assert_certified(1..=1);

    let mut subscription = SubscribeCall::open(&other_client, &[], &[]).await.unwrap();
    let messages = subscription.read_until(&[create_id(0, 1)]).await;
    assert_eq!(list_numbers(&messages), [1, 2, 1]);
    assert_eq!(messages[2].requires, request.messages[0].requires);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_unnamed_producer_is_refused() {
    // A node sets its expiry time only after minutes of uptime, so write one to its log.
    let cluster = Cluster::generate();
    {
        let directory = cluster.load_config(0).storage.data_directory;
        let file_system = Arc::new(OsFileSystem::open(&directory).unwrap());
        let committee = Arc::clone(cluster.load_connector(0).committee());
        let (_, mut writer, _) =
            open_store(file_system, committee, NodeId(0), StoreOptions::default()).unwrap();
        writer.commit(vec![(LogIndex(1), Record::ProducerExpiry(2))]).unwrap();
    }
    let (_cluster, client) = start_quorum_in(cluster).await;
    let producer = ProducerName::new_unnamed(1, [7; 16]);
    let call = publish_all(&client, [create_request(producer.as_str(), 1..=1)]).await;
    call.assert_refused(RefusalReason::ProducerExpired, (1, 1), "expired");
    let producer = ProducerName::new_unnamed(2, [7; 16]);
    publish_all(&client, [create_request(producer.as_str(), 1..=1)]).await.assert_certified(1..=1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_restarts_without_a_quorum_returns_the_original_receipts() {
    let (mut cluster, client) = start_quorum().await;
    publish_all(&client, [create_request("orders", 1..=2)]).await.assert_certified(1..=2);
    for node in 0..3 {
        cluster.stop_node(node).await;
    }
    cluster.start_node(0).await;
    let client = cluster.connect_client(0).await;
    publish_all(&client, [create_request("orders", 1..=2)]).await.assert_certified(1..=2);

    let mut conflicting = create_request("orders", 1..=1);
    conflicting.messages[0].payload = "other".into();
    let call = publish_all(&client, [conflicting]).await;
    call.assert_refused(RefusalReason::Recovering, (1, 1), "cannot confirm");
    let call = publish_all(&client, [create_request("orders", 3..=3)]).await;
    call.assert_refused(RefusalReason::NoQuorum, (3, 3), "quorum");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_without_quorum_refuses_and_ends_the_stream() {
    let mut cluster = Cluster::generate();
    cluster.start_node(0).await;
    let client = cluster.connect_client(0).await;
    let mut request = create_request("orders", 1..=2);
    request.messages[0].payload = "refused".into();
    let mut call =
        PublishCall::open(&client, stream::iter([request]).chain(stream::pending())).await;
    call.read_to_end().await.unwrap();
    call.assert_refused(RefusalReason::NoQuorum, (1, 1), "quorum");
    assert_contains(&get_status(&client).await.not_ready_reason, "quorum");

    // Other content under the refused number would conflict if the node had kept the message.
    let (_cluster, client) = start_quorum_in(cluster).await;
    publish_all(&client, [create_request("orders", 1..=2)]).await.assert_certified(1..=2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stopped_node_leaves_the_outcome_unknown() {
    let (mut cluster, client) = start_quorum().await;
    let request =
        PublishRequest { after: vec![create_id(2, 1)], ..create_request("orders", 1..=1) };
    let mut call = PublishCall::open(&client, stream::iter([request])).await;
    let mut subscription = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    wait_for_status(&client, |status| status.queued_bytes > 0).await;
    cluster.stop_node(0).await;
    call.read_to_end().await.unwrap_err();
    assert_eq!((call.receipts.len(), call.refusal), (0, None));
    while subscription.read_response().await.is_ok() {}
    // This fails if a call still holds the lock of the data directory.
    cluster.start_node(0).await;
}
