//! What the handlers of all calls share, and the unary calls.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rivenhall_api::proto::broadcast_service_server::BroadcastService;
use rivenhall_api::{decode_cursor, proto};
use rivenhall_protocol::{
    Committee, Cursor, EquivocationProof, InvalidInput, MessageCertificate, MessageId, NodeId,
    Phase,
};
use rivenhall_storage::{StorageError, StoreReader};
use tonic::{Request, Response, Status};
use tracing::error;

use super::authorization::Caller;
use super::{TARGET_RESPONSE_BYTES, consumers, retention};
use crate::engine::{EngineHandle, EngineStopped};
use crate::monitor::Monitor;
use crate::supervisor::Supervisor;

/// Longer than an idle node's maintenance interval, and shorter than a client's call timeout.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct NodeService {
    pub(super) committee: Arc<Committee>,
    pub(super) node: NodeId,
    pub(super) engine: EngineHandle,
    pub(super) store: StoreReader,
    pub(super) monitor: Arc<Monitor>,
    pub(super) supervisor: Supervisor,
}

impl NodeService {
    /// Runs `read`, which may wait for the disk, on a blocking thread.
    pub(super) async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&StoreReader) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, Status> {
        let store = self.store.clone();
        let result = self.supervisor.spawn_blocking(move || read(&store)).await;
        result.map_err(|error| Status::internal(error.to_string()))?.map_err(|error| {
            if let StorageError::Deleted = error {
                return retention::create_deleted_status(self);
            }
            error!(%error, "cannot read the log for a client");
            Status::unavailable(format!("the node cannot read its log; use another node: {error}"))
        })
    }

    /// What a call reserves before it reads the store: the largest response that it can build.
    pub(super) fn get_read_bytes(&self) -> usize {
        TARGET_RESPONSE_BYTES + self.committee.limits().max_payload_bytes
    }

    /// Clients try each node once for a certificate, so this waits for the repair of damage (S1).
    async fn load_certificate(&self, id: MessageId) -> Result<Option<MessageCertificate>, Status> {
        let deadline = Instant::now() + REPAIR_TIMEOUT;
        loop {
            let read = self.read_store(move |store| match store.get_certificate(id) {
                Err(error) if error.is_damage() && Instant::now() < deadline => Ok(None),
                result => result.map(Some),
            });
            match read.await? {
                Some(certificate) => return Ok(certificate),
                None => tokio::time::sleep(REPAIR_POLL_INTERVAL).await,
            }
        }
    }

    /// S2: until it is active, the node may lack what it delivered before it lost its disk.
    async fn check_active_phase(&self) -> Result<(), Status> {
        match self.engine.get_status().await?.phase {
            Phase::Active => Ok(()),
            phase => Err(Status::unavailable(phase.to_string())),
        }
    }

    pub(super) fn decode_cursor(&self, ids: &[proto::MessageId]) -> Result<Cursor, InvalidInput> {
        let cursor = decode_cursor(ids)?;
        let result = cursor.validate(&self.committee);
        result.map(|()| cursor).map_err(|error| InvalidInput { parameter: "cursor entry", ..error })
    }
}

#[tonic::async_trait]
impl BroadcastService for NodeService {
    async fn commit_cursor(
        &self,
        request: Request<proto::CommitCursorRequest>,
    ) -> Result<Response<proto::CommitCursorResponse>, Status> {
        let caller = Caller::from_extensions(request.extensions());
        consumers::commit_cursor(self, &caller, request.into_inner()).await.map(Response::new)
    }

    async fn list_consumers(
        &self,
        request: Request<proto::ListConsumersRequest>,
    ) -> Result<Response<proto::ListConsumersResponse>, Status> {
        let caller = Caller::from_extensions(request.extensions());
        consumers::list_consumers(self, &caller, request.into_inner()).await.map(Response::new)
    }

    async fn set_abandoned(
        &self,
        request: Request<proto::SetAbandonedRequest>,
    ) -> Result<Response<proto::SetAbandonedResponse>, Status> {
        let caller = Caller::from_extensions(request.extensions());
        retention::set_abandoned(self, &caller, request.into_inner()).await.map(Response::new)
    }

    async fn get_status(
        &self,
        _request: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::GetStatusResponse>, Status> {
        Ok(Response::new(self.monitor.get_status().await?))
    }

    async fn get_producer(
        &self,
        request: Request<proto::GetProducerRequest>,
    ) -> Result<Response<proto::GetProducerResponse>, Status> {
        let proto::GetProducerRequest { firm, producer } = request.into_inner();
        let node = *self.committee.get_firm_nodes(&firm).first().ok_or_else(|| {
            reject_input(InvalidInput::new("firm", &firm, "it is not in the committee"))
        })?;
        let producer = producer.parse().map_err(reject_input)?;
        self.check_active_phase().await?;
        let progress = self.engine.get_producer_progress(node, producer).await?;
        Ok(Response::new(proto::GetProducerResponse {
            delivered_sequence: progress.delivered_number,
            acked_sequence: progress.acked_number,
        }))
    }

    async fn get_evidence(
        &self,
        request: Request<proto::GetEvidenceRequest>,
    ) -> Result<Response<proto::GetEvidenceResponse>, Status> {
        let id = request.get_ref().node;
        let node = self.committee.node_ids().nth(id as usize).ok_or_else(|| {
            let rule = format!("the committee has only nodes 0 to {}", self.committee.size() - 1);
            reject_input(InvalidInput::new("node", id, rule))
        })?;
        let evidence = self.engine.get_evidence(node).await?.ok_or_else(|| {
            Status::not_found(format!("node {} has no evidence against node {node}", self.node))
        })?;
        let evidence_json =
            serde_json::to_string(&EquivocationProof::new(evidence, &self.committee))
                .map_err(|error| Status::internal(error.to_string()))?;
        Ok(Response::new(proto::GetEvidenceResponse { evidence_json }))
    }

    async fn get_certificate(
        &self,
        request: Request<proto::GetCertificateRequest>,
    ) -> Result<Response<proto::GetCertificateResponse>, Status> {
        let id = request.get_ref().id.ok_or_else(|| Status::invalid_argument("id is required"))?;
        let id = MessageId::try_from(id).map_err(reject_input)?;
        Cursor::from_iter([id]).validate(&self.committee).map_err(reject_input)?;
        let Some(certificate) = self.load_certificate(id).await? else {
            self.check_active_phase().await?;
            let count = self.store.get_delivered_cursor().get(id.sender);
            return Err(Status::not_found(format!(
                "node {} has not delivered message {id}; it has {count} messages of sender {}",
                self.node, id.sender
            )));
        };
        Caller::from_extensions(request.extensions()).check_certificate(&certificate)?;
        Ok(Response::new(proto::GetCertificateResponse {
            certificate: certificate.encode().into(),
            certificate_json: serde_json::to_string(&certificate)
                .map_err(|error| Status::internal(error.to_string()))?,
        }))
    }
}

pub(super) fn reject_input(error: InvalidInput) -> Status {
    Status::invalid_argument(error.to_string())
}

impl From<EngineStopped> for Status {
    fn from(error: EngineStopped) -> Self {
        Self::unavailable(error.to_string())
    }
}
