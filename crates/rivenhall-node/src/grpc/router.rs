//! Passes each call to its handler: directly if it reads the store, and otherwise through tonic.
//!
//! tonic keeps a buffer as large as a stream's largest message for as long as the stream is open,
//! which no quota could bound, so the long-lived calls do not use it.

use std::sync::{Arc, OnceLock};

use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, Full, StreamBody};
use rivenhall_api::proto::Method;
use rivenhall_api::proto::broadcast_service_server::SERVICE_NAME;
use rivenhall_api::{COMMITTEE_DIGEST_KEY, PROGRESS_REPORTS_KEY, get_max_request_bytes};
use rivenhall_protocol::{InvalidInput, SharedCommittee};
use tonic::body::Body;
use tonic::codegen::Service;
use tonic::codegen::http::request::Parts;
use tonic::codegen::http::{HeaderMap, Request};
use tonic::service::Routes;
use tonic::{Code, Status};

use super::authorization::Caller;
use super::frame::Frame;
use super::lookups::serve_lookup;
use super::publish::{PublishContext, PublishStream};
use super::requests::{RequestLimit, RequestReceiver};
use super::responses::{Reservation, Responder, ResponseSender};
use super::service::NodeService;
use super::session_requests::RequestSource;
use super::session_responses::PublishResponder;
use super::sessions::serve_sessions;
use super::subscribe::SubscribeStream;
use crate::engine::EngineStopped;

/// An estimate that also covers the fixed fields at 4 nodes.
const STATUS_BYTES_PER_NODE: usize = 1 << 10;

/// Of health checks and reflection, whose requests hold a host name and a symbol.
const MAX_AUXILIARY_REQUEST_BYTES: usize = 1 << 10;

/// tonic's buffers and queued responses for a stream that has asked for the largest descriptors.
const REFLECTION_STREAM_BYTES: usize = 128 << 10;

/// Returns the limit on one request of a call to `path`.
pub(super) fn select_request_limit(path: &str, committee: &SharedCommittee) -> RequestLimit {
    let committee = parse_method_name(path).map(|_| committee.clone());
    Box::new(move || {
        committee.as_ref().map_or(MAX_AUXILIARY_REQUEST_BYTES, |it| get_max_request_bytes(it))
    })
}

/// `None` for a path outside the broadcast service.
fn parse_method_name(path: &str) -> Option<&str> {
    path.trim_start_matches('/').strip_prefix(SERVICE_NAME)?.strip_prefix('/')
}

pub(super) struct Call {
    pub(super) head: Parts,
    pub(super) requests: RequestReceiver,
    pub(super) responder: Responder,
}

pub(super) struct Router {
    pub(super) service: NodeService,
    pub(super) routes: Routes,
}

impl Router {
    pub(super) async fn serve_call(self: Arc<Self>, Call { head, requests, responder }: Call) {
        let Some(method) = parse_method_name(head.uri.path()) else {
            return self.serve_auxiliary_call(Call { head, requests, responder }).await;
        };
        let caller = Caller::from_extensions(&head.extensions);
        let method = match self.admit_call(method, &head.headers, &caller) {
            Ok(method) => method,
            Err(status) => return responder.reject_call(status),
        };
        match method {
            Method::Publish | Method::PublishSessions => {
                let has_reports = head.headers.contains_key(PROGRESS_REPORTS_KEY);
                drop(head);
                self.serve_publish(method, requests, responder, caller, has_reports).await;
            }
            Method::Subscribe => {
                drop(head);
                self.serve_subscription(requests, responder, &caller).await;
            }
            Method::GetCertificate | Method::GetMessage | Method::FindCursor => {
                let service = &self.service;
                let serve =
                    |sender| Box::pin(serve_lookup(method, service, &caller, requests, sender));
                responder.run_handler(serve).await;
            }
            _ => {
                let serve = |sender| Box::pin(self.serve_unary(method, head, requests, sender));
                responder.run_handler(serve).await;
            }
        }
    }

    /// Health checks and reflection need no permission.
    async fn serve_auxiliary_call(&self, Call { head, requests, responder }: Call) {
        let is_reflection = head.uri.path().starts_with("/grpc.reflection.");
        let size_bytes = REFLECTION_STREAM_BYTES * usize::from(is_reflection);
        let charge = responder.client.stalled_bytes.try_charge(size_bytes);
        if is_reflection && charge.is_none() {
            let message = "this client has too many reflection streams or unread responses";
            return responder.reject_call(Status::resource_exhausted(message));
        }
        // Reflection ends with OK after an invalid request.
        let request_error = Arc::<OnceLock<Status>>::default();
        let request =
            Request::from_parts(head, create_streaming_body(requests, request_error.clone()));
        let serve = |sender| async move {
            self.call_tonic(request, sender, None).await?;
            request_error.get().cloned().map_or(Ok(()), Err)
        };
        responder.run_handler(serve).await;
    }

    fn admit_call(
        &self,
        name: &str,
        headers: &HeaderMap,
        caller: &Caller,
    ) -> Result<Method, Status> {
        let method = Method::from_name(name).ok_or_else(|| {
            Status::unimplemented(format!("the node has no method \"{name:.80}\""))
        })?;
        self.check_committee(headers)?;
        caller.check_method(method)?;
        Ok(method)
    }

    async fn serve_publish(
        &self,
        method: Method,
        requests: RequestReceiver,
        responder: Responder,
        caller: Arc<Caller>,
        has_reports: bool,
    ) {
        let supervisor = &self.service.supervisor;
        let (_drain_delay, drain_token) =
            (supervisor.delay_drain(), supervisor.create_drain_token());
        if drain_token.is_cancelled() {
            return responder.reject_call(EngineStopped.into());
        }
        let (client, input) = (responder.client.clone(), responder.input.clone());
        let context = &PublishContext { service: &self.service, client, caller, drain_token };
        if method == Method::PublishSessions {
            let serve = |sender| Box::pin(serve_sessions(context, requests, sender, input));
            return responder.run_handler(serve).await;
        }
        let serve = |sender| {
            Box::pin(async move {
                let requests = RequestSource::Stream(requests);
                let mut stream =
                    PublishStream::new(context, requests, has_reports.then_some(input));
                stream.run(&PublishResponder::new_for_stream(&sender)).await
            })
        };
        responder.run_handler(serve).await;
    }

    /// The request keeps its charge, which then stands for the subject patterns.
    async fn serve_subscription(
        &self,
        requests: RequestReceiver,
        responder: Responder,
        caller: &Caller,
    ) {
        let opened = requests.receive_only_request().await.and_then(|request| {
            let stream = SubscribeStream::new(self.service.clone(), &request.decode()?, caller)?;
            Ok((stream, request))
        });
        match opened {
            Ok((stream, _request)) => {
                let serve =
                    |sender: ResponseSender| Box::pin(stream.run(sender.into_subscription()));
                responder.run_handler(serve).await
            }
            Err(status) => responder.reject_call(status),
        }
    }

    async fn serve_unary(
        &self,
        method: Method,
        head: Parts,
        requests: RequestReceiver,
        sender: ResponseSender,
    ) -> Result<(), Status> {
        let request = requests.receive_only_request().await?;
        let reservation = match method {
            // These wait for the disk, and their responses are empty.
            Method::CommitCursor
            | Method::SetAbandoned
            | Method::Settle
            | Method::SubmitApprovals => None,
            // Every producer of a slow node asks for the status, and fails over if that is slow too.
            // The proof of the keys is smaller than a status, and waits for a quorum.
            Method::GetStatus | Method::GetEncryptionKeys => Some(
                sender.reserve_bytes(self.service.committee.size() * STATUS_BYTES_PER_NODE).await,
            ),
            _ => Some(sender.reserve_bytes(self.service.get_max_response_bytes()).await),
        };
        let body = Body::new(Full::new(request.frame.clone()));
        let (task, request) = (sender.task.clone(), Request::from_parts(head, body));
        task.prioritize(self.call_tonic(request, sender, reservation)).await
    }

    /// `reservation` is for the first response.
    async fn call_tonic(
        &self,
        request: Request<Body>,
        sender: ResponseSender,
        mut reservation: Option<Reservation>,
    ) -> Result<(), Status> {
        let Ok(response) = self.routes.clone().call(request).await;
        let (head, mut body) = response.into_parts();
        // A call that fails before its first response has the status in its headers.
        let mut trailers = head.headers;
        while let Some(frame) = body.frame().await {
            match frame?.into_data() {
                Ok(data) => {
                    let reservation = match reservation.take() {
                        Some(reservation) => reservation,
                        None => sender.reserve_bytes(data.len()).await,
                    };
                    sender.send_frame(reservation, Frame::from_bytes(data));
                }
                Err(frame) => trailers = frame.into_trailers().unwrap_or_default(),
            }
        }
        Status::from_header_map(&trailers)
            .filter(|status| status.code() != Code::Ok)
            .map_or(Ok(()), Err)
    }

    /// Rejects a call that names another committee. Its cursors and message IDs would silently
    /// refer to other messages.
    fn check_committee(&self, headers: &HeaderMap) -> Result<(), Status> {
        let digest = self.service.committee.genesis_digest().to_string();
        match headers.get(COMMITTEE_DIGEST_KEY).map(|value| value.as_bytes()) {
            Some(value) if !value.eq_ignore_ascii_case(digest.as_bytes()) => {
                let rule = format!(
                    "the node belongs to another committee, with digest {digest}; give the client \
                     the node's committee file"
                );
                let value = String::from_utf8_lossy(value);
                let error = InvalidInput::new("committee digest", value, rule);
                Err(Status::failed_precondition(error.to_string()))
            }
            _ => Ok(()),
        }
    }
}

/// For the health and reflection services. A request keeps its charge until tonic reads the next.
fn create_streaming_body(requests: RequestReceiver, error: Arc<OnceLock<Status>>) -> Body {
    let frames = stream::try_unfold((requests, None), |(mut requests, _previous)| async move {
        let request = requests.receive_request().await.transpose()?;
        Ok::<_, Status>(request.map(|request| (request.frame.clone(), (requests, Some(request)))))
    });
    let frames = frames.map_err(move |status| error.get_or_init(|| status).clone());
    Body::new(StreamBody::new(StreamExt::boxed(frames.map_ok(hyper::body::Frame::data))))
}
