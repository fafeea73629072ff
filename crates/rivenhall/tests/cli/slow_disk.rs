//! A node whose disk reads are slow. Needs `strace`.

use std::process::Stdio;

use rivenhall_api::Connector;
use rivenhall_api::proto::SubscribeRequest;
use tokio::process::{Child, Command};

use crate::cluster::{Cluster, Workspace};
use crate::process::{BINARY_PATH, run_with_timeout};

/// Starts node 0 with 100 ms more for each read. With `-D`, the child is the node and not `strace`.
fn spawn_node_with_slow_reads(workspace: &Workspace) -> Child {
    let options = "-D -f --seccomp-bpf -e trace=pread64 -e inject=pread64:delay_exit=100ms";
    let mut command = Command::new("strace");
    command.args(options.split(' ')).args([BINARY_PATH, "node", "run", "--config"]);
    command.arg(workspace.get_path("node-0/node.toml"));
    command.stderr(Stdio::null()).kill_on_drop(true).spawn().expect("cannot run strace")
}

/// A client leaves a node that is silent, which discards its read.
#[tokio::test]
async fn node_responds_before_it_has_read_the_whole_backlog() {
    const BATCH_COUNT: u64 = 50;
    let cluster = Cluster::start().await;
    for _ in 0..BATCH_COUNT {
        cluster.publish("node-0", "", "order").await.expect_success();
    }
    cluster.kill_node(0).await;
    let connector = Connector::load(cluster.get_path("node-0/client.toml")).unwrap();
    let mut batch_counts = [0, 0];
    for (count, subject_patterns) in batch_counts.iter_mut().zip([vec![], vec!["other".into()]]) {
        // The restart empties the batch cache.
        let mut node = spawn_node_with_slow_reads(&cluster);
        cluster.wait_for_status(0, "ready", true).await;
        let mut client = connector.connect(&connector.endpoints()[0]).await.unwrap();
        let request = SubscribeRequest { subject_patterns, ..Default::default() };
        let mut responses = client.subscribe(request).await.unwrap().into_inner();
        while *count == 0 {
            let response = run_with_timeout(responses.message()).await.unwrap().unwrap();
            *count = response.batches.last().map_or(0, |batch| batch.last_sequence);
        }
        node.kill().await.unwrap();
    }
    assert!(batch_counts.iter().all(|&count| count < BATCH_COUNT), "{batch_counts:?}");
}
