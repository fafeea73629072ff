//! Under packet loss, the feeds from a distant region also come through a third one.
//!
//! The two paths seldom stall at once, and a retransmission on a shorter hop takes less time. They
//! use connections that already carry feeds. `journal/packet-loss.md` has the measurements.

use std::cmp::Reverse;
use std::time::Duration;

use super::route::LEASE_DURATION;
use crate::replica::peers::Topology;
use crate::replica::view::View;
use crate::types::ids::NodeId;
use crate::wire::feed::Lane;

/// A new peer has to enlarge its congestion window first, so the choice should seldom change.
const CHOICE_INTERVAL: Duration = Duration::from_secs(30);
/// A quarter of Linux's largest send buffer, which a retransmission holds for further round trips.
/// Beyond it, a connection's own feeds would queue behind the second copies.
const MAX_BYTES_PER_ROUND_TRIP: f64 = (1 << 20) as f64;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);

/// The feeds that this node receives from one region.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    /// Since the last measurement.
    received_bytes: u64,
    /// Whether their detour has capacity for the stripes. Acks and small batches always take it.
    has_capacity: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Detours {
    /// Indexed by the source's region: the peer that sends the second copy, and when it was chosen.
    choices: Vec<Option<(NodeId, Duration)>>,
    /// Indexed in the same way.
    loads: Vec<Load>,
    measured_at: Duration,
    /// A congested node has no capacity for second copies.
    paused_until: Duration,
}

impl Detours {
    pub(super) fn new(topology: &Topology) -> Self {
        Self {
            choices: vec![None; topology.regions().len()],
            loads: vec![Load::default(); topology.regions().len()],
            measured_at: Duration::ZERO,
            paused_until: Duration::ZERO,
        }
    }

    /// The peer that is to send a second copy of a `lane` that comes from `source`.
    pub(super) fn get_peer(
        &self,
        source: NodeId,
        lane: Lane,
        topology: &Topology,
    ) -> Option<NodeId> {
        let index = topology.get_region_index(source);
        let (peer, _) = self.choices[index]?;
        (self.loads[index].has_capacity || !matches!(lane, Lane::Stripe(_))).then_some(peer)
    }

    /// Counts a new batch of a feed from `source`, whichever path it has taken.
    pub(super) fn count_batch(&mut self, source: NodeId, body_bytes: u32, topology: &Topology) {
        self.loads[topology.get_region_index(source)].received_bytes += u64::from(body_bytes);
    }

    fn allocate_capacity(&mut self, view: View) {
        let elapsed = view.now - std::mem::replace(&mut self.measured_at, view.now);
        let mut carried_bytes = Vec::from_iter(self.loads.iter().map(|it| it.received_bytes));
        for (load, choice) in self.loads.iter_mut().zip(&self.choices) {
            let received_bytes = std::mem::take(load).received_bytes;
            let Some((peer, _)) = *choice else { continue };
            let carried_bytes = &mut carried_bytes[view.peers.topology.get_region_index(peer)];
            let round_trip_count =
                elapsed.div_duration_f64(view.peers.get_bounded_round_trip(peer));
            load.has_capacity = (*carried_bytes + received_bytes) as f64
                <= round_trip_count * MAX_BYTES_PER_ROUND_TRIP;
            *carried_bytes += if load.has_capacity { received_bytes } else { 0 };
        }
    }

    pub(super) fn advance(&mut self, view: View) {
        let (peers, topology) = (view.peers, &view.peers.topology);
        if view.now >= self.measured_at + MEASUREMENT_INTERVAL {
            self.allocate_capacity(view);
        }
        if peers.is_congested() {
            self.paused_until = view.now + LEASE_DURATION;
        }
        if !peers.is_lossy() || view.now < self.paused_until {
            return self.choices.fill(None);
        }
        let partners = Vec::from_iter(topology.list_partners(|peer| peers.can_relay(peer)));
        for ((choice, region), source) in
            self.choices.iter_mut().zip(topology.regions()).zip(&partners)
        {
            choice.take_if(|&mut (peer, time)| {
                !peers.can_relay(peer) || view.now >= time + CHOICE_INTERVAL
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
