//! Limits the time for which one client's subject filters occupy the threads that serve all clients.

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Duration, Instant, sleep_until};

/// A client's filters get this fraction of one thread.
const THREAD_SHARE_DIVISOR: u32 = 2;

/// Unused time is kept for this long, so that the responses to one commit need not wait.
const MAX_BURST: Duration = Duration::from_millis(50);

/// Passing on a turn takes a round of the scheduler, so a single turn would limit the responses to
/// a few thousand a second. Each turn may hold the memory of one response.
const MAX_CONCURRENT_TURNS: usize = 8;

/// A token bucket of time, which is charged after the work.
pub(super) struct FilterBudget {
    available_at: Mutex<Instant>,
    turns: Semaphore,
}

pub(super) struct FilterTurn<'a> {
    budget: &'a FilterBudget,
    started_at: Instant,
    _permit: SemaphorePermit<'a>,
}

impl FilterBudget {
    pub(super) fn new() -> Self {
        Self { available_at: Instant::now().into(), turns: Semaphore::new(MAX_CONCURRENT_TURNS) }
    }

    /// The wait can take seconds, so the caller must hold nothing that unfiltered calls need.
    pub(super) async fn acquire_turn(&self) -> FilterTurn<'_> {
        let _permit = self.turns.acquire().await.expect("it is never closed");
        // Only the charges so far count, so that a turn that others overtake still starts.
        let available_at = *self.available_at.lock();
        if available_at > Instant::now() + MAX_BURST {
            sleep_until(available_at - MAX_BURST).await;
        }
        FilterTurn { budget: self, started_at: Instant::now(), _permit }
    }
}

impl FilterTurn<'_> {
    /// Charges the time since the start of the turn.
    pub(super) fn charge_time(&self) {
        let mut available_at = self.budget.available_at.lock();
        let charge = self.started_at.elapsed() * THREAD_SHARE_DIVISOR;
        *available_at = self.started_at.max(*available_at) + charge;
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
                let turn = budget.acquire_turn().await;
                tokio::time::advance(Duration::from_millis(10)).await;
                turn.charge_time();
            }
            assert!(expected_ms.contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
        }
    }
}
