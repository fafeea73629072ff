"""CORE-36: a node fills its disk before it reaches a cursor that its consumer got from a sibling, and does not catch up.

Nodes 0 and 1 are one firm. Node 0 has 12 MiB, and crashes with one unsent message. Node 3 publishes 30 MB, which the consumer reads on
node 1. Node 0 returns with its disk, and the consumer continues there. With --control, there is no unsent message.
With --lost-disk, there are 7 nodes, the unsent message is node 2's, and node 0 returns with an empty disk of its former 20 MiB.
"""

import shutil
import signal
import subprocess
import sys
import time

import harness
import storage_support as support

IS_DISK_LOST = "--lost-disk" in sys.argv
NODE_COUNT, LATE_NODE, BUDGET = (7, 2, "20MiB") if IS_DISK_LOST else (4, 0, "12MiB")
MESSAGE_COUNT = 300
with support.create_cluster(
    NODE_COUNT, support.SMALL_LIMITS, nodes_per_firm=2, disk_budget="192MiB"
) as cluster:
    cluster.configure_nodes(cluster.nodes[1:], discard_unread_messages=True)
    cluster.configure_nodes([0], consumers=["app"], disk_budget=BUDGET)
    cluster.start_nodes(cluster.nodes)
    cluster.signal_nodes(set(cluster.nodes) - {LATE_NODE}, signal.SIGSTOP)
    if not support.IS_CONTROL:
        cluster.run_client(
            LATE_NODE, "publish", "--subject", "late", "--timeout", "1s", stdin=b"late", check=False
        )
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(set(cluster.nodes) - {0, LATE_NODE})
    cluster.publish_lines(3, ["x" * 100_000] * MESSAGE_COUNT)
    result = cluster.run_client(1, "subscribe", "--until", support.get_status(cluster, 3)["cursor"])
    cursor = harness.parse_records(result)[-1]["cursor"]
    if IS_DISK_LOST:
        cluster.start_nodes([LATE_NODE])
        shutil.rmtree(cluster.get_path(0, "data"))
    cluster.start_nodes([0], wait=False)
    arguments = [
        "--consumer",
        "app",
        "--cursor",
        cursor,
        "--profile",
        cluster.get_path(0, "client.toml"),
    ]
    support.clients.append(
        subprocess.Popen(harness.build_command("subscribe", *arguments), stdout=subprocess.PIPE)
    )
    time.sleep(3)
    has_caught_up = support.poll_until(
        lambda: support.get_status(cluster, 0)["delivered_count"] >= MESSAGE_COUNT, 45
    )
    print("consumer exit status:", support.clients[-1].poll())
    print(
        cluster.run_client(0, "consumer", "list").stdout.decode(),
        cluster.run_client(0, "status").stdout.decode(),
    )
    harness.require(has_caught_up, "VIOLATION: node 0 does not catch up")
print("node 0 has caught up")
