//! One node across its processes: applies its faults and detects unscheduled exits.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use rivenhall_node::process::{NodeProcess, read_log_tail};
use tokio::{runtime::Handle, task::spawn_blocking, time::sleep};

use super::{
    launch::NodeCommand,
    monitor::{NodeMonitor, NodeRecord},
    usage::has_running_thread,
};
use crate::{
    clock::Clock,
    disk::{DiskEmulator, remove_files, replace_files},
    scenario::{FaultAction, Scenario},
};

pub(super) struct SupervisedNode {
    pub index: usize,
    pub command: NodeCommand,
    pub monitor: Arc<Mutex<NodeMonitor>>,
    /// Only if the node's faults need it, because it slows down every write.
    disk: Option<Arc<DiskEmulator>>,
    process: NodeProcess,
    /// Whether the process has not been ready yet.
    is_starting: bool,
}

impl SupervisedNode {
    pub(super) fn spawn(
        command: NodeCommand,
        scenario: &Scenario,
        mut record: NodeRecord,
    ) -> Result<Self> {
        let (index, storage) = (command.config.node_id.index(), &command.config.storage);
        let mut disk = None;
        if scenario.iter_node_faults(index).any(|fault| fault.action.needs_disk_emulator()) {
            disk = Some(DiskEmulator::new(&storage.data_directory)?);
        }
        let process = spawn_process(&command, disk.as_ref())?;
        record.disk_budget_bytes = storage.disk_budget.map_or(u64::MAX, |budget| budget.0);
        let monitor = Arc::new(Mutex::new(NodeMonitor::new(record, process.pid())));
        Ok(Self { index, command, monitor, disk, process, is_starting: true })
    }

    pub(super) async fn wait_until_ready(&mut self, timeout: Duration) -> Result<()> {
        self.process.wait_until_ready(timeout).await?;
        self.is_starting = false;
        Ok(())
    }

    /// Applies the node's faults from `start_time` on, and keeps supervising after the last.
    pub(super) async fn run_faults(
        &mut self,
        scenario: &Scenario,
        clock: Clock,
        start_time: Duration,
    ) -> Result<Infallible> {
        self.record_return(start_time);
        for fault in scenario.iter_node_faults(self.index).filter(|fault| fault.at >= start_time) {
            tokio::select! {
                error = self.supervise_process(clock) => return error,
                () = clock.wait_until(fault.at) => {}
            }
            let result = self.apply_fault(&fault.action, clock).await;
            result.with_context(|| format!("cannot apply the fault at {:?}", fault.at))?;
        }
        self.supervise_process(clock).await
    }

    pub(super) async fn kill_process(&mut self) -> Result<()> {
        if self.process.pid().is_some() {
            if let Some(status) = self.process.try_wait()? {
                return Err(self.create_exit_error(status));
            }
            self.monitor.lock().set_process(None);
            self.process.kill().await?;
        }
        Ok(())
    }

    async fn apply_fault(&mut self, action: &FaultAction, clock: Clock) -> Result<()> {
        let data = self.command.config.storage.data_directory.clone();
        let backup = self.command.config_path.with_file_name("backup");
        match action {
            FaultAction::Kill { .. } => self.crash_process(clock).await?,
            FaultAction::Restart { .. } => {
                self.kill_process().await?;
                self.process = spawn_process(&self.command, self.disk.as_ref())?;
                self.monitor.lock().set_process(self.process.pid());
                self.is_starting = true;
                self.record_return(clock.now());
            }
            FaultAction::Pause { .. } => {
                self.monitor.lock().record.start_downtime(clock.now());
                self.process.pause()?;
            }
            FaultAction::Resume { .. } => {
                self.process.resume()?;
                self.record_return(clock.now());
            }
            FaultAction::PowerLoss { .. } => {
                self.crash_process(clock).await?;
                let disk = self.get_disk().clone();
                spawn_blocking(move || disk.discard_unsynced_changes()).await??;
            }
            FaultAction::SlowDisk { sync_delay, .. } => self.get_disk().set_sync_delay(*sync_delay),
            FaultAction::EmptyDisk { .. } => {
                self.replace_disk(clock, move || remove_files(&data)).await?
            }
            FaultAction::OldDisk { .. } => {
                self.replace_disk(clock, move || replace_files(&backup, &data)).await?;
            }
            FaultAction::BackupDisk { .. } => {
                // The pause makes the copy consistent, like a snapshot of the volume.
                self.monitor.lock().record.start_downtime(clock.now());
                self.process.pause()?;
                while self.process.pid().map_or(Ok(false), has_running_thread)? {
                    sleep(Duration::from_millis(1)).await;
                }
                spawn_blocking(move || replace_files(&data, &backup)).await??;
                self.process.resume()?;
                self.record_return(clock.now());
            }
            FaultAction::ExternalOutage { .. }
            | FaultAction::StarveCpu { .. }
            | FaultAction::Partition { .. }
            | FaultAction::ChangeCommittee { .. }
            | FaultAction::Heal {} => {}
        }
        Ok(())
    }

    async fn crash_process(&mut self, clock: Clock) -> Result<()> {
        self.monitor.lock().record.start_downtime(clock.now());
        self.kill_process().await
    }

    async fn replace_disk(
        &mut self,
        clock: Clock,
        write_files: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        self.crash_process(clock).await?;
        spawn_blocking(write_files).await??;
        Ok(self.disk.as_deref().map_or(Ok(()), DiskEmulator::reset_undo_log)?)
    }

    fn get_disk(&self) -> &Arc<DiskEmulator> {
        self.disk.as_ref().expect("a node with this fault has an emulator")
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
            if let Some(downtime) = self.monitor.lock().record.get_open_downtime() {
                downtime.end = Some(clock.now());
            }
        }
        let status = self.process.wait().await?;
        Err(self.create_exit_error(status))
    }

    fn record_return(&self, now: Duration) {
        if let Some(downtime) = self.monitor.lock().record.get_open_downtime() {
            downtime.return_time = now;
            downtime.end = (!self.is_starting).then_some(now);
        }
    }

    fn create_exit_error(&self, status: std::process::ExitStatus) -> anyhow::Error {
        let log_tail = read_log_tail(&self.command.log_path);
        anyhow!("the process exited unexpectedly ({status}); its log ends with:\n{log_tail}")
    }
}

fn spawn_process(command: &NodeCommand, disk: Option<&Arc<DiskEmulator>>) -> Result<NodeProcess> {
    let Some(disk) = disk else { return command.spawn_process() };
    let runtime = Handle::current();
    let result = disk.track_process(|| {
        let _context = runtime.enter();
        command.spawn_process()
    });
    result.context("power_loss and slow_disk need seccomp user notifications (Linux 5.8)")?
}
