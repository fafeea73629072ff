//! While nothing arrives from a region, its feeds come through a third one.
//!
//! Leases would find the same paths, but one feed at a time and each after a fetch. If the region
//! has failed, its feeds are empty, and so a detour costs nothing.

use std::cmp::Reverse;
use std::time::Duration;

use super::forwarder::MAX_DIRECT_ACK_INTERVAL;
use crate::replica::peers::Topology;
use crate::replica::view::View;
use crate::types::ids::NodeId;

/// A new peer has to enlarge its congestion window first, so the choice should seldom change.
const CHOICE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default)]
struct Region {
    /// When this node got the first batch after the region's last message. Its acks must follow.
    awaited_since: Option<Duration>,
    /// The peer that sends its feeds, and when that was chosen.
    detour: Option<(NodeId, Duration)>,
    /// No source in the region has sent a message since its last detour ended. Its feeds may all
    /// be those of a silent signer, so only direct acks are due.
    has_idle_feeds: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Detours {
    regions: Vec<Region>,
    /// Since the last check.
    has_new_batch: bool,
}

impl Detours {
    pub(super) fn new(topology: &Topology) -> Self {
        Self { regions: vec![Region::default(); topology.regions().len()], has_new_batch: false }
    }

    /// The peer that replaces `source`.
    pub(super) fn get_peer(&self, source: NodeId, topology: &Topology) -> Option<NodeId> {
        Some(self.regions[topology.get_region_index(source)].detour?.0)
    }

    /// `is_source` is whether `peer` is the source of the message's feed.
    pub(super) fn handle_message(
        &mut self,
        peer: NodeId,
        is_source: bool,
        is_new_batch: bool,
        topology: &Topology,
    ) {
        let region = &mut self.regions[topology.get_region_index(peer)];
        let has_idle_feeds = !is_source && (region.has_idle_feeds || region.detour.is_some());
        *region = Region { has_idle_feeds, ..Region::default() };
        self.has_new_batch |= is_new_batch;
    }

    /// Follows each check of the peer table. A node that `is_behind` cannot tell who is silent.
    pub(super) fn advance(&mut self, is_behind: bool, view: View) {
        let View { now, peers, .. } = view;
        let direct_ack_interval = MAX_DIRECT_ACK_INTERVAL * view.state.committee().period_factor();
        let batch_time = std::mem::take(&mut self.has_new_batch).then_some(now);
        let regions = self.regions.iter_mut().zip(peers.topology.regions());
        for (region, nodes) in regions.filter(|(_, nodes)| !peers.topology.is_local(nodes[0])) {
            region.awaited_since = region.awaited_since.or(batch_time).filter(|_| !is_behind);
            region.detour.take_if(|&mut (peer, time)| {
                !peers.can_relay(peer) || now >= time + CHOICE_INTERVAL
            });
            let timeout = peers.get_bounded_round_trip(nodes[0])
                + peers.get_failure_timeout()
                + direct_ack_interval * u32::from(region.has_idle_feeds);
            if region.detour.is_none()
                && region.awaited_since.is_some_and(|time| now > time + timeout)
            {
                region.detour = choose_peer(nodes, view).map(|peer| (peer, now));
            }
        }
    }
}

/// The partner with the shortest path from `region`. This node knows no round trip between other
/// nodes, but a peer's acks of that region's batches have taken exactly that path.
fn choose_peer(region: &[NodeId], View { peers, tally, .. }: View) -> Option<NodeId> {
    let count_acked = |peer: NodeId| {
        let heights = region.iter().map(|&chain| tally.get_claims(chain).acked[peer.index()]);
        heights.map(|height| u128::from(height.0)).sum::<u128>()
    };
    (peers.topology.list_partners(|peer| peers.can_relay(peer) && !region.contains(&peer)))
        .min_by_key(|&peer| (Reverse(count_acked(peer)), peers.get_bounded_round_trip(peer)))
}
