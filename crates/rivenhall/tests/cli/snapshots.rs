//! G5 with real processes: an empty disk and an abandoned node, after the peers have deleted data.

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, NODE_COUNT, Workspace};
use crate::process::{FAILED, UNKNOWN, get_column, wait_until};

async fn start_small_cluster(consumers: &[&str]) -> Cluster {
    let workspace = Workspace::generate_with_small_ranges();
    let config = workspace.read_file("node-1/node.toml");
    let declaration = format!("consumers = {consumers:?}");
    workspace.write_file("node-1/node.toml", config.replace("consumers = []", &declaration));
    for name in (0..NODE_COUNT).map(|node| format!("node-{node}/node.toml")) {
        workspace.write_file(&name, workspace.read_file(&name).replace("20GiB", "16MiB"));
    }
    for node in (0..NODE_COUNT).filter(|&node| node != 1 || consumers.is_empty()) {
        workspace.enable_discarding(node);
    }
    Cluster::start_in(workspace).await
}

/// Publishes numbers 1 to 120 through node 0, which is more than the disk budget.
async fn exceed_budget(cluster: &Cluster) {
    cluster.write_file("input", ("x".repeat(200_000) + "\n").repeat(120));
    let mut publisher =
        cluster.spawn_publisher("node-0", "--producer payments --timeout 1h --lines input");
    assert_eq!(publisher.wait_for_exit().await.expect_json_lines().len(), 120);
}

async fn abandon_node(cluster: &Cluster, peers: &[usize], node: usize) {
    for peer in peers {
        let command = format!("retention abandon --profile node-{peer}/client.toml --node {node}");
        cluster.run(&command).await.expect_success();
    }
}

async fn assert_node_1_continues_from_a_snapshot(cluster: &Cluster) {
    let next = cluster.publish("node-1", "--producer payments --first-sequence 121", "next").await;
    assert_eq!(get_column(&next.expect_json_lines(), "id"), ["1:1"]);
    let retry = cluster.publish("node-1", "--producer payments", "other").await;
    retry.expect_failure(UNKNOWN, &["TOO_OLD_TO_COMPARE", "next free number is 122"]);

    let subscribe = "subscribe --profile node-1/client.toml";
    cluster.run(subscribe).await.expect_failure(FAILED, &["deleted", "--from earliest"]);
    let first =
        cluster.run(&format!("{subscribe} --from earliest --count 1")).await.expect_json_lines();
    let first_number = first[0]["producer_sequence"].as_u64().unwrap() as usize;
    assert!((2..=110).contains(&first_number), "the replay starts at {first_number}");
    let messages = cluster.read_messages(1, "--from earliest", 122 - first_number).await;
    assert_eq!(get_column(&messages, "producer_sequence"), Vec::from_iter(first_number..=121));
}

#[tokio::test]
async fn empty_disk_recovers_after_the_peers_have_deleted_data() {
    let cluster = start_small_cluster(&[]).await;
    exceed_budget(&cluster).await;
    cluster.kill_node(1).await;
    std::fs::remove_dir_all(cluster.get_path("node-1/data")).unwrap();
    let _node = cluster.spawn_node(1);
    cluster.wait_for_status(1, "ready", true).await;
    assert_node_1_continues_from_a_snapshot(&cluster).await;
}

#[tokio::test]
async fn abandoned_node_asks_for_the_rejoin_flag_and_then_catches_up() {
    let cluster = start_small_cluster(&[]).await;
    cluster.kill_node(1).await;
    abandon_node(&cluster, &[0, 2, 3], 1).await;
    exceed_budget(&cluster).await;

    let node = cluster.spawn("node run --config node-1/node.toml --stop-on-stdin-close");
    wait_until(async || {
        let result = cluster.run("status --profile node-1/client.toml").await;
        result.status == Some(0) && result.expect_success().contains("node run --rejoin")
    })
    .await;
    let result = cluster.run("subscribe --profile node-1/client.toml --idle-timeout 100ms").await;
    result.expect_failure(FAILED, &["the node is behind"]);
    node.finish_with_input("").await.expect_success();
    let _node = cluster.spawn("node run --config node-1/node.toml --rejoin");
    let get_certificate = "certificate get --profile node-1/client.toml 0:120";
    wait_until(async || cluster.run(get_certificate).await.status == Some(0)).await;
    cluster.wait_for_status(1, "warnings", json!([])).await;
    assert_node_1_continues_from_a_snapshot(&cluster).await;
}

#[tokio::test]
async fn named_consumer_continues_from_its_cursor_after_its_node_loses_the_disk() {
    const SUBSCRIBE: &str = "subscribe --profile node-1/client.toml --consumer ledger";
    let cluster = start_small_cluster(&["ledger"]).await;
    let mut subscriber = cluster.spawn(&format!("{SUBSCRIBE} --count 100"));
    let (result, ()) = tokio::join!(subscriber.wait_for_exit(), exceed_budget(&cluster));
    let cursor = result.expect_json_lines()[99]["cursor"].as_str().unwrap().to_owned();
    cluster.kill_node(1).await;
    std::fs::remove_dir_all(cluster.get_path("node-1/data")).unwrap();
    let _node = cluster.spawn_node(1);
    // Until the consumer commits again, it holds everything after the snapshot. That can fill the disk.
    cluster.wait_for_status(1, "delivered_count", 120).await;

    // The committed cursor was on the lost disk, which must not turn into a silent skip.
    cluster.run(SUBSCRIBE).await.expect_failure(FAILED, &["deleted"]);
    let result = cluster.run(&format!("{SUBSCRIBE} --cursor {cursor} --count 20")).await;
    assert_eq!(get_column(&result.expect_json_lines(), "sequence"), Vec::from_iter(101..=120));
    cluster.wait_for_status(1, "ready", true).await;
}

/// The runbook's "Lost disk". Such a consumer has committed past the cursor of its last line.
#[tokio::test]
async fn filtered_consumer_misses_nothing_from_earliest_after_its_node_loses_the_disk() {
    const SUBSCRIBE: &str =
        "subscribe --profile node-1/client.toml --consumer ledger --subject orders";
    let cluster = start_small_cluster(&["ledger"]).await;
    let publish_order = async |payload: &str| {
        let publisher = cluster.spawn("publish --profile node-0/client.toml --subject orders");
        publisher.finish_with_input(payload).await.expect_success();
    };
    let mut subscriber = cluster.spawn(SUBSCRIBE);
    publish_order("read").await;
    let cursor = subscriber.read_json_line().await["cursor"].as_str().unwrap().to_owned();
    exceed_budget(&cluster).await;
    subscriber.send_signal(Signal::TERM);
    subscriber.wait_for_exit().await.expect_success();
    publish_order("unread").await;
    cluster.kill_node(1).await;
    std::fs::remove_dir_all(cluster.get_path("node-1/data")).unwrap();
    let _node = cluster.spawn_node(1);
    let resume = format!("{SUBSCRIBE} --cursor {cursor} --count 1");
    cluster.run(&resume).await.expect_failure(FAILED, &["deleted"]);
    let lines = cluster.run(&format!("{resume} --from earliest")).await.expect_json_lines();
    assert_eq!(get_column(&lines, "payload"), ["unread"]);
}

#[tokio::test]
async fn node_that_skips_what_an_absent_member_lacks_warns_of_missing_shards() {
    let cluster = start_small_cluster(&[]).await;
    cluster.kill_node(3).await;
    abandon_node(&cluster, &[0, 1, 2], 3).await;
    exceed_budget(&cluster).await;
    cluster.kill_node(1).await;
    std::fs::remove_dir_all(cluster.get_path("node-1/data")).unwrap();
    let _recovering = cluster.spawn_node(1);
    cluster
        .wait_until_status(1, |status| {
            status["missing_shards"] == true && status["warnings"].to_string().contains("lost disk")
        })
        .await;
    abandon_node(&cluster, &[1], 3).await;
    cluster.wait_for_status(1, "missing_shards", false).await;
}

#[tokio::test]
async fn reinstate_reports_whether_messages_are_already_deleted() {
    const REINSTATE: &str = "retention reinstate --profile node-0/client.toml --node 1";
    let cluster = start_small_cluster(&[]).await;
    cluster.kill_node(1).await;
    abandon_node(&cluster, &[0], 1).await;
    assert_eq!(cluster.run(REINSTATE).await.expect_success(), "node 0 has reinstated node 1\n");
    abandon_node(&cluster, &[0, 2, 3], 1).await;
    exceed_budget(&cluster).await;
    assert!(cluster.run(REINSTATE).await.expect_success().contains("already deleted messages"));
}
