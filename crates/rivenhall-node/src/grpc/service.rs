//! What the handlers of all calls share, and the unary calls.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rivenhall_api::proto::broadcast_service_server::BroadcastService;
use rivenhall_api::{decode_cursor, proto};
use rivenhall_protocol::{
    Cursor, EquivocationProof, InvalidInput, MessageId, NodeId, Phase, ProducerName,
    ProducerProgress, SharedCommittee,
};
use rivenhall_storage::StoreReader;
use tokio::time::timeout;
use tonic::{Request, Response, Status};

use super::admission::Admission;
use super::authorization::Caller;
use super::dispatcher::Dispatcher;
use super::{TARGET_RESPONSE_BYTES, consumers, encryption, governance, retention};
use crate::engine::{EngineHandle, EngineStopped};
use crate::monitor::Monitor;
use crate::supervisor::Supervisor;

/// Below the 3 s that the clients wait for each node's `GetProducer`.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(2);
const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Longer than a round of reports between regions. It fits in the rest of those 3 s.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Clone)]
pub(super) struct NodeService {
    pub(super) committee: SharedCommittee,
    pub(super) node: NodeId,
    pub(super) engine: EngineHandle,
    pub(super) store: StoreReader,
    pub(super) monitor: Arc<Monitor>,
    pub(super) admission: Admission,
    pub(super) dispatcher: Arc<Dispatcher>,
    pub(super) supervisor: Supervisor,
}

impl NodeService {
    /// What a call reserves before it builds a response of unknown size.
    pub(super) fn get_max_response_bytes(&self) -> usize {
        TARGET_RESPONSE_BYTES + self.committee.max_limits().max_payload_bytes
    }

    /// S2: until it is active or a running learner, the node may lack what it delivered before it lost its disk.
    pub(super) async fn check_active_phase(&self) -> Result<(), Status> {
        match self.engine.get_status().await?.phase {
            Phase::Active | Phase::Learner => Ok(()),
            phase => Err(Status::unavailable(phase.to_string())),
        }
    }

    /// C1: waits until the node has delivered what a quorum had at the time of this call. Returns
    /// false after [`VERIFICATION_TIMEOUT`].
    async fn wait_until_verified(&self) -> Result<bool, EngineStopped> {
        let start_time = Instant::now();
        self.engine.request_probe().await?;
        while start_time.elapsed() < VERIFICATION_TIMEOUT {
            tokio::time::sleep(VERIFICATION_POLL_INTERVAL).await;
            let elapsed = start_time.elapsed();
            if self.engine.get_freshness().await?.1.is_some_and(|lag| lag < elapsed) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// B9: returns false if one of `ids` is unconfirmed after [`CONFIRMATION_TIMEOUT`].
    pub(super) async fn wait_for_confirmation(&self, ids: &[MessageId]) -> bool {
        let mut deliveries = self.engine.watch_deliveries();
        let is_confirmed = |_: &()| {
            let confirmed = self.store.get_confirmed_cursor();
            ids.iter().all(|&id| confirmed.covers(id))
        };
        let result = timeout(CONFIRMATION_TIMEOUT, deliveries.wait_for(is_confirmed)).await;
        result.is_ok_and(|result| result.is_ok())
    }

    /// B9: waits until clients may learn the producer's `delivered_number`.
    async fn wait_until_confirmed(
        &self,
        producer: ProducerName,
        progress: &ProducerProgress,
    ) -> Result<(), Status> {
        let (number, ids) = (progress.delivered_number, progress.last_messages.clone());
        if self.wait_for_confirmation(&ids).await {
            return Ok(());
        }
        // The unconfirmed messages may all be of other producers.
        let store = self.store.to_local();
        let read = move || store.is_number_confirmed(&producer, number, &ids);
        match self.supervisor.spawn_blocking(read).await {
            Ok(Ok(true)) => Ok(()),
            _ => Err(Status::unavailable(
                "no quorum has reported the delivery of the producer's last messages; retry, or \
                 use another node",
            )),
        }
    }

    pub(super) fn decode_cursor(&self, ids: &[proto::MessageId]) -> Result<Cursor, Status> {
        let cursor = decode_cursor(ids).map_err(reject_input)?;
        let result = cursor.validate(&self.committee);
        result.map(|()| cursor).map_err(|error| {
            self.reject_member(InvalidInput { parameter: "cursor entry", ..error })
        })
    }

    pub(super) fn reject_member(&self, error: InvalidInput) -> Status {
        self.find_missed_epoch(&error).unwrap_or_else(|| reject_input(error))
    }

    /// M11: a node that is not current may have missed the epoch that makes the input valid.
    pub(super) fn find_missed_epoch(&self, error: &InvalidInput) -> Option<Status> {
        let readiness = self.engine.watch_ready().borrow().clone();
        (error.is_unknown_member && !readiness.is_ready())
            .then(|| Status::unavailable(format!("{error}, as far as the node knows; {readiness}")))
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

    async fn settle(
        &self,
        request: Request<proto::SettleRequest>,
    ) -> Result<Response<proto::SettleResponse>, Status> {
        let cursor = self.decode_cursor(&request.get_ref().cursor)?;
        let result = self.engine.override_settlement(cursor).await?;
        result.map_err(|error| Status::failed_precondition(error.to_string()))?;
        let client = &Caller::from_extensions(request.extensions()).name;
        tracing::warn!(%client, "an operator has settled this node's recovery");
        Ok(Response::new(proto::SettleResponse {}))
    }

    async fn get_encryption_keys(
        &self,
        request: Request<proto::GetEncryptionKeysRequest>,
    ) -> Result<Response<proto::GetEncryptionKeysResponse>, Status> {
        encryption::get_encryption_keys(self, request.into_inner()).await.map(Response::new)
    }

    async fn get_governance(
        &self,
        request: Request<proto::GetGovernanceRequest>,
    ) -> Result<Response<proto::GetGovernanceResponse>, Status> {
        governance::get_governance(self, request.into_inner()).await.map(Response::new)
    }

    async fn submit_approvals(
        &self,
        request: Request<proto::SubmitApprovalsRequest>,
    ) -> Result<Response<proto::SubmitApprovalsResponse>, Status> {
        let caller = Caller::from_extensions(request.extensions());
        governance::submit_approvals(self, &caller, request.into_inner()).await.map(Response::new)
    }

    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::GetStatusResponse>, Status> {
        Ok(Response::new(match request.get_ref().availability_only {
            true => self.monitor.get_availability().await?,
            false => self.monitor.get_status().await?,
        }))
    }

    async fn get_producer(
        &self,
        request: Request<proto::GetProducerRequest>,
    ) -> Result<Response<proto::GetProducerResponse>, Status> {
        let proto::GetProducerRequest { firm, producer } = request.into_inner();
        let node = *self.committee.get_firm_nodes(&firm).first().ok_or_else(|| {
            reject_input(InvalidInput::new("firm", &firm, "it is not in the committee"))
        })?;
        let producer: ProducerName = producer.parse().map_err(reject_input)?;
        self.check_active_phase().await?;
        let is_confirmed = self.wait_until_verified().await?;
        let progress = self.engine.get_producer_progress(node, producer.clone()).await?;
        self.wait_until_confirmed(producer, &progress).await?;
        Ok(Response::new(proto::GetProducerResponse {
            delivered_sequence: progress.delivered_number,
            acked_sequence: progress.acked_number,
            next_sequence: is_confirmed.then_some(progress.next_number),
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
}

pub(super) fn reject_input(error: InvalidInput) -> Status {
    Status::invalid_argument(error.to_string())
}

impl From<EngineStopped> for Status {
    fn from(error: EngineStopped) -> Self {
        Self::unavailable(error.to_string())
    }
}
