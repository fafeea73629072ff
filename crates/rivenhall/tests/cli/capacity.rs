//! `capacity`, and its predictions beside real clusters.

use serde_json::Value;

use crate::cluster::Workspace;
use crate::process::{FAILED, INVALID_ARGUMENTS};

const RATE: f64 = 500.0;
const MESSAGE_BYTES: usize = 32 << 10;

async fn get_plan(workspace: &Workspace, arguments: &str) -> Value {
    workspace.run(&format!("capacity --json {arguments}")).await.expect_json_lines().remove(0)
}

#[tokio::test]
async fn budget_for_an_absence_is_the_smallest_that_covers_it() {
    let workspace = Workspace::new();
    let load = "--nodes 64 --rate 50000";
    let plan = get_plan(&workspace, &format!("{load} --absence 24h")).await;
    let budget_bytes = plan["disk_budget_bytes"].as_u64().unwrap();
    for (budget_bytes, is_covered) in [(budget_bytes, true), (budget_bytes - (1 << 20), false)] {
        let plan = get_plan(&workspace, &format!("{load} --disk-budget {budget_bytes}")).await;
        assert_eq!(plan["absence_s"].as_f64().unwrap() >= 86_400.0, is_covered);
    }
    let result = workspace.run(&format!("capacity {load} --absence 24H")).await;
    result.expect_output(&["continues for 1day", "memory_limit"]);

    for (arguments, status, expected) in [
        ("--nodes 3 --rate 1 --absence 1h", INVALID_ARGUMENTS, "--nodes"),
        ("--nodes 4 --rate 0 --absence 1h", INVALID_ARGUMENTS, "--rate"),
        ("--nodes 4 --rate 1", INVALID_ARGUMENTS, "--absence"),
        ("--nodes 4 --rate 1 --disk-budget 1GiB", FAILED, "1.0 GiB; expected at least 4096MiB"),
        ("--nodes 4 --rate 4000000000 --absence 1000years", FAILED, "1000years needs 16.0 PiB"),
        ("--nodes 4 --rate 1 --absence 1h --message-size 2MiB", FAILED, "max_payload_bytes"),
    ] {
        workspace.run(&format!("capacity {arguments}")).await.expect_failure(status, &[expected]);
    }
}

/// Publishes at node 0 until its firm is refused, and compares the count with `field` of the plan.
async fn assert_prediction(workspace: Workspace, running_count: usize, field: &str) {
    let budget = "96MiB";
    let load = format!("--rate {RATE} --message-size {MESSAGE_BYTES} --largest-firm 100");
    let arguments = format!("--committee committee.toml {load} --disk-budget {budget}");
    let expected_count = get_plan(&workspace, &arguments).await[field].as_f64().unwrap() * RATE;
    let _nodes = Vec::from_iter((0..running_count).map(|node| {
        let name = format!("node-{node}/node.toml");
        workspace.write_file(&name, workspace.read_file(&name).replace("20GiB", budget));
        workspace.spawn_node(node)
    }));
    workspace.wait_for_status(0, "ready", true).await;

    let step_count = expected_count as usize / 20;
    workspace.write_file("input", ("x".repeat(MESSAGE_BYTES) + "\n").repeat(step_count));
    for _ in 0..20 {
        workspace.publish("node-0", "--timeout 1h --lines input", "").await.expect_success();
    }
    // The last of these are refused, but this publisher only retries them.
    workspace.write_file("input", workspace.read_file("input").repeat(5));
    let _publisher = workspace.spawn_publisher("node-0", "--timeout 1h --lines input");
    workspace.wait_for_status(0, "firms_over_share", ["firm-0"]).await;
}

#[tokio::test]
async fn firm_reaches_its_share_within_a_quarter_after_the_predicted_consumer_outage() {
    assert_prediction(Workspace::generate_small_cluster(4), 4, "consumer_outage_s").await;
}

#[tokio::test]
async fn firm_reaches_its_share_within_a_quarter_after_the_predicted_absence() {
    let workspace = Workspace::generate_small_cluster(7);
    (0..6).for_each(|node| workspace.enable_discarding(node));
    assert_prediction(workspace, 6, "absence_s").await;
}
