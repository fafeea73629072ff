//! A node as a child process, for local clusters and fault tests.
//!
//! The child runs with `--stop-on-stdin-close`, and only the parent holds the write end of its standard input. The
//! kernel closes that pipe however the parent ends, so no child outlives its parent, even after SIGKILL.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use rustix::process::{Pid, Signal, kill_process, setpriority_pgrp};
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::{sleep, timeout};

/// The environment variable that overrides the number of a node's worker threads.
pub const WORKER_THREADS_VARIABLE: &str = "RIVENHALL_WORKER_THREADS";

/// Short against a node's start time; 64 starting nodes cause about 2,500 requests a second.
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Time between SIGTERM and SIGKILL, the same as Docker's default.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// Log lines quoted in an error, since the log may be in a temporary directory.
const LOG_TAIL_LINE_COUNT: usize = 5;

#[derive(Debug, thiserror::Error)]
pub enum ProcessError {
    #[error("cannot open log file {path}")]
    OpenLog { path: PathBuf, source: io::Error },
    #[error("cannot start node binary {path}")]
    Spawn { path: PathBuf, source: io::Error },
    #[error("cannot signal or wait for the node process")]
    Control(#[from] io::Error),
    #[error("the node exited before it was ready ({status}); {log_path} ends with:\n{log_tail}")]
    Exited { status: ExitStatus, log_path: PathBuf, log_tail: String },
    #[error("the node is not ready after {timeout:?}; {log_path} ends with:\n{log_tail}")]
    NotReady { timeout: Duration, log_path: PathBuf, log_tail: String },
}

/// A running `rivenhall node run`. Dropping it kills the process.
#[derive(Debug)]
pub struct NodeProcess {
    child: Child,
    /// Held outside `child`, because `Child::wait` closes standard input.
    _stdin: Option<ChildStdin>,
    log_path: PathBuf,
    http_address: SocketAddr,
}

impl NodeProcess {
    /// Starts the `node run` of `command`'s program and appends its output to `log_path`. `http_address` is where the
    /// configuration makes the node serve `/readyz`, and `local_node_count` nodes share this machine.
    /// Must be called within a Tokio runtime.
    pub fn spawn(
        command: &mut Command,
        config_path: &Path,
        log_path: &Path,
        http_address: SocketAddr,
        local_node_count: usize,
    ) -> Result<Self, ProcessError> {
        let open_log = || {
            File::options()
                .create(true)
                .append(true)
                .open(log_path)
                .map_err(|source| ProcessError::OpenLog { path: log_path.to_owned(), source })
        };
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let cores_per_node = core_count as f64 / local_node_count as f64;
        let path = command.as_std().get_program().into();
        let mut child = command
            // Without a second core, more workers only wake each other.
            .envs((cores_per_node < 2.0).then_some((WORKER_THREADS_VARIABLE, "1")))
            // Huge pages double the memory that a lightly loaded node faults in.
            .envs((cores_per_node <= 0.25).then_some(("MIMALLOC_ALLOW_THP", "0")))
            .args(["node", "run", "--stop-on-stdin-close", "--config"])
            .arg(config_path)
            .stdin(Stdio::piped())
            .stdout(open_log()?)
            .stderr(open_log()?)
            // Ctrl-C then reaches only the parent. The kernel also sends SIGCONT to an orphaned process group, so
            // a paused node exits with its parent too.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()
            .map_err(|source| ProcessError::Spawn { path, source })?;
        Ok(Self { _stdin: child.stdin.take(), child, log_path: log_path.to_owned(), http_address })
    }

    /// The process ID, or `None` once the exit status has been collected.
    pub fn pid(&self) -> Option<u32> {
        self.child.id()
    }

    /// Waits until `/readyz` reports that the node accepts publishes. Fails at once if the process exits.
    pub async fn wait_until_ready(&mut self, ready_timeout: Duration) -> Result<(), ProcessError> {
        let log_path = self.log_path.clone();
        tokio::select! {
            biased;
            status = self.child.wait() => {
                Err(ProcessError::Exited { status: status?, log_tail: read_log_tail(&log_path), log_path })
            }
            result = timeout(ready_timeout, poll_readiness(self.http_address)) => result.map_err(|_| {
                ProcessError::NotReady { timeout: ready_timeout, log_tail: read_log_tail(&log_path), log_path }
            }),
        }
    }

    /// Waits for the process to exit. Cancellation safe.
    pub async fn wait(&mut self) -> Result<ExitStatus, ProcessError> {
        Ok(self.child.wait().await?)
    }

    /// The exit status, if the process has exited.
    pub fn try_wait(&mut self) -> Result<Option<ExitStatus>, ProcessError> {
        Ok(self.child.try_wait()?)
    }

    /// Sends SIGKILL and waits for the process to exit.
    pub async fn kill(&mut self) -> Result<ExitStatus, ProcessError> {
        self.send_signal(Signal::KILL)?;
        self.wait().await
    }

    /// Sends SIGTERM and waits for the process to exit; sends SIGKILL after 10 s.
    pub async fn stop(&mut self) -> Result<ExitStatus, ProcessError> {
        self.send_signal(Signal::TERM)?;
        self.resume()?;
        match timeout(STOP_TIMEOUT, self.wait()).await {
            Ok(status) => status,
            Err(_) => self.kill().await,
        }
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) -> Result<(), ProcessError> {
        self.send_signal(Signal::STOP)
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> Result<(), ProcessError> {
        self.send_signal(Signal::CONT)
    }

    /// Gives every thread of the node the lowest scheduling priority.
    pub fn lower_priority(&self) -> Result<(), ProcessError> {
        const MAX_NICE_VALUE: i32 = 19;
        self.call_with_pid(|pid| setpriority_pgrp(Some(pid), MAX_NICE_VALUE))
    }

    fn send_signal(&self, signal: Signal) -> Result<(), ProcessError> {
        self.call_with_pid(|pid| kill_process(pid, signal))
    }

    /// Does nothing once the exit status has been collected, because the ID may have been reused.
    fn call_with_pid(
        &self,
        call: impl FnOnce(Pid) -> rustix::io::Result<()>,
    ) -> Result<(), ProcessError> {
        if let Some(pid) = self.pid().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
            call(pid).map_err(io::Error::from)?;
        }
        Ok(())
    }
}

async fn poll_readiness(http_address: SocketAddr) {
    let client = Client::builder(TokioExecutor::new()).build_http::<String>();
    let url = format!("http://{http_address}/readyz");
    loop {
        let response =
            client.get(url.parse().expect("a socket address is a valid URL authority")).await;
        if response.is_ok_and(|response| response.status().is_success()) {
            return;
        }
        sleep(READINESS_POLL_INTERVAL).await;
    }
}

/// The last lines of a node's log, for an error message.
pub fn read_log_tail(log_path: &Path) -> String {
    let log = std::fs::read_to_string(log_path)
        .unwrap_or_else(|error| format!("(cannot read it: {error})"));
    let lines: Vec<&str> = log.lines().filter(|line| !line.contains(" TRACE ")).collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
}
