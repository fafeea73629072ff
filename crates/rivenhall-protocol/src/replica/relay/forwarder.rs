//! Sends the new messages of each feed, this node's own included, to the feed's subscribers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::{Position, get_position};
use crate::replica::broadcast::intake::Intake;
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::replica::peers::Topology;
use crate::replica::view::View;
use crate::state::DurableState;
use crate::types::ack::VerifiedAck;
use crate::types::batch::VerifiedBatch;
use crate::types::counters::Counter;
use crate::types::ids::{Height, LogIndex, NodeId};
use crate::types::output::{Outgoing, Output};
use crate::wire::PeerMessage;
use crate::wire::feed::{FeedSelection, Lane, LaneSet, RelayRequest};

/// An own ack goes to every peer this often, so that no relay can hide what exists. In a larger
/// committee it goes to 64 of them in turn.
const MIN_DIRECT_ACK_INTERVAL: Duration = Duration::from_secs(1);
/// Intervals stretch for lack of CPU time, and direct acks would then be a quarter of all packets.
const ACKS_PER_DIRECT_ACK: u32 = 32;
/// Below the interval at which an idle node repeats its ack.
pub(super) const MAX_DIRECT_ACK_INTERVAL: Duration = Duration::from_secs(4);
const ACK_COUNT_INTERVAL: Duration = Duration::from_millis(20);
/// Per signer and interval: 3,200 a second, twice the rate of an honest node in the smallest
/// committee. A signer that floods would otherwise fill the queues between honest nodes.
const MAX_ACK_COUNT: usize = 64;
/// R5: how often a follower gets an ack, per 64 nodes. Acks are cumulative, so this certifies what
/// it fetches at an eighth of the cost.
const FOLLOWER_ACK_INTERVAL: Duration = Duration::from_millis(230);

/// The feeds of one signer.
#[derive(Clone, Debug, Default)]
struct Feeds {
    subscribers: BTreeMap<NodeId, LaneSet>,
    /// The heights that were forwarded from the reorder buffer. The buffer may drop a batch and
    /// accept it again, and it must not circle among relays then.
    unstored_heights: BTreeSet<Height>,
    ack_count: usize,
    ack_count_reset_at: Duration,
}

impl Feeds {
    fn list_subscribers(&self, lane: Lane) -> impl Iterator<Item = NodeId> {
        self.subscribers.iter().filter(move |(_, lanes)| lanes.contains(lane)).map(|(&it, _)| it)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Forwarder {
    topology: Topology,
    /// Indexed by signer.
    feeds: Vec<Feeds>,
    /// Indexed by peer. Repeating a subscription replays no message twice.
    replayed_positions: Vec<BTreeMap<(NodeId, Lane), Position>>,
    /// The same for delivered batches.
    replayed_indexes: Vec<LogIndex>,
    /// Messages for this node's region that wait to share a write.
    coalesced: Vec<(NodeId, PeerMessage)>,
    /// `None` from a flush until the next [`Self::advance`].
    next_flush_at: Option<Duration>,
    /// The record whose durability releases this node's next own messages.
    own_index: Option<LogIndex>,
    next_direct_ack_at: Duration,
    direct_ack_round: usize,
    /// The peers that follow, and when each gets its next ack.
    followers: BTreeMap<NodeId, Duration>,
}

impl Forwarder {
    pub(crate) fn new(topology: Topology) -> Self {
        Self {
            feeds: vec![Feeds::default(); topology.node_count()],
            replayed_positions: vec![BTreeMap::new(); topology.node_count()],
            replayed_indexes: vec![LogIndex(0); topology.node_count()],
            topology,
            coalesced: Vec::new(),
            next_flush_at: None,
            own_index: None,
            next_direct_ack_at: Duration::ZERO,
            direct_ack_round: 0,
            followers: BTreeMap::new(),
        }
    }

    pub(crate) fn handle_connected(&mut self, peer: NodeId) {
        self.feeds[self.topology.own_node.index()].subscribers.insert(peer, LaneSet::ALL);
    }

    pub(crate) fn handle_disconnected(&mut self, peer: NodeId) {
        self.replayed_positions[peer.index()].clear();
        self.followers.remove(&peer);
        for feeds in &mut self.feeds {
            feeds.subscribers.remove(&peer);
        }
    }

    pub(crate) fn handle_request(
        &mut self,
        peer: NodeId,
        request: RelayRequest,
        intake: &Intake,
        tally: &Tally,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if request.is_following {
            self.followers.entry(peer).or_default();
        } else if self.followers.remove(&peer).is_some() {
            let replayed_index = &mut self.replayed_indexes[peer.index()];
            for index in outbox.recent_deliveries.list_batches(&request.selections) {
                if index > *replayed_index {
                    *replayed_index = index;
                    outbox.push_output(Output::Send(peer, Outgoing::Batch(index)));
                }
            }
        }
        let mut selections = request.selections.into_iter().peekable();
        for signer in state.committee().node_ids() {
            let subscribers = &mut self.feeds[signer.index()].subscribers;
            let Some(selection) = selections.next_if(|it| it.signer == signer) else {
                subscribers.remove(&peer);
                continue;
            };
            let old_lanes = subscribers.insert(peer, selection.lanes).unwrap_or_default();
            let added = FeedSelection { lanes: selection.lanes.subtract(old_lanes), ..selection };
            if !added.lanes.is_empty() {
                self.replay_feeds(peer, added, intake, tally, state, outbox);
            }
        }
    }

    /// Sends a new subscriber what its previous source may have withheld: the undelivered batches
    /// and the newest ack. A fetch would take another round trip.
    fn replay_feeds(
        &mut self,
        peer: NodeId,
        FeedSelection { signer, lanes, stored_height, buffered: held }: FeedSelection,
        intake: &Intake,
        tally: &Tally,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let heights =
            stored_height.next()..=stored_height + state.committee().max_pending_batches();
        let stored = (state.get_chain(signer).pending_batches())
            .map(|batch| (&*batch.header, Outgoing::Batch(batch.index)));
        let buffered = (intake.list_buffered(signer)).map(|batch| {
            (batch.header(), Outgoing::Message(PeerMessage::Batch(Arc::clone(batch))))
        });
        let batches = (stored.chain(buffered))
            .filter(|(header, _)| heights.contains(&header.height))
            .filter(|(header, _)| !held.contains(header.height.count_above(*heights.start())))
            .map(|(header, outgoing)| (Lane::from_header(header), get_position(header), outgoing));
        let ack = tally.get_newest_ack(signer).map(|ack| {
            let outgoing = Outgoing::Message(PeerMessage::Ack(Arc::clone(ack)));
            (Lane::Acks, ack.statement.version(), outgoing)
        });
        for (lane, position, outgoing) in batches.chain(ack).filter(|it| lanes.contains(it.0)) {
            let replayed = self.replayed_positions[peer.index()].entry((signer, lane)).or_default();
            if position > *replayed {
                *replayed = position;
                outbox.push_output(Output::Send(peer, outgoing));
            }
        }
    }

    /// `batch` came from `source`, and must be new to this node.
    pub(crate) fn forward_batch(
        &mut self,
        source: NodeId,
        batch: &Arc<VerifiedBatch>,
        tally: &Tally,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let header = batch.header();
        let stored_height = state.get_chain(header.sender).stored_height();
        let heights = &mut self.feeds[header.sender.index()].unstored_heights;
        heights.extract_if(..=stored_height, |_| true).for_each(drop);
        if header.height <= stored_height || heights.insert(header.height) {
            let message = PeerMessage::Batch(Arc::clone(batch));
            // The subscribers of a relay that is behind may have fetched the batch elsewhere.
            let acked_heights = &tally.get_claims(header.sender).acked;
            self.forward_message(
                |peer| peer != source && acked_heights[peer.index()] < header.height,
                header.sender,
                Lane::from_header(header),
                &message,
                outbox,
            );
        }
    }

    /// `ack` came from `source`, and must be new to this node.
    pub(crate) fn forward_ack(
        &mut self,
        now: Duration,
        source: NodeId,
        ack: &Arc<VerifiedAck>,
        outbox: &mut Outbox,
    ) {
        let feeds = &mut self.feeds[ack.signer().index()];
        if now >= feeds.ack_count_reset_at {
            (feeds.ack_count, feeds.ack_count_reset_at) = (0, now + ACK_COUNT_INTERVAL);
        }
        if feeds.ack_count < MAX_ACK_COUNT {
            feeds.ack_count += 1;
            let message = PeerMessage::Ack(Arc::clone(ack));
            self.forward_message(|peer| peer != source, ack.signer(), Lane::Acks, &message, outbox);
        }
    }

    fn forward_message(
        &mut self,
        is_recipient: impl Fn(NodeId) -> bool,
        signer: NodeId,
        lane: Lane,
        message: &PeerMessage,
        outbox: &mut Outbox,
    ) {
        let counter = if lane == Lane::Acks { Counter::AckRelayed } else { Counter::BatchRelayed };
        for peer in self.feeds[signer.index()].list_subscribers(lane).filter(|&it| is_recipient(it))
        {
            outbox.counters.increment(counter);
            if self.topology.has_relays() && self.topology.is_local(peer) {
                self.coalesced.push((peer, message.clone()));
            } else {
                outbox.send_immediately(peer, message.clone());
            }
        }
    }

    /// Lets the coalesced messages share the writes of this node's own.
    pub(crate) fn handle_durable(&mut self, index: LogIndex, outbox: &mut Outbox) {
        if self.own_index.take_if(|own_index| *own_index <= index).is_some() {
            self.flush_messages(outbox);
        }
    }

    pub(crate) fn advance(&mut self, flush_interval: Duration, view: View, outbox: &mut Outbox) {
        while let Some((lane, outgoing)) = outbox.poll_own_message() {
            self.send_own_message(lane, outgoing, view, outbox);
        }
        if self.get_timeout().is_some_and(|timeout| view.now >= timeout) {
            self.flush_messages(outbox);
        }
        self.next_flush_at.get_or_insert(view.now + flush_interval);
    }

    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        self.next_flush_at.filter(|_| !self.coalesced.is_empty())
    }

    fn send_own_message(
        &mut self,
        lane: Lane,
        outgoing: Outgoing,
        view: View,
        outbox: &mut Outbox,
    ) {
        self.own_index.get_or_insert(view.state.last_index());
        let is_direct_ack = lane == Lane::Acks && view.now >= self.next_direct_ack_at;
        let round_count = view.state.committee().period_factor() as usize;
        if is_direct_ack {
            self.direct_ack_round = (self.direct_ack_round + 1) % round_count;
            let interval = view.ack_interval * ACKS_PER_DIRECT_ACK / round_count as u32;
            self.next_direct_ack_at =
                view.now + interval.clamp(MIN_DIRECT_ACK_INTERVAL, MAX_DIRECT_ACK_INTERVAL);
        }
        let feeds = &self.feeds[self.topology.own_node.index()];
        let is_in_round = |peer: &NodeId| {
            (peer.index() + view.state.node().index()) % round_count == self.direct_ack_round
        };
        let mut receivers = BTreeSet::from_iter(feeds.list_subscribers(lane));
        if is_direct_ack {
            receivers.extend(view.peers.connected_ids().filter(is_in_round));
        }
        for (&peer, next_ack_at) in
            self.followers.iter_mut().filter(|it| lane == Lane::Acks && view.now >= *it.1)
        {
            *next_ack_at = view.now + FOLLOWER_ACK_INTERVAL * round_count as u32;
            receivers.insert(peer);
        }
        if receivers.iter().copied().eq(view.peers.connected_ids()) {
            return outbox.push_output(Output::Broadcast(outgoing));
        }
        for peer in receivers {
            outbox.push_output(Output::Send(peer, outgoing.clone()));
        }
    }

    fn flush_messages(&mut self, outbox: &mut Outbox) {
        self.coalesced.drain(..).for_each(|(peer, message)| outbox.send_immediately(peer, message));
        self.next_flush_at = None;
    }
}
