"""The record of what clients sent and received: the checks' only input."""

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from plan import Plan

# Exit statuses of `rivenhall publish`. KILLED is the recorder's own SIGKILL.
CERTIFIED, REFUSED, UNKNOWN, KILLED = 0, 3, 4, -9
# Kinds of events that the checks read, besides those of `DiskKind`.
CHECKPOINT_START = "start from a checkpoint"
EXITED, REPLACED, RECOVERED = "exit", "replaced machine", "recovery"
STORE_BYTES, MEMORY_BYTES = "store bytes", "memory bytes"
MARKER_SUBJECT = "order.marker"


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
    recorder: int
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


class IdleExit(NamedTuple):
    """A `subscribe` process that exited with status 0 at its `--idle-timeout`."""

    started_s: float
    # The length of its history afterwards.
    delivery_count: int


@dataclass
class History:
    """One subscriber's output from the beginning, across all of its `subscribe` processes."""

    name: str
    recorder: int
    subject_prefix: str = ""
    deliveries: list[Delivery] = field(default_factory=list)
    is_named_consumer: bool = False
    # The commands that failed because a node had deleted the next message.
    deletion_count: int = 0
    # The error with which the history ended early, because its next message was deleted.
    deletion_error: str = ""
    idle_exits: list[IdleExit] = field(default_factory=list)


class CertificateResult(NamedTuple):
    receipt: Receipt
    fingerprint: str
    accepts_payload: bool
    accepts_other_payload: bool


class Accusation(NamedTuple):
    """A node's status says that `accused` has equivocated or reused a producer's number."""

    node: int
    accused: int
    lacks_valid_evidence: bool


class Event(NamedTuple):
    """What a supervisor did to its node, or measured."""

    node: int
    time_s: float
    kind: str
    value: int = 0
    detail: str = ""


def read_events(path: Path) -> list[Event]:
    return [Event(*json.loads(line)) for line in path.read_text().splitlines()]


@dataclass
class Record:
    plan: Plan
    events: list[Event] = field(default_factory=list)
    # Stalls, and commands that failed in a way that the manual does not allow.
    errors: list[str] = field(default_factory=list)
    accusations: list[Accusation] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    histories: list[History] = field(default_factory=list)
    certificates: list[CertificateResult] = field(default_factory=list)
    # For each range between two cursors, the outputs of `digest` on several nodes.
    digests: list[list[bytes]] = field(default_factory=list)
    # Retries that a node reported as delivered and deleted, instead of giving a receipt.
    deleted_retries: list[Message] = field(default_factory=list)

    def merge_record(self, other: "Record") -> None:
        for name, rows in vars(other).items():
            if isinstance(rows, list):
                getattr(self, name).extend(rows)

    def list_honest_events(self, *kinds: str) -> list[Event]:
        return [row for row in self.events if row.kind in kinds and row.node not in self.plan.liars]

    def get_peak(self, kind: str) -> int:
        return max((event.value for event in self.list_honest_events(kind)), default=0)

    def list_certified(self) -> list[tuple[Message, Receipt]]:
        return [
            pair
            for attempt in self.attempts
            for pair in zip(attempt.messages, attempt.receipts, strict=False)
        ]

    def list_deliveries(self) -> list[Delivery]:
        return [delivery for history in self.histories for delivery in history.deliveries]
