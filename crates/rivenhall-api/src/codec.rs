//! The Protobuf codec of every call. It bounds a request's decoded size before decoding it,
//! because a list entry of 2 encoded bytes takes up to 80 bytes in memory.

use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use prost::Message;
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

use crate::proto;

/// The limit on the sum of a request's `messages`, `requires`, `headers` and `after` entries. That many take
/// about as much memory as the largest encoded request.
const MAX_PUBLISH_ENTRIES: usize = 65_536;

/// About four times the size of the most and longest subject patterns.
const MAX_SUBSCRIBE_REQUEST_BYTES: usize = 256 << 10;

pub trait BoundedMessage: Message + Default + 'static {
    /// The default suits requests without a list, and responses: a client trusts its firm's nodes.
    fn check_encoding(_encoding: &[u8]) -> Result<(), Status> {
        Ok(())
    }

    fn decode_bounded(encoding: Bytes) -> Result<Self, Status> {
        Self::check_encoding(&encoding)?;
        // gRPC specifies INTERNAL for a message that cannot be parsed.
        Self::decode(encoding).map_err(|error| Status::internal(error.to_string()))
    }
}

impl BoundedMessage for proto::CommitCursorResponse {}
impl BoundedMessage for proto::FindCursorRequest {}
impl BoundedMessage for proto::FindCursorResponse {}
impl BoundedMessage for proto::GetMessageRequest {}
impl BoundedMessage for proto::GetMessageResponse {}
impl BoundedMessage for proto::GetCertificateRequest {}
impl BoundedMessage for proto::GetCertificateResponse {}
impl BoundedMessage for proto::GetEncryptionKeysRequest {}
impl BoundedMessage for proto::GetEncryptionKeysResponse {}
impl BoundedMessage for proto::GetEvidenceRequest {}
impl BoundedMessage for proto::GetEvidenceResponse {}
impl BoundedMessage for proto::GetProducerRequest {}
impl BoundedMessage for proto::GetProducerResponse {}
impl BoundedMessage for proto::GetStatusRequest {}
impl BoundedMessage for proto::GetStatusResponse {}
impl BoundedMessage for proto::ListConsumersRequest {}
impl BoundedMessage for proto::ListConsumersResponse {}
impl BoundedMessage for proto::PublishResponse {}
impl BoundedMessage for proto::SessionResponse {}
impl BoundedMessage for EncodedSessionRequest {}
/// A node decodes it as [`EncodedSessionRequest`], and then checks the inner request.
impl BoundedMessage for proto::SessionRequest {}
impl BoundedMessage for proto::SetAbandonedRequest {}
impl BoundedMessage for proto::GetGovernanceRequest {}
impl BoundedMessage for proto::GetGovernanceResponse {}
impl BoundedMessage for proto::SubmitApprovalsRequest {}
impl BoundedMessage for proto::SubmitApprovalsResponse {}
impl BoundedMessage for proto::SetAbandonedResponse {}
impl BoundedMessage for proto::SettleResponse {}
impl BoundedMessage for proto::SubscribeResponse {}

impl BoundedMessage for proto::SubscribeRequest {
    fn check_encoding(encoding: &[u8]) -> Result<(), Status> {
        check_limit(encoding.len(), MAX_SUBSCRIBE_REQUEST_BYTES, "bytes")
    }
}

impl BoundedMessage for proto::CommitCursorRequest {
    fn check_encoding(encoding: &[u8]) -> Result<(), Status> {
        proto::SubscribeRequest::check_encoding(encoding)
    }
}

impl BoundedMessage for proto::SettleRequest {
    fn check_encoding(encoding: &[u8]) -> Result<(), Status> {
        proto::SubscribeRequest::check_encoding(encoding)
    }
}

impl BoundedMessage for proto::PublishRequest {
    fn check_encoding(encoding: &[u8]) -> Result<(), Status> {
        // An entry takes at least a tag and a length.
        if encoding.len() / 2 <= MAX_PUBLISH_ENTRIES {
            return Ok(());
        }
        let RequestLists { messages, after } = decode_valid_prefix(encoding);
        let MergedRequest { merged_messages } = decode_valid_prefix(encoding);
        let PublicationLists { requires, headers } = merged_messages;
        let entry_count = messages.len() + requires.len() + headers.len() + after.len();
        check_limit(
            entry_count,
            MAX_PUBLISH_ENTRIES,
            "entries in messages, requires, headers and after",
        )
    }
}

/// A `SessionRequest` whose request is not decoded yet, so that a refusal costs little.
#[derive(Message)]
pub struct EncodedSessionRequest {
    #[prost(uint64, tag = 1)]
    pub session: u64,
    #[prost(bool, tag = 2)]
    pub opens_session: bool,
    #[prost(bytes = "bytes", optional, tag = 3)]
    pub request: Option<Bytes>,
}

/// A view of a `PublishRequest` that only counts: a `Vec<()>` allocates nothing.
#[derive(Message)]
struct RequestLists {
    #[prost(message, repeated, tag = 3)]
    messages: Vec<()>,
    #[prost(message, repeated, tag = 4)]
    after: Vec<()>,
}

/// A view in which `messages` is singular, so that Protobuf concatenates their lists.
#[derive(Message)]
struct MergedRequest {
    #[prost(message, required, tag = 3)]
    merged_messages: PublicationLists,
}

#[derive(Message)]
struct PublicationLists {
    #[prost(message, repeated, tag = 2)]
    requires: Vec<()>,
    #[prost(message, repeated, tag = 4)]
    headers: Vec<()>,
}

/// The full decoding fails no later than a view's, and its error names the field.
fn decode_valid_prefix<View: Message + Default>(encoding: &[u8]) -> View {
    let mut view = View::default();
    let _ = view.merge(encoding);
    view
}

fn check_limit(count: usize, max_count: usize, unit: &str) -> Result<(), Status> {
    if count > max_count {
        return Err(Status::out_of_range(format!(
            "the request has {count} {unit}; the limit is {max_count}, so send a smaller request"
        )));
    }
    Ok(())
}

#[derive(Default)]
pub(crate) struct BoundedCodec<Sent, Received>(PhantomData<(Sent, Received)>);

impl<Sent: Message + 'static, Received: BoundedMessage> Codec for BoundedCodec<Sent, Received> {
    type Encode = Sent;
    type Decode = Received;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        Self(PhantomData)
    }

    fn decoder(&mut self) -> Self {
        Self(PhantomData)
    }
}

impl<Sent: Message, Received> Encoder for BoundedCodec<Sent, Received> {
    type Item = Sent;
    type Error = Status;

    fn encode(&mut self, message: Sent, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        // A buffer that grew in steps would copy each payload twice.
        buffer.reserve(message.encoded_len());
        message.encode_raw(buffer);
        Ok(())
    }
}

impl<Sent, Received: BoundedMessage> Decoder for BoundedCodec<Sent, Received> {
    type Item = Received;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Received>, Status> {
        Received::decode_bounded(buffer.copy_to_bytes(buffer.remaining())).map(Some)
    }
}
