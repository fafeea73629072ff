//! `message get`, `certificate get` by number, and the starts `--since` and `--from latest`.

use std::time::SystemTime;

use serde_json::Value;

use crate::cluster::{Cluster, Workspace};
use crate::consumer::{SUBSCRIBE, start_with_consumer};
use crate::process::{FAILED, INVALID_ARGUMENTS, get_column, wait_until};

#[tokio::test]
async fn message_and_certificate_are_found_by_id_and_by_number() {
    let cluster = Cluster::start().await;
    for (profile, flags) in [("node-0", "--producer p"), ("node-2", "--producer p"), ("node-1", "")]
    {
        let flags = format!("{flags} --lines --header via={profile}");
        cluster.publish(profile, &flags, "a\nb\n").await.expect_success();
    }
    for line in cluster.read_messages(3, "", 6).await {
        let get_text = |field: &str| line[field].as_str().unwrap();
        let name =
            format!("{}/{}/{}", get_text("firm"), get_text("producer"), line["producer_sequence"]);
        for key in [get_text("id"), &name] {
            let result =
                cluster.run(&format!("message get --profile node-3/client.toml {key}")).await;
            assert_eq!(result.expect_json_lines(), std::slice::from_ref(&line));
            let result =
                cluster.run(&format!("certificate get --profile node-3/client.toml {key}")).await;
            let certificate: Value = serde_json::from_str(&result.expect_success()).unwrap();
            assert_eq!(
                ["id", "headers"].map(|it| &certificate[it]),
                [&line["id"], &line["headers"]]
            );
        }
    }
    for (key, status, expected) in [
        ("firm-0/p/3", FAILED, "has not delivered"),
        ("firm-1/q/1", FAILED, "has not delivered"),
        ("0:3", FAILED, "has not delivered"),
        ("firm-9/p/1", FAILED, "no such firm"),
        ("firm-0/p/0", INVALID_ARGUMENTS, "FIRM/PRODUCER/NUMBER"),
    ] {
        for command in ["message", "certificate"] {
            let result =
                cluster.run(&format!("{command} get --profile firm-0/client.toml {key}")).await;
            result.expect_failure(status, &[key, expected]);
        }
    }
}

#[tokio::test]
async fn since_starts_at_a_time_of_the_node_also_after_its_restart() {
    let cluster = Cluster::start().await;
    cluster.publish("node-2", "", "old").await.expect_success();
    cluster.wait_for_status(0, "delivered_count", 1).await;
    let time = chrono::DateTime::<chrono::Utc>::from(SystemTime::now());
    let local_time = time.with_timezone(&chrono::FixedOffset::east_opt(9 * 3600).unwrap());
    cluster.publish("node-2", "", "new").await.expect_success();
    cluster.wait_for_status(0, "delivered_count", 2).await;
    cluster.kill_node(0).await;
    let _node = cluster.spawn_node(0);
    for (since, expected) in [
        (time.to_rfc3339(), &["new"][..]),
        (local_time.to_rfc3339(), &["new"]),
        ("1h".into(), &["old", "new"]),
        ("1960-01-01T00:00:00Z".into(), &["old", "new"]),
        ("2999-01-01T00:00:00Z".into(), &[]),
    ] {
        let lines = cluster.read_messages(0, &format!("--since {since}"), expected.len()).await;
        assert_eq!(get_column(&lines, "payload"), expected, "{since}");
    }
}

#[tokio::test]
async fn from_latest_skips_the_backlog_unless_the_consumer_has_committed() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-0", "", "old").await.expect_success();
    let mut subscriber = cluster.spawn(&format!("{SUBSCRIBE} --from latest --count 1"));
    let list_command = "consumer list --json --profile firm-0/client.toml";
    cluster.wait_for_status(0, "delivered_count", 1).await;
    cluster.wait_for_status(1, "delivered_count", 1).await;
    wait_until(async || {
        get_column(&cluster.run(list_command).await.expect_json_lines(), "lag_message_count")
            == [0, 0]
    })
    .await;
    cluster.publish("firm-0", "--lines", "first\nsecond").await.expect_success();
    assert_eq!(subscriber.read_json_line().await["payload"], "first");
    subscriber.wait_for_exit().await.expect_success();
    let result = cluster.run(&format!("{SUBSCRIBE} --from latest --count 1")).await;
    assert_eq!(get_column(&result.expect_json_lines(), "payload"), ["second"]);
}

#[tokio::test]
async fn invalid_or_contradictory_start_is_refused() {
    let workspace = Workspace::generate().await;
    for (flags, status, expected) in [
        ("--since yesterday", INVALID_ARGUMENTS, ["yesterday", "2027-01-10T09:30:00Z"]),
        ("--since 2027-01-10T09:30:00", INVALID_ARGUMENTS, ["--since", "offset"]),
        ("--since 1h --cursor x", INVALID_ARGUMENTS, ["--since", "--cursor"]),
        ("--since 1h --from latest", FAILED, ["--since", "--from latest"]),
    ] {
        let result =
            workspace.run(&format!("subscribe --profile node-0/client.toml {flags}")).await;
        result.expect_failure(status, &expected);
    }
}
