//! `publish --readers`, `keygen encryption` and `certificate get --disclose`.

use serde_json::{Value, json};

use crate::cluster::{Cluster, Workspace};
use crate::process::{FAILED, INVALID_ARGUMENTS, REFUSED, get_column, wait_until};

const SECRET: &str = "buy 100 EUR at 1.0934";

/// Each node is a firm.
async fn start_cluster() -> Cluster {
    let workspace = Workspace::new();
    let command = format!("dev --nodes 4 --dir . --base-port {}", workspace.base_port());
    let cluster = Cluster::start_with(workspace, &command).await;
    wait_until(async || !read_versions(&cluster).await.contains(&None)).await;
    cluster
}

async fn read_versions(cluster: &Cluster) -> [Option<u64>; 4] {
    let keys = cluster.run("committee keys --profile firm-0/client.toml --json").await;
    let keys = keys.expect_json_lines().remove(0);
    [0, 1, 2, 3].map(|index| keys[format!("firm-{index}")]["version"].as_u64())
}

async fn read_lines(cluster: &Cluster, directory: &str) -> Vec<Value> {
    let command = format!("subscribe --profile {directory}/client.toml --count 2");
    cluster.run(&command).await.expect_json_lines()
}

#[tokio::test]
async fn private_trade_is_read_by_its_firms_across_a_rotation_and_disclosed_to_an_auditor() {
    let cluster = start_cluster().await;
    let flags = "--producer desk --readers firm-1";
    let receipt = cluster.publish("firm-0", flags, SECRET).await.expect_json_lines().remove(0);

    let old_versions = read_versions(&cluster).await;
    cluster.run("keygen encryption --dir firm-1").await.expect_output(&["encryption.key"]);
    wait_until(async || read_versions(&cluster).await[1] > old_versions[1]).await;
    let retry = cluster.publish("firm-0", flags, SECRET).await.expect_json_lines().remove(0);
    assert_eq!((&retry["id"], &retry["duplicate"]), (&receipt["id"], &json!(true)));
    cluster.publish("firm-0", flags, "other").await.expect_failure(REFUSED, &["SEQUENCE_CONFLICT"]);
    let result = cluster.publish("firm-0", "--readers firm-1,firm-9", SECRET).await;
    result.expect_failure(REFUSED, &["firm-9", "no such firm"]);
    cluster
        .publish("firm-0", "--readers=", SECRET)
        .await
        .expect_failure(INVALID_ARGUMENTS, &["--readers"]);
    cluster
        .publish("firm-0", &format!("{flags} --first-sequence 2"), SECRET)
        .await
        .expect_success();

    for (directory, access) in
        [("firm-0", "decrypted"), ("node-1", "decrypted"), ("firm-2", "not_reader")]
    {
        let lines = read_lines(&cluster, directory).await;
        assert_eq!(lines[0]["fingerprint"], receipt["fingerprint"]);
        for line in lines {
            assert_eq!(
                (&line["readers"], &line["access"]),
                (&json!(["firm-0", "firm-1"]), &json!(access))
            );
            assert_eq!(line.get("payload"), (access == "decrypted").then_some(&json!(SECRET)));
            assert_eq!((line.get("payload_base64"), &line["headers"]), (None, &json!({})));
        }
    }

    let disclose = async |firm| {
        cluster.run(&format!("certificate get --profile {firm}/client.toml --disclose 0:1")).await
    };
    disclose("firm-2").await.expect_failure(FAILED, &["not among its readers"]);
    cluster.write_file("proof.json", disclose("firm-1").await.expect_success());
    let verify = "certificate verify --committee committee.toml proof.json";
    cluster.run(verify).await.expect_output(&["firm-0, firm-1", SECRET]);
    let compare = async |payload| {
        cluster.write_file("payload", payload);
        cluster.run(&format!("{verify} --payload payload")).await
    };
    compare(SECRET).await.expect_output(&["matches"]);
    compare("other").await.expect_failure(FAILED, &["differs"]);
}

#[tokio::test]
async fn e3_replaced_governance_key_revokes_the_encryption_key_only_for_new_messages() {
    let cluster = start_cluster().await;
    let publish = || cluster.publish("firm-0", "--readers firm-1", SECRET);
    let publish_named =
        |payload| cluster.publish("firm-0", "--readers firm-1 --producer desk", payload);
    let receipt = publish_named(SECRET).await.expect_json_lines().remove(0);
    for command in [
        "keygen governance --dir firm-1 --replace",
        "committee propose --profile firm-0/client.toml --replace-governance-key firm-1/member.toml --output proposal",
        "committee approve --dir firm-0 --output 0 proposal",
        "committee approve --dir firm-1 --signing-key node-1/signing.key --output 1 proposal",
        "committee approve --dir firm-2 --output 2 proposal",
        "committee approve --dir firm-3 --output 3 proposal",
        "committee submit --profile firm-0/client.toml 0 1 2 3",
    ] {
        cluster.run(command).await.expect_success();
    }
    wait_until(async || read_versions(&cluster).await[1].is_none()).await;
    publish().await.expect_failure(REFUSED, &["firm-1", "keygen encryption"]);
    assert_eq!(publish_named(SECRET).await.expect_json_lines()[0]["id"], receipt["id"]);
    publish_named("other").await.expect_failure(REFUSED, &["keygen encryption"]);
    cluster.run("keygen encryption --dir firm-1").await.expect_success();
    wait_until(async || read_versions(&cluster).await[1].is_some()).await;
    publish().await.expect_success();
    for directory in ["firm-0", "firm-1"] {
        assert_eq!(get_column(&read_lines(&cluster, directory).await, "payload"), [SECRET; 2]);
    }
}
