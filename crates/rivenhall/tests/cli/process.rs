//! Runs the binary and inspects its output. Every wait has a timeout.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::{sleep, timeout};

pub(crate) const BINARY_PATH: &str = env!("CARGO_BIN_EXE_rivenhall");

/// Only a hung test reaches this.
const TEST_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    timeout(TEST_TIMEOUT, future).await.expect("the operation timed out")
}

pub(crate) async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    run_with_timeout(async {
        while !condition().await {
            sleep(POLL_INTERVAL).await;
        }
    })
    .await;
}

pub(crate) fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).unwrap();
    // The other threads keep running until one of them is scheduled to handle `SIGSTOP`.
    let started_at = std::time::Instant::now();
    while signal == Signal::STOP && !is_stopped(pid) {
        assert!(started_at.elapsed() < TEST_TIMEOUT, "process {pid} has not stopped");
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn is_stopped(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("State:\tT")
}

/// Returns one field of every line.
pub(crate) fn get_column(lines: &[Value], field: &str) -> Vec<Value> {
    lines.iter().map(|line| line[field].clone()).collect()
}

/// A running command whose standard input stays open. Dropping it kills the process.
pub(crate) struct Process {
    child: Child,
    stdout: Option<BufReader<ChildStdout>>,
}

impl Process {
    /// `directory` is both the working directory and `TMPDIR`. `arguments` are split at whitespace.
    pub(crate) fn spawn(directory: &Path, arguments: &str) -> Self {
        let mut child = Command::new(BINARY_PATH)
            .args(arguments.split_whitespace())
            .current_dir(directory)
            .env("TMPDIR", directory)
            .env_remove("RUST_LOG")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        Self { stdout: child.stdout.take().map(BufReader::new), child }
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        send_signal(self.child.id().unwrap(), signal);
    }

    pub(crate) async fn write_input(&mut self, input: &str) {
        let stdin = self.child.stdin.as_mut().unwrap();
        run_with_timeout(stdin.write_all(input.as_bytes())).await.unwrap();
    }

    pub(crate) async fn read_line(&mut self) -> String {
        let mut line = String::new();
        run_with_timeout(self.stdout.as_mut().unwrap().read_line(&mut line)).await.unwrap();
        assert!(!line.is_empty(), "expected a line: {:?}", self.wait_for_exit().await);
        line
    }

    pub(crate) async fn read_json_line(&mut self) -> Value {
        serde_json::from_str(&self.read_line().await).unwrap()
    }

    /// Consumes standard error until it has contained `text`.
    pub(crate) async fn wait_for_log_line(&mut self, text: &str) {
        let mut lines = BufReader::new(self.child.stderr.as_mut().unwrap()).lines();
        while !run_with_timeout(lines.next_line()).await.unwrap().expect(text).contains(text) {}
    }

    pub(crate) fn close_stdout(&mut self) {
        self.stdout = None;
    }

    /// Writes `input`, closes standard input and waits for the exit.
    pub(crate) async fn finish_with_input(mut self, input: impl AsRef<[u8]>) -> CommandResult {
        let mut stdin = self.child.stdin.take().unwrap();
        // A command that fails early does not read its input.
        let write = async move { stdin.write_all(input.as_ref()).await.ok() };
        tokio::join!(write, self.wait_for_exit()).1
    }

    pub(crate) async fn wait_for_exit(&mut self) -> CommandResult {
        let _open_stdin = self.child.stdin.take();
        let (stdout, stderr) = (read_all(self.stdout.take()), read_all(self.child.stderr.take()));
        let (status, stdout, stderr) =
            run_with_timeout(async { tokio::join!(self.child.wait(), stdout, stderr) }).await;
        CommandResult { status: status.unwrap().code(), stdout, stderr }
    }
}

impl Drop for Process {
    /// A killed node holds its directory's lock and its ports until it has exited, which would make
    /// the start of its successor fail.
    fn drop(&mut self) {
        self.child.start_kill().unwrap();
        while self.child.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

async fn read_all(pipe: Option<impl AsyncReadExt + Unpin>) -> String {
    let mut text = String::new();
    if let Some(mut pipe) = pipe {
        pipe.read_to_string(&mut text).await.unwrap();
    }
    text
}

#[derive(Debug)]
#[must_use]
pub(crate) struct CommandResult {
    /// `None` if a signal terminated the process.
    pub(crate) status: Option<i32>,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

pub(crate) const FAILED: i32 = 1;
pub(crate) const INVALID_ARGUMENTS: i32 = 2;
pub(crate) const REFUSED: i32 = 3;
pub(crate) const UNKNOWN: i32 = 4;

impl CommandResult {
    /// Returns standard output.
    #[track_caller]
    pub(crate) fn expect_success(&self) -> String {
        assert_eq!(self.status, Some(0), "{}", self.stderr);
        self.stdout.clone()
    }

    #[track_caller]
    pub(crate) fn expect_json_lines(&self) -> Vec<Value> {
        self.expect_success().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Asserts success and that standard output contains each text, ignoring column alignment.
    #[track_caller]
    pub(crate) fn expect_output(&self, expected_texts: &[&str]) {
        let output = Vec::from_iter(self.expect_success().split_whitespace()).join(" ");
        assert_contains(&output, expected_texts);
    }

    #[track_caller]
    pub(crate) fn expect_failure(&self, expected_status: i32, expected_texts: &[&str]) {
        assert_eq!(self.status, Some(expected_status), "{}", self.stderr);
        assert_contains(&self.stderr, expected_texts);
    }
}

#[track_caller]
pub(crate) fn assert_contains(text: &str, expected_texts: &[&str]) {
    for expected in expected_texts {
        assert!(text.contains(expected), "expected {expected:?} in: {text}");
    }
}
