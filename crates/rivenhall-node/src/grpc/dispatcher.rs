//! Runs the scans that match each delivery once against the filters of many subscriptions.
//!
//! A filtered subscription is woken for the batches that match, and skips the others without reading
//! them. All subscriptions share one rate of responses that only advance a cursor.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rivenhall_protocol::{ClientId, Cursor, MemoryScale};
use rivenhall_storage::{DeliveredBatch, StoreReader, Subscription};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Interval, MissedTickBehavior, interval, sleep};

use super::TARGET_RESPONSE_BYTES;
use super::deliveries::{ResponseBuilder, View};
use super::matcher::{EntryId, Matcher, ScanId};
use super::reads::{Read, start_read_timer};
use crate::supervisor::Supervisor;

/// This many subscriptions advance their cursors per interval: each of 2,000 once in 4 s.
const PROGRESS_GROUP_LENGTH: usize = 25;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

/// Subscriptions that arrive together, as after a failover, gather in one scan for this long.
const SCAN_START_INTERVAL: Duration = Duration::from_millis(200);

/// A scan yields its thread at the first end of a batch after this time.
const MAX_SCAN_TURN: Duration = Duration::from_millis(1);

/// With fewer, thousands of subscriptions that take turns would read slower than the log grows.
const MAX_READ_AHEAD_MATCHES: usize = 8;

/// Of all scans together.
const MAX_DISK_READS: usize = 2;

pub(super) struct Dispatcher {
    store: StoreReader,
    deliveries: watch::Receiver<()>,
    supervisor: Supervisor,
    matcher: Mutex<Matcher>,
    /// Covers every message that a scan has failed to read.
    unreadable: Mutex<Cursor>,
    start_timer: tokio::sync::Mutex<Interval>,
    read_permits: Semaphore,
    progress_notify: Notify,
}

impl Dispatcher {
    pub(super) fn start(
        store: &StoreReader,
        deliveries: watch::Receiver<()>,
        memory_scale: MemoryScale,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let mut start_timer = interval(SCAN_START_INTERVAL);
        start_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let dispatcher = Arc::new(Self {
            store: store.to_local().to_live(),
            deliveries,
            supervisor: supervisor.clone(),
            matcher: Matcher::new(memory_scale).into(),
            unreadable: Mutex::default(),
            start_timer: start_timer.into(),
            read_permits: Semaphore::new(MAX_DISK_READS),
            progress_notify: Notify::new(),
        });
        supervisor.spawn_service("gRPC progress", dispatcher.clone().report_progress());
        dispatcher
    }

    /// Everything that `cursor` covers must be delivered. Returns `None` if the log lacks a later
    /// message, so that the subscription's own read finds it in the archive or reports the error.
    /// The same applies beyond the limits on the patterns of `client`.
    pub(super) fn register_filter(
        self: &Arc<Self>,
        client: ClientId,
        view: &Arc<View>,
        cursor: &Cursor,
    ) -> Option<Registration> {
        if !cursor.includes(&self.store.get_floor_cursor())
            || !cursor.includes(&self.unreadable.lock())
        {
            return None;
        }
        let notify = Arc::<Notify>::default();
        let count_bytes = |cursor: &Cursor| self.store.count_unread_bytes(cursor);
        let (id, scan_id) = self.matcher.lock().insert_entry(
            client,
            view.clone(),
            cursor,
            notify.clone(),
            count_bytes,
        )?;
        if let Some(scan_id) = scan_id {
            self.supervisor.spawn_service("gRPC scan", self.clone().run_scan(scan_id));
        }
        Some(Registration { dispatcher: self.clone(), id, notify })
    }

    async fn run_scan(self: Arc<Self>, scan_id: ScanId) {
        let mut start_timer = self.start_timer.lock().await;
        if self.matcher.lock().has_scan(scan_id) {
            start_timer.tick().await;
        }
        drop(start_timer);
        let (mut deliveries, mut subscription) = (self.deliveries.clone(), None);
        loop {
            deliveries.mark_unchanged();
            let Some(cursor) = self.matcher.lock().continue_scan(scan_id) else { return };
            if cursor.includes(&self.store.get_delivered_cursor()) {
                let Ok(()) = deliveries.changed().await else { return };
            } else {
                tokio::task::yield_now().await;
            }
            // Unlike the read's own limit, this includes the wait for a permit.
            let is_slow = start_read_timer();
            let Some((opened, batches)) = self.read_batches(subscription, cursor).await else {
                *self.unreadable.lock() = self.store.get_delivered_cursor();
                return self.matcher.lock().remove_scan(scan_id);
            };
            self.matcher.lock().set_scan_slow(scan_id, is_slow());
            self.match_batches(scan_id, batches).await;
            self.progress_notify.notify_one();
            subscription = Some(opened);
        }
    }

    async fn match_batches(&self, scan_id: ScanId, batches: Vec<DeliveredBatch>) {
        let mut started_at = Instant::now();
        for batch in batches {
            if started_at.elapsed() >= MAX_SCAN_TURN {
                tokio::task::yield_now().await;
                started_at = Instant::now();
            }
            self.matcher.lock().match_batch(scan_id, &batch);
        }
    }

    /// Returns the next batches after `cursor`, or `None` if the log does not have them.
    async fn read_batches(
        &self,
        mut subscription: Option<Subscription>,
        cursor: Cursor,
    ) -> Option<(Subscription, Vec<DeliveredBatch>)> {
        let mut batches = Vec::new();
        if let Some(opened) = &mut subscription {
            opened.visit_cached_batches(&mut |batch| {
                batches.push(batch);
                ControlFlow::Continue(())
            });
            if !batches.is_empty() || cursor.includes(&self.store.get_delivered_cursor()) {
                return subscription.zip(Some(batches));
            }
        }
        let (store, _permit) = (self.store.clone(), self.read_permits.acquire().await);
        let read = move || {
            let mut subscription = subscription.or_else(|| store.subscribe(cursor).ok()?)?;
            let batches = subscription.read_until(4 * TARGET_RESPONSE_BYTES, start_read_timer());
            Some((subscription, batches.ok()?))
        };
        self.supervisor.spawn_blocking(read).await.ok()?
    }

    async fn report_progress(self: Arc<Self>) {
        loop {
            while self.matcher.lock().notify_stale_entries(PROGRESS_GROUP_LENGTH) {
                sleep(PROGRESS_INTERVAL).await;
            }
            self.progress_notify.notified().await;
        }
    }
}

/// A subscription's side of its entry in the matcher.
pub(super) struct Registration {
    dispatcher: Arc<Dispatcher>,
    id: EntryId,
    notify: Arc<Notify>,
}

impl Registration {
    /// Whether the scan has passed `cursor`. `None` once the entry is removed.
    pub(super) fn has_passed(&self, cursor: &Cursor) -> Option<bool> {
        self.dispatcher.matcher.lock().get_end_cursor(self.id).map(|end| !cursor.includes(end))
    }

    pub(super) fn is_scan_slow(&self) -> bool {
        self.dispatcher.matcher.lock().is_scan_slow(self.id)
    }

    /// Returns the read that loads the batches of the next matches, also for other subscriptions.
    pub(super) fn create_match_read(&self) -> Option<impl Read<()> + use<>> {
        let dispatcher = self.dispatcher.clone();
        let batches = dispatcher.matcher.lock().list_next_batches(self.id, MAX_READ_AHEAD_MATCHES);
        (!batches.is_empty()).then_some(move |_: &StoreReader| {
            let mut size_bytes = 0;
            for batch in batches.iter().filter(|batch| !batch.has_body()) {
                // The subscription's own read uses the archive, or reports the error.
                let Ok(body) = dispatcher.store.load_delivered_batch(batch.delivery.clone()) else {
                    break;
                };
                size_bytes += body.body().len();
                dispatcher.matcher.lock().retain_body(batch, body);
                if size_bytes >= TARGET_RESPONSE_BYTES {
                    break;
                }
            }
            Ok(())
        })
    }

    pub(super) async fn wait_for_change(&self) {
        self.notify.notified().await;
    }

    pub(super) fn append_matches(
        &self,
        subscription: &mut Subscription,
        builder: &mut ResponseBuilder,
    ) {
        self.dispatcher.matcher.lock().append_matches(self.id, subscription, builder);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.dispatcher.matcher.lock().remove_entry(self.id);
    }
}
