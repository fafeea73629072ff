"""One node that starts twice from an old disk without --restored loses a message with a receipt.

Four nodes, no liar. Only node 2 stores a batch of node 0, which restarts from an old disk while node 2 is down. Only
node 0 receives the acks for its next message, and issues the receipt. It restarts from the old disk again, and node 2
returns. The control omits that second replacement of the disk.
"""

import shutil
import signal
import time

import harness
import history_support as network
import storage_support as support


def restore_old_disk():
    shutil.rmtree(cluster.get_path(0, "data"))
    shutil.copytree(cluster.get_path(0, "backup"), cluster.get_path(0, "data"))


with support.create_cluster(4, disk_budget="256MiB") as cluster:
    proxy = network.route_peers(cluster)
    cluster.start_nodes(cluster.nodes)
    time.sleep(2)
    cluster.signal_nodes([0, 1, 3], signal.SIGSTOP)
    shutil.copytree(cluster.get_path(0, "data"), cluster.get_path(0, "backup"))
    cluster.signal_nodes([0], signal.SIGCONT)
    cluster.run_client(
        0, "publish", "--subject", "order", stdin=b"pay 100", check=False, timeout_s=1
    )
    cluster.kill_nodes(cluster.nodes)
    restore_old_disk()
    cluster.start_nodes([0, 1, 3])
    proxy.block_directions([(1, 3), (3, 1)])
    proxy.delays = {(0, 1): 0.5, (0, 3): 0.5}
    (receipt,) = cluster.publish_lines(0, ["pay 200"])
    cluster.kill_nodes([0, 1, 3])
    proxy.unblock_directions([(1, 3), (3, 1)])
    proxy.delays = {}
    if not support.IS_CONTROL:
        restore_old_disk()
    cluster.start_nodes(cluster.nodes, wait=False)

    def list_counts():
        return [
            support.get_status(cluster, node)["members"][0]["delivered_count"] for node in (1, 2, 3)
        ]

    cluster.publish_lines(1, ["later"])
    is_delivered = support.poll_until(lambda: all(list_counts()), 25)
    print(
        "evidence:",
        support.get_status(cluster, 1)["members"][0]["equivocating"],
        support.get_log_tail(cluster, 0),
    )
    payloads = [message["payload"] for message in cluster.read_messages(1)]
    harness.require(
        "pay 200" in payloads, f"pay 200 has the receipt {receipt['id']}; delivered: {payloads}"
    )
print("ok")
