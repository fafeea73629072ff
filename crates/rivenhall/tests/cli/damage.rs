//! Real nodes whose data directories are damaged while they are stopped.

use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{Cluster, Workspace};
use crate::process::wait_until;

const PAYLOAD_BYTES: usize = 250_000;
const MESSAGE_COUNT: usize = 40;

/// Node 0 is killed, with a checkpoint that covers its first batches. Returns the messages too.
async fn prepare_cluster() -> (Cluster, Vec<Value>) {
    let workspace = Workspace::generate_with_small_ranges();
    let config = workspace.read_file("node-0/node.toml").replace("20GiB", "24MiB");
    workspace.write_file("node-0/node.toml", config);
    let cluster = Cluster::start_in(workspace).await;
    // Several commits, because one commit is never split over segments.
    for _ in 0..MESSAGE_COUNT / 4 {
        let lines = ("x".repeat(PAYLOAD_BYTES) + "\n").repeat(4);
        cluster.publish("node-0", "--lines", &lines).await.expect_success();
    }
    wait_until(async || cluster.get_path("node-0/data/checkpoint").exists()).await;
    let messages = cluster.read_messages(0, "", MESSAGE_COUNT).await;
    cluster.kill_node(0).await;
    (cluster, messages)
}

fn find_segment_with_batch(cluster: &Cluster) -> PathBuf {
    let paths = cluster.get_path("node-0/data").read_dir().unwrap().map(|it| it.unwrap().path());
    let segments = paths.filter(|path| path.extension().is_some_and(|it| it == "log"));
    segments.filter(|path| path.metadata().unwrap().len() > PAYLOAD_BYTES as u64).min().unwrap()
}

fn flip_bit(path: PathBuf, offset: usize) {
    let mut content = std::fs::read(&path).unwrap();
    content[offset] ^= 1;
    std::fs::write(path, content).unwrap();
}

async fn assert_node_works(cluster: &Cluster, expected: &[Value], recovery_count: u64) {
    assert!(cluster.read_messages(0, "", expected.len()).await == expected);
    cluster.publish("node-0", "", "order").await.expect_success();
    cluster.wait_until_status(1, |it| it["members"][0]["recovery_count"] == recovery_count).await;
}

#[tokio::test]
async fn scrub_repairs_a_payload_and_damaged_metadata_costs_no_signing_state() {
    let (cluster, messages) = prepare_cluster().await;
    flip_bit(find_segment_with_batch(&cluster), PAYLOAD_BYTES / 2);
    for name in ["00000000000000000001.index", "checkpoint", "identity"] {
        flip_bit(cluster.get_path("node-0/data").join(name), 30);
    }
    let _node = cluster.spawn_node(0);
    cluster.wait_for_status(0, "repaired_batch_count", 1).await;
    cluster.wait_for_status(0, "damaged_batch_count", 0).await;
    assert_node_works(&cluster, &messages, 0).await;
}

#[tokio::test]
async fn subscriber_waits_for_the_batches_of_a_missing_segment() {
    let (cluster, messages) = prepare_cluster().await;
    std::fs::remove_file(find_segment_with_batch(&cluster)).unwrap();
    let _node = cluster.spawn_node(0);
    cluster.wait_for_status(0, "ready", true).await;
    assert_node_works(&cluster, &messages, 0).await;
}

#[tokio::test]
async fn damaged_signing_state_a_missing_directory_and_a_backup_each_start_a_recovery() {
    let cluster = Cluster::start().await;
    for _ in 0..10 {
        cluster.publish("node-0", "", "order").await.expect_success();
    }
    cluster.kill_node(0).await;
    for (recovery_count, flags) in [(1, ""), (2, ""), (3, "--restored")] {
        let segment = cluster.get_path("node-0/data/00000000000000000001.log");
        match recovery_count {
            1 => flip_bit(segment, 1000),
            2 => std::fs::remove_dir_all(segment.parent().unwrap()).unwrap(),
            _ => {}
        }
        let messages = cluster.read_messages(1, "", 9 + recovery_count as usize).await;
        let mut node = cluster.spawn(&format!("node run --config node-0/node.toml {flags}"));
        cluster.wait_for_status(0, "ready", true).await;
        assert_node_works(&cluster, &messages, recovery_count).await;
        node.send_signal(Signal::TERM);
        node.wait_for_exit().await.expect_success();
    }
}
