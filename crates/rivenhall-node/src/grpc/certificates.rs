//! The GetCertificate call.

use std::time::{Duration, Instant};

use rivenhall_api::proto::{GetCertificateRequest, GetCertificateResponse};
use rivenhall_protocol::{Cursor, MessageCertificate, MessageId};
use rivenhall_storage::StoreReader;
use tonic::Status;

use super::authorization::Caller;
use super::quota::Permit;
use super::reads::read_store;
use super::requests::RequestReceiver;
use super::responses::ResponseSender;
use super::service::{NodeService, reject_input};

/// Longer than an idle node's maintenance interval, and shorter than a client's call timeout.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn send_certificate(
    service: &NodeService,
    caller: &Caller,
    requests: RequestReceiver,
    responses: ResponseSender,
) -> Result<(), Status> {
    let GetCertificateRequest { id } = requests.receive_only_request().await?.decode()?;
    let id = id.ok_or_else(|| Status::invalid_argument("id is required"))?;
    let id = MessageId::try_from(id).map_err(reject_input)?;
    Cursor::from_iter([id])
        .validate(&service.committee)
        .map_err(|error| service.reject_member(error))?;
    // B10, B11: a subscriber may have seen the message before its confirmation.
    if service.store.to_live().get_delivered_cursor().covers(id)
        && !service.wait_for_confirmation(&[id]).await
    {
        return Err(Status::unavailable(format!(
            "no quorum has reported the delivery of message {id} yet; retry, or use another node"
        )));
    }
    let Some((certificate, _permit)) = load_certificate(service, &responses, id).await? else {
        service.check_active_phase().await?;
        let count = service.store.get_delivered_cursor().get(id.sender);
        return Err(Status::not_found(format!(
            "node {} has not delivered message {id}; it has {count} messages of sender {}",
            service.node, id.sender
        )));
    };
    caller.check_certificate(&certificate, service.committee.firm_name(service.node))?;
    let response = GetCertificateResponse {
        certificate: certificate.encode().into(),
        certificate_json: serde_json::to_string(&certificate)
            .map_err(|error| Status::internal(error.to_string()))?,
    };
    responses.reserve_and_send(&response).await;
    Ok(())
}

/// Clients try each node once for a certificate, so this waits for the repair of damage (S1).
async fn load_certificate(
    service: &NodeService,
    responses: &ResponseSender,
    id: MessageId,
) -> Result<Option<(MessageCertificate, Permit)>, Status> {
    let deadline = Instant::now() + REPAIR_TIMEOUT;
    let read = move |store: &StoreReader| match store.get_certificate(id) {
        Err(error) if error.is_damage() && Instant::now() < deadline => Ok(None),
        result => result.map(Some),
    };
    loop {
        if let (Some(certificate), permit) = read_store(service, responses, read).await? {
            return Ok(certificate.map(|certificate| (certificate, permit)));
        }
        tokio::time::sleep(REPAIR_POLL_INTERVAL).await;
    }
}
