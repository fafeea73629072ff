//! A node's readers and writers, with the queues and limits of the production transport.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rivenhall_protocol::{
    BlockLayout, MAX_REQUESTS_PER_PEER, NodeId, Outgoing, PeerMessage, SendQueue,
};

use super::node::{Node, Task};
use super::{Role, World, cost, is_partner};
use crate::datagram::draw_block;
use crate::network::Traffic;
use crate::tcp::TcpStream;

const MAX_BUNDLE_LENGTH: usize = 64;
const MAX_BUNDLE_BYTES: usize = 1 << 20;
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
const WINDOW_UPDATE_BYTES: usize = 1 << 20;
/// From a connection's first batch until its first datagram probe is answered.
const DATAGRAM_START_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Frame {
    pub(super) message: PeerMessage,
    pub(super) size_bytes: usize,
    /// Its arrival time on an idle connection.
    pub(super) expected_at_us: u64,
    is_first_of_write: bool,
    /// What its datagrams cost the receiver beyond a TCP segment. `None` if it took TCP.
    datagram_cost_us: Option<f64>,
}

pub(super) enum Segment {
    Frame(Frame),
    /// The peer has read this many bytes.
    WindowUpdate(usize),
}

/// The key has the time in microseconds, the source, and the source's count of segments.
pub(super) type Arrival = ((u64, usize, u64), Segment);

#[derive(Default)]
pub(super) struct Connection {
    unread: VecDeque<Frame>,
    unreported_bytes: usize,
    is_reader_queued: bool,
    send_queue: SendQueue,
    unwritten: VecDeque<Outgoing>,
    responses: VecDeque<Outgoing>,
    response_messages: VecDeque<PeerMessage>,
    unread_at_peer_bytes: usize,
    is_writer_queued: bool,
    ack_sent_at_us: u64,
    stream: TcpStream,
    last_arrival_us: u64,
}

impl Connection {
    pub(super) fn new(node: usize, peer: usize, world: &World) -> Self {
        let is_warm = is_partner(node, peer, world.regions) && !world.run.cold;
        let stream = if is_warm { TcpStream::with_open_window() } else { TcpStream::default() };
        Self { stream, ..Self::default() }
    }
}

impl Node {
    pub(super) fn receive_segment(&mut self, peer: usize, segment: Segment) {
        let connection = &mut self.connections[peer];
        match segment {
            Segment::Frame(frame) => {
                connection.unread.push_back(frame);
                if !std::mem::replace(&mut connection.is_reader_queued, true) {
                    self.run_queue.push_back(Task::Read(peer));
                }
            }
            Segment::WindowUpdate(size_bytes) => {
                connection.unread_at_peer_bytes -= size_bytes;
                self.wake_writer(peer);
            }
        }
    }

    fn send_segment(&mut self, peer: usize, arrival_us: u64, segment: Segment, world: &World) {
        self.segment_count += 1;
        let arrival = ((arrival_us, self.index, self.segment_count), segment);
        world.inboxes[peer].lock().expect("no thread has panicked").push(arrival);
    }

    fn wake_writer(&mut self, peer: usize) {
        if !std::mem::replace(&mut self.connections[peer].is_writer_queued, true) {
            self.run_queue.push_back(Task::Write(peer));
        }
    }

    /// Verifies one bundle, and passes it to the engine.
    pub(super) fn read_bundle(&mut self, peer: usize, world: &World) {
        let connection = &mut self.connections[peer];
        let (mut bundle, mut bundle_bytes) = (Vec::new(), 0);
        while bundle.len() < MAX_BUNDLE_LENGTH
            && bundle_bytes < MAX_BUNDLE_BYTES
            && let Some(frame) = connection.unread.pop_front()
        {
            bundle_bytes += frame.size_bytes;
            bundle.push(frame);
        }
        let segments = bundle.iter().filter(|frame| frame.datagram_cost_us.is_none());
        connection.unreported_bytes += segments.map(|frame| frame.size_bytes).sum::<usize>();
        connection.is_reader_queued = !connection.unread.is_empty();
        self.run_queue.extend(connection.is_reader_queued.then_some(Task::Read(peer)));
        if connection.unreported_bytes >= WINDOW_UPDATE_BYTES {
            let segment = Segment::WindowUpdate(std::mem::take(&mut connection.unreported_bytes));
            let arrival_us = self.now_us as u64 + world.regions.get_delay_us(self.index, peer);
            self.send_segment(peer, arrival_us, segment, world);
        }
        // Half of a write's cost at the receiver is per packet, and half is per wake-up.
        let write_count = bundle.iter().filter(|it| it.is_first_of_write).count() as f64;
        self.charge_time(cost::SOCKET_OPERATION_US * (1.0 + write_count) / 2.0);
        self.charge_time(bundle_bytes as f64 * cost::BYTE_US);
        self.charge_time(bundle.iter().filter_map(|frame| frame.datagram_cost_us).sum());
        // Only each signer's last ack of a bundle is verified.
        let get_counter = |frame: &Frame| match &frame.message {
            PeerMessage::Ack(ack) => Some((ack.signer(), ack.statement.counter)),
            _ => None,
        };
        let last_counters = BTreeMap::from_iter(bundle.iter().filter_map(get_counter));
        for frame in bundle {
            if get_counter(&frame).is_none_or(|(signer, it)| it >= last_counters[&signer]) {
                self.charge_time(cost::compute_verify_us(&frame.message, &world.committee));
                self.engine_input.push_back((peer, frame));
            }
        }
        self.wake_engine();
    }

    pub(super) fn enqueue_outgoing(&mut self, peer: usize, outgoing: Outgoing) {
        let connection = &mut self.connections[peer];
        if !outgoing.is_response() {
            connection.send_queue.push(NodeId(self.index as u16), outgoing);
        } else if connection.responses.len() < 2 * MAX_REQUESTS_PER_PEER {
            connection.responses.push_back(outgoing);
        }
        self.wake_writer(peer);
    }

    /// Live messages precede responses.
    fn take_message(&mut self, peer: usize, world: &World) -> Option<PeerMessage> {
        loop {
            let connection = &mut self.connections[peer];
            if connection.unwritten.is_empty() && !connection.response_messages.is_empty() {
                return connection.response_messages.pop_front();
            }
            let outgoing = connection.unwritten.pop_front();
            match outgoing.or_else(|| connection.responses.pop_front())? {
                Outgoing::Message(message) => return Some(message),
                Outgoing::Batch(index) => {
                    if let Some(batch) = self.log.load_batch(index, &world.chains) {
                        return Some(PeerMessage::Batch(batch));
                    }
                }
                Outgoing::Response(response) => {
                    let messages = self.log.load_response(response, &world.chains);
                    connection.response_messages.extend(messages);
                    self.charge_time(cost::RESPONSE_LOAD_US);
                }
                Outgoing::Range(request) => {
                    self.charge_time(cost::RESPONSE_LOAD_US);
                    let height = self.get_delivered_height(request.id.chain);
                    return Some(self.log.load_range(request, height, &world.chains));
                }
            }
        }
    }

    fn is_withheld(&self, message: &PeerMessage, world: &World) -> bool {
        let signer = match message {
            PeerMessage::Batch(batch) => Some(batch.header().sender),
            PeerMessage::Ack(ack) => Some(ack.signer()),
            PeerMessage::RangeResponse(response) => Some(response.id().chain),
            PeerMessage::FetchDone(fetch) => Some(fetch.chain),
            _ => return false,
        };
        let is_own = signer.is_some_and(|signer| signer.index() == self.index);
        let is_withheld = match self.role {
            Role::Healthy | Role::Slow | Role::Silent => false,
            Role::Dropping => !is_own,
            Role::Abstaining => !is_own || matches!(message, PeerMessage::Ack(_)),
            Role::Withholding => true,
        };
        is_withheld && world.get_load_seconds(self.now_us as u64) >= world.run.fault_start
    }

    pub(super) fn write_frames(&mut self, peer: usize, world: &World) {
        let delay_us = world.regions.get_delay_us(self.index, peer);
        let started_at_us = self.now_us as u64;
        let connection = &mut self.connections[peer];
        connection.is_writer_queued = false;
        if connection.unwritten.is_empty() {
            connection.unwritten.extend(std::mem::take(&mut connection.send_queue).into_messages());
        }
        let (model, started_at) = (world.get_tcp_model(), Duration::from_micros(started_at_us));
        let has_datagrams = (model.uses_parity && world.is_remote(self.index, peer))
            && (connection.stream.padding_started_at)
                .is_some_and(|time| started_at >= time + DATAGRAM_START_DELAY);
        let (mut frames, mut block, mut written_bytes) = (Vec::new(), Vec::new(), 0);
        while self.connections[peer].unread_at_peer_bytes < SOCKET_BUFFER_BYTES
            && written_bytes < MAX_BUNDLE_BYTES
            && let is_live = !self.connections[peer].unwritten.is_empty()
            && let Some(message) = self.take_message(peer, world)
        {
            if self.is_withheld(&message, world) {
                continue;
            }
            if is_live && matches!(message, PeerMessage::Batch(_)) {
                self.connections[peer].stream.padding_started_at.get_or_insert(started_at);
            }
            let is_datagram = has_datagrams && is_live && message.is_datagram_eligible();
            let size_bytes = match is_datagram {
                true => cost::count_frame_bytes(&message, 1.0, &world.committee),
                false => self.measure_frame(peer, &message, started_at_us, world),
            };
            let send_us = cost::compute_send_us(&message, &world.committee);
            self.charge_time(send_us + size_bytes as f64 * cost::BYTE_US);
            let frame = Frame {
                message,
                size_bytes,
                expected_at_us: started_at_us + delay_us,
                is_first_of_write: written_bytes == 0,
                datagram_cost_us: is_datagram.then_some(0.0),
            };
            written_bytes += size_bytes;
            if is_datagram {
                block.push(frame);
            } else {
                let sent_at_us = self.transmit_bytes(peer, size_bytes, started_at_us, world);
                frames.push((sent_at_us + delay_us, frame));
            }
        }
        if written_bytes == 0 {
            return;
        }
        // The frames of one write that fit in a packet arrive together.
        let (mut packet_bytes, mut packet_time_us) = (model.packet_bytes, 0);
        for (arrival_us, frame) in frames.iter_mut().rev() {
            if packet_bytes >= model.packet_bytes {
                (packet_bytes, packet_time_us) = (0, *arrival_us);
            }
            (packet_bytes, *arrival_us) = (packet_bytes + frame.size_bytes, packet_time_us);
        }
        if self.transmit_block(&mut block, world) {
            frames.extend(block.into_iter().map(|frame| (self.now_us as u64 + delay_us, frame)));
        }
        for (arrival_us, frame) in frames {
            self.send_segment(peer, arrival_us, Segment::Frame(frame), world);
        }
        self.usage.write_count += 1;
        self.usage.sent_bytes += written_bytes;
        self.charge_time(cost::SOCKET_OPERATION_US);
        self.wake_writer(peer);
    }

    /// Returns whether it arrives.
    fn transmit_block(&mut self, block: &mut [Frame], world: &World) -> bool {
        let size_bytes = BlockLayout::MAX_BYTES.min(block.iter().map(|it| it.size_bytes).sum());
        let Some(first_frame) = block.first_mut() else { return false };
        let (layout, is_restored) = draw_block(size_bytes, world.get_tcp_model(), &mut self.random);
        let parity_bytes = usize::from(layout.parity_count) * layout.fragment_bytes();
        let cost_us = f64::from(layout.fragment_count() - 1) * cost::DATAGRAM_US
            + parity_bytes as f64 * cost::BYTE_US;
        first_frame.datagram_cost_us = Some(cost_us);
        self.usage.parity_bytes += parity_bytes;
        self.charge_time(cost_us);
        is_restored
    }

    /// The dictionary of tips lacks those of the time since the connection's last ack.
    fn measure_frame(
        &mut self,
        peer: usize,
        message: &PeerMessage,
        now_us: u64,
        world: &World,
    ) -> usize {
        let mut new_tip_ratio = 0.0;
        if matches!(message, PeerMessage::Ack(_)) && world.get_load_seconds(now_us) > 0.0 {
            let sent_at_us = std::mem::replace(&mut self.connections[peer].ack_sent_at_us, now_us);
            new_tip_ratio = ((now_us - sent_at_us) as f64 / self.batch_interval_us).min(1.0);
        }
        cost::count_frame_bytes(message, new_tip_ratio, &world.committee)
    }

    /// Returns when the last packet leaves.
    fn transmit_bytes(
        &mut self,
        peer: usize,
        size_bytes: usize,
        started_at_us: u64,
        world: &World,
    ) -> u64 {
        let connection = &mut self.connections[peer];
        connection.unread_at_peer_bytes += size_bytes;
        let mut sent_at_us = self.now_us as u64;
        if world.is_remote(self.index, peer) {
            let sent_at = connection.stream.send_bytes(
                Duration::from_micros(started_at_us),
                size_bytes,
                Duration::from_micros(2 * world.regions.get_delay_us(self.index, peer)),
                world.get_tcp_model(),
                &mut self.random,
                &mut Traffic::default(),
            );
            sent_at_us = sent_at_us.max(sent_at.as_micros() as u64);
        }
        connection.last_arrival_us = connection.last_arrival_us.max(sent_at_us);
        connection.last_arrival_us
    }
}
