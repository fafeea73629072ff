"""Awaits native operations on an asyncio event loop, without a thread per operation."""

import asyncio
import time
from typing import TypeVar
from weakref import WeakKeyDictionary

from ._native import Operation, WakeQueue

T = TypeVar("T")

# A task whose operations never wait, as in a replay, still lets other tasks and timers run.
MAX_BUSY_SECONDS = 0.002


class _Scheduler:
    """Wakes the tasks of one event loop."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = WakeQueue()
        self.waiters: dict[int, asyncio.Future[None]] = {}
        self.yield_deadline = 0.0
        loop.add_reader(self.queue.fileno(), self.wake_waiters)

    def wake_waiters(self) -> None:
        for token in self.queue.take_tokens():
            waiter = self.waiters.get(token)
            if waiter is not None and not waiter.done():
                waiter.set_result(None)


_schedulers: WeakKeyDictionary[asyncio.AbstractEventLoop, _Scheduler] = WeakKeyDictionary()


async def run_operation(operation: "Operation[T]") -> T:
    """No `await` follows the poll that takes the result, so a cancellation cannot discard it."""
    loop = asyncio.get_running_loop()
    scheduler = _schedulers.get(loop) or _schedulers.setdefault(loop, _Scheduler(loop))
    token = id(operation)
    try:
        if time.monotonic() > scheduler.yield_deadline:
            await asyncio.sleep(0)
            scheduler.yield_deadline = time.monotonic() + MAX_BUSY_SECONDS
        while (result := operation.poll(scheduler.queue, token)) is None:
            waiter = scheduler.waiters[token] = loop.create_future()
            await waiter
        return result[0]
    finally:
        scheduler.waiters.pop(token, None)
        # A traceback can keep `operation` alive, and with it a lock that others wait for.
        operation.cancel()
