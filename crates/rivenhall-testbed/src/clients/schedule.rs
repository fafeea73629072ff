//! The intended send times of one publisher, generated lazily so that a backlog takes no memory.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rand::{RngExt, rngs::SmallRng};

use crate::scenario::Load;

/// Yields ascending times. Within a phase they are a Poisson process conditioned on its count, so
/// arrivals are bursty and yet the number of messages is known in advance.
pub(super) struct Schedule {
    segments: VecDeque<Segment>,
    rng: SmallRng,
}

/// The rest of one phase.
struct Segment {
    period: Range<Duration>,
    message_count: u64,
}

impl Schedule {
    /// `share` is this publisher's part of the interval from 0 to 1. Rounding its ends, not its
    /// length, makes the counts of all publishers add up exactly.
    pub(super) fn new(load: &Load, share: &Range<f64>, rng: SmallRng) -> Self {
        let create_segment = |period, total_count: u64| {
            let scale = |fraction: f64| (fraction * total_count as f64).round() as u64;
            Segment { period, message_count: scale(share.end) - scale(share.start) }
        };
        let segments = match load.message_count {
            Some(count) => [create_segment(Duration::ZERO..Duration::ZERO, count)].into(),
            None => load
                .iter_phases()
                .map(|(start, phase)| {
                    create_segment(start..start + phase.duration, phase.count_messages())
                })
                .collect(),
        };
        Self { segments, rng }
    }

    /// Drops the messages that were due while the machine was down. The last one always remains,
    /// because it tells the subscribers that the publisher has finished.
    pub(super) fn skip_until(&mut self, time: Duration) {
        let count: u64 = self.segments.iter().map(|segment| segment.message_count).sum();
        self.take(count.saturating_sub(1) as usize).find(|&send_time| send_time >= time);
    }
}

impl Iterator for Schedule {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        while self.segments.front()?.message_count == 0 {
            self.segments.pop_front();
        }
        let Segment { period, message_count } = &mut self.segments[0];
        // The minimum of k uniform variables is distributed as 1 - U^(1/k).
        let fraction = 1.0 - self.rng.random::<f64>().powf(1.0 / *message_count as f64);
        period.start += period.end.saturating_sub(period.start).mul_f64(fraction);
        *message_count -= 1;
        Some(period.start)
    }
}
