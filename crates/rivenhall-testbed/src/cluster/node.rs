//! One node across its processes: applies its faults, detects unscheduled exits, and records its
//! downtime and resource usage.

use std::{convert::Infallible, net::SocketAddr, ops::Range, path::PathBuf, time::Duration};

use anyhow::{Result, anyhow};
use rivenhall_node::process::{NodeProcess, read_log_tail};

use super::ResourceUsage;
use crate::{
    clock::Clock,
    scenario::{Fault, FaultAction},
};

/// Generous, since 64 nodes that share 2 cores need about 2,000 TLS handshakes to start.
const START_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct NodeCommand {
    pub binary_path: PathBuf,
    pub config_path: PathBuf,
    pub log_path: PathBuf,
    pub http_address: SocketAddr,
}

impl NodeCommand {
    fn spawn_process(&self) -> Result<NodeProcess> {
        let Self { binary_path, config_path, log_path, http_address } = self;
        let process = NodeProcess::spawn(binary_path, config_path, log_path, *http_address)?;
        // This process is the network and the clients, which real nodes could not starve.
        process.lower_priority()?;
        Ok(process)
    }
}

#[derive(Debug, Default)]
pub(crate) struct NodeSummary {
    /// Of all of the node's processes, including the killed ones.
    pub usage: ResourceUsage,
    /// From a kill until `/readyz` succeeds again, and from a pause until the resume.
    pub downtimes: Vec<Range<Duration>>,
}

pub(super) struct SupervisedNode {
    command: NodeCommand,
    process: NodeProcess,
    /// Whether the process was restarted and has not been ready yet.
    is_starting: bool,
    down_since: Option<Duration>,
    summary: NodeSummary,
}

impl SupervisedNode {
    pub(super) fn spawn(command: NodeCommand) -> Result<Self> {
        let process = command.spawn_process()?;
        let summary = NodeSummary::default();
        Ok(Self { command, process, is_starting: false, down_since: None, summary })
    }

    pub(super) async fn wait_until_ready(&mut self) -> Result<()> {
        Ok(self.process.wait_until_ready(START_TIMEOUT).await?)
    }

    /// Applies the faults that name node `index`, and keeps supervising after the last.
    pub(super) async fn run_faults(
        &mut self,
        index: usize,
        faults: &[Fault],
        clock: Clock,
    ) -> Result<Infallible> {
        for fault in faults {
            tokio::select! {
                error = self.supervise_process(clock) => return error,
                () = clock.wait_until(fault.at) => {}
            }
            match &fault.action {
                FaultAction::Kill { nodes } if nodes.contains(&index) => {
                    self.down_since.get_or_insert(clock.now());
                    self.kill_process().await?;
                }
                FaultAction::Restart { nodes } if nodes.contains(&index) => {
                    self.process = self.command.spawn_process()?;
                    self.is_starting = true;
                }
                FaultAction::Pause { nodes } if nodes.contains(&index) => {
                    self.down_since.get_or_insert(clock.now());
                    self.process.pause()?;
                }
                FaultAction::Resume { nodes } if nodes.contains(&index) => {
                    self.process.resume()?;
                    if !self.is_starting {
                        self.end_downtime(clock.now());
                    }
                }
                _ => {}
            }
        }
        self.supervise_process(clock).await
    }

    pub(super) async fn stop(mut self, clock: Clock) -> Result<NodeSummary> {
        self.kill_process().await?;
        self.end_downtime(clock.now());
        Ok(self.summary)
    }

    /// Fails when the process exits by itself. Cancellation safe.
    async fn supervise_process(&mut self, clock: Clock) -> Result<Infallible> {
        if self.process.pid().is_none() {
            return std::future::pending().await;
        }
        if self.is_starting {
            // Other faults may keep the node without a quorum; the drain timeout bounds the run.
            self.process.wait_until_ready(Duration::MAX).await?;
            self.is_starting = false;
            self.end_downtime(clock.now());
        }
        let status = self.process.wait().await?;
        Err(self.create_exit_error(status))
    }

    async fn kill_process(&mut self) -> Result<()> {
        let Some(pid) = self.process.pid() else { return Ok(()) };
        if let Some(status) = self.process.try_wait()? {
            return Err(self.create_exit_error(status));
        }
        self.summary.usage = self.summary.usage.merge(ResourceUsage::measure_process(pid)?);
        self.process.kill().await?;
        Ok(())
    }

    fn end_downtime(&mut self, now: Duration) {
        self.summary.downtimes.extend(self.down_since.take().map(|start| start..now));
    }

    fn create_exit_error(&self, status: std::process::ExitStatus) -> anyhow::Error {
        let log_tail = read_log_tail(&self.command.log_path);
        anyhow!("the process exited unexpectedly ({status}); its log ends with:\n{log_tail}")
    }
}
