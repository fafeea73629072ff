//! The peer transport: one TCP connection with mutual TLS 1.3 per pair of nodes, and datagrams
//! beside it under packet loss.
//!
//! The engine sees only [`PeerInputs`] and [`PeerSender`], so another transport can replace this
//! module. The transport may drop any message; the protocol's repair fetches it again (R4).

mod arrival;
mod bootstrap;
mod connection;
mod datagram;
mod error;
mod frame;
mod handshake;
mod heartbeat;
mod interceptor;
mod link;
mod reader;
mod send_queue;
mod socket;
mod sources;
mod tls;
mod verifier;
mod versions;
mod window;
mod writer;

use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{NodeId, PeerMessage, SharedCommittee};
use rivenhall_storage::StoreReader;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Duration, Instant};

pub(crate) use self::bootstrap::Bootstrap;
pub(crate) use self::datagram::Endpoint;
pub use self::interceptor::PeerInterceptor;
pub(crate) use self::send_queue::PeerSender;
pub(crate) use self::socket::SocketOptions;
pub(crate) use self::tls::PeerTls;
pub(crate) use self::versions::{MemberVersions, SOFTWARE_VERSION};
use crate::listener::Listener;
use crate::log_limiter::LogLimiter;
use crate::supervisor::Supervisor;
use crate::trust::SharedTrust;

/// Several ack intervals of traffic from 63 peers. Each peer's byte share bounds the memory.
const INPUT_QUEUE_LENGTH: usize = 1024;

/// When a large committee starts, more simultaneous handshakes would all time out and be repeated.
const MAX_DIAL_COUNT: usize = 64;

/// Beyond this many reads for peers, a read does not wait for the archive. An archive that does not
/// answer then cannot occupy the blocking pool.
const MAX_ARCHIVE_READS: usize = 64;

/// The transport's input to the engine. Events have their own channel, because the engine stops
/// reading messages while its disk is backlogged.
pub(crate) struct PeerInputs {
    pub(crate) events: mpsc::Receiver<PeerEvent>,
    pub(crate) messages: mpsc::Receiver<ReceivedMessage>,
}

/// A `Disconnected` separates any two `Connected` events of one peer.
pub(crate) enum PeerEvent {
    Connected(NodeId, PeerSender),
    Disconnected(NodeId),
    RoundTrip(NodeId, Duration),
    /// What the peer sent besides messages, such as parity and padding.
    Overhead {
        peer: NodeId,
        size_bytes: u64,
    },
    /// The peer sent a frame that no honest node produces.
    Fault(NodeId, &'static str),
}

pub(crate) struct ReceivedMessage {
    pub(crate) peer: NodeId,
    pub(crate) message: PeerMessage,
    /// When it would have arrived without any queue.
    pub(crate) expected_at: Instant,
    /// Returns the frame's size to the peer's byte share when the engine drops it.
    pub(crate) byte_permit: OwnedSemaphorePermit,
}

pub(crate) struct TransportConfig {
    pub(crate) committee: SharedCommittee,
    pub(crate) node: NodeId,
    pub(crate) socket_options: SocketOptions,
    pub(crate) endpoint: Arc<Endpoint>,
    pub(crate) trust: SharedTrust,
    pub(crate) versions: Arc<MemberVersions>,
    pub(crate) interceptor: Option<Arc<dyn PeerInterceptor>>,
}

impl TransportConfig {
    /// Whether `peer` is in another region.
    fn is_remote(&self, peer: NodeId) -> bool {
        let trust = self.trust.get_current();
        let [own, other] =
            [self.node, peer].map(|it| trust.peer_tls.get_entry(it).normalize_region());
        own != other
    }
}

/// What all tasks of the transport share.
struct Transport {
    config: TransportConfig,
    started_at: Instant,
    dial_permits: Semaphore,
    padding_permits: Semaphore,
    store: StoreReader,
    archive_permits: Arc<Semaphore>,
    read_failure_limiter: Mutex<LogLimiter>,
    events: mpsc::Sender<PeerEvent>,
    messages: mpsc::Sender<ReceivedMessage>,
    supervisor: Supervisor,
}

impl Transport {
    async fn send_event(&self, event: PeerEvent) {
        // This fails only while the node stops, which also ends the calling task.
        let _ = self.events.send(event).await;
    }
}

pub(crate) fn start_transport(
    config: TransportConfig,
    listener: Listener,
    store: StoreReader,
    supervisor: &Supervisor,
) -> PeerInputs {
    config.committee.build_verification_tables();
    let (events, event_receiver) = mpsc::channel(INPUT_QUEUE_LENGTH);
    let (messages, message_receiver) = mpsc::channel(INPUT_QUEUE_LENGTH);
    let transport = Transport {
        config,
        started_at: Instant::now(),
        dial_permits: Semaphore::new(MAX_DIAL_COUNT),
        padding_permits: Semaphore::new(window::MAX_PADDING_COUNT),
        store,
        archive_permits: Semaphore::new(MAX_ARCHIVE_READS).into(),
        read_failure_limiter: Mutex::default(),
        events,
        messages,
        supervisor: supervisor.clone(),
    };
    let endpoint = transport.config.endpoint.clone();
    supervisor.spawn_service("peer datagrams", endpoint.run(listener.clone()));
    link::start_links(Arc::new(transport), listener);
    PeerInputs { events: event_receiver, messages: message_receiver }
}
