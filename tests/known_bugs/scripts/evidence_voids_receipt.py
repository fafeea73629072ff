"""Evidence voids the votes behind a receipt that an honest node has issued.

Seven nodes, so f is 2. Node 1 is faulty: it signs two batches at height 1, from two copies of its disk. All six honest
nodes ack the second, but only its sibling, node 0, receives their acks. Node 0 gives a retry its receipt, and stops.
Node 1 then shows the first batch. The other five nodes, which are a quorum and have all acked, deliver nothing.

With --lose-disk, node 0 returns with an empty disk: the message is lost, and node 0 certifies other content under its
number. In the control, node 1 never shows the first batch.
"""

import shutil
import sys
import time

import harness
import history_support as network
import storage_support as support

OTHERS = range(2, 7)
with support.create_cluster(7, nodes_per_firm=2, disk_budget="256MiB") as cluster:
    proxy = network.route_peers(cluster)
    data, initial_data, forked_data = (
        cluster.get_path(1, name) for name in ("data", "initial", "forked")
    )

    def list_values(key):
        return [support.get_status(cluster, node)["members"][1][key] for node in OTHERS]

    def publish_payment(node, payload, timeout_s):
        return cluster.run_client(
            node,
            "publish",
            "--subject",
            "order",
            "--producer",
            "payments",
            stdin=payload,
            check=False,
            timeout_s=timeout_s,
        )

    def drop_frames(directions):
        proxy.reset_connections(set(directions))
        time.sleep(0.2)
        proxy.unblock_directions(directions)

    cluster.start_nodes(cluster.nodes)
    time.sleep(0.5)
    from_faulty = network.list_directions([1], cluster.nodes, is_two_way=False)
    proxy.block_directions(from_faulty)
    shutil.copytree(data, initial_data)
    cluster.run_client(1, "publish", "--subject", "order", stdin=b"other", check=False, timeout_s=1)
    cluster.kill_nodes([1])
    drop_frames(from_faulty)
    data.rename(forked_data)
    initial_data.rename(data)
    cluster.start_nodes([1])
    harness.wait_until(
        lambda: support.get_status(cluster, 1)["connected_peer_count"] == 6, "node 1 lacks a peer"
    )

    blocked = network.list_directions([0], OTHERS, is_two_way=False) + network.list_directions(
        OTHERS, OTHERS
    )
    proxy.block_directions(blocked)
    # Node 1 stops before its own certificate can reach anyone.
    proxy.delays = dict.fromkeys(network.list_directions(OTHERS, [1], is_two_way=False), 2)
    publish_payment(1, b"pay 100", 1)
    cluster.kill_nodes([1])
    (receipt,) = harness.parse_records(publish_payment(0, b"pay 100", 3))
    cluster.kill_nodes([0])
    proxy.delays = {}
    if not support.IS_CONTROL:
        shutil.rmtree(data)
        forked_data.rename(data)
        # Node 1 gets fewer than q-1 responses at any time, so it announces no recovery.
        for node in OTHERS:
            unreachable = network.list_directions([1], set(OTHERS) - {node})
            proxy.block_directions(unreachable)
            cluster.start_nodes([1], wait=False)
            harness.wait_until(
                lambda: support.get_status(cluster, node)["members"][1]["equivocating"],
                "no evidence",
            )
            cluster.kill_nodes([1])
            drop_frames(unreachable)
    harness.require(
        not any(list_values("recovery_count")), "setup failed: node 1 has announced a recovery"
    )
    drop_frames(blocked)
    cluster.publish_lines(2, ["later"])
    is_delivered = support.poll_until(lambda: all(list_values("delivered_count")), 15)
    conflict = ""
    if "--lose-disk" in sys.argv:
        shutil.rmtree(cluster.get_path(0, "data"))
        cluster.start_nodes([0])
        is_delivered = support.poll_until(lambda: all(list_values("delivered_count")), 5)
        conflict = f"; other content under that number exits {publish_payment(0, b'pay 999', 10).returncode}"
    harness.require(
        is_delivered,
        f"node 0 issued a receipt for {receipt['id']}; the quorum has acked heights "
        f"{list_values('acked_height')} and delivered {list_values('delivered_count')} "
        f"messages of node 1{conflict}",
    )
print("ok")
