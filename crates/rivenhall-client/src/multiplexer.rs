//! The PublishSessions call of a connection that several producers share.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use futures::StreamExt;
use futures::channel::mpsc;
use parking_lot::Mutex;
use rivenhall_api::proto::session_response::Result as SessionResult;
use rivenhall_api::proto::{PublishRequest, PublishResponse, SessionRequest, SessionResponse};
use rivenhall_api::{GrpcClient, InputMonitor};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

/// A client's four calls stay below the 16,384 sessions that a node allows it.
const MAX_SESSIONS: usize = 4000;

/// Beyond this many open sessions, a producer closes its own as soon as it is idle.
const MAX_IDLE_SESSIONS: usize = MAX_SESSIONS / 2;

/// Holds a connection's call while that has a session.
#[derive(Clone, Default)]
pub(crate) struct LazyMultiplexer(Arc<tokio::sync::Mutex<Weak<Multiplexer>>>);

/// Dropping it cancels the call.
struct Multiplexer {
    /// Bounded by the permits, which are released when HTTP/2 takes their request.
    requests: mpsc::UnboundedSender<(SessionRequest, OwnedSemaphorePermit)>,
    routes: Arc<Mutex<Routes>>,
    /// One permit for each further session.
    session_capacity: Arc<Semaphore>,
    _reader: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Routes {
    /// By session. Each is bounded by the session's messages in flight.
    senders: HashMap<u64, mpsc::UnboundedSender<Result<PublishResponse, Status>>>,
    last_session: u64,
    /// Why the call has ended.
    end_status: Option<Status>,
}

/// The equivalent of one Publish stream. Dropping it closes the session.
pub(crate) struct Session {
    id: u64,
    multiplexer: Arc<Multiplexer>,
    responses: mpsc::UnboundedReceiver<Result<PublishResponse, Status>>,
    has_sent: bool,
    /// Released once the request that closes the session is sent.
    permit: Option<OwnedSemaphorePermit>,
}

impl LazyMultiplexer {
    /// Waits until the node has accepted the call, and that has capacity for a session.
    pub(crate) async fn open_session(
        &self,
        client: GrpcClient,
        input: InputMonitor,
    ) -> Result<Session, Status> {
        let multiplexer = self.get_or_start(client, input).await?;
        let permit = multiplexer.session_capacity.clone().acquire_owned().await;
        let permit = Some(permit.expect("the semaphore is never closed"));
        let (sender, responses) = mpsc::unbounded();
        let id = {
            let routes = &mut *multiplexer.routes.lock();
            routes.end_status.clone().map_or(Ok(()), Err)?;
            routes.last_session += 1;
            routes.senders.insert(routes.last_session, sender);
            routes.last_session
        };
        Ok(Session { id, multiplexer, responses, has_sent: false, permit })
    }

    async fn get_or_start(
        &self,
        mut client: GrpcClient,
        input: InputMonitor,
    ) -> Result<Arc<Multiplexer>, Status> {
        let mut current = self.0.lock().await;
        if let Some(open) = current.upgrade().filter(|it| it.routes.lock().end_status.is_none()) {
            return Ok(open);
        }
        let (requests, receiver) = mpsc::unbounded();
        let call = client.publish_sessions(receiver.map(|(request, _permit)| request));
        let responses = Box::pin(call).await?.into_inner();
        let routes = Arc::<Mutex<Routes>>::default();
        let router = ResponseRouter { routes: routes.clone(), input };
        let _reader = AbortOnDropHandle::new(tokio::spawn(router.run(responses)));
        let session_capacity = Semaphore::new(MAX_SESSIONS).into();
        let multiplexer = Arc::new(Multiplexer { requests, routes, session_capacity, _reader });
        *current = Arc::downgrade(&multiplexer);
        Ok(multiplexer)
    }
}

impl Session {
    /// `permit` is released when the connection takes the request.
    pub(crate) fn send_request(&mut self, request: PublishRequest, permit: OwnedSemaphorePermit) {
        let opens_session = !std::mem::replace(&mut self.has_sent, true);
        let request = SessionRequest { session: self.id, opens_session, request: Some(request) };
        // If the call has ended, the next response is its error.
        let _ = self.multiplexer.requests.unbounded_send((request, permit));
    }

    /// Cancel-safe.
    pub(crate) async fn receive_response(&mut self) -> Result<Option<PublishResponse>, Status> {
        match self.responses.next().await {
            Some(result) => result.map(Some),
            None => self.multiplexer.routes.lock().end_status.clone().map_or(Ok(None), Err),
        }
    }

    pub(crate) fn is_writable(&self) -> bool {
        !self.multiplexer.requests.is_closed()
    }

    pub(crate) fn may_stay_idle(&self) -> bool {
        MAX_SESSIONS - self.multiplexer.session_capacity.available_permits() <= MAX_IDLE_SESSIONS
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.multiplexer.routes.lock().senders.remove(&self.id);
        if let Some(permit) = self.permit.take().filter(|_| self.has_sent) {
            let request = SessionRequest { session: self.id, ..Default::default() };
            let _ = self.multiplexer.requests.unbounded_send((request, permit));
        }
    }
}

/// Dropping it ends every session, also if its runtime is shut down.
struct ResponseRouter {
    routes: Arc<Mutex<Routes>>,
    input: InputMonitor,
}

impl ResponseRouter {
    async fn run(self, mut responses: Streaming<SessionResponse>) {
        loop {
            match responses.message().await {
                Ok(Some(response)) => self.route_response(response),
                end => return self.routes.lock().end_status = end.err(),
            }
        }
    }

    fn route_response(&self, SessionResponse { session, result }: SessionResponse) {
        // The other producers' responses may be what delays a producer's own.
        self.input.record_progress();
        let result = match result {
            Some(SessionResult::Response(response)) => Ok(response),
            Some(SessionResult::Error(error)) => {
                Err(Status::new(error.code.into(), error.description))
            }
            None => return,
        };
        if let Some(sender) = self.routes.lock().senders.get(&session) {
            let _ = sender.unbounded_send(result);
        }
    }
}

impl Drop for ResponseRouter {
    fn drop(&mut self) {
        let routes = &mut *self.routes.lock();
        routes.end_status.get_or_insert_with(|| Status::unavailable("the call has ended"));
        routes.senders.clear();
    }
}
