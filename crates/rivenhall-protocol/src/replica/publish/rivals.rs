//! D6: which nodes have recently checked which producer, so that two siblings notice each other.

use std::collections::BTreeMap;
use std::time::Duration;

use super::clearance::get_lease_duration;
use crate::state::DurableState;
use crate::types::committee::Committee;
use crate::types::ids::{LogIndex, NodeId};
use crate::types::names::ProducerKey;
use crate::wire::number_check::Rivalry;

/// R4: beyond this, a peer counts as a recent rival for every producer.
const MAX_PRODUCERS_PER_PEER: usize = 16_384;

#[derive(Clone, Debug, Default)]
struct PeerRequests {
    received_at: BTreeMap<ProducerKey, Duration>,
    overflowed_at: Option<Duration>,
    is_connected: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Rivals {
    peers: BTreeMap<NodeId, PeerRequests>,
    lease_duration: Duration,
    /// An earlier process may have received any request up to `started_at`.
    has_restarted: bool,
    started_at: Option<Duration>,
    prune_at: Duration,
}

impl Rivals {
    pub(super) fn new(state: &DurableState) -> Self {
        let lease_duration = get_lease_duration(state.committee());
        Self { lease_duration, has_restarted: state.last_index() > LogIndex(0), ..Self::default() }
    }

    pub(super) fn advance(&mut self, now: Duration) {
        self.started_at.get_or_insert(now);
        if now >= self.prune_at {
            let lifetime = self.get_request_lifetime();
            for requests in self.peers.values_mut() {
                requests.received_at.retain(|_, time| now < *time + lifetime);
            }
            self.prune_at = now + self.lease_duration;
        }
    }

    pub(super) fn handle_request(&mut self, now: Duration, peer: NodeId, producer: ProducerKey) {
        let PeerRequests { received_at, overflowed_at, is_connected } =
            self.peers.entry(peer).or_default();
        *is_connected = true;
        if received_at.len() < MAX_PRODUCERS_PER_PEER || received_at.contains_key(&producer) {
            received_at.insert(producer, now);
        } else {
            *overflowed_at = Some(now);
        }
    }

    pub(super) fn handle_disconnected(&mut self, peer: NodeId) {
        self.peers.entry(peer).and_modify(|requests| requests.is_connected = false);
    }

    /// What this node knows of checks of `producer` by the siblings of `node`.
    pub(super) fn find_rivalry(
        &self,
        now: Duration,
        node: NodeId,
        producer: ProducerKey,
        committee: &Committee,
    ) -> Rivalry {
        let is_recent = |time: Duration| now < time + self.get_request_lifetime();
        let mut has_recent = self.has_restarted && self.started_at.is_none_or(is_recent);
        for requests in committee.list_siblings(node).filter_map(|it| self.peers.get(&it)) {
            let time = requests.received_at.get(&producer).copied();
            if requests.is_connected && time.is_some_and(|it| now < it + self.lease_duration) {
                return Rivalry::Active;
            }
            has_recent |= time.max(requests.overflowed_at).is_some_and(is_recent);
        }
        if has_recent { Rivalry::Recent } else { Rivalry::None }
    }

    /// The lease of a request, and that of any check which started during it.
    fn get_request_lifetime(&self) -> Duration {
        2 * self.lease_duration
    }
}
