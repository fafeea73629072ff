//! Changes of the committee: how a client follows them, and an operator's calls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rivenhall_api::{GrpcClient, proto};
use rivenhall_protocol::{Ballot, Committee, GovernanceError, GovernanceReport, NodeId};
use tokio::time::Duration;
use tokio::time::{Instant, sleep};

use crate::{Client, Error};

/// Above a sibling's longest backoff at 64 nodes (O5).
const CLOSING_TIMEOUT: Duration = Duration::from_secs(20);
const CLOSING_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Returns the report of the first node that responds, and the committee that it concerns.
    pub async fn get_governance(&self) -> Result<(GovernanceReport, Arc<Committee>), Error> {
        let request = proto::GetGovernanceRequest { history_only: false };
        let call =
            |mut connection: GrpcClient| async move { connection.get_governance(request).await };
        let (node, response) = self.call_any_node(Duration::MAX, call).await?;
        self.verify_report(&response).map_err(|cause| Error::new_invalid_response(node, cause))
    }

    /// Like [`Self::get_governance`], once siblings have closed the removed `chains`, so that the report's
    /// tips are their ends. If no sibling is running, that is after a timeout.
    pub async fn get_governance_for_seals(
        &self,
        chains: &BTreeSet<NodeId>,
    ) -> Result<(GovernanceReport, Arc<Committee>), Error> {
        let deadline = Instant::now() + CLOSING_TIMEOUT;
        loop {
            let (report, committee) = self.get_governance().await?;
            if report.closing_chains.is_disjoint(chains) || Instant::now() >= deadline {
                return Ok((report, committee));
            }
            sleep(CLOSING_POLL_INTERVAL).await;
        }
    }

    /// M14: fetches and verifies the changes of the committee. Any node may lag, so it asks all, until one
    /// has a later epoch. Returns the temporary error of each node that has not answered.
    pub(crate) async fn update_committee(&self) -> BTreeMap<NodeId, Error> {
        let epoch = self.committee().epoch();
        let request = proto::GetGovernanceRequest { history_only: true };
        let call =
            &|mut connection: GrpcClient| async move { connection.get_governance(request).await };
        let calls = self.select_each_node().into_iter().map(|mut selector| async move {
            (selector.endpoint().node, selector.call_without_failover(call).await)
        });
        let (mut responses, mut errors) = (FuturesUnordered::from_iter(calls), BTreeMap::new());
        while self.committee().epoch() == epoch
            && let Some((node, response)) = responses.next().await
        {
            match response {
                Ok(response) => drop(self.verify_report(&response)),
                Err(error) if error.is_temporary() => drop(errors.insert(node, error)),
                Err(_) => {}
            }
        }
        errors
    }

    /// Returns whether the committee has advanced. If not, this fails with a temporary error unless the
    /// `source` of what is being checked has answered, because its siblings may lag. For the
    /// application's input, `source` is `None`, and any node's answer suffices.
    async fn advance_committee(&self, epoch: u64, source: Option<NodeId>) -> Result<bool, Error> {
        let mut errors = self.update_committee().await;
        if self.committee().epoch() > epoch {
            return Ok(true);
        }
        let error = match source {
            Some(node) => errors.remove(&node),
            None if errors.len() == self.node_ids().len() => errors.into_values().next(),
            None => None,
        };
        error.map_or(Ok(false), |error| {
            Err(Error::Unavailable(format!("cannot fetch the committee's history: {error}")))
        })
    }

    /// M11: a later epoch may have added the sender of a message. Fails like [`Self::advance_committee`].
    /// A sender that is still unknown after a success is invalid, which the caller reports.
    pub(crate) async fn resolve_sender(
        &self,
        max_sender: Option<u32>,
        source: Option<NodeId>,
    ) -> Result<(), Error> {
        loop {
            let committee = self.committee();
            if max_sender.is_none_or(|sender| (sender as usize) < committee.size())
                || !self.advance_committee(committee.epoch(), source).await?
            {
                return Ok(());
            }
        }
    }

    /// The highest `max_payload_bytes` of any epoch. If `payload_bytes` exceeds it, this first asks a node
    /// whether a new epoch has raised it.
    pub async fn resolve_payload_limit(&self, payload_bytes: usize) -> usize {
        if payload_bytes > self.committee().max_limits().max_payload_bytes {
            self.update_committee().await;
        }
        self.committee().max_limits().max_payload_bytes
    }

    /// Repeats a failed `verify` of a response from `source` while the committee advances. Fails like
    /// [`Self::advance_committee`], or else with the error of `verify`.
    pub(crate) async fn verify_with_history<T, F: Future<Output = Result<T, Error>>>(
        &self,
        source: NodeId,
        verify: impl Fn() -> F,
    ) -> Result<T, Error> {
        loop {
            let epoch = self.committee().epoch();
            let result = verify().await;
            if result.is_ok() || !self.advance_committee(epoch, Some(source)).await? {
                return result;
            }
        }
    }

    fn verify_report(
        &self,
        response: &proto::GetGovernanceResponse,
    ) -> Result<(GovernanceReport, Arc<Committee>), GovernanceError> {
        let report = GovernanceReport::decode(&response.report)?;
        let committee = report.verify(self.committee())?;
        self.connector.committee().advance_to(&committee);
        Ok((report, committee))
    }

    /// The path of the profile's committee file.
    pub fn committee_path(&self) -> &std::path::Path {
        self.connector.committee_path()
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
