//! R5, R6: what this node tells its peers that it can take.

use std::time::Duration;

use super::backlog::Backlog;
use crate::replica::view::View;
use crate::wire::link::NodeLoad;

/// A node that is relieved of relaying is no longer congested, but would be again as a relay.
const CONGESTION_HOLD_DURATION: Duration = Duration::from_secs(5);
/// A congested node asks for at least a round, or this. At 1,000 nodes, rounds would add 7 s to a pull.
const MAX_BASE_WRITE_INTERVAL: Duration = Duration::from_millis(60);
/// Each return to relaying costs a starved node a queue, and its region two changes of paths.
const RELAPSE_HOLD_DURATION: Duration = Duration::from_secs(30);
const WRITE_INTERVAL_HALF_LIFE: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(super) struct LoadTracker {
    pub(super) load: NodeLoad,
    /// What this node asks of its peers. In a longer write, more acks replace earlier ones.
    pub(super) write_interval: Duration,
    congested_until: Duration,
    hold_duration: Duration,
    overloaded_until: Duration,
    updated_at: Duration,
}

impl LoadTracker {
    /// Whether a gap may stem from this node's backlog or from an overload of the committee, and so from no
    /// failed path. A node that alone has a queue waits it out before a repair, and may subscribe after one.
    pub(super) fn is_overloaded(&self, now: Duration) -> bool {
        now < self.overloaded_until
    }

    pub(super) fn update_load(&mut self, backlog: &Backlog, View { now, peers, timing, .. }: View) {
        let count_loaded =
            || peers.topology.list_links().filter(|&it| peers[it].load != NodeLoad::Normal).count();
        if backlog.is_behind
            || (peers.is_congested() && 3 * count_loaded() > peers.topology.list_links().count())
        {
            self.overloaded_until = now + timing.max_live_lag;
        }
        if peers.is_congested() || backlog.is_behind {
            if now >= self.congested_until {
                let is_relapse = !self.hold_duration.is_zero()
                    && now < self.congested_until + CONGESTION_HOLD_DURATION;
                self.hold_duration =
                    if is_relapse { RELAPSE_HOLD_DURATION } else { CONGESTION_HOLD_DURATION };
            }
            self.congested_until = now + self.hold_duration;
        }
        // A pull takes up to three intervals per hop, so a larger part of the lag would add to itself.
        let (load, interval) = if backlog.is_behind {
            (NodeLoad::Behind, timing.lagging_ack_interval)
        } else if now < self.congested_until {
            let interval =
                (peers.input_delay() / 3).max(backlog.lag / 8) / peers.topology.hop_count;
            (NodeLoad::Congested, interval.max(timing.round.min(MAX_BASE_WRITE_INTERVAL)))
        } else {
            (NodeLoad::Normal, Duration::ZERO)
        };
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let factor = 0.5_f64.powf(elapsed.div_duration_f64(WRITE_INTERVAL_HALF_LIFE));
        self.write_interval =
            interval.max(self.write_interval.mul_f64(factor)).min(timing.lagging_ack_interval);
        self.load = load;
    }
}
