//! A node whose disk reads are slow. Needs `strace`.

use std::process::Stdio;

use futures::stream::{BoxStream, StreamExt};
use rivenhall_api::Connector;
use rivenhall_api::proto::{SubscribeRequest, SubscribeResponse};
use rustix::process::Signal;
use tokio::process::{Child, Command};

use crate::cluster::{Cluster, Workspace};
use crate::process::{BINARY_PATH, run_with_timeout, send_signal};

const BATCH_COUNT: u64 = 50;

/// Starts node 0 with 100 ms more for each read. With `-D`, the child is the node and not `strace`.
fn spawn_node_with_slow_reads(workspace: &Workspace) -> Child {
    let options = "-D -f --seccomp-bpf -e trace=pread64 -e inject=pread64:delay_exit=100ms";
    let mut command = Command::new("strace");
    command.args(options.split(' ')).args([BINARY_PATH, "node", "run", "--config"]);
    command.arg(workspace.get_path("node-0/node.toml"));
    command.stderr(Stdio::null()).kill_on_drop(true).spawn().expect("cannot run strace")
}

async fn create_backlog_of_stopped_node() -> Cluster {
    let cluster = Cluster::start().await;
    for _ in 0..BATCH_COUNT {
        cluster.publish("node-0", "", "order").await.expect_success();
    }
    cluster.kill_node(0).await;
    cluster
}

fn list_filters() -> [Vec<String>; 2] {
    [vec![], vec!["other".into()]]
}

/// Starts node 0, with an empty batch cache.
async fn subscribe_to_slow_node(
    cluster: &Cluster,
    subject_patterns: Vec<String>,
) -> (Child, BoxStream<'static, SubscribeResponse>) {
    let node = spawn_node_with_slow_reads(cluster);
    cluster.wait_for_status(0, "ready", true).await;
    let connector = Connector::load(cluster.get_path("node-0/client.toml")).unwrap();
    let mut client = connector.connect(&connector.endpoints()[0]).await.unwrap();
    let request = SubscribeRequest { subject_patterns, ..Default::default() };
    (node, client.subscribe(request).await.unwrap().into_inner().map(Result::unwrap).boxed())
}

async fn read_response(responses: &mut BoxStream<'static, SubscribeResponse>) -> SubscribeResponse {
    run_with_timeout(responses.next()).await.unwrap()
}

/// A client leaves a node that is silent, which discards its read.
#[tokio::test]
async fn node_responds_before_it_has_read_the_whole_backlog() {
    let cluster = create_backlog_of_stopped_node().await;
    let mut batch_counts = [0, 0];
    for (count, subject_patterns) in batch_counts.iter_mut().zip(list_filters()) {
        let (mut node, mut responses) = subscribe_to_slow_node(&cluster, subject_patterns).await;
        while *count == 0 {
            let response = read_response(&mut responses).await;
            *count = response.batches.last().map_or(0, |batch| batch.last_sequence);
        }
        node.kill().await.unwrap();
    }
    assert!(batch_counts.iter().all(|&count| count < BATCH_COUNT), "{batch_counts:?}");
}

/// Otherwise its steady responses would keep the client from a sibling with a fast disk.
#[tokio::test]
async fn subscription_is_not_ready_until_its_slow_backlog_is_read() {
    let cluster = create_backlog_of_stopped_node().await;
    for subject_patterns in list_filters() {
        let (mut node, mut responses) = subscribe_to_slow_node(&cluster, subject_patterns).await;
        for expected in [false, true] {
            while read_response(&mut responses).await.ready != expected {}
        }
        node.kill().await.unwrap();
    }
}

/// The step that retires the first segment reads the fingerprints of each batch, because a sibling
/// is down (D4). That would take longer than the shutdown timeout, and so would a step of the scrub.
#[tokio::test]
async fn shutdown_ends_a_maintenance_step_with_many_reads() {
    let workspace = Workspace::generate().await;
    (0..4).for_each(|node| workspace.enable_discarding(node));
    let config = workspace.read_file("node-0/node.toml").replace("20GiB", "256MiB");
    workspace.write_file("node-0/node.toml", &config);
    let cluster = Cluster::start_in(workspace).await;
    cluster.kill_node(1).await;
    cluster.run("retention abandon --profile node-0/client.toml --node 1").await.expect_success();
    let mut publisher = cluster.spawn_publisher("node-0", "--lines");
    for size_bytes in [1; 400].into_iter().chain([500_000; 40]) {
        publisher.write_input(&("x".repeat(size_bytes) + "\n")).await;
        publisher.read_line().await;
    }
    cluster.kill_node(0).await;

    cluster.write_file("node-0/node.toml", config.replace("7days", "0s"));
    let mut node = spawn_node_with_slow_reads(&cluster);
    cluster.wait_for_status(0, "ready", true).await;
    send_signal(node.id().unwrap(), Signal::TERM);
    assert_eq!(run_with_timeout(node.wait()).await.unwrap().code(), Some(0));

    let _node = cluster.spawn_node(0);
    cluster.wait_for_status(0, "ready", true).await;
    cluster.wait_for_status(0, "delivered_count", 440).await;
}
