//! Where a producer's responses go: to its own call, or to the buffer of a PublishSessions call.

use std::convert::Infallible;

use bytes::Buf;
use parking_lot::Mutex;
use prost::Message;
use rivenhall_api::proto::session_response::Result as SessionResult;
use rivenhall_api::proto::{PublishResponse, SessionError, SessionResponse};
use tokio::sync::Notify;
use tonic::Status;

use super::frame::Frame;
use super::responses::{MAX_UNTRACKED_BYTES, Reservation, ResponseSender};

/// gRPC's prefix, the session ID and the headers of the nested fields.
const ENVELOPE_BYTES: usize = 32;

/// Collects the small responses of one turn, up to [`MAX_UNTRACKED_BYTES`].
pub(super) struct ResponseBuffer {
    sender: ResponseSender,
    frame: Mutex<Frame>,
    filled: Notify,
}

impl ResponseBuffer {
    pub(super) fn new(sender: ResponseSender) -> Self {
        Self { sender, frame: Mutex::default(), filled: Notify::new() }
    }

    /// Cancel-safe.
    pub(super) async fn flush_continuously(&self) -> Infallible {
        loop {
            self.filled.notified().await;
            self.flush().await;
        }
    }

    pub(super) async fn flush(&self) {
        let reservation = self.sender.reserve_bytes(MAX_UNTRACKED_BYTES).await;
        let frame = std::mem::take(&mut *self.frame.lock());
        if frame.has_remaining() {
            self.sender.send_frame(reservation, frame);
        }
    }

    fn has_capacity(&self, size_bytes: usize) -> bool {
        self.frame.lock().remaining() + size_bytes + ENVELOPE_BYTES <= MAX_UNTRACKED_BYTES
    }

    /// Returns `None` if a response of `size_bytes` fits, until the caller's next `await`.
    async fn reserve_bytes(&self, size_bytes: usize) -> Option<Reservation> {
        if self.has_capacity(size_bytes) {
            return None;
        }
        let total_bytes = MAX_UNTRACKED_BYTES + size_bytes + ENVELOPE_BYTES;
        let reservation = Box::pin(self.sender.reserve_bytes(total_bytes)).await;
        // An earlier waiter may have sent the buffer.
        (!self.has_capacity(size_bytes)).then_some(reservation)
    }

    /// With a `reservation`, the whole buffer is sent, so the responses stay in order.
    fn append_response(&self, reservation: Option<Reservation>, response: &SessionResponse) {
        let frame = &mut *self.frame.lock();
        let was_empty = !frame.has_remaining();
        frame.append_message(response);
        match reservation {
            Some(reservation) => self.sender.send_frame(reservation, std::mem::take(frame)),
            None if was_empty => self.filled.notify_one(),
            None => {}
        }
    }
}

pub(super) struct PublishResponder<'a> {
    pub(super) sender: &'a ResponseSender,
    session: Option<(&'a ResponseBuffer, u64)>,
}

impl<'a> PublishResponder<'a> {
    pub(super) fn new_for_stream(sender: &'a ResponseSender) -> Self {
        Self { sender, session: None }
    }

    pub(super) fn new_for_session(buffer: &'a ResponseBuffer, session: u64) -> Self {
        Self { sender: &buffer.sender, session: Some((buffer, session)) }
    }

    /// No `await` may separate this from [`Self::send_response`].
    pub(super) async fn reserve_bytes(&self, size_bytes: usize) -> Option<Reservation> {
        match self.session {
            Some((buffer, _)) => buffer.reserve_bytes(size_bytes).await,
            None => Some(self.sender.reserve_bytes(size_bytes).await),
        }
    }

    pub(super) fn send_response(
        &self,
        reservation: Option<Reservation>,
        response: PublishResponse,
    ) {
        let Some((buffer, session)) = self.session else {
            return self.sender.send_message(reservation.expect("a stream has one"), &response);
        };
        let result = Some(SessionResult::Response(response));
        buffer.append_response(reservation, &SessionResponse { session, result });
    }

    pub(super) async fn reserve_and_send(&self, response: PublishResponse) {
        match self.session {
            Some(_) => self.send_session_result(Some(SessionResult::Response(response))).await,
            None => Box::pin(self.sender.reserve_and_send(&response)).await,
        }
    }

    pub(super) async fn send_error(&self, status: &Status) {
        let error =
            SessionError { code: status.code().into(), description: status.message().into() };
        self.send_session_result(Some(SessionResult::Error(error))).await;
    }

    pub(super) async fn send_session_result(&self, result: Option<SessionResult>) {
        let (buffer, session) = self.session.expect("the responder belongs to a session");
        let response = SessionResponse { session, result };
        buffer.append_response(buffer.reserve_bytes(response.encoded_len()).await, &response);
    }
}
