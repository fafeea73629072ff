//! Matches each new delivery once against the filters of all subscriptions.
//!
//! A filtered subscription is woken for the batches that match, and skips the others without reading
//! them. All subscriptions share one rate of responses that only advance a cursor.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rivenhall_protocol::{Cursor, Delivery, LogIndex, MessageId};
use rivenhall_storage::{DeliveredBatch, StoreReader, Subscription};
use tokio::sync::{Notify, watch};

use super::TARGET_RESPONSE_BYTES;
use super::deliveries::{ResponseBuilder, View};
use super::pattern_index::PatternIndex;
use crate::supervisor::Supervisor;

/// A subscription with more unread matches loses its entry, and scans the log until it has caught up.
const MAX_UNREAD_MATCHES: usize = 128;

/// This many subscriptions advance their cursors per interval: each of 2,000 once in 4 s.
const PROGRESS_GROUP_LENGTH: usize = 25;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Dispatcher {
    state: Mutex<State>,
    progress_notify: Notify,
}

#[derive(Default)]
struct State {
    /// The end of what has been matched. `None` while no subscription has a filter.
    end: Option<Position>,
    index: PatternIndex,
    entries: BTreeMap<u64, Entry>,
    next_id: u64,
    /// The next `stale_count` entries below this ID, cyclically, have not been told of `end`.
    progress_id: u64,
    stale_count: usize,
}

#[derive(Clone)]
struct Position {
    cursor: Cursor,
    /// `cursor` covers every delivery before this index.
    index: LogIndex,
}

struct Entry {
    view: Arc<View>,
    /// Every unread batch between the registration's start and `end` that has a match.
    matches: VecDeque<Match>,
    notify: Arc<Notify>,
}

struct Match {
    batch: Arc<MatchedBatch>,
    /// From the index of the first matching message to that of the last.
    messages: Range<usize>,
}

/// It holds no body, so a stalled subscription retains little memory.
struct MatchedBatch {
    start: Position,
    delivery: Arc<Delivery>,
    last_id: MessageId,
}

impl Dispatcher {
    /// `delivered` must be a cursor that the store has returned.
    pub(super) fn register_filter(
        self: &Arc<Self>,
        view: &Arc<View>,
        delivered: &Cursor,
    ) -> Registration {
        let state = &mut *self.state.lock();
        let (id, notify) = (state.next_id, Arc::<Notify>::default());
        (state.next_id, state.stale_count) = (id + 1, state.stale_count + 1);
        view.patterns.iter().for_each(|pattern| state.index.insert_pattern(id, pattern));
        let entry = Entry { view: view.clone(), matches: VecDeque::new(), notify: notify.clone() };
        state.entries.insert(id, entry);
        let end =
            state.end.get_or_insert(Position { cursor: delivered.clone(), index: LogIndex(0) });
        Registration { dispatcher: self.clone(), id, start: end.cursor.clone(), notify }
    }

    pub(super) async fn match_deliveries(
        self: Arc<Self>,
        store: StoreReader,
        mut deliveries: watch::Receiver<()>,
        supervisor: Supervisor,
    ) {
        let mut subscription: Option<Subscription> = None;
        while deliveries.changed().await.is_ok() {
            let Some(cursor) = self.state.lock().get_active_cursor() else { continue };
            let delivered = store.get_delivered_cursor();
            if cursor.includes(&delivered) {
                continue;
            }
            let opened = subscription.take().filter(|it| *it.cursor() == cursor);
            let result = read_batches(&store, &supervisor, opened, cursor).await;
            match result {
                Some((opened, batches)) => {
                    let mut state = self.state.lock();
                    batches.iter().for_each(|batch| state.match_batch(batch));
                    self.progress_notify.notify_one();
                    subscription = Some(opened);
                }
                // Each subscription then scans the log, and reports the error to its client.
                None => self.state.lock().remove_all_entries(),
            }
            if subscription.as_ref().is_some_and(|it| !it.cursor().includes(&delivered)) {
                deliveries.mark_changed();
                tokio::task::yield_now().await;
            }
        }
    }

    pub(super) async fn report_progress(self: Arc<Self>) {
        loop {
            while self.state.lock().notify_stale_entries() {
                tokio::time::sleep(PROGRESS_INTERVAL).await;
            }
            self.progress_notify.notified().await;
        }
    }
}

/// Returns the next batches after `cursor`, or `None` if the log does not have them.
async fn read_batches(
    store: &StoreReader,
    supervisor: &Supervisor,
    mut subscription: Option<Subscription>,
    cursor: Cursor,
) -> Option<(Subscription, Vec<DeliveredBatch>)> {
    let mut batches = Vec::new();
    if let Some(subscription) = &mut subscription {
        subscription.visit_cached_batches(&mut |batch| {
            batches.push(batch);
            ControlFlow::Continue(())
        });
    }
    if !batches.is_empty() {
        return subscription.zip(Some(batches));
    }
    let store = store.to_local();
    let read = move || {
        let mut subscription = subscription.or_else(|| store.subscribe(cursor).ok()?)?;
        let batches = subscription.read_next(TARGET_RESPONSE_BYTES).ok()?;
        Some((subscription, batches))
    };
    supervisor.spawn_blocking(read).await.ok()?
}

impl State {
    fn get_active_cursor(&mut self) -> Option<Cursor> {
        self.end.take_if(|_| self.entries.is_empty());
        self.end.as_ref().map(|end| end.cursor.clone())
    }

    fn match_batch(&mut self, delivered: &DeliveredBatch) {
        let end = self.end.as_mut().expect("only the calling task clears it");
        end.index = delivered.index;
        let (mut batch, mut overflowed_ids) = (None, Vec::new());
        for (index, message) in delivered.visible_messages() {
            for id in self.index.find_matches(message.subject) {
                let batch = batch.get_or_insert_with(|| {
                    let (delivery, last_id) = (delivered.delivery.clone(), delivered.last_id());
                    Arc::new(MatchedBatch { start: end.clone(), delivery, last_id })
                });
                let entry = self.entries.get_mut(&id).expect("the index has only entries");
                match entry.matches.back_mut() {
                    Some(last) if Arc::ptr_eq(&last.batch, batch) => last.messages.end = index + 1,
                    _ => {
                        let messages = index..index + 1;
                        entry.matches.push_back(Match { batch: batch.clone(), messages });
                        entry.notify.notify_one();
                        if entry.matches.len() > MAX_UNREAD_MATCHES {
                            overflowed_ids.push(id);
                        }
                    }
                }
            }
        }
        end.cursor.advance(delivered.last_id());
        overflowed_ids.into_iter().for_each(|id| self.remove_entry(id));
        self.stale_count = self.entries.len();
    }

    /// Returns whether there was one. The order is descending, so that new entries delay no old one.
    fn notify_stale_entries(&mut self) -> bool {
        self.stale_count = self.stale_count.min(self.entries.len());
        let count = self.stale_count.min(PROGRESS_GROUP_LENGTH);
        let cycle = self.entries.range(..self.progress_id).rev().chain(self.entries.iter().rev());
        for (&id, entry) in cycle.take(count) {
            entry.notify.notify_one();
            self.progress_id = id;
        }
        self.stale_count -= count;
        count > 0
    }

    fn remove_entry(&mut self, id: u64) {
        if let Some(entry) = self.entries.remove(&id) {
            entry.view.patterns.iter().for_each(|pattern| self.index.remove_pattern(id, pattern));
            entry.notify.notify_one();
        }
    }

    fn remove_all_entries(&mut self) {
        Vec::from_iter(self.entries.keys().copied())
            .into_iter()
            .for_each(|id| self.remove_entry(id));
        self.end = None;
    }
}

/// A subscription's side of its entry.
pub(super) struct Registration {
    dispatcher: Arc<Dispatcher>,
    id: u64,
    /// The entry knows no match that this covers.
    start: Cursor,
    notify: Arc<Notify>,
}

impl Registration {
    /// False once the entry is removed. The subscription then has to register again.
    pub(super) fn is_valid(&self) -> bool {
        self.dispatcher.state.lock().entries.contains_key(&self.id)
    }

    /// Whether `cursor` covers everything that has been matched.
    pub(super) fn is_exhausted(&self, cursor: &Cursor) -> bool {
        self.dispatcher.state.lock().end.as_ref().is_some_and(|end| cursor.includes(&end.cursor))
    }

    pub(super) async fn wait_for_change(&self) {
        self.notify.notified().await;
    }

    /// Appends the next matches that are in memory, and moves `subscription` past them. Returns false
    /// if `subscription` has to scan the log instead.
    pub(super) fn append_matches(
        &self,
        subscription: &mut Subscription,
        builder: &mut ResponseBuilder,
    ) -> bool {
        let State { entries, end, .. } = &mut *self.dispatcher.state.lock();
        let Some((entry, end)) = entries.get_mut(&self.id).zip(end.as_ref()) else { return false };
        if !subscription.is_in_log() || !subscription.cursor().includes(&self.start) {
            return false;
        }
        while let Some(Match { batch, messages }) = entry.matches.front() {
            let MatchedBatch { start, delivery, last_id } = &**batch;
            subscription.skip_to(&start.cursor, start.index, |id| builder.append_progress(id));
            subscription.visit_cached_delivery(start.index, delivery, &mut |delivered| {
                builder.append_batch(DeliveredBatch::restrict_to(delivered, messages))
            });
            if !subscription.cursor().covers(*last_id) || builder.is_full() {
                return true;
            }
            entry.matches.pop_front();
        }
        subscription.skip_to(&end.cursor, end.index, |id| builder.append_progress(id));
        true
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.dispatcher.state.lock().remove_entry(self.id);
    }
}
