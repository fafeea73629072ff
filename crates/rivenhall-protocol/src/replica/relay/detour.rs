//! Under packet loss, the feeds from a distant region also come through a third one.
//!
//! The two paths seldom stall at once, and a retransmission on a shorter hop takes less time. They
//! use connections that already carry feeds. `journal/packet-loss.md` has the measurements.

use std::cmp::Reverse;
use std::time::Duration;

use super::Topology;
use super::health::HealthMonitor;
use super::route::LEASE_DURATION;
use crate::ids::NodeId;
use crate::replica::repair::View;

/// A new peer has to enlarge its congestion window first, so the choice should seldom change.
const CHOICE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub(super) struct Detours {
    /// Indexed by the source's region: the peer that sends the second copy, and when it was chosen.
    choices: Vec<Option<(NodeId, Duration)>>,
    /// A congested node has no capacity for second copies.
    paused_until: Duration,
}

impl Detours {
    pub(super) fn new(topology: &Topology) -> Self {
        Self { choices: vec![None; topology.regions().len()], paused_until: Duration::ZERO }
    }

    /// The peer that is to send a second copy of the feeds from `source`.
    pub(super) fn get_peer(&self, source: NodeId, topology: &Topology) -> Option<NodeId> {
        self.choices[topology.get_region_index(source)].map(|(peer, _)| peer)
    }

    pub(super) fn advance(&mut self, topology: &Topology, health: &HealthMonitor, view: View) {
        if view.is_congested {
            self.paused_until = view.now + LEASE_DURATION;
        }
        if !view.is_lossy || view.now < self.paused_until {
            return self.choices.fill(None);
        }
        let partners = Vec::from_iter(topology.list_partners(|peer| health.is_healthy(peer)));
        for ((choice, region), source) in
            self.choices.iter_mut().zip(topology.regions()).zip(&partners)
        {
            choice.take_if(|&mut (peer, time)| {
                !health.is_healthy(peer) || view.now >= time + CHOICE_INTERVAL
            });
            *choice = choice
                .or_else(|| Some((choose_peer((*source)?, region, &partners, view)?, view.now)));
        }
    }
}

/// The candidate with the shortest path from `source` in `region`. This node knows no round trip
/// between other nodes, but a peer's acks of that region's batches have taken exactly that path.
fn choose_peer(
    source: NodeId,
    region: &[NodeId],
    candidates: &[Option<NodeId>],
    view: View,
) -> Option<NodeId> {
    let get_round_trip = |peer| view.peers.get_bounded_round_trip(peer);
    // A retransmission from a nearer region takes less than a message needs for its quorum anyway.
    let min_round_trip = candidates.iter().flatten().copied().map(get_round_trip).max()? / 2;
    let direct_round_trip = Some(get_round_trip(source)).filter(|&it| it > min_round_trip)?;
    let count_acked = |peer: NodeId| {
        let heights = region.iter().map(|&chain| view.tally.get_claims(chain).acked[peer.index()]);
        heights.map(|height| u128::from(height.0)).sum::<u128>()
    };
    (candidates.iter().flatten().copied())
        .filter(|&peer| get_round_trip(peer) < direct_round_trip)
        .min_by_key(|&peer| {
            (Reverse(count_acked(peer)), get_round_trip(peer).abs_diff(direct_round_trip / 2))
        })
}
