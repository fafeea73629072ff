//! A generated cluster of four firms with one node each, and the clients that the tests need.

use rivenhall_api::proto::publish_response::Result as PublishResult;
use rivenhall_api::proto::{
    GetStatusRequest, Publication, PublishRequest, Refusal, SubscribeRequest,
};
use rivenhall_node::testing::{Cluster, assert_contains, run_with_timeout};
use rivenhall_node::{Node, NodeConfig};
use rivenhall_protocol::Limits;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub(crate) fn generate_four_firms() -> Cluster {
    Cluster::generate_with(1, Limits::default())
}

#[track_caller]
pub(crate) fn assert_contains_all(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert_contains(text, part);
    }
}

pub(crate) async fn get_start_error(config: NodeConfig) -> String {
    Node::start(config).await.err().expect("the node started").to_string()
}

/// Returns the whole HTTP response.
pub(crate) async fn send_http_get(cluster: &Cluster, node: u16, path: &str) -> String {
    let mut socket = TcpStream::connect(cluster.load_config(node).listen.http).await.unwrap();
    let request = format!("GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    run_with_timeout(socket.read_to_string(&mut response)).await.unwrap();
    response
}

pub(crate) async fn get_connected_peers(cluster: &Cluster, node: u16) -> Vec<u32> {
    let status = cluster.connect_client(node).await.get_status(GetStatusRequest::default()).await;
    status.unwrap().into_inner().connected_peers
}

/// Publishes one message, and returns once it is certified or refused.
pub(crate) async fn publish_message(
    cluster: &Cluster,
    node: u16,
    number: u64,
    payload: &[u8],
) -> Result<(), Refusal> {
    let payload = payload.to_vec().into();
    let request = PublishRequest {
        producer: "payments".into(),
        first_producer_sequence: number,
        messages: vec![Publication { subject: "order".into(), payload, ..Default::default() }],
        ..Default::default()
    };
    let mut client = cluster.connect_client(node).await;
    let mut responses =
        client.publish(futures::stream::iter([request])).await.unwrap().into_inner();
    match run_with_timeout(responses.message()).await.unwrap().unwrap().result.unwrap() {
        PublishResult::Certified(_) => Ok(()),
        PublishResult::Refused(refusal) => Err(refusal),
    }
}

/// Subscribes from the beginning until at least `message_count` messages have arrived.
pub(crate) async fn read_payloads(
    cluster: &Cluster,
    node: u16,
    message_count: usize,
) -> Vec<Vec<u8>> {
    let mut client = cluster.connect_client(node).await;
    let mut responses = client.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();
    let mut payloads = Vec::new();
    while payloads.len() < message_count {
        let response = run_with_timeout(responses.message()).await.unwrap().unwrap();
        let messages = response.batches.into_iter().flat_map(|batch| batch.messages);
        payloads.extend(messages.map(|message| message.payload.to_vec()));
    }
    payloads
}
