"""Measures what ownership costs a publisher, with 8 nodes of 4 firms in 8 emulated regions.

    python3 experiments/ownership/measure_latency.py target/release

Each figure is the time from a line's input to `rivenhall publish` until its receipt, in milliseconds.
"""

import argparse
import asyncio
import json
import random
import signal
import time
from collections import deque
from pathlib import Path

from delayed_cluster import Cluster, Process, create_cluster

NODE_COUNT = 8


class Publisher:
    def __init__(self, process: Process) -> None:
        self.process, self.sender = process, 0
        self.latencies_ms: list[float] = []
        self.sent_times: deque[float] = deque()
        self.reader = asyncio.create_task(self.read_receipts())

    async def read_receipts(self) -> None:
        assert self.process.stdout
        async for line in self.process.stdout:
            self.sender = json.loads(line)["sender"]
            self.latencies_ms.append(1000 * (time.monotonic() - self.sent_times.popleft()))

    def send_line(self) -> None:
        assert self.process.stdin
        self.sent_times.append(time.monotonic())
        self.process.stdin.write(b"order\n")

    async def send_steadily(self, interval_s: float = 0.02) -> None:
        while True:
            self.send_line()
            await asyncio.sleep(interval_s)

    async def wait_for_receipts(self, count: int) -> None:
        while len(self.latencies_ms) < count:
            assert self.process.returncode is None, await self.process.communicate()
            await asyncio.sleep(0.005)

    async def publish_line(self) -> float:
        self.send_line()
        await self.wait_for_receipts(len(self.latencies_ms) + 1)
        return self.latencies_ms[-1]

    async def take_max_latency(self) -> float:
        """The longest wait since the last call, once every line so far has its receipt."""
        await self.wait_for_receipts(len(self.latencies_ms) + len(self.sent_times))
        latencies_ms, self.latencies_ms = self.latencies_ms, []
        return max(latencies_ms)


async def start_publisher(cluster: Cluster, profile: str, flags: str = "") -> Publisher:
    command = f"publish --profile {profile}/client.toml --subject orders --lines {flags}"
    return Publisher(await cluster.spawn_command(command))


def print_figures(name: str, values: list[float]) -> None:
    values = sorted(values)
    p50, p99 = (values[int(fraction * (len(values) - 1) + 0.5)] for fraction in (0.5, 0.99))
    print(f"{name:18} n={len(values):3} p50={p50:5.0f} p99={p99:5.0f} max={values[-1]:5.0f}")


async def measure_sporadic(cluster: Cluster, node: int, flags: str) -> list[float]:
    publisher = await start_publisher(cluster, f"node-{node}", flags)
    for _ in range(13):
        await asyncio.sleep(random.uniform(1.2, 2.4))
        await publisher.publish_line()
    publisher.process.kill()
    return publisher.latencies_ms[1:]


async def measure_moves(cluster: Cluster, firm: int) -> list[float]:
    """Includes the start of the command."""
    latencies_ms = []
    for number in range(1, 10):
        flags = f"--producer moving --first-sequence {number}"
        publisher = await start_publisher(cluster, f"node-{2 * firm + number % 2}", flags)
        latencies_ms.append(await publisher.publish_line())
        publisher.process.kill()
        await asyncio.sleep(0.5)
    return latencies_ms[1:]


async def measure_failover(cluster: Cluster, publisher: Publisher, fault: str) -> float:
    await asyncio.sleep(2)
    await publisher.take_max_latency()
    node = publisher.sender
    if fault == "kill":
        await cluster.stop_node(node)
    elif fault == "pause":
        cluster.processes[node].send_signal(signal.SIGSTOP)
    else:
        cluster.cut_node(node, "out" if fault == "cut out" else "in out")
    await asyncio.sleep(1)
    latency_ms = await publisher.take_max_latency()
    cluster.cut_links.clear()
    if fault == "kill":
        await cluster.start_node(node)
    cluster.processes[node].send_signal(signal.SIGCONT)
    await cluster.wait_until_ready(node)
    return latency_ms


async def measure_all(binaries: Path, base_port: int) -> None:
    async with create_cluster(binaries, NODE_COUNT) as cluster:
        await cluster.generate_files(2, base_port, "")
        await asyncio.gather(*map(cluster.start_node, cluster.nodes))
        await asyncio.gather(*map(cluster.wait_until_ready, cluster.nodes))
        firms = range(NODE_COUNT // 2)
        steady = [await start_publisher(cluster, f"firm-{it}", "--producer steady") for it in firms]
        tasks = [asyncio.create_task(it.send_steadily()) for it in steady]
        named, unnamed = await asyncio.gather(
            asyncio.gather(
                *(measure_sporadic(cluster, it, f"--producer p{it}") for it in cluster.nodes)
            ),
            asyncio.gather(*(measure_sporadic(cluster, it, "") for it in cluster.nodes)),
        )
        moves = await asyncio.gather(*(measure_moves(cluster, firm) for firm in firms))
        for name, lists in [
            ("sporadic named", named),
            ("sporadic unnamed", unnamed),
            ("move", moves),
        ]:
            print_figures(name, [value for values in lists for value in values])
        for fault in ["kill", "pause", "cut", "cut out"]:
            print_figures(fault, [await measure_failover(cluster, it, fault) for it in steady])
        await asyncio.sleep(3)
        await asyncio.gather(*(it.take_max_latency() for it in steady))
        for node in cluster.nodes:
            await cluster.stop_node(node, signal.SIGTERM)
            await cluster.start_node(node)
            await cluster.wait_until_ready(node)
            await asyncio.sleep(1)
        print_figures("rolling restart", [await it.take_max_latency() for it in steady])
        for task, publisher in zip(tasks, steady, strict=True):
            task.cancel()
            publisher.process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("--base-port", type=int, default=24000, help="the first of 88 ports")
    arguments = parser.parse_args()
    asyncio.run(measure_all(arguments.binary_directory, arguments.base_port))


if __name__ == "__main__":
    main()
