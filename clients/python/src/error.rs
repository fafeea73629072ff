//! Converts the Rust client's errors to the exceptions of `rivenhall.errors`.

use pyo3::PyErr;
use rivenhall_client::{Error, Failure};

pub(crate) mod exceptions {
    // The macro declares public structs.
    #![allow(unreachable_pub)]
    use pyo3::import_exception;

    import_exception!(rivenhall.errors, DeletedError);
    import_exception!(rivenhall.errors, InvalidCertificateError);
    import_exception!(rivenhall.errors, InvalidInputError);
    import_exception!(rivenhall.errors, InvalidResponseError);
    import_exception!(rivenhall.errors, NotFoundError);
    import_exception!(rivenhall.errors, ProducerStoppedError);
    import_exception!(rivenhall.errors, ProfileError);
    import_exception!(rivenhall.errors, RefusedError);
    import_exception!(rivenhall.errors, RejectedError);
    import_exception!(rivenhall.errors, SubscriberClosedError);
    import_exception!(rivenhall.errors, UnavailableError);
    import_exception!(rivenhall.errors, UnknownOutcomeError);
}

pub(crate) fn convert_error(error: impl Into<Error>) -> PyErr {
    let error = error.into();
    let create_exception = match error {
        Error::Profile(_) => exceptions::ProfileError::new_err,
        Error::InvalidInput(_) => exceptions::InvalidInputError::new_err,
        Error::NotFound(_) => exceptions::NotFoundError::new_err,
        Error::Deleted(_) => exceptions::DeletedError::new_err,
        Error::InvalidResponse { .. } => exceptions::InvalidResponseError::new_err,
        Error::Closed | Error::EndOfSubscription => exceptions::SubscriberClosedError::new_err,
        _ if error.is_temporary() => exceptions::UnavailableError::new_err,
        _ => exceptions::RejectedError::new_err,
    };
    create_exception(error.to_string())
}

/// The arguments of `PublishError` and its subclasses.
pub(crate) fn describe_failure(failure: &Failure) -> (String, &'static str, &'static str, u64) {
    let Failure { reason, expected_sequence } = failure;
    (failure.to_string(), reason.code(), reason.root_cause().code(), *expected_sequence)
}
