//! Datagrams with parity across regions. The frames of one write form a block, with the production
//! layout, which arrives on time or never.
//!
//! Senders know the true loss. A path uses datagrams once it has been busy for a second, and not
//! while its receiver would drop them.

use std::time::Duration;

use rand::RngExt;
use rivenhall_protocol::{BlockLayout, PeerMessage};

use crate::network::{
    FRAME_OVERHEAD_BYTES, Frame, Transmission, count_body_bytes, schedule_arrival,
};
use crate::random::Random;
use crate::tcp::TcpModel;
use crate::world::World;

/// As in the transport.
const MIN_WRITES_PER_SECOND: u32 = 5;
/// At 64 nodes, without the tip dictionary.
const ACK_BYTES: usize = 2700;

/// One direction of a link.
#[derive(Default)]
pub(crate) struct DatagramPath {
    block: Vec<Transmission>,
    second: u64,
    /// In `second`.
    write_count: u32,
    was_busy: bool,
}

impl DatagramPath {
    pub(crate) fn count_write(&mut self, now: Duration) {
        if std::mem::replace(&mut self.second, now.as_secs()) < now.as_secs() {
            self.was_busy = std::mem::take(&mut self.write_count) >= MIN_WRITES_PER_SECOND;
        }
        self.write_count += 1;
    }

    pub(crate) fn admits_frame(&self, frame: &Frame) -> bool {
        self.was_busy && frame.as_ref().is_ok_and(PeerMessage::is_datagram_eligible)
    }
}

pub(crate) fn push_frame(world: &mut World, transmission: Transmission, model: TcpModel) {
    let (source, destination) = (transmission.source.machine, transmission.destination.machine);
    let block = &mut world.network.links[source][destination].datagrams.block;
    block.push(transmission);
    if block.len() == 1 {
        world.schedule(Duration::ZERO, move |world| send_block(world, source, destination, model));
    }
}

fn send_block(world: &mut World, source: usize, destination: usize, model: TcpModel) {
    let link = &mut world.network.links[source][destination];
    let (block, latency) = (std::mem::take(&mut link.datagrams.block), link.latency);
    let get_size_bytes = |transmission: &Transmission| match &transmission.frame {
        Ok(PeerMessage::Ack(_)) => ACK_BYTES,
        frame => FRAME_OVERHEAD_BYTES + count_body_bytes(frame),
    };
    let size_bytes = BlockLayout::MAX_BYTES.min(block.iter().map(get_size_bytes).sum());
    let (layout, is_restored) = draw_block(size_bytes, model, &mut world.random);
    let packet_count = usize::from(layout.fragment_count());
    world.network.traffic.cross_region_packet_count += packet_count;
    world.network.traffic.cross_region_bytes += packet_count * layout.fragment_bytes();
    if is_restored {
        block.into_iter().for_each(|it| schedule_arrival(world, latency, it));
    }
}

/// The layout of a block, and whether enough of its fragments arrive.
pub(crate) fn draw_block(
    size_bytes: usize,
    model: TcpModel,
    random: &mut Random,
) -> (BlockLayout, bool) {
    let layout = BlockLayout::new(size_bytes, model.packet_bytes, model.loss_probability);
    let losses =
        (0..layout.fragment_count()).filter(|_| random.random_bool(model.loss_probability));
    (layout, losses.count() <= layout.parity_count.into())
}
