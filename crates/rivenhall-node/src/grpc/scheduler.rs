//! Schedules the clients' tasks by the bytes that they transfer (see
//! `journal/decisions/client-scheduling.md`).
//!
//! Tokio polls ready tasks in turn, so a subscriber to the whole stream would get one turn for each
//! thousand of the light publishers'. Here a woken task enters Tokio's queue at once only if it has
//! recently transferred much. The others wait in order, and enter a few at a time.
//!
//! Each thread has such a queue. A connection's calls follow it to the thread that `balancer` selects.

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicUsize,
    Ordering::{Relaxed, SeqCst},
};
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Duration, Instant};

use super::balancer::Balancer;
use crate::supervisor::Supervisor;

/// Credit is time, so it grows for a task that transfers more than 1 MB/s.
const CREDIT_PER_BYTE: Duration = Duration::from_micros(1);

/// A few small requests give no priority.
const MIN_CREDIT: Duration = Duration::from_millis(32);

/// Several times as long as a saturated thread takes to give every task a turn.
const MAX_CREDIT: Duration = Duration::from_secs(2);

/// The most turns without credit that precede one with credit: about half a millisecond.
pub(super) const GROUP_LENGTH: usize = 16;

pub(super) struct Scheduler {
    /// Per thread. Together they hold each task at most once.
    queues: Vec<mpsc::UnboundedSender<Arc<Task>>>,
    balancer: Balancer,
    supervisor: Supervisor,
}

impl Scheduler {
    /// Releases `group_length` waiting tasks at a time, on the current runtime and each extra one.
    pub(super) fn start(
        group_length: usize,
        extra_runtimes: Vec<Handle>,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let start_queue = |runtime: &Handle| {
            // Bounded by the number of tasks: `Task::is_queued` admits each at most once.
            let ((queue, waiting), _context) = (mpsc::unbounded_channel(), runtime.enter());
            supervisor.spawn_service("gRPC scheduler", release_tasks(waiting, group_length));
            queue
        };
        let balancer = Balancer::new(extra_runtimes);
        let queues = balancer.runtimes().iter().map(start_queue).collect();
        Arc::new(Self { queues, balancer, supervisor: supervisor.clone() })
    }

    pub(super) fn create_task(self: &Arc<Self>) -> Arc<Task> {
        Task::new(self.clone(), None)
    }

    /// Runs `future` without credit. Its first turn waits in the queue too.
    pub(super) async fn run_queued<T>(self: &Arc<Self>, future: impl Future<Output = T>) -> T {
        let task = self.create_task();
        task.clone().run(tokio::task::yield_now()).await;
        task.run(future).await
    }
}

async fn release_tasks(mut waiting: mpsc::UnboundedReceiver<Arc<Task>>, group_length: usize) {
    let mut group = Vec::new();
    while waiting.recv_many(&mut group, group_length).await > 0 {
        group.drain(..).for_each(Task::release);
        if !waiting.is_empty() {
            // Returns after the group has run and the sockets have been polled.
            tokio::task::yield_now().await;
        }
    }
}

/// The scheduling state of one connection or call.
pub(super) struct Task {
    scheduler: Arc<Scheduler>,
    parent: Option<Arc<Task>>,
    credit_expiry: Mutex<Instant>,
    /// A call uses that of its connection.
    thread_index: AtomicUsize,
    is_queued: AtomicBool,
    is_prioritized: AtomicBool,
    is_running: AtomicBool,
    has_running_child: AtomicBool,
    waker: AtomicWaker,
}

impl Task {
    fn new(scheduler: Arc<Scheduler>, parent: Option<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self {
            scheduler,
            parent,
            credit_expiry: Instant::now().into(),
            thread_index: 0.into(),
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
        let credit = *expiry - now + CREDIT_PER_BYTE * size_bytes as u32;
        *expiry = now + credit.min(MAX_CREDIT);
        if let Some(parent) = &self.parent {
            return parent.add_credit(size_bytes);
        }
        let index =
            self.scheduler.balancer.select_thread(self.get_thread_index(), credit < MIN_CREDIT);
        self.thread_index.store(index, Relaxed);
    }

    /// Like [`Self::run`], in a Tokio task that is replaced whenever the connection changes threads.
    pub(super) async fn run_on_assigned_thread<T: Send + 'static>(
        self: Arc<Self>,
        mut future: BoxFuture<'static, T>,
    ) -> T {
        loop {
            let index = self.get_thread_index();
            let child = {
                let _context = self.scheduler.balancer.runtimes()[index].enter();
                self.scheduler.supervisor.spawn_child(self.clone().run_until_moved(index, future))
            };
            match child.await.expect("the task does not panic") {
                ControlFlow::Break(output) => return output,
                ControlFlow::Continue(remainder) => future = remainder,
            }
        }
    }

    async fn run_until_moved<F: Future + Unpin>(
        self: Arc<Self>,
        thread_index: usize,
        mut future: F,
    ) -> ControlFlow<F::Output, F> {
        let poll_unless_moved = poll_fn(|context| match self.get_thread_index() == thread_index {
            true => future.poll_unpin(context).map(Some),
            false => Poll::Ready(None),
        });
        let output = self.clone().run(poll_unless_moved).await;
        output.map_or(ControlFlow::Continue(future), ControlFlow::Break)
    }

    fn get_thread_index(&self) -> usize {
        self.parent.as_deref().unwrap_or(self).thread_index.load(Relaxed)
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

    /// A hand-over within a task, or between a connection and its call, continues the same turn.
    fn has_priority(&self) -> bool {
        self.is_prioritized.load(Relaxed)
            || self.is_running.load(Relaxed)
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
            && self.scheduler.queues[self.get_thread_index()].send(self.clone()).is_err()
        {
            // The node is stopping, and nothing releases the queue.
            self.release();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::yield_now;

    use super::*;

    fn start_scheduler(group_length: usize) -> Arc<Scheduler> {
        Scheduler::start(group_length, Vec::new(), &Supervisor::default())
    }

    /// How many turns 1,000 always ready tasks get during 100 turns that transfer `size_bytes` each.
    async fn count_light_turns(size_bytes: usize, is_prioritized: bool) -> usize {
        let scheduler = start_scheduler(GROUP_LENGTH);
        let (mut tasks, turn_count) = (tokio::task::JoinSet::new(), Arc::new(AtomicUsize::new(0)));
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
        // Nothing releases the queue, which holds the only task at most once.
        let (queue, _waiting) = mpsc::unbounded_channel();
        let scheduler = Arc::new(Scheduler {
            queues: vec![queue],
            ..Arc::into_inner(start_scheduler(1)).unwrap()
        });
        let (task, turn_count) = (scheduler.create_task(), Arc::new(AtomicUsize::new(0)));
        let counter = turn_count.clone();
        tokio::spawn(task.clone().run(poll_fn(move |_| {
            counter.fetch_add(1, Relaxed);
            Poll::<()>::Pending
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
    async fn storm_of_handshakes_takes_turns_with_an_established_connection() {
        let [handshakes, connections] = [1, GROUP_LENGTH].map(start_scheduler);
        let handshake_count = Arc::new(AtomicUsize::new(0));
        for _ in 0..1000 {
            let (handshakes, count) = (handshakes.clone(), handshake_count.clone());
            tokio::spawn(async move {
                handshakes.run_queued(async { count.fetch_add(1, Relaxed) }).await
            });
        }
        let request = connections.create_task().run(async move {
            yield_now().await;
            handshake_count.load(Relaxed)
        });
        let preceding_count = tokio::spawn(request).await.unwrap();
        assert!((1..50).contains(&preceding_count), "{preceding_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn light_task_waits_for_all_earlier_ones() {
        let turn_count = count_light_turns(100, false).await;
        assert!((99_000..102_000).contains(&turn_count), "{turn_count}");
    }

    #[tokio::test]
    async fn call_leaves_a_saturated_thread_and_returns_when_the_load_falls() {
        let supervisor = Supervisor::default();
        let runtimes = vec![supervisor.spawn_runtime("extra").unwrap()];
        let connection = Scheduler::start(GROUP_LENGTH, runtimes, &supervisor).create_task();
        let (call, first_id) = (connection.create_child(), Handle::current().id());
        let transfer = call.clone().run_on_assigned_thread(Box::pin(async move {
            while Handle::current().id() == first_id {
                std::thread::sleep(Duration::from_millis(20));
                call.add_credit(100);
                yield_now().await;
            }
            while Handle::current().id() != first_id {
                call.add_credit(100);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Handle::current().id()
        }));
        assert_eq!(tokio::time::timeout(Duration::from_secs(120), transfer).await, Ok(first_id));
        supervisor.shutdown().await.unwrap();
    }
}
