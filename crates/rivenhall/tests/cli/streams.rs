//! Standard input and output that are closed, non-blocking or read only after the exit.

use std::fs::File;
use std::io::{Write, pipe, read_to_string};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

use rustix::io::{ioctl_fionbio, ioctl_fionread};
use tokio::process::Command;
use tokio::time::sleep;

use crate::cluster::{Cluster, Workspace};
use crate::consumer::{SUBSCRIBE, spawn_with_output, start_with_consumer};
use crate::process::{
    BINARY_PATH, FAILED, assert_contains, get_column, run_with_timeout, wait_until,
};
use crate::script::run_script;

const PUBLISH: &str = "publish --profile node-0/client.toml --subject test --producer orders";

#[tokio::test]
async fn closed_output_is_refused_and_nothing_is_committed() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "", "order").await.expect_success();
    let script = format!("rivenhall {SUBSCRIBE} --count 1 2>&1 >&- || echo status $?");
    assert_contains(&run_script(&cluster, &script).await, &["it is closed", "status 1\n"]);
    let lines = cluster.run(&format!("{SUBSCRIBE} --count 1")).await.expect_json_lines();
    assert_eq!(get_column(&lines, "payload"), ["order"]);
}

#[tokio::test]
async fn help_and_version_fail_with_an_unusable_output() {
    let workspace = Workspace::new();
    for option in ["--version", "--help"] {
        for redirection in [">&-", "1</dev/null", ">/dev/full"] {
            let script = format!("rivenhall {option} 2>&1 {redirection} || echo status $?");
            let output = run_script(&workspace, &script).await;
            assert_contains(&output, &["cannot write to standard output", "status 1\n"]);
        }
    }
}

#[tokio::test]
async fn command_fails_if_its_result_goes_to_an_unusable_output() {
    let cluster = Cluster::start().await;
    for redirection in [">&-", "1</dev/null"] {
        let script = format!(
            "rivenhall status --profile node-0/client.toml 2>&1 {redirection} || echo status $?"
        );
        let output = run_script(&cluster, &script).await;
        assert_contains(&output, &["cannot write to standard output", "status 1\n"]);
    }
}

#[tokio::test]
async fn closed_pipe_hides_no_failure_of_a_retention_command() {
    let cluster = Cluster::start().await;
    cluster.kill_node(0).await;
    let mut command = cluster.spawn("retention reinstate --profile firm-0/client.toml --node 3");
    command.close_stdout();
    command.wait_for_exit().await.expect_failure(FAILED, &["node 0"]);
}

#[tokio::test]
async fn publish_with_an_unusable_stream_uses_no_producer_sequence() {
    let cluster = Cluster::start().await;
    cluster.write_file("payload", "unexpected");
    for arguments in ["<&-", "0>/dev/null", "/dev/stdin <&-", "payload - <&-", "payload >&-"] {
        let script = format!("rivenhall {PUBLISH} 2>&1 {arguments} || echo status $?");
        assert_contains(&run_script(&cluster, &script).await, &["error: ", "status 1\n"]);
    }
    let receipts = cluster.spawn(PUBLISH).finish_with_input("order").await.expect_json_lines();
    assert_eq!(get_column(&receipts, "duplicate"), [false]);
}

#[tokio::test]
async fn full_nonblocking_output_delays_the_command() {
    const LINE_COUNT: usize = 3000;
    let cluster = Cluster::start().await;
    cluster.write_file("input", "order\n".repeat(LINE_COUNT));
    let subscribe = format!("subscribe --profile node-0/client.toml --count {LINE_COUNT}");
    for arguments in [format!("{PUBLISH} --lines input"), subscribe] {
        let outputs: [(OwnedFd, OwnedFd); 2] = [
            pipe().map(|(reader, writer)| (reader.into(), writer.into())).unwrap(),
            UnixStream::pair().map(|(reader, writer)| (reader.into(), writer.into())).unwrap(),
        ];
        for (reader, writer) in outputs {
            ioctl_fionbio(&writer, true).unwrap();
            let mut process = spawn_with_output(&cluster, &arguments, writer);
            wait_until(async || ioctl_fionread(&reader).unwrap() > 0).await;
            sleep(Duration::from_secs(1)).await;
            let output = tokio::task::spawn_blocking(|| read_to_string(File::from(reader)));
            assert!(run_with_timeout(process.wait()).await.unwrap().success());
            assert_eq!(output.await.unwrap().unwrap().lines().count(), LINE_COUNT);
        }
    }
}

#[tokio::test]
async fn empty_nonblocking_input_delays_publish() {
    let cluster = Cluster::start().await;
    let (reader, mut writer) = pipe().unwrap();
    ioctl_fionbio(&reader, true).unwrap();
    let mut command = Command::new(BINARY_PATH);
    command.args(PUBLISH.split(' ')).arg("--lines").current_dir(cluster.get_path(""));
    let mut process =
        command.stdin(reader).stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    writer.write_all(b"first\n").unwrap();
    cluster.read_messages(0, "", 1).await;
    writer.write_all(b"second\n").unwrap();
    drop(writer);
    assert!(run_with_timeout(process.wait()).await.unwrap().success());
    assert_eq!(get_column(&cluster.read_messages(0, "", 2).await, "payload"), ["first", "second"]);
}

#[tokio::test]
async fn long_lines_that_fit_in_a_pipe_need_no_reader() {
    const LINE_COUNT: usize = 11;
    let cluster = Cluster::start().await;
    let (reader, writer) = pipe().unwrap();
    let arguments = format!("subscribe --profile node-0/client.toml --count {LINE_COUNT}");
    let mut subscriber = spawn_with_output(&cluster, &arguments, writer);
    for _ in 0..LINE_COUNT {
        let unread_bytes = ioctl_fionread(&reader).unwrap();
        cluster.publish("node-0", "", &"x".repeat(5000)).await.expect_success();
        wait_until(async || ioctl_fionread(&reader).unwrap() > unread_bytes).await;
    }
    assert!(run_with_timeout(subscriber.wait()).await.unwrap().success());
    assert_eq!(read_to_string(reader).unwrap().lines().count(), LINE_COUNT);
}
