#!/usr/bin/env python3
"""Times one Python process against 4 local nodes (journal/decisions/python-client.md).

Every receipt is awaited and every payload is compared. CPU is that of all threads of this process.
"""

import argparse
import asyncio
import random
import tempfile
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from rivenhall import AsyncClient, AsyncPendingReceipt, Client, PendingReceipt
from rivenhall.testing import LocalCluster

MESSAGE_COUNTS = {100: 1_000_000, 2048: 300_000, 1 << 20: 500}


class Workload:
    """Incompressible payloads, published at firm 0 and received at firm 3."""

    def __init__(self, cluster: LocalCluster, size_bytes: int, count: int) -> None:
        self.source, self.destination = map(cluster.get_profile, ("firm-0", "firm-3"))
        self.size_bytes, self.count = size_bytes, count
        self.cursor = Client.connect(self.destination).get_status().delivered
        self.random_bytes = random.randbytes(64 << 20)

    def generate_payloads(self) -> Iterator[bytes]:
        for index in range(self.count):
            offset = index * (self.size_bytes + 1) % (len(self.random_bytes) - self.size_bytes)
            yield self.random_bytes[offset : offset + self.size_bytes]

    def publish_messages(self) -> None:
        producer, pending = Client.connect(self.source).create_producer(), deque[PendingReceipt]()
        for payload in self.generate_payloads():
            pending.append(producer.publish("orders", payload))
            while pending and pending[0].is_done:
                pending.popleft().wait()
        for entry in pending:
            entry.wait()

    def receive_messages(self) -> None:
        subscriber = Client.connect(self.destination).subscribe(self.cursor)
        for payload in self.generate_payloads():
            assert subscriber.read_message().payload == payload

    async def publish_messages_async(self) -> None:
        producer = (await AsyncClient.connect(self.source)).create_producer()
        pending = deque[AsyncPendingReceipt]()
        for payload in self.generate_payloads():
            pending.append(await producer.publish("orders", payload))
            while pending and pending[0].is_done:
                await pending.popleft()
        for entry in pending:
            await entry

    async def receive_messages_async(self) -> None:
        subscriber = (await AsyncClient.connect(self.destination)).subscribe(self.cursor)
        for payload in self.generate_payloads():
            assert (await subscriber.read_message()).payload == payload

    def run_threads(self, roles: Sequence[str]) -> None:
        functions = {"publish": self.publish_messages, "receive": self.receive_messages}
        with ThreadPoolExecutor() as pool:
            for future in [pool.submit(functions[role]) for role in roles]:
                future.result()

    def run_tasks(self, roles: Sequence[str]) -> None:
        functions = {"publish": self.publish_messages_async, "receive": self.receive_messages_async}

        async def gather_tasks() -> None:
            await asyncio.gather(*(functions[role]() for role in roles))

        asyncio.run(gather_tasks())


def measure_rate(count: int, run: Callable[[], None]) -> str:
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    run()
    cpu_us = (time.process_time() - start_cpu_time) * 1e6
    return f"{count / (time.monotonic() - start_time):,.0f} ({cpu_us / count:,.1f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the path of rivenhall")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the message counts")
    options = parser.parse_args()

    print("Messages/s (CPU per message, µs)\n")
    print("| Payload | Interface | Publish | Replay | Publish and receive at once |")
    print("|---|---|---|---|---|")
    for size_bytes, full_count in MESSAGE_COUNTS.items():
        count = max(1, round(full_count * options.scale))
        for interface, run in [("blocking", Workload.run_threads), ("asyncio", Workload.run_tasks)]:
            with (
                tempfile.TemporaryDirectory() as directory,
                LocalCluster(Path(directory, "cluster"), binary=options.binary) as cluster,
            ):
                cells = []
                for phases in ([["publish"], ["receive"]], [["publish", "receive"]]):
                    workload = Workload(cluster, size_bytes, count)
                    cells += [
                        measure_rate(count, partial(run, workload, roles)) for roles in phases
                    ]
            print(f"| {size_bytes:,} B | {interface} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
