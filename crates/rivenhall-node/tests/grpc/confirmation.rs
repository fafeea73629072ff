//! B9: what a node answers while it has deliveries that no quorum has reported.

use std::time::Duration;

use futures::stream;
use rivenhall_api::proto::{GetCertificateRequest, GetProducerRequest, RefusalReason};
use rivenhall_node::testing::{Cluster, run_with_timeout};
use rivenhall_protocol::{Height, Limits, NodeId, PeerMessage};
use tokio::time::timeout;
use tonic::Code;

use crate::cluster::wait_for_status;
use crate::interceptor::MessageFilter;
use crate::streams::{
    PublishCall, SubscribeCall, create_id, create_request, list_numbers, publish_all,
};

/// The other peer's report lets the node fetch the certificate, but is no quorum.
fn is_second_report(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Ack(ack)
        if ack.signer() == NodeId(2) && ack.progress.delivered[NodeId(0)] > Height(1))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn b9_retry_waits_only_for_the_confirmation_of_its_own_number() {
    for unconfirmed in [create_request("other", 1..=1), create_request("orders", 2..=2)] {
        let mut cluster = Cluster::generate_with(1, Limits::default());
        let (node, filter) = MessageFilter::start_node(&cluster, 0, is_second_report).await;
        cluster.start_nodes(1..3).await;
        run_with_timeout(node.wait_until_ready()).await;
        let client = cluster.connect_client(0).await;
        publish_all(&client, [create_request("orders", 1..=1)]).await.assert_certified(1..=1);
        let _call = PublishCall::open(&client, stream::iter([unconfirmed.clone()])).await;
        wait_for_status(&client, |status| status.members[0].delivered_height == 2).await;

        publish_all(&client, [create_request("orders", 1..=1)]).await.assert_certified(1..=1);
        let get_producer = async |producer: &str| {
            let request = GetProducerRequest { firm: "firm-0".into(), producer: producer.into() };
            client.clone().get_producer(request).await
        };
        let status = get_producer(&unconfirmed.producer).await.unwrap_err();
        assert_eq!(status.code(), Code::Unavailable);
        let is_same_producer = unconfirmed.producer == "orders";
        if !is_same_producer {
            assert_eq!(get_producer("orders").await.unwrap().get_ref().delivered_sequence, 1);
            let mut conflicting = create_request("orders", 1..=1);
            conflicting.messages[0].payload = "other".into();
            let call = publish_all(&client, [conflicting]).await;
            call.assert_refused(RefusalReason::SequenceConflict, (1, 2), "orders");
        }

        let last_number = unconfirmed.first_producer_sequence;
        let retry = create_request(&unconfirmed.producer, 1..=last_number);
        let mut call = PublishCall::open(&client, stream::iter([retry])).await;
        if is_same_producer {
            call.read_response().await.unwrap();
        }
        assert!(timeout(Duration::from_secs(1), call.read_response()).await.is_err());
        call.assert_receipts(1..last_number);
        filter.stop_dropping();
        call.read_to_end().await.unwrap();
        call.assert_certified(1..=last_number);
        node.shutdown().await.unwrap();
    }
}

/// Among five nodes, three reports show a message, and four confirm it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn b10_subscriber_sees_a_message_whose_receipt_and_certificate_wait_for_a_quorum() {
    let mut cluster = Cluster::generate_with_size(5, 1, Limits::default());
    let (node, filter) = MessageFilter::start_node(&cluster, 0, is_second_report).await;
    cluster.start_nodes(1..4).await;
    run_with_timeout(node.wait_until_ready()).await;
    let client = cluster.connect_client(0).await;
    publish_all(&client, [create_request("orders", 1..=1)]).await.assert_certified(1..=1);
    let mut call =
        PublishCall::open(&client, stream::iter([create_request("orders", 2..=2)])).await;
    let mut subscription = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    assert_eq!(list_numbers(&subscription.read_until(&[create_id(0, 2)]).await), [1, 2]);

    let get_certificate = async || {
        client
            .clone()
            .get_certificate(GetCertificateRequest { id: Some(create_id(0, 2)), number: None })
            .await
    };
    assert_eq!(get_certificate().await.unwrap_err().code(), Code::Unavailable);
    let request = GetProducerRequest { firm: "firm-0".into(), producer: "orders".into() };
    assert_eq!(client.clone().get_producer(request).await.unwrap_err().code(), Code::Unavailable);
    let mut retry =
        PublishCall::open(&client, stream::iter([create_request("orders", 2..=2)])).await;
    assert!(timeout(Duration::from_secs(2), retry.read_response()).await.is_err());
    assert!(timeout(Duration::from_millis(1), call.read_response()).await.is_err());

    filter.stop_dropping();
    for mut call in [call, retry] {
        call.read_to_end().await.unwrap();
        call.assert_certified(2..=2);
    }
    get_certificate().await.unwrap();
    node.shutdown().await.unwrap();
}
