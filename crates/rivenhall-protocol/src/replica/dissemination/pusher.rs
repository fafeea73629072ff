//! R6: pushes each new batch and ack along the path of its feed, and announces it to the other
//! neighbors. A peer without credit is skipped: an exit or entry for the next one, and any other peer
//! with an announcement.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::exit_monitor::ExitMonitor;
use super::links::{Credit, Links};
use super::subscriptions::is_served;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::ack::VerifiedAck;
use crate::types::batch::VerifiedBatch;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;
use crate::types::output::{Outgoing, Output};
use crate::wire::link::{Feed, Lane, NodeLoad};

#[derive(Clone, Copy)]
pub(super) enum Item<'a> {
    Batch(&'a Arc<VerifiedBatch>),
    Ack(&'a Arc<VerifiedAck>),
}

impl Item<'_> {
    pub(super) fn get_feed(self) -> Feed {
        match self {
            Self::Batch(batch) => Feed::from_header(batch.header()),
            Self::Ack(ack) => Feed { signer: ack.signer(), lane: Lane::Acks },
        }
    }

    /// Rises along a feed, within one incarnation.
    pub(super) fn get_number(self) -> u64 {
        match self {
            Self::Batch(batch) => batch.header().height.0,
            Self::Ack(ack) => ack.statement.counter,
        }
    }

    /// Whether the ack of `peer` shows that it has this batch.
    fn is_acked_by(self, peer: NodeId, view: View) -> bool {
        matches!(self, Self::Batch(batch)
            if view.vote_tracker.get_claims(batch.header().sender).acked[peer.index()]
                >= batch.header().height)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Pusher {
    subscribers: BTreeSet<(Feed, NodeId)>,
    pub(super) exit_monitor: ExitMonitor,
}

/// The peers that get one item.
#[derive(Default)]
struct Receivers {
    pushed: Vec<NodeId>,
    announced: Vec<NodeId>,
}

impl Receivers {
    fn add_peer(&mut self, peer: NodeId, is_pushed: bool, view: View) {
        if view.peers[peer].is_connected {
            if is_pushed { &mut self.pushed } else { &mut self.announced }.push(peer);
        }
    }

    fn add_entries(&mut self, links: &mut Links, view: View) {
        for &partner in &view.peers.topology.partners {
            let entry = select_relay(view.peers.topology.list_entries(partner), links, view);
            let is_pushed = entry.is_some() || links.can_push(partner, view);
            self.add_peer(entry.unwrap_or(partner), is_pushed, view);
        }
    }
}

/// The first of `candidates` with credit, or the second if only the first is congested. Searching
/// further would move the feeds of an overloaded region to its last healthy node.
fn select_relay(
    candidates: impl Iterator<Item = NodeId>,
    links: &mut Links,
    view: View,
) -> Option<NodeId> {
    let (own_node, own_load) = (view.state.node(), links.get_own_load());
    let is_congested =
        |node| NodeLoad::Normal != if node == own_node { own_load } else { view.peers[node].load };
    let mut candidates = candidates
        .filter(|&node| node == own_node || links.request_credit(node, view) == Credit::Relay);
    let first = candidates.next()?;
    let second = is_congested(first).then(|| candidates.next()).flatten();
    second.filter(|&node| !is_congested(node)).or(Some(first))
}

/// Whether a signer with `load` pushes `feed` to one exit, instead of to all its links.
fn is_sent_to_exit(feed: Feed, load: NodeLoad) -> bool {
    match feed.lane {
        Lane::Acks => false,
        Lane::SmallBatches => load != NodeLoad::Normal,
        Lane::Stripe(_) => true,
    }
}

/// A batch in a queue is requested from other neighbors too, and then arrives twice. So if either
/// end has a queue, the neighbor pulls it, once and in causal order.
fn can_push_locally(feed: Feed, peer: NodeId, links: &mut Links, view: View) -> bool {
    match links.request_credit(peer, view) {
        Credit::None => false,
        _ if feed.lane == Lane::Acks => true,
        credit => credit == Credit::Relay && links.get_own_load() == NodeLoad::Normal,
    }
}

fn announce_item(item: Item, peer: NodeId, links: &mut Links, view: View) {
    if view.peers[peer].load == NodeLoad::Behind {
        return;
    }
    let write = links.schedule_tick(peer, view);
    match item {
        Item::Batch(it) => write.announced_batches.push((it.header().sender, it.header().height)),
        Item::Ack(ack) => _ = write.announced_acks.insert(ack.signer(), ack.statement.version()),
    }
}

impl Pusher {
    pub(super) fn set_subscription(&mut self, peer: NodeId, feed: Feed, is_subscribed: bool) {
        if is_subscribed {
            self.subscribers.insert((feed, peer));
        } else {
            self.subscribers.remove(&(feed, peer));
        }
    }

    pub(super) fn remove_subscriber(&mut self, peer: NodeId) {
        self.subscribers.retain(|&(_, subscriber)| subscriber != peer);
    }

    fn add_subscribers(
        &self,
        feed: Feed,
        receivers: &mut Receivers,
        links: &mut Links,
        view: View,
    ) {
        if !is_served(feed, view.state.node(), links.get_own_load()) {
            return;
        }
        for &(_, peer) in self.subscribers.range((feed, NodeId(0))..=(feed, NodeId(u16::MAX))) {
            if !receivers.pushed.contains(&peer) && links.can_push(peer, view) {
                receivers.announced.retain(|&it| it != peer);
                receivers.pushed.push(peer);
            }
        }
    }

    /// `outgoing` sends `item`, which this node has just signed.
    pub(super) fn push_own_item(
        &mut self,
        (item, outgoing): (Item, Outgoing),
        links: &mut Links,
        view: View,
        outbox: &mut Outbox,
    ) {
        let (feed, topology) = (item.get_feed(), &view.peers.topology);
        let mut receivers = Receivers::default();
        let has_exit = topology.has_relays && is_sent_to_exit(feed, links.get_own_load());
        // A congested signer's own output delays its echoes, and as the exit it would send 14 times as much.
        let is_normal = links.get_own_load() == NodeLoad::Normal;
        let is_usable = |&exit: &NodeId| match exit == feed.signer {
            true => is_normal,
            // A subscriber takes the batch for its own copy, unless it is the first exit.
            false => {
                !self.exit_monitor.is_skipped(exit, view.now)
                    && (exit == topology.get_first_exit(feed)
                        || !self.subscribers.contains(&(feed, exit)))
            }
        };
        let mut exits = topology.list_exits(feed).filter(|it| has_exit && is_usable(it));
        let exit = select_relay(exits.clone(), links, view)
            .or_else(|| exits.find(|&it| links.can_push(it, view)));
        if let Some(exit) = exit.filter(|&exit| exit != feed.signer) {
            receivers.pushed.push(exit);
            if let Item::Batch(batch) = item {
                self.exit_monitor.insert_push((batch, &outgoing), exit, view.now);
            }
        } else if feed.lane == Lane::Acks && !topology.has_relays {
            // A newer ack replaces a queued one, so these need no credit.
            for peer in topology.list_links() {
                receivers.add_peer(peer, view.peers[peer].load != NodeLoad::Behind, view);
            }
        } else {
            receivers.add_entries(links, view);
            // A neighbor that is pushed such a batch by its signer takes itself for the exit.
            for &peer in &topology.neighbors {
                receivers.add_peer(peer, !has_exit && links.can_push(peer, view), view);
            }
        }
        self.add_subscribers(feed, &mut receivers, links, view);
        // R5: the links of a node that is behind are full of its backlog.
        if feed.lane == Lane::Acks {
            let peers = view.peers.connected_ids();
            receivers.pushed.extend(peers.filter(|&it| view.peers[it].load == NodeLoad::Behind));
            receivers.pushed.retain(|&peer| links.start_own_ack(peer, view));
        }
        receivers.announced.iter().for_each(|&peer| announce_item(item, peer, links, view));
        links.handle_own_message(&receivers.pushed, view);
        let is_immediate = matches!((item, &outgoing), (Item::Batch(_), Outgoing::Message(_)));
        let push_output = if is_immediate { Outbox::push_unsynced } else { Outbox::push_output };
        if receivers.pushed.len() + 1 == view.peers.count_reachable() {
            return push_output(outbox, Output::Broadcast(outgoing));
        }
        for peer in receivers.pushed {
            push_output(outbox, Output::Send(peer, outgoing.clone()));
        }
    }

    /// Pushes each own batch that its exit has not forwarded in time to the next one.
    pub(super) fn repeat_overdue_pushes(
        &mut self,
        links: &mut Links,
        view: View,
        outbox: &mut Outbox,
    ) {
        for push in self.exit_monitor.take_overdue(view) {
            let item = (Item::Batch(&push.batch), push.outgoing);
            self.push_own_item(item, links, view, outbox);
        }
    }

    /// `item` came from `source`, and must be new. `is_unrequested` is whether this node has neither
    /// pulled it nor subscribed to it.
    pub(super) fn forward_item(
        &self,
        (item, source, is_unrequested): (Item, NodeId, bool),
        links: &mut Links,
        view: View,
        outbox: &mut Outbox,
    ) {
        let (feed, topology) = (item.get_feed(), &view.peers.topology);
        let mut receivers = Receivers::default();
        let (own_node, is_local) = (view.state.node(), topology.is_local(feed.signer));
        let is_exit = is_sent_to_exit(feed, view.peers[source].load)
            && (is_unrequested && source == feed.signer)
            && topology.is_announcing(source);
        // Acks are small, so they take two paths.
        let is_backup_exit = (is_local && topology.has_relays)
            && links.get_own_load() == NodeLoad::Normal
            && (feed.lane == Lane::Acks && topology.list_exits(feed).nth(1) == Some(own_node));
        if is_exit || is_backup_exit {
            receivers.add_entries(links, view);
        }
        // The signer compares its exits, so it has no use for the announcements of its only one.
        if is_exit
            && topology.neighbors.len() > 1
            && let Item::Batch(batch) = item
        {
            let write = links.schedule_write(source, links.get_tick_time(view));
            write.announced_batches.push((batch.header().sender, batch.header().height));
        }
        let remote_count = receivers.pushed.len();
        // Only one node of a region pushes an item there, whatever liars send to the others.
        let is_pushing = is_exit || (topology.is_entry(feed) && !topology.is_local(source));
        let is_receiver =
            |peer: &NodeId| ![source, feed.signer].contains(peer) && !item.is_acked_by(*peer, view);
        // A congested node offers only what its region may have no other copy of.
        let is_relaying = topology.has_relays
            && (is_exit
                || !topology.is_local(source)
                || links.get_own_load() == NodeLoad::Normal
                || !topology.is_full_mesh());
        let is_local_push =
            is_unrequested && !is_exit && topology.is_local(source) && topology.is_full_mesh();
        let neighbors = topology.neighbors.iter().copied().filter(|_| is_relaying);
        for peer in neighbors.filter(is_receiver) {
            let is_pushed = is_pushing && can_push_locally(feed, peer, links, view);
            // A congested peer is spared the announcements of what its entry offers it too.
            if !is_local_push || view.peers[peer].load == NodeLoad::Normal {
                receivers.add_peer(peer, is_pushed, view);
            }
        }
        self.add_subscribers(feed, &mut receivers, links, view);
        receivers.announced.iter().for_each(|&peer| announce_item(item, peer, links, view));
        for (index, peer) in
            receivers.pushed.into_iter().enumerate().filter(|it| is_receiver(&it.1))
        {
            let deadline = match feed.lane {
                _ if index >= remote_count => links.get_write_time(peer, view),
                // It shares the write of this node's next ack.
                Lane::Acks => view.now + view.timing.get_echo_delay(),
                _ if is_exit => view.now,
                _ => links.get_tick_time(view),
            };
            queue_item(item, peer, deadline, links, outbox);
        }
    }
}

fn queue_item(
    item: Item,
    peer: NodeId,
    deadline: Duration,
    links: &mut Links,
    outbox: &mut Outbox,
) {
    let write = links.schedule_write(peer, deadline);
    match item {
        Item::Batch(batch) => {
            outbox.counters.increment(Counter::BatchRelayed);
            write.push_batch(batch);
        }
        Item::Ack(ack) => {
            outbox.counters.increment(Counter::AckRelayed);
            write.acks.insert(ack.signer(), Arc::clone(ack));
        }
    }
}
