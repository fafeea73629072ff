//! What clients and operators see of retention: its status, deleted data and abandonment.

use rivenhall_api::{EARLIEST_CURSOR_KEY, decode_node_id, proto};
use rivenhall_protocol::Holder;
use tonic::Status;

use super::authorization::Caller;
use super::service::{NodeService, reject_input};

pub(super) async fn set_abandoned(
    service: &NodeService,
    caller: &Caller,
    request: proto::SetAbandonedRequest,
) -> Result<proto::SetAbandonedResponse, Status> {
    use proto::set_abandoned_request::Holder::{Consumer, Node};
    let holder = match request.holder {
        Some(Node(node)) => decode_node_id(node).map(Holder::Node),
        Some(Consumer(name)) => name.parse().map(Holder::Consumer),
        None => return Err(Status::invalid_argument("node or consumer is required")),
    };
    let holder = holder.map_err(reject_input)?;
    service.engine.set_abandoned(holder.clone(), request.abandoned).await?.map_err(reject_input)?;
    let (client, is_abandoned) = (&caller.name, request.abandoned);
    tracing::warn!(%client, %holder, is_abandoned, "an operator has changed retention");
    let messages_deleted = match holder {
        Holder::Node(peer) if !is_abandoned => service.engine.has_deleted_unreleased(peer).await?,
        _ => false,
    };
    Ok(proto::SetAbandonedResponse { messages_deleted })
}

/// The metadata distinguishes it from gRPC's own OUT_OF_RANGE for an oversized message.
pub(super) fn create_deleted_status(service: &NodeService) -> Status {
    let token = service.store.get_earliest_cursor().to_token(&service.committee);
    let mut status = Status::out_of_range(format!(
        "a requested message is deleted; node {} retains the messages after cursor {token}",
        service.node
    ));
    status.metadata_mut().insert(EARLIEST_CURSOR_KEY, token.parse().expect("a token is ASCII"));
    status
}
