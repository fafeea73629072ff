//! Limits the time for which one client's subject filters occupy the threads that serve all clients.

use parking_lot::Mutex;
use tokio::time::{Duration, Instant, sleep_until};

/// A client's filters get this fraction of one thread.
const THREAD_SHARE_DIVISOR: u32 = 2;

/// Unused time is kept for this long, so that the responses to one commit need not wait.
const MAX_BURST: Duration = Duration::from_millis(50);

/// A token bucket of time, which is charged after the work.
pub(super) struct FilterBudget {
    available_at: Mutex<Instant>,
    /// Waiters resume one at a time, so that each sees the charges of the earlier ones.
    queue: tokio::sync::Mutex<()>,
}

impl FilterBudget {
    pub(super) fn new() -> Self {
        Self { available_at: Instant::now().into(), queue: tokio::sync::Mutex::default() }
    }

    pub(super) async fn wait_until_available(&self) {
        let _turn = self.queue.lock().await;
        let available_at = *self.available_at.lock();
        if available_at > Instant::now() + MAX_BURST {
            sleep_until(available_at - MAX_BURST).await;
        }
    }

    /// Charges the time from `started_at` until now.
    pub(super) fn charge_time(&self, started_at: Instant) {
        let mut available_at = self.available_at.lock();
        *available_at = started_at.max(*available_at) + started_at.elapsed() * THREAD_SHARE_DIVISOR;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn burst_runs_at_once_and_sustained_work_gets_half_of_the_time() {
        let (budget, start) = (FilterBudget::new(), Instant::now());
        for (turn_count, expected_ms) in [(5, 50..=50), (95, 1900..=2000)] {
            for _ in 0..turn_count {
                budget.wait_until_available().await;
                let started_at = Instant::now();
                tokio::time::advance(Duration::from_millis(10)).await;
                budget.charge_time(started_at);
            }
            assert!(expected_ms.contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
        }
    }
}
