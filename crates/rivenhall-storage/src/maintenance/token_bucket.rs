//! How fast compaction may run. All nodes reach disk pressure together, so a segment that each
//! compacted at once would take CPU time and disk bandwidth from the whole committee at one moment.
//!
//! The rate grows with the missing free space. It therefore settles at the rate of the log, without
//! a measurement of either.

use std::time::Duration;

use rivenhall_protocol::DiskUsage;

/// The time between steps under disk pressure.
const INTERVAL: Duration = Duration::from_millis(50);
/// The part of a small deficit that an interval compacts. It falls linearly to zero, which is full
/// speed, as maintenance becomes urgent.
const DEFICIT_DIVISOR: u64 = 16;
/// A segment is finished in this many intervals even if the log has stopped growing.
const MAX_INTERVALS_PER_SEGMENT: u64 = 16;
/// A late step makes up for this many intervals.
const MAX_CREDIT_INTERVALS: f64 = 3.0;

/// Limits the rate of compaction, in bytes.
#[derive(Default)]
pub(super) struct TokenBucket {
    credit_bytes: f64,
    updated_at: Duration,
    is_urgent: bool,
    is_waiting: bool,
}

impl TokenBucket {
    pub(super) fn start_step(&mut self, now: Duration, disk: DiskUsage, segment_bytes: u64) {
        let deficit_bytes = disk.get_deficit_bytes();
        let unit_bytes = (disk.get_urgent_deficit_bytes() / DEFICIT_DIVISOR).max(1);
        let divisor = DEFICIT_DIVISOR.saturating_sub(deficit_bytes / unit_bytes).max(1);
        let interval_bytes =
            (deficit_bytes / divisor).max(segment_bytes / MAX_INTERVALS_PER_SEGMENT) as f64;
        let interval_count = now.saturating_sub(self.updated_at).div_duration_f64(INTERVAL);
        // A range may be far larger than the credit, and delays the next by one interval at most.
        self.credit_bytes = (self.credit_bytes.max(-interval_bytes)
            + interval_count * interval_bytes)
            .min(MAX_CREDIT_INTERVALS * interval_bytes);
        (self.updated_at, self.is_urgent, self.is_waiting) =
            (now, disk.is_maintenance_urgent(), false);
    }

    /// Returns whether the step may encode another range.
    pub(super) fn request_range(&mut self) -> bool {
        self.is_waiting = !self.is_urgent && self.credit_bytes < 0.0;
        !self.is_waiting
    }

    pub(super) fn count_range(&mut self, size_bytes: usize) {
        self.credit_bytes -= size_bytes as f64;
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Whether compaction waits for the next regular step.
    pub(super) fn is_waiting(&self) -> bool {
        self.is_waiting
    }
}
