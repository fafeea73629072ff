#!/usr/bin/env python3
"""Times subscriptions through each interface against 4 local nodes (docs/design/performance.md).

Each reader is a new process at node 3, which has no other client. Its time includes its start.
A live read follows a publisher at a fixed rate, and a replay follows a restart of the node.
"""

import argparse
import itertools
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

from rivenhall import Client, PendingReceipt
from rivenhall.testing import LocalCluster

# The message count and the messages per second for each payload size.
WORKLOADS = {100: (1_000_000, 150_000), 2048: (250_000, 50_000), 1 << 20: (500, 100)}
INTERFACES = ["grpc", "rust", "python", "cli"]
NODE = 3
SUBJECT_COUNT = 10
PYTHON_READER = """
import sys, rivenhall
profile, count, *subjects = sys.argv[1:]
subscriber = rivenhall.Client.connect(profile).subscribe(subjects=subjects)
print(sum(len(subscriber.read_message().payload) for _ in range(int(count))))
"""


def publish_messages(cluster: LocalCluster, size_bytes: int, count: int, rate: int) -> None:
    random_bytes, start_time = random.randbytes(16 << 20), time.monotonic()
    producer = Client.connect(cluster.get_profile("firm-0")).create_producer()
    pending = deque[PendingReceipt]()
    for index in range(count):
        if index % (rate // 100) == 0:
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
        offset = index * (size_bytes + 1) % (len(random_bytes) - size_bytes)
        payload = random_bytes[offset : offset + size_bytes]
        pending.append(producer.publish(f"orders.{index % SUBJECT_COUNT}", payload))
        while pending and pending[0].is_done:
            pending.popleft().wait()
    for entry in pending:
        entry.wait()


def read_grpc_seconds(cluster: LocalCluster) -> float:
    """The CPU time of the node's threads that serve clients, including its readers of the disk."""
    tasks = Path(f"/proc/{cluster.processes[NODE].pid}/task").iterdir()
    return sum(
        int((task / "schedstat").read_text().split()[0]) / 1e9
        for task in tasks
        if (task / "comm").read_text().startswith("grpc")
    )


def read_process_seconds(cluster: LocalCluster) -> float:
    return time.clock_gettime(~cluster.processes[NODE].pid << 3 | 2)


class Benchmark:
    def __init__(self, options: argparse.Namespace, size_bytes: int, directory: Path) -> None:
        self.options, self.size_bytes = options, size_bytes
        self.count, self.rate = WORKLOADS[size_bytes]
        self.cluster = LocalCluster(directory / "cluster", binary=options.node_binary)
        self.profile = self.cluster.get_profile(f"node-{NODE}")
        if options.unix:
            config, text = self.profile.with_name("node.toml"), self.profile.read_text()
            config.write_text(f'grpc_socket = "grpc.sock"\n{config.read_text()}')
            self.profile.write_text(f'{text.split("address")[0]}address = "unix:grpc.sock"\n')

    def measure_read(
        self, case: str, interface: str, run_concurrently: Callable[[], None] = lambda: None
    ) -> None:
        subjects = ["orders.7"] if case == "filter" else []
        count = self.count // SUBJECT_COUNT if subjects else self.count
        arguments = [self.profile, str(count), *subjects]
        command = {
            "python": [sys.executable, "-c", PYTHON_READER, *arguments],
            "cli": [self.options.node_binary, "subscribe", f"--profile={self.profile}"]
            + [f"--count={count}", *(f"--subject={subject}" for subject in subjects)],
        }.get(interface, [self.options.reader_binary, interface, *arguments])
        read_node_seconds = read_grpc_seconds if case == "live" else read_process_seconds
        start_time, start_node_seconds = time.monotonic(), read_node_seconds(self.cluster)
        output = subprocess.DEVNULL if interface == "cli" else subprocess.PIPE
        with subprocess.Popen(command, stdout=output) as process:
            run_concurrently()
            _, status, usage = os.wait4(process.pid, 0)
            assert status == 0
            assert not process.stdout or int(process.stdout.read()) == count * self.size_bytes
        rate = self.count / (time.monotonic() - start_time)
        node_seconds = read_node_seconds(self.cluster) - start_node_seconds
        node_us, reader_us = (
            1e6 * seconds / self.count
            for seconds in (node_seconds, usage.ru_utime + usage.ru_stime)
        )
        cells = f"{rate:,.0f} | {node_us:.2f} | {reader_us:.2f}"
        print(f"| {self.size_bytes:,} B | {case} | {interface} | {cells} |", flush=True)

    def run_cases(self) -> None:
        with self.cluster as cluster:
            self.measure_read(
                "live",
                self.options.live_interface,
                lambda: publish_messages(cluster, self.size_bytes, self.count, self.rate),
            )
            cluster.kill_node(NODE)
            cluster.start_node(NODE)
            cluster.wait_until_ready(NODE)
            for case, interface in itertools.product(["replay", "filter"], self.options.interfaces):
                self.measure_read(case, interface)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node_binary", help="the path of rivenhall")
    parser.add_argument("reader_binary", help="the path of the example read_messages")
    parser.add_argument("--unix", action="store_true", help="connect through a Unix socket")
    parser.add_argument("--sizes", nargs="+", type=int, choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--interfaces", nargs="*", choices=INTERFACES, default=INTERFACES)
    parser.add_argument("--live-interface", choices=INTERFACES, default="rust")
    options = parser.parse_args()

    print("Per message in the log; the filter selects one in ten. CPU is in µs.\n")
    print("| Payload | Case | Interface | Messages/s | Node CPU | Reader CPU |")
    print("|---|---|---|---|---|---|")
    for size_bytes in options.sizes:
        with tempfile.TemporaryDirectory() as directory:
            Benchmark(options, size_bytes, Path(directory)).run_cases()


if __name__ == "__main__":
    main()
