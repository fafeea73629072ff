//! C1 with real processes: no command takes a node that is behind for a current one.

use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use rivenhall_api::Connector;
use rivenhall_api::proto::{GetStatusRequest, SubscribeRequest};
use rustix::process::Signal;
use serde_json::Value;
use tokio::process::{Child, Command};
use tokio::time::sleep;

use crate::cluster::{Cluster, Workspace};
use crate::monitoring::{send_request, wait_for_metric};
use crate::process::{BINARY_PATH, FAILED, assert_contains, get_column, send_signal};

const STALL_FILE: &str = "stall";

/// Starts node 0, whose syncs hang while `STALL_FILE` exists.
async fn spawn_node_with_stallable_disk(workspace: &Workspace) -> Child {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/stall_sync.c");
    let library = workspace.get_path("stall_sync.so");
    let compiler =
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiler.await.unwrap().success());
    let mut command = Command::new(BINARY_PATH);
    command.args(["node", "run", "--config"]).arg(workspace.get_path("node-0/node.toml"));
    command.env("LD_PRELOAD", library).env("STALL_SYNC_PATH", workspace.get_path(STALL_FILE));
    command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn node_whose_sync_hangs_blames_its_disk_and_its_clients_fail_over() {
    let workspace = Workspace::generate().await;
    workspace.declare_consumer("ledger");
    let _node = spawn_node_with_stallable_disk(&workspace).await;
    let _peers = [1, 2, 3].map(|node| workspace.spawn_node(node));
    workspace.publish("node-0", "", "first").await.expect_success();
    let command = "subscribe --profile node-0/client.toml --consumer ledger --count 1";
    workspace.run(command).await.expect_success();

    workspace.write_file(STALL_FILE, "");
    let receipts = workspace.publish("firm-0", "", "second").await.expect_json_lines();
    // B12: the batch of node 0 has left, and node 1 has answered the retry.
    assert_eq!(get_column(&receipts, "sender"), [0]);
    assert_eq!(get_column(&receipts, "duplicate"), [true]);
    let result = workspace.run("subscribe --profile firm-0/client.toml --idle-timeout 1ms").await;
    assert_eq!(get_column(&result.expect_json_lines(), "payload"), ["first", "second"]);
    // B11
    let result = workspace.run("subscribe --profile node-0/client.toml --count 2").await;
    assert_eq!(get_column(&result.expect_json_lines(), "payload"), ["first", "second"]);

    assert_contains(&wait_for_metric(&workspace, "disk_stalled 1").await, &["rivenhall_current 0"]);
    assert_contains(&send_request(&workspace, "GET /readyz").await, &["503", "disk"]);
    let is_disk_blamed = |status: &Value| {
        let members = status["members"].as_array().unwrap();
        get_column(members, "available") == [false, true, true, true]
    };
    workspace.wait_until_status(0, is_disk_blamed).await;
    let consumers = workspace.run("consumer list --profile node-0/client.toml").await;
    consumers.expect_output(&["ledger 0 0 node-behind"]);

    std::fs::remove_file(workspace.get_path(STALL_FILE)).unwrap();
    workspace.wait_for_status(0, "ready", true).await;
    workspace.read_messages(0, "", 2).await;
}

#[tokio::test]
async fn idle_timeout_fails_on_a_node_with_an_empty_disk_that_cannot_catch_up() {
    let cluster = Cluster::start().await;
    cluster.publish("node-1", "", "order").await.expect_success();
    for node in [1, 2, 3, 0] {
        cluster.kill_node(node).await;
    }
    std::fs::remove_dir_all(cluster.get_path("node-0/data")).unwrap();
    let _node = cluster.spawn_node(0);
    cluster.wait_for_status(0, "current", false).await;
    let result = cluster.run("subscribe --profile node-0/client.toml --idle-timeout 100ms").await;
    result.expect_failure(FAILED, &["no node is reachable and current", "no quorum"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_during_a_pause_find_the_node_neither_ready_nor_current() {
    const REQUEST_COUNT: usize = 8;
    let cluster = Cluster::start().await;
    let connector = Connector::load(cluster.get_path("node-0/client.toml")).unwrap();
    let client = connector.connect(&connector.endpoints()[0]).await.unwrap();
    cluster.wait_for_status(0, "ready", true).await;
    send_signal(cluster.node_pids[0], Signal::STOP);
    cluster.publish("node-2", "", "order").await.expect_success();
    for node in 1..4 {
        cluster.kill_node(node).await;
    }
    sleep(Duration::from_secs(6)).await;

    let list_positive_responses = async |_| {
        let (mut status_client, mut subscriber) = (client.clone(), client.clone());
        let (probe, status, stream) = tokio::join!(
            send_request(&cluster, "GET /readyz"),
            status_client.get_status(GetStatusRequest { availability_only: true }),
            subscriber.subscribe(SubscribeRequest::default()),
        );
        let status = status.unwrap().into_inner();
        let response = stream.unwrap().into_inner().message().await.unwrap().unwrap();
        [probe.contains(" 200 OK"), status.ready, status.current, response.ready]
    };
    let resume_node = async {
        sleep(Duration::from_millis(300)).await;
        send_signal(cluster.node_pids[0], Signal::CONT);
    };
    let requests = join_all((0..REQUEST_COUNT).map(list_positive_responses));
    assert_eq!(tokio::join!(requests, resume_node).0, [[false; 4]; REQUEST_COUNT]);
}
