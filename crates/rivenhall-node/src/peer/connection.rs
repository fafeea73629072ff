//! One established connection: its reader task, writer task and heartbeat timer.

use std::convert::Infallible;
use std::net::TcpStream;
use std::os::fd::AsFd;
use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{MAX_REQUESTS_PER_PEER, NodeId, Refetched};
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::datagram::Path;
use super::error::ConnectionError;
use super::heartbeat::Heartbeat;
use super::send_queue::{LiveQueue, PeerSender};
use super::tls::PeerStream;
use super::{PeerEvent, Transport, reader, window, writer};
use crate::error::NodeError;

/// What the tasks of one connection share.
pub(super) struct Connection {
    pub(super) transport: Arc<Transport>,
    pub(super) peer: NodeId,
    pub(super) live: Arc<LiveQueue>,
    pub(super) heartbeat: Mutex<Heartbeat>,
    /// A duplicate, for the socket's options and statistics.
    pub(super) socket: TcpStream,
    /// Signals that the writer has had a live batch.
    pub(super) batch_notify: Notify,
    /// `None` if the peer uses only TCP.
    pub(super) datagram_path: Option<Path>,
}

/// Announces the connection to the engine, and serves it until it fails or this future is dropped.
pub(super) async fn run_connection(
    transport: &Arc<Transport>,
    peer: NodeId,
    byte_share: Arc<Semaphore>,
    stream: PeerStream,
) -> ConnectionError {
    let live = Arc::<LiveQueue>::default();
    // A damaged batch takes one request for its body, and one for its certificate.
    let max_request_count = MAX_REQUESTS_PER_PEER + 2 * Refetched::MAX_COUNT;
    let (response_sender, responses) = mpsc::channel(max_request_count);
    let sender = PeerSender::new(transport.config.node, live.clone(), response_sender);
    transport.send_event(PeerEvent::Connected(peer, sender)).await;

    let socket = match stream.get_ref().0.get_ref().as_fd().try_clone_to_owned() {
        Ok(socket) => socket.into(),
        Err(error) => return error.into(),
    };
    let connection = Arc::new(Connection {
        transport: transport.clone(),
        peer,
        live,
        heartbeat: Mutex::new(Heartbeat::new(&transport.config.committee)),
        socket,
        batch_notify: Notify::new(),
        datagram_path: Path::new(&transport.config, peer, &stream),
    });
    if transport.config.is_remote(peer) {
        transport.config.socket_options.configure_remote(&connection.socket);
    }
    // Two tasks, so that an outgoing ack does not wait while an incoming batch is hashed.
    let (read_half, write_half) = tokio::io::split(stream);
    let supervisor = &transport.supervisor;
    let reader =
        supervisor.spawn_child(reader::read_frames(connection.clone(), read_half, byte_share));
    let writer =
        supervisor.spawn_child(writer::write_frames(connection.clone(), write_half, responses));
    let datagrams = supervisor.spawn_child(Path::run(connection.clone()));
    let joined = tokio::select! {
        joined = datagrams => joined,
        joined = reader => joined,
        joined = writer => joined,
        result = send_heartbeats(&connection) => Ok(result),
        never = window::restart_bbr_periodically(&connection) => match never {},
        never = window::grow_window_when_small(&connection) => match never {},
    };
    match joined {
        Ok(Err(error)) => error,
        Err(_) => {
            supervisor.report_failure(NodeError::Panicked("peer connection"));
            ConnectionError::Stopping
        }
    }
}

async fn send_heartbeats(connection: &Connection) -> Result<Infallible, ConnectionError> {
    // All connections tick together, so that an idle process wakes up once for all of them.
    let tick_interval = connection.heartbeat.lock().tick_interval;
    let mut ticks = interval_at(connection.transport.started_at, tick_interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        if let Some(header) = connection.heartbeat.lock().handle_tick(Instant::now())? {
            connection.live.send_heartbeat(header);
        }
    }
}
