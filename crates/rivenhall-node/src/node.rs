//! Initializing, starting and stopping a node.

use std::collections::BTreeSet;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rivenhall_protocol::{Committee, NodeId, RefusalReason, Replica, SharedCommittee};
use rivenhall_storage::{
    Maintainer, OsFileSystem, StoreReader, format_store, open_store, prepare_store,
};
use tokio_util::sync::DropGuard;

use crate::archive::start_archiver;
use crate::config::{ListenAddresses, NodeConfig};
use crate::connection_limits::ConnectionLimits;
use crate::encryption_key::follow_key_file;
use crate::engine::{Engine, EngineHandle, Maintenance, Readiness};
use crate::error::{NodeError, Result};
use crate::file_versions::FileVersions;
use crate::first_start::initialize_if_new;
use crate::grpc;
use crate::http::serve_http;
use crate::identity::Identity;
use crate::idle_polling::start_idle_polling;
use crate::listener::Ports;
use crate::memory::compute_memory_scale;
use crate::monitor::{Monitor, NodeContext};
use crate::peer::{
    Endpoint, MemberVersions, PeerInterceptor, SocketOptions, TransportConfig, start_transport,
};
use crate::reload::Reloader;
use crate::supervisor::Supervisor;
use crate::trust::SharedTrust;

/// Over ten times the latency of a receipt between the most distant regions.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// On a healthy disk, the tasks that read it end by themselves within this time, and log no error.
const READ_CANCELLATION_DELAY: Duration = Duration::from_secs(3);

/// Formats the node's data directory. Fails if that directory is already initialized.
pub fn init_node(config: &NodeConfig) -> Result<()> {
    let identity = Identity::load(config)?;
    format_data_directory(&config.storage.data_directory, &identity.committee, config.node_id)
}

pub(crate) fn format_data_directory(
    path: &Path,
    committee: &Committee,
    node: NodeId,
) -> Result<()> {
    Ok(format_store(Arc::new(OsFileSystem::create(path)?), committee, node, rand::random())?)
}

/// The transport follows the log, so that the replica and the store know every peer that connects.
async fn follow_membership(engine: EngineHandle, committee: SharedCommittee, trust: SharedTrust) {
    let mut epochs = engine.watch_epochs();
    while epochs.changed().await.is_ok() {
        let (_, entered_epoch) = *epochs.borrow_and_update();
        trust.handle_committee(&committee, entered_epoch);
    }
    std::future::pending().await
}

/// A node that runs on the current Tokio runtime. Dropping it stops it in the background.
pub struct Node {
    supervisor: Supervisor,
    engine: EngineHandle,
    pub(crate) reloader: Reloader,
    store: StoreReader,
    _stop_guard: DropGuard,
}

impl Node {
    /// Returns once the log is recovered and all three ports listen.
    pub async fn start(config: NodeConfig) -> Result<Self> {
        Self::start_with_interceptor(config, None).await
    }

    /// Like [`Self::start`], with all peer messages passing through `interceptor`.
    pub async fn start_with_interceptor(
        config: NodeConfig,
        interceptor: Option<Arc<dyn PeerInterceptor>>,
    ) -> Result<Self> {
        initialize_if_new(&config).await?;
        let start_config = config.clone();
        let loaded = (config.clone(), FileVersions::read(&config).await).into();
        let NodeConfig { node_id: node, listen, protocol, .. } = config;
        // The store is opened before the ports, so that a second process with the same
        // configuration reports the directory lock.
        let recovery = tokio::task::spawn_blocking(move || -> Result<_> {
            let identity = Identity::load(&config)?;
            let memory_scale = compute_memory_scale(&config, identity.committee.size())?;
            let options =
                config.storage.to_options(&identity.committee)?.scale_caches(memory_scale);
            let file_system = Arc::new(OsFileSystem::create(&config.storage.data_directory)?);
            let committee =
                identity.committee.find_admission(node).expect("it is a member").clone();
            let is_restored = config.storage.is_restored;
            prepare_store(file_system.clone(), &committee, node, rand::random(), is_restored)?;
            Ok((identity, memory_scale, open_store(file_system, committee, node, options)?))
        });
        let (identity, memory_scale, (state, writer, store)) =
            recovery.await.map_err(|_| NodeError::Panicked("recovery"))??;
        let Identity { committee: file_committee, regions, signing_key, trust } = identity;
        let committee = store.committee().clone();
        let (committee_digest, trust) = (committee.genesis_digest(), SharedTrust::new(trust));
        trust.handle_committee(&committee, state.entered_committee().epoch());
        let ports = Ports::bind(listen, ConnectionLimits::from_process_limit(committee.size())?)?;
        let peer_socket = ports.peer.get_socket().expect("it has just been bound");

        let supervisor = Supervisor::default();
        let _stop_guard = supervisor.stop_token().clone().drop_guard();
        let client_runtime = supervisor.spawn_runtime("grpc")?;
        let extra_runtimes = grpc::spawn_extra_runtimes(&supervisor)?;
        let client_listener =
            grpc::ClientListener::new(ports.grpc.clone(), start_config.grpc_socket.as_deref())?;

        if let Some(archive) = &start_config.archive {
            start_archiver(archive, &start_config, (&state, &signing_key), &store, &supervisor)?;
        }
        interceptor.iter().for_each(|it| it.handle_start(&committee));
        let versions = Arc::new(MemberVersions::new(node, protocol.max_protocol_version));
        let transport = TransportConfig {
            committee: committee.clone(),
            node,
            socket_options: SocketOptions::new(&start_config.network, &peer_socket)?,
            endpoint: Endpoint::new(&start_config, &regions).into(),
            trust: trust.clone(),
            versions: versions.clone(),
            interceptor,
        };
        let peer_inputs =
            start_transport(transport, ports.peer.clone(), store.clone(), &supervisor);
        let mut settings = protocol.to_settings(regions.clone());
        settings.memory_scale = memory_scale;
        settings.has_archive = start_config.archive.is_some();
        settings.consumers = start_config.list_consumers();
        let mut replica = Replica::new(state, signing_key, settings, rand::random());
        replica.handle_history(&file_committee);
        let started_at = Instant::now();
        let maintainer = Maintainer::new(&store)?.with_clock(move || started_at.elapsed());
        replica.handle_maintenance(Duration::ZERO, maintainer.create_initial_report()?);
        let (maintenance, [urgent_thread, background_thread]) = Maintenance::new(maintainer);
        supervisor.spawn_thread("urgent-maintenance", || urgent_thread.run())?;
        supervisor.spawn_thread("maintenance", || background_thread.run_in_background())?;
        let (engine_task, engine) = Engine::new(
            replica,
            writer,
            supervisor.spawn_runtime("log")?,
            store.clone(),
            maintenance,
            peer_inputs,
            supervisor.clone(),
        );
        supervisor.spawn_service("engine", engine_task.run());
        if start_config.poll_idle_cores {
            start_idle_polling(engine.clone(), &supervisor)?;
        }
        supervisor.spawn_service(
            "membership",
            follow_membership(engine.clone(), committee.clone(), trust.clone()),
        );
        let (clients_path, firm) = (start_config.clients.clone(), committee.firm_name(node).into());
        supervisor.spawn_service("keys", follow_key_file(clients_path, firm, engine.clone()));
        let monitor = Monitor::new(NodeContext {
            committee,
            node,
            engine: engine.clone(),
            store: store.clone(),
            trust: trust.clone(),
            versions,
        });
        supervisor.spawn_service("monitor", monitor.clone().run());
        {
            // Among the peers' tasks, a subscriber starves on a machine that is short of CPU.
            let _context = client_runtime.enter();
            let server = grpc::serve(
                client_listener,
                monitor.clone(),
                extra_runtimes,
                memory_scale,
                supervisor.clone(),
            );
            supervisor.spawn_service("gRPC", server);
        }
        supervisor.spawn_service(
            "HTTP",
            serve_http(ports.http.clone(), monitor.clone(), supervisor.clone()),
        );

        let ListenAddresses { peer, grpc, http } = listen;
        let tls_expiry = humantime::format_rfc3339_seconds(trust.get_current().expires_at);
        tracing::info!(%node, %peer, %grpc, %http, %tls_expiry, "started");
        let reloader = Reloader {
            start_config,
            loaded,
            committee_digest,
            regions,
            engine: engine.clone(),
            monitor,
            trust,
            ports,
        };
        Ok(Self { supervisor, engine, reloader, store, _stop_guard })
    }

    /// Applies the settings of `config` that can change at run time, or none if it is invalid.
    /// Returns the keys of the changed settings that need a restart.
    pub async fn reload_config(&self, config: NodeConfig) -> Result<BTreeSet<String>> {
        self.reloader.reload_config(config).await
    }

    /// Returns once the node would accept publishes, or has failed.
    pub async fn wait_until_ready(&self) {
        let _ = self.engine.watch_ready().wait_for(|readiness| readiness.is_ready()).await;
    }

    /// Returns once the node has failed; [`Self::shutdown`] then returns the cause. Cancel-safe.
    pub async fn wait(&self) {
        self.supervisor.stop_token().cancelled().await;
    }

    /// Stops accepting clients and publishes, and waits until the accepted ones have their receipts,
    /// and a sibling has this node's tokens (O3). The wait ends early without a quorum.
    pub async fn drain(&self) {
        self.reloader.ports.grpc.set_socket(None);
        self.reloader.ports.http.set_socket(None);
        let mut readiness = self.engine.watch_ready();
        let is_without_quorum = |readiness: &Readiness| {
            matches!(readiness, Readiness::Refusing(RefusalReason::NoQuorum { .. }))
        };
        let transfer = self.engine.drain_while(Replica::is_draining);
        tokio::select! {
            _ = async { tokio::join!(self.supervisor.drain(), transfer) } => {}
            _ = async {
                _ = readiness.wait_for(is_without_quorum).await;
                self.engine.drain_while(Replica::is_drain_unsynced).await
            } => {}
            () = tokio::time::sleep(DRAIN_TIMEOUT) => {
                tracing::warn!("stopping before all publishes have a receipt; clients retry them");
            }
        }
    }

    /// Stops the node, and returns once its ports and its data directory are released.
    pub async fn shutdown(self) -> Result<()> {
        let mut shutdown = pin!(self.supervisor.shutdown());
        if let Ok(result) = tokio::time::timeout(READ_CANCELLATION_DELAY, &mut shutdown).await {
            return result;
        }
        self.store.cancel_reads();
        shutdown.await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::testing::Cluster;

    /// The engines share this test's only thread, so the sleep pauses them.
    #[tokio::test]
    async fn c1_paused_engine_is_neither_ready_nor_current_before_its_next_step() {
        let cluster = Cluster::start().await;
        let engine = &cluster.get_node(0).engine;
        std::thread::sleep(Duration::from_secs(6));
        let is_ready = engine.watch_ready().borrow().is_ready();
        let (staleness, _) = engine.get_freshness().await.unwrap();
        assert_eq!((is_ready, staleness.is_none()), (false, false));
    }
}
