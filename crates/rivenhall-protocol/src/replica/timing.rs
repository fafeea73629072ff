//! The periods and timeouts of dissemination. All derive from the committee's interval between acks,
//! which grows with its size and, above 64 nodes, with a common lack of CPU. Those that await a peer
//! add its round trip.

use std::time::Duration;

use super::broadcast::pacer::Pacer;
use crate::membership::committee::Committee;

/// A peer can inflate its round trip, and must not prolong a timeout that way.
pub(super) const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
/// Above the jitter of a WAN path and of a sync.
pub(super) const MAX_JITTER: Duration = Duration::from_millis(40);
/// A long interval is for machines without CPU to spare, and a tick's writes cost them about 4 ms.
pub(super) const MAX_TICKS_PER_INTERVAL: u32 = 25;

#[derive(Clone, Copy, Debug)]
pub(crate) struct TimingConfig {
    /// The least time between two writes of forwarded messages to a neighbor.
    pub(super) tick: Duration,
    /// Between two samples of the claims of this node's links.
    pub(super) round: Duration,
    /// Between two scans of every node's claims.
    pub(super) scan_interval: Duration,
    /// What a peer claims and this node still lacks after this time is pulled.
    pub(super) repair_delay: Duration,
    /// What a response from memory may take beyond the round trip.
    pub(super) response_timeout: Duration,
    /// What an echo or a peer's ack may take beyond the round trip.
    pub(super) stall_timeout: Duration,
    /// A node with this lag takes no pushes, until it has half of it.
    pub(super) max_live_lag: Duration,
    /// Between two acks of one signer that such a node gets.
    pub(super) lagging_ack_interval: Duration,
}

impl TimingConfig {
    pub(super) fn new(pacer: &Pacer, committee: &Committee) -> Self {
        // Up to 64 nodes, longer timeouts delay repairs by more than the saved writes gain.
        let ack_interval = match committee.period_factor() {
            1 => pacer.sustained_interval(),
            _ => pacer.get_committee_interval(),
        };
        // A stretch must not keep a lagging node from catching up in large steps.
        let lag_unit =
            pacer.sustained_interval().max(ack_interval / 4).max(Duration::from_millis(30));
        // Each tick costs a write per neighbor, and a large region has several hops.
        let tick =
            (ack_interval / 6).min(MAX_JITTER / 2).max(ack_interval / MAX_TICKS_PER_INTERVAL);
        let round = ack_interval.max(MAX_JITTER / 4);
        Self {
            tick,
            round,
            scan_interval: round.max(committee.scan_interval()),
            repair_delay: MAX_JITTER + ack_interval,
            // A node that keeps up has queues of one interval, which count as no input delay.
            response_timeout: MAX_JITTER.max(ack_interval) + 2 * tick,
            stall_timeout: MAX_JITTER + 3 * ack_interval,
            max_live_lag: 50 * lag_unit,
            lagging_ack_interval: 8 * lag_unit,
        }
    }

    /// How long an echo may wait for a write that it can share.
    pub(super) fn get_echo_delay(&self) -> Duration {
        self.stall_timeout / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::Settings;
    use crate::{Member, SigningKey};

    #[test]
    fn timeouts_exceed_what_a_healthy_peer_needs_at_every_size() {
        for (node_count, hop_count) in [(4, 1), (16, 1), (64, 1), (256, 3), (1000, 4)] {
            let create_member = |index: usize| Member {
                firm: format!("firm-{index}"),
                public_key: SigningKey::from_seed(blake3::hash(&index.to_le_bytes()).into())
                    .public_key(),
            };
            let members = (0..node_count).map(create_member).collect();
            let committee = Committee::new(members, Default::default()).unwrap();
            let pacer = Pacer::new(Settings::default(), node_count);
            let (interval, timing) =
                (pacer.sustained_interval(), TimingConfig::new(&pacer, &committee));
            // A hop is an announcement, a request and a response.
            assert!(timing.repair_delay > 3 * hop_count * timing.tick, "{timing:?}");
            assert!(timing.stall_timeout - timing.get_echo_delay() >= MAX_JITTER / 2, "{timing:?}");
            assert!(timing.get_echo_delay() > interval, "{timing:?}");
            let pull_lag = timing.lagging_ack_interval + timing.round + timing.repair_delay;
            assert!(timing.max_live_lag / 2 > pull_lag + MAX_ROUND_TRIP, "{timing:?}");
        }
    }
}
