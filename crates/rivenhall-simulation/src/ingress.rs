//! A machine that receives at a limited rate, because of its link or its CPU.
//!
//! Each connection has its own queue, and those with data share the rate equally, as TCP flows do.
//! Only batch bodies take time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::network::{self, Transmission, count_body_bytes};
use crate::world::World;

/// The socket buffers of one connection, and what its sender's queue and cache hold for it.
const CONNECTION_CAPACITY_BYTES: usize = 24 << 20;

#[derive(Default)]
pub(crate) struct Ingress {
    pub(crate) bytes_per_second: u32,
    /// By source machine.
    connections: BTreeMap<usize, Connection>,
    /// Start-time fair queueing: the `served_bytes` of the connection that was chosen last.
    virtual_time: usize,
    is_busy: bool,
}

#[derive(Default)]
struct Connection {
    /// With the time at which each was queued.
    queue: VecDeque<(Duration, Transmission)>,
    queued_bytes: usize,
    served_bytes: usize,
}

impl Ingress {
    /// R4: whether machine `source` drops the batches that it would forward.
    pub(crate) fn is_connection_full(&self, source: usize) -> bool {
        self.connections.get(&source).is_some_and(|it| it.queued_bytes >= CONNECTION_CAPACITY_BYTES)
    }

    fn pop_next(&mut self) -> Option<(Duration, Transmission)> {
        let waiting = self.connections.values_mut().filter(|it| !it.queue.is_empty());
        let connection = waiting.min_by_key(|it| it.served_bytes)?;
        let (queued_at, transmission) = connection.queue.pop_front()?;
        let size_bytes = count_body_bytes(&transmission.frame);
        self.virtual_time = connection.served_bytes;
        connection.served_bytes += size_bytes;
        connection.queued_bytes -= size_bytes;
        Some((queued_at, transmission))
    }
}

/// Takes a frame that has crossed its link.
pub(crate) fn enqueue_frame(world: &mut World, transmission: Transmission) {
    let machine = transmission.destination.machine;
    let Some(ingress) = world.network.ingresses.get_mut(&machine) else {
        return network::deliver_frame(world, transmission);
    };
    let connection = ingress.connections.entry(transmission.source.machine).or_default();
    connection.served_bytes = connection.served_bytes.max(ingress.virtual_time);
    connection.queued_bytes += count_body_bytes(&transmission.frame);
    connection.queue.push_back((world.now, transmission));
    if !ingress.is_busy {
        serve_next_frame(world, machine);
    }
}

fn serve_next_frame(world: &mut World, machine: usize) {
    let ingress = world.network.ingresses.get_mut(&machine).expect("a limit is never removed");
    let next = ingress.pop_next();
    ingress.is_busy = next.is_some();
    let Some((queued_at, mut transmission)) = next else { return };
    let size_bytes = count_body_bytes(&transmission.frame) as u64;
    let service_time = Duration::from_secs(size_bytes) / ingress.bytes_per_second;
    world.schedule(service_time, move |world| {
        transmission.queue_delay += world.now - queued_at;
        network::deliver_frame(world, transmission);
        serve_next_frame(world, machine);
    });
}
