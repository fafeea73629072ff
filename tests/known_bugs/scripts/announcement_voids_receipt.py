"""Nobody delivers a message with a receipt while its sender is down after a recovery announcement.

Four nodes, no liar. Only node 0 receives the acks for its message. It issues the receipt, loses its disk, announces
its recovery, and stops. In the control it stops without that announcement, and its peers deliver the message.
"""

import shutil
import time

import harness
import history_support as network
import storage_support as support

PEERS = [1, 2, 3]
with support.create_cluster(4, disk_budget="256MiB") as cluster:
    proxy = network.route_peers(cluster)
    outgoing = network.list_directions([0], PEERS, is_two_way=False)
    between_peers = network.list_directions(PEERS, PEERS)
    cluster.start_nodes(cluster.nodes)
    proxy.delays = dict.fromkeys(outgoing, 0.5)
    proxy.block_directions(between_peers)
    (receipt,) = cluster.publish_lines(0, ["pay 100"])
    cluster.kill_nodes([0])
    proxy.reset_connections(set(outgoing))
    shutil.rmtree(cluster.get_path(0, "data"))

    def list_values(key):
        return [support.get_status(cluster, node)["members"][0][key] for node in PEERS]

    if not support.IS_CONTROL:
        cluster.start_nodes([0], wait=False)
        harness.wait_until(
            lambda: any(list_values("recovery_count")), "node 0 announces no recovery"
        )
        cluster.kill_nodes([0])
    proxy.reset_connections({*outgoing, *between_peers})
    time.sleep(0.2)
    proxy.unblock_directions(between_peers)
    proxy.delays = {}
    cluster.publish_lines(1, ["later"])
    is_delivered = support.poll_until(lambda: all(list_values("delivered_count")), 30)
    counts, readiness = list_values("delivered_count"), list(map(cluster.is_ready, PEERS))
    cluster.start_nodes([0])
    print(
        "delivered once node 0 has recovered:",
        support.poll_until(lambda: all(list_values("delivered_count")), 10),
    )
    harness.require(
        is_delivered,
        f"{receipt['id']} has a receipt, but after 30 s the connected quorum "
        f"(ready: {readiness}) has delivered {counts} messages of node 0",
    )
print("ok")
