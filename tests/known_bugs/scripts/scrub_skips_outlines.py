"""CORE-28, CORE-39, CORE-42: damage to outline files is neither reported nor repaired, and accumulates until no snapshot is possible.

Node 3 is down and abandoned, while its sibling publishes. One bit flips in an outline file of node 0, and three scrub passes later
in one of node 1. No status shows damage. Node 3 is reinstated, and its `--rejoin` never finishes.

The control flips only the first bit.
"""

import time

import harness
from operator_support import IS_CONTROL, get_status, publish_numbers, start_node, stop_node
from storage_support import flip_bit, list_files, poll_until


def list_problems(node):
    status = get_status(cluster, node)
    return {
        key: status[key]
        for key in ("not_ready_reason", "warnings", "damaged_batch_count")
        if status[key]
    }


with harness.create_cluster(4, 2, start=False) as cluster:
    cluster.configure_nodes(
        cluster.nodes, disk_budget="96MiB", replay_retention="1s", discard_unread_messages=True
    )
    cluster.start_nodes(cluster.nodes)
    stop_node(cluster, 3)
    for node in range(3):
        cluster.run_client(node, "retention", "abandon", "--node", 3)
    publish_numbers(cluster, 2, 1, 700)
    harness.wait_until(
        lambda: all(len(list_files(cluster, node, "*.log")) <= 2 for node in range(3)),
        "setup: a node keeps its log",
        60,
    )
    time.sleep(5)
    for node in [0] if IS_CONTROL else [0, 1]:
        path = list_files(cluster, node, "*.outlines")[0]
        flip_bit(path, path.stat().st_size - 100)
        content = path.read_bytes()
        time.sleep(35)
        print(
            f"node {node}: file unchanged: {path.exists() and path.read_bytes() == content};",
            list_problems(node),
        )
    for node in range(3):
        cluster.run_client(node, "retention", "reinstate", "--node", 3)
    start_node(cluster, 3, "--rejoin", wait=False)
    harness.require(
        poll_until(lambda: cluster.is_ready(3), 75),
        f"node 3 is not ready after 75 s: {[list_problems(node) for node in cluster.nodes]}",
    )
