//! The calls that read one thing from the store: GetMessage, GetCertificate and FindCursor.

use std::iter::once;
use std::ops::ControlFlow::{Break, Continue};
use std::time::{Duration, Instant, UNIX_EPOCH};

use rivenhall_api::proto::{self, Method, find_cursor_request::Time};
use rivenhall_api::{decode_message_key, encode_cursor};
use rivenhall_protocol::{
    Headers, Message, MessageId, MessageKey, RawMessage, Requirement, Sequence,
};
use rivenhall_storage::{FoundMessage, StorageError, StoreReader};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::TARGET_RESPONSE_BYTES;
use super::authorization::Caller;
use super::quota::Permit;
use super::reads::read_store;
use super::requests::RequestReceiver;
use super::responses::ResponseSender;
use super::retention::create_deleted_status;
use super::service::{NodeService, reject_input};

/// Longer than an idle node's maintenance interval, and shorter than a client's call timeout.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Voters may have to search their archives.
const ENDORSEMENT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn serve_lookup(
    method: Method,
    service: &NodeService,
    caller: &Caller,
    requests: RequestReceiver,
    responses: ResponseSender,
) -> Result<(), Status> {
    let (request, lookup) =
        (requests.receive_only_request(), Lookup { service, caller, responses });
    match method {
        Method::GetMessage => {
            let request = request.await?.decode()?;
            lookup.send_message(request).await
        }
        Method::GetCertificate => {
            let request = request.await?.decode()?;
            lookup.send_certificate(request).await
        }
        _ => {
            let request = request.await?.decode()?;
            lookup.send_cursor(request).await
        }
    }
}

struct Lookup<'a> {
    service: &'a NodeService,
    caller: &'a Caller,
    responses: ResponseSender,
}

impl Lookup<'_> {
    async fn send_message(&self, request: proto::GetMessageRequest) -> Result<(), Status> {
        let NodeService { committee, node, store, .. } = self.service;
        let key = decode_message_key(request.id, request.number).map_err(reject_input)?;
        let id = self.resolve_id(&key).await?;
        if !store.get_delivered_cursor().covers(id) {
            self.wait_for_confirmation(id).await?;
        }
        let (FoundMessage { batch, message_index, cursor }, _permit) =
            self.load_delivered(id, move |store| store.to_lookup().get_message(id)).await?;
        let mut raw_messages = batch.raw_messages().enumerate().skip(message_index);
        let first = decode_message(raw_messages.next().expect("the batch was verified"));
        let ((_, raw, message), firm) = (&first, committee.firm_name(id.sender));
        let producer = raw.producer;
        check_key(&key, id, (firm, message.producer, message.producer_sequence))?;
        let is_own_firm = firm == committee.firm_name(*node);
        self.caller.check_message(id, message, is_own_firm)?;
        let get_sequence = |index: usize| batch.header().first_sequence.0 + index as u64;
        let mut size_bytes = 0;
        let later_messages = raw_messages
            .filter(|(_, it)| {
                it.producer == producer && it.headers.get(Headers::ENVELOPE_KEY).is_some()
            })
            .take(request.later_private_count as usize)
            .map(decode_message)
            .take_while(|(index, raw, message)| {
                size_bytes += raw.encoding.len();
                let id = MessageId { sequence: Sequence(get_sequence(*index)), ..id };
                // Protobuf at most doubles the size of a private message.
                size_bytes <= TARGET_RESPONSE_BYTES / 2
                    && self.caller.check_message(id, message, is_own_firm).is_ok()
            });
        let encode_message =
            |(index, raw, message): (usize, RawMessage, Message)| proto::DeliveredMessage {
                sequence: get_sequence(index),
                producer: batch.body().slice_ref(raw.producer),
                producer_sequence: message.producer_sequence,
                fingerprint: batch.get_fingerprint(index, &raw, committee).0.to_vec().into(),
                subject: batch.body().slice_ref(raw.subject),
                requires: message.requires.iter().map(Into::into).collect(),
                payload: batch.body().slice_ref(raw.payload),
                headers: message.headers.iter_all().map(|it| (it.0.into(), it.1.into())).collect(),
            };
        let messages = Vec::from_iter(once(first).chain(later_messages).map(encode_message));
        let batch = proto::DeliveredBatch {
            sender: id.sender.0.into(),
            firm: firm.to_owned().into(),
            last_sequence: messages.last().map_or(0, |message| message.sequence),
            messages,
            runs: Vec::new(),
            timestamp_unix_ms: batch.header().timestamp_unix_ms,
        };
        let response =
            proto::GetMessageResponse { batch: Some(batch), cursor: encode_cursor(&cursor) };
        self.responses.reserve_and_send(&response).await;
        Ok(())
    }

    async fn send_certificate(&self, request: proto::GetCertificateRequest) -> Result<(), Status> {
        let key = decode_message_key(request.id, request.number).map_err(reject_input)?;
        let id = self.resolve_id(&key).await?;
        self.wait_for_confirmation(id).await?;
        let (mut certificate, _permit) =
            self.load_delivered(id, move |store| store.to_lookup().get_certificate(id)).await?;
        check_key(
            &key,
            id,
            (&certificate.firm, &certificate.producer, certificate.producer_sequence),
        )?;
        let own_firm = self.service.committee.firm_name(self.service.node);
        self.caller.check_certificate(&certificate, own_firm)?;
        // Without endorsements, it is still of use with an earlier history.
        if let Some(request) = certificate.create_endorsement_request(&self.service.committee) {
            let endorsements = self.service.engine.collect_endorsements(request);
            let endorsements = timeout(ENDORSEMENT_TIMEOUT, endorsements).await;
            certificate.endorsements = endorsements.unwrap_or(Ok(Vec::new()))?;
        }
        let response = proto::GetCertificateResponse {
            certificate: certificate.encode().into(),
            certificate_json: serde_json::to_string(&certificate)
                .map_err(|error| Status::internal(error.to_string()))?,
        };
        self.responses.reserve_and_send(&response).await;
        Ok(())
    }

    async fn send_cursor(&self, request: proto::FindCursorRequest) -> Result<(), Status> {
        let unix_ms = match request.time {
            Some(Time::UnixMs(unix_ms)) => unix_ms,
            Some(Time::AgeMs(age_ms)) => {
                (UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64).saturating_sub(age_ms)
            }
            None => return Err(Status::invalid_argument("unix_ms or age_ms is required")),
        };
        self.service.check_active_phase().await?;
        let (cursor, _permit) = self.read_store(move |store| store.find_cursor_at(unix_ms)).await?;
        let response = proto::FindCursorResponse { cursor: encode_cursor(&cursor) };
        self.responses.reserve_and_send(&response).await;
        Ok(())
    }

    async fn resolve_id(&self, key: &MessageKey) -> Result<MessageId, Status> {
        let service = self.service;
        key.validate(&service.committee).map_err(|error| service.reject_member(error))?;
        let name = match key {
            MessageKey::Id(id) => return Ok(*id),
            MessageKey::Number(name) => name,
        };
        let read = {
            let name = name.clone();
            move |store: &StoreReader| store.to_lookup().find_logged_id(&name)
        };
        match self.read_store(read).await?.0 {
            Some(id) => Ok(id),
            None => self.find_unlogged_id(name).await,
        }
    }

    /// The message is not delivered, not yet committed, archived or deleted.
    async fn find_unlogged_id(&self, name: &Requirement) -> Result<MessageId, Status> {
        let NodeService { committee, engine, node, store, .. } = self.service;
        let chains = committee.get_firm_nodes(&name.firm);
        let progress = engine.get_producer_progress(chains[0], name.producer.clone()).await?;
        let is_delivered = name.producer_sequence <= progress.delivered_number;
        let may_be_expired = !name.producer.is_named() && progress.delivered_number == 0;
        let is_committed =
            !is_delivered || self.service.wait_for_confirmation(&progress.last_messages).await;
        if is_delivered || may_be_expired {
            let (token, name) = (CancellationToken::new(), name.clone());
            let _guard = token.clone().drop_guard();
            let read = move |store: &StoreReader| match store.to_lookup().find_logged_id(&name)? {
                None => store.find_archived_id(&name, || token.is_cancelled()),
                id => Ok(id),
            };
            if let (Some(id), _) = self.read_store(read).await? {
                return Ok(id);
            }
        }
        self.service.check_active_phase().await?;
        let earliest = store.get_earliest_cursor();
        let has_deleted = chains.iter().any(|&chain| earliest.get(chain) > Sequence(0));
        Err(if is_delivered && has_deleted && is_committed {
            create_deleted_status(self.service)
        } else if is_delivered {
            create_unconfirmed_status(name)
        } else {
            let alternative =
                if may_be_expired && has_deleted { ", or has deleted it" } else { "" };
            Status::not_found(format!("node {node} has not delivered message {name}{alternative}"))
        })
    }

    /// B10, B11: a subscriber may have seen the message before its confirmation.
    async fn wait_for_confirmation(&self, id: MessageId) -> Result<(), Status> {
        let is_shown = self.service.store.to_live().get_delivered_cursor().covers(id);
        if is_shown && !self.service.wait_for_confirmation(&[id]).await {
            return Err(create_unconfirmed_status(id));
        }
        Ok(())
    }

    /// `read` returns `None` unless message `id` is delivered. Clients try each node once, so this
    /// waits for the repair of damage (S1).
    async fn load_delivered<T: Send + 'static>(
        &self,
        id: MessageId,
        read: impl Fn(&StoreReader) -> Result<Option<T>, StorageError> + Copy + Send + 'static,
    ) -> Result<(T, Permit), Status> {
        let deadline = Instant::now() + REPAIR_TIMEOUT;
        let read = move |store: &StoreReader| match read(store) {
            Err(error) if error.is_damage() && Instant::now() < deadline => Ok(Continue(())),
            result => result.map(Break),
        };
        loop {
            match self.read_store(read).await? {
                (Break(Some(value)), permit) => return Ok((value, permit)),
                (Break(None), _) => break,
                (Continue(()), _) => {}
            }
            tokio::time::sleep(REPAIR_POLL_INTERVAL).await;
        }
        self.service.check_active_phase().await?;
        let count = self.service.store.get_delivered_cursor().get(id.sender);
        Err(Status::not_found(format!(
            "node {} has not delivered message {id}; it has {count} messages of sender {}",
            self.service.node, id.sender
        )))
    }

    async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnMut(&StoreReader) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<(T, Permit), Status> {
        read_store(self.service, &self.responses, read).await
    }
}

fn decode_message((index, raw): (usize, RawMessage)) -> (usize, RawMessage, Message) {
    (index, raw, raw.decode().expect("the batch was verified"))
}

/// The tables hold 64 bits of a keyed hash of the producer, so a collision is possible.
fn check_key(key: &MessageKey, id: MessageId, origin: (&str, &str, u64)) -> Result<(), Status> {
    let create_error = || Status::unavailable(format!("cannot find {key}; use another node"));
    key.matches(id, origin).then_some(()).ok_or_else(create_error)
}

fn create_unconfirmed_status(message: impl std::fmt::Display) -> Status {
    Status::unavailable(format!(
        "no quorum has reported the delivery of message {message} yet; retry, or use another node"
    ))
}
