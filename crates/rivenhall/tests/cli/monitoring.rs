//! `/metrics`, the log, and what the HTTP port must not do.

use std::net::Ipv4Addr;

use rustix::process::Signal;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, Workspace};
use crate::evidence::start_nodes;
use crate::process::{assert_contains, wait_until};

/// Sends a request such as "GET /metrics" to node 0.
pub(crate) async fn send_request(workspace: &Workspace, request: &str) -> String {
    let address = (Ipv4Addr::LOCALHOST, workspace.base_port() + 2);
    let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(format!("{request} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

pub(crate) async fn wait_for_metric(workspace: &Workspace, expected: &str) -> String {
    let mut metrics = String::new();
    wait_until(async || {
        metrics = send_request(workspace, "GET /metrics").await;
        metrics.contains(expected)
    })
    .await;
    metrics
}

#[tokio::test]
async fn metrics_count_traffic_escape_names_and_disclose_no_message() {
    let workspace = Workspace::generate().await;
    workspace.declare_consumer(r#"a"}\b"#);
    let cluster = Cluster::start_in(workspace).await;
    cluster.publish("node-0", "--producer secret", "secret").await.expect_success();
    assert_ne!(cluster.publish("node-0", "--producer secret", "other").await.status, Some(0));

    let lag = r#"rivenhall_consumer_lag_messages{consumer="a\"}\\b"} 1.0"#;
    let expected = [
        r#"rivenhall_chain_delivered_messages_total{member="0"} 1.0"#,
        r#"rivenhall_chain_producers_limit{member="3"} 1048576.0"#,
        r#"rivenhall_receipt_latency_seconds_bucket{le="+Inf"} 1"#,
        r#"rivenhall_refusals_total{reason="sequence_conflict"} 1.0"#,
        r#"rivenhall_peer_traffic_bytes_total{kind="ack",region="other"} 0.0"#,
    ];
    assert_contains(&wait_for_metric(&cluster, lag).await, &expected);
    for path in ["/", "/metrics", "/dashboard.json", "/readyz"] {
        assert!(!send_request(&cluster, &format!("GET {path}")).await.contains("secret"));
        for method in ["POST", "PUT", "DELETE"] {
            assert_contains(&send_request(&cluster, &format!("{method} {path}")).await, &[" 405 "]);
        }
    }
}

#[tokio::test]
async fn expiring_client_certificate_has_a_warning_and_a_metric_until_it_is_replaced() {
    let workspace = Workspace::generate().await;
    workspace.run("client issue --dir firm-0 app --validity 2days").await.expect_success();
    let mut node = workspace.spawn_node(0);
    let has_warning =
        |status: &Value| status["warnings"].to_string().contains("client app expires");
    let status_command = "status --profile firm-0/client-app/client.toml";
    workspace.wait_until_status(0, |status| !has_warning(status)).await;
    workspace.run(status_command).await.expect_success();
    workspace.wait_until_status(0, has_warning).await;
    wait_for_metric(&workspace, r#"client_tls_expiry_timestamp_seconds{client="app"}"#).await;

    workspace.run("client renew --dir firm-0 app").await.expect_success();
    node.send_signal(Signal::HUP);
    node.wait_for_log_line("reloaded").await;
    workspace.wait_until_status(0, has_warning).await;
    workspace.run(status_command).await.expect_success();
    workspace.wait_until_status(0, |status| !has_warning(status)).await;
}

#[tokio::test]
async fn denied_requests_are_logged_once_per_client_and_permission() {
    let workspace = Workspace::generate().await;
    let issue_command = "client issue --dir firm-0 app --publish orders --subscribe orders";
    workspace.run(issue_command).await.expect_success();
    let [mut node, _sibling, _peer] = [0, 2, 3].map(|node| workspace.spawn_node(node));
    workspace.wait_for_status(0, "ready", true).await;
    for (command, is_allowed) in [
        ("publish --subject orders", true),
        ("subscribe --count 1", true),
        ("subscribe --subject secret", false),
        ("publish --subject secret", false),
        ("publish --subject repeated", false),
    ] {
        let result =
            workspace.run(&format!("{command} --profile firm-0/client-app/client.toml")).await;
        assert_eq!(result.status == Some(0), is_allowed, "{result:?}");
    }
    node.send_signal(Signal::TERM);
    let log = node.wait_for_exit().await.stderr;
    assert_contains(&log, &["client=app", "read the subjects secret", "publish to secret"]);
    assert_eq!(log.matches("permission denied").count(), 2, "{log}");
}

#[tokio::test]
async fn faults_have_a_reason_and_every_metric_of_an_alert_exists() {
    let workspace = Workspace::generate().await;
    let _nodes = start_nodes(&workspace, "bad_signatures").await;
    let fault = r#"rivenhall_member_faults_total{member="3",reason="signature"}"#;
    // The liar forges a small share of its acks, and an idle node sends one only every 5 s.
    let publish_forever = async {
        loop {
            workspace.publish("node-0", "", "order").await.expect_success();
        }
    };
    let metrics = tokio::select! {
        metrics = wait_for_metric(&workspace, fault) => metrics,
        never = publish_forever => never,
    };
    let list_names = |text: &str| {
        let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
        Vec::from_iter(words.filter(|word| word.starts_with("rivenhall_")).map(str::to_owned))
    };
    let exported = list_names(&metrics);
    for name in list_names(include_str!("../../../../deploy/prometheus/alerts.yml")) {
        assert!(exported.contains(&name), "{name} is not exported");
    }
}

#[tokio::test]
async fn status_names_the_connected_node_whose_ack_is_missing() {
    let workspace = Workspace::generate().await;
    let ([mut node, _sibling, stopped], _liar) = start_nodes(&workspace, "silent").await;
    for node in 0..2 {
        workspace.wait_for_status(node, "ready", true).await;
    }
    drop(stopped);
    workspace.wait_for_status(0, "connected_peer_count", 2).await;
    workspace.write_file("order", "pay 100");
    let mut publisher =
        workspace.spawn_publisher("node-0", "--producer payments --timeout 1h order");
    let waiting_for = "acks from 1 more of nodes 2, 3";
    let is_blocked = |status: &Value| status["members"][0]["blocker"]["waiting_for"] == waiting_for;
    workspace.wait_until_status(0, is_blocked).await;
    let status = workspace.run("status --profile node-0/client.toml").await;
    status.expect_output(&["Quorum: yes, slack -1", "Blocked: batch 1 of node 0", waiting_for]);
    let producer = workspace.run("producer show --profile node-0/client.toml payments").await;
    producer.expect_output(&["firm-0/payments 0 0 1 unconfirmed"]);
    node.wait_for_log_line("condition=Blocked").await;

    let _restarted = workspace.spawn_node(2);
    publisher.wait_for_exit().await.expect_success();
    workspace.wait_until_status(0, |status| status["members"][0]["blocker"].is_null()).await;
}

#[tokio::test]
async fn healthy_node_logs_only_its_start_and_stop() {
    let workspace = Workspace::generate().await;
    let _peers = [1, 2, 3].map(|node| workspace.spawn_node(node));
    workspace.wait_for_status(1, "ready", true).await;
    let mut node = workspace.spawn("node run --config node-0/node.toml --log-format json");
    workspace.publish("node-0", "--lines", &"order\n".repeat(100)).await.expect_success();
    wait_for_metric(&workspace, r#"delivered_messages_total{member="0"} 100.0"#).await;
    node.send_signal(Signal::TERM);
    let log = node.wait_for_exit().await.stderr;
    let messages =
        log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["message"].take());
    // A kernel without BBR causes a warning before the start.
    assert_eq!(Vec::from_iter(messages.skip_while(|it| it != "started")), ["started", "stopping"]);
}
