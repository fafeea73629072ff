"""A node that crashes with an unsent batch adds a second content to a number when it returns.

Nodes 0 and 1 are one firm. Node 0 holds the lease of a producer, is cut off, signs "pay 999" as number 2 and is killed. Another
instance certifies "pay 100" as number 2 on node 1, and node 0 starts again within 0.5 s.
In the control, node 0 never gets "pay 999".
"""

import subprocess
import sys
import time

import harness
import history_support as network

with harness.create_cluster(4, nodes_per_firm=2, start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="256MiB")
    proxy = network.route_peers(cluster)
    cluster.start_nodes(cluster.nodes)
    arguments = ["publish", "--subject", "settlement.order", "--producer", "payments", "--lines"]
    command = harness.build_command(*arguments, "--profile", cluster.get_path(0, "client.toml"))
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as publisher:
        publisher.stdin.write(b"first\n")
        publisher.stdout.readline()
        directions = network.list_directions([0], [1, 2, 3])
        proxy.block_directions(directions)
        if "--control" not in sys.argv:
            publisher.stdin.write(b"pay 999\n")
        time.sleep(0.5)
        publisher.kill()
    cluster.kill_nodes([0])
    # The lease expires, so the next publish does not wait for the takeover that it starts.
    time.sleep(3)
    cluster.publish_lines(1, ["first", "pay 100"], "--producer", "payments")
    proxy.unblock_directions(directions)
    cluster.start_nodes([0])
    time.sleep(3)
    payloads = [message["payload"] for message in cluster.read_messages(2)]
    harness.require(payloads == ["first", "pay 100"], f"payments has the contents {payloads}")
print("ok")
