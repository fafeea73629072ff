//! The `starve_cpu` fault. Like a contended hypervisor, real-time threads take every core away in
//! slices of a few milliseconds, whatever the priority of the work on it.

// The standard library and rustix cannot set a scheduling policy.
#![allow(unsafe_code)]

use std::{
    io, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::sync::oneshot;

use crate::{
    clock::Clock,
    scenario::{Fault, FaultAction},
};

/// The length of a slice, around the 4 ms for which a Linux hypervisor runs another guest.
const MIN_SLICE: Duration = Duration::from_millis(2);
const MAX_SLICE: Duration = Duration::from_millis(6);

/// Applies those of `faults` that name one of `own_nodes`.
pub(super) async fn run_faults(faults: &[Fault], own_nodes: &[usize], clock: Clock) -> Result<()> {
    let apply_fault = async |fault: &Fault| {
        if let FaultAction::StarveCpu { nodes, percent, duration } = &fault.action
            && nodes.iter().any(|node| own_nodes.contains(node))
        {
            clock.wait_until(fault.at).await;
            let deadline = (clock.get_origin() + fault.at + *duration).into_std();
            let result = starve_cores(*percent, deadline).await;
            result.context("starve_cpu needs real-time priority; run with CAP_SYS_NICE")?;
        }
        Ok(())
    };
    try_join_all(faults.iter().map(apply_fault)).await.map(drop)
}

/// Covers the cores that this thread may use. Cancelling it ends the threads.
pub async fn starve_cores(percent: u32, deadline: Instant) -> Result<()> {
    let (cores, mut results) = (sched_getaffinity(None)?, Vec::new());
    for core in (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)) {
        let (sender, result) = oneshot::channel();
        results.push(result);
        thread::Builder::new().name("starve-cpu".to_owned()).spawn(move || {
            let result = pin_with_real_time_priority(core);
            while result.is_ok() && Instant::now() < deadline && !sender.is_closed() {
                let (start, slice) = (Instant::now(), rand::random_range(MIN_SLICE..MAX_SLICE));
                // Without `spin_loop`, whose instruction lets a hypervisor deschedule the core.
                while start.elapsed() < slice {}
                thread::sleep(slice * (100 - percent) / percent);
            }
            sender.send(result)
        })?;
    }
    for result in results {
        result.await??;
    }
    Ok(())
}

fn pin_with_real_time_priority(core: usize) -> io::Result<()> {
    let mut cores = CpuSet::new();
    cores.set(core);
    sched_setaffinity(None, &cores)?;
    let parameters = libc::sched_param { sched_priority: 1 };
    // SAFETY: the call reads one `sched_param`, and affects only this thread.
    match unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
