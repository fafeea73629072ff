//! R1 to R6: who sends batches and acks to whom. It affects only latency and cost, because every
//! message is signed. No safety rule reads its state.
//!
//! Each item is pushed along a fixed path while its receivers have credit, and announced to the other
//! neighbors. A node pulls whatever peers offer and it lacks, whether that is new, lost or old.

mod ack_puller;
mod backlog;
mod backoff;
mod batch_puller;
mod certificates;
mod exit_monitor;
mod links;
mod load;
mod offers;
mod pull_planner;
mod pusher;
mod ranges;
mod refetch;
mod responder;
mod scheduler;
mod subscriptions;

use std::sync::Arc;
use std::time::Duration;

use self::ack_puller::AckPuller;
use self::backlog::Backlog;
use self::batch_puller::BatchPuller;
use self::certificates::CertificateFetcher;
use self::links::Links;
use self::load::LoadTracker;
use self::offers::ROUNDS_PER_ROTATION;
use self::pull_planner::Cause;
use self::pusher::{Item, Pusher};
use self::ranges::RangeFetcher;
use self::refetch::Refetcher;
use self::responder::Responder;
use self::scheduler::{REQUEST_TIMEOUT, Scheduler, Subject};
use self::subscriptions::Subscriptions;
use super::outbox::{Outbox, OwnMessage};
use super::view::View;
use crate::types::ack::VerifiedAck;
use crate::types::batch::VerifiedBatch;
use crate::types::counters::Counter;
use crate::types::ids::{LogIndex, NodeId};
use crate::types::maintenance::{MaintenanceReport, Repairs};
use crate::types::output::{Outgoing, Output};
use crate::types::range::{RangeResponse, RebuildOutcome};
use crate::wire::link::{Feed, Lane, LinkUpdate, NodeLoad};
use crate::wire::{Fetch, FetchKind, PeerMessage};

#[derive(Clone, Copy)]
enum Arrival {
    Push,
    Pull,
    /// A pull of what the path of its feed has not brought in time.
    Repair {
        requested_at: Duration,
    },
}

#[derive(Clone, Debug)]
pub(super) struct Disseminator {
    node_count: usize,
    links: Links,
    pusher: Pusher,
    responder: Responder,
    subscriptions: Subscriptions,
    ack_puller: AckPuller,
    batch_puller: BatchPuller,
    certificates: CertificateFetcher,
    pub(super) ranges: RangeFetcher,
    pub(super) refetcher: Refetcher,
    scheduler: Scheduler,
    backlog: Backlog,
    load_tracker: LoadTracker,
    /// Whether an offer or a response waits for the next tick.
    has_pull_input: bool,
    /// How many more rounds can find anything. An idle node has none.
    remaining_round_count: usize,
    round_index: usize,
    /// From this node to the next peer of the rotating link.
    rotation_offset: usize,
    next_round_at: Duration,
    next_scan_at: Duration,
    next_fork_check_at: Duration,
    timeout: Option<Duration>,
}

impl Disseminator {
    pub(super) fn new(node_count: usize) -> Self {
        Self {
            node_count,
            links: Links::new(node_count),
            pusher: Pusher::default(),
            responder: Responder::default(),
            subscriptions: Subscriptions::default(),
            ack_puller: AckPuller::new(node_count),
            batch_puller: BatchPuller::new(node_count),
            certificates: CertificateFetcher::new(node_count),
            ranges: RangeFetcher::default(),
            refetcher: Refetcher::default(),
            scheduler: Scheduler::new(node_count),
            backlog: Backlog::default(),
            load_tracker: LoadTracker::default(),
            has_pull_input: false,
            remaining_round_count: 0,
            round_index: 0,
            rotation_offset: 0,
            next_round_at: Duration::ZERO,
            next_scan_at: Duration::ZERO,
            next_fork_check_at: Duration::ZERO,
            timeout: None,
        }
    }

    /// M11: subscriptions stay, and repair the paths that the new topology breaks.
    pub(super) fn handle_topology_change(&mut self, node_count: usize) {
        self.node_count = node_count;
        self.links.add_nodes(node_count);
        self.ack_puller = AckPuller::new(node_count);
        self.batch_puller.add_nodes(node_count);
        self.certificates.add_nodes(node_count);
        self.scheduler.add_nodes(node_count);
        self.activate();
    }

    /// Notes that claims, connections or stored heights have changed. The rounds then continue until
    /// the rotating link has visited every peer.
    pub(super) fn activate(&mut self) {
        self.remaining_round_count = self.node_count.max(2 * ROUNDS_PER_ROTATION);
    }

    /// Takes a new connection to `peer`, or the end of one.
    pub(super) fn reset_peer(&mut self, peer: NodeId) {
        self.links.reset_link(peer);
        self.pusher.remove_subscriber(peer);
        self.subscriptions.remove_peer(peer);
        self.activate();
    }

    pub(super) fn is_behind(&self) -> bool {
        self.backlog.is_behind
    }

    pub(super) fn get_lag(&self) -> Duration {
        self.backlog.lag
    }

    pub(super) fn get_write_interval(&self) -> Duration {
        self.load_tracker.write_interval
    }

    pub(super) fn get_load(&self) -> NodeLoad {
        self.links.get_own_load()
    }

    /// Takes what storage has found missing (G2) or damaged (S1).
    pub(super) fn handle_maintenance(&mut self, report: &MaintenanceReport) {
        self.ranges.restoration.set_missing(report.missing_ranges.clone());
        self.refetcher.handle_damage(&report.damaged);
        if self.ranges.is_active() {
            self.activate();
        }
    }

    /// Whether a maintenance step would have a patch or a range to store.
    pub(super) fn has_repairs(&self) -> bool {
        self.refetcher.has_patch() || self.ranges.restoration.has_ranges()
    }

    pub(super) fn take_repairs(&mut self) -> Repairs {
        Repairs {
            refetched: self.refetcher.take_results(),
            restored_ranges: self.ranges.restoration.take_ranges(),
        }
    }

    /// Takes a batch after the intake has. `is_new` is whether that now holds its height, and did not.
    /// Returns whether it is live traffic, which comes over a connection that is in constant use.
    pub(super) fn handle_batch(
        &mut self,
        peer: NodeId,
        batch: &Arc<VerifiedBatch>,
        is_new: bool,
        view: View,
        outbox: &mut Outbox,
    ) -> bool {
        let (header, item) = (batch.header(), Item::Batch(batch));
        let pull = self.batch_puller.handle_batch(peer, header, is_new, &mut self.scheduler, view);
        // A batch of a downloaded range is certified on its arrival.
        let is_old = header.height <= view.state.get_chain(header.sender).certified_height()
            && self.ranges.is_covering_gap(header.sender, view);
        if !(is_old || self.backlog.is_behind || header.signer() == view.state.node()) {
            if is_new && view.peers.topology.has_relays {
                self.responder.cache_batch(batch, LogIndex(0));
            }
            let arrival = match pull {
                // The holes of a busy chain soon count as a backlog.
                Some((Cause::Claim | Cause::Backlog, requested_at)) => {
                    Arrival::Repair { requested_at }
                }
                Some(_) => Arrival::Pull,
                None => Arrival::Push,
            };
            self.handle_item((item, peer, is_new), arrival, view, outbox);
        }
        // A neighbor answers in order, so its last batch ends the response.
        if let Some(fetch) = self.batch_puller.find_completed_fetch(peer, header)
            && view.peers.topology.is_local(peer)
        {
            self.handle_fetch_done(peer, fetch, view, outbox);
        }
        !is_old
            && (view.peers.topology.is_local(peer)
                || (view.peers.topology.is_link(peer) && pull.is_none()))
    }

    /// Takes a peer's ack after the vote tracker has. `is_new` is whether it is its signer's
    /// newest.
    pub(super) fn handle_ack(
        &mut self,
        peer: NodeId,
        ack: &Arc<VerifiedAck>,
        is_new: bool,
        view: View,
        outbox: &mut Outbox,
    ) {
        if is_new {
            self.activate();
        }
        let requested_at = view.now.saturating_sub(view.peers.get_bounded_round_trip(peer));
        let arrival = match self.ack_puller.handle_ack(peer, ack.signer(), is_new, view) {
            true if view.peers.topology.is_announcing(peer) => Arrival::Pull,
            true => Arrival::Repair { requested_at },
            false => Arrival::Push,
        };
        if !self.backlog.is_behind {
            self.handle_item((Item::Ack(ack), peer, is_new), arrival, view, outbox);
        }
    }

    fn handle_item(
        &mut self,
        (item, peer, is_new): (Item, NodeId, bool),
        arrival: Arrival,
        view: View,
        outbox: &mut Outbox,
    ) {
        let feed = item.get_feed();
        let is_first_exit = view.peers.topology.get_first_exit(feed) == view.state.node();
        let is_unrequested = matches!(arrival, Arrival::Push)
            && (is_first_exit || self.subscriptions.get_peer(feed) != Some(peer));
        match arrival {
            Arrival::Push | Arrival::Pull => {
                let arrival = (feed, item.get_number(), peer, is_new);
                self.subscriptions.handle_item(arrival, &mut self.links, view);
            }
            Arrival::Repair { requested_at } => {
                if is_new && !self.subscriptions.is_starting(feed, requested_at) {
                    self.handle_failed_path(peer, feed, view, outbox);
                }
            }
        }
        if is_new {
            self.pusher.forward_item((item, peer, is_unrequested), &mut self.links, view, outbox);
        }
    }

    /// Takes an item of `feed` that only a repair by `peer` has brought.
    fn handle_failed_path(&mut self, peer: NodeId, feed: Feed, view: View, outbox: &mut Outbox) {
        // A neighbor announces what it has, unless it is the signer and has pushed it to an exit.
        if (view.peers.topology.is_announcing(peer) && peer != feed.signer)
            || !subscriptions::is_served(feed, peer, view.peers[peer].load)
            || self.load_tracker.is_overloaded(view.now)
            || !self.batch_puller.has_budget()
        {
            return;
        }
        if self.subscriptions.get_peer(feed) == Some(peer) && feed.lane != Lane::Acks {
            // It answers requests and pushes nothing, so the next repair goes to another peer.
            self.scheduler.record_delay(peer, REQUEST_TIMEOUT / 2, view.now);
            self.links.schedule_tick(peer, view).subscriptions.insert(feed, true);
        } else {
            outbox.counters.increment(Counter::FeedSubscribed);
            self.subscriptions.subscribe_path(peer, feed, &mut self.links, view);
        }
    }

    pub(super) fn handle_link_update(
        &mut self,
        peer: NodeId,
        update: &LinkUpdate,
        view: View,
        outbox: &mut Outbox,
    ) {
        self.links.handle_update(peer, update, view);
        for &(feed, is_subscribed) in &update.subscriptions {
            self.pusher.set_subscription(peer, feed, is_subscribed);
        }
        self.pusher.exit_monitor.handle_announcements(peer, &update.batches, view);
        responder::answer_ack_requests(peer, &update.ack_requests, &mut self.links, view, outbox);
        self.ack_puller.handle_announcements(peer, &update.acks, view);
        if !self.backlog.is_behind
            && self.batch_puller.offers.insert_announcements(peer, &update.batches, view)
        {
            self.has_pull_input = true;
            self.activate();
        }
    }

    pub(super) fn handle_fetch(
        &mut self,
        peer: NodeId,
        fetch: Fetch,
        view: View,
        outbox: &mut Outbox,
    ) {
        self.responder.answer_fetch(peer, fetch, &mut self.links, view, outbox);
    }

    /// Takes the end of a response.
    pub(super) fn handle_fetch_done(
        &mut self,
        peer: NodeId,
        fetch: Fetch,
        view: View,
        outbox: &mut Outbox,
    ) {
        self.refetcher.handle_done(peer, fetch);
        let Self { scheduler, backlog, ranges, certificates, .. } = self;
        let has_progressed = match fetch.kind {
            FetchKind::Batches => self.batch_puller.handle_done(peer, fetch, scheduler, view),
            FetchKind::Certificate => certificates.handle_done(peer, fetch, scheduler, view),
        };
        let Some(has_progressed) = has_progressed else { return };
        // G2: an honest peer sends nothing of what it has delivered if it holds only a shard.
        if !has_progressed
            && view.vote_tracker.get_claims(fetch.chain).delivered[peer.index()] >= fetch.first
        {
            ranges.start_stream(fetch.chain, true, backlog, view);
        }
        if fetch.kind == FetchKind::Certificate && !ranges.is_covering_gap(fetch.chain, view) {
            certificates.advance_chain(fetch.chain, backlog, scheduler, view, outbox);
        }
        self.has_pull_input = true;
    }

    pub(super) fn handle_range_response(
        &mut self,
        peer: NodeId,
        response: RangeResponse,
        view: View,
    ) {
        let has_data = !matches!(response, RangeResponse::Absent(_));
        self.scheduler.record_progress(peer, Subject::Range(response.id()), view.now);
        self.scheduler.handle_response(peer, Subject::Range(response.id()), has_data, view);
        self.ranges.handle_response(view.now, peer, response, &mut self.scheduler);
    }

    pub(super) fn handle_rebuild_outcome(
        &mut self,
        now: Duration,
        outcome: RebuildOutcome,
        outbox: &mut Outbox,
    ) {
        self.scheduler.rebuild_count -= 1;
        let is_rebuilt = outcome.range.is_some();
        outbox.counters.increment(if is_rebuilt {
            Counter::RangeRebuilt
        } else {
            Counter::RebuildFailed
        });
        outbox.counters.check(!outcome.is_corrected, Counter::ShardsCorrected);
        self.ranges.handle_outcome(now, outcome, &mut self.scheduler);
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.timeout
    }

    pub(super) fn advance(&mut self, view: View, outbox: &mut Outbox) {
        self.refetcher.advance(&self.scheduler, view, outbox);
        self.pusher.repeat_overdue_pushes(&mut self.links, view, outbox);
        while let Some(message) = outbox.poll_own_message() {
            self.send_own_message(message, view, outbox);
        }
        // A backlogged node reads nothing from its peers, so its gaps mean nothing.
        let can_request = !outbox.is_backlogged();
        if self.remaining_round_count > 0 && view.now >= self.next_round_at {
            self.next_round_at = view.now + view.timing.round;
            if can_request {
                self.run_round(view, outbox);
            }
        }
        let Self { scheduler, backlog, ranges, batch_puller, links, .. } = self;
        if ranges.has_input {
            ranges.advance(backlog, scheduler, view, outbox);
        }
        let mut has_requests = false;
        if can_request && links.is_tick_due(view, outbox) {
            self.ack_puller.advance(backlog.is_behind, links, view, outbox);
            if std::mem::take(&mut self.has_pull_input) {
                let is_covered = |chain| ranges.is_covering_gap(chain, view);
                has_requests = batch_puller.advance(backlog, is_covered, scheduler, view, outbox);
            }
        }
        self.load_tracker.update_load(&self.backlog, view);
        if self.load_tracker.is_overloaded(view.now) {
            self.subscriptions.cancel_all(&mut self.links, view);
        }
        self.links.set_own_load(&self.load_tracker, view);
        self.links.send_writes(has_requests, view, outbox);

        let tick_at = self.links.get_tick_time(view).max(view.now + view.timing.tick / 2);
        let timeouts = [
            self.links.get_timeout(),
            self.pusher.exit_monitor.get_timeout(),
            self.refetcher.get_timeout(),
            (self.remaining_round_count > 0).then_some(self.next_round_at),
            self.has_pull_input.then_some(tick_at),
            self.ack_puller.get_timeout().map(|time| time.max(tick_at)),
        ];
        self.timeout = timeouts.into_iter().flatten().min();
    }

    fn send_own_message(&mut self, message: OwnMessage, view: View, outbox: &mut Outbox) {
        let item = match &message {
            OwnMessage::Batch(batch, index) => {
                let (min_durable_index, outgoing) =
                    match outbox.may_send_unsynced() && !batch.header().is_opening() {
                        true => (LogIndex(0), Outgoing::Message(PeerMessage::Batch(batch.clone()))),
                        false => (*index, Outgoing::Batch(*index)),
                    };
                if view.peers.topology.has_relays {
                    self.responder.cache_batch(batch, min_durable_index);
                }
                (Item::Batch(batch), outgoing)
            }
            OwnMessage::Ack(ack) => {
                (Item::Ack(ack), Outgoing::Message(PeerMessage::Ack(ack.clone())))
            }
            // It makes up for any frame that an idle committee has lost.
            OwnMessage::RepeatedAck(ack) => {
                self.remaining_round_count = self.remaining_round_count.max(1);
                let outgoing = Outgoing::Message(PeerMessage::Ack(ack.clone()));
                return outbox.push_output(Output::Broadcast(outgoing));
            }
        };
        self.activate();
        self.pusher.push_own_item(item, &mut self.links, view, outbox);
    }

    fn run_round(&mut self, view: View, outbox: &mut Outbox) {
        self.remaining_round_count -= 1;
        self.round_index += 1;
        // A node that is behind saves its CPU time for the backlog, and so requests that in large steps.
        if !self.backlog.is_behind || self.round_index.is_multiple_of(ROUNDS_PER_ROTATION) {
            self.announce_acks(view);
            self.batch_puller.offers.sample_claims(&self.links, view);
        }
        self.batch_puller.offers.promote_claims(self.backlog.is_behind, view);
        self.batch_puller.refill_budget(view.now);
        for (peer, subject) in self.scheduler.expire_requests(view, outbox) {
            match subject {
                Subject::Batches(chain, first) => {
                    self.batch_puller.handle_timeout(peer, chain, first, view)
                }
                Subject::Certificate(chain) => self.certificates.finish_request(peer, chain, view),
                Subject::Range(id) => self.ranges.handle_timeout(peer, id),
            }
        }
        let is_scan_due = view.now >= self.next_scan_at;
        let has_work = (is_scan_due && self.scan_claims(view, outbox))
            || !self.batch_puller.offers.is_empty()
            || self.scheduler.has_requests()
            || self.backlog.is_active()
            || self.ranges.is_active()
            || self.certificates.is_active();
        self.has_pull_input |=
            self.batch_puller.has_pulls() || !self.batch_puller.offers.chains.is_empty();
        if has_work {
            self.remaining_round_count = self.remaining_round_count.max(ROUNDS_PER_ROTATION);
        }
    }

    /// Sends the versions of all acks to the partners, and to the next peer of the rotating link.
    fn announce_acks(&mut self, view: View) {
        let (committee, own_node) = (view.state.committee(), view.state.node());
        let get_version = |signer| Some((signer, view.vote_tracker.get_newest_version(signer)?));
        // A congested node sends these, and gets its partners', less often.
        let is_due =
            |load| load == NodeLoad::Normal || self.round_index.is_multiple_of(ROUNDS_PER_ROTATION);
        if !is_due(self.links.get_own_load()) {
            return;
        }
        let rotating =
            NodeId(((own_node.index() + self.rotation_offset) % committee.size()) as u16);
        self.rotation_offset += 1;
        let topology = &view.peers.topology;
        let is_partner_due = |&it: &NodeId| topology.has_relays && is_due(view.peers[it].load);
        let partners = topology.partners.iter().copied().filter(is_partner_due);
        for peer in [rotating].into_iter().chain(partners).filter(|&it| view.peers[it].is_connected)
        {
            let deadline =
                self.links.get_write_time(peer, view).max(view.now + view.timing.get_echo_delay());
            let write = self.links.schedule_write(peer, deadline);
            write.announced_acks = committee.node_ids().filter_map(get_version).collect();
        }
    }

    /// Reads every node's claims. Returns whether a fork remains to be exposed.
    fn scan_claims(&mut self, view: View, outbox: &mut Outbox) -> bool {
        let Self { scheduler, backlog, ranges, .. } = self;
        self.next_scan_at = view.now + view.timing.scan_interval;
        let was_behind = backlog.is_behind;
        backlog.scan_claims(view);
        outbox.counters.check(was_behind || !backlog.is_behind, Counter::FellBehind);
        let window_batches = view.state.committee().max_limits().window_batches;
        for chain in view.state.committee().node_ids() {
            // Such a chain lacks at least one whole range.
            if backlog.get_known_height(chain)
                > view.state.get_chain(chain).stored_height() + window_batches
            {
                ranges.start_stream(chain, false, backlog, view);
            }
        }
        ranges.advance(backlog, scheduler, view, outbox);
        let is_covered = |chain| ranges.is_covering_gap(chain, view);
        self.certificates.scan_claims(backlog, is_covered, scheduler, view, outbox);
        if backlog.lag < view.timing.max_live_lag / 2 && !scheduler.has_bulk_requests() {
            scheduler.forget_response_times();
        }
        // Comparing every tip with the stored branch costs a cache miss for each, so it is rarer.
        if view.now < self.next_fork_check_at && self.remaining_round_count > 0 {
            return false;
        }
        self.next_fork_check_at = view.now
            + (2 * view.timing.stall_timeout).max(8 * view.state.committee().scan_interval());
        let chains = view.state.committee().node_ids();
        chains.filter(|&chain| self.batch_puller.probe_fork(chain, scheduler, view, outbox)).count()
            > 0
    }
}
