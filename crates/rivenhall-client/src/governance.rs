//! Changes of the committee: how a client follows them, and an operator's calls.

use std::sync::Arc;

use rivenhall_api::{GrpcClient, proto};
use rivenhall_protocol::{Ballot, Committee, GovernanceError, GovernanceReport};
use tokio::time::Duration;

use crate::{Client, Error};

impl Client {
    /// Returns the report of the first node that responds, and the committee that it concerns.
    pub async fn get_governance(&self) -> Result<(GovernanceReport, Arc<Committee>), Error> {
        self.request_report(proto::GetGovernanceRequest { history_only: false }).await
    }

    /// M14: fetches and verifies the changes of the committee.
    pub(crate) async fn update_committee(&self) {
        // After a failure, the caller reports what it has failed to verify.
        let _ = self.request_report(proto::GetGovernanceRequest { history_only: true }).await;
    }

    /// Repeats a failed `verify` if the committee has changed.
    pub(crate) async fn verify_with_history<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        verify: impl Fn() -> F,
    ) -> Result<T, E> {
        let epoch = self.committee().epoch();
        let result = verify().await;
        if result.is_err() {
            self.update_committee().await;
            if self.committee().epoch() > epoch {
                return verify().await;
            }
        }
        result
    }

    async fn request_report(
        &self,
        request: proto::GetGovernanceRequest,
    ) -> Result<(GovernanceReport, Arc<Committee>), Error> {
        let call =
            |mut connection: GrpcClient| async move { connection.get_governance(request).await };
        let (node, response) = self.call_any_node(Duration::MAX, call).await?;
        let verify_report = || -> Result<_, GovernanceError> {
            let report = GovernanceReport::decode(&response.report)?;
            let committee = report.verify(self.committee())?;
            self.connector.committee().advance_to(&committee);
            Ok((report, committee))
        };
        verify_report().map_err(|cause| Error::new_invalid_response(node, cause))
    }

    /// Gives `ballots` to the first node that responds. It stores all or none, and tells its peers.
    /// Unless `is_partial`, it refuses them if their proposal would still lack approvals.
    pub async fn submit_approvals(
        &self,
        ballots: &[Ballot],
        is_partial: bool,
    ) -> Result<(), Error> {
        let request = proto::SubmitApprovalsRequest {
            ballots: Ballot::encode_all(ballots).into(),
            partial: is_partial,
        };
        let submit = |mut connection: GrpcClient| {
            let request = request.clone();
            async move { connection.submit_approvals(request).await }
        };
        self.call_any_node(Duration::MAX, submit).await.map(drop)
    }
}
