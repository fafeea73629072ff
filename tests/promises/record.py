"""The record of what clients sent and received: the checks' only input."""

from dataclasses import dataclass, field
from typing import NamedTuple

# Exit statuses of `rivenhall publish`. KILLED is the recorder's own SIGKILL.
CERTIFIED, REFUSED, UNKNOWN, KILLED = 0, 3, 4, -9


class MessageId(NamedTuple):
    sender: int
    sequence: int

    def __str__(self) -> str:
        return f"{self.sender}:{self.sequence}"


class Message(NamedTuple):
    """An instruction's content, which is equal in all of its copies."""

    firm: str
    producer: str  # Empty for an unnamed producer.
    number: int
    subject: str
    requires: tuple[str, ...] = ()
    payload_digest: str = ""

    def format_requirement(self) -> str:
        return f"{self.firm}/{self.producer}/{self.number}"


class Receipt(NamedTuple):
    id: MessageId
    fingerprint: str
    number: int
    duplicate: bool


class Attempt(NamedTuple):
    """One `publish` process."""

    messages: list[Message]
    after: MessageId | None
    started_s: float
    receipts: list[Receipt]
    exit_status: int
    error: str


class Delivery(NamedTuple):
    message: Message
    id: MessageId
    fingerprint: str
    node: int | None  # None if the profile had several nodes.
    received_s: float


@dataclass
class History:
    """One subscriber's output from the beginning, across all of its `subscribe` processes."""

    name: str
    subject_prefix: str = ""
    deliveries: list[Delivery] = field(default_factory=list)
    is_named_consumer: bool = False
    # The error with which the history ended early, because its next message was deleted.
    deletion_error: str = ""


class CertificateResult(NamedTuple):
    receipt: Receipt
    fingerprint: str
    accepts_payload: bool
    accepts_other_payload: bool


@dataclass
class Record:
    disk_budget_bytes: int
    max_store_bytes: int = 0
    attempts: list[Attempt] = field(default_factory=list)
    histories: list[History] = field(default_factory=list)
    certificates: list[CertificateResult] = field(default_factory=list)
    # Retries that a node reported as delivered and deleted, instead of giving a receipt.
    deleted_retries: list[Message] = field(default_factory=list)
    # Per sender, the sequence of the marker that was published after the last fault.
    marker_sequences: dict[int, int] = field(default_factory=dict)

    def list_certified(self) -> list[tuple[Message, Receipt]]:
        return [
            pair
            for attempt in self.attempts
            for pair in zip(attempt.messages, attempt.receipts, strict=False)
        ]

    def list_deliveries(self) -> list[Delivery]:
        return [delivery for history in self.histories for delivery in history.deliveries]
