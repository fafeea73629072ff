//! Chooses this node's source for every feed, and keeps its peers informed of the choice.
//!
//! The source is the first relay of the [`Topology`] that is healthy and not suspended for the
//! feed's signer, or else the signer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::budget::WasteBudget;
use super::health::{HealthMonitor, PROBATION};
use super::route::{Failure, LEASE_DURATION, Route, get_failure_timeout};
use super::{Position, Reception, Topology, get_position};
use crate::ack::Ack;
use crate::counters::Counter;
use crate::feed::{FeedSelection, Lane, LaneSet, RelayRequest};
use crate::header::Header;
use crate::ids::{Height, NodeId};
use crate::output::{Outgoing, Output};
use crate::replica::outbox::Outbox;
use crate::replica::repair::{View, get_stall_timeout};
use crate::wire::{Fetch, FetchKind, PeerMessage};

const CHECKS_PER_STALL_TIMEOUT: u32 = 3;
/// Requests are repeated, because a transport may drop any frame.
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);
/// A suspension doubles with each failure, unless the last one ended `MAX_SUSPENSION` ago.
const MIN_SUSPENSION: Duration = Duration::from_secs(4);
const MAX_SUSPENSION: Duration = Duration::from_secs(256);

/// Asks `relay` for a second copy of some feeds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LeaseRequest {
    pub(crate) signer: NodeId,
    pub(crate) lanes: LaneSet,
    pub(crate) relay: NodeId,
    pub(crate) ends_at: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
struct Suspension {
    duration: Duration,
    ends_at: Duration,
}

impl Suspension {
    fn record_failure(&mut self, now: Duration) {
        if let Some(elapsed) = now.checked_sub(self.ends_at) {
            let factor = if elapsed < MAX_SUSPENSION { 2 } else { 0 };
            self.duration = (factor * self.duration).clamp(MIN_SUSPENSION, MAX_SUSPENSION);
            self.ends_at = now + self.duration;
        }
    }
}

#[derive(Clone, Debug)]
struct SignerRoutes {
    signer: NodeId,
    /// Indexed by lane. Empty for this node itself.
    routes: Vec<Route>,
    /// By relay. A signer can withhold from honest relays, so a failure counts for one signer only.
    batch_suspensions: BTreeMap<NodeId, Suspension>,
    /// A direct ack overtakes any queue of batches, so it is no reason to move their feeds.
    ack_suspensions: BTreeMap<NodeId, Suspension>,
    /// The highest batch that this node had no room for. Its source will not send it again.
    dropped_position: Position,
    /// While this node is too far behind to keep new batches, it requests none.
    is_catching_up: bool,
    /// Whether an honest peer has delivered a batch that this node has not stored.
    is_behind: bool,
    /// When a batch from its feed's source last extended the stored chain.
    extended_at: Option<Duration>,
    /// By peer: the last height of the newest fetch of batches.
    fetched_heights: BTreeMap<NodeId, Height>,
}

impl SignerRoutes {
    fn lacks_dropped_batch(&self, view: View) -> bool {
        let stored_header = view.state.get_chain(self.signer).stored_header();
        self.dropped_position > stored_header.map(get_position).unwrap_or_default()
    }

    /// Returns whether `is_catching_up` has changed.
    fn update_catch_up(&mut self, view: View) -> bool {
        let committee = view.state.committee();
        let mut max_distance = committee.max_pending_batches();
        if self.is_catching_up {
            max_distance = committee.limits().window_batches;
            let routes = Lane::list_all().zip(&mut self.routes).filter(|it| it.0 != Lane::Acks);
            routes.for_each(|(_, route)| route.restart_source(self.signer, view));
        }
        // The reorder buffer is full, so further batches would be dropped too.
        if (view.is_congested() || self.is_catching_up) && self.lacks_dropped_batch(view) {
            max_distance = 0;
        }
        let stored_height = view.state.get_chain(self.signer).stored_height();
        let claims = &view.tally.get_claims(self.signer).delivered;
        // R3
        let is_exceeded = |height| {
            claims.iter().filter(|&&claim| claim > height).count() > committee.max_faulty()
        };
        self.is_behind = is_exceeded(stored_height);
        let is_far_behind = self.is_behind && is_exceeded(stored_height + max_distance);
        std::mem::replace(&mut self.is_catching_up, is_far_behind) != is_far_behind
    }
}

/// The lanes of each signer that one peer is to send.
type Selections = BTreeMap<NodeId, LaneSet>;

#[derive(Clone, Debug)]
pub(crate) struct Router {
    pub(crate) topology: Topology,
    health: HealthMonitor,
    /// Indexed by signer.
    signers: Vec<SignerRoutes>,
    /// Indexed by peer: the last request on the current connection.
    requests: Vec<Option<Selections>>,
    has_changed: bool,
    next_check_at: Duration,
    next_repeat_at: Duration,
    /// An idle node runs no checks.
    last_activity_at: Duration,
    /// A queue at this node makes all sources slow at once, so they are suspended one at a time.
    next_slow_suspension_at: Duration,
    pub(crate) budget: WasteBudget,
}

impl Router {
    pub(crate) fn new(topology: Topology) -> Self {
        let create_routes = |signer| SignerRoutes {
            signer,
            routes: vec![
                Route::new(signer);
                if signer == topology.own_node { 0 } else { Lane::COUNT }
            ],
            batch_suspensions: BTreeMap::new(),
            ack_suspensions: BTreeMap::new(),
            dropped_position: Position::default(),
            is_catching_up: false,
            is_behind: false,
            extended_at: None,
            fetched_heights: BTreeMap::new(),
        };
        Self {
            health: HealthMonitor::new(topology.node_count()),
            signers: (0..).map(NodeId).take(topology.node_count()).map(create_routes).collect(),
            requests: vec![None; topology.node_count()],
            topology,
            has_changed: false,
            next_check_at: Duration::ZERO,
            next_repeat_at: Duration::ZERO,
            last_activity_at: Duration::ZERO,
            next_slow_suspension_at: Duration::ZERO,
            budget: WasteBudget::default(),
        }
    }

    pub(crate) fn handle_connected(&mut self, peer: NodeId) {
        self.requests[peer.index()] = None;
        self.has_changed = true;
    }

    pub(super) fn handle_batch(
        &mut self,
        now: Duration,
        peer: NodeId,
        header: &Header,
        reception: Reception,
        is_stored: bool,
    ) {
        self.last_activity_at = now;
        self.health.record_activity(now, peer);
        let SignerRoutes {
            routes, dropped_position, is_behind, extended_at, fetched_heights, ..
        } = &mut self.signers[header.sender.index()];
        let Some(route) = routes.get_mut(Lane::from_header(header).index()) else { return };
        let position = get_position(header);
        let mut is_requested = route.has_lease(peer)
            || fetched_heights.get(&peer).is_some_and(|&last| header.height <= last);
        if peer == route.source {
            is_requested |= route.handle_source_message(now, position, false);
            if reception == Reception::New && is_stored {
                *extended_at = Some(now);
            }
        } else if reception == Reception::New && position > *dropped_position {
            route.record_sample(now, peer, position);
        }
        if reception == Reception::Dropped {
            *dropped_position = position.max(*dropped_position);
            routes.iter_mut().for_each(Route::discard_sample);
        }
        // R3: a signer that floods its own chain causes drops at a node that is not behind.
        let is_wasted =
            reception == Reception::Duplicate || (reception == Reception::Dropped && *is_behind);
        if is_requested && is_wasted {
            self.budget.charge_bytes(now, header.body_bytes.into());
        }
    }

    pub(super) fn handle_ack(
        &mut self,
        now: Duration,
        peer: NodeId,
        ack: &Ack,
        reception: Reception,
    ) {
        self.health.record_activity(now, peer);
        if reception == Reception::New {
            self.last_activity_at = now;
            self.health.record_activity(now, ack.signer());
        }
        let route = &mut self.signers[ack.signer().index()].routes[Lane::Acks.index()];
        if peer == route.source {
            route.handle_source_message(now, ack.statement.version(), true);
        } else if reception == Reception::New {
            route.record_sample(now, peer, ack.statement.version());
        }
    }

    /// Whether `peer` has stopped sending. The transport takes seconds to notice that.
    pub(crate) fn is_silent(&self, peer: NodeId) -> bool {
        self.health.is_silent(peer)
    }

    /// How long a gap in the batches of `chain` must last before this node asks `peer`. A gap is
    /// usually the whole region's, so the relay goes first, and one copy crosses regions.
    pub(crate) fn get_repair_delay(&self, chain: NodeId, peer: NodeId, view: View) -> Duration {
        let stored = view.state.get_chain(chain);
        let body_bytes = stored.stored_header().map_or(0, |header| header.body_bytes);
        let likely_lane = Lane::from_batch(stored.stored_height().next(), body_bytes);
        let has_local_relay = (self.signers[chain.index()].routes.get(likely_lane.index()))
            .is_some_and(|route| route.source != chain && self.topology.is_local(route.source));
        if has_local_relay && !self.topology.is_local(peer) {
            view.peers.get_bounded_round_trip(peer) + get_failure_timeout(view)
        } else {
            Duration::ZERO
        }
    }

    pub(crate) fn request_lease(&mut self, request: LeaseRequest) {
        let routes = Lane::list_all().zip(&mut self.signers[request.signer.index()].routes);
        for (_, route) in routes.filter(|&(lane, _)| request.lanes.contains(lane)) {
            route.extend_lease(request.relay, request.ends_at);
        }
        self.last_activity_at = self.last_activity_at.max(request.ends_at);
        self.has_changed = true;
    }

    /// Whether this node requests the batches of `chain`, and lacks none that it has dropped.
    pub(crate) fn has_intact_feeds(&self, chain: NodeId, view: View) -> bool {
        let routes = &self.signers[chain.index()];
        !routes.is_catching_up && !routes.lacks_dropped_batch(view)
    }

    /// Whether the sources keep extending `chain`. Its gap is then probably in flight.
    pub(crate) fn is_streaming(&self, chain: NodeId, view: View) -> bool {
        self.has_intact_feeds(chain, view)
            && (self.signers[chain.index()].extended_at)
                .is_some_and(|time| view.now < time + get_failure_timeout(view))
    }

    /// The duplicates in the response are charged to the budget.
    pub(crate) fn send_fetch(&mut self, peer: NodeId, fetch: Fetch, outbox: &mut Outbox) {
        if fetch.kind == FetchKind::Batches {
            self.signers[fetch.chain.index()].fetched_heights.insert(peer, fetch.last);
        }
        outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Fetch(fetch))));
    }

    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        let is_needed = self.topology.has_relays() || self.requests.iter().any(Option::is_some);
        let is_active = self.next_check_at < self.last_activity_at + PROBATION + LEASE_DURATION;
        is_needed.then_some(if is_active { self.next_check_at } else { self.next_repeat_at })
    }

    pub(super) fn advance(&mut self, view: View, outbox: &mut Outbox) {
        if let Some(lateness) = view.now.checked_sub(self.next_check_at) {
            let stall_timeout = get_stall_timeout(view.without_congestion());
            self.next_check_at = view.now + stall_timeout / CHECKS_PER_STALL_TIMEOUT;
            if outbox.is_backlogged() || lateness > stall_timeout {
                self.health.handle_local_pause(view.now);
                self.signers
                    .iter_mut()
                    .flat_map(|it| &mut it.routes)
                    .for_each(Route::discard_sample);
            }
            if self.topology.has_relays() {
                self.health.check_peers(&self.topology, view);
            }
            self.update_routes(view, outbox);
        }
        let is_repeat_due = view.now >= self.next_repeat_at;
        if is_repeat_due {
            self.next_repeat_at = view.now + REPEAT_INTERVAL;
        }
        if std::mem::take(&mut self.has_changed) || is_repeat_due {
            self.send_requests(is_repeat_due, view, outbox);
        }
    }

    fn update_routes(&mut self, view: View, outbox: &mut Outbox) {
        for routes in &mut self.signers {
            self.has_changed |= routes.update_catch_up(view);
        }
        for SignerRoutes { signer, routes, batch_suspensions, ack_suspensions, .. } in
            &mut self.signers
        {
            let signer = *signer;
            for (lane, route) in Lane::list_all().zip(routes) {
                if route.renew_lease(view) {
                    outbox.counters.increment(Counter::LeaseRenewed);
                }
                let suspensions = if lane == Lane::Acks {
                    &mut *ack_suspensions
                } else {
                    &mut *batch_suspensions
                };
                if let Some(failure) = route.expire_sample(view)
                    && route.source != signer
                    && (failure == Failure::Omission || view.now >= self.next_slow_suspension_at)
                {
                    if failure == Failure::Slow {
                        self.next_slow_suspension_at = view.now + get_stall_timeout(view);
                    }
                    outbox.counters.increment(Counter::RelaySuspended);
                    suspensions.entry(route.source).or_default().record_failure(view.now);
                }
                let is_usable = |relay: &NodeId| {
                    self.health.is_healthy(*relay)
                        && suspensions.get(relay).is_none_or(|it| it.ends_at <= view.now)
                };
                let source =
                    self.topology.list_relays(signer, lane).find(is_usable).unwrap_or(signer);
                let is_optional = route.source == signer || is_usable(&route.source);
                if source != route.source
                    && (!is_optional || route.reserve_overlap(signer, lane, &mut self.budget, view))
                {
                    outbox.counters.increment(Counter::SourceReplaced);
                    route.replace_source(source, signer, view);
                    self.has_changed = true;
                }
                let is_wasteful = lane != Lane::Acks && view.is_congested();
                self.has_changed |=
                    route.expire_leases(if is_wasteful { Duration::MAX } else { view.now });
            }
        }
    }

    fn send_requests(&mut self, is_repeat_due: bool, view: View, outbox: &mut Outbox) {
        let mut requests = vec![Selections::new(); self.signers.len()];
        for SignerRoutes { signer, routes, is_catching_up, .. } in &self.signers {
            let lanes = if *is_catching_up { LaneSet::ACKS } else { LaneSet::ALL };
            for (lane, route) in Lane::list_all().zip(routes).filter(|it| lanes.contains(it.0)) {
                for peer in route.list_peers() {
                    requests[peer.index()].entry(*signer).or_default().insert(lane);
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
                    FeedSelection { signer, lanes, stored_height }
                };
                let request = RelayRequest(selections.iter().map(select_feeds).collect());
                outbox.send_immediately(peer, PeerMessage::RelayRequest(request));
                self.requests[peer.index()] = Some(selections);
            }
        }
    }
}
