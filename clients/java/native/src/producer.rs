//! The methods of `Producer`. Outcomes return to Java in the order of their publishes.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rivenhall_client::{
    self as client, Certified, Client, Cursor, Failure, Headers, NodeId, Outcome, PendingOutcome,
    ProducerOptions, Publication, VerifiedCertificate,
};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::call::{Call, RUNTIME, Response, decode_request};
use crate::certificate::EncodedCertificate;
use crate::error::{Error, Result};
use crate::handles::create_handle;
use crate::values::{IdFields, RequirementFields, decode_id, decode_requirements, encode_id};

/// Keeps a response at about 200 KB, which fits the CPU's cache.
const MAX_OUTCOMES_PER_CALL: usize = 4096;

struct Producer {
    inner: client::Producer,
    client: Client,
    /// Bounded by `PublishQueue.MAX_FUTURE_COUNT`.
    outcomes: mpsc::UnboundedSender<PendingOutcome>,
}

/// It has its own handle, because it outlives a closed producer until the last outcome is read.
struct OutcomeQueue {
    receiver: mpsc::UnboundedReceiver<PendingOutcome>,
    /// Taken from `receiver`, but not resolved yet.
    first: Option<PendingOutcome>,
}

#[derive(Deserialize)]
struct OptionFields<'a> {
    name: Option<&'a str>,
    first_sequence: u64,
    timeout: Option<Duration>,
    dependency_timeout: Option<Duration>,
    failover_timeout: Option<Duration>,
    window_bytes: Option<usize>,
    attach_observed: Option<bool>,
    request_certificates: bool,
    preferred_node: Option<u16>,
}

#[derive(Deserialize)]
struct PublicationFields<'a> {
    subject: String,
    #[serde(borrow)]
    details: Option<PublicationDetails<'a>>,
    payload: &'a [u8],
}

#[derive(Deserialize)]
struct PublicationDetails<'a> {
    #[serde(borrow)]
    headers: Vec<(&'a str, &'a str)>,
    readers: Option<Vec<String>>,
    requires: Vec<RequirementFields<'a>>,
    after: Vec<IdFields>,
    after_cursors: Vec<&'a str>,
}

/// The description, the code, the root code and the expected sequence.
type FailureFields = (String, &'static str, &'static str, u64);

#[derive(Serialize)]
enum OutcomeFields {
    Certified(IdFields, u64, [u8; 32], bool, Option<EncodedCertificate>),
    Refused(FailureFields),
    Unknown(FailureFields),
}

fn encode_failure(failure: Failure) -> FailureFields {
    let Failure { reason, expected_sequence } = &failure;
    (failure.to_string(), reason.code(), reason.root_cause().code(), *expected_sequence)
}

fn encode_outcome(outcome: Outcome) -> OutcomeFields {
    match outcome {
        Outcome::Certified(Certified { receipt, certificate }) => OutcomeFields::Certified(
            encode_id(receipt.id),
            receipt.producer_sequence,
            receipt.fingerprint.0,
            receipt.duplicate,
            certificate.map(|it| EncodedCertificate(VerifiedCertificate::from_verified(*it))),
        ),
        Outcome::Refused(failure) => OutcomeFields::Refused(encode_failure(failure)),
        Outcome::Unknown(failure) => OutcomeFields::Unknown(encode_failure(failure)),
    }
}

pub(crate) fn create_producer(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let client = Client::clone(&*call.get_resource::<Client>()?);
    let (fields, default) = (decode_request::<OptionFields>(&request)?, ProducerOptions::default());
    let window_bytes = fields.window_bytes.unwrap_or(default.window_bytes);
    let inner = client.create_producer(ProducerOptions {
        name: fields.name.map(str::parse).transpose()?,
        first_sequence: fields.first_sequence,
        timeout: fields.timeout.unwrap_or(default.timeout),
        dependency_timeout: fields.dependency_timeout.unwrap_or(default.dependency_timeout),
        failover_timeout: fields.failover_timeout.unwrap_or(default.failover_timeout),
        window_bytes,
        attach_observed: fields.attach_observed.unwrap_or(default.attach_observed),
        request_certificates: fields.request_certificates,
        preferred_node: fields.preferred_node.map(NodeId),
    })?;
    let (outcomes, receiver) = mpsc::unbounded_channel();
    let queue = Mutex::new(OutcomeQueue { receiver, first: None });
    let handle = create_handle(Producer { inner, client, outcomes });
    Response::encode((handle, create_handle(queue), window_bytes))
}

impl PublicationDetails<'_> {
    fn apply_to(self, mut publication: Publication, client: &Client) -> Result<Publication> {
        publication.headers = Headers::from_pairs(self.headers)?;
        publication.readers = self.readers;
        publication.requires = decode_requirements(self.requires)?;
        publication.after = self.after.into_iter().map(decode_id).collect();
        for token in self.after_cursors {
            publication =
                publication.with_after_cursor(&Cursor::from_token(token, client.committee())?);
        }
        Ok(publication)
    }
}

/// Lets the publishing thread reject what [`publish_batch`] could not decode.
pub(crate) fn validate_details(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let details: PublicationDetails = decode_request(&request)?;
    details.apply_to(Publication::new("", ""), &call.get_resource::<Producer>()?.client)?;
    Response::encode(())
}

/// Queues consecutive `PublicationFields`, uninterruptibly. Only the sender thread calls it.
pub(crate) fn publish_batch(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let (producer, request) = (call.get_resource::<Producer>()?, Bytes::from(request));
    let mut input = &request[..];
    let publish_all = async {
        while !input.is_empty() {
            let fields: PublicationFields;
            (fields, input) = postcard::take_from_bytes(input)?;
            let mut publication =
                Publication::new(fields.subject, request.slice_ref(fields.payload));
            if let Some(details) = fields.details {
                publication = details.apply_to(publication, &producer.client)?;
            }
            let outcome = producer.inner.publish(publication).await;
            producer.outcomes.send(outcome).map_err(|_| Error::Closed)?;
        }
        Response::encode(())
    };
    RUNTIME.block_on(producer.released.run_until_cancelled(publish_all)).ok_or(Error::Closed)?
}

/// Waits for the next outcomes, uninterruptibly. Returns none once the producer is released and all
/// of its outcomes have been returned.
pub(crate) fn read_outcomes(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    let queue = call.get_resource::<Mutex<OutcomeQueue>>()?;
    let OutcomeQueue { receiver, first } = &mut *queue.lock();
    let mut outcomes = Vec::new();
    if let Some(pending) = first.take().or_else(|| RUNTIME.block_on(receiver.recv())) {
        outcomes.push(encode_outcome(RUNTIME.block_on(pending)));
    }
    while outcomes.len() < MAX_OUTCOMES_PER_CALL
        && let Ok(mut pending) = receiver.try_recv()
    {
        let Some(outcome) = (&mut pending).now_or_never() else {
            *first = Some(pending);
            break;
        };
        outcomes.push(encode_outcome(outcome));
    }
    Response::encode(outcomes)
}

pub(crate) fn get_stop_failure(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    Response::encode(call.get_resource::<Producer>()?.inner.get_stop_failure().map(encode_failure))
}

pub(crate) fn resume(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    let producer = call.get_resource::<Producer>()?;
    Response::encode(call.wait_for(&producer, producer.inner.resume())?)
}

pub(crate) fn get_counters(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    let counters = call.get_resource::<Producer>()?.inner.get_counters();
    Response::encode((
        (counters.certified_count, counters.refused_count, counters.unknown_count),
        (counters.retry_count, counters.temporary_refusal_count, counters.failover_count),
    ))
}
