//! R6: notices chains that keep reaching this node later than its peers, and tries a relay.
//!
//! A gap that keeps closing is never due for a fetch, and one that keeps opening costs a round trip
//! each time. Either way a faulty sender would delay every batch that depends on its chain.

use std::collections::BTreeMap;
use std::time::Duration;

use super::gap::get_stall_timeout;
use super::source::Sources;
use super::{Offer, View, drop_silent_offers, send_fetch};
use crate::replica::broadcast::tally::Claims;
use crate::replica::outbox::Outbox;
use crate::replica::relay::{LEASE_DURATION, LeaseRequest, Router, Topology, get_lateness_timeout};
use crate::types::counters::Counter;
use crate::types::ids::{Height, NodeId};
use crate::wire::feed::{Lane, LaneSet};
use crate::wire::{Fetch, FetchKind};

/// A trial lasts its round trip, a lateness timeout to wait for the source's copy of a message, and
/// this many stall timeouts: one for that message to arrive, and one before each of two checks.
const TRIAL_STALL_TIMEOUTS: u32 = 3;
/// R3: a peer is not tried again until its claim has come true, or for this long.
const UNPROVEN_CLAIM_BACKOFF: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
struct Trial {
    claim: Offer,
    started_at: Duration,
}

#[derive(Clone, Debug, Default)]
pub(super) struct LatenessDetector {
    checked_at: Duration,
    /// The peers' claims at that time, indexed by chain.
    claims: Vec<Claims>,
    /// The first and last of the recent checks that found each chain late.
    late_times: BTreeMap<(NodeId, FetchKind), (Duration, Duration)>,
    /// The last trial for each chain's batches and, under `None`, for acks.
    current_trials: BTreeMap<Option<NodeId>, Trial>,
    /// The last trial of each peer.
    peer_trials: BTreeMap<(NodeId, FetchKind), Trial>,
}

impl LatenessDetector {
    pub(super) fn advance(
        &mut self,
        view: View,
        sources: &Sources,
        router: &mut Router,
        outbox: &mut Outbox,
    ) {
        if view.now < self.checked_at + get_lateness_timeout(view) {
            return;
        }
        let chains = view.state.committee().node_ids();
        let new_claims = chains.clone().map(|chain| view.tally.get_claims(chain).clone()).collect();
        let old_claims = std::mem::replace(&mut self.claims, new_claims);
        self.checked_at = view.now;

        let mut late_certificates = Vec::new();
        for (chain, Claims { acked, delivered, .. }) in chains.clone().zip(&old_claims) {
            if !router.is_keeping_up(chain, view) {
                continue;
            }
            // A batch delays others only once it is certified, and then f + 1 honest nodes have
            // acked it. A certificate may have formed at a single one.
            let min_count = view.state.committee().max_faulty() + 1;
            let late_batches =
                self.find_late_claims(chain, FetchKind::Batches, acked, min_count, router, view);
            if let Some(trial) = self.start_trial(
                Some(chain),
                &late_batches,
                sources,
                &router.topology,
                view,
                outbox,
            ) {
                trial.request_batches(view, router, outbox);
            }
            late_certificates.extend(self.find_late_claims(
                chain,
                FetchKind::Certificate,
                delivered,
                1,
                router,
                view,
            ));
        }
        // Any signer's acks may be the late ones. Only their leases will be renewed.
        if let Some(trial) =
            self.start_trial(None, &late_certificates, sources, &router.topology, view, outbox)
        {
            trial.fetch_backlog(view, router, outbox);
            let (relay, ends_at) = (trial.claim.peer, view.now + trial.get_duration(view));
            for signer in chains.filter(|&signer| signer != relay && signer != view.state.node()) {
                router.request_lease(LeaseRequest { signer, lanes: LaneSet::ACKS, relay, ends_at });
            }
        }
    }

    /// The claims that are still ahead of this node, if there are `min_count` and an earlier check
    /// found the chain late too. A gap beyond the chain's capacity is left to the catch-up.
    fn find_late_claims(
        &mut self,
        chain: NodeId,
        kind: FetchKind,
        claims: &[Height],
        min_count: usize,
        router: &Router,
        view: View,
    ) -> Vec<Offer> {
        let height = view.get_height(chain, kind);
        let first = height.next();
        let mut late_claims: Vec<_> = (view.peers.connected_ids())
            .map(|peer| Offer { peer, fetch: Fetch::new(kind, chain, first, claims[peer.index()]) })
            .filter(|it| {
                (first..=view.state.get_max_pending_height(chain)).contains(&it.fetch.last)
            })
            .collect();
        // Acks certify only a stored batch.
        let lacks_batch = height >= view.state.get_chain(chain).stored_height();
        if late_claims.len() < min_count || (kind == FetchKind::Certificate && lacks_batch) {
            return Vec::new();
        }
        let (first_time, last_time) =
            self.late_times.entry((chain, kind)).or_insert((view.now, view.now));
        if view.now >= std::mem::replace(last_time, view.now) + LEASE_DURATION {
            *first_time = view.now;
        }
        late_claims
            .retain(|&claim| narrow_claim(claim, router, view).list_heights().next().is_some());
        drop_silent_offers(&mut late_claims, router);
        if *first_time < view.now { late_claims } else { Vec::new() }
    }

    /// Chooses a relay for the batches of `chain`, or for acks.
    fn start_trial(
        &mut self,
        chain: Option<NodeId>,
        claims: &[Offer],
        sources: &Sources,
        topology: &Topology,
        view: View,
        outbox: &mut Outbox,
    ) -> Option<Trial> {
        if self.current_trials.get(&chain).is_some_and(|trial| trial.is_running(view)) {
            return None;
        }
        let get_last_trial = |claim: &Offer| self.peer_trials.get(&(claim.peer, claim.fetch.kind));
        let &claim = (claims.iter())
            .filter(|claim| get_last_trial(claim).is_none_or(|trial| trial.allows_retry(view)))
            .min_by_key(|claim| {
                let tried_at = get_last_trial(claim).map(|trial| trial.started_at);
                let round_trip = view.peers.get_bounded_round_trip(claim.peer);
                (
                    !topology.is_local(claim.peer),
                    topology.is_idle_connection(claim.peer),
                    tried_at,
                    sources.has_request(claim.peer),
                    round_trip,
                )
            })?;
        let trial = Trial { claim, started_at: view.now };
        self.current_trials.insert(chain, trial);
        self.peer_trials.insert((claim.peer, claim.fetch.kind), trial);
        outbox.counters.increment(Counter::RelayTried);
        Some(trial)
    }
}

/// From another region, only a feed's relay takes a second copy.
fn narrow_claim(Offer { peer, fetch }: Offer, router: &Router, view: View) -> Fetch {
    view.narrow_fetch(fetch, router.select_due_lanes(fetch.chain, peer, Duration::ZERO, view))
}

impl Trial {
    /// Leases only the lanes that are late, because every byte of the others would arrive twice.
    fn request_batches(&self, view: View, router: &mut Router, outbox: &mut Outbox) {
        self.fetch_backlog(view, router, outbox);
        let fetch = narrow_claim(self.claim, router, view);
        let stripes = fetch.list_heights().map(|height| Lane::from_batch(height, u32::MAX));
        let lanes = stripes.chain([Lane::SmallBatches]).collect();
        let (relay, ends_at) = (self.claim.peer, view.now + self.get_duration(view));
        router.request_lease(LeaseRequest { signer: fetch.chain, lanes, relay, ends_at });
    }

    /// Fetches what the peer will not forward because it already has it. That also hedges a
    /// fetcher's unanswered request.
    fn fetch_backlog(&self, view: View, router: &Router, outbox: &mut Outbox) {
        let last = view.state.get_max_pending_height(self.claim.fetch.chain);
        let offer = Offer { fetch: Fetch { last, ..self.claim.fetch }, ..self.claim };
        send_fetch(offer.peer, narrow_claim(offer, router, view), outbox);
    }

    fn get_duration(&self, view: View) -> Duration {
        view.peers.get_bounded_round_trip(self.claim.peer)
            + get_lateness_timeout(view)
            + TRIAL_STALL_TIMEOUTS * get_stall_timeout(view)
    }

    /// A trial ends early if the peer does not even answer the fetch request.
    fn is_running(&self, view: View) -> bool {
        let response_timeout =
            view.peers.get_bounded_round_trip(self.claim.peer) + get_stall_timeout(view);
        let duration =
            if self.is_proven(view) { self.get_duration(view) } else { response_timeout };
        view.now < self.started_at + duration
    }

    fn allows_retry(&self, view: View) -> bool {
        self.is_proven(view) || view.now >= self.started_at + UNPROVEN_CLAIM_BACKOFF
    }

    fn is_proven(&self, view: View) -> bool {
        let Fetch { kind, chain, last, .. } = self.claim.fetch;
        last <= view.get_height(chain, kind)
    }
}
