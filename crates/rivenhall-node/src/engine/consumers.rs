//! The engine's requests for the holders of retention, and the commits that wait for the log.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rivenhall_protocol::{
    CommitId, ConsumerError, ConsumerName, ConsumerState, Cursor, GovernanceError, Holder,
    InvalidInput, NodeId, ReleaseBlocker, Replica, SettlementError, VerifiedBallot,
};
use tokio::sync::oneshot;

use super::handle::{EngineHandle, EngineStopped, Request};

type CommitReply = oneshot::Sender<Result<(), ConsumerError>>;

pub(super) enum ConsumerRequest {
    Declare(BTreeSet<ConsumerName>, oneshot::Sender<()>),
    Commit(ConsumerName, Cursor, CommitReply),
    SetAbandoned(Holder, bool, oneshot::Sender<Result<(), InvalidInput>>),
    OverrideSettlement(Cursor, oneshot::Sender<Result<(), SettlementError>>),
    HasDeletedUnreleased(NodeId, oneshot::Sender<bool>),
    List(oneshot::Sender<ConsumerList>),
    SubmitBallots {
        ballots: Vec<VerifiedBallot>,
        is_partial: bool,
        reply: oneshot::Sender<Result<(), GovernanceError>>,
    },
}

pub(crate) struct ConsumerList {
    pub(crate) consumers: BTreeMap<ConsumerName, ConsumerState>,
    pub(crate) blocker: Option<ReleaseBlocker>,
}

impl EngineHandle {
    pub(crate) async fn declare_consumers(
        &self,
        names: BTreeSet<ConsumerName>,
    ) -> Result<(), EngineStopped> {
        self.call_engine(|reply| Request::Consumer(ConsumerRequest::Declare(names, reply))).await
    }

    /// Returns once the commit is durable.
    pub(crate) async fn commit_cursor(
        &self,
        name: ConsumerName,
        cursor: Cursor,
    ) -> Result<Result<(), ConsumerError>, EngineStopped> {
        self.call_engine(|reply| Request::Consumer(ConsumerRequest::Commit(name, cursor, reply)))
            .await
    }

    /// Returns once the decision is durable.
    pub(crate) async fn set_abandoned(
        &self,
        holder: Holder,
        is_abandoned: bool,
    ) -> Result<Result<(), InvalidInput>, EngineStopped> {
        let create_request = |reply| ConsumerRequest::SetAbandoned(holder, is_abandoned, reply);
        self.call_engine(|reply| Request::Consumer(create_request(reply))).await
    }

    /// Returns once the decision is durable.
    pub(crate) async fn override_settlement(
        &self,
        cursor: Cursor,
    ) -> Result<Result<(), SettlementError>, EngineStopped> {
        let create_request = |reply| ConsumerRequest::OverrideSettlement(cursor, reply);
        self.call_engine(|reply| Request::Consumer(create_request(reply))).await
    }

    /// Returns once the approvals are durable.
    pub(crate) async fn submit_ballots(
        &self,
        ballots: Vec<VerifiedBallot>,
        is_partial: bool,
    ) -> Result<Result<(), GovernanceError>, EngineStopped> {
        self.call_engine(|reply| {
            Request::Consumer(ConsumerRequest::SubmitBallots { ballots, is_partial, reply })
        })
        .await
    }

    pub(crate) async fn has_deleted_unreleased(&self, peer: NodeId) -> Result<bool, EngineStopped> {
        let create_request = |reply| ConsumerRequest::HasDeletedUnreleased(peer, reply);
        self.call_engine(|reply| Request::Consumer(create_request(reply))).await
    }

    pub(crate) async fn list_consumers(&self) -> Result<ConsumerList, EngineStopped> {
        self.call_engine(|reply| Request::Consumer(ConsumerRequest::List(reply))).await
    }
}

/// Replies are sent without a check, because a caller may have been cancelled.
#[derive(Default)]
pub(super) struct PendingCommits {
    last_id: u64,
    replies: HashMap<CommitId, Box<dyn FnOnce() + Send + Sync>>,
}

impl PendingCommits {
    pub(super) fn handle_request(&mut self, request: ConsumerRequest, replica: &mut Replica) {
        match request {
            ConsumerRequest::Declare(names, reply) => {
                replica.declare_consumers(names);
                let _ = reply.send(());
            }
            ConsumerRequest::Commit(name, cursor, reply) => {
                self.start_commit(reply, |id| replica.commit_cursor(id, name, cursor));
            }
            ConsumerRequest::SetAbandoned(holder, is_abandoned, reply) => {
                self.start_commit(reply, |id| replica.set_abandoned(id, &holder, is_abandoned));
            }
            ConsumerRequest::OverrideSettlement(cursor, reply) => {
                self.start_commit(reply, |id| replica.override_settlement(id, &cursor));
            }
            ConsumerRequest::HasDeletedUnreleased(peer, reply) => {
                let _ = reply.send(replica.status_view().has_deleted_unreleased(peer));
            }
            ConsumerRequest::SubmitBallots { ballots, is_partial, reply } => {
                self.start_commit(reply, |id| replica.submit_ballots(id, &ballots, is_partial));
            }
            ConsumerRequest::List(reply) => {
                let state = replica.durable_state();
                let blocker = state.find_release_blocker();
                let _ = reply.send(ConsumerList { consumers: replica.list_consumers(), blocker });
            }
        }
    }

    fn start_commit<E: Send + 'static>(
        &mut self,
        reply: oneshot::Sender<Result<(), E>>,
        commit: impl FnOnce(CommitId) -> Result<(), E>,
    ) {
        self.last_id += 1;
        let id = CommitId(self.last_id);
        match commit(id) {
            Ok(()) => drop(self.replies.insert(id, Box::new(|| drop(reply.send(Ok(())))))),
            error => drop(reply.send(error)),
        }
    }

    pub(super) fn finish_commit(&mut self, id: CommitId) {
        if let Some(send_reply) = self.replies.remove(&id) {
            send_reply();
        }
    }
}
