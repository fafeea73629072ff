"""Rivenhall's producer and subscriber, with retry and failover among the nodes of one firm.

Start with `Client.connect`, or with `AsyncClient.connect` under asyncio.
"""

from ._async import AsyncClient, AsyncConsumer, AsyncPendingReceipt, AsyncProducer, AsyncSubscriber
from ._base import ProducerOptions, SubscribeOptions
from ._native import (
    Certificate,
    ConsumerStatus,
    Cursor,
    Message,
    MessageId,
    NodeStatus,
    ProducerCounters,
    ProducerStatus,
    Receipt,
    Requirement,
)
from ._sync import Client, Consumer, PendingReceipt, Producer, Subscriber
from .errors import (
    DeletedError,
    InvalidCertificateError,
    InvalidInputError,
    InvalidResponseError,
    NotFoundError,
    ProducerStoppedError,
    ProfileError,
    PublishError,
    RefusedError,
    RejectedError,
    RivenhallError,
    SubscriberClosedError,
    UnavailableError,
    UnknownOutcomeError,
)

__all__ = [
    "AsyncClient",
    "AsyncConsumer",
    "AsyncPendingReceipt",
    "AsyncProducer",
    "AsyncSubscriber",
    "Certificate",
    "Client",
    "Consumer",
    "ConsumerStatus",
    "Cursor",
    "DeletedError",
    "InvalidCertificateError",
    "InvalidInputError",
    "InvalidResponseError",
    "Message",
    "MessageId",
    "NodeStatus",
    "NotFoundError",
    "PendingReceipt",
    "Producer",
    "ProducerCounters",
    "ProducerOptions",
    "ProducerStatus",
    "ProducerStoppedError",
    "ProfileError",
    "PublishError",
    "Receipt",
    "RefusedError",
    "RejectedError",
    "Requirement",
    "RivenhallError",
    "SubscribeOptions",
    "Subscriber",
    "SubscriberClosedError",
    "UnavailableError",
    "UnknownOutcomeError",
]
