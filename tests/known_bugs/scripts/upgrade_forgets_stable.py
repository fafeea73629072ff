"""After an upgrade from 7fc9b6a, a quorum refuses a firm until the last member upgrades.

Every node has released every message. Nodes 0 to 2 upgrade, and count their replay history as held
by node 3. With --control, node 3 upgrades too, and then stops. With --delete-history, the nodes
follow the changelog. RIVENHALL_RELEASED_BINARY_DIRECTORY must have the binary of 7fc9b6a.
"""

import os
import sys
import time
from pathlib import Path

import harness
import operator_support as support

new_directory = harness.BINARY_DIRECTORY
harness.BINARY_DIRECTORY = Path(os.environ["RIVENHALL_RELEASED_BINARY_DIRECTORY"])
with harness.create_cluster(start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="96MiB", discard_unread_messages=True)
    cluster.start_nodes(cluster.nodes)
    support.publish_numbers(cluster, 0, 1, 2700)
    harness.wait_until(
        lambda: all(support.get_status(cluster, node)["held_bytes"] == 0 for node in cluster.nodes),
        "setup: held_bytes is not 0",
        60,
    )
    upgraded_nodes = [0, 1, 2, 3] if support.IS_CONTROL else [0, 1, 2]
    for node in upgraded_nodes if "--delete-history" in sys.argv else ():
        support.stop_node(cluster, node)
        cluster.configure_nodes([node], replay_retention="1s")
        support.start_node(cluster, node)
    time.sleep(10)
    for node in upgraded_nodes:
        support.stop_node(cluster, node)
    harness.BINARY_DIRECTORY = new_directory
    for node in upgraded_nodes:
        support.start_node(cluster, node, wait=False)
    time.sleep(8)
    if support.IS_CONTROL:
        support.stop_node(cluster, 3)
    time.sleep(4)
    arguments = ["publish", "--subject", "settlement.order", "--timeout", "20s"]
    result = cluster.run_client(0, *arguments, stdin=b"pay", check=False)
    harness.require(result.returncode == 0, f"VIOLATION: {result.stderr.decode()[:300]}")
