//! The Tokio runtime of this process. Its threads never take the GIL, so they make progress while
//! Python code runs, and cannot deadlock with the interpreter's shutdown.

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, EnterGuard};

/// A producer or a subscriber keeps two tasks busy: its own, and that of its connection.
const WORKER_THREAD_COUNT: usize = 2;

#[derive(Clone, Copy)]
pub(crate) struct Runtime {
    tokio: &'static tokio::runtime::Runtime,
    process_id: u32,
}

impl Runtime {
    /// A forked process has none of its parent's threads, so it starts a runtime of its own.
    pub(crate) fn get_or_start() -> PyResult<Self> {
        static CURRENT: Mutex<Option<Runtime>> = Mutex::new(None);
        let (mut current, process_id) = (CURRENT.lock(), std::process::id());
        if let Some(runtime) = current.filter(|runtime| runtime.process_id == process_id) {
            return Ok(runtime);
        }
        let tokio = Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            .thread_name("rivenhall")
            .enable_all()
            .build()?;
        Ok(*current.insert(Self { tokio: Box::leak(Box::new(tokio)), process_id }))
    }

    /// Whether this process is a fork of the one that started the runtime. The runtime's threads may
    /// have held any lock at the fork, so nothing that they share may be used or dropped.
    pub(crate) fn is_inherited(self) -> bool {
        self.process_id != std::process::id()
    }

    /// Keeps a forked process from dropping the state behind a reference-counted `handle`.
    pub(crate) fn leak_if_inherited(self, handle: &impl Clone) {
        if self.is_inherited() {
            std::mem::forget(handle.clone());
        }
    }

    /// Lets the calling thread spawn tasks and timers. They would never run in a forked process.
    pub(crate) fn enter(self) -> PyResult<EnterGuard<'static>> {
        if self.is_inherited() {
            return Err(PyRuntimeError::new_err(format!(
                "the client belongs to process {}; call connect() again after a fork",
                self.process_id
            )));
        }
        Ok(self.tokio.enter())
    }
}
