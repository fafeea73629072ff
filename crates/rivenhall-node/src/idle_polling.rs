//! `poll_idle_cores`: keeps the cores of a virtual machine from halting while its node is overloaded.
//!
//! A contended host takes milliseconds to run a halted core again, which the guest counts as steal. So
//! one thread per core spins at idle priority, and any other thread preempts it at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use rivenhall_protocol::NodeLoad;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::engine::EngineHandle;
use crate::error::{NodeError, Result};
use crate::supervisor::Supervisor;

const THREAD_NAME: &str = "idle-polling";
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The threads take no lock, because one at idle priority could hold it for long.
#[derive(Default)]
struct Flags {
    is_polling: AtomicBool,
    is_stopped: AtomicBool,
}

/// Ends the threads when it is dropped.
struct IdlePoller(Arc<Flags>);

impl IdlePoller {
    fn start() -> io::Result<Self> {
        let (poller, cores) = (Self(Arc::default()), sched_getaffinity(None)?);
        for core in (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)) {
            let flags = poller.0.clone();
            thread::Builder::new().name(THREAD_NAME.into()).spawn(move || {
                if let Err(error) = poll_core(core, &flags) {
                    tracing::warn!(%error, core, "poll_idle_cores cannot give a thread idle priority");
                }
            })?;
        }
        Ok(poller)
    }

    fn set_polling(&self, is_polling: bool) {
        self.0.is_polling.store(is_polling, Ordering::Relaxed);
    }
}

impl Drop for IdlePoller {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::Relaxed);
    }
}

pub(crate) fn start_idle_polling(engine: EngineHandle, supervisor: &Supervisor) -> Result<()> {
    let poller =
        IdlePoller::start().map_err(|error| NodeError::Thread { name: THREAD_NAME, error })?;
    supervisor.spawn_service(THREAD_NAME, async move {
        loop {
            // If the engine has stopped, the supervisor is about to stop this task.
            let status = engine.get_dissemination_status().await;
            poller.set_polling(status.is_ok_and(|status| status.load != NodeLoad::Normal));
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    });
    Ok(())
}

#[expect(unsafe_code, reason = "neither std nor rustix sets a scheduling policy")]
fn poll_core(core: usize, flags: &Flags) -> io::Result<()> {
    let mut cores = CpuSet::new();
    cores.set(core);
    sched_setaffinity(None, &cores)?;
    // SAFETY: the struct has only integers. The call reads it, and affects only this thread.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // Without `spin_loop`, whose instruction lets a hypervisor deschedule the core.
    while !flags.is_stopped.load(Ordering::Relaxed) {
        if !flags.is_polling.load(Ordering::Relaxed) {
            thread::sleep(CHECK_INTERVAL);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The state and the scheduling policy of each polling thread.
    fn list_threads() -> Vec<(String, i32)> {
        let read_thread = |entry: io::Result<std::fs::DirEntry>| {
            let stat = std::fs::read_to_string(entry.ok()?.path().join("stat")).ok()?;
            let fields =
                Vec::from_iter(stat.split_once(&format!("({THREAD_NAME}) "))?.1.split(' '));
            Some((fields[0].to_owned(), fields[38].parse().ok()?))
        };
        std::fs::read_dir("/proc/self/task").unwrap().filter_map(read_thread).collect()
    }

    #[test]
    fn each_core_has_a_thread_at_idle_priority_that_runs_only_on_request() {
        let wait_for_threads = |state: &str, count| {
            while list_threads() != vec![(state.to_owned(), libc::SCHED_IDLE); count] {
                thread::sleep(Duration::from_millis(10));
            }
        };
        let mut cores = CpuSet::new();
        cores.set(rustix::thread::sched_getcpu());
        sched_setaffinity(None, &cores).unwrap();
        let poller = IdlePoller::start().unwrap();
        for (is_polling, state) in [(false, "S"), (true, "R"), (false, "S")] {
            poller.set_polling(is_polling);
            wait_for_threads(state, 1);
        }
        drop(poller);
        wait_for_threads("", 0);
    }
}
