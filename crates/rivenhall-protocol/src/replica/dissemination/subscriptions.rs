//! R6: a feed whose path drops it is pushed by the peer that has repaired it, until the path works.
//!
//! Without this, every batch of a liar's path would wait for a timeout and a round trip. A feed has
//! at most one subscription, and an overloaded node has none, so they cannot feed an overload.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::links::Links;
use crate::replica::timing::MAX_ROUND_TRIP;
use crate::replica::view::View;
use crate::types::ids::NodeId;
use crate::wire::link::{Feed, Lane, NodeLoad};

/// A path that fails this soon after the end of a subscription has not recovered.
const RELAPSE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(30);

/// The first exit of some feeds, and whether they carry acks.
type Path = (NodeId, bool);

/// Whether `node` pushes `feed` to subscribers while it has `load`. Nobody else may have its own batches.
pub(super) fn is_served(feed: Feed, node: NodeId, load: NodeLoad) -> bool {
    load == NodeLoad::Normal || feed.lane == Lane::Acks || feed.signer == node
}

#[derive(Clone, Debug, Default)]
struct Fault {
    /// When a subscription last ended as unneeded, unless the path has failed since.
    ended_at: Option<Duration>,
    hold_duration: Duration,
}

impl Fault {
    /// Returns how long the next subscriptions last at least. So a liar that forwards only while it is
    /// bypassed causes ever fewer repairs.
    fn handle_failure(&mut self, now: Duration) -> Duration {
        if let Some(ended_at) = self.ended_at.take() {
            self.hold_duration = (4 * self.hold_duration)
                .clamp(RELAPSE_TIMEOUT / 2, MAX_HOLD_DURATION)
                * u32::from(now < ended_at + RELAPSE_TIMEOUT);
        }
        self.hold_duration
    }
}

#[derive(Clone, Debug)]
struct Subscription {
    peer: NodeId,
    path: Path,
    /// Until its pushes can have started, repairs continue.
    established_at: Duration,
    /// From then on, an item that another peer brings in time ends it. That is a round trip after it was
    /// last needed, because repairs and ended subscriptions, also a neighbor's, bring copies for that long.
    needed_until: Duration,
    /// The number and time of each recent item that only this subscription has brought.
    single_items: VecDeque<(u64, Duration)>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Subscriptions {
    feeds: BTreeMap<Feed, Subscription>,
    faults: BTreeMap<Path, Fault>,
}

impl Subscriptions {
    pub(super) fn get_peer(&self, feed: Feed) -> Option<NodeId> {
        self.feeds.get(&feed).map(|subscription| subscription.peer)
    }

    pub(super) fn remove_peer(&mut self, peer: NodeId) {
        self.feeds.retain(|_, subscription| subscription.peer != peer);
    }

    /// Whether the subscription of `feed` was too new to push what was requested at `requested_at`.
    pub(super) fn is_starting(&self, feed: Feed, requested_at: Duration) -> bool {
        self.feeds.get(&feed).is_some_and(|it| requested_at < it.established_at)
    }

    /// Moves `feed` to `peer`, and subscribes to the other feeds of its path. Otherwise each rarely used
    /// stripe would cost a timeout, long after the fault has started.
    pub(super) fn subscribe_path(
        &mut self,
        peer: NodeId,
        feed: Feed,
        links: &mut Links,
        view: View,
    ) {
        let topology = &view.peers.topology;
        let path = (topology.get_first_exit(feed), feed.lane == Lane::Acks);
        let held_until = view.now + self.faults.entry(path).or_default().handle_failure(view.now);
        // Inside its region, only a signer has what its exit drops.
        let is_local_signer = peer == feed.signer && topology.is_local(peer);
        self.cancel_subscription(feed, links, view);
        for feed in topology.list_feeds_of_path(feed) {
            let peer = if is_local_signer { feed.signer } else { peer };
            if self.feeds.contains_key(&feed) || !view.peers[peer].is_connected {
                continue;
            }
            let established_at =
                view.now + view.peers.get_bounded_round_trip(peer) + view.timing.stall_timeout;
            let needed_until = held_until.max(established_at + MAX_ROUND_TRIP);
            let single_items = VecDeque::new();
            self.feeds.insert(
                feed,
                Subscription { peer, path, established_at, needed_until, single_items },
            );
            links.schedule_tick(peer, view).subscriptions.insert(feed, true);
        }
    }

    /// Takes the item of `feed` with `number`, unless this node has pulled it after a claim.
    pub(super) fn handle_item(
        &mut self,
        (feed, number, peer, is_new): (Feed, u64, NodeId, bool),
        links: &mut Links,
        view: View,
    ) {
        let Some(subscription) = self.feeds.get_mut(&feed) else { return };
        let items = &mut subscription.single_items;
        // A second copy that is later than a repair would be is no substitute, unless it lengthens a queue.
        let timeout = match view.peers.is_congested() {
            true => view.timing.max_live_lag,
            false => view.timing.repair_delay,
        };
        while items.pop_front_if(|it| view.now > it.1 + timeout).is_some() {
            subscription.needed_until = subscription.needed_until.max(view.now + MAX_ROUND_TRIP);
        }
        if is_new && peer == subscription.peer {
            return items.push_back((number, view.now));
        }
        let index = items.iter().position(|it| it.0 == number);
        index.inspect(|&index| drop(items.drain(..=index)));
        if (is_new || index.is_some()) && view.now >= subscription.needed_until {
            self.faults.entry(subscription.path).or_default().ended_at = Some(view.now);
            self.cancel_subscription(feed, links, view);
        }
    }

    pub(super) fn cancel_all(&mut self, links: &mut Links, view: View) {
        while let Some((&feed, _)) = self.feeds.first_key_value() {
            self.cancel_subscription(feed, links, view);
        }
    }

    fn cancel_subscription(&mut self, feed: Feed, links: &mut Links, view: View) {
        if let Some(Subscription { peer, .. }) = self.feeds.remove(&feed) {
            links.schedule_tick(peer, view).subscriptions.insert(feed, false);
        }
    }
}
