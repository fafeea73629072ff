//! `node run --bootstrap`: formats the data directory of a node whose committee has never run.

use std::sync::Arc;

use rivenhall_storage::{OsFileSystem, format_store, is_unformatted};

use crate::check::check_config;
use crate::config::NodeConfig;
use crate::connection_limits::ConnectionLimits;
use crate::error::{NodeError, Result};
use crate::file_versions::{FILE_POLL_INTERVAL, FileVersions};
use crate::http::serve_bootstrap_probes;
use crate::identity::Identity;
use crate::listener::Ports;
use crate::peer::Bootstrap;
use crate::supervisor::Supervisor;

/// A directory that this leaves empty is then recovered from the peers, like any lost disk.
pub(crate) async fn initialize_if_new(config: &NodeConfig) -> Result<()> {
    if !config.storage.allows_bootstrap || config.storage.is_restored {
        return Ok(());
    }
    let (node, path) = (config.node_id, config.storage.data_directory.clone());
    // It holds the directory's lock during the wait.
    let file_system = Arc::new(run_blocking(|| Ok(OsFileSystem::create(path)?)).await?);
    let inspected = file_system.clone();
    if !run_blocking(|| Ok(is_unformatted(inspected)?)).await? {
        return Ok(());
    }
    let mut versions = FileVersions::read(config).await;
    let mut identity = load_identity(config).await?;
    // A committee that has changed has run.
    while identity.committee.epoch() == 0 {
        let Identity { committee, trust, .. } = identity;
        let limits = ConnectionLimits::from_process_limit(committee.size())?;
        let (ports, supervisor) = (Ports::bind(config.listen, limits)?, Supervisor::default());
        let _stop_guard = supervisor.stop_token().clone().drop_guard();
        let bootstrap = Bootstrap::start(node, trust.peer_tls, ports.peer, &supervisor);
        let probes = serve_bootstrap_probes(ports.http, bootstrap.clone(), supervisor.clone());
        supervisor.spawn_service("HTTP", probes);
        drop(ports.grpc);
        let (is_new, changed_identity) = tokio::select! {
            biased;
            () = supervisor.stop_token().cancelled() => (false, None),
            is_new = bootstrap.wait_for_outcome() => (is_new, None),
            identity = wait_for_changed_identity(config, &mut versions) => (false, Some(identity)),
        };
        supervisor.shutdown().await?;
        if is_new {
            tracing::info!("every node's data directory is empty; initializing a new committee");
            let salt = rand::random();
            return run_blocking(move || Ok(format_store(file_system, &committee, node, salt)?))
                .await;
        }
        let Some(changed_identity) = changed_identity else { break };
        identity = changed_identity;
    }
    Ok(())
}

/// The wait for the other firms can take days, and a wrong address or certificate may be its cause.
async fn wait_for_changed_identity(config: &NodeConfig, versions: &mut FileVersions) -> Identity {
    loop {
        tokio::time::sleep(FILE_POLL_INTERVAL).await;
        let previous_versions = std::mem::replace(versions, FileVersions::read(config).await);
        if *versions != previous_versions {
            match load_identity(config).await {
                Ok(identity) => return identity,
                Err(error) => tracing::error!("keeping the previous configuration: {error}"),
            }
        }
    }
}

async fn load_identity(config: &NodeConfig) -> Result<Identity> {
    let config = config.clone();
    run_blocking(move || check_config(&config)).await
}

async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(task).await.map_err(|_| NodeError::Panicked("bootstrap"))?
}
