"""The asyncio classes. Each method is documented on the blocking class of the same name.

Every coroutine is cancel-safe, so `asyncio.timeout` takes the place of `timeout` parameters.
"""

from collections.abc import Generator, Mapping, Sequence
from datetime import datetime, timedelta
from os import PathLike
from typing import Any, Self, Unpack

from . import _base, _native
from ._event_loop import run_operation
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


class AsyncPendingReceipt(_base.BasePendingReceipt):
    """Awaiting it is like `PendingReceipt.wait`. It can be awaited again after a cancellation."""

    __slots__ = ()

    def __await__(self) -> Generator[Any, None, Receipt]:
        return run_operation(self._native.get_receipt()).__await__()


class AsyncProducer(_base.BaseProducer):
    """See `Producer`. A cancelled `publish` queues nothing."""

    async def publish(
        self,
        subject: str,
        payload: bytes | bytearray,
        *,
        requires: Sequence[Requirement | str] = (),
        after: Sequence[MessageId | str | Cursor] = (),
        readers: Sequence[str] | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> AsyncPendingReceipt:
        operation = self._native.publish(subject, payload, requires, after, readers, headers)
        return AsyncPendingReceipt(await run_operation(operation))

    async def flush(self) -> None:
        await run_operation(self._native.flush())

    async def resume(self) -> int:
        return await run_operation(self._native.resume())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _type: object, exception: BaseException | None, *_: object) -> None:
        with _base.prefer_exception(exception):
            await self.flush()


class AsyncSubscriber(_base.BaseSubscriber):
    """See `Subscriber`. A cancelled read consumes nothing."""

    async def read_message(self) -> Message:
        return await run_operation(self._native.read_message())

    async def read_batch(self, *, max_count: int = _base.DEFAULT_MAX_BATCH_COUNT) -> list[Message]:
        return await run_operation(self._native.read_batch(max_count))

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Message:
        try:
            return await run_operation(self._native.read_message())
        except SubscriberClosedError:
            raise StopAsyncIteration from None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()


class AsyncConsumer(_base.BaseConsumer):
    """See `Consumer`."""

    async def flush(self) -> None:
        await run_operation(self._native.flush())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _type: object, exception: BaseException | None, *_: object) -> None:
        with _base.prefer_exception(exception):
            await self.flush()


class AsyncClient(_base.BaseClient):
    """See `Client`. Its objects are not bound to one event loop."""

    @classmethod
    async def connect(cls, profile: str | PathLike[str]) -> Self:
        return cls(await run_operation(_native.Client.connect(profile)))

    def create_producer(
        self, name: str | None = None, **options: Unpack[_base.ProducerOptions]
    ) -> AsyncProducer:
        return AsyncProducer(self._native.create_producer(name, **options))

    def subscribe(
        self, cursor: Cursor | str | None = None, **options: Unpack[_base.SubscribeOptions]
    ) -> AsyncSubscriber:
        return AsyncSubscriber(self._native.subscribe(cursor, **options))

    async def open_consumer(
        self, name: str, timeout: float = _base.DEFAULT_CONSUMER_TIMEOUT
    ) -> AsyncConsumer:
        return AsyncConsumer(await run_operation(self._native.open_consumer(name, timeout)))

    async def list_consumers(self) -> dict[int, list[ConsumerStatus] | RivenhallError]:
        return await run_operation(self._native.list_consumers())

    async def get_producer(
        self, name: str, *, firm: str | None = None
    ) -> dict[int, ProducerStatus | RivenhallError]:
        return await run_operation(self._native.get_producer(name, firm))

    async def get_status(self) -> NodeStatus:
        return await run_operation(self._native.get_status())

    async def get_current_cursor(self, timeout: float = 30) -> Cursor:
        return await run_operation(self._native.get_current_cursor(timeout))

    async def find_cursor(self, since: datetime | timedelta, timeout: float = 30) -> Cursor:
        return await run_operation(self._native.find_cursor(since, timeout))

    async def get_message(self, id: MessageId | Requirement | str) -> Message:
        return await run_operation(self._native.get_message(id))

    async def get_certificate(
        self, id: MessageId | Requirement | str, *, disclose: bool = False
    ) -> Certificate:
        return await run_operation(self._native.get_certificate(id, disclose))

    async def get_evidence(self, node: int) -> str:
        return await run_operation(self._native.get_evidence(node))
