//! The errors of a native method, which `Decoder.readException` turns into exceptions.

use std::any::Any;

use rivenhall_client::{self as client, InvalidCertificate, InvalidInput};
use serde::Serialize;

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// Java depends on the order of the variants.
#[derive(Serialize)]
pub(crate) enum Error {
    Interrupted,
    Closed,
    Profile(String),
    InvalidInput(String),
    InvalidCertificate(String),
    Rejected(String),
    Unavailable(String),
    NotFound(String),
    Deleted(String),
    InvalidResponse(String),
    Internal(String),
}

impl Error {
    pub(crate) fn from_panic(method_name: &str, panic: &(dyn Any + Send)) -> Self {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let cause = text.or(panic.downcast_ref().copied()).unwrap_or_default();
        Self::Internal(format!("the native method {method_name} panicked: {cause}"))
    }

    pub(crate) fn encode(self) -> Vec<u8> {
        postcard::to_stdvec(&Err::<(), _>(self)).expect("postcard encodes any string")
    }
}

impl From<client::Error> for Error {
    fn from(error: client::Error) -> Self {
        let create_error = match error {
            client::Error::Closed => return Self::Closed,
            client::Error::Profile(_) => Self::Profile,
            client::Error::InvalidInput(_) => Self::InvalidInput,
            client::Error::NotFound(_) => Self::NotFound,
            client::Error::Deleted(_) => Self::Deleted,
            client::Error::InvalidResponse { .. } => Self::InvalidResponse,
            // The runtime is never shut down, so a task has panicked.
            client::Error::Shutdown => return Self::Internal("a native task panicked".into()),
            _ if error.is_temporary() => Self::Unavailable,
            _ => Self::Rejected,
        };
        create_error(error.to_string())
    }
}

impl From<InvalidInput> for Error {
    fn from(error: InvalidInput) -> Self {
        Self::InvalidInput(error.to_string())
    }
}

impl From<InvalidCertificate> for Error {
    fn from(error: InvalidCertificate) -> Self {
        Self::InvalidCertificate(error.to_string())
    }
}

impl From<postcard::Error> for Error {
    fn from(error: postcard::Error) -> Self {
        Self::Internal(format!("the jar and its native library disagree on a format: {error}"))
    }
}

impl From<jni::errors::Error> for Error {
    fn from(error: jni::errors::Error) -> Self {
        Self::Internal(format!("a JNI call failed: {error}"))
    }
}
