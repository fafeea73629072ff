"""A killed `subscribe --consumer` leaves a partial line in a pipe, and its successor commits a message that has no valid line.

The pipe outlives the command, as in `while :; do rivenhall subscribe --consumer default; done | reader`, or under runit or s6.
The reader is slow, and discards nothing. With `--control` the first command is not killed.
"""

import json
import os
import select
import subprocess
import sys
import time

import harness

with harness.create_cluster() as cluster:
    expected = ["order " + "x" * 100_000, "cancellation"]
    cluster.publish_lines(0, expected)
    command = harness.build_command(
        "subscribe",
        "--consumer",
        "default",
        "--idle-timeout",
        "500ms",
        "--profile",
        cluster.get_path(0, "client.toml"),
    )
    reader, writer = os.pipe()
    process = subprocess.Popen(command, stdout=writer)
    select.select([reader], [], [], 30)
    time.sleep(0.3)
    if "--control" not in sys.argv:
        process.kill()
        process.wait()
        process = subprocess.Popen(command, stdout=writer)
    os.close(writer)
    payloads = []
    for line in os.fdopen(reader, "rb"):
        try:
            payloads.append(json.loads(line)["payload"])
        except ValueError:
            print(f"invalid line of {len(line)} bytes")
    process.wait()
    payloads += [
        message["payload"] for message in cluster.read_messages(0, "--consumer", "default")
    ]
    harness.require(
        set(payloads) == set(expected),
        f"both messages are committed, but only {[payload[:12] for payload in payloads]} has a valid line",
    )
print("every message has a valid line")
