//! `rivenhall committee`: firms propose, approve and submit a change of a running committee.

use serde_json::{Value, json};

use crate::cluster::{Cluster, Workspace};
use crate::process::{CommandResult, FAILED, wait_until};

const FIRMS: [&str; 2] = ["firm-0", "firm-1"];

impl Workspace {
    async fn run_committee(&self, firm: &str, arguments: &str) -> CommandResult {
        self.run(&format!("committee {arguments} --profile {firm}/client.toml")).await
    }

    async fn propose_limits(&self, name: &str, limits: &str) -> CommandResult {
        self.write_file("limits.toml", limits);
        self.run_committee("firm-0", &format!("propose --limits limits.toml --output {name}.toml"))
            .await
    }

    async fn approve_proposal(&self, firm: &str, name: &str, flags: &str) -> CommandResult {
        self.run(&format!(
            "committee approve --dir {firm} --output {name}-{firm}.toml {name}.toml {flags}"
        ))
        .await
    }

    async fn approve_and_submit(&self, firm: &str, name: &str, flags: &str) -> CommandResult {
        self.approve_proposal(firm, name, flags).await.expect_success();
        self.run_committee(firm, &format!("submit --partial {name}-{firm}.toml")).await
    }

    async fn get_committee_status(&self, firm: &str) -> Value {
        self.run_committee(firm, "status --json").await.expect_json_lines().remove(0)
    }

    async fn wait_for_committee(&self, field: &str, expected: u64) {
        for firm in FIRMS {
            wait_until(async || self.get_committee_status(firm).await[field] == expected).await;
        }
    }
}

impl Workspace {
    /// Returns once a node of each firm has entered `epoch`.
    pub(crate) async fn change_limits(&self, epoch: u64, limits: &str) {
        self.propose_limits("next", limits).await.expect_success();
        for firm in FIRMS {
            self.run_committee(firm, "diff next.toml").await.expect_success();
            self.approve_proposal(firm, "next", "").await.expect_success();
        }
        self.run_committee("firm-0", "submit next-firm-0.toml next-firm-1.toml")
            .await
            .expect_success();
        self.wait_for_committee("epoch", epoch).await;
    }
}

#[tokio::test]
async fn firms_change_a_limit() {
    let cluster = Cluster::start().await;
    assert_eq!(cluster.get_committee_status("firm-0").await["epoch"], 0);
    let retry = async |node| cluster.publish(node, "--producer large", &"a".repeat(5000)).await;
    retry("node-0").await.expect_success();
    let change = "limits.max_payload_bytes from 1048576 to 4096";
    let limits = "\u{feff}[limits]\r\n\r\nmax_payload_bytes = 4096\r\n";
    cluster.propose_limits("small", limits).await.expect_output(&[change]);
    cluster.propose_limits("other", "limits.window_batches = 64").await.expect_success();
    cluster.run_committee("firm-1", "diff small.toml").await.expect_output(&[change]);

    cluster.approve_proposal("firm-0", "small", "").await.expect_success();
    let result = cluster.run_committee("firm-0", "submit small-firm-0.toml").await;
    result.expect_failure(
        FAILED,
        &["lacks approvals", "2 voters and needs 3", "firm-1 has not", "--partial"],
    );
    assert_eq!(cluster.get_committee_status("firm-0").await["proposals"], json!([]));
    let expected = ["lacks approvals, with 2 of 3 needed voters", "Not approved by: firm-1"];
    cluster.approve_and_submit("firm-0", "small", "").await.expect_output(&expected);
    wait_until(async || {
        cluster.get_committee_status("firm-1").await["proposals"][0]["missing_firms"]
            == json!(["firm-1"])
    })
    .await;
    cluster.approve_proposal("firm-1", "small", "").await.expect_success();
    cluster.run_committee("firm-1", "submit small-firm-1.toml").await.expect_success();
    cluster.wait_for_committee("epoch", 1).await;

    for command in ["submit small-firm-0.toml small-firm-1.toml", "diff other.toml"] {
        cluster
            .run_committee("firm-1", command)
            .await
            .expect_failure(FAILED, &["for epoch 0", "in epoch 1"]);
    }
    cluster.run("status --profile firm-0/client.toml").await.expect_output(&["Epoch: 1"]);
    for node in ["node-0", "node-1"] {
        assert_eq!(retry(node).await.expect_json_lines()[0]["id"], "0:1");
    }
    cluster.publish("node-2", "", &"a".repeat(4096)).await.expect_success();
    let result = cluster.publish("node-2", "", &"a".repeat(4097)).await;
    assert!(result.status != Some(0) && result.stderr.contains("4096"), "{}", result.stderr);
}

#[tokio::test]
async fn cursors_retries_and_certificates_outlive_three_changes_also_at_an_absent_node() {
    let cluster = Cluster::start().await;
    cluster.publish("node-0", "--producer payments --lines", "first").await.expect_success();
    let get_certificate = async |node: &str, id: &str| {
        let command = format!("certificate get --profile {node}/client.toml {id}");
        cluster.write_file(&format!("{id}.json"), cluster.run(&command).await.expect_success());
    };
    get_certificate("node-0", "0:1").await;
    let mut subscriber = cluster.spawn("subscribe --profile node-1/client.toml");
    assert_eq!(subscriber.read_json_line().await["payload"], "first");
    let publisher = cluster.spawn_publisher("node-2", "--lines --requires firm-0/payments/1");
    cluster.kill_node(3).await;

    let changes = [
        "window_batches = 1",
        "max_payload_bytes = 6000000\nmax_batch_bytes = 8000000",
        "window_batches = 512",
    ];
    for (epoch, change) in (1..).zip(changes) {
        cluster.change_limits(epoch, &format!("[limits]\n{change}")).await;
    }
    let large = "x".repeat(6_000_000);
    publisher.finish_with_input(&large).await.expect_success();
    assert!(subscriber.read_json_line().await["payload"] == large.as_str());

    let _node = cluster.spawn_node(3);
    cluster.wait_for_status(3, "epoch", 3).await;
    let cursor = cluster.create_cursor_token(&["0:1"]);
    assert_eq!(cluster.read_messages(3, &format!("--cursor {cursor}"), 1).await[0]["id"], "2:1");
    let retry = cluster.publish("node-1", "--producer payments --lines", "first").await;
    assert_eq!(retry.expect_json_lines()[0]["duplicate"], true);
    get_certificate("node-3", "2:1").await;

    let history = cluster.run_committee("firm-1", "export").await.expect_success();
    cluster.write_file("history.json", &history);
    cluster.write_file("edited.json", history.replace("6000000", "6000001"));
    let verify = async |arguments| {
        cluster.run(&format!("certificate verify --committee committee.toml {arguments}")).await
    };
    verify("0:1.json").await.expect_output(&["Epoch: 0"]);
    verify("0:1.json --history history.json").await.expect_output(&["Epoch: 0"]);
    verify("2:1.json --history history.json").await.expect_output(&["Epoch: 3"]);
    verify("2:1.json").await.expect_failure(FAILED, &["epoch 3", "--history"]);
    verify("2:1.json --history edited.json")
        .await
        .expect_failure(FAILED, &["edited.json is invalid"]);
}

#[tokio::test]
async fn firms_resolve_a_split_vote_in_the_next_attempt() {
    let cluster = Cluster::start().await;
    for (firm, name) in FIRMS.into_iter().zip(["64", "65"]) {
        cluster
            .propose_limits(name, &format!("limits.window_batches = {name}"))
            .await
            .expect_success();
        cluster.approve_and_submit(firm, name, "").await.expect_success();
    }
    let expected = ["already approved another proposal in attempt 0", "committee retry"];
    cluster.approve_proposal("firm-1", "64", "").await.expect_failure(FAILED, &expected);
    assert!(!cluster.get_path("64-firm-1.toml").exists());
    cluster.approve_proposal("firm-1", "65", "").await.expect_success();
    // The node refuses it too, after the firm has lost its record.
    std::fs::remove_file(cluster.get_path("firm-1/approvals.toml")).unwrap();
    cluster.approve_and_submit("firm-1", "64", "").await.expect_failure(FAILED, &expected);
    cluster.publish("node-2", "--lines", "a").await.expect_success();

    cluster
        .run_committee("firm-1", "retry --output retry.toml")
        .await
        .expect_output(&["start attempt 1"]);
    cluster.approve_and_submit("firm-1", "retry", "").await.expect_success();
    cluster.wait_for_committee("attempt", 1).await;
    let expected = ["attempt 0; expected attempt 1"];
    cluster.run_committee("firm-0", "diff 64.toml").await.expect_failure(FAILED, &expected);
    cluster
        .run_committee("firm-0", "submit 64-firm-0.toml")
        .await
        .expect_failure(FAILED, &expected);

    wait_until(async || {
        cluster.propose_limits("66", "limits.window_batches = 66").await.status == Some(0)
    })
    .await;
    for firm in FIRMS {
        cluster.approve_proposal(firm, "66", "").await.expect_output(&["attempt 1"]);
    }
    cluster.run_committee("firm-0", "submit 66-firm-0.toml 66-firm-1.toml").await.expect_success();
    cluster.wait_for_committee("epoch", 1).await;
}

#[tokio::test]
async fn approved_version_that_no_node_supports_waits_for_them_and_stops_nothing() {
    let cluster = Cluster::start().await;
    let command = "propose --protocol-version 1000 --output next.toml";
    cluster.run_committee("firm-0", command).await.expect_success();
    for firm in FIRMS {
        cluster.approve_proposal(firm, "next", "").await.expect_success();
    }
    let result = cluster.run_committee("firm-0", "submit next-firm-0.toml next-firm-1.toml").await;
    result.expect_output(&["Epoch: 0", "Waiting for nodes: 0, 1, 2, 3"]);
    cluster.publish("node-2", "--lines", "a").await.expect_success();
}

#[tokio::test]
async fn bad_input_is_refused_and_changes_nothing() {
    let (cluster, other) = tokio::join!(Cluster::start(), Cluster::start());
    let cases = [
        ("[limits]\nmax_payload = 1", "unknown field `max_payload`"),
        ("max_payload_bytes = 1", "expected `limits`"),
        ("[limits]\nwindow_batches = 0", "window_batches \"0\": expected 1 to 4096"),
        ("[limits]\nwindow_batches = -1", "-1"),
        ("[limits]\nwindow_batches = 256", "changes nothing"),
    ];
    for (limits, expected) in cases {
        cluster.propose_limits("bad", limits).await.expect_failure(FAILED, &[expected]);
    }
    assert!(!cluster.get_path("bad.toml").exists());
    cluster
        .run("keygen governance --dir firm-0")
        .await
        .expect_failure(FAILED, &["never overwritten"]);

    other.propose_limits("foreign", "limits.window_batches = 64").await.expect_success();
    other.approve_proposal("firm-0", "foreign", "").await.expect_success();
    for name in ["foreign.toml", "foreign-firm-0.toml"] {
        cluster.write_file(name, other.read_file(name));
    }
    cluster
        .approve_proposal("firm-1", "foreign", "")
        .await
        .expect_failure(FAILED, &["another cluster"]);
    for command in ["diff foreign.toml", "submit foreign-firm-0.toml"] {
        cluster.run_committee("firm-0", command).await.expect_failure(FAILED, &["another cluster"]);
    }

    cluster.write_file(
        "node-0/node.toml",
        cluster.read_file("node-0/node.toml").replace("20GiB", "200MiB"),
    );
    cluster.kill_node(0).await;
    let _node = cluster.spawn_node(0);
    cluster.wait_for_status(0, "ready", true).await;
    cluster.propose_limits("large", "limits.range_bytes = 16000000").await.expect_success();
    let result = cluster.run_committee("node-0", "diff large.toml").await;
    result.expect_failure(FAILED, &["storage.disk_budget of at least"]);

    cluster.propose_limits("names", "limits.name_quotas.firm-1 = 1000000").await.expect_success();
    let result = cluster.run_committee("node-0", "diff names.toml").await;
    result.expect_failure(FAILED, &["storage.disk_budget of at least"]);

    cluster.propose_limits("good", "limits.window_batches = 64").await.expect_success();
    cluster.write_file(
        "early.toml",
        cluster.read_file("good.toml").replace("attempt = 0", "attempt = 1"),
    );
    cluster
        .approve_proposal("firm-0", "early", "")
        .await
        .expect_failure(FAILED, &["attempt 1 is not yet"]);
    let result =
        cluster.approve_proposal("firm-0", "good", "--signing-key node-0/signing.key").await;
    result.expect_failure(FAILED, &["node-0/signing.key", "not a key with which"]);
    assert!(!cluster.get_path("firm-0/approvals.toml").exists());
    cluster.approve_proposal("firm-0", "good", "").await.expect_success();
    cluster.write_file(
        "edited.toml",
        cluster.read_file("good-firm-0.toml").replace("batches = 64", "batches = 65"),
    );
    let result = cluster.run_committee("firm-0", "submit good-firm-0.toml edited.toml").await;
    result.expect_failure(FAILED, &["edited.toml", "signature of firm \"firm-0\""]);
    cluster
        .run_committee("firm-0", "submit good.toml")
        .await
        .expect_failure(FAILED, &["good.toml"]);
    assert_eq!(cluster.get_committee_status("firm-0").await["proposals"], json!([]));
}

#[tokio::test]
async fn committee_without_governance_keys_introduces_them_with_node_keys() {
    let workspace = Workspace::generate().await;
    // The files of an earlier release have no governance keys.
    for name in ["committee.toml", "firm-0/member.toml", "firm-1/member.toml"] {
        let text = workspace.read_file(name);
        let lines = text.lines().filter(|line| !line.starts_with("governance_key"));
        workspace.write_file(name, Vec::from_iter(lines).join("\n"));
    }
    for node in 0..4 {
        std::fs::remove_dir_all(workspace.get_path(format!("node-{node}/data"))).unwrap();
        workspace.run(&format!("node init --config node-{node}/node.toml")).await.expect_success();
    }
    let cluster = Cluster::start_in(workspace).await;
    let status = cluster.get_committee_status("firm-0").await;
    assert_eq!(status["firms_without_governance_key"], json!(FIRMS));
    let result = cluster.propose_limits("limits", "limits.window_batches = 64").await;
    result.expect_failure(FAILED, &["--add-governance-key"]);

    let command = "propose --add-governance-key firm-0/member.toml --add-governance-key firm-1/member.toml --output keys.toml";
    cluster.run_committee("firm-0", command).await.expect_failure(FAILED, &["keygen governance"]);
    for firm in FIRMS {
        std::fs::remove_file(cluster.get_path(format!("{firm}/governance.key"))).unwrap();
        cluster.run(&format!("keygen governance --dir {firm}")).await.expect_success();
    }
    let result = cluster
        .run("committee assemble firm-0/member.toml firm-1/member.toml --output committee.toml")
        .await;
    result.expect_output(&[status["genesis_digest"].as_str().unwrap()]);
    cluster
        .run("committee check committee.toml --member firm-1/member.toml")
        .await
        .expect_success();
    cluster.run_committee("firm-0", command).await.expect_output(&["add governance_key"]);

    // A firm signs no key of its own that it does not hold.
    let get_key = |firm| {
        rivenhall_node::provision::MemberFile::load(cluster.get_path(format!("{firm}/member.toml")))
            .unwrap()
            .firm
            .governance_key
            .unwrap()
    };
    let other_key = rivenhall_protocol::SigningKey::from_seed([7; 32]).public_key();
    cluster.write_file(
        "forged.toml",
        cluster
            .read_file("keys.toml")
            .replace(&get_key("firm-0").to_string(), &other_key.to_string()),
    );
    let flags = "--signing-key node-0/signing.key --signing-key node-1/signing.key";
    cluster
        .approve_proposal("firm-0", "forged", flags)
        .await
        .expect_failure(FAILED, &["is listed with"]);
    cluster.approve_proposal("firm-0", "keys", "").await.expect_failure(FAILED, &["--signing-key"]);

    cluster.approve_and_submit("firm-0", "keys", flags).await.expect_success();
    let result =
        cluster.approve_and_submit("firm-1", "keys", "--signing-key node-2/signing.key").await;
    result.expect_output(&["lacks approvals", "firm-1"]);
    cluster
        .approve_and_submit("firm-1", "keys", "--signing-key node-3/signing.key")
        .await
        .expect_success();
    cluster.wait_for_committee("epoch", 1).await;
    cluster.change_limits(2, "limits.window_batches = 64").await;
}
