//! Files that a release has written. `tests/released/generate.py` describes the clusters.

use std::process::Command;

use rivenhall_node::provision::PORTS_PER_NODE;
use rustix::process::Signal;
use serde_json::Value;

use crate::audit::compute_digest;
use crate::cluster::Workspace;
use crate::process::{FAILED, Process, REFUSED, get_column};

use crate::runbook::GOVERNANCE_FUNCTIONS;
use crate::script::run_script;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/released");

/// Changes only the ports and the archive's path. The TLS certificates and the replay retention last
/// until 2126. It reserves the ports of one more node.
fn extract_cluster(release: &str, name: &str, node_count: usize) -> Workspace {
    let workspace = Workspace::with_node_count(node_count + 1);
    let mut command = Command::new("tar");
    command.args(["--extract", "--no-same-owner", "--strip-components=1", "--file"]);
    command.arg(format!("{FIXTURE_DIRECTORY}/{release}.tar.xz"));
    assert!(command.arg(name).current_dir(workspace.get_path("")).status().unwrap().success());
    let committee = workspace.read_file("committee.toml");
    let (_, first_port) = committee.split_once("127.0.0.1:").unwrap();
    let released_base_port: usize = first_port.split('"').next().unwrap().parse().unwrap();
    let node_files = (0..node_count)
        .flat_map(|node| ["node", "client"].map(|name| format!("node-{node}/{name}.toml")));
    for name in node_files.chain(["committee.toml".to_owned()]) {
        let root = workspace.get_path("");
        let mut text = workspace.read_file(&name).replace("/ROOT/", root.to_str().unwrap());
        for offset in 0..node_count * PORTS_PER_NODE {
            let [old, new] = [released_base_port, workspace.base_port().into()]
                .map(|base_port| format!(":{}\"", base_port + offset));
            text = text.replace(&old, &new);
        }
        workspace.write_file(&name, text);
    }
    workspace
}

async fn start_nodes(workspace: &Workspace, nodes: &[usize]) -> Vec<Process> {
    let processes = nodes.iter().map(|&node| workspace.spawn_node(node)).collect();
    for &node in nodes {
        workspace.wait_for_status(node, "ready", true).await;
    }
    processes
}

fn read_expected(workspace: &Workspace, name: &str) -> Vec<Value> {
    let text = workspace.read_file(&format!("expected/{name}"));
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn get_text<'a>(document: &'a Value, field: &str) -> &'a str {
    document[field].as_str().unwrap()
}

async fn query_node(workspace: &Workspace, node: usize, command: &str) -> Value {
    let result = workspace.run(&format!("{command} --profile node-{node}/client.toml")).await;
    serde_json::from_str(&result.expect_success()).unwrap()
}

/// Each message was published after the delivery of the previous one, so all nodes have one order.
async fn assert_messages(workspace: &Workspace, node: usize, flags: &str, expected: &[Value]) {
    let messages = workspace.read_messages(node, flags, expected.len()).await;
    for (message, expected) in messages.iter().zip(expected) {
        for (field, value) in expected.as_object().unwrap() {
            assert_eq!(&message[field], value, "{field} of {} at node {node}", expected["id"]);
        }
    }
}

async fn assert_certificate(workspace: &Workspace, certificate: &Value, message: &Value) {
    workspace.write_file("certificate.json", certificate.to_string());
    workspace.write_file("payload", get_text(message, "payload"));
    let command =
        "certificate verify --committee committee.toml --payload payload certificate.json";
    workspace.run(command).await.expect_output(&["valid", get_text(message, "id")]);
}

async fn assert_whole_history(workspace: &Workspace, node: usize) {
    assert_history(workspace, node, &read_expected(workspace, "messages.jsonl"), None).await;
}

/// Checks every message, a cursor, the digest, and both the release's and the node's certificates.
/// `start` is the cursor before `messages`, unless that is the beginning.
async fn assert_history(
    workspace: &Workspace,
    node: usize,
    messages: &[Value],
    start: Option<&str>,
) {
    let format_start = |flag| start.map_or(String::new(), |cursor| format!("{flag} {cursor}"));
    assert_messages(workspace, node, &format_start("--cursor"), messages).await;
    let flags = format!("--cursor {}", get_text(&messages[20], "cursor"));
    assert_messages(workspace, node, &flags, &messages[21..]).await;
    let messages = read_expected(workspace, "messages.jsonl");
    let end = get_text(messages.last().unwrap(), "cursor");
    let command = format!("digest {} --at {end}", format_start("--since"));
    let expected = &read_expected(workspace, "digest.json")[0];
    assert_eq!(&query_node(workspace, node, &command).await, expected);
    for released in read_expected(workspace, "certificates.jsonl") {
        let id = get_text(&released, "id");
        let message = messages.iter().find(|message| message["id"] == id).unwrap();
        assert_certificate(workspace, &released["certificate"], message).await;
        let served = query_node(workspace, node, &format!("certificate get {id}")).await;
        assert_certificate(workspace, &served, message).await;
    }
}

/// A node that could not read its files would get the same messages from a recovery or a repair.
async fn assert_intact(workspace: &Workspace, node: usize, recovery_counts: &[u64]) {
    let status = query_node(workspace, node, "status --json").await;
    let members = status["members"].as_array().unwrap();
    assert_eq!(get_column(members, "recovery_count"), recovery_counts, "node {node}");
    assert_eq!(status["missing_shards"], false, "node {node}");
    for field in ["damaged_batch_count", "repaired_batch_count"] {
        assert_eq!(status[field], 0, "{field} of node {node}");
    }
}

async fn released_cluster_keeps_its_messages_consumer_producers_and_evidence(release: &str) {
    let workspace = &extract_cluster(release, "default", 4);
    let command = "evidence verify --committee committee.toml expected/evidence.json";
    workspace.run(command).await.expect_output(&["valid: node 3"]);

    let _nodes = start_nodes(workspace, &[0, 1, 2]).await;
    for node in 0..3 {
        assert_whole_history(workspace, node).await;
        let evidence = query_node(workspace, node, "evidence export 3").await;
        workspace.write_file("expected/evidence.json", evidence.to_string());
        workspace.run(command).await.expect_output(&["valid: node 3"]);
        assert_intact(workspace, node, &[0, 1, 0, 0]).await;
    }
    let messages = read_expected(workspace, "messages.jsonl");
    let consumer = query_node(workspace, 0, "consumer list --json").await;
    assert_eq!(consumer["cursor"], messages[11]["cursor"]);
    let next = query_node(workspace, 0, "subscribe --consumer ledger --count 1").await;
    assert_eq!(next["id"], messages[12]["id"]);

    let flags = "--subject orders.0 --producer payments-0";
    let publish = async |flags: &str, payload: &str| {
        let command = format!("publish --profile node-1/client.toml {flags}");
        workspace.spawn(&command).finish_with_input(payload).await
    };
    let retry = publish(flags, get_text(&messages[0], "payload")).await.expect_json_lines();
    assert_eq!((&retry[0]["id"], &retry[0]["duplicate"]), (&messages[0]["id"], &true.into()));
    publish(flags, "other").await.expect_failure(REFUSED, &["SEQUENCE_CONFLICT"]);
    publish(&format!("{flags} --first-sequence 31"), "next").await.expect_success();
    let delivered = workspace.read_messages(2, "", messages.len() + 1).await;
    assert_eq!(delivered[messages.len()]["payload"], "next");
}

async fn absent_node_catches_up_from_released_shards(release: &str) {
    let workspace = &extract_cluster(release, "compacted", 7);
    let messages = read_expected(workspace, "messages.jsonl");
    let (committed, uncommitted) = messages.split_at(messages.len() - 12);
    let holders = [1, 2, 3, 4, 5];
    let _holders = start_nodes(workspace, &holders).await;
    for node in holders {
        // Node 6 has the first 14 messages, and node 0 stays stopped, so only shards have this one.
        let id = get_text(&messages[20], "id");
        let command = format!("certificate get {id} --profile node-{node}/client.toml");
        workspace.run(&command).await.expect_failure(FAILED, &["deleted"]);
        let consumer = query_node(workspace, node, "consumer list --json").await;
        assert_eq!(consumer["cursor"], committed.last().unwrap()["cursor"]);
        let flags = format!("--cursor {}", get_text(&consumer, "cursor"));
        assert_messages(workspace, node, &flags, uncommitted).await;
        assert_intact(workspace, node, &[0; 7]).await;
    }

    let _absent_node = start_nodes(workspace, &[6]).await;
    assert_whole_history(workspace, 6).await;
    assert_intact(workspace, 6, &[0; 7]).await;
    workspace.publish("node-6", "", "next").await.expect_success();
}

async fn released_archive_serves_the_deleted_messages(release: &str) {
    let workspace = &extract_cluster(release, "compacted", 7);
    assert!(!workspace.get_path(format!("node-0/data/{:020}.log", 1)).exists());
    let _nodes = start_nodes(workspace, &[0, 1, 2, 3, 4]).await;
    workspace.wait_until_status(0, |status| status["archive"]["owner"] == true).await;
    assert_whole_history(workspace, 0).await;
    assert_intact(workspace, 0, &[0; 7]).await;

    let get_chunk_count = |status: &Value| status["archive"]["chunk_count"].as_u64();
    let chunk_count = get_chunk_count(&query_node(workspace, 0, "status --json").await);
    workspace.publish("node-0", "", "next").await.expect_success();
    workspace.wait_until_status(0, |status| get_chunk_count(status) > chunk_count).await;
}

async fn released_patches_need_no_peer(release: &str) {
    let workspace = &extract_cluster(release, "repaired", 4);
    let mut expected = read_expected(workspace, "messages.jsonl");
    for line in &mut expected {
        (line["headers"], line["timestamp"]) = (serde_json::json!({}), Value::Null);
    }
    for node in [0, 1] {
        let _node = workspace.spawn_node(node);
        workspace.wait_for_status(node, "connected_peer_count", 0).await;
        let flags = format!("--profile node-{node}/client.toml --count {}", expected.len());
        let messages = workspace.run(&format!("subscribe {flags}")).await.expect_json_lines();
        assert!(messages == expected, "node {node} serves other messages");
    }
}

async fn released_abandonments_stay_in_effect(release: &str) {
    let workspace = &extract_cluster(release, "repaired", 4);
    let _nodes = start_nodes(workspace, &[0, 1, 2]).await;
    let status = query_node(workspace, 2, "status --json").await;
    assert_eq!(status["abandoned_nodes"], serde_json::json!([3]));
    let consumer = query_node(workspace, 2, "consumer list --json").await;
    assert_eq!(consumer["state"], "abandoned");
    assert_eq!(consumer["cursor"], read_expected(workspace, "messages.jsonl")[11]["cursor"]);
    assert_intact(workspace, 2, &[0; 4]).await;
}

/// Publishes through each of `senders`, continuing its firm's producer at `next_numbers[firm]`.
/// Every node of `readers` must then show exactly these messages after its present cursor.
async fn assert_publishing_continues(
    workspace: &Workspace,
    senders: &[usize],
    mut next_numbers: [u64; 2],
    readers: &[usize],
) {
    let status = query_node(workspace, readers[0], "status --json").await;
    let mut flags = String::new();
    let mut expected = Vec::new();
    for &node in senders {
        let (firm, payload) = (node / 2, format!("new through node {node}"));
        let number = next_numbers[firm];
        next_numbers[firm] += 1;
        let producer = format!("--producer payments-{firm} --first-sequence {number} {flags}");
        let profile = format!("node-{node}");
        workspace.publish(&profile, &producer, &payload).await.expect_success();
        flags = format!("--requires firm-{firm}/payments-{firm}/{number}");
        expected.push(serde_json::json!({"payload": payload, "producer_sequence": number}));
    }
    for &node in readers {
        let flags = format!("--cursor {}", get_text(&status, "cursor"));
        assert_messages(workspace, node, &flags, &expected).await;
    }
}

/// The next number of each firm's producer.
fn get_next_numbers(messages: &[Value]) -> [u64; 2] {
    ["payments-0", "payments-1"].map(|producer| {
        let messages = messages.iter().filter(|message| message["producer"] == producer);
        messages.map(|message| message["producer_sequence"].as_u64().unwrap()).max().unwrap() + 1
    })
}

fn remove_fields(message: &mut Value, fields: &[&str]) {
    message.as_object_mut().unwrap().retain(|field, _| !fields.contains(&field.as_str()));
}

fn list_sorted_payloads(messages: &[Value]) -> Vec<&str> {
    let mut payloads = Vec::from_iter(messages.iter().map(|it| get_text(it, "payload")));
    payloads.sort_unstable();
    payloads
}

async fn released_copies_stay_linked_and_both_contents_stay_visible(release: &str) {
    let workspace = &extract_cluster(release, "duplicates", 4);
    let nodes = [0, 1, 2, 3];
    let _nodes = start_nodes(workspace, &nodes).await;
    let mut messages = Vec::new();
    for node in nodes {
        messages = read_expected(workspace, &format!("messages-{node}.jsonl"));
        assert_eq!(list_sorted_payloads(&messages[24..27]), ["pay 7", "pay 8", "pay 9"]);
        let mut expected = messages.clone();
        // The last message of a response also passes the hidden copy that follows it.
        remove_fields(&mut expected[24], &["cursor"]);
        assert_history(workspace, node, &expected, None).await;
        assert_intact(workspace, node, &[0; 4]).await;
        let status = query_node(workspace, node, "status --json").await;
        let conflict_counts = get_column(status["members"].as_array().unwrap(), "conflict_count");
        assert_eq!(conflict_counts.iter().filter_map(Value::as_u64).sum::<u64>(), 1);
        // A cursor between the copies, or between the contents, continues on another node.
        for index in 24..26 {
            let flags = format!("--cursor {}", get_text(&messages[index], "cursor"));
            let expected = &messages[index + 1..];
            let rest = workspace.read_messages((node + 1) % 4, &flags, expected.len()).await;
            assert_eq!(list_sorted_payloads(&rest), list_sorted_payloads(expected));
        }
    }
    let flags = "--producer payments-0 --first-sequence 13 --requires firm-0/payments-0/12";
    workspace.publish("node-0", flags, "other").await.expect_failure(REFUSED, &["CONFLICT"]);
    assert_publishing_continues(workspace, &nodes, get_next_numbers(&messages), &nodes).await;
}

async fn released_message_counts_once_whichever_copy_the_cursor_covers(release: &str) {
    let workspace = &extract_cluster(release, "duplicates", 4);
    let _nodes = start_nodes(workspace, &[0, 1, 2, 3]).await;
    let [none, first, second, both] = [&[][..], &["0:7"], &["1:7"], &["0:7", "1:7"]]
        .map(|ids| workspace.create_cursor_token(&[&["0:6", "1:6", "2:6", "3:6"], ids].concat()));
    for (start, end, expected_payloads) in [
        (&none, &first, &["pay 7"][..]),
        (&none, &second, &["pay 7"]),
        (&none, &both, &["pay 7"]),
        (&first, &both, &[]),
        (&second, &both, &[]),
    ] {
        let flags = format!("--since {start} --at {end}");
        let expected_digest = compute_digest(workspace, 0, &flags).await;
        assert_eq!(expected_digest["message_count"], expected_payloads.len());
        for node in 0..4 {
            let command = format!(
                "subscribe --profile node-{node}/client.toml --cursor {start} --until {end}"
            );
            let lines = workspace.run(&command).await.expect_json_lines();
            assert_eq!(get_column(&lines, "payload"), expected_payloads, "{command}");
            assert_eq!(compute_digest(workspace, node, &flags).await, expected_digest);
        }
    }
}

async fn released_batches_in_progress_are_shown_once(release: &str) {
    let workspace = &extract_cluster(release, "interrupted", 4);
    let confirmed = read_expected(workspace, "messages.jsonl");
    // B9: without its peers, node 0 hides the delivery that it had not confirmed.
    let _first_node = workspace.spawn_node(0);
    workspace.wait_for_status(0, "connected_peer_count", 0).await;
    let status = query_node(workspace, 0, "status --json").await;
    let cursor = get_text(confirmed.last().unwrap(), "cursor");
    assert_eq!(status["cursor"], cursor);

    let _other_nodes = start_nodes(workspace, &[1, 2, 3]).await;
    let nodes = [0, 1, 2, 3];
    let mut messages = Vec::new();
    for node in nodes {
        // This count includes the second copy of "copied".
        workspace.wait_for_status(node, "delivered_count", confirmed.len() + 3).await;
        let rest = workspace.read_messages(node, &format!("--cursor {cursor}"), 2).await;
        assert_eq!(get_column(&rest, "payload"), ["delivered", "acked"]);
        for message in &rest {
            let command = format!("certificate get {}", get_text(message, "id"));
            let certificate = query_node(workspace, node, &command).await;
            assert_certificate(workspace, &certificate, message).await;
        }
        messages = [confirmed.clone(), rest].concat();
        // A node may deliver either copy first.
        remove_fields(&mut messages[24], &["id", "sender", "sequence", "cursor"]);
        remove_fields(&mut messages[25], &["cursor"]);
        remove_fields(&mut messages[26], &["cursor"]);
        assert_history(workspace, node, &messages, None).await;
        assert_intact(workspace, node, &[0; 4]).await;
    }
    assert_publishing_continues(workspace, &nodes, get_next_numbers(&messages), &nodes).await;
}

async fn released_closing_batch_stays_in_effect(release: &str) {
    let workspace = &extract_cluster(release, "closed", 4);
    let _forked_node = workspace.spawn_node(3);
    let _nodes = start_nodes(workspace, &[0, 1, 2]).await;
    for node in 0..4 {
        workspace.wait_until_status(node, |it| it["members"][3]["equivocating"] == true).await;
        assert_whole_history(workspace, node).await;
        assert_intact(workspace, node, &[0, 0, 0, 1]).await;
    }
    let command = "evidence verify --committee committee.toml expected/evidence.json";
    workspace.run(command).await.expect_output(&["valid: node 3"]);
    let result = workspace.publish("node-3", "--timeout 2s", "refused").await;
    result.expect_failure(REFUSED, &["two histories"]);
    let next_numbers = get_next_numbers(&read_expected(workspace, "messages.jsonl"));
    assert_publishing_continues(workspace, &[0, 1, 2], next_numbers, &[0, 1, 2, 3]).await;
}

async fn released_recovery_finishes(release: &str) {
    let workspace = &extract_cluster(release, "recovering", 4);
    let nodes = [0, 1, 2, 3];
    let _nodes = start_nodes(workspace, &nodes).await;
    for node in nodes {
        assert_whole_history(workspace, node).await;
    }
    let next_numbers = get_next_numbers(&read_expected(workspace, "messages.jsonl"));
    assert_publishing_continues(workspace, &nodes, next_numbers, &nodes).await;
}

async fn released_snapshot_stays_the_start_of_the_history(release: &str) {
    let workspace = &extract_cluster(release, "snapshot", 4);
    let nodes = [0, 1, 2, 3];
    let _nodes = start_nodes(workspace, &nodes).await;
    let command = "subscribe --profile node-0/client.toml";
    workspace.run(command).await.expect_failure(FAILED, &["deleted"]);
    let messages = read_expected(workspace, "messages.jsonl");
    let earliest = workspace.read_file("expected/earliest");
    assert_eq!(query_node(workspace, 0, "status --json").await["earliest_cursor"], earliest);
    assert_history(workspace, 0, &messages, Some(&earliest)).await;
    assert_intact(workspace, 0, &[1, 0, 0, 0]).await;
    assert_publishing_continues(workspace, &nodes, get_next_numbers(&messages), &[0]).await;
}

/// Publishes the released `message` again through `node`, and returns its receipt.
async fn retry_message(workspace: &Workspace, node: usize, message: &Value) -> Value {
    let requirements = message["requires"].as_array().unwrap().iter();
    let requirements =
        String::from_iter(requirements.map(|it| format!(" --requires {}", it.as_str().unwrap())));
    let command = format!(
        "publish --profile node-{node}/client.toml --producer {} --first-sequence {} --subject {}{requirements}",
        get_text(message, "producer"),
        message["producer_sequence"],
        get_text(message, "subject"),
    );
    let result = workspace.spawn(&command).finish_with_input(get_text(message, "payload")).await;
    result.expect_json_lines().remove(0)
}

/// U2: both firms' last released messages keep their receipts, and their producers continue on every
/// node that has not equivocated. Then the first producer leaves a killed node.
async fn assert_producers_continue(release: &str, name: &str, node_count: usize) {
    let workspace = &extract_cluster(release, name, node_count);
    let senders = if ["default", "closed"].contains(&name) { 0..3 } else { 0..4 };
    let mut processes = Vec::from_iter((0..node_count).map(|node| workspace.spawn_node(node)));
    for node in senders.clone() {
        workspace.wait_for_status(node, "ready", true).await;
    }
    let messages = read_expected(workspace, "messages.jsonl");
    let mut next_numbers = get_next_numbers(&messages);
    // Its unconfirmed message is not among the expected ones.
    next_numbers[0] += u64::from(name == "interrupted");
    let mut publish_next = async |node: usize| {
        let (firm, number) = (node / 2, &mut next_numbers[node / 2]);
        let flags = format!("--producer payments-{firm} --first-sequence {number}");
        let receipts = workspace.publish(&format!("node-{node}"), &flags, "new").await;
        let receipt = receipts.expect_json_lines().remove(0);
        assert!(get_text(&receipt, "id").starts_with(&format!("{node}:")), "{name}: {receipt}");
        *number += 1;
    };
    for node in senders.rev() {
        let producer = format!("payments-{}", node / 2);
        // The last one of "interrupted" has two copies.
        let mut released = messages.iter().filter(|it| it["payload"] != "copied");
        let message = released.rfind(|it| it["producer"] == producer).unwrap();
        let receipt = retry_message(workspace, node, message).await;
        assert_eq!(
            (&receipt["id"], &receipt["duplicate"]),
            (&message["id"], &true.into()),
            "{name}"
        );
        publish_next(node).await;
    }
    // The failover needs a quorum without node 0.
    for node in 1..node_count {
        let is_voting =
            |status: &Value| !status["not_ready_reason"].to_string().contains("recover");
        workspace.wait_until_status(node, is_voting).await;
    }
    processes[0].send_signal(Signal::KILL);
    assert_eq!(processes[0].wait_for_exit().await.status, None);
    publish_next(1).await;
}

/// Defines a module with one test of [`assert_producers_continue`] for each cluster of `release`.
macro_rules! test_producers {
    ($module:ident, $release:literal, [$($name:ident: $node_count:literal),+]) => {
        mod $module {
            $(#[tokio::test]
            async fn $name() {
                super::assert_producers_continue($release, stringify!($name), $node_count).await;
            })+
        }
    };
}

test_producers!(producers_of_4ccb195, "4ccb195", [default: 4, compacted: 7]);
test_producers!(producers_of_7fc9b6a, "7fc9b6a", [default: 4, compacted: 7, repaired: 4]);
test_producers!(producers_of_5fc7d67, "5fc7d67", [
    default: 4, compacted: 7, repaired: 4, duplicates: 4, interrupted: 4, closed: 4, recovering: 4, snapshot: 4
]);

/// Node 3 has equivocated under the release. Node 4 replaces it, and continues its firm's history.
#[tokio::test]
async fn released_cluster_replaces_a_node() {
    let workspace = &extract_cluster("5fc7d67", "default", 4);
    let port = workspace.base_port() + 12;
    let script = format!(
        r#"{}{GOVERNANCE_FUNCTIONS}
        start_nodes 0 1 2
        propose() {{ rivenhall committee propose --profile $PROFILE --output proposal.toml "$@"; }}
        for firm in 0 1; do
          rivenhall keygen governance --dir firm-$firm
          cp -r node-$((2 * firm)) node-$((2 * firm + 1)) committee.toml firm-$firm
        done
        propose --add-governance-key firm-0/member.toml --add-governance-key firm-1/member.toml
        approve firm-0 firm-1
        rivenhall keygen node --dir firm-1 --id 4 --region local --peer-address 127.0.0.1:{port} \
          --grpc-address 127.0.0.1:$(({port} + 1)) --http-address 127.0.0.1:$(({port} + 2))
        propose --add-learner firm-1/member.toml
        approve firm-0 firm-1
        rivenhall committee fetch --profile $PROFILE --output firm-1/committee.toml
        cp firm-1/committee.toml .
        mv firm-1/node-4 .
        sed -i 's|"../clients.toml"|"../firm-1/clients.toml"|' node-4/node.toml
        sed 's/^node = 2$/node = 4/; s/:{}"/:{}"/' node-2/client.toml > node-4/client.toml
        systemctl start rivenhall@4
        propose --promote 4 --remove 3
        approve firm-0 firm-1
        propose --seal 3
        approve firm-0 firm-1
        wait_for_status 4 '^Epoch: +4$'
        for node in 0 1 2 4; do systemctl stop rivenhall@$node; done"#,
        include_str!("runbook.sh"),
        workspace.base_port() + 7,
        port + 1,
    );
    run_script(workspace, &script).await;

    let _nodes = start_nodes(workspace, &[0, 1, 2, 4]).await;
    let messages = read_expected(workspace, "messages.jsonl");
    assert_messages(workspace, 4, "", &messages).await;
    let message = messages.iter().rfind(|it| it["producer"] == "payments-1").unwrap();
    let receipt = retry_message(workspace, 4, message).await;
    assert_eq!((&receipt["id"], &receipt["duplicate"]), (&message["id"], &true.into()));
    let flags =
        format!("--producer payments-1 --first-sequence {}", get_next_numbers(&messages)[1]);
    assert_eq!(
        workspace.publish("node-4", &flags, "next").await.expect_json_lines()[0]["id"],
        "4:1"
    );
}

/// The rotation of a firm's authority assembles the file again.
#[tokio::test]
async fn assembling_a_released_committee_again_keeps_its_digest() {
    let workspace = &extract_cluster("5fc7d67", "default", 4);
    let command =
        "committee assemble --output committee.toml firm-0/member.toml firm-1/member.toml";
    workspace.run(command).await.expect_success();
    let command = "evidence verify --committee committee.toml expected/evidence.json";
    workspace.run(command).await.expect_output(&["valid: node 3"]);
}

/// Defines a module that runs each of `tests` on the files of `release`.
macro_rules! test_release {
    ($module:ident, $release:literal, [$($test:ident),+ $(,)?]) => {
        mod $module {
            $(#[tokio::test]
            async fn $test() {
                super::$test($release).await;
            })+
        }
    };
}

test_release!(
    release_4ccb195,
    "4ccb195",
    [
        released_cluster_keeps_its_messages_consumer_producers_and_evidence,
        absent_node_catches_up_from_released_shards,
        released_archive_serves_the_deleted_messages,
    ]
);

test_release!(
    release_7fc9b6a,
    "7fc9b6a",
    [
        released_cluster_keeps_its_messages_consumer_producers_and_evidence,
        absent_node_catches_up_from_released_shards,
        released_archive_serves_the_deleted_messages,
        released_patches_need_no_peer,
        released_abandonments_stay_in_effect,
    ]
);

test_release!(
    release_5fc7d67,
    "5fc7d67",
    [
        released_cluster_keeps_its_messages_consumer_producers_and_evidence,
        absent_node_catches_up_from_released_shards,
        released_archive_serves_the_deleted_messages,
        released_patches_need_no_peer,
        released_abandonments_stay_in_effect,
        released_copies_stay_linked_and_both_contents_stay_visible,
        released_message_counts_once_whichever_copy_the_cursor_covers,
        released_batches_in_progress_are_shown_once,
        released_closing_batch_stays_in_effect,
        released_recovery_finishes,
        released_snapshot_stays_the_start_of_the_history,
    ]
);
