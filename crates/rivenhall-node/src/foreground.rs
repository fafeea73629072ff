//! A node as the main job of a process: resource limits, and the events that stop it.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::config::NodeConfig;
use crate::error::{NodeError, Result};
use crate::file_versions::FILE_POLL_INTERVAL;
use crate::node::Node;

/// Refused files are tried again after this many polls, because a certificate from an issuer whose
/// clock is ahead becomes valid without a change.
const RETRY_POLL_COUNT: u64 = 10;

/// Runs the node that `start` yields until it fails or the process is asked to stop.
/// SIGHUP reloads `config_path`. Changed certificates and client lists need no signal.
pub async fn run_until_stopped(
    start: impl Future<Output = Result<Node>>,
    config_path: &Path,
    stop_on_stdin_close: bool,
) -> Result<()> {
    raise_open_file_limit();
    let stop_signal = register_stop_signals()?;
    let hangups = signal(SignalKind::hangup()).map_err(NodeError::Signal)?;
    let mut stop_request = pin!(async {
        tokio::select! {
            () = stop_signal => "received SIGINT or SIGTERM",
            () = wait_for_stdin_close(), if stop_on_stdin_close => "standard input is closed",
        }
    });
    let node = tokio::select! {
        node = start => node?,
        // Recovery tolerates a crash at any point, so it can be abandoned.
        _ = &mut stop_request => return Ok(()),
    };
    tokio::select! {
        () = node.wait() => {}
        () = reload_at_changes(&node, config_path, hangups) => {}
        reason = stop_request => {
            tracing::info!(reason, "stopping");
            node.drain().await;
        }
    }
    node.shutdown().await
}

/// Installs the handlers at once, and returns a future that completes at SIGINT or SIGTERM.
pub fn register_stop_signals() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt()).map_err(NodeError::Signal)?;
    let mut terminate = signal(SignalKind::terminate()).map_err(NodeError::Signal)?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// One loop does both kinds of reload, so that an older configuration never overtakes a newer one.
async fn reload_at_changes(node: &Node, config_path: &Path, mut hangups: Signal) {
    let (mut previous_versions, mut stable_poll_count) = (None, 0);
    loop {
        if tokio::time::timeout(FILE_POLL_INTERVAL, hangups.recv()).await.is_ok() {
            log_reload(reload_file(node, config_path.to_owned()).await);
            continue;
        }
        let versions = node.reloader.find_changed_files().await;
        stable_poll_count = if versions == previous_versions { stable_poll_count + 1 } else { 0 };
        // Files that have changed since the last poll may still be being written.
        if let Some(versions) =
            versions.as_ref().filter(|_| stable_poll_count % RETRY_POLL_COUNT == 1)
        {
            let result = node.reloader.reload_files(versions).await;
            if result.is_ok() || stable_poll_count == 1 {
                log_reload(result);
            }
        }
        previous_versions = versions;
    }
}

fn log_reload(result: Result<BTreeSet<String>>) {
    match result {
        Ok(keys) if keys.is_empty() => tracing::info!("reloaded the configuration"),
        Ok(keys) => tracing::warn!(?keys, "reloaded the configuration; these need a restart"),
        Err(error) => tracing::error!("keeping the previous configuration: {error}"),
    }
}

async fn reload_file(node: &Node, config_path: PathBuf) -> Result<BTreeSet<String>> {
    // A stalled file system must not block the thread that handles SIGTERM.
    let config = tokio::task::spawn_blocking(|| NodeConfig::load(config_path));
    node.reload_config(config.await.map_err(|_| NodeError::Panicked("reload"))??).await
}

/// The usual soft limit of 1,024 allows only about 300 client connections.
fn raise_open_file_limit() {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, current, "cannot raise the open-file limit; set it with ulimit -n");
    }
}

async fn wait_for_stdin_close() {
    let (sender, closed) = tokio::sync::oneshot::channel();
    // Not on the blocking pool, whose shutdown would wait for this read. A read error also means
    // that the parent is gone.
    std::thread::spawn(move || sender.send(io::copy(&mut io::stdin(), &mut io::sink())));
    let _ = closed.await;
}
