//! The datagrams of one connection: sending blocks and probes, and receiving the peer's.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use rivenhall_protocol::{
    BlockDecoder, BlockLayout, NodeId, Packet, PeerFault, UnverifiedMessage, split_block_frame,
};
use tokio::net::lookup_host;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep_until};

use super::block::Block;
use super::packet::{OVERHEAD_BYTES, PacketKey};
use super::policy::{CircuitBreaker, RetransmissionFilter};
use super::{Endpoint, PeerQueue, QUEUE_LENGTH};
use crate::moderation::suspend_moderation;
use crate::peer::arrival::ArrivalEstimator;
use crate::peer::connection::Connection;
use crate::peer::error::ConnectionError;
use crate::peer::reader::{MAX_BUNDLE_LENGTH, pass_messages};
use crate::peer::socket::read_statistics;
use crate::peer::tls::PeerStream;
use crate::peer::{PeerEvent, TransportConfig};

/// More than a connection to a stopped peer lasts for.
const BLOCKED_PROBE_COUNT: u32 = 30;

pub(in crate::peer) struct Path {
    endpoint: Arc<Endpoint>,
    queue: Arc<PeerQueue>,
    created_at: Instant,
    /// Random, and sent only in probes. A report must repeat it, or a liar could point its host name
    /// at a third party, report without receiving, and have its feeds sent there.
    token: u64,
    breaker: Mutex<CircuitBreaker>,
    /// Locked for a whole block, so that packets leave in the order of their numbers.
    sender: tokio::sync::Mutex<Sender>,
    receive_key: PacketKey,
}

struct Sender {
    key: PacketKey,
    next_number: u64,
    /// Resolved for the first probe or report.
    address: Option<SocketAddr>,
    /// As of the last probe.
    max_fragment_bytes: usize,
}

impl Sender {
    /// Sends each packet at its time. One that cannot be sent counts as lost.
    async fn send_packets(
        &mut self,
        endpoint: &Endpoint,
        packets: impl IntoIterator<Item = (Packet, Instant)>,
    ) {
        let Some((socket, address)) = endpoint.socket.lock().clone().zip(self.address) else {
            return;
        };
        let mut datagram = Vec::with_capacity(self.max_fragment_bytes + OVERHEAD_BYTES);
        for (packet, send_at) in packets {
            if Instant::now() < send_at {
                sleep_until(send_at).await;
            }
            self.key.seal_packet(self.next_number, &packet, &mut datagram);
            self.next_number += 1;
            let _ = socket.send_to(&datagram, address).await;
        }
    }
}

impl Path {
    /// `None` if `peer` uses only TCP. So do all peers of an interceptor, which must see every frame.
    pub(in crate::peer) fn new(
        config: &TransportConfig,
        peer: NodeId,
        stream: &PeerStream,
    ) -> Option<Self> {
        let uses_datagrams = config.is_remote(peer) && config.interceptor.is_none();
        let queue = uses_datagrams.then(|| config.endpoint.open_queue(peer))??;
        let key = PacketKey::export(stream, config.node);
        Some(Self {
            endpoint: config.endpoint.clone(),
            queue,
            created_at: Instant::now(),
            token: rand::random(),
            breaker: Mutex::default(),
            sender: Sender { key, next_number: 0, address: None, max_fragment_bytes: 0 }.into(),
            receive_key: PacketKey::export(stream, peer),
        })
    }

    /// Serves the path of `connection`, if it has one.
    pub(in crate::peer) async fn run(
        connection: Arc<Connection>,
    ) -> Result<Infallible, ConnectionError> {
        let Some(path) = &connection.datagram_path else { return std::future::pending().await };
        tokio::select! {
            result = path.receive_packets(&connection) => result,
            never = path.send_probes(&connection) => match never {},
        }
    }

    pub(in crate::peer) fn record_batch(&self) {
        self.breaker.lock().record_batch();
    }

    /// Returns an empty block for the batches and acks of one write, unless they are to take TCP.
    pub(in crate::peer) fn start_block(&self) -> Option<Block> {
        let is_admitted = self.breaker.lock().admit_write()
            && self.endpoint.pacer.lock().has_capacity(Instant::now());
        is_admitted.then(|| Block::new(self.created_at.elapsed().as_millis() as u32))
    }

    pub(in crate::peer) async fn send_block(&self, block: Block) {
        if !block.has_messages() {
            return;
        }
        let (mut bytes, mut sender) = (block.bytes, self.sender.lock().await);
        let loss_probability = self.endpoint.get_loss_probability();
        let layout = BlockLayout::new(bytes.len(), sender.max_fragment_bytes, loss_probability);
        layout.append_parity(&mut bytes);
        let (count, size_bytes) =
            (layout.fragment_count(), layout.fragment_bytes() + OVERHEAD_BYTES);
        let send_times =
            self.endpoint.pacer.lock().schedule_block(Instant::now(), count.into(), size_bytes);
        let mut fragments = Bytes::from(bytes);
        let create_packet = move |index| Packet::Fragment {
            layout,
            index,
            bytes: fragments.split_to(layout.fragment_bytes()),
        };
        sender.send_packets(&self.endpoint, (0..count).map(create_packet).zip(send_times)).await;
    }

    /// Measures the loss of the TCP connection, and probes the path while this node has loss.
    async fn send_probes(&self, connection: &Connection) -> Infallible {
        let tick_interval = connection.heartbeat.lock().tick_interval;
        let mut ticks = interval_at(connection.transport.started_at, tick_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut filter = RetransmissionFilter::default();
        loop {
            ticks.tick().await;
            let is_active = self.breaker.lock().handle_tick();
            let Some(Ok(current)) = is_active.then(|| read_statistics(&connection.socket)) else {
                continue;
            };
            self.endpoint.record_packets(filter.add_statistics(current));
            if self.endpoint.get_loss_probability() > 0.0 {
                // UDP's header is smaller than TCP's.
                let fragment_bytes = current.segment_bytes.saturating_sub(OVERHEAD_BYTES);
                self.sender.lock().await.max_fragment_bytes = fragment_bytes;
                let has_loss = self.endpoint.loss_meter.lock().is_lossy;
                let probe = Packet::Probe { token: self.token, fragment_bytes, has_loss };
                self.send_control_packet(connection, probe).await;
                if self.breaker.lock().count_probe() == BLOCKED_PROBE_COUNT {
                    tracing::warn!(
                        peer = %connection.peer,
                        "a peer answers no datagrams, so packet loss delays messages; admit UDP to \
                         both nodes' peer ports, and unset protocol.disable_parity"
                    );
                }
            }
        }
    }

    async fn send_control_packet(&self, connection: &Connection, packet: Packet) {
        let mut sender = self.sender.lock().await;
        if sender.address.is_none() {
            sender.address = Self::resolve_address(connection).await;
        }
        sender.send_packets(&self.endpoint, [(packet, Instant::now())]).await;
    }

    /// Datagrams go only to an address from the committee file: preferably that of the connection,
    /// or else one of its family.
    async fn resolve_address(
        Connection { transport, peer, socket, .. }: &Connection,
    ) -> Option<SocketAddr> {
        let connected = socket.peer_addr().ok()?.ip().to_canonical();
        let trust = transport.config.trust.get_current();
        let addresses = lookup_host(&trust.peer_tls.get_entry(*peer).peer_address).await.ok()?;
        addresses.min_by_key(|it| (it.ip() != connected, it.is_ipv4() != connected.is_ipv4()))
    }

    /// While the engine takes no messages, probes get no report, and so the peer returns to TCP.
    async fn receive_packets(
        &self,
        connection: &Connection,
    ) -> Result<Infallible, ConnectionError> {
        let (sender, mut datagrams) = mpsc::channel(QUEUE_LENGTH);
        *self.queue.sender.lock() = Some(sender);
        let (mut decoder, mut arrival) = (BlockDecoder::default(), ArrivalEstimator::default());
        let (mut next_control_number, mut received_count, mut overhead_bytes) = (0, 0, 0);
        loop {
            let (datagram, _permit) = datagrams.recv().await.ok_or(ConnectionError::Replaced)?;
            let size_bytes = datagram.len() as u64;
            let Some((number, plaintext)) = self.receive_key.open_packet(datagram) else {
                continue;
            };
            suspend_moderation();
            let packet = Packet::decode(plaintext).ok_or(PeerFault::Datagram)?;
            overhead_bytes += if packet.is_data() { OVERHEAD_BYTES as u64 } else { size_bytes };
            match packet {
                Packet::Fragment { layout, index, bytes } => {
                    let block_number = number.wrapping_sub(index.into());
                    let block = decoder.insert_fragment(block_number, layout, index, bytes)?;
                    if let Some(block) = block {
                        pass_block(connection, &block, &mut arrival, &self.queue.message_share)
                            .await?;
                    }
                }
                // A duplicate, or one that a later one has overtaken.
                _ if number < next_control_number => {}
                Packet::Probe { token, has_loss, .. } => {
                    if has_loss {
                        self.endpoint
                            .loss_meter
                            .lock()
                            .handle_peer_loss(Instant::now(), connection.peer);
                    }
                    next_control_number = number.saturating_add(1);
                    let report = Packet::Report { token, probe_number: number, received_count };
                    self.send_control_packet(connection, report).await;
                    let size_bytes = std::mem::take(&mut overhead_bytes);
                    let event = PeerEvent::Overhead { peer: connection.peer, size_bytes };
                    connection.transport.send_event(event).await;
                }
                Packet::Report { token, probe_number, received_count } => {
                    next_control_number = number.saturating_add(1);
                    self.handle_report(token, probe_number, received_count).await?;
                }
            }
            received_count += 1;
        }
    }

    async fn handle_report(
        &self,
        token: u64,
        probe_number: u64,
        received_count: u64,
    ) -> Result<(), PeerFault> {
        if token != self.token || probe_number >= self.sender.lock().await.next_number {
            return Err(PeerFault::Datagram);
        }
        let counts = self.breaker.lock().handle_report(probe_number, received_count);
        counts.into_iter().for_each(|counts| self.endpoint.record_packets(counts));
        Ok(())
    }
}

/// `byte_share` must exceed the largest block.
async fn pass_block(
    connection: &Connection,
    mut block: &[u8],
    arrival: &mut ArrivalEstimator,
    byte_share: &Arc<Semaphore>,
) -> Result<(), ConnectionError> {
    arrival.handle_timestamp(Instant::now(), block.try_get_u32().or(Err(PeerFault::Datagram))?);
    let mut frames = Vec::new();
    while !block.is_empty() {
        let message = split_block_frame(&mut block).ok_or(PeerFault::Datagram)?;
        let acquisition = byte_share.clone().acquire_many_owned(message.len() as u32);
        let permit = acquisition.await.or(Err(ConnectionError::Stopping))?;
        // Caches retain a batch, which must not pin the whole block.
        let frame = UnverifiedMessage::Frame(Bytes::copy_from_slice(message));
        frames.push((frame, (permit, arrival.get_expected_time())));
        if block.is_empty() || frames.len() == MAX_BUNDLE_LENGTH {
            pass_messages(connection, std::mem::take(&mut frames)).await?;
        }
    }
    Ok(())
}
