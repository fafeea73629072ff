"""The blocking classes. They are thread-safe, and wait without the GIL."""

from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta
from os import PathLike
from typing import Self, Unpack

from . import _base, _native
from ._native import (
    Certificate,
    ConsumerStatus,
    Cursor,
    Message,
    MessageId,
    NodeStatus,
    ProducerStatus,
    Receipt,
    Requirement,
)
from .errors import RivenhallError, SubscriberClosedError


class PendingReceipt(_base.BasePendingReceipt):
    """The future outcome of one message. Discarding it does not cancel the message."""

    __slots__ = ()

    def wait(self, timeout: float | None = None) -> Receipt:
        """Returns the receipt, or raises `RefusedError` or `UnknownOutcomeError`.

        After `TimeoutError` the message is still in flight, and `wait` can be called again.
        """
        receipt = self._native.peek_receipt() if timeout is None else None
        return receipt or self._native.get_receipt().wait(timeout)


class Producer(_base.BaseProducer):
    """Numbers messages consecutively, and retries each under its number until it has an outcome.

    The first refused or unknown message stops the producer: every later message fails too, until
    `resume`. Leaving a `with` block calls `flush`.
    """

    def publish(
        self,
        subject: str,
        payload: bytes | bytearray,
        *,
        requires: Sequence[Requirement | str] = (),
        after: Sequence[MessageId | str | Cursor] = (),
        readers: Sequence[str] | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> PendingReceipt:
        """Queues a message under the next number, and waits only while the window is full.

        With `readers`, only those firms and this one can read the payload.
        After an exception from a signal handler, `publish_count` tells whether it is queued.
        """
        is_plain = requires == () and after == () and readers is None and headers is None
        if is_plain and (pending := self._native.try_publish(subject, payload)):
            return PendingReceipt(pending)
        operation = self._native.publish(subject, payload, requires, after, readers, headers)
        return PendingReceipt(operation.wait())

    def flush(self, timeout: float | None = None) -> None:
        """Waits for all outcomes, and raises `ProducerStoppedError` unless all are receipts."""
        self._native.flush().wait(timeout)

    def resume(self) -> int:
        """Waits for all outcomes, lets a stopped producer publish, and returns its next number."""
        return self._native.resume().wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, exception: BaseException | None, *_: object) -> None:
        with _base.prefer_exception(exception):
            self.flush()


class Subscriber(_base.BaseSubscriber):
    """An iterator that returns each message once and after its dependencies, across failover.

    A read that times out consumes nothing. A signal handler can raise just after a read has taken
    messages, which `read_count` shows. A `RivenhallError` is final: subscribe again with `cursor`.
    Leaving a `with` block calls `close`.
    """

    def read_message(self, timeout: float | None = None) -> Message:
        return self._native.read_message().wait(timeout)

    def read_batch(
        self, timeout: float | None = None, *, max_count: int = _base.DEFAULT_MAX_BATCH_COUNT
    ) -> list[Message]:
        """Waits for one message, and returns it with those that arrived together with it."""
        return self._native.read_batch(max_count).wait(timeout)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Message:
        try:
            return self._native.read_message().wait()
        except SubscriberClosedError:
            raise StopIteration from None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Consumer(_base.BaseConsumer):
    """A name for which the nodes keep every uncommitted message. Leaving `with` calls `flush`."""

    def flush(self) -> None:
        """Waits until the commits are durable on every reachable node, and on at least one."""
        self._native.flush().wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, exception: BaseException | None, *_: object) -> None:
        with _base.prefer_exception(exception):
            self.flush()


class Client(_base.BaseClient):
    """One application's access to the nodes of its firm."""

    @classmethod
    def connect(cls, profile: str | PathLike[str]) -> Self:
        """Loads a `client.toml`, and checks it with a node. Unreachable nodes are not an error."""
        return cls(_native.Client.connect(profile).wait())

    def create_producer(
        self, name: str | None = None, **options: Unpack[_base.ProducerOptions]
    ) -> Producer:
        """A `name`, unique in the firm, lets a restarted application repeat a publish safely."""
        return Producer(self._native.create_producer(name, **options))

    def subscribe(
        self, cursor: Cursor | str | None = None, **options: Unpack[_base.SubscribeOptions]
    ) -> Subscriber:
        """Starts after `cursor`, by default at the beginning."""
        return Subscriber(self._native.subscribe(cursor, **options))

    def open_consumer(self, name: str, timeout: float = _base.DEFAULT_CONSUMER_TIMEOUT) -> Consumer:
        """Opens a consumer that `node.toml` declares. `timeout` also applies to its `flush`."""
        return Consumer(self._native.open_consumer(name, timeout).wait())

    def list_consumers(self) -> dict[int, list[ConsumerStatus] | RivenhallError]:
        """Maps each node of the profile to its consumers, or to the error of its request."""
        return self._native.list_consumers().wait()

    def get_producer(
        self, name: str, *, firm: str | None = None
    ) -> dict[int, ProducerStatus | RivenhallError]:
        """Maps each node of the profile to the producer's status. `firm` defaults to its own."""
        return self._native.get_producer(name, firm).wait()

    def get_status(self) -> NodeStatus:
        """Returns the status of the first node that responds."""
        return self._native.get_status().wait()

    def get_current_cursor(self, timeout: float = 30) -> Cursor:
        """Covers what f+1 nodes have delivered. Fails unless a node is current by `timeout`."""
        return self._native.get_current_cursor(timeout).wait()

    def find_cursor(self, since: datetime | timedelta, timeout: float = 30) -> Cursor:
        """Precedes all that one node has delivered since a time of its clock, or for that long."""
        return self._native.find_cursor(since, timeout).wait()

    def get_message(self, id: MessageId | Requirement | str) -> Message:
        """Returns a message by its ID or `FIRM/PRODUCER/NUMBER`, from a node's log or archive."""
        return self._native.get_message(id).wait()

    def get_certificate(
        self, id: MessageId | Requirement | str, *, disclose: bool = False
    ) -> Certificate:
        """Returns the verified certificate from the first node that has delivered the message.

        With `disclose`, it includes the payload, or the key to this one private message.
        """
        return self._native.get_certificate(id, disclose).wait()

    def get_evidence(self, node: int) -> str:
        """Returns the verified proof that `node` equivocated, as JSON."""
        return self._native.get_evidence(node).wait()
