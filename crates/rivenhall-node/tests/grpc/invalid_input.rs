//! Each malformed request gets an error that names the cause, and the node keeps working.

use futures::stream;
use rivenhall_api::proto::{
    GetCertificateRequest, Publication, PublishRequest, PublishResponse, RefusalReason, Requirement,
};
use rivenhall_node::testing::assert_contains;
use tonic::{Code, Request};

use crate::cluster::{get_status, start_quorum};
use crate::streams::{
    PublishCall, SubscribeCall, create_id, create_request, create_requirement, publish_all,
};

const MAX_PAYLOAD_BYTES: usize = 1 << 20;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_before_an_invalid_one_are_certified() {
    let (_cluster, client) = start_quorum().await;
    let mut certified_count = 0;
    // `modify` receives the request with the numbers 2 to 4.
    let mut check = async |modify: fn(&mut PublishRequest), refused_number: u64, expected: &str| {
        let producer = format!("producer-{certified_count}");
        let mut requests = [1..=1, 2..=4, 5..=5].map(|numbers| create_request(&producer, numbers));
        modify(&mut requests[1]);
        let call = publish_all(&client, requests).await;
        call.assert_refused(
            RefusalReason::InvalidInput,
            (refused_number, refused_number),
            expected,
        );
        call.assert_receipts(1..refused_number);
        assert!(call.refusal.unwrap().description.len() < 500);
        certified_count += refused_number - 1;
    };
    check(
        |request| request.messages[1].payload = vec![0; MAX_PAYLOAD_BYTES + 1].into(),
        3,
        "1048576",
    )
    .await;
    check(|request| request.messages[1].subject = "a..b".into(), 3, "subject \"a..b\"").await;
    check(|request| request.messages[0].subject = "a.*".into(), 2, "subject \"a.*\"").await;
    check(|request| request.messages[2].subject = "a".repeat(1 << 20), 4, "255").await;
    check(
        |request| request.messages[1].requires = vec![create_requirement("firm-9", "a", 1)],
        3,
        "firm-9/a/1",
    )
    .await;
    check(
        |request| request.messages[1].requires = vec![create_requirement("firm-1", "a", 0)],
        3,
        "firm-1/a/0",
    )
    .await;
    check(
        |request| request.messages[1].requires = vec![create_requirement("firm-1", "a b", 1)],
        3,
        "\"a b\"",
    )
    .await;
    check(|request| request.after = vec![create_id(4, 1)], 2, "4:1").await;
    check(|request| request.after = vec![create_id(1 << 16, 1)], 2, "65536").await;
    check(|request| request.after = vec![create_id(1, 0)], 2, "1:0").await;
    check(|request| request.dependency_timeout_ms = 600_001, 2, "600000").await;
    check(|request| request.producer = "other".into(), 2, "one stream per producer").await;
    check(|request| request.first_producer_sequence = 1, 2, "expected 2").await;
    check(|request| request.first_producer_sequence = 3, 2, "expected 2").await;
    check(|request| request.messages.clear(), 2, "message count").await;
    let call = publish_all(&client, [create_request("last", 1..=1)]).await;
    assert_eq!(call.receipts[0].id, Some(create_id(0, certified_count + 1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_first_request_is_refused() {
    let (_cluster, client) = start_quorum().await;
    for (producer, number, expected) in [
        ("", 1, "producer name"),
        ("a/b", 1, "'/'"),
        ("orders", 0, "producer sequence"),
        ("orders", u64::MAX, "producer sequence"),
    ] {
        let call = publish_all(&client, [create_request(producer, number..=number)]).await;
        call.assert_refused(RefusalReason::InvalidInput, (number, number), expected);
    }
    let call = publish_all(&client, []).await;
    assert_eq!((call.receipts.len(), call.refusal), (0, None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn oversized_request_gets_an_error_that_names_the_limit() {
    let (_cluster, client) = start_quorum().await;
    let max_request_bytes = get_status(&client).await.max_request_bytes as usize;
    let mut requests = [create_request("orders", 1..=1), create_request("orders", 2..=2)];
    requests[1].messages[0].payload = vec![0; 3 * max_request_bytes].into();
    let mut call = PublishCall::open(&client, stream::iter(requests)).await;
    let status = call.read_to_end().await.unwrap_err();
    assert_contains(status.message(), &max_request_bytes.to_string());
    assert_eq!(status.code(), Code::OutOfRange);
    call.assert_receipts([1]);
    publish_all(&client, [create_request("orders", 2..=2)]).await.assert_certified(2..=2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn undecodable_request_gets_an_error_that_names_the_field() {
    let (cluster, client) = start_quorum().await;
    let connector = cluster.load_connector(0);
    let mut raw_client =
        tonic::client::Grpc::new(connector.open_channel(&connector.endpoints()[0]).await.unwrap());
    raw_client.ready().await.unwrap();
    let path = "/rivenhall.v1.BroadcastService/Publish".parse().unwrap();
    // Field 1 is an integer here, and a string in a PublishRequest.
    let codec = tonic_prost::ProstCodec::<_, PublishResponse>::default();
    let response = raw_client.server_streaming(Request::new(create_id(1, 1)), path, codec).await;
    let status = response.unwrap().into_inner().message().await.unwrap_err();
    assert_contains(status.message(), "PublishRequest.producer");
    publish_all(&client, [create_request("orders", 1..=1)]).await.assert_certified(1..=1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_cursor_or_pattern_is_an_invalid_argument() {
    let (_cluster, client) = start_quorum().await;
    for (cursor, patterns, expected) in [
        (vec![create_id(4, 1)], vec![], "cursor entry \"4:1\""),
        (vec![create_id(u32::MAX, 1)], vec![], "4294967295"),
        (vec![create_id(1, 5), create_id(1, 3)], vec![], "one entry per sender"),
        (vec![], vec!["a", "a.>.b"], "\"a.>.b\""),
        (vec![], vec![""], "subject pattern"),
        (vec![], vec!["a"; 257], "the limit is 256"),
    ] {
        let status = SubscribeCall::open(&client, &cursor, &patterns).await.err().expect(expected);
        assert_contains(status.message(), expected);
        assert_eq!(status.code(), Code::InvalidArgument);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn certificate_of_an_unknown_message_is_an_error() {
    let (_cluster, mut client) = start_quorum().await;
    publish_all(&client, [create_request("orders", 1..=1)]).await.assert_certified(1..=1);
    for (id, code, expected) in [
        (None, Code::InvalidArgument, "id is required"),
        (Some(create_id(0, 0)), Code::InvalidArgument, "0:0"),
        (Some(create_id(4, 1)), Code::InvalidArgument, "4:1"),
        (Some(create_id(0, 2)), Code::NotFound, "0:2"),
        (Some(create_id(3, u64::MAX)), Code::NotFound, "3:18446744073709551615"),
    ] {
        let status =
            client.get_certificate(GetCertificateRequest { id, number: None }).await.unwrap_err();
        assert_contains(status.message(), expected);
        assert_eq!(status.code(), code);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_with_too_many_entries_is_rejected_before_it_is_decoded() {
    const MAX_ENTRIES: usize = 65_536;
    let (_cluster, client) = start_quorum().await;
    let mut requests = [(); 3].map(|()| create_request("orders", 2..=3));
    requests[0].messages.resize(MAX_ENTRIES + 1, Publication::default());
    requests[1].after = vec![create_id(0, 1); MAX_ENTRIES - 1];
    requests[2].messages[0].requires = vec![Requirement::default(); MAX_ENTRIES / 2];
    requests[2].messages[1].requires = vec![Requirement::default(); MAX_ENTRIES / 2 - 1];
    for request in requests {
        let requests = [create_request("orders", 1..=1), request];
        let mut call = PublishCall::open(&client, stream::iter(requests)).await;
        let status = call.read_to_end().await.unwrap_err();
        assert_contains(status.message(), "65537 entries");
        assert_eq!(status.code(), Code::OutOfRange);
        call.assert_receipts([1]);
    }
    let mut request = create_request("orders", 2..=3);
    request.after = vec![create_id(0, 1); MAX_ENTRIES - 2];
    publish_all(&client, [request]).await.assert_certified(2..=3);

    let status = SubscribeCall::open(&client, &[], &vec![""; 1 << 18]).await.err().unwrap();
    assert_contains(status.message(), "the limit is 262144");
}
