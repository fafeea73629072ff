//! The scripted peers: they push the feeds that the node subscribes to, and answer its requests.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::SeedableRng;
use rivenhall_protocol::*;

use super::script::Script;
use super::{CatchUpRun, DELIVERY_ROUND_COUNT, INTERVAL, OWN_NODE, get_round};
use crate::random::Random;
use crate::tcp::{TcpModel, TcpStream};

const TCP_MODEL: TcpModel =
    TcpModel { packet_bytes: 60_000, loss_probability: 0.0, uses_parity: false };
/// The socket buffers, and what a send queue finds in the cache. Beyond this, pushed batches are dropped.
const MAX_QUEUED_BYTES: usize = 20 << 20;
const RECENT_BATCH_COUNT: u64 = 64;
const ROUNDS_PER_DIRECT_ACK: u64 = 33;
const ROUNDS_PER_FOLLOWER_ACK: u64 = 8;

#[derive(Default)]
struct Connection {
    /// By signer: the subscribed lanes, and the last round that the peer has received.
    feeds: BTreeMap<NodeId, (LaneSet, u64)>,
    is_following: bool,
    /// Each of these queues has the arrival times.
    requests: VecDeque<(Duration, PeerMessage)>,
    frames: VecDeque<(Duration, Encoded)>,
    queued_bytes: usize,
    /// The part of `queued_bytes` that has crossed the node's link.
    transferred_bytes: usize,
    /// For fair queueing, as in [`Ingress`](crate::ingress::Ingress).
    served_bytes: usize,
    stream: TcpStream,
}

pub(super) struct ScriptedPeers<'a> {
    run: &'a CatchUpRun,
    pub(super) script: Script<'a>,
    connections: BTreeMap<NodeId, Connection>,
    now: Duration,
    virtual_time: usize,
}

impl<'a> ScriptedPeers<'a> {
    pub(super) fn new(run: &'a CatchUpRun) -> Self {
        let (script, connections) = (Script::new(run), BTreeMap::new());
        Self { run, script, connections, now: Duration::ZERO, virtual_time: 0 }
    }

    pub(super) fn open_connection(&mut self, peer: NodeId) {
        let feeds = [(peer, (LaneSet::ALL, get_round(self.now).saturating_sub(1)))].into();
        self.connections.insert(peer, Connection { feeds, ..Connection::default() });
    }

    pub(super) fn close_connections(&mut self) {
        self.connections.clear();
    }

    pub(super) fn push_request(&mut self, peer: NodeId, message: PeerMessage) {
        let arrives_at =
            self.now + self.run.get_round_trip(OWN_NODE, peer) / 2 + self.run.service_time;
        if let Some(connection) = self.connections.get_mut(&peer) {
            connection.requests.push_back((arrives_at, message));
        }
    }

    /// The next frame that has arrived, with its peer and the time that it has waited.
    pub(super) fn pop_frame(&mut self) -> Option<(NodeId, Duration, Encoded)> {
        let (&peer, connection) = (self.connections.iter_mut())
            .filter(|(_, it)| {
                it.frames.front().is_some_and(|(arrives_at, frame)| {
                    *arrives_at <= self.now && frame.size_bytes() <= it.transferred_bytes
                })
            })
            .min_by_key(|(_, it)| it.served_bytes)?;
        let (arrived_at, frame) = connection.frames.pop_front()?;
        self.virtual_time = self.virtual_time.max(connection.served_bytes);
        connection.served_bytes = self.virtual_time + frame.size_bytes();
        connection.queued_bytes -= frame.size_bytes();
        connection.transferred_bytes -= frame.size_bytes();
        Some((peer, self.now - arrived_at, frame))
    }

    pub(super) fn advance(&mut self, now: Duration) {
        (get_round(self.now) + 1..=get_round(now)).for_each(|it| self.script.sign_batches(it));
        let elapsed = now - std::mem::replace(&mut self.now, now);
        let mut connections = std::mem::take(&mut self.connections);
        for (&peer, connection) in &mut connections {
            let mut frames = self.forward_feeds(peer, connection);
            while let Some((_, request)) = connection.requests.pop_front_if(|it| it.0 <= now) {
                frames.extend(self.answer_request(peer, request, connection));
            }
            frames.into_iter().for_each(|frame| self.send_frame(peer, frame, connection));
        }
        self.connections = connections;
        self.transfer_bytes(elapsed);
    }

    fn transfer_bytes(&mut self, elapsed: Duration) {
        let rate = self.run.link_bytes_per_second;
        let mut free_bytes = rate.map_or(usize::MAX, |it| it * elapsed.as_millis() as usize / 1000);
        let mut connections = Vec::from_iter(self.connections.values_mut());
        connections.sort_by_key(|it| it.queued_bytes - it.transferred_bytes);
        for (sharer_count, connection) in (1..=connections.len()).rev().zip(connections) {
            let waiting_bytes = connection.queued_bytes - connection.transferred_bytes;
            let size_bytes = waiting_bytes.min(free_bytes / sharer_count);
            connection.transferred_bytes += size_bytes;
            free_bytes -= size_bytes;
        }
    }

    fn send_frame(&self, peer: NodeId, frame: Encoded, connection: &mut Connection) {
        let (round_trip, size_bytes) =
            (self.run.get_round_trip(OWN_NODE, peer), frame.size_bytes());
        let random = &mut Random::seed_from_u64(0);
        let sent_at = connection.stream.send_bytes(
            self.now,
            size_bytes,
            round_trip,
            TCP_MODEL,
            random,
            &mut Default::default(),
        );
        connection.queued_bytes += size_bytes;
        connection.frames.push_back((sent_at + round_trip / 2, frame));
    }

    fn get_received_round(&self, signer: NodeId, peer: NodeId) -> u64 {
        get_round(self.now.saturating_sub(self.run.get_round_trip(signer, peer) / 2))
    }

    fn encode_pushed_batch(&self, signer: NodeId, height: u64, lanes: LaneSet) -> Option<Encoded> {
        let lane = Lane::from_header(self.script.get_header(signer, height)?);
        let batch = lanes.contains(lane).then(|| self.script.create_batch(signer, height))?;
        Some(encode_batch(&batch.header, &batch.body))
    }

    fn forward_feeds(&self, peer: NodeId, connection: &mut Connection) -> Vec<Encoded> {
        let mut frames = Vec::new();
        let period =
            if connection.is_following { ROUNDS_PER_FOLLOWER_ACK } else { ROUNDS_PER_DIRECT_ACK };
        connection.feeds.entry(peer).or_insert((LaneSet::default(), get_round(self.now)));
        for (&signer, (lanes, round)) in &mut connection.feeds {
            while *round < self.get_received_round(signer, peer) {
                *round += 1;
                if connection.queued_bytes < MAX_QUEUED_BYTES {
                    frames.extend(self.encode_pushed_batch(signer, *round, *lanes));
                }
                let is_direct_round = (*round + u64::from(peer.0))
                    .is_multiple_of(period * u64::from(self.run.node_count.div_ceil(64)));
                if lanes.contains(Lane::Acks) || (signer == peer && is_direct_round) {
                    frames.push(encode_ack(&self.script.create_ack(signer, *round)));
                }
            }
        }
        frames
    }

    fn answer_request(
        &mut self,
        peer: NodeId,
        request: PeerMessage,
        connection: &mut Connection,
    ) -> Vec<Encoded> {
        match request {
            PeerMessage::RelayRequest(request) => self.replace_feeds(peer, request, connection),
            PeerMessage::Fetch(fetch) => self.answer_fetch(fetch),
            PeerMessage::RangeRequest(request) => vec![self.answer_range_request(peer, request)],
            PeerMessage::Recovery(RecoveryMessage::Request { nonce }) => {
                let response = RecoveryMessage::Response { nonce, statements: Default::default() };
                vec![PeerMessage::Recovery(response).encode()]
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn get_delivered_height(&self) -> u64 {
        get_round(self.now).saturating_sub(DELIVERY_ROUND_COUNT)
    }

    /// Returns the batches with which the new feeds start.
    fn replace_feeds(
        &self,
        peer: NodeId,
        request: RelayRequest,
        connection: &mut Connection,
    ) -> Vec<Encoded> {
        let (old_feeds, mut batches) = (std::mem::take(&mut connection.feeds), Vec::new());
        let was_following = std::mem::replace(&mut connection.is_following, request.is_following);
        let floor_height = self
            .get_delivered_height()
            .saturating_sub(RECENT_BATCH_COUNT * u64::from(was_following));
        for FeedSelection { signer, lanes, stored_height, .. } in request.selections {
            let round = self.get_received_round(signer, peer);
            connection.feeds.insert(signer, (lanes, round));
            let lanes = old_feeds.get(&signer).map_or(lanes, |old| lanes.subtract(old.0));
            let heights = stored_height.0.max(floor_height) + 1..=round;
            batches.extend(heights.map(|height| (height, signer, lanes)));
        }
        batches.sort_by_key(|&(height, ..)| height);
        batches
            .into_iter()
            .filter_map(|(height, signer, lanes)| self.encode_pushed_batch(signer, height, lanes))
            .collect()
    }

    fn answer_fetch(&mut self, fetch: Fetch) -> Vec<Encoded> {
        let (mut frames, mut size_bytes) = (Vec::new(), 0);
        let last_delivered = fetch.last.0.min(self.get_delivered_height());
        let first_header = self.script.get_header(fetch.chain, fetch.first.0);
        match fetch.kind {
            _ if first_header.is_none_or(|it| self.is_compacted(it.range_id())) => {}
            FetchKind::Certificate if last_delivered < fetch.first.0 => {}
            FetchKind::Certificate => {
                let certificate =
                    self.script.create_certificate(fetch.chain, fetch.first.0, last_delivered);
                frames.push(encode_certificate(&certificate));
            }
            FetchKind::Batches => {
                for height in fetch.first.0..=fetch.last.0 {
                    if size_bytes < FetchResponse::MAX_BYTES && !fetch.is_excluded(Height(height)) {
                        let batch = self.script.create_batch(fetch.chain, height);
                        size_bytes += batch.body.len();
                        frames.push(encode_batch(&batch.header, &batch.body));
                    }
                }
            }
        }
        frames.push(PeerMessage::FetchDone(fetch).encode());
        frames
    }

    fn is_compacted(&self, id: RangeId) -> bool {
        let ends = self.script.find_range(id).zip(self.run.compaction_age);
        ends.is_some_and(|((_, last), age)| INTERVAL * last as u32 + age <= self.now)
    }

    fn answer_range_request(&mut self, peer: NodeId, request: RangeRequest) -> Encoded {
        let (id, is_compacted) = (request.id, self.is_compacted(request.id));
        if self.script.find_range(id).is_none_or(|(_, last)| last > self.get_delivered_height())
            || (request.is_shard_only && !is_compacted)
        {
            return PeerMessage::RangeResponse(RangeResponse::Absent(id)).encode();
        }
        let batches = self.script.create_batches(id);
        let last = batches[batches.len() - 1].header.height.0;
        let certificate =
            (!request.is_shard_only).then(|| self.script.create_certificate(id.chain, last, last));
        match certificate {
            Some(certificate) if !is_compacted => {
                encode_range(&Range::assemble(&batches, certificate))
            }
            _ => encode_shard(
                &Shard::from_batches(
                    &batches,
                    peer,
                    Protection::Correction,
                    &self.script.committee,
                ),
                certificate.map(|it| RangeProof::new(&batches, it)).as_ref(),
            ),
        }
    }
}
