//! The three outcomes of a publish, and the reasons for the two that have no receipt.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use rivenhall_protocol::{InvalidInput, MessageCertificate, NodeId, Receipt};
use tokio::sync::oneshot;

use crate::{Error, RefusalReason};

#[derive(Clone, Debug)]
#[must_use = "the message may not have been delivered"]
pub enum Outcome {
    /// Every honest node delivers the message.
    Certified(Certified),
    /// No attempt by this producer was or will be delivered.
    Refused(Failure),
    /// An attempt may have been or may still be delivered. Publish the same content under the same
    /// producer name and number again, which delivers it exactly once. A repetition that fails is
    /// unknown too, even if it is not sent.
    Unknown(Failure),
}

impl Outcome {
    pub fn into_result(self) -> Result<Certified, PublishError> {
        match self {
            Self::Certified(certified) => Ok(certified),
            Self::Refused(failure) => Err(PublishError::Refused(failure)),
            Self::Unknown(failure) => Err(PublishError::Unknown(failure)),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Certified {
    pub receipt: Receipt,
    /// Present if the producer requests certificates, unless the node deleted the message before it
    /// could send the receipt. It is verified against the committee and the message that was sent.
    pub certificate: Option<Box<MessageCertificate>>,
}

/// An [`Outcome`] without a receipt.
#[derive(Clone, Debug, thiserror::Error)]
pub enum PublishError {
    #[error("refused: {0}")]
    Refused(Failure),
    #[error("outcome unknown: {0}")]
    Unknown(Failure),
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{reason} (expected producer sequence: {expected_sequence})")]
pub struct Failure {
    pub reason: FailureReason,
    /// The number at which the producer continues: the lowest one without a receipt, or the next
    /// free number after a refusal for `SEQUENCE_CONFLICT` or `SEQUENCE_GAP`.
    pub expected_sequence: u64,
}

#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum FailureReason {
    /// The producer found the message invalid and did not send it.
    #[error(transparent)]
    InvalidInput(#[from] InvalidInput),
    /// The code is the name of `reason`, which `publish.proto` describes.
    #[error("{} from node {node}: {description}", get_refusal_code(*reason))]
    NodeRefusal { node: NodeId, reason: RefusalReason, description: String },
    /// The producer stopped at an earlier message.
    #[error("an earlier message of the producer failed: {0}")]
    EarlierFailure(Arc<FailureReason>),
    /// After [`Producer::resume`](crate::Producer::resume), the content differs from the message
    /// that had an unknown outcome under the same number.
    #[error(
        "producer sequence {0} is reserved for a message with an unknown outcome; publish that \
         message again first"
    )]
    SequenceReserved(u64),
    /// The number is used, and the producer cannot read the original of its private message. The code
    /// is `CANNOT_COMPARE`.
    #[error("the number is used, and its message cannot be compared with this private one: {0}")]
    CannotCompare(Error),
    /// No receipt arrived for `timeout`. `cause` is the last refusal or connection error.
    #[error("timed out after {timeout:?} without a receipt: {cause}")]
    Timeout { timeout: Duration, cause: Arc<FailureReason> },
    /// The code is `REJECTED`, `INVALID_RESPONSE` or `UNAVAILABLE`.
    #[error(transparent)]
    Connection(#[from] Error),
}

impl FailureReason {
    /// A stable name for logs and scripts, such as `SEQUENCE_CONFLICT`.
    pub fn code(&self) -> &'static str {
        match self {
            Self::InvalidInput(_) => get_refusal_code(RefusalReason::InvalidInput),
            Self::NodeRefusal { reason, .. } => get_refusal_code(*reason),
            Self::EarlierFailure(_) => "EARLIER_FAILURE",
            Self::SequenceReserved(_) => "SEQUENCE_RESERVED",
            Self::CannotCompare(_) => "CANNOT_COMPARE",
            Self::Timeout { .. } => "TIMEOUT",
            Self::Connection(Error::InvalidResponse { .. }) => "INVALID_RESPONSE",
            Self::Connection(Error::Unavailable(_) | Error::Shutdown) => "UNAVAILABLE",
            Self::Connection(_) => "REJECTED",
        }
    }

    /// The reason behind an [`Self::EarlierFailure`] or a [`Self::Timeout`], or else `self`.
    pub fn root_cause(&self) -> &FailureReason {
        match self {
            Self::EarlierFailure(cause) | Self::Timeout { cause, .. } => cause.root_cause(),
            _ => self,
        }
    }
}

pub(crate) fn get_refusal_code(reason: RefusalReason) -> &'static str {
    reason.as_str_name().trim_start_matches("REFUSAL_REASON_")
}

/// The future [`Outcome`] of one publish. Dropping it does not cancel the publish.
#[derive(Debug)]
#[must_use = "await it to learn whether the message was certified"]
pub struct PendingOutcome {
    pub(crate) receiver: oneshot::Receiver<Outcome>,
    pub(crate) producer_sequence: Option<u64>,
}

impl PendingOutcome {
    /// The message's number, or `None` if it failed without being queued. An unnamed producer
    /// renumbers its queued messages if a node has expired its name; the receipt has the final number.
    pub fn producer_sequence(&self) -> Option<u64> {
        self.producer_sequence
    }
}

impl Future for PendingOutcome {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome> {
        (Pin::new(&mut self.receiver).poll(context))
            .map(|outcome| outcome.expect("the producer resolves each message before it ends"))
    }
}
