//! Chooses this node's source for every feed, and keeps its peers informed of the choice.
//!
//! The source is the first relay of the [`Topology`] that is healthy and not suspended for the
//! feed's signer, or else the signer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::health::{HealthMonitor, PROBATION};
use super::route::{LEASE_DURATION, Route, get_failure_timeout};
use super::{Position, Reception, Topology, get_position};
use crate::ack::Ack;
use crate::counters::Counter;
use crate::feed::{FeedSelection, Lane, LaneSet, RelayRequest};
use crate::header::Header;
use crate::ids::NodeId;
use crate::replica::outbox::Outbox;
use crate::replica::repair::{View, get_stall_timeout};
use crate::wire::PeerMessage;

const CHECKS_PER_STALL_TIMEOUT: u32 = 3;
/// Requests are repeated, because a transport may drop any frame.
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);
/// A suspension doubles with each failure, unless the last one ended `MAX_SUSPENSION` ago.
const MIN_SUSPENSION: Duration = Duration::from_secs(4);
const MAX_SUSPENSION: Duration = Duration::from_secs(256);
/// Batches are also late when this node's own link or CPU is saturated, and a second copy makes
/// that worse. This many bytes a second may arrive twice: 8% of the reference load.
const DUPLICATE_BYTES_PER_SECOND: u32 = 8 << 20;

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
    suspensions: BTreeMap<NodeId, Suspension>,
    /// The highest batch that this node had no room for. Its source will not send it again.
    dropped_position: Position,
    /// While this node is too far behind to keep new batches, it requests none.
    is_catching_up: bool,
}

impl SignerRoutes {
    /// Returns whether `is_catching_up` has changed.
    fn update_catch_up(&mut self, view: View) -> bool {
        let committee = view.state.committee();
        let mut max_distance = committee.max_pending_batches();
        if self.is_catching_up {
            max_distance = committee.limits().window_batches;
            let routes = Lane::list_all().zip(&mut self.routes).filter(|it| it.0 != Lane::Acks);
            routes.for_each(|(_, route)| route.restart_source(self.signer, view));
        }
        let max_height = view.state.get_chain(self.signer).stored_height() + max_distance;
        let claims = view.tally.get_claims(self.signer).delivered.iter();
        // R3
        let is_behind =
            claims.filter(|&&claim| claim > max_height).count() > committee.max_faulty();
        std::mem::replace(&mut self.is_catching_up, is_behind) != is_behind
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
    /// When the duplicate bytes so far will have been within their rate.
    budget_restored_at: Duration,
}

impl Router {
    pub(crate) fn new(topology: Topology) -> Self {
        let create_routes = |signer| SignerRoutes {
            signer,
            routes: vec![
                Route::new(signer);
                if signer == topology.own_node { 0 } else { Lane::COUNT }
            ],
            suspensions: BTreeMap::new(),
            dropped_position: Position::default(),
            is_catching_up: false,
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
            budget_restored_at: Duration::ZERO,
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
    ) {
        self.last_activity_at = now;
        self.health.record_activity(now, peer);
        let SignerRoutes { routes, dropped_position, .. } =
            &mut self.signers[header.sender.index()];
        let Some(route) = routes.get_mut(Lane::from_header(header).index()) else { return };
        let position = get_position(header);
        if peer == route.source {
            route.handle_source_message(position, false);
        } else if reception == Reception::New && position > *dropped_position {
            route.record_sample(now, peer, position);
        }
        if reception == Reception::Dropped {
            *dropped_position = position.max(*dropped_position);
            routes.iter_mut().for_each(Route::discard_sample);
        } else if reception == Reception::Duplicate && route.has_lease() {
            self.charge_duplicates(now, header.body_bytes.into());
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
            route.handle_source_message(ack.statement.version(), true);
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

    pub(crate) fn charge_duplicates(&mut self, now: Duration, size_bytes: u64) {
        let cost = Duration::from_secs(size_bytes) / DUPLICATE_BYTES_PER_SECOND;
        self.budget_restored_at = self.budget_restored_at.max(now) + cost;
    }

    /// Whether a lease on batches may start or be renewed. A second's duplicates are a burst.
    pub(crate) fn has_budget(&self, now: Duration) -> bool {
        self.budget_restored_at < now + Duration::from_secs(1)
    }

    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        let is_needed = self.topology.has_relays() || self.requests.iter().any(Option::is_some);
        let is_active = self.next_check_at < self.last_activity_at + PROBATION + LEASE_DURATION;
        is_needed.then_some(if is_active { self.next_check_at } else { self.next_repeat_at })
    }

    pub(super) fn advance(&mut self, view: View, outbox: &mut Outbox) {
        if let Some(lateness) = view.now.checked_sub(self.next_check_at) {
            self.next_check_at = view.now + get_stall_timeout(view) / CHECKS_PER_STALL_TIMEOUT;
            if outbox.is_backlogged() || lateness > get_stall_timeout(view) {
                self.health.handle_local_pause(view.now);
                self.signers
                    .iter_mut()
                    .flat_map(|it| &mut it.routes)
                    .for_each(Route::discard_sample);
            }
            if self.topology.has_relays() {
                self.health.check_peers(view);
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
        let has_budget = self.has_budget(view.now);
        for &mut SignerRoutes { signer, ref mut routes, ref mut suspensions, .. } in
            &mut self.signers
        {
            for (lane, route) in Lane::list_all().zip(routes) {
                if (lane == Lane::Acks || has_budget) && route.renew_lease(view) {
                    outbox.counters.increment(Counter::LeaseRenewed);
                }
                if route.expire_sample(view) && route.source != signer {
                    outbox.counters.increment(Counter::RelaySuspended);
                    suspensions.entry(route.source).or_default().record_failure(view.now);
                }
                let is_usable = |relay: &NodeId| {
                    self.health.is_healthy(*relay)
                        && suspensions.get(relay).is_none_or(|it| it.ends_at <= view.now)
                };
                let source =
                    self.topology.list_relays(signer, lane).find(is_usable).unwrap_or(signer);
                if source != route.source {
                    outbox.counters.increment(Counter::SourceReplaced);
                    route.replace_source(source, signer, view);
                    self.has_changed = true;
                }
                self.has_changed |= route.expire_leases(view.now);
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
