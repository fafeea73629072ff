//! A node whose host restricts or stalls it: socket options, files, descriptors and standard error.

use std::net::Ipv4Addr;
use std::process::Stdio;

use rivenhall_api::Connector;
use rivenhall_api::proto::GetStatusRequest;
use rivenhall_node::NodeConfig;
use rustix::process::Signal;
use seccompiler::{SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompRule};
use tokio::net::TcpStream;
use tokio::net::unix::pipe;
use tokio::process::Command;

use crate::cluster::Workspace;
use crate::process::{
    BINARY_PATH, FAILED, assert_contains, run_with_timeout, send_signal, wait_until,
};
use crate::sync_failure::run_with_failing_rules;

/// Runs node 0 after the shell command `setup`.
fn create_node_command(workspace: &Workspace, setup: &str) -> Command {
    let mut command = Command::new("sh");
    let script = format!(r#"{setup} && exec "$0" node run --config node-0/node.toml"#);
    command.args(["-c", &script, BINARY_PATH]).current_dir(workspace.get_path(""));
    command.env_remove("RUST_LOG").stderr(Stdio::piped()).kill_on_drop(true);
    command
}

#[tokio::test]
async fn invalid_worker_thread_count_is_an_error() {
    let workspace = Workspace::generate().await;
    let output = create_node_command(&workspace, "export RIVENHALL_WORKER_THREADS=0")
        .output()
        .await
        .unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains("RIVENHALL_WORKER_THREADS is \"0\""),
        "{stderr}"
    );
}

#[tokio::test]
async fn peer_connections_continue_when_the_congestion_control_cannot_be_restarted() {
    let workspace = Workspace::generate().await;
    let _peers = [1, 2].map(|node| workspace.spawn_node(node));
    // The level, name and value length in `setsockopt`. Selecting BBR still succeeds.
    let arguments = [(1, libc::IPPROTO_TCP), (2, libc::TCP_CONGESTION), (4, "reno".len() as i32)];
    let conditions = arguments.map(|(index, value)| {
        SeccompCondition::new(index, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, value as u64)
            .unwrap()
    });
    let rules = [(libc::SYS_setsockopt, vec![SeccompRule::new(conditions.into()).unwrap()])];
    let runtime = tokio::runtime::Handle::current();
    let _node = run_with_failing_rules(rules.into(), || {
        let _guard = runtime.enter();
        create_node_command(&workspace, "true").spawn().unwrap()
    });
    workspace.publish("node-0", "", "order").await.expect_success();
}

#[tokio::test]
async fn sigterm_stops_a_node_whose_reload_waits_for_a_file() {
    let workspace = Workspace::generate().await;
    let mut node = workspace.spawn_node(0);
    workspace.wait_for_status(0, "node", 0).await;
    let path = workspace.get_path("node-0/node.toml");
    std::fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().await.unwrap().success());
    node.send_signal(Signal::HUP);
    // Opening succeeds once the node has opened the other end.
    let mut writer = None;
    wait_until(async || {
        writer = pipe::OpenOptions::new().open_sender(&path).ok();
        writer.is_some()
    })
    .await;
    node.send_signal(Signal::TERM);
    node.wait_for_exit().await.expect_success();
}

/// Returns the write end, on which every write blocks, and the read end.
async fn create_full_pipe() -> (Stdio, pipe::Receiver) {
    let (sender, receiver) = pipe::pipe().unwrap();
    sender.writable().await.unwrap();
    while sender.try_write(&[b'\n'; 4096]).is_ok() {}
    (sender.into_blocking_fd().unwrap().into(), receiver)
}

#[tokio::test]
async fn node_serves_and_exits_while_nobody_reads_its_standard_error() {
    let workspace = Workspace::generate().await;
    let _peers = [1, 2].map(|node| workspace.spawn_node(node));
    let spawn_node = async || {
        let (stderr, receiver) = create_full_pipe().await;
        let mut command = create_node_command(&workspace, "export RUST_LOG=debug");
        (command.stderr(stderr).spawn().unwrap(), receiver)
    };
    let (mut node, _receiver) = spawn_node().await;
    workspace.publish("node-0", "", "order").await.expect_success();

    let (mut duplicate, _receiver) = spawn_node().await;
    assert_eq!(run_with_timeout(duplicate.wait()).await.unwrap().code(), Some(FAILED));
    send_signal(node.id().unwrap(), Signal::TERM);
    assert!(run_with_timeout(node.wait()).await.unwrap().success());
}

#[tokio::test]
async fn connections_above_the_open_file_limit_leave_descriptors_for_storage_and_peers() {
    const OPEN_FILE_LIMIT: usize = 160;
    let workspace = Workspace::generate_with_small_ranges();
    let mut config = NodeConfig::load(workspace.get_path("node-0/node.toml")).unwrap();
    // A segment then has 2 MiB.
    config.storage.disk_budget = Some(bytesize::ByteSize::mib(64));
    config.save(workspace.get_path("node-0/node.toml")).unwrap();
    let setup = format!("ulimit -n {OPEN_FILE_LIMIT}");
    let _node = create_node_command(&workspace, &setup).spawn().unwrap();
    let [_peer, stopped_peer] = [1, 2].map(|node| workspace.spawn_node(node));
    let mut publisher = workspace.spawn_publisher("node-0", "--lines");
    publisher.write_input("first\n").await;
    publisher.read_line().await;

    let connector = Connector::load(workspace.get_path("node-0/client.toml")).unwrap();
    let (mut clients, mut sockets, mut refusal) = (Vec::new(), Vec::new(), None);
    for _ in 0..OPEN_FILE_LIMIT {
        let mut client = connector.connect(&connector.endpoints()[0]).await.unwrap();
        refusal = client.get_status(GetStatusRequest::default()).await.err();
        clients.push(client);
        for port in workspace.base_port()..workspace.base_port() + 3 {
            sockets.push(TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await.unwrap());
        }
    }
    assert_contains(refusal.unwrap().message(), &["limit of 52 client connections"]);

    drop(stopped_peer);
    let _new_peer = workspace.spawn_node(3);
    let input = ("x".repeat(500_000) + "\n").repeat(10);
    assert_eq!(publisher.finish_with_input(input).await.expect_json_lines().len(), 10);
}
