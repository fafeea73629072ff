//! Whether the links from other regions lose packets.
//!
//! A lost packet stalls its connection for a round trip, which shows as a jump of the queueing
//! delay. So do slow start and a pause of this node, but those do not recur second after second.

use std::time::Duration;

use super::Topology;
use crate::ids::NodeId;
use crate::replica::repair::STALL_TIMEOUT;

/// Of the last 16 seconds. At 0.1% loss and the reference load, most seconds have a stall.
const START_SECOND_COUNT: u32 = 4;
const CONTINUE_SECOND_COUNT: u32 = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct LossDetector {
    /// Both since the last check.
    has_remote_stall: bool,
    has_local_stall: bool,
    /// One bit for each second with a stall, and the lowest for `second`.
    history: u16,
    second: u64,
    is_lossy: bool,
}

impl LossDetector {
    pub(crate) fn is_lossy(&self) -> bool {
        self.is_lossy
    }

    /// A message from `peer` was delayed by `increase` more than the previous one.
    pub(super) fn handle_delay_increase(
        &mut self,
        peer: NodeId,
        increase: Duration,
        round_trip: Duration,
        topology: &Topology,
    ) {
        if increase >= STALL_TIMEOUT.max(round_trip * 3 / 4) {
            self.has_local_stall |= topology.is_local(peer);
            self.has_remote_stall |= !topology.is_local(peer);
        }
    }

    pub(super) fn advance(&mut self, now: Duration) {
        let elapsed_seconds = now.as_secs() - std::mem::replace(&mut self.second, now.as_secs());
        self.history = self.history.unbounded_shl(elapsed_seconds.try_into().unwrap_or(u32::MAX));
        self.history |= u16::from(self.has_remote_stall && !self.has_local_stall);
        (self.has_remote_stall, self.has_local_stall) = (false, false);
        let min_count = if self.is_lossy { CONTINUE_SECOND_COUNT } else { START_SECOND_COUNT };
        self.is_lossy = self.history.count_ones() >= min_count;
    }
}
