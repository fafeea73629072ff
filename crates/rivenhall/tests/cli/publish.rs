//! `rivenhall publish`: framing, exactly-once retries, failover, refusals and exit statuses.

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, Workspace};
use crate::process::{FAILED, INVALID_ARGUMENTS, REFUSED, UNKNOWN, get_column, send_signal};

const MAX_PAYLOAD_BYTES: usize = 1 << 20;

fn create_payloads(count: usize) -> Vec<String> {
    (0..count).map(|index| format!("order {index}")).collect()
}

#[tokio::test]
async fn files_are_published_byte_for_byte() {
    let cluster = Cluster::start().await;
    let largest = "x".repeat(MAX_PAYLOAD_BYTES);
    cluster.write_file("empty", "");
    cluster.write_file("largest", &largest);
    cluster.write_file("binary", [0xff, 0, 0xfe]);
    let result = cluster.publish("node-0", "empty - largest binary", "a\r\n\nb\n").await;
    assert_eq!(get_column(&result.expect_json_lines(), "id"), ["0:1", "0:2", "0:3", "0:4"]);

    let messages = cluster.read_messages(2, "", 4).await;
    assert_eq!(get_column(&messages[..3], "payload"), ["", "a\r\n\nb\n", &largest]);
    assert_eq!(
        (messages[3].get("payload"), &messages[3]["payload_base64"]),
        (None, &json!("/wD+"))
    );
}

#[tokio::test]
async fn receipts_are_printed_while_standard_input_is_open() {
    let cluster = Cluster::start().await;
    let mut publisher = cluster.spawn_publisher("node-1", "--lines");
    for (sequence, input) in [(1, "\u{feff}first\r\n\r\n"), (2, "second\nincomplete")] {
        publisher.write_input(input).await;
        let receipt = publisher.read_json_line().await;
        let expected = json!({
            "id": format!("1:{sequence}"), "sender": 1, "sequence": sequence,
            "producer_sequence": sequence, "fingerprint": receipt["fingerprint"], "duplicate": false,
        });
        assert_eq!(receipt, expected);
    }
    assert_eq!(get_column(&cluster.read_messages(3, "", 2).await, "payload"), ["first", "second"]);
}

#[tokio::test]
async fn repeated_command_delivers_nothing_twice() {
    let cluster = Cluster::start().await;
    let flags = "--producer payments --lines";
    let original = cluster.publish("node-0", flags, "a\nb").await.expect_json_lines();
    cluster.wait_for_status(1, "delivered_count", 2).await;
    let repeated = cluster.publish("node-1", flags, "a\nb\nc").await.expect_json_lines();

    assert_eq!(get_column(&repeated, "duplicate"), [true, true, false]);
    assert_eq!(get_column(&repeated[..2], "id"), get_column(&original, "id"));
    assert_eq!(get_column(&cluster.read_messages(3, "", 3).await, "payload"), ["a", "b", "c"]);
}

#[tokio::test]
async fn other_content_under_a_used_number_is_a_sequence_conflict() {
    let cluster = Cluster::start().await;
    cluster.publish("node-0", "--producer p --lines", "a\nb\nc").await.expect_success();
    let result = cluster.publish("node-0", "--producer p --lines", "a\nother\nc\nd").await;
    result.expect_failure(REFUSED, &["line 2", "SEQUENCE_CONFLICT", "sequence: 4"]);
    assert_eq!(result.stdout.lines().count(), 1);

    cluster.publish("node-0", "--producer p --first-sequence 4", "other").await.expect_success();
    let messages = cluster.read_messages(2, "", 4).await;
    assert_eq!(get_column(&messages, "payload"), ["a", "b", "c", "other"]);
}

/// Gives node 0, which must not be running, much to catch up on before the next message of node 1.
async fn publish_backlog(cluster: &Cluster) {
    let input = ("x".repeat(MAX_PAYLOAD_BYTES / 4) + "\n").repeat(400);
    cluster.publish("node-1", "--lines", &input).await.expect_success();
}

#[tokio::test]
async fn restarted_node_refuses_a_number_that_its_sibling_has_used() {
    let cluster = Cluster::start().await;
    cluster.kill_node(0).await;
    publish_backlog(&cluster).await;
    cluster.publish("node-1", "--producer p --lines", "a\nb\nc").await.expect_success();
    cluster.kill_node(1).await;

    let _node = cluster.spawn_node(0);
    let result = cluster.publish("node-0", "--producer p --lines", "a\nother").await;
    result.expect_failure(REFUSED, &["line 2", "SEQUENCE_CONFLICT"]);
}

#[tokio::test]
async fn open_stream_of_a_paused_node_refuses_a_number_that_its_sibling_has_used() {
    let cluster = Cluster::start().await;
    let mut publisher = cluster.spawn_publisher("node-0", "--producer p --lines");
    publisher.write_input("a\n").await;
    publisher.read_line().await;
    cluster.wait_for_status(1, "delivered_count", 1).await;
    send_signal(cluster.node_pids[0], Signal::STOP);
    publish_backlog(&cluster).await;
    cluster.publish("node-1", "--producer p --first-sequence 2", "b").await.expect_success();

    publisher.write_input("other\n").await;
    send_signal(cluster.node_pids[0], Signal::CONT);
    let result = publisher.finish_with_input("").await;
    result.expect_failure(REFUSED, &["line 2", "SEQUENCE_CONFLICT"]);
}

#[tokio::test]
async fn racing_nodes_of_one_firm_deliver_each_message_once() {
    let cluster = Cluster::start().await;
    let payloads = create_payloads(2_000);
    let (flags, input) = ("--producer payments --lines", payloads.join("\n"));
    let (first, second) = tokio::join!(
        cluster.publish("node-0", flags, &input),
        cluster.publish("node-1", flags, &input)
    );
    assert_eq!(
        get_column(&first.expect_json_lines(), "fingerprint"),
        get_column(&second.expect_json_lines(), "fingerprint"),
    );

    let result = cluster.run("subscribe --profile node-0/client.toml --count 777").await;
    let mut messages = result.expect_json_lines();
    let flags = format!("--cursor {}", messages[776]["cursor"].as_str().unwrap());
    messages.extend(cluster.read_messages(1, &flags, payloads.len() - 777).await);
    assert_eq!(get_column(&messages, "payload"), payloads);
}

#[tokio::test]
async fn publisher_fails_over_when_its_node_is_killed() {
    let cluster = Cluster::start().await;
    let payloads = create_payloads(5_000);
    let mut publisher = cluster.spawn_publisher("firm-0", "--lines");
    publisher.write_input(&(payloads[..3_000].join("\n") + "\n")).await;
    let sender = publisher.read_json_line().await["sender"].as_u64().unwrap();
    cluster.kill_node(sender as usize).await;

    let receipts = publisher.finish_with_input(payloads[3_000..].join("\n")).await;
    assert_eq!(
        get_column(&receipts.expect_json_lines(), "producer_sequence"),
        Vec::from_iter(2..=5_000)
    );
    assert_eq!(get_column(&cluster.read_messages(3, "", 5_000).await, "payload"), payloads);
}

#[tokio::test]
async fn requirement_delays_a_message_until_it_is_satisfied() {
    let cluster = Cluster::start().await;
    let (cancellation, order) = tokio::join!(
        cluster.publish("node-2", "--requires firm-0/payments/1 --timeout 2m", "cancellation"),
        cluster.publish("node-0", "--producer payments", "order"),
    );
    cancellation.expect_success();
    order.expect_success();
    let messages = cluster.read_messages(3, "", 2).await;
    assert_eq!(get_column(&messages, "payload"), ["order", "cancellation"]);
    assert_eq!(messages[1]["requires"], json!(["firm-0/payments/1"]));
}

#[tokio::test]
async fn dependency_that_never_exists_is_refused_by_name() {
    let cluster = Cluster::start().await;
    for (flags, expected) in [
        ("--after 2:99", "2:99"),
        ("--requires firm-1/absent/7 --timeout 4S", "firm-1/absent/7"),
        ("--after 9:1", "9:1"),
        ("--requires firm-9/payments/1", "no such firm"),
    ] {
        // Standard input stays open, which must not delay the exit.
        let mut publisher = cluster.spawn_publisher("node-0", &format!("--lines {flags}"));
        publisher.write_input("refused\n").await;
        publisher.wait_for_exit().await.expect_failure(REFUSED, &[expected]);
    }
    assert_eq!(cluster.publish("node-0", "", "order").await.expect_json_lines()[0]["id"], "0:1");
}

#[tokio::test]
async fn oversized_payload_is_refused_after_earlier_receipts() {
    let cluster = Cluster::start().await;
    let input = format!("first\n\n{}\nlast", "x".repeat(MAX_PAYLOAD_BYTES + 1));
    let result = cluster.publish("node-0", "--lines", &input).await;
    result.expect_failure(REFUSED, &["line 3 of standard input", "1048576"]);
    assert_eq!(result.stdout.lines().count(), 1);

    for flags in ["/dev/zero", "--lines /dev/zero"] {
        cluster
            .publish("node-0", flags, "")
            .await
            .expect_failure(REFUSED, &["/dev/zero", "1048576"]);
    }
    cluster
        .publish("node-0", "- absent.json", "unsent")
        .await
        .expect_failure(FAILED, &["absent.json"]);
    assert_eq!(get_column(&cluster.read_messages(0, "", 1).await, "payload"), ["first"]);
}

#[tokio::test]
async fn refusal_names_the_number_with_which_an_equal_order_is_delivered() {
    let cluster = Cluster::start().await;
    let flags = "--lines --producer payments";
    let invalid_line = cluster.publish("node-0", flags, "pay 1\n\npay\r1\n").await;
    invalid_line.expect_failure(REFUSED, &["line 3", "--first-sequence 2)"]);
    let flags = format!("{flags} --first-sequence 2");
    let refusal = cluster.publish("node-0", &format!("{flags} --after 3:1"), "pay 1").await;
    refusal.expect_failure(REFUSED, &["MISSING_MESSAGE", "--first-sequence 2)"]);
    cluster.publish("node-0", &flags, "pay 1").await.expect_success();
    assert_eq!(get_column(&cluster.read_messages(0, "", 2).await, "payload"), ["pay 1"; 2]);
}

#[tokio::test]
async fn lines_of_a_utf16_file_are_refused() {
    let cluster = Cluster::start().await;
    let code_units = "\u{feff}pay 1\r\npay 2\r\n".encode_utf16();
    cluster.write_file("orders.txt", Vec::from_iter(code_units.flat_map(u16::to_le_bytes)));
    let result = cluster.publish("node-0", "--lines orders.txt", "").await;
    result.expect_failure(REFUSED, &["line 1 of orders.txt", "UTF-16", "save it as UTF-8"]);
    assert_eq!(cluster.publish("node-0", "", "order").await.expect_json_lines()[0]["id"], "0:1");
}

#[tokio::test]
async fn invalid_arguments_name_the_flag_and_its_value() {
    let workspace = Workspace::new();
    for flag_and_value in [
        ["--subject", "a..b"],
        ["--subject", "orders.*"],
        ["--producer", "a/b"],
        ["--first-sequence", "0"],
        ["--after", "17"],
        ["--requires", "firm-0/payments"],
        ["--timeout", "30"],
    ] {
        let result = workspace.run(&format!("publish {}", flag_and_value.join(" "))).await;
        result.expect_failure(INVALID_ARGUMENTS, &flag_and_value);
    }
    let result = workspace.publish("node-0", "--first-sequence 5", "").await;
    result.expect_failure(INVALID_ARGUMENTS, &["--producer"]);
}

#[tokio::test]
async fn publish_without_a_quorum_is_refused() {
    let cluster = Cluster::start().await;
    cluster.kill_node(2).await;
    cluster.kill_node(3).await;
    cluster.wait_for_status(0, "ready", false).await;
    cluster
        .publish("node-0", "--timeout 3s", "refused")
        .await
        .expect_failure(REFUSED, &["NO_QUORUM"]);

    let _node = cluster.spawn_node(2);
    cluster.publish("node-0", "", "certified").await.expect_success();
    assert_eq!(get_column(&cluster.read_messages(2, "", 1).await, "payload"), ["certified"]);
}

#[tokio::test]
async fn unknown_outcome_is_resolved_by_repeating_the_command() {
    let cluster = Cluster::start().await;
    let mut publisher = cluster.spawn_publisher("node-0", "--producer p --lines --timeout 5s");
    publisher.write_input("a\n").await;
    publisher.read_line().await;
    send_signal(cluster.node_pids[0], Signal::STOP);
    let result = publisher.finish_with_input("b\n").await;
    send_signal(cluster.node_pids[0], Signal::CONT);
    result.expect_failure(UNKNOWN, &["line 2", "outcome unknown", "repeat the command"]);

    cluster.publish("node-1", "--producer p --lines", "a\nb\n").await.expect_success();
    assert_eq!(get_column(&cluster.read_messages(0, "", 2).await, "payload"), ["a", "b"]);
}

#[tokio::test]
async fn closed_standard_output_ends_quietly_without_claiming_success() {
    let cluster = Cluster::start().await;
    let mut publisher = cluster.spawn_publisher("node-0", "--lines");
    publisher.close_stdout();
    publisher.write_input("order\n").await;
    let result = publisher.wait_for_exit().await;
    assert_eq!((result.status, result.stderr.as_str()), (Some(141), ""));
}
