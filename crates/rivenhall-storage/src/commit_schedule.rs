//! When a driver starts the next commit.
//!
//! Waiting for the running commit would cost half a sync at each step of a message. On a fast disk
//! that is less than another thread and sync cost, so only slow commits overlap
//! (`journal/serial-syncs.md`).

use std::collections::VecDeque;
use std::time::Duration;

use rivenhall_protocol::LogIndex;

/// Most commits on a local SSD have ended by then.
const MIN_OVERLAP_DELAY: Duration = Duration::from_millis(2);
/// On a slower disk, commits start this many times per sync.
const COMMITS_PER_SYNC: u32 = 12;
/// Each takes up to two threads.
const MAX_RUNNING_COUNT: usize = 16;

/// Times are durations since any fixed instant.
#[derive(Default)]
pub struct CommitSchedule {
    /// The last index and the start of each running commit.
    running: VecDeque<(LogIndex, Duration)>,
    started_at: Duration,
    last_latency: Duration,
}

impl CommitSchedule {
    /// `interval` is the replica's least time between commits. `None` until a commit has ended.
    pub fn get_next_start(&self, interval: Duration) -> Option<Duration> {
        let overlap_delay = match self.running.len() {
            0 => Duration::ZERO,
            MAX_RUNNING_COUNT.. => return None,
            _ => MIN_OVERLAP_DELAY.max(self.last_latency / COMMITS_PER_SYNC),
        };
        Some(self.started_at + interval.max(overlap_delay))
    }

    pub fn handle_start(&mut self, now: Duration, last_index: LogIndex) {
        self.running.push_back((last_index, now));
        self.started_at = now;
    }

    pub fn handle_durable(&mut self, now: Duration, durable_index: LogIndex) {
        while let Some((_, started_at)) = self.running.pop_front_if(|it| it.0 <= durable_index) {
            self.last_latency = now - started_at;
        }
    }

    pub fn is_committing(&self) -> bool {
        !self.running.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_overlap_only_after_a_delay_and_up_to_a_limit() {
        let (mut schedule, to_duration) = (CommitSchedule::default(), Duration::from_millis);
        let get_start_ms = |schedule: &CommitSchedule, interval_ms| {
            schedule.get_next_start(to_duration(interval_ms)).map(|it| it.as_millis())
        };
        schedule.handle_start(to_duration(100), LogIndex(1));
        assert_eq!([0, 15].map(|it| get_start_ms(&schedule, it)), [Some(102), Some(115)]);
        schedule.handle_durable(to_duration(220), LogIndex(1));
        assert_eq!(get_start_ms(&schedule, 0), Some(100));
        schedule.handle_start(to_duration(300), LogIndex(2));
        assert_eq!(get_start_ms(&schedule, 0), Some(310));
        (3..18).for_each(|index| schedule.handle_start(to_duration(400), LogIndex(index)));
        assert_eq!(get_start_ms(&schedule, 0), None);
    }
}
