"""A node that receives nothing from its peers keeps confirming that it is current.

Node 0 is cut off silently. Three nodes then deliver a message. Although the profile also lists the current node 1,
`get_current_cursor` omits the message, and `subscribe --idle-timeout 2s` exits 0 without it.
"""

import sys

import rivenhall

import harness
import history_support as support

with harness.create_cluster(4, 2, start=False) as cluster:
    proxy = support.route_peers(cluster)
    cluster.start_nodes(cluster.nodes)
    client = rivenhall.Client.connect(cluster.directory / "firm-0" / "client.toml")
    if "--control" not in sys.argv:
        proxy.block_directions(support.list_directions([0], cluster.nodes))
    (receipt,) = cluster.publish_lines(2, ["pay-1"])
    for node in (1, 2, 3):
        cluster.run_client(node, "subscribe", "--count", 1)
    stale_count = sum(not client.get_current_cursor(10).covers(receipt["id"]) for _ in range(6))
    result = cluster.run_client(0, "subscribe", "--idle-timeout", "2s", check=False)
    is_incomplete = result.returncode == 0 and not result.stdout
    harness.require(
        not stale_count and not is_incomplete,
        f"{stale_count} of 6 current cursors lack a message that 3 of 4 nodes had delivered; "
        f"subscribe --idle-timeout exited {result.returncode} with {len(result.stdout.splitlines())} lines",
    )
    print("no response omits the message")
