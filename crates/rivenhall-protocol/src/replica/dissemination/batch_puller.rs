//! R1, R3, R5: pulls the batches that peers offer. The same requests spread a new batch through a
//! region, repair a lost one and fetch a backlog.
//!
//! A request that is overdue is repeated at another peer, and its own peer gets no more until it has
//! answered. Under overload everything looks lost, and duplicates would prolong that, so they have a budget.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::backlog::Backlog;
use super::backoff::Backoffs;
use super::offers::{ChainOffers, Offers};
use super::scheduler::{REQUEST_TIMEOUT, Scheduler, Subject};
use crate::replica::outbox::Outbox;
use crate::replica::timing::MAX_ROUND_TRIP;
use crate::replica::view::View;
use crate::types::counters::Counter;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::output::FetchResponse;
use crate::wire::{Fetch, FetchKind, PeerMessage};

/// The batches of one request.
const MAX_RUN_LENGTH: usize = 64;
/// Per chain. The responses may arrive in any order, and must fit in the reorder buffer.
const MAX_AWAITED_BYTES: usize = 8 << 20;
/// A request of this size is for a backlog, so it waits for the scheduler's credit.
const MIN_BULK_BYTES: usize = 1 << 20;
/// Only whole batches count as progress, so large ones get the time for a transfer at this rate.
const MIN_BYTES_PER_SECOND: u32 = 12 << 20;
/// The budget for duplicates grows by this fraction of each new byte, and of a megabyte each second.
const DUPLICATE_RATIO: f64 = 0.1;
const MAX_DUPLICATE_BYTES: f64 = 8e6;
/// Beyond the budget, every request waits longer, up to this at five times the budget.
const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    Announcement,
    Claim,
    /// A claim, while the node has a backlog.
    Backlog,
    /// B7: the batch is only compared with the stored one.
    Fork,
}

#[derive(Clone, Copy, Debug)]
struct Pull {
    peer: NodeId,
    fetch: Fetch,
    /// Above `fetch.first` if the request also probes for a fork.
    first_needed: Height,
    cause: Cause,
    /// R3: a request to a peer that has failed holds back no other.
    is_trusted: bool,
    sent_at: Duration,
    timeout: Duration,
    received_bytes: usize,
}

impl Pull {
    fn get_subject(&self) -> Subject {
        Subject::Batches(self.fetch.chain, self.fetch.first)
    }

    fn is_overdue(&self, scheduler: &Scheduler, view: View) -> bool {
        let progressed_at = scheduler.get_progress_time(self.peer, self.get_subject());
        let timeout = scheduler.extend_timeout(self.timeout) + view.peers.input_delay();
        progressed_at.is_none_or(|time| view.now >= time + timeout)
    }
}

#[derive(Clone, Debug, Default)]
struct ChainPulls {
    pulls: Vec<Pull>,
    backoffs: Backoffs,
}

#[derive(Clone, Debug)]
pub(super) struct BatchPuller {
    pub(super) offers: Offers,
    /// Indexed by chain.
    chains: Vec<ChainPulls>,
    pull_count: usize,
    /// The bytes of duplicates, less what the budget has returned.
    duplicate_bytes: f64,
    refilled_at: Duration,
}

/// A batch's rank is at least that of every batch in its causal past, if their senders are honest.
pub(super) fn compute_rank(header: &Header) -> u64 {
    header.dependencies.values().fold(0, |sum, height| height.0.saturating_add(sum))
}

/// Whether the next batch is certified and has arrived, and the disk has no capacity for it yet.
fn is_awaiting_space(chain_id: NodeId, view: View) -> bool {
    let chain = view.state.get_chain(chain_id);
    let next_batch = view.intake.list_buffered(chain_id).next();
    chain.certified_height() > chain.stored_height()
        && next_batch.is_some_and(|batch| chain.is_extended_by(batch.header()))
}

fn has_capacity(chain_id: NodeId, view: View, outbox: &Outbox) -> bool {
    let (chain, limits) = (view.state.get_chain(chain_id), view.state.committee().limits());
    chain.pending_count() <= limits.window_batches
        && (chain.pending_bytes() <= limits.window_bytes || view.state.is_opening_next(chain_id))
        && !is_awaiting_space(chain_id, view)
        && outbox.space.can_fetch_batches(chain_id, view.state)
}

/// A batch that waits at the next height could not be stored, and must not keep out another (B7).
fn is_missing(chain: NodeId, height: Height, view: View) -> bool {
    height == view.state.get_chain(chain).stored_height().next()
        || !view.intake.holds_height(chain, height, view.state)
}

impl BatchPuller {
    pub(super) fn new(node_count: usize) -> Self {
        Self {
            offers: Offers::default(),
            chains: vec![ChainPulls::default(); node_count],
            pull_count: 0,
            duplicate_bytes: 0.0,
            refilled_at: Duration::ZERO,
        }
    }

    pub(super) fn has_pulls(&self) -> bool {
        self.pull_count > 0
    }

    pub(super) fn has_budget(&self) -> bool {
        self.duplicate_bytes <= MAX_DUPLICATE_BYTES
    }

    /// How long a push may still be on its way when a peer offers the same batch.
    pub(super) fn get_queue_delay(&self, view: View) -> Duration {
        let excess_ratio = (self.duplicate_bytes / MAX_DUPLICATE_BYTES - 1.0).max(0.0);
        view.peers.input_delay() + MAX_DUPLICATE_DELAY.mul_f64(excess_ratio / 4.0)
    }

    pub(super) fn promote_claims(&mut self, view: View) {
        let elapsed = view.now - std::mem::replace(&mut self.refilled_at, view.now);
        self.add_duplicate_bytes(-DUPLICATE_RATIO * elapsed.as_micros() as f64);
        // A batch that waits in this node's own queue looks lost, and a request would lengthen that.
        let delay = view.timing.repair_delay
            + self.get_queue_delay(view)
            + MAX_ROUND_TRIP * u32::from(view.peers.is_congested());
        self.offers.promote_claims(delay, view);
        self.offers.release_announcements(self.get_queue_delay(view), view);
    }

    fn add_duplicate_bytes(&mut self, size_bytes: f64) {
        self.duplicate_bytes =
            (self.duplicate_bytes + size_bytes).clamp(0.0, 5.0 * MAX_DUPLICATE_BYTES);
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
        self.add_duplicate_bytes(size_bytes * if is_new { -DUPLICATE_RATIO } else { 1.0 });
        let mut pulls = self.chains[header.sender.index()].pulls.iter_mut();
        let pull = pulls.find(|it| {
            it.peer == peer && (it.fetch.first..=it.fetch.last).contains(&header.height)
        })?;
        pull.received_bytes += header.body_bytes as usize;
        let (subject, Pull { cause, sent_at, .. }) = (pull.get_subject(), *pull);
        if is_new && cause == Cause::Backlog {
            scheduler.record_progress(peer, subject, view.now);
        }
        Some((cause, sent_at))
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
        let pull = pulls.extract_if(.., |it| it.peer == peer && is_match(it.fetch)).next()?;
        self.pull_count -= 1;
        Some(pull)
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
            pulls.filter(|it| it.is_overdue(scheduler, view)).map(|it| it.peer),
        );
        let offers = std::mem::take(&mut self.offers.chains);
        // The chains that are causally first take the credit, so that the others do not wait on disk.
        let get_rank = |chain: NodeId| {
            let header = view.state.get_chain(chain).stored_header().filter(|_| backlog.is_behind);
            header.map_or(0, compute_rank)
        };
        let mut chains = Vec::from_iter(offers.keys().copied());
        chains.retain(|&chain| !is_covered(chain) && has_capacity(chain, view, outbox));
        if scheduler.has_capacity() {
            chains.sort_by_cached_key(|&chain| get_rank(chain));
        }
        let old_count = self.pull_count;
        while !chains.is_empty() {
            chains.retain(|&chain| {
                let Some(pull) = self.plan_pull(
                    (chain, &offers[&chain]),
                    &overdue_peers,
                    backlog,
                    scheduler,
                    view,
                ) else {
                    return false;
                };
                self.send_pull(pull, outbox);
                true
            });
        }
        self.offers.chains = offers;
        self.pull_count > old_count
    }

    /// Starts the request for the lowest heights of `chain` that are missing, offered and not awaited.
    fn plan_pull(
        &self,
        (chain, offers): (NodeId, &ChainOffers),
        overdue_peers: &BTreeSet<NodeId>,
        backlog: &Backlog,
        scheduler: &mut Scheduler,
        view: View,
    ) -> Option<Pull> {
        let ChainPulls { pulls, backoffs } = &self.chains[chain.index()];
        let stored = view.state.get_chain(chain);
        let stored_height = stored.stored_height();
        let is_usable = |peer: NodeId| {
            !overdue_peers.contains(&peer)
                && backoffs.allows_request(peer, view.now, stored_height)
                && pulls.iter().all(|pull| pull.peer != peer || pull.is_trusted)
        };
        let awaited = Vec::from_iter(pulls.iter().filter(|pull| {
            pull.is_trusted && !(self.has_budget() && overdue_peers.contains(&pull.peer))
        }));
        let body_bytes = stored.stored_header().map_or(0, |header| header.body_bytes as usize);
        let awaited_count: usize = awaited
            .iter()
            .flat_map(|it| it.fetch.list_heights())
            .filter(|&it| is_missing(chain, it, view))
            .count();
        let can_claim = awaited_count * body_bytes < MAX_AWAITED_BYTES;
        let claims = offers.claims.iter().filter(|it| can_claim && is_usable(*it.0));
        let claims = BTreeMap::from_iter(claims.map(|(&peer, &height)| (peer, height)));
        let list_announcers = |height| {
            offers
                .announcers
                .get(&height)
                .into_iter()
                .flatten()
                .copied()
                .filter(|&it| is_usable(it))
        };
        let is_needed = |height: Height| {
            // A neighbor answers long before a distant peer.
            let is_awaited = |pull: &&Pull| {
                (pull.first_needed..=pull.fetch.last).contains(&height)
                    && (view.peers.topology.is_local(pull.peer)
                        || list_announcers(height).next().is_none())
            };
            is_missing(chain, height, view) && !awaited.iter().any(is_awaited)
        };
        let max_height = view.state.get_max_pending_height(chain);
        let claimed_height =
            claims.values().copied().max().unwrap_or(stored_height).min(max_height);
        let claimed = (stored_height.0 + 1..=claimed_height.0).map(Height);
        let announced =
            offers.announcers.keys().copied().filter(|&it| list_announcers(it).next().is_some());
        let first = [
            claimed.into_iter().find(|&it| is_needed(it)),
            announced.into_iter().find(|&it| is_needed(it)),
        ];
        let first = first.into_iter().flatten().min()?;

        let max_count = (FetchResponse::MAX_BYTES / 2 / body_bytes.max(1)).clamp(1, MAX_RUN_LENGTH);
        let list_run = || {
            (0..max_count).map(|it| first + it).take_while(|&it| it <= max_height && is_needed(it))
        };
        let size_bytes =
            body_bytes * list_run().take_while(|&it| it <= claimed_height.max(first)).count();
        // A backlog takes few large requests, and not one for each new batch.
        if backlog.is_behind && awaited_count > 0 && first + (max_count - 1) > claimed_height {
            return None;
        }
        let is_bulk = backlog.is_behind || size_bytes >= MIN_BULK_BYTES;
        // R3: an unproven claim must not use up the credit.
        let credit_bytes =
            size_bytes * usize::from(is_bulk && first <= backlog.get_known_height(chain));
        let is_offered = |peer, height| {
            claims.get(&peer) >= Some(&height) || list_announcers(height).any(|it| it == peer)
        };
        let claimers = claims.keys().copied().filter(|&peer| is_offered(peer, first));
        let peer = scheduler.select_peer(
            Subject::Batches(chain, first),
            credit_bytes,
            claimers.chain(list_announcers(first)),
            view,
        )?;

        // R1: a request may have failed because the peer's batches extend another branch. If this node
        // has not acked its own, the peer cannot notice. Not every request probes for that, because the
        // probed batch alone may fill a response. A certified branch differs only after over f faults.
        let period = if stored_height > stored.certified_height() { 2 } else { 4 };
        let is_probe = backoffs.count_failures(peer) % period == period - 1
            && (stored_height > Height(0) && first == stored_height.next())
            && stored.evidence.is_none();
        let last = list_run().take_while(|&height| is_offered(peer, height)).last()?;
        let cause = match list_announcers(first).any(|it| it == peer) {
            true => Cause::Announcement,
            false if is_bulk => Cause::Backlog,
            false => Cause::Claim,
        };
        let timeout = view.peers[peer].round_trip.unwrap_or_default().min(MAX_ROUND_TRIP)
            + if cause == Cause::Announcement {
                view.timing.response_timeout
            } else {
                view.timing.stall_timeout
            }
            + Duration::from_secs(size_bytes as u64) / MIN_BYTES_PER_SECOND
            + REQUEST_TIMEOUT / 2 * u32::from(is_bulk);
        let fetch = Fetch::new(
            FetchKind::Batches,
            chain,
            if is_probe { stored_height } else { first },
            last,
        );
        let is_trusted = backoffs.count_failures(peer) == 0;
        let pull = Pull {
            peer,
            fetch,
            first_needed: first,
            cause,
            is_trusted,
            sent_at: view.now,
            timeout,
            received_bytes: 0,
        };
        scheduler.insert_request(peer, pull.get_subject(), credit_bytes, view.now).then_some(pull)
    }

    fn send_pull(&mut self, pull: Pull, outbox: &mut Outbox) {
        self.chains[pull.fetch.chain.index()].pulls.push(pull);
        outbox.counters.check(pull.fetch.first == pull.first_needed, Counter::ForkProbed);
        outbox.counters.increment(match pull.cause {
            Cause::Announcement => Counter::BatchesPulled,
            _ => Counter::BatchesFetched,
        });
        outbox.send_immediately(pull.peer, PeerMessage::Fetch(pull.fetch));
        self.pull_count += 1;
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
            let tip = view.tally.get_newest_ack(peer)?.get_tip(chain_id);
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
                is_trusted: false,
                sent_at: view.now,
                timeout: REQUEST_TIMEOUT,
                received_bytes: 0,
            };
            self.send_pull(pull, outbox);
        }
        !tips.is_empty()
    }
}
