//! Where a producer's requests come from: its own call, or its queue in a PublishSessions call.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Duration, Instant};
use tonic::Status;

use super::requests::{EncodedRequest, RequestReceiver};

pub(super) enum RequestSource {
    Stream(RequestReceiver),
    Session(SessionQueue),
}

/// One end of a session's queue. Dropping either end discards the queued and all later requests.
pub(super) struct SessionQueue(Arc<Mutex<QueueState>>);

#[derive(Default)]
struct QueueState {
    /// Each with its arrival time and its part of the call's limit on queued bytes.
    requests: VecDeque<(EncodedRequest, Instant, OwnedSemaphorePermit)>,
    end: Option<QueueEnd>,
    waker: Option<Waker>,
}

#[derive(Clone, Copy)]
enum QueueEnd {
    Finished,
    Overflowed,
}

impl RequestSource {
    pub(super) fn new_for_session() -> (SessionQueue, Self) {
        let state = Arc::<Mutex<QueueState>>::default();
        (SessionQueue(state.clone()), Self::Session(SessionQueue(state)))
    }

    /// See [`RequestReceiver::receive_request`].
    pub(super) async fn receive_request(&mut self) -> Option<Result<EncodedRequest, Status>> {
        match self {
            Self::Stream(receiver) => receiver.receive_request().await,
            Self::Session(queue) => poll_fn(|context| queue.poll_request(context.waker())).await,
        }
    }
}

impl SessionQueue {
    pub(super) fn push(&self, request: EncodedRequest, permit: OwnedSemaphorePermit) {
        let state = &mut *self.0.lock();
        if state.end.is_none() {
            state.requests.push_back((request, Instant::now(), permit));
            state.wake_reader();
        }
    }

    /// The queued requests remain readable.
    pub(super) fn finish(&self) {
        let state = &mut *self.0.lock();
        state.end.get_or_insert(QueueEnd::Finished);
        state.wake_reader();
    }

    /// Ends the queue with `RESOURCE_EXHAUSTED` if its first request has waited for `max_delay`.
    pub(super) fn discard_if_older(&self, now: Instant, max_delay: Duration) {
        let state = &mut *self.0.lock();
        if state.requests.front().is_some_and(|(_, time, _)| now - *time >= max_delay) {
            (state.requests, state.end) = (VecDeque::new(), Some(QueueEnd::Overflowed));
            state.wake_reader();
        }
    }

    fn poll_request(&self, waker: &Waker) -> Poll<Option<Result<EncodedRequest, Status>>> {
        let state = &mut *self.0.lock();
        match (state.requests.pop_front(), state.end) {
            (Some((request, ..)), _) => Poll::Ready(Some(Ok(request))),
            (None, Some(QueueEnd::Finished)) => Poll::Ready(None),
            (None, Some(QueueEnd::Overflowed)) => {
                Poll::Ready(Some(Err(Status::resource_exhausted("the session blocks its call"))))
            }
            (None, None) => {
                // An idle session keeps no large buffer.
                state.requests.shrink_to(1);
                state.waker = Some(waker.clone());
                Poll::Pending
            }
        }
    }
}

impl Drop for SessionQueue {
    fn drop(&mut self) {
        self.0.lock().requests = VecDeque::new();
        self.finish();
    }
}

impl QueueState {
    fn wake_reader(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}
