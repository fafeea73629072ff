//! Limits the time for which one client's subject filters occupy the threads that serve all clients.

use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Duration, Instant, sleep_until};

/// A client's filters get this fraction of one thread.
const THREAD_SHARE_DIVISOR: u32 = 2;

/// Unused time is kept for this long, so that the responses to one commit need not wait.
const MAX_BURST: Duration = Duration::from_millis(50);

/// A token bucket of time, which is charged after the work.
pub(super) struct FilterBudget {
    available_at: Mutex<Instant>,
}

/// Only one of a client's calls has a turn, so each sees the charges of the earlier ones.
pub(super) struct FilterTurn<'a> {
    available_at: MutexGuard<'a, Instant>,
    started_at: Instant,
}

impl FilterBudget {
    pub(super) fn new() -> Self {
        Self { available_at: Instant::now().into() }
    }

    /// The wait can take seconds, so the caller must hold nothing that unfiltered calls need.
    pub(super) async fn acquire_turn(&self) -> FilterTurn<'_> {
        let available_at = self.available_at.lock().await;
        if *available_at > Instant::now() + MAX_BURST {
            sleep_until(*available_at - MAX_BURST).await;
        }
        FilterTurn { available_at, started_at: Instant::now() }
    }
}

impl FilterTurn<'_> {
    /// Charges the time since the start of the turn.
    pub(super) fn charge_time(&mut self) {
        let charge = self.started_at.elapsed() * THREAD_SHARE_DIVISOR;
        *self.available_at = self.started_at.max(*self.available_at) + charge;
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
                let mut turn = budget.acquire_turn().await;
                tokio::time::advance(Duration::from_millis(10)).await;
                turn.charge_time();
            }
            assert!(expected_ms.contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
        }
    }
}
