"""BRIEF-1, CORE-19, CORE-23: after two peers have removed their archives, a recovery never finishes, and nothing warns.

Node 3's consumer is behind. Nodes 0 and 1 remove their archives from node.toml, one at a time, and each waits until its
`status` has no warning. The consumer reads 300 more messages, and node 3 then replaces its disk.

`--adopt` starts over at a new `url` instead, as "Lost archive" in the runbook describes. The control only restarts the nodes.
"""

import json
import sys
import time

import harness
from operator_support import (
    IS_CONTROL,
    get_status,
    publish_numbers,
    read_numbers,
    restore_backup,
    set_archive,
    start_node,
    stop_node,
)
from storage_support import poll_until


def list_warnings(node):
    result = cluster.run_client(node, "status", "--json", check=False)
    return json.loads(result.stdout)["warnings"] if result.returncode == 0 else ["no status"]


with harness.create_cluster(start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="96MiB", replay_retention="1s")
    cluster.configure_nodes([0, 1, 2], discard_unread_messages=True)
    for node in (0, 1):
        set_archive(cluster, node, f"file://{cluster.directory}/archive-{node}")
    cluster.start_nodes(cluster.nodes)
    for first in range(1, 1200, 50):
        publish_numbers(cluster, 0, first, first + 49)
    read_numbers(cluster, 3, "--consumer", "default", "--count", 300)
    harness.wait_until(
        lambda: all(
            len(list(cluster.get_path(node, "data").glob("*.log"))) <= 3 for node in (0, 1)
        ),
        "setup: nodes 0 and 1 keep their logs",
        90,
    )
    time.sleep(5)
    for node in (0, 1):
        stop_node(cluster, node)
        is_adopting = "--adopt" in sys.argv and not IS_CONTROL
        if not IS_CONTROL:
            set_archive(
                cluster, node, f"file://{cluster.directory}/new-{node}" if is_adopting else None
            )
        start_node(cluster, node, *["--adopt-archive"] if is_adopting else [])
        time.sleep(3)
        harness.wait_until(lambda: not list_warnings(node), f"setup: node {node} has a warning", 90)
    numbers, cursor, _ = read_numbers(cluster, 3, "--consumer", "default", "--count", 300)
    harness.require(
        numbers == list(range(301, 601)), "setup: the consumer has not read messages 301 to 600"
    )
    time.sleep(8)
    publish_numbers(cluster, 0, 1201, 1400)
    time.sleep(8)
    print("warnings before the disk loss:", [list_warnings(node) for node in cluster.nodes])
    restore_backup(cluster, 3, None, wait=False)
    harness.require(
        poll_until(lambda: cluster.is_ready(3), 90),
        f"node 3 is not ready after 90 s: {get_status(cluster, 3)['not_ready_reason']}",
    )
    numbers, _, error = read_numbers(
        cluster, 3, "--consumer", "default", "--cursor", cursor, "--idle-timeout", "2s"
    )
    earliest, _, _ = read_numbers(cluster, 3, "--from", "earliest", "--idle-timeout", "2s")
    harness.require(
        numbers == list(range(601, 1401)),
        f"the consumer got {len(numbers)} of 800 unread messages; node 3 starts at {earliest[:1]}: {error}",
    )
