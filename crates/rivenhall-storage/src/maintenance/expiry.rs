//! G1: which segments are older than the replay retention.
//!
//! The monotonic clock measures the age of what this process has written. The wall clock counts
//! only for segments from before its start, and only as far as an [`ExpiryClock`] confirms it.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{ExpiryClock, LogIndex, MaintenanceRequest};

use crate::catalog::Catalog;
use crate::summary::SegmentSummary;

pub(super) struct ReplayExpiry {
    retention: Duration,
    wall_clock: ExpiryClock,
    /// The time for the index file of a segment that is finished now, unless it is doubtful.
    pub(super) finished_unix_ms: Option<NonZeroU64>,
    /// The last record from before the start of this process.
    recovered_index: LogIndex,
    /// The records up to this index have expired by the monotonic clock.
    expired_index: LogIndex,
    /// The last records of later sealed segments, each with a monotonic time at which it existed.
    seal_times: VecDeque<(LogIndex, Duration)>,
}

impl ReplayExpiry {
    pub(super) fn new(retention: Duration, recovered_index: LogIndex) -> Self {
        Self {
            retention,
            wall_clock: ExpiryClock::new(retention),
            finished_unix_ms: None,
            recovered_index,
            expired_index: LogIndex(0),
            seal_times: VecDeque::new(),
        }
    }

    pub(super) fn advance_time(
        &mut self,
        request: &MaintenanceRequest,
        unix_ms: u64,
        catalog: &Catalog,
    ) {
        self.wall_clock.handle_reading(request.now, unix_ms);
        self.finished_unix_ms =
            NonZeroU64::new(unix_ms).filter(|_| self.wall_clock.is_valid_start(unix_ms));

        let known_index = self.seal_times.back().map_or(self.expired_index, |&(index, _)| index);
        let mut last_indexes = catalog.sealed.iter().map(|segment| segment.progress.last_index);
        if let Some(index) = last_indexes.rfind(|&index| index <= request.last_index)
            && index > known_index
        {
            self.seal_times.push_back((index, request.now));
        }
        while let Some(&(index, sealed_at)) = self.seal_times.front() {
            if request.now.saturating_sub(sealed_at) >= self.retention {
                self.expired_index = index;
            } else if index > catalog.retired.last_index {
                break;
            }
            self.seal_times.pop_front();
        }
    }

    /// Whether the first of the consecutive `segments` has expired.
    pub(super) fn is_first_expired(&self, segments: &[Arc<SegmentSummary>]) -> bool {
        let Some(first) = segments.first() else { return false };
        let is_expired_by_wall_clock = || {
            // A segment without a time is at least as old as any later one.
            (segments.iter().find_map(|segment| segment.finished_unix_ms))
                .is_some_and(|unix_ms| Some(unix_ms.get()) <= self.wall_clock.get_expiry_unix_ms())
        };
        first.progress.last_index <= self.expired_index
            || (first.progress.last_index <= self.recovered_index && is_expired_by_wall_clock())
    }
}
