//! The signals that stop a long-running command.

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};

/// Installs the handlers at once, and returns a future that completes at SIGINT or SIGTERM.
pub(crate) fn register_stop_signals() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
