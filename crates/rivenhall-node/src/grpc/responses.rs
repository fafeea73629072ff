//! The response side of a call. A response counts against the node's quotas from before it is
//! built until the socket has taken it.

use std::future::{pending, poll_fn};
use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Buf;
use futures::future::Either;
use futures::{StreamExt, TryStreamExt};
use h2::server::SendResponse;
use h2::{Reason, SendStream};
use parking_lot::Mutex;
use prost::Message;
use rivenhall_api::InputMonitor;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use tonic::codegen::http::{HeaderMap, Response, header};

use super::frame::Frame;
use super::quota::{Charge, ClientQuotas, Permit, ResponseShare};
use super::scheduler::Task;

/// A call builds one response while the previous one is being written.
pub(super) const MAX_UNSENT_RESPONSES: usize = 2;

/// A response that is unsent for this long counts as stalled, and no longer delays other calls.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);

/// A response up to this size counts as stalled from the start, which saves a timer and two turns.
pub(super) const MAX_UNTRACKED_BYTES: usize = 8 << 10;

/// How long a response may stay in the connection's write buffer after its call is reset.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a response waits for a window that is open, but nearly full, to grow.
const SMALL_WINDOW_TIMEOUT: Duration = Duration::from_millis(2);

/// A subscription's responses start at this size, and grow while the socket takes them in time. So
/// subscribers on a slow link get their first one soon, and do not exceed their client's share.
const MIN_TARGET_BYTES: usize = 64 << 10;

/// A call that has no response yet.
pub(super) struct Responder {
    pub(super) response: SendResponse<WriteBuffer>,
    pub(super) client: Arc<ClientQuotas>,
    /// Cancelling it closes the connection.
    pub(super) connection: CancellationToken,
    pub(super) input: InputMonitor,
    pub(super) task: Arc<Task>,
}

impl Responder {
    pub(super) fn reject_call(self, status: Status) {
        send_rejection(self.response, status);
    }

    /// Accepts the call, and runs its handler until that ends or either side resets the stream.
    pub(super) async fn run_handler<F: Future<Output = Result<(), Status>>>(
        mut self,
        create_handler: impl FnOnce(ResponseSender) -> F,
    ) {
        let mut head = Response::new(());
        head.headers_mut().insert(header::CONTENT_TYPE, tonic::metadata::GRPC_CONTENT_TYPE);
        let Ok(stream) = self.response.send_response(head, false) else { return };
        let (stream, client) = (Arc::new(Mutex::new(stream)), self.client.clone());
        let slots = Arc::new(Semaphore::new(MAX_UNSENT_RESPONSES));
        // Bounded by the client's `active_bytes`, of which each write holds a permit.
        let (writes, write_receiver) = mpsc::unbounded_channel();
        let target_bytes = Arc::new(AtomicUsize::new(MIN_TARGET_BYTES));
        let sender = ResponseSender {
            stream: stream.clone(),
            client,
            task: self.task.clone(),
            slots: slots.clone(),
            writes,
            max_window_bytes: 0,
            target_bytes: target_bytes.clone(),
            is_subscription: false,
        };
        let handle_call = async {
            let status = create_handler(sender).await.err().unwrap_or_else(|| Status::ok(""));
            let mut trailers = HeaderMap::new();
            status.add_header(&mut trailers).map_err(|_| Reason::INTERNAL_ERROR)?;
            stream.lock().send_trailers(trailers).map_err(|_| Reason::CANCEL)?;
            // A graceful shutdown waits for the call, and thereby for its last receipts.
            drop(slots.acquire_many(MAX_UNSENT_RESPONSES as u32).await);
            Ok(())
        };
        let track_writes = UnboundedReceiverStream::new(write_receiver)
            .map(Ok)
            .try_for_each_concurrent(None, |write| {
                write.wait_until_done(self.client.clone(), target_bytes.clone())
            });
        tokio::select! {
            biased;
            _ = poll_fn(|context| stream.lock().poll_reset(context)) => {}
            result = futures::future::try_join(handle_call, track_writes) => match result {
                Ok(_) => return,
                Err(reason) => stream.lock().send_reset(reason),
            },
        }
        // A reset frees the queued responses, but not one that a blocked socket has half taken.
        if timeout(DISCARD_TIMEOUT, slots.acquire_many(MAX_UNSENT_RESPONSES as u32)).await.is_err()
        {
            self.connection.cancel();
        }
    }
}

pub(super) fn send_rejection(mut response: SendResponse<WriteBuffer>, status: Status) {
    // This fails only if the client has reset the call.
    let _ = response.send_response(status.into_http(), true);
}

/// Sending never fails: once the stream is closed, [`Responder::run_handler`] drops the handler.
pub(super) struct ResponseSender {
    stream: Arc<Mutex<SendStream<WriteBuffer>>>,
    pub(super) client: Arc<ClientQuotas>,
    pub(super) task: Arc<Task>,
    slots: Arc<Semaphore>,
    /// Bounded by `slots`.
    writes: mpsc::UnboundedSender<Write>,
    /// The largest result of [`Self::wait_for_window`].
    max_window_bytes: usize,
    /// What the socket is expected to take within [`STALL_TIMEOUT`].
    target_bytes: Arc<AtomicUsize>,
    is_subscription: bool,
}

/// The right to build and send one response.
pub(super) struct Reservation {
    slot: OwnedSemaphorePermit,
    active_bytes: Permit,
}

impl ResponseSender {
    pub(super) fn into_subscription(self) -> Self {
        Self { is_subscription: true, ..self }
    }

    pub(super) fn get_share(&self) -> &ResponseShare {
        if self.is_subscription {
            &self.client.subscription_share
        } else {
            &self.client.other_share
        }
    }

    /// Waits until the client's flow-control window is open, and returns how much of `max_bytes`
    /// it and the connection have space for.
    ///
    /// A client that is behind returns the credit of one response at a time. Using each at once
    /// would make responses ever smaller: TCP's silly window syndrome, avoided in the same way.
    pub(super) async fn wait_for_window(&mut self, max_bytes: usize) -> usize {
        self.stream.lock().reserve_capacity(max_bytes);
        self.wait_for_capacity(1).await;
        let _ =
            timeout(SMALL_WINDOW_TIMEOUT, self.wait_for_capacity(self.max_window_bytes / 4)).await;
        let window_bytes = self.wait_for_capacity(1).await;
        self.stream.lock().reserve_capacity(0);
        self.max_window_bytes = self.max_window_bytes.max(window_bytes);
        window_bytes.min(self.target_bytes.load(Relaxed))
    }

    async fn wait_for_capacity(&self, min_bytes: usize) -> usize {
        let mut window_bytes = self.stream.lock().capacity();
        while window_bytes < min_bytes {
            let capacity = poll_fn(|context| self.stream.lock().poll_capacity(context)).await;
            let Some(Ok(capacity)) = capacity else { return pending().await };
            window_bytes = capacity;
        }
        window_bytes
    }

    /// Waits until a reservation no longer depends on the client reading this call's responses.
    pub(super) async fn wait_for_slot(&self) {
        drop(self.slots.acquire().await);
    }

    pub(super) async fn reserve_bytes(&self, size_bytes: usize) -> Reservation {
        let slot = self.acquire_slot().await;
        let acquisition = self.get_share().active_bytes.acquire(size_bytes);
        Reservation { slot, active_bytes: self.task.prioritize(acquisition).await }
    }

    async fn acquire_slot(&self) -> OwnedSemaphorePermit {
        self.slots.clone().acquire_owned().await.expect("it is never closed")
    }

    pub(super) fn send_message(&self, reservation: Reservation, message: &impl Message) {
        self.send_frame(reservation, Frame::from_message(message));
    }

    /// While it waits for a reservation, `message` must be small or be covered by a read's permit.
    pub(super) async fn reserve_and_send(&self, message: &impl Message) {
        self.reserve_and_send_frame(Frame::from_message(message)).await;
    }

    /// A small `frame` does not wait behind the client's large responses.
    pub(super) async fn reserve_and_send_frame(&self, frame: Frame) {
        self.wait_for_slot().await;
        match self.try_charge_small_frame(&frame) {
            Some(charge) => {
                self.write_frame(frame, self.acquire_slot().await, Either::Left(charge))
            }
            None => self.send_frame(self.reserve_bytes(frame.remaining()).await, frame),
        }
    }

    pub(super) fn send_frame(&self, reservation: Reservation, frame: Frame) {
        let Reservation { slot, mut active_bytes } = reservation;
        if let Some(charge) = self.try_charge_small_frame(&frame) {
            return self.write_frame(frame, slot, Either::Left(charge));
        }
        active_bytes.shrink_to(frame.remaining());
        let (done_sender, done) = oneshot::channel();
        let _ = self.writes.send(Write { size_bytes: frame.remaining(), active_bytes, done });
        self.write_frame(frame, slot, Either::Right(done_sender));
    }

    fn try_charge_small_frame(&self, frame: &Frame) -> Option<Charge> {
        let is_small = frame.remaining() <= MAX_UNTRACKED_BYTES;
        is_small.then(|| self.client.stalled_bytes.try_charge(frame.remaining())).flatten()
    }

    fn write_frame(&self, frame: Frame, _slot: OwnedSemaphorePermit, _quota: FrameQuota) {
        self.task.add_credit(frame.remaining());
        let buffer = WriteBuffer { frame, _slot, _quota };
        let _ = self.stream.lock().send_data(buffer, false);
    }
}

/// HTTP/2 drops this once it has written or discarded the frame.
pub(super) struct WriteBuffer {
    frame: Frame,
    _slot: OwnedSemaphorePermit,
    _quota: FrameQuota,
}

/// A small frame's own charge, or the signal that ends a larger one's [`Write`].
type FrameQuota = Either<Charge, oneshot::Sender<()>>;

impl Buf for WriteBuffer {
    fn remaining(&self) -> usize {
        self.frame.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.frame.chunk()
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        self.frame.chunks_vectored(slices)
    }

    fn advance(&mut self, size_bytes: usize) {
        self.frame.advance(size_bytes);
    }
}

struct Write {
    size_bytes: usize,
    active_bytes: Permit,
    done: oneshot::Receiver<()>,
}

impl Write {
    /// Fails if the response stalls and the client has no space for it. gRPC clients report that
    /// reason as `RESOURCE_EXHAUSTED`.
    async fn wait_until_done(
        mut self,
        client: Arc<ClientQuotas>,
        target_bytes: Arc<AtomicUsize>,
    ) -> Result<(), Reason> {
        if timeout(STALL_TIMEOUT, &mut self.done).await.is_ok() {
            target_bytes.fetch_max(2 * self.size_bytes, Relaxed);
        } else {
            target_bytes.store(MIN_TARGET_BYTES.max(self.size_bytes / 4), Relaxed);
            let charge = client.stalled_bytes.try_charge(self.size_bytes);
            let _charge = charge.ok_or(Reason::ENHANCE_YOUR_CALM)?;
            drop(self.active_bytes);
            let _ = self.done.await;
        }
        Ok(())
    }
}
