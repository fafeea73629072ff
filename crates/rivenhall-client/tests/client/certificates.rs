//! Message certificates from real nodes, and genuine ones that a scripted node misuses.

use rivenhall_api::proto;
use rivenhall_client::{Certified, Error};

use crate::scripted::ScriptedFirm;
use crate::*;

fn create_certificate_options() -> ProducerOptions {
    ProducerOptions { request_certificates: true, ..create_options(1) }
}

async fn certify_order(cluster: &Cluster) -> Certified {
    let client = connect_to_firm(cluster).await;
    let producer = client.create_producer(create_certificate_options()).unwrap();
    run_with_timeout(producer.publish(create_order(1)).await).await.into_result().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn receipts_and_lookups_carry_verified_certificates() {
    let cluster = Cluster::start().await;
    let client = connect_to_firm(&cluster).await;
    for is_duplicate in [false, true] {
        let Certified { receipt, certificate } = certify_order(&cluster).await;
        assert_eq!(receipt.duplicate, is_duplicate);
        for certificate in
            [*certificate.unwrap(), client.get_certificate(receipt.id).await.unwrap()]
        {
            assert_eq!(
                (certificate.id, certificate.fingerprint),
                (receipt.id, receipt.fingerprint)
            );
            certificate.verify_payload(b"order 1").unwrap();
        }
    }
    let error = client.get_certificate(parse_id("2:99")).await.unwrap_err();
    assert!(matches!(error, Error::NotFound(_)), "{error:?}");
    assert_contains(error, "2:99");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn certificate_that_does_not_prove_the_sent_message_is_rejected() {
    let mut cluster = Cluster::start().await;
    let Certified { receipt, certificate } = certify_order(&cluster).await;
    let genuine = certificate.unwrap();
    let mut forged = genuine.clone();
    forged.salt.0[0] ^= 1;
    cluster.stop_node(0).await;
    cluster.stop_node(1).await;
    let mut firm = ScriptedFirm::start_in(cluster).await;

    for (order_number, id, certificate, expected_text) in [
        (2, receipt.id, &genuine, "is not the message that was sent"),
        (1, parse_id("1:7"), &genuine, "expected 1:7"),
        (1, receipt.id, &forged, "is not valid"),
    ] {
        let producer = firm.client.create_producer(create_certificate_options()).unwrap();
        let [pending] = publish_orders(&producer, [order_number]).await;
        let receipt = proto::Receipt {
            certificate: certificate.encode().into(),
            ..Receipt { id, ..receipt }.into()
        };
        for node in &mut firm.nodes {
            node.accept_publish(1..=1).await.send_receipt_batch(vec![receipt.clone()]);
        }
        assert_contains(expect_unknown(pending, "INVALID_RESPONSE").await, expected_text);
    }
    assert_contains(firm.client.get_certificate(receipt.id).await.unwrap_err(), "is not valid");

    // The receipt of a deleted message has no certificate.
    let producer = firm
        .client
        .create_producer(ProducerOptions {
            preferred_node: Some(NodeId(0)),
            ..create_certificate_options()
        })
        .unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    firm.nodes[0].accept_publish(1..=1).await.send_receipt_batch(vec![receipt.into()]);
    assert!(run_with_timeout(pending).await.into_result().unwrap().certificate.is_none());
}

#[tokio::test]
async fn lookup_waits_for_a_node_that_reads_a_slow_archive() {
    let (firm, id) = (
        ScriptedFirm::start().await,
        parse_id(&format!("0:{}", crate::scripted::ARCHIVED_SEQUENCE)),
    );
    assert_contains(firm.client.get_certificate(id).await.unwrap_err(), "is not valid");
}

#[tokio::test]
async fn lookup_waits_for_the_slow_archive_of_a_sibling() {
    for sender in [1, 2] {
        let firm = ScriptedFirm::start().await;
        let id = parse_id(&format!("{sender}:{}", crate::scripted::ARCHIVED_SEQUENCE));
        let error = firm.client.get_certificate(id).await.unwrap_err();
        assert!(matches!(error, Error::InvalidResponse { node: NodeId(1), .. }), "{error:?}");
    }
}
