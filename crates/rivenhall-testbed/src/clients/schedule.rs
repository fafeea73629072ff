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
    /// `message_counts` has one entry per phase, or a single one for a load without phases.
    pub(super) fn new(load: &Load, message_counts: &[u64], rng: SmallRng) -> Self {
        let periods = load.iter_phases().map(|(start, phase)| start..start + phase.duration);
        let segments = (periods.chain([Range::default()]).zip(message_counts))
            .map(|(period, &message_count)| Segment { period, message_count });
        Self { segments: segments.collect(), rng }
    }

    /// Drops the messages that were due before `time`. The last one always remains,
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
