//! The state and resource usage of a process and of the machine, from `/proc`.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result};
use procfs::{
    CurrentSI, KernelStats, ProcResult,
    process::{Process, Task},
};
use serde::{Deserialize, Serialize};

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Between readings of a node's counters and of a subscriber's cursor.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ProcessUsage {
    /// User and system time of all threads.
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub open_file_count: u64,
}

impl ProcessUsage {
    pub(crate) fn measure_process(pid: u32) -> Result<Self> {
        let read_usage = || -> ProcResult<Self> {
            let process = Process::new(pid.cast_signed())?;
            let (stat, status) = (process.stat()?, process.status()?);
            Ok(Self {
                cpu_seconds: convert_ticks(stat.utime + stat.stime),
                rss_bytes: status.vmrss.unwrap_or(0) * 1024,
                peak_rss_bytes: status.vmhwm.unwrap_or(0) * 1024,
                open_file_count: process.fd_count()? as u64,
            })
        };
        read_usage().with_context(|| format!("cannot read the resource usage of process {pid}"))
    }
}

/// Since the thread started.
#[derive(Clone, Debug, Default)]
pub(super) struct ThreadUsage {
    pub name: String,
    pub cpu_seconds: f64,
    /// Time in which the thread could have run, but had no core.
    pub runnable_seconds: f64,
}

/// By thread ID. It omits the threads that end meanwhile, and all of them if the process has.
pub(super) fn measure_threads(pid: u32) -> BTreeMap<i32, ThreadUsage> {
    let threads = Process::new(pid.cast_signed()).and_then(|process| process.tasks());
    let measure_thread = |thread: ProcResult<Task>| {
        let thread = thread.ok()?;
        let times = thread.schedstat().ok()?;
        let usage = ThreadUsage {
            name: thread.stat().ok()?.comm,
            cpu_seconds: times.sum_exec_runtime as f64 / 1e9,
            runnable_seconds: times.run_delay as f64 / 1e9,
        };
        Some((thread.tid, usage))
    };
    threads.into_iter().flatten().filter_map(measure_thread).collect()
}

/// The times of all cores since the machine started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MachineUsage {
    pub cpu_seconds: f64,
    /// Part of `cpu_seconds`.
    pub interrupt_seconds: f64,
    pub disk_wait_seconds: f64,
    pub idle_seconds: f64,
    /// Time in which a core had work, but the hypervisor ran something else.
    pub steal_seconds: f64,
}

impl MachineUsage {
    pub(crate) fn measure_machine() -> Result<Self> {
        let time = KernelStats::current().context("cannot read /proc/stat")?.total;
        let interrupt_ticks = time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
        Ok(Self {
            cpu_seconds: convert_ticks(time.user + time.nice + time.system + interrupt_ticks),
            interrupt_seconds: convert_ticks(interrupt_ticks),
            disk_wait_seconds: convert_ticks(time.iowait.unwrap_or(0)),
            idle_seconds: convert_ticks(time.idle),
            steal_seconds: convert_ticks(time.steal.unwrap_or(0)),
        })
    }
}

/// A thread obeys SIGSTOP only after its current disk operation.
pub(super) fn has_running_thread(pid: u32) -> Result<bool> {
    let threads = Process::new(pid.cast_signed())?.tasks()?.flatten();
    Ok(threads.flat_map(|thread| thread.stat()).any(|stat| !matches!(stat.state, 'T' | 'Z')))
}

fn convert_ticks(tick_count: u64) -> f64 {
    tick_count as f64 / procfs::ticks_per_second() as f64
}
