//! A full disk, `retention abandon`, and every command's answer for deleted messages.

use serde_json::{Value, json};

use crate::cluster::{Cluster, Workspace};
use crate::monitoring::send_request;
use crate::process::{
    FAILED, INVALID_ARGUMENTS, REFUSED, UNKNOWN, assert_contains, get_column, wait_until,
};

const PROFILE: &str = "--profile node-0/client.toml";

#[tokio::test]
async fn node_that_declares_no_consumer_keeps_every_message_until_it_is_committed() {
    let workspace = Workspace::generate_with_small_ranges();
    // Node 0 has a generated file, and node 1 one without the optional keys.
    for node in 0..2 {
        let name = format!("node-{node}/node.toml");
        let config = workspace.read_file(&name).replace("20GiB", "32MiB").replace("7days", "0s");
        let is_optional = |line: &str| line.starts_with("consumers") || line.starts_with("discard");
        let lines = config.lines().filter(|line| node == 0 || !is_optional(line));
        workspace.write_file(&name, Vec::from_iter(lines).join("\n"));
    }
    let config = workspace.read_file("node-2/node.toml").replace("20GiB", "32MiB");
    workspace.write_file("node-2/node.toml", config.replace("7days", "0s"));
    workspace.enable_discarding(2);
    workspace.enable_discarding(3);
    let cluster = Cluster::start_in(workspace).await;
    cluster.write_file("input", ("x".repeat(200_000) + "\n").repeat(5));
    // Several commits, because one commit is never split over segments.
    for _ in 0..6 {
        cluster.publish("node-3", "--lines input", "").await.expect_success();
    }

    let has_certificate = async |node: usize| {
        let command = format!("certificate get --profile node-{node}/client.toml 3:1");
        cluster.run(&command).await.status == Some(0)
    };
    wait_until(async || {
        let list = cluster.run("consumer list --json --profile firm-0/client.toml").await;
        get_column(&list.expect_json_lines(), "lag_message_count") == [30, 30]
    })
    .await;
    for node in 0..2 {
        assert_eq!(cluster.read_messages(node, "", 30).await.len(), 30);
        assert!(has_certificate(node).await);
    }

    let subscribe = "subscribe --profile firm-0/client.toml --consumer default --count 30";
    assert_eq!(cluster.run(subscribe).await.expect_json_lines().len(), 30);
    for node in 0..3 {
        wait_until(async || !has_certificate(node).await).await;
    }
}

#[tokio::test]
async fn full_node_names_its_consumer_and_resumes_once_that_is_abandoned() {
    let workspace = Workspace::generate_with_small_ranges();
    let config = workspace.read_file("node-0/node.toml").replace("20GiB", "16MiB");
    workspace.write_file(
        "node-0/node.toml",
        config.replace("consumers = []", "consumers = [\"ledger\"]"),
    );
    (1..4).for_each(|node| workspace.enable_discarding(node));
    let cluster = Cluster::start_in(workspace).await;
    let line = "x".repeat(200_000) + "\n";
    cluster.write_file("input", line.repeat(160));
    let mut publisher =
        cluster.spawn_publisher("node-0", "--producer payments --timeout 1h --lines input");

    cluster.wait_for_status(0, "ready", false).await;
    cluster.wait_for_status(0, "retention_holders", json!(["consumer ledger"])).await;
    wait_until(async || {
        let result = cluster.publish("node-0", "--timeout 2s", "refused").await;
        assert!(matches!(result.status, Some(REFUSED | UNKNOWN)), "{result:?}");
        // On a slow machine, the timeout may end before a connection or before an answer.
        let is_refused = result.status == Some(REFUSED) && result.stderr.contains("DISK_FULL");
        if is_refused {
            result.expect_failure(REFUSED, &["consumer ledger", "retention abandon"]);
        }
        is_refused
    })
    .await;

    let abandon = cluster.run(&format!("retention abandon {PROFILE} --consumer ledger")).await;
    abandon.expect_output(&["node 0 has abandoned consumer ledger"]);
    assert_eq!(publisher.wait_for_exit().await.expect_json_lines().len(), 160);

    let subscribe = format!("subscribe {PROFILE} --idle-timeout 300ms");
    cluster.run(&subscribe).await.expect_failure(FAILED, &["deleted", "--from earliest"]);
    cluster
        .run(&format!("certificate get {PROFILE} 0:1"))
        .await
        .expect_failure(FAILED, &["deleted"]);
    let digest = format!("digest {PROFILE} --at {}", cluster.create_cursor_token(&["0:160"]));
    cluster.run(&digest).await.expect_failure(FAILED, &["deleted", "--since"]);
    let retry = cluster.publish("node-0", "--producer payments --lines", &line).await;
    retry.expect_failure(UNKNOWN, &["TOO_OLD_TO_COMPARE", "next free number is 161"]);
    let lines = cluster.run(&format!("{subscribe} --from earliest")).await.expect_json_lines();
    assert!((20..80).contains(&lines.len()), "{} messages are retained", lines.len());
    assert_eq!(get_column(&lines, "sequence"), Vec::from_iter(161 - lines.len()..=160));

    // Node 1 has the default budget.
    let failover = cluster.run("subscribe --profile firm-0/client.toml --count 1").await;
    assert_eq!(get_column(&failover.expect_json_lines(), "sequence"), [1]);
}

#[tokio::test]
async fn abandoned_node_stays_abandoned_across_a_restart_until_it_is_reinstated() {
    let cluster = Cluster::start().await;
    let result = cluster.run("retention abandon --profile firm-0/client.toml --node 3").await;
    result.expect_output(&["node 0 has abandoned node 3", "node 1 has abandoned node 3"]);
    cluster.kill_node(0).await;
    let _node = cluster.spawn_node(0);
    cluster.wait_for_status(0, "abandoned_nodes", json!([3])).await;
    cluster.run(&format!("retention reinstate {PROFILE} --node 3")).await.expect_success();
    cluster.wait_for_status(0, "abandoned_nodes", json!([])).await;

    for (flags, status, expected) in [
        ("--node 0", FAILED, "own ID"),
        ("--node 4", FAILED, "expected 0 to 3"),
        ("--consumer ledger", FAILED, "does not declare"),
        ("", INVALID_ARGUMENTS, "--consumer"),
        ("--node 3 --consumer ledger", INVALID_ARGUMENTS, "--consumer"),
    ] {
        let result = cluster.run(&format!("retention abandon {PROFILE} {flags}")).await;
        result.expect_failure(status, &[expected]);
    }
}

#[tokio::test]
async fn flooding_firm_is_refused_and_named_and_the_other_firm_continues() {
    let workspace = Workspace::generate_with_small_ranges();
    // Only the flooding firm's own consumer holds the messages, and its nodes have space for all.
    for node in 0..2 {
        let name = format!("node-{node}/node.toml");
        workspace.write_file(&name, workspace.read_file(&name).replace("20GiB", "32MiB"));
        workspace.enable_discarding(node);
    }
    let cluster = Cluster::start_in(workspace).await;
    cluster.write_file("input", vec![b'x'; 1_000_000]);
    wait_until(async || {
        let result = cluster.publish("node-3", "--timeout 2s input", "").await;
        result.status == Some(REFUSED) && result.stderr.contains("SHARE_EXCEEDED")
    })
    .await;
    cluster.wait_for_status(0, "firms_over_share", json!(["firm-1"])).await;
    cluster.run(&format!("status {PROFILE}")).await.expect_output(&["Over share: firm-1 has"]);
    cluster.publish("node-0", "input input input", "").await.expect_success();

    let subscribe =
        "subscribe --profile firm-1/client.toml --consumer default --idle-timeout 300ms";
    cluster.run(subscribe).await.expect_success();
    cluster.publish("node-3", "input", "").await.expect_success();
}

#[tokio::test]
async fn stopped_member_and_misspelled_consumer_are_named_while_the_disk_is_nearly_empty() {
    let workspace = Workspace::generate().await;
    workspace.declare_consumer("ledgr");
    // A budget above the file system's free space would follow the other tests' files.
    let config = workspace.read_file("node-0/node.toml");
    workspace.write_file("node-0/node.toml", config.replace("20GiB", "256MiB"));
    (1..4).for_each(|node| workspace.enable_discarding(node));
    let cluster = Cluster::start_in(workspace).await;
    cluster.kill_node(3).await;
    wait_until(async || {
        cluster.publish("node-1", "", "order").await.expect_success();
        let status = &cluster.run(&format!("status --json {PROFILE}")).await.expect_json_lines()[0];
        status["publishing_stops_in_s"].as_u64() > Some(0)
            && status["held_bytes"].as_u64() > Some(0)
            && status["holder_firms"] == json!({"consumer ledgr": "firm-0", "node 3": "firm-1"})
    })
    .await;
    let expected = ["node 3 of firm-1", "publishing stops in", "Never connected: consumer ledgr"];
    cluster.run(&format!("status {PROFILE}")).await.expect_output(&expected);

    let subscribe = format!("subscribe {PROFILE} --consumer ledgr --count 1");
    cluster.run(&subscribe).await.expect_success();
    cluster.wait_for_status(0, "unconnected_consumers", json!([])).await;
}

/// Node 0 delivers a message of its own firm before a backlog of the other firm that exceeds its
/// budget. The consumer has passed only that backlog.
#[tokio::test]
async fn full_node_shows_a_consumer_whose_cursor_is_ahead_what_it_must_commit() {
    for flags in ["", "--subject test"] {
        let workspace = Workspace::generate_with_small_ranges();
        let config = workspace.read_file("node-0/node.toml").replace("20GiB", "16MiB");
        workspace.write_file("node-0/node.toml", config);
        workspace.declare_consumer("ledger");
        (1..4).for_each(|node| workspace.enable_discarding(node));
        let cluster = Cluster::start_in(workspace).await;
        cluster.publish("node-0", "", "early").await.expect_success();
        let cursor = cluster.create_cursor_token(&["3:160"]);
        let mut consumer = cluster
            .spawn(&format!("subscribe {PROFILE} --consumer ledger --cursor {cursor} {flags}"));
        cluster.write_file("input", ("x".repeat(200_000) + "\n").repeat(160));
        cluster.publish("node-3", "--timeout 1h --lines input", "").await.expect_success();
        assert_eq!(consumer.read_json_line().await["payload"], "early");
        cluster.publish("node-3", "", "last").await.expect_success();
        assert_eq!(consumer.read_json_line().await["payload"], "last");
    }
}

async fn start_cluster_with_absent_node() -> Cluster {
    let workspace = Workspace::generate_with_small_ranges();
    for node in 0..4 {
        let name = format!("node-{node}/node.toml");
        workspace.write_file(&name, workspace.read_file(&name).replace("20GiB", "32MiB"));
        workspace.enable_discarding(node);
    }
    let cluster = Cluster::start_in(workspace).await;
    cluster.kill_node(3).await;
    cluster
}

#[tokio::test]
async fn share_refusal_names_the_peers_if_only_they_hold_the_data() {
    let cluster = start_cluster_with_absent_node().await;
    cluster.run(&format!("retention abandon {PROFILE} --node 3")).await.expect_success();
    cluster.write_file("input", vec![b'x'; 1_000_000]);
    wait_until(async || {
        let result = cluster.publish("node-0", "--timeout 2s input", "").await;
        let is_refused = result.status == Some(REFUSED) && result.stderr.contains("SHARE_EXCEEDED");
        if is_refused {
            result.expect_failure(REFUSED, &["`rivenhall status` names the holders at node"]);
            assert!(!result.stderr.contains("file system"), "{result:?}");
        }
        is_refused
    })
    .await;
}

/// Waits until the dashboard of node 0 has exactly one entry, whose description contains `text`.
async fn wait_for_only_condition(workspace: &Workspace, text: &str) -> Value {
    let mut conditions = Vec::new();
    wait_until(async || {
        let response = send_request(workspace, "GET /dashboard.json").await;
        let sample: Value =
            serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        let latest = sample["conditions"].as_array().unwrap();
        if *latest != conditions {
            eprintln!("conditions: {}", sample["conditions"]);
            conditions = latest.clone();
        }
        matches!(&conditions[..], [it] if it["description"].as_str().unwrap().contains(text))
    })
    .await;
    conditions.remove(0)
}

#[tokio::test]
async fn dashboard_has_one_entry_for_an_absent_holder_and_asks_the_other_firms_to_abandon_it() {
    let cluster = start_cluster_with_absent_node().await;
    cluster.write_file("input", ("x".repeat(200_000) + "\n").repeat(160));
    let mut publisher = cluster.spawn_publisher("node-0", "--timeout 1h --lines input");
    let condition = wait_for_only_condition(&cluster, "publishing has stopped").await;
    let expected = ["node 3 of firm-1", "over their share: firm-0"];
    assert_contains(condition["description"].as_str().unwrap(), &expected);
    assert_eq!(condition["firms"], json!(["firm-1"]));

    cluster.run("retention abandon --profile firm-0/client.toml --node 3").await.expect_success();
    let condition = wait_for_only_condition(&cluster, "other nodes lack disk space").await;
    let expected = ["other firms have to run `rivenhall retention abandon --node 3` too"];
    assert_contains(condition["remedy"].as_str().unwrap(), &expected);
    assert_eq!(condition["firms"], json!(["firm-1"]));

    cluster.run("retention abandon --profile node-2/client.toml --node 3").await.expect_success();
    assert_eq!(publisher.wait_for_exit().await.expect_json_lines().len(), 160);
    wait_for_only_condition(&cluster, "abandoned node 3 of firm-1; one more failure").await;
}

#[tokio::test]
async fn dashboard_warns_of_held_data_after_a_restart_without_traffic() {
    let workspace = Workspace::generate_with_small_ranges();
    let config = workspace.read_file("node-0/node.toml");
    workspace.write_file("node-0/node.toml", config.replace("20GiB", "32MiB"));
    workspace.declare_consumer("ledger");
    (1..4).for_each(|node| workspace.enable_discarding(node));
    let cluster = Cluster::start_in(workspace).await;
    cluster.write_file("input", ("x".repeat(200_000) + "\n").repeat(50));
    cluster.publish("node-0", "--lines input", "").await.expect_success();
    cluster.kill_node(0).await;
    let _node = cluster.spawn_node(0);
    cluster.wait_for_status(0, "ready", true).await;
    let condition = wait_for_only_condition(&cluster, "consumer ledger of firm-0").await;
    assert_eq!(condition["firms"], json!(["firm-0"]));
}
