//! `rivenhall subscribe`: the line format, cursors, filters and how it ends.

use std::time::SystemTime;

use serde_json::json;

use crate::cluster::{Cluster, NODE_COUNT, Workspace};
use crate::process::{FAILED, INVALID_ARGUMENTS, REFUSED, get_column};

#[tokio::test]
async fn live_messages_are_printed_until_standard_output_closes() {
    let start_time = SystemTime::now();
    let cluster = Cluster::start().await;
    let mut subscriber = cluster.spawn("subscribe --profile firm-1/client.toml");
    let receipts = cluster
        .publish("node-1", "--producer payments --header b=x=€ --header a=", "\"€\"\n")
        .await
        .expect_json_lines();
    let message = subscriber.read_json_line().await;
    let expected = json!({
        "id": "1:1", "sender": 1, "sequence": 1, "firm": "firm-0", "producer": "payments",
        "producer_sequence": 1, "fingerprint": receipts[0]["fingerprint"], "subject": "test",
        "headers": {"a": "", "b": "x=€"}, "timestamp": message["timestamp"],
        "requires": [], "payload": "\"€\"\n", "cursor": message["cursor"].as_str().unwrap(),
    });
    assert_eq!(message, expected);
    let timestamp = humantime::parse_rfc3339(message["timestamp"].as_str().unwrap()).unwrap();
    assert!((start_time..SystemTime::now()).contains(&timestamp));
    let retry = cluster.publish("node-1", "--producer payments --header a=", "\"€\"\n").await;
    retry.expect_failure(REFUSED, &["SEQUENCE_CONFLICT"]);

    subscriber.close_stdout();
    cluster.publish("node-1", "", "unread").await.expect_success();
    let result = subscriber.wait_for_exit().await;
    assert_eq!((result.status, result.stderr.as_str()), (Some(0), ""));
}

#[tokio::test]
async fn cursor_resumes_on_every_node() {
    let cluster = Cluster::start().await;
    let input = "order\n".repeat(25);
    let publishers = (0..NODE_COUNT).map(|node| {
        cluster.spawn_publisher(&format!("node-{node}"), "--lines").finish_with_input(&input)
    });
    let results = futures::future::join_all(publishers).await;
    let receipts: Vec<_> = results.iter().flat_map(|result| result.expect_json_lines()).collect();

    let (mut messages, mut flags) = (Vec::new(), String::new());
    for node in 0..NODE_COUNT {
        let command = format!("subscribe --profile node-{node}/client.toml --count 17 {flags}");
        messages.extend(cluster.run(&command).await.expect_json_lines());
        flags = format!("--cursor {}", messages.last().unwrap()["cursor"].as_str().unwrap());
    }
    messages.extend(cluster.read_messages(0, &flags, receipts.len() - messages.len()).await);
    messages.sort_by_key(|message| message["sender"].as_u64());
    assert_eq!(get_column(&messages, "id"), get_column(&receipts, "id"));

    let command = format!("subscribe --profile node-0/client.toml {flags}");
    Workspace::generate().await.run(&command).await.expect_failure(FAILED, &["another committee"]);
}

#[tokio::test]
async fn subject_patterns_select_messages() {
    let cluster = Cluster::start().await;
    for subject in ["fx.order", "fx.order.cancel", "bond.order", "fx"] {
        let command = format!("publish --profile node-0/client.toml --subject {subject}");
        cluster.run(&command).await.expect_success();
    }
    for (flags, expected) in [
        ("--subject fx.>", ["fx.order", "fx.order.cancel"]),
        ("--subject *.order", ["fx.order", "bond.order"]),
        ("--subject fx --subject bond.*", ["bond.order", "fx"]),
    ] {
        assert_eq!(get_column(&cluster.read_messages(0, flags, 2).await, "subject"), expected);
    }
}

#[tokio::test]
async fn bad_input_and_unreachable_nodes_are_errors() {
    let workspace = Workspace::generate().await;
    for (flags, status, expected) in [
        ("--cursor not-a-cursor", FAILED, ["not-a-cursor", "malformed"]),
        ("--subject a.>.b", INVALID_ARGUMENTS, ["--subject", "a.>.b"]),
        ("--idle-timeout 100ms", FAILED, ["no node is reachable", "127.0.0.1"]),
    ] {
        let result =
            workspace.run(&format!("subscribe --profile node-0/client.toml {flags}")).await;
        result.expect_failure(status, &expected);
    }
}

#[tokio::test]
async fn idle_timeout_does_not_end_before_the_delivered_messages() {
    let cluster = Cluster::start().await;
    cluster.publish("node-0", "--lines", &"line\n".repeat(2000)).await.expect_success();
    let result = cluster.run("subscribe --profile node-0/client.toml --idle-timeout 1ms").await;
    assert_eq!(result.expect_json_lines().len(), 2000);
}
