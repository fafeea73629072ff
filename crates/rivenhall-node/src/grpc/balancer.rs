//! Assigns the clients' connections to as few threads as can carry them.
//!
//! A busy thread handles several events per wake-up, so spreading a moderate load costs CPU time
//! (see `journal/decisions/client-scheduling.md`).

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

/// Covers several commits.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// So many light connections may move per sample, or one that transfers much.
const MAX_MOVES_PER_SAMPLE: usize = 128;

/// Above this share of its time, a thread passes a connection to one below [`LOW_UTILIZATION`].
const HIGH_UTILIZATION: f64 = 0.8;

/// Two threads that are below this together are merged.
const LOW_UTILIZATION: f64 = 0.6;

pub(super) struct Balancer {
    /// Each has one thread. Every connection starts on the first.
    runtimes: Vec<Handle>,
    sample: Mutex<Sample>,
}

struct Sample {
    taken_at: Instant,
    /// Per thread, since its start.
    busy_durations: Vec<Duration>,
    /// Per thread, since the previous sample.
    utilizations: Vec<f64>,
    remaining_move_count: usize,
}

impl Balancer {
    /// The current runtime becomes thread 0.
    pub(super) fn new(extra_runtimes: Vec<Handle>) -> Self {
        let runtimes = [vec![Handle::current()], extra_runtimes].concat();
        let busy_durations = list_busy_durations(&runtimes);
        let sample = Sample {
            taken_at: Instant::now(),
            busy_durations,
            utilizations: Vec::new(),
            remaining_move_count: 0,
        };
        Self { runtimes, sample: sample.into() }
    }

    pub(super) fn runtimes(&self) -> &[Handle] {
        &self.runtimes
    }

    /// Returns the thread on which a connection of `thread_index` continues.
    pub(super) fn select_thread(&self, thread_index: usize, is_light: bool) -> usize {
        let mut sample = self.sample.lock();
        let elapsed = sample.taken_at.elapsed();
        if elapsed >= SAMPLE_INTERVAL {
            let busy_durations = list_busy_durations(&self.runtimes);
            let pairs = busy_durations.iter().zip(&sample.busy_durations);
            *sample = Sample {
                taken_at: sample.taken_at + elapsed,
                utilizations: pairs
                    .map(|(&new, &old)| (new - old).div_duration_f64(elapsed))
                    .collect(),
                busy_durations,
                remaining_move_count: MAX_MOVES_PER_SAMPLE,
            };
        }
        if sample.remaining_move_count > 0
            && let Some(target_index) = find_better_thread(&sample.utilizations, thread_index)
        {
            sample.remaining_move_count =
                if is_light { sample.remaining_move_count - 1 } else { 0 };
            return target_index;
        }
        thread_index
    }
}

fn list_busy_durations(runtimes: &[Handle]) -> Vec<Duration> {
    runtimes.iter().map(|runtime| runtime.metrics().worker_total_busy_duration(0)).collect()
}

fn find_better_thread(utilizations: &[f64], thread_index: usize) -> Option<usize> {
    let own = utilizations[thread_index];
    if own < HIGH_UTILIZATION {
        return utilizations[..thread_index].iter().position(|other| other + own < LOW_UTILIZATION);
    }
    let candidates = (0..utilizations.len()).filter(|&index| utilizations[index] < LOW_UTILIZATION);
    candidates.min_by(|&left, &right| utilizations[left].total_cmp(&utilizations[right]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_leaves_only_a_saturated_thread_and_returns_when_it_fits() {
        for (utilizations, thread_index, expected) in [
            ([0.7, 0.0, 0.0], 0, None),
            ([0.9, 0.0, 0.0], 0, Some(1)),
            ([0.9, 0.5, 0.1], 0, Some(2)),
            ([0.9, 0.7, 0.7], 0, None),
            ([0.5, 0.2, 0.0], 1, None),
            ([0.3, 0.2, 0.0], 1, Some(0)),
            ([0.5, 0.2, 0.2], 2, Some(1)),
        ] {
            assert_eq!(
                find_better_thread(&utilizations, thread_index),
                expected,
                "{utilizations:?}"
            );
        }
    }
}
