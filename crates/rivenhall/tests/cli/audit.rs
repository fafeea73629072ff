//! `digest`, `subscribe --until`, `cursor check` and `producer show`.

use std::time::Duration;

use serde_json::{Value, json};

use crate::cluster::{Cluster, NODE_COUNT, Workspace};
use crate::process::{FAILED, get_column};
use crate::script::{list_shell_blocks, run_script};
use crate::slow_proxy::{CHUNK_DELAY, start_slow_proxies};

pub(crate) async fn compute_digest(workspace: &Workspace, node: usize, flags: &str) -> Value {
    let command = format!("digest --profile node-{node}/client.toml {flags}");
    workspace.run(&command).await.expect_json_lines().remove(0)
}

/// Nodes 0 and 2 each publish three messages, concurrently.
async fn start_with_messages() -> Cluster {
    let cluster = Cluster::start().await;
    let publish = |profile| cluster.publish(profile, "--producer payments --lines", "a\nb\nc");
    let (first, second) = tokio::join!(publish("node-0"), publish("node-2"));
    first.expect_success();
    second.expect_success();
    cluster
}

#[tokio::test]
async fn every_node_has_the_same_digest_and_messages_at_a_cursor() {
    let cluster = start_with_messages().await;
    let [start, end] = [&["0:1"][..], &["0:2", "2:1"]].map(|ids| cluster.create_cursor_token(ids));
    let whole = compute_digest(&cluster, 0, &format!("--at {end}")).await;
    let part = compute_digest(&cluster, 0, &format!("--at {end} --since {start}")).await;
    assert_eq!([&whole["message_count"], &part["message_count"]], [3, 2]);
    assert_ne!(whole["digest"], part["digest"]);
    for node in 0..NODE_COUNT {
        assert_eq!(compute_digest(&cluster, node, &format!("--at {end}")).await, whole);
        let command = format!("subscribe --profile node-{node}/client.toml --until {end}");
        let lines = cluster.run(&command).await.expect_json_lines();
        assert_eq!((lines.len(), &lines[2]["cursor"]), (3, &json!(end)));
    }
    for flags in [format!("--at {start} --since {end}"), format!("--at {end} --subject other")] {
        assert_eq!(compute_digest(&cluster, 1, &flags).await["message_count"], 0);
    }
    let script =
        String::from_iter(list_shell_blocks(include_str!("../../../../docs/usage/audit.md")));
    run_script(&cluster, &script).await;
    assert!(cluster.read_file("firm-1.fingerprints").lines().count() >= 4);
}

#[tokio::test]
async fn cursor_ahead_of_the_node_is_awaited_and_is_no_orphan() {
    let cluster = start_with_messages().await;
    let (profile, end) = ("--profile node-0/client.toml", cluster.create_cursor_token(&["0:4"]));
    let result = cluster.run(&format!("digest {profile} --at {end} --timeout 3s")).await;
    result.expect_failure(FAILED, &["message 0:4"]);
    assert_eq!(result.stdout, "");
    let check = format!("cursor check {profile} --remove-orphans {end}");
    cluster.run(&check).await.expect_failure(FAILED, &["0:4 are pending"]);

    let mut subscriber = cluster.spawn(&format!("subscribe {profile} --until {end}"));
    cluster.publish("node-0", "--lines", "d\ne").await.expect_success();
    let lines = subscriber.wait_for_exit().await.expect_json_lines();
    assert_eq!(get_column(&lines, "id"), ["0:1", "0:2", "0:3", "0:4"]);
    cluster.run(&check).await.expect_output(&[&end]);
}

#[tokio::test]
async fn producer_show_answers_for_any_firm_on_each_node() {
    let cluster = start_with_messages().await;
    for node in [0, 1] {
        cluster.wait_for_status(node, "delivered_count", 6).await;
    }
    let show = async |name| {
        cluster.run(&format!("producer show --json --profile firm-0/client.toml {name}")).await
    };
    for (name, expected) in [("payments", 4), ("firm-1/payments", 4), ("unused", 1)] {
        assert_eq!(
            get_column(&show(name).await.expect_json_lines(), "next_sequence"),
            [expected; 2]
        );
    }
    show("firm-9/payments").await.expect_failure(FAILED, &["firm-9", "not in the committee"]);
    show("firm-0/").await.expect_failure(FAILED, &["producer name"]);
}

#[tokio::test]
async fn digest_waits_for_a_response_that_is_arriving() {
    let cluster = Cluster::start().await;
    cluster.publish("node-0", "", &"x".repeat(1 << 20)).await.expect_success();
    let delays = [Duration::ZERO, 2 * CHUNK_DELAY];
    start_slow_proxies(&cluster.get_path("node-0/client.toml"), delays).await;
    let flags = format!("--at {} --timeout 10s", cluster.create_cursor_token(&["0:1"]));
    assert_eq!(compute_digest(&cluster, 0, &flags).await["message_count"], 1);
}
