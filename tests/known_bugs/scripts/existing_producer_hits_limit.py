"""The producer limit refuses an existing named producer after a failover.

Node 1 is at its share of `max_producers`, and its sibling stops. With --control, it is one producer below its share.
"""

import sys

import harness
from reports_support import set_limits

PRODUCERS_PER_NODE = 10

with harness.create_cluster(nodes_per_firm=2, start=False) as cluster:
    set_limits(cluster, max_producers=PRODUCERS_PER_NODE * len(cluster.nodes))
    cluster.start_nodes(cluster.nodes)
    cluster.publish_lines(0, ["pay 1"], "--producer", "payments")
    for index in range(PRODUCERS_PER_NODE - ("--control" in sys.argv)):
        cluster.publish_lines(1, ["report"], "--producer", f"report-{index}")
    cluster.kill_nodes([0])
    result = harness.run_command(
        "publish",
        "--profile",
        cluster.directory / "firm-0" / "client.toml",
        "--subject",
        "settlement.order",
        "--producer",
        "payments",
        "--first-sequence",
        2,
        "--timeout",
        "8s",
        stdin=b"pay 2",
        check=False,
    )
    harness.require(
        result.returncode == 0,
        f"message 2 of an existing producer exits {result.returncode}: "
        f"{' '.join(result.stderr.decode().split())}",
    )
print("the existing producer continues on the sibling")
