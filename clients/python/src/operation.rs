//! Futures that Python code polls, on its own thread and in its own task.
//!
//! A result exists only inside the call that returns it. So a timeout, a signal or a cancellation
//! can only drop an unfinished future, and the Rust client's cancel safety carries over
//! (`journal/decisions/python-client.md`).

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyRuntimeError, PyTimeoutError};
use pyo3::prelude::*;
use rivenhall_client::InvalidInput;
use tokio_util::task::AbortOnDropHandle;

use crate::error::convert_error;
use crate::runtime::Runtime;

/// The longest delay between Ctrl-C and `KeyboardInterrupt`.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

type PollFunction = dyn FnMut(Python<'_>, &Waker) -> PyResult<Option<Py<PyAny>>> + Send;

/// The restartable future whose `wait` is running Python's signal handlers, and its thread. Only the
/// holder of the GIL locks it, so another `wait` finds it occupied only while Python code runs there.
static INTERRUPTED_FUTURE: Mutex<Option<(ThreadId, Box<PollFunction>)>> = Mutex::new(None);

#[pyclass(module = "rivenhall._native")]
pub(crate) struct Operation {
    /// `None` once it is cancelled. The mutex only makes the class `Sync`.
    poll_future: Mutex<Option<Box<PollFunction>>>,
    restart: Option<Box<dyn Fn() -> Self + Send + Sync>>,
}

impl Operation {
    /// `future` runs on the calling thread with the GIL, so it must be quick.
    pub(crate) fn new<T: for<'py> IntoPyObject<'py>>(
        runtime: Runtime,
        future: impl Future<Output = PyResult<T>> + Send + 'static,
    ) -> Self {
        let mut future = Box::pin(future);
        let poll_future = move |py: Python<'_>, waker: &Waker| {
            let guard = runtime.enter()?;
            let Poll::Ready(result) = future.as_mut().poll(&mut Context::from_waker(waker)) else {
                return Ok(None);
            };
            drop(guard);
            result?.into_py_any(py).map(Some)
        };
        Self { poll_future: Mutex::new(Some(Box::new(poll_future))), restart: None }
    }

    /// For a cancel-safe future that holds a lock while it waits. A signal handler may wait for the
    /// same lock, or for a thread that does, so the future is then dropped, and afterwards created again.
    pub(crate) fn new_restartable<T, F>(
        runtime: Runtime,
        create_future: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self
    where
        T: for<'py> IntoPyObject<'py>,
        F: Future<Output = PyResult<T>> + Send + 'static,
    {
        let restart = move || Self::new(runtime, create_future());
        Self { poll_future: restart().poll_future, restart: Some(Box::new(restart)) }
    }

    /// Runs `future` on the runtime's threads. A cancellation can discard its result.
    pub(crate) fn spawn<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        runtime: Runtime,
        future: impl Future<Output = PyResult<T>> + Send + 'static,
    ) -> Self {
        Self::new(runtime, async move {
            let result = AbortOnDropHandle::new(tokio::spawn(future)).await;
            result.map_err(|error| PyRuntimeError::new_err(error.to_string()))?
        })
    }

    fn run_signal_handlers(
        &self,
        py: Python<'_>,
        poll_future: Box<PollFunction>,
    ) -> PyResult<Box<PollFunction>> {
        let Some(restart) = &self.restart else { return py.check_signals().map(|()| poll_future) };
        let thread_id = thread::current().id();
        let interrupted = INTERRUPTED_FUTURE.lock().replace((thread_id, poll_future));
        drop(interrupted);
        let result = py.check_signals();
        let own = INTERRUPTED_FUTURE.lock().take_if(|(owner_id, _)| *owner_id == thread_id);
        result.and_then(|()| own.map_or_else(|| restart().take_future(), |(_, future)| Ok(future)))
    }

    fn take_future(&mut self) -> PyResult<Box<PollFunction>> {
        let poll_future = self.poll_future.get_mut().take();
        poll_future.ok_or_else(|| PyRuntimeError::new_err("the operation has ended"))
    }
}

#[pymethods]
impl Operation {
    /// Blocks without the GIL. Any exception cancels the operation.
    #[pyo3(signature = (timeout=None))]
    fn wait(&mut self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Py<PyAny>> {
        let timeout = parse_seconds("timeout", timeout, Duration::MAX)?;
        let mut poll_future = self.take_future()?;
        let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
        let start_time = Instant::now();
        loop {
            poll_future = self.run_signal_handlers(py, poll_future)?;
            if let Some(result) = poll_future(py, &waker)? {
                return Ok(result);
            }
            let Some(remaining) = timeout.checked_sub(start_time.elapsed()) else {
                return Err(PyTimeoutError::new_err(format!("timed out after {timeout:?}")));
            };
            py.detach(|| thread::park_timeout(remaining.min(SIGNAL_CHECK_INTERVAL)));
        }
    }

    /// Returns the result in a tuple. Otherwise `queue` receives `token` when to poll again.
    fn poll(
        &mut self,
        py: Python<'_>,
        queue: &WakeQueue,
        token: u64,
    ) -> PyResult<Option<(Py<PyAny>,)>> {
        let mut poll_future = self.take_future()?;
        let waker = Waker::from(Arc::new(QueueWaker { queue: queue.0.clone(), token }));
        let result = poll_future(py, &waker)?;
        *self.poll_future.get_mut() = result.is_none().then_some(poll_future);
        Ok(result.map(|result| (result,)))
    }

    fn cancel(&mut self) {
        *self.poll_future.get_mut() = None;
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// The operations that one event loop should poll. Its descriptor is readable while it has any.
#[pyclass(frozen, module = "rivenhall._native")]
pub(crate) struct WakeQueue(Arc<SharedQueue>);

struct SharedQueue {
    tokens: Mutex<Vec<u64>>,
    /// Holds one byte while `tokens` is not empty, so neither end ever blocks.
    reader: UnixStream,
    writer: UnixStream,
}

#[pymethods]
impl WakeQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self(Arc::new(SharedQueue { tokens: Mutex::default(), reader, writer })))
    }

    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    fn take_tokens(&self) -> PyResult<Vec<u64>> {
        let mut tokens = self.0.tokens.lock();
        if !tokens.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}

struct QueueWaker {
    queue: Arc<SharedQueue>,
    token: u64,
}

impl Wake for QueueWaker {
    fn wake(self: Arc<Self>) {
        let mut tokens = self.queue.tokens.lock();
        if tokens.is_empty() {
            (&self.queue.writer).write_all(&[0]).expect("the socket is empty and its peer is open");
        }
        tokens.push(self.token);
    }
}

/// `math.inf` means no timeout.
pub(crate) fn parse_seconds(
    parameter: &'static str,
    seconds: Option<f64>,
    default: Duration,
) -> PyResult<Duration> {
    match seconds {
        None => Ok(default),
        Some(seconds @ 0.0..) => Ok(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)),
        Some(seconds) => {
            Err(convert_error(InvalidInput::new(parameter, seconds, "expected 0 or more seconds")))
        }
    }
}
