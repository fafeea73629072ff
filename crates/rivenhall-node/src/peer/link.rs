//! One task per peer that keeps it connected. The node with the lower ID dials; the other accepts,
//! and lets a new connection replace the old one, which a restarted peer has left half-open.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rivenhall_protocol::NodeId;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};

use super::connection::run_connection;
use super::error::ConnectionError;
use super::handshake::{AuthenticatedStream, HANDSHAKE_TIMEOUT, accept_peer, dial_peer};
use super::sources::MemberSources;
use super::{PeerEvent, Transport};
use crate::listener::{Listener, accept_connections};
use crate::log_limiter::LogLimiter;

/// The delay between dials doubles from the minimum to the maximum. A restarted node waits for its
/// lower peers to dial, so the maximum adds to its recovery time; a refused dial costs two packets.
const MIN_DIAL_DELAY: Duration = Duration::from_millis(20);
const MAX_DIAL_DELAY: Duration = Duration::from_millis(400);

/// Longer than a restart, and than the spread of start times in one cluster.
const UNREACHABLE_WARNING_DELAY: Duration = Duration::from_secs(30);

/// After a renewal the links reconnect this far apart, so that the node keeps its quorum. Otherwise
/// all peers would close their connections together, when the previous certificate expires.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) fn start_links(transport: Arc<Transport>, listener: Listener) {
    let supervisor = transport.supervisor.clone();
    let mut inbound_links = Vec::new();
    for peer in (0..transport.config.node.0).map(NodeId) {
        let (stream_sender, streams) = mpsc::channel(1);
        inbound_links.push(stream_sender);
        supervisor
            .spawn_service("peer link", Link::new(transport.clone(), peer).run_inbound(streams));
    }
    supervisor.spawn_service("peer links", start_outbound_links(transport.clone()));
    let max_handshake_count = inbound_links.len() + listener.limits.handshake_count;
    let sources = Arc::new(MemberSources::new(inbound_links.len()));
    let resolution = sources.clone().resolve_periodically(transport.config.trust.clone());
    supervisor.spawn_service("peer addresses", resolution);
    let acceptor = Arc::new(Acceptor {
        transport,
        inbound_links,
        sources: sources.clone(),
        log_limiter: Mutex::default(),
    });
    let handle_socket = move |socket, address| acceptor.clone().handle_socket(socket, address);
    let accept_loop = accept_connections(
        listener,
        max_handshake_count,
        supervisor.clone(),
        move || sources.list_addresses(),
        handle_socket,
    );
    supervisor.spawn_service("peer listener", accept_loop);
}

/// M11: a node that joins has the highest ID, so every member dials it.
async fn start_outbound_links(transport: Arc<Transport>) {
    for peer in (transport.config.node.0 + 1..).map(NodeId) {
        transport.config.trust.wait_for_node(peer).await;
        transport
            .supervisor
            .spawn_service("peer link", Link::new(transport.clone(), peer).run_outbound());
    }
}

struct Acceptor {
    transport: Arc<Transport>,
    /// Indexed by node, for the nodes below this one.
    inbound_links: Vec<mpsc::Sender<AuthenticatedStream>>,
    sources: Arc<MemberSources>,
    log_limiter: Mutex<LogLimiter>,
}

impl Acceptor {
    async fn handle_socket(self: Arc<Self>, socket: TcpStream, address: SocketAddr) {
        match accept_peer(&self.transport.config, socket).await {
            Ok((peer, stream)) => {
                self.sources.record_handshake(peer, address.ip());
                // This fails only while the node stops.
                let _ = self.inbound_links[peer.index()].send(stream).await;
            }
            // TCP health checks end here.
            Err(error) if error.is_transient() => {}
            Err(error) => {
                if let Some(suppressed_count) = self.log_limiter.lock().admit_line(Instant::now()) {
                    tracing::warn!(%address, suppressed_count, "rejected a peer: {error}");
                }
            }
        }
    }
}

struct Link {
    transport: Arc<Transport>,
    peer: NodeId,
    /// Outlives connections, so that reconnecting gains a peer no memory.
    byte_share: Arc<Semaphore>,
    log_limiter: LogLimiter,
    is_failure_logged: bool,
}

impl Link {
    fn new(transport: Arc<Transport>, peer: NodeId) -> Self {
        // A batch of the largest size can arrive while any frame waits for the engine.
        let committee = &transport.config.committee;
        let share_bytes = committee.max_frame_bytes() + committee.max_limits().max_batch_bytes;
        let byte_share = Arc::new(Semaphore::new(share_bytes));
        Self {
            transport,
            peer,
            byte_share,
            log_limiter: LogLimiter::default(),
            is_failure_logged: false,
        }
    }

    async fn run_outbound(mut self) {
        let period_factor = self.transport.config.committee.period_factor();
        let mut dial_delay = MIN_DIAL_DELAY;
        let mut disconnected_at = Instant::now();
        while !self.is_peer_removed() {
            match self.dial_with_permit().await {
                Ok(stream) => {
                    let connected_at = Instant::now();
                    let error = self.serve_stream(stream).await;
                    self.handle_disconnect(error).await;
                    disconnected_at = Instant::now();
                    // A peer that accepts and closes at once must not reset the backoff.
                    if connected_at.elapsed() > MAX_DIAL_DELAY {
                        dial_delay = MIN_DIAL_DELAY;
                    }
                }
                Err(error) => {
                    let is_overdue = disconnected_at.elapsed() > UNREACHABLE_WARNING_DELAY;
                    if is_overdue || !error.is_transient() {
                        self.log_failure("cannot connect to a peer", &error);
                    }
                }
            }
            tokio::time::sleep(period_factor * dial_delay.mul_f64(rand::random_range(0.5..1.0)))
                .await;
            dial_delay = MAX_DIAL_DELAY.min(2 * dial_delay);
        }
        std::future::pending().await
    }

    fn is_peer_removed(&self) -> bool {
        self.transport.config.trust.get_current().peer_tls.is_removed(self.peer)
    }

    /// A slow handshake continues without its permit, so that stalled peers cannot hold all of them.
    async fn dial_with_permit(&self) -> Result<AuthenticatedStream, ConnectionError> {
        let permit = self.transport.dial_permits.acquire().await;
        let mut dial = pin!(dial_peer(&self.transport.config, self.peer));
        if let Ok(result) = tokio::time::timeout(HANDSHAKE_TIMEOUT, &mut dial).await {
            return result;
        }
        drop(permit);
        dial.await
    }

    async fn run_inbound(mut self, mut streams: mpsc::Receiver<AuthenticatedStream>) {
        let mut next_stream = streams.recv().await;
        while let Some(stream) = next_stream.take() {
            let error = tokio::select! {
                biased;
                error = self.serve_stream(stream) => error,
                Some(replacement) = streams.recv() => {
                    next_stream = Some(replacement);
                    ConnectionError::Replaced
                }
            };
            self.handle_disconnect(error).await;
            if next_stream.is_none() {
                next_stream = streams.recv().await;
            }
        }
    }

    async fn serve_stream(&mut self, stream: AuthenticatedStream) -> ConnectionError {
        if std::mem::take(&mut self.is_failure_logged) {
            tracing::info!(peer = %self.peer, "connected to a peer");
        }
        let AuthenticatedStream { stream, trust: initial_trust } = stream;
        let (peer, trust) = (self.peer, &self.transport.config.trust);
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let invalidation =
            trust.wait_until_invalid(&chain, |trust| trust.peer_tls.verify_node(peer, &chain));
        let renewal = async {
            trust.wait_for_renewal(&initial_trust).await;
            tokio::time::sleep(RENEWAL_INTERVAL * peer.0.into()).await;
        };
        tokio::select! {
            biased;
            error = run_connection(&self.transport, peer, self.byte_share.clone(), stream) => error,
            error = invalidation => ConnectionError::Certificate(peer, error),
            () = renewal => ConnectionError::Renewed,
        }
    }

    async fn handle_disconnect(&mut self, error: ConnectionError) {
        self.log_failure("lost the connection to a peer", &error);
        if let Some(reason) = error.get_fault_reason() {
            self.transport.send_event(PeerEvent::Fault(self.peer, reason)).await;
        }
        self.transport.send_event(PeerEvent::Disconnected(self.peer)).await;
    }

    fn log_failure(&mut self, summary: &str, error: &ConnectionError) {
        if !matches!(error, ConnectionError::Stopping | ConnectionError::Renewed)
            && !self.is_peer_removed()
            && let Some(suppressed_count) = self.log_limiter.admit_line(Instant::now())
        {
            let trust = self.transport.config.trust.get_current();
            let address = &trust.peer_tls.get_entry(self.peer).peer_address;
            tracing::warn!(peer = %self.peer, address, suppressed_count, "{summary}: {error}");
            self.is_failure_logged = true;
        }
    }
}
