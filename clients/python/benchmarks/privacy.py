#!/usr/bin/env python3
"""Compares public and private messages through each interface, on 4 local nodes.

A private message has three readers besides its sender. The goal is at most 3 us more for 2 KB, at
the sender and at each reader. Every receipt is awaited, and every payload is compared.
"""

import argparse
import base64
import itertools
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from rivenhall import Client, PendingReceipt
from rivenhall.testing import LocalCluster

MESSAGE_COUNTS = {100: 200_000, 2048: 60_000, 500_000: 300}
READERS = ["firm-1", "firm-2", "firm-3"]
NAME = "trades"


@dataclass
class Run:
    cluster: LocalCluster
    options: argparse.Namespace
    payload: bytes
    count: int
    readers: list[str] | None

    def __post_init__(self) -> None:
        self.source, self.destination = map(self.cluster.get_profile, ("firm-0", "firm-3"))
        self.path = self.cluster.directory / "payload"
        self.path.write_bytes(self.payload)
        self.lines_path = self.path.with_name("lines")
        self.lines_path.write_bytes((self.payload + b"\n") * self.count)

    def publish_with_rust(self) -> None:
        arguments = [str(self.source), NAME, str(self.path), str(self.count), *(self.readers or [])]
        subprocess.run([self.options.example, "publish", *arguments], check=True)

    def read_with_rust(self) -> None:
        arguments = [str(self.destination), NAME, str(self.path), str(self.count)]
        subprocess.run([self.options.example, "read", *arguments], check=True)

    def publish_with_python(self) -> None:
        producer = Client.connect(self.source).create_producer(NAME)
        pending = deque[PendingReceipt]()
        for _ in range(self.count):
            pending.append(producer.publish(NAME, self.payload, readers=self.readers))
            while pending and pending[0].is_done:
                pending.popleft().wait()
        producer.flush()

    def read_with_python(self) -> None:
        with Client.connect(self.destination).subscribe() as subscriber:
            for message in itertools.islice(subscriber, self.count):
                assert message.payload == self.payload

    def publish_with_command(self) -> None:
        flags = [f"--profile={self.source}", f"--subject={NAME}", f"--producer={NAME}", "--lines"]
        flags += [f"--readers={firm}" for firm in self.readers or []]
        command = [self.options.binary, "publish", *flags, self.lines_path]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def read_with_command(self) -> None:
        flags = [f"--profile={self.destination}", f"--count={self.count}"]
        with self.path.with_name("output").open("wb") as output:
            subprocess.run([self.options.binary, "subscribe", *flags], stdout=output, check=True)

    def check_output(self) -> None:
        with self.path.with_name("output").open("rb") as output:
            assert all(json.loads(line)["payload"].encode() == self.payload for line in output)

    def read_cpu_seconds(self) -> tuple[float, float]:
        """That of the clients, and that of one node on average."""
        paths = [Path(f"/proc/{it.pid}/stat") for it in self.cluster.processes.values()]
        ticks = [sum(map(int, path.read_text().split()[13:15])) for path in paths]
        return sum(os.times()[:4]), statistics.mean(ticks) / os.sysconf("SC_CLK_TCK")

    def measure_phase(self, run: Callable[["Run"], None]) -> list[float]:
        """The client's CPU, a node's CPU and the elapsed time, in microseconds per message."""
        start = [*self.read_cpu_seconds(), time.monotonic()]
        run(self)
        end = [*self.read_cpu_seconds(), time.monotonic()]
        return [(b - a) * 1e6 / self.count for a, b in zip(start, end, strict=True)]


INTERFACES = {
    "Rust": (Run.publish_with_rust, Run.read_with_rust),
    "Python": (Run.publish_with_python, Run.read_with_python),
    "Command line": (Run.publish_with_command, Run.read_with_command),
}


def measure_run(
    options: argparse.Namespace, interface: str, size_bytes: int, readers: list[str] | None
) -> list[float]:
    payload = base64.b64encode(random.randbytes(size_bytes))[:size_bytes]
    count = max(1, round(MESSAGE_COUNTS[size_bytes] * options.scale))
    publish, read = INTERFACES[interface]
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), binary=options.binary) as cluster,
    ):
        run = Run(cluster, options, payload, count, readers)
        sender_us, node_us, _ = run.measure_phase(publish)
        reader_us = run.measure_phase(read)[0]
        if read == Run.read_with_command:
            run.check_output()
        return [sender_us, reader_us, node_us, run.measure_phase(publish)[2]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the path of rivenhall")
    parser.add_argument("example", help="the path of the example private_messages")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the message counts")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()

    print("Microseconds per message, public / private\n")
    print("| Payload | Interface | Sender CPU | Reader CPU | Node CPU | Time of a retry |")
    print("|---|---|---|---|---|---|")
    for size_bytes, interface in itertools.product(MESSAGE_COUNTS, INTERFACES):
        runs = [
            measure_run(options, interface, size_bytes, readers)
            for readers in [None, READERS] * options.runs
        ]
        public, private = (map(statistics.median, zip(*runs[it::2], strict=True)) for it in (0, 1))
        cells = [f"{a:,.1f} / {b:,.1f}" for a, b in zip(public, private, strict=True)]
        print(f"| {size_bytes:,} B | {interface} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
