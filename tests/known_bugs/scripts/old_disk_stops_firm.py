"""One old disk without --restored ends its whole firm's publishing permanently.

Nodes 0 and 1 are one firm, and nobody lies. Only node 2 stores a batch of node 0, which then restarts from an earlier
copy of its disk while node 2 is down. Its chain is closed, so node 1 reaches max_needed_digests (here 5,000). Neither
abandonment nor an empty disk helps. The control keeps the current disk.
"""

import shutil
import signal
import time

import harness
import storage_support as support


def publish_on_sibling(step):
    lines = "\n".join(harness.generate_lines("order", 10_000)).encode()
    result = cluster.run_client(
        1, "publish", "--subject", "order", "--lines", "--timeout", "6s", stdin=lines, check=False
    )
    print(f"{step}: {len(result.stdout.splitlines())} receipts")
    return result


with support.create_cluster(
    4, {"max_needed_digests": 5000}, nodes_per_firm=2, disk_budget="256MiB"
) as cluster:
    cluster.start_nodes(cluster.nodes)
    cluster.publish_lines(0, ["first"])
    time.sleep(3)
    cluster.signal_nodes([0, 1, 3], signal.SIGSTOP)
    shutil.copytree(cluster.get_path(0, "data"), cluster.get_path(0, "backup"))
    cluster.signal_nodes([0], signal.SIGCONT)
    cluster.run_client(
        0, "publish", "--subject", "order", stdin=b"pay 100", check=False, timeout_s=0.5
    )
    cluster.kill_nodes(cluster.nodes)
    if not support.IS_CONTROL:
        shutil.rmtree(cluster.get_path(0, "data"))
        cluster.get_path(0, "backup").rename(cluster.get_path(0, "data"))
    cluster.start_nodes([0, 1, 3])
    cluster.publish_lines(0, ["pay 200"])
    cluster.start_nodes([2], wait=False)
    print(
        "evidence:",
        support.poll_until(lambda: support.get_status(cluster, 1)["members"][0]["equivocating"], 5),
    )
    print("node 2 delivers", [message["payload"] for message in cluster.read_messages(2)])
    result = publish_on_sibling("all nodes running")
    if result.returncode:
        support.kill_nodes(cluster, [0])
        shutil.rmtree(cluster.get_path(0, "data"))
        support.start_node(cluster, 0)
        for node in (1, 2, 3):
            cluster.run_client(node, "retention", "abandon", "--node", 0)
        result = publish_on_sibling("node 0 abandoned and started with an empty disk")
    harness.require(
        result.returncode == 0, f"the honest node 1 cannot publish: {support.get_error(result)}"
    )
print("ok")
