//! How much one step may compact. All nodes reach disk pressure together, so a segment that each
//! compacted at once would take CPU time and disk bandwidth from the whole committee at one moment.
//!
//! The allowance grows with the missing free space. The rate therefore settles at that of
//! the log, without a measurement of either.

use rivenhall_protocol::DiskUsage;

/// Of a small deficit. At 20 steps a second and 6 GiB, 70 MB keep up with 100 MB/s.
const DEFICIT_DIVISOR: u64 = 16;
/// A segment is finished in this many steps even if the log has stopped growing.
const MAX_STEPS_PER_SEGMENT: u64 = 16;

#[derive(Default)]
pub(super) struct Pace {
    allowance_bytes: u64,
    is_waiting: bool,
}

impl Pace {
    /// For a step that starts with `disk`.
    pub(super) fn new(disk: DiskUsage, segment_bytes: u64) -> Self {
        let deficit_bytes = disk.get_deficit_bytes();
        // The divisor falls linearly to zero, which is full speed, as maintenance becomes urgent.
        let interval_bytes = (disk.get_urgent_deficit_bytes() / DEFICIT_DIVISOR).max(1);
        let divisor = DEFICIT_DIVISOR.saturating_sub(deficit_bytes / interval_bytes);
        let allowance_bytes = (deficit_bytes.checked_div(divisor).unwrap_or(u64::MAX))
            .max(segment_bytes.div_ceil(MAX_STEPS_PER_SEGMENT));
        Self { allowance_bytes, is_waiting: false }
    }

    /// Returns whether the step may encode another range.
    pub(super) fn request_range(&mut self) -> bool {
        self.is_waiting = self.allowance_bytes == 0;
        !self.is_waiting
    }

    pub(super) fn count_range(&mut self, size_bytes: usize) {
        self.allowance_bytes = self.allowance_bytes.saturating_sub(size_bytes as u64);
    }

    /// Whether compaction waits for the next regular step.
    pub(super) fn is_waiting(&self) -> bool {
        self.is_waiting
    }
}
