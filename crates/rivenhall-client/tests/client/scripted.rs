//! A gRPC server with a node's address and TLS identity, whose responses the test chooses.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::StreamExt;
use rivenhall_api::proto::broadcast_service_server::{BroadcastService, BroadcastServiceServer};
use rivenhall_api::proto::{self, RefusalReason, publish_response, session_response};
use rivenhall_client::Client;
use tokio::runtime::{self, Runtime};
use tokio::sync::{mpsc, oneshot, watch};
use tokio_stream::wrappers::ReceiverStream;
use tonic::codegen::BoxStream;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Identity, Server, ServerTlsConfig};
use tonic::{Request, Response, Status, Streaming};

use crate::{Cluster, connect_to_firm, run_with_timeout};

const CHANNEL_CAPACITY: usize = 64;

/// In the year 2096, as after a clock error.
pub(crate) const EXPIRY_UNIX_MS: u64 = 4_000_000_000_000;
/// The certificate of a message with this sequence takes longer than the timeout of a call.
/// Node 0 fails at once if the sender is 1 or 2.
pub(crate) const ARCHIVED_SEQUENCE: u64 = 1000;

/// A client of a firm with two scripted nodes.
pub(crate) struct ScriptedFirm {
    pub(crate) client: Client,
    pub(crate) nodes: [ScriptedNode; 2],
    _cluster: Cluster,
}

impl ScriptedFirm {
    pub(crate) async fn start() -> Self {
        Self::start_in(Cluster::generate()).await
    }

    pub(crate) async fn start_in(cluster: Cluster) -> Self {
        // Node 1 starts last. Otherwise the client would select it if node 0 took over 500 ms.
        let first_node = ScriptedNode::start(&cluster, 0);
        let client = connect_to_firm(&cluster).await;
        Self { client, nodes: [first_node, ScriptedNode::start(&cluster, 1)], _cluster: cluster }
    }
}

pub(crate) struct ScriptedNode {
    pub(crate) status: watch::Sender<proto::GetStatusResponse>,
    /// How many status requests have arrived.
    pub(crate) status_count: Arc<AtomicUsize>,
    /// The error with which commits fail, if any.
    pub(crate) commit_error: watch::Sender<Option<Status>>,
    /// Commits get no response while this is true.
    pub(crate) is_sync_stalled: watch::Sender<bool>,
    pub(crate) commit_delay: watch::Sender<std::time::Duration>,
    /// Whether requests for the committee's history fail with `UNAVAILABLE`, or get an empty report.
    pub(crate) is_history_unavailable: watch::Sender<bool>,
    /// The encoded `DirectoryProof` that each request for the encryption keys gets.
    pub(crate) key_proof: watch::Sender<Vec<u8>>,
    publish_calls: mpsc::Receiver<PublishCall>,
    subscribe_calls: mpsc::Receiver<SubscribeCall>,
    /// One thread, so that blocking it pauses the server and dropping it closes every socket.
    runtime: Option<Runtime>,
    pause_guard: Option<std::sync::mpsc::SyncSender<()>>,
}

impl ScriptedNode {
    fn start(cluster: &Cluster, node: u16) -> Self {
        let config = cluster.load_config(node);
        let [certificate, key] =
            [config.tls.certificate, config.tls.key].map(|path| std::fs::read(path).unwrap());
        let tls = ServerTlsConfig::new().identity(Identity::from_pem(certificate, key));
        let (publish_sender, publish_calls) = mpsc::channel(CHANNEL_CAPACITY);
        let (subscribe_sender, subscribe_calls) = mpsc::channel(CHANNEL_CAPACITY);
        let (status, commit_error) = (watch::Sender::default(), watch::Sender::default());
        let is_sync_stalled = watch::Sender::default();
        let commit_delay = watch::Sender::default();
        let is_history_unavailable = watch::Sender::default();
        let key_proof = watch::Sender::default();
        let status_count = Arc::<AtomicUsize>::default();
        let service = BroadcastServiceServer::new(Service {
            node,
            status: status.subscribe(),
            status_count: status_count.clone(),
            commit_error: commit_error.subscribe(),
            is_sync_stalled: is_sync_stalled.subscribe(),
            commit_delay: commit_delay.subscribe(),
            is_history_unavailable: is_history_unavailable.subscribe(),
            key_proof: key_proof.subscribe(),
            publish_sender,
            subscribe_sender,
        });

        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = {
            let _context = runtime.enter();
            TcpIncoming::bind(config.listen.grpc).unwrap().with_nodelay(Some(true))
        };
        let server = Server::builder().tls_config(tls).unwrap();
        runtime.spawn(server.serve_with_incoming(service, listener));
        Self {
            status,
            status_count,
            commit_error,
            is_sync_stalled,
            commit_delay,
            is_history_unavailable,
            key_proof,
            publish_calls,
            subscribe_calls,
            runtime: Some(runtime),
            pause_guard: None,
        }
    }

    /// Waits for a Publish stream that carries `numbers`. Streams without a request are skipped.
    pub(crate) async fn accept_publish(&mut self, numbers: RangeInclusive<u64>) -> PublishCall {
        loop {
            let mut call = run_with_timeout(self.publish_calls.recv()).await.unwrap();
            if call.try_read_messages(numbers.clone()).await.is_some() {
                return call;
            }
        }
    }

    /// Waits for a Publish stream, and reads its first request. Cancelling it may lose a stream.
    pub(crate) async fn accept_any_publish(&mut self) -> PublishCall {
        loop {
            let mut call = self.publish_calls.recv().await.unwrap();
            if let Some(Ok(request)) = call.stream.next().await {
                call.requests.push(request);
                return call;
            }
        }
    }

    pub(crate) async fn accept_subscribe(&mut self) -> SubscribeCall {
        run_with_timeout(self.subscribe_calls.recv()).await.unwrap()
    }

    /// Leaves all sockets open and stops serving them, like SIGSTOP.
    pub(crate) async fn pause(&mut self) {
        let (pause_guard, resumed) = std::sync::mpsc::sync_channel(0);
        let (paused_sender, paused) = oneshot::channel();
        self.pause_guard = Some(pause_guard);
        self.runtime.as_ref().unwrap().spawn(async move {
            paused_sender.send(()).unwrap();
            resumed.recv()
        });
        paused.await.unwrap();
    }

    pub(crate) fn resume(&mut self) {
        self.pause_guard = None;
    }

    pub(crate) async fn stop(&mut self) {
        let runtime = self.runtime.take();
        tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();
    }
}

impl Drop for ScriptedNode {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Dropping it ends the stream, which leaves every message without a response unknown.
pub(crate) struct PublishCall {
    node: u16,
    /// Those read so far.
    pub(crate) requests: Vec<proto::PublishRequest>,
    stream: BoxStream<proto::PublishRequest>,
    responses: mpsc::Sender<Result<proto::PublishResponse, Status>>,
}

impl PublishCall {
    /// Asserts that the next requests carry exactly `numbers`.
    pub(crate) async fn read_messages(&mut self, numbers: RangeInclusive<u64>) {
        self.try_read_messages(numbers).await.expect("the client ended the stream");
    }

    async fn try_read_messages(&mut self, numbers: RangeInclusive<u64>) -> Option<()> {
        let mut next_number = *numbers.start();
        while next_number <= *numbers.end() {
            let request = run_with_timeout(self.stream.next()).await?.ok()?;
            assert_eq!(request.first_producer_sequence, next_number);
            next_number += request.messages.len() as u64;
            self.requests.push(request);
        }
        assert_eq!(next_number, numbers.end() + 1, "the client sent more than {numbers:?}");
        Some(())
    }

    /// Certifies each request as it arrives, until the client ends the stream. Returns their count.
    pub(crate) async fn certify_all_requests(mut self) -> u64 {
        let mut request_count = 0;
        while let Some(Ok(request)) = self.stream.next().await {
            let first_number = request.first_producer_sequence;
            drop(self.responses.reserve().await);
            self.send_receipts(first_number..=first_number + request.messages.len() as u64 - 1);
            request_count += 1;
        }
        request_count
    }

    /// Sends receipts whose message sequence equals their producer sequence.
    pub(crate) fn send_receipts(&self, numbers: RangeInclusive<u64>) {
        let create_receipt = |number| proto::Receipt {
            id: Some(proto::MessageId { sender: self.node.into(), sequence: number }),
            producer_sequence: number,
            fingerprint: vec![0; 32].into(),
            ..Default::default()
        };
        self.send_receipt_batch(numbers.map(create_receipt).collect());
    }

    /// Does nothing once the client has left the stream.
    pub(crate) fn try_send_receipt(&self, number: u64) {
        if !self.responses.is_closed() {
            self.send_receipts(number..=number);
        }
    }

    pub(crate) fn send_receipt_batch(&self, receipts: Vec<proto::Receipt>) {
        self.send_result(publish_response::Result::Certified(proto::ReceiptBatch { receipts }));
    }

    pub(crate) fn send_refusal(&self, reason: RefusalReason, first_number: u64, next_number: u64) {
        let is_temporary = matches!(reason, RefusalReason::Overloaded | RefusalReason::NoQuorum);
        self.send_result(publish_response::Result::Refused(proto::Refusal {
            reason: reason.into(),
            description: format!("scripted {reason:?}"),
            first_producer_sequence: first_number,
            next_producer_sequence: next_number,
            retry_delay_ms: is_temporary.then_some(10),
            producer_expiry_unix_ms: (reason == RefusalReason::ProducerExpired)
                .then_some(EXPIRY_UNIX_MS),
        }));
    }

    pub(crate) fn send_progress_report(&self) {
        let _ = self.responses.try_send(Ok(proto::PublishResponse::default()));
    }

    fn send_result(&self, result: publish_response::Result) {
        self.responses.try_send(Ok(proto::PublishResponse { result: Some(result) })).unwrap();
    }

    /// Waits until the client has processed the responses and left the stream.
    pub(crate) async fn wait_until_closed(self) {
        run_with_timeout(self.responses.closed()).await;
    }
}

pub(crate) struct SubscribeCall {
    pub(crate) request: proto::SubscribeRequest,
    pub(crate) responses: mpsc::Sender<Result<proto::SubscribeResponse, Status>>,
}

impl SubscribeCall {
    pub(crate) fn send_response(&self, response: proto::SubscribeResponse) {
        self.responses.try_send(Ok(response)).unwrap();
    }
}

struct Service {
    node: u16,
    status_count: Arc<AtomicUsize>,
    status: watch::Receiver<proto::GetStatusResponse>,
    commit_error: watch::Receiver<Option<Status>>,
    is_sync_stalled: watch::Receiver<bool>,
    commit_delay: watch::Receiver<std::time::Duration>,
    is_history_unavailable: watch::Receiver<bool>,
    key_proof: watch::Receiver<Vec<u8>>,
    publish_sender: mpsc::Sender<PublishCall>,
    subscribe_sender: mpsc::Sender<SubscribeCall>,
}

#[tonic::async_trait]
impl BroadcastService for Service {
    async fn publish(
        &self,
        request: Request<Streaming<proto::PublishRequest>>,
    ) -> Result<Response<BoxStream<proto::PublishResponse>>, Status> {
        let (responses, receiver) = mpsc::channel(CHANNEL_CAPACITY);
        let stream = request.into_inner().boxed();
        let call = PublishCall { node: self.node, requests: Vec::new(), stream, responses };
        self.publish_sender.send(call).await.map_err(|_| Status::unavailable("stopped"))?;
        Ok(Response::new(Box::pin(ReceiverStream::new(receiver))))
    }

    /// Presents each session as a [`PublishCall`].
    async fn publish_sessions(
        &self,
        request: Request<Streaming<proto::SessionRequest>>,
    ) -> Result<Response<BoxStream<proto::SessionResponse>>, Status> {
        let (node, publish_sender) = (self.node, self.publish_sender.clone());
        let mut sessions = HashMap::new();
        let requests = request.into_inner().filter_map(async |request| request.ok());
        let response_streams = requests.map(move |request| {
            let (session, mut call) = (request.session, None);
            if request.opens_session {
                // Bounded by the window of the producer under test.
                let (request_sender, requests) = futures::channel::mpsc::unbounded();
                let (responses, receiver) = mpsc::channel(CHANNEL_CAPACITY);
                let stream = requests.boxed();
                call =
                    Some((PublishCall { node, requests: Vec::new(), stream, responses }, receiver));
                sessions.insert(session, request_sender);
            }
            match request.request {
                Some(request) => drop(sessions[&session].unbounded_send(Ok(request))),
                None => drop(sessions.remove(&session)),
            }
            let publish_sender = publish_sender.clone();
            let serve = async move {
                let Some((call, receiver)) = call else { return futures::stream::empty().boxed() };
                drop(publish_sender.send(call).await);
                let responses = ReceiverStream::new(receiver)
                    .map(|it| session_response::Result::Response(it.unwrap()));
                let error = proto::SessionError {
                    code: tonic::Code::Unavailable.into(),
                    description: "ended".into(),
                };
                responses
                    .chain(futures::stream::iter([session_response::Result::Error(error)]))
                    .boxed()
            };
            let results = futures::FutureExt::flatten_stream(serve);
            results.map(move |it| Ok(proto::SessionResponse { session, result: Some(it) })).boxed()
        });
        Ok(Response::new(response_streams.flatten_unordered(None).boxed()))
    }

    async fn subscribe(
        &self,
        request: Request<proto::SubscribeRequest>,
    ) -> Result<Response<BoxStream<proto::SubscribeResponse>>, Status> {
        let (responses, receiver) = mpsc::channel(CHANNEL_CAPACITY);
        let call = SubscribeCall { request: request.into_inner(), responses };
        self.subscribe_sender.send(call).await.map_err(|_| Status::unavailable("stopped"))?;
        Ok(Response::new(Box::pin(ReceiverStream::new(receiver))))
    }

    async fn get_status(
        &self,
        _: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::GetStatusResponse>, Status> {
        self.status_count.fetch_add(1, Relaxed);
        Ok(Response::new(proto::GetStatusResponse {
            node: self.node.into(),
            ..self.status.borrow().clone()
        }))
    }

    async fn list_consumers(
        &self,
        _: Request<proto::ListConsumersRequest>,
    ) -> Result<Response<proto::ListConsumersResponse>, Status> {
        Ok(Response::new(proto::ListConsumersResponse { consumers: vec![Default::default()] }))
    }

    async fn commit_cursor(
        &self,
        _: Request<proto::CommitCursorRequest>,
    ) -> Result<Response<proto::CommitCursorResponse>, Status> {
        drop(self.is_sync_stalled.clone().wait_for(|is_stalled| !is_stalled).await);
        let delay = *self.commit_delay.borrow();
        tokio::time::sleep(delay).await;
        self.commit_error.borrow().clone().map_or(Ok(Response::new(Default::default())), Err)
    }

    async fn get_governance(
        &self,
        _: Request<proto::GetGovernanceRequest>,
    ) -> Result<Response<proto::GetGovernanceResponse>, Status> {
        match *self.is_history_unavailable.borrow() {
            true => Err(Status::unavailable("no history")),
            false => Ok(Response::new(Default::default())),
        }
    }

    async fn get_encryption_keys(
        &self,
        _: Request<proto::GetEncryptionKeysRequest>,
    ) -> Result<Response<proto::GetEncryptionKeysResponse>, Status> {
        let proof = self.key_proof.borrow().clone().into();
        Ok(Response::new(proto::GetEncryptionKeysResponse { proof, ..Default::default() }))
    }

    async fn get_evidence(
        &self,
        _request: Request<proto::GetEvidenceRequest>,
    ) -> Result<Response<proto::GetEvidenceResponse>, Status> {
        Err(Status::not_found("no evidence"))
    }

    async fn get_certificate(
        &self,
        request: Request<proto::GetCertificateRequest>,
    ) -> Result<Response<proto::GetCertificateResponse>, Status> {
        if let Some(id) = request.get_ref().id.filter(|id| id.sequence == ARCHIVED_SEQUENCE) {
            match (self.node, id.sender) {
                (0, 1) => return Err(Status::not_found("not delivered")),
                (0, 2) => return Err(Status::unavailable("no archive")),
                _ => tokio::time::sleep(std::time::Duration::from_secs(4)).await,
            }
        }
        let certificate = "not a certificate".into();
        Ok(Response::new(proto::GetCertificateResponse { certificate, ..Default::default() }))
    }
}
