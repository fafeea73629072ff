//! `rivenhall evidence` beside a real lying node.

use rivenhall_node::Node;
use serde_json::{Value, json};

use crate::certificate::list_modifications;
use crate::cluster::Workspace;
use crate::process::{CommandResult, FAILED, Process, wait_until};

const HONEST_NODES: [usize; 3] = [0, 1, 2];

/// Starts nodes 0 to 2 from the production binary, and node 3 with one lying `behavior`.
pub(crate) async fn start_nodes(workspace: &Workspace, behavior: &str) -> ([Process; 3], Node) {
    workspace.write_file("node-3/liar.toml", format!("behaviors.{behavior} = \"0s\""));
    let honest_nodes = HONEST_NODES.map(|node| workspace.spawn_node(node));
    let liar = rivenhall_testbed::start_liar(&workspace.get_path("node-3/node.toml")).await;
    let nodes = (honest_nodes, liar.unwrap());
    workspace.wait_for_status(3, "connected_peer_count", HONEST_NODES.len()).await;
    nodes
}

async fn export_evidence(workspace: &Workspace, source: usize, accused: usize) -> CommandResult {
    workspace.run(&format!("evidence export --profile node-{source}/client.toml {accused}")).await
}

async fn wait_for_evidence(workspace: &Workspace, source: usize) -> String {
    wait_until(async || export_evidence(workspace, source, 3).await.status == Some(0)).await;
    export_evidence(workspace, source, 3).await.expect_success()
}

/// Returns node 0's evidence against node 3, after all nodes have stopped.
async fn create_evidence(workspace: &Workspace) -> String {
    let _nodes = start_nodes(workspace, "equivocate").await;
    workspace.publish("node-0", "", "honest").await.expect_success();
    workspace.write_file("order", "pay 100");
    let _publisher = workspace.spawn_publisher("node-3", "order");
    for node in HONEST_NODES {
        wait_for_evidence(workspace, node).await;
        export_evidence(workspace, 0, node).await.expect_failure(FAILED, &["no evidence"]);
    }
    export_evidence(workspace, 0, 4).await.expect_failure(FAILED, &["nodes 0 to 3"]);
    workspace.publish("node-1", "", "honest").await.expect_success();
    wait_for_evidence(workspace, 0).await
}

async fn verify_document(workspace: &Workspace, document: impl ToString) -> CommandResult {
    workspace.write_file("evidence.json", document.to_string());
    workspace.run("evidence verify --committee committee.toml evidence.json").await
}

#[tokio::test]
async fn equivocation_is_proven_offline_for_its_committee_only() {
    let workspace = Workspace::generate().await;
    let document = create_evidence(&workspace).await;
    let expected = ["valid: node 3 signed two conflicting batches", "firm-1"];
    verify_document(&workspace, &document).await.expect_output(&expected);
    let windows_document = format!("\u{feff}{}\r\n", document.replace('\n', "\r\n"));
    verify_document(&workspace, windows_document).await.expect_output(&expected);

    let other_committee = Workspace::generate().await;
    verify_document(&other_committee, &document).await.expect_failure(FAILED, &["committee"]);
}

#[tokio::test]
async fn tampered_evidence_accuses_nobody() {
    let workspace = Workspace::generate().await;
    let original: Value = serde_json::from_str(&create_evidence(&workspace).await).unwrap();
    let mut modifications = list_modifications(&original, "");
    modifications.push(("/node".to_owned(), json!(2)));
    modifications.push(("/evidence/1".to_owned(), original["evidence"][0].clone()));
    for (pointer, value) in modifications {
        let mut tampered = original.clone();
        *tampered.pointer_mut(&pointer).unwrap() = value;
        let result = verify_document(&workspace, tampered).await;
        assert_eq!((result.status, result.stdout.as_str()), (Some(FAILED), ""), "{pointer}");
    }
    verify_document(&workspace, "{}").await.expect_failure(FAILED, &["not evidence"]);
}

#[tokio::test]
async fn second_content_under_one_number_is_not_acked_and_is_no_equivocation() {
    let workspace = Workspace::generate().await;
    let _nodes = start_nodes(&workspace, "conflicting_content").await;
    workspace.publish("node-2", "--producer payments", "pay 100").await.expect_success();
    for node in HONEST_NODES {
        // The liar's batch with "pay 101" has arrived.
        workspace.wait_until_status(node, |it| it["members"][3]["stored_height"] == 1).await;
    }
    // The acks of this message are signed after that arrival.
    workspace
        .publish("node-2", "--producer payments --first-sequence 2", "pay 200")
        .await
        .expect_success();
    for node in HONEST_NODES {
        let messages = workspace.read_messages(node, "", 2).await;
        for (message, number) in messages.iter().zip(1..) {
            let fields = ["producer", "producer_sequence", "payload"].map(|key| &message[key]);
            assert_eq!(json!(fields), json!(["payments", number, format!("pay {number}00")]));
        }
        workspace.wait_until_status(node, |it| it["members"][3]["acked_height"] == 0).await;
        export_evidence(&workspace, node, 2).await.expect_failure(FAILED, &["no evidence"]);
    }
}
