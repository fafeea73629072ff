"""BRIEF-7 (two_instances_two_contents): two instances certify two contents under one number if only the siblings' link is down.

Nodes 0 and 1 are one firm, and both reach nodes 2 and 3, which report the rival to both. Both checks become overdue after 1 s,
and both nodes send. The control leaves the link up. --delay-ms delays the link instead of blocking it.
"""

import argparse
import collections
import subprocess
import time

import harness
import history_support as network

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--delay-ms", type=float, default=0)
options = parser.parse_args()
with harness.create_cluster(4, nodes_per_firm=2, start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="256MiB")
    proxy = network.route_peers(cluster)
    proxy.delays = dict.fromkeys(network.list_directions(cluster.nodes, cluster.nodes), 0.03)
    cluster.start_nodes(cluster.nodes)
    if options.delay_ms:
        proxy.delays.update(dict.fromkeys([(0, 1), (1, 0)], options.delay_ms / 1000))
    elif not options.control:
        proxy.block_directions([(0, 1), (1, 0)])
    publishers = []
    for index in range(10):
        publishers += [
            subprocess.Popen(
                harness.build_command(
                    "publish",
                    "--subject",
                    "order",
                    "--producer",
                    f"payments-{index}",
                    "--lines",
                    "--timeout",
                    "8s",
                    "--profile",
                    cluster.get_path(node, "client.toml"),
                ),
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for node in (0, 1)
        ]
        time.sleep(0.1)
        for publisher, line in zip(publishers[-2:], (b"pay 100\n", b"pay 999\n")):  # noqa: B905
            publisher.stdin.write(line)
            publisher.stdin.close()
    print("exit statuses:", [publisher.wait() for publisher in publishers])
    counts = collections.Counter(message["producer"] for message in cluster.read_messages(2))
    conflict_count = sum(count > 1 for count in counts.values())
    harness.require(
        not conflict_count, f"{conflict_count} of 10 producers have two contents as number 1"
    )
print("ok")
