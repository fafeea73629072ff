//! Whether the links from other regions lose packets.
//!
//! A lost packet stalls its connection for a round trip, which shows as a jump of the queueing
//! delay. So do slow start and a pause of this node, but those do not recur second after second.

use std::time::Duration;

use super::MIN_STALL_TIMEOUT;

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

    /// A message was delayed by `increase` more than the previous one on its connection.
    pub(super) fn handle_delay_increase(
        &mut self,
        increase: Duration,
        round_trip: Duration,
        is_local: bool,
    ) {
        if increase >= MIN_STALL_TIMEOUT.max(round_trip * 3 / 4) {
            self.has_local_stall |= is_local;
            self.has_remote_stall |= !is_local;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// One character per second: a stall from another region, a pause of all connections, or none.
    fn list_verdicts(seconds: &str) -> String {
        let (mut detector, round_trip) = (LossDetector::default(), Duration::from_millis(200));
        let run_second = |(second, event)| {
            detector.handle_delay_increase(round_trip * u32::from(event != '.'), round_trip, false);
            detector.handle_delay_increase(round_trip * u32::from(event == 'p'), round_trip, true);
            detector.advance(Duration::from_secs(second));
            if detector.is_lossy() { 'L' } else { '.' }
        };
        (0..).zip(seconds.chars()).map(run_second).collect()
    }

    #[test]
    fn only_recurring_stalls_from_other_regions_count_as_loss() {
        assert_eq!(list_verdicts("sss..pppppp"), "...........");
        assert_eq!(list_verdicts("s.ss.s................"), ".....LLLLLLLLLLLLLL...");
    }
}
