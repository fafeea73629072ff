//! When a driver starts the next commit.
//!
//! One commit runs at a time, so a backlog makes commits larger and cheaper per message. That costs half
//! a sync at each step of a message, and a second sync after an own batch. Overlapping commits with tail
//! copies avoid both, for up to three times the bytes and many times the syncs. So they are used only
//! on a device that is slow without being busy (`journal/decisions/serial-syncs.md`).
//!
//! That is while syncs take at least 4 ms, mostly the same time, and move under 50 MB/s. Up to 8
//! commits then overlap, and each copies up to 1 MiB of unsynced records.

use std::collections::VecDeque;
use std::time::Duration;

use rivenhall_protocol::LogIndex;

/// Below this, overlapping gains a message less than 10 ms.
const MIN_SLOW_SYNC_TIME: Duration = Duration::from_millis(4);
/// A sync that moves more is slow through its size, and copies would cost too much CPU time.
const MAX_BYTES_PER_SECOND: f64 = 50e6;
/// A third of a second with syncs of 20 ms.
const SYNC_SAMPLE_COUNT: usize = 16;
/// Overlapping commits start this many times per sync. Twice as many gain 4% at twice the cost.
const COMMITS_PER_SYNC: u32 = 6;
/// Each takes up to two threads.
const MAX_RUNNING_COUNT: usize = 8;
/// B11: a commit that takes longer no longer delays subscribers. Most on a local SSD have ended by then.
const STALL_TIMEOUT: Duration = Duration::from_millis(5);

/// The durations of the segment's last syncs, or `None` for those that were large.
#[derive(Default)]
pub struct SyncTimes(VecDeque<Option<Duration>>);

impl SyncTimes {
    pub fn record_sync(&mut self, duration: Duration, size_bytes: u64) {
        let is_small = size_bytes as f64 <= MAX_BYTES_PER_SECOND * duration.as_secs_f64();
        self.0.truncate(SYNC_SAMPLE_COUNT - 1);
        self.0.push_front(is_small.then_some(duration));
    }

    /// The time between overlapping commits, or `None` if they should not overlap. A fixed latency is
    /// about the same for most syncs. A wait for the device or for a core is not, and more syncs would
    /// prolong it.
    pub fn get_overlap_interval(&self) -> Option<Duration> {
        let min_time = *self.0.iter().flatten().min().filter(|&&it| it >= MIN_SLOW_SYNC_TIME)?;
        let similar_count = self.0.iter().flatten().filter(|&&it| it <= min_time * 5 / 4).count();
        (similar_count >= SYNC_SAMPLE_COUNT / 2).then(|| min_time / COMMITS_PER_SYNC)
    }
}

/// Times are durations since any fixed instant.
#[derive(Default)]
pub struct CommitSchedule {
    /// The last result of [`SyncTimes::get_overlap_interval`].
    pub overlap_interval: Option<Duration>,
    /// The last index and the start of each running commit.
    running: VecDeque<(LogIndex, Duration)>,
    started_at: Duration,
}

impl CommitSchedule {
    /// `interval` is the replica's least time between commits. `None` until a commit has ended.
    pub fn get_next_start(&self, interval: Duration) -> Option<Duration> {
        let overlap_interval = match self.running.len() {
            0 => Duration::ZERO,
            MAX_RUNNING_COUNT.. => return None,
            _ => self.overlap_interval?,
        };
        Some(self.started_at + interval.max(overlap_interval))
    }

    /// B11: from this time on, the driver passes the replica's reported records to the readers.
    pub fn get_stall_time(&self) -> Option<Duration> {
        self.running.front().map(|&(_, started_at)| started_at + STALL_TIMEOUT)
    }

    pub fn handle_start(&mut self, now: Duration, last_index: LogIndex) {
        self.running.push_back((last_index, now));
        self.started_at = now;
    }

    pub fn handle_durable(&mut self, durable_index: LogIndex) {
        self.running.retain(|&(last_index, _)| last_index > durable_index);
    }

    pub fn is_committing(&self) -> bool {
        !self.running.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_overlap_only_at_their_interval_and_up_to_a_limit() {
        let (mut schedule, to_duration) = (CommitSchedule::default(), Duration::from_millis);
        let get_start_ms = |schedule: &CommitSchedule, interval_ms| {
            schedule.get_next_start(to_duration(interval_ms)).map(|it| it.as_millis())
        };
        schedule.handle_start(to_duration(100), LogIndex(1));
        assert_eq!(get_start_ms(&schedule, 0), None);
        schedule.overlap_interval = Some(to_duration(2));
        assert_eq!([0, 15].map(|it| get_start_ms(&schedule, it)), [Some(102), Some(115)]);
        schedule.handle_durable(LogIndex(1));
        assert_eq!(get_start_ms(&schedule, 0), Some(100));
        (2..10).for_each(|index| schedule.handle_start(to_duration(400), LogIndex(index)));
        assert_eq!(get_start_ms(&schedule, 0), None);
    }

    #[test]
    fn commits_overlap_only_while_syncs_are_slow_small_and_uniform() {
        let mut times = SyncTimes::default();
        let mut get_interval_ms = |cycle_ms: &[u64], size_bytes| {
            let durations = cycle_ms.iter().cycle().map(|&it| Duration::from_millis(it));
            durations.take(SYNC_SAMPLE_COUNT).for_each(|it| times.record_sync(it, size_bytes));
            times.get_overlap_interval().map(|it| it.as_millis())
        };
        assert_eq!(get_interval_ms(&[3], 0), None);
        assert_eq!(get_interval_ms(&[24, 25, 29, 90], 0), Some(4));
        assert_eq!(get_interval_ms(&[24, 35, 50, 90], 0), None);
        assert_eq!(get_interval_ms(&[60], 2 << 20), Some(10));
        assert_eq!(get_interval_ms(&[6], 1 << 20), None);
    }
}
