//! Finds one message, its certificate, or the cursor at a time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rivenhall_api::proto::find_cursor_request::Time;
use rivenhall_api::{GrpcClient, decode_cursor, decode_node_id, encode_message_key, proto};
use rivenhall_protocol::{
    CertificateVerifier, Cursor, InvalidInput, MessageCertificate, MessageKey, NodeId,
};
use tonic::{Response, Status};

use crate::client::verify_certificate;
use crate::consumer::retry_until_any_success;
use crate::pool::Role;
use crate::subscriber::decode_batch;
use crate::{Client, DeliveredMessage, Error};

/// For the proof of the epoch that a private message names.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(5);

/// A time of the clock of the node that answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeTime {
    At(SystemTime),
    Ago(Duration),
}

impl Client {
    /// Returns a message from the first node that has delivered it. The client's later publishes
    /// follow it. Each node that responds gets 48 s to read its archive.
    pub async fn get_message(&self, key: impl Into<MessageKey>) -> Result<DeliveredMessage, Error> {
        Ok(self.get_message_with_cursor(key).await?.0)
    }

    /// Like [`Self::get_message`], with the cursor that resumes a subscription after the message.
    pub async fn get_message_with_cursor(
        &self,
        key: impl Into<MessageKey>,
    ) -> Result<(DeliveredMessage, Cursor), Error> {
        let (mut messages, cursor) = self.get_messages(key.into(), 0).await?;
        Ok((messages.swap_remove(0), cursor))
    }

    /// The requested message, followed by those that `GetMessageRequest.later_private_count` adds.
    pub(crate) async fn get_messages(
        &self,
        key: MessageKey,
        later_private_count: u32,
    ) -> Result<(Vec<DeliveredMessage>, Cursor), Error> {
        let key = &self.validate_key(key).await?;
        let request_message = |mut connection: GrpcClient| async move {
            let (id, number) = encode_message_key(key);
            connection
                .get_message(proto::GetMessageRequest { id, number, later_private_count })
                .await
        };
        let (node, response) = self.call_for_stored_data(request_message).await?;
        let cursor = self.decode_node_cursor(node, &response.cursor).await?;
        let mut messages =
            decode_messages(response.batch, key).map_err(create_error_mapper(node))?;
        self.decrypt_messages(&mut messages, EPOCH_TIMEOUT)
            .await
            .map_err(create_error_mapper(node))?;
        self.observed.extend([messages[0].id()]);
        Ok((messages, cursor))
    }

    /// Returns a message's certificate, verified against the committee, from the first node that
    /// has delivered the message. Each node that responds gets 48 s to read its archive.
    pub async fn get_certificate(
        &self,
        key: impl Into<MessageKey>,
    ) -> Result<MessageCertificate, Error> {
        let key = &self.validate_key(key.into()).await?;
        let request_certificate = |mut connection: GrpcClient| async move {
            let (id, number) = encode_message_key(key);
            connection.get_certificate(proto::GetCertificateRequest { id, number }).await
        };
        let (node, response) = self.call_for_stored_data(request_certificate).await?;
        let verify = || async {
            let verifier = &mut CertificateVerifier::new(self.committee());
            verify_certificate(&response.certificate, key, verifier)
                .map_err(create_error_mapper(node))
        };
        self.verify_with_history(node, verify).await
    }

    /// Returns the cursor after which a subscription gets everything that one node has delivered
    /// from `time` on. It is valid on every node. Fails if none is reachable within `timeout`.
    pub async fn find_cursor(&self, time: NodeTime, timeout: Duration) -> Result<Cursor, Error> {
        let to_ms = |duration: Duration| duration.as_millis().try_into().unwrap_or(u64::MAX);
        let time = Some(match time {
            NodeTime::At(time) => Time::UnixMs(time.duration_since(UNIX_EPOCH).map_or(0, to_ms)),
            NodeTime::Ago(age) => Time::AgeMs(to_ms(age)),
        });
        let request_cursor = |mut connection: GrpcClient| async move {
            connection.find_cursor(proto::FindCursorRequest { time }).await
        };
        let fetch_cursor = || async {
            let (node, response) = self.call_for_stored_data(request_cursor).await?;
            self.decode_node_cursor(node, &response.cursor).await
        };
        let call_nodes = || async { vec![fetch_cursor().await] };
        Ok(retry_until_any_success(timeout, call_nodes).await?.remove(0))
    }

    /// Only a node can tell whether a firm has joined since the client's last epoch.
    async fn validate_key(&self, key: MessageKey) -> Result<MessageKey, Error> {
        if let MessageKey::Id(id) = key {
            self.resolve_sender(Some(id.sender.0.into()), None).await?;
            key.validate(self.committee())?;
        }
        Ok(key)
    }

    async fn decode_node_cursor(
        &self,
        node: NodeId,
        entries: &[proto::MessageId],
    ) -> Result<Cursor, Error> {
        self.resolve_sender(entries.iter().map(|id| id.sender).max(), Some(node)).await?;
        (decode_cursor(entries).and_then(|it| it.validate(self.committee()).map(|()| it)))
            .map_err(create_error_mapper(node))
    }

    async fn call_for_stored_data<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        call: impl Fn(GrpcClient) -> F + Copy,
    ) -> Result<(NodeId, T), Error> {
        match self.call_any_node(Duration::MAX, call).await {
            // A node sends only PING responses while it searches its archive. The error of a node
            // that lacks the message takes precedence over that timeout.
            Err(Error::Unavailable(_) | Error::NotFound(_)) => {
                let mut selector = self.create_selector(Role::Subscriber, None)?;
                let response = selector.call_with_max_timeout(&call).await?;
                Ok((selector.endpoint().node, response))
            }
            result => result,
        }
    }
}

fn create_error_mapper<T: std::fmt::Display>(node: NodeId) -> impl FnOnce(T) -> Error {
    move |cause| Error::new_invalid_response(node, cause)
}

fn decode_messages(
    batch: Option<proto::DeliveredBatch>,
    key: &MessageKey,
) -> Result<Vec<DeliveredMessage>, InvalidInput> {
    let (batch, mut messages) = (batch.unwrap_or_default(), Vec::new());
    let sender = decode_node_id(batch.sender)?;
    decode_batch(batch, sender, &mut messages)?;
    let is_requested = |it: &DeliveredMessage| {
        key.matches(it.id(), (it.firm(), it.producer(), it.producer_sequence()))
    };
    (messages.first().is_some_and(is_requested).then_some(messages))
        .ok_or_else(|| InvalidInput::new("message", key, "the response does not contain it"))
}
