//! Client connections: their admission, the connection limit and HTTP/2 settings.
//!
//! This uses h2 directly. The servers of tonic and hyper can neither limit connections nor tell how
//! much memory a call holds.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use h2::{Ping, PingPong, RecvStream};
use parking_lot::Mutex;
use rivenhall_api::{InputMonitor, MAX_HTTP2_FRAME_BYTES, STREAM_WINDOW_BYTES};
use rivenhall_protocol::{MemoryScale, SharedCommittee};
use rustls::pki_types::CertificateDer;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use tonic::codegen::http::Request;
use tracing::{debug, info, warn};

use super::TARGET_RESPONSE_BYTES;
use super::authorization::Caller;
use super::handshake::{AcceptedStream, REJECTION_DURATION, accept_client, wait_for_hello};
use super::listener::{ClientListener, ClientSocket};
use super::quota::{Charge, ClientQuotas, NodeQuotas};
use super::requests::RequestReceiver;
use super::responses::{MAX_UNSENT_RESPONSES, Responder, WriteBuffer, send_rejection};
use super::router::{Call, select_request_limit};
use super::scheduler::{GROUP_LENGTH, Scheduler, Task};
use crate::listener::accept_connections;
use crate::log_limiter::LogLimiter;
use crate::supervisor::Supervisor;
use crate::trust::{SharedTrust, Trust};

/// A connection keeps a buffer as large as its largest frame, so only this many at a time may
/// exceed HTTP/2's default of 16 KiB, with which a client makes a system call per 8 messages. Only
/// those also write a whole frame per system call, and not the 64 KiB that TLS buffers by default.
const MAX_LARGE_FRAME_CONNECTIONS: usize = 64;

/// For each step, without the wait in the node's own queue.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// The node's PINGs only reclaim the connections of dead clients, which is not urgent.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// gRPC's default, which tolerates a client's long garbage-collection pause.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(20);

/// Each subscription, and each producer without a session, is one stream.
const MAX_STREAMS_PER_CONNECTION: u32 = 1024;

/// Large enough that paused streams do not block the others. The quotas bound the memory.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

/// gRPC's default limit on a call's metadata.
const MAX_HEADER_BYTES: u32 = 8 << 10;

type CallHandler = Box<dyn Fn(Call) -> BoxFuture<'static, ()> + Send + Sync>;
type ConnectionError = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct ConnectionServer {
    trust: SharedTrust,
    http2: h2::server::Builder,
    handler: CallHandler,
    quotas: NodeQuotas,
    scheduler: Arc<Scheduler>,
    /// For public-key operations, of which one takes as long as a group of other turns.
    authentication_scheduler: Arc<Scheduler>,
    committee: SharedCommittee,
    supervisor: Supervisor,
    log_limiter: Mutex<LogLimiter>,
    large_frame_permits: Semaphore,
    max_connections: usize,
}

impl ConnectionServer {
    pub(super) fn new(
        trust: SharedTrust,
        handler: CallHandler,
        extra_runtimes: Vec<Handle>,
        supervisor: Supervisor,
        max_connections: usize,
        memory_scale: MemoryScale,
        committee: SharedCommittee,
    ) -> Arc<Self> {
        let mut http2 = h2::server::Builder::new();
        http2
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
            .max_header_list_size(MAX_HEADER_BYTES)
            .max_send_buffer_size(MAX_UNSENT_RESPONSES * TARGET_RESPONSE_BYTES);
        let scheduler = Scheduler::start(GROUP_LENGTH, extra_runtimes, &supervisor);
        let authentication_scheduler = Scheduler::start(1, Vec::new(), &supervisor);
        Arc::new(Self {
            trust,
            http2,
            handler,
            quotas: NodeQuotas::new(max_connections, memory_scale),
            scheduler,
            authentication_scheduler,
            committee,
            supervisor,
            log_limiter: Mutex::default(),
            large_frame_permits: Semaphore::new(MAX_LARGE_FRAME_CONNECTIONS),
            max_connections,
        })
    }

    pub(super) async fn accept_clients(self: Arc<Self>, listener: ClientListener) {
        let handle_socket = |socket, address| self.clone().authenticate_socket(socket, address);
        let max_count = listener.tcp.limits.client_handshake_count;
        accept_connections(listener, max_count, self.supervisor.clone(), Vec::new, handle_socket)
            .await;
    }

    /// An admitted client continues in a new task, which does not count as a handshake.
    async fn authenticate_socket(self: Arc<Self>, socket: ClientSocket, address: SocketAddr) {
        let handshake = Box::pin(async {
            // An empty connection is closed at once, which tells a waiting client that the node runs.
            timeout(HANDSHAKE_TIMEOUT, wait_for_hello(&socket)).await??;
            // Only the first step waits in the queue. Otherwise every handshake of a storm would
            // start before the first one ends, and most would time out half done.
            self.authentication_scheduler.run_queued(wait_for_hello(&socket)).await?;
            let trust = self.trust.get_current();
            timeout(HANDSHAKE_TIMEOUT, accept_client(&trust.client_tls, socket)).await?
        });
        let (stream, chain) = match handshake.await {
            Ok(accepted) => accepted,
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return self.log_rejection(address, &error.to_string());
            }
            // Load balancers probe the port without a handshake.
            Err(error) => return debug!(%address, %error, "a client abandoned its TLS handshake"),
        };
        let (caller, quotas, charge) = match self.admit_client(&chain) {
            Ok(admission) => admission,
            Err(status) => {
                self.log_rejection(address, status.message());
                return self.reject_calls(stream, status).await;
            }
        };
        debug!(%address, client = %caller.name, "client connected");
        self.supervisor.clone().spawn_service("gRPC connection", async move {
            let (client, task) = (&caller.name, self.scheduler.create_task());
            let _certificate = self.trust.client_certificates.record_connection(client, &chain);
            let serve = self.clone().serve_connection(stream, caller.clone(), quotas, task.clone());
            tokio::select! {
                result = task.run_on_assigned_thread(Box::pin(serve)) => {
                    debug!(%address, %client, ?result, "client disconnected");
                }
                reason = self.wait_until_invalid(&chain, &caller) => {
                    info!(%address, %client, %reason, "closed a client's connection");
                }
            }
            drop(charge);
        });
    }

    /// The connection is then closed, which ends its calls. The client reconnects, and either
    /// continues with its new certificate or permissions or learns why it is refused.
    async fn wait_until_invalid(
        &self,
        chain: &[CertificateDer<'_>],
        caller: &Caller,
    ) -> ConnectionError {
        let verify = |trust: &Trust| {
            let is_unchanged = trust.client_tls.authenticate_client(chain)? == *caller;
            if is_unchanged { Ok(()) } else { Err("its permissions have changed".into()) }
        };
        let verification = Box::pin(self.trust.wait_until_invalid(chain, verify));
        self.authentication_scheduler.run_queued(verification).await
    }

    async fn serve_connection(
        self: Arc<Self>,
        mut stream: Box<dyn AcceptedStream>,
        caller: Arc<Caller>,
        client: Arc<ClientQuotas>,
        task: Arc<Task>,
    ) -> Result<(), ConnectionError> {
        let (input, activity) = (InputMonitor::new(0), InputMonitor::new(0));
        stream.set_monitors(input.clone(), activity.clone());
        let mut http2 = self.http2.clone();
        let large_frame_permit = self.large_frame_permits.try_acquire();
        if large_frame_permit.is_ok() {
            http2.max_frame_size(MAX_HTTP2_FRAME_BYTES);
            stream.enable_large_frames();
        }
        let mut connection = timeout(HANDSHAKE_TIMEOUT, http2.handshake(stream)).await??;
        let mut keepalive =
            pin!(send_pings(connection.ping_pong().expect("it is taken once"), activity).fuse());
        let close_token = CancellationToken::new();
        let mut closed = pin!(close_token.cancelled().fuse());
        // Calls must outlive the connection. Dropping one earlier would reset its stream, which
        // clients report as the final status CANCELLED instead of UNAVAILABLE.
        let end_token = CancellationToken::new();
        let _end_calls = end_token.clone().drop_guard();
        let mut request_readers = FuturesUnordered::new();
        loop {
            // Unlike Tokio's macro, this one ignores the cooperative budget, so the readers always
            // take what the connection has just received. Polling it first also updates `activity`.
            futures::select_biased! {
                call = connection.accept().fuse() => {
                    let Some((mut request, response)) = call.transpose()? else { return Ok(()) };
                    request.extensions_mut().insert(caller.clone());
                    let (client, connection) = (client.clone(), close_token.clone());
                    let responder = Responder { response, client, connection, input: input.clone(), task: task.create_child() };
                    request_readers.extend(self.start_call(request, responder, &end_token));
                }
                () = request_readers.select_next_some() => {}
                result = keepalive => return result,
                () = closed => return Err("the client does not read from its socket".into()),
            }
        }
    }

    /// Runs the call in a new task, and returns the future that receives its requests.
    fn start_call(
        &self,
        request: Request<RecvStream>,
        responder: Responder,
        end_token: &CancellationToken,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let Some(charge) = responder.client.calls.try_charge(1) else {
            let message = "this client has too many open calls; close some, or use another node";
            responder.reject_call(Status::resource_exhausted(message));
            return None;
        };
        let (head, body) = request.into_parts();
        let account = responder.client.unread_bytes.open_subaccount();
        let task = responder.task.clone();
        let max_bytes = select_request_limit(head.uri.path(), &self.committee);
        let (requests, reader) = RequestReceiver::new(body, account, task.clone(), max_bytes);
        let handler = (self.handler)(Call { head, requests, responder });
        let call = task.run_on_assigned_thread(handler).map(|()| drop(charge));
        self.supervisor.spawn_until("gRPC call", end_token, call);
        Some(reader)
    }

    fn log_rejection(&self, address: SocketAddr, reason: &str) {
        if let Some(suppressed_count) = self.log_limiter.lock().admit_line(Instant::now()) {
            warn!(%address, reason, suppressed_count, "rejected a client");
        }
    }

    fn admit_client(
        &self,
        chain: &[CertificateDer],
    ) -> Result<(Arc<Caller>, Arc<ClientQuotas>, Charge), Status> {
        let caller = self.trust.get_current().client_tls.authenticate_client(chain);
        let caller = caller.map_err(|error| Status::permission_denied(error.to_string()))?;
        let quotas = self.quotas.get_client(caller.name.as_str());
        let charge = quotas.try_charge_connection().ok_or_else(|| {
            Status::resource_exhausted(format!(
                "client {} has reached its share of the node's limit of {} client connections; \
                 close some producers or subscriptions, or use another node",
                caller.name, self.max_connections
            ))
        })?;
        Ok((caller.into(), quotas, charge))
    }

    /// Answers every call with `status`, which unlike a TLS alert can name the cause.
    async fn reject_calls(&self, stream: Box<dyn AcceptedStream>, status: Status) {
        let reject_all = async {
            let mut connection = self.http2.handshake::<_, WriteBuffer>(stream).await?;
            while let Some((_, response)) = connection.accept().await.transpose()? {
                send_rejection(response, status.clone());
            }
            Ok::<_, h2::Error>(())
        };
        let _ = timeout(REJECTION_DURATION, reject_all).await;
    }
}

/// Returns only an error, once the client misses a PING. The PING may wait behind responses, and
/// its answer behind requests, so `activity` in either direction extends the timeout.
async fn send_pings(mut pings: PingPong, activity: InputMonitor) -> Result<(), ConnectionError> {
    loop {
        activity.wait_for_stall(KEEPALIVE_INTERVAL).await;
        tokio::select! {
            biased;
            result = pings.ping(Ping::opaque()) => result?,
            () = activity.wait_for_stall(KEEPALIVE_TIMEOUT) => return Err("the client missed a PING".into()),
        };
    }
}

#[cfg(test)]
mod tests {
    use futures::future;
    use rivenhall_api::proto::GetStatusRequest;
    use rivenhall_api::{Connector, NodeEndpoint};
    use rivenhall_protocol::NodeId;
    use tokio::net::TcpStream;
    use tonic::Code;

    use super::*;
    use crate::NodeConfig;
    use crate::connection_limits::ConnectionLimits;
    use crate::identity::Identity;
    use crate::listener::Listener;
    use crate::provision::{ClusterPlan, generate_cluster};

    #[tokio::test]
    async fn connection_limit_counts_open_authenticated_connections() {
        check_connection_limit(1, 1).await;
    }

    #[tokio::test]
    async fn one_client_leaves_an_eighth_of_the_connections() {
        check_connection_limit(16, 14).await;
    }

    async fn check_connection_limit(max_count: usize, expected_count: usize) {
        let (directory, node) = (tempfile::tempdir().unwrap(), NodeId(0));
        let plan = ClusterPlan::new_local(4, 1, 7000).unwrap();
        let layout = generate_cluster(&plan, directory.path()).unwrap();
        let config = NodeConfig::load(layout.node_config_path(node)).unwrap();
        let trust = SharedTrust::new(Identity::load(&config).unwrap().trust);
        let limits = ConnectionLimits {
            client_count: max_count,
            handshake_count: 0,
            client_handshake_count: 256,
            http_count: 0,
        };
        let listener =
            Listener::bind("listen.grpc", "127.0.0.1:0".parse().unwrap(), limits).unwrap();
        let address = listener.get_socket().unwrap().local_addr().unwrap().to_string();
        let endpoint = NodeEndpoint { node, address };
        let supervisor = Supervisor::default();
        let handler: CallHandler = Box::new(|call| {
            call.responder.reject_call(Status::unimplemented("admitted"));
            Box::pin(async {})
        });
        let connector = Connector::load(layout.node_profile_path(node)).unwrap();
        let committee = connector.committee().clone();
        let server = ConnectionServer::new(
            trust,
            handler,
            Vec::new(),
            supervisor,
            max_count,
            MemoryScale::default(),
            committee,
        );
        tokio::spawn(server.accept_clients(ClientListener::new(listener, None).unwrap()));
        let connect_and_call = async || {
            let mut client = connector.connect(&endpoint).await.unwrap();
            (client.get_status(GetStatusRequest::default()).await.unwrap_err(), client)
        };

        let sockets =
            (0..=limits.client_handshake_count).map(|_| TcpStream::connect(&endpoint.address));
        let _anonymous_sockets = future::try_join_all(sockets).await.unwrap();
        let mut admitted_clients = Vec::new();
        for _ in 0..expected_count {
            let (status, client) = connect_and_call().await;
            assert_eq!(status.code(), Code::Unimplemented);
            admitted_clients.push(client);
        }
        let (status, _) = connect_and_call().await;
        assert_eq!(status.code(), Code::ResourceExhausted);
        assert!(status.message().contains(&format!("limit of {max_count} ")), "{status}");

        drop(admitted_clients);
        let reconnect = async { while connect_and_call().await.0.code() != Code::Unimplemented {} };
        timeout(Duration::from_secs(120), reconnect).await.unwrap();
    }
}
