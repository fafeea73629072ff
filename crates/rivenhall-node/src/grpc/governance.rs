//! The calls with which operators follow and change the committee.

use rivenhall_api::proto;
use rivenhall_protocol::{Ballot, GovernanceError, Phase};
use tonic::Status;

use super::authorization::Caller;
use super::service::NodeService;

pub(super) async fn get_governance(
    service: &NodeService,
    request: proto::GetGovernanceRequest,
) -> Result<proto::GetGovernanceResponse, Status> {
    if !request.history_only {
        check_phase(service).await?;
    }
    let report = service.engine.get_governance_report().await?;
    Ok(proto::GetGovernanceResponse { report: report.encode().into() })
}

pub(super) async fn submit_approvals(
    service: &NodeService,
    caller: &Caller,
    request: proto::SubmitApprovalsRequest,
) -> Result<proto::SubmitApprovalsResponse, Status> {
    check_phase(service).await?;
    let (committee, is_partial) = (service.committee.clone(), request.partial);
    let verify_ballots = move || -> Result<Vec<_>, GovernanceError> {
        let ballots = Ballot::decode_all(&request.ballots)?;
        ballots.into_iter().map(|ballot| ballot.verify(&committee)).collect()
    };
    let verified = service.supervisor.spawn_blocking(verify_ballots).await;
    let ballots = verified.map_err(|_| crate::engine::EngineStopped)?.map_err(reject_ballots)?;
    let ballot_count = ballots.len();
    service.engine.submit_ballots(ballots, is_partial).await?.map_err(reject_ballots)?;
    tracing::info!(client = %caller.name, ballot_count, "an operator has submitted approvals");
    Ok(proto::SubmitApprovalsResponse {})
}

/// A node that has lost its disk would report an epoch or an attempt that has ended. One that only
/// settles (S7) must answer, because it may wait for the very node that the firms want to remove.
async fn check_phase(service: &NodeService) -> Result<(), Status> {
    match service.engine.get_status().await?.phase {
        Phase::Active | Phase::Settling { .. } | Phase::Learner | Phase::Removed => Ok(()),
        phase => Err(Status::unavailable(phase.to_string())),
    }
}

fn reject_ballots(error: GovernanceError) -> Status {
    Status::invalid_argument(error.to_string())
}
