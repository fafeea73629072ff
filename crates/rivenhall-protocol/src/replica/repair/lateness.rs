//! R6: notices chains that keep reaching this node later than its peers, and tries a relay.
//!
//! A gap that keeps closing is never due for a fetch, and one that keeps opening costs a round trip
//! each time. Either way a faulty sender would delay every batch that depends on its chain.

use std::collections::BTreeMap;
use std::time::Duration;

use super::View;
use super::gap::get_stall_timeout;
use super::leases::{LEASE_DURATION, Leases};
use crate::counters::Counter;
use crate::ids::{Height, NodeId};
use crate::output::{Outgoing, Output};
use crate::relay_request::Feed;
use crate::replica::outbox::Outbox;
use crate::replica::tally::Claims;
use crate::wire::{Fetch, FetchKind, PeerMessage};

/// A trial lasts its round trip and this many stall timeouts: one each for a message to arrive and
/// to be compared with the origin's copy, and one before each of the checks that notice it.
const TRIAL_STALL_TIMEOUTS: u32 = 4;
/// A peer can inflate its round trip, and must not prolong its trial that way.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
/// R3: a peer is not tried again until its claim has come true, or for this long.
const UNPROVEN_CLAIM_BACKOFF: Duration = Duration::from_secs(8);

/// A height that a peer claimed a stall timeout ago, and that this node still lacks.
#[derive(Clone, Copy, Debug)]
struct LateClaim {
    peer: NodeId,
    fetch: Fetch,
}

#[derive(Clone, Copy, Debug)]
struct Trial {
    fetch: Fetch,
    started_at: Duration,
}

#[derive(Clone, Debug, Default)]
pub(super) struct LatenessDetector {
    checked_at: Duration,
    /// The peers' claims at that time, indexed by chain.
    claims: Vec<Claims>,
    /// This node's height when it was last found late, and the time.
    late_heights: BTreeMap<(NodeId, FetchKind), (Height, Duration)>,
    /// The end of the last trial for each chain's batches and, under `None`, for acks.
    trial_ends: BTreeMap<Option<NodeId>, Duration>,
    last_trials: BTreeMap<(NodeId, FetchKind), Trial>,
}

impl LatenessDetector {
    pub(super) fn advance(&mut self, view: View, leases: &mut Leases, outbox: &mut Outbox) {
        if view.now < self.checked_at + get_stall_timeout(view) {
            return;
        }
        let chains = view.state.committee().node_ids();
        let new_claims = chains.clone().map(|chain| view.tally.get_claims(chain).clone()).collect();
        let old_claims = std::mem::replace(&mut self.claims, new_claims);
        self.checked_at = view.now;

        let mut late_certificates = Vec::new();
        for (chain, Claims { acked, delivered, .. }) in chains.clone().zip(&old_claims) {
            // A batch delays others only once it is certified, and then f + 1 honest nodes have
            // acked it. A certificate may have formed at a single one.
            let min_count = view.state.committee().max_faulty() + 1;
            let late_batches =
                self.find_late_claims(chain, FetchKind::Batches, acked, min_count, view);
            if leases.has_budget(view.now)
                && let Some((relay, _)) = self.start_trial(Some(chain), &late_batches, view, outbox)
            {
                leases.request_lease(Feed::Batches(chain), relay, LEASE_DURATION, view.now, outbox);
            }
            late_certificates.extend(self.find_late_claims(
                chain,
                FetchKind::Certificate,
                delivered,
                1,
                view,
            ));
        }
        // Any signer's acks may be the late ones. Only their leases will be renewed.
        if let Some((relay, duration)) = self.start_trial(None, &late_certificates, view, outbox) {
            for signer in chains.filter(|&signer| signer != relay && signer != view.state.node()) {
                leases.request_lease(Feed::Acks(signer), relay, duration, view.now, outbox);
            }
        }
    }

    /// The claims that are still ahead of this node, if there are `min_count` and a lower height
    /// was late recently too. A single gap, or one beyond a window, is left to the fetchers.
    fn find_late_claims(
        &mut self,
        chain: NodeId,
        kind: FetchKind,
        claims: &[Height],
        min_count: usize,
        view: View,
    ) -> Vec<LateClaim> {
        let height = view.get_height(chain, kind);
        let first = height.next();
        let late_claims: Vec<_> = (view.peers.connected_ids())
            .map(|peer| LateClaim {
                peer,
                fetch: Fetch { kind, chain, first, last: claims[peer.index()] },
            })
            .filter(|it| {
                (first..=view.state.get_max_pending_height(chain)).contains(&it.fetch.last)
            })
            .collect();
        // Acks certify only a stored batch.
        let lacks_batch = height >= view.state.get_chain(chain).stored_height();
        if late_claims.len() < min_count || (kind == FetchKind::Certificate && lacks_batch) {
            return Vec::new();
        }
        let previous = self.late_heights.insert((chain, kind), (height, view.now));
        let is_repeated = previous
            .is_some_and(|(previous, time)| previous < height && view.now < time + LEASE_DURATION);
        if is_repeated { late_claims } else { Vec::new() }
    }

    /// Chooses the peer that was tried least recently, or else the nearest, and fetches what it
    /// will not forward because it already has it. Returns it with the duration of its trial.
    fn start_trial(
        &mut self,
        chain: Option<NodeId>,
        claims: &[LateClaim],
        view: View,
        outbox: &mut Outbox,
    ) -> Option<(NodeId, Duration)> {
        if self.trial_ends.get(&chain).is_some_and(|&end| view.now < end) {
            return None;
        }
        let get_last_trial =
            |claim: &LateClaim| self.last_trials.get(&(claim.peer, claim.fetch.kind));
        let get_round_trip =
            |peer| view.peers[peer].round_trip.map_or(MAX_ROUND_TRIP, |it| it.min(MAX_ROUND_TRIP));
        let &LateClaim { peer, fetch } = (claims.iter())
            .filter(|claim| get_last_trial(claim).is_none_or(|trial| trial.is_settled(view)))
            .min_by_key(|claim| {
                (get_last_trial(claim).map(|trial| trial.started_at), get_round_trip(claim.peer))
            })?;
        let duration = get_round_trip(peer) + TRIAL_STALL_TIMEOUTS * get_stall_timeout(view);
        self.trial_ends.insert(chain, view.now + duration);
        self.last_trials.insert((peer, fetch.kind), Trial { fetch, started_at: view.now });
        outbox.counters.increment(Counter::RelayTried);
        let fetch = Fetch { last: view.state.get_max_pending_height(fetch.chain), ..fetch };
        outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Fetch(fetch))));
        Some((peer, duration))
    }
}

impl Trial {
    fn is_settled(&self, view: View) -> bool {
        self.fetch.last <= view.get_height(self.fetch.chain, self.fetch.kind)
            || view.now >= self.started_at + UNPROVEN_CLAIM_BACKOFF
    }
}
