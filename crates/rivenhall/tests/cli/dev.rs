//! `rivenhall dev`: generated files, reuse, ports and the lifetime of its children.

use std::net::{Ipv4Addr, TcpListener, TcpStream};

use rustix::process::Signal;

use crate::cluster::{Cluster, NODE_COUNT, Workspace};
use crate::process::{FAILED, get_column, wait_until};

#[tokio::test]
async fn generate_only_writes_the_documented_layout() {
    let workspace = Workspace::generate().await;
    for name in ["committee.toml", "node-3/node.toml", "node-3/client.toml", "node-3/data"] {
        assert!(workspace.get_path(name).exists(), "{name}");
    }
    let profile = workspace.read_file("firm-1/client.toml");
    for port in [2, 3].map(|node| workspace.base_port() + 3 * node + 1) {
        assert!(profile.contains(&format!("127.0.0.1:{port}")), "{profile}");
    }
}

#[tokio::test]
async fn signal_stops_all_nodes_and_the_directory_is_reusable() {
    let mut workspace = Workspace::new();
    let mut expected = Vec::new();
    for (signal, payload) in [(Signal::INT, "first"), (Signal::TERM, "second")] {
        let mut cluster = Cluster::start_in(workspace).await;
        cluster.publish("node-0", "", payload).await.expect_success();
        expected.push(payload);
        assert_eq!(
            get_column(&cluster.read_messages(3, "", expected.len()).await, "payload"),
            expected
        );

        cluster.dev.send_signal(signal);
        cluster.dev.wait_for_exit().await.expect_success();
        assert!((0..NODE_COUNT).all(|node| !cluster.has_process(node)));
        workspace = cluster.workspace;
    }
}

#[tokio::test]
async fn no_node_outlives_a_killed_parent() {
    let cluster = Cluster::start().await;
    cluster.dev.send_signal(Signal::KILL);
    for node in 0..NODE_COUNT as u16 {
        let http_address = (Ipv4Addr::LOCALHOST, cluster.base_port() + 3 * node + 2);
        wait_until(async || TcpStream::connect(http_address).is_err()).await;
    }
}

#[tokio::test]
async fn occupied_port_is_reported_before_anything_is_written() {
    let workspace = Workspace::new();
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, workspace.base_port() + 4)).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let result = workspace.run(&workspace.format_dev_command()).await;
    result.expect_failure(FAILED, &[&address, "gRPC port of node 1", "--base-port"]);
    assert!(workspace.is_empty());
}

#[tokio::test]
async fn directory_with_other_parameters_is_refused() {
    let workspace = Workspace::generate().await;
    for (flag, existing) in [
        ("--nodes 7", "--nodes 4"),
        ("--nodes-per-firm 1", "--nodes-per-firm 2"),
        ("--base-port 9000", &format!("--base-port {}", workspace.base_port())),
    ] {
        let result = workspace.run(&format!("dev --dir . --generate-only {flag}")).await;
        result.expect_failure(FAILED, &[flag, existing]);
    }
    workspace.run("dev --dir . --generate-only").await.expect_output(&["reused 4 nodes"]);
}

#[tokio::test]
async fn parameters_out_of_range_are_refused() {
    let workspace = Workspace::new();
    for (flag, expected) in [
        ("--nodes 3", "4 to 1024"),
        ("--nodes 1025", "4 to 1024"),
        ("--nodes-per-firm 0", "nodes per firm"),
        ("--base-port 65530", "65530"),
    ] {
        let result = workspace.run(&format!("dev --dir . --generate-only {flag}")).await;
        result.expect_failure(FAILED, &[expected]);
    }
    assert!(workspace.is_empty());
}

#[tokio::test]
async fn node_that_cannot_start_is_reported_with_its_error() {
    let workspace = Workspace::generate().await;
    workspace.write_file("node-2/signing.key", "invalid");
    workspace.run("dev --dir .").await.expect_failure(FAILED, &["node 2", "signing.key"]);
}
