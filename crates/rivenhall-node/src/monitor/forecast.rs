//! How long publishing can continue while somebody holds data.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rivenhall_protocol::RetentionStatus;

/// One minute, which evens out bursts.
const MAX_SAMPLE_COUNT: usize = 61;

/// The samples since the holding began, oldest first. Earlier ones would understate the rate.
#[derive(Default)]
pub(super) struct Forecast(VecDeque<(Instant, RetentionStatus)>);

impl Forecast {
    pub(super) fn append_sample(&mut self, time: Instant, status: RetentionStatus) {
        if status.holders.is_empty() {
            self.0.clear();
        } else if self.0.len() == MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((time, status));
    }

    /// The time until the next firm reaches its share, or the node is full. `None` unless the held
    /// data grows.
    pub(super) fn estimate_remaining_time(&self) -> Option<Duration> {
        let ((old_time, old), (new_time, new)) = (self.0.front()?, self.0.back()?);
        let growth_bytes = new.held_bytes.checked_sub(old.held_bytes).filter(|&it| it > 0)?;
        // A firm approaches its share by its own growth, and the share falls by everybody's.
        let firms = old.shares.held_bytes.values().zip(new.shares.held_bytes.values());
        let interval_counts = firms.filter_map(|(&old_bytes, &new_bytes)| {
            let gap_bytes = new.shares.share_bytes.checked_sub(new_bytes)?;
            Some(gap_bytes as f64 / (growth_bytes + new_bytes.saturating_sub(old_bytes)) as f64)
        });
        let interval_count =
            interval_counts.fold(new.remaining_bytes as f64 / growth_bytes as f64, f64::min);
        Duration::try_from_secs_f64((*new_time - *old_time).as_secs_f64() * interval_count).ok()
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_protocol::{Holder, ShareUsage};

    use super::*;

    /// Takes what two firms hold of 1,000 bytes in each second.
    fn estimate_remaining_s(samples: &[[u64; 2]]) -> Option<u64> {
        let (mut forecast, start) = (Forecast::default(), Instant::now());
        for (&[first_bytes, second_bytes], second) in samples.iter().zip(0..) {
            let held_bytes = first_bytes + second_bytes;
            let by_firm = [("a".to_owned(), first_bytes), ("b".to_owned(), second_bytes)];
            let status = RetentionStatus {
                holders: Vec::from_iter((held_bytes > 0).then_some(Holder::Archive)),
                held_bytes,
                remaining_bytes: 1000 - held_bytes,
                shares: ShareUsage { held_bytes: by_firm.into(), share_bytes: 1000 - held_bytes },
                ..RetentionStatus::default()
            };
            forecast.append_sample(start + Duration::from_secs(second), status);
        }
        forecast.estimate_remaining_time().map(|time| time.as_secs())
    }

    #[test]
    fn estimate_follows_the_next_firm_to_stop_from_the_start_of_the_holding() {
        assert_eq!(estimate_remaining_s(&[[0, 0], [0, 0], [0, 0], [10, 0]]), Some(49));
        assert_eq!(estimate_remaining_s(&[[600, 0], [600, 10]]), Some(19));
        assert_eq!(estimate_remaining_s(&[[10, 0], [10, 0]]), None);
        assert_eq!(estimate_remaining_s(&[[20, 0], [10, 0]]), None);
    }
}
