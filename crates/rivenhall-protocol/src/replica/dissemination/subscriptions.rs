//! R6: a feed whose path drops it is pushed by the peer that has repaired it, until the path works.
//!
//! Without this, every batch of a liar's path would wait for a timeout and a round trip. A feed has
//! at most one subscription, and a congested node has none, so they cannot feed an overload.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::links::Links;
use super::overlay::Overlay;
use super::pusher::Item;
use crate::replica::view::View;
use crate::types::ids::NodeId;
use crate::wire::link::{Feed, Lane};

/// This many consecutive items that come in time from another peer end a subscription.
const MAX_DUPLICATE_COUNT: usize = 3;
/// A path that fails this soon after the end of a subscription has not recovered.
const RELAPSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The copies that are on their way at the start of a subscription do not show that its path works.
/// It applies only without relays: beside a slow relay it raised the p99 (`journal/dissemination.md`).
const MIN_HOLD_DURATION: Duration = Duration::from_millis(500);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(30);

/// The first exit of some feeds, and whether they carry acks.
type Path = (NodeId, bool);

#[derive(Clone, Debug, Default)]
struct Fault {
    /// When duplicates last ended a subscription, unless the path has failed since.
    ended_at: Option<Duration>,
    hold_duration: Duration,
}

#[derive(Clone, Debug)]
struct Subscription {
    peer: NodeId,
    path: Path,
    /// Until its pushes can have started, repairs continue.
    established_at: Duration,
    /// Duplicates do not end it before this time.
    held_until: Duration,
    /// The number and time of each item of the last repair delay that has arrived once.
    single_items: VecDeque<(u64, Duration)>,
    duplicate_count: usize,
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

    /// Takes the repair of `feed` by `peer`, and replaces its subscription.
    pub(super) fn handle_repair(
        &mut self,
        peer: NodeId,
        feed: Feed,
        overlay: &Overlay,
        links: &mut Links,
        view: View,
    ) {
        let path = (overlay.get_first_exit(feed), feed.lane == Lane::Acks);
        // A liar that forwards only while it is bypassed causes ever fewer repairs.
        let fault = self.faults.entry(path).or_default();
        if let Some(ended_at) = fault.ended_at.take() {
            fault.hold_duration = (4 * fault.hold_duration)
                .clamp(RELAPSE_TIMEOUT / 2, MAX_HOLD_DURATION)
                * u32::from(view.now < ended_at + RELAPSE_TIMEOUT);
        }
        let min_duration = MIN_HOLD_DURATION * u32::from(!overlay.topology.has_relays());
        let held_until = view.now + fault.hold_duration.max(min_duration);
        self.subscribe_feed(peer, feed, (path, held_until), links, view);
        if feed.lane == Lane::Acks {
            return;
        }
        // Otherwise each rarely used stripe would cost a timeout, long after the fault has started.
        for other in overlay.list_feeds_of_path(feed) {
            // Inside its region, only a signer has what its exit drops.
            let is_local = peer == feed.signer && overlay.topology.is_local(peer);
            let peer = if is_local { other.signer } else { peer };
            if !self.feeds.contains_key(&other)
                && peer != view.state.node()
                && view.peers[peer].is_connected
            {
                self.subscribe_feed(peer, other, (path, held_until), links, view);
            }
        }
    }

    fn subscribe_feed(
        &mut self,
        peer: NodeId,
        feed: Feed,
        (path, held_until): (Path, Duration),
        links: &mut Links,
        view: View,
    ) {
        self.cancel_subscription(feed, links, view);
        let delay = view.peers.get_bounded_round_trip(peer) + view.timing.stall_timeout;
        let (established_at, single_items) = (view.now + delay, VecDeque::new());
        self.feeds.insert(
            feed,
            Subscription {
                peer,
                path,
                established_at,
                held_until,
                single_items,
                duplicate_count: 0,
            },
        );
        links.schedule_tick(peer, view).subscriptions.insert(feed, true);
    }

    /// Takes every item that this node has not pulled after a claim.
    pub(super) fn handle_item(
        &mut self,
        (item, peer, is_new): (Item, NodeId, bool),
        links: &mut Links,
        view: View,
    ) {
        let (feed, number) = (item.get_feed(), item.get_number());
        let Some(subscription) = self.feeds.get_mut(&feed) else { return };
        let items = &mut subscription.single_items;
        // A second copy that is later than a repair would be is no substitute.
        while items.pop_front_if(|it| view.now > it.1 + view.timing.repair_delay).is_some() {
            subscription.duplicate_count = 0;
        }
        if is_new && peer != subscription.peer {
            subscription.duplicate_count += 1;
        } else if is_new {
            items.push_back((number, view.now));
        } else if let Some(index) = items.iter().position(|it| it.0 == number) {
            items.drain(..=index);
            subscription.duplicate_count += 1;
        }
        if subscription.duplicate_count >= MAX_DUPLICATE_COUNT
            && view.now >= subscription.held_until
        {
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
