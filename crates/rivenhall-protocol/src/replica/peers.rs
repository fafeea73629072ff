//! What the transport reports about each peer.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::ids::NodeId;

/// A peer can inflate its round trip, and must not prolong a timeout that way.
pub(super) const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, Default)]
pub(super) struct Peer {
    pub(super) is_connected: bool,
    pub(super) round_trip: Option<Duration>,
    /// By reason.
    pub(super) fault_counts: BTreeMap<&'static str, u64>,
}

/// Indexed by node. This node's own entry is never connected.
#[derive(Clone, Debug)]
pub(super) struct Peers(Vec<Peer>);

impl Peers {
    pub(super) fn new(node_count: usize) -> Self {
        Self(vec![Peer::default(); node_count])
    }

    pub(super) fn connected_ids(&self) -> impl Iterator<Item = NodeId> {
        (0..).map(NodeId).zip(&self.0).filter(|(_, peer)| peer.is_connected).map(|(id, _)| id)
    }

    pub(super) fn get_bounded_round_trip(&self, peer: NodeId) -> Duration {
        self[peer].round_trip.map_or(MAX_ROUND_TRIP, |round_trip| round_trip.min(MAX_ROUND_TRIP))
    }

    /// The connected peers and this node.
    pub(super) fn count_reachable(&self) -> usize {
        self.connected_ids().count() + 1
    }
}

impl std::ops::Index<NodeId> for Peers {
    type Output = Peer;

    fn index(&self, node: NodeId) -> &Peer {
        &self.0[node.index()]
    }
}

impl std::ops::IndexMut<NodeId> for Peers {
    fn index_mut(&mut self, node: NodeId) -> &mut Peer {
        &mut self.0[node.index()]
    }
}
