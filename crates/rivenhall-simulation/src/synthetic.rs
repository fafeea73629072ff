//! The traffic that node 0 receives from a fault-free committee, computed without running the peers.
//! The benchmarks of one node's cost replay it. Node `i` is in region `i` modulo the region count.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rivenhall_protocol::*;
use serde::Deserialize;

pub const OWN_NODE: NodeId = NodeId(0);
/// Messages that arrive within this time are one step.
pub const STEP: Duration = Duration::from_micros(STEP_US);
const STEP_US: u64 = 200;
const TICKS_PER_INTERVAL: u64 = 6;

#[derive(clap::Args)]
pub struct SyntheticLoad {
    /// A multiple of 8
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(16..=1024))]
    pub nodes: u16,
    /// The time between a node's batches, and between its acks
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=1000))]
    pub interval_ms: u64,
    /// Messages of 2,000 bytes per second, from all peers together
    #[arg(long, default_value_t = 50_000)]
    pub rate: u64,
    /// Makes the rate of peer i proportional to 1/i, instead of equal
    #[arg(long)]
    pub skewed: bool,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=60))]
    pub seconds: u64,
    /// Makes the node lag: batches arrive this much later than acks
    #[arg(long, default_value_t = 0)]
    batch_delay_ms: u64,
    /// Every eighth batch of a chain arrives this much later than the others
    #[arg(long, default_value_t = 0)]
    stripe_delay_ms: u64,
}

/// The content of a regions file.
#[derive(Deserialize)]
pub struct Regions {
    round_trip_ms: Vec<Vec<u64>>,
}

impl Regions {
    pub(crate) fn count(&self) -> usize {
        self.round_trip_ms.len()
    }

    pub fn format_name(&self, node: usize) -> String {
        format!("region-{}", node % self.count())
    }

    pub(crate) fn get_delay_us(&self, source: usize, destination: usize) -> u64 {
        self.round_trip_ms[source % self.count()][destination % self.count()] * 500
    }

    /// R6: the peer from which node 0 gets `feed`. A region of over 11 nodes has other exits, and
    /// pulls instead of some pushes.
    fn find_source(&self, feed: Feed, node_count: usize) -> NodeId {
        let (signer, count) = (feed.signer.index(), self.count());
        let stripe = if let Lane::Stripe(stripe) = feed.lane { Some(stripe.into()) } else { None };
        match NodeId(((signer + stripe.unwrap_or(0) * count) % node_count / count * count) as u16) {
            OWN_NODE if signer.is_multiple_of(count) => feed.signer,
            OWN_NODE => NodeId((signer % count) as u16),
            // Node 0 would take itself for the exit.
            entry if entry == feed.signer && stripe.is_some() => {
                self.find_substitute(feed.signer, node_count)
            }
            entry => entry,
        }
    }

    /// A neighbor that relays the items of `signer` in place of node 0.
    pub fn find_substitute(&self, signer: NodeId, node_count: usize) -> NodeId {
        let mut neighbors = (0..node_count as u16).step_by(self.count()).skip(1).map(NodeId);
        neighbors.find(|&neighbor| neighbor != signer).unwrap_or(signer)
    }

    pub fn is_local(&self, node: NodeId) -> bool {
        node.index().is_multiple_of(self.count())
    }
}

enum SignedMessage {
    Batch(Batch),
    Ack(Ack),
}

pub enum Frame {
    /// With its signer.
    Batch(NodeId, Bytes),
    CompactAck(Bytes),
}

/// The frames of each [`STEP`], by connection.
pub type Steps = Vec<BTreeMap<NodeId, Vec<Frame>>>;

/// Everything that the peers sign, by signer, each with the step in which it reaches the region of node 0.
pub struct PeerHistory {
    quorum: usize,
    batches: Vec<Vec<(u64, Batch)>>,
    acks: Vec<Vec<(u64, Ack)>>,
}

impl PeerHistory {
    /// The messages per second of each chain, in a history of `seconds`.
    pub fn compute_sender_rates(&self, seconds: u64) -> Vec<f64> {
        let count_messages = |(_, batch): &(u64, Batch)| f64::from(batch.header.message_count);
        let counts = self.batches.iter().map(|it| it.iter().map(count_messages).sum::<f64>());
        counts.map(|count| count / seconds as f64).collect()
    }

    /// R1, R2, R5: the response to `request` of a peer in the region of node 0, during `step`.
    pub fn answer_request(&self, request: &PeerMessage, step: u64) -> Vec<Encoded> {
        match *request {
            PeerMessage::Fetch(fetch) => {
                let mut frames = match fetch.kind {
                    FetchKind::Batches => self.encode_batches(fetch, step),
                    FetchKind::Certificate => Vec::from_iter(
                        ((fetch.first.0..=fetch.last.0).rev())
                            .find_map(|it| self.build_certificate(fetch, Height(it), step))
                            .map(|certificate| encode_certificate(&certificate)),
                    ),
                };
                frames.push(PeerMessage::FetchDone(fetch).encode());
                frames
            }
            PeerMessage::RangeRequest(RangeRequest { id, .. }) => {
                let absent = || PeerMessage::RangeResponse(RangeResponse::Absent(id)).encode();
                vec![self.build_range(id, step).map_or_else(absent, |it| encode_range(&it))]
            }
            _ => Vec::new(),
        }
    }

    fn list_batches(&self, chain: NodeId, first: Height) -> impl Iterator<Item = &(u64, Batch)> {
        self.batches[chain.index()].iter().skip(first.0 as usize - 1)
    }

    fn encode_batches(&self, fetch: Fetch, step: u64) -> Vec<Encoded> {
        let mut size_bytes = 0;
        let is_included = |(arrival_step, batch): &&(u64, Batch)| {
            let is_full = size_bytes >= FetchResponse::MAX_BYTES;
            size_bytes += batch.body.len();
            *arrival_step <= step && batch.header.height <= fetch.last && !is_full
        };
        let batches = self.list_batches(fetch.chain, fetch.first).take_while(is_included);
        batches.map(|(_, batch)| encode_batch(&batch.header, &batch.body)).collect()
    }

    /// Of the first acks for `height`, with the headers from `fetch.first` on.
    fn build_certificate(&self, fetch: Fetch, height: Height, step: u64) -> Option<Certificate> {
        let get_height = |ack: &Ack| ack.get_tip(fetch.chain).height;
        let acks = (self.acks.iter())
            .filter_map(|acks| acks.get(acks.partition_point(|it| get_height(&it.1) < height)))
            .filter_map(|(arrival_step, ack)| (*arrival_step <= step).then_some(ack));
        let acks = Vec::from_iter(acks.take(self.quorum));
        let last =
            acks.iter().map(|ack| get_height(ack)).max().filter(|_| acks.len() == self.quorum)?;
        let headers = self.list_batches(fetch.chain, fetch.first).map(|it| &it.1.header.content);
        Some(Certificate {
            headers: headers.take_while(|header| header.height <= last).cloned().collect(),
            acks: acks.iter().map(|ack| ack.prove_tip(fetch.chain)).collect(),
        })
    }

    fn build_range(&self, id: RangeId, step: u64) -> Option<Range> {
        let batches = self.batches[id.chain.index()].iter().map(|it| &it.1);
        let batches = Vec::from_iter(batches.filter(|it| it.header.range_id() == id).cloned());
        let last = batches.last().filter(|batch| batch.header.range.is_last)?.header.height;
        let fetch = Fetch::new(FetchKind::Certificate, id.chain, last, last);
        Some(Range::assemble(&batches, self.build_certificate(fetch, last, step)?))
    }
}

impl SyntheticLoad {
    /// Each peer signs a batch and an ack per interval, at a phase of its own. `keys` is by node.
    pub fn generate_steps(
        &self,
        committee: &Committee,
        keys: &[SigningKey],
        regions: &Regions,
    ) -> (Steps, PeerHistory) {
        let (interval_us, duration_us) = (self.interval_ms * 1000, self.seconds * 1_000_000);
        let node_count = committee.size();
        let get_phase_us =
            |node: usize| node as u64 * (interval_us * 618_034 / 1_000_000) % interval_us;
        let compute_delivery_delay_us = |chain, node| {
            let mut delays_us = Vec::from_iter((0..node_count).map(|signer| {
                regions.get_delay_us(chain, signer) + regions.get_delay_us(signer, node)
            }));
            *delays_us.select_nth_unstable(committee.quorum() - 1).1 + interval_us
        };
        let delivery_delays_us: Vec<Vec<_>> = (0..regions.count())
            .map(|node| (0..node_count).map(|it| compute_delivery_delay_us(it, node)).collect())
            .collect();

        let (mut steps, mut in_flight) = (Steps::new(), BTreeMap::new());
        let mut encoders = vec![AckEncoder::new(committee); node_count];
        let (batches, acks) = (vec![Vec::new(); node_count], vec![Vec::new(); node_count]);
        let mut history = PeerHistory { quorum: committee.quorum(), batches, acks };
        let mut receive_message =
            |((step, ..), (source, message)): ((u64, usize, u64), (NodeId, _))| {
                let frame = match message {
                    SignedMessage::Batch(Batch { header, body }) => {
                        let (sender, frame) =
                            (header.sender, encode_batch(&header, &body).to_frame());
                        let body = frame.slice(frame.len() - body.len()..);
                        history.batches[sender.index()].push((step, Batch { header, body }));
                        Frame::Batch(sender, frame)
                    }
                    SignedMessage::Ack(ack) => {
                        let frame = encoders[source.index()].encode_ack(&ack).to_frame();
                        history.acks[ack.signer().index()].push((step, ack));
                        Frame::CompactAck(frame)
                    }
                };
                steps.resize_with(step as usize + 1, BTreeMap::new);
                steps[step as usize].entry(source).or_default().push(frame);
            };
        let count_messages =
            |batch_count| batch_count * self.rate * self.interval_ms / 1000 / node_count as u64;
        let mut message_counts = (0..).map(|it| count_messages(it + 1) - count_messages(it));
        let total_weight: f64 = (1..node_count).map(|node| 1.0 / node as f64).sum();
        let first_count = count_messages(node_count as u64) as f64 / total_weight;
        let mut chains: Vec<Vec<Tip>> = vec![Vec::new(); node_count];
        let mut parents: Vec<Option<Header>> = vec![None; node_count];
        let mut peers: Vec<_> = committee.node_ids().skip(1).collect();
        peers.sort_by_key(|peer| get_phase_us(peer.index()));
        for round in 0..duration_us / interval_us {
            for (&peer, message_count) in peers.iter().zip(&mut message_counts) {
                let (node, key) = (peer.index(), &keys[peer.index()]);
                let now_us = round * interval_us + get_phase_us(node);
                let find_tip = |chain: usize, delay_us| {
                    let age_us = now_us.checked_sub(delay_us + get_phase_us(chain));
                    let tip = age_us.and_then(|it| chains[chain].get((it / interval_us) as usize));
                    tip.copied().unwrap_or_default()
                };
                let tips = (0..node_count).map(|it| find_tip(it, regions.get_delay_us(it, node)));
                let delivered: Vec<_> = (0..node_count)
                    .map(|it| find_tip(it, delivery_delays_us[node % regions.count()][it]).height)
                    .collect();
                let progress = Progress::new(delivered.clone().into(), delivered.clone().into());
                let incarnations = IncarnationView::default();
                let ack = Ack::sign(peer, round + 1, incarnations, tips, progress, committee, key);
                let fields = HeaderFields::new_child(
                    committee,
                    peer,
                    parents[node].as_ref(),
                    delivered.into(),
                );
                let skewed_count = (first_count / node as f64).round() as u64;
                let message_count = if self.skewed { skewed_count } else { message_count };
                let batch = sign_batch(fields, message_count as usize, committee, key);
                chains[node].push(batch.header.tip());
                parents[node] = Some(batch.header.content.clone());

                let is_late_stripe = (round + node as u64).is_multiple_of(8);
                let delay_ms =
                    self.batch_delay_ms + self.stripe_delay_ms * u64::from(is_late_stripe);
                let messages = [
                    (Feed::from_header(&batch.header), SignedMessage::Batch(batch), delay_ms),
                    (Feed { signer: peer, lane: Lane::Acks }, SignedMessage::Ack(ack), 0),
                ];
                for ((feed, message, delay_ms), number) in messages.into_iter().zip(2 * round..) {
                    let source = regions.find_source(feed, node_count);
                    let mut arrival_us = now_us + regions.get_delay_us(node, 0);
                    if source != peer && regions.is_local(source) {
                        let offset_us = interval_us - get_phase_us(source.index());
                        let tick_us = interval_us / TICKS_PER_INTERVAL;
                        arrival_us = (arrival_us + offset_us).next_multiple_of(tick_us) - offset_us;
                    }
                    let step = (arrival_us + delay_ms * 1000) / STEP_US;
                    in_flight.insert((step, node, number), (source, message));
                }
                in_flight
                    .extract_if(..(now_us / STEP_US, 0, 0), |_, _| true)
                    .for_each(&mut receive_message);
            }
        }
        in_flight.into_iter().for_each(receive_message);
        history.batches.iter_mut().for_each(|it| it.sort_by_key(|(_, batch)| batch.header.height));
        (steps, history)
    }
}

/// R6: the response with which a peer keeps its credit, if `message` asks for one.
pub fn create_echo(message: &PeerMessage) -> Option<PeerMessage> {
    let PeerMessage::Link(update) = message else { return None };
    let echo = Some(update.sequence?);
    Some(PeerMessage::Link(Box::new(LinkUpdate { echo, ..LinkUpdate::default() })))
}

fn sign_batch(
    fields: HeaderFields,
    message_count: usize,
    committee: &Committee,
    key: &SigningKey,
) -> Batch {
    let mut builder = BatchBuilder::default();
    for producer_sequence in (fields.first_sequence.0..).take(message_count) {
        let message = Message {
            producer: &format!("producer-{}", fields.sender),
            producer_sequence,
            subject: "orders",
            requires: Vec::new().into(),
            payload: &[1; 2000],
            headers: Default::default(),
        };
        builder.push(committee.firm_name(fields.sender), &message);
    }
    builder.sign(fields, committee, key)
}
