//! Which peer a request goes to.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Offer, View};
use crate::replica::relay::Topology;
use crate::types::ids::NodeId;

const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// Spreads a catch-up over several near peers, and bounds the responses in flight from each.
const MAX_REQUESTS_PER_PEER: usize = 4;

/// A peer as a source of repair data.
#[derive(Clone, Debug, Default)]
struct Source {
    request_count: usize,
    /// After a failed, short or slow response, the peer is the last choice for every chain.
    demoted_until: Duration,
    /// When the request of its last adequate response was sent, and when that response ended.
    last_response: (Duration, Duration),
}

/// R3: how long one peer is not asked again for one chain's data.
#[derive(Clone, Debug, Default)]
pub(super) struct Backoff {
    delay: Duration,
    pub(super) until: Duration,
    /// Set by every second failure, because the probed batch alone may fill a response.
    pub(super) is_probe_due: bool,
}

impl Backoff {
    pub(super) fn record_failure(&mut self, now: Duration) {
        self.delay = (2 * self.delay).clamp(MIN_BACKOFF, MAX_BACKOFF);
        self.until = now + self.delay;
        self.is_probe_due = !self.is_probe_due;
    }
}

/// Indexed by peer.
#[derive(Clone, Debug)]
pub(super) struct Sources(Vec<Source>);

impl Sources {
    pub(super) fn new(node_count: usize) -> Self {
        Self(vec![Source::default(); node_count])
    }

    /// Takes the offer of the nearest peer that has room for a request. Peers that have failed
    /// come last. Waiting for room in this region is cheaper than asking another one.
    pub(super) fn acquire_nearest(
        &mut self,
        offers: &[Offer],
        backoffs: &BTreeMap<NodeId, Backoff>,
        topology: &Topology,
        view: View,
    ) -> Option<Offer> {
        let is_full = |peer: NodeId| self.0[peer.index()].request_count >= MAX_REQUESTS_PER_PEER;
        let nearest = offers.iter().min_by_key(|&&Offer { peer, .. }| {
            let is_demoted = view.now < self.0[peer.index()].demoted_until;
            let backoff = backoffs.get(&peer).map(|backoff| backoff.until);
            let round_trip = view.peers[peer].round_trip.unwrap_or(Duration::MAX);
            let delay = round_trip.saturating_mul(1 + u32::from(topology.is_idle_connection(peer)));
            (is_demoted, backoff, !topology.is_local(peer), is_full(peer), delay)
        });
        let nearest = nearest.filter(|offer| !is_full(offer.peer))?;
        self.0[nearest.peer.index()].request_count += 1;
        Some(*nearest)
    }

    pub(super) fn has_request(&self, peer: NodeId) -> bool {
        self.0[peer.index()].request_count > 0
    }

    pub(super) fn release_peer(&mut self, peer: NodeId) {
        self.0[peer.index()].request_count -= 1;
    }

    pub(super) fn record_response(&mut self, peer: NodeId, sent_at: Duration, now: Duration) {
        self.0[peer.index()].last_response = (sent_at, now);
    }

    /// A peer answers in order, so a request that was sent at `sent_at` waits for earlier ones.
    pub(super) fn estimate_response_start(&self, peer: NodeId, sent_at: Duration) -> Duration {
        let (last_sent_at, last_ended_at) = self.0[peer.index()].last_response;
        if last_sent_at <= sent_at { last_ended_at.max(sent_at) } else { sent_at }
    }

    pub(super) fn demote_peer(&mut self, peer: NodeId, now: Duration) {
        self.0[peer.index()].demoted_until = now + MAX_BACKOFF;
    }
}
