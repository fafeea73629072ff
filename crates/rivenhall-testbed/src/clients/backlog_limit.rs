//! Slows the load to what the machine sustains, so that backpressure causes no refusal.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;

use super::subscriber::SubscriberState;

const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct BacklogLimit {
    max_count: u64,
    offered_count: AtomicU64,
    /// Up to this `offered_count`, no subscriber needs to be locked.
    allowed_count: AtomicU64,
    subscribers: Vec<Arc<Mutex<SubscriberState>>>,
}

impl BacklogLimit {
    pub(super) fn new(max_count: u64, subscribers: Vec<Arc<Mutex<SubscriberState>>>) -> Self {
        Self { max_count, offered_count: 0.into(), allowed_count: max_count.into(), subscribers }
    }

    /// Waits until every subscriber lacks fewer than `max_count` offered messages.
    pub(super) async fn wait_for_capacity(&self) {
        while self.offered_count.load(Relaxed) >= self.allowed_count.load(Relaxed) {
            let read_count = self.subscribers.iter().map(|it| it.lock().count_read()).min();
            let allowed_count = read_count.unwrap_or(u64::MAX).saturating_add(self.max_count);
            if self.allowed_count.fetch_max(allowed_count, Relaxed) >= allowed_count {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    pub(super) fn record_offer(&self) {
        self.offered_count.fetch_add(1, Relaxed);
    }
}
