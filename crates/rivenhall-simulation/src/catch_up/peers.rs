//! The scripted peers: its links push every batch and ack while the node has credit, and all answer
//! its requests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::SeedableRng;
use rivenhall_protocol::*;

use super::script::Script;
use super::{CatchUpRun, DELIVERY_ROUND_COUNT, INTERVAL, OWN_NODE, get_round};
use crate::random::Random;
use crate::tcp::{TcpModel, TcpStream};

const TCP_MODEL: TcpModel =
    TcpModel { packet_bytes: 60_000, loss_probability: 0.0, uses_parity: false };
/// As in the replica, credit lasts for three of these and three round trips.
const STALL_TIMEOUT: Duration = Duration::from_millis(130);

#[derive(Default)]
struct Connection {
    /// By signer: the last round that the peer has received.
    rounds: BTreeMap<NodeId, u64>,
    /// The peer's sequence numbers are the rounds.
    echoed_round: u64,
    sequence_round: u64,
    own_sequence: Option<u64>,
    is_behind: bool,
    /// The write interval that the node has asked for.
    write_round_count: u64,
    subscriptions: BTreeSet<Feed>,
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
        let echoed_round = get_round(self.now);
        self.connections.insert(peer, Connection { echoed_round, ..Connection::default() });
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
        let peers = Vec::from_iter(connections.keys().copied());
        for (&peer, connection) in &mut connections {
            let mut frames = self.push_feeds(peer, &peers, connection);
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

    /// The signer itself if it is a link of the node, and otherwise the entry of its rank. Without that
    /// entry, it is the node's partner in the signer's region.
    fn find_source(&self, signer: NodeId, peers: &[NodeId]) -> NodeId {
        let partner = NodeId(self.run.get_region(signer) as u16);
        let entry = NodeId(signer.0 - partner.0);
        if peers.contains(&entry) { entry } else { partner }
    }

    fn push_feeds(
        &self,
        peer: NodeId,
        peers: &[NodeId],
        connection: &mut Connection,
    ) -> Vec<Encoded> {
        let timeout =
            3 * (self.run.get_round_trip(OWN_NODE, peer) + self.run.service_time + STALL_TIMEOUT);
        let has_credit = !connection.is_behind
            && connection.echoed_round >= get_round(self.now.saturating_sub(timeout));
        let (mut frames, period) = (Vec::new(), connection.write_round_count.max(1));
        for signer in (1..self.run.node_count).map(NodeId) {
            let is_source = self.find_source(signer, peers) == peer;
            let is_pushed =
                |feed| has_credit && (is_source || connection.subscriptions.contains(&feed));
            let last_round = self.get_received_round(signer, peer);
            let old_round = connection.rounds.insert(signer, last_round).unwrap_or(last_round);
            for round in old_round + 1..=last_round {
                if self
                    .script
                    .get_header(signer, round)
                    .is_some_and(|it| is_pushed(Feed::from_header(it)))
                {
                    let batch = self.script.create_batch(signer, round);
                    frames.push(encode_batch(&batch.header, &batch.body));
                }
                let is_direct = connection.is_behind && signer == peer;
                if round.is_multiple_of(period)
                    && (is_direct || is_pushed(Feed { signer, lane: Lane::Acks }))
                {
                    frames.push(encode_ack(&self.script.create_ack(signer, round)));
                }
            }
        }
        let round = get_round(self.now);
        if self.find_source(peer, peers) == peer
            && round.is_multiple_of(period)
            && std::mem::replace(&mut connection.sequence_round, round) < round
        {
            let acks = connection.rounds.iter().filter(|it| *it.1 > 0);
            let is_congested = self.run.overloaded_peers.contains(&peer);
            let update = LinkUpdate {
                sequence: Some(round),
                echo: connection.own_sequence,
                load: if is_congested { NodeLoad::Congested } else { NodeLoad::Normal },
                acks: acks.map(|(&signer, &round)| (signer, (Incarnation(0), round))).collect(),
                ..LinkUpdate::default()
            };
            frames.push(PeerMessage::Link(Box::new(update)).encode());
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
            PeerMessage::Link(update) => {
                for &(feed, is_subscribed) in &update.subscriptions {
                    connection.subscriptions.remove(&feed);
                    connection.subscriptions.extend(is_subscribed.then_some(feed));
                }
                connection.write_round_count =
                    get_round(Duration::from_millis(update.write_interval_ms.into()));
                connection.is_behind = update.load == NodeLoad::Behind;
                connection.echoed_round = update.echo.unwrap_or(connection.echoed_round);
                connection.own_sequence = update.sequence.or(connection.own_sequence);
                let create_ack =
                    |&it| self.script.create_ack(it, self.get_received_round(it, peer));
                update.ack_requests.iter().map(|signer| encode_ack(&create_ack(signer))).collect()
            }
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
                    if size_bytes < FetchResponse::MAX_BYTES {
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
                    ShardVerificationMode::Correction,
                    &self.script.committee,
                ),
                certificate.map(|it| RangeProof::new(&batches, it)).as_ref(),
            ),
        }
    }
}
