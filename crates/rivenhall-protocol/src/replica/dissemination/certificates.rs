//! R2: fetches the certificate of what a peer has delivered, if acks have not certified it in time.
//!
//! At 1,000 nodes, one for every chain takes 17 s of CPU time, so they have a budget.

use std::time::Duration;

use super::backlog::Backlog;
use super::backoff::Backoffs;
use super::scheduler::{REQUEST_TIMEOUT, Scheduler, Subject};
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::counters::Counter;
use crate::types::ids::{Height, NodeId};
use crate::wire::{Fetch, FetchKind, PeerMessage};

/// Half of a core: verifying a proof takes 25 µs.
const INTERVAL_PER_PROOF: Duration = Duration::from_micros(50);
/// The size of the token bucket. Above the longest time between two scans.
const BURST_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
struct Gap {
    /// The gap closes at this height, even if the claims have risen since.
    target: Height,
    opened_at: Duration,
}

#[derive(Clone, Debug, Default)]
struct ChainState {
    gap: Option<Gap>,
    /// Each with its peer and its time.
    requests: Vec<(NodeId, Fetch, Duration)>,
    backoffs: Backoffs,
}

#[derive(Clone, Debug)]
pub(super) struct CertificateFetcher {
    /// Indexed by chain.
    chains: Vec<ChainState>,
    /// When the token bucket will be full again.
    refilled_at: Duration,
    /// A scan starts after it, so that liars' chains cannot starve the others.
    last_chain_index: usize,
}

/// Whether the next batch is missing, and this node has its certificate or the acks for one. Another
/// certificate would deliver nothing.
fn is_awaiting_batches(chain_id: NodeId, view: View) -> bool {
    let chain = view.state.get_chain(chain_id);
    let (stored_height, certified_height) = (chain.stored_height(), chain.certified_height());
    let ackers =
        view.vote_tracker.get_claims(chain_id).acked.iter().filter(|&&it| it > stored_height);
    certified_height > stored_height
        || (certified_height == stored_height && ackers.count() >= view.state.committee().quorum())
}

impl CertificateFetcher {
    pub(super) fn new(node_count: usize) -> Self {
        let chains = vec![ChainState::default(); node_count];
        Self { chains, refilled_at: Duration::ZERO, last_chain_index: node_count - 1 }
    }

    pub(super) fn add_nodes(&mut self, node_count: usize) {
        self.chains.resize_with(node_count, ChainState::default);
    }

    pub(super) fn is_active(&self) -> bool {
        self.chains.iter().any(|chain| chain.gap.is_some())
    }

    pub(super) fn scan_claims(
        &mut self,
        backlog: &Backlog,
        is_covered: impl Fn(NodeId) -> bool,
        scheduler: &mut Scheduler,
        view: View,
        outbox: &mut Outbox,
    ) {
        let (chain_count, first_index) = (self.chains.len(), self.last_chain_index + 1);
        let chains =
            (first_index..first_index + chain_count).map(|it| NodeId((it % chain_count) as u16));
        for chain in chains.filter(|&chain| !is_covered(chain)) {
            self.advance_chain(chain, backlog, scheduler, view, outbox);
        }
    }

    pub(super) fn advance_chain(
        &mut self,
        chain_id: NodeId,
        backlog: &Backlog,
        scheduler: &mut Scheduler,
        view: View,
        outbox: &mut Outbox,
    ) {
        let View { now, state, peers, timing, .. } = view;
        let ChainState { gap, requests, backoffs } = &mut self.chains[chain_id.index()];
        let (chain, claims) =
            (state.get_chain(chain_id), view.vote_tracker.get_claims(chain_id).delivered);
        let height = chain.certified_height();
        let holders = peers.connected_ids().filter(|peer| claims[peer.index()] > height);
        let is_claimed = claims.iter().any(|&claim| claim > height)
            && state.committee().get_seal(chain_id).is_none_or(|seal| height < seal.end.height)
            && holders.clone().next().is_some();
        // A node that is behind needs no certificate while acks or an earlier one keep ahead of its batches.
        let is_ahead = backlog.is_behind && height > chain.stored_height();
        gap.take_if(|gap| !is_claimed || gap.target <= height || is_ahead);
        if !is_claimed {
            return;
        }
        // R3: only what `f + 1` peers claim sets a target.
        let is_lagging = backlog.is_behind || peers.is_congested();
        let known_height = if is_lagging { height } else { backlog.get_known_height(chain_id) };
        let target = known_height.max(height.next());
        let opened_at = gap.get_or_insert(Gap { target, opened_at: now }).opened_at;
        let delay = timing.stall_timeout
            + peers.input_delay()
            + timing.lagging_ack_interval * u32::from(is_lagging)
            + REQUEST_TIMEOUT / 2 * u32::from(is_awaiting_batches(chain_id, view));
        let is_awaited = |&(peer, _, sent_at): &(NodeId, Fetch, Duration)| {
            let timeout =
                peers.get_bounded_round_trip(peer) + timing.stall_timeout + peers.input_delay();
            now < sent_at
                + scheduler
                    .extend_timeout(timeout + REQUEST_TIMEOUT / 2 * u32::from(backlog.is_behind))
        };
        if now < opened_at + delay
            || self.refilled_at >= now + BURST_DURATION
            || requests.iter().any(is_awaited)
            || height > chain.delivered_height() + state.committee().max_limits().window_batches
            || !outbox.space.can_store_proof(chain_id, state)
        {
            return;
        }
        // A peer that has not answered must not be preferred for other chains.
        requests.iter().for_each(|it| scheduler.record_delay(it.0, now - it.2, now));
        let candidates = holders.filter(|&peer| backoffs.allows_request(peer, now, height));
        let Some(peer) =
            scheduler.start_request(Subject::Certificate(chain_id), 0, candidates, view)
        else {
            return;
        };
        let last = claims[peer.index()].min(state.get_max_pending_height(chain_id));
        let fetch = Fetch::new(FetchKind::Certificate, chain_id, height.next(), last);
        requests.push((peer, fetch, now));
        // Above 256 nodes the share falls, to an eighth at 1,000: no rate would certify all chains in time.
        let size_factor = state.committee().period_factor().div_ceil(4);
        let cost = INTERVAL_PER_PROOF * state.committee().quorum() as u32 * size_factor;
        (self.refilled_at, self.last_chain_index) =
            (self.refilled_at.max(now) + cost, chain_id.index());
        outbox.counters.increment(Counter::CertificateFetched);
        outbox.send_immediately(peer, PeerMessage::Fetch(fetch));
    }

    /// Returns whether the request has made progress, unless it is not outstanding.
    pub(super) fn handle_done(
        &mut self,
        peer: NodeId,
        fetch: Fetch,
        scheduler: &mut Scheduler,
        view: View,
    ) -> Option<bool> {
        let subject = Subject::Certificate(fetch.chain);
        if !self.chains[fetch.chain.index()].requests.iter().any(|it| (it.0, it.1) == (peer, fetch))
        {
            scheduler.handle_late_response(peer, subject, view.now);
            return None;
        }
        let height = view.state.get_chain(fetch.chain).certified_height();
        scheduler.handle_response(peer, subject, height >= fetch.first, view);
        // Otherwise the nearest peer could limit a catch-up to one batch per request.
        if height
            < fetch.last.min(fetch.first + (view.state.committee().max_limits().window_batches - 1))
        {
            scheduler.record_delay(peer, REQUEST_TIMEOUT / 2, view.now);
        }
        self.finish_request(peer, fetch.chain, view);
        Some(height >= fetch.first)
    }

    pub(super) fn finish_request(&mut self, peer: NodeId, chain: NodeId, view: View) {
        let ChainState { requests, backoffs, .. } = &mut self.chains[chain.index()];
        let height = view.state.get_chain(chain).certified_height();
        for (_, fetch, sent_at) in requests.extract_if(.., |it| it.0 == peer) {
            if height >= fetch.first {
                backoffs.record_success(peer);
            } else {
                backoffs.record_failure(peer, sent_at, height);
            }
        }
    }
}
