//! `rivenhall certificate`: offline verification, and rejection of every modified field.

use serde_json::{Value, json};

use crate::cluster::{Cluster, NODE_COUNT, Workspace};
use crate::process::{CommandResult, FAILED};

/// Returns a cluster whose nodes are all killed, and the certificate of the payload "second".
async fn create_certificate() -> (Cluster, String) {
    let cluster = Cluster::start().await;
    let result =
        cluster.publish("node-0", "--producer payments --lines", "first\nsecond\nthird").await;
    let receipts = result.expect_json_lines();
    cluster.wait_for_status(3, "delivered_count", 3).await;
    let document =
        cluster.run("certificate get --profile node-3/client.toml 0:2").await.expect_success();
    let is_disclosed =
        |index: usize| document.contains(receipts[index]["fingerprint"].as_str().unwrap());
    assert_eq!([0, 1, 2].map(is_disclosed), [false, true, false]);
    for node in 0..NODE_COUNT {
        cluster.kill_node(node).await;
    }
    (cluster, document)
}

async fn verify_document(workspace: &Workspace, document: &str, flags: &str) -> CommandResult {
    workspace.write_file("proof.json", document);
    workspace
        .run(&format!("certificate verify --committee committee.toml {flags} proof.json"))
        .await
}

/// Returns the JSON pointer of every string, number and non-empty array, with a different value.
pub(crate) fn list_modifications(value: &Value, pointer: &str) -> Vec<(String, Value)> {
    let list_child =
        |(key, child): (String, _)| list_modifications(child, &format!("{pointer}/{key}"));
    match value {
        Value::Object(fields) => {
            fields.keys().cloned().zip(fields.values()).flat_map(list_child).collect()
        }
        Value::Array(items) if !items.is_empty() => (items.iter().enumerate())
            .flat_map(|(index, item)| list_child((index.to_string(), item)))
            .chain([(pointer.to_owned(), json!(items[1..]))])
            .collect(),
        Value::Number(number) => vec![(pointer.to_owned(), json!(number.as_u64().unwrap() + 1))],
        Value::String(text) => {
            let digit = if text.ends_with('1') { '2' } else { '1' };
            vec![(pointer.to_owned(), json!(format!("{}{digit}", &text[..text.len() - 1])))]
        }
        _ => Vec::new(),
    }
}

#[tokio::test]
async fn certificate_verifies_offline_for_its_payload_and_committee_only() {
    let (cluster, document) = create_certificate().await;
    verify_document(&cluster, &document, "").await.expect_output(&["valid", "0:2", "not checked"]);
    let windows_document = format!("\u{feff}{}\r\n", document.replace('\n', "\r\n"));
    verify_document(&cluster, &windows_document, "").await.expect_success();

    cluster.write_file("payload", "second");
    verify_document(&cluster, &document, "--payload payload").await.expect_output(&["matches"]);
    cluster.write_file("payload", "second\n");
    verify_document(&cluster, &document, "--payload payload")
        .await
        .expect_failure(FAILED, &["digest"]);

    let other_committee = Workspace::generate().await;
    verify_document(&other_committee, &document, "").await.expect_failure(FAILED, &["committee"]);
}

#[tokio::test]
async fn tampered_certificate_is_rejected() {
    let (cluster, document) = create_certificate().await;
    let original: Value = serde_json::from_str(&document).unwrap();
    let mut modifications = list_modifications(&original, "");
    let requirement = json!({"firm": "firm-1", "producer": "payments", "producer_sequence": 1});
    modifications.push(("/requires".to_owned(), json!([requirement])));
    for (pointer, value) in modifications {
        let mut tampered = original.clone();
        *tampered.pointer_mut(&pointer).unwrap() = value;
        let result = verify_document(&cluster, &tampered.to_string(), "").await;
        assert_eq!((result.status, result.stdout.as_str()), (Some(FAILED), ""), "{pointer}");
    }
    for malformed in ["", "{}", &document[..document.len() / 2]] {
        verify_document(&cluster, malformed, "")
            .await
            .expect_failure(FAILED, &["not a certificate"]);
    }
}

#[tokio::test]
async fn undelivered_message_has_no_certificate() {
    let cluster = Cluster::start().await;
    for id in ["1:5", "9:1"] {
        let result =
            cluster.run(&format!("certificate get --profile firm-0/client.toml {id}")).await;
        result.expect_failure(FAILED, &[id]);
    }
}
