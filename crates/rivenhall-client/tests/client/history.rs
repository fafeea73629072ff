//! A sender or an epoch that the client's committee lacks, while no node provides its history.

use rivenhall_api::proto;
use rivenhall_client::{Error, SubscribeOptions};
use rivenhall_protocol::{Digest, DirectoryProof, KeyAttestation, Signature};

use crate::scripted::ScriptedFirm;
use crate::subscriptions::create_response;
use crate::*;

const UNKNOWN_SENDER: u32 = NODE_COUNT as u32;

#[tokio::test]
async fn subscriber_blames_only_a_node_that_answers_the_history_request() {
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[0].is_history_unavailable.send_replace(true);
    let mut subscriber = firm.client.subscribe(SubscribeOptions::default()).unwrap();
    let serve = async {
        for node in &mut firm.nodes {
            node.accept_subscribe().await.send_response(create_response(UNKNOWN_SENDER, &[1], 1));
        }
        std::future::pending().await
    };
    let error = tokio::select! {
        result = subscriber.read_message() => result.unwrap_err(),
        () = serve => unreachable!(),
    };
    assert!(matches!(error, Error::InvalidResponse { node: NodeId(1), .. }), "{error:?}");
}

#[tokio::test]
async fn subscriber_retries_the_history_request_until_its_timeout() {
    for from_earliest in [false, true] {
        let mut firm = ScriptedFirm::start().await;
        firm.nodes[1].stop().await;
        firm.nodes[0].is_history_unavailable.send_replace(true);
        let timeout = Duration::from_secs(1);
        let options = SubscribeOptions { timeout, from_earliest, ..Default::default() };
        let mut subscriber = firm.client.subscribe(options).unwrap();
        let serve = async {
            loop {
                let call = firm.nodes[0].accept_subscribe().await;
                assert_eq!(call.request.from_earliest, from_earliest);
                let _ = call.responses.try_send(Ok(create_response(UNKNOWN_SENDER, &[1], 1)));
            }
        };
        let error = tokio::select! {
            result = run_with_timeout(subscriber.read_message()) => result.unwrap_err(),
            () = serve => unreachable!(),
        };
        assert!(error.is_temporary(), "{error:?}");
    }
}

#[tokio::test]
async fn producer_retries_a_receipt_whose_sender_it_cannot_resolve() {
    let mut firm = ScriptedFirm::start().await;
    let producer = firm.client.create_producer(create_options(1)).unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    for node in &mut firm.nodes {
        node.is_history_unavailable.send_replace(true);
        let call = node.accept_publish(1..=1).await;
        call.send_receipt_batch(vec![proto::Receipt {
            id: Some(proto::MessageId { sender: UNKNOWN_SENDER, sequence: 1 }),
            producer_sequence: 1,
            fingerprint: vec![0; 32].into(),
            ..Default::default()
        }]);
        call.wait_until_closed().await;
    }
    firm.nodes[0].accept_publish(1..=1).await.send_receipts(1..=1);
    expect_receipt(pending).await;
}

#[tokio::test]
async fn certificate_is_invalid_only_if_its_node_answers_the_history_request() {
    let firm = ScriptedFirm::start().await;
    for is_unavailable in [true, false] {
        for node in &firm.nodes {
            node.is_history_unavailable.send_replace(is_unavailable);
        }
        let error = firm.client.get_certificate(parse_id("0:1")).await.unwrap_err();
        assert_eq!(error.is_temporary(), is_unavailable, "{error:?}");
    }
}

#[tokio::test]
async fn key_proof_of_another_epoch_is_retried_until_the_timeout_and_an_invalid_one_is_final() {
    let firm = ScriptedFirm::start().await;
    // Longer than two tries per node, which are 250 ms apart.
    let timeout = Duration::from_secs(1);
    for (epoch, is_history_unavailable, expected_code) in
        [(1, false, "TIMEOUT"), (0, true, "TIMEOUT"), (0, false, "INVALID_RESPONSE")]
    {
        let attestations = vec![KeyAttestation {
            signer: NodeId(0),
            epoch,
            query_digest: Digest([0; 32]),
            newer_versions: Default::default(),
            signature: Signature([0; 64]),
        }];
        let proof =
            DirectoryProof { nonces: vec![], versions: [].into(), keys: vec![], attestations };
        for node in &firm.nodes {
            node.key_proof.send_replace(proof.encode());
            node.is_history_unavailable.send_replace(is_history_unavailable);
        }
        let is_temporary = expected_code == "TIMEOUT";
        let timeout = if is_temporary { timeout } else { TEST_TIMEOUT };
        let options = ProducerOptions { timeout, ..create_options(1) };
        let producer = firm.client.create_producer(options).unwrap();
        let start_time = std::time::Instant::now();
        let pending = producer.publish(create_order(1).with_readers(["firm-1"])).await;
        expect_refused(pending, expected_code).await;
        assert_eq!(start_time.elapsed() >= timeout, is_temporary);
    }
}
