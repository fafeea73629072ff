"""Helpers for the scripts that test the operator's tools."""

import json
import shutil
import signal
import subprocess
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv
PAYLOAD_BYTES = 20_000


def start_node(cluster, node, *flags, wait=True):
    command = harness.build_command(
        "node", "run", "--config", cluster.get_path(node, "node.toml"), *flags
    )
    with cluster.get_path(node, "output.log").open("ab") as log:
        cluster.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)
    if wait:
        harness.wait_until(lambda: cluster.is_ready(node), f"node {node} is not ready", 60)


def stop_node(cluster, node):
    process = cluster.processes.pop(node)
    process.send_signal(signal.SIGTERM)
    process.wait(30)


def set_archive(cluster, node, url, flush_interval="200ms", **options):
    """Replace the [archive] table of `node`. A `url` of None removes it."""
    path = cluster.get_path(node, "node.toml")
    text = path.read_text().split("\n[archive]")[0]
    if url:
        text += (
            f'\n[archive]\nurl = "{url}"\nflush_interval = "{flush_interval}"\n[archive.options]\n'
        )
        text += "".join(f'{key} = "{value}"\n' for key, value in options.items())
    path.write_text(text)


def get_status(cluster, node):
    return json.loads(cluster.run_client(node, "status", "--json").stdout)


def get_consumer_state(cluster, node):
    return json.loads(
        cluster.run_client(node, "consumer", "list", "--json").stdout.splitlines()[0]
    )["state"]


def wait_until_archived(cluster, node):
    harness.wait_until(
        lambda: get_status(cluster, node)["archive"]["pending_batch_count"] == 0,
        f"node {node} has a backlog of uploads",
        60,
    )


def build_payload(number, size_bytes=PAYLOAD_BYTES):
    return f"{number}-".ljust(size_bytes, "x")


def publish_numbers(cluster, node, first, last, size_bytes=PAYLOAD_BYTES):
    """Publish the numbers `first` to `last` of the producer `payments`, and return the receipts."""
    receipts = []
    for start in range(first, last + 1, 500):
        lines = [
            build_payload(number, size_bytes) for number in range(start, min(start + 500, last + 1))
        ]
        receipts += cluster.publish_lines(
            node, lines, "--producer", "payments", "--first-sequence", start
        )
    return receipts


def read_numbers(cluster, node, *flags, timeout_s=60):
    """Return the producer numbers that `subscribe` prints, the last cursor, and its error or None."""
    result = cluster.run_client(node, "subscribe", *flags, check=False, timeout_s=timeout_s)
    numbers, cursor = [], None
    for record in map(json.loads, result.stdout.split(b"\n")[:-1]):
        numbers.append(record["producer_sequence"])
        cursor = record["cursor"]
    error = f"exit status {result.returncode}: {' '.join(result.stderr.decode().split())[-250:]}"
    return numbers, cursor, error if result.returncode else None


def create_backup(cluster, node):
    """Copy the data directory of `node` while it is stopped, and return the path of the copy."""
    stop_node(cluster, node)
    path = shutil.copytree(
        cluster.get_path(node, "data"), cluster.directory / f"backup-{time.monotonic_ns()}"
    )
    start_node(cluster, node)
    return path


def restore_backup(cluster, node, backup_path, wait=True):
    """Follow "Restored backup" of the runbook, or "Lost disk" if `backup_path` is None."""
    stop_node(cluster, node)
    shutil.rmtree(cluster.get_path(node, "data"))
    if backup_path:
        shutil.copytree(backup_path, cluster.get_path(node, "data"))
    start_node(cluster, node, *["--restored"] if backup_path else [], wait=wait)


def damage_log_record(cluster, node, number):
    """Flip one bit in the logged payload of message `number`."""
    for path in sorted(cluster.get_path(node, "data").glob("*.log")):
        content = bytearray(path.read_bytes())
        offset = content.find(build_payload(number, 100).encode())
        if offset >= 0:
            content[offset + 50] ^= 1
            return path.write_bytes(content)
    harness.require(False, f"setup: no segment of node {node} has message {number}")
