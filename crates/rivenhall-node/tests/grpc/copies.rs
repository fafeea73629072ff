//! D3 for a named producer, which has two copies only if a batch is delayed beyond its reservation.

use futures::stream;
use rivenhall_api::proto::{RefusalReason, SubscribeRequest};
use rivenhall_node::testing::{Cluster, NODE_COUNT, run_with_timeout, wait_until};
use rivenhall_protocol::{NodeId, PeerMessage};

use crate::cluster::wait_for_status;
use crate::interceptor::MessageFilter;
use crate::streams::{
    PublishCall, SubscribeCall, create_id, create_request, list_numbers, publish_all,
};

fn is_batch_of_first_node(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Batch(batch) if batch.header().sender == NodeId(0))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn d3_two_copies_of_a_named_producer_are_shown_once_whichever_the_cursor_covers() {
    let (mut cluster, mut peers) = (Cluster::generate(), Vec::new());
    for node in 1..NODE_COUNT {
        peers.push(MessageFilter::start_node(&cluster, node, is_batch_of_first_node).await);
    }
    cluster.start_nodes(0..1).await;
    for (node, _) in &peers {
        run_with_timeout(node.wait_until_ready()).await;
    }
    let (original, sibling) = (cluster.connect_client(0).await, cluster.connect_client(1).await);
    let request = create_request("orders", 1..=3);
    // D6: a check may expire on a busy machine.
    wait_until(async || {
        let mut call = PublishCall::open(&original, stream::iter([request.clone()])).await;
        tokio::select! {
            _ = call.read_response() => false,
            () = wait_for_status(&original, |it| it.members[0].acked_height > 0) => true,
        }
    })
    .await;
    wait_until(async || {
        let call = publish_all(&sibling, [request.clone()]).await;
        assert!(call.refusal.iter().all(|it| it.reason() == RefusalReason::Recovering));
        call.refusal.is_none()
    })
    .await;
    peers.iter().for_each(|(_, filter)| filter.stop_dropping());

    let last_ids = [create_id(0, 3), create_id(1, 3)];
    for node in 0..NODE_COUNT {
        let client = cluster.connect_client(node).await;
        for (cursor, expected_numbers) in [
            (&[][..], &[1, 2, 3][..]),
            (&[create_id(0, 1)], &[2, 3]),
            (&[create_id(1, 1)], &[2, 3]),
            (&[create_id(0, 1), create_id(1, 2)], &[3]),
            (&last_ids[..1], &[]),
            (&last_ids[1..], &[]),
        ] {
            for stored_encoding in [false, true] {
                let request = SubscribeRequest {
                    cursor: cursor.into(),
                    stored_encoding,
                    ..Default::default()
                };
                let mut call = SubscribeCall::open_request(&client, request.clone()).await.unwrap();
                let numbers = list_numbers(&call.read_until(&last_ids).await);
                assert_eq!(numbers, expected_numbers, "node {node}, {request:?}");
            }
        }
    }
    for (node, _) in peers {
        node.shutdown().await.unwrap();
    }
}
