//! A machine that receives at a limited rate, because of its link or its CPU.
//!
//! Each connection has its own queue, and those with data share the machine equally, as TCP flows
//! and reader tasks do. Once a connection's socket buffers are full, its sender keeps messages in
//! the production [`SendQueue`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rivenhall_protocol::{NodeId, Outgoing, SendQueue};

use crate::cpu::Cpu;
use crate::network::{self, Transmission, count_body_bytes};
use crate::process::ProcessId;
use crate::world::World;

/// Linux's default limits for both ends together.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct Ingress {
    /// Of batch bodies.
    pub(crate) bytes_per_second: Option<u32>,
    pub(crate) cpu: Cpu,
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
    send_queue: SendQueue,
    /// What the sender's writer has taken from `send_queue`, and has not written yet.
    unwritten: Option<Box<dyn Iterator<Item = Outgoing>>>,
}

impl Connection {
    fn take_unwritten(&mut self) -> Option<Outgoing> {
        let unwritten = self.unwritten.as_mut()?;
        let next = unwritten.next().or_else(|| {
            *unwritten = Box::new(std::mem::take(&mut self.send_queue).into_messages());
            unwritten.next()
        });
        self.unwritten.take_if(|_| next.is_none());
        next
    }
}

impl Ingress {
    /// Whether the one socket that receives all datagrams would be dropping them.
    pub(crate) fn is_overflowing(&self) -> bool {
        self.connections.values().map(|it| it.queued_bytes).sum::<usize>() >= SOCKET_BUFFER_BYTES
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

fn find_connection(world: &mut World, source: usize, peer: NodeId) -> Option<&mut Connection> {
    world.network.ingresses.get_mut(&peer.index())?.connections.get_mut(&source)
}

/// Queues `outgoing` at its sender if the connection to `peer` is full, and returns whether it did.
pub(crate) fn defer_outgoing(
    world: &mut World,
    source: ProcessId,
    peer: NodeId,
    outgoing: &Outgoing,
) -> bool {
    let own_node = world.machines[source.machine].node;
    let connection = find_connection(world, source.machine, peer)
        .filter(|it| it.unwritten.is_some() || it.queued_bytes >= SOCKET_BUFFER_BYTES);
    let Some(connection) = connection.filter(|_| !outgoing.is_response()) else { return false };
    connection.unwritten.get_or_insert_with(|| Box::new(std::iter::empty()));
    connection.send_queue.push(own_node, outgoing.clone());
    true
}

/// Lets `source` refill the socket buffers of its connection to `peer`.
fn write_deferred(world: &mut World, source: ProcessId, peer: NodeId) {
    let initial_bytes = world.network.traffic.sent_body_bytes;
    while let written_bytes = world.network.traffic.sent_body_bytes - initial_bytes
        && let Some(connection) = find_connection(world, source.machine, peer)
        && connection.queued_bytes + written_bytes < SOCKET_BUFFER_BYTES
        && let Some(outgoing) = connection.take_unwritten()
    {
        network::write_outgoing(world, source, &[peer], outgoing);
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
    let transfer_time = ingress.bytes_per_second.map(|rate| Duration::from_secs(size_bytes) / rate);
    ingress.cpu.charge_received_frame(world.now, &transmission.frame);
    let service_time = ingress.cpu.get_backlog(world.now).max(transfer_time.unwrap_or_default());
    write_deferred(world, transmission.source, world.machines[machine].node);
    world.schedule(service_time, move |world| {
        transmission.queue_delay += world.now - queued_at;
        network::deliver_frame(world, transmission);
        serve_next_frame(world, machine);
    });
}
