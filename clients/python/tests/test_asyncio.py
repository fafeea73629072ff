"""The asyncio classes, and their cancel safety."""

import asyncio
import gc
import math
import os
import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import pytest
import rivenhall
from rivenhall import AsyncClient
from rivenhall.testing import LocalCluster

T = TypeVar("T")


@pytest.fixture
def async_client(cluster: LocalCluster) -> AsyncClient:
    return asyncio.run(AsyncClient.connect(cluster.get_profile("firm-0")))


def test_every_coroutine(async_client: AsyncClient, name: str) -> None:
    async def run_client(client: AsyncClient) -> None:
        async with client.create_producer(name) as producer:
            with pytest.raises(rivenhall.RefusedError, match="subject"):
                await (await producer.publish("a..b", b""))
            assert await producer.resume() == 1
            pending = [await producer.publish(name, b"%d" % index) for index in range(100)]
            receipts = await asyncio.gather(*pending)
        fingerprints = []
        subscriber = client.subscribe(subjects=[name], request_fingerprints=True)
        async with subscriber, await client.open_consumer("audit") as consumer:
            async for message in subscriber:
                fingerprints.append(message.fingerprint)
                consumer.commit(message.cursor)
                if len(fingerprints) == 100:
                    subscriber.close()
        assert fingerprints == [receipt.fingerprint for receipt in receipts]
        assert (await client.open_consumer("audit")).cursor == subscriber.cursor
        assert list(await client.list_consumers()) == [0, 1]
        assert list(await client.get_producer(name)) == [0, 1]
        assert (await client.get_status()).node in client.node_ids
        assert (await client.get_certificate(message.id)).producer_sequence == 100
        with pytest.raises(rivenhall.NotFoundError):
            await client.get_evidence(3)

    asyncio.run(run_client(async_client))


def test_cancellation_loses_and_repeats_nothing(async_client: AsyncClient, name: str) -> None:
    rng, message_count, cancellation_count = random.Random(1), 1000, 0
    producer = async_client.create_producer(name, window_bytes=8192, timeout=math.inf)
    subscriber = async_client.subscribe(subjects=[name])

    async def call_with_cancellations(call: Callable[..., Awaitable[T]], *arguments: object) -> T:
        nonlocal cancellation_count
        while True:
            task = asyncio.ensure_future(call(*arguments))
            for _ in range(rng.randrange(5)):
                await asyncio.sleep(0)
                # Lets the result become available while the task cannot run.
                time.sleep(0.0001)  # noqa: ASYNC251
            task.cancel()
            await asyncio.wait([task])
            if not task.cancelled():
                return task.result()
            cancellation_count += 1

    async def publish_messages() -> None:
        for index in range(message_count):
            pending = await call_with_cancellations(producer.publish, name, b"%d" % index)
            assert pending.producer_sequence == index + 1
        assert (await call_with_cancellations(lambda: pending)).producer_sequence == message_count

    async def read_messages() -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(publish_messages())
            messages: list[rivenhall.Message] = []
            while not messages or messages[-1].producer_sequence < message_count:
                if rng.random() < 0.9:
                    messages.append(await call_with_cancellations(subscriber.read_message))
                else:
                    messages += await call_with_cancellations(subscriber.read_batch)
        assert [int(message.payload) for message in messages] == list(range(message_count))

    asyncio.run(read_messages())
    assert cancellation_count > 100


def test_task_that_never_waits_can_time_out(async_client: AsyncClient, name: str) -> None:
    async def await_repeatedly() -> None:
        await (pending := await async_client.create_producer().publish(name, b""))
        async with asyncio.timeout(0.01):
            while True:
                await pending

    with pytest.raises(TimeoutError):
        asyncio.run(await_repeatedly())


def test_closed_event_loops_leak_no_descriptors(async_client: AsyncClient) -> None:
    producer = async_client.create_producer()
    descriptor_count = len(os.listdir("/proc/self/fd"))
    for _ in range(100):
        asyncio.run(producer.flush())
    gc.collect()
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count
