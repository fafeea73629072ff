//! How long publishing can continue while somebody holds data.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rivenhall_protocol::{RetentionStatus, ShareUsage};

/// One minute, which evens out bursts.
const MAX_SAMPLE_COUNT: usize = 61;
/// A rise of the rate shows after this many seconds.
const RECENT_INTERVAL_COUNT: usize = 5;

#[derive(Default)]
pub(super) struct Forecast {
    /// Those since the holding began, oldest first. Earlier ones would understate the rate. Their
    /// times omit the pauses of the traffic, so that a pause changes no estimate.
    samples: VecDeque<(Duration, RetentionStatus)>,
    sampled_at: Option<Instant>,
}

impl Forecast {
    pub(super) fn append_sample(&mut self, now: Instant, status: RetentionStatus) {
        let interval = now - self.sampled_at.replace(now).unwrap_or(now);
        if status.holders.is_empty() {
            self.samples.clear();
        }
        match self.samples.back_mut() {
            Some((_, last)) if last.held_bytes == status.held_bytes => *last = status,
            last => {
                let time = last.map_or(Duration::ZERO, |(time, _)| *time + interval);
                self.samples.push_back((time, status));
            }
        }
        if self.samples.len() > MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
    }

    /// The time until the next firm reaches its share, or the node is full, at the rate of the last
    /// minute or of the last seconds, whichever is higher. `None` unless the held data has grown.
    pub(super) fn estimate_remaining_time(&self) -> Option<Duration> {
        let ((first_time, first), (new_time, new)) = (self.samples.front()?, self.samples.back()?);
        let recent_index = self.samples.len().saturating_sub(RECENT_INTERVAL_COUNT + 1);
        // Growth below an earlier peak is no trend: a holder may release in steps.
        let (_, peak) = self.samples.range(..=recent_index).max_by_key(|(_, it)| it.held_bytes)?;
        let estimate = |(old_time, old): (Duration, _)| {
            let seconds =
                (*new_time - old_time).as_secs_f64() * count_remaining_intervals(old, new)?;
            Duration::try_from_secs_f64(seconds).ok()
        };
        [(*first_time, first), (self.samples[recent_index].0, peak)]
            .into_iter()
            .filter_map(estimate)
            .min()
    }
}

/// How often the growth from `old` to `new` can repeat until a publish is refused.
fn count_remaining_intervals(old: &RetentionStatus, new: &RetentionStatus) -> Option<f64> {
    let growth_bytes = new.held_bytes.checked_sub(old.held_bytes).filter(|&it| it > 0)? as f64;
    let count_firm_intervals = |(firm, &held_bytes): (&String, &u64)| {
        let old_bytes = old.shares.held_bytes.get(firm).copied().unwrap_or(0);
        let own_growth_bytes = held_bytes.checked_sub(old_bytes).filter(|&it| it > 0)? as f64;
        let gap_bytes = new.shares.share_bytes.checked_sub(held_bytes)? as f64;
        // G6: a share stays at its maximum until this threshold has fallen to it.
        let threshold_gap_bytes = new.share_threshold_bytes.saturating_sub(held_bytes) as f64;
        let closing_bytes = own_growth_bytes + ShareUsage::FREE_SPACE_RATIO as f64 * growth_bytes;
        Some((gap_bytes / own_growth_bytes).min(threshold_gap_bytes / closing_bytes))
    };
    let counts = new.shares.held_bytes.iter().filter_map(count_firm_intervals);
    Some(counts.fold(new.remaining_bytes as f64 / growth_bytes, f64::min))
}

#[cfg(test)]
mod tests {
    use rivenhall_protocol::Holder;

    use super::*;

    /// Two firms share 10,000 bytes, of which idle firms' reserves take 2,000.
    fn create_status([first_bytes, second_bytes]: [u64; 2]) -> RetentionStatus {
        let held_bytes = first_bytes + second_bytes;
        let by_firm = [("a".to_owned(), first_bytes), ("b".to_owned(), second_bytes)];
        let share_threshold_bytes = ShareUsage::FREE_SPACE_RATIO * (8000 - held_bytes);
        RetentionStatus {
            holders: Vec::from_iter((held_bytes > 0).then_some(Holder::Archive)),
            held_bytes,
            remaining_bytes: 10_000 - held_bytes,
            shares: ShareUsage {
                held_bytes: by_firm.into(),
                share_bytes: share_threshold_bytes.min(5500),
            },
            share_threshold_bytes,
            ..RetentionStatus::default()
        }
    }

    /// Takes what each firm holds in each second.
    fn estimate_remaining_s(samples: impl IntoIterator<Item = [u64; 2]>) -> Option<u64> {
        let (mut forecast, start) = (Forecast::default(), Instant::now());
        for (held_bytes, second) in samples.into_iter().zip(0..) {
            forecast.append_sample(start + Duration::from_secs(second), create_status(held_bytes));
        }
        forecast.estimate_remaining_time().map(|time| time.as_secs())
    }

    #[test]
    fn estimate_follows_the_next_firm_to_stop_from_the_start_of_the_holding() {
        assert_eq!(estimate_remaining_s([[0, 0], [0, 0], [0, 0], [100, 0]]), Some(54));
        assert_eq!(estimate_remaining_s([[5400, 0], [5400, 100]]), Some(22));
        assert_eq!(estimate_remaining_s([[10, 0], [10, 0]]), None);
        assert_eq!(estimate_remaining_s([[20, 0], [10, 0]]), None);
    }

    #[test]
    fn estimate_foresees_the_fall_of_the_shares() {
        let has_stopped =
            |&held_bytes: &u64| create_status([held_bytes; 2]).shares.is_exceeded("a");
        let expected = (3501..).take_while(|it| !has_stopped(it)).count() as u64;
        assert_eq!(estimate_remaining_s([[3499; 2], [3500; 2]]), Some(expected));
    }

    #[test]
    fn pause_of_the_traffic_changes_no_estimate() {
        let paused = [[0, 0], [100, 0]].into_iter().chain([[100, 0]; 120]);
        assert_eq!(estimate_remaining_s(paused.clone()), Some(54));
        assert_eq!(estimate_remaining_s(paused.chain([[200, 0]])), Some(53));
    }

    #[test]
    fn estimate_follows_a_rise_of_the_rate_within_seconds() {
        let sizes = (0..=100).chain((200..=600).step_by(100));
        assert_eq!(estimate_remaining_s(sizes.map(|it| [it, 0])), Some(49));
    }

    #[test]
    fn holder_that_keeps_up_in_steps_has_no_estimate() {
        let sizes = (1..=10).cycle().take(100).map(|it| [100 * it, 0]);
        assert_eq!(estimate_remaining_s(sizes), None);
    }
}
