//! Starting a quorum, and reading a node's status.

use rivenhall_api::GrpcClient;
use rivenhall_api::proto::{GetStatusRequest, GetStatusResponse};
use rivenhall_node::testing::{Cluster, wait_until};

/// Like [`start_quorum_in`], in a new cluster with the default limits.
pub(crate) async fn start_quorum() -> (Cluster, GrpcClient) {
    start_quorum_in(Cluster::generate()).await
}

/// Starts the nodes 0 to 2, and returns a client of node 0.
pub(crate) async fn start_quorum_in(mut cluster: Cluster) -> (Cluster, GrpcClient) {
    cluster.start_nodes(0..3).await;
    let client = cluster.connect_client(0).await;
    (cluster, client)
}

pub(crate) async fn get_status(client: &GrpcClient) -> GetStatusResponse {
    client.clone().get_status(GetStatusRequest::default()).await.unwrap().into_inner()
}

pub(crate) async fn wait_for_status(
    client: &GrpcClient,
    condition: impl Fn(&GetStatusResponse) -> bool,
) {
    wait_until(async || condition(&get_status(client).await)).await;
}
