//! Wake-up moderation: under sustained load, an idle worker sleeps before it polls the sockets again,
//! as a network card delays its interrupts.
//!
//! Input can take effect only at the engine's next timeout, so a sleep ends by then. Handling several
//! connections per wake-up finds code and state in the CPU's cache
//! (`journal/decisions/wake-ups.md`).
//!
//! The state is static, because the runtime's hooks are installed before a node exists.

use std::cell::Cell;
use std::sync::OnceLock;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The other workers wake up this much less often than the first, so they do little until the first
/// is saturated or has lost its core. They sleep through the engine's timeouts.
const STANDBY_INTERVAL_FACTOR: u32 = 4;
const SUSPENSION_DURATION: Duration = Duration::from_secs(1);

static SCHEDULE: Mutex<Option<Schedule>> = Mutex::new(None);
static SUSPENDED_AT: Mutex<Option<Instant>> = Mutex::new(None);
static FIRST_WORKER: OnceLock<Thread> = OnceLock::new();

thread_local! {
    static WOKE_AT: Cell<Instant> = Cell::new(Instant::now());
}

#[derive(Clone, Copy)]
struct Schedule {
    interval: Duration,
    engine_deadline: Instant,
}

impl Schedule {
    fn sleep_until_due(self, is_first_worker: bool) {
        let wake_up_time = self.get_wake_up_time(WOKE_AT.get(), is_first_worker);
        if let Some(duration) = wake_up_time.checked_duration_since(Instant::now()) {
            thread::park_timeout(duration);
        }
        WOKE_AT.set(Instant::now());
    }

    fn get_wake_up_time(self, woke_at: Instant, is_first_worker: bool) -> Instant {
        if is_first_worker {
            self.engine_deadline.min(woke_at + self.interval)
        } else {
            woke_at + STANDBY_INTERVAL_FACTOR * self.interval
        }
    }
}

/// For [`tokio::runtime::Builder::on_thread_park`], in a process with one node. A worker that has been
/// busy for a whole interval does not sleep.
pub fn moderate_wake_ups() {
    let Some(schedule) = *SCHEDULE.lock() else { return };
    let is_first_worker = FIRST_WORKER.get_or_init(thread::current).id() == thread::current().id();
    schedule.sleep_until_due(is_first_worker);
}

/// An `interval` of `None` turns moderation off.
pub(crate) fn set_schedule(interval: Option<Duration>, engine_deadline: Instant) {
    let is_suspended = SUSPENDED_AT.lock().is_some_and(|it| it.elapsed() < SUSPENSION_DURATION);
    *SCHEDULE.lock() =
        interval.filter(|_| !is_suspended).map(|interval| Schedule { interval, engine_deadline });
}

/// Call this while receiving datagrams, which the kernel drops if their buffer fills during a sleep.
pub(crate) fn suspend_moderation() {
    *SUSPENDED_AT.lock() = Some(Instant::now());
}

/// Call this after waking a task that must not wait for the interval.
pub(crate) fn interrupt_sleep() {
    FIRST_WORKER.get().inspect(|thread| thread.unpark());
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sleeps have only a lower bound, so a slow machine cannot fail this.
    #[test]
    fn idle_worker_wakes_up_at_most_once_per_interval() {
        let (start, interval) = (Instant::now(), Duration::from_millis(2));
        let schedule = Schedule { interval, engine_deadline: start + Duration::from_secs(60) };
        (0..10).for_each(|_| schedule.sleep_until_due(true));
        assert!(start.elapsed() >= 9 * interval);
    }

    #[test]
    fn only_the_first_worker_wakes_up_for_the_engine() {
        let (start, interval) = (Instant::now(), Duration::from_millis(3));
        let get_sleeps_ms = |deadline_ms| {
            let engine_deadline = start + Duration::from_millis(deadline_ms);
            let schedule = Schedule { interval, engine_deadline };
            [true, false]
                .map(|is_first| (schedule.get_wake_up_time(start, is_first) - start).as_millis())
        };
        assert_eq!([1, 60_000].map(get_sleeps_ms), [[1, 12], [3, 12]]);
    }
}
