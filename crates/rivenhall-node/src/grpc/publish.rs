//! One Publish stream or session: flow control, receipts, the comparison of retries (D1) and the refusal.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use futures::future::OptionFuture;
use prost::Message;
use rivenhall_api::InputMonitor;
use rivenhall_api::proto::publish_response::Result as PublishResult;
use rivenhall_api::proto::{self, PublishRequest, PublishResponse};
use rivenhall_protocol::{
    ClientId, Comparison, Receipt, Refusal, RefusalReason, SessionEvent, Staleness,
};
use rivenhall_storage::{StorageError, StoreReader};
use tokio_util::sync::CancellationToken;
use tonic::{Code, Status};

use super::TARGET_RESPONSE_BYTES;
use super::admission::{BEHIND_RETRY_DELAY_MS, StreamPermit};
use super::authorization::Caller;
use super::quota::{Account, Charge, ClientQuotas};
use super::reads::read_store;
use super::requests::EncodedRequest;
use super::service::NodeService;
use super::session_requests::RequestSource;
use super::session_responses::PublishResponder;
use super::submission::{DecodedRequest, RequestDecoder, RequestError};
use crate::engine::{EngineStopped, Session};

/// The least that a request counts against its client's quota, for its `after` cursor and queue
/// entries. It limits a stream to 16,384 unresolved requests.
const MIN_REQUEST_BYTES: usize = 2 << 10;

/// A message in a batch keeps only its receipt in memory, and the window (B2) bounds those.
const BATCHED_CHARGE_DIVISOR: usize = 8;

/// The longest encoding of a receipt without a certificate.
const RECEIPT_BYTES: usize = 64;
const MAX_RECEIPTS_PER_RESPONSE: usize = TARGET_RESPONSE_BYTES / RECEIPT_BYTES;

/// A certificate has about 16 KiB at 64 nodes.
const MAX_CERTIFICATES_PER_RESPONSE: usize = TARGET_RESPONSE_BYTES / (16 << 10);

/// The queue drains by about 10 MB in this time.
const OVERLOADED_RETRY_DELAY_MS: u32 = 100;

/// About one handshake between distant nodes.
const NO_QUORUM_RETRY_DELAY_MS: u32 = 500;

/// A holder has to catch up or an operator has to act, so frequent retries are useless.
const DISK_FULL_RETRY_DELAY_MS: u32 = 1000;
/// The count of producers falls only as unnamed ones expire (D4).
const LIMIT_RETRY_DELAY_MS: u32 = 1000;

/// A submitted request with messages whose receipts are not yet sent.
struct UnresolvedRequest {
    numbers: Range<u64>,
    include_certificates: bool,
    admitted_at: Instant,
    _charge: Charge,
}

/// What the sessions of one call have in common.
pub(super) struct PublishContext<'a> {
    pub(super) service: &'a NodeService,
    pub(super) client: Arc<ClientQuotas>,
    pub(super) caller: Arc<Caller>,
    pub(super) drain_token: CancellationToken,
}

pub(super) struct PublishStream<'a> {
    service: &'a NodeService,
    session: Session,
    client: ClientId,
    decoder: RequestDecoder,
    drain_token: &'a CancellationToken,
    /// The connection's, if the client has asked for progress reports.
    input: Option<InputMonitor>,
    is_progress_report_due: bool,
    /// `None` once the client has finished or a message is refused.
    requests: Option<RequestSource>,
    /// Waits for space in `unresolved_bytes`. It is not hashed until then.
    next_request: Option<EncodedRequest>,
    /// An overflow is reported to the engine, whose refusal is still to come.
    is_refusal_pending: bool,
    unresolved: VecDeque<UnresolvedRequest>,
    unresolved_bytes: Account,
    permit: Option<StreamPermit>,
    /// The session holds refused submissions until the stream ends, which its client can delay.
    refused: Vec<UnresolvedRequest>,
    /// Receipts of one session event that did not fit in the previous response.
    unsent_receipts: VecDeque<Receipt>,
    /// Sent once nothing is unresolved. Until then the engine may refuse an earlier message, and
    /// that refusal replaces this one.
    last_response: Option<Result<proto::Refusal, Status>>,
}

impl<'a> PublishStream<'a> {
    pub(super) fn new(
        PublishContext { service, client, caller, drain_token }: &'a PublishContext<'a>,
        requests: RequestSource,
        input: Option<InputMonitor>,
    ) -> Self {
        Self {
            session: service.engine.open_session(),
            service,
            client: client.id,
            decoder: RequestDecoder::new(caller.clone()),
            drain_token,
            input,
            is_progress_report_due: false,
            requests: Some(requests),
            next_request: None,
            is_refusal_pending: false,
            unresolved: VecDeque::new(),
            unresolved_bytes: client.unresolved_bytes.open_subaccount(),
            permit: None,
            refused: Vec::new(),
            unsent_receipts: VecDeque::new(),
            last_response: None,
        }
    }

    pub(super) async fn run(&mut self, responses: &PublishResponder<'_>) -> Result<(), Status> {
        while self.requests.is_some() || !self.unresolved.is_empty() || self.is_refusal_pending {
            match self.wait_for_event().await? {
                None if std::mem::take(&mut self.is_progress_report_due) => {
                    responses.reserve_and_send(PublishResponse::default()).await;
                }
                None => {}
                Some(SessionEvent::Certified(receipts)) => self.unsent_receipts = receipts.into(),
                Some(SessionEvent::Compare(comparison)) => {
                    // Boxed, so that an open session is small.
                    Box::pin(self.compare_retry(comparison, responses)).await?;
                }
                Some(SessionEvent::Aborted) => {
                    return Err(Status::unavailable(
                        "another writer has superseded this node's chain, so the outcome of the \
                         messages without a receipt is unknown; retry them",
                    ));
                }
                Some(SessionEvent::Refused(refusal)) => {
                    self.end_before(refusal.first_number, None);
                    send_refusal(self.service, responses, encode_refusal(refusal)).await;
                }
            }
            self.send_receipts(responses).await?;
        }
        if let Some(refusal) = self.last_response.take().transpose()? {
            send_refusal(self.service, responses, refusal).await;
        }
        Ok(())
    }

    /// Returns the session's next event, or `None` after a step in reading the requests.
    async fn wait_for_event(&mut self) -> Result<Option<SessionEvent>, EngineStopped> {
        if self.next_request.is_some() && !self.service.admission.admit_request(&mut self.permit) {
            return self.refuse_overflow().await.map(|()| None);
        }
        let charge = (self.next_request.as_ref()).map(|request| {
            self.unresolved_bytes.try_charge(request.frame.len().max(MIN_REQUEST_BYTES))
        });
        let has_capacity = charge.as_ref().map(Option::is_some);
        // A paused stream resumes at its own receipts. Without any, or in an outage, it is refused.
        if has_capacity == Some(false) && self.unresolved.is_empty() {
            return self.refuse_overflow().await.map(|()| None);
        }
        let is_reading = self.requests.is_some();
        let receive =
            OptionFuture::from(self.requests.as_mut().map(RequestSource::receive_request));
        let outage = async {
            self.service
                .engine
                .watch_ready()
                .wait_for(|readiness| !readiness.can_publish())
                .await
                .map(drop)
        };
        // A report must not keep the client waiting for a request that has arrived.
        let input = self.input.as_ref().filter(|_| self.unresolved.is_empty());
        let transfer = OptionFuture::from(input.map(InputMonitor::wait_for_transfer));
        let admit = async { self.next_request.take().zip(charge.flatten()) };
        tokio::select! {
            biased;
            event = self.session.next_event() => return event.ok_or(EngineStopped).map(Some),
            () = self.drain_token.cancelled(), if is_reading => {
                self.handle_request_error(EngineStopped.into()).await?;
            }
            Some((request, charge)) = admit, if has_capacity == Some(true) => {
                match request.decode() {
                    Ok(request) => self.submit_request(request, charge).await?,
                    Err(status) => self.handle_request_error(status).await?,
                }
            }
            _ = outage, if has_capacity == Some(false) => {
                self.refuse_overflow().await?;
            }
            Some(request) = receive, if has_capacity.is_none() => match request {
                Some(Ok(request)) => self.next_request = Some(request),
                Some(Err(status)) => self.handle_request_error(status).await?,
                None => self.requests = None,
            },
            Some(()) = transfer, if is_reading => self.is_progress_report_due = true,
        }
        Ok(None)
    }

    /// The earlier requests still get their receipts.
    async fn handle_request_error(&mut self, status: Status) -> Result<(), EngineStopped> {
        if status.code() == Code::ResourceExhausted {
            return self.refuse_overflow().await;
        }
        self.end_before(u64::MAX, Some(Err(status)));
        Ok(())
    }

    async fn send_receipts(&mut self, responses: &PublishResponder<'_>) -> Result<(), Status> {
        while !self.unsent_receipts.is_empty() {
            let sent_count = self.send_receipt_batch(responses).await?;
            let end_number = self.unsent_receipts[0].producer_sequence + sent_count as u64;
            self.unsent_receipts.drain(..sent_count);
            self.resolve_before(end_number);
        }
        // An idle stream keeps no buffer.
        self.unsent_receipts.shrink_to_fit();
        if self.unresolved.is_empty() {
            self.unresolved.shrink_to_fit();
            self.permit = None;
        }
        Ok(())
    }

    async fn submit_request(
        &mut self,
        request: PublishRequest,
        mut charge: Charge,
    ) -> Result<(), EngineStopped> {
        let (include_certificates, admitted_at) = (request.include_certificates, Instant::now());
        let DecodedRequest { first_number, submission, error } =
            self.decoder.decode_request(request, &self.service.committee, self.service.node);
        let mut end_number = first_number;
        if let Some(submission) = submission {
            end_number += submission.message_count() as u64;
            charge.set_amount(submission.size_bytes().max(MIN_REQUEST_BYTES));
            let batched_bytes = submission.size_bytes() / BATCHED_CHARGE_DIVISOR;
            let submission =
                submission.with_guard(charge.split_off(batched_bytes.max(MIN_REQUEST_BYTES)));
            let numbers = first_number..end_number;
            self.unresolved.push_back(UnresolvedRequest {
                numbers,
                include_certificates,
                admitted_at,
                _charge: charge,
            });
            self.session.submit(submission.with_client(self.client)).await?;
        }
        if let Some(RequestError::Invalid(error)) = &error
            && let Some(status) = self.service.find_missed_epoch(error)
        {
            self.end_before(end_number, Some(Err(status)));
        } else if let Some(error) = error {
            let refusal = proto::Refusal {
                reason: error.get_reason().into(),
                description: error.to_string(),
                first_producer_sequence: end_number,
                next_producer_sequence: end_number,
                retry_delay_ms: None,
                producer_expiry_unix_ms: None,
            };
            self.end_before(end_number, Some(Ok(refusal)));
        }
        Ok(())
    }

    /// Refuses every request that is not yet submitted, without decoding it.
    async fn refuse_overflow(&mut self) -> Result<(), EngineStopped> {
        let Some((producer, first_number)) = self.decoder.get_next_message() else {
            self.end_before(0, Some(Ok(create_total_refusal())));
            return Ok(());
        };
        self.end_before(first_number, None);
        self.is_refusal_pending = true;
        self.session.report_overflow(producer, first_number).await
    }

    async fn compare_retry(
        &mut self,
        mut comparison: Comparison,
        responses: &PublishResponder<'_>,
    ) -> Result<(), Status> {
        let mut deliveries = self.service.engine.watch_deliveries();
        loop {
            deliveries.mark_unchanged();
            let remaining = comparison.clone();
            let resolve = move |store: &StoreReader| store.resolve_comparison(&remaining);
            let ((receipts, refusal), _) =
                read_store(self.service, responses.sender, resolve).await?;
            comparison.remove_prefix(receipts.len());
            self.unsent_receipts = receipts.into();
            if let Some(refusal) = refusal {
                self.end_before(refusal.first_number, Some(Ok(encode_refusal(refusal))));
                return Ok(());
            } else if comparison.fingerprints.is_empty() {
                self.session.resume();
                return Ok(());
            }
            // B9: the next message waits for a confirmation.
            self.send_receipts(responses).await?;
            deliveries.changed().await.map_err(|_| EngineStopped)?;
        }
    }

    /// Stops reading requests, and expects receipts only for the numbers below `end_number`.
    fn end_before(
        &mut self,
        end_number: u64,
        last_response: Option<Result<proto::Refusal, Status>>,
    ) {
        (self.requests, self.next_request, self.is_refusal_pending) = (None, None, false);
        (self.last_response, self.permit) = (last_response, None);
        let kept_count = self.unresolved.partition_point(|it| it.numbers.start < end_number);
        self.refused.extend(self.unresolved.drain(kept_count..));
        if let Some(request) = self.unresolved.back_mut() {
            request.numbers.end = request.numbers.end.min(end_number);
        }
    }

    /// Sends as many of the unsent receipts as fit in one response, and returns how many.
    async fn send_receipt_batch(&self, responses: &PublishResponder<'_>) -> Result<usize, Status> {
        let include_certificates = self.needs_certificate(&self.unsent_receipts[0]);
        let candidates = (self.unsent_receipts.iter().copied().take(MAX_RECEIPTS_PER_RESPONSE))
            .take_while(|receipt| self.needs_certificate(receipt) == include_certificates);
        let (reservation, receipts) = if include_certificates {
            let candidates = Vec::from_iter(candidates.take(MAX_CERTIFICATES_PER_RESPONSE));
            let read = move |store: &StoreReader| attach_certificates(store, &candidates);
            let (receipts, _permit) =
                Box::pin(read_store(self.service, responses.sender, read)).await?;
            let size_bytes = receipts.iter().map(Message::encoded_len).sum();
            (responses.reserve_bytes(size_bytes).await, receipts)
        } else {
            let size_bytes = candidates.clone().count() * RECEIPT_BYTES;
            (responses.reserve_bytes(size_bytes).await, candidates.map(Into::into).collect())
        };
        let sent_count = receipts.len();
        let result = Some(PublishResult::Certified(proto::ReceiptBatch { receipts }));
        responses.send_response(reservation, PublishResponse { result });
        Ok(sent_count)
    }

    fn needs_certificate(&self, receipt: &Receipt) -> bool {
        let number = receipt.producer_sequence;
        let index = self.unresolved.partition_point(|request| request.numbers.end <= number);
        self.unresolved.get(index).is_some_and(|request| request.include_certificates)
    }

    fn resolve_before(&mut self, end_number: u64) {
        while let Some(request) = self.unresolved.pop_front_if(|it| it.numbers.end <= end_number) {
            self.service
                .engine
                .metrics
                .receipt_latency
                .record_latency(request.admitted_at.elapsed());
        }
        if let Some(request) = self.unresolved.front_mut() {
            request.numbers.start = end_number;
        }
    }
}

/// Refuses all messages of a stream of which no request is decoded.
pub(super) fn create_total_refusal() -> proto::Refusal {
    encode_refusal(Refusal { first_number: 0, next_number: 0, reason: RefusalReason::Overloaded })
}

pub(super) async fn send_refusal(
    service: &NodeService,
    responses: &PublishResponder<'_>,
    mut refusal: proto::Refusal,
) {
    if refusal.reason() == proto::RefusalReason::Overloaded && service.admission.is_behind() {
        refusal.retry_delay_ms = Some(BEHIND_RETRY_DELAY_MS);
        refusal.description = Staleness::Behind.to_string();
    }
    *service.engine.metrics.refusal_counts.lock().entry(refusal.reason()).or_default() += 1;
    let result = Some(PublishResult::Refused(refusal));
    responses.reserve_and_send(PublishResponse { result }).await;
}

/// Encodes the leading `receipts` that are adjacent in one batch, with their certificates.
fn attach_certificates(
    store: &StoreReader,
    receipts: &[Receipt],
) -> Result<Vec<proto::Receipt>, StorageError> {
    let first = receipts[0].id;
    let adjacent_count = (receipts.iter().zip(first.sequence.0..))
        .take_while(|(receipt, sequence)| {
            receipt.id.sender == first.sender && receipt.id.sequence.0 == *sequence
        })
        .count();
    let certificates = match store.list_certificates(first, adjacent_count) {
        // A client that reads slowly holds no data, but must still learn the outcome.
        Err(StorageError::Deleted) => {
            let earliest = store.get_earliest_cursor();
            let deleted_count = receipts.iter().take_while(|it| earliest.covers(it.id)).count();
            return Ok(receipts[..deleted_count.max(1)].iter().map(|&it| it.into()).collect());
        }
        result => result?,
    };
    assert!(!certificates.is_empty(), "a delivery is stored before its receipt (B5)");
    let mut encoded_receipts = Vec::new();
    let mut size_bytes = 0;
    for (&receipt, certificate) in receipts.iter().zip(certificates) {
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
        RefusalReason::ShareExceeded { .. } => {
            (Code::ShareExceeded, Some(DISK_FULL_RETRY_DELAY_MS))
        }
        RefusalReason::DiskFull { .. } => (Code::DiskFull, Some(DISK_FULL_RETRY_DELAY_MS)),
        RefusalReason::MissingMessage(_) => (Code::MissingMessage, None),
        RefusalReason::MissingRequirement(_) => (Code::MissingRequirement, None),
        RefusalReason::Recovering(_) | RefusalReason::NumberUnconfirmed => {
            (Code::Recovering, Some(OVERLOADED_RETRY_DELAY_MS))
        }
        RefusalReason::CutMissing(_) => (Code::Recovering, Some(NO_QUORUM_RETRY_DELAY_MS)),
        RefusalReason::Equivocated => (Code::Equivocated, Some(NO_QUORUM_RETRY_DELAY_MS)),
        RefusalReason::LimitReached(usage) => {
            (Code::LimitReached, (!usage.is_permanent).then_some(LIMIT_RETRY_DELAY_MS))
        }
        RefusalReason::PayloadTooLarge { .. } => (Code::InvalidInput, None),
        RefusalReason::SequenceGap => (Code::SequenceGap, None),
        RefusalReason::SequenceConflict { .. } => (Code::SequenceConflict, None),
        RefusalReason::TooOldToCompare { .. } => (Code::TooOldToCompare, None),
        RefusalReason::ProducerExpired { .. } => (Code::ProducerExpired, None),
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
        producer_expiry_unix_ms: match reason {
            RefusalReason::ProducerExpired { expiry_unix_ms } => Some(expiry_unix_ms),
            _ => None,
        },
    }
}
