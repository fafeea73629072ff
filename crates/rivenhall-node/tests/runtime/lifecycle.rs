//! Starting, stopping and restarting nodes, and their readiness.

use bytesize::ByteSize;
use rivenhall_node::testing::{Cluster, run_with_timeout, wait_until};
use rivenhall_node::{Node, init_node};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{
    assert_contains_all, generate_four_firms, get_start_error, publish_message, read_payloads,
    send_http_get,
};
use crate::mock_peer::wait_until_closed;

#[tokio::test]
async fn readiness_follows_the_quorum_and_liveness_does_not() {
    let mut cluster = generate_four_firms();
    cluster.start_nodes(0..3).await;
    assert_contains_all(&send_http_get(&cluster, 0, "/readyz").await, &["200 OK", "ready"]);

    cluster.stop_node(2).await;
    wait_until(async || !send_http_get(&cluster, 0, "/readyz").await.contains("200 OK")).await;
    assert_contains_all(
        &send_http_get(&cluster, 0, "/readyz").await,
        &["503", "no quorum", "2 nodes"],
    );
    assert_contains_all(&send_http_get(&cluster, 0, "/livez").await, &["200 OK"]);

    cluster.start_node(3).await;
    wait_until(async || send_http_get(&cluster, 0, "/readyz").await.contains("200 OK")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_node_catches_up_from_the_disks_of_restarted_peers() {
    let mut cluster = generate_four_firms();
    // More than one fetch response holds.
    let payloads: Vec<_> = (0..12).map(|index| vec![index; 512 << 10]).collect();
    cluster.start_nodes(0..3).await;
    for (number, payload) in (1..).zip(&payloads) {
        publish_message(&cluster, 0, number, payload).await.unwrap();
    }
    cluster.stop_all_nodes().await;

    cluster.start_nodes(0..4).await;
    assert!(run_with_timeout(read_payloads(&cluster, 3, payloads.len())).await == payloads);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_at_its_disk_budget_refuses_publishes_until_the_budget_is_raised() {
    let mut cluster = Cluster::generate_with_small_ranges(1);
    cluster.start_nodes(0..3).await;
    let mut config = cluster.load_config(3);
    config.storage.disk_budget = Some(ByteSize::mib(16));
    config.consumers.insert("ledger".parse().unwrap());
    cluster.start_node_with(config).await;
    cluster.wait_until_ready().await;
    let mut number = 1;
    let refusal = loop {
        match publish_message(&cluster, 3, number, &vec![0; 1 << 20]).await {
            Ok(_) => number += 1,
            Err(refusal) => break refusal,
        }
    };
    assert_contains_all(&refusal.description, &["disk_budget", "consumer ledger"]);
    assert_contains_all(&send_http_get(&cluster, 3, "/readyz").await, &["503", "disk_budget"]);
    cluster.stop_node(3).await;

    cluster.start_node(3).await;
    cluster.wait_until_ready().await;
    publish_message(&cluster, 3, number, b"last").await.unwrap();
    let payloads = run_with_timeout(read_payloads(&cluster, 3, number as usize)).await;
    assert_eq!(payloads.last().unwrap(), b"last");
}

#[tokio::test]
async fn second_node_on_one_data_directory_is_refused() {
    let mut cluster = generate_four_firms();
    cluster.start_node(3).await;
    assert_contains_all(&get_start_error(cluster.load_config(3)).await, &["node-3/data", "locked"]);
    assert_contains_all(&send_http_get(&cluster, 3, "/livez").await, &["200 OK"]);
    cluster.stop_node(3).await;
}

#[tokio::test]
async fn init_creates_a_data_directory_only_once() {
    let cluster = generate_four_firms();
    let mut config = cluster.load_config(3);
    config.storage.data_directory.set_file_name("other-data");
    init_node(&config).unwrap();
    assert_contains_all(&init_node(&config).unwrap_err().to_string(), &["already initialized"]);
    Node::start(config).await.unwrap().shutdown().await.unwrap();
}

#[tokio::test]
async fn occupied_port_is_named_and_the_failed_start_holds_nothing() {
    let cluster = generate_four_firms();
    let config = cluster.load_config(3);
    let _listener = TcpListener::bind(config.listen.grpc).await.unwrap();
    for _ in 0..2 {
        let error = get_start_error(config.clone()).await;
        assert_contains_all(&error, &["listen.grpc", &config.listen.grpc.to_string()]);
    }
}

#[tokio::test]
async fn idle_http_connections_block_neither_probes_nor_shutdown() {
    let mut cluster = generate_four_firms();
    cluster.start_node(3).await;
    let address = cluster.load_config(3).listen.http;
    let mut sockets = Vec::new();
    // More than the connection limit, so the oldest is closed.
    for _ in 0..70 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    wait_until_closed(&mut sockets[0]).await;
    assert_contains_all(&send_http_get(&cluster, 3, "/livez").await, &["200 OK"]);
    cluster.stop_node(3).await;
}
