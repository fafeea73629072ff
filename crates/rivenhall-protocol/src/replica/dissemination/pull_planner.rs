//! R1, R3: which heights of one chain to request next, and from which peer.

use std::collections::BTreeSet;
use std::time::Duration;

use super::backlog::Backlog;
use super::backoff::Backoffs;
use super::offers::ChainOffers;
use super::scheduler::{REQUEST_TIMEOUT, Scheduler, Subject};
use crate::replica::timing::MAX_ROUND_TRIP;
use crate::replica::view::View;
use crate::types::ids::{Height, NodeId};
use crate::types::output::FetchResponse;
use crate::wire::{Fetch, FetchKind};

/// The batches of one request.
const MAX_RUN_LENGTH: usize = 64;
/// Per chain. The responses may arrive in any order, and must fit in the reorder buffer.
const MAX_AWAITED_BYTES: usize = 2 * FetchResponse::MAX_BYTES;
/// Only whole batches count as progress, so large ones get the time for a transfer at this rate.
const MIN_BYTES_PER_SECOND: u32 = 12 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    Announcement,
    Claim,
    /// A claim, while the node has a backlog.
    Backlog,
    /// B7: the batch is only compared with the stored one.
    Fork,
}

/// A request holds back those to peers of its own class or a later one. So a neighbor need not wait
/// for a distant peer, and nobody for a peer that has failed (R3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PeerClass {
    Local,
    Remote,
    Failed,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Pull {
    pub(super) peer: NodeId,
    pub(super) fetch: Fetch,
    /// Above `fetch.first` if the request also probes for a fork.
    pub(super) first_needed: Height,
    pub(super) cause: Cause,
    pub(super) class: PeerClass,
    pub(super) sent_at: Duration,
    pub(super) timeout: Duration,
    pub(super) received_bytes: usize,
}

impl Pull {
    pub(super) fn get_subject(&self) -> Subject {
        Subject::Batches(self.fetch.chain, self.fetch.first)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct ChainPulls {
    pub(super) pulls: Vec<Pull>,
    pub(super) backoffs: Backoffs,
}

/// A batch that waits at the next height could not be stored, and must not keep out another (B7).
pub(super) fn is_missing(chain: NodeId, height: Height, view: View) -> bool {
    height == view.state.get_chain(chain).stored_height().next()
        || !view.intake.holds_height(chain, height, view.state)
}

/// Makes one pass over the offered heights of a chain, so each is requested at most once per tick.
pub(super) struct PullPlanner<'a> {
    chain: NodeId,
    offers: &'a ChainOffers,
    backoffs: &'a Backoffs,
    /// The requests that hold back others.
    awaited: Vec<&'a Pull>,
    /// Indexed by peer. `None` unless it offers a batch and may be asked.
    classes: Vec<Option<PeerClass>>,
    claimed_height: Height,
    /// The size of the last stored batch stands for each missing one.
    body_bytes: usize,
    awaited_count: usize,
    backlog: &'a Backlog,
    view: View<'a>,
}

impl<'a> PullPlanner<'a> {
    /// The requests of `overdue_peers` are repeated if `can_repeat`.
    pub(super) fn new(
        (chain, offers): (NodeId, &'a ChainOffers),
        ChainPulls { pulls, backoffs }: &'a ChainPulls,
        (overdue_peers, can_repeat): (&BTreeSet<NodeId>, bool),
        backlog: &'a Backlog,
        view: View<'a>,
    ) -> Self {
        let stored = view.state.get_chain(chain);
        let is_usable = |peer: &NodeId| {
            !overdue_peers.contains(peer)
                && backoffs.allows_request(*peer, view.now, stored.stored_height())
                && pulls.iter().all(|it| it.peer != *peer || it.class != PeerClass::Failed)
        };
        // A second request saves a round trip, which is not what a node with a queue lacks.
        let is_lagging = backlog.is_behind || !backlog.lag.is_zero() || view.peers.is_congested();
        let get_class = |peer| match backoffs.count_failures(peer) {
            0 if is_lagging || view.peers.topology.is_local(peer) => PeerClass::Local,
            0 => PeerClass::Remote,
            _ => PeerClass::Failed,
        };
        let peers = offers.claims.keys().chain(offers.announcers.values().flatten()).copied();
        let mut classes = vec![None; view.state.committee().size()];
        peers.filter(is_usable).for_each(|peer| classes[peer.index()] = Some(get_class(peer)));
        let claims = offers.claims.iter().filter(|it| classes[it.0.index()].is_some());
        let claimed_height = claims.map(|it| *it.1).max().unwrap_or_default();
        let is_awaited = |pull: &&Pull| !(can_repeat && overdue_peers.contains(&pull.peer));
        let awaited = Vec::from_iter(pulls.iter().filter(is_awaited));
        let trusted = awaited.iter().filter(|pull| pull.class != PeerClass::Failed);
        let heights = trusted.flat_map(|pull| pull.fetch.list_heights());
        Self {
            chain,
            offers,
            backoffs,
            awaited_count: heights.filter(|&height| is_missing(chain, height, view)).count(),
            awaited,
            classes,
            claimed_height: claimed_height.min(view.state.get_max_pending_height(chain)),
            body_bytes: stored.stored_header().map_or(0, |header| header.body_bytes as usize),
            backlog,
            view,
        }
    }

    fn list_announcers(&self, height: Height) -> impl Iterator<Item = NodeId> {
        self.offers.announcers.get(&height).into_iter().flatten().copied()
    }

    /// The peers that offer `height`, if it is missing, and that no request holds back.
    fn list_candidates(&self, height: Height) -> impl Iterator<Item = NodeId> {
        let is_covering = |it: &&&Pull| (it.first_needed..=it.fetch.last).contains(&height);
        let awaited_class = self.awaited.iter().filter(is_covering).map(|it| it.class).min();
        let is_needed =
            awaited_class != Some(PeerClass::Local) && is_missing(self.chain, height, self.view);
        let claimers = self.offers.claims.iter().filter(move |it| *it.1 >= height).map(|it| *it.0);
        let peers = is_needed.then(|| self.list_announcers(height).chain(claimers));
        peers.into_iter().flatten().filter(move |peer| {
            self.classes[peer.index()]
                .is_some_and(|class| awaited_class.is_none_or(|it| class < it))
        })
    }

    /// The lowest height from `min_height` on that can be requested.
    pub(super) fn find_height(&self, min_height: Height) -> Option<Height> {
        // The next batch is exempt, because all later ones wait for it.
        let claimed_height = match self.awaited_count * self.body_bytes < MAX_AWAITED_BYTES {
            true => self.claimed_height,
            false => self.view.state.get_chain(self.chain).stored_height().next(),
        };
        let announced = self.offers.announcers.range(min_height.max(claimed_height.next())..);
        let heights = (min_height.0..=claimed_height.0).map(Height);
        heights
            .chain(announced.map(|it| *it.0))
            .find(|&it| self.list_candidates(it).next().is_some())
    }

    /// Starts the request for the heights from `first` on, if a peer and the credit allow it.
    pub(super) fn start_pull(&mut self, first: Height, scheduler: &mut Scheduler) -> Option<Pull> {
        let Self { chain, body_bytes, backlog, view, .. } = *self;
        let max_count = (FetchResponse::MAX_BYTES / 2 / body_bytes.max(1)).clamp(1, MAX_RUN_LENGTH);
        let max_height = view.state.get_max_pending_height(chain);
        let heights = (0..max_count).map(|it| first + it).take_while(|&it| it <= max_height);
        // R3: an unproven claim must not use up the credit.
        let known_count = backlog.get_known_height(chain).count_above(first).min(max_count);
        let is_bulk = first <= backlog.get_known_height(chain)
            && (backlog.is_behind || view.peers.is_congested() || 2 * known_count >= max_count);
        let (subject, candidates) = (Subject::Batches(chain, first), self.list_candidates(first));
        let credit_bytes = body_bytes * usize::from(is_bulk);
        let peer = scheduler.select_peer(subject, credit_bytes, candidates, view)?;
        let last =
            heights.take_while(|&it| self.list_candidates(it).any(|it| it == peer)).last()?;
        let count = last.count_above(first) + 1;

        // R1: a request may have failed because the peer's batches extend another branch. If this node
        // has not acked its own, the peer cannot notice. Not every request probes for that, because the
        // probed batch alone may fill a response. A certified branch differs only after over f faults.
        let stored = view.state.get_chain(chain);
        let period = if stored.stored_height() > stored.certified_height() { 2 } else { 4 };
        let is_probe = self.backoffs.count_failures(peer) % period == period - 1
            && (first > Height(1) && first == stored.stored_height().next())
            && stored.evidence.is_none();
        let first_requested = Height(first.0 - u64::from(is_probe));
        let (cause, timeout) = if is_bulk || backlog.is_behind {
            (Cause::Backlog, view.timing.stall_timeout + REQUEST_TIMEOUT / 2)
        } else if self.list_announcers(first).any(|it| it == peer) {
            (Cause::Announcement, view.timing.response_timeout)
        } else {
            (Cause::Claim, view.timing.stall_timeout)
        };
        let pull = Pull {
            peer,
            fetch: Fetch::new(FetchKind::Batches, chain, first_requested, last),
            first_needed: first,
            cause,
            class: match self.classes[peer.index()]? {
                PeerClass::Failed => PeerClass::Failed,
                _ => self.list_candidates(first).filter_map(|it| self.classes[it.index()]).min()?,
            },
            sent_at: view.now,
            timeout: timeout
                + view.peers[peer].round_trip.unwrap_or_default().min(MAX_ROUND_TRIP)
                + Duration::from_secs((count * body_bytes) as u64) / MIN_BYTES_PER_SECOND,
            received_bytes: 0,
        };
        if pull.class == PeerClass::Failed {
            self.classes[peer.index()] = None;
        } else {
            self.awaited_count += count;
        }
        scheduler
            .insert_request(peer, pull.get_subject(), count * credit_bytes, view.now)
            .then_some(pull)
    }
}
