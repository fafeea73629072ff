//! Orders the clients' tasks by the bytes that they transfer (see `journal/client-scheduling.md`).
//!
//! Tokio polls ready tasks in turn, so a subscriber to the whole stream would get one turn for each
//! thousand of the light publishers'. Here a woken task enters Tokio's queue at once only if it has
//! recently transferred much. The others wait in order, and enter a few at a time.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool,
    Ordering::{Relaxed, SeqCst},
};
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Duration, Instant};

/// Credit is time, so it grows for a task that transfers more than 1 MB/s.
const CREDIT_PER_BYTE: Duration = Duration::from_micros(1);

/// A few small requests give no priority.
const MIN_CREDIT: Duration = Duration::from_millis(32);

/// Several times as long as a saturated thread takes to give every task a turn.
const MAX_CREDIT: Duration = Duration::from_secs(2);

/// The most turns without credit that precede one with credit: about half a millisecond.
const GROUP_LENGTH: usize = 16;

#[derive(Clone)]
pub(super) struct Scheduler {
    /// Holds each task at most once.
    queue: mpsc::UnboundedSender<Arc<Task>>,
}

impl Scheduler {
    /// Also returns the future that releases the waiting tasks, which needs a task of its own.
    pub(super) fn new() -> (Self, impl Future<Output = ()>) {
        let (queue, mut waiting) = mpsc::unbounded_channel();
        let release_tasks = async move {
            let mut group = Vec::new();
            while waiting.recv_many(&mut group, GROUP_LENGTH).await > 0 {
                group.drain(..).for_each(Task::release);
                if !waiting.is_empty() {
                    // Returns after the group has run and the sockets have been polled.
                    tokio::task::yield_now().await;
                }
            }
        };
        (Self { queue }, release_tasks)
    }

    pub(super) fn create_task(&self) -> Arc<Task> {
        Task::new(self.clone(), None)
    }
}

/// The scheduling state of one connection or call.
pub(super) struct Task {
    scheduler: Scheduler,
    parent: Option<Arc<Task>>,
    credit_expiry: Mutex<Instant>,
    is_queued: AtomicBool,
    is_prioritized: AtomicBool,
    is_running: AtomicBool,
    has_running_child: AtomicBool,
    waker: AtomicWaker,
}

impl Task {
    fn new(scheduler: Scheduler, parent: Option<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self {
            scheduler,
            parent,
            credit_expiry: Instant::now().into(),
            is_queued: false.into(),
            is_prioritized: false.into(),
            is_running: false.into(),
            has_running_child: false.into(),
            waker: AtomicWaker::new(),
        })
    }

    /// A call's bytes also count for its connection.
    pub(super) fn create_child(self: &Arc<Self>) -> Arc<Self> {
        Self::new(self.scheduler.clone(), Some(self.clone()))
    }

    pub(super) fn add_credit(&self, size_bytes: usize) {
        let (now, mut expiry) = (Instant::now(), self.credit_expiry.lock());
        *expiry = now + MAX_CREDIT.min(*expiry - now + CREDIT_PER_BYTE * size_bytes as u32);
        if let Some(parent) = &self.parent {
            parent.add_credit(size_bytes);
        }
    }

    /// Runs `future`, whose wake-ups pass through the scheduler.
    pub(super) async fn run<T>(self: Arc<Self>, future: impl Future<Output = T>) -> T {
        let (mut future, waker) = (pin!(future), Waker::from(self.clone()));
        poll_fn(|context| {
            self.waker.register(context.waker());
            self.set_running(true);
            let result = future.as_mut().poll(&mut Context::from_waker(&waker));
            self.set_running(false);
            result
        })
        .await
    }

    /// For a wait that ends with a scarce permit, which must not then be held in the queue. If it is
    /// cancelled, the call must end.
    pub(super) async fn prioritize<T>(&self, wait: impl Future<Output = T>) -> T {
        self.is_prioritized.store(true, Relaxed);
        let result = wait.await;
        self.is_prioritized.store(false, Relaxed);
        result
    }

    fn set_running(&self, is_running: bool) {
        self.is_running.store(is_running, Relaxed);
        if let Some(parent) = &self.parent {
            parent.has_running_child.store(is_running, Relaxed);
        }
    }

    /// A hand-over between a connection and its call continues the same turn.
    fn has_priority(&self) -> bool {
        self.is_prioritized.load(Relaxed)
            || self.has_running_child.load(Relaxed)
            || self.parent.as_ref().is_some_and(|parent| parent.is_running.load(Relaxed))
            || *self.credit_expiry.lock() > Instant::now() + MIN_CREDIT
    }

    fn release(self: Arc<Self>) {
        self.is_queued.swap(false, SeqCst);
        self.waker.wake();
    }
}

impl Wake for Task {
    /// A task that gains priority does not wait for its entry in the queue.
    fn wake(self: Arc<Self>) {
        if self.has_priority() {
            self.waker.wake();
        } else if !self.is_queued.swap(true, SeqCst)
            && self.scheduler.queue.send(self.clone()).is_err()
        {
            // The node is stopping, and nothing releases the queue.
            self.release();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use tokio::task::yield_now;

    use super::*;

    /// How many turns 1,000 always ready tasks get during 100 turns that transfer `size_bytes` each.
    async fn count_light_turns(size_bytes: usize, is_prioritized: bool) -> usize {
        let (scheduler, release_tasks) = Scheduler::new();
        let (mut tasks, turn_count) = (tokio::task::JoinSet::new(), Arc::new(AtomicUsize::new(0)));
        tasks.spawn(release_tasks);
        for _ in 0..1000 {
            let turn_count = turn_count.clone();
            tasks.spawn(scheduler.create_task().run(async move {
                loop {
                    yield_now().await;
                    turn_count.fetch_add(1, Relaxed);
                }
            }));
        }
        let connection = scheduler.create_task();
        let call = connection.create_child();
        let transfer = connection.clone().run(async move {
            for _ in 0..100 {
                call.add_credit(size_bytes);
                if is_prioritized {
                    connection.prioritize(yield_now()).await
                } else {
                    yield_now().await
                }
            }
            turn_count.load(Relaxed)
        });
        tokio::spawn(transfer).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_transfer_or_permit_holder_waits_for_few_light_tasks_and_starves_none() {
        for turn_count in
            [count_light_turns(1 << 20, false).await, count_light_turns(0, true).await]
        {
            assert!((90 * GROUP_LENGTH..200 * GROUP_LENGTH).contains(&turn_count), "{turn_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queued_task_is_promoted_by_credit_for_any_number_of_turns_until_it_expires() {
        // Nothing releases the queue.
        let (scheduler, _release_tasks) = Scheduler::new();
        let (task, turn_count) = (scheduler.create_task(), Arc::new(AtomicUsize::new(0)));
        let counter = turn_count.clone();
        tokio::spawn(task.clone().run(poll_fn(move |_| {
            counter.fetch_add(1, Relaxed);
            std::task::Poll::<()>::Pending
        })));
        let count_turns = async || {
            for _ in 0..1000 {
                task.wake_by_ref();
                yield_now().await;
            }
            turn_count.swap(0, Relaxed)
        };
        assert_eq!(count_turns().await, 1);
        task.add_credit(100 << 20);
        assert_eq!(count_turns().await, 1000);
        tokio::time::advance(MAX_CREDIT).await;
        assert_eq!(count_turns().await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn light_task_waits_for_all_earlier_ones() {
        let turn_count = count_light_turns(100, false).await;
        assert!((99_000..102_000).contains(&turn_count), "{turn_count}");
    }
}
