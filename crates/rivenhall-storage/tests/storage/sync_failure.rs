//! Fault injection for the sync system calls. The tests of the binary include this file too.

use std::thread;

use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

/// Runs `task` on a new thread, in which `fsync` and `fdatasync` return `EIO`. A process that it
/// starts inherits the fault.
pub(crate) fn run_with_failing_syncs<T: Send>(task: impl FnOnce() -> T + Send) -> T {
    let filter = SeccompFilter::new(
        [libc::SYS_fsync, libc::SYS_fdatasync].map(|number| (number, Vec::new())).into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::EIO as u32),
        std::env::consts::ARCH.try_into().unwrap(),
    );
    let run_task = || {
        seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
        task()
    };
    thread::scope(|scope| scope.spawn(run_task).join().unwrap())
}
