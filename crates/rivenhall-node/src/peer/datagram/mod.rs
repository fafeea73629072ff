//! Under packet loss, live batches and acks cross regions as UDP datagrams with parity.
//!
//! A lost TCP packet stalls its connection for a round trip, whereas parity replaces a lost
//! datagram at once. Nothing is retransmitted: the protocol fetches what parity cannot restore
//! (R4). All other messages stay on the TCP connection, which also supplies the keys and the packet
//! size. `journal/decisions/packet-loss.md` has the measurements.
//!
//! This file owns the node's socket, and passes each datagram to its peer's [`Path`].

mod block;
mod pacer;
mod packet;
mod path;
mod policy;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rivenhall_protocol::{Committee, NodeId};
use rustix::net::sockopt::{set_socket_recv_buffer_size, set_socket_send_buffer_size};
use tokio::net::UdpSocket;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::Instant;

use self::pacer::Pacer;
pub(super) use self::path::Path;
use self::policy::LossMeter;
use super::socket::PacketCounts;
use crate::config::NodeConfig;
use crate::listener::Listener;

/// The kernel doubles this, which then holds a pause of 300 ms at the reference load. The sysctls
/// `net.core.rmem_max` and `wmem_max` limit it.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Per peer, for queued datagrams, and again for the messages that the engine has not taken.
const QUEUE_BYTES: usize = 4 << 20;
const QUEUE_LENGTH: usize = 4096;

type QueuedDatagram = (Vec<u8>, OwnedSemaphorePermit);

pub(crate) struct Endpoint {
    /// `None` while the port is not bound.
    socket: Mutex<Option<Arc<UdpSocket>>>,
    is_enabled: bool,
    /// Whether any peer is in another region.
    is_needed: watch::Sender<bool>,
    /// Indexed by node. Empty for the peers that use only TCP.
    queues: Vec<OnceLock<Arc<PeerQueue>>>,
    loss_meter: Mutex<LossMeter>,
    min_loss_probability: f64,
    pacer: Mutex<Pacer>,
}

/// Outlives connections, so that reconnecting gains a peer no memory.
struct PeerQueue {
    datagram_share: Arc<Semaphore>,
    message_share: Arc<Semaphore>,
    /// To the path of the peer's latest connection.
    sender: Mutex<Option<mpsc::Sender<QueuedDatagram>>>,
}

impl Endpoint {
    pub(crate) fn new(config: &NodeConfig, regions: &[String]) -> Self {
        let has_remote_peer =
            regions.iter().any(|region| *region != regions[config.node_id.index()]);
        Self {
            socket: Mutex::default(),
            is_enabled: !config.protocol.disable_parity,
            is_needed: watch::Sender::new(has_remote_peer),
            queues: (0..Committee::MAX_SIZE).map(|_| OnceLock::new()).collect(),
            loss_meter: LossMeter::new(Instant::now()).into(),
            min_loss_probability: f64::from(config.network.min_loss_per_mille) / 1000.0,
            pacer: Pacer::new(Instant::now(), config.network.max_remote_rate.as_u64()).into(),
        }
    }

    /// `peer` must be in another region.
    fn open_queue(&self, peer: NodeId) -> Option<Arc<PeerQueue>> {
        self.is_needed.send_replace(true);
        let create_queue = || {
            let [datagram_share, message_share] =
                [(); 2].map(|()| Semaphore::new(QUEUE_BYTES).into());
            Arc::new(PeerQueue { datagram_share, message_share, sender: Mutex::default() })
        };
        self.is_enabled.then(|| self.queues[peer.index()].get_or_init(create_queue).clone())
    }

    /// Receives at the address of `listener`, also after a reload has changed it.
    pub(super) async fn run(self: Arc<Self>, listener: Listener) {
        let mut listeners = listener.watch_socket();
        let _ =
            self.is_needed.subscribe().wait_for(|&is_needed| is_needed && self.is_enabled).await;
        loop {
            let address =
                listeners.borrow_and_update().as_ref().and_then(|it| it.local_addr().ok());
            let socket = address.and_then(|address| {
                let log_failure = |error: &io::Error| {
                    tracing::warn!(%address, %error, "cannot bind listen.peer for UDP, so packet \
                        loss between regions will delay messages; free that UDP port and restart");
                };
                bind_socket(address).inspect_err(log_failure).ok().map(Arc::new)
            });
            self.socket.lock().clone_from(&socket);
            tokio::select! {
                _ = listeners.changed() => {}
                Some(()) = async { self.receive_datagrams(&*socket?).await } => {}
            }
            self.socket.lock().take();
        }
    }

    async fn receive_datagrams(&self, socket: &UdpSocket) -> Option<()> {
        let mut buffer = vec![0; u16::MAX.into()];
        loop {
            if let Ok(size_bytes) = socket.recv(&mut buffer).await {
                self.enqueue_datagram(&buffer[..size_bytes]);
            }
        }
    }

    /// Returns `None` if it drops the datagram.
    fn enqueue_datagram(&self, datagram: &[u8]) -> Option<()> {
        let queue = self.queues.get(packet::read_sender_index(datagram)?)?.get()?;
        let permit =
            queue.datagram_share.clone().try_acquire_many_owned(datagram.len() as u32).ok()?;
        queue.sender.lock().as_ref()?.try_send((datagram.to_vec(), permit)).ok()
    }

    /// What parity is to make up for. Zero if TCP suffices.
    fn get_loss_probability(&self) -> f64 {
        self.loss_meter.lock().get_loss_probability(Instant::now()).max(self.min_loss_probability)
    }

    fn record_packets(&self, counts: PacketCounts) {
        let mut meter = self.loss_meter.lock();
        let was_lossy = meter.is_lossy;
        meter.add_sample(Instant::now(), counts);
        match (was_lossy, meter.is_lossy) {
            (false, true) => tracing::info!("links to other regions lose packets; sending parity"),
            (true, false) => tracing::info!("links to other regions no longer lose packets"),
            _ => {}
        }
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
    set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
    UdpSocket::from_std(socket)
}
