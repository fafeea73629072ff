"""After a disk loss, a node's reply precedes a message that the node had delivered.

Of seven nodes, only 0 and 1 receive the acks for an order of node 1. Both lose their disks, and node 1 stops during
its recovery. Node 0 recovers and publishes the cancellation. The control keeps the disk of node 1.
"""

import shutil
import sys

import harness
import history_support as support

is_control = "--control" in sys.argv
with harness.create_cluster(7, start=False) as cluster:
    proxy = support.route_peers(cluster)
    others = range(2, 7)
    outgoing = support.list_directions([0, 1], others, is_two_way=False)
    between_others = support.list_directions(others, others)
    cluster.start_nodes(cluster.nodes)
    proxy.delays = dict.fromkeys(outgoing, 0.4)
    proxy.block_directions(between_others)
    cluster.publish_lines(1, ["order"])
    cluster.run_client(0, "subscribe", "--count", 1)
    cluster.kill_nodes([0, 1])
    proxy.reset_connections(set(outgoing))
    if not is_control:
        shutil.rmtree(cluster.get_path(1, "data"))
        cluster.start_nodes([1], wait=False)
        harness.wait_until(
            lambda: harness.parse_records(cluster.run_client(2, "status", "--json"))[0]["members"][
                1
            ]["recovery_count"],
            "node 1 announces no recovery",
        )
        cluster.kill_nodes([1])
    proxy.reset_connections({*outgoing, *between_others})
    proxy.unblock_directions(between_others)
    proxy.delays = {}
    shutil.rmtree(cluster.get_path(0, "data"))
    cluster.start_nodes([0])
    cluster.publish_lines(0, ["cancellation"])
    cluster.start_nodes([1])
    orders = [[line["payload"] for line in cluster.read_messages(node)] for node in (0, 2)]
    harness.require(orders == [["order", "cancellation"]] * 2, f"nodes 0 and 2 delivered {orders}")
    print("the order precedes the cancellation")
