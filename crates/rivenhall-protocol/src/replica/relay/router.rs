//! Chooses this node's source for every feed, and keeps its peers informed of the choice.
//!
//! The source is the first relay of the [`Topology`] that can relay, or else the signer. If it
//! omits messages or sends them late, a lease on another peer makes up for that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::detour::Detours;
use super::route::{LEASE_DURATION, Route};
use super::{Position, get_position};
use crate::replica::outbox::Outbox;
use crate::replica::peers::Topology;
use crate::replica::view::View;
use crate::types::ack::Ack;
use crate::types::counters::Counter;
use crate::types::header::Header;
use crate::types::ids::NodeId;
use crate::wire::PeerMessage;
use crate::wire::feed::{FeedSelection, Lane, LaneSet, RelayRequest};

/// Requests are repeated, because a transport may drop any frame.
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);
/// Relays drop batches for a subscriber that is behind. For this long afterwards, it blames no gap
/// on them.
const GRACE_PERIOD: Duration = Duration::from_millis(500);

/// The lanes of each signer that one peer is to send.
type Selections = BTreeMap<NodeId, LaneSet>;

#[derive(Clone, Debug)]
pub(crate) struct Router {
    /// Indexed by signer and lane. This node's own feeds have none.
    routes: Vec<Vec<Route>>,
    /// Indexed by peer: the last request on the current connection.
    requests: Vec<Option<Selections>>,
    /// R5: a follower subscribes to no feed.
    is_following: bool,
    reported_overload_level: u8,
    has_changed: bool,
    next_repeat_at: Duration,
    grace_ends_at: Duration,
    /// From the first to the last of the recent fetches of late certificates.
    fetch_period: Option<Range<Duration>>,
    next_ack_lease_at: Duration,
    ack_lease_round: usize,
    detours: Detours,
}

impl Router {
    pub(crate) fn new(topology: &Topology) -> Self {
        let create_routes = |signer| {
            let lane_count = if signer == topology.own_node { 0 } else { Lane::COUNT };
            vec![Route::new(signer); lane_count]
        };
        Self {
            routes: (0..).map(NodeId).take(topology.node_count()).map(create_routes).collect(),
            requests: vec![None; topology.node_count()],
            is_following: false,
            reported_overload_level: 0,
            has_changed: false,
            next_repeat_at: Duration::ZERO,
            grace_ends_at: Duration::ZERO,
            fetch_period: None,
            next_ack_lease_at: Duration::ZERO,
            ack_lease_round: 0,
            detours: Detours::new(topology),
        }
    }

    pub(crate) fn handle_connected(&mut self, peer: NodeId) {
        self.requests[peer.index()] = None;
        self.has_changed = true;
    }

    /// Returns whether `peer` is the source of the batch's feed.
    pub(crate) fn handle_batch(
        &mut self,
        peer: NodeId,
        header: &Header,
        is_new: bool,
        view: View,
    ) -> bool {
        let feed = (header.sender, Lane::from_header(header));
        self.handle_message(view, peer, feed, get_position(header), is_new) == Some(peer)
    }

    pub(crate) fn handle_ack(&mut self, peer: NodeId, ack: &Ack, is_new: bool, view: View) {
        self.handle_message(
            view,
            peer,
            (ack.signer(), Lane::Acks),
            ack.statement.version(),
            is_new,
        );
    }

    /// Returns the source of the message's feed.
    fn handle_message(
        &mut self,
        View { now, peers, .. }: View,
        peer: NodeId,
        (signer, lane): (NodeId, Lane),
        position: Position,
        is_new: bool,
    ) -> Option<NodeId> {
        let route = self.routes[signer.index()].get_mut(lane.index());
        let is_source = route.as_ref().is_some_and(|it| it.source == peer);
        self.detours.handle_message(peer, is_source, is_new && lane != Lane::Acks, &peers.topology);
        let route = route?;
        // Direct acks start no lease, or overloaded relays would make every node send to all.
        let is_sample = || lane != Lane::Acks || route.list_peers().any(|it| it == peer);
        if peer == route.source {
            route.handle_source_message(position, lane == Lane::Acks);
        } else if is_new && now >= self.grace_ends_at && is_sample() {
            route.record_sample(now, peer, position);
        }
        Some(route.source)
    }

    /// Certificates that keep needing fetches show that acks are late, but not whose. So the peer that
    /// is asked gets a short lease for all acks, or for those of 64 signers in turn.
    pub(crate) fn handle_certificate_fetch(
        &mut self,
        peer: NodeId,
        view: View,
        outbox: &mut Outbox,
    ) {
        if view.now < self.grace_ends_at
            || !self.record_fetch(view)
            || view.now < self.next_ack_lease_at
        {
            return;
        }
        let round_trip = view.peers.get_bounded_round_trip(peer);
        self.next_ack_lease_at = view.now + round_trip + view.peers.get_failure_timeout();
        let round_count = view.state.committee().period_factor() as usize;
        self.ack_lease_round = (self.ack_lease_round + 1) % round_count;
        let signers = self.routes.iter_mut().skip(self.ack_lease_round).step_by(round_count);
        let routes = signers.filter_map(|it| it.get_mut(Lane::Acks.index()));
        routes.for_each(|route| route.probe_peer(peer, round_trip, view));
        outbox.counters.increment(Counter::RelayProbed);
        self.has_changed = true;
    }

    /// Returns whether such fetches have recurred for longer than a retransmission explains.
    fn record_fetch(&mut self, View { now, peers, .. }: View) -> bool {
        let retransmission_time = peers.get_lateness_timeout() - peers.stall_timeout();
        let max_interval = if peers.is_lossy() { retransmission_time } else { LEASE_DURATION };
        self.fetch_period.take_if(|period| now >= period.end + max_interval);
        let period = self.fetch_period.get_or_insert(now..now);
        period.end = now;
        now > period.start + 2 * retransmission_time
    }

    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        self.requests.iter().any(Option::is_some).then_some(self.next_repeat_at)
    }

    /// Follows each check of the peer table.
    pub(crate) fn update_routes(&mut self, view: View, outbox: &mut Outbox) {
        let View { now, peers, .. } = view;
        let is_behind = self.is_following || peers.is_congested();
        if is_behind {
            self.grace_ends_at = now + GRACE_PERIOD;
        }
        self.detours.advance(is_behind, view);
        for (signer, routes) in (0..).map(NodeId).zip(&mut self.routes) {
            for (lane, route) in Lane::list_all().zip(routes) {
                if is_behind {
                    route.discard_sample();
                }
                if let Some(is_new) = route.renew_lease(view) {
                    outbox.counters.increment(Counter::LeaseRenewed);
                    self.has_changed |= is_new;
                }
                // A source whose frames wait at this end has not failed.
                let is_usable = |&relay: &NodeId| {
                    peers.can_relay(relay)
                        || (relay == route.source && peers.has_queued_frames(relay))
                };
                let source =
                    peers.topology.list_relays(signer, lane).find(is_usable).unwrap_or(signer);
                let source = self.detours.get_peer(source, &peers.topology).unwrap_or(source);
                if source != route.source {
                    outbox.counters.increment(Counter::SourceReplaced);
                    route.replace_source(source, signer, view);
                    self.has_changed = true;
                }
                // A congested node has no capacity for second copies.
                let deadline = if peers.is_congested() { Duration::MAX } else { now };
                self.has_changed |= route.expire_leases(deadline);
            }
        }
    }

    pub(crate) fn advance(&mut self, is_following: bool, view: View, outbox: &mut Outbox) {
        let overload_level = view.peers[view.state.node()].overload_level;
        let is_repeat_due = std::mem::replace(&mut self.is_following, is_following) != is_following
            || view.now >= self.next_repeat_at
            || overload_level != self.reported_overload_level;
        if is_repeat_due {
            self.reported_overload_level = overload_level;
            self.next_repeat_at =
                view.now + REPEAT_INTERVAL * view.state.committee().period_factor();
        }
        if std::mem::take(&mut self.has_changed) || is_repeat_due {
            self.send_requests(is_repeat_due, view, outbox);
        }
    }

    fn send_requests(&mut self, is_repeat_due: bool, view: View, outbox: &mut Outbox) {
        let mut requests = vec![Selections::new(); self.routes.len()];
        for (signer, routes) in (0..).map(NodeId).zip(&self.routes) {
            for (lane, route) in Lane::list_all().zip(routes).filter(|_| !self.is_following) {
                for peer in route.list_peers() {
                    requests[peer.index()].entry(signer).or_default().insert(lane);
                }
            }
        }
        for peer in view.peers.connected_ids() {
            let selections = std::mem::take(&mut requests[peer.index()]);
            let is_due = match &self.requests[peer.index()] {
                Some(previous) => is_repeat_due || selections != *previous,
                None => selections != Selections::from([(peer, LaneSet::ALL)]),
            };
            if is_due {
                let select_feeds = |(&signer, &lanes)| {
                    let stored_height = view.state.get_chain(signer).stored_height();
                    let buffered = view.intake.build_mask(signer, stored_height.next());
                    FeedSelection { signer, lanes, stored_height, buffered }
                };
                let request = RelayRequest {
                    selections: selections.iter().map(select_feeds).collect(),
                    overload_level: self.reported_overload_level,
                    quorum_round_trip_ms: view.peers.remoteness.quorum_round_trip_ms,
                    is_following: self.is_following,
                };
                outbox.send_immediately(peer, PeerMessage::RelayRequest(request));
                self.requests[peer.index()] = Some(selections);
            }
        }
    }
}
