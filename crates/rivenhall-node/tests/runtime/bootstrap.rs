//! `--bootstrap`: one command line for a committee's first start and for a replaced volume.

use std::fs;
use std::ops::Range;

use futures::future::join_all;
use rivenhall_api::CommitteeFile;
use rivenhall_api::proto::GetStatusRequest;
use rivenhall_node::testing::{Cluster, NODE_COUNT, assert_contains, run_with_timeout, wait_until};
use rivenhall_node::{Node, NodeConfig};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use crate::cluster::{generate_four_firms, publish_message, read_payloads, send_http_get};

fn load_empty_node(cluster: &Cluster, node: u16) -> NodeConfig {
    let mut config = cluster.load_config(node);
    fs::remove_dir_all(&config.storage.data_directory).unwrap();
    config.storage.allows_bootstrap = true;
    config
}

fn spawn_node(config: NodeConfig) -> JoinHandle<Node> {
    tokio::spawn(async { Node::start(config).await.unwrap() })
}

fn spawn_empty_nodes(cluster: &Cluster, nodes: Range<u16>) -> Vec<JoinHandle<Node>> {
    nodes.map(|node| spawn_node(load_empty_node(cluster, node))).collect()
}

async fn wait_until_ready(starts: Vec<JoinHandle<Node>>) -> Vec<Node> {
    let nodes = run_with_timeout(join_all(starts)).await;
    let nodes = Vec::from_iter(nodes.into_iter().map(Result::unwrap));
    run_with_timeout(join_all(nodes.iter().map(Node::wait_until_ready))).await;
    nodes
}

async fn wait_until_only_awaiting(cluster: &Cluster, node: u16, expected_peer: u16) {
    let address = cluster.load_config(node).listen.http;
    wait_until(async || TcpStream::connect(address).await.is_ok()).await;
    let expected = format!("waiting for nodes [{expected_peer}] to report");
    wait_until(async || send_http_get(cluster, node, "/readyz").await.contains(&expected)).await;
    assert_contains(send_http_get(cluster, node, "/readyz").await, "503");
    assert_contains(send_http_get(cluster, node, "/livez").await, "200 OK");
    let directory = cluster.load_config(node).storage.data_directory;
    assert_eq!(fs::read_dir(directory).unwrap().count(), 0);
}

async fn list_recovery_counts(cluster: &Cluster, node: u16) -> Vec<u64> {
    let status = cluster.connect_client(node).await.get_status(GetStatusRequest::default()).await;
    let status = status.unwrap().into_inner();
    assert!(status.equivocating_nodes.is_empty());
    status.members.iter().map(|member| member.recovery_count).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn committee_starts_once_all_nodes_are_empty_and_recovers_a_replaced_volume() {
    let cluster = generate_four_firms();
    let mut starts = spawn_empty_nodes(&cluster, 0..3);
    wait_until_only_awaiting(&cluster, 0, 3).await;
    starts.extend(spawn_empty_nodes(&cluster, 3..NODE_COUNT));
    let mut nodes = wait_until_ready(starts).await;
    assert_eq!(list_recovery_counts(&cluster, 1).await, [0; 4]);

    // Node 3 only accepts connections, and node 0 only dials.
    for (node, number) in [(3, 1), (0, 1)] {
        publish_message(&cluster, node, number, b"before").await.unwrap();
        nodes.remove(node.into()).shutdown().await.unwrap();
        nodes.extend(wait_until_ready(spawn_empty_nodes(&cluster, node..node + 1)).await);
        publish_message(&cluster, node, number + 1, b"after").await.unwrap();
    }
    assert_eq!(read_payloads(&cluster, 1, 4).await, [&b"before"[..], b"after"].repeat(2));
    assert_eq!(list_recovery_counts(&cluster, 1).await, [1, 0, 0, 1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn quorum_of_empty_nodes_starts_no_second_history() {
    let mut cluster = generate_four_firms();
    cluster.start_nodes(0..NODE_COUNT).await;
    publish_message(&cluster, 0, 1, b"first history").await.unwrap();
    cluster.stop_all_nodes().await;

    let starts = spawn_empty_nodes(&cluster, 0..3);
    for node in 0..3 {
        wait_until_only_awaiting(&cluster, node, 3).await;
    }
    cluster.start_node(3).await;
    let _nodes = run_with_timeout(join_all(starts)).await;
    for node in 0..3 {
        let is_recovering = |response: String| response.contains("recovering");
        wait_until(async || is_recovering(send_http_get(&cluster, node, "/readyz").await)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_node_with_another_committee_file_counts_only_once_that_is_corrected() {
    let cluster = generate_four_firms();
    let mut config = load_empty_node(&cluster, 0);
    let mut file = CommitteeFile::load(&config.committee).unwrap();
    file.limits.max_batch_messages -= 1;
    config.committee.set_extension("other");
    file.save(&config.committee).unwrap();
    let mut starts = spawn_empty_nodes(&cluster, 1..NODE_COUNT);
    starts.push(spawn_node(config.clone()));
    for node in 1..NODE_COUNT {
        wait_until_only_awaiting(&cluster, node, 0).await;
    }
    wait_until(async || TcpStream::connect(config.listen.http).await.is_ok()).await;
    assert_contains(send_http_get(&cluster, 0, "/readyz").await, "nodes [1, 2, 3] to report");

    fs::copy(cluster.layout.committee_path(), config.committee).unwrap();
    let _nodes = wait_until_ready(starts).await;
    assert_eq!(list_recovery_counts(&cluster, 1).await, [0; 4]);
}
