//! Derives the expiry time of unnamed producers (D1) from a wall clock that may jump.

use std::time::Duration;

/// Far above any retry timeout and any plausible error of a client's clock.
const UNNAMED_PRODUCER_LIFETIME: Duration = Duration::from_hours(24);
/// The expiry time never decreases, so one reading that is a year ahead would refuse every unnamed
/// producer for a year. A reading counts only as far as another, this much later, confirms it.
const CONFIRMATION_DELAY: Duration = Duration::from_hours(1);

#[derive(Clone, Debug, Default)]
pub(super) struct ExpiryClock {
    /// The monotonic time and the Unix time of the reading that awaits confirmation.
    unconfirmed: Option<(Duration, u64)>,
}

impl ExpiryClock {
    /// Returns an expiry time if this reading confirms an earlier one.
    pub(super) fn handle_reading(&mut self, now: Duration, unix_ms: u64) -> Option<u64> {
        let (read_at, earlier_unix_ms) = *self.unconfirmed.get_or_insert((now, unix_ms));
        if now < read_at + CONFIRMATION_DELAY {
            return None;
        }
        self.unconfirmed = Some((now, unix_ms));
        earlier_unix_ms.min(unix_ms).checked_sub(UNNAMED_PRODUCER_LIFETIME.as_millis() as u64)
    }
}
