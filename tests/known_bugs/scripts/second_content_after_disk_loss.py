"""A number with a receipt gets a second content after one node loses its disk.

Only node 0 receives the acks for payments/1. It issues the receipt, loses its disk, announces its recovery and stops.
Node 1 then certifies other content as payments/1. The control keeps the disk.
"""

import shutil
import sys

import harness
import history_support as support

with harness.create_cluster(4, 2, start=False) as cluster:
    proxy = support.route_peers(cluster)
    outgoing = support.list_directions([0], cluster.nodes, is_two_way=False)
    between_others = support.list_directions([1, 2, 3], [1, 2, 3])
    cluster.start_nodes(cluster.nodes)
    proxy.delays = dict.fromkeys(outgoing, 0.3)
    proxy.block_directions(between_others)
    (receipt,) = cluster.publish_lines(0, ["pay 100"], "--producer", "payments")
    cluster.kill_nodes([0])
    proxy.reset_connections(set(outgoing))
    if "--control" not in sys.argv:
        shutil.rmtree(cluster.get_path(0, "data"))
    else:
        proxy.block_directions(outgoing)
    cluster.start_nodes([0], wait=False)

    def has_announced():
        status = harness.parse_records(cluster.run_client(1, "status", "--json"))[0]
        return status["members"][0]["recovery_count"] > 0

    harness.wait_until(
        lambda: "--control" in sys.argv or has_announced(), "node 0 announces no recovery"
    )
    cluster.kill_nodes([0])
    proxy.reset_connections({*outgoing, *between_others})
    proxy.unblock_directions(between_others + outgoing * ("--control" in sys.argv))
    proxy.delays = {}
    result = cluster.run_client(
        1,
        "publish",
        "--subject",
        "settlement.order",
        "--producer",
        "payments",
        "--lines",
        "--timeout",
        "10s",
        stdin=b"pay 999",
        check=False,
    )
    cluster.start_nodes([0])
    delivered = [(line["producer_sequence"], line["payload"]) for line in cluster.read_messages(2)]
    harness.require(
        delivered == [(1, "pay 100")],
        f"the second publish exited {result.returncode} after the receipt; delivered {delivered}",
    )
    print(f"the second publish exited {result.returncode}")
