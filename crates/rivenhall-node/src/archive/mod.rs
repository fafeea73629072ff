//! G3: connects the store's archiver to an object store, and runs it.

mod backend;
mod config;
mod environment;
mod transfers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use rivenhall_protocol::{DurableState, SigningKey};
use rivenhall_storage::{ArchiveContext, Archiver, StoreReader};

use self::backend::ObjectStoreBackend;
pub use self::config::ArchiveConfig;
use crate::config::NodeConfig;
use crate::error::{NodeError, Result};
use crate::log_limiter::LogLimiter;
use crate::supervisor::Supervisor;

/// An idle step sends no request. At 100 MB/s, the log grows by 2 MB meanwhile.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Call it before `store` serves any reader.
pub(crate) fn start_archiver(
    config: &ArchiveConfig,
    node_config: &NodeConfig,
    (state, signing_key): (&DurableState, &SigningKey),
    store: &StoreReader,
    supervisor: &Supervisor,
) -> Result<()> {
    let committee_path = &node_config.committee;
    let committee_file = std::fs::read(committee_path)
        .map_err(|error| NodeError::from_io("read", committee_path, error))?;
    let backend = ObjectStoreBackend::new(
        config.build_store()?,
        config.get_directory(),
        // A call to a stalled directory keeps a thread of this runtime's pool beyond its timeout.
        supervisor.spawn_runtime("archive")?,
        supervisor.stop_token().clone(),
    );
    let context = ArchiveContext {
        // The data directory must see another node's objects as another archive.
        url: config.url.clone()
            + &config.predecessor.map_or(String::new(), |it| format!("#node-{it}")),
        predecessor: config.predecessor,
        is_adopting: node_config.storage.is_adopting_archive,
        ..ArchiveContext::new(state, signing_key, committee_file.into())
    };
    let archiver = Archiver::new(store, Arc::new(backend), context, config.to_options())?;
    supervisor.spawn_service("archive", run_archiver(archiver, supervisor.clone()));
    Ok(())
}

async fn run_archiver(mut archiver: Archiver, supervisor: Supervisor) {
    let (origin, mut log_limiter) = (Instant::now(), LogLimiter::default());
    loop {
        let step =
            supervisor.spawn_blocking(move || (archiver.run_step(origin.elapsed()), archiver));
        let Ok((result, returned)) = step.await else {
            return supervisor.report_failure(NodeError::Panicked("archive"));
        };
        archiver = returned;
        match result {
            Ok(true) => {}
            Ok(false) => tokio::time::sleep(POLL_INTERVAL).await,
            Err(error) => {
                if let Some(suppressed_count) = log_limiter.admit_line(Instant::now()) {
                    tracing::warn!(%error, suppressed_count, "cannot archive; retaining the data and retrying");
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}
