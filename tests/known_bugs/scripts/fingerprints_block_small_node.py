"""Another firm's node is down for a while, and a node with a smaller budget never catches up.

Of seven nodes, 0 and 1 are one firm. Node 3 has 18 MiB, and the others 512 MiB. Node 1 is stopped
while node 0 publishes 700,000 small messages, and returns with an empty disk. With --control, node 6
is stopped instead, so no fingerprint stays needed.
"""

import shutil

import harness
import storage_support as support

MESSAGE_COUNT, GROUP_LENGTH = 700_000, 20_000

with support.create_cluster(
    7, support.SMALL_LIMITS, nodes_per_firm=2, disk_budget="512MiB", discard_unread_messages=True
) as cluster:
    cluster.configure_nodes([3], disk_budget="18MiB")
    cluster.start_nodes(cluster.nodes)
    stopped_node = 6 if support.IS_CONTROL else 1
    cluster.kill_nodes([stopped_node])
    for _ in range(MESSAGE_COUNT // GROUP_LENGTH):
        lines = b"pay\n" * GROUP_LENGTH
        cluster.run_client(0, "publish", "--subject", "orders", "--lines", stdin=lines)
    shutil.rmtree(cluster.get_path(stopped_node, "data"))
    cluster.start_nodes([stopped_node], wait=False)
    assert support.poll_until(lambda: cluster.is_ready(stopped_node), 60)
    is_ready = support.poll_until(lambda: cluster.is_ready(3), 30)
    cluster.kill_nodes([3])
    cluster.configure_nodes([3], disk_budget="512MiB")
    cluster.start_nodes([3], wait=False)
    assert support.poll_until(lambda: cluster.is_ready(3), 60)
    harness.require(is_ready, "VIOLATION: node 3 catches up only with a larger budget")
print("ok")
