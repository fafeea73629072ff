//! The ceremony, client management and restarts, as a firm's operators perform them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::pin::pin;

use futures::FutureExt;
use rustix::process::Signal;

use crate::cluster::{Cluster, NODE_COUNT, Workspace};
use crate::process::{
    FAILED, INVALID_ARGUMENTS, REFUSED, assert_contains, send_signal, wait_until,
};
use crate::script::{list_shell_blocks, run_script};

const ASSEMBLE_COMMAND: &str = "committee assemble f0/member.toml f1/member.toml f2/member.toml";

/// Generates the firms `f0` to `f3`, with one node each.
async fn generate_firms() -> Workspace {
    let workspace = Workspace::new();
    for id in 0..NODE_COUNT {
        workspace.run(&format!("keygen firm --dir f{id} --name f{id}")).await.expect_success();
        workspace.run(&format_keygen_command(id)).await.expect_success();
    }
    workspace
}

fn format_keygen_command(id: usize) -> String {
    format!(
        "keygen node --dir f{id} --id {id} --region eu --peer-address n{id}.example:7000 \
             --grpc-address n{id}.internal:7001"
    )
}

#[tokio::test]
async fn commands_of_the_deployment_guides_work() {
    let workspace = Workspace::new();
    let guides = [
        include_str!("../../../../docs/operations/deployment.md"),
        include_str!("../../../../docs/operations/permissions.md"),
        include_str!("../../../../docs/operations/tls.md"),
    ];
    let script = String::from_iter(guides.into_iter().flat_map(list_shell_blocks));
    assert!(script.contains("port=7000"));
    let script = script.replace("port=7000", &format!("port={}", workspace.base_port()));
    let output = run_script(&workspace, &script).await;
    for payload in ["pay 100", "pay 200"] {
        assert!(output.contains(&format!(r#""payload":"{payload}""#)), "{output}");
    }
}

/// Only the disk budget differs from the page, with the limits that allow it.
#[tokio::test]
async fn committee_of_the_deployment_page_keeps_publishing_beyond_its_disk_budget() {
    const MESSAGE_COUNT: usize = 200;
    let workspace = Workspace::new();
    workspace.write_file("limits.toml", "range_bytes = 262144\nmin_disk_budget_bytes = 16777216");
    workspace.write_file("input", ("x".repeat(200_000) + "\n").repeat(MESSAGE_COUNT));
    let mut script = String::from_iter(list_shell_blocks(include_str!(
        "../../../../docs/operations/deployment.md"
    )));
    for (old, new) in [
        ("port=7000", format!("port={}", workspace.base_port())),
        ("committee assemble", "committee assemble --limits limits.toml".to_owned()),
        (
            "mkdir members",
            r#"sed -i '/^\[storage/a disk_budget = "16MiB"' */node-*/node.toml; mkdir members"#
                .to_owned(),
        ),
    ] {
        assert!(script.contains(old), "the page lacks {old:?}");
        script = script.replace(old, &new);
    }
    script += &format!(
        r#"rivenhall publish --profile alpha/client-payments/client.toml --subject settlement.order \
            --timeout 2m --lines input > receipts.jsonl
        for firm in alpha bravo charlie delta; do
            until [ "$(wc -l < $firm/instructions.jsonl)" -gt {MESSAGE_COUNT} ]; do sleep 0.1; done
            rivenhall subscribe --profile $firm/client-operator/client.toml --count 1 2> $firm/replay.log || true
        done"#
    );
    run_script(&workspace, &script).await;
    assert_eq!(workspace.read_file("receipts.jsonl").lines().count(), MESSAGE_COUNT);
    for firm in ["alpha", "bravo", "charlie", "delta"] {
        let lines = workspace.read_file(&format!("{firm}/instructions.jsonl"));
        assert_eq!(lines.lines().count(), MESSAGE_COUNT + 1, "{firm}");
        assert_contains(&workspace.read_file(&format!("{firm}/replay.log")), &["deleted"]);
    }
    let clients = workspace.read_file("alpha/clients.toml");
    assert_eq!(clients.matches(r#"consumers = ["default"]"#).count(), 1, "{clients}");
}

#[tokio::test]
async fn ceremony_keeps_private_files_private() {
    let workspace = generate_firms().await;
    workspace.run("client issue --dir f0 app").await.expect_success();
    for name in [
        "",
        "ca.key",
        "clients.toml",
        "node-0",
        "node-0/node.toml",
        "node-0/node.key",
        "node-0/signing.key",
        "client-app/client.key",
    ] {
        let mode = fs::metadata(workspace.get_path("f0").join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "f0/{name}");
    }
    let member = workspace.read_file("f0/member.toml");
    for secret in ["PRIVATE", "n0.internal", workspace.read_file("f0/node-0/signing.key").trim()] {
        assert!(!member.contains(secret), "{member}");
    }
    assert!(workspace.read_file("f0/node-0/node.toml").contains(r#"http = "127.0.0.1:7002""#));
}

#[tokio::test]
async fn mistakes_in_the_ceremony_are_named() {
    let workspace = generate_firms().await;
    workspace.run("client issue --dir f0 app").await.expect_success();
    let member = workspace.read_file("f3/member.toml");
    workspace.write_file("same-id.toml", member.replace("id = 3", "id = 2"));
    workspace.write_file("other-firm.toml", member.replace(r#"firm = "f3""#, r#"firm = "f0""#));
    workspace.write_file("limits.toml", "max_payload_bytes = 4096");
    workspace.write_file(
        "f1/endpoints.toml",
        workspace.read_file("f1/endpoints.toml").replace(":7001", ""),
    );
    workspace.write_file("f2/ca.key", workspace.read_file("f0/ca.key"));
    let assemble = format!("{ASSEMBLE_COMMAND} --output c.toml");
    workspace.run(&format!("{assemble} f3/member.toml")).await.expect_success();
    for (command, status, expected) in [
        ("keygen firm --dir f0 --name f0", FAILED, "f0 already exists"),
        ("keygen firm --dir new --name a/b", FAILED, "firm name"),
        (&format_keygen_command(0), FAILED, "already lists that node"),
        (&format_keygen_command(0).replace(":7000", ""), INVALID_ARGUMENTS, "HOST:PORT"),
        (&format_keygen_command(0).replace(":7001", ":7000"), FAILED, "listen.peer uses the same"),
        (&format_keygen_command(0).replace(":7001", ":7002"), FAILED, "listen.grpc uses the same"),
        (&(format_keygen_command(0) + " --data-directory=~/data"), FAILED, "not expanded"),
        ("client issue --dir f0/node-0 new", FAILED, "keygen firm"),
        ("client issue --dir f0 new --producer payments", INVALID_ARGUMENTS, "--publish"),
        (&assemble, FAILED, "4 to 1024"),
        (
            &format!("{assemble} same-id.toml"),
            FAILED,
            "f2/member.toml already has a node with id = 2",
        ),
        (&format!("{assemble} other-firm.toml"), FAILED, "own firm"),
        (&format!("{assemble} f3/member.toml --limits limits.toml"), FAILED, "other signing keys"),
        (
            &format!("{ASSEMBLE_COMMAND} f3/member.toml --output f0/clients.toml"),
            FAILED,
            "not a committee",
        ),
        ("client issue --dir f0 app", FAILED, "already lists it"),
        ("client issue --dir f0 ../app", INVALID_ARGUMENTS, "client name"),
        ("client issue --dir f0 new --producer a*b", INVALID_ARGUMENTS, "only at its end"),
        ("client renew --dir f0 app --validity 6M", INVALID_ARGUMENTS, "ambiguous"),
        ("client renew --dir f0 app --validity 9999years", INVALID_ARGUMENTS, "100years"),
        ("client issue --dir f1 app", FAILED, "endpoints.toml is invalid"),
        ("tls renew --dir f2 --config f2/node-2/node.toml", FAILED, "has another key"),
        ("client revoke --dir f0 absent", FAILED, "does not list it"),
        ("tls renew --dir f0 --config f1/node-1/node.toml", FAILED, "has no such node"),
    ] {
        workspace.run(command).await.expect_failure(status, &[expected]);
    }
}

#[tokio::test]
async fn every_firm_assembles_the_same_bytes_and_detects_a_changed_entry() {
    let workspace = generate_firms().await;
    workspace
        .run(&format!("{ASSEMBLE_COMMAND} f3/member.toml --output a.toml"))
        .await
        .expect_success();
    let member = workspace.read_file("f3/member.toml").replace('\n', "\r\n");
    workspace.write_file("mailed.toml", format!("\u{feff}{member}"));
    let command = ASSEMBLE_COMMAND.replace("assemble", "assemble --output b.toml mailed.toml");
    workspace.run(&command).await.expect_success();
    assert_eq!(workspace.read_file("a.toml"), workspace.read_file("b.toml"));

    let check = "committee check b.toml --member f3/member.toml";
    workspace.run(check).await.expect_output(&["Digest:"]);
    workspace
        .write_file("b.toml", workspace.read_file("a.toml").replace("n3.example", "n9.example"));
    workspace.run(check).await.expect_failure(FAILED, &["the entry of node 3 differs"]);
    workspace.run("tls rotate-ca --dir f3").await.expect_success();
    workspace.run(check).await.expect_failure(FAILED, &["ca_certificate"]);
}

#[tokio::test]
async fn renewal_supports_one_file_for_certificate_and_key() {
    let workspace = Workspace::generate().await;
    let path = "node-0/node.toml";
    workspace.write_file(path, workspace.read_file(path).replace("node.crt", "node.key"));
    let check = format!("node check --config {path}");
    workspace.run(&check).await.expect_failure(FAILED, &["expected a certificate"]);
    workspace.run(&format!("tls renew --dir firm-0 --config {path}")).await.expect_success();
    workspace.run(&check).await.expect_output(&["are valid"]);
}

#[tokio::test]
async fn node_check_refuses_an_unknown_congestion_control() {
    let workspace = Workspace::generate().await;
    let (path, setting) = ("node-0/node.toml", "[network]\ncongestion_control = 'BBR'");
    workspace.write_file(path, workspace.read_file(path).replace("[network]", setting));
    let result = workspace.run(&format!("node check --config {path}")).await;
    result.expect_failure(FAILED, &["network.congestion_control"]);
}

#[tokio::test]
async fn revocation_ends_open_streams() {
    let cluster = Cluster::start().await;
    let reload_firm =
        || cluster.node_pids[..2].iter().for_each(|&pid| send_signal(pid, Signal::HUP));
    let profile = "--profile firm-0/client-app/client.toml";
    cluster
        .run("client issue --dir firm-0 app --publish a,test --subscribe test,b")
        .await
        .expect_success();
    cluster.run(&format!("status {profile}")).await.expect_failure(FAILED, &["not reloaded"]);
    reload_firm();
    wait_until(async || cluster.run(&format!("status {profile}")).await.status == Some(0)).await;
    let result = cluster.run(&format!("publish {profile} --subject other")).await;
    result.expect_failure(REFUSED, &["PERMISSION_DENIED", "publish to other"]);
    cluster
        .run(&format!("retention abandon {profile} --node 3"))
        .await
        .expect_failure(FAILED, &["`admin`"]);

    let mut subscriber = cluster.spawn(&format!("subscribe {profile}"));
    let mut publisher = cluster.spawn_publisher("firm-0/client-app", "--lines");
    publisher.write_input("order\n").await;
    publisher.read_line().await;
    assert_eq!(subscriber.read_json_line().await["payload"], "order");

    cluster.run("client revoke --dir firm-0 app").await.expect_success();
    reload_firm();
    subscriber.wait_for_exit().await.expect_failure(FAILED, &["client app", "revoked"]);
    let result = publisher.finish_with_input("late\n").await;
    assert!(result.stdout.is_empty() && result.stderr.contains("revoked"), "{result:?}");
    cluster.read_messages(0, "", 1).await;
}

/// Keeps up to two rounds of messages in flight until `stop` completes, and returns their count.
async fn publish_until(workspace: &Workspace, profile: &str, stop: impl Future) -> usize {
    const ROUND_MESSAGE_COUNT: usize = 50;
    let mut publisher =
        workspace.spawn_publisher(profile, &format!("--lines --producer {profile} --timeout 3m"));
    let (mut stop, mut sent_count, mut receipt_count) = (pin!(stop), 0, 0);
    while stop.as_mut().now_or_never().is_none() {
        let numbers = sent_count + 1..=sent_count + ROUND_MESSAGE_COUNT;
        publisher
            .write_input(&String::from_iter(numbers.map(|number| format!("{number}\n"))))
            .await;
        while receipt_count < sent_count {
            receipt_count += 1;
            assert_eq!(publisher.read_json_line().await["producer_sequence"], receipt_count);
        }
        sent_count += ROUND_MESSAGE_COUNT;
    }
    assert_eq!(
        publisher.finish_with_input("").await.expect_json_lines().len(),
        ROUND_MESSAGE_COUNT
    );
    sent_count
}

#[tokio::test]
async fn rolling_restart_under_load_fails_no_publish() {
    let workspace = Workspace::generate().await;
    let mut nodes = Vec::from_iter((0..NODE_COUNT).map(|node| workspace.spawn_node(node)));
    let restarts = async {
        workspace.wait_until_status(0, |status| status["delivered_count"] != 0).await;
        for (index, node) in nodes.iter_mut().enumerate() {
            workspace.wait_for_status(index, "ready", true).await;
            node.send_signal(Signal::TERM);
            node.wait_for_exit().await.expect_success();
            *node = workspace.spawn_node(index);
            workspace.wait_for_status(index, "ready", true).await;
        }
    }
    .shared();
    // The first publisher fails over, and the second waits for its only node.
    let profiles = ["firm-0", "node-3"];
    let publishers = profiles.map(|profile| publish_until(&workspace, profile, restarts.clone()));
    let (counts, ()) = tokio::join!(futures::future::join_all(publishers), restarts);

    for node in 0..NODE_COUNT {
        let messages = workspace.read_messages(node, "", counts.iter().sum()).await;
        for (profile, &count) in profiles.iter().zip(&counts) {
            let own_messages = messages.iter().filter(|message| message["producer"] == *profile);
            let payloads = own_messages.map(|message| message["payload"].clone());
            assert!(
                payloads.eq((1..=count).map(|number| number.to_string())),
                "{profile} on node {node}"
            );
        }
    }
}

#[tokio::test]
async fn bash_completes_commands_and_options() {
    let script = r#"source <(rivenhall completions bash)
        COMP_WORDS=(rivenhall client issue --pub) COMP_CWORD=3
        _rivenhall rivenhall --pub issue
        echo "${COMPREPLY[@]}""#;
    assert_eq!(run_script(&Workspace::new(), script).await, "--publish\n");
}

#[tokio::test]
async fn firm_has_at_most_eight_authorities() {
    let workspace = generate_firms().await;
    let assemble = format!("{ASSEMBLE_COMMAND} f3/member.toml --output committee.toml");
    for _ in 1..8 {
        workspace.run("tls rotate-ca --dir f3").await.expect_success();
    }
    let expected = [r#""f3" cannot have 9 certificates"#];
    workspace.run("tls rotate-ca --dir f3").await.expect_failure(FAILED, &expected);
    workspace.run(&assemble).await.expect_success();

    let certificate = workspace.read_file("f0/node-0/node.crt") + "-----BEGIN";
    let member = workspace.read_file("f3/member.toml").replacen("-----BEGIN", &certificate, 1);
    workspace.write_file("f3/member.toml", member);
    workspace.run(&assemble).await.expect_failure(FAILED, &expected);
}

#[tokio::test]
async fn client_directory_has_the_firms_current_authorities() {
    let workspace = generate_firms().await;
    for command in ["issue", "renew"] {
        workspace.run(&format!("client {command} --dir f0 app")).await.expect_success();
        assert_eq!(workspace.read_file("f0/client-app/ca.crt"), workspace.read_file("f0/ca.crt"));
        workspace.run("tls rotate-ca --dir f0").await.expect_success();
    }
}
