//! Orders the clients' tasks by the bytes that they transfer (see `journal/client-scheduling.md`).
//!
//! Tokio polls ready tasks in turn, so a subscriber to the whole stream would get one turn for each
//! thousand of the light publishers'. Here a woken task enters Tokio's queue at once only if its
//! bytes have paid for a turn. The others wait in order, and enter a few at a time.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;
use tokio::sync::mpsc;

/// Encrypting and sending this much takes about as long as a light task's turn with a system call.
const TURN_BYTES: usize = 32 << 10;

/// Two of the largest responses. A task that stops transferring loses its priority after 64 turns.
const MAX_CREDIT_BYTES: usize = 64 * TURN_BYTES;

/// The most turns without credit that precede one with credit: about half a millisecond.
const GROUP_LENGTH: usize = 16;

#[derive(Clone)]
pub(super) struct Scheduler {
    /// Holds each task at most once.
    queue: mpsc::UnboundedSender<Waker>,
}

impl Scheduler {
    /// Also returns the future that releases the waiting tasks, which needs a task of its own.
    pub(super) fn new() -> (Self, impl Future<Output = ()>) {
        let (queue, mut waiting) = mpsc::unbounded_channel();
        let release_tasks = async move {
            let mut group = Vec::new();
            while waiting.recv_many(&mut group, GROUP_LENGTH).await > 0 {
                group.drain(..).for_each(Waker::wake);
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
    credit_bytes: AtomicUsize,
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
            credit_bytes: 0.into(),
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
        self.credit_bytes.update(Relaxed, Relaxed, |it| MAX_CREDIT_BYTES.min(it + size_bytes));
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
    fn take_turn(&self) -> bool {
        self.is_prioritized.load(Relaxed)
            || self.has_running_child.load(Relaxed)
            || self.parent.as_ref().is_some_and(|parent| parent.is_running.load(Relaxed))
            || self
                .credit_bytes
                .try_update(Relaxed, Relaxed, |it| it.checked_sub(TURN_BYTES))
                .is_ok()
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        let Some(waker) = self.waker.take() else { return };
        if self.take_turn() {
            waker.wake();
        } else if let Err(error) = self.scheduler.queue.send(waker) {
            // The node is stopping, and nothing releases the queue.
            error.0.wake();
        }
    }
}

#[cfg(test)]
mod tests {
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

    #[tokio::test]
    async fn bulk_transfer_or_permit_holder_waits_for_few_light_tasks_and_starves_none() {
        for turn_count in
            [count_light_turns(1 << 20, false).await, count_light_turns(0, true).await]
        {
            assert!((90 * GROUP_LENGTH..200 * GROUP_LENGTH).contains(&turn_count), "{turn_count}");
        }
    }

    #[tokio::test]
    async fn light_task_waits_for_all_earlier_ones() {
        let turn_count = count_light_turns(100, false).await;
        assert!((99_000..102_000).contains(&turn_count), "{turn_count}");
    }
}
