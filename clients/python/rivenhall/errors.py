"""The exceptions of the package. An expired `timeout` of a wait is the built-in `TimeoutError`."""


class RivenhallError(Exception):
    """The base class of all other exceptions in this module."""


class ProfileError(RivenhallError):
    """The profile, the committee file or a file that they name is unreadable or invalid."""


class InvalidInputError(RivenhallError, ValueError):
    """An argument is malformed or out of range. The call has had no effect."""


class InvalidCertificateError(RivenhallError):
    """A certificate does not parse, does not verify or is for another payload."""


class RejectedError(RivenhallError):
    """The TLS certificate, its permissions or the committee is wrong. A retry cannot succeed."""


class UnavailableError(RivenhallError):
    """No node of the profile was reachable within the timeout. A retry can succeed."""


class NotFoundError(RivenhallError):
    """No reachable node has the requested message or evidence."""


class DeletedError(RivenhallError):
    """The requested message, or one after the cursor, is older than what the nodes retain."""


class InvalidResponseError(RivenhallError):
    """A node's response breaks the rules of the API, or its certificate does not verify."""


class SubscriberClosedError(RivenhallError):
    """The subscriber was closed before or during the read, or has reached its `until` cursor."""


class PublishError(RivenhallError):
    """A message has no receipt, and its producer is stopped until `resume`."""

    code: str
    """A stable name of the reason, such as `SEQUENCE_CONFLICT`."""
    root_code: str
    """The code behind `TIMEOUT` or `EARLIER_FAILURE`, such as `NO_QUORUM`; otherwise `code`."""
    expected_sequence: int
    """The lowest number without a receipt or, after a conflict or a gap, the next free one."""

    def __init__(self, message: str, code: str, root_code: str, expected_sequence: int) -> None:
        super().__init__(message, code, root_code, expected_sequence)
        self.code, self.root_code, self.expected_sequence = code, root_code, expected_sequence

    def __str__(self) -> str:
        return str(self.args[0])


class RefusedError(PublishError):
    """No attempt by this producer was or will be delivered, or has consumed the number.

    An earlier process may have sent the same number. In that case, treat the outcome as unknown.
    """


class UnknownOutcomeError(PublishError):
    """The message may be delivered. Publish the same content under the same name and number."""


class ProducerStoppedError(PublishError):
    """`flush` found a refused or unknown message. Its pending receipt says which."""
