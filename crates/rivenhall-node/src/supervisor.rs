//! The lifetime of a node's tasks and threads: the first failure stops all of them.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::TaskTrackerToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::error::{NodeError, Result};

/// With the 5 s for the last receipts, this is below the 30 s after which service managers kill.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Default)]
pub(crate) struct Supervisor {
    tracker: TaskTracker,
    stop_token: CancellationToken,
    drain_tracker: TaskTracker,
    drain_token: CancellationToken,
    first_failure: Arc<Mutex<Option<NodeError>>>,
}

impl Supervisor {
    pub(crate) fn stop_token(&self) -> &CancellationToken {
        &self.stop_token
    }

    /// Returns a token that is cancelled when a graceful shutdown starts.
    pub(crate) fn create_drain_token(&self) -> CancellationToken {
        self.drain_token.child_token()
    }

    /// Makes [`Self::drain`] wait until the returned token is dropped.
    pub(crate) fn delay_drain(&self) -> TaskTrackerToken {
        self.drain_tracker.token()
    }

    pub(crate) async fn drain(&self) {
        self.drain_token.cancel();
        self.drain_tracker.close();
        self.drain_tracker.wait().await;
    }

    pub(crate) fn report_failure(&self, error: NodeError) {
        self.first_failure.lock().get_or_insert(error);
        self.stop_token.cancel();
    }

    /// Runs `service` until the node stops, and then drops it.
    pub(crate) fn spawn_service(
        &self,
        name: &'static str,
        service: impl Future<Output = ()> + Send + 'static,
    ) {
        self.spawn_until(name, &self.stop_token, service);
    }

    /// Runs `service` until `token` is cancelled, which must follow when the node stops.
    pub(crate) fn spawn_until(
        &self,
        name: &'static str,
        token: &CancellationToken,
        service: impl Future<Output = ()> + Send + 'static,
    ) {
        // With a child token, the tasks do not all lock one mutex on every poll.
        let service = token.child_token().run_until_cancelled_owned(service);
        let supervisor = self.clone();
        self.tracker.spawn(async move {
            if AssertUnwindSafe(service).catch_unwind().await.is_err() {
                supervisor.report_failure(NodeError::Panicked(name));
            }
        });
    }

    /// Runs `task` until its handle is dropped.
    pub(crate) fn spawn_child<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(self.tracker.spawn(task))
    }

    pub(crate) fn spawn_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        self.tracker.spawn_blocking(task)
    }

    pub(crate) fn spawn_thread(
        &self,
        name: &'static str,
        body: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let spawned =
            thread::Builder::new().name(name.to_owned()).spawn(self.supervise(name, body));
        spawned.map(drop).map_err(|error| NodeError::Thread { name, error })
    }

    /// Returns `body` for any thread to run. Its failure stops the node, and a shutdown waits for it.
    pub(crate) fn supervise<F: FnOnce() -> Result<()> + Send>(
        &self,
        name: &'static str,
        body: F,
    ) -> impl FnOnce() + Send + use<F> {
        let (supervisor, tracker_token) = (self.clone(), self.tracker.token());
        move || {
            let result = catch_unwind(AssertUnwindSafe(body));
            if let Err(error) = result.unwrap_or(Err(NodeError::Panicked(name))) {
                supervisor.report_failure(error);
            }
            drop(tracker_token);
        }
    }

    /// Starts a Tokio runtime with one thread and a blocking pool of its own. It outlives every
    /// other task and thread of the node, since those may use its timers and sockets.
    pub(crate) fn spawn_runtime(&self, name: &'static str) -> Result<Handle> {
        let to_error = |error| NodeError::Thread { name, error };
        let runtime = Builder::new_current_thread().thread_name(name).enable_all().build();
        let (runtime, supervisor) = (runtime.map_err(to_error)?, self.clone());
        let handle = runtime.handle().clone();
        let run = move || {
            runtime.block_on(supervisor.wait_until_stopped());
            runtime.shutdown_background();
        };
        thread::Builder::new().name(name.to_owned()).spawn(run).map_err(to_error)?;
        Ok(handle)
    }

    async fn wait_until_stopped(&self) {
        self.stop_token.cancelled().await;
        self.tracker.close();
        self.tracker.wait().await;
    }

    /// Returns the first failure, if any, once every task and thread has released its resources.
    /// A thread that hangs in I/O is abandoned, which is as safe as a crash.
    pub(crate) async fn shutdown(&self) -> Result<()> {
        self.stop_token.cancel();
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, self.wait_until_stopped()).await.is_err() {
            self.report_failure(NodeError::ShutdownTimeout(SHUTDOWN_TIMEOUT));
        }
        self.first_failure.lock().take().map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn shutdown_abandons_a_thread_that_hangs() {
        let (supervisor, (_sender, receiver)) = (Supervisor::default(), std::sync::mpsc::channel());
        supervisor.spawn_thread("log", move || receiver.recv().or(Ok(()))).unwrap();
        let shutdown = tokio::time::timeout(Duration::from_secs(24), supervisor.shutdown());
        assert!(matches!(shutdown.await.unwrap(), Err(NodeError::ShutdownTimeout(_))));
    }

    #[tokio::test]
    async fn panic_stops_the_other_services_and_is_reported() {
        let supervisor = Supervisor::default();
        supervisor.spawn_service("idle", std::future::pending());
        supervisor.spawn_service("broken", async { panic!("broken invariant") });
        supervisor.stop_token().cancelled().await;
        assert!(matches!(supervisor.shutdown().await, Err(NodeError::Panicked("broken"))));
    }
}
