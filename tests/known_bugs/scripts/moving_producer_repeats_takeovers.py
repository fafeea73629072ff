"""A producer that moves between two disconnected siblings starts a series of takeovers.

Nodes 0 and 1 are one firm, and only the link between them is cut. Both keep publishing through
relays. One named producer alternates between them for 30 s. In the control, it stays on node 0.
"""

import re
import sys
import threading
import time

import harness
import history_support as network

DURATION_S = 30
MAX_TAKEOVER_COUNT = 2


def count_takeovers(cluster, node):
    metrics = cluster.fetch_page(node, "/metrics")
    return sum(map(int, re.findall(r'event="O5: takeover started"\} (\d+)', metrics)))


def publish_until(cluster, node, deadline):
    while time.monotonic() < deadline:
        cluster.publish_lines(node, ["unnamed"])
        time.sleep(0.1)


with harness.create_cluster(7, nodes_per_firm=2, start=False) as cluster:
    proxy = network.route_peers(cluster)
    proxy.delays.update(dict.fromkeys(network.list_directions(cluster.nodes, cluster.nodes), 0.02))
    cluster.start_nodes(cluster.nodes)
    proxy.block_directions(network.list_directions([0], [1]))
    deadline, number = time.monotonic() + DURATION_S, 0
    threads = [
        threading.Thread(target=publish_until, args=(cluster, node, deadline)) for node in (0, 1)
    ]
    for thread in threads:
        thread.start()
    while time.monotonic() < deadline:
        number += 1
        node = 0 if "--control" in sys.argv else number % 2
        cluster.publish_lines(node, ["named"], "--producer", "payments", "--first-sequence", number)
    for thread in threads:
        thread.join()
    takeover_count = count_takeovers(cluster, 0) + count_takeovers(cluster, 1)
    harness.require(
        takeover_count <= MAX_TAKEOVER_COUNT, f"{takeover_count} takeovers in {DURATION_S} s"
    )
print("ok")
