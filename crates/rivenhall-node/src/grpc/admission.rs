//! Lets a node that is behind (C1) catch up, by serving only some of its Publish streams.
//!
//! Thousands of streams with small requests can take all of the CPU time that it needs for its
//! backlog. A few continue, since the firm may have no other node, and the quotas bound their bytes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rivenhall_protocol::Staleness;
use tokio::sync::watch;

use crate::engine::Readiness;

const MAX_STREAMS_WHILE_BEHIND: usize = 128;

/// A node is current again once it is less than this behind.
pub(super) const BEHIND_RETRY_DELAY_MS: u32 = 1000;

#[derive(Clone)]
pub(super) struct Admission {
    readiness: watch::Receiver<Readiness>,
    stream_count: Arc<AtomicUsize>,
}

/// Held by a stream that awaits receipts and reads further requests.
pub(super) struct StreamPermit(Arc<AtomicUsize>);

impl Admission {
    pub(super) fn new(readiness: watch::Receiver<Readiness>) -> Self {
        Self { readiness, stream_count: Arc::default() }
    }

    pub(super) fn is_behind(&self) -> bool {
        match &*self.readiness.borrow() {
            readiness @ Readiness::Ready { .. } => !readiness.is_ready(),
            readiness => *readiness == Readiness::Stale(Staleness::Behind),
        }
    }

    /// Renews a stream's `permit` for its next request, or takes it and returns false.
    pub(super) fn admit_request(&self, permit: &mut Option<StreamPermit>) -> bool {
        permit.get_or_insert_with(|| {
            self.stream_count.fetch_add(1, Relaxed);
            StreamPermit(self.stream_count.clone())
        });
        let is_excess = self.stream_count.load(Relaxed) > MAX_STREAMS_WHILE_BEHIND;
        permit.take_if(|_| is_excess && self.is_behind()).is_none()
    }
}

impl Drop for StreamPermit {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Duration, Instant};

    use super::*;

    #[test]
    fn only_a_node_that_is_behind_refuses_and_it_keeps_the_same_streams() {
        let ready = Readiness::Ready { expires_at: Instant::now() + Duration::from_hours(1) };
        let (readiness, receiver) = watch::channel(ready.clone());
        let admission = Admission::new(receiver);
        let mut permits = Vec::from_iter((0..1000).map(|_| None));
        for (state, first_admitted) in [
            (ready.clone(), 0),
            (Readiness::Stale(Staleness::Behind), 1000 - MAX_STREAMS_WHILE_BEHIND),
            (Readiness::Stale(Staleness::Behind), 1000 - MAX_STREAMS_WHILE_BEHIND),
            (ready, 0),
        ] {
            readiness.send_replace(state);
            let admitted = (0..1000).filter(|&index| admission.admit_request(&mut permits[index]));
            assert_eq!(Vec::from_iter(admitted), Vec::from_iter(first_admitted..1000));
        }
    }
}
