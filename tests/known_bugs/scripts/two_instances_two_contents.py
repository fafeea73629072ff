"""Two instances of one named producer certify two contents under one number, without a fault.

Nodes 0 and 1 are one firm. For each of 40 producers, two `publish` commands start together, one on each node.
The control sends both to node 0. --delay-ms adds one-way delay between nodes, and --offset-ms delays the second command.
"""

import argparse
import collections
import subprocess
import time

import harness
import history_support as network
import storage_support as support

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument(
    "--firm-profile", action="store_true", help="give both commands the profile with both nodes"
)
parser.add_argument("--delay-ms", type=float, default=0)
parser.add_argument("--offset-ms", type=float, default=0)
options = parser.parse_args()
with support.create_cluster(4, nodes_per_firm=2, disk_budget="256MiB") as cluster:
    if options.delay_ms:
        directions = network.list_directions(cluster.nodes, cluster.nodes)
        network.route_peers(cluster).delays = dict.fromkeys(directions, options.delay_ms / 1000)
    cluster.start_nodes(cluster.nodes)
    profiles = [
        cluster.directory / "firm-0/client.toml"
        if options.firm_profile
        else cluster.get_path(node, "client.toml")
        for node in (0, 0 if options.control else 1)
    ]
    for index in range(40):
        publishers = [
            subprocess.Popen(
                harness.build_command(
                    "publish",
                    "--subject",
                    "order",
                    "--producer",
                    f"payments-{index}",
                    "--lines",
                    "--profile",
                    profile,
                ),
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for profile in profiles
        ]
        time.sleep(0.05)
        for publisher, line in zip(publishers, (b"pay 100\n", b"pay 999\n")):  # noqa: B905
            publisher.stdin.write(line)
            publisher.stdin.close()
            time.sleep(options.offset_ms / 1000)
        for publisher in publishers:
            publisher.wait()
    counts = collections.Counter(message["producer"] for message in cluster.read_messages(2))
    conflict_count = sum(count > 1 for count in counts.values())
    harness.require(
        not conflict_count, f"{conflict_count} of 40 producers have two contents as number 1"
    )
print("ok")
