//! Links between machines, and the connections that processes hold over them.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rivenhall_protocol::{
    Encoded, NodeId, Outgoing, PeerFault, PeerMessage, RangeResponse, Record, RecoveryMessage,
    UnverifiedMessage, format_nodes,
};

use crate::checks;
use crate::config::Config;
use crate::datagram::{self, DatagramPath};
use crate::describe::describe_message;
use crate::faults::liars;
use crate::ingress::{self, Ingress};
use crate::process::ProcessId;
use crate::random::{Draw, MICROSECOND, MILLISECOND, Random, SECOND};
use crate::tcp::{TcpModel, TcpStream};
use crate::world::{World, trace};

const MAX_DECODED_FRAMES: usize = 4096;
/// About the size of a header or a compact ack at 64 nodes.
pub(crate) const FRAME_OVERHEAD_BYTES: usize = 1000;
/// For a quarter of the seeds, also after the fault phase.
const LOSSY_TCP: TcpModel =
    TcpModel { packet_bytes: 1500, loss_probability: 0.05, uses_parity: false };
const BACKLOG_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A frame as its receiver decodes it.
pub(crate) type Frame = Result<PeerMessage, PeerFault>;

pub(crate) struct Network {
    /// By source and destination machine.
    pub(crate) links: Vec<Vec<Link>>,
    /// By machine. A twin is connected only to the machines on its side.
    pub(crate) sides: Vec<bool>,
    /// By node.
    pub(crate) twin_machines: Vec<Option<usize>>,
    pub(crate) conditions: Conditions,
    pub(crate) traffic: Traffic,
    /// By destination machine. The others receive at any rate.
    pub(crate) ingresses: BTreeMap<usize, Ingress>,
    /// Without it, links across regions have only their latency.
    pub(crate) tcp_model: Option<TcpModel>,
    /// Whether faulty nodes make their connections look congested, also after the fault phase.
    pub(crate) has_false_timestamps: bool,
    /// Whether the frames that are being written answer a request, and so take TCP.
    is_writing_response: bool,
    /// By hash, so that all receivers of a frame share its signature checks.
    decoded_frames: BTreeMap<[u8; 32], Frame>,
}

/// A frame on its way.
pub(crate) struct Transmission {
    pub(crate) source: ProcessId,
    pub(crate) destination: ProcessId,
    pub(crate) frame: Frame,
    /// Its delay so far beyond the link's latency, which a transport measures.
    pub(crate) queue_delay: Duration,
}

pub(crate) fn count_body_bytes(frame: &Frame) -> usize {
    match frame {
        Ok(PeerMessage::Batch(batch)) => batch.body().len(),
        Ok(PeerMessage::RangeResponse(RangeResponse::Whole(range))) => {
            range.batches().iter().map(|batch| batch.body().len()).sum()
        }
        _ => 0,
    }
}

#[derive(Default)]
pub(crate) struct Link {
    /// The number of partitions that currently drop this link's frames.
    pub(crate) partition_count: u32,
    /// Frames arrive in order, so none arrives before this.
    pub(crate) last_arrival_at: Duration,
    pub(crate) latency: Duration,
    written_at: Duration,
    stream: TcpStream,
    pub(crate) datagrams: DatagramPath,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// The frames that one step sends over one link share a write.
    pub write_count: usize,
    /// With a [`TcpModel`]. Both include parity, but not TCP's acknowledgments and retransmissions.
    pub cross_region_bytes: usize,
    pub cross_region_packet_count: usize,
    /// Bodies only.
    pub cross_region_batch_bytes: usize,
    /// The bodies of batches and whole ranges, on all links.
    pub sent_body_bytes: usize,
    pub cross_region_ack_count: usize,
    /// The bodies of the batches that have been signed.
    pub signed_batch_bytes: usize,
    pub signed_ack_count: usize,
    pub fetch_count: usize,
    pub certificate_count: usize,
}

impl Traffic {
    pub(crate) fn count_record(&mut self, node: NodeId, record: &Record) {
        match record {
            Record::Batch(batch) if batch.header().sender == node => {
                self.signed_batch_bytes += batch.body().len()
            }
            Record::Ack(ack) if ack.signer() == node => self.signed_ack_count += 1,
            _ => {}
        }
    }

    fn count_frame(&mut self, frame: &Frame, is_cross_region: bool) {
        self.sent_body_bytes += count_body_bytes(frame);
        match frame {
            Ok(PeerMessage::Batch(batch)) if is_cross_region => {
                self.cross_region_batch_bytes += batch.body().len()
            }
            Ok(PeerMessage::Ack(_)) if is_cross_region => self.cross_region_ack_count += 1,
            Ok(PeerMessage::Fetch(_)) => self.fetch_count += 1,
            Ok(PeerMessage::Certificate(_)) => self.certificate_count += 1,
            _ => {}
        }
    }
}

/// Per frame. They end with the fault phase.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Conditions {
    pub(crate) loss_probability: f64,
    pub(crate) duplication_probability: f64,
    pub(crate) reordering_probability: f64,
}

impl Network {
    pub(crate) fn new(config: &Config, random: &mut Random) -> Self {
        let machines = 0..config.node_count + config.faulty_nodes.len();
        let mut create_link = |_| Link {
            latency: random.draw_duration(config.max_latency / 16..=config.max_latency),
            ..Link::default()
        };
        let create_links = |_| machines.clone().map(&mut create_link).collect();
        Self {
            links: machines.clone().map(create_links).collect(),
            sides: vec![false; machines.len()],
            twin_machines: vec![None; config.node_count],
            conditions: Conditions::default(),
            traffic: Traffic::default(),
            ingresses: BTreeMap::new(),
            tcp_model: random
                .random_bool(0.25)
                .then(|| TcpModel { uses_parity: random.random(), ..LOSSY_TCP }),
            has_false_timestamps: random.random(),
            is_writing_response: false,
            decoded_frames: BTreeMap::new(),
        }
    }
}

/// Sends to `peer`, or to every connected peer.
pub(crate) fn send_outgoing(
    world: &mut World,
    source: ProcessId,
    peer: Option<NodeId>,
    outgoing: Outgoing,
) {
    let recipients = Vec::from_iter(world.committee.node_ids().filter(|&node| {
        peer.is_none_or(|peer| peer == node)
            && world.get_process(source).peers[node.index()].is_some()
            && !ingress::defer_outgoing(world, source, node, &outgoing)
    }));
    write_outgoing(world, source, &recipients, outgoing);
}

pub(crate) fn write_outgoing(
    world: &mut World,
    source: ProcessId,
    recipients: &[NodeId],
    outgoing: Outgoing,
) {
    world.network.is_writing_response = outgoing.is_response();
    for message in load_messages(world, source, outgoing) {
        trace!(
            world,
            "machine {} sends to {}: {}",
            source.machine,
            format_nodes(recipients),
            describe_message(&message)
        );
        checks::check_message(world, source.machine, &message);
        for &node in recipients {
            liars::filter_outgoing(world, source, node, message.clone());
        }
    }
    world.network.is_writing_response = false;
}

fn load_messages(world: &mut World, id: ProcessId, outgoing: Outgoing) -> Vec<PeerMessage> {
    // Verifying the signature of every ack would take most of a run's time.
    if let Outgoing::Message(message) = &outgoing
        && world.random.random_ratio(31, 32)
    {
        return vec![message.clone()];
    }
    let result = world.get_process(id).reader.load_outgoing(outgoing);
    let frames = checks::check_read(world, id.machine, result).unwrap_or_default();
    let decode_own_frame = |encoded| match decode_frame(world, encoded) {
        Err(fault) if !world.machines[id.machine].is_faulty => {
            panic!("node {} sends a frame that its peers reject: {fault}", id.machine)
        }
        frame => frame.ok(),
    };
    frames.iter().filter_map(decode_own_frame).collect()
}

pub(crate) fn decode_frame(world: &mut World, encoded: &Encoded) -> Frame {
    let (bytes, cache) = (encoded.to_frame(), &mut world.network.decoded_frames);
    if bytes.len() > world.committee.max_frame_bytes() {
        return Err(PeerFault::Body("the frame exceeds max_frame_bytes"));
    }
    if cache.len() == MAX_DECODED_FRAMES {
        cache.clear();
    }
    let mut hasher = blake3::Hasher::new();
    let entry = cache.entry(
        hasher.update(&world.committee.epoch().to_le_bytes()).update(&bytes).finalize().into(),
    );
    entry.or_insert_with(|| PeerMessage::decode(bytes, &world.committee)).clone()
}

pub(crate) fn send_frame(world: &mut World, source: ProcessId, peer: NodeId, frame: Frame) {
    let Some(destination) = world.get_process(source).peers[peer.index()] else { return };
    let conditions =
        if world.is_healed() { Conditions::default() } else { world.network.conditions };
    let link = &mut world.network.links[source.machine][destination.machine];
    if link.partition_count > 0 || world.random.random_bool(conditions.loss_probability) {
        return;
    }
    let (traffic, regions) = (&mut world.network.traffic, &world.config.settings.regions);
    let node = world.machines[source.machine].node;
    let is_cross_region = regions.get(node.index()) != regions.get(peer.index());
    traffic.count_frame(&frame, is_cross_region);
    if let Some(ingress) = world.network.ingresses.get_mut(&source.machine) {
        ingress.cpu.charge_sent_frame(world.now, &frame);
    }
    if std::mem::replace(&mut link.written_at, world.now) < world.now {
        traffic.write_count += 1;
        link.datagrams.count_write(world.now);
    }
    let model = world.network.tcp_model.filter(|_| is_cross_region);
    if let Some(model) = model.filter(|it| it.uses_parity && it.loss_probability > 0.0)
        && conditions.duplication_probability + conditions.reordering_probability == 0.0
        && link.datagrams.admits_frame(&frame)
        && !world.network.is_writing_response
        && !world.network.ingresses.get(&destination.machine).is_some_and(Ingress::is_overflowing)
    {
        let transmission = Transmission { source, destination, frame, queue_delay: Duration::ZERO };
        return datagram::push_frame(world, transmission, model);
    }
    let sent_at = model.map_or(world.now, |model| {
        let size_bytes = FRAME_OVERHEAD_BYTES + count_body_bytes(&frame);
        if matches!(frame, Ok(PeerMessage::Batch(_))) && !world.network.is_writing_response {
            link.stream.padding_started_at.get_or_insert(world.now);
        }
        link.stream.send_bytes(
            world.now,
            size_bytes,
            2 * link.latency,
            model,
            &mut world.random,
            traffic,
        )
    });
    link.last_arrival_at = link.last_arrival_at.max(sent_at + link.latency);
    let (delay, latency) = (link.last_arrival_at - world.now, link.latency);
    let copy_count = 1 + usize::from(world.random.random_bool(conditions.duplication_probability));
    for (copy_index, frame) in std::iter::repeat_n(frame, copy_count).enumerate() {
        let mut delay = delay;
        if copy_index > 0 || world.random.random_bool(conditions.reordering_probability) {
            delay += world.random.draw_duration(MILLISECOND..=2 * SECOND);
        }
        let queue_delay = delay - latency;
        schedule_arrival(world, delay, Transmission { source, destination, frame, queue_delay });
    }
}

pub(crate) fn schedule_arrival(world: &mut World, delay: Duration, mut transmission: Transmission) {
    world.schedule_task(transmission.destination, delay, move |world| {
        if world.get_process(transmission.destination).replica.is_backlogged() {
            transmission.queue_delay += BACKLOG_RETRY_DELAY;
            return schedule_arrival(world, BACKLOG_RETRY_DELAY, transmission);
        }
        ingress::enqueue_frame(world, transmission);
    });
}

pub(crate) fn deliver_frame(world: &mut World, transmission: Transmission) {
    let Transmission { source, destination, frame, mut queue_delay } = transmission;
    if world.network.has_false_timestamps && world.machines[source.machine].is_faulty {
        queue_delay += SECOND;
    }
    let peer = world.machines[source.machine].node;
    if world.get_process(destination).peers[peer.index()] == Some(source)
        || update_connection(world, destination, peer) == Some(source)
    {
        world.get_process(destination).replica.handle_queue_delay(peer, queue_delay);
        receive_frame(world, destination, peer, frame);
    }
}

/// A frame is decoded once, with the latest committee. The result differs for a receiver that lacks a
/// succession, and for a governance message.
fn apply_receiver_epoch(
    world: &mut World,
    id: ProcessId,
    peer: NodeId,
    message: PeerMessage,
) -> Frame {
    let committee = world.get_process(id).reader.committee().clone();
    if committee.epoch() == world.committee.epoch()
        && !matches!(message, PeerMessage::Governance(_))
    {
        return Ok(message);
    }
    let bundle = [UnverifiedMessage::Frame(message.encode().to_frame())];
    PeerMessage::decode_bundle(bundle, &committee).map(|mut it| it.remove(0)).inspect_err(|fault| {
        assert!(
            world.config.is_faulty(peer),
            "M1: machine {} rejects a frame of node {peer}: {fault}",
            id.machine
        );
    })
}

fn receive_frame(world: &mut World, id: ProcessId, peer: NodeId, frame: Frame) {
    let Ok(message) = frame.and_then(|message| apply_receiver_epoch(world, id, peer, message))
    else {
        world.coverage.count("B6: frame rejected");
        return world.pass_input(id, |replica, _| replica.handle_fault(peer, "frame"));
    };
    trace!(world, "machine {} receives from {peer}: {}", id.machine, describe_message(&message));
    if let PeerMessage::Recovery(RecoveryMessage::Response { .. }) = message {
        world.get_process(id).responders.insert(peer);
    }
    if let PeerMessage::Batch(batch) = &message {
        checks::record_received_batch(world, batch.header());
    }
    if let PeerMessage::Ack(ack) = &message {
        let (now, process) = (world.now, world.get_process(id));
        process.received_acks.insert_ack(process.read_clock(now), ack);
        let node = world.machines[id.machine].node;
        // A run without faults measures latency, with many more acks.
        if !world.config.fault_duration.is_zero() {
            world.get_process(id).received_reports.insert_eligible_reports(ack);
        }
        if world.machines[id.machine].disk_loss.is_some() {
            world.get_process(id).received_reports.insert_ack(node, ack);
        }
    }
    if let Some(message) = liars::filter_incoming(world, id, peer, message) {
        world.pass_input(id, |replica, now| replica.handle_message(now, peer, message));
    }
}

/// Both ends of each connection of `machine` notice a change, each within `max_delay`.
pub(crate) fn schedule_reconnection(world: &mut World, machine: usize, max_delay: Duration) {
    for other in 0..world.machines.len() {
        for (local, remote) in [(machine, other), (other, machine)] {
            let Some(id) = world.machines[local].process_id() else { continue };
            let peer = world.machines[remote].node;
            let delay = world.random.draw_duration(500 * MICROSECOND..=max_delay);
            world.schedule_task(id, delay, move |world| {
                update_connection(world, id, peer);
            });
        }
    }
}

/// Connects `id` to the process of `peer` that it can reach now, if any, and returns that.
fn update_connection(world: &mut World, id: ProcessId, peer: NodeId) -> Option<ProcessId> {
    let reachable = find_reachable_process(world, id.machine, peer);
    let previous = std::mem::replace(&mut world.get_process(id).peers[peer.index()], reachable);
    if previous == reachable {
        return reachable;
    }
    if previous.is_some() {
        trace!(world, "machine {} disconnects from {peer}", id.machine);
        world.pass_input(id, |replica, _| replica.handle_disconnected(peer));
    }
    let (links, remote) = (&world.network.links, reachable?.machine);
    let round_trip = links[id.machine][remote].latency + links[remote][id.machine].latency;
    trace!(world, "machine {} connects to {peer} on machine {remote}", id.machine);
    world.pass_input(id, |replica, _| {
        replica.handle_connected(peer);
        replica.handle_round_trip(peer, round_trip);
    });
    reachable
}

fn find_reachable_process(world: &World, local: usize, peer: NodeId) -> Option<ProcessId> {
    let Network { links, sides, twin_machines, .. } = &world.network;
    let node = world.machines[local].node;
    let has_twin = twin_machines[node.index()].or(twin_machines[peer.index()]).is_some();
    let mut candidates = [peer.index()].into_iter().chain(twin_machines[peer.index()]);
    let remote = candidates.find(|&remote| !has_twin || sides[remote] == sides[local])?;
    // A process misses the heartbeats that it should receive, not those that it sends.
    let is_reachable = peer != node && links[remote][local].partition_count == 0;
    // M11: each end's transport follows its log.
    let trusts_peer = |machine: usize, other: NodeId| {
        world.machines[machine].process.as_ref().is_some_and(|process| {
            let entered = process.replica.durable_state().entered_committee();
            process.reader.committee().contains(other) && !entered.is_removed(other)
        })
    };
    let is_reachable = is_reachable && trusts_peer(local, peer) && trusts_peer(remote, node);
    world.machines[remote].process_id().filter(|_| is_reachable)
}
