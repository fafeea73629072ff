//! CPU time and peak memory of a process, from `/proc`.

use anyhow::{Context, Result};
use procfs::{ProcResult, process::Process};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ResourceUsage {
    /// User and system time of all threads.
    pub cpu_seconds: f64,
    pub peak_rss_bytes: u64,
}

impl ResourceUsage {
    pub(crate) fn measure_process(pid: u32) -> Result<Self> {
        let read_usage = || -> ProcResult<Self> {
            let process = Process::new(pid.cast_signed())?;
            let stat = process.stat()?;
            Ok(Self {
                cpu_seconds: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
                peak_rss_bytes: process.status()?.vmhwm.unwrap_or(0) * 1024,
            })
        };
        read_usage().with_context(|| format!("cannot read the resource usage of process {pid}"))
    }

    /// Adds the CPU times and keeps the larger peak.
    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds + other.cpu_seconds,
            peak_rss_bytes: self.peak_rss_bytes.max(other.peak_rss_bytes),
        }
    }
}
