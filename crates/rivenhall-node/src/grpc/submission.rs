//! Turns the requests of one Publish stream into submissions: validation, encoding and hashing.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_api::{MAX_DEPENDENCY_TIMEOUT, proto};
use rivenhall_protocol::{
    Committee, Headers, InvalidInput, MessageId, NodeId, ProducerName, Requirement, Submission,
    SubmissionBuilder,
};

use super::authorization::{Caller, PermissionDenied};

/// Over ten times the delay with which a message reaches the most distant region.
const DEFAULT_DEPENDENCY_TIMEOUT: Duration = Duration::from_secs(5);

/// The valid prefix of a request, and the reason why the rest is invalid.
pub(super) struct DecodedRequest {
    /// The number of the prefix's first message or, without a prefix, of the first invalid one.
    pub(super) first_number: u64,
    pub(super) submission: Option<Submission>,
    pub(super) error: Option<RequestError>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum RequestError {
    #[error(transparent)]
    Invalid(#[from] InvalidInput),
    #[error(transparent)]
    Denied(#[from] PermissionDenied),
}

impl RequestError {
    pub(super) fn get_reason(&self) -> proto::RefusalReason {
        match self {
            Self::Invalid(_) => proto::RefusalReason::InvalidInput,
            Self::Denied(_) => proto::RefusalReason::PermissionDenied,
        }
    }
}

/// Enforces that a stream has one producer and consecutive numbers, and the client's permissions.
pub(super) struct RequestDecoder {
    caller: Arc<Caller>,
    producer: Option<ProducerName>,
    next_number: Option<u64>,
}

impl RequestDecoder {
    pub(super) fn new(caller: Arc<Caller>) -> Self {
        Self { caller, producer: None, next_number: None }
    }

    /// The producer and the number that the next request must have, once there has been one.
    pub(super) fn get_next_message(&self) -> Option<(ProducerName, u64)> {
        self.producer.clone().zip(self.next_number)
    }

    pub(super) fn decode_request(
        &mut self,
        request: proto::PublishRequest,
        committee: &Committee,
        node: NodeId,
    ) -> DecodedRequest {
        let first_number = self.next_number.unwrap_or(request.first_producer_sequence);
        let mut builder = match self.create_builder(&request, first_number, committee, node) {
            Ok(builder) => builder,
            Err(error) => {
                return DecodedRequest { first_number, submission: None, error: Some(error) };
            }
        };
        let payload_bytes = request.messages.iter().map(|message| message.payload.len()).sum();
        builder.reserve(request.messages.len(), payload_bytes);
        let result = request.messages.into_iter().try_for_each(|message| {
            self.caller.check_publish(&message.subject)?;
            let requires = message.requires.into_iter().map(Requirement::try_from);
            let requires = requires.collect::<Result<_, _>>()?;
            let headers = (!message.headers.is_empty())
                .then(|| Headers::from_all_pairs(&message.headers))
                .transpose()?;
            let headers = headers.as_ref().map(Headers::as_borrowed).unwrap_or_default();
            Ok(builder.push_with_headers(&message.subject, requires, headers, &message.payload)?)
        });
        let submission = builder.finish();
        let message_count = submission.as_ref().map_or(0, Submission::message_count);
        self.next_number = Some(first_number + message_count as u64);
        DecodedRequest { first_number, submission, error: result.err() }
    }

    fn create_builder<'a>(
        &mut self,
        request: &proto::PublishRequest,
        first_number: u64,
        committee: &'a Committee,
        node: NodeId,
    ) -> Result<SubmissionBuilder<'a>, RequestError> {
        let producer = match &self.producer {
            None => {
                let producer = request.producer.parse()?;
                self.caller.check_producer(&producer)?;
                self.producer.insert(producer).clone()
            }
            Some(producer) if producer.as_str() == request.producer => producer.clone(),
            Some(producer) => {
                let rule =
                    format!("this stream belongs to {producer}; open one stream per producer");
                return Err(InvalidInput::new("producer", &request.producer, rule).into());
            }
        };
        if request.first_producer_sequence != first_number {
            let rule = format!("expected {first_number}, which follows the previous request");
            let value = request.first_producer_sequence;
            return Err(InvalidInput::new("first_producer_sequence", value, rule).into());
        }
        if request.messages.is_empty() {
            return Err(
                InvalidInput::new("message count", 0, "expected at least 1 in a request").into()
            );
        }
        let after: Result<_, _> = request.after.iter().copied().map(MessageId::try_from).collect();
        let timeout = decode_dependency_timeout(request.dependency_timeout_ms)?;
        Ok(SubmissionBuilder::new(committee, node, producer, first_number, after?, timeout)?)
    }
}

fn decode_dependency_timeout(timeout_ms: u32) -> Result<Duration, InvalidInput> {
    let timeout = Duration::from_millis(timeout_ms.into());
    if timeout > MAX_DEPENDENCY_TIMEOUT {
        let rule = format!("the limit is {}", MAX_DEPENDENCY_TIMEOUT.as_millis());
        return Err(InvalidInput::new("dependency_timeout_ms", timeout_ms, rule));
    }
    Ok(if timeout.is_zero() { DEFAULT_DEPENDENCY_TIMEOUT } else { timeout })
}
