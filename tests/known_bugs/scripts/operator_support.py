"""Helpers for the scripts that test the operator's tools."""

import json
import signal
import subprocess
import sys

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
