//! Fault injection for the sync system calls. The tests of the binary include this file too.

use std::collections::BTreeMap;
use std::thread;

use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, SeccompRule};

/// Runs `task` on a new thread, in which `fsync` and `fdatasync` return `EIO`. A process that it
/// starts inherits the fault.
pub(crate) fn run_with_failing_syncs<T: Send>(task: impl FnOnce() -> T + Send) -> T {
    run_with_failing_calls(&[libc::SYS_fsync, libc::SYS_fdatasync], task)
}

/// Like [`run_with_failing_syncs`], for the system calls with `numbers`.
pub(crate) fn run_with_failing_calls<T: Send>(
    numbers: &[i64],
    task: impl FnOnce() -> T + Send,
) -> T {
    run_with_failing_rules(numbers.iter().map(|&number| (number, Vec::new())).collect(), task)
}

/// Like [`run_with_failing_calls`], for the calls whose arguments match `rules`.
pub(crate) fn run_with_failing_rules<T: Send>(
    rules: BTreeMap<i64, Vec<SeccompRule>>,
    task: impl FnOnce() -> T + Send,
) -> T {
    let filter = SeccompFilter::new(
        rules,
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
