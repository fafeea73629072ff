//! O4 to O7 with real processes. Nodes 0 and 1 are one firm, and nodes 2 and 3 the other.

use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{Cluster, Workspace};
use crate::evidence::start_nodes;
use crate::process::{get_column, send_signal};

fn get_height(status: &Value, chain: usize) -> u64 {
    status["members"][chain]["delivered_height"].as_u64().unwrap()
}

#[tokio::test]
async fn o5_failover_takes_over_a_paused_node_which_then_reopens() {
    let cluster = Cluster::start().await;
    let mut publisher = cluster.spawn_publisher("firm-0", "--producer payments --lines");
    publisher.write_input("first\n").await;
    let paused = publisher.read_json_line().await["sender"].as_u64().unwrap() as usize;
    send_signal(cluster.node_pids[paused], Signal::STOP);
    publisher.write_input("second\n").await;
    assert_eq!(publisher.read_json_line().await["sender"], 1 - paused);
    // Only a handover can extend the chain of a paused node.
    cluster.wait_until_status(2, |status| get_height(status, paused) == 2).await;
    publisher.finish_with_input("").await.expect_success();

    send_signal(cluster.node_pids[paused], Signal::CONT);
    cluster.wait_until_status(2, |status| get_height(status, paused) > 2).await;
    let (profile, input) = (format!("node-{paused}"), "first\nsecond\nthird\n");
    let receipts = cluster.publish(&profile, "--producer payments --lines", input).await;
    assert_eq!(get_column(&receipts.expect_json_lines(), "sender"), [paused, 1 - paused, paused]);
    for node in 0..4 {
        let messages = cluster.read_messages(node, "", 3).await;
        assert_eq!(get_column(&messages, "payload"), ["first", "second", "third"]);
    }
}

#[tokio::test]
async fn o7_liar_that_forks_its_siblings_chain_is_accused_and_stops_no_other_firm() {
    let workspace = Workspace::generate().await;
    let _nodes = start_nodes(&workspace, "fork_handover").await;
    let is_liar_accused = |status: &Value| {
        let members = status["members"].as_array().unwrap();
        get_column(members, "equivocating") == [false, false, false, true]
    };
    for node in 0..3 {
        workspace.wait_until_status(node, is_liar_accused).await;
    }
    workspace.publish("firm-0", "--producer payments", "pay 100").await.expect_success();
    assert_eq!(get_column(&workspace.read_messages(2, "", 1).await, "payload"), ["pay 100"]);
}
