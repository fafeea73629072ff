//! The calls for named consumers.

use std::time::Duration;

use futures::FutureExt;
use rivenhall_api::{encode_cursor, proto};
use rivenhall_protocol::{ConsumerError, ConsumerName, ReleaseBlocker};
use tokio::time::sleep;
use tonic::Status;

use super::authorization::Caller;
use super::service::{NodeService, reject_input};
use crate::engine::ConsumerList;

/// The file system may fill up during a commit. The repetition is then deferred before the client's
/// timeout, which would make the node count as unreachable.
const COMMIT_REPEAT_DELAY: Duration = Duration::from_secs(1);

pub(super) async fn commit_cursor(
    service: &NodeService,
    caller: &Caller,
    request: proto::CommitCursorRequest,
) -> Result<proto::CommitCursorResponse, Status> {
    let name: ConsumerName = request.consumer.parse().map_err(reject_input)?;
    caller.check_consumer(&request.consumer)?;
    let cursor = service.decode_cursor(&request.cursor)?;
    let commit = || service.engine.commit_cursor(name.clone(), cursor.clone());
    let result = tokio::select! {
        result = commit() => result,
        result = sleep(COMMIT_REPEAT_DELAY).then(|()| commit()) => result,
    };
    result?.map_err(convert_consumer_error)?;
    Ok(proto::CommitCursorResponse {})
}

pub(super) async fn list_consumers(
    service: &NodeService,
    caller: &Caller,
    request: proto::ListConsumersRequest,
) -> Result<proto::ListConsumersResponse, Status> {
    let ConsumerList { mut consumers, blocker } = service.engine.list_consumers().await?;
    if !request.consumer.is_empty() {
        let name: ConsumerName = request.consumer.parse().map_err(reject_input)?;
        if !caller.is_admin() {
            caller.check_consumer(&request.consumer)?;
        }
        let entry = consumers.remove_entry(&name).ok_or(ConsumerError::Undeclared(name));
        consumers = [entry.map_err(convert_consumer_error)?].into();
    }
    consumers.retain(|name, _| caller.is_admin() || caller.may_use_consumer(&name.to_string()));
    let (staleness, _) = service.engine.get_freshness().await?;
    let unconnected = service.engine.get_status().await?.retention.unconnected_consumers;
    let delivered = service.store.get_delivered_cursor();
    let consumers = consumers.into_iter().map(|(name, state)| proto::ConsumerStatus {
        name: name.to_string(),
        cursor: encode_cursor(&state.cursor),
        lag_message_count: state.cursor.count_uncovered(&delivered),
        never_connected: unconnected.contains(&name),
        blocking: blocker == Some(ReleaseBlocker::Consumer(name)),
        abandoned: state.abandoned_at.is_some(),
        node_current: staleness.is_none(),
    });
    Ok(proto::ListConsumersResponse { consumers: consumers.collect() })
}

pub(super) fn convert_consumer_error(error: ConsumerError) -> Status {
    match error {
        ConsumerError::Undeclared(_) => Status::failed_precondition(error.to_string()),
        ConsumerError::Deferred => Status::resource_exhausted(error.to_string()),
    }
}
