"""Helpers for the storage scripts: small budgets, background consumers and file damage."""

import json
import re
import shutil
import struct
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import harness

IS_CONTROL = "--control" in sys.argv
# With these limits, the minimum disk_budget is 2.5 MiB per node.
SMALL_LIMITS = {
    "max_payload_bytes": 128 << 10,
    "max_batch_bytes": 256 << 10,
    "range_bytes": 256 << 10,
    "window_batches": 128,
}
SEGMENT_HEADER_BYTES = 90
RECORD_HEADER = struct.Struct("<QQII16x")
clients: list[subprocess.Popen[bytes]] = []


class LogRecord(NamedTuple):
    log_index: int
    synced_index: int
    offset: int
    end_offset: int
    payload_bytes: int


@contextmanager
def create_cluster(
    node_count: int = 4,
    limits: dict[str, int] | None = None,
    nodes_per_firm: int = 1,
    **settings: object,
) -> Iterator[harness.Cluster]:
    """Yield a cluster whose nodes are not started. `settings` replace values in every node.toml."""
    with harness.create_cluster(node_count, nodes_per_firm, start=False) as cluster:
        cluster.configure_nodes(cluster.nodes, **settings)
        path = cluster.directory / "committee.toml"
        for key, value in (limits or {}).items():
            path.write_text(re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", path.read_text()))
        for node in cluster.nodes if limits else ():
            shutil.rmtree(cluster.get_path(node, "data"))
            harness.run_command("node", "init", "--config", cluster.get_path(node, "node.toml"))
        try:
            yield cluster
        finally:
            stop_clients(clients)
            kill_nodes(cluster, list(cluster.processes))


def start_node(
    cluster: harness.Cluster, node: int, *flags: str, wrapper: Iterable[str] = ()
) -> None:
    command = harness.build_command(
        "node", "run", "--config", cluster.get_path(node, "node.toml"), *flags
    )
    with cluster.get_path(node, "output.log").open("ab") as log:
        cluster.processes[node] = subprocess.Popen([*wrapper, *command], stdout=log, stderr=log)


def kill_nodes(cluster: harness.Cluster, nodes: Iterable[int]) -> None:
    """Unlike Cluster.kill_nodes, accept a node that has exited."""
    stop_clients([cluster.processes.pop(node) for node in nodes])


def stop_clients(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def start_consumer(cluster: harness.Cluster, node: int) -> subprocess.Popen[bytes]:
    """Read and commit every message as the consumer `default`."""
    command = harness.build_command(
        "subscribe", "--consumer", "default", "--profile", cluster.get_path(node, "client.toml")
    )
    consumer = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    clients.extend(
        [consumer, subprocess.Popen(["cat"], stdin=consumer.stdout, stdout=subprocess.DEVNULL)]
    )
    return consumer


def get_status(cluster: harness.Cluster, node: int) -> harness.Record:
    return json.loads(cluster.run_client(node, "status", "--json").stdout)


def get_metric(cluster: harness.Cluster, node: int, name: str) -> float:
    match = re.search(rf"(?m)^{name} (\S+)", cluster.fetch_page(node, "/metrics") or "")
    return float(match[1]) if match else 0


def get_log_tail(cluster: harness.Cluster, node: int) -> str:
    return cluster.get_path(node, "output.log").read_text().splitlines()[-1]


def get_error(result: harness.Result) -> str:
    return (result.stderr.decode().strip().splitlines() or [""])[-1]


def poll_until(predicate: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def publish_bulk(
    cluster: harness.Cluster, node: int, count: int, prefix: str = "bulk", timeout: str = "10s"
) -> harness.Result:
    """Publish `count` messages of 2,000 bytes."""
    lines = "\n".join(harness.generate_lines(prefix, count, 2000)).encode()
    return cluster.run_client(
        node,
        "publish",
        "--subject",
        prefix,
        "--lines",
        "--timeout",
        timeout,
        stdin=lines,
        check=False,
    )


def publish_batches(
    cluster: harness.Cluster, nodes: Iterable[int], count: int, size_bytes: int = 64
) -> None:
    """Publish `count` messages on each of `nodes`, each after the previous receipt and so in its own batch."""
    publishers = [
        subprocess.Popen(
            harness.build_command(
                "publish",
                "--subject",
                "single",
                "--lines",
                "--profile",
                cluster.get_path(node, "client.toml"),
            ),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        for node in nodes
    ]
    clients.extend(publishers)
    for line in harness.generate_lines("single", count, size_bytes):
        for publisher in publishers:
            publisher.stdin.write(f"{line}\n".encode())
            publisher.stdin.flush()
        for publisher in publishers:
            harness.require(
                publisher.stdout.readline(), "setup failed: publish ended without a receipt"
            )
    stop_clients(publishers)


def list_files(cluster: harness.Cluster, node: int, pattern: str) -> list[Path]:
    return sorted(cluster.get_path(node, "data").glob(pattern))


def list_records(segment_path: Path) -> list[LogRecord]:
    """Parse the record headers of a segment, as docs/storage.md describes them."""
    content, offset, records = segment_path.read_bytes(), SEGMENT_HEADER_BYTES, []
    while offset + RECORD_HEADER.size <= len(content):
        log_index, synced_index, metadata_bytes, payload_bytes = RECORD_HEADER.unpack_from(
            content, offset
        )
        if log_index != int(segment_path.stem) + len(records):
            break
        end_offset = offset + RECORD_HEADER.size + metadata_bytes + payload_bytes
        records.append(LogRecord(log_index, synced_index, offset, end_offset, payload_bytes))
        offset = end_offset
    return records


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b", buffering=0) as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))
