//! The maintenance thread, which runs the store's background steps at the replica's request.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, UNIX_EPOCH};

use rivenhall_protocol::{MaintenanceReport, MaintenanceRequest};
use rivenhall_storage::Maintainer;

use crate::error::Result;

/// Longer than the replica's idle interval, so a request is this late only if the log is stalled.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The engine's side of the thread, which ends once this is dropped. The replica has at most one
/// request outstanding.
pub(crate) struct Maintenance {
    requests: mpsc::Sender<Box<MaintenanceRequest>>,
    pub(super) reports: tokio::sync::mpsc::Receiver<MaintenanceReport>,
}

pub(crate) struct MaintenanceThread {
    maintainer: Maintainer,
    requests: mpsc::Receiver<Box<MaintenanceRequest>>,
    reports: tokio::sync::mpsc::Sender<MaintenanceReport>,
}

impl Maintenance {
    pub(crate) fn new(maintainer: Maintainer) -> (Self, MaintenanceThread) {
        let (request_sender, requests) = mpsc::channel();
        let (reports, report_receiver) = tokio::sync::mpsc::channel(1);
        let maintenance = Self { requests: request_sender, reports: report_receiver };
        (maintenance, MaintenanceThread { maintainer, requests, reports })
    }

    pub(super) fn submit_request(&self, request: Box<MaintenanceRequest>) {
        // If the thread has failed, the supervisor is about to stop the engine.
        let _ = self.requests.send(request);
    }
}

impl MaintenanceThread {
    /// Blocks until the engine has stopped or the store has failed.
    pub(crate) fn run(mut self) -> Result<()> {
        let mut last_request = None;
        loop {
            match self.requests.recv_timeout(REQUEST_TIMEOUT) {
                Ok(request) => {
                    let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
                    let report = self.maintainer.run_step(&request, unix_ms)?;
                    last_request = Some(MaintenanceRequest { checkpoint: None, ..*request });
                    // The engine may have stopped.
                    let _ = self.reports.blocking_send(report);
                }
                Err(RecvTimeoutError::Timeout) => {
                    if let Some(request) = &last_request {
                        self.maintainer.free_space(request)?;
                    }
                }
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }
}
