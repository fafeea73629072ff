//! `rivenhall status`: the table and the JSON object, with and without a quorum.

use crate::cluster::Cluster;
use crate::process::{FAILED, get_column};

const STATUS_COMMAND: &str = "status --profile node-0/client.toml";

#[tokio::test]
async fn status_reports_deliveries_and_lost_peers() {
    let cluster = Cluster::start().await;
    cluster.publish("node-2", "--lines", "a\nb\nc").await.expect_success();
    let messages = cluster.read_messages(0, "", 3).await;
    cluster.wait_for_status(0, "connected_peer_count", 3).await;

    let status = &cluster.run(&format!("{STATUS_COMMAND} --json")).await.expect_json_lines()[0];
    assert_eq!(status["ready"], true);
    assert_eq!(status["cursor"], messages[2]["cursor"]);
    assert_eq!(get_column(status["members"].as_array().unwrap(), "delivered_count"), [0, 0, 3, 0]);
    let versions = get_column(status["members"].as_array().unwrap(), "version");
    assert_eq!(versions, [env!("CARGO_PKG_VERSION"); 4]);
    let digest = status["committee_digest"].as_str().unwrap();
    cluster.run("committee check committee.toml").await.expect_output(&[digest]);
    cluster.run(STATUS_COMMAND).await.expect_output(&["State: ready", "4 of 4", "Delivered: 3"]);

    cluster.kill_node(2).await;
    cluster.kill_node(3).await;
    cluster.wait_for_status(0, "has_quorum", false).await;
    let expected =
        ["State: not ready: no quorum", "2 of 4", "1 firm-0 connected", "3 firm-1 disconnected"];
    cluster.run(STATUS_COMMAND).await.expect_output(&expected);
    cluster.run("status --profile node-3/client.toml").await.expect_failure(FAILED, &["node 3"]);
}

#[tokio::test]
async fn a_profile_with_the_peer_port_gets_an_error_about_the_port() {
    let cluster = Cluster::start().await;
    let peer_port = cluster.base_port();
    let profile = cluster
        .read_file("node-0/client.toml")
        .replace(&format!(":{}", peer_port + 1), &format!(":{peer_port}"));
    cluster.write_file("node-0/client.toml", profile);
    cluster.run(STATUS_COMMAND).await.expect_failure(FAILED, &["node 0", "listen.grpc"]);
}
