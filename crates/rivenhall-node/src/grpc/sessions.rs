//! One PublishSessions call: many Publish streams that share one task, and one HTTP/2 frame per turn.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, Abortable};
use futures::{FutureExt, StreamExt, stream};
use rivenhall_api::{EncodedSessionRequest, InputMonitor};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;
use tokio::time::{Instant, timeout_at};
use tonic::Status;

use super::publish::{PublishContext, PublishStream, create_total_refusal, send_refusal};
use super::quota::Charge;
use super::requests::{EncodedRequest, RequestReceiver};
use super::responses::ResponseSender;
use super::session_requests::{RequestSource, SessionQueue};
use super::session_responses::{PublishResponder, ResponseBuffer};
use crate::engine::EngineStopped;

/// The limit on the requests that wait for their sessions. Beyond it, the call pauses.
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// While the call pauses, a session whose request has waited this long is refused, so that the
/// others continue. It exceeds the latency of a receipt, at which a paused session resumes.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);

/// Exists until the client closes the session, even after its last response.
struct SessionEntry {
    queue: SessionQueue,
    abort: AbortHandle,
    _charge: Charge,
}

struct Demultiplexer<'a> {
    context: &'a PublishContext<'a>,
    requests: RequestReceiver,
    buffer: &'a ResponseBuffer,
    input: InputMonitor,
    sessions: HashMap<u64, SessionEntry>,
    /// One permit per free byte of [`MAX_QUEUED_BYTES`].
    queue_capacity: Arc<Semaphore>,
    /// Whether a whole request has arrived since the last notification of a transfer.
    has_new_request: bool,
    /// When the queues are next checked against [`MAX_QUEUE_DELAY`].
    scan_time: Instant,
}

pub(super) async fn serve_sessions(
    context: &PublishContext<'_>,
    requests: RequestReceiver,
    sender: ResponseSender,
    input: InputMonitor,
) -> Result<(), Status> {
    let buffer = &ResponseBuffer::new(sender);
    let mut demultiplexer = Demultiplexer {
        context,
        requests,
        buffer,
        input,
        sessions: HashMap::new(),
        queue_capacity: Semaphore::new(MAX_QUEUED_BYTES).into(),
        has_new_request: false,
        scan_time: Instant::now(),
    };
    let mut result = Ok(());
    let sessions = stream::unfold((&mut demultiplexer, &mut result), |(state, result)| async {
        match state.accept_session().await {
            Ok(Some(session)) => return Some((session, (state, result))),
            Ok(None) => {}
            Err(status) => *result = Err(status),
        }
        // The requests that were read still get their receipts.
        state.sessions.values().for_each(|entry| entry.queue.finish());
        None
    });
    // Once Tokio's cooperative budget is used up, thousands of woken sessions would be polled in vain.
    let run_sessions = sessions.for_each_concurrent(None, unconstrained);
    tokio::select! {
        biased;
        () = run_sessions => {}
        never = unconstrained(buffer.flush_continuously()) => match never {},
    }
    buffer.flush().await;
    result
}

impl<'a> Demultiplexer<'a> {
    /// Passes requests to their sessions until one opens, and returns the future that serves it.
    async fn accept_session(
        &mut self,
    ) -> Result<Option<impl Future<Output = ()> + Send + use<'a>>, Status> {
        let PublishContext { service, client, .. } = self.context;
        while let Some(mut request) = self.receive_request().await? {
            let EncodedSessionRequest { session, opens_session, request: message } =
                request.decode()?;
            if session == 0 {
                return Err(Status::invalid_argument("session is 0; expected a positive ID"));
            }
            if (opens_session || message.is_none())
                && let Some(entry) = self.sessions.remove(&session)
            {
                entry.abort.abort();
            }
            let Some(message) = message else { continue };
            request.message = message;
            let permit = self.acquire_queue_capacity(request.frame.len()).await;
            if !opens_session {
                self.sessions.get(&session).inspect(|entry| entry.queue.push(request, permit));
                continue;
            }
            let responses = PublishResponder::new_for_session(self.buffer, session);
            let Some(_charge) = client.sessions.try_charge(1) else {
                send_refusal(service, &responses, create_total_refusal()).await;
                continue;
            };
            let (queue, requests) = RequestSource::new_for_session();
            queue.push(request, permit);
            let (abort, registration) = AbortHandle::new_pair();
            self.sessions.insert(session, SessionEntry { queue, abort, _charge });
            let serve = serve_session(self.context, requests, responses);
            return Ok(Some(Abortable::new(serve, registration).map(drop)));
        }
        Ok(None)
    }

    /// Reports progress while it waits for a request that is crossing a slow link.
    async fn receive_request(&mut self) -> Result<Option<EncodedRequest>, Status> {
        loop {
            tokio::select! {
                biased;
                request = self.requests.receive_request(), if !self.context.drain_token.is_cancelled() => {
                    self.has_new_request = true;
                    return request.transpose();
                }
                () = self.context.drain_token.cancelled() => return Err(EngineStopped.into()),
                () = self.input.wait_for_transfer() => {}
            }
            if !std::mem::take(&mut self.has_new_request) {
                PublishResponder::new_for_session(self.buffer, 0).send_session_result(None).await;
            }
        }
    }

    async fn acquire_queue_capacity(&mut self, size_bytes: usize) -> OwnedSemaphorePermit {
        let permit_count = size_bytes.min(MAX_QUEUED_BYTES) as u32;
        if let Ok(permit) = self.queue_capacity.clone().try_acquire_many_owned(permit_count) {
            return permit;
        }
        let mut acquire = pin!(self.queue_capacity.clone().acquire_many_owned(permit_count));
        loop {
            let now = Instant::now();
            if self.scan_time <= now {
                self.scan_time = now + MAX_QUEUE_DELAY / 4;
                self.sessions
                    .values()
                    .for_each(|it| it.queue.discard_if_older(now, MAX_QUEUE_DELAY));
            }
            if let Ok(permit) = timeout_at(self.scan_time, &mut acquire).await {
                return permit.expect("the semaphore is never closed");
            }
        }
    }
}

async fn serve_session(
    context: &PublishContext<'_>,
    requests: RequestSource,
    responses: PublishResponder<'_>,
) {
    let result = PublishStream::new(context, requests, None).run(&responses).await;
    if let Err(status) = result {
        responses.send_error(&status).await;
    }
}
