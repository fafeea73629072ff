//! The client of one connection: the generated one, and a Subscribe call without tonic's copy of
//! every response (`journal/whole-batches.md`).

use std::ops::{Deref, DerefMut};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use http_body_util::{BodyExt, Full};
use prost::Message;
use rivenhall_protocol::Committee;
use tonic::body::Body;
use tonic::codegen::http::{self, header};
use tonic::metadata::{AsciiMetadataValue, GRPC_CONTENT_TYPE};
use tonic::service::Interceptor;
use tonic::service::interceptor::{InterceptedService, ResponseBody};
use tonic::{Code, Request, Status};
use tower::ServiceExt;

use crate::proto::broadcast_service_client::BroadcastServiceClient;
use crate::proto::broadcast_service_server::SERVICE_NAME;
use crate::proto::{SubscribeRequest, SubscribeResponse};
use crate::transport::{COMMITTEE_DIGEST_KEY, PREFIX_BYTES, get_max_request_bytes};
use crate::{BoundedMessage, MonitoredChannel};

type Service = InterceptedService<MonitoredChannel, CommitteeMetadata>;

/// Clones share the connection.
#[derive(Clone, Debug)]
pub struct GrpcClient {
    generated: BroadcastServiceClient<Service>,
    service: Service,
    max_response_bytes: usize,
}

impl GrpcClient {
    pub(crate) fn new(channel: MonitoredChannel, committee: &Committee) -> Self {
        let digest = committee.genesis_digest().to_string().parse().expect("hex is ASCII");
        let service = InterceptedService::new(channel, CommitteeMetadata { digest });
        let max_response_bytes = get_max_request_bytes(committee);
        let generated = BroadcastServiceClient::new(service.clone());
        let generated = generated.max_decoding_message_size(max_response_bytes);
        Self { generated, service, max_response_bytes }
    }

    /// Like `subscribe`. A response that arrives in one HTTP/2 frame keeps that frame's buffer.
    pub async fn open_subscription(
        self,
        request: &SubscribeRequest,
    ) -> Result<SubscribeResponses, Status> {
        let mut frame = vec![0];
        frame.put_u32(request.encoded_len() as u32);
        request.encode(&mut frame).expect("a Vec accepts any write");
        let request = http::Request::post(format!("/{SERVICE_NAME}/Subscribe"))
            .header(header::CONTENT_TYPE, GRPC_CONTENT_TYPE)
            .header(header::TE, "trailers")
            .body(Body::new(Full::new(Bytes::from(frame))))
            .expect("the path and the headers are constant");
        let result = self.service.oneshot(request).await;
        let (head, body) = result.map_err(|error| Status::from_error(error.into()))?.into_parts();
        // A call that fails before its first response has the status in its headers.
        check_status(&head.headers)?;
        Ok(SubscribeResponses { body, input: Bytes::new(), max_bytes: self.max_response_bytes })
    }
}

impl Deref for GrpcClient {
    type Target = BroadcastServiceClient<Service>;

    fn deref(&self) -> &Self::Target {
        &self.generated
    }
}

impl DerefMut for GrpcClient {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.generated
    }
}

pub struct SubscribeResponses {
    body: ResponseBody<Body>,
    /// Starts with the prefix of the next response.
    input: Bytes,
    max_bytes: usize,
}

impl SubscribeResponses {
    /// Returns `None` at the end of the stream. Cancel-safe.
    pub async fn read_response(&mut self) -> Result<Option<SubscribeResponse>, Status> {
        loop {
            let size_bytes =
                self.input.get(1..PREFIX_BYTES).map_or(0, |mut it| it.get_u32() as usize);
            if size_bytes > self.max_bytes {
                let limit = self.max_bytes;
                let message = format!("the response has {size_bytes} bytes; the limit is {limit}");
                return Err(Status::out_of_range(message));
            } else if self.input.len() >= PREFIX_BYTES + size_bytes {
                self.input.advance(PREFIX_BYTES);
                return SubscribeResponse::decode_bounded(self.input.split_to(size_bytes))
                    .map(Some);
            }
            let Some(frame) = self.body.frame().await else { return Ok(None) };
            match frame?.into_data() {
                Ok(data) if self.input.is_empty() => self.input = data,
                Ok(data) => {
                    // Only the first conversion for a response copies.
                    let mut input = BytesMut::from(std::mem::take(&mut self.input));
                    input.reserve((PREFIX_BYTES + size_bytes).saturating_sub(input.len()));
                    input.extend_from_slice(&data);
                    self.input = input.freeze();
                }
                Err(frame) => check_status(&frame.into_trailers().unwrap_or_default())?,
            }
        }
    }
}

/// Fails if `headers` have a gRPC status other than OK.
pub fn check_status(headers: &http::HeaderMap) -> Result<(), Status> {
    Status::from_header_map(headers).filter(|it| it.code() != Code::Ok).map_or(Ok(()), Err)
}

/// Adds the client's committee digest to every call.
#[derive(Clone, Debug)]
pub struct CommitteeMetadata {
    digest: AsciiMetadataValue,
}

impl Interceptor for CommitteeMetadata {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.metadata_mut().insert(COMMITTEE_DIGEST_KEY, self.digest.clone());
        Ok(request)
    }
}
