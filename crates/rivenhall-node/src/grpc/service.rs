//! What the handlers of all calls share, and the unary calls.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rivenhall_api::proto::broadcast_service_server::BroadcastService;
use rivenhall_api::{decode_cursor, encode_cursor, get_max_request_bytes, proto};
use rivenhall_protocol::{
    Committee, Cursor, EquivocationProof, InvalidInput, MemberStatus, MessageCertificate,
    MessageId, NodeId, Phase,
};
use rivenhall_storage::{StorageError, StoreReader};
use tonic::{Request, Response, Status};
use tracing::error;

use super::authorization::Caller;
use super::{TARGET_RESPONSE_BYTES, consumers, retention};
use crate::engine::{EngineHandle, EngineStopped};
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

    pub(super) fn decode_cursor(&self, ids: &[proto::MessageId]) -> Result<Cursor, InvalidInput> {
        let cursor = decode_cursor(ids)?;
        let result = cursor.validate(&self.committee);
        result.map(|()| cursor).map_err(|error| InvalidInput { parameter: "cursor entry", ..error })
    }

    fn encode_member(&self, member: &MemberStatus) -> proto::MemberStatus {
        proto::MemberStatus {
            node: member.node.0.into(),
            firm: self.committee.firm_name(member.node).to_owned(),
            round_trip_us: member.round_trip.map(|duration| duration.as_micros() as u64),
            stored_height: member.stored_height.0,
            acked_height: member.acked_height.0,
            delivered_height: member.delivered_height.0,
            fault_count: member.fault_count,
            conflict_count: member.conflict_count,
            recovery_count: member.incarnation.count(),
            received_bytes: self.engine.get_received_bytes(member.node),
        }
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
        let status = self.engine.get_status().await?;
        let readiness = self.engine.watch_ready().borrow().clone();
        let list_nodes = |is_listed: fn(&MemberStatus) -> bool| {
            let members = status.members.iter().filter(|member| is_listed(member));
            members.map(|member| member.node.0.into()).collect::<Vec<u32>>()
        };
        let mut connected_peers = list_nodes(|member| member.is_connected);
        connected_peers.retain(|&node| node != u32::from(self.node.0));
        Ok(Response::new(proto::GetStatusResponse {
            node: self.node.0.into(),
            firm: self.committee.firm_name(self.node).to_owned(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            committee_digest: self.committee.digest().0.to_vec().into(),
            committee_size: self.committee.size() as u32,
            quorum: self.committee.quorum() as u32,
            warnings: status.warnings.iter().map(ToString::to_string).collect(),
            ready: readiness.is_ready(),
            not_ready_reason: if readiness.is_ready() {
                String::new()
            } else {
                readiness.to_string()
            },
            has_quorum: status.has_quorum,
            connected_peers,
            // The store has only durable deliveries (B5), unlike `status`.
            delivered: encode_cursor(&self.store.get_delivered_cursor()),
            equivocating_nodes: list_nodes(|member| member.has_equivocated),
            store_size_bytes: self.store.get_size_bytes(),
            retention: Some(retention::encode_status(self, &status.retention)),
            verified_signature_count: self.committee.count_verified_signatures(),
            queued_bytes: status.queued_bytes as u64,
            max_payload_bytes: self.committee.limits().max_payload_bytes as u64,
            max_request_bytes: get_max_request_bytes(&self.committee) as u64,
            members: status.members.iter().map(|member| self.encode_member(member)).collect(),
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
            // S2: the node may have delivered the message before it lost its disk.
            let phase = self.engine.get_status().await?.phase;
            if phase != Phase::Active {
                return Err(Status::unavailable(phase.to_string()));
            }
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
