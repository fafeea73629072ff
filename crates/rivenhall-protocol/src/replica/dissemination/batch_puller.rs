//! R1, R3, R5: pulls the batches that peers offer. The same requests spread a new batch through a
//! region, repair a lost one and fetch a backlog.
//!
//! A request that is overdue is repeated at another peer, and its own peer gets no more until it has
//! answered. Under overload everything looks lost, and duplicates would prolong that, so they have a budget.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use super::backlog::Backlog;
use super::offers::Offers;
use super::pull_planner::{Cause, ChainPulls, PeerClass, Pull, PullPlanner, is_missing};
use super::scheduler::{REQUEST_TIMEOUT, Scheduler, Subject};
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::counters::Counter;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::output::FetchResponse;
use crate::wire::link::NodeLoad;
use crate::wire::{Fetch, FetchKind, PeerMessage};

/// The budget for duplicates grows by this fraction of each new byte, and of a megabyte each second.
const DUPLICATE_RATIO: f64 = 0.1;
const MAX_DUPLICATE_BYTES: f64 = 8e6;

fn is_overdue(pull: &Pull, scheduler: &Scheduler, view: View) -> bool {
    let progressed_at = scheduler.get_progress_time(pull.peer, pull.get_subject());
    // The response waits for its write and in this node's queue, and the request in the peer's.
    let queue_delay = view.peers.input_delay() * 3 / 2
        + view.timing.lagging_ack_interval
            * u32::from(view.peers[pull.peer].load != NodeLoad::Normal);
    let timeout = scheduler.extend_timeout(pull.timeout) + queue_delay;
    progressed_at.is_none_or(|time| view.now >= time + timeout)
}

#[derive(Clone, Debug)]
pub(super) struct BatchPuller {
    pub(super) offers: Offers,
    /// Indexed by chain.
    chains: Vec<ChainPulls>,
    /// The bytes of duplicates, less what the budget has returned.
    duplicate_bytes: f64,
    refilled_at: Duration,
}

/// Whether the next batch is certified and has arrived, and the disk has no capacity for it yet.
fn is_awaiting_space(chain_id: NodeId, view: View) -> bool {
    let chain = view.state.get_chain(chain_id);
    let next_batch = view.intake.list_buffered(chain_id).next();
    chain.certified_height() > chain.stored_height()
        && next_batch.is_some_and(|batch| chain.is_extended_by(batch.header()))
}

fn has_capacity(chain_id: NodeId, view: View, outbox: &Outbox) -> bool {
    let (chain, limits) = (view.state.get_chain(chain_id), view.state.committee().max_limits());
    chain.pending_count() <= limits.window_batches
        && (chain.is_within_windows(1, view.state.committee())
            || view.state.is_opening_next(chain_id))
        && !is_awaiting_space(chain_id, view)
        && outbox.space.can_fetch_batches(chain_id, view.state)
}

impl BatchPuller {
    pub(super) fn new(node_count: usize) -> Self {
        Self {
            offers: Offers::default(),
            chains: vec![ChainPulls::default(); node_count],
            duplicate_bytes: 0.0,
            refilled_at: Duration::ZERO,
        }
    }

    pub(super) fn add_nodes(&mut self, node_count: usize) {
        self.chains.resize_with(node_count, ChainPulls::default);
    }

    pub(super) fn has_pulls(&self) -> bool {
        self.chains.iter().any(|chain| !chain.pulls.is_empty())
    }

    pub(super) fn has_budget(&self) -> bool {
        self.duplicate_bytes <= MAX_DUPLICATE_BYTES
    }

    pub(super) fn refill_budget(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.add_duplicate_bytes(-DUPLICATE_RATIO * elapsed.as_micros() as f64);
    }

    fn add_duplicate_bytes(&mut self, size_bytes: f64) {
        self.duplicate_bytes =
            (self.duplicate_bytes + size_bytes).clamp(0.0, 2.0 * MAX_DUPLICATE_BYTES);
    }

    /// Returns why and when this node has requested the batch from `peer`, if it has.
    pub(super) fn handle_batch(
        &mut self,
        peer: NodeId,
        header: &Header,
        is_new: bool,
        scheduler: &mut Scheduler,
        view: View,
    ) -> Option<(Cause, Duration)> {
        let size_bytes = f64::from(header.body_bytes);
        self.add_duplicate_bytes(size_bytes * -DUPLICATE_RATIO * f64::from(is_new));
        let mut pulls = self.chains[header.sender.index()].pulls.iter_mut();
        let pull = pulls.find(|it| {
            it.peer == peer && (it.fetch.first..=it.fetch.last).contains(&header.height)
        })?;
        pull.received_bytes += header.body_bytes as usize;
        let (subject, Pull { cause, sent_at, .. }) = (pull.get_subject(), *pull);
        if !is_new {
            self.add_duplicate_bytes(size_bytes);
        } else if cause == Cause::Backlog || view.peers.is_congested() {
            scheduler.record_progress(peer, subject, view.now);
        }
        Some((cause, sent_at))
    }

    pub(super) fn find_completed_fetch(&self, peer: NodeId, header: &Header) -> Option<Fetch> {
        let mut pulls = self.chains[header.sender.index()].pulls.iter();
        Some(pulls.find(|it| (it.peer, it.fetch.last) == (peer, header.height))?.fetch)
    }

    /// Returns whether the first batch has arrived, unless no such request is outstanding.
    pub(super) fn handle_done(
        &mut self,
        peer: NodeId,
        fetch: Fetch,
        scheduler: &mut Scheduler,
        view: View,
    ) -> Option<bool> {
        let Some(pull) = self.take_pull(peer, fetch.chain, |it| it == fetch) else {
            scheduler.handle_late_response(
                peer,
                Subject::Batches(fetch.chain, fetch.first),
                view.now,
            );
            return None;
        };
        let is_held =
            |height| !is_missing(fetch.chain, height, view) || is_awaiting_space(fetch.chain, view);
        let has_progressed = pull.cause != Cause::Fork && is_held(pull.first_needed);
        scheduler.handle_response(peer, pull.get_subject(), has_progressed, view);
        // Otherwise the nearest peer could limit a catch-up to one batch per request.
        let is_complete =
            fetch.list_heights().all(is_held) || pull.received_bytes >= FetchResponse::MAX_BYTES;
        if !(has_progressed && is_complete) {
            scheduler.record_delay(peer, REQUEST_TIMEOUT / 2, view.now);
        }
        self.record_result(pull, has_progressed, view);
        Some(has_progressed)
    }

    pub(super) fn handle_timeout(
        &mut self,
        peer: NodeId,
        chain: NodeId,
        first: Height,
        view: View,
    ) {
        if let Some(pull) = self.take_pull(peer, chain, |fetch| fetch.first == first) {
            self.record_result(pull, false, view);
        }
    }

    fn take_pull(
        &mut self,
        peer: NodeId,
        chain: NodeId,
        is_match: impl Fn(Fetch) -> bool,
    ) -> Option<Pull> {
        let pulls = &mut self.chains[chain.index()].pulls;
        pulls.extract_if(.., |it| it.peer == peer && is_match(it.fetch)).next()
    }

    /// An announcement costs one request.
    fn record_result(
        &mut self,
        Pull { peer, fetch, sent_at, .. }: Pull,
        is_success: bool,
        view: View,
    ) {
        let backoffs = &mut self.chains[fetch.chain.index()].backoffs;
        if is_success {
            return backoffs.record_success(peer);
        }
        backoffs.record_failure(peer, sent_at, view.state.get_chain(fetch.chain).stored_height());
        if let Some(offers) = self.offers.chains.get_mut(&fetch.chain) {
            let announcers = offers.announcers.range_mut(fetch.first..=fetch.last);
            announcers.for_each(|(_, peers)| peers.retain(|&it| it != peer));
        }
    }

    /// Sends the requests that are due, and returns whether there was one. `is_covered` tells the
    /// chains that a download of ranges supplies.
    pub(super) fn advance(
        &mut self,
        backlog: &Backlog,
        is_covered: impl Fn(NodeId) -> bool,
        scheduler: &mut Scheduler,
        view: View,
        outbox: &mut Outbox,
    ) -> bool {
        self.offers.remove_obsolete(view);
        let pulls = self.chains.iter().flat_map(|chain| &chain.pulls);
        let overdue_peers = BTreeSet::from_iter(
            pulls.filter(|it| is_overdue(it, scheduler, view)).map(|it| it.peer),
        );
        let (mut planners, mut queue, mut pulls) = (BTreeMap::new(), BinaryHeap::new(), Vec::new());
        // The heights that are causally first take the credit, so that the others do not wait on disk.
        let find_next = |chain, planner: &PullPlanner, min_height| {
            let height = planner.find_height(min_height)?;
            Some(Reverse((backlog.estimate_rank(chain, height, view), chain, height)))
        };
        for (&chain, offers) in &self.offers.chains {
            if !is_covered(chain) && has_capacity(chain, view, outbox) {
                let (pulls, limits) =
                    (&self.chains[chain.index()], (&overdue_peers, self.has_budget()));
                let planner = PullPlanner::new((chain, offers), pulls, limits, backlog, view);
                queue.extend(find_next(
                    chain,
                    &planner,
                    view.state.get_chain(chain).stored_height().next(),
                ));
                planners.insert(chain, planner);
            }
        }
        while let Some(Reverse((_, chain, height))) = queue.pop() {
            let planner = planners.get_mut(&chain).expect("a queued chain has a planner");
            if let Some(pull) = planner.start_pull(height, scheduler) {
                queue.extend(find_next(chain, planner, pull.fetch.last.next()));
                pulls.push(pull);
            }
        }
        pulls.iter().for_each(|&pull| self.send_pull(pull, outbox));
        !pulls.is_empty()
    }

    fn send_pull(&mut self, pull: Pull, outbox: &mut Outbox) {
        self.chains[pull.fetch.chain.index()].pulls.push(pull);
        outbox.counters.check(pull.fetch.first == pull.first_needed, Counter::ForkProbed);
        outbox.counters.increment(match pull.cause {
            Cause::Announcement => Counter::BatchesPulled,
            _ => Counter::BatchesFetched,
        });
        outbox.send_immediately(pull.peer, PeerMessage::Fetch(pull.fetch));
    }

    /// B7: requests a batch that a peer has acked in place of a stored one, which exposes the fork. Of
    /// two nodes on different branches, the higher one notices. Returns whether there is such a peer.
    pub(super) fn probe_fork(
        &mut self,
        chain_id: NodeId,
        scheduler: &mut Scheduler,
        view: View,
        outbox: &mut Outbox,
    ) -> bool {
        let chain = view.state.get_chain(chain_id);
        if chain.evidence.is_some() || view.state.has_every_batch(chain_id) {
            return false;
        }
        let find_other_tip = |peer: NodeId| {
            let tip = view.vote_tracker.get_newest_ack(peer)?.get_tip(chain_id);
            let is_different = match chain.get_pending(tip.height) {
                Some(batch) => batch.header.tip() != tip,
                None => chain
                    .delivered_header()
                    .is_some_and(|it| it.tip().slot() == tip.slot() && it.tip() != tip),
            };
            is_different.then_some((peer, tip.height))
        };
        let tips = Vec::from_iter(view.peers.connected_ids().filter_map(find_other_tip));
        let ChainPulls { pulls, backoffs } = &self.chains[chain_id.index()];
        let is_due = |&&(peer, _): &&(NodeId, Height)| {
            backoffs.allows_request(peer, view.now, Height(0))
                && pulls.iter().all(|pull| pull.peer != peer || pull.cause != Cause::Fork)
        };
        let due = tips.iter().filter(is_due).min_by_key(|it| backoffs.count_failures(it.0));
        if let Some(&(peer, height)) = due
            && scheduler.insert_request(peer, Subject::Batches(chain_id, height), 0, view.now)
        {
            let pull = Pull {
                peer,
                fetch: Fetch::new(FetchKind::Batches, chain_id, height, height),
                first_needed: height,
                cause: Cause::Fork,
                class: PeerClass::Failed,
                sent_at: view.now,
                timeout: REQUEST_TIMEOUT,
                received_bytes: 0,
            };
            self.send_pull(pull, outbox);
        }
        !tips.is_empty()
    }
}
