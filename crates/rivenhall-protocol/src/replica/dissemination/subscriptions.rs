//! R6: a feed whose path drops it is pushed by the peer that has repaired it, until the path works.
//!
//! Without this, every batch of a liar's path would wait for a timeout and a round trip. A feed has
//! at most one subscription, and a congested node has none, so they cannot feed an overload.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::links::Links;
use super::pusher::Item;
use crate::replica::view::View;
use crate::types::ids::NodeId;
use crate::wire::link::Feed;

/// This many consecutive items that arrive twice end a subscription.
const MAX_DUPLICATE_COUNT: usize = 3;

#[derive(Clone, Debug)]
struct Subscription {
    peer: NodeId,
    /// Until its pushes can have started, repairs continue.
    established_at: Duration,
    /// The number and time of each item of the last repair delay that has arrived once.
    single_items: VecDeque<(u64, Duration)>,
    duplicate_count: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Subscriptions(BTreeMap<Feed, Subscription>);

impl Subscriptions {
    pub(super) fn get_peer(&self, feed: Feed) -> Option<NodeId> {
        self.0.get(&feed).map(|subscription| subscription.peer)
    }

    pub(super) fn remove_peer(&mut self, peer: NodeId) {
        self.0.retain(|_, subscription| subscription.peer != peer);
    }

    /// Whether the subscription of `feed` was too new to push what was requested at `requested_at`.
    pub(super) fn is_starting(&self, feed: Feed, requested_at: Duration) -> bool {
        self.0.get(&feed).is_some_and(|it| requested_at < it.established_at)
    }

    /// Replaces the subscription of `feed`.
    pub(super) fn subscribe_feed(
        &mut self,
        peer: NodeId,
        feed: Feed,
        links: &mut Links,
        view: View,
    ) {
        self.cancel_subscription(feed, links, view);
        let delay = view.peers.get_bounded_round_trip(peer) + view.timing.stall_timeout;
        let (established_at, single_items) = (view.now + delay, VecDeque::new());
        self.0
            .insert(feed, Subscription { peer, established_at, single_items, duplicate_count: 0 });
        links.schedule_tick(peer, view).subscriptions.insert(feed, true);
    }

    /// Takes every item that this node has not pulled after a claim.
    pub(super) fn handle_item(&mut self, item: Item, is_new: bool, links: &mut Links, view: View) {
        let (feed, number) = (item.get_feed(), item.get_number());
        let Some(subscription) = self.0.get_mut(&feed) else { return };
        let items = &mut subscription.single_items;
        // A second copy that is later than a repair would be is no substitute.
        while items.pop_front_if(|it| view.now > it.1 + view.timing.repair_delay).is_some() {
            subscription.duplicate_count = 0;
        }
        if is_new {
            items.push_back((number, view.now));
        } else if let Some(index) = items.iter().position(|it| it.0 == number) {
            items.drain(..=index);
            subscription.duplicate_count += 1;
        }
        if subscription.duplicate_count == MAX_DUPLICATE_COUNT {
            self.cancel_subscription(feed, links, view);
        }
    }

    pub(super) fn cancel_all(&mut self, links: &mut Links, view: View) {
        while let Some((&feed, _)) = self.0.first_key_value() {
            self.cancel_subscription(feed, links, view);
        }
    }

    fn cancel_subscription(&mut self, feed: Feed, links: &mut Links, view: View) {
        if let Some(Subscription { peer, .. }) = self.0.remove(&feed) {
            links.schedule_tick(peer, view).subscriptions.insert(feed, false);
        }
    }
}
