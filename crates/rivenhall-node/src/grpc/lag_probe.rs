//! C2: how far a subscription is behind the node's deliveries.

use std::time::Duration;

use rivenhall_protocol::Cursor;
use tokio::time::Instant;

/// A subscription counts once it has been this close, so that a replay slows no publisher.
const JOIN_LAG: Duration = Duration::from_millis(100);
/// It stops counting at this lag: the application has stalled, or throttling does not help it.
const LEAVE_LAG: Duration = Duration::from_secs(3);

/// Repeatedly measures how long the subscription takes to reach what is delivered.
#[derive(Default)]
pub(super) struct LagProbe {
    target: Option<(Instant, Cursor)>,
    last_lag: Duration,
    is_live: bool,
}

impl LagProbe {
    /// Precedes a read.
    pub(super) fn start(&mut self, now: Instant, delivered: Cursor) {
        self.target.get_or_insert((now, delivered));
    }

    /// The subscription has nothing to read, although a filter may keep its cursor behind.
    pub(super) fn handle_idle(&mut self) {
        *self = Self { is_live: true, ..Self::default() };
    }

    /// Follows a read up to `cursor`. Returns zero unless the subscription counts.
    pub(super) fn measure_lag(&mut self, now: Instant, cursor: &Cursor) -> Duration {
        let elapsed = self.target.as_ref().map_or(Duration::ZERO, |&(time, _)| now - time);
        if self.target.take_if(|(_, target)| cursor.includes(target)).is_some() {
            self.last_lag = elapsed;
            self.is_live |= elapsed < JOIN_LAG;
        }
        self.is_live &= elapsed < LEAVE_LAG;
        self.last_lag.max(elapsed) * u32::from(self.is_live)
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_protocol::{MessageId, NodeId, Sequence};

    use super::*;

    #[test]
    fn only_a_live_subscription_has_a_lag() {
        let (mut probe, mut now) = (LagProbe::default(), Instant::now());
        let create_cursor =
            |it| Cursor::from_iter([MessageId { sender: NodeId(0), sequence: Sequence(it) }]);
        let mut measure_lag_ms = |(delivered, duration_ms, reached)| {
            probe.start(now, create_cursor(delivered));
            now += Duration::from_millis(duration_ms);
            probe.measure_lag(now, &create_cursor(reached)).as_millis()
        };
        let replay = [(9, 50, 5), (9, 500, 9)];
        assert_eq!(replay.map(&mut measure_lag_ms), [0, 0]);
        let live = [(10, 5, 10), (12, 200, 11), (14, 200, 12), (14, 10, 13), (14, 10, 14)];
        assert_eq!(live.map(&mut measure_lag_ms), [5, 200, 400, 400, 20]);
        let stalled = [(15, 3000, 15), (20, 500, 20)];
        assert_eq!(stalled.map(&mut measure_lag_ms), [0, 0]);
    }
}
