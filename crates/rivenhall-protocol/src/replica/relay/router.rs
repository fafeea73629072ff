//! Chooses this node's source for every feed, and keeps its peers informed of the choice.
//!
//! The source is the first relay of the [`Topology`] that is healthy and not suspended for the
//! feed's signer, or else the signer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::congestion::CongestionDetector;
use super::detour::Detours;
use super::health::{HealthMonitor, PROBATION};
use super::loss::LossDetector;
use super::mode::Mode;
use super::overload::OverloadMeter;
use super::route::{LEASE_DURATION, Route, get_failure_timeout};
use super::{Position, Topology, get_position};
use crate::replica::fetch::{View, get_stall_timeout};
use crate::replica::outbox::Outbox;
use crate::types::ack::Ack;
use crate::types::committee::Limits;
use crate::types::counters::Counter;
use crate::types::header::Header;
use crate::types::ids::NodeId;
use crate::wire::PeerMessage;
use crate::wire::feed::{FeedSelection, Lane, LaneSet, RelayRequest};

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
    mode: Mode,
    /// The highest batch that arrived while this node was congested or catching up. Relays drop
    /// batches for a slow subscriber, so gaps below it are not their failure.
    excused_position: Position,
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
    pub(crate) congestion: CongestionDetector,
    overload: OverloadMeter,
    pub(crate) loss: LossDetector,
    /// `None` if they are switched off.
    detours: Option<Detours>,
}

impl Router {
    pub(crate) fn new(topology: Topology, limits: &Limits, uses_detours: bool) -> Self {
        let create_routes = |signer| SignerRoutes {
            signer,
            routes: vec![
                Route::new(signer);
                if signer == topology.own_node { 0 } else { Lane::COUNT }
            ],
            batch_suspensions: BTreeMap::new(),
            ack_suspensions: BTreeMap::new(),
            mode: Mode::default(),
            excused_position: Position::default(),
        };
        Self {
            health: HealthMonitor::new(topology.node_count()),
            signers: (0..).map(NodeId).take(topology.node_count()).map(create_routes).collect(),
            requests: vec![None; topology.node_count()],
            congestion: CongestionDetector::new(topology.node_count(), limits),
            overload: OverloadMeter::default(),
            loss: LossDetector::default(),
            detours: uses_detours.then(|| Detours::new(&topology)),
            topology,
            has_changed: false,
            next_check_at: Duration::ZERO,
            next_repeat_at: Duration::ZERO,
            last_activity_at: Duration::ZERO,
        }
    }

    pub(crate) fn handle_connected(&mut self, peer: NodeId) {
        self.requests[peer.index()] = None;
        self.has_changed = true;
    }

    pub(crate) fn handle_overload_level(&mut self, peer: NodeId, level: u8) {
        self.health.set_overload_level(peer, level);
    }

    pub(crate) fn handle_queue_delay(
        &mut self,
        peer: NodeId,
        delay: Duration,
        round_trip: Duration,
    ) {
        let increase = delay.saturating_sub(self.congestion.replace_queue_delay(peer, delay));
        if !self.congestion.is_congested() {
            self.loss.handle_delay_increase(increase, round_trip, self.topology.is_local(peer));
        }
    }

    pub(super) fn handle_batch(
        &mut self,
        now: Duration,
        peer: NodeId,
        header: &Header,
        is_new: bool,
    ) {
        self.last_activity_at = now;
        self.health.record_activity(now, peer);
        let SignerRoutes { routes, mode, excused_position, .. } =
            &mut self.signers[header.sender.index()];
        let Some(route) = routes.get_mut(Lane::from_header(header).index()) else { return };
        let position = get_position(header);
        if is_new && (self.congestion.is_congested() || *mode != Mode::Pushed) {
            *excused_position = position.max(*excused_position);
        }
        if is_new && !mode.is_pulled() && route.list_peers().any(|it| it == peer) {
            mode.handle_pushed_batch(now);
            self.congestion.count_batch(peer, header.body_bytes);
        }
        if is_new && let Some(detours) = &mut self.detours {
            detours.count_batch(route.source, header.body_bytes, &self.topology);
        }
        if peer == route.source {
            route.handle_source_message(position, false);
        } else if is_new && position > *excused_position {
            route.record_sample(now, peer, position);
        }
    }

    pub(super) fn handle_ack(&mut self, now: Duration, peer: NodeId, ack: &Ack, is_new: bool) {
        self.health.record_activity(now, peer);
        if is_new {
            self.last_activity_at = now;
            self.health.record_activity(now, ack.signer());
        }
        let route = &mut self.signers[ack.signer().index()].routes[Lane::Acks.index()];
        if peer == route.source {
            route.handle_source_message(ack.statement.version(), true);
        } else if is_new {
            route.record_sample(now, peer, ack.statement.version());
        }
    }

    /// Whether `peer` has stopped sending. The transport takes seconds to notice that.
    pub(crate) fn is_silent(&self, peer: NodeId) -> bool {
        self.health.is_silent(peer)
    }

    /// The lanes of `chain` that this node may request from `peer`, once a gap has this `age`. A gap
    /// is usually the whole region's, so its nodes ask other regions in turn, the feed's relay first.
    pub(crate) fn select_due_lanes(
        &self,
        chain: NodeId,
        peer: NodeId,
        age: Duration,
        view: View,
    ) -> LaneSet {
        if self.topology.is_local(peer) {
            return LaneSet::ALL;
        }
        let turn_duration = view.peers.get_bounded_round_trip(peer) + get_failure_timeout(view);
        let routes = Lane::list_all().zip(&self.signers[chain.index()].routes);
        let waiting_routes = routes.filter(|&(lane, route)| {
            let predecessors = (self.topology.list_relays(chain, lane))
                .skip_while(|&relay| relay != route.source)
                .filter(|&relay| self.topology.is_local(relay) && self.health.is_healthy(relay));
            age < turn_duration * predecessors.count() as u32
        });
        LaneSet::ALL.subtract(waiting_routes.map(|(lane, _)| lane).collect())
    }

    pub(crate) fn request_lease(&mut self, request: LeaseRequest) {
        let routes = Lane::list_all().zip(&mut self.signers[request.signer.index()].routes);
        for (_, route) in routes.filter(|&(lane, _)| request.lanes.contains(lane)) {
            route.extend_lease(request.relay, request.ends_at);
        }
        self.last_activity_at = self.last_activity_at.max(request.ends_at);
        self.has_changed = true;
    }

    /// Whether the sources of `chain` are responsible if it is late, and not this node.
    pub(crate) fn is_keeping_up(&self, chain: NodeId, view: View) -> bool {
        let SignerRoutes { mode, excused_position, .. } = self.signers[chain.index()];
        let stored_position = view.state.get_chain(chain).stored_header().map(get_position);
        !view.is_congested
            && mode == Mode::Pushed
            && excused_position <= stored_position.unwrap_or_default()
    }

    /// Whether no batch of `chain` arrives unless this node requests it.
    pub(crate) fn is_pulling(&self, chain: NodeId) -> bool {
        self.signers[chain.index()].mode.is_pulled()
    }

    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        let is_needed = self.topology.has_relays() || self.requests.iter().any(Option::is_some);
        is_needed.then_some(if self.is_active() { self.next_check_at } else { self.next_repeat_at })
    }

    fn is_active(&self) -> bool {
        self.next_check_at < self.last_activity_at + PROBATION + LEASE_DURATION
    }

    pub(super) fn advance(&mut self, view: View, outbox: &mut Outbox) {
        if let Some(lateness) = view.now.checked_sub(self.next_check_at) {
            let stall_timeout = get_stall_timeout(view);
            let timeout_lateness = lateness * u32::from(self.is_active());
            self.next_check_at = view.now + stall_timeout / CHECKS_PER_STALL_TIMEOUT;
            self.congestion.advance(view.now);
            self.loss.advance(view.now);
            let is_paused = outbox.is_backlogged() || lateness > stall_timeout;
            if is_paused {
                self.health.handle_local_pause(view.now);
            }
            if view.is_congested {
                outbox.counters.increment(Counter::Congested);
            }
            if is_paused || view.is_congested {
                self.signers
                    .iter_mut()
                    .flat_map(|it| &mut it.routes)
                    .for_each(Route::discard_sample);
            }
            if self.topology.has_relays() {
                if self.overload.add_sample(view.now, timeout_lateness, view.is_congested) {
                    self.health.set_overload_level(self.topology.own_node, self.overload.level());
                    self.next_repeat_at = view.now;
                }
                self.health.check_peers(&self.topology, view);
                if let Some(detours) = &mut self.detours {
                    detours.advance(&self.topology, &self.health, view);
                }
            }
            self.update_routes(view, outbox);
        }
        let is_repeat_due = view.now >= self.next_repeat_at;
        if is_repeat_due {
            self.next_repeat_at =
                view.now + REPEAT_INTERVAL * view.state.committee().period_factor();
        }
        if std::mem::take(&mut self.has_changed) || is_repeat_due {
            self.send_requests(is_repeat_due, view, outbox);
        }
    }

    fn update_routes(&mut self, view: View, outbox: &mut Outbox) {
        for SignerRoutes { signer, routes, batch_suspensions, ack_suspensions, mode, .. } in
            &mut self.signers
        {
            let (signer, was_subscribed) = (*signer, mode.is_subscribed());
            mode.advance(signer, view);
            self.has_changed |= mode.is_subscribed() != was_subscribed;
            for (lane, route) in Lane::list_all().zip(routes) {
                if !was_subscribed && lane != Lane::Acks {
                    route.restart_source(signer, view);
                }
                if route.renew_lease(view) {
                    outbox.counters.increment(Counter::LeaseRenewed);
                }
                let suspensions = if lane == Lane::Acks {
                    &mut *ack_suspensions
                } else {
                    &mut *batch_suspensions
                };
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
                // A new source would replay what is queued from the old one.
                if source != route.source && !self.congestion.has_queued_batches(route.source) {
                    route.lease_source(signer, view);
                    outbox.counters.increment(Counter::SourceReplaced);
                    route.replace_source(source, signer, view);
                    self.has_changed = true;
                }
                let detour = (self.detours.as_ref())
                    .and_then(|it| it.get_peer(route.source, lane, &self.topology));
                if detour.is_some_and(|peer| route.extend_lease(peer, view.now + LEASE_DURATION)) {
                    outbox.counters.increment(Counter::DetourLeased);
                    self.has_changed = true;
                }
                let deadline = if view.is_congested { Duration::MAX } else { view.now };
                self.has_changed |= route.expire_leases(deadline);
            }
        }
    }

    fn send_requests(&mut self, is_repeat_due: bool, view: View, outbox: &mut Outbox) {
        let mut requests = vec![Selections::new(); self.signers.len()];
        for SignerRoutes { signer, routes, mode, .. } in &self.signers {
            let lanes = if mode.is_subscribed() { LaneSet::ALL } else { LaneSet::ACKS };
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
                    let buffered = view.intake.build_mask(signer, stored_height.next());
                    FeedSelection { signer, lanes, stored_height, buffered }
                };
                let request = RelayRequest {
                    selections: selections.iter().map(select_feeds).collect(),
                    overload_level: self.overload.level(),
                };
                outbox.send_immediately(peer, PeerMessage::RelayRequest(request));
                self.requests[peer.index()] = Some(selections);
            }
        }
    }
}
