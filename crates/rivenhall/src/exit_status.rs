//! Maps a command's error to its message and its exit status.

use std::process::ExitCode;

use rivenhall_client::{Error, Failure, FailureReason, PublishError};

use crate::input::InvalidPayload;
use crate::output::{OutputClosed, print_diagnostic};

const FAILED: u8 = 1;
const REFUSED: u8 = 3;
const UNKNOWN: u8 = 4;
/// What a shell reports for a process that SIGPIPE terminated.
const BROKEN_PIPE: u8 = 141;

pub(crate) const HELP: &str = "\
Exit status:
  0  success
  1  error
  2  invalid arguments
  3  publish refused: the message is never delivered
  4  publish outcome unknown: the message may still be delivered";

/// Replaces [`OutputClosed`] in a command whose status 0 asserts more than its output.
#[derive(Debug, thiserror::Error)]
#[error("standard output was closed before the command finished")]
struct Incomplete;

/// Makes a closed standard output exit with a non-zero status, still without a message.
pub(crate) fn mark_incomplete(error: anyhow::Error) -> anyhow::Error {
    if error.is::<OutputClosed>() { Incomplete.into() } else { error }
}

pub(crate) fn report_error(error: &anyhow::Error) -> ExitCode {
    if error.is::<OutputClosed>() {
        return ExitCode::SUCCESS;
    }
    if error.is::<Incomplete>() {
        return BROKEN_PIPE.into();
    }
    print_diagnostic(format_args!("error: {error:#}"));
    ExitCode::from(match error.downcast_ref() {
        Some(PublishError::Refused(failure)) if is_profile_rejected(failure) => FAILED,
        Some(PublishError::Refused(_)) => REFUSED,
        Some(PublishError::Unknown(_)) => UNKNOWN,
        None if error.is::<InvalidPayload>() => REFUSED,
        None => FAILED,
    })
}

/// Ends the process from another thread than the main one, which is blocked.
pub(crate) fn exit_with_error(message: &str) -> ! {
    // Standard error may be the same full pipe.
    let _ = crate::standard_error::start_queue();
    print_diagnostic(format_args!("error: {message}"));
    crate::standard_error::flush_queue();
    std::process::exit(FAILED.into())
}

/// A wrong certificate or committee usually fails the first connection, before any publish. The
/// exit status must be the same if the node was slow or down at that moment.
fn is_profile_rejected(failure: &Failure) -> bool {
    matches!(failure.reason.root_cause(), FailureReason::Connection(Error::Rejected(_)))
}
