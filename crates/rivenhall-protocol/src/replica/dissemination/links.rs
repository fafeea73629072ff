//! R6: each peer's credit for pushes, and the messages that wait to share a write to it.
//!
//! A peer has credit while it echoes this node's sequence numbers in time. Credit is a time, so it
//! covers the round trip of a late peer at any rate and distance.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::load::LoadTracker;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::ack::VerifiedAck;
use crate::types::batch::VerifiedBatch;
use crate::types::ids::{Height, LogIndex, NodeId};
use crate::wire::PeerMessage;
use crate::wire::link::{AckVersion, Feed, LinkUpdate, NodeLoad};

/// A peer that lacks more echoes than this is still asked for one, but not timed.
const MAX_UNCONFIRMED_COUNT: usize = 64;

/// A peer whose echoes keep arriving may be this many timeouts later. That covers the slow start of
/// a connection, which a substitute would have to repeat.
const MAX_QUEUED_TIMEOUTS: u32 = 2;

/// On a link with a write interval.
const WRITES_PER_SEQUENCE: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Credit {
    None,
    /// The peer is late, so nobody else may wait for it. A queue still costs it less than pulls do.
    Receive,
    Relay,
}

/// The content of the next write to one peer. An ack replaces the earlier ones of its signer, so a
/// signer that floods cannot fill the queues between honest nodes.
#[derive(Clone, Debug, Default)]
pub(super) struct Write {
    pub(super) messages: Vec<PeerMessage>,
    pub(super) acks: BTreeMap<NodeId, Arc<VerifiedAck>>,
    pub(super) announced_batches: Vec<(NodeId, Height)>,
    pub(super) announced_acks: BTreeMap<NodeId, AckVersion>,
    pub(super) ack_requests: BTreeSet<NodeId>,
    pub(super) subscriptions: BTreeMap<Feed, bool>,
    echo: Option<u64>,
}

impl Write {
    pub(super) fn push_batch(&mut self, batch: &Arc<VerifiedBatch>) {
        self.messages.push(PeerMessage::Batch(Arc::clone(batch)));
    }
}

#[derive(Clone, Debug, Default)]
struct Link {
    /// Each sequence number without an echo, with its time.
    unconfirmed: VecDeque<(u64, Duration)>,
    echoed_at: Duration,
    needs_sequence: bool,
    needs_load: bool,
    next_sequence_at: Duration,
    /// Whether the peer has asked for an echo, and so has use for the load of this node.
    is_pushing: bool,
    write_interval: Duration,
    written_at: Duration,
    next_own_ack_at: Duration,
    write: Write,
    due_at: Option<Duration>,
}

#[derive(Clone, Debug)]
pub(super) struct Links {
    /// Indexed by peer.
    links: Vec<Link>,
    due_peers: BTreeSet<(Duration, NodeId)>,
    last_sequence: u64,
    own_load: NodeLoad,
    write_interval: Duration,
    last_tick_at: Duration,
    /// The record whose durability releases this node's next own messages, and their receivers.
    own_index: Option<LogIndex>,
    own_receivers: BTreeSet<NodeId>,
}

impl Links {
    pub(super) fn new(node_count: usize) -> Self {
        Self {
            links: vec![Link::default(); node_count],
            due_peers: BTreeSet::new(),
            last_sequence: 0,
            own_load: NodeLoad::Normal,
            write_interval: Duration::ZERO,
            last_tick_at: Duration::ZERO,
            own_index: None,
            own_receivers: BTreeSet::new(),
        }
    }

    pub(super) fn add_nodes(&mut self, node_count: usize) {
        self.links.resize_with(node_count, Link::default);
    }

    pub(super) fn reset_link(&mut self, peer: NodeId) {
        if let Some(due_at) = std::mem::take(&mut self.links[peer.index()]).due_at {
            self.due_peers.remove(&(due_at, peer));
        }
    }

    pub(super) fn handle_update(&mut self, peer: NodeId, update: &LinkUpdate, view: View) {
        let link = &mut self.links[peer.index()];
        link.write_interval = Duration::from_millis(update.write_interval_ms.into())
            .min(view.timing.lagging_ack_interval);
        while link.unconfirmed.pop_front_if(|it| Some(it.0) <= update.echo).is_some() {
            link.echoed_at = view.now;
        }
        if update.sequence.is_some() {
            link.is_pushing = true;
            self.schedule_write(peer, view.now + view.timing.get_echo_delay()).echo =
                update.sequence;
        }
    }

    /// What `peer` has asked for.
    pub(super) fn get_write_interval(&self, peer: NodeId) -> Duration {
        self.links[peer.index()].write_interval
    }

    pub(super) fn get_own_load(&self) -> NodeLoad {
        self.own_load
    }

    /// Tells the peers that push to this node. If it falls behind or has caught up, that is all peers.
    pub(super) fn set_own_load(&mut self, tracker: &LoadTracker, view: View) {
        let load = tracker.load;
        self.write_interval = tracker.write_interval;
        let old_load = std::mem::replace(&mut self.own_load, load);
        if old_load == load {
            return;
        }
        for peer in view.peers.connected_ids() {
            if self.links[peer.index()].is_pushing || [old_load, load].contains(&NodeLoad::Behind) {
                self.links[peer.index()].needs_load = true;
                self.schedule_write(peer, view.now);
            }
        }
    }

    /// What `peer` takes now. In any case it is asked for an echo, which renews its credit and tells its
    /// load.
    pub(super) fn request_credit(&mut self, peer: NodeId, view: View) -> Credit {
        let (link, View { now, peers, timing, .. }) = (&mut self.links[peer.index()], view);
        if !peers[peer].is_connected {
            return Credit::None;
        }
        // An echo also waits in this node's own input queue.
        let timeout =
            peers.get_bounded_round_trip(peer) + timing.stall_timeout + peers.input_delay();
        let sent_at = link.unconfirmed.front().map_or(now, |&(_, sent_at)| sent_at);
        let progressed_at = link.echoed_at.clamp(sent_at, sent_at + timeout * MAX_QUEUED_TIMEOUTS);
        let credit = match peers[peer].load {
            NodeLoad::Behind => Credit::None,
            _ if now < progressed_at + timeout => Credit::Relay,
            // A full link to this node does not keep the peer from receiving.
            _ if now < sent_at + timing.max_live_lag + peers[peer].queue_delay => Credit::Receive,
            _ => Credit::None,
        };
        if now >= link.next_sequence_at && !std::mem::replace(&mut link.needs_sequence, true) {
            self.schedule_write(peer, now + timing.get_echo_delay());
        }
        credit
    }

    pub(super) fn can_push(&mut self, peer: NodeId, view: View) -> bool {
        self.request_credit(peer, view) != Credit::None
    }

    /// The first tick from now on. After a pause, that is at once.
    pub(super) fn get_tick_time(&self, view: View) -> Duration {
        view.now.max(
            self.last_tick_at + view.timing.tick.max(self.write_interval.min(view.timing.round)),
        )
    }

    pub(super) fn get_write_time(&self, peer: NodeId, view: View) -> Duration {
        let link = &self.links[peer.index()];
        self.get_tick_time(view).max(link.written_at + link.write_interval)
    }

    /// The next write to `peer`, which leaves by `deadline`.
    pub(super) fn schedule_write(&mut self, peer: NodeId, deadline: Duration) -> &mut Write {
        let link = &mut self.links[peer.index()];
        if link.due_at.is_none_or(|due_at| deadline < due_at) {
            link.due_at.replace(deadline).inspect(|&it| _ = self.due_peers.remove(&(it, peer)));
            self.due_peers.insert((deadline, peer));
        }
        &mut link.write
    }

    pub(super) fn schedule_tick(&mut self, peer: NodeId, view: View) -> &mut Write {
        self.schedule_write(peer, self.get_write_time(peer, view))
    }

    /// Lets the next writes to `receivers` leave together with an own message that waits for the log.
    pub(super) fn handle_own_message(&mut self, receivers: &[NodeId], view: View) {
        self.own_index.get_or_insert(view.state.last_index());
        let is_due = |peer: &&NodeId| {
            let link = &self.links[peer.index()];
            link.written_at + link.write_interval <= view.now + view.timing.round
        };
        self.own_receivers.extend(receivers.iter().filter(is_due));
    }

    /// Whether `peer` takes an ack of this node now. If it misses the last one, it pulls that.
    pub(super) fn start_own_ack(&mut self, peer: NodeId, view: View) -> bool {
        let link = &mut self.links[peer.index()];
        let is_due = view.now >= link.next_own_ack_at;
        if is_due {
            link.next_own_ack_at =
                view.now + link.write_interval.saturating_sub(view.timing.round / 2);
        }
        is_due
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.due_peers.first().map(|&(due_at, _)| due_at)
    }

    /// Whether the neighbors' writes leave in this step.
    pub(super) fn is_tick_due(&self, view: View, outbox: &Outbox) -> bool {
        self.get_tick_time(view) == view.now
            || self.own_index.is_some_and(|index| index <= outbox.durable_index())
    }

    /// `has_requests` is whether requests have left in this step, which then counts as a tick.
    pub(super) fn send_writes(&mut self, has_requests: bool, view: View, outbox: &mut Outbox) {
        let is_tick = self.is_tick_due(view, outbox);
        let deadline = if is_tick { self.get_tick_time(view) } else { view.now };
        let due_peers = self.due_peers.iter().take_while(|&&(due_at, _)| due_at <= deadline);
        let mut peers = Vec::from_iter(due_peers.map(|&(_, peer)| peer));
        if self.own_index.take_if(|index| *index <= outbox.durable_index()).is_some() {
            peers.extend(std::mem::take(&mut self.own_receivers));
        }
        if is_tick && (has_requests || !peers.is_empty()) {
            self.last_tick_at = view.now;
        }
        peers.into_iter().for_each(|peer| self.send_write(peer, view, outbox));
    }

    fn send_write(
        &mut self,
        peer: NodeId,
        View { now, peers, timing, .. }: View,
        outbox: &mut Outbox,
    ) {
        let link = &mut self.links[peer.index()];
        let Some(due_at) = link.due_at.take() else { return };
        self.due_peers.remove(&(due_at, peer));
        link.written_at = now;
        let mut write = std::mem::take(&mut link.write);
        let sequence = std::mem::take(&mut link.needs_sequence).then(|| {
            self.last_sequence += 1;
            // A congested end relays little, and each frame takes CPU time that it lacks.
            let interval = WRITES_PER_SEQUENCE * link.write_interval.max(self.write_interval);
            link.next_sequence_at =
                now + interval.min(timing.lagging_ack_interval).max(timing.get_echo_delay());
            if link.unconfirmed.len() < MAX_UNCONFIRMED_COUNT {
                link.unconfirmed.push_back((self.last_sequence, now));
            }
            self.last_sequence
        });
        write.announced_batches.truncate(LinkUpdate::MAX_BATCH_COUNT);
        let update = LinkUpdate {
            sequence,
            echo: write.echo,
            load: self.own_load,
            write_interval_ms: self.write_interval.as_millis() as u16,
            quorum_round_trip_ms: peers.relative_quorum_latency.quorum_round_trip_ms,
            batches: write.announced_batches,
            acks: write.announced_acks.into_iter().collect(),
            ack_requests: write.ack_requests.into_iter().collect(),
            subscriptions: write.subscriptions.into_iter().collect(),
        };
        let is_needed = std::mem::take(&mut link.needs_load) || !update.is_empty();
        let update = is_needed.then(|| PeerMessage::Link(Box::new(update)));
        let acks = write.acks.into_values().map(PeerMessage::Ack);
        for message in write.messages.into_iter().chain(acks).chain(update) {
            outbox.send_immediately(peer, message);
        }
    }
}
