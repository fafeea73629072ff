//! Named consumers: `subscribe --consumer` and `--exec`, `consumer`, `cursor` and the reload at SIGHUP.

use std::fs::{File, Permissions};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::process::{Child, Command};

use crate::cluster::{Cluster, Workspace};
use crate::process::{BINARY_PATH, FAILED, get_column, run_with_timeout, wait_until};

pub(crate) const SUBSCRIBE: &str = "subscribe --profile firm-0/client.toml --consumer ledger";

fn replace_in_config(workspace: &Workspace, node: usize, old_text: &str, new_text: &str) {
    let path = format!("node-{node}/node.toml");
    let config = workspace.read_file(&path);
    assert!(config.contains(old_text), "{config}");
    workspace.write_file(&path, config.replace(old_text, new_text));
}

pub(crate) async fn start_with_consumer() -> Cluster {
    let workspace = Workspace::generate().await;
    for node in 0..2 {
        replace_in_config(&workspace, node, "consumers = []", "consumers = [\"ledger\"]");
    }
    Cluster::start_in(workspace).await
}

async fn list_consumers(workspace: &Workspace) -> Vec<Value> {
    workspace.run("consumer list --json --profile firm-0/client.toml").await.expect_json_lines()
}

async fn wait_for_lags(workspace: &Workspace, expected: &[u64]) {
    wait_until(async || {
        get_column(&list_consumers(workspace).await, "lag_message_count") == expected
    })
    .await;
}

#[tokio::test]
async fn consumer_resumes_after_its_last_line_on_either_node() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "--lines", "a\nb\nc\nd\ne\n").await.expect_success();
    let first_lines = cluster.run(&format!("{SUBSCRIBE} --count 2")).await.expect_json_lines();
    assert_eq!(get_column(&first_lines, "payload"), ["a", "b"]);
    wait_for_lags(&cluster, &[3, 3]).await;
    let table = cluster.run("consumer list --profile firm-0/client.toml").await;
    table.expect_output(&["ledger 0 3 blocking", "ledger 1 3 blocking"]);

    cluster.kill_node(0).await;
    let lines = cluster.run(&format!("{SUBSCRIBE} --count 3")).await.expect_json_lines();
    assert_eq!(get_column(&lines, "payload"), ["c", "d", "e"]);

    // Node 0 has kept the first commit and missed the second.
    let _node = cluster.spawn_node(0);
    wait_for_lags(&cluster, &[3, 0]).await;
    assert_eq!(
        cluster.run(&format!("{SUBSCRIBE} --idle-timeout 100ms")).await.expect_success(),
        ""
    );
    wait_for_lags(&cluster, &[0, 0]).await;

    let [earlier, later] =
        [&first_lines[1], &lines[2]].map(|line| line["cursor"].as_str().unwrap());
    for (operation, expected) in [("compare", "behind"), ("merge", later)] {
        let command = format!("cursor {operation} --committee committee.toml {earlier} {later}");
        assert_eq!(cluster.run(&command).await.expect_success().trim(), expected);
    }
}

#[tokio::test]
async fn messages_that_a_filter_hides_are_committed() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "--lines", "a\nb\n").await.expect_success();
    wait_for_lags(&cluster, &[2, 2]).await;
    let mut subscriber = cluster.spawn(&format!("{SUBSCRIBE} --subject other"));
    wait_for_lags(&cluster, &[0, 0]).await;
    subscriber.send_signal(Signal::TERM);
    assert_eq!(subscriber.wait_for_exit().await.expect_success(), "");
}

#[tokio::test]
async fn line_that_cannot_be_written_is_not_committed() {
    let cluster = start_with_consumer().await;
    let mut subscriber = cluster.spawn(SUBSCRIBE);
    cluster.publish("firm-1", "", "written").await.expect_success();
    subscriber.read_line().await;
    subscriber.close_stdout();
    wait_for_lags(&cluster, &[0, 0]).await;
    cluster.publish("firm-1", "", "unwritten").await.expect_success();
    subscriber.wait_for_exit().await.expect_success();
    let lines = cluster.run(&format!("{SUBSCRIBE} --count 1")).await.expect_json_lines();
    assert_eq!(get_column(&lines, "payload"), ["unwritten"]);
}

#[tokio::test]
async fn sighup_declares_a_consumer_and_an_invalid_file_changes_nothing() {
    let workspace = Workspace::generate().await;
    let mut node = workspace.spawn_node(0);
    workspace.wait_for_status(0, "node", 0).await;
    let expected_texts = ["consumer \"ledger\" is not declared", "node.toml", "SIGHUP"];
    workspace.run(SUBSCRIBE).await.expect_failure(FAILED, &expected_texts);

    replace_in_config(&workspace, 0, "consumers = []", "consumers = [\"ledger\"]");
    replace_in_config(&workspace, 0, "20GiB", "30GiB");
    node.send_signal(Signal::HUP);
    node.wait_for_log_line("storage.disk_budget").await;
    wait_for_lags(&workspace, &[0]).await;

    replace_in_config(&workspace, 0, "\"ledger\"", "\"two words\"");
    node.send_signal(Signal::HUP);
    node.wait_for_log_line("invalid consumer name \"two words\"").await;
    assert_eq!(get_column(&list_consumers(&workspace).await, "consumer"), ["ledger"]);
}

#[tokio::test]
async fn lines_left_in_a_closed_pipe_are_not_committed() {
    let workspace = Workspace::generate().await;
    workspace.declare_consumer("ledger");
    let cluster = Cluster::start_in(workspace).await;
    // The output exceeds the reader's buffer, and fits in the pipe.
    cluster.publish("node-0", "--lines", &"order\n".repeat(100)).await.expect_success();
    let mut subscriber =
        cluster.spawn("subscribe --profile node-0/client.toml --consumer ledger --count 100");
    subscriber.read_line().await;
    subscriber.close_stdout();
    subscriber.wait_for_exit().await.expect_success();
    let list = cluster.run("consumer list --json --profile node-0/client.toml").await;
    assert!(list.expect_json_lines()[0]["lag_message_count"].as_u64() > Some(50));
}

/// Runs `rivenhall ARGUMENTS >> output`.
fn spawn_appending(workspace: &Workspace, arguments: &str) -> Child {
    let output = File::options().append(true).open(workspace.get_path("output")).unwrap();
    spawn_with_output(workspace, arguments, output)
}

pub(crate) fn spawn_with_output(
    workspace: &Workspace,
    arguments: &str,
    output: impl Into<OwnedFd>,
) -> Child {
    let mut command = Command::new(BINARY_PATH);
    command.args(arguments.split(' ')).current_dir(workspace.get_path(""));
    command.stdout(output.into()).kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn appending_removes_only_the_partial_line_of_a_killed_process() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "", &"x".repeat(1 << 20)).await.expect_success();
    let subscribe = "subscribe --profile node-0/client.toml";
    let line = cluster.run(&format!("{subscribe} --count 1")).await.expect_success();
    let append_line = async |content: &str| {
        cluster.write_file("output", content);
        let mut subscriber = spawn_appending(&cluster, &format!("{subscribe} --count 1"));
        assert!(run_with_timeout(subscriber.wait()).await.unwrap().success());
        cluster.read_file("output").replace(&line, "LINE ")
    };
    for (content, expected) in [
        ("", "LINE "),
        (&line[..3], "LINE "),
        (&line.repeat(2)[..2 * line.len() - 2], "LINE LINE "),
        (&format!("{line}\0\0\0"), "LINE LINE "),
        (line.trim_end(), "LINE LINE "),
        ("other text", "other text\nLINE "),
    ] {
        assert_eq!(append_line(content).await, expected);
    }

    cluster.write_file("output", "");
    let _running = spawn_appending(&cluster, SUBSCRIBE);
    wait_until(async || cluster.read_file("output") == line).await;
    assert_eq!(append_line(&line[..3]).await, "{\"i\nLINE ");
}

#[tokio::test]
async fn appending_under_another_programs_lock_terminates_a_partial_line() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "", "order").await.expect_success();
    cluster.write_file("output", "{\"i");
    let lock = File::open(cluster.get_path("output")).unwrap();
    lock.lock().unwrap();
    let mut subscriber = spawn_appending(&cluster, &format!("{SUBSCRIBE} --count 1"));
    assert!(run_with_timeout(subscriber.wait()).await.unwrap().success());
    let output = cluster.read_file("output");
    let line: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_eq!(line["payload"], "order");
}

#[tokio::test]
async fn inherited_file_is_repaired_and_a_read_only_one_is_refused() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "", "order").await.expect_success();
    let (path, arguments) = (cluster.get_path("output"), format!("{SUBSCRIBE} --count 1"));
    let mut output = File::create(&path).unwrap();
    output.write_all(br#"{"id":"2:"#).unwrap();
    for (output, code, lag) in [(File::open(&path).unwrap(), FAILED, 1), (output, 0, 0)] {
        let mut subscriber = spawn_with_output(&cluster, &arguments, output);
        assert_eq!(run_with_timeout(subscriber.wait()).await.unwrap().code(), Some(code));
        wait_for_lags(&cluster, &[lag, lag]).await;
    }
    let line: Value = serde_json::from_str(&cluster.read_file("output")).unwrap();
    assert_eq!(line["payload"], "order");
}

#[tokio::test]
async fn lines_in_a_socket_are_committed_only_once_they_are_read() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "", "order").await.expect_success();
    wait_for_lags(&cluster, &[1, 1]).await;
    for (is_read, expected_lags) in [(false, [1, 1]), (true, [0, 0])] {
        let (mut reader, writer) = UnixStream::pair().unwrap();
        let mut subscriber = spawn_with_output(&cluster, &format!("{SUBSCRIBE} --count 1"), writer);
        wait_until(async || rustix::io::ioctl_fionread(&reader).unwrap() > 0).await;
        if is_read {
            assert!(reader.read(&mut [0; 4096]).unwrap() > 0);
        }
        drop(reader);
        assert!(run_with_timeout(subscriber.wait()).await.unwrap().success());
        assert_eq!(get_column(&list_consumers(&cluster).await, "lag_message_count"), expected_lags);
    }
}

/// Kills a subscriber that has filled `writer`, and runs another. Returns how many lines are invalid.
async fn kill_and_resume_subscriber(
    cluster: &Cluster,
    (reader, writer): (OwnedFd, OwnedFd),
    payloads: &[String],
) -> usize {
    cluster.publish("firm-1", "--lines", &payloads.join("\n")).await.expect_success();
    wait_for_lags(cluster, &[payloads.len() as u64; 2]).await;
    let arguments = format!("{SUBSCRIBE} --count {}", payloads.len());
    let mut subscriber = spawn_with_output(cluster, &arguments, writer.try_clone().unwrap());
    wait_until(async || rustix::io::ioctl_fionread(&reader).unwrap() > 0).await;
    subscriber.kill().await.unwrap();
    let mut subscriber = spawn_with_output(cluster, &arguments, writer);
    let output = tokio::task::spawn_blocking(|| std::io::read_to_string(File::from(reader)));
    assert!(run_with_timeout(subscriber.wait()).await.unwrap().success());
    let output = output.await.unwrap().unwrap();
    let lines = Vec::from_iter(output.lines().filter_map(|line| serde_json::from_str(line).ok()));
    assert!(
        get_column(&lines, "payload")
            .ends_with(&Vec::from_iter(payloads.iter().map(|it| Value::from(&**it))))
    );
    output.lines().count() - lines.len()
}

#[tokio::test]
async fn killed_consumer_costs_its_successor_on_the_same_output_no_line() {
    let cluster = start_with_consumer().await;
    let create_pipe = || std::io::pipe().map(|(reader, writer)| (reader.into(), writer.into()));
    for (size_bytes, count) in [(1_000, 200), (10_000, 20), (100_000, 2)] {
        let payloads =
            Vec::from_iter((0..count).map(|it| format!("{it}{}", "x".repeat(size_bytes))));
        assert_eq!(
            kill_and_resume_subscriber(&cluster, create_pipe().unwrap(), &payloads).await,
            0
        );
    }
    // The line has 6 MB, which exceeds the buffer of a socket and the default `fs.pipe-max-size`.
    let (reader, writer) = UnixStream::pair().unwrap();
    for output in [(reader.into(), writer.into()), create_pipe().unwrap()] {
        assert!(
            kill_and_resume_subscriber(&cluster, output, &["\u{1}".repeat(1_000_000)]).await <= 1
        );
    }
}

#[tokio::test]
async fn consumer_refuses_to_print_to_a_network_socket() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "", "order").await.expect_success();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let writer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut subscriber = spawn_with_output(&cluster, &format!("{SUBSCRIBE} --count 1"), writer);
    assert_eq!(run_with_timeout(subscriber.wait()).await.unwrap().code(), Some(FAILED));
    wait_for_lags(&cluster, &[1, 1]).await;
}

#[tokio::test]
async fn stop_signal_ends_a_consumer_whose_pipe_is_full() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "", &"x".repeat(1 << 20)).await.expect_success();
    let (reader, writer) = std::io::pipe().unwrap();
    let mut subscriber = spawn_with_output(&cluster, SUBSCRIBE, writer);
    wait_until(async || rustix::io::ioctl_fionread(&reader).unwrap() > 0).await;
    let process_id = Pid::from_raw(subscriber.id().unwrap() as i32).unwrap();
    kill_process(process_id, Signal::TERM).unwrap();
    assert_eq!(run_with_timeout(subscriber.wait()).await.unwrap().code(), Some(FAILED));
    wait_for_lags(&cluster, &[1, 1]).await;
}

#[tokio::test]
async fn bounded_consumer_that_is_stopped_early_commits_and_fails() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "", "order").await.expect_success();
    let mut subscriber = cluster.spawn(&format!("{SUBSCRIBE} --count 2"));
    subscriber.read_line().await;
    subscriber.send_signal(Signal::TERM);
    subscriber.wait_for_exit().await.expect_failure(FAILED, &["stopped by a signal"]);
    wait_for_lags(&cluster, &[0, 0]).await;
}

/// Arguments are split at whitespace, so `--exec ./sink` runs this script.
fn write_sink(workspace: &Workspace, script: &str) {
    workspace.write_file("sink", script);
    std::fs::set_permissions(workspace.get_path("sink"), Permissions::from_mode(0o755)).unwrap();
}

#[tokio::test]
async fn exec_commits_only_the_groups_for_which_the_command_succeeds() {
    let cluster = start_with_consumer().await;
    write_sink(&cluster, "cat > group; if test -e down; then exit 7; fi; cat group >> lines");
    cluster.publish("firm-1", "--lines", "a\nb\n").await.expect_success();
    let mut subscriber = cluster.spawn(&format!("{SUBSCRIBE} --exec ./sink"));
    wait_until(async || cluster.get_path("lines").exists()).await;
    wait_for_lags(&cluster, &[0, 0]).await;
    cluster.write_file("down", "");
    cluster.publish("firm-1", "--lines", "c\nd\ne\n").await.expect_success();
    subscriber.wait_for_exit().await.expect_failure(FAILED, &["./sink", "7", "not committed"]);
    wait_for_lags(&cluster, &[3, 3]).await;

    std::fs::remove_file(cluster.get_path("down")).unwrap();
    cluster.run(&format!("{SUBSCRIBE} --exec ./sink --count 2")).await.expect_success();
    wait_for_lags(&cluster, &[1, 1]).await;
    cluster.run(&format!("{SUBSCRIBE} --exec ./sink --idle-timeout 100ms")).await.expect_success();
    wait_for_lags(&cluster, &[0, 0]).await;
    let lines = cluster.read_file("lines");
    let lines = Vec::from_iter(lines.lines().map(|line| serde_json::from_str(line).unwrap()));
    assert_eq!(get_column(&lines, "payload"), ["a", "b", "c", "d", "e"]);
}

#[tokio::test]
async fn exec_commits_past_filtered_messages_and_finishes_its_command_at_a_signal() {
    let cluster = start_with_consumer().await;
    write_sink(&cluster, "cat > group; until test -e done; do sleep 0.05; done");
    let mut subscriber = cluster.spawn(&format!("{SUBSCRIBE} --exec ./sink --subject test"));
    cluster.run("publish --profile firm-0/client.toml --subject other").await.expect_success();
    for node in 0..2 {
        cluster.wait_for_status(node, "delivered_count", 1).await;
    }
    wait_for_lags(&cluster, &[0, 0]).await;
    assert!(!cluster.get_path("group").exists());

    cluster.publish("firm-0", "", "a").await.expect_success();
    wait_until(async || cluster.get_path("group").exists()).await;
    wait_for_lags(&cluster, &[1, 1]).await;
    subscriber.send_signal(Signal::TERM);
    cluster.write_file("done", "");
    subscriber.wait_for_exit().await.expect_success();
    wait_for_lags(&cluster, &[0, 0]).await;
}

#[tokio::test]
async fn commit_moves_a_declared_consumer_forward_only() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "--lines", "a\nb\nc\n").await.expect_success();
    let lines = cluster.read_messages(0, "", 3).await;
    let commit = async |name: &str, cursor: &Value| {
        let cursor = cursor.as_str().unwrap();
        cluster.run(&format!("consumer commit --profile firm-0/client.toml {name} {cursor}")).await
    };
    for line in [&lines[1], &lines[0]] {
        commit("ledger", &line["cursor"]).await.expect_success();
        let cursors = get_column(&list_consumers(&cluster).await, "cursor");
        assert_eq!(cursors, [lines[1]["cursor"].clone(), lines[1]["cursor"].clone()]);
    }
    commit("legder", &lines[2]["cursor"]).await.expect_failure(FAILED, &["legder"]);
    commit("ledger", &"0:1".into()).await.expect_failure(FAILED, &["0:1", "malformed"]);
}
