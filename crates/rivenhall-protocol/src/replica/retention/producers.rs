//! D4: limits this node's new producers to what a quorum has disk capacity for.
//!
//! A signed batch cannot be withdrawn, so one that too few peers store would block the whole chain.

use std::collections::BTreeMap;
use std::time::Duration;

use super::space::{DiskSpace, compute_producer_limit};
use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::state::DurableState;
use crate::types::ids::NodeId;
use crate::wire::PeerMessage;

/// A notice is repeated, because a transport may drop it, and the file system may change the capacity.
const NOTICE_INTERVAL: Duration = Duration::from_secs(5);
/// A peer that has reconnected may have a larger budget, and then sends no notice. Its last one
/// ends after this many intervals without a repetition.
const UNCONFIRMED_INTERVAL_COUNT: u8 = 4;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct ProducerQuota {
    /// The last [`PeerMessage::DiskCapacity`] of each peer, in bytes.
    peer_capacities: BTreeMap<NodeId, u64>,
    /// The peers without a notice on their present connection, and the remaining intervals of each.
    unconfirmed_peers: BTreeMap<NodeId, u8>,
    /// `None` while every measured capacity has had space for `limits.max_producers`.
    announced_bytes: Option<u64>,
    next_notice_at: Duration,
}

impl ProducerQuota {
    pub(in crate::replica) fn handle_notice(&mut self, peer: NodeId, capacity_bytes: u64) {
        self.peer_capacities.insert(peer, capacity_bytes);
        self.unconfirmed_peers.remove(&peer);
    }

    pub(in crate::replica) fn handle_connected(&mut self, peer: NodeId, outbox: &mut Outbox) {
        self.unconfirmed_peers.insert(peer, UNCONFIRMED_INTERVAL_COUNT);
        self.send_notice(peer, outbox);
    }

    pub(in crate::replica) fn handle_measurement(
        &mut self,
        now: Duration,
        peers: &Peers,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if self.announced_bytes.is_some() || outbox.space.can_limit_producers(state.committee()) {
            self.announced_bytes = outbox.space.get_capacity_bytes();
        }
        if now < self.next_notice_at {
            return;
        }
        self.next_notice_at = now + NOTICE_INTERVAL * state.committee().period_factor();
        peers.connected_ids().for_each(|peer| self.send_notice(peer, outbox));
        self.unconfirmed_peers.retain(|peer, interval_count| {
            *interval_count -= 1;
            if *interval_count == 0 {
                self.peer_capacities.remove(peer);
            }
            *interval_count > 0
        });
    }

    fn send_notice(&self, peer: NodeId, outbox: &mut Outbox) {
        if let Some(capacity_bytes) = self.announced_bytes {
            outbox.send_immediately(peer, PeerMessage::DiskCapacity(capacity_bytes));
        }
    }

    /// Uses the smallest capacity in the best reachable quorum that includes this node.
    /// R3: a false notice has no more effect than a withheld ack.
    pub(in crate::replica) fn update_limit(
        &self,
        peers: &Peers,
        space: &DiskSpace,
        state: &mut DurableState,
    ) {
        let Some(own_bytes) = space.get_capacity_bytes() else { return };
        let get_capacity = |peer| self.peer_capacities.get(&peer).copied().unwrap_or(own_bytes);
        let mut capacities = Vec::from_iter(
            peers.connected_ids().filter(|&it| peers[it].is_voter).map(get_capacity),
        );
        capacities.sort_unstable();
        let largest = capacities.into_iter().rev().take(state.committee().quorum() - 1);
        let limit = compute_producer_limit(largest.fold(own_bytes, u64::min), state.committee());
        state.set_max_stored_producers(Some(limit));
    }
}
