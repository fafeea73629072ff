//! `node run --bootstrap`: formats the data directory of a node whose committee has never run.

use std::sync::Arc;

use rivenhall_storage::{OsFileSystem, format_store, is_unformatted};

use crate::check::check_config;
use crate::config::NodeConfig;
use crate::connection_limits::ConnectionLimits;
use crate::error::{NodeError, Result};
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
    let (node, listen, config) = (config.node_id, config.listen, config.clone());
    let inspection = tokio::task::spawn_blocking(move || -> Result<_> {
        // It holds the directory's lock during the wait.
        let file_system = Arc::new(OsFileSystem::create(&config.storage.data_directory)?);
        let is_empty = is_unformatted(file_system.clone())?;
        Ok((file_system, is_empty.then(|| check_config(&config)).transpose()?))
    });
    let (file_system, identity) =
        inspection.await.map_err(|_| NodeError::Panicked("bootstrap"))??;
    // A committee that has changed has run.
    let Some(Identity { committee, trust, .. }) = identity.filter(|it| it.committee.epoch() == 0)
    else {
        return Ok(());
    };

    let ports = Ports::bind(listen, ConnectionLimits::from_process_limit(committee.size())?)?;
    let supervisor = Supervisor::default();
    let _stop_guard = supervisor.stop_token().clone().drop_guard();
    let bootstrap = Bootstrap::start(node, trust.peer_tls, ports.peer, &supervisor);
    let probes = serve_bootstrap_probes(ports.http, bootstrap.clone(), supervisor.clone());
    supervisor.spawn_service("HTTP", probes);
    let is_new = supervisor.stop_token().run_until_cancelled(bootstrap.wait_for_outcome()).await;
    supervisor.shutdown().await?;
    if is_new == Some(true) {
        tracing::info!("every node's data directory is empty; initializing a new committee");
        let format = move || format_store(file_system, &committee, node, rand::random());
        tokio::task::spawn_blocking(format)
            .await
            .map_err(|_| NodeError::Panicked("bootstrap"))??;
    }
    Ok(())
}
