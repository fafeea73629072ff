//! Derives the expiry time of unnamed producers (D1) from a wall clock that may jump.

use std::time::Duration;

/// The expiry time never decreases, so one reading that is far ahead would end every unnamed
/// producer. A reading counts only as far as another, this fraction of the lifetime later, agrees.
const READINGS_PER_LIFETIME: u32 = 10;

#[derive(Clone, Debug)]
pub(crate) struct ExpiryClock {
    lifetime: Duration,
    /// The monotonic time and the Unix time of the reading that awaits confirmation.
    unconfirmed: Option<(Duration, u64)>,
}

impl ExpiryClock {
    pub(crate) fn new(lifetime: Duration) -> Self {
        Self { lifetime, unconfirmed: None }
    }

    /// Returns an expiry time if this reading confirms an earlier one.
    pub(crate) fn handle_reading(&mut self, now: Duration, unix_ms: u64) -> Option<u64> {
        let (read_at, earlier_unix_ms) = *self.unconfirmed.get_or_insert((now, unix_ms));
        if now < read_at + self.lifetime / READINGS_PER_LIFETIME {
            return None;
        }
        self.unconfirmed = Some((now, unix_ms));
        earlier_unix_ms.min(unix_ms).checked_sub(self.lifetime.as_millis() as u64)
    }
}
