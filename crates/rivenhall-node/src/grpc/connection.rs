//! Client connections: mutual TLS, the connection limit and HTTP/2 settings.
//!
//! This runs tonic's routes on hyper directly, because `tonic::transport::Server` can neither limit
//! connections nor close them at shutdown.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rivenhall_api::tls::{
    create_config_builder, create_crypto_provider, find_client_name, get_client_tls_name,
};
use rivenhall_api::{MAX_HTTP2_FRAME_BYTES, STREAM_WINDOW_BYTES};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::Status;
use tonic::body::Body;
use tonic::service::Routes;
use tonic::transport::server::TcpIncoming;
use tracing::{debug, warn};

/// Counts authenticated clients only, so that anonymous sockets cannot use it up.
pub(super) const MAX_CONNECTIONS: usize = 4096;

/// Sockets that are in their handshake or are being rejected. Further ones wait in the listen queue.
const MAX_HANDSHAKES: usize = 1024;

/// Twice the clients' connect timeout.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a rejected connection stays open, so that the client's first call learns the reason.
const REJECTION_DURATION: Duration = Duration::from_secs(5);

/// The node's PINGs only reclaim the connections of dead clients, which is not urgent.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// gRPC's default, which tolerates a client's long garbage-collection pause.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(20);

/// Detects a client that dies before its HTTP/2 preface, when no PING is sent yet.
const TCP_KEEPALIVE_DELAY: Duration = Duration::from_secs(60);

/// `accept` fails at once while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Each producer and each subscription is one stream.
const MAX_STREAMS_PER_CONNECTION: u32 = 1024;

/// Bounds a connection's unread requests. It takes 16 stalled streams to block the others.
const CONNECTION_WINDOW_BYTES: u32 = 16 * STREAM_WINDOW_BYTES;

/// Returns a TLS configuration that requires a certificate issued under `firm_roots`.
pub(crate) fn create_tls_config(
    firm_roots: RootCertStore,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Arc<ServerConfig>, rustls::Error> {
    let verifier =
        WebPkiClientVerifier::builder_with_provider(firm_roots.into(), create_crypto_provider())
            .build()
            .map_err(|error| rustls::Error::General(error.to_string()))?;
    let mut config = create_config_builder(ServerConfig::builder_with_provider)
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(config.into())
}

/// Every task of the client API, hyper's per-call tasks included. Shutdown cancels them.
#[derive(Clone)]
pub(super) struct TaskGroup {
    tracker: TaskTracker,
    shutdown: CancellationToken,
}

impl TaskGroup {
    pub(super) fn new(shutdown: CancellationToken) -> Self {
        Self { tracker: TaskTracker::new(), shutdown }
    }

    pub(super) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // A child token keeps the tasks from locking one mutex on every poll.
        self.tracker.spawn(self.shutdown.child_token().run_until_cancelled_owned(task));
    }

    pub(super) fn spawn_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        self.tracker.spawn_blocking(task)
    }

    pub(super) async fn wait_for_all(&self) {
        self.tracker.close();
        self.tracker.wait().await;
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for TaskGroup {
    fn execute(&self, task: F) {
        self.spawn(task);
    }
}

pub(super) struct ConnectionServer {
    tls: TlsAcceptor,
    http2: http2::Builder<TaskGroup>,
    routes: Routes,
    tasks: TaskGroup,
    connection_permits: Semaphore,
    max_connections: usize,
}

impl ConnectionServer {
    pub(super) fn new(
        tls: Arc<ServerConfig>,
        routes: Routes,
        tasks: TaskGroup,
        max_connections: usize,
    ) -> Arc<Self> {
        let mut http2 = http2::Builder::new(tasks.clone());
        http2
            .timer(TokioTimer::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_HTTP2_FRAME_BYTES)
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
            .keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT);
        let connection_permits = Semaphore::new(max_connections);
        Arc::new(Self {
            tls: tls.into(),
            http2,
            routes,
            tasks,
            connection_permits,
            max_connections,
        })
    }

    pub(super) async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut sockets = TcpIncoming::from(listener)
            .with_nodelay(Some(true))
            .with_keepalive(Some(TCP_KEEPALIVE_DELAY));
        let handshake_permits = Arc::new(Semaphore::new(MAX_HANDSHAKES));
        while let Ok(permit) = handshake_permits.clone().acquire_owned().await
            && let Some(socket) = sockets.next().await
        {
            match socket {
                Ok(socket) => self.tasks.spawn(self.clone().serve_socket(socket, permit)),
                Err(error) => {
                    warn!(%error, "cannot accept a client connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_socket(self: Arc<Self>, socket: TcpStream, handshake: OwnedSemaphorePermit) {
        let Ok(address) = socket.peer_addr() else { return };
        let stream = match self.accept_tls(socket).await {
            Ok(stream) => stream,
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return warn!(%address, %error, "a client's TLS handshake failed");
            }
            // Load balancers probe the port without a handshake.
            Err(error) => return debug!(%address, %error, "a client abandoned its TLS handshake"),
        };
        match self.admit_client(&stream) {
            Ok((client, _connection_permit)) => {
                drop(handshake);
                debug!(%address, client, "client connected");
                let service = TowerToHyperService::new(self.routes.clone());
                let result = self.http2.serve_connection(TokioIo::new(stream), service).await;
                debug!(%address, client, ?result, "client disconnected");
            }
            Err(status) => {
                warn!(%address, reason = status.message(), "rejected a client");
                self.reject_calls(stream, status).await;
            }
        }
    }

    async fn accept_tls(&self, socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        match timeout(HANDSHAKE_TIMEOUT, self.tls.accept(socket).into_fallible()).await? {
            Ok(stream) => Ok(stream),
            Err((error, mut socket)) => {
                // Closing with unread input sends a reset, which can discard the TLS alert.
                let drain = async {
                    socket.shutdown().await?;
                    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
                };
                let _ = timeout(REJECTION_DURATION, drain).await;
                Err(error)
            }
        }
    }

    /// TLS has verified the firm. The firm's CA also issues node certificates, so check the role.
    fn admit_client(
        &self,
        stream: &TlsStream<TcpStream>,
    ) -> Result<(String, SemaphorePermit<'_>), Status> {
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let client = certificate.and_then(find_client_name).ok_or_else(|| {
            Status::permission_denied(format!(
                "the certificate is not a client certificate; use one with the DNS name {}",
                get_client_tls_name("NAME")
            ))
        })?;
        let permit = self.connection_permits.try_acquire().map_err(|_| {
            Status::resource_exhausted(format!(
                "the node has reached its limit of {} client connections; share a connection \
                 between producers and subscriptions, or use another node",
                self.max_connections
            ))
        })?;
        Ok((client, permit))
    }

    /// Answers every call with `status`, which unlike a TLS alert can name the cause.
    async fn reject_calls(&self, stream: TlsStream<TcpStream>, status: Status) {
        let service =
            service_fn(move |_| future::ok::<_, Infallible>(status.clone().into_http::<Body>()));
        let connection = self.http2.serve_connection(TokioIo::new(stream), service);
        let _ = timeout(REJECTION_DURATION, connection).await;
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_api::proto::GetStatusRequest;
    use rivenhall_api::tls::{load_certificate_chain, load_private_key};
    use rivenhall_api::{CommitteeFile, Connector, NodeEndpoint};
    use rivenhall_protocol::NodeId;
    use tonic::Code;

    use super::*;
    use crate::NodeConfig;
    use crate::provision::{ClusterPlan, generate_cluster};

    #[tokio::test]
    async fn connection_limit_counts_open_authenticated_connections() {
        let (directory, node) = (tempfile::tempdir().unwrap(), NodeId(0));
        let plan = ClusterPlan::new_local(4, 1, 7000).unwrap();
        let layout = generate_cluster(&plan, directory.path()).unwrap();
        let committee_file = CommitteeFile::load(layout.committee_path()).unwrap();
        let files = NodeConfig::load(layout.node_config_path(node)).unwrap().tls;
        let tls = create_tls_config(
            committee_file.firms[0].parse_root_store().unwrap(),
            load_certificate_chain(&files.certificate).unwrap(),
            load_private_key(&files.key).unwrap(),
        );
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = NodeEndpoint { node, address: listener.local_addr().unwrap().to_string() };
        let tasks = TaskGroup::new(CancellationToken::new());
        // Without routes, an admitted client gets UNIMPLEMENTED.
        let server = ConnectionServer::new(tls.unwrap(), Routes::default(), tasks, 1);
        tokio::spawn(server.accept_connections(listener));
        let connector = Connector::load(layout.node_profile_path(node)).unwrap();
        let connect_and_call = async || {
            let mut client = connector.connect(&endpoint).await.unwrap();
            (client.get_status(GetStatusRequest {}).await.unwrap_err(), client)
        };

        let _anonymous_socket = TcpStream::connect(&endpoint.address).await.unwrap();
        let (status, admitted_client) = connect_and_call().await;
        assert_eq!(status.code(), Code::Unimplemented);
        let (status, _) = connect_and_call().await;
        assert_eq!(status.code(), Code::ResourceExhausted);
        assert!(status.message().contains("limit of 1 "), "{status}");

        drop(admitted_client);
        let reconnect = async { while connect_and_call().await.0.code() != Code::Unimplemented {} };
        timeout(Duration::from_secs(120), reconnect).await.unwrap();
    }
}
