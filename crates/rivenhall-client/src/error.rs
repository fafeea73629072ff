//! Errors of everything except a single publish, which has an [`Outcome`](crate::Outcome).

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_api::{ConnectError, EARLIEST_CURSOR_KEY, FileError, NodeEndpoint, describe_error};
use rivenhall_protocol::{InvalidInput, NodeId};
use tonic::{Code, Status};

#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The profile, or a file that it names, is unreadable or invalid.
    #[error(transparent)]
    Profile(Arc<FileError>),
    #[error(transparent)]
    InvalidInput(#[from] InvalidInput),
    /// A TLS certificate, the committee or the request is wrong. A retry cannot succeed.
    #[error("{0}")]
    Rejected(String),
    /// No reachable node has the requested message or evidence.
    #[error("{0}")]
    NotFound(String),
    /// The requested message, or a message after the cursor, is older than what the nodes retain.
    #[error("{0}")]
    Deleted(String),
    /// No node is reachable, or a connection failed. A retry can succeed.
    #[error("{0}")]
    Unavailable(String),
    /// A response breaks the API's rules, or its certificate does not verify.
    #[error("node {node} sent an invalid response: {cause}")]
    InvalidResponse { node: NodeId, cause: String },
    #[error("the Tokio runtime of the client was shut down")]
    Shutdown,
    /// Not a failure: every message up to `SubscribeOptions::until` or `idle_timeout` is returned.
    #[error("the subscription has reached its `until` cursor or its `idle_timeout`")]
    EndOfSubscription,
    #[error("the subscriber is closed")]
    Closed,
}

impl Error {
    /// Whether the same call can succeed later without a change of configuration.
    pub fn is_temporary(&self) -> bool {
        matches!(self, Self::Unavailable(_))
    }

    pub(crate) fn from_connect_error(error: ConnectError) -> Self {
        // `NodeSelector::call_any_node` decides whether an unauthenticated error is final.
        let is_temporary = error.is_temporary() || error.is_unauthenticated();
        let create_error = if is_temporary { Self::Unavailable } else { Self::Rejected };
        create_error(error.to_string())
    }

    pub(crate) fn from_status(endpoint: &NodeEndpoint, status: &Status) -> Self {
        let create_error = match status.code() {
            _ if status.metadata().contains_key(EARLIEST_CURSOR_KEY) => Self::Deleted,
            Code::FailedPrecondition
            | Code::InvalidArgument
            | Code::OutOfRange
            | Code::PermissionDenied
            | Code::Unauthenticated
            | Code::Unimplemented => Self::Rejected,
            Code::NotFound => Self::NotFound,
            _ => Self::Unavailable,
        };
        create_error(format!("{endpoint}: {}", describe_error(status)))
    }

    pub(crate) fn new_unresponsive(endpoint: &NodeEndpoint, duration: Duration) -> Self {
        Self::Unavailable(format!("{endpoint} did not respond within {duration:.1?}"))
    }

    pub(crate) fn new_invalid_response(node: NodeId, cause: impl Display) -> Self {
        Self::InvalidResponse { node, cause: cause.to_string() }
    }
}

/// Converts the next item of a response stream that is not expected to end.
pub(crate) fn require_response<T>(
    endpoint: &NodeEndpoint,
    item: Result<Option<T>, Status>,
) -> Result<T, Error> {
    item.map_err(|status| Error::from_status(endpoint, &status))?
        .ok_or_else(|| Error::Unavailable(format!("{endpoint} closed the stream")))
}
