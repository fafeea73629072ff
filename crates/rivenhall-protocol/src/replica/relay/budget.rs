//! Detects congestion from the batch bytes that this node requests and then discards.
//!
//! A batch that is queued behind a saturated link or CPU looks like one that is withheld, until it
//! arrives after its replacement. Requesting more would then lengthen the queue.

use std::time::Duration;

/// 8% of the reference load.
const WASTED_BYTES_PER_SECOND: u32 = 8 << 20;
/// Covers the overlap of two sources while one relay's feeds move at the reference load.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// Congestion ends at most this long after the last wasted byte.
const MAX_DEBT: Duration = Duration::from_secs(3);
/// Bounds the latency that liars can add by exhausting the budget.
const MAX_CONGESTION_DELAY: Duration = Duration::from_secs(1);

/// A token bucket that can be overdrawn.
#[derive(Clone, Debug, Default)]
pub(crate) struct WasteBudget {
    refilled_at: Duration,
}

impl WasteBudget {
    pub(crate) fn charge_bytes(&mut self, now: Duration, size_bytes: u64) {
        self.refilled_at =
            self.compute_refill_time(now, size_bytes).min(now + BURST_DURATION + MAX_DEBT);
    }

    /// Charges expected duplicates if they fit. Real ones show only after the queueing delay.
    pub(crate) fn reserve_bytes(&mut self, now: Duration, size_bytes: u64) -> bool {
        let has_room = self.compute_refill_time(now, size_bytes) <= now + BURST_DURATION;
        if has_room {
            self.charge_bytes(now, size_bytes);
        }
        has_room
    }

    fn compute_refill_time(&self, now: Duration, size_bytes: u64) -> Duration {
        self.refilled_at.max(now) + Duration::from_secs(size_bytes) / WASTED_BYTES_PER_SECOND
    }

    /// What the overdraft adds to the stall timeout.
    pub(crate) fn get_congestion_delay(&self, now: Duration) -> Duration {
        self.refilled_at.saturating_sub(now + BURST_DURATION).min(MAX_CONGESTION_DELAY)
    }
}
