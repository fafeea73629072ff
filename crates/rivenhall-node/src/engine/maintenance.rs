//! The maintenance threads, which run the store's steps at the replica's request.
//!
//! Steps have a lower priority than live work until maintenance falls behind. A thread may not raise
//! its priority again, so there is one for each case.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::Mutex;
use rivenhall_protocol::{MaintenanceReport, MaintenanceRequest};
use rivenhall_storage::{Maintainer, StorageError};

use crate::error::Result;

/// Longer than the replica's idle interval, so a request is this late only if the log is stalled.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Gives the background thread a third of a live thread's share of a busy core. A step takes locks
/// that commits need, so it must not starve.
const NICE_INCREMENT: i32 = 5;

/// The engine's side of the threads, which end once this is dropped. The replica has at most one
/// request outstanding.
pub(crate) struct Maintenance {
    urgent_requests: mpsc::Sender<Box<MaintenanceRequest>>,
    background_requests: mpsc::Sender<Box<MaintenanceRequest>>,
    is_urgent: Arc<AtomicBool>,
    pub(super) reports: tokio::sync::mpsc::Receiver<MaintenanceReport>,
}

pub(crate) struct MaintenanceThread {
    state: Arc<Mutex<State>>,
    is_urgent: Arc<AtomicBool>,
    requests: mpsc::Receiver<Box<MaintenanceRequest>>,
    reports: tokio::sync::mpsc::Sender<MaintenanceReport>,
}

struct State {
    maintainer: Maintainer,
    /// With the end of its step.
    last_request: Option<(Instant, MaintenanceRequest)>,
}

impl Maintenance {
    /// Also returns the thread for urgent steps and the background thread.
    pub(crate) fn new(maintainer: Maintainer) -> (Self, [MaintenanceThread; 2]) {
        let state = Arc::new(Mutex::new(State { maintainer, last_request: None }));
        let is_urgent = Arc::<AtomicBool>::default();
        let (report_sender, reports) = tokio::sync::mpsc::channel(1);
        let [(urgent_requests, urgent), (background_requests, background)] = [(); 2].map(|()| {
            let (sender, requests) = mpsc::channel();
            let (state, is_urgent, reports) =
                (state.clone(), is_urgent.clone(), report_sender.clone());
            (sender, MaintenanceThread { state, is_urgent, requests, reports })
        });
        (Self { urgent_requests, background_requests, is_urgent, reports }, [urgent, background])
    }

    pub(super) fn submit_request(&self, request: Box<MaintenanceRequest>) {
        let is_urgent = self.is_urgent.load(Ordering::Relaxed);
        let requests = if is_urgent { &self.urgent_requests } else { &self.background_requests };
        // If the thread has failed, the supervisor is about to stop the engine.
        let _ = requests.send(request);
    }
}

impl MaintenanceThread {
    /// Blocks until the engine has stopped or the store has failed.
    pub(crate) fn run(self) -> Result<()> {
        loop {
            match self.requests.recv_timeout(REQUEST_TIMEOUT) {
                Ok(request) => self.run_step(*request)?,
                Err(RecvTimeoutError::Timeout) => {
                    let State { maintainer, last_request } = &mut *self.state.lock();
                    if let Some((finished_at, request)) = last_request
                        && finished_at.elapsed() >= REQUEST_TIMEOUT
                    {
                        match maintainer.free_space(request) {
                            Err(StorageError::Cancelled) => return Ok(()),
                            result => result?,
                        }
                    }
                }
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    /// Like [`Self::run`], at a lower priority than live work.
    pub(crate) fn run_in_background(self) -> Result<()> {
        // On Linux, this affects only the calling thread.
        if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
            tracing::warn!(%error, "cannot lower the priority of background maintenance");
        }
        self.requests.iter().try_for_each(|request| self.run_step(*request))
    }

    fn run_step(&self, request: MaintenanceRequest) -> Result<()> {
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let mut state = self.state.lock();
        // After a failed step, the other thread must not continue with the store.
        state.last_request = None;
        let report = match state.maintainer.run_step(&request, unix_ms) {
            // The engine has stopped, so no request follows.
            Err(StorageError::Cancelled) => return Ok(()),
            result => result?,
        };
        state.last_request =
            Some((Instant::now(), MaintenanceRequest { checkpoint: None, ..request }));
        drop(state);
        self.is_urgent.store(report.disk.is_maintenance_urgent(), Ordering::Relaxed);
        // The engine may have stopped.
        let _ = self.reports.blocking_send(report);
        Ok(())
    }
}
