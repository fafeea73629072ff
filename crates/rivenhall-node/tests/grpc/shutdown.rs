//! Graceful shutdown.

use std::error::Error;
use std::iter;

use futures::{FutureExt, StreamExt, stream};
use rivenhall_api::proto::GetStatusRequest;
use rivenhall_node::testing::run_with_timeout;
use tokio::task::JoinSet;
use tonic::{Code, Status};

use crate::cluster::{start_quorum, wait_for_status};
use crate::streams::{PublishCall, SubscribeCall, create_id, create_request, publish_all};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn draining_node_finishes_accepted_publishes_and_refuses_new_ones() {
    let (cluster, mut client) = start_quorum().await;
    // The second message stays unresolved until node 2 publishes.
    let mut blocked = create_request("orders", 2..=2);
    blocked.after = vec![create_id(2, 1)];
    let requests = stream::iter([create_request("orders", 1..=1), blocked]);
    let mut call = PublishCall::open(&client, requests.chain(stream::pending())).await;
    call.read_response().await.unwrap();
    wait_for_status(&client, |status| status.queued_bytes > 0).await;

    let mut drain = Box::pin(cluster.get_node(0).drain());
    assert_eq!((&mut drain).now_or_never(), None);
    let status = client.publish(stream::iter([create_request("fees", 1..=1)])).await.unwrap_err();
    assert_eq!((status.code(), status.message()), (Code::Unavailable, "the node is stopping"));

    let other_client = cluster.connect_client(2).await;
    publish_all(&other_client, [create_request("limits", 1..=1)]).await.assert_certified(1..=1);
    assert_eq!(call.read_to_end().await.unwrap_err().code(), Code::Unavailable);
    call.assert_certified(1..=2);
    run_with_timeout(drain).await;
}

/// gRPC libraries report a reset stream as `CANCELLED`, which is final, and a closed connection as
/// `UNAVAILABLE`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stopping_node_closes_connections_without_resetting_their_calls() {
    let (mut cluster, _) = start_quorum().await;
    for _ in 0..5 {
        let mut readers = JoinSet::new();
        for _ in 0..16 {
            let client = cluster.connect_client(0).await;
            for _ in 0..16 {
                let mut call = SubscribeCall::open(&client, &[], &[]).await.unwrap();
                readers.spawn(async move {
                    loop {
                        call.read_response().await?;
                    }
                });
            }
            // A connection that is being polled can send a reset before it is dropped.
            readers.spawn(async move {
                loop {
                    client.clone().get_status(GetStatusRequest::default()).await?;
                }
            });
        }
        cluster.stop_node(0).await;
        let results: Vec<Result<(), Status>> = run_with_timeout(readers.join_all()).await;
        for status in results.into_iter().map(Result::unwrap_err) {
            let mut causes = iter::successors(status.source(), |&cause| cause.source());
            let error = causes.find_map(|cause| cause.downcast_ref::<h2::Error>());
            assert!(
                !error.is_some_and(|error| error.is_remote() && error.is_reset()),
                "{status:?}"
            );
        }
        cluster.start_node(0).await;
        cluster.wait_until_ready().await;
    }
}
