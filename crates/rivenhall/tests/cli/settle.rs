//! S7 with real processes: seven nodes, each in its own firm, of which node 6 lies.

use serde_json::Value;

use crate::cluster::Workspace;
use crate::process::{FAILED, get_column};

#[tokio::test]
async fn s7_status_names_the_command_that_lets_a_node_publish_without_an_absent_peer() {
    let workspace = Workspace::with_node_count(7);
    let port = workspace.base_port();
    let command = format!("dev --nodes 7 --nodes-per-firm 1 --dir . --base-port {port}");
    workspace.run(&(command + " --generate-only")).await.expect_success();
    workspace.write_file("node-6/liar.toml", "behaviors.equivocate = \"0s\"");
    let liar =
        rivenhall_testbed::start_liar(&workspace.get_path("node-6/node.toml")).await.unwrap();
    let nodes = Vec::from_iter((0..6).map(|node| workspace.spawn_node(node)));
    workspace.wait_for_status(6, "connected_peer_count", 6).await;
    workspace.publish("node-1", "", "first").await.expect_success();
    let messages = workspace.read_messages(0, "", 1).await;
    workspace.write_file("order", "pay 100");
    let publisher = workspace.spawn_publisher("node-6", "order");
    for node in 0..5 {
        workspace.wait_until_status(node, |it| it["members"][6]["equivocating"] == true).await;
    }

    // After their restart, the peers have no whole ack of node 0 that lists the fork.
    drop((publisher, nodes));
    liar.shutdown().await.unwrap();
    std::fs::remove_dir_all(workspace.get_path("node-0/data")).unwrap();
    let mut nodes = Vec::from_iter((1..7).map(|node| workspace.spawn_node(node)));
    // The accused node recovers too, which needs node 5. Replacing that process kills it.
    workspace.wait_until_status(6, |it| it.to_string().contains("finishing a recovery")).await;
    nodes[4] = workspace.spawn_node(0);
    let has_warning = |status: &Value| {
        let warnings = status["warnings"].to_string();
        warnings.contains("until node 5")
            && warnings.contains("`rivenhall settle --node 0 --profile")
    };
    workspace.wait_until_status(0, has_warning).await;

    let settle = async |flags: &str| {
        workspace.run(&format!("settle --profile node-0/client.toml {flags}")).await
    };
    let undelivered = workspace.create_cursor_token(&["2:1"]);
    let cursor = messages[0]["cursor"].as_str().unwrap();
    let result = settle(&format!("--node 0 --cursor {cursor} --cursor {undelivered}")).await;
    result.expect_failure(FAILED, &["has not delivered message 2:1"]);
    settle("--node 1 --no-subscribers").await.expect_failure(FAILED, &["node 1"]);
    workspace.wait_for_status(0, "ready", false).await;
    settle(&format!("--node 0 --cursor {cursor}")).await.expect_output(&["node 0"]);
    workspace.wait_for_status(0, "ready", true).await;
    let receipts = workspace.publish("node-0", "", "second").await.expect_json_lines();
    assert_eq!(get_column(&receipts, "sender"), [0]);
}
