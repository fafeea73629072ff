//! How far this node is from a quorum, compared with the other nodes.
//!
//! A message takes about the mean of its sender's and its receiver's round trips to a quorum. So the
//! most remote nodes set the tail latency.

use std::time::Duration;

use super::{MAX_ROUND_TRIP, Peer};

/// Longer than the rotating link needs to bring every peer's report, up to 128 nodes.
const UPDATE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub(crate) struct RelativeQuorumLatency {
    quorum: usize,
    /// What this node reports. `None` while no quorum keeps up.
    pub(crate) quorum_round_trip_ms: Option<u16>,
    /// This node's round trip less the median of its peers' reports, which liars cannot move outside
    /// the honest nodes' range.
    pub(crate) excess_ms: i32,
    next_update_at: Duration,
}

impl RelativeQuorumLatency {
    pub(super) fn new(quorum: usize) -> Self {
        Self { quorum, quorum_round_trip_ms: None, excess_ms: 0, next_update_at: Duration::ZERO }
    }

    pub(super) fn advance(&mut self, now: Duration, peers: &[Peer]) {
        if now < self.next_update_at && self.quorum_round_trip_ms.is_some() {
            return;
        }
        self.next_update_at = now + UPDATE_INTERVAL;
        let healthy_peers = peers.iter().filter(|peer| peer.is_connected && !peer.is_lagging);
        let mut round_trips = Vec::from_iter(healthy_peers.clone().filter_map(|it| it.round_trip));
        let mut reports_ms = Vec::from_iter(healthy_peers.filter_map(|it| it.quorum_round_trip_ms));
        round_trips.sort_unstable();
        reports_ms.sort_unstable();
        // The previous value is as old as the reports, so a fault that raises all round trips does
        // not make every node appear remote.
        let own_ms = self.quorum_round_trip_ms.filter(|_| reports_ms.len() + 1 >= self.quorum);
        self.excess_ms = (own_ms.zip(reports_ms.get(reports_ms.len() / 2)))
            .map_or(0, |(own_ms, &median_ms)| i32::from(own_ms) - i32::from(median_ms));
        self.quorum_round_trip_ms = (round_trips.get(self.quorum.saturating_sub(2)))
            .map(|&round_trip| round_trip.min(MAX_ROUND_TRIP).as_millis() as u16);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair has the round trip to a peer and that peer's report.
    fn create_peers(pairs_ms: &[(u64, u16)]) -> Vec<Peer> {
        Vec::from_iter(pairs_ms.iter().map(|&(round_trip_ms, report_ms)| Peer {
            is_connected: true,
            round_trip: Some(Duration::from_millis(round_trip_ms)),
            quorum_round_trip_ms: Some(report_ms),
            ..Peer::default()
        }))
    }

    fn list_results(tables: [&[Peer]; 3]) -> Vec<(Option<u16>, i32)> {
        let mut relative_quorum_latency = RelativeQuorumLatency::new(5);
        Vec::from_iter((0..).zip(tables).map(|(index, peers)| {
            relative_quorum_latency.advance(index * UPDATE_INTERVAL, peers);
            (relative_quorum_latency.quorum_round_trip_ms, relative_quorum_latency.excess_ms)
        }))
    }

    #[test]
    fn false_reports_of_two_among_seven_nodes_have_no_effect() {
        for lie_ms in [0, u16::MAX] {
            let pairs_ms = [(9, lie_ms), (9, lie_ms), (50, 80), (120, 80), (200, 80), (300, 80)];
            let results = list_results([&create_peers(&pairs_ms); 3]);
            assert_eq!(results, [(Some(120), 0), (Some(120), 40), (Some(120), 40)]);
        }
    }

    #[test]
    fn fault_that_raises_every_round_trip_makes_no_node_remote() {
        let tables = [(100, 100), (200, 100), (200, 200)].map(|pair| create_peers(&[pair; 4]));
        let results = list_results(tables.each_ref().map(Vec::as_slice));
        assert_eq!(results, [(Some(100), 0), (Some(200), 0), (Some(200), 0)]);
    }
}
