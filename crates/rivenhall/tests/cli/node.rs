//! `rivenhall node`: initialization, crashes, restarts and bad input on its ports.

use std::net::Ipv4Addr;

use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::cluster::{Cluster, Workspace};
use crate::process::{BINARY_PATH, FAILED, get_column, run_with_timeout};

const INIT_COMMAND: &str = "node init --config node-0/node.toml";

#[tokio::test]
async fn init_formats_only_a_new_data_directory() {
    let workspace = Workspace::generate().await;
    workspace.run(INIT_COMMAND).await.expect_failure(FAILED, &["node-0/data"]);

    std::fs::remove_dir_all(workspace.get_path("node-0/data")).unwrap();
    workspace.run(INIT_COMMAND).await.expect_output(&["initialized"]);
    Cluster::start_in(workspace).await.publish("node-0", "", "order").await.expect_success();
}

#[tokio::test]
async fn unknown_configuration_key_is_an_error() {
    let workspace = Workspace::generate().await;
    let config = workspace.read_file("node-0/node.toml");
    workspace.write_file("node-0/node.toml", config.replace("disk_budget", "disk_limit"));
    workspace.spawn_node(0).wait_for_exit().await.expect_failure(FAILED, &["disk_limit"]);
}

#[tokio::test]
async fn killed_node_restarts_and_catches_up() {
    let mut cluster = Cluster::start().await;
    cluster.publish("node-3", "--producer p", "before").await.expect_success();
    cluster.kill_node(3).await;
    cluster
        .publish("node-0", "--lines --after 3:1", &"missed\n".repeat(500))
        .await
        .expect_success();

    let mut node = cluster.spawn_node(3);
    cluster.wait_for_status(3, "delivered_count", 501).await;
    let receipts = cluster.publish("node-3", "--producer p --lines", "before\nafter").await;
    assert_eq!(get_column(&receipts.expect_json_lines(), "duplicate"), [true, false]);
    assert_eq!(cluster.read_messages(3, "", 502).await, cluster.read_messages(1, "", 502).await);

    node.send_signal(Signal::TERM);
    node.wait_for_exit().await.expect_success();
    cluster.dev.send_signal(Signal::TERM);
    let result = cluster.dev.wait_for_exit().await;
    result.expect_success();
    assert!(result.stderr.contains("node 3 exited"), "{result:?}");
}

#[tokio::test]
async fn second_process_on_a_data_directory_is_refused() {
    let cluster = Cluster::start().await;
    let result = cluster.spawn_node(0).wait_for_exit().await;
    result.expect_failure(FAILED, &["node-0/data", "another process"]);
    cluster.run("dev --dir .").await.expect_failure(FAILED, &["may still be running"]);
    cluster.publish("node-0", "", "order").await.expect_success();
}

#[tokio::test]
async fn malformed_frames_close_only_their_connection() {
    let cluster = Cluster::start().await;
    for port in cluster.base_port()..cluster.base_port() + 3 {
        let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await.unwrap();
        stream.write_all(&[0xff; 1024]).await.unwrap();
        // The node either closes or resets the connection.
        let _ = run_with_timeout(stream.read_to_end(&mut Vec::new())).await;
    }
    cluster.publish("node-0", "", "order").await.expect_success();
}

#[tokio::test]
async fn only_the_firms_own_client_certificates_are_accepted() {
    let cluster = Cluster::start().await;
    let profile = cluster.read_file("node-0/client.toml");
    for credentials in ["firm-1/client", "node-0/node"] {
        cluster.write_file("node-0/client.toml", profile.replace("firm-0/client", credentials));
        for command in ["status", "subscribe", "publish --subject test", "certificate get 0:1"] {
            let result = cluster.run(&format!("{command} --profile node-0/client.toml")).await;
            result.expect_failure(FAILED, &["certificate"]);
        }
    }
    let receipts = cluster.publish("firm-0", "", "order").await.expect_json_lines();
    assert_eq!(receipts[0]["sequence"], 1);
}

#[tokio::test]
async fn node_raises_a_soft_open_file_limit_that_is_too_low() {
    let cluster = Cluster::start().await;
    cluster.kill_node(0).await;
    let script = r#"ulimit -Sn 14 && RUST_LOG=off exec "$0" node run --config "$1""#;
    let mut shell = Command::new("sh");
    shell.args(["-c", script, BINARY_PATH]).arg(cluster.get_path("node-0/node.toml"));
    let _node = shell.kill_on_drop(true).spawn().unwrap();
    cluster.publish("node-0", "", "order").await.expect_success();
}

#[tokio::test]
async fn certificate_rejected_during_a_retry_has_the_same_exit_status() {
    let workspace = Workspace::generate().await;
    let profile = workspace.read_file("node-0/client.toml");
    workspace.write_file("node-0/client.toml", profile.replace("firm-0/client", "firm-1/client"));
    let mut publisher = workspace.spawn_publisher("node-0", "--lines");
    // More than a pipe holds, so this returns only after the first connection attempt has failed.
    publisher.write_input(&("x".repeat(500_000) + "\n")).await;
    let _node = workspace.spawn_node(0);
    publisher.wait_for_exit().await.expect_failure(FAILED, &["rejected the client certificate"]);
}
