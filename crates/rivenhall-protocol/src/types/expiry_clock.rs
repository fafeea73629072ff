//! Decides what has outlived a lifetime, from a wall clock that may step in either direction.
//! Unnamed producers (D1) and the replay history (G1) expire by it.

use std::time::Duration;

/// An expiry cannot be undone, so a time counts only once every reading of a whole period has
/// reached it. The period is this fraction of the lifetime.
const PERIODS_PER_LIFETIME: u32 = 10;

#[derive(Clone, Debug)]
pub struct ExpiryClock {
    lifetime: Duration,
    /// The last complete period.
    previous: Option<Period>,
    current: Option<Period>,
}

#[derive(Clone, Copy, Debug)]
struct Period {
    /// The monotonic time of the first reading.
    started_at: Duration,
    min_unix_ms: u64,
    max_unix_ms: u64,
}

impl ExpiryClock {
    pub fn new(lifetime: Duration) -> Self {
        Self { lifetime, previous: None, current: None }
    }

    /// `now` is the monotonic time. Returns whether the reading completes a period, which is the
    /// only event that raises the expiry time.
    pub fn handle_reading(&mut self, now: Duration, unix_ms: u64) -> bool {
        let next = Period { started_at: now, min_unix_ms: unix_ms, max_unix_ms: unix_ms };
        let current = self.current.get_or_insert(next);
        current.min_unix_ms = current.min_unix_ms.min(unix_ms);
        current.max_unix_ms = current.max_unix_ms.max(unix_ms);
        let is_complete =
            now.saturating_sub(current.started_at) >= self.lifetime / PERIODS_PER_LIFETIME;
        if is_complete {
            self.previous = self.current.replace(next);
        }
        is_complete
    }

    /// The confirmed time minus the lifetime. `None` during the first period.
    pub fn get_expiry_unix_ms(&self) -> Option<u64> {
        let confirmed_unix_ms = self.previous?.min_unix_ms.min(self.current?.min_unix_ms);
        confirmed_unix_ms.checked_sub(self.lifetime.as_millis().try_into().ok()?)
    }

    /// Whether a lifetime may start at the reading `unix_ms`. One that is unconfirmed or behind a
    /// recent reading would end it early.
    pub fn is_valid_start(&self, unix_ms: u64) -> bool {
        [self.previous, self.current]
            .iter()
            .all(|period| period.is_some_and(|it| it.max_unix_ms <= unix_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_at_both_ends_of_a_period_do_not_confirm_each_other() {
        let mut clock = ExpiryClock::new(Duration::from_secs(100));
        for (now_s, unix_s) in [(0, 900_000), (5, 1005), (10, 900_010)] {
            clock.handle_reading(Duration::from_secs(now_s), unix_s * 1000);
        }
        assert_eq!(clock.get_expiry_unix_ms(), Some(905_000));
    }
}
