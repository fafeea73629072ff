//! One Publish stream: flow control, receipts, the comparison of retries (D1) and the refusal.

use std::collections::VecDeque;
use std::ops::Range;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream};
use prost::Message;
use rivenhall_api::proto::publish_response::Result as PublishResult;
use rivenhall_api::proto::{self, PublishRequest, PublishResponse};
use rivenhall_protocol::{Comparison, Receipt, Refusal, RefusalReason, SessionEvent};
use rivenhall_storage::{StorageError, StoreReader};
use tonic::{Status, Streaming};

use super::TARGET_RESPONSE_BYTES;
use super::service::NodeService;
use super::submission::{DecodedRequest, RequestDecoder};
use crate::engine::{EngineStopped, Session};

/// A stream reads no request while this much has no receipt. It is 100 MB/s for the 300 ms that
/// certification takes across regions.
const MAX_UNRESOLVED_BYTES: usize = 32 << 20;

/// The least that a request counts against `MAX_UNRESOLVED_BYTES`, for its `after` cursor and queue
/// entries. It limits a stream to 16,384 unresolved requests.
const MIN_REQUEST_BYTES: usize = 2 << 10;

/// A receipt without a certificate has at most 64 encoded bytes.
const MAX_RECEIPTS_PER_RESPONSE: usize = TARGET_RESPONSE_BYTES / 64;

/// A certificate has about 16 KiB at 64 nodes.
const MAX_CERTIFICATES_PER_RESPONSE: usize = TARGET_RESPONSE_BYTES / (16 << 10);

/// The queue drains by about 10 MB in this time.
const OVERLOADED_RETRY_DELAY_MS: u32 = 100;

/// About one handshake between distant nodes.
const NO_QUORUM_RETRY_DELAY_MS: u32 = 500;

/// A holder has to catch up or an operator has to act, so frequent retries are useless.
const DISK_FULL_RETRY_DELAY_MS: u32 = 1000;
/// An idle node of the firm releases digests after this long (D4).
const LIMIT_RETRY_DELAY_MS: u32 = 1000;

/// A submitted request with messages whose receipts are not yet sent.
struct UnresolvedRequest {
    numbers: Range<u64>,
    size_bytes: usize,
    include_certificates: bool,
}

pub(super) struct PublishStream {
    service: NodeService,
    session: Session,
    decoder: RequestDecoder,
    /// `None` once the client has finished or a message is refused.
    requests: Option<Streaming<PublishRequest>>,
    unresolved: VecDeque<UnresolvedRequest>,
    unresolved_bytes: usize,
    /// Receipts of one session event that did not fit in the previous response.
    unsent_receipts: VecDeque<Receipt>,
    /// Sent once nothing is unresolved. Until then the engine may refuse an earlier message, and
    /// that refusal replaces this one.
    last_response: Option<Result<proto::Refusal, Status>>,
}

impl PublishStream {
    pub(super) fn new(service: NodeService, requests: Streaming<PublishRequest>) -> Self {
        Self {
            session: service.engine.open_session(),
            service,
            decoder: RequestDecoder::default(),
            requests: Some(requests),
            unresolved: VecDeque::new(),
            unresolved_bytes: 0,
            unsent_receipts: VecDeque::new(),
            last_response: None,
        }
    }

    pub(super) fn into_responses(self) -> BoxStream<'static, Result<PublishResponse, Status>> {
        stream::try_unfold(self, |mut stream| async {
            let result = stream.wait_for_result().await?;
            Ok(result.is_some().then_some((PublishResponse { result }, stream)))
        })
        .boxed()
    }

    /// Submits requests until there is something to send. `None` ends the stream.
    async fn wait_for_result(&mut self) -> Result<Option<PublishResult>, Status> {
        while self.unsent_receipts.is_empty() {
            if self.requests.is_none() && self.unresolved.is_empty() {
                return Ok(self.last_response.take().transpose()?.map(PublishResult::Refused));
            }
            let has_capacity = self.unresolved_bytes < MAX_UNRESOLVED_BYTES;
            let next_request = OptionFuture::from(self.requests.as_mut().map(Streaming::message));
            tokio::select! {
                biased;
                event = self.session.next_event() => match event.ok_or(EngineStopped)? {
                    SessionEvent::Certified(receipts) => self.unsent_receipts = receipts.into(),
                    SessionEvent::Compare(comparison) => self.compare_retry(comparison).await?,
                    SessionEvent::Refused(refusal) => {
                        self.end_before(refusal.first_number, None);
                        return Ok(Some(PublishResult::Refused(encode_refusal(refusal))));
                    }
                },
                Some(request) = next_request, if has_capacity => match request {
                    Ok(Some(request)) => self.submit_request(request).await?,
                    Ok(None) => self.requests = None,
                    // An oversized or malformed request. The earlier ones still get their receipts.
                    Err(status) => self.end_before(u64::MAX, Some(Err(status))),
                },
            }
        }
        let receipts = self.take_receipts().await?;
        Ok(Some(PublishResult::Certified(proto::ReceiptBatch { receipts })))
    }

    async fn submit_request(&mut self, request: PublishRequest) -> Result<(), EngineStopped> {
        let include_certificates = request.include_certificates;
        let DecodedRequest { first_number, submission, error } =
            self.decoder.decode_request(request, &self.service.committee, self.service.node);
        let mut end_number = first_number;
        if let Some(submission) = submission {
            end_number += submission.message_count() as u64;
            let size_bytes = submission.size_bytes().max(MIN_REQUEST_BYTES);
            let numbers = first_number..end_number;
            self.unresolved.push_back(UnresolvedRequest {
                numbers,
                size_bytes,
                include_certificates,
            });
            self.unresolved_bytes += size_bytes;
            self.session.submit(submission).await?;
        }
        if let Some(error) = error {
            let refusal = proto::Refusal {
                reason: proto::RefusalReason::InvalidInput.into(),
                description: error.to_string(),
                first_producer_sequence: end_number,
                next_producer_sequence: end_number,
                retry_delay_ms: None,
            };
            self.end_before(end_number, Some(Ok(refusal)));
        }
        Ok(())
    }

    async fn compare_retry(&mut self, comparison: Comparison) -> Result<(), Status> {
        let resolve = move |store: &StoreReader| store.resolve_comparison(&comparison);
        let (receipts, refusal) = self.service.read_store(resolve).await?;
        match refusal {
            Some(refusal) => {
                self.end_before(refusal.first_number, Some(Ok(encode_refusal(refusal))))
            }
            None => self.session.resume(),
        }
        self.unsent_receipts = receipts.into();
        Ok(())
    }

    /// Stops reading requests, and expects receipts only for the numbers below `end_number`.
    fn end_before(
        &mut self,
        end_number: u64,
        last_response: Option<Result<proto::Refusal, Status>>,
    ) {
        self.requests = None;
        self.last_response = last_response;
        self.unresolved.retain_mut(|request| {
            request.numbers.end = request.numbers.end.min(end_number);
            !request.numbers.is_empty()
        });
    }

    /// Encodes as many of the unsent receipts as fit in one response, and at least one.
    async fn take_receipts(&mut self) -> Result<Vec<proto::Receipt>, Status> {
        let include_certificates = self.needs_certificate(&self.unsent_receipts[0]);
        let mut receipts = Vec::new();
        let candidates = (self.unsent_receipts.iter().copied().take(MAX_RECEIPTS_PER_RESPONSE))
            .take_while(|receipt| self.needs_certificate(receipt) == include_certificates)
            .collect::<Vec<_>>();
        if include_certificates {
            receipts =
                self.service.read_store(|store| attach_certificates(store, candidates)).await?;
        } else {
            receipts.extend(candidates.into_iter().map(proto::Receipt::from));
        }
        let end_number = self.unsent_receipts[0].producer_sequence + receipts.len() as u64;
        self.unsent_receipts.drain(..receipts.len());
        self.resolve_before(end_number);
        Ok(receipts)
    }

    fn needs_certificate(&self, receipt: &Receipt) -> bool {
        let number = receipt.producer_sequence;
        let index = self.unresolved.partition_point(|request| request.numbers.end <= number);
        self.unresolved.get(index).is_some_and(|request| request.include_certificates)
    }

    fn resolve_before(&mut self, end_number: u64) {
        while let Some(request) =
            self.unresolved.pop_front_if(|request| request.numbers.end <= end_number)
        {
            self.unresolved_bytes -= request.size_bytes;
        }
        if let Some(request) = self.unresolved.front_mut() {
            request.numbers.start = end_number;
        }
    }
}

/// Encodes the leading `receipts` that are adjacent in one batch, with their certificates.
fn attach_certificates(
    store: &StoreReader,
    receipts: Vec<Receipt>,
) -> Result<Vec<proto::Receipt>, StorageError> {
    let first = receipts[0].id;
    let adjacent_count = (receipts.iter().zip(first.sequence.0..))
        .take(MAX_CERTIFICATES_PER_RESPONSE)
        .take_while(|(receipt, sequence)| {
            receipt.id.sender == first.sender && receipt.id.sequence.0 == *sequence
        })
        .count();
    let certificates = store.list_certificates(first, adjacent_count)?;
    assert!(!certificates.is_empty(), "a delivery is stored before its receipt (B5)");
    let mut encoded_receipts = Vec::new();
    let mut size_bytes = 0;
    for (receipt, certificate) in receipts.into_iter().zip(certificates) {
        let receipt = proto::Receipt { certificate: certificate.encode().into(), ..receipt.into() };
        size_bytes += receipt.encoded_len();
        encoded_receipts.push(receipt);
        if size_bytes >= TARGET_RESPONSE_BYTES {
            break;
        }
    }
    Ok(encoded_receipts)
}

fn encode_refusal(refusal: Refusal) -> proto::Refusal {
    use proto::RefusalReason as Code;
    let Refusal { first_number, next_number, reason } = refusal;
    let (code, retry_delay_ms) = match reason {
        RefusalReason::Overloaded => (Code::Overloaded, Some(OVERLOADED_RETRY_DELAY_MS)),
        RefusalReason::NoQuorum { .. } => (Code::NoQuorum, Some(NO_QUORUM_RETRY_DELAY_MS)),
        RefusalReason::DiskFull { .. } => (Code::DiskFull, Some(DISK_FULL_RETRY_DELAY_MS)),
        RefusalReason::MissingMessage(_) => (Code::MissingMessage, None),
        RefusalReason::MissingRequirement(_) => (Code::MissingRequirement, None),
        RefusalReason::Recovering(_) => (Code::Recovering, Some(OVERLOADED_RETRY_DELAY_MS)),
        RefusalReason::Equivocated => (Code::Equivocated, Some(NO_QUORUM_RETRY_DELAY_MS)),
        RefusalReason::LimitReached(_) => (Code::LimitReached, Some(LIMIT_RETRY_DELAY_MS)),
        RefusalReason::SequenceGap => (Code::SequenceGap, None),
        RefusalReason::SequenceConflict { .. } => (Code::SequenceConflict, None),
        RefusalReason::TooOldToCompare { .. } => (Code::TooOldToCompare, None),
        RefusalReason::ProducerExpired => (Code::ProducerExpired, None),
    };
    let description = match code {
        Code::SequenceGap => format!("{reason}: expected {next_number}, found {first_number}"),
        Code::SequenceConflict | Code::TooOldToCompare => {
            format!("{reason}; its next free number is {next_number}")
        }
        _ => reason.to_string(),
    };
    proto::Refusal {
        reason: code.into(),
        description,
        first_producer_sequence: first_number,
        next_producer_sequence: next_number,
        retry_delay_ms,
    }
}
