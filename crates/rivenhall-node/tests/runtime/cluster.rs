//! A generated cluster of four firms with one node each, and the clients that the tests need.

use std::time::Duration;

use rivenhall_api::proto::publish_response::Result as PublishResult;
use rivenhall_api::proto::{
    GetStatusRequest, Publication, PublishRequest, Refusal, SubscribeRequest,
};
use rivenhall_api::{CommitteeFile, Connector, GrpcClient};
use rivenhall_node::provision::{
    ClusterLayout, ClusterPlan, PORTS_PER_NODE, PortReservation, generate_cluster, reserve_ports,
};
use rivenhall_node::{Node, NodeConfig};
use rivenhall_protocol::{Committee, NodeId};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const NODE_COUNT: usize = 4;

/// Fails the test if `future` hangs.
pub(crate) async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), future).await.expect("timed out")
}

pub(crate) async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    run_with_timeout(async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

#[track_caller]
pub(crate) fn assert_contains(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert!(text.contains(part), "expected {part:?} in: {text}");
    }
}

pub(crate) async fn get_start_error(config: NodeConfig) -> String {
    Node::start(config).await.err().expect("the node started").to_string()
}

pub(crate) struct Cluster {
    pub(crate) layout: ClusterLayout,
    pub(crate) committee_file: CommitteeFile,
    pub(crate) committee: Committee,
    _directory: TempDir,
    _ports: PortReservation,
}

impl Cluster {
    pub(crate) fn generate() -> Self {
        let directory = TempDir::new().unwrap();
        let ports = reserve_ports(NODE_COUNT * PORTS_PER_NODE).unwrap();
        let plan = ClusterPlan::new_local(NODE_COUNT, 1, ports.first_port()).unwrap();
        let layout = generate_cluster(&plan, &directory.path().join("cluster")).unwrap();
        let (committee_file, committee) =
            CommitteeFile::load_with_committee(layout.committee_path()).unwrap();
        Self { layout, committee_file, committee, _directory: directory, _ports: ports }
    }

    pub(crate) fn load_config(&self, node: u16) -> NodeConfig {
        NodeConfig::load(self.layout.node_config_path(NodeId(node))).unwrap()
    }

    pub(crate) async fn start_node(&self, node: u16) -> Node {
        Node::start(self.load_config(node)).await.unwrap()
    }

    /// Starts nodes 0 to 2, the smallest quorum, and waits until they are ready.
    pub(crate) async fn start_quorum(&self) -> Vec<Node> {
        let nodes = futures::future::join_all((0..3).map(|node| self.start_node(node))).await;
        for node in &nodes {
            run_with_timeout(node.wait_until_ready()).await;
        }
        nodes
    }

    /// Returns the whole HTTP response.
    pub(crate) async fn send_http_get(&self, node: u16, path: &str) -> String {
        let mut socket = TcpStream::connect(self.load_config(node).listen.http).await.unwrap();
        let request = format!("GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        run_with_timeout(socket.read_to_string(&mut response)).await.unwrap();
        response
    }

    async fn connect_client(&self, node: u16) -> GrpcClient {
        let connector = Connector::load(self.layout.node_profile_path(NodeId(node))).unwrap();
        connector.connect(&connector.endpoints()[0]).await.unwrap()
    }

    pub(crate) async fn get_connected_peers(&self, node: u16) -> Vec<u32> {
        let status = self.connect_client(node).await.get_status(GetStatusRequest {}).await;
        status.unwrap().into_inner().connected_peers
    }

    /// Publishes one message, and returns once it is certified or refused.
    pub(crate) async fn publish_message(
        &self,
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
        let mut client = self.connect_client(node).await;
        let mut responses =
            client.publish(futures::stream::iter([request])).await.unwrap().into_inner();
        match run_with_timeout(responses.message()).await.unwrap().unwrap().result.unwrap() {
            PublishResult::Certified(_) => Ok(()),
            PublishResult::Refused(refusal) => Err(refusal),
        }
    }

    /// Subscribes from the beginning until at least `message_count` messages have arrived.
    pub(crate) async fn read_payloads(&self, node: u16, message_count: usize) -> Vec<Vec<u8>> {
        let mut client = self.connect_client(node).await;
        let mut responses =
            client.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();
        let mut payloads = Vec::new();
        while payloads.len() < message_count {
            let response = run_with_timeout(responses.message()).await.unwrap().unwrap();
            let messages = response.batches.into_iter().flat_map(|batch| batch.messages);
            payloads.extend(messages.map(|message| message.payload.to_vec()));
        }
        payloads
    }
}
