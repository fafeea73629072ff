#!/usr/bin/env python3
"""Times the client data path on 4 local nodes as a Markdown table (docs/design/performance.md).

CPU is in microseconds per message: that of node 0, which serves the clients under test, and that
of all clients together.
"""

import argparse
import json
import os
import random
import resource
import select
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

NODE_COUNT = 4
# Reached only by a process that hangs.
HANG_TIMEOUT_S = 300
# Sends 99.9% of the messages through node 0.
ONE_NODE = "firm_skew = 10.0"


def print_row(
    name: str, count: int, wall_s: float, node_s: float, client_s: float, note: str
) -> None:
    cpu_us = " | ".join(f"{cpu_s * 1e6 / count:,.2f}" for cpu_s in (node_s, client_s))
    print(f"| {name} | {count:,} | {count / wall_s:,.0f} | {cpu_us} | {note} |", flush=True)


def run_scenario(options: argparse.Namespace, name: str, *load_settings: str) -> None:
    """Every node has one subscriber, and the testbed checks every promise."""
    with tempfile.TemporaryDirectory() as directory:
        scenario, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        lines = ["seed = 1", "[topology]", f"nodes = {NODE_COUNT}", "[load]", *load_settings]
        scenario.write_text("\n".join(lines))
        arguments = [
            "run",
            str(scenario),
            f"--report={report_path}",
            f"--node-binary={options.binary}",
        ]
        result = subprocess.run(
            [options.testbed, *arguments], capture_output=True, text=True, check=False
        )
        if result.returncode != 0:
            raise RuntimeError(f"scenario {name!r} failed:\n{result.stdout}{result.stderr}")
        report = json.loads(report_path.read_text())
    node = report["nodes"][0]
    note = f"p99 {report['completion_p99_ms']:,.0f} ms, {node['peak_rss_bytes'] >> 20} MiB"
    times_s = report["duration_seconds"], node["cpu_seconds"], report["testbed_cpu_seconds"]
    print_row(name, report["completed_count"], *times_s, note)


def run_scenarios(options: argparse.Namespace) -> None:
    for name, count, size, settings in [
        ("2 KiB, 8 connections", 500_000, "2KiB", "publishers = 8"),
        ("2 KiB, 1 connection", 400_000, "2KiB", f'{ONE_NODE}\npublisher_window = "64MiB"'),
        ("100 B, 8 connections", 2_000_000, "100B", "publishers = 8"),
        ("1 MiB, 8 connections", 1_000, "1MiB", "publishers = 8"),
    ]:
        count_setting = f"message_count = {round(count * options.scale)}"
        run_scenario(options, name, count_setting, f'payloads = [{{ size = "{size}" }}]', settings)
    for count in (8, 1000):
        phases = f'phases = [{{ rate = 20_000, duration = "{round(8000 * options.scale)}ms" }}]'
        publishers = f"publishers = {count + NODE_COUNT - 1}"
        run_scenario(
            options, f"2 KiB at 20,000/s, {count:,} connections", ONE_NODE, publishers, phases
        )


class Cluster:
    """Nodes and command-line clients. Leaving `stack` kills those that still run."""

    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.binary, self.stack = options.binary, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        layout = [f"--nodes={NODE_COUNT}", "--dir=.", f"--base-port={options.base_port}"]
        wait_for_success(self.spawn_command("dev", "--generate-only", *layout))
        quiet = os.environ | {"RUST_LOG": "error"}
        self.nodes = [
            self.spawn_command("node", "run", f"--config=node-{node}/node.toml", env=quiet)
            for node in range(NODE_COUNT)
        ]
        self.publish_lines("ready", self.write_lines(1, 2))

    def spawn_command(self, *arguments: str, **settings: Any) -> subprocess.Popen[bytes]:
        settings.setdefault("stdout", subprocess.DEVNULL)
        process = subprocess.Popen([self.binary, *arguments], cwd=self.directory, **settings)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def spawn_client(self, *arguments: str) -> subprocess.Popen[bytes]:
        return self.spawn_command(*arguments, "--profile=node-0/client.toml")

    def write_lines(self, count: int, size_bytes: int) -> Path:
        path = self.directory / "lines.txt"
        with path.open("w") as file:
            file.writelines(random.randbytes(size_bytes // 2).hex() + "\n" for _ in range(count))
        return path

    def publish_lines(self, subject: str, path: Path) -> None:
        wait_for_success(self.spawn_client("publish", "--lines", f"--subject={subject}", str(path)))

    def spawn_subscriber(self, subject: str, count: int) -> subprocess.Popen[bytes]:
        return self.spawn_client("subscribe", f"--subject={subject}", f"--count={count}")

    def read_times_s(self) -> tuple[float, float, float]:
        """The wall clock, the CPU time of node 0 and that of the clients that have exited."""
        fields = Path(f"/proc/{self.nodes[0].pid}/stat").read_text().rpartition(")")[2].split()
        node_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return time.monotonic(), node_s, usage.ru_utime + usage.ru_stime

    @contextmanager
    def measure_case(self, name: str, count: int) -> Iterator[None]:
        start_times_s = self.read_times_s()
        yield
        periods = zip(start_times_s, self.read_times_s(), strict=True)
        wall_s, node_s, client_s = (end - start for start, end in periods)
        print_row(name, count, wall_s, node_s, client_s, f"{wall_s:.2f} s")


def wait_for_success(*processes: subprocess.Popen[bytes]) -> None:
    for process in processes:
        # With a timeout, `wait` polls in steps of 50 ms.
        descriptor = os.pidfd_open(process.pid)
        select.select([descriptor], [], [], HANG_TIMEOUT_S)
        os.close(descriptor)
        if process.wait(0) != 0:
            raise subprocess.CalledProcessError(process.returncode, process.args)


def run_commands(options: argparse.Namespace, count: int, size_bytes: int) -> None:
    """At full scale, the messages exceed the node's batch cache, so subscribers read the log."""
    with ExitStack() as stack:
        cluster = Cluster(options, stack)
        path = cluster.write_lines(count, size_bytes)
        prefix = f"{size_bytes:,} B lines:"
        with cluster.measure_case(f"{prefix} `publish --lines`", count):
            cluster.publish_lines("orders", path)
        cluster.publish_lines("rare", cluster.write_lines(1, size_bytes))
        with cluster.measure_case(f"{prefix} `subscribe`, replay", count):
            wait_for_success(cluster.spawn_subscriber("orders", count))
        with cluster.measure_case(f"{prefix} replay, filter with 1 match", count):
            wait_for_success(cluster.spawn_subscriber("rare", 1))


def run_live_subscribers(options: argparse.Namespace, count: int) -> None:
    with ExitStack() as stack:
        cluster = Cluster(options, stack)
        subscribers = [cluster.spawn_subscriber("orders", count) for _ in range(10)]
        path = cluster.write_lines(count, 2048)
        with cluster.measure_case("2,048 B lines: `publish` to 10 subscribers", count):
            cluster.publish_lines("orders", path)
            wait_for_success(*subscribers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath, help="the path of rivenhall")
    parser.add_argument("testbed", type=os.path.abspath, help="the path of rivenhall-testbed")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the message counts")
    parser.add_argument("--base-port", type=int, default=7900, help="the first of 12 free ports")
    parser.add_argument("--only", choices=["scenarios", "commands"], help="run only these cases")
    options = parser.parse_args()
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))

    print("| Case | Messages | Messages/s | Node CPU, µs | Client CPU, µs | Note |")
    print("|---|---|---|---|---|---|")
    if options.only != "commands":
        run_scenarios(options)
    if options.only != "scenarios":
        run_commands(options, round(1_000_000 * options.scale), 100)
        run_commands(options, round(200_000 * options.scale), 2048)
        run_live_subscribers(options, round(200_000 * options.scale))


if __name__ == "__main__":
    main()
