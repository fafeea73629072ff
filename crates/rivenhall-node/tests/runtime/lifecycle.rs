//! Starting, stopping and restarting nodes, and their readiness.

use bytesize::ByteSize;
use rivenhall_node::{Node, init_node};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{Cluster, assert_contains, get_start_error, run_with_timeout, wait_until};
use crate::mock_peer::wait_until_closed;

#[tokio::test]
async fn readiness_follows_the_quorum_and_liveness_does_not() {
    let cluster = Cluster::generate();
    let mut nodes = cluster.start_quorum().await;
    assert_contains(&cluster.send_http_get(0, "/readyz").await, &["200 OK", "ready"]);

    nodes.pop().unwrap().shutdown().await.unwrap();
    wait_until(async || !cluster.send_http_get(0, "/readyz").await.contains("200 OK")).await;
    assert_contains(&cluster.send_http_get(0, "/readyz").await, &["503", "no quorum", "2 nodes"]);
    assert_contains(&cluster.send_http_get(0, "/livez").await, &["200 OK"]);

    let _replacement = cluster.start_node(3).await;
    wait_until(async || cluster.send_http_get(0, "/readyz").await.contains("200 OK")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_node_catches_up_from_the_disks_of_restarted_peers() {
    let cluster = Cluster::generate();
    // More than one fetch response holds.
    let payloads: Vec<_> = (0..12).map(|index| vec![index; 512 << 10]).collect();
    let nodes = cluster.start_quorum().await;
    for (number, payload) in (1..).zip(&payloads) {
        cluster.publish_message(0, number, payload).await.unwrap();
    }
    for node in nodes {
        node.shutdown().await.unwrap();
    }

    let _nodes = (cluster.start_quorum().await, cluster.start_node(3).await);
    assert!(run_with_timeout(cluster.read_payloads(3, payloads.len())).await == payloads);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_at_its_disk_budget_refuses_publishes_until_the_budget_is_raised() {
    let cluster = Cluster::generate();
    let _nodes = cluster.start_quorum().await;
    let mut config = cluster.load_config(3);
    config.storage.disk_budget = ByteSize::mib(2);
    let node = Node::start(config).await.unwrap();
    run_with_timeout(node.wait_until_ready()).await;
    for number in 1..=2 {
        cluster.publish_message(3, number, &vec![0; 1 << 20]).await.unwrap();
    }
    let refusal = cluster.publish_message(3, 3, b"third").await.unwrap_err();
    assert_contains(&refusal.description, &["disk_budget"]);
    assert_contains(&cluster.send_http_get(3, "/readyz").await, &["503", "disk_budget"]);
    node.shutdown().await.unwrap();

    let node = cluster.start_node(3).await;
    run_with_timeout(node.wait_until_ready()).await;
    cluster.publish_message(3, 3, b"third").await.unwrap();
    assert_eq!(run_with_timeout(cluster.read_payloads(3, 3)).await[2], b"third");
}

#[tokio::test]
async fn second_node_on_one_data_directory_is_refused() {
    let cluster = Cluster::generate();
    let node = cluster.start_node(3).await;
    assert_contains(&get_start_error(cluster.load_config(3)).await, &["node-3/data", "locked"]);
    assert_contains(&cluster.send_http_get(3, "/livez").await, &["200 OK"]);
    node.shutdown().await.unwrap();
}

#[tokio::test]
async fn only_init_creates_a_data_directory_and_only_once() {
    let cluster = Cluster::generate();
    let mut config = cluster.load_config(3);
    config.storage.data_directory.set_file_name("other-data");
    assert_contains(&get_start_error(config.clone()).await, &["other-data", "node init"]);
    init_node(&config).unwrap();
    assert_contains(&init_node(&config).unwrap_err().to_string(), &["already initialized"]);
    Node::start(config).await.unwrap().shutdown().await.unwrap();
}

#[tokio::test]
async fn occupied_port_is_named_and_the_failed_start_holds_nothing() {
    let cluster = Cluster::generate();
    let config = cluster.load_config(3);
    let _listener = TcpListener::bind(config.listen.grpc).await.unwrap();
    for _ in 0..2 {
        let error = get_start_error(config.clone()).await;
        assert_contains(&error, &["listen.grpc", &config.listen.grpc.to_string()]);
    }
}

#[tokio::test]
async fn idle_http_connections_block_neither_probes_nor_shutdown() {
    let cluster = Cluster::generate();
    let node = cluster.start_node(3).await;
    let address = cluster.load_config(3).listen.http;
    let mut sockets = Vec::new();
    // More than the connection limit, so the oldest is closed.
    for _ in 0..70 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    wait_until_closed(&mut sockets[0]).await;
    assert_contains(&cluster.send_http_get(3, "/livez").await, &["200 OK"]);
    run_with_timeout(node.shutdown()).await.unwrap();
}
